//! The hub or replica that a relay streams from.
//!
//! A relay has one subscription over the WAN. It leaves a source that has failed only for one that
//! has reported a later position, and ends the old stream first. So a change adds no stream.

use std::cmp::Reverse;
use std::time::Duration;

use flooddrop_core::{ConnectionId, Endpoint, FeatureLevel, MonotonicTime, convert_to_millis};

use super::monitor::MAX_SLOW_EXPONENT;
use super::{StreamDemand, UpstreamSet};
use crate::LogState;
use crate::client::hubs::{HubRank, Tier};
use crate::client::upstream::{Upstream, UpstreamKind};
use crate::cursor::Relation;
use crate::message::LogReachability;
use crate::timing::{
    HOLD_DOWN_DURATION, MAX_HOLD_DOWN_DURATION, PROGRESS_TIMEOUT, SILENCE_TIMEOUT, STALL_TIMEOUT,
    TICK_INTERVAL,
};

/// A reserve site streams from the leader once no hub has delivered for this long while a replica
/// was ahead. It spans one source timeout and the handshakes of a search.
const RESERVE_TIMEOUT: Duration = Duration::from_millis(1300);
/// The other sites give the reserve sites from two thirds of this to all of it on top of that, and
/// then stream from a replica.
const LEAF_EXTRA_TIMEOUT: Duration = Duration::from_millis(1500);
/// If no hub or reserve site answers, they wait only this much longer, for slow handshakes.
const UNANSWERED_EXTRA_TIMEOUT: Duration = STALL_TIMEOUT;
/// A stream that drifts is left for a source that is this far ahead.
const MIN_LEAD: Duration = Duration::from_secs(1);
/// A standby acts on this much drift, so its relay has usually tried another source by then.
const MAX_STANDBY_DRIFT: Duration = Duration::from_secs(1);
/// How long a source that works is kept before a nearer hub replaces it.
const MIN_SOURCE_TENURE: Duration = Duration::from_secs(2);

/// The kind of source that a relay looks for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Preference {
    Hub,
    Leader,
    /// It keeps a backlog or a snapshot off the leader's link.
    Follower,
    /// Many sites may need a replica, so each has its own order of them.
    AnyReplica,
}

/// The lowest is preferred: whether it is held down, whether it is not of the preferred kind,
/// whether it would delay the stream for lack of CPU time, and its rank among the hubs or the replicas.
type SourceOrder = (
    bool,
    bool,
    bool,
    Option<HubRank>,
    Reverse<(Option<MonotonicTime>, u64)>,
);

impl UpstreamSet {
    /// Below feature level 4, a hub's servers may be of release 0.3.0, and refuse other sites.
    fn uses_hubs(&self, state: &LogState) -> bool {
        self.hubs.own_tier != Tier::Hub
            && (state.cursor().is_empty() || state.feature_level() >= FeatureLevel::V4)
    }

    fn get_preference(
        &self,
        now: MonotonicTime,
        state: &LogState,
        demand: StreamDemand,
    ) -> Preference {
        let is_leaf = self.hubs.own_tier == Tier::Leaf;
        let extra_timeout = if self.upstreams.iter().any(|it| it.is_hub() && it.is_live()) {
            LEAF_EXTRA_TIMEOUT
        } else {
            UNANSWERED_EXTRA_TIMEOUT
        };
        let extra_timeout = extra_timeout.mul_f64(self.monitor.jitter_factor);
        let has_hub = self.uses_hubs(state)
            && self.hubs.has_available_hub(now)
            && self.topology.is_candidate()
            && self.monitor.get_starvation(now)
                < RESERVE_TIMEOUT + extra_timeout * u32::from(is_leaf);
        match () {
            // The leader records what a diverged server has lost.
            () if demand.is_diverged => Preference::Leader,
            () if has_hub => Preference::Hub,
            () if is_leaf => Preference::AnyReplica,
            () if demand.needs_backlog => Preference::Follower,
            () => Preference::Leader,
        }
    }

