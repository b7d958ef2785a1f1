//! Attack records, alerts and overload limits.

use flooddrop_core::{Action, Evidence, Origin, Policy, Rule, RuleId, SiteId};
use flooddrop_detect::{AttackEventKind, AttackStatus, Confirmation, KeyState, NewRule, Suspect};

use crate::site::{RANDOM_UDP, SYN_FLOOD, TestSite, WEB, override_fields};

#[test]
fn flood_is_one_attack_that_starts_and_ends() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    site.add_flow(4e6, SYN_FLOOD);
    site.run_for(2000);
    assert_eq!(
        site.detectors[0].list_attacks(),
        site.detectors[3].list_attacks()
    );
    site.flows.pop();
    site.run_for(4000);
    let events = site.list_attack_events();
    let steps: Vec<_> = events
        .iter()
        .map(|event| (event.kind, event.attack.status))
        .filter(|(kind, _)| *kind != AttackEventKind::Updated)
        .collect();
    assert_eq!(
        steps,
        [AttackEventKind::Started, AttackEventKind::Ended]
            .map(|kind| (kind, AttackStatus::Mitigated))
    );
    assert!(
        (3_500_000..5_000_000).contains(&events.last().unwrap().attack.peak_pps),
        "{events:#?}"
    );
}

#[test]
fn inseparable_excess_is_alerted_and_limited_only_at_overload() {
    let mut site = TestSite::with_web_baseline(3, Policy::default());
    site.add_flow(3e6, &override_fields(WEB, "dst_addr = '198.18.0.0'"));
    site.run_for(3000);
    let attacks = site.detectors[0].list_attacks();
    let alerts: Vec<_> = attacks
        .iter()
        .map(|attack| (attack.victim.to_string(), attack.status))
        .collect();
    assert_eq!(
        alerts,
        [("198.18.0.0".to_owned(), AttackStatus::Unmitigated)]
    );
    assert!(site.table.rules.is_empty());

    site.flows[1].pps = 18e6;
    site.run_for(3000);
    let [rule, service_limit] = &site.table.rules[..] else {
        panic!("expected two rules: {:#?}", site.table.rules)
    };
    assert!(service_limit.action < rule.action, "{service_limit:?}");
    assert!(service_limit.matcher.to_string().contains("dst_port=443"));
    assert!(
        matches!(
            rule.action,
            Action::RateLimit {
                pps: 3_800_000..4_400_000
            }
        ),
        "{rule:?}"
    );
    assert_eq!(rule.matcher.to_string(), "dst_addr=198.18.0.0");
    assert!(
        site.decisions
            .iter()
            .any(|decision| decision.renewals == [rule.id, service_limit.id])
    );
}

#[test]
fn traffic_that_moves_between_servers_is_no_excess() {
    let mut site = TestSite::with_web_baseline(12, Policy::default());
    site.detectors.truncate(6);
    site.run_for(4000);
    assert!(
        site.list_attack_events().is_empty(),
        "{:#?}",
        site.list_attack_events()
    );
}

#[test]
fn unmitigated_attack_names_the_missing_evidence_and_a_rule() {
    let mut site = TestSite::with_web_baseline(3, Policy::default());
    let crowd = override_fields(WEB, "dst_addr = '198.19.0.7'; dst_port = 8443");
    site.add_flow(3e6, &crowd);
    site.run_for(3000);
    let [attack] = &site.detectors[0].list_attacks()[..] else {
        panic!("expected one attack")
    };
    assert_eq!(
        (attack.status, attack.dropped_pps),
        (AttackStatus::Unmitigated, 0)
    );
    assert!(
        attack.missing_evidence[0].contains("a rule needs 12"),
        "{attack:?}"
    );
    let suggested = attack.suggested_match.as_ref().unwrap();
    assert!(
        crate::site::create_generator(&crowd, 1)
            .take(100)
            .all(|header| suggested.matches(&header)),
        "{suggested}"
    );
}

#[test]
fn flood_and_crowd_at_neighbors_are_two_attacks() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    site.batch_interval_ms = 50;
    site.add_flow(12e6, SYN_FLOOD);
    site.add_flow(3e6, &override_fields(WEB, "dst_addr = '198.18.0.3'"));
    site.run_for(12_000);
    let attacks = site.detectors[0].list_attacks();
    let statuses: Vec<_> = attacks.iter().map(|attack| attack.status).collect();
    assert_eq!(
        statuses,
        [AttackStatus::Mitigated, AttackStatus::Unmitigated]
    );
    assert!(
        (137_000_000..145_000_000).contains(&attacks[0].dropped_packets),
        "{attacks:?}"
    );
}

