//! The recent changes that this process applied, numbered from 1.

mod block;
mod event;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

pub(crate) use self::block::{BlockPart, CompressedChanges, EventBlock};
pub use self::event::Event;

/// The retained weight: 40 s of 3,000 changes a second, or a whole import of 100,000 rules.
pub(crate) const MAX_RETAINED_WEIGHT: usize = 120_000;
/// The further weight that waits for the history: the replacement of the largest feed.
const MAX_EVICTED_WEIGHT: usize = 2_000_000;
/// The newest events are compressed together once they have this weight.
const BLOCK_WEIGHT: usize = 256;
/// The history ends a block early from this weight. Smaller blocks would waste memory.
const MIN_BLOCK_WEIGHT: usize = 32;
const SUBSCRIPTION_PAGE_LENGTH: usize = 10_000;

/// The requested events are no longer retained.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the events after sequence {after} are no longer retained; the oldest is {oldest_sequence}"
)]
pub struct EventsLost {
    /// The last sequence that the reader has.
    pub after: u64,
    /// The oldest retained sequence.
    pub oldest_sequence: u64,
}

#[derive(Default)]
struct Ring {
    blocks: VecDeque<Arc<EventBlock>>,
    block_weight: usize,
    /// The blocks that readers no longer get, but that the history has not yet taken.
    evicted_blocks: VecDeque<Arc<EventBlock>>,
    evicted_weight: usize,
    /// The events after the last block.
    tail: Vec<Event>,
    tail_weight: usize,
    /// The last event that the history has taken.
    taken_sequence: u64,
    last_sequence: u64,
}

impl Ring {
    fn append_event(&mut self, time_unix_ms: u64, mut event: flooddrop_node::Event) {
        self.last_sequence += 1;
        // Retained events must not keep replaced sets in memory.
        match &mut event.kind {
            flooddrop_node::EventKind::Snapshot { rules, .. } => {
                *rules = rules
                    .clone()
                    .with_sets(flooddrop_core::source_set::SourceSets::new());
            }
            flooddrop_node::EventKind::Policy(change) => {
                if let flooddrop_node::PolicyChange::Setting(setting, _) = &mut **change {
                    setting.release_content();
                }
            }
            _ => {}
        }
        let event = Event {
            sequence: self.last_sequence,
            time_unix_ms,
            revision: event.revision,
            kind: event.kind,
        };
        self.tail_weight += event.get_weight();
        self.tail.push(event);
        if self.tail_weight >= BLOCK_WEIGHT {
            self.compress_tail();
        }
    }

    fn evict_oldest_block(&mut self) {
        let Some(block) = self.blocks.pop_front() else {
            return;
        };
        self.block_weight -= block.weight;
        if block.last_sequence > self.taken_sequence {
            self.evicted_weight += block.weight;
            self.evicted_blocks.push_back(block);
        }
        while self.evicted_weight > MAX_EVICTED_WEIGHT
            && let Some(lost) = self.evicted_blocks.pop_front()
        {
            self.evicted_weight -= lost.weight;
        }
    }

    fn compress_tail(&mut self) {
        self.block_weight += std::mem::take(&mut self.tail_weight);
        let block = EventBlock::compress_events(std::mem::take(&mut self.tail));
        self.blocks.extend(block.map(Arc::new));
    }
}

#[derive(Default)]
pub(crate) struct EventBuffer {
    ring: Mutex<Ring>,
    appended: Condvar,
    last_sequence: watch::Sender<u64>,
}

impl EventBuffer {
    /// Numbers and appends one atomic batch. The latest batch is retained whatever its size.
    pub(crate) fn append_events(&self, time_unix_ms: u64, events: Vec<flooddrop_node::Event>) {
        let mut ring = self.ring.lock();
        while let Some(weight) = ring.blocks.front().map(|oldest| oldest.weight)
            && ring.block_weight - weight + events.len() >= MAX_RETAINED_WEIGHT
        {
            ring.evict_oldest_block();
        }
        for event in events {
            ring.append_event(time_unix_ms, event);
        }
        self.last_sequence.send_replace(ring.last_sequence);
        self.appended.notify_all();
    }

