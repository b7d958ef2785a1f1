//! Finds the deciding rule of each packet, in the hot rules and the two trees.

use flooddrop_core::PacketHeader;

use crate::hot_rules::HotRules;
use crate::search::{BestMatch, CHUNK_LENGTH, Queues, Search, select_packets};
use crate::simd::{InstructionSet, Kernel, KernelTask};
use crate::snapshot::Snapshot;

/// The working memory of one thread's searches.
pub(crate) struct Classifier {
    pub(crate) instruction_set: InstructionSet,
    queues: Queues,
    hot_rules: HotRules,
    matches: Box<[BestMatch; CHUNK_LENGTH]>,
}

impl Default for Classifier {
    fn default() -> Self {
        Self {
            instruction_set: InstructionSet::default(),
            queues: Queues::default(),
            hot_rules: HotRules::default(),
            matches: Box::new([BestMatch::NONE; CHUNK_LENGTH]),
        }
    }
}

impl Classifier {
    /// Returns the deciding rule of each of at most [`CHUNK_LENGTH`] `headers`, and prefetches
    /// `next_headers` meanwhile.
    pub(crate) fn find_matches(
        &mut self,
        snapshot: &Snapshot,
        headers: &[PacketHeader],
        next_headers: &[PacketHeader],
    ) -> &[BestMatch] {
        self.instruction_set.run_task(ClassifyTask {
            classifier: self,
            snapshot,
            headers,
            next_headers,
        });
        let matches = &self.matches[..headers.len()];
        self.hot_rules.record_matches(snapshot, matches);
        matches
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
        classifier.matches[..headers.len()].fill(BestMatch::NONE);
        let mut search = Search {
            kernel,
            rules: snapshot.rules.get_rules(),
            headers,
            next_headers,
            queues: &mut classifier.queues,
            matches: &mut classifier.matches,
        };
        let packets = headers
            .iter()
            .enumerate()
            .map(|(index, header)| (index.to_le_bytes()[0], header));
        if classifier
            .hot_rules
            .match_headers(kernel, snapshot, headers, search.matches)
        {
            let mut buffer = [0; CHUNK_LENGTH];
            let indices = select_packets(
                &search.matches[..headers.len()],
                |best| best == BestMatch::NONE,
                &mut buffer,
            );
            let undecided = indices
                .iter()
                .map(|&index| (index, &headers[usize::from(index)]));
            search.search_tree(&snapshot.blocklist, &undecided);
        } else {
            search.search_tree(&snapshot.blocklist, &packets);
        }
        search.search_tree(&snapshot.allowlist, &packets);
    }
}
