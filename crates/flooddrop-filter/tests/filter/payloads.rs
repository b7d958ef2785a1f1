//! Conditions on the payload and on sets, compared with the reference matcher.

use std::time::Instant;

use flooddrop_core::dns::DnsSuffix;
use flooddrop_core::frame::{LinkType, parse_frame};
use flooddrop_core::{Action, FilterChange, PacketHeader, PacketView, RuleId, Verdict, protocol};
use flooddrop_filter::{Filter, RuleMatch, WorkerConfig};
use rand::RngExt;

use crate::model::{
    Generator, ReferenceFilter, count_payload_tables, generate_changes, get_verdict, parse_upsert,
};

#[test]
fn frames_get_the_reference_verdicts_with_deferred_conditions_and_limits_per_source() {
    let (mut packet_count, mut match_counts) = (0, [0; 3]);
    let mut payload_table_count = 0;
    for seed in 0..100 {
        let mut generator = Generator::new(seed);
        let (filter, mut reference) = (Filter::new(), ReferenceFilter::default());
        let mut worker = filter.create_worker(WorkerConfig {
            sample_rate: 1,
            packet_weight: 1,
        });
        let id_count = generator.select_value(&[4, 30, 200]);
        for _ in 0..8 {
            let mut changes = generate_changes(&mut generator, id_count);
            generator.add_deferred_conditions(&mut changes, seed % 2 == 0);
            filter.apply(&changes);
            reference.apply_changes(&changes);
            payload_table_count += count_payload_tables(&filter);
            // An empty frame is skipped, which shifts the indices of the others.
            let frames: Vec<_> = (0..300)
                .map(|_| match generator.rng.random_range(0..30) {
                    0 => Vec::new(),
                    _ => generator.generate_packet(&reference).1,
                })
                .collect();
            let (mut verdicts, mut samples) = (vec![Verdict::Drop; frames.len()], Vec::new());
            worker.classify_frames(LinkType::RawIp, &frames, &mut verdicts, &mut samples);
            let mut samples = samples.into_iter();
            for (frame, verdict) in frames.iter().zip(verdicts) {
                let Some(packet) = parse_frame(LinkType::RawIp, frame) else {
                    assert_eq!(verdict, Verdict::Pass);
                    continue;
                };
                let rules = reference.find_packet_rules(
                    &PacketView::new(&packet.header, packet.payload).with_sets(&reference.sets),
                );
                let context = format!("seed {seed}: expected {rules:?} for {frame:02x?}");
                assert_eq!(verdict, get_verdict(&rules), "{context}");
                // Without a packet to measure, a limit per source stands for the rules after it.
                let found = filter.find_packet_rule(&packet.header, packet.payload);
                let is_expected =
                    |rule: RuleMatch| rules.contains(&rule) || rule.action.is_per_source();
                assert!(found.map_or(rules.is_empty(), is_expected), "{context}");
                if found.is_none_or(|rule| rule.action != Action::Allow) {
                    let id = samples.next().unwrap().rule;
                    let is_expected = |id| rules.iter().any(|rule| rule.id == id);
                    assert!(id.map_or(rules.is_empty(), is_expected), "{context}");
                }
                let header_rules = reference.find_deciding_rules(&packet.header);
                let is_dropped = |rule: &RuleMatch| rule.get_verdict() == Verdict::Drop;
                let verdicts = filter.classify(&[packet.header]);
                assert_eq!(
                    verdicts == [Verdict::Drop],
                    header_rules.iter().any(is_dropped)
                );
                packet_count += 1;
                reference.count_deferred_matches(&rules, &mut match_counts);
            }
        }
    }
    assert!(
        match_counts.iter().all(|count| *count > packet_count / 100),
        "the conditions decided {match_counts:?} of {packet_count} packets"
    );
    assert!(payload_table_count > 200, "{payload_table_count} tables");
}

/// Returns the condition of rule `id` in a list of names or of signatures, and a payload that meets it.
fn build_list_entry(is_name: bool, id: u64) -> (String, Vec<u8>) {
    if is_name {
        let name = format!(
            "n{id}.{}example",
            "a.".repeat(usize::from(id.is_multiple_of(2)))
        );
        let query: DnsSuffix = format!("www.{name}").parse().unwrap();
        let query = query.build_query(protocol::UDP).to_ascii_uppercase();
        (format!("dns_name={name}"), query)
    } else {
        let payload = [[1; 8], id.to_be_bytes()].concat();
        (format!("payload=8:{id:016x}"), payload)
    }
}

