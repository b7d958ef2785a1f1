//! The hidden `testbed-agent` command: one server of a scenario.
//!
//! It embeds the agent as a packet processor would. Its main thread is the packet thread: it
//! generates packets, classifies them, and records events and counters. The agent gets only headers.

mod event_recorder;
mod pacing;
mod proposer;

use std::fs::File;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use flooddrop_agent::{Agent, AgentError, AgentHandle};
use flooddrop_config::AgentConfig;
use flooddrop_core::{PacketHeader, Verdict};
use rustix::time::{ClockId, clock_gettime};

use self::event_recorder::{EventRecorder, is_witness};
use self::pacing::WakeUpSchedule;
pub(crate) use self::pacing::choose_packet_interval_ms;
use self::proposer::Proposer;
use crate::kernel::FrameClassifier;
use crate::run::{
    DataPlaneKind, MemoryUsage, RunDirectory, RunPlan, read_memory_usage, read_unix_s,
};
use flooddrop_scenario::PacketSource;
use flooddrop_scenario::record::{
    AgentRecord, COUNTER_INTERVAL_S, CounterRecord, RecordReducer, RecordWriter,
};

const START_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct TestbedAgentArguments {
    #[arg(long)]
    config: PathBuf,
    #[arg(long)]
    directory: PathBuf,
    #[arg(long)]
    node: usize,
}

impl TestbedAgentArguments {
    /// Runs until the launcher kills the process.
    pub(crate) fn execute(self) -> anyhow::Result<ExitCode> {
        let config = AgentConfig::load(&self.config)?;
        let directory = RunDirectory::new(&self.directory)?;
        let record_file = directory.allocate_record_file(&config.node.name)?;
        let RunPlan {
            exports_events,
            packet_interval_ms,
            data_plane,
            ..
        } = directory.load_plan()?;
        let json_file = exports_events
            .then(|| File::create(record_file.with_extension("jsonl")))
            .transpose()?;
        let mut writer = RecordWriter::create(record_file)?;
        writer.append_record(read_unix_s(), &AgentRecord::Start)?;
        writer.flush_records()?;

        let initial_bytes = read_own_memory_usage().private_bytes;
        let scenario = directory.load_scenario()?;
        let start_s = (directory.load_clock()).map_or(0.0, |clock| clock.read_time_s().max(0.0));
        let mut source = PacketSource::new(&scenario, self.node, start_s, scenario.thinning);
        let mut proposer = Proposer::new(&directory, &scenario, self.node, start_s)?;
        let mut wake_ups = WakeUpSchedule::new(&scenario, self.node, packet_interval_ms);
        let generator_bytes = (read_own_memory_usage().private_bytes).saturating_sub(initial_bytes);

        let (agent, mut classify) = start_agent(config, data_plane, scenario.thinning)?;
        let mut recorder = EventRecorder {
            clock_offset_ms: 0,
            subscription: agent.subscribe_events(),
            writer,
            reducer: (!is_witness(scenario.topology, self.node)).then(RecordReducer::default),
            json_file,
        };
        let clock = loop {
            ensure!(agent.is_running(), AgentError::Stopped);
            if let Ok(clock) = directory.load_clock() {
                break clock;
            }
            recorder.record_events(START_POLL_INTERVAL, &mut source)?;
        };

        source.delay_start(clock.read_time_s());
        let mut counters = CounterRecord::new(scenario.flows.len());
        let mut previous = Usage::read(&agent);
        let mut next_record_s = 0.0;
        loop {
            let time_s = clock.read_time_s();
            if time_s >= next_record_s {
                ensure!(agent.is_running(), AgentError::Stopped);
                let current = Usage::read(&agent);
                current.store_difference(&previous, &mut counters);
                let memory = read_own_memory_usage();
                counters.agent_memory_bytes = memory.resident_bytes.saturating_sub(generator_bytes);
                let footprint = AgentRecord::Footprint {
                    agent_private_bytes: memory.private_bytes.saturating_sub(generator_bytes),
                    harness_cpu_s: current.harness_cpu_s - previous.harness_cpu_s,
                };
                for record in [AgentRecord::Counters(counters.into()), footprint] {
                    recorder.writer.append_record(current.unix_s, &record)?;
                }
                (counters, previous) = (CounterRecord::new(scenario.flows.len()), current);
                next_record_s = ((time_s / COUNTER_INTERVAL_S).floor() + 1.0) * COUNTER_INTERVAL_S;
            }
            let is_behind = source.generate_packets(time_s, &mut counters, &mut classify);
            recorder.record_events(Duration::ZERO, &mut source)?;
            if let Some(proposer) = &mut proposer {
                proposer.send_due_proposals(&agent, clock)?;
            }
            if !is_behind {
                let interval_s = wake_ups.compute_interval_s(time_s);
                let remaining_s =
                    (time_s + interval_s - clock.read_time_s()).clamp(0.0, interval_s);
                std::thread::sleep(Duration::from_secs_f64(remaining_s));
            }
        }
    }
}

