//! Fragmentation and reassembly of payloads that exceed one datagram.

use serde::{Deserialize, Serialize};

use crate::schedule::Schedule;
use crate::server_set::ServerSet;

/// Leaves room for the largest header, with an IPv6 address, and the tag.
pub(crate) const FRAGMENT_BYTES: usize = 1300;
const MAX_FRAGMENT_COUNT: usize = FragmentMask::BITS as usize;
const MAX_PAYLOAD_BYTES: usize = FRAGMENT_BYTES * MAX_FRAGMENT_COUNT;

/// The largest encoded summary.
pub const MAX_SUMMARY_BYTES: usize =
    MAX_PAYLOAD_BYTES - ServerSet::MAX_ENCODED_BYTES - Schedule::MAX_ENCODED_BYTES;

/// Bit `i` selects the fragment with index `i`.
pub(crate) type FragmentMask = u64;
pub(crate) const ALL_FRAGMENTS: FragmentMask = FragmentMask::MAX;
pub(crate) const FIRST_FRAGMENT: FragmentMask = 1;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Fragment<'a> {
    pub(crate) index: usize,
    pub(crate) count: usize,
    #[serde(with = "serde_bytes")]
    pub(crate) bytes: &'a [u8],
}

/// Returns the number of fragments of `payload`. An empty payload has one.
pub(crate) fn count_fragments(payload: &[u8]) -> usize {
    payload.len().div_ceil(FRAGMENT_BYTES).max(1)
}

/// Returns the fragments that `mask` selects. `payload` has at most [`MAX_PAYLOAD_BYTES`].
pub(crate) fn split_payload(
    payload: &[u8],
    mask: FragmentMask,
) -> impl Iterator<Item = Fragment<'_>> {
    let count = count_fragments(payload);
    (0..count)
        .filter(move |index| mask >> index & 1 == 1)
        .map(move |index| {
            let bytes = payload
                .chunks(FRAGMENT_BYTES)
                .nth(index)
                .unwrap_or_default();
            Fragment {
                index,
                count,
                bytes,
            }
        })
}

/// The fragments of one payload that have arrived.
#[derive(Default)]
pub(crate) struct Reassembly {
    payload: Vec<u8>,
    /// Zero until the first fragment arrives.
    fragment_count: usize,
    received: FragmentMask,
}

impl Reassembly {
    /// Stores `fragment`. Returns false if it is a duplicate or is inconsistent with the others.
    pub(crate) fn insert_fragment(&mut self, fragment: Fragment<'_>) -> bool {
        let Fragment {
            index,
            count,
            bytes,
        } = fragment;
        let is_valid = index < count
            && count <= MAX_FRAGMENT_COUNT
            && (self.fragment_count == 0 || self.fragment_count == count)
            && bytes.len() <= FRAGMENT_BYTES
            && (bytes.len() == FRAGMENT_BYTES || index + 1 == count);
        if !is_valid || self.received >> index & 1 == 1 {
            return false;
        }
        self.fragment_count = count;
        self.received |= 1 << index;
        let start = index * FRAGMENT_BYTES;
        let end = start + bytes.len();
        self.payload.resize(end.max(self.payload.len()), 0);
        self.payload[start..end].copy_from_slice(bytes);
        true
    }

    pub(crate) fn missing_fragments(&self) -> FragmentMask {
        !self.received
    }

    pub(crate) fn received_count(&self) -> usize {
        self.received.count_ones() as usize
    }

    /// Returns the payload once every fragment has arrived.
    pub(crate) fn complete_payload(&self) -> Option<&[u8]> {
        (self.received_count() == self.fragment_count.max(1)).then_some(&self.payload)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payloads_are_reassembled_in_reverse_order() {
        for size_bytes in [0, 1, FRAGMENT_BYTES, FRAGMENT_BYTES + 1, MAX_PAYLOAD_BYTES] {
            let payload: Vec<u8> = (0..=250).cycle().take(size_bytes).collect();
            let fragments: Vec<_> = split_payload(&payload, ALL_FRAGMENTS).collect();
            let mut reassembly = Reassembly::default();
            for &fragment in fragments.iter().rev() {
                assert_eq!(reassembly.complete_payload(), None);
                assert!(reassembly.insert_fragment(fragment));
                assert!(!reassembly.insert_fragment(fragment));
            }
            assert_eq!(reassembly.complete_payload(), Some(&payload[..]));
        }
    }

    #[test]
    fn inconsistent_fragments_are_ignored() {
        let bytes = &[0; FRAGMENT_BYTES][..];
        let mut reassembly = Reassembly::default();
        assert!(!reassembly.insert_fragment(Fragment {
            index: 64,
            count: 65,
            bytes
        }));
        assert!(reassembly.insert_fragment(Fragment {
            index: 0,
            count: 3,
            bytes
        }));
        for (index, count, bytes) in [(3, 3, bytes), (1, 2, bytes), (1, 3, &bytes[1..])] {
            assert!(!reassembly.insert_fragment(Fragment {
                index,
                count,
                bytes
            }));
        }
    }
}
