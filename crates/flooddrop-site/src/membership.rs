//! Which servers of the site run, and how to reach them.
//!
//! There are no heartbeats: a server is a member while its datagrams arrive or results list it as a
//! contributor. Probes find servers that are not members and repair differing member lists.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use flooddrop_core::{Endpoint, MonotonicTime, PeerIdentity, ServerId};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::MAX_SITE_SERVERS;
use crate::config::SiteConfig;
use crate::server_set::ServerSet;
use crate::transport::Transport;
use crate::wire::{Contact, MembershipMessage, RosterEntry, SessionId};

/// A server that has been silent for this long is no longer a member.
const MEMBER_TIMEOUT: Duration = Duration::from_millis(1500);
/// A former member is probed for this long, so that a split heals even with every seed down.
const FORMER_MEMBER_RETENTION: Duration = Duration::from_hours(24);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A server without peers probes more often, and more addresses at a time.
const JOIN_PROBE_INTERVAL: Duration = Duration::from_millis(200);
const JOIN_PROBE_COUNT: usize = 3;
const MAX_PROBE_COUNT: usize = 8;
/// An entry takes at most 36 bytes, so a roster fits a small datagram.
const ROSTER_ENTRIES_PER_DATAGRAM: usize = 12;

struct Peer {
    contact: Contact,
    last_heard: MonotonicTime,
    is_member: bool,
}

pub(crate) struct Membership {
    local: Endpoint,
    /// The ID in `local`, or an alias while another running server has that ID.
    local_server: ServerId,
    seeds: Vec<SocketAddr>,
    /// The other `seeds` are from the fleet's directory.
    configured_seed_count: usize,
    /// Members and former members, without the local server.
    peers: BTreeMap<ServerId, Peer>,
    /// Includes the local server.
    member_count: usize,
    next_probe_time: MonotonicTime,
    random: Xoshiro256PlusPlus,
    has_changed: bool,
    /// Whether a result since the last probe has listed exactly the members.
    has_confirmed_members: bool,
}

impl Membership {
    pub(crate) fn new(config: &SiteConfig, now: MonotonicTime) -> Self {
        let mut seeds = config.seeds.clone();
        seeds.retain(|&seed| seed != config.local.address);
        Self {
            local: config.local,
            local_server: config.local.identity.server,
            configured_seed_count: seeds.len(),
            seeds,
            peers: BTreeMap::new(),
            member_count: 1,
            next_probe_time: now,
            random: Xoshiro256PlusPlus::seed_from_u64(config.session_seed),
            has_changed: false,
            has_confirmed_members: false,
        }
    }

    pub(crate) fn set_listed_seeds(&mut self, listed: &[SocketAddr]) {
        self.seeds.truncate(self.configured_seed_count);
        for seed in listed {
            if *seed != self.local.address && !self.seeds.contains(seed) {
                self.seeds.push(*seed);
            }
        }
    }

    pub(crate) fn local_server(&self) -> ServerId {
        self.local_server
    }

    /// Handles a datagram from another running process with the local ID, as on a cloned host. The
    /// one with the greater session takes an alias, so that the site counts the traffic of both.
    pub(crate) fn resolve_duplicate_id(
        &mut self,
        now: MonotonicTime,
        transport: &mut Transport,
        other: Contact,
    ) {
        if transport.local_session() > other.session {
            tracing::warn!(address = %other.address, "another server runs with this server's ID");
            let duplicate_id =
                std::mem::replace(&mut self.local_server, ServerId(self.random.random()));
            transport.start_session(self.local_server, true);
            self.record_member(duplicate_id, other, now);
        }
        self.send_probe(transport, other);
    }

    /// Gives up the alias once the other server with the local ID has left.
    fn release_alias(&mut self, transport: &mut Transport) {
        let configured_id = self.local.identity.server;
        if !self.is_member(configured_id) {
            self.remove_server(configured_id);
            self.local_server = configured_id;
            transport.start_session(configured_id, false);
        }
    }

    /// Records a datagram of `sender`. If a member at another address has that ID, the sender is
    /// told, and finds out whether that one still runs. Returns false if the site is full.
    pub(crate) fn record_sender(
        &mut self,
        now: MonotonicTime,
        transport: &mut Transport,
        sender: ServerId,
        contact: Contact,
    ) -> bool {
        let previous = self.peers.get(&sender);
        if previous.is_some_and(|peer| peer.is_member && peer.contact.address != contact.address) {
            self.send_roster(now, transport, contact, [sender], false);
        }
        self.record_member(sender, contact, now)
    }

    /// Returns the members other than the local server, in ascending order.
    pub(crate) fn remote_members(&self) -> impl Iterator<Item = ServerId> {
        self.peers
            .iter()
            .filter(|(_, peer)| peer.is_member)
            .map(|(&server, _)| server)
    }

