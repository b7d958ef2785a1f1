//! Seeded mutation of valid encodings. No input may panic, and a refused one changes nothing.

use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{
    ConnectionId, FeatureLevel, LinkCommand, LinkEvent, RuleId, ServerId, SiteId,
};
use flooddrop_log::{
    Command, FORMAT_VERSION, LogState, Operation, Proposal, SiteSizes, StateMachine, TokenAccess,
    TokenSpec, TokenVerifier,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;
use crate::fleet::Fleet;

/// `FLOODDROP_FUZZ_ITERATIONS` raises it.
fn get_iteration_count() -> u64 {
    std::env::var("FLOODDROP_FUZZ_ITERATIONS").map_or(20_000, |count| count.parse().unwrap())
}

fn mutate_bytes(random: &mut SmallRng, original: &[u8]) -> Bytes {
    const MAX_VARINT: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];
    let mut bytes = original.to_vec();
    for _ in 0..random.random_range(1..3) {
        let index = random.random_range(0..bytes.len());
        match random.random_range(0..8) {
            0 => bytes.truncate(index + 1),
            1 => bytes.insert(index, random.random()),
            2 => drop(bytes.splice(index..=index, MAX_VARINT)),
            3 | 4 => bytes[index] = random.random(),
            _ => bytes[index] ^= 1 << random.random_range(0..8),
        }
    }
    bytes.into()
}

fn build_every_operation() -> Vec<Operation> {
    vec![
        build_proposal(NARROW_MATCH),
        build_proposal(WIDE_MATCH),
        build_proposal("dst_addr=2001:db8::1 tcp_flags=S/SA length=40-60"),
        build_import(3),
        build_create(1),
        Operation::Update(RuleId::Global(4), build_drop_spec(2)),
        Operation::Withdraw(RuleId::Global(2)),
        Operation::Suppress(RuleId::Local(1), build_host_match(900)),
        Operation::ClearSuppression(Some(RuleId::Local(1))),
        Operation::SetPolicy {
            policy: build_policy().into(),
            if_match: None,
        },
        Operation::SetRevoked(ServerId(77), true),
        Operation::AdoptLog { unix_ms: 1 },
        Operation::Propose(Proposal {
            ttl: Duration::from_mins(5),
            ..Proposal::new(
                "dst_addr=2001:db8::1 tcp_flags=S length=40"
                    .parse()
                    .unwrap(),
            )
        }),
        Operation::RaiseFeatureLevel(FeatureLevel::LATEST),
        Operation::ReplaceFeed {
            name: "bots".into(),
            rules: vec![build_drop_spec(1), build_drop_spec(2)],
        },
        Operation::ReplaceFeed {
            name: "bots".into(),
            rules: vec![build_drop_spec(2)],
        },
        Operation::CreateToken(TokenSpec {
            name: "a".into(),
            verifier: TokenVerifier::from_secret("secret"),
            access: TokenAccess::Operator,
            prefixes: Vec::new(),
            ttl: Some(Duration::from_secs(1)),
            rule_quota: None,
        }),
        Operation::RevokeToken("a".into()),
        Operation::AddBlackhole {
            address: [198, 18, 9, 9].into(),
            ttl: Duration::from_secs(1),
        },
        Operation::RemoveBlackhole([198, 18, 9, 9].into()),
        Operation::SetInventory {
            site_sizes: SiteSizes {
                generation: 1,
                server_counts: [(SiteId(1), 3)].into(),
            },
            control_allowlist: vec![build_host_match(3)],
        },
    ]
}

fn build_command(log: &mut TestLog) -> Command {
    let submissions = build_every_operation()
        .iter()
        .map(|operation| log.prepare_submission(0, operation))
        .collect();
    Command {
        submissions,
        ..Command::default()
    }
}

#[test]
fn mutated_commands_keep_replica_and_subscriber_equal() {
    let mut log = TestLog::new(build_policy());
    let (entry, mut random, mut decoded_count) = (
        build_command(&mut log).encode(),
        SmallRng::seed_from_u64(1),
        0,
    );
    for _ in 0..get_iteration_count() {
        if let Ok(command) = Command::decode(&mutate_bytes(&mut random, &entry)) {
            let (mut machine, mut subscriber) = (log.machine.clone(), log.state().clone());
            if let Some(record) = machine.apply(&command).record {
                subscriber.apply_record(&record).unwrap();
                assert_eq!(subscriber, *machine.state());
                decoded_count += 1;
            }
        }
    }
    assert!(decoded_count > get_iteration_count() / 10);
}

