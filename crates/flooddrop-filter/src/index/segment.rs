//! The entries of some consecutive buckets, in a buffer that snapshots share and the writer extends.
//!
//! ```text
//! | header | free | entries | padding | sort keys, in reverse order | free |
//!                 ^ start                                           ^ end
//! ```
//!
//! A handle reads only its own range of the buffer, and ranges only grow. A changed bucket is written
//! before the entries, because a scan reads past the end of a bucket but never before its start.

#![expect(
    unsafe_code,
    reason = "workers read one part of a buffer with vector loads while the writer fills another"
)]
#![expect(
    clippy::cast_possible_truncation,
    reason = "a segment has fewer than 2^32 words"
)]

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable, cast_slice};

use super::digest::Entry;
use crate::cow_vec::{SharedElement, generate_version};
use crate::rank::Rank;
use crate::simd::{prefetch_elements, prefetch_line};

/// The number of entries that a scan tests at once.
pub(crate) const SCAN_WIDTH: usize = 8;
pub(crate) const ENTRY_WORDS: usize = size_of::<Entry>() / 4;
pub(crate) const SCAN_WORDS: usize = SCAN_WIDTH * ENTRY_WORDS;
const KEY_WORDS: usize = size_of::<SortKey>() / 4;
/// The header takes the space of one entry. Its first word is the lowest `start` of any handle.
const HEADER_WORDS: usize = ENTRY_WORDS;

/// What a scan does not read of an entry.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct SortKey {
    pub(super) hash: u32,
    pub(super) rank: Rank,
}

pub(super) type Record = (Entry, SortKey);

/// One snapshot's view of a buffer. The index of an entry counts from the start of the buffer.
#[derive(Clone)]
pub(crate) struct Segment {
    buffer: Arc<[AtomicU32]>,
    /// The words that this handle may read. They are never written again.
    start: u32,
    end: u32,
    /// The entries in those words, including the old versions of buckets.
    entry_count: u32,
    /// Changes with each edit of the segment's descriptors.
    version: u32,
}

impl Segment {
    /// Stores `records`, with room to prepend `spare_count` more.
    pub(super) fn new(records: &[Record], spare_count: usize) -> Self {
        // Keeps a scan of the last entries within a short segment. Elsewhere the sort keys do that.
        let padding_words = SCAN_WORDS.saturating_sub(records.len() * KEY_WORDS);
        let start = HEADER_WORDS + (spare_count + records.len()) * ENTRY_WORDS;
        let end = start + padding_words;
        let word_count = end + (spare_count + records.len()) * KEY_WORDS;
        let mut segment = Self {
            buffer: (0..word_count).map(|_| AtomicU32::new(0)).collect(),
            start: start as u32,
            end: end as u32,
            entry_count: 0,
            version: 0,
        };
        segment.buffer[0].store(segment.start, Relaxed);
        assert!(segment.try_prepend(records), "the buffer has room");
        segment
    }

    /// Inserts `records` before all others, unless the buffer is full or another handle has extended it.
    pub(super) fn try_prepend(&mut self, records: &[Record]) -> bool {
        let Some(start @ HEADER_WORDS..) =
            (self.start as usize).checked_sub(records.len() * ENTRY_WORDS)
        else {
            return false;
        };
        let claim = self.buffer[0].compare_exchange(self.start, start as u32, Relaxed, Relaxed);
        if claim.is_err() {
            return false;
        }
        let end = self.end as usize + records.len() * KEY_WORDS;
        let entry_cells = self.buffer[start..].as_chunks::<ENTRY_WORDS>().0.iter();
        let key_cells = self.buffer[..end].as_rchunks::<KEY_WORDS>().1.iter().rev();
        for ((entry, key), (entry_cells, key_cells)) in
            records.iter().zip(entry_cells.zip(key_cells))
        {
            store_words(entry_cells, bytemuck::cast(*entry));
            store_words(key_cells, bytemuck::cast(*key));
        }
        (self.start, self.end) = (start as u32, end as u32);
        self.entry_count += records.len() as u32;
        self.mark_changed();
        true
    }

    /// Makes the other snapshots copy this segment's descriptors.
    pub(super) fn mark_changed(&mut self) {
        self.version = generate_version() as u32;
    }

