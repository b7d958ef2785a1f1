//! The run did what its scenario says: no node exited or hung, no fault was skipped and no write
//! failed.

use crate::check::ServerHistory;
use crate::file::FaultAction;
use crate::interval::IntervalSet;
use crate::record::{HostRecord, RecordedOutcome, RecordedWrite};
use crate::report::{Promise, Violation};
use crate::score::PROPAGATION_DEADLINE_S;
use crate::score::run_facts::RunFacts;

/// An agent that records no counters for this long, without a fault, has hung.
const MAX_COUNTER_GAP_S: f64 = 5.0;

/// Without this check, a hung agent would count as enforcing its last rules to the end of the run.
pub(in crate::score) fn check_agent_progress(
    facts: &RunFacts,
    server: &ServerHistory,
) -> Option<Violation> {
    // Only a launcher of processes records the load. In virtual time, no agent can hang.
    let mut host_records = facts.history.host_records.iter();
    host_records.find(|(_, record)| matches!(record, HostRecord::CpuLoad { .. }))?;
    let record_times = server
        .iter_counters()
        .map(|(time_s, _)| time_s)
        .chain([0.0]);
    let responsive: IntervalSet = record_times
        .map(|time_s| time_s..time_s + MAX_COUNTER_GAP_S)
        .collect();
    let hung = facts
        .availability
        .select_times(|phase| phase.is_running[server.node])
        .delay_starts(PROPAGATION_DEADLINE_S)
        .subtract(&responsive);
    let gap = hung.iter_within(0.0..facts.scenario.duration_s).next()?;
    let finding = format!(
        "the agent recorded no counters for {MAX_COUNTER_GAP_S} s, and no fault explains it"
    );
    Some(server.report_violation(Promise::NodeExit, gap.start, &finding))
}

pub(in crate::score) fn check_run_validity(facts: &RunFacts) -> Vec<Violation> {
    let mut violations = Vec::new();
    for (time_s, record) in facts.history.host_records {
        match record {
            HostRecord::NodeExit { description } => {
                violations.push(
                    Promise::NodeExit.report_violation(format!("at {time_s:.3} s: {description}")),
                );
            }
            HostRecord::Operation(
                operation @ RecordedWrite {
                    outcome: RecordedOutcome::Unavailable | RecordedOutcome::UnexpectedStatus(_),
                    ..
                },
            ) if !is_failure_explained(facts, *time_s, operation) => {
                let name = facts.scenario.topology.get_name(operation.node);
                violations.push(Promise::FailedWrite.report_violation(format!(
                    "{name} at {time_s:.3} s: a write ended as {:?} after {:.3} s, and no fault explains it",
                    operation.outcome, operation.latency_s
                )));
            }
            _ => {}
        }
    }
    for index in (0..facts.outages.len()).filter(|&index| facts.outages[index].is_none()) {
        let finding = format!("fault {index} was not applied, because its target was not found");
        violations.push(Promise::SkippedFault.report_violation(finding));
    }
    violations
}

/// A write may fail while its agent is disconnected or has just reconnected, and while a fault of a
/// replica, or a partition, has just begun or ended.
fn is_failure_explained(facts: &RunFacts, reply_s: f64, operation: &RecordedWrite) -> bool {
    let window = reply_s - operation.latency_s - PROPAGATION_DEADLINE_S..=reply_s;
    let replicas = facts.scenario.topology.replicas();
    let is_recovering = facts.outages.iter().flatten().any(|outage| {
        (window.contains(&outage.interval.start) || window.contains(&outage.interval.end))
            && (outage.action == FaultAction::Partition
                || outage.nodes.iter().any(|node| replicas.contains(node)))
    });
    let connected = &facts.history.connected_times[operation.node];
    is_recovering || !connected.covers(*window.start(), reply_s)
}
