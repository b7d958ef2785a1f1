//! Compares the kernel's parser with `flooddrop_core::frame`, and its verdicts with a linear scan.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use flooddrop_core::frame::{LinkType, ParsedPacket, build_ip, parse_frame};
use flooddrop_core::{
    Action, Family, FilterChange, Match, PacketHeader, PacketView, RuleId, TcpFlagsMatch, Verdict,
    protocol, tcp_flags,
};
use flooddrop_xdp::XdpDataPlane;
use flooddrop_xdp::testing::{XdpAction, process_frame, set_hot_rules};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::model::{
    Generator, ReferenceFilter, build_header, build_upsert, generate_changes, get_verdict,
    parse_upsert,
};
use crate::{
    apply_changes, build_config, create_data_plane, is_dropped, isolate_thread, take_samples,
};

/// Inserts up to three IPv6 extension headers, or IPv4 options.
fn insert_options(generator: &mut Generator, packet: &mut Vec<u8>) {
    if packet[0] >> 4 == 4 {
        let word_count: u8 = generator.rng.random_range(1..=10);
        packet[0] += word_count;
        packet.splice(20..20, vec![1; 4 * usize::from(word_count)]);
        return;
    }
    for _ in 0..generator.select_value(&[1, 2, 3, 100]) {
        let (kind, length, byte_count) =
            generator.select_value(&[(0, 0, 8), (60, 1, 16), (51, 1, 12), (44, 9, 8), (43, 0, 8)]);
        let mut extension = vec![0; byte_count];
        extension[..2].copy_from_slice(&[std::mem::replace(&mut packet[6], kind), length]);
        extension[3] = generator.select_value(&[0, 0, 0, 0, 1]);
        packet.splice(40..40, extension);
    }
}

/// Returns `packet` inside a tunnel, or inside a header that resembles one.
fn encapsulate_packet(generator: &mut Generator, header: &PacketHeader, packet: &[u8]) -> Vec<u8> {
    let add_ethernet = |header: &[u8], last_byte| [header, &[2; 12], &[8, last_byte]].concat();
    let vxlan = [8, 0, 0, 0, 0, 0, 7, 0];
    let [vxlan_ip, vxlan_arp] = [0, 6].map(|last_byte| add_ethernet(&vxlan, last_byte));
    let gre_ethernet = add_ethernet(&[0x20, 0, 0x65, 0x58, 0, 0, 7, 0], 0);
    let (number, tunnel_header): (u8, &[u8]) = generator.select_value(&[
        (4, &[][..]),
        (41, &[]),
        (protocol::UDP, &[]),
        (protocol::UDP, &[1, 4, 0, 0, 9, 9, 9, 9]),
        (protocol::UDP, &vxlan_ip),
        (protocol::UDP, &vxlan_arp),
        (protocol::GRE, &[0, 0, 8, 0]),
        (
            protocol::GRE,
            &[0x90, 0, 0x86, 0xdd, 1, 1, 0, 0, 2, 2, 2, 2],
        ),
        (protocol::GRE, &[0, 1, 8, 0]),
        (protocol::GRE, &gre_ethernet),
    ]);
    let header_bytes = if header.family() == Family::V4 {
        20
    } else {
        40
    } + 8 * usize::from(number == protocol::UDP);
    let length = header
        .length
        .saturating_add((header_bytes + tunnel_header.len()).try_into().unwrap());
    let mut outer = Vec::new();
    build_ip(
        &PacketHeader {
            protocol: number,
            length,
            attributes: header.attributes & PacketHeader::IPV6,
            ..*header
        },
        &mut outer,
    );
    if header.family() == Family::V4 && generator.rng.random_bool(0.3) {
        // A first or a later fragment of 100 bytes.
        outer[2..4].copy_from_slice(&[0, 100]);
        outer[6..8].copy_from_slice(&generator.select_value(&[[0x20, 0], [0, 9]]));
    }
    [&outer[..header_bytes], tunnel_header, packet].concat()
}

/// Returns a frame for `header` with random encapsulation. A third are truncated or corrupted.
fn generate_frame(generator: &mut Generator, header: &PacketHeader) -> Vec<u8> {
    let mut packet = Vec::new();
    build_ip(header, &mut packet);
    packet.extend(&generator.rng.random::<[u8; 48]>()[..generator.select_value(&[0, 48])]);
    wrap_packet(generator, header, packet)
}

