//! The heaviest traffic by a key. A server fills a [`TopTable`] with packets, and a site and the
//! fleet each merge the [`TopRows`] of the level below. `journal/top-and-capture.md` has the reasons.

mod dimension;
mod suffixes;

use std::ops::AddAssign;

use flooddrop_core::PacketHeader;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

pub use self::dimension::{Dimension, KeyValue};
use self::suffixes::{FINAL_FAN_OUT, WIDE_FAN_OUT, compute_label_counts};
use crate::dns::DnsName;

/// A table that reaches this size keeps its heaviest quarter. Each such cut takes less than
/// 1 / 4,096 of the total from any key.
const MAX_ROW_COUNT: usize = 16_384;
/// A part has this many rows beyond twice the final limit. A key that it omits has less than
/// 1 / 256 of its total.
const SPARE_ROW_COUNT: usize = 256;

/// One value for each of a table's dimensions.
pub type Key = Vec<KeyValue>;

/// Rates per second. Bits are those of IP packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rates {
    /// All packets, dropped ones included.
    pub pps: f64,
    /// The bits of those packets.
    pub bps: f64,
    /// The dropped packets.
    pub dropped_pps: f64,
}

impl AddAssign for Rates {
    fn add_assign(&mut self, other: Self) {
        self.pps += other.pps;
        self.bps += other.bps;
        self.dropped_pps += other.dropped_pps;
    }
}

impl Rates {
    /// Returns the rates of `pps` packets per second that are like `header`.
    pub fn from_packets(header: &PacketHeader, pps: f64, is_dropped: bool) -> Self {
        Self {
            pps,
            bps: pps * f64::from(header.length) * 8.0,
            dropped_pps: if is_dropped { pps } else { 0.0 },
        }
    }
}

/// The content of a table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TopRows {
    /// Heaviest first.
    pub rows: Vec<(Key, Rates)>,
    /// All packets, also those of omitted rows and those without a DNS name.
    pub total: Rates,
}

impl TopRows {
    /// Turns the sums over `seconds` into rates.
    pub fn divide_rates(&mut self, seconds: f64) {
        let rows = self.rows.iter_mut().map(|(_, rates)| rates);
        for rates in rows.chain([&mut self.total]) {
            rates.pps /= seconds;
            rates.bps /= seconds;
            rates.dropped_pps /= seconds;
        }
    }
}

/// Sums rates by key, in bounded memory.
pub struct TopTable {
    dimensions: Vec<Dimension>,
    /// The index of [`Dimension::DnsName`] in `dimensions`.
    name_index: Option<usize>,
    rows: HashMap<Key, Rates>,
    total: Rates,
}

impl TopTable {
    /// Creates an empty table.
    pub fn new(dimensions: &[Dimension]) -> Self {
        Self {
            name_index: dimensions.iter().position(|it| *it == Dimension::DnsName),
            dimensions: dimensions.to_vec(),
            rows: HashMap::default(),
            total: Rates::default(),
        }
    }

    /// Adds a packet with its transport `payload`. If the key has a DNS name and the packet has none,
    /// it counts only in the total, and the result is false.
    pub fn add_packet(&mut self, header: &PacketHeader, payload: &[u8], rates: Rates) -> bool {
        self.total += rates;
        let name = (self.name_index).map(|_| DnsName::from_packet(header, payload));
        if name == Some(None) {
            return false;
        }
        let name = name.flatten();
        let values = self.dimensions.iter();
        let key = values.map(|dimension| dimension.read_value(header, name.as_ref()));
        self.add_row(key.collect(), rates);
        true
    }

    /// Adds the result of [`Self::into_part`] of another table with the same dimensions.
    pub fn merge_part(&mut self, part: TopRows) {
        self.total += part.total;
        for (key, rates) in part.rows {
            if key.len() == self.dimensions.len() {
                self.add_row(key, rates);
            }
        }
    }

    fn add_row(&mut self, key: Key, rates: Rates) {
        *self.rows.entry(key).or_default() += rates;
        if self.rows.len() >= MAX_ROW_COUNT {
            let heaviest = self.take_heaviest(MAX_ROW_COUNT / 4, WIDE_FAN_OUT);
            self.rows.extend(heaviest);
        }
    }

    /// Returns enough rows for a merged table to find its `limit` heaviest.
    pub fn into_part(mut self, limit: usize) -> TopRows {
        TopRows {
            rows: self.take_heaviest(2 * limit + SPARE_ROW_COUNT, WIDE_FAN_OUT),
            total: self.total,
        }
    }

    /// Returns the `limit` heaviest rows.
    pub fn into_result(mut self, limit: usize) -> TopRows {
        TopRows {
            rows: self.take_heaviest(limit, FINAL_FAN_OUT),
            total: self.total,
        }
    }

    /// Empties the table. Names are shortened first, so that the cut keeps the sum of the light ones.
    fn take_heaviest(&mut self, row_count: usize, fan_out: u32) -> Vec<(Key, Rates)> {
        if let Some(name_index) = self.name_index {
            self.shorten_names(name_index, fan_out);
        }
        let mut rows: Vec<_> = self.rows.drain().collect();
        let compare = |left: &(Key, Rates), right: &(Key, Rates)| {
            (right.1.pps.total_cmp(&left.1.pps)).then_with(|| left.0.cmp(&right.0))
        };
        if rows.len() > row_count {
            rows.select_nth_unstable_by(row_count, compare);
            rows.truncate(row_count);
        }
        rows.sort_unstable_by(compare);
        rows
    }

    fn shorten_names(&mut self, name_index: usize, fan_out: u32) {
        let mut rows: Vec<_> = self.rows.drain().collect();
        rows.retain(|(key, _)| matches!(key[name_index], KeyValue::Name(_)));
        rows.sort_unstable_by(|left, right| left.0[name_index].cmp(&right.0[name_index]));
        let names = rows
            .iter()
            .filter_map(|(key, rates)| match &key[name_index] {
                KeyValue::Name(name) => Some((name, rates.pps)),
                _ => None,
            });
        let label_counts = compute_label_counts(&names.collect::<Vec<_>>(), fan_out);
        for ((mut key, rates), label_count) in rows.into_iter().zip(label_counts) {
            if let KeyValue::Name(name) = &mut key[name_index] {
                name.truncate(label_count);
            }
            *self.rows.entry(key).or_default() += rates;
        }
    }
}

#[cfg(test)]
mod tests;
