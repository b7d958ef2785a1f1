//! The event loop, and the controls of a running simulation.

mod agent;
mod fault;
mod log_only;
mod observation;
mod onset;
mod recovery;
mod replica;
mod saturation;

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{LinkEvent, MonotonicTime, Revision, Sample};
use flooddrop_log::RequestId;
use flooddrop_node::{EnforcementLevel, FleetLayout, Node, StoredState};

pub use self::fault::{DiskFault, Fault};
pub use self::onset::DenseSource;
use crate::consensus::{Replica, ReplicaDisk};
use crate::network::{LinkService, Network};
use crate::scheduler::{Input, Scheduler, Task, TaskKey};
use crate::traffic::Flood;
use crate::{FleetConfig, History, HostIndex, ReferenceFilter};

const OPERATOR_TOKEN: &str = "simulated operator token";
const START_UNIX_MS: u64 = 1_800_000_000_000;
/// What the UDP socket of a paused process retains.
const SOCKET_BUFFER_DATAGRAMS: usize = 100;
/// The least delay of a timer. It keeps virtual time advancing.
const TIMER_LATENCY: Duration = Duration::from_micros(20);

struct Agent {
    node: Node,
    filter: ReferenceFilter,
    /// What the filter holds. The node may be ahead, with outputs that are still queued.
    level: EnforcementLevel,
    dropped_mask: u64,
    /// The node receives these before its next input.
    queued_samples: Vec<Sample>,
    onset_monitor: std::sync::Arc<onset::SimulatedMonitor>,
    receive_queue: saturation::ReceiveQueue,
    /// The site datagrams that this process has sent, and their bytes.
    sent_totals: (u64, u64),
    /// The index in the history of each unanswered request.
    pending_operations: BTreeMap<RequestId, usize>,
}

#[derive(Default)]
enum Process {
    #[default]
    Stopped,
    Agent(Box<Agent>),
    /// An agent that the caller runs.
    LogClient,
    Replica(Box<Replica>),
}

#[derive(Default)]
struct Host {
    process: Process,
    /// The origin of the process's monotonic clock.
    start_time: MonotonicTime,
    /// When the monotonic clock stopped.
    suspended_at: Option<MonotonicTime>,
    wall_clock_offset_ms: i64,
    timer: Option<TaskKey>,
    /// Present while the process is paused.
    deferred_inputs: Option<Vec<Input>>,
    start_count: u32,
    reboot_count: u32,
    disk_fault_count: u32,
    agent_disk: StoredState,
    /// The records of `agent_disk` that survive a power loss.
    synced_record_count: usize,
    /// The revision of the agent's last process.
    agent_revision: Revision,
    recovery: recovery::RecoveryFacts,
    agent_backup: StoredState,
    /// The revision in the high-water mark.
    mark_revision: Revision,
    /// Whether a fully enforcing process wrote the mark.
    is_mark_confirmed: bool,
    is_disk_full: bool,
    /// The writes after which the agent is killed.
    remaining_write_count: Option<u8>,
    replica_disk: ReplicaDisk,
    /// The log that a learner must reach before it votes.
    catch_up_rank: Option<(u64, usize)>,
}

impl Host {
    const fn is_started(&self) -> bool {
        !matches!(self.process, Process::Stopped)
    }

    fn read_monotonic_clock(&self, now: MonotonicTime) -> MonotonicTime {
        MonotonicTime::ZERO + (self.suspended_at.unwrap_or(now) - self.start_time)
    }

    const fn read_wall_clock_ms(&self, now: MonotonicTime) -> u64 {
        (START_UNIX_MS + now.as_millis()).saturating_add_signed(self.wall_clock_offset_ms)
    }
}

/// A fleet in virtual time.
pub struct Simulation {
    layout: FleetLayout,
    config: FleetConfig,
    scheduler: Scheduler,
    network: Network,
    hosts: Vec<Host>,
    floods: Vec<Flood>,
    active_mask: u64,
    election_time: Option<MonotonicTime>,
    latest_term: u64,
    history: History,
    /// What the agents that the caller runs have yet to receive.
    agent_events: Vec<(HostIndex, LinkEvent)>,
}

