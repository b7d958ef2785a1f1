//! References to nodes, and the two kinds of inner node.

use bytemuck::{Pod, Zeroable};
use flooddrop_core::PacketHeader;

use super::arena::LINE_BYTES;
use super::block::{BLOCK_WIDTH, Block, Column};
use crate::pattern::{PackedPattern, Pattern};
use crate::store::Slot;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NodeKind {
    /// One rule. The index is its slot.
    Rule,
    /// A [`Block`] whose children are rules.
    Leaf,
    BitmapLeaf,
    Table,
    Partition,
}

impl NodeKind {
    /// Every kind, in discriminant order.
    pub(crate) const ALL: [Self; 5] = [
        Self::Rule,
        Self::Leaf,
        Self::BitmapLeaf,
        Self::Table,
        Self::Partition,
    ];
}

/// A kind and an index in 24 bits, and 8 bits in which a search stores a packet index. Index 0
/// means no node.
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct NodeRef(u32);

impl NodeRef {
    pub(crate) const EMPTY: Self = Self(0);
    /// Three times the highest rule limit.
    const INDICES_PER_KIND: u32 = 3 << 20;
    /// The number of consecutive values that refer to nodes of one kind.
    pub(crate) const VALUES_PER_KIND: u32 = (Self::INDICES_PER_KIND - 1) << 8;

    pub(super) fn new(kind: NodeKind, index: usize) -> Self {
        let index = u32::try_from(index)
            .ok()
            .filter(|index| *index < Self::INDICES_PER_KIND)
            .expect("the rule limit should keep node indices below INDICES_PER_KIND");
        Self((kind as u32 * Self::INDICES_PER_KIND + index) << 8)
    }

    pub(super) fn from_slot(slot: Slot) -> Self {
        Self::new(NodeKind::Rule, slot as usize)
    }

    /// Returns the lowest value that refers to a node of `kind`.
    #[inline]
    pub(crate) const fn get_first_value(kind: NodeKind) -> u32 {
        (kind as u32 * Self::INDICES_PER_KIND + 1) << 8
    }

    #[inline]
    pub(crate) fn has_kind(self, kind: NodeKind) -> bool {
        self.0.wrapping_sub(Self::get_first_value(kind)) < Self::VALUES_PER_KIND
    }

    #[inline]
    pub(crate) fn select_higher(self, other: Self) -> Self {
        Self(self.0.max(other.0))
    }

    #[inline]
    pub(crate) fn precedes_kind(self, kind: NodeKind) -> bool {
        self.0 < Self::get_first_value(kind)
    }

    /// Returns the kind and the index, or `None` for no node.
    pub(super) fn decode(self) -> Option<(NodeKind, usize)> {
        let kind = NodeKind::ALL[((self.0 >> 8) / Self::INDICES_PER_KIND) as usize];
        (self != Self::EMPTY).then(|| (kind, self.get_index(kind)))
    }

    /// Returns the slot, given that the kind is [`NodeKind::Rule`].
    #[inline]
    pub(crate) fn get_slot(self) -> Slot {
        self.0 >> 8
    }

    /// Returns the index, given that the kind is `kind`.
    #[inline]
    pub(crate) fn get_index(self, kind: NodeKind) -> usize {
        ((self.0 >> 8) - kind as u32 * Self::INDICES_PER_KIND) as usize
    }

    #[inline]
    pub(crate) fn with_packet_index(self, packet_index: u8) -> Self {
        Self(self.0 | u32::from(packet_index))
    }

    #[inline]
    pub(crate) fn get_packet_index(self) -> u8 {
        self.0.to_le_bytes()[0]
    }
}

/// The position in the arena of the lowest rank of a node's rules, which its children follow.
/// Positions count 32-bit words.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct ChildList(u32);

impl ChildList {
    #[inline]
    #[expect(
        clippy::cast_possible_truncation,
        reason = "NodeRef::new limits indices to 22 bits"
    )]
    pub(super) fn new(node_index: usize, offset_bytes: usize) -> Self {
        Self(((node_index * LINE_BYTES + offset_bytes) / size_of::<u32>()) as u32)
    }

    #[inline]
    pub(crate) fn locate_min_rank(self) -> u32 {
        self.0
    }

    #[inline]
    pub(crate) fn locate_child(self, child_index: u32) -> u32 {
        self.0 + 1 + child_index
    }
}

/// A hash table on some bits of one 64-bit header word. It stores no keys: rules whose keys
/// collide share a child.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Table {
    pub(super) mask: u64,
    /// A random odd number, so that neither packets nor rules can be chosen to collide.
    pub(super) multiplier: u64,
    pub(super) word_index: u32,
    /// 64 less the base-2 logarithm of the bucket count.
    pub(super) shift: u32,
    /// The position of the buckets in the arena, in units of one bucket.
    pub(super) first_bucket: u32,
    /// The rules that do not fix every bit of `mask`. Every packet visits them too.
    pub(crate) remainder: NodeRef,
    /// The number of rules in the buckets.
    pub(super) rule_count: u32,
    /// The value of `rule_count` when the table was built.
    pub(super) initial_rule_count: u32,
    pub(super) padding: [u32; 6],
}

impl Table {
    #[inline]
    pub(super) fn get_bucket_count(&self) -> usize {
        1 << (64 - self.shift)
    }

    #[inline]
    #[expect(clippy::cast_possible_truncation, reason = "shift is above 32")]
    pub(super) fn hash_key(&self, key: u64) -> usize {
        (key.wrapping_mul(self.multiplier) >> self.shift) as usize
    }

    #[inline]
    pub(crate) fn hash_header(&self, header: &PacketHeader) -> usize {
        let words: &[u64; 6] = bytemuck::cast_ref(header);
        self.hash_key(words[self.word_index as usize] & self.mask)
    }

    /// Returns the position in the arena of the bucket of `header`.
    #[inline]
    #[expect(clippy::cast_possible_truncation, reason = "shift is above 32")]
    pub(crate) fn locate_bucket(&self, header: &PacketHeader) -> u32 {
        self.first_bucket + self.hash_header(header) as u32
    }

    /// Returns the bucket index of `pattern`, or `None` if it belongs to the remainder.
    pub(super) fn hash_pattern(&self, pattern: &Pattern) -> Option<usize> {
        let key = pattern
            .compute_fixed_bits()
            .get_value(self.word_index as usize, self.mask)?;
        Some(self.hash_key(key))
    }
}

/// An R-tree node, for rules that differ by ranges: they are sorted on one column and divided
/// evenly among the children.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Partition {
    /// First, so that a search can read a partition as a block.
    pub(crate) block: Block,
    /// Contains every rule below. It rejects a packet that fails a condition common to the rules,
    /// which the four columns of `block` may not test.
    pub(crate) hull: PackedPattern,
    /// The lowest sort key of each child but the first.
    pub(super) pivots: [u64; BLOCK_WIDTH - 1],
    pub(super) sort_column: Column,
    /// The changes left until a rebuild. Bounds only widen and pivots do not move until then.
    pub(super) change_budget: u32,
    pub(super) padding: [u64; 4],
}

impl Partition {
    pub(super) fn compute_sort_key(column: Column, pattern: &Pattern, slot: Slot) -> u64 {
        let (min, max) = column.get_range(&pattern.compute_word_bounds());
        (u64::from(min) + u64::from(max)) << 32 | u64::from(slot)
    }

    pub(super) fn find_child_index(&self, pattern: &Pattern, slot: Slot) -> usize {
        let key = Self::compute_sort_key(self.sort_column, pattern, slot);
        self.pivots.partition_point(|&pivot| pivot <= key)
    }
}
