//! Writes the configuration and keys of every node of a fleet.

mod authority;
mod changes;
mod enrolled;
mod inventory;
mod keys;
mod monitoring;
mod numbering;
mod plan;
mod service;
mod site_lock;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use flooddrop_core::{Endpoint, Role, get_rendezvous_score};
use serde::Serialize;

use self::authority::Authority;
pub use self::authority::RotationStep;
pub use self::enrolled::{EnrolledHost, write_enrolled_agent};
pub use self::inventory::{AGENT_API_PORT, AGENT_PEER_PORT, InitOptions, provision_inventory};
pub use self::numbering::choose_site_id;
pub use self::plan::{FleetPlan, HostPlan, SitePlan};
pub use self::site_lock::SiteLock;
use crate::{
    AgentConfig, ConfigError, Credentials, DIRECTORY_FILE, DirectorySite, Emulation,
    FleetDirectory, ISSUER_FILE, Issuer, NodeConfig, ReplicaConfig, write_file_atomically,
    write_file_durably,
};

/// The file in a replica's data directory that permits it to create a new log.
pub const FIRST_START_FILE: &str = "first-start";

const CREDENTIALS_FILE: &str = "credentials.toml";
const AUTHORITY_FILE: &str = "authority.json";

/// Two servers that restart while every seed is down cannot find each other. With a third of a site
/// down that is impossible up to 95 servers, and has a probability below 1e-15 above.
const SEED_COUNT: usize = 32;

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
    /// The last step of a key rotation.
    pub rotation_step: RotationStep,
    /// The number of the keys that the nodes use.
    pub key_generation: u32,
    /// The changes since the last call that need the operator's attention.
    pub warnings: Vec<String>,
    /// The next value of [`FleetPlan::site_lock`].
    pub site_lock: SiteLock,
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

/// Writes `hosts/NAME/` under `output_directory` for each node, and beside it the tokens, the
/// authority's certificates and the secret `authority.json`. Keeps earlier keys and numbers.
pub fn provision(
    plan: &FleetPlan,
    output_directory: &Path,
) -> Result<ProvisionedFleet, ConfigError> {
    plan.validate()
        .map_err(|cause| ConfigError::new(output_directory, cause))?;
    let authority_file = output_directory.join(AUTHORITY_FILE);
    let build_error = |cause: String| ConfigError::new(&authority_file, cause);
    let build_key_error = |error: rcgen::Error| ConfigError::new(&authority_file, error);
    let (mut authority, is_new) = open_authority(&authority_file)?;
    if let Some(step) = plan.rotation_step {
        authority.rotate_keys(step).map_err(build_error)?;
    }
    authority.initial_mode = plan.initial_mode.or(authority.initial_mode);
    let previous = FleetDirectory::load_if_present(&output_directory.join(DIRECTORY_FILE))?;
    let directory = build_directory(plan, &mut authority, &previous).map_err(build_error)?;
    let enrollment_pem = authority
        .issue_enrollment_authorities()
        .map_err(build_key_error)?;
    let nodes = build_nodes(plan, &directory, &mut authority).map_err(build_key_error)?;
    let addresses = plan
        .iter_hosts()
        .flat_map(|host| [host.peer_address.ip(), host.api_address.ip()]);
    let browser_pem = authority
        .issue_browser_authorities(addresses)
        .map_err(build_key_error)?;

    // No host file may hold a key that the authority has not saved.
    authority.save(&authority_file)?;
    write_fleet_files(
        &authority,
        &directory,
        [enrollment_pem, browser_pem],
        output_directory,
    )?;
    let mut hosts = Vec::new();
    for node in nodes {
        if is_new && plan.is_local && node.plan.agent.is_none() {
            write_file_atomically(&node.plan.data_directory.join(FIRST_START_FILE), b"", 0o644)?;
        }
        hosts.push(write_host_files(plan, &authority, node, output_directory)?);
    }
    Ok(ProvisionedFleet {
        rotation_step: authority.get_rotation_step(),
        key_generation: authority.active.number,
        token: authority.active.token,
        read_token: authority.active.read_token,
        hosts,
        is_new,
        site_lock: plan
            .site_lock
            .with_renames(authority.fleet_id, &previous, &directory),
        warnings: changes::describe_changes(&previous, &directory),
    })
}

/// Loads or generates the authority, and returns whether it is new.
fn open_authority(path: &Path) -> Result<(Authority, bool), ConfigError> {
    if fs::exists(path).map_err(|error| ConfigError::new(path, error))? {
        return Ok((Authority::load(path)?, false));
    } else if path.with_file_name("hosts").exists() {
        let cause = "missing, and new keys would replace those in hosts/; restore it or use a new directory";
        return Err(ConfigError::new(path, cause));
    }
    let authority = Authority::generate().map_err(|error| ConfigError::new(path, error))?;
    Ok((authority, true))
}

fn build_directory(
    plan: &FleetPlan,
    authority: &mut Authority,
    previous: &FleetDirectory,
) -> Result<FleetDirectory, String> {
    let locked_ids = plan.site_lock.get_site_ids(authority.fleet_id);
    let mut directory = authority
        .numbering
        .build_directory(plan, previous, &locked_ids)?;
    (directory.is_local, directory.version) = (plan.is_local, previous.version);
    // 0.1.0 wrote no version, so two directories of version 0 may differ.
    if directory != *previous || previous.version == 0 {
        // The clock keeps the version increasing after a backup of the directory is restored.
        directory.version = Emulation::default()
            .read_unix_ms()
            .max(previous.version + 1);
    }
    Ok(directory)
}

/// What is known of one node before its files are written.
struct PreparedNode<'a> {
    site: &'a DirectorySite,
    plan: &'a HostPlan,
    config: NodeConfig,
    credentials: Credentials,
    issuer: Option<Issuer>,
}

