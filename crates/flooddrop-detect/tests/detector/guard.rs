//! Another site's rule is held where it would drop legitimate traffic.

use flooddrop_core::{Action, Evidence, Policy, RuleId, SiteId};
use flooddrop_detect::{AttackStatus, NewRule};

use crate::site::{RANDOM_UDP, TestSite, WEB, override_fields};

/// Installs another site's rule, and returns the number of servers that hold it at once.
fn install_foreign_rule(site: &mut TestSite, matcher: &str) -> usize {
    let evidence = Evidence {
        baseline_sample_count: 100_000,
        ..Evidence::default()
    };
    let rule = NewRule {
        matcher: matcher.parse().unwrap(),
        action: Action::Drop,
        evidence,
    };
    site.install_rule(RuleId::Global, SiteId(1), rule)
}

/// Returns the number of servers that hold the first rule.
fn count_holds(site: &mut TestSite) -> usize {
    let holds = site
        .detectors
        .iter_mut()
        .map(|detector| detector.handle_rule_added(site.now, &site.table.rules[0]));
    holds.filter(|is_held| *is_held).count()
}

#[test]
fn rule_that_matches_a_large_flow_is_held_before_it_drops_anything() {
    let mut site = TestSite::with_web_baseline(6, Policy::default());
    assert_eq!(
        install_foreign_rule(&mut site, "dst_addr=198.18.0.0 protocol=tcp dst_port=80"),
        6
    );
    site.run_for(5000);
    assert_eq!(count_holds(&mut site), 6);
    assert_eq!(
        site.detectors[5].list_attacks()[0].status,
        AttackStatus::RuleHeld
    );
}

#[test]
fn rule_that_matches_a_small_flow_is_held_everywhere_after_one_round() {
    let mut site = TestSite::new(24);
    site.add_flow(6e6, WEB);
    site.add_flow(2000.0, &override_fields(RANDOM_UDP, "dst_port = 5060"));
    site.run_for(8000);
    assert!((1..24).contains(&install_foreign_rule(
        &mut site,
        "dst_addr=198.18.0.1 protocol=udp"
    )));
    site.run_for(20);
    assert_eq!(count_holds(&mut site), 24);
}

#[test]
fn rule_with_collateral_within_the_limits_is_enforced() {
    let mut site = TestSite::with_web_baseline(12, Policy::default());
    install_foreign_rule(
        &mut site,
        "dst_addr=198.18.0.0 protocol=tcp src_addr=11.0.0.0/9",
    );
    site.run_for(20);
    assert_eq!(count_holds(&mut site), 0);
}

#[test]
fn question_of_one_server_does_not_interrupt_the_others() {
    let mut site = TestSite::with_web_baseline(6, Policy::default());
    site.add_flow(2e4, RANDOM_UDP).server = Some(3);
    site.run_for(1300);
    assert_eq!(
        install_foreign_rule(&mut site, "dst_addr=198.18.0.1 protocol=udp"),
        1
    );
    for _ in 0..100 {
        site.run_for(1);
        assert!(count_holds(&mut site) <= 1);
    }
    assert_eq!(count_holds(&mut site), 0);
}

#[test]
fn rule_is_enforced_where_its_flood_has_run_below_the_threshold() {
    let mut site = TestSite::with_web_baseline(6, Policy::default());
    site.add_flow(2e5, RANDOM_UDP);
    site.run_for(10_000);
    site.assert_no_drop_rule();
    install_foreign_rule(&mut site, "dst_addr=198.18.0.1 protocol=udp");
    site.run_for(20);
    assert_eq!(count_holds(&mut site), 0);
}

#[test]
fn rule_is_checked_at_any_rate_of_churn() {
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    for index in 0..10_000 {
        assert_eq!(
            install_foreign_rule(
                &mut site,
                &format!("dst_addr=198.19.0.1 protocol=udp src_port={index}")
            ),
            0
        );
    }
    assert_eq!(
        install_foreign_rule(&mut site, "dst_addr=198.18.0.0 protocol=tcp dst_port=80"),
        2
    );
}

