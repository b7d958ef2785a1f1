//! One server's history of passed samples, and the site's normal rate.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, PacketHeader, convert_to_millis};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::region::Region;
use crate::segments::{MAX_RAMP_MS, list_segment_ages};
use crate::volume::scale_count;

/// The newest samples are all kept, up to this number.
const LATEST_CAPACITY: usize = 4096;
const RESERVOIR_CAPACITY: usize = 32_768;
/// A full reservoir discards 1 in this many of its samples.
const EVICTION_RATIO: u32 = 8;
/// The reservoir is uniform over a history of up to this span. From then on, this is its mean age.
const RESERVOIR_SPAN_MS: u64 = 3 * MAX_RAMP_MS;
/// The history starts at this sample, so that a few stray packets do not start it.
const MIN_SAMPLE_COUNT: usize = 64;
/// A shorter history is no baseline.
pub(crate) const MIN_BASELINE_MS: u64 = 2000;
const MAX_EXPORTED_SAMPLE_COUNT: usize = 4096;
const FORMAT_VERSION: u8 = 1;

/// A stored baseline cannot be imported.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BaselineError {
    /// Another release wrote it.
    #[error("the baseline has format version {0}, but this release reads version {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    /// It is truncated or corrupt.
    #[error("the baseline is malformed: {0}")]
    Malformed(String),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct HistoryEntry {
    pub(crate) header: PacketHeader,
    pub(crate) weight: u32,
    pub(crate) is_anomalous: bool,
    /// Negative for an imported sample from before the clock's origin.
    time_ms: i64,
}

impl HistoryEntry {
    #[inline]
    pub(crate) fn get_age_ms(&self, now: MonotonicTime) -> u64 {
        now.as_millis().saturating_add_signed(-self.time_ms)
    }
}

/// Passed samples in 2.4 MB: the newest ones, and a reservoir with equally many from each second
/// before them, so that neither a surge nor a drain displaces the normal traffic.
///
/// Selection never depends on a header, so the share of the samples that a match has in any
/// interval is an unbiased estimate of its share of the traffic.
#[derive(Debug, Default)]
pub(crate) struct History {
    /// Oldest first.
    reservoir: VecDeque<HistoryEntry>,
    /// Oldest first, and newer than all of `reservoir`.
    latest: VecDeque<HistoryEntry>,
}

impl History {
    #[inline]
    pub(crate) fn add_sample(
        &mut self,
        now: MonotonicTime,
        header: &PacketHeader,
        weight: u32,
        is_anomalous: bool,
        rng: &mut SmallRng,
    ) {
        if self.latest.len() == LATEST_CAPACITY
            && let Some(oldest) = self.latest.pop_front()
        {
            self.offer_to_reservoir(now, oldest, rng);
        }
        self.latest.push_back(HistoryEntry {
            header: *header,
            weight,
            is_anomalous,
            time_ms: now.as_millis().cast_signed(),
        });
    }

    #[inline]
    fn offer_to_reservoir(&mut self, now: MonotonicTime, entry: HistoryEntry, rng: &mut SmallRng) {
        // The probability is the reservoir's rate of samples over that of `latest`.
        let span_ms = self
            .get_span_ms(now)
            .clamp(MIN_BASELINE_MS, RESERVOIR_SPAN_MS);
        let ratio = (RESERVOIR_CAPACITY / LATEST_CAPACITY) as u64;
        if rng.random_range(0..span_ms) > ratio * entry.get_age_ms(now) {
            return;
        }
        if self.reservoir.len() == RESERVOIR_CAPACITY {
            self.reservoir
                .retain(|_| !rng.random_ratio(1, EVICTION_RATIO));
        }
        // Growing would copy up to 1 MB. Unused capacity is not resident.
        self.reservoir
            .reserve_exact(RESERVOIR_CAPACITY - self.reservoir.len());
        self.reservoir.push_back(entry);
    }

