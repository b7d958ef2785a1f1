//! The operator's list of real hosts, from which `init` provisions a fleet.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use flooddrop_core::number::deserialize_optional_count;
use flooddrop_core::{Match, Mode, Policy, Role, SiteId};
use serde::Deserialize;

use super::enrolled::get_default_directory;
use super::monitoring::write_monitoring_files;
use super::service::write_service_files;
use super::{FleetPlan, HostPlan, ProvisionedFleet, RotationStep, SiteLock, SitePlan, provision};
use crate::{
    AgentSettings, BgpPeer, ConfigError, ControlAllowlist, DIRECTORY_FILE, Emulation,
    EnrollmentSettings, FleetDirectory, check_interfaces, read_toml_file, write_file_atomically,
};

/// The default port of an agent's API.
pub const AGENT_API_PORT: u16 = 7401;
/// The default port at which an agent listens for other nodes.
pub const AGENT_PEER_PORT: u16 = 7400;
const REPLICA_PEER_PORT: u16 = 7410;
const REPLICA_API_PORT: u16 = 7411;
/// An agent gets no larger `directory.json`, which it needs only until it has the log's directory.
const MAX_AGENT_DIRECTORY_BYTES: u64 = 64 << 10;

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
    /// The number that the site must have.
    id: Option<SiteId>,
    #[serde(default)]
    labels: Vec<String>,
    /// This and the next four replace those of the `[agent]` table.
    interfaces: Option<Vec<String>>,
    #[serde(default, deserialize_with = "deserialize_optional_count")]
    uplink_bps: Option<u64>,
    bgp_peers: Option<Vec<BgpPeer>>,
    bgp_max_routes: Option<u16>,
    bgp_dry_run: Option<bool>,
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
    ipfix_address: Option<SocketAddr>,
    bgp_source_address: Option<IpAddr>,
    /// Replaces the `interfaces` of the site.
    interfaces: Option<Vec<String>>,
    data_directory: Option<PathBuf>,
    runtime_directory: Option<PathBuf>,
}

/// What `init` changes besides the inventory.
#[derive(Clone, Copy, Debug, Default)]
pub struct InitOptions {
    /// Replaces the mode in the inventory's policy.
    pub mode: Option<Mode>,
    /// The step of a key rotation to take.
    pub rotation_step: Option<RotationStep>,
}

/// Provisions the fleet that `inventory_file` lists, with a systemd unit for each node.
pub fn provision_inventory(
    inventory_file: &Path,
    output_directory: &Path,
    options: InitOptions,
) -> Result<ProvisionedFleet, ConfigError> {
    let inventory: Inventory = read_toml_file(inventory_file)?;
    let mut plan = inventory
        .build_plan(options)
        .map_err(|cause| ConfigError::new(inventory_file, cause))?;
    let lock_file = SiteLock::get_path(inventory_file);
    plan.site_lock = SiteLock::load_if_present(&lock_file)?;
    let mut fleet = provision(&plan, output_directory)?;
    if fleet.site_lock != plan.site_lock {
        // The inventory may be a pipe, or in a read-only directory.
        fleet.warnings.push(match fleet.site_lock.save(&lock_file) {
            Ok(()) => format!("{} records the numbers of renamed sites; keep it with the inventory", lock_file.display()),
            Err(error) => format!("cannot record the numbers of renamed sites, so give each its `id` in the inventory: {error}"),
        });
    }
    let directory_file = output_directory.join(DIRECTORY_FILE);
    let is_directory_large =
        fs::metadata(directory_file).is_ok_and(|file| file.len() > MAX_AGENT_DIRECTORY_BYTES);
    for (host, provisioned) in plan.iter_hosts().zip(&fleet.hosts) {
        write_service_files(host, &provisioned.config_file, false)?;
        if is_directory_large && host.agent.is_some() {
            let path = provisioned.config_file.with_file_name(DIRECTORY_FILE);
            fs::remove_file(&path).map_err(|error| ConfigError::new(&path, error))?;
        }
    }
    write_monitoring_files(&plan, output_directory)?;
    fleet
        .warnings
        .extend(write_control_allowlist(output_directory)?);
    Ok(fleet)
}

/// Writes the entries that replicas derive from the directory, for the operator to review. Returns a
/// warning if they cover addresses that are not the fleet's.
fn write_control_allowlist(output_directory: &Path) -> Result<Option<String>, ConfigError> {
    let directory = FleetDirectory::load(&output_directory.join(DIRECTORY_FILE))?;
    let ControlAllowlist {
        entries,
        max_address_gap,
    } = ControlAllowlist::new(&directory);
    let text: String = entries
        .iter()
        .map(|entry| entry.to_string() + "\n")
        .collect();
    let path = output_directory.join("control-allowlist.txt");
    write_file_atomically(&path, text.as_bytes(), 0o644)?;
    Ok((max_address_gap > 0).then(|| {
        format!(
            "the hosts' addresses are too scattered to list exactly, so the control allowlist also \
             covers the peer ports of up to {max_address_gap} addresses between two hosts of a site"
        )
    }))
}

