//! Conditions on the payload and on sets, in rules and in taps, compared with the reference matcher.

use flooddrop_core::dns::DnsSuffix;
use flooddrop_core::frame::{LinkType, parse_frame};
use flooddrop_core::{Action, Family, FilterChange, PacketHeader, PacketView, Prefix, protocol};
use flooddrop_filter::DataPlane;
use flooddrop_filter::tap::TapOptions;
use flooddrop_xdp::XdpConfig;
use flooddrop_xdp::testing::{XdpAction, count_instructions, process_frame, set_hot_rules};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::model::{
    Generator, ReferenceFilter, count_payload_tables, generate_changes, parse_upsert,
};
use crate::reference::{check_frame, open_tunnel, wrap_packet};
use crate::{
    apply_changes, build_config, build_frame, create_data_plane, isolate_thread, take_samples,
};

#[test]
#[ignore = "needs root"]
fn rules_and_taps_equal_the_reference_with_deferred_conditions_and_limits_per_source() {
    isolate_thread();
    let (data_plane, mut reference) = (
        create_data_plane(&build_config()),
        ReferenceFilter::default(),
    );
    let (mut frame_count, mut match_counts, mut tapped_count) = (0, [0; 3], 0);
    let mut payload_table_count = 0;
    for seed in 0..80 {
        let mut generator = Generator::new(seed);
        let id_count = generator.select_value(&[4, 30, 200]);
        let sources = [Family::V4, Family::V6].map(|family| Prefix::new(family, 0, 0));
        let sources = sources[..generator.select_value(&[0, 2])].to_vec();
        let mut changes = vec![FilterChange::Clear, FilterChange::SetTunnelSources(sources)];
        for batch_index in 0..6 {
            changes.extend(generate_changes(&mut generator, id_count));
            generator.add_deferred_conditions(&mut changes, seed % 2 == 0);
            reference.apply_changes(&changes);
            apply_changes(&data_plane, changes.drain(..));
            payload_table_count += count_payload_tables(data_plane.get_filter());
            if generator.rng.random() {
                let ids = reference.rules.keys().copied();
                set_hot_rules(&data_plane, &ids.sample(&mut generator.rng, 12));
            }
            let matchers = reference.rules.values().map(|(rule, _)| &rule.matcher);
            let mut deferred = matchers.filter(|matcher| matcher.find_deferred().is_some());
            let mut tap = deferred.next().filter(|_| batch_index == 0).map(|matcher| {
                let options = TapOptions {
                    matcher: matcher.clone(),
                    ..TapOptions::default()
                };
                (data_plane.open_tap(&options).unwrap().unwrap(), matcher)
            });
            for _ in 0..200 {
                let (header, packet) = generator.generate_packet(&reference);
                let frame = wrap_packet(&mut generator, &header, packet);
                check_frame(&data_plane, &reference, &frame, seed);
                let packet = parse_frame(LinkType::Ethernet, &frame).filter(|packet| {
                    reference.tunnel_sources.is_empty() || !packet.header.is_later_tunnel_fragment()
                });
                let Some(packet) = packet.map(|it| open_tunnel(&reference, it)) else {
                    continue;
                };
                let view =
                    PacketView::new(&packet.header, packet.payload).with_sets(&reference.sets);
                frame_count += 1;
                reference
                    .count_deferred_matches(&reference.find_packet_rules(&view), &mut match_counts);
                if let Some((tap, matcher)) = &mut tap {
                    let mut tapped = Vec::new();
                    tap.drain_packets(&mut tapped);
                    let expected = usize::from(matcher.matches_packet(&view));
                    assert_eq!(
                        tapped.len(),
                        expected,
                        "seed {seed}: {matcher} for {frame:02x?}"
                    );
                    tapped_count += expected;
                }
            }
        }
    }
    assert!(
        match_counts.iter().all(|count| *count > frame_count / 200) && tapped_count > 50,
        "the conditions decided {match_counts:?} of {frame_count} frames, and taps took {tapped_count}"
    );
    assert!(payload_table_count > 100, "{payload_table_count} tables");
}

#[test]
#[ignore = "needs root"]
fn instructions_per_packet_do_not_grow_with_the_names_of_one_destination() {
    isolate_thread();
    let build_query = |port: u16, name: String| {
        let query = (name.parse::<DnsSuffix>().unwrap()).build_query(protocol::UDP);
        let mut header = PacketHeader::new([198, 18, 0, 1].into(), protocol::UDP);
        (header.dst_port, header.length) = (port, 28 + u16::try_from(query.len()).unwrap());
        [&build_frame(&header)[..42], &query].concat()
    };
    let data_plane = create_data_plane(&XdpConfig::default());
    let build_rule = |id| {
        let terms = format!("dst_addr=198.18.0.1 dst_port=53 dns_name=n{id}.example");
        parse_upsert(id, &terms, Action::Drop)
    };
    // The first batch builds the index, and the others edit it.
    for ids in [0..100, 100..200, 200..400, 400..10_000] {
        apply_changes(&data_plane, ids.clone().map(build_rule));
        for (port, suffix, passed_count) in
            [(53, "EXAMPLE", 0), (53, "test", 100), (54, "example", 100)]
        {
            let build_frame = |id| build_query(port, format!("www.N{id}.{suffix}"));
            let frames = ids.clone().rev().take(100).map(build_frame);
            let count = count_instructions(&data_plane, frames).unwrap();
            assert_eq!(count.passed_frames, passed_count);
            assert!(count.instructions < 100 * 2000, "{count:?} for {ids:?}");
        }
    }
}

/// The kernel splits a test frame after about 3,500 bytes. Extension headers move the query there.
#[test]
#[ignore = "needs root"]
fn name_is_read_across_two_buffers() {
    isolate_thread();
    let data_plane = create_data_plane(&build_config());
    apply_changes(
        &data_plane,
        [parse_upsert(1, "dns_name=bank.example", Action::Drop)],
    );
    let mut header = PacketHeader::new("2001:db8::1".parse().unwrap(), protocol::UDP);
    header.length = 9000;
    let mut frames = ["x.bank.example", "x.bank.exampla"].map(|name| {
        let name: DnsSuffix = name.parse().unwrap();
        [
            &build_frame(&header)[..62],
            &name.build_query(protocol::UDP),
        ]
        .concat()
    });
    for extension_count in 0.. {
        let actions = frames.each_mut().map(|frame| {
            frame.resize(9014, 0);
            let action = process_frame(&data_plane, frame).unwrap();
            let next_header = std::mem::replace(&mut frame[20], 60);
            frame.splice(54..54, [next_header, 0, 0, 0, 0, 0, 0, 0]);
            action
        });
        if !take_samples(&data_plane)[0].header.has_transport() {
            return assert!(extension_count > 400);
        }
        assert_eq!(
            actions,
            [XdpAction::Drop, XdpAction::Pass],
            "{extension_count}"
        );
    }
}