#[test]
fn foreign_rules_share_the_collateral_budget_of_their_victim() {
    let mut site = TestSite::with_web_baseline(12, Policy::default());
    for index in 0..12 {
        install_foreign_rule(
            &mut site,
            &format!(
                "dst_addr=198.18.0.0 protocol=tcp dst_port=443 src_addr={}.0.0.0/8",
                20 + index
            ),
        );
        site.run_for(if index < 4 { 100 } else { 0 });
    }
    site.run_for(100);
    let rules = site.table.rules.iter();
    let enforced_count = rules
        .filter(|rule| !rule.id.is_local() && !site.detectors[0].handle_rule_added(site.now, rule))
        .count();
    assert!(
        (1..=3).contains(&enforced_count),
        "{enforced_count} rules of 0.4% each are enforced"
    );
}

#[test]
fn earlier_reflection_in_the_baseline_holds_no_rule_but_steady_replies_do() {
    let protect_prefix = |site: &mut TestSite, prefix: &str| {
        let policy = Policy {
            protected_prefixes: vec![prefix.parse().unwrap()],
            ..Policy::default()
        };
        for detector in &mut site.detectors {
            detector.set_policy(&policy);
        }
    };
    let replies = "dst_addr = '198.19.0.9'\nprotocol = 'udp'\nsrc_port = 123\nlength = 468\npayload_prefix = 0xd700032a";
    for (later_pps, expected_count) in [(0.0, 0), (500.0, 2)] {
        let mut site = TestSite::new(2);
        site.add_flow(2e5, WEB);
        // The site judges no flood at an unprotected address, so it learns this one.
        protect_prefix(&mut site, "198.18.0.0/16");
        site.run_for(60_000);
        site.add_flow(2e6, replies);
        site.run_for(14_000);
        site.flows[1].pps = later_pps;
        site.run_for(660_000);
        protect_prefix(&mut site, "198.18.0.0/15");
        install_foreign_rule(&mut site, "dst_addr=198.19.0.9 protocol=udp src_port=123");
        site.run_for(2000);
        assert_eq!(count_holds(&mut site), expected_count);
        assert_eq!(site.detectors[0].list_attacks().len(), expected_count / 2);
    }
}

#[test]
fn earlier_burst_from_an_amplifier_port_holds_a_rule_if_its_sources_repeat() {
    for (sources, expected_count) in [("81.2.0.0/29", 2), ("81.0.0.0/8", 0)] {
        let mut site = TestSite::new(2);
        site.add_flow(2e5, WEB);
        site.run_for(60_000);
        let stream = format!(
            "dst_addr = '198.19.0.9'\nsrc_addr = '{sources}'\nprotocol = 'udp'\nsrc_port = 10001\nlength = 200"
        );
        site.add_flow(3000.0, &stream);
        site.run_for(20_000);
        site.flows[1].pps = 0.0;
        site.run_for(690_000);
        install_foreign_rule(&mut site, "dst_addr=198.19.0.9 protocol=udp src_port=10001");
        site.run_for(2000);
        assert_eq!(count_holds(&mut site), expected_count, "sources: {sources}");
    }
}

#[test]
fn rule_that_a_slow_site_has_cleared_is_cleared_by_a_second_count() {
    for delay_ms in [1900, 2300, 2700] {
        let mut site = TestSite::new(6);
        site.add_flow(6e5, WEB);
        site.run_for(30_000);
        site.round_duration_ms = 700;
        let carpet = "dst_addr = '198.18.0.0/22'; dst_port = '444-65535'";
        site.add_flow(1e5, &override_fields(RANDOM_UDP, carpet));
        site.run_for(delay_ms);
        install_foreign_rule(&mut site, "dst_addr=198.18.0.0/22 protocol=udp");
        site.run_for(4500);
        assert_eq!(count_holds(&mut site), 0);
        // The servers now check the rule as if it had only just arrived.
        for detector in &mut site.detectors {
            detector.handle_rule_removed(site.table.rules[0].id);
        }
        count_holds(&mut site);
        site.run_for(6000);
        assert_eq!(count_holds(&mut site), 0, "delay_ms: {delay_ms}");
    }
}
