//! The API's `RULE`.

use flooddrop_core::{Action, Mode};
use flooddrop_filter::{Counter, Filter};
use flooddrop_log::EncodedRule;
use flooddrop_node::EnforcedRule;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

/// A rule stays encoded until it is serialized, so a long list never exists in decoded form.
pub(crate) struct RuleView {
    rule: EnforcedRule,
    /// Zero in events and in the history, which do not change after they are written.
    counter: Counter,
}

impl RuleView {
    /// Creates the view of a live rule, with its counters from `filter`.
    pub(crate) fn with_counters(rule: EnforcedRule, filter: &Filter) -> Self {
        Self {
            counter: filter
                .get_rule_counter(rule.rule.decode_id())
                .unwrap_or_default(),
            rule,
        }
    }
}

impl From<EnforcedRule> for RuleView {
    fn from(rule: EnforcedRule) -> Self {
        Self {
            rule,
            counter: Counter::default(),
        }
    }
}

impl From<EncodedRule> for RuleView {
    fn from(rule: EncodedRule) -> Self {
        EnforcedRule {
            rule,
            is_observed: false,
        }
        .into()
    }
}

#[derive(Serialize)]
struct CounterView {
    packets: u64,
    bytes: u64,
}

impl Serialize for RuleView {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let rule = self.rule.rule.decode();
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("id", &rule.id)?;
        map.serialize_entry("version", &rule.version)?;
        map.serialize_entry(
            "scope",
            if rule.id.is_local() {
                "local"
            } else {
                "global"
            },
        )?;
        map.serialize_entry("origin", &rule.origin)?;
        map.serialize_entry("action", rule.action.name())?;
        if let Action::RateLimit { pps } = rule.action {
            map.serialize_entry("pps", &pps)?;
        }
        map.serialize_entry("match", &rule.matcher)?;
        map.serialize_entry(
            "mode",
            &if self.rule.is_observed {
                Mode::Observe
            } else {
                Mode::Enforce
            },
        )?;
        map.serialize_entry("created_at_unix_ms", &rule.created_at_unix_ms)?;
        map.serialize_entry("expires_at_unix_ms", &rule.expires_at_unix_ms)?;
        map.serialize_entry(
            "counters",
            &CounterView {
                packets: self.counter.packets,
                bytes: self.counter.bytes,
            },
        )?;
        map.serialize_entry("author", &rule.author)?;
        map.serialize_entry("evidence", &rule.evidence)?;
        map.end()
    }
}