    /// Returns the servers that were heard at or after `time`, and last the local one.
    pub(crate) fn list_heard_since(&self, time: MonotonicTime) -> Vec<ServerId> {
        let peers = self
            .peers
            .iter()
            .filter(|(_, peer)| peer.is_member && peer.last_heard >= time);
        peers
            .map(|(&server, _)| server)
            .chain([self.local_server])
            .collect()
    }

    /// Returns the local server and the members that have no alias, in ascending order.
    pub(crate) fn list_endpoints(&self) -> Vec<Endpoint> {
        let mut endpoints: Vec<_> = self
            .remote_members()
            .filter(|server| !self.peers[server].contact.session.is_alias())
            .map(|server| Endpoint {
                identity: PeerIdentity {
                    server,
                    ..self.local.identity
                },
                address: self.peers[&server].contact.address,
            })
            .chain([self.local])
            .collect();
        endpoints.sort_by_key(|endpoint| endpoint.identity.server);
        endpoints
    }

    pub(crate) fn member_count(&self) -> usize {
        self.member_count
    }

    pub(crate) fn is_majority(&self, server_count: usize) -> bool {
        2 * server_count > self.member_count
    }

    pub(crate) fn is_member(&self, server: ServerId) -> bool {
        server == self.local_server || self.peers.get(&server).is_some_and(|peer| peer.is_member)
    }

    pub(crate) fn find_contact(&self, server: ServerId) -> Option<Contact> {
        self.peers.get(&server).map(|peer| peer.contact)
    }

    /// Returns whether the members have changed since the last call.
    pub(crate) fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Records that `server` ran at `last_heard`. Returns false if the site is full.
    fn record_member(
        &mut self,
        server: ServerId,
        contact: Contact,
        last_heard: MonotonicTime,
    ) -> bool {
        if self.peers.len() + 1 >= MAX_SITE_SERVERS && !self.peers.contains_key(&server) {
            self.peers.retain(|_, peer| peer.is_member);
            if self.peers.len() + 1 >= MAX_SITE_SERVERS {
                return false;
            }
        }
        let previous = self.peers.insert(
            server,
            Peer {
                contact,
                last_heard,
                is_member: true,
            },
        );
        let previous_member = previous.filter(|peer| peer.is_member);
        self.member_count += usize::from(previous_member.is_none());
        self.has_changed |=
            previous_member.is_none_or(|peer| peer.contact.address != contact.address);
        true
    }

    /// Records that `contributors` run, and asks `source` for the contacts of unknown ones.
    pub(crate) fn record_contributors(
        &mut self,
        now: MonotonicTime,
        transport: &mut Transport,
        source: ServerId,
        contributors: &[ServerId],
    ) {
        let mut unknown = Vec::new();
        for &server in contributors {
            match self.peers.get_mut(&server) {
                Some(peer) if peer.is_member => peer.last_heard = now,
                _ if server == self.local_server || transport.is_revoked(server) => {}
                // A former member may have come back with another session or address.
                _ => unknown.push(server),
            }
        }
        self.has_confirmed_members = unknown.is_empty() && contributors.len() == self.member_count;
        unknown.truncate(4 * ROSTER_ENTRIES_PER_DATAGRAM);
        if !unknown.is_empty()
            && let Some(contact) = self.find_contact(source)
        {
            let request = MembershipMessage::RosterRequest(ServerSet::from_sorted(&unknown));
            transport.send_membership(contact, request);
        }
    }

