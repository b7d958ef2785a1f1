//! The in-memory form of everything that a replica stores.

use std::collections::{BTreeMap, BTreeSet};

use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};

use crate::types::{Entry, LogId, NodeId, Snapshot, Vote};

/// One change to a [`LogImage`], and one frame of the log file.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Record {
    /// Comes directly after the header, and stands for all entries up to its own.
    Snapshot(Snapshot),
    Vote(Vote),
    Entry(Entry),
    /// Removes the entries from this index on.
    Truncate(u64),
}

#[derive(Clone, Debug, Default)]
pub(crate) struct LogImage {
    pub(crate) snapshot: Option<Snapshot>,
    pub(crate) vote: Option<Vote>,
    pub(crate) last_purged: Option<LogId>,
    pub(crate) entries: BTreeMap<u64, Entry>,
}

impl LogImage {
    pub(crate) fn from_snapshot(snapshot: Snapshot) -> Self {
        Self {
            last_purged: snapshot.meta.last_log_id,
            snapshot: Some(snapshot),
            ..Self::default()
        }
    }

    pub(crate) fn last_log_id(&self) -> Option<LogId> {
        let last_entry = self.entries.values().next_back();
        last_entry.map(|entry| entry.log_id).or(self.last_purged)
    }

    /// The voters according to the last membership, committed or not.
    pub(crate) fn find_voter_sets(&self) -> Vec<BTreeSet<NodeId>> {
        let in_entries = self
            .entries
            .values()
            .rev()
            .find_map(|entry| match &entry.payload {
                EntryPayload::Membership(membership) => Some(membership),
                _ => None,
            });
        in_entries
            .or_else(|| Some(self.snapshot.as_ref()?.meta.last_membership.membership()))
            .map(|membership| membership.get_joint_config().clone())
            .unwrap_or_default()
    }

    /// Skips a tail that conflicts with the snapshot, so that no crash can leave it on disk: one from an
    /// older leader than the snapshot's, or one that follows another entry at the snapshot's index.
    pub(crate) fn iter_entries_after_snapshot(&self) -> impl Iterator<Item = &Entry> {
        let snapshot_log_id = self.snapshot_log_id();
        let has_conflict = snapshot_log_id.is_some_and(|log_id| {
            let entry = self.entries.get(&log_id.index);
            entry.is_some_and(|entry| entry.log_id != log_id)
        });
        self.entries
            .range(snapshot_log_id.next_index()..)
            .map(|(_, entry)| entry)
            .take_while(move |entry| !has_conflict && Some(entry.log_id) > snapshot_log_id)
    }

    pub(super) fn snapshot_log_id(&self) -> Option<LogId> {
        self.snapshot.as_ref()?.meta.last_log_id
    }

    pub(super) fn apply_record(&mut self, record: Record) {
        match record {
            Record::Snapshot(snapshot) => *self = Self::from_snapshot(snapshot),
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Entry(entry) => drop(self.entries.insert(entry.log_id.index, entry)),
            Record::Truncate(index) => drop(self.entries.split_off(&index)),
        }
    }

    /// Returns the records that follow the snapshot in a new file.
    pub(super) fn list_records_after_snapshot(&self) -> Vec<Record> {
        let entries = self
            .iter_entries_after_snapshot()
            .cloned()
            .map(Record::Entry);
        self.vote
            .map(Record::Vote)
            .into_iter()
            .chain(entries)
            .collect()
    }
}