type Classify = Box<dyn FnMut(&[PacketHeader], &mut [Verdict])>;

/// Returns the agent, and the function that passes packets through its data plane.
fn start_agent(
    config: AgentConfig,
    kind: DataPlaneKind,
    thinning: u32,
) -> anyhow::Result<(AgentHandle, Classify)> {
    if kind == DataPlaneKind::Memory {
        let agent = Agent::start(config)?;
        let mut worker = agent.create_worker("generator");
        worker.set_packet_weight(thinning);
        return Ok((
            agent,
            Box::new(move |headers, verdicts| worker.classify(headers, verdicts)),
        ));
    }
    let mut classifier = FrameClassifier::create()?;
    let agent = Agent::start_with_data_plane(config, |config| {
        classifier.attach_data_plane(config.agent.sample_rate.get(), thinning)
    })?;
    let classify: Classify = Box::new(move |headers, verdicts| {
        classifier
            .classify(headers, verdicts)
            .expect("a run without verdicts cannot be scored");
    });
    Ok((agent, classify))
}

fn read_own_memory_usage() -> MemoryUsage {
    read_memory_usage(std::process::id()).unwrap_or_default()
}

/// Returns the bytes that `/proc/{task}` has caused to be written to disk, or 0 if the kernel does not say.
fn read_written_bytes(task: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/{task}/io")).unwrap_or_default();
    text.lines()
        .find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok())
        .unwrap_or(0)
}

/// What the agent has used since the process started.
struct Usage {
    unix_s: f64,
    cpu_s: f64,
    harness_cpu_s: f64,
    written_bytes: u64,
    counters: flooddrop_agent::Counters,
}

impl Usage {
    /// Leaves out the CPU time of the calling thread.
    fn read(agent: &AgentHandle) -> Self {
        let [thread_s, process_s] =
            [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime].map(|clock_id| {
                let time = clock_gettime(clock_id);
                time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
            });
        Self {
            unix_s: read_unix_s(),
            cpu_s: process_s - thread_s,
            harness_cpu_s: thread_s,
            written_bytes: read_written_bytes("self")
                .saturating_sub(read_written_bytes("thread-self")),
            counters: agent.get_counters(),
        }
    }

    fn store_difference(&self, previous: &Self, counters: &mut CounterRecord) {
        counters.duration_s = self.unix_s - previous.unix_s;
        counters.agent_cpu_s = self.cpu_s - previous.cpu_s;
        counters.agent_written_bytes = self.written_bytes.saturating_sub(previous.written_bytes);
        counters.site_datagrams =
            self.counters.site_datagrams_sent - previous.counters.site_datagrams_sent;
        counters.site_bytes = self.counters.site_bytes_sent - previous.counters.site_bytes_sent;
    }
}
