//! Sends a long list of rules in parts, and commits them once all are saved.

use std::collections::BTreeSet;
use std::sync::Arc;

use flooddrop_core::{FeatureLevel, MonotonicTime};
use xxhash_rust::xxh3::xxh3_64;

use super::{PendingRequests, REQUEST_TIMEOUT, Request, RequestId};
use crate::format::encode;
use crate::preconditions::hash_idempotency_key;
use crate::request::Priority;
use crate::request::upload::{PartId, UploadKind, UploadScope, build_parts};
use crate::{LogState, Operation, Refusal, RefusalKind, Reply, find_token};

/// About 2,000 addresses. A shorter list delays others less than its parts would delay the list.
const MIN_UPLOAD_BYTES: usize = 32 << 10;

/// A request whose parts are on their way.
pub(super) struct Upload {
    commit: Request,
    deadline: MonotonicTime,
    part_count: usize,
    unanswered_parts: BTreeSet<RequestId>,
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
        super::check_operation_bytes(encoded.len())?;
        let Some((kind, mut lists)) = UploadKind::split_operation(&mut request.operation) else {
            return self.queue_request(now, state, id, request, deadline);
        };
        // The log takes the same fingerprint of a request that is sent whole.
        (request.preconditions.fingerprint).get_or_insert_with(|| xxh3_64(&encoded));
        if request.preconditions.refusal.is_some() {
            lists.clear();
        }
        let token = (request.token.as_ref()).and_then(|secret| find_token(state.tokens(), secret));
        let scope = match &request.idempotency_key {
            Some(key) => UploadScope::Key(
                hash_idempotency_key(key),
                token.map(|token| Arc::clone(&token.spec.name)),
            ),
            None => UploadScope::Request(id.0.wrapping_add(self.wire_id_offset)),
        };
        let (mut parts, mut unanswered_parts) = (Vec::new(), BTreeSet::new());
        for operation in build_parts(&scope, lists)
            .into_iter()
            .map(Operation::UploadPart)
        {
            let part_id = PartId::new(&encode(&operation));
            parts.push(part_id);
            // An earlier attempt with the same key has saved it.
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
        if unanswered_parts.is_empty() {
            return self.queue_request(now, state, id, request, deadline);
        }
        let upload = Upload {
            commit: request,
            deadline,
            part_count,
            unanswered_parts,
        };
        self.uploads.insert(id, upload);
        Ok(())
    }

    fn remove_requests(&mut self, ids: BTreeSet<RequestId>) {
        for id in ids {
            self.remove_request(id);
        }
    }

    /// Returns the reply that the caller gets, if any. That to a part only advances its request.
    pub(super) fn resolve_reply(
        &mut self,
        state: &LogState,
        id: RequestId,
        reply: Reply,
    ) -> Option<(RequestId, Reply)> {
        // A request's parts take the IDs that follow its own.
        let parent = self.uploads.range_mut(..id).next_back();
        let Some((&parent_id, upload)) =
            parent.filter(|(_, upload)| upload.unanswered_parts.contains(&id))
        else {
            return Some((id, reply));
        };
        upload.unanswered_parts.remove(&id);
        if reply.is_ok() && !upload.unanswered_parts.is_empty() {
            return None;
        }
        let upload = self.uploads.remove(&parent_id)?;
        let saved_count = upload.part_count - upload.unanswered_parts.len() - 1;
        self.remove_requests(upload.unanswered_parts);
        let refusal = match reply {
            Ok(_) => self.queue_request(self.last_polled_at, state, parent_id, upload.commit, upload.deadline).err()?,
            Err(refusal) if refusal.kind == RefusalKind::Unavailable => refusal.kind.with_message(format!(
                "only {saved_count} of the list's {} parts reached the rule log in time, so this request changed no rule; \
                 a retry with the same Idempotency-Key continues it",
                upload.part_count
            )),
            Err(refusal) => refusal,
        };
        Some((parent_id, Err(refusal)))
    }
}
