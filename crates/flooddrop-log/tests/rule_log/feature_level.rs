//! What differs between the feature levels, and the data of the first release.

use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{Action, FeatureLevel, Match, Mode, Policy, ServerId, SiteId};
use flooddrop_log::{
    Command, FormatError, LogState, Operation, RefusalKind, RuleSpec, SiteSizes, StateMachine,
};

use crate::fixture::*;
use crate::fleet::Fleet;

fn build_set_policy(policy: Policy) -> Operation {
    Operation::SetPolicy {
        policy: policy.into(),
        if_match: None,
    }
}

fn start_level_1_fleet() -> Fleet {
    Fleet::start_from(&TestLog::with_level(build_policy(), FeatureLevel::V1).machine)
}

/// Commit f28fe41 wrote the fixture. For each command it holds the consensus entry, the batch, the
/// replies, and the snapshots of the state machine and of the state.
#[test]
fn level_1_replays_the_first_release_byte_for_byte() {
    let steps: Vec<(Bytes, Option<Bytes>, Bytes, Bytes, Bytes)> =
        postcard::from_bytes(include_bytes!("../fixtures/f28fe41.postcard")).unwrap();
    let (mut machine, mut subscriber) = (StateMachine::default(), LogState::default());
    for (entry, record, replies, machine_snapshot, state_snapshot) in steps {
        let command = Command::decode(&entry).unwrap();
        let applied = machine.apply(&command);
        assert_eq!((command.encode(), &applied.record), (entry, &record));
        assert_eq!(postcard::to_vec(&applied.replies).unwrap(), replies);
        assert_eq!(machine.build_snapshot().encode(), machine_snapshot);
        assert_eq!(StateMachine::decode(&machine_snapshot).unwrap(), machine);
        assert_eq!(machine.state().encode_snapshot(), state_snapshot);
        if let Some(record) = record {
            let mut restored = LogState::default();
            restored.apply_record(&state_snapshot).unwrap();
            subscriber.apply_record(&record).unwrap();
            assert_eq!([&subscriber, &restored], [machine.state(); 2]);
        }
    }
    assert_eq!(
        (subscriber.feature_level(), subscriber.rules().len()),
        (FeatureLevel::V1, 5)
    );
}

#[test]
fn new_features_are_refused_until_the_level_is_raised() {
    let mut log = TestLog::with_level(build_policy(), FeatureLevel::V1);
    let operations = [
        Operation::Create(RuleSpec {
            mode: Mode::Observe,
            ..build_drop_spec(1)
        }),
        Operation::Import(vec![RuleSpec::new(Action::Challenge, build_host_match(1))]),
        build_proposal("dst_addr=198.18.0.1 connection=closed"),
        build_set_policy(Policy {
            fleet_threshold_pps: Some(5),
            ..build_policy()
        }),
        Operation::ReplaceFeed {
            name: "bots".into(),
            rules: Vec::new(),
        },
        Operation::SetInventory {
            site_sizes: SiteSizes::default(),
            control_allowlist: Vec::new(),
        },
    ];
    for operation in &operations {
        assert!(
            log.execute_operation(operation)
                .unwrap_err()
                .message
                .contains("needs feature level 2")
        );
    }
    log.execute_operation(&Operation::RaiseFeatureLevel(FeatureLevel::V2))
        .unwrap();
    for operation in &operations {
        log.execute_operation(operation).unwrap();
    }
    for level in [1, 5].map(FeatureLevel) {
        assert_eq!(
            get_refusal_kind(log.execute_operation(&Operation::RaiseFeatureLevel(level))),
            RefusalKind::Invalid
        );
    }
}

