//! Bounding boxes of eight children, which one vector comparison tests together.

use std::array;

use bytemuck::{Pod, Zeroable};
use flooddrop_core::{PacketHeader, tcp_flags};

use super::node::{ChildList, NodeRef};
use crate::pattern::{ATTRIBUTE_MASK, Pattern, WordBounds};
use crate::store::Rank;

pub(crate) const BLOCK_WIDTH: usize = 8;
const COLUMN_COUNT: usize = 4;
/// Columns are chosen for traffic of which this share is random. The rest resembles the children.
const RANDOM_TRAFFIC_SHARE: f32 = 0.1;

/// Some bits of one 16-bit header word.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Column {
    word_index: u16,
    mask: u16,
}

impl Column {
    /// Returns the 22 whole words, then the protocol, TTL, TCP flags (twice) and attributes.
    pub(super) fn iter_all() -> impl Iterator<Item = Self> {
        let byte_columns = [
            (22, [0xff, 0]),
            (22, [0, 0xff]),
            (23, [0xff, 0]),
            (23, [tcp_flags::SYN | tcp_flags::ACK, 0]),
            (23, [0, ATTRIBUTE_MASK]),
        ];
        (0..22)
            .map(|word_index| (word_index, [0xff; 2]))
            .chain(byte_columns)
            .map(|(word_index, mask)| Self {
                word_index,
                mask: u16::from_ne_bytes(mask),
            })
    }

    /// Returns the column's minimum and maximum, given [`Pattern::compute_word_bounds`].
    pub(super) fn get_range(self, [min, max]: &WordBounds) -> (u16, u16) {
        let index = usize::from(self.word_index);
        (min[index] & self.mask, max[index] & self.mask)
    }

    /// Estimates the share of packets that pass this column, for each child. Returns `None` if no
    /// child has a condition on the column.
    fn estimate_pass_rates(self, bounds: &[WordBounds]) -> Option<[f32; BLOCK_WIDTH]> {
        if bounds
            .iter()
            .all(|child| self.get_range(child) == (0, self.mask))
        {
            return None;
        }
        let unit = f32::from(1_u16 << self.mask.trailing_zeros());
        let (mut starts, mut ends) = ([0.0; BLOCK_WIDTH], [0.0; BLOCK_WIDTH]);
        for (index, child) in bounds.iter().enumerate() {
            let (min, max) = self.get_range(child);
            (starts[index], ends[index]) = (f32::from(min), f32::from(max) + unit);
        }
        let random_density = RANDOM_TRAFFIC_SHARE / (f32::from(self.mask) + unit);
        let sibling_share = (1.0 - RANDOM_TRAFFIC_SHARE) / (bounds.len() - 1) as f32;
        // The subtraction cancels the overlap of each child with itself, which the loop adds.
        let mut rates: [f32; BLOCK_WIDTH] =
            array::from_fn(|index| (ends[index] - starts[index]) * random_density - sibling_share);
        for (&start, &end) in starts.iter().zip(&ends).take(bounds.len()) {
            let density = sibling_share / (end - start);
            for index in 0..BLOCK_WIDTH {
                rates[index] +=
                    (ends[index].min(end) - starts[index].max(start)).max(0.0) * density;
            }
        }
        Some(rates)
    }
}

/// Greedily selects the columns that minimize the expected number of children that a packet visits.
fn select_columns(bounds: &[WordBounds]) -> [Column; COLUMN_COUNT] {
    let mut candidates = Vec::with_capacity(Column::iter_all().count());
    candidates.extend(
        Column::iter_all().filter_map(|column| Some((column, column.estimate_pass_rates(bounds)?))),
    );
    let mut pass_rates = [1.0_f32; BLOCK_WIDTH];
    array::from_fn(|_| {
        let combine_rates = |rates: &[f32; BLOCK_WIDTH]| -> [f32; BLOCK_WIDTH] {
            array::from_fn(|index| rates[index] * pass_rates[index])
        };
        let best = candidates
            .iter()
            .map(|(_, rates)| combine_rates(rates).iter().sum::<f32>())
            .enumerate()
            .min_by(|left, right| left.1.total_cmp(&right.1));
        let Some((index, _)) = best else {
            return Column::zeroed();
        };
        let (column, rates) = candidates.swap_remove(index);
        pass_rates = combine_rates(&rates);
        column
    })
}

