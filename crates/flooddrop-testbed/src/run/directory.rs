//! The files of a run: its plan, the fleet's configuration, the start time and the records.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use flooddrop_config::{AgentSettings, read_json_file, write_file_atomically};
use flooddrop_core::number::round_to_u64;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::coordinator::CoordinatorPlan;
use super::{Placement, RunClock};
use crate::launcher::{FleetManifest, FleetSpec};
use crate::testbed_agent::choose_packet_interval_ms;
use flooddrop_scenario::record::{HostRecord, Timed, read_records};
use flooddrop_scenario::report::Report;
use flooddrop_scenario::score::score_run;
use flooddrop_scenario::{Scenario, ScenarioSource};

const PLAN_FILE: &str = "run.json";
const START_FILE: &str = "records/start.json";
/// A thousand agents share one disk.
const HISTORY_LIMIT_MB: NonZeroU32 = NonZeroU32::new(4).unwrap();
const FORMAT_VERSION: u32 = 1;

/// The filter that classifies a run's packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub(crate) enum DataPlaneKind {
    /// The in-memory filter, on generated headers
    #[default]
    Memory,
    /// The kernel, on real frames in private network namespaces. Needs root
    Xdp,
}

/// What every process of a run reads first.
#[derive(Serialize, Deserialize)]
pub(crate) struct RunPlan {
    format_version: u32,
    pub(crate) source: ScenarioSource,
    /// Whether agents also write their events as JSON, beside their record files.
    pub(crate) exports_events: bool,
    /// A packet reaches the filter up to this long after it is due, and never before.
    pub(crate) packet_interval_ms: u16,
    #[serde(default)]
    pub(crate) data_plane: DataPlaneKind,
    /// `None` for a run on this machine alone.
    #[serde(default)]
    pub(crate) coordinator: Option<CoordinatorPlan>,
    /// What each node runs until its first restart, in place of the launcher's executable.
    #[serde(default)]
    pub(crate) initial_executable: Option<PathBuf>,
}

impl RunPlan {
    pub(crate) fn new(source: ScenarioSource) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            source,
            exports_events: false,
            packet_interval_ms: 0,
            data_plane: DataPlaneKind::Memory,
            coordinator: None,
            initial_executable: None,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct RunDirectory {
    pub(crate) path: PathBuf,
}

impl RunDirectory {
    pub(crate) fn new(path: &Path) -> anyhow::Result<Self> {
        Ok(Self {
            path: std::path::absolute(path)?,
        })
    }

    /// Writes the plan and every node's configuration. The directory must be empty or absent.
    pub(crate) fn prepare_run(
        &self,
        plan: RunPlan,
        scenario: &Scenario,
        placement: &Placement,
        ports: &[u16],
    ) -> anyhow::Result<()> {
        let is_used = fs::read_dir(&self.path).is_ok_and(|mut entries| entries.next().is_some());
        ensure!(
            !is_used,
            "{} is not empty; a run needs a new directory",
            self.path.display()
        );
        self.save_plan(plan, placement.count_agents_per_host(scenario.topology))?;
        let mut random = SmallRng::seed_from_u64(scenario.seed);
        let skew_ms = i64::try_from(round_to_u64(scenario.clock_skew_ms))?;
        let spec = FleetSpec {
            topology: scenario.topology,
            policy: scenario.policy.clone(),
            allowlist: scenario.allowlist.clone(),
            agent_settings: AgentSettings {
                sample_rate: NonZeroU32::try_from(scenario.sample_rate)?,
                exchange: scenario.exchange,
                history_limit_mb: HISTORY_LIMIT_MB,
                ..AgentSettings::default()
            },
            conditions: scenario.build_conditions(),
            clock_offsets_ms: scenario
                .topology
                .nodes()
                .map(|_| random.random_range(-skew_ms..=skew_ms))
                .collect(),
            peer_ips: placement.list_peer_ips(scenario.topology),
        };
        spec.provision_fleet(&self.path, ports)?.save(&self.path)
    }

    /// Writes `plan` with the packet interval that suits `agent_count` agents on this machine.
    pub(crate) fn save_plan(&self, mut plan: RunPlan, agent_count: usize) -> anyhow::Result<()> {
        plan.packet_interval_ms = choose_packet_interval_ms(agent_count);
        self.write_json_file(PLAN_FILE, &plan)
    }

