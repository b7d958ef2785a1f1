//! One request of this server: what the caller passes, and what is kept until its reply.

use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{FeatureLevel, MonotonicTime, RequestKey, Revision, RuleId};

use super::REQUEST_TIMEOUT;
use crate::client::upstream_set::Route;
use crate::format::{decode, encode};
use crate::message::{Authentication, RequestMessage};
use crate::request::Priority;
use crate::token::sign_message;
use crate::{LogState, Operation, Outcome, Preconditions, Refusal, RefusalKind, Reply, Submission};

/// A proposal is not sent after this time. The log refuses old ones too, but its time stands still
/// while the replicas are down. It spans one change of leader at a 300 ms round trip.
const MAX_PROPOSAL_DELAY: Duration = Duration::from_millis(3500);

/// An operation, and what the API client sent with it.
#[derive(Clone)]
pub struct Request {
    /// What to do.
    pub operation: Operation,
    /// What the operation assumes.
    pub preconditions: Preconditions,
    /// The bearer token. It stays on this server, and the leader checks a code derived from it.
    pub token: Option<Arc<str>>,
    /// Makes a repetition through any agent return the first outcome.
    pub idempotency_key: Option<String>,
    /// The user name to record.
    pub user: Option<Arc<str>>,
    /// The reason to record.
    pub reason: Option<Arc<str>>,
}

impl From<Operation> for Request {
    fn from(operation: Operation) -> Self {
        Self {
            operation,
            preconditions: Preconditions::default(),
            token: None,
            idempotency_key: None,
            user: None,
            reason: None,
        }
    }
}

/// Omits the token.
impl std::fmt::Debug for Request {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Request")
            .field("operation", &self.operation)
            .finish_non_exhaustive()
    }
}

/// Identifies a request among those of one [`crate::LogClient`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

#[expect(clippy::struct_excessive_bools, reason = "the flags are independent")]
pub(super) struct PendingRequest {
    pub(super) submission: Submission,
    /// The bearer token of an operator's request.
    pub(super) token: Option<Arc<str>>,
    pub(super) priority: Priority,
    /// What the request adds to its window's usage.
    pub(super) byte_count: usize,
    pub(super) deadline: MonotonicTime,
    /// An operator's request takes the position seen at its first transmission, because the log
    /// refuses an old one. A proposal keeps that of its decision.
    pub(super) needs_current_position: bool,
    /// The route of the last transmission.
    pub(super) route: Option<Route>,
    /// Whether an earlier route may have delivered the request too.
    pub(super) is_retransmitted: bool,
    /// Whether it is a part of an upload, which changes no rule.
    pub(super) is_part: bool,
    /// Taken at the first transmission, when the log's feature level is known.
    pub(super) preconditions: Option<Box<Preconditions>>,
    /// Whether the log can take a repetition of the request for another one.
    pub(super) has_variable_encoding: bool,
    /// The reply, unless the log knows the idempotency key.
    pub(super) own_refusal: Option<Box<Refusal>>,
    /// A reply that is held until this server has applied the revision.
    pub(super) held_reply: Option<(Revision, Reply)>,
}

impl PendingRequest {
    pub(super) fn is_late_proposal(&self, now: MonotonicTime) -> bool {
        self.priority == Priority::Automatic
            && self.deadline - now + MAX_PROPOSAL_DELAY < REQUEST_TIMEOUT
    }

    /// Attaches the preconditions, or checks them against `state` if the log cannot.
    pub(super) fn resolve_preconditions(&mut self, state: &LogState) -> Result<(), Refusal> {
        self.has_variable_encoding &= state.feature_level() < FeatureLevel::V3;
        let Some(preconditions) = self.preconditions.take() else {
            return Ok(());
        };
        if self
            .submission
            .may_have_preconditions(state.feature_level())
        {
            self.submission.attach_preconditions(&preconditions);
            return Ok(());
        }
        let mut operation = decode(&self.submission.operation)?;
        preconditions.check_state(state, &operation)?;
        if preconditions.keeps_expiry
            && let Operation::Update(id, spec) = &mut operation
        {
            let rule = state.rules().get(*id).ok_or_else(|| {
                RefusalKind::NotFound.with_message(format!("rule {id} is unknown or has ended"))
            })?;
            spec.ttl = rule.decode().expires_at_unix_ms.map(|expiry_ms| {
                Duration::from_millis(expiry_ms.saturating_sub(state.time_ms()).max(1))
            });
            self.submission.operation = encode(&operation);
        }
        Ok(())
    }

    /// Replaces the operation with one that the log always refuses, since only replicas know whether
    /// the idempotency key has saved a write. That also binds an unused key, so no delayed attempt can.
    pub(super) fn convert_to_key_probe(&mut self, refusal: Refusal) -> Result<(), Refusal> {
        // After a stale request, the caller submits another with the same key.
        if self.submission.idempotency_key.is_none() || refusal.kind == RefusalKind::Stale {
            return Err(refusal);
        }
        self.submission.operation = encode(&Operation::Withdraw(RuleId::Global(0)));
        self.own_refusal = Some(refusal.into());
        Ok(())
    }

    /// Returns what the log's `refusal` means for the caller's request.
    pub(super) fn interpret_refusal(&mut self, refusal: Refusal) -> Refusal {
        match (refusal.kind, self.own_refusal.take()) {
            (RefusalKind::IdempotencyConflict, own)
                if own.is_some() || self.has_variable_encoding =>
            {
                refusal.into_unknown_outcome()
            }
            (RefusalKind::Unavailable | RefusalKind::Overloaded, _) | (_, None) => refusal,
            (_, Some(own)) => *own,
        }
    }

    /// Returns the outcome of a proposal that a rule has come to cover while it was waiting.
    pub(super) fn find_covered_outcome(
        &self,
        now: MonotonicTime,
        state: &LogState,
    ) -> Option<Outcome> {
        let is_waiting_proposal =
            self.priority == Priority::Automatic && self.deadline < now + REQUEST_TIMEOUT;
        let Ok(Operation::Propose(proposal)) =
            is_waiting_proposal.then(|| decode(&self.submission.operation))?
        else {
            return None;
        };
        let rule = state.find_covering_rule(&proposal.matcher, proposal.action)?;
        (!state.is_renewal_due(&rule, state.clamp_ttl(proposal.ttl)))
            .then(|| state.build_covered_outcome(&rule))
    }

    pub(super) fn build_message(&self) -> RequestMessage {
        let submission = self.submission.clone();
        let authentication = match (&self.token, &submission.author.token) {
            (None, _) => Authentication::None,
            (Some(token), None) => Authentication::Code(
                RequestKey::from_token(token).compute_code(&encode(&submission)),
            ),
            (Some(token), Some(_)) => {
                Authentication::Signature(sign_message(token, &encode(&submission)))
            }
        };
        RequestMessage {
            relay_connection: None,
            authentication,
            submission,
        }
    }
}