impl Simulation {
    /// Starts every host with an empty disk.
    pub fn new(config: FleetConfig) -> Self {
        let mut simulation = Self {
            layout: config.build_layout(),
            scheduler: Scheduler::new(config.seed),
            network: Network::new(config.clone()),
            hosts: config.hosts().map(|_| Host::default()).collect(),
            floods: Vec::new(),
            active_mask: 0,
            election_time: Some(MonotonicTime::ZERO),
            latest_term: 0,
            agent_events: Vec::new(),
            history: History {
                batches: vec![Vec::new(); config.agents().len()],
                servers_per_site: config.servers_per_site.into(),
                ..History::default()
            },
            config,
        };
        simulation.write_trace(format_args!("{:?}", simulation.config));
        for host in simulation.config.hosts() {
            simulation.start_process(host);
        }
        if simulation.config.generates_traffic {
            simulation
                .scheduler
                .schedule_task(Duration::ZERO, Task::SampleTraffic);
        }
        simulation
            .scheduler
            .schedule_task(Duration::ZERO, Task::Observe);
        simulation
    }

    /// Returns the fleet's configuration.
    pub const fn config(&self) -> &FleetConfig {
        &self.config
    }

    /// Gives each pair of sites its own round trip. Call it before the simulation runs.
    pub fn set_site_rtts(&mut self, site_rtts: Vec<Vec<Duration>>) {
        self.network.site_rtts = site_rtts;
    }

    /// Returns the virtual time.
    pub const fn now(&self) -> MonotonicTime {
        self.scheduler.now
    }

    /// Returns what has been recorded so far, without the final log.
    pub const fn history(&self) -> &History {
        &self.history
    }

