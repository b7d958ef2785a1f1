//! Searches a tree for up to 256 packets at once.
//!
//! A visit is a [`NodeRef`] with a packet index. Visits are queued by the kind of their node, and
//! each queue is processed by a loop with no data-dependent branch. The iterations are independent,
//! so the processor overlaps their cache misses.

use std::hint::select_unpredictable;

use flooddrop_core::PacketHeader;

use crate::simd::{GROUP_LENGTH, Kernel};
use crate::store::{Rank, RuleStore, Slot};
use crate::tree::{Block, NodeKind, NodeRef, Nodes, Partition, Table, Tree};

/// The number of packets that an 8-bit packet index can address.
pub(crate) const CHUNK_LENGTH: usize = 256;

/// The rank and slot of the best rule found for a packet. A lower value takes precedence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BestMatch(u64);

impl BestMatch {
    pub(crate) const NONE: Self = Self(u64::MAX);

    #[inline]
    pub(crate) fn new(rank: Rank, slot: Slot) -> Self {
        Self(u64::from(rank) << 32 | u64::from(slot))
    }

    #[inline]
    pub(crate) fn get_rank(self) -> Rank {
        (self.0 >> 32) as Rank
    }

    #[inline]
    pub(crate) fn get_slot(self) -> Slot {
        (self.0 & 0xffff_ffff) as Slot
    }
}

/// A stack whose spare capacity is initialized, so that a loop can write an element first and
/// decide afterwards, without a branch, whether it counts.
#[derive(Default)]
struct Stack<T> {
    elements: Vec<T>,
    length: usize,
}

impl<T: Copy + Default> Stack<T> {
    /// Returns the `count` elements above the top.
    #[inline]
    fn get_spare(&mut self, count: usize) -> &mut [T] {
        let end = self.length + count;
        if self.elements.len() < end {
            self.grow_to(end);
        }
        &mut self.elements[self.length..end]
    }

    #[cold]
    fn grow_to(&mut self, length: usize) {
        self.elements.resize(length, T::default());
    }

    /// Pushes `count` elements, which the caller must overwrite.
    #[inline]
    fn push_elements(&mut self, count: usize) -> &mut [T] {
        self.get_spare(count);
        self.length += count;
        &mut self.elements[self.length - count..self.length]
    }

    #[inline]
    fn pop_all(&mut self) -> &[T] {
        &self.elements[..std::mem::take(&mut self.length)]
    }
}

/// The children of a block that a packet has yet to visit.
#[derive(Clone, Copy, Default)]
struct DeferredVisit {
    visit: NodeRef,
    child_set: u8,
}

/// The working memory of a search. Every stack is empty between searches.
#[derive(Default)]
pub(crate) struct Queues {
    /// Visits of any kind, and empty references.
    unsorted: Stack<NodeRef>,
    tables: Stack<NodeRef>,
    partitions: Stack<NodeRef>,
    leaves: Stack<NodeRef>,
    rules: Stack<NodeRef>,
    deferred: Stack<DeferredVisit>,
}

pub(crate) struct Search<'a, K> {
    pub(crate) kernel: K,
    pub(crate) rules: &'a RuleStore,
    pub(crate) headers: &'a [PacketHeader],
    pub(crate) queues: &'a mut Queues,
    pub(crate) matches: &'a mut [BestMatch; CHUNK_LENGTH],
}

