//! A leaf of up to 63 rules, searched by the bit-vector method: each of five 5-bit windows of the
//! header selects a bitmap of rules, and the candidates are the intersection of the five.
//!
//! In the arena a [`BitmapLeaf`] is followed by its bitmaps, and then by its child list.

use std::array;
use std::hint::select_unpredictable;

use bytemuck::{Pod, Zeroable};
use flooddrop_core::PacketHeader;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::arena::{LINE_BYTES, Nodes};
use super::build::describe_child;
use super::node::{ChildList, NodeKind, NodeRef};
use super::{Edit, Editor};
use crate::pattern::{ATTRIBUTE_MASK, Pattern, WordBounds};
use crate::store::{Rank, Slot};

/// A new leaf has room for at least this many more rules.
const MIN_FREE_COUNT: usize = 2;
pub(super) const MAX_INITIAL_RULE_COUNT: usize = 63 - MIN_FREE_COUNT;
const WINDOW_COUNT: usize = 5;
const VALUES_PER_WINDOW: usize = 32;
const BITMAP_COUNT: usize = WINDOW_COUNT * VALUES_PER_WINDOW;
/// Windows are selected by testing this many synthetic packets.
const PROBE_COUNT: usize = 32;
const PROTOCOL_AND_TTL_INDEX: u8 = 22;
const FLAGS_INDEX: u8 = 23;

const _: () = assert!(
    cfg!(target_endian = "little"),
    "windows assume little-endian words"
);

/// Five adjacent bits of one 16-bit header word.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Window {
    word_index: u8,
    shift: u8,
}

impl Window {
    /// Returns windows that cover the header. None spans two fields.
    fn iter_all() -> impl Iterator<Item = Self> {
        (0..=FLAGS_INDEX).flat_map(|word_index| {
            let shifts: &[u8] = match word_index {
                FLAGS_INDEX => &[0, 8],
                PROTOCOL_AND_TTL_INDEX => &[0, 3, 8, 11],
                _ => &[0, 4, 6, 8, 11],
            };
            shifts.iter().map(move |&shift| Self { word_index, shift })
        })
    }

    #[inline]
    fn extract_value(self, words: &[u16; 24]) -> usize {
        (usize::from(words[usize::from(self.word_index)]) >> self.shift) % VALUES_PER_WINDOW
    }

    /// Returns a bit for each value that the window can have in a header within `bounds`.
    fn compute_value_set(self, bounds: &WordBounds) -> u32 {
        let index = usize::from(self.word_index);
        let is_low_byte = self.word_index == PROTOCOL_AND_TTL_INDEX && self.shift < 8;
        let field_mask = if is_low_byte { 0xff } else { u16::MAX };
        let [min, max] = [0, 1].map(|side| (bounds[side][index] & field_mask) >> self.shift);
        if self.word_index != FLAGS_INDEX {
            return (!u32::MAX.unbounded_shl(u32::from(max - min) + 1)).rotate_left(min.into());
        }
        let free_bits = min ^ max | u16::from_ne_bytes([0, !ATTRIBUTE_MASK]) >> self.shift;
        [1, 2, 4, 8, 16]
            .into_iter()
            .fold(1_u32.rotate_left(min.into()), |set, bit| {
                set | set << (free_bits & bit)
            })
    }
}

/// Bits of two 64-bit header words that have one value in all rules of a leaf. They reject the
/// packets that reach the leaf by a hash collision, which the windows would often admit.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(2))]
struct CommonBits {
    masks: [u64; 2],
    values: [u64; 2],
    word_indices: [u8; 2],
}

impl CommonBits {
    fn new(hull: &Pattern) -> Self {
        let fixed_bits = hull.compute_fixed_bits();
        let mut ranking = [0, 1, 2, 3, 4, 5];
        ranking.sort_by_key(|&index: &u8| fixed_bits.masks[usize::from(index)].count_zeros());
        let word_indices = [ranking[0], ranking[1]];
        let indices = word_indices.map(usize::from);
        Self {
            masks: indices.map(|index| fixed_bits.masks[index]),
            values: indices.map(|index| fixed_bits.values[index]),
            word_indices,
        }
    }

    /// Keeps only the bits that `pattern` fixes to the same values.
    fn add_pattern(&mut self, pattern: &Pattern) {
        let fixed_bits = pattern.compute_fixed_bits();
        let (masks, mismatch) = (self.masks, self.compute_mismatch(&fixed_bits.values));
        self.masks = array::from_fn(|index| {
            masks[index]
                & fixed_bits.masks[usize::from(self.word_indices[index])]
                & !mismatch[index]
        });
    }

