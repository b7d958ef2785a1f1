//! Searches tables for up to 256 packets at once.
//!
//! Each step is one loop over the packets that are still concerned, with independent iterations and
//! almost no data-dependent branch. The compiler vectorizes the loops over all packets.

use std::hint::{cold_path, select_unpredictable};

use bytemuck::Zeroable;
use flooddrop_core::{Family, PacketHeader};

use crate::chunk::{
    CHUNK_LENGTH, Column, HeaderColumns, Matches, PREFETCH_DISTANCE, PacketList, count_lanes,
};
use crate::index::{Descriptor, ENTRY_WORDS, Entry, KeyHasher, SCAN_WIDTH, Table};
use crate::simd::Kernel;
use crate::store::{Rules, Slot};

/// A round takes one candidate of each packet. Few packets have more than this many.
const PIPELINED_ROUND_COUNT: usize = 2;
const LINE_BYTES: usize = 64;
const SCAN_WORDS: usize = SCAN_WIDTH * ENTRY_WORDS;
/// The processor's own prefetcher covers the rest of a longer bucket.
const MAX_PREFETCHED_LINES: usize = 8;

/// The working memory of a search.
#[derive(Zeroable)]
pub(crate) struct Buffers {
    pub(crate) header_columns: HeaderColumns,
    hashes: Column<u32>,
    descriptors: Column<Descriptor>,
    /// Not zero for a packet whose bucket may hold a better rule than its match.
    hit_flags: Column<u32>,
    segment_indices: Column<u32>,
    /// The entries that each packet has yet to scan, as word offsets in its segment.
    starts: Column<u32>,
    ends: Column<u32>,
    candidate_slots: Column<Slot>,
    /// The packets that have entries to scan.
    scanning: PacketList,
    /// The packets that have a candidate rule to test.
    testing: PacketList,
}

/// The headers of the next chunk that have not been prefetched yet.
pub(crate) struct HeaderPrefetcher<'a>(pub(crate) &'a [[PacketHeader; 8]]);

impl HeaderPrefetcher<'_> {
    /// Prefetches only a few headers: more at once would fill the miss queue and stall.
    #[inline(always)]
    pub(crate) fn prefetch_group(&mut self, kernel: impl Kernel) {
        if let Some(group) = self.0.split_off_first() {
            for offset in (0..size_of_val(group)).step_by(LINE_BYTES) {
                kernel.prefetch_line(group.as_ptr().wrapping_byte_add(offset));
            }
        }
    }
}

pub(crate) struct Search<'a, K> {
    pub(crate) kernel: K,
    pub(crate) rules: Rules<'a>,
    /// Whether the rules and tables may exceed the L2 cache.
    pub(crate) should_prefetch: bool,
    pub(crate) headers: &'a [PacketHeader],
    pub(crate) header_prefetcher: HeaderPrefetcher<'a>,
    pub(crate) buffers: &'a mut Buffers,
}

#[expect(
    clippy::cast_possible_truncation,
    reason = "a table has fewer than 2^32 buckets, and a segment fewer words"
)]
impl<'a, K: Kernel> Search<'a, K> {
    #[inline(always)]
    pub(crate) fn set_headers(&mut self, headers: &'a [PacketHeader]) {
        self.headers = headers;
        self.buffers.header_columns.clear();
    }

    /// Lowers the `matches` of the headers to their best rule in `tables`.
    pub(crate) fn search_tables(&mut self, tables: &[Table], matches: &mut Matches) {
        for table in tables.iter().filter(|table| !table.buckets.is_empty()) {
            self.kernel.run_vectorized(
                #[inline(always)]
                || {
                    self.hash_headers(&table.hasher);
                    self.read_descriptors(table.buckets.get_directory());
                    self.select_hits(table, matches);
                },
            );
            if self.should_prefetch {
                self.search_buckets::<true>(table, matches);
            } else {
                self.search_buckets::<false>(table, matches);
            }
        }
    }

    fn search_buckets<const SHOULD_PREFETCH: bool>(
        &mut self,
        table: &Table,
        matches: &mut Matches,
    ) {
        for _ in 0..PIPELINED_ROUND_COUNT {
            if self.buffers.scanning.as_slice().is_empty() {
                return;
            }
            self.kernel.run_vectorized(
                #[inline(always)]
                || self.scan_buckets::<SHOULD_PREFETCH>(table),
            );
            self.kernel.run_vectorized(
                #[inline(always)]
                || self.test_candidates(matches),
            );
        }
        self.kernel.run_vectorized(
            #[inline(always)]
            || self.finish_scans(table, matches),
        );
    }

