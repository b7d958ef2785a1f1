//! When a client next checks its upstreams, and how late those checks run.

use std::time::Duration;

use flooddrop_core::MonotonicTime;

use crate::timing::{HOLD_DOWN_DURATION, RETRY_DELAY, TICK_INTERVAL, TIMER_RESOLUTION};

/// A batch waits for the scheduler at up to four servers, and busy ones wait longer than this one.
const EXTENSION_PER_DELAY: u32 = 10;
/// With the longest timeout, it stays below the 20 s after which an upstream closes a connection.
const MAX_TIMEOUT_EXTENSION: Duration = Duration::from_secs(10);
/// The extension outlasts the shortage, because catching up is a burst of work too.
const EXTENSION_HALF_LIFE: Duration = Duration::from_secs(1);
/// These runs take 0.5 to 2.5 s, besides their delays.
const DELAY_SAMPLE_COUNT: usize = 10;

pub(super) struct MaintenanceTimer {
    next_run_at: MonotonicTime,
    /// Set after a stall of this process, while it reads its sockets before judging any upstream.
    is_deferred: bool,
    /// How late the last runs were, the latest first.
    delays: Vec<Duration>,
    /// The timeout extension, and the time from which it decays.
    extension: (Duration, MonotonicTime),
}

impl MaintenanceTimer {
    pub(super) fn new(first_run_at: MonotonicTime) -> Self {
        Self {
            next_run_at: first_run_at,
            is_deferred: false,
            delays: vec![Duration::ZERO; DELAY_SAMPLE_COUNT],
            extension: (Duration::ZERO, first_run_at),
        }
    }

    /// Returns what to add to the timeouts of upstreams. A process that lacks CPU time would take its
    /// own delay for their failure, and the handshakes and repeated requests would need more of it.
    pub(super) fn get_timeout_extension(&self, now: MonotonicTime) -> Duration {
        let (extension, since) = self.extension;
        extension.mul_f64((-(now - since).div_duration_f64(EXTENSION_HALF_LIFE)).exp2())
    }

    /// One late run is a pause, after which this server is as fast as before. A shortage is two in a
    /// row, or three among the samples.
    fn record_delay(&mut self, now: MonotonicTime, delay: Duration) {
        self.delays.rotate_right(1);
        self.delays[0] = delay;
        if delay <= TIMER_RESOLUTION {
            return;
        }
        let mut sorted = self.delays.clone();
        sorted.sort_unstable();
        let repeated_delay = delay.min(self.delays[1].max(sorted[DELAY_SAMPLE_COUNT - 3]));
        if let Some(excess) = repeated_delay.checked_sub(TIMER_RESOLUTION) {
            // A time in which this process did not run shows no improvement.
            let extension =
                (self.get_timeout_extension(now - delay)).max(excess * EXTENSION_PER_DELAY);
            self.extension = (extension.min(MAX_TIMEOUT_EXTENSION), now);
        }
    }

    /// Returns the time of the next run, given the earliest timeout of any upstream.
    pub(super) fn get_deadline(&self, upstream_timeout: MonotonicTime) -> MonotonicTime {
        if self.is_deferred {
            self.next_run_at
        } else {
            self.next_run_at.min(upstream_timeout)
        }
    }

    /// Returns whether to run now, and if so schedules the next run.
    pub(super) fn poll_run(
        &mut self,
        now: MonotonicTime,
        upstream_timeout: MonotonicTime,
        tick_age: Duration,
    ) -> bool {
        let deadline = self.get_deadline(upstream_timeout);
        if now < deadline {
            return false;
        }
        self.record_delay(now, now - self.next_run_at);
        self.is_deferred = !self.is_deferred && now - deadline > TIMER_RESOLUTION;
        let is_tick_late = tick_age >= TICK_INTERVAL + TIMER_RESOLUTION;
        self.next_run_at = now
            + if self.is_deferred || is_tick_late && tick_age < HOLD_DOWN_DURATION {
                TIMER_RESOLUTION
            } else if is_tick_late {
                RETRY_DELAY
            } else {
                RETRY_DELAY + TIMER_RESOLUTION
            };
        !self.is_deferred
    }

    /// Lets the last tick before a run start it, which saves the process a wake-up.
    pub(super) fn record_tick(&mut self, now: MonotonicTime) {
        if !self.is_deferred && now + TICK_INTERVAL * 11 / 10 >= self.next_run_at {
            self.next_run_at = self.next_run_at.min(now);
        }
    }
}
