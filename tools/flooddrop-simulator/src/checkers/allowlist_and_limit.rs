//! P5: allowlisted traffic is never dropped, and no rule is silently lost.

use std::time::Duration;

use flooddrop_core::{Action, PacketHeader, Revision, protocol};
use flooddrop_log::{EncodedRule, Operation, REQUEST_TIMEOUT};
use flooddrop_node::EventKind;

use super::{CheckResult, FinalLog, check_filters, describe_moment, iter_sustained_ticks};
use crate::History;

/// The deadlines of P4 and P3 together.
const PUBLICATION_DEADLINE: Duration = Duration::from_secs(8);

pub(super) fn check_allowlist_and_limit(history: &History, log: &FinalLog) -> CheckResult {
    for host in 0..history.batches.len() {
        check_allowlist(history, host, log)?;
        check_floods_are_published(history, host)?;
        if let Some(tick) = history
            .ticks
            .iter()
            .find(|tick| tick.agents[host].has_listing_mismatch)
        {
            return Err(format!(
                "{} listed other rules than it enforced",
                describe_moment(host, tick.time)
            ));
        }
    }

    check_requests_are_answered(history, log)
}

/// After each change, the filter passes what the newest allowlist that the host must know covers.
fn check_allowlist(history: &History, host: usize, log: &FinalLog) -> CheckResult {
    let mut required_revision = Revision::default();
    check_filters(history, host, |filter, batch| {
        if batch.is_unrecoverable {
            required_revision = batch.revision;
        }
        required_revision = required_revision.max(batch.revision);
        let destinations = filter
            .rules
            .values()
            .filter_map(|(rule, _)| rule.matcher.dst_addr);
        let rule_probes = destinations.map(|prefix| {
            PacketHeader::new(prefix.family().build_address(prefix.bits()), protocol::TCP)
        });
        let probes: Vec<_> = history
            .flood_probes
            .iter()
            .map(|probes| probes[0])
            .chain(rule_probes)
            .collect();
        let rules = log.rule_sets.get(&required_revision);
        for entry in rules
            .iter()
            .flat_map(|rules| rules.values())
            .map(EncodedRule::decode)
        {
            let (Action::Allow, Some(source)) = (entry.action, entry.matcher.src_addr) else {
                continue;
            };
            let mut headers = probes.iter().map(|probe| PacketHeader {
                src_addr: source.bits(),
                ..*probe
            });
            if headers
                .any(|header| entry.matcher.matches(&header) && filter.may_stop_header(&header))
            {
                return Err(format!("dropped traffic of allowlist entry {}", entry.id));
            }
        }
        Ok(())
    })
}

/// Each request is answered, and each creation either names a rule of the log or is refused.
fn check_requests_are_answered(history: &History, log: &FinalLog) -> CheckResult {
    for (index, record) in history.operations.iter().enumerate() {
        let is_lost = match (&record.operation, &record.reply) {
            (_, None) => {
                !record.is_interrupted
                    && history.ticks.last().is_some_and(|tick| {
                        tick.time - record.time > REQUEST_TIMEOUT + Duration::from_secs(1)
                    })
            }
            (Operation::Create(_), Some(Ok(outcome))) => outcome
                .rule
                .zip(log.rule_sets.get(&outcome.revision))
                .is_none_or(|((id, _), rules)| !rules.contains_key(&id)),
            _ => false,
        };
        if is_lost {
            return Err(format!(
                "request {index} was neither carried out nor refused: its reply is {:?}",
                record.reply
            ));
        }
    }
    Ok(())
}

/// A flood at a connected server gets a global rule, or some server reports the refusal.
fn check_floods_are_published(history: &History, host: usize) -> CheckResult {
    for (flood, probes) in history.flood_probes.iter().enumerate() {
        let mut ticks = iter_sustained_ticks(history, host, PUBLICATION_DEADLINE, |agent| {
            agent.is_connected && agent.attacked_mask >> flood & 1 == 1
        });
        let Some(tick) = ticks.next() else { continue };
        let events = history
            .batches
            .iter()
            .flatten()
            .filter(|batch| batch.time <= tick.time)
            .flat_map(|batch| &batch.events);
        let refused = events.filter_map(|event| match &event.kind {
            EventKind::Refuse { rule, .. } => Some(rule),
            _ => None,
        });
        let saved = history
            .final_log
            .iter()
            .take_while(|applied| applied.revision <= tick.committed_revision)
            .filter_map(|applied| applied.get_rule());
        if !saved
            .chain(refused)
            .map(EncodedRule::decode)
            .any(|rule| probes.iter().any(|header| rule.matcher.matches(header)))
        {
            return Err(format!(
                "{} had been connected and under flood {flood} for 8 s, with no global rule and no refusal",
                describe_moment(host, tick.time)
            ));
        }
    }
    Ok(())
}
