//! Counts what one client dials, sends and receives outside its site.

use std::collections::HashMap;

use flooddrop_core::{ConnectionId, LinkCommand, LinkEvent, Role, SiteId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct TrafficCounts {
    pub(crate) dials: u64,
    pub(crate) bytes_from_replicas: u64,
    pub(crate) bytes_from_other_sites: u64,
    pub(crate) bytes_to_replicas: u64,
}

pub(crate) struct TrafficCounter {
    site: SiteId,
    /// The role of the peer of each connection that leaves the site.
    peer_roles: HashMap<ConnectionId, Role>,
    pub(crate) counts: TrafficCounts,
}

impl TrafficCounter {
    pub(super) fn new(site: SiteId) -> Self {
        Self {
            site,
            peer_roles: HashMap::new(),
            counts: TrafficCounts::default(),
        }
    }

    pub(super) fn count_command(&mut self, command: &LinkCommand) {
        match command {
            LinkCommand::Connect(_, peer) if peer.identity.site != self.site => {
                self.counts.dials += 1;
            }
            LinkCommand::Send(id, frame) if self.peer_roles.get(id) == Some(&Role::Replica) => {
                self.counts.bytes_to_replicas += frame.len() as u64;
            }
            LinkCommand::Close(id) => drop(self.peer_roles.remove(id)),
            _ => {}
        }
    }

    pub(super) fn count_event(&mut self, event: &LinkEvent) {
        match event {
            LinkEvent::Connected(id, peer) if peer.site != self.site => {
                self.peer_roles.insert(*id, peer.role);
            }
            LinkEvent::Frame(id, frame) => match self.peer_roles.get(id) {
                Some(Role::Replica) => self.counts.bytes_from_replicas += frame.len() as u64,
                Some(Role::Agent) => self.counts.bytes_from_other_sites += frame.len() as u64,
                None => {}
            },
            LinkEvent::Closed(id) => drop(self.peer_roles.remove(id)),
            _ => {}
        }
    }
}

impl std::ops::AddAssign for TrafficCounts {
    fn add_assign(&mut self, other: Self) {
        self.dials += other.dials;
        self.bytes_from_replicas += other.bytes_from_replicas;
        self.bytes_from_other_sites += other.bytes_from_other_sites;
        self.bytes_to_replicas += other.bytes_to_replicas;
    }
}
