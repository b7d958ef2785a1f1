//! The compiled rules and their index, for a data plane that keeps a copy in its own memory.
//!
//! A search reads one bucket of each [`Table`], skips the entries that the packet's digest
//! excludes, and tests the [`Row`] of each remaining entry. The lowest [`Rank`] decides.

use flooddrop_core::source_set::SourceSet;
use flooddrop_core::{DeferredConditions, RuleId};

use crate::Filter;
pub use crate::address_set::AddressSet;
pub use crate::index::{
    Descriptor, Entry, KeyHasher, Mixer, PayloadSelector, PayloadShape, SegmentChange, SegmentView,
    Table, WINDOW_COUNT, Window,
};
pub use crate::pattern::{Bounds, CLASS_PROTOCOLS, EXTENSION_CLASS, WORD_COUNT};
pub use crate::rank::{
    ACK_PASS_INTERVAL, ALLOW_RANK, CHALLENGE_RANK, DROP_RANK, OBSERVED_OFFSET, OBSERVED_RANK,
    PARTIAL_DROP_RANK, RATE_LIMIT_RANK, RESETTABLE_ACK, Rank, SOURCE_LIMIT_RANK, VACANT_RANK,
};
pub use crate::rate_limit::{BURST_TICKS, TICKS_PER_NANOSECOND, TICKS_PER_SECOND};
use crate::snapshot::Snapshot;
pub use crate::source_limit::{SOURCE_BUCKET_COUNT, SOURCE_BURST_PACKETS, SOURCES_PER_BUCKET};
pub use crate::store::Slot;
use std::sync::Arc;

/// One compiled match. An allowlist entry may have a second row, for later fragments.
pub struct Row {
    /// The rule.
    pub id: RuleId,
    /// The row's index.
    pub slot: Slot,
    /// The rule's action and precedence.
    pub rank: Rank,
    /// Distinguishes the rules that have occupied the row's slot. It is not zero.
    pub generation: u32,
    /// The headers that match.
    pub bounds: Bounds,
    /// What a packet with such a header must also meet.
    pub deferred: Option<Arc<DeferredConditions>>,
}

impl Row {
    /// Returns whether the rule is a limit per source, enforced or observed.
    pub fn is_source_limit(&self) -> bool {
        crate::rank::decode_action(self.rank).is_per_source()
    }
}

/// The differences between two states of an [`IndexView`].
#[derive(Default)]
pub struct IndexChanges {
    /// The slots whose row was added, replaced or removed. Every segment that refers to one of them
    /// has changed too.
    pub slots: Vec<Slot>,
    /// The changed segments. All segments of a table
    /// with a new layout version have changed, and are not listed.
    pub segments: Vec<SegmentChange>,
}

/// One state of a [`Filter`]. It shares the rules' memory with the filter.
#[derive(Default)]
pub struct IndexView {
    snapshot: Snapshot,
    /// Each name that a set or a rule has had keeps its number.
    set_numbers: foldhash::HashMap<Arc<str>, u32>,
    /// By number. `None` for a missing set.
    source_sets: Vec<Option<Arc<SourceSet>>>,
}

impl IndexView {
    /// Advances to the current state of `filter`, in time proportional to the difference.
    pub fn follow_filter(&mut self, filter: &Filter) -> IndexChanges {
        let (source, mut changes) = (filter.0.published.load(), IndexChanges::default());
        let mut add_name = |name: &Arc<str>| {
            let number = u32::try_from(self.set_numbers.len()).unwrap_or(u32::MAX);
            self.set_numbers.entry(Arc::clone(name)).or_insert(number);
        };
        (self.snapshot.rules).replay_changes(&source.rules, |slot, _, rule| {
            changes.slots.push(slot);
            let deferred = rule.and_then(|rule| rule.pattern.get_deferred());
            deferred
                .and_then(|it| it.source_set.as_ref())
                .map(&mut add_name);
        });
        if !Arc::ptr_eq(&self.snapshot.source_sets, &source.source_sets) {
            source.source_sets.keys().for_each(add_name);
            self.source_sets = vec![None; self.set_numbers.len()];
            for (name, set) in source.source_sets.iter() {
                self.source_sets[self.set_numbers[name] as usize] = Some(Arc::clone(set));
            }
        }
        let is_same_lineage = self.snapshot.lineage == source.lineage;
        self.snapshot
            .index
            .replay_changes(&source.index, |mut change| {
                change.retained_start.take_if(|_| !is_same_lineage);
                changes.segments.push(change);
            });
        self.snapshot.copy_changes(&source);
        changes
    }

    /// Returns a number above every slot.
    pub fn get_slot_count(&self) -> Slot {
        self.snapshot.rules.get_slot_count()
    }

    /// Returns the row in `slot`, unless that is vacant.
    pub fn get_row(&self, slot: Slot) -> Option<Row> {
        let rule = self.snapshot.rules.get_rules().find_rule(slot)?;
        Some(Row {
            id: rule.id,
            slot,
            rank: rule.rank,
            generation: rule.generation,
            bounds: rule.pattern.compute_bounds(),
            deferred: (rule.pattern.get_deferred().filter(|it| !it.is_empty())).cloned(),
        })
    }

    /// Returns all rows.
    pub fn iter_rows(&self) -> impl Iterator<Item = Row> {
        (0..self.get_slot_count()).filter_map(|slot| self.get_row(slot))
    }

    /// Returns the tables that have an entry.
    pub fn iter_tables(&self) -> impl Iterator<Item = &Table> {
        (self.snapshot.index.iter_tables()).filter(|table| !table.buckets.is_empty())
    }

    /// Returns the index in [`Self::get_source_sets`] of the set of `conditions`. It may be past the
    /// end if the set is missing.
    pub fn get_set_number(&self, conditions: &DeferredConditions) -> u32 {
        let number = (conditions.source_set.as_ref()).and_then(|name| self.set_numbers.get(name));
        number.copied().unwrap_or(u32::MAX)
    }

    /// Returns the sets. An index stands for one name for the life of this view.
    pub fn get_source_sets(&self) -> &[Option<Arc<SourceSet>>] {
        &self.source_sets
    }

    /// Returns the destinations in observe mode.
    pub fn get_observed_destinations(&self) -> &Arc<AddressSet> {
        &self.snapshot.observed_destinations
    }

    /// Returns the destinations whose packets may be shed, unless they are observed.
    pub fn get_protected_destinations(&self) -> &Arc<AddressSet> {
        &self.snapshot.protected_destinations
    }

    /// Returns the sources whose tunnel packets are classified by their inner header.
    pub fn get_tunnel_sources(&self) -> &Arc<AddressSet> {
        &self.snapshot.tunnel_sources
    }
}
