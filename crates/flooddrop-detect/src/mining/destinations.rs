//! Chooses the destinations of a vector's rules: where its flood was seen, and nowhere else.
//!
//! A sample of 200 headers looks evenly spread whether the flood has 400 addresses in a /8 or all of
//! it. Only repeated *blocks*, the networks of single customers, tell the two apart.

use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, Prefix};
use itertools::Itertools;

use super::Miner;
use super::specificity::{EIGHTH_BITS, QUARTER_BITS, has_victim_in_each_part};
use crate::candidate::{Candidate, MAX_RULES_PER_CANDIDATE};
use crate::memory::RememberedVector;
use crate::parameters::PARAMETERS;
use crate::prefix_set::{PrefixSet, cover_addresses, get_block, get_host_prefix, join_prefixes};
use crate::statistics::{Headers, count_values};

/// A prefix of up to this many blocks is no large part of the address space, and needs no test.
const MAX_UNTESTED_BLOCK_COUNT: f64 = 4.0;
/// This many headers without a repeated block show over 8,000 blocks, which rules could not list.
const CONCLUSIVE_HEADER_COUNT: f64 = 320.0;
/// With this many times the square root of a prefix's blocks, a flood at a sixteenth of them repeats 18.
const MIN_HEADERS_PER_ROOT: f64 = 1.5;
/// This many addresses of one block are a part of its carpet bombing.
const MIN_CARPET_ADDRESS_COUNT: usize = 3;

/// Sampling finds 99% of equally attacked destinations with this many headers for each.
const HEADERS_PER_DESTINATION: f64 = 4.6;
/// The time that this may take, of the 3 s in which a flood must be dropped.
const MAX_LISTING_DURATION_S: f64 = 2.0;
/// A site's table holds 8,192 active rules. One flood may have half of them, or all if it needs each.
const MAX_LISTED_COUNT: usize = 4096;
const MAX_SPREAD_PREFIX_COUNT: usize = 8000;
/// Each destination leaks until it is sampled, so a list of this many passes as many packets as a
/// flood of 20 Mpps before its first rule.
const MAX_QUICKLY_LISTED_COUNT: f64 = 512.0;
/// A flood below the site's threshold is listed in several vectors, each of which needs the fleet's
/// confirmation. A list must then have this much time to spare, if a wide rule is harmless.
const SLOW_LISTING_MARGIN: f64 = 3.0;
/// After this long, a flood whose destinations can be listed in time repeats most of those that remain.
const MAX_SPREAD_DURATION: Duration = Duration::from_secs(1);

/// How much of a prefix a flood reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Density {
    /// At least half of its blocks.
    Dense,
    Sparse,
    /// The sample is too small to tell.
    Unknown,
}

/// How often a sample has each of its values.
#[expect(clippy::struct_field_names, reason = "the suffix is the unit")]
struct Frequencies {
    header_count: f64,
    distinct_count: f64,
    /// The values that it has once, and twice.
    single_count: f64,
    double_count: f64,
}

impl Frequencies {
    fn new<T: Ord>(values: impl Iterator<Item = T>) -> Self {
        let counts = count_values(values).into_iter().map(|(count, _)| count);
        let counts = counts.collect_vec();
        let count_equal = |count| counts.iter().filter(|own| **own == count).count() as f64;
        Self {
            header_count: counts.iter().sum::<usize>() as f64,
            distinct_count: counts.len() as f64,
            single_count: count_equal(1),
            double_count: count_equal(2),
        }
    }

    fn is_mostly_repeated(&self) -> bool {
        4.0 * self.single_count <= self.header_count
    }

    /// Returns Chao's estimate of the number of values, raised by `deviation_count` standard deviations.
    fn estimate_population(&self, deviation_count: f64) -> f64 {
        let double_count = self.double_count - deviation_count * self.double_count.sqrt();
        // Without values that are there twice, only a mostly repeated sample sets a bound.
        let min_divisor = if self.is_mostly_repeated() {
            1.0
        } else {
            f64::EPSILON
        };
        let unseen_count = self.single_count.powi(2) / (2.0 * double_count.max(min_divisor));
        self.distinct_count + unseen_count
    }

