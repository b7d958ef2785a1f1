//! Order, compaction, snapshots and divergence. Tests that cite an etcd issue reproduce its scenario.

use std::time::Duration;

use flooddrop_log::{Command, Genesis, LogState, Operation, RecordError, StateMachine};

use crate::fixture::*;
use crate::fleet::{Fleet, REPLICA_COUNT, build_replica_endpoint, get_agent_id};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// etcd 15271: a watch went backwards after a partition and a snapshot.
#[test]
fn a_subscriber_refuses_old_skipped_and_corrupt_records() {
    let mut log = TestLog::new(build_policy());
    let mut subscriber = log.state().clone();
    let old_snapshot = subscriber.encode_snapshot();
    let records = [1, 2, 3].map(|index| {
        let submissions = vec![log.prepare_submission(0, &build_create(index))];
        log.machine
            .apply(&Command {
                submissions,
                ..Command::default()
            })
            .record
            .unwrap()
    });
    subscriber.apply_record(&records[0]).unwrap();
    let expected = subscriber.clone();
    for record in [&old_snapshot, &records[0], &records[2]] {
        assert!(matches!(
            subscriber.apply_record(record),
            Err(RecordError::OutOfOrder { .. })
        ));
    }
    let mut corrupt_record = records[1].to_vec();
    *corrupt_record.last_mut().unwrap() ^= 1;
    assert!(matches!(
        subscriber.apply_record(&corrupt_record.into()),
        Err(RecordError::HashMismatch(_))
    ));
    assert_eq!(subscriber, expected);
}

/// etcd 15271, across relays: both come back with disks from before a withdrawal, and no WAN.
#[test]
fn a_stale_relay_resurrects_nothing_and_satisfies_no_barrier() {
    let mut fleet = Fleet::start(1, 8);
    let ranked = fleet.rank_agents(0);
    let id = get_rule_id(fleet.execute_operation(0, build_create(1)));
    let old_state = fleet.leader_state().clone();
    fleet.execute_operation(0, Operation::Withdraw(id)).unwrap();
    fleet.wait_until_current(CATCH_UP_TIMEOUT);
    fleet
        .network
        .servers_without_wan
        .extend((0..8).map(get_agent_id));
    fleet.restart_agent(ranked[0], old_state.clone());
    fleet.restart_agent(ranked[1], old_state);
    fleet.restart_agent(ranked[7], LogState::default());
    fleet.run_for(Duration::from_secs(30));
    assert!(
        ranked[2..]
            .iter()
            .all(|index| fleet.agents[*index].client.state().rules().is_empty())
    );
    assert!(
        [0, 1, 7]
            .iter()
            .all(|rank| fleet.agents[ranked[*rank]].barrier_cursor.is_none())
    );
    fleet.network.servers_without_wan.clear();
    fleet.run_for(CATCH_UP_TIMEOUT);
    assert!(
        [0, 1, 7]
            .iter()
            .all(|rank| fleet.agents[ranked[*rank]].barrier_cursor
                == Some(fleet.leader_state().cursor()))
    );
}

/// etcd 18089: compaction at a deletion lost it. etcd 8411: a snapshot never reached watchers.
#[test]
fn a_withdrawal_at_or_before_the_compaction_point_reaches_every_subscriber() {
    for later_batch_count in [0, 1] {
        // The history holds only the newest batch.
        let mut fleet = Fleet::start_with_history(2, 8, 0);
        let id = get_rule_id(fleet.execute_operation(8, build_create(1)));
        fleet.wait_until_current(CATCH_UP_TIMEOUT);
        fleet
            .network
            .servers_without_wan
            .extend((0..8).map(get_agent_id));
        fleet.run_for(Duration::from_secs(4));
        fleet.execute_operation(8, Operation::Withdraw(id)).unwrap();
        for _ in 0..later_batch_count {
            fleet.execute_operation(8, build_create(2)).unwrap();
        }
        fleet.network.servers_without_wan.clear();
        fleet.wait_until_current(CATCH_UP_TIMEOUT);
        for agent in &fleet.agents[..8] {
            assert_eq!(
                (agent.client.state().rules().get(id), agent.snapshot_count),
                (None, 1 + later_batch_count)
            );
        }
    }
}

