//! Keeps a rule in force for its other packets if it overlaps a suppression, a site override or a higher threshold.

use flooddrop_core::{AddressRange, Match, MonotonicTime, RuleId};
use flooddrop_detect::{Decision, NewRule};
use flooddrop_log::LogState;

use super::Enforcement;
use crate::OverrideScope;
use crate::local_rules::LocalRule;
use crate::suppressions::{partition_around, replace_destination};

impl Enforcement {
    /// Splits the new rules and the imports of `decision` around the suppressions and site overrides.
    pub(crate) fn split_decided_rules(&self, decision: &mut Decision) {
        let split_rule = |rule: NewRule| {
            let matches = (self.suppressions)
                .split_flood_match(&rule.matcher, &rule.evidence.example_headers)
                .into_iter()
                .flat_map(|matcher| self.split_overridden_match(&matcher));
            matches.map(move |matcher| NewRule {
                matcher,
                ..rule.clone()
            })
        };
        for rule in std::mem::take(&mut decision.new_rules) {
            decision.new_rules.extend(split_rule(rule));
        }
        let site_rules = &mut decision.saturation.new_rules;
        for (rule, cause) in std::mem::take(site_rules) {
            site_rules.extend(split_rule(rule).map(|part| (part, cause)));
        }
        let imports = &mut decision.fleet.imports;
        for (rule, cause) in std::mem::take(imports) {
            imports.extend(split_rule(rule).map(|part| (part, cause)));
        }
    }

    /// Divides `matcher` into the destinations at which a site override disables it, and the others.
    /// A server's own overrides do not count, because all servers must derive the same rules.
    pub(super) fn split_overridden_match(&self, matcher: &Match) -> Vec<Match> {
        let overridden = (self.modes.overrides.iter_set())
            .filter(|entry| entry.scope == OverrideScope::Site)
            .filter_map(|entry| entry.matcher.as_ref())
            .filter(|other| other.overlaps(matcher));
        partition_around(matcher, overridden)
    }

    /// Renews the local rule `id`, and splits it if a site override disables only a part of it.
    pub(super) fn renew_local_rule(&mut self, now: MonotonicTime, id: RuleId) {
        self.local_rules.renew_rule(now, id);
        if let Some(entry) = self.local_rules.get(id)
            && let parts @ [_, _, ..] = &self.split_overridden_match(&entry.rule.matcher)[..]
        {
            self.local_rules.replace_with_parts(id, parts);
        }
    }

    /// Renews the local rules inside `destinations` of the rule `id`, and replaces one that has its whole match.
    pub(super) fn renew_parts(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        id: RuleId,
        destinations: &[AddressRange],
    ) {
        let Some(rule) = self.view_rules(state).find_rule(id) else {
            return;
        };
        let (action, matcher) = rule.decode_match();
        let parts = replace_destination(&matcher, destinations.iter().copied());
        if let Some(whole) = self.local_rules.find_equal(&matcher) {
            self.local_rules.replace_with_parts(whole.rule.id, &parts);
        }
        for part in &parts {
            for local_id in self.local_rules.list_covered(part, action) {
                self.local_rules.extend_rule(now, local_id, false);
            }
        }
    }

    /// Adds local rules for the destinations of `entries` that are not suppressed.
    pub(super) fn split_rules(&mut self, entries: &[LocalRule]) {
        for entry in entries {
            let matches = self.suppressions.split_match(&entry.rule.matcher);
            self.local_rules.insert_split_rules(entry, matches);
        }
    }

    /// Splits every local rule that overlaps a suppression. The caller ends the originals.
    pub(super) fn split_suppressed_rules(&mut self) {
        let entries = self.local_rules.iter();
        let suppressed =
            entries.filter(|entry| self.suppressions.suppresses_match(&entry.rule.matcher));
        self.split_rules(&suppressed.cloned().collect::<Vec<_>>());
    }
}
