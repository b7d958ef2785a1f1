//! The rule limit, its reserve for automatic rules, the quotas of sites and tokens, and the allowlist's limit.

use std::collections::BTreeMap;
use std::sync::Arc;

use flooddrop_core::{Action, Author, FeatureLevel, Origin, Policy, Prefix, Rule, RuleId, SiteId};

use super::StateMachine;
use crate::{EncodedRule, MAX_TOKENS, Refusal, RefusalKind, RuleSpec, TokenVerifier};

/// The most allowlist entries. They do not count toward the policy's `rule_limit`.
pub const MAX_ALLOWLIST_ENTRIES: usize = 200_000;
/// An agent accepts a snapshot of 1 GiB, and a replica one of 2 GiB, which has the reply caches too.
const MAX_RULE_BYTES: usize = 768 << 20;
/// The most that an encoded rule takes besides its specification and its author.
const RULE_OVERHEAD_BYTES: usize = 112;

impl StateMachine {
    /// Replaces the tokens that a restore has lost, up to the limit of the token table. No batch
    /// carries them, so this is only for the base of an epoch, which agents receive as a snapshot.
    pub fn set_lost_tokens(&mut self, mut tokens: Vec<TokenVerifier>) {
        tokens.truncate(MAX_TOKENS);
        self.state.set_lost_tokens(tokens);
    }

    /// Checks that the state can still be sent, and that the author's token keeps its quota, once
    /// `specs` have replaced the rules `replaced_ids`.
    pub(super) fn check_rule_usage<'a>(
        &self,
        specs: impl IntoIterator<Item = &'a RuleSpec>,
        replaced_ids: impl IntoIterator<Item = RuleId>,
        author: &Author,
    ) -> Result<(), Refusal> {
        if !self.has_level_3() {
            return Ok(());
        }
        let estimate_bytes =
            |spec| postcard::serialized_size(&(spec, author)).unwrap_or(0) + RULE_OVERHEAD_BYTES;
        let (added_count, added) = specs.into_iter().fold((0, 0), |(count, bytes), spec| {
            (count + 1, bytes + estimate_bytes(spec))
        });
        let replaced: Vec<_> = replaced_ids
            .into_iter()
            .filter_map(|id| self.state.rules().get(id))
            .collect();
        self.check_rule_quota(added_count, &replaced, author)?;
        let removed: usize = replaced.iter().map(|rule| rule.count_bytes()).sum();
        if added > removed && self.rule_bytes + added - removed > MAX_RULE_BYTES {
            return Err(RefusalKind::RuleLimit.with_message(format!(
                "the log's rules take {} bytes, and {added} more would exceed the limit of {MAX_RULE_BYTES}",
                self.rule_bytes
            )));
        }
        Ok(())
    }

    /// A change that does not raise the token's count always fits, even above its quota.
    fn check_rule_quota(
        &self,
        added_count: usize,
        replaced: &[&EncodedRule],
        author: &Author,
    ) -> Result<(), Refusal> {
        let token = author
            .token
            .as_ref()
            .and_then(|name| self.state.tokens().get(name));
        let Some((name, quota)) = token
            .and_then(|token| Some((&token.spec.name, token.spec.get_rule_quota()?)))
            .filter(|_| self.state.feature_level() >= FeatureLevel::V4)
        else {
            return Ok(());
        };
        let is_own = |rule: &&&EncodedRule| rule.decode().author.token == author.token;
        let increase = added_count.saturating_sub(replaced.iter().filter(is_own).count());
        let count = self.counts.count_token_rules(name);
        if increase > 0 && count + increase > quota as usize {
            return Err(RefusalKind::RuleLimit.with_message(format!(
                "token {name} has {count} rules, and {increase} more would exceed its rule_quota of {quota}"
            )));
        }
        Ok(())
    }
}