/// etcd 8411, on a replica.
#[test]
fn a_follower_that_installs_a_snapshot_resynchronizes_its_subscribers() {
    let mut fleet = Fleet::start(1, 6);
    let follower_index = REPLICA_COUNT - 1;
    fleet
        .network
        .servers_without_wan
        .extend((0..follower_index).map(|index| build_replica_endpoint(index).identity.server));
    fleet.run_for(Duration::from_secs(3));
    fleet.wait_until_current(Duration::ZERO);
    let mut machine = fleet.copy_leader_machine();
    let submission = flooddrop_log::Submission::new(
        1,
        flooddrop_core::Author::default(),
        machine.state(),
        &build_create(1),
    );
    machine.apply(&Command {
        submissions: vec![submission],
        ..Command::default()
    });
    fleet.replicas[follower_index].install_snapshot(fleet.now, machine);
    fleet.wait_until(Duration::from_millis(150), |fleet| {
        fleet
            .iter_running_clients()
            .all(|client| client.state().rules().len() == 1)
    });
}

/// etcd 20262: an idle watcher fell behind compaction.
#[test]
fn an_idle_subscriber_never_needs_a_snapshot() {
    let mut fleet = Fleet::start_with_history(1, 4, 0);
    fleet
        .network
        .servers_without_wan
        .extend((0..4).map(get_agent_id));
    fleet.run_for(Duration::from_mins(2));
    fleet.network.servers_without_wan.clear();
    fleet.wait_until_current(CATCH_UP_TIMEOUT);
    assert!(fleet.agents.iter().all(|agent| agent.snapshot_count == 1));
    assert!(fleet.leader_state().time_ms() - fleet.agents[0].client.state().time_ms() < 500);
}

/// etcd 14303: after a restore, clients were ahead and got no error.
#[test]
fn agents_ahead_of_a_restored_or_new_log_keep_their_state_until_adoption() {
    for is_new_log in [false, true] {
        let mut fleet = Fleet::start(1, 10);
        let backup = if is_new_log {
            StateMachine::default()
        } else {
            fleet.copy_leader_machine()
        };
        fleet.execute_operation(0, build_import(5)).unwrap();
        fleet.wait_until_current(CATCH_UP_TIMEOUT);
        fleet.restart_replicas(
            &Genesis {
                log_id: 8,
                ..build_genesis(build_policy())
            },
            &backup,
            1,
        );
        fleet.run_for(CATCH_UP_TIMEOUT);
        for _ in 0..20 {
            fleet.run_for(Duration::from_secs(1));
            for client in fleet.iter_running_clients() {
                let status = client.get_status(fleet.now);
                assert_eq!(
                    (status.diverged_from, status.is_connected),
                    (Some(fleet.leader_state().cursor()), false)
                );
                assert_eq!(client.state().rules().len(), 5);
            }
        }
        fleet
            .execute_operation(
                0,
                Operation::AdoptLog {
                    unix_ms: START_UNIX_MS,
                },
            )
            .unwrap();
        fleet.wait_until_current(CATCH_UP_TIMEOUT);
        assert!(
            fleet
                .iter_running_clients()
                .all(|client| client.get_status(fleet.now).diverged_from.is_none())
        );
    }
}

