//! P3: a connected server reflects the log within 5 s, and catches up with no gaps.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, Revision};
use flooddrop_node::EventKind;

use super::{CheckResult, FinalLog, RuleSet, describe_moment, iter_sustained_ticks};
use crate::{AppliedBatch, History};

const DEADLINE: Duration = Duration::from_secs(5);

pub(super) fn check_convergence(history: &History, log: &FinalLog) -> CheckResult {
    for (host, batches) in history.batches.iter().enumerate() {
        for process_batches in batches.chunk_by(|left, right| left.start_count == right.start_count)
        {
            check_no_gaps(host, process_batches, log)?;
        }
        check_deadline(history, host)?;
    }
    Ok(())
}

/// Global rules change only by the next revision, or by a newer snapshot that equals the log. So a
/// server that is cut off keeps its last rules.
fn check_no_gaps(host: usize, batches: &[AppliedBatch], log: &FinalLog) -> CheckResult {
    let mut last_revision: Option<Revision> = None;
    for batch in batches {
        for event in &batch.events {
            let is_valid = match (&event.kind, event.revision) {
                (EventKind::Snapshot { rules, .. }, Some(revision)) => {
                    let rules = rules
                        .iter()
                        .map(|entry| (entry.rule.decode_id(), entry.rule.clone()));
                    let global_rules: RuleSet = rules.filter(|(id, _)| !id.is_local()).collect();
                    event.revision > last_revision
                        && log.rule_sets.get(&revision) == Some(&global_rules)
                }
                (EventKind::Snapshot { .. }, None) => last_revision.is_none(),
                (_, Some(_)) => event.revision == last_revision.map(Revision::next),
                (
                    EventKind::Withdraw(rule)
                    | EventKind::Expire(rule)
                    | EventKind::Merge { rule, .. },
                    None,
                ) => rule.decode_id().is_local(),
                (_, None) => true,
            };
            if !is_valid {
                return Err(format!(
                    "{} was at {last_revision:?}, and its event at {:?} does not continue the log",
                    describe_moment(host, batch.time),
                    event.revision
                ));
            }
            last_revision = event.revision.or(last_revision);
        }
    }
    Ok(())
}

fn check_deadline(history: &History, host: usize) -> CheckResult {
    for tick in iter_sustained_ticks(history, host, DEADLINE, |agent| agent.is_connected) {
        let earlier_tick_count = history
            .ticks
            .partition_point(|earlier| earlier.time + DEADLINE <= tick.time);
        let expected = history.ticks[earlier_tick_count - 1].committed_revision;
        let actual = tick.agents[host].enforced_revision.unwrap_or_default();
        if actual < expected && !was_recovery_interrupted(history, host, tick.time) {
            return Err(format!(
                "{} enforced revision {actual}, but was connected since revision {expected} was saved 5 s earlier",
                describe_moment(host, tick.time)
            ));
        }
    }
    Ok(())
}

/// Returns whether, in the 5 s up to `time`, the leader failed while `host` was still catching up
/// after an earlier leader failure or its own reconnection. That restarts the deadline, because two
/// elections alone can exceed it.
fn was_recovery_interrupted(history: &History, host: usize, time: MonotonicTime) -> bool {
    let get_window = |end_time| {
        let start = history
            .ticks
            .partition_point(|tick| tick.time + DEADLINE < end_time);
        &history.ticks[start..history.ticks.partition_point(|tick| tick.time <= end_time)]
    };
    let mut leader_failures = get_window(time)
        .array_windows()
        .filter(|[before, after]| before.has_leader && !after.has_leader);
    leader_failures.any(|[before, _]| {
        let mut earlier_ticks = get_window(before.time).iter();
        let disruption = earlier_ticks.rfind(|tick| {
            !tick.has_leader || !tick.agents[host].is_connected || tick.time == MonotonicTime::ZERO
        });
        disruption.is_some_and(|tick| {
            before.agents[host].enforced_revision <= Some(tick.committed_revision)
        })
    })
}
