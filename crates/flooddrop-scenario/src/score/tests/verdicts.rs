use super::*;
use crate::report::FloodOutcome;
use crate::report::TimeToDrop::{Milliseconds, Never};

/// Scores [`SCENARIO`] after `replacements`. Every server installs `rules` at 10.1 s.
fn score_variant(replacements: &[(&str, &str)], rules: &[(Action, &str)]) -> Report {
    let mut records = Records::new("");
    let text = replacements
        .iter()
        .fold(SCENARIO.to_owned(), |text, (old, new)| {
            text.replace(old, new)
        });
    records.scenario = Scenario::parse_text(&text).unwrap();
    for (revision, (action, matcher)) in (2..).zip(rules) {
        let rule = build_rule(RuleId::Global(revision), 1, *action, matcher);
        records.add_event(&ALL_NODES, 10.1, Some(revision), &Change::Upsert(rule));
    }
    records.score_records()
}

#[test]
fn a_flood_below_threshold_pps_counts_if_it_exceeds_another_threshold() {
    for (policy_key, expected_outcome, expected_site_count) in [
        ("rule_limit = 3", FloodOutcome::BelowThresholds, 0),
        ("threshold_bps = 130e6", FloodOutcome::BelowThresholds, 0),
        ("threshold_bps = 125e6", FloodOutcome::Missed, 2),
        (
            "fleet_threshold_pps = 801e3",
            FloodOutcome::BelowThresholds,
            0,
        ),
        ("fleet_threshold_pps = 800e3", FloodOutcome::Missed, 2),
        (
            "fleet_threshold_pps = 800e3, site_overrides = [{ site = 1, threshold_pps = 9e6 }]",
            FloodOutcome::Missed,
            1,
        ),
    ] {
        let report = score_variant(
            &[
                ("rule_limit = 3", policy_key),
                ("10e6\nsites = [0]", "800e3"),
            ],
            &[],
        );
        let flood = &report.floods[0];
        assert_eq!(
            (flood.outcome, flood.sites.len()),
            (expected_outcome, expected_site_count),
            "{policy_key}"
        );
        assert_eq!(
            report.to_string().contains("below the thresholds"),
            report.has_passed()
        );
    }
}

#[test]
fn a_challenged_flood_has_no_time_to_drop_and_fails() {
    let report = score_variant(
        &[],
        &[(Action::Challenge, "dst_addr=198.18.0.1 tcp_flags=S")],
    );
    assert!(!report.has_passed(), "{report}");
    let site = &report.floods[0].sites[0];
    assert_eq!(
        (site.time_to_drop_ms, site.time_to_challenge_ms),
        (Never, Some(Milliseconds(100)))
    );
    assert_eq!(
        (report.floods[0].outcome, report.automatic_rule_count),
        (FloodOutcome::Challenged, 0)
    );
}

#[test]
fn a_counter_is_scored_with_the_values_of_each_moment() {
    let counter = [(
        "length = 40",
        "length = 40, payload_prefix = { over = '0-19999', step_per_s = 1000 }",
    )];
    let measure_time = |range| {
        let matcher = format!("{EXACT_MATCH} payload_prefix={range}");
        score_variant(&counter, &[(Action::Drop, &matcher)]).floods[0].sites[0].time_to_drop_ms
    };
    assert_eq!(measure_time("1000-19999"), Milliseconds(1000));
    assert_eq!(measure_time("0-19900"), Never);

    let past_values = format!("{EXACT_MATCH} payload_prefix=0-70");
    let report = score_variant(&counter, &[(Action::Drop, &past_values)]);
    assert_eq!(report.floods[0].leaked_packets, 200_000_000);
}

#[test]
fn path_mtu_messages_count_at_any_rate() {
    let measure_worst_flow = |icmp_code| {
        let flow = format!(
            "ttl = 9 }}\n[[flow]]\nname = 'icmp'\nkind = 'legitimate'\npps = 30\nfields = {{ dst_addr = '198.18.0.1', protocol = 'icmp', icmp_type = 3, icmp_code = {icmp_code}"
        );
        let rule = (Action::Drop, "dst_addr=198.18.0.1 protocol=icmp");
        score_variant(&[("ttl = \"1-200\"", &flow)], &[rule])
            .collateral
            .worst_flow
    };
    assert!(measure_worst_flow(4) > 0.99 && measure_worst_flow(3) < 0.01);
}

#[test]
fn an_allowlist_entry_with_a_port_covers_later_fragments() {
    let replacements = [
        ("0/24\" }", "0/24\", protocol = 'tcp', dst_port = 179 }"),
        ("length = 40", "src_addr = '192.0.2.7', fragment = 'later'"),
    ];
    assert_eq!(
        score_variant(&replacements, &[]).floods[0].leaked_packets,
        0
    );
}

#[test]
fn a_false_rule_lasts_until_its_last_part_ends_on_the_slowest_server() {
    let mut records = Records::new("");
    let (whole, part) = (RuleId::Local(1), RuleId::Local(2));
    let rule = build_upsert(whole, 1, "dst_addr=198.18.0.2");
    records.add_event(&[0, 1], 2.0, None, &rule);
    let rule = build_upsert(part, 1, "dst_addr=198.18.0.2 src_addr=0.0.0.0/1");
    records.add_event(&[0, 1], 2.5, None, &rule);
    records.add_event(&[0, 1], 2.5, None, &build_expiry(whole));
    records.add_event(&[0], 3.0, None, &build_expiry(part));
    records.add_event(&[1], 3.25, None, &build_expiry(part));
    let report = records.score_records();
    let durations_s = (report.automatic_rules.iter()).map(|rule| rule.duration_s);
    assert_eq!(durations_s.collect::<Vec<_>>(), [Some(1.25), Some(0.75)]);
    assert_eq!(Some(report.longest_false_rule_s), Some(1.25));
}

#[test]
fn a_rule_for_legitimate_traffic_is_false_during_a_flood_too() {
    let rules = [
        (Action::Drop, EXACT_MATCH),
        (Action::Drop, "dst_addr=198.18.0.2 length=64"),
    ];
    let report = score_variant(&[("4] }", "4] }, connection = 'established'")], &rules);
    assert_eq!((report.global_rule_count, report.false_rule_count), (2, 1));
    assert!(
        matches!(&report.exceeded_limits[..], [finding] if finding.contains("established")),
        "{report}"
    );
}

#[test]
fn a_rule_on_the_connection_state_passes_one_ack_in_256() {
    let acks = [("tcp_flags = \"S\", length", "connection = 'new', length")];
    let report = score_variant(
        &acks,
        &[(Action::Drop, "dst_addr=198.18.0.1 connection=new+closed")],
    );
    let fraction = report.floods[0].dropped_fraction.unwrap();
    assert!((0.994..0.998).contains(&fraction), "{fraction}");
}

#[test]
fn a_rate_limit_on_legitimate_traffic_is_false_unless_a_server_is_overloaded() {
    for (surge_pps, pps, expected_count) in [
        ("10e6", 4_000_000, 0),
        ("10e6", 1000, 1),
        ("7e6", 4_000_000, 1),
    ] {
        let report = score_variant(
            &[("\"flood\"", "'legitimate'"), ("10e6", surge_pps)],
            &[(Action::RateLimit { pps }, "dst_addr=198.18.0.1")],
        );
        assert_eq!(report.false_rule_count, expected_count, "{report}");
        let is_rule_limit = |limit: &String| limit.contains("the scenario has no flood");
        assert!(report.exceeded_limits.iter().any(is_rule_limit), "{report}");
    }
}
