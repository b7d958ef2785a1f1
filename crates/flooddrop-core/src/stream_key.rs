//! Proof that a part of the rule stream comes from a replica, and not from the agent that relays it.

use serde::{Deserialize, Serialize};

use crate::ServerId;

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// A 64-byte signature, in halves because serde's arrays end at 32 elements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// The replicas' private key.
pub trait StreamSigner: Send + Sync {
    /// Returns the signature of `digest`.
    fn sign_digest(&self, digest: &Digest) -> Signature;

    /// Returns the [`StreamVerifier::server_key`] of `server`.
    fn derive_server_key(&self, server: ServerId) -> [u8; 32];
}

/// One server's keys for checking the stream.
pub trait StreamVerifier: Send + Sync {
    /// Returns whether a replica made `signature` for `digest`.
    fn verify_signature(&self, digest: &Digest, signature: &Signature) -> bool;

    /// Returns the index of the accepted key that made `signature`. There are two during a rotation.
    fn find_signing_key(&self, digest: &Digest, signature: &Signature) -> Option<usize> {
        self.verify_signature(digest, signature).then_some(0)
    }

    /// Returns the secret key that only this server and the replicas have.
    fn server_key(&self) -> &[u8; 32];
}

/// A keyed hash in place of a signature, for simulations, which verify millions. Whoever can verify
/// with it can also sign.
#[derive(Clone, Copy, Debug, Default)]
pub struct SimulatedStreamKey(pub [u8; 32]);

impl StreamSigner for SimulatedStreamKey {
    fn sign_digest(&self, digest: &Digest) -> Signature {
        Signature([blake3::keyed_hash(&self.0, digest).into(); 2])
    }

    fn derive_server_key(&self, _: ServerId) -> [u8; 32] {
        self.0
    }
}

impl StreamVerifier for SimulatedStreamKey {
    fn verify_signature(&self, digest: &Digest, signature: &Signature) -> bool {
        self.sign_digest(digest) == *signature
    }

    fn server_key(&self) -> &[u8; 32] {
        &self.0
    }
}
