//! `agent.toml`.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use flooddrop_core::{Prefix, Role};
use flooddrop_site::ExchangeKind;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Deserializer, Serialize};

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
    #[serde(deserialize_with = "deserialize_positive_count")]
    pub sample_rate: NonZeroU32,
    /// Where the agent receives sFlow.
    pub sflow_address: SocketAddr,
    /// The source addresses from which sFlow is accepted.
    pub sflow_exporters: Vec<Prefix>,
    /// How summaries travel inside the site. Every server of a site needs the same value.
    pub exchange: ExchangeKind,
    /// The disk space of the history of attacks and changes, in megabytes.
    #[serde(deserialize_with = "deserialize_positive_count")]
    pub history_limit_mb: NonZeroU32,
    /// Where one server of the site posts the start and the end of each attack.
    pub webhook_url: Option<WebhookUrl>,
}

fn deserialize_positive_count<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<NonZeroU32, D::Error> {
    NonZeroU32::deserialize(
        flooddrop_core::number::count::deserialize(deserializer)?.into_deserializer(),
    )
}

/// An absolute `http` or `https` URL. It usually contains a secret, so it is never logged.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct WebhookUrl(String);

impl WebhookUrl {
    /// Returns the URL.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for WebhookUrl {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.parse::<http::Uri>() {
            Ok(uri) if matches!(uri.scheme_str(), Some("http" | "https")) => Ok(Self(text)),
            Ok(_) => Err("the URL must start with http:// or https://".to_owned()),
            Err(error) => Err(format!("the URL is malformed: {error}")),
        }
    }
}

impl fmt::Debug for WebhookUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("WebhookUrl(redacted)")
    }
}

impl Default for AgentSettings {
    fn default() -> Self {
        const SAMPLE_RATE: NonZeroU32 = NonZeroU32::new(1000).unwrap();
        const HISTORY_LIMIT_MB: NonZeroU32 = NonZeroU32::new(256).unwrap();
        Self {
            sample_rate: SAMPLE_RATE,
            sflow_address: (Ipv4Addr::LOCALHOST, 6343).into(),
            sflow_exporters: vec![
                Prefix::from(IpAddr::V4(Ipv4Addr::LOCALHOST)).truncate(8),
                Prefix::from(IpAddr::V6(Ipv6Addr::LOCALHOST)),
            ],
            exchange: ExchangeKind::default(),
            history_limit_mb: HISTORY_LIMIT_MB,
            webhook_url: None,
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
