//! When to mine, and how much chatter that may cost.
//!
//! Every server updates its schedule from the merged summaries alone, so the schedules of a site
//! agree although the miner rotates.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, TokenBucket, convert_to_millis};

use crate::header_sample::{IDLE_SAMPLE_BYTES, Interest, MAX_SAMPLE_BYTES};
use crate::pool::{HeaderPool, PooledHeader};
use crate::thresholds::Thresholds;
use crate::volume::{Volume, scale_count};

/// The interval over which the load of anomalous headers is measured.
const LOAD_WINDOW: Duration = Duration::from_millis(250);
/// A burst adds at least this percentage of the threshold, averaged over [`LOAD_WINDOW`].
const MIN_BURST_LOAD_PERCENT: u64 = 8;
/// Fewer headers would give a rule that covers too little of its flood.
const MIN_BURST_HEADER_COUNT: u64 = 24;
/// This many headers of interest fit in one datagram.
const MAX_QUIET_HEADER_COUNT: usize = 11;
/// For this long after a burst or a new rule, mining runs in every round that brings headers.
const ACTIVE_DURATION: Duration = Duration::from_millis(1200);
/// The mining interval otherwise.
const BACKGROUND_INTERVAL: Duration = Duration::from_millis(280);
/// After this many queries without a rule, queries wait for the periodic rounds.
const MAX_URGENT_FAILURE_COUNT: u32 = 8;
/// One failure is forgotten in this interval.
const FAILURE_DECAY_INTERVAL: Duration = Duration::from_millis(700);

#[derive(Debug, Default)]
pub(crate) struct MiningSchedule {
    /// The recent peak load of headers with a new shape, and of all unusual headers.
    peak_load_percents: [u64; 2],
    last_round_time: MonotonicTime,
    last_mining_time: MonotonicTime,
    last_burst_time: MonotonicTime,
    active_until: MonotonicTime,
    /// When a round last had so few headers of interest that they fit in one datagram.
    last_quiet_time: MonotonicTime,
    new_header_count: usize,
    is_mining_requested: bool,
    /// Limits the urgent queries that lead to no rule.
    failure_budget: TokenBucket,
}

impl MiningSchedule {
    /// Takes note of a round whose headers are in `pool`.
    pub(crate) fn record_round(
        &mut self,
        now: MonotonicTime,
        pool: &HeaderPool,
        thresholds: &Thresholds,
    ) {
        let elapsed_ms = convert_to_millis(now - self.last_round_time).min(2000);
        let header_count = pool
            .unusual
            .iter_window(now, now - self.last_round_time)
            .count();
        self.last_round_time = now;
        self.new_header_count += header_count;
        if header_count <= MAX_QUIET_HEADER_COUNT {
            self.last_quiet_time = now;
        }
        for (peak, interest) in self
            .peak_load_percents
            .iter_mut()
            .zip([Interest::NewShape, Interest::Unclassified])
        {
            let headers = pool
                .unusual
                .iter_window(now, LOAD_WINDOW)
                .filter(|pooled| !pooled.is_covered && pooled.interest >= interest);
            let rate = headers
                .map(PooledHeader::get_volume)
                .sum::<Volume>()
                .to_rate(LOAD_WINDOW);
            let load_percent = thresholds.get_highest_load_percent(rate);
            let burst_load_percent =
                scale_count(*peak, 3, 2).saturating_add(MIN_BURST_LOAD_PERCENT);
            if rate.sample_count >= MIN_BURST_HEADER_COUNT && load_percent >= burst_load_percent {
                *peak = load_percent;
                self.last_burst_time = now;
                self.active_until = now + ACTIVE_DURATION;
                self.failure_budget = TokenBucket::new(now);
                self.is_mining_requested = true;
            } else {
                *peak -= scale_count(peak.saturating_sub(load_percent), elapsed_ms, 4000)
                    .max(u64::from(*peak > load_percent));
            }
        }
    }

    /// Forgets the load so far, which would hide the next burst for seconds after it has ended.
    pub(crate) const fn reset_peak_load(&mut self) {
        self.peak_load_percents = [0; 2];
    }

    /// Takes note of the verdict on a query.
    pub(crate) fn record_verdict(
        &mut self,
        now: MonotonicTime,
        has_new_rules: bool,
        needs_refinement: bool,
    ) {
        if has_new_rules {
            self.active_until = now + ACTIVE_DURATION;
            self.failure_budget = TokenBucket::new(now);
            self.reset_peak_load();
        } else if self.allows_urgent_query(now) {
            self.failure_budget.add_debt(now, FAILURE_DECAY_INTERVAL);
        }
        self.is_mining_requested |=
            (has_new_rules || needs_refinement) && self.allows_urgent_query(now);
    }

    /// Returns whether the round at `now` has brought a burst of unusual headers.
    pub(crate) fn has_new_burst(&self, now: MonotonicTime) -> bool {
        self.last_burst_time == now
    }

    pub(crate) const fn is_mining_requested(&self) -> bool {
        self.is_mining_requested
    }

    pub(crate) fn allows_urgent_query(&self, now: MonotonicTime) -> bool {
        self.failure_budget.get_debt(now) < FAILURE_DECAY_INTERVAL * MAX_URGENT_FAILURE_COUNT
    }

    /// Returns whether a flood has probably just begun or changed.
    pub(crate) fn is_active(&self, now: MonotonicTime) -> bool {
        now < self.active_until
    }

    /// If this round's miner should mine, returns the age of the oldest headers to use.
    pub(crate) fn poll_mining(&mut self, now: MonotonicTime) -> Option<Duration> {
        let is_due = self.is_active(now) || now - self.last_mining_time >= BACKGROUND_INTERVAL;
        if !(std::mem::take(&mut self.is_mining_requested) || is_due && self.new_header_count >= 2)
        {
            return None;
        }
        self.last_mining_time = now;
        self.new_header_count = 0;
        // Headers from before a burst are unrelated to it.
        Some(now - self.last_burst_time + LOAD_WINDOW)
    }

    /// Returns the size of the next merged header sample. A lasting anomaly that gets no rule,
    /// such as a flash crowd, costs no more chatter than an idle site.
    pub(crate) fn get_header_byte_limit(&self, now: MonotonicTime) -> usize {
        if self.is_active(now) || now - self.last_quiet_time < ACTIVE_DURATION {
            MAX_SAMPLE_BYTES
        } else {
            IDLE_SAMPLE_BYTES
        }
    }
}
