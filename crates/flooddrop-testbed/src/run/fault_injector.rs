//! Applies a scenario's faults to the nodes of this host.
//!
//! Faults may overlap: a node runs only while no active fault stops it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;
use flooddrop_net::{Cut, Selector};
use rustix::process::Signal;
use walkdir::WalkDir;

use super::duty_holders::select_duty_holders;
use crate::launcher::Fleet;
use crate::record::HostRecord;
use crate::scenario::{FaultAction, FaultTarget, Scenario};

/// The delay before a fault on the leader is tried again during an election.
const LEADER_RETRY_INTERVAL_S: f64 = 0.05;

#[derive(Clone, Copy, Debug)]
enum Step {
    Backup,
    Start,
    End,
}

pub(super) struct FaultInjector<'a> {
    scenario: &'a Scenario,
    local_nodes: Vec<usize>,
    /// The next step of each fault, with its time.
    next_steps: Vec<(f64, Step)>,
    /// The targets of each active fault, by fault index.
    active_faults: BTreeMap<usize, Vec<usize>>,
}

impl<'a> FaultInjector<'a> {
    pub(super) fn new(scenario: &'a Scenario, local_nodes: Vec<usize>) -> Self {
        let first_steps = scenario.faults.iter().map(|fault| match fault.backup_at_s {
            Some(time_s) => (time_s, Step::Backup),
            None => (fault.interval.start, Step::Start),
        });
        Self {
            scenario,
            local_nodes,
            next_steps: first_steps.collect(),
            active_faults: BTreeMap::new(),
        }
    }

    /// Skips the faults that ended before `time_s`, for a launcher that rejoins a run.
    pub(super) fn skip_past_faults(&mut self, time_s: f64) {
        for (fault, step) in self.scenario.faults.iter().zip(&mut self.next_steps) {
            if fault.interval.end < time_s {
                step.0 = f64::INFINITY;
            }
        }
    }

    /// Returns the time of the next step, and the index of its fault.
    pub(super) fn find_next_step(&self) -> Option<(f64, usize)> {
        let steps = self.next_steps.iter().map(|step| step.0).zip(0..);
        steps.min_by(|left, right| left.0.total_cmp(&right.0))
    }

    /// Performs the next step of the fault at `fault_index`.
    pub(super) async fn apply_step(
        &mut self,
        fleet: &mut Fleet,
        fault_index: usize,
        time_s: f64,
    ) -> anyhow::Result<Option<HostRecord>> {
        let fault = &self.scenario.faults[fault_index];
        let finished = (f64::INFINITY, Step::End);
        let (next_step, record) = match self.next_steps[fault_index].1 {
            Step::Backup => {
                self.back_up_disks(fleet, fault_index)
                    .context("cannot copy a data directory")?;
                ((fault.interval.start, Step::Start), None)
            }
            Step::Start => match self.resolve_target(fleet, &fault.target).await {
                Some(nodes) => {
                    self.start_fault(fleet, fault_index, &nodes)?;
                    (
                        (fault.interval.end, Step::End),
                        Some(HostRecord::FaultStart { fault_index, nodes }),
                    )
                }
                // If some replicas are on other hosts, the leader is taken to be there.
                None if time_s < fault.interval.end
                    && self.list_local_replicas().len() == self.scenario.topology.replica_count =>
                {
                    ((time_s + LEADER_RETRY_INTERVAL_S, Step::Start), None)
                }
                None => (finished, None),
            },
            Step::End => {
                self.end_fault(fleet, fault_index)?;
                (finished, Some(HostRecord::FaultEnd { fault_index }))
            }
        };
        self.next_steps[fault_index] = next_step;
        Ok(record)
    }

    fn list_local_replicas(&self) -> Vec<usize> {
        self.scenario
            .topology
            .replicas()
            .filter(|node| self.local_nodes.contains(node))
            .collect()
    }

    fn has_fault(&self, node: usize, is_selected: fn(FaultAction) -> bool) -> bool {
        self.active_faults.iter().any(|(&index, nodes)| {
            is_selected(self.scenario.faults[index].action) && nodes.contains(&node)
        })
    }

    fn is_paused(&self, node: usize) -> bool {
        self.has_fault(node, |action| action == FaultAction::Pause)
    }

    async fn resolve_target(&self, fleet: &Fleet, target: &FaultTarget) -> Option<Vec<usize>> {
        match *target {
            FaultTarget::Nodes(ref nodes) => Some(nodes.clone()),
            FaultTarget::Leader => self.find_leader(fleet).await,
            FaultTarget::DutyHolders { site, count } => {
                self.find_duty_holders(fleet, site, count).await
            }
        }
    }

