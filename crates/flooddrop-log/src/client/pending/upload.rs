//! Sends a long list of rules in parts, and commits them.
//!
//! The commit follows the last part without waiting for its reply, since the leader keeps their
//! order. If a part was lost, the log refuses that commit, and another follows once all are saved.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{FeatureLevel, MonotonicTime};
use xxhash_rust::xxh3::xxh3_64;

use super::{PendingRequests, REQUEST_TIMEOUT, Request, RequestId};
use crate::format::encode;
use crate::preconditions::hash_idempotency_key;
use crate::request::Priority;
use crate::request::upload::{PartId, UploadScope, split_into_parts};
use crate::{LogState, Operation, Refusal, RefusalKind, Reply, find_token};

/// About 2,000 addresses. A shorter list delays others less than its parts would delay the list.
const MIN_UPLOAD_BYTES: usize = 32 << 10;
/// A million IPv6 addresses with a TTL take 32 MB.
const MAX_UPLOAD_BYTES: usize = 40 << 20;

/// A commit that is unsent this long before the timeout waits for its parts' replies. The upload
/// will then probably time out, and the caller can be told that no rule has changed.
const MIN_EARLY_COMMIT_MARGIN: Duration = Duration::from_millis(4500);

/// A request whose parts or commit are on their way.
pub(super) struct Upload {
    scope: UploadScope,
    commit: Request,
    deadline: MonotonicTime,
    part_count: usize,
    saved_count: usize,
    unanswered_parts: BTreeSet<RequestId>,
    /// The first refusal of a part.
    refusal: Option<Refusal>,
    /// The IDs of the commit that follows the parts, and of the one that follows their replies.
    early_commit_id: RequestId,
    final_commit_id: RequestId,
    /// The commit whose reply is the caller's.
    pending_commit_id: Option<RequestId>,
}

impl Upload {
    /// Notes that the log lacked a part when it applied the request `id`.
    pub(super) fn record_premature_commit(&mut self, id: RequestId) {
        if id == self.early_commit_id {
            self.pending_commit_id = None;
        }
    }

    /// Adds the progress to a timeout. The command line retries for as long as that advances.
    fn explain_refusal(&self, state: &LogState, refusal: Refusal, is_commit_sent: bool) -> Refusal {
        if refusal.kind != RefusalKind::Unavailable {
            return refusal;
        }
        let retry = match self.scope {
            UploadScope::Key(..) => "with the same Idempotency-Key",
            UploadScope::Request(_) => "through the same agent",
        };
        let outcome = match (is_commit_sent, self.saved_count == self.part_count) {
            (true, true) if state.unfinished_lists().is_empty() => return refusal,
            (true, true) => {
                return refusal.kind.with_message(format!(
                    "the rule log is still writing a long list, at revision {}; the write may or \
                     may not have been saved, and a retry {retry} waits for it",
                    state.revision()
                ));
            }
            (true, false) => "the write may or may not have been saved",
            (false, _) => "this request changed no rule",
        };
        refusal.kind.with_message(format!(
            "only {} of the list's {} parts reached the rule log in time, so {outcome}; \
             a retry {retry} continues it",
            self.saved_count, self.part_count
        ))
    }
}

impl PendingRequests {
    /// Queues `request`, in parts if it is a long list of rules.
    pub(in crate::client) fn insert_request(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        id: RequestId,
        mut request: Request,
    ) -> Result<(), Refusal> {
        let deadline = now + REQUEST_TIMEOUT;
        let is_list = !matches!(
            request.operation,
            Operation::Create(_) | Operation::Update(..)
        ) && request.operation.get_priority() == Priority::Routine;
        let encoded = (is_list && state.feature_level() >= FeatureLevel::V4)
            .then(|| encode(&request.operation));
        let Some(encoded) = encoded.filter(|encoded| encoded.len() >= MIN_UPLOAD_BYTES) else {
            return self.queue_request(now, state, id, request, deadline);
        };
        super::check_operation_bytes(encoded.len(), MAX_UPLOAD_BYTES)?;
        // The log takes the same fingerprint of a request that is sent whole.
        let fingerprint = xxh3_64(&encoded);
        let request_fingerprint = request.preconditions.fingerprint.unwrap_or(fingerprint);
        let token = (request.token.as_ref()).and_then(|secret| find_token(state.tokens(), secret));
        let token_name = token.map(|token| Arc::clone(&token.spec.name));
        let scope = match &request.idempotency_key {
            Some(key) => UploadScope::Key(hash_idempotency_key(key), token_name),
            None => self.build_keyless_scope(id, fingerprint, token_name.as_deref()),
        };
        let split = split_into_parts(&mut request.operation, &scope, request_fingerprint);
        let Some((kind, mut rule_parts)) = split else {
            return self.queue_request(now, state, id, request, deadline);
        };
        request.preconditions.fingerprint = Some(request_fingerprint);
        if request.preconditions.refusal.is_some() {
            rule_parts.clear();
        }
        let (mut parts, mut unanswered_parts) = (Vec::new(), BTreeSet::new());
        for operation in rule_parts.into_iter().map(Operation::UploadPart) {
            let part_id = PartId::new(&encode(&operation));
            parts.push(part_id);
            // An earlier attempt has saved it.
            if state.uploaded_rules().contains_key(&part_id) {
                continue;
            }
            let part = Request {
                token: request.token.clone(),
                ..operation.into()
            };
            let part_request_id = self.allocate_id();
            if let Err(refusal) = self.queue_request(now, state, part_request_id, part, deadline) {
                self.remove_requests(unanswered_parts);
                return Err(refusal);
            }
            unanswered_parts.insert(part_request_id);
        }
        let part_count = parts.len();
        request.operation = Operation::CommitUpload { kind, parts };
        let (early_commit_id, final_commit_id) = (self.allocate_id(), self.allocate_id());
        let commit = request.clone();
        if let Err(refusal) = self.queue_request(now, state, early_commit_id, commit, deadline) {
            self.remove_requests(unanswered_parts);
            return Err(refusal);
        }
        let upload = Upload {
            scope,
            commit: request,
            deadline,
            part_count,
            saved_count: part_count - unanswered_parts.len(),
            unanswered_parts,
            refusal: None,
            early_commit_id,
            final_commit_id,
            pending_commit_id: Some(early_commit_id),
        };
        self.uploads.insert(id, upload);
        Ok(())
    }

