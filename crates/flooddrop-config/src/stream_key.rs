//! The Ed25519 keys with which replicas sign the rule stream and agents verify it.

use std::sync::Arc;

use flooddrop_core::{Digest, ServerId, Signature, StreamSigner, StreamVerifier};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

use crate::{Credentials, Key};

pub(crate) struct SigningKey {
    key_pair: Ed25519KeyPair,
    server_key_secret: [u8; 32],
}

impl SigningKey {
    pub(crate) fn from_seed(seed: Key) -> Self {
        Self {
            key_pair: Ed25519KeyPair::from_seed_unchecked(&seed.0)
                .expect("any 32 bytes are a seed"),
            server_key_secret: blake3::derive_key("flooddrop stream server keys 1", &seed.0),
        }
    }

    pub(crate) fn get_public_key(&self) -> Key {
        let bytes = self.key_pair.public_key().as_ref();
        Key(bytes.try_into().expect("a public key has 32 bytes"))
    }
}

impl StreamSigner for SigningKey {
    fn sign_digest(&self, digest: &Digest) -> Signature {
        let mut signature = Signature::default();
        let bytes = signature.0.as_flattened_mut();
        bytes.copy_from_slice(self.key_pair.sign(digest).as_ref());
        signature
    }

    fn derive_server_key(&self, server: ServerId) -> [u8; 32] {
        blake3::keyed_hash(&self.server_key_secret, &server.0.to_le_bytes()).into()
    }
}

struct VerifyingKeys {
    public_keys: Vec<Key>,
    server_key: Key,
}

impl StreamVerifier for VerifyingKeys {
    fn verify_signature(&self, digest: &Digest, signature: &Signature) -> bool {
        self.find_signing_key(digest, signature).is_some()
    }

    fn find_signing_key(&self, digest: &Digest, signature: &Signature) -> Option<usize> {
        self.public_keys.iter().position(|key| {
            UnparsedPublicKey::new(&ED25519, key.0)
                .verify(digest, signature.0.as_flattened())
                .is_ok()
        })
    }

    fn server_key(&self) -> &[u8; 32] {
        &self.server_key.0
    }
}

impl Credentials {
    /// Returns the signer for `stream_signing_key`, which only a replica has.
    pub fn build_stream_signer(&self) -> Option<Arc<dyn StreamSigner>> {
        Some(Arc::new(SigningKey::from_seed(self.stream_signing_key?)))
    }

    /// Returns a verifier that accepts each of `stream_public_keys`.
    pub fn build_stream_verifier(&self) -> Arc<dyn StreamVerifier> {
        Arc::new(VerifyingKeys {
            public_keys: self.stream_public_keys.clone(),
            server_key: self.stream_server_key,
        })
    }
}
