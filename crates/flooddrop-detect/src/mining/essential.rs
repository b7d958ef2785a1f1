//! Cuts out of a match the traffic that a victim needs, but that is too rare to be sampled there.

use flooddrop_core::{
    Connection, Family, Field, Match, PacketHeader, ValueRange, protocol, tcp_flags,
};
use itertools::Itertools;

use super::exclusion::FloodDistribution;
use super::fitting::Fitter;
use crate::client_syns::is_syn;
use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::protocols::{
    CLIENT_SYN_LENGTHS, CLIENT_SYN_WINDOWS, ESSENTIAL_ICMP, FIRST_UNPRIVILEGED_PORT, PacketKind,
    get_transport_length, is_client_syn,
};
use crate::randomness::{has_random_payloads, has_random_windows};
use crate::statistics::{Bounds, Headers, count_headers, count_values, find_mode, get_percent};

/// The ports below this hold 0.8% of a flood on random ports, so cuts among them add few rules.
const FIRST_UNRESERVED_PORT: u16 = 512;

/// FTP, SSH, SMTP, DNS, HTTP, POP3 and IMAP; HTTPS and SMTPS; mail submission; IMAPS and POP3S.
const COMMON_TCP_PORTS: [Bounds; 4] = [(0, 143), (443, 465), (587, 587), (993, 995)];

const fn get_icmp_protocol(family: Family) -> u8 {
    match family {
        Family::V4 => protocol::ICMP,
        Family::V6 => protocol::ICMPV6,
    }
}

/// Adds large ICMP messages of no essential type to the `shapes` of a flood of random protocols,
/// unless the victim receives some. TCP, UDP and all of ICMP would together let 1.2% of it pass.
pub(super) fn add_large_icmp(
    mut shapes: Vec<Match>,
    flood: &Headers,
    at_victim: &Headers,
) -> Vec<Match> {
    let family = flood[0].family();
    let number = get_icmp_protocol(family);
    let protocols = count_values(flood.iter().map(|header| header.protocol));
    let Some(mut icmp) = shapes
        .first()
        .cloned()
        .filter(|_| protocols.len() >= PARAMETERS.mining.min_random_protocol_count)
    else {
        return shapes;
    };
    let distribution = FloodDistribution::from_field(Field::Protocol, flood);
    if distribution.estimate_share((number.into(), number.into()))
        <= PARAMETERS.mining.negligible_share
    {
        return shapes;
    }
    icmp.set_range(Field::Protocol, Some(ValueRange::exact(number.into())));
    let lengths = (PARAMETERS.mining.min_large_icmp_length, u128::MAX);
    let mut parts =
        Vec::from_iter(Dimension::Field(Field::Length).restrict_match(&icmp, family, lengths));
    for (_, types, _) in ESSENTIAL_ICMP.iter().filter(|entry| entry.0 == number) {
        let bounds = ((*types.start()).into(), (*types.end()).into());
        let subtract =
            |part| Dimension::Field(Field::IcmpType).subtract_bounds(part, family, bounds);
        parts = parts.iter().flat_map(subtract).collect();
    }
    parts.retain(|part| !at_victim.iter().any(|header| part.may_match(header)));
    shapes.extend(parts);
    shapes
}

/// Removes the windows of common stacks from the `shapes` of a flood of SYNs with random windows. At a
/// site with too few SYNs to show its clients' windows, the flood would otherwise only be challenged.
pub(super) fn exclude_client_windows(shapes: Vec<Match>, flood: &Headers) -> Vec<Match> {
    let matches = |header: &PacketHeader| shapes.iter().any(|shape| shape.may_match(header));
    let matches_client = |header: &PacketHeader| {
        CLIENT_SYN_WINDOWS.into_iter().any(|tcp_window| {
            let similar = PacketHeader {
                tcp_window,
                ..*header
            };
            PacketKind::from_header(header) == PacketKind::Syn
                && is_client_syn(&similar)
                && matches(&similar)
        })
    };
    if get_percent(flood, matches_client) <= PARAMETERS.mining.min_copy_percent
        || !has_random_windows(flood)
    {
        return shapes;
    }
    let windows = FloodDistribution::from_field(Field::TcpWindow, flood);
    (CLIENT_SYN_WINDOWS.map(u128::from).into_iter()).fold(shapes, |shapes, window| {
        windows.subtract_bounds(&shapes, (window, window))
    })
}

