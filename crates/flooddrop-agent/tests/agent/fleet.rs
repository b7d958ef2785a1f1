//! A fleet inside the test process.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::Path;

use flooddrop_agent::{Agent, AgentHandle};
use flooddrop_config::{
    AgentConfig, AgentSettings, FleetPlan, HostPlan, ProvisionedFleet, ReplicaConfig, SitePlan,
    provision,
};
use flooddrop_core::{PacketHeader, Policy};
use flooddrop_ingest::sflow::{FlowSample, encode_datagram};
use flooddrop_replica::Replica;
use flooddrop_runtime::AgentWorker;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::client::{Client, wait_until};

pub(crate) struct TestFleet {
    pub(crate) agents: Vec<Option<AgentHandle>>,
    pub(crate) configs: Vec<AgentConfig>,
    pub(crate) provisioned: ProvisionedFleet,
    replica: Option<Replica>,
    runtime: Runtime,
    pub(crate) directory: TempDir,
}

/// Each host has its own random loopback address, so its ports stay free while it is stopped.
fn plan_host(directory: &Path, name: String, is_agent: bool) -> HostPlan {
    let address = Ipv4Addr::new(
        127,
        rand::random_range(1..255),
        rand::random(),
        rand::random_range(1..255),
    );
    // Another program may listen on a port at every address.
    let mut free_addresses = (rand::random_range(2000..9000)..10_000)
        .map(|port| SocketAddr::from((address, port)))
        .filter(|address| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok());
    let [peer_address, api_address, sflow_address] =
        std::array::from_fn(|_| free_addresses.next().unwrap());
    let agent = is_agent.then(|| AgentSettings {
        sflow_address,
        ..AgentSettings::default()
    });
    HostPlan::new_local(directory, name, agent, peer_address, api_address)
}

impl TestFleet {
    /// Provisions sites with `server_counts` agents, and one replica at a site of its own.
    pub(crate) fn provision_sites(server_counts: &[usize]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let plan_site = |(site, server_count): (usize, &usize)| SitePlan {
            name: format!("site{site}"),
            hosts: (0..*server_count)
                .map(|server| {
                    plan_host(directory.path(), format!("site{site}-server{server}"), true)
                })
                .collect(),
        };
        let mut sites: Vec<_> = server_counts.iter().enumerate().map(plan_site).collect();
        sites.push(SitePlan {
            name: "core".to_owned(),
            hosts: vec![plan_host(directory.path(), "replica0".to_owned(), false)],
        });
        let policy = Policy {
            protected_prefixes: vec!["198.18.0.0/15".parse().unwrap()],
            ..Policy::default()
        };
        let provisioned = provision(
            &FleetPlan {
                policy,
                sites,
                is_local: true,
                ..FleetPlan::default()
            },
            directory.path(),
        )
        .unwrap();
        let agent_hosts = provisioned.hosts.split_last().unwrap().1;
        Self {
            agents: agent_hosts.iter().map(|_| None).collect(),
            configs: agent_hosts
                .iter()
                .map(|host| AgentConfig::load(&host.config_file).unwrap())
                .collect(),
            provisioned,
            replica: None,
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(2)
                .enable_all()
                .build()
                .unwrap(),
            directory,
        }
    }

    pub(crate) fn start_sites(server_counts: &[usize]) -> Self {
        Self::provision_sites(server_counts).start_nodes()
    }

    pub(crate) fn start_nodes(mut self) -> Self {
        self.start_replica();
        (0..self.agents.len()).for_each(|index| self.restart_agent(index));
        for agent in self.agents.iter().flatten() {
            wait_until("the agent is ready and knows its site", || {
                let status = agent.get_status().unwrap();
                let server_count = self
                    .configs
                    .iter()
                    .filter(|config| config.site_name == status.site_name)
                    .count();
                status.ready && status.site_status.totals.log_connected_count == server_count as u64
            });
        }
        self
    }

    pub(crate) fn start_replica(&mut self) {
        let config =
            ReplicaConfig::load(&self.provisioned.hosts.last().unwrap().config_file).unwrap();
        self.replica = Some(self.runtime.block_on(Replica::start(config)).unwrap());
    }

    pub(crate) fn stop_replica(&mut self) {
        self.runtime
            .block_on(self.replica.take().unwrap().shut_down())
            .unwrap();
    }

    pub(crate) fn stop_agent(&mut self, index: usize) {
        self.agents[index] = None;
    }

    pub(crate) fn restart_agent(&mut self, index: usize) {
        self.stop_agent(index);
        self.agents[index] = Some(Agent::start(self.configs[index].clone()).unwrap());
    }

    /// Sends one sFlow datagram with the next 200 of `headers` from `socket` to agent 0.
    pub(crate) fn send_sflow(
        &self,
        socket: &UdpSocket,
        sequence_number: u32,
        sampling_rate: u32,
        headers: impl IntoIterator<Item = PacketHeader>,
    ) {
        let build_sample = |header| FlowSample {
            header,
            sampling_rate,
        };
        let samples: Vec<_> = headers.into_iter().take(200).map(build_sample).collect();
        let datagram =
            encode_datagram(socket.local_addr().unwrap().ip(), sequence_number, &samples);
        socket
            .send_to(&datagram, self.configs[0].agent.sflow_address)
            .unwrap();
    }

    /// Returns a worker of agent 0, at which each packet stands for 1,000.
    pub(crate) fn create_worker(&self) -> AgentWorker {
        let mut worker = self.attach_worker(0);
        worker.set_packet_weight(1000);
        worker
    }

    /// Returns a worker of agent `index`, which counts each packet once.
    pub(crate) fn attach_worker(&self, index: usize) -> AgentWorker {
        self.agents[index]
            .as_ref()
            .unwrap()
            .create_worker("queue 0")
    }

    /// Returns a client of agent `index`, with the operator's token.
    pub(crate) fn create_client(&self, index: usize) -> Client {
        Client::new(self.configs[index].node.get_api_url()).with_token(&self.provisioned.token)
    }
}