    /// Returns a number of values that the population exceeds, except once in about 50 samples.
    fn estimate_min_population(&self) -> f64 {
        // The upper confidence limit of a Poisson count, which holds for a count of 0 too.
        let double_count = (self.double_count.sqrt() + 1.0).powi(2) + 3.0;
        self.distinct_count + self.single_count.powi(2) / (2.0 * double_count)
    }
}

fn count_blocks(prefix: Prefix) -> f64 {
    let block_length = get_block(Prefix::new(prefix.family(), 0, u8::MAX)).length();
    2_f64.powi(block_length.saturating_sub(prefix.length()).into())
}

fn is_wide(prefix: &Prefix) -> bool {
    count_blocks(*prefix) > MAX_UNTESTED_BLOCK_COUNT
}

/// Returns whether the site is in the middle of listing the destinations of `vector`.
fn is_being_listed(vector: &RememberedVector, now: MonotonicTime) -> bool {
    vector.candidate.selector.destinations.len() >= PARAMETERS.min_sample_count
        && vector.is_spreading(now)
}

/// Estimates the density of a flood inside `prefix` from its sampled `blocks`.
fn estimate_density(prefix: Prefix, blocks: &Frequencies) -> Density {
    let block_count = count_blocks(prefix);
    let min_header_count = CONCLUSIVE_HEADER_COUNT.min(MIN_HEADERS_PER_ROOT * block_count.sqrt());
    if block_count <= MAX_UNTESTED_BLOCK_COUNT || 2.0 * blocks.distinct_count >= block_count {
        Density::Dense
    } else if blocks.is_mostly_repeated() || 2.0 * blocks.estimate_population(1.5) < block_count {
        Density::Sparse
    } else if blocks.header_count >= min_header_count {
        Density::Dense
    } else {
        Density::Unknown
    }
}

/// Returns whether most `blocks` of the sorted `hosts` are there once, and the others repeat at different
/// addresses. Those may be small carpets inside a large one, which then only looks sparse.
fn may_have_hot_spots(hosts: &[Prefix], blocks: &Frequencies) -> bool {
    let host_count = hosts.iter().dedup().count() as f64;
    2.0 * blocks.single_count > blocks.distinct_count
        && host_count - blocks.distinct_count > blocks.header_count - host_count
}

/// Returns a prefix for each of `parts`, or shorter ones if a candidate cannot list them. The unprotected
/// parts of those get no rules.
fn shorten_prefixes(parts: Vec<Prefix>) -> PrefixSet {
    let mut prefixes = PrefixSet::from(parts);
    while prefixes.len() > MAX_RULES_PER_CANDIDATE {
        let length = prefixes.iter().map(Prefix::length).max().unwrap_or(1) - 1;
        prefixes = (prefixes.iter().map(|prefix| prefix.truncate(length))).collect();
    }
    prefixes
}

/// Returns the sampled `hosts`, which are sorted, or their common prefix in each carpet-bombed block.
/// The flood is known at the `known` prefixes too, which count as further samples.
fn cover_blocks(hosts: &[Prefix], known: &PrefixSet) -> Vec<Prefix> {
    let blocks = hosts.chunk_by(|left, right| get_block(*left) == get_block(*right));
    let blocks = blocks
        .map(|block| {
            let known = known.intersect_prefix(get_block(block[0]));
            count_values(block.iter().copied().chain(known))
        })
        .collect_vec();
    let addresses = blocks.iter().flatten();
    let repeat_count: usize = addresses.clone().map(|(count, _)| count - 1).sum();
    let neighbor_count = addresses.count() - blocks.len();
    // Otherwise the first sample of each of many carpets would get a rule of its own.
    let has_carpets = neighbor_count > repeat_count.max(MIN_CARPET_ADDRESS_COUNT);
    let cover_block = |block: &Vec<(usize, Prefix)>| {
        let addresses = block.iter().map(|(_, host)| *host);
        let single_count = block.iter().filter(|(count, _)| *count == 1).count();
        if single_count >= MIN_CARPET_ADDRESS_COUNT {
            Vec::from_iter(addresses.reduce(join_prefixes))
        } else if has_carpets && single_count == block.len() {
            vec![get_block(block[0].1)]
        } else {
            (addresses.filter(|host| hosts.binary_search(host).is_ok())).collect()
        }
    };
    blocks.iter().flat_map(cover_block).collect()
}