    /// Returns a scope that a retry through this agent shares. A concurrent request with the same
    /// list gets another, because a commit removes its parts.
    fn build_keyless_scope(
        &self,
        id: RequestId,
        fingerprint: u64,
        token_name: Option<&str>,
    ) -> UploadScope {
        let identity = encode(&(self.wire_id_offset, fingerprint, token_name));
        let scope = UploadScope::Request(xxh3_64(&identity));
        if self.uploads.values().any(|upload| upload.scope == scope) {
            UploadScope::Request(id.0.wrapping_add(self.wire_id_offset))
        } else {
            scope
        }
    }

    fn remove_requests(&mut self, ids: impl IntoIterator<Item = RequestId>) {
        for id in ids {
            self.remove_request(id);
        }
    }

    fn is_unsent(&self, id: RequestId) -> bool {
        (self.requests.get(&id)).is_some_and(|request| request.route.is_none())
    }

    /// Withdraws the early commits that are still unsent at [`MIN_EARLY_COMMIT_MARGIN`].
    pub(super) fn defer_late_commits(&mut self, now: MonotonicTime) {
        let is_late = |upload: &&Upload| {
            now + MIN_EARLY_COMMIT_MARGIN > upload.deadline
                && !upload.unanswered_parts.is_empty()
                && self.is_unsent(upload.early_commit_id)
        };
        let late_uploads = self.uploads.values().filter(is_late);
        for id in late_uploads
            .map(|it| it.early_commit_id)
            .collect::<Vec<_>>()
        {
            self.remove_request(id);
            (self.uploads.values_mut()).for_each(|upload| upload.record_premature_commit(id));
        }
    }

    /// Returns the reply that the caller gets, if any. That to a part only advances its request.
    pub(super) fn resolve_reply(
        &mut self,
        state: &LogState,
        id: RequestId,
        reply: Reply,
    ) -> Option<(RequestId, Reply)> {
        // A request's parts and commits take the IDs that follow its own.
        let parent = self.uploads.range(..id).next_back();
        let Some((&parent_id, _)) = parent.filter(|(_, upload)| id <= upload.final_commit_id)
        else {
            return Some((id, reply));
        };
        let mut upload = self.uploads.remove(&parent_id)?;
        let Some(reply) = self.advance_upload(state, &mut upload, id, reply) else {
            self.uploads.insert(parent_id, upload);
            return None;
        };
        self.remove_requests(upload.unanswered_parts);
        self.remove_request(upload.early_commit_id);
        Some((parent_id, reply))
    }

    /// Handles the `reply` to the part or commit `id`, and returns the caller's reply if that is due.
    fn advance_upload(
        &mut self,
        state: &LogState,
        upload: &mut Upload,
        id: RequestId,
        reply: Reply,
    ) -> Option<Reply> {
        if upload.pending_commit_id == Some(id) {
            return Some(reply.map_err(|refusal| upload.explain_refusal(state, refusal, true)));
        }
        if upload.unanswered_parts.remove(&id) {
            upload.saved_count += usize::from(reply.is_ok());
            upload.refusal = upload.refusal.take().or_else(|| reply.err());
        }
        // An earlier route may have saved a refused part, so only the log knows a sent commit's outcome.
        if let Some(commit_id) = upload.pending_commit_id
            && (upload.refusal.is_none() || !self.is_unsent(commit_id))
        {
            return None;
        }
        if let Some(refusal) = upload.refusal.take() {
            return Some(Err(upload.explain_refusal(state, refusal, false)));
        }
        if !upload.unanswered_parts.is_empty() {
            return None;
        }
        let (id, commit) = (upload.final_commit_id, upload.commit.clone());
        upload.pending_commit_id = Some(id);
        let result = self.queue_request(self.last_polled_at, state, id, commit, upload.deadline);
        result.err().map(Err)
    }
}
