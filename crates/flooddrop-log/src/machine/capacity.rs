//! The rule limit, its reserve for automatic rules, the quotas of sites and tokens, and the allowlist's limit.

use std::collections::BTreeMap;
use std::ops::{Add, Sub};
use std::sync::Arc;

use flooddrop_core::{Action, Author, Origin, Prefix, Rule, RuleId, SiteId};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::{MAX_TOKENS, Refusal, RefusalKind, RuleSpec, TokenVerifier};

/// The most allowlist entries. They do not count toward the policy's `rule_limit`.
pub const MAX_ALLOWLIST_ENTRIES: usize = 200_000;
/// An agent accepts a snapshot of 1 GiB, and a replica one of 2 GiB, which has the reply caches too.
const MAX_RULE_BYTES: usize = 768 << 20;
/// The most that an encoded rule takes besides its specification and its author.
const RULE_OVERHEAD_BYTES: usize = 112;

/// What some rules take of each limit, or a difference of two such amounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct RuleUsage {
    pub(super) allowlist_count: isize,
    /// The operator's drop and rate-limit rules.
    pub(super) operator_count: isize,
    automatic_count: isize,
    /// The rules and allowlist entries that the author's token wrote last.
    pub(super) token_rule_count: isize,
    encoded_bytes: isize,
}

impl RuleUsage {
    /// Returns the usage of `rule`, encoded in `byte_count` bytes, for an author with `token`.
    pub(super) fn from_rule(rule: &Rule, byte_count: usize, token: Option<&Arc<str>>) -> Self {
        let is_allowlist_entry = rule.action == Action::Allow;
        let has_origin = |origin| isize::from(!is_allowlist_entry && rule.origin == origin);
        Self {
            allowlist_count: is_allowlist_entry.into(),
            operator_count: has_origin(Origin::Operator),
            automatic_count: has_origin(Origin::Automatic),
            token_rule_count: (rule.author.token.as_ref() == token).into(),
            encoded_bytes: byte_count.cast_signed(),
        }
    }

    /// Returns an upper bound on the usage of the rule that `author` writes with `spec`.
    pub(super) fn from_spec(spec: &RuleSpec, author: &Author) -> Self {
        let byte_count = postcard::serialized_size(&(spec, author)).unwrap_or(0);
        Self {
            allowlist_count: (spec.action == Action::Allow).into(),
            operator_count: (spec.action != Action::Allow).into(),
            automatic_count: 0,
            token_rule_count: 1,
            encoded_bytes: (byte_count + RULE_OVERHEAD_BYTES).cast_signed(),
        }
    }

    /// Returns the usage of this many new allowlist entries and other rules, without their bytes.
    pub(super) fn from_counts(allowlist_count: usize, operator_count: usize) -> Self {
        Self {
            allowlist_count: allowlist_count.cast_signed(),
            operator_count: operator_count.cast_signed(),
            token_rule_count: (allowlist_count + operator_count).cast_signed(),
            ..Self::default()
        }
    }

    /// Returns what the update of a feed's rule can change: it keeps its action and its origin.
    pub(super) fn without_limited_counts(self) -> Self {
        Self {
            token_rule_count: self.token_rule_count,
            encoded_bytes: self.encoded_bytes,
            ..Self::default()
        }
    }

    fn combine(self, other: Self, operation: fn(isize, isize) -> isize) -> Self {
        Self {
            allowlist_count: operation(self.allowlist_count, other.allowlist_count),
            operator_count: operation(self.operator_count, other.operator_count),
            automatic_count: operation(self.automatic_count, other.automatic_count),
            token_rule_count: operation(self.token_rule_count, other.token_rule_count),
            encoded_bytes: operation(self.encoded_bytes, other.encoded_bytes),
        }
    }

    /// Returns the number of rules that `rule_limit` covers.
    const fn count_limited_rules(self) -> isize {
        self.operator_count + self.automatic_count
    }
}

impl Add for RuleUsage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, isize::saturating_add)
    }
}

impl Sub for RuleUsage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, isize::saturating_sub)
    }
}

/// Returns the usage of the rules that `author` writes with `specs`.
pub(super) fn measure_specs<'a>(
    specs: impl IntoIterator<Item = &'a RuleSpec>,
    author: &Author,
) -> RuleUsage {
    let usages = specs
        .into_iter()
        .map(|spec| RuleUsage::from_spec(spec, author));
    usages.fold(RuleUsage::default(), Add::add)
}

impl StateMachine {
    /// Replaces the tokens that a restore has lost, up to the limit of the token table. No batch
    /// carries them, so this is only for the base of an epoch, which agents receive as a snapshot.
    pub fn set_lost_tokens(&mut self, mut tokens: Vec<TokenVerifier>) {
        tokens.truncate(MAX_TOKENS);
        self.state.set_lost_tokens(tokens);
    }

