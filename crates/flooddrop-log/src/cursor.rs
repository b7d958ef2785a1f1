//! Positions in the log, and the epochs that decide whether one position descends from another.

use flooddrop_core::Revision;
use serde::{Deserialize, Serialize};

/// A position between two batches. The default is the empty state, which precedes every log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    /// The log's identity, chosen by its first leader. It is 0 only in the empty state.
    pub log_id: u64,
    /// Increases with each recovery after the loss of a majority.
    pub epoch: u64,
    /// The last change applied.
    pub revision: Revision,
    /// The running hash of all batches up to `revision`.
    pub hash: u64,
}

impl Cursor {
    /// Returns whether no change has been applied.
    pub const fn is_empty(&self) -> bool {
        self.revision.0 == 0
    }

    /// Returns whether this position is `mark` or a later one of the same log.
    pub fn has_reached(&self, mark: &Self) -> bool {
        mark.is_empty()
            || self == mark
            || self.log_id == mark.log_id
                && (self.epoch, self.revision) > (mark.epoch, mark.revision)
    }
}

/// How another position relates to this node's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Relation {
    Equal,
    /// This node's state contains all of the other's changes.
    Behind,
    /// The other has changes that this node has yet to receive.
    Ahead,
    /// The other has changes that this log will never have.
    Diverged,
}

/// The log's earlier epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// Each earlier epoch, with its last revision that the recovery kept.
    pub(crate) ended_epochs: Vec<(u64, Revision)>,
    /// The wall-clock time at which an operator last told diverged agents to adopt this log, or 0.
    pub(crate) adopted_at_unix_ms: u64,
}

impl Lineage {
    pub(crate) fn compare_cursors(&self, own: &Cursor, other: &Cursor) -> Relation {
        if other == own {
            Relation::Equal
        } else if other.has_reached(own) {
            Relation::Ahead
        } else if other.is_empty() || other.log_id == own.log_id && self.is_ancestor(own, other) {
            Relation::Behind
        } else {
            Relation::Diverged
        }
    }

    fn is_ancestor(&self, own: &Cursor, other: &Cursor) -> bool {
        other.epoch == own.epoch && other.revision < own.revision
            || self
                .ended_epochs
                .iter()
                .any(|&(epoch, last)| epoch == other.epoch && other.revision <= last)
    }
}
