//! Derives a server's alerts from the state of its node, disk and sample sources.

use std::collections::BTreeMap;

use flooddrop_core::number::format_count;
use flooddrop_core::{Mode, MonotonicTime, Revision, SiteId};
use flooddrop_node::{EnforcementLevel, Node, NodeStatus, NodeWarning};

use crate::alerts::AlertCode;
use crate::context::AgentContext;

/// Returns the message of each condition that holds at this server.
pub fn list_alerts(
    context: &AgentContext,
    node: &Node,
    now: MonotonicTime,
) -> BTreeMap<AlertCode, String> {
    let status = node.get_status(now);
    let mut alerts = context.alerts.list_alerts();
    let mut add_alert = |code, message: &str| drop(alerts.insert(code, message.to_owned()));
    match status.enforcement {
        EnforcementLevel::None => add_alert(
            AlertCode::RulesHeldBack,
            "nothing is dropped until the log or half of the site confirms the allowlist",
        ),
        EnforcementLevel::Local => add_alert(
            AlertCode::RulesHeldBack,
            "global drop rules are not enforced until the log, or half of the site that is ready, confirms them",
        ),
        EnforcementLevel::Full => {}
    }
    if status.revision == Revision(0) {
        add_alert(
            AlertCode::LogDisconnected,
            "this server has not yet reached the rule log; a new fleet's log needs `flooddrop log bootstrap`",
        );
    } else if !status.log.is_connected {
        let cause = match status.log.diverged_from {
            Some(_) => "this server has diverged, and applies no change of the rule log",
            None => "the rule log is unreachable",
        };
        add_alert(
            AlertCode::LogDisconnected,
            &format!("{cause}; the last rules and local detection stay in force"),
        );
    }
    if let Some(cursor) = status.log.diverged_from {
        add_alert(
            AlertCode::LogDiverged,
            &format!(
                "revision {} has changes that the log, at revision {}, has lost; this server keeps its rules until `flooddrop adopt-log`",
                status.revision, cursor.revision
            ),
        );
    }
    for warning in &status.warnings {
        let code = match warning {
            NodeWarning::OverridesLost => AlertCode::OverridesLost,
            NodeWarning::DuplicateServerId => AlertCode::DuplicateServerId,
            NodeWarning::OtherFleet => AlertCode::OtherFleet,
            NodeWarning::SmallMtu => AlertCode::SmallMtu,
            NodeWarning::MixedVersions => AlertCode::MixedVersions,
            NodeWarning::NoAggregator => AlertCode::NoAggregator,
            NodeWarning::DetectorBehind => AlertCode::DetectorBehind,
        };
        add_alert(code, &warning.to_string());
    }
    if let Some(error) = context.writes.get_error() {
        add_alert(AlertCode::StorageFailing, &error);
    }
    if let override_count @ 1.. = node.iter_overrides().count() {
        add_alert(
            AlertCode::OverrideSet,
            &format!("overrides in force: {override_count}"),
        );
    }
    if status.mode == Mode::Observe && status.revision > Revision(0) {
        add_alert(
            AlertCode::ObserveMode,
            "the mode is observe, so rules only count what they would drop",
        );
    }
    if let Some(id) = status.held_rules.first() {
        add_alert(
            AlertCode::CollateralHold,
            &format!(
                "automatic rules that would drop legitimate traffic at this site are only observed: {}, including {id}",
                status.held_rules.len()
            ),
        );
    }
    let suppressed_pps = status.site.totals.rates.suppressed_pps;
    if is_suppressed_flood(node, &status, context.config.node.identity.site) {
        add_alert(
            AlertCode::SuppressedFlood,
            &format!(
                "{}pps pass at this site because their rule was withdrawn; see `flooddrop suppression list`",
                format_count(suppressed_pps as f64)
            ),
        );
    }
    add_source_alerts(context, add_alert);
    alerts
}

fn add_source_alerts(context: &AgentContext, mut add_alert: impl FnMut(AlertCode, &str)) {
    let sources = context.sources.list_sources();
    if let Some((name, reason)) =
        (sources.iter()).find_map(|source| Some((&source.name, source.fallback_reason.as_ref()?)))
    {
        add_alert(
            AlertCode::GenericXdp,
            &format!("{name} drops packets at several times the cost of native XDP: {reason}"),
        );
    }
    if sources.is_empty() {
        add_alert(
            AlertCode::NoSampleSource,
            "no data plane, sFlow exporter or IPFIX exporter is attached, so this server contributes no samples",
        );
    }
    if !context.sources.has_data_plane() {
        add_alert(
            AlertCode::NoDataPlane,
            "agent.interfaces is empty and no packet processor runs the filter, so this server drops no real packets",
        );
    }
}

fn is_suppressed_flood(node: &Node, status: &NodeStatus, site: SiteId) -> bool {
    let suppressed_pps = status.site.totals.rates.suppressed_pps;
    // The site does not count suppressed bytes, so this is their upper bound.
    let max_bps = status
        .site
        .totals
        .rates
        .passed_bps
        .min(suppressed_pps.saturating_mul(8 * 1500));
    let policy = node.log_state().policy();
    // An attack lasts while its excess is above half of the threshold.
    let is_flood = |pps: Option<u64>, bps: Option<u64>| {
        pps.is_some_and(|pps| suppressed_pps > pps / 2) || bps.is_some_and(|bps| max_bps > bps / 2)
    };
    let is_suppressed = |prefix| {
        let mut suppressions = node.log_state().suppressions().values();
        suppressions.any(|entry| {
            entry
                .matcher
                .dst_addr
                .is_none_or(|destination| destination.overlaps(prefix))
        })
    };
    let site_policy = policy.resolve_site(site);
    is_flood(Some(site_policy.threshold_pps), site_policy.threshold_bps)
        || policy.prefix_overrides.iter().any(|entry| {
            is_flood(entry.threshold_pps, entry.threshold_bps) && is_suppressed(&entry.prefix)
        })
}
