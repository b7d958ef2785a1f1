//! Automatic rules: deduplication, renewal, merging and refusal of proposals.

use std::time::Duration;

use flooddrop_core::{Action, Match, Origin, Prefix, Rule, SiteId};

use super::StateMachine;
use crate::agreement::subsumes_action;
use crate::batch::BatchEntry;
use crate::{
    Change, Effect, EncodedRule, Outcome, Proposal, Refusal, RefusalKind, Reply, Submission,
};

/// Bounds the rules that one proposal is compared with.
const MAX_RULES_PER_DESTINATION: usize = 1024;
/// A proposal older than its TTL is refused, but a short TTL must still allow for the WAN.
const MIN_PROPOSAL_AGE_LIMIT_MS: u64 = 2000;
/// Spans a change of leader. A site whose flood goes on proposes again after a refusal.
const MAX_PROPOSAL_AGE_MS: u64 = 5000;

/// What a proposal does to the current state.
pub(crate) enum ProposalPlan {
    /// Nothing, because this rule covers it and is not due for renewal.
    Covered(Rule),
    /// It renews this rule.
    Renew(Rule),
    /// It creates a rule that replaces these.
    Create(Vec<Rule>),
}

impl StateMachine {
    pub(super) fn apply_proposal(&mut self, proposal: &Proposal, submission: &Submission) -> Reply {
        let expiry_ms = self
            .state
            .compute_expiry_ms(self.state.clamp_ttl(proposal.ttl));
        let (rule, effect) = match self.plan_proposal(proposal, submission)? {
            ProposalPlan::Covered(rule) => (rule, Effect::Covered),
            ProposalPlan::Renew(rule) => (self.renew_rule(rule, expiry_ms), Effect::Renewed),
            ProposalPlan::Create(replaced) => {
                let effect = match replaced.len() {
                    0 => Effect::Applied,
                    count => Effect::Merged(count),
                };
                (
                    self.create_automatic_rule(proposal, submission, &replaced, expiry_ms),
                    effect,
                )
            }
        };
        Ok(Outcome {
            effect,
            ..self.build_outcome(Some((rule.id, rule.version)))
        })
    }

    /// Decides on a proposal without changing the state, so that a replica can also answer it
    /// before consensus.
    pub(crate) fn plan_proposal(
        &self,
        proposal: &Proposal,
        submission: &Submission,
    ) -> Result<ProposalPlan, Refusal> {
        let (matcher, site) = (&proposal.matcher, submission.author.site);
        let destination = self.validate_proposal(proposal)?;
        let ttl = self.state.clamp_ttl(proposal.ttl);
        self.check_proposal_age(submission, ttl)?;
        self.check_suppressions(matcher, |left, right| {
            left.covers(right) || right.covers(left)
        })?;
        if let Some(rule) = self.state.find_covering_rule(matcher, proposal.action) {
            let is_due = self.state.is_renewal_due(&rule, ttl);
            return Ok(if is_due {
                ProposalPlan::Renew(rule)
            } else {
                ProposalPlan::Covered(rule)
            });
        }
        if self.has_level_2() {
            // Another site's variant of a withdrawn rule would drop the same packets again.
            self.check_suppressions(matcher, Match::overlaps)?;
        }
        let seen_revision = submission.seen_cursor.revision;
        if self.tombstones.has_unseen_end(matcher, seen_revision) {
            return Err(RefusalKind::Stale.with_message(format!(
                "the proposal was made at revision {seen_revision}, before an overlapping rule ended"
            )));
        }
        let covered = self
            .state
            .rules()
            .iter_covered(matcher)
            .map(EncodedRule::decode);
        let replaced: Vec<_> = covered
            .filter(|rule| subsumes_action(proposal.action, rule.action))
            .collect();
        // A rule that replaces another does not grow the table, so it fits even at the limit.
        if replaced.is_empty() {
            self.check_automatic_capacity(destination, site)?;
        }
        Ok(ProposalPlan::Create(replaced))
    }

