//! Large records over slow links.

use std::collections::BTreeSet;
use std::time::Duration;

use flooddrop_core::{Action, ServerId};
use flooddrop_log::{LogState, Operation, Request, RuleSpec};
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::build_create;
use crate::fleet::{Fleet, OPERATOR_TOKEN, REPLICA_COUNT, build_replica_endpoint, get_agent_id};

/// Returns an import whose addresses do not compress.
pub(crate) fn build_random_import(rule_count: u64) -> Operation {
    let mut random = SmallRng::seed_from_u64(rule_count);
    let build_spec = |_| {
        let address = std::net::Ipv6Addr::from(random.random::<u128>() >> 4 | 1 << 125);
        RuleSpec::new(Action::Drop, format!("src_addr={address}").parse().unwrap())
    };
    Operation::Import((0..rule_count).map(build_spec).collect())
}

/// Returns about what the leader's state takes on the wire.
pub(crate) fn count_compressed_bytes(fleet: &Fleet) -> usize {
    zstd::bulk::compress(&fleet.leader_state().encode_snapshot(), 1)
        .unwrap()
        .len()
}

/// What crosses the slow link.
#[derive(Clone, Copy, Debug)]
enum Transfer {
    /// An import at feature level 3, which is one long record.
    Batch,
    /// Another site's import at level 4, which is many short ones.
    Parts,
    /// The state at level 4, after the site has restarted with empty disks.
    Snapshot,
}

const TRANSFERS: [Transfer; 3] = [Transfer::Batch, Transfer::Parts, Transfer::Snapshot];

/// Starts `transfer` to site 0, which its source or, with `are_all_slow`, every replica reaches over
/// one slow link. Returns the time that one copy takes on that link.
fn start_transfer(
    transfer: Transfer,
    server_count: usize,
    are_all_slow: bool,
    bytes_per_ms: usize,
) -> (Fleet, Duration) {
    println!("{transfer:?} to {server_count} servers at {bytes_per_ms} kB/s");
    let import = build_random_import(20_000);
    let mut fleet = match transfer {
        Transfer::Batch => Fleet::start_at_level_3(1, server_count),
        // The leader paces the parts by its median subscriber.
        Transfer::Parts => Fleet::start(3, server_count),
        Transfer::Snapshot => Fleet::start(1, server_count),
    };
    fleet.submit_operation(fleet.agents.len() - 1, import);
    let has_rules = |fleet: &Fleet| !fleet.leader_state().rules().is_empty();
    if let Transfer::Snapshot = transfer {
        fleet.wait_until(Duration::from_secs(2), has_rules);
        (0..server_count).for_each(|index| fleet.restart_agent(index, LogState::default()));
    }
    let relay_index = fleet.rank_agents(0)[0];
    let get_source = |fleet: &Fleet| {
        fleet.agents[relay_index]
            .client
            .get_status(fleet.now)
            .upstream
    };
    fleet.wait_until(Duration::from_secs(2), |fleet| get_source(fleet).is_some());
    fleet.network.slow_senders = list_replica_ids();
    let source = get_source(&fleet).unwrap().server;
    (fleet.network.slow_senders).retain(|server| are_all_slow || *server == source);
    fleet.network.slow_receivers = fleet.get_site_agents(0).map(get_agent_id).collect();
    fleet.network.slow_bytes_per_ms = bytes_per_ms;
    fleet.wait_until(Duration::from_secs(2), has_rules);
    let byte_count = count_compressed_bytes(&fleet);
    let copy_duration = Duration::from_millis((byte_count / bytes_per_ms) as u64);
    (fleet, copy_duration)
}

#[test]
fn a_site_behind_a_slow_link_downloads_a_change_once() {
    for transfer in TRANSFERS {
        for (server_count, bytes_per_ms) in [(1, 20), (1, 125), (8, 125), (12, 60)] {
            let (mut fleet, copy_duration) =
                start_transfer(transfer, server_count, true, bytes_per_ms);
            // The relay tries other replicas at first.
            let delay = Duration::from_secs(2);
            let duration = fleet.wait_until_current(copy_duration * 5 / 4 + delay);
            println!("{duration:?} for a copy of {copy_duration:?}");
        }
    }
}

fn list_replica_ids() -> BTreeSet<ServerId> {
    let replicas = (0..REPLICA_COUNT).map(build_replica_endpoint);
    replicas.map(|replica| replica.identity.server).collect()
}

/// Offers about 400 kB/s for 30 s through `writer_index`, and returns the most log time that any of
/// `agent_indexes` lacked.
fn measure_max_lag(fleet: &mut Fleet, writer_index: usize, agent_indexes: &[usize]) -> Duration {
    let mut max_lag_ms = 0;
    let mut random = SmallRng::seed_from_u64(0);
    for step in 0..300 {
        for index in 0..50 {
            let reason = Alphanumeric.sample_string(&mut random, 1000);
            let request = Request {
                token: Some(OPERATOR_TOKEN.into()),
                reason: Some(reason.into()),
                ..build_create(step * 50 + index).into()
            };
            fleet.agents[writer_index].client.submit(fleet.now, request);
        }
        fleet.run_for(Duration::from_millis(100));
        for index in agent_indexes {
            let time_ms = fleet.agents[*index].client.state().time_ms();
            max_lag_ms = max_lag_ms.max(fleet.leader_state().time_ms() - time_ms);
        }
    }
    println!("the lag reached {max_lag_ms} ms");
    Duration::from_millis(max_lag_ms)
}