/// Like [`generate_frame`], for the IP `packet` that has `header`.
pub(crate) fn wrap_packet(
    generator: &mut Generator,
    header: &PacketHeader,
    mut packet: Vec<u8>,
) -> Vec<u8> {
    const LINK_HEADERS: [&[u8]; 8] = [
        &[0x08, 0],
        &[0x08, 0],
        &[0x86, 0xdd],
        &[0x86, 0xdd],
        &[0x81, 0, 0, 7, 0x08, 0],
        &[0x88, 0xa8, 0, 7, 0x81, 0, 0, 8, 0x86, 0xdd],
        &[0x88, 0x47, 0, 1, 0, 64, 0, 2, 1, 64],
        &[0x88, 0x64, 0x11, 0, 0, 1, 0, 0, 0, 0x21],
    ];
    if generator.rng.random_bool(0.2) {
        insert_options(generator, &mut packet);
    }
    if generator.rng.random_bool(0.15) {
        packet = encapsulate_packet(generator, header, &packet);
    }
    let mut frame = [&[2; 12][..], generator.select_value(&LINK_HEADERS), &packet].concat();
    let index = generator.rng.random_range(12..frame.len());
    match generator.rng.random_range(0..9) {
        0 => frame.truncate(index.max(14)),
        1 => frame[index] = generator.rng.random(),
        2 => frame[index] = generator.select_value(&[0, 1, 4, 6, 17, 44, 0x40, 0x4f, 0x60]),
        _ => {}
    }
    frame
}

/// Returns whether a rule matched `frame`.
pub(crate) fn check_frame(
    data_plane: &XdpDataPlane,
    reference: &ReferenceFilter,
    frame: &[u8],
    seed: u64,
) -> bool {
    let (action, sample) = (
        process_frame(data_plane, frame).unwrap(),
        take_samples(data_plane).pop(),
    );
    let context = || format!("seed {seed}: {sample:?} for {frame:02x?}");
    let Some(packet) = parse_frame(LinkType::Ethernet, frame) else {
        assert_eq!((action, sample), (XdpAction::Pass, None), "{}", context());
        return false;
    };
    if packet.header.is_later_tunnel_fragment()
        && packet.header.is_from_any(&reference.tunnel_sources)
    {
        // Its action depends on earlier frames. The module `encapsulation` tests that.
        assert_eq!(sample, None, "{}", context());
        return false;
    }
    let packet = open_tunnel(reference, packet);
    let (header, view) = (
        packet.header,
        PacketView::new(&packet.header, packet.payload).with_sets(&reference.sets),
    );
    let rules = reference.find_packet_rules(&view);
    let is_syn =
        header.tcp_flags & (tcp_flags::SYN | tcp_flags::ACK | tcp_flags::RST) == tcp_flags::SYN;
    let may_be_challenged = is_syn
        && rules
            .iter()
            .any(|rule| !rule.is_observed && rule.action > Action::Drop)
        && reference.rules.values().any(|(rule, observe)| {
            rule.action == Action::Challenge && !observe && rule.matcher.matches_packet(&view)
        });
    let verdict = if action == XdpAction::Pass {
        Verdict::Pass
    } else {
        Verdict::Drop
    };
    assert!(
        may_be_challenged || verdict == get_verdict(&rules),
        "{}: expected {rules:?}",
        context()
    );
    let is_allowed = rules.iter().any(|rule| rule.action == Action::Allow);
    assert_eq!(
        sample.map(|sample| (sample.header, sample.verdict)),
        (!is_allowed).then_some((header, verdict)),
        "{}",
        context()
    );
    let is_expected = |id: Option<RuleId>| {
        id.map_or(rules.is_empty(), |id| {
            rules.iter().any(|rule| rule.id == id)
        })
    };
    assert!(
        sample.is_none_or(|sample| is_expected(sample.rule)),
        "{}: expected {rules:?}",
        context()
    );
    !rules.is_empty()
}

/// Returns how many of `headers` matched a rule.
fn check_headers(
    data_plane: &XdpDataPlane,
    reference: &ReferenceFilter,
    headers: &[PacketHeader],
    seed: u64,
) -> usize {
    let mut generator = Generator::new(seed);
    headers
        .iter()
        .filter(|header| {
            check_frame(
                data_plane,
                reference,
                &generate_frame(&mut generator, header),
                seed,
            )
        })
        .count()
}

