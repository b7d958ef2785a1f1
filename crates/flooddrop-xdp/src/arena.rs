//! The allocator of the map that holds the rules.

use std::io;

use bytemuck::Pod;

use crate::deferred::PayloadBuffer;
use crate::layout::{ARENA_PADDING_BYTES, convert_to_u32};
use crate::shared_memory::{SharedMemory, count_possible_cpus};

const LINE_BYTES: usize = 64;
/// The offset of a zeroed row, which matches no packet. The first line holds the header.
pub(crate) const EMPTY_ROW: u32 = 64;
/// The offset of a [`PayloadBuffer`] for each processor.
pub(crate) const PAYLOAD_BUFFERS: usize = EMPTY_ROW as usize + LINE_BYTES;

/// An allocation. The default is empty.
#[derive(Clone, Copy, Default)]
pub(crate) struct Block {
    pub(crate) offset: u32,
    byte_count: u32,
}

impl Block {
    pub(crate) fn is_empty(self) -> bool {
        self.byte_count == 0
    }

    pub(crate) fn get_byte_count(self) -> usize {
        self.byte_count as usize
    }
}

/// The arena has no room for an allocation.
pub(crate) struct ArenaFull;

/// Allocates whole cache lines from a free list per size. It never merges blocks: an arena that is
/// full is replaced with a compact one.
pub(crate) struct Arena {
    pub(crate) memory: SharedMemory,
    /// A power of two.
    pub(crate) byte_count: usize,
    pub(crate) used_bytes: usize,
    free_blocks: foldhash::HashMap<usize, Vec<Block>>,
    retired_blocks: Vec<Block>,
}

impl Arena {
    pub(crate) fn create(byte_count: usize) -> io::Result<Self> {
        Ok(Self {
            memory: SharedMemory::create("flooddrop_rules", byte_count + ARENA_PADDING_BYTES, 1)?,
            byte_count,
            used_bytes: PAYLOAD_BUFFERS
                + count_possible_cpus()? as usize * size_of::<PayloadBuffer>(),
            free_blocks: foldhash::HashMap::default(),
            retired_blocks: Vec::new(),
        })
    }

    pub(crate) fn allocate_block(&mut self, min_bytes: usize) -> Result<Block, ArenaFull> {
        // Four sizes for each power of two.
        let byte_count =
            min_bytes.next_multiple_of(LINE_BYTES.max(min_bytes.next_power_of_two() / 8));
        if let Some(block) = self.free_blocks.get_mut(&byte_count).and_then(Vec::pop) {
            return Ok(block);
        }
        let offset = self.used_bytes;
        if offset + byte_count > self.byte_count {
            return Err(ArenaFull);
        }
        self.used_bytes += byte_count;
        Ok(Block {
            offset: convert_to_u32(offset),
            byte_count: convert_to_u32(byte_count),
        })
    }

    /// Retires `block`, and replaces it with a new one that holds `values`.
    pub(crate) fn replace_block<T: Pod>(
        &mut self,
        block: &mut Block,
        values: &[T],
    ) -> Result<(), ArenaFull> {
        self.retire_block(std::mem::take(block));
        *block = self.allocate_block(size_of_val(values))?;
        self.memory.write_values(block.offset as usize, values);
        Ok(())
    }

    /// Frees `block` at the next [`Self::reclaim_blocks`]. Until then, searches may read it.
    pub(crate) fn retire_block(&mut self, block: Block) {
        self.retired_blocks
            .extend((!block.is_empty()).then_some(block));
    }

    pub(crate) fn reclaim_blocks(&mut self) {
        for block in std::mem::take(&mut self.retired_blocks) {
            self.free_blocks
                .entry(block.byte_count as usize)
                .or_default()
                .push(block);
        }
    }
}
