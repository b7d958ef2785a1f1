//! Creation, renewal and the end of rules, and every way in which an ended rule could return.

use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{Action, Origin, Policy, RuleId, ServerId};
use flooddrop_log::{Command, Effect, Operation, RefusalKind, RuleSpec};

use crate::fixture::*;

#[test]
fn versions_increase_and_an_ended_rule_is_not_found() {
    let mut log = TestLog::new(build_policy());
    let id = get_rule_id(log.execute_operation(&build_create(1)));
    let update = Operation::Update(id, build_drop_spec(2));
    assert_eq!(log.execute_operation(&update).unwrap().rule, Some((id, 2)));
    assert_eq!(
        log.state().rules().get(id).unwrap().decode().matcher,
        build_host_match(2)
    );
    let local_namesake = Operation::Withdraw(RuleId::Local(id.number()));
    assert_eq!(
        get_refusal_kind(log.execute_operation(&local_namesake)),
        RefusalKind::NotFound
    );
    assert_eq!(
        log.execute_operation(&Operation::Withdraw(id))
            .unwrap()
            .rule,
        Some((id, 3))
    );
    for operation in [update, Operation::Withdraw(id)] {
        assert_eq!(
            get_refusal_kind(log.execute_operation(&operation)),
            RefusalKind::NotFound
        );
    }
    assert_ne!(get_rule_id(log.execute_operation(&build_create(1))), id);
}

#[test]
fn a_rule_expires_at_the_log_time_of_its_last_version() {
    let mut log = TestLog::new(build_policy());
    let spec = RuleSpec {
        ttl: Some(Duration::from_secs(2)),
        ..build_drop_spec(1)
    };
    let id = get_rule_id(log.execute_operation(&Operation::Create(spec.clone())));
    log.advance_time_ms(1500);
    log.execute_operation(&Operation::Update(id, spec)).unwrap();
    log.advance_time_ms(1999);
    assert_eq!(log.state().rules().len(), 1);
    log.advance_time_ms(1);
    assert!(log.state().rules().is_empty());
}

#[test]
fn a_delayed_duplicate_never_recreates_a_withdrawn_rule() {
    for delay_ms in [0, 19_999, 20_000, 20_001, 600_000] {
        let mut log = TestLog::new(build_policy());
        let submission = log.prepare_submission(0, &build_create(1));
        let id = get_rule_id(log.apply_submission(&submission));
        log.execute_operation(&Operation::Withdraw(id)).unwrap();
        log.advance_time_ms(delay_ms);
        assert_eq!(
            log.apply_submission(&submission).is_ok(),
            delay_ms <= 20_000
        );
        assert!(log.state().rules().is_empty(), "delay_ms {delay_ms}");
    }
}

#[test]
fn an_idempotency_key_returns_the_first_outcome_through_any_agent() {
    let mut log = TestLog::new(build_policy());
    let execute_with_key = |log: &mut TestLog, site, index| {
        let mut submission = log.prepare_submission(site, &build_create(index));
        submission.idempotency_key = Some(42);
        log.apply_submission(&submission)
    };
    let first_reply = execute_with_key(&mut log, 0, 1);
    log.execute_operation(&Operation::Withdraw(get_rule_id(first_reply.clone())))
        .unwrap();
    log.advance_time_ms(3_600_000);
    assert_eq!(execute_with_key(&mut log, 1, 1), first_reply);
    assert_eq!(
        get_refusal_kind(execute_with_key(&mut log, 1, 2)),
        RefusalKind::IdempotencyConflict
    );
    assert!(log.state().rules().is_empty());
}

#[test]
fn duplicates_are_recognized_across_evicted_cache_segments() {
    let mut log = TestLog::new(build_policy());
    for _ in 0..4 {
        let submissions = (0..2500)
            .map(|index| log.prepare_submission(0, &build_create(index)))
            .collect();
        let command = Command {
            submissions,
            ..Command::default()
        };
        let replies = log.apply_command(&command);
        log.advance_time_ms(15_000);
        assert!(log.apply_command(&command) == replies);
    }
    assert_eq!(log.state().rules().len(), 10_000);
}

#[test]
fn three_hundred_sites_make_one_rule_and_three_renewals_per_ttl() {
    let mut log = TestLog::new(build_policy());
    let first_revision = log.state().revision();
    for _ in 0..=60 {
        let submissions = (0..300)
            .map(|site| log.prepare_submission(site, &build_proposal(NARROW_MATCH)))
            .collect();
        assert!(
            log.apply_command(&Command {
                submissions,
                ..Command::default()
            })
            .iter()
            .all(Result::is_ok)
        );
        log.advance_time_ms(1000);
    }
    assert_eq!(log.state().rules().len(), 1);
    assert_eq!(log.state().revision().0 - first_revision.0, 1 + 3);
}

