//! Conditional writes, and the replies to requests that arrive more than once.

use std::time::Duration;

use flooddrop_core::FeatureLevel;
use flooddrop_log::{
    BatchKey, Command, Operation, Preconditions, RefusalKind, Request, RuleSpec, StateMachine,
    TokenAccess, TokenSpec, TokenVerifier,
};

use crate::fixture::*;
use crate::fleet::{Fleet, OPERATOR_TOKEN, get_agent_id};

#[test]
fn an_update_of_an_old_version_is_refused_at_every_level() {
    for level in [FeatureLevel::V1, FeatureLevel::V2, FeatureLevel::V3] {
        let mut fleet = Fleet::start_from(&TestLog::with_level(build_policy(), level).machine);
        let spec = RuleSpec {
            ttl: Some(Duration::from_mins(1)),
            ..build_drop_spec(1)
        };
        let id = get_rule_id(fleet.execute_operation(0, Operation::Create(spec)));
        let get_expiry_ms = |fleet: &Fleet| {
            let rule = fleet.leader_state().rules().get(id).unwrap().decode();
            rule.expires_at_unix_ms.unwrap()
        };
        let expiry_ms = get_expiry_ms(&fleet);
        let submit_update = |fleet: &mut Fleet| {
            let request = Request {
                token: Some(OPERATOR_TOKEN.into()),
                preconditions: Preconditions {
                    rule_version: Some(1),
                    keeps_expiry: true,
                    ..Preconditions::default()
                },
                ..Operation::Update(id, build_drop_spec(2)).into()
            };
            fleet.agents[0].client.submit(fleet.now, request)
        };
        let first_id = submit_update(&mut fleet);
        // Only level 3 orders two updates that are in transit together.
        let tolerance_ms = if level == FeatureLevel::V3 { 0 } else { 1000 };
        fleet.run_for(Duration::from_millis(tolerance_ms));
        let second_id = submit_update(&mut fleet);
        fleet.wait_for_reply(0, first_id).unwrap();
        assert_eq!(
            get_refusal_kind(fleet.wait_for_reply(0, second_id)),
            RefusalKind::PreconditionFailed
        );
        assert!(get_expiry_ms(&fleet) - expiry_ms <= tolerance_ms);
    }
}

#[test]
fn a_leader_that_has_not_replayed_its_log_gives_no_definite_refusal() {
    // An early request reaches the new process as a retransmission, and a later one does not.
    let get_refusal_message = |delay_ms| {
        let mut fleet = Fleet::start(1, 1);
        fleet.commit_time_per_byte = Duration::from_secs(1);
        fleet.restart_replicas(&build_genesis(build_policy()), &StateMachine::default(), 0);
        fleet.run_for(Duration::from_millis(delay_ms));
        let feed = Operation::ReplaceFeed {
            name: "bots".into(),
            rules: vec![build_drop_spec(1)],
        };
        let refusal = fleet.execute_operation(0, feed).unwrap_err();
        assert_eq!(refusal.kind, RefusalKind::Unavailable, "{delay_ms} ms");
        refusal.message
    };
    let messages: Vec<_> = (0..1500).step_by(100).map(get_refusal_message).collect();
    assert!(messages[0].contains("feature level"), "{messages:?}");
}

#[test]
fn no_saved_write_is_refused_as_overload_after_a_change_of_leader() {
    for is_committed in [true, false] {
        let mut fleet = Fleet::start(2, 1);
        let ids: Vec<_> = (0..4000)
            .map(|index| fleet.submit_operation(0, build_create(index)))
            .collect();
        fleet.wait_until(Duration::from_secs(1), |fleet| {
            fleet.replicas[0].get_statistics().pending_request_count == 4000
        });
        // The leader has the requests, but its replies are lost.
        fleet.network.servers_without_wan.insert(get_agent_id(0));
        if !is_committed {
            fleet.elect_leader(0);
        }
        fleet.run_for(Duration::from_secs(2));
        assert_eq!(
            fleet.leader_state().rules().len() == ids.len(),
            is_committed
        );
        fleet.elect_leader(0);
        // 1,700 operations a second, so that the first site's fair share is overloaded too.
        fleet.commit_time_per_byte = Duration::from_micros(12);
        for step in 0..500 {
            (0..400).for_each(|index| _ = fleet.submit_operation(1, build_create(index)));
            if step == 250 {
                fleet.network.servers_without_wan.clear();
            }
            fleet.run_for(Duration::from_millis(10));
        }
        let replies = ids.into_iter().map(|id| fleet.wait_for_reply(0, id));
        let mut kinds: Vec<_> = replies
            .filter_map(|reply| Some(reply.err()?.kind))
            .collect();
        kinds.dedup();
        // Without a cached reply, the agent cannot tell whether its first transmission was saved.
        let expected = (!is_committed).then_some(RefusalKind::Unavailable);
        assert_eq!(kinds, expected.as_slice());
    }
}