/// Returns the destinations of `headers`, sorted.
pub(super) fn sort_hosts(headers: &Headers) -> Vec<Prefix> {
    let hosts = headers.iter().map(|header| get_host_prefix(header));
    hosts.sorted_unstable().collect()
}

/// Returns the part of the sorted `hosts` that lies in `prefix`.
fn select_hosts(hosts: &[Prefix], prefix: Prefix) -> &[Prefix] {
    let rest = &hosts[hosts.partition_point(|host| *host < prefix)..];
    &rest[..rest.partition_point(|host| prefix.covers(host))]
}

/// Returns the number of destinations that `headers_per_s` show in time.
fn count_listable(headers_per_s: f64) -> f64 {
    (MAX_LISTED_COUNT as f64).min(headers_per_s * MAX_LISTING_DURATION_S / HEADERS_PER_DESTINATION)
}

impl Miner<'_> {
    /// Returns whether the site shares every passing header, so that no flood gets more of them once
    /// the others have rules.
    fn lacks_headers(&self) -> bool {
        count_listable(self.headers_per_s) < MAX_QUICKLY_LISTED_COUNT
    }

    /// Returns whether the site can sample `destination_count` destinations in time, of which `hosts` is
    /// a sample. Otherwise only a wider rule keeps the promise to drop the flood, which comes before all
    /// limits on collateral.
    fn can_list(&self, destination_count: f64, hosts: &[Prefix]) -> bool {
        let share = if self.lacks_headers() {
            (hosts.len() as f64 / self.passing_count as f64).min(1.0)
        } else {
            1.0
        };
        destination_count <= count_listable(self.headers_per_s * share)
    }

    /// Returns whether `hosts` are spread too thinly over several protected `parts` to list those.
    fn is_thinly_spread(&self, parts: &[Prefix], hosts: &[Prefix]) -> bool {
        let find_part = |host: &Prefix| parts.partition_point(|part| part <= host);
        let population = Frequencies::new(hosts.iter().map(find_part)).estimate_population(0.0);
        parts.len() <= MAX_SPREAD_PREFIX_COUNT
            && !self.can_list(population.min(parts.len() as f64), hosts)
    }

    /// Returns whether `flood` has so many `hosts` throughout `prefix` that a list would be late, or leak
    /// far more than one rule, and that rule would harm no address that is not attacked.
    fn is_harmless_carpet(
        &self,
        prefix: Prefix,
        hosts: &[Prefix],
        signature: &Match,
        flood: &Headers,
    ) -> bool {
        let blocks = Frequencies::new(hosts.iter().map(|host| get_block(*host)));
        let is_slow = self.lacks_headers()
            && !self.can_list(SLOW_LISTING_MARGIN * blocks.estimate_population(0.0), hosts);
        (is_slow || blocks.estimate_min_population() > MAX_QUICKLY_LISTED_COUNT)
            && self.protected.is_undivided(prefix)
            && has_victim_in_each_part(prefix, EIGHTH_BITS, hosts)
            && self.matches_no_service(signature, flood, prefix)
    }

    /// Returns destinations for the further `hosts` of `vector`, unless its list does not converge.
    fn extend_list(&self, vector: &RememberedVector, hosts: &[Prefix]) -> Option<PrefixSet> {
        let known = &vector.candidate.selector.destinations;
        let is_unbounded = vector.get_spread_duration(self.now) >= MAX_SPREAD_DURATION
            && hosts.len() >= PARAMETERS.min_sample_count
            && hosts.iter().all_unique();
        (!is_unbounded && known.len() < MAX_LISTED_COUNT)
            .then(|| self.select_reached(cover_blocks(hosts, known), hosts))
    }

    /// Returns destinations for the further headers of `vector` in `flood`, unless they may fill a wide
    /// prefix. A list of their addresses would then never end.
    pub(super) fn list_further_destinations(
        &self,
        vector: &RememberedVector,
        flood: &Headers,
    ) -> Option<PrefixSet> {
        let addresses = flood.iter().map(|header| header.dst_addr).collect();
        let cover = cover_addresses(flood.first()?.family(), addresses).into_iter();
        let cover: PrefixSet = cover.map(|(prefix, _)| prefix).collect();
        if is_being_listed(vector, self.now) || !cover.iter().any(is_wide) {
            return self.extend_list(vector, &sort_hosts(flood));
        }
        (self.confine_cover(&cover, &vector.candidate.signature, flood))
            .filter(|destinations| !destinations.iter().any(is_wide))
    }

    /// Returns the further destinations of `flood`, if the site is listing them. The listed ones no longer
    /// repeat in the sample, so its density would be overestimated.
    fn continue_list(&self, flood: &Headers) -> Option<PrefixSet> {
        let vector = self.memory.iter().find(|vector| {
            let Candidate {
                selector,
                signature,
                ..
            } = &vector.candidate;
            is_being_listed(vector, self.now)
                && flood.iter().all(|header| signature.may_match(header))
                && flood.iter().any(|header| selector.matches(header))
        })?;
        let mut hosts = sort_hosts(flood);
        let known = &vector.candidate.selector.destinations;
        hosts.retain(|host| known.intersect_prefix(*host).next().is_none());
        (self.extend_list(vector, &hosts)).filter(|destinations| !destinations.is_empty())
    }

    /// Returns the prefix around `cover`, if its `hosts` are each sampled too seldom to be listed. The
    /// parts of `cover` are then accidents of the sample, and each alone would seem easy to list.
    fn cover_sparse_victims(&self, cover: &PrefixSet, hosts: &[Prefix]) -> Option<Prefix> {
        let prefix = cover.get_covering_prefix()?;
        let hosts = select_hosts(hosts, prefix);
        let blocks = Frequencies::new(hosts.iter().map(|host| get_block(*host)));
        (self.lacks_headers()
            && 2.0 * blocks.distinct_count > blocks.header_count
            && estimate_density(prefix, &blocks) == Density::Sparse
            && !self.can_list(blocks.estimate_population(0.0), hosts)
            && has_victim_in_each_part(prefix, QUARTER_BITS, hosts)
            && self.protected.is_undivided(prefix))
        .then_some(prefix)
    }

    /// Returns the protected parts of `cover` that `flood` has reached, or `None` if that takes more headers.
    pub(super) fn confine_cover(
        &self,
        cover: &PrefixSet,
        signature: &Match,
        flood: &Headers,
    ) -> Option<PrefixSet> {
        if cover.iter().any(is_wide)
            && let Some(destinations) = self.continue_list(flood)
        {
            return Some(destinations);
        }
        let hosts = sort_hosts(flood);
        if let Some(prefix) = self.cover_sparse_victims(cover, &hosts) {
            return Some(vec![prefix].into());
        }
        let (mut prefixes, mut scattered, mut undecided_count) = (Vec::new(), Vec::new(), 0);
        for prefix in cover.iter() {
            let parts = self.protected.intersect_prefix(*prefix).collect_vec();
            if parts.len() > 1 && self.is_thinly_spread(&parts, select_hosts(&hosts, *prefix)) {
                prefixes.extend(parts);
                continue;
            }
            for part in &parts {
                let inside = select_hosts(&hosts, *part);
                // A few headers do not show more of their customer than their own addresses.
                if parts.len() > 1
                    && (inside.len() < 2 * MIN_CARPET_ADDRESS_COUNT || inside.iter().all_equal())
                {
                    scattered.extend(inside);
                    continue;
                }
                let blocks = Frequencies::new(inside.iter().map(|host| get_block(*host)));
                let can_grow = blocks.header_count < 2.0 * CONCLUSIVE_HEADER_COUNT;
                match estimate_density(*part, &blocks) {
                    _ if inside.is_empty() => {}
                    _ if self.is_harmless_carpet(*part, inside, signature, flood) => {
                        prefixes.push(*part);
                    }
                    Density::Sparse
                        if can_grow
                            && self.can_list(blocks.estimate_population(0.0), inside)
                            && may_have_hot_spots(inside, &blocks) =>
                    {
                        undecided_count += inside.len();
                    }
                    Density::Sparse if self.can_list(blocks.estimate_population(0.0), inside) => {
                        scattered.extend(inside);
                    }
                    // The estimate may be too high by chance.
                    Density::Sparse
                        if can_grow && self.can_list(blocks.estimate_population(-2.0), inside) =>
                    {
                        undecided_count += inside.len();
                    }
                    Density::Dense | Density::Sparse => prefixes.push(*part),
                    Density::Unknown => undecided_count += inside.len(),
                }
            }
        }
        let listed = self.select_reached(cover_blocks(&scattered, &PrefixSet::default()), &hosts);
        prefixes.extend(
            listed
                .iter()
                .take(MAX_RULES_PER_CANDIDATE.saturating_sub(prefixes.len())),
        );
        (2 * undecided_count < flood.len()).then(|| shorten_prefixes(prefixes))
    }

    /// Returns the protected parts of `prefixes` that have one of `reached`, or as many as a candidate can have.
    pub(super) fn select_reached(
        &self,
        prefixes: impl IntoIterator<Item = Prefix>,
        reached: &[Prefix],
    ) -> PrefixSet {
        let reached = PrefixSet::from(reached.to_vec());
        (prefixes.into_iter())
            .flat_map(|prefix| self.protected.intersect_prefix(prefix))
            .filter(|part| reached.intersect_prefix(*part).next().is_some())
            .take(MAX_RULES_PER_CANDIDATE)
            .collect()
    }
}

