//! Start-time fair queueing: flows with a backlog get equal bytes, and one without goes next.

use std::collections::BTreeMap;

struct Flow {
    /// The virtual time at which the flow's last item ends.
    finish_time: u64,
    item_count: usize,
}

/// Items of one flow leave in the order of their arrival.
pub(super) struct FairQueue<Key, Item> {
    /// By virtual start time and order of arrival.
    items: BTreeMap<(u64, u64), (Key, Item)>,
    /// A flow stays after its last item until the virtual time has passed that item's end.
    flows: BTreeMap<Key, Flow>,
    /// Advances by one for each byte that every flow with a backlog is served.
    virtual_time: u64,
    arrival_count: u64,
}

impl<Key, Item> Default for FairQueue<Key, Item> {
    fn default() -> Self {
        Self {
            items: BTreeMap::new(),
            flows: BTreeMap::new(),
            virtual_time: 0,
            arrival_count: 0,
        }
    }
}

impl<Key: Copy + Ord, Item> FairQueue<Key, Item> {
    pub(super) fn len(&self) -> usize {
        self.items.len()
    }

    pub(super) fn has_backlog(&self, key: Key) -> bool {
        self.flows.get(&key).is_some_and(|flow| flow.item_count > 0)
    }

    /// Returns the bytes that leave before a new item of `key`, if every flow keeps a backlog.
    pub(super) fn estimate_bytes_ahead(&self, key: Key) -> u64 {
        let finish_time = self.flows.get(&key).map_or(0, |flow| flow.finish_time);
        finish_time.saturating_sub(self.virtual_time) * self.flows.len() as u64
    }

    pub(super) fn push(&mut self, key: Key, byte_count: usize, item: Item) {
        let flow = self.flows.entry(key).or_insert(Flow {
            finish_time: 0,
            item_count: 0,
        });
        let start_time = flow.finish_time.max(self.virtual_time);
        flow.finish_time = start_time + byte_count as u64;
        flow.item_count += 1;
        self.arrival_count += 1;
        self.items
            .insert((start_time, self.arrival_count), (key, item));
    }

    pub(super) fn pop(&mut self) -> Option<Item> {
        let ((start_time, _), (key, item)) = self.items.pop_first()?;
        self.virtual_time = start_time;
        self.flows.get_mut(&key)?.item_count -= 1;
        if self.items.is_empty() {
            self.flows.clear();
        }
        Some(item)
    }

    /// Removes and returns the items for which `is_removed` holds, and forgets idle flows.
    pub(super) fn remove_items(&mut self, is_removed: impl Fn(&Item) -> bool) -> Vec<Item> {
        let mut removed = Vec::new();
        for (_, (key, item)) in self.items.extract_if(.., |_, (_, item)| is_removed(item)) {
            self.flows
                .entry(key)
                .and_modify(|flow| flow.item_count -= 1);
            removed.push(item);
        }
        if let Some(((start_time, _), _)) = self.items.first_key_value() {
            self.virtual_time = *start_time;
        }
        let is_idle = self.items.is_empty();
        self.flows.retain(|_, flow| {
            flow.item_count > 0 || !is_idle && flow.finish_time > self.virtual_time
        });
        removed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flows_share_bytes_equally_and_a_new_flow_goes_next() {
        let mut queue = FairQueue::default();
        (0..3).for_each(|index| queue.push('l', 300, ('l', index)));
        (0..6).for_each(|index| queue.push('s', 100, ('s', index)));
        let first: Vec<_> = (0..4).filter_map(|_| queue.pop()).collect();
        assert_eq!(first, [('l', 0), ('s', 0), ('s', 1), ('s', 2)]);
        assert_eq!(queue.estimate_bytes_ahead('n'), 0);
        assert_eq!(queue.estimate_bytes_ahead('s'), 2 * 400);
        queue.push('n', 100, ('n', 0));
        assert_eq!(queue.pop(), Some(('n', 0)));
        assert_eq!(queue.remove_items(|(key, _)| *key == 's').len(), 3);
        assert!(!queue.has_backlog('s') && queue.has_backlog('l'));
    }
}
