//! The shape of a simulated fleet.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::{Not, Range};
use std::sync::Arc;
use std::time::Duration;

use flooddrop_config::{DirectoryHost, DirectorySite, FleetDirectory};
use flooddrop_core::{
    Action, Endpoint, FeatureLevel, PeerIdentity, Policy, Role, ServerId, SiteId,
};
use flooddrop_log::RuleSpec;
use flooddrop_node::FleetLayout;
use flooddrop_site::ExchangeKind;

use crate::traffic;

/// A host's number, which is also its `ServerId`. Agents come first, by site, and then replicas.
pub type HostIndex = u16;

/// A set of hosts with indexes below 128.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct HostSet(u128);

impl HostSet {
    /// Returns whether `host` is a member.
    pub const fn contains(self, host: HostIndex) -> bool {
        self.0 >> host & 1 == 1
    }
}

impl FromIterator<HostIndex> for HostSet {
    fn from_iter<I: IntoIterator<Item = HostIndex>>(hosts: I) -> Self {
        Self(hosts.into_iter().fold(0, |bits, host| bits | 1 << host))
    }
}

impl Not for HostSet {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}

impl std::fmt::Debug for HostSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.contains(127) {
            return write!(formatter, "all but {:?}", !*self);
        }
        formatter
            .debug_set()
            .entries((0..128).filter(|host| self.contains(*host)))
            .finish()
    }
}

/// A deliberate defect in the consensus model or in the agent's I/O shell. Each shows that a
/// checker can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PlantedBug {
    /// The leader commits what only its own disk holds.
    AcknowledgeBeforeMajority,
    /// Replicas acknowledge entries that a power loss discards.
    SkippedFsync,
    /// An agent applies a withdrawal or an allowlist entry that a power loss discards.
    SkippedAgentSync,
    /// An agent leaves some revisions out of its filter.
    SkippedRevision,
    /// The high-water mark is in the data directory, so a restored backup validates itself.
    ResurrectedRule,
    /// A replica answers read barriers without asking a majority.
    StaleBarrier,
    /// An agent enforces no local rule, so it waits for the log.
    IgnoredLocalRules,
    /// An agent installs a snapshot's drop rules before its allowlist.
    LateAllowlist,
    /// An agent reports a rule that was refused at the limit as saved.
    SilentlyLostRule,
}

/// The fleet of one simulation. A [`Cut`](crate::Cut) requires at most 128 hosts.
#[derive(Clone, Debug)]
pub struct FleetConfig {
    /// Determines every random choice.
    pub seed: u64,
    /// The agents of a site whose addresses every agent is configured with.
    pub seed_address_count: usize,
    /// The number of sites. Replica `i` shares the faults of site `i` modulo this.
    pub site_count: u16,
    /// The agents at each site.
    pub servers_per_site: u16,
    /// The number of hubs. Only a fleet with over twice as many sites has them.
    pub hub_count: usize,
    /// The number of replicas.
    pub replica_count: u16,
    /// The round-trip time between sites, and between a replica and any other host.
    pub wan_rtt: Duration,
    /// The site exchange.
    pub exchange: ExchangeKind,
    /// The log's first feature level.
    pub feature_level: FeatureLevel,
    /// The log's first policy.
    pub policy: Policy,
    /// The log's first rules.
    pub initial_rules: Arc<[RuleSpec]>,
    /// Whether the simulation generates its own traffic and records ticks. If not, the caller
    /// supplies each agent's samples.
    pub generates_traffic: bool,
    /// Whether the fleet has only the log, and the caller [runs its clients](crate::Simulation::run_with_links).
    /// Each replica is then at a site of its own, numbered from [`Self::FIRST_REPLICA_ID`].
    pub is_log_only: bool,
    /// The packets per second that pass a server's filter before it loses some. `None` for no limit.
    pub capacity_pps: Option<u64>,
    /// The defect to plant.
    pub planted_bug: Option<PlantedBug>,
    /// Whether to print every fault, request and event.
    pub is_traced: bool,
}

