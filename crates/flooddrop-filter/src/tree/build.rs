//! Builds a subtree from a set of rules.

use bytemuck::{Pod, Zeroable};
use rand::RngExt;

use super::arena::{BUCKETS_PER_LINE, count_lines};
use super::block::{BLOCK_WIDTH, Block, Child, Column};
use super::node::{NodeKind, NodeRef, Partition, Table};
use super::split::{Split, get_partition_child_size, select_common_key, select_split};
use super::{Editor, Level};
use crate::pattern::PackedPattern;
use crate::store::{RuleStore, Slot};

/// A packet that hits an empty bucket needs no further work, so tables are sparse.
const MIN_BUCKETS_PER_KEY: usize = 4;
/// Tables that every packet visits are sparser still, up to 16 kB.
const ROOT_BUCKETS_PER_KEY: usize = 32;
const MAX_SPARSE_BUCKET_COUNT: usize = 4096;
/// Multiply-shift hashing is uniform only on average: some multipliers collide on dense keys.
const MULTIPLIER_ATTEMPTS: usize = 4;

/// Describes `node`, the subtree of the rules in `slots`.
pub(super) fn describe_child(rules: &RuleStore, node: NodeRef, slots: &[Slot]) -> Child {
    let first = rules.get_rule(slots[0]);
    let mut child = Child {
        node,
        hull: first.pattern.unpack(),
        min_rank: first.rank,
    };
    for &slot in &slots[1..] {
        let rule = rules.get_rule(slot);
        child.hull = child.hull.compute_hull(&rule.pattern.unpack());
        child.min_rank = child.min_rank.min(rule.rank);
    }
    child
}

