//! The cost model. Its unit is the time to scan one entry.
//!
//! An attacker chooses the packets, so the model assumes that each packet hits a long bucket in
//! every table.

use super::SCAN_WIDTH;
use super::key::Key;

/// Hashing a packet, and starting the scan of its bucket.
pub(super) const TABLE_COST: f32 = 30.0;
/// The memory and update time of one more entry for every rule.
pub(super) const REPLICATION_COST: f32 = 16.0;

/// A rule avoids a longer bucket than this if a finer key fits it.
const LONG_BUCKET_LENGTH: usize = 2 * SCAN_WIDTH;

/// A table that a rule fits.
#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub(super) key: &'a Key,
    pub(super) cell_count: u32,
    /// The length of the bucket of one of the rule's cells.
    pub(super) bucket_length: usize,
}

impl Candidate<'_> {
    const MIN_COST: usize = 2 * SCAN_WIDTH;

    #[inline]
    fn estimate_cost(&self) -> usize {
        (self.bucket_length + 1).max(SCAN_WIDTH) * (self.cell_count as usize + 1)
    }
}

/// Returns the index of the table to insert a rule into, if it fits any of the `table_count`.
#[inline]
pub(super) fn select_table<'a>(
    table_count: usize,
    get_candidate: impl Fn(usize) -> Option<Candidate<'a>>,
) -> Option<usize> {
    let candidates = (0..table_count).filter_map(|index| Some((index, get_candidate(index)?)));
    let (index, cheapest) = select_cheapest(candidates.clone())?;
    if cheapest.bucket_length < LONG_BUCKET_LENGTH {
        return Some(index);
    }
    // A packet in the finer cell scans both buckets, so balancing their lengths gains nothing.
    let finer = candidates.filter(|(_, other)| other.key.refines(cheapest.key));
    Some(select_cheapest(finer).map_or(index, |(index, _)| index))
}

#[inline]
fn select_cheapest<'a>(
    mut candidates: impl Iterator<Item = (usize, Candidate<'a>)>,
) -> Option<(usize, Candidate<'a>)> {
    let mut best = candidates.next()?;
    while best.1.estimate_cost() > Candidate::MIN_COST
        && let Some(other) = candidates.next()
    {
        best = std::cmp::min_by_key(best, other, |(_, candidate)| candidate.estimate_cost());
    }
    Some(best)
}
