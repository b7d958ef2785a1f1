//! The choice of the upstream to stream from.

use std::cmp::Reverse;

use flooddrop_core::{ConnectionId, Endpoint, MonotonicTime};

use super::UpstreamSet;
use crate::LogState;
use crate::client::topology::RELAY_COUNT;
use crate::client::upstream::Upstream;
use crate::cursor::Relation;
use crate::message::LogReachability;
use crate::timing::{SILENCE_TIMEOUT, STALL_TIMEOUT};

/// What this server needs of an upstream.
#[derive(Clone, Copy)]
pub(crate) struct StreamDemand {
    pub(crate) has_subscribers: bool,
    pub(crate) is_current: bool,
    /// Whether the stream is so large that it should not come from the leader.
    pub(crate) prefers_follower: bool,
}

impl UpstreamSet {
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

    /// Returns an upstream that is ahead of `state` while the log has no leader: a peer, which
    /// spares the WAN, or else the furthest replica. Whatever a replica has applied is committed.
    fn find_leaderless_source(&self, state: &LogState) -> Option<Endpoint> {
        // The furthest of a minority may be in an epoch that a recovery has ended.
        let has_majority = self.get_direct_access() == LogReachability::Leaderless;
        let get_preference = |upstream: &Upstream| {
            let cursor = upstream.advertisement.catch_up_cursor?;
            let is_usable = upstream.get_access() == LogReachability::Leaderless
                && (has_majority || !upstream.is_replica())
                && state.compare_cursor(&cursor) == Relation::Ahead;
            let position = (cursor.epoch, cursor.revision);
            is_usable.then_some((!upstream.is_replica(), position, upstream.is_subscribed()))
        };
        let sources = self
            .upstreams
            .iter()
            .filter_map(|upstream| Some((get_preference(upstream)?, upstream.endpoint)));
        sources.max().map(|(_, endpoint)| endpoint)
    }

    /// While no upstream offers the stream, subscribes to one that is ahead. Leaves every other
    /// peer that has lost the replicas: a subscription would make it fetch the backlog over the
    /// WAN when the outage ends.
    fn update_isolated_subscriptions(&mut self, now: MonotonicTime, state: &LogState) {
        let is_unserved = self
            .upstreams
            .iter()
            .all(|upstream| !upstream.offers_stream());
        self.unserved_since = is_unserved.then(|| self.unserved_since.unwrap_or(now));
        let source = is_unserved
            .then(|| self.find_leaderless_source(state))
            .flatten()
            .or_else(|| self.get_active_catch_up_peer(now));
        for upstream in &mut self.upstreams {
            if Some(upstream.endpoint) == source {
                self.commands.extend(upstream.subscribe(now, state));
            } else if upstream.is_subscribed()
                && upstream.advertisement.access == LogReachability::None
            {
                self.commands.push_back(upstream.unsubscribe());
                self.selected
                    .take_if(|selected| *selected == upstream.connection);
            }
        }
    }

    /// Subscribes to the best upstream, if it is better than the selected one.
    pub(crate) fn select_upstream(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        demand: StreamDemand,
    ) {
        self.update_isolated_subscriptions(now, state);
        if !self.update_transfer(now, state, demand.is_current)
            && let Some(connection) = self.find_best_upstream(now, demand)
        {
            self.selected = Some(connection);
            let command = self
                .get_mut(connection)
                .and_then(|upstream| upstream.subscribe(now, state));
            self.commands.extend(command);
        }
    }

    fn find_best_upstream(&self, now: MonotonicTime, demand: StreamDemand) -> Option<ConnectionId> {
        let get_cost = |upstream: &Upstream| {
            self.topology
                .get_cost(upstream.endpoint.identity, demand.has_subscribers)
        };
        let selected = self
            .get_selected()
            .filter(|upstream| upstream.offers_stream());
        // A server finishes catching up at the replica where it began.
        if !demand.is_current
            && selected
                .is_some_and(|upstream| upstream.is_replica() && upstream.diverged_from.is_none())
        {
            return None;
        }
        let follower = demand
            .prefers_follower
            .then(|| self.find_assigned_follower())
            .flatten();
        let get_access = |upstream: &Upstream| match follower {
            Some(follower) if upstream.connection == follower => LogReachability::Leader,
            Some(_) if upstream.is_replica() => LogReachability::Follower,
            _ => upstream.get_access(),
        };
        // A peer that is catching up has already asked for the backlog. Leaving it for one that is
        // not current, or for a replica, would fetch the backlog over the WAN again.
        let can_replace = |selected: &Upstream, other: &Upstream| {
            if selected.is_fetching(now) || selected.is_transferring() {
                return !other.is_replica()
                    && other.advertisement.is_current
                    && !selected.advertisement.is_current;
            }
            other.connection == selected.connection
                || other.get_access() > selected.get_access()
                || other.advertisement.is_current
                    && (selected.advertisement.is_current || !other.is_replica())
                || get_cost(other) == 0
        };
        let get_sort_key = |upstream: &&Upstream| {
            let cost = get_cost(upstream);
            // Both relays have one tier, so that a current one comes first.
            let tier = if (1..=RELAY_COUNT).contains(&cost) {
                1
            } else {
                cost
            };
            let is_change = Some(upstream.connection) != self.selected;
            (
                Reverse(get_access(upstream)),
                tier,
                !upstream.advertisement.is_current,
                cost,
                is_change,
            )
        };
        let eligible = self.upstreams.iter().filter(|upstream| {
            upstream.offers_stream()
                && selected.is_none_or(|selected| can_replace(selected, upstream))
        });
        eligible
            .min_by_key(get_sort_key)
            .map(|upstream| upstream.connection)
    }

    /// Returns the follower that serves this server in place of a reachable leader.
    fn find_assigned_follower(&self) -> Option<ConnectionId> {
        let followers = self.upstreams.iter().filter(|upstream| {
            upstream.is_replica() && upstream.get_access() == LogReachability::Follower
        });
        let follower =
            followers.max_by_key(|upstream| self.topology.get_replica_score(&upstream.endpoint))?;
        (self.get_direct_access() == LogReachability::Leader).then_some(follower.connection)
    }
}
