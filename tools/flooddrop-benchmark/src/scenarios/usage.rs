//! Reads what the agents of a running scenario use from procfs, so it works with any release.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use flooddrop_net::host::read_system_unix_ms;
use rustix::time::{ClockId, clock_gettime};
use serde_json::Value;

use super::runner::ActiveRun;

/// The period of the empty wake-ups. It is long enough for the caches to turn cold, as an agent's do.
const WAKE_UP_INTERVAL: Duration = Duration::from_millis(100);
const WAKE_UPS_PER_SNAPSHOT: u32 = 10;

#[derive(Clone, Copy, Default)]
pub(super) struct ThreadUsage {
    pub(super) cpu_s: f64,
    /// The voluntary context switches.
    pub(super) wake_up_count: f64,
}

/// What the agents of site 0 have used since their start.
pub(super) struct Snapshot {
    /// The scenario's time.
    pub(super) time_s: f64,
    /// The mean over the agents, by thread name. The thread that generates packets is left out.
    pub(super) threads: BTreeMap<String, ThreadUsage>,
    /// Each agent's anonymous resident memory. It includes the packet generator's.
    pub(super) private_bytes: Vec<f64>,
    /// What each agent has caused to be written to disk, without its scenario records.
    pub(super) written_bytes: Vec<f64>,
    /// The mean CPU time of an empty wake-up since the previous snapshot.
    pub(super) empty_wake_up_s: f64,
}

/// Returns the first number after `key` in the file `name` of `directory`.
pub(crate) fn read_field(directory: &Path, name: &str, key: &str) -> Option<f64> {
    let text = fs::read_to_string(directory.join(name)).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(key))?;
    value.split_whitespace().next()?.parse().ok()
}

fn list_entries(directory: impl AsRef<Path>) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| entry.path())
}

/// Returns the procfs directories of the launcher's first `server_count` agents.
fn list_agents(launcher_pid: u32, server_count: usize) -> Vec<PathBuf> {
    let read_node_index = |process: &Path| {
        let command_line = fs::read_to_string(process.join("cmdline")).ok()?;
        let (_, rest) = command_line.split_once("\0--node=")?;
        rest.split('\0').next()?.parse::<usize>().ok()
    };
    list_entries("/proc")
        .filter(|process| read_field(process, "status", "PPid:") == Some(launcher_pid.into()))
        .filter(|process| read_node_index(process).is_some_and(|index| index < server_count))
        .collect()
}

fn read_thread(task: &Path) -> Option<(String, ThreadUsage)> {
    let usage = ThreadUsage {
        cpu_s: read_field(task, "schedstat", "")? / 1e9,
        wake_up_count: read_field(task, "status", "voluntary_ctxt_switches:")?,
    };
    let name = fs::read_to_string(task.join("comm")).ok()?;
    Some((name.trim().to_owned(), usage))
}

/// Sleeps for one interval between snapshots, and returns the mean CPU time of a wake-up.
fn measure_empty_wake_up_s() -> f64 {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
    let start_time = read_cpu_time().unwrap_or_default();
    for _ in 0..WAKE_UPS_PER_SNAPSHOT {
        std::thread::sleep(WAKE_UP_INTERVAL);
    }
    let elapsed = read_cpu_time()
        .unwrap_or_default()
        .saturating_sub(start_time);
    (elapsed / WAKE_UPS_PER_SNAPSHOT).as_secs_f64()
}

fn read_scenario_time_s(run: &ActiveRun) -> Option<f64> {
    let clock: Value =
        flooddrop_config::read_json_file(&run.directory.join("records/start.json")).ok()?;
    Some((read_system_unix_ms() as f64 - clock["start_unix_ms"].as_f64()?) / 1e3)
}

/// Takes about one snapshot a second until `run` ends.
pub(super) fn record_usage(run: &ActiveRun, server_count: usize) -> Vec<Snapshot> {
    let (mut snapshots, mut agents) = (Vec::new(), Vec::new());
    // A thread that has exited keeps its last reading.
    let mut readings = HashMap::new();
    while !(run.has_ended)() {
        let empty_wake_up_s = measure_empty_wake_up_s();
        let Some(time_s) = read_scenario_time_s(run) else {
            continue;
        };
        if agents.len() < server_count {
            agents = list_agents(run.pid, server_count);
        }
        let (mut private_bytes, mut written_bytes) = (Vec::new(), Vec::new());
        for agent in &agents {
            let generator = agent
                .join("task")
                .join(agent.file_name().unwrap_or_default());
            let tasks = list_entries(agent.join("task")).filter(|task| *task != generator);
            readings.extend(tasks.filter_map(|task| Some((task.clone(), read_thread(&task)?))));
            private_bytes.extend(read_field(agent, "status", "RssAnon:").map(|kib| kib * 1024.0));
            let [own, all] = [&generator, agent].map(|task| read_field(task, "io", "write_bytes:"));
            written_bytes.extend(all.zip(own).map(|(all, own)| all - own));
        }
        let mut threads = BTreeMap::<_, ThreadUsage>::new();
        for (name, usage) in readings.values() {
            let mean = threads.entry(name.clone()).or_default();
            mean.cpu_s += usage.cpu_s / server_count as f64;
            mean.wake_up_count += usage.wake_up_count / server_count as f64;
        }
        if private_bytes.len() == server_count {
            snapshots.push(Snapshot {
                time_s,
                threads,
                private_bytes,
                written_bytes,
                empty_wake_up_s,
            });
        }
    }
    snapshots
}
