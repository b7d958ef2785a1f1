//! The API's `RULE`.

use std::sync::Arc;

use flooddrop_core::{Action, Mode, Prefix, Rule};
use flooddrop_filter::{Counter, DataPlane};
use flooddrop_log::EncodedRule;
use flooddrop_node::{DestinationModes, EnforcedRule};
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

/// A rule stays encoded until it is serialized, so a long list never exists in decoded form.
pub(crate) struct RuleJson {
    rule: EnforcedRule,
    /// Zero in events and in the history, which do not change after they are written.
    counter: Counter,
    /// `None` in events and in the history.
    modes: Option<Arc<ModeIndex>>,
}

impl RuleJson {
    /// Creates the view of a live rule, with its counters from `data_plane`.
    pub(crate) fn with_counters(
        rule: EnforcedRule,
        data_plane: &dyn DataPlane,
        modes: &Arc<ModeIndex>,
    ) -> Self {
        Self {
            modes: Some(Arc::clone(modes)),
            counter: data_plane
                .get_rule_counter(rule.rule.decode_id())
                .unwrap_or_default(),
            rule,
        }
    }

    pub(crate) const fn get_encoded_rule(&self) -> &EncodedRule {
        &self.rule.rule
    }

    pub(crate) const fn add_counter(&mut self, counter: Counter) {
        self.counter.packets += counter.packets;
        self.counter.bytes += counter.bytes;
    }

    fn get_mode_name(&self, rule: &Rule) -> &'static str {
        match &self.modes {
            _ if self.rule.is_observed => "observe",
            Some(modes) if rule.action != Action::Allow => {
                match modes.find_mode(rule.matcher.dst_addr) {
                    Some(Mode::Enforce) => "enforce",
                    Some(Mode::Observe) => "observe",
                    None => "mixed",
                }
            }
            _ => "enforce",
        }
    }
}

impl From<EnforcedRule> for RuleJson {
    fn from(rule: EnforcedRule) -> Self {
        Self {
            rule,
            counter: Counter::default(),
            modes: None,
        }
    }
}

/// [`DestinationModes`] with sorted prefixes, so that a lookup does not read all 10,000.
pub(crate) struct ModeIndex(DestinationModes);

impl ModeIndex {
    pub(crate) fn new(mut modes: DestinationModes) -> Arc<Self> {
        modes.prefixes.sort_by_key(|(prefix, _)| *prefix);
        Arc::new(Self(modes))
    }

    /// Returns the mode of `destination`, or `None` if a prefix inside it has another one.
    fn find_mode(&self, destination: Option<Prefix>) -> Option<Mode> {
        let DestinationModes {
            default, prefixes, ..
        } = &self.0;
        let Some(destination) = destination.filter(|_| !prefixes.is_empty()) else {
            return prefixes
                .iter()
                .all(|(_, mode)| mode == default)
                .then_some(*default);
        };
        let find_index = |prefix| prefixes.binary_search_by_key(&prefix, |(prefix, _)| *prefix);
        let mut lengths = (0..=destination.length()).rev();
        let covering_index =
            lengths.find_map(|length| find_index(destination.truncate(length)).ok());
        let mode = covering_index.map_or(*default, |index| prefixes[index].1);
        let (Ok(start) | Err(start)) = find_index(destination);
        let mut nested = prefixes[start..]
            .iter()
            .take_while(|(prefix, _)| destination.covers(prefix));
        nested.all(|(_, other)| *other == mode).then_some(mode)
    }
}

#[derive(Serialize)]
struct CounterView {
    packets: u64,
    bytes: u64,
}

impl Serialize for RuleJson {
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
        if let Some(pps) = rule.action.get_pps() {
            map.serialize_entry("pps", &pps)?;
        }
        if rule.action.is_per_source() {
            map.serialize_entry("per_source", &true)?;
        }
        map.serialize_entry("match", &rule.matcher)?;
        map.serialize_entry("mode", self.get_mode_name(&rule))?;
        if rule.mode == Mode::Observe {
            map.serialize_entry("rule_mode", &rule.mode)?;
        }
        if !rule.sites.is_empty() {
            map.serialize_entry("sites", &rule.sites)?;
        }
        if let Some(feed) = &rule.feed {
            map.serialize_entry("feed", feed)?;
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_prefix_sets_the_mode_and_a_nested_one_mixes_it() {
        let prefixes = [
            ("10.1.1.0/24", Mode::Observe),
            ("10.1.0.0/16", Mode::Enforce),
        ];
        let modes = ModeIndex::new(DestinationModes {
            protected_prefixes: Vec::new(),
            tunnel_sources: Vec::new(),
            default: Mode::Observe,
            prefixes: prefixes
                .map(|(text, mode)| (text.parse().unwrap(), mode))
                .into(),
        });
        for (destination, expected) in [
            ("10.1.1.7", Some(Mode::Observe)),
            ("10.1.2.0/24", Some(Mode::Enforce)),
            ("10.2.0.0/16", Some(Mode::Observe)),
            ("10.1.0.0/16", None),
            ("any", None),
        ] {
            assert_eq!(
                modes.find_mode(destination.parse().ok()),
                expected,
                "{destination}"
            );
        }
    }
}
