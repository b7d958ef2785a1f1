//! Checks the FlowSpec encoder against the RFCs' examples and an independent decoder.

mod support;

use bgpkit_parser::models::{
    BitmaskOperator, FlowSpecComponent, FlowSpecNlri, NumericOperator, encode_flowspec_nlri,
    parse_flowspec_nlri,
};
use flooddrop_bgp::{FlowSpecMatch, RouteError};
use flooddrop_core::{Family, Field, Fragment, PacketHeader, TcpFlagsMatch, ValueRange};
use rand::SeedableRng;
use rand::rngs::StdRng;

fn build_match(dst_addr: &str, conditions: &[(Field, &[(u32, u32)])]) -> FlowSpecMatch {
    let mut matcher = FlowSpecMatch::new(dst_addr.parse().unwrap());
    for (field, bounds) in conditions {
        let ranges = bounds.iter().map(|&(min, max)| ValueRange::new(min, max));
        matcher.ranges.insert(*field, ranges.collect());
    }
    matcher
}

/// RFC 8955, section 4.3, and RFC 8956, section 3.8. The examples' type 4, either port, is type 5
/// here, and their IPv6 source with an offset is left out.
#[test]
fn encodes_the_examples_of_the_rfcs() {
    let smtp = build_match(
        "192.0.2.0/24",
        &[(Field::Protocol, &[(6, 6)]), (Field::DstPort, &[(25, 25)])],
    );
    assert_eq!(
        smtp.encode_nlri().unwrap(),
        [0x0b, 1, 0x18, 0xc0, 0, 2, 3, 0x81, 6, 5, 0x81, 0x19]
    );
    let mut ranges = build_match(
        "192.0.2.0/24",
        &[(Field::DstPort, &[(137, 139), (8080, 8080)])],
    );
    ranges.src_addr = Some("203.0.113.0/24".parse().unwrap());
    assert_eq!(
        ranges.encode_nlri().unwrap(),
        [
            0x12, 1, 0x18, 0xc0, 0, 2, 2, 0x18, 0xcb, 0, 0x71, 5, 3, 0x89, 0x45, 0x8b, 0x91, 0x1f,
            0x90
        ]
    );
    let ipv6 = build_match("2001:db8::/32", &[(Field::Protocol, &[(6, 6)])]);
    assert_eq!(
        ipv6.encode_nlri().unwrap(),
        [0x0a, 1, 0x20, 0, 0x20, 1, 0x0d, 0xb8, 3, 0x81, 6]
    );
}

/// Evaluates (AND bit, result) pairs. AND binds more tightly than OR (RFC 8955, section 4.2.1.1).
fn evaluate_terms(terms: impl Iterator<Item = (bool, bool)>) -> bool {
    let mut conjunctions = Vec::new();
    for (is_and, result) in terms {
        if is_and {
            *conjunctions
                .last_mut()
                .expect("the first term has no AND bit") &= result;
        } else {
            conjunctions.push(result);
        }
    }
    conjunctions.contains(&true)
}

// The decoder's `and_with_next` is the AND bit, which refers to the previous term.
fn evaluate_numeric(terms: &[NumericOperator], value: u32) -> bool {
    evaluate_terms(terms.iter().map(|term| {
        let result = match u64::from(value).cmp(&term.value) {
            std::cmp::Ordering::Less => term.less_than,
            std::cmp::Ordering::Equal => term.equal,
            std::cmp::Ordering::Greater => term.greater_than,
        };
        (term.and_with_next, result)
    }))
}

fn evaluate_bitmask(terms: &[BitmaskOperator], bits: u8) -> bool {
    evaluate_terms(terms.iter().map(|term| {
        let common_bits = u64::from(bits) & term.bitmask;
        let result = if term.match_flag {
            common_bits == term.bitmask
        } else {
            common_bits != 0
        };
        (term.and_with_next, result != term.not)
    }))
}

