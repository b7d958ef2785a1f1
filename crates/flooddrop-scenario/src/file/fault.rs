//! The `[[fault]]` tables of a scenario file.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use flooddrop_net::{Region, iter_site_placements};
use flooddrop_traffic::IndexList;
use serde::{Deserialize, Serialize};
use toml::Spanned;

use super::key::{KeyError, Number, read_count, read_number};
use crate::availability::Outage;
use crate::topology::Topology;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Pause,
    Partition,
    WipeDisk,
    RestoreOldDisk,
    /// The user stops and restarts the targets during the interval, for example with a power cut.
    External,
}

impl FaultAction {
    pub fn kills_process(self) -> bool {
        self == Self::Kill || self.replaces_disk()
    }

    pub fn replaces_disk(self) -> bool {
        matches!(self, Self::WipeDisk | Self::RestoreOldDisk)
    }
}

impl fmt::Display for FaultAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FaultTarget {
    Nodes(Vec<usize>),
    /// The replica that leads when the fault starts.
    Leader,
    /// The agents that hold the roles of `site`, or are next in rank, when the fault starts.
    RoleHolders {
        site: usize,
        count: usize,
    },
}

impl FaultTarget {
    pub fn list_possible_nodes(&self, topology: Topology) -> Vec<usize> {
        match self {
            Self::Nodes(nodes) => nodes.clone(),
            Self::Leader => topology.replicas().collect(),
            Self::RoleHolders { site, .. } => topology.get_site_agents(*site).collect(),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub action: FaultAction,
    pub target: FaultTarget,
    /// The end is infinite if the fault has no `duration_s`.
    pub interval: Range<f64>,
    /// Set only for [`FaultAction::RestoreOldDisk`].
    pub backup_at_s: Option<f64>,
}

impl Fault {
    pub fn build_outage(&self, nodes: &[usize]) -> Outage {
        Outage {
            action: self.action,
            nodes: nodes.to_vec(),
            interval: self.interval.clone(),
        }
    }

    /// Returns the outage if its nodes are known before the run.
    pub fn get_scheduled_outage(&self) -> Option<Outage> {
        match &self.target {
            FaultTarget::Nodes(nodes) => Some(self.build_outage(nodes)),
            FaultTarget::Leader | FaultTarget::RoleHolders { .. } => None,
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ReplicaSelection {
    Leader,
    #[serde(untagged)]
    Indexes(IndexList),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FaultTable {
    at_s: Number,
    action: Spanned<FaultAction>,
    region: Option<Spanned<String>>,
    site: Option<Number>,
    sites: Option<Spanned<IndexList>>,
    servers: Option<Spanned<IndexList>>,
    server_fraction: Option<Spanned<[f64; 2]>>,
    #[serde(alias = "duty_holders")]
    role_holders: Option<Number>,
    replicas: Option<Spanned<ReplicaSelection>>,
    duration_s: Option<Number>,
    backup_at_s: Option<Number>,
}

impl FaultTable {
    pub(super) fn resolve_fault(
        &self,
        topology: Topology,
        run_duration_s: f64,
    ) -> Result<Fault, KeyError> {
        let start_s = read_number("fault.at_s", &self.at_s, 0.0..=run_duration_s)?;
        let duration_s = self
            .duration_s
            .as_ref()
            .map_or(Ok(f64::INFINITY), |duration_s| {
                read_number(
                    "fault.duration_s",
                    duration_s,
                    0.0..=super::syntax::MAX_DURATION_S,
                )
            })?;
        let action = *self.action.get_ref();
        let key = "fault.backup_at_s";
        let backup_at_s = match (action, &self.backup_at_s) {
            (FaultAction::RestoreOldDisk, Some(time_s)) => {
                Some(read_number(key, time_s, 0.0..=start_s)?)
            }
            (FaultAction::RestoreOldDisk, None) => {
                return Err(KeyError::new(
                    key,
                    &self.action,
                    "restore_old_disk requires this key",
                ));
            }
            (_, Some(time_s)) => {
                return Err(KeyError::new(
                    key,
                    time_s,
                    "only restore_old_disk takes this key",
                ));
            }
            (_, None) => None,
        };
        Ok(Fault {
            action,
            target: self.resolve_target(topology)?,
            interval: start_s..start_s + duration_s,
            backup_at_s,
        })
    }

    /// Returns the agents and replicas of every site in the region `name`.
    fn resolve_region(&self, name: &str, topology: Topology) -> Result<FaultTarget, String> {
        if self.site.is_some()
            || self.sites.is_some()
            || self.server_fraction.is_some()
            || self.servers.is_some()
            || self.role_holders.is_some()
            || self.replicas.is_some()
        {
            return Err("cannot be combined with another target".to_owned());
        }
        let names: Vec<_> = Region::ALL.iter().map(|region| region.name).collect();
        if !names.contains(&name) {
            return Err(format!("{name:?} is not one of {}", names.join(", ")));
        }
        let placements = iter_site_placements().take(topology.site_count);
        let site_regions: Vec<_> = placements.map(|(region, _)| region.name).collect();
        let nodes: Vec<_> = (topology.nodes())
            .filter(|&node| site_regions[topology.get_site(node)] == name)
            .collect();
        if nodes.is_empty() {
            return Err(format!(
                "none of the {} sites is in {name}",
                topology.site_count
            ));
        }
        Ok(FaultTarget::Nodes(nodes))
    }

    /// Returns the nodes of `sites`, or the agents there that `server_fraction` selects.
    fn resolve_sites(
        &self,
        sites: &Spanned<IndexList>,
        topology: Topology,
    ) -> Result<FaultTarget, KeyError> {
        let build_error = |cause: &str| KeyError::new("fault.sites", sites, cause);
        if self.site.is_some()
            || self.servers.is_some()
            || self.role_holders.is_some()
            || self.replicas.is_some()
        {
            return Err(build_error("can be combined only with `server_fraction`"));
        }
        let sites = sites.get_ref().resolve(topology.site_count);
        let sites: BTreeSet<_> =
            (sites.map_err(|cause| build_error(&cause))?.into_iter()).collect();
        let nodes = (topology.nodes()).filter(|&node| sites.contains(&topology.get_site(node)));
        let Some(fraction) = &self.server_fraction else {
            return Ok(FaultTarget::Nodes(nodes.collect()));
        };
        let size = topology.servers_per_site;
        let [start, end] = fraction
            .get_ref()
            .map(|bound| (bound * size as f64).round());
        if !(0.0 <= start && start < end && end <= size as f64) {
            let cause = format!(
                "must be an ascending pair from 0 to 1 that includes one of the {size} servers"
            );
            return Err(KeyError::new("fault.server_fraction", fraction, cause));
        }
        let is_selected = |node: &usize| {
            topology.agents().contains(node) && (start..end).contains(&((node % size) as f64))
        };
        Ok(FaultTarget::Nodes(nodes.filter(is_selected).collect()))
    }

    fn resolve_target(&self, topology: Topology) -> Result<FaultTarget, KeyError> {
        if let Some(name) = &self.region {
            let target = self.resolve_region(name.get_ref(), topology);
            return target.map_err(|cause| KeyError::new("fault.region", name, cause));
        }
        if let Some(sites) = &self.sites {
            return self.resolve_sites(sites, topology);
        } else if let Some(fraction) = &self.server_fraction {
            let key = "fault.server_fraction";
            return Err(KeyError::new(key, fraction, "requires `sites`"));
        }
        let select_nodes = |list: &IndexList, nodes: Range<usize>| {
            let indexes = list.resolve(nodes.len())?;
            Ok::<_, String>(FaultTarget::Nodes(
                indexes.iter().map(|index| nodes.start + index).collect(),
            ))
        };
        let read_site = |site| read_count("fault.site", site, 0..=topology.site_count - 1);
        let site: Option<usize> = self.site.as_ref().map(read_site).transpose()?;
        if let Some(count) = &self.role_holders {
            let key = "fault.role_holders";
            let (Some(site), None, None) = (site, &self.servers, &self.replicas) else {
                return Err(KeyError::new(
                    key,
                    count,
                    "requires `site`, and cannot be combined with `servers` or `replicas`",
                ));
            };
            let count = read_count(key, count, 1..=topology.get_site_agents(site).len())?;
            return Ok(FaultTarget::RoleHolders { site, count });
        }
        match (site, &self.servers, &self.replicas) {
            (Some(site), None, None) => {
                let nodes = topology
                    .nodes()
                    .filter(|&node| topology.get_site(node) == site);
                Ok(FaultTarget::Nodes(nodes.collect()))
            }
            (Some(site), Some(servers), None) => {
                select_nodes(servers.get_ref(), topology.get_site_agents(site))
                    .map_err(|cause| KeyError::new("fault.servers", servers, cause))
            }
            (None, None, Some(replicas)) => match replicas.get_ref() {
                ReplicaSelection::Leader => Ok(FaultTarget::Leader),
                ReplicaSelection::Indexes(list) => {
                    select_nodes(list, topology.replicas()).map_err(|cause| {
                        KeyError::new(
                            "fault.replicas",
                            replicas,
                            format!("{cause} (\"leader\" is valid too)"),
                        )
                    })
                }
            },
            (_, _, Some(replicas)) => Err(KeyError::new(
                "fault.replicas",
                replicas,
                "cannot be combined with `site` or `servers`",
            )),
            (None, Some(servers), None) => {
                Err(KeyError::new("fault.servers", servers, "requires `site`"))
            }
            (None, None, None) => Err(KeyError::new(
                "fault.action",
                &self.action,
                "the fault has no target: set `site`, `sites`, `region` or `replicas`",
            )),
        }
    }
}
