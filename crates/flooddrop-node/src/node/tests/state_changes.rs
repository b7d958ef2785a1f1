//! Snapshots that replace a node's state, and the overrides that earlier releases stored.

mod batches;
mod cleared_overrides;
mod rule_parts;
mod shedding;

use flooddrop_log::{AppliedRecord, ClientEvent, RuleSpec};

use super::*;
use crate::Override;
use crate::overrides::OverrideRegister;

fn apply_snapshot(node: &mut Node, state: &LogState) {
    let previous = node.log_state().clone();
    let config = ClientConfig {
        identity: node.identity,
        replicas: Vec::new(),
        verifier: Arc::new(SimulatedStreamKey::default()),
        seed: 0,
        history_bytes: ClientConfig::DEFAULT_HISTORY_BYTES,
    };
    node.log = LogClient::new(config, state.clone(), node.clock.now);
    node.handle_log_event(ClientEvent::Snapshot {
        record: state.encode_snapshot(),
        cursor: state.cursor(),
        previous: previous.into(),
    });
}

#[test]
fn snapshot_ends_the_local_copy_of_a_rule_whose_suppression_has_ended() {
    for (log_time_s, idle_s, expected_count) in [(0, 0, 0), (0, 10, 0), (3600, 10, 0), (3600, 0, 1)]
    {
        let mut node = create_node(0);
        decide_rules(&mut node, 1, [build_match(9999, 128), build_match(1, 128)]);
        let mut machine = create_machine(1);
        submit_operation(&mut machine, &Operation::Withdraw(RuleId::Global(1)));
        submit_operation(&mut machine, &Operation::ClearSuppression(None));
        machine.apply(&Command {
            time_ms: log_time_s * 1000,
            ..Command::default()
        });
        node.begin_input(MonotonicTime::from_millis(idle_s * 1000));
        apply_snapshot(&mut node, machine.state());
        let rules = &node.enforcement.local_rules;
        assert_eq!(rules.len(), 1 + expected_count, "{log_time_s} {idle_s}");
        assert!(rules.find_equal(&build_match(1, 128)).is_some());
    }
}

#[test]
fn snapshot_of_a_later_epoch_ends_the_local_copy_of_a_withdrawn_rule() {
    let mut node = create_node(0);
    decide_rules(&mut node, 1, [build_match(9999, 128)]);
    let mut machine = create_machine(1);
    submit_operation(&mut machine, &Operation::Withdraw(RuleId::Global(1)));
    submit_operation(&mut machine, &Operation::ClearSuppression(None));
    machine.apply(&Command {
        epoch: 5,
        ..Command::default()
    });
    assert_eq!(machine.state().cursor().epoch, 5);
    apply_snapshot(&mut node, machine.state());
    assert_eq!(node.enforcement.local_rules.len(), 0);
}

#[test]
fn new_log_keeps_the_overrides_of_a_rebooted_server() {
    let stored = StoredState {
        records: vec![create_machine(1).state().encode_snapshot()],
        overrides: Some(encode_released_override(true, 7)),
        ..StoredState::default()
    };
    let mut node = start_node(SiteId(0), 0, stored);
    apply_snapshot(&mut node, create_machine(2).state());
    assert_eq!(node.iter_overrides().count(), 1);
}

#[test]
fn server_without_state_keeps_no_override_of_another_fleet() {
    let foreign = restore_node(SiteId(0), 1, Some(encode_released_override(true, 7)));
    let mut nodes = vec![start_node(SiteId(0), 0, StoredState::default()), foreign];
    apply_snapshot(&mut nodes[0], create_machine(1).state());
    repair_node(&mut nodes, 0, 1, || true);
    assert_eq!(nodes[0].iter_overrides().count(), 1);
    assert_eq!(restart_node(&nodes[0]).iter_overrides().count(), 0);
    apply_snapshot(&mut nodes[0], create_machine(2).state());
    assert_eq!(nodes[0].iter_overrides().count(), 0);
}

#[test]
fn overrides_of_earlier_releases_keep_their_order_and_can_be_cleared() {
    let mut nodes = [(true, 7), (false, 9), (true, 11)].map(|(is_set, round)| {
        restore_node(
            SiteId(0),
            round,
            Some(encode_released_override(is_set, round.into())),
        )
    });
    for (peer_index, expected_count) in [(0, 1), (1, 0), (2, 1), (1, 1)] {
        repair_node(&mut nodes, 0, peer_index, || true);
        assert_eq!(nodes[0].iter_overrides().count(), expected_count);
    }
    let (scope, target) = (OverrideScope::Site, OverrideTarget::DisableAll);
    nodes[0]
        .clear_override(MonotonicTime::ZERO, scope, target)
        .unwrap();
    nodes[0] = restart_node(&nodes[0]);
    repair_node(&mut nodes, 2, 0, || true);
    assert_eq!(nodes[2].iter_overrides().count(), 0);
}

