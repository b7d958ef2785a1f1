//! Per-packet arrays for the 256 packets that a worker processes at once.

use std::hint::select_unpredictable;
use std::ops::{Deref, DerefMut};

use bytemuck::Zeroable;
use flooddrop_core::PacketHeader;

use crate::pattern::WORD_COUNT;
use crate::simd::Kernel;
use crate::store::{Rank, Slot, VACANT_RANK};

/// The number of packets that an 8-bit index can address.
pub(crate) const CHUNK_LENGTH: usize = 256;

/// The number of loop iterations between a prefetch and the use of its data.
pub(crate) const PREFETCH_DISTANCE: usize = 16;

/// The positions of the set bits of each byte.
static BIT_POSITIONS: [[u8; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut byte = 0;
    while byte < 256 {
        let (mut position, mut count) = (0, 0);
        while position < 8 {
            table[byte][count] = position;
            count += byte >> position & 1;
            position += 1;
        }
        byte += 1;
    }
    table
};

/// Rounds `packet_count` up to whole vectors, so that loops need no scalar remainder.
#[inline(always)]
pub(crate) fn count_lanes(packet_count: usize) -> usize {
    packet_count.div_ceil(16).min(CHUNK_LENGTH / 16) * 16
}

/// A value for each packet of a chunk.
#[derive(Zeroable)]
#[repr(align(64))]
pub(crate) struct Column<T>([T; CHUNK_LENGTH]);

impl<T> Deref for Column<T> {
    type Target = [T; CHUNK_LENGTH];

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T> DerefMut for Column<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

/// The 32-bit words of a chunk's headers. Each 16 bytes are transposed on first use.
#[derive(Zeroable)]
pub(crate) struct HeaderColumns {
    parts: [[Column<u32>; 4]; WORD_COUNT / 4],
    is_transposed: [bool; WORD_COUNT / 4],
}

impl HeaderColumns {
    #[inline(always)]
    pub(crate) fn clear(&mut self) {
        self.is_transposed = [false; _];
    }

    /// Returns the word at `word_index` of `headers`, which are the same since [`Self::clear`].
    #[inline(always)]
    pub(crate) fn get_words(
        &mut self,
        kernel: impl Kernel,
        headers: &[PacketHeader],
        word_index: usize,
    ) -> &Column<u32> {
        let (part_index, columns) = (word_index / 4, &mut self.parts[word_index / 4]);
        if !std::mem::replace(&mut self.is_transposed[part_index], true) {
            kernel.run_vectorized(
                #[inline(always)]
                || transpose_part(kernel, bytemuck::cast_slice(headers), part_index, columns),
            );
        }
        &columns[word_index % 4]
    }
}

#[inline(always)]
fn transpose_part(
    kernel: impl Kernel,
    headers: &[[[u32; 4]; WORD_COUNT / 4]],
    part_index: usize,
    columns: &mut [Column<u32>; 4],
) {
    let (groups, remainder) = headers[..headers.len().min(CHUNK_LENGTH)].as_chunks::<8>();
    for (group_index, group) in groups.iter().enumerate() {
        let mut rows = [[0; 4]; 8];
        for (row, header) in rows.iter_mut().zip(group) {
            *row = header[part_index];
        }
        for (column, words) in columns.iter_mut().zip(&kernel.transpose_words(rows)) {
            column.as_chunks_mut().0[group_index] = *words;
        }
    }
    for (index, header) in (8 * groups.len()..).zip(remainder) {
        for (column, word) in columns.iter_mut().zip(header[part_index]) {
            column[index] = word;
        }
    }
}

/// The best rule found for each packet.
#[derive(Zeroable)]
pub(crate) struct Matches {
    /// [`VACANT_RANK`] for a packet with no rule, and 0 in the lanes after the last packet.
    pub(crate) ranks: Column<Rank>,
    /// [`Self::NO_SLOT`] for a packet with no rule, and in the lanes after the last packet.
    pub(crate) slots: Column<Slot>,
}

impl Matches {
    pub(crate) const NO_SLOT: Slot = 0;

    #[inline(always)]
    pub(crate) fn reset(&mut self, packet_count: usize) {
        for lane in 0..count_lanes(packet_count) {
            self.slots[lane] = Self::NO_SLOT;
            self.ranks[lane] = VACANT_RANK;
        }
        self.ranks[packet_count..count_lanes(packet_count)].fill(0);
    }

    /// Makes the rule in `slot` the match of the packet in `lane`, if `rank` is lower than its match's.
    #[inline(always)]
    pub(crate) fn offer_rule(&mut self, lane: usize, slot: Slot, rank: Rank) {
        self.slots[lane] = select_unpredictable(rank < self.ranks[lane], slot, self.slots[lane]);
        self.ranks[lane] = rank.min(self.ranks[lane]);
    }

    #[inline]
    pub(crate) fn get_slot(&self, packet_index: usize) -> Option<Slot> {
        Some(self.slots[packet_index]).filter(|slot| *slot != Self::NO_SLOT)
    }
}

/// The indices of some packets of a chunk.
///
/// A list is filled in two passes: one evaluates a condition, and one compacts the indices. Where
/// speculative store bypass is disabled, as in many VMs, a load waits for the address of every
/// earlier store, so a single pass would run its iterations one at a time.
#[derive(Zeroable)]
pub(crate) struct PacketList {
    indices: [u8; 2 * CHUNK_LENGTH],
    length: usize,
}

impl PacketList {
    #[inline(always)]
    pub(crate) fn as_slice(&self) -> &[u8] {
        &self.indices[..self.length]
    }

    #[inline(always)]
    pub(crate) fn iter_indices(&self) -> impl Iterator<Item = usize> + Clone {
        self.as_slice().iter().map(|&index| usize::from(index))
    }

    /// Returns each index with the one [`PREFETCH_DISTANCE`] later, which is arbitrary near the end.
    #[inline(always)]
    pub(crate) fn iter_with_lookahead(&self) -> impl Iterator<Item = (usize, usize)> {
        let pairs = self
            .as_slice()
            .iter()
            .zip(&self.indices[PREFETCH_DISTANCE..]);
        pairs.map(|(&index, &later_index)| (index.into(), later_index.into()))
    }

    /// Replaces the list with the packets of `source` that satisfy `predicate`. Its second argument
    /// is the packet to prefetch for; see [`Self::iter_with_lookahead`].
    #[inline(always)]
    pub(crate) fn filter_packets(
        &mut self,
        kernel: impl Kernel,
        source: &Self,
        mut predicate: impl FnMut(usize, usize) -> bool,
    ) {
        let mut flags = [0; CHUNK_LENGTH];
        for (flag, (index, later_index)) in flags.iter_mut().zip(source.iter_with_lookahead()) {
            *flag = u8::from(predicate(index, later_index));
        }
        let groups = flags.as_chunks().0.iter().zip(source.indices.as_chunks().0);
        self.write_groups(groups.take(source.length.div_ceil(8)).map(
            #[inline(always)]
            |(&flags, &indices)| {
                // The product has the low bit of each byte in its high byte.
                let lane_set = u64::from_le_bytes(flags)
                    .wrapping_mul(0x0102_0408_1020_4080)
                    .to_be_bytes()[0];
                (
                    kernel.shuffle_bytes(indices, BIT_POSITIONS[usize::from(lane_set)]),
                    lane_set,
                )
            },
        ));
    }

    /// Replaces the list with the indices of the `values` that differ from `excluded`. The length
    /// of `values` is a result of [`count_lanes`].
    #[inline(always)]
    pub(crate) fn select_packets(&mut self, kernel: impl Kernel, values: &[u32], excluded: u32) {
        let mut lane_sets = [0; CHUNK_LENGTH / 8];
        for (lane_set, group) in lane_sets.iter_mut().zip(values.as_chunks().0) {
            *lane_set = !kernel.find_equal_lanes(group, excluded);
        }
        self.write_groups((0..).zip(&lane_sets[..values.len() / 8]).map(
            |(group_index, &lane_set)| {
                let positions = u64::from_le_bytes(BIT_POSITIONS[usize::from(lane_set)]);
                (
                    (positions + group_index * u64::from_le_bytes([8; 8])).to_le_bytes(),
                    lane_set,
                )
            },
        ));
    }

    /// Concatenates the first indices of each group: as many as its lane set has bits.
    #[inline(always)]
    fn write_groups(&mut self, groups: impl Iterator<Item = ([u8; 8], u8)>) {
        let mut length = 0;
        for (indices, lane_set) in groups {
            self.indices[length % CHUNK_LENGTH..][..8].copy_from_slice(&indices);
            length += lane_set.count_ones() as usize;
        }
        self.length = length;
    }
}
