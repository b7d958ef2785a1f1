//! `agent.toml`.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use flooddrop_core::{Prefix, Role};
use serde::{Deserialize, Serialize};

use crate::node::resolve_path;
use crate::{ConfigError, NodeConfig, read_toml_file};

/// The configuration of one agent.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AgentConfig {
    /// The site's name in the inventory.
    pub site_name: String,
    /// The peer addresses of a few agents of the site. One that answers is enough to join.
    pub seeds: Vec<SocketAddr>,
    /// The [`FleetDirectory`](crate::FleetDirectory).
    pub directory_file: PathBuf,
    /// Identity, addresses and directories.
    pub node: NodeConfig,
    /// The settings that an operator chooses.
    #[serde(default)]
    pub agent: AgentSettings,
}

/// The `[agent]` table, of an agent's configuration and of an inventory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AgentSettings {
    /// The filter samples one packet in this many.
    pub sample_rate: NonZeroU32,
    /// Where the agent receives sFlow.
    pub sflow_address: SocketAddr,
    /// The source addresses from which sFlow is accepted.
    pub sflow_exporters: Vec<Prefix>,
}

impl Default for AgentSettings {
    fn default() -> Self {
        const SAMPLE_RATE: NonZeroU32 = NonZeroU32::new(1000).unwrap();
        Self {
            sample_rate: SAMPLE_RATE,
            sflow_address: (Ipv4Addr::LOCALHOST, 6343).into(),
            sflow_exporters: vec![
                Prefix::from(IpAddr::V4(Ipv4Addr::LOCALHOST)).truncate(8),
                Prefix::from(IpAddr::V6(Ipv6Addr::LOCALHOST)),
            ],
        }
    }
}

impl AgentConfig {
    /// Reads and checks the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml_file(path)?;
        config.node.resolve_and_validate(path, Role::Agent)?;
        resolve_path(path, &mut config.directory_file);
        Ok(config)
    }
}
