//! Which server fetches a site's stream, and which peer the others stream from.
//!
//! The relay keeps its role for as long as it answers, reaches a source and keeps up with the log.
//! Without a relay, the first in rank that reaches a source becomes one, and the others wait for it.

use std::time::Duration;

use flooddrop_core::{ConnectionId, Endpoint, MonotonicTime};

use super::{StreamDemand, UpstreamSet};
use crate::LogState;
use crate::client::topology::get_order;
use crate::client::upstream::Upstream;
use crate::message::{LogReachability, RelayStatus};
use crate::timing::{HOLD_DOWN_DURATION, RETRY_DELAY, SILENCE_TIMEOUT, STALL_TIMEOUT};

/// A standby replaces a relay that has delivered nothing for this long while a source was ahead.
/// The relay has tried its last resort by then, and the standby is still within 5 s. It learns of
/// that source with the relay if the relay's is silent, and else up to 1 s later.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a server of an earlier rank must be current before it takes the role from the relay.
const PREEMPTION_DELAY: Duration = HOLD_DOWN_DURATION;
/// The same once it has lost the role, since whatever made it fail may recur.
const REPEATED_PREEMPTION_DELAY: Duration = Duration::from_secs(15);
/// A server replaces a slow relay at most this often, since the two may share the slow link.
const REJECTION_INTERVAL: Duration = REPEATED_PREEMPTION_DELAY;
/// Claims to the role within this time are simultaneous, and the rank decides between them.
const CLAIM_RESOLUTION: Duration = RETRY_DELAY;

#[derive(Default)]
pub(super) struct RelayRole {
    /// Set while this server is the relay.
    pub(super) held_since: Option<MonotonicTime>,
    /// Since when this server has had a reason to take the role, and when it will.
    claim: Option<(MonotonicTime, MonotonicTime)>,
    was_lost: bool,
    /// The last relay that this server left because it fell behind, and when.
    last_rejection: Option<(ConnectionId, MonotonicTime)>,
}

impl RelayRole {
    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        self.claim.map_or(MonotonicTime::MAX, |(_, time)| time)
    }
}

impl UpstreamSet {
    pub(crate) const fn is_relay(&self) -> bool {
        self.role.held_since.is_some()
    }

    pub(crate) fn get_relay_status(&self) -> RelayStatus {
        let has_hub = |hub: &Upstream| {
            hub.is_hub() && hub.is_live() && (hub.advertisement.is_current || hub.is_transferring())
        };
        let has_source =
            self.get_direct_access() > LogReachability::None || self.upstreams.iter().any(has_hub);
        let is_supplier = |peer: &Upstream| {
            peer.is_peer() && peer.is_live() && peer.relay_status.is_some_and(|it| it.has_source)
        };
        RelayStatus {
            has_source,
            has_site_source: has_source || self.upstreams.iter().any(is_supplier),
            is_relay: self.is_relay(),
            is_overloaded: self.monitor.is_overloaded()
                || (self.get_selected().filter(|it| it.is_peer()))
                    .and_then(|peer| peer.relay_status)
                    .is_some_and(|status| status.is_relay && status.is_overloaded),
            is_source_silent: self
                .get_selected()
                .is_some_and(|it| !it.is_peer() && !it.is_live()),
        }
    }

    /// Returns the status of `peer`, if it can supply the stream.
    pub(super) fn find_peer_status(&self, peer: &Upstream) -> Option<RelayStatus> {
        // Release 0.3.0 fetches the stream for its subscribers, unless a peer has better access.
        let status = peer.relay_status.unwrap_or_else(|| RelayStatus {
            has_source: peer.get_access()
                >= self.get_direct_access().max(LogReachability::Leaderless),
            ..RelayStatus::default()
        });
        let is_usable = peer.is_peer() && peer.is_live() && peer.held_down_until.is_none();
        (is_usable && status.has_source).then_some(status)
    }

    /// Returns whether a peer that this server streams from has stopped sending.
    pub(super) fn is_relay_silent(&self) -> bool {
        (self.upstreams.iter())
            .any(|peer| peer.is_peer() && peer.is_subscribed() && !peer.is_live())
    }

    /// On a host that lacks CPU time, running servers miss rounds too, and would cause needless
    /// handshakes.
    pub(super) fn trusts_absences(&self) -> bool {
        self.monitor.timeout_extension < SILENCE_TIMEOUT
    }

    /// While the relay is silent, stops waiting for the peers that miss the site's rounds.
    pub(super) fn skip_absent_peers(&mut self) {
        if self.is_relay_silent() && self.trusts_absences() {
            let servers = self.topology.skip_absent_peers();
            for peer in &mut self.upstreams {
                if peer.is_peer() && servers.contains(&peer.endpoint.identity.server) {
                    peer.record_silence();
                }
            }
        }
    }

    fn precedes_self(&self, peer: &Upstream) -> bool {
        self.topology.precedes_self(peer.endpoint.identity.server)
    }