    /// Returns whether `upstream` is a source that reports changes or ticks which `state` lacks.
    fn is_ahead(&self, upstream: &Upstream, state: &LogState) -> bool {
        if upstream.is_replica() && upstream.get_access() == LogReachability::Leaderless {
            // Whatever a replica has applied is committed, but the furthest of a minority may be
            // in an epoch that a recovery has ended.
            let cursor = upstream.advertisement.catch_up_cursor;
            return cursor.is_some_and(|cursor| state.compare_cursor(&cursor) == Relation::Ahead)
                && self.has_replica_majority();
        }
        Self::offers_stream(upstream)
            && upstream.position.is_some_and(|position| {
                // Not every command is followed by a tick.
                position.time_ms > state.time_ms() + convert_to_millis(TICK_INTERVAL)
                    || !state.includes_cursor(&position.cursor)
            })
    }

    /// Returns a source that is [`MIN_LEAD`] ahead of a stream that drifts.
    fn find_faster_source(
        &self,
        now: MonotonicTime,
        state: &LogState,
        preference: Preference,
    ) -> Option<&Upstream> {
        let min_time_ms = state.time_ms() + convert_to_millis(MIN_LEAD);
        self.find_source(now, preference, |other| {
            self.monitor.is_drifting(now)
                && Some(other.connection) != self.selected
                && self.is_ahead(other, state)
                && other.position.is_some_and(|it| it.time_ms >= min_time_ms)
        })
    }

    /// Returns whether this server could fetch the stream faster than its relay does.
    pub(super) fn has_faster_source(
        &self,
        now: MonotonicTime,
        state: &LogState,
        demand: StreamDemand,
    ) -> bool {
        let preference = self.get_preference(now, state, demand);
        self.find_faster_source(now, state, preference).is_some()
    }

    fn offers_stream(upstream: &Upstream) -> bool {
        match upstream.kind {
            UpstreamKind::Peer => false,
            UpstreamKind::Hub => {
                upstream.is_live()
                    // The greeting precedes the first report, which tells of a divergence.
                    && upstream.relay_status.is_some()
                    && upstream.diverged_from.is_none()
                    && !upstream.probe.has_failed()
            }
            UpstreamKind::Replica => upstream.get_access() >= LogReachability::Follower,
        }
    }

    /// Returns since when there has been a reason to ask the sources for reports: the relay's source
    /// is silent, the stream drifts, ticks have stopped, or all data has.
    fn find_suspicion_time(
        &mut self,
        now: MonotonicTime,
        tick_age: Duration,
    ) -> Option<MonotonicTime> {
        let is_source_silent = self.get_selected().is_some_and(|upstream| {
            if upstream.is_peer() {
                upstream
                    .relay_status
                    .is_some_and(|status| status.is_source_silent)
            } else {
                !upstream.is_live()
            }
        });
        self.source_silent_since =
            is_source_silent.then(|| self.source_silent_since.unwrap_or(now));
        let timeout = if self.is_relay() {
            STALL_TIMEOUT
        } else {
            PROGRESS_TIMEOUT
        };
        let stall_starts = [
            now - tick_age,
            self.monitor.last_data_at.max(self.selected_at),
        ];
        let timeout = timeout + self.monitor.timeout_extension;
        let times = stall_starts.into_iter().map(|time| time + timeout);
        times
            .chain(self.source_silent_since)
            .chain(self.monitor.drifted_at)
            .filter(|time| *time <= now)
            .max()
    }

    /// Asks each source for one report at each suspicion, and updates the lag. An unanswered
    /// request also shows that a connection has failed.
    pub(super) fn gather_evidence(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        tick_age: Duration,
    ) {
        let max_drift = if self.is_relay() {
            self.monitor.get_timeout(now, MAX_SLOW_EXPONENT)
        } else {
            MAX_STANDBY_DRIFT
        };
        self.monitor.update_drift(now, state.time_ms(), max_drift);
        if let Some(since) = self.find_suspicion_time(now, tick_age) {
            for source in &mut self.upstreams {
                if !source.is_peer() && !source.is_subscribed() {
                    self.commands.extend(source.request_report(now, since));
                }
            }
        }
        let others = self
            .upstreams
            .iter()
            .filter(|it| Some(it.connection) != self.selected);
        let offered_time_ms = others
            .filter(|upstream| self.is_ahead(upstream, state))
            .map(|upstream| upstream.position.map_or(0, |position| position.time_ms))
            .max();
        self.monitor
            .update_target(now, state.time_ms(), offered_time_ms);
    }

