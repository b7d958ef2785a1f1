//! The numbering and names of a fleet's nodes.

use std::ops::Range;

use flooddrop_core::SiteId;

/// The size of a fleet. A node index counts the agents site by site, then the replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Topology {
    pub site_count: usize,
    pub servers_per_site: usize,
    pub replica_count: usize,
}

impl Topology {
    pub const MAX_SITES: usize = 1_000;
    pub const MAX_SERVERS_PER_SITE: usize = 1_000;
    /// A tenth more than the largest fleet that flooddrop is designed for.
    pub const MAX_AGENTS: usize = 20_000;
    pub const MAX_REPLICAS: usize = 9;

    pub fn agents(self) -> Range<usize> {
        0..self.site_count * self.servers_per_site
    }

    pub fn replicas(self) -> Range<usize> {
        self.agents().end..self.agents().end + self.replica_count
    }

    pub fn nodes(self) -> Range<usize> {
        0..self.replicas().end
    }

    pub fn get_site_agents(self, site: usize) -> Range<usize> {
        site * self.servers_per_site..(site + 1) * self.servers_per_site
    }

    pub fn get_replica_index(self, node: usize) -> Option<usize> {
        node.checked_sub(self.replicas().start)
    }

    pub fn get_site(self, node: usize) -> usize {
        match self.get_replica_index(node) {
            Some(replica) => replica % self.site_count,
            None => node / self.servers_per_site,
        }
    }

    pub fn get_name(self, node: usize) -> String {
        match self.get_replica_index(node) {
            Some(replica) => format!("replica{replica}"),
            None => format!(
                "site{}-server{}",
                self.get_site(node),
                node % self.servers_per_site
            ),
        }
    }

    /// Names a set of nodes in a few words.
    pub fn describe_nodes(self, nodes: &[usize]) -> String {
        let (agents, replicas): (Vec<usize>, Vec<usize>) =
            nodes.iter().partition(|node| self.agents().contains(node));
        let agent_summary = match agents[..] {
            [] => None,
            [agent] => Some(self.get_name(agent)),
            [first, .., last] if self.get_site(first) != self.get_site(last) => {
                let sites =
                    agents.chunk_by(|left, right| self.get_site(*left) == self.get_site(*right));
                Some(format!(
                    "{} servers of {} sites",
                    agents.len(),
                    sites.count()
                ))
            }
            [agent, ..] => Some(format!(
                "{} servers of site {}",
                agents.len(),
                self.get_site(agent)
            )),
        };
        let names: Vec<_> = agent_summary
            .into_iter()
            .chain(replicas.iter().map(|&node| self.get_name(node)))
            .collect();
        names.join(", ")
    }

    /// Checks the product of the site count and the site size.
    pub fn check_agent_count(self) -> Result<(), String> {
        match self.agents().len() {
            0..=Self::MAX_AGENTS => Ok(()),
            count => Err(format!(
                "the fleet has {count} servers, but the limit is {}",
                Self::MAX_AGENTS
            )),
        }
    }
}

pub fn get_site_id(site: usize) -> SiteId {
    SiteId(u16::try_from(site).unwrap_or(u16::MAX))
}
