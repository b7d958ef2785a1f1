//! Lets an agent verify, without asking the log, that an operator has signed a message.

use std::sync::Arc;

use flooddrop_core::{Match, RequestKey, Signature};
use ring::signature::Ed25519KeyPair;

use super::{derive_key_pair, sign_with_key};
use crate::{LogState, Refusal, RefusalKind, TokenAccess, TokenVerifier};

/// No request to the log starts with this, so no such signature authorizes a write.
const MESSAGE_PREFIX: &[u8] = b"flooddrop operator message 1";

/// Replicas have only the request key of the fleet's token, so its key pair derives from that.
fn derive_fleet_secret(key: &RequestKey) -> String {
    let bytes = blake3::derive_key("flooddrop operator signing secret 1", &key.0);
    blake3::Hash::from(bytes).to_string()
}

/// Returns what verifies the signatures of the fleet's operator tokens with `keys`, in any order.
pub(crate) fn derive_operator_verifiers(keys: &[RequestKey]) -> Arc<[TokenVerifier]> {
    let mut secrets: Vec<_> = keys.iter().map(derive_fleet_secret).collect();
    secrets.sort_unstable();
    (secrets.iter().map(|it| TokenVerifier::from_secret(it))).collect()
}

/// Signs messages for [`LogState::verify_operator_signature`].
pub struct OperatorSigner(Ed25519KeyPair);

impl OperatorSigner {
    /// Derives the key from the bearer token `secret`, which is a named token or the fleet's own.
    pub fn new(secret: &str, is_named: bool) -> Self {
        Self(if is_named {
            derive_key_pair(secret)
        } else {
            derive_key_pair(&derive_fleet_secret(&RequestKey::from_token(secret)))
        })
    }

    /// Returns the signature of `message`.
    pub fn sign_message(&self, message: &[u8]) -> Signature {
        sign_with_key(&self.0, &[MESSAGE_PREFIX, message].concat())
    }
}

impl LogState {
    /// Checks that the fleet's operator token has signed `message`, or else the token `token_name`,
    /// which must be an operator's at `unix_ms`, for the destination of `scope`.
    pub fn verify_operator_signature(
        &self,
        token_name: Option<&str>,
        scope: &Match,
        message: &[u8],
        signature: &Signature,
        unix_ms: u64,
    ) -> Result<(), Refusal> {
        let refuse = |message: String| RefusalKind::Unauthorized.with_message(message);
        let verifiers = match token_name {
            Some(name) => {
                let token = (self.tokens().get(name)).ok_or_else(|| {
                    refuse(format!("token {name} is unknown there, or was revoked"))
                })?;
                token.check_access(TokenAccess::Operator, unix_ms.max(self.time_ms()))?;
                token.check_destination(scope)?;
                std::slice::from_ref(&token.spec.verifier)
            }
            None => self.operator_verifiers(),
        };
        if verifiers.is_empty() {
            return Err(refuse(
                "it has no public key of the fleet's token from the rule log; run upgrade finish, or use a named token".into(),
            ));
        }
        let message = [MESSAGE_PREFIX, message].concat();
        (verifiers
            .iter()
            .any(|it| it.verify_signature(&message, signature)))
        .then_some(())
        .ok_or_else(|| refuse("the operator's signature is not valid there".into()))
    }
}
