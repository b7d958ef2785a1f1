//! One server's latest samples, which give current rates.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, PacketHeader, Sample, convert_to_millis};

use crate::decision::MatchEstimate;
use crate::region::Region;
use crate::volume::Volume;

/// The intervals over which rates are measured. A large flood is significant in the shortest, and
/// one at the threshold, or with few samples, in a longer one.
pub(crate) const WINDOWS: [Duration; 4] = [
    Duration::from_millis(40),
    Duration::from_millis(160),
    Duration::from_millis(640),
    Duration::from_millis(2560),
];
const LONGEST_WINDOW: Duration = WINDOWS[WINDOWS.len() - 1];
const CAPACITY: usize = 16_384;
/// A longer pause is an interruption of the traffic, not an exporter's batch interval.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(1200);
pub(crate) const EXAMPLE_HEADER_COUNT: usize = 4;
/// Enough for the evidence capture of an attack.
const ESTIMATE_HEADER_COUNT: usize = 256;

#[derive(Clone, Copy, Debug)]
pub(crate) struct RecentSample {
    pub(crate) header: PacketHeader,
    /// Whether a drop rule matches the header.
    pub(crate) is_dropped: bool,
    /// Whether a suppression hides the sample from detection.
    is_suppressed: bool,
    weight: u32,
    time: MonotonicTime,
}

impl RecentSample {
    #[inline]
    pub(crate) fn get_volume(&self) -> Volume {
        Volume::from_sample(&self.header, self.weight.into())
    }
}

/// The samples of the longest window, passed or dropped, oldest first.
#[derive(Debug, Default)]
pub(crate) struct RecentSamples {
    samples: VecDeque<RecentSample>,
    /// The longest recent pause between samples, and when it ended.
    batch_interval: (Duration, MonotonicTime),
}

impl RecentSamples {
    #[inline]
    pub(crate) fn add_sample(
        &mut self,
        now: MonotonicTime,
        header: &PacketHeader,
        weight: u32,
        is_dropped: bool,
    ) {
        let pause = self
            .samples
            .back()
            .map_or(Duration::ZERO, |newest| now - newest.time);
        let (interval, measured_at) = self.batch_interval;
        if pause <= MAX_BATCH_INTERVAL
            && (pause >= interval || now - measured_at > MAX_BATCH_INTERVAL)
        {
            self.batch_interval = (pause, now);
        }
        let expiry = now - LONGEST_WINDOW;
        while self.samples.len() >= CAPACITY
            || self
                .samples
                .front()
                .is_some_and(|oldest| oldest.time < expiry)
        {
            self.samples.pop_front();
        }
        self.samples.push_back(RecentSample {
            header: *header,
            is_dropped,
            is_suppressed: false,
            weight,
            time: now,
        });
    }

    /// Adds a sample that only [`Self::estimate_match`] counts.
    pub(crate) fn add_suppressed_sample(&mut self, now: MonotonicTime, sample: &Sample) {
        self.add_sample(now, &sample.header, sample.weight, sample.rule.is_some());
        if let Some(added) = self.samples.back_mut() {
            added.is_suppressed = true;
        }
    }

    /// Returns the result of [`Self::select_all_samples`] without the suppressed samples.
    pub(crate) fn select_window(
        &self,
        now: MonotonicTime,
        window: Duration,
    ) -> (impl DoubleEndedIterator<Item = &RecentSample>, Duration) {
        let (samples, interval) = self.select_all_samples(now, window);
        (samples.filter(|sample| !sample.is_suppressed), interval)
    }

    /// Returns the samples of the last `window`, and the interval whose traffic they stand for.
    ///
    /// An exporter may send a second's samples at once. The interval includes the longest recent
    /// pause, so that a batch is not mistaken for a high rate.
    fn select_all_samples(
        &self,
        now: MonotonicTime,
        window: Duration,
    ) -> (
        impl DoubleEndedIterator<Item = &RecentSample> + Clone,
        Duration,
    ) {
        let start = self
            .samples
            .partition_point(|sample| now - sample.time >= window);
        let covered = match self.samples.front() {
            Some(oldest) if self.samples.len() == CAPACITY => window.min(now - oldest.time),
            _ => window,
        };
        (self.samples.range(start..), covered + self.batch_interval.0)
    }

    /// Records that a new drop rule covers `region`.
    pub(crate) fn mark_dropped(&mut self, region: &Region) {
        for sample in &mut self.samples {
            sample.is_dropped |= region.contains(&sample.header);
        }
    }

    pub(crate) fn estimate_match(&self, now: MonotonicTime, matcher: &Match) -> MatchEstimate {
        let (samples, window) = self.select_all_samples(now, LONGEST_WINDOW);
        let oldest_age = samples
            .clone()
            .next()
            .map_or(window, |oldest| now - oldest.time);
        let window = window.min(oldest_age + self.batch_interval.0);
        let [mut total, mut matching, mut newly_matched] = [Volume::default(); 3];
        let mut example_headers = Vec::new();
        // The region is the faster test, but takes a field that a packet lacks for zero.
        let region = Region::from_match(matcher);
        for sample in samples {
            let volume = sample.get_volume();
            total += volume;
            if region.contains(&sample.header) && matcher.matches(&sample.header) {
                matching += volume;
                if !sample.is_dropped {
                    newly_matched += volume;
                }
                if example_headers.len() < ESTIMATE_HEADER_COUNT {
                    example_headers.push(sample.header);
                }
            }
        }
        let [total, matching, newly_matched] =
            [total, matching, newly_matched].map(|volume| volume.to_rate(window));
        MatchEstimate {
            window_ms: convert_to_millis(window),
            sample_count: total.sample_count,
            matched_sample_count: matching.sample_count,
            total_pps: total.packets,
            matched_pps: matching.packets,
            matched_bps: matching.bits,
            newly_matched_pps: newly_matched.packets,
            example_headers,
        }
    }
}
