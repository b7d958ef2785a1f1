//! The state that every server holds, and the records that advance it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{Endpoint, Match, Policy, Revision, RuleId, ServerId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::change::decode_changes;
use crate::cursor::{Lineage, Relation};
use crate::format::{decode, encode, serialize_bytes};
use crate::{AppliedChange, Change, Cursor, EncodedRule, FormatError, RuleTable, Suppression};

/// Few enough that what they access stays in the level 1 cache.
const CHANGES_PER_PREFETCH: usize = 64;

/// The unit of the stream and of an agent's disk.
#[derive(Serialize, Deserialize)]
enum Record<'a, State> {
    #[serde(borrow)]
    Batch(Batch<'a>),
    Snapshot(State),
}

/// The changes of one command.
#[derive(Serialize, Deserialize)]
struct Batch<'a> {
    previous: Cursor,
    /// The hash of `changes`, seeded with `previous.hash`.
    hash: u64,
    time_ms: u64,
    /// An encoded `Vec<Change>`.
    #[serde(serialize_with = "serialize_bytes")]
    changes: &'a [u8],
}

/// What a record did to the state.
#[derive(Debug)]
pub enum AppliedRecord {
    /// It applied these changes.
    Batch(Vec<AppliedChange>),
    /// It replaced this state.
    Snapshot(Box<LogState>),
}

/// A record was refused, and the state is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// It does not decode.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// It is a batch that is not the next, or a snapshot that does not descend from the state.
    #[error("the record at {record:?} does not continue the state at {state:?}")]
    OutOfOrder {
        /// The position that the batch starts from, or that of the snapshot.
        record: Cursor,
        /// The state's position.
        state: Cursor,
    },
    /// Its changes do not have the running hash that it states.
    #[error("the batch after revision {0} does not match its running hash")]
    HashMismatch(Revision),
}

/// Rules, allowlist, policy, suppressions and revocations at one revision.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogState {
    cursor: Cursor,
    lineage: Lineage,
    time_ms: u64,
    policy: Arc<Policy>,
    policy_revision: Revision,
    suppressions: BTreeMap<RuleId, Suppression>,
    revoked_servers: BTreeSet<ServerId>,
    replicas: Vec<Endpoint>,
    rules: RuleTable,
}

impl LogState {
    /// Returns the position in the log.
    pub const fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Returns the revision of the last change.
    pub const fn revision(&self) -> Revision {
        self.cursor.revision
    }

    /// Returns the latest log time heard. Log time starts at the first leader's Unix time and
    /// advances with the leaders' monotonic clocks, so it omits any time when all replicas were down.
    pub const fn time_ms(&self) -> u64 {
        self.time_ms
    }

    /// Returns the policy.
    pub const fn policy(&self) -> &Arc<Policy> {
        &self.policy
    }

    /// Returns the revision that wrote the policy, which is its entity tag.
    pub const fn policy_revision(&self) -> Revision {
        self.policy_revision
    }

    /// Returns the live rules.
    pub const fn rules(&self) -> &RuleTable {
        &self.rules
    }

    /// Returns the suppressions in force, by the ID of the withdrawn rule.
    pub const fn suppressions(&self) -> &BTreeMap<RuleId, Suppression> {
        &self.suppressions
    }

    /// Returns the servers whose credentials are revoked.
    pub const fn revoked_servers(&self) -> &BTreeSet<ServerId> {
        &self.revoked_servers
    }

    /// Returns the replicas, as the last leader's configuration lists them.
    pub fn replicas(&self) -> &[Endpoint] {
        &self.replicas
    }

    /// Returns a suppression that covers `matcher` or that `matcher` covers.
    pub fn find_suppression(&self, matcher: &Match) -> Option<&Suppression> {
        self.suppressions
            .values()
            .find(|suppression| are_nested(&suppression.matcher, matcher))
    }

    /// Encodes a record that brings any earlier state, the empty one included, to this one.
    pub fn encode_snapshot(&self) -> Bytes {
        encode(&Record::Snapshot(self))
    }

    /// Applies the next batch or a newer snapshot, atomically.
    pub fn apply_record(&mut self, record: &Bytes) -> Result<AppliedRecord, RecordError> {
        let state = self.cursor;
        match decode::<Record<Box<Self>>>(record)? {
            Record::Batch(batch) if batch.previous == state => self.apply_batch(record, &batch),
            Record::Snapshot(mut other) if other.can_replace(&state, self.adopted_at_unix_ms()) => {
                std::mem::swap(self, &mut other);
                Ok(AppliedRecord::Snapshot(other))
            }
            Record::Batch(batch) => Err(RecordError::OutOfOrder {
                record: batch.previous,
                state,
            }),
            Record::Snapshot(other) => Err(RecordError::OutOfOrder {
                record: other.cursor,
                state,
            }),
        }
    }