/// The decoder misreads IPv6 prefixes, so they are compared with its encoder's output instead.
fn check_prefixes(matcher: &FlowSpecMatch, body: &[u8]) -> usize {
    let prefixes = [Some(matcher.dst_addr), matcher.src_addr]
        .into_iter()
        .flatten();
    let components = prefixes.enumerate().map(|(index, prefix)| {
        let family = prefix.family();
        let text = format!(
            "{}/{}",
            family.build_address(prefix.bits()),
            prefix.length()
        );
        let (prefix, offset) = (text.parse().unwrap(), 0);
        match (family, index) {
            (Family::V4, 0) => FlowSpecComponent::DestinationPrefix(prefix),
            (Family::V4, _) => FlowSpecComponent::SourcePrefix(prefix),
            (Family::V6, 0) => FlowSpecComponent::DestinationIpv6Prefix { offset, prefix },
            (Family::V6, _) => FlowSpecComponent::SourceIpv6Prefix { offset, prefix },
        }
    });
    let expected = encode_flowspec_nlri(&FlowSpecNlri::new(components.collect())).unwrap();
    assert!(body.starts_with(&expected[1..]), "{matcher}");
    expected.len() - 1
}

fn check_component(matcher: &FlowSpecMatch, component: &FlowSpecComponent) {
    let contains = |field, value| {
        matcher.ranges[&field]
            .iter()
            .any(|range| range.contains(value))
    };
    let (field, terms) = match component {
        FlowSpecComponent::IpProtocol(terms) => (Field::Protocol, terms),
        FlowSpecComponent::DestinationPort(terms) => (Field::DstPort, terms),
        FlowSpecComponent::SourcePort(terms) => (Field::SrcPort, terms),
        FlowSpecComponent::IcmpType(terms) => (Field::IcmpType, terms),
        FlowSpecComponent::IcmpCode(terms) => (Field::IcmpCode, terms),
        FlowSpecComponent::PacketLength(terms) => (Field::Length, terms),
        FlowSpecComponent::TcpFlags(terms) => {
            for flags in 0..=u8::MAX {
                let expected = matcher
                    .tcp_flags
                    .iter()
                    .flatten()
                    .any(|other| other.matches(flags));
                assert_eq!(
                    evaluate_bitmask(terms, flags),
                    expected,
                    "{matcher}: {flags:#x}"
                );
            }
            return;
        }
        FlowSpecComponent::Fragment(terms) => {
            // With the DF, FF, IsF and LF bits, and with IsF for a first fragment as in RFC 5575.
            for (state, bit_sets) in [
                (Fragment::None, [0b0000, 0b0001]),
                (Fragment::First, [0b0100, 0b0110]),
                (Fragment::Later, [0b0010, 0b1010]),
            ] {
                let expected = contains(Field::Fragment, state as u32);
                assert_eq!(
                    bit_sets.map(|bits| evaluate_bitmask(terms, bits)),
                    [expected; 2],
                    "{matcher}"
                );
            }
            return;
        }
        _ => panic!("{matcher} has the unexpected component {component:?}"),
    };
    let bounds = matcher.ranges[&field]
        .iter()
        .flat_map(|range| [range.min, range.max]);
    let values = bounds.flat_map(|bound| [0, bound.saturating_sub(1), bound, bound + 1, u32::MAX]);
    for value in values.map(|value| value.min(field.max_value())) {
        assert_eq!(
            evaluate_numeric(terms, value),
            contains(field, value),
            "{matcher}: {value}"
        );
    }
}

#[test]
fn an_independent_decoder_reads_the_same_conditions() {
    let mut rng = StdRng::seed_from_u64(1);
    let matchers: Vec<_> = (0..2000)
        .map(|index| support::draw_match(&mut rng, [Family::V4, Family::V6][index % 2], 6))
        .collect();
    for matcher in matchers.iter().flat_map(FlowSpecMatch::split_conditions) {
        let nlri = matcher.encode_nlri().unwrap();
        assert_eq!(usize::from(nlri[0]), nlri.len() - 1);
        let remainder = &nlri[1 + check_prefixes(&matcher, &nlri[1..])..];
        let length = u8::try_from(remainder.len()).unwrap();
        let components = parse_flowspec_nlri(&[&[length], remainder].concat())
            .unwrap()
            .components;
        assert_eq!(
            components.len(),
            matcher.ranges.len() + usize::from(matcher.tcp_flags.is_some())
        );
        for component in &components {
            check_component(&matcher, component);
        }
    }
}

