//! Turns the log's state, the local rules, the holds and the overrides into events for the filter.

use std::collections::BTreeSet;

use flooddrop_core::{Action, Match, Mode, Origin, Revision, RuleId};
use flooddrop_log::{Cursor, EncodedRule, LogState, RuleTable};

use super::Node;
use crate::format::encode_value;
use crate::local_rules::{EndCause, LocalChange};
use crate::suppressions::SuppressionIndex;
use crate::{
    DestinationModes, EnforcedRule, EnforcementLevel, Event, EventKind, OverrideTarget,
    PolicyChange, StorageCommand,
};

/// Returns whether the policy and the suppressions permit a local rule with `matcher`.
pub(super) fn is_permitted(
    state: &LogState,
    suppressions: &SuppressionIndex,
    matcher: &Match,
) -> bool {
    matcher
        .dst_addr
        .is_some_and(|destination| state.policy().is_protected(&destination))
        && !suppressions.suppresses_match(matcher)
}

/// Adds or removes `id`, and returns whether `set` changed.
pub(super) fn set_membership(set: &mut BTreeSet<RuleId>, id: RuleId, is_member: bool) -> bool {
    if is_member {
        set.insert(id)
    } else {
        set.remove(&id)
    }
}

impl Node {
    pub(super) fn push_event(&mut self, revision: Option<Revision>, kind: EventKind) {
        if self.gate.level() > EnforcementLevel::None {
            self.events.push(Event { revision, kind });
        }
    }

    pub(super) fn raise_enforcement_level(&mut self, level: EnforcementLevel) {
        // Earlier changes belong to the earlier level.
        self.collect_local_changes();
        if self.gate.raise_level(level) {
            self.write_mark(self.log.state().cursor());
            self.register_global_rules(&RuleTable::default());
            self.enforce_all_rules();
        }
    }

    pub(super) fn write_mark(&mut self, cursor: Cursor) {
        if self.gate.needs_mark() {
            self.queue_write(StorageCommand::WriteMark(encode_value(&cursor).into()));
        }
    }

    /// Replaces the filter's whole content, so the allowlist and the drop rules arrive together.
    pub(super) fn enforce_all_rules(&mut self) {
        self.withdraw_forbidden_rules();
        self.collect_local_changes();
        self.detector.set_policy(self.log.state().policy());
        self.modes = self.compute_modes();
        self.observed_rules = self.compute_observed_rules();
        let local_rules = self
            .local_rules
            .iter()
            .map(|entry| EncodedRule::from(&entry.rule));
        let rules = self
            .iter_enforced_global_rules(0)
            .cloned()
            .chain(local_rules)
            .map(|rule| self.attach_rule_mode(rule))
            .collect();
        let revision =
            (self.gate.level() == EnforcementLevel::Full).then(|| self.log.state().revision());
        self.push_event(
            revision,
            EventKind::Snapshot {
                rules,
                modes: Box::new(self.modes.clone()),
            },
        );
    }

    pub(super) fn is_global_rule_enforced(&self, rule: &EncodedRule) -> bool {
        match self.gate.level() {
            EnforcementLevel::None => false,
            EnforcementLevel::Local => rule.decode_match().0 == Action::Allow,
            EnforcementLevel::Full => true,
        }
    }

    /// Returns the enforced global rules whose ID's number is above `number`.
    pub(super) fn iter_enforced_global_rules(
        &self,
        number: u64,
    ) -> impl Iterator<Item = &EncodedRule> {
        self.log
            .state()
            .rules()
            .iter_after(number)
            .filter(|rule| self.is_global_rule_enforced(rule))
    }

    pub(super) fn attach_rule_mode(&self, rule: EncodedRule) -> EnforcedRule {
        let is_observed =
            !self.observed_rules.is_empty() && self.observed_rules.contains(&rule.decode_id());
        EnforcedRule { rule, is_observed }
    }

    /// Tells the detector about a rule that is entering the filter, and decides the rule's mode.
    pub(super) fn register_rule(&mut self, rule: EncodedRule) -> EnforcedRule {
        let id = rule.decode_id();
        // An import has 100,000 operator's rules, and detection waits while they are registered.
        let is_held = if rule.decode_origin() == Origin::Automatic {
            self.detector
                .handle_rule_added(self.get_detector_time(), &rule.decode())
        } else {
            self.detector.handle_rule_removed(id);
            false
        };
        if set_membership(&mut self.held_rules, id, is_held) && is_held {
            self.site.request_round(self.now);
        }
        let is_observed = self.should_observe(id, &rule);
        set_membership(&mut self.observed_rules, id, is_observed);
        EnforcedRule { rule, is_observed }
    }

    pub(super) fn unregister_rule(&mut self, id: RuleId) {
        self.detector.handle_rule_removed(id);
        self.held_rules.remove(&id);
        self.observed_rules.remove(&id);
    }