    /// Advances the virtual time by `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.now() + duration;
        while let Some(task) = self.scheduler.pop_task(deadline) {
            match task {
                Task::Deliver(host, input) => self.deliver_input(host, input),
                Task::Transmit { connection, end } => {
                    let is_listening = |host| self.hosts[usize::from(host)].is_started();
                    if let Some((host, event)) = self.network.transmit_segment(
                        &mut self.scheduler,
                        connection,
                        end,
                        is_listening,
                    ) {
                        let service = self.network.get_service(connection);
                        self.deliver_input(host, Input::Link(service, event));
                    }
                }
                Task::AdmitPackets(host) => self.network.admit_packets(&mut self.scheduler, host),
                Task::SampleTraffic => self.sample_traffic(),
                Task::Observe => {
                    self.maintain_consensus();
                    self.record_tick();
                }
            }
        }
    }

    /// Runs until `condition` holds, which is tested each millisecond. Returns how long that took,
    /// or `None` after `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Option<Duration> {
        let start_time = self.now();
        while !condition(self) {
            if self.now() - start_time >= timeout {
                return None;
            }
            self.run_for(Duration::from_millis(1));
        }
        Some(self.now() - start_time)
    }

    /// Ends the simulation.
    pub fn into_history(self) -> History {
        let (final_log, append_times, log_times_ms) = self.replay_final_log().into_iter().collect();
        History {
            final_log,
            append_times,
            log_times_ms,
            ..self.history
        }
    }

    /// Returns whether the process on `host` is started and not paused.
    pub fn is_running(&self, host: HostIndex) -> bool {
        self.get_host(host).is_started() && self.get_host(host).deferred_inputs.is_none()
    }

    /// Returns how often the process on `host` has been started, and the origin of its clock.
    pub fn get_last_start(&self, host: HostIndex) -> (u32, MonotonicTime) {
        (
            self.get_host(host).start_count,
            self.get_host(host).start_time,
        )
    }

    fn get_host(&self, host: HostIndex) -> &Host {
        &self.hosts[usize::from(host)]
    }

    fn get_host_mut(&mut self, host: HostIndex) -> &mut Host {
        &mut self.hosts[usize::from(host)]
    }

    fn start_process(&mut self, host: HostIndex) {
        let now = self.now();
        let state = self.get_host_mut(host);
        state.start_time = now;
        state.start_count += 1;
        self.get_host_mut(host).process = match (
            self.config.agents().contains(&host),
            self.config.is_log_only,
        ) {
            (true, false) => Process::Agent(Box::new(self.create_agent(host))),
            (true, true) => Process::LogClient,
            (false, _) => Process::Replica(Box::new(self.create_replica(host))),
        };
        self.history.start_times.push((host, now));
        self.record_agent_start(host);
        self.drain_outputs(host);
    }

    fn deliver_input(&mut self, host: HostIndex, input: Input) {
        let state = &mut self.hosts[usize::from(host)];
        if matches!(input, Input::Timer) {
            state.timer = None;
        }
        if let Some(inputs) = &mut state.deferred_inputs {
            if inputs.len() < SOCKET_BUFFER_DATAGRAMS || !matches!(input, Input::Datagram(_)) {
                inputs.push(input);
            }
            return;
        }
        let now = state.read_monotonic_clock(self.scheduler.now);
        let unix_ms = state.read_wall_clock_ms(self.scheduler.now);
        match &mut state.process {
            Process::Stopped => return,
            Process::LogClient => {
                if let Input::Link(_, event) = input {
                    self.agent_events.push((host, event));
                }
                return;
            }
            Process::Replica(replica) => {
                let is_deferred = self.config.is_log_only && matches!(input, Input::Link(..));
                replica.handle_input(now, &mut state.replica_disk, input);
                if is_deferred {
                    return;
                }
            }
            Process::Agent(agent) => {
                agent.node.set_wall_clock(now, unix_ms);
                agent.deliver_samples(now);
                match input {
                    Input::Timer => agent.node.handle_timeout(now),
                    Input::Datagram(datagram) => agent.node.handle_datagram(now, &datagram),
                    Input::Hint(sender, body) => {
                        let identity = self.config.build_endpoint(sender).identity;
                        agent.node.handle_hint(now, &body, || Some(identity));
                    }
                    Input::Link(LinkService::Log, event) => {
                        agent.node.handle_link_event(now, event);
                    }
                    Input::Link(LinkService::Exchange, event) => {
                        agent.node.handle_exchange_event(now, event);
                    }
                    Input::Consensus(..) | Input::Synced => {}
                }
            }
        }
        self.drain_outputs(host);
    }

    /// Carries out what the process on `host` asks for, and sets its timer.
    fn drain_outputs(&mut self, host: HostIndex) {
        self.drain_agent_outputs(host);
        self.drain_replica_outputs(host);
        let state = &mut self.hosts[usize::from(host)];
        let timeout = match &state.process {
            Process::Stopped | Process::LogClient => return,
            // It runs at the end of each of the caller's steps.
            Process::Replica(_) if self.config.is_log_only => return,
            Process::Agent(agent) => agent.node.poll_timeout(),
            Process::Replica(replica) => replica.server.poll_timeout(),
        };
        let delay = (timeout - state.read_monotonic_clock(self.scheduler.now)) + TIMER_LATENCY;
        // A timer that fires early is harmless, and is set again then.
        if state
            .timer
            .is_none_or(|(time, _)| self.scheduler.now + delay < time)
        {
            let key = self
                .scheduler
                .schedule_task(delay, Task::Deliver(host, Input::Timer));
            if let Some(previous) = state.timer.replace(key) {
                self.scheduler.cancel_task(previous);
            }
        }
    }

    fn write_trace(&self, message: std::fmt::Arguments) {
        if self.config.is_traced {
            println!(
                "{:8.3} {message}",
                (self.now() - MonotonicTime::ZERO).as_secs_f64()
            );
        }
    }
}