    fn get_order(
        &self,
        now: MonotonicTime,
        source: &Upstream,
        preference: Preference,
    ) -> SourceOrder {
        if source.is_hub() {
            let rank = self.hubs.find_rank(now, &source.endpoint);
            return (
                rank.is_none(),
                preference != Preference::Hub,
                source
                    .relay_status
                    .is_some_and(|status| status.is_overloaded),
                rank,
                Reverse((None, 0)),
            );
        }
        let is_held_down = self
            .source_failures
            .get(&source.endpoint)
            .is_some_and(|backoff| {
                backoff.is_waiting(now, HOLD_DOWN_DURATION, MAX_HOLD_DOWN_DURATION)
            });
        let leader_since = source
            .leader_since
            .filter(|_| preference == Preference::Leader);
        let is_preferred = match preference {
            Preference::Hub => false,
            Preference::Leader | Preference::AnyReplica => true,
            Preference::Follower => source.leader_since.is_none(),
        };
        let score = self.topology.get_replica_score(&source.endpoint);
        (
            is_held_down,
            !is_preferred,
            false,
            None,
            Reverse((leader_since, score)),
        )
    }

    /// Returns the preferred source of those for which `is_eligible` holds.
    fn find_source(
        &self,
        now: MonotonicTime,
        preference: Preference,
        is_eligible: impl Fn(&Upstream) -> bool,
    ) -> Option<&Upstream> {
        let sources = self.upstreams.iter().filter(|source| {
            !source.is_peer() && source.is_hub() == (preference == Preference::Hub)
        });
        sources
            .filter(|source| is_eligible(source))
            .min_by_key(|source| self.get_order(now, source, preference))
    }

    /// Returns the source that this relay is to stream from.
    pub(super) fn choose_source(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        demand: StreamDemand,
    ) -> Option<ConnectionId> {
        let preference = self.get_preference(now, state, demand);
        let Some(index) = self
            .upstreams
            .iter()
            .position(|upstream| Some(upstream.connection) == self.selected && !upstream.is_peer())
        else {
            // A standing subscription may have started.
            let source = self.find_source(now, preference, Upstream::is_subscribed);
            let source = source
                .or_else(|| {
                    self.find_source(now, preference, |it| {
                        Self::offers_stream(it)
                            && it.advertisement.is_current
                            && self.is_ahead(it, state)
                    })
                })
                .or_else(|| {
                    self.find_source(now, preference, |it| {
                        Self::offers_stream(it) || self.is_ahead(it, state)
                    })
                });
            return source.map(|source| source.connection);
        };
        let is_slow = self.monitor.poll_slow(now, &self.upstreams[index]);
        let source = &self.upstreams[index];
        let has_failed = if source.diverged_from.is_some() {
            source.is_hub()
        } else {
            let has_ended = source.is_isolated_hub()
                && !source.is_transferring()
                && !self.is_ahead(source, state);
            is_slow || has_ended || self.monitor.is_stalled(now, source)
        };
        let replacement = self.find_source(now, preference, |other| {
            other.connection != source.connection
                && self.is_ahead(other, state)
                // Otherwise this site's own link may be what has stopped.
                && (is_slow || other.last_heard_at > source.last_progress_at)
        });
        let (connection, endpoint) = (source.connection, source.endpoint);
        let replacement = replacement
            .filter(|_| has_failed)
            // The leader slows its writes for its own link, but not for one hub's.
            .or_else(|| {
                (self.find_faster_source(now, state, preference)).filter(|_| source.is_hub())
            });
        if let Some(replacement) = replacement.map(|it| it.connection) {
            self.abandon_source(now, connection, endpoint);
            return Some(replacement);
        }
        let better = (self.find_substitute_hub(now, state, source, preference))
            .or_else(|| self.find_better_source(now, state, source, preference, demand));
        Some(better.unwrap_or(connection))
    }

