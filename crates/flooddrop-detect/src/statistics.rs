//! Counting and searching in samples of headers.

mod shape_filter;

use std::ops::Range;

use flooddrop_core::PacketHeader;
use itertools::Itertools;

pub(crate) use self::shape_filter::ShapeFilter;
use crate::parameters::PARAMETERS;

/// The lowest and the highest value of an inclusive range.
pub(crate) type Bounds = (u128, u128);

/// One round shares enough headers to mine the vectors of this many victims.
const MAX_MAIN_DESTINATION_COUNT: usize = 8;

/// A sample of headers, oldest first where their order is known.
pub(crate) type Headers<'a> = [&'a PacketHeader];

pub(crate) fn count_headers(headers: &Headers, predicate: impl Fn(&PacketHeader) -> bool) -> u64 {
    headers.iter().filter(|header| predicate(header)).count() as u64
}

/// Returns the percentage of `headers` for which `predicate` holds, or 0 if there are none.
pub(crate) fn get_percent(headers: &Headers, predicate: impl Fn(&PacketHeader) -> bool) -> u64 {
    count_headers(headers, predicate) * 100 / headers.len().max(1) as u64
}

/// Returns the count of each distinct value, and the value, in ascending order of values.
pub(crate) fn count_values<T: Ord>(values: impl IntoIterator<Item = T>) -> Vec<(usize, T)> {
    values
        .into_iter()
        .sorted_unstable()
        .dedup_with_count()
        .collect()
}

/// Returns the count of the most frequent value, and the value.
pub(crate) fn find_mode<T: Ord>(values: impl IntoIterator<Item = T>) -> Option<(usize, T)> {
    count_values(values).into_iter().max()
}

/// Returns whether one destination has an eighth of `headers`. Otherwise they are those of many victims.
pub(crate) fn has_main_destination<'a>(headers: impl Iterator<Item = &'a PacketHeader>) -> bool {
    let counts = count_values(headers.map(|header| header.dst_addr));
    let total: usize = counts.iter().map(|(count, _)| count).sum();
    (counts.iter()).any(|(count, _)| count * MAX_MAIN_DESTINATION_COUNT >= total)
}

/// Returns at most `limit` evenly spaced items.
pub(crate) fn thin_evenly<T: Copy>(items: &[T], limit: usize) -> Vec<T> {
    let count = items.len().min(limit);
    (0..count)
        .map(|index| items[index * items.len() / count])
        .collect()
}

/// Returns the indexes of the consecutive weights with the highest sum (Kadane's algorithm).
pub(crate) fn find_heaviest_run(weights: impl Iterator<Item = f64>) -> Range<usize> {
    let (mut best, mut best_sum) = (0..0, 0.0);
    let (mut start, mut sum) = (0, 0.0);
    for (index, weight) in weights.enumerate() {
        if sum <= 0.0 {
            (start, sum) = (index, 0.0);
        }
        sum += weight;
        if sum > best_sum {
            (best, best_sum) = (start..index + 1, sum);
        }
    }
    best
}

/// Widens the range of `sample_count` samples to hold their whole service, and rounds it outward to
/// a power of two of at least `grid`.
pub(crate) fn add_margin((low, high): Bounds, sample_count: usize, grid: u128) -> Bounds {
    let width = high - low;
    let margin = (width / PARAMETERS.mining.margin_divisor)
        .max((width / sample_count as u128).saturating_mul(PARAMETERS.mining.margin_spacing_count));
    let grid_mask = grid
        .checked_next_power_of_two()
        .map_or(u128::MAX, |grid| grid - 1);
    (
        low.saturating_sub(margin) & !grid_mask,
        high.saturating_add(margin) | grid_mask,
    )
}

/// Returns the log-likelihood ratio, in nats, of `count` in `total` against `expected_share`.
pub(crate) fn compute_surprise(count: usize, total: usize, expected_share: f64) -> f64 {
    [
        (count, expected_share),
        (total - count, 1.0 - expected_share),
    ]
    .into_iter()
    .filter(|(count, _)| *count > 0)
    .map(|(count, share)| count as f64 * (count as f64 / (total as f64 * share.max(1e-9))).ln())
    .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heaviest_run_spans_small_losses() {
        assert_eq!(
            find_heaviest_run([1.0, -3.0, 2.0, -1.0, 2.0, -1.0].into_iter()),
            2..5
        );
        assert!(find_heaviest_run([-1.0].into_iter()).is_empty());
    }

    #[test]
    fn expected_share_is_no_surprise() {
        assert!(compute_surprise(25, 100, 0.25).abs() < 1e-9);
        assert!(compute_surprise(25, 100, 0.01) > 50.0);
    }
}