    /// Returns the events after sequence `after`, until they hold `item_limit` items.
    pub(crate) fn read_page(
        &self,
        after: u64,
        item_limit: usize,
    ) -> Result<Vec<Event>, EventsLost> {
        let ring = self.ring.lock();
        let before_tail = ring.last_sequence - ring.tail.len() as u64;
        let oldest_sequence = ring
            .blocks
            .front()
            .map_or(before_tail + 1, |block| block.first_sequence);
        if after < oldest_sequence - 1 {
            return Err(EventsLost {
                after,
                oldest_sequence,
            });
        }
        let mut blocks = Vec::new();
        if after < before_tail {
            let start = ring
                .blocks
                .partition_point(|block| block.first_sequence <= after + 1)
                - 1;
            blocks.extend(ring.blocks.range(start..).cloned());
        }
        let is_new = |event: &Event| event.sequence > after;
        let tail: Vec<_> = ring
            .tail
            .iter()
            .filter(|event| is_new(event))
            .cloned()
            .collect();
        // The enforcer must not wait for a reader's decompression.
        drop(ring);
        let events = blocks.iter().flat_map(|block| block.decompress_events());
        let mut item_count = 0;
        let page = events.filter(is_new).chain(tail).take_while(|event| {
            let has_capacity = item_count < item_limit;
            item_count += event.count_items();
            has_capacity
        });
        Ok(page.collect())
    }

    /// Returns the events since the previous call, and the number of those that are no longer
    /// retained. Under churn these are the retained blocks themselves, so no event is encoded twice.
    pub(crate) fn take_new_blocks(&self) -> (Vec<Arc<EventBlock>>, u64) {
        let mut ring = self.ring.lock();
        let after = ring.taken_sequence;
        ring.taken_sequence = ring.last_sequence;
        let is_new = |block: &Arc<EventBlock>| block.last_sequence > after;
        if ring.tail_weight >= MIN_BLOCK_WEIGHT || ring.blocks.back().is_some_and(is_new) {
            ring.compress_tail();
        }
        let start = ring.blocks.partition_point(|block| !is_new(block));
        let mut blocks = Vec::from(std::mem::take(&mut ring.evicted_blocks));
        ring.evicted_weight = 0;
        blocks.extend(ring.blocks.range(start..).cloned());
        let tail = ring.tail.clone();
        drop(ring);
        let compress_new_events = |mut events: Vec<Event>| {
            events.retain(|event| event.sequence > after);
            EventBlock::compress_events(events).map(Arc::new)
        };
        if let Some(overlapping) = blocks.first().filter(|block| block.first_sequence <= after) {
            let remainder = compress_new_events(overlapping.decompress_events());
            blocks.splice(..1, remainder);
        }
        blocks.extend(compress_new_events(tail));
        let lost_count = blocks
            .first()
            .map_or(0, |block| block.first_sequence - after - 1);
        (blocks, lost_count)
    }

    pub(crate) fn get_last_sequence(&self) -> u64 {
        *self.last_sequence.borrow()
    }

    /// Waits until there is an event after sequence `after`.
    pub(crate) async fn wait_for_event(&self, after: u64) {
        drop(
            self.last_sequence
                .subscribe()
                .wait_for(|sequence| *sequence > after)
                .await,
        );
    }
}

/// Reads an agent's events in order. A reader that stays within 120,000 events loses none.
pub struct EventSubscription {
    buffer: Arc<EventBuffer>,
    last_sequence: u64,
}

impl EventSubscription {
    pub(crate) fn new(buffer: Arc<EventBuffer>) -> Self {
        Self {
            buffer,
            last_sequence: 0,
        }
    }

    /// Returns the next page of events, which is empty if none arrives within `timeout`. After an
    /// error the subscription continues at the oldest retained event.
    pub fn receive(&mut self, timeout: Duration) -> Result<Vec<Event>, EventsLost> {
        let after = self.last_sequence;
        if !timeout.is_zero() {
            self.buffer.appended.wait_while_for(
                &mut self.buffer.ring.lock(),
                |ring| ring.last_sequence == after,
                timeout,
            );
        }
        let page = self.buffer.read_page(after, SUBSCRIPTION_PAGE_LENGTH);
        self.last_sequence = match &page {
            Ok(events) => after + events.len() as u64,
            Err(lost) => lost.oldest_sequence - 1,
        };
        page
    }

