//! Replaces the keys that verify the stream, for a step of a rotation.

use std::sync::Arc;

use flooddrop_core::{MonotonicTime, StreamVerifier};

use super::LogClient;

impl LogClient {
    /// Replaces [`ClientConfig::verifier`](super::ClientConfig::verifier).
    pub fn set_verifier(&mut self, now: MonotonicTime, verifier: Arc<dyn StreamVerifier>) {
        self.requests.verifier = Arc::clone(&verifier);
        self.verifier = verifier;
        // The keys have other indexes now, so the next verified tick counts as a change of key.
        self.signing_key = Some(usize::MAX);
        // A subscriber may no longer accept the key that has signed the retained batches.
        self.fanout.publish_snapshot(now, &self.state, Vec::new());
    }
}
