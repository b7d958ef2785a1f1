//! The list of a fleet's sites and hosts.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;

use flooddrop_core::{Endpoint, PeerIdentity, Role, ServerId, SiteId, get_rendezvous_score};
use serde::{Deserialize, Serialize};

use crate::file::{FORMAT_VERSION, check_format_version};
use crate::{ConfigError, read_json_file};

/// The name of the [`FleetDirectory`]'s file, which is beside each node's configuration.
pub const DIRECTORY_FILE: &str = "directory.json";

/// How many of each group's highest-ranked aggregators the control allowlist covers.
const AGGREGATOR_CANDIDATE_COUNT: usize = 3;
/// The servers of a hub that serve other sites. They are the first by address, so that the control
/// allowlist usually covers them with one range.
const SERVERS_PER_HUB: usize = 4;
/// With a third of a site crashed, all of these are dead at 4% of the sites.
const HINT_RECEIVER_COUNT: usize = 3;
const HINT_RANKING_SEED: u64 = u64::from_be_bytes(*b"hintsink");
const HUB_RANKING_SEED: u64 = u64::from_be_bytes(*b"loghubs.");

/// The content of `directory.json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetDirectory {
    pub(crate) format_version: u32,
    /// Increases with each change of the content. It is 0 in a file of release 0.1.0.
    #[serde(default)]
    pub version: u64,
    /// Whether all nodes are on one machine, and so need no control allowlist.
    #[serde(default)]
    pub is_local: bool,
    /// Every site.
    pub sites: Vec<DirectorySite>,
    /// The hosts that have left the inventory. Their credentials are valid until they are revoked.
    #[serde(default)]
    pub removed_hosts: BTreeMap<String, ServerId>,
}

impl Default for FleetDirectory {
    fn default() -> Self {
        Self {
            format_version: FORMAT_VERSION,
            version: 0,
            is_local: false,
            sites: Vec::new(),
            removed_hosts: BTreeMap::new(),
        }
    }
}

/// One site of the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectorySite {
    /// The site's number.
    pub id: SiteId,
    /// The site's name in the inventory.
    pub name: String,
    /// The site's labels in the inventory.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub labels: Vec<String>,
    /// The site's agents and replicas.
    pub hosts: Vec<DirectoryHost>,
}

/// One node of the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryHost {
    /// The node's name in the inventory.
    pub name: String,
    /// The node's role.
    pub role: Role,
    /// The node's number.
    pub server: ServerId,
    /// The node's peer address.
    pub address: SocketAddr,
}

impl FleetDirectory {
    /// The sites of a large fleet that take the rule log's stream from the leader, and pass it on.
    pub const HUB_COUNT: usize = 16;

    /// Precedes a label where a site's name can stand.
    pub const LABEL_SELECTOR: &str = "label=";

    /// The number of aggregators, each of which sums the suspected floods of the whole fleet.
    pub const AGGREGATOR_GROUP_COUNT: u16 = 5;

