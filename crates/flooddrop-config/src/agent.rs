//! `agent.toml`.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use flooddrop_core::number::deserialize_optional_count;
use flooddrop_core::{Policy, Prefix, Role};
use flooddrop_detect::MIN_THRESHOLD_SAMPLES_PER_SECOND;
use flooddrop_site::ExchangeKind;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Deserializer, Serialize};

use crate::node::resolve_path;
use crate::{BgpPeer, ConfigError, NodeConfig, WebhookSecret, XdpSettings, read_toml_file};

/// The packet size at which a `threshold_bps` gives the fewest samples.
const MAX_PACKET_BITS: u64 = 1500 * 8;
/// Linux's `IFNAMSIZ`, less the terminating zero.
const MAX_INTERFACE_NAME_BYTES: usize = 15;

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
    /// The network interfaces on which the agent samples and drops packets in the kernel.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub interfaces: Vec<String>,
    /// The kernel filter on `interfaces`.
    #[serde(skip_serializing_if = "XdpSettings::is_default")]
    pub xdp: XdpSettings,
    /// Where the agent receives sFlow.
    pub sflow_address: SocketAddr,
    /// The source addresses from which sFlow is accepted.
    pub sflow_exporters: Vec<Prefix>,
    /// Where the agent receives IPFIX, if anywhere.
    pub ipfix_address: Option<SocketAddr>,
    /// The source addresses from which IPFIX is accepted.
    #[serde(skip_serializing_if = "is_loopback_list")]
    pub ipfix_exporters: Vec<Prefix>,
    /// The packets that an IPFIX sample stands for, if its exporter does not say.
    #[serde(deserialize_with = "deserialize_optional_positive_count")]
    pub ipfix_sample_rate: Option<NonZeroU32>,
    /// How summaries travel inside the site. Every server of a site needs the same value.
    pub exchange: ExchangeKind,
    /// The disk space of the history of attacks and changes, in megabytes.
    #[serde(deserialize_with = "deserialize_positive_count")]
    pub history_limit_mb: NonZeroU32,
    /// Where one server posts the start and the end of each flood.
    pub webhook_url: Option<WebhookUrl>,
    /// The key with which each webhook request is signed.
    pub webhook_secret: Option<WebhookSecret>,
    /// Whether this site posts each of its attacks, even if another has posted the same flood.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub webhook_per_site: bool,
    /// The capacity of the links into the site, in bits per second.
    #[serde(deserialize_with = "deserialize_optional_count")]
    pub uplink_bps: Option<u64>,
    /// The routers ahead of those links, to which the site announces routes.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub bgp_peers: Vec<BgpPeer>,
    /// The address that this server's sessions come from, instead of that of `node.peer_address`.
    pub bgp_source_address: Option<IpAddr>,
    /// The most FlowSpec routes that the site announces.
    pub bgp_max_routes: Option<u16>,
    /// Lists the routes and announces none. It shows what the site would export, and is off because
    /// a full link then stays full. Turn it on for a new router; see `journal/upstream-export.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub bgp_dry_run: bool,
}

impl AgentSettings {
    /// Fails if a flood at one of the thresholds of `policy` would give too few samples to detect.
    pub fn check_thresholds(&self, policy: &Policy) -> Result<(), String> {
        let min_pps = MIN_THRESHOLD_SAMPLES_PER_SECOND * u64::from(self.sample_rate.get());
        let check_scope = |scope: &dyn fmt::Display, pps: Option<u64>, bps: Option<u64>| {
            for (key, threshold, minimum) in [
                ("threshold_pps", pps, min_pps),
                ("threshold_bps", bps, min_pps * MAX_PACKET_BITS),
            ] {
                if let Some(threshold) = threshold.filter(|threshold| *threshold < minimum) {
                    return Err(format!(
                        "{key} of {scope} is {threshold}, but sample_rate {} gives too few samples \
                         to detect a flood below {minimum}; raise {key} or lower sample_rate",
                        self.sample_rate
                    ));
                }
            }
            Ok(())
        };
        for entry in &policy.site_overrides {
            let scope = format!("site {}", entry.site);
            check_scope(&scope, entry.threshold_pps, entry.threshold_bps)?;
        }
        for entry in &policy.prefix_overrides {
            check_scope(&entry.prefix, entry.threshold_pps, entry.threshold_bps)?;
        }
        check_scope(
            &"the fleet",
            Some(policy.threshold_pps),
            policy.threshold_bps,
        )
    }
}

/// Checks the names of [`AgentSettings::interfaces`].
pub fn check_interfaces(interfaces: &[String]) -> Result<(), String> {
    let is_valid = |byte: u8| byte.is_ascii_graphic() && !b"/:".contains(&byte);
    for (index, name) in interfaces.iter().enumerate() {
        if !(1..=MAX_INTERFACE_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_valid) {
            return Err(format!(
                "interfaces: {name:?} must be 1 to {MAX_INTERFACE_NAME_BYTES} ASCII characters, without spaces, '/' or ':'"
            ));
        } else if interfaces[..index].contains(name) {
            return Err(format!("interfaces: {name:?} is listed twice"));
        }
    }
    Ok(())
}

fn deserialize_positive_count<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<NonZeroU32, D::Error> {
    NonZeroU32::deserialize(
        flooddrop_core::number::count::deserialize(deserializer)?.into_deserializer(),
    )
}

fn deserialize_optional_positive_count<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<NonZeroU32>, D::Error> {
    deserialize_positive_count(deserializer).map(Some)
}

fn list_loopback_prefixes() -> Vec<Prefix> {
    vec![
        Prefix::from(IpAddr::V4(Ipv4Addr::LOCALHOST)).truncate(8),
        Prefix::from(IpAddr::V6(Ipv6Addr::LOCALHOST)),
    ]
}

/// The default is not written, so that an agent of the previous release can read the file.
fn is_loopback_list(prefixes: &[Prefix]) -> bool {
    prefixes == list_loopback_prefixes()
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
            interfaces: Vec::new(),
            xdp: XdpSettings::default(),
            sflow_address: (Ipv4Addr::LOCALHOST, 6343).into(),
            sflow_exporters: list_loopback_prefixes(),
            ipfix_address: None,
            ipfix_exporters: list_loopback_prefixes(),
            ipfix_sample_rate: None,
            exchange: ExchangeKind::default(),
            history_limit_mb: HISTORY_LIMIT_MB,
            webhook_url: None,
            webhook_secret: None,
            webhook_per_site: false,
            uplink_bps: None,
            bgp_peers: Vec::new(),
            bgp_source_address: None,
            bgp_max_routes: None,
            bgp_dry_run: false,
        }
    }
}

impl AgentConfig {
    /// Reads and checks the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml_file(path)?;
        config.node.resolve_and_validate(path, Role::Agent)?;
        check_interfaces(&config.agent.interfaces)
            .and_then(|()| config.agent.check_upstream())
            .map_err(|cause| ConfigError::new(path, cause))?;
        resolve_path(path, &mut config.directory_file);
        Ok(config)
    }
}
