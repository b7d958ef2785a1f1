//! Values indexed by a destination prefix and a subkey, which is normally a number.

pub(crate) mod match_index;

use std::collections::{BTreeMap, btree_map};
use std::ops::RangeInclusive;

use flooddrop_core::{Family, Prefix};

/// What distinguishes and orders the entries of one prefix.
pub(crate) trait Subkey: Copy + Ord {
    const MIN: Self;
    const MAX: Self;
}

impl Subkey for u64 {
    const MIN: Self = Self::MIN;
    const MAX: Self = Self::MAX;
}

/// A prefix and a subkey in 32 bytes. With a `u128`, alignment would make it 48.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key<S> {
    family: Family,
    address: (u64, u64),
    length: u8,
    pub(crate) subkey: S,
}

impl<S> Key<S> {
    #[expect(
        clippy::cast_possible_truncation,
        reason = "the casts split the address"
    )]
    pub(crate) const fn new(prefix: Prefix, subkey: S) -> Self {
        let address = ((prefix.bits() >> 64) as u64, prefix.bits() as u64);
        Self {
            family: prefix.family(),
            address,
            length: prefix.length(),
            subkey,
        }
    }

    /// Returns the key of the same prefix with another subkey.
    pub(crate) fn map_subkey<Other>(self, convert: impl FnOnce(S) -> Other) -> Key<Other> {
        Key {
            family: self.family,
            address: self.address,
            length: self.length,
            subkey: convert(self.subkey),
        }
    }
}

/// Returns the last prefix, in the order of keys, that `prefix` covers.
pub(crate) fn get_last_host(prefix: Prefix) -> Prefix {
    let family = prefix.family();
    Prefix::new(family, prefix.bits() | !prefix.mask(), family.bit_count())
}

#[derive(Clone, Debug)]
pub(crate) struct PrefixMap<T, S = u64> {
    entries: BTreeMap<Key<S>, T>,
    /// The entries with each prefix length, so that a lookup skips the lengths that none has.
    length_counts: BTreeMap<u8, usize>,
}

impl<T, S> Default for PrefixMap<T, S> {
    fn default() -> Self {
        Self {
            entries: BTreeMap::new(),
            length_counts: BTreeMap::new(),
        }
    }
}

impl<T, S: Subkey> PrefixMap<T, S> {
    pub(crate) fn insert(&mut self, key: (Prefix, S), value: T) {
        if self.entries.insert(Key::new(key.0, key.1), value).is_none() {
            *self.length_counts.entry(key.0.length()).or_default() += 1;
        }
    }

    pub(crate) fn remove(&mut self, key: &(Prefix, S)) {
        let length = key.0.length();
        if self.entries.remove(&Key::new(key.0, key.1)).is_some()
            && let Some(count @ 2..) = self.length_counts.remove(&length)
        {
            self.length_counts.insert(length, count - 1);
        }
    }

    pub(crate) fn iter_range(
        &self,
        keys: RangeInclusive<Key<S>>,
    ) -> btree_map::Range<'_, Key<S>, T> {
        self.entries.range(keys)
    }

    /// Returns the entries whose prefix is `prefix`.
    pub(crate) fn iter_at(&self, prefix: Prefix) -> impl Iterator<Item = (S, &T)> {
        self.iter_between(prefix, prefix)
    }

    fn iter_between(&self, first: Prefix, last: Prefix) -> impl Iterator<Item = (S, &T)> {
        let entries = self.iter_range(Key::new(first, S::MIN)..=Key::new(last, S::MAX));
        entries.map(|(key, value)| (key.subkey, value))
    }

    /// Returns the prefixes that cover `prefix`, and have the length of some entry below
    /// `length_limit`, longest first.
    pub(crate) fn iter_ancestors(
        &self,
        prefix: Prefix,
        length_limit: u8,
    ) -> impl Iterator<Item = Prefix> {
        let lengths = self.length_counts.range(..length_limit).rev();
        lengths.map(move |(length, _)| prefix.truncate(*length))
    }

    /// Returns the entries of [`Self::iter_ancestors`].
    pub(crate) fn iter_around(
        &self,
        prefix: Prefix,
        length_limit: u8,
    ) -> impl Iterator<Item = (S, &T)> {
        (self.iter_ancestors(prefix, length_limit)).flat_map(|ancestor| self.iter_at(ancestor))
    }

    /// Returns the entries whose prefix overlaps `prefix`.
    pub(crate) fn iter_overlapping(&self, prefix: Prefix) -> impl Iterator<Item = (S, &T)> {
        self.iter_around(prefix, prefix.length())
            .chain(self.iter_between(prefix, get_last_host(prefix)))
    }
}
