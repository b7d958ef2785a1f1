//! Applies batches of changes, and decides when the index is rebuilt.

use std::borrow::Borrow;
use std::ops::Range;
use std::sync::Arc;
use std::thread::Thread;
use std::time::Duration;

use flooddrop_core::source_set::SourceSet;
use flooddrop_core::{Action, FilterChange, Mode, Rule, RuleId};
use rand::RngExt;

use crate::SharedState;
use crate::address_set::AddressSet;
use crate::cow_vec::generate_version;
use crate::index::{Condition, Index, IndexEdit, Workspace};
use crate::pattern::Pattern;
use crate::publisher::Publisher;
use crate::rank::{ALLOW_RANK, decode_action};
use crate::rebuild::spawn_rebuild;
use crate::slot_map::SlotMap;
use crate::snapshot::Snapshot;
use crate::store::{CompiledRule, RuleStore, Slot};

/// The writer rebuilds an index of up to this many rules by itself, in well under a millisecond.
const MAX_FOREGROUND_RULE_COUNT: usize = 64;

/// A rebuild that is not urgent waits. New rules often mean a new flood, whose first seconds need
/// the processor for detection.
const REBUILD_DELAYS: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(30);

/// The generations that a replacement may assign: more than the rules of any log.
const RESERVED_GENERATION_COUNT: u32 = 1 << 22;

/// Copying this many entries of a segment counts as one further edit of the index.
const COPIED_ENTRIES_PER_EDIT: usize = 128;

const PREFETCHED_CHANGE_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct Writer {
    pub(crate) publisher: Publisher,
    /// The thread whose index is to replace the published one.
    pub(crate) rebuild_thread: Option<Thread>,
    pub(crate) slots: SlotMap,
    last_generation: u32,
    workspace: Workspace,
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.cancel_rebuild();
    }
}

impl Writer {
    fn cancel_rebuild(&mut self) {
        if let Some(thread) = self.rebuild_thread.take() {
            thread.unpark();
        }
    }

    pub(crate) fn apply_changes(
        &mut self,
        changes: impl Iterator<Item = impl Borrow<FilterChange>>,
        shared: &Arc<SharedState>,
    ) {
        self.publish_changes(None, changes, shared);
    }

    /// Returns a copy of the rules in `published`, which shares their memory.
    pub(crate) fn start_replacement(&mut self, published: &Snapshot) -> Replacement {
        let (mut writer, mut snapshot) = (Self::default(), Snapshot::default());
        (writer.slots, writer.last_generation) = (self.slots.clone(), self.last_generation);
        self.last_generation = self.last_generation.wrapping_add(RESERVED_GENERATION_COUNT);
        snapshot.copy_changes(published);
        Replacement { writer, snapshot }
    }

    /// Applies `changes` to `replacement`, or else to the published rules, and publishes the result.
    pub(crate) fn publish_changes(
        &mut self,
        replacement: Option<Replacement>,
        changes: impl Iterator<Item = impl Borrow<FilterChange>>,
        shared: &Arc<SharedState>,
    ) {
        let mut publisher = std::mem::take(&mut self.publisher);
        publisher.publish_edit(&shared.published, |snapshot| {
            if let Some(mut replacement) = replacement {
                self.cancel_rebuild();
                self.slots = std::mem::take(&mut replacement.writer.slots);
                *snapshot = replacement.snapshot;
                snapshot.lineage = generate_version();
            }
            let mut transaction = Transaction::new(self, snapshot, shared);
            transaction.apply_changes(changes);
            transaction.finish();
        });
        publisher.update_standbys(&shared.published.load());
        self.publisher = publisher;
    }
}

/// Rules that [`Filter::commit_replacement`](crate::Filter::commit_replacement) has yet to enforce.
pub struct Replacement {
    writer: Writer,
    snapshot: Snapshot,
}

impl Replacement {
    /// Returns the IDs of the rules that are not in `retained_ids`.
    pub(crate) fn list_other_ids(&self, retained_ids: impl Iterator<Item = RuleId>) -> Vec<RuleId> {
        let mut is_retained = vec![false; self.writer.slots.get_slot_count()];
        let retained_slots = retained_ids.filter_map(|id| self.writer.slots.find_slot(id));
        for slot in retained_slots.flat_map(|slot| self.writer.slots.iter_rule_slots(slot)) {
            is_retained[slot as usize] = true;
        }
        let rules = &self.snapshot.rules;
        rules
            .iter_live_slots()
            .filter(|slot| !is_retained[*slot as usize])
            .filter_map(|slot| rules.get_rules().find_id(slot))
            .collect()
    }