    #[inline(always)]
    fn hash_headers(&mut self, key_hasher: &KeyHasher) {
        let buffers = &mut *self.buffers;
        let hashes = &mut buffers.hashes[..count_lanes(self.headers.len())];
        let mixer = key_hasher.mixer;
        for (position, (word_index, mask)) in key_hasher.iter_masks().enumerate() {
            let words = buffers
                .header_columns
                .get_words(self.kernel, self.headers, word_index);
            for (hash, word) in hashes.iter_mut().zip(words.iter()) {
                let state = if position == 0 {
                    mixer.initial_state
                } else {
                    *hash
                };
                *hash = mixer.mix_word(state, word & mask);
            }
        }
        for hash in hashes {
            *hash = KeyHasher::finish_hash(*hash);
        }
    }

    #[inline(always)]
    fn read_descriptors(&mut self, directory: &[Descriptor]) {
        let hashes = &self.buffers.hashes[..count_lanes(self.headers.len())];
        read_descriptors(
            self.kernel,
            directory,
            hashes,
            &mut self.buffers.descriptors,
            &mut self.header_prefetcher,
        );
    }

    #[inline(always)]
    fn select_hits(&mut self, table: &Table, matches: &Matches) {
        let (buffers, lane_count) = (&mut *self.buffers, count_lanes(self.headers.len()));
        let bucket_mask = (table.buckets.get_directory().len() - 1) as u32;
        let (segment_shift, min_rank, mut max_length) =
            (table.buckets.segment_shift, table.min_rank, 0);
        for lane in 0..lane_count {
            let (hash, descriptor) = (buffers.hashes[lane], buffers.descriptors[lane]);
            let is_hit = descriptor.may_contain(hash) & (min_rank < matches.ranks[lane]);
            buffers.hit_flags[lane] = u32::from(is_hit).wrapping_neg();
        }
        buffers
            .scanning
            .select_packets(self.kernel, &buffers.hit_flags[..lane_count], 0);
        if buffers.scanning.as_slice().is_empty() {
            return;
        }
        for lane in 0..lane_count {
            let descriptor = buffers.descriptors[lane];
            max_length = descriptor.get_length().max(max_length);
            buffers.segment_indices[lane] = (buffers.hashes[lane] & bucket_mask) >> segment_shift;
            buffers.starts[lane] = descriptor.get_start() * ENTRY_WORDS as u32;
            buffers.ends[lane] =
                buffers.starts[lane] + descriptor.get_length() * ENTRY_WORDS as u32;
        }
        if max_length == Descriptor::OVERFLOW_LENGTH {
            cold_path();
            for lane in buffers.scanning.iter_indices() {
                if buffers.descriptors[lane].get_length() == Descriptor::OVERFLOW_LENGTH {
                    let entries = table.buckets.locate_bucket(buffers.hashes[lane]);
                    buffers.starts[lane] = (entries.start * ENTRY_WORDS) as u32;
                    buffers.ends[lane] = (entries.end * ENTRY_WORDS) as u32;
                }
            }
        }
    }

