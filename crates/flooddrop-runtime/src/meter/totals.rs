//! Packet totals, and bounded tables of the heaviest ones.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::Hash;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// What happened to some packets. Files store it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketTotals {
    /// Those that a data plane dropped.
    pub dropped_packets: u64,
    /// Those that passed, `would_drop_packets` included.
    pub passed_packets: u64,
    /// Those that passed only because their rule was not enforced.
    pub would_drop_packets: u64,
}

impl PacketTotals {
    /// Returns the dropped and the passed packets.
    pub const fn count_packets(&self) -> u64 {
        self.dropped_packets.saturating_add(self.passed_packets)
    }

    /// Applies `combine` to each total and that of `other`.
    #[must_use]
    pub fn zip_totals(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            dropped_packets: combine(self.dropped_packets, other.dropped_packets),
            passed_packets: combine(self.passed_packets, other.passed_packets),
            would_drop_packets: combine(self.would_drop_packets, other.would_drop_packets),
        }
    }

    /// Multiplies each total by `numerator / denominator`, rounding down.
    #[must_use]
    pub fn scale_totals(self, numerator: u64, denominator: u64) -> Self {
        self.zip_totals(self, |count, _| scale_count(count, numerator, denominator))
    }
}

impl AddAssign for PacketTotals {
    fn add_assign(&mut self, other: Self) {
        *self = self.zip_totals(other, u64::saturating_add);
    }
}

pub(super) fn scale_count(count: u64, numerator: u64, denominator: u64) -> u64 {
    let scaled = u128::from(count) * u128::from(numerator) / u128::from(denominator.max(1));
    scaled.try_into().unwrap_or(u64::MAX)
}

/// The totals of the heaviest keys. A key that was evicted starts again from zero, so each total is
/// a lower bound.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TopTotals<K: Eq + Hash>(HashMap<K, PacketTotals>);

impl<K: Eq + Hash> Default for TopTotals<K> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<K: Copy + Hash + Ord> TopTotals<K> {
    /// Adds `totals` to `key`. At twice `capacity` keys, the lighter half is evicted.
    pub fn add_totals(&mut self, key: K, totals: PacketTotals, capacity: usize) {
        *self.0.entry(key).or_default() += totals;
        if self.0.len() >= 2 * capacity {
            self.truncate(capacity);
        }
    }

    /// Keeps the heaviest `length` keys.
    pub fn truncate(&mut self, length: usize) {
        if self.0.len() > length {
            self.0 = self.list_heaviest(length).into_iter().collect();
        }
    }

    /// Returns up to `length` keys, the heaviest first.
    pub fn list_heaviest(&self, length: usize) -> Vec<(K, PacketTotals)> {
        let mut rows: Vec<_> = self.iter().collect();
        rows.sort_unstable_by_key(|(key, totals)| (Reverse(totals.count_packets()), *key));
        rows.truncate(length);
        rows
    }

    /// Returns the keys in any order.
    pub fn iter(&self) -> impl Iterator<Item = (K, PacketTotals)> {
        self.0.iter().map(|(key, totals)| (*key, *totals))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_keys_keep_their_totals_among_a_million_light_ones() {
        let packet = PacketTotals {
            dropped_packets: 1,
            ..PacketTotals::default()
        };
        let mut table = TopTotals::default();
        for index in 0..1_000_000_u32 {
            let key = if index % 10 == 0 {
                u32::MAX - index / 10 % 2
            } else {
                index
            };
            table.add_totals(key, packet, 64);
            assert!(table.0.len() < 128);
        }
        let rows = table.list_heaviest(2);
        assert!(rows.iter().all(|(_, it)| it.dropped_packets == 50_000));
    }
}
