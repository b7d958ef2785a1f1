//! Classification of raw frames.

use flooddrop_core::frame::{LinkType, build_ethernet, build_ip};
use flooddrop_core::{Action, Field, FilterChange, Fragment, PacketHeader, RuleId, Verdict};
use flooddrop_filter::{Filter, WorkerConfig};

use crate::count_passed;
use crate::model::{build_header, parse_upsert};

#[test]
fn verdicts_keep_their_positions_around_frames_without_an_ip_packet() {
    const BATCH_LENGTH: u32 = 6;
    let filter = Filter::new();
    filter.apply([
        parse_upsert(1, "any", Action::Drop),
        parse_upsert(2, "dst_port=22", Action::Allow),
    ]);
    let mut worker = filter.create_worker(WorkerConfig::default());
    let [dropped, allowed] = [53, 22].map(|dst_port| {
        let mut frame = Vec::new();
        build_ethernet(&build_header(dst_port), &mut frame);
        frame
    });
    let mut arp = dropped.clone();
    arp[12..14].copy_from_slice(&[0x08, 0x06]);
    let cases = [
        (dropped, Verdict::Drop),
        (allowed, Verdict::Pass),
        (arp, Verdict::Pass),
        (Vec::new(), Verdict::Pass),
    ];
    for combination in 0..4_usize.pow(BATCH_LENGTH) {
        let (frames, expected): (Vec<_>, Vec<_>) = (0..BATCH_LENGTH)
            .map(|index| cases[combination >> (2 * index) & 3].clone())
            .unzip();
        let mut verdicts = vec![Verdict::Drop; frames.len()];
        worker.classify_frames(LinkType::Ethernet, &frames, &mut verdicts, &mut Vec::new());
        assert_eq!(verdicts, expected);
    }
    let totals = filter.get_totals();
    assert_eq!(
        [totals.dropped.packets, totals.passed.packets],
        [6 * 1024; 2]
    );
}

#[test]
fn allowlisted_datagram_keeps_its_later_fragments() {
    let filter = Filter::new();
    filter.apply([
        parse_upsert(1, "fragment=later", Action::Drop),
        parse_upsert(
            2,
            "dst_addr=192.0.2.1 protocol=udp src_port=53",
            Action::Allow,
        ),
    ]);
    let mut fragment = build_header(0);
    fragment.set_value(Field::Fragment, Fragment::Later as u32);
    let mut worker = filter.create_worker(WorkerConfig::default());
    assert_eq!(count_passed(&mut worker, &[fragment]), 1);
    assert_eq!(
        filter.get_rule_counter(RuleId::Global(2)).unwrap().packets,
        1
    );
    filter.apply([FilterChange::Remove(RuleId::Global(2))]);
    assert_eq!(count_passed(&mut worker, &[fragment]), 0);
}

#[test]
fn inner_header_counts_only_from_a_tunnel_source() {
    let (filter, mut frame) = (Filter::new(), Vec::new());
    filter.apply([parse_upsert(1, "dst_port=53", Action::Drop)]);
    build_ethernet(
        &PacketHeader {
            protocol: 4,
            length: 120,
            ..build_header(0)
        },
        &mut frame,
    );
    frame.truncate(34);
    build_ip(&build_header(53), &mut frame);
    let mut worker = filter.create_worker(WorkerConfig::default());
    for (source, expected) in [("10.0.0.0/8", Verdict::Pass), ("0.0.0.0/8", Verdict::Drop)] {
        filter.apply([FilterChange::SetTunnelSources(vec![
            source.parse().unwrap(),
        ])]);
        let mut verdicts = [Verdict::Pass];
        worker.classify_frames(
            LinkType::Ethernet,
            &[&frame],
            &mut verdicts,
            &mut Vec::new(),
        );
        assert_eq!(verdicts, [expected]);
    }
}

#[test]
fn allowlisted_gre_packet_is_not_opened() {
    let (filter, mut frame) = (Filter::new(), Vec::new());
    let outer = PacketHeader {
        protocol: 47,
        length: 124,
        payload_prefix: 0x0800,
        ..build_header(0)
    };
    build_ethernet(&outer, &mut frame);
    frame.truncate(38);
    build_ip(&build_header(53), &mut frame);
    filter.apply([
        parse_upsert(1, "dst_port=53", Action::Drop),
        FilterChange::SetTunnelSources(vec!["0.0.0.0/8".parse().unwrap()]),
    ]);
    let mut worker = filter.create_worker(WorkerConfig::default());
    for (text, expected) in [
        ("protocol=4", Verdict::Drop),
        ("protocol=gre", Verdict::Pass),
    ] {
        filter.apply([parse_upsert(2, text, Action::Allow)]);
        let (mut verdicts, samples) = ([Verdict::Pass], &mut Vec::new());
        worker.classify_frames(LinkType::Ethernet, &[&frame], &mut verdicts, samples);
        assert_eq!(verdicts, [expected], "the allowlist has {text}");
    }
}
