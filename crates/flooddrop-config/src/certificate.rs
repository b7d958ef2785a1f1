//! The content of the fleet's certificates: the authority's, the intermediate's and a host's.

use std::collections::BTreeSet;
use std::net::IpAddr;

use flooddrop_core::{PeerIdentity, Prefix};
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, KeyPair, KeyUsagePurpose, NameConstraints, date_time_ymd,
};

use crate::credentials::DNS_DOMAIN;
use crate::format_dns_name;

/// P-256, because `ring` verifies rcgen's default, P-384, over ten times more slowly.
pub(crate) fn generate_key_pair() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Certificates are valid at any time: a wrong clock or a missed renewal must not disconnect a
/// fleet during a flood. Revocation and rotation end them.
fn build_params(common_name: &str, names: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.not_before = date_time_ymd(1970, 1, 1);
    params
        .distinguished_name
        .push(DnType::CommonName, common_name);
    // The default is a hash of the key, but two certificates of one issuer must differ in it.
    params.serial_number = Some(rand::random::<u64>().into());
    Ok(params)
}

fn build_signer_params(name: &str, path_length: u8) -> Result<CertificateParams, rcgen::Error> {
    let mut params = build_params(name, Vec::new())?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(path_length));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(params)
}

/// The authority is valid for no public DNS name. Without `prefixes`, it is valid for any address.
pub(crate) fn build_authority_params(
    number: u32,
    prefixes: &BTreeSet<Prefix>,
) -> Result<CertificateParams, rcgen::Error> {
    let mut permitted_subtrees = vec![GeneralSubtree::DnsName(DNS_DOMAIN.to_owned())];
    permitted_subtrees.extend(prefixes.iter().map(|prefix| {
        let address = prefix.family().build_address(prefix.bits());
        GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(address, prefix.length()))
    }));
    // Nodes read their key generation from this name.
    let mut params = build_signer_params(&format!("flooddrop authority {number}"), 1)?;
    params.name_constraints = Some(NameConstraints {
        permitted_subtrees,
        excluded_subtrees: Vec::new(),
    });
    Ok(params)
}

pub(crate) fn build_issuer_params(number: u32) -> Result<CertificateParams, rcgen::Error> {
    let mut params = build_signer_params(&format!("flooddrop issuer {number}"), 0)?;
    params.use_authority_key_identifier_extension = true;
    Ok(params)
}

/// Returns the names for which a host's certificate is valid.
pub(crate) fn list_names(
    identity: PeerIdentity,
    addresses: impl IntoIterator<Item = IpAddr>,
) -> Vec<String> {
    let mut names = vec![format_dns_name(identity)];
    names.extend(addresses.into_iter().map(|address| address.to_string()));
    names.dedup();
    names
}

pub(crate) fn build_host_params(
    host_name: &str,
    names: Vec<String>,
) -> Result<CertificateParams, rcgen::Error> {
    let mut params = build_params(host_name, names)?;
    params.use_authority_key_identifier_extension = true;
    params.extended_key_usages = vec![
        ExtendedKeyUsagePurpose::ServerAuth,
        ExtendedKeyUsagePurpose::ClientAuth,
    ];
    Ok(params)
}