    pub(crate) fn apply_changes(
        &mut self,
        removed_ids: Vec<RuleId>,
        changes: impl Iterator<Item = impl Borrow<FilterChange>>,
        shared: &Arc<SharedState>,
    ) {
        let mut transaction = Transaction::new(&mut self.writer, &mut self.snapshot, shared);
        transaction.apply_changes(removed_ids.into_iter().map(FilterChange::Remove));
        transaction.apply_changes(changes);
        if transaction.edit_budget == 0
            || self.snapshot.index.assess_condition() == Condition::Degraded
        {
            self.snapshot.index =
                Index::build(&self.snapshot.rules, &mut self.writer.workspace.rng);
        }
    }
}

/// One batch of changes to a snapshot that is not yet published.
struct Transaction<'a> {
    writer: &'a mut Writer,
    snapshot: &'a mut Snapshot,
    shared: &'a Arc<SharedState>,
    /// At zero the index is no longer edited: building it once, at the end, is faster.
    edit_budget: usize,
    /// The changes of the rules that the index has yet to follow.
    edits: Vec<IndexEdit>,
}

impl<'a> Transaction<'a> {
    fn new(
        writer: &'a mut Writer,
        snapshot: &'a mut Snapshot,
        shared: &'a Arc<SharedState>,
    ) -> Self {
        Self {
            edit_budget: writer.slots.len() + 16,
            edits: Vec::new(),
            writer,
            snapshot,
            shared,
        }
    }

    fn apply_changes<C: Borrow<FilterChange>>(&mut self, changes: impl Iterator<Item = C>) {
        let (mut changes, mut group) = (changes.fuse(), Vec::new());
        loop {
            group.extend(changes.by_ref().take(PREFETCHED_CHANGE_COUNT));
            if group.is_empty() {
                return;
            }
            self.prefetch_rules(group.iter().map(C::borrow));
            group
                .drain(..)
                .for_each(|change| self.apply_change(change.borrow()));
            self.edit_index();
        }
    }

