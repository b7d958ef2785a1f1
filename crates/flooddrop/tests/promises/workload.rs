//! Runs the clients, and phases of concurrent floods and faults.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use serde_json::json;

use crate::checkers::{CONVERGENCE_LIMIT_MS, SUPPRESSION_MS, TIME_TO_DROP_LIMIT_MS};
use crate::features::{self, Load};
use crate::fleet::{AGENTS, Fleet, REPLICAS, SERVERS_PER_SITE, SITE_COUNT, sleep_ms};
use crate::observer::{ALLOWLISTED_SOURCE, Subject, observe_agent};
use crate::record::{Flood, Operation, read_clock_ms};
use crate::scenarios::{DISK_FAULTS, Scenario, Scenarios, restart_nodes, wait_until_ready};
use crate::traffic::{FLOOD_PPS, export_samples, get_victim};
use crate::writer::{
    WRITER_COUNT, allocate_source, churn_rules, send_invalid_input, send_write,
    withdraw_automatic_rule,
};

const WARM_UP_MS: u64 = 3000;

pub(crate) fn fork_random(random: &mut SmallRng) -> SmallRng {
    SmallRng::seed_from_u64(random.random())
}

/// Runs every scenario once, and further phases until `duration` has passed. With `feature_load`,
/// the clients are those of the feature workload.
pub(crate) fn run_workload(
    fleet: &Fleet,
    scenarios: Scenarios,
    feature_load: Option<Load>,
    seed: u64,
    duration: Duration,
) {
    let random = &mut SmallRng::seed_from_u64(seed);
    configure_log(fleet, &mut fork_random(random));
    let run_faults = |random: &mut SmallRng| {
        run_phases(fleet, scenarios, duration, random);
        start_flood(fleet, 0);
        sleep_ms(CONVERGENCE_LIMIT_MS + 500);
    };
    match feature_load {
        Some(load) => features::run_clients(fleet, load, random, run_faults),
        None => run_clients(fleet, random, run_faults),
    }
}

fn run_clients(fleet: &Fleet, random: &mut SmallRng, run_faults: impl FnOnce(&mut SmallRng)) {
    thread::scope(|scope| {
        // The clients stop when this is dropped, also by a panic.
        let run_guard = Arc::new(());
        for index in 0..=AGENTS.end + WRITER_COUNT {
            let (mut random, guard) = (fork_random(random), Arc::downgrade(&run_guard));
            scope.spawn(move || {
                let (random, is_running) = (&mut random, &|| guard.strong_count() > 0);
                match index.checked_sub(AGENTS.end) {
                    None => observe_agent(fleet, index, Subject::Everything, random, is_running),
                    Some(0) => export_samples(fleet, false, random, is_running),
                    Some(_) => churn_rules(fleet, random, is_running),
                }
            });
        }
        run_faults(random);
    });
}

fn configure_log(fleet: &Fleet, random: &mut SmallRng) {
    send_write(fleet, Operation::Allow, ALLOWLISTED_SOURCE, random);
    send_write(
        fleet,
        Operation::Drop { ttl_s: None },
        allocate_source(),
        random,
    );
    let mut policy = fleet.get_json(0, "/v1/policy").unwrap();
    policy["rule_ttl_s"] = json!(6);
    policy["suppress_s"] = json!(SUPPRESSION_MS / 1000);
    let covering_rule = json!({"action": "drop", "match": {"src_addr": "192.0.2.0/24"}});
    fleet.retry_request("PUT", "/v1/policy", Some(&policy));
    fleet.retry_request("POST", "/v1/rules", Some(&covering_rule));
}

fn run_phases(fleet: &Fleet, scenarios: Scenarios, duration: Duration, random: &mut SmallRng) {
    let start = Instant::now();
    let (mut site_scenarios, mut log_scenarios) = (scenarios.site, scenarios.log);
    site_scenarios.shuffle(random);
    log_scenarios.shuffle(random);
    sleep_ms(WARM_UP_MS);
    if log_scenarios.is_empty() {
        send_invalid_input(fleet, random);
        let site = random.random_range(0..SITE_COUNT);
        run_exclusive_scenarios(fleet, &scenarios.exclusive, site, random);
    }
    let pairs = site_scenarios
        .iter()
        .cycle()
        .zip(log_scenarios.iter().cycle());
    for (phase_index, (&site_scenario, &log_scenario)) in pairs.enumerate() {
        let is_complete = phase_index >= log_scenarios.len() && start.elapsed() >= duration;
        if is_complete || !fleet.lock_record().failed_expectations.is_empty() {
            break;
        }
        if phase_index.is_multiple_of(3) {
            for node in &fleet.manifest.nodes {
                node.create_backup();
            }
        }
        send_invalid_input(fleet, random);
        run_phase(fleet, phase_index, site_scenario, log_scenario, random);
        if (phase_index + 1).is_multiple_of(log_scenarios.len()) {
            run_exclusive_scenarios(fleet, &scenarios.exclusive, phase_index, random);
        }
    }
}

