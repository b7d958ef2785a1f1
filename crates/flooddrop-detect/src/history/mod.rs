//! One server's history of passed samples, indexed by destination.

pub(crate) mod shared;
pub(crate) mod site_rate;
pub(crate) mod vectors;

use std::cell::{OnceCell, RefCell};
use std::ops::{AddAssign, Range};

use flooddrop_core::{MonotonicTime, PacketHeader, Prefix};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use self::site_rate::{SiteRate, StoredSiteRate};
use crate::parameters::PARAMETERS;
use crate::volume::Volume;

const CAPACITY: usize = 36_864;
/// A full history discards 1 in this many of its samples.
const EVICTION_RATIO: u32 = 8;
/// The most samples that wait to be indexed.
const PENDING_CAPACITY: usize = 4096;
/// The history is uniform over up to this span. From then on, this is the mean age of its samples.
pub(crate) const MAX_SPAN_MS: u64 = 3 * PARAMETERS.max_ramp_ms;
/// Besides its share of the span, the history keeps one sample per millisecond for this long.
const TEMPORARY_RETENTION_MS: u64 = 4000;
/// The history starts at this sample, so that a few unrelated packets do not start it.
const MIN_SAMPLE_COUNT: usize = 64;
/// A shorter history is no baseline.
pub(crate) const MIN_BASELINE_MS: u64 = 2000;
/// A sample that raised an alarm is learned once it has passed unchallenged for this long.
pub(crate) const ANOMALY_TRAINING_AGE_MS: u64 = 60_000;
/// An exporter may send once a second. A longer gap between samples is a pause of the process or its source.
const MAX_SAMPLE_GAP: std::time::Duration = std::time::Duration::from_millis(1200);
const MAX_EXPORTED_SAMPLE_COUNT: usize = 4096;
/// Bounds the memory of the cached sums. A status query has far fewer destinations.
const MAX_SUM_COUNT: usize = 448;
const FORMAT_VERSION: u8 = 1;
/// The lowest age of each segment, in sixteenths of the span.
const SEGMENT_AGES: [u64; 12] = [15, 14, 13, 12, 10, 8, 6, 4, 3, 2, 1, 0];
pub(crate) const SEGMENT_COUNT: usize = SEGMENT_AGES.len();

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

/// Returns the lowest age of each segment of a history of `span_ms`, oldest first.
pub(crate) fn list_segment_ages(span_ms: u64) -> [u64; SEGMENT_COUNT] {
    let baseline_ms = span_ms
        .min(MAX_SPAN_MS)
        .saturating_sub(PARAMETERS.min_baseline_age_ms);
    SEGMENT_AGES.map(|sixteenths| PARAMETERS.min_baseline_age_ms + baseline_ms * sixteenths / 16)
}

/// Sample counts by segment, oldest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentCounts(pub(crate) [u32; SEGMENT_COUNT]);

impl SegmentCounts {
    pub(crate) fn sum_segments(&self, segments: Range<usize>) -> u64 {
        self.0[segments].iter().copied().map(u64::from).sum()
    }
}

impl AddAssign<&Self> for SegmentCounts {
    fn add_assign(&mut self, other: &Self) {
        self.0 = std::array::from_fn(|segment| self.0[segment].saturating_add(other.0[segment]));
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct HistoryEntry {
    pub(crate) header: PacketHeader,
    pub(crate) weight: u32,
    /// Whether the sample was unusual when it arrived.
    pub(crate) is_anomalous: bool,
    is_temporary: bool,
    /// Negative for an imported sample from before the clock's origin.
    pub(crate) time_ms: i64,
}

impl HistoryEntry {
    #[inline]
    pub(crate) fn get_age_ms(&self, now: MonotonicTime) -> u64 {
        now.as_millis().saturating_add_signed(-self.time_ms)
    }

    /// Returns whether the sample was ordinary, or has since passed for `learning_ms`.
    #[inline]
    pub(crate) fn is_normal(&self, now: MonotonicTime, learning_ms: u64) -> bool {
        !self.is_anomalous || self.get_age_ms(now) > learning_ms
    }

    #[inline]
    fn get_key(&self) -> (flooddrop_core::Family, u128) {
        (self.header.family(), self.header.dst_addr)
    }
}

/// The older half of a history. It advances in steps, so that its sums are seldom recomputed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct NormalInterval {
    step_time: MonotonicTime,
    min_age_ms: u64,
}

impl NormalInterval {
    pub(crate) fn new(now: MonotonicTime, span_ms: u64) -> Self {
        let step_ms = (span_ms.min(MAX_SPAN_MS) / 64).next_power_of_two();
        Self {
            step_time: MonotonicTime::from_millis(now.as_millis() / step_ms * step_ms),
            min_age_ms: (span_ms / 2)
                .min(PARAMETERS.max_ramp_ms)
                .next_multiple_of(step_ms),
        }
    }

