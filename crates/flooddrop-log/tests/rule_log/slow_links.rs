//! Large records over slow links.

use std::time::Duration;

use flooddrop_core::Action;
use flooddrop_log::{Operation, RuleSpec};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::fleet::{Fleet, REPLICA_COUNT, build_replica_endpoint, get_agent_id};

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

/// Starts an import while the first `slow_replica_count` replicas share one slow link to the site.
/// Returns the time that one copy of it takes on that link.
fn start_import(fleet: &mut Fleet, slow_replica_count: usize, bytes_per_ms: usize) -> Duration {
    let slow_replicas = (0..slow_replica_count).map(build_replica_endpoint);
    fleet.network.slow_senders = slow_replicas.map(|it| it.identity.server).collect();
    fleet.network.slow_bytes_per_ms = bytes_per_ms;
    fleet.submit_operation(0, build_random_import(20_000));
    fleet.wait_until(Duration::from_secs(2), |fleet| {
        !fleet.leader_state().rules().is_empty()
    });
    let byte_count = count_compressed_bytes(fleet);
    Duration::from_millis((byte_count / bytes_per_ms) as u64)
}

#[test]
fn a_site_behind_a_slow_link_downloads_a_change_once() {
    for (server_count, bytes_per_ms) in [(1, 20), (1, 125), (8, 125), (12, 60)] {
        let mut fleet = Fleet::start_at_level_3(1, server_count);
        let copy_duration = start_import(&mut fleet, REPLICA_COUNT, bytes_per_ms);
        // The relay tries other replicas at first.
        let delay = Duration::from_secs(2);
        fleet.wait_until_current(copy_duration * 5 / 4 + delay);
    }
}

#[test]
fn a_transfer_continues_after_pauses() {
    let mut fleet = Fleet::start_at_level_3(1, 1);
    let copy_duration = start_import(&mut fleet, REPLICA_COUNT, 50);
    let start = fleet.now;
    while fleet.agents[0].client.state().rules().is_empty() {
        assert!(fleet.now - start < copy_duration * 3);
        fleet.run_for(Duration::from_secs(2));
        fleet.network.servers_without_wan = fleet.network.slow_senders.clone();
        fleet.run_for(Duration::from_millis(1200));
        fleet.network.servers_without_wan.clear();
    }
}

#[test]
fn a_slow_or_failed_replica_is_left_in_the_middle_of_a_record() {
    for has_failed in [false, true] {
        let mut fleet = Fleet::start_at_level_3(1, 6);
        let copy_duration = start_import(&mut fleet, 1, 20);
        assert!(copy_duration > Duration::from_secs(10));
        fleet.run_for(Duration::from_millis(500));
        if has_failed {
            fleet.network.servers_without_wan = fleet.network.slow_senders.clone();
        }
        fleet.wait_until_current(Duration::from_millis(4500));
    }
}

#[test]
fn a_relay_that_started_late_takes_the_record_from_the_one_that_has_it() {
    let mut fleet = Fleet::start_at_level_3(1, 2);
    let late_relay = get_agent_id(fleet.rank_agents(0)[0]);
    fleet.network.servers_without_wan.insert(late_relay);
    fleet.run_for(Duration::from_secs(5));
    fleet.network.paused_servers.insert(late_relay);
    let replicas = (0..REPLICA_COUNT).map(build_replica_endpoint);
    fleet.network.slow_senders = replicas.map(|it| it.identity.server).collect();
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
    fleet.restart_agent(0, flooddrop_log::LogState::default());
    fleet.wait_until_current(copy_duration + Duration::from_millis(1500));
    let delay = fleet.network.max_egress_delay;
    assert!(delay < copy_duration / 4, "{delay:?} of {copy_duration:?}");
}
