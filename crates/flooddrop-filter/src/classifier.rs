//! Finds the deciding rule of each packet, in the hot rules and the index.

use bytemuck::Zeroable;
use flooddrop_core::PacketHeader;

use crate::chunk::{Column, HeaderPrefetcher, Matches, PacketList, count_lanes};
use crate::deferred::{DeferredTester, PayloadSource};
use crate::hot_rules::{HotRule, HotRules};
use crate::pattern::{DIMENSIONS, LENGTH_DIMENSION};
use crate::search::{Buffers, Search};
use crate::simd::{InstructionSet, Kernel, KernelTask};
use crate::snapshot::Snapshot;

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
    /// of `get_payload`.
    pub(crate) fn classify_chunk(
        &mut self,
        snapshot: &Snapshot,
        headers: &[PacketHeader],
        first_index: usize,
        get_payload: PayloadSource<'_>,
    ) -> Classification<'_> {
        self.instruction_set.run_task(ClassifyTask {
            classifier: self,
            snapshot,
            headers,
            first_index,
            get_payload,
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

struct ClassifyTask<'a, 'p> {
    classifier: &'a mut Classifier,
    snapshot: &'a Snapshot,
    headers: &'a [PacketHeader],
    first_index: usize,
    get_payload: PayloadSource<'p>,
}

impl KernelTask for ClassifyTask<'_, '_> {
    fn run(self, kernel: impl Kernel) {
        kernel.run_vectorized(
            #[inline(always)]
            || self.find_matches(kernel),
        );
    }
}

impl ClassifyTask<'_, '_> {
    #[inline(always)]
    fn find_matches(self, kernel: impl Kernel) {
        let Self {
            classifier,
            snapshot,
            headers,
            first_index,
            get_payload,
        } = self;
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
            deferred_tester: DeferredTester::new(first_index, get_payload),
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
            return search.search_tables(&snapshot.index.blocklist, matches);
        }
        let (packets, remaining) = (&mut memory.remaining_packets, &mut memory.remaining_matches);
        classifier
            .hot_rules
            .match_headers(&mut search, &memory.lengths, matches, packets);
        for (header, index) in memory
            .remaining_headers
            .iter_mut()
            .zip(packets.iter_indices())
        {
            *header = headers[index];
        }
        search.set_headers(&memory.remaining_headers[..packets.as_slice().len()]);
        search.deferred_tester.lane_indices = Some(packets.as_slice());
        remaining.reset(search.headers.len());
        search.search_tables(&snapshot.index.blocklist, remaining);
        for (lane, index) in packets.iter_indices().enumerate() {
            matches.ranks[index] = remaining.ranks[lane];
            matches.slots[index] = remaining.slots[lane];
            matches.generations[index] = remaining.generations[lane];
        }
    }
}
