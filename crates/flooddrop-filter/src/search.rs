//! Searches tables for up to 256 packets at once.
//!
//! Each step is one loop with independent iterations and almost no data-dependent branch. The loops
//! that follow pointers only store what they find; vectorized loops over all lanes evaluate it.

#![expect(
    unsafe_code,
    reason = "testing that each bucket and row is one of the snapshot's own costs 5% of the throughput; debug builds test it"
)]

use std::hint::cold_path;
use std::ops::Range;

use bytemuck::Zeroable;
use flooddrop_core::{Family, PacketHeader};

use crate::chunk::{
    CHUNK_LENGTH, Column, HeaderColumns, HeaderPrefetcher, Matches, PREFETCH_DISTANCE, PacketList,
    convert_to_mask, count_lanes,
};
use crate::deferred::DeferredTester;
use crate::index::{
    Buckets, Descriptor, ENTRY_WORDS, Entry, KeyHasher, SCAN_WIDTH, SCAN_WORDS, Segment, Table,
};
use crate::simd::{Kernel, LINE_BYTES, prefetch_line};
use crate::store::Rules;

/// The processor's own prefetcher covers the rest of a longer bucket.
const MAX_PREFETCHED_SCANS: usize = 5;

/// The working memory of a search.
#[derive(Zeroable)]
pub(crate) struct Buffers {
    pub(crate) header_columns: HeaderColumns,
    hashes: Column<u32>,
    descriptors: Column<Descriptor>,
    segment_indices: Column<u32>,
    /// The entries that each packet has yet to scan, as word offsets in its segment. The end is zero
    /// for a packet that has no bucket to scan.
    starts: Column<u32>,
    ends: Column<u32>,
    /// The index of each packet's candidate among the entries at `starts`. It is 32 for none.
    entry_indices: Column<u32>,
    candidates: Matches,
    /// Zero if the packet matches its candidate, and later only if that also replaces its match.
    mismatches: Column<u32>,
    /// The packets of the next step, as masks and as a list.
    selection_masks: Column<u32>,
    selection: PacketList,
}

pub(crate) struct Search<'a, 'p, K> {
    pub(crate) kernel: K,
    /// Every searched table must be from the same snapshot.
    pub(crate) rules: Rules<'a>,
    /// Whether the rules and tables may exceed the L2 cache.
    pub(crate) should_prefetch: bool,
    pub(crate) headers: &'a [PacketHeader],
    pub(crate) header_prefetcher: HeaderPrefetcher,
    pub(crate) buffers: &'a mut Buffers,
    pub(crate) deferred_tester: DeferredTester<'a, 'p>,
}

/// Calls a method of a [`Search`] from a function of its own, so that its loop has all registers.
macro_rules! run_step {
    ($search:ident.$($call:tt)+) => {
        $search.kernel.run_vectorized(
            #[inline(always)]
            || $search.$($call)+,
        )
    };
}

