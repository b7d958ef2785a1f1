//! This server's own requests, from their submission to their reply or timeout.

mod upload;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{
    Author, FeatureLevel, MonotonicTime, PeerIdentity, RequestKey, Revision, RuleId, Signature,
    StreamVerifier,
};
use xxhash_rust::xxh3::xxh3_64;

use self::upload::Upload;
use super::send_window::SendWindow;
use super::upstream_set::{Route, UpstreamSet};
use crate::format::{decode, encode};
use crate::message::{Authentication, ReplyMessage, RequestMessage, hash_reply_fields};
use crate::preconditions::hash_idempotency_key;
use crate::quota::Quota;
use crate::request::Priority;
use crate::timing::{MIN_COALESCED_REQUESTS, SEND_INTERVAL};
use crate::token::sign_message;
use crate::{
    Cursor, Effect, LogState, Operation, Outcome, Preconditions, Refusal, RefusalKind, Reply,
    Submission, find_token,
};

/// Every request is answered within this time.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(9);
/// A proposal is not sent after this time. The log refuses old ones too, but its time stands still
/// while the replicas are down. It spans one change of leader at a 300 ms round trip.
const MAX_PROPOSAL_DELAY: Duration = Duration::from_millis(3500);
/// The longest encoded operation. An import takes about 15 bytes for each IPv4 address.
pub const MAX_OPERATION_BYTES: usize = 24 << 20;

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

struct PendingRequest {
    submission: Submission,
    /// The bearer token of an operator's request.
    token: Option<Arc<str>>,
    priority: Priority,
    /// What the request adds to its window's usage.
    byte_count: usize,
    deadline: MonotonicTime,
    /// An operator's request takes the position seen at its first transmission, because the log
    /// refuses an old one. A proposal keeps that of its decision.
    needs_current_position: bool,
    /// The route of the last transmission.
    route: Option<Route>,
    /// Whether an earlier route may have delivered the request too.
    is_retransmitted: bool,
    /// Taken at the first transmission, when the log's feature level is known.
    preconditions: Option<Box<Preconditions>>,
    /// Whether the log can take a repetition of the request for another one.
    has_variable_encoding: bool,
    /// The reply, unless the log knows the idempotency key.
    own_refusal: Option<Box<Refusal>>,
    /// A reply that is held until this server has applied the revision.
    held_reply: Option<(Revision, Reply)>,
}