    /// Tests all remaining candidates of one packet after another. It skips the entries of other
    /// hashes, which could all be false candidates: digests seldom cover the key.
    #[inline(always)]
    fn finish_scans(&mut self, table: &Table, matches: &mut Matches) {
        let (kernel, rules, buffers) = (self.kernel, self.rules, &*self.buffers);
        'packets: for lane in buffers.scanning.iter_indices() {
            let header = self.headers[lane];
            let digest = kernel.compute_digest(&table.digest_layout, &header);
            let segment = &table.buckets.get_segments()[buffers.segment_indices[lane] as usize];
            let (_, sort_keys) = table.buckets.get_segment(buffers.hashes[lane]);
            let [start, end] = [buffers.starts[lane], buffers.ends[lane]]
                .map(|offset| offset as usize / ENTRY_WORDS);
            for first in (start..end).step_by(SCAN_WIDTH) {
                let entries = get_entries(segment, first * ENTRY_WORDS);
                let mut entry_set = u32::from(kernel.match_entries(digest, entries))
                    & !(u32::MAX << SCAN_WIDTH.min(end - first));
                while entry_set != 0 {
                    let index = entry_set.trailing_zeros() as usize;
                    let slot = entries[index].slot;
                    let rule = rules.get_rule(slot);
                    if sort_keys[first + index].hash == buffers.hashes[lane]
                        && kernel.match_key(&rule.pattern, &header)
                        && kernel.match_pattern(&rule.pattern, &header)
                    {
                        matches.offer_rule(lane, slot, rule.rank);
                        continue 'packets;
                    }
                    entry_set &= entry_set - 1;
                }
            }
        }
    }

    /// Advances each scanning packet to the next entry that its digest matches.
    #[inline(always)]
    fn scan_buckets<const SHOULD_PREFETCH: bool>(&mut self, table: &Table) {
        let (kernel, headers, rules, buffers) =
            (self.kernel, self.headers, self.rules, &mut *self.buffers);
        let (segments, layout) = (table.buckets.get_segments(), table.digest_layout);
        let typical_bytes = table.buckets.compute_mean_length() * size_of::<Entry>();
        let line_count = (typical_bytes / LINE_BYTES + 3).min(MAX_PREFETCHED_LINES);
        let prefetch_bucket = |segment_index: u32, start: u32| {
            if SHOULD_PREFETCH && let Some(segment) = segments.get(segment_index as usize) {
                let first = segment.as_ptr().wrapping_add(start as usize);
                for line in (0..MAX_PREFETCHED_LINES).take_while(|line| *line < line_count) {
                    kernel.prefetch_line(first.wrapping_byte_add(line * LINE_BYTES));
                }
            }
        };
        for lane in buffers.scanning.iter_indices().take(PREFETCH_DISTANCE) {
            prefetch_bucket(buffers.segment_indices[lane], buffers.starts[lane]);
        }
        buffers.testing.filter_packets(
            kernel,
            &buffers.scanning,
            #[inline(always)]
            |lane, later_lane| {
                prefetch_bucket(
                    buffers.segment_indices[later_lane],
                    buffers.starts[later_lane],
                );
                let digest = kernel.compute_digest(&layout, &headers[lane]);
                let segment = &*segments[buffers.segment_indices[lane] as usize];
                let (mut start, end) = (buffers.starts[lane] as usize, buffers.ends[lane] as usize);
                let (entries, entry_set) = loop {
                    let entries = get_entries(segment, start);
                    let entry_set = u32::from(kernel.match_entries(digest, entries));
                    if start + SCAN_WORDS >= end || entry_set != 0 {
                        break (entries, entry_set);
                    }
                    start += SCAN_WORDS;
                };
                let index = entry_set.trailing_zeros() as usize;
                let (slot, next_start) = (
                    entries[index % SCAN_WIDTH].slot,
                    start + (index + 1) * ENTRY_WORDS,
                );
                (buffers.candidate_slots[lane], buffers.starts[lane]) = (slot, next_start as u32);
                if SHOULD_PREFETCH {
                    let rule = rules.get_rule(select_unpredictable(
                        next_start <= end,
                        slot,
                        Matches::NO_SLOT,
                    ));
                    kernel.prefetch_line(rule);
                    // Most IPv6 rules need the extension, which is on the second line.
                    let offset = LINE_BYTES * usize::from(headers[lane].family() == Family::V6);
                    kernel.prefetch_line(std::ptr::from_ref(rule).wrapping_byte_add(offset));
                }
                next_start <= end
            },
        );
    }

    /// A bucket is sorted by rank, so a scan ends at its first match.
    #[inline(always)]
    fn test_candidates(&mut self, matches: &mut Matches) {
        let (kernel, headers, rules, buffers) =
            (self.kernel, self.headers, self.rules, &mut *self.buffers);
        buffers.scanning.filter_packets(
            kernel,
            &buffers.testing,
            #[inline(always)]
            |lane, _| {
                let slot = buffers.candidate_slots[lane];
                let rule = rules.get_rule(slot);
                let is_mismatch = !kernel.match_pattern(&rule.pattern, &headers[lane]);
                matches.offer_rule(
                    lane,
                    slot,
                    rule.rank | u32::from(is_mismatch).wrapping_neg(),
                );
                is_mismatch
            },
        );
    }
}

#[inline(always)]
fn get_entries(segment: &[u32], word_offset: usize) -> &[Entry; SCAN_WIDTH] {
    let words = segment[word_offset..word_offset + SCAN_WORDS].as_array::<SCAN_WORDS>();
    bytemuck::cast_ref(words.expect("the range has SCAN_WORDS words"))
}

/// Not inlined into vectorized code, where it could be compiled to gather instructions. They are
/// slower than scalar loads on many processors.
#[inline(never)]
fn read_descriptors(
    kernel: impl Kernel,
    directory: &[Descriptor],
    hashes: &[u32],
    descriptors: &mut [Descriptor; CHUNK_LENGTH],
    header_prefetcher: &mut HeaderPrefetcher<'_>,
) {
    // The assertion and the mask replace the bounds check.
    assert!(!directory.is_empty());
    for (hashes, descriptors) in hashes
        .as_chunks::<16>()
        .0
        .iter()
        .zip(descriptors.as_chunks_mut::<16>().0)
    {
        header_prefetcher.prefetch_group(kernel);
        for (hash, descriptor) in hashes.iter().zip(descriptors) {
            *descriptor = directory[*hash as usize & (directory.len() - 1)];
        }
    }
}
