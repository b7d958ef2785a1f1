//! Groups headers by their service: a protocol, a connection state, and a port or an ICMP type.

use flooddrop_core::{Connection, Field, Fragment, Match, PacketHeader, ValueRange, protocol};
use itertools::Itertools;

use super::port_ranges::extract_port_runs;
use super::{Baseline, Vector};
use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::protocols::{FIRST_UNPRIVILEGED_PORT, has_flood_evidence, is_reflected, is_reply};
use crate::statistics::{Headers, count_values, thin_evenly};

/// Returns the protocol if it has fields of its own, and whether the packet is a later fragment.
#[inline]
pub(super) fn get_protocol_class(header: &PacketHeader) -> (Option<u8>, bool) {
    let has_fields = matches!(
        header.protocol,
        protocol::TCP | protocol::UDP | protocol::ICMP | protocol::ICMPV6
    );
    (
        has_fields.then_some(header.protocol),
        header.fragment() == Fragment::Later,
    )
}

/// Returns the match of all packets with the protocol class of `header`.
pub(crate) fn build_class_match(header: &PacketHeader) -> Match {
    let (protocol, is_later_fragment) = get_protocol_class(header);
    let mut class = Match::default();
    class.set_range(
        Field::Protocol,
        protocol.map(|number| ValueRange::exact(number.into())),
    );
    class.set_range(
        Field::Fragment,
        is_later_fragment.then_some(ValueRange::exact(Fragment::Later as u32)),
    );
    class
}

/// Returns a key that differs between packets that never share a vector.
#[inline]
pub(crate) fn get_class(header: &PacketHeader) -> u16 {
    let (protocol, is_later_fragment) = get_protocol_class(header);
    u16::from(protocol.unwrap_or(0)) << 3
        | u16::from(is_later_fragment) << 2
        | u16::from(header.connection() == Connection::Established) << 1
        | header.family() as u16
}

/// Divides `headers` by service and victim, which is the quick first step of [`find_vectors`]. With
/// `joins_small_groups`, the floods that have too few headers each become one vector.
pub(crate) fn group_services<'a>(
    headers: &Headers<'a>,
    baseline: &Baseline,
    joins_small_groups: bool,
) -> Vec<Vector<'a>> {
    let sorted = (headers.iter().copied())
        .sorted_by_key(|header| get_class(header))
        .collect_vec();
    let group_class = |class: &Headers<'a>| {
        let mut rest = class.to_vec();
        let mut services = extract_port_runs(&mut rest, baseline);
        if !rest.is_empty() {
            services.extend(split_services(&rest));
        }
        let mut groups = (services.into_iter())
            .flat_map(Vector::split_victims)
            .flat_map(Vector::split_unrelated_services)
            .filter(Vector::is_large_enough)
            .collect_vec();
        if joins_small_groups {
            groups.extend(join_small_groups(class, &groups));
        }
        groups
    };
    sorted
        .chunk_by(|left, right| get_class(left) == get_class(right))
        .flat_map(group_class)
        .flat_map(|group| {
            if baseline.is_starting_up {
                vec![group]
            } else {
                group.split_destinations(baseline)
            }
        })
        .collect()
}

