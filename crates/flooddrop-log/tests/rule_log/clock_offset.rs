//! The replicated offset between log time and the wall clock.

use std::time::Duration;

use flooddrop_core::FeatureLevel;
use flooddrop_log::{Command, Operation, RuleSpec};

use crate::fixture::*;

/// Returns the state's offset after a leader's command.
fn apply_offset(log: &mut TestLog, clock_offset_ms: u64, operation: Option<Operation>) -> u64 {
    let command = Command {
        time_ms: log.state().time_ms() + 100,
        required_level: log.state().feature_level(),
        clock_offset_ms,
        submissions: Vec::from_iter(operation.map(|it| log.prepare_submission(0, &it))),
        ..Command::default()
    };
    log.apply_command(&command);
    log.state().clock_offset_ms()
}

fn build_expiring_rule() -> Operation {
    Operation::Create(RuleSpec {
        ttl: Some(Duration::from_mins(1)),
        ..build_drop_spec(0)
    })
}

#[test]
fn offset_is_committed_only_for_expiries_and_ignores_jitter() {
    let mut log = TestLog::new(build_policy());
    assert_eq!(apply_offset(&mut log, 2000, Some(build_create(1))), 0);
    assert_eq!(
        apply_offset(&mut log, 2000, Some(build_expiring_rule())),
        2000
    );
    let offsets =
        [0, 2900, 20_000, 19_500, 0].map(|offset_ms| apply_offset(&mut log, offset_ms, None));
    assert_eq!(offsets, [2000, 2000, 20_000, 20_000, 0]);
}

#[test]
fn level_2_commits_no_offset() {
    let mut log = TestLog::with_level(build_policy(), FeatureLevel::V2);
    assert_eq!(
        apply_offset(&mut log, 20_000, Some(build_expiring_rule())),
        0
    );
}
