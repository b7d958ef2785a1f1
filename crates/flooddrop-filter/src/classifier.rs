//! Finds the deciding rule of each packet, in the hot rules and the index.

use bytemuck::Zeroable;
use flooddrop_core::PacketHeader;

use crate::chunk::{Column, Matches, PacketList};
use crate::hot_rules::HotRules;
use crate::search::{Buffers, HeaderPrefetcher, Search};
use crate::simd::{InstructionSet, Kernel, KernelTask};
use crate::snapshot::Snapshot;

#[derive(Zeroable)]
struct Memory {
    buffers: Buffers,
    matches: Matches,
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
    /// Returns the deciding rule of each of the `headers` of a chunk, and prefetches `next_headers`
    /// meanwhile.
    pub(crate) fn find_matches(
        &mut self,
        snapshot: &Snapshot,
        headers: &[PacketHeader],
        next_headers: &[PacketHeader],
    ) -> &Matches {
        self.instruction_set.run_task(ClassifyTask {
            classifier: self,
            snapshot,
            headers,
            next_headers,
        });
        self.hot_rules.record_matches(
            snapshot.rules.get_rules(),
            &self.memory.matches,
            headers.len(),
        );
        &self.memory.matches
    }
}

struct ClassifyTask<'a> {
    classifier: &'a mut Classifier,
    snapshot: &'a Snapshot,
    headers: &'a [PacketHeader],
    next_headers: &'a [PacketHeader],
}

impl KernelTask for ClassifyTask<'_> {
    fn run(self, kernel: impl Kernel) {
        kernel.run_vectorized(
            #[inline(always)]
            || self.classify_chunk(kernel),
        );
    }
}

impl ClassifyTask<'_> {
    #[inline(always)]
    fn classify_chunk(self, kernel: impl Kernel) {
        let Self {
            classifier,
            snapshot,
            headers,
            next_headers,
        } = self;
        let (memory, rules) = (&mut *classifier.memory, snapshot.rules.get_rules());
        let matches = &mut memory.matches;
        matches.reset(headers.len());
        let mut search = Search {
            kernel,
            rules,
            should_prefetch: snapshot.is_large(),
            headers,
            header_prefetcher: HeaderPrefetcher(next_headers.as_chunks().0),
            buffers: &mut memory.buffers,
        };
        search.set_headers(headers);
        let packets = &mut memory.remaining_packets;
        if classifier
            .hot_rules
            .match_headers(&mut search, matches, packets)
        {
            for (header, index) in memory
                .remaining_headers
                .iter_mut()
                .zip(packets.iter_indices())
            {
                *header = headers[index];
            }
            search.set_headers(&memory.remaining_headers[..packets.as_slice().len()]);
            memory.remaining_matches.reset(search.headers.len());
            search.search_tables(&snapshot.index.blocklist, &mut memory.remaining_matches);
            for (lane, index) in packets.iter_indices().enumerate() {
                matches.ranks[index] = memory.remaining_matches.ranks[lane];
                matches.slots[index] = memory.remaining_matches.slots[lane];
            }
            search.set_headers(headers);
        } else {
            search.search_tables(&snapshot.index.blocklist, matches);
        }
        search.search_tables(&snapshot.index.allowlist, matches);
    }
}
