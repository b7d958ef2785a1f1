//! The operator's list of real hosts, from which `init` provisions a fleet.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use flooddrop_core::{Match, Mode, Policy, Role};
use serde::Deserialize;

use crate::control_allowlist::build_control_allowlist;
use crate::service::write_service_files;
use crate::{
    AgentSettings, ConfigError, Emulation, FleetPlan, HostPlan, ProvisionedFleet, SitePlan,
    provision, read_toml_file, write_file_atomically,
};

const AGENT_API_PORT: u16 = 7401;
const AGENT_PEER_PORT: u16 = 7400;
const REPLICA_PEER_PORT: u16 = 7410;
const REPLICA_API_PORT: u16 = 7411;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Inventory {
    /// Whether nodes serve their API on their own address, with TLS, instead of on loopback.
    #[serde(default)]
    remote_api: bool,
    policy: Policy,
    #[serde(default)]
    allow: Vec<Match>,
    #[serde(default)]
    agent: AgentSettings,
    site: Vec<Site>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Site {
    name: String,
    #[serde(default)]
    servers: Vec<Host>,
    #[serde(default)]
    replicas: Vec<Host>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Host {
    name: String,
    address: IpAddr,
    peer_port: Option<NonZeroU16>,
    api_port: Option<NonZeroU16>,
    sflow_address: Option<SocketAddr>,
    data_directory: Option<PathBuf>,
    runtime_directory: Option<PathBuf>,
}

/// What `init` changes besides the inventory.
#[derive(Clone, Copy, Debug, Default)]
pub struct InitOptions {
    /// Replaces the mode in the inventory's policy.
    pub mode: Option<Mode>,
    /// See [`FleetPlan::advance_rotation`].
    pub advance_rotation: bool,
}

/// Provisions the fleet that `inventory_file` lists, with a systemd unit for each node.
pub fn provision_inventory(
    inventory_file: &Path,
    output_directory: &Path,
    options: InitOptions,
) -> Result<ProvisionedFleet, ConfigError> {
    let inventory: Inventory = read_toml_file(inventory_file)?;
    let plan = inventory
        .build_plan(options)
        .map_err(|cause| ConfigError::new(inventory_file, cause))?;
    let fleet = provision(&plan, output_directory)?;
    for (host, provisioned) in plan
        .sites
        .iter()
        .flat_map(|site| &site.hosts)
        .zip(&fleet.hosts)
    {
        write_service_files(host, &provisioned.config_file)?;
    }
    // A running log does not read the configuration, so an operator imports this for new sites.
    let lines = build_control_allowlist(&plan.sites)
        .into_iter()
        .map(|entry| entry.to_string() + "\n");
    let allowlist_file = output_directory.join("control-allowlist.txt");
    write_file_atomically(&allowlist_file, lines.collect::<String>().as_bytes(), 0o644)?;
    Ok(fleet)
}

impl Inventory {
    fn build_plan(mut self, options: InitOptions) -> Result<FleetPlan, String> {
        if self.policy.protected_prefixes.is_empty() {
            return Err(
                "policy.protected_prefixes is empty, so no flood would be dropped".to_owned(),
            );
        }
        let replica_count: usize = self.site.iter().map(|site| site.replicas.len()).sum();
        if ![1, 3, 5, 7].contains(&replica_count) {
            return Err(format!(
                "the sites list {replica_count} `replicas`, expected 1, 3, 5 or 7 (5 in production)"
            ));
        }
        let sites: Vec<_> = self
            .site
            .iter()
            .map(|site| self.build_site(site))
            .collect::<Result<_, _>>()?;
        self.allow.extend(build_control_allowlist(&sites));
        let plan = FleetPlan {
            policy: self.policy,
            initial_mode: options.mode,
            allowlist: self.allow,
            sites,
            is_local: false,
            advance_rotation: options.advance_rotation,
        };
        plan.validate()?;
        Ok(plan)
    }

    fn build_site(&self, site: &Site) -> Result<SitePlan, String> {
        let agents = site
            .servers
            .iter()
            .map(|host| self.build_host(host, Role::Agent));
        let replicas = site
            .replicas
            .iter()
            .map(|host| self.build_host(host, Role::Replica));
        Ok(SitePlan {
            name: site.name.clone(),
            hosts: agents.chain(replicas).collect::<Result<_, _>>()?,
        })
    }

    fn build_host(&self, host: &Host, role: Role) -> Result<HostPlan, String> {
        let (peer_port, api_port) = match role {
            Role::Agent => (AGENT_PEER_PORT, AGENT_API_PORT),
            Role::Replica => (REPLICA_PEER_PORT, REPLICA_API_PORT),
        };
        let get_directory = |key: &str, configured: Option<&PathBuf>, parent: &str| match configured
        {
            Some(path) if path.is_relative() => Err(format!(
                "host {:?}: {key} {} is not an absolute path",
                host.name,
                path.display()
            )),
            Some(path) if path.to_string_lossy().contains(char::is_control) => Err(format!(
                "host {:?}: {key} contains a control character",
                host.name
            )),
            Some(path) => Ok(path.clone()),
            None => Ok(format!("{parent}/flooddrop-{}", role.name()).into()),
        };
        let mut agent = (role == Role::Agent).then(|| self.agent.clone());
        if let Some(address) = host.sflow_address {
            agent
                .as_mut()
                .ok_or_else(|| format!("host {:?}: a replica has no sflow_address", host.name))?
                .sflow_address = address;
        }
        let api_ip = if self.remote_api || host.address.is_loopback() {
            host.address
        } else {
            Ipv4Addr::LOCALHOST.into()
        };
        Ok(HostPlan {
            name: host.name.clone(),
            agent,
            peer_address: (
                host.address,
                host.peer_port.map_or(peer_port, NonZeroU16::get),
            )
                .into(),
            api_address: (api_ip, host.api_port.map_or(api_port, NonZeroU16::get)).into(),
            data_directory: get_directory(
                "data_directory",
                host.data_directory.as_ref(),
                "/var/lib",
            )?,
            runtime_directory: get_directory(
                "runtime_directory",
                host.runtime_directory.as_ref(),
                "/run",
            )?,
            emulation: Emulation::default(),
        })
    }
}
