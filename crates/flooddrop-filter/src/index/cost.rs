//! The cost model. Its unit is the time to scan one entry.
//!
//! An attacker chooses the packets, so the model assumes that each packet hits a long bucket in
//! every table.

use super::SCAN_WIDTH;
use super::digest::WINDOW_COUNT;
use super::key::Key;
use crate::pattern::{DIMENSION_COUNT, LENGTH_DIMENSION, PORT_DIMENSION};

/// Hashing a packet for one table.
pub(super) const PROBE_COST: f32 = 12.0;
/// Starting the scan of a bucket.
pub(super) const HIT_COST: f32 = 20.0;
pub(super) const TABLE_COST: f32 = PROBE_COST + HIT_COST;
/// The memory and update time of one more entry for every rule.
pub(super) const REPLICATION_COST: f32 = 16.0;

/// To avoid a bucket of this length, a rule takes a finer key even if that needs more entries.
const LONG_BUCKET_LENGTH: usize = 2 * SCAN_WIDTH;

/// Returns the cost of one entry under `key`, if the rules constrain the dimensions in
/// `dimension_set`. Bytes that neither the key nor a digest can cover cause false candidates.
pub(super) fn estimate_entry_cost(key: &Key, dimension_set: u32) -> f32 {
    let count_bytes = |dimension: usize| {
        let max_count = if dimension == LENGTH_DIMENSION { 1 } else { 2 };
        (dimension_set >> dimension & 1) * ((key.get_shift(dimension) + 5) / 8).min(max_count)
    };
    let address_counts =
        [0..4, 4..PORT_DIMENSION].map(|words| words.map(count_bytes).sum::<u32>().min(2));
    let byte_count: u32 = (PORT_DIMENSION..DIMENSION_COUNT)
        .map(count_bytes)
        .chain(address_counts)
        .sum();
    1.0 + (byte_count as usize).saturating_sub(WINDOW_COUNT).min(3) as f32
}

/// A table that a rule fits.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub(super) cell_count: u32,
    /// The length of the bucket of one of the rule's cells.
    pub(super) bucket_length: usize,
}

impl Candidate {
    const MIN_COST: usize = 2 * SCAN_WIDTH;

    #[inline]
    fn estimate_cost(&self) -> usize {
        (self.bucket_length + 1).max(SCAN_WIDTH) * (self.cell_count as usize + 1)
    }
}

/// Returns the index of the table to insert a rule into, if it fits any of `tables`.
#[inline]
pub(super) fn select_table<T>(
    tables: &[T],
    get_key: impl Fn(&T) -> &Key,
    get_candidate: impl Fn(usize) -> Option<Candidate>,
) -> Option<usize> {
    let get_candidate = |index| Some((index, get_candidate(index)?));
    let (index, cheapest) = select_cheapest((0..tables.len()).filter_map(get_candidate))?;
    // A packet in the finer cell scans both buckets, so balancing their lengths gains nothing.
    let finer = (0..tables.len())
        .filter(|&other| get_key(&tables[other]).refines(get_key(&tables[index])))
        .filter_map(get_candidate)
        .filter(|(_, other)| {
            cheapest.bucket_length >= LONG_BUCKET_LENGTH || other.cell_count <= cheapest.cell_count
        });
    Some(select_cheapest(finer).map_or(index, |(index, _)| index))
}

#[inline]
fn select_cheapest(
    mut candidates: impl Iterator<Item = (usize, Candidate)>,
) -> Option<(usize, Candidate)> {
    let mut best = candidates.next()?;
    while best.1.estimate_cost() > Candidate::MIN_COST
        && let Some(other) = candidates.next()
    {
        best = std::cmp::min_by_key(best, other, |(_, candidate)| candidate.estimate_cost());
    }
    Some(best)
}
