//! The index of rules by feed, which makes an operation cost as much as its own feed.

use std::collections::BTreeMap;
use std::sync::Arc;

use flooddrop_core::{Action, Author, Match, Rule};

use super::StateMachine;
use crate::{
    CONTROL_FEED, Effect, FeedChangeCounts, Outcome, Refusal, RefusalKind, Reply, RuleSpec,
    validate_name,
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

impl StateMachine {
    pub(super) fn index_feed_rule(&mut self, rule: &Rule) {
        if let Some(name) = &rule.feed {
            self.feeds
                .entry(Arc::clone(name))
                .or_default()
                .insert(rule.id);
        }
    }

    pub(super) fn unindex_feed_rule(&mut self, rule: &Rule) {
        if let Some(name) = &rule.feed
            && let Some(ids) = self.feeds.get_mut(name)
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
        let mut added: Vec<_> = rules.iter().map(|spec| (spec, None)).collect();
        for (name, specs) in feeds {
            check_feed_name(name)?;
            RuleSpec::validate_all(specs)?;
            let difference = self.state.compare_feed(self.iter_feed_rules(name), specs);
            added.extend(difference.added.into_iter().map(|spec| (spec, Some(name))));
        }
        let specs = added.iter().map(|(spec, _)| *spec);
        let actions = specs.clone().map(|spec| spec.action);
        self.counts
            .check_operator_rules(self.state.policy(), actions, None)?;
        self.check_rule_usage(specs, None, author)?;
        let mut first_rule = None;
        for (spec, feed) in &added {
            first_rule = first_rule.or(self.insert_operator_rule(spec, *feed, author).rule);
        }
        Ok(Outcome {
            effect: Effect::Imported(added.len()),
            ..self.build_outcome(first_rule)
        })
    }
}