impl<K: Kernel> Search<'_, K> {
    /// Lowers `matches` to the best rule of `tree`, for the packets at `packet_indices`.
    #[inline(always)]
    pub(crate) fn search_tree(&mut self, tree: &Tree, packet_indices: &[u8]) {
        let nodes = tree.get_nodes();
        self.visit_root(nodes, tree.get_root(), packet_indices);
        loop {
            self.sort_visits();
            if self.queues.tables.length > 0 {
                self.visit_tables(nodes);
            } else if self.queues.partitions.length > 0 {
                self.visit_blocks::<true>(nodes);
            } else if self.queues.leaves.length > 0 {
                self.visit_blocks::<false>(nodes);
            } else {
                self.visit_rules();
                if self.queues.deferred.length == 0 {
                    return;
                }
                self.resume_deferred_visits(nodes);
            }
        }
    }

    /// Every packet visits the root and its chain of remainders, so these need no queue.
    #[inline(always)]
    fn visit_root(&mut self, nodes: Nodes<'_>, mut node: NodeRef, packet_indices: &[u8]) {
        let headers = self.headers;
        while node != NodeRef::EMPTY {
            let output = self.queues.unsorted.push_elements(packet_indices.len());
            let visits = output.iter_mut().zip(packet_indices);
            if !node.has_kind(NodeKind::Table) {
                return visits.for_each(|(visit, &index)| *visit = node.with_packet_index(index));
            }
            let table: Table = *nodes.get_node(node.get_index());
            for (visit, &index) in visits {
                let bucket_index = table.hash_header(&headers[usize::from(index)]);
                *visit = nodes
                    .get_bucket(&table, bucket_index)
                    .with_packet_index(index);
            }
            node = table.remainder;
        }
    }

    #[inline(always)]
    fn sort_visits(&mut self) {
        let queues = &mut *self.queues;
        let padded_count = queues.unsorted.length.next_multiple_of(GROUP_LENGTH);
        queues
            .unsorted
            .push_elements(GROUP_LENGTH)
            .fill(NodeRef::EMPTY);
        let (groups, _) = queues.unsorted.pop_all()[..padded_count].as_chunks();
        for (kind, queue) in [
            (NodeKind::Table, &mut queues.tables),
            (NodeKind::Partition, &mut queues.partitions),
            (NodeKind::Leaf, &mut queues.leaves),
            (NodeKind::Rule, &mut queues.rules),
        ] {
            let (output, mut count) = (queue.get_spare(padded_count), 0);
            for group in groups {
                let output = output[count..]
                    .first_chunk_mut()
                    .expect("output is as long as groups");
                count += self.kernel.select_nodes(group, kind, output);
            }
            queue.length += count;
        }
    }

    #[inline(always)]
    fn visit_tables(&mut self, nodes: Nodes<'_>) {
        let (headers, visits) = (self.headers, self.queues.tables.pop_all());
        let (outputs, _) = self
            .queues
            .unsorted
            .push_elements(2 * visits.len())
            .as_chunks_mut();
        for (visit, output) in visits.iter().zip(outputs) {
            let packet_index = visit.get_packet_index();
            let table: &Table = nodes.get_node(visit.get_index());
            let bucket_index = table.hash_header(&headers[usize::from(packet_index)]);
            *output = [
                nodes
                    .get_bucket(table, bucket_index)
                    .with_packet_index(packet_index),
                table.remainder.with_packet_index(packet_index),
            ];
        }
    }

    /// Continues with the first child that contains the packet, and defers the others: if rules
    /// overlap, a match below the first child makes them unnecessary.
    #[inline(always)]
    fn visit_blocks<const IS_PARTITION: bool>(&mut self, nodes: Nodes<'_>) {
        let (headers, queues) = (self.headers, &mut *self.queues);
        let visits = if IS_PARTITION {
            queues.partitions.pop_all()
        } else {
            queues.leaves.pop_all()
        };
        let outputs = queues.unsorted.push_elements(visits.len());
        let (deferred, mut deferred_count) = (queues.deferred.get_spare(visits.len()), 0);
        for (&visit, output) in visits.iter().zip(outputs) {
            let header = &headers[usize::from(visit.get_packet_index())];
            let block: &Block = nodes.get_node(visit.get_index());
            let mut child_set = self.kernel.match_block(block, header);
            if IS_PARTITION {
                let hull = &nodes.get_node::<Partition>(visit.get_index()).hull;
                child_set =
                    select_unpredictable(self.kernel.match_pattern(hull, header), child_set, 0);
            }
            let remaining;
            (*output, remaining) = split_first_child(block, DeferredVisit { visit, child_set });
            deferred[deferred_count] = remaining;
            deferred_count += usize::from(remaining.child_set != 0);
        }
        queues.deferred.length += deferred_count;
    }

    #[inline(always)]
    fn visit_rules(&mut self) {
        let (headers, rules, matches) = (self.headers, self.rules, &mut *self.matches);
        for visit in self.queues.rules.pop_all() {
            let packet_index = usize::from(visit.get_packet_index());
            let rule = rules.get_rule(visit.get_slot());
            let is_match = self
                .kernel
                .match_pattern(&rule.pattern, &headers[packet_index]);
            let found = BestMatch::new(rule.rank, visit.get_slot());
            let best = &mut matches[packet_index];
            *best = select_unpredictable(is_match, found, BestMatch::NONE).min(*best);
        }
    }

    /// Takes one more child of the most recently deferred blocks, which makes the search depth-first.
    /// Discards the blocks that cannot improve on their packet's match.
    #[inline(always)]
    fn resume_deferred_visits(&mut self, nodes: Nodes<'_>) {
        let (stack, matches) = (&mut self.queues.deferred, &*self.matches);
        let start = stack.length.saturating_sub(CHUNK_LENGTH);
        let (deferred, mut retained_count) = (&mut stack.elements[start..stack.length], 0);
        let outputs = self.queues.unsorted.push_elements(deferred.len());
        for (index, output) in outputs.iter_mut().enumerate() {
            let mut entry = deferred[index];
            let block: &Block = nodes.get_node(entry.visit.get_index());
            let best = matches[usize::from(entry.visit.get_packet_index())];
            entry.child_set =
                select_unpredictable(block.min_rank < best.get_rank(), entry.child_set, 0);
            (*output, entry) = split_first_child(block, entry);
            deferred[retained_count] = entry;
            retained_count += usize::from(entry.child_set != 0);
        }
        stack.length = start + retained_count;
    }
}

/// Returns the visit to the first child in `entry`, and `entry` without that child.
#[inline(always)]
fn split_first_child(block: &Block, entry: DeferredVisit) -> (NodeRef, DeferredVisit) {
    let DeferredVisit { visit, child_set } = entry;
    let first = block
        .get_first_child(child_set)
        .with_packet_index(visit.get_packet_index());
    (
        first,
        DeferredVisit {
            visit,
            child_set: child_set & child_set.wrapping_sub(1),
        },
    )
}
