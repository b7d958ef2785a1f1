//! Finds the deciding rule of each packet, in the hot rules and the index.

use bytemuck::Zeroable;
use flooddrop_core::PacketHeader;

use crate::chunk::{
    CHUNK_LENGTH, Column, HeaderPrefetcher, Matches, PacketList, convert_to_mask, count_lanes,
};
use crate::deferred::{DeferredTester, PayloadSource};
use crate::hot_rules::{HotRule, HotRules};
use crate::index::Table;
use crate::pattern::{DIMENSIONS, LENGTH_DIMENSION};
use crate::rank::{OBSERVED_OFFSET, RATE_LIMIT_RANK, Rank, SOURCE_LIMIT_RANK};
use crate::search::{Buffers, Search};
use crate::simd::{InstructionSet, Kernel, KernelTask};
use crate::snapshot::Snapshot;

/// Returns whether a header fits a limit per source, given as the rule's generation and its packets
/// per second.
pub(crate) type SourceLimiter<'a> = &'a mut dyn FnMut((u32, u64), &PacketHeader) -> bool;

/// The result for one chunk.
#[derive(Clone, Copy)]
pub(crate) struct Classification<'a> {
    pub(crate) matches: &'a Matches,
    /// The IP length of each packet.
    pub(crate) lengths: &'a Column<u32>,
    /// Each has the sum of its packets, which have no generation in `matches`.
    pub(crate) hot_rules: &'a [HotRule],
}

#[derive(Zeroable)]
struct Memory {
    buffers: Buffers,
    matches: Matches,
    lengths: Column<u32>,
    /// The packets that no hot rule matches, their headers and their matches.
    remaining_packets: PacketList,
    remaining_headers: Column<PacketHeader>,
    remaining_matches: Matches,
}

/// The working memory of one thread's searches.
pub(crate) struct Classifier {
    pub(crate) instruction_set: InstructionSet,
    hot_rules: HotRules,
    memory: Box<Memory>,
}

impl Default for Classifier {
    fn default() -> Self {
        Self {
            instruction_set: InstructionSet::default(),
            hot_rules: HotRules::default(),
            memory: bytemuck::zeroed_box(),
        }
    }
}

impl Classifier {
    /// Finds the deciding rule of each of the `headers` of a chunk, which starts at `first_index`
    /// of `get_payload`. Without a `limiter`, a limit per source decides every packet that it matches.
    pub(crate) fn classify_chunk(
        &mut self,
        snapshot: &Snapshot,
        headers: &[PacketHeader],
        first_index: usize,
        get_payload: PayloadSource<'_>,
        limiter: Option<SourceLimiter<'_>>,
    ) -> Classification<'_> {
        self.instruction_set.run_task(ClassifyTask {
            classifier: self,
            snapshot,
            headers,
            first_index,
            get_payload,
            limiter,
        });
        self.hot_rules
            .sample_matches(&self.memory.matches, headers.len());
        Classification {
            matches: &self.memory.matches,
            lengths: &self.memory.lengths,
            hot_rules: self.hot_rules.get_rules(),
        }
    }
}

struct ClassifyTask<'a, 'p, 'l> {
    classifier: &'a mut Classifier,
    snapshot: &'a Snapshot,
    headers: &'a [PacketHeader],
    first_index: usize,
    get_payload: PayloadSource<'p>,
    limiter: Option<SourceLimiter<'l>>,
}

impl KernelTask for ClassifyTask<'_, '_, '_> {
    fn run(mut self, kernel: impl Kernel) {
        let has_deferred_rule = kernel.run_vectorized(
            #[inline(always)]
            || self.find_matches(kernel),
        );
        // Every limit per source has deferred conditions.
        if has_deferred_rule
            && self.has_source_limit(kernel)
            && let Some(limiter) = self.limiter.take()
        {
            // What an enforced limit admits can meet an observed one.
            for rank_offset in [0, OBSERVED_OFFSET] {
                self.limit_sources(kernel, limiter, rank_offset);
            }
        }
    }
}

/// `rank_offset` is 0 for an enforced limit, and [`OBSERVED_OFFSET`] for an observed one.
#[inline(always)]
const fn is_source_limit(rank: Rank, rank_offset: Rank) -> bool {
    rank.wrapping_sub(SOURCE_LIMIT_RANK + rank_offset) < RATE_LIMIT_RANK - SOURCE_LIMIT_RANK
}

