//! The fleet's root secrets and assigned numbers, which stay on the machine that provisions.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;

use flooddrop_core::{Mode, RequestKey, Role, ServerId, SiteId, StreamSigner};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use serde::{Deserialize, Serialize};

use crate::file::{FORMAT_VERSION, check_format_version, replace_file};
use crate::stream_key::SigningKey;
use crate::{
    ConfigError, Credentials, Key, NodeConfig, TokenHashes, format_dns_name, read_json_file,
};

/// How far a key rotation has come. Nodes of adjacent stages work together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStage {
    /// Nodes accept the new keys, and still use the old ones.
    Introduced,
    /// Nodes use the new keys, and still accept the old ones.
    Activated,
    /// There is one generation of keys.
    Complete,
}

#[derive(Serialize, Deserialize)]
struct HostCertificate {
    names: Vec<String>,
    certificate_pem: String,
    private_key_pem: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct KeyGeneration {
    number: u32,
    authority_pem: String,
    authority_key_pem: String,
    site_secret: Key,
    pub(crate) token: String,
    pub(crate) read_token: String,
    certificates: BTreeMap<String, HostCertificate>,
}

/// P-256, because `ring` verifies rcgen's default, P-384, over ten times more slowly.
fn generate_key_pair() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn build_authority_params(number: u32) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
        .distinguished_name
        .push(DnType::CommonName, format!("flooddrop authority {number}"));
    params
}

impl KeyGeneration {
    fn generate(number: u32) -> Result<Self, rcgen::Error> {
        let key = generate_key_pair()?;
        Ok(Self {
            number,
            authority_pem: build_authority_params(number).self_signed(&key)?.pem(),
            authority_key_pem: key.serialize_pem(),
            site_secret: Key(rand::random()),
            token: hex::encode(rand::random::<[u8; 24]>()),
            read_token: hex::encode(rand::random::<[u8; 24]>()),
            certificates: BTreeMap::new(),
        })
    }

    fn derive_stream_seed(&self) -> Key {
        let secret = self.authority_key_pem.as_bytes();
        Key(blake3::derive_key("flooddrop stream signing key 1", secret))
    }

    /// Returns the node's certificate. It is signed again, for the same key, if an address changed.
    ///
    /// Certificates do not expire: a wrong clock or a missed renewal must not disconnect a fleet
    /// during a flood. Revocation and rotation end them.
    fn issue_certificate(&mut self, node: &NodeConfig) -> Result<&HostCertificate, rcgen::Error> {
        let mut names = vec![
            format_dns_name(node.identity),
            node.peer_address.ip().to_string(),
            node.api_address.ip().to_string(),
        ];
        names.dedup();
        let existing = self.certificates.get(&node.name);
        if existing.is_none_or(|certificate| certificate.names != names) {
            let key = match existing {
                Some(certificate) => KeyPair::from_pem(&certificate.private_key_pem)?,
                None => generate_key_pair()?,
            };
            let issuer = Issuer::new(
                build_authority_params(self.number),
                KeyPair::from_pem(&self.authority_key_pem)?,
            );
            let mut params = CertificateParams::new(names.clone())?;
            params
                .distinguished_name
                .push(DnType::CommonName, &node.name);
            params.use_authority_key_identifier_extension = true;
            params.extended_key_usages = vec![
                ExtendedKeyUsagePurpose::ServerAuth,
                ExtendedKeyUsagePurpose::ClientAuth,
            ];
            let certificate = HostCertificate {
                names,
                certificate_pem: params.signed_by(&key, &issuer)?.pem(),
                private_key_pem: key.serialize_pem(),
            };
            self.certificates.insert(node.name.clone(), certificate);
        }
        Ok(&self.certificates[&node.name])
    }
}

/// The content of `authority.json`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Authority {
    format_version: u32,
    pub(crate) fleet_id: u64,
    /// Every site ever provisioned. Numbers are never reused.
    site_ids: BTreeMap<String, SiteId>,
    /// Every node ever provisioned. Numbers are never reused.
    server_ids: BTreeMap<String, ServerId>,
    /// The latest `init --mode`.
    pub(crate) initial_mode: Option<Mode>,
    pub(crate) active: KeyGeneration,
    /// The keys that are accepted, but not used, during a rotation.
    accepted: Option<KeyGeneration>,
}

