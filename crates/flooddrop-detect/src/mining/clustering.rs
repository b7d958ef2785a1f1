//! Chooses whether a flood's headers get one rule or are divided, and how.

use flooddrop_core::PacketHeader;

use super::contrast::compute_entropy;
use super::generalization::extrapolate_region;
use super::partition::{Partition, get_extent_bits};
use super::{BaselineSample, MIN_CLUSTER_SIZE, count_distinct};
use crate::region::{Dimension, MaskField, RangeField, Region};

/// A flood with up to this many destinations or service ports gets a rule for each.
const MAX_LISTED_VALUE_COUNT: usize = 8;
/// The saving, in bits, below which a cluster is taken for chance.
const MIN_GAIN_BITS: f64 = 10.0;

/// Returns the partition into vectors, which differ in several fields at once.
pub(super) fn choose_vector_partition<'p, 'a>(
    partitions: &'p [Partition<'a>],
) -> Option<&'p Partition<'a>> {
    let get_total_gain =
        |partition: &Partition| partition.gain_bits + partition.dependent_gain_bits;
    partitions
        .iter()
        .filter(|partition| {
            let smaller_size = partition.cluster.len().min(partition.rest.len()) as f64;
            partition.gain_bits > MIN_GAIN_BITS
                && partition.dependent_gain_bits > 4.0 * (MIN_GAIN_BITS + smaller_size)
                && has_dependent_field(partition)
        })
        .max_by(|left, right| get_total_gain(left).total_cmp(&get_total_gain(right)))
}

/// Returns whether most of the rest lies outside the cluster in a second dimension. One outlier
/// enlarges a hull too, but is no sign of dependence.
fn has_dependent_field(partition: &Partition) -> bool {
    let hull = Region::from_headers(&partition.cluster);
    let (cluster_size, rest_size) = (partition.cluster.len() as f64, partition.rest.len() as f64);
    Dimension::iter_all()
        .filter(|dimension| *dimension != partition.dimension)
        .any(|dimension| {
            let is_inside = |header: &&&PacketHeader| hull.contains_value(dimension, header);
            let inside_count = partition.rest.iter().filter(is_inside).count() as f64;
            let information = compute_entropy([cluster_size, rest_size])
                - compute_entropy([cluster_size, inside_count]);
            inside_count * 2.0 <= rest_size
                && (information > 11.0 || partition.rest.len() < MIN_CLUSTER_SIZE)
        })
}

/// Returns the partition that splits off one of a few destinations, source prefixes or ports, whose
/// common range would include others that the flood does not use.
pub(super) fn choose_listing_partition<'p, 'a>(
    partitions: &'p [Partition<'a>],
) -> Option<&'p Partition<'a>> {
    partitions
        .iter()
        .filter(|partition| {
            let Partition {
                dimension,
                cluster,
                rest,
                gain_bits,
                ..
            } = partition;
            let is_listable = matches!(
                dimension,
                Dimension::Mask(MaskField::Destination)
                    | Dimension::Range(
                        RangeField::DstPort | RangeField::SrcPort | RangeField::Protocol
                    )
            );
            let is_rest_small = rest.len() * 6 < cluster.len()
                || count_distinct(rest, |header| dimension.get_key(header))
                    < MAX_LISTED_VALUE_COUNT.min(rest.len() / 3 + 2);
            // Two prefixes or ranges that are far apart both shrink.
            let is_rest_compact = get_extent_bits(&Region::from_headers(rest), *dimension) + 3.0
                <= get_extent_bits(
                    &Region::from_headers(rest).join(&Region::from_headers(cluster)),
                    *dimension,
                );
            is_listable
                && *gain_bits > MIN_GAIN_BITS + 2.0 * cluster.len() as f64
                && (is_rest_small || is_rest_compact)
        })
        .max_by(|left, right| left.gain_bits.total_cmp(&right.gain_bits))
}

/// Returns the partition whose parts avoid the most of `samples`, if it avoids enough. These are
/// the baseline samples in `hull`, where `is_inside` tells whether a region would match a sample.
pub(super) fn choose_separating_partition<'p, 'a>(
    partitions: &'p [Partition<'a>],
    hull: &Region,
    samples: &[BaselineSample],
    is_inside: impl Fn(&Region, &PacketHeader) -> bool,
) -> Option<&'p Partition<'a>> {
    let subset: Vec<_> = samples
        .iter()
        .step_by(samples.len().div_ceil(512))
        .collect();
    let measure_share = |region: &Region| {
        subset
            .iter()
            .filter(|sample| is_inside(region, sample.header))
            .count() as f64
            / subset.len() as f64
    };
    // The mean, over the headers, of the share of the samples that remain in a header's part.
    let measure_remaining_share = |Partition { cluster, rest, .. }: &Partition| {
        let shares = [cluster, rest]
            .map(|part| part.len() as f64 * measure_share(&Region::from_headers(part)));
        (shares[0] + shares[1]) / (cluster.len() + rest.len()) as f64
    };
    let separates_cluster = |Partition {
                                 dimension, cluster, ..
                             }: &Partition| {
        let cluster_region = match dimension {
            Dimension::Range(_) => extrapolate_region(cluster),
            Dimension::Mask(_) => Region::from_headers(cluster),
        };
        measure_share(&hull.with_condition_of(&cluster_region, *dimension)) <= 0.5
    };
    // Few flag combinations exist, so any of them may be a cluster without saving bits.
    let is_cluster = |partition: &&Partition| {
        partition.gain_bits > MIN_GAIN_BITS
            || partition.dimension == Dimension::Mask(MaskField::Flags)
                && partition.gain_bits > -MIN_GAIN_BITS
                && count_distinct(&partition.rest, |header| header.tcp_flags)
                    < MAX_LISTED_VALUE_COUNT
    };
    partitions
        .iter()
        .filter(is_cluster)
        .map(|partition| (measure_remaining_share(partition), partition))
        .filter(|(share, partition)| *share < 0.6 || separates_cluster(partition))
        .min_by(|(left, _), (right, _)| left.total_cmp(right))
        .map(|(_, partition)| partition)
}
