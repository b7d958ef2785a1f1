//! Baseline counts by age, and the change points that separate established traffic from new.
//!
//! A slow ramp enters the baseline long before it reaches the threshold. No fixed lag excludes
//! every ramp, so each match gets its own: its baseline is the time outside the episodes of its rise.

use serde::{Deserialize, Serialize};

use crate::volume::scale_count;

pub(crate) const SEGMENT_COUNT: usize = 16;
/// The segments that give a destination's normal rate: the oldest third of the history.
pub(crate) const OLD_SEGMENT_COUNT: usize = 5;
/// Traffic that has passed for this long is established.
pub(crate) const MAX_RAMP_MS: u64 = 600_000;
/// Younger samples are not in the baseline. Once a flood's own samples are, they contradict its
/// candidates and cost further rounds, so this is as long as a site without idle cores may take.
const MAX_LAG_MS: u64 = 3000;

/// Where each segment ends, in thousandths of the history before the lag. Segments are short at
/// both ends, because a flood may have begun just now, or just after the history did.
const SEGMENT_END_PERMILLE: [u64; SEGMENT_COUNT] = [
    1000, 950, 890, 820, 730, 620, 500, 380, 270, 180, 110, 60, 30, 12, 4, 0,
];

/// The fractional bits of a fixed-point logarithm.
pub(crate) const FRACTION_BITS: u32 = 24;
/// Interpolating a table with this many index bits errs by under 2^-22.
const TABLE_BITS: u32 = 10;
/// The log-likelihood ratio, in bits, above which a rise is taken as real.
pub(crate) const CHANGE_POINT_BITS: i128 = 13;
/// The same for the first, sparse samples of a ramp whose later rise is certain.
const RAMP_START_BITS: i128 = 3;
/// An episode has over this many times the normal share.
const MIN_EPISODE_RATIO: u128 = 2;

/// Returns the least age of each segment's samples, oldest segment first, for a history that began
/// `span_ms` ago. Younger samples than the last segment's are not in the baseline.
pub(crate) fn list_segment_ages(span_ms: u64) -> [u64; SEGMENT_COUNT] {
    let span_ms = span_ms.min(MAX_RAMP_MS);
    let lag_ms = (span_ms / 5).min(MAX_LAG_MS);
    let first_segment_ms = (span_ms / 25).max(1000);
    let rest_ms = span_ms.saturating_sub(first_segment_ms + lag_ms);
    SEGMENT_END_PERMILLE.map(|permille| lag_ms + rest_ms * permille / 1000)
}

/// Returns the number of segments that end within 3 s of the start of a history of `span_ms`.
pub(crate) fn count_start_up_segments(span_ms: u64) -> usize {
    list_segment_ages(span_ms).partition_point(|age_ms| span_ms.saturating_sub(*age_ms) <= 3000)
}

/// A set of segments, one per bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentSet(u16);

impl SegmentSet {
    pub(crate) const EMPTY: Self = Self(0);
    pub(crate) const OLD: Self = Self((1 << OLD_SEGMENT_COUNT) - 1);
    pub(crate) const ALL: Self = Self(u16::MAX);

    pub(crate) const fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub(crate) const fn unite(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(crate) const fn to_complement(self) -> Self {
        Self(!self.0)
    }

    #[inline]
    pub(crate) const fn contains(self, segment: u8) -> bool {
        self.0 >> segment & 1 == 1
    }
}

/// A number of samples and their total weight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Count {
    pub(crate) sample_count: u32,
    pub(crate) packets: u64,
}

impl Count {
    fn saturating_add(self, other: Self) -> Self {
        Self {
            sample_count: self.sample_count.saturating_add(other.sample_count),
            packets: self.packets.saturating_add(other.packets),
        }
    }
}

/// Counts per segment, oldest first, without trailing empty segments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentCounts(Vec<Count>);

impl SegmentCounts {
    #[inline]
    pub(crate) fn add_sample(&mut self, segment: u8, weight: u32) {
        self.add_count(
            segment.into(),
            Count {
                sample_count: 1,
                packets: weight.into(),
            },
        );
    }

    #[inline]
    fn add_count(&mut self, segment: usize, count: Count) {
        if self.0.len() <= segment {
            self.0.resize(segment + 1, Count::default());
        }
        self.0[segment] = self.0[segment].saturating_add(count);
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (segment, count) in other.0.iter().enumerate() {
            self.add_count(segment, *count);
        }
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.0.len() <= SEGMENT_COUNT
    }

