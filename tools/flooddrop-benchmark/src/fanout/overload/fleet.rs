//! The processes of one trial: five replicas, each behind its link, and one process for each site.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flooddrop_config::{DIRECTORY_FILE, FleetDirectory, ProvisionedHost, provision};
use flooddrop_core::{PeerIdentity, rank_servers};
use flooddrop_log::RELAY_RANKING_SEED;
use flooddrop_net::{Conditions, Cut, iter_site_placements};
use rustix::process::Signal;
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::de::{DeserializeOwned, IgnoredAny};

use super::Options;
use super::links::{FIRST_ADDRESS, QueueCounts, ReplicaLink, create_agent_namespace};
use super::site::{ServerStatus, SiteCommand, SiteSettings};
use crate::fanout::rule_log::{
    CONDITIONS_FILE, REPLICA_COUNT, plan_host, plan_sites, spawn_replica,
};
use crate::process::{ChildProcess, read_clock};

const PORTS: [u16; 2] = [7400, 7401];
const CATCH_UP_TIMEOUT: Duration = Duration::from_mins(2);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

struct Replica {
    process: ChildProcess,
    link: ReplicaLink,
    log_file: PathBuf,
}

/// The fleet's counters at one moment.
pub(super) struct Sample {
    pub(super) time: Duration,
    pub(super) queues: Vec<QueueCounts>,
    pub(super) site_cpu_time_s: f64,
    pub(super) replica_cpu_times_s: Vec<f64>,
    /// The number of terms that have had a leader.
    pub(super) election_count: usize,
}

pub(super) struct Fleet {
    sites: Vec<ChildProcess>,
    /// The servers of each site, in the order in which they become relays.
    pub(super) servers: Vec<Vec<PeerIdentity>>,
    replicas: Vec<Replica>,
    conditions: Conditions,
    conditions_file: PathBuf,
}

fn rank_hosts(hosts: &[ProvisionedHost]) -> Vec<&ProvisionedHost> {
    let get_server = |host: &ProvisionedHost| host.endpoint.identity.server;
    rank_servers(RELAY_RANKING_SEED, hosts.iter().map(get_server))
        .into_iter()
        .filter_map(|server| hosts.iter().find(|host| get_server(host) == server))
        .collect()
}

impl Fleet {
    /// Starts the replicas. Each site then waits for [`SiteCommand::Start`]. The calling thread
    /// moves into the agents' network namespace, and the processes end with that thread.
    pub(super) fn start(options: &Options, directory: &Path) -> Result<Self> {
        let plan = plan_sites((0..options.sites + REPLICA_COUNT).map(|site| {
            let is_agent = site < options.sites;
            (0..if is_agent {
                options.servers_per_site
            } else {
                1
            })
                .map(|index| plan_host(directory, (FIRST_ADDRESS, PORTS), (site, index), is_agent))
                .collect()
        }));
        let provisioned = provision(&plan, directory)?;
        let replica_offset = provisioned.hosts.len() - usize::from(REPLICA_COUNT);
        let (agent_hosts, replica_hosts) = provisioned.hosts.split_at(replica_offset);
        // The replicas are beside the first five sites, which are in five regions.
        let placements = iter_site_placements().take(options.sites.into());
        let placements = placements.chain(iter_site_placements().take(REPLICA_COUNT.into()));
        let mut fleet = Self {
            sites: Vec::new(),
            servers: Vec::new(),
            replicas: Vec::new(),
            conditions: Conditions {
                wan_rtt_ms: options.wan_rtt_ms.into(),
                site_locations: (placements.filter(|_| options.map))
                    .map(|(_, location)| location)
                    .collect(),
                ..Conditions::default()
            },
            conditions_file: directory.join(CONDITIONS_FILE),
        };
        fleet.set_cuts(Vec::new())?;
        let agent_namespace = create_agent_namespace(options.sites)?;
        for (index, host) in replica_hosts.iter().enumerate() {
            let link = ReplicaLink::create(&agent_namespace, index, host.endpoint.address.ip())?;
            let log_file = directory.join(format!("replica{index}.log"));
            link.host.enter()?;
            fleet.replicas.push(Replica {
                process: spawn_replica(host, File::create(&log_file)?.into())?,
                link,
                log_file,
            });
        }
        agent_namespace.enter()?;
        let hub_sites =
            FleetDirectory::load(&directory.join(DIRECTORY_FILE))?.rank_hub_sites(options.hubs);
        for hosts in agent_hosts.chunks(options.servers_per_site.into()) {
            let hosts = rank_hosts(hosts);
            let mut process =
                ChildProcess::spawn(std::env::current_exe()?, &["site"], Stdio::inherit())?;
            process.send_json(&SiteSettings {
                config_files: hosts.iter().map(|host| host.config_file.clone()).collect(),
                members: hosts.iter().map(|host| host.endpoint).collect(),
                hub_sites: hub_sites.clone(),
                token: provisioned.token.clone(),
            })?;
            fleet.sites.push(process);
            (fleet.servers).push(hosts.iter().map(|host| host.endpoint.identity).collect());
        }
        for process in &mut fleet.sites {
            process.receive_json::<IgnoredAny>()?;
        }
        Ok(fleet)
    }