    #[inline(always)]
    fn get_words(&self) -> &[u32] {
        let length = (self.end - self.start) as usize;
        // SAFETY: `try_prepend` has written `start..end` within the buffer, and writes only outside
        // the range of the handle whose `start` is in the header, which includes every other range.
        // The pointer to a handle reaches other threads with release and acquire ordering.
        unsafe {
            let first = self.buffer.as_ptr().add(self.start as usize);
            std::slice::from_raw_parts(first.cast(), length)
        }
    }

    /// Returns the words from `word_offset` of the buffer on, for [`get_scanned_entries`].
    #[inline(always)]
    pub(crate) fn get_words_from(&self, word_offset: usize) -> &[u32] {
        &self.get_words()[word_offset.wrapping_sub(self.start as usize)..]
    }

    /// Returns an address to prefetch.
    #[inline(always)]
    pub(crate) fn get_address(&self, word_offset: usize) -> *const u32 {
        self.buffer.as_ptr().wrapping_add(word_offset).cast()
    }

    /// Returns the indices of all entries.
    pub(super) const fn get_indices(&self) -> Range<usize> {
        let first = self.start as usize / ENTRY_WORDS;
        first..first + self.entry_count as usize
    }

    pub(super) fn get_entries(&self, indices: Range<usize>) -> &[Entry] {
        let first = self.get_indices().start;
        let words = (indices.start - first) * ENTRY_WORDS..(indices.end - first) * ENTRY_WORDS;
        cast_slice(&self.get_words()[words])
    }

    /// Returns the sort keys of the entries at `indices`, in reverse order.
    pub(super) fn get_reversed_keys(&self, indices: Range<usize>) -> &[SortKey] {
        let (words, first) = (self.get_words(), self.get_indices().start);
        let locate_key = |index: usize| words.len() - (index - first) * KEY_WORDS;
        cast_slice(&words[locate_key(indices.end)..locate_key(indices.start)])
    }

    pub(super) fn iter_records(&self, indices: Range<usize>) -> impl Iterator<Item = Record> {
        let keys = self.get_reversed_keys(indices.clone()).iter().rev();
        self.get_entries(indices).iter().copied().zip(keys.copied())
    }

    /// Prefetches what an edit in place of the bucket at `indices` accesses.
    pub(super) fn prefetch_edit(&self, indices: Range<usize>) {
        let (start, end) = (self.start as usize, self.end as usize);
        for word_offset in [0, start - 1, end] {
            prefetch_line(self.get_address(word_offset));
        }
        let (entries, keys) = (
            self.get_entries(indices.clone()),
            self.get_reversed_keys(indices),
        );
        prefetch_elements(entries.as_ptr(), entries.len().min(SCAN_WORDS));
        prefetch_elements(keys.as_ptr(), keys.len().min(SCAN_WORDS));
    }

    /// Overlaps the cache misses of copying the segment.
    pub(super) fn prefetch_all(&self) {
        let words = self.get_words();
        prefetch_elements(words.as_ptr(), words.len().min(512));
    }
}

/// Returns the entries that one scan tests, at the start of `words`.
#[inline(always)]
pub(crate) fn get_scanned_entries(words: &[u32]) -> &[Entry; SCAN_WIDTH] {
    let words = words.first_chunk::<SCAN_WORDS>();
    bytemuck::cast_ref(words.expect("sort keys or padding follow the last entry"))
}

#[inline]
fn store_words<const COUNT: usize>(cells: &[AtomicU32; COUNT], words: [u32; COUNT]) {
    for (cell, word) in cells.iter().zip(words) {
        cell.store(word, Relaxed);
    }
}

impl SharedElement for Segment {
    fn is_same(&self, other: &Self) -> bool {
        self.version == other.version && Arc::ptr_eq(&self.buffer, &other.buffer)
    }

    fn copy_from(&mut self, source: &Self) {
        if !Arc::ptr_eq(&self.buffer, &source.buffer) {
            self.buffer = Arc::clone(&source.buffer);
        }
        (self.start, self.end) = (source.start, source.end);
        (self.entry_count, self.version) = (source.entry_count, source.version);
    }
}
