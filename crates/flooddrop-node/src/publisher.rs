//! Proposes local rules to the log: creation, retries and renewals.
//!
//! A site's relays publish, and so does one other server, elected in each round. All of them
//! propose at once, and the log makes one rule of their proposals. Waiting for one publisher's
//! acknowledgement before another takes over would cost two WAN round trips.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{
    Action, FeatureLevel, Match, MonotonicTime, Origin, PacketHeader, Rule, RuleId,
};
use flooddrop_detect::SaturationCause;
use flooddrop_log::{
    Effect, LogClient, LogState, Operation, Proposal, RETRACTION_DELAY, Refusal, RefusalKind,
    Reply, RequestId,
};

use crate::NodeCounters;
use crate::local_rules::LocalRules;

/// A rule that the log lacks is proposed for this long after its flood was last reported, which
/// spans a change of leader. A site that reconnects later publishes nothing.
const MAX_REPORT_AGE: Duration = Duration::from_secs(5);
/// A proposal without a reply is repeated after this time, with a fresh revision.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// The reply can overtake the stream, so the proposed rule is given this time to arrive.
const STREAM_DELAY: Duration = Duration::from_millis(500);
const STALE_RETRY_DELAY: Duration = Duration::from_millis(20);
const REFUSAL_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The log counts as full for this time after a refusal at a limit.
const FULL_LOG_DURATION: Duration = Duration::from_secs(4);
/// An attempt is forgotten this long after it could have been repeated.
const ATTEMPT_RETENTION: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
struct Attempt {
    retry_time: MonotonicTime,
    was_refused_at_limit: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Publisher {
    attempts: BTreeMap<RuleId, Attempt>,
    /// The rule of each unanswered proposal.
    pending_proposals: BTreeMap<RequestId, RuleId>,
    log_full_until: MonotonicTime,
    /// The global rules that cover too many destinations, and until when this server does not renew them.
    suspended_rules: BTreeMap<RuleId, MonotonicTime>,
    /// The global rules to retract, and the version that each had when it was queued.
    retractions: BTreeMap<RuleId, u32>,
}

/// Returns the proposal of the local rule `id`, or the renewal of the global one, if it would
/// change the log.
fn build_proposal(
    now: MonotonicTime,
    state: &LogState,
    local_rules: &LocalRules,
    id: RuleId,
) -> Option<Proposal> {
    let build = |rule: &Rule, ttl: Duration| {
        let ttl = state.clamp_ttl(ttl);
        let changes_log = matches!(rule.action, Action::Drop | Action::Challenge)
            && rule.origin == Origin::Automatic
            && state
                .find_covering_rule(&rule.matcher, rule.action)
                .is_none_or(|covering| state.is_renewal_due(&covering, ttl));
        changes_log.then(|| Proposal {
            ttl,
            evidence: rule.evidence.clone(),
            action: rule.action,
            ..Proposal::new(rule.matcher.clone())
        })
    };
    let Some(entry) = local_rules.get(id) else {
        return build(&state.rules().get(id)?.decode(), Duration::ZERO);
    };
    let idle_time = entry.get_idle_time(now);
    // Only a report of this round renews, or the global rule would outlast its TTL.
    let find_covering = || state.find_covering_rule(&entry.rule.matcher, entry.rule.action);
    // A report leaves the global rule two thirds of the TTL, so with less another site has retracted it.
    let is_reported = idle_time.is_zero()
        || idle_time <= MAX_REPORT_AGE.min(entry.ttl / 2) && find_covering().is_none()
        || idle_time + 2 * RETRACTION_DELAY < entry.ttl * 2 / 3
            && find_covering().is_some_and(|rule| state.is_expiry_imminent(&rule));
    let is_confirmed =
        SaturationCause::from_rule(&entry.rule) != Some(SaturationCause::Unconfirmed);
    (is_reported && entry.is_proposed && is_confirmed).then(|| build(&entry.rule, entry.ttl))?
}

impl Publisher {
    pub(crate) fn is_log_full(&self, now: MonotonicTime) -> bool {
        now < self.log_full_until
    }

    /// Lets the global rule `id` expire, which the proposals of its parts would renew.
    pub(crate) fn suspend_renewals(&mut self, id: RuleId, end_time: MonotonicTime) {
        self.suspended_rules.insert(id, end_time);
    }

