//! Assigns slots so that few insertions copy a page, and few pages need extensions.

use std::collections::VecDeque;

use super::page::{CellSet, PAGE_LENGTH};
use super::{Slot, get_first_slot, split_slot};

/// A page is filled again once this many of its slots are free. The first insertion copies it, and
/// the others are in place. Fewer than this many in each page, a tenth of the rows, can stay unused.
const MIN_REFILLED_COUNT: u32 = 4;

/// Slot 0 stands for no match.
const RESERVED_SLOT_COUNT: usize = 1;

#[derive(Clone, Copy)]
struct PageState {
    /// The slots that were freed since the page was last opened.
    free_set: CellSet,
    pool_index: usize,
}

/// The pages of the rules with an extension, or of those without.
#[derive(Clone, Default)]
struct Pool {
    open_page_index: usize,
    /// The slots of the open page that have yet to be assigned.
    open_set: CellSet,
    /// The pages with at least [`MIN_REFILLED_COUNT`] free slots. The oldest has gained the most.
    refillable_pages: VecDeque<usize>,
}

#[derive(Clone, Default)]
pub(crate) struct SlotAllocator {
    pages: Vec<PageState>,
    pools: [Pool; 2],
}

impl SlotAllocator {
    /// Returns a number above every slot.
    pub(crate) fn get_slot_count(&self) -> usize {
        self.pages.len() * PAGE_LENGTH
    }

    pub(crate) fn allocate_slot(&mut self, has_extension: bool) -> Slot {
        let pool_index = usize::from(has_extension);
        if self.pools[pool_index].open_set == 0 {
            self.open_page(pool_index);
        }
        let pool = &mut self.pools[pool_index];
        let slot = get_first_slot(pool.open_page_index) + pool.open_set.trailing_zeros();
        pool.open_set &= pool.open_set - 1;
        slot
    }

    fn open_page(&mut self, pool_index: usize) {
        // Sharing a page with the other pool costs less memory than a new page.
        let refillable = [pool_index, 1 - pool_index]
            .into_iter()
            .find_map(|index| self.pools[index].refillable_pages.pop_front());
        let page_index = refillable.unwrap_or_else(|| {
            let reserved_count = RESERVED_SLOT_COUNT * usize::from(self.pages.is_empty());
            self.pages.push(PageState {
                free_set: CellSet::MAX << reserved_count,
                pool_index,
            });
            self.pages.len() - 1
        });
        let (page, pool) = (&mut self.pages[page_index], &mut self.pools[pool_index]);
        page.pool_index = pool_index;
        (pool.open_page_index, pool.open_set) = (page_index, std::mem::take(&mut page.free_set));
    }

    pub(crate) fn free_slot(&mut self, slot: Slot) {
        let (page_index, index) = split_slot(slot);
        let page = &mut self.pages[page_index];
        page.free_set |= 1 << index;
        if page.free_set.count_ones() == MIN_REFILLED_COUNT {
            (self.pools[page.pool_index].refillable_pages).push_back(page_index);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn random_churn_assigns_no_slot_twice_and_leaves_few_unused() {
        const LIVE_COUNT: usize = 5000;
        let (mut random, mut allocator) = (SmallRng::seed_from_u64(1), SlotAllocator::default());
        let (mut slots, mut assigned) = (Vec::new(), BTreeSet::from([0]));
        for _ in 0..20 * LIVE_COUNT {
            if slots.len() == LIVE_COUNT {
                let slot = slots.swap_remove(random.random_range(0..LIVE_COUNT));
                allocator.free_slot(slot);
                assigned.remove(&slot);
            }
            slots.push(allocator.allocate_slot(random.random_bool(0.2)));
            assert!(assigned.insert(slots[slots.len() - 1]));
        }
        assert!(allocator.get_slot_count() < LIVE_COUNT * 11 / 10);
    }
}