#[expect(
    clippy::cast_possible_truncation,
    reason = "NodeRef::new limits slots and indices to 22 bits"
)]
impl Editor<'_> {
    /// Builds the subtree of the rules in `slots`, which it reorders.
    pub(super) fn build_node(&mut self, slots: &mut [Slot], level: Level) -> NodeRef {
        let rules = self.rules;
        // At the root a table costs a fifth of a leaf or a rule.
        if level == Level::Root && (1..=BLOCK_WIDTH).contains(&slots.len()) {
            let fixed_bits: Vec<_> = slots
                .iter()
                .map(|&slot| rules.get_pattern(slot).compute_fixed_bits())
                .collect();
            if let Some((word_index, mask)) = select_common_key(&fixed_bits) {
                return self.build_table(slots, level, word_index, mask);
            }
        }

        match slots.len() {
            0 => NodeRef::EMPTY,
            1 => NodeRef::from_slot(slots[0]),
            2..=BLOCK_WIDTH => {
                let children = slots
                    .iter()
                    .map(|&slot| describe_child(rules, NodeRef::from_slot(slot), &[slot]));
                self.store_node(NodeKind::Leaf, &Block::new(children))
            }
            rule_count => {
                let sample: Vec<_> = (0..rule_count.min(8 + 4 * rule_count.isqrt()))
                    .map(|index| {
                        slots.swap(index, self.rng.random_range(index..rule_count));
                        rules.get_pattern(slots[index])
                    })
                    .collect();
                match select_split(&sample, rule_count, level) {
                    Split::Table { word_index, mask } => {
                        self.build_table(slots, level, word_index, mask)
                    }
                    Split::BitmapLeaf => self.build_bitmap_leaf(slots),
                    Split::Partition(column) => self.build_partition(slots, column),
                }
            }
        }
    }

    fn store_node<T: Pod>(&mut self, kind: NodeKind, node: &T) -> NodeRef {
        let index = self.tree.arena.allocate_lines(count_lines::<T>());
        *self.tree.arena.get_node_mut(index) = *node;
        NodeRef::new(kind, index)
    }

    fn build_table(
        &mut self,
        slots: &mut [Slot],
        level: Level,
        word_index: u32,
        mask: u64,
    ) -> NodeRef {
        let mut keyed_slots = Vec::with_capacity(slots.len());
        let mut remainder_count = 0;
        for index in 0..slots.len() {
            let fixed_bits = self
                .rules
                .get_rule(slots[index])
                .pattern
                .unpack()
                .compute_fixed_bits();
            if let Some(key) = fixed_bits.get_value(word_index as usize, mask) {
                keyed_slots.push((key, slots[index]));
            } else {
                slots[remainder_count] = slots[index];
                remainder_count += 1;
            }
        }
        let (remainder_slots, mut unused_slots) = slots.split_at_mut(remainder_count);
        let mut table = Table {
            mask,
            word_index,
            remainder: self.build_node(remainder_slots, level),
            rule_count: keyed_slots.len() as u32,
            initial_rule_count: keyed_slots.len() as u32,
            ..self.select_hash_function(level, keyed_slots.iter().map(|(key, _)| *key).collect())
        };
        let line_count = table.get_bucket_count() / BUCKETS_PER_LINE;
        table.first_bucket = (self.tree.arena.allocate_lines(line_count) * BUCKETS_PER_LINE) as u32;
        keyed_slots.sort_unstable_by_key(|(key, _)| table.hash_key(*key));
        for bucket in
            keyed_slots.chunk_by(|left, right| table.hash_key(left.0) == table.hash_key(right.0))
        {
            let bucket_slots;
            (bucket_slots, unused_slots) = unused_slots.split_at_mut(bucket.len());
            for (target, (_, slot)) in bucket_slots.iter_mut().zip(bucket) {
                *target = *slot;
            }
            let child = self.build_node(bucket_slots, Level::Inner);
            self.tree
                .arena
                .set_bucket(&table, table.hash_key(bucket[0].0), child);
        }
        self.store_node(NodeKind::Table, &table)
    }

    /// Returns a table with only `shift` and `multiplier` set, to values that suit `keys`.
    fn select_hash_function(&mut self, level: Level, mut keys: Vec<u64>) -> Table {
        keys.sort_unstable();
        keys.dedup();
        let min_bucket_count = match level {
            Level::Root => (keys.len() * ROOT_BUCKETS_PER_KEY).min(MAX_SPARSE_BUCKET_COUNT),
            Level::Inner => BUCKETS_PER_LINE,
        };
        let bucket_count = (keys.len() * MIN_BUCKETS_PER_KEY)
            .max(min_bucket_count)
            .next_power_of_two();
        let mut is_occupied = vec![false; bucket_count];
        (0..MULTIPLIER_ATTEMPTS)
            .map(|_| Table {
                multiplier: self.rng.random::<u64>() | 1,
                shift: 64 - bucket_count.ilog2(),
                ..Table::zeroed()
            })
            .min_by_key(|table| {
                is_occupied.fill(false);
                keys.iter()
                    .filter(|key| std::mem::replace(&mut is_occupied[table.hash_key(**key)], true))
                    .count()
            })
            .expect("MULTIPLIER_ATTEMPTS is not zero")
    }

    fn build_partition(&mut self, slots: &mut [Slot], sort_column: Column) -> NodeRef {
        let rules = self.rules;
        let compute_key =
            |slot: Slot| Partition::compute_sort_key(sort_column, &rules.get_pattern(slot), slot);
        slots.sort_by_cached_key(|&slot| compute_key(slot));
        let mut pivots = [u64::MAX; BLOCK_WIDTH - 1];
        let child_size = get_partition_child_size(slots.len());
        for (pivot, child_slots) in pivots.iter_mut().zip(slots.chunks(child_size).skip(1)) {
            *pivot = compute_key(child_slots[0]);
        }
        let children: Vec<_> = slots
            .chunks_mut(child_size)
            .map(|child_slots| {
                describe_child(
                    rules,
                    self.build_node(child_slots, Level::Inner),
                    child_slots,
                )
            })
            .collect();
        let hull = children.iter().fold(children[0].hull, |hull, child| {
            hull.compute_hull(&child.hull)
        });
        let partition = Partition {
            block: Block::new(children.iter().copied()),
            hull: PackedPattern::new(&hull),
            pivots,
            sort_column,
            change_budget: slots.len() as u32,
            ..Partition::zeroed()
        };
        self.store_node(NodeKind::Partition, &partition)
    }
}