    /// Returns a directory with the same records, and a plan that the previous release can read.
    pub(super) fn prepare_initial_directory(&self, scenario: &Scenario) -> anyhow::Result<Self> {
        let mut plan = self.load_plan()?;
        plan.source = scenario.build_basic_source(&plan.source)?;
        let directory = Self::new(&self.path.join("initial"))?;
        directory.write_json_file(PLAN_FILE, &plan)?;
        let link = directory.path.join("records");
        // Hosts on loopback share the directory.
        match std::os::unix::fs::symlink("../records", &link) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                Err(error).with_context(|| format!("cannot create {}", link.display()))
            }
            _ => Ok(directory),
        }
    }

    pub(crate) fn load_plan(&self) -> anyhow::Result<RunPlan> {
        let path = self.path.join(PLAN_FILE);
        let plan: RunPlan = read_json_file(&path)?;
        let version = plan.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "{}: format_version is {version}, but this release reads {FORMAT_VERSION}",
            path.display()
        );
        Ok(plan)
    }

    pub(crate) fn load_scenario(&self) -> anyhow::Result<Scenario> {
        let plan = self.load_plan()?;
        Ok(Scenario {
            is_sent_as_frames: plan.data_plane == DataPlaneKind::Xdp,
            ..Scenario::parse(&plan.source)?
        })
    }

    /// Saves time 0 on the clock of `host`: for the scorer, and for the agents.
    pub(crate) fn save_clock(&self, host: IpAddr, clock: RunClock) -> anyhow::Result<()> {
        self.write_json_file(&get_host_start_file(host), &clock)?;
        self.write_json_file(START_FILE, &clock)
    }

    /// Returns `None` if `host` has not reached time 0.
    pub(crate) fn load_host_clock(&self, host: IpAddr) -> Option<RunClock> {
        read_json_file(&self.path.join(get_host_start_file(host))).ok()
    }

    /// Fails until a launcher has set the start time.
    pub(crate) fn load_clock(&self) -> anyhow::Result<RunClock> {
        Ok(read_json_file(&self.path.join(START_FILE))?)
    }

    fn write_json_file(&self, name: &str, value: &impl Serialize) -> anyhow::Result<()> {
        Ok(write_file_atomically(
            &self.path.join(name),
            &serde_json::to_vec(value)?,
            0o644,
        )?)
    }

    fn get_record_file(&self, writer_name: &str, process_index: usize) -> PathBuf {
        self.path
            .join(format!("records/{writer_name}.{process_index}.records"))
    }

    /// Returns the file of each process that has run under `writer_name`, oldest first.
    fn iter_record_files(&self, writer_name: &str) -> impl Iterator<Item = PathBuf> {
        (0..usize::MAX)
            .map(move |index| self.get_record_file(writer_name, index))
            .take_while(|path| path.exists())
    }

    /// Returns the path for the records of a new process, whose parent directory exists.
    pub(crate) fn allocate_record_file(&self, writer_name: &str) -> anyhow::Result<PathBuf> {
        fs::create_dir_all(self.path.join("records"))?;
        Ok(self.get_record_file(writer_name, self.iter_record_files(writer_name).count()))
    }

    /// Returns the files of `host` and of its `agents` that the scorer reads.
    pub(crate) fn list_host_files(
        &self,
        scenario: &Scenario,
        host: IpAddr,
        agents: &[usize],
    ) -> Vec<PathBuf> {
        let names = (agents.iter())
            .flat_map(|&node| [scenario.topology.get_name(node), get_proposer_name(node)])
            .chain([host.to_string()]);
        names
            .flat_map(|name| self.iter_record_files(&name).collect::<Vec<_>>())
            .chain([self.path.join(get_host_start_file(host))])
            .collect()
    }

    /// Stores a file of [`Self::list_host_files`] that another host has sent.
    pub(crate) fn save_collected_file(&self, name: &str, content: &[u8]) -> anyhow::Result<()> {
        ensure!(
            Path::new(name)
                .file_name()
                .is_some_and(|file_name| file_name == name),
            "{name:?} is not the name of a file"
        );
        let path = self.path.join("records").join(name);
        Ok(write_file_atomically(&path, content, 0o644)?)
    }

    fn read_all_records<T: DeserializeOwned>(
        &self,
        writer_name: &str,
        clock: RunClock,
    ) -> anyhow::Result<Vec<Timed<T>>> {
        let mut records = read_records(
            &self.get_record_file(writer_name, 0),
            clock.get_start_unix_s(),
        )?;
        for path in self.iter_record_files(writer_name).skip(1) {
            records.extend(read_records(&path, clock.get_start_unix_s())?);
        }
        Ok(records)
    }

    pub(crate) fn score_records(&self, scenario: &Scenario) -> anyhow::Result<Report> {
        let clock = self.load_clock()?;
        let nodes = FleetManifest::load(&self.path)?.nodes;
        let mut host_clocks = BTreeMap::new();
        for host_ip in nodes.iter().map(|node| node.peer_address.ip()) {
            (host_clocks.entry(host_ip))
                .or_insert_with(|| self.load_host_clock(host_ip).unwrap_or(clock));
        }
        let get_node_clock = |node: usize| host_clocks[&nodes[node].peer_address.ip()];
        let mut host_records = Vec::new();
        for (host_ip, &host_clock) in &host_clocks {
            let records = self.read_all_records(&host_ip.to_string(), host_clock)?;
            let is_complete = records.iter().any(|(_, record)| *record == HostRecord::End);
            ensure!(
                is_complete,
                "the records of host {host_ip} in {} stop before the end of the run",
                self.path.display()
            );
            host_records.extend(records);
        }
        for node in scenario.topology.agents() {
            for path in self.iter_record_files(&get_proposer_name(node)) {
                host_records.extend(read_records(
                    &path,
                    get_node_clock(node).get_start_unix_s(),
                )?);
            }
        }
        let read_agent_records =
            |node| self.read_all_records(&scenario.topology.get_name(node), get_node_clock(node));
        Ok(Report {
            start_unix_ms: clock.start_unix_ms,
            packet_interval_ms: self.load_plan()?.packet_interval_ms,
            ..score_run(scenario, &host_records, &read_agent_records)?
        })
    }

    /// Joins the JSON events of each agent's processes into `output_directory/NAME.jsonl`.
    pub(crate) fn export_events(
        &self,
        scenario: &Scenario,
        output_directory: &Path,
    ) -> anyhow::Result<()> {
        for name in scenario
            .topology
            .agents()
            .map(|node| scenario.topology.get_name(node))
        {
            let output_path = output_directory.join(format!("{name}.jsonl"));
            let join_files = || {
                let mut output = File::create(&output_path)?;
                self.iter_record_files(&name).try_for_each(|path| {
                    let content = fs::read(path.with_extension("jsonl"))?;
                    // A killed process can leave an incomplete last line.
                    let length = content
                        .iter()
                        .rposition(|&byte| byte == b'\n')
                        .map_or(0, |index| index + 1);
                    output.write_all(&content[..length])
                })
            };
            join_files().with_context(|| format!("cannot write {}", output_path.display()))?;
        }
        Ok(())
    }
}

