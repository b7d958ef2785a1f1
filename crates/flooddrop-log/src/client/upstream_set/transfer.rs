//! A record that takes a while to arrive from a replica.
//!
//! Another upstream would start it from the first byte, and usually over the same slow link. So the
//! transfer continues while it makes progress. If it is slow or silent, one other upstream gets a
//! trial beside it, and stays only if it is much faster. Of several servers of a site that start
//! such a transfer together, only the first in rank continues, and the others wait for it.

use std::time::Duration;

use flooddrop_core::{ConnectionId, MonotonicTime};

use super::UpstreamSet;
use crate::LogState;
use crate::client::upstream::Upstream;
use crate::timing::PROGRESS_TIMEOUT;

/// Rates are compared over this time, which spans TCP's slow start over the WAN.
const MEASUREMENT_INTERVAL: Duration = PROGRESS_TIMEOUT;
/// A transfer that delivers less in one interval is slow: 1.6 Mbit/s.
const MIN_INTERVAL_BYTES: usize = 300_000;
/// A trial that merely takes a larger share of the same link stays below this factor.
const MIN_TRIAL_SPEEDUP: usize = 4;
/// The pause after a trial of a replica grows by this much each time.
const TRIAL_BACKOFF: Duration = Duration::from_secs(6);
/// A server leaves its transfer to a peer only in this many first intervals, when it loses little.
const MAX_YIELD_INTERVALS: u32 = 3;
/// It keeps a transfer that is more than this much faster than the peer's.
const MAX_YIELD_SLOWDOWN: usize = 3;

pub(super) struct Transfer {
    source: ConnectionId,
    interval_count: u32,
    interval_end: MonotonicTime,
    /// What `source` delivered in the last interval without a trial.
    solo_byte_count: usize,
    pub(super) trial: Option<ConnectionId>,
    trial_count: u32,
    next_trial_at: MonotonicTime,
}

impl UpstreamSet {
    /// Starts and ends trials. Returns whether the selected replica is in the middle of a record.
    pub(super) fn update_transfer(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        is_current: bool,
    ) -> bool {
        let source = self
            .get_selected()
            .filter(|upstream| upstream.is_replica() && upstream.is_transferring());
        let Some((source, is_live)) = source.map(|source| (source.connection, source.is_live()))
        else {
            self.transfer = None;
            return false;
        };
        let previous = self.transfer.take();
        let mut transfer = previous
            .filter(|transfer| transfer.source == source)
            .unwrap_or_else(|| self.start_transfer(now, source));
        if now >= transfer.interval_end {
            transfer.interval_count += 1;
            if transfer.interval_count <= MAX_YIELD_INTERVALS
                && self.yield_transfer(now, state, source)
            {
                return false;
            }
        }
        let trial = transfer.trial.and_then(|trial| self.get_mut(trial));
        let trial = trial.filter(|trial| trial.is_subscribed() && trial.offers_stream());
        let trial = trial.map(|trial| (trial.interval_byte_count, trial.is_replica()));
        let mut needs_trial = !is_live && trial.is_none();
        if now >= transfer.interval_end {
            let byte_count = self.get_mut(source).map_or(0, |it| it.interval_byte_count);
            if let Some((trial_byte_count, is_replica)) = trial {
                let source_byte_count = byte_count.max(transfer.solo_byte_count);
                if is_live && trial_byte_count <= MIN_TRIAL_SPEEDUP * source_byte_count {
                    self.end_trial(&mut transfer);
                    transfer.next_trial_at =
                        now + TRIAL_BACKOFF * transfer.trial_count * u32::from(is_replica);
                }
            } else {
                transfer.solo_byte_count = byte_count;
                needs_trial |= byte_count < MIN_INTERVAL_BYTES && now >= transfer.next_trial_at;
            }
            transfer.interval_end = self.start_interval(now);
        }
        // A peer that is current, while this server no longer is, has the whole record.
        let peer = self.upstreams.iter().position(|peer| {
            !is_current && !peer.is_replica() && peer.offers_stream() && peer.has_caught_up(now)
        });
        let trial_index = match peer {
            Some(index) => Some(index).filter(|_| !self.upstreams[index].is_subscribed()),
            None => self.choose_trial(&transfer).filter(|_| needs_trial),
        };
        if needs_trial && peer.is_none() || trial_index.is_some() {
            self.end_trial(&mut transfer);
        }
        if let Some(index) = trial_index {
            self.commands
                .extend(self.upstreams[index].subscribe(now, state));
            transfer.trial = Some(self.upstreams[index].connection);
            transfer.trial_count += 1;
            transfer.interval_end = self.start_interval(now);
        }
        self.transfer = Some(transfer);
        true
    }

