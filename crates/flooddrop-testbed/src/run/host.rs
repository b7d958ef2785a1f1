//! One host's part of a run: it starts its nodes, injects their faults and sends their churn.

use std::net::IpAddr;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::ensure;
use tokio::task::JoinSet;

use super::churn::ChurnContext;
use super::fault_injector::ProcessFaultInjector;
use super::record_sender::RecordSender;
use super::resources::{is_on_tmpfs, read_host_counters, read_resources};
use super::startup::{StartCondition, start_new_fleet};
use super::{ProgressDisplay, RunClock, RunDirectory, read_unix_s};
use crate::launcher::{ApiClient, FleetManifest, ProcessFleet};
use flooddrop_scenario::Scenario;
use flooddrop_scenario::churn::ChurnRuleGenerator;
use flooddrop_scenario::record::{
    COUNTER_INTERVAL_S, CpuTime, HostDescription, HostRecord, RecordWriter, Timed,
};
use flooddrop_scenario::score::PROPAGATION_DEADLINE_S;

const SUPERVISION_INTERVAL_S: f64 = 0.1;
const MAX_RESOURCE_SAMPLES: f64 = 360.0;
/// In a run of up to six minutes, the host's counters are read at each supervision.
const MAX_COUNTER_SAMPLES: f64 = 7_200.0;
/// An election takes longer than this.
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct HostRun<'a> {
    pub(crate) scenario: &'a Scenario,
    pub(crate) progress: &'a ProgressDisplay,
    pub(crate) fleet: ProcessFleet,
    pub(crate) clock: RunClock,
    local_nodes: Vec<usize>,
    injector: ProcessFaultInjector<'a>,
    writer: RecordWriter<HostRecord>,
    sender: RecordSender,
    receiver: mpsc::Receiver<Timed<HostRecord>>,
    next_resource_sample_s: f64,
    next_counter_sample_s: f64,
    /// The host's CPU time at the latest sample of its counters, and at that of the resources.
    cpu_ticks: [Option<CpuTime>; 2],
}

impl<'a> HostRun<'a> {
    /// Starts the nodes whose address is `host_ip`. If time 0 has passed, the host rejoins the run.
    pub(crate) async fn start_nodes(
        directory: &RunDirectory,
        scenario: &'a Scenario,
        progress: &'a ProgressDisplay,
        host_ip: IpAddr,
        mut condition: StartCondition<'_>,
    ) -> anyhow::Result<Self> {
        let mut manifest = FleetManifest::load(&directory.path)?;
        set_commands(
            &mut manifest,
            scenario,
            &std::env::current_exe()?,
            directory,
        );
        let mut fleet = ProcessFleet::new(manifest);
        let is_local = |node: &usize| fleet.manifest.nodes[*node].peer_address.ip() == host_ip;
        let local_nodes: Vec<_> = scenario.topology.nodes().filter(is_local).collect();
        ensure!(
            !local_nodes.is_empty(),
            "no node in {} has the address {host_ip}",
            directory.path.display()
        );
        let mut writer =
            RecordWriter::create(directory.allocate_record_file(&host_ip.to_string())?)?;

        let saved_clock = directory.load_host_clock(host_ip);
        let rejoined_clock = match condition {
            StartCondition::Time(clock) if clock.read_time_s() > 0.0 => {
                ensure!(
                    saved_clock == Some(clock),
                    "the start time has passed, and this host was not running at that time"
                );
                saved_clock
            }
            StartCondition::AllHosts(_) => saved_clock,
            _ => None,
        };
        let clock = if let Some(clock) = rejoined_clock {
            local_nodes
                .iter()
                .try_for_each(|&node| fleet.start_node(node))?;
            clock
        } else {
            progress.print_line(&format!("Starting {} nodes", local_nodes.len()));
            if let Some(executable) = directory.load_plan()?.initial_executable {
                let initial_directory = directory.prepare_initial_directory(scenario)?;
                set_commands(
                    &mut fleet.manifest,
                    scenario,
                    &executable,
                    &initial_directory,
                );
            }
            start_new_fleet(&mut fleet, scenario, &local_nodes, &mut condition).await?
        };
        set_commands(
            &mut fleet.manifest,
            scenario,
            &std::env::current_exe()?,
            directory,
        );
        directory.save_clock(host_ip, clock)?;
        let description = HostDescription {
            address: host_ip,
            nodes: local_nodes.clone(),
            core_count: std::thread::available_parallelism().map_or(1, usize::from),
            is_on_tmpfs: is_on_tmpfs(&fleet.manifest.nodes[local_nodes[0]].data_directory),
            clock_error_s: match condition {
                StartCondition::AllHosts(client) => client.get_clock_error_s(),
                _ => None,
            },
        };
        writer.append_record(read_unix_s(), &HostRecord::Host(description.into()))?;

        let injector =
            ProcessFaultInjector::new(scenario, local_nodes.clone(), clock.read_time_s());
        let (sender, receiver) = mpsc::channel();
        Ok(Self {
            scenario,
            progress,
            fleet,
            clock,
            local_nodes,
            injector,
            writer,
            sender: RecordSender(sender),
            receiver,
            next_resource_sample_s: 0.0,
            next_counter_sample_s: f64::NEG_INFINITY,
            cpu_ticks: [None; 2],
        })
    }