fn build_list_rule(is_name: bool, id: u64) -> FilterChange {
    let terms = format!("dst_addr=198.18.0.1 {}", build_list_entry(is_name, id).0);
    parse_upsert(id, &terms, Action::Drop)
}

#[test]
fn time_per_packet_does_not_grow_with_the_names_or_signatures_of_one_destination() {
    let headers = [PacketHeader::new([198, 18, 0, 1].into(), protocol::UDP); 16];
    for (is_name, batch_length) in [(true, 20_000), (true, 20), (false, 20_000), (false, 20)] {
        let payload = build_list_entry(is_name, 0).1;
        let [short_time, long_time] = [10, 20_000].map(|rule_count| {
            let filter = Filter::new();
            let rules: Vec<_> = (1..=rule_count)
                .map(|id| build_list_rule(is_name, id))
                .collect();
            rules
                .chunks(batch_length)
                .for_each(|batch| filter.apply(batch));
            let measure_time = |_| {
                let start_time = Instant::now();
                let verdicts = filter.classify_packets(&headers, &|_| &payload);
                assert_eq!(verdicts, [Verdict::Pass; 16]);
                start_time.elapsed()
            };
            // The least of several times excludes preemption.
            (0..20).map(measure_time).min().unwrap()
        });
        assert!(
            long_time < 20 * short_time,
            "the rules are tested one by one: {long_time:?} against {short_time:?}"
        );
    }
}

#[test]
fn each_rule_of_a_long_list_decides_its_own_packets_until_it_is_removed() {
    let header = PacketHeader::new([198, 18, 0, 1].into(), protocol::UDP);
    for is_name in [false, true] {
        let filter = Filter::new();
        filter.apply((0..3000).map(|id| build_list_rule(is_name, id)));
        for id in 3000..6000 {
            let removal = FilterChange::Remove(RuleId::Global(2 * (id - 3000) / 3 * 3));
            filter.apply([build_list_rule(is_name, id), removal]);
        }
        filter.apply((0..2000).map(|id| FilterChange::Remove(RuleId::Global(3 * id))));
        for id in 0..6100 {
            let found = filter.find_packet_rule(&header, &build_list_entry(is_name, id).1);
            let expected = (id < 6000 && id % 3 != 0).then_some(RuleId::Global(id));
            assert_eq!(found.map(|rule| rule.id), expected);
        }
    }
}

#[test]
fn payloads_outside_the_headers_of_a_list_are_not_read() {
    let filter = Filter::new();
    filter.apply((0..100).map(|id| build_list_rule(true, id)));
    assert!(count_payload_tables(&filter) > 0);
    let headers = [
        PacketHeader::new([198, 18, 0, 2].into(), protocol::UDP),
        PacketHeader::new([198, 18, 0, 1].into(), protocol::ICMP),
    ];
    let verdicts = filter.classify_packets(&headers, &|index| panic!("packet {index} was read"));
    assert_eq!(verdicts, [Verdict::Pass; 2]);
}

#[test]
fn rules_with_more_shapes_than_tables_still_match() {
    let header = PacketHeader::new([198, 18, 0, 1].into(), protocol::UDP);
    let build_rule = |id: u64| {
        let (mask, value) = (id / 2 + 1, id);
        let terms = format!("payload=0:{value:04x}{mask:04x}/ffff{mask:04x}");
        parse_upsert(id, &terms, Action::Drop)
    };
    for batch_length in [1, 3000] {
        let (filter, rules) = (Filter::new(), (0..3000).map(build_rule).collect::<Vec<_>>());
        rules
            .chunks(batch_length)
            .for_each(|batch| filter.apply(batch));
        assert_eq!(count_payload_tables(&filter), 256);
        for id in 0..3000_u16 {
            let payload = [id.to_be_bytes(), [u8::MAX; 2]].concat();
            let found = filter.find_packet_rule(&header, &payload);
            assert_eq!(found.map(|rule| rule.id), Some(RuleId::Global(id.into())));
        }
    }
}
