//! Seeded generators of fresh headers.
//!
//! Each flow generates a block of headers at a time, column by column, so that the branch on a
//! field's kind of distribution is taken once per block. A mix then draws a flow for each packet and
//! takes the next header of that flow's block. No header is used twice.

#![expect(
    clippy::inline_always,
    reason = "only inlined code is compiled for the instruction set that `pulp` selects"
)]

mod alias;
mod random;
mod sampler;
mod source;

use std::sync::Arc;

use flooddrop_core::PacketHeader;

use self::alias::AliasTable;
use self::random::Random;
pub(crate) use self::sampler::Sampler;
pub(crate) use self::source::{Column, HeaderSource};
use crate::Flow;
use crate::seed::derive_seed;

/// The number of headers that a flow generates at a time.
const BLOCK_LENGTH: usize = 64;

/// An endless stream of one flow's headers.
#[derive(Clone, Debug)]
pub struct FlowGenerator {
    source: Arc<HeaderSource>,
    random: Random,
    /// The unused headers of the current block. Not allocated until the flow sends.
    block: Vec<PacketHeader>,
}

impl FlowGenerator {
    /// Creates a stream that depends only on the scenario's seed, the flow and `stream_seed`. Give
    /// each server, and the scorer, a different `stream_seed`.
    pub fn new(flow: &Flow, stream_seed: u64) -> Self {
        Self {
            source: Arc::clone(&flow.source),
            random: Random::with_seed(derive_seed(flow.seed, &[stream_seed.into()])),
            block: Vec::new(),
        }
    }

    /// Returns the next header.
    #[inline]
    pub fn draw_header(&mut self) -> PacketHeader {
        loop {
            if let Some(header) = self.block.pop() {
                return header;
            }
            self.generate_block();
        }
    }

    /// Overwrites `headers` with the next headers.
    pub fn fill(&mut self, headers: &mut [PacketHeader]) {
        headers.fill_with(|| self.draw_header());
    }

    #[inline(never)]
    fn generate_block(&mut self) {
        self.source
            .generate_block(&mut self.random, &mut self.block, BLOCK_LENGTH);
    }
}

impl Iterator for FlowGenerator {
    type Item = PacketHeader;

    #[inline]
    fn next(&mut self) -> Option<PacketHeader> {
        Some(self.draw_header())
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (usize::MAX, None)
    }
}

/// Interleaves flows at random, packet by packet, in proportion to their rates.
#[derive(Clone, Debug)]
pub struct MixGenerator {
    generators: Vec<FlowGenerator>,
    random: Random,
    /// `None` while all rates are zero.
    table: Option<AliasTable>,
}

impl MixGenerator {
    /// Creates a mix whose rates are all zero. See [`FlowGenerator::new`] for `stream_seed`.
    pub fn new(flows: &[Flow], stream_seed: u64) -> Self {
        let flow_seeds: Vec<u128> = flows.iter().map(|flow| flow.seed.into()).collect();
        Self {
            generators: flows
                .iter()
                .map(|flow| FlowGenerator::new(flow, stream_seed))
                .collect(),
            random: Random::with_seed(derive_seed(stream_seed, &flow_seeds)),
            table: None,
        }
    }

    /// Sets each flow's finite, non-negative rate, in any unit.
    ///
    /// # Panics
    ///
    /// If `rates` does not have one element per flow.
    pub fn set_rates(&mut self, rates: &[f64]) {
        assert_eq!(rates.len(), self.generators.len(), "one rate per flow");
        self.table = rates
            .iter()
            .any(|&rate| rate > 0.0)
            .then(|| AliasTable::new(rates));
    }

    /// Writes fresh headers and the index of each one's flow. Returns how many: the length of the
    /// shorter slice, or 0 while all rates are zero.
    pub fn fill(&mut self, headers: &mut [PacketHeader], flow_indexes: &mut [u32]) -> usize {
        let Some(table) = &self.table else {
            return 0;
        };
        let count = headers.len().min(flow_indexes.len());
        pulp::Arch::new().dispatch(FlowChoice {
            table,
            random: &mut self.random,
            flow_indexes: &mut flow_indexes[..count],
        });
        for (header, &mut flow_index) in headers.iter_mut().zip(flow_indexes) {
            *header = self.generators[flow_index as usize].draw_header();
        }
        count
    }
}

/// Unlike a closure, this is always inlined into the function of the selected instruction set.
struct FlowChoice<'a> {
    table: &'a AliasTable,
    random: &'a mut Random,
    flow_indexes: &'a mut [u32],
}

impl pulp::WithSimd for FlowChoice<'_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: pulp::Simd>(self, _: S) {
        for chunk in self.flow_indexes.chunks_mut(BLOCK_LENGTH) {
            chunk.copy_from_slice(&self.table.draw_indexes(self.random)[..chunk.len()]);
        }
    }
}