    pub(crate) fn remove_server(&mut self, server: ServerId) {
        if self
            .peers
            .remove(&server)
            .is_some_and(|peer| peer.is_member)
        {
            self.member_count -= 1;
            self.has_changed = true;
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        now: MonotonicTime,
        transport: &mut Transport,
        sender: Contact,
        message: MembershipMessage,
    ) {
        match message {
            MembershipMessage::Hello => {}
            MembershipMessage::Challenge => self.send_probe(transport, sender),
            MembershipMessage::Probe { member_digest } => {
                if member_digest != self.compute_digest() {
                    self.send_roster(now, transport, sender, self.remote_members(), true);
                }
            }
            MembershipMessage::RosterRequest(servers) => {
                self.send_roster(now, transport, sender, servers.to_vec(), false);
            }
            MembershipMessage::Roster {
                entries,
                is_reply_requested,
            } => {
                if is_reply_requested {
                    self.send_roster(now, transport, sender, self.remote_members(), false);
                }
                self.merge_roster(now, transport, &entries);
            }
        }
    }

    /// Expires silent members and sends the probes that are due. It has no timer of its own and
    /// runs when a round starts, which saves the process a wake-up.
    pub(crate) fn run_maintenance(&mut self, now: MonotonicTime, transport: &mut Transport) {
        self.peers.retain(|_, peer| {
            let silence = now - peer.last_heard;
            if peer.is_member && silence >= MEMBER_TIMEOUT {
                peer.is_member = false;
                self.member_count -= 1;
                self.has_changed = true;
            }
            silence < FORMER_MEMBER_RETENTION
        });
        self.release_alias(transport);
        if now < self.next_probe_time {
            return;
        }
        let members = self.peers.values().filter(|peer| peer.is_member);
        let member = members.map(|peer| peer.contact).choose(&mut self.random);
        let (interval, min_probe_count) = match member {
            Some(_) => (PROBE_INTERVAL, 1),
            None => (JOIN_PROBE_INTERVAL, JOIN_PROBE_COUNT),
        };
        self.next_probe_time = now + interval;
        // A server that restarts with no reachable seed is found only by these probes, so a small
        // part of a site sends more of them: together, two for each absent server.
        let absent = self.list_absent_contacts();
        let probe_count = (2 * absent.len())
            .div_ceil(self.member_count)
            .clamp(min_probe_count, MAX_PROBE_COUNT);
        let absent = absent.into_iter().sample(&mut self.random, probe_count);
        // Comparing equal member lists would only wake the peer.
        let member = member.filter(|_| !std::mem::take(&mut self.has_confirmed_members));
        for contact in absent.into_iter().chain(member) {
            self.send_probe(transport, contact);
        }
    }

    /// Does not count `pause`, during which this process did not run, as silence of its members.
    pub(crate) fn discount_pause(&mut self, now: MonotonicTime, pause: Duration) {
        if pause >= MEMBER_TIMEOUT / 4 {
            for peer in self.peers.values_mut().filter(|peer| peer.is_member) {
                // The result stays too old for a peer to adopt it from a roster.
                let discounted = (peer.last_heard + pause).min(now - MEMBER_TIMEOUT / 2);
                peer.last_heard = peer.last_heard.max(discounted);
            }
        }
    }

    /// Returns the former members, and the seeds that have never answered.
    fn list_absent_contacts(&self) -> Vec<Contact> {
        let unknown_seeds = self
            .seeds
            .iter()
            .filter(|&&seed| self.peers.values().all(|peer| peer.contact.address != seed))
            .map(|&address| Contact {
                address,
                session: SessionId::UNKNOWN,
            });
        let former_members = self.peers.values().filter(|peer| !peer.is_member);
        former_members
            .map(|peer| peer.contact)
            .chain(unknown_seeds)
            .collect()
    }

    fn compute_digest(&self) -> u64 {
        self.remote_members()
            .chain([self.local_server])
            .fold(0, |digest, server| {
                digest ^ xxhash_rust::xxh3::xxh3_64(&server.0.to_le_bytes())
            })
    }

    fn send_probe(&self, transport: &mut Transport, recipient: Contact) {
        let member_digest = self.compute_digest();
        transport.send_membership(recipient, MembershipMessage::Probe { member_digest });
    }

    fn send_roster(
        &self,
        now: MonotonicTime,
        transport: &mut Transport,
        recipient: Contact,
        servers: impl IntoIterator<Item = ServerId>,
        is_reply_requested: bool,
    ) {
        let build_entry = |server| {
            let peer = self.peers.get(&server)?;
            let silence_ms = u16::try_from((now - peer.last_heard).as_millis()).ok()?;
            Some(RosterEntry {
                server,
                contact: peer.contact,
                silence_ms,
            })
        };
        let entries: Vec<_> = servers.into_iter().filter_map(build_entry).collect();
        for (index, chunk) in entries.chunks(ROSTER_ENTRIES_PER_DATAGRAM).enumerate() {
            let roster = MembershipMessage::Roster {
                entries: chunk.to_vec(),
                is_reply_requested: is_reply_requested && index == 0,
            };
            transport.send_membership(recipient, roster);
        }
    }

    fn merge_roster(
        &mut self,
        now: MonotonicTime,
        transport: &mut Transport,
        entries: &[RosterEntry],
    ) {
        for entry in entries {
            let silence = Duration::from_millis(entry.silence_ms.into());
            // Servers expire a crashed member at slightly different times. Without the margin,
            // the last to do so would reintroduce it to the others.
            let is_new = silence < MEMBER_TIMEOUT / 2
                && !self.is_member(entry.server)
                && !transport.is_revoked(entry.server)
                && self.record_member(entry.server, entry.contact, now - silence);
            let has_local_id =
                entry.server == self.local_server && entry.contact.address != self.local.address;
            if is_new || has_local_id {
                transport.send_membership(entry.contact, MembershipMessage::Hello);
            }
        }
    }
}
