//! Finds the deciding rule of each packet: the allowlist first, then the other rules.

use flooddrop_core::PacketHeader;

use crate::search::{BestMatch, CHUNK_LENGTH, Queues, Search};
use crate::simd::{InstructionSet, Kernel, KernelTask};
use crate::snapshot::Snapshot;
use crate::tree::NodeRef;

/// A subset of the packets of one chunk.
pub(crate) struct PacketSet {
    indices: [u8; CHUNK_LENGTH],
    length: usize,
}

impl PacketSet {
    /// Creates the set of the first `length` packets.
    #[inline]
    pub(crate) fn new(length: usize) -> Self {
        Self {
            indices: std::array::from_fn(|index| index.to_le_bytes()[0]),
            length,
        }
    }

    #[inline]
    pub(crate) fn get_indices(&self) -> &[u8] {
        &self.indices[..self.length]
    }

    /// Keeps the packets whose index satisfies `predicate`, without a branch.
    #[inline(always)]
    pub(crate) fn retain(&mut self, mut predicate: impl FnMut(usize) -> bool) {
        let mut retained_count = 0;
        for position in 0..self.length.min(CHUNK_LENGTH) {
            let index = self.indices[position];
            self.indices[retained_count % CHUNK_LENGTH] = index;
            retained_count += usize::from(predicate(index.into()));
        }
        self.length = retained_count;
    }
}

/// The working memory of one thread's searches.
pub(crate) struct Classifier {
    pub(crate) instruction_set: InstructionSet,
    queues: Queues,
    matches: Box<[BestMatch; CHUNK_LENGTH]>,
}

impl Default for Classifier {
    fn default() -> Self {
        Self {
            instruction_set: InstructionSet::default(),
            queues: Queues::default(),
            matches: Box::new([BestMatch::NONE; CHUNK_LENGTH]),
        }
    }
}

impl Classifier {
    /// Returns the deciding rule of each of at most [`CHUNK_LENGTH`] `headers`.
    pub(crate) fn find_matches(
        &mut self,
        snapshot: &Snapshot,
        headers: &[PacketHeader],
    ) -> &[BestMatch] {
        self.instruction_set.run_task(ClassifyTask {
            classifier: self,
            snapshot,
            headers,
        });
        &self.matches[..headers.len()]
    }
}

struct ClassifyTask<'a> {
    classifier: &'a mut Classifier,
    snapshot: &'a Snapshot,
    headers: &'a [PacketHeader],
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
        } = self;
        classifier.matches[..headers.len()].fill(BestMatch::NONE);
        let mut search = Search {
            kernel,
            rules: &snapshot.rules,
            headers,
            queues: &mut classifier.queues,
            matches: &mut classifier.matches,
        };
        let mut undecided = PacketSet::new(headers.len());
        if snapshot.allowlist.get_root() != NodeRef::EMPTY {
            search.search_tree(&snapshot.allowlist, undecided.get_indices());
            undecided.retain(|index| search.matches[index] == BestMatch::NONE);
        }
        search.search_tree(&snapshot.blocklist, undecided.get_indices());
    }
}