    /// Returns the sum over the oldest `segment_count` segments.
    pub(crate) fn sum_oldest(&self, segment_count: usize) -> Count {
        self.0
            .iter()
            .take(segment_count)
            .copied()
            .fold(Count::default(), Count::saturating_add)
    }

    /// Returns the number of samples in the oldest `segment_count` segments.
    pub(crate) fn count_oldest(&self, segment_count: usize) -> u64 {
        self.sum_oldest(segment_count).sample_count.into()
    }

    /// Returns the sum over `segments`.
    pub(crate) fn sum_segments(&self, segments: SegmentSet) -> Count {
        let selected = (0..)
            .zip(&self.0)
            .filter(|(segment, _)| segments.contains(*segment));
        selected
            .map(|(_, count)| *count)
            .fold(Count::default(), Count::saturating_add)
    }

    pub(crate) fn count_segments(&self, segments: SegmentSet) -> u64 {
        self.sum_segments(segments).sample_count.into()
    }

    /// Returns the segments outside every episode in which these counts' share of `totals` was
    /// significantly higher than otherwise, by a log-likelihood ratio of `min_bits`.
    ///
    /// What the history begins with is established even if it has since been drained, unless it
    /// ended within the first `start_up_count` segments.
    pub(crate) fn find_established(
        &self,
        totals: &Self,
        start_up_count: usize,
        min_bits: i128,
    ) -> SegmentSet {
        let mut established = SegmentSet::ALL;
        while let Some((bits, rest)) = self.find_episode(totals, established, start_up_count) {
            // The ratio is tested after the search. As a constraint on the search, it would select
            // whichever short interval happens to have few matches as the normal time.
            let episode = established.intersect(rest.to_complement());
            if u128::from(self.count_segments(episode) * totals.count_segments(rest))
                <= MIN_EPISODE_RATIO
                    * u128::from(self.count_segments(rest) * totals.count_segments(episode))
            {
                break;
            }
            if bits >= min_bits << FRACTION_BITS {
                established = rest;
                continue;
            }
            let removed = established.0 & !rest.0;
            let is_ramp_start = removed << 1 & !established.0 != 0
                && bits >= RAMP_START_BITS << FRACTION_BITS
                && scale_count(
                    totals.count_segments(rest),
                    100,
                    totals.count_segments(established),
                ) >= 65;
            return if is_ramp_start { rest } else { established };
        }
        established
    }

    /// Returns the log-likelihood ratio of the most likely episode among `segments`, and the
    /// segments outside it.
    fn find_episode(
        &self,
        totals: &Self,
        segments: SegmentSet,
        start_up_count: usize,
    ) -> Option<(i128, SegmentSet)> {
        let (matched, total) = (
            self.count_segments(segments),
            totals.count_segments(segments),
        );
        // An episode starts and ends with a segment that has matches.
        let bounds: Vec<u8> = (0..)
            .zip(&self.0)
            .filter(|(segment, count)| segments.contains(*segment) && count.sample_count > 0)
            .map(|(segment, _)| segment)
            .collect();
        // The sums of the matches and of the totals before each segment.
        let mut sums = [[0; 2]; SEGMENT_COUNT + 1];
        for index in 0..SEGMENT_COUNT {
            let selected = segments.intersect(SegmentSet(1 << index));
            sums[index + 1] = [
                sums[index][0] + self.count_segments(selected),
                sums[index][1] + totals.count_segments(selected),
            ];
        }
        let overall_bits = compute_log_likelihood(matched, total);
        let evaluate_episode = |first: u8, last: u8| {
            let rest = SegmentSet(segments.0 & !(u16::MAX << first & u16::MAX >> (15 - last)));
            let [episode_matched, episode_total] = [0, 1].map(|column| {
                sums[usize::from(last) + 1][column] - sums[usize::from(first)][column]
            });
            let (rest_matched, rest_total) = (matched - episode_matched, total - episode_total);
            let is_episode = episode_total > 0
                && (first > 0
                    || usize::from(last) < start_up_count && rest_total > episode_total / 2)
                && u128::from(episode_matched * rest_total)
                    > u128::from(rest_matched * episode_total);
            is_episode.then(|| {
                let bits = compute_log_likelihood(rest_matched, rest_total)
                    + compute_log_likelihood(episode_matched, episode_total);
                (bits - overall_bits, rest)
            })
        };
        let intervals =
            (0..bounds.len()).flat_map(|start| (start..bounds.len()).map(move |end| (start, end)));
        intervals
            .filter_map(|(start, end)| evaluate_episode(bounds[start], bounds[end]))
            .max()
    }
}

