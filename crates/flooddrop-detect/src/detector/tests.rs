//! Tests of the site rate, renewal and the guard on one detector.

use flooddrop_core::Evidence;

use super::*;
use crate::fixtures::draw_headers;
use crate::{NewRule, RuleList, SaturationCause};

const WEB: &str =
    "protocol = 'tcp'; dst_port = 443; tcp_flags = ['A', 'PA']; ttl = ['44-60', '108-124']";
const QUIC: &str = "dst_addr = '198.18.8.53'; src_addr = { over = '0.0.0.0/0', count = 500000, zipf = 0.8 }; protocol = 'udp'; dst_port = 443; length = ['60-100', '1200-1350']; payload_prefix = '1073741824-2147483647'; ttl = ['44-60', '108-124']";
const FLOOD: &str =
    "dst_addr = '198.18.8.53'; protocol = 'udp'; dst_port = '0-65535'; ttl = '1-255'";

pub(super) fn create_detector() -> Detector {
    let mut detector = Detector::new(DetectorConfig {
        site: SiteId(0),
        server: ServerId(0),
        seed: 1,
    });
    detector.set_policy(&Policy {
        protected_prefixes: vec!["198.18.0.0/15".parse().unwrap()],
        ..Policy::default()
    });
    detector
}

/// Sends 1 Mpps of `fields` for 5 s, and returns whether a rule was renewed in the last second.
fn send_traffic(detector: &mut Detector, rules: &RuleList, fields: &str) -> bool {
    let (mut now, mut is_renewed) = (detector.last_round_time, false);
    for (index, header) in draw_headers(5000, fields).into_iter().enumerate() {
        now += Duration::from_millis(1);
        detector.add_sample(now, &rules.build_sample(header, 1000));
        if now.as_millis().is_multiple_of(50) {
            let round = now.as_millis() / 50;
            let summary = detector.build_summary(now, round);
            let decision = detector.handle_merged(now, round, &summary, rules);
            is_renewed |= index >= 4000 && !decision.renewals.is_empty();
            detector.propose_queries(now);
        }
    }
    is_renewed
}

/// Adds the rule of a site without a baseline, and returns whether it is held.
fn add_foreign_rule(detector: &mut Detector, rules: &mut RuleList) -> bool {
    let rule = NewRule {
        matcher: "dst_addr=198.18.8.53 protocol=udp".parse().unwrap(),
        action: Action::Drop,
        evidence: Evidence::default(),
    };
    detector.handle_rule_added(
        detector.last_round_time,
        rules.add_rule(RuleId::Global, SiteId(1), rule),
    )
}

/// Merges 3 s of rounds in which each of `server_count` servers passes 1 Mpps.
fn observe_servers(detector: &mut Detector, server_count: u32) {
    for _ in 0..30 {
        let merged = Summary {
            contributor_count: server_count,
            passed_pps: u64::from(server_count) * 1_000_000,
            site_rate: detector.site_rate,
            ..Summary::default()
        };
        detector.absorb_summary(
            detector.last_round_time + Duration::from_millis(100),
            &merged,
        );
    }
}

#[test]
fn stored_site_rate_outlasts_an_empty_round() {
    let (mut detector, mut restarted) = (create_detector(), create_detector());
    observe_servers(&mut detector, 5);
    let stored = detector.export_baseline(detector.last_round_time);
    restarted
        .import_baseline(MonotonicTime::ZERO, &stored)
        .unwrap();
    restarted.absorb_summary(MonotonicTime::ZERO, &Summary::default());
    assert_eq!(restarted.site_rate.get_pps(), 5_000_000);
}

#[test]
fn site_rate_includes_servers_whose_traffic_starts_later() {
    let mut detector = create_detector();
    for server_count in 1..=4 {
        observe_servers(&mut detector, server_count);
    }
    assert_eq!(detector.site_rate.get_pps(), 4_000_000);
}

#[test]
fn rule_is_renewed_only_while_it_drops_a_flood() {
    let (mut detector, mut rules) = (create_detector(), RuleList::default());
    send_traffic(&mut detector, &rules, WEB);
    assert!(!add_foreign_rule(&mut detector, &mut rules));
    let renewals = [FLOOD, QUIC, FLOOD].map(|fields| send_traffic(&mut detector, &rules, fields));
    assert_eq!(renewals, [true, false, true]);
}

#[test]
fn rule_of_a_site_without_a_baseline_is_checked_against_a_short_history() {
    let (mut detector, mut rules) = (create_detector(), RuleList::default());
    send_traffic(&mut detector, &rules, QUIC);
    assert!(add_foreign_rule(&mut detector, &mut rules));
}

#[test]
fn unconfirmed_rule_is_kept_only_if_it_spares_the_baseline() {
    for (baseline, expected) in [(WEB, true), (QUIC, false)] {
        let (mut detector, mut rules) = (create_detector(), RuleList::default());
        send_traffic(&mut detector, &rules, baseline);
        let new_rule = NewRule {
            matcher: "dst_addr=198.18.8.53 protocol=udp".parse().unwrap(),
            action: Action::Drop,
            evidence: Evidence::default(),
        };
        let mut rule = rules.add_rule(RuleId::Local, SiteId(0), new_rule).clone();
        rule.author.reason = Some(SaturationCause::Unconfirmed.get_reason().into());
        detector.handle_rule_added(detector.last_round_time, &rule);
        let mut run_rounds = |contributor_count| {
            let run_round = |_| {
                let now = detector.last_round_time + Duration::from_millis(50);
                let summary = detector.build_summary(now, now.as_millis());
                detector.set_participation(contributor_count, 4);
                let decision = detector.handle_merged(now, now.as_millis(), &summary, &rules);
                detector.propose_queries(now);
                decision.saturation.confirmations
            };
            (0..10).flat_map(run_round).collect_vec().first().copied()
        };
        assert_eq!(run_rounds(2), None);
        assert_eq!(run_rounds(3), Some((rule.id, expected)));
    }
}
