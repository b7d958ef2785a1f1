//! The times at which a server stopped dropping a flood that was still running.

use super::convert_to_ms;
use super::time_to_drop::ScoredFlood;
use crate::check::ServerHistory;
use crate::interval::IntervalSet;
use crate::record::{AgentRecord, Change};
use crate::report::LapseReport;

/// `dropping` has the times at which `server` drops `attack`. A restart is no lapse, and neither is
/// the time in which a fault separates the server from every attacked site.
pub(super) fn list_lapses(
    attack: &ScoredFlood,
    server: &ServerHistory,
    dropping: &IntervalSet,
) -> Vec<LapseReport> {
    let schedule = &attack.flow.schedule;
    let gaps = dropping.complement();
    let mut gaps = (gaps.iter())
        .filter(|gap| (schedule.start_s..schedule.end_s).contains(&gap.start))
        .peekable();
    if gaps.peek().is_none() {
        return Vec::new();
    }
    let obligated = attack.select_obligated_times(server.node);
    let build_report = |gap: std::ops::Range<f64>| {
        let lapse = obligated.iter_within(gap.clone()).next()?;
        (lapse.start <= gap.start).then_some(LapseReport {
            flood: attack.flow.name.clone(),
            server: server.fleet.topology.get_name(server.node),
            start_s: lapse.start,
            duration_ms: convert_to_ms(lapse.end - lapse.start),
            cause: describe_cause(server, lapse.start)?,
        })
    };
    gaps.filter_map(build_report).collect()
}

/// Names the changes at `time_s` that can have uncovered a flood. Returns `None` for a restart.
fn describe_cause(server: &ServerHistory, time_s: f64) -> Option<String> {
    const MAX_NAMED_CHANGES: usize = 4;
    let records = (server.records.iter()).filter(|(other_s, _)| other_s.total_cmp(&time_s).is_eq());
    let mut causes = Vec::new();
    for (_, record) in records {
        match record {
            AgentRecord::Start => return None,
            AgentRecord::Event { change, .. } => causes.extend(match change {
                Change::Upsert(rule) if rule.definition.is_some() && !rule.is_enforced => {
                    Some(format!("rule {} was held or disabled", rule.id))
                }
                Change::End { id, reason } => Some(format!("rule {id} ended: {reason:?}")),
                Change::Snapshot { .. } => Some("a snapshot replaced the rules".to_owned()),
                _ => None,
            }),
            _ => {}
        }
    }
    if causes.is_empty() {
        causes.push("the flood or a rule's match changed".to_owned());
    }
    causes.truncate(MAX_NAMED_CHANGES);
    Some(causes.join("; "))
}