#[test]
fn batches_evict_no_other_key_and_are_never_applied_twice() {
    let mut log = TestLog::new(build_policy());
    let mut execute_with_key = |key: u64, batch_number: Option<u64>, operation: &Operation| {
        let mut submission = log.prepare_submission(0, operation);
        submission.idempotency_key = Some(key);
        submission.attach_preconditions(&Preconditions {
            batch: batch_number.map(|number| BatchKey::new(&number.to_string(), &number)),
            ..Preconditions::default()
        });
        let command = Command {
            submissions: vec![submission],
            ..Command::default()
        };
        let time_ms = log.state().time_ms() + 1;
        log.machine
            .apply(&Command { time_ms, ..command })
            .replies
            .remove(0)
    };
    let first_reply = execute_with_key(0, None, &build_create(1));
    execute_with_key(1, Some(0), &build_create(2)).unwrap();
    for key in 2..510_000 {
        execute_with_key(key, Some(key / 10_000), &Operation::ClearSuppression(None)).unwrap();
    }
    assert_eq!(execute_with_key(0, None, &build_create(1)), first_reply);
    assert_eq!(
        get_refusal_kind(execute_with_key(1, Some(0), &build_create(2))),
        RefusalKind::Unavailable
    );
}

#[test]
fn a_refused_raise_of_the_level_leaves_every_entry_readable_by_the_earlier_release() {
    let mut fleet =
        Fleet::start_from(&TestLog::with_level(build_policy(), FeatureLevel::V1).machine);
    fleet.max_required_level = FeatureLevel::V1;
    let replies = [
        build_create(1),
        Operation::RaiseFeatureLevel(FeatureLevel::V3),
    ]
    .map(|operation| {
        let request = Request {
            token: Some(OPERATOR_TOKEN.into()),
            idempotency_key: Some("key".into()),
            ..operation.into()
        };
        let id = fleet.agents[0].client.submit(fleet.now, request);
        fleet.wait_for_reply(0, id).is_ok()
    });
    fleet.run_for(Duration::from_secs(1));
    assert_eq!(
        (replies, fleet.max_required_level),
        ([true, false], FeatureLevel::V1)
    );
    fleet.submit_operation(0, Operation::RaiseFeatureLevel(FeatureLevel::V3));
    fleet.wait_until(Duration::from_secs(1), |fleet| {
        fleet.max_required_level == FeatureLevel::V3
    });
    assert_eq!(fleet.leader_state().feature_level(), FeatureLevel::V1);
}

#[test]
fn a_lower_rule_ttl_shortens_automatic_rules_from_level_3() {
    for (level, expected_rule_count) in [(FeatureLevel::V2, 2), (FeatureLevel::V3, 1)] {
        let mut policy = build_policy();
        policy.rule_ttl = Duration::from_hours(1);
        let mut log = TestLog::with_level(policy.clone(), level);
        log.execute_operation(&build_proposal(NARROW_MATCH))
            .unwrap();
        let mut spec = build_drop_spec(1);
        spec.ttl = Some(policy.rule_ttl);
        log.execute_operation(&Operation::Create(spec)).unwrap();
        policy.rule_ttl = Duration::from_secs(2);
        log.execute_operation(&Operation::SetPolicy {
            policy: policy.into(),
            if_match: None,
        })
        .unwrap();
        log.advance_time_ms(32_000);
        assert_eq!(log.state().rules().len(), expected_rule_count);
    }
}

#[test]
fn a_narrowed_automatic_rule_without_a_new_ttl_lasts_as_long_as_its_suppression() {
    let mut log = TestLog::new(build_policy());
    let id = get_rule_id(log.execute_operation(&build_proposal(WIDE_MATCH)));
    let mut fleet = Fleet::start_from(&log.machine);
    let spec = RuleSpec::new(flooddrop_core::Action::Drop, NARROW_MATCH.parse().unwrap());
    let mut request = Request::from(Operation::Update(id, spec));
    (request.token, request.preconditions.keeps_expiry) = (Some(OPERATOR_TOKEN.into()), true);
    let request_id = fleet.agents[0].client.submit(fleet.now, request);
    fleet.wait_for_reply(0, request_id).unwrap();
    let state = fleet.leader_state();
    let expiry_ms = state.suppressions()[&id].expires_at_unix_ms;
    let rule = state.rules().get(id).unwrap().decode();
    assert_eq!(rule.expires_at_unix_ms, Some(expiry_ms));
    assert!(Duration::from_millis(expiry_ms - START_UNIX_MS) >= state.policy().suppress_duration);
}

