//! Compiled rules, in pages that snapshots share.

mod page;
mod slot_allocator;

use std::sync::Arc;

use bytemuck::bytes_of;
use flooddrop_core::{DeferredConditions, PacketHeader, Rule, RuleId};

use self::page::{CellSet, PAGE_LENGTH, PageHandle};
pub(crate) use self::slot_allocator::SlotAllocator;
use crate::cow_vec::CowVec;
use crate::pattern::{Head, PackedPattern, Pattern};
use crate::rank::{Rank, encode_rank};

/// The index of a row. It is the same for all versions of a rule.
pub type Slot = u32;

const LIVE_INVARIANT: &str = "an index refers only to the live rows of its snapshot";

/// One cache line: all that matching and counting a typical IPv4 rule reads.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(crate) struct Row {
    pub(crate) rank: Rank,
    /// Distinguishes the rules that have occupied one slot, for the counters. It is not zero.
    pub(crate) generation: u32,
    pub(crate) head: Head,
}

const _: () = assert!(size_of::<Row>() == 64);

/// A [`Row`], with the parts that a page stores apart.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct CompiledRule {
    pub(crate) rank: Rank,
    pub(crate) generation: u32,
    pub(crate) pattern: PackedPattern,
    pub(crate) id: RuleId,
}

impl CompiledRule {
    pub(crate) fn new(rule: &Rule, observe: bool, generation: u32) -> Self {
        let pattern = Pattern::compile(&rule.matcher);
        // A limit per source has a deferred test too, so that a second search can skip it.
        let empty = rule.action.is_per_source().then(Arc::default);
        let deferred = rule.matcher.find_deferred().or(empty.as_ref());
        Self {
            pattern: PackedPattern::new(&pattern, deferred).with_origin(rule.origin),
            rank: encode_rank(rule, observe),
            generation,
            id: rule.id,
        }
    }

    pub(crate) fn with_pattern(&self, pattern: &Pattern) -> Self {
        Self {
            pattern: PackedPattern::new(pattern, None),
            ..*self
        }
    }
}

fn get_first_slot(page_index: usize) -> Slot {
    Slot::try_from(page_index * PAGE_LENGTH).expect("pages are indexed by slot")
}

#[inline(always)]
const fn split_slot(slot: Slot) -> (usize, usize) {
    (slot as usize / PAGE_LENGTH, slot as usize % PAGE_LENGTH)
}

fn iter_slots(page_index: usize, mut cells: CellSet) -> impl Iterator<Item = Slot> {
    std::iter::from_fn(move || {
        let slot = (cells != 0).then(|| get_first_slot(page_index) + cells.trailing_zeros());
        cells &= cells.wrapping_sub(1);
        slot
    })
}

#[derive(Clone, Default)]
pub(crate) struct RuleStore(CowVec<PageHandle>);

/// Read access to a [`RuleStore`]. Unlike a reference to the store, a loop keeps it in registers.
#[derive(Clone, Copy)]
pub(crate) struct Rules<'a>(&'a [PageHandle]);

impl<'a> Rules<'a> {
    #[inline(always)]
    fn find_page(self, slot: Slot) -> Option<(&'a PageHandle, usize)> {
        let (page_index, index) = split_slot(slot);
        Some((self.0.get(page_index)?, index))
    }