#[test]
fn refuses_a_match_that_a_router_could_misread() {
    let get_error = |field, bounds: &[(u32, u32)]| {
        build_match("192.0.2.1", &[(field, bounds)])
            .encode_nlri()
            .unwrap_err()
    };
    assert_eq!(
        get_error(Field::DstPort, &[]),
        RouteError::EmptyCondition("dst_port")
    );
    assert_eq!(
        get_error(Field::Ttl, &[(1, 1)]),
        RouteError::UnsupportedField(Field::Ttl)
    );
    for bounds in [&[(99_971, 99_985)][..], &[(9, 8)], &[(1, 5), (5, 9)]] {
        assert!(matches!(
            get_error(Field::Length, bounds),
            RouteError::InvalidRange(..)
        ));
    }
    let ports: Vec<_> = (1000..1006).map(|port| (port, port)).collect();
    assert_eq!(
        get_error(Field::DstPort, &ports),
        RouteError::TooManyTerms("dst_port", 6)
    );

    let mut matcher = build_match("192.0.2.1", &[]);
    matcher.tcp_flags = Some(Vec::new());
    assert_eq!(
        matcher.encode_nlri(),
        Err(RouteError::EmptyCondition("tcp_flags"))
    );
    matcher.tcp_flags = Some(vec![TcpFlagsMatch { value: 0, mask: 0 }]);
    assert_eq!(matcher.encode_nlri(), Err(RouteError::InvalidTcpFlags));
    matcher.src_addr = Some("2001:db8::1".parse().unwrap());
    assert!(matches!(
        matcher.encode_nlri(),
        Err(RouteError::SourceFamily(_))
    ));
}

#[test]
fn a_transport_condition_matches_neither_a_later_fragment_nor_another_protocol() {
    let is_matched = |field, header_fields: &str| {
        let text = format!(r#"{{"dst_addr": "192.0.2.1", {header_fields}}}"#);
        let header: PacketHeader = serde_json::from_str(&text).unwrap();
        build_match("192.0.2.0/24", &[(field, &[(0, 53)])]).matches(&header)
    };
    assert!(is_matched(
        Field::DstPort,
        r#""protocol": "udp", "dst_port": 53"#
    ));
    assert!(!is_matched(
        Field::DstPort,
        r#""protocol": "udp", "dst_port": 54"#
    ));
    assert!(!is_matched(
        Field::DstPort,
        r#""protocol": "udp", "fragment": "later""#
    ));
    assert!(!is_matched(Field::DstPort, r#""protocol": "gre""#));
    assert!(is_matched(Field::IcmpType, r#""protocol": "icmp""#));
    assert!(!is_matched(Field::IcmpType, r#""protocol": "icmpv6""#));
}

#[test]
fn split_conditions_match_each_packet_once() {
    let ports: Vec<_> = (0..6).map(|index| (4 * index, 4 * index + 1)).collect();
    let mut matcher = build_match(
        "192.0.2.1",
        &[(Field::DstPort, &ports), (Field::SrcPort, &ports)],
    );
    matcher.tcp_flags = Some([1, 2, 4].map(TcpFlagsMatch::exact).to_vec());
    let split_matches: Vec<_> = matcher.split_conditions().collect();
    assert_eq!(split_matches.len(), 3 * 3 * 2);
    let mut header = PacketHeader::new("192.0.2.1".parse().unwrap(), 6);
    for index in 0..25 * 25 * 5 {
        (header.dst_port, header.src_port) = (index % 25, index / 25 % 25);
        header.tcp_flags = u8::try_from(index / 625).unwrap();
        let match_count = split_matches
            .iter()
            .filter(|part| part.matches(&header))
            .count();
        assert_eq!(
            match_count,
            usize::from(matcher.matches(&header)),
            "{header:?}"
        );
    }
}
