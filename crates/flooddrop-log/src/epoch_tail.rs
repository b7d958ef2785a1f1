//! The last positions of an epoch, with their hashes.
//!
//! A recovery or backup applies entries that may never have been committed. A later leader can have
//! given their revisions to other changes, so a revision alone does not show that the log kept it.

use std::collections::VecDeque;

use flooddrop_core::Revision;
use serde::{Deserialize, Serialize};

use crate::Cursor;

/// More batches than a leader appends before it notices that it has lost its majority.
const MAX_POSITIONS: usize = 1024;

/// Consecutive positions of one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochTail {
    epoch: u64,
    /// Revisions and running hashes, oldest first.
    positions: VecDeque<(Revision, u64)>,
}

impl EpochTail {
    pub(crate) fn push_cursor(&mut self, cursor: Cursor) {
        if self.positions.len() >= MAX_POSITIONS {
            self.positions.pop_front();
        }
        self.epoch = cursor.epoch;
        self.positions.push_back((cursor.revision, cursor.hash));
    }

    pub(crate) fn get_last_revision(&self) -> Revision {
        self.positions.back().map_or(Revision(0), |(last, _)| *last)
    }

    /// Returns whether `cursor` lies among these revisions, but is none of these positions.
    pub(crate) fn excludes_cursor(&self, cursor: &Cursor) -> bool {
        let first = self.positions.front();
        cursor.epoch == self.epoch
            && first.is_some_and(|(first, _)| *first <= cursor.revision)
            && cursor.revision <= self.get_last_revision()
            && !self.positions.contains(&(cursor.revision, cursor.hash))
    }
}
