use super::*;
use crate::record::{
    CounterRecord, FlowCounts, Receipt, RecordedOutcome, RecordedRequest, RecordedWrite,
};

const UNUSED_MATCH: &str = "dst_addr=198.19.0.1";
const CHURN_ID: RuleId = RuleId::Global(3);

fn build_valid_records() -> Records {
    Records::with_mitigation("", EXACT_MATCH)
}

impl Records {
    fn add_operation(&mut self, time_s: f64, request: RecordedRequest, outcome: RecordedOutcome) {
        self.host.push((
            time_s,
            HostRecord::Operation(RecordedWrite {
                node: 0,
                latency_s: 0.1,
                ttl_s: 10.0,
                request,
                outcome,
            }),
        ));
    }

    /// The API acknowledges the rule [`CHURN_ID`] as revision 3, at 15 s.
    fn with_acknowledged_rule() -> Self {
        let mut records = build_valid_records();
        let digest = build_rule(CHURN_ID, 1, Action::Drop, UNUSED_MATCH).digest;
        let receipt = Receipt {
            id: CHURN_ID,
            version: 1,
            revision: Revision(3),
        };
        records.add_operation(
            15.0,
            RecordedRequest::Create { digest },
            RecordedOutcome::Saved(receipt),
        );
        records
    }

    fn with_applied_rule() -> Self {
        let mut records = Self::with_acknowledged_rule();
        records.add_event(
            &ALL_NODES,
            15.0,
            Some(3),
            &build_upsert(CHURN_ID, 1, UNUSED_MATCH),
        );
        records
    }
}

#[test]
fn the_unmodified_records_break_no_promise() {
    let mut records = Records::with_applied_rule();
    records.add_event(&ALL_NODES, 25.0, Some(4), &build_expiry(CHURN_ID));
    records.add_operation(
        26.0,
        RecordedRequest::Withdraw { id: CHURN_ID },
        RecordedOutcome::NotFound,
    );
    assert_eq!(records.score_records().violations, []);
}

#[test]
fn durability_catches_an_overwritten_acknowledgement() {
    let mut records = Records::with_acknowledged_rule();
    records.add_event(
        &ALL_NODES,
        16.0,
        Some(3),
        &build_upsert(CHURN_ID, 1, "dst_addr=198.19.0.2"),
    );
    records.assert_violation(Promise::Durability, "was acknowledged");
}

#[test]
fn durability_catches_a_forked_log() {
    let mut records = build_valid_records();
    records.add_event(
        &[0, 1],
        15.0,
        Some(3),
        &build_upsert(CHURN_ID, 1, UNUSED_MATCH),
    );
    records.add_event(&[2, 3], 15.1, Some(3), &Change::Other);
    records.assert_violation(Promise::Durability, "revision 3 is Other");
}

#[test]
fn durability_catches_a_snapshot_that_lacks_a_rule() {
    let mut records = Records::with_applied_rule();
    let rules = vec![
        build_allow_rule(),
        build_rule(RuleId::Global(2), 1, Action::Drop, EXACT_MATCH),
    ];
    records.agents[2].push((20.0, AgentRecord::Start));
    records.add_event(&[2], 20.0, Some(3), &build_snapshot(rules));
    records.assert_violation(Promise::Durability, "the snapshot of revision 3");
}

#[test]
fn durability_catches_an_early_expiry() {
    let mut records = Records::with_applied_rule();
    records.add_event(&ALL_NODES, 20.0, Some(4), &build_expiry(CHURN_ID));
    records.assert_violation(Promise::Durability, "expired at 20.000 s");
}

#[test]
fn durability_catches_a_rule_that_the_api_forgot() {
    let mut records = Records::with_applied_rule();
    records.add_operation(
        20.0,
        RecordedRequest::Withdraw { id: CHURN_ID },
        RecordedOutcome::NotFound,
    );
    records.assert_violation(Promise::Durability, "404");
}

#[test]
fn version_order_catches_a_resurrected_global_rule() {
    let mut records = Records::with_applied_rule();
    records.add_event(&ALL_NODES, 25.0, Some(4), &build_expiry(CHURN_ID));
    records.add_event(
        &ALL_NODES,
        26.0,
        Some(5),
        &build_upsert(CHURN_ID, 3, UNUSED_MATCH),
    );
    records.assert_violation(Promise::VersionOrder, "revision 5: rule g3 was reapplied");
}

#[test]
fn version_order_catches_a_local_rule_that_goes_back() {
    let mut records = build_valid_records();
    records.add_event(
        &[0],
        15.0,
        None,
        &build_upsert(RuleId::Local(1), 3, EXACT_MATCH),
    );
    records.add_event(
        &[0],
        16.0,
        None,
        &build_upsert(RuleId::Local(1), 2, EXACT_MATCH),
    );
    records.assert_violation(Promise::VersionOrder, "after version 3");
}

