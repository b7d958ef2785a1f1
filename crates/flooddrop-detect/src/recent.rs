//! One server's latest samples, which give current rates.

use std::collections::VecDeque;
use std::ops::AddAssign;
use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, PacketHeader, convert_to_millis};
use serde::{Deserialize, Serialize};

use crate::volume::Volume;

/// The intervals over which rates are measured. A large flood is significant in the shortest. The
/// last two serve thresholds that amount to a few samples per second.
pub(crate) const WINDOWS_MS: [u64; 7] = [40, 120, 360, 1100, 2560, 10_000, 40_000];
/// The index of the window of about a second.
pub(crate) const SECOND_WINDOW: usize = 3;
/// The index of the longest window that a busy server keeps.
pub(crate) const RETAINED_WINDOW: usize = 4;
const RETENTION: Duration = Duration::from_millis(WINDOWS_MS[RETAINED_WINDOW]);
/// This many samples are kept even if they are older than [`RETENTION`].
const MIN_RETAINED_COUNT: usize = 2048;
const CAPACITY: usize = 16_384;
/// A longer pause is an interruption of the traffic, not an exporter's batch interval.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(1200);
/// Enough for the evidence capture of an attack.
const ESTIMATE_HEADER_COUNT: usize = 256;

/// What a match would have applied to, estimated from one server's recent samples.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchEstimate {
    /// The interval that the samples cover.
    pub window_ms: u64,
    /// The number of samples.
    pub sample_count: u64,
    /// How many of them match.
    pub matched_sample_count: u64,
    /// The packet rate of all samples.
    pub total_pps: u64,
    /// The packet rate of the matching samples.
    pub matched_pps: u64,
    /// Their bit rate.
    pub matched_bps: u64,
    /// The part of `matched_pps` that no drop rule matches yet.
    pub newly_matched_pps: u64,
    /// A few matching headers.
    pub example_headers: Vec<PacketHeader>,
}

/// One volume for each of [`WINDOWS_MS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WindowRates(pub(crate) [Volume; WINDOWS_MS.len()]);

impl AddAssign<&Self> for WindowRates {
    fn add_assign(&mut self, other: &Self) {
        for (rate, other) in self.0.iter_mut().zip(other.0) {
            *rate += other;
        }
    }
}

/// What happened to a sampled packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SampleOutcome {
    Passed,
    /// A challenge matched it, but the data plane passed it.
    Challenged,
    /// A challenge or a rate limit dropped it. It may yet get a drop rule.
    Limited,
    /// It passed, and a drop rule has matched it since.
    Covered,
    /// A drop rule matched it, but the data plane passed it.
    Observed,
    Dropped,
    /// A suppression hides it from detection.
    Suppressed {
        is_dropped: bool,
    },
}

