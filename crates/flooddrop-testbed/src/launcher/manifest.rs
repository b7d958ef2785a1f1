//! Writes a fleet's configuration, and describes the result in `fleet.json`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Context;
use flooddrop_config::{
    AgentSettings, Emulation, FleetPlan, HostPlan, SitePlan, provision, read_json_file,
    write_file_atomically,
};
use flooddrop_core::{Match, Policy, Role, ServerId};
use flooddrop_net::Conditions;
use serde::{Deserialize, Serialize};

use flooddrop_scenario::topology::Topology;

const CONDITIONS_FILE: &str = "conditions.json";
/// One port for peers, and one for the API (TCP) and, on two addresses, sFlow and IPFIX (UDP).
pub(crate) const PORTS_PER_NODE: usize = 2;
/// Each agent of a site connects to routers from an address of its own in 127.0.0.0/24. That leaves
/// out the addresses of up to 16 routers.
pub(crate) const MAX_SPEAKING_SITE_SIZE: usize = 237;

/// What a fleet is provisioned from.
pub(crate) struct FleetSpec {
    pub(crate) topology: Topology,
    pub(crate) policy: Policy,
    pub(crate) allowlist: Vec<Match>,
    pub(crate) agent_settings: AgentSettings,
    pub(crate) conditions: Conditions,
    /// By node. A node without an element has no offset.
    pub(crate) clock_offsets_ms: Vec<i64>,
    /// By node. A node without an element is on loopback.
    pub(crate) peer_ips: Vec<IpAddr>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeEntry {
    pub(crate) name: String,
    pub(crate) role: Role,
    pub(crate) site: usize,
    /// Identifies the node in the conditions file.
    pub(crate) server_id: ServerId,
    pub(crate) pid: Option<u32>,
    pub(crate) command: Vec<String>,
    pub(crate) config_file: PathBuf,
    pub(crate) data_directory: PathBuf,
    pub(crate) runtime_directory: PathBuf,
    pub(crate) log_file: PathBuf,
    pub(crate) peer_address: SocketAddr,
    pub(crate) api_url: String,
    pub(crate) sflow_address: Option<SocketAddr>,
    pub(crate) ipfix_address: Option<SocketAddr>,
}

/// The content of `fleet.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FleetManifest {
    pub(crate) token: String,
    pub(crate) read_token: String,
    pub(crate) conditions_file: PathBuf,
    /// By node index.
    pub(crate) nodes: Vec<NodeEntry>,
}

impl FleetManifest {
    pub(crate) fn get_path(directory: &Path) -> PathBuf {
        directory.join("fleet.json")
    }

    pub(crate) fn list_api_urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.api_url.clone()).collect()
    }

    /// The token is in the fragment, which a browser does not send.
    pub(crate) fn format_dashboard_url(&self, node: usize) -> String {
        format!("{}/#token={}", self.nodes[node].api_url, self.token)
    }

    pub(crate) fn load(directory: &Path) -> anyhow::Result<Self> {
        Ok(read_json_file(&Self::get_path(directory))?)
    }

    pub(crate) fn save(&self, directory: &Path) -> anyhow::Result<()> {
        Ok(write_file_atomically(
            &Self::get_path(directory),
            &serde_json::to_vec_pretty(self)?,
            0o600,
        )?)
    }
}

impl FleetSpec {
    /// Writes all configuration under the absolute path `directory`. `ports` has
    /// [`PORTS_PER_NODE`] elements per node.
    pub(crate) fn provision_fleet(
        &self,
        directory: &Path,
        ports: &[u16],
    ) -> anyhow::Result<FleetManifest> {
        let topology = self.topology;
        let plans: Vec<_> = topology
            .nodes()
            .map(|node| self.build_host_plan(directory, node, ports))
            .collect();
        let build_site = |site| SitePlan {
            name: format!("site{site}"),
            hosts: topology
                .nodes()
                .filter(|&node| topology.get_site(node) == site)
                .map(|node| plans[node].clone())
                .collect(),
        };
        let fleet_plan = FleetPlan {
            policy: self.policy.clone(),
            allowlist: self.allowlist.clone(),
            sites: (0..topology.site_count).map(build_site).collect(),
            is_local: true,
            ..FleetPlan::default()
        };
        let fleet = provision(&fleet_plan, directory)?;
        let conditions_file = directory.join(CONDITIONS_FILE);
        self.conditions.save(&conditions_file)?;

        let executable = std::env::current_exe()?.display().to_string();
        let mut nodes = Vec::new();
        for (node, plan) in plans.into_iter().enumerate() {
            let host = fleet.hosts.iter().find(|host| host.name == plan.name);
            let host = host.with_context(|| format!("{} was not provisioned", plan.name))?;
            let role = plan.get_role();
            let command = [
                &executable,
                role.name(),
                "--config",
                &host.config_file.display().to_string(),
            ]
            .map(str::to_owned);
            nodes.push(NodeEntry {
                role,
                site: topology.get_site(node),
                server_id: host.endpoint.identity.server,
                pid: None,
                command: command.into(),
                config_file: host.config_file.clone(),
                data_directory: plan.data_directory,
                runtime_directory: plan.runtime_directory,
                log_file: host.config_file.with_extension("log"),
                peer_address: plan.peer_address,
                api_url: format!("http://{}", plan.api_address),
                sflow_address: plan.agent.as_ref().map(|settings| settings.sflow_address),
                ipfix_address: plan.agent.and_then(|settings| settings.ipfix_address),
                name: plan.name,
            });
        }
        Ok(FleetManifest {
            token: fleet.token,
            read_token: fleet.read_token,
            conditions_file,
            nodes,
        })
    }

    /// Consecutive agents get distinct addresses, so a router tells them apart.
    fn select_bgp_source(&self, node: usize) -> Option<IpAddr> {
        let peers = &self.agent_settings.bgp_peers;
        let addresses = (2..u8::MAX).map(|host| IpAddr::from([127, 0, 0, host]));
        let is_free = |address: &IpAddr| peers.iter().all(|peer| peer.address.ip() != *address);
        let source = addresses.filter(is_free).nth(node % MAX_SPEAKING_SITE_SIZE);
        source.filter(|_| !peers.is_empty())
    }

    fn build_host_plan(&self, directory: &Path, node: usize, ports: &[u16]) -> HostPlan {
        let loopback = IpAddr::V4(Ipv4Addr::LOCALHOST);
        let name = self.topology.get_name(node);
        let peer_ip = self.peer_ips.get(node).copied().unwrap_or(loopback);
        let api_address = SocketAddr::new(loopback, ports[node * PORTS_PER_NODE + 1]);
        let is_agent = self.topology.agents().contains(&node);
        let agent = is_agent.then(|| AgentSettings {
            sflow_address: api_address,
            ipfix_address: (self.agent_settings.ipfix_address)
                .map(|address| SocketAddr::new(address.ip(), api_address.port())),
            bgp_source_address: self.select_bgp_source(node),
            ..self.agent_settings.clone()
        });
        let peer_address = SocketAddr::new(peer_ip, ports[node * PORTS_PER_NODE]);
        HostPlan {
            emulation: Emulation {
                conditions_file: Some(directory.join(CONDITIONS_FILE)),
                clock_offset_ms: self.clock_offsets_ms.get(node).copied().unwrap_or(0),
            },
            ..HostPlan::new_local(directory, name, agent, peer_address, api_address)
        }
    }
}
