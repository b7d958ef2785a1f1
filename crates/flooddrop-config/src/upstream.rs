//! The settings of a site's uplink, and of the routers that filter ahead of it.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use flooddrop_bgp::{Md5Key, PeerConfig};
use flooddrop_upstream::{ExportConfig, MAX_PEER_COUNT};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::AgentSettings;

const BGP_PORT: u16 = 179;
/// Half of the prefix limit in the sample router configurations.
const DEFAULT_MAX_ROUTES: u16 = 100;
/// A third of the 3,000 routes of a Cisco ASR 9000.
const MAX_ROUTES: u16 = 1000;
/// A smaller value is probably in bytes or megabits.
const MIN_UPLINK_BPS: u64 = 1_000_000;

/// One router, in `bgp_peers`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BgpPeer {
    /// The router. The port is 179 unless it is given.
    #[serde(deserialize_with = "deserialize_address")]
    pub address: SocketAddr,
    /// The router's AS number.
    pub asn: u32,
    /// The agents' AS number. The session is iBGP without it.
    pub local_asn: Option<u32>,
    /// The TCP-MD5 key.
    pub md5_key: Option<BgpKey>,
    /// See [`PeerConfig::hold_time_s`].
    pub hold_time_s: Option<u16>,
    /// See [`PeerConfig::propagate`].
    #[serde(default)]
    pub propagate: bool,
    /// See [`PeerConfig::blackhole_next_hop_v4`].
    pub blackhole_next_hop_v4: Option<Ipv4Addr>,
    /// See [`PeerConfig::blackhole_next_hop_v6`].
    pub blackhole_next_hop_v6: Option<Ipv6Addr>,
}

/// A TCP-MD5 key. It is never logged.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BgpKey(String);

impl fmt::Debug for BgpKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BgpKey(redacted)")
    }
}

fn deserialize_address<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SocketAddr, D::Error> {
    BgpPeer::parse_address(&String::deserialize(deserializer)?).map_err(Error::custom)
}

impl BgpPeer {
    /// Creates an iBGP peer with the defaults.
    pub const fn new(address: SocketAddr, asn: u32) -> Self {
        Self {
            address,
            asn,
            local_asn: None,
            md5_key: None,
            hold_time_s: None,
            propagate: false,
            blackhole_next_hop_v4: None,
            blackhole_next_hop_v6: None,
        }
    }

    /// Parses an address, with or without a port.
    pub fn parse_address(text: &str) -> Result<SocketAddr, String> {
        let without_port = text
            .parse::<IpAddr>()
            .map(|ip| SocketAddr::new(ip, BGP_PORT));
        without_port.or_else(|_| text.parse()).map_err(|_| {
            format!("{text:?} is not a router's address, such as 192.0.2.1 or [2001:db8::1]:179")
        })
    }

    fn build_config(&self, source_address: IpAddr) -> Result<PeerConfig, flooddrop_bgp::PeerError> {
        let defaults = PeerConfig::new(self.address, self.asn);
        let config = PeerConfig {
            source_address: (source_address.is_ipv4() == self.address.is_ipv4())
                .then_some(source_address),
            local_asn: self.local_asn.unwrap_or(self.asn),
            md5_key: (self.md5_key.as_ref())
                .map(|key| Md5Key::new(key.0.as_bytes()))
                .transpose()?,
            hold_time_s: self.hold_time_s.unwrap_or(defaults.hold_time_s),
            propagate: self.propagate,
            blackhole_next_hop_v4: self.blackhole_next_hop_v4,
            blackhole_next_hop_v6: self.blackhole_next_hop_v6,
            ..defaults
        };
        config.validate().map(|()| config)
    }
}

impl AgentSettings {
    /// Returns the sessions of the host whose peer address is `host_address`.
    pub fn list_bgp_sessions(&self, host_address: IpAddr) -> Result<Vec<PeerConfig>, String> {
        let source_address = self.bgp_source_address.unwrap_or(host_address);
        let build_config = |peer: &BgpPeer| {
            (peer.build_config(source_address))
                .map_err(|error| format!("bgp_peers: {}: {error}", peer.address))
        };
        self.bgp_peers.iter().map(build_config).collect()
    }

    /// Returns the exporter's settings, unless the site has neither `uplink_bps` nor a router.
    pub fn build_export_config(&self) -> Option<ExportConfig> {
        let get_hold_time_s = |peer: &BgpPeer| {
            (peer.hold_time_s).unwrap_or(PeerConfig::new(peer.address, peer.asn).hold_time_s)
        };
        let hold_time_s = self.bgp_peers.iter().map(get_hold_time_s).max();
        (self.uplink_bps.is_some() || hold_time_s.is_some()).then(|| ExportConfig {
            uplink_bps: self.uplink_bps,
            peer_count: self.bgp_peers.len(),
            hold_time: Duration::from_secs(hold_time_s.unwrap_or(0).into()),
            max_routes: self.bgp_max_routes.unwrap_or(DEFAULT_MAX_ROUTES).into(),
            is_dry_run: self.bgp_dry_run,
        })
    }

    /// Returns the first problem of `uplink_bps` and the BGP settings.
    pub fn check_upstream(&self) -> Result<(), String> {
        if let Some(uplink_bps) = self.uplink_bps.filter(|bps| *bps < MIN_UPLINK_BPS) {
            return Err(format!(
                "uplink_bps is {uplink_bps}, but must be at least {MIN_UPLINK_BPS} bits per second, such as \"10G\""
            ));
        }
        if let Some(count) = (self.bgp_max_routes).filter(|count| !(1..=MAX_ROUTES).contains(count))
        {
            return Err(format!(
                "bgp_max_routes is {count}, but must be from 1 to {MAX_ROUTES}"
            ));
        }
        let peers = &self.bgp_peers;
        if peers.len() > MAX_PEER_COUNT {
            return Err(format!(
                "bgp_peers lists {} routers, but at most {MAX_PEER_COUNT} are allowed",
                peers.len()
            ));
        }
        for (index, BgpPeer { address, .. }) in peers.iter().enumerate() {
            if peers[..index].iter().any(|other| other.address == *address) {
                return Err(format!("bgp_peers: {address} is listed twice"));
            }
        }
        self.list_bgp_sessions(Ipv4Addr::UNSPECIFIED.into())
            .map(drop)
    }
}
