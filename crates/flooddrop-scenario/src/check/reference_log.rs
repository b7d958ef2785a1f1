//! The rule log, reconstructed from the events of all servers.

use flooddrop_core::{Action, Revision, RuleId};
use foldhash::{HashMap, HashSet};

use crate::record::{
    AgentRecord, Change, HostRecord, RecordedOutcome, RecordedWrite, RevisionRun, RuleDefinition,
    RuleRecord, RuleSetDigest, Timed, compute_revision_digest,
};

/// What is known about one revision.
#[derive(Debug)]
pub(crate) struct LogEntry {
    pub(crate) revision: Revision,
    /// The earliest time at which a server applied, or a client was told of, this or a later revision.
    pub(crate) commit_s: f64,
    /// The change as it was first applied. `None` if servers saw it only in snapshots.
    pub(crate) change: Option<Change>,
    /// The rules after this revision. `None` if an earlier change is unknown.
    pub(crate) state: Option<RuleSetSummary>,
    /// The number of entries from this one on that have the same `commit_s`.
    pub(super) batch_length: usize,
    /// The wrapping sum of the digests of the known changes before this one, and their number.
    earlier_changes: (u32, u64),
}

impl LogEntry {
    /// Returns `earlier_changes` with this entry's change, if it is known.
    fn sum_known_changes(&self) -> (u32, u64) {
        let (digest, count) = self.earlier_changes;
        self.change.as_ref().map_or((digest, count), |change| {
            let own_digest = compute_revision_digest(self.revision, change);
            (digest.wrapping_add(own_digest), count + 1)
        })
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RuleSetSummary {
    pub(crate) digest: RuleSetDigest,
    allow_rule_count: u64,
}

impl RuleSetSummary {
    /// Returns the number of rules that count toward the rule limit.
    pub(crate) fn count_limited_rules(self) -> u64 {
        self.digest.rule_count - self.allow_rule_count
    }
}

/// Collects revisions in any order.
#[derive(Default)]
pub(crate) struct ReferenceLogBuilder {
    entries: HashMap<Revision, LogEntry>,
    definitions: HashSet<RuleDefinition>,
    /// The snapshots that list all their rules, from which the state can be followed.
    complete_snapshots: HashMap<Revision, Vec<RuleRecord>>,
}

impl ReferenceLogBuilder {
    pub(crate) fn add_revision(
        &mut self,
        revision: Revision,
        time_s: f64,
        change: Option<&Change>,
    ) {
        let new_entry = || LogEntry {
            revision,
            commit_s: time_s,
            change: None,
            state: None,
            batch_length: 1,
            earlier_changes: (0, 0),
        };
        let entry = self.entries.entry(revision).or_insert_with(new_entry);
        if let Some(change) = change.filter(|_| entry.change.is_none() || time_s < entry.commit_s) {
            entry.change = Some(change.clone());
        }
        entry.commit_s = entry.commit_s.min(time_s);
    }

    pub(crate) fn add_server(&mut self, records: &[Timed<AgentRecord>]) {
        for (time_s, record) in records {
            if let AgentRecord::Revisions(run) = record {
                self.add_revision(run.get_last(), *time_s, None);
            } else if let AgentRecord::Event { change, .. } = record {
                let rules = change.list_rules().iter();
                self.definitions
                    .extend(rules.filter_map(|rule| rule.definition.as_deref().cloned()));
            }
            let AgentRecord::Event {
                revision: Some(revision),
                change,
            } = record
            else {
                continue;
            };
            let Change::Snapshot { rules, digest } = change else {
                self.add_revision(*revision, *time_s, Some(change));
                continue;
            };
            self.add_revision(*revision, *time_s, None);
            let global_rules = || rules.iter().filter(|rule| !rule.id.is_local());
            if global_rules().count() as u64 == digest.rule_count {
                self.complete_snapshots
                    .entry(*revision)
                    .or_insert_with(|| global_rules().cloned().collect());
            }
        }
    }

    pub(crate) fn merge_builder(mut self, other: Self) -> Self {
        for entry in other.entries.values() {
            self.add_revision(entry.revision, entry.commit_s, entry.change.as_ref());
        }
        self.definitions.extend(other.definitions);
        for (revision, rules) in other.complete_snapshots {
            self.complete_snapshots.entry(revision).or_insert(rules);
        }
        self
    }

    pub(crate) fn build_log(mut self, host_records: &[Timed<HostRecord>]) -> ReferenceLog {
        let mut final_revision = None;
        for (time_s, record) in host_records {
            match record {
                HostRecord::Operation(RecordedWrite {
                    outcome: RecordedOutcome::Saved(receipt),
                    ..
                }) => self.add_revision(receipt.revision, *time_s, None),
                HostRecord::FinalLogEntry { revision, change } => {
                    self.entries
                        .entry(*revision)
                        .and_modify(|entry| entry.change = None);
                    self.add_revision(*revision, *time_s, Some(change));
                    final_revision = Some(*revision);
                }
                _ => {}
            }
        }
        let mut entries: Vec<_> = self.entries.into_values().collect();
        entries.sort_unstable_by_key(|entry| entry.revision);
        let (mut earliest_s, mut batch_length) = (f64::INFINITY, 0);
        for entry in entries.iter_mut().rev() {
            if entry.commit_s < earliest_s {
                (earliest_s, batch_length) = (entry.commit_s, 0);
            }
            batch_length += 1;
            (entry.commit_s, entry.batch_length) = (earliest_s, batch_length);
        }
        let mut known_changes = (0, 0);
        for entry in &mut entries {
            entry.earlier_changes = known_changes;
            known_changes = entry.sum_known_changes();
        }
        let mut live_rules = Some(LiveRules::default());
        let mut previous_revision = Revision(0);
        for entry in &mut entries {
            match (&mut live_rules, &entry.change) {
                (Some(rules), Some(change)) if entry.revision == previous_revision.next() => {
                    rules.apply_change(change);
                }
                _ => {
                    live_rules = self
                        .complete_snapshots
                        .get(&entry.revision)
                        .map(|rules| LiveRules::new(rules));
                }
            }
            entry.state = live_rules.as_ref().map(|rules| rules.state);
            previous_revision = entry.revision;
        }
        let ends = entries.iter().filter_map(|entry| match entry.change {
            Some(Change::End { id, .. }) => Some((id, entry.revision)),
            _ => None,
        });
        ReferenceLog {
            definitions: self.definitions,
            end_revisions: ends.collect(),
            entries,
            final_revision,
        }
    }
}

#[derive(Default)]
struct LiveRules {
    rules: HashMap<RuleId, RuleRecord>,
    state: RuleSetSummary,
}

impl LiveRules {
    fn new(rules: &[RuleRecord]) -> Self {
        let mut live_rules = Self::default();
        for rule in rules {
            live_rules.apply_change(&Change::Upsert(rule.clone()));
        }
        live_rules
    }

    fn apply_change(&mut self, change: &Change) {
        let count_allow_rule = |rule: &RuleRecord| {
            u64::from(
                rule.definition
                    .as_ref()
                    .is_some_and(|definition| definition.action == Action::Allow),
            )
        };
        let previous = match change {
            Change::Upsert(rule) => {
                self.state.digest.add_rule(rule);
                self.state.allow_rule_count += count_allow_rule(rule);
                self.rules.insert(rule.id, rule.clone())
            }
            Change::End { id, .. } => self.rules.remove(id),
            _ => None,
        };
        if let Some(previous) = previous {
            self.state.digest.remove_rule(&previous);
            self.state.allow_rule_count -= count_allow_rule(&previous);
        }
    }
}

/// The known revisions in ascending order.
pub(crate) struct ReferenceLog {
    pub(crate) entries: Vec<LogEntry>,
    /// Every definition that a server has held, local ones included.
    pub(crate) definitions: HashSet<RuleDefinition>,
    /// The last revision on the replicas' disks, if the records have it.
    pub(super) final_revision: Option<Revision>,
    /// The revision that ended each rule.
    pub(super) end_revisions: HashMap<RuleId, Revision>,
}

impl ReferenceLog {
    pub(crate) fn get_entry(&self, revision: Revision) -> Option<&LogEntry> {
        // Gaps are normally only at the start, so the distance from the end gives the index.
        let distance = self.entries.last()?.revision.0.checked_sub(revision.0)?;
        let expected = self
            .entries
            .iter()
            .nth_back(usize::try_from(distance).ok()?);
        expected
            .filter(|entry| entry.revision == revision)
            .or_else(|| {
                self.entries.get(
                    self.entries
                        .binary_search_by_key(&revision, |entry| entry.revision)
                        .ok()?,
                )
            })
    }

    /// Returns the digest that `run` must have, or `None` if no server recorded one of its changes.
    pub(crate) fn compute_digest(&self, run: RevisionRun) -> Option<u32> {
        let (start_digest, start_count) = self.get_entry(run.first)?.earlier_changes;
        let (end_digest, end_count) = self.get_entry(run.get_last())?.sum_known_changes();
        (end_count - start_count == u64::from(run.further_count) + 1)
            .then(|| end_digest.wrapping_sub(start_digest))
    }

    pub(crate) fn iter_changes(&self) -> impl Iterator<Item = (&LogEntry, &Change)> {
        self.entries
            .iter()
            .filter_map(|entry| Some((entry, entry.change.as_ref()?)))
    }
}
