//! Recognizes the samples that an exporter sends late, after it was paused.
//!
//! A flow sample has no timestamp, so the detector would take them for a burst.

use std::time::Duration;

use flooddrop_core::MonotonicTime;

/// The specification lets an exporter hold a sample for 1 s, and its timer may be late.
const MIN_PAUSE: Duration = Duration::from_millis(1500);
/// An exporter with this many samples a second is silent for [`MIN_PAUSE`] with a probability of e^-24.
const MIN_SAMPLES_PER_SECOND: f64 = 16.0;
/// How long an exporter may take to send its backlog.
const BACKLOG_DURATION: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct BacklogDetector {
    last_read_time: MonotonicTime,
    /// A moving average as of `last_read_time`, with a time constant of 1 s.
    samples_per_second: f64,
    backlog_end_time: MonotonicTime,
}

impl BacklogDetector {
    /// Takes a sample that arrived between `poll_time` and `now`, and returns whether it can belong
    /// to a backlog.
    pub(super) fn record_sample(&mut self, poll_time: MonotonicTime, now: MonotonicTime) -> bool {
        if poll_time > self.last_read_time + MIN_PAUSE
            && self.samples_per_second >= MIN_SAMPLES_PER_SECOND
        {
            self.backlog_end_time = now + BACKLOG_DURATION;
        }
        let elapsed = now - std::mem::replace(&mut self.last_read_time, now);
        let is_backlog = now < self.backlog_end_time;
        // A backlog resets the average, so that an exporter with long batches is still heard.
        self.samples_per_second = if is_backlog {
            0.0
        } else {
            self.samples_per_second * (-elapsed.as_secs_f64()).exp() + 1.0
        };
        is_backlog
    }
}