/// Returns the services of the headers of `class` that are in none of `groups`. Those without a popular
/// port must each be evidence, because the small services of many addresses would look like a flood.
fn join_small_groups<'a>(class: &Headers<'a>, groups: &[Vector<'a>]) -> Vec<Vector<'a>> {
    let grouped = groups.iter().flat_map(|group| &group.headers);
    let grouped = grouped.sorted_unstable().collect_vec();
    let mut rest = class.to_vec();
    rest.retain(|header| grouped.binary_search(&header).is_err());
    if rest.is_empty() {
        return Vec::new();
    }
    let mut joined = split_services(&rest);
    for vector in &mut joined {
        if vector.is_large_enough() && vector.is_remainder() {
            vector.headers.retain(|header| has_flood_evidence(header));
        }
    }
    joined.retain(Vector::is_large_enough);
    joined
}

/// Divides headers of one class by their popular ports, ICMP types or protocols. The last vector has the rest.
pub(crate) fn split_services<'a>(headers: &Headers<'a>) -> Vec<Vector<'a>> {
    type Filter = fn(&PacketHeader) -> bool;
    let mut rest = Vector {
        service: build_class_match(headers[0]),
        headers: headers.to_vec(),
    };
    let keys: &[(Field, Filter)] = match get_protocol_class(headers[0]).0 {
        None => &[(Field::Protocol, |_| true)],
        Some(protocol::ICMP | protocol::ICMPV6) => &[(Field::IcmpType, |_| true)],
        Some(_) => &[
            (Field::SrcPort, |header| {
                is_reply(header)
                    || (header.protocol == protocol::UDP
                        && header.dst_port < FIRST_UNPRIVILEGED_PORT
                        && header.src_port >= FIRST_UNPRIVILEGED_PORT)
            }),
            (Field::DstPort, |_| true),
            (Field::SrcPort, |_| true),
        ],
    };
    let mut vectors = Vec::new();
    for &(field, filter) in keys {
        while let Some(value) = find_popular_value(&rest.headers, field, filter) {
            let mut service = rest.service.clone();
            service.set_range(field, Some(ValueRange::exact(value)));
            let headers = rest
                .headers
                .extract_if(.., |header| header.get_value(field) == Some(value))
                .collect();
            vectors.push(Vector { service, headers });
        }
    }
    vectors.push(rest);
    vectors
}

/// Returns those of `headers` that have no port that repeats in `services`.
pub(crate) fn remove_popular_ports<'a>(
    headers: &Headers<'a>,
    services: &Headers,
) -> Vec<&'a PacketHeader> {
    let list_ports = |header: &PacketHeader| {
        [(false, header.src_port), (true, header.dst_port)].map(|port| (header.protocol, port))
    };
    let ports = thin_evenly(services, 2048).into_iter().flat_map(list_ports);
    let mut popular = count_values(ports);
    popular.retain(|(count, _)| *count > PARAMETERS.vectors.max_rare_port_count);
    let is_rare = |port| {
        popular
            .binary_search_by_key(&port, |entry| entry.1)
            .is_err()
    };
    let headers = headers.iter().copied();
    headers
        .filter(|header| list_ports(header).into_iter().all(is_rare))
        .collect()
}

/// Returns the most frequent value of `field` among the headers that pass `filter`, if it stands out.
pub(super) fn find_popular_value(
    headers: &Headers,
    field: Field,
    filter: fn(&PacketHeader) -> bool,
) -> Option<u32> {
    let counts = count_values(
        headers
            .iter()
            .filter(|header| filter(header))
            .filter_map(|header| header.get_value(field)),
    );
    let &(count, value) = counts.iter().max()?;
    let median_count = counts
        .iter()
        .map(|(count, _)| *count)
        .sorted_unstable()
        .nth(counts.len() / 2)?;
    let has_value = |header: &&&PacketHeader| header.get_value(field) == Some(value);
    let has_many_sources = count_values(
        headers
            .iter()
            .filter(has_value)
            .map(|header| header.src_addr),
    )
    .len()
        >= PARAMETERS.min_host_count;
    let is_listed = field == Field::SrcPort
        && headers
            .iter()
            .filter(has_value)
            .all(|header| is_reflected(header));
    // The port of one client is no service.
    let is_client_port = field == Field::SrcPort
        && !has_many_sources
        && headers
            .iter()
            .filter(has_value)
            .all(|header| !is_reply(header) && header.dst_port < FIRST_UNPRIVILEGED_PORT);
    let stands_out = (count * PARAMETERS.vectors.popular_port_divisor >= headers.len()
        && !is_client_port)
        || (has_many_sources
            && (is_listed
                || count
                    >= PARAMETERS.vectors.popular_ratio * median_count
                        + PARAMETERS.vectors.popular_tolerance_count));
    // The ports of a sweep are each popular for a moment.
    let neighbors = headers
        .iter()
        .copied()
        .filter(|header| {
            header
                .get_value(field)
                .is_some_and(|other| other.abs_diff(value) < PARAMETERS.vectors.sweep_distance)
        })
        .collect_vec();
    let is_swept = count_values(neighbors.iter().map(|header| header.get_value(field))).len()
        >= PARAMETERS.min_swept_port_count
        && Dimension::Field(field).is_drifting(&neighbors);
    (count >= PARAMETERS.vectors.min_popular_count && stands_out && !is_swept).then_some(value)
}