#[expect(
    clippy::cast_possible_truncation,
    reason = "a table has fewer than 2^32 buckets, and a segment fewer words"
)]
impl<'a, 'p: 'a, K: Kernel> Search<'a, 'p, K> {
    #[inline(always)]
    pub(crate) fn set_headers(&mut self, headers: &'a [PacketHeader]) {
        self.headers = headers;
        self.buffers.header_columns.clear();
    }

    #[inline(always)]
    pub(crate) fn get_header_words(&mut self, word_index: usize) -> &Column<u32> {
        self.buffers
            .header_columns
            .get_words(self.kernel, self.headers, word_index)
    }

    /// Lowers the `matches` of the headers to their best rule in `tables`.
    pub(crate) fn search_tables(&mut self, tables: &[Table], matches: &mut Matches) {
        for table in tables.iter().filter(|table| !table.buckets.is_empty()) {
            if self.should_prefetch {
                self.search_table::<true>(table, matches);
            } else {
                self.search_table::<false>(table, matches);
            }
        }
    }

    /// Each step returns whether it has selected a packet for the next.
    fn search_table<const SHOULD_PREFETCH: bool>(&mut self, table: &Table, matches: &mut Matches) {
        if !run_step!(self.find_buckets(table, matches)) {
            return;
        }
        // For a few packets, the loops over all lanes cost more than mispredictions and cache misses.
        let max_scalar_count = self.headers.len() / if SHOULD_PREFETCH { 32 } else { 10 };
        if self.buffers.selection.as_slice().len() <= max_scalar_count.max(1) {
            return run_step!(self.search_each_packet(table, matches, |_, _| 0));
        }
        run_step!(self.locate_buckets(&table.buckets));
        if run_step!(self.scan_buckets::<SHOULD_PREFETCH>(table))
            && run_step!(self.test_candidates::<SHOULD_PREFETCH>(matches))
        {
            let get_start =
                |buffers: &Buffers, lane: usize| buffers.starts[lane] as usize / ENTRY_WORDS;
            run_step!(self.search_each_packet(table, matches, get_start));
        }
    }

    #[inline(always)]
    fn update_selection(&mut self) -> bool {
        let masks = &self.buffers.selection_masks[..count_lanes(self.headers.len())];
        self.buffers.selection.select_packets(self.kernel, masks);
        !self.buffers.selection.as_slice().is_empty()
    }

    #[inline(always)]
    fn hash_headers(&mut self, table: &Table, matches: &Matches) {
        let buffers = &mut *self.buffers;
        let hashes = &mut buffers.hashes[..count_lanes(self.headers.len())];
        let (mixer, min_rank) = (table.hasher.mixer, table.min_rank);
        if let Some(selector) = &table.payload_selector {
            hashes.fill(mixer.initial_state);
            let is_undecided = |lane: usize| min_rank < matches.ranks[lane];
            (self.deferred_tester).add_payload_hashes(selector, self.headers, is_undecided, hashes);
        }
        let positions = usize::from(table.payload_selector.is_some())..;
        for (position, (word_index, mask)) in positions.zip(table.hasher.iter_masks()) {
            self.header_prefetcher.prefetch_group();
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
        self.header_prefetcher.prefetch_group();
        // Decided packets all read bucket 0, so they cause no cache miss.
        for (hash, &rank) in hashes.iter_mut().zip(matches.ranks.iter()) {
            *hash = KeyHasher::finish_hash(*hash & convert_to_mask(min_rank < rank));
        }
    }

    /// Selects the packets whose bucket may hold a better rule than their match.
    #[inline(always)]
    fn find_buckets(&mut self, table: &Table, matches: &Matches) -> bool {
        self.hash_headers(table, matches);
        let (buffers, lane_count) = (&mut *self.buffers, count_lanes(self.headers.len()));
        let (directory, min_rank) = (table.buckets.get_directory(), table.min_rank);
        read_descriptors(
            directory,
            &buffers.hashes[..lane_count],
            &mut buffers.descriptors,
        );
        self.header_prefetcher.prefetch_group();
        for lane in 0..lane_count {
            let is_hit = buffers.descriptors[lane].may_contain(buffers.hashes[lane]);
            buffers.selection_masks[lane] =
                convert_to_mask(is_hit & (min_rank < matches.ranks[lane]));
        }
        self.header_prefetcher.prefetch_group();
        self.update_selection()
    }

    /// Computes the entries that each selected packet scans.
    #[inline(always)]
    fn locate_buckets(&mut self, buckets: &Buckets) {
        let (buffers, lane_count) = (&mut *self.buffers, count_lanes(self.headers.len()));
        let bucket_mask = (buckets.get_directory().len() - 1) as u32;
        let (segment_shift, mut max_length) = (buckets.segment_shift, 0);
        for lane in 0..lane_count {
            let (descriptor, mask) = (buffers.descriptors[lane], buffers.selection_masks[lane]);
            let (start, length) = (
                descriptor.get_start() & mask,
                descriptor.get_length() & mask,
            );
            max_length = length.max(max_length);
            buffers.segment_indices[lane] = (buffers.hashes[lane] & bucket_mask) >> segment_shift;
            buffers.starts[lane] = start * ENTRY_WORDS as u32;
            buffers.ends[lane] = (start + length) * ENTRY_WORDS as u32;
        }
        if max_length == Descriptor::OVERFLOW_LENGTH {
            cold_path();
            for lane in buffers.selection.iter_indices() {
                if buffers.descriptors[lane].get_length() == Descriptor::OVERFLOW_LENGTH {
                    let entries = buckets.locate_bucket(buffers.hashes[lane]);
                    buffers.starts[lane] = (entries.start * ENTRY_WORDS) as u32;
                    buffers.ends[lane] = (entries.end * ENTRY_WORDS) as u32;
                }
            }
        }
    }

    /// Advances each selected packet past the first entry that its digest matches, and selects those
    /// that have one.
    #[inline(always)]
    fn scan_buckets<const SHOULD_PREFETCH: bool>(&mut self, table: &Table) -> bool {
        let (kernel, headers, buffers) = (self.kernel, self.headers, &mut *self.buffers);
        let (segments, layout) = (table.buckets.get_segments(), table.digest_layout);
        let first_lanes = buffers.selection.iter_indices().take(PREFETCH_DISTANCE);
        let prefetch_bucket = |segment_index: u32, start: u32, end: u32| {
            if SHOULD_PREFETCH && let Some(segment) = segments.get(segment_index as usize) {
                prefetch_words(segment, start as usize..end as usize);
            }
        };
        for lane in first_lanes {
            prefetch_bucket(
                buffers.segment_indices[lane],
                buffers.starts[lane],
                buffers.ends[lane],
            );
        }
        for (lane, later) in buffers.selection.iter_with_lookahead() {
            prefetch_bucket(
                buffers.segment_indices[later],
                buffers.starts[later],
                buffers.ends[later],
            );
            prefetch_line(std::ptr::from_ref(&headers[lane]).wrapping_add(CHUNK_LENGTH));
            let digest = kernel.compute_digest(&layout, &headers[lane]);
            let segment = &segments[buffers.segment_indices[lane] as usize];
            let (start, end) = (buffers.starts[lane] as usize, buffers.ends[lane] as usize);
            // SAFETY: the bucket is from the directory of `table`.
            let (entries, start, entry_set) = unsafe {
                segment.scan_bucket(
                    start..end,
                    #[inline(always)]
                    |entries| kernel.match_entries(digest, entries),
                )
            };
            let index = u32::from(entry_set).trailing_zeros();
            let slot = entries[index as usize % SCAN_WIDTH].slot;
            (buffers.starts[lane], buffers.entry_indices[lane]) = (start as u32, index);
            buffers.candidates.slots[lane] = slot;
        }
        for lane in 0..count_lanes(headers.len()) {
            buffers.starts[lane] += (buffers.entry_indices[lane] + 1) * ENTRY_WORDS as u32;
            buffers.selection_masks[lane] =
                convert_to_mask(buffers.starts[lane] <= buffers.ends[lane]);
        }
        self.update_selection()
    }

    /// Selects the packets whose candidate does not match. The others are finished, because a bucket
    /// is sorted by rank.
    #[inline(always)]
    fn test_candidates<const SHOULD_PREFETCH: bool>(&mut self, matches: &mut Matches) -> bool {
        let (kernel, headers, rules, buffers) =
            (self.kernel, self.headers, self.rules, &mut *self.buffers);
        // In the scan, these instructions would wait for its result, and delay the next packets.
        if SHOULD_PREFETCH {
            for lane in buffers.selection.iter_indices() {
                // Most IPv6 rules need the extension.
                let has_extension = headers[lane].family() == Family::V6;
                rules.prefetch_row(buffers.candidates.slots[lane], has_extension);
            }
        }
        let mut remaining_tests = 0;
        for lane in buffers.selection.iter_indices() {
            // SAFETY: the slot is from a bucket of a table of the same snapshot.
            let rule = unsafe { rules.get_row_unchecked(buffers.candidates.slots[lane]) };
            buffers.candidates.ranks[lane] = rule.rank;
            buffers.candidates.generations[lane] = rule.generation;
            remaining_tests |= rule.head.get_remaining_tests();
            buffers.mismatches[lane] = kernel.compare_key(&rule.head, &headers[lane]);
        }
        if remaining_tests != 0 {
            for lane in buffers.selection.iter_indices() {
                let slot = buffers.candidates.slots[lane];
                // SAFETY: as above.
                let row = unsafe { rules.get_row_unchecked(slot) };
                let header = &headers[lane];
                let is_match = rules.matches_remainder(slot, row, header, |conditions| {
                    buffers.mismatches[lane] == 0
                        && (self.deferred_tester)
                            .test_conditions(lane, header, row.rank, conditions)
                });
                buffers.mismatches[lane] |= u32::from(!is_match);
            }
        }
        let (candidates, lane_count) = (&buffers.candidates, count_lanes(headers.len()));
        for lane in 0..lane_count {
            let mismatch_mask = convert_to_mask(buffers.mismatches[lane] != 0);
            let rank = candidates.ranks[lane] | mismatch_mask | !buffers.selection_masks[lane];
            buffers.mismatches[lane] = convert_to_mask(rank >= matches.ranks[lane]);
            matches.ranks[lane] = rank.min(matches.ranks[lane]);
            buffers.selection_masks[lane] =
                mismatch_mask & buffers.ends[lane].saturating_sub(buffers.starts[lane]);
        }
        // As part of the loop above, this would compile to masked stores, which are slow on AMD processors.
        for lane in 0..lane_count {
            let mask = buffers.mismatches[lane];
            matches.slots[lane] = matches.slots[lane] & mask | candidates.slots[lane] & !mask;
            matches.generations[lane] =
                matches.generations[lane] & mask | candidates.generations[lane] & !mask;
        }
        self.update_selection()
    }

    /// Tests the candidates of one selected packet after another, from the entry at `get_start` on.
    #[inline(always)]
    fn search_each_packet(
        &mut self,
        table: &Table,
        matches: &mut Matches,
        get_start: impl Fn(&Buffers, usize) -> usize,
    ) {
        let (kernel, headers, rules, buffers) =
            (self.kernel, self.headers, self.rules, &*self.buffers);
        'packets: for lane in buffers.selection.iter_indices() {
            let (header, hash) = (&headers[lane], buffers.hashes[lane]);
            let digest = kernel.compute_digest(&table.digest_layout, header);
            let segment = table.buckets.get_segment(hash);
            let Range { start, end } = table.buckets.locate_bucket(hash);
            let mut first = start.max(get_start(buffers, lane));
            while first < end {
                // SAFETY: the bucket is from the directory of `table`.
                let (entries, offset, entry_set) = unsafe {
                    segment.scan_bucket(
                        first * ENTRY_WORDS..end * ENTRY_WORDS,
                        #[inline(always)]
                        |entries| kernel.match_entries(digest, entries),
                    )
                };
                first = offset / ENTRY_WORDS;
                let mut entry_set = u32::from(entry_set);
                entry_set &= !(u32::MAX << SCAN_WIDTH.min(end - first));
                while let Some(&Entry { slot, .. }) =
                    entries.get(entry_set.trailing_zeros() as usize)
                {
                    // SAFETY: the slot is from a bucket of a table of the same snapshot.
                    let rule = unsafe { rules.get_row_unchecked(slot) };
                    if kernel.compare_key(&rule.head, header) == 0
                        && (rule.head.get_remaining_tests() == 0
                            || rules.matches_remainder(slot, rule, header, |conditions| {
                                (self.deferred_tester)
                                    .test_conditions(lane, header, rule.rank, conditions)
                            }))
                    {
                        matches.offer_rule(lane, slot, rule);
                        continue 'packets;
                    }
                    entry_set &= entry_set - 1;
                }
                first += SCAN_WIDTH;
            }
        }
    }
}

