//! P3: a connected server reflects the log within 5 s, and catches up with no gaps.

use flooddrop_core::Revision;

use super::PROPAGATION_DEADLINE_S;
use super::ServerHistory;
use super::latency::LatencyTimeline;
use crate::record::{AgentRecord, Change};
use crate::report::{Promise, Violation};

/// How far one server lagged behind the log.
#[derive(Default)]
pub(crate) struct Propagation {
    /// From commit to enforcement, for revisions during which the server had no fault.
    pub(crate) latencies: LatencyTimeline,
    /// The longest connected time that the server took to apply any other revision.
    pub(crate) max_catch_up_s: f64,
    pub(crate) violation: Option<Violation>,
}

/// Measures the lag of every revision in every process of the server, and checks the deadline.
pub(crate) fn measure_propagation(server: &ServerHistory) -> Propagation {
    let connected = &server.fleet.connected_times[server.node];
    let recovered = connected.delay_starts(PROPAGATION_DEADLINE_S);
    let mut result = Propagation {
        latencies: LatencyTimeline::new(server.fleet.end_s),
        ..Propagation::default()
    };
    let mut processes = server.iter_processes().peekable();
    while let Some(records) = processes.next() {
        let process_start_s = records[0].0.max(0.0);
        let process_end_s = processes
            .peek()
            .map_or(f64::INFINITY, |next| next[0].0)
            .min(server.fleet.end_s);
        let mut applied = (records.iter())
            .filter_map(|(time_s, record)| Some((*time_s, record.get_revision()?)))
            .peekable();
        let mut entries = &server.log.entries[..];
        while let Some(entry) = entries.first() {
            while applied
                .next_if(|&(_, revision)| revision < entry.revision)
                .is_some()
            {}
            let (applied_s, applied_revision) =
                (applied.peek().copied()).unwrap_or((f64::INFINITY, Revision(u64::MAX)));
            // Revisions that were committed together and applied together have the same lag.
            let count = entries[..entry.batch_length]
                .partition_point(|other| other.revision <= applied_revision);
            entries = &entries[count..];
            let pending = entry.commit_s.max(process_start_s)..applied_s.min(process_end_s);
            let lag_s = connected.get_longest_duration(pending.clone());
            if entry.commit_s < process_start_s || !recovered.covers(pending.start, pending.end) {
                result.max_catch_up_s = result.max_catch_up_s.max(lag_s);
            } else if applied_s.is_finite() {
                (result.latencies).add_latencies(entry.commit_s, lag_s, count as u64);
            }
            if lag_s > PROPAGATION_DEADLINE_S && result.violation.is_none() {
                let finding = format!(
                    "revision {} was committed, and not applied in {lag_s:.3} s of being connected",
                    entry.revision
                );
                result.violation =
                    Some(server.report_violation(Promise::Propagation, pending.start, &finding));
            }
        }
    }
    result
}

/// A process changes its global rules only by the next revision or by a newer snapshot. So a server
/// that is cut off keeps its last rules.
pub(super) fn check_revision_gaps(server: &ServerHistory) -> Option<Violation> {
    server.iter_processes().find_map(|records| {
        let mut current: Option<Revision> = None;
        records.iter().find_map(|(time_s, record)| {
            let (change, revision) = match record {
                AgentRecord::Event { revision, change } => (Some(change), *revision),
                AgentRecord::Revisions(run) => (None, Some(run.first)),
                _ => return None,
            };
            let is_valid = match (change, revision) {
                (Some(Change::Snapshot { .. }), _) => revision > current || current.is_none(),
                (_, Some(_)) => revision == current.map(Revision::next),
                (Some(Change::End { id, .. }), None) => id.is_local(),
                (_, None) => true,
            };
            let previous = current.unwrap_or_default();
            current = record.get_revision().or(current);
            let finding = (!is_valid).then(|| match revision {
                Some(revision) => {
                    format!("revision {revision} was applied directly after revision {previous}")
                }
                None => {
                    format!("global rules were removed after revision {previous}, with no revision")
                }
            })?;
            Some(server.report_violation(Promise::Propagation, *time_s, &finding))
        })
    })
}