fn get_host_start_file(host: IpAddr) -> String {
    format!("records/{host}.start.json")
}

/// Names the writer of the records of one agent's proposals.
pub(crate) fn get_proposer_name(node: usize) -> String {
    format!("proposer{node}")
}

#[cfg(test)]
mod tests {
    use flooddrop_scenario::ScenarioOverrides;

    use super::*;

    #[test]
    fn stored_run_is_scored_by_the_headers_that_its_data_plane_received() {
        let source = ScenarioSource {
            path: "demo.toml".into(),
            text: include_str!("../command/demo.toml").to_owned(),
            overrides: ScenarioOverrides::default(),
        };
        let scenario = Scenario::parse(&source).unwrap();
        let (placement, ports) = (Placement::default(), (7000..8000).collect::<Vec<_>>());
        for (kind, expected) in [(DataPlaneKind::Memory, false), (DataPlaneKind::Xdp, true)] {
            let path = tempfile::tempdir().unwrap();
            let directory = RunDirectory::new(path.path()).unwrap();
            let mut plan = RunPlan::new(source.clone());
            plan.data_plane = kind;
            directory
                .prepare_run(plan, &scenario, &placement, &ports)
                .unwrap();
            assert_eq!(
                directory.load_scenario().unwrap().is_sent_as_frames,
                expected
            );
        }
    }
}
