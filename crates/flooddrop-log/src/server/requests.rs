//! Authenticates agents' requests, queues them for consensus and answers them.

use std::sync::Arc;

use flooddrop_core::{FeatureLevel, MonotonicTime, PeerIdentity, RequestKey};

use super::LogServer;
use super::admission::{ReplyAddress, WriteKind, refuse_overload};
use super::proposals::ProposalRoute;
use crate::format::encode;
use crate::message::{Authentication, ReplyMessage, RequestMessage, hash_reply_fields};
use crate::request::Priority;
use crate::token::operator_keys::derive_operator_verifiers;
use crate::{Operation, Outcome, Refusal, RefusalKind, Reply, Submission};

/// The longest operation that is decoded without a token.
const MAX_PROPOSAL_BYTES: usize = 16 << 10;

impl LogServer {
    pub(super) fn handle_request(
        &mut self,
        now: MonotonicTime,
        address: ReplyAddress,
        peer: PeerIdentity,
        mut request: RequestMessage,
    ) {
        let author = &mut request.submission.author;
        author.site = peer.site;
        if address.relay_connection.is_none() {
            author.server = peer.server;
        } else if self.state().revoked_servers().contains(&peer.server) {
            // The relay's connection is about to close, and the sender then takes another route.
            return;
        }
        let (submission, request_id) = (&request.submission, request.submission.request_id);
        let operation = self.decode_authorized_operation(&request);
        let is_operator = operation
            .as_ref()
            .is_ok_and(Operation::needs_operator_token);
        let is_part = matches!(operation, Ok(Operation::UploadPart(_)));
        let result = operation
            .and_then(|operation| self.queue_submission(now, Some(address), operation, submission));
        let Some(mut reply) = result.transpose() else {
            return;
        };
        let cached_reply = self.machine.get_cached_reply(request_id).cloned();
        if is_operator && let Some(reply) = &cached_reply {
            return self.send_reply(now, &[address], request_id, reply, Some(submission));
        }
        // The sender accepts a saved part only with its authentication code.
        if is_part && reply.is_ok() {
            return self.send_reply(now, &[address], request_id, &reply, Some(submission));
        }
        // A replica that is replaying its log may lack the token, the level or the request itself.
        let is_behind = !self.state().cursor().has_reached(&submission.seen_cursor);
        if !submission.is_proposal() && (is_behind || cached_reply.is_some()) {
            reply = reply.map_err(Refusal::into_unknown_outcome);
        }
        if self.leader_since.is_some()
            && matches!(&reply, Err(refusal) if refusal.kind == RefusalKind::Overloaded)
        {
            return self.admission.defer_refusal(request_id, address);
        }
        self.send_reply(now, &[address], request_id, &reply, None);
    }

    /// Returns whether this replica leads, and a subscriber has changes that the log has lost.
    pub fn leads_diverged_subscriber(&self) -> bool {
        self.leader_since.is_some() && self.fanout.has_diverged_subscriber()
    }

    /// Queues an operation of this replica itself, if it leads. Only the state shows the outcome.
    pub fn queue_own_submission(
        &mut self,
        now: MonotonicTime,
        operation: Operation,
        submission: &Submission,
    ) {
        if self.leader_since.is_some() {
            drop(self.queue_submission(now, None, operation, submission));
        }
    }

    /// Returns the operation for the next command at `level`, if the log has other public keys than
    /// those of this replica's operator tokens.
    pub(super) fn poll_operator_keys(&mut self, level: FeatureLevel) -> Option<Operation> {
        let keys = &self.config.request_keys;
        if !keys.iter().map(|key| &key.0).eq(&self.operator_keys.0) {
            let sources = keys.iter().map(|key| key.0).collect();
            self.operator_keys = (sources, derive_operator_verifiers(keys));
        }
        let verifiers = &self.operator_keys.1;
        // Like the directory, the keys are in a new log's first command. Only a replica with an
        // inventory delays that command until no replica of the previous release can receive it.
        let is_committed = level >= FeatureLevel::V4 && self.inventory.is_some();
        (is_committed && **verifiers != *self.state().operator_verifiers())
            .then(|| Operation::SetOperatorKeys(Arc::clone(verifiers)))
    }

