//! Sets of addresses or field values, as ranges.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use itertools::Itertools;
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

/// A set of integers. An address is right-aligned, so that neighbors differ by 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Vec<[u128; 2]>", into = "Vec<[u128; 2]>")]
pub(crate) struct ValueSet(RangeInclusiveSet<u128>);

impl FromIterator<RangeInclusive<u128>> for ValueSet {
    fn from_iter<T: IntoIterator<Item = RangeInclusive<u128>>>(ranges: T) -> Self {
        let ranges = ranges.into_iter();
        Self(ranges.filter(|range| !range.is_empty()).collect())
    }
}

impl From<RangeInclusive<u128>> for ValueSet {
    fn from(range: RangeInclusive<u128>) -> Self {
        Self::from_iter([range])
    }
}

impl From<Vec<[u128; 2]>> for ValueSet {
    fn from(bounds: Vec<[u128; 2]>) -> Self {
        let bounds = bounds.into_iter();
        bounds.map(|[first, last]| first..=last).collect()
    }
}

impl From<ValueSet> for Vec<[u128; 2]> {
    fn from(set: ValueSet) -> Self {
        set.iter_bounds().collect()
    }
}

fn count_range([first, last]: [u128; 2]) -> f64 {
    (last - first) as f64 + 1.0
}

impl ValueSet {
    pub(crate) fn from_values(values: impl IntoIterator<Item = impl Into<u128>>) -> Self {
        let values = values.into_iter().map(Into::into);
        values.map(|value| value..=value).collect()
    }

    /// Returns the first and the last value of each range, in ascending order.
    pub(crate) fn iter_bounds(&self) -> impl Iterator<Item = [u128; 2]> {
        self.0.iter().map(|range| [*range.start(), *range.end()])
    }

    /// Returns the least and the greatest value.
    pub(crate) fn get_bounds(&self) -> Option<[u128; 2]> {
        Some([*self.0.first()?.start(), *self.0.last()?.end()])
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn count_ranges(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn count_values(&self) -> f64 {
        self.iter_bounds().map(count_range).sum()
    }

    pub(crate) fn contains(&self, value: u128) -> bool {
        self.0.contains(&value)
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        other.0.iter().any(|range| self.0.overlaps(range))
    }

    pub(crate) fn intersect(&self, other: &Self) -> Self {
        self.0.intersection(&other.0).collect()
    }

    pub(crate) fn subtract(&mut self, other: &Self) {
        for range in other.0.iter() {
            self.0.remove(range.clone());
        }
    }

    pub(crate) fn keep_largest_ranges(&mut self, max_count: usize) {
        if self.count_ranges() > max_count {
            let bounds = self.iter_bounds();
            let largest =
                bounds.k_smallest_by_key(max_count, |[first, last]| Reverse(last - first));
            *self = largest.collect_vec().into();
        }
    }

    /// Splits the set into aligned blocks, each as its first value and its number of free bits.
    pub(crate) fn iter_blocks(&self) -> impl Iterator<Item = (u128, u32)> {
        self.iter_bounds().flat_map(|[first, last]| {
            let mut next = Some(first);
            std::iter::from_fn(move || {
                let start = next?;
                let fitting_bits = (last - start).checked_add(1).map_or(128, u128::ilog2);
                let free_bits = start.trailing_zeros().min(fitting_bits);
                let end = start | !u128::MAX.unbounded_shl(free_bits);
                next = (end < last).then(|| end + 1);
                Some((start, free_bits))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_are_aligned_and_cover_the_set() {
        let list_blocks = |range| ValueSet::from(range).iter_blocks().collect_vec();
        assert_eq!(list_blocks(1..=6), [(1, 0), (2, 1), (4, 1), (6, 0)]);
        assert_eq!(list_blocks(0..=u128::MAX), [(0, 128)]);
        assert_eq!(list_blocks(1..=u128::MAX).len(), 128);
    }
}
