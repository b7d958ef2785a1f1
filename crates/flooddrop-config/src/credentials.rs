//! One node's keys: its certificate, its site's datagram keys and the hashes of the API tokens.

use std::fmt;
use std::path::Path;

use flooddrop_core::{PeerIdentity, Role, ServerId, SiteId};
use serde::{Deserialize, Serialize};

use crate::file::{FORMAT_VERSION, check_format_version};
use crate::{ConfigError, HostKey, derive_host_token, read_toml_file, write_file_durably};

/// The domain of the names in certificates. It is reserved, and never resolves.
pub(crate) const DNS_DOMAIN: &str = "flooddrop.invalid";

/// A 32-byte key or hash, written in hexadecimal and never logged.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Key(#[serde(with = "hex")] pub [u8; 32]);

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Key(redacted)")
    }
}

/// What an API token permits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// Requests that change nothing.
    ReadOnly,
    /// All requests.
    Operator,
}

/// The BLAKE3 hashes of the valid API tokens. Nodes hold no token, so that a stolen disk cannot
/// act as an operator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenHashes {
    /// The tokens with [`Access::Operator`].
    pub operator: Vec<Key>,
    /// The tokens with [`Access::ReadOnly`].
    pub read_only: Vec<Key>,
}

impl TokenHashes {
    /// Returns the hash under which `token` is listed.
    pub fn hash_token(token: &str) -> Key {
        Key(blake3::hash(token.as_bytes()).into())
    }

    /// Returns what `token` permits, comparing in constant time.
    pub fn get_access(&self, token: &str) -> Option<Access> {
        let hash = blake3::Hash::from(Self::hash_token(token).0);
        [
            (&self.operator, Access::Operator),
            (&self.read_only, Access::ReadOnly),
        ]
        .into_iter()
        .find(|(hashes, _)| hashes.iter().any(|expected| hash == expected.0))
        .map(|(_, access)| access)
    }
}

/// The content of a node's `credentials.toml`. During a key rotation each list has two entries.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    pub(crate) format_version: u32,
    /// The certificates of the fleet's authorities, in PEM.
    pub authority_pem: String,
    /// The node's certificate and any intermediate's, in PEM. It is also valid for the node's IP addresses.
    pub certificate_pem: String,
    /// The key of `certificate_pem`.
    pub private_key_pem: String,
    /// The keys of site datagrams. The first signs, and all verify. A replica has none.
    pub site_keys: Vec<Key>,
    /// The [`flooddrop_core::RequestKey`] of each operator token. An agent has none.
    pub request_keys: Vec<Key>,
    /// The Ed25519 seed that signs the rule stream. An agent has none.
    pub stream_signing_key: Option<Key>,
    /// The Ed25519 keys that verify the rule stream.
    pub stream_public_keys: Vec<Key>,
    /// Lets replicas spare this server most signature checks. They derive it from their seed.
    pub stream_server_key: Key,
    /// The valid API tokens.
    pub token_hashes: TokenHashes,
}

impl Credentials {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let credentials: Self = read_toml_file(path)?;
        check_format_version(path, credentials.format_version)?;
        Ok(credentials)
    }

    /// Creates credentials that only open connections.
    pub fn from_certificate(authority_pem: String, certificate_pem: String, key: &HostKey) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            authority_pem,
            certificate_pem,
            private_key_pem: key.format_pem(),
            site_keys: Vec::new(),
            request_keys: Vec::new(),
            stream_signing_key: None,
            stream_public_keys: Vec::new(),
            stream_server_key: Key([0; 32]),
            token_hashes: TokenHashes::default(),
        }
    }

    /// Durably replaces the file at `path`, or the target of that symbolic link.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let text = toml::to_string(self).map_err(|error| ConfigError::new(path, error))?;
        let target = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        write_file_durably(&target, text.as_bytes(), 0o600)
    }

    /// Returns `token_hashes`, with the host's own token among the read-only ones.
    pub fn build_token_hashes(&self) -> TokenHashes {
        let mut hashes = self.token_hashes.clone();
        (hashes.read_only).push(TokenHashes::hash_token(&derive_host_token(self)));
        hashes
    }
}

/// Returns the name by which a certificate states `identity`.
pub fn format_dns_name(identity: PeerIdentity) -> String {
    format!(
        "{}-{}.site-{}.{DNS_DOMAIN}",
        identity.role.name(),
        identity.server,
        identity.site
    )
}

/// Returns the identity that a certificate's name states.
pub fn parse_dns_name(name: &str) -> Option<PeerIdentity> {
    let (node, site) = name
        .strip_suffix(DNS_DOMAIN)?
        .strip_suffix('.')?
        .split_once(".site-")?;
    let (role_name, server) = node.split_once('-')?;
    Some(PeerIdentity {
        role: [Role::Agent, Role::Replica]
            .into_iter()
            .find(|role| role.name() == role_name)?,
        site: SiteId(site.parse().ok()?),
        server: ServerId(server.parse().ok()?),
    })
}
