//! P2: a withdrawn or expired rule does not come back under another ID.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, Origin, RuleId};
use flooddrop_log::Change;

use super::{CheckResult, FinalLog, check_filters, describe_moment};
use crate::{AppliedBatch, History, ReferenceFilter};

/// The longest time from a flood's last packet to the append of a rule for it: the detector's
/// window, a publisher's retries, and the age at which the log refuses a proposal.
const MAX_PUBLICATION_DELAY: Duration = Duration::from_secs(12);

/// Longer than the longest TTL that repeated pulses can cause in a seed.
const MAX_RULE_LIFETIME: Duration = Duration::from_mins(2);

pub(super) fn check_version_order(history: &History, log: &FinalLog) -> CheckResult {
    for host in 0..history.batches.len() {
        let mut first_times = BTreeMap::new();
        check_filters(history, host, |filter, batch| {
            for id in filter.rules.keys() {
                first_times.entry(*id).or_insert(batch.time);
            }
            check_no_suppressed_copy(filter, batch, log, &history.append_times, &first_times)
        })?;
    }
    check_no_stale_publication(history)?;
    check_rules_expire(history)
}

/// A withdrawn automatic rule must not survive or return as a local rule with another ID. Before
/// the log ends its suppression, only a rule that first appears `suppress_s` after the append is new.
fn check_no_suppressed_copy(
    filter: &ReferenceFilter,
    batch: &AppliedBatch,
    log: &FinalLog,
    append_times: &[MonotonicTime],
    first_times: &BTreeMap<RuleId, MonotonicTime>,
) -> CheckResult {
    let mut suppress_duration = Duration::ZERO;
    let mut suppressions = BTreeMap::<RuleId, (&Match, MonotonicTime)>::new();
    for (applied, &append_time) in log
        .changes
        .iter()
        .zip(append_times)
        .take_while(|(applied, _)| applied.revision <= batch.revision)
    {
        match &applied.change {
            Change::Withdraw {
                suppression: Some(entry),
                ..
            }
            | Change::Suppress(entry) => {
                suppressions.insert(entry.id, (&entry.matcher, append_time + suppress_duration));
            }
            Change::EndSuppression(id) => _ = suppressions.remove(id),
            Change::Policy(policy, _) => suppress_duration = policy.suppress_duration,
            _ => {}
        }
    }
    for (withdrawn_id, (matcher, end_time)) in suppressions {
        if let Some((copy, _)) = filter.rules.values().find(|(rule, _)| {
            rule.id.is_local() && matcher.covers(&rule.matcher) && first_times[&rule.id] < end_time
        }) {
            return Err(format!(
                "enforced {}, a local copy of the withdrawn rule {withdrawn_id}",
                copy.id
            ));
        }
    }
    Ok(())
}

/// No retry and no reconnecting site creates or renews a rule for a flood that is long over.
///
/// The time is that of the append. An entry that a majority may hold must be committed after an
/// outage of any length, because the old leader may have acknowledged it (P1).
fn check_no_stale_publication(history: &History) -> CheckResult {
    for (applied, &append_time) in history.final_log.iter().zip(&history.append_times) {
        let (Change::Create(rule) | Change::Update(rule)) = &applied.change else {
            continue;
        };
        let rule = rule.decode();
        let append_tick = history.ticks.iter().find(|tick| tick.time >= append_time);
        let (Origin::Automatic, Some(append_tick)) = (rule.origin, append_tick) else {
            continue;
        };
        let flood_mask: u64 = history
            .flood_probes
            .iter()
            .enumerate()
            .map(|(index, probes)| {
                u64::from(probes.iter().any(|header| {
                    rule.matcher
                        .dst_addr
                        .is_some_and(|prefix| prefix.contains(header.family(), header.dst_addr))
                })) << index
            })
            .sum();
        let last_flood_tick = history
            .ticks
            .iter()
            .rfind(|tick| tick.time <= append_tick.time && tick.active_mask & flood_mask != 0);
        if last_flood_tick.is_none_or(|tick| append_tick.time - tick.time > MAX_PUBLICATION_DELAY) {
            let flood_end = last_flood_tick.map_or(MonotonicTime::ZERO, |tick| tick.time);
            return Err(format!(
                "rule {} was published at {} ms, but its victim has had no flood since {} ms",
                rule.id,
                append_time.as_millis(),
                flood_end.as_millis()
            ));
        }
    }
    Ok(())
}

/// Repairs and renewals do not keep each other's rules alive after the last flood.
fn check_rules_expire(history: &History) -> CheckResult {
    let last_flood_tick = history.ticks.iter().rfind(|tick| tick.active_mask != 0);
    if let Some((flood_tick, tick)) = last_flood_tick.zip(history.ticks.last())
        && tick.time - flood_tick.time > MAX_RULE_LIFETIME
        && let Some(host) = tick.agents.iter().position(|agent| agent.dropped_mask != 0)
    {
        return Err(format!(
            "{} still dropped a flood that had ended 2 minutes earlier",
            describe_moment(host, tick.time)
        ));
    }
    Ok(())
}