#[test]
#[ignore = "needs root"]
fn kernel_equals_the_reference_after_each_batch_of_changes() {
    isolate_thread();
    let (data_plane, mut reference) = (
        create_data_plane(&build_config()),
        ReferenceFilter::default(),
    );
    let (mut header_count, mut match_count) = (0, 0);
    for seed in 0..60 {
        let mut generator = Generator::new(seed);
        let id_count = generator.select_value(&[4, 30, 200, 200, 1500]);
        let sources = [Family::V4, Family::V6].repeat(generator.select_value(&[0, 1, 20]));
        let sources = sources
            .into_iter()
            .map(|family| generator.generate_prefix(family))
            .collect();
        let (mut changes, mut headers) = (
            vec![FilterChange::Clear, FilterChange::SetTunnelSources(sources)],
            Vec::new(),
        );
        for batch_index in 0..20 {
            changes.extend(generate_changes(&mut generator, id_count));
            reference.apply_changes(&changes);
            apply_changes(&data_plane, changes.drain(..));
            // Hot rules stay for some batches, which add their rivals and replace them.
            if generator.rng.random_bool(0.3) {
                let ids: Vec<_> = reference.rules.keys().copied().collect();
                set_hot_rules(
                    &data_plane,
                    &ids.sample(&mut generator.rng, 12)
                        .copied()
                        .collect::<Vec<_>>(),
                );
            }
            if generator.rng.random_bool(0.2) {
                // A batch without changes rebuilds the prefilter.
                apply_changes(&data_plane, []);
            }
            // The retained headers aim at rules that may just have been replaced or removed.
            headers.drain(..headers.len().saturating_sub(40));
            headers.extend(reference.generate_headers(&mut generator, usize::MAX, 120));
            match_count +=
                check_headers(&data_plane, &reference, &headers, 100 * seed + batch_index);
            header_count += headers.len();
        }
    }
    assert!(
        (header_count / 5..header_count * 4 / 5).contains(&match_count),
        "{match_count} of {header_count} frames matched"
    );
}

/// The kernel's copy writes only the new entries of a segment. A replacement discards the changes
/// since its preparation, and so restores entries whose rows that copy has freed.
#[test]
#[ignore = "needs root"]
fn growing_segments_equal_the_filter_after_skipped_and_discarded_changes() {
    const PORT_COUNT: u16 = 400;
    let (data_plane, mut generator) = (create_data_plane(&build_config()), Generator::new(1));
    let filter = flooddrop_filter::DataPlane::get_filter(&data_plane);
    let build_rule =
        |id: u16, port| parse_upsert(id.into(), &format!("dst_port={port}"), Action::Drop);
    apply_changes(
        &data_plane,
        (0..PORT_COUNT / 2).map(|id| build_rule(id, id)),
    );
    let mut draw_change = || {
        let id = generator.rng.random_range(0..PORT_COUNT / 2);
        if generator.rng.random() {
            FilterChange::Remove(RuleId::Global(id.into()))
        } else {
            build_rule(id, generator.rng.random_range(0..PORT_COUNT))
        }
    };
    let headers: Vec<_> = (0..PORT_COUNT).map(build_header).collect();
    for step in 0..60 {
        let replacement = (step % 3 == 0).then(|| filter.prepare_changes([draw_change()]));
        for _ in 0..3 {
            filter.apply([draw_change()]);
            apply_changes(&data_plane, [draw_change()]);
        }
        if let Some(replacement) = replacement {
            filter.commit_replacement(replacement, [draw_change()]);
            apply_changes(&data_plane, []);
        }
        for (header, verdict) in headers.iter().zip(filter.classify(&headers)) {
            let is_expected = verdict == Verdict::Drop;
            assert_eq!(
                is_dropped(&data_plane, header),
                is_expected,
                "step {step}: {header:?}"
            );
        }
    }
}

#[test]
#[ignore = "needs root"]
fn lowest_rate_limit_decides_among_thousands_of_rules_in_one_bucket() {
    isolate_thread();
    let (data_plane, mut reference, mut generator) = (
        create_data_plane(&build_config()),
        ReferenceFilter::default(),
        Generator::new(0),
    );
    let changes: Vec<_> = (0..5000)
        .map(|id| {
            let mut matcher: Match = format!("dst_port={}", id % 2).parse().unwrap();
            matcher.tcp_flags = Some(TcpFlagsMatch {
                value: generator.rng.random::<u8>() & 0xe0,
                mask: 0xe0,
            });
            build_upsert(
                id,
                matcher,
                Action::RateLimit {
                    pps: generator.rng.random_range(1_000_000_000..2_000_000_000),
                },
                false,
            )
        })
        .collect();
    reference.apply_changes(&changes);
    apply_changes(&data_plane, changes);
    let headers = reference.generate_headers(&mut generator, usize::MAX, 300);
    assert!(check_headers(&data_plane, &reference, &headers, 0) > 30);
}

