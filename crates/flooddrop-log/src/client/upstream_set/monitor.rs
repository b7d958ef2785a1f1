//! Whether the stream has fallen behind what another source offers.
//!
//! A stream that stops proves nothing, since the log may have no leader. Only a source that reports
//! a later position does.

use std::time::Duration;

use flooddrop_core::MonotonicTime;

use crate::client::backoff::Jitter;
use crate::client::upstream::Upstream;
use crate::timing::{HOLD_DOWN_DURATION, PROGRESS_TIMEOUT, STALL_TIMEOUT, TICK_INTERVAL};

/// A source may deliver nothing for two thirds of this to all of it, while another is ahead. The
/// least value spans a retransmission, and the detour through a distant hub.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(600);
/// That timeout doubles once after a change, so that three sources are tried within 5 s.
const MAX_SILENT_EXPONENT: u32 = 1;
/// A source's rate is measured over this many timeouts, which spans TCP's slow start.
const TIMEOUTS_PER_MEASUREMENT: u32 = 3;
pub(super) const MAX_SLOW_EXPONENT: u32 = 4;
/// A source that is behind and delivers less is slow: 1.6 Mbit/s.
const MIN_BYTES_PER_S: f64 = 200e3;
/// Another source starts a record again, and may be as slow. So a record is only abandoned while
/// the rest would take this many times as long as it has taken.
const MIN_REMAINING_TIME_FACTOR: u32 = 3;
/// The batches of an import have about this many chunks.
const MAX_SHORT_CHUNK_COUNT: usize = 8;
/// A shortage of CPU time shows only now and then, so it counts for this long.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(10);
/// The timeouts return to their initial values after this time without a change.
const STABLE_DURATION: Duration = Duration::from_secs(30);
/// One pause adds at most this much to the drift, since an election or a long record may cause it.
const MAX_DRIFT_PER_PAUSE: Duration = Duration::from_millis(200);

pub(super) struct StreamMonitor {
    /// When any upstream last delivered part of the stream.
    pub(super) last_data_at: MonotonicTime,
    /// A log time that a source has reported and this server has not reached, and since when.
    target: Option<(u64, MonotonicTime)>,
    /// This server's log time, and when it last advanced.
    last_advance: (u64, MonotonicTime),
    /// How much less the log time has advanced than this server's clock, since `drifted_at`.
    drift: Duration,
    /// When `drift` last reached its limit.
    pub(super) drifted_at: Option<MonotonicTime>,
    measurement_start: MonotonicTime,
    /// What the source has delivered since `measurement_start`.
    byte_count: usize,
    chunk_count: u32,
    pub(super) jitter_factor: f64,
    pub(super) timeout_extension: Duration,
    /// When this process last ran late repeatedly, if that was within [`OVERLOAD_MEMORY`].
    overloaded_at: Option<MonotonicTime>,
    change_count: u32,
    last_change_at: MonotonicTime,
}