#[test]
fn deferred_conditions_need_level_4_and_an_operator_rule_that_is_no_allowlist_entry() {
    for condition in ["payload=8:c0ffee", "dns_name=example"] {
        let terms = format!("dst_addr=198.18.0.1 {condition}");
        let build_import =
            |action| Operation::Import(vec![RuleSpec::new(action, terms.parse().unwrap())]);
        for (level, operation, expected) in [
            (
                FeatureLevel::V3,
                build_import(Action::Drop),
                Some("needs feature level 4"),
            ),
            (FeatureLevel::V4, build_import(Action::Drop), None),
            (
                FeatureLevel::V4,
                build_import(Action::Allow),
                Some("action allow"),
            ),
            (
                FeatureLevel::V4,
                build_proposal(&terms),
                Some("an automatic rule"),
            ),
        ] {
            let reply = TestLog::with_level(build_policy(), level).execute_operation(&operation);
            match (reply, expected) {
                (Ok(_), None) => {}
                (Err(refusal), Some(text)) if refusal.message.contains(text) => {}
                (reply, _) => panic!("{operation:?} at level {level}: {reply:?}"),
            }
        }
    }
}

#[test]
fn a_rule_limit_above_a_million_needs_level_4() {
    let mut log = TestLog::with_level(build_policy(), FeatureLevel::V3);
    let set_limit = |log: &mut TestLog, rule_limit| {
        log.execute_operation(&build_set_policy(Policy {
            rule_limit,
            ..build_policy()
        }))
    };
    set_limit(&mut log, 1_000_000).unwrap();
    let refusal = set_limit(&mut log, 1_000_001).unwrap_err();
    assert!(
        refusal.message.contains("needs feature level 4"),
        "{refusal}"
    );
    log.execute_operation(&Operation::RaiseFeatureLevel(FeatureLevel::V4))
        .unwrap();
    set_limit(&mut log, 1_200_000).unwrap();
    assert_eq!(
        get_refusal_kind(set_limit(&mut log, 1_200_001)),
        RefusalKind::Invalid
    );
}

#[test]
fn an_entry_of_a_later_release_does_not_decode() {
    let command = Command {
        required_level: FeatureLevel(5),
        ..Command::default()
    };
    assert_eq!(
        Command::decode(&command.encode()),
        Err(FormatError::UnsupportedLevel(FeatureLevel(5)))
    );
    let submission =
        TestLog::new(build_policy()).prepare_submission(0, &Operation::ClearSuppression(None));
    let mut entry = Command {
        submissions: vec![submission],
        ..Command::default()
    }
    .encode()
    .to_vec();
    let variant_offset = entry.len() - 2;
    entry[variant_offset] = 99;
    assert_eq!(
        Command::decode(&entry),
        Err(FormatError::UnknownOperation(99))
    );
}

#[test]
fn a_level_1_rule_still_spares_established_connections() {
    let mut fleet = start_level_1_fleet();
    let text = "dst_addr=198.18.0.1 connection=new+closed+unknown";
    let id = get_rule_id(fleet.execute_operation(0, build_proposal(text)));
    let rule = fleet.leader_state().rules().get(id).unwrap();
    assert_eq!(rule.decode().matcher, build_host_match(1));
    assert_eq!(
        rule.decode_enforced().matcher,
        text.parse::<Match>().unwrap()
    );
    let reply = fleet.execute_operation(0, build_proposal("dst_addr=198.18.0.2 connection=closed"));
    assert_eq!(get_refusal_kind(reply), RefusalKind::Invalid);
}

#[test]
fn a_leader_with_an_old_inventory_changes_no_site_size() {
    let mut fleet = Fleet::start(1, 1);
    for (leader_index, generation, size, expected) in [(0, 5, 3, 3), (1, 7, 9, 9), (2, 6, 4, 9)] {
        let replica = &mut fleet.replicas[leader_index];
        replica.set_site_sizes(SiteSizes {
            generation,
            server_counts: [(SiteId(0), size)].into(),
        });
        replica.set_control_allowlist((0..size).map(build_host_match).collect());
        fleet.elect_leader(leader_index);
        fleet.run_for(Duration::from_secs(1));
        let state = fleet.agents[0].client.state();
        assert_eq!(
            (state.get_site_size(SiteId(0)), state.rules().len()),
            (Some(expected), expected)
        );
    }
}