    /// Returns the samples, oldest first.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &HistoryEntry> {
        self.reservoir.iter().chain(&self.latest)
    }

    pub(crate) fn len(&self) -> usize {
        self.reservoir.len() + self.latest.len()
    }

    /// Returns how long ago the history started.
    pub(crate) fn get_span_ms(&self, now: MonotonicTime) -> u64 {
        self.iter()
            .nth(MIN_SAMPLE_COUNT)
            .map_or(0, |entry| entry.get_age_ms(now))
    }

    /// Calls `visit` with each baseline sample and its segment in a history of `span_ms`.
    #[inline]
    pub(crate) fn visit_segments<'a>(
        &'a self,
        now: MonotonicTime,
        span_ms: u64,
        mut visit: impl FnMut(&'a HistoryEntry, u8),
    ) {
        let ages = list_segment_ages(span_ms);
        for tier in [&self.reservoir, &self.latest] {
            let mut start = 0;
            for (segment, min_age_ms) in (0..).zip(ages) {
                let end = tier
                    .partition_point(|entry| entry.get_age_ms(now) >= min_age_ms)
                    .max(start);
                tier.range(start..end)
                    .for_each(|entry| visit(entry, segment));
                start = end;
            }
        }
    }

    /// Returns whether any baseline sample lies in `region`.
    pub(crate) fn has_baseline_match(&self, now: MonotonicTime, region: &Region) -> bool {
        let mut has_match = false;
        self.visit_segments(now, self.get_span_ms(now), |entry, _| {
            has_match |= region.contains(&entry.header);
        });
        has_match
    }

    /// Removes the samples of floods, which passed until their rules existed.
    pub(crate) fn remove_matches(&mut self, regions: &[Region]) {
        for tier in [&mut self.reservoir, &mut self.latest] {
            tier.retain(|entry| !regions.iter().any(|region| region.contains(&entry.header)));
        }
    }

    /// Encodes a subset of the established samples, and `site_rate`.
    pub(crate) fn export_samples(&self, now: MonotonicTime, site_rate: SiteRate) -> Vec<u8> {
        let samples = self
            .iter()
            .step_by(self.len().div_ceil(MAX_EXPORTED_SAMPLE_COUNT).max(1))
            .filter(|entry| !entry.is_anomalous || entry.get_age_ms(now) > MAX_RAMP_MS)
            .map(|entry| {
                let age_ms = u32::try_from(entry.get_age_ms(now)).unwrap_or(u32::MAX);
                StoredSample {
                    age_ms,
                    weight: entry.weight,
                    header: entry.header,
                }
            })
            .collect();
        let mut bytes = vec![FORMAT_VERSION];
        postcard::to_extend(&StoredBaseline { site_rate, samples }, &mut bytes)
            .expect("every sequence has a known length");
        bytes
    }

    /// Replaces the reservoir with exported samples, and returns the exported site rate.
    pub(crate) fn import_samples(
        &mut self,
        now: MonotonicTime,
        bytes: &[u8],
    ) -> Result<SiteRate, BaselineError> {
        let mut stored: StoredBaseline = match bytes {
            [FORMAT_VERSION, body @ ..] => postcard::from_bytes_exact(body)
                .map_err(|error| BaselineError::Malformed(error.to_string()))?,
            [version, ..] => return Err(BaselineError::UnsupportedVersion(*version)),
            [] => return Err(BaselineError::Malformed("it is empty".to_owned())),
        };
        stored.samples.truncate(MAX_EXPORTED_SAMPLE_COUNT);
        stored
            .samples
            .sort_by_key(|sample| std::cmp::Reverse(sample.age_ms));
        let restore_entry = |sample: &StoredSample| HistoryEntry {
            header: sample.header,
            weight: sample.weight,
            is_anomalous: false,
            time_ms: now.as_millis().cast_signed() - i64::from(sample.age_ms),
        };
        self.reservoir = stored.samples.iter().map(restore_entry).collect();
        Ok(stored.site_rate)
    }
}

#[derive(Serialize, Deserialize)]
struct StoredBaseline {
    site_rate: SiteRate,
    samples: Vec<StoredSample>,
}

#[derive(Serialize, Deserialize)]
struct StoredSample {
    age_ms: u32,
    weight: u32,
    header: PacketHeader,
}

/// The normal packet rate of the whole site. A destination's baseline is its share of the pooled
/// histories times this rate, so traffic that moves between servers is no excess.
///
/// Summaries carry it, and the estimate with the longest observation wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SiteRate {
    observed_ms: u64,
    millipackets_per_second: u64,
}

impl SiteRate {
    pub(crate) const fn get_pps(self) -> u64 {
        self.millipackets_per_second / 1000
    }

    /// Adds `elapsed` time at `passed_pps` to the moving average.
    pub(crate) fn add_observation(&mut self, passed_pps: u64, elapsed: Duration) {
        let (average, current) = (
            self.millipackets_per_second,
            passed_pps.saturating_mul(1000),
        );
        if current == 0 {
            return;
        }
        let elapsed_ms = convert_to_millis(elapsed).min(1000);
        self.observed_ms = self.observed_ms.saturating_add(elapsed_ms);
        // A surge or a drain moves the average only slowly.
        let time_constant_ms = if self.observed_ms < MIN_BASELINE_MS {
            (self.observed_ms / 4).max(elapsed_ms)
        } else if current < average / 2 {
            6 * MAX_RAMP_MS
        } else if current.abs_diff(average) > average / 4 {
            MAX_RAMP_MS
        } else {
            self.observed_ms.min(MAX_RAMP_MS)
        };
        let step = scale_count(current.abs_diff(average), elapsed_ms, time_constant_ms);
        self.millipackets_per_second = if current > average {
            average + step
        } else {
            average - step
        };
    }
}
