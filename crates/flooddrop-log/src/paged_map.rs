//! An ordered map for keys that are issued consecutively and removed at random.

use std::ops::RangeInclusive;

const KEYS_PER_PAGE: u64 = u64::BITS as u64;
/// An insertion that must move slots reserves a sixteenth as many, which is too few for a compaction.
const GREATER_SLOTS_PER_RESERVED_PAGE: usize = 16 * u64::BITS as usize;

/// The keys that share `key / KEYS_PER_PAGE`.
#[derive(Clone, Debug)]
struct Page {
    number: u64,
    /// Bit `key % KEYS_PER_PAGE` is set for each key that has a slot.
    occupancy: u64,
    first_slot_index: usize,
}

impl Page {
    /// Returns the index of the slot of `key`, or else where that slot would be inserted.
    const fn find_slot(&self, key: u64) -> Result<usize, usize> {
        let bit = get_bit(key);
        let index = self.first_slot_index + (self.occupancy & (bit - 1)).count_ones() as usize;
        if self.occupancy & bit == 0 {
            Err(index)
        } else {
            Ok(index)
        }
    }
}

const fn get_bit(key: u64) -> u64 {
    1 << (key % KEYS_PER_PAGE)
}

/// Two flat arrays, so that a lookup follows no pointer; see `journal/rule-table.md`. Inserting a
/// new key takes time in proportion to the number of greater keys, unless keys are inserted in
/// ascending runs, as the reserved IDs of a long list are.
#[derive(Clone, Debug)]
pub(crate) struct PagedMap<Value> {
    /// Ordered by number.
    pages: Vec<Page>,
    /// Ordered by key. A removed key keeps its slot until the next compaction.
    slots: Vec<Option<Value>>,
    length: usize,
}

impl<Value> Default for PagedMap<Value> {
    fn default() -> Self {
        Self {
            pages: Vec::new(),
            slots: Vec::new(),
            length: 0,
        }
    }
}

impl<Value> PagedMap<Value> {
    pub(crate) const fn len(&self) -> usize {
        self.length
    }

    fn find_page(&self, key: u64) -> Result<usize, usize> {
        let number = key / KEYS_PER_PAGE;
        // Most keys are recent, and a recent page is rarely empty, so first assume that none is.
        let distance = self
            .pages
            .last()
            .map_or(0, |last| last.number.wrapping_sub(number));
        let index = usize::try_from(distance)
            .ok()
            .and_then(|distance| (0..self.pages.len()).nth_back(distance));
        match index {
            Some(index) if self.pages[index].number == number => Ok(index),
            _ => self.pages.binary_search_by_key(&number, |page| page.number),
        }
    }

    /// Returns the index of the slot of `key`, or else where that slot would be inserted.
    fn find_slot(&self, key: u64) -> Result<usize, usize> {
        match self.find_page(key) {
            Ok(page_index) => self.pages[page_index].find_slot(key),
            Err(page_index) => Err(self
                .pages
                .get(page_index)
                .map_or(self.slots.len(), |next| next.first_slot_index)),
        }
    }

    pub(crate) fn get(&self, key: u64) -> Option<&Value> {
        self.slots[self.find_slot(key).ok()?].as_ref()
    }

    /// Returns the values of those `keys` that are present. Each step is done for all keys before
    /// the next, so that their cache misses overlap.
    pub(crate) fn get_many(&self, keys: Vec<u64>) -> Vec<&Value> {
        let indexes = keys.into_iter().filter_map(|key| self.find_slot(key).ok());
        let slots: Vec<_> = indexes.map(|index| &self.slots[index]).collect();
        slots.into_iter().filter_map(Option::as_ref).collect()
    }

    pub(crate) fn insert(&mut self, key: u64, value: Value) -> Option<Value> {
        let index = self.find_slot(key).unwrap_or_else(|index| {
            let page_count = (self.slots.len() - index) / GREATER_SLOTS_PER_RESERVED_PAGE;
            if page_count == 0 {
                self.insert_slot(key, index);
                return index;
            }
            self.reserve_pages(key, page_count);
            self.find_slot(key).unwrap_or(index)
        });
        let previous = self.slots[index].replace(value);
        self.length += usize::from(previous.is_none());
        previous
    }

