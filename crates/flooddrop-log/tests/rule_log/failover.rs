//! How long a rule takes to reach every server while relays, leaders and sites fail. The floor is
//! 400 ms. `--nocapture` prints the virtual times.

mod hubs;

use std::time::Duration;

use flooddrop_log::{LogState, Operation};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;
use crate::fleet::{Fleet, REPLICA_COUNT, build_replica_endpoint, get_agent_id};
use crate::slow_links::build_random_import;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    LoseWan,
}

fn inject_fault(fleet: &mut Fleet, fault: Fault, server: flooddrop_core::ServerId) {
    match fault {
        Fault::Kill => fleet.kill_server(server),
        Fault::Pause => fleet.network.paused_servers.extend([server]),
        Fault::LoseWan => fleet.network.servers_without_wan.extend([server]),
    }
}

/// Proposes from the last server of site 0, and returns the time until all running servers have the rule.
#[track_caller]
fn measure_propagation(fleet: &mut Fleet, timeout_ms: u64) -> Duration {
    fleet.submit_operation(
        *fleet.rank_agents(0).last().unwrap(),
        build_proposal(NARROW_MATCH),
    );
    fleet.wait_until(Duration::from_millis(timeout_ms), |fleet| {
        fleet
            .iter_running_clients()
            .all(|client| client.state().rules().len() == 1)
    })
}

#[track_caller]
fn assert_steady_topology(fleet: &mut Fleet, site_count: usize) {
    fleet.run_for(Duration::from_secs(25));
    for (index, replica) in fleet.replicas.iter().enumerate() {
        let feed = replica.get_statistics().feed;
        let expected_subscriber_count = if index == fleet.leader_index {
            site_count
        } else {
            0
        };
        assert_eq!(
            (feed.subscriber_count, feed.connection_count),
            (expected_subscriber_count, 4 * site_count)
        );
    }
}

fn count_sent_snapshots(fleet: &Fleet) -> u64 {
    let replicas = fleet.replicas.iter();
    replicas
        .map(|it| it.get_statistics().feed.sent_snapshot_count)
        .sum()
}

fn count_streams(fleet: &Fleet) -> usize {
    let replicas = fleet.replicas.iter();
    replicas
        .map(|it| it.get_statistics().feed.subscriber_count)
        .sum()
}

#[test]
fn a_proposal_reaches_every_server_near_the_floor() {
    let mut fleet = Fleet::start(3, 12);
    println!("no fault: {:?}", measure_propagation(&mut fleet, 420));
    assert_steady_topology(&mut fleet, 3);
}

#[test]
fn failed_relays_delay_a_rule_briefly() {
    for (fault, server_count, timeout_ms) in [
        (Fault::Kill, 1, 450),
        (Fault::Kill, 2, 450),
        // A new relay needs three round trips before it knows the leader: TCP, TLS and the status.
        (Fault::Kill, 4, 1060),
        (Fault::Kill, 20, 1060),
        (Fault::Pause, 1, 800),
        (Fault::Pause, 2, 900),
        (Fault::LoseWan, 1, 800),
        (Fault::LoseWan, 2, 900),
        (Fault::LoseWan, 4, 1800),
        (Fault::Pause, 4, 1450),
    ] {
        let mut fleet = Fleet::start(2, 12.max(3 * server_count));
        for index in fleet.rank_agents(0).into_iter().take(server_count) {
            inject_fault(&mut fleet, fault, get_agent_id(index));
        }
        let delay = measure_propagation(&mut fleet, 9000);
        println!("{fault:?} the first {server_count} servers: {delay:?}");
        assert!(delay.as_millis() <= timeout_ms);
    }
}

#[test]
fn a_server_with_the_wan_stays_current_when_every_candidate_has_lost_it() {
    let mut fleet = Fleet::start(2, 20);
    let ranked = fleet.rank_agents(0);
    fleet
        .network
        .servers_without_wan
        .extend(ranked[..19].iter().copied().map(get_agent_id));
    fleet.execute_operation(20, build_create(1)).unwrap();
    fleet.wait_until(Duration::from_secs(5), |fleet| {
        fleet.agents[ranked[19]].client.state().rules().len() == 1
    });
}

