//! The cost model. Its unit is the time to scan one entry.
//!
//! An attacker chooses the packets, so the model assumes that each packet hits a long bucket in
//! every table.

use super::SCAN_WIDTH;
use super::key::Key;

/// Hashing a packet for one table.
pub(super) const PROBE_COST: f32 = 10.0;
/// Starting the scan of a bucket.
pub(super) const HIT_COST: f32 = 20.0;
pub(super) const TABLE_COST: f32 = PROBE_COST + HIT_COST;
/// The memory and update time of one more entry for every rule.
pub(super) const REPLICATION_COST: f32 = 16.0;

/// To avoid a bucket of this length, a rule takes a finer key even if that needs more entries.
const LONG_BUCKET_LENGTH: usize = 2 * SCAN_WIDTH;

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
