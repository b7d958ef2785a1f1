//! Assigns the numbers by which certificates, policy overrides and revocations name sites and hosts.
//!
//! A new fleet is numbered from 0. A site or host that is added later gets a hash of its name. A
//! counter would go back when `authority.json` is restored, and repeat a number that is in use.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use flooddrop_core::{ServerId, SiteId};
use serde::{Deserialize, Serialize};

use super::{FleetPlan, SitePlan};
use crate::{DirectoryHost, DirectorySite, FleetDirectory};

const HASHED_SITE_NUMBERS: Range<u32> = 4096..u16::MAX as u32;
const HASHED_SERVER_NUMBERS: Range<u32> = FleetDirectory::FIRST_HASHED_SERVER.0..u32::MAX;

/// The number of every site and host that was ever provisioned, by name.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Numbering {
    site_ids: BTreeMap<String, u32>,
    server_ids: BTreeMap<String, u32>,
}

impl Numbering {
    /// Numbers the sites and hosts of `plan`. `previous` is the directory of the last run.
    pub(super) fn build_directory(
        &mut self,
        plan: &FleetPlan,
        previous: &FleetDirectory,
        locked_ids: &BTreeMap<String, SiteId>,
    ) -> Result<FleetDirectory, String> {
        self.rename_sites(plan, previous);
        self.apply_site_ids(plan)?;
        for (name, id) in locked_ids {
            let id = u32::from(id.0);
            if self.site_ids.values().all(|other| *other != id) {
                self.site_ids.entry(name.clone()).or_insert(id);
            }
        }
        let site_names = plan.sites.iter().map(|site| &site.name);
        assign_numbers(&mut self.site_ids, site_names, &HASHED_SITE_NUMBERS)?;
        let host_names = plan.iter_hosts().map(|host| &host.name);
        assign_numbers(&mut self.server_ids, host_names, &HASHED_SERVER_NUMBERS)?;

        let ids = self.server_ids.iter();
        let mut directory = FleetDirectory {
            removed_hosts: ids
                .map(|(name, id)| (name.clone(), ServerId(*id)))
                .collect(),
            ..FleetDirectory::default()
        };
        for site in &plan.sites {
            let hosts = site.hosts.iter().filter_map(|host| {
                Some(DirectoryHost {
                    name: host.name.clone(),
                    role: host.get_role(),
                    server: directory.removed_hosts.remove(&host.name)?,
                    address: host.peer_address,
                })
            });
            let id = self.site_ids[&site.name].try_into();
            directory.sites.push(DirectorySite {
                id: SiteId(id.map_err(|_| format!("site {:?} has no valid number", site.name))?),
                name: site.name.clone(),
                labels: (plan.site_labels.get(&site.name).cloned()).unwrap_or_default(),
                hosts: hosts.collect(),
            });
        }
        Ok(directory)
    }

    /// Gives sites the numbers that `plan` states, unless another of its sites has one of them.
    fn apply_site_ids(&mut self, plan: &FleetPlan) -> Result<(), String> {
        for (name, id) in &plan.site_ids {
            let has_id = |site: &&SitePlan| match plan.site_ids.get(&site.name) {
                Some(other) => other == id,
                None => self.site_ids.get(&site.name) == Some(&id.0.into()),
            };
            if let Some(other) = plan
                .sites
                .iter()
                .filter(has_id)
                .find(|site| site.name != *name)
            {
                return Err(format!(
                    "site {name:?} has the id {}, which is the number of site {:?}",
                    id.0, other.name
                ));
            } else if u32::from(id.0) >= HASHED_SITE_NUMBERS.end {
                return Err(format!("site {name:?} has the id {}, expected less", id.0));
            }
            self.site_ids.retain(|_, other| *other != u32::from(id.0));
            self.site_ids.insert(name.clone(), id.0.into());
        }
        Ok(())
    }

    /// Moves a site's number to the name under which its hosts are now listed, unless some of them
    /// are still under the old name. A host is recognized by its name or else by its address.
    fn rename_sites(&mut self, plan: &FleetPlan, previous: &FleetDirectory) {
        let (mut ids_by_name, mut ids_by_address) = (HashMap::new(), HashMap::new());
        for (site, host) in previous.iter_hosts() {
            ids_by_name.insert(&host.name, u32::from(site.id.0));
            ids_by_address.insert(host.address, u32::from(site.id.0));
        }
        let list_previous_ids = |site: &SitePlan| -> Vec<u32> {
            let ids = site.hosts.iter().filter_map(|host| {
                ids_by_name
                    .get(&host.name)
                    .or(ids_by_address.get(&host.peer_address))
            });
            ids.copied().collect()
        };
        let (mut kept_ids, mut other_sites) = (HashSet::new(), Vec::new());
        for site in &plan.sites {
            let previous_ids = list_previous_ids(site);
            match self.site_ids.get(&site.name) {
                Some(id) if previous_ids.contains(id) => drop(kept_ids.insert(*id)),
                _ => other_sites.push((&site.name, previous_ids)),
            }
        }
        for (name, previous_ids) in other_sites {
            let count_hosts = |id: &&u32| previous_ids.iter().filter(|other| other == id).count();
            let free_ids = previous_ids.iter().filter(|id| !kept_ids.contains(id));
            if let Some(&id) = free_ids.max_by_key(count_hosts) {
                kept_ids.insert(id);
                self.site_ids.retain(|_, other| *other != id);
                self.site_ids.insert(name.clone(), id);
            }
        }
    }
}

/// Returns all of `numbers`, from the one that is the hash of `name` on.
fn iter_hashed_numbers(name: &str, numbers: &Range<u32>) -> impl Iterator<Item = u32> + use<> {
    let hash = blake3::hash(name.to_ascii_lowercase().as_bytes());
    let Range { start, end } = *numbers;
    let first = start + u32::from_le_bytes(hash.as_bytes().as_chunks().0[0]) % (end - start);
    (first..end).chain(start..first)
}

/// Returns the number that `init` would give the added site `name`, skipping those that `is_used`.
pub fn choose_site_id(name: &str, is_used: impl Fn(SiteId) -> bool) -> Option<SiteId> {
    let numbers = iter_hashed_numbers(name, &HASHED_SITE_NUMBERS);
    (numbers.filter_map(|number| number.try_into().ok().map(SiteId))).find(|id| !is_used(*id))
}

/// Adds each of `names` that `numbers` lacks. A change of letter case keeps the number.
fn assign_numbers<'a>(
    numbers: &mut BTreeMap<String, u32>,
    names: impl Iterator<Item = &'a String>,
    hashed_numbers: &Range<u32>,
) -> Result<(), String> {
    if numbers.is_empty() {
        numbers.extend(names.cloned().zip(0..));
        return Ok(());
    }
    let mut used_numbers: HashSet<u32> = numbers.values().copied().collect();
    let spellings: HashMap<_, _> = numbers
        .keys()
        .map(|name| (name.to_ascii_lowercase(), name.clone()))
        .collect();
    for name in names {
        let key = name.to_ascii_lowercase();
        let number = numbers
            .remove(name)
            .or_else(|| numbers.remove(spellings.get(&key)?))
            .or_else(|| {
                iter_hashed_numbers(name, hashed_numbers).find(|it| used_numbers.insert(*it))
            });
        numbers.insert(
            name.clone(),
            number.ok_or_else(|| format!("no number is left for {name:?}"))?,
        );
    }
    Ok(())
}