impl PendingRequest {
    /// Attaches the preconditions, or checks them against `state` if the log cannot.
    fn resolve_preconditions(&mut self, state: &LogState) -> Result<(), Refusal> {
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
    fn convert_to_key_probe(&mut self, refusal: Refusal) -> Result<(), Refusal> {
        // After a stale request, the caller submits another with the same key.
        if self.submission.idempotency_key.is_none() || refusal.kind == RefusalKind::Stale {
            return Err(refusal);
        }
        self.submission.operation = encode(&Operation::Withdraw(RuleId::Global(0)));
        self.own_refusal = Some(refusal.into());
        Ok(())
    }

    /// Returns what the log's `refusal` means for the caller's request.
    fn interpret_refusal(&mut self, refusal: Refusal) -> Refusal {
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
    fn find_covered_outcome(&self, now: MonotonicTime, state: &LogState) -> Option<Outcome> {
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

    fn build_message(&self) -> RequestMessage {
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

fn check_operation_bytes(byte_count: usize) -> Result<(), Refusal> {
    if byte_count > MAX_OPERATION_BYTES {
        return Err(RefusalKind::Invalid.with_message(format!(
            "the request encodes to {byte_count} bytes, but the limit is {MAX_OPERATION_BYTES}"
        )));
    }
    Ok(())
}

pub(super) struct PendingRequests {
    identity: PeerIdentity,
    verifier: Arc<dyn StreamVerifier>,
    /// Added to a [`RequestId`] to make it unique in the fleet.
    wire_id_offset: u64,
    last_id: RequestId,
    /// Also in the order of their deadlines.
    requests: BTreeMap<RequestId, PendingRequest>,
    uploads: BTreeMap<RequestId, Upload>,
    /// The position that each held outcome waits for.
    saved: BTreeMap<(Revision, RequestId), Cursor>,
    windows: BTreeMap<Priority, SendWindow>,
    /// The new floods that pass a throttled window.
    flood_quota: Quota<()>,
    /// The time of the last [`Self::send_requests`], which precedes each reply.
    last_polled_at: MonotonicTime,
    route: Option<Route>,
    /// When coalesced requests were last sent, and whether more are waiting.
    last_flush_at: MonotonicTime,
    needs_flush: bool,
}

impl PendingRequests {
    pub(super) fn new(
        identity: PeerIdentity,
        seed: u64,
        verifier: Arc<dyn StreamVerifier>,
    ) -> Self {
        Self {
            identity,
            verifier,
            wire_id_offset: xxh3_64(
                &(u128::from(identity.server.0) << 64 | u128::from(seed)).to_le_bytes(),
            ),
            last_id: RequestId::default(),
            requests: BTreeMap::new(),
            uploads: BTreeMap::new(),
            saved: BTreeMap::new(),
            windows: BTreeMap::new(),
            flood_quota: Quota::default(),
            last_polled_at: MonotonicTime::ZERO,
            last_flush_at: MonotonicTime::ZERO,
            needs_flush: false,
            route: None,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.requests.len()
    }

    pub(super) const fn allocate_id(&mut self) -> RequestId {
        self.last_id.0 += 1;
        self.last_id
    }

    /// Returns an ID that is unique in the fleet.
    pub(super) const fn allocate_wire_id(&mut self) -> u64 {
        self.allocate_id().0.wrapping_add(self.wire_id_offset)
    }

    fn queue_request(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        id: RequestId,
        request: Request,
        deadline: MonotonicTime,
    ) -> Result<(), Refusal> {
        let Request {
            operation,
            mut preconditions,
            token,
            idempotency_key,
            user,
            reason,
        } = request;
        let token = token.filter(|_| operation.needs_operator_token());
        let named_token = token
            .as_ref()
            .and_then(|secret| find_token(state.tokens(), secret));
        let author = Author {
            token: named_token.map(|token| Arc::clone(&token.spec.name)),
            user,
            reason,
            ..Author::new(self.identity.site, self.identity.server)
        };
        let mut submission = Submission::new(
            id.0.wrapping_add(self.wire_id_offset),
            author,
            state,
            &operation,
        );
        submission.idempotency_key = idempotency_key.as_deref().map(hash_idempotency_key);
        preconditions.secret_hash = named_token.map(|token| token.spec.verifier.secret_hash);
        let byte_count = submission.estimate_encoded_bytes();
        check_operation_bytes(byte_count)?;
        let priority = operation.get_priority();
        let window = self
            .windows
            .entry(priority)
            .or_insert_with(|| SendWindow::new(priority));
        let is_new_flood = || {
            matches!(&operation, Operation::Propose(proposal)
                if state.find_covering_rule(&proposal.matcher, proposal.action).is_none())
        };
        if window.is_throttled(now) && !(is_new_flood() && self.flood_quota.take_token(now, ())) {
            return Err(window.build_overload_refusal());
        }
        window
            .usage
            .add_request("this agent", byte_count, priority)?;
        let needs_current_position =
            operation.needs_operator_token() && !matches!(operation, Operation::AdoptLog { .. });
        window.unsent.insert((needs_current_position, id));
        self.requests.insert(
            id,
            PendingRequest {
                submission,
                token,
                priority,
                deadline,
                needs_current_position,
                route: None,
                byte_count,
                is_retransmitted: false,
                has_variable_encoding: state.feature_level() < FeatureLevel::V3
                    && preconditions.has_variable_encoding(&operation),
                preconditions: (preconditions != Preconditions::default())
                    .then(|| preconditions.into()),
                own_refusal: None,
                held_reply: None,
            },
        );
        Ok(())
    }

    /// Sends unsent requests while their window has credit. A change of route makes the unanswered
    /// requests of other routes unsent. `current_state` is `None` while this server lags.
    pub(super) fn send_requests(
        &mut self,
        now: MonotonicTime,
        upstreams: &mut UpstreamSet,
        current_state: Option<&LogState>,
    ) {
        self.last_polled_at = now;
        if now - self.last_flush_at >= SEND_INTERVAL {
            (self.last_flush_at, self.needs_flush) = (now, false);
        }
        let Some(route) = upstreams.find_route(false) else {
            return;
        };
        if !self.requests.is_empty()
            && let Some(upstream) = upstreams.get_mut(route.0)
        {
            upstream.probe.request_probe(0);
        }
        if self.route.replace(route) != Some(route) {
            self.restart_windows();
        }
        for window in self.windows.values_mut() {
            if now > self.last_flush_at && window.usage.request_count() >= MIN_COALESCED_REQUESTS {
                self.needs_flush |= !window.unsent.is_empty();
                continue;
            }
            while let Some((needs_current_position, id)) =
                window.take_unsent(current_state.is_some(), self.wire_id_offset, |id| {
                    now + REQUEST_TIMEOUT - self.requests[&id].deadline
                })
                && let Some(request) = self.requests.get_mut(&id)
            {
                request.is_retransmitted |= request.route.replace(route).is_some();
                if request.priority == Priority::Automatic
                    && request.deadline - now + MAX_PROPOSAL_DELAY < REQUEST_TIMEOUT
                {
                    continue;
                }
                if let Some(state) = current_state
                    && let Some(outcome) = request.find_covered_outcome(now, state)
                {
                    request.held_reply = Some((outcome.revision, Ok(outcome)));
                    self.saved.insert((outcome.revision, id), state.cursor());
                    continue;
                }
                if let Some(state) = current_state.filter(|_| needs_current_position) {
                    let submission = &mut request.submission;
                    (submission.seen_cursor, submission.seen_time_ms) =
                        (state.cursor(), state.time_ms());
                    request.needs_current_position = false;
                    if let Err(refusal) = request.resolve_preconditions(state)
                        && let Err(refusal) = request.convert_to_key_probe(refusal)
                    {
                        request.held_reply = Some((state.revision(), Err(refusal)));
                        self.saved.insert((state.revision(), id), state.cursor());
                        continue;
                    }
                }
                upstreams.send_request(route.0, request.build_message());
            }
        }
    }

    /// Makes the unanswered requests of earlier routes unsent.
    fn restart_windows(&mut self) {
        for (priority, window) in &mut self.windows {
            window.reset_credit();
            window.unsent = self
                .requests
                .iter()
                .filter(|(_, request)| {
                    request.priority == *priority
                        && request.held_reply.is_none()
                        && request.route != self.route
                })
                .map(|(id, request)| (request.needs_current_position, *id))
                .collect();
        }
    }

    /// Returns whether `message` reports an operator's pending write as saved, without a valid code.
    pub(super) fn is_reply_forged(&self, message: &ReplyMessage, server_key: &[u8; 32]) -> bool {
        let id = RequestId(message.request_id.wrapping_sub(self.wire_id_offset));
        let request = self.requests.get(&id).filter(|_| message.reply.is_ok());
        let Some(PendingRequest {
            token: Some(token),
            submission,
            ..
        }) = request
        else {
            return false;
        };
        let key = match submission.author.token {
            Some(_) => RequestKey(*server_key),
            None => RequestKey::from_token(token),
        };
        let fields = message.encode_authenticated_fields(submission);
        let codes = &message.authentication_codes[..];
        let is_signed = || {
            matches!(codes, [_, first, second]
                if self.verifier.verify_signature(&hash_reply_fields(&fields), &Signature([*first, *second])))
        };
        !(codes.iter().any(|code| key.verify_code(&fields, code)) || is_signed())
    }

    /// Returns most refusals at once. Holds a saved outcome for [`Self::poll_applied`], and also a
    /// conflict, so that the caller then reads what it conflicted with.
    pub(super) fn handle_reply(&mut self, message: ReplyMessage) -> Option<(RequestId, Refusal)> {
        let id = RequestId(message.request_id.wrapping_sub(self.wire_id_offset));
        let request = self
            .requests
            .get_mut(&id)
            .filter(|request| request.held_reply.is_none())?;
        let window = self.windows.get_mut(&request.priority)?;
        let is_redundant = matches!(
            message.reply,
            Ok(Outcome {
                effect: Effect::Covered | Effect::Superseded,
                ..
            })
        );
        let is_overloaded =
            matches!(&message.reply, Err(refusal) if refusal.kind == RefusalKind::Overloaded);
        window.update_throttle(self.last_polled_at, is_overloaded);
        // An earlier route may answer a request that waits for its retransmission.
        if !window.unsent.remove(&(request.needs_current_position, id)) && !is_redundant {
            window.add_reply_credit();
        }
        if is_overloaded && request.priority != Priority::Urgent {
            let priority = request.priority;
            self.refuse_unsent_requests(priority);
        }
        let request = self.requests.get_mut(&id)?;
        let is_operator = request.priority != Priority::Automatic;
        let is_committed = !message.authentication_codes.is_empty();
        let is_conflict =
            |kind| matches!(kind, RefusalKind::Stale | RefusalKind::PreconditionFailed);
        let revision = match message.reply {
            Ok(outcome) => outcome.revision,
            Err(Refusal { kind, .. }) if is_operator && is_committed && is_conflict(kind) => {
                message.cursor.revision
            }
            // `poll_applied` passes it on to the request that the part belongs to.
            Err(_) if request.priority == Priority::Upload => {
                request.held_reply = Some((Revision::default(), message.reply));
                self.saved
                    .insert((Revision::default(), id), Cursor::default());
                return None;
            }
            Err(refusal) => {
                let mut refusal = request.interpret_refusal(refusal);
                if is_operator && request.is_retransmitted && !is_committed {
                    refusal = refusal.into_unknown_outcome();
                }
                self.remove_request(id);
                return Some((id, refusal));
            }
        };
        request.held_reply = Some((revision, message.reply));
        self.saved.insert((revision, id), message.cursor);
        None
    }

    /// Refuses the requests of `priority` that wait for the send window, as the leader would.
    fn refuse_unsent_requests(&mut self, priority: Priority) {
        let Some(window) = self.windows.get_mut(&priority) else {
            return;
        };
        let refusal = window.build_overload_refusal();
        for (_, id) in window.take_backlog() {
            if let Some(request) = self.requests.get_mut(&id) {
                let refusal = match request.route {
                    Some(_) => refusal.clone().into_unknown_outcome(),
                    None => refusal.clone(),
                };
                request.held_reply = Some((Revision::default(), Err(refusal)));
                self.saved
                    .insert((Revision::default(), id), Cursor::default());
            }
        }
    }

    /// Returns a held reply that `state` includes, so that a caller reads its own write.
    pub(super) fn poll_applied(&mut self, state: &LogState) -> Option<(RequestId, Reply)> {
        loop {
            let (&(_, id), _) = self
                .saved
                .first_key_value()
                .filter(|(_, cursor)| state.cursor().has_reached(cursor))?;
            let reply = self.remove_request(id)?;
            if let resolved @ Some(_) = self.resolve_reply(state, id, reply) {
                return resolved;
            }
            // The part's credit, or the commit, can be sent now.
            self.needs_flush = true;
        }
    }

    /// Returns the reply to a request whose deadline has passed.
    pub(super) fn poll_expired(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
    ) -> Option<(RequestId, Reply)> {
        loop {
            let (id, reply) = self.take_expired_request(now, state)?;
            if let resolved @ Some(_) = self.resolve_reply(state, id, reply) {
                return resolved;
            }
        }
    }

    fn take_expired_request(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
    ) -> Option<(RequestId, Reply)> {
        let (&id, request) = self
            .requests
            .first_key_value()
            .filter(|(_, request)| now >= request.deadline)?;
        if let Some((revision, Ok(_))) = request.held_reply
            && request.priority != Priority::Automatic
            && !state.cursor().has_reached(&self.saved[&(revision, id)])
        {
            self.remove_request(id);
            return Some((id, Err(RefusalKind::Unavailable.with_message(format!(
                "the write was saved at revision {revision}, but this server has not applied it within {} s",
                REQUEST_TIMEOUT.as_secs()
            )))));
        }
        let reply = self.remove_request(id).unwrap_or_else(|| {
            Err(RefusalKind::Unavailable.with_message(format!(
                "no leader of the rule log answered within {} s; the write may or may not have been saved",
                REQUEST_TIMEOUT.as_secs()
            )))
        });
        Some((id, reply))
    }

    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        let deadline = self
            .requests
            .values()
            .next()
            .map(|request| request.deadline);
        let flush_time = self.needs_flush.then(|| self.last_flush_at + SEND_INTERVAL);
        deadline
            .into_iter()
            .chain(flush_time.filter(|_| deadline.is_some()))
            .min()
            .unwrap_or(MonotonicTime::MAX)
    }

    fn remove_request(&mut self, id: RequestId) -> Option<Reply> {
        let request = self.requests.remove(&id)?;
        let window = self.windows.get_mut(&request.priority)?;
        window.remove_request((request.needs_current_position, id), request.byte_count);
        let (revision, reply) = request.held_reply?;
        self.saved.remove(&(revision, id));
        Some(reply)
    }
}
