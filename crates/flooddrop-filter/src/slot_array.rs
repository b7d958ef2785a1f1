//! Per-rule state that threads share, allocated on first use.

use std::array;
use std::sync::{Arc, OnceLock};

use crate::store::Slot;

const PAGE_LENGTH: usize = 128;
const PAGES_PER_DIRECTORY: usize = 256;
/// Enough for every 22-bit slot.
const DIRECTORY_COUNT: usize = 128;

type Page<T> = [T; PAGE_LENGTH];
type Directory<T> = [OnceLock<Arc<Page<T>>>; PAGES_PER_DIRECTORY];

/// A sparse array indexed by slot. Elements never move, so they can be atomics.
pub(crate) struct SlotArray<T>([OnceLock<Box<Directory<T>>>; DIRECTORY_COUNT]);

impl<T> Default for SlotArray<T> {
    fn default() -> Self {
        Self(array::from_fn(|_| OnceLock::new()))
    }
}

impl<T: Default> SlotArray<T> {
    #[inline]
    fn get_or_allocate_page(&self, page_index: usize) -> &Arc<Page<T>> {
        let directory = self.0[page_index / PAGES_PER_DIRECTORY]
            .get_or_init(|| Box::new(array::from_fn(|_| OnceLock::new())));
        directory[page_index % PAGES_PER_DIRECTORY]
            .get_or_init(|| Arc::new(array::from_fn(|_| T::default())))
    }

    #[inline]
    pub(crate) fn get(&self, slot: Slot) -> Option<&T> {
        let page_index = slot as usize / PAGE_LENGTH;
        let directory = self.0[page_index / PAGES_PER_DIRECTORY].get()?;
        Some(&directory[page_index % PAGES_PER_DIRECTORY].get()?[slot as usize % PAGE_LENGTH])
    }

    #[inline]
    pub(crate) fn get_or_default(&self, slot: Slot) -> &T {
        &self.get_or_allocate_page(slot as usize / PAGE_LENGTH)[slot as usize % PAGE_LENGTH]
    }
}

/// One thread's flat table of the pages of a [`SlotArray`]. A lookup takes half the instructions.
pub(crate) struct PageCache<T>(Vec<Option<Arc<Page<T>>>>);

impl<T: Default> PageCache<T> {
    pub(crate) fn new() -> Self {
        Self(Vec::new())
    }

    /// Returns a function from a slot to its element, if [`Self::load_page`] was called for it.
    #[inline(always)]
    pub(crate) fn create_lookup<'a>(&'a self) -> impl Fn(Slot) -> Option<&'a T> + Copy {
        let pages = self.0.as_slice();
        move |slot| {
            Some(&pages.get(slot as usize / PAGE_LENGTH)?.as_ref()?[slot as usize % PAGE_LENGTH])
        }
    }

    #[cold]
    pub(crate) fn load_page(&mut self, array: &SlotArray<T>, slot: Slot) {
        let page_index = slot as usize / PAGE_LENGTH;
        self.0.resize(self.0.len().max(page_index + 1), None);
        self.0[page_index] = Some(Arc::clone(array.get_or_allocate_page(page_index)));
    }
}
