//! Searches a tree for up to 256 packets at once.
//!
//! A visit is a [`NodeRef`] with a packet index. Visits are queued by the kind of their node, and
//! each queue is processed by a loop with no data-dependent branch. The iterations are independent,
//! so the processor overlaps their cache misses.

use std::hint::select_unpredictable;

use flooddrop_core::{Family, PacketHeader};

use crate::simd::{GROUP_LENGTH, Kernel};
use crate::store::{Rank, Rules, Slot};
use crate::tree::{
    BitmapLeaf, Block, ChildList, NodeKind, NodeRef, Nodes, Partition, Table, Tree, count_lines,
};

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

/// The children of one node that a packet has yet to visit.
#[derive(Clone, Copy, Default)]
struct Candidates {
    child_set: u64,
    children: ChildList,
    packet_index: u8,
}

impl Candidates {
    /// Removes the first child, and returns the visit to it: an empty one if there is none.
    #[inline(always)]
    fn pop_first(&mut self, nodes: Nodes<'_>) -> NodeRef {
        let first = nodes.get_word(
            self.children
                .locate_child(self.child_set.trailing_zeros() % u64::BITS),
        );
        let first = select_unpredictable(self.child_set == 0, NodeRef::EMPTY, first);
        self.child_set &= self.child_set.wrapping_sub(1);
        first.with_packet_index(self.packet_index)
    }
}

/// The working memory of a search. Every stack is empty between searches.
#[derive(Default)]
pub(crate) struct Queues {
    /// Visits of any kind, and empty references.
    unsorted: Stack<NodeRef>,
    /// The visits of each [`NodeKind`].
    sorted: [Stack<NodeRef>; NodeKind::ALL.len()],
    deferred: Stack<Candidates>,
    bucket_positions: Stack<u32>,
}

impl Queues {
    #[inline]
    fn has_visits(&self, kind: NodeKind) -> bool {
        self.sorted[kind as usize].length > 0
    }
}

/// Some packets of a chunk: the index and the header of each.
pub(crate) trait Packets<'a>:
    ExactSizeIterator<Item = (u8, &'a PacketHeader)> + Clone
{
}

impl<'a, T: ExactSizeIterator<Item = (u8, &'a PacketHeader)> + Clone> Packets<'a> for T {}

pub(crate) struct Search<'a, K> {
    pub(crate) kernel: K,
    pub(crate) rules: Rules<'a>,
    pub(crate) headers: &'a [PacketHeader],
    /// The headers of the next chunk that have not been prefetched yet.
    pub(crate) next_headers: &'a [PacketHeader],
    pub(crate) queues: &'a mut Queues,
    pub(crate) matches: &'a mut [BestMatch; CHUNK_LENGTH],
}

