//! Datagram authentication tags: keyed BLAKE3, truncated to 128 bits.

use constant_time_eq::constant_time_eq;
use flooddrop_core::SiteId;

use crate::config::{SiteError, SiteKey};
use crate::wire::encode;

pub(crate) const TAG_BYTES: usize = 16;
const KEY_DERIVATION_CONTEXT: &str = "flooddrop site datagram tag v1";

/// The tag keys of one site. Never empty.
pub(crate) struct Keyring {
    tag_keys: Vec<[u8; blake3::KEY_LEN]>,
}

impl Keyring {
    pub(crate) fn new(site: SiteId, keys: &[SiteKey]) -> Result<Self, SiteError> {
        if keys.is_empty() {
            return Err(SiteError::NoKeys);
        }
        let tag_keys = keys
            .iter()
            .map(|key| blake3::derive_key(KEY_DERIVATION_CONTEXT, &encode(&(key, site))))
            .collect();
        Ok(Self { tag_keys })
    }

    /// Appends the tag of `datagram` under the first key.
    pub(crate) fn append_tag(&self, datagram: &mut Vec<u8>) {
        let hash = blake3::keyed_hash(&self.tag_keys[0], datagram);
        datagram.extend_from_slice(&hash.as_bytes()[..TAG_BYTES]);
    }

    /// Returns whether any key produces `tag` for `content`.
    pub(crate) fn verify_tag(&self, content: &[u8], tag: &[u8; TAG_BYTES]) -> bool {
        self.tag_keys.iter().any(|key| {
            constant_time_eq(
                &blake3::keyed_hash(key, content).as_bytes()[..TAG_BYTES],
                tag,
            )
        })
    }
}