    /// Returns the row in `slot`, which must be live.
    #[inline(always)]
    pub(crate) fn get_row(self, slot: Slot) -> &'a Row {
        let row = self
            .find_page(slot)
            .and_then(|(page, index)| page.get_row(index));
        row.expect(LIVE_INVARIANT)
    }

    /// # Safety
    ///
    /// `slot` must be live, as it is if the index of the same snapshot has it.
    #[inline(always)]
    #[expect(unsafe_code, reason = "see the module `search`")]
    pub(crate) unsafe fn get_row_unchecked(self, slot: Slot) -> &'a Row {
        let (page_index, index) = split_slot(slot);
        // SAFETY: the caller's condition.
        unsafe { self.0[page_index].get_row_unchecked(index) }
    }

    /// Returns whether `header` meets the conditions of `row`, which is in `slot`, that the key and
    /// the flags do not express.
    #[inline(always)]
    pub(crate) fn matches_remainder(
        self,
        slot: Slot,
        row: &Row,
        header: &PacketHeader,
        test_deferred: impl FnOnce(&DeferredConditions) -> bool,
    ) -> bool {
        let get_extension = || {
            let (page, index) = self.find_page(slot)?;
            page.get_extension(index)
        };
        (row.head).matches_remainder(header, get_extension, test_deferred)
    }

    #[inline(always)]
    pub(crate) fn prefetch_row(self, slot: Slot, needs_extension: bool) {
        if let Some((page, index)) = self.find_page(slot) {
            page.prefetch_row(index, needs_extension);
        }
    }

    /// Prefetches all that [`Self::find_rule`] reads.
    pub(crate) fn prefetch_rule(self, slot: Slot) {
        if let Some((page, index)) = self.find_page(slot) {
            page.prefetch_row(index, page.has_extensions());
            page.prefetch_id(index);
        }
    }

    /// Returns whether `slot` still has `rule`. Unlike [`Self::find_rule`], it copies nothing.
    #[inline]
    pub(crate) fn has_rule(self, slot: Slot, rule: &CompiledRule) -> bool {
        self.find_page(slot).is_some_and(|(page, index)| {
            let PackedPattern { head, extension } = &rule.pattern;
            page.get_row(index).is_some_and(|row| {
                (row.rank, row.generation) == (rule.rank, rule.generation)
                    && bytes_of(&row.head) == bytes_of(head)
            }) && (extension.is_none() || page.get_extension(index) == extension.as_ref())
        })
    }

    pub(crate) fn find_id(self, slot: Slot) -> Option<RuleId> {
        let (page, index) = self.find_page(slot)?;
        page.get_id(index)
    }

    #[inline]
    pub(crate) fn find_rule(self, slot: Slot) -> Option<CompiledRule> {
        let (page, index) = self.find_page(slot)?;
        page.load_rule(index)
    }
}

impl RuleStore {
    #[inline]
    pub(crate) fn get_rules(&self) -> Rules<'_> {
        Rules(self.0.as_slice())
    }

    /// Returns the row in `slot`, which must be live.
    #[inline]
    pub(crate) fn get_row(&self, slot: Slot) -> &Row {
        self.get_rules().get_row(slot)
    }

    /// Returns the rule in `slot`, which must be live.
    #[inline]
    pub(crate) fn get_rule(&self, slot: Slot) -> CompiledRule {
        self.get_rules().find_rule(slot).expect(LIVE_INVARIANT)
    }

    pub(crate) fn get_slot_count(&self) -> Slot {
        get_first_slot(self.0.as_slice().len())
    }

    pub(crate) fn iter_live_slots(&self) -> impl Iterator<Item = Slot> {
        let pages = self.0.as_slice().iter().enumerate();
        pages.flat_map(|(page_index, page)| iter_slots(page_index, page.get_live_set()))
    }

    /// Writes `rule` to `slot`, or with `None` vacates it.
    pub(crate) fn replace_rule(&mut self, slot: Slot, rule: Option<CompiledRule>) {
        let (page_index, index) = split_slot(slot);
        while page_index >= self.0.as_slice().len() {
            self.0.push(PageHandle::default());
        }
        let page = self.0.get_mut(page_index);
        match rule {
            Some(rule) => page.write_rule(index, rule),
            None => page.remove_rule(index),
        }
    }

    /// Makes `self` equal to `source`.
    pub(crate) fn copy_changes(&mut self, source: &Self) {
        self.0.copy_changes(&source.0, |_, _| {});
    }

    /// Makes `self` equal to `source`. Calls `on_change` with each slot that differs, its old rule
    /// and its new rule.
    pub(crate) fn replay_changes(
        &mut self,
        source: &Self,
        mut on_change: impl FnMut(Slot, Option<&CompiledRule>, Option<&CompiledRule>),
    ) {
        let (vacant_page, new_pages) = (PageHandle::default(), source.0.as_slice());
        let mut compare_pages = |page_index: usize, old_page: Option<&PageHandle>| {
            let pages = [old_page, new_pages.get(page_index)];
            let [old_page, new_page] = pages.map(|page| page.unwrap_or(&vacant_page));
            for slot in iter_slots(page_index, old_page.find_differences(new_page)) {
                let [old_rule, new_rule] =
                    [old_page, new_page].map(|page| page.load_rule(split_slot(slot).1));
                if old_rule != new_rule {
                    on_change(slot, old_rule.as_ref(), new_rule.as_ref());
                }
            }
        };
        for (page_index, page) in self.0.as_slice().iter().enumerate().skip(new_pages.len()) {
            compare_pages(page_index, Some(page));
        }
        self.0.copy_changes(&source.0, compare_pages);
    }
}
