//! Who can sign a datagram.

use flooddrop_config::{Credentials, HostKey, ISSUER_FILE, Issuer};
use tempfile::TempDir;

use super::provision_fleet;
use crate::{Network, SignedDatagram, parse_certificates};

#[test]
fn only_an_unchanged_datagram_of_the_own_fleet_is_verified() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let [fleet, other] = (directories.each_ref()).map(|directory| provision_fleet(directory, None));
    let verify_sender = |datagram: &[u8]| {
        (fleet.replica).verify_datagram(&SignedDatagram::parse_datagram(datagram)?)
    };
    let body = [7; 500];
    let datagram = fleet.agent.sign_datagram(&body).unwrap();
    assert!(datagram.len() <= 1232, "{} bytes", datagram.len());
    assert_eq!(
        SignedDatagram::parse_datagram(&datagram).unwrap().body,
        body
    );
    assert_eq!(verify_sender(&datagram), Some(fleet.agent.identity()));
    assert_eq!(
        verify_sender(&other.agent.sign_datagram(&body).unwrap()),
        None
    );
    for index in 0..datagram.len() {
        let mut changed = datagram.clone();
        changed[index] ^= 1;
        assert_eq!(verify_sender(&changed), None, "byte {index}");
        assert_eq!(verify_sender(&datagram[..index]), None, "length {index}");
    }
}

#[test]
fn an_enrolled_agents_datagram_is_verified_with_the_intermediate() {
    let directory = TempDir::new().unwrap();
    let fleet = provision_fleet(&directory, None);
    let issuer = Issuer::load_if_present(&directory.path().join("hosts/host2").join(ISSUER_FILE));
    let (issuer, key) = (issuer.unwrap().unwrap(), HostKey::generate().unwrap());
    let (identity, address) = (fleet.agent.identity(), [127, 0, 0, 1].into());
    let chain = issuer.issue_certificate(identity, "host", address, &key.get_public_key());
    let credentials = Credentials::from_certificate(issuer.authority_pem, chain.unwrap(), &key);
    let sender = Network::from_identity(identity, address, None, &credentials).unwrap();
    let datagram = sender.sign_datagram(&[7; 500]).unwrap();
    assert!(datagram.len() <= 1232, "{} bytes", datagram.len());
    let signed = SignedDatagram::parse_datagram(&datagram).unwrap();
    assert_eq!(fleet.replica.verify_datagram(&signed), None);
    let mut certificates = parse_certificates(&issuer.certificates_pem[0]).unwrap();
    fleet
        .replica
        .set_intermediates(&[certificates.remove(0).into()]);
    assert_eq!(fleet.replica.verify_datagram(&signed), Some(identity));
}