#[test]
fn version_order_catches_a_restored_disk() {
    let mut records = Records::with_mitigation(
        "[[fault]]\nat_s = 19\naction = \"kill\"\nsite = 1\nservers = 0\nduration_s = 1",
        EXACT_MATCH,
    );
    records.agents[2].push((20.0, AgentRecord::Start));
    records.add_event(
        &[2],
        20.1,
        Some(1),
        &build_snapshot(vec![build_allow_rule()]),
    );
    records.add_event(
        &[2],
        20.2,
        Some(2),
        &build_upsert(RuleId::Global(2), 1, EXACT_MATCH),
    );
    records.assert_violation(
        Promise::VersionOrder,
        "revision 1 was applied after revision 2",
    );
}

#[test]
fn propagation_catches_a_skipped_revision() {
    let mut records = build_valid_records();
    records.add_event(&[0, 1, 2], 15.0, Some(3), &Change::Other);
    records.add_event(&ALL_NODES, 16.0, Some(4), &Change::Other);
    records.assert_violation(Promise::Propagation, "directly after revision 2");
}

#[test]
fn propagation_catches_a_write_that_no_server_applies() {
    Records::with_acknowledged_rule()
        .assert_violation(Promise::Propagation, "revision 3 was committed");
}

#[test]
fn propagation_counts_only_connected_time() {
    let build_records = |catch_up_s| {
        let mut records = Records::with_mitigation(
            "[[fault]]\nat_s = 12\naction = \"partition\"\nsite = 1\nduration_s = 10",
            EXACT_MATCH,
        );
        records.add_event(&[0, 1], 13.0, Some(3), &Change::Other);
        records.add_event(&[2, 3], catch_up_s, Some(3), &Change::Other);
        records
    };
    let report = build_records(26.9).score_records();
    assert_eq!((report.violations.len(), report.max_catch_up_ms), (0, 4900));
    build_records(27.1).assert_violation(Promise::Propagation, "5.100 s of being connected");
}

#[test]
fn propagation_catches_a_rule_that_stays_local_unless_it_was_refused() {
    let mut records = Records::new("");
    records.add_event(
        &[0, 1],
        10.1,
        None,
        &build_upsert(RuleId::Local(1), 1, EXACT_MATCH),
    );
    records.assert_violation(Promise::Propagation, "never");
    records.add_event(&[0], 10.3, None, &Change::Refuse(Origin::Automatic));
    let report = records.score_records();
    assert_eq!((report.violations.len(), report.warnings.len()), (0, 1));
}

#[test]
fn mitigation_catches_partial_coverage() {
    let records = Records::with_mitigation("", &format!("{EXACT_MATCH} ttl=1-190"));
    records.assert_violation(Promise::Mitigation, "never");
    assert!(
        serde_json::json!(records.score_records().floods[0].sites[0].time_to_drop_ms).is_null()
    );
}

#[test]
fn mitigation_catches_a_gap_during_the_flood() {
    let mut records = build_valid_records();
    let observed = RuleRecord {
        is_enforced: false,
        ..build_rule(RuleId::Global(2), 1, Action::Drop, EXACT_MATCH)
    };
    records.add_event(&[1], 20.0, None, &Change::Upsert(observed));
    records.add_event(&[1], 20.0, None, &build_expiry(RuleId::Local(1)));
    records.add_event(
        &[1],
        20.1,
        None,
        &build_upsert(RuleId::Local(2), 1, EXACT_MATCH),
    );
    records.assert_violation(Promise::Mitigation, "10100 ms");
}

#[test]
fn allowlist_catches_a_drop_rule_that_precedes_it() {
    let mut records = build_valid_records();
    let drop_rule = build_rule(RuleId::Global(2), 1, Action::Drop, EXACT_MATCH);
    records.agents[2].push((20.0, AgentRecord::Start));
    records.add_event(&[2], 20.0, None, &build_snapshot(vec![drop_rule.clone()]));
    records.add_event(
        &[2],
        20.001,
        Some(2),
        &build_snapshot(vec![build_allow_rule(), drop_rule]),
    );
    records.assert_violation(
        Promise::AllowlistAndRuleLimit,
        "without the allowlist entry",
    );
}

#[test]
fn allowlist_catches_a_real_drop() {
    let mut records = build_valid_records();
    records.agents[0].push((
        20.0,
        AgentRecord::Counters(
            CounterRecord {
                allowlisted_dropped_packets: 1,
                ..CounterRecord::new(2)
            }
            .into(),
        ),
    ));
    records.assert_violation(Promise::AllowlistAndRuleLimit, "dropped 1 allowlisted");
}

#[test]
fn rule_limit_catches_an_overfull_log_and_a_lossy_merge() {
    let build_records = |wider_match| {
        let mut records = Records::with_applied_rule();
        records.add_event(
            &ALL_NODES,
            16.0,
            Some(4),
            &build_upsert(RuleId::Global(4), 1, "dst_addr=198.19.9.9"),
        );
        records.add_event(
            &ALL_NODES,
            17.0,
            Some(5),
            &build_upsert(RuleId::Global(5), 1, wider_match),
        );
        records.assert_violation(Promise::AllowlistAndRuleLimit, "holds 4 rules");
        records.add_event(
            &ALL_NODES,
            17.0,
            Some(6),
            &Change::End {
                id: CHURN_ID,
                reason: EndReason::Merge(RuleId::Global(5)),
            },
        );
        records
    };
    assert_eq!(
        build_records("dst_addr=198.19.0.0/24")
            .score_records()
            .violations,
        []
    );
    build_records("dst_addr=198.19.1.0/24")
        .assert_violation(Promise::AllowlistAndRuleLimit, "g3 was lost");
}

