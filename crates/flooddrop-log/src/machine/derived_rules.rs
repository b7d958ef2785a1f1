//! Automatic rules that an operator has updated. The sites still hold local copies of the rule as
//! they derived it, so from feature level 3 on the log remembers that version.

use std::collections::BTreeMap;

use flooddrop_core::{Action, Author, Match, Mode, Origin, Rule, RuleId};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::agreement::subsumes_action;
use crate::{Change, RuleSpec};

pub(super) type DerivedRules = BTreeMap<RuleId, DerivedRule>;

/// What the local copies of a global rule enforce.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct DerivedRule {
    action: Action,
    pub(super) matcher: Match,
}

impl DerivedRule {
    /// Returns whether `spec` stops none of this rule's packets.
    fn is_disabled_by(&self, spec: &RuleSpec) -> bool {
        spec.mode == Mode::Observe
            || spec.action == Action::Allow
            || !spec.matcher.overlaps(&self.matcher)
    }

    /// Returns whether `spec` passes a packet that this rule stops.
    pub(super) fn is_weakened_by(&self, spec: &RuleSpec) -> bool {
        self.is_disabled_by(spec)
            || !spec.sites.is_empty()
            || !subsumes_action(spec.action, self.action)
            || !spec.matcher.covers(&self.matcher)
    }
}

impl StateMachine {
    /// Returns the live rule `id` as detection derived it, or `None` if an operator created it.
    pub(super) fn find_derived_rule(&self, id: RuleId) -> Option<DerivedRule> {
        let rule = self.state.rules().get(id)?;
        if rule.decode_origin() == Origin::Automatic {
            let (action, matcher) = rule.decode_match();
            return Some(DerivedRule { action, matcher });
        }
        self.derived_rules.get(&id).cloned()
    }

    /// Records the automatic rules that were updated below feature level 3, and still stop their
    /// flood at only its victim. Their current match stands for the derived one.
    pub(super) fn record_earlier_updates(&mut self) {
        let rules = self.state.rules().iter();
        for encoded in rules.filter(|rule| rule.is_updated_automatic_rule()) {
            let Rule {
                id,
                action,
                matcher,
                evidence,
                ..
            } = encoded.decode();
            let prefixes = evidence
                .and_then(|evidence| evidence.victim)
                .zip(matcher.dst_addr);
            if action != Action::Allow
                && prefixes.is_some_and(|(victim, destination)| victim.covers(&destination))
            {
                self.derived_rules
                    .insert(id, DerivedRule { action, matcher });
            }
        }
    }

    /// Suppresses the derived match of `rule` while `spec`, its next version, weakens it. Otherwise
    /// the local copies would go on dropping what the operator lets pass.
    ///
    /// If `rule` still stops a part of the flood, the suppression must not outlast it, or that part
    /// would pass. So the suppression is shortened, or with `is_extensible` the rule is extended.
    pub(super) fn update_local_copies(
        &mut self,
        rule: &mut Rule,
        spec: &RuleSpec,
        is_extensible: bool,
        author: &Author,
    ) {
        let Some(derived) = self.find_derived_rule(rule.id) else {
            return;
        };
        if derived.is_weakened_by(spec) {
            let mut suppression = self.prepare_suppression(rule.id, &derived.matcher, author);
            if let Some(expiry_ms) = &mut rule.expires_at_unix_ms
                && *expiry_ms < suppression.expires_at_unix_ms
                && !derived.is_disabled_by(spec)
            {
                if is_extensible {
                    *expiry_ms = suppression.expires_at_unix_ms;
                } else {
                    suppression.expires_at_unix_ms = *expiry_ms;
                }
            }
            self.commit_change(Change::Suppress(suppression));
            self.withdraw_overlapping_rules(rule.id, &derived.matcher, author);
        } else if self.state.suppressions().contains_key(&rule.id) {
            self.commit_attributed_change(Change::EndSuppression(rule.id), author);
        }
        self.derived_rules.insert(rule.id, derived);
    }
}
