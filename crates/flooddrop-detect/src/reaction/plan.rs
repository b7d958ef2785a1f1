//! The keyed quarter of the sources that a probe releases.
//!
//! The sampled sources divide the address space into strata with equally many of them, and a secret
//! key selects a quarter of the strata. The rest are a few address ranges, which every data plane
//! can already match.

use std::net::IpAddr;

use flooddrop_core::{AddressRange, Family, Match, Prefix};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A spoofed flood that guesses 8 of 32 strata has 6 right in under 0.1% of its attempts.
pub(super) const MAX_STRATUM_COUNT: usize = 32;
/// With fewer, one source that resumes by chance would decide.
const MIN_STRATUM_COUNT: usize = 8;
/// One stratum in this many is released.
const RELEASE_DIVISOR: usize = 4;

/// Of the plans that the servers of a site propose, the highest is used.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ProbePlan {
    stratum_count: u8,
    /// Random, so that the order of plans favors no selection.
    key: u64,
    /// The first address of each stratum but the first, in ascending order.
    boundaries: Vec<IpAddr>,
    /// Bit `n` is set if stratum `n` is released.
    released_mask: u32,
}

impl ProbePlan {
    /// Returns `None` if there are too few `sources`, which are distinct and ascending.
    pub(super) fn new(family: Family, sources: &[u128], key: u64) -> Option<Self> {
        let count = sources.len().min(MAX_STRATUM_COUNT);
        if count < MIN_STRATUM_COUNT {
            return None;
        }
        let released = (0..count).k_smallest_by_key(count / RELEASE_DIVISOR, |index| {
            xxh3_64_with_seed(&index.to_le_bytes(), key)
        });
        Some(Self {
            stratum_count: count.try_into().ok()?,
            key,
            boundaries: (1..count)
                .map(|index| family.build_address(sources[index * sources.len() / count]))
                .collect(),
            released_mask: released.fold(0, |mask, index| mask | 1 << index),
        })
    }

    pub(super) fn is_valid(&self) -> bool {
        let count = self.count_strata();
        (MIN_STRATUM_COUNT..=MAX_STRATUM_COUNT).contains(&count)
            && self.boundaries.len() + 1 == count
            && self.boundaries.is_sorted_by(|left, right| left < right)
            && (0..count).filter(|index| self.is_released(*index)).count()
                == count / RELEASE_DIVISOR
    }

    pub(super) const fn key(&self) -> u64 {
        self.key
    }

    pub(super) const fn count_strata(&self) -> usize {
        self.stratum_count as usize
    }

    pub(super) const fn is_released(&self, stratum: usize) -> bool {
        self.released_mask >> stratum & 1 == 1
    }

    pub(super) fn find_stratum(&self, source: IpAddr) -> usize {
        self.boundaries.partition_point(|first| *first <= source)
    }

    /// Returns the parts of `matcher` whose sources stay dropped.
    pub(super) fn list_dropped_parts(&self, matcher: &Match) -> Vec<Match> {
        let Some(family) = matcher.get_family() else {
            return vec![matcher.clone()];
        };
        let [destination, source] = matcher.get_address_ranges();
        let [lowest, highest] =
            (source.unwrap_or_else(|| Prefix::new(family, 0, 0).into())).bounds();
        let get_first = |stratum: usize| {
            let boundary = self.boundaries.get(stratum.checked_sub(1)?)?;
            Some(Family::split_address(*boundary).1)
        };
        let strata = (0..self.count_strata()).collect_vec();
        (strata.chunk_by(|left, right| self.is_released(*left) == self.is_released(*right)))
            .filter(|run| !self.is_released(run[0]))
            .filter_map(|run| {
                let first = get_first(run[0]).unwrap_or(0);
                let last = get_first(run[0] + run.len())
                    .map_or(Some(u128::MAX), |next| next.checked_sub(1))?;
                let sources = AddressRange::new(family, first.max(lowest), last.min(highest))?;
                let mut part = matcher.clone();
                part.set_address_ranges([destination, Some(sources)]);
                Some(part)
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{PacketHeader, protocol};
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn parts_match_exactly_the_sources_that_are_not_released() {
        let mut random = SmallRng::seed_from_u64(1);
        for (victim, condition, source_count) in [
            ("192.0.2.1", "", 8),
            ("192.0.2.1", "", 300),
            ("192.0.2.1", "src_addr=64.0.0.0/2", 21),
            ("2001:db8::1", "", 100),
        ] {
            let mut header = PacketHeader::new(victim.parse().unwrap(), protocol::UDP);
            let family = header.family();
            let matcher: Match = format!("dst_addr={victim} {condition}").parse().unwrap();
            let sources =
                (0..source_count).map(|_| Prefix::new(family, random.random(), u8::MAX).bits());
            let sources = sources.sorted().collect_vec();
            let plan = ProbePlan::new(family, &sources, random.random()).unwrap();
            let parts = plan.list_dropped_parts(&matcher);
            assert!(plan.is_valid() && parts.len() <= 9);
            let mut released_count: usize = 0;
            for &source in &sources {
                for bits in [source - 1, source] {
                    header.src_addr = Prefix::new(family, bits, u8::MAX).bits();
                    let is_released = plan.is_released(plan.find_stratum(header.source()));
                    let is_dropped = parts.iter().any(|part| part.matches(&header));
                    assert_eq!(is_dropped, matcher.matches(&header) && !is_released);
                    released_count += usize::from(is_released && bits == source);
                }
            }
            assert!((4 * released_count).abs_diff(source_count) <= source_count / 8);
        }
    }

    #[test]
    fn each_key_releases_other_strata() {
        let sources = (1..=64).map(|index| index << 100).collect_vec();
        let build_mask = |key| {
            ProbePlan::new(Family::V4, &sources, key)
                .unwrap()
                .released_mask
        };
        assert_eq!((0..100).map(build_mask).unique().count(), 100);
        assert_eq!(ProbePlan::new(Family::V4, &sources[..7], 1), None);
    }
}
