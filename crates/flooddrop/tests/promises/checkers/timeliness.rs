//! The promises with a time limit.

use std::collections::BTreeMap;

use super::{CONVERGENCE_LIMIT_MS, Report, TIME_TO_DROP_LIMIT_MS};
use crate::record::{Fault, FaultKind, Probe, Record};

/// Two elections at a 300 ms round trip, and two attempts of a client that time out.
const REPLY_GAP_LIMIT_MS: u64 = 10_000;

/// Returns the latest end of the selected faults that started by `time_ms`.
fn find_last_fault_end(record: &Record, time_ms: u64, is_selected: impl Fn(&Fault) -> bool) -> u64 {
    let faults = record
        .faults
        .iter()
        .filter(|fault| fault.time.start <= time_ms && is_selected(fault));
    faults.map(|fault| fault.time.end).max().unwrap_or(0)
}

/// Returns, by revision, the first time that it or a later one was acknowledged or applied anywhere.
fn find_save_times(record: &Record) -> BTreeMap<u64, u64> {
    let acknowledged = record
        .list_saved_writes()
        .map(|(write, saved)| (saved.revision, write.time.end));
    let applied = record
        .list_events()
        .filter_map(|(_, event)| Some((event.revision?, event.time_unix_ms)));
    let versions = (record.features.writes.iter())
        .filter_map(|write| Some((write.get_revision()?, write.time.end)));
    let mut times: Vec<_> = acknowledged.chain(applied).chain(versions).collect();
    times.sort_unstable();
    let (mut save_times, mut earliest_ms) = (BTreeMap::new(), u64::MAX);
    for (revision, time_ms) in times.into_iter().rev() {
        earliest_ms = earliest_ms.min(time_ms);
        save_times.insert(revision, earliest_ms);
    }
    save_times
}

/// An agent has each change 5 s after it was saved or after the agent connected. The failure of a
/// minority of the replicas, leaders included, extends nothing, nor does that of the agent's disk.
pub(crate) fn check_convergence(record: &Record, report: &mut Report) {
    let save_times = find_save_times(record);
    let observations =
        (record.list_observations()).map(|(agent, it)| (agent, &it.time, it.revision));
    let readings = (record.features.readings.iter()).map(|it| (it.agent, &it.time, it.revision));
    for (agent, time, revision) in observations.chain(readings) {
        let connected_ms = find_last_fault_end(record, time.end, |fault| match fault.kind {
            FaultKind::LogOutage => true,
            FaultKind::Storage(_) | FaultKind::Firewall => false,
            _ => fault.nodes.contains(&agent),
        });
        let first_missing = save_times.range(revision + 1..).next();
        let delay_ms = first_missing
            .map(|(_, &saved_ms)| saved_ms.max(connected_ms))
            .map(|start_ms| time.start.saturating_sub(start_ms));
        report.max_delay_ms = report.max_delay_ms.max(delay_ms);
        report.check_condition(delay_ms <= Some(CONVERGENCE_LIMIT_MS), || {
            format!("agent {agent} at {time:?}, revision {revision}, is {delay_ms:?} ms behind")
        });
    }
}

/// An agent of an attacked site drops the flood from 3 s after the flood started, the agent first
/// enforced any rule or it was resumed, until the flood ends or its rule is withdrawn. No partition
/// or fault of another node excuses it.
pub(crate) fn check_time_to_drop(record: &Record, report: &mut Report) {
    for (agent, process) in record.list_processes() {
        let Some(first_enforcing) = process
            .observations
            .iter()
            .find(|observation| observation.is_ready || !observation.rules.is_empty())
        else {
            continue;
        };
        for flood in record
            .floods
            .iter()
            .filter(|flood| flood.agents.contains(&agent))
        {
            let withdrawal = record.writes.iter().find(|write| {
                write.source == flood.victim && flood.time.contains(&write.time.start)
            });
            let interval =
                flood.time.start..withdrawal.map_or(flood.time.end, |write| write.time.start);
            for observation in process
                .observations
                .iter()
                .filter(|observation| interval.contains(&observation.time.end))
            {
                let resumed_ms = find_last_fault_end(record, observation.time.end, |fault| {
                    fault.nodes.contains(&agent) && fault.kind == FaultKind::Pause
                });
                let start_ms = flood
                    .time
                    .start
                    .max(first_enforcing.time.start)
                    .max(resumed_ms);
                let is_passed = observation.passed.contains(&Probe::Flood(flood.victim));
                let delay_ms = is_passed.then(|| observation.time.start.saturating_sub(start_ms));
                report.max_delay_ms = report.max_delay_ms.max(delay_ms);
                if observation.time.start > start_ms + TIME_TO_DROP_LIMIT_MS {
                    report.check_condition(!is_passed, || {
                        format!("agent {agent} at {:?} passes {flood:?}", observation.time)
                    });
                }
            }
        }
    }
}

/// While a majority can vote, some client's write is answered at least every 10 s.
pub(crate) fn check_availability(record: &Record, report: &mut Report) {
    let mut reply_times: Vec<_> = record
        .writes
        .iter()
        .filter(|write| write.status != 503)
        .map(|write| write.time.end)
        .collect();
    reply_times.sort_unstable();
    for &[previous_ms, time_ms] in reply_times.array_windows() {
        let start_ms = record
            .faults
            .iter()
            .filter(|fault| fault.kind == FaultKind::LogOutage && fault.time.start <= time_ms)
            .map(|fault| fault.time.end)
            .fold(previous_ms, u64::max);
        let delay_ms = time_ms.saturating_sub(start_ms);
        report.max_delay_ms = report.max_delay_ms.max(Some(delay_ms));
        report.check_condition(delay_ms <= REPLY_GAP_LIMIT_MS, || {
            format!("no write was answered from {start_ms} to {time_ms}")
        });
    }
}

/// After every fault, all nodes become ready and every write is answered, with no operator.
pub(crate) fn check_recovery(record: &Record, report: &mut Report) {
    let failures = &record.failed_expectations;
    report.check_condition(failures.is_empty(), || failures.join("; "));
}
