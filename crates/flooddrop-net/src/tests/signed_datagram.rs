//! Who can sign a datagram.

use tempfile::TempDir;

use super::provision_fleet;
use crate::SignedDatagram;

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