/// Removes the lengths of the clients' SYNs from those `shapes` of a flood with mixed TCP flags that
/// would match such SYNs, if the flood has other lengths. Most victims have no sample of a SYN.
pub(super) fn exclude_client_syn_lengths(shapes: Vec<Match>, flood: &Headers) -> Vec<Match> {
    let has_client_length =
        |header: &PacketHeader| CLIENT_SYN_LENGTHS.contains(&get_transport_length(header));
    if flood[0].protocol != protocol::TCP
        || !flood[0].has_transport()
        || flood.iter().map(|header| header.tcp_flags).all_equal()
        || get_percent(flood, is_syn) >= PARAMETERS.mining.single_kind_percent
        || flood.iter().any(|header| has_client_length(header))
    {
        return shapes;
    }
    let ip_header_length = flood[0].length - get_transport_length(flood[0]);
    let (min_length, max_length) = CLIENT_SYN_LENGTHS.into_inner();
    let [low, high] = [min_length, max_length].map(|length| u128::from(length + ip_header_length));
    let matches_client_syn = |shape: &Match| {
        let has_window = |range: ValueRange| {
            (CLIENT_SYN_WINDOWS.into_iter())
                .any(|window| (range.min..=range.max).contains(&window.into()))
        };
        (shape.tcp_flags).is_none_or(|flags| flags.matches(tcp_flags::SYN))
            && shape.connection != Some(Connection::Closed.into())
            && shape.get_range(Field::TcpWindow).is_none_or(has_window)
    };
    let lengths = FloodDistribution::from_field(Field::Length, flood);
    let split_shape = |shape: Match| {
        if matches_client_syn(&shape) {
            lengths.subtract_bounds(&[shape], (low, high))
        } else {
            vec![shape]
        }
    };
    shapes.into_iter().flat_map(split_shape).collect()
}

/// Removes the ports of common services from the `shapes` of a flood of the clients' own SYNs on random
/// ports. Such a service may be too quiet to be sampled, and none of those clients could connect.
/// If much of the flood goes to reserved ports, the clients' sampled SYNs decide instead.
pub(super) fn exclude_common_tcp_ports(shapes: Vec<Match>, fitter: &Fitter) -> Vec<Match> {
    let flood = fitter.flood;
    let is_copy = |header: &PacketHeader| {
        PacketKind::from_header(header) == PacketKind::Syn && is_client_syn(header)
    };
    let is_costly = get_percent(flood, |header| header.dst_port < FIRST_UNPRIVILEGED_PORT)
        >= PARAMETERS.mining.costly_port_percent;
    if get_percent(flood, is_copy) <= PARAMETERS.mining.min_copy_percent
        || is_costly && !fitter.lacks_client_syns
    {
        return shapes;
    }
    let ports = FloodDistribution::from_field(Field::DstPort, flood);
    (COMMON_TCP_PORTS.into_iter()).fold(shapes, |shapes, bounds| {
        ports.subtract_bounds(&shapes, bounds)
    })
}