    /// Sums those of `entries` that are normal and in this interval.
    pub(crate) fn sum_samples<'a>(self, entries: impl Iterator<Item = &'a HistoryEntry>) -> Volume {
        let get_volume = |entry: &HistoryEntry| {
            // Entries are not in order of age, so a branch would be unpredictable.
            let is_counted = (entry.get_age_ms(self.step_time) >= self.min_age_ms)
                & entry.is_normal(self.step_time, PARAMETERS.max_ramp_ms);
            let weight = u64::from(entry.weight) * u64::from(is_counted);
            Volume {
                sample_count: is_counted.into(),
                ..Volume::from_sample(&entry.header, weight)
            }
        };
        entries.map(get_volume).sum()
    }
}

/// Passed samples in 2.6 MB, equally many from each second, so that neither a surge nor a drain
/// displaces the normal traffic.
///
/// Selection never depends on a header, so the share of the samples that a match has in any
/// interval is an unbiased estimate of its share of the traffic.
#[derive(Debug, Default)]
pub(crate) struct History {
    last_sample_at: MonotonicTime,
    /// Sorted by destination.
    entries: Vec<HistoryEntry>,
    /// The samples since `indexed_at`, which are too young for the baseline.
    pending: Vec<HistoryEntry>,
    indexed_at: MonotonicTime,
    start_time_ms: Option<i64>,
    /// The samples of this process, up to one more than [`MIN_SAMPLE_COUNT`], and the time of the last.
    own_start: (usize, MonotonicTime),
    /// The age of each entry at `indexed_at`. Scanning these reads a sixteenth of the memory.
    ages_ms: OnceCell<Vec<i32>>,
    /// The sums of the latest interval, by destination.
    normal_sums: RefCell<(NormalInterval, foldhash::HashMap<Option<Prefix>, Volume>)>,
}

impl History {
    #[inline]
    pub(crate) fn add_sample(
        &mut self,
        now: MonotonicTime,
        header: &PacketHeader,
        weight: u32,
        is_anomalous: bool,
    ) {
        self.skip_pause(now);
        let time_ms = now.as_millis().cast_signed();
        if self.pending.len() < PENDING_CAPACITY {
            self.pending.push(HistoryEntry {
                header: *header,
                weight,
                is_anomalous,
                is_temporary: false,
                time_ms,
            });
        }
        if self.entries.len() + self.pending.len() > MIN_SAMPLE_COUNT {
            self.start_time_ms.get_or_insert(time_ms);
        }
        if self.own_start.0 <= MIN_SAMPLE_COUNT {
            self.own_start = (self.own_start.0 + 1, now);
        }
    }

    /// Keeps a pause from ending the start-up, which would make an unjudged flood the baseline.
    #[inline]
    fn skip_pause(&mut self, now: MonotonicTime) {
        let paused_at = std::mem::replace(&mut self.last_sample_at, now);
        if now > paused_at + MAX_SAMPLE_GAP
            && self.start_time_ms.is_some()
            && self.is_starting_up(paused_at)
            && paused_at > MonotonicTime::ZERO
        {
            let pause = now - (paused_at + MAX_SAMPLE_GAP);
            let pause_ms = flooddrop_core::convert_to_millis(pause).cast_signed();
            let entries = self.entries.iter_mut().chain(&mut self.pending);
            for time_ms in entries
                .map(|entry| &mut entry.time_ms)
                .chain(&mut self.start_time_ms)
            {
                *time_ms += pause_ms;
            }
            self.indexed_at = now.min(self.indexed_at + pause);
        }
    }