fn restart_node(node: &Node) -> Node {
    let bytes = node.enforcement.modes.overrides.encode_registers(SiteId(0));
    restore_node(SiteId(0), 100, Some(bytes.into()))
}

/// Returns the site override `all` as 0.2.0 stored it.
fn encode_released_override(is_set: bool, round: u64) -> Bytes {
    let value = Override {
        scope: OverrideScope::Site,
        target: OverrideTarget::DisableAll,
        matcher: None,
        author: Author::default(),
        created_at_unix_ms: 0,
    };
    let register = OverrideRegister {
        value,
        is_set,
        stamp: (round, ServerId(0)),
    };
    encode_value(&(vec![register], SiteId(0))).into()
}

#[test]
fn decided_rule_is_split_around_a_suppression_and_not_yet_proposed() {
    let (mut nodes, mut machine) = ([0, 1].map(create_node), create_machine(1));
    submit_operation(
        &mut machine,
        &Operation::Suppress(RuleId::Local(1), build_match(5, 128)),
    );
    apply_snapshot(&mut nodes[0], machine.state());
    decide_rules(&mut nodes[0], 1, [build_match(0, 120)]);
    repair_node(&mut nodes, 1, 0, || true);
    for node in &nodes {
        let rules = node.enforcement.local_rules.iter();
        assert_eq!(
            rules.map(|entry| entry.is_proposed).collect::<Vec<_>>(),
            [false; 2]
        );
    }
}

fn create_operator_rule(spec: flooddrop_log::RuleSpec) -> LogState {
    let mut machine = create_machine(1);
    submit_operation(&mut machine, &Operation::Create(spec));
    assert!(machine.state().rules().get(RuleId::Global(2)).is_some());
    machine.state().clone()
}

#[test]
fn operators_rate_limit_hides_no_sample_from_the_detector() {
    let id = RuleId::Global(2);
    for (action, expected_rule) in [
        (Action::RateLimit { pps: 1000 }, None),
        (Action::Drop, Some(id)),
    ] {
        let state = create_operator_rule(flooddrop_log::RuleSpec::new(action, build_match(1, 128)));
        for verdict in [Verdict::Pass, Verdict::Drop] {
            let sample = Sample {
                header: PacketHeader::default(),
                weight: 1,
                rule: Some(id),
                verdict,
            };
            assert_eq!(
                create_node(0)
                    .enforcement
                    .remove_staged_rule(&state, sample)
                    .rule,
                expected_rule
            );
        }
    }
}

#[test]
fn stored_rule_can_be_disabled_before_it_is_enforced() {
    let stored = StoredState {
        records: vec![create_machine(1).state().encode_snapshot()],
        ..StoredState::default()
    };
    let mut node = start_node(SiteId(0), 0, stored);
    let (now, id) = (MonotonicTime::ZERO, RuleId::Global(1));
    for target in [OverrideTarget::DisableRule(id), OverrideTarget::TrustDisk] {
        node.set_override(now, OverrideScope::Server, target, Author::default())
            .unwrap();
    }
    assert!(node.get_rule(now, id).unwrap().is_observed);
}

#[test]
fn attack_statuses_and_overrides_cost_less_than_loading_the_staged_rules() {
    let mut node = create_node(0);
    let mut machine = create_machine(1);
    let level = flooddrop_core::FeatureLevel::V2;
    submit_operation(&mut machine, &Operation::RaiseFeatureLevel(level));
    let build_spec = |index| flooddrop_log::RuleSpec {
        mode: flooddrop_core::Mode::Observe,
        ..flooddrop_log::RuleSpec::new(Action::Drop, build_match(index, 128))
    };
    let start = std::time::Instant::now();
    submit_operation(
        &mut machine,
        &Operation::Import((10_000..40_000).map(build_spec).collect()),
    );
    apply_snapshot(&mut node, machine.state());
    let load_time = start.elapsed();
    assert!(node.log_state().rules().len() >= 30_000);

    let victim = build_match(1, 128).dst_addr.unwrap();
    let measure_requests = |_| {
        let start = std::time::Instant::now();
        for _ in 0..5000 {
            let attack = Attack::new(1, victim, AttackStatus::Mitigated);
            assert_eq!(
                node.inspect_attack(&attack),
                crate::AttackConditions::default()
            );
        }
        let (now, scope, target) = (
            node.clock.now,
            OverrideScope::Server,
            OverrideTarget::DisableAll,
        );
        for _ in 0..50 {
            node.set_override(now, scope, target, Author::default())
                .unwrap();
            node.clear_override(now, scope, target).unwrap();
        }
        start.elapsed()
    };
    // The minimum leaves out the time for which the thread was not scheduled.
    let request_time = (0..5).map(measure_requests).min().unwrap();
    assert!(
        request_time < load_time,
        "{request_time:?} against {load_time:?}"
    );
}

