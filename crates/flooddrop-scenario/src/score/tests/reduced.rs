//! Plants faults among churn rules, which all servers but one record only as digests.

use std::collections::BTreeSet;

use super::*;
use crate::record::{Receipt, RecordReducer, RecordedOutcome, RecordedRequest, RecordedWrite};

const BATCH_COUNT: u32 = 10;
const FAULTY_NODE: usize = 2;

fn build_churn_rule(number: u64, version: u32) -> RuleRecord {
    RuleRecord {
        is_update: version > 1,
        definition: None,
        ..build_rule(RuleId::Global(number), version, Action::Drop, EXACT_MATCH)
    }
}

/// Each second from 12 s on, one batch creates, updates and ends a churn rule: revisions 3 to 32.
fn build_churn_records(extra_text: &str) -> Records {
    let mut records = Records::with_mitigation(extra_text, EXACT_MATCH);
    for batch in 0..BATCH_COUNT {
        let first = 3 + 3 * u64::from(batch);
        let changes = [
            Change::Upsert(build_churn_rule(first, 1)),
            Change::Upsert(build_churn_rule(first, 2)),
            build_expiry(RuleId::Global(first)),
        ];
        for (revision, change) in (first..).zip(&changes) {
            for (node, delay_s) in ALL_NODES.into_iter().zip([0.0, 0.1, 0.2, 0.3]) {
                let time_s = 12.0 + f64::from(batch) + delay_s;
                records.add_event(&[node], time_s, Some(revision), change);
            }
        }
    }
    records
}

impl Records {
    /// Leaves node 0 as the only witness.
    fn reduce_records(&mut self) {
        for agent in &mut self.agents[1..] {
            let mut reducer = RecordReducer::default();
            for (time_s, record) in agent.drain(..) {
                reducer.add_record(time_s, record);
            }
            agent.extend(reducer.take_records());
        }
    }

    fn find_event(&self, number: u64) -> usize {
        let mut records = self.agents[FAULTY_NODE].iter();
        let index = records.position(|(_, record)| record.get_revision() == Some(Revision(number)));
        index.unwrap()
    }

    fn replace_change(&mut self, number: u64, replacement: Change) {
        let index = self.find_event(number);
        if let AgentRecord::Event { change, .. } = &mut self.agents[FAULTY_NODE][index].1 {
            *change = replacement;
        }
    }

    fn list_broken_promises(&self) -> BTreeSet<Promise> {
        let violations = self.score_records().violations.into_iter();
        violations.map(|violation| violation.promise).collect()
    }

    /// Asserts that `promise` is found in the full records, and in the reduced ones.
    #[track_caller]
    fn assert_found_twice(mut self, promise: Promise) {
        assert!(self.list_broken_promises().contains(&promise), "in full");
        self.reduce_records();
        assert!(self.list_broken_promises().contains(&promise), "reduced");
    }
}

#[test]
fn digests_give_the_same_report_as_full_records() {
    let mut records = build_churn_records("");
    let (expected, full_length) = (records.score_records(), records.agents[3].len());
    assert!(expected.has_passed(), "{expected}");
    assert_eq!(expected.rule_propagation_ms.max, 300);
    records.reduce_records();
    assert_eq!(full_length - records.agents[3].len(), 20);
    assert_eq!(
        serde_json::json!(records.score_records()),
        serde_json::json!(expected)
    );
}

#[test]
fn any_altered_revision_breaks_durability() {
    for revision in 3..=32 {
        let id = revision - revision % 3;
        let altered_rule = RuleRecord {
            content_digest: 1,
            ..build_churn_rule(id, 1 + u32::from(revision % 3 == 1))
        };
        for change in [
            Change::Upsert(altered_rule),
            build_expiry(RuleId::Global(99)),
        ] {
            let mut records = build_churn_records("");
            records.replace_change(revision, change);
            records.reduce_records();
            records.assert_violation(Promise::Durability, "site1-server0");
        }
    }
}

