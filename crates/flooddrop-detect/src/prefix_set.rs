//! Sets of addresses as sorted prefixes, and the set that best describes a sample.

use flooddrop_core::{Family, PacketHeader, Prefix};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// What naming one more prefix costs in [`cover_addresses`], besides its length, in bits.
const PREFIX_COST_BITS: usize = 16;

/// Returns the destination address of `header` as a prefix.
#[inline]
pub(crate) fn get_host_prefix(header: &PacketHeader) -> Prefix {
    Prefix::new(header.family(), header.dst_addr, u8::MAX)
}

/// Returns the /24 or /48 of `host`. That is the smallest routed network, and so often one customer.
#[inline]
pub(crate) fn get_block(host: Prefix) -> Prefix {
    host.truncate(match host.family() {
        Family::V4 => 24,
        Family::V6 => 48,
    })
}

/// Returns the longest prefix that covers both, in the family of `left`.
pub(crate) fn join_prefixes(left: Prefix, right: Prefix) -> Prefix {
    let common_length = (left.bits() ^ right.bits()).leading_zeros().to_le_bytes()[0];
    left.truncate(common_length.min(right.length()))
}

/// Sorted, disjoint prefixes, no two of which are the halves of another.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Vec<Prefix>")]
pub(crate) struct PrefixSet(Vec<Prefix>);

impl From<Vec<Prefix>> for PrefixSet {
    fn from(mut prefixes: Vec<Prefix>) -> Self {
        prefixes.sort_unstable();
        let mut merged: Vec<Prefix> = Vec::with_capacity(prefixes.len());
        for mut prefix in prefixes {
            while let Some(previous) = merged.pop_if(|previous| {
                let parent = prefix.truncate(prefix.length().saturating_sub(1));
                previous.covers(&prefix)
                    || (previous.length() == prefix.length() && parent.covers(previous))
            }) {
                prefix = join_prefixes(previous, prefix);
            }
            merged.push(prefix);
        }
        Self(merged)
    }
}

impl FromIterator<Prefix> for PrefixSet {
    fn from_iter<I: IntoIterator<Item = Prefix>>(prefixes: I) -> Self {
        Vec::from_iter(prefixes).into()
    }
}

impl std::ops::Deref for PrefixSet {
    type Target = [Prefix];

    fn deref(&self) -> &[Prefix] {
        &self.0
    }
}

impl PrefixSet {
    /// Returns the index of the prefix that contains an address.
    #[inline]
    pub(crate) fn find_address(&self, family: Family, bits: u128) -> Option<usize> {
        if let [prefix] = &self[..] {
            return prefix.contains(family, bits).then_some(0);
        }
        let end = self.partition_point(|prefix| (prefix.family(), prefix.bits()) <= (family, bits));
        end.checked_sub(1)
            .filter(|index| self[*index].contains(family, bits))
    }

    #[inline]
    pub(crate) fn contains_address(&self, family: Family, bits: u128) -> bool {
        self.find_address(family, bits).is_some()
    }

    #[inline]
    pub(crate) fn contains_destination(&self, header: &PacketHeader) -> bool {
        self.contains_address(header.family(), header.dst_addr)
    }

    #[inline]
    pub(crate) fn contains_source(&self, header: &PacketHeader) -> bool {
        self.contains_address(header.family(), header.src_addr)
    }

    /// Returns the parts of the set that lie in `prefix`.
    pub(crate) fn intersect_prefix(&self, prefix: Prefix) -> impl Iterator<Item = Prefix> {
        let start = self.partition_point(|own| *own < prefix && !own.covers(&prefix));
        let overlapping = self[start..]
            .iter()
            .take_while(move |own| own.overlaps(&prefix));
        overlapping.map(move |own| if own.covers(&prefix) { prefix } else { *own })
    }

    /// Returns whether the sets share an address.
    pub(crate) fn overlaps_set(&self, other: &Self) -> bool {
        (other.iter()).any(|prefix| self.intersect_prefix(*prefix).next().is_some())
    }

    /// Returns the longest prefix that covers a set of one family.
    pub(crate) fn get_covering_prefix(&self) -> Option<Prefix> {
        Some(join_prefixes(*self.first()?, *self.last()?))
    }
}

/// Values by destination prefix. Unlike those of a [`PrefixSet`], the prefixes may be nested.
#[derive(Debug, Default)]
pub(crate) struct PrefixMap<T> {
    values: foldhash::HashMap<Prefix, T>,
    /// The distinct lengths of the prefixes.
    lengths: Vec<u8>,
}