#[test]
fn a_late_renewal_does_not_resurrect_an_expired_rule() {
    let mut log = TestLog::new(build_policy());
    let id = get_rule_id(log.execute_operation(&build_proposal(NARROW_MATCH)));
    log.advance_time_ms(59_900);
    let late_renewal = log.prepare_submission(0, &build_proposal(NARROW_MATCH));
    for elapsed_ms in [100, 600_000] {
        log.advance_time_ms(elapsed_ms);
        assert_eq!(
            get_refusal_kind(log.apply_submission(&late_renewal)),
            RefusalKind::Stale
        );
    }
    assert_ne!(
        get_rule_id(log.execute_operation(&build_proposal(NARROW_MATCH))),
        id
    );
}

#[test]
fn withdrawing_an_automatic_rule_suppresses_it_until_cleared_or_expired() {
    let mut log = TestLog::new(build_policy());
    for is_cleared in [true, false] {
        let id = get_rule_id(log.execute_operation(&build_proposal(NARROW_MATCH)));
        let in_flight = log.prepare_submission(1, &build_proposal(NARROW_MATCH));
        log.execute_operation(&Operation::Withdraw(id)).unwrap();
        for match_text in [NARROW_MATCH, WIDE_MATCH] {
            assert_eq!(
                get_refusal_kind(log.execute_operation(&build_proposal(match_text))),
                RefusalKind::Suppressed
            );
        }
        if is_cleared {
            log.execute_operation(&Operation::ClearSuppression(Some(id)))
                .unwrap();
        } else {
            log.advance_time_ms(600_000);
        }
        assert!(log.state().suppressions().is_empty());
        assert_eq!(
            get_refusal_kind(log.apply_submission(&in_flight)),
            RefusalKind::Stale
        );
    }
}

#[test]
fn withdrawing_a_local_rule_ends_only_its_automatic_copies() {
    for copy_match in [
        NARROW_MATCH,
        WIDE_MATCH,
        "dst_addr=198.18.0.1 protocol=udp src_port=53 ttl=9",
    ] {
        let mut log = TestLog::new(build_policy());
        let operator_spec = RuleSpec::new(Action::Drop, NARROW_MATCH.parse().unwrap());
        log.execute_operation(&Operation::Create(operator_spec))
            .unwrap();
        log.execute_operation(&build_proposal("dst_addr=198.18.0.1 protocol=tcp"))
            .unwrap();
        let copy_id = get_rule_id(log.execute_operation(&build_proposal(copy_match)));
        log.execute_operation(&Operation::Suppress(
            RuleId::Local(9),
            NARROW_MATCH.parse().unwrap(),
        ))
        .unwrap();
        assert_eq!(
            (log.state().rules().get(copy_id), log.state().rules().len()),
            (None, 2)
        );
        assert!(log.state().suppressions().contains_key(&RuleId::Local(9)));
    }
}

#[test]
fn an_updated_automatic_rule_belongs_to_the_operator() {
    use flooddrop_core::FeatureLevel;
    // From level 3 on, the withdrawal must also end the sites' local copies.
    for (level, suppression_count) in [
        (FeatureLevel::V1, 0),
        (FeatureLevel::V2, 0),
        (FeatureLevel::V3, 1),
    ] {
        let mut log = TestLog::with_level(build_policy(), level);
        let id = get_rule_id(log.execute_operation(&build_proposal(NARROW_MATCH)));
        log.execute_operation(&Operation::Update(
            id,
            RuleSpec::new(Action::Drop, NARROW_MATCH.parse().unwrap()),
        ))
        .unwrap();
        assert_eq!(
            log.execute_operation(&build_proposal(WIDE_MATCH))
                .unwrap()
                .effect,
            Effect::Applied
        );
        log.advance_time_ms(100_000);
        assert_eq!(
            log.state().rules().get(id).unwrap().decode().origin,
            Origin::Operator
        );
        log.execute_operation(&Operation::Withdraw(id)).unwrap();
        assert_eq!(
            log.state().suppressions().len(),
            suppression_count,
            "level {level}"
        );
    }
}