/// Returns an attack's packets in percent of its 3 s of `flow` at 4 Mpps, at a server with
/// `normal_pps`: the dropped ones, and those that passed.
fn measure_total_percents(normal_pps: f64, flow: &str) -> [u64; 2] {
    let mut site = TestSite::new(1);
    site.add_flow(normal_pps, WEB);
    site.run_for(30_000);
    site.add_flow(4e6, flow);
    site.run_for(3000);
    site.flows.pop();
    site.run_for(15_000);
    let events = site.list_attack_events();
    let attack = &events.last().unwrap().attack;
    [attack.dropped_packets, attack.passed_packets].map(|count| count / 120_000)
}

/// After the flood, a server with under 128 samples per second falls back to a longer probe window,
/// which has the flood's last seconds again.
#[test]
fn attack_counts_each_packet_once_at_busy_and_quiet_servers() {
    let crowd = override_fields(WEB, "dst_addr = '198.19.0.7'; dst_port = 8443");
    for normal_pps in [1e6, 50e3, 10e3] {
        let [dropped, _] = measure_total_percents(normal_pps, SYN_FLOOD);
        // An alert counts only from its first measurement on.
        let [_, passed] = measure_total_percents(normal_pps, &crowd);
        assert!(
            (90..=103).contains(&dropped) && (80..=103).contains(&passed),
            "{dropped}% dropped and {passed}% passed, at {normal_pps} pps"
        );
    }
}

#[test]
fn only_a_lasting_leak_makes_a_dropped_flood_unmitigated() {
    let policy = Policy {
        threshold_pps: 200_000,
        ..Policy::default()
    };
    let mut site = TestSite::with_policy(2, policy);
    site.add_flow(25e3, &override_fields(WEB, "dst_addr = '198.18.0.1'"));
    site.run_for(15_000);
    site.add_flow(
        6e5,
        &override_fields(RANDOM_UDP, "src_port = 123; length = 468"),
    );
    site.run_for(2000);
    site.decisions.clear();
    for (pps, duration_ms) in [(70e3, 400), (25e3, 3000)].repeat(5) {
        site.flows[0].pps = pps;
        site.run_for(duration_ms);
    }
    assert_eq!(site.list_attack_events().len(), 0);
    site.flows[0].pps = 90e3;
    site.run_for(4000);
    assert_eq!(
        site.detectors[0].list_attacks()[0].status,
        AttackStatus::Unmitigated
    );
}

#[test]
fn overload_limit_takes_from_the_heaviest_sources_first() {
    let mut site = TestSite::with_web_baseline(3, Policy::default());
    let clients = override_fields(WEB, "dst_addr = '198.18.0.0'");
    site.add_flow(3e6, &clients);
    site.add_flow(
        15e6,
        &override_fields(&clients, "src_addr = ['11.0.0.1', '12.3.4.0/24']"),
    );
    site.run_for(3000);
    site.assert_no_drop_rule();
    let get_limit = |matcher: &str| {
        let mut rules = site.table.rules.iter();
        rules
            .rfind(|rule| rule.matcher.to_string() == matcher)
            .map(|rule| rule.action)
    };
    // Each server has room for 3 Mpps from these two, beside its other 2 Mpps.
    for source in ["11.0.0.1", "12.3.4.0/24"] {
        let limit = get_limit(&format!("dst_addr=198.18.0.0 src_addr={source}"));
        assert!(
            matches!(
                limit,
                Some(Action::RateLimit {
                    pps: 1_300_000..1_700_000
                })
            ),
            "{limit:?}"
        );
    }
    assert_eq!(site.table.rules.len(), 3, "{:#?}", site.table.rules);
}

#[test]
fn alert_on_a_prefix_does_not_count_the_dropped_flood_of_an_address_in_it() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    site.add_flow(4e6, &override_fields(WEB, "dst_addr = '198.18.0.0/29'"));
    site.run_for(2000);
    site.add_flow(12e6, SYN_FLOOD);
    site.run_for(3000);
    let attacks = site.detectors[0].list_attacks();
    let megapackets: Vec<_> = (attacks.iter())
        .map(|attack| [attack.excess_pps, attack.dropped_pps].map(|pps| pps / 1_000_000))
        .collect();
    assert!(
        matches!(megapackets[..], [[3 | 4, 0], [11 | 12, 11 | 12]]),
        "{attacks:#?}"
    );
}

