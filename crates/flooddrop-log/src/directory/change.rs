//! The operations on the directory, and the changes that every server applies to it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use flooddrop_core::{Digest, Match, PeerIdentity, Role, RuleId, ServerId, SiteId};
use serde::{Deserialize, Serialize};

use super::{Directory, Host, Invitation, KeyState, SignedApplication, Site};
use crate::{Refusal, RefusalKind};

/// Only [`Self::Invite`] and [`Self::RevokeSite`] come from operators. The leader submits the others.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DirectoryOperation {
    /// Replaces the inventory's part of the directory, unless that has a later version.
    MergeInventory {
        /// The inventory.
        inventory: Arc<Directory>,
        /// The entries of [`crate::CONTROL_FEED`], which apply unless hosts have enrolled.
        control_allowlist: Vec<Match>,
    },
    /// Makes [`crate::CONTROL_FEED`] follow a change of the directory.
    UpdateControlFeed {
        /// The entries to add, unless the feed has them.
        added: Vec<Match>,
        /// The entries to withdraw, unless they have ended.
        removed: Vec<RuleId>,
    },
    /// Stores an invitation. Only replicas hold it.
    Invite(Invitation),
    /// Uses an invitation. Repeating it with the same application changes nothing.
    Enroll(SignedApplication),
    /// Adds an enrolled agent that a restored log lacks.
    RestoreHost {
        /// The identity in the agent's certificate.
        identity: PeerIdentity,
        /// The name of the agent's site.
        site_name: Arc<str>,
        /// The agent's name.
        name: String,
        /// The agent's peer address.
        address: SocketAddr,
    },
    /// Revokes every agent of a site, and ends its invitations.
    RevokeSite(SiteId),
    /// Merges a replica's state of the keys into the directory's.
    MergeKeys(KeyState),
    /// Records which keys an agent has. It fails unless that agent may get the current ones.
    RecordKeys(KeyReport),
}

impl DirectoryOperation {
    /// Returns whether an operator's token can request this operation.
    pub(crate) const fn is_for_operators(&self) -> bool {
        matches!(self, Self::Invite(_) | Self::RevokeSite(_))
    }
}

/// What an agent that asks for the current keys has shown to the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyReport {
    /// The identity in the agent's certificate.
    pub identity: PeerIdentity,
    /// The rotation step of the keys that the agent has stored.
    pub step: u32,
    /// If the certificate is retired, the step that replaces it.
    pub replacing_step: Option<u32>,
    /// The hash of the certificate's public key, if an intermediate has signed it. Only the recorded
    /// key is accepted, so that a stolen intermediate key gets no keys of the next generation.
    pub key_hash: Option<Digest>,
    /// The hash of the public key that is about to get a certificate.
    pub next_key_hash: Option<Digest>,
}

/// A change to the directory.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DirectoryChange {
    /// An inventory was merged.
    Inventory {
        /// The new directory, with only those sites that have changed.
        difference: Directory,
        /// All sites of the new directory, in order.
        site_ids: Vec<SiteId>,
    },
    /// An agent was added.
    Enrollment {
        /// The agent's site, with only that agent.
        site: Site,
        /// A revoked host of that site whose entry ends. It stays revoked.
        replaced: Option<ServerId>,
    },
    /// The state of the keys was replaced.
    Keys(KeyState),
}

impl DirectoryChange {
    pub(crate) fn build_enrollment(
        site: SiteId,
        site_name: &str,
        host: Host,
        replaced: Option<ServerId>,
    ) -> Self {
        let site = Site {
            is_in_inventory: false,
            ..Site::new(site, site_name, [host])
        };
        Self::Enrollment { site, replaced }
    }
}

/// The sentence that history shows.
impl fmt::Display for DirectoryChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Inventory {
                difference,
                site_ids,
            } => write!(
                formatter,
                "the inventory changed {} of {} sites",
                difference.sites.len(),
                site_ids.len()
            ),
            Self::Enrollment { site, .. } => site.iter_hosts().try_for_each(|host| {
                let (name, address) = (host.name, host.address);
                write!(
                    formatter,
                    "host {name} ({address}) joined site {}",
                    site.name
                )
            }),
            Self::Keys(keys) => write!(formatter, "the keys are at rotation step {}", keys.step),
        }
    }
}

