//! Turns the withdrawal of a local rule, which the log does not know, into a suppression.

use std::collections::BTreeMap;

use flooddrop_core::{FeatureLevel, MonotonicTime, RuleId};
use flooddrop_log::{
    LogClient, LogState, Operation, Outcome, Reply, Request, RequestId, Suppression,
};

use crate::local_rules::LocalRules;

/// A local rule has one version, and its end counts as the next.
const ENDED_LOCAL_RULE_VERSION: u32 = 2;

/// Returns whether releases 0.2.0 and 0.3.0 stored `suppression` at feature level 1, only to end a
/// wider rule at agents of 0.1.0. It suppresses nothing.
pub(crate) fn is_auxiliary_suppression(state: &LogState, suppression: &Suppression) -> bool {
    let reason = suppression.author.reason.as_deref().unwrap_or_default();
    state.feature_level() == FeatureLevel::V1
        && !suppression.id.is_local()
        && (reason.strip_prefix("overlaps the withdrawn rule "))
            .is_some_and(|id| id.parse::<RuleId>().is_ok())
}

/// The local rule of each unanswered withdrawal.
#[derive(Debug, Default)]
pub(crate) struct Withdrawals(BTreeMap<RequestId, RuleId>);

impl Withdrawals {
    /// Submits any operator's request, and returns the ID that its reply will have.
    pub(crate) fn submit_request(
        &mut self,
        now: MonotonicTime,
        log: &mut LogClient,
        local_rules: &LocalRules,
        mut request: Request,
    ) -> RequestId {
        let Operation::Withdraw(id @ RuleId::Local(_)) = request.operation else {
            return log.submit(now, request);
        };
        if let Some(entry) = local_rules.get(id) {
            request.operation = Operation::Suppress(id, entry.rule.matcher.clone());
        }
        let request_id = log.submit(now, request);
        self.0.insert(request_id, id);
        request_id
    }

    /// Names the local rule in `reply`, if request `id` withdrew one.
    pub(crate) fn complete_reply(&mut self, id: RequestId, reply: Reply) -> Reply {
        let local_rule = self.0.remove(&id).zip(Some(ENDED_LOCAL_RULE_VERSION));
        reply.map(|outcome| Outcome {
            rule: local_rule.or(outcome.rule),
            ..outcome
        })
    }
}
