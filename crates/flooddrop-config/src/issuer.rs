//! `issuer.toml`: what a replica needs to give an agent its certificate, keys and settings.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::Path;

use flooddrop_core::{PeerIdentity, SiteId, StreamSigner};
use rcgen::{KeyPair, PublicKeyData, SignatureAlgorithm};
use serde::{Deserialize, Serialize};

use crate::certificate::{build_host_params, build_issuer_params, generate_key_pair, list_names};
use crate::file::{FORMAT_VERSION, check_format_version};
use crate::stream_key::SigningKey;
use crate::{AgentSettings, ConfigError, Credentials, Key, read_toml_file};

/// The name of the [`Issuer`]'s file, which is beside a replica's credentials.
pub const ISSUER_FILE: &str = "issuer.toml";

/// An uncompressed point of P-256.
const PUBLIC_KEY_BYTES: usize = 65;
const UNCOMPRESSED_POINT_TAG: u8 = 4;

/// The settings of the agents that join with an invitation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EnrollmentSettings {
    /// Whether they serve their API on their own address, with TLS, instead of on loopback.
    pub remote_api: bool,
    /// The settings at any site that `sites` lacks.
    pub agent: AgentSettings,
    /// The settings of the sites that have their own, by the site's name.
    pub sites: BTreeMap<String, AgentSettings>,
}

/// A replica's identity under an earlier authority, for agents that trust no later one yet.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OlderGeneration {
    /// The generation's number.
    pub number: u32,
    /// The certificate of its authority.
    pub authority_pem: String,
    /// The replica's certificate.
    pub certificate_pem: String,
    /// The key of `certificate_pem`.
    pub private_key_pem: String,
}

/// The intermediate authority, which signs the certificates of agents. No agent has it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Issuer {
    pub(crate) format_version: u32,
    /// The generation of `private_key_pem`.
    pub(crate) generation: u32,
    /// That of the replica's credentials which were written with this file.
    pub authority_pem: String,
    pub(crate) private_key_pem: String,
    /// The intermediate's certificate, and during a rotation that of the other generation.
    pub certificates_pem: Vec<String>,
    /// What the site keys are derived from, in the same order.
    pub(crate) site_secrets: Vec<Key>,
    /// The generations before the one in use.
    pub older_generations: Vec<OlderGeneration>,
    /// The settings of enrolled agents.
    pub settings: EnrollmentSettings,
}

struct PublicKey<'a>(&'a [u8]);

impl PublicKeyData for PublicKey<'_> {
    fn der_bytes(&self) -> &[u8] {
        self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}

/// Checks the form of a [`HostKey::get_public_key`].
pub fn check_public_key(public_key: &[u8]) -> Result<(), String> {
    match (public_key.len(), public_key.first()) {
        (PUBLIC_KEY_BYTES, Some(&UNCOMPRESSED_POINT_TAG)) => Ok(()),
        _ => Err("public_key is no uncompressed P-256 point".to_owned()),
    }
}

pub(crate) fn derive_site_key(site_secret: &Key, site: SiteId) -> Key {
    Key(blake3::keyed_hash(&site_secret.0, &site.0.to_le_bytes()).into())
}

impl Issuer {
    /// Reads the file at `path`, unless there is none. `init` of release 0.3.0 wrote none.
    pub fn load_if_present(path: &Path) -> Result<Option<Self>, ConfigError> {
        if !path.exists() {
            return Ok(None);
        }
        let issuer: Self = read_toml_file(path)?;
        check_format_version(path, issuer.format_version)?;
        Ok(Some(issuer))
    }

    /// Returns the chain of a certificate for `public_key`, in PEM.
    pub fn issue_certificate(
        &self,
        identity: PeerIdentity,
        name: &str,
        address: IpAddr,
        public_key: &[u8],
    ) -> Result<String, rcgen::Error> {
        let key = KeyPair::from_pem(&self.private_key_pem)?;
        let issuer = rcgen::Issuer::new(build_issuer_params(self.generation)?, key);
        let params = build_host_params(name, list_names(identity, [address]))?;
        let certificate = params.signed_by(&PublicKey(public_key), &issuer)?;
        Ok(certificate.pem() + self.certificates_pem.first().map_or("", String::as_str))
    }

    /// Returns the credentials of the agent `identity`, with no certificate and no private key.
    /// `replica` is the content of this replica's own file.
    pub fn build_agent_credentials(
        &self,
        replica: &Credentials,
        identity: PeerIdentity,
    ) -> Option<Credentials> {
        let (secrets, signer) = (self.site_secrets.iter(), replica.stream_signing_key?);
        Some(Credentials {
            format_version: FORMAT_VERSION,
            authority_pem: replica.authority_pem.clone(),
            certificate_pem: String::new(),
            private_key_pem: String::new(),
            site_keys: secrets
                .map(|it| derive_site_key(it, identity.site))
                .collect(),
            request_keys: Vec::new(),
            stream_signing_key: None,
            stream_public_keys: replica.stream_public_keys.clone(),
            stream_server_key: Key(SigningKey::from_seed(signer).derive_server_key(identity.server)),
            token_hashes: replica.token_hashes.clone(),
        })
    }
}

/// A private key that is made on its host, and never leaves it.
pub struct HostKey(KeyPair);

impl HostKey {
    /// Generates a key.
    pub fn generate() -> Result<Self, rcgen::Error> {
        generate_key_pair().map(Self)
    }

    /// Parses the result of [`Self::format_pem`].
    pub fn parse_pem(pem: &str) -> Result<Self, rcgen::Error> {
        KeyPair::from_pem(pem).map(Self)
    }

    /// Returns the private key in PEM.
    pub fn format_pem(&self) -> String {
        self.0.serialize_pem()
    }

    /// Returns the public key, as an uncompressed point.
    pub fn get_public_key(&self) -> Vec<u8> {
        self.0.public_key_raw().to_vec()
    }
}
