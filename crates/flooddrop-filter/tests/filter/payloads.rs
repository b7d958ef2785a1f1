//! Conditions on the payload and on sets, compared with the reference matcher.

use std::time::Instant;

use flooddrop_core::dns::DnsSuffix;
use flooddrop_core::frame::{LinkType, parse_frame};
use flooddrop_core::{Action, PacketHeader, PacketView, Verdict, protocol};
use flooddrop_filter::{Filter, RuleMatch, WorkerConfig};
use rand::RngExt;

use crate::model::{Generator, ReferenceFilter, generate_changes, get_verdict, parse_upsert};

#[test]
fn frames_get_the_reference_verdicts_with_deferred_conditions_and_limits_per_source() {
    let (mut packet_count, mut match_counts) = (0, [0; 3]);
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
}

#[test]
#[should_panic(expected = "the names are tested one by one")]
fn known_bug_time_per_packet_grows_with_the_names_of_one_destination() {
    let name: DnsSuffix = "other.example".parse().unwrap();
    let query = name.build_query(protocol::UDP);
    let headers = [PacketHeader::new([198, 18, 0, 1].into(), protocol::UDP); 16];
    let [short_time, long_time] = [10, 20_000].map(|rule_count| {
        let filter = Filter::new();
        let build_rule = |id| {
            let terms = format!("dst_addr=198.18.0.1 dns_name=n{id}.example");
            parse_upsert(id, &terms, Action::Drop)
        };
        filter.apply((1..=rule_count).map(build_rule));
        let measure_time = |_| {
            let start_time = Instant::now();
            let verdicts = filter.classify_packets(&headers, &|_| &query);
            assert_eq!(verdicts, [Verdict::Pass; 16]);
            start_time.elapsed()
        };
        // The least of several times excludes preemption.
        (0..20).map(measure_time).min().unwrap()
    });
    assert!(
        long_time < 20 * short_time,
        "the names are tested one by one: {long_time:?} against {short_time:?}"
    );
}
