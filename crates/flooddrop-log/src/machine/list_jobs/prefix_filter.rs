//! A Bloom filter of the address prefixes of a list's new rules. It shows that an old rule overlaps
//! none of them, and so can end before they exist.

use std::collections::BTreeSet;

use flooddrop_core::{Match, Prefix};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// With one hash function, 3% of the lookups of each prefix length are false positives.
const BITS_PER_RULE: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct PrefixFilter {
    words: Vec<u64>,
    /// For the source and the destination, each prefix's address length and its own. `None` stands
    /// for a match without that prefix.
    lengths: [BTreeSet<Option<(u8, u8)>>; 2],
}

impl PrefixFilter {
    pub(super) fn new(rule_count: usize) -> Self {
        Self {
            words: vec![0; rule_count * BITS_PER_RULE / u64::BITS as usize + 1],
            ..Self::default()
        }
    }

    /// Returns the index of the word of `prefix`, and its bit.
    fn locate_bit(&self, prefix: Prefix) -> (usize, u64) {
        let hash = xxh3_64_with_seed(&prefix.bits().to_le_bytes(), prefix.length().into());
        let index = (hash >> 32) as usize % self.words.len();
        (index, 1 << (hash % u64::from(u64::BITS)))
    }

    pub(super) fn insert_match(&mut self, matcher: &Match) {
        for (field, prefix) in [matcher.src_addr, matcher.dst_addr].into_iter().enumerate() {
            let lengths = prefix.map(|prefix| (prefix.family().bit_count(), prefix.length()));
            self.lengths[field].insert(lengths);
            if let Some(prefix) = prefix {
                let (index, bit) = self.locate_bit(prefix);
                self.words[index] |= bit;
            }
        }
    }

    /// Returns false only if `matcher` overlaps no inserted match.
    pub(super) fn may_overlap(&self, matcher: &Match) -> bool {
        let may_overlap_length = |prefix: Prefix, (bit_count, length): (u8, u8)| {
            let (index, bit) = self.locate_bit(prefix.truncate(length.min(prefix.length())));
            bit_count == prefix.family().bit_count()
                && (length > prefix.length() || self.words[index] & bit != 0)
        };
        let mut fields = [matcher.src_addr, matcher.dst_addr]
            .into_iter()
            .zip(&self.lengths);
        fields.all(|(prefix, all_lengths)| {
            all_lengths.iter().any(|lengths| {
                (prefix.zip(*lengths)).is_none_or(|(it, lengths)| may_overlap_length(it, lengths))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_match_with_disjoint_addresses_is_excluded() {
        let mut filter = PrefixFilter::new(1000);
        let parse_match = |text: &str| text.parse::<Match>().unwrap();
        for text in ["src_addr=192.0.2.0/25", "src_addr=198.51.100.7"] {
            filter.insert_match(&parse_match(text));
        }
        for (text, expected) in [
            ("src_addr=192.0.2.1", true),
            ("src_addr=198.51.100.7", true),
            ("src_addr=198.51.100.0/24", true),
            ("dst_addr=203.0.113.1", true),
            ("src_addr=192.0.2.129", false),
            ("src_addr=2001:db8::/32", false),
        ] {
            assert_eq!(filter.may_overlap(&parse_match(text)), expected, "{text}");
        }
    }
}