    /// Moves the pending samples into the index, before they are old enough for the baseline.
    pub(crate) fn update_index(&mut self, now: MonotonicTime, rng: &mut SmallRng) {
        let (elapsed_ms, span_ms) = (
            now.as_millis().saturating_sub(self.indexed_at.as_millis()),
            self.get_span_ms(now),
        );
        if elapsed_ms < (span_ms / 16).clamp(200, PARAMETERS.min_baseline_age_ms) {
            return;
        }
        self.indexed_at = now;
        self.ages_ms.take();
        // Otherwise the entries that arrive and expire here are too young for the total.
        if span_ms / 4 < elapsed_ms + TEMPORARY_RETENTION_MS {
            self.normal_sums.take();
        }
        let quota = (CAPACITY as u64).saturating_mul(elapsed_ms)
            / span_ms.clamp(MIN_BASELINE_MS, MAX_SPAN_MS);
        let pending_count = self.pending.len() as u64;
        self.pending.retain_mut(|entry| {
            let rank = rng.random_range(0..pending_count);
            entry.is_temporary = rank > quota;
            rank <= quota.max(elapsed_ms)
        });
        self.entries
            .retain(|entry| !entry.is_temporary || entry.get_age_ms(now) < TEMPORARY_RETENTION_MS);
        while self.entries.len() + self.pending.len() > CAPACITY {
            self.retain_entries(|_| !rng.random_ratio(1, EVICTION_RATIO));
        }
        self.merge_pending();
    }

    fn retain_entries(&mut self, is_kept: impl FnMut(&HistoryEntry) -> bool) {
        let previous_count = self.entries.len();
        self.entries.retain(is_kept);
        if self.entries.len() < previous_count {
            (self.ages_ms, self.normal_sums) = Default::default();
        }
    }

    /// Merges in place from the end, because a stable sort would allocate another megabyte.
    fn merge_pending(&mut self) {
        self.pending.sort_by_key(HistoryEntry::get_key);
        let mut end = self.entries.len();
        // Unused capacity is not resident.
        self.entries.reserve_exact(CAPACITY.saturating_sub(end));
        self.entries.extend_from_slice(&self.pending);
        while let Some(entry) = self.pending.pop() {
            // These entries are copied anyway, so a binary search would only add cache misses.
            let mut unmoved = self.entries[..end].iter();
            let start = (unmoved.rposition(|other| other.get_key() <= entry.get_key()))
                .map_or(0, |index| index + 1);
            self.entries
                .copy_within(start..end, start + self.pending.len() + 1);
            self.entries[start + self.pending.len()] = entry;
            end = start;
        }
    }

    /// Returns the indexed samples.
    pub(crate) fn entries(&self) -> &[HistoryEntry] {
        &self.entries
    }

    pub(crate) fn select_destination(&self, prefix: &Prefix) -> &[HistoryEntry] {
        &self.entries[self.find_destination(prefix)]
    }

    /// Returns the indexes of the entries whose destination is in `prefix`.
    pub(crate) fn find_destination(&self, prefix: &Prefix) -> Range<usize> {
        let start = (self.entries)
            .partition_point(|entry| entry.get_key() < (prefix.family(), prefix.bits()));
        let rest = &self.entries[start..];
        let is_inside =
            |entry: &HistoryEntry| prefix.contains(entry.header.family(), entry.header.dst_addr);
        // Most destinations of other sites' rules have no sample here.
        if rest.first().is_some_and(is_inside) {
            start..start + rest.partition_point(is_inside)
        } else {
            start..start
        }
    }

    /// Counts all entries by segment. `min_ages_ms` is a result of [`list_segment_ages`].
    pub(crate) fn count_segments(
        &self,
        now: MonotonicTime,
        min_ages_ms: &[u64; SEGMENT_COUNT],
    ) -> SegmentCounts {
        let indexed_at_ms = self.indexed_at.as_millis().cast_signed();
        let convert_to_age = |time_ms: i64| {
            let age_ms = (indexed_at_ms - time_ms).max(i32::MIN.into());
            i32::try_from(age_ms).unwrap_or(i32::MAX)
        };
        let list_ages = || {
            self.entries
                .iter()
                .map(|entry| convert_to_age(entry.time_ms))
                .collect()
        };
        let (ages_ms, mut older_count) = (self.ages_ms.get_or_init(list_ages), 0);
        SegmentCounts(min_ages_ms.map(|min_age_ms| {
            let limit_ms = convert_to_age(now.as_millis().cast_signed() - min_age_ms.cast_signed());
            let count: u32 = ages_ms
                .iter()
                .map(|age_ms| u32::from(*age_ms >= limit_ms))
                .sum();
            count - std::mem::replace(&mut older_count, count)
        }))
    }

