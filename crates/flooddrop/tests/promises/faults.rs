//! The fault scenarios. Each ends with every node running and connected.

use std::ops::Range;
use std::thread;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;

use crate::checkers::CONVERGENCE_LIMIT_MS;
use crate::fleet::{AGENTS, Fleet, REPLICAS, sleep_ms};
use crate::record::{Disk, Fault, FaultKind, Operation, Process, read_clock_ms};
use crate::writer::{allocate_source, send_write};

pub(crate) const DISK_FAULTS: [Disk; 5] = [
    Disk::Rebooted,
    Disk::Wiped,
    Disk::Corrupted,
    Disk::Restored,
    Disk::RestoredAndRebooted,
];

/// Takes a site's agents in random order, or the replicas with the leader first.
pub(crate) type Scenario = fn(&Fleet, &[usize], &mut SmallRng);

pub(crate) const SITE_SCENARIOS: [Scenario; 6] = [
    restart_each_node,
    kill_first_node,
    pause_first_node,
    cut_first_node,
    restart_agent_in_cut_off_site,
    restart_cut_off_agent,
];

pub(crate) const LOG_SCENARIOS: [Scenario; 7] = [
    lose_majority,
    damage_two_disks,
    reboot_majority,
    cut_first_node,
    pause_first_node,
    kill_two_leaders,
    restart_each_node,
];

/// These take the replicas, but also restart agents, so no other scenario runs beside them.
pub(crate) const BARRIER_SCENARIOS: [Scenario; 2] =
    [cut_leader_from_agents, restart_agent_with_stale_minority];