    /// Returns the usage of the live rules among `ids`, for `author`.
    pub(super) fn measure_rules(
        &self,
        ids: impl IntoIterator<Item = RuleId>,
        author: &Author,
    ) -> RuleUsage {
        let rules = ids.into_iter().filter_map(|id| self.state.rules().get(id));
        rules
            .map(|it| RuleUsage::from_rule(&it.decode(), it.count_bytes(), author.token.as_ref()))
            .fold(RuleUsage::default(), Add::add)
    }

    /// Returns the usage of all rules, once the lists that are saved have been written.
    fn get_total_usage(&self, token: Option<&Arc<str>>) -> RuleUsage {
        let token_rule_count = token.map_or(0, |name| self.counts.count_token_rules(name));
        let usage = RuleUsage {
            allowlist_count: self.counts.allowlist.cast_signed(),
            operator_count: self.counts.operator.cast_signed(),
            automatic_count: self.counts.automatic.cast_signed(),
            token_rule_count: token_rule_count.cast_signed(),
            encoded_bytes: self.rule_bytes.cast_signed(),
        };
        self.add_reserved_usage(usage, token)
    }

    /// Returns how many more of the operator's rules `rule_limit` allows beside the live ones.
    pub(super) fn count_free_operator_rules(&self) -> usize {
        let policy = self.state.policy();
        (policy.rule_limit as usize)
            .saturating_sub(self.counts.automatic)
            .min(policy.get_operator_rule_limit())
            .saturating_sub(self.counts.operator)
    }

    /// Checks that `author` can write the rules `added` in place of `removed`. A write that raises
    /// no count always fits, even after a limit was lowered.
    pub(super) fn check_usage(
        &self,
        added: RuleUsage,
        removed: RuleUsage,
        author: &Author,
    ) -> Result<(), Refusal> {
        let (total, increase) = (self.get_total_usage(author.token.as_ref()), added - removed);
        let exceeds_limit = |get_count: fn(RuleUsage) -> isize, limit: usize| {
            get_count(increase) > 0 && get_count(total + increase) > limit.cast_signed()
        };
        let policy = self.state.policy();
        let (limit, operator_limit) =
            (policy.rule_limit as usize, policy.get_operator_rule_limit());
        let quota = (self.get_rule_quota(author.token.as_ref())).filter(|_| self.has_level_4());
        let message = if exceeds_limit(|usage| usage.allowlist_count, MAX_ALLOWLIST_ENTRIES) {
            format!(
                "the allowlist has {} entries, and {} more would exceed its limit of {MAX_ALLOWLIST_ENTRIES}",
                total.allowlist_count, added.allowlist_count
            )
        } else if exceeds_limit(RuleUsage::count_limited_rules, limit) {
            format!(
                "the log has {} rules, and {} more would exceed rule_limit {limit}",
                total.count_limited_rules(),
                added.operator_count
            )
        } else if exceeds_limit(|usage| usage.operator_count, operator_limit) {
            format!(
                "the log has {} operator rules, and {} more would exceed rule_limit {limit} \
                 less the {} reserved for automatic rules",
                total.operator_count,
                added.operator_count,
                limit - operator_limit
            )
        } else if let Some((name, quota)) = author.token.as_ref().zip(quota)
            && exceeds_limit(|usage| usage.token_rule_count, quota)
        {
            format!(
                "token {name} has {} rules, and {} more would exceed its rule_quota of {quota}",
                total.token_rule_count, increase.token_rule_count
            )
        } else if self.has_level_3() && exceeds_limit(|usage| usage.encoded_bytes, MAX_RULE_BYTES) {
            format!(
                "the log's rules take {} bytes, and {} more would exceed the limit of {MAX_RULE_BYTES}",
                total.encoded_bytes, added.encoded_bytes
            )
        } else {
            return Ok(());
        };
        Err(RefusalKind::RuleLimit.with_message(message))
    }

    /// Checks that `author` can add the rules `specs`.
    pub(super) fn check_new_rules<'a>(
        &self,
        specs: impl IntoIterator<Item = &'a RuleSpec>,
        author: &Author,
    ) -> Result<(), Refusal> {
        self.check_usage(measure_specs(specs, author), RuleUsage::default(), author)
    }

    pub(super) fn get_rule_quota(&self, token: Option<&Arc<str>>) -> Option<usize> {
        Some(self.state.tokens().get(token?)?.spec.get_rule_quota()? as usize)
    }

    /// Checks that one more automatic rule from `site` fits.
    pub(super) fn check_automatic_rule(&self, site: SiteId) -> Result<(), Refusal> {
        let (usage, limit) = (
            self.get_total_usage(None),
            self.state.policy().rule_limit as usize,
        );
        let total = usage.count_limited_rules();
        let site_count = (self.counts.automatic_by_site.get(&site).copied()).unwrap_or(0);
        // Half of what the operator has left, so that one site cannot fill the reserve either.
        let site_quota = limit
            .saturating_sub_signed(usage.operator_count)
            .div_ceil(2);
        let message = if total >= limit.cast_signed() {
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
    pub(super) operator: usize,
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
}

#[cfg(test)]
mod tests {
    use flooddrop_core::FeatureLevel;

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