    /// Returns the sequence of the last event received.
    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Revision, RuleId};
    use flooddrop_node::{EnforcedRule, EventKind, PolicyChange};

    use super::*;
    use crate::fixtures::build_rule;

    fn append_batch(buffer: &EventBuffer, length: usize) {
        let event = flooddrop_node::Event {
            revision: None,
            kind: EventKind::Policy(Box::new(PolicyChange::Adoption(None))),
        };
        buffer.append_events(0, vec![event; length]);
    }

    fn read_sequences(buffer: &EventBuffer, after: u64) -> Result<Vec<u64>, EventsLost> {
        Ok(buffer
            .read_page(after, 3)?
            .iter()
            .map(|event| event.sequence)
            .collect())
    }

    #[test]
    fn pages_are_numbered_from_one() {
        let buffer = EventBuffer::default();
        assert_eq!(read_sequences(&buffer, 0), Ok(vec![]));
        append_batch(&buffer, 4);
        assert_eq!(read_sequences(&buffer, 0), Ok(vec![1, 2, 3]));
        assert_eq!(read_sequences(&buffer, 3), Ok(vec![4]));
        assert_eq!(read_sequences(&buffer, u64::MAX), Ok(vec![]));
    }

    #[test]
    fn oversized_batch_is_retained_until_the_next() {
        let buffer = Arc::new(EventBuffer::default());
        append_batch(
            &buffer,
            MAX_RETAINED_WEIGHT.next_multiple_of(BLOCK_WEIGHT) + BLOCK_WEIGHT,
        );
        assert_eq!(read_sequences(&buffer, 0), Ok(vec![1, 2, 3]));
        append_batch(&buffer, 1);
        let build_error = |after| EventsLost {
            after,
            oldest_sequence: 257,
        };
        assert_eq!(read_sequences(&buffer, 255), Err(build_error(255)));
        assert_eq!(read_sequences(&buffer, 256), Ok(vec![257, 258, 259]));
        let (blocks, lost_count) = buffer.take_new_blocks();
        assert_eq!((blocks[0].first_sequence, lost_count), (1, 0));

        let mut subscription = EventSubscription::new(buffer);
        assert_eq!(subscription.receive(Duration::ZERO), Err(build_error(0)));
        assert_eq!(
            subscription.receive(Duration::ZERO).unwrap()[0].sequence,
            257
        );
    }

    #[test]
    fn large_policies_that_the_history_does_not_take_are_bounded_and_counted() {
        let modes = flooddrop_node::DestinationModes {
            tunnel_sources: vec!["192.0.2.1".parse().unwrap(); 9999],
            ..Default::default()
        };
        let event = flooddrop_node::Event {
            revision: None,
            kind: EventKind::Policy(Box::new(PolicyChange::Modes(modes))),
        };
        let buffer = EventBuffer::default();
        for _ in 0..(MAX_RETAINED_WEIGHT + MAX_EVICTED_WEIGHT) / 5000 + 4 {
            buffer.append_events(0, vec![event.clone()]);
        }
        assert_eq!(buffer.take_new_blocks().1, 3);
    }

    #[test]
    fn compressed_events_read_back_unchanged_from_every_offset() {
        let build_event = |sequence: u64| {
            let rule = flooddrop_log::EncodedRule::from(&build_rule(
                if sequence % 11 < 5 {
                    RuleId::Global(sequence)
                } else {
                    RuleId::Local(sequence)
                },
                "dst_addr=192.0.2.1",
            ));
            let is_observed = sequence.is_multiple_of(5);
            let kind = match sequence % 6 {
                0 => EventKind::Create(EnforcedRule { rule, is_observed }),
                1 => EventKind::Update(EnforcedRule { rule, is_observed }),
                2 => EventKind::Withdraw(rule),
                3 => EventKind::Expire(rule),
                4 => EventKind::Merge {
                    rule,
                    merged_into: RuleId::Local(sequence),
                },
                _ => EventKind::Policy(Box::new(PolicyChange::Epoch(sequence))),
            };
            // An adopted log can lower the revision.
            let revision = (!sequence.is_multiple_of(7)).then_some(Revision(sequence % 400));
            Event {
                sequence,
                time_unix_ms: sequence / 3,
                revision,
                kind,
            }
        };
        let (buffer, expected): (_, Vec<_>) =
            (EventBuffer::default(), (1..600).map(build_event).collect());
        let mut taken = Vec::new();
        for Event {
            time_unix_ms,
            revision,
            kind,
            sequence,
        } in expected.clone()
        {
            buffer.append_events(time_unix_ms, vec![flooddrop_node::Event { revision, kind }]);
            if [1, 2, 9, 300, 303, 350, 599].contains(&sequence) {
                let (blocks, lost_count) = buffer.take_new_blocks();
                assert_eq!(lost_count, 0);
                taken.extend(blocks.iter().flat_map(|block| block.decompress_events()));
            }
        }
        assert_eq!(taken, expected);
        for after in 0..expected.len() {
            let end = expected.len().min(after + 300);
            assert_eq!(
                buffer.read_page(after as u64, 300).unwrap(),
                expected[after..end]
            );
        }
    }
}
