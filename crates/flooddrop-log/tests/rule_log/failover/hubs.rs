//! Fleets whose sites stream from hubs. The floor is 500 ms.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use flooddrop_log::{LogState, Operation};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::{Fault, count_sent_snapshots, count_streams, inject_fault};
use crate::fixture::*;
use crate::fleet::{Fleet, REPLICA_COUNT, build_replica_endpoint, get_agent_id};
use crate::slow_links::{build_random_import, count_compressed_bytes};

const SITE_COUNT: usize = 20;
const HUB_COUNT: usize = 4;
const SERVERS_PER_SITE: usize = 5;
const LAST_AGENT: usize = SITE_COUNT * SERVERS_PER_SITE - 1;

fn start_fleet(site_rtts: Vec<Vec<Duration>>) -> Fleet {
    Fleet::start_with_hubs(SITE_COUNT, SERVERS_PER_SITE, HUB_COUNT, site_rtts)
}

const fn list_agents(sites: Range<usize>) -> Range<usize> {
    sites.start * SERVERS_PER_SITE..sites.end * SERVERS_PER_SITE
}

fn fail_sites(fleet: &mut Fleet, fault: Fault, sites: Range<usize>) {
    for index in list_agents(sites) {
        inject_fault(fleet, fault, get_agent_id(index));
    }
}

/// Returns the site that the relay of `site` streams from.
fn get_source_site(fleet: &Fleet, site: usize) -> usize {
    let mut clients = fleet
        .get_site_agents(site)
        .map(|index| &fleet.agents[index].client);
    let relay = clients.find(|client| client.is_relay()).unwrap();
    relay.get_status(fleet.now).upstream.unwrap().site.0.into()
}

/// Proposes from the last site, and returns the time until the agents of `sites` have the rule.
#[track_caller]
fn measure_propagation(fleet: &mut Fleet, sites: Range<usize>, timeout_ms: u64) -> Duration {
    fleet.submit_operation(LAST_AGENT, build_proposal(NARROW_MATCH));
    fleet.wait_until(Duration::from_millis(timeout_ms), |fleet| {
        list_agents(sites.clone()).all(|index| {
            !fleet.is_running(get_agent_id(index))
                || fleet.agents[index].client.state().rules().len() == 1
        })
    })
}

#[test]
fn replicas_serve_only_the_hubs_and_hubs_spread_their_sites() {
    let mut fleet = start_fleet(Vec::new());
    measure_propagation(&mut fleet, 0..SITE_COUNT, 520);
    assert_eq!(
        fleet.replicas[0].get_statistics().feed.subscriber_count,
        HUB_COUNT
    );
    assert_eq!(count_streams(&fleet), HUB_COUNT);
    let statuses = fleet.iter_running_clients().filter(|it| it.is_relay());
    let sources: BTreeSet<_> = statuses
        .map(|it| it.get_status(fleet.now).upstream)
        .collect();
    assert!(sources.len() > 2 * HUB_COUNT, "{sources:?}");
    // Four servers of each site get a report every 2.5 s.
    fleet.network.wan_egress.clear();
    fleet.run_for(Duration::from_secs(10));
    let (frame_count, _) = fleet.network.wan_egress[&build_replica_endpoint(1).identity.server];
    assert!(frame_count <= SITE_COUNT * 4 * 4, "{frame_count}");
}

#[test]
fn a_site_streams_from_the_hub_of_its_region() {
    let get_rtt = |left, right| {
        Duration::from_millis(if left % HUB_COUNT == right % HUB_COUNT {
            20
        } else {
            200
        })
    };
    let list_rtts = |left| (0..SITE_COUNT).map(|right| get_rtt(left, right)).collect();
    let mut fleet = start_fleet((0..SITE_COUNT).map(list_rtts).collect());
    for site in HUB_COUNT..SITE_COUNT {
        assert_eq!(get_source_site(&fleet, site), site % HUB_COUNT);
    }
    measure_propagation(&mut fleet, 0..SITE_COUNT, 430);
}

