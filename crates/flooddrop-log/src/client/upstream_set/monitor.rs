//! Whether the stream has fallen behind what another source offers.
//!
//! A stream that stops proves nothing, since the log may have no leader. Only a source that reports
//! a later position does.

use std::time::Duration;

use flooddrop_core::MonotonicTime;

use crate::client::backoff::Jitter;
use crate::client::upstream::Upstream;
use crate::timing::PROGRESS_TIMEOUT;

/// A source may deliver nothing for two thirds of this to all of it, while another is ahead. The
/// least value spans a retransmission, and the detour through a distant hub.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(600);
/// That timeout doubles once after a change, so that three sources are tried within 5 s.
const MAX_SILENT_EXPONENT: u32 = 1;
/// A source's rate is measured over this many timeouts, which spans TCP's slow start.
const TIMEOUTS_PER_MEASUREMENT: u32 = 3;
const MAX_SLOW_EXPONENT: u32 = 4;
/// A source that is behind and delivers less is slow: 1.6 Mbit/s.
const MIN_BYTES_PER_S: f64 = 200e3;
/// Another source starts a record again, and may be as slow. So a record is only abandoned while
/// the rest would take this many times as long as it has taken.
const MIN_REMAINING_TIME_FACTOR: u32 = 3;
/// The timeouts return to their initial values after this time without a change.
const STABLE_DURATION: Duration = Duration::from_secs(30);

pub(super) struct StreamMonitor {
    /// When any upstream last delivered part of the stream.
    pub(super) last_data_at: MonotonicTime,
    /// A log time that a source has reported and this server has not reached, and since when.
    target: Option<(u64, MonotonicTime)>,
    measurement_start: MonotonicTime,
    /// What the source has delivered since `measurement_start`.
    byte_count: usize,
    chunk_count: u32,
    pub(super) jitter_factor: f64,
    change_count: u32,
    last_change_at: MonotonicTime,
}

impl StreamMonitor {
    pub(super) fn new(now: MonotonicTime, jitter: &mut Jitter) -> Self {
        Self {
            last_data_at: now,
            target: None,
            measurement_start: now,
            byte_count: 0,
            chunk_count: 0,
            jitter_factor: jitter.draw_factor(),
            change_count: 0,
            last_change_at: now,
        }
    }

    /// `offered_time_ms` is the latest log time among the sources that are ahead of `time_ms`.
    pub(super) fn update_target(
        &mut self,
        now: MonotonicTime,
        time_ms: u64,
        offered_time_ms: Option<u64>,
    ) {
        let is_pending = self
            .target
            .is_some_and(|(target_ms, since)| time_ms < target_ms || self.last_data_at <= since);
        if !is_pending || offered_time_ms.is_none() {
            self.target = offered_time_ms.map(|target_ms| (target_ms, now));
            self.start_measurement(now);
        }
    }

    /// Returns for how long another source has been ahead of this server.
    pub(super) fn get_lag(&self, now: MonotonicTime) -> Duration {
        self.target.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    /// Returns for how much of [`Self::get_lag`] nothing has arrived.
    pub(super) fn get_starvation(&self, now: MonotonicTime) -> Duration {
        self.get_lag(now).min(now - self.last_data_at)
    }

    pub(super) const fn record_chunk(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
        self.chunk_count = self.chunk_count.saturating_add(1);
    }

    pub(super) const fn start_measurement(&mut self, now: MonotonicTime) {
        (self.measurement_start, self.byte_count, self.chunk_count) = (now, 0, 0);
    }

    pub(super) fn record_change(&mut self, now: MonotonicTime, jitter: &mut Jitter) {
        self.change_count = self.count_recent_changes(now) + 1;
        (self.last_change_at, self.jitter_factor) = (now, jitter.draw_factor());
    }

    fn count_recent_changes(&self, now: MonotonicTime) -> u32 {
        self.change_count * u32::from(now - self.last_change_at < STABLE_DURATION)
    }

    pub(super) fn get_timeout(&self, now: MonotonicTime, max_exponent: u32) -> Duration {
        SOURCE_TIMEOUT.mul_f64(self.jitter_factor)
            * (1 << self.count_recent_changes(now).min(max_exponent))
    }

    /// Returns whether `source` has delivered nothing for its timeout while another was ahead. One
    /// that waits for a leader sends keepalives, so a silence counts from its start.
    pub(super) fn is_stalled(&self, now: MonotonicTime, source: &Upstream) -> bool {
        let timeout = self.get_timeout(now, MAX_SILENT_EXPONENT);
        let least_timeout = if source.is_transferring() {
            PROGRESS_TIMEOUT
        } else {
            source.handshake_duration.min(PROGRESS_TIMEOUT)
        };
        let stall_duration = if source.is_live() {
            self.get_lag(now)
        } else {
            now - source.last_heard_at
        };
        stall_duration >= timeout && now - source.last_progress_at >= timeout.max(least_timeout)
    }

    /// Ends a measurement if one is due, and returns whether it shows that `source` is too slow.
    pub(super) fn poll_slow(&mut self, now: MonotonicTime, source: &Upstream) -> bool {
        let elapsed = now - self.measurement_start;
        if elapsed < self.get_timeout(now, MAX_SLOW_EXPONENT) * TIMEOUTS_PER_MEASUREMENT {
            return false;
        }
        let is_slow = (self.byte_count as f64) < MIN_BYTES_PER_S * elapsed.as_secs_f64();
        let is_early = source.partial_record.as_ref().is_none_or(|record| {
            let spent_time = elapsed.max(now - record.started_at);
            let remaining_s = elapsed.as_secs_f64() * record.remaining_count as f64;
            remaining_s
                > (spent_time * MIN_REMAINING_TIME_FACTOR).as_secs_f64()
                    * f64::from(self.chunk_count)
        });
        self.start_measurement(now);
        is_slow && is_early
    }
}
