//! Searches a tree for up to 256 packets at once.
//!
//! A visit is a [`NodeRef`] with a packet index. Visits are queued by the kind of their node, and
//! each queue is processed by a loop with no data-dependent branch. The iterations are independent,
//! so the processor overlaps their cache misses.

use std::hint::select_unpredictable;

use flooddrop_core::{Family, PacketHeader};

use crate::simd::{GROUP_LENGTH, Kernel};
use crate::store::{Rank, Rules, Slot};
use crate::tree::{Block, NodeKind, NodeRef, Nodes, Partition, Table, Tree, count_lines};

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
    bucket_positions: Stack<u32>,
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
                let table: Table = *nodes.get_node(node.get_index());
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
        let (headers, visits) = (self.headers, self.queues.tables.pop_all());
        let (children, remainders) = self
            .queues
            .unsorted
            .push_elements(2 * visits.len())
            .split_at_mut(visits.len());
        let positions = self.queues.bucket_positions.get_spare(visits.len());
        for ((visit, position), remainder) in visits.iter().zip(&mut *positions).zip(remainders) {
            let table: &Table = nodes.get_node(visit.get_index());
            *position = table.locate_bucket(&headers[usize::from(visit.get_packet_index())]);
            *remainder = table.remainder.with_packet_index(visit.get_packet_index());
        }
        // This loop is short, so many of its cache misses are in flight at once.
        for ((visit, position), child) in visits.iter().zip(positions).zip(children) {
            *child = nodes
                .get_bucket(*position)
                .with_packet_index(visit.get_packet_index());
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
            *best = select_unpredictable(is_match, found.min(*best), *best);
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
        NodeKind::Leaf => prefetch_lines::<Block>(kernel, nodes, visits),
        NodeKind::Table => prefetch_lines::<Table>(kernel, nodes, visits),
        NodeKind::Partition => prefetch_lines::<Partition>(kernel, nodes, visits),
    }
}

#[inline(always)]
fn prefetch_lines<T>(kernel: impl Kernel, nodes: Nodes<'_>, visits: &[NodeRef]) {
    for visit in visits {
        for offset in (0..count_lines::<T>()).rev() {
            kernel.prefetch_line(nodes.get_line(visit.get_index() + offset));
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