    /// Runs to the end of the scenario, lets the last revisions spread, and stops the nodes.
    pub(crate) async fn run_scenario(mut self) -> anyhow::Result<()> {
        let mut tasks = self.spawn_churn();
        for &node in &self.local_nodes {
            if self.scenario.topology.replicas().contains(&node) {
                let api_url = self.fleet.manifest.nodes[node].api_url.clone();
                let (client, sender) = (self.fleet.client.clone(), self.sender.clone());
                tasks.spawn(record_elections(node, api_url, client, sender));
            }
        }
        self.supervise_until(self.scenario.duration_s).await?;
        self.wait_for_convergence().await?;
        self.sender.send_record(HostRecord::End);
        // Agents write their last events and counters meanwhile.
        self.supervise_until(self.clock.read_time_s() + COUNTER_INTERVAL_S + SUPERVISION_INTERVAL_S)
            .await
    }

    fn spawn_churn(&self) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        if self.scenario.churn.operations_per_site_per_s > 0.0 {
            let context = Arc::new(ChurnContext {
                scenario: self.scenario.clone(),
                availability: self.scenario.build_scheduled_availability(),
                generator: ChurnRuleGenerator::new(self.scenario),
                client: self.fleet.client.clone(),
                clock: self.clock,
                records: self.sender.clone(),
                api_urls: self.fleet.manifest.list_api_urls(),
            });
            let topology = self.scenario.topology;
            let agent_count =
                (self.local_nodes).partition_point(|node| topology.agents().contains(node));
            let sites = self.local_nodes[..agent_count]
                .chunk_by(|left, right| topology.get_site(*left) == topology.get_site(*right));
            let site_count = sites.clone().count();
            for nodes in sites {
                tasks.spawn(Arc::clone(&context).send_writes(nodes.to_vec(), site_count));
            }
        }
        tasks
    }

    /// Waits until every connected agent has the newest revision, or has missed the deadline of P3.
    /// A host cannot see the others' agents, so in a run on several hosts it always waits that long.
    async fn wait_for_convergence(&mut self) -> anyhow::Result<()> {
        let deadline_s = self.scenario.duration_s + PROPAGATION_DEADLINE_S + SUPERVISION_INTERVAL_S;
        if self.local_nodes.len() < self.scenario.topology.nodes().len() {
            return self.supervise_until(deadline_s).await;
        }
        let availability = self.scenario.build_scheduled_availability();
        let phase = availability.get_phase(self.scenario.duration_s);
        let mut pending: Vec<_> = self
            .scenario
            .topology
            .agents()
            .filter(|&node| phase.is_connected(node))
            .collect();
        let statuses = self.fleet.fetch_statuses(&pending).await;
        let newest = statuses
            .iter()
            .map(|status| status.revision)
            .max()
            .unwrap_or_default();
        while !pending.is_empty() && self.clock.read_time_s() < deadline_s {
            self.supervise_until(self.clock.read_time_s() + SUPERVISION_INTERVAL_S)
                .await?;
            pending = self
                .fleet
                .list_pending_nodes(&pending, |status| status.revision >= newest)
                .await;
        }
        Ok(())
    }

    async fn supervise_until(&mut self, end_s: f64) -> anyhow::Result<()> {
        loop {
            let next_fault_s = self.apply_due_faults().await?;
            let time_s = self.clock.read_time_s();
            for description in self.fleet.reap_exited_nodes() {
                self.progress.print_event(time_s, &description);
                self.sender
                    .send_record(HostRecord::NodeExit { description });
            }
            self.sample_host_counters(time_s);
            self.sample_resources(time_s);
            for (unix_s, record) in self.receiver.try_iter() {
                self.writer.append_record(unix_s, &record)?;
            }
            self.writer.flush_records()?;
            self.progress.set_time(time_s);
            if time_s >= end_s {
                return Ok(());
            }
            self.clock
                .sleep_until(next_fault_s.min(end_s).min(time_s + SUPERVISION_INTERVAL_S))
                .await;
        }
    }

    /// Returns the time of the next step that is not due yet.
    async fn apply_due_faults(&mut self) -> anyhow::Result<f64> {
        while let Some((step_s, fault_index, step)) = self.injector.schedule.find_next_step() {
            let time_s = self.clock.read_time_s();
            if time_s < step_s {
                return Ok(step_s);
            }
            if let Some(record) = self
                .injector
                .apply_step(&mut self.fleet, fault_index, step, time_s)
                .await?
            {
                let action = self.scenario.faults[fault_index].action;
                let description = match &record {
                    HostRecord::FaultStart { nodes, .. } => format!(
                        "fault {fault_index}: {action} {}",
                        self.scenario.topology.describe_nodes(nodes)
                    ),
                    _ => format!("fault {fault_index} ends"),
                };
                self.progress.print_event(time_s, &description);
                self.sender.send_record(record);
            }
        }
        Ok(f64::INFINITY)
    }

    fn sample_host_counters(&mut self, time_s: f64) {
        if time_s >= self.next_counter_sample_s
            && let Some(counters) = read_host_counters()
        {
            self.next_counter_sample_s = time_s + self.scenario.duration_s / MAX_COUNTER_SAMPLES;
            self.cpu_ticks[0] = Some(counters.cpu_ticks);
            self.sender.send_record(HostRecord::HostCounters {
                first_node: self.local_nodes[0],
                counters: counters.into(),
            });
        }
    }

    /// Reads procfs on another thread, so that a large fleet's faults stay on time.
    fn sample_resources(&mut self, time_s: f64) {
        if time_s < self.next_resource_sample_s {
            return;
        }
        let interval_s = (self.scenario.duration_s / MAX_RESOURCE_SAMPLES).ceil();
        self.next_resource_sample_s = ((time_s / interval_s).floor() + 1.0) * interval_s;
        if let [Some(ticks), Some(previous_ticks)] = self.cpu_ticks
            && let Some(percent) = ticks
                .add_multiple(previous_ticks, -1.0)
                .convert_to_percent()
        {
            let busy_percent = percent.sum_busy_time().round();
            self.sender
                .send_record(HostRecord::CpuLoad { busy_percent });
        }
        self.cpu_ticks[1] = self.cpu_ticks[0];
        let processes = self.fleet.list_processes().into_iter();
        let processes: Vec<_> = processes
            .map(|(node, pid)| {
                (
                    node,
                    pid,
                    self.fleet.manifest.nodes[node].data_directory.clone(),
                )
            })
            .collect();
        let (sender, unix_s) = (self.sender.clone(), read_unix_s());
        tokio::task::spawn_blocking(move || {
            for (node, pid, data_directory) in processes {
                if let Some(resources) = read_resources(pid, &data_directory) {
                    sender.send_record_at(unix_s, HostRecord::Resources { node, resources });
                }
            }
        });
    }
}

