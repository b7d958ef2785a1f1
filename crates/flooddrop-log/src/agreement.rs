//! How sites that mine different matches from one flood agree on few rules.
//!
//! A proposal that resembles another site's rule is superseded unless its sampled headers show that
//! the existing rules leak. The publisher applies this test to its own state, and the leader also
//! to the proposals that are still in consensus. `journal/rule-agreement-in-the-log.md` has the
//! measurements.

use std::collections::BTreeSet;
use std::time::Duration;

use flooddrop_core::{Action, FeatureLevel, Field, Match, Rule, SiteId};

use crate::prefix_map::match_index::{MatchIndex, MatchRelation};
use crate::{Effect, EncodedRule, LogState, Outcome, Proposal};

/// This many unmatched headers are a leak: 5% of a full sample. In a small sample, half are too.
const MIN_LEAKED_HEADERS: usize = 6;
/// Once this many sites have variants of one vector, it gains one rule per [`VARIANT_INTERVAL_MS`].
const MAX_UNTHROTTLED_AUTHORS: usize = 8;
const VARIANT_INTERVAL_MS: u64 = 1000;
/// Bounds the work for a proposal whose destination contains those of many rules.
const MAX_COMPARED_RULES: usize = 1024;

/// Returns whether a rule with the action `wide` makes one with `narrow` and no wider a match redundant.
pub(crate) fn subsumes_action(wide: Action, narrow: Action) -> bool {
    wide == Action::Drop || wide == narrow
}

/// Returns `matcher` without the ranges in which sites' variants of one vector differ.
fn build_vector_key(matcher: &Match) -> Match {
    let mut key = matcher.clone();
    for field in [
        Field::DstPort,
        Field::Length,
        Field::Ttl,
        Field::TcpWindow,
        Field::PayloadPrefix,
    ] {
        key.set_range(
            field,
            matcher.get_range(field).filter(|range| range.is_exact()),
        );
    }
    key
}

/// The result of comparing a proposal with other sites' rules.
pub(crate) enum Agreement {
    /// The proposal is no redundant variant.
    Distinct,
    /// It is superseded. This proposal renews a rule that matches its flood.
    Renewal(Box<Proposal>),
    /// It is superseded, and no renewal is due.
    Superseded,
}

impl LogState {
    /// Returns a proposal's TTL within the policy's limits.
    pub fn clamp_ttl(&self, ttl: Duration) -> Duration {
        let min_ttl = self.policy().rule_ttl;
        ttl.clamp(min_ttl, min_ttl.saturating_mul(Proposal::MAX_TTL_MULTIPLE))
    }

    /// Returns the automatic rule that a proposal of `matcher` and `action` would renew.
    pub fn find_covering_rule(&self, matcher: &Match, action: Action) -> Option<Rule> {
        let mut covering = self.rules().iter_covering(matcher).map(EncodedRule::decode);
        covering.find(|rule| subsumes_action(rule.action, action))
    }

    /// Returns the outcome of a proposal that `rule` covers.
    pub(crate) const fn build_covered_outcome(&self, rule: &Rule) -> Outcome {
        Outcome {
            revision: self.revision(),
            rule: Some((rule.id, rule.version)),
            effect: Effect::Covered,
        }
    }

    /// Returns the outcome of a proposal that changes nothing because of other proposals.
    pub(crate) fn build_superseded_outcome(&self) -> Outcome {
        // The first release cannot decode `Superseded`.
        let effect = if self.feature_level() == FeatureLevel::V1 {
            Effect::Covered
        } else {
            Effect::Superseded
        };
        Outcome {
            revision: self.revision(),
            rule: None,
            effect,
        }
    }

    /// Compares a proposal of `site` that no rule covers with the live rules and with `pending`
    /// ones, which are not yet committed. Only a replica has `unix_ms`, the clock of creation times.
    pub(crate) fn compare_with_variants(
        &self,
        proposal: &Proposal,
        site: SiteId,
        pending: &MatchIndex<Rule>,
        unix_ms: Option<u64>,
    ) -> Agreement {
        let key = build_vector_key(&proposal.matcher);
        let is_variant = |action, matcher: &Match| {
            subsumes_action(action, proposal.action) && matcher.overlaps(&key)
        };
        let nearby = (self.rules()).iter_candidates(&key, MatchRelation::Overlapping);
        let live: Vec<_> = nearby
            .take(MAX_COMPARED_RULES)
            .filter(|rule| {
                let (action, matcher) = rule.decode_match();
                is_variant(action, &matcher)
            })
            .map(EncodedRule::decode)
            .collect();
        let mut variants: Vec<_> = (pending
            .find_candidates(&key, MatchRelation::Overlapping)
            .into_iter())
        .map(|(_, rule)| rule)
        .take(MAX_COMPARED_RULES)
        .filter(|rule| is_variant(rule.action, &rule.matcher))
        .collect();
        variants.extend(&live);
        if self.feature_level() == FeatureLevel::V1
            || variants.iter().all(|rule| rule.author.site == site)
            || shows_leak(proposal, &variants)
                && !unix_ms.is_some_and(|unix_ms| is_throttled(proposal, &variants, unix_ms))
        {
            return Agreement::Distinct;
        }
        let ttl = self.clamp_ttl(proposal.ttl);
        let due_rule = live.into_iter().find(|rule| {
            self.is_renewal_due(rule, ttl)
                && proposal
                    .iter_flood_headers()
                    .any(|header| rule.matcher.matches(header))
        });
        due_rule.map_or(Agreement::Superseded, |rule| {
            Agreement::Renewal(Box::new(Proposal {
                ttl,
                action: rule.action,
                ..Proposal::new(rule.matcher)
            }))
        })
    }
}

/// A proposal without headers counts as a leak, since nothing shows that it is redundant.
fn shows_leak(proposal: &Proposal, variants: &[&Rule]) -> bool {
    let (mut header_count, mut leaked_count) = (0, 0);
    for header in proposal.iter_flood_headers() {
        header_count += 1;
        leaked_count += usize::from(!variants.iter().any(|rule| rule.matcher.matches(header)));
    }
    leaked_count >= MIN_LEAKED_HEADERS || leaked_count * 2 >= header_count
}

fn is_throttled(proposal: &Proposal, variants: &[&Rule], unix_ms: u64) -> bool {
    let mut remaining = variants
        .iter()
        .filter(|rule| !proposal.matcher.covers(&rule.matcher));
    let authors: BTreeSet<_> = remaining.clone().map(|rule| rule.author.site).collect();
    authors.len() >= MAX_UNTHROTTLED_AUTHORS
        && remaining.any(|rule| unix_ms.abs_diff(rule.created_at_unix_ms) < VARIANT_INTERVAL_MS)
}