    /// Proposes each of `ids` that is due, and returns the number of proposals.
    pub(crate) fn publish_rules(
        &mut self,
        now: MonotonicTime,
        log: &mut LogClient,
        local_rules: &LocalRules,
        ids: impl IntoIterator<Item = RuleId>,
        sample_headers: impl Fn(&Match, usize) -> Vec<PacketHeader>,
    ) -> u64 {
        let mut proposal_count = 0;
        for id in ids {
            let attempt = self.attempts.get(&id);
            if attempt.is_none_or(|attempt| attempt.retry_time <= now)
                && let Some(mut proposal) = build_proposal(now, log.state(), local_rules, id)
            {
                let covering = (log.state()).find_covering_rule(&proposal.matcher, proposal.action);
                if (covering.as_ref())
                    .is_some_and(|rule| self.suspended_rules.contains_key(&rule.id))
                {
                    continue;
                }
                // The headers show the log whether other sites' rules leak here. A renewal needs none.
                if covering.is_none() {
                    proposal.sampled_headers =
                        sample_headers(&proposal.matcher, Proposal::MAX_SAMPLED_HEADERS);
                }
                proposal_count += 1;
                self.attempts.entry(id).or_default().retry_time = now + REPLY_TIMEOUT;
                let request_id = log.submit(now, Operation::Propose(proposal).into());
                self.pending_proposals.insert(request_id, id);
            }
        }
        proposal_count
    }

    /// Queues the retraction of the global rules `ids`. It stays queued, through any outage of the log,
    /// until the rule changes: it has then been retracted, or renewed by a site that has its flood.
    pub(crate) fn queue_retractions(
        &mut self,
        state: &LogState,
        ids: impl IntoIterator<Item = RuleId>,
    ) {
        let find_version = |id| {
            let rule = state.rules().get(id)?.decode();
            (state.feature_level() >= FeatureLevel::V4 && !state.is_expiry_imminent(&rule))
                .then_some(rule.version)
        };
        (self.retractions).retain(|id, version| find_version(*id) == Some(*version));
        (self.retractions).extend((ids.into_iter()).filter_map(|id| Some((id, find_version(id)?))));
    }

    /// Submits each queued retraction that is due.
    pub(crate) fn retract_rules(&mut self, now: MonotonicTime, log: &mut LogClient) {
        for &id in self.retractions.keys() {
            if (self.attempts.get(&id)).is_none_or(|attempt| attempt.retry_time <= now) {
                self.attempts.entry(id).or_default().retry_time = now + REPLY_TIMEOUT;
                let request_id = log.submit(now, Operation::Retract(id).into());
                self.pending_proposals.insert(request_id, id);
            }
        }
    }

    /// Returns the rule that `request_id` proposed, if it is a proposal.
    pub(crate) fn take_proposed_rule(&mut self, request_id: RequestId) -> Option<RuleId> {
        self.pending_proposals.remove(&request_id)
    }

    /// Schedules the next attempt. Returns the refusal if it is the rule's first at a limit.
    pub(crate) fn handle_reply(
        &mut self,
        now: MonotonicTime,
        id: RuleId,
        reply: Reply,
        counters: &mut NodeCounters,
    ) -> Option<Refusal> {
        let is_merge = matches!(&reply, Ok(outcome) if matches!(outcome.effect, Effect::Merged(_)));
        let kind = reply.as_ref().err().map(|refusal| refusal.kind);
        let is_at_limit = kind == Some(RefusalKind::RuleLimit);
        counters.proposals_merged += u64::from(is_merge);
        counters.proposals_refused += u64::from(is_at_limit);
        let attempt = self.attempts.entry(id).or_default();
        attempt.retry_time = now
            + match kind {
                Some(RefusalKind::Unavailable) => return None,
                None | Some(RefusalKind::Overloaded) => STREAM_DELAY,
                Some(RefusalKind::Stale) => STALE_RETRY_DELAY,
                Some(_) => REFUSAL_RETRY_DELAY,
            };
        let was_at_limit = std::mem::replace(&mut attempt.was_refused_at_limit, is_at_limit);
        if is_at_limit {
            self.log_full_until = now + FULL_LOG_DURATION;
        }
        reply.err().filter(|_| is_at_limit && !was_at_limit)
    }

    pub(crate) fn forget_old_attempts(&mut self, now: MonotonicTime) {
        self.attempts
            .retain(|_, attempt| now < attempt.retry_time + ATTEMPT_RETENTION);
        self.suspended_rules.retain(|_, end_time| now < *end_time);
    }
}