fn record_fault(fleet: &Fleet, kind: FaultKind, nodes: &[usize], action: impl FnOnce()) {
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

/// The rolling restart of docs/operations.md.
fn restart_each_node(fleet: &Fleet, nodes: &[usize], random: &mut SmallRng) {
    for &node in nodes {
        restart_nodes(
            fleet,
            &[node],
            Signal::TERM,
            Disk::Intact,
            random.random(),
            || sleep_ms(200),
        );
        wait_until_ready(fleet, [node]);
    }
    sleep_ms(3500);
}

fn kill_first_node(fleet: &Fleet, nodes: &[usize], random: &mut SmallRng) {
    restart_nodes(
        fleet,
        &nodes[..1],
        Signal::KILL,
        Disk::Intact,
        random.random(),
        || sleep_ms(4000),
    );
}

/// Kills the leader, and then its successor as soon as that leads.
fn kill_two_leaders(fleet: &Fleet, replicas: &[usize], random: &mut SmallRng) {
    let seed = random.random();
    let kill_replica = |node, action: &dyn Fn()| {
        restart_nodes(fleet, &[node], Signal::KILL, Disk::Intact, seed, action);
    };
    let find_successor = || replicas[1..].iter().find(|&&node| fleet.is_leader(node));
    kill_replica(replicas[0], &|| {
        fleet.wait_for_recovery("another replica leads", || find_successor().is_some());
        kill_replica(*find_successor().unwrap_or(&replicas[1]), &|| {
            sleep_ms(3000);
        });
    });
}

fn pause_first_node(fleet: &Fleet, nodes: &[usize], random: &mut SmallRng) {
    record_fault(fleet, FaultKind::Pause, &nodes[..1], || {
        fleet.send_signal(nodes[0], Signal::STOP);
        sleep_ms(random.random_range(1000..6000));
        fleet.send_signal(nodes[0], Signal::CONT);
    });
}

fn cut_first_node(fleet: &Fleet, nodes: &[usize], random: &mut SmallRng) {
    cut_nodes(fleet, &nodes[..1], draw_direction(random), || {
        sleep_ms(random.random_range(2000..7000));
    });
}

fn restart_agent_in_cut_off_site(fleet: &Fleet, agents: &[usize], random: &mut SmallRng) {
    cut_nodes(fleet, agents, draw_direction(random), || {
        sleep_ms(random.random_range(0..1500));
        let disk = draw_disk_fault(random);
        restart_nodes(
            fleet,
            &agents[..1],
            Signal::KILL,
            disk,
            random.random(),
            || (),
        );
        sleep_ms(4500);
    });
}

fn restart_cut_off_agent(fleet: &Fleet, agents: &[usize], random: &mut SmallRng) {
    sleep_ms(random.random_range(0..1500));
    cut_nodes(fleet, &agents[..1], "both", || {
        for disk in [Disk::Intact, Disk::Restored, Disk::RestoredAndRebooted] {
            restart_nodes(
                fleet,
                &agents[..1],
                Signal::KILL,
                disk,
                random.random(),
                || (),
            );
            sleep_ms(1200);
        }
    });
}

fn record_log_outage(fleet: &Fleet, action: impl FnOnce()) {
    record_fault(fleet, FaultKind::LogOutage, &[], || {
        action();
        fleet.wait_for_recovery("a majority of the replicas can vote", || {
            REPLICAS.filter(|&node| fleet.is_voter(node)).count() > REPLICAS.len() / 2
        });
    });
}

/// Kills three followers and writes to the leader, which must not acknowledge.
fn lose_majority(fleet: &Fleet, replicas: &[usize], random: &mut SmallRng) {
    let seed = random.random();
    thread::scope(|scope| {
        let write_without_majority = || {
            sleep_ms(2);
            scope.spawn(move || send_write(fleet, Operation::Allow, allocate_source(), random));
            sleep_ms(2000);
        };
        record_log_outage(fleet, || {
            restart_nodes(
                fleet,
                &replicas[2..],
                Signal::KILL,
                Disk::Intact,
                seed,
                || {
                    record_fault(fleet, FaultKind::NoMajority, &[], write_without_majority);
                },
            );
        });
    });
}

/// Two replicas miss writes, two others lose them, and the fifth, with the only copy, is paused. A
/// damaged replica that voted would let the first two elect a leader without those writes.
fn damage_two_disks(fleet: &Fleet, replicas: &[usize], random: &mut SmallRng) {
    record_log_outage(fleet, || {
        // A cut would not do: it delivers the stalled entries when it ends.
        restart_nodes(
            fleet,
            &replicas[3..],
            Signal::KILL,
            Disk::Intact,
            random.random(),
            || {
                sleep_ms(1500);
                fleet.send_signal(replicas[2], Signal::STOP);
                for (&node, disk) in replicas
                    .iter()
                    .zip([Disk::Restored, draw_disk_fault(random)])
                {
                    restart_nodes(fleet, &[node], Signal::KILL, disk, random.random(), || ());
                }
            },
        );
        sleep_ms(4000);
        fleet.send_signal(replicas[2], Signal::CONT);
    });
}

fn reboot_majority(fleet: &Fleet, replicas: &[usize], random: &mut SmallRng) {
    let rebooted = &replicas[random.random_range(0..=1)..random.random_range(4..=5)];
    record_log_outage(fleet, || {
        restart_nodes(
            fleet,
            rebooted,
            Signal::KILL,
            Disk::Rebooted,
            random.random(),
            || sleep_ms(500),
        );
    });
}

/// Leaves `agent` with an old disk and no high-water mark, so that it needs a read barrier.
fn restore_and_reboot_agent(fleet: &Fleet, agent: usize, random: &mut SmallRng) {
    let disk = Disk::RestoredAndRebooted;
    restart_nodes(fleet, &[agent], Signal::KILL, disk, random.random(), || ());
}

/// The agents still reach a majority, so streams, read barriers and writes must use followers.
fn cut_leader_from_agents(fleet: &Fleet, replicas: &[usize], random: &mut SmallRng) {
    let (leader, direction) = (&replicas[..1], draw_direction(random));
    cut_nodes_from(fleet, leader, AGENTS, direction, || {
        restore_and_reboot_agent(fleet, random.random_range(AGENTS), random);
        send_write(fleet, Operation::Allow, allocate_source(), random);
        sleep_ms(CONVERGENCE_LIMIT_MS + 500);
    });
}

/// An agent restarts where it reaches only a deposed leader and one follower. If either answered
/// its read barrier, it would enforce rules whose withdrawal it has already applied.
fn restart_agent_with_stale_minority(fleet: &Fleet, replicas: &[usize], random: &mut SmallRng) {
    cut_nodes_from(fleet, &replicas[..2], REPLICAS, "both", || {
        // The write must follow the nodes' next reading of the conditions file.
        sleep_ms(100);
        let agent = send_write(fleet, Operation::Allow, allocate_source(), random).agent;
        // No agent streams from a minority, so the disk must already be past the minority's answer.
        fleet.manifest.nodes[agent].create_backup();
        sleep_ms(1000);
        cut_nodes(fleet, &[agent, replicas[0], replicas[1]], "both", || {
            restore_and_reboot_agent(fleet, agent, random);
            sleep_ms(3000);
        });
    });
}