#[test]
fn a_repeated_conditional_update_is_not_refused_below_level_3() {
    let mut fleet =
        Fleet::start_from(&TestLog::with_level(build_policy(), FeatureLevel::V2).machine);
    let id = get_rule_id(fleet.execute_operation(0, build_create(1)));
    let refusals = [("first", 2), ("first", 2), ("second", 3)].map(|(key, address_index)| {
        let request = Request {
            token: Some(OPERATOR_TOKEN.into()),
            idempotency_key: Some(key.into()),
            preconditions: Preconditions {
                rule_version: Some(1),
                ..Preconditions::default()
            },
            ..Operation::Update(id, build_drop_spec(address_index)).into()
        };
        let request_id = fleet.agents[0].client.submit(fleet.now, request);
        fleet
            .wait_for_reply(0, request_id)
            .err()
            .map(|refusal| refusal.kind)
    });
    assert_eq!(
        refusals,
        [
            None,
            Some(RefusalKind::Unavailable),
            Some(RefusalKind::PreconditionFailed)
        ]
    );
}

fn execute_with_key(
    fleet: &mut Fleet,
    key: &str,
    operation: Operation,
    preconditions: &Preconditions,
) -> Option<RefusalKind> {
    let request = Request {
        token: Some(OPERATOR_TOKEN.into()),
        idempotency_key: Some(key.into()),
        preconditions: preconditions.clone(),
        ..operation.into()
    };
    let request_id = fleet.agents[0].client.submit(fleet.now, request);
    Some(fleet.wait_for_reply(0, request_id).err()?.kind)
}

#[test]
fn a_saved_update_is_not_refused_after_a_further_update_below_level_3() {
    for level in [FeatureLevel::V1, FeatureLevel::V2] {
        let mut fleet = Fleet::start_from(&TestLog::with_level(build_policy(), level).machine);
        let id = get_rule_id(fleet.execute_operation(0, build_create(1)));
        let requests = [
            ("first", 1),
            ("second", 2),
            ("first", 1),
            ("new", 1),
            ("new", 1),
        ];
        let refusals = requests.map(|(key, version)| {
            let preconditions = Preconditions {
                rule_version: Some(version),
                ..Preconditions::default()
            };
            let update = Operation::Update(id, build_drop_spec(version + 1));
            execute_with_key(&mut fleet, key, update, &preconditions)
        });
        let (unknown, failed) = (
            Some(RefusalKind::Unavailable),
            Some(RefusalKind::PreconditionFailed),
        );
        assert_eq!(refusals, [None, None, unknown, failed, failed]);
    }
}

#[test]
fn a_request_that_level_2_saved_is_refused_neither_before_nor_after_the_upgrade() {
    for (ttl, is_adoption) in [
        (Some(Duration::from_mins(1)), false),
        (None, false),
        (None, true),
    ] {
        let log = TestLog::with_level(build_policy(), FeatureLevel::V2);
        let mut fleet = Fleet::start_from(&log.machine);
        let spec = RuleSpec {
            ttl,
            ..build_drop_spec(1)
        };
        let id = get_rule_id(fleet.execute_operation(0, Operation::Create(spec)));
        let preconditions = Preconditions {
            keeps_expiry: !is_adoption,
            ..Preconditions::default()
        };
        let levels = [FeatureLevel::V2, FeatureLevel::V2, FeatureLevel::V3];
        for (level, unix_ms) in levels.into_iter().zip(1..) {
            fleet
                .execute_operation(0, Operation::RaiseFeatureLevel(level))
                .unwrap();
            let operation = if is_adoption {
                Operation::AdoptLog { unix_ms }
            } else {
                Operation::Update(id, build_drop_spec(2))
            };
            let refusal = execute_with_key(&mut fleet, "key", operation, &preconditions);
            assert!(
                matches!(refusal, None | Some(RefusalKind::Unavailable)),
                "level {level}: {refusal:?}"
            );
            let state = fleet.leader_state();
            let update_count = state.rules().get(id).unwrap().decode().version - 1;
            assert_eq!(
                (update_count, state.adopted_at_unix_ms()),
                ((!is_adoption).into(), is_adoption.into())
            );
        }
        let refusals = [3, 4].map(|index| {
            let update = Operation::Update(id, build_drop_spec(index));
            execute_with_key(&mut fleet, "reused", update, &preconditions)
        });
        assert_eq!(refusals, [None, Some(RefusalKind::IdempotencyConflict)]);
    }
}

#[test]
fn a_saved_token_creation_is_not_refused_when_its_retry_derives_another_secret() {
    let mut fleet = Fleet::start(1, 1);
    let requests = [("alice", "first"), ("alice", "rotated"), ("bob", "other")];
    let refusals = requests.map(|(name, secret)| {
        let creation = Operation::CreateToken(TokenSpec {
            name: name.into(),
            verifier: TokenVerifier::from_secret(secret),
            access: TokenAccess::Operator,
            prefixes: Vec::new(),
            ttl: None,
            rule_quota: None,
        });
        execute_with_key(&mut fleet, "key", creation, &Preconditions::default())
    });
    assert_eq!(
        refusals,
        [
            None,
            Some(RefusalKind::Unavailable),
            Some(RefusalKind::IdempotencyConflict)
        ]
    );
}
