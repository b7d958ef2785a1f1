//! The fleet's root secrets and assigned numbers, which stay on the machine that provisions.

use std::net::IpAddr;
use std::path::Path;

use flooddrop_core::{Mode, RequestKey, Role, StreamSigner};
use serde::{Deserialize, Serialize};

use super::keys::{KeyGeneration, cover_addresses};
use super::numbering::Numbering;
use crate::file::{FORMAT_VERSION, check_format_version};
use crate::issuer::derive_site_key;
use crate::stream_key::SigningKey;
use crate::{
    ConfigError, Credentials, EnrollmentSettings, Issuer, Key, NodeConfig, TokenHashes,
    read_json_file, write_file_durably,
};

/// A host that is off for more rotations than this needs an invitation.
const MAX_RETIRED_GENERATIONS: usize = 3;

/// One of the three steps of a key rotation. Nodes of adjacent steps work together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RotationStep {
    /// Nodes accept the new keys, and still use the old ones.
    Introduce,
    /// Nodes use the new keys, and still accept the old ones.
    Activate,
    /// Nodes have one generation of keys, as in a new fleet.
    Retire,
}

impl RotationStep {
    /// Returns the step's name on the command line.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Introduce => "introduce",
            Self::Activate => "activate",
            Self::Retire => "retire",
        }
    }

    const fn get_next(self) -> Self {
        match self {
            Self::Introduce => Self::Activate,
            Self::Activate => Self::Retire,
            Self::Retire => Self::Introduce,
        }
    }
}

/// The content of `authority.json`.
#[derive(Serialize, Deserialize)]
pub(super) struct Authority {
    format_version: u32,
    pub(super) fleet_id: u64,
    #[serde(flatten)]
    pub(super) numbering: Numbering,
    /// The latest `init --mode`.
    pub(super) initial_mode: Option<Mode>,
    pub(super) active: KeyGeneration,
    /// The keys that are accepted, but not used, during a rotation.
    accepted: Option<KeyGeneration>,
    /// The last retired generations, newest first. An agent that has one can still renew its keys.
    #[serde(default)]
    retired: Vec<KeyGeneration>,
}

impl Authority {
    pub(super) fn load(path: &Path) -> Result<Self, ConfigError> {
        let authority: Self = read_json_file(path)?;
        check_format_version(path, authority.format_version)?;
        Ok(authority)
    }

    pub(super) fn generate() -> Result<Self, rcgen::Error> {
        Ok(Self {
            format_version: FORMAT_VERSION,
            // 53 bits are exact in both TOML and JSON.
            fleet_id: rand::random::<u64>() >> 11,
            numbering: Numbering::default(),
            initial_mode: None,
            active: KeyGeneration::generate(1)?,
            accepted: None,
            retired: Vec::new(),
        })
    }

    pub(super) fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let json =
            serde_json::to_vec_pretty(self).map_err(|error| ConfigError::new(path, error))?;
        write_file_durably(path, &json, 0o600)
    }

    pub(super) fn get_rotation_step(&self) -> RotationStep {
        match &self.accepted {
            None => RotationStep::Retire,
            Some(accepted) if accepted.number > self.active.number => RotationStep::Introduce,
            Some(_) => RotationStep::Activate,
        }
    }

    /// Takes `step` if it is the next one. Repeating the last step changes nothing.
    pub(super) fn rotate_keys(&mut self, step: RotationStep) -> Result<(), String> {
        let last_step = self.get_rotation_step();
        if step == last_step && (self.accepted.is_some() || self.active.number > 1) {
            return Ok(());
        } else if step != last_step.get_next() {
            return Err(format!(
                "the next step of the key rotation is `{}`, not `{}`",
                last_step.get_next().name(),
                step.name()
            ));
        }
        self.accepted = match self.accepted.take() {
            None => Some(
                KeyGeneration::generate(self.active.number + 1)
                    .map_err(|error| error.to_string())?,
            ),
            Some(new) if step == RotationStep::Activate => {
                Some(std::mem::replace(&mut self.active, new))
            }
            Some(old) => {
                self.retired.insert(0, old.into_retired());
                self.retired.truncate(MAX_RETIRED_GENERATIONS);
                None
            }
        };
        Ok(())
    }

    /// Returns the certificates of the authorities, restricted to the networks of `addresses`.
    pub(super) fn issue_browser_authorities(
        &mut self,
        addresses: impl Iterator<Item = IpAddr>,
    ) -> Result<String, rcgen::Error> {
        let prefixes = cover_addresses(addresses);
        std::iter::once(&mut self.active)
            .chain(&mut self.accepted)
            .map(|generation| generation.issue_browser_authority(&prefixes))
            .collect()
    }

    fn iter_generations(&self) -> impl Iterator<Item = &KeyGeneration> {
        std::iter::once(&self.active).chain(&self.accepted)
    }

    /// Returns certificates of the authorities that permit an intermediate.
    pub(super) fn issue_enrollment_authorities(&mut self) -> Result<String, rcgen::Error> {
        std::iter::once(&mut self.active)
            .chain(&mut self.accepted)
            .map(|generation| Ok(generation.issue_intermediate()?.authority_pem.as_str()))
            .collect()
    }

    /// Returns the content of the [`crate::ISSUER_FILE`] of `replica`.
    pub(super) fn build_issuer(
        &mut self,
        replica: &NodeConfig,
        settings: EnrollmentSettings,
    ) -> Result<Issuer, rcgen::Error> {
        let generation = self.active.number;
        let certificates = std::iter::once(&mut self.active)
            .chain(&mut self.accepted)
            .map(|keys| Ok(keys.issue_intermediate()?.certificate_pem.clone()));
        let certificates_pem = certificates.collect::<Result<_, rcgen::Error>>()?;
        let older = self.accepted.iter_mut().chain(&mut self.retired);
        let older = older.filter(|keys| keys.number < generation);
        let identities = older.map(|keys| keys.issue_older_identity(replica));
        Ok(Issuer {
            format_version: FORMAT_VERSION,
            generation,
            older_generations: identities.collect::<Result<_, _>>()?,
            authority_pem: self.get_authority_pem(),
            private_key_pem: self.active.issue_intermediate()?.private_key_pem.clone(),
            certificates_pem,
            site_secrets: self.iter_generations().map(|it| it.site_secret).collect(),
            settings,
        })
    }

    pub(super) fn get_authority_pem(&self) -> String {
        self.iter_generations()
            .map(|generation| generation.authority_pem.as_str())
            .collect()
    }

    pub(super) fn issue_credentials(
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
        Ok(Credentials {
            format_version: FORMAT_VERSION,
            authority_pem: self.get_authority_pem(),
            certificate_pem,
            private_key_pem,
            site_keys: match node.identity.role {
                Role::Agent => {
                    derive_keys(&|keys| derive_site_key(&keys.site_secret, node.identity.site))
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