/// Prefetches the lines that a scan of `range` reads.
#[inline(always)]
fn prefetch_words(segment: &Segment, range: Range<usize>) {
    let mut address = segment.get_address(range.start);
    let end = segment.get_address(range.end);
    prefetch_line(address);
    for _ in 0..MAX_PREFETCHED_SCANS {
        prefetch_line(address.wrapping_byte_add(LINE_BYTES));
        address = address.wrapping_add(SCAN_WORDS);
        prefetch_line(address);
        if address >= end {
            break;
        }
    }
}

/// Not inlined into vectorized code, where it could be compiled to gather instructions. They are
/// slower than scalar loads on many processors.
#[inline(never)]
fn read_descriptors(
    directory: &[Descriptor],
    hashes: &[u32],
    descriptors: &mut [Descriptor; CHUNK_LENGTH],
) {
    // This one bounds check replaces those of the loop. Without the barrier it is optimized away first.
    let mask = std::hint::black_box(directory.len() - 1);
    let directory = &directory[..=mask];
    for (hashes, descriptors) in hashes
        .as_chunks::<16>()
        .0
        .iter()
        .zip(descriptors.as_chunks_mut::<16>().0)
    {
        for (hash, descriptor) in hashes.iter().zip(descriptors) {
            *descriptor = directory[*hash as usize & mask];
        }
    }
}
