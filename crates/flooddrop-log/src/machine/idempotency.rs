//! Idempotency keys: a request that is repeated through any agent gets its first reply.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use super::StateMachine;
use crate::{
    BatchKey, Operation, Preconditions, Refusal, RefusalKind, Reply, Submission,
    compute_fingerprint,
};

const KEY_RETENTION_MS: u64 = 24 * 3_600_000;
/// The most keys, and separately the most replies to operations of batches.
const MAX_KEYS: usize = 500_000;

pub(super) fn refuse_reused_key() -> Refusal {
    RefusalKind::IdempotencyConflict
        .with_message("the Idempotency-Key was already used for a different request")
}

/// Refusals are kept too: an earlier attempt may still be queued in another agent. After a stale
/// one, the agent checks the request again, and submits it with the same key.
fn is_final(reply: &Reply) -> bool {
    !matches!(reply, Err(refusal) if refusal.kind == RefusalKind::Stale)
}

impl StateMachine {
    /// Returns the fingerprint to store, and that which feature level 2 stored for the same request.
    pub(super) fn compute_fingerprints(
        &self,
        operation: &Operation,
        preconditions: &Preconditions,
        submission: &Submission,
    ) -> Result<[u64; 2], Refusal> {
        let hash = xxh3_64(submission.split_operation()?.1) ^ u64::from(preconditions.keeps_expiry);
        let fingerprint = match operation {
            // Once the local rule has ended, an agent submits the same request as `Withdraw`.
            Operation::Suppress(id, _) => compute_fingerprint(&Operation::Withdraw(*id)),
            _ if !self.has_level_3() => hash,
            Operation::AdoptLog { .. } => compute_fingerprint(&Operation::AdoptLog { unix_ms: 0 }),
            // A command that runs again reads the revision that its first run wrote.
            Operation::SetPolicy { policy, .. } if preconditions.fingerprint.is_none() => {
                compute_fingerprint(&Operation::SetPolicy {
                    policy: Arc::clone(policy),
                    if_match: None,
                })
            }
            _ => preconditions.fingerprint.unwrap_or(hash),
        };
        Ok([fingerprint, hash])
    }

    pub(super) fn execute_once_per_key(
        &mut self,
        operation: &Operation,
        preconditions: &Preconditions,
        submission: &Submission,
    ) -> Reply {
        let Some(key) = submission.idempotency_key else {
            return self.execute_operation(operation, preconditions, submission);
        };
        let fingerprints = self.compute_fingerprints(operation, preconditions, submission)?;
        let time_ms = self.state.time_ms();
        self.evict_idempotency_keys();
        let batch_time_ms = preconditions
            .batch
            .map(|batch| self.claim_batch_key(batch))
            .transpose()?;
        if let Some(reply) = self.find_first_reply(key, fingerprints) {
            let may_be_repetition = preconditions.has_variable_encoding(operation)
                && self.was_saved_below_level_3(key)
                || self.has_created_equal_token(key, operation);
            return if may_be_repetition {
                reply.map_err(Refusal::into_unknown_outcome)
            } else {
                reply
            };
        }
        if self.has_list_key(key) {
            return Err(refuse_reused_key());
        }
        if batch_time_ms.is_some_and(|time_ms| self.batch_replies.has_evicted_since(time_ms)) {
            return Err(RefusalKind::Unavailable.with_message(
                "the log has seen this batch, but no longer has its results; the operation may or may not have been saved",
            ));
        }
        let reply = self.execute_operation(operation, preconditions, submission);
        match preconditions.batch {
            Some(_) if is_final(&reply) => {
                (self.batch_replies).insert(key, fingerprints[0], time_ms, reply.clone());
            }
            _ => self.store_first_reply(key, fingerprints[0], &reply),
        }
        reply
    }

    /// Stores `reply` under the idempotency key `key`, unless that has one.
    pub(super) fn store_first_reply(&mut self, key: u64, fingerprint: u64, reply: &Reply) {
        if is_final(reply) && !self.has_idempotency_key(key) {
            let time_ms = self.state.time_ms();
            (self.replies_by_idempotency_key).insert(key, fingerprint, time_ms, reply.clone());
        }
    }

    pub(super) fn evict_idempotency_keys(&mut self) {
        let cutoff_ms = self.state.time_ms().saturating_sub(KEY_RETENTION_MS);
        for cache in [
            &mut self.replies_by_idempotency_key,
            &mut self.batch_replies,
        ] {
            cache.evict_entries(cutoff_ms, MAX_KEYS);
        }
    }

    /// Returns whether a request with `key` gets an earlier outcome or a conflict, and does not run.
    pub(super) fn has_idempotency_key(&self, key: u64) -> bool {
        self.replies_by_idempotency_key.get(key).is_some()
    }

    fn was_saved_below_level_3(&self, key: u64) -> bool {
        let cached = self.replies_by_idempotency_key.get(key);
        let outcome = cached.and_then(|cached| cached.reply.as_ref().ok());
        (outcome.zip(self.state.get_upgrade_position()))
            .is_some_and(|(outcome, (_, revision))| outcome.revision <= revision)
    }

    /// After a rotation of the operator token, the same request derives another secret.
    fn has_created_equal_token(&self, key: u64, operation: &Operation) -> bool {
        let Operation::CreateToken(spec) = operation else {
            return false;
        };
        let cached = self.replies_by_idempotency_key.get(key);
        self.has_level_3()
            && cached.is_some_and(|cached| cached.reply.is_ok())
            && self.state.tokens().get(&spec.name).is_some_and(|token| {
                let other = &token.spec;
                (other.access, &other.prefixes, other.ttl)
                    == (spec.access, &spec.prefixes, spec.ttl)
            })
    }

    fn find_first_reply(&self, key: u64, fingerprints: [u64; 2]) -> Option<Reply> {
        let caches = [&self.replies_by_idempotency_key, &self.batch_replies];
        let entry = caches.into_iter().find_map(|cache| cache.get(key))?;
        Some(if fingerprints.contains(&entry.fingerprint) {
            entry.reply.clone()
        } else {
            Err(refuse_reused_key())
        })
    }

    /// Binds the key to this batch, and returns the log time of its first use.
    fn claim_batch_key(&mut self, batch: BatchKey) -> Result<u64, Refusal> {
        match self.replies_by_idempotency_key.get(batch.key) {
            Some(cached) if cached.fingerprint == batch.fingerprint => Ok(cached.time_ms),
            Some(_) => Err(refuse_reused_key()),
            None => {
                let (time_ms, reply) = (self.state.time_ms(), Ok(self.build_outcome(None)));
                self.replies_by_idempotency_key.insert(
                    batch.key,
                    batch.fingerprint,
                    time_ms,
                    reply,
                );
                Ok(time_ms)
            }
        }
    }

    /// Returns the refusal that `submission` would get now, before its operation runs.
    pub(crate) fn check_submission(&self, submission: &Submission) -> Result<(), Refusal> {
        let (preconditions, operation) = submission.decode_operation()?;
        let fingerprints = self.compute_fingerprints(&operation, &preconditions, submission)?;
        let key = submission.idempotency_key;
        match key.and_then(|key| self.find_first_reply(key, fingerprints)) {
            Some(reply) => reply.map(drop),
            None => self.check_operation(&operation, &preconditions, &submission.author),
        }
    }
}
