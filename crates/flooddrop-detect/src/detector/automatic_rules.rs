//! The action of each live automatic rule. The log can have 100,000, so a drop rule takes one bit.

use std::collections::BTreeMap;

use flooddrop_core::{Action, RuleId};

/// A bitmap for each 64 consecutive IDs of which any is in the set.
#[derive(Debug, Default)]
struct RuleIdSet(foldhash::HashMap<(bool, u64), u64>);

fn locate_id(id: RuleId) -> ((bool, u64), u64) {
    ((id.is_local(), id.number() / 64), 1 << (id.number() % 64))
}

impl RuleIdSet {
    fn contains(&self, id: RuleId) -> bool {
        let (key, bit) = locate_id(id);
        self.0.get(&key).is_some_and(|bits| bits & bit != 0)
    }

    /// Returns whether `id` is new.
    fn insert(&mut self, id: RuleId) -> bool {
        let (key, bit) = locate_id(id);
        let bits = self.0.entry(key).or_default();
        std::mem::replace(bits, *bits | bit) & bit == 0
    }

    fn remove(&mut self, id: RuleId) {
        let (key, bit) = locate_id(id);
        match self.0.get_mut(&key) {
            Some(bits) if *bits != bit => *bits &= !bit,
            Some(_) => drop(self.0.remove(&key)),
            None => {}
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct AutomaticRules {
    drop_rules: RuleIdSet,
    other_actions: BTreeMap<RuleId, Action>,
    /// The global drop rules that have matched a sample.
    matched_rules: RuleIdSet,
}

impl AutomaticRules {
    pub(super) fn get_action(&self, id: RuleId) -> Option<Action> {
        (self.drop_rules.contains(id).then_some(Action::Drop))
            .or_else(|| self.other_actions.get(&id).copied())
    }

    /// Returns the rate limits, which are all local.
    pub(super) fn iter_rate_limits(&self) -> impl Iterator<Item = RuleId> {
        let rules = self.other_actions.range(RuleId::Local(0)..);
        rules.filter_map(|(id, action)| matches!(action, Action::RateLimit { .. }).then_some(*id))
    }

    /// Returns whether the rule `id` is new, or had another action.
    pub(super) fn insert_rule(&mut self, id: RuleId, action: Action) -> bool {
        let is_new = self.get_action(id) != Some(action);
        if is_new {
            self.remove_rule(id);
            if action == Action::Drop {
                self.drop_rules.insert(id);
            } else {
                self.other_actions.insert(id, action);
            }
        }
        is_new
    }

    pub(super) fn remove_rule(&mut self, id: RuleId) {
        self.drop_rules.remove(id);
        self.other_actions.remove(&id);
        self.matched_rules.remove(id);
    }

    /// Returns whether the global rule `id` has matched a sample.
    pub(super) fn has_matched(&self, id: RuleId) -> bool {
        self.matched_rules.contains(id)
    }

    /// Returns whether `id` is a global rule, and this is its first sample. The earlier samples of a
    /// local rule are marked as covered when it is added.
    pub(super) fn record_match(&mut self, id: RuleId) -> bool {
        !id.is_local() && self.matched_rules.insert(id)
    }
}
