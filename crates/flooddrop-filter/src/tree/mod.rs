//! A decision tree that narrows a packet down to a few candidate rules.
//!
//! Every rule is stored once, so a packet may follow several paths. Each inner node divides its
//! rules on the field that separates them best: a [`Table`] on exact values and prefixes, a
//! [`Partition`] on ranges. A change edits one path. As in a scapegoat tree, a subtree is rebuilt
//! after a number of changes proportional to its size.
//!
//! A leaf is a single rule, a [`Block`] of up to 8, or a [`BitmapLeaf`] of up to 63.

mod arena;
mod bitmap;
mod block;
mod build;
mod node;
mod split;

use rand::rngs::SmallRng;

use crate::pattern::PackedPattern;
use crate::store::{RuleStore, Slot};
use arena::{Arena, BUCKETS_PER_LINE};
pub(crate) use arena::{Nodes, count_lines};
pub(crate) use bitmap::BitmapLeaf;
pub(crate) use block::Block;
pub(crate) use node::{ChildList, NodeKind, NodeRef, Partition, Table};

#[derive(Clone, Default)]
pub(crate) struct Tree {
    arena: Arena,
    root: NodeRef,
}

impl Tree {
    #[inline]
    pub(crate) fn get_root(&self) -> NodeRef {
        self.root
    }

