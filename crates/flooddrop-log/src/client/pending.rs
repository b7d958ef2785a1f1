//! This server's own requests, from their submission to their reply or timeout.

mod replies;
mod request;
mod upload;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{
    Author, ConnectionId, FeatureLevel, MonotonicTime, PeerIdentity, Revision, StreamVerifier,
};
use xxhash_rust::xxh3::xxh3_64;

use self::request::PendingRequest;
pub use self::request::{Request, RequestId};
use self::upload::Upload;
use super::send_window::SendWindow;
use super::upstream_set::{Route, UpstreamSet};
use crate::preconditions::hash_idempotency_key;
use crate::quota::Quota;
use crate::request::Priority;
use crate::timing::{MIN_COALESCED_REQUESTS, SEND_INTERVAL};
use crate::{
    Cursor, LogState, Operation, Preconditions, Refusal, RefusalKind, Reply, Submission, find_token,
};

/// Every request is answered within this time.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(9);
/// A longer backlog waits for the change of route, which has a send window.
const MAX_HEDGED_PROPOSALS: usize = 16;
/// The longest encoded operation that is sent whole. An import takes about 15 bytes for each IPv4 address.
pub const MAX_OPERATION_BYTES: usize = 24 << 20;

fn check_operation_bytes(byte_count: usize, max_bytes: usize) -> Result<(), Refusal> {
    if byte_count > max_bytes {
        return Err(RefusalKind::Invalid.with_message(format!(
            "the request encodes to {byte_count} bytes, but the limit is {max_bytes}"
        )));
    }
    Ok(())
}

pub(super) struct PendingRequests {
    identity: PeerIdentity,
    pub(super) verifier: Arc<dyn StreamVerifier>,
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
    /// The last request that each connection has had a copy of, if it needed one.
    last_hedged_ids: BTreeMap<ConnectionId, RequestId>,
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
            last_hedged_ids: BTreeMap::new(),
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
        check_operation_bytes(byte_count, MAX_OPERATION_BYTES)?;
        let priority = match operation {
            // It must not overtake its parts.
            Operation::CommitUpload { .. } => Priority::Upload,
            _ => operation.get_priority(),
        };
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
                is_part: matches!(operation, Operation::UploadPart(_)),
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
        self.defer_late_commits(now);
        for (priority, window) in &mut self.windows {
            let route = match priority {
                Priority::Upload => upstreams.find_bulk_route(route),
                _ => route,
            };
            if window.route.replace(route) != Some(route) {
                let is_unsent = |request: &PendingRequest| {
                    request.priority == *priority
                        && request.held_reply.is_none()
                        && request.route != Some(route)
                };
                let unsent = self.requests.iter().filter(|(_, it)| is_unsent(it));
                window.restart(now, unsent.map(|(id, it)| (it.needs_current_position, *id)));
            }
            if window.usage.request_count() > 0
                && let Some(upstream) = upstreams.get_mut(route.0)
            {
                upstream.probe.request_probe(0);
            }
            window.update_part_credit(now);
            if now > self.last_flush_at && window.usage.request_count() >= MIN_COALESCED_REQUESTS {
                self.needs_flush |= !window.unsent.is_empty();
                continue;
            }
            if !window.poll_flush(now) {
                continue;
            }
            while let Some((needs_current_position, id)) =
                window.take_unsent(current_state.is_some(), self.wire_id_offset, |id| {
                    now + REQUEST_TIMEOUT - self.requests[&id].deadline
                })
                && let Some(request) = self.requests.get_mut(&id)
            {
                request.is_retransmitted |= request.route.replace(route).is_some();
                if request.is_late_proposal(now) {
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
                upstreams.send_request(now, route.0, request.build_message());
            }
        }
        self.hedge_proposals(now, upstreams, route);
    }

    /// Sends each unanswered proposal once to each of [`UpstreamSet::list_hedge_connections`].
    fn hedge_proposals(&mut self, now: MonotonicTime, upstreams: &mut UpstreamSet, route: Route) {
        if self.requests.is_empty() {
            self.last_hedged_ids.clear();
            return;
        }
        for connection in upstreams.list_hedge_connections(route) {
            let last_id = self.last_hedged_ids.insert(connection, self.last_id);
            let first_id = RequestId(last_id.unwrap_or_default().0 + 1);
            let requests = self.requests.range(first_id..).map(|(_, request)| request);
            let proposals = requests.filter(|request| {
                request.priority == Priority::Automatic
                    && request.route.is_some()
                    && request.held_reply.is_none()
                    && !request.is_late_proposal(now)
            });
            for request in proposals.take(MAX_HEDGED_PROPOSALS) {
                upstreams.send_request(now, connection, request.build_message());
            }
        }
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
            .chain((self.windows.values()).filter_map(|it| it.get_flush_time(self.last_polled_at)))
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
