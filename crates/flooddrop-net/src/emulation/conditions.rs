//! The file that tells the nodes of a test fleet which network to emulate.

use std::path::Path;

use flooddrop_config::{ConfigError, write_file_atomically};
use flooddrop_core::{PeerIdentity, Role, ServerId, SiteId};
use serde::{Deserialize, Serialize};

use super::Location;

/// A set of nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selector {
    /// The agents and replicas of a site.
    Site(SiteId),
    /// One node.
    Server(ServerId),
    /// All agents, or all replicas.
    Role(Role),
}

fn is_selected(selectors: &[Selector], node: PeerIdentity) -> bool {
    selectors.iter().any(|selector| match *selector {
        Selector::Site(site) => node.site == site,
        Selector::Server(server) => node.server == server,
        Selector::Role(role) => node.role == role,
    })
}

/// Which traffic a [`Cut`] blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// Both directions.
    #[default]
    Both,
    /// What the inside sends.
    Outbound,
    /// What the inside would receive.
    Inbound,
    /// Only the connections that the outside opens, as if a firewall blocked the inside's TCP port.
    InboundConnections,
}

/// A partition between two sets of nodes. Nodes on the same side still reach each other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cut {
    /// One side.
    pub inside: Vec<Selector>,
    /// The other side, less the nodes of `inside`. `None` is all other nodes.
    pub outside: Option<Vec<Selector>>,
    /// The blocked direction.
    pub direction: Direction,
}

impl Cut {
    fn is_separating(&self, inner: PeerIdentity, outer: PeerIdentity) -> bool {
        is_selected(&self.inside, inner)
            && !is_selected(&self.inside, outer)
            && self
                .outside
                .as_ref()
                .is_none_or(|outside| is_selected(outside, outer))
    }
}

/// The emulated network, stored as JSON.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Conditions {
    /// The round trip added between two sites, unless both have a location.
    pub wan_rtt_ms: f64,
    /// The location of each site, by its number.
    // Nodes of release 0.3.0, which take part in tests of the upgrade, refuse this key.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub site_locations: Vec<Location>,
    /// The fraction of site datagrams that are lost.
    pub datagram_loss: f64,
    /// The partitions in force. They drop datagrams, and stall connections without closing them.
    pub cuts: Vec<Cut>,
}

impl Conditions {
    /// Returns the round trip added between a node at `site` and one at `other_site`.
    pub fn compute_rtt_ms(&self, site: SiteId, other_site: SiteId) -> f64 {
        match [site, other_site].map(|site| self.site_locations.get(usize::from(site.0))) {
            _ if site == other_site => 0.0,
            [Some(location), Some(other_location)] => location.compute_rtt_ms(*other_location),
            _ => self.wan_rtt_ms,
        }
    }

    /// Returns whether a cut blocks what `sender` sends to `receiver`.
    pub fn is_blocked(&self, sender: PeerIdentity, receiver: PeerIdentity) -> bool {
        self.cuts.iter().any(|cut| match cut.direction {
            Direction::Both => {
                cut.is_separating(sender, receiver) || cut.is_separating(receiver, sender)
            }
            Direction::Outbound => cut.is_separating(sender, receiver),
            Direction::Inbound => cut.is_separating(receiver, sender),
            Direction::InboundConnections => false,
        })
    }

    /// Returns whether a cut blocks the connections that `client` opens to `server`, and no others.
    pub fn is_port_blocked(&self, client: PeerIdentity, server: PeerIdentity) -> bool {
        self.cuts.iter().any(|cut| {
            cut.direction == Direction::InboundConnections && cut.is_separating(server, client)
        })
    }

    /// Replaces the file at `path` atomically. Nodes follow it within 10 ms.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let json = serde_json::to_vec(self).map_err(|error| ConfigError::new(path, error))?;
        write_file_atomically(path, &json, 0o644)
    }
}