    /// Returns the bits that differ from the rules' in each of the two words.
    #[inline]
    fn compute_mismatch(self, words: &[u64; 6]) -> [u64; 2] {
        let Self {
            masks,
            values,
            word_indices,
        } = self;
        array::from_fn(|index| {
            (words[usize::from(word_indices[index])] ^ values[index]) & masks[index]
        })
    }

    fn overwrite_bits(self, mut words: [u64; 6]) -> [u64; 6] {
        for (index, mismatch) in self
            .word_indices
            .into_iter()
            .zip(self.compute_mismatch(&words))
        {
            words[usize::from(index)] ^= mismatch;
        }
        words
    }
}

/// Draws a value of the header word at `index`, within its [`WordBounds`] `min` and `max`.
fn draw_word(index: usize, min: u16, max: u16, rng: &mut SmallRng) -> u16 {
    match u8::try_from(index) {
        Ok(FLAGS_INDEX) => min | rng.random::<u16>() & max,
        Ok(PROTOCOL_AND_TTL_INDEX) => u16::from_ne_bytes(array::from_fn(|byte| {
            rng.random_range(min.to_ne_bytes()[byte]..=max.to_ne_bytes()[byte])
        })),
        _ => rng.random_range(min..=max),
    }
}

/// Greedily selects the windows that leave the fewest candidates, for packets that match a rule
/// except for a few random words.
fn select_windows(
    rules: &[WordBounds],
    common_bits: CommonBits,
    rng: &mut SmallRng,
) -> [Window; WINDOW_COUNT] {
    let probes: [[u16; 24]; PROBE_COUNT] = array::from_fn(|probe_index| {
        let [min, max] = &rules[probe_index % rules.len()];
        let words: [u16; 24] = array::from_fn(|index| {
            if rng.random_ratio(1, 8) {
                rng.random()
            } else {
                draw_word(index, min[index], max[index], rng)
            }
        });
        bytemuck::cast(common_bits.overwrite_bits(bytemuck::cast(words)))
    });
    // For each window, a bit for each probe that each rule admits.
    let candidates: Vec<(Window, Vec<u32>)> = Window::iter_all()
        .filter(|window| {
            rules
                .iter()
                .any(|rule| window.compute_value_set(rule) != u32::MAX)
        })
        .map(|window| {
            let value_sets: Vec<_> = rules
                .iter()
                .map(|rule| window.compute_value_set(rule))
                .collect();
            let mut probe_sets = vec![0; rules.len()];
            for value in probes.iter().map(|probe| window.extract_value(probe)) {
                for (probe_set, value_set) in probe_sets.iter_mut().zip(&value_sets) {
                    *probe_set = *probe_set << 1 | value_set >> value & 1;
                }
            }
            (window, probe_sets)
        })
        .collect();
    let mut admitted = vec![u32::MAX; rules.len()];
    array::from_fn(|_| {
        let best = candidates.iter().min_by_key(|(_, probe_sets)| {
            admitted
                .iter()
                .zip(probe_sets)
                .map(|(left, right)| (left & right).count_ones())
                .sum::<u32>()
        });
        best.map_or(Window::zeroed(), |(window, probe_sets)| {
            admitted
                .iter_mut()
                .zip(probe_sets)
                .for_each(|(left, right)| *left &= right);
            *window
        })
    })
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct BitmapLeaf {
    /// A bit for each child that is a rule. The other bits of the bitmaps are arbitrary.
    live_set: u64,
    common_bits: CommonBits,
    windows: [Window; WINDOW_COUNT],
    /// The size of each bitmap: 2, 4 or 8.
    bitmap_bytes: u16,
    /// The changes left until a rebuild, which selects the windows again.
    change_budget: u16,
    pub(crate) children: ChildList,
    padding: u32,
}

impl BitmapLeaf {
    pub(super) fn get_line_count(&self) -> usize {
        4 * usize::from(self.bitmap_bytes)
    }

    /// Returns a bit for each child that may match `header`. The leaf is at `index` in `nodes`.
    #[inline(always)]
    pub(crate) fn match_header(
        &self,
        nodes: Nodes<'_>,
        index: usize,
        header: &PacketHeader,
    ) -> u64 {
        let [first, second] = self
            .common_bits
            .compute_mismatch(bytemuck::cast_ref(header));
        let mut child_set = select_unpredictable(first | second == 0, self.live_set, 0);

        let bitmap_bytes = usize::from(self.bitmap_bytes);
        let bitmaps = nodes.get_bytes_from(index + 1);
        for (window_index, window) in self.windows.iter().enumerate() {
            let value = window.extract_value(bytemuck::cast_ref(header));
            let offset = (window_index * VALUES_PER_WINDOW + value) * bitmap_bytes;
            // The bytes beyond a narrow bitmap fall outside `live_set`.
            child_set &= u64::from_le(bytemuck::pod_read_unaligned(&bitmaps[offset..offset + 8]));
        }
        child_set
    }

    pub(super) fn iter_child_indices(&self) -> impl Iterator<Item = u32> {
        (0..u64::BITS).filter(|index| self.live_set >> index & 1 == 1)
    }
}

impl Editor<'_> {
    #[expect(clippy::cast_possible_truncation, reason = "the width is at most 64")]
    pub(super) fn build_bitmap_leaf(&mut self, slots: &[Slot]) -> NodeRef {
        let bounds: Vec<_> = slots
            .iter()
            .map(|&slot| self.rules.get_pattern(slot).compute_word_bounds())
            .collect();
        // The rank takes one position of the child list.
        let width = (1 + slots.len() + MIN_FREE_COUNT)
            .next_power_of_two()
            .max(16);
        let common_bits = CommonBits::new(&describe_child(self.rules, NodeRef::EMPTY, slots).hull);
        let mut leaf = BitmapLeaf {
            common_bits,
            windows: select_windows(&bounds, common_bits, self.rng),
            bitmap_bytes: width as u16 / 8,
            change_budget: 4 * width as u16,
            ..BitmapLeaf::zeroed()
        };
        let index = self.tree.arena.allocate_lines(leaf.get_line_count());
        leaf.children = ChildList::new(index, LINE_BYTES + BITMAP_COUNT * width / 8);
        *self
            .tree
            .arena
            .get_word_mut(leaf.children.locate_min_rank()) = Rank::MAX;
        for &slot in slots {
            self.add_bitmap_child(&mut leaf, index, slot);
        }
        *self.tree.arena.get_node_mut(index) = leaf;
        NodeRef::new(NodeKind::BitmapLeaf, index)
    }

    fn add_bitmap_child(&mut self, leaf: &mut BitmapLeaf, index: usize, slot: Slot) {
        let (arena, child_index) = (&mut self.tree.arena, leaf.live_set.trailing_ones());
        leaf.live_set |= 1 << child_index;
        *arena.get_word_mut(leaf.children.locate_child(child_index)) = NodeRef::from_slot(slot);
        let min_rank: &mut Rank = arena.get_word_mut(leaf.children.locate_min_rank());
        *min_rank = self.rules.get_rule(slot).rank.min(*min_rank);
        let pattern = self.rules.get_pattern(slot);
        leaf.common_bits.add_pattern(&pattern);
        let bounds = pattern.compute_word_bounds();
        let bitmap_bytes = usize::from(leaf.bitmap_bytes);
        let bitmaps = arena.get_bytes_mut(index + 1, BITMAP_COUNT * bitmap_bytes / LINE_BYTES);
        for (window, bitmaps) in leaf
            .windows
            .iter()
            .zip(bitmaps.chunks_exact_mut(VALUES_PER_WINDOW * bitmap_bytes))
        {
            let value_set = window.compute_value_set(&bounds);
            for (value, bitmap) in bitmaps.chunks_exact_mut(bitmap_bytes).enumerate() {
                let (byte, shift) = (&mut bitmap[child_index as usize / 8], child_index % 8);
                *byte = *byte & !(1 << shift) | u8::from(value_set >> value & 1 == 1) << shift;
            }
        }
    }

    /// Returns false, with nothing changed, if the leaf is due for a rebuild.
    pub(super) fn try_edit_bitmap_leaf(&mut self, index: usize, edit: Edit, slot: Slot) -> bool {
        let nodes = self.tree.get_nodes();
        let mut leaf: BitmapLeaf = *nodes.get_node(index);
        let (rule_count, width) = (leaf.live_set.count_ones(), 8 * u32::from(leaf.bitmap_bytes));
        match edit {
            _ if leaf.change_budget == 0 => return false,
            Edit::Insert if rule_count + 1 < width => self.add_bitmap_child(&mut leaf, index, slot),
            Edit::Remove if rule_count > width * 3 / 8 => {
                let child_index = leaf
                    .iter_child_indices()
                    .find(|&child_index| {
                        nodes.get_word::<NodeRef>(leaf.children.locate_child(child_index))
                            == NodeRef::from_slot(slot)
                    })
                    .expect("a rule should be in the leaf that its pattern selects");
                leaf.live_set ^= 1 << child_index;
            }
            _ => return false,
        }
        leaf.change_budget -= 1;
        *self.tree.arena.get_node_mut(index) = leaf;
        true
    }
}
