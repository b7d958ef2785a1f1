//! The operations that need the operator's token.

use std::sync::Arc;

use flooddrop_core::{
    Author, FeatureLevel, Match, Origin, Policy, Revision, Rule, RuleId, covers_destinations,
};

use super::StateMachine;
use super::capacity::measure_specs;
use super::feeds::build_control_specs;
use crate::batch::bulk::{BulkItem, WriteContext};
use crate::prefix_map::PrefixMap;
use crate::{
    CONTROL_FEED, Change, Effect, EncodedRule, Outcome, Refusal, RefusalKind, Reply, RuleSpec,
    Setting, SiteSizes, Suppression,
};

/// The most suppressions. A withdrawal is never refused: it ends the one that expires first.
pub const MAX_SUPPRESSIONS: usize = 10_000;

impl StateMachine {
    pub(super) fn create_rule(&mut self, spec: &RuleSpec, author: &Author) -> Reply {
        spec.validate()?;
        self.check_new_rules([spec], author)?;
        Ok(self.insert_operator_rule(spec, author))
    }

    pub(super) fn import_rules(&mut self, specs: &[RuleSpec], author: &Author) -> Reply {
        RuleSpec::validate_all(specs)?;
        self.check_new_rules(specs, author)?;
        let first_rule = self.insert_listed_rules(specs, specs, None, author);
        Ok(self.build_outcome(first_rule))
    }

    pub(super) fn replace_feed(
        &mut self,
        name: &Arc<str>,
        specs: &[RuleSpec],
        author: &Author,
    ) -> Reply {
        RuleSpec::validate_all(specs)?;
        let difference = self.state.compare_feed(self.iter_feed_rules(name), specs);
        // The operator's rules must not keep the fleet from allowing its own connections.
        if !(self.has_level_3() && **name == *CONTROL_FEED) {
            let added = measure_specs(difference.added.iter().copied(), author);
            let removed = self.measure_rules(difference.removed.iter().copied(), author);
            let (ids, specs): (Vec<_>, Vec<_>) = difference.updated.iter().copied().unzip();
            self.check_usage(
                added + measure_specs(specs, author).without_limited_counts(),
                removed + self.measure_rules(ids, author).without_limited_counts(),
                author,
            )?;
        }
        // Withdrawals come first, so that no revision exceeds the limit.
        self.withdraw_without_suppression(&difference.removed, author);
        let context = self.build_write_context(Some(name), author);
        for (id, spec) in &difference.updated {
            let previous = self.get_live_rule(*id)?;
            self.commit_rule(&context.build_next_version(&previous, spec));
            self.compact_last_change(*id, &BulkItem::Update(&context, spec));
        }
        self.insert_listed_rules(specs, difference.added.iter().copied(), Some(name), author);
        Ok(Outcome {
            effect: Effect::FeedReplaced(difference.count_changes()),
            ..self.build_outcome(None)
        })
    }

    pub(super) fn insert_operator_rule(&mut self, spec: &RuleSpec, author: &Author) -> Outcome {
        let (id, context) = (
            self.allocate_rule_id(),
            self.build_write_context(None, author),
        );
        self.commit_rule(&context.build_operator_rule(id, spec))
    }