    fn decode_authorized_operation(&self, request: &RequestMessage) -> Result<Operation, Refusal> {
        let submission = &request.submission;
        self.machine.check_author(&submission.author)?;
        let is_operator = match (&request.authentication, &submission.author.token) {
            (Authentication::Code(code), None) => {
                let message = encode(submission);
                self.config
                    .request_keys
                    .iter()
                    .any(|key| key.verify_code(&message, code))
            }
            (Authentication::Signature(signature), Some(name)) => {
                let token = self.state().tokens().get(name);
                token.is_some_and(|token| {
                    token
                        .spec
                        .verifier
                        .verify_signature(&encode(submission), signature)
                })
            }
            _ => false,
        };
        let may_be_proposal =
            submission.author.token.is_none() && submission.operation.len() <= MAX_PROPOSAL_BYTES;
        (is_operator || may_be_proposal)
            .then(|| submission.decode_operation())
            .transpose()?
            .map(|(_, operation)| operation)
            .filter(|operation| match operation {
                // The others would let a token that a rotation replaces add a host, or move one.
                Operation::Directory(operation) => is_operator && operation.is_for_operators(),
                _ => is_operator || !operation.needs_operator_token(),
            })
            .ok_or_else(|| {
                RefusalKind::Unauthorized.with_message("the operation needs an operator's token")
            })
    }

    /// Queues a submission for consensus, or returns the outcome of one that needs none.
    pub(super) fn queue_submission(
        &mut self,
        now: MonotonicTime,
        address: Option<ReplyAddress>,
        operation: Operation,
        submission: &Submission,
    ) -> Result<Option<Outcome>, Refusal> {
        let mut submission = submission.clone();
        let (priority, request_id) = (operation.get_priority(), submission.request_id);
        let is_pending = self.admission.is_pending(request_id);
        self.statistics.duplicate_request_count +=
            u64::from(is_pending || self.machine.get_cached_reply(request_id).is_some());
        if operation.needs_operator_token()
            && let Some(reply) = self.machine.get_cached_reply(request_id)
            && self.machine.check_submission_age(&submission).is_ok()
        {
            return reply.clone().map(Some);
        }
        // A replica of the first release would skip the operation, and so compute another state.
        operation.check_feature_level(self.state().feature_level())?;
        if self.state().feature_level() < FeatureLevel::V3 {
            if submission.split_operation()?.0.is_some()
                && !submission.may_have_preconditions(self.state().feature_level())
            {
                return Err(RefusalKind::Unavailable.with_message(
                    "the replica has not reached feature level 3; the write may or may not have been saved",
                ));
            }
            self.state().check_control_entry(&operation)?;
        }
        let is_list = matches!(operation, Operation::CommitUpload { .. });
        let mut pending_rule = None;
        let mut kind = match (priority, &operation) {
            (Priority::Urgent, _) => WriteKind::Urgent,
            (Priority::Automatic, _) => WriteKind::Renewal,
            (_, Operation::Create(_) | Operation::Update(..)) => WriteKind::SingleRule,
            _ => WriteKind::Import,
        };
        match operation {
            Operation::Propose(proposal) if !is_pending => {
                match self.route_proposal(now, proposal, &mut submission)? {
                    ProposalRoute::Answer(outcome) => {
                        self.statistics.redundant_proposal_count += 1;
                        return Ok(Some(outcome));
                    }
                    ProposalRoute::Consensus(rule) => {
                        if rule.as_ref().is_none_or(|rule| rule.version == 1) {
                            kind = WriteKind::NewFlood;
                        }
                        pending_rule = rule;
                    }
                }
            }
            // The follower that has forwarded a part, which has no address here, waits for its entry.
            Operation::UploadPart(part) if address.is_some() && !is_pending => {
                if let Some(outcome) = self.machine.find_redundant_part_outcome(&part, &submission)
                {
                    return Ok(Some(outcome));
                }
            }
            Operation::RaiseFeatureLevel(level) if level > self.state().feature_level() => {
                self.check_level_request(level, &submission)?;
            }
            _ => {}
        }
        self.admission
            .admit_request(now, address, kind, submission)?;
        self.pacer.record_arrival(now, kind);
        if is_list {
            self.list_pacer.record_list(request_id);
        }
        if let Some(rule) = pending_rule {
            self.pending_rules.insert_request(now, request_id, *rule);
        }
        Ok(None)
    }