#[test]
fn changes_that_swap_their_revisions_break_durability() {
    let mut records = build_churn_records("");
    records.replace_change(6, Change::Upsert(build_churn_rule(6, 2)));
    records.replace_change(7, Change::Upsert(build_churn_rule(6, 1)));
    records.assert_found_twice(Promise::Durability);
}

#[test]
fn overwritten_acknowledgement_breaks_durability() {
    let mut records = build_churn_records("");
    let write = RecordedWrite {
        node: FAULTY_NODE,
        latency_s: 0.1,
        ttl_s: 0.1,
        request: RecordedRequest::Create { digest: 1 },
        outcome: RecordedOutcome::Saved(Receipt {
            id: RuleId::Global(6),
            version: 1,
            revision: Revision(6),
        }),
    };
    records.host.push((13.2, HostRecord::Operation(write)));
    records.assert_found_twice(Promise::Durability);
}

#[test]
fn any_skipped_or_repeated_revision_breaks_propagation() {
    for revision in 3..=32 {
        let [mut skipping, mut repeating] = [(); 2].map(|()| build_churn_records(""));
        let index = skipping.find_event(revision);
        let event = skipping.agents[FAULTY_NODE].remove(index);
        repeating.agents[FAULTY_NODE].insert(index, event);
        for mut records in [skipping, repeating] {
            records.reduce_records();
            records.assert_violation(Promise::Propagation, "site1-server0");
        }
    }
}

#[test]
fn batch_that_is_5_s_late_breaks_propagation() {
    let build_records = |time_s| {
        let mut records = build_churn_records("");
        let index = records.find_event(30);
        for record in &mut records.agents[FAULTY_NODE][index..] {
            record.0 = time_s;
        }
        records
    };
    build_records(26.1).assert_found_twice(Promise::Propagation);
    let mut records = build_records(25.9);
    records.reduce_records();
    assert!(records.score_records().has_passed());
}

#[test]
fn replayed_batch_breaks_version_order() {
    let mut records = build_churn_records("");
    let creation = Change::Upsert(build_churn_rule(6, 1));
    records.add_event(&[FAULTY_NODE], 25.0, Some(6), &creation);
    records.assert_found_twice(Promise::VersionOrder);
}

#[test]
fn restart_from_an_older_revision_breaks_version_order() {
    let mut records = build_churn_records("");
    let flood_rule = build_rule(RuleId::Global(2), 1, Action::Drop, EXACT_MATCH);
    let snapshot = build_snapshot(vec![build_allow_rule(), flood_rule]);
    records.agents[FAULTY_NODE].push((25.0, AgentRecord::Start));
    records.add_event(&[FAULTY_NODE], 25.0, Some(29), &snapshot);
    records.assert_found_twice(Promise::VersionOrder);
}

#[test]
fn ended_rule_that_returns_without_a_revision_breaks_version_order() {
    let mut records = build_churn_records("");
    let revival = Change::Upsert(build_churn_rule(6, 2));
    records.add_event(&[FAULTY_NODE], 25.0, None, &revival);
    records.assert_found_twice(Promise::VersionOrder);
}

#[test]
fn end_of_the_allowlist_and_an_overfull_log_break_p5() {
    let mut records = build_churn_records("");
    records.add_event(&ALL_NODES, 25.0, Some(33), &build_expiry(RuleId::Global(1)));
    records.assert_found_twice(Promise::AllowlistAndRuleLimit);

    let mut records = build_churn_records("");
    for revision in 33..36 {
        let creation = Change::Upsert(build_churn_rule(revision, 1));
        records.add_event(&ALL_NODES, 25.0, Some(revision), &creation);
    }
    records.assert_found_twice(Promise::AllowlistAndRuleLimit);
}

#[test]
fn revisions_that_no_witness_recorded_are_reported() {
    let fault = "[[fault]]\nat_s = 20.5\naction = \"kill\"\nsite = 0\nservers = 0";
    let mut records = build_churn_records(fault);
    records.agents[0].retain(|(time_s, _)| *time_s < 20.5);
    records.reduce_records();
    let warnings = records.score_records().warnings;
    assert!(warnings[0].contains("up to 3 revisions"), "{warnings:?}");
}
