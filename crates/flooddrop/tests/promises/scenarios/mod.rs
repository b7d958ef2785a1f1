//! The fault scenarios. Each ends with every node running and connected.

pub(crate) mod exchange;
pub(crate) mod features;
pub(crate) mod firewall;
mod host;
mod maintenance;
mod process;
pub(crate) mod recovery;
pub(crate) mod upgrade;

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;

use crate::checkers::TIME_TO_DROP_LIMIT_MS;
use crate::fleet::{Fleet, REPLICAS, sleep_ms};
use crate::record::{Disk, Fault, FaultKind, Flood, Process, read_clock_ms};

pub(crate) const DISK_FAULTS: [Disk; 5] = [
    Disk::Rebooted,
    Disk::Wiped,
    Disk::Corrupted,
    Disk::Restored,
    Disk::RestoredAndRebooted,
];

/// Takes a site's agents in random order, or the replicas with the leader first.
pub(crate) type Scenario = fn(&Fleet, &[usize], &mut SmallRng);

/// The scenarios of a run. The lengths of `site` and `log` are coprime, so a long run has every pair.
pub(crate) struct Scenarios {
    pub(crate) site: Vec<Scenario>,
    pub(crate) log: Vec<Scenario>,
    /// These take the replicas, but also restart agents, so no other scenario runs beside them.
    pub(crate) exclusive: Vec<Scenario>,
}

impl From<&[Scenario]> for Scenarios {
    fn from(exclusive: &[Scenario]) -> Self {
        Self {
            site: Vec::new(),
            log: Vec::new(),
            exclusive: exclusive.to_vec(),
        }
    }
}

pub(crate) fn list_basic_scenarios() -> Scenarios {
    Scenarios {
        site: vec![
            process::restart_each_node,
            process::kill_first_node,
            process::pause_first_node,
            process::cut_first_node,
            process::restart_agent_in_cut_off_site,
            process::restart_cut_off_agent,
        ],
        log: vec![
            process::lose_majority,
            process::damage_two_disks,
            process::reboot_majority,
            process::cut_first_node,
            process::pause_first_node,
            process::kill_two_leaders,
            process::restart_each_node,
        ],
        exclusive: vec![
            process::cut_leader_from_agents,
            process::restart_agent_with_stale_minority,
            host::restart_agent_with_suspended_leader,
        ],
    }
}

pub(crate) fn list_all_scenarios() -> Scenarios {
    let mut scenarios = list_basic_scenarios();
    scenarios.site.extend([
        process::lose_datagrams,
        host::suspend_first_node,
        host::starve_first_node,
        host::fill_agent_disks,
        host::stall_agent_disks,
    ]);
    scenarios.log.extend([
        host::suspend_first_node,
        host::starve_first_node,
        host::fill_three_disks,
        host::stall_three_disks,
        host::stall_leader_disk,
        host::cut_power_to_replicas,
        maintenance::replace_replica,
        maintenance::restore_log_from_backup,
        maintenance::recover_without_two_replicas,
    ]);
    scenarios.exclusive.extend([
        process::cut_four_replicas_from_agents,
        host::restart_agent_with_suspended_follower,
        maintenance::rotate_keys,
    ]);
    scenarios
}

pub(crate) fn record_fault(fleet: &Fleet, kind: FaultKind, nodes: &[usize], action: impl FnOnce()) {
    let start_ms = read_clock_ms();
    action();
    let fault = Fault {
        time: start_ms..read_clock_ms(),
        kind,
        nodes: nodes.to_vec(),
    };
    fleet.lock_record().faults.push(fault);
}

/// Stops `nodes`, runs `action`, applies `disk` and starts them again.
pub(crate) fn restart_nodes(
    fleet: &Fleet,
    nodes: &[usize],
    signal: Signal,
    disk: Disk,
    seed: u64,
    action: impl FnOnce(),
) {
    record_fault(fleet, FaultKind::Restart(disk), nodes, || {
        for &node in nodes {
            fleet.stop_node(node, signal);
        }
        action();
        let mut random = SmallRng::seed_from_u64(seed);
        for &node in nodes {
            fleet.manifest.nodes[node].apply_disk_fault(disk, &mut random);
            if let Some(processes) = fleet.lock_record().agents.get_mut(node) {
                processes.push(Process {
                    has_intact_disk: disk == Disk::Intact,
                    ..Process::default()
                });
            }
            fleet.start_node(node);
        }
    });
}

/// Keeps `nodes` down while `action` runs. `disk` must need no random numbers.
fn kill_nodes(fleet: &Fleet, nodes: &[usize], disk: Disk, action: impl FnOnce()) {
    restart_nodes(fleet, nodes, Signal::KILL, disk, 0, action);
}

fn get_last_flood(fleet: &Fleet) -> Flood {
    fleet.lock_record().floods.last().unwrap().clone()
}

/// Gives the observers a second in which a flood that starts now must be dropped.
fn sleep_past_drop_deadline() {
    sleep_ms(TIME_TO_DROP_LIMIT_MS + 1100);
}

pub(crate) fn wait_until_ready(fleet: &Fleet, nodes: impl IntoIterator<Item = usize>) {
    for node in nodes {
        fleet.wait_for_recovery(&format!("node {node} is ready"), || fleet.is_ready(node));
    }
}

fn cut_nodes(fleet: &Fleet, nodes: &[usize], direction: &str, action: impl FnOnce()) {
    cut_nodes_from(fleet, nodes, 0..REPLICAS.end, direction, action);
}

fn cut_nodes_from(
    fleet: &Fleet,
    nodes: &[usize],
    outside: Range<usize>,
    direction: &str,
    action: impl FnOnce(),
) {
    let kind = FaultKind::Cut {
        direction: direction.to_owned(),
    };
    record_fault(fleet, kind, nodes, || {
        fleet.run_with_cut(nodes, outside, direction, action);
    });
}

fn draw_direction(random: &mut SmallRng) -> &'static str {
    ["both", "inbound", "outbound"].choose(random).unwrap()
}

fn draw_disk_fault(random: &mut SmallRng) -> Disk {
    *DISK_FAULTS.choose(random).unwrap()
}

fn record_log_outage(fleet: &Fleet, action: impl FnOnce()) {
    record_fault(fleet, FaultKind::LogOutage, &[], || {
        action();
        fleet.wait_for_recovery("a majority of the replicas can vote", || {
            REPLICAS.filter(|&node| fleet.is_voter(node)).count() > REPLICAS.len() / 2
        });
    });
}

/// Leaves `agent` with an old disk and no high-water mark, so that it needs a read barrier.
fn restore_and_reboot_agent(fleet: &Fleet, agent: usize, random: &mut SmallRng) {
    let disk = Disk::RestoredAndRebooted;
    restart_nodes(fleet, &[agent], Signal::KILL, disk, random.random(), || ());
}
