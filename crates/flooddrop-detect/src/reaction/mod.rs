//! The reaction test: senders that wait for replies fall silent when they are dropped, and floods do not.
//!
//! If the traffic of a new rule falls, the site *probes* it: it passes a secret quarter of the
//! sources. If only those recover, it *releases* the rule. Every server reports its phase and its
//! counts in each round, adopts the site's highest phase, and enforces the rule again if it stops
//! hearing a majority.

mod eligibility;
mod judgment;
mod level;
mod plan;
mod reference;
mod report;
mod trial;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, Policy, Prefix, ReactionScope, Rule, RuleId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::eligibility::find_tested_protocol;
use self::report::MAX_REPORT_COUNT;
pub(crate) use self::report::ReactionReports;
use self::trial::Trial;
use crate::pool::HeaderPool;
use crate::recent::RecentSamples;
use crate::thresholds::Thresholds;

/// Traffic chooses which rules are tested, so their number needs a bound.
const MAX_TESTED_RULE_COUNT: usize = 4096;

/// How the reaction test keeps a rule from dropping all that it matches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Release {
    /// Only a part of the rule's sources is dropped.
    Probe {
        /// Identifies the probe, at every server of the site.
        key: u64,
        /// The packets that stay dropped.
        dropped_parts: Vec<Match>,
    },
    /// Nothing is dropped.
    Full {
        /// What the site has measured, as a clause.
        reason: Arc<str>,
    },
}

/// The site in one round.
pub(crate) struct SiteConditions<'a> {
    pub(crate) now: MonotonicTime,
    pub(crate) thresholds: &'a Thresholds,
    pub(crate) server_count: u32,
    /// Whether the servers or the uplink lose packets, or a router limits a flood.
    pub(crate) is_saturated: bool,
    pub(crate) rule_ttl: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct ReactionTests {
    scope: ReactionScope,
    pub(crate) rule_ttl: Duration,
    /// What the server last said about its site.
    pub(crate) member_count: u32,
    pub(crate) is_uplink_congested: bool,
    /// By the hash of the victim and the protocol.
    trials: BTreeMap<u64, Trial>,
    /// The key of each tested rule's trial.
    keys: BTreeMap<RuleId, u64>,
    /// The rules of the last result of [`Self::take_changed_releases`] that drop nothing.
    released_rules: BTreeSet<RuleId>,
    has_changes: bool,
}

/// Returns the key of the trial that `rule` belongs to, and its victim.
fn find_subject(rule: &Rule, scope: ReactionScope) -> Option<(u64, Prefix)> {
    let protocol = find_tested_protocol(rule, scope)?;
    let destination = rule.matcher.dst_addr?;
    let victim = (rule.evidence.as_ref()?.victim).filter(|victim| victim.covers(&destination));
    let victim = victim.unwrap_or(destination);
    Some((
        xxh3_64(&postcard::to_vec(&(victim, protocol)).ok()?),
        victim,
    ))
}

impl ReactionTests {
    /// Follows `policy`. A change of its scope ends every test.
    pub(crate) fn set_policy(&mut self, policy: &Policy) {
        if policy.reaction_test != self.scope {
            *self = Self {
                scope: policy.reaction_test,
                has_changes: true,
                ..Self::default()
            };
        }
        self.rule_ttl = policy.rule_ttl;
    }

    /// Adds `rule` to its victim's trial. Without one, that starts only if the rule `has_traffic` here.
    pub(crate) fn add_rule(&mut self, now: MonotonicTime, rule: &Rule, has_traffic: bool) {
        if (has_traffic || !self.trials.is_empty())
            && self.keys.len().max(self.trials.len()) < MAX_TESTED_RULE_COUNT
            && let Some((key, victim)) = find_subject(rule, self.scope)
            && (has_traffic || self.trials.contains_key(&key))
        {
            let trial = (self.trials.entry(key)).or_insert_with(|| Trial::new(now, victim));
            trial.add_rule(now, rule.id, &rule.matcher);
            self.has_changes |= trial.is_applied();
            self.keys.insert(rule.id, key);
        }
    }

    pub(crate) fn remove_rule(&mut self, now: MonotonicTime, id: RuleId) {
        if let Some(key) = self.keys.remove(&id)
            && let Some(trial) = self.trials.get_mut(&key)
        {
            self.has_changes |= trial.is_applied();
            trial.remove_rule(now, id);
            if trial.is_obsolete(now, self.rule_ttl) {
                self.trials.remove(&key);
            }
        }
    }

    pub(crate) fn is_tested(&self, id: RuleId) -> bool {
        self.keys.contains_key(&id)
    }

    #[inline]
    pub(crate) fn is_released(&self, id: RuleId) -> bool {
        self.released_rules.contains(&id)
    }

    pub(crate) fn build_reports(
        &mut self,
        now: MonotonicTime,
        recent: &RecentSamples,
        pool: &HeaderPool,
    ) -> ReactionReports {
        let active = (self.trials.iter_mut()).filter(|(_, trial)| trial.is_active(now));
        let reports = (active.take(MAX_REPORT_COUNT))
            .map(|(key, trial)| trial.build_report(now, *key, recent, pool));
        ReactionReports(reports.collect())
    }

    /// Follows the merged `reports`, and returns whether the next round should start now. `secret`
    /// is new in each round.
    pub(crate) fn handle_round(
        &mut self,
        site: &SiteConditions,
        reports: &ReactionReports,
        secret: u64,
    ) -> bool {
        (self.trials).retain(|_, trial| !trial.is_obsolete(site.now, site.rule_ttl));
        let mut has_new_plan = false;
        for (key, trial) in &mut self.trials {
            let (was_applied, had_plan) = (trial.is_applied(), trial.has_unconfirmed_plan());
            let plan_key = xxh3_64_with_seed(&key.to_le_bytes(), secret);
            trial.handle_round(site, reports.find_report(*key), plan_key);
            self.has_changes |= was_applied || trial.is_applied();
            has_new_plan |= trial.has_unconfirmed_plan() && !had_plan;
        }
        has_new_plan
    }

    /// Returns each victim whose rules are released, and why.
    pub(crate) fn iter_released_victims(&self) -> impl Iterator<Item = (Prefix, &str)> {
        self.trials.values().filter_map(Trial::describe_release)
    }

    /// Returns every rule that does not drop all that it matches, if that may have changed.
    pub(crate) fn take_changed_releases(&mut self) -> Option<BTreeMap<RuleId, Release>> {
        if !std::mem::take(&mut self.has_changes) {
            return None;
        }
        let applied = self.trials.values().filter(|trial| trial.is_applied());
        let releases: BTreeMap<_, _> = applied.flat_map(Trial::list_releases).collect();
        self.released_rules = (releases.iter())
            .filter_map(|(id, release)| matches!(release, Release::Full { .. }).then_some(*id))
            .collect();
        Some(releases)
    }
}
