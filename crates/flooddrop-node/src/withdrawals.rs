//! Turns the withdrawal of an automatic rule into operations of the log.
//!
//! At feature level 2 that is one operation. At level 1, the log and the agents of the first release
//! end only nested matches, and the log suppresses the whole match of a covering rule. The agent
//! therefore adds auxiliary operations, whose replies the caller does not see:
//!
//! 1. It withdraws every overlapping global rule, which ends that rule's local copies too.
//! 2. It suppresses one example packet. Every variant that drops the packet covers that match.
//! 3. It clears the suppressions that steps 1 and 2 started for global rules.
//!
//! Agents of this release ignore those suppressions, so they split a wider local rule as at level 2.

use std::collections::{BTreeMap, BTreeSet};

use flooddrop_core::{FeatureLevel, Match, MonotonicTime, Origin, Rule, RuleId};
use flooddrop_log::{
    EncodedRule, LogClient, LogState, Operation, Outcome, Reply, Request, RequestId, Suppression,
};

use crate::format::hash_value;
use crate::local_rules::LocalRules;

/// A local rule has one version, and its end counts as the next.
const ENDED_LOCAL_RULE_VERSION: u32 = 2;
/// The most overlapping rules that the agent withdraws with one rule.
const MAX_AUXILIARY_WITHDRAWALS: usize = 64;
/// A request to clear a suppression can time out, for example during a change of leader.
const MAX_CLEAR_ATTEMPTS: u8 = 8;

/// The reason of an auxiliary operation is this text and the withdrawn rule's ID.
const AUXILIARY_REASON_PREFIX: &str = "overlaps the withdrawn rule ";

fn is_auxiliary_reason(reason: &str) -> bool {
    (reason.strip_prefix(AUXILIARY_REASON_PREFIX)).is_some_and(|id| id.parse::<RuleId>().is_ok())
}

/// Returns whether `suppression` exists only to end a wider rule at the agents of the first release.
pub(crate) fn is_auxiliary_suppression(state: &LogState, suppression: &Suppression) -> bool {
    state.feature_level() == FeatureLevel::V1
        && !suppression.id.is_local()
        && suppression
            .author
            .reason
            .as_deref()
            .is_some_and(is_auxiliary_reason)
}

/// The auxiliary operations of one withdrawal.
#[derive(Debug)]
struct AuxiliaryRequests {
    /// Has the caller's credentials, and a reason that names the withdrawn rule.
    template: Request,
    pending_ids: BTreeSet<RequestId>,
    /// An operation to submit once the request with this ID has succeeded.
    deferred: Option<(RequestId, Operation)>,
    remaining_clear_attempts: u8,
}

impl AuxiliaryRequests {
    fn new(request: &Request, id: RuleId) -> Self {
        Self {
            template: Request {
                idempotency_key: None,
                reason: Some(format!("{AUXILIARY_REASON_PREFIX}{id}").into()),
                ..request.clone()
            },
            pending_ids: BTreeSet::new(),
            deferred: None,
            remaining_clear_attempts: MAX_CLEAR_ATTEMPTS,
        }
    }

    fn submit_operations(
        &mut self,
        now: MonotonicTime,
        log: &mut LogClient,
        operations: impl IntoIterator<Item = Operation>,
    ) {
        for operation in operations {
            let request = Request {
                operation,
                ..self.template.clone()
            };
            self.pending_ids.insert(log.submit(now, request));
        }
    }

