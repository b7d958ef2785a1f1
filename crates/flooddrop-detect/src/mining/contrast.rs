//! Finds the interval of one field in which two sets of headers differ most.

use flooddrop_core::PacketHeader;

use super::BaselineSample;
use super::sources::has_few_clients;
use crate::region::{Dimension, MaskField, RangeField};

const MAX_HEADER_COUNT: usize = 256;
const MAX_BASELINE_COUNT: usize = 768;
/// This many of the miner's own samples show a distribution without counterexamples.
const MIN_LOCAL_COUNT: usize = 48;
/// The log-likelihood ratio, in nats, below which a difference is taken for chance.
const MIN_LOG_LIKELIHOOD_RATIO: f64 = 12.0;
/// The relative weights of a current and a baseline header that are tried. The interval with the
/// highest likelihood ratio has the highest sum for some such weights.
const WEIGHTS: [(f64, f64); 6] = [
    (1.0, -1.0),
    (1.0, -5.0),
    (1.0, -40.0),
    (-1.0, 1.0),
    (-5.0, 1.0),
    (-40.0, 1.0),
];

/// An interval whose share of the current headers differs from its share of the baseline.
#[derive(Clone, Copy, Debug)]
pub(super) struct Contrast {
    pub(super) dimension: Dimension,
    pub(super) min: u128,
    pub(super) max: u128,
    log_likelihood_ratio: f64,
}

impl Contrast {
    /// Returns 0 for a header below the interval, 1 for one in it, and 2 for one above it.
    #[inline]
    pub(super) fn get_side(&self, header: &PacketHeader) -> usize {
        let key = self.dimension.get_key(header);
        usize::from(key >= self.min) + usize::from(key > self.max)
    }
}

/// Which intervals are of interest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ContrastGoal {
    /// Any difference in a field other than the addresses.
    ShapeDifference,
    /// The same without the TTL, which depends on where the clients are.
    PacketDifference,
    /// Any difference in the destination.
    DestinationDifference,
    /// An interval of any field with much of the baseline and few current headers.
    BaselineConcentration,
}

/// The numbers of current and of baseline headers that have one value.
#[derive(Clone, Copy)]
struct ValueCount {
    key: u128,
    counts: [u16; 2],
}

/// Returns the most significant contrast between `headers` and `baseline`, if one is significant.
pub(super) fn find_contrast(
    headers: &[&PacketHeader],
    baseline: &[BaselineSample],
    goal: ContrastGoal,
) -> Option<Contrast> {
    if headers.is_empty() || baseline.is_empty() {
        return None;
    }
    let current = headers
        .iter()
        .step_by(headers.len().div_ceil(MAX_HEADER_COUNT));
    let mut legitimate: Vec<_> = baseline
        .iter()
        .step_by(baseline.len().div_ceil(MAX_BASELINE_COUNT))
        .collect();
    // Counterexamples come from the regions of earlier candidates, so they distort a distribution.
    let is_local = |sample: &&BaselineSample| sample.remote_weight.is_none();
    if goal != ContrastGoal::BaselineConcentration
        && legitimate.iter().copied().filter(is_local).count() >= MIN_LOCAL_COUNT
    {
        legitimate.retain(is_local);
    }
    let totals = [current.len() as f64, legitimate.len() as f64];
    let labeled: Vec<_> = current
        .map(|header| (**header, [1, 0]))
        .chain(legitimate.iter().map(|sample| (*sample.header, [0, 1])))
        .collect();
    let is_shape = !matches!(goal, ContrastGoal::BaselineConcentration);
    let mut best: Option<Contrast> = None;
    let mut values = Vec::with_capacity(labeled.len());
    let is_compared = |dimension: &Dimension| match (goal, dimension) {
        (ContrastGoal::DestinationDifference, _) => *dimension == Dimension::DESTINATION,
        (ContrastGoal::PacketDifference, Dimension::Range(RangeField::Ttl)) => false,
        (_, Dimension::Mask(MaskField::Destination)) => !is_shape,
        // Any few clients can be separated from any others by address, so that is no exclusion.
        (_, Dimension::Mask(MaskField::Source)) => !is_shape && !has_few_clients(headers),
        _ => true,
    };
    for dimension in Dimension::iter_all().filter(is_compared) {
        values.clear();
        values.extend(labeled.iter().map(|(header, counts)| ValueCount {
            key: dimension.get_key(header),
            counts: *counts,
        }));
        values.sort_unstable_by_key(|value| value.key);
        values.dedup_by(|next, kept| {
            if next.key == kept.key {
                kept.counts = [0, 1].map(|set| kept.counts[set] + next.counts[set]);
            }
            next.key == kept.key
        });
        for (current_weight, baseline_weight) in WEIGHTS
            .into_iter()
            .filter(|(weight, _)| is_shape || *weight < 0.0)
        {
            let interval = find_heaviest_interval(
                &values,
                [current_weight / totals[0], baseline_weight / totals[1]],
            );
            let (Some(first), Some(last)) = (interval.first(), interval.last()) else {
                continue;
            };
            let inside = [0, 1].map(|set| {
                interval
                    .iter()
                    .map(|value| f64::from(value.counts[set]))
                    .sum()
            });
            let log_likelihood_ratio = compute_entropy(totals)
                - compute_entropy(inside)
                - compute_entropy([totals[0] - inside[0], totals[1] - inside[1]]);
            if log_likelihood_ratio
                > best.map_or(MIN_LOG_LIKELIHOOD_RATIO, |best| best.log_likelihood_ratio)
            {
                best = Some(Contrast {
                    dimension,
                    min: first.key,
                    max: last.key,
                    log_likelihood_ratio,
                });
            }
        }
    }
    best
}

/// Returns the contiguous `values` with the highest weighted sum, by Kadane's algorithm.
fn find_heaviest_interval(values: &[ValueCount], weights: [f64; 2]) -> &[ValueCount] {
    let (mut best_sum, mut best_range) = (0.0, 0..0);
    let (mut sum, mut start) = (0.0, 0);
    for (index, value) in values.iter().enumerate() {
        sum += weights[0] * f64::from(value.counts[0]) + weights[1] * f64::from(value.counts[1]);
        if sum <= 0.0 {
            (sum, start) = (0.0, index + 1);
        } else if sum > best_sum {
            (best_sum, best_range) = (sum, start..index + 1);
        }
    }
    &values[best_range]
}

/// Returns the total information, in nats, in the labels of two sets of these sizes.
pub(super) fn compute_entropy(counts: [f64; 2]) -> f64 {
    let total = counts[0] + counts[1];
    counts
        .into_iter()
        .filter(|count| *count > 0.0)
        .map(|count| count * (total / count).ln())
        .sum()
}
