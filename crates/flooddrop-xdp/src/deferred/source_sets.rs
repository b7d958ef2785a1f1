//! Keeps a copy of each address set's search tree in the arena, where all of its rules share it.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use flooddrop_core::source_set::{FamilyTree, MAX_TREE_DEPTH, SourceSet};

use crate::arena::{Arena, ArenaFull, Block};
use crate::layout::{Span, convert_to_u32, define_records};

define_records! {
    /// The tree of one family. A set has two, and those of a missing set are zero.
    struct TreeRecord {
        /// The offset of each level's nodes, root first.
        levels: [u32; MAX_TREE_DEPTH],
        depth: u32,
        has_lowest_address: u32,
    }
}

struct SetCopy {
    source: Option<Arc<SourceSet>>,
    records: [TreeRecord; 2],
    blocks: Vec<Block>,
    byte_count: usize,
}

impl Default for SetCopy {
    fn default() -> Self {
        Self {
            source: None,
            records: Zeroable::zeroed(),
            blocks: Vec::new(),
            byte_count: 0,
        }
    }
}

impl SetCopy {
    fn write_tree(
        &mut self,
        arena: &mut Arena,
        tree: &FamilyTree<impl Pod>,
    ) -> Result<TreeRecord, ArenaFull> {
        let mut record = TreeRecord {
            depth: convert_to_u32(tree.levels.len()),
            has_lowest_address: tree.has_lowest_address.into(),
            ..Zeroable::zeroed()
        };
        for (offset, nodes) in record.levels.iter_mut().zip(&tree.levels) {
            let block = self.blocks.push_mut(Block::default());
            arena.replace_block(block, nodes)?;
            *offset = block.offset;
            self.byte_count += size_of_val(&**nodes);
        }
        Ok(record)
    }
}

#[derive(Default)]
pub(crate) struct SetCopies {
    /// By the number that `IndexView` gives each name.
    copies: Vec<SetCopy>,
    table: Block,
}

impl SetCopies {
    /// Returns the size of the largest set. Its replacement needs as much again, for one batch.
    pub(crate) fn get_max_bytes(&self) -> usize {
        self.copies
            .iter()
            .map(|copy| copy.byte_count)
            .max()
            .unwrap_or(0)
    }

    /// Writes those of `sets` that have changed, and returns the table of every set's [`TreeRecord`]s.
    pub(crate) fn write_sets(
        &mut self,
        arena: &mut Arena,
        sets: &[Option<Arc<SourceSet>>],
    ) -> Result<Span, ArenaFull> {
        let mut is_changed = self.copies.len() != sets.len();
        self.copies.resize_with(sets.len(), SetCopy::default);
        for (copy, set) in self.copies.iter_mut().zip(sets) {
            if copy.source == *set {
                continue;
            }
            is_changed = true;
            (std::mem::take(copy).blocks.into_iter()).for_each(|block| arena.retire_block(block));
            copy.source.clone_from(set);
            if let Some(tree) = set.as_deref().map(SourceSet::get_tree) {
                copy.records = [
                    copy.write_tree(arena, &tree.v4)?,
                    copy.write_tree(arena, &tree.v6)?,
                ];
            }
        }
        if is_changed {
            let records: Vec<_> = self.copies.iter().map(|copy| copy.records).collect();
            arena.replace_block(&mut self.table, &records)?;
        }
        Ok(Span {
            offset: self.table.offset,
            length: convert_to_u32(sets.len()),
        })
    }
}
