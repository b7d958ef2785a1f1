//! What the source addresses of some headers say: whether they are a few clients, or whole networks.
//!
//! Each address counts once. Its packets are not independent evidence of where a flood comes from.

use flooddrop_core::{Family, PacketHeader};

use crate::region::{BitPattern, MaskField, Region};

/// The odds against chance, in bits, that make a group of addresses a network.
const MIN_NETWORK_BITS: usize = 24;
/// A shorter prefix is a region of the world, from which legitimate traffic may shift to a site.
pub(super) const MIN_NETWORK_LENGTH: u32 = 7;
/// Fewer addresses may lie in a quarter of their network by chance.
const MIN_SPANNING_ADDRESS_COUNT: usize = 10;
/// Tunnels and transfers have at most about this many sources.
pub(super) const MAX_CLIENT_COUNT: usize = 64;

/// Returns the longest disjoint prefixes that hold far more source addresses of `headers` than the
/// address space around them does.
pub(super) fn find_source_networks(headers: &[&PacketHeader]) -> Vec<BitPattern> {
    let mut addresses: Vec<_> = headers.iter().map(|header| header.src_addr).collect();
    addresses.sort_unstable();
    addresses.dedup();
    let mut networks = Vec::new();
    if let Some(header) = headers.first() {
        // Every global IPv6 address lies in 2000::/3.
        let known_length = if header.family() == Family::V6 { 3 } else { 0 };
        search_subtree(&addresses, known_length, &mut networks);
        if has_few_clients(headers) {
            let region = Region::from_header(header);
            networks.retain(|network| {
                !region
                    .with_pattern(MaskField::Source, *network)
                    .has_short_source()
            });
        }
    }
    networks
}

/// Adds the networks among the sorted `addresses`, whose first `known_length` bits are equal by
/// construction. Returns the number of addresses in them.
fn search_subtree(addresses: &[u128], known_length: u32, networks: &mut Vec<BitPattern>) -> usize {
    let [first, _, .., last] = *addresses else {
        return 0;
    };
    let length = (first ^ last).leading_zeros();
    let previous_count = networks.len();
    let halves =
        addresses.split_at(addresses.partition_point(|address| address << length >> 127 == 0));
    let inner_count: usize = <[_; 2]>::from(halves)
        .into_iter()
        .map(|half| {
            // A few other clients nearby do not make a network less dense.
            let is_dominant = half.len() * 8 > addresses.len() * 7;
            search_subtree(
                half,
                if is_dominant {
                    known_length
                } else {
                    length + 1
                },
                networks,
            )
        })
        .sum();
    let empty_bits = length.saturating_sub(known_length) as usize;
    if inner_count * 4 > addresses.len() * 3
        || empty_bits < 3
        || length < MIN_NETWORK_LENGTH
        || (addresses.len() - 1) * empty_bits < MIN_NETWORK_BITS
    {
        return inner_count;
    }
    let margin_bits = if addresses.len() < MIN_SPANNING_ADDRESS_COUNT {
        2
    } else {
        0
    };
    networks.truncate(previous_count);
    networks.push(BitPattern::new(
        first,
        MaskField::Source.build_mask(first ^ last) << margin_bits,
    ));
    addresses.len()
}

/// Returns whether half of `headers` come from a few source addresses, which repeat.
pub(super) fn has_few_clients(headers: &[&PacketHeader]) -> bool {
    let repeats = count_by_source(headers)
        .into_iter()
        .filter(|count| *count > 1);
    repeats.clone().count() <= MAX_CLIENT_COUNT && repeats.sum::<usize>() * 2 >= headers.len()
}

/// Removes a source condition so short that a few clients may meet it by chance.
pub(super) fn remove_short_source(region: Region) -> Region {
    if region.has_short_source() {
        region.with_pattern(MaskField::Source, BitPattern::ANY)
    } else {
        region
    }
}

/// Returns whether one address sent most of `headers`.
pub(super) fn has_dominant_source(headers: &[&PacketHeader]) -> bool {
    count_by_source(headers)
        .iter()
        .any(|count| count * 2 > headers.len())
}

fn count_by_source(headers: &[&PacketHeader]) -> Vec<usize> {
    let mut addresses: Vec<_> = headers.iter().map(|header| header.src_addr).collect();
    addresses.sort_unstable();
    addresses.chunk_by(PartialEq::eq).map(<[_]>::len).collect()
}