#[test]
fn invalid_operations_change_nothing() {
    let mut log = TestLog::new(build_policy());
    let broad_spec = RuleSpec::new(Action::Allow, "protocol=udp".parse().unwrap());
    let cursor = log.state().cursor();
    for operation in [
        Operation::Create(broad_spec.clone()),
        Operation::Create(RuleSpec {
            ttl: Some(Duration::ZERO),
            ..build_drop_spec(1)
        }),
        Operation::Create(RuleSpec {
            ttl: Some(Duration::MAX),
            ..build_drop_spec(1)
        }),
        Operation::Create(RuleSpec {
            action: Action::RateLimit { pps: 0 },
            ..build_drop_spec(1)
        }),
        Operation::SetPolicy {
            policy: Arc::new(Policy {
                rule_limit: 0,
                ..build_policy()
            }),
            if_match: None,
        },
        build_proposal("dst_addr=203.0.113.1"),
        build_proposal("dst_addr=198.16.0.0/14"),
        build_proposal("src_addr=198.18.0.1"),
        build_proposal("dst_addr=198.18.0.1 protocol=gre dst_port=53"),
    ] {
        assert_eq!(
            get_refusal_kind(log.execute_operation(&operation)),
            RefusalKind::Invalid,
            "{operation:?}"
        );
    }
    let refusal = log
        .execute_operation(&Operation::Import(vec![
            build_drop_spec(1),
            broad_spec.clone(),
        ]))
        .unwrap_err();
    assert!(refusal.message.starts_with("rules[1]: "), "{refusal}");
    assert_eq!(log.state().cursor(), cursor);
    log.execute_operation(&Operation::Create(RuleSpec {
        confirm_broad: true,
        ..broad_spec
    }))
    .unwrap();
}

#[test]
fn if_match_rejects_a_lost_update_of_the_policy() {
    let mut log = TestLog::new(build_policy());
    let policy = Arc::new(Policy {
        threshold_pps: 5,
        ..build_policy()
    });
    let operation = Operation::SetPolicy {
        policy,
        if_match: Some(log.state().policy_revision()),
    };
    log.execute_operation(&build_create(1)).unwrap();
    log.execute_operation(&operation).unwrap();
    assert_eq!(log.state().policy().threshold_pps, 5);
    assert_eq!(
        get_refusal_kind(log.execute_operation(&operation)),
        RefusalKind::PreconditionFailed
    );
}

#[test]
fn a_revoked_server_cannot_propose_until_reinstated() {
    let mut log = TestLog::new(build_policy());
    log.execute_operation(&Operation::SetRevoked(ServerId(3), true))
        .unwrap();
    assert_eq!(
        get_refusal_kind(log.execute_at_site(3, &build_proposal(NARROW_MATCH))),
        RefusalKind::Unauthorized
    );
    log.execute_operation(&Operation::SetRevoked(ServerId(3), false))
        .unwrap();
    log.execute_at_site(3, &build_proposal(NARROW_MATCH))
        .unwrap();
}

#[test]
fn recoveries_from_one_backup_reuse_no_rule_id_and_accept_no_earlier_request() {
    let mut ids = Vec::new();
    for epoch in [0, START_UNIX_MS, START_UNIX_MS + 1000] {
        let mut log = TestLog::new(build_policy());
        let in_flight = log.prepare_submission(0, &build_create(1));
        log.apply_command(&Command {
            epoch,
            ..Command::default()
        });
        assert_eq!(log.apply_submission(&in_flight).is_ok(), epoch == 0);
        ids.extend((0..3).map(|index| get_rule_id(log.execute_operation(&build_create(index)))));
    }
    assert!(
        ids.is_sorted_by(|earlier, later| earlier < later),
        "{ids:?}"
    );
}

#[test]
fn the_retry_of_a_local_withdrawal_matches_its_idempotency_key() {
    let (mut log, id) = (TestLog::new(build_policy()), RuleId::Local(9));
    let operations = [
        Operation::Suppress(id, build_host_match(1)),
        Operation::Withdraw(id),
    ];
    let [first_outcome, retry_outcome] = operations.map(|operation| {
        let mut submission = log.prepare_submission(0, &operation);
        submission.idempotency_key = Some(42);
        log.apply_submission(&submission).unwrap()
    });
    assert_eq!(retry_outcome, first_outcome);
}

#[test]
fn the_wall_clock_of_a_leader_that_has_not_applied_its_log_expires_nothing() {
    let mut log = TestLog::new(build_policy());
    let expected = log.machine.clone();
    log.machine.apply(&flooddrop_log::Command {
        time_ms: log.state().time_ms() + 3_600_000,
        genesis: Some(build_genesis(build_policy())),
        ..Default::default()
    });
    assert_eq!(log.machine, expected);
}
