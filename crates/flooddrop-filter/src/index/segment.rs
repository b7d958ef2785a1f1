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

use std::mem::ManuallyDrop;
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable, cast_slice};

use super::digest::Entry;
use crate::cow_vec::SharedElement;
use crate::rank::Rank;
use crate::simd::{prefetch_elements, prefetch_line};

/// The number of entries that a scan tests at once.
pub(crate) const SCAN_WIDTH: usize = 8;
pub(crate) const ENTRY_WORDS: usize = size_of::<Entry>() / 4;
pub(crate) const SCAN_WORDS: usize = SCAN_WIDTH * ENTRY_WORDS;
const KEY_WORDS: usize = size_of::<SortKey>() / 4;
const RECORD_WORDS: usize = ENTRY_WORDS + KEY_WORDS;
/// Keeps a scan of the last entries within a short segment. Elsewhere the sort keys do that.
const PADDING_WORDS: usize = SCAN_WORDS;
const _: () = assert!(!PADDING_WORDS.is_multiple_of(RECORD_WORDS));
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
pub(crate) struct Segment {
    /// Owns one reference of an `Arc<[AtomicU32]>`, whose length follows from `start` and `end`.
    /// Storing the length too would double the cache lines that the handles take from workers.
    buffer: NonNull<AtomicU32>,
    /// The words that this handle may read. They are never written again.
    start: u32,
    end: u32,
}

// SAFETY: a segment is an `Arc<[AtomicU32]>` and two numbers.
unsafe impl Send for Segment {}
// SAFETY: as for `Send`.
unsafe impl Sync for Segment {}

impl Clone for Segment {
    fn clone(&self) -> Self {
        std::mem::forget(Arc::clone(&self.borrow_buffer()));
        Self { ..*self }
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        drop(ManuallyDrop::into_inner(self.borrow_buffer()));
    }
}

impl Segment {
    /// Stores `records`, with room to prepend `spare_count` more.
    pub(super) fn new(records: &[Record], spare_count: usize) -> Self {
        let capacity = spare_count + records.len();
        let start = HEADER_WORDS + capacity * ENTRY_WORDS;
        let end = start + PADDING_WORDS * usize::from(records.len() * KEY_WORDS < SCAN_WORDS);
        let word_count =
            u32::try_from(end + capacity * KEY_WORDS).expect("a table is below 16 GiB");
        let buffer: Arc<[_]> = (0..word_count).map(|_| AtomicU32::new(0)).collect();
        buffer[0].store(start as u32, Relaxed);
        let mut segment = Self {
            buffer: NonNull::new(Arc::into_raw(buffer).cast_mut().cast())
                .expect("an Arc is not null"),
            start: start as u32,
            end: end as u32,
        };
        assert!(segment.try_prepend(records), "the buffer has room");
        segment
    }

    /// Returns this handle's reference, which only [`Drop`] may release.
    fn borrow_buffer(&self) -> ManuallyDrop<Arc<[AtomicU32]>> {
        let spare_count = (self.start as usize - HEADER_WORDS) / ENTRY_WORDS;
        let length = self.end as usize + spare_count * KEY_WORDS;
        // SAFETY: `buffer` is from `Arc::into_raw`, and `try_prepend` keeps `length` as it was then.
        ManuallyDrop::new(unsafe {
            Arc::from_raw(ptr::slice_from_raw_parts(self.buffer.as_ptr(), length))
        })
    }

    /// Inserts `records` before all others, unless the buffer is full or another handle has extended it.
    pub(super) fn try_prepend(&mut self, records: &[Record]) -> bool {
        let Some(start @ HEADER_WORDS..) =
            (self.start as usize).checked_sub(records.len() * ENTRY_WORDS)
        else {
            return false;
        };
        let buffer = self.borrow_buffer();
        let claim = buffer[0].compare_exchange(self.start, start as u32, Relaxed, Relaxed);
        if claim.is_err() {
            return false;
        }
        let end = self.end as usize + records.len() * KEY_WORDS;
        let entry_cells = buffer[start..].as_chunks::<ENTRY_WORDS>().0.iter();
        let key_cells = buffer[..end].as_rchunks::<KEY_WORDS>().1.iter().rev();
        for ((entry, key), (entry_cells, key_cells)) in
            records.iter().zip(entry_cells.zip(key_cells))
        {
            store_words(entry_cells, bytemuck::cast(*entry));
            store_words(key_cells, bytemuck::cast(*key));
        }
        (self.start, self.end) = (start as u32, end as u32);
        true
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

    /// Calls `test` with each [`SCAN_WIDTH`] entries of the bucket at `words`, until it returns a bit
    /// or the bucket ends. Returns the last entries, their word offset and that result.
    ///
    /// # Safety
    ///
    /// `words` must start in a bucket that this segment's own snapshot describes.
    #[inline(always)]
    pub(crate) unsafe fn scan_bucket(
        &self,
        words: Range<usize>,
        test: impl Fn(&[Entry; SCAN_WIDTH]) -> u8,
    ) -> (&[Entry; SCAN_WIDTH], usize, u8) {
        let mut offset = words.start;
        debug_assert!(offset >= self.start as usize, "a bucket is in its segment");
        loop {
            assert!(
                offset + SCAN_WORDS <= self.end as usize,
                "sort keys or padding follow the last entry"
            );
            // SAFETY: these words are among those of `get_words`, and any bits are a valid entry.
            let entries = unsafe { self.buffer.add(offset).cast().as_ref() };
            let result = test(entries);
            if offset + SCAN_WORDS >= words.end || result != 0 {
                return (entries, offset, result);
            }
            offset += SCAN_WORDS;
        }
    }

    /// Returns an address to prefetch.
    #[inline(always)]
    pub(crate) fn get_address(&self, word_offset: usize) -> *const u32 {
        self.buffer.as_ptr().wrapping_add(word_offset).cast()
    }

    /// Returns the indices of all entries, including the old versions of buckets.
    pub(super) const fn get_indices(&self) -> Range<usize> {
        let first = self.start as usize / ENTRY_WORDS;
        let word_count = (self.end - self.start) as usize;
        let padding_words = PADDING_WORDS * !word_count.is_multiple_of(RECORD_WORDS) as usize;
        first..first + (word_count - padding_words) / RECORD_WORDS
    }

    /// Returns the index of the first entry that `previous` has too, if this segment extends it.
    pub(super) fn find_retained_start(&self, previous: &Self) -> Option<usize> {
        (self.buffer == previous.buffer && self.start <= previous.start)
            .then(|| previous.get_indices().start)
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

#[inline]
fn store_words<const COUNT: usize>(cells: &[AtomicU32; COUNT], words: [u32; COUNT]) {
    for (cell, word) in cells.iter().zip(words) {
        cell.store(word, Relaxed);
    }
}

impl SharedElement for Segment {
    fn copy_from(&mut self, source: &Self) {
        if self.buffer == source.buffer {
            (self.start, self.end) = (source.start, source.end);
        } else {
            *self = source.clone();
        }
    }
}
