//! The memory of a tree: cache lines addressed by index, with a record of those written.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::node::{NodeRef, Table};

pub(super) const LINE_BYTES: usize = 64;
pub(super) const BUCKETS_PER_LINE: usize = LINE_BYTES / size_of::<NodeRef>();
/// Allocations are 3 lines, 6 lines or a power of two; see [`get_size_class`].
const SIZE_CLASS_COUNT: usize = 32;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([u32; BUCKETS_PER_LINE]);

pub(crate) const fn count_lines<T>() -> usize {
    size_of::<T>() / LINE_BYTES
}

fn get_size_class(line_count: usize) -> usize {
    line_count.trailing_zeros() as usize + if line_count.is_power_of_two() { 2 } else { 0 }
}

/// Read access to the nodes of an [`Arena`].
#[derive(Clone, Copy)]
pub(crate) struct Nodes<'a>(&'a [Line]);

impl<'a> Nodes<'a> {
    #[inline]
    pub(crate) fn get_node<T: Pod>(self, index: usize) -> &'a T {
        bytemuck::from_bytes(bytemuck::cast_slice(
            &self.0[index..index + count_lines::<T>()],
        ))
    }

    #[inline]
    pub(crate) fn get_line(self, index: usize) -> &'a impl Sized {
        &self.0[index]
    }

    /// Returns the 32-bit word at `position`.
    #[inline]
    pub(crate) fn get_word<T: Pod>(self, position: u32) -> T {
        bytemuck::cast_slice(self.0)[position as usize]
    }

    #[inline]
    pub(super) fn get_bytes_from(self, index: usize) -> &'a [u8] {
        bytemuck::cast_slice(&self.0[index..])
    }

    #[inline]
    pub(crate) fn get_buckets(self, table: &Table) -> &'a [NodeRef] {
        &bytemuck::cast_slice(self.0)[table.first_bucket as usize..][..table.get_bucket_count()]
    }
}

#[derive(Clone, Default)]
pub(super) struct Arena {
    /// Line 0 is never allocated, so that index 0 can end a free list.
    lines: Vec<Line>,
    /// The first free allocation of each size class. Its first word is the index of the next.
    free_lists: [u32; SIZE_CLASS_COUNT],
    /// Lines from this index on are all dirty, and are not listed in `dirty_ranges`.
    clean_length: usize,
    dirty_ranges: Vec<Range<usize>>,
}

impl Arena {
    #[inline]
    pub(super) fn get_nodes(&self) -> Nodes<'_> {
        Nodes(&self.lines)
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        self.lines.len() * LINE_BYTES
    }

    pub(super) fn get_node_mut<T: Pod>(&mut self, index: usize) -> &mut T {
        bytemuck::from_bytes_mut(self.get_bytes_mut(index, count_lines::<T>()))
    }

    pub(super) fn get_bytes_mut(&mut self, index: usize, line_count: usize) -> &mut [u8] {
        bytemuck::cast_slice_mut(self.get_lines_mut(index, line_count))
    }

    /// Returns the 32-bit word at `position`.
    pub(super) fn get_word_mut<T: Pod>(&mut self, position: u32) -> &mut T {
        let line = &mut self.get_lines_mut(position as usize / BUCKETS_PER_LINE, 1)[0];
        bytemuck::cast_mut(&mut line.0[position as usize % BUCKETS_PER_LINE])
    }

    #[expect(
        clippy::cast_possible_truncation,
        reason = "a table has fewer than 2^32 buckets"
    )]
    pub(super) fn set_bucket(&mut self, table: &Table, bucket_index: usize, child: NodeRef) {
        *self.get_word_mut(table.first_bucket + bucket_index as u32) = child;
    }

    fn get_lines_mut(&mut self, index: usize, line_count: usize) -> &mut [Line] {
        let range = index..index + line_count;
        if index < self.clean_length {
            self.dirty_ranges.push(range.clone());
        }
        &mut self.lines[range]
    }

    /// Grows the capacity to at least `total_count` lines, by a quarter instead of by doubling.
    fn reserve_lines(&mut self, total_count: usize) {
        if total_count > self.lines.capacity() {
            self.lines
                .reserve_exact(total_count + total_count / 4 - self.lines.len());
        }
    }

    /// Returns the index of `line_count` zeroed lines.
    pub(super) fn allocate_lines(&mut self, line_count: usize) -> usize {
        let free_list = &mut self.free_lists[get_size_class(line_count)];
        if *free_list == 0 {
            let index = self.lines.len().max(1);
            self.reserve_lines(index + line_count);
            self.lines.resize(index + line_count, Line::zeroed());
            return index;
        }
        let index = *free_list as usize;
        *free_list = self.lines[index].0[0];
        self.get_lines_mut(index, line_count).fill(Line::zeroed());
        index
    }

    #[expect(
        clippy::cast_possible_truncation,
        reason = "NodeRef::new limits indices to 22 bits"
    )]
    pub(super) fn free_lines(&mut self, index: usize, line_count: usize) {
        let next = std::mem::replace(
            &mut self.free_lists[get_size_class(line_count)],
            index as u32,
        );
        self.get_lines_mut(index, 1)[0].0[0] = next;
    }

    pub(super) fn mark_clean(&mut self) {
        self.clean_length = self.lines.len();
        self.dirty_ranges = Vec::new();
    }

    /// Makes `self` equal to `newer`, which it equalled when `newer` was last marked clean.
    pub(super) fn copy_changes(&mut self, newer: &Self) {
        if newer.clean_length == 0 {
            self.lines = Vec::with_capacity(newer.lines.capacity());
        }
        self.reserve_lines(newer.lines.len());
        self.lines
            .extend_from_slice(&newer.lines[newer.clean_length..]);
        for range in &newer.dirty_ranges {
            self.lines[range.clone()].copy_from_slice(&newer.lines[range.clone()]);
        }
        self.free_lists = newer.free_lists;
    }
}
