//! A rate limit that needs no timer.

use std::time::Duration;

use crate::MonotonicTime;

/// A token bucket whose tokens are time: each use costs the time in which the bucket regains it.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    /// When it will be full again.
    refill_time: MonotonicTime,
}

impl TokenBucket {
    /// Charges `cost` and returns true, unless earlier uses take `capacity` or longer to regain.
    pub fn take_tokens(&mut self, now: MonotonicTime, cost: Duration, capacity: Duration) -> bool {
        let is_available = self.refill_time - now < capacity;
        if is_available {
            self.refill_time = self.refill_time.max(now) + cost;
        }
        is_available
    }
}
