//! Draws a fleet, a workload and faults from a seed, and runs them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{Action, Author, Match, MonotonicTime, Origin, Policy, Rule};
use flooddrop_log::{Operation, RuleSpec};
use flooddrop_node::{OverrideScope, OverrideTarget};
use flooddrop_site::ExchangeKind;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::scheduler::Rng;
use crate::traffic::{self, Flood, Vector};
use crate::{
    Cut, DatagramFaults, DiskFault, Fault, FleetConfig, History, HostIndex, PlantedBug, Simulation,
};

/// Floods, requests and faults all end by this time.
const FAULT_PHASE_MS: u64 = 16_000;
/// Longer than the deadline of P3, so that every agent is judged after the last fault.
const MIN_RECOVERY_DURATION: Duration = Duration::from_millis(5500);
/// The recovery phase goes on until every automatic rule has ended, or for this many seconds.
const MAX_EXPIRY_WAIT_S: u32 = 200;
/// Lower seeds draw no suspension, so that the counterexamples among them keep their faults.
const FIRST_SEED_WITH_SUSPENSION: u64 = 400_000;
/// From this seed on, blocked ports, small MTUs and reboots without the log are drawn too.
const FIRST_SEED_WITH_PARTIAL_FAULTS: u64 = 1_000_000;

enum Step {
    Inject(Fault),
    /// Injects a fault into the leader of that moment, and ends it after a delay in milliseconds.
    DisturbLeader(u64),
    /// Blocks the leader's port for a time in milliseconds.
    BlockLeaderPort(u64),
    /// Starts a flood, and stops it after a delay in milliseconds.
    StartFlood(Flood, u64),
    StopFlood(usize),
    SubmitOperation,
    /// Sets or clears an override.
    ToggleOverride,
}

struct Scenario {
    rng: Rng,
    config: FleetConfig,
    /// By time in milliseconds, and then in the order of insertion.
    steps: BTreeMap<(u64, usize), Step>,
    step_count: usize,
    /// Only a minority of replicas may lose their disks.
    lost_replica_disk_count: usize,
}

/// Runs the scenario of `seed`: 16 s of floods, rule churn and faults, and then a recovery phase.
pub fn run_seed(seed: u64, planted_bug: Option<PlantedBug>, is_traced: bool) -> History {
    run_seed_with_faults(seed, 1, planted_bug, is_traced)
}

/// Does the same as [`run_seed`] with `fault_factor` times as many faults.
pub fn run_seed_with_faults(
    seed: u64,
    fault_factor: u8,
    planted_bug: Option<PlantedBug>,
    is_traced: bool,
) -> History {
    let mut rng = Rng::seed_from_u64(!seed);
    let config = FleetConfig {
        seed,
        planted_bug,
        is_traced,
        // With three sites, that makes one hub and one reserve site.
        hub_count: (seed % 2 == 1).into(),
        ..draw_fleet(&mut rng)
    };
    let mut simulation = Simulation::new(config.clone());
    let mut scenario = Scenario {
        rng,
        config,
        steps: BTreeMap::new(),
        step_count: 0,
        lost_replica_disk_count: 0,
    };
    scenario.schedule_workload();
    scenario.schedule_overrides();
    for _ in 0..scenario.rng.random_range(0..14) * i32::from(fault_factor) {
        scenario.schedule_fault();
    }
    if seed >= FIRST_SEED_WITH_PARTIAL_FAULTS {
        for _ in 0..scenario.rng.random_range(0..4) * i32::from(fault_factor) {
            scenario.schedule_partial_fault();
        }
    }
    while let Some(((time_ms, _), step)) = scenario.steps.pop_first() {
        simulation.run_for(MonotonicTime::from_millis(time_ms) - simulation.now());
        scenario.execute_step(&mut simulation, time_ms, step);
    }
    simulation.run_for(MIN_RECOVERY_DURATION);
    for _ in 0..MAX_EXPIRY_WAIT_S {
        let mut rules = scenario
            .config
            .agents()
            .flat_map(|host| iter_rules(&simulation, host));
        if !rules.any(|rule| rule.origin == Origin::Automatic) {
            break;
        }
        drop(rules);
        simulation.run_for(Duration::from_secs(1));
    }
    simulation.into_history()
}

fn iter_rules(simulation: &Simulation, host: HostIndex) -> impl Iterator<Item = &Arc<Rule>> {
    simulation
        .find_filter(host)
        .into_iter()
        .flat_map(|filter| filter.rules.values().map(|(rule, _)| rule))
}

