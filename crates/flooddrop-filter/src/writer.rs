//! Applies changes to a standby snapshot, and swaps it with the published one.

use std::borrow::Borrow;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use flooddrop_core::{Action, FilterChange, Rule, RuleId};
use hashbrown::HashTable;
use rand::rngs::SmallRng;

use crate::modes::ModeMap;
use crate::rate_limit::RateLimiters;
use crate::snapshot::Snapshot;
use crate::store::{ALLOW_RANK, CompiledRule, RuleStore, Slot};
use crate::tree::{Edit, Editor};

/// The writer waits for a reader of the standby snapshot for 1 ns per this many bytes of tree,
/// which is a fraction of the time that a copy takes.
const TREE_BYTES_PER_WAIT_NS: u64 = 16;

/// The slot of each live rule. IDs are stored only in the [`RuleStore`].
#[derive(Default)]
struct SlotMap {
    /// The hash of the ID, so that growing reads no rule, and the slot.
    entries: HashTable<(u32, Slot)>,
    hasher: foldhash::quality::RandomState,
    free_slots: Vec<Slot>,
    /// Slot 0 is never used: it stands for no node.
    highest_slot: Slot,
}

fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl SlotMap {
    fn hash_id(&self, id: RuleId) -> u32 {
        (self.hasher.hash_one(id) >> 32) as u32
    }

    fn find_slot(&self, id: RuleId, rules: &RuleStore) -> Option<Slot> {
        let hash = self.hash_id(id);
        self.entries
            .find(widen_hash(hash), |entry| {
                entry.0 == hash && rules.get_rule(entry.1).id == id
            })
            .map(|entry| entry.1)
    }

    fn allocate_slot(&mut self, id: RuleId) -> Slot {
        let slot = self.free_slots.pop().unwrap_or(self.highest_slot + 1);
        self.highest_slot = self.highest_slot.max(slot);
        let hash = self.hash_id(id);
        self.entries
            .insert_unique(widen_hash(hash), (hash, slot), |entry| widen_hash(entry.0));
        slot
    }

    fn free_slot(&mut self, id: RuleId, slot: Slot) {
        let hash = widen_hash(self.hash_id(id));
        if let Ok(entry) = self.entries.find_entry(hash, |entry| entry.1 == slot) {
            entry.remove();
            self.free_slots.push(slot);
        }
    }
}

pub(crate) struct Writer {
    /// The snapshot that was published before the current one. Readers may still hold it.
    standby: Arc<Snapshot>,
    /// Whether `standby` has every published change. If so, no reader holds it.
    is_standby_current: bool,
    slots: SlotMap,
    last_generation: u32,
    rng: SmallRng,
}

impl Default for Writer {
    fn default() -> Self {
        Self {
            standby: Arc::default(),
            is_standby_current: true,
            slots: SlotMap::default(),
            last_generation: 0,
            rng: rand::make_rng(),
        }
    }
}

impl Writer {
    pub(crate) fn find_slot(&self, id: RuleId, published: &Snapshot) -> Option<Slot> {
        self.slots.find_slot(id, &published.rules)
    }

    pub(crate) fn apply_changes(
        &mut self,
        changes: impl Iterator<Item = impl Borrow<FilterChange>>,
        published: &ArcSwap<Snapshot>,
        rate_limiters: &RateLimiters,
    ) {
        let mut next = self.take_standby(published.load_full());
        let snapshot = Arc::make_mut(&mut next);
        snapshot.begin_version();
        let mut transaction = Transaction {
            edit_budget: self.slots.entries.len() / 2 + 2,
            writer: self,
            snapshot,
            rate_limiters,
        };
        changes.for_each(|change| transaction.apply_change(change.borrow()));
        transaction.finish();
        published.store(Arc::clone(&next));
        self.is_standby_current = false;
        // Now the changed lines are in the cache, and the replaced chunks can be freed.
        self.try_update_standby(&next);
    }

