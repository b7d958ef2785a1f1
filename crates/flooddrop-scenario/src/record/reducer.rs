//! Reduces a server's events to digests. At 3,000 changes a second, full records take 80 kB/s.
//!
//! Consecutive revisions that take effect together and concern only churn rules become one
//! [`RevisionRun`]. The checkers compare it with the log, which a few witnesses record in full.

use flooddrop_core::{Revision, RuleId};
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use super::{AgentRecord, Change, Timed, compute_digest};

/// Consecutive revisions that a server applied at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionRun {
    pub first: Revision,
    /// The number of revisions after `first`.
    pub further_count: u32,
    /// The wrapping sum of [`compute_revision_digest`] over the revisions.
    pub digest: u32,
}

impl RevisionRun {
    pub fn get_last(self) -> Revision {
        Revision(self.first.0 + u64::from(self.further_count))
    }
}

/// Hashes what is the same on every server that applies `change` as `revision`.
pub(crate) fn compute_revision_digest(revision: Revision, change: &Change) -> u32 {
    match change {
        Change::Upsert(rule) => compute_digest(&(revision, rule.compute_identity())),
        Change::End { id, reason } => compute_digest(&(revision, id, reason)),
        // No run includes such a change, so a run that claims its revision differs from the log.
        _ => compute_digest(&revision),
    }
}

/// Reduces the records of one process.
#[derive(Default)]
pub struct RecordReducer {
    /// The live rules that can match a flow. All their changes are kept.
    scored_rules: HashSet<RuleId>,
    records: Vec<Timed<AgentRecord>>,
}

impl RecordReducer {
    pub fn add_record(&mut self, time_s: f64, record: AgentRecord) {
        let Some((revision, digest)) = self.reduce_event(&record) else {
            return self.records.push((time_s, record));
        };
        if let Some((run_time_s, AgentRecord::Revisions(run))) = self.records.last_mut()
            && run_time_s.total_cmp(&time_s).is_eq()
            && run.get_last().next() == revision
        {
            run.further_count += 1;
            run.digest = run.digest.wrapping_add(digest);
        } else {
            let run = RevisionRun {
                first: revision,
                further_count: 0,
                digest,
            };
            self.records.push((time_s, AgentRecord::Revisions(run)));
        }
    }

    /// Returns the records since the previous call, in order.
    pub fn take_records(&mut self) -> impl Iterator<Item = Timed<AgentRecord>> {
        self.records.drain(..)
    }

    /// Returns the revision and the digest of `record`, unless it must be kept in full.
    fn reduce_event(&mut self, record: &AgentRecord) -> Option<(Revision, u32)> {
        let AgentRecord::Event { revision, change } = record else {
            return None;
        };
        let is_churn = match change {
            Change::Upsert(rule) if rule.definition.is_some() => {
                self.scored_rules.insert(rule.id);
                false
            }
            Change::Upsert(rule) => !self.scored_rules.remove(&rule.id),
            Change::End { id, .. } => !self.scored_rules.remove(id),
            Change::Snapshot { rules, .. } => {
                self.scored_rules = rules.iter().map(|rule| rule.id).collect();
                false
            }
            _ => false,
        };
        let revision = revision.filter(|_| is_churn)?;
        Some((revision, compute_revision_digest(revision, change)))
    }
}
