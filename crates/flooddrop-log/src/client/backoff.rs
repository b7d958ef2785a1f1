//! Exponential backoff with jitter, so that a fleet does not repeat a failed attempt in step.

use std::time::Duration;

use flooddrop_core::MonotonicTime;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A failure after this time starts at the initial delay again.
const FAILURE_RETENTION: Duration = Duration::from_mins(1);
const MAX_EXPONENT: u32 = 8;

/// A deterministic source of random factors.
pub(super) struct Jitter(pub(super) u64);

impl Jitter {
    /// Returns a factor from 2/3 to 1.
    pub(super) fn draw_factor(&mut self) -> f64 {
        self.0 = xxh3_64_with_seed(b"jitter", self.0);
        1.0 - (self.0 % 1000) as f64 / 3000.0
    }
}

/// The recent failures of one target.
#[derive(Clone, Copy, Default)]
pub(super) struct Backoff {
    failure_count: u32,
    pub(super) failed_at: MonotonicTime,
    jitter_factor: f64,
}

impl Backoff {
    pub(super) fn record_failure(&mut self, now: MonotonicTime, jitter: &mut Jitter) {
        *self = Self {
            failure_count: 1 + self.failure_count * u32::from(!self.is_expired(now)),
            failed_at: now,
            jitter_factor: jitter.draw_factor(),
        };
    }

    pub(super) fn is_expired(&self, now: MonotonicTime) -> bool {
        now - self.failed_at > FAILURE_RETENTION
    }

    /// Returns whether the delay since the last failure is still running. It doubles with each
    /// failure, from `initial_delay` to `max_delay`.
    pub(super) fn is_waiting(
        &self,
        now: MonotonicTime,
        initial_delay: Duration,
        max_delay: Duration,
    ) -> bool {
        self.failure_count.checked_sub(1).is_some_and(|exponent| {
            let delay = max_delay.min(initial_delay * (1 << exponent.min(MAX_EXPONENT)));
            now - self.failed_at < delay.mul_f64(self.jitter_factor)
        })
    }
}