    /// Gives a slot to every key of `page_count` pages, from that of `first_key` on.
    fn reserve_pages(&mut self, first_key: u64, page_count: usize) {
        let (Ok(page_index) | Err(page_index)) = self.find_page(first_key);
        let mut pages = self.pages.split_off(page_index).into_iter().peekable();
        let slot_index = (pages.peek()).map_or(self.slots.len(), |page| page.first_slot_index);
        let mut slots = self.slots.split_off(slot_index).into_iter();
        for number in (first_key / KEYS_PER_PAGE..=u64::MAX / KEYS_PER_PAGE).take(page_count) {
            let previous = pages.next_if(|page| page.number == number);
            let occupancy = previous.map_or(0, |page| page.occupancy);
            self.pages.push(Page {
                number,
                occupancy: u64::MAX,
                first_slot_index: self.slots.len(),
            });
            let take_slot =
                |key| (occupancy & get_bit(key) != 0).then(|| slots.next().flatten())?;
            self.slots.extend((0..KEYS_PER_PAGE).map(take_slot));
        }
        let mut first_slot_index = self.slots.len();
        for page in pages {
            let slot_count = page.occupancy.count_ones() as usize;
            self.pages.push(Page {
                first_slot_index,
                ..page
            });
            first_slot_index += slot_count;
        }
        self.slots.extend(slots);
    }

    fn insert_slot(&mut self, key: u64, slot_index: usize) {
        let page_index = self.find_page(key).unwrap_or_else(|page_index| {
            let page = Page {
                number: key / KEYS_PER_PAGE,
                occupancy: 0,
                first_slot_index: slot_index,
            };
            self.pages.insert(page_index, page);
            page_index
        });
        self.pages[page_index].occupancy |= get_bit(key);
        self.slots.insert(slot_index, None);
        for later_page in &mut self.pages[page_index + 1..] {
            later_page.first_slot_index += 1;
        }
    }

    pub(crate) fn remove(&mut self, key: u64) -> Option<Value> {
        let index = self.find_slot(key).ok()?;
        let value = self.slots[index].take()?;
        self.length -= 1;
        if self.slots.len() > self.length + self.length / 4 {
            self.remove_empty_slots();
        }
        Some(value)
    }

    fn remove_empty_slots(&mut self) {
        let (mut slots, mut kept_count) = (self.slots.iter(), 0);
        self.pages.retain_mut(|page| {
            let mut unvisited = page.occupancy;
            for slot in slots.by_ref().take(unvisited.count_ones() as usize) {
                page.occupancy ^= u64::from(slot.is_none()) << unvisited.trailing_zeros();
                unvisited &= unvisited - 1;
            }
            page.first_slot_index = kept_count;
            kept_count += page.occupancy.count_ones() as usize;
            page.occupancy != 0
        });
        self.slots.retain(Option::is_some);
        self.slots.shrink_to(self.length * 2);
        self.pages.shrink_to(self.pages.len() * 4);
    }

    /// Returns the values of `keys`, which must not be empty, in order.
    pub(crate) fn iter_range(&self, keys: RangeInclusive<u64>) -> impl Iterator<Item = &Value> {
        let (Ok(start) | Err(start)) = self.find_slot(*keys.start());
        let (Ok(end) | Err(end)) = self.find_slot(*keys.end()).map(|last| last + 1);
        self.slots[start..end].iter().flatten()
    }

    /// Returns the values of `first_key` and all greater keys, in order.
    pub(crate) fn iter_mut_from(&mut self, first_key: u64) -> impl Iterator<Item = &mut Value> {
        let (Ok(index) | Err(index)) = self.find_slot(first_key);
        self.slots[index..].iter_mut().flatten()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn keys_below_many_others_are_inserted_in_order() {
        let (mut map, mut expected) = (PagedMap::default(), BTreeMap::new());
        let sparse_keys = (0..9000).step_by(7);
        for key in (10_000..15_000).chain(sparse_keys).chain(0..9500) {
            assert_eq!(map.insert(key, key), expected.insert(key, key));
            let removed_key = key * 31 % 40_000;
            assert_eq!(map.remove(removed_key), expected.remove(&removed_key));
        }
        assert!(map.iter_range(0..=u64::MAX).eq(expected.values()));
        assert!(expected.keys().all(|key| map.get(*key) == Some(key)));
    }

    #[test]
    fn random_operations_agree_with_a_btree_map() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut map, mut expected) = (PagedMap::default(), BTreeMap::new());
        for step in 0..20_000 {
            // Keys on both sides of the wrap at `u64::MAX`, in phases that fill and empty the pages.
            let key = random.random_range(0..300_u64).wrapping_sub(100);
            if random.random_bool(if step / 2500 % 2 == 0 { 0.98 } else { 0.01 }) {
                assert_eq!(map.insert(key, step), expected.insert(key, step));
            } else {
                assert_eq!(map.remove(key), expected.remove(&key));
            }
            assert_eq!(
                (map.get(key), map.len()),
                (expected.get(&key), expected.len())
            );
            let keys = key..=key.saturating_add(random.random_range(0..200));
            assert!(
                map.iter_range(keys.clone())
                    .eq(expected.range(keys).map(|(_, value)| value))
            );
        }
    }
}