/// Returns `matched * log2(matched / total)` in fixed point.
fn compute_log_likelihood(matched: u64, total: u64) -> i128 {
    i128::from(matched) * (compute_log2(matched) - compute_log2(total))
}

/// Returns `log2(max(value, 1))` in fixed point. Every server must reach the same decision, and
/// floating-point logarithms differ between math libraries.
pub(crate) fn compute_log2(value: u64) -> i128 {
    let exponent = value.max(1).ilog2();
    let fraction = value.unbounded_shl(64 - exponent);
    let index = usize::try_from(fraction >> (64 - TABLE_BITS)).unwrap_or_default();
    let [low, high] = [index, index + 1].map(|index| i128::from(LOG2_TABLE[index]));
    (i128::from(exponent) << FRACTION_BITS)
        + low
        + (((high - low) * i128::from(fraction << TABLE_BITS)) >> 64)
}

/// The fixed-point logarithms of evenly spaced values from 1 to 2, by repeated squaring.
static LOG2_TABLE: [u32; (1 << TABLE_BITS) + 1] = {
    let mut table = [0; _];
    let mut index = 0;
    while index < table.len() {
        let mut mantissa = ((1 << TABLE_BITS) + index as u128) << (62 - TABLE_BITS);
        let mut bit = FRACTION_BITS;
        while bit > 0 {
            bit -= 1;
            mantissa = (mantissa * mantissa) >> 62;
            if mantissa >> 63 != 0 {
                mantissa >>= 1;
                table[index] |= 1 << bit;
            }
        }
        index += 1;
    }
    table
};

#[cfg(test)]
mod tests {
    use super::*;

    fn build_counts(sample_counts: [u32; SEGMENT_COUNT]) -> SegmentCounts {
        SegmentCounts(
            sample_counts
                .map(|sample_count| Count {
                    sample_count,
                    packets: 0,
                })
                .to_vec(),
        )
    }

    fn find_onset(sample_counts: [u32; SEGMENT_COUNT]) -> usize {
        build_counts(sample_counts)
            .find_established(&build_counts([50_000; SEGMENT_COUNT]), 0, CHANGE_POINT_BITS)
            .0
            .trailing_ones() as usize
    }

    #[test]
    fn fixed_point_logarithm_matches_floating_point() {
        for value in [1, 2, 3, 1000, 123_456_789, u64::MAX] {
            let actual = compute_log2(value) as f64 / f64::from(1 << FRACTION_BITS);
            assert!(
                (actual - (value as f64).log2()).abs() < 1e-6,
                "log2({value}) = {actual}"
            );
        }
    }

    #[test]
    fn past_episode_is_excluded_unless_the_history_begins_with_a_long_one() {
        let totals = build_counts([50_000; SEGMENT_COUNT]);
        let counts = build_counts([90, 90, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 9000]);
        assert_eq!(
            counts.count_segments(counts.find_established(&totals, 2, CHANGE_POINT_BITS)),
            0
        );
        assert!(
            counts.count_segments(counts.find_established(&totals, 0, CHANGE_POINT_BITS)) >= 90
        );
    }

    #[test]
    fn steady_flow_has_no_onset() {
        assert_eq!(
            find_onset([0, 3, 1, 2, 4, 0, 2, 2, 1, 3, 5, 2, 0, 1, 3, 2]),
            SEGMENT_COUNT
        );
    }

    #[test]
    fn onset_of_a_ramp_precedes_its_first_samples() {
        assert_eq!(
            find_onset([
                0, 0, 0, 0, 0, 3, 40, 90, 140, 190, 240, 290, 340, 390, 440, 490
            ]),
            5
        );
    }

    #[test]
    fn moderate_surge_does_not_make_one_sparse_segment_the_baseline() {
        assert_eq!(
            find_onset([
                8, 16, 19, 15, 17, 14, 18, 16, 55, 60, 58, 61, 57, 59, 60, 58
            ]),
            8
        );
    }

    #[test]
    fn small_flow_stays_in_the_baseline_when_it_surges() {
        assert_eq!(
            find_onset([2, 1, 3, 2, 2, 1, 3, 2, 2, 2, 400, 900, 900, 900, 900, 900]),
            10
        );
    }
}