impl<T: Default> PrefixMap<T> {
    pub(crate) fn get_or_insert(&mut self, prefix: Prefix) -> &mut T {
        if !self.lengths.contains(&prefix.length()) {
            self.lengths.push(prefix.length());
        }
        self.values.entry(prefix).or_default()
    }

    pub(crate) fn retain(&mut self, mut is_kept: impl FnMut(&mut T) -> bool) {
        self.values.retain(|_, value| is_kept(value));
        let lengths = self.values.keys().map(Prefix::length);
        self.lengths = lengths.sorted_unstable().dedup().collect();
    }

    pub(crate) fn list_prefixes(&self) -> Vec<Prefix> {
        self.values.keys().copied().sorted_unstable().collect()
    }

    /// Returns the values of the prefixes that contain the destination of `header`.
    #[inline]
    pub(crate) fn iter_covering(&self, header: &PacketHeader) -> impl Iterator<Item = &T> {
        let family = header.family();
        (self.lengths.iter())
            .filter(move |length| **length <= family.bit_count())
            .filter_map(move |length| {
                (self.values).get(&Prefix::new(family, header.dst_addr, *length))
            })
    }
}

/// Returns the prefixes that describe `addresses` in the fewest bits, with their sample counts.
/// Repeated addresses stay single, evenly spread ones get their common prefix, and outliers get none.
pub(crate) fn cover_addresses(family: Family, mut addresses: Vec<u128>) -> Vec<(Prefix, usize)> {
    addresses.sort_unstable();
    let mut prefixes = Vec::new();
    if !addresses.is_empty() {
        append_cover(family, &addresses, 0, &mut prefixes);
    }
    prefixes
}

/// Appends the best cover of `addresses` after `depth` splits, and returns its cost in bits.
fn append_cover(
    family: Family,
    addresses: &[u128],
    depth: usize,
    prefixes: &mut Vec<(Prefix, usize)>,
) -> usize {
    let (count, bit_count) = (addresses.len(), usize::from(family.bit_count()));
    if count == 1 {
        return bit_count + 2 - depth;
    }
    let [first, last] = [0, count - 1].map(|index| Prefix::new(family, addresses[index], u8::MAX));
    let common = join_prefixes(first, last);
    let length = usize::from(common.length());
    let whole_cost = PREFIX_COST_BITS + length + count * (bit_count - length);
    let start = prefixes.len();
    if first != last {
        let lower_half = first.truncate(common.length() + 1);
        let (lower, upper) = addresses
            .split_at(addresses.partition_point(|bits| lower_half.contains(family, *bits)));
        // Telling the halves apart takes a bit per address, or less if one has only outliers.
        let split_cost = count.min(8 * lower.len().min(upper.len()))
            + append_cover(family, lower, depth + 1, prefixes)
            + append_cover(family, upper, depth + 1, prefixes);
        if split_cost < whole_cost {
            return split_cost;
        }
    }
    prefixes.truncate(start);
    prefixes.push((common, count));
    whole_cost
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::draw_headers;

    fn parse_prefixes(text: &str) -> Vec<Prefix> {
        text.split(' ')
            .map(|prefix| prefix.parse().unwrap())
            .collect()
    }

    #[test]
    fn adjacent_and_nested_prefixes_merge() {
        let set = PrefixSet::from(parse_prefixes(
            "10.0.1.0/24 10.0.0.0/24 10.0.2.0/23 10.0.2.7 10.0.5.0/24 ::/0",
        ));
        assert_eq!(*set, parse_prefixes("10.0.0.0/22 10.0.5.0/24 ::/0"));
        for (prefix, expected) in [
            ("10.0.0.0/8", "10.0.0.0/22 10.0.5.0/24"),
            ("10.0.5.9", "10.0.5.9"),
        ] {
            assert_eq!(
                set.intersect_prefix(prefix.parse().unwrap())
                    .collect::<Vec<_>>(),
                parse_prefixes(expected)
            );
        }
    }

    #[test]
    fn cover_finds_hosts_and_networks_and_omits_an_outlier() {
        let mut headers = draw_headers(
            150,
            "protocol = 'udp'; dst_addr = ['10.0.0.0/20', '10.1.128.0/22', '10.1.0.9']",
        );
        headers.extend(draw_headers(1, "protocol = 'udp'; dst_addr = '10.1.0.200'"));
        let cover = cover_addresses(
            Family::V4,
            headers.iter().map(|header| header.dst_addr).collect(),
        );
        let prefixes: Vec<_> = cover.into_iter().map(|(prefix, _)| prefix).collect();
        assert_eq!(
            prefixes,
            parse_prefixes("10.0.0.0/20 10.1.0.9 10.1.128.0/22")
        );
    }
}
