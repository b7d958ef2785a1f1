//! When rounds start.
//!
//! Rounds are numbered by a logical clock: a server adopts any higher number that it hears. It
//! takes the start time of a round from the messages of that round, so no clocks are compared.

use std::time::Duration;

use flooddrop_core::MonotonicTime;

pub(crate) const ROUND_INTERVAL: Duration = Duration::from_millis(100);

/// The budget's refill time per datagram and server: 125 datagrams/s, which leaves a sixth of the
/// limit of 150/s for the burst, retransmissions, probes and unicast messages.
const BUDGET_PER_DATAGRAM: Duration = Duration::from_millis(8);
/// The size of the token bucket, as its refill time.
const BUDGET_BURST: Duration = Duration::from_millis(800);
/// The least charge for a round, in datagrams. It bounds the round rate, and with it the CPU time.
const MIN_ROUND_DATAGRAMS: u32 = 4;

/// The retry interval on an idle machine: well above a round trip inside a site.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(3);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(12);

pub(crate) struct RoundClock {
    round: u64,
    start_time: MonotonicTime,
    is_open: bool,
    /// When the token bucket will be full again.
    budget_full_time: MonotonicTime,
    /// How late timers have recently fired. It stands in for the scheduling delay of the peers.
    scheduling_delay: Duration,
}

impl RoundClock {
    pub(crate) fn new(initial_round: u64, now: MonotonicTime) -> Self {
        Self {
            round: initial_round,
            start_time: now,
            is_open: false,
            budget_full_time: now,
            scheduling_delay: Duration::ZERO,
        }
    }

    /// Returns the latest round that was opened or closed.
    pub(crate) fn round(&self) -> u64 {
        self.round
    }

    pub(crate) fn start_time(&self) -> MonotonicTime {
        self.start_time
    }

    pub(crate) fn is_open(&self) -> bool {
        self.is_open
    }

    /// Returns whether `round` is open or has yet to start.
    pub(crate) fn is_pending(&self, round: u64) -> bool {
        round > self.round || (round == self.round && self.is_open)
    }

    pub(crate) fn open_round(&mut self, round: u64, now: MonotonicTime) {
        (self.round, self.start_time, self.is_open) = (round, now, true);
    }

    pub(crate) fn close_round(&mut self, round: u64, start_time: MonotonicTime) {
        (self.round, self.start_time, self.is_open) = (round, start_time, false);
    }

    /// Returns when the next periodic round is due.
    pub(crate) fn next_start_time(&self) -> MonotonicTime {
        self.start_time + ROUND_INTERVAL
    }

    /// Charges a round's `datagram_count` per server. Every server charges every round, whoever
    /// started it, so the buckets of a site stay equal and act as one.
    pub(crate) fn charge_budget(&mut self, now: MonotonicTime, datagram_count: usize) {
        let datagram_count = u32::try_from(datagram_count).unwrap_or(u32::MAX);
        let cost = BUDGET_PER_DATAGRAM * datagram_count.max(MIN_ROUND_DATAGRAMS);
        // Periodic rounds run on credit. The debt is bounded, so it does not outlast an attack.
        let debt_limit = now + BUDGET_BURST + ROUND_INTERVAL;
        self.budget_full_time = (self.budget_full_time.max(now) + cost).min(debt_limit);
    }

    pub(crate) fn has_budget(&self, now: MonotonicTime) -> bool {
        self.budget_full_time - now <= BUDGET_BURST
    }

    pub(crate) fn record_timer_lateness(&mut self, lateness: Duration) {
        let decayed = self.scheduling_delay * 15 / 16;
        self.scheduling_delay = decayed.max(lateness.min(2 * MAX_RETRY_INTERVAL));
    }

    /// Returns the silence after which a datagram is presumed lost. All timeouts are multiples of it.
    pub(crate) fn retry_interval(&self) -> Duration {
        (MIN_RETRY_INTERVAL + self.scheduling_delay / 2).min(MAX_RETRY_INTERVAL)
    }
}
