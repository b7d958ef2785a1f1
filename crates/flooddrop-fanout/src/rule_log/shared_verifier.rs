//! Lets the subscribers of one process verify each signature once.

use std::cell::RefCell;
use std::collections::HashSet;
use std::sync::Arc;

use flooddrop_core::{Digest, Signature, StreamVerifier};

/// Over a minute of batches.
const MAX_REMEMBERED_SIGNATURES: usize = 2048;

thread_local! {
    static VALID_SIGNATURES: RefCell<HashSet<(Digest, Signature)>> = RefCell::default();
}

/// Remembers valid signatures. Each subscriber still hashes what it received to get the digest.
pub(super) struct SharedVerifier(pub(super) Arc<dyn StreamVerifier>);

impl StreamVerifier for SharedVerifier {
    fn verify_signature(&self, digest: &Digest, signature: &Signature) -> bool {
        VALID_SIGNATURES.with_borrow_mut(|valid_signatures| {
            if valid_signatures.len() == MAX_REMEMBERED_SIGNATURES {
                valid_signatures.clear();
            }
            let entry = (*digest, *signature);
            valid_signatures.contains(&entry)
                || self.0.verify_signature(digest, signature) && valid_signatures.insert(entry)
        })
    }
}