    /// Registers the global rules that differ from `previous`, if they are enforced.
    pub(super) fn register_global_rules(&mut self, previous: &RuleTable) {
        if self.gate.level() == EnforcementLevel::Full {
            self.detector.set_policy(self.log.state().policy());
            let rules: Vec<_> = self
                .log
                .state()
                .rules()
                .iter_changed_since(previous)
                .cloned()
                .collect();
            for rule in rules {
                self.register_rule(rule);
            }
        }
    }

    fn should_observe(&self, id: RuleId, rule: &EncodedRule) -> bool {
        (self.held_rules.contains(&id) || self.overrides.disables_rule(id, rule))
            && rule.decode_match().0 != Action::Allow
    }

    /// Returns the rule `id` as the filter holds it.
    pub(super) fn find_enforced_rule(&self, id: RuleId) -> Option<EncodedRule> {
        match self.local_rules.get(id) {
            Some(entry) => {
                (self.gate.level() > EnforcementLevel::None).then(|| EncodedRule::from(&entry.rule))
            }
            None => self
                .log
                .state()
                .rules()
                .get(id)
                .filter(|rule| self.is_global_rule_enforced(rule))
                .cloned(),
        }
    }

    fn compute_observed_rules(&self) -> BTreeSet<RuleId> {
        let mut candidates = self.held_rules.clone();
        let table = self.log.state().rules();
        for entry in self.overrides.iter_set() {
            if let OverrideTarget::DisableRule(id) = entry.target {
                candidates.insert(id);
            }
            if let Some(matcher) = &entry.matcher {
                candidates.extend(
                    table
                        .iter_covering(matcher)
                        .chain(table.iter_covered(matcher))
                        .map(EncodedRule::decode_id),
                );
                candidates.extend(
                    self.local_rules
                        .iter_nested(matcher)
                        .map(|twin| twin.rule.id),
                );
            }
        }
        candidates.retain(|id| {
            self.find_enforced_rule(*id)
                .is_some_and(|rule| self.should_observe(*id, &rule))
        });
        candidates
    }

    pub(super) fn compute_modes(&self) -> DestinationModes {
        if self.overrides.disables_all() {
            return DestinationModes {
                default: Mode::Observe,
                prefixes: Vec::new(),
            };
        }
        let policy = self.log.state().policy();
        DestinationModes {
            default: policy.resolve_site(self.identity.site).mode,
            prefixes: policy
                .prefix_overrides
                .iter()
                .filter_map(|entry| Some((entry.prefix, entry.mode?)))
                .collect(),
        }
    }

    /// Applies a change of the overrides or of the collateral guard's holds.
    pub(super) fn refresh_modes(&mut self) {
        let modes = self.compute_modes();
        if modes != self.modes {
            self.modes = modes.clone();
            self.push_event(
                None,
                EventKind::Policy(Box::new(PolicyChange::Modes(modes))),
            );
        }
        let observed_rules = self.compute_observed_rules();
        let changed_ids = &observed_rules ^ &self.observed_rules;
        self.observed_rules = observed_rules;
        for id in changed_ids {
            if let Some(rule) = self.find_enforced_rule(id) {
                let change = PolicyChange::RuleMode(self.attach_rule_mode(rule));
                self.push_event(None, EventKind::Policy(Box::new(change)));
            }
        }
    }

    /// Ends the local rules that are suppressed or outside the protected prefixes.
    pub(super) fn withdraw_forbidden_rules(&mut self) {
        if self.gate.level() > EnforcementLevel::None {
            self.local_rules.end_rules(EndCause::Withdrawn, |entry| {
                !is_permitted(self.log.state(), &self.suppressions, &entry.rule.matcher)
            });
        }
    }

    /// Converts the local rules' changes to events.
    pub(super) fn collect_local_changes(&mut self) {
        for change in self.local_rules.take_changes() {
            let kind = match change {
                LocalChange::Created(rule) => {
                    self.counters.local_rules_created += 1;
                    EventKind::Create(self.register_rule(EncodedRule::from(&rule)))
                }
                LocalChange::Ended(mut entry, cause) => {
                    self.has_unstored_tombstones = true;
                    self.unregister_rule(entry.rule.id);
                    entry.rule.version = entry.rule.version.saturating_add(1);
                    entry.rule.expires_at_unix_ms = Some(self.convert_to_unix_ms(entry.deadline));
                    let rule = EncodedRule::from(&entry.rule);
                    match cause {
                        EndCause::Withdrawn => EventKind::Withdraw(rule),
                        EndCause::Expired => {
                            self.pulses
                                .record_expiry(self.now, &entry.rule.matcher, entry.ttl);
                            EventKind::Expire(rule)
                        }
                        EndCause::MergedInto(number) => {
                            self.counters.local_rules_merged += 1;
                            EventKind::Merge {
                                rule,
                                merged_into: RuleId::Local(number),
                            }
                        }
                    }
                }
            };
            self.push_event(None, kind);
        }
    }
}
