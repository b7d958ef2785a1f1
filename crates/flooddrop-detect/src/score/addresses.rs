//! The signals of addresses that contradict what the baseline knows about them.

use std::collections::HashSet;

use flooddrop_core::{Field, PacketHeader, Prefix};
use itertools::Itertools;

use super::sample::{VectorSample, multiply_strengths};
use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::prefix_set::{PrefixSet, cover_addresses};
use crate::protocols::get_ttl_band;
use crate::statistics::{Headers, count_headers, count_values};

/// The most source networks of one vector that are looked up in the baseline.
const MAX_COMPARED_NETWORK_COUNT: usize = 16;
/// A service may use all addresses that differ only in this many bits.
const BLOCK_BIT_COUNT: u32 = 16;
const TTL: Dimension = Dimension::Field(Field::Ttl);

/// Returns the number of equally popular blocks of addresses that would repeat as often as the
/// destinations of `headers`.
fn estimate_block_count(headers: &Headers) -> u64 {
    let destinations = Dimension::Destination.iter_values(headers);
    let counts = count_values(destinations.map(|address| address >> BLOCK_BIT_COUNT));
    let pair_count: usize = (counts.iter().map(|(count, _)| count * (count - 1) / 2)).sum();
    (headers.len().pow(2) / 2 / (pair_count + 1)) as u64
}

/// Returns the lowest and the highest TTL of `headers`, without outliers, if there are enough of them.
fn find_ttl_bounds(headers: &Headers) -> Option<(u128, u128)> {
    let values = TTL.sort_values(headers);
    let outlier_count = values.len() / PARAMETERS.outlier_divisor;
    (values.len() >= PARAMETERS.min_reference_count).then(|| {
        (
            values[outlier_count],
            values[values.len() - 1 - outlier_count],
        )
    })
}

/// Returns whether the sources of `headers` differ in their TTLs, and each that repeats keeps its own.
/// Only real hosts do that.
fn has_ttl_per_source(headers: &Headers) -> bool {
    let source_count = count_values(headers.iter().map(|header| header.src_addr)).len();
    count_values(TTL.iter_values(headers)).len() > 1
        && count_values(headers.iter().map(|header| (header.src_addr, header.ttl))).len()
            == source_count
}

impl VectorSample<'_> {
    /// The sources are in networks that the service knows, and their TTLs are not those networks'.
    pub(super) fn measure_ttl_mismatch(&self) -> u64 {
        if self.baseline.is_starting_up {
            return 0;
        }
        let sources = self.headers.iter().map(|header| header.src_addr).collect();
        let networks = (cover_addresses(self.first.family(), sources).into_iter())
            .filter(|(_, count)| *count >= PARAMETERS.min_reference_count)
            .k_largest_by_key(MAX_COMPARED_NETWORK_COUNT, |(_, count)| *count);
        let counts = networks.filter_map(|(network, _)| self.count_mismatched_ttls(network));
        (PARAMETERS.score.dominant_share).scale_share(counts.sum(), self.header_count())
    }

    /// Counts the headers from `network` that no change of its route explains. A new route shifts the
    /// TTLs, but keeps their initial value and their narrow spread.
    fn count_mismatched_ttls(&self, network: Prefix) -> Option<u64> {
        let is_inside = |header: &&PacketHeader| {
            network.contains(header.family(), header.src_addr) && self.vector.shares_service(header)
        };
        let own = self.headers.iter().copied().filter(is_inside).collect_vec();
        let (own_low, own_high) = find_ttl_bounds(&own).filter(|_| !has_ttl_per_source(&own))?;
        let usual = (self.baseline.headers.iter().copied().filter(is_inside)).collect_vec();
        let (low, high) = find_ttl_bounds(&usual)
            .filter(|(low, high)| high - low <= PARAMETERS.score.max_hop_spread)?;
        // Other hosts of a network may have any TTL, so the known hosts themselves must be among the sources.
        let hosts = Dimension::Source.sort_values(&usual);
        let sources = Dimension::Source.iter_values(&own);
        if sources
            .filter(|source| hosts.binary_search(source).is_ok())
            .count()
            < PARAMETERS.score.min_known_host_count
                + own.len() / PARAMETERS.score.known_host_divisor
        {
            return None;
        }
        let is_spread = own_high - own_low > high - low + PARAMETERS.score.max_hop_spread;
        let bands = count_values(usual.iter().map(|header| get_ttl_band(header)));
        Some(count_headers(&own, |header| {
            let is_usual_band = bands.iter().any(|(_, band)| *band == get_ttl_band(header));
            !TTL.is_within(header, (low, high)) && (is_spread || !is_usual_band)
        }))
    }

    /// Requests go to networks that never repeat, although those of the service's clients do. No
    /// client learns so many addresses, whereas replies go to as many subscribers.
    pub(super) fn measure_unused_destinations(&self) -> u64 {
        let population = estimate_block_count(self.headers);
        if PARAMETERS.score.unused_population.scale_value(population) == 0 {
            return 0;
        }
        // The service's own packets divide a flooded prefix into vectors, each the sibling of a prefix
        // that contains the service. That prefix then has packets to new addresses too.
        let destinations = self.vector.cover_destinations();
        let parents: PrefixSet = (destinations.iter())
            .map(|prefix| prefix.truncate(prefix.length().saturating_sub(1)))
            .collect();
        let [current_count, usual_count] = [self.shared, &self.baseline.headers].map(|headers| {
            let mut siblings = headers.to_vec();
            siblings.retain(|header| {
                self.vector.shares_service(header)
                    && parents.contains_destination(header)
                    && !destinations.contains_destination(header)
            });
            let addresses = Dimension::Destination.iter_values(&siblings);
            count_values(addresses.map(|address| address >> BLOCK_BIT_COUNT)).len()
        });
        let is_divided = current_count >= usual_count + PARAMETERS.min_reference_count;
        // The clients of a service that moves next to its old prefix return, or are in its usual networks.
        let get_network = |header: &PacketHeader| header.src_addr >> 120;
        let known: HashSet<_> = (self.reference.service.iter().copied().map(get_network)).collect();
        let is_random = self.measure_unique_sources() > PARAMETERS.majority_percent
            && self.measure_dominance(|header| !known.contains(&get_network(header)))
                > PARAMETERS.majority_percent
            && PARAMETERS.score.spoofed_population.scale_value(population)
                > PARAMETERS.majority_percent;
        let networks = if is_divided || is_random {
            parents
        } else {
            destinations
        };
        let usual =
            &self.select_at_destinations(&networks, |header| self.vector.shares_service(header));
        let has_few_addresses = usual.len() >= PARAMETERS.min_reference_count
            && estimate_block_count(usual) * PARAMETERS.score.population_ratio < population;
        let is_request = self.first.has_field(Field::DstPort)
            && !self.vector.is_reply()
            && !self.vector.has_scattered_ports();
        multiply_strengths([
            PARAMETERS.score.unused_population.scale_value(population),
            100 - self.measure_conversation().max(self.established),
        ]) * u64::from(is_request && has_few_addresses)
    }
}
