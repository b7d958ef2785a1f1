//! Which upstreams a server keeps connections to.
//!
//! The site's members are ranked by rendezvous hash. The first two are relays, which stream from the
//! leader. The next two are standbys: they keep idle connections to the replicas, so replacing a
//! relay costs no WAN handshake. If none of these reaches the replicas, the set of servers that
//! try widens step by step.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{Endpoint, MonotonicTime, PeerIdentity, Role, ServerId, get_rendezvous_score};

use crate::timing::{PROGRESS_TIMEOUT, RECONNECT_TIMEOUT, RETRY_DELAY};

/// The seed, for [`flooddrop_core::rank_servers`], by which a site's relays are chosen.
pub const RELAY_RANKING_SEED: u64 = u64::from_be_bytes(*b"logrelay");
/// The servers of each site that stream from a replica.
pub const RELAY_COUNT: usize = 2;
const RELAY_AND_STANDBY_COUNT: usize = 4;
/// A server looks for an upstream among this many peers, and beyond them only to the replicas.
const MAX_CANDIDATE_PEERS: usize = 8;

pub(super) struct UpstreamTopology {
    server: ServerId,
    /// The configured replicas, then those that only the log lists.
    replicas: Vec<Endpoint>,
    configured_replica_count: usize,
    /// In rank order. This server's own entry is `None`.
    members: Vec<Option<Endpoint>>,
    exclusion_deadlines: BTreeMap<ServerId, MonotonicTime>,
    /// The first members that are not excluded.
    candidates: Vec<Option<Endpoint>>,
    own_rank: usize,
}

impl UpstreamTopology {
    pub(super) fn new(server: ServerId, mut replicas: Vec<Endpoint>) -> Self {
        // A server catches up from the first replica that answers, so each tries them in its own order.
        replicas.sort_by_key(|replica| {
            Reverse(get_rendezvous_score(
                server.0.into(),
                replica.identity.server,
            ))
        });
        Self {
            server,
            configured_replica_count: replicas.len(),
            replicas,
            members: vec![None],
            exclusion_deadlines: BTreeMap::new(),
            candidates: vec![None],
            own_rank: 0,
        }
    }

    /// Adds the replicas that have replaced configured ones. A configured address takes precedence,
    /// since it may be that of a proxy.
    pub(super) fn set_logged_replicas(&mut self, logged_replicas: &[Endpoint]) {
        self.replicas.truncate(self.configured_replica_count);
        for logged in logged_replicas {
            if self
                .replicas
                .iter()
                .all(|known| known.identity != logged.identity)
            {
                self.replicas.push(*logged);
            }
        }
    }

    pub(super) fn set_members(&mut self, members: impl Iterator<Item = Endpoint>) {
        let peers = members.filter(|member| member.identity.server != self.server);
        self.members = peers.map(Some).chain([None]).collect();
        self.members.sort_by_cached_key(|member| {
            let server = member.map_or(self.server, |endpoint| endpoint.identity.server);
            (
                Reverse(get_rendezvous_score(RELAY_RANKING_SEED, server)),
                server,
            )
        });
        self.update_ranks();
    }

    /// Leaves a peer that closed or refused a connection out of the ranking. Every server sees a
    /// crash this way within milliseconds, well before the membership protocol reports it.
    pub(super) fn exclude_peer(&mut self, now: MonotonicTime, server: ServerId) {
        self.exclusion_deadlines
            .insert(server, now + RECONNECT_TIMEOUT);
        self.update_ranks();
    }

    pub(super) fn expire_exclusions(&mut self, now: MonotonicTime) {
        if self
            .exclusion_deadlines
            .extract_if(.., |_, deadline| *deadline <= now)
            .count()
            > 0
        {
            self.update_ranks();
        }
    }

    fn update_ranks(&mut self) {
        let members = self.members.iter().copied().filter(|member| {
            member.is_none_or(|peer| !self.exclusion_deadlines.contains_key(&peer.identity.server))
        });
        self.own_rank = members.clone().take_while(Option::is_some).count();
        self.candidates = members.take(MAX_CANDIDATE_PEERS).collect();
    }

