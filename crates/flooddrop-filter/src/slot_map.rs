//! The slot of each live rule, by its ID.

use std::collections::hash_map::Entry;

use flooddrop_core::RuleId;

use crate::store::{CompiledRule, Slot, SlotAllocator};

const IDS_PER_GROUP: u64 = u64::BITS as u64;

/// The live rules among [`IDS_PER_GROUP`] consecutive IDs. The log issues IDs consecutively, so a
/// rule takes little more than its slot, and a batch's new rules share their cache lines.
#[derive(Clone, Default)]
struct Group {
    id_set: u64,
    /// One for each bit of `id_set`, in order.
    slots: Vec<Slot>,
}

impl Group {
    fn locate_slot(&self, bit: u64) -> usize {
        (self.id_set & (bit - 1)).count_ones() as usize
    }
}

/// Returns the key of the group of `id`, and its bit there.
fn split_id(id: RuleId) -> (u64, u64) {
    let key = id.number() / IDS_PER_GROUP * 2 + u64::from(id.is_local());
    (key, 1 << (id.number() % IDS_PER_GROUP))
}

#[derive(Clone, Default)]
pub(crate) struct SlotMap {
    groups: foldhash::HashMap<u64, Group>,
    rule_count: usize,
    /// For the slot of an allowlist entry, the slots of its rows for later fragments.
    fragment_slots: foldhash::HashMap<Slot, [Option<Slot>; 2]>,
    allocator: SlotAllocator,
}

impl SlotMap {
    pub(crate) fn len(&self) -> usize {
        self.rule_count
    }

    /// Returns a number above every slot.
    pub(crate) fn get_slot_count(&self) -> usize {
        self.allocator.get_slot_count()
    }

    pub(crate) fn find_slot(&self, id: RuleId) -> Option<Slot> {
        let (key, bit) = split_id(id);
        let group = self.groups.get(&key)?;
        (group.id_set & bit != 0).then(|| group.slots[group.locate_slot(bit)])
    }

    /// Returns the slots of all rows of the rule in `slot`.
    pub(crate) fn iter_rule_slots(&self, slot: Slot) -> impl Iterator<Item = Slot> + use<> {
        let fragment_slots = self.fragment_slots.get(&slot).copied();
        std::iter::once(slot).chain(fragment_slots.unwrap_or_default().into_iter().flatten())
    }

    /// Assigns a slot to `rule`, which has none.
    pub(crate) fn allocate_slot(&mut self, rule: &CompiledRule) -> Slot {
        let slot = self
            .allocator
            .allocate_slot(rule.pattern.head.has_extension());
        let (key, bit) = split_id(rule.id);
        let group = self.groups.entry(key).or_default();
        group.slots.insert(group.locate_slot(bit), slot);
        group.id_set |= bit;
        self.rule_count += 1;
        slot
    }

    /// Returns the slot of the further row `index` of the rule in `slot`, which is allocated for the
    /// first `row`. That slot, and so its counter, lasts as long as the rule.
    pub(crate) fn assign_fragment_slot(
        &mut self,
        slot: Slot,
        index: usize,
        row: Option<&CompiledRule>,
    ) -> Option<Slot> {
        let Some(row) = row else {
            return self.fragment_slots.get(&slot)?[index];
        };
        let allocate_slot = || {
            self.allocator
                .allocate_slot(row.pattern.head.has_extension())
        };
        Some(*self.fragment_slots.entry(slot).or_default()[index].get_or_insert_with(allocate_slot))
    }

    /// Frees and returns the slots of all rows of the rule `id`, if it is live.
    pub(crate) fn free_slots(&mut self, id: RuleId) -> Option<impl Iterator<Item = Slot> + use<>> {
        let (key, bit) = split_id(id);
        let Entry::Occupied(mut entry) = self.groups.entry(key) else {
            return None;
        };
        let group = Some(entry.get_mut()).filter(|group| group.id_set & bit != 0)?;
        let slot = group.slots.remove(group.locate_slot(bit));
        group.id_set ^= bit;
        if group.id_set == 0 {
            entry.remove();
        } else if group.slots.len() * 8 <= group.slots.capacity() {
            group.slots.shrink_to_fit();
        }
        self.rule_count -= 1;
        let slots = self.iter_rule_slots(slot);
        for row_slot in self.iter_rule_slots(slot) {
            self.allocator.free_slot(row_slot);
        }
        self.fragment_slots.remove(&slot);
        Some(slots)
    }
}
