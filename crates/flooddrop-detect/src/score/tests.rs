//! Each signal appears for the traffic that it describes, and not for that traffic's legitimate counterpart.

use super::*;
use crate::fixtures::{borrow_headers, draw_headers};
use crate::vectors::find_vectors;

const CLIENTS: &str = "src_addr = { over = '64.0.0.0/3', count = 3000 }; src_port = '32768-60999'; ttl = ['44-60', '108-124']";

/// Returns the strength of `signal` in the largest vector of `fields`, at a site that serves TCP port 443.
fn measure_signal(signal: Signal, fields: &str) -> u64 {
    let normal = draw_headers(
        2000,
        &format!(
            "{CLIENTS}; protocol = 'tcp'; dst_port = 443; length = '52-600'; tcp_flags = ['A', 'A', 'FA']"
        ),
    );
    let baseline = Baseline::new(borrow_headers(&normal), false);
    let headers = draw_headers(800, fields);
    let vectors = find_vectors(&borrow_headers(&headers), &baseline);
    let largest = vectors
        .iter()
        .max_by_key(|vector| vector.headers.len())
        .unwrap();
    Score::measure_vector(largest, &[], &baseline).get_strength(signal)
}

#[test]
fn signals_tell_floods_from_their_counterparts() {
    let few_hosts = "src_addr = { over = '32.0.0.0/3', count = 12 }";
    let few_flows = &format!("{few_hosts}; src_port = [40000, 50000]; length = '100-200'");
    for (signal, protocol, present, absent) in [
        (
            Signal::NoConnection,
            "tcp",
            "connection = 'new'",
            "connection = 'new'; tcp_flags = 'S'",
        ),
        (
            Signal::Established,
            "udp",
            "connection = 'established'",
            "connection = 'new'",
        ),
        (
            Signal::Malformed,
            "tcp",
            "tcp_flags = 'S'; length = 40",
            "tcp_flags = 'S'; length = 60",
        ),
        (
            Signal::Reflection,
            "udp",
            "src_port = 1900",
            "src_port = 37810; src_addr = '8.8.8.8'",
        ),
        (
            Signal::OneSided,
            "tcp",
            "length = 52; tcp_flags = 'FA'",
            "length = 52; tcp_flags = { choice = ['A', 'S'], weights = [200, 9] }; ttl = 70",
        ),
        (
            Signal::GeneratedFields,
            "udp",
            "length = 540; payload_prefix = 0",
            "length = '90-260'; payload_prefix = 7",
        ),
        (
            Signal::StreamData,
            "udp",
            "payload_prefix = '0x80000000-0x80ffffff'",
            "",
        ),
        (
            Signal::PortScatter,
            "udp",
            "dst_port = '1024-65535'",
            "dst_port = { choice = ['7777-7788', '1024-65535'], weights = [99, 1] }",
        ),
        (Signal::FlowChurn, "udp", few_hosts, few_flows),
        (Signal::LongFlows, "udp", few_flows, few_hosts),
        (
            Signal::ImpossibleTtl,
            "udp",
            "ttl = '150-200'",
            "ttl = '100-120'",
        ),
        (
            Signal::UnroutableSources,
            "udp",
            "src_addr = '10.0.0.0/8'",
            "src_addr = '11.0.0.0/8'",
        ),
        (Signal::UnrepeatedSources, "udp", "", CLIENTS),
        (Signal::UnusualStacks, "udp", "", CLIENTS),
        (
            Signal::OutOfRange,
            "tcp",
            "length = '700-900'",
            "length = 300",
        ),
        (
            Signal::NewShape,
            "tcp",
            "length = 40",
            "length = '52-600'; src_port = '32768-60999'",
        ),
    ] {
        let strengths = [present, absent].map(|fields| {
            let port = if fields.contains("dst_port") {
                ""
            } else {
                "dst_port = 443"
            };
            measure_signal(
                signal,
                &format!("protocol = '{protocol}'; {port}; {fields}"),
            )
        });
        assert!(
            strengths[0] >= 80 && strengths[1] <= 10,
            "{signal:?}: {strengths:?}"
        );
    }
}

#[test]
fn segments_of_new_hosts_without_handshakes_are_half_one_sided() {
    let segments = "protocol = 'tcp'; dst_port = 443; length = 52; src_addr = { over = '32.0.0.0/3', count = 3000 }";
    assert_eq!(measure_signal(Signal::OneSided, segments), 50);
}

#[test]
fn reserved_sources_are_unroutable() {
    let fields = "protocol = 'udp'; dst_port = 443; src_addr = '240.0.0.0/4'";
    assert!(measure_signal(Signal::UnroutableSources, fields) >= 80);
}

#[test]
fn novelty_alone_is_no_flood() {
    let mut score = Score::default();
    score.set_strength(Signal::NewShape, 100);
    assert!(!score.may_become_flood());
    score.set_strength(Signal::OneSided, 100);
    assert!(score.is_flood());
    score.set_strength(Signal::MixChange, 100);
    assert!(!score.may_become_flood());
}

#[test]
fn few_samples_at_start_up_do_not_establish_a_payload_format() {
    let service = format!("{CLIENTS}; protocol = 'udp'; dst_port = 443; length = '100-200'");
    let headers = draw_headers(400, &service);
    for (reference_count, expected) in [(12, 0), (60, 100)] {
        let reference = draw_headers(
            reference_count,
            &format!(
                "{service}; dst_addr = '198.19.9.9'; payload_prefix = '0x40000000-0x7fffffff'"
            ),
        );
        let baseline = Baseline::new(borrow_headers(&reference), true);
        let vector = &crate::vectors::split_services(&borrow_headers(&headers))[0];
        let score = Score::measure_vector(vector, &[], &baseline);
        assert_eq!(score.get_strength(Signal::Malformed), expected);
    }
}

#[test]
fn few_unrelated_headers_do_not_turn_one_repeated_rtp_header_into_streams() {
    let unrelated = draw_headers(3, "protocol = 'udp'; payload_prefix = 1");
    for (prefix, expected) in [("0xbabc26f1", 0), ("'0x80000100-0x807fffff'", 100)] {
        let fields = format!("{CLIENTS}; protocol = 'udp'; payload_prefix = {prefix}");
        let headers = [unrelated.clone(), draw_headers(80, &fields)].concat();
        let vector = &crate::vectors::split_services(&borrow_headers(&headers))[0];
        assert_eq!(vector.headers.len(), headers.len());
        let score = Score::measure_vector(vector, &[], &Baseline::new(Vec::new(), false));
        assert_eq!(score.get_strength(Signal::StreamData), expected, "{prefix}");
    }
}