impl Directory {
    pub(crate) fn apply_change(&mut self, change: &DirectoryChange) {
        match change {
            DirectoryChange::Inventory {
                difference,
                site_ids,
            } => {
                let all_sites = self.sites.iter().chain(&difference.sites);
                let mut sites: BTreeMap<_, _> = all_sites.map(|site| (site.id, site)).collect();
                let ordered = site_ids.iter().filter_map(|id| sites.remove(id).cloned());
                *self = Self {
                    sites: ordered.collect(),
                    ..difference.clone()
                };
            }
            DirectoryChange::Enrollment { site, replaced } => {
                self.has_enrolled_hosts = true;
                match self.sites.iter_mut().find(|other| other.id == site.id) {
                    Some(existing) => {
                        let hosts = existing.iter_hosts();
                        let kept = hosts.filter(|host| Some(host.server) != *replaced);
                        *existing = existing.with_hosts(kept.chain(site.iter_hosts())).into();
                    }
                    None => self.sites.push(site.clone().into()),
                }
            }
            DirectoryChange::Keys(keys) => self.keys.clone_from(keys),
        }
    }

    /// Returns the change that replaces the inventory's sites and hosts, and keeps the enrolled ones.
    pub(crate) fn plan_merge(
        &self,
        inventory: &Self,
        revoked_servers: &BTreeSet<ServerId>,
    ) -> Result<DirectoryChange, Refusal> {
        self.check_inventory(inventory, revoked_servers)?;
        let iter_enrolled = |id| {
            let hosts = self
                .get_site(id)
                .into_iter()
                .flat_map(|site| site.iter_hosts());
            hosts.filter(Host::is_enrolled)
        };
        let listed = inventory
            .sites
            .iter()
            .map(|site| site.with_hosts(site.iter_hosts().chain(iter_enrolled(site.id))));
        let unlisted = self.sites.iter().filter(|site| {
            inventory.get_site(site.id).is_none()
                && iter_enrolled(site.id).any(|host| !revoked_servers.contains(&host.server))
        });
        let unlisted = unlisted.map(|site| Site {
            labels: Vec::new(),
            is_in_inventory: false,
            ..site.with_hosts(iter_enrolled(site.id))
        });
        let mut sites: Vec<_> = listed.chain(unlisted).map(Arc::new).collect();
        let site_ids = sites.iter().map(|site| site.id).collect();
        sites.retain(|site| self.get_site(site.id) != Some(site));
        let difference = Self {
            sites,
            has_enrolled_hosts: self.has_enrolled_hosts,
            keys: self.keys.merge(&inventory.keys),
            ..inventory.clone()
        };
        Ok(DirectoryChange::Inventory {
            difference,
            site_ids,
        })
    }

    /// Refuses an inventory that gives a name, a number or an address of an enrolled host to another.
    fn check_inventory(
        &self,
        inventory: &Self,
        revoked_servers: &BTreeSet<ServerId>,
    ) -> Result<(), Refusal> {
        let refuse = |message| Err(RefusalKind::PreconditionFailed.with_message(message));
        let enrolled = self.iter_hosts().filter(|(_, host)| {
            host.role == Role::Agent
                && host.is_enrolled()
                && !revoked_servers.contains(&host.server)
        });
        let (mut names, mut addresses, mut sites) =
            (HashMap::new(), HashMap::new(), BTreeMap::new());
        for (site, host) in enrolled {
            names.insert(host.name.to_ascii_lowercase(), host.name);
            addresses.insert(host.address, host.name);
            sites.insert(site.id, site);
        }
        for site in sites.values() {
            let (name, id) = (&site.name, site.id.0);
            match (inventory.find_site(name), inventory.get_site(site.id)) {
                (Some(listed), None) if listed.id != site.id => {
                    return refuse(format!(
                        "hosts have joined site {name} under the number {id}, so the inventory needs `id = {id}` for it"
                    ));
                }
                (None, Some(listed)) if !site.is_in_inventory => {
                    return refuse(format!(
                        "the inventory's site {} has the number {id}, under which hosts have joined site {name}; give it another `id`",
                        listed.name
                    ));
                }
                _ => {}
            }
        }
        for (_, host) in inventory.iter_hosts().filter(|_| !names.is_empty()) {
            let by_name = names.get(&host.name.to_ascii_lowercase());
            if let Some(other) = by_name.or(addresses.get(&host.address))
                && !revoked_servers.contains(&host.server)
            {
                return refuse(format!(
                    "the inventory's host {} has the name or the address of the enrolled host {other}; remove or revoke one of them",
                    host.name
                ));
            }
        }
        Ok(())
    }
}
