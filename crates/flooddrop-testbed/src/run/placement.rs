//! Which host runs each node.

use std::net::IpAddr;

use crate::topology::Topology;

/// The hosts of a run. Without any, every node is on loopback.
#[derive(Debug, Default, clap::Args)]
pub(crate) struct Placement {
    /// The address of a host for agents; repeat for each. Every site is spread over all of them
    #[arg(long = "host", value_name = "IP", required = true)]
    agent_hosts: Vec<IpAddr>,
    /// The address of a host for replicas; repeat for each [default: the agents' hosts]
    #[arg(long = "replica-host", value_name = "IP")]
    replica_hosts: Vec<IpAddr>,
}

impl Placement {
    /// Assigns the nodes to the hosts round-robin, and returns each node's address.
    pub(crate) fn list_peer_ips(&self, topology: Topology) -> Vec<IpAddr> {
        let replica_hosts = if self.replica_hosts.is_empty() {
            &self.agent_hosts
        } else {
            &self.replica_hosts
        };
        let agents = self
            .agent_hosts
            .iter()
            .cycle()
            .take(topology.agents().len());
        agents
            .chain(replica_hosts.iter().cycle().take(topology.replica_count))
            .copied()
            .collect()
    }
}