#[test]
fn no_particular_hub_is_needed() {
    for (fault, site_count, timeout_ms) in [
        (Fault::Kill, 1, 550),
        (Fault::Pause, 1, 600),
        (Fault::LoseWan, 1, 600),
        (Fault::Kill, HUB_COUNT - 1, 1200),
        (Fault::Pause, HUB_COUNT - 1, 2000),
        (Fault::Kill, HUB_COUNT, 1200),
        (Fault::Pause, HUB_COUNT, 2500),
        (Fault::Kill, 2 * HUB_COUNT, 1200),
        (Fault::Pause, 2 * HUB_COUNT, 3000),
    ] {
        let mut fleet = start_fleet(Vec::new());
        fail_sites(&mut fleet, fault, 0..site_count);
        let delay = measure_propagation(&mut fleet, site_count..SITE_COUNT, 5000);
        println!(
            "{fault:?} the first {site_count} sites: {delay:?}, {} streams",
            count_streams(&fleet)
        );
        assert!(delay.as_millis() <= timeout_ms);
        if site_count <= HUB_COUNT {
            assert!(count_streams(&fleet) <= 2 * HUB_COUNT);
        }
        // No later move leads back to a failed hub.
        for _ in 0..80 {
            fleet.run_for(Duration::from_millis(100));
            let mut agents = fleet.agents[list_agents(site_count..SITE_COUNT)].iter();
            assert!(agents.all(|it| it.client.get_status(fleet.now).tick_age_ms < Some(400)));
        }
        fleet.end_faults();
        fleet.wait_until_current(Duration::from_secs(3));
        fleet.wait_until(Duration::from_secs(30), |fleet| {
            count_streams(fleet) == HUB_COUNT
        });
    }
}

#[test]
fn a_hub_that_has_lost_only_the_replicas_is_left() {
    let mut fleet = start_fleet(Vec::new());
    for index in 0..REPLICA_COUNT {
        let replica = build_replica_endpoint(index).identity.server;
        let cuts = list_agents(0..1).map(|agent| (replica, get_agent_id(agent)));
        fleet.network.one_way_cuts.extend(cuts);
    }
    measure_propagation(&mut fleet, 1..SITE_COUNT, 1600);
}

#[test]
fn an_election_does_not_restart_the_wait_for_a_hub() {
    for fault in [Fault::Pause, Fault::LoseWan] {
        for delay_ms in [1000, 1500, 2000, 2500] {
            let mut fleet = start_fleet(Vec::new());
            fail_sites(&mut fleet, fault, 0..2 * HUB_COUNT);
            fleet.submit_operation(LAST_AGENT, build_create(1));
            fleet.run_for(Duration::from_millis(delay_ms));
            let leader = build_replica_endpoint(0).identity.server;
            inject_fault(&mut fleet, Fault::Kill, leader);
            fleet.run_for(Duration::from_millis(1500));
            fleet.elect_leader(1);
            fleet.wait_until(Duration::from_millis(3000 - delay_ms), |fleet| {
                list_agents(2 * HUB_COUNT..SITE_COUNT)
                    .all(|index| fleet.agents[index].client.state().rules().len() == 1)
            });
        }
    }
}

#[test]
fn an_old_snapshot_does_not_restart_the_wait_for_a_hub() {
    let mut fleet = start_fleet(Vec::new());
    for index in 0..REPLICA_COUNT {
        let replica = build_replica_endpoint(index).identity.server;
        let cuts = list_agents(0..2 * HUB_COUNT).map(|agent| (replica, get_agent_id(agent)));
        fleet.network.one_way_cuts.extend(cuts);
    }
    fail_sites(&mut fleet, Fault::Pause, 0..HUB_COUNT);
    fleet.run_for(Duration::from_secs(5));
    _ = fleet.execute_operation(LAST_AGENT, build_create(1));
    let leaves = list_agents(2 * HUB_COUNT..SITE_COUNT);
    for index in leaves.clone() {
        fleet.restart_agent(index, LogState::default());
    }
    let delay = fleet.wait_until(Duration::from_secs(5), |fleet| {
        let mut agents = fleet.agents[leaves.clone()].iter();
        agents.all(|agent| agent.client.state().rules().len() == 1)
    });
    println!("current {delay:?} after the restart");
}