#[test]
fn mutated_records_apply_wholly_or_not_at_all() {
    let mut log = TestLog::new(build_policy());
    let (initial_state, command, mut random) = (
        log.state().clone(),
        build_command(&mut log),
        SmallRng::seed_from_u64(2),
    );
    let batch = log.machine.apply(&command).record.unwrap();
    let (snapshot, machine_snapshot) = (
        log.state().encode_snapshot(),
        log.machine.build_snapshot().encode(),
    );
    for _ in 0..get_iteration_count() {
        for record in [&batch, &snapshot] {
            let mut state = initial_state.clone();
            match state.apply_record(&mutate_bytes(&mut random, record)) {
                Ok(_) if record == &batch => assert_eq!(state.rules(), log.state().rules()),
                Ok(_) => assert!(
                    state
                        .rules()
                        .iter()
                        .all(|rule| rule.decode().id == rule.decode_id())
                ),
                Err(_) => assert_eq!(state, initial_state),
            }
        }
        if let Ok(machine) = StateMachine::decode(&mutate_bytes(&mut random, &machine_snapshot)) {
            assert_eq!(
                StateMachine::decode(&machine.build_snapshot().encode()),
                Ok(machine)
            );
        }
    }
}

#[test]
fn mutated_forwarded_requests_are_queued_wholly_or_not_at_all() {
    let submissions = build_command(&mut TestLog::new(build_policy())).submissions;
    let message = postcard::to_vec(&(FORMAT_VERSION, submissions)).unwrap();
    let (mut fleet, mut random) = (Fleet::start(1, 1), SmallRng::seed_from_u64(4));
    let (leader, mut accepted_count) = (&mut fleet.replicas[0], 0);
    for _ in 0..get_iteration_count() {
        leader.set_leader(fleet.now, false);
        leader.set_leader(fleet.now, true);
        let result =
            leader.handle_forwarded_requests(fleet.now, &mutate_bytes(&mut random, &message));
        assert!(result.is_ok() || leader.get_statistics().pending_request_count == 0);
        accepted_count += u64::from(result.is_ok());
        while leader.poll_link_command().is_some() {}
    }
    assert!((1..get_iteration_count()).contains(&accepted_count));
}

#[test]
fn a_fleet_recovers_from_mutated_frames_in_both_directions() {
    let mut fleet = Fleet::start(1, 5);
    let (operations, mut random) = (build_every_operation(), SmallRng::seed_from_u64(3));
    fleet.network.corrupt_frame = Some(Box::new(move |frame| {
        if random.random_ratio(1, 10) {
            mutate_bytes(&mut random, &frame)
        } else {
            frame
        }
    }));
    // The last two operations could, once mutated, validly disconnect a server of this fleet.
    for (iteration, operation) in
        (0..get_iteration_count() / 4).zip(operations[..operations.len() - 2].iter().cycle())
    {
        fleet.submit_operation((iteration % 5) as usize, operation.clone());
        fleet.run_for(Duration::from_millis(50));
    }
    fleet.network.corrupt_frame = None;
    fleet.run_for(Duration::from_secs(15));
    fleet.wait_until_current(Duration::ZERO);
    assert!(
        fleet
            .iter_running_clients()
            .all(|client| client.state().rules() == fleet.leader_state().rules())
    );
    assert!(
        fleet
            .iter_running_clients()
            .all(|client| client.get_status(fleet.now).refused_frame_count > 0)
    );
    fleet
        .execute_operation(0, Operation::ClearSuppression(None))
        .unwrap();
}

#[test]
fn another_format_version_or_site_is_refused_and_counted() {
    let mut fleet = Fleet::start(2, 1);
    let (connection, peer) = (
        ConnectionId::Inbound(u64::MAX),
        fleet.build_agent_endpoint(1).identity,
    );
    let (replica, relay) = (&mut fleet.replicas[0], &mut fleet.agents[0].client);
    replica.handle_link_event(fleet.now, LinkEvent::Connected(connection, peer));
    replica.handle_link_event(
        fleet.now,
        LinkEvent::Frame(connection, Bytes::from_static(&[2, 0])),
    );
    assert_eq!(
        std::iter::from_fn(|| replica.poll_link_command()).last(),
        Some(LinkCommand::Close(connection))
    );
    assert_eq!(replica.get_statistics().feed.refused_connection_count, 1);
    relay.handle_link_event(fleet.now, LinkEvent::Connected(connection, peer));
    assert_eq!(
        relay.poll_link_command(),
        Some(LinkCommand::Close(connection))
    );
    assert!(
        LogState::default()
            .apply_record(&Bytes::from_static(&[2, 0]))
            .unwrap_err()
            .to_string()
            .contains("version is 2")
    );
}