#[test]
fn every_kind_of_change_has_its_author() {
    let mut log = TestLog::new(build_policy());
    let id = get_rule_id(log.execute_operation(&build_proposal(NARROW_MATCH)));
    log.execute_operation(&Operation::Withdraw(id)).unwrap();
    for operation in [
        Operation::ClearSuppression(None),
        Operation::SetRevoked(ServerId(9), true),
        Operation::AdoptLog { unix_ms: 1 },
    ] {
        let mut submission = log.prepare_submission(3, &operation);
        submission.author.reason = Some("maintenance".into());
        log.apply_submission(&submission).unwrap();
        assert_eq!(
            log.last_changes[0].author.as_deref(),
            Some(&submission.author)
        );
    }
}

#[test]
fn an_unchanged_policy_writes_nothing() {
    let mut log = TestLog::new(build_policy());
    let outcome = log
        .execute_operation(&build_set_policy(build_policy()))
        .unwrap();
    assert_eq!(
        (outcome.revision, log.last_changes.len()),
        (log.state().policy_revision(), 0)
    );
}

#[test]
fn an_automatic_rule_ends_once_its_destination_is_unprotected() {
    let mut log = TestLog::new(build_policy());
    let ids = [build_proposal(WIDE_MATCH), build_create(200)]
        .map(|operation| get_rule_id(log.execute_operation(&operation)));
    for (prefixes, expected) in [
        ("198.18.0.128/25 198.18.0.0/25", [true, true]),
        ("198.18.0.0/25", [false, true]),
    ] {
        let protected_prefixes = prefixes
            .split(' ')
            .map(|text| text.parse().unwrap())
            .collect();
        log.execute_operation(&build_set_policy(Policy {
            protected_prefixes,
            ..build_policy()
        }))
        .unwrap();
        assert_eq!(
            ids.map(|id| log.state().rules().get(id).is_some()),
            expected
        );
    }
    assert!(log.state().suppressions().is_empty());
}

#[test]
fn creation_times_include_an_outage_and_expiries_do_not() {
    let mut fleet = Fleet::start(1, 1);
    let machine = fleet.copy_leader_machine();
    fleet.now += Duration::from_secs(75);
    fleet.restart_replicas(&build_genesis(build_policy()), &machine, 0);
    fleet.run_for(Duration::from_secs(3));
    let spec = RuleSpec {
        ttl: Some(Duration::from_secs(2)),
        ..build_drop_spec(1)
    };
    let id = get_rule_id(fleet.execute_operation(0, Operation::Create(spec)));
    let rule = fleet.leader_state().rules().get(id).unwrap().decode();
    assert!(
        rule.created_at_unix_ms
            .abs_diff(START_UNIX_MS + fleet.now.as_millis())
            < 500
    );
    fleet.wait_until(Duration::from_secs(3), |fleet| {
        fleet.leader_state().rules().is_empty()
    });
}

#[test]
fn the_level_is_not_raised_while_a_replica_is_outdated() {
    let mut fleet = start_level_1_fleet();
    let raise = Operation::RaiseFeatureLevel(FeatureLevel::V2);
    fleet.replicas[0].set_outdated_replicas(vec![ServerId(5)]);
    assert_eq!(
        get_refusal_kind(fleet.execute_operation(0, raise.clone())),
        RefusalKind::PreconditionFailed
    );
    fleet.replicas[0].set_outdated_replicas(Vec::new());
    fleet.execute_operation(0, raise).unwrap();
    assert_eq!(
        fleet.agents[0].client.state().feature_level(),
        FeatureLevel::V2
    );
}

#[test]
fn only_entries_of_level_4_are_compressed() {
    let submission = TestLog::new(build_policy()).prepare_submission(0, &build_create(1));
    let [plain, compressed] = [FeatureLevel::V3, FeatureLevel::V4].map(|required_level| {
        let command = Command {
            submissions: vec![submission.clone(); 100],
            required_level,
            ..Command::default()
        };
        assert_eq!(Command::decode(&command.encode()).as_ref(), Ok(&command));
        command.encode()
    });
    assert!(plain[0] == flooddrop_log::FORMAT_VERSION && compressed.len() < plain.len() / 2);
    assert!(Command::decode(&compressed[..compressed.len() - 1]).is_err());
}
