//! P1: a saved rule is never lost.

use foldhash::{HashMap, HashSet};

use super::reference_log::ReferenceLog;
use super::{FleetHistory, ServerHistory};
use crate::record::{Change, EndReason, Receipt, RecordedOutcome, RecordedRequest};
use crate::report::{Promise, Violation};

/// Log time advances in ticks, so a rule can be stamped this long before its request was sent.
const EXPIRY_TOLERANCE_S: f64 = 1.0;

/// Every acknowledged write is in the log at its revision, no rule expires before its TTL, and the
/// API knows every rule that has not ended. A write that no server applies breaks P3 instead.
pub(crate) fn check_durability(fleet: &FleetHistory, log: &ReferenceLog) -> Vec<Violation> {
    let mut findings = Vec::new();
    let mut request_times = HashMap::default();
    let mut unknown_ids = HashSet::default();
    for (reply_s, operation) in fleet.iter_operations() {
        match (operation.request, operation.outcome) {
            (request, RecordedOutcome::Saved(receipt)) => {
                if !matches!(
                    request,
                    RecordedRequest::SetPolicy { .. } | RecordedRequest::Other
                ) {
                    request_times.insert(
                        receipt.revision,
                        (reply_s - operation.latency_s, operation.ttl_s),
                    );
                }
                if let Some(change) = log
                    .get_entry(receipt.revision)
                    .and_then(|entry| entry.change.as_ref())
                    && !is_result_of(change, request, receipt)
                {
                    findings.push(format!("{request:?} was acknowledged at {reply_s:.3} s with {receipt:?}, but that revision is {change:?}"));
                }
            }
            // The end of the rule reaches the servers only if the run continues for long enough.
            (
                RecordedRequest::Update { id, .. } | RecordedRequest::Withdraw { id },
                RecordedOutcome::NotFound,
            ) if reply_s + super::PROPAGATION_DEADLINE_S < fleet.end_s => {
                unknown_ids.insert(id);
            }
            _ => {}
        }
    }
    if let (Some(final_revision), Some(last)) = (log.final_revision, log.entries.last())
        && last.revision > final_revision
    {
        findings.push(format!(
            "revision {} was acknowledged or applied, but the final log ends at {final_revision}",
            last.revision
        ));
    }
    let mut last_revisions = HashMap::default();
    for (entry, change) in log.iter_changes() {
        match change {
            Change::Upsert(rule) => drop(last_revisions.insert(rule.id, entry.revision)),
            Change::End { id, reason } => {
                unknown_ids.remove(id);

                if let Some((request_s, ttl_s)) = last_revisions
                    .remove(id)
                    .and_then(|revision| request_times.get(&revision))
                    && *reason == EndReason::Expire
                    && entry.commit_s < request_s + ttl_s - EXPIRY_TOLERANCE_S
                {
                    findings.push(format!("rule {id} was written at {request_s:.3} s with ttl_s {ttl_s}, but expired at {:.3} s", entry.commit_s));
                }
            }
            _ => {}
        }
    }
    if log
        .entries
        .last()
        .is_some_and(|entry| entry.state.is_some())
    {
        findings.extend(
            unknown_ids.iter().map(|id| {
                format!("the API answered 404 for the saved rule {id}, which never ended")
            }),
        );
    }
    findings
        .into_iter()
        .map(|finding| Promise::Durability.report_violation(finding))
        .collect()
}

fn is_result_of(change: &Change, request: RecordedRequest, receipt: Receipt) -> bool {
    match (request, change) {
        (
            RecordedRequest::Create { digest } | RecordedRequest::Update { digest, .. },
            Change::Upsert(rule),
        ) => (rule.id, rule.version, rule.digest) == (receipt.id, receipt.version, digest),
        // A proposal may renew a rule with a wider match.
        (RecordedRequest::Propose { .. }, Change::Upsert(rule)) => {
            (rule.id, rule.version) == (receipt.id, receipt.version)
        }
        (RecordedRequest::Withdraw { id }, _) => {
            *change
                == Change::End {
                    id,
                    reason: EndReason::Withdraw,
                }
        }
        (RecordedRequest::SetPolicy { digest: expected }, Change::Setting { digest, .. }) => {
            *digest == expected
        }
        (request, _) => request == RecordedRequest::Other,
    }
}

/// A revision is the same change on every server, and a snapshot holds exactly the rules that the
/// revisions up to it leave.
pub(super) fn check_log_agreement(server: &ServerHistory) -> Option<Violation> {
    server.iter_events().find_map(|(time_s, revision, change)| {
        let entry = server.log.get_entry(revision?)?;
        let revision = entry.revision;
        let finding = if let Change::Snapshot { digest, .. } = change {
            let expected = entry.state?.digest;
            (*digest != expected).then(|| format!("the snapshot of revision {revision} is {digest:?}, but the log gives {expected:?}"))
        } else {
            let expected = entry.change.as_ref()?;
            (!is_same_change(change, expected)).then(|| {
                format!("revision {revision} is {change:?}, but the log has {expected:?}")
            })
        };
        Some(server.report_violation(Promise::Durability, time_s, &finding?))
    })
}

/// The same for the revisions that the server recorded only as digests.
pub(super) fn check_digests(server: &ServerHistory) -> Option<Violation> {
    server.iter_runs().find_map(|(time_s, run)| {
        let expected = server.log.compute_digest(run)?;
        (run.digest != expected).then(|| {
            let finding = format!(
                "revisions {} to {} have the digest {:08x}, but those of the log have {expected:08x}",
                run.first,
                run.get_last(),
                run.digest
            );
            server.report_violation(Promise::Durability, time_s, &finding)
        })
    })
}

/// Compares without `is_enforced`, which each site decides for itself.
fn is_same_change(left: &Change, right: &Change) -> bool {
    match (left, right) {
        (Change::Upsert(left), Change::Upsert(right)) => {
            left.compute_identity() == right.compute_identity()
        }
        _ => left == right,
    }
}
