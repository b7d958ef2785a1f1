//! Per-packet arrays for the 256 packets that a worker processes at once.

use std::ops::{Deref, DerefMut, Range};

use bytemuck::Zeroable;
use flooddrop_core::PacketHeader;

use crate::pattern::WORD_COUNT;
use crate::rank::{Rank, VACANT_RANK};
use crate::simd::{Kernel, prefetch_elements};
use crate::store::{Row, Slot};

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

#[inline(always)]
pub(crate) fn convert_to_mask(condition: bool) -> u32 {
    u32::from(condition).wrapping_neg()
}

/// Prefetches the memory after a chunk, where the next chunk of a batch is.
pub(crate) struct HeaderPrefetcher(Range<*const PacketHeader>);

impl HeaderPrefetcher {
    pub(crate) fn new(headers: &[PacketHeader]) -> Self {
        let start = headers.as_ptr_range().end;
        Self(start..start.wrapping_add(headers.len()))
    }

    /// Prefetches only 16 headers: more at once would fill the miss queue and stall.
    #[inline(always)]
    pub(crate) fn prefetch_group(&mut self) {
        if !self.0.is_empty() {
            prefetch_elements(self.0.start, 16);
            self.0.start = self.0.start.wrapping_add(16);
        }
    }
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

/// The 32-bit words of a chunk's headers. They are transposed on first use.
#[derive(Zeroable)]
pub(crate) struct HeaderColumns {
    words: [Column<u32>; WORD_COUNT],
    /// Bit `n` is set if `words[n]` is valid.
    valid_word_set: u32,
}

impl HeaderColumns {
    #[inline(always)]
    pub(crate) fn clear(&mut self) {
        self.valid_word_set = 0;
    }

    /// Returns the word at `word_index` of `headers`, which are the same since [`Self::clear`].
    #[inline(always)]
    pub(crate) fn get_words(
        &mut self,
        kernel: impl Kernel,
        headers: &[PacketHeader],
        word_index: usize,
    ) -> &Column<u32> {
        if self.valid_word_set >> word_index & 1 == 0 {
            // IPv4 rules need only the last word of an address.
            if matches!(word_index, 3 | 7) {
                kernel.run_vectorized(
                    #[inline(always)]
                    || self.transpose_part::<1>(kernel, headers, word_index / 4),
                );
            } else {
                kernel.run_vectorized(
                    #[inline(always)]
                    || self.transpose_part::<4>(kernel, headers, word_index / 4),
                );
            }
        }
        &self.words[word_index]
    }

    /// Transposes the last `COUNT` words of the 16 bytes at `part_index` of each header.
    #[inline(always)]
    fn transpose_part<const COUNT: usize>(
        &mut self,
        kernel: impl Kernel,
        headers: &[PacketHeader],
        part_index: usize,
    ) {
        let first_word_index = 4 * part_index + 4 - COUNT;
        self.valid_word_set |= ((1 << COUNT) - 1) << first_word_index;
        let columns = &mut self.words[first_word_index..][..COUNT];
        let headers: &[[[u32; 4]; WORD_COUNT / 4]] = bytemuck::cast_slice(headers);
        let (groups, remainder) = headers[..headers.len().min(CHUNK_LENGTH)].as_chunks::<8>();
        for (group_index, group) in groups.iter().enumerate() {
            let mut rows = [[0; 4]; 8];
            for (row, header) in rows.iter_mut().zip(group) {
                *row = header[part_index];
            }
            for (column, words) in columns
                .iter_mut()
                .zip(&kernel.transpose_words(rows)[4 - COUNT..])
            {
                column.as_chunks_mut().0[group_index] = *words;
            }
        }
        for (index, header) in (8 * groups.len()..).zip(remainder) {
            for (column, &word) in columns.iter_mut().zip(&header[part_index][4 - COUNT..]) {
                column[index] = word;
            }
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
    /// Zero unless the packet has yet to be added to the counter of its rule.
    pub(crate) generations: Column<u32>,
}

impl Matches {
    pub(crate) const NO_SLOT: Slot = 0;

    #[inline(always)]
    pub(crate) fn reset(&mut self, packet_count: usize) {
        for lane in 0..count_lanes(packet_count) {
            self.slots[lane] = Self::NO_SLOT;
            self.ranks[lane] = VACANT_RANK;
            self.generations[lane] = 0;
        }
        self.ranks[packet_count..count_lanes(packet_count)].fill(0);
    }

    /// Makes `rule`, which is in `slot`, the match in `lane` if it has a lower rank.
    #[inline(always)]
    pub(crate) fn offer_rule(&mut self, lane: usize, slot: Slot, rule: &Row) {
        if rule.rank < self.ranks[lane] {
            (self.ranks[lane], self.slots[lane], self.generations[lane]) =
                (rule.rank, slot, rule.generation);
        }
    }

    #[inline]
    pub(crate) fn get_slot(&self, packet_index: usize) -> Option<Slot> {
        Some(self.slots[packet_index]).filter(|slot| *slot != Self::NO_SLOT)
    }
}

/// The indices of some packets of a chunk.
#[derive(Zeroable)]
pub(crate) struct PacketList {
    indices: [u8; CHUNK_LENGTH + PREFETCH_DISTANCE],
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

    /// Replaces the list with the indices of the `values` that are not zero. The length of `values`
    /// is a result of [`count_lanes`].
    #[inline(always)]
    pub(crate) fn select_packets(&mut self, kernel: impl Kernel, values: &[u32]) {
        let (mut length, mut first_indices) = (0, 0_u64);
        let is_any_selected = values.iter().fold(0, |union, value| union | value) != 0;
        let values = if is_any_selected { values } else { &[] };
        for group in values.as_chunks().0 {
            let lane_set = !kernel.find_zero_lanes(group);
            let indices = u64::from_le_bytes(BIT_POSITIONS[usize::from(lane_set)]) | first_indices;
            self.indices[length % CHUNK_LENGTH..][..8].copy_from_slice(&indices.to_le_bytes());
            length += lane_set.count_ones() as usize;
            first_indices = first_indices.wrapping_add(u64::from_le_bytes([8; 8]));
        }
        self.length = length;
    }
}
