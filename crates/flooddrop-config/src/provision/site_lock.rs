//! The file beside the inventory that records the numbers of renamed sites.
//!
//! An added site is numbered by its first name. After a rename, neither the inventory nor an older
//! backup of the output directory has that name.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use flooddrop_core::SiteId;
use serde::{Deserialize, Serialize};

use crate::{ConfigError, FleetDirectory, read_toml_file, write_file_durably};

const HEADER: &str = "# The numbers of renamed sites. `flooddrop init` writes this file; keep it with the inventory.\n";

/// Site numbers by fleet ID and site name. Several fleets can be provisioned from one inventory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteLock {
    #[serde(default)]
    fleet: BTreeMap<String, BTreeMap<String, SiteId>>,
}

impl SiteLock {
    pub(super) fn get_path(inventory_file: &Path) -> PathBuf {
        inventory_file.with_added_extension("lock")
    }

    pub(super) fn load_if_present(path: &Path) -> Result<Self, ConfigError> {
        if path.exists() {
            read_toml_file(path)
        } else {
            Ok(Self::default())
        }
    }

    pub(super) fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let text = toml::to_string(self).map_err(|error| ConfigError::new(path, error))?;
        write_file_durably(path, [HEADER, &text].concat().as_bytes(), 0o644)
    }

    pub(super) fn get_site_ids(&self, fleet_id: u64) -> BTreeMap<String, SiteId> {
        self.fleet
            .get(&fleet_id.to_string())
            .cloned()
            .unwrap_or_default()
    }

    /// Returns a copy that lists those sites of `current` that were renamed, now or earlier.
    pub(super) fn with_renames(
        &self,
        fleet_id: u64,
        previous: &FleetDirectory,
        current: &FleetDirectory,
    ) -> Self {
        let mut lock = self.clone();
        let recorded = lock.fleet.remove(&fleet_id.to_string()).unwrap_or_default();
        let previous_names: BTreeMap<_, _> = previous
            .sites
            .iter()
            .map(|site| (site.id, &site.name))
            .collect();
        let renamed = current.sites.iter().filter(|site| {
            recorded.contains_key(&site.name)
                || previous_names
                    .get(&site.id)
                    .is_some_and(|name| **name != site.name)
        });
        for site in renamed {
            let site_ids = lock.fleet.entry(fleet_id.to_string()).or_default();
            site_ids.insert(site.name.clone(), site.id);
        }
        lock
    }
}
