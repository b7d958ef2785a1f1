//! Reduces a node's events to what the scorer reads.

use std::hash::Hash;

use flooddrop_log::{Change as LogChange, Setting};
use flooddrop_node::{EnforcedRule, EventKind, PolicyChange};

use super::{Change, EndReason, RuleDefinition, RuleRecord, RuleSetDigest, compute_digest};
use crate::churn::is_churn_rule;

fn convert_setting(setting: &impl Hash, rule_limit: Option<u32>) -> Change {
    Change::Setting {
        digest: compute_digest(setting),
        rule_limit,
    }
}

fn convert_rule(enforced: &EnforcedRule, clock_offset_ms: u64) -> RuleRecord {
    let mut rule = enforced.rule.decode_enforced();
    if let Some(expiry_ms) = &mut rule.expires_at_unix_ms
        && !rule.id.is_local()
    {
        *expiry_ms = expiry_ms.saturating_sub(clock_offset_ms);
    }
    let content_digest = compute_digest(&rule);
    let is_churn = is_churn_rule(&rule);
    let definition = RuleDefinition {
        action: rule.action,
        matcher: rule.matcher,
    };
    RuleRecord {
        id: rule.id,
        version: rule.version,
        origin: rule.origin,
        site: rule.author.site,
        is_update: false,
        content_digest,
        is_enforced: !enforced.is_observed,
        digest: definition.compute_digest(),
        definition: (!is_churn).then(|| definition.into()),
    }
}

/// Converts a server's next event, with its expiries in log time. `clock_offset_ms` carries the
/// log's offset from one call to the next.
pub fn convert_event(kind: &EventKind, clock_offset_ms: &mut u64) -> Change {
    if let EventKind::Snapshot {
        clock_offset_ms: offset_ms,
        ..
    } = kind
    {
        *clock_offset_ms = *offset_ms;
    } else if let EventKind::Policy(change) = kind
        && let PolicyChange::Setting(Setting::ClockOffset(offset_ms), _) = **change
    {
        *clock_offset_ms = offset_ms;
    }
    let convert_rule = |rule: &EnforcedRule| convert_rule(rule, *clock_offset_ms);
    match kind {
        EventKind::Create(rule) => Change::Upsert(convert_rule(rule)),
        EventKind::Update(rule) => Change::Upsert(RuleRecord {
            is_update: true,
            ..convert_rule(rule)
        }),
        EventKind::Withdraw(rule) => Change::End {
            id: rule.decode_id(),
            reason: EndReason::Withdraw,
        },
        EventKind::Expire(rule) => Change::End {
            id: rule.decode_id(),
            reason: EndReason::Expire,
        },
        EventKind::Merge { rule, merged_into } => Change::End {
            id: rule.decode_id(),
            reason: EndReason::Merge(*merged_into),
        },
        EventKind::Refuse { rule, .. } => Change::Refuse(rule.decode().origin),
        EventKind::Policy(change) => match &**change {
            PolicyChange::RuleMode(rule) => Change::Upsert(convert_rule(rule)),
            PolicyChange::Replaced { policy, .. } => {
                convert_setting(policy, Some(policy.rule_limit))
            }
            PolicyChange::SuppressionStarted(suppression) => {
                let mut logged = suppression.clone();
                logged.expires_at_unix_ms =
                    logged.expires_at_unix_ms.saturating_sub(*clock_offset_ms);
                convert_setting(&logged, None)
            }
            PolicyChange::SuppressionEnded(id, ..) => convert_setting(id, None),
            _ => Change::Other,
        },
        EventKind::Snapshot {
            rules: enforced_rules,
            ..
        } => {
            let (mut rules, mut digest) = (Vec::new(), RuleSetDigest::default());
            for rule in enforced_rules.iter().map(|entry| convert_rule(&entry)) {
                if !rule.id.is_local() {
                    digest.add_rule(&rule);
                }
                if rule.definition.is_some() {
                    rules.push(rule);
                }
            }
            Change::Snapshot { rules, digest }
        }
    }
}

/// Returns what [`convert_event`] must give on every server that applies `change`.
pub fn convert_log_change(change: &LogChange) -> Change {
    let (id, reason) = match change {
        LogChange::Create(rule) | LogChange::Update(rule) => {
            let rule = EnforcedRule {
                rule: rule.clone(),
                is_observed: false,
            };
            return Change::Upsert(RuleRecord {
                is_update: matches!(change, LogChange::Update(_)),
                ..convert_rule(&rule, 0)
            });
        }
        LogChange::Withdraw { id, .. } => (*id, EndReason::Withdraw),
        LogChange::Expire(id) => (*id, EndReason::Expire),
        LogChange::Merge { id, merged_into } => (*id, EndReason::Merge(*merged_into)),
        LogChange::Policy(policy, _) => return convert_setting(policy, Some(policy.rule_limit)),
        LogChange::Suppress(suppression) => return convert_setting(suppression, None),
        LogChange::EndSuppression(id) => return convert_setting(id, None),
        _ => return Change::Other,
    };
    Change::End { id, reason }
}
