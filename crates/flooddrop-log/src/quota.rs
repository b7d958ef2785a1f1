//! The share of new floods' rules and of an operator's single rules that is urgent at each site.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, TokenBucket};

/// One holder gets at most 20 writes a second.
const MIN_INTERVAL: Duration = Duration::from_millis(50);
/// All holders together get 400 writes a second, which is a fifth of a 20 Mbit/s link.
const INTERVAL_PER_HOLDER: Duration = Duration::from_micros(2500);
/// A holder can spend the quota of this time at once.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// A token bucket for each holder, at a rate that falls with the number of active holders.
pub(crate) struct Quota<Holder> {
    /// A holder is active until its bucket is full again.
    buckets: BTreeMap<Holder, TokenBucket>,
}

impl<Holder> Default for Quota<Holder> {
    fn default() -> Self {
        Self {
            buckets: BTreeMap::new(),
        }
    }
}

impl<Holder: Ord> Quota<Holder> {
    /// Spends one write of the quota of `holder`, and returns whether it had one.
    pub(crate) fn take_token(&mut self, now: MonotonicTime, holder: Holder) -> bool {
        let interval = MIN_INTERVAL.max(INTERVAL_PER_HOLDER.mul_f64(self.buckets.len() as f64));
        let bucket = self.buckets.entry(holder).or_default();
        bucket.take_tokens(now, interval, BURST_DURATION)
    }

    pub(crate) fn remove_idle_holders(&mut self, now: MonotonicTime) {
        self.buckets
            .retain(|_, bucket| bucket.get_refill_time() > now);
    }
}
