//! Sets of half-open time intervals.

use std::ops::Range;

/// Disjoint, non-adjacent intervals in ascending order. Bounds are seconds and may be infinite.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct IntervalSet(Vec<Range<f64>>);

impl IntervalSet {
    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = Range<f64>> {
        self.0.iter().cloned()
    }

    /// Returns the parts of the intervals that lie in `window`.
    pub(crate) fn iter_within(&self, window: Range<f64>) -> impl Iterator<Item = Range<f64>> {
        let Range { start, end } = window;
        let first_index = self.0.partition_point(|interval| interval.end <= start);
        self.0[first_index..]
            .iter()
            .map(move |interval| interval.start.max(start)..interval.end.min(end))
            .take_while(|part| !part.is_empty())
    }

    pub(crate) fn as_slice(&self) -> &[Range<f64>] {
        &self.0
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the earliest time in the set that is not before `time_s`.
    pub(crate) fn find_first_from(&self, time_s: f64) -> Option<f64> {
        self.iter_within(time_s..f64::INFINITY)
            .next()
            .map(|part| part.start)
    }

    pub(crate) fn contains(&self, time_s: f64) -> bool {
        self.covers(time_s, time_s)
    }

    /// Returns whether one interval contains both `start_s` and `end_s`.
    pub(crate) fn covers(&self, start_s: f64, end_s: f64) -> bool {
        let first = self.iter_within(start_s..f64::INFINITY).next();
        first.is_some_and(|part| part.start <= start_s && end_s < part.end)
    }

    /// Returns the duration of the longest interval, after clipping to `window`.
    pub(crate) fn get_longest_duration(&self, window: Range<f64>) -> f64 {
        self.iter_within(window)
            .map(|part| part.end - part.start)
            .fold(0.0, f64::max)
    }

    /// Removes the first `delay_s` of each interval.
    pub(crate) fn delay_starts(&self, delay_s: f64) -> Self {
        self.iter()
            .map(|interval| interval.start + delay_s..interval.end)
            .collect()
    }

    pub(crate) fn intersect(&self, other: &Self) -> Self {
        self.iter()
            .flat_map(|interval| other.iter_within(interval))
            .collect()
    }

    pub(crate) fn complement(&self) -> Self {
        let starts = [f64::NEG_INFINITY]
            .into_iter()
            .chain(self.iter().map(|interval| interval.end));
        let ends = self
            .iter()
            .map(|interval| interval.start)
            .chain([f64::INFINITY]);
        starts.zip(ends).map(|(start, end)| start..end).collect()
    }

    pub(crate) fn subtract(&self, other: &Self) -> Self {
        self.intersect(&other.complement())
    }
}

impl FromIterator<Range<f64>> for IntervalSet {
    /// Builds the union of the intervals.
    fn from_iter<I: IntoIterator<Item = Range<f64>>>(intervals: I) -> Self {
        let mut sorted: Vec<_> = intervals
            .into_iter()
            .filter(|interval| !interval.is_empty())
            .collect();
        sorted.sort_by(|left, right| left.start.total_cmp(&right.start));
        sorted.dedup_by(|next, kept| {
            let is_merged = next.start <= kept.end;
            if is_merged {
                kept.end = kept.end.max(next.end);
            }
            is_merged
        });
        Self(sorted)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn operations_agree_with_pointwise_evaluation() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut draw_intervals = || -> Vec<Range<f64>> {
            let mut draw_time = || f64::from(random.random_range(0..20));
            (0..5).map(|_| draw_time()..draw_time()).collect()
        };
        for _ in 0..500 {
            let (left, right) = (draw_intervals(), draw_intervals());
            let left_set = IntervalSet::from_iter(left.clone());
            let right_set = IntervalSet::from_iter(right.clone());
            for time_s in (-1..21).map(f64::from) {
                let is_in_left = left.iter().any(|interval| interval.contains(&time_s));
                let is_in_right = right.iter().any(|interval| interval.contains(&time_s));
                assert_eq!(left_set.contains(time_s), is_in_left);
                assert_eq!(
                    left_set.intersect(&right_set).contains(time_s),
                    is_in_left && is_in_right
                );
                assert_eq!(
                    left_set.subtract(&right_set).contains(time_s),
                    is_in_left && !is_in_right
                );
            }
        }
    }
}