    /// Sums the normal samples of `interval` at `destination`, or at any.
    pub(crate) fn sum_destination(
        &self,
        interval: NormalInterval,
        destination: Option<Prefix>,
    ) -> Volume {
        let (cached_interval, sums) = &mut *self.normal_sums.borrow_mut();
        if std::mem::replace(cached_interval, interval) != interval || sums.len() >= MAX_SUM_COUNT {
            sums.clear();
        }
        *sums.entry(destination).or_insert_with(|| {
            let entries = destination.map_or(self.entries(), |it| self.select_destination(&it));
            interval.sum_samples(entries.iter())
        })
    }

    /// Returns how long ago the history started, and at most [`MAX_SPAN_MS`].
    pub(crate) fn get_span_ms(&self, now: MonotonicTime) -> u64 {
        self.start_time_ms.map_or(0, |start| {
            now.as_millis()
                .saturating_add_signed(-start)
                .min(MAX_SPAN_MS)
        })
    }

    /// Returns the part of the span that was not imported. No recent sample is older than this process.
    pub(crate) fn get_own_span_ms(&self, now: MonotonicTime) -> u64 {
        let (sample_count, start) = self.own_start;
        let own_ms = now.as_millis().saturating_sub(start.as_millis());
        self.get_span_ms(now).min(own_ms) * u64::from(sample_count > MIN_SAMPLE_COUNT)
    }

    /// Returns whether the history is too short to show what is new.
    pub(crate) fn is_starting_up(&self, now: MonotonicTime) -> bool {
        self.get_span_ms(now) < PARAMETERS.start_up_ms || self.entries.len() < 2 * MIN_SAMPLE_COUNT
    }

    /// Removes the samples of a flood, so that it never becomes the baseline.
    pub(crate) fn remove_samples(&mut self, is_flood: impl Fn(&HistoryEntry) -> bool) {
        self.retain_entries(|entry| !is_flood(entry));
        self.pending.retain(|entry| !is_flood(entry));
    }

    /// Like [`Self::remove_samples`], if `is_flood` holds only at `destinations`. A new flood has no
    /// indexed sample yet, so this then reads a small part of the history.
    pub(crate) fn remove_samples_at(
        &mut self,
        destinations: &[Prefix],
        is_flood: impl Fn(&HistoryEntry) -> bool,
    ) {
        let mut ranges: Vec<_> = (destinations.iter())
            .map(|prefix| self.find_destination(prefix))
            .filter(|range| self.entries[range.clone()].iter().any(&is_flood))
            .collect();
        ranges.sort_unstable_by_key(|range| std::cmp::Reverse(range.start));
        if !ranges.is_empty() {
            let mut indexes = 0..;
            self.retain_entries(|entry| {
                let index = indexes.next().unwrap_or(usize::MAX);
                while ranges.pop_if(|range| range.end <= index).is_some() {}
                !(ranges.last().is_some_and(|range| range.contains(&index)) && is_flood(entry))
            });
        }
        self.pending.retain(|entry| !is_flood(entry));
    }

    /// Encodes a subset of the normal samples, and `site_rate`.
    pub(crate) fn export_samples(&self, now: MonotonicTime, site_rate: SiteRate) -> Vec<u8> {
        let samples = (self.entries.iter())
            .step_by(
                self.entries
                    .len()
                    .div_ceil(MAX_EXPORTED_SAMPLE_COUNT)
                    .max(1),
            )
            .filter(|entry| entry.is_normal(now, ANOMALY_TRAINING_AGE_MS))
            .map(|entry| StoredSample {
                age_ms: entry.get_age_ms(now).try_into().unwrap_or(u32::MAX),
                weight: entry.weight,
                header: entry.header,
            })
            .collect();
        let (mut bytes, site_rate) = (vec![FORMAT_VERSION], site_rate.to_stored());
        postcard::to_extend(&StoredBaseline { site_rate, samples }, &mut bytes)
            .expect("every sequence has a known length");
        bytes
    }

    /// Replaces the indexed samples with exported ones, and returns the exported site rate.
    pub(crate) fn import_samples(
        &mut self,
        now: MonotonicTime,
        bytes: &[u8],
    ) -> Result<SiteRate, BaselineError> {
        let stored: StoredBaseline = match bytes {
            [FORMAT_VERSION, body @ ..] => postcard::from_bytes_exact(body)
                .map_err(|error| BaselineError::Malformed(error.to_string()))?,
            [version, ..] => return Err(BaselineError::UnsupportedVersion(*version)),
            [] => return Err(BaselineError::Malformed("it is empty".to_owned())),
        };
        let restore_entry = |sample: &StoredSample| HistoryEntry {
            header: sample.header,
            weight: sample.weight,
            is_anomalous: false,
            is_temporary: false,
            time_ms: now.as_millis().cast_signed() - i64::from(sample.age_ms),
        };
        self.entries = stored
            .samples
            .iter()
            .take(MAX_EXPORTED_SAMPLE_COUNT)
            .map(restore_entry)
            .collect();
        self.entries.sort_by_key(|entry| entry.time_ms);
        self.start_time_ms = self
            .entries
            .get(MIN_SAMPLE_COUNT)
            .map(|entry| entry.time_ms);
        self.entries.sort_by_key(HistoryEntry::get_key);
        (self.ages_ms, self.normal_sums) = Default::default();
        Ok(SiteRate::from_stored(stored.site_rate))
    }
}

