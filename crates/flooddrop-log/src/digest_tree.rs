//! The digest of a whole [`LogState`]: a Merkle tree over rule IDs, so that a replica rehashes only
//! what a batch changed. An agent builds one only to verify a snapshot.

use std::collections::BTreeMap;

use flooddrop_core::Digest;

use crate::format::{append_value, encode};
use crate::{Change, LogState};

/// A node covers 2 to the power of this many rule IDs, or nodes of the level below.
const BITS_PER_LEVEL: u32 = 5;
/// The root hashes every node of the last level, each of which covers a million IDs.
const LEVEL_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct DigestTree {
    settings_digest: Digest,
    /// For each level, leaves first, the digest of each node that has a rule below it.
    levels: [BTreeMap<u64, Digest>; LEVEL_COUNT],
}

impl DigestTree {
    /// `encoded_settings` are taken as received, since an earlier release re-encodes a match field
    /// that it does not know differently.
    pub(crate) fn new(state: &LogState, encoded_settings: &[u8]) -> Self {
        let mut tree = Self {
            settings_digest: blake3::hash(encoded_settings).into(),
            ..Self::default()
        };
        let numbers = state.rules().iter().map(|rule| rule.decode_id().number());
        tree.rehash_rules(state, numbers.collect());
        tree
    }

    /// Updates the tree after `changes` led to `state`.
    pub(crate) fn apply_changes(&mut self, state: &LogState, changes: &[Change]) {
        if changes.iter().any(Change::affects_settings) {
            self.settings_digest = blake3::hash(&state.encode_settings()).into();
        }
        let ids = changes.iter().filter_map(Change::get_rule_id);
        self.rehash_rules(state, ids.map(flooddrop_core::RuleId::number).collect());
    }

    fn rehash_rules(&mut self, state: &LogState, mut keys: Vec<u64>) {
        keys.sort_unstable();
        let mut content = Vec::new();
        for level in 0..LEVEL_COUNT {
            for key in &mut keys {
                *key >>= BITS_PER_LEVEL;
            }
            keys.dedup();
            for &key in &keys {
                let first_child = key << BITS_PER_LEVEL;
                let children = first_child..=first_child + ((1 << BITS_PER_LEVEL) - 1);
                content.clear();
                if let Some(child_level) = level.checked_sub(1) {
                    for (_, digest) in self.levels[child_level].range(children) {
                        content.extend_from_slice(digest);
                    }
                } else {
                    for rule in state.rules().iter_range(children) {
                        append_value(&mut content, &rule.count_bytes());
                        rule.append_bytes(&mut content);
                    }
                }
                if content.is_empty() {
                    self.levels[level].remove(&key);
                } else {
                    self.levels[level].insert(key, blake3::hash(&content).into());
                }
            }
        }
    }

    /// Returns the digest of everything in `state` but its time and running hash, which an
    /// attestation covers directly.
    pub(crate) fn compute_root(&self, state: &LogState) -> Digest {
        let top_level = &self.levels[LEVEL_COUNT - 1];
        blake3::hash(&encode(&(state.cursor(), self.settings_digest, top_level))).into()
    }
}
