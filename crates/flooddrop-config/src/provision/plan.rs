//! The description of a fleet to provision.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use flooddrop_core::{Match, Mode, NameFormat, Policy, Role, SiteId};

use crate::{AgentSettings, Emulation, EnrollmentSettings, RotationStep};
#[cfg(doc)]
use crate::{FIRST_START_FILE, NodeConfig};

/// A fleet to provision.
#[derive(Clone, Debug, Default)]
pub struct FleetPlan {
    /// The policy of a new log.
    pub policy: Policy,
    /// Replaces the mode of `policy`, also in later calls that have `None` here.
    pub initial_mode: Option<Mode>,
    /// The allowlist of a new log.
    pub allowlist: Vec<Match>,
    /// The sites. A new fleet's sites and hosts are numbered in the order listed, from 0.
    pub sites: Vec<SitePlan>,
    /// The numbers that these sites must have, by name.
    pub site_ids: BTreeMap<String, SiteId>,
    /// The labels of these sites, by name.
    pub site_labels: BTreeMap<String, Vec<String>>,
    /// The numbers of renamed sites, for those that the output directory does not know.
    pub site_lock: super::SiteLock,
    /// Whether the replicas' data directories are on this machine. If so, those of a new fleet get
    /// the [`FIRST_START_FILE`].
    pub is_local: bool,
    /// The step of a key rotation to take.
    pub rotation_step: Option<RotationStep>,
    /// The settings of enrolled agents. The default has the first agent's `sample_rate` and `exchange`.
    pub enrollment: Option<EnrollmentSettings>,
}

/// One site to provision.
#[derive(Clone, Debug)]
pub struct SitePlan {
    /// The site's name.
    pub name: String,
    /// The site's agents and replicas.
    pub hosts: Vec<HostPlan>,
}

/// One node to provision.
#[derive(Clone, Debug)]
pub struct HostPlan {
    /// The node's name: letters, digits, `.`, `_` and `-`.
    pub name: String,
    /// The settings of an agent, or `None` for a replica.
    pub agent: Option<AgentSettings>,
    /// See [`NodeConfig::peer_address`].
    pub peer_address: SocketAddr,
    /// See [`NodeConfig::api_address`].
    pub api_address: SocketAddr,
    /// An absolute [`NodeConfig::data_directory`].
    pub data_directory: PathBuf,
    /// An absolute [`NodeConfig::runtime_directory`].
    pub runtime_directory: PathBuf,
    /// See [`NodeConfig::emulation`].
    pub emulation: Emulation,
}

impl HostPlan {
    /// Plans a node of this machine, whose data and runtime directories are under `fleet_directory`.
    pub fn new_local(
        fleet_directory: &Path,
        name: String,
        agent: Option<AgentSettings>,
        peer_address: SocketAddr,
        api_address: SocketAddr,
    ) -> Self {
        Self {
            agent,
            peer_address,
            api_address,
            data_directory: fleet_directory.join("data").join(&name),
            runtime_directory: fleet_directory.join("runtime").join(&name),
            emulation: Emulation::default(),
            name,
        }
    }

    /// Returns the node's role.
    pub fn get_role(&self) -> Role {
        if self.agent.is_some() {
            Role::Agent
        } else {
            Role::Replica
        }
    }
}

impl FleetPlan {
    pub(super) fn iter_hosts(&self) -> impl Iterator<Item = &HostPlan> {
        self.sites.iter().flat_map(|site| &site.hosts)
    }

    pub(super) fn get_enrollment_settings(&self) -> EnrollmentSettings {
        self.enrollment.clone().unwrap_or_else(|| {
            let mut settings = EnrollmentSettings::default();
            if let Some(first) = self.iter_hosts().find_map(|host| host.agent.as_ref()) {
                settings.agent.sample_rate = first.sample_rate;
                settings.agent.exchange = first.exchange;
            }
            settings
        })
    }

    /// Returns the first problem of the plan.
    pub(crate) fn validate(&self) -> Result<(), String> {
        self.policy
            .validate()
            .map_err(|error| format!("policy: {error}"))?;
        for (index, entry) in self.allowlist.iter().enumerate() {
            entry
                .validate()
                .map_err(|error| format!("allow[{index}]: {error}"))?;
        }
        check_names("site", self.sites.iter().map(|site| &site.name))?;
        check_names("host", self.iter_hosts().map(|host| &host.name))?;
        for (name, labels) in &self.site_labels {
            check_names("label", labels.iter())
                .map_err(|cause| format!("site {name:?}: {cause}"))?;
        }
        let mut addresses = BTreeSet::new();
        for HostPlan {
            name, peer_address, ..
        } in self.iter_hosts()
        {
            if peer_address.ip().is_unspecified() {
                return Err(format!(
                    "host {name:?}: peers cannot reach the address {peer_address}"
                ));
            } else if !addresses.insert(peer_address) {
                return Err(format!(
                    "host {name:?}: another host has the address {peer_address}"
                ));
            }
        }
        Ok(())
    }
}

fn check_names<'a>(kind: &str, names: impl Iterator<Item = &'a String>) -> Result<(), String> {
    let mut seen = BTreeSet::new();
    for name in names {
        if !NameFormat::HOST.matches(name) {
            return Err(format!(
                "{kind} name {name:?} must be 1 to 253 letters, digits, '.', '_' and '-', and start with a letter or digit"
            ));
        } else if !seen.insert(name.to_ascii_lowercase()) {
            return Err(format!("{kind} name {name:?} is listed twice"));
        }
    }
    Ok(())
}
