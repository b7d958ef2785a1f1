//! One site of real agents with kernel filters, and one replica on the router.

use std::net::Ipv4Addr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use flooddrop_agent::{Agent, AgentHandle};
use flooddrop_config::{
    AgentConfig, AgentSettings, FIRST_START_FILE, FleetPlan, HostPlan, ProvisionedFleet, SitePlan,
    XdpSettings, provision, write_file_atomically,
};
use flooddrop_core::{Evidence, Match, Policy};
use flooddrop_log::{Operation, Proposal};
use serde_json::Value;
use tempfile::TempDir;

use super::network::{CLIENT_ADDRESS, TestNetwork, format_mount_option, spawn_process};
use crate::{KillOnDrop, wait_until};

const PEER_PORT: u16 = 7400;
const API_PORT: u16 = 7401;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// Dropping it ends the nodes, and removes their files, filters and namespaces.
pub struct KernelFleet {
    /// The agents, then the replica.
    processes: Vec<Option<KillOnDrop>>,
    /// Keeps alive the mount namespace in which the agents pin their filters.
    mount_namespace: KillOnDrop,
    provisioned: ProvisionedFleet,
    /// The flooddrop that [`Self::start_node`] runs.
    pub executable: String,
    _directory: TempDir,
    /// The network of the nodes.
    pub network: Arc<TestNetwork>,
}

impl KernelFleet {
    /// A low threshold, so that a flood at five times this rate takes a fraction of one core.
    pub const THRESHOLD_PPS: u32 = 4000;
    /// Gives as many samples at the threshold as a fleet's defaults do.
    const SAMPLE_RATE: NonZeroU32 = NonZeroU32::new(Self::THRESHOLD_PPS / 1000).unwrap();

    /// Starts `server_count` agents of the flooddrop at `executable`, and waits until they are ready.
    /// They are killed when the calling thread ends.
    pub fn start(executable: &Path, server_count: u8, xdp: &XdpSettings) -> Result<Self> {
        let settings = AgentSettings {
            sample_rate: Self::SAMPLE_RATE,
            xdp: xdp.clone(),
            ..AgentSettings::default()
        };
        let policy = Policy {
            threshold_pps: Self::THRESHOLD_PPS.into(),
            ..Policy::default()
        };
        Self::start_in(
            TestNetwork::create(server_count)?.into(),
            executable,
            &settings,
            policy,
        )
    }

    /// Does the same as [`Self::start`] on the servers of `network`, with `settings` and `policy`.
    pub fn start_in(
        network: Arc<TestNetwork>,
        executable: &Path,
        settings: &AgentSettings,
        policy: Policy,
    ) -> Result<Self> {
        let server_count = u8::try_from(network.servers.len())?;
        let directory = tempfile::Builder::new()
            .prefix("flooddrop-xdp-")
            .tempdir()?;
        let provisioned = provision_site(directory.path(), server_count, settings, policy)?;
        let mut fleet = Self {
            processes: provisioned.hosts.iter().map(|_| None).collect(),
            mount_namespace: network.create_mount_namespace()?,
            provisioned,
            executable: executable.display().to_string(),
            _directory: directory,
            network,
        };
        for node in 0..fleet.processes.len() {
            fleet.start_node(node)?;
        }
        for server in 0..server_count.into() {
            fleet.wait_until_ready(server)?;
        }
        Ok(fleet)
    }

    /// Starts the agent with the index `node`. The index after the last agent's is the replica.
    pub fn start_node(&mut self, node: usize) -> Result<()> {
        let host = &self.provisioned.hosts[node];
        let namespace = self
            .network
            .servers
            .get(node)
            .unwrap_or(&self.network.clients);
        let command = [
            "nsenter",
            &format_mount_option(&self.mount_namespace),
            &self.executable,
            host.endpoint.identity.role.name(),
            "--config",
            &host.config_file.to_string_lossy(),
        ];
        self.processes[node] = Some(spawn_process(
            namespace,
            &command,
            &host.config_file.with_extension("log"),
        )?);
        Ok(())
    }

    /// Ends `node` with SIGKILL.
    pub fn kill_node(&mut self, node: usize) {
        self.processes[node] = None;
    }

    /// Kills and starts the agent on `server`, and waits until it is ready.
    pub fn restart_agent(&mut self, server: usize) -> Result<()> {
        self.kill_node(server);
        self.start_node(server)?;
        self.wait_until_ready(server)
    }

