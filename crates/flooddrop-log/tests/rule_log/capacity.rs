//! The rule limit, the reserve, the quota of a site, merging, and the bound on suppressions.

use std::sync::Arc;

use flooddrop_core::{Action, Policy, RuleId};
use flooddrop_log::{
    Command, Effect, MAX_ALLOWLIST_ENTRIES, MAX_SUPPRESSIONS, Operation, RefusalKind, Reply,
    RuleSpec,
};

use crate::fixture::*;

fn propose_host(log: &mut TestLog, site: u16, index: u32) -> Reply {
    log.execute_at_site(
        site,
        &build_proposal(&format!("{} protocol=udp", build_host_match(index))),
    )
}

#[test]
fn the_reserve_is_for_automatic_rules_of_more_than_one_site() {
    let mut log = TestLog::new(Policy {
        rule_limit: 200,
        ..build_policy()
    });
    assert_eq!(
        get_refusal_kind(log.execute_operation(&build_import(199))),
        RefusalKind::RuleLimit
    );
    assert!(log.state().rules().is_empty());
    log.execute_operation(&build_import(198)).unwrap();
    assert_eq!(
        get_refusal_kind(log.execute_operation(&build_create(1))),
        RefusalKind::RuleLimit
    );
    propose_host(&mut log, 0, 1).unwrap();
    assert_eq!(
        get_refusal_kind(propose_host(&mut log, 0, 2)),
        RefusalKind::RuleLimit
    );
    propose_host(&mut log, 1, 2).unwrap();
    assert_eq!(
        get_refusal_kind(propose_host(&mut log, 2, 3)),
        RefusalKind::RuleLimit
    );
    assert_eq!(log.state().rules().len(), 200);
}

#[test]
fn a_full_log_merges_renews_edits_and_allowlists() {
    let mut log = TestLog::new(Policy {
        rule_limit: 3,
        ..build_policy()
    });
    let operator_id = get_rule_id(log.execute_operation(&build_create(1)));
    propose_host(&mut log, 0, 1).unwrap();
    propose_host(&mut log, 1, 2).unwrap();
    log.advance_time_ms(30_000);
    assert_eq!(
        propose_host(&mut log, 2, 2).unwrap().effect,
        Effect::Renewed
    );
    let allow_id = get_rule_id(log.execute_operation(&Operation::Create(RuleSpec::new(
        Action::Allow,
        build_host_match(9),
    ))));
    assert_eq!(
        get_refusal_kind(log.execute_operation(&Operation::Update(allow_id, build_drop_spec(9)))),
        RefusalKind::RuleLimit
    );
    let policy = Arc::new(Policy {
        rule_limit: 1,
        ..build_policy()
    });
    log.execute_operation(&Operation::SetPolicy {
        policy,
        if_match: None,
    })
    .unwrap();
    log.execute_operation(&Operation::Update(operator_id, build_drop_spec(5)))
        .unwrap();
    assert_eq!(
        log.execute_operation(&build_proposal(WIDE_MATCH))
            .unwrap()
            .effect,
        Effect::Merged(2)
    );
    assert_eq!(log.state().rules().len(), 3);
}

#[test]
fn a_duplicate_of_a_refused_request_stays_refused() {
    let mut log = TestLog::new(Policy {
        rule_limit: 1,
        ..build_policy()
    });
    let id = get_rule_id(log.execute_operation(&build_create(1)));
    let submission = log.prepare_submission(0, &build_create(2));
    assert_eq!(
        get_refusal_kind(log.apply_submission(&submission)),
        RefusalKind::RuleLimit
    );
    log.execute_operation(&Operation::Withdraw(id)).unwrap();
    assert_eq!(
        get_refusal_kind(log.apply_submission(&submission)),
        RefusalKind::RuleLimit
    );
}

#[test]
fn the_allowlist_has_its_own_limit() {
    let mut log = TestLog::new(build_policy());
    let spec = RuleSpec::new(Action::Allow, "src_addr=2001:db8::/48".parse().unwrap());
    log.execute_operation(&Operation::Import(vec![
        spec.clone();
        MAX_ALLOWLIST_ENTRIES
    ]))
    .unwrap();
    assert_eq!(
        get_refusal_kind(log.execute_operation(&Operation::Create(spec))),
        RefusalKind::RuleLimit
    );
    log.execute_operation(&build_create(1)).unwrap();
}

#[test]
fn a_withdrawal_succeeds_with_the_suppression_table_full() {
    let mut log = TestLog::new(build_policy());
    let build_suppress =
        |index: u32| Operation::Suppress(RuleId::Local(index.into()), build_host_match(index));
    let submissions = (0..)
        .take(MAX_SUPPRESSIONS)
        .map(|index| log.prepare_submission(0, &build_suppress(index)))
        .collect();
    log.apply_command(&Command {
        submissions,
        ..Command::default()
    });
    let id = get_rule_id(propose_host(&mut log, 0, 70_000));
    log.execute_operation(&Operation::Withdraw(id)).unwrap();
    assert!(log.state().suppressions().contains_key(&id));
    assert_eq!(log.state().suppressions().len(), MAX_SUPPRESSIONS);
}

#[test]
fn a_delayed_first_attempt_does_not_save_what_its_retry_saw_refused() {
    let mut log = TestLog::new(Policy {
        rule_limit: 1,
        ..build_policy()
    });
    let id = get_rule_id(log.execute_operation(&build_create(1)));
    let [first_attempt, retry] = [0, 1].map(|site| {
        let mut submission = log.prepare_submission(site, &build_create(2));
        submission.idempotency_key = Some(42);
        submission
    });
    assert_eq!(
        get_refusal_kind(log.apply_submission(&retry)),
        RefusalKind::RuleLimit
    );
    log.execute_operation(&Operation::Withdraw(id)).unwrap();
    assert_eq!(
        get_refusal_kind(log.apply_submission(&first_attempt)),
        RefusalKind::RuleLimit
    );
}
