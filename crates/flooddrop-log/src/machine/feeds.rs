//! The index of rules by feed, which makes an operation cost as much as its own feed.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use flooddrop_core::{Action, Author, Match, Rule, RuleId};

use super::StateMachine;
use crate::{
    CONTROL_FEED, Effect, FeedChangeCounts, Outcome, Refusal, RefusalKind, Reply, RuleSpec,
    compute_fingerprint, validate_name,
};

/// Checks the name of a feed that an operator writes.
pub fn check_feed_name(name: &str) -> Result<(), Refusal> {
    if name == CONTROL_FEED {
        return Err(
            RefusalKind::Invalid.with_message(format!("feed {name} is managed by the inventory"))
        );
    }
    validate_name("feed", name)
}

pub(super) fn build_control_specs(control_allowlist: &[Match]) -> Vec<RuleSpec> {
    let build_spec = |matcher: &Match| RuleSpec {
        confirm_broad: true,
        ..RuleSpec::new(Action::Allow, matcher.clone())
    };
    control_allowlist.iter().map(build_spec).collect()
}

/// The numbers of the feeds' rules, by the hash of their feed, action and match.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct FeedKeys {
    numbers: foldhash::HashMap<u64, u64>,
    /// The rules whose hash was taken when they were inserted.
    collisions: BTreeSet<(u64, u64)>,
}

impl FeedKeys {
    fn insert(&mut self, key: u64, number: u64) {
        if *self.numbers.entry(key).or_insert(number) != number {
            self.collisions.insert((key, number));
        }
    }

    fn remove(&mut self, key: u64, number: u64) {
        if !self.collisions.remove(&(key, number)) {
            self.numbers.remove(&key);
        }
    }

    fn iter_numbers(&self, key: u64) -> impl Iterator<Item = u64> {
        let collisions = self.collisions.range((key, 0)..=(key, u64::MAX));
        (self.numbers.get(&key).copied().into_iter()).chain(collisions.map(|(_, number)| *number))
    }
}

impl Hash for FeedKeys {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.numbers.len().hash(hasher);
    }
}

fn hash_feed_entry(name: &str, action: Action, matcher: &Match) -> u64 {
    compute_fingerprint(&(name, action, matcher))
}

impl StateMachine {
    pub(super) fn index_feed_rule(&mut self, rule: &Rule) {
        if let Some(name) = &rule.feed {
            self.feeds
                .entry(Arc::clone(name))
                .or_default()
                .insert(rule.id);
            let key = hash_feed_entry(name, rule.action, &rule.matcher);
            self.feed_keys.insert(key, rule.id.number());
        }
    }

    /// Returns whether the feed has a rule with the action and match of `spec`, or their hash.
    pub(super) fn may_have_feed_entry(&self, name: &str, spec: &RuleSpec) -> bool {
        let key = hash_feed_entry(name, spec.action, &spec.matcher);
        self.feed_keys.iter_numbers(key).next().is_some()
    }

    /// Returns the feed's rule with the action and match of `spec`, and its encoded length.
    pub(super) fn find_feed_rule(&self, name: &str, spec: &RuleSpec) -> Option<(Rule, usize)> {
        let key = hash_feed_entry(name, spec.action, &spec.matcher);
        self.feed_keys.iter_numbers(key).find_map(|number| {
            let encoded = self.state.rules().get(RuleId::Global(number))?;
            let rule = encoded.decode();
            let entry = (rule.feed.as_deref(), rule.action, &rule.matcher);
            (entry == (Some(name), spec.action, &spec.matcher))
                .then(|| (rule, encoded.count_bytes()))
        })
    }

    pub(super) fn count_feed_rules(&self, name: &str) -> usize {
        self.feeds.get(name).map_or(0, BTreeSet::len)
    }

    pub(super) fn unindex_feed_rule(&mut self, rule: &Rule) {
        let Some(name) = &rule.feed else {
            return;
        };
        let key = hash_feed_entry(name, rule.action, &rule.matcher);
        self.feed_keys.remove(key, rule.id.number());
        if let Some(ids) = self.feeds.get_mut(name)
            && ids.remove(&rule.id)
            && ids.is_empty()
        {
            self.feeds.remove(name);
        }
    }

    /// Returns the live rules of the feed `name`, in the order of their IDs.
    pub(super) fn iter_feed_rules(&self, name: &str) -> impl Iterator<Item = Rule> {
        let ids = self.feeds.get(name).into_iter().flatten();
        ids.filter_map(|id| Some(self.state.rules().get(*id)?.decode()))
    }

    /// Returns whether [`CONTROL_FEED`] has exactly the entries of `control_allowlist`.
    pub(crate) fn has_control_feed(&self, control_allowlist: &[Match]) -> bool {
        let specs = build_control_specs(control_allowlist);
        let difference = self
            .state
            .compare_feed(self.iter_feed_rules(CONTROL_FEED), &specs);
        difference.count_changes() == FeedChangeCounts::default()
    }

    pub(super) fn import_with_feeds(
        &mut self,
        rules: &[RuleSpec],
        feeds: &BTreeMap<Arc<str>, Vec<RuleSpec>>,
        author: &Author,
    ) -> Reply {
        RuleSpec::validate_all(rules)?;
        let mut lists = vec![(None, rules, rules.iter().collect::<Vec<_>>())];
        for (name, specs) in feeds {
            check_feed_name(name)?;
            RuleSpec::validate_all(specs)?;
            let difference = self.state.compare_feed(self.iter_feed_rules(name), specs);
            lists.push((Some(name), specs, difference.added));
        }
        let added: Vec<_> = lists.iter().flat_map(|(_, _, added)| added).collect();
        self.check_new_rules(added.iter().map(|spec| **spec), author)?;
        let mut first_rule = None;
        for (feed, list, added) in &lists {
            first_rule =
                first_rule.or(self.insert_listed_rules(list, added.iter().copied(), *feed, author));
        }
        Ok(Outcome {
            effect: Effect::Imported(added.len()),
            ..self.build_outcome(first_rule)
        })
    }
}
