//! P2: each rule's versions apply in order, and an ended rule is never reapplied.

use flooddrop_core::{Revision, RuleId};
use foldhash::HashMap;

use super::ServerHistory;
use super::reference_log::ReferenceLog;
use crate::record::{AgentRecord, Change, RuleRecord, StateLoss};
use crate::report::{Promise, Violation};

#[derive(Default)]
struct RuleVersions {
    /// The last version of each rule, or `None` once the rule has ended.
    last: HashMap<RuleId, Option<u32>>,
    may_lack_updates: bool,
}

impl RuleVersions {
    /// Returns what is wrong with applying `change`. A snapshot, or a switch between observing and
    /// enforcing, repeats a version, which `is_new_revision` forbids.
    fn apply_change(&mut self, change: &Change, is_new_revision: bool) -> Option<String> {
        match change {
            Change::Upsert(rule) => self.apply_version(rule, is_new_revision),
            Change::Snapshot { rules, .. } => rules
                .iter()
                .find_map(|rule| self.apply_version(rule, false)),
            Change::End { id, .. } => self.last.insert(*id, None).and(None),
            _ => None,
        }
    }

    fn apply_version(&mut self, rule: &RuleRecord, must_increase: bool) -> Option<String> {
        let RuleRecord { id, version, .. } = *rule;
        match self.last.insert(id, Some(version))? {
            None => Some(format!("rule {id} was reapplied after it had ended")),
            Some(previous)
                if version < previous
                    || must_increase && version == previous
                    || rule.is_update && !self.may_lack_updates && version != previous + 1 =>
            {
                Some(format!(
                    "version {version} of rule {id} was applied after version {previous}"
                ))
            }
            Some(_) => None,
        }
    }
}

/// The log itself orders each rule's versions.
pub(crate) fn check_log_version_order(log: &ReferenceLog) -> Option<Violation> {
    let mut versions = RuleVersions::default();
    let mut previous = Revision(0);
    log.iter_changes().find_map(|(entry, change)| {
        // The revisions that servers saw only in snapshots may hold any update.
        if std::mem::replace(&mut previous, entry.revision).next() != entry.revision {
            versions.may_lack_updates = true;
        }
        let finding = versions.apply_change(change, true)?;
        Some(
            Promise::VersionOrder
                .report_violation(format!("revision {}: {finding}", entry.revision)),
        )
    })
}

/// One server never returns to an earlier revision or version, also across restarts.
pub(super) fn check_version_order(server: &ServerHistory) -> Option<Violation> {
    let mut versions = RuleVersions::default();
    // The highest revision under the current high-water mark, and under any.
    let (mut marked, mut highest) = (Revision(0), Revision(0));
    // Reduced records show neither the creation nor the end of a churn rule.
    let is_reduced = server.iter_runs().next().is_some();
    server.records.iter().find_map(|(time_s, record)| {
        match record {
            AgentRecord::StateLoss(StateLoss::Mark) => marked = Revision(0),
            AgentRecord::StateLoss(StateLoss::Disk) => versions
                .last
                .retain(|id, version| !id.is_local() || version.is_some()),
            AgentRecord::StateLoss(StateLoss::Unrecoverable) => {
                versions
                    .last
                    .retain(|id, version| id.is_local() && version.is_none());
                highest = Revision(0);
            }
            AgentRecord::PeerState(revision) => highest = highest.max(*revision),
            _ => {}
        }
        let (revision, change) = match record {
            AgentRecord::Event { revision, change } => (*revision, change),
            AgentRecord::Revisions(run) => (Some(run.first), &Change::Other),
            _ => return None,
        };
        let previous = marked;
        marked = marked.max(record.get_revision().unwrap_or_default());
        highest = highest.max(marked);
        // A snapshot ends rules without an event.
        let has_ended = |rule: &&RuleRecord| {
            (versions.last.contains_key(&rule.id) || is_reduced && rule.definition.is_none())
                && server
                    .log
                    .end_revisions
                    .get(&rule.id)
                    .is_some_and(|end| *end <= highest)
        };
        let finding = match (revision, change, change.list_rules().iter().find(has_ended)) {
            (Some(revision), ..) if revision < previous => {
                format!("revision {revision} was applied after revision {previous}")
            }
            (.., Some(rule)) => format!(
                "rule {} was reapplied after revision {highest}, by which it had ended",
                rule.id
            ),
            // The order of revisions and the agreement with the log cover churn rules.
            (Some(_), Change::Upsert(rule), _) if rule.definition.is_none() => return None,
            _ => versions.apply_change(change, false)?,
        };
        Some(server.report_violation(Promise::VersionOrder, *time_s, &finding))
    })
}