    fn apply_batch(&mut self, record: &Bytes, batch: &Batch) -> Result<AppliedRecord, RecordError> {
        if xxh3_64_with_seed(batch.changes, self.cursor.hash) != batch.hash {
            return Err(RecordError::HashMismatch(self.revision()));
        }
        let mut changes = decode_changes(record, batch.changes)?;
        self.cursor.hash = batch.hash;
        self.time_ms = batch.time_ms;
        let mut ids = Vec::with_capacity(CHANGES_PER_PREFETCH);
        for group in changes.chunks_mut(CHANGES_PER_PREFETCH) {
            let changes = group.iter().map(|applied| &applied.change);
            let replacements = changes.filter(|change| !matches!(change, Change::Create(_)));
            ids.clear();
            ids.extend(replacements.filter_map(Change::get_rule_id));
            self.rules.prefetch_rules(&ids);
            for applied in group {
                applied.previous = self.apply_change(&applied.change);
                applied.revision = self.revision();
            }
        }
        self.rules.repack_rules(batch.changes.len());
        Ok(AppliedRecord::Batch(changes))
    }

    /// Applies one change, and returns the version of a rule that it replaced or ended. The state
    /// machine and subscribers share this, so they cannot disagree.
    pub(crate) fn apply_change(&mut self, change: &Change) -> Option<EncodedRule> {
        let revision = self.revision().next();
        let mut previous = None;
        match change {
            Change::Create(rule) | Change::Update(rule) => {
                previous = self.rules.insert(rule.clone());
            }
            Change::Expire(id) | Change::Merge { id, .. } => previous = self.rules.remove(*id),
            Change::Withdraw {
                id, suppression, ..
            } => {
                previous = self.rules.remove(*id);
                self.suppressions.extend(
                    suppression
                        .as_deref()
                        .map(|entry| (entry.id, entry.clone())),
                );
            }
            Change::Policy(policy, _) => {
                (self.policy, self.policy_revision) = (Arc::clone(policy), revision);
            }
            Change::Suppress(suppression) => {
                self.suppressions
                    .insert(suppression.id, (**suppression).clone());
            }
            Change::EndSuppression(id) => {
                self.suppressions.remove(id);
            }
            Change::Revocation(server, true) => {
                self.revoked_servers.insert(*server);
            }
            Change::Revocation(server, false) => {
                self.revoked_servers.remove(server);
            }
            Change::Epoch { log_id, epoch } => {
                if !self.cursor.is_empty() {
                    self.lineage
                        .ended_epochs
                        .push((self.cursor.epoch, self.cursor.revision));
                }
                (self.cursor.log_id, self.cursor.epoch) = (*log_id, *epoch);
            }
            Change::Replicas(replicas) => self.replicas.clone_from(replicas),
            Change::Adopt { unix_ms } => self.lineage.adopted_at_unix_ms = *unix_ms,
        }
        self.cursor.revision = revision;
        previous
    }

    /// Advances the running hash over `changes`, which were applied since `previous`, and returns
    /// their record.
    pub(crate) fn finish_batch(&mut self, previous: Cursor, changes: &[Change]) -> Bytes {
        let changes = encode(changes);
        let hash = xxh3_64_with_seed(&changes, previous.hash);
        self.cursor.hash = hash;
        self.rules.repack_rules(changes.len());
        encode(&Record::<&Self>::Batch(Batch {
            previous,
            hash,
            time_ms: self.time_ms,
            changes: &changes,
        }))
    }

    /// Raises the log time to `time_ms`.
    pub(crate) fn advance_time(&mut self, time_ms: u64) {
        self.time_ms = self.time_ms.max(time_ms);
    }

    pub(crate) const fn adopted_at_unix_ms(&self) -> u64 {
        self.lineage.adopted_at_unix_ms
    }

    pub(crate) fn compare_cursor(&self, other: &Cursor) -> Relation {
        self.lineage.compare_cursors(&self.cursor, other)
    }

    /// Returns whether a subscriber at `cursor` may take this state as its snapshot.
    pub(crate) fn can_replace(&self, cursor: &Cursor, adopted_at_unix_ms: u64) -> bool {
        match self.compare_cursor(cursor) {
            Relation::Behind => true,
            Relation::Diverged => self.adopted_at_unix_ms() > adopted_at_unix_ms,
            Relation::Equal | Relation::Ahead => false,
        }
    }
}

/// Returns whether either match covers the other.
pub(crate) fn are_nested(left: &Match, right: &Match) -> bool {
    left.covers(right) || right.covers(left)
}