fn choose_value<T: Copy>(rng: &mut Rng, values: &[T]) -> T {
    values[rng.random_range(0..values.len())]
}

fn draw_fleet(rng: &mut Rng) -> FleetConfig {
    let defaults = FleetConfig::default();
    let (site_count, servers_per_site) = choose_value(
        rng,
        &[
            (1, 10),
            (2, 3),
            (2, 3),
            (2, 4),
            (2, 6),
            (3, 1),
            (3, 2),
            (3, 3),
        ],
    );
    FleetConfig {
        site_count,
        servers_per_site,
        wan_rtt: Duration::from_millis(choose_value(rng, &[0, 40, 200, 300])),
        exchange: if rng.random_bool(0.1) {
            ExchangeKind::Mesh
        } else {
            defaults.exchange
        },
        policy: Policy {
            rule_limit: choose_value(rng, &[2, 6, 100_000]),
            rule_ttl: Duration::from_secs(rng.random_range(3..=6)),
            suppress_duration: Duration::from_secs(choose_value(rng, &[0, 2, 600])),
            ..defaults.policy.clone()
        },
        ..defaults
    }
}

impl Scenario {
    fn schedule_step(&mut self, time_ms: u64, step: Step) {
        self.step_count += 1;
        self.steps
            .insert((time_ms.min(FAULT_PHASE_MS), self.step_count), step);
    }

    fn schedule_workload(&mut self) {
        for _ in 0..self.rng.random_range(1..=3) {
            let rng = &mut self.rng;
            let site_count = rng.random_range(1..=usize::from(self.config.site_count));
            let flood = Flood {
                pps_per_site: traffic::THRESHOLD_PPS * rng.random_range(15..80) / 10,
                ..Flood::new(
                    rng.random_range(0..3),
                    choose_value(rng, &[Vector::Syn, Vector::Ntp]),
                    (0..self.config.site_count).sample(rng, site_count),
                )
            };
            let (start_ms, duration_ms) =
                (rng.random_range(0..12_000), rng.random_range(500..12_000));
            self.schedule_step(start_ms, Step::StartFlood(flood, duration_ms));
        }
        for _ in 0..self.rng.random_range(5..60) {
            let time_ms = self.rng.random_range(0..FAULT_PHASE_MS);
            self.schedule_step(time_ms, Step::SubmitOperation);
        }
    }

    fn schedule_overrides(&mut self) {
        for _ in 0..choose_value(&mut self.rng, &[0, 0, 0, 8]) {
            let time_ms = self.rng.random_range(0..FAULT_PHASE_MS);
            self.schedule_step(time_ms, Step::ToggleOverride);
        }
    }

    /// Draws one agent, part or all of a site, or some replicas.
    fn draw_targets(&mut self) -> Vec<HostIndex> {
        let (rng, config) = (&mut self.rng, &self.config);
        let site = rng.random_range(0..config.site_count);
        let agents = config.get_site_agents(site);
        let (hosts, count) = match rng.random_range(0..8) {
            0 | 1 => (agents, 1),
            2 | 3 => (agents.clone(), agents.len().div_ceil(3)),
            4 => (agents.clone(), rng.random_range(1..=agents.len())),
            5 => {
                return config
                    .hosts()
                    .filter(|host| config.get_site(*host) == site)
                    .collect();
            }
            _ => (config.replicas(), choose_value(rng, &[1, 2, 2, 3, 5])),
        };
        hosts.sample(rng, count)
    }

    fn schedule_fault(&mut self) {
        let start_ms = self.rng.random_range(0..FAULT_PHASE_MS - 1000);
        let max_duration_ms = choose_value(&mut self.rng, &[300, 3000, 12_000]);
        let duration_ms = self.rng.random_range(1..max_duration_ms);
        let targets = self.draw_targets();
        let rng = &mut self.rng;
        let faults = match rng.random_range(0..15) {
            0 | 1 => return self.schedule_step(start_ms, Step::DisturbLeader(duration_ms)),
            2 | 3 => vec![draw_partition(rng, Cut::around(targets))],
            4 => vec![draw_partition(
                rng,
                Cut::between(
                    targets
                        .into_iter()
                        .filter(|host| self.config.agents().contains(host)),
                    self.config.replicas(),
                ),
            )],
            5 => {
                let agents = self
                    .config
                    .get_site_agents(rng.random_range(0..self.config.site_count));
                vec![draw_partition(rng, Cut::around(agents))]
            }
            6 | 7 => {
                let [loss, duplication, reordering] =
                    [0.1, 0.1, 0.05].map(|limit| rng.random_range(0.0..limit));
                vec![
                    [
                        DatagramFaults {
                            loss,
                            duplication,
                            reordering,
                        },
                        DatagramFaults::default(),
                    ]
                    .map(Fault::SetDatagramFaults),
                ]
            }
            kind => targets
                .into_iter()
                .map(|host| self.draw_host_fault(kind - 8, host, start_ms))
                .collect(),
        };
        self.schedule_faults(start_ms, duration_ms, faults);
    }