#[test]
fn a_relay_that_falls_behind_on_its_own_link_is_replaced() {
    let mut fleet = Fleet::start(3, 5);
    let ranked = fleet.rank_agents(0);
    fleet.network.slow_senders = list_replica_ids();
    fleet.network.slow_receivers = [get_agent_id(ranked[0])].into();
    fleet.network.slow_bytes_per_ms = 220;
    assert!(measure_max_lag(&mut fleet, 5, &ranked[1..]) < Duration::from_millis(2500));
}

#[test]
fn a_hub_that_falls_behind_is_left() {
    let mut fleet = Fleet::start_with_hubs(10, 1, 3, Vec::new());
    fleet.network.slow_senders = list_replica_ids();
    let hub = fleet.agents[9]
        .client
        .get_status(fleet.now)
        .upstream
        .unwrap()
        .server;
    fleet.network.slow_receivers = [hub].into();
    fleet.network.slow_bytes_per_ms = 220;
    let writer_index = usize::from(hub == get_agent_id(0));
    let others: Vec<_> = (3..10).collect();
    assert!(measure_max_lag(&mut fleet, writer_index, &others) < Duration::from_millis(2500));
}

#[test]
fn a_site_whose_link_is_overloaded_changes_its_relay_rarely() {
    let mut fleet = Fleet::start(3, 5);
    fleet.network.slow_senders = list_replica_ids();
    fleet.network.slow_receivers = fleet.get_site_agents(0).map(get_agent_id).collect();
    fleet.network.slow_bytes_per_ms = 220;
    fleet.network.wan_handshake_count = 0;
    assert!(measure_max_lag(&mut fleet, 5, &[0]) > Duration::from_secs(10));
    let handshake_count = fleet.network.wan_handshake_count;
    assert!(handshake_count <= 8, "{handshake_count} handshakes");
    fleet.network.slow_senders.clear();
    fleet.wait_until_current(Duration::from_secs(3));
}

#[test]
fn a_transfer_continues_after_pauses() {
    for transfer in TRANSFERS {
        let (mut fleet, copy_duration) = start_transfer(transfer, 1, true, 50);
        let start = fleet.now;
        while fleet.agents[0].client.state().rules().is_empty() {
            assert!(fleet.now - start < copy_duration * 3);
            fleet.run_for(Duration::from_secs(2));
            fleet.network.servers_without_wan = fleet.network.slow_senders.clone();
            fleet.run_for(Duration::from_millis(1200));
            fleet.network.servers_without_wan.clear();
        }
    }
}

#[test]
fn a_slow_or_failed_replica_is_left_in_the_middle_of_a_transfer() {
    for transfer in TRANSFERS {
        for has_failed in [false, true] {
            let (mut fleet, copy_duration) = start_transfer(transfer, 6, false, 20);
            assert!(copy_duration > Duration::from_secs(10));
            fleet.run_for(Duration::from_millis(500));
            assert!(fleet.agents[0].client.state().rules().is_empty());
            if has_failed {
                let site = fleet.network.slow_receivers.iter();
                let source = *fleet.network.slow_senders.first().unwrap();
                let cuts = site.flat_map(|agent| [(source, *agent), (*agent, source)]);
                fleet.network.one_way_cuts = cuts.collect();
                fleet.network.slow_bytes_per_ms = 0;
            }
            fleet.wait_until_current(Duration::from_millis(4500));
        }
    }
}

#[test]
fn a_relay_that_started_late_takes_the_record_from_the_one_that_has_it() {
    let mut fleet = Fleet::start_at_level_3(1, 2);
    let late_relay = get_agent_id(fleet.rank_agents(0)[0]);
    fleet.network.servers_without_wan.insert(late_relay);
    fleet.run_for(Duration::from_secs(5));
    fleet.network.paused_servers.insert(late_relay);
    fleet.network.slow_senders = list_replica_ids();
    // Half of this rate is still too fast for a trial of another upstream.
    fleet.network.slow_bytes_per_ms = 500;
    let writer_index = fleet.rank_agents(0)[1];
    fleet.submit_operation(writer_index, build_random_import(98_000));
    fleet.run_for(Duration::from_secs(4));
    fleet.network.servers_without_wan.clear();
    fleet.network.paused_servers.clear();
    fleet.wait_until(Duration::from_secs(20), |fleet| {
        !fleet.agents[writer_index].client.state().rules().is_empty()
    });
    fleet.wait_until_current(Duration::from_millis(1500));
}

#[test]
fn a_snapshot_leaves_room_on_the_link_of_its_source() {
    let mut fleet = Fleet::start(1, 1);
    fleet
        .execute_operation(0, build_random_import(90_000))
        .unwrap();
    let bytes_per_s = 1e6;
    let copy_duration =
        Duration::from_secs_f64(count_compressed_bytes(&fleet) as f64 / bytes_per_s);
    fleet.network.egress_bytes_per_s = Some(bytes_per_s);
    fleet.restart_agent(0, LogState::default());
    fleet.wait_until_current(copy_duration + Duration::from_millis(1500));
    let delay = fleet.network.max_egress_delay;
    assert!(delay < copy_duration / 4, "{delay:?} of {copy_duration:?}");
}