/// Records each time that the replica `node` becomes the leader.
async fn record_elections(node: usize, api_url: String, client: ApiClient, sender: RecordSender) {
    let mut was_leader = None;
    loop {
        let is_leader = client.fetch_status(&api_url).await.is_leader;
        if (was_leader, is_leader) == (Some(false), Some(true)) {
            sender.send_record(HostRecord::NewLeader { node });
        }
        was_leader = is_leader.or(was_leader);
        tokio::time::sleep(LEADER_POLL_INTERVAL).await;
    }
}

/// Makes the nodes run `executable`, and gives each agent a generator for the run in `directory`.
fn set_commands(
    manifest: &mut FleetManifest,
    scenario: &Scenario,
    executable: &Path,
    directory: &RunDirectory,
) {
    for (node, entry) in manifest.nodes.iter_mut().enumerate() {
        entry.command[0] = executable.display().to_string();
        if scenario.topology.agents().contains(&node) {
            entry.command.splice(
                1..,
                [
                    "testbed-agent".to_owned(),
                    // A separate argument, as in the manifest's command, by which scripts find the process.
                    "--config".to_owned(),
                    entry.config_file.display().to_string(),
                    format!("--directory={}", directory.path.display()),
                    format!("--node={node}"),
                ],
            );
        }
    }
}
