//! Writes the configuration and keys of every node of a fleet.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use flooddrop_core::{Endpoint, Match, Mode, Policy, Role, get_rendezvous_score};
use serde::Serialize;

use crate::authority::Authority;
use crate::file::FORMAT_VERSION;
use crate::{
    AgentConfig, AgentSettings, ConfigError, DirectoryHost, DirectorySite, Emulation,
    FleetDirectory, NodeConfig, ReplicaConfig, RotationStage, write_file_atomically,
};

/// The file in a replica's data directory that permits it to found a new log.
pub const FIRST_START_FILE: &str = "first-start";

const CREDENTIALS_FILE: &str = "credentials.toml";
/// The [`FleetDirectory`], beside each node's configuration.
pub const DIRECTORY_FILE: &str = "directory.json";

/// Two servers that restart while every seed is down cannot find each other. With a third of a site
/// down that is impossible up to 95 servers, and has a probability below 1e-15 above.
const SEED_COUNT: usize = 32;

/// A fleet to provision.
#[derive(Clone, Debug, Default)]
pub struct FleetPlan {
    /// The policy of a new log.
    pub policy: Policy,
    /// Replaces the mode of `policy`, also in later calls that have `None` here.
    pub initial_mode: Option<Mode>,
    /// The allowlist of a new log.
    pub allowlist: Vec<Match>,
    /// The sites. New sites and hosts are numbered in the order listed, from 0.
    pub sites: Vec<SitePlan>,
    /// Whether the replicas' data directories are on this machine. If so, those of a new fleet get
    /// the [`FIRST_START_FILE`].
    pub is_local: bool,
    /// Whether to move to the next [`RotationStage`].
    pub advance_rotation: bool,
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
    /// Returns the node's role.
    pub fn get_role(&self) -> Role {
        if self.agent.is_some() {
            Role::Agent
        } else {
            Role::Replica
        }
    }
}

/// What [`provision`] wrote.
pub struct ProvisionedFleet {
    /// The operator's API token, also in the file `token`.
    pub token: String,
    /// The read-only API token, also in the file `read-token`.
    pub read_token: String,
    /// The nodes, in the order of the plan.
    pub hosts: Vec<ProvisionedHost>,
    /// Whether this call generated the fleet's keys.
    pub is_new: bool,
    /// The stage of the key rotation.
    pub rotation_stage: RotationStage,
}

/// One provisioned node.
#[derive(Clone, Debug)]
pub struct ProvisionedHost {
    /// The node's name.
    pub name: String,
    /// The node's identity and peer address.
    pub endpoint: Endpoint,
    /// The node's `agent.toml` or `replica.toml`.
    pub config_file: PathBuf,
}

/// Writes `hosts/NAME/` under `output_directory` for each node, and beside it the tokens, `ca.pem`
/// and the secret `authority.json`. Keys and numbers from an earlier call are kept.
pub fn provision(
    plan: &FleetPlan,
    output_directory: &Path,
) -> Result<ProvisionedFleet, ConfigError> {
    plan.validate()
        .map_err(|cause| ConfigError::new(output_directory, cause))?;
    let authority_file = output_directory.join("authority.json");
    let build_key_error = |error: rcgen::Error| ConfigError::new(&authority_file, error);
    let is_new =
        !fs::exists(&authority_file).map_err(|error| ConfigError::new(&authority_file, error))?;
    if is_new && output_directory.join("hosts").exists() {
        let cause = "missing, and new keys would replace those in hosts/; restore it or use a new directory";
        return Err(ConfigError::new(&authority_file, cause));
    }
    let mut authority = if is_new {
        Authority::generate().map_err(build_key_error)?
    } else {
        Authority::load(&authority_file)?
    };
    if plan.advance_rotation {
        authority.advance_rotation().map_err(build_key_error)?;
    }
    authority.initial_mode = plan.initial_mode.or(authority.initial_mode);
    let mut policy = plan.policy.clone();
    policy.mode = authority.initial_mode.unwrap_or(policy.mode);
    let directory = build_directory(plan, &mut authority)
        .ok_or_else(|| ConfigError::new(&authority_file, "all site or server numbers are taken"))?;
    let nodes = build_nodes(plan, &directory, authority.fleet_id);
    let credentials: Vec<_> = nodes
        .iter()
        .map(|(.., node)| authority.issue_credentials(node))
        .collect::<Result<_, _>>()
        .map_err(build_key_error)?;

    // No host file may hold a key that the authority has not saved.
    authority.save(&authority_file)?;
    let directory_file = write_fleet_files(&authority, &directory, output_directory)?;
    let mut hosts = Vec::new();
    for ((site, host, node), credentials) in nodes.into_iter().zip(credentials) {
        let host_directory = output_directory.join("hosts").join(&host.name);
        let config_file = host_directory.join(format!("{}.toml", host.get_role().name()));
        let endpoint = node.get_endpoint();
        write_toml_file(&host_directory.join(CREDENTIALS_FILE), &credentials, 0o600)?;
        link_file(&directory_file, &host_directory.join(DIRECTORY_FILE))?;
        if let Some(agent) = host.agent.clone() {
            let config = AgentConfig {
                site_name: site.name.clone(),
                seeds: select_seeds(site),
                directory_file: DIRECTORY_FILE.into(),
                node,
                agent,
            };
            write_toml_file(&config_file, &config, 0o600)?;
        } else {
            write_toml_file(
                &config_file,
                &ReplicaConfig::new(node, policy.clone(), plan.allowlist.clone()),
                0o644,
            )?;
            if is_new && plan.is_local {
                write_file_atomically(&host.data_directory.join(FIRST_START_FILE), b"", 0o644)?;
            }
        }
        hosts.push(ProvisionedHost {
            name: host.name.clone(),
            endpoint,
            config_file,
        });
    }
    let rotation_stage = authority.get_rotation_stage();
    Ok(ProvisionedFleet {
        token: authority.active.token,
        read_token: authority.active.read_token,
        hosts,
        is_new,
        rotation_stage,
    })
}

