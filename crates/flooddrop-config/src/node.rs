//! The `[node]` table, which agents and replicas share.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use flooddrop_core::{Endpoint, PeerIdentity};
use serde::{Deserialize, Serialize};

use crate::{ConfigError, Credentials, read_toml_file};

/// Emulated network and clock conditions, for test fleets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Emulation {
    /// The file of delays, loss and partitions that this node applies to its own traffic.
    pub conditions_file: Option<PathBuf>,
    /// Added to the wall clock.
    pub clock_offset_ms: i64,
}

impl Emulation {
    fn is_disabled(&self) -> bool {
        *self == Self::default()
    }

    /// Reads the wall clock, in milliseconds since the Unix epoch, with the offset applied.
    pub fn read_unix_ms(&self) -> u64 {
        let elapsed = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default();
        u64::try_from(elapsed.as_millis())
            .unwrap_or(u64::MAX)
            .saturating_add_signed(self.clock_offset_ms)
    }
}

/// A node's identity, addresses and directories. Relative paths start at the configuration file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The node's name in the inventory.
    pub name: String,
    /// The random number that tells this fleet's data from another's.
    pub fleet_id: u64,
    /// The identity in the node's certificate.
    pub identity: PeerIdentity,
    /// Where the node listens for other nodes, on TCP and, for an agent, UDP.
    pub peer_address: SocketAddr,
    /// Where the node serves HTTP. Any address but loopback is served with TLS.
    pub api_address: SocketAddr,
    /// Durable state.
    pub data_directory: PathBuf,
    /// State that survives a process restart, but no reboot, and is in no backup.
    pub runtime_directory: PathBuf,
    /// The node's [`Credentials`].
    pub credentials_file: PathBuf,
    /// Every replica of the rule log, in the order of their server IDs.
    pub replicas: Vec<Endpoint>,
    /// Emulated conditions.
    #[serde(default, skip_serializing_if = "Emulation::is_disabled")]
    pub emulation: Emulation,
}

impl NodeConfig {
    /// Reads the `[node]` table of the agent's or replica's file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        #[derive(Deserialize)]
        struct File {
            node: NodeConfig,
        }
        let File { mut node } = read_toml_file(path)?;
        node.resolve_and_validate(path, node.identity.role)?;
        Ok(node)
    }

    /// Returns the node's own endpoint.
    pub fn get_endpoint(&self) -> Endpoint {
        Endpoint {
            identity: self.identity,
            address: self.peer_address,
        }
    }

    /// Returns whether the API is served with TLS, as it is on any address but loopback.
    pub fn is_api_tls(&self) -> bool {
        !self.api_address.ip().is_loopback()
    }

    /// Returns the base URL of the node's API.
    pub fn get_api_url(&self) -> String {
        format!(
            "{}://{}",
            if self.is_api_tls() { "https" } else { "http" },
            self.api_address
        )
    }

    /// Reads `credentials_file`.
    pub fn load_credentials(&self) -> Result<Credentials, ConfigError> {
        Credentials::load(&self.credentials_file)
    }

    /// Returns the path of the [`FleetDirectory`](crate::FleetDirectory) beside `credentials_file`.
    pub fn get_directory_file(&self) -> PathBuf {
        self.credentials_file.with_file_name(crate::DIRECTORY_FILE)
    }

    /// Resolves the paths against the configuration file at `path`, and checks the values.
    pub(crate) fn resolve_and_validate(
        &mut self,
        path: &Path,
        role: flooddrop_core::Role,
    ) -> Result<(), ConfigError> {
        let paths = [
            &mut self.data_directory,
            &mut self.runtime_directory,
            &mut self.credentials_file,
        ];
        for relative in paths.into_iter().chain(&mut self.emulation.conditions_file) {
            resolve_path(path, relative);
        }
        let cause = if self.identity.role != role {
            format!(
                "node.identity.role is {}, expected {}",
                self.identity.role.name(),
                role.name()
            )
        } else if self.replicas.is_empty() {
            "node.replicas is empty".to_owned()
        } else if self.peer_address.ip().is_unspecified() {
            format!(
                "node.peer_address {} is not an address that peers can reach",
                self.peer_address
            )
        } else if self.runtime_directory.starts_with(&self.data_directory) {
            "node.runtime_directory is inside node.data_directory, so a restored backup would look current".to_owned()
        } else {
            return Ok(());
        };
        Err(ConfigError::new(path, cause))
    }
}

/// Returns the read-only token that only the node with `credentials` accepts. Whoever can read its
/// private key can already query the whole fleet.
pub fn derive_host_token(credentials: &Credentials) -> String {
    hex::encode(blake3::derive_key(
        "flooddrop host token 1",
        credentials.private_key_pem.as_bytes(),
    ))
}

/// Makes `path` relative to the directory of `config_path`, unless it is absolute.
pub(crate) fn resolve_path(config_path: &Path, path: &mut PathBuf) {
    *path = config_path.with_file_name(&*path);
}