#[test]
fn the_last_server_finds_its_only_replica_within_5_s() {
    for reachable_index in 0..REPLICA_COUNT {
        let mut fleet = Fleet::start(2, 11);
        let ranked = fleet.rank_agents(0);
        let network = &mut fleet.network;
        network
            .servers_without_wan
            .extend(ranked[..10].iter().copied().map(get_agent_id));
        for index in (0..REPLICA_COUNT).filter(|index| *index != reachable_index) {
            let replica = build_replica_endpoint(index).identity.server;
            network
                .one_way_cuts
                .insert((replica, get_agent_id(ranked[10])));
        }
        fleet.execute_operation(11, build_create(1)).unwrap();
        fleet.wait_until(Duration::from_secs(5), |fleet| {
            fleet.agents[ranked[10]].client.state().rules().len() == 1
        });
    }
}

#[test]
fn a_path_that_opens_late_for_the_last_server_is_used_within_5_s() {
    for reachable_index in 0..REPLICA_COUNT {
        let mut fleet = Fleet::start(2, 30);
        let last_index = fleet.rank_agents(0)[29];
        fleet.network.servers_without_wan = fleet.get_site_agents(0).map(get_agent_id).collect();
        fleet.execute_operation(30, build_create(1)).unwrap();
        fleet.run_for(Duration::from_secs(10));
        fleet
            .network
            .servers_without_wan
            .remove(&get_agent_id(last_index));
        for index in (0..REPLICA_COUNT).filter(|index| *index != reachable_index) {
            let replica = build_replica_endpoint(index).identity.server;
            fleet
                .network
                .one_way_cuts
                .insert((replica, get_agent_id(last_index)));
        }
        fleet.wait_until(Duration::from_secs(5), |fleet| {
            fleet.agents[last_index].client.state().rules().len() == 1
        });
    }
}

#[test]
fn a_new_leader_is_used_without_a_handshake() {
    for fault in [Fault::Kill, Fault::Pause] {
        let mut fleet = Fleet::start(3, 12);
        let handshake_count = fleet.network.wan_handshake_count;
        inject_fault(&mut fleet, fault, build_replica_endpoint(0).identity.server);
        fleet.submit_operation(0, build_proposal(NARROW_MATCH));
        fleet.run_for(Duration::from_secs(3));
        fleet.elect_leader(1);
        let delay = fleet.wait_until(Duration::from_millis(800), |fleet| {
            fleet
                .iter_running_clients()
                .all(|client| client.state().rules().len() == 1)
        });
        println!("{fault:?} the leader: {delay:?} after the election");
        assert_eq!(fleet.network.wan_handshake_count, handshake_count);
    }
}

#[test]
fn a_site_that_was_cut_off_fetches_one_snapshot() {
    for partition_ms in (20_000..23_000).step_by(500) {
        let mut fleet = Fleet::start_with_history(2, 60, 10_000);
        fleet
            .network
            .servers_without_wan
            .extend(fleet.get_site_agents(0).map(get_agent_id));
        fleet.execute_operation(60, build_import(3000)).unwrap();
        fleet.execute_operation(60, build_create(1)).unwrap();
        fleet.run_for(Duration::from_millis(partition_ms));
        assert!(!fleet.agents[0].client.is_connected(fleet.now));
        fleet.network.servers_without_wan.clear();
        let snapshot_count = count_sent_snapshots(&fleet);
        fleet.network.wan_handshake_count = 0;
        let delay = fleet.wait_until_current(Duration::from_secs(2));
        let handshake_count = fleet.network.wan_handshake_count;
        println!("current {delay:?} after the partition, with {handshake_count} handshakes");
        // The relay dials every replica, and each other server at most two at a time.
        assert!(handshake_count <= REPLICA_COUNT + 59 * 2);
        fleet.run_for(Duration::from_secs(3));
        assert_eq!(count_sent_snapshots(&fleet), snapshot_count + 1);
        assert_steady_topology(&mut fleet, 2);
    }
}

fn run_random_step(fleet: &mut Fleet, random: &mut SmallRng) {
    let index = random.random_range(0..fleet.agents.len());
    let server = get_agent_id(index);
    match random.random_range(0..24) {
        0 => inject_fault(fleet, Fault::Kill, server),
        1 => inject_fault(fleet, Fault::Pause, server),
        2 => inject_fault(fleet, Fault::LoseWan, server),
        3 => fleet.network.paused_servers.clear(),
        4 => fleet.network.servers_without_wan.clear(),
        5 => fleet.restart_agent(index, LogState::default()),
        6 => fleet.restart_agent(index, fleet.agents[index].client.state().clone()),
        7 => fleet.elect_leader(index % REPLICA_COUNT),
        8 => inject_fault(
            fleet,
            Fault::Pause,
            build_replica_endpoint(index % REPLICA_COUNT)
                .identity
                .server,
        ),
        9..15 => {
            let oldest_rule = fleet.leader_state().rules().iter().next().cloned();
            fleet.submit_operation(
                index,
                oldest_rule.map_or(Operation::ClearSuppression(None), |rule| {
                    Operation::Withdraw(rule.decode_id())
                }),
            );
        }
        _ => {
            fleet.submit_operation(
                index,
                build_create(fleet.now.as_millis().try_into().unwrap()),
            );
        }
    }
    fleet.run_for(Duration::from_millis(random.random_range(2..400)));
}

