//! One generation of the fleet's keys, and the certificates that it has signed.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use flooddrop_core::{Family, Prefix};
use rcgen::{Issuer, KeyPair};
use serde::{Deserialize, Serialize};

use crate::certificate::{
    build_authority_params, build_host_params, build_issuer_params, generate_key_pair, list_names,
};
use crate::{Key, NodeConfig, OlderGeneration};

/// Keeps the browser's certificate under 64 kB, the most that some verifiers parse.
const MAX_PERMITTED_PREFIXES: usize = 1500;

/// A signature is random, so a certificate is stored, and signed again only if `names` change.
#[derive(Serialize, Deserialize)]
pub(super) struct HostCertificate {
    names: Vec<String>,
    pub(super) certificate_pem: String,
    pub(super) private_key_pem: String,
}

#[derive(Serialize, Deserialize)]
pub(super) struct KeyGeneration {
    pub(super) number: u32,
    pub(super) authority_pem: String,
    authority_key_pem: String,
    pub(super) site_secret: Key,
    pub(super) token: String,
    pub(super) read_token: String,
    certificates: BTreeMap<String, HostCertificate>,
    /// A second certificate for the authority's key, valid only for `browser_prefixes`.
    #[serde(default)]
    browser_authority_pem: String,
    #[serde(default)]
    browser_prefixes: BTreeSet<Prefix>,
    /// Release 0.3.0 wrote none.
    intermediate: Option<Intermediate>,
}

/// The key with which replicas sign certificates.
#[derive(Serialize, Deserialize)]
#[expect(clippy::struct_field_names, reason = "they are the keys of the file")]
pub(super) struct Intermediate {
    pub(super) certificate_pem: String,
    pub(super) private_key_pem: String,
    /// A certificate for the authority's key that permits an intermediate, which that of release
    /// 0.3.0 does not. Nodes ignore that limit, but API clients such as curl do not.
    pub(super) authority_pem: String,
}

/// Covers `addresses` with /24s (IPv6: /64s), or with shorter prefixes if those are too many.
pub(super) fn cover_addresses(addresses: impl Iterator<Item = IpAddr>) -> BTreeSet<Prefix> {
    let mut prefixes: BTreeSet<_> = addresses
        .map(Prefix::from)
        .map(|host| host.truncate(if host.family() == Family::V4 { 24 } else { 64 }))
        .collect();
    while prefixes.len() > MAX_PERMITTED_PREFIXES {
        prefixes = prefixes
            .iter()
            .map(|prefix| prefix.truncate(prefix.length() - 1))
            .collect();
    }
    prefixes
}

impl KeyGeneration {
    pub(super) fn generate(number: u32) -> Result<Self, rcgen::Error> {
        let key = generate_key_pair()?;
        let params = build_authority_params(number, &BTreeSet::new())?;
        let mut generation = Self {
            number,
            authority_pem: params.self_signed(&key)?.pem(),
            authority_key_pem: key.serialize_pem(),
            site_secret: Key(rand::random()),
            token: hex::encode(rand::random::<[u8; 24]>()),
            read_token: hex::encode(rand::random::<[u8; 24]>()),
            certificates: BTreeMap::new(),
            browser_authority_pem: String::new(),
            browser_prefixes: BTreeSet::new(),
            intermediate: None,
        };
        generation.create_intermediate(generation.authority_pem.clone())?;
        Ok(generation)
    }

    fn build_signer(&self) -> Result<Issuer<'static, KeyPair>, rcgen::Error> {
        Ok(Issuer::new(
            build_authority_params(self.number, &BTreeSet::new())?,
            KeyPair::from_pem(&self.authority_key_pem)?,
        ))
    }

    fn create_intermediate(
        &mut self,
        authority_pem: String,
    ) -> Result<&Intermediate, rcgen::Error> {
        let key = generate_key_pair()?;
        let certificate =
            build_issuer_params(self.number)?.signed_by(&key, &self.build_signer()?)?;
        // The browser's certificate must permit an intermediate too.
        self.browser_prefixes.clear();
        Ok(self.intermediate.insert(Intermediate {
            certificate_pem: certificate.pem(),
            private_key_pem: key.serialize_pem(),
            authority_pem,
        }))
    }

    /// Returns the intermediate, which it creates for a generation of release 0.3.0.
    pub(super) fn issue_intermediate(&mut self) -> Result<&Intermediate, rcgen::Error> {
        if let Some(existing) = self.intermediate.take() {
            return Ok(self.intermediate.insert(existing));
        }
        let params = build_authority_params(self.number, &BTreeSet::new())?;
        let certificate = params.self_signed(&KeyPair::from_pem(&self.authority_key_pem)?)?;
        self.create_intermediate(certificate.pem())
    }

    /// Forgets the hosts' keys, which a retired generation no longer needs.
    pub(super) fn into_retired(mut self) -> Self {
        self.certificates.clear();
        self
    }

    /// Returns the identity of `replica` under this generation's authority.
    pub(super) fn issue_older_identity(
        &mut self,
        replica: &NodeConfig,
    ) -> Result<OlderGeneration, rcgen::Error> {
        let (number, authority_pem) = (self.number, self.authority_pem.clone());
        let certificate = self.issue_certificate(replica)?;
        Ok(OlderGeneration {
            number,
            authority_pem,
            certificate_pem: certificate.certificate_pem.clone(),
            private_key_pem: certificate.private_key_pem.clone(),
        })
    }

    pub(super) fn derive_stream_seed(&self) -> Key {
        let secret = self.authority_key_pem.as_bytes();
        Key(blake3::derive_key("flooddrop stream signing key 1", secret))
    }

    /// Returns a certificate of the authority that is valid for no address outside `prefixes`.
    pub(super) fn issue_browser_authority(
        &mut self,
        prefixes: &BTreeSet<Prefix>,
    ) -> Result<&str, rcgen::Error> {
        if self.browser_prefixes != *prefixes {
            let key = KeyPair::from_pem(&self.authority_key_pem)?;
            let params = build_authority_params(self.number, prefixes)?;
            self.browser_authority_pem = params.self_signed(&key)?.pem();
            self.browser_prefixes.clone_from(prefixes);
        }
        Ok(&self.browser_authority_pem)
    }

    /// Returns the certificate of `node`. A change of its site or address keeps its private key.
    pub(super) fn issue_certificate(
        &mut self,
        node: &NodeConfig,
    ) -> Result<&HostCertificate, rcgen::Error> {
        let addresses = [node.peer_address.ip(), node.api_address.ip()];
        let names = list_names(node.identity, addresses);
        let key = match self.certificates.get(&node.name) {
            Some(existing) if existing.names == names => return Ok(&self.certificates[&node.name]),
            Some(existing) => KeyPair::from_pem(&existing.private_key_pem)?,
            None => generate_key_pair()?,
        };
        let params = build_host_params(&node.name, names.clone())?;
        let certificate = HostCertificate {
            names,
            certificate_pem: params.signed_by(&key, &self.build_signer()?)?.pem(),
            private_key_pem: key.serialize_pem(),
        };
        self.certificates.insert(node.name.clone(), certificate);
        Ok(&self.certificates[&node.name])
    }
}
