//! Narrows a widened rule, so that it loses legitimate samples and keeps the flood's.
//!
//! Each step must generalize. Cutting out one sample's ephemeral port would satisfy the next count
//! on the same baseline, and protect no other packet.

use std::cmp::Reverse;

use flooddrop_core::{Field, PacketHeader, TcpFlagsMatch};
use itertools::Itertools;

use crate::exclusion::FloodConstants;
use crate::region::{Dimension, MAX_RANGE_COUNT, Region};
use crate::value_set::ValueSet;

/// Values form two clusters if they are this many mean gaps apart. In 64 uniform values, a gap is
/// that large once in 50 samples.
const CLUSTER_GAP_FACTOR: u128 = 8;
/// Fewer legitimate samples do not show the range of their lengths or source ports.
const MIN_RANGE_SAMPLE_COUNT: usize = 8;
/// A length or a source port that this many legitimate samples share will occur again.
const MIN_REPETITION_COUNT: usize = 4;
/// A source port below this belongs to a service, so its next packet has it too.
const MIN_EPHEMERAL_PORT: u128 = 1024;

/// Returns a few ranges that probably have the next value from the distribution of `headers`.
fn estimate_support(
    dimension: Dimension,
    headers: &[&PacketHeader],
    max_range_count: usize,
) -> ValueSet {
    let values = headers
        .iter()
        .filter_map(|header| dimension.get_value(header));
    let values = values.sorted_unstable().collect_vec();
    let Some((first, last)) = values.first().zip(values.last()) else {
        return ValueSet::default();
    };
    let min_gap = ((last - first) / values.len() as u128).saturating_mul(CLUSTER_GAP_FACTOR);
    let get_gap = |index: &usize| values[*index] - values[index - 1];
    let is_repeated = |index: usize| {
        let neighbors = [index.wrapping_sub(1), index + 1];
        (neighbors.into_iter()).any(|other| values.get(other) == Some(&values[index]))
    };
    let splits = (1..values.len())
        .filter(|index| {
            get_gap(index) > min_gap
                || get_gap(index) > 0 && is_repeated(index - 1) && is_repeated(*index)
        })
        .k_smallest_by_key(max_range_count - 1, |index| Reverse(get_gap(index)));
    let bounds = splits.chain([0, values.len()]).sorted_unstable();
    let build_range = |(start, end): (usize, usize)| {
        let (first, last) = (values[start], values[end - 1]);
        if dimension.is_address() {
            // One prefix takes one route.
            let host_mask = u128::MAX.unbounded_shr((first ^ last).leading_zeros());
            return first & !host_mask..=last | host_mask;
        }
        let margin = (last - first) / (end - start) as u128;
        first.saturating_sub(margin)..=last + margin
    };
    bounds.tuple_windows().map(build_range).collect()
}

/// Returns the values of `legitimate` that the next packets of the same services have too.
fn find_service_values(dimension: Dimension, legitimate: &[&PacketHeader]) -> ValueSet {
    let values = (legitimate.iter()).filter_map(|header| dimension.get_value(header));
    let is_service = |(count, value): &(usize, u128)| match dimension {
        Dimension::Source => false,
        Dimension::Field(Field::SrcPort) if *value < MIN_EPHEMERAL_PORT => true,
        Dimension::Field(Field::SrcPort | Field::Length) => *count >= MIN_REPETITION_COUNT,
        _ => true,
    };
    let runs = values.sorted_unstable().dedup_with_count();
    ValueSet::from_values(runs.filter(is_service).map(|(_, value)| value))
}

/// Returns the regions that differ from `region` in one condition, and whether that condition was
/// estimated from a range of samples.
fn list_steps(
    region: &Region,
    flood: &[&PacketHeader],
    legitimate: &[&PacketHeader],
) -> Vec<(Region, bool)> {
    let mut steps = Vec::new();
    let mut add_step = |is_estimated, change: &dyn Fn(&mut Region)| {
        let mut step = region.clone();
        change(&mut step);
        steps.push((step, is_estimated));
    };
    for dimension in Dimension::iter_all() {
        let values = estimate_support(dimension, flood, MAX_RANGE_COUNT);
        add_step(true, &|step| step.restrict_values(dimension, &values));
    }
    if let Some(flags) = FloodConstants::from_headers(flood).tcp_flags {
        add_step(false, &|step| {
            step.restrict_tcp_flags(TcpFlagsMatch::exact(flags));
        });
    }
    for dimension in Dimension::iter_all() {
        add_step(false, &|step| {
            step.remove_values(dimension, &find_service_values(dimension, legitimate));
        });
        // Several ranges around a few legitimate samples would fit only those samples.
        if dimension != Dimension::Source && legitimate.len() >= MIN_RANGE_SAMPLE_COUNT {
            let values = estimate_support(dimension, legitimate, 1);
            add_step(true, &|step| step.remove_values(dimension, &values));
        }
    }
    steps
}

pub(crate) fn select_headers<'a>(
    region: &Region,
    headers: &'a [PacketHeader],
) -> Vec<&'a PacketHeader> {
    let headers = headers.iter();
    headers.filter(|header| region.matches(header)).collect()
}

fn sum_bytes<'a>(headers: impl IntoIterator<Item = &'a PacketHeader>) -> f64 {
    let headers = headers.into_iter();
    headers.map(|header| f64::from(header.length)).sum()
}

/// Returns a part of `region` that has fewer of `legitimate`, and at least `min_flood_share` of the
/// bytes of `flood`. Each step is the one that removes the most legitimate samples per lost byte.
pub(crate) fn narrow_region(
    region: &Region,
    flood: &[PacketHeader],
    legitimate: &[PacketHeader],
    min_flood_share: f64,
) -> Option<Region> {
    /// The loss below which a step counts as free: one header of a full sample.
    const NEGLIGIBLE_LOSS: f64 = 1.0 / 64.0;
    let get_flood_share =
        |region: &Region| sum_bytes(select_headers(region, flood)) / sum_bytes(flood);
    let find_step = |region: &Region| {
        let (remaining, flood_share) =
            (select_headers(region, legitimate), get_flood_share(region));
        let kept_flood = select_headers(region, flood);
        let score_step = |(step, is_estimated): (Region, bool)| {
            let removed_count = remaining.len() - select_headers(&step, legitimate).len();
            let step_share = get_flood_share(&step);
            // The range of N values misses the next one with a probability of 2 in N + 1.
            let chance_share = 1.0 - step_share / flood_share + 2.0 / (kept_flood.len() + 1) as f64;
            let is_selective = !is_estimated
                || removed_count as f64 >= 2.0 * chance_share * remaining.len() as f64;
            let score = removed_count as f64 / (flood_share - step_share + NEGLIGIBLE_LOSS);
            (removed_count > 0 && is_selective && step_share >= min_flood_share)
                .then_some((step, score))
        };
        let steps = list_steps(region, &kept_flood, &remaining);
        // Of equal steps, the first wins: the flood's own values also exclude unsampled services.
        let scored = steps.into_iter().filter_map(score_step);
        let best = scored.min_by(|(_, left), (_, right)| right.total_cmp(left));
        best.map(|(step, _)| step)
    };
    std::iter::successors(find_step(region), find_step).last()
}
