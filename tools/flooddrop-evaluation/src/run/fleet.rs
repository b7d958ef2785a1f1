//! Starts a simulated fleet, and keeps its records.

use std::time::Duration;

use anyhow::{Context, Result};
use flooddrop_core::{Action, MonotonicTime, SiteId};
use flooddrop_log::RuleSpec;
use flooddrop_scenario::Scenario;
use flooddrop_scenario::record::{HostRecord, Timed};
use flooddrop_simulator::{DatagramFaults, Fault, FleetConfig, HostIndex, Simulation};

const READY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_READY_POLLS: usize = 600;

/// A simulated fleet, with the scenario's clock.
pub(super) struct SimulatedFleet {
    pub(super) simulation: Simulation,
    /// The scenario's time 0.
    pub(super) start_time: MonotonicTime,
    pub(super) records: Vec<Timed<HostRecord>>,
}

impl SimulatedFleet {
    /// Starts every node, and runs until all are ready.
    pub(super) fn start(scenario: &Scenario, preloaded_rules: Vec<RuleSpec>) -> Result<Self> {
        let topology = scenario.topology;
        let allowlist = scenario
            .allowlist
            .iter()
            .map(|matcher| RuleSpec::new(Action::Allow, matcher.clone()));
        let (conditions, sites) = (
            scenario.build_conditions(),
            (0..topology.site_count.try_into()?).map(SiteId),
        );
        let compute_rtts = |site| {
            let rtts_ms = sites
                .clone()
                .map(|other| conditions.compute_rtt_ms(site, other));
            rtts_ms
                .map(|rtt_ms| Duration::from_secs_f64(rtt_ms / 1e3))
                .collect()
        };
        let site_rtts: Vec<Vec<_>> = (sites.clone().filter(|_| scenario.is_on_map))
            .map(compute_rtts)
            .collect();
        let mut simulation = Simulation::new(FleetConfig {
            seed: scenario.seed,
            seed_address_count: 32,
            site_count: topology.site_count.try_into()?,
            servers_per_site: topology.servers_per_site.try_into()?,
            replica_count: topology.replica_count.try_into()?,
            // The model of consensus waits this long for a poll of all replicas.
            wan_rtt: (site_rtts.iter().flatten().copied()).fold(
                Duration::from_secs_f64(scenario.wan_rtt_ms / 1e3),
                Duration::max,
            ),
            exchange: scenario.exchange,
            policy: scenario.policy.clone(),
            initial_rules: allowlist.chain(preloaded_rules).collect(),
            generates_traffic: false,
            ..FleetConfig::default()
        });
        simulation.set_site_rtts(site_rtts);
        let is_ready_after_interval = |_: &usize| {
            simulation.run_for(READY_POLL_INTERVAL);
            simulation.config().agents().all(|host| {
                simulation.find_status(host).is_some_and(|status| {
                    status.is_ready && status.site.member_count == topology.servers_per_site
                })
            })
        };
        (0..MAX_READY_POLLS)
            .find(is_ready_after_interval)
            .context("the fleet did not become ready")?;
        simulation.inject_fault(Fault::SetDatagramFaults(DatagramFaults {
            loss: scenario.control_loss,
            ..DatagramFaults::default()
        }));
        // The seed shifts time 0, so that floods start at every phase of the sites' rounds.
        simulation.run_for(Duration::from_millis(
            300 + scenario.seed.wrapping_mul(37) % 100,
        ));
        Ok(Self {
            start_time: simulation.now(),
            simulation,
            records: Vec::new(),
        })
    }

    pub(super) fn convert_time(&self, time: MonotonicTime) -> f64 {
        (time - MonotonicTime::ZERO).as_secs_f64()
            - (self.start_time - MonotonicTime::ZERO).as_secs_f64()
    }

    pub(super) fn read_time_s(&self) -> f64 {
        (self.simulation.now() - self.start_time).as_secs_f64()
    }

    pub(super) fn add_record(&mut self, record: HostRecord) {
        self.records.push((self.read_time_s(), record));
    }

    pub(super) fn has_converged(&self) -> bool {
        let nodes = self
            .simulation
            .config()
            .agents()
            .filter_map(|host| self.simulation.find_node(host));
        let revisions = nodes.map(|node| node.log_state().revision());
        revisions.clone().min() == revisions.max()
    }
}

pub(super) fn get_host(node: usize) -> HostIndex {
    node.try_into()
        .expect("a scenario has fewer than 2^16 nodes")
}
