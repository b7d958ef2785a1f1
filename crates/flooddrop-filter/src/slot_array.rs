//! Per-rule state that threads share, allocated on first use.

use std::array;
use std::sync::OnceLock;

use crate::store::Slot;

const PAGE_LENGTH: usize = 128;
const PAGES_PER_DIRECTORY: usize = 256;
/// Enough for every 22-bit slot.
const DIRECTORY_COUNT: usize = 128;

type Page<T> = [T; PAGE_LENGTH];
type Directory<T> = [OnceLock<Box<Page<T>>>; PAGES_PER_DIRECTORY];

/// A sparse array indexed by slot. Elements never move, so they can be atomics.
pub(crate) struct SlotArray<T>([OnceLock<Box<Directory<T>>>; DIRECTORY_COUNT]);

impl<T> Default for SlotArray<T> {
    fn default() -> Self {
        Self(array::from_fn(|_| OnceLock::new()))
    }
}

#[inline]
fn split_slot(slot: Slot) -> (usize, usize, usize) {
    let page_number = slot as usize / PAGE_LENGTH;
    (
        page_number / PAGES_PER_DIRECTORY,
        page_number % PAGES_PER_DIRECTORY,
        slot as usize % PAGE_LENGTH,
    )
}

#[expect(
    clippy::unnecessary_box_returns,
    reason = "it initializes a OnceLock<Box<_>>"
)]
fn allocate_array<T: Default, const LENGTH: usize>() -> Box<[T; LENGTH]> {
    Box::new(array::from_fn(|_| T::default()))
}

impl<T: Default> SlotArray<T> {
    #[inline]
    pub(crate) fn get(&self, slot: Slot) -> Option<&T> {
        let (directory_index, page_index, index) = split_slot(slot);
        Some(&self.0[directory_index].get()?[page_index].get()?[index])
    }

    #[inline]
    pub(crate) fn get_or_default(&self, slot: Slot) -> &T {
        let (directory_index, page_index, index) = split_slot(slot);
        &self.0[directory_index].get_or_init(allocate_array)[page_index].get_or_init(allocate_array)
            [index]
    }
}
