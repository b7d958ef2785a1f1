//! The search structure of a set: for each family, a static B+ tree of the addresses at which
//! membership changes. The kernel filter searches a copy of the same nodes.
//!
//! Key 0 of the lowest level is a placeholder, and key `n` is the last address before the `n`th
//! change. Each higher level has the first key of each node below it, and unused keys are the highest
//! address. So the index of the last key below an address is the number of changes up to it.

use bytemuck::{Pod, Zeroable};

use super::{SourceSet, get_step};
use crate::{AddressRange, Family};

/// The IPv4 keys of one cache line. A million keys take five levels, and all but one stay in the cache.
pub const NODE_KEY_COUNT: usize = 16;
/// The levels of the largest set.
pub const MAX_TREE_DEPTH: usize = 6;
const _: () =
    assert!(2 * SourceSet::MAX_RANGE_COUNT < NODE_KEY_COUNT << (4 * (MAX_TREE_DEPTH - 1)));

/// Ascending IPv4 keys.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct V4Node(pub [u32; NODE_KEY_COUNT]);

/// Ascending IPv6 keys. Their high halves decide most comparisons.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct V6Node {
    /// The first 64 bits of each key.
    pub high: [u64; NODE_KEY_COUNT],
    /// The last 64 bits.
    pub low: [u64; NODE_KEY_COUNT],
}

trait Node: Copy {
    fn from_keys(keys: [u128; NODE_KEY_COUNT]) -> Self;

    /// Returns how many keys after the first are below the left-aligned address `bits`.
    fn count_lower_keys(&self, bits: u128) -> usize;
}

#[expect(clippy::cast_possible_truncation, reason = "the cast selects one half")]
const fn split_halves(bits: u128) -> [u64; 2] {
    [(bits >> 64) as u64, bits as u64]
}

impl Node for V4Node {
    fn from_keys(keys: [u128; NODE_KEY_COUNT]) -> Self {
        Self(keys.map(|key| (key >> 96) as u32))
    }

    #[inline]
    fn count_lower_keys(&self, bits: u128) -> usize {
        let is_lower = |key: &u32| u32::from(*key < (bits >> 96) as u32);
        // A sum over the whole line compiles to vector instructions.
        (self.0.iter().map(is_lower).sum::<u32>() - is_lower(&self.0[0])) as usize
    }
}

impl Node for V6Node {
    fn from_keys(keys: [u128; NODE_KEY_COUNT]) -> Self {
        let [high, low] = [0, 1].map(|half| keys.map(|key| split_halves(key)[half]));
        Self { high, low }
    }

    #[inline]
    fn count_lower_keys(&self, bits: u128) -> usize {
        let [high, low] = split_halves(bits);
        let count: usize = self.high[1..]
            .iter()
            .map(|key| usize::from(*key < high))
            .sum();
        let ties = (count + 1..NODE_KEY_COUNT)
            .take_while(|&index| self.high[index] == high && self.low[index] < low);
        count + ties.count()
    }
}

/// The tree of one family.
pub struct FamilyTree<N> {
    /// The nodes of each level, root first.
    pub levels: Vec<Box<[N]>>,
    /// Whether the lowest address is in the set.
    pub has_lowest_address: bool,
}

fn build_tree<N: Node>(mut keys: Vec<u128>, has_lowest_address: bool) -> FamilyTree<N> {
    let mut levels = Vec::new();
    while levels.is_empty() || keys.len() > 1 {
        let build_node = |keys: &[u128]| {
            N::from_keys(std::array::from_fn(|index| {
                keys.get(index).copied().unwrap_or(u128::MAX)
            }))
        };
        levels.insert(0, keys.chunks(NODE_KEY_COUNT).map(build_node).collect());
        keys = keys.into_iter().step_by(NODE_KEY_COUNT).collect();
    }
    FamilyTree {
        levels,
        has_lowest_address,
    }
}

#[inline]
fn search_tree(tree: &FamilyTree<impl Node>, bits: u128) -> bool {
    let change_count = tree.levels.iter().fold(0, |index, nodes| {
        index * NODE_KEY_COUNT + nodes[index].count_lower_keys(bits)
    });
    (change_count % 2 == 1) != tree.has_lowest_address
}

/// The trees of both families.
pub struct SearchTree {
    /// IPv4.
    pub v4: FamilyTree<V4Node>,
    /// IPv6.
    pub v6: FamilyTree<V6Node>,
}

impl SearchTree {
    /// Skips any of `ranges` that does not lie above the earlier ones of its family.
    pub(super) fn build(ranges: impl Iterator<Item = AddressRange>) -> Self {
        let mut families = [(vec![0], false), (vec![0], false)];
        for range in ranges {
            let (keys, has_lowest_address) = &mut families[range.family() as usize];
            let [first, last] = range.bounds();
            match first.checked_sub(get_step(range.family())) {
                None if keys.len() == 1 => {
                    *has_lowest_address = true;
                    keys.push(last);
                }
                Some(before) if keys.last() <= Some(&before) => keys.extend([before, last]),
                _ => {}
            }
        }
        let [v4, v6] = families;
        Self {
            v4: build_tree(v4.0, v4.1),
            v6: build_tree(v6.0, v6.1),
        }
    }

    #[inline]
    pub(super) fn contains(&self, family: Family, bits: u128) -> bool {
        match family {
            Family::V4 => search_tree(&self.v4, bits),
            Family::V6 => search_tree(&self.v6, bits),
        }
    }
}