    #[inline]
    pub(crate) fn get_nodes(&self) -> Nodes<'_> {
        self.arena.get_nodes()
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        self.arena.get_size_bytes()
    }

    /// Returns whether the tree and its rules may exceed the L2 cache, so that prefetching pays.
    #[inline]
    pub(crate) fn is_large(&self) -> bool {
        self.get_size_bytes() >= 256 << 10
    }

    pub(crate) fn mark_clean(&mut self) {
        self.arena.mark_clean();
    }

    /// Makes `self` equal to `newer`, which it equalled when `newer` was last marked clean.
    pub(crate) fn copy_changes(&mut self, newer: &Self) {
        self.arena.copy_changes(&newer.arena);
        self.root = newer.root;
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Edit {
    /// Adds a rule that is not in the tree.
    Insert,
    /// Removes a rule that is in the tree. The store must still hold the version that was inserted.
    Remove,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Level {
    /// The root or its chain of remainders, which every packet visits.
    Root,
    Inner,
}

/// Write access to a tree whose rules are in `rules`.
pub(crate) struct Editor<'a> {
    pub(crate) tree: &'a mut Tree,
    pub(crate) rules: &'a RuleStore,
    pub(crate) rng: &'a mut SmallRng,
}

impl Editor<'_> {
    /// Replaces the content of the tree with the rules in `slots`.
    pub(crate) fn replace_rules(&mut self, slots: &mut [Slot]) {
        self.tree.arena = Arena::default();
        self.tree.root = self.build_node(slots, Level::Root);
    }

    pub(crate) fn edit_rule(&mut self, edit: Edit, slot: Slot) {
        self.tree.root = self.edit_node(self.tree.root, Level::Root, edit, slot);
    }

    /// Edits the subtree at `node`, and returns the node that replaces it.
    fn edit_node(&mut self, node: NodeRef, level: Level, edit: Edit, slot: Slot) -> NodeRef {
        let is_edited = match node.decode() {
            Some((NodeKind::Table, index)) => self.try_edit_table(index, level, edit, slot),
            Some((NodeKind::Partition, index)) => self.try_edit_partition(index, edit, slot),
            Some((NodeKind::BitmapLeaf, index)) => self.try_edit_bitmap_leaf(index, edit, slot),
            Some((NodeKind::Leaf, index)) => {
                edit == Edit::Remove && self.try_remove_from_leaf(index, slot)
            }
            Some((NodeKind::Rule, _)) | None => false,
        };
        if is_edited {
            return node;
        }
        let mut slots = Vec::with_capacity(2 * block::BLOCK_WIDTH);
        self.free_subtree(node, &mut slots);
        match edit {
            Edit::Insert => slots.push(slot),
            Edit::Remove => slots.retain(|other| *other != slot),
        }
        if node == self.tree.root {
            self.tree.arena = Arena::default();
        }
        self.build_node(&mut slots, level)
    }

    /// Returns false, with nothing changed, if the table is due for a rebuild.
    fn try_edit_table(&mut self, index: usize, level: Level, edit: Edit, slot: Slot) -> bool {
        let mut table: Table = *self.tree.get_nodes().get_node(index);
        if let Some(bucket_index) = table.hash_pattern(&self.rules.get_pattern(slot)) {
            match edit {
                Edit::Insert => table.rule_count += 1,
                Edit::Remove => table.rule_count -= 1,
            }
            if table.rule_count > table.initial_rule_count * 3
                || table.rule_count <= table.initial_rule_count / 4
            {
                return false;
            }
            let child = self.tree.get_nodes().get_buckets(&table)[bucket_index];
            let new_child = self.edit_node(child, Level::Inner, edit, slot);
            if new_child != child {
                self.tree.arena.set_bucket(&table, bucket_index, new_child);
            }
        } else if table.remainder == NodeRef::EMPTY
            && table.initial_rule_count as usize <= block::BLOCK_WIDTH
        {
            // A shorter key may suit the new rule too, which avoids a chain of tiny tables.
            return false;
        } else {
            table.remainder = self.edit_node(table.remainder, level, edit, slot);
        }
        *self.tree.arena.get_node_mut(index) = table;
        true
    }

    /// Returns false, with nothing changed, if the partition is due for a rebuild.
    fn try_edit_partition(&mut self, index: usize, edit: Edit, slot: Slot) -> bool {
        let mut partition: Partition = *self.tree.get_nodes().get_node(index);
        partition.change_budget -= 1;
        if partition.change_budget == 0 {
            return false;
        }
        let rule = self.rules.get_rule(slot);
        let pattern = rule.pattern.unpack();
        let child_index = partition.find_child_index(&pattern, slot);
        let block = &mut partition.block;
        block.children[child_index] =
            self.edit_node(block.children[child_index], Level::Inner, edit, slot);
        if edit == Edit::Insert {
            block.widen_child(child_index, &pattern);
            block.min_rank = block.min_rank.min(rule.rank);
            partition.hull = PackedPattern::new(&partition.hull.unpack().compute_hull(&pattern));
        }
        *self.tree.arena.get_node_mut(index) = partition;
        true
    }

    /// Returns false, with nothing changed, if only one rule would remain.
    fn try_remove_from_leaf(&mut self, index: usize, slot: Slot) -> bool {
        let leaf: &mut Block = self.tree.arena.get_node_mut(index);
        if leaf.iter_children().count() <= 2 {
            return false;
        }
        let child_index = leaf
            .children
            .iter()
            .position(|child| *child == NodeRef::from_slot(slot));
        leaf.clear_child(
            child_index.expect("a rule should be in the leaf that its pattern selects"),
        );
        true
    }

    /// Frees the nodes of the subtree at `node`, and appends its rules to `slots`.
    fn free_subtree(&mut self, node: NodeRef, slots: &mut Vec<Slot>) {
        let Some((kind, index)) = node.decode() else {
            return;
        };
        let line_count = match kind {
            NodeKind::Rule => return slots.push(node.get_slot()),
            NodeKind::BitmapLeaf => {
                let nodes = self.tree.get_nodes();
                let leaf: &BitmapLeaf = nodes.get_node(index);
                let children = leaf
                    .iter_child_indices()
                    .map(|index| nodes.get_word(leaf.children.locate_child(index)));
                slots.extend(children.map(NodeRef::get_slot));
                leaf.get_line_count()
            }
            NodeKind::Table => {
                let table: Table = *self.tree.get_nodes().get_node(index);
                for bucket_index in 0..table.get_bucket_count() {
                    self.free_subtree(
                        self.tree.get_nodes().get_buckets(&table)[bucket_index],
                        slots,
                    );
                }
                self.free_subtree(table.remainder, slots);
                self.tree.arena.free_lines(
                    table.first_bucket as usize / BUCKETS_PER_LINE,
                    table.get_bucket_count() / BUCKETS_PER_LINE,
                );
                count_lines::<Table>()
            }
            NodeKind::Leaf | NodeKind::Partition => {
                for child in self
                    .tree
                    .get_nodes()
                    .get_node::<Block>(index)
                    .iter_children()
                {
                    self.free_subtree(child, slots);
                }
                if kind == NodeKind::Leaf {
                    count_lines::<Block>()
                } else {
                    count_lines::<Partition>()
                }
            }
        };
        self.tree.arena.free_lines(index, line_count);
    }
}