    fn start_transfer(&mut self, now: MonotonicTime, source: ConnectionId) -> Transfer {
        for upstream in &mut self.upstreams {
            upstream.transfer_chunk_count = 0;
        }
        Transfer {
            source,
            interval_count: 0,
            interval_end: self.start_interval(now),
            solo_byte_count: 0,
            trial: None,
            trial_count: 0,
            next_trial_at: now,
        }
    }

    pub(crate) fn is_transfer_source(&self, connection: ConnectionId) -> bool {
        self.transfer
            .as_ref()
            .is_some_and(|it| it.source == connection)
    }

    /// Selects a peer of an earlier rank that is fetching at a similar rate, and returns whether
    /// there is one. Its first notice ends the subscription to `source`.
    fn yield_transfer(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        source: ConnectionId,
    ) -> bool {
        let chunk_count = self.get_mut(source).map_or(0, |it| it.transfer_chunk_count);
        let peers = self.upstreams.iter_mut().filter_map(|peer| {
            let rank = self.topology.find_rank(peer.endpoint.identity)?;
            let is_eligible = rank < self.topology.own_rank()
                && peer.offers_stream()
                && peer.is_fetching(now)
                && peer.transfer_chunk_count * MAX_YIELD_SLOWDOWN >= chunk_count;
            is_eligible.then_some((rank, peer))
        });
        let Some((_, peer)) = peers.min_by_key(|(rank, _)| *rank) else {
            return false;
        };
        self.commands.extend(peer.subscribe(now, state));
        self.selected = Some(peer.connection);
        true
    }

    /// Returns the interval's end.
    fn start_interval(&mut self, now: MonotonicTime) -> MonotonicTime {
        for upstream in &mut self.upstreams {
            upstream.interval_byte_count = 0;
        }
        now + MEASUREMENT_INTERVAL
    }

    /// Returns the index of the upstream whose turn it is.
    fn choose_trial(&self, transfer: &Transfer) -> Option<usize> {
        let is_candidate = |(_, upstream): &(usize, &Upstream)| {
            upstream.connection != transfer.source
                && upstream.offers_stream()
                && (upstream.is_replica() || upstream.advertisement.is_current)
        };
        let mut candidates: Vec<_> = self
            .upstreams
            .iter()
            .enumerate()
            .filter(is_candidate)
            .collect();
        // A peer that is current spares the WAN.
        candidates.sort_by_key(|(_, upstream)| upstream.is_replica());
        Some(candidates[(transfer.trial_count as usize).checked_rem(candidates.len())?].0)
    }

    fn end_trial(&mut self, transfer: &mut Transfer) {
        let trial = transfer.trial.take().and_then(|trial| self.get_mut(trial));
        let command = trial.map(Upstream::unsubscribe);
        self.commands.extend(command);
    }

    /// Notes that a record from `connection` was applied. A transfer that it has overtaken ends.
    pub(crate) fn record_applied(&mut self, connection: ConnectionId) {
        if self.transfer.is_some()
            && self.selected != Some(connection)
            && self
                .get_mut(connection)
                .is_some_and(|it| it.is_subscribed())
        {
            (self.selected, self.transfer) = (Some(connection), None);
        }
    }
}