/// Keeps no zero entries, so that `counts` equals the map rebuilt from a snapshot.
fn adjust_count<K: Ord + Clone>(counts: &mut BTreeMap<K, usize>, key: &K, difference: isize) {
    let count = counts.entry(key.clone()).or_default();
    *count = count.saturating_add_signed(difference);
    if *count == 0 {
        counts.remove(key);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct RuleCounts {
    allowlist: usize,
    /// The operator's drop and rate-limit rules.
    operator: usize,
    automatic: usize,
    automatic_by_site: BTreeMap<SiteId, usize>,
    automatic_by_destination: BTreeMap<Prefix, usize>,
    /// The rules and allowlist entries that each named token wrote last.
    by_token: BTreeMap<Arc<str>, usize>,
}

impl RuleCounts {
    pub(super) fn add_rule(&mut self, rule: &Rule) {
        self.adjust_counts(rule, 1);
    }

    pub(super) fn remove_rule(&mut self, rule: &Rule) {
        self.adjust_counts(rule, -1);
    }

    pub(super) fn count_automatic_rules(&self, destination: Prefix) -> usize {
        (self.automatic_by_destination.get(&destination).copied()).unwrap_or(0)
    }

    pub(super) fn count_token_rules(&self, name: &str) -> usize {
        self.by_token.get(name).copied().unwrap_or(0)
    }

    fn adjust_counts(&mut self, rule: &Rule, difference: isize) {
        if let Some(name) = &rule.author.token {
            adjust_count(&mut self.by_token, name, difference);
        }
        let count = match (rule.action, rule.origin) {
            (Action::Allow, _) => &mut self.allowlist,
            (_, Origin::Operator) => &mut self.operator,
            (_, Origin::Automatic) => {
                adjust_count(&mut self.automatic_by_site, &rule.author.site, difference);
                if let Some(destination) = &rule.matcher.dst_addr {
                    adjust_count(&mut self.automatic_by_destination, destination, difference);
                }
                &mut self.automatic
            }
        };
        *count = count.saturating_add_signed(difference);
    }

    /// Checks that the operator's rules with `actions` fit once `replaced` is removed. An edit that
    /// raises no count always fits, even after `rule_limit` was lowered.
    pub(super) fn check_operator_rules(
        &self,
        policy: &Policy,
        actions: impl ExactSizeIterator<Item = Action>,
        replaced: impl IntoIterator<Item = Rule>,
    ) -> Result<(), Refusal> {
        let action_count = actions.len();
        let allow_count = actions.filter(|action| *action == Action::Allow).count();
        let drop_count = action_count - allow_count;
        let mut removed = Self::default();
        for rule in replaced {
            removed.add_rule(&rule);
        }
        let exceeds_limit = |count: usize, added: usize, removed: usize, limit: usize| {
            added > removed && count + added - removed > limit
        };
        let (limit, total) = (policy.rule_limit as usize, self.operator + self.automatic);
        let reserve = limit - policy.get_operator_rule_limit();
        let message = if exceeds_limit(
            self.allowlist,
            allow_count,
            removed.allowlist,
            MAX_ALLOWLIST_ENTRIES,
        ) {
            format!(
                "the allowlist has {} entries, and {allow_count} more would exceed its limit of {MAX_ALLOWLIST_ENTRIES}",
                self.allowlist
            )
        } else if exceeds_limit(
            total,
            drop_count,
            removed.operator + removed.automatic,
            limit,
        ) {
            format!(
                "the log has {total} rules, and {drop_count} more would exceed rule_limit {limit}"
            )
        } else if exceeds_limit(self.operator, drop_count, removed.operator, limit - reserve) {
            format!(
                "the log has {} operator rules, and {drop_count} more would exceed rule_limit {limit} \
                 less the {reserve} reserved for automatic rules",
                self.operator
            )
        } else {
            return Ok(());
        };
        Err(RefusalKind::RuleLimit.with_message(message))
    }

    /// Checks that one more automatic rule from `site` fits.
    pub(super) fn check_automatic_rule(
        &self,
        policy: &Policy,
        site: SiteId,
    ) -> Result<(), Refusal> {
        let (limit, total) = (policy.rule_limit as usize, self.operator + self.automatic);
        let site_count = self.automatic_by_site.get(&site).copied().unwrap_or(0);
        // Half of what the operator has left, so that one site cannot fill the reserve either.
        let site_quota = limit.saturating_sub(self.operator).div_ceil(2);
        let message = if total >= limit {
            format!("the log has {total} rules, and rule_limit is {limit}")
        } else if site_count >= site_quota {
            format!(
                "site {site} has {site_count} automatic rules, and its quota is {site_quota} of rule_limit {limit}"
            )
        } else {
            return Ok(());
        };
        Err(RefusalKind::RuleLimit.with_message(message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Command, Genesis};

    #[test]
    fn a_rule_that_would_make_the_state_too_large_to_send_is_refused() {
        let mut machine = StateMachine::default();
        machine.apply(&Command::create_log(
            Genesis::default(),
            1,
            FeatureLevel::V3,
        ));
        let spec = RuleSpec::new(Action::Drop, "src_addr=192.0.2.1".parse().unwrap());
        machine.create_rule(&spec, &Author::default()).unwrap();
        machine.rule_bytes = MAX_RULE_BYTES;
        let refusal = machine.create_rule(&spec, &Author::default()).unwrap_err();
        assert_eq!(refusal.kind, RefusalKind::RuleLimit);
    }
}