impl StreamMonitor {
    pub(super) fn new(now: MonotonicTime, jitter: &mut Jitter) -> Self {
        Self {
            last_data_at: now,
            target: None,
            last_advance: (0, now),
            drift: Duration::ZERO,
            drifted_at: None,
            measurement_start: now,
            byte_count: 0,
            chunk_count: 0,
            jitter_factor: jitter.draw_factor(),
            timeout_extension: Duration::ZERO,
            overloaded_at: None,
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
        // An election suspends the offers, but does not end a starvation.
        let is_pending = self.target.is_some_and(|(target_ms, since)| {
            time_ms < target_ms && offered_time_ms.is_some() || self.last_data_at <= since
        });
        if !is_pending {
            self.target = offered_time_ms.map(|target_ms| (target_ms, now));
            self.start_measurement(now);
        }
    }

    /// Notes this server's log time, and each time that its drift reaches `max_drift`.
    pub(super) fn update_drift(&mut self, now: MonotonicTime, time_ms: u64, max_drift: Duration) {
        let (previous_ms, advanced_at) = self.last_advance;
        if time_ms == previous_ms {
            return;
        }
        self.last_advance = (time_ms, now);
        let progress = Duration::from_millis(time_ms.saturating_sub(previous_ms));
        self.drift = if now - advanced_at < HOLD_DOWN_DURATION {
            let drift = (self.drift + (now - advanced_at)).saturating_sub(progress);
            drift.min(self.drift + MAX_DRIFT_PER_PAUSE)
        } else {
            Duration::ZERO
        };
        if self.drift >= max_drift + self.timeout_extension {
            (self.drift, self.drifted_at) = (Duration::ZERO, Some(now));
        }
    }

    /// Returns whether the stream flows, but more slowly than the log grows. A backlog that shrinks
    /// does not count.
    pub(super) fn is_drifting(&self, now: MonotonicTime) -> bool {
        self.drifted_at
            .is_some_and(|time| now - time < STALL_TIMEOUT)
    }

    pub(super) fn set_timeout_extension(&mut self, now: MonotonicTime, extension: Duration) {
        self.timeout_extension = extension;
        self.overloaded_at = (extension >= TICK_INTERVAL)
            .then_some(now)
            .or_else(|| (self.overloaded_at).filter(|time| now - *time < OVERLOAD_MEMORY));
    }

    /// Returns whether this process has recently lacked CPU time.
    pub(super) const fn is_overloaded(&self) -> bool {
        self.overloaded_at.is_some()
    }

    /// Returns for how long another source has been ahead, beyond the timeout extension.
    pub(super) fn get_lag(&self, now: MonotonicTime) -> Duration {
        let now = now - self.timeout_extension;
        self.target.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    /// Returns for how much of [`Self::get_lag`] nothing has arrived.
    pub(super) fn get_starvation(&self, now: MonotonicTime) -> Duration {
        (self.get_lag(now)).min(now - self.timeout_extension - self.last_data_at)
    }

    pub(super) const fn record_chunk(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
        self.chunk_count = self.chunk_count.saturating_add(1);
    }

    const fn start_measurement(&mut self, now: MonotonicTime) {
        (self.measurement_start, self.byte_count, self.chunk_count) = (now, 0, 0);
    }

    /// Starts measuring another upstream.
    pub(super) const fn record_selection(&mut self, now: MonotonicTime) {
        (self.drift, self.drifted_at) = (Duration::ZERO, None);
        self.start_measurement(now);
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
        let idle_duration = now - self.timeout_extension - source.last_progress_at;
        stall_duration >= timeout && idle_duration >= timeout.max(least_timeout)
    }

    /// Ends a measurement if one is due, and returns whether it shows that `source` is too slow.
    pub(super) fn poll_slow(&mut self, now: MonotonicTime, source: &Upstream) -> bool {
        let elapsed = now - self.measurement_start;
        if elapsed
            < self.get_timeout(now, MAX_SLOW_EXPONENT) * TIMEOUTS_PER_MEASUREMENT
                + self.timeout_extension
        {
            return false;
        }
        let is_slow = (self.byte_count as f64) < MIN_BYTES_PER_S * elapsed.as_secs_f64();
        let is_early = source.partial_record.as_ref().is_none_or(|record| {
            let spent_time = elapsed.max(now - record.started_at);
            let remaining_s = elapsed.as_secs_f64() * record.remaining_count as f64;
            // One attempt loses little of a short record, and many more may be queued behind it.
            let is_short = record.remaining_count + record.frames.len() <= MAX_SHORT_CHUNK_COUNT;
            is_short && self.count_recent_changes(now) == 0
                || remaining_s
                    > (spent_time * MIN_REMAINING_TIME_FACTOR).as_secs_f64()
                        * f64::from(self.chunk_count)
        });
        self.start_measurement(now);
        is_slow && is_early
    }
}