impl<K: Kernel> Search<'_, K> {
    /// Lowers `matches` to the best rule of `tree`, for each of `packets`.
    #[inline(always)]
    pub(crate) fn search_tree<'a>(&mut self, tree: &Tree, packets: &impl Packets<'a>) {
        if tree.get_root() == NodeRef::EMPTY {
            return;
        }
        let nodes = tree.get_nodes();
        self.visit_root(nodes, tree.get_root(), packets);
        loop {
            self.prefetch_headers();
            self.sort_visits(tree);
            if self.queues.has_visits(NodeKind::Table) {
                self.visit_tables(nodes);
            } else if self.queues.has_visits(NodeKind::Partition) {
                self.visit_partitions(nodes);
            } else if self.queues.has_visits(NodeKind::Leaf)
                || self.queues.has_visits(NodeKind::BitmapLeaf)
            {
                self.visit_leaves(nodes);
            } else {
                self.visit_rules();
                if self.queues.deferred.length == 0 {
                    return;
                }
                self.resume_deferred_visits(nodes);
            }
        }
    }

    /// Prefetches a quarter of the next chunk. More at once would fill the miss queue and stall.
    #[inline(always)]
    fn prefetch_headers(&mut self) {
        for header in self
            .next_headers
            .split_off(..CHUNK_LENGTH / 4)
            .unwrap_or_default()
        {
            self.kernel.prefetch_line(header);
        }
    }

    /// Every packet visits the root and its chain of remainders, so these need no queue.
    #[inline(always)]
    fn visit_root<'a>(&mut self, nodes: Nodes<'_>, mut node: NodeRef, packets: &impl Packets<'a>) {
        while node != NodeRef::EMPTY {
            let output = self.queues.unsorted.push_elements(packets.len());
            if node.has_kind(NodeKind::Table) {
                let table: Table = *nodes.get_node(node.get_index(NodeKind::Table));
                let buckets = nodes.get_buckets(&table);
                // The assertion and the mask replace the bounds check, which lets the loop be unrolled.
                assert!(!buckets.is_empty());
                for (visit, (_, header)) in output.iter_mut().zip(packets.clone()) {
                    *visit = buckets[table.hash_header(header) & (buckets.len() - 1)];
                }
                node = table.remainder;
            } else {
                output.fill(std::mem::take(&mut node));
            }
            for (visit, (index, _)) in output.iter_mut().zip(packets.clone()) {
                *visit = visit.with_packet_index(index);
            }
        }
    }

    #[inline(always)]
    fn sort_visits(&mut self, tree: &Tree) {
        let queues = &mut *self.queues;
        let padded_count = queues.unsorted.length.next_multiple_of(GROUP_LENGTH);
        queues
            .unsorted
            .push_elements(GROUP_LENGTH)
            .fill(NodeRef::EMPTY);
        let (groups, _) = queues.unsorted.pop_all()[..padded_count].as_chunks();
        let highest = groups
            .as_flattened()
            .iter()
            .copied()
            .fold(NodeRef::EMPTY, NodeRef::select_higher);
        for (kind, queue) in NodeKind::ALL.into_iter().zip(&mut queues.sorted) {
            if highest.precedes_kind(kind) {
                break;
            }
            let (output, mut count) = (queue.get_spare(padded_count), 0);
            for group in groups {
                let output = output[count..]
                    .first_chunk_mut()
                    .expect("output is as long as groups");
                count += self.kernel.select_nodes(group, kind, output);
            }
            if tree.is_large() {
                prefetch_nodes(
                    self.kernel,
                    tree.get_nodes(),
                    self.rules,
                    self.headers,
                    kind,
                    &output[..count],
                );
            }
            queue.length += count;
        }
    }

    #[inline(always)]
    fn visit_tables(&mut self, nodes: Nodes<'_>) {
        let (headers, visits) = (
            self.headers,
            self.queues.sorted[NodeKind::Table as usize].pop_all(),
        );
        let (children, remainders) = self
            .queues
            .unsorted
            .push_elements(2 * visits.len())
            .split_at_mut(visits.len());
        let positions = self.queues.bucket_positions.get_spare(visits.len());
        for ((visit, position), remainder) in visits.iter().zip(&mut *positions).zip(remainders) {
            let table: &Table = nodes.get_node(visit.get_index(NodeKind::Table));
            *position = table.locate_bucket(&headers[usize::from(visit.get_packet_index())]);
            *remainder = table.remainder.with_packet_index(visit.get_packet_index());
        }
        // This loop is short, so many of its cache misses are in flight at once.
        for ((visit, position), child) in visits.iter().zip(positions).zip(children) {
            *child = nodes
                .get_word::<NodeRef>(*position)
                .with_packet_index(visit.get_packet_index());
        }
    }

    #[inline(always)]
    fn visit_partitions(&mut self, nodes: Nodes<'_>) {
        let kernel = self.kernel;
        self.select_children(
            nodes,
            NodeKind::Partition,
            #[inline(always)]
            |index, header| {
                let Partition { block, hull, .. } = nodes.get_node(index);
                let child_set = select_unpredictable(
                    kernel.match_pattern(hull, header),
                    kernel.match_block(block, header),
                    0,
                );
                (Block::locate_children(index), child_set.into())
            },
        );
    }

    #[inline(always)]
    fn visit_leaves(&mut self, nodes: Nodes<'_>) {
        let kernel = self.kernel;
        self.select_children(
            nodes,
            NodeKind::Leaf,
            #[inline(always)]
            |index, header| {
                (
                    Block::locate_children(index),
                    kernel.match_block(nodes.get_node(index), header).into(),
                )
            },
        );
        self.select_children(
            nodes,
            NodeKind::BitmapLeaf,
            #[inline(always)]
            |index, header| {
                let leaf: &BitmapLeaf = nodes.get_node(index);
                (leaf.children, leaf.match_header(nodes, index, header))
            },
        );
    }

    /// Processes the queue of `kind`. `match_node` returns the children of the node at an index, and
    /// which of them may match a header. The search continues with the first and defers the others:
    /// if rules overlap, a match below the first child makes them unnecessary.
    #[inline(always)]
    fn select_children(
        &mut self,
        nodes: Nodes<'_>,
        kind: NodeKind,
        match_node: impl Fn(usize, &PacketHeader) -> (ChildList, u64),
    ) {
        let (headers, queues) = (self.headers, &mut *self.queues);
        let visits = queues.sorted[kind as usize].pop_all();
        let outputs = queues.unsorted.push_elements(visits.len());
        let (deferred, mut deferred_count) = (queues.deferred.get_spare(visits.len()), 0);
        for (visit, output) in visits.iter().zip(outputs) {
            let packet_index = visit.get_packet_index();
            let (children, child_set) =
                match_node(visit.get_index(kind), &headers[usize::from(packet_index)]);
            let mut candidates = Candidates {
                child_set,
                children,
                packet_index,
            };
            *output = candidates.pop_first(nodes);
            deferred[deferred_count] = candidates;
            deferred_count += usize::from(candidates.child_set != 0);
        }
        queues.deferred.length += deferred_count;
    }

    #[inline(always)]
    fn visit_rules(&mut self) {
        let (headers, rules, matches) = (self.headers, self.rules, &mut *self.matches);
        for visit in self.queues.sorted[NodeKind::Rule as usize].pop_all() {
            let packet_index = usize::from(visit.get_packet_index());
            let rule = rules.get_rule(visit.get_slot());
            let is_match = self
                .kernel
                .match_pattern(&rule.pattern, &headers[packet_index]);
            let found = BestMatch::new(rule.rank, visit.get_slot());
            let best = &mut matches[packet_index];
            *best = select_unpredictable(is_match, found.min(*best), *best);
        }
    }

    /// Takes one more child of the most recently deferred nodes, which makes the search depth-first.
    /// Discards those that cannot improve on their packet's match.
    #[inline(always)]
    fn resume_deferred_visits(&mut self, nodes: Nodes<'_>) {
        let (stack, matches) = (&mut self.queues.deferred, &*self.matches);
        let start = stack.length.saturating_sub(CHUNK_LENGTH);
        let (deferred, mut retained_count) = (&mut stack.elements[start..stack.length], 0);
        let outputs = self.queues.unsorted.push_elements(deferred.len());
        for (index, output) in outputs.iter_mut().enumerate() {
            let mut candidates = deferred[index];
            let min_rank: Rank = nodes.get_word(candidates.children.locate_min_rank());
            let can_improve = min_rank < matches[usize::from(candidates.packet_index)].get_rank();
            candidates.child_set = select_unpredictable(can_improve, candidates.child_set, 0);
            *output = candidates.pop_first(nodes);
            deferred[retained_count] = candidates;
            retained_count += usize::from(candidates.child_set != 0);
        }
        stack.length = start + retained_count;
    }
}

