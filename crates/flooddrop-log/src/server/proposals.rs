//! Answers the proposals that would change nothing before they reach consensus, so that 300 sites
//! that report one flood cost one entry.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::{Author, MonotonicTime, Origin, Rule, RuleId};
use foldhash::HashMap;

use super::LogServer;
use crate::agreement::{Agreement, subsumes_action};
use crate::format::encode;
use crate::machine::ProposalPlan;
use crate::prefix_map::match_index::{IndexKey, MatchIndex, MatchRelation};
use crate::{Operation, Outcome, Proposal, Refusal, RefusalKind, Submission};

/// A proposal that is still uncommitted after this time may have been lost, so it no longer makes
/// others redundant.
const PENDING_RULE_TIMEOUT: Duration = Duration::from_secs(1);
/// A replica that applies nothing for this long takes it for an outage, in which log time may have
/// stood still. It is also the greatest age at which the log accepts a proposal.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(5);
/// How far an agent's log time can have been ahead of this replica's when an outage began.
const MAX_AGENT_LEAD_MS: u64 = 500;

/// Where a proposal goes.
pub(super) enum ProposalRoute {
    Answer(Outcome),
    /// To consensus, where it is expected to write this version of a rule. The version is unknown
    /// if this replica has not applied what the author has seen.
    Consensus(Option<Box<Rule>>),
}

/// The rules that admitted proposals will create or renew once they are committed.
#[derive(Default)]
pub(super) struct PendingRules {
    /// By match and request ID.
    rules: MatchIndex<Rule>,
    keys: HashMap<u64, IndexKey>,
    deadlines: VecDeque<(MonotonicTime, u64)>,
}

impl PendingRules {
    pub(super) fn insert_request(&mut self, now: MonotonicTime, request_id: u64, rule: Rule) {
        self.remove_request(request_id);
        if let Some(key) = IndexKey::new(&rule.matcher, request_id) {
            self.rules.insert(key, rule);
            self.keys.insert(request_id, key);
            self.deadlines
                .push_back((now + PENDING_RULE_TIMEOUT, request_id));
        }
    }

    pub(super) fn remove_request(&mut self, request_id: u64) {
        if let Some(key) = self.keys.remove(&request_id) {
            self.rules.remove(key);
        }
    }

    pub(super) fn expire_requests(&mut self, now: MonotonicTime) {
        while let Some((_, request_id)) = self
            .deadlines
            .pop_front_if(|(deadline, _)| *deadline <= now)
        {
            self.remove_request(request_id);
        }
    }
}

impl LogServer {
    /// Returns the least log time that a proposal's author must have seen. Log time understates the
    /// age of a proposal that was in transit during an outage, so this replica's clock judges that.
    pub(super) fn get_min_proposal_time_ms(&self, now: MonotonicTime) -> u64 {
        match self.last_applied_at {
            Some(time) if now - time >= MIN_OUTAGE_DURATION => self.get_time_after_outage_ms(),
            _ => self.min_proposal_time_ms,
        }
    }

    /// Returns a log time that no agent had seen when this replica last applied an entry.
    pub(super) fn get_time_after_outage_ms(&self) -> u64 {
        self.state().time_ms() + MAX_AGENT_LEAD_MS
    }

    /// Returns whether this replica leads, and a proposal whose author had seen `seen_time_ms` may be
    /// older than its process. After twice [`MIN_OUTAGE_DURATION`] as the leader, the other checks suffice.
    fn may_precede_start(&self, now: MonotonicTime, seen_time_ms: u64) -> bool {
        (self.leader_since).is_some_and(|time| now - time <= 2 * MIN_OUTAGE_DURATION)
            && (self.first_read_time_ms).is_none_or(|time_ms| seen_time_ms <= time_ms)
    }

    /// Decides whether `proposal` needs consensus, and if so reduces `submission` to what the state
    /// machine uses.
    pub(super) fn route_proposal(
        &self,
        now: MonotonicTime,
        mut proposal: Proposal,
        submission: &mut Submission,
    ) -> Result<ProposalRoute, Refusal> {
        if submission.seen_time_ms < self.get_min_proposal_time_ms(now)
            || self.may_precede_start(now, submission.seen_time_ms)
        {
            return Err(RefusalKind::Stale
                .with_message("the proposal was made before an outage of the rule log"));
        }
        let (state, site) = (self.state(), submission.author.site);
        let unix_ms = self.read_log_clock_ms(now) + self.read_clock_offset_ms(now);
        let ttl = state.clamp_ttl(proposal.ttl);
        let superseded = Ok(ProposalRoute::Answer(state.build_superseded_outcome()));
        let mut is_renewal = false;
        let is_behind = !state.cursor().has_reached(&submission.seen_cursor)
            || state.time_ms() < submission.seen_time_ms;
        match self.machine.plan_proposal(&proposal, submission) {
            _ if is_behind => {}
            Ok(ProposalPlan::Covered(rule)) => {
                return Ok(ProposalRoute::Answer(state.build_covered_outcome(&rule)));
            }
            Ok(_) if self.is_covered_by_pending_rule(&proposal, ttl) => return superseded,
            Ok(ProposalPlan::Renew(_)) => is_renewal = true,
            Ok(ProposalPlan::Create(_)) if self.is_log_full(&proposal, submission) => {}
            Ok(ProposalPlan::Create(_)) => {
                let pending = &self.pending_rules.rules;
                match state.compare_with_variants(&proposal, site, pending, Some(unix_ms)) {
                    Agreement::Distinct => {}
                    Agreement::Renewal(renewal) => (proposal, is_renewal) = (*renewal, true),
                    Agreement::Superseded => return superseded,
                }
            }
            Err(refusal) => return Err(refusal),
        }
        let rule = Rule {
            version: 1 + u32::from(is_renewal),
            created_at_unix_ms: if is_renewal { 0 } else { unix_ms },
            expires_at_unix_ms: Some(state.compute_expiry_ms(ttl)),
            author: Author::new(site, submission.author.server),
            ..Rule::new(
                RuleId::Global(0),
                Origin::Automatic,
                proposal.action,
                proposal.matcher.clone(),
            )
        };
        proposal.adapt_to_level(state.feature_level());
        proposal.evidence = proposal.build_stored_evidence(state.feature_level());
        proposal.sampled_headers.clear();
        submission.operation = encode(&Operation::Propose(proposal));
        Ok(ProposalRoute::Consensus((!is_behind).then(|| rule.into())))
    }

    fn is_covered_by_pending_rule(&self, proposal: &Proposal, ttl: Duration) -> bool {
        let candidates =
            (self.pending_rules.rules).find_candidates(&proposal.matcher, MatchRelation::Covering);
        candidates.into_iter().any(|(_, rule)| {
            rule.matcher.covers(&proposal.matcher)
                && subsumes_action(rule.action, proposal.action)
                && !self.state().is_renewal_due(rule, ttl)
        })
    }

    /// In a full log, a proposal that the state machine accepts merges rules, so it needs no leak.
    fn is_log_full(&self, proposal: &Proposal, submission: &Submission) -> bool {
        proposal.matcher.dst_addr.is_some_and(|destination| {
            self.machine
                .check_automatic_capacity(destination, submission.author.site)
                .is_err()
        })
    }
}
