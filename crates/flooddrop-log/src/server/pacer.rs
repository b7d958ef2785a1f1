//! When the leader issues its next command. Each batch wakes every server of the fleet, so the
//! batch rate, and not the operation rate, sets the cost of the fan-out.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, TokenBucket};

use super::admission::WriteKind;
use crate::timing::{MIN_COALESCED_REQUESTS, SEND_INTERVAL, TICK_INTERVAL};

/// The interval while requests wait for the egress budget. Shorter commands make shorter bursts.
const BACKLOG_INTERVAL: Duration = Duration::from_millis(50);
/// An urgent request is expedited if no other arrived in this time. More frequent ones are churn.
const MIN_EXPEDITED_SPACING: Duration = Duration::from_millis(100);
/// New floods' rules get a command at once from a token bucket of this size, which gains one token
/// per [`TICK_INTERVAL`]. When it is empty they wait for the next tick, as renewals always do.
const NEW_FLOOD_BURST: u32 = 8;
/// The operation rate at which the interval reaches its maximum.
const FULL_BATCHING_RATE_PER_S: f64 = 3000.0;
const RATE_TIME_CONSTANT_S: f64 = 0.25;
/// A pause in arrivals ends a batch early: the writers may all be waiting for their replies.
const ARRIVAL_PAUSE: Duration = Duration::from_millis(3);
/// How often a batch continues through pauses, to test whether the writers wait for replies.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Batching may always add this fraction of the commit latency.
const COMMIT_LATENCY_DIVISOR: u32 = 2;

/// The requests that wait for a command.
#[derive(Clone, Copy)]
pub(super) enum Backlog {
    /// Only those since the last command, of which this many are operators'.
    Arrivals(usize),
    /// Also some that the last command had no room for.
    Deferred,
}

#[derive(Default)]
pub(super) struct Pacer {
    last_command_at: Option<MonotonicTime>,
    /// The last command that had operations. A tick does not delay the next.
    last_batch_at: MonotonicTime,
    /// The last arrival since the last command.
    last_arrival_at: Option<MonotonicTime>,
    operation_rate_per_s: f64,
    pub(super) commit_latency: Duration,
    /// Set for a probe, and for as long as operations then arrive until the end of each batch.
    ignores_pauses: bool,
    next_probe_at: MonotonicTime,
    last_urgent_arrival_at: Option<MonotonicTime>,
    has_isolated_urgent_request: bool,
    has_new_flood: bool,
    new_flood_budget: TokenBucket,
}

