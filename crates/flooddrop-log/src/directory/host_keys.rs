//! Which keys each agent has confirmed. It decides who may get the keys of the next rotation step.

use std::collections::BTreeMap;
use std::sync::Arc;

use flooddrop_core::{Digest, ServerId};
use serde::{Deserialize, Serialize};

use super::{Host, KeyReport};
use crate::{Refusal, RefusalKind};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Entry {
    step: u32,
    key_hash: Option<Digest>,
    /// It replaces `key_hash` only once the agent uses it, so a lost reply excludes no agent.
    next_key_hash: Option<Digest>,
    /// False after a recovery, which may have lost a renewal.
    is_current: bool,
}

/// The keys of each agent. Only replicas hold them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HostKeys {
    entries: Arc<BTreeMap<ServerId, Entry>>,
    /// Whether a recovery may have lost whole entries.
    may_lack_entries: bool,
}

impl HostKeys {
    /// Returns the last rotation step that `server` has confirmed.
    pub fn get_step(&self, server: ServerId) -> u32 {
        self.entries.get(&server).map_or(0, |entry| entry.step)
    }

    pub(crate) fn add_host(&mut self, server: ServerId, key_hash: Digest) {
        let entry = Entry {
            key_hash: Some(key_hash),
            is_current: true,
            ..Entry::default()
        };
        Arc::make_mut(&mut self.entries).insert(server, entry);
    }

    pub(crate) fn remove_host(&mut self, server: ServerId) {
        Arc::make_mut(&mut self.entries).remove(&server);
    }

    /// Makes the next report of each agent replace its key.
    pub(crate) fn mark_outdated(&mut self) {
        self.may_lack_entries = true;
        for entry in Arc::make_mut(&mut self.entries).values_mut() {
            entry.is_current = false;
        }
    }

    pub(crate) fn record_report(&mut self, report: &KeyReport) -> Result<(), Refusal> {
        let server = report.identity.server;
        let refuse =
            |cause| Err(RefusalKind::Unauthorized.with_message(format!("server {server} {cause}")));
        let mut entry = self.entries.get(&server).copied().unwrap_or(Entry {
            // An enrollment makes an entry, so this host is from an earlier log.
            is_current: !self.may_lack_entries && !Host::has_enrolled_number(server),
            ..Entry::default()
        });
        if report.replacing_step.is_some_and(|step| entry.step >= step) {
            return refuse("has replaced this certificate with a newer one");
        }
        // The authority itself signs only the certificates of the inventory's hosts.
        let is_other_key = match report.key_hash {
            None => Host::has_enrolled_number(server),
            hash => entry.is_current && ![entry.key_hash, entry.next_key_hash].contains(&hash),
        };
        if is_other_key {
            return refuse("has another key than this certificate");
        }
        if report.replacing_step.is_none() {
            entry.step = entry.step.max(report.step);
        }
        (entry.key_hash, entry.is_current) = (report.key_hash.or(entry.key_hash), true);
        let pending = entry
            .next_key_hash
            .filter(|_| entry.next_key_hash != entry.key_hash);
        entry.next_key_hash = report.next_key_hash.or(pending);
        Arc::make_mut(&mut self.entries).insert(server, entry);
        Ok(())
    }
}