/// Removes a rare message type of the victim's service from a `shape` of a flood with random
/// payloads, if it has been longer than the flood. A handshake that probes the path's MTU is sent at
/// several lengths, of which the shorter ones are too rare to be sampled.
///
/// Only other servers may have sampled that type. So if longer packets are rare, the first
/// attempt includes them, and the count returns them as counterexamples.
pub(super) fn exclude_padded_message(mut shape: Match, fitter: &Fitter) -> Vec<Match> {
    let flood = fitter.flood;
    if flood[0].protocol != protocol::UDP || !has_random_payloads(flood) {
        return vec![shape];
    }
    let is_spared = |header: &&PacketHeader| {
        (header.protocol, header.dst_port) == (protocol::UDP, flood[0].dst_port)
            && !shape.may_match(header)
    };
    // Counterexamples would make a rare type look frequent.
    let [service, examples] = [&fitter.uniform, &fitter.at_victim]
        .map(|headers| headers.iter().copied().filter(is_spared).collect_vec());
    let max_length = shape
        .get_range(Field::Length)
        .map_or(u32::MAX, |range| range.max);
    let types = count_values(service.iter().map(|header| header.payload_prefix >> 24));
    let is_rare = |header: &PacketHeader| {
        (types.iter()).all(|(count, value)| {
            *value != header.payload_prefix >> 24
                || count * PARAMETERS.mining.max_message_type_count < service.len()
        })
    };
    let padded =
        (examples.iter()).filter(|header| u32::from(header.length) > max_length && is_rare(header));
    let longer_count = count_headers(&service, |header| u32::from(header.length) > max_length);
    if types.len() > PARAMETERS.mining.max_message_type_count
        || service.len() <= PARAMETERS.mining.max_message_type_count
    {
        return vec![shape];
    }
    if fitter.is_first_attempt
        && longer_count > 0
        && (longer_count + 1) * (PARAMETERS.mining.max_message_type_count as u64)
            < service.len() as u64
        && let Some(range) = (shape.get_range(Field::Length)).filter(|range| !range.is_exact())
    {
        let max = Field::Length.max_value();
        shape.set_range(Field::Length, Some(ValueRange::new(range.min, max)));
        return vec![shape];
    }
    match find_mode(padded.map(|header| u128::from(header.payload_prefix))) {
        Some((_, payload)) => Dimension::Field(Field::PayloadPrefix).subtract_bounds(
            &shape,
            flood[0].family(),
            (payload, payload),
        ),
        None => vec![shape],
    }
}

/// Removes the site's main service ports from the `shapes` of a flood on random ports, if they would
/// match a sample of `site` there. The victim may have such a service with too few packets to show it.
pub(super) fn exclude_service_ports(
    shapes: Vec<Match>,
    flood: &Headers,
    site: &Headers,
) -> Vec<Match> {
    let mut requests = site.to_vec();
    requests.retain(|header| {
        header.protocol == flood[0].protocol
            && (1..FIRST_UNRESERVED_PORT).contains(&header.dst_port)
    });
    let mut ports = count_values(requests.iter().map(|header| header.dst_port));
    ports.retain(|(count, _)| {
        *count
            >= PARAMETERS
                .mining
                .main_port_count
                .max(requests.len() / PARAMETERS.mining.main_port_divisor)
    });
    let would_match = |header: &&PacketHeader| {
        // Any length or TTL may be that of a rare packet, such as the first of a connection.
        let PacketHeader {
            dst_addr,
            length,
            ttl,
            ..
        } = *flood[0];
        let redirected = PacketHeader {
            dst_addr,
            length,
            ttl,
            ..**header
        };
        ports.iter().any(|(_, port)| *port == header.dst_port)
            && shapes.iter().any(|shape| shape.may_match(&redirected))
    };
    if !requests.iter().any(would_match) {
        return shapes;
    }
    let distribution = FloodDistribution::from_field(Field::DstPort, flood);
    (ports
        .into_iter()
        .map(|(_, port)| (port.into(), port.into())))
    .filter(|bounds| distribution.estimate_share(*bounds) <= PARAMETERS.mining.negligible_share)
    .fold(shapes, |shapes, bounds| {
        distribution.subtract_bounds(&shapes, bounds)
    })
}