#[test]
fn an_election_moves_no_site_and_opens_no_connection() {
    for fault in [Fault::Kill, Fault::Pause] {
        let mut fleet = start_fleet(Vec::new());
        let list_sources = |fleet: &Fleet| {
            let agents = fleet.agents[list_agents(HUB_COUNT..SITE_COUNT)].iter();
            agents
                .map(|it| it.client.get_status(fleet.now).upstream)
                .collect::<Vec<_>>()
        };
        let (sources, handshake_count) = (list_sources(&fleet), fleet.network.wan_handshake_count);
        inject_fault(&mut fleet, fault, build_replica_endpoint(0).identity.server);
        fleet.run_for(Duration::from_secs(2));
        fleet.elect_leader(1);
        measure_propagation(&mut fleet, 0..SITE_COUNT, 620);
        fleet.run_for(Duration::from_secs(5));
        assert_eq!(list_sources(&fleet), sources);
        assert_eq!(fleet.network.wan_handshake_count, handshake_count);
    }
}

/// Runs each agent of `sites` only once in up to `max_delay_ms`, for 12 s, while those sites write.
/// Returns the most log time that an agent of another site lacked in the last 8 s.
fn starve_agents(fleet: &mut Fleet, sites: Range<usize>, max_delay_ms: u64) -> u64 {
    const TIME_SLICE: Duration = Duration::from_millis(4);
    let mut random = SmallRng::seed_from_u64(max_delay_ms);
    let mut wake_times = vec![fleet.now; list_agents(sites).end];
    let mut max_lag_ms = 0;
    for number in 0..3000 {
        for (index, wake_time) in wake_times.iter_mut().enumerate() {
            if fleet.now < *wake_time {
                fleet.network.paused_servers.insert(get_agent_id(index));
                continue;
            }
            fleet.network.paused_servers.remove(&get_agent_id(index));
            *wake_time +=
                Duration::from_millis(random.random_range(max_delay_ms / 4..max_delay_ms));
            if index % SERVERS_PER_SITE == 0 {
                fleet.submit_operation(index, build_create(number));
            }
        }
        fleet.run_for(TIME_SLICE);
        for agent in fleet.agents[wake_times.len()..]
            .iter()
            .filter(|_| number >= 1000)
        {
            let lag_ms = fleet.leader_state().time_ms() - agent.client.state().time_ms();
            max_lag_ms = max_lag_ms.max(lag_ms);
        }
    }
    fleet.network.paused_servers.clear();
    max_lag_ms
}

#[test]
fn a_hub_that_lacks_cpu_time_is_left() {
    let mut fleet = start_fleet(Vec::new());
    let max_lag_ms = starve_agents(&mut fleet, 0..1, 200);
    // Two WAN hops, and the interval between ticks.
    assert!(max_lag_ms <= 300, "{max_lag_ms} ms");
}

/// On a host that is short of CPU time, any further work would prolong the shortage.
#[test]
fn agents_that_lack_cpu_time_add_no_load() {
    for max_delay_ms in [200, 500, 1500, 3000] {
        let mut fleet = start_fleet(Vec::new());
        fleet.network.wan_handshake_count = 0;
        starve_agents(&mut fleet, 0..SITE_COUNT, max_delay_ms);
        let statistics = fleet.replicas[0].get_statistics();
        let (handshake_count, stream_count) =
            (fleet.network.wan_handshake_count, count_streams(&fleet));
        println!(
            "{max_delay_ms} ms: {handshake_count} handshakes, {stream_count} streams, {} duplicates of {} writes",
            statistics.duplicate_request_count, statistics.saved_request_count
        );
        assert!(handshake_count <= SITE_COUNT && stream_count <= HUB_COUNT + 1);
        assert!(statistics.duplicate_request_count <= statistics.saved_request_count / 10);
        fleet.wait_until_current(Duration::from_secs(2));
    }
}

#[test]
fn an_overloaded_log_gets_no_further_stream() {
    let mut fleet = start_fleet(Vec::new());
    fleet.network.slow_senders = (0..REPLICA_COUNT)
        .map(|it| build_replica_endpoint(it).identity.server)
        .collect();
    fleet.network.slow_bytes_per_ms = 200;
    fleet.submit_operation(LAST_AGENT, build_random_import(20_000));
    for _ in 0..100 {
        fleet.run_for(Duration::from_millis(100));
        assert!(
            count_streams(&fleet) <= HUB_COUNT + 1,
            "{}",
            count_streams(&fleet)
        );
    }
    fleet.network.slow_senders.clear();
    fleet.wait_until_current(Duration::from_secs(2));
}

