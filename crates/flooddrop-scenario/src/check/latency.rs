//! Exact percentiles of latencies, at the resolution of event timestamps.

use std::collections::BTreeMap;
use std::ops::Range;

use flooddrop_core::number::round_to_u64;
use foldhash::HashMap;

use crate::report::Percentiles;

pub(crate) fn convert_to_ms(duration_s: f64) -> u64 {
    round_to_u64(duration_s * 1e3)
}

/// The number of latencies of each whole number of milliseconds.
#[derive(Debug, Default)]
pub(crate) struct LatencyHistogram(HashMap<u64, u64>);

impl LatencyHistogram {
    pub(crate) fn add_latency(&mut self, latency_s: f64) {
        *self.0.entry(convert_to_ms(latency_s)).or_default() += 1;
    }

    pub(crate) fn add_histogram(&mut self, other: &Self) {
        for (&latency_ms, count) in &other.0 {
            *self.0.entry(latency_ms).or_default() += count;
        }
    }

    pub(crate) fn compute_percentiles(&self) -> Percentiles {
        let mut cumulative: Vec<(u64, u64)> = self
            .0
            .iter()
            .map(|(&latency_ms, &count)| (latency_ms, count))
            .collect();
        cumulative.sort_unstable();
        let mut total_count = 0;
        for (_, count) in &mut cumulative {
            total_count += *count;
            *count = total_count;
        }
        let [p50, p99, max] = [50, 99, 100].map(|percent| {
            let entry = cumulative
                .iter()
                .find(|(_, count)| count * 100 >= total_count * percent);
            entry.map_or(0, |&(latency_ms, _)| latency_ms)
        });
        Percentiles { p50, p99, max }
    }
}

/// A histogram for each interval of a run.
#[derive(Debug, Default)]
pub(crate) struct LatencyTimeline {
    interval_s: f64,
    histograms: BTreeMap<u64, LatencyHistogram>,
}

impl LatencyTimeline {
    /// Chooses the least multiple of 5 s that divides a run into a table of one screen.
    pub(crate) fn new(end_s: f64) -> Self {
        const MIN_INTERVAL_S: f64 = 5.0;
        const MAX_INTERVAL_COUNT: f64 = 30.0;
        Self {
            interval_s: MIN_INTERVAL_S * (end_s / MIN_INTERVAL_S / MAX_INTERVAL_COUNT).ceil(),
            histograms: BTreeMap::new(),
        }
    }

    pub(crate) fn get_index(&self, time_s: f64) -> u64 {
        round_to_u64((time_s / self.interval_s).floor())
    }

    /// Returns the index and the bounds of each interval before `end_s`.
    pub(crate) fn iter_intervals(&self, end_s: f64) -> impl Iterator<Item = (u64, Range<f64>)> {
        let get_start_s = move |index: u64| (index as f64 * self.interval_s).min(end_s);
        (0..)
            .map(move |index| (index, get_start_s(index)..get_start_s(index + 1)))
            .take_while(|(_, interval)| !interval.is_empty())
    }

    /// Adds `count` equal latencies that began at `start_s`.
    pub(crate) fn add_latencies(&mut self, start_s: f64, latency_s: f64, count: u64) {
        let histogram = self.histograms.entry(self.get_index(start_s)).or_default();
        *histogram.0.entry(convert_to_ms(latency_s)).or_default() += count;
    }

    pub(crate) fn add_timeline(&mut self, other: &Self) {
        for (index, histogram) in &other.histograms {
            (self.histograms.entry(*index).or_default()).add_histogram(histogram);
        }
    }

    pub(crate) fn iter_histograms(&self) -> impl Iterator<Item = &LatencyHistogram> {
        self.histograms.values()
    }

    pub(crate) fn compute_percentiles(&self, index: u64) -> Percentiles {
        let histogram = self.histograms.get(&index);
        histogram.map_or_else(Percentiles::default, LatencyHistogram::compute_percentiles)
    }
}