fn build_nodes<'a>(
    plan: &'a FleetPlan,
    directory: &'a FleetDirectory,
    authority: &mut Authority,
) -> Result<Vec<PreparedNode<'a>>, rcgen::Error> {
    let mut replicas: Vec<_> = directory.iter_endpoints(Role::Replica).collect();
    replicas.sort_by_key(|replica| replica.identity.server);
    let hosts = plan.iter_hosts().zip(directory.iter_hosts());
    let nodes = hosts.map(|(host, (site, entry))| {
        let config = NodeConfig {
            name: host.name.clone(),
            fleet_id: authority.fleet_id,
            identity: site.get_endpoint(entry).identity,
            peer_address: host.peer_address,
            api_address: host.api_address,
            data_directory: host.data_directory.clone(),
            runtime_directory: host.runtime_directory.clone(),
            credentials_file: CREDENTIALS_FILE.into(),
            replicas: replicas.clone(),
            emulation: host.emulation.clone(),
        };
        Ok(PreparedNode {
            site,
            plan: host,
            credentials: authority.issue_credentials(&config)?,
            issuer: (host.agent.is_none())
                .then(|| authority.build_issuer(&config, plan.get_enrollment_settings()))
                .transpose()?,
            config,
        })
    });
    nodes.collect()
}

fn write_host_files(
    plan: &FleetPlan,
    authority: &Authority,
    node: PreparedNode,
    output_directory: &Path,
) -> Result<ProvisionedHost, ConfigError> {
    let host_directory = output_directory.join("hosts").join(&node.plan.name);
    let host = ProvisionedHost {
        name: node.plan.name.clone(),
        endpoint: node.config.get_endpoint(),
        config_file: host_directory.join(format!("{}.toml", node.plan.get_role().name())),
    };
    write_toml_file(
        &host_directory.join(CREDENTIALS_FILE),
        &node.credentials,
        0o600,
    )?;
    if let Some(issuer) = &node.issuer {
        write_toml_file(&host_directory.join(ISSUER_FILE), issuer, 0o600)?;
    }
    link_file(
        &output_directory.join(DIRECTORY_FILE),
        &host_directory.join(DIRECTORY_FILE),
    )?;
    if let Some(agent) = node.plan.agent.clone() {
        let config = AgentConfig {
            site_name: node.site.name.clone(),
            seeds: select_seeds(node.site.iter_endpoints(Role::Agent)),
            directory_file: DIRECTORY_FILE.into(),
            node: node.config,
            agent,
        };
        write_toml_file(&host.config_file, &config, 0o600)?;
    } else {
        let mut config = ReplicaConfig {
            node: node.config,
            initial_policy: plan.policy.clone(),
            initial_allowlist: plan.allowlist.clone(),
        };
        config.initial_policy.mode = authority.initial_mode.unwrap_or(plan.policy.mode);
        write_toml_file(&host.config_file, &config, 0o644)?;
    }
    Ok(host)
}

/// Returns [`AgentConfig::seeds`] for a site with `agents`. It selects by hash, since hosts that are
/// listed together often share a rack.
pub fn select_seeds(agents: impl Iterator<Item = Endpoint>) -> Vec<SocketAddr> {
    let mut agents: Vec<_> = agents.collect();
    agents.sort_by_cached_key(|agent| get_rendezvous_score(u64::MAX, agent.identity.server));
    agents
        .iter()
        .take(SEED_COUNT)
        .map(|agent| agent.address)
        .collect()
}

/// Writes the files that belong to no host.
fn write_fleet_files(
    authority: &Authority,
    directory: &FleetDirectory,
    [enrollment_pem, browser_pem]: [String; 2],
    output_directory: &Path,
) -> Result<(), ConfigError> {
    let (keys, path) = (
        &authority.active,
        output_directory.join("enrollment-ca.pem"),
    );
    // Only an authority of release 0.3.0 needs it. After a rotation, its users get the new one.
    if enrollment_pem != authority.get_authority_pem() || path.exists() {
        write_file_atomically(&path, enrollment_pem.as_bytes(), 0o644)?;
    }
    for (name, content, mode) in [
        ("token", format!("{}\n", keys.token), 0o600),
        ("read-token", format!("{}\n", keys.read_token), 0o600),
        ("ca.pem", authority.get_authority_pem(), 0o644),
        ("browser-ca.pem", browser_pem, 0o644),
    ] {
        write_file_atomically(&output_directory.join(name), content.as_bytes(), mode)?;
    }
    let path = output_directory.join(DIRECTORY_FILE);
    let json = serde_json::to_vec(directory).map_err(|error| ConfigError::new(&path, error))?;
    // The next run reads this file, and writes all the others again.
    write_file_durably(&path, &json, 0o644)
}

fn write_toml_file(path: &Path, value: &impl Serialize, mode: u32) -> Result<(), ConfigError> {
    let text = toml::to_string(value).map_err(|error| ConfigError::new(path, error))?;
    write_file_atomically(path, text.as_bytes(), mode)
}

/// Links instead of copying: 18,000 copies of the directory would take 27 GB.
fn link_file(original: &Path, link: &Path) -> Result<(), ConfigError> {
    // A node that starts meanwhile must find a file, so the link is replaced by a rename.
    let temporary = link.with_extension("new");
    // If a leftover link cannot be removed, `hard_link` reports it.
    let _ = fs::remove_file(&temporary);
    let result = fs::hard_link(original, &temporary).and_then(|()| fs::rename(&temporary, link));
    // `rename` keeps both names if they already refer to one file.
    let _ = fs::remove_file(&temporary);
    result.map_err(|error| ConfigError::new(link, error))
}
