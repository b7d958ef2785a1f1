//! Proof that a request comes from a holder of the operator's token.

/// Authenticates operators' requests between the agent that received the token and the leader, so
/// that a relay sees neither the token nor anything that it could reuse. Only replicas store it,
/// and it cannot be computed from the token hashes that agents store.
#[derive(Clone, Copy)]
pub struct RequestKey(pub [u8; 32]);

impl RequestKey {
    /// Derives the key from an API token.
    pub fn from_token(token: &str) -> Self {
        Self(blake3::derive_key(
            "flooddrop operator request key 1",
            token.as_bytes(),
        ))
    }

    /// Returns the message authentication code of `message`.
    pub fn compute_code(&self, message: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(&self.0, message).into()
    }

    /// Returns whether `code` is that of `message`, comparing in constant time.
    pub fn verify_code(&self, message: &[u8], code: &[u8; 32]) -> bool {
        blake3::keyed_hash(&self.0, message) == *code
    }
}