    /// Returns a score that spreads servers evenly over the replicas.
    pub(super) fn get_replica_score(&self, replica: &Endpoint) -> u64 {
        get_rendezvous_score(self.server.0.into(), replica.identity.server)
    }

    pub(super) const fn own_rank(&self) -> usize {
        self.own_rank
    }

    pub(super) const fn is_majority(&self, replica_count: usize) -> bool {
        replica_count * 2 > self.configured_replica_count
    }

    /// Returns whether other servers may choose this one as their upstream.
    pub(super) const fn is_candidate(&self) -> bool {
        self.own_rank < MAX_CANDIDATE_PEERS
    }

    /// Returns the upstreams to be connected to. `has_relay` is whether the leader is reachable
    /// through a relay, and `isolation` is for how long no upstream has reached the replicas.
    /// `is_relay_silent` is whether the peer that this server streams from has stopped sending.
    pub(super) fn iter_required(
        &self,
        has_relay: bool,
        is_relay_silent: bool,
        isolation: Duration,
    ) -> impl Iterator<Item = &Endpoint> {
        let peer_count = if isolation >= RETRY_DELAY {
            MAX_CANDIDATE_PEERS
        } else if has_relay {
            RELAY_COUNT
        } else {
            RELAY_AND_STANDBY_COUNT
        };
        // The standbys may have failed with the relay, and a WAN handshake outlasts their timeouts.
        let direct_count = if is_relay_silent {
            MAX_CANDIDATE_PEERS
        } else {
            peer_count.max(RELAY_AND_STANDBY_COUNT)
        };
        // The only path may lead to any one replica, and trying them in turn would exceed 5 s.
        let is_direct = self.own_rank < direct_count || isolation >= PROGRESS_TIMEOUT;
        let replicas = self.replicas.iter().filter(move |_| is_direct);
        self.candidates
            .iter()
            .take(peer_count)
            .flatten()
            .chain(replicas)
    }

    pub(super) fn replicas(&self) -> &[Endpoint] {
        &self.replicas
    }

    pub(super) fn find_rank(&self, peer: PeerIdentity) -> Option<usize> {
        self.candidates
            .iter()
            .position(|member| member.is_some_and(|endpoint| endpoint.identity == peer))
    }

    /// Returns the cost of streaming from `upstream`. The lowest is preferred.
    /// Servers split evenly between the relays, and prefer
    /// their own WAN connection to a peer of a later rank, so that no two wait for each other.
    pub(super) fn get_cost(&self, upstream: PeerIdentity, has_subscribers: bool) -> usize {
        let rank =
            (upstream.role == Role::Agent).then(|| self.find_rank(upstream).unwrap_or(usize::MAX));
        match rank {
            None if has_subscribers || self.own_rank < RELAY_COUNT => 0,
            None => 1 + self.own_rank,
            Some(rank) if rank < RELAY_COUNT => 1 + (rank + self.server.0 as usize) % RELAY_COUNT,
            Some(rank) => rank.saturating_add(1),
        }
    }

    /// Returns how long this server leaves a replica unused once it is reachable. When an outage
    /// ends, a relay reconnects in this time, and fetches the backlog once for the site.
    pub(super) fn get_replica_delay(&self) -> Option<Duration> {
        let delay_ms = if self.is_candidate() {
            25 * self.own_rank as u64
        } else {
            1000
        };
        (self.own_rank >= RELAY_COUNT).then_some(Duration::from_millis(delay_ms))
    }

    /// Returns the delay after a failed connection. If a replica has closed or refused it, the delay
    /// grows with the rank, so that a relay reconnects first, and the other servers no longer need to.
    pub(super) fn get_retry_delay(&self, is_closed_by_replica: bool) -> Duration {
        let multiple = if is_closed_by_replica && !self.is_candidate() {
            self.own_rank
        } else {
            1
        };
        RETRY_DELAY.mul_f64(multiple as f64)
    }
}
