//! Draws the values of one field, from one random word each.
//!
//! Every distribution compiles to the same form: half of the word picks a segment of indexes from an
//! alias table, the other half an index in that segment, and a mapping turns the index into a value.

use std::collections::HashMap;

use rand::{Rng, RngExt};

use super::Random;
use super::alias::AliasTable;
use crate::flow::distribution::{Component, Distribution};
use crate::flow::pool::Pool;

/// A Zipf segment that starts at rank `r` holds `r / 24` equally likely ranks, and at least one.
/// So the first 48 ranks and each segment's total are exact, any one rank is within 2.1% at exponent 1,
/// and 2^24 ranks need 370 segments.
const ZIPF_SEGMENT_DIVISOR: u32 = 24;

/// The indexes `first..=first + span`.
#[derive(Clone, Copy, Debug)]
struct Segment {
    first: u32,
    span: u32,
    mapping_index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Mapping {
    /// Adds the index to a base.
    Offset(u128),
    /// Takes the index as a rank.
    Pool(Pool),
    /// Ignores the index, and draws from a range of more than 2^32 values.
    Wide { first: u128, span: u128 },
}

/// A compiled [`Distribution`].
#[derive(Debug)]
pub(crate) struct Sampler {
    table: AliasTable,
    segments: Box<[Segment]>,
    mappings: Box<[Mapping]>,
}

/// Splits a random word into its high and low halves.
#[expect(clippy::cast_possible_truncation, reason = "takes the low half")]
#[inline]
fn split_word(word: u64) -> (u32, u32) {
    ((word >> 32) as u32, word as u32)
}

impl Segment {
    #[inline]
    fn draw_index(self, random_bits: u32) -> u32 {
        self.first + split_word(u64::from(random_bits) * (u64::from(self.span) + 1)).0
    }
}

impl Mapping {
    #[inline]
    fn get_value(&self, index: u32, random: &mut Random) -> u128 {
        match *self {
            Self::Offset(base) => base + u128::from(index),
            Self::Pool(ref pool) => pool.get_value(index),
            Self::Wide { first, span } if span & span.wrapping_add(1) == 0 => {
                first + (random.random::<u128>() & span)
            }
            Self::Wide { first, span } => first + random.random_range(0..=span),
        }
    }
}

impl Sampler {
    pub(crate) fn new(distribution: &Distribution) -> Self {
        let (mut weights, mut segments, mut mappings) = (Vec::new(), Vec::new(), Vec::new());
        let mut mapping_indexes = HashMap::new();
        for (component, probability) in &distribution.components {
            let (mapping, first, span, exponent) = match *component {
                Component::Uniform(ref range) => {
                    let (mapping, first, span) =
                        index_range(*range.start(), range.end() - range.start());
                    (mapping, first, span, 0.0)
                }
                Component::Zipf {
                    first,
                    count,
                    exponent,
                } => {
                    let (mapping, first, span) = index_range(first, (count - 1).into());
                    (mapping, first, span, exponent)
                }
                Component::Pool { pool, exponent } => {
                    (Mapping::Pool(pool), 0, pool.count() - 1, exponent)
                }
            };
            #[expect(
                clippy::cast_possible_truncation,
                reason = "MAX_DISTRIBUTION_COMPONENTS"
            )]
            let mapping_index = *mapping_indexes.entry(mapping).or_insert_with(|| {
                mappings.push(mapping);
                mappings.len() as u32 - 1
            });
            for (rank, span, share) in split_ranks(span, exponent) {
                weights.push(probability * share);
                segments.push(Segment {
                    first: first + rank,
                    span,
                    mapping_index,
                });
            }
        }
        Self {
            table: AliasTable::new(&weights),
            segments: segments.into(),
            mappings: mappings.into(),
        }
    }

    /// Returns the only value, if there is just one.
    pub(super) fn get_constant(&self) -> Option<u128> {
        match (&*self.segments, &*self.mappings) {
            ([Segment { first, span: 0, .. }], [Mapping::Offset(base)]) => {
                Some(base + u128::from(*first))
            }
            _ => None,
        }
    }

    /// Calls `store` with a fresh value for each of `targets`. The common shapes have loops of their
    /// own, with no branch on the shape inside.
    #[inline]
    pub(super) fn fill<T>(
        &self,
        random: &mut Random,
        targets: &mut [T],
        store: impl Fn(&mut T, u128),
    ) {
        match (&*self.segments, &*self.mappings) {
            (&[segment], &[Mapping::Offset(base)]) => {
                for target in targets {
                    store(
                        target,
                        base + u128::from(segment.draw_index(random.next_u32())),
                    );
                }
            }
            (_, &[Mapping::Offset(base)]) => {
                for target in targets {
                    store(target, base + u128::from(self.draw_index(random).0));
                }
            }
            (_, &[Mapping::Pool(pool)]) => {
                for target in targets {
                    store(target, pool.get_value(self.draw_index(random).0));
                }
            }
            (_, mappings) => {
                for target in targets {
                    let (index, mapping_index) = self.draw_index(random);
                    store(
                        target,
                        mappings[mapping_index as usize].get_value(index, random),
                    );
                }
            }
        }
    }

    /// Returns an index, and which of `mappings` applies to it.
    #[inline]
    fn draw_index(&self, random: &mut Random) -> (u32, u32) {
        let (high_bits, low_bits) = split_word(random.next_u64());
        let segment = self.segments[self.table.draw_index(high_bits) as usize];
        (segment.draw_index(low_bits), segment.mapping_index)
    }
}

/// Returns the mapping, first index and index span for the values `first..=first + span`.
/// Ranges with the same high 96 bits get the same mapping, so most fields need only one.
fn index_range(first: u128, span: u128) -> (Mapping, u32, u32) {
    #[expect(clippy::cast_possible_truncation, reason = "takes the low 32 bits")]
    let low_bits = first as u32;
    match u32::try_from(span) {
        Ok(span) if low_bits.checked_add(span).is_some() => (
            Mapping::Offset(first - u128::from(low_bits)),
            low_bits,
            span,
        ),
        Ok(span) => (Mapping::Offset(first), 0, span),
        Err(_) => (Mapping::Wide { first, span }, 0, 0),
    }
}

/// Divides the Zipf ranks `0..=last_rank` into segments: first rank, span and probability.
fn split_ranks(last_rank: u32, exponent: f64) -> Vec<(u32, u32, f64)> {
    if exponent == 0.0 {
        return vec![(0, last_rank, 1.0)];
    }
    let mut segments = Vec::new();
    let mut next_rank = Some(0);
    while let Some(rank) = next_rank.filter(|&rank| rank <= last_rank) {
        let span = (rank / ZIPF_SEGMENT_DIVISOR)
            .saturating_sub(1)
            .min(last_rank - rank);
        // The midpoint rule: its relative error is below 0.02% at exponent 1.
        let midpoint = f64::from(rank) + 1.0 + f64::from(span) / 2.0;
        segments.push((rank, span, f64::from(span + 1) * midpoint.powf(-exponent)));
        next_rank = rank.checked_add(span + 1);
    }
    let total: f64 = segments.iter().map(|segment| segment.2).sum();
    for segment in &mut segments {
        segment.2 /= total;
    }
    segments
}