/// Runs each scenario during a new flood at `site`.
fn run_exclusive_scenarios(
    fleet: &Fleet,
    scenarios: &[Scenario],
    site: usize,
    random: &mut SmallRng,
) {
    for scenario in scenarios {
        start_flood(fleet, site);
        scenario(fleet, &list_replicas_from_leader(fleet, random), random);
        finish_phase(fleet);
    }
}

fn list_replicas_from_leader(fleet: &Fleet, random: &mut SmallRng) -> Vec<usize> {
    let mut replicas: Vec<_> = REPLICAS.collect();
    replicas.shuffle(random);
    replicas.sort_by_cached_key(|&node| !fleet.is_leader(node));
    replicas
}

pub(crate) fn start_flood(fleet: &Fleet, site: usize) -> Flood {
    let victim = get_victim(fleet.lock_record().floods.len());
    start_custom_flood(fleet, victim, site, &[FLOOD_PPS])
}

/// `site_pps` has the rates at consecutive sites from `first_site`.
pub(crate) fn start_custom_flood(
    fleet: &Fleet,
    victim: Ipv4Addr,
    first_site: usize,
    site_pps: &[u32],
) -> Flood {
    let first_agent = first_site % SITE_COUNT * SERVERS_PER_SITE;
    let flood = Flood {
        time: read_clock_ms() + 100..u64::MAX,
        agents: first_agent..first_agent + site_pps.len() * SERVERS_PER_SITE,
        site_pps: site_pps.to_vec(),
        victim,
        allowlisted_source: allocate_source(),
    };
    fleet.lock_record().floods.push(flood.clone());
    flood
}

/// One site has a flood and `site_scenario`, the next an agent with a disk fault, and the third a
/// flood whose rule is withdrawn.
fn run_phase(
    fleet: &Fleet,
    phase_index: usize,
    site_scenario: Scenario,
    log_scenario: Scenario,
    random: &mut SmallRng,
) {
    let site = random.random_range(0..SITE_COUNT);
    let (flood, withdrawn_flood) = (start_flood(fleet, site), start_flood(fleet, site + 2));
    let mut agents: Vec<_> = flood.agents.collect();
    agents.shuffle(random);
    let remote_agent = (agents[0] + SERVERS_PER_SITE) % AGENTS.end;
    let replicas = list_replicas_from_leader(fleet, random);
    let tasks: [&(dyn Fn(&mut SmallRng) + Sync); 5] = [
        &|random| {
            sleep_ms(random.random_range(1000..3000));
            withdraw_automatic_rule(fleet, &withdrawn_flood, random);
        },
        &|random| site_scenario(fleet, &agents, random),
        &|random| log_scenario(fleet, &replicas, random),
        &|random| {
            sleep_ms(random.random_range(500..3500));
            let disk = DISK_FAULTS[phase_index % DISK_FAULTS.len()];
            restart_nodes(
                fleet,
                &[remote_agent],
                Signal::KILL,
                disk,
                random.random(),
                || (),
            );
        },
        &|random| {
            sleep_ms(random.random_range(1000..2500));
            send_write(fleet, Operation::Allow, flood.allowlisted_source, random);
        },
    ];
    thread::scope(|scope| {
        for task in tasks {
            let mut random = fork_random(random);
            scope.spawn(move || task(&mut random));
        }
        sleep_ms(TIME_TO_DROP_LIMIT_MS + 1000);
    });
    finish_phase(fleet);
}

/// Waits until every node is ready, and ends the floods.
pub(crate) fn finish_phase(fleet: &Fleet) {
    wait_until_ready(fleet, AGENTS.chain(REPLICAS));
    for flood in &mut fleet.lock_record().floods {
        flood.time.end = flood.time.end.min(read_clock_ms());
    }
}
