//! Which rules and destinations are only observed, by the policy, a rule's own `mode` and `sites`,
//! an override, the collateral guard or the reaction test.

use std::collections::{BTreeMap, BTreeSet};

use flooddrop_core::{Action, Match, Mode, Origin, Policy, Prefix, RuleId, SiteId};
use flooddrop_log::EncodedRule;

use super::CombinedRules;
use crate::overrides::Overrides;
use crate::{DestinationModes, EnforcedRule, OverrideTarget, PolicyChange};

#[derive(Debug, Default)]
pub(crate) struct RuleModes {
    site: SiteId,
    pub(crate) overrides: Overrides,
    /// The global rules that the collateral guard holds.
    held_rules: BTreeSet<RuleId>,
    /// The rules that the filter only observes.
    observed_rules: BTreeSet<RuleId>,
    /// The rules that a hold or an override disables. Unlike staged rules, they are few.
    pub(super) disabled_rules: BTreeSet<RuleId>,
    /// The rules that the reaction test keeps from dropping, and whether that is only for a probe.
    pub(super) tested_rules: BTreeMap<RuleId, bool>,
    destinations: DestinationModes,
}

/// Adds or removes `id`, and returns whether `set` changed.
fn set_membership(set: &mut BTreeSet<RuleId>, id: RuleId, is_member: bool) -> bool {
    if is_member {
        set.insert(id)
    } else {
        set.remove(&id)
    }
}

impl RuleModes {
    pub(super) fn new(site: SiteId, overrides: Overrides) -> Self {
        Self {
            site,
            overrides,
            ..Self::default()
        }
    }

    pub(crate) const fn held_rules(&self) -> &BTreeSet<RuleId> {
        &self.held_rules
    }

    pub(crate) const fn destinations(&self) -> &DestinationModes {
        &self.destinations
    }

    /// Holds or releases the rule `id`, and returns whether that is a change.
    pub(super) fn set_held(&mut self, id: RuleId, is_held: bool) -> bool {
        set_membership(&mut self.held_rules, id, is_held)
    }

    pub(super) fn remove_rule(&mut self, id: RuleId) {
        self.held_rules.remove(&id);
        self.observed_rules.remove(&id);
        self.disabled_rules.remove(&id);
    }

    pub(super) fn is_observed(&self, id: RuleId) -> bool {
        self.observed_rules.contains(&id)
    }

    pub(crate) fn attach_mode(&self, rule: EncodedRule) -> EnforcedRule {
        let is_observed =
            !self.observed_rules.is_empty() && self.observed_rules.contains(&rule.decode_id());
        EnforcedRule { rule, is_observed }
    }

    /// Returns whether the `mode` or `sites` of an operator's rule keep it from applying here.
    pub(super) fn is_staged(&self, rule: &EncodedRule) -> bool {
        rule.decode_origin() == Origin::Operator
            && rule.decode_mode_at(self.site) != Some(Mode::Enforce)
    }

    /// Decides the mode of `rule`, and returns whether it changed.
    pub(super) fn update_rule(&mut self, rule: &EncodedRule) -> bool {
        let id = rule.decode_id();
        let is_disabled = self.held_rules.contains(&id) || self.overrides.disables_rule(id, rule);
        set_membership(&mut self.disabled_rules, id, is_disabled);
        let is_observed = self.is_staged(rule)
            || self.tested_rules.contains_key(&id)
            || is_disabled && rule.decode_match().0 != Action::Allow;
        set_membership(&mut self.observed_rules, id, is_observed)
    }

    /// Decides the modes of `ids`, and returns the changes.
    pub(super) fn update_rules(
        &mut self,
        rules: CombinedRules,
        ids: impl IntoIterator<Item = RuleId>,
    ) -> Vec<PolicyChange> {
        let update = |id| {
            let rule = rules.find_rule(id)?;
            let has_changed = self.update_rule(&rule);
            has_changed.then(|| PolicyChange::RuleMode(self.attach_mode(rule)))
        };
        ids.into_iter().filter_map(update).collect()
    }

    /// Decides the mode of every rule that is disabled or that an override may disable.
    pub(super) fn update_overridden_rules(&mut self, rules: CombinedRules) -> Vec<PolicyChange> {
        let mut ids = self.disabled_rules.clone();
        let table = rules.state.rules();
        for entry in self.overrides.iter_set() {
            if let OverrideTarget::DisableRule(id) = entry.target {
                ids.insert(id);
            }
            if let Some(destination) = entry.matcher.as_ref().and_then(|matcher| matcher.dst_addr) {
                ids.extend(
                    table
                        .iter_by_destination(destination)
                        .map(EncodedRule::decode_id),
                );
                ids.extend(rules.local_rules.iter().map(|entry| entry.rule.id));
            }
        }
        if self
            .overrides
            .iter_set()
            .any(|entry| entry.matcher.is_some())
        {
            let updated = table.iter().filter(|rule| rule.is_updated_automatic_rule());
            ids.extend(updated.map(EncodedRule::decode_id));
        }
        self.update_rules(rules, ids)
    }

    /// Decides the mode of every destination, and returns whether one changed.
    pub(super) fn update_destinations(&mut self, policy: &Policy) -> bool {
        let mut modes = DestinationModes {
            default: Mode::Observe,
            prefixes: Vec::new(),
            tunnel_sources: policy.tunnel_sources.clone(),
            protected_prefixes: policy.protected_prefixes.clone(),
        };
        if !self.overrides.disables_all() {
            modes.default = policy.resolve_site(self.site).mode;
            let entries = policy.prefix_overrides.iter();
            modes
                .prefixes
                .extend(entries.filter_map(|entry| Some((entry.prefix, entry.mode?))));
        }
        std::mem::replace(&mut self.destinations, modes) != self.destinations
    }

    /// Returns whether the mode or an override keeps a local rule for `victim` from dropping.
    pub(super) fn is_dropping_disabled(&self, rules: CombinedRules, victim: &Prefix) -> bool {
        let policy = rules.state.policy().resolve_destination(self.site, victim);
        let destination = Match::from_destination(*victim);
        let mut observed = self
            .observed_rules
            .range(RuleId::Local(0)..=RuleId::Local(u64::MAX))
            .filter(|id| {
                self.tested_rules.get(id) != Some(&true) || self.disabled_rules.contains(id)
            })
            .filter_map(|id| rules.local_rules.get(*id));
        self.overrides.disables_all()
            || policy.mode == Mode::Observe
            || observed.any(|entry| entry.rule.matcher.overlaps(&destination))
    }
}
