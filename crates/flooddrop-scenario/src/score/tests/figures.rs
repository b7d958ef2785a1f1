use serde_json::json;

use super::*;
use crate::record::CounterRecord;
use crate::report::TimeToDrop::{Milliseconds, Never};

#[track_caller]
fn assert_close(actual: f64, expected: f64, relative_tolerance: f64) {
    assert!(
        (actual - expected).abs() <= expected * relative_tolerance,
        "{actual} differs from {expected}"
    );
}

#[test]
fn an_exact_rule_has_the_known_figures() {
    let report = Records::with_mitigation("", EXACT_MATCH).score_records();
    assert!(report.has_passed(), "{report}");
    let expected = json!([{
        "name": "syn", "victims": ["198.18.0.1"], "pps": 10_000_000, "outcome": "dropped",
        "sites": [{
            "site": 0, "threshold_multiple": 10.0, "time_to_drop_ms": 200, "crashed_fraction": 0.0,
            "slowest_server": "site0-server1", "pulse_time_to_drop_ms": [200]
        }],
        "fleet_time_to_drop_ms": 500, "dropped_fraction": 1.0, "leaked_packets": 1_500_000,
        "leaked_fraction": 0.0075, "lapse_count": 0, "breakdown": report.floods[0].breakdown
    }]);
    assert_eq!(json!(report.floods), expected);
    assert_eq!(report.leaked_fraction, Some(0.0075));
    assert!(
        report
            .to_string()
            .ends_with("; 0.750% of the floods' packets leaked")
    );
    assert_eq!(
        json!(report.collateral),
        json!({"all": 0.0, "victim": 0.0, "worst_flow": 0.0})
    );
    assert_eq!(
        (report.automatic_rule_count, report.max_rule_propagation_ms),
        (2, 100)
    );
}

#[test]
fn blackholing_exceeds_every_collateral_limit() {
    let report = Records::with_mitigation("", "dst_addr=198.18.0.1").score_records();
    assert_eq!(
        (report.violations.len(), report.exceeded_limits.len()),
        (0, 3)
    );
    assert_close(report.collateral.all, 0.25, 0.05);
    assert_close(report.collateral.victim, 1.0, 1e-9);
}

#[test]
fn collateral_is_the_worst_second_at_any_site() {
    let mut records = Records::with_mitigation("", EXACT_MATCH);
    records.add_event(
        &[3],
        20.75,
        None,
        &build_upsert(RuleId::Local(9), 1, "dst_addr=198.18.0.1"),
    );
    records.add_event(&[3], 21.25, None, &build_expiry(RuleId::Local(9)));
    assert_close(records.score_records().collateral.victim, 0.25, 1e-6);
}

#[test]
fn a_rare_victim_is_sampled_further() {
    let text = SCENARIO.replace("198.18.0.0/30", "198.18.0.0/16");
    let mut records = Records::with_mitigation("", "dst_addr=198.18.0.1 tcp_flags=S");
    records.scenario = Scenario::parse_text(&text).unwrap();
    let collateral = records.score_records().collateral;
    assert_close(collateral.victim, 0.04, 0.35);
    // The victim gets 30 pps of the flow, which is too little for `worst_flow`.
    assert!(collateral.worst_flow < 0.001);
}

#[test]
fn a_figure_near_its_limit_is_scored_on_more_headers() {
    let report =
        Records::with_mitigation("", &format!("{EXACT_MATCH} tcp_window=0-64945")).score_records();
    assert!(report.has_passed(), "{report}");
    assert_eq!(report.scored_headers_per_flow, 320_000);
    assert_close(report.floods[0].dropped_fraction.unwrap(), 0.991, 0.001);
}

#[test]
fn a_rate_limit_drops_the_excess_of_all_flows_that_it_matches() {
    let mut records = Records::new("");
    let limit = build_rule(
        RuleId::Local(1),
        1,
        Action::RateLimit { pps: 1_050_000 },
        "dst_addr=198.18.0.1",
    );
    records.add_event(&[0, 1], 10.0, None, &Change::Upsert(limit));
    let report = records.score_records();
    assert_close(report.floods[0].dropped_fraction.unwrap(), 0.8, 0.01);
    assert_close(report.collateral.victim, 0.8, 0.01);
}

