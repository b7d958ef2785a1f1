//! Seeded generators of fresh headers.
//!
//! Each flow generates a block of headers at a time, column by column, so that the branch on a
//! field's kind of distribution is taken once per block. A mix then draws a flow for each packet and
//! takes the next header of that flow's block. No header is used twice. A flow with sessions or a
//! counter depends on each packet's time, and generates one header at a time instead.

#![expect(
    clippy::inline_always,
    reason = "only inlined code is compiled for the instruction set that `pulp` selects"
)]

mod alias;
mod random;
mod sampler;
mod source;

use std::ops::Range;
use std::sync::Arc;

use flooddrop_core::PacketHeader;

use self::alias::AliasTable;
use self::random::{BLOCK_LENGTH, BlockRng};
pub(crate) use self::sampler::ValueSampler;
pub(crate) use self::source::{ColumnSource, DrawScope, HeaderColumn, HeaderSource, Sessions};
use crate::Flow;
use crate::seed::derive_seed;

/// An endless stream of one flow's headers.
#[derive(Clone, Debug)]
pub struct FlowGenerator {
    source: Arc<HeaderSource>,
    random: BlockRng,
    /// The unused headers of the current block. Not allocated until the flow sends.
    block: Vec<PacketHeader>,
    /// From the flow's start to its end.
    interval_s: Range<f64>,
}

impl FlowGenerator {
    /// Creates a stream that depends only on the scenario's seed, the flow and `stream_seed`. Give
    /// each server, and the scorer, a different `stream_seed`.
    pub fn new(flow: &Flow, stream_seed: u64) -> Self {
        Self {
            source: Arc::clone(&flow.source),
            random: BlockRng::with_seed(derive_seed(flow.seed, &[stream_seed.into()])),
            block: Vec::new(),
            interval_s: flow.schedule.start_s..flow.schedule.end_s,
        }
    }

    /// Returns the next header, of a packet at any time of the flow.
    #[inline]
    pub fn draw_header(&mut self) -> PacketHeader {
        let interval_s = self.interval_s.clone();
        self.draw_header_during(|| interval_s)
    }

    /// Returns the next header, of a packet at a uniformly distributed time of the interval.
    /// `get_interval_s` is called only if the flow is time-dependent.
    #[inline]
    pub fn draw_header_during(
        &mut self,
        get_interval_s: impl FnOnce() -> Range<f64>,
    ) -> PacketHeader {
        loop {
            if let Some(header) = self.block.pop() {
                return header;
            }
            if self.source.is_time_dependent {
                return self.generate_header(get_interval_s());
            }
            self.generate_block();
        }
    }

    #[inline(never)]
    fn generate_header(&mut self, Range { start, end }: Range<f64>) -> PacketHeader {
        let elapsed_s = start + self.random.scalar.f64() * (end - start) - self.interval_s.start;
        let mut headers = [PacketHeader::default()];
        self.source
            .generate_headers(&mut self.random, &mut headers, Some(elapsed_s));
        headers[0]
    }

    #[inline(never)]
    fn generate_block(&mut self) {
        self.block.resize(BLOCK_LENGTH, PacketHeader::default());
        self.source
            .generate_headers(&mut self.random, &mut self.block, None);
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
    random: BlockRng,
    /// `None` while all rates are zero.
    table: Option<AliasTable>,
    interval_s: Range<f64>,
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
            random: BlockRng::with_seed(derive_seed(stream_seed, &flow_seeds)),
            table: None,
            interval_s: 0.0..0.0,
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

    /// Sets the times over which each call of [`Self::fill`] spreads its packets, in order.
    pub fn set_interval(&mut self, interval_s: Range<f64>) {
        self.interval_s = interval_s;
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
        let gap_s = (self.interval_s.end - self.interval_s.start) / count as f64;
        let get_time_s = |index: usize| self.interval_s.start + index as f64 * gap_s;
        for (index, (header, &mut flow_index)) in headers.iter_mut().zip(flow_indexes).enumerate() {
            *header = self.generators[flow_index as usize]
                .draw_header_during(|| get_time_s(index)..get_time_s(index + 1));
        }
        count
    }
}

/// Unlike a closure, this is always inlined into the function of the selected instruction set.
struct FlowChoice<'a> {
    table: &'a AliasTable,
    random: &'a mut BlockRng,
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
