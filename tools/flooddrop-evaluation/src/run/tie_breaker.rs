//! Chooses reproducibly among the rules of equal precedence that match a packet.
//!
//! The filter may return any of them, depending on its random hash keys and on when a thread rebuilds
//! its index. The detector measures and renews the rule that a sample names, so that would change a run.

use std::collections::BTreeSet;

use flooddrop_core::{FilterChange, PacketHeader, Prefix, RuleId};
use flooddrop_scenario::record::RuleDefinition;
use foldhash::HashMap;

#[derive(Default)]
pub(super) struct TieBreaker {
    /// Every rule that the filter has held, and whether it was last in observe mode.
    rules: HashMap<RuleId, (RuleDefinition, bool)>,
    /// The live rules with a destination prefix, as every automatic rule has.
    ids_by_destination: HashMap<Prefix, BTreeSet<RuleId>>,
    /// The lengths that those prefixes have had.
    lengths: BTreeSet<u8>,
}

impl TieBreaker {
    pub(super) fn is_empty(&self) -> bool {
        self.rules.is_empty()
    }

    pub(super) fn get_definition(&self, id: RuleId) -> &RuleDefinition {
        &self.rules[&id].0
    }

    pub(super) fn apply_change(&mut self, change: &FilterChange) {
        match change {
            FilterChange::Upsert { rule, observe } => {
                self.remove_rule(rule.id);
                let (action, matcher) = (rule.action, rule.matcher.clone());
                if let Some(prefix) = matcher.dst_addr {
                    let ids = self.ids_by_destination.entry(prefix).or_default();
                    ids.insert(rule.id);
                    self.lengths.insert(prefix.length());
                }
                (self.rules).insert(rule.id, (RuleDefinition { action, matcher }, *observe));
            }
            FilterChange::Remove(id) => self.remove_rule(*id),
            FilterChange::Clear => self.ids_by_destination.clear(),
            FilterChange::SetModes { .. }
            | FilterChange::ReplaceSet(..)
            | FilterChange::ReplaceAllSets(_)
            | FilterChange::SetTunnelSources(_)
            | FilterChange::SetProtectedPrefixes(_) => {}
        }
    }

    fn remove_rule(&mut self, id: RuleId) {
        let prefix = (self.rules.get(&id)).and_then(|(rule, _)| rule.matcher.dst_addr);
        if let Some(ids) = prefix.and_then(|prefix| self.ids_by_destination.get_mut(&prefix)) {
            ids.remove(&id);
        }
    }

    /// Returns the lowest ID among the rules that treat `header` as `found` does.
    pub(super) fn select_rule(&self, found: RuleId, header: &PacketHeader) -> RuleId {
        let get_effect = |id: &RuleId| {
            let (rule, is_observed) = &self.rules[id];
            (rule.action, *is_observed, rule.drops_partially(header))
        };
        let is_tied = |id: &&RuleId| {
            **id == found
                || self.rules[*id].0.applies_to(header) && get_effect(id) == get_effect(&found)
        };
        let destination = Prefix::from(header.destination());
        (self.lengths.range(..=destination.length()))
            .filter_map(|length| self.ids_by_destination.get(&destination.truncate(*length)))
            .filter_map(|ids| ids.iter().find(is_tied).copied())
            .min()
            .unwrap_or(found)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use flooddrop_core::{Action, Origin, Rule, protocol};

    use super::*;

    #[test]
    fn lowest_live_rule_with_the_same_effect_wins() {
        let mut breaker = TieBreaker::default();
        for (id, action, matcher, observe) in [
            (1, Action::Drop, "dst_addr=192.0.2.1 protocol=tcp", false),
            (2, Action::Drop, "dst_addr=192.0.2.1", true),
            (3, Action::Challenge, "dst_addr=192.0.2.1", false),
            (4, Action::Drop, "dst_addr=192.0.2.0/25", false),
            (5, Action::Drop, "dst_addr=192.0.2.0/24", false),
            (6, Action::Drop, "dst_addr=192.0.2.1", false),
        ] {
            let (id, matcher) = (RuleId::Global(id), matcher.parse().unwrap());
            let rule = Arc::new(Rule::new(id, Origin::Automatic, action, matcher));
            breaker.apply_change(&FilterChange::Upsert { rule, observe });
        }
        breaker.apply_change(&FilterChange::Remove(RuleId::Global(4)));
        let header = PacketHeader::new("192.0.2.1".parse().unwrap(), protocol::UDP);
        for found in [5, 6].map(RuleId::Global) {
            assert_eq!(breaker.select_rule(found, &header), RuleId::Global(5));
        }
    }
}