    /// Replaces the agent on `server` with one in this process that has no interface, and makes it
    /// propose a drop rule, as if it had derived one.
    pub fn propose_rule(
        &mut self,
        server: usize,
        matcher: Match,
        evidence: Evidence,
    ) -> Result<AgentHandle> {
        self.kill_node(server);
        let mut config = self.load_config(server)?;
        config.agent.interfaces.clear();
        let agent = self.network.servers[server].run_inside(|| Agent::start(config))?;
        self.wait_until_ready(server)?;
        let request = Operation::Propose(Proposal {
            evidence: Some(evidence.into()),
            ..Proposal::new(matcher)
        });
        let executor = tokio::runtime::Builder::new_current_thread().build()?;
        executor
            .block_on(async { agent.control().submit_request(request.into()).await.await })??;
        Ok(agent)
    }

    /// Returns the path by which this process reaches the pins of the agent on `server`.
    pub fn get_pin_directory(&self, server: usize) -> Result<PathBuf> {
        let directory = self.load_config(server)?.node.runtime_directory;
        let pid = self.mount_namespace.0.id();
        Ok(format!("/proc/{pid}/root{}/bpf", directory.display()).into())
    }

    /// Reads the configuration of the agent on `server`.
    pub fn load_config(&self, server: usize) -> Result<AgentConfig> {
        Ok(AgentConfig::load(
            &self.provisioned.hosts[server].config_file,
        )?)
    }

    /// Waits until the agent on `server` follows the log, and has heard every server.
    pub fn wait_until_ready(&mut self, server: usize) -> Result<()> {
        wait_until("the agent is ready", || {
            let status = self
                .send_request(server, "GET", "/v1/status", "")
                .unwrap_or_default();
            self.check_processes().is_err()
                || status["ready"] == true
                    && status["log_connected"] == true
                    && status["site_member_count"] == self.network.servers.len()
        })?;
        self.check_processes()
    }

    /// Fails, with the last line of its log, if a node has ended by itself.
    fn check_processes(&mut self) -> Result<()> {
        for (process, host) in self.processes.iter_mut().zip(&self.provisioned.hosts) {
            if let Some(process) = process
                && let Some(status) = process.0.try_wait()?
            {
                let log = std::fs::read_to_string(host.config_file.with_extension("log"))?;
                bail!(
                    "{} ended with {status}: {}",
                    host.name,
                    log.lines().last().unwrap_or_default()
                );
            }
        }
        Ok(())
    }

    /// Sends a request that must succeed to the API of the agent on `server`.
    pub fn send_request(
        &self,
        server: usize,
        method: &str,
        path: &str,
        body: &str,
    ) -> Result<Value> {
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("http://127.0.0.1:{API_PORT}{path}"))
            .header(
                "Authorization",
                format!("Bearer {}", self.provisioned.token),
            )
            .body(body)?;
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .timeout_global(Some(REQUEST_TIMEOUT))
            .build();
        self.network.servers[server]
            .run_inside(|| Ok(config.new_agent().run(request)?.body_mut().read_json()?))
    }
}

fn provision_site(
    directory: &Path,
    server_count: u8,
    settings: &AgentSettings,
    policy: Policy,
) -> Result<ProvisionedFleet> {
    let plan_host = |name: String, address: Ipv4Addr, agent| {
        let api_address = (Ipv4Addr::LOCALHOST, API_PORT).into();
        HostPlan::new_local(
            directory,
            name,
            agent,
            (address, PEER_PORT).into(),
            api_address,
        )
    };
    let settings = AgentSettings {
        interfaces: vec!["eth0".to_owned()],
        ..settings.clone()
    };
    let replica = plan_host("replica".to_owned(), CLIENT_ADDRESS, None);
    write_file_atomically(&replica.data_directory.join(FIRST_START_FILE), b"", 0o644)?;
    let agents = (0..server_count).map(|index| {
        plan_host(
            format!("server{index}"),
            TestNetwork::get_server_address(index),
            Some(settings.clone()),
        )
    });
    let plan = FleetPlan {
        policy: Policy {
            protected_prefixes: vec!["198.18.0.0/15".parse()?],
            ..policy
        },
        sites: vec![SitePlan {
            name: "site0".to_owned(),
            hosts: agents.chain([replica]).collect(),
        }],
        ..FleetPlan::default()
    };
    Ok(provision(&plan, directory)?)
}
