//! An allowlisted datagram arrives whole, and an entry exempts no other fragments.

use flooddrop_core::frame::{LinkType, build_ip};
use flooddrop_core::{Action, FilterChange, Match, PacketHeader, Verdict};
use flooddrop_filter::{Filter, WorkerConfig};

use crate::model::{build_upsert, parse_upsert};

fn parse_header(text: &str) -> PacketHeader {
    PacketHeader::try_from(&text.parse::<Match>().unwrap()).unwrap()
}

/// Returns a filter that drops all that `entry` does not exempt.
fn create_filter(entry: &str) -> Filter {
    let filter = Filter::new();
    filter.apply([
        parse_upsert(1, entry, Action::Allow),
        build_upsert(2, Match::default(), Action::Drop, false),
    ]);
    filter
}

#[test]
fn entry_exempts_exactly_the_later_fragments_that_its_datagrams_can_have() {
    let discovery = "dst_addr=::/0 protocol=icmpv6 icmp_type=133-137 ttl=255";
    let mut failures = Vec::new();
    for (entry, destination, expected) in [
        ("protocol=udp", "192.0.2.1", &[17][..]),
        (
            "protocol=udp",
            "2001:db8::1",
            &[0, 17, 43, 44, 51, 60, 135, 139, 140],
        ),
        (
            "dst_addr=2001:db8::1 tcp_flags=A",
            "2001:db8::1",
            &[0, 6, 43, 44, 51, 60, 135, 139, 140],
        ),
        ("dst_addr=2001:db8::2 protocol=udp", "2001:db8::1", &[]),
        ("dst_addr=192.0.2.1 icmp_type=8", "192.0.2.1", &[1, 58]),
        ("dst_port=53", "192.0.2.1", &[6, 17]),
        (discovery, "2001:db8::1", &[]),
    ] {
        let (filter, matcher) = (create_filter(entry), entry.parse::<Match>().unwrap());
        let is_exact = (0..=u8::MAX).all(|number| {
            let header = parse_header(&format!(
                "dst_addr={destination} protocol={number} fragment=later"
            ));
            let is_passed = filter.classify(&[header]) == [Verdict::Pass];
            [is_passed, matcher.allows(&header)] == [expected.contains(&number); 2]
        });
        failures.extend((!is_exact).then_some((entry, destination)));
    }
    assert_eq!(failures, []);
}

#[test]
fn fragmented_tunnel_packet_is_judged_by_its_inner_header() {
    let filter = create_filter("src_addr=192.0.2.7");
    filter.apply([FilterChange::SetTunnelSources(vec![
        "10.0.0.1".parse().unwrap(),
    ])]);
    let frames = [
        ("10.0.0.1", "first", "192.0.2.7"),
        ("10.0.0.1", "later", "192.0.2.8"),
        ("10.0.0.1", "first", "192.0.2.8"),
        ("10.0.0.1", "later", "192.0.2.7"),
        ("10.0.0.2", "later", "192.0.2.7"),
        ("10.0.0.1", "first", "192.0.2.7"),
        ("10.0.0.1", "later", "192.0.2.8"),
    ]
    .map(|(outer_source, fragment, inner_source)| {
        let [outer, inner] = [
            format!("src_addr={outer_source} protocol=4 length=1500 fragment={fragment}"),
            format!("src_addr={inner_source} protocol=udp length=1500"),
        ]
        .map(|text| {
            let mut bytes = Vec::new();
            build_ip(&parse_header(&text), &mut bytes);
            bytes
        });
        [&outer[..20], &inner].concat()
    });
    let mut worker = filter.create_worker(WorkerConfig {
        sample_rate: 1,
        packet_weight: 1,
    });
    let (mut verdicts, mut samples) = ([Verdict::Drop; 7], Vec::new());
    worker.classify_frames(LinkType::RawIp, &frames, &mut verdicts, &mut samples);
    assert_eq!(
        verdicts,
        [
            Verdict::Pass,
            Verdict::Pass,
            Verdict::Drop,
            Verdict::Drop,
            Verdict::Drop,
            Verdict::Pass,
            Verdict::Pass
        ]
    );
    assert_eq!(samples.len(), 2);
}