    /// A host that is added to a fleet gets a number from this one on.
    pub const FIRST_HASHED_SERVER: ServerId = ServerId(1 << 31);

    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let directory: Self = read_json_file(path)?;
        check_format_version(path, directory.format_version)?;
        Ok(directory)
    }

    /// Reads the file at `path`, or returns an empty directory if there is none.
    pub(crate) fn load_if_present(path: &Path) -> Result<Self, ConfigError> {
        if path.exists() {
            Self::load(path)
        } else {
            Ok(Self::default())
        }
    }

    /// Returns the sites that `selector` stands for: all with the label of `label=VALUE`, or else the
    /// one with that name, or else with that number. Letter case is ignored.
    pub fn select_sites(&self, selector: &str) -> Vec<&DirectorySite> {
        let sites = self.sites.iter();
        if let Some(label) = selector.strip_prefix(Self::LABEL_SELECTOR) {
            let is_label = |other: &String| other.eq_ignore_ascii_case(label);
            return (sites.filter(|site| site.labels.iter().any(is_label))).collect();
        }
        let by_name = (sites.clone()).find(|site| site.name.eq_ignore_ascii_case(selector));
        let by_number = || (sites.clone()).find(|site| selector.parse() == Ok(site.id.0));
        by_name.or_else(by_number).into_iter().collect()
    }

    /// Returns every host with its site.
    pub fn iter_hosts(&self) -> impl Iterator<Item = (&DirectorySite, &DirectoryHost)> {
        let sites = self.sites.iter();
        sites.flat_map(|site| site.hosts.iter().map(move |host| (site, host)))
    }

    /// Returns the endpoints of the nodes that have `role`.
    pub fn iter_endpoints(&self, role: Role) -> impl Iterator<Item = Endpoint> {
        self.sites
            .iter()
            .flat_map(move |site| site.iter_endpoints(role))
    }

    /// Returns the host with the number `server`, and its site.
    pub fn find_host(&self, server: ServerId) -> Option<(&DirectorySite, &DirectoryHost)> {
        self.iter_hosts().find(|(_, host)| host.server == server)
    }

    /// Returns the number of the current or removed host `name`, in any letter case.
    pub fn find_server(&self, name: &str) -> Option<ServerId> {
        let mut names = self.iter_host_names();
        names.find_map(|(other, server)| other.eq_ignore_ascii_case(name).then_some(server))
    }

    /// Like [`Self::find_server`], but also accepts a number. If this directory is older than
    /// `latest_version`, a small number could be the name of a host that it lacks, and is refused.
    pub fn resolve_server(&self, name: &str, latest_version: u64) -> Option<ServerId> {
        let is_unambiguous = |server: &ServerId| {
            self.version >= latest_version || *server >= Self::FIRST_HASHED_SERVER
        };
        self.find_server(name)
            .or_else(|| name.parse().ok().map(ServerId).filter(is_unambiguous))
    }

    /// Returns the name of the current or removed host `server`.
    pub fn find_host_name(&self, server: ServerId) -> Option<&str> {
        let mut names = self.iter_host_names();
        names.find_map(|(name, other)| (other == server).then_some(name))
    }

    fn iter_host_names(&self) -> impl Iterator<Item = (&str, ServerId)> {
        let current = self
            .iter_hosts()
            .map(|(_, host)| (&host.name, &host.server));
        let all = current.chain(&self.removed_hosts);
        all.map(|(name, server)| (name.as_str(), *server))
    }

    /// Orders the agents that may aggregate for `group`, the preferred one first. A site is in the
    /// group of its number modulo [`Self::AGGREGATOR_GROUP_COUNT`]. The order alternates between
    /// sites, so that the loss of one site costs one candidate.
    pub fn rank_aggregators(&self, group: u16) -> Vec<Endpoint> {
        let get_score =
            |agent: &Endpoint| Reverse(get_rendezvous_score(group.into(), agent.identity.server));
        let mut ranked = Vec::new();
        for site in &self.sites {
            if site.id.0 % Self::AGGREGATOR_GROUP_COUNT == group {
                let mut agents: Vec<_> = site.iter_endpoints(Role::Agent).collect();
                agents.sort_by_cached_key(get_score);
                ranked.extend(agents.into_iter().enumerate());
            }
        }
        ranked.sort_by_cached_key(|(rank_in_site, agent)| (*rank_in_site, get_score(agent)));
        ranked.into_iter().map(|(_, agent)| agent).collect()
    }

    /// Returns the serving servers of `hub_count` hubs, and then those of as many reserve sites.
    /// A fleet with no further site has no hubs, since the leader can serve it without their delay.
    pub fn rank_hub_sites(&self, hub_count: usize) -> Vec<Vec<Endpoint>> {
        let mut sites: Vec<_> = (self.sites.iter())
            .map(|site| {
                (
                    site.id,
                    site.iter_endpoints(Role::Agent).collect::<Vec<_>>(),
                )
            })
            .filter(|(_, agents)| !agents.is_empty())
            .collect();
        if sites.len() <= 2 * hub_count {
            return Vec::new();
        }
        sites.sort_by_cached_key(|(id, agents)| {
            let score = get_rendezvous_score(HUB_RANKING_SEED, ServerId(id.0.into()));
            (agents.len() < SERVERS_PER_HUB, Reverse(score))
        });
        let ranked = sites
            .into_iter()
            .take(2 * hub_count)
            .map(|(_, mut agents)| {
                agents.sort_by_key(|agent| agent.address);
                agents.truncate(SERVERS_PER_HUB);
                agents
            });
        ranked.collect()
    }

    /// Returns the agents that take other sites' hints, site by site.
    pub fn list_hint_receivers(&self) -> Vec<Endpoint> {
        let rank_agents = |site: &DirectorySite| {
            let mut agents: Vec<_> = site.iter_endpoints(Role::Agent).collect();
            agents.sort_by_key(|agent| {
                get_rendezvous_score(HINT_RANKING_SEED, agent.identity.server)
            });
            agents.into_iter().take(HINT_RECEIVER_COUNT)
        };
        self.sites.iter().flat_map(rank_agents).collect()
    }

    /// Returns [`Self::rank_aggregators`] of each group.
    pub fn iter_aggregator_rankings(&self) -> impl Iterator<Item = Vec<Endpoint>> {
        (0..Self::AGGREGATOR_GROUP_COUNT).map(|group| self.rank_aggregators(group))
    }

    /// Returns the first agents of each group's ranking. No rule can cut a connection to them.
    pub fn list_aggregator_candidates(&self) -> Vec<Endpoint> {
        self.iter_aggregator_rankings()
            .flat_map(|ranking| ranking.into_iter().take(AGGREGATOR_CANDIDATE_COUNT))
            .collect()
    }
}

impl DirectorySite {
    /// Returns the endpoint of `host`, which is at this site.
    pub fn get_endpoint(&self, host: &DirectoryHost) -> Endpoint {
        Endpoint {
            identity: PeerIdentity {
                role: host.role,
                site: self.id,
                server: host.server,
            },
            address: host.address,
        }
    }

    /// Returns the endpoints of the site's nodes that have `role`.
    pub fn iter_endpoints(&self, role: Role) -> impl Iterator<Item = Endpoint> {
        self.hosts
            .iter()
            .filter(move |host| host.role == role)
            .map(|host| self.get_endpoint(host))
    }
}