    fn schedule_faults(&mut self, start_ms: u64, duration_ms: u64, faults: Vec<[Fault; 2]>) {
        for [fault, recovery] in faults {
            self.schedule_step(start_ms, Step::Inject(fault));
            self.schedule_step(start_ms + duration_ms, Step::Inject(recovery));
        }
    }

    fn schedule_partial_fault(&mut self) {
        let start_ms = self.rng.random_range(0..FAULT_PHASE_MS - 1000);
        let duration_ms = self.rng.random_range(1000..12_000);
        let targets = self.draw_targets().into_iter();
        // The mesh has no retransmission, and so needs the least MTU of IPv6.
        let mtu = match self.config.exchange {
            ExchangeKind::Mesh => 1280,
            _ => choose_value(&mut self.rng, &[576, 1000, 1280]),
        };
        let faults: Vec<_> = match self.rng.random_range(0..4) {
            0 => return self.schedule_step(start_ms, Step::BlockLeaderPort(duration_ms)),
            1 => targets.map(block_port).collect(),
            2 => targets
                .map(|host| [mtu, 1500].map(|mtu| Fault::SetMtu(host, mtu)))
                .collect(),
            _ => vec![self.schedule_reboots_without_log(start_ms, duration_ms)],
        };
        self.schedule_faults(start_ms, duration_ms, faults);
    }

    /// Schedules power losses at one site, some with damaged disks. Returns its cut from the log.
    fn schedule_reboots_without_log(&mut self, start_ms: u64, duration_ms: u64) -> [Fault; 2] {
        let site = self.rng.random_range(0..self.config.site_count);
        let agents = self.config.get_site_agents(site);
        for _ in agents.clone() {
            let host = self.rng.random_range(agents.clone());
            let time_ms = start_ms + self.rng.random_range(0..duration_ms);
            let mut faults = vec![[Fault::PowerLoss(host), Fault::Restart(host)]];
            if self.rng.random_bool(0.3) {
                faults.push(self.draw_host_fault(4, host, time_ms));
            }
            let downtime_ms = self.rng.random_range(1..500);
            self.schedule_faults(time_ms, downtime_ms, faults);
        }
        [Fault::Partition, Fault::Heal].map(|fault| fault(Cut::around(agents.clone())))
    }

    /// Returns a fault of one of seven kinds, and its end.
    fn draw_host_fault(&mut self, kind: u32, host: HostIndex, start_ms: u64) -> [Fault; 2] {
        let is_agent = self.config.agents().contains(&host);
        let crash = match kind {
            0 if self.config.seed >= FIRST_SEED_WITH_SUSPENSION && self.rng.random() => {
                return [Fault::Suspend(host), Fault::Resume(host)];
            }
            0 => return [Fault::Pause(host), Fault::Resume(host)],
            1 => {
                return [self.rng.random_range(-86_400_000..86_400_000), 0]
                    .map(|offset_ms| Fault::JumpClock(host, offset_ms));
            }
            2 if is_agent => return [true, false].map(|is_full| Fault::SetDiskFull(host, is_full)),
            3 if is_agent => Fault::KillAfterWrites(host, self.rng.random_range(1..=4)),
            4 if is_agent || self.lost_replica_disk_count < 2 => {
                self.lost_replica_disk_count += usize::from(!is_agent);
                let backup_ms = self.rng.random_range(0..=start_ms);
                self.schedule_step(backup_ms, Step::Inject(Fault::BackUpDisk(host)));
                Fault::DamageDisk(
                    host,
                    choose_value(
                        &mut self.rng,
                        &[
                            DiskFault::Wipe,
                            DiskFault::RestoreBackup,
                            DiskFault::Corrupt,
                        ],
                    ),
                )
            }
            5 => choose_value(&mut self.rng, &[Fault::Kill(host), Fault::Reboot(host)]),
            _ => Fault::PowerLoss(host),
        };
        [crash, Fault::Restart(host)]
    }