/// A subtree, a pattern that contains all its rules, and their lowest rank.
#[derive(Clone, Copy)]
pub(super) struct Child {
    pub(super) node: NodeRef,
    pub(super) hull: Pattern,
    pub(super) min_rank: Rank,
}

/// Up to eight children, each with a range on the same four columns. A packet outside one of a
/// child's ranges matches none of its rules.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Block {
    pub(crate) minima: [[u16; COLUMN_COUNT]; BLOCK_WIDTH],
    /// Each range's maximum less its minimum.
    pub(crate) spans: [[u16; COLUMN_COUNT]; BLOCK_WIDTH],
    pub(crate) word_indices: [u16; COLUMN_COUNT],
    pub(crate) masks: [u16; COLUMN_COUNT],
    /// No rule below has a lower rank. With `children`, this is a [`ChildList`].
    pub(super) min_rank: Rank,
    pub(super) children: [NodeRef; BLOCK_WIDTH],
    padding: [u32; 3],
}

impl Block {
    /// Creates a block of 2 to [`BLOCK_WIDTH`] `children`.
    pub(super) fn new(children: impl Iterator<Item = Child>) -> Self {
        let mut block = Self {
            min_rank: Rank::MAX,
            ..Self::zeroed()
        };
        let (mut bounds, mut child_count) = ([[[0; 24]; 2]; BLOCK_WIDTH], 0);
        for child in children {
            bounds[child_count] = child.hull.compute_word_bounds();
            block.children[child_count] = child.node;
            block.min_rank = block.min_rank.min(child.min_rank);
            child_count += 1;
        }
        let columns = select_columns(&bounds[..child_count]);
        block.word_indices = columns.map(|column| column.word_index);
        block.masks = columns.map(|column| column.mask);
        for (index, bounds) in bounds[..child_count].iter().enumerate() {
            block.set_ranges(index, columns.map(|column| column.get_range(bounds)));
        }
        (child_count..BLOCK_WIDTH).for_each(|index| block.clear_child(index));
        block
    }

    fn set_ranges(&mut self, child_index: usize, ranges: [(u16, u16); COLUMN_COUNT]) {
        self.minima[child_index] = ranges.map(|(min, _)| min);
        self.spans[child_index] = ranges.map(|(min, max)| max - min);
    }

    /// A key of all ones still selects the cleared child, and finds no node.
    pub(super) fn clear_child(&mut self, child_index: usize) {
        self.children[child_index] = NodeRef::EMPTY;
        self.set_ranges(child_index, [(u16::MAX, u16::MAX); COLUMN_COUNT]);
    }

    /// Widens the ranges of the child at `child_index` to contain `pattern`.
    pub(super) fn widen_child(&mut self, child_index: usize, pattern: &Pattern) {
        let bounds = pattern.compute_word_bounds();
        let (minima, spans) = (self.minima[child_index], self.spans[child_index]);
        let ranges = array::from_fn(|index| {
            let column = Column {
                word_index: self.word_indices[index],
                mask: self.masks[index],
            };
            let (min, max) = column.get_range(&bounds);
            (
                min.min(minima[index]),
                max.max(minima[index] + spans[index]),
            )
        });
        self.set_ranges(child_index, ranges);
    }

    pub(super) fn iter_children(&self) -> impl Iterator<Item = NodeRef> + use<> {
        self.children
            .into_iter()
            .filter(|child| *child != NodeRef::EMPTY)
    }

    /// Returns the children of the block at `index` in the arena.
    #[inline]
    pub(crate) fn locate_children(index: usize) -> ChildList {
        ChildList::new(index, std::mem::offset_of!(Self, min_rank))
    }

    /// Returns the value of each column in `header`.
    #[inline]
    pub(crate) fn extract_key(&self, header: &PacketHeader) -> [u16; COLUMN_COUNT] {
        let words: &[u16; 24] = bytemuck::cast_ref(header);
        array::from_fn(|index| words[usize::from(self.word_indices[index])] & self.masks[index])
    }
}
