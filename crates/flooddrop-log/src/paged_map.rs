//! An ordered map for keys that are issued consecutively and removed at random.

use std::collections::BTreeMap;

const KEYS_PER_PAGE: u64 = u64::BITS as u64;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Page<Value> {
    /// Bit `key % KEYS_PER_PAGE` is set for each key that is present. Never 0.
    occupancy: u64,
    /// One value for each set bit, in order.
    values: Vec<Value>,
}

impl<Value> Page<Value> {
    /// Returns the index of `key` in `values`, or else where it would be inserted.
    const fn find_index(&self, key: u64) -> Result<usize, usize> {
        let bit = get_bit(key);
        let index = (self.occupancy & (bit - 1)).count_ones() as usize;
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

/// A tree of pages, which stores no keys and is small enough to stay in the cache. A plain
/// `BTreeMap` leaves its nodes half empty when keys ascend; see `journal/rule-table.md`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct PagedMap<Value> {
    pages: BTreeMap<u64, Page<Value>>,
    length: usize,
}

impl<Value> Default for PagedMap<Value> {
    fn default() -> Self {
        Self {
            pages: BTreeMap::new(),
            length: 0,
        }
    }
}

impl<Value> PagedMap<Value> {
    pub(crate) const fn len(&self) -> usize {
        self.length
    }

    pub(crate) fn get(&self, key: u64) -> Option<&Value> {
        let page = self.pages.get(&(key / KEYS_PER_PAGE))?;
        page.values.get(page.find_index(key).ok()?)
    }

    pub(crate) fn insert(&mut self, key: u64, value: Value) -> Option<Value> {
        let page = self.pages.entry(key / KEYS_PER_PAGE).or_insert(Page {
            occupancy: 0,
            values: Vec::new(),
        });
        match page.find_index(key) {
            Ok(index) => Some(std::mem::replace(&mut page.values[index], value)),
            Err(index) => {
                page.values.insert(index, value);
                page.occupancy |= get_bit(key);
                self.length += 1;
                None
            }
        }
    }

    pub(crate) fn remove(&mut self, key: u64) -> Option<Value> {
        let page = self.pages.get_mut(&(key / KEYS_PER_PAGE))?;
        let value = page.values.remove(page.find_index(key).ok()?);
        page.occupancy &= !get_bit(key);
        self.length -= 1;
        if page.occupancy == 0 {
            self.pages.remove(&(key / KEYS_PER_PAGE));
        } else if page.values.len() * 4 <= page.values.capacity() {
            page.values.shrink_to_fit();
        }
        Some(value)
    }

    /// Returns the values of `first_key` and all greater keys, in order.
    pub(crate) fn iter_from(&self, first_key: u64) -> impl Iterator<Item = &Value> {
        let first_page_number = first_key / KEYS_PER_PAGE;
        self.pages
            .range(first_page_number..)
            .flat_map(move |(page_number, page)| {
                let (Ok(index) | Err(index)) =
                    page.find_index(first_key.max(page_number * KEYS_PER_PAGE));
                &page.values[index..]
            })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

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
            assert!(
                map.iter_from(key)
                    .eq(expected.range(key..).map(|(_, value)| value))
            );
        }
    }
}