impl Default for FleetConfig {
    fn default() -> Self {
        Self {
            seed: 0,
            seed_address_count: 5,
            site_count: 3,
            servers_per_site: 6,
            wan_rtt: Duration::from_millis(200),
            exchange: ExchangeKind::Combiner,
            policy: Policy {
                protected_prefixes: traffic::list_protected_prefixes(),
                threshold_pps: traffic::THRESHOLD_PPS,
                rule_ttl: Duration::from_secs(10),
                ..Policy::default()
            },
            feature_level: FeatureLevel::LATEST,
            hub_count: FleetDirectory::HUB_COUNT,
            replica_count: 5,
            initial_rules: [0, 1]
                .map(|index| RuleSpec::new(Action::Allow, traffic::build_trusted_source(index)))
                .into(),
            generates_traffic: true,
            is_log_only: false,
            capacity_pps: None,
            planted_bug: None,
            is_traced: false,
        }
    }
}

impl FleetConfig {
    /// The server and site of the first replica, if the fleet has only the log.
    pub const FIRST_REPLICA_ID: u16 = 10_000;

    /// Returns all agents.
    pub const fn agents(&self) -> Range<HostIndex> {
        0..self.site_count * self.servers_per_site
    }

    /// Returns all replicas.
    pub const fn replicas(&self) -> Range<HostIndex> {
        self.agents().end..self.agents().end + self.replica_count
    }

    pub(crate) const fn count_majority(&self) -> usize {
        self.replica_count as usize / 2 + 1
    }

    /// Returns the number of peers that confirm a rebooted agent's state.
    pub(crate) const fn count_quorum(&self) -> usize {
        self.servers_per_site.div_ceil(2) as usize
    }

    /// Returns all agents and replicas.
    pub const fn hosts(&self) -> Range<HostIndex> {
        0..self.replicas().end
    }

    /// Returns the agents of `site`.
    pub const fn get_site_agents(&self, site: u16) -> Range<HostIndex> {
        site * self.servers_per_site..(site + 1) * self.servers_per_site
    }

    /// Returns the site of `host`.
    pub const fn get_site(&self, host: HostIndex) -> u16 {
        match host.checked_sub(self.agents().end) {
            Some(replica) => replica % self.site_count,
            None => host / self.servers_per_site,
        }
    }

    /// Ranks the aggregators and hubs as an agent does from its directory.
    pub fn build_layout(&self) -> FleetLayout {
        let build_host = |host| {
            let Endpoint { identity, address } = self.build_endpoint(host);
            DirectoryHost {
                name: String::new(),
                role: identity.role,
                server: identity.server,
                address,
            }
        };
        let mut directory = FleetDirectory::default();
        directory
            .sites
            .extend((0..self.site_count).map(|site| DirectorySite {
                id: SiteId(site),
                name: String::new(),
                labels: Vec::new(),
                hosts: self.get_site_agents(site).map(build_host).collect(),
            }));
        FleetLayout::new(directory.iter_aggregator_rankings())
            .with_hint_receivers(directory.list_hint_receivers())
            .with_hub_sites(directory.rank_hub_sites(self.hub_count))
    }

    /// Returns the host of `server`.
    ///
    /// # Panics
    ///
    /// If `server` is above every `HostIndex`.
    pub fn resolve_server(&self, server: ServerId) -> HostIndex {
        let id = HostIndex::try_from(server.0).expect("every host has a 16-bit ID");
        match id.checked_sub(Self::FIRST_REPLICA_ID) {
            Some(index) if self.is_log_only => self.agents().end + index,
            _ => id,
        }
    }

    /// The address only names the host: the simulator opens no socket.
    pub(crate) fn build_endpoint(&self, host: HostIndex) -> Endpoint {
        let role = if self.agents().contains(&host) {
            Role::Agent
        } else {
            Role::Replica
        };
        let (site, server) = if self.is_log_only && role == Role::Replica {
            let id = Self::FIRST_REPLICA_ID + host - self.agents().end;
            (id, id)
        } else {
            (self.get_site(host), host)
        };
        Endpoint {
            identity: PeerIdentity {
                role,
                site: SiteId(site),
                server: ServerId(server.into()),
            },
            address: SocketAddr::from((Ipv4Addr::LOCALHOST, host + 1)),
        }
    }
}

pub(crate) const fn resolve_address(address: SocketAddr) -> HostIndex {
    address.port() - 1
}
