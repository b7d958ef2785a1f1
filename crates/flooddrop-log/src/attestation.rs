//! What replicas sign, so that a relay can delay the stream but not alter it.
//! `journal/stream-signature.md` has the alternatives.

use flooddrop_core::{Digest, Signature, StreamSigner, StreamVerifier};
use serde::{Deserialize, Serialize};

use crate::RecordError;
use crate::barrier::BarrierAnswer;
use crate::format::encode;

/// A replica's claim. Only its signature is sent; the verifier rebuilds the claim.
#[derive(Serialize)]
pub(crate) enum Statement<'a> {
    /// At `time_ms`, the committed batches had `running_hash` and led to `state_digest`.
    Position {
        running_hash: &'a Digest,
        time_ms: u64,
        state_digest: &'a Digest,
    },
    Barriers(&'a BarrierAnswer),
}

impl Statement<'_> {
    fn compute_digest(&self) -> Digest {
        blake3::hash(&encode(self)).into()
    }

    pub(crate) fn compute_signature(&self, signer: &dyn StreamSigner) -> Signature {
        signer.sign_digest(&self.compute_digest())
    }

    pub(crate) fn check_signature(
        &self,
        verifier: &dyn StreamVerifier,
        signature: &Signature,
    ) -> Result<(), RecordError> {
        verifier
            .verify_signature(&self.compute_digest(), signature)
            .then_some(())
            .ok_or(RecordError::Unauthenticated)
    }
}

/// A signed [`Statement::Position`]. It follows each batch and is part of each tick. A server keeps
/// the last one, which also authenticates any snapshot that the server encodes for a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Attestation {
    pub(crate) time_ms: u64,
    pub(crate) state_digest: Digest,
    signature: Signature,
}

impl Attestation {
    pub(crate) fn new(
        signer: &dyn StreamSigner,
        running_hash: &Digest,
        time_ms: u64,
        state_digest: Digest,
    ) -> Self {
        let mut attestation = Self {
            time_ms,
            state_digest,
            signature: Signature::default(),
        };
        let statement = attestation.build_statement(running_hash);
        attestation.signature = statement.compute_signature(signer);
        attestation
    }

    pub(crate) fn check_signature(
        &self,
        verifier: &dyn StreamVerifier,
        running_hash: &Digest,
    ) -> Result<(), RecordError> {
        self.build_statement(running_hash)
            .check_signature(verifier, &self.signature)
    }

    /// Like [`Self::check_signature`], but returns [`StreamVerifier::find_signing_key`].
    pub(crate) fn find_signing_key(
        &self,
        verifier: &dyn StreamVerifier,
        running_hash: &Digest,
    ) -> Option<usize> {
        verifier.find_signing_key(
            &self.build_statement(running_hash).compute_digest(),
            &self.signature,
        )
    }

    const fn build_statement<'a>(&'a self, running_hash: &'a Digest) -> Statement<'a> {
        Statement::Position {
            running_hash,
            time_ms: self.time_ms,
            state_digest: &self.state_digest,
        }
    }
}
