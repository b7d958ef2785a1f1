//! A rate limit that needs no timer.

use std::ops::{Add, Sub};
use std::time::Duration;

use crate::MonotonicTime;

/// A token bucket whose tokens are time: each use costs the time in which the bucket regains it.
///
/// `Time` is [`MonotonicTime`] or [`std::time::Instant`]. The difference of either saturates at zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket<Time = MonotonicTime> {
    /// When it will be full again.
    refill_time: Time,
}

impl<Time> TokenBucket<Time>
where
    Time: Copy + Ord + Add<Duration, Output = Time> + Sub<Output = Duration>,
{
    /// Creates a bucket that is full at `now`.
    pub const fn new(now: Time) -> Self {
        Self { refill_time: now }
    }

    /// Returns when the bucket will be full again.
    pub const fn get_refill_time(&self) -> Time {
        self.refill_time
    }

    /// Returns the time from `now` until the bucket is full again.
    pub fn get_debt(&self, now: Time) -> Duration {
        self.refill_time - now
    }

    /// Charges `cost`, however large the debt is.
    pub fn add_debt(&mut self, now: Time, cost: Duration) {
        self.refill_time = self.refill_time.max(now) + cost;
    }

    /// Reduces the debt to at most `max_debt`.
    pub fn limit_debt(&mut self, now: Time, max_debt: Duration) {
        self.refill_time = self.refill_time.min(now + max_debt);
    }

    /// Charges `cost` and returns true, unless the debt is `capacity` or more.
    pub fn take_tokens(&mut self, now: Time, cost: Duration, capacity: Duration) -> bool {
        let is_available = self.get_debt(now) < capacity;
        if is_available {
            self.add_debt(now, cost);
        }
        is_available
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    const COST: Duration = Duration::from_millis(10);

    #[test]
    fn idle_bucket_allows_one_burst_and_then_its_rate() {
        let mut bucket = TokenBucket::default();
        let mut count_uses = |now_ms| {
            let now = MonotonicTime::from_millis(now_ms);
            (0..10)
                .filter(|_| bucket.take_tokens(now, COST, 3 * COST))
                .count()
        };
        assert_eq!([1000, 1000, 1010, 9000].map(&mut count_uses), [3, 0, 1, 3]);
    }

    #[test]
    fn debt_is_limited_and_never_negative() {
        let now = Instant::now();
        let mut bucket = TokenBucket::new(now);
        bucket.add_debt(now, 9 * COST);
        bucket.limit_debt(now, 2 * COST);
        assert_eq!(bucket.get_debt(now), 2 * COST);
        assert_eq!(bucket.get_debt(now + 3 * COST), Duration::ZERO);
    }
}