    /// Sends each of `sites` its command, and returns the answers of all their servers.
    pub(super) fn execute_commands<T: DeserializeOwned>(
        &mut self,
        sites: Range<usize>,
        build_command: impl Fn(usize) -> SiteCommand,
    ) -> Result<Vec<T>> {
        for site in sites.clone() {
            self.sites[site].send_json(&build_command(site))?;
        }
        let mut answers = Vec::new();
        for process in &mut self.sites[sites] {
            answers.extend(process.receive_json::<Vec<T>>()?);
        }
        Ok(answers)
    }

    pub(super) fn start_sites(&mut self, sites: Range<usize>) -> Result<()> {
        self.execute_commands::<()>(sites, |_| SiteCommand::Start)?;
        Ok(())
    }

    pub(super) fn query_statuses(&mut self, sites: Range<usize>) -> Result<Vec<ServerStatus>> {
        self.execute_commands(sites, |_| SiteCommand::GetStatus)
    }

    /// Waits until `sites` have no unanswered write, and have `min_revision` and every saved write.
    pub(super) fn wait_until_current(
        &mut self,
        sites: Range<usize>,
        mut min_revision: u64,
    ) -> Result<()> {
        let deadline = read_clock() + CATCH_UP_TIMEOUT;
        loop {
            let statuses = self.query_statuses(sites.clone())?;
            let saved_revisions = statuses.iter().map(|status| status.last_saved_revision);
            min_revision = saved_revisions.fold(min_revision, u64::max);
            let is_behind =
                |status: &&ServerStatus| !status.is_idle || status.revision < min_revision;
            let Some(status) = statuses.iter().find(is_behind) else {
                return Ok(());
            };
            ensure!(
                read_clock() < deadline,
                "{} is at revision {} after {CATCH_UP_TIMEOUT:?}, expected {min_revision}",
                status.identity,
                status.revision
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    pub(super) fn limit_egress(&self, options: &Options) -> Result<()> {
        let mut links = self.replicas.iter().map(|replica| &replica.link);
        links.try_for_each(|link| link.set_limit(options.get_egress_limit()))
    }

    pub(super) fn set_cuts(&mut self, cuts: Vec<Cut>) -> Result<()> {
        self.conditions.cuts = cuts;
        Ok(self.conditions.save(&self.conditions_file)?)
    }

    /// Returns the index of the leader of each term, from the replicas' logs.
    fn read_leaders(&self) -> Result<BTreeMap<u64, usize>> {
        let mut leaders = BTreeMap::new();
        for (index, replica) in self.replicas.iter().enumerate() {
            let log = std::fs::read_to_string(&replica.log_file)?;
            let terms = log.lines().filter_map(|line| {
                let (_, fields) = line.split_once("role changed term=")?;
                fields.strip_suffix(" is_leader=true")?.parse::<u64>().ok()
            });
            leaders.extend(terms.map(|term| (term, index)));
        }
        Ok(leaders)
    }

    pub(super) fn kill_leader(&self) -> Result<()> {
        let leader = self.read_leaders()?.pop_last();
        let (_, index) = leader.context("no replica has logged that it leads")?;
        self.replicas[index].process.send_signal(Signal::KILL)
    }

    /// Leaves the sites one in `divisor` of this process's cores.
    pub(super) fn limit_site_cores(&self, divisor: usize) -> Result<()> {
        let (allowed, mut cores) = (sched_getaffinity(None)?, CpuSet::new());
        let indexes = (0..CpuSet::MAX_CPU).filter(|index| allowed.is_set(*index));
        indexes.step_by(divisor).for_each(|index| cores.set(index));
        (self.sites.iter()).try_for_each(|site| site.set_affinity(&cores))
    }

    pub(super) fn take_sample(&self) -> Result<Sample> {
        Ok(Sample {
            time: read_clock(),
            queues: (self
                .replicas
                .iter()
                .map(|replica| replica.link.read_counts()))
            .collect::<Result<_>>()?,
            site_cpu_time_s: (self.sites.iter().map(ChildProcess::read_cpu_time_s))
                .sum::<Result<_>>()?,
            replica_cpu_times_s: (self.replicas.iter())
                .map(|replica| replica.process.read_cpu_time_s())
                .collect::<Result<_>>()?,
            election_count: self.read_leaders()?.len(),
        })
    }
}
