//! Seeded random routes.

use flooddrop_bgp::{FLOWSPEC_FIELDS, FlowSpecMatch};
use flooddrop_core::{Family, Field, Prefix, TcpFlagsMatch, ValueRange};
use rand::RngExt;
use rand::rngs::StdRng;

/// Returns a prefix of at least `min_length` bits in 198.18.0.0/15 or `2001:db8::/32`.
pub(crate) fn draw_protected_prefix(rng: &mut StdRng, family: Family, min_length: u8) -> Prefix {
    let network: Prefix = match family {
        Family::V4 => "198.18.0.0/15",
        Family::V6 => "2001:db8::/32",
    }
    .parse()
    .unwrap();
    let bits = network.bits() | (rng.random::<u128>() & !network.mask());
    Prefix::new(
        family,
        bits,
        rng.random_range(min_length..=family.bit_count()),
    )
}

/// Returns up to `max_count` ranges, whose bounds are often at the edges of a value's encodings.
fn draw_ranges(rng: &mut StdRng, field: Field, max_count: usize) -> Vec<ValueRange> {
    let max_value = field.max_value();
    let mut bounds: Vec<u32> = (0..rng.random_range(1..=2 * max_count))
        .map(|_| match rng.random_range(0..8) {
            0 => [0, 255, 256, max_value][rng.random_range(0..4)].min(max_value),
            _ => rng.random_range(0..=max_value),
        })
        .collect();
    bounds.sort_unstable();
    bounds.dedup();
    let build_range =
        |pair: &[u32]| ValueRange::new(pair[0], pair[rng.random_range(0..pair.len())]);
    bounds.chunks(2).map(build_range).collect()
}

/// Returns a match with up to `max_range_count` ranges for each field.
pub(crate) fn draw_match(
    rng: &mut StdRng,
    family: Family,
    max_range_count: usize,
) -> FlowSpecMatch {
    let min_length = if family == Family::V4 { 20 } else { 44 };
    let mut matcher = FlowSpecMatch::new(draw_protected_prefix(rng, family, min_length));
    if rng.random_bool(0.4) {
        let length = rng.random_range(1..=family.bit_count());
        matcher.src_addr = Some(Prefix::new(family, rng.random(), length));
    }
    for field in FLOWSPEC_FIELDS {
        if rng.random_bool(0.35) {
            matcher
                .ranges
                .insert(field, draw_ranges(rng, field, max_range_count));
        }
    }
    if rng.random_bool(0.3) {
        let alternatives = (0..rng.random_range(1..=4)).map(|_| {
            let mask = rng.random_range(1..=u8::MAX);
            TcpFlagsMatch {
                value: rng.random::<u8>() & mask,
                mask,
            }
        });
        matcher.tcp_flags = Some(alternatives.collect());
    }
    matcher
}