#[test]
fn adoption_of_a_restored_log_keeps_the_local_rule_of_a_running_flood() {
    let (mut node, mut machine) = (create_node(0), create_machine(1));
    let mut restored = machine.clone();
    submit_operation(
        &mut machine,
        &Operation::Propose(Proposal::new(build_match(1, 128))),
    );
    decide_rules(&mut node, 1, [build_match(1, 128)]);
    apply_snapshot(&mut node, machine.state());
    restored.apply(&Command {
        epoch: 5,
        ..Command::default()
    });
    apply_snapshot(&mut node, restored.state());
    assert_eq!(node.enforcement.local_rules.len(), 1);
}

#[test]
fn override_disables_an_updated_automatic_rule_together_with_its_local_copy() {
    for (prefix_length, is_local_target) in [(128, false), (128, true), (112, false), (112, true)] {
        let (mut node, mut machine) = (create_node(0), create_machine(1));
        let (id, matcher) = (RuleId::Global(2), build_match(1, 128));
        let mut proposal = Proposal::new(matcher.clone());
        proposal.evidence = Some(Arc::new(Evidence {
            victim: matcher.dst_addr,
            ..Evidence::default()
        }));
        submit_operation(&mut machine, &Operation::Propose(proposal));
        let spec = flooddrop_log::RuleSpec::new(Action::Drop, build_match(1, prefix_length));
        submit_operation(&mut machine, &Operation::Update(id, spec));
        apply_snapshot(&mut node, machine.state());
        decide_rules(&mut node, 1, [matcher]);
        let local_id = node.enforcement.local_rules.iter().next().unwrap().rule.id;
        let target = OverrideTarget::DisableRule(if is_local_target { local_id } else { id });
        node.set_override(
            node.clock.now,
            OverrideScope::Server,
            target,
            Author::default(),
        )
        .unwrap();
        let observed = node
            .list_rules(node.clock.now, None)
            .filter(|entry| entry.is_observed);
        let observed_ids: Vec<_> = observed.map(|entry| entry.rule.decode_id()).collect();
        assert_eq!(observed_ids, [id, local_id]);
    }
}

#[test]
fn outage_before_a_withdrawal_does_not_count_toward_its_suppression() {
    let (mut node, mut machine) = (create_node(0), create_machine(1));
    submit_operation(&mut machine, &Operation::Withdraw(RuleId::Global(1)));
    let arrival_time = MonotonicTime::from_millis(3_600_000);
    node.begin_input(arrival_time);
    apply_snapshot(&mut node, machine.state());
    let duration = machine.state().policy().suppress_duration;
    for (round, elapsed, expected_count) in [(1, duration / 2, 1), (2, duration, 0)] {
        node.begin_input(arrival_time + elapsed);
        node.handle_merged_round(round, &flooddrop_detect::Summary::default(), None);
        assert_eq!(
            node.list_suppressions(node.clock.now).count(),
            expected_count
        );
    }
}

#[test]
fn snapshot_ends_the_local_copy_of_an_updated_rule_that_has_stopped_dropping() {
    use flooddrop_core::{FeatureLevel, Mode};
    let (id, matcher) = (RuleId::Global(2), build_match(1, 128));
    let build_update = |mode| {
        let spec = flooddrop_log::RuleSpec::new(Action::Drop, matcher.clone());
        Operation::Update(id, flooddrop_log::RuleSpec { mode, ..spec })
    };
    let counts = [
        (true, Operation::Withdraw(id)),
        (true, build_update(Mode::Observe)),
        (false, build_update(Mode::Observe)),
        (false, build_update(Mode::Enforce)),
    ]
    .map(|(is_updated, unseen_operation)| {
        let (mut node, mut machine) = (create_node(0), create_machine(1));
        submit_operation(
            &mut machine,
            &Operation::RaiseFeatureLevel(FeatureLevel::V3),
        );
        let mut proposal = Proposal::new(matcher.clone());
        proposal.evidence = Some(Arc::new(Evidence {
            victim: matcher.dst_addr,
            ..Evidence::default()
        }));
        submit_operation(&mut machine, &Operation::Propose(proposal));
        if is_updated {
            submit_operation(&mut machine, &build_update(Mode::Enforce));
        }
        decide_rules(&mut node, 1, [matcher.clone()]);
        apply_snapshot(&mut node, machine.state());
        assert_eq!(node.enforcement.local_rules.len(), 1);
        submit_operation(&mut machine, &unseen_operation);
        submit_operation(&mut machine, &Operation::ClearSuppression(None));
        apply_snapshot(&mut node, machine.state());
        node.enforcement.local_rules.len()
    });
    assert_eq!(counts, [0, 0, 0, 1]);
}