    /// Sends the refusals for overload that the budget of the current command allows.
    pub(super) fn send_deferred_refusals(&mut self, now: MonotonicTime) {
        for (request_id, address) in self.admission.take_refusals() {
            // Another copy of the request may have been admitted, before or since.
            let refusal = if self.machine.get_cached_reply(request_id).is_some()
                || self.admission.is_pending(request_id)
            {
                refuse_overload().into_unknown_outcome()
            } else {
                refuse_overload()
            };
            self.send_reply(now, &[address], request_id, &Err(refusal), None);
        }
    }

    /// An earlier release stops at the entry of this request, so one that would fail gets no entry.
    fn check_level_request(
        &self,
        level: FeatureLevel,
        submission: &Submission,
    ) -> Result<(), Refusal> {
        self.machine.check_submission(submission)?;
        if submission.seen_time_ms <= self.state().time_ms() {
            self.machine.check_submission_age(submission)?;
        }
        if let Some(confirmed) = submission.decode_operation()?.0.confirmed_servers {
            self.check_confirmed_servers(&confirmed)?;
        }
        if self.leader_since.is_some()
            && let Some(replica) = self.outdated_replicas.first()
        {
            return Err(RefusalKind::PreconditionFailed.with_message(format!(
                "replica {replica} is not known to support feature level {level}; upgrade and start it first"
            )));
        }
        Ok(())
    }

    pub(super) fn send_reply(
        &mut self,
        now: MonotonicTime,
        addresses: &[ReplyAddress],
        request_id: u64,
        reply: &Reply,
        committed_submission: Option<&Submission>,
    ) {
        match reply {
            // The follower that forwarded the request counts it.
            _ if addresses.is_empty() => {}
            Ok(_) => {
                self.statistics.saved_request_count += u64::from(committed_submission.is_some());
            }
            Err(refusal) => {
                *self
                    .statistics
                    .refusal_counts
                    .entry(refusal.kind)
                    .or_default() += 1;
            }
        }
        for address in addresses {
            let mut message = ReplyMessage {
                request_id,
                reply: reply.clone(),
                cursor: self.state().cursor(),
                authentication_codes: Vec::new(),
            };
            if let Some(submission) = committed_submission {
                message.authentication_codes = self.compute_reply_codes(&message, submission);
            }
            self.fanout
                .send_reply(now, address.connection, address.relay_connection, message);
        }
    }

    fn compute_reply_codes(
        &self,
        message: &ReplyMessage,
        submission: &Submission,
    ) -> Vec<[u8; 32]> {
        let fields = message.encode_authenticated_fields(submission);
        if submission.author.token.is_some() {
            let server_key = self
                .config
                .signer
                .derive_server_key(submission.author.server);
            let mut codes = vec![RequestKey(server_key).compute_code(&fields)];
            if message.reply.is_ok() {
                codes.extend(
                    self.config
                        .signer
                        .sign_digest(&hash_reply_fields(&fields))
                        .0,
                );
            }
            return codes;
        }
        let keys = self.config.request_keys.iter();
        keys.map(|key| key.compute_code(&fields)).collect()
    }
}
