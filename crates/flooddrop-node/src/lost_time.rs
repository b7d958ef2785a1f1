//! Measures the time that the monotonic clock lost while the host was suspended.
//!
//! Two other clocks are the reference: the site's, and log time. Neither advances faster than real
//! time, and a delay on its way here only makes it appear earlier. So if one gains on this
//! server's clock, that has stood still. `journal/suspended-hosts.md` has the reasons.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, convert_to_millis};
use serde::{Deserialize, Serialize};

/// Above the variation in the delay of a round and of the log's stream.
const MIN_LOST_TIME_MS: u64 = 1500;
/// Bounds the effect of one corrupt reading.
const MAX_CORRECTION: Duration = Duration::from_hours(1);
/// Lets the log's lead follow an outage of the replicas, in which log time stands still.
const LEAD_DECAY_PER_ROUND_MS: u64 = 10;
/// The first tick can be seconds old, if it waited in a socket or at a peer that is cut off.
const MIN_LOG_READING_COUNT: u32 = 5;

/// A reading of the site's clock. Every server adopts the greatest one that it hears.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SiteTime {
    time_ms: u64,
    /// Identifies the process whose start is the clock's zero.
    origin: [u8; 4],
}

#[derive(Debug)]
pub(crate) struct LostTime {
    total: Duration,
    /// The last adopted reading, and the corrected time of its adoption.
    site_anchor: (SiteTime, MonotonicTime),
    /// The recent maximum of log time minus the corrected time.
    max_log_lead_ms: u64,
    last_log_time_ms: u64,
    log_reading_count: u32,
    /// The ID and the epoch of the log whose time those readings had.
    log_epoch: (u64, u64),
}

impl LostTime {
    pub(crate) fn new(now: MonotonicTime, origin: [u8; 4]) -> Self {
        Self {
            total: Duration::ZERO,
            site_anchor: (SiteTime { origin, time_ms: 0 }, now),
            max_log_lead_ms: 0,
            last_log_time_ms: 0,
            log_reading_count: 0,
            log_epoch: (0, 0),
        }
    }

    /// Discards the readings of another log or epoch, since a bootstrap or a restore moves log time.
    pub(crate) fn set_log_epoch(&mut self, log_id: u64, epoch: u64) {
        if std::mem::replace(&mut self.log_epoch, (log_id, epoch)) != self.log_epoch {
            (self.max_log_lead_ms, self.log_reading_count) = (0, 0);
        }
    }

    /// Returns what the monotonic clock would read had it never stopped.
    pub(crate) fn correct_time(&self, now: MonotonicTime) -> MonotonicTime {
        now + self.total
    }

    pub(crate) fn read_site_time(&self, now: MonotonicTime) -> SiteTime {
        let (mut reading, adopted_at) = self.site_anchor;
        let elapsed_ms = convert_to_millis(self.correct_time(now) - adopted_at);
        reading.time_ms = reading.time_ms.saturating_add(elapsed_ms);
        reading
    }

    /// Takes a round's merged `site_time`, and the log time if the server is connected. Returns the
    /// time that they show to have been lost since the last call.
    pub(crate) fn compare_clocks(
        &mut self,
        now: MonotonicTime,
        site_time: SiteTime,
        log_time_ms: Option<u64>,
    ) -> Duration {
        let (previous_total, own_time) = (self.total, self.read_site_time(now));
        if site_time > own_time {
            if site_time.origin == own_time.origin {
                self.add_lost_time(site_time.time_ms - own_time.time_ms);
            }
            self.site_anchor = (site_time, self.correct_time(now));
        }
        if let Some(log_time_ms) = log_time_ms.filter(|time_ms| *time_ms != self.last_log_time_ms) {
            self.compare_log_time(now, log_time_ms);
        }
        self.total.saturating_sub(previous_total)
    }

    fn compare_log_time(&mut self, now: MonotonicTime, log_time_ms: u64) {
        let compute_lead_ms =
            |this: &Self| log_time_ms.saturating_sub(this.correct_time(now).as_millis());
        if self.log_reading_count >= MIN_LOG_READING_COUNT {
            // The site clock omits this correction, so that one server's error cannot spread.
            let correction =
                self.add_lost_time(compute_lead_ms(self).saturating_sub(self.max_log_lead_ms));
            self.site_anchor.1 += correction;
        }
        self.max_log_lead_ms =
            compute_lead_ms(self).max(self.max_log_lead_ms.saturating_sub(LEAD_DECAY_PER_ROUND_MS));
        self.last_log_time_ms = log_time_ms;
        self.log_reading_count = self.log_reading_count.saturating_add(1);
    }

    /// Adds `gain_ms` of a reference clock unless a delay explains it, and returns what it added.
    fn add_lost_time(&mut self, gain_ms: u64) -> Duration {
        if gain_ms < MIN_LOST_TIME_MS {
            return Duration::ZERO;
        }
        let correction = Duration::from_millis(gain_ms).min(MAX_CORRECTION);
        self.total += correction;
        correction
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the milliseconds lost after readings of (own clock, origin, site clock, log time).
    fn measure_lost_ms(readings: &[(u64, u8, u64, Option<u64>)]) -> u128 {
        let mut lost_time = LostTime::new(MonotonicTime::ZERO, [1; 4]);
        let first_ticks = (89_990..90_000).map(|log_time_ms| (0, 1, 0, Some(log_time_ms)));
        for (own_ms, origin, time_ms, log_time_ms) in first_ticks.chain(readings.iter().copied()) {
            let site_time = SiteTime {
                origin: [origin; 4],
                time_ms,
            };
            lost_time.compare_clocks(MonotonicTime::from_millis(own_ms), site_time, log_time_ms);
        }
        lost_time.total.as_millis()
    }

    #[test]
    fn stopped_clock_is_measured_once_by_either_reference() {
        for (site_ms, log_ms) in [(7100, None), (100, Some(97_100)), (7100, Some(97_100))] {
            let readings = [
                (0, 1, 0, Some(90_000)),
                (100, 1, site_ms, log_ms),
                (200, 1, site_ms + 100, Some(97_200)),
            ];
            assert_eq!(measure_lost_ms(&readings), 7000);
        }
    }

    #[test]
    fn delayed_stream_and_older_site_are_no_lost_time() {
        let readings = [
            (0, 1, 0, Some(90_000)),
            (7000, 1, 100, Some(90_100)),
            (7100, 2, 500_000, Some(97_100)),
            (7200, 2, 500_100, Some(97_200)),
        ];
        assert_eq!(measure_lost_ms(&readings), 0);
    }
}