#[test]
fn a_divergence_is_reported_until_the_log_has_the_agents_changes_again() {
    let mut fleet = Fleet::start(1, 4);
    let (genesis, older) = (build_genesis(build_policy()), fleet.copy_leader_machine());
    fleet.execute_operation(0, build_import(5)).unwrap();
    fleet.wait_until_current(CATCH_UP_TIMEOUT);
    let newer = fleet.copy_leader_machine();
    let count_diverged = |fleet: &Fleet| {
        let statuses = fleet
            .iter_running_clients()
            .map(|it| it.get_status(fleet.now));
        statuses.filter(|it| it.diverged_from.is_some()).count()
    };
    fleet.restart_replicas(&genesis, &older, 1);
    fleet.wait_until(CATCH_UP_TIMEOUT, |fleet| count_diverged(fleet) == 4);
    fleet.network.servers_without_wan = (0..4).map(get_agent_id).collect();
    fleet.run_for(CATCH_UP_TIMEOUT);
    assert_eq!(count_diverged(&fleet), 4);
    fleet.network.servers_without_wan.clear();
    fleet.restart_replicas(&genesis, &newer, 2);
    fleet.wait_until(CATCH_UP_TIMEOUT, |fleet| count_diverged(fleet) == 0);
}

#[test]
fn a_recovery_that_lost_nothing_continues_the_stream() {
    let mut fleet = Fleet::start(1, 6);
    fleet.execute_operation(0, build_create(1)).unwrap();
    let backup = fleet.copy_leader_machine();
    // Agents hear a later log time than the backup has.
    fleet.run_for(Duration::from_mins(1));
    fleet.restart_replicas(&Genesis::default(), &backup, 1);
    fleet.run_for(Duration::from_secs(2));
    fleet.execute_operation(0, build_create(2)).unwrap();
    fleet.wait_until_current(CATCH_UP_TIMEOUT);
    assert!(
        fleet
            .agents
            .iter()
            .all(|agent| agent.snapshot_count == 1 && agent.client.state().cursor().epoch == 1)
    );
}

#[test]
fn a_slow_subscriber_holds_a_bounded_queue_and_delays_no_other() {
    let mut fleet = Fleet::start_at_level_3(1, 3);
    let ranked = fleet.rank_agents(0);
    fleet.network.paused_servers.insert(get_agent_id(ranked[2]));
    for index in 0..36 {
        let import = crate::slow_links::build_random_import(20_000 + index);
        let Operation::Import(rules) = import else {
            unreachable!()
        };
        let operation = Operation::ReplaceFeed {
            name: "feed".into(),
            rules,
        };
        fleet.execute_operation(ranked[0], operation).unwrap();
        fleet.wait_until_current(Duration::from_millis(10));
    }
    assert!((4 << 20..6 << 20).contains(&fleet.count_queued_bytes(get_agent_id(ranked[2]))));
    fleet.network.paused_servers.clear();
    fleet.wait_until_current(CATCH_UP_TIMEOUT);
}

#[test]
fn a_wiped_server_in_a_cut_off_site_takes_the_state_of_its_catch_up_peer() {
    let mut fleet = Fleet::start(1, 12);
    let ranked = fleet.rank_agents(0);
    fleet.execute_operation(0, build_create(1)).unwrap();
    fleet.wait_until_current(CATCH_UP_TIMEOUT);
    fleet
        .network
        .servers_without_wan
        .extend((0..12).map(get_agent_id));
    fleet.run_for(Duration::from_secs(5));
    let peer = fleet.build_agent_endpoint(ranked[10]);
    for index in [ranked[0], ranked[11]] {
        fleet.restart_agent(index, LogState::default());
        fleet.agents[index]
            .client
            .set_catch_up_peer(fleet.now, Some(peer));
        fleet.wait_until(Duration::from_millis(600), |fleet| {
            fleet.agents[index].client.state().rules().len() == 1
        });
        assert!(!fleet.agents[index].client.is_connected(fleet.now));
    }
}

#[test]
fn a_divergence_is_reported_although_other_frames_replace_every_keepalive() {
    let mut fleet = Fleet::start(1, 1);
    let backup = fleet.copy_leader_machine();
    fleet.execute_operation(0, build_import(5)).unwrap();
    fleet.restart_replicas(&build_genesis(build_policy()), &backup, 1);
    for _ in 0..100 {
        // Each is answered by a frame.
        fleet.submit_operation(0, build_proposal(NARROW_MATCH));
        fleet.run_for(Duration::from_millis(20));
    }
    assert!(
        fleet.agents[0]
            .client
            .get_status(fleet.now)
            .diverged_from
            .is_some()
    );
}