impl Pacer {
    pub(super) fn get_next_command_time(&self, backlog: Backlog) -> MonotonicTime {
        let Some(last_command_at) = self.last_command_at else {
            return MonotonicTime::ZERO;
        };
        let token_time =
            self.new_flood_budget.get_refill_time() - TICK_INTERVAL * (NEW_FLOOD_BURST - 1);
        let deadlines = [
            self.has_isolated_urgent_request.then_some(last_command_at),
            self.has_new_flood.then_some(token_time),
            match backlog {
                Backlog::Arrivals(0) => None,
                Backlog::Arrivals(count) => {
                    Some(self.last_batch_at + self.get_batch_interval(count))
                }
                // Without a WAN the budget is free again after each commit.
                Backlog::Deferred => Some(
                    last_command_at + self.commit_latency.clamp(ARRIVAL_PAUSE, BACKLOG_INTERVAL),
                ),
            },
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(last_command_at + TICK_INTERVAL, Ord::min)
    }

    fn get_batch_interval(&self, queued_count: usize) -> Duration {
        let load = (self.operation_rate_per_s / FULL_BATCHING_RATE_PER_S).min(1.0);
        // A client that coalesces its requests pauses between them without waiting for replies.
        let pause =
            ARRIVAL_PAUSE + SEND_INTERVAL * u32::from(queued_count >= MIN_COALESCED_REQUESTS - 1);
        let until_pause = self
            .last_arrival_at
            .filter(|_| !self.ignores_pauses)
            .map_or(Duration::MAX, |time| time + pause - self.last_batch_at);
        TICK_INTERVAL
            .mul_f64(load.powi(3))
            .min(until_pause)
            .max(self.commit_latency / COMMIT_LATENCY_DIVISOR)
            .min(TICK_INTERVAL)
    }

    pub(super) fn record_arrival(&mut self, now: MonotonicTime, kind: WriteKind) {
        if !matches!(kind, WriteKind::NewFlood | WriteKind::Renewal) {
            self.last_arrival_at = Some(now);
        }
        self.has_new_flood |= kind == WriteKind::NewFlood;
        if kind == WriteKind::Urgent {
            let previous = self.last_urgent_arrival_at.replace(now);
            self.has_isolated_urgent_request |=
                previous.is_none_or(|time| now - time >= MIN_EXPEDITED_SPACING);
        }
    }

    pub(super) fn record_command(&mut self, now: MonotonicTime, operation_count: usize) {
        if operation_count > 0 {
            self.record_batch(now);
        }
        if std::mem::take(&mut self.has_new_flood) {
            self.new_flood_budget.add_debt(now, TICK_INTERVAL);
            self.new_flood_budget
                .limit_debt(now, TICK_INTERVAL * NEW_FLOOD_BURST);
        }
        let elapsed_s = (now - self.last_command_at.unwrap_or(now)).as_secs_f64();
        self.operation_rate_per_s = (self.operation_rate_per_s * RATE_TIME_CONSTANT_S
            + operation_count as f64)
            / (RATE_TIME_CONSTANT_S + elapsed_s);
        (
            self.last_command_at,
            self.last_arrival_at,
            self.has_isolated_urgent_request,
        ) = (Some(now), None, false);
    }

    fn record_batch(&mut self, now: MonotonicTime) {
        let has_late_arrival = self
            .last_arrival_at
            .is_some_and(|time| now - time <= (now - self.last_batch_at) / 4);
        self.ignores_pauses = self.ignores_pauses && has_late_arrival || now >= self.next_probe_at;
        if self.ignores_pauses {
            self.next_probe_at = now + PROBE_INTERVAL;
        }
        self.last_batch_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how long the next command waits at full churn, after `kinds` have arrived.
    fn get_interval(kinds: &[WriteKind], backlog: Backlog) -> Duration {
        let mut pacer = Pacer {
            commit_latency: Duration::from_millis(200),
            ..Pacer::default()
        };
        let mut now = MonotonicTime::ZERO;
        for kind in [WriteKind::SingleRule; 50].iter().chain(kinds) {
            now += Duration::from_millis(50);
            pacer.record_command(now, 200);
            pacer.record_arrival(now, *kind);
        }
        pacer.get_next_command_time(backlog) - now
    }

    /// Returns the batches and operations in 10 s without a WAN, from a writer that sends 16
    /// operations 5 ms after its last ones, or with `waits_for_replies` after their batch.
    fn run_writer(waits_for_replies: bool) -> (usize, usize) {
        let (mut pacer, mut next_write_ms) = (Pacer::default(), 0);
        let (mut queued_count, mut batch_count, mut operation_count) = (0, 0, 0);
        for time_ms in 0..10_000 {
            let now = MonotonicTime::ZERO + Duration::from_millis(time_ms);
            if time_ms >= next_write_ms && (queued_count == 0 || !waits_for_replies) {
                (queued_count, next_write_ms) = (queued_count + 16, time_ms + 5);
                pacer.record_arrival(now, WriteKind::SingleRule);
            }
            if waits_for_replies && queued_count > 0 {
                next_write_ms = time_ms + 5;
            }
            if now >= pacer.get_next_command_time(Backlog::Arrivals(queued_count)) {
                pacer.record_command(now, queued_count);
                batch_count += 1;
                operation_count += std::mem::take(&mut queued_count);
            }
        }
        (batch_count, operation_count)
    }

    #[test]
    fn pauses_end_a_batch_only_if_writers_wait_for_replies() {
        let ((batch_count, _), (_, operation_count)) = (run_writer(false), run_writer(true));
        // The first probe ends at once, since the measured rate is still low. Without probes: 2,000.
        assert!(batch_count < 200 + 150, "{batch_count} batches");
        // A round takes 8 ms with the pause, and probes may take a tenth of the time.
        assert!(
            operation_count > 18_000,
            "{operation_count} of 20,000 operations"
        );
    }

    #[test]
    fn the_start_of_a_burst_is_batched_by_the_commit_latency() {
        let (mut pacer, now) = (Pacer::default(), MonotonicTime::ZERO);
        pacer.record_command(now, 1);
        pacer.record_arrival(now, WriteKind::SingleRule);
        assert_eq!(pacer.get_next_command_time(Backlog::Arrivals(1)), now);
        pacer.commit_latency = Duration::from_millis(90);
        assert_eq!(
            pacer.get_next_command_time(Backlog::Arrivals(1)) - now,
            Duration::from_millis(45)
        );
    }

    #[test]
    fn churn_is_batched_and_a_single_withdrawal_is_expedited() {
        assert_eq!(get_interval(&[], Backlog::Arrivals(1)), TICK_INTERVAL);
        assert_eq!(get_interval(&[], Backlog::Deferred), BACKLOG_INTERVAL);
        assert_eq!(
            get_interval(&[WriteKind::Urgent], Backlog::Deferred),
            Duration::ZERO
        );
        assert_eq!(
            get_interval(&[WriteKind::Urgent; 2], Backlog::Arrivals(1)),
            TICK_INTERVAL
        );
    }
}