/// Removes path MTU and neighbor discovery from `shapes`, unless they are the flood. A flood of
/// several protocols loses those with fields of their own, which mining has not compared it with.
pub(super) fn exclude_essential_traffic(mut shapes: Vec<Match>, flood: &Headers) -> Vec<Match> {
    let (family, number) = (flood[0].family(), flood[0].protocol);
    let known = [protocol::TCP, protocol::UDP, get_icmp_protocol(family)];
    if !known.contains(&number) {
        let protocols = FloodDistribution::from_field(Field::Protocol, flood);
        for number in known.map(u128::from) {
            shapes = protocols.subtract_bounds(&shapes, (number, number));
        }
    }
    // A later fragment has no type, and no essential message is large enough to have one.
    let messages = ESSENTIAL_ICMP.iter().filter(|_| flood[0].has_transport());
    for (_, essential_types, code) in messages.filter(|entry| entry.0 == number) {
        let fields = [Field::IcmpType, Field::IcmpCode];
        let [types, codes] = fields.map(|field| FloodDistribution::from_field(field, flood));
        let [type_dimension, code_dimension] = fields.map(Dimension::Field);
        let (first_type, last_type) = essential_types.clone().into_inner();
        let type_bounds = (first_type.into(), last_type.into());
        let code_bounds = ((*code).into(), (*code).into());
        let is_essential = |header: &PacketHeader| {
            type_dimension.is_within(header, type_bounds)
                && code_dimension.is_within(header, code_bounds)
        };
        let restrict_types =
            |shape: &Match| type_dimension.restrict_match(shape, family, type_bounds);
        let same_types = shapes.iter().filter_map(restrict_types).collect_vec();
        let has_code = |shape| {
            code_dimension
                .restrict_match(shape, family, code_bounds)
                .is_some()
        };
        if get_percent(flood, is_essential) >= PARAMETERS.mining.min_copy_percent
            || !same_types.iter().any(has_code)
        {
            continue;
        }
        shapes = if codes.estimate_share(code_bounds) <= PARAMETERS.mining.max_value_share {
            codes.subtract_bounds(&shapes, code_bounds)
        } else {
            let other_codes = codes.subtract_bounds(&same_types, code_bounds);
            [types.subtract_bounds(&shapes, type_bounds), other_codes].concat()
        };
    }
    shapes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{borrow_headers, draw_headers};

    #[test]
    fn mixed_tcp_flags_spare_the_lengths_of_client_syns() {
        for (lengths, shape, expected) in [
            (
                "[40, 333]",
                "tcp_flags=/UEC",
                "length=0-47 tcp_flags=/UEC, length=65-65535 tcp_flags=/UEC",
            ),
            ("[40, 333]", "tcp_flags=A/A", "tcp_flags=A/A"),
            ("[40, 333]", "tcp_window=0-999", "tcp_window=0-999"),
            ("[52, 333]", "tcp_flags=/UEC", "tcp_flags=/UEC"),
        ] {
            let fields =
                format!("protocol = 'tcp'; tcp_flags = ['S', 'A', 'PA']; length = {lengths}");
            let flood = draw_headers(100, &fields);
            let parts =
                exclude_client_syn_lengths(vec![shape.parse().unwrap()], &borrow_headers(&flood));
            assert_eq!(parts.iter().join(", "), expected);
        }
    }

    #[test]
    fn small_sample_of_random_icmp_codes_keeps_the_lowest_codes() {
        let mut flood = draw_headers(30, "protocol = 'icmp'; icmp_type = '0-255'");
        for (header, index) in flood.iter_mut().zip(0..) {
            header.dst_port = 45 + 7 * index;
        }
        let shapes = vec!["protocol=icmp".parse().unwrap()];
        let parts = exclude_essential_traffic(shapes, &borrow_headers(&flood));
        let expected = "protocol=icmp icmp_code=0-3, protocol=icmp icmp_code=5-255";
        assert_eq!(parts.iter().join(", "), expected);
    }

    #[test]
    fn path_mtu_messages_are_excluded_unless_they_are_the_flood() {
        for (fields, shape, expected) in [
            (
                "'icmp'; fragment = 'later'",
                "fragment=later",
                "fragment=later",
            ),
            (
                "'icmp'; icmp_type = 3; icmp_code = [0, 1, 3, 13]",
                "icmp_type=3",
                "icmp_type=3 icmp_code=0-3, icmp_type=3 icmp_code=5-255",
            ),
            (
                "'icmp'; icmp_type = 3; icmp_code = [3, 4]",
                "icmp_type=3",
                "icmp_type=3",
            ),
            (
                "'icmpv6'; dst_addr = '2001:db8::1'; icmp_type = '0-255'; icmp_code = '0-255'",
                "ttl=44-60",
                "ttl=44-60 icmp_code=1-255",
            ),
        ] {
            let flood = draw_headers(100, &format!("protocol = {fields}"));
            let parts =
                exclude_essential_traffic(vec![shape.parse().unwrap()], &borrow_headers(&flood));
            assert_eq!(parts.iter().join(", "), expected);
        }
    }
}