    /// Returns the hub to try while the hub `source` is silent. Asking for its position first would
    /// cost a round trip, and the subscription asks the same. The old connection stays open, so a
    /// mistake costs no handshake, and the stream is doubled for one round trip in each tenure.
    fn find_substitute_hub(
        &self,
        now: MonotonicTime,
        state: &LogState,
        source: &Upstream,
        preference: Preference,
    ) -> Option<ConnectionId> {
        if !source.is_hub() || source.is_live() || source.is_transferring() {
            return None;
        }
        let has_tenure = now - self.selected_at >= MIN_SOURCE_TENURE;
        let has_answered = source.last_heard_at > self.selected_at;
        let hub = self.find_source(now, preference, |other| {
            let is_candidate = has_tenure && other.advertisement.is_current
                || !has_answered && self.is_ahead(other, state);
            other.is_hub() && Self::offers_stream(other) && is_candidate
        });
        hub.map(|hub| hub.connection)
    }

    /// Closing is the only way to discard what the source has queued.
    fn abandon_source(&mut self, now: MonotonicTime, connection: ConnectionId, endpoint: Endpoint) {
        self.monitor.record_change(now, &mut self.jitter);
        self.hubs.record_failure(now, &endpoint, &mut self.jitter);
        let backoff = self.source_failures.entry(endpoint).or_default();
        backoff.record_failure(now, &mut self.jitter);
        self.close_connections(now, |upstream| upstream.connection == connection);
    }

    /// Returns the leader, or a nearer hub, if `source` can be left for it without a loss.
    fn find_better_source(
        &self,
        now: MonotonicTime,
        state: &LogState,
        source: &Upstream,
        preference: Preference,
        demand: StreamDemand,
    ) -> Option<ConnectionId> {
        let is_settled = demand.tick_age < SILENCE_TIMEOUT
            && now - self.selected_at >= MIN_SOURCE_TENURE
            && !self.monitor.is_overloaded();
        let best = self.find_source(now, preference, |other| match preference {
            Preference::Leader => other.get_access() == LogReachability::Leader,
            // Only a standing subscription is taken, which costs no round trip.
            Preference::Follower => other.is_subscribed() && other.leader_since.is_some(),
            Preference::Hub => {
                is_settled
                    && Self::offers_stream(other)
                    && other.advertisement.is_current
                    // It may have failed with the previous source.
                    && other.last_heard_at > self.selected_at
                    // A hub on a slow link gets ticks too, and so claims to be current.
                    && other.position.is_some_and(|position| {
                        let tolerance = now - other.last_heard_at + STALL_TIMEOUT;
                        position.time_ms + convert_to_millis(tolerance) >= state.time_ms()
                    })
            }
            Preference::AnyReplica => false,
        })?;
        let order = self.get_order(now, best, preference);
        let is_better =
            best.is_subscribed() || !order.0 && order < self.get_order(now, source, preference);
        (is_better && !source.is_transferring()).then_some(best.connection)
    }

    /// While the stream has stopped, leaves this relay's cursor with every replica, so that the
    /// next leader continues from it unasked.
    pub(super) fn update_standing_subscriptions(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        demand: StreamDemand,
    ) {
        let is_waiting = self.is_relay()
            && self.hubs.own_tier == Tier::Hub
            && !state.cursor().is_empty()
            && now - self.monitor.last_data_at >= SILENCE_TIMEOUT
            && !self.get_selected().is_some_and(Upstream::is_transferring)
            && !demand.is_diverged;
        for replica in self.upstreams.iter_mut().filter(|it| it.is_replica()) {
            if is_waiting {
                self.commands.extend(replica.subscribe_standing(state));
            } else if replica.is_standing() {
                self.commands.extend(replica.unsubscribe());
            }
        }
    }

    /// Returns the hubs' servers to be connected to.
    pub(super) fn list_required_hubs(
        &self,
        now: MonotonicTime,
        state: &LogState,
        demand: StreamDemand,
    ) -> Vec<Endpoint> {
        if !self.uses_hubs(state) || !self.topology.is_candidate() {
            return Vec::new();
        }
        if !self.is_relay() {
            return Vec::from_iter(self.hubs.find_nearest(now));
        }
        let mut required = self.hubs.list_standing(now);
        if demand.tick_age < SILENCE_TIMEOUT {
            required.extend(self.hubs.find_unmeasured(now));
        } else if self.monitor.get_starvation(now) >= self.monitor.get_timeout(now, 0) {
            required.extend(self.hubs.iter_search(now));
        }
        required
    }
}