#[test]
fn allowlisted_packets_are_left_out_of_a_flood() {
    let text = SCENARIO.replace("length = 40", r#"length = 40, src_addr = "192.0.2.0/23""#);
    let mut records = Records::with_mitigation("", EXACT_MATCH);
    records.scenario = Scenario::parse_text(&text).unwrap();
    let flood = &records.score_records().floods[0];
    assert_eq!(
        (flood.sites[0].time_to_drop_ms, flood.dropped_fraction),
        (Milliseconds(200), Some(1.0))
    );
    assert_close(flood.leaked_packets as f64, 750_000.0, 0.03);
}

#[test]
fn a_server_killed_before_it_drops_is_not_timed() {
    let mut records =
        Records::new("[[fault]]\nat_s = 10.05\naction = \"kill\"\nsite = 0\nservers = 1");
    records.add_event(
        &[0, 2, 3],
        10.3,
        Some(2),
        &build_upsert(RuleId::Global(2), 1, EXACT_MATCH),
    );
    let report = records.score_records();
    assert!(report.has_passed(), "{report}");
    let flood = &report.floods[0];
    assert_eq!(
        (flood.sites[0].time_to_drop_ms, flood.leaked_packets),
        (Milliseconds(300), 3_000_000)
    );
    assert_close(flood.sites[0].crashed_fraction, 0.5, 0.0);
}

#[test]
fn the_fleet_figure_starts_when_an_attacked_site_is_connected() {
    let fault = "[[fault]]\nat_s = 5\naction = \"partition\"\nsite = 0\nservers = \"0-1\"\n";
    let local_rule = build_upsert(RuleId::Local(1), 1, EXACT_MATCH);
    let mut records = Records::new(fault);
    records.add_event(&[0, 1], 10.1, None, &local_rule);
    let report = records.score_records();
    assert!(
        report.has_passed()
            && json!(report.floods[0])
                .get("fleet_time_to_drop_ms")
                .is_none(),
        "{report}"
    );

    let mut records = Records::new(&format!("{fault}duration_s = 15"));
    records.add_event(&[0, 1], 10.1, None, &local_rule);
    records.add_event(
        &ALL_NODES,
        20.7,
        Some(2),
        &build_upsert(RuleId::Global(2), 1, EXACT_MATCH),
    );
    assert_eq!(
        records.score_records().floods[0].fleet_time_to_drop_ms,
        Some(Milliseconds(700))
    );
}

#[test]
fn a_rule_that_expired_during_a_partition_has_five_seconds_to_return() {
    let measure_fleet = |return_s| {
        let fault = "[[fault]]\nat_s = 12\naction = \"partition\"\nsite = 0\nservers = \"0-1\"\nduration_s = 8";
        let mut records = Records::with_mitigation(fault, EXACT_MATCH);
        records.add_event(&[2, 3], 15.0, Some(3), &build_expiry(RuleId::Global(2)));
        records.add_event(&[0, 1], 20.1, Some(3), &build_expiry(RuleId::Global(2)));
        records.add_event(
            &ALL_NODES,
            return_s,
            Some(4),
            &build_upsert(RuleId::Global(4), 1, EXACT_MATCH),
        );
        records.score_records().floods[0].fleet_time_to_drop_ms
    };
    assert_eq!(measure_fleet(24.9), Some(Milliseconds(500)));
    assert_eq!(measure_fleet(25.1), Some(Milliseconds(15_100)));
}

#[test]
fn each_pulse_is_timed() {
    let mut records = Records::new("pulse = { on_s = 4, off_s = 6 }");
    records.add_event(
        &ALL_NODES,
        10.2,
        Some(2),
        &build_upsert(RuleId::Global(2), 1, EXACT_MATCH),
    );
    records.add_event(&ALL_NODES, 16.0, Some(3), &build_expiry(RuleId::Global(2)));
    assert_eq!(
        records.score_records().floods[0].sites[0].pulse_time_to_drop_ms,
        [Milliseconds(200), Never]
    );

    records.add_event(
        &ALL_NODES,
        20.6,
        Some(4),
        &build_upsert(RuleId::Global(4), 1, EXACT_MATCH),
    );
    let flood = &records.score_records().floods[0];
    assert_eq!(
        flood.sites[0].pulse_time_to_drop_ms,
        [Milliseconds(200), Milliseconds(600)]
    );
    assert_close(flood.dropped_fraction.unwrap(), 1.0, 1e-9);
}

#[test]
fn a_ramp_is_timed_from_the_threshold() {
    let mut records = Records::new("ramp_s = 10");
    records.add_event(
        &ALL_NODES,
        11.4,
        Some(2),
        &build_upsert(RuleId::Global(2), 1, EXACT_MATCH),
    );
    assert_eq!(
        records.score_records().floods[0].sites[0].time_to_drop_ms,
        Milliseconds(400)
    );
}

#[test]
fn chatter_is_the_mean_of_the_worst_ten_seconds() {
    let mut records = Records::with_mitigation("", EXACT_MATCH);
    for (node, time_s, site_datagrams) in [
        (0, 2.5, 100),
        (1, 3.5, 200),
        (2, 4.5, 250),
        (0, 12.5, 500),
        (0, 25.5, 700),
    ] {
        records.agents[node].push((
            time_s,
            AgentRecord::Counters(
                CounterRecord {
                    site_datagrams,
                    ..CounterRecord::new(2)
                }
                .into(),
            ),
        ));
    }
    assert_eq!(
        json!(records.score_records())["site_datagrams_per_s"],
        json!({"normal": 30.0, "attack": 70.0})
    );
}
