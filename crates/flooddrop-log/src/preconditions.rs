//! What an operator's request assumed when it was made.
//!
//! From feature level 3 on, the state machine checks this at the request's own revision. Below it,
//! the agent checks its own copy of the state, once that is current.

use std::collections::BTreeMap;

use flooddrop_core::{Digest, Mode, Policy, Revision, ServerId, SiteId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::format::encode;
use crate::{LogState, Operation, Refusal, RefusalKind};

/// The conditions of an operation, and what identifies its repetitions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preconditions {
    /// The version that the rule of an [`Operation::Update`] or [`Operation::Withdraw`] must have.
    pub rule_version: Option<u32>,
    /// Whether an [`Operation::Update`] keeps the rule's expiry, instead of using its `ttl`.
    pub keeps_expiry: bool,
    /// The policy against which the agent checked the request. Any other is [`RefusalKind::Stale`].
    pub policy_revision: Option<Revision>,
    /// The keys that the request of an [`Operation::SetPolicy`] left out.
    pub omitted_policy_keys: Vec<ModeKey>,
    /// The agent's own refusal. It applies unless the idempotency key already has an outcome.
    pub refusal: Option<Refusal>,
    /// Replaces the hash of the operation, if that varies between repetitions of a request.
    pub fingerprint: Option<u64>,
    /// The batch that the operation is part of.
    pub batch: Option<BatchKey>,
    /// Returned as [`crate::Effect::TokenCreated`] by an [`Operation::CreateToken`].
    pub token_nonce: Option<[u8; 16]>,
    /// The servers of each site that were asked before an [`Operation::RaiseFeatureLevel`]. A replica
    /// whose inventory has others refuses it at admission.
    pub confirmed_servers: Option<BTreeMap<SiteId, Vec<ServerId>>>,
    /// The hash of the named token's secret. The [`crate::LogClient`] sets it.
    pub secret_hash: Option<Digest>,
}

/// The idempotency key of a whole batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchKey {
    pub(crate) key: u64,
    pub(crate) fingerprint: u64,
}

impl BatchKey {
    /// Binds `idempotency_key` to all of a batch's `operations`.
    pub fn new(idempotency_key: &str, operations: &impl Serialize) -> Self {
        Self {
            key: hash_idempotency_key(idempotency_key),
            fingerprint: compute_fingerprint(operations),
        }
    }
}

pub(crate) fn hash_idempotency_key(key: &str) -> u64 {
    xxh3_64(key.as_bytes())
}

/// Returns a value for [`Preconditions::fingerprint`].
pub fn compute_fingerprint(request: &impl Serialize) -> u64 {
    xxh3_64(&encode(request))
}

/// A key of the policy whose default can end observe mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModeKey {
    /// `mode`.
    Mode,
    /// `site_overrides`.
    SiteOverrides,
    /// `prefix_overrides`.
    PrefixOverrides,
}

impl ModeKey {
    /// Every such key.
    pub const ALL: [Self; 3] = [Self::Mode, Self::SiteOverrides, Self::PrefixOverrides];

    /// Returns the key as a request spells it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Mode => "mode",
            Self::SiteOverrides => "site_overrides",
            Self::PrefixOverrides => "prefix_overrides",
        }
    }

    /// Refuses a request that omits this key, if the key sets observe mode in `current`.
    pub fn check_omission(self, current: &Policy) -> Result<(), Refusal> {
        let (sites, prefixes) = (&current.site_overrides, &current.prefix_overrides);
        let observe = Some(Mode::Observe);
        let is_required = match self {
            Self::Mode => current.mode == Mode::Observe,
            Self::SiteOverrides => sites.iter().any(|entry| entry.mode == observe),
            Self::PrefixOverrides => prefixes.iter().any(|entry| entry.mode == observe),
        };
        if is_required {
            return Err(refuse_omitted_key(self.name()));
        }
        Ok(())
    }
}

/// Returns the refusal of a policy whose request lacks `key`.
pub fn refuse_omitted_key(key: &str) -> Refusal {
    RefusalKind::Invalid.with_message(format!(
        "the body has no {key}, but PUT replaces the whole policy; edit the reply of GET /v1/policy"
    ))
}

impl Preconditions {
    /// Returns whether a log below feature level 3 can take a repetition of `operation` for another request.
    pub(crate) const fn has_variable_encoding(&self, operation: &Operation) -> bool {
        self.keeps_expiry
            || matches!(
                operation,
                Operation::CreateToken(_) | Operation::AdoptLog { .. }
            )
    }

    /// Checks the conditions of `operation` that depend on `state`.
    pub(crate) fn check_state(
        &self,
        state: &LogState,
        operation: &Operation,
    ) -> Result<(), Refusal> {
        let current = state.policy_revision();
        if let Some(checked) = self.policy_revision.filter(|checked| *checked != current) {
            return Err(RefusalKind::Stale.with_message(format!(
                "the request was checked against the policy of revision {checked}, which revision {current} has replaced"
            )));
        }
        for key in &self.omitted_policy_keys {
            key.check_omission(state.policy())?;
        }
        if let (Some(expected), Operation::Update(id, _) | Operation::Withdraw(id)) =
            (self.rule_version, operation)
            && let Some(version) = state.rules().get(*id).map(|rule| rule.decode().version)
            && version != expected
        {
            return Err(RefusalKind::PreconditionFailed.with_message(format!(
                "the request is for version {expected} of rule {id}, which is now at version {version}"
            )));
        }
        self.refusal.clone().map_or(Ok(()), Err)
    }
}