impl FleetPlan {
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
        let iter_hosts = || self.sites.iter().flat_map(|site| &site.hosts);
        check_names("site", self.sites.iter().map(|site| &site.name))?;
        check_names("host", iter_hosts().map(|host| &host.name))?;
        let mut addresses = BTreeSet::new();
        for HostPlan {
            name, peer_address, ..
        } in iter_hosts()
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

/// Names become file names, so they are restricted to the characters of host names.
fn check_names<'a>(kind: &str, names: impl Iterator<Item = &'a String>) -> Result<(), String> {
    let mut seen = BTreeSet::new();
    for name in names {
        let is_valid = name.len() <= 253
            && name.starts_with(|character: char| character.is_ascii_alphanumeric())
            && name
                .chars()
                .all(|character| character.is_ascii_alphanumeric() || "._-".contains(character));
        if !is_valid {
            return Err(format!(
                "{kind} name {name:?} must be 1 to 253 letters, digits, '.', '_' and '-', and start with a letter or digit"
            ));
        } else if !seen.insert(name.to_ascii_lowercase()) {
            return Err(format!("{kind} name {name:?} is listed twice"));
        }
    }
    Ok(())
}

fn build_directory(plan: &FleetPlan, authority: &mut Authority) -> Option<FleetDirectory> {
    let mut sites = Vec::new();
    for site in &plan.sites {
        let build_host = |host: &HostPlan| {
            let server = authority.assign_server_id(&host.name)?;
            Some(DirectoryHost {
                name: host.name.clone(),
                role: host.get_role(),
                server,
                address: host.peer_address,
            })
        };
        let hosts = site.hosts.iter().map(build_host).collect::<Option<_>>()?;
        sites.push(DirectorySite {
            id: authority.assign_site_id(&site.name)?,
            name: site.name.clone(),
            hosts,
        });
    }
    Some(FleetDirectory {
        format_version: FORMAT_VERSION,
        sites,
    })
}

fn build_nodes<'a>(
    plan: &'a FleetPlan,
    directory: &'a FleetDirectory,
    fleet_id: u64,
) -> Vec<(&'a DirectorySite, &'a HostPlan, NodeConfig)> {
    let mut replicas: Vec<_> = directory
        .sites
        .iter()
        .flat_map(|site| site.iter_endpoints(Role::Replica))
        .collect();
    replicas.sort_by_key(|replica| replica.identity.server);
    let mut nodes = Vec::new();
    for (site_plan, site) in plan.sites.iter().zip(&directory.sites) {
        for (host, entry) in site_plan.hosts.iter().zip(&site.hosts) {
            let node = NodeConfig {
                name: host.name.clone(),
                fleet_id,
                identity: site.get_endpoint(entry).identity,
                peer_address: host.peer_address,
                api_address: host.api_address,
                data_directory: host.data_directory.clone(),
                runtime_directory: host.runtime_directory.clone(),
                credentials_file: CREDENTIALS_FILE.into(),
                replicas: replicas.clone(),
                emulation: host.emulation.clone(),
            };
            nodes.push((site, host, node));
        }
    }
    nodes
}

/// Selects by hash, since hosts that are listed together often share a rack.
fn select_seeds(site: &DirectorySite) -> Vec<SocketAddr> {
    let mut agents: Vec<_> = site.iter_endpoints(Role::Agent).collect();
    agents.sort_by_cached_key(|agent| get_rendezvous_score(u64::MAX, agent.identity.server));
    agents
        .iter()
        .take(SEED_COUNT)
        .map(|agent| agent.address)
        .collect()
}

/// Writes the files that belong to no host, and returns the path of the directory file.
fn write_fleet_files(
    authority: &Authority,
    directory: &FleetDirectory,
    output_directory: &Path,
) -> Result<PathBuf, ConfigError> {
    let directory_file = output_directory.join(DIRECTORY_FILE);
    let directory_json = serde_json::to_string(directory)
        .map_err(|error| ConfigError::new(&directory_file, error))?;
    for (name, content, mode) in [
        ("token", format!("{}\n", authority.active.token), 0o600),
        (
            "read-token",
            format!("{}\n", authority.active.read_token),
            0o600,
        ),
        ("ca.pem", authority.get_authority_pem(), 0o644),
        (DIRECTORY_FILE, directory_json, 0o644),
    ] {
        write_file_atomically(&output_directory.join(name), content.as_bytes(), mode)?;
    }
    Ok(directory_file)
}

fn write_toml_file(path: &Path, value: &impl Serialize, mode: u32) -> Result<(), ConfigError> {
    let text = toml::to_string(value).map_err(|error| ConfigError::new(path, error))?;
    write_file_atomically(path, text.as_bytes(), mode)
}

/// Links instead of copying: 18,000 copies of the directory would take 27 GB.
fn link_file(original: &Path, link: &Path) -> Result<(), ConfigError> {
    // If an existing link cannot be removed, `hard_link` reports it.
    let _ = fs::remove_file(link);
    fs::hard_link(original, link).map_err(|error| ConfigError::new(link, error))
}
