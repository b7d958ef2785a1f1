//! The API's `EVENT`.

use flooddrop_core::RuleId;
use flooddrop_log::EncodedRule;
use flooddrop_node::{EnforcedRule, EventKind, PolicyChange, SnapshotRules};
use serde::ser::SerializeMap;
use serde::{Deserialize, Serialize, Serializer};

use super::rule::RuleJson;
use crate::events::Event;

/// The history stores this enum, so new variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum EventType {
    Create,
    Update,
    Withdraw,
    Expire,
    Merge,
    Refuse,
}

/// An event that concerns one rule. The derived format is that of the history's files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RuleChange {
    pub(crate) event_type: EventType,
    pub(crate) rule: EncodedRule,
    pub(crate) is_observed: bool,
    merged_into: Option<RuleId>,
    refusal_message: Option<String>,
}

impl RuleChange {
    pub(crate) fn from_event_kind(kind: &EventKind) -> Option<Self> {
        let build_change = |event_type, rule: &EncodedRule, is_observed| Self {
            event_type,
            rule: rule.clone(),
            is_observed,
            merged_into: None,
            refusal_message: None,
        };
        Some(match kind {
            EventKind::Create(entry) => {
                build_change(EventType::Create, &entry.rule, entry.is_observed)
            }
            EventKind::Update(entry) => {
                build_change(EventType::Update, &entry.rule, entry.is_observed)
            }
            EventKind::Withdraw(rule) => build_change(EventType::Withdraw, rule, false),
            EventKind::Expire(rule) => build_change(EventType::Expire, rule, false),
            EventKind::Merge { rule, merged_into } => Self {
                merged_into: Some(*merged_into),
                ..build_change(EventType::Merge, rule, false)
            },
            EventKind::Refuse { rule, refusal } => Self {
                refusal_message: Some(refusal.message.clone()),
                ..build_change(EventType::Refuse, rule, false)
            },
            EventKind::Policy(_) | EventKind::Snapshot { .. } => return None,
        })
    }

    /// Writes `type`, `rule` and the keys that depend on the type.
    pub(crate) fn serialize_entries<M: SerializeMap>(&self, map: &mut M) -> Result<(), M::Error> {
        map.serialize_entry("type", &self.event_type)?;
        map.serialize_entry(
            "rule",
            &RuleJson::from(EnforcedRule {
                rule: self.rule.clone(),
                is_observed: self.is_observed,
            }),
        )?;
        if let Some(id) = &self.merged_into {
            map.serialize_entry("merged_into", id)?;
        }
        self.refusal_message
            .as_ref()
            .map_or(Ok(()), |message| map.serialize_entry("message", message))
    }
}

struct RuleList<'a>(&'a SnapshotRules);

impl Serialize for RuleList<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(RuleJson::from))
    }
}

impl Serialize for Event {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("sequence", &self.sequence)?;
        map.serialize_entry("time_unix_ms", &self.time_unix_ms)?;
        map.serialize_entry("revision", &self.revision)?;
        if let Some(change) = RuleChange::from_event_kind(&self.kind) {
            change.serialize_entries(&mut map)?;
        } else if let EventKind::Policy(change) = &self.kind {
            map.serialize_entry("type", "policy")?;
            serialize_policy_change(change, &mut map)?;
        } else if let EventKind::Snapshot { rules, modes, .. } = &self.kind {
            map.serialize_entry("type", "snapshot")?;
            map.serialize_entry("mode", &modes.default)?;
            map.serialize_entry("rules", &RuleList(rules))?;
        }
        map.end()
    }
}

fn serialize_policy_change<M: SerializeMap>(
    change: &PolicyChange,
    map: &mut M,
) -> Result<(), M::Error> {
    fn serialize_change<M: SerializeMap>(
        map: &mut M,
        name: &str,
        key: &str,
        value: &impl Serialize,
    ) -> Result<(), M::Error> {
        map.serialize_entry("change", name)?;
        map.serialize_entry(key, value)
    }
    match change {
        PolicyChange::Replaced { policy, author, .. } => {
            serialize_change(map, "policy", "policy", policy)?;
            map.serialize_entry("author", author)
        }
        PolicyChange::Modes(modes) => serialize_change(map, "mode", "mode", &modes.default),
        // Not under `rule`: readers expect each event's `rule` to have a new version.
        PolicyChange::RuleMode(entry) => {
            let name = if entry.is_observed {
                "rule_observed"
            } else {
                "rule_enforced"
            };
            serialize_change(map, name, "rule_id", &entry.rule.decode_id())
        }
        PolicyChange::Release(rule, reason) => {
            serialize_change(map, "rule_released", "rule_id", &rule.decode_id())?;
            map.serialize_entry("reason", reason)
        }
        PolicyChange::SuppressionStarted(suppression) => {
            serialize_change(map, "suppression_started", "suppression", suppression)
        }
        PolicyChange::SuppressionEnded(id, _) => {
            serialize_change(map, "suppression_ended", "rule_id", id)
        }
        PolicyChange::Revocation(server, true, _) => {
            serialize_change(map, "server_revoked", "server", server)
        }
        PolicyChange::Revocation(server, false, _) => {
            serialize_change(map, "server_reinstated", "server", server)
        }
        PolicyChange::Epoch(epoch) => serialize_change(map, "epoch", "epoch", epoch),
        PolicyChange::Replicas(replicas) => serialize_change(map, "replicas", "replicas", replicas),
        PolicyChange::Setting(setting, _) => {
            serialize_change(map, "setting", "description", &setting.to_string())
        }
        PolicyChange::Adoption(_) => map.serialize_entry("change", "log_adopted"),
    }
}