/// `FLOODDROP_SEED_COUNT` raises the number of seeds.
#[test]
fn random_faults_leave_no_gap_duplicate_or_stuck_server() {
    let seed_count =
        std::env::var("FLOODDROP_SEED_COUNT").map_or(40, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut random = SmallRng::seed_from_u64(seed);
        let has_hubs = seed % 2 == 1;
        let mut fleet = if has_hubs {
            Fleet::start_with_hubs(5, random.random_range(4..7), 2, Vec::new())
        } else {
            Fleet::start_with_history(2, random.random_range(4..12), random.random_range(0..4000))
        };
        for _ in 0..150 {
            run_random_step(&mut fleet, &mut random);
        }
        fleet.end_faults();
        fleet.wait_until_current(Duration::from_secs(5));
        if has_hubs {
            fleet.run_for(Duration::from_secs(45));
            assert_eq!(count_streams(&fleet), 2);
        } else {
            assert_steady_topology(&mut fleet, 2);
        }
        let rules = fleet.leader_state().rules();
        let matches: std::collections::BTreeSet<_> =
            rules.iter().map(|rule| rule.decode().matcher).collect();
        assert_eq!(matches.len(), rules.len(), "a request was applied twice");
        for agent in &fleet.agents {
            assert!(agent.client.state().rules() == rules && agent.barrier_cursor.is_some());
            let status = agent.client.get_status(fleet.now);
            assert_eq!(
                (status.pending_request_count, status.refused_frame_count),
                (0, 0)
            );
        }
    }
}

#[test]
fn a_request_avoids_upstreams_that_send_but_do_not_receive() {
    // The whole site reaches only one follower; then one relay reaches no replica.
    for (sender_count, replica_count) in [(6, 4), (1, 5)] {
        let mut fleet = Fleet::start(1, 6);
        let senders = fleet.rank_agents(0).into_iter().take(sender_count);
        fleet.network.one_way_cuts = senders
            .flat_map(|sender| {
                (0..replica_count).map(move |index| {
                    (
                        get_agent_id(sender),
                        build_replica_endpoint(index).identity.server,
                    )
                })
            })
            .collect();
        for index in 0..6 {
            fleet.submit_operation(index, build_create(1));
        }
        fleet.wait_until(Duration::from_secs(7), |fleet| {
            assert!(
                fleet
                    .iter_running_clients()
                    .all(|client| client.is_connected(fleet.now))
            );
            fleet
                .agents
                .iter()
                .all(|agent| agent.replies.values().any(Result::is_ok))
        });
        assert_eq!(fleet.leader_state().rules().len(), 6);
    }
}

#[test]
fn a_leader_behind_a_path_that_drops_large_packets_is_bypassed() {
    let mut fleet = Fleet::start(2, 6);
    fleet
        .network
        .servers_with_small_mtu
        .insert(build_replica_endpoint(0).identity.server);
    for rank in [0, 5, 1, 4, 5, 0] {
        fleet
            .execute_operation(fleet.rank_agents(0)[rank], build_random_import(300))
            .unwrap();
        fleet.wait_until_current(Duration::from_secs(2));
        fleet.run_for(Duration::from_secs(4));
    }
}

#[test]
fn a_new_leader_continues_the_stream_unasked() {
    let mut fleet = Fleet::start(3, 4);
    inject_fault(
        &mut fleet,
        Fault::Kill,
        build_replica_endpoint(0).identity.server,
    );
    fleet.run_for(Duration::from_millis(1500));
    fleet.elect_leader(1);
    assert_eq!(fleet.replicas[1].get_statistics().feed.subscriber_count, 3);
    fleet.run_for(Duration::from_secs(1));
    assert!(
        (2..REPLICA_COUNT).all(|index| fleet.replicas[index]
            .get_statistics()
            .feed
            .subscriber_count
            == 0)
    );
}

