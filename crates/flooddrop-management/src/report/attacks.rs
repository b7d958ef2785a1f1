//! This site's attacks for a report, from the history and the table of recent ones.

use flooddrop_core::rank_servers;
use flooddrop_detect::AttackStatus;
use flooddrop_runtime::ControlStopped;

use super::series::MAX_POINT_COUNT;
use crate::attack_record::AttackRecord;
use crate::attacks::AttackTracker;
use crate::history::{Category, HistorySearch};
use crate::query::{AttackSummary, ReportPart, ReportTask};

const REPORTER_HASH_KEY: u64 = u64::from_be_bytes(*b"reporter");
/// Every server has its site's attacks, unless it was down or has a new disk. This many send them.
const REPORTER_COUNT: usize = 4;

/// Returns what `task` may show of `record`.
fn summarize_attack(record: &AttackRecord, task: &ReportTask) -> Option<AttackSummary> {
    // A held rule matches legitimate traffic, which is no flood.
    if record.status == AttackStatus::RuleHeld
        || (task.prefix).is_some_and(|prefix| !record.may_concern_prefix(prefix))
    {
        return None;
    }
    let (lacks_totals, original_victim) = (record.progress.totals.is_none(), record.victim);
    let record = task.confinement.confine_attack(record)?;
    let (victim, timeline) = (record.victim, record.progress.timeline.clone());
    let summary = AttackSummary {
        site: record.site,
        id: record.id,
        victim,
        started_at_unix_ms: record.started_at_unix_ms,
        is_active: record.is_active(),
        status: record.status,
        peak_pps: record.peak_pps,
        peak_bps: record.peak_bps,
        has_other_victims: victim != original_victim,
        lacks_totals,
        shed_packets: (record.progress.totals).map_or(0, |it| it.get_shed_packets()),
        timeline: timeline.finish(record.duration_ms, record.get_packet_totals()),
    };
    task.clip_interval(summary.get_interval())?;
    task.overlaps_destination(victim).then_some(summary)
}

pub(super) async fn collect_attacks(
    tracker: &AttackTracker,
    task: &ReportTask,
) -> Result<ReportPart, ControlStopped> {
    let (identity, history) = (tracker.context.config.node.identity, &tracker.history);
    let members = history.members.borrow().clone();
    let ranking = rank_servers(
        REPORTER_HASH_KEY,
        members.iter().map(|member| member.identity.server),
    );
    let mut part = ReportPart::default();
    if task.rule_id.is_some()
        || (ranking.iter().skip(REPORTER_COUNT)).any(|it| *it == identity.server)
    {
        return Ok(part);
    }
    let recent_records = tracker.list_attacks().await?;
    let search = HistorySearch {
        category: Some(Category::Attack),
        since_unix_ms: Some(task.since_unix_ms),
        ..HistorySearch::default()
    };
    let (stored_task, mut latest) = (task.clone(), std::collections::HashMap::new());
    for record in &recent_records {
        latest.insert((record.site, record.id), summarize_attack(record, task));
    }
    let read = history.run_search(move |history| {
        history.visit_entries(search, |entry| {
            if let Some(record) = entry.subject.get_attack() {
                latest.entry((record.site, record.id)).or_insert_with(|| {
                    summarize_attack(&record.clone().with_activity(false), &stored_task)
                });
            }
        });
        latest
    });
    let summaries = read.await.into_iter();
    part.attacks = (summaries.filter_map(|(key, summary)| Some((key, summary?)))).collect();
    // The report's series spans at least this site's attacks, so it could not show closer points.
    let times = || {
        part.attacks
            .values()
            .filter_map(|it| task.clip_interval(it.get_interval()))
    };
    let span_ms = times().flatten().max().unwrap_or(0) - times().flatten().min().unwrap_or(0);
    for attack in part.attacks.values_mut() {
        attack.timeline.thin_points(span_ms / (2 * MAX_POINT_COUNT));
    }
    let complete_since_unix_ms = history.read_complete_since_unix_ms().await;
    part.attacks_since_unix_ms = [(identity.site, complete_since_unix_ms)].into();
    Ok(part)
}