    /// Creates the rules `added`, which are elements of the operation's `list` for `feed`, and
    /// returns the first.
    pub(super) fn insert_listed_rules<'a>(
        &mut self,
        list: &[RuleSpec],
        added: impl IntoIterator<Item = &'a RuleSpec>,
        feed: Option<&Arc<str>>,
        author: &Author,
    ) -> Option<(RuleId, u32)> {
        let context = self.build_write_context(feed, author);
        let locations = self
            .batch
            .part_locations
            .remove(&context.feed)
            .unwrap_or_default();
        let mut first_rule = None;
        for spec in added {
            let id = self.allocate_rule_id();
            let outcome = self.commit_rule(&context.build_operator_rule(id, spec));
            first_rule = first_rule.or(outcome.rule);
            if let Some((part, index)) = list
                .element_offset(spec)
                .and_then(|offset| *locations.get(offset)?)
            {
                self.compact_last_change(id, &BulkItem::Create(&context, part, index));
            }
        }
        first_rule
    }

    pub(super) fn build_write_context(
        &self,
        feed: Option<&Arc<str>>,
        author: &Author,
    ) -> WriteContext {
        WriteContext {
            unix_ms: self.get_unix_ms(),
            time_ms: self.state.time_ms(),
            feed: feed.cloned(),
            author: author.clone(),
        }
    }

    /// An edited rule leaves its feed, or the feed's next replacement would undo the edit.
    pub(super) fn update_rule(
        &mut self,
        id: RuleId,
        spec: &RuleSpec,
        keeps_expiry: bool,
        author: &Author,
    ) -> Reply {
        spec.validate()?;
        let previous = self.get_live_rule(id)?;
        let replaced = self.measure_rules([id], author);
        self.check_usage(measure_specs([spec], author), replaced, author)?;
        let mut rule = self
            .build_write_context(None, author)
            .build_next_version(&previous, spec);
        if keeps_expiry {
            rule.expires_at_unix_ms = previous.expires_at_unix_ms;
        }
        if self.has_level_3() {
            // The sites would have renewed an automatic rule, so no operator chose its expiry.
            let is_extensible = keeps_expiry && previous.origin == Origin::Automatic;
            self.update_local_copies(&mut rule, spec, is_extensible, author);
            rule.evidence
                .take_if(|_| !spec.matcher.covers(&previous.matcher));
        }
        Ok(self.commit_rule(&rule))
    }

    pub(super) fn withdraw_rule(&mut self, id: RuleId, author: &Author) -> Reply {
        let rule = self.get_live_rule(id)?;
        // The removal of an allowlist entry returns its traffic to detection.
        if rule.action == flooddrop_core::Action::Allow && self.derived_rules.contains_key(&id) {
            self.commit_attributed_change(Change::EndSuppression(id), author);
        }
        let derived_match = self.find_derived_rule(id).map(|derived| derived.matcher);
        // The named rule ends last, so that the outcome's revision includes every change.
        if let Some(matcher) = &derived_match
            && self.has_level_2()
        {
            self.withdraw_overlapping_rules(id, matcher, author);
        }
        self.commit_withdrawal(id, derived_match.as_ref(), author);
        Ok(self.build_outcome(Some((id, rule.version.saturating_add(1)))))
    }

    /// Withdraws the automatic rules other than `id` that overlap `matcher`. They get no
    /// suppression, so that the sites can propose them again for their other destinations.
    pub(super) fn withdraw_overlapping_rules(
        &mut self,
        id: RuleId,
        matcher: &Match,
        author: &Author,
    ) {
        let rules = self.state.rules().iter_overlapping(matcher);
        let ids = rules
            .map(EncodedRule::decode_id)
            .filter(|other| *other != id);
        self.withdraw_without_suppression(&ids.collect::<Vec<_>>(), author);
    }

    fn withdraw_without_suppression(&mut self, ids: &[RuleId], author: &Author) {
        for &id in ids {
            self.commit_end(id, Some(author));
        }
    }

    fn commit_withdrawal(&mut self, id: RuleId, suppressed: Option<&Match>, author: &Author) {
        let suppression = suppressed.map(|matcher| self.prepare_suppression(id, matcher, author));
        self.commit_change(Change::Withdraw {
            id,
            author: author.clone(),
            suppression,
        });
    }

    pub(super) fn suppress_local_rule(
        &mut self,
        id: RuleId,
        matcher: &Match,
        author: &Author,
    ) -> Reply {
        matcher.validate()?;
        if !id.is_local() || matcher.dst_addr.is_none() {
            return Err(RefusalKind::Invalid.with_message(format!(
                "rule {id} with the match \"{matcher}\" is not a local rule with a dst_addr"
            )));
        }
        let suppression = self.prepare_suppression(id, matcher, author);
        self.commit_change(Change::Suppress(suppression));
        if self.has_level_2() {
            self.withdraw_overlapping_rules(id, matcher, author);
        } else {
            self.withdraw_nested_rules(matcher, author);
        }
        Ok(self.build_outcome(None))
    }

    /// Withdraws the automatic rules that `matcher` covers, and suppresses those that cover it.
    fn withdraw_nested_rules(&mut self, matcher: &Match, author: &Author) {
        let rules = self.state.rules();
        let nested_ids: Vec<_> = rules
            .iter_covered(matcher)
            .chain(rules.iter_covering(matcher))
            .map(EncodedRule::decode_id)
            .collect();
        for nested_id in nested_ids {
            // A rule with an equal match is listed twice.
            if let Ok(rule) = self.get_live_rule(nested_id) {
                let suppressed = Some(&rule.matcher).filter(|other| !matcher.covers(other));
                self.commit_withdrawal(rule.id, suppressed, author);
            }
        }
    }

    /// Builds a suppression, and frees an entry for it if the table is full.
    pub(super) fn prepare_suppression(
        &mut self,
        id: RuleId,
        matcher: &Match,
        author: &Author,
    ) -> Box<Suppression> {
        self.update_clock_offset();
        let suppressions = self.state.suppressions();
        if suppressions.len() >= MAX_SUPPRESSIONS
            && let Some(first) = suppressions
                .values()
                .min_by_key(|entry| entry.expires_at_unix_ms)
        {
            self.commit_change(Change::EndSuppression(first.id));
        }
        Box::new(Suppression {
            id,
            matcher: matcher.clone(),
            expires_at_unix_ms: self
                .state
                .compute_expiry_ms(self.state.policy().suppress_duration),
            author: author.clone(),
        })
    }

    pub(super) fn clear_suppressions(&mut self, id: Option<RuleId>, author: &Author) -> Reply {
        if let Some(id) = id.filter(|id| !self.state.suppressions().contains_key(id)) {
            return Err(RefusalKind::NotFound.with_message(format!("rule {id} has no suppression")));
        }
        let all_ids = self.state.suppressions().keys().copied();
        for id in id.map_or_else(|| all_ids.collect(), |id| vec![id]) {
            self.commit_attributed_change(Change::EndSuppression(id), author);
        }
        Ok(self.build_outcome(None))
    }

    pub(super) fn set_policy(
        &mut self,
        policy: &Arc<Policy>,
        if_match: Option<Revision>,
        author: &Author,
    ) -> Reply {
        policy.validate()?;
        let current = self.state.policy_revision();
        if let Some(expected) = if_match.filter(|expected| *expected != current) {
            return Err(RefusalKind::PreconditionFailed.with_message(format!(
                "If-Match is {expected}, but the policy was last written at revision {current}"
            )));
        }
        if self.has_level_2() && policy == self.state.policy() {
            return Ok(Outcome {
                revision: current,
                ..self.build_outcome(None)
            });
        }
        if self.has_level_2() && policy.protected_prefixes != self.state.policy().protected_prefixes
        {
            self.withdraw_unprotected_rules(policy, author);
            self.end_unprotected_blackholes(policy, author);
        }
        self.commit_change(Change::Policy(Arc::clone(policy), author.clone()));
        Ok(self.build_outcome(None))
    }

    /// Withdraws the automatic rules whose destination `policy` does not protect.
    fn withdraw_unprotected_rules(&mut self, policy: &Policy, author: &Author) {
        let mut protected = PrefixMap::default();
        for prefix in &policy.protected_prefixes {
            protected.insert((*prefix, 0), *prefix);
        }
        let unprotected = self.state.rules().iter().filter_map(|rule| {
            let matcher = rule.decode_automatic_match()?;
            let overlapping = protected
                .iter_overlapping(matcher.dst_addr?)
                .map(|(_, prefix)| prefix);
            (!covers_destinations(overlapping, &matcher)).then(|| rule.decode_id())
        });
        self.withdraw_without_suppression(&unprotected.collect::<Vec<_>>(), author);
    }

    pub(super) fn raise_feature_level(&mut self, level: FeatureLevel, author: &Author) -> Reply {
        let current = self.state.feature_level();
        if level < current {
            return Err(RefusalKind::Invalid.with_message(format!(
                "the rule log is at feature level {current}, which cannot be lowered to {level}"
            )));
        }
        if level > current {
            self.commit_attributed_change(Change::Setting(Setting::FeatureLevel(level)), author);
            if current < FeatureLevel::V3 && self.has_level_3() {
                self.record_earlier_updates();
            }
        }
        Ok(self.build_outcome(None))
    }

    pub(super) fn set_inventory(
        &mut self,
        sizes: &SiteSizes,
        control_allowlist: &[Match],
        author: &Author,
    ) -> Reply {
        let current = self.state.site_sizes();
        let specs = build_control_specs(control_allowlist);
        if sizes == current {
            if self.has_level_3() {
                self.replace_feed(&CONTROL_FEED.into(), &specs, author)?;
            }
            return Ok(self.build_outcome(None));
        }
        if !sizes.replaces(current) {
            return Err(RefusalKind::PreconditionFailed.with_message(format!(
                "the site sizes have generation {}, but the log has generation {}",
                sizes.generation, current.generation
            )));
        }
        self.replace_feed(&CONTROL_FEED.into(), &specs, author)?;
        let setting = Setting::SiteSizes(sizes.clone().into());
        Ok(self.commit_attributed_change(Change::Setting(setting), author))
    }

    fn get_live_rule(&self, id: RuleId) -> Result<Rule, Refusal> {
        let rule = self.state.rules().get(id).map(EncodedRule::decode);
        rule.ok_or_else(|| {
            RefusalKind::NotFound.with_message(format!("rule {id} is unknown or has ended"))
        })
    }
}