#[derive(Serialize, Deserialize)]
struct StoredBaseline {
    site_rate: StoredSiteRate,
    samples: Vec<StoredSample>,
}

#[derive(Serialize, Deserialize)]
struct StoredSample {
    age_ms: u32,
    weight: u32,
    header: PacketHeader,
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::fixtures::draw_headers;

    #[test]
    fn removal_at_nested_destinations_equals_a_full_scan() {
        let destinations: [Prefix; 4] = [
            "198.18.1.128/25",
            "198.18.3.0/26",
            "198.18.1.0/24",
            "192.0.2.1",
        ]
        .map(|prefix| prefix.parse().unwrap());
        let is_flood = |entry: &HistoryEntry| {
            let header = &entry.header;
            header.src_port.is_multiple_of(2)
                && (destinations.iter()).any(|it| it.contains(header.family(), header.dst_addr))
        };
        let headers = draw_headers(1000, "protocol = 'udp'; dst_addr = '198.18.0.0/22'");
        let [partial, full] = [true, false].map(|is_partial| {
            let (mut history, now) = (History::default(), MonotonicTime::from_millis(1000));
            for (index, header) in headers.iter().enumerate() {
                history.add_sample(now, header, 1, false);
                if index == 800 {
                    history.update_index(now, &mut SmallRng::seed_from_u64(1));
                }
            }
            if is_partial {
                history.remove_samples_at(&destinations, is_flood);
            } else {
                history.remove_samples(is_flood);
            }
            let entries = history.entries.iter().chain(&history.pending);
            entries.map(|entry| entry.header).collect::<Vec<_>>()
        });
        assert!(partial == full && (800..900).contains(&full.len()));
    }

    #[test]
    fn history_is_bounded_indexed_and_uniform_in_time() {
        let (mut history, mut rng) = (History::default(), SmallRng::seed_from_u64(1));
        let headers = draw_headers(1000, "protocol = 'udp'; dst_addr = '198.18.0.0/22'");
        for second in 0..200 {
            let now = MonotonicTime::from_millis(second * 1000);
            for header in &headers {
                history.add_sample(now, header, 1, false);
            }
            // The total that is cached here must not outlast a change of its entries.
            let span_ms = history.get_span_ms(now);
            let interval = NormalInterval::new(now, span_ms);
            let destinations = [None, "198.18.1.0/24".parse().ok()];
            let _ = destinations.map(|it| history.sum_destination(interval, it));
            history.update_index(now, &mut rng);
            let parts = [
                history.entries(),
                history.select_destination(&destinations[1].unwrap()),
            ];
            assert_eq!(
                destinations.map(|it| history.sum_destination(interval, it)),
                parts.map(|entries| interval.sum_samples(entries.iter()))
            );
        }
        let entries = history.entries();
        assert!(entries.len() <= CAPACITY && entries.is_sorted_by_key(HistoryEntry::get_key));
        let older_percent = entries
            .iter()
            .filter(|entry| entry.time_ms < 100_000)
            .count()
            * 100
            / entries.len();
        assert!((35..55).contains(&older_percent), "{older_percent}");
        let now = MonotonicTime::from_millis(199_300);
        let ages = list_segment_ages(history.get_span_ms(now));
        let counts = history.count_segments(now, &ages);
        for (segment, min_age_ms) in ages.into_iter().enumerate() {
            let older = entries
                .iter()
                .filter(|entry| entry.get_age_ms(now) >= min_age_ms);
            assert_eq!(counts.sum_segments(0..segment + 1), older.count() as u64);
        }
        let prefix: Prefix = "198.18.1.0/24".parse().unwrap();
        let is_inside =
            |entry: &&HistoryEntry| prefix.contains(prefix.family(), entry.header.dst_addr);
        assert_eq!(
            history.select_destination(&prefix).len(),
            entries.iter().filter(is_inside).count()
        );
    }
}