impl Inventory {
    fn build_plan(self, options: InitOptions) -> Result<FleetPlan, String> {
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
        let plan = FleetPlan {
            enrollment: Some(self.build_enrollment_settings()),
            policy: self.policy,
            initial_mode: options.mode,
            allowlist: self.allow,
            sites,
            site_lock: SiteLock::default(),
            site_ids: self
                .site
                .iter()
                .filter_map(|site| Some((site.name.clone(), site.id?)))
                .collect(),
            site_labels: (self.site.iter())
                .map(|site| (site.name.clone(), site.labels.clone()))
                .collect(),
            is_local: false,
            rotation_step: options.rotation_step,
        };
        plan.validate()?;
        self.agent.check_thresholds(&plan.policy)?;
        Ok(plan)
    }

    fn build_site_settings(&self, site: &Site) -> AgentSettings {
        let defaults = self.agent.clone();
        AgentSettings {
            uplink_bps: site.uplink_bps.or(defaults.uplink_bps),
            bgp_peers: site.bgp_peers.clone().unwrap_or(defaults.bgp_peers),
            bgp_max_routes: site.bgp_max_routes.or(defaults.bgp_max_routes),
            bgp_dry_run: site.bgp_dry_run.unwrap_or(defaults.bgp_dry_run),
            interfaces: site.interfaces.clone().unwrap_or(defaults.interfaces),
            ..defaults
        }
    }

    fn build_enrollment_settings(&self) -> EnrollmentSettings {
        let format_settings = |settings: &AgentSettings| toml::to_string(settings).ok();
        let sites = self.site.iter();
        let sites = sites.map(|site| (site.name.clone(), self.build_site_settings(site)));
        let defaults = format_settings(&self.agent);
        EnrollmentSettings {
            remote_api: self.remote_api,
            agent: self.agent.clone(),
            sites: (sites.filter(|(_, settings)| format_settings(settings) != defaults)).collect(),
        }
    }

    fn build_site(&self, site: &Site) -> Result<SitePlan, String> {
        (self.build_site_settings(site).check_upstream())
            .map_err(|cause| format!("site {:?}: {cause}", site.name))?;
        if site.servers.is_empty() {
            check_interfaces(&self.build_site_settings(site).interfaces)
                .map_err(|cause| format!("site {:?}: {cause}", site.name))?;
        }
        let agents = site.servers.iter().map(|host| (host, Role::Agent));
        let replicas = site.replicas.iter().map(|host| (host, Role::Replica));
        let hosts = agents.chain(replicas).map(|(host, role)| {
            self.build_agent_settings(site, host, role)
                .and_then(|agent| self.build_host(host, agent))
                .map_err(|cause| format!("host {:?}: {cause}", host.name))
        });
        Ok(SitePlan {
            name: site.name.clone(),
            hosts: hosts.collect::<Result<_, _>>()?,
        })
    }

    fn build_agent_settings(
        &self,
        site: &Site,
        host: &Host,
        role: Role,
    ) -> Result<Option<AgentSettings>, String> {
        if role == Role::Replica {
            if host.bgp_source_address.is_some() {
                return Err("a replica has no bgp_source_address".to_owned());
            }
            if host.ipfix_address.is_some() {
                return Err("a replica has no ipfix_address".to_owned());
            }
            return match (host.sflow_address, &host.interfaces) {
                (None, None) => Ok(None),
                _ => Err("a replica has no sflow_address or interfaces".to_owned()),
            };
        }
        let mut agent = self.build_site_settings(site);
        agent.bgp_source_address = host.bgp_source_address.or(agent.bgp_source_address);
        agent.sflow_address = host.sflow_address.unwrap_or(agent.sflow_address);
        agent.ipfix_address = host.ipfix_address.or(agent.ipfix_address);
        if let Some(interfaces) = &host.interfaces {
            agent.interfaces.clone_from(interfaces);
        }
        check_interfaces(&agent.interfaces)?;
        Ok(Some(agent))
    }

    fn build_host(&self, host: &Host, agent: Option<AgentSettings>) -> Result<HostPlan, String> {
        let (role, peer_port, api_port) = match agent {
            Some(_) => (Role::Agent, AGENT_PEER_PORT, AGENT_API_PORT),
            None => (Role::Replica, REPLICA_PEER_PORT, REPLICA_API_PORT),
        };
        let peer_port = host.peer_port.map_or(peer_port, NonZeroU16::get);
        let api_port = host.api_port.map_or(api_port, NonZeroU16::get);
        let api_ip = if self.remote_api || host.address.is_loopback() {
            host.address
        } else {
            Ipv4Addr::LOCALHOST.into()
        };
        let get_directory = |key, configured: &Option<PathBuf>, parent| match configured {
            Some(path) if path.is_relative() => {
                Err(format!("{key} {} is not an absolute path", path.display()))
            }
            Some(path) if path.to_string_lossy().contains(char::is_control) => {
                Err(format!("{key} contains a control character"))
            }
            Some(path) => Ok(path.clone()),
            None => Ok(get_default_directory(parent, role)),
        };
        Ok(HostPlan {
            name: host.name.clone(),
            agent,
            peer_address: (host.address, peer_port).into(),
            api_address: (api_ip, api_port).into(),
            data_directory: get_directory("data_directory", &host.data_directory, "/var/lib")?,
            runtime_directory: get_directory("runtime_directory", &host.runtime_directory, "/run")?,
            emulation: Emulation::default(),
        })
    }
}