impl Authority {
    pub(crate) fn load(path: &Path) -> Result<Self, ConfigError> {
        let authority: Self = read_json_file(path)?;
        check_format_version(path, authority.format_version)?;
        Ok(authority)
    }

    pub(crate) fn generate() -> Result<Self, rcgen::Error> {
        Ok(Self {
            format_version: FORMAT_VERSION,
            // 53 bits are exact in both TOML and JSON.
            fleet_id: rand::random::<u64>() >> 11,
            site_ids: BTreeMap::new(),
            server_ids: BTreeMap::new(),
            initial_mode: None,
            active: KeyGeneration::generate(1)?,
            accepted: None,
        })
    }

    /// Syncs before renaming, since the keys cannot be replaced.
    pub(crate) fn save(&self, path: &Path) -> Result<(), ConfigError> {
        replace_file(path, 0o600, |file| {
            file.write_all(&serde_json::to_vec_pretty(self)?)?;
            file.sync_all()
        })
    }

    /// Returns `None` once every site number is taken.
    pub(crate) fn assign_site_id(&mut self, name: &str) -> Option<SiteId> {
        let next = SiteId(self.site_ids.len().try_into().ok()?);
        Some(*self.site_ids.entry(name.to_owned()).or_insert(next))
    }

    /// Returns `None` once every server number is taken.
    pub(crate) fn assign_server_id(&mut self, name: &str) -> Option<ServerId> {
        let next = ServerId(self.server_ids.len().try_into().ok()?);
        Some(*self.server_ids.entry(name.to_owned()).or_insert(next))
    }

    pub(crate) fn get_rotation_stage(&self) -> RotationStage {
        match &self.accepted {
            None => RotationStage::Complete,
            Some(accepted) if accepted.number > self.active.number => RotationStage::Introduced,
            Some(_) => RotationStage::Activated,
        }
    }

    pub(crate) fn advance_rotation(&mut self) -> Result<(), rcgen::Error> {
        match (self.get_rotation_stage(), &mut self.accepted) {
            (_, None) => self.accepted = Some(KeyGeneration::generate(self.active.number + 1)?),
            (RotationStage::Introduced, Some(accepted)) => {
                std::mem::swap(&mut self.active, accepted);
            }
            (_, Some(_)) => self.accepted = None,
        }
        Ok(())
    }

    fn iter_generations(&self) -> impl Iterator<Item = &KeyGeneration> {
        std::iter::once(&self.active).chain(&self.accepted)
    }

    pub(crate) fn get_authority_pem(&self) -> String {
        self.iter_generations()
            .map(|generation| generation.authority_pem.as_str())
            .collect()
    }

    pub(crate) fn issue_credentials(
        &mut self,
        node: &NodeConfig,
    ) -> Result<Credentials, rcgen::Error> {
        let certificate = self.active.issue_certificate(node)?;
        let (certificate_pem, private_key_pem) = (
            certificate.certificate_pem.clone(),
            certificate.private_key_pem.clone(),
        );
        let derive_keys =
            |derive: &dyn Fn(&KeyGeneration) -> Key| self.iter_generations().map(derive).collect();
        let site = node.identity.site.0.to_le_bytes();
        Ok(Credentials {
            format_version: FORMAT_VERSION,
            authority_pem: self.get_authority_pem(),
            certificate_pem,
            private_key_pem,
            site_keys: match node.identity.role {
                Role::Agent => {
                    derive_keys(&|keys| Key(blake3::keyed_hash(&keys.site_secret.0, &site).into()))
                }
                Role::Replica => Vec::new(),
            },
            request_keys: match node.identity.role {
                Role::Agent => Vec::new(),
                Role::Replica => derive_keys(&|keys| Key(RequestKey::from_token(&keys.token).0)),
            },
            stream_signing_key: (node.identity.role == Role::Replica)
                .then(|| self.active.derive_stream_seed()),
            stream_public_keys: derive_keys(&|keys| {
                SigningKey::from_seed(keys.derive_stream_seed()).get_public_key()
            }),
            stream_server_key: Key(SigningKey::from_seed(self.active.derive_stream_seed())
                .derive_server_key(node.identity.server)),
            token_hashes: TokenHashes {
                operator: derive_keys(&|keys| TokenHashes::hash_token(&keys.token)),
                read_only: derive_keys(&|keys| TokenHashes::hash_token(&keys.read_token)),
            },
        })
    }
}