    /// Returns `None` if no agent of `site` answers, or if some are on other hosts.
    async fn find_duty_holders(
        &self,
        fleet: &Fleet,
        site: usize,
        count: usize,
    ) -> Option<Vec<usize>> {
        let mut agents: Vec<_> = self.scenario.topology.get_site_agents(site).collect();
        if !agents.iter().all(|node| self.local_nodes.contains(node)) {
            return None;
        }
        agents.retain(|&node| !self.has_fault(node, |action| action != FaultAction::Partition));
        let status = fleet.fetch_statuses(agents.get(..1)?).await[0];
        let get_server = |node: &usize| fleet.manifest.nodes[*node].server_id;
        let servers: Vec<_> = agents.iter().map(get_server).collect();
        let holders = select_duty_holders(&servers, status.site_status?.round, count);
        agents.retain(|node| holders.contains(&get_server(node)));
        Some(agents)
    }

    async fn find_leader(&self, fleet: &Fleet) -> Option<Vec<usize>> {
        let mut replicas = self.list_local_replicas();
        replicas.retain(|&node| !self.is_paused(node));
        let statuses = fleet.fetch_statuses(&replicas).await;
        let leaders = replicas
            .into_iter()
            .zip(statuses)
            .filter(|(_, status)| status.is_leader == Some(true));
        leaders
            .max_by_key(|(_, status)| status.revision)
            .map(|(node, _)| vec![node])
    }

    fn start_fault(
        &mut self,
        fleet: &mut Fleet,
        fault_index: usize,
        nodes: &[usize],
    ) -> anyhow::Result<()> {
        self.active_faults.insert(fault_index, nodes.to_vec());
        match self.scenario.faults[fault_index].action {
            FaultAction::Kill | FaultAction::WipeDisk | FaultAction::RestoreOldDisk => {
                fleet.kill_nodes(nodes);
            }
            FaultAction::Pause => fleet.signal_nodes(nodes, Signal::STOP),
            FaultAction::Partition => self.save_conditions(fleet)?,
            FaultAction::External => {}
        }
        Ok(())
    }

    fn end_fault(&mut self, fleet: &mut Fleet, fault_index: usize) -> anyhow::Result<()> {
        let mut nodes = self.active_faults.remove(&fault_index).unwrap_or_default();
        nodes.retain(|node| self.local_nodes.contains(node));
        let action = self.scenario.faults[fault_index].action;
        if action == FaultAction::Partition {
            return self.save_conditions(fleet);
        }
        for &node in &nodes {
            if action.replaces_disk() {
                let data_directory = &fleet.manifest.nodes[node].data_directory;
                replace_disk(data_directory, fault_index)
                    .with_context(|| format!("cannot replace {}", data_directory.display()))?;
            }
            if action.kills_process() && !self.has_fault(node, FaultAction::kills_process) {
                fleet.start_node(node)?;
            }
        }
        self.apply_pauses(fleet, &nodes);
        Ok(())
    }

    /// Stops each of `nodes` that an active fault pauses, and resumes the others.
    fn apply_pauses(&self, fleet: &Fleet, nodes: &[usize]) {
        for &node in nodes {
            fleet.signal_nodes(
                &[node],
                if self.is_paused(node) {
                    Signal::STOP
                } else {
                    Signal::CONT
                },
            );
        }
    }

    fn save_conditions(&self, fleet: &Fleet) -> anyhow::Result<()> {
        let mut conditions = self.scenario.build_conditions();
        for (&index, nodes) in &self.active_faults {
            if self.scenario.faults[index].action == FaultAction::Partition {
                let inside = nodes
                    .iter()
                    .map(|&node| Selector::Server(fleet.manifest.nodes[node].server_id))
                    .collect();
                conditions.cuts.push(Cut {
                    inside,
                    ..Cut::default()
                });
            }
        }
        Ok(conditions.save(&fleet.manifest.conditions_file)?)
    }

    /// Pauses each node while it is copied, so that the copy is consistent like a disk snapshot.
    fn back_up_disks(&self, fleet: &Fleet, fault_index: usize) -> io::Result<()> {
        let nodes = match &self.scenario.faults[fault_index].target {
            FaultTarget::Nodes(nodes) => nodes.clone(),
            FaultTarget::Leader => self.list_local_replicas(),
            FaultTarget::DutyHolders { site, .. } => {
                self.scenario.topology.get_site_agents(*site).collect()
            }
        };
        for node in nodes
            .into_iter()
            .filter(|node| self.local_nodes.contains(node))
        {
            let data_directory = &fleet.manifest.nodes[node].data_directory;
            fleet.pause_and_wait(node);
            copy_directory(
                data_directory,
                &get_backup_directory(data_directory, fault_index),
            )?;
            self.apply_pauses(fleet, &[node]);
        }
        Ok(())
    }
}

fn get_backup_directory(data_directory: &Path, fault_index: usize) -> PathBuf {
    data_directory.with_extension(format!("backup{fault_index}"))
}

/// Replaces `data_directory` by the fault's backup, or by an empty directory if it has none.
fn replace_disk(data_directory: &Path, fault_index: usize) -> io::Result<()> {
    let backup_directory = get_backup_directory(data_directory, fault_index);
    fs::create_dir_all(&backup_directory)?;
    fs::remove_dir_all(data_directory)?;
    fs::rename(backup_directory, data_directory)
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let target = destination.join(
            entry
                .path()
                .strip_prefix(source)
                .map_err(io::Error::other)?,
        );
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