    /// Takes or gives up the role, and returns the peer to stream from instead, if there is one.
    pub(super) fn update_role(
        &mut self,
        now: MonotonicTime,
        is_current: bool,
    ) -> Option<ConnectionId> {
        self.hold_down_stalled_relay(now);
        let has_source = self.get_relay_status().has_source;
        let last_rejection = self.role.last_rejection;
        let is_rejected = |peer: &Upstream| {
            last_rejection.is_some_and(|(relay, time)| {
                let has_claimed_again = peer.relay_since > Some(time);
                relay == peer.connection && now - time < HOLD_DOWN_DURATION && !has_claimed_again
            })
        };
        let peers = self.upstreams.iter().filter_map(|peer| {
            let is_eligible = peer.is_peer() && !is_rejected(peer);
            let status = is_eligible.then(|| self.find_peer_status(peer))??;
            Some((status.is_relay, peer))
        });
        let get_peer_order = |(is_relay, peer): &(bool, &Upstream)| {
            (!is_relay, get_order(peer.endpoint.identity.server))
        };
        if let Some(held_since) = self.role.held_since {
            let is_successor = |(is_relay, peer): &(bool, &Upstream)| {
                let is_newer = peer.relay_since > Some(held_since + CLAIM_RESOLUTION);
                // A peer that resumes after a pause has yet to read this server's claim.
                let is_settled = peer.get_live_since() <= Some(now - CLAIM_RESOLUTION);
                !has_source || *is_relay && (is_newer || is_settled && self.precedes_self(peer))
            };
            let (_, successor) = peers.filter(is_successor).min_by_key(get_peer_order)?;
            let connection = successor.connection;
            self.role = RelayRole {
                was_lost: true,
                last_rejection: self.role.last_rejection,
                ..RelayRole::default()
            };
            return Some(connection);
        }
        let is_first = has_source && !peers.clone().any(|(_, peer)| self.precedes_self(peer));
        let best = peers.min_by_key(get_peer_order);
        let has_relay = best.is_some_and(|(is_relay, _)| is_relay);
        let connection = best.map(|(_, peer)| peer.connection);
        let delay = match (has_relay, self.role.was_lost) {
            (true, false) => PREEMPTION_DELAY,
            (true, true) => REPEATED_PREEMPTION_DELAY,
            (false, _) => {
                let live_peers = self
                    .upstreams
                    .iter()
                    .filter(|it| it.is_peer() && it.is_live());
                let earlier_count = live_peers.filter(|peer| self.precedes_self(peer)).count();
                self.topology.get_election_delay(earlier_count)
            }
        };
        let has_claim = is_first && (is_current || !has_relay);
        let claimed_since = self.role.claim.map_or(now, |(since, _)| since);
        self.role.claim = has_claim.then_some((claimed_since, claimed_since + delay));
        if self.role.claim.take_if(|(_, time)| now >= *time).is_some() {
            self.role.held_since = Some(now);
            return None;
        }
        connection.filter(|_| has_relay || !is_first)
    }

    /// Leaves a relay that delivers the stream, but falls behind a source of this server.
    pub(super) fn reject_slow_relay(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        demand: StreamDemand,
    ) {
        if let Some(relay) = self.get_selected().filter(|it| it.is_peer())
            && self.monitor.is_drifting(now)
            && (self.role.last_rejection).is_none_or(|(_, time)| now - time >= REJECTION_INTERVAL)
            && self.has_faster_source(now, state, demand)
        {
            self.role.last_rejection = Some((relay.connection, now));
        }
    }

    fn hold_down_stalled_relay(&mut self, now: MonotonicTime) {
        let (selected, lag) = (self.selected, self.monitor.get_lag(now));
        if let Some(relay) = selected.and_then(|connection| self.get_mut(connection))
            && relay.is_peer()
            && relay.diverged_from.is_none()
            && lag.min(now - relay.last_progress_at) >= TAKEOVER_TIMEOUT
        {
            relay
                .held_down_until
                .get_or_insert(now + HOLD_DOWN_DURATION);
        }
    }

    /// Sets the peer that is ahead of this server, and returns whether that is a change.
    pub(crate) fn set_catch_up_peer(&mut self, now: MonotonicTime, peer: Option<Endpoint>) -> bool {
        let (previous, stalled_since) = self.catch_up_peer.unzip();
        self.catch_up_peer = peer.zip(stalled_since.or(Some(now)));
        peer != previous
    }

    /// Returns the catch-up peer, once the upstreams have had their time to deliver the stream.
    /// The delay lets a starting server reach its relay before it asks for a second snapshot.
    pub(super) fn get_active_catch_up_peer(&self, now: MonotonicTime) -> Option<Endpoint> {
        let (peer, stalled_since) = self.catch_up_peer?;
        let is_unserved = self
            .unserved_since
            .is_some_and(|time| now - time >= SILENCE_TIMEOUT / 2);
        (is_unserved || now - stalled_since >= STALL_TIMEOUT).then_some(peer)
    }

    /// Subscribes to the catch-up peer. Leaves every other peer that has lost its sources: one of
    /// release 0.3.0 would fetch the backlog for its subscribers when the outage ends.
    pub(super) fn update_catch_up(&mut self, now: MonotonicTime, state: &LogState) {
        let is_unserved = self.upstreams.iter().all(|upstream| {
            upstream.get_access() < LogReachability::Follower && !upstream.is_transferring()
        });
        self.unserved_since = is_unserved.then(|| self.unserved_since.unwrap_or(now));
        let catch_up_peer = self.get_active_catch_up_peer(now);
        for peer in self.upstreams.iter_mut().filter(|it| it.is_peer()) {
            let has_source = peer.relay_status.map_or(
                peer.advertisement.access > LogReachability::None,
                |status| status.has_source,
            );
            if Some(peer.endpoint) == catch_up_peer {
                self.commands.extend(peer.subscribe(now, state));
            } else if !has_source && !peer.is_transferring() {
                self.commands.extend(peer.unsubscribe());
                self.selected.take_if(|it| *it == peer.connection);
            }
        }
    }
}