#[test]
fn excess_of_an_open_alert_does_not_become_its_baseline() {
    let policy = Policy {
        threshold_pps: 200_000,
        ..Policy::default()
    };
    let mut site = TestSite::with_policy(1, policy);
    site.round_duration_ms = 300;
    site.add_flow(1e5, &override_fields(WEB, "dst_addr = '198.18.0.1'"));
    site.run_for(10_000);
    site.flows[0].pps = 8e5;
    site.run_for(150_000);
    let attacks = site.detectors[0].list_attacks();
    assert!(
        attacks[0].passed_pps - attacks[0].excess_pps < 130_000,
        "{attacks:?}"
    );
}

#[test]
fn alert_is_mitigated_while_an_operator_rule_drops_its_excess() {
    let mut site = TestSite::with_web_baseline(3, Policy::default());
    site.add_flow(3e6, &override_fields(WEB, "dst_addr = '198.19.0.7'"));
    site.run_for(3000);
    let matcher = "dst_addr=198.19.0.7".parse().unwrap();
    let rule = Rule::new(RuleId::Global(0), Origin::Operator, Action::Drop, matcher);
    let id = site.detectors[0].list_attacks()[0].id;
    for (rules, expected) in [
        (vec![rule.clone()], AttackStatus::Mitigated),
        (Vec::new(), AttackStatus::Unmitigated),
        (vec![rule], AttackStatus::Mitigated),
    ] {
        site.table.rules = rules;
        site.run_for(6000);
        let attacks = site.detectors[0].list_attacks();
        let states: Vec<_> = attacks
            .iter()
            .map(|attack| (attack.id, attack.status))
            .collect();
        assert_eq!(states, [(id, expected)]);
    }
    site.flows.pop();
    site.run_for(5000);
    assert_eq!(site.detectors[0].list_attacks(), []);
}

#[test]
fn excess_omits_the_normal_traffic_that_an_operator_rule_drops() {
    let service = override_fields(WEB, "dst_addr = '198.19.0.7'; length = 100");
    let mut site = TestSite::new(3);
    site.add_flow(2e6, &service);
    site.run_for(10_000);
    site.add_flow(3e6, &service);
    site.run_for(3000);
    let matcher = "dst_addr=198.19.0.7".parse().unwrap();
    let rule = Rule::new(RuleId::Global(0), Origin::Operator, Action::Drop, matcher);
    site.table.rules = vec![rule];
    site.run_for(6000);
    let attack = &site.detectors[0].list_attacks()[0];
    for pps in [attack.excess_pps, attack.peak_pps, attack.peak_bps / 800] {
        assert!((2_500_000..3_800_000).contains(&pps), "{attack:?}");
    }
}

/// Returns the attacks of a site that gets `flood_pps` of SYNs while another site challenges them.
fn count_attacks_under_foreign_challenge(flood_pps: f64) -> usize {
    let mut site = TestSite::new(4);
    for detector in &mut site.detectors {
        detector.set_site_count(2);
        detector.set_policy(&Policy {
            protected_prefixes: vec!["198.18.0.0/15".parse().unwrap()],
            ..Policy::default()
        });
    }
    site.add_flow(4e6, &override_fields(WEB, "dst_addr = '198.18.0.1'"));
    site.run_for(8000);
    let new_rule = NewRule {
        matcher: "dst_addr=198.18.0.1 protocol=tcp tcp_flags=S/SA"
            .parse()
            .unwrap(),
        action: Action::Challenge,
        evidence: Evidence::default(),
    };
    let state = KeyState {
        victim: "198.18.0.1".parse().unwrap(),
        suspects: Suspect::from_matches(Action::Challenge, &[&new_rule.matcher], true),
        confirmation: Confirmation {
            has_site_rule: true,
            total_pps: 0,
        },
    };
    site.install_rule(RuleId::Global, SiteId(1), new_rule);
    let syns = override_fields(WEB, "dst_addr = '198.18.0.1'; tcp_flags = 'S'");
    site.add_flow(flood_pps, &syns);
    for _ in 0..4 {
        site.detectors[0].add_key_states(site.now, vec![state.clone()]);
        site.run_for(1000);
    }
    site.detectors[0].list_attacks().len()
}

#[test]
fn clients_that_another_sites_challenge_matches_are_no_attack() {
    assert_eq!(count_attacks_under_foreign_challenge(0.0), 0);
    assert_eq!(count_attacks_under_foreign_challenge(400e3), 1);
}