impl SampleOutcome {
    pub(crate) fn has_drop_rule(self) -> bool {
        matches!(self, Self::Covered | Self::Observed | Self::Dropped)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct RecentSample {
    pub(crate) header: PacketHeader,
    pub(crate) outcome: SampleOutcome,
    pub(crate) time: MonotonicTime,
    /// Whether it is of a kind that the server would share before ordinary ones.
    pub(crate) is_unusual: bool,
    weight: u32,
}

impl RecentSample {
    #[inline]
    pub(crate) fn get_volume(&self) -> Volume {
        Volume::from_sample(&self.header, self.weight.into())
    }
}

/// The latest samples, passed or dropped, oldest first.
#[derive(Debug, Default)]
pub(crate) struct RecentSamples {
    samples: VecDeque<RecentSample>,
    /// The time of the newest sample that was discarded.
    discarded_until: Option<MonotonicTime>,
}

impl RecentSamples {
    #[inline]
    pub(crate) fn add_sample(
        &mut self,
        now: MonotonicTime,
        header: &PacketHeader,
        weight: u32,
        outcome: SampleOutcome,
    ) {
        while self.samples.len() >= CAPACITY
            || (self.samples.len() >= MIN_RETAINED_COUNT && now - self.samples[0].time > RETENTION)
        {
            self.discarded_until = self.samples.pop_front().map(|oldest| oldest.time);
        }
        self.samples.push_back(RecentSample {
            header: *header,
            outcome,
            weight,
            time: now,
            is_unusual: false,
        });
    }

    /// Marks the latest sample as unusual.
    pub(crate) fn mark_unusual(&mut self) {
        if let Some(sample) = self.samples.back_mut() {
            sample.is_unusual = true;
        }
    }

    pub(crate) fn iter_window(
        &self,
        now: MonotonicTime,
        window_ms: u64,
    ) -> impl DoubleEndedIterator<Item = &RecentSample> + Clone {
        self.samples.range(self.find_window_start(now, window_ms)..)
    }

    fn find_window_start(&self, now: MonotonicTime, window_ms: u64) -> usize {
        let window = Duration::from_millis(window_ms);
        (self.samples).partition_point(|sample| now - sample.time >= window)
    }

    /// Returns the interval whose traffic the samples of the last `window_ms` stand for.
    ///
    /// Samples arrive in batches, and the first one in the window covers the time since the one before.
    pub(crate) fn get_interval(&self, now: MonotonicTime, window_ms: u64) -> Duration {
        let window = Duration::from_millis(window_ms);
        let start = self.find_window_start(now, window_ms);
        let previous = start
            .checked_sub(1)
            .map(|index| self.samples[index].time)
            .or(self.discarded_until);
        match (previous, self.samples.get(start), self.samples.back()) {
            (Some(previous), Some(first), Some(last))
                if first.time - previous <= MAX_BATCH_INTERVAL =>
            {
                (last.time - previous).max(window.min(now - previous))
            }
            _ => window,
        }
    }

    /// Returns the rates of `N` totals in each window. `add_sample` gets the samples newest first.
    pub(crate) fn measure_windows<const N: usize>(
        &self,
        now: MonotonicTime,
        mut add_sample: impl FnMut(&RecentSample, &mut [Volume; N]),
    ) -> [WindowRates; N] {
        let (mut rates, mut totals) = ([WindowRates::default(); N], [Volume::default(); N]);
        let mut end = self.samples.len();
        for (index, window_ms) in WINDOWS_MS.into_iter().enumerate() {
            let start = self.find_window_start(now, window_ms);
            (self.samples.range(start..end).rev()).for_each(|it| add_sample(it, &mut totals));
            end = start;
            let interval = self.get_interval(now, window_ms);
            for (rate, total) in std::iter::zip(&mut rates, totals) {
                rate.0[index] = total.to_rate(interval);
            }
        }
        rates
    }

    /// Records that new drop rules match the samples for which `is_covered` holds.
    pub(crate) fn mark_covered(&mut self, is_covered: impl Fn(&PacketHeader) -> bool) {
        for sample in &mut self.samples {
            if matches!(
                sample.outcome,
                SampleOutcome::Passed | SampleOutcome::Challenged | SampleOutcome::Limited
            ) && is_covered(&sample.header)
            {
                sample.outcome = SampleOutcome::Covered;
            }
        }
    }

    /// Returns the headers of the unusual samples that have become covered since the last call.
    pub(crate) fn take_covered_headers(&mut self) -> impl Iterator<Item = &PacketHeader> {
        self.samples.iter_mut().filter_map(|sample| {
            (sample.outcome == SampleOutcome::Covered && std::mem::take(&mut sample.is_unusual))
                .then_some(&sample.header)
        })
    }

    pub(crate) fn estimate_match(&self, now: MonotonicTime, matcher: &Match) -> MatchEstimate {
        let window_ms = WINDOWS_MS[RETAINED_WINDOW];
        let oldest = self
            .samples
            .front()
            .filter(|oldest| self.discarded_until.is_none() && now - oldest.time < RETENTION);
        let window = oldest.map_or(self.get_interval(now, window_ms), |oldest| {
            now - oldest.time
        });
        let [mut total, mut matching, mut newly_matched] = [Volume::default(); 3];
        let mut example_headers = Vec::new();
        for sample in self.iter_window(now, window_ms) {
            total += sample.get_volume();
            if matcher.matches(&sample.header) {
                matching += sample.get_volume();
                if !matches!(
                    sample.outcome,
                    SampleOutcome::Covered
                        | SampleOutcome::Limited
                        | SampleOutcome::Dropped
                        | SampleOutcome::Suppressed { is_dropped: true }
                ) {
                    newly_matched += sample.get_volume();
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
