//! A sample of the whole site's ordinary traffic, which every server takes from the merged summaries.
//!
//! The servers' own histories are far larger. This one outlasts the loss of a server, whose services
//! then move to servers that have never sampled them.

use std::time::Duration;

use flooddrop_core::{PacketHeader, convert_to_millis};
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::header_sample::{Interest, SampledHeader};
use crate::history::{MAX_SPAN_MS, MIN_BASELINE_MS};
use crate::parameters::PARAMETERS;
use crate::volume::Volume;

const CAPACITY: usize = 4096;
/// A rate needs this many samples in each half of its interval.
const MIN_SAMPLE_COUNT: u64 = 3;
/// Rates are measured over at least this much of a history that is twice as long.
const MIN_INTERVAL_MS: u64 = 10_000;

#[derive(Debug)]
struct SharedEntry {
    header: PacketHeader,
    weight: u64,
    /// The history's `observed_ms` at its arrival.
    time_ms: u64,
}

#[derive(Debug, Default)]
pub(crate) struct SharedHistory {
    /// Oldest first.
    entries: Vec<SharedEntry>,
    /// The time that the added rounds cover.
    observed_ms: u64,
    /// One in two to this power of the new headers is kept.
    thinning_exponent: u8,
}

impl SharedHistory {
    /// Adds the ordinary ones of the `headers` that the site has shared in `elapsed` time.
    pub(crate) fn add_round(
        &mut self,
        elapsed: Duration,
        headers: &[SampledHeader],
        rng: &mut SmallRng,
    ) {
        let previous_ms = self.observed_ms;
        self.observed_ms += convert_to_millis(elapsed).min(1000);
        let ratio = 1_u32 << self.thinning_exponent;
        let kept = (headers.iter())
            .filter(|entry| entry.interest == Interest::Ordinary && rng.random_ratio(1, ratio));
        self.entries.extend(kept.map(|entry| SharedEntry {
            header: entry.header,
            weight: entry.weight.saturating_mul(ratio.into()),
            time_ms: self.observed_ms,
        }));
        if self.entries.len() >= CAPACITY {
            self.thinning_exponent = (self.thinning_exponent + 1).min(16);
            self.entries.retain_mut(|entry| {
                entry.weight = entry.weight.saturating_mul(2);
                rng.random()
            });
        }
        if self.observed_ms / MIN_INTERVAL_MS != previous_ms / MIN_INTERVAL_MS {
            (self.entries).retain(|entry| self.observed_ms - entry.time_ms < MAX_SPAN_MS);
        }
    }

    /// Removes the samples for whose header and age `is_flood` holds.
    pub(crate) fn remove_samples(&mut self, is_flood: impl Fn(&PacketHeader, u64) -> bool) {
        (self.entries).retain(|entry| !is_flood(&entry.header, self.observed_ms - entry.time_ms));
    }

    /// Returns the rate of the traffic that `matches` in the oldest part of the history, if it was steady.
    pub(crate) fn measure_rate(&self, matches: impl Fn(&PacketHeader) -> bool) -> Volume {
        let span_ms = self.observed_ms.min(MAX_SPAN_MS);
        let interval_ms = (span_ms.saturating_sub(PARAMETERS.max_ramp_ms))
            .max(span_ms / 8)
            .max(MIN_INTERVAL_MS.min(span_ms / 2));
        let [older, newer] = [0, 1].map(|half| {
            let [start, end] = [half, half + 1].map(|index| {
                let time_ms = self.observed_ms - span_ms + index * interval_ms / 2;
                (self.entries).partition_point(|entry| entry.time_ms <= time_ms)
            });
            let selected = (self.entries[start..end].iter()).filter(|entry| matches(&entry.header));
            (selected.map(|entry| Volume::from_sample(&entry.header, entry.weight))).sum::<Volume>()
        });
        let total: Volume = [older, newer].into_iter().sum();
        if interval_ms < MIN_BASELINE_MS
            || older.sample_count.min(newer.sample_count) < MIN_SAMPLE_COUNT
        {
            return Volume::default();
        }
        let steady_packets = older.packets.min(newer.packets).saturating_mul(4);
        (total.scale_by(steady_packets.min(total.packets), total.packets))
            .to_rate(Duration::from_millis(interval_ms))
    }
}

/// Returns whether the servers' histories, which give `normal_pps`, lack most of `shared_pps`.
pub(crate) const fn is_missing_from_histories(shared_pps: u64, normal_pps: u64) -> bool {
    shared_pps / 2 > normal_pps
}
