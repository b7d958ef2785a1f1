//! Compiled rules, in copy-on-write pages that snapshots share.

use std::sync::Arc;

use flooddrop_core::{Rule, RuleId};

use crate::cow_vec::CowVec;
use crate::pattern::{PackedPattern, Pattern};
use crate::rank::{Rank, VACANT_RANK, encode_rank};
use crate::simd::prefetch_elements;

/// A change copies one page: 1 kB.
const PAGE_LENGTH: usize = 8;

/// The index of a row. It is the same for all versions of a rule.
pub type Slot = u32;

/// Two cache lines. Matching and counting a typical IPv4 drop rule reads only the first.
#[derive(Clone, PartialEq, Eq)]
#[repr(C, align(64))]
pub(crate) struct CompiledRule {
    pub(crate) rank: Rank,
    /// Distinguishes the rules that have occupied one slot, for the counters. It is not zero.
    pub(crate) generation: u32,
    pub(crate) pattern: PackedPattern,
    pub(crate) id: RuleId,
}

impl CompiledRule {
    pub(crate) fn new(rule: &Rule, observe: bool, generation: u32) -> Self {
        Self {
            pattern: PackedPattern::new(&Pattern::compile(&rule.matcher)).with_origin(rule.origin),
            rank: encode_rank(rule, observe),
            generation,
            id: rule.id,
        }
    }

    pub(crate) fn with_pattern(&self, pattern: &Pattern) -> Self {
        Self {
            pattern: PackedPattern::new(pattern),
            ..*self
        }
    }

    pub(crate) fn vacant() -> Self {
        Self {
            rank: VACANT_RANK,
            generation: 0,
            pattern: PackedPattern::default(),
            id: RuleId::Global(0),
        }
    }

    pub(crate) fn is_live(&self) -> bool {
        self.rank != VACANT_RANK
    }
}

const _: () = assert!(size_of::<CompiledRule>() == 128);

type Page = [CompiledRule; PAGE_LENGTH];

fn get_first_slot(page_index: usize) -> Slot {
    Slot::try_from(page_index * PAGE_LENGTH).expect("pages are indexed by slot")
}

fn create_vacant_page() -> Page {
    std::array::from_fn(|_| CompiledRule::vacant())
}

#[derive(Clone, Default)]
pub(crate) struct RuleStore(CowVec<Page>);

/// Read access to a [`RuleStore`]. Unlike a reference to the store, a loop keeps it in registers.
#[derive(Clone, Copy)]
pub(crate) struct Rules<'a>(&'a [Arc<Page>]);

impl<'a> Rules<'a> {
    #[inline]
    pub(crate) fn get_rule(self, slot: Slot) -> &'a CompiledRule {
        &self.0[slot as usize / PAGE_LENGTH][slot as usize % PAGE_LENGTH]
    }

    #[inline]
    pub(crate) fn find_rule(self, slot: Slot) -> Option<&'a CompiledRule> {
        (slot as usize / PAGE_LENGTH < self.0.len()).then(|| self.get_rule(slot))
    }
}

impl RuleStore {
    #[inline]
    pub(crate) fn get_rules(&self) -> Rules<'_> {
        Rules(self.0.as_slice())
    }

    #[inline]
    pub(crate) fn get_rule(&self, slot: Slot) -> &CompiledRule {
        self.get_rules().get_rule(slot)
    }

    pub(crate) fn get_slot_count(&self) -> Slot {
        get_first_slot(self.0.as_slice().len())
    }

    pub(crate) fn prefetch_page(&self, slot: Slot) {
        let page = &self.0.as_slice()[slot as usize / PAGE_LENGTH];
        prefetch_elements(page.as_ptr(), PAGE_LENGTH);
    }

    pub(crate) fn iter_live_slots(&self) -> impl Iterator<Item = Slot> {
        let rules = self.0.as_slice().iter().flat_map(|page| page.iter());
        (0..)
            .zip(rules)
            .filter(|(_, rule)| rule.is_live())
            .map(|(slot, _)| slot)
    }

    /// Writes `rule` to `slot`, which is at most one above the highest slot written so far, and
    /// returns the slot's previous content.
    pub(crate) fn replace_rule(&mut self, slot: Slot, rule: &CompiledRule) -> CompiledRule {
        let page_index = slot as usize / PAGE_LENGTH;
        if page_index == self.0.as_slice().len() {
            self.0.push(Arc::new(create_vacant_page()));
        }
        let page = Arc::make_mut(self.0.get_mut(page_index));
        std::mem::replace(&mut page[slot as usize % PAGE_LENGTH], rule.clone())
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
        mut on_change: impl FnMut(Slot, &CompiledRule, &CompiledRule),
    ) {
        let vacant_page = create_vacant_page();
        for slot in source.get_slot_count()..self.get_slot_count() {
            on_change(slot, self.get_rule(slot), &vacant_page[0]);
        }
        self.0.copy_changes(&source.0, |page_index, old_page| {
            for (slot, old_rule) in
                (get_first_slot(page_index)..).zip(old_page.unwrap_or(&vacant_page))
            {
                if old_rule != source.get_rule(slot) {
                    on_change(slot, old_rule, source.get_rule(slot));
                }
            }
        });
    }
}
