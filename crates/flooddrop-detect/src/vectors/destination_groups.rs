//! Tells one flood over many addresses from unrelated traffic at each of them.
//!
//! A flood's headers do not depend on their destination. Those of different services do.

use flooddrop_core::{Field, PacketHeader, Prefix};
use itertools::Itertools;

use super::{Baseline, Vector};
use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::statistics::{Headers, compute_surprise, get_percent};

const SERVICE_FIELDS: [Field; 4] = [
    Field::DstPort,
    Field::SrcPort,
    Field::Length,
    Field::Protocol,
];

/// Divides `headers` into the largest destination prefixes within which no field depends on the
/// destination. Each group keeps the order of `headers`.
pub(super) fn group_destinations<'a>(headers: &Headers<'a>) -> Vec<Vec<&'a PacketHeader>> {
    // Every field that a sweep changes over time depends on its destination.
    if Dimension::Destination.is_drifting(headers) {
        return vec![headers.to_vec()];
    }
    let (mut groups, mut pending) = (Vec::new(), vec![headers.to_vec()]);
    while let Some(group) = pending.pop() {
        let differing_bits = (group.iter()).fold(0, |bits, header| {
            bits | (header.dst_addr ^ group[0].dst_addr)
        });
        if differing_bits != 0 && depends_on_destination(&group) {
            let (lower, upper) = (group.into_iter())
                .partition(|header| header.dst_addr >> differing_bits.ilog2() & 1 == 0);
            pending.extend([upper, lower]);
        } else {
            groups.push(group);
        }
    }
    groups
}

/// Returns whether the packets of `vector` to `prefix` are a flow of their own: they were there seconds
/// ago, or have other lengths than those to its other destinations.
pub(super) fn is_unrelated_destination(
    vector: &Vector,
    prefix: Prefix,
    baseline: &Baseline,
) -> bool {
    let is_inside = |header: &PacketHeader| prefix.contains(header.family(), header.dst_addr);
    let (own, others): (Vec<_>, Vec<_>) =
        (vector.headers.iter().copied()).partition(|header| is_inside(header));
    let [smaller, larger] = if own.len() < others.len() {
        [own, others]
    } else {
        [others, own]
    };
    let length = Dimension::Field(Field::Length);
    let bounds = length.iter_values(&larger).minmax().into_option();
    let is_outside =
        |header: &PacketHeader| bounds.is_some_and(|bounds| !length.is_within(header, bounds));
    get_percent(&smaller, is_outside) > PARAMETERS.majority_percent
        || baseline.steady_destinations.contains(&prefix)
        || (baseline.recent_headers.iter())
            .any(|header| is_inside(header) && vector.shares_service(header))
}

/// Returns whether many of `sorted`, which is ordered by destination, have almost the destination port
/// of a neighbor. A few dozen headers show this, whereas their ranks need hundreds.
fn has_clustered_ports(sorted: &Headers) -> bool {
    let is_near = |left: u16, right: u16| {
        left.abs_diff(right) <= PARAMETERS.vectors.max_service_port_distance
    };
    // A bot may keep one destination and port, but shares them with no other.
    let shares_service = |left: &PacketHeader, right: &PacketHeader| {
        is_near(left.dst_port, right.dst_port) && left.src_addr != right.src_addr
    };
    let neighborhoods = sorted.windows(PARAMETERS.vectors.neighbor_count + 1);
    let total = neighborhoods.len();
    let count = neighborhoods
        .filter(|headers| {
            headers[1..]
                .iter()
                .any(|other| shares_service(other, headers[0]))
        })
        .count();
    let ascending = (sorted.iter().map(|header| header.dst_port))
        .sorted_unstable()
        .collect_vec();
    let pair_count: usize = (ascending.iter().enumerate())
        .map(|(index, port)| ascending[index + 1..].partition_point(|next| is_near(*next, *port)))
        .sum();
    let expected_share =
        (2 * PARAMETERS.vectors.neighbor_count * pair_count) as f64 / ascending.len().pow(2) as f64;
    count as f64 > total as f64 * (expected_share + PARAMETERS.min_service_correlation)
        && compute_surprise(count, total, expected_share) > PARAMETERS.min_contrast_nats / 2.0
}

/// Returns whether headers with adjacent destinations have similar values in some field.
fn depends_on_destination(headers: &Headers) -> bool {
    // Reversed indexes keep the headers of one address from being ordered by time.
    let sorted = (headers.iter().enumerate())
        .sorted_unstable_by_key(|(index, header)| (header.dst_addr, index.reverse_bits()))
        .map(|(_, header)| *header)
        .collect_vec();
    if has_clustered_ports(&sorted) {
        return true;
    }
    let min_correlation = (PARAMETERS.service_correlation_deviations
        / (headers.len() as f64).sqrt())
    .max(PARAMETERS.min_service_correlation);
    SERVICE_FIELDS.map(Dimension::Field).iter().any(|field| {
        let values = field.sort_values(headers);
        let get_centered_rank = |value| {
            let start = values.partition_point(|other| *other < value);
            let end = values.partition_point(|other| *other <= value);
            (start + end) as f64 - values.len() as f64
        };
        let ranks = (field.iter_values(&sorted).map(get_centered_rank)).collect_vec();
        let covariance: f64 = ranks.windows(2).map(|pair| pair[0] * pair[1]).sum();
        covariance > min_correlation * ranks.iter().map(|rank| rank * rank).sum::<f64>()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{borrow_headers, draw_headers};

    #[test]
    fn prefixes_are_separated_only_if_their_headers_differ() {
        for (ports, expected) in [("0-65535", &[400][..]), ("10000-20000", &[200, 200])] {
            let [first, second] =
                [("10.0.0.0/24", "0-65535"), ("10.0.9.0/24", ports)].map(|(prefix, ports)| {
                    let fields =
                        format!("protocol = 'udp'; dst_addr = '{prefix}'; dst_port = '{ports}'");
                    draw_headers(200, &fields)
                });
            let headers = itertools::interleave(first, second).collect_vec();
            let groups = group_destinations(&borrow_headers(&headers));
            assert_eq!(groups.iter().map(Vec::len).collect_vec(), expected);
        }
    }
}
