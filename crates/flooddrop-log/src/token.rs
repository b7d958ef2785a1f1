//! Named API tokens. Every agent receives the log, so it holds only what verifies a token.

pub(crate) mod operator_keys;

use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{Author, Digest, Match, Prefix, Signature, implement_extended_serde};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

use crate::request::{validate_name, validate_ttl};
use crate::{Refusal, RefusalKind};

/// Replicas keep every refusal, so its length must not grow with the token.
const MAX_PREFIXES_IN_REFUSAL: usize = 2;

/// What a named token may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TokenAccess {
    /// Read.
    ReadOnly,
    /// Write too.
    Operator,
}

/// The public values derived from a token's secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenVerifier {
    /// Lets an agent recognize the bearer token with one hash.
    pub(crate) secret_hash: Digest,
    /// Lets a replica check a request's Ed25519 signature.
    public_key: [u8; 32],
}

impl TokenVerifier {
    /// Derives the verifier of `secret`, which must have at least 128 random bits.
    pub fn from_secret(secret: &str) -> Self {
        let mut public_key = [0; 32];
        public_key.copy_from_slice(derive_key_pair(secret).public_key().as_ref());
        Self {
            secret_hash: hash_secret(secret),
            public_key,
        }
    }

    pub(crate) fn verify_signature(&self, message: &[u8], signature: &Signature) -> bool {
        UnparsedPublicKey::new(&ED25519, self.public_key)
            .verify(blake3::hash(message).as_bytes(), signature.0.as_flattened())
            .is_ok()
    }
}

pub(crate) fn hash_secret(secret: &str) -> Digest {
    blake3::derive_key("flooddrop named token hash 1", secret.as_bytes())
}

/// Returns the secret of a token that `operator_token` creates with `idempotency_key`. The log
/// keeps `nonce` with the key, so a repetition gets the same secret, and a later creation another.
pub fn derive_token_secret(operator_token: &str, idempotency_key: &str, nonce: [u8; 16]) -> String {
    let material = crate::format::encode(&(operator_token, idempotency_key, nonce));
    blake3::Hash::from(blake3::derive_key(
        "flooddrop named token secret 1",
        &material,
    ))
    .to_string()
}

fn derive_key_pair(secret: &str) -> Ed25519KeyPair {
    let seed = blake3::derive_key("flooddrop named token signing key 1", secret.as_bytes());
    Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed")
}

pub(crate) fn sign_message(secret: &str, message: &[u8]) -> Signature {
    sign_with_key(&derive_key_pair(secret), message)
}

fn sign_with_key(key_pair: &Ed25519KeyPair, message: &[u8]) -> Signature {
    let mut signature = Signature::default();
    let bytes = key_pair.sign(blake3::hash(message).as_bytes());
    signature
        .0
        .as_flattened_mut()
        .copy_from_slice(bytes.as_ref());
    signature
}

/// A named token as an operator requests it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TokenSpec {
    /// The name that history records.
    pub name: Arc<str>,
    /// Verifies the secret, which never reaches the log.
    pub verifier: TokenVerifier,
    /// What the token may do.
    pub access: TokenAccess,
    /// If not empty, the token reads and changes only rules whose `dst_addr` lies in one of these.
    pub prefixes: Vec<Prefix>,
    /// The time from the creation to the expiry. `None` is no expiry.
    pub ttl: Option<Duration>,
    /// The most live rules and allowlist entries whose last author is the token. See
    /// [`Self::get_rule_quota`].
    pub rule_quota: Option<u32>,
}

implement_extended_serde!(
    TokenSpec,
    leading: [name, verifier, access, prefixes],
    carrier: ttl,
    trailing: [],
    added: [rule_quota]
);

impl TokenSpec {
    /// The most `prefixes`.
    pub const MAX_PREFIXES: usize = 256;
    /// The quota of a token with `prefixes`: 1% of the default `rule_limit`.
    pub const DEFAULT_RULE_QUOTA: u32 = 1000;

    /// Returns the quota that applies from feature level 4 on.
    pub fn get_rule_quota(&self) -> Option<u32> {
        let has_default = self.access == TokenAccess::Operator && !self.prefixes.is_empty();
        (self.rule_quota).or(has_default.then_some(Self::DEFAULT_RULE_QUOTA))
    }

    /// Names what a log below feature level 4 cannot store.
    pub(crate) fn find_level_4_feature(&self) -> Option<&'static str> {
        if self.access == TokenAccess::ReadOnly && !self.prefixes.is_empty() {
            Some("a read-only token with prefixes")
        } else {
            self.rule_quota.map(|_| "rule_quota")
        }
    }

    /// Checks everything that does not depend on the log's state.
    pub fn validate(&self) -> Result<(), Refusal> {
        validate_name("token", &self.name)?;
        if self.prefixes.len() > Self::MAX_PREFIXES {
            return Err(RefusalKind::Invalid.with_message(format!(
                "prefixes has {} entries, but the limit is {}",
                self.prefixes.len(),
                Self::MAX_PREFIXES
            )));
        }
        validate_ttl(self.ttl)
    }
}

/// A named token in the log. An expired one stays listed until it is revoked or its name is reused.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NamedToken {
    /// What was requested.
    pub spec: TokenSpec,
    /// The leader's wall-clock time at the creation.
    pub created_at_unix_ms: u64,
    /// Who created the token.
    pub author: Author,
}

impl NamedToken {
    /// Precedes the destination in a refusal of [`Self::check_destination`].
    pub const REFUSAL_SEPARATOR: &str = ", but the request concerns ";

    /// Returns the wall-clock time at which the token expires.
    pub fn get_expiry_unix_ms(&self) -> Option<u64> {
        let ttl_ms = flooddrop_core::convert_to_millis(self.spec.ttl?);
        Some(self.created_at_unix_ms.saturating_add(ttl_ms))
    }

    /// Checks that the token has not expired at `unix_ms`, and grants `access`.
    pub fn check_access(&self, access: TokenAccess, unix_ms: u64) -> Result<(), Refusal> {
        let cause = if self
            .get_expiry_unix_ms()
            .is_some_and(|expiry_ms| expiry_ms <= unix_ms)
        {
            "has expired"
        } else if self.spec.access < access {
            "is read-only"
        } else {
            return Ok(());
        };
        Err(RefusalKind::Unauthorized.with_message(format!("token {} {cause}", self.spec.name)))
    }

    /// Checks that the token may change what happens to the packets of `matcher`. Pass the default
    /// match for a change that concerns every destination.
    pub fn check_destination(&self, matcher: &Match) -> Result<(), Refusal> {
        let prefixes = &self.spec.prefixes;
        let is_covered = |destination| prefixes.iter().any(|prefix| prefix.covers(&destination));
        if prefixes.is_empty() || matcher.dst_addr.is_some_and(is_covered) {
            return Ok(());
        }
        let (named, others) = prefixes.split_at(prefixes.len().min(MAX_PREFIXES_IN_REFUSAL));
        let mut list: Vec<_> = named.iter().map(Prefix::to_string).collect();
        list.extend((!others.is_empty()).then(|| format!("and {} more", others.len())));
        Err(RefusalKind::Unauthorized.with_message(format!(
            "token {} is confined to {}{}{}",
            self.spec.name,
            list.join(", "),
            Self::REFUSAL_SEPARATOR,
            matcher
                .dst_addr
                .map_or("every destination".to_owned(), |prefix| prefix.to_string())
        )))
    }
}
