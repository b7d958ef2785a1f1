//! One server's history of passed samples, and the site's normal rate.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, PacketHeader, convert_to_millis};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::anomaly::hash_service;
use crate::region::Region;
use crate::segments::{MAX_RAMP_MS, list_segment_ages};
use crate::volume::scale_count;

/// The capacity of each tier, and the `n` for which it keeps 1 in `n` of the samples that the
/// previous tier evicts. At 1,000 samples/s the tiers span 16 s, 33 s, 4 min and 35 min, in 2.4 MB.
const TIERS: [(usize, u32); 4] = [(16_384, 1), (8192, 4), (8192, 8), (4096, 16)];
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

/// Chooses the samples that enter a tier. Uniform thinning would lose a small service within a
/// minute, and its surge would then look like a flood, so rare services are kept at a lower weight.
#[derive(Debug, Default)]
struct Thinner {
    /// The number of samples admitted at random.
    admitted_count: u32,
    /// For each service hash: the `admitted_count` from which the service counts as rare.
    rare_from_counts: Vec<u32>,
}

impl Thinner {
    /// With 256 hashes, rare samples are at most about a third of a tier.
    const RARE_INTERVAL: u32 = 512;

    fn admit_entry(&mut self, entry: &mut HistoryEntry, thinning: u32, rng: &mut SmallRng) -> bool {
        self.rare_from_counts.resize(1 << u8::BITS, 0);
        let rare_from_count = &mut self.rare_from_counts[usize::from(hash_service(&entry.header))];
        if self.admitted_count.wrapping_sub(*rare_from_count) < u32::MAX / 2 {
            entry.weight = entry.weight.div_ceil(thinning);
        } else if rng.random_range(0..thinning) == 0 {
            self.admitted_count = self.admitted_count.wrapping_add(1);
        } else {
            return false;
        }
        // At a fixed interval all servers would keep a service at once, which looks like an episode.
        *rare_from_count = self
            .admitted_count
            .wrapping_add(rng.random_range(1..2 * Self::RARE_INTERVAL));
        true
    }
}

/// Passed samples, thinned with age.
#[derive(Debug, Default)]
pub(crate) struct History {
    /// The newest tier first. Each has its oldest sample first.
    tiers: [VecDeque<HistoryEntry>; TIERS.len()],
    thinners: [Thinner; TIERS.len()],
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
        let time_ms = now.as_millis().cast_signed();
        let mut entry = HistoryEntry {
            header: *header,
            weight,
            is_anomalous,
            time_ms,
        };
        for ((tier, thinner), (capacity, thinning)) in
            self.tiers.iter_mut().zip(&mut self.thinners).zip(TIERS)
        {
            if thinning > 1 && !thinner.admit_entry(&mut entry, thinning, rng) {
                return;
            }
            let evicted = if tier.len() < capacity {
                None
            } else {
                tier.pop_front()
            };
            tier.push_back(entry);
            let Some(evicted) = evicted else { return };
            entry = evicted;
        }
    }

    /// Returns the samples, oldest first.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &HistoryEntry> {
        self.tiers.iter().rev().flatten()
    }

    pub(crate) fn len(&self) -> usize {
        self.tiers.iter().map(VecDeque::len).sum()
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
        for tier in self.tiers.iter().rev() {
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

    /// Removes the samples of floods, which passed until their rules existed.
    pub(crate) fn remove_matches(&mut self, regions: &[Region]) {
        for tier in &mut self.tiers {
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

    /// Replaces the oldest tier with exported samples, and returns the exported site rate.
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
        self.tiers[TIERS.len() - 1] = stored.samples.iter().map(restore_entry).collect();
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
