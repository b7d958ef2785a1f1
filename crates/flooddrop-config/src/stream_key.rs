//! The Ed25519 keys with which replicas sign the rule stream and agents verify it.

use std::sync::Arc;

use flooddrop_core::{Digest, Signature, StreamSigner, StreamVerifier};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

use crate::{Credentials, Key};

pub(crate) struct SigningKey(Ed25519KeyPair);

impl SigningKey {
    pub(crate) fn from_seed(seed: Key) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(&seed.0).expect("any 32 bytes are a seed"))
    }

    pub(crate) fn get_public_key(&self) -> Key {
        let bytes = self.0.public_key().as_ref();
        Key(bytes.try_into().expect("a public key has 32 bytes"))
    }
}

impl StreamSigner for SigningKey {
    fn sign_digest(&self, digest: &Digest) -> Signature {
        let mut signature = Signature::default();
        let bytes = signature.0.as_flattened_mut();
        bytes.copy_from_slice(self.0.sign(digest).as_ref());
        signature
    }
}

struct PublicKeys(Vec<Key>);

impl StreamVerifier for PublicKeys {
    fn verify_signature(&self, digest: &Digest, signature: &Signature) -> bool {
        self.0.iter().any(|key| {
            UnparsedPublicKey::new(&ED25519, key.0)
                .verify(digest, signature.0.as_flattened())
                .is_ok()
        })
    }
}

impl Credentials {
    /// Returns the signer for `stream_signing_key`, which only a replica has.
    pub fn build_stream_signer(&self) -> Option<Arc<dyn StreamSigner>> {
        Some(Arc::new(SigningKey::from_seed(self.stream_signing_key?)))
    }

    /// Returns a verifier that accepts each of `stream_public_keys`.
    pub fn build_stream_verifier(&self) -> Arc<dyn StreamVerifier> {
        Arc::new(PublicKeys(self.stream_public_keys.clone()))
    }
}