    /// Returns the standby snapshot, equal to `current`, and makes `current` the standby. If a
    /// descheduled reader holds the standby, returns `current` itself, for the caller to copy.
    fn take_standby(&mut self, current: Arc<Snapshot>) -> Arc<Snapshot> {
        let tree_bytes = current.allowlist.get_size_bytes() + current.blocklist.get_size_bytes();
        let deadline =
            Instant::now() + Duration::from_nanos(tree_bytes as u64 / TREE_BYTES_PER_WAIT_NS);
        while !self.try_update_standby(&current) {
            if Instant::now() >= deadline {
                self.standby = Arc::clone(&current);
                return current;
            }
            std::hint::spin_loop();
        }
        std::mem::replace(&mut self.standby, current)
    }

    fn try_update_standby(&mut self, current: &Snapshot) -> bool {
        if !self.is_standby_current
            && let Some(standby) = Arc::get_mut(&mut self.standby)
        {
            standby.copy_changes(current);
            self.is_standby_current = true;
        }
        self.is_standby_current
    }
}

/// One batch of changes to a snapshot that is not yet published.
struct Transaction<'a> {
    writer: &'a mut Writer,
    snapshot: &'a mut Snapshot,
    rate_limiters: &'a RateLimiters,
    /// At zero the trees are no longer edited: rebuilding them once, at the end, is faster.
    edit_budget: usize,
}

impl Transaction<'_> {
    fn apply_change(&mut self, change: &FilterChange) {
        match change {
            FilterChange::Upsert { rule, observe } => self.upsert_rule(rule, *observe),
            FilterChange::Remove(id) => {
                if let Some(slot) = self.writer.find_slot(*id, self.snapshot) {
                    self.edit_tree(Edit::Remove, slot);
                    self.writer.slots.free_slot(*id, slot);
                }
            }
            FilterChange::Clear => {
                self.writer.slots = SlotMap::default();
                self.snapshot.rules = RuleStore::default();
                self.edit_budget = 0;
            }
            FilterChange::SetModes { default, prefixes } => {
                self.snapshot.modes = Arc::new(ModeMap::new(*default, prefixes));
            }
        }
    }

    fn upsert_rule(&mut self, rule: &Rule, observe: bool) {
        let existing_slot = self.writer.find_slot(rule.id, self.snapshot);
        let previous = existing_slot.map(|slot| *self.snapshot.rules.get_rule(slot));
        if previous.is_none() {
            self.writer.last_generation = self.writer.last_generation.wrapping_add(1);
        }
        let generation = previous.map_or(self.writer.last_generation, |rule| rule.generation);
        let compiled = CompiledRule::new(rule, observe, generation);
        let slot = match existing_slot {
            Some(_) if previous == Some(compiled) => return,
            Some(slot) => {
                self.edit_tree(Edit::Remove, slot);
                slot
            }
            None => self.writer.slots.allocate_slot(rule.id),
        };
        if matches!(rule.action, Action::RateLimit { .. })
            && previous.is_none_or(|previous| previous.get_action() != rule.action)
        {
            self.rate_limiters.reset_limiter(slot);
        }
        self.snapshot.rules.set_rule(slot, &compiled);
        self.edit_tree(Edit::Insert, slot);
    }

    fn edit_tree(&mut self, edit: Edit, slot: Slot) {
        self.edit_budget = self.edit_budget.saturating_sub(1);
        if self.edit_budget > 0 {
            self.create_editor(self.is_allow_rule(slot))
                .edit_rule(edit, slot);
        }
    }

    fn is_allow_rule(&self, slot: Slot) -> bool {
        self.snapshot.rules.get_rule(slot).rank == ALLOW_RANK
    }

    fn create_editor(&mut self, is_allowlist: bool) -> Editor<'_> {
        let Snapshot {
            rules,
            allowlist,
            blocklist,
            ..
        } = self.snapshot;
        Editor {
            tree: if is_allowlist { allowlist } else { blocklist },
            rules,
            rng: &mut self.writer.rng,
        }
    }

    fn finish(mut self) {
        if self.edit_budget > 0 {
            return;
        }
        let slots = self.writer.slots.entries.iter().map(|entry| entry.1);
        let (mut allow_slots, mut other_slots): (Vec<_>, Vec<_>) =
            slots.partition(|&slot| self.is_allow_rule(slot));
        self.create_editor(true).replace_rules(&mut allow_slots);
        self.create_editor(false).replace_rules(&mut other_slots);
    }
}
