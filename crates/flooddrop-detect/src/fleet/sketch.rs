//! Finds a flood that is too sparse for any one server to notice.
//!
//! At 5% of the threshold, each of 60 servers samples it once a second. So the servers count their
//! samples of unseen kinds or with evidence, by kind and destination prefix, and each status query
//! sums the counts. A CUSUM test on the sums only selects headers to share: an alarm costs bytes
//! and mining time, never a wrong rule.

use std::time::Duration;

use flooddrop_core::{Family, MonotonicTime, PacketHeader};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::protocols::{PacketKind, has_flood_evidence};
use crate::query::keys::BUCKET_COUNT;
use crate::vectors::get_class;

/// A score rises by the samples above this multiple of the mean, less [`SLACK_COUNT`].
const TOLERATED_RATIO: f64 = 1.4;
const SLACK_COUNT: f64 = 3.0;
const ALARM_SCORE: f64 = 10.0;
/// Bounds how long an alarm outlasts its cause.
const MAX_SCORE: f64 = 24.0;
/// The first intervals only set the means.
const WARM_UP_INTERVAL_COUNT: u32 = 6;
/// The means follow about ten minutes of status queries.
const MEAN_INTERVAL_COUNT: u32 = 2048;

#[derive(Clone, Copy, Debug, Default)]
struct Bucket {
    /// This server's samples since the last status query.
    sample_count: u16,
    /// The site's usual samples per second.
    mean_rate: f64,
    score: f64,
}

#[derive(Debug)]
pub(crate) struct RareSketch {
    buckets: [Bucket; BUCKET_COUNT],
    interval_count: u32,
    /// The length and the end of the last interval.
    interval: (Duration, MonotonicTime),
}

impl RareSketch {
    pub(crate) fn new() -> Self {
        Self {
            buckets: [Bucket::default(); BUCKET_COUNT],
            interval_count: 0,
            interval: Default::default(),
        }
    }

    /// Counts `header` if it `is_unseen` or has evidence. Returns whether it should be shared.
    pub(crate) fn add_header(&mut self, header: &PacketHeader, is_unseen: bool) -> bool {
        let has_evidence = has_flood_evidence(header);
        if !(is_unseen || has_evidence) {
            return false;
        }
        let kind = u64::from(get_class(header)) << 16
            | (PacketKind::from_header(header) as u64) << 9
            | u64::from(has_evidence) << 8;
        let lengths = match header.family() {
            Family::V4 => [24, 15],
            Family::V6 => [48, 28],
        };
        let mut has_alarm = false;
        for length in lengths {
            let prefix = header.dst_addr >> (128 - length);
            let [hash, ..] = xxh3_64_with_seed(&prefix.to_le_bytes(), kind | length).to_le_bytes();
            let bucket = &mut self.buckets[usize::from(hash) % BUCKET_COUNT];
            bucket.sample_count = bucket.sample_count.saturating_add(1);
            has_alarm |= bucket.score >= ALARM_SCORE;
        }
        has_alarm
    }

    /// Returns this server's counts without trailing zeros, and starts the next interval.
    pub(crate) fn take_counts(&mut self, now: MonotonicTime) -> Vec<u16> {
        self.interval = (now - self.interval.1, now);
        let end = self
            .buckets
            .iter()
            .rposition(|bucket| bucket.sample_count > 0);
        let used = self
            .buckets
            .iter_mut()
            .take(end.map_or(0, |index| index + 1));
        used.map(|bucket| std::mem::take(&mut bucket.sample_count))
            .collect()
    }

    /// Tests the site's sums of the last interval.
    pub(crate) fn update_scores(&mut self, sums: &[u16]) {
        let interval_s = self.interval.0.as_secs_f64();
        if !(0.1..2.0).contains(&interval_s) {
            return;
        }
        self.interval_count = (self.interval_count + 1).min(MEAN_INTERVAL_COUNT);
        // All counts fall when servers stop or the baseline grows, and the means follow only slowly.
        let total_rate: f64 = self.buckets.iter().map(|bucket| bucket.mean_rate).sum();
        let total_count: f64 = sums.iter().copied().map(f64::from).sum();
        let effective_interval_s = interval_s.min(total_count / total_rate);
        for (index, bucket) in self.buckets.iter_mut().enumerate() {
            let count = f64::from(sums.get(index).copied().unwrap_or(0));
            if self.interval_count > WARM_UP_INTERVAL_COUNT {
                let tolerated_count =
                    TOLERATED_RATIO * bucket.mean_rate * effective_interval_s + SLACK_COUNT;
                bucket.score = (bucket.score + count - tolerated_count).clamp(0.0, MAX_SCORE);
            }
            let divisor = if bucket.score < ALARM_SCORE {
                self.interval_count
            } else {
                MEAN_INTERVAL_COUNT
            };
            bucket.mean_rate += (count / interval_s - bucket.mean_rate) / f64::from(divisor);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::draw_headers;

    #[test]
    fn fifty_new_samples_per_second_stand_out_from_a_steady_background() {
        let background = draw_headers(12_000, "protocol = 'tcp'; dst_addr = '198.18.0.0/20'");
        let flood = draw_headers(
            14,
            "protocol = 'udp'; src_port = 123; dst_addr = '198.18.0.0/20'",
        );
        let (mut sketch, mut now) = (RareSketch::new(), MonotonicTime::ZERO);
        for (index, headers) in background.chunks(120).enumerate() {
            for header in headers {
                assert!(
                    !sketch.add_header(header, true) || index > 50,
                    "interval {index}"
                );
            }
            for header in flood.iter().filter(|_| index >= 50) {
                assert_eq!(
                    sketch.add_header(header, true),
                    index > 50,
                    "interval {index}"
                );
            }
            now += Duration::from_millis(280);
            let counts = sketch.take_counts(now);
            sketch.update_scores(&counts);
        }
    }

    #[test]
    fn flood_stands_out_after_all_counts_have_fallen() {
        let mut sketch = RareSketch::new();
        let mut now = MonotonicTime::ZERO;
        for index in 0..52 {
            let mut sums = [if index < 50 { 60 } else { 30 }; BUCKET_COUNT];
            sums[0] = 60;
            now += Duration::from_millis(400);
            sketch.take_counts(now);
            sketch.update_scores(&sums);
        }
        let alarms = sketch.buckets.map(|bucket| bucket.score >= ALARM_SCORE);
        assert!(alarms[0] && !alarms[1..].contains(&true));
    }
}