#[test]
fn time_of_a_new_log_is_not_taken_for_a_suspension() {
    for (log_id, expected_lost_s) in [(1, 20), (2, 0)] {
        let mut node = create_node(0);
        let measure_lost_time = |node: &mut Node, log_time_ms| {
            let (now, lost_time) = (node.clock.now, &mut node.clock.lost_time);
            lost_time.compare_clocks(now, lost_time.read_site_time(now), Some(log_time_ms))
        };
        for log_time_ms in 1..=10 {
            measure_lost_time(&mut node, log_time_ms);
        }
        apply_snapshot(&mut node, create_machine(log_id).state());
        assert_eq!(
            measure_lost_time(&mut node, 20_010).as_secs(),
            expected_lost_s
        );
    }
}

#[test]
fn only_renewals_and_expiries_of_drop_rules_may_wait_for_a_group() {
    let create_rule = |action, index, ttl_s| {
        Some(Operation::Create(RuleSpec {
            ttl: Some(Duration::from_secs(ttl_s)),
            ..RuleSpec::new(action, build_match(index, 128))
        }))
    };
    let propose_rule = |index| Some(Operation::Propose(Proposal::new(build_match(index, 128))));
    let (mut node, mut machine) = (create_node(0), create_machine(1));
    let mut state = machine.state().clone();
    for (time_s, operation, expected) in [
        (0, create_rule(Action::Drop, 1, 10), false),
        (0, create_rule(Action::Allow, 2, 20), false),
        (10, None, true),
        (20, None, false),
        (40, propose_rule(9999), true),
        (40, propose_rule(3), false),
        (40, Some(Operation::Withdraw(RuleId::Global(1))), false),
    ] {
        let time_ms = time_s * 1000;
        let mut record = (machine.apply(&Command {
            time_ms,
            ..Command::default()
        }))
        .record;
        if let Some(operation) = &operation {
            let id = state.revision().0 + 1;
            let submission = Submission::new(id, Author::default(), machine.state(), operation);
            let command = Command {
                time_ms,
                submissions: vec![submission],
                ..Command::default()
            };
            record = machine.apply(&command).record;
        }
        let record = record.unwrap();
        let AppliedRecord::Batch(changes) = state.apply_record(&record).unwrap() else {
            panic!("the record is a snapshot");
        };
        node.outputs.clear();
        node.begin_input(MonotonicTime::ZERO);
        assert!(!node.has_only_routine_outputs());
        node.handle_log_event(ClientEvent::Batch {
            record,
            cursor: state.cursor(),
            changes,
        });
        node.finish_input();
        assert_eq!(
            node.has_only_routine_outputs(),
            expected,
            "{time_s} s: {operation:?}"
        );
    }
}

#[test]
fn first_enforcement_does_not_wait_for_the_group_of_the_batch_that_allows_it() {
    let mut machine = create_machine(1);
    let mut state = machine.state().clone();
    let stored = StoredState {
        records: vec![state.encode_snapshot()],
        ..StoredState::default()
    };
    let mut node = start_node(SiteId(0), 0, stored);
    node.handle_timeout(MonotonicTime::from_millis(1000));
    assert!(!node.is_ready() && !node.is_waiting_for_overrides());
    let expiry = machine.apply(&Command {
        time_ms: 3_600_000,
        ..Command::default()
    });
    let record = expiry.record.unwrap();
    let AppliedRecord::Batch(changes) = state.apply_record(&record).unwrap() else {
        panic!("the record is a snapshot");
    };
    node.outputs.clear();
    node.begin_input(MonotonicTime::from_millis(1000));
    node.handle_log_event(ClientEvent::Batch {
        record,
        cursor: state.cursor(),
        changes,
    });
    node.handle_log_event(ClientEvent::BarrierReached);
    node.finish_input();
    assert!(node.is_ready());
    assert!(!node.has_only_routine_outputs());
}