#[test]
#[ignore = "needs root"]
fn flood_gets_the_reference_verdicts_after_its_hot_rules_change() {
    isolate_thread();
    let data_plane = create_data_plane(&build_config());
    for change in [
        FilterChange::Remove(RuleId::Global(1)),
        FilterChange::Clear,
        parse_upsert(1, "dst_port=2", Action::Drop),
        build_upsert(1, "dst_port=1".parse().unwrap(), Action::Drop, true),
        parse_upsert(2, "protocol=udp", Action::Allow),
    ] {
        apply_changes(&data_plane, [parse_upsert(1, "dst_port=1", Action::Drop)]);
        for _ in 0..2 {
            assert!((0..100).all(|_| is_dropped(&data_plane, &build_header(1))));
            set_hot_rules(&data_plane, &[RuleId::Global(1)]);
        }
        apply_changes(&data_plane, [change]);
        assert!(!is_dropped(&data_plane, &build_header(1)));
    }
}

/// Each batch replaces the allowlist entry and the drop rule with equal ones under new IDs, and
/// adds rules until the maps have been replaced with larger ones.
#[test]
#[ignore = "needs root"]
fn no_packet_sees_half_a_batch() {
    isolate_thread();
    let (data_plane, is_done) = (create_data_plane(&build_config()), AtomicBool::new(false));
    let apply_batch = |index: u64| {
        let removals =
            [0, 1].map(|offset| FilterChange::Remove(RuleId::Global(2 * index + offset)));
        let replacements = [
            parse_upsert(2 * index + 2, "dst_port=1-2", Action::Drop),
            parse_upsert(2 * index + 3, "dst_port=1", Action::Allow),
        ];
        let others = (100 * index..100 * index + 100).map(|number| {
            parse_upsert(
                1 << 32 | number,
                &format!("dst_addr=198.18.0.1 src_port={number}"),
                Action::Drop,
            )
        });
        apply_changes(
            &data_plane,
            removals.into_iter().chain(others).chain(replacements),
        );
        if index % 4 == 1 {
            set_hot_rules(&data_plane, &[RuleId::Global(2 * index + 2)]);
        }
    };
    apply_batch(0);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                assert_eq!(
                    [1, 2, 3].map(|port| is_dropped(&data_plane, &build_header(port))),
                    [false, true, false]
                );
            }
        });
        let result = scope.spawn(|| (1..400).for_each(apply_batch)).join();
        is_done.store(true, SeqCst);
        result.unwrap();
    });
}

/// The kernel splits a test frame after about 3,500 bytes. Extension headers move the payload there.
#[test]
#[ignore = "needs root"]
fn payload_prefix_is_read_from_a_second_buffer() {
    isolate_thread();
    let data_plane = create_data_plane(&build_config());
    apply_changes(&data_plane, []);
    let mut header = PacketHeader::new("2001:db8::1".parse().unwrap(), protocol::UDP);
    (header.length, header.payload_prefix) = (9000, 0x0102_0304);
    let mut frame = crate::build_frame(&header);
    for extension_count in 0.. {
        frame.resize(9014, 0);
        process_frame(&data_plane, &frame).unwrap();
        let parsed = take_samples(&data_plane)[0].header;
        if !parsed.has_transport() {
            return assert!(extension_count > 400);
        }
        assert_eq!(parsed, header);
        let next_header = std::mem::replace(&mut frame[20], 60);
        frame.splice(54..54, [next_header, 0, 0, 0, 0, 0, 0, 0]);
    }
}

/// Returns the packet that the rules of `reference` see.
pub(crate) fn open_tunnel<'a>(
    reference: &ReferenceFilter,
    packet: ParsedPacket<'a>,
) -> ParsedPacket<'a> {
    let rules = reference.find_packet_rules(&PacketView::new(&packet.header, &[]));
    if packet.header.is_gre_or_vxlan() && rules.iter().any(|rule| rule.action == Action::Allow) {
        return packet;
    }
    packet.decapsulate(&reference.tunnel_sources)
}
