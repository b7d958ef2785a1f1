//! The recent changes that this process applied, numbered from 1.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::Revision;
use flooddrop_node::EventKind;
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

/// The retained weight: 40 s of 3,000 changes a second, or a whole import of 100,000 rules.
const MAX_RETAINED_WEIGHT: usize = 120_000;
const SUBSCRIPTION_PAGE_LENGTH: usize = 10_000;

/// A change that the filter has started to enforce. It serializes as the API's `EVENT`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// 1 for the first event of the process, and one more for each later event.
    pub sequence: u64,
    /// When the filter started to enforce the change.
    pub time_unix_ms: u64,
    /// The log's revision. `None` for a local change or a refusal.
    pub revision: Option<Revision>,
    /// What changed.
    pub kind: EventKind,
}

impl Event {
    /// Returns the number of rules in the event, and at least 1.
    pub(crate) fn count_items(&self) -> usize {
        match &self.kind {
            EventKind::Snapshot { rules, .. } => rules.len().max(1),
            EventKind::Policy(change) => match &**change {
                flooddrop_node::PolicyChange::Replaced { policy, .. } => {
                    1 + policy.protected_prefixes.len()
                        + policy.site_overrides.len()
                        + policy.prefix_overrides.len()
                }
                _ => 1,
            },
            _ => 1,
        }
    }

    /// A snapshot shares most of its rules with the live table, so each costs less than an event.
    fn get_weight(&self) -> usize {
        self.count_items().div_ceil(2)
    }
}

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

struct Ring {
    events: VecDeque<Event>,
    last_sequence: u64,
    weight: usize,
}

impl Default for Ring {
    fn default() -> Self {
        Self {
            // Untouched pages are not resident, whereas the allocator retains each outgrown buffer.
            events: VecDeque::with_capacity(MAX_RETAINED_WEIGHT),
            last_sequence: 0,
            weight: 0,
        }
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
        // Evicting first keeps the allocation from doubling.
        while ring.weight + events.len() > MAX_RETAINED_WEIGHT
            && let Some(oldest) = ring.events.pop_front()
        {
            ring.weight -= oldest.get_weight();
        }
        ring.events.shrink_to(MAX_RETAINED_WEIGHT);
        for flooddrop_node::Event { revision, kind } in events {
            ring.last_sequence += 1;
            let event = Event {
                sequence: ring.last_sequence,
                time_unix_ms,
                revision,
                kind,
            };
            ring.weight += event.get_weight();
            ring.events.push_back(event);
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
        let evicted_count = ring.last_sequence - ring.events.len() as u64;
        let start = after.checked_sub(evicted_count).ok_or(EventsLost {
            after,
            oldest_sequence: evicted_count + 1,
        })?;
        let start = usize::try_from(start)
            .unwrap_or(usize::MAX)
            .min(ring.events.len());
        let mut item_count = 0;
        let page = ring.events.range(start..).take_while(|event| {
            let has_capacity = item_count < item_limit;
            item_count += event.count_items();
            has_capacity
        });
        Ok(page.cloned().collect())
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
    use flooddrop_node::PolicyChange;

    use super::*;

    fn append_batch(buffer: &EventBuffer, length: usize) {
        let event = flooddrop_node::Event {
            revision: None,
            kind: EventKind::Policy(Box::new(PolicyChange::Adoption)),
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
        append_batch(&buffer, MAX_RETAINED_WEIGHT + 5);
        assert_eq!(read_sequences(&buffer, 0), Ok(vec![1, 2, 3]));
        append_batch(&buffer, 1);
        assert_eq!(
            read_sequences(&buffer, 5),
            Err(EventsLost {
                after: 5,
                oldest_sequence: 7
            })
        );
        assert_eq!(read_sequences(&buffer, 6), Ok(vec![7, 8, 9]));

        let mut subscription = EventSubscription::new(buffer);
        assert_eq!(
            subscription.receive(Duration::ZERO),
            Err(EventsLost {
                after: 0,
                oldest_sequence: 7
            })
        );
        assert_eq!(subscription.receive(Duration::ZERO).unwrap()[0].sequence, 7);
    }
}