    fn handle_reply(
        &mut self,
        now: MonotonicTime,
        log: &mut LogClient,
        id: RequestId,
        is_saved: bool,
    ) {
        let deferred = self
            .deferred
            .take_if(|(request_id, _)| *request_id == id && is_saved);
        self.submit_operations(now, log, deferred.map(|(_, operation)| operation));
        if self.pending_ids.remove(&id)
            && self.pending_ids.is_empty()
            && self.remaining_clear_attempts > 0
        {
            self.remaining_clear_attempts -= 1;
            let suppressions = log.state().suppressions().values();
            let operations: Vec<_> = suppressions
                .filter(|entry| !entry.id.is_local() && entry.author.reason == self.template.reason)
                .map(|entry| Operation::ClearSuppression(Some(entry.id)))
                .collect();
            self.submit_operations(now, log, operations);
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Withdrawals {
    /// The callers' unanswered requests, each with the local rule that it withdraws, if any.
    caller_requests: BTreeMap<RequestId, Option<RuleId>>,
    auxiliary: Vec<AuxiliaryRequests>,
}

impl Withdrawals {
    /// Submits any operator's request, and returns the ID that its reply will have.
    pub(crate) fn submit_request(
        &mut self,
        now: MonotonicTime,
        log: &mut LogClient,
        local_rules: &LocalRules,
        mut request: Request,
    ) -> RequestId {
        let local_id = match request.operation {
            Operation::Withdraw(id) if id.is_local() => Some(id),
            _ => None,
        };
        let local_rule = local_id.and_then(|id| Some(&local_rules.get(id)?.rule));
        if let Some(rule) = local_rule {
            request.operation = Operation::Suppress(rule.id, rule.matcher.clone());
        }
        clear_packet_suppression(now, log, &request);
        let request_id = if log.state().feature_level() == FeatureLevel::V1 {
            self.submit_at_level_1(now, log, local_rule, request)
        } else {
            log.submit(now, request)
        };
        self.caller_requests.insert(request_id, local_id);
        request_id
    }

    fn submit_at_level_1(
        &mut self,
        now: MonotonicTime,
        log: &mut LogClient,
        local_rule: Option<&Rule>,
        mut request: Request,
    ) -> RequestId {
        if let Operation::Suppress(_, matcher) = &mut request.operation {
            // In the first release, a match with these conditions matches nothing.
            (matcher.connection, matcher.spares_opening) = (None, false);
        }
        let Some((id, matcher)) = find_withdrawn_match(log.state(), &request.operation) else {
            return log.submit(now, request);
        };
        // The caller's own suppression must not be taken for an auxiliary one.
        if let Some(reason) = request.reason.take_if(|reason| is_auxiliary_reason(reason)) {
            request.reason = Some(format!("{reason}.").into());
        }
        let overlapping = log.state().rules().iter_overlapping(&matcher);
        let rules: Vec<_> = overlapping
            .take(MAX_AUXILIARY_WITHDRAWALS)
            .map(EncodedRule::decode)
            .collect();
        let mut packet_suppression =
            find_packet_match(&matcher, local_rule.into_iter().chain(&rules))
                .map(|packet| Operation::Suppress(derive_packet_suppression_id(id), packet));
        let withdrawals = rules
            .iter()
            .filter(|rule| !matcher.covers(&rule.matcher))
            .map(|rule| Operation::Withdraw(rule.id));
        let mut auxiliary = AuxiliaryRequests::new(&request, id);
        auxiliary.submit_operations(now, log, withdrawals);
        // The packet's suppression would end a global rule `id`, and `request` would not find it.
        auxiliary.submit_operations(now, log, packet_suppression.take_if(|_| id.is_local()));
        let request_id = log.submit(now, request);
        auxiliary.pending_ids.insert(request_id);
        auxiliary.deferred = packet_suppression.map(|operation| (request_id, operation));
        self.auxiliary.push(auxiliary);
        request_id
    }

    /// Returns the reply for the caller, or `None` if request `id` is auxiliary.
    pub(crate) fn handle_reply(
        &mut self,
        now: MonotonicTime,
        log: &mut LogClient,
        id: RequestId,
        reply: Reply,
    ) -> Option<Reply> {
        self.auxiliary.retain_mut(|requests| {
            requests.handle_reply(now, log, id, reply.is_ok());
            !requests.pending_ids.is_empty()
        });
        let local_rule = self
            .caller_requests
            .remove(&id)?
            .zip(Some(ENDED_LOCAL_RULE_VERSION));
        Some(reply.map(|outcome| Outcome {
            rule: local_rule.or(outcome.rule),
            ..outcome
        }))
    }
}

/// Returns the ID and the match of the automatic rule that `operation` withdraws.
fn find_withdrawn_match(state: &LogState, operation: &Operation) -> Option<(RuleId, Match)> {
    match operation {
        Operation::Suppress(id, matcher) => Some((*id, matcher.clone())),
        Operation::Withdraw(id) => {
            let rule = state.rules().get(*id)?.decode();
            (rule.origin == Origin::Automatic).then_some((*id, rule.matcher))
        }
        _ => None,
    }
}

/// Returns the exact match of an example header of `rules` that `matcher` covers.
fn find_packet_match<'a>(matcher: &Match, rules: impl Iterator<Item = &'a Rule>) -> Option<Match> {
    rules
        .filter_map(|rule| rule.evidence.as_deref())
        .flat_map(|evidence| &evidence.example_headers)
        .find_map(|header| {
            let mut packet = Match::from_header(header);
            packet.connection = None;
            (matcher.covers(&packet) && packet.validate().is_ok()).then_some(packet)
        })
}

fn derive_packet_suppression_id(withdrawn_id: RuleId) -> RuleId {
    RuleId::Local(hash_value(&withdrawn_id))
}

/// If `request` clears a withdrawn rule's suppression, clears that of its example packet too.
fn clear_packet_suppression(now: MonotonicTime, log: &mut LogClient, request: &Request) {
    if let Operation::ClearSuppression(Some(id)) = request.operation {
        let packet_id = derive_packet_suppression_id(id);
        if log.state().suppressions().contains_key(&packet_id) {
            let operation = Operation::ClearSuppression(Some(packet_id));
            AuxiliaryRequests::new(request, id).submit_operations(now, log, [operation]);
        }
    }
}