    /// Checks that the match is valid and confined to protected addresses, and returns its
    /// destination. At feature level 1, a single protected prefix must cover it.
    fn validate_proposal(&self, proposal: &Proposal) -> Result<Prefix, Refusal> {
        let (matcher, policy) = (&proposal.matcher, self.state.policy());
        matcher.validate()?;
        if !matches!(proposal.action, Action::Drop | Action::Challenge) {
            return Err(RefusalKind::Invalid.with_message(format!(
                "a proposal's action is {}, expected drop or challenge",
                proposal.action.name()
            )));
        }
        matcher
            .dst_addr
            .filter(|destination| {
                if self.has_level_2() {
                    policy.protects_match(matcher)
                } else {
                    policy
                        .protected_prefixes
                        .iter()
                        .any(|prefix| prefix.covers(destination))
                }
            })
            .ok_or_else(|| {
                RefusalKind::Invalid.with_message(format!(
                    "the automatic match \"{matcher}\" has no dst_addr in protected_prefixes"
                ))
            })
    }

    pub(super) fn check_proposal_age(
        &self,
        submission: &Submission,
        ttl: Duration,
    ) -> Result<(), Refusal> {
        let ttl_ms = self.state.compute_expiry_ms(ttl) - self.state.time_ms();
        let max_age_ms = ttl_ms.clamp(MIN_PROPOSAL_AGE_LIMIT_MS, MAX_PROPOSAL_AGE_MS);
        self.is_recent(submission, max_age_ms)
            .then_some(())
            .ok_or_else(|| {
                RefusalKind::Stale.with_message(format!(
                "the proposal is over {max_age_ms} ms old, or from another epoch of the rule log"
            ))
            })
    }

    fn check_suppressions(
        &self,
        matcher: &Match,
        is_related: fn(&Match, &Match) -> bool,
    ) -> Result<(), Refusal> {
        match self.state.find_suppression(matcher, is_related) {
            Some(suppression) => Err(RefusalKind::Suppressed.with_message(format!(
                "the match is suppressed since the withdrawal of rule {}",
                suppression.id
            ))),
            None => Ok(()),
        }
    }

    /// Checks that one more automatic rule of `site` for `destination` fits.
    pub(crate) fn check_automatic_capacity(
        &self,
        destination: Prefix,
        site: SiteId,
    ) -> Result<(), Refusal> {
        self.check_automatic_rule(site)?;
        if self.counts.count_automatic_rules(destination) >= MAX_RULES_PER_DESTINATION {
            return Err(RefusalKind::RuleLimit.with_message(format!(
                "dst_addr {destination} has the limit of {MAX_RULES_PER_DESTINATION} automatic rules"
            )));
        }
        Ok(())
    }

    /// Lowers each automatic rule's expiry to the latest that a proposal could now set.
    pub(super) fn shorten_automatic_rules(&mut self) {
        let max_expiry_ms = self
            .state
            .compute_expiry_ms(self.state.clamp_ttl(Duration::MAX));
        let later_rules: Vec<_> = self
            .expiries
            .iter()
            .filter(|expiry| expiry.time_ms > max_expiry_ms)
            .filter_map(|expiry| self.state.rules().get(expiry.id))
            .filter(|rule| rule.decode_automatic_match().is_some())
            .map(EncodedRule::decode)
            .collect();
        for mut rule in later_rules {
            rule.version = rule.version.saturating_add(1);
            rule.expires_at_unix_ms = Some(max_expiry_ms);
            self.commit_rule(&rule);
        }
    }

    pub(super) fn renew_rule(&mut self, mut rule: Rule, expiry_ms: u64) -> Rule {
        rule.version = rule.version.saturating_add(1);
        rule.expires_at_unix_ms = Some(expiry_ms);
        if self.has_level_2() {
            let number = rule.id.number();
            let applied = self.state.apply_renewal(number, expiry_ms);
            self.record_entry(BatchEntry::Renewal { number, expiry_ms }, applied);
            self.index_rule(&rule);
        } else {
            self.commit_rule(&rule);
        }
        rule
    }

    fn create_automatic_rule(
        &mut self,
        proposal: &Proposal,
        submission: &Submission,
        replaced: &[Rule],
        expiry_ms: u64,
    ) -> Rule {
        let replaced_expiries = replaced.iter().filter_map(|rule| rule.expires_at_unix_ms);
        let id = self.allocate_rule_id();
        let rule = Rule {
            created_at_unix_ms: self.get_unix_ms(),
            expires_at_unix_ms: replaced_expiries.max().max(Some(expiry_ms)),
            author: submission.author.clone(),
            evidence: proposal.build_stored_evidence(self.state.feature_level()),
            ..Rule::new(
                id,
                Origin::Automatic,
                proposal.action,
                proposal.matcher.clone(),
            )
        };
        self.commit_rule(&rule);
        for other in replaced {
            self.commit_change(Change::Merge {
                id: other.id,
                merged_into: id,
            });
        }
        rule
    }
}