/// Returns whether several networks make up half of `prefix`, so that its gaps are only unsampled.
pub(super) fn fills_prefix(parts: &PrefixSet, prefix: Prefix) -> bool {
    let get_share = |part: &Prefix| 0.5_f64.powi((part.length() - prefix.length()).into());
    parts.len() >= 4
        && (parts.iter()).all(|part| part.length() < prefix.family().bit_count())
        && parts.iter().map(get_share).sum::<f64>() >= 0.5
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{borrow_headers, draw_headers};

    #[test]
    fn density_follows_from_repeated_blocks() {
        for (prefix, address_count, header_count, expected) in [
            ("10.0.0.0/8", 400, 170, Density::Sparse),
            ("10.0.0.0/8", 2000, 400, Density::Sparse),
            ("10.0.0.0/8", 400, 24, Density::Unknown),
            ("10.0.0.0/8", 1_000_000, 400, Density::Dense),
            ("10.0.0.0/16", 40, 170, Density::Sparse),
            ("10.0.0.0/16", 2000, 170, Density::Dense),
            ("10.0.0.0/22", 3, 24, Density::Dense),
            ("2001:db8::/32", 400, 170, Density::Sparse),
        ] {
            let pool = format!("{{ over = '{prefix}', count = {address_count} }}");
            let flood = draw_headers(
                header_count,
                &format!("protocol = 'udp'; dst_addr = {pool}"),
            );
            let hosts = sort_hosts(&borrow_headers(&flood));
            let blocks = Frequencies::new(hosts.into_iter().map(get_block));
            let density = estimate_density(prefix.parse().unwrap(), &blocks);
            assert_eq!(density, expected, "{header_count} headers of {pool}");
        }
    }

    #[test]
    fn only_a_block_with_several_addresses_gets_a_prefix() {
        let parse = |text: &str| {
            text.split(' ')
                .map(|host| host.parse().unwrap())
                .collect_vec()
        };
        let hosts = parse("10.0.0.9 10.0.0.9 10.0.0.9 10.0.1.1 10.0.1.17 10.0.1.30 10.0.2.5");
        let prefixes = cover_blocks(&hosts, &parse("10.0.2.6 10.0.3.1").into());
        assert_eq!(prefixes, parse("10.0.0.9 10.0.1.0/27 10.0.2.5"));
    }
}