    fn execute_step(&mut self, simulation: &mut Simulation, time_ms: u64, step: Step) {
        match step {
            Step::Inject(fault) => simulation.inject_fault(fault),
            Step::DisturbLeader(duration_ms) => {
                let Some(leader) = simulation.find_leader() else {
                    return;
                };
                let [fault, recovery] = match self.rng.random_range(0..11) {
                    kind @ 0..7 => self.draw_host_fault(kind, leader, 0),
                    7 => draw_partition(&mut self.rng, Cut::around([leader])),
                    10 => {
                        draw_partition(&mut self.rng, Cut::between([leader], self.config.agents()))
                    }
                    _ => draw_partition(
                        &mut self.rng,
                        Cut::between(
                            [leader],
                            self.config.replicas().filter(|host| *host != leader),
                        ),
                    ),
                };
                simulation.inject_fault(fault);
                self.schedule_step(time_ms + duration_ms, Step::Inject(recovery));
            }
            Step::BlockLeaderPort(duration_ms) => {
                let faults = simulation.find_leader().map(block_port);
                self.schedule_faults(time_ms, duration_ms, faults.into_iter().collect());
            }
            Step::StartFlood(flood, duration_ms) => self.schedule_step(
                time_ms + duration_ms,
                Step::StopFlood(simulation.start_flood(flood)),
            ),
            Step::StopFlood(index) => simulation.stop_flood(index),
            Step::ToggleOverride => self.toggle_override(simulation),
            Step::SubmitOperation => {
                let host = self.rng.random_range(self.config.agents());
                let operation = self.draw_operation(simulation, host);
                simulation.submit_operation(host, operation);
            }
        }
    }

    fn toggle_override(&mut self, simulation: &mut Simulation) {
        let host = self.rng.random_range(self.config.agents());
        let scope = choose_value(&mut self.rng, &[OverrideScope::Server, OverrideScope::Site]);
        let rule_targets =
            iter_rules(simulation, host).map(|rule| OverrideTarget::DisableRule(rule.id));
        let target = rule_targets
            .chain([OverrideTarget::DisableAll])
            .choose(&mut self.rng);
        let Some(target) = target.filter(|_| simulation.is_running(host)) else {
            return;
        };
        simulation.call_node(host, |node, now| {
            let existing = node
                .iter_overrides()
                .find(|entry| entry.scope == scope)
                .map(|entry| entry.target);
            match existing {
                Some(existing) => node.clear_override(now, scope, existing),
                None => node.set_override(now, scope, target, Author::default()),
            }
        });
    }

    /// Draws a request as an operator would, from the rules that `host` lists.
    fn draw_operation(&mut self, simulation: &Simulation, host: HostIndex) -> Operation {
        let rng = &mut self.rng;
        let origin = if rng.random_bool(0.15) {
            Origin::Automatic
        } else {
            Origin::Operator
        };
        let listed_id = iter_rules(simulation, host)
            .filter(|rule| rule.origin == origin)
            .choose(rng)
            .map(|rule| rule.id);
        let mut spec = if rng.random_bool(0.25) {
            RuleSpec::new(
                Action::Allow,
                traffic::build_trusted_source(rng.random_range(0..traffic::TRUSTED_SOURCE_COUNT)),
            )
        } else {
            RuleSpec::new(
                Action::Drop,
                Match::from_destination(traffic::build_victim(rng.random_range(100..110))),
            )
        };
        spec.ttl = rng
            .random_bool(0.7)
            .then(|| Duration::from_millis(rng.random_range(100..6000)));
        match (rng.random_range(0..20), listed_id) {
            (0, _) => Operation::ClearSuppression(None),
            (1, _) => {
                let policy = Policy {
                    rule_limit: rng.random_range(1..12),
                    ..self.config.policy.clone()
                };
                Operation::SetPolicy {
                    policy: Arc::new(policy),
                    if_match: None,
                }
            }
            (2..6, Some(id)) if origin == Origin::Operator => Operation::Update(id, spec),
            (6..11, Some(id)) => Operation::Withdraw(id),
            _ => Operation::Create(spec),
        }
    }
}

fn block_port(host: HostIndex) -> [Fault; 2] {
    [true, false].map(|is_blocked| Fault::SetPortBlocked(host, is_blocked))
}

/// Returns the start and the end of `cut`, in both directions or in a random one.
fn draw_partition(rng: &mut Rng, mut cut: Cut) -> [Fault; 2] {
    cut.is_one_way = rng.random_bool(0.4);
    if rng.random() {
        std::mem::swap(&mut cut.senders, &mut cut.receivers);
    }
    [Fault::Partition(cut), Fault::Heal(cut)]
}
