//! Frames that a sampler cut short, and the tunnels of load balancers.

use flooddrop_core::frame::{LinkType, build_ip, parse_frame};
use flooddrop_core::{Field, Match, PacketHeader};

fn build_packet(text: &str) -> (PacketHeader, Vec<u8>) {
    let header = PacketHeader::try_from(&text.parse::<Match>().unwrap()).unwrap();
    let mut bytes = Vec::new();
    build_ip(&header, &mut bytes);
    (header, bytes)
}

#[test]
fn each_field_of_a_truncated_sample_is_right_or_unknown() {
    for text in [
        "protocol=tcp src_port=1 dst_port=2 tcp_flags=PA tcp_window=258 payload_prefix=9",
        "dst_addr=::1 protocol=tcp src_port=1 dst_port=2 tcp_flags=S tcp_window=3 payload_prefix=9",
        "protocol=udp src_port=1 dst_port=2 payload_prefix=9",
        "protocol=icmp icmp_type=8 icmp_code=1 payload_prefix=9",
        "protocol=gre payload_prefix=9",
    ] {
        let (sent, bytes) = build_packet(&format!("{text} length=400 ttl=60"));
        for length in 0..=bytes.len() {
            let Some(packet) = parse_frame(LinkType::RawIp, &bytes[..length]) else {
                continue;
            };
            let sample = packet.to_sampled_header();
            assert!(
                Match::from_header(&sent).may_match(&sample),
                "{length} bytes of {sent}"
            );
            assert_eq!(
                sample == sent,
                length == bytes.len(),
                "{length} bytes of {sent}"
            );
            assert_ne!(sample.get_value(Field::PayloadPrefix), Some(0));
        }
    }
}

#[test]
fn truncated_tcp_header_keeps_its_ports_and_an_empty_payload_is_known() {
    let (sent, bytes) = build_packet("protocol=tcp dst_port=443 tcp_flags=A length=40");
    let sample_bytes = |length| {
        parse_frame(LinkType::RawIp, &bytes[..length])
            .unwrap()
            .to_sampled_header()
    };
    assert_eq!(sample_bytes(24).get_value(Field::DstPort), Some(443));
    assert_eq!(sample_bytes(36), sent);
}

#[test]
fn tunnels_open_only_from_their_sources() {
    let (inner, inner_bytes) =
        build_packet("dst_addr=198.18.0.1 protocol=udp src_port=123 length=100");
    for (outer_fields, outer_length, gue_header, expected_open) in [
        ("src_addr=10.0.0.1 protocol=4 length=120", 20, &[][..], true),
        ("src_addr=10.0.0.2 protocol=4 length=120", 20, &[], false),
        (
            "src_addr=10.0.0.1 protocol=4 length=120 fragment=first",
            20,
            &[],
            true,
        ),
        (
            "src_addr=10.0.0.1 protocol=4 length=120 fragment=later",
            20,
            &[],
            false,
        ),
        ("src_addr=10.0.0.1 protocol=udp length=128", 28, &[], true),
        (
            "src_addr=10.0.0.1 protocol=udp length=136",
            28,
            &[1, 4, 0, 0, 0, 0, 0, 0],
            true,
        ),
        ("src_addr=10.0.0.1 protocol=udp length=129", 28, &[], false),
    ] {
        let (_, outer_bytes) = build_packet(outer_fields);
        let bytes = [&outer_bytes[..outer_length], gue_header, &inner_bytes].concat();
        let packet = parse_frame(LinkType::RawIp, &bytes).unwrap();
        let expected = if expected_open { inner } else { packet.header };
        assert_eq!(
            packet.decapsulate(&["10.0.0.1".parse().unwrap()]).header,
            expected,
            "{outer_fields}"
        );
    }
}

#[test]
fn gre_and_vxlan_open_if_they_carry_ip() {
    let (inner, inner_bytes) = build_packet("dst_addr=198.18.0.1 protocol=tcp length=40");
    let add_ethernet =
        |header: &[u8], ether_type: u16| [header, &[2; 12], &ether_type.to_be_bytes()].concat();
    let vxlan = [8, 0, 0, 0, 0, 0, 7, 0];
    for (number, headers, is_opened) in [
        ("gre", vec![0, 0, 8, 0], true),
        ("gre", vec![0x20, 0, 8, 0, 1, 2, 3, 4], true),
        ("gre", [&[0xb0, 0, 8, 0][..], &[9; 12]].concat(), true),
        ("gre", add_ethernet(&[0, 0, 0x65, 0x58], 0x0800), true),
        // Source routing, PPTP's version, and MPLS.
        ("gre", vec![0x40, 0, 8, 0], false),
        ("gre", vec![0, 1, 8, 0], false),
        ("gre", vec![0, 0, 0x88, 0x47], false),
        ("udp", add_ethernet(&vxlan, 0x0800), true),
        ("udp", add_ethernet(&vxlan, 0x0806), false),
        ("udp", add_ethernet(&[0; 8], 0x0800), false),
    ] {
        let outer_length = if number == "udp" { 28 } else { 20 };
        // An inner Ethernet frame keeps its padding.
        let length = outer_length + headers.len() + inner_bytes.len() + 6;
        let (_, outer) = build_packet(&format!("protocol={number} length={length}"));
        let bytes = [&outer[..outer_length], &headers, &inner_bytes, &[0; 6]].concat();
        let packet = parse_frame(LinkType::RawIp, &bytes).unwrap();
        let header = packet.parse_inner_packet().map(|inner| inner.header);
        assert_eq!(header, is_opened.then_some(inner), "{headers:x?}");
    }
}

#[test]
fn first_fragment_of_gue_opens_if_the_inner_packet_fills_the_datagram() {
    let (inner, inner_bytes) = build_packet("dst_addr=198.18.0.1 protocol=udp length=1500");
    for (udp_length, expected) in [(1508_u16, Some(inner)), (1509, None), (0, None)] {
        let (_, mut bytes) =
            build_packet("src_addr=10.0.0.1 protocol=udp length=1500 fragment=first");
        bytes[24..26].copy_from_slice(&udp_length.to_be_bytes());
        let bytes = [&bytes[..28], &inner_bytes].concat();
        let packet = parse_frame(LinkType::RawIp, &bytes).unwrap();
        assert_eq!(
            packet.parse_inner_packet().map(|inner| inner.header),
            expected
        );
    }
}