/// Prefetches the nodes of `visits`, which are all of `kind`.
#[inline(always)]
fn prefetch_nodes(
    kernel: impl Kernel,
    nodes: Nodes<'_>,
    rules: Rules<'_>,
    headers: &[PacketHeader],
    kind: NodeKind,
    visits: &[NodeRef],
) {
    match kind {
        NodeKind::Rule => {
            for visit in visits {
                let rule = rules.get_rule(visit.get_slot());
                kernel.prefetch_line(rule);
                // Most IPv6 rules need the extension, which is on the line of `id`.
                if headers[usize::from(visit.get_packet_index())].family() == Family::V6 {
                    kernel.prefetch_line(&rule.id);
                }
            }
        }
        NodeKind::BitmapLeaf => prefetch_lines::<BitmapLeaf>(kernel, nodes, kind, visits),
        NodeKind::Leaf => prefetch_lines::<Block>(kernel, nodes, kind, visits),
        NodeKind::Table => prefetch_lines::<Table>(kernel, nodes, kind, visits),
        NodeKind::Partition => prefetch_lines::<Partition>(kernel, nodes, kind, visits),
    }
}

#[inline(always)]
fn prefetch_lines<T>(kernel: impl Kernel, nodes: Nodes<'_>, kind: NodeKind, visits: &[NodeRef]) {
    for visit in visits {
        for offset in (0..count_lines::<T>()).rev() {
            kernel.prefetch_line(nodes.get_line(visit.get_index(kind) + offset));
        }
    }
}

/// Returns the indices of the `matches` that satisfy `predicate`, stored in `buffer`.
#[inline(always)]
pub(crate) fn select_packets<'a>(
    matches: &[BestMatch],
    predicate: impl Fn(BestMatch) -> bool,
    buffer: &'a mut [u8; CHUNK_LENGTH],
) -> &'a [u8] {
    let mut count = 0;
    for (index, &best) in matches.iter().enumerate() {
        buffer[count % CHUNK_LENGTH] = index.to_le_bytes()[0];
        count += usize::from(predicate(best));
    }
    &buffer[..count]
}