    /// Overlaps the cache misses of finding the rules that `changes` replace.
    fn prefetch_rules<'c>(&self, changes: impl Iterator<Item = &'c FilterChange>) {
        let mut slots = [None; PREFETCHED_CHANGE_COUNT];
        for (slot, change) in slots.iter_mut().zip(changes) {
            *slot = match change {
                FilterChange::Upsert { rule, .. } => self.writer.slots.find_slot(rule.id),
                FilterChange::Remove(id) => self.writer.slots.find_slot(*id),
                _ => None,
            };
        }
        for slot in slots.into_iter().flatten() {
            self.snapshot.rules.get_rules().prefetch_rule(slot);
        }
    }

    fn apply_change(&mut self, change: &FilterChange) {
        match change {
            FilterChange::Upsert { rule, observe } => self.upsert_rule(rule, *observe),
            FilterChange::Remove(id) => {
                for slot in self.writer.slots.free_slots(*id).into_iter().flatten() {
                    self.replace_rule(slot, None);
                }
            }
            FilterChange::ReplaceSet(name, Some(set)) => self.insert_set(name, set),
            FilterChange::ReplaceSet(name, None) => {
                Arc::make_mut(&mut self.snapshot.source_sets).remove(name);
            }
            FilterChange::ReplaceAllSets(sets) => {
                Arc::make_mut(&mut self.snapshot.source_sets)
                    .retain(|name, _| sets.contains_key(name));
                for (name, set) in sets {
                    self.insert_set(name, set);
                }
            }
            FilterChange::Clear => {
                self.writer.slots = SlotMap::default();
                self.snapshot.rules = RuleStore::default();
                self.edit_budget = 0;
            }
            FilterChange::SetModes { default, prefixes } => {
                let prefixes = prefixes
                    .iter()
                    .map(|&(prefix, mode)| (prefix, mode == Mode::Observe));
                self.snapshot.observed_destinations =
                    Arc::new(AddressSet::new(*default == Mode::Observe, prefixes));
            }
            FilterChange::SetProtectedPrefixes(prefixes) => {
                let prefixes = prefixes.iter().map(|&prefix| (prefix, true));
                self.snapshot.protected_destinations = Arc::new(AddressSet::new(false, prefixes));
            }
            FilterChange::SetTunnelSources(prefixes) => {
                let prefixes = prefixes.iter().map(|&prefix| (prefix, true));
                self.snapshot.tunnel_sources = Arc::new(AddressSet::new(false, prefixes));
            }
        }
    }

    fn insert_set(&mut self, name: &Arc<str>, set: &Arc<SourceSet>) {
        if self.snapshot.source_sets.get(name) != Some(set) {
            // Otherwise a worker would build the tree.
            set.get_tree();
            Arc::make_mut(&mut self.snapshot.source_sets).insert(Arc::clone(name), Arc::clone(set));
        }
    }

    fn upsert_rule(&mut self, rule: &Rule, observe: bool) {
        let existing_slot = self.writer.slots.find_slot(rule.id);
        let previous = existing_slot.map(|slot| self.snapshot.rules.get_rule(slot));
        if previous.is_none() {
            self.writer.last_generation = self.writer.last_generation.wrapping_add(1).max(1);
        }
        let generation =
            (previous.as_ref()).map_or(self.writer.last_generation, |rule| rule.generation);
        let compiled = CompiledRule::new(rule, observe, generation);
        if previous.as_ref() == Some(&compiled) && rule.action != Action::Allow {
            return;
        }
        let slot = existing_slot.unwrap_or_else(|| self.writer.slots.allocate_slot(&compiled));
        if matches!(rule.action, Action::RateLimit { .. })
            && (previous.as_ref())
                .is_none_or(|previous| decode_action(previous.rank) != decode_action(compiled.rank))
        {
            self.shared.rate_limiters.reset_limiter(slot);
        }
        // Only an allowlist entry has further rows.
        if compiled.rank != ALLOW_RANK && previous.is_none_or(|rule| rule.rank != ALLOW_RANK) {
            return self.replace_rule(slot, Some(compiled));
        }
        let patterns = match rule.action {
            Action::Allow => Pattern::compile_later_fragments(&rule.matcher),
            _ => [None; 2],
        };
        for (index, pattern) in patterns.iter().enumerate() {
            let row = (pattern.as_ref()).map(|pattern| compiled.with_pattern(pattern));
            let slots = &mut self.writer.slots;
            if let Some(fragment_slot) = slots.assign_fragment_slot(slot, index, row.as_ref()) {
                self.replace_rule(fragment_slot, row);
            }
        }
        self.replace_rule(slot, Some(compiled));
    }

    fn replace_rule(&mut self, slot: Slot, rule: Option<CompiledRule>) {
        let old_rule = self.snapshot.rules.get_rules().find_rule(slot);
        if old_rule == rule {
            return;
        }
        if self.edit_budget > 0 {
            self.edits.push(IndexEdit {
                slot,
                old_rule: old_rule.as_ref().map(Into::into),
                new_rule: rule.as_ref().map(Into::into),
            });
        }
        self.snapshot.rules.replace_rule(slot, rule);
    }

    fn edit_index(&mut self) {
        let (index, workspace) = (&mut self.snapshot.index, &mut self.writer.workspace);
        index.prefetch_edits(&self.edits, workspace);
        for edit in &self.edits {
            self.edit_budget = self.edit_budget.saturating_sub(1);
            if self.edit_budget == 0 {
                break;
            }
            let copied_count = index.apply_edit(edit, workspace);
            // Edits of a degraded index can take time in proportion to its size.
            if self.edit_budget.is_multiple_of(64)
                && index.assess_condition() == Condition::Degraded
            {
                self.edit_budget = 0;
            }
            // So can those of rules with equal keys, which no rebuild separates.
            self.edit_budget = self
                .edit_budget
                .saturating_sub(copied_count / COPIED_ENTRIES_PER_EDIT);
        }
        self.edits.clear();
    }

    fn finish(mut self) {
        let is_usable = self.edit_budget > 0
            && match self.snapshot.index.assess_condition() {
                Condition::Current => true,
                Condition::Outdated => {
                    let delay = self.writer.workspace.rng.random_range(REBUILD_DELAYS);
                    self.try_start_rebuild(delay)
                }
                Condition::Slow => self.try_start_rebuild(Duration::ZERO),
                Condition::Degraded => false,
            };
        if !is_usable {
            self.writer.cancel_rebuild();
            self.snapshot.index =
                Index::build(&self.snapshot.rules, &mut self.writer.workspace.rng);
        }
    }

    /// Returns whether a background rebuild is now scheduled. With no `delay`, it starts at once.
    fn try_start_rebuild(&mut self, delay: Duration) -> bool {
        if self.snapshot.index.get_rule_count() <= MAX_FOREGROUND_RULE_COUNT {
            return false;
        }
        match &self.writer.rebuild_thread {
            Some(thread) if delay.is_zero() => thread.unpark(),
            Some(_) => {}
            None => self.writer.rebuild_thread = spawn_rebuild(self.shared, delay).ok(),
        }
        self.writer.rebuild_thread.is_some()
    }
}
