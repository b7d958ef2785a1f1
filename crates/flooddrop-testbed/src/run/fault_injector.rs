//! Applies a scenario's faults to the nodes of this host.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;
use flooddrop_net::{Cut, Selector};
use rustix::process::Signal;
use walkdir::WalkDir;

use crate::launcher::ProcessFleet;
use flooddrop_scenario::record::HostRecord;
use flooddrop_scenario::select_role_holders;
use flooddrop_scenario::topology::get_site_id;
use flooddrop_scenario::{FaultAction, FaultSchedule, FaultStep, FaultTarget, Scenario};

/// The delay before a fault on the leader is tried again during an election.
const LEADER_RETRY_INTERVAL_S: f64 = 0.05;

pub(super) struct ProcessFaultInjector<'a> {
    scenario: &'a Scenario,
    local_nodes: Vec<usize>,
    pub(super) schedule: FaultSchedule<'a>,
}

impl<'a> ProcessFaultInjector<'a> {
    pub(super) fn new(scenario: &'a Scenario, local_nodes: Vec<usize>, start_s: f64) -> Self {
        Self {
            scenario,
            local_nodes,
            schedule: FaultSchedule::new(&scenario.faults, start_s),
        }
    }

    pub(super) async fn apply_step(
        &mut self,
        fleet: &mut ProcessFleet,
        fault_index: usize,
        step: FaultStep,
        time_s: f64,
    ) -> anyhow::Result<Option<HostRecord>> {
        let fault = &self.scenario.faults[fault_index];
        let start_s = match step {
            FaultStep::Backup => {
                self.back_up_disks(fleet, fault_index)
                    .context("cannot copy a data directory")?;
                fault.interval.start
            }
            FaultStep::Start => match self.resolve_target(fleet, &fault.target).await {
                Some(nodes) => return self.start_fault(fleet, fault_index, &nodes).map(Some),
                // If some replicas are on other hosts, the leader is taken to be there.
                None if self.list_local_replicas().len() < self.scenario.topology.replica_count => {
                    f64::INFINITY
                }
                None => time_s + LEADER_RETRY_INTERVAL_S,
            },
            FaultStep::End => {
                self.end_fault(fleet, fault_index)?;
                return Ok(Some(HostRecord::FaultEnd { fault_index }));
            }
        };
        self.schedule.schedule_start(fault_index, start_s);
        Ok(None)
    }

    fn list_local_replicas(&self) -> Vec<usize> {
        self.scenario
            .topology
            .replicas()
            .filter(|node| self.local_nodes.contains(node))
            .collect()
    }

    async fn resolve_target(
        &self,
        fleet: &ProcessFleet,
        target: &FaultTarget,
    ) -> Option<Vec<usize>> {
        match *target {
            FaultTarget::Nodes(ref nodes) => Some(nodes.clone()),
            FaultTarget::Leader => self.find_leader(fleet).await,
            FaultTarget::RoleHolders { site, count } => {
                self.find_role_holders(fleet, site, count).await
            }
        }
    }

    /// Returns `None` if no agent of `site` answers, or if some are on other hosts.
    async fn find_role_holders(
        &self,
        fleet: &ProcessFleet,
        site: usize,
        count: usize,
    ) -> Option<Vec<usize>> {
        let mut agents: Vec<_> = self.scenario.topology.get_site_agents(site).collect();
        if !agents.iter().all(|node| self.local_nodes.contains(node)) {
            return None;
        }
        agents.retain(|&node| {
            !self
                .schedule
                .has_fault(node, |action| action != FaultAction::Partition)
        });
        let status = fleet.fetch_statuses(agents.get(..1)?).await[0];
        let get_server = |node: &usize| fleet.manifest.nodes[*node].server_id;
        let servers: Vec<_> = agents.iter().map(get_server).collect();
        let holders = select_role_holders(&servers, status.site_status?.round, count);
        agents.retain(|node| holders.contains(&get_server(node)));
        Some(agents)
    }

    async fn find_leader(&self, fleet: &ProcessFleet) -> Option<Vec<usize>> {
        let mut replicas = self.list_local_replicas();
        replicas.retain(|&node| !self.schedule.is_paused(node));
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
        fleet: &mut ProcessFleet,
        fault_index: usize,
        nodes: &[usize],
    ) -> anyhow::Result<HostRecord> {
        let record = self.schedule.start_fault(fault_index, nodes);
        match self.scenario.faults[fault_index].action {
            FaultAction::Kill | FaultAction::WipeDisk | FaultAction::RestoreOldDisk => {
                fleet.kill_nodes(nodes);
            }
            FaultAction::Pause => fleet.signal_nodes(nodes, Signal::STOP),
            FaultAction::Partition => self.save_conditions(fleet)?,
            FaultAction::External => {}
        }
        Ok(record)
    }

    fn end_fault(&mut self, fleet: &mut ProcessFleet, fault_index: usize) -> anyhow::Result<()> {
        let mut nodes = self.schedule.end_fault(fault_index);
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
            if action.kills_process() && !self.schedule.has_fault(node, FaultAction::kills_process)
            {
                fleet.start_node(node)?;
            }
        }
        self.apply_pauses(fleet, &nodes);
        Ok(())
    }

    /// Stops each of `nodes` that an active fault pauses, and resumes the others.
    fn apply_pauses(&self, fleet: &ProcessFleet, nodes: &[usize]) {
        for &node in nodes {
            fleet.signal_nodes(
                &[node],
                if self.schedule.is_paused(node) {
                    Signal::STOP
                } else {
                    Signal::CONT
                },
            );
        }
    }

    fn save_conditions(&self, fleet: &ProcessFleet) -> anyhow::Result<()> {
        let mut conditions = self.scenario.build_conditions();
        for nodes in self.schedule.iter_partitions() {
            // Nodes search the selectors for every message, so one stands for a whole site.
            let topology = self.scenario.topology;
            let nodes: HashSet<_> = nodes.iter().copied().collect();
            let split_sites: HashSet<_> = (topology.nodes())
                .filter(|node| !nodes.contains(node))
                .map(|node| topology.get_site(node))
                .collect();
            let mut inside = Vec::new();
            for node in topology.nodes().filter(|node| nodes.contains(node)) {
                let site = topology.get_site(node);
                inside.push(if split_sites.contains(&site) {
                    Selector::Server(fleet.manifest.nodes[node].server_id)
                } else {
                    Selector::Site(get_site_id(site))
                });
            }
            inside.dedup();
            conditions.cuts.push(Cut {
                inside,
                ..Cut::default()
            });
        }
        Ok(conditions.save(&fleet.manifest.conditions_file)?)
    }

    /// Pauses each node while it is copied, so that the copy is consistent like a disk snapshot.
    fn back_up_disks(&self, fleet: &ProcessFleet, fault_index: usize) -> io::Result<()> {
        let nodes = self.scenario.faults[fault_index]
            .target
            .list_possible_nodes(self.scenario.topology);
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