#[test]
fn cross_check_catches_a_filter_that_disagrees_with_its_events() {
    let build_records = |dropped_counts: [u64; 2]| {
        let mut records = build_valid_records();
        let flows = dropped_counts
            .map(|dropped| FlowCounts {
                classified: 10_000,
                dropped,
            })
            .into();
        records.agents[0].push((
            20.0,
            AgentRecord::Counters(
                CounterRecord {
                    duration_s: 0.25,
                    flows,
                    ..CounterRecord::default()
                }
                .into(),
            ),
        ));
        records
    };
    assert_eq!(build_records([1, 9_999]).score_records().violations, []);
    build_records([0, 9_950]).assert_violation(Promise::CrossCheck, "flow \"syn\"");
    build_records([50, 10_000]).assert_violation(Promise::CrossCheck, "flow \"web\"");
}

#[test]
fn a_node_that_exits_by_itself_is_a_violation() {
    let mut records = build_valid_records();
    records.host.push((
        12.0,
        HostRecord::NodeExit {
            description: "replica1 exited".to_owned(),
        },
    ));
    records.assert_violation(Promise::NodeExit, "replica1");
}

#[test]
fn a_fault_that_found_no_leader_is_a_violation() {
    let fault = "[[fault]]\nat_s = 5\naction = \"kill\"\nreplicas = \"leader\"";
    Records::with_mitigation(fault, EXACT_MATCH).assert_violation(Promise::SkippedFault, "fault 0");
}

#[test]
fn a_failed_write_is_a_violation_unless_a_fault_explains_it() {
    let fault = "[[fault]]\nat_s = 5\naction = \"kill\"\nreplicas = [0]";
    let mut records = Records::with_mitigation(fault, EXACT_MATCH);
    let request = RecordedRequest::Withdraw { id: CHURN_ID };
    records.add_operation(9.0, request, RecordedOutcome::Unavailable);
    assert_eq!(records.score_records().violations, []);
    records.add_operation(11.0, request, RecordedOutcome::UnexpectedStatus(429));
    records.assert_violation(Promise::FailedWrite, "429");
}

#[test]
fn brief_pause_does_not_exempt_a_server_that_never_drops() {
    let fault = "[[fault]]\nat_s = 11\naction = \"pause\"\nsite = 0\nduration_s = 0.1";
    let violations = Records::new(fault).score_records().violations;
    assert!(
        violations
            .iter()
            .any(|violation| violation.promise == Promise::Mitigation)
    );
    assert_eq!(
        Records::with_mitigation(fault, EXACT_MATCH)
            .score_records()
            .violations,
        []
    );
}

#[test]
fn small_floods_at_one_victim_must_be_dropped_together() {
    let build_records = |addresses: [&str; 2]| {
        let flows = addresses.iter().enumerate().map(|(index, address)| {
            format!(
                "[[flow]]\nname = \"udp-{index}\"\nkind = \"flood\"\npps = 0.9e6\nsites = [0]\nstart_s = 10\n\
                 fields = {{ dst_addr = \"{address}\", protocol = \"udp\", src_port = {index} }}\n"
            )
        });
        Records::with_mitigation(&flows.collect::<Vec<_>>().concat(), EXACT_MATCH)
    };
    assert_eq!(
        build_records(["198.18.1.1", "198.18.1.2"])
            .score_records()
            .violations,
        []
    );
    let mut records = build_records(["198.18.1.1"; 2]);
    records.assert_violation(Promise::Mitigation, "together exceed the threshold");
    let rule = build_upsert(
        RuleId::Local(2),
        1,
        "dst_addr=198.18.1.1 protocol=udp src_port=1",
    );
    records.add_event(&[0, 1], 12.0, None, &rule);
    assert_eq!(records.score_records().violations, []);
}

#[test]
fn agent_that_stops_recording_fails_a_run_of_processes() {
    for last_record_s in [12, 35] {
        let mut records = Records::with_mitigation("", EXACT_MATCH);
        records
            .host
            .insert(0, (0.0, HostRecord::CpuLoad { busy_percent: 1.0 }));
        for agent in &mut records.agents {
            let counters = AgentRecord::Counters(CounterRecord::new(2).into());
            agent.extend((0..=last_record_s).map(|time_s| (f64::from(time_s), counters.clone())));
            agent.sort_by(|left, right| left.0.total_cmp(&right.0));
        }
        if last_record_s == 12 {
            records.assert_violation(Promise::NodeExit, "recorded no counters");
        } else {
            assert_eq!(records.score_records().violations, []);
        }
    }
}
