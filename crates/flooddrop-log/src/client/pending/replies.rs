//! The end of a request: its reply, the wait until this server has applied it, or its timeout.

use flooddrop_core::{MonotonicTime, RequestKey, Revision, Signature};

use super::{PendingRequest, PendingRequests, REQUEST_TIMEOUT, RequestId};
use crate::message::{ReplyMessage, hash_reply_fields};
use crate::request::Priority;
use crate::{Cursor, Effect, LogState, Outcome, RefusalKind, Reply};

impl PendingRequests {
    /// Returns whether `message` reports an operator's pending write as saved, without a valid code.
    pub(in crate::client) fn is_reply_forged(
        &self,
        message: &ReplyMessage,
        server_key: &[u8; 32],
    ) -> bool {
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

    /// Holds the reply for [`Self::poll_applied`], which returns most refusals at once. A conflict
    /// waits like a saved outcome, so that the caller then reads what it conflicted with.
    pub(in crate::client) fn handle_reply(&mut self, message: ReplyMessage) {
        let id = RequestId(message.request_id.wrapping_sub(self.wire_id_offset));
        let request = self.requests.get_mut(&id);
        let Some(request) = request.filter(|request| request.held_reply.is_none()) else {
            return;
        };
        let priority = request.priority;
        let Some(window) = self.windows.get_mut(&priority) else {
            return;
        };
        let is_redundant = matches!(
            message.reply,
            Ok(Outcome {
                effect: Effect::Covered | Effect::Superseded,
                ..
            })
        );
        let is_overloaded =
            matches!(&message.reply, Err(refusal) if refusal.kind == RefusalKind::Overloaded);
        if !is_overloaded {
            window.record_latency(self.last_polled_at + REQUEST_TIMEOUT - request.deadline);
        }
        window.update_throttle(self.last_polled_at, is_overloaded);
        // An earlier route may answer a request that waits for its retransmission.
        if !window.unsent.remove(&(request.needs_current_position, id)) && !is_redundant {
            window.add_reply_credit();
        }
        let is_operator = priority != Priority::Automatic;
        let is_committed = !message.authentication_codes.is_empty();
        let is_conflict =
            |kind| matches!(kind, RefusalKind::Stale | RefusalKind::PreconditionFailed);
        let (revision, cursor, reply) = match message.reply {
            Ok(outcome) => (outcome.revision, message.cursor, Ok(outcome)),
            Err(refusal) if is_operator && is_committed && is_conflict(refusal.kind) => {
                (message.cursor.revision, message.cursor, Err(refusal))
            }
            Err(refusal) => {
                if is_committed && refusal.kind == RefusalKind::Unavailable {
                    let uploads = self.uploads.values_mut();
                    uploads.for_each(|upload| upload.record_premature_commit(id));
                }
                let mut refusal = request.interpret_refusal(refusal);
                if is_operator && request.is_retransmitted && !is_committed && !request.is_part {
                    refusal = refusal.into_unknown_outcome();
                }
                (Revision::default(), Cursor::default(), Err(refusal))
            }
        };
        request.held_reply = Some((revision, reply));
        self.saved.insert((revision, id), cursor);
        if is_overloaded && priority != Priority::Urgent {
            self.refuse_unsent_requests(priority);
        }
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
    pub(in crate::client) fn poll_applied(
        &mut self,
        state: &LogState,
    ) -> Option<(RequestId, Reply)> {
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
    pub(in crate::client) fn poll_expired(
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
}
