//! Named sets of source addresses.

use flooddrop_core::source_set::SourceSet;
use flooddrop_core::{Action, FeatureLevel};
use flooddrop_log::{LogState, Operation, RuleSpec, SetSpec, StateMachine};

use crate::fixture::*;

fn build_replacement(entries: &str, confirm_broad: bool) -> Operation {
    let ranges: Vec<_> = entries
        .split(' ')
        .map(|text| text.parse().unwrap())
        .collect();
    Operation::ReplaceSet(SetSpec {
        name: "bots".into(),
        entry_count: ranges.len(),
        confirm_broad,
        content: SourceSet::from_ranges(ranges).into(),
    })
}

fn build_creation(terms: &str) -> Operation {
    Operation::Create(RuleSpec::new(Action::Drop, terms.parse().unwrap()))
}

#[track_caller]
fn assert_refusal(log: &mut TestLog, operation: &Operation, expected: &str) {
    let refusal = log.execute_operation(operation).unwrap_err();
    assert!(refusal.message.contains(expected), "{refusal}");
}

#[test]
fn rules_and_their_set_are_checked_against_each_other() {
    let mut log = TestLog::with_level(build_policy(), FeatureLevel::V3);
    let (narrow, broad) = (
        build_replacement("192.0.2.0/24", false),
        build_replacement("0.0.0.0/7", false),
    );
    let (removal, global_rule) = (
        Operation::RemoveSet("bots".into()),
        build_creation("src_addr=@bots"),
    );
    assert_refusal(&mut log, &narrow, "needs feature level 4");
    log.execute_operation(&Operation::RaiseFeatureLevel(FeatureLevel::V4))
        .unwrap();
    assert_refusal(&mut log, &global_rule, "no set has that name");
    log.execute_operation(&broad).unwrap();
    assert_refusal(&mut log, &global_rule, "confirm_broad");
    let victim_rule = build_creation("dst_addr=198.18.0.1 src_addr=@bots");
    let victim_id = log.execute_operation(&victim_rule).unwrap().rule.unwrap().0;
    let revision = log.execute_operation(&narrow).unwrap().revision;
    assert_eq!(log.execute_operation(&narrow).unwrap().revision, revision);
    let global_id = log.execute_operation(&global_rule).unwrap().rule.unwrap().0;
    assert_refusal(&mut log, &broad, &format!("rule {global_id}"));
    log.execute_operation(&build_replacement("0.0.0.0/7", true))
        .unwrap();

    let (state, mut restored) = (log.machine.state(), LogState::default());
    restored.apply_record(&state.encode_snapshot()).unwrap();
    assert_eq!((restored.sets().len(), restored.sets()), (1, state.sets()));
    assert_eq!(
        StateMachine::decode(&log.machine.build_snapshot().encode()).unwrap(),
        log.machine
    );
    for id in [victim_id, global_id] {
        assert_refusal(&mut log, &removal, &format!("rule {id} uses"));
        log.execute_operation(&Operation::Withdraw(id)).unwrap();
    }
    log.execute_operation(&removal).unwrap();
    assert_refusal(&mut log, &removal, "no set is named");
}