#[test]
fn an_empty_fleet_takes_one_snapshot_for_each_site() {
    let mut fleet = start_fleet(Vec::new());
    fleet
        .execute_operation(0, build_random_import(30_000))
        .unwrap();
    fleet.wait_until_current(Duration::from_secs(1));
    let snapshot_count = count_sent_snapshots(&fleet);
    fleet.network.wan_byte_count = 0;
    for index in 0..=LAST_AGENT {
        fleet.restart_agent(index, LogState::default());
    }
    println!(
        "{:?}",
        fleet.wait_until_current(Duration::from_millis(2200))
    );
    assert_eq!(
        count_sent_snapshots(&fleet) - snapshot_count,
        HUB_COUNT as u64
    );
    let copy_count = fleet.network.wan_byte_count as f64 / count_compressed_bytes(&fleet) as f64;
    assert!(copy_count < SITE_COUNT as f64 * 1.1, "{copy_count}");
}

#[test]
fn a_hub_forwards_a_record_before_it_has_all_of_it() {
    let mut fleet = Fleet::start_with_hubs(3, 2, 1, Vec::new());
    fleet.network.slow_senders = [build_replica_endpoint(0).identity.server].into();
    fleet.network.slow_bytes_per_ms = 400;
    fleet.network.wan_egress.clear();
    fleet.submit_operation(5, build_random_import(30_000));
    fleet.wait_until(Duration::from_secs(5), |fleet| {
        !fleet.agents[0].client.state().rules().is_empty()
    });
    let egress = fleet.network.wan_egress.range(..get_agent_id(2));
    assert!(egress.map(|(_, (_, bytes))| bytes).sum::<usize>() > count_compressed_bytes(&fleet));
    fleet.wait_until_current(Duration::from_millis(300));
}

#[test]
fn every_site_learns_of_a_divergence_and_adopts_the_log() {
    let mut fleet = start_fleet(Vec::new());
    let backup = fleet.copy_leader_machine();
    fleet.execute_operation(0, build_import(5)).unwrap();
    fleet.wait_until_current(Duration::from_secs(1));
    fleet.restart_replicas(&build_genesis(build_policy()), &backup, 1);
    fleet.wait_until(Duration::from_secs(6), |fleet| {
        let mut clients = fleet.iter_running_clients();
        clients.all(|client| client.get_status(fleet.now).diverged_from.is_some())
    });
    // An empty site must not take a hub's diverged state.
    for index in list_agents(SITE_COUNT - 1..SITE_COUNT) {
        fleet.restart_agent(index, LogState::default());
    }
    fleet.wait_until(Duration::from_secs(5), |fleet| {
        fleet.agents[LAST_AGENT].client.is_connected(fleet.now)
    });
    let unix_ms = START_UNIX_MS;
    fleet
        .execute_operation(LAST_AGENT, Operation::AdoptLog { unix_ms })
        .unwrap();
    fleet.wait_until_current(Duration::from_secs(5));
    fleet.wait_until(Duration::from_secs(30), |fleet| {
        count_streams(fleet) == HUB_COUNT
    });
}

#[test]
fn empty_site_waits_for_the_first_report_of_a_diverged_hub() {
    let mut fleet = start_fleet(Vec::new());
    let backup = fleet.copy_leader_machine();
    fleet.execute_operation(0, build_import(5)).unwrap();
    fleet.wait_until_current(Duration::from_secs(1));
    fleet.restart_replicas(&build_genesis(build_policy()), &backup, 1);
    fleet.run_for(Duration::from_secs(6));
    // Each hub's greeting then arrives before its first report, with other events between them.
    let empty_agents = list_agents(SITE_COUNT - 1..SITE_COUNT);
    fleet.network.slow_senders = list_agents(0..2 * HUB_COUNT).map(get_agent_id).collect();
    fleet.network.slow_receivers = empty_agents.clone().map(get_agent_id).collect();
    fleet.network.slow_bytes_per_ms = 20;
    for index in empty_agents.clone() {
        fleet.restart_agent(index, LogState::default());
    }
    fleet.run_for(Duration::from_secs(5));
    for index in empty_agents {
        let cursor = fleet.agents[index].client.state().cursor();
        assert_eq!(cursor, fleet.leader_state().cursor());
    }
}