/// Replaces the `matches` of the `packets` of `headers` with their best rule in `tables`.
#[inline(always)]
fn search_packets<'a, 'p: 'a>(
    search: &mut Search<'a, 'p, impl Kernel>,
    tables: &[Table],
    packets: &'a PacketList,
    (selected_headers, selected): (&'a mut Column<PacketHeader>, &mut Matches),
    matches: &mut Matches,
) {
    for (header, index) in selected_headers.iter_mut().zip(packets.iter_indices()) {
        *header = search.headers[index];
    }
    search.set_headers(&selected_headers[..packets.as_slice().len()]);
    search.deferred_tester.lane_indices = Some(packets.as_slice());
    selected.reset(search.headers.len());
    search.search_tables(tables, selected);
    for (lane, index) in packets.iter_indices().enumerate() {
        matches.ranks[index] = selected.ranks[lane];
        matches.slots[index] = selected.slots[lane];
        matches.generations[index] = selected.generations[lane];
    }
}

impl ClassifyTask<'_, '_, '_> {
    /// Returns whether the match of any packet is a limit per source.
    fn has_source_limit(&self, kernel: impl Kernel) -> bool {
        let ranks = &self.classifier.memory.matches.ranks[..count_lanes(self.headers.len())];
        kernel.run_vectorized(
            #[inline(always)]
            || {
                (ranks.iter()).fold(false, |is_found, &rank| {
                    is_found | is_source_limit(rank, 0) | is_source_limit(rank, OBSERVED_OFFSET)
                })
            },
        )
    }

    /// Finds the next rule of each packet that its limit per source admits.
    fn limit_sources(
        &mut self,
        kernel: impl Kernel,
        limiter: SourceLimiter<'_>,
        rank_offset: Rank,
    ) {
        let (memory, headers) = (&mut *self.classifier.memory, self.headers);
        let (matches, mut masks) = (&mut memory.matches, [0; CHUNK_LENGTH]);
        for (lane, header) in headers.iter().enumerate() {
            let rank = matches.ranks[lane];
            let get_pps = || u64::from(rank - rank_offset - SOURCE_LIMIT_RANK);
            masks[lane] = convert_to_mask(
                is_source_limit(rank, rank_offset)
                    && limiter((matches.generations[lane], get_pps()), header),
            );
        }
        let packets = &mut memory.remaining_packets;
        packets.select_packets(kernel, &masks[..count_lanes(headers.len())]);
        let mut search = Search {
            kernel,
            rules: self.snapshot.rules.get_rules(),
            should_prefetch: self.snapshot.is_large(),
            headers,
            header_prefetcher: HeaderPrefetcher::new(&[]),
            buffers: &mut memory.buffers,
            deferred_tester: DeferredTester::new(
                &self.snapshot.source_sets,
                self.first_index,
                self.get_payload,
            ),
        };
        // No other rule with a lower rank matches these packets, or it would have decided them.
        search.deferred_tester.min_rank = RATE_LIMIT_RANK + rank_offset;
        let scratch = (&mut memory.remaining_headers, &mut memory.remaining_matches);
        search_packets(
            &mut search,
            &self.snapshot.index.blocklist,
            packets,
            scratch,
            matches,
        );
    }

    /// Returns whether it has tested deferred conditions.
    #[inline(always)]
    fn find_matches(&mut self, kernel: impl Kernel) -> bool {
        let (classifier, snapshot, headers) = (&mut *self.classifier, self.snapshot, self.headers);
        let (memory, rules) = (&mut *classifier.memory, snapshot.rules.get_rules());
        let matches = &mut memory.matches;
        matches.reset(headers.len());
        let mut search = Search {
            kernel,
            rules,
            should_prefetch: snapshot.is_large(),
            headers,
            header_prefetcher: HeaderPrefetcher::new(headers),
            buffers: &mut memory.buffers,
            deferred_tester: DeferredTester::new(
                &self.snapshot.source_sets,
                self.first_index,
                self.get_payload,
            ),
        };
        search.set_headers(headers);
        let length = DIMENSIONS[LENGTH_DIMENSION];
        let (word_index, position) = length.locate_bits();
        let words = &search.get_header_words(word_index)[..count_lanes(headers.len())];
        for (output, word) in memory.lengths.iter_mut().zip(words) {
            *output = word >> position & length.get_max_value();
        }
        search.search_tables(&snapshot.index.allowlist, matches);
        classifier.hot_rules.update_rules(rules);
        if classifier.hot_rules.get_rules().is_empty() {
            search.search_tables(&snapshot.index.blocklist, matches);
            return search.deferred_tester.was_called;
        }
        let packets = &mut memory.remaining_packets;
        classifier
            .hot_rules
            .match_headers(&mut search, &memory.lengths, matches, packets);
        let scratch = (&mut memory.remaining_headers, &mut memory.remaining_matches);
        search_packets(
            &mut search,
            &snapshot.index.blocklist,
            packets,
            scratch,
            matches,
        );
        search.deferred_tester.was_called
    }
}