#[test]
fn the_death_of_the_leader_repeats_a_request_once() {
    let mut fleet = Fleet::start(1, 6);
    inject_fault(
        &mut fleet,
        Fault::Kill,
        build_replica_endpoint(0).identity.server,
    );
    let ids =
        [0, 1, 2, 3, 4, 5].map(|index| (index, fleet.submit_operation(index, build_create(1))));
    for _ in 0..75 {
        fleet.run_for(Duration::from_millis(20));
        assert!(
            fleet
                .replicas
                .iter()
                .all(|it| it.get_statistics().pending_request_count == 0)
        );
    }
    fleet.elect_leader(1);
    for (index, id) in ids {
        fleet.wait_for_reply(index, id).unwrap();
    }
    assert_eq!(
        fleet.replicas[1].get_statistics().duplicate_request_count,
        0
    );
}

/// Each change of route repeats the pending requests, which a slow leader must then read too.
#[test]
fn routes_that_keep_changing_repeat_few_requests() {
    const REQUEST_COUNT: u32 = 1000;
    let mut fleet = Fleet::start(1, 1);
    fleet.commit_latency = Duration::from_secs(1);
    fleet.network.wan_egress.clear();
    let ids: Vec<_> = (0..REQUEST_COUNT)
        .map(|number| fleet.submit_operation(0, build_create(number)))
        .collect();
    for index in 1..=10 {
        fleet.run_for(Duration::from_millis(400));
        fleet.elect_leader(index % REPLICA_COUNT);
    }
    let (frame_count, _) = fleet.network.wan_egress[&get_agent_id(0)];
    assert!(
        frame_count < 4 * REQUEST_COUNT as usize,
        "{frame_count} frames"
    );
    fleet.commit_latency = Duration::from_millis(200);
    for id in ids {
        fleet.wait_for_reply(0, id).unwrap();
    }
}

#[test]
fn servers_that_cannot_reach_each_other_each_keep_a_stream() {
    let mut fleet = Fleet::start(1, 3);
    let servers = || (0..3).map(get_agent_id);
    fleet.network.one_way_cuts = servers()
        .flat_map(|a| servers().map(move |b| (a, b)))
        .collect();
    fleet.run_for(Duration::from_secs(3));
    fleet.execute_operation(0, build_create(1)).unwrap();
    fleet.wait_until_current(Duration::from_millis(10));
    assert_eq!(count_streams(&fleet), 3);
    fleet.network.one_way_cuts.clear();
    fleet.wait_until(Duration::from_secs(4), |fleet| count_streams(fleet) == 1);
}

#[test]
fn a_new_relay_displaces_the_stream_of_a_paused_one() {
    let mut fleet = Fleet::start(1, 6);
    let relay = get_agent_id(fleet.rank_agents(0)[0]);
    inject_fault(&mut fleet, Fault::Pause, relay);
    for _ in 0..100 {
        fleet.run_for(Duration::from_millis(20));
        assert_eq!(count_streams(&fleet), 1);
    }
    fleet.wait_until_current(Duration::ZERO);
}

#[test]
fn a_relay_whose_path_drops_large_packets_is_replaced_within_5_s() {
    let mut fleet = Fleet::start(2, 6);
    let relay = get_agent_id(fleet.rank_agents(0)[0]);
    fleet.network.servers_with_small_mtu.insert(relay);
    fleet
        .execute_operation(6, build_random_import(300))
        .unwrap();
    fleet.wait_until_current(Duration::from_millis(4500));
}

#[test]
fn a_rule_spreads_within_a_second_however_often_the_relays_and_a_publisher_pause() {
    let mut fleet = Fleet::start(2, 10);
    let mut random = SmallRng::seed_from_u64(1);
    for number in 1..=200 {
        let third_rank = random.random_range(2..6);
        for ranked in [0, 1].map(|site| fleet.rank_agents(site)) {
            fleet
                .network
                .paused_servers
                .extend([0, 1, third_rank].map(|rank| get_agent_id(ranked[rank])));
        }
        let proposal = build_proposal(&format!("dst_addr=198.18.0.{number}"));
        fleet.submit_operation(fleet.rank_agents(0)[random.random_range(6..10)], proposal);
        let delay = fleet.wait_until(Duration::from_secs(2), |fleet| {
            fleet.iter_running_clients().all(|client| {
                client
                    .state()
                    .rules()
                    .get(flooddrop_core::RuleId::Global(number))
                    .is_some()
            })
        });
        assert!(delay.as_millis() < 1000, "rule {number} took {delay:?}");
        fleet.run_for(Duration::from_secs(2).saturating_sub(delay));
        fleet.network.paused_servers.clear();
        fleet.run_for(Duration::from_millis(random.random_range(100..6000)));
    }
}
