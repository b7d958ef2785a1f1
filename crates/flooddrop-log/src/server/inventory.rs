//! Commits the leader's inventory: the directory or, below feature level 4, the site sizes, and the
//! control allowlist.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{FeatureLevel, MonotonicTime, ServerId, SiteId};

use super::LogServer;
use crate::{Directory, DirectoryOperation, Operation, Refusal, RefusalKind};

/// The operation can be megabytes, so one that is uncommitted or refused is not in every entry.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

impl LogServer {
    /// Returns the operation for the next command at `level`, if the log lacks this inventory.
    pub(super) fn poll_inventory(
        &mut self,
        now: MonotonicTime,
        level: FeatureLevel,
    ) -> Option<Operation> {
        if level < FeatureLevel::V2 || now < self.next_inventory_at {
            return None;
        }
        if level >= FeatureLevel::V4 && self.inventory.is_some() {
            self.next_inventory_at = now + RETRY_INTERVAL;
            return Some(Operation::Directory(self.plan_merge()?.into()));
        }
        if !self.site_sizes.replaces(self.state().site_sizes()) && !self.is_control_feed_damaged() {
            return None;
        }
        self.next_inventory_at = now + RETRY_INTERVAL;
        Some(Operation::SetInventory {
            site_sizes: self.site_sizes.clone(),
            control_allowlist: self.control_allowlist.clone(),
        })
    }

    /// Sets the inventory that this replica, as the leader, merges into the log's directory.
    pub fn set_inventory(&mut self, inventory: Arc<Directory>) {
        self.inventory = Some(inventory);
    }

    /// Returns why the log's directory cannot take this replica's inventory.
    pub fn find_inventory_conflict(&self) -> Option<Refusal> {
        self.machine.plan_merge(self.inventory.as_ref()?).err()
    }

    /// A new log's first command has the directory. A restarted leader must not issue that while it
    /// replays an older log, or a replica of the previous release would stop at it.
    pub(super) fn is_genesis_delayed(&self) -> bool {
        self.inventory.is_some()
            && self.state().cursor().is_empty()
            && self.empty_read_time < self.leader_since
    }

    fn plan_merge(&self) -> Option<DirectoryOperation> {
        let (inventory, current) = (self.inventory.as_ref()?, self.state().directory());
        if let Ok(Some(_)) = self.machine.plan_merge(inventory) {
            return Some(DirectoryOperation::MergeInventory {
                inventory: Arc::clone(inventory),
                control_allowlist: match current {
                    Some(directory) if directory.has_enrolled_hosts => Vec::new(),
                    _ => self.control_allowlist.clone(),
                },
            });
        }
        let keys = &current?.keys;
        (keys.merge(&inventory.keys) != *keys)
            .then(|| DirectoryOperation::MergeKeys(inventory.keys.clone()))
    }

    /// Checks that `confirmed` has every agent of the latest inventory that this replica knows.
    pub(super) fn check_confirmed_servers(
        &self,
        confirmed: &BTreeMap<SiteId, Vec<ServerId>>,
    ) -> Result<(), Refusal> {
        let build_refusal = |cause| {
            RefusalKind::PreconditionFailed.with_message(format!(
                "{cause}; install its current files, or force the change"
            ))
        };
        let committed = self.state().site_sizes();
        let sizes = if self.site_sizes.replaces(committed) {
            &self.site_sizes
        } else {
            committed
        };
        for (site, count) in &sizes.server_counts {
            let confirmed_count = confirmed.get(site).map_or(0, Vec::len);
            if confirmed_count < *count as usize {
                return Err(build_refusal(format!(
                    "site {site} has {count} servers, but this agent's directory.json lists {confirmed_count}, so their release is unknown"
                )));
            }
        }
        // A replaced server changes no count, and the directories of 0.1.0 have no version.
        let known: BTreeSet<_> = confirmed
            .values()
            .flatten()
            .chain(self.state().revoked_servers())
            .collect();
        match self.agents.iter().find(|agent| !known.contains(agent)) {
            Some(agent) if *sizes == self.site_sizes => Err(build_refusal(format!(
                "server {agent} is not in this agent's directory.json, so its release is unknown"
            ))),
            _ => Ok(()),
        }
    }

    /// Below feature level 3, an operator could end entries. A leader compares until they match once.
    fn is_control_feed_damaged(&mut self) -> bool {
        if self.is_control_feed_verified
            || self.state().feature_level() < FeatureLevel::V3
            || self.site_sizes.server_counts.is_empty()
            || self.site_sizes != *self.state().site_sizes()
        {
            return false;
        }
        self.is_control_feed_verified = self.machine.has_control_feed(&self.control_allowlist);
        !self.is_control_feed_verified
    }
}
