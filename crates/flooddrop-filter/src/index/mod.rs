//! A few hash tables that narrow a packet down to about one candidate rule.
//!
//! Each table has its own [`Key`], and each rule is in one table, once for each cell of that key
//! that it overlaps. A packet reads one bucket of every table. `journal/filter-tables.md` has the
//! alternatives and the measurements.

mod buckets;
mod build;
mod cost;
mod digest;
mod key;
mod plan;

use rand::rngs::SmallRng;

use crate::pattern::Region;
use crate::store::{ALLOW_RANK, CompiledRule, Rank, RuleStore, Slot};
use buckets::SortKey;
pub(crate) use buckets::{Buckets, Descriptor, ENTRY_WORDS, SCAN_WIDTH};
use cost::Candidate;
pub(crate) use digest::{Digest, DigestLayout, Entry};
use key::Key;
pub(crate) use key::KeyHasher;

/// An insertion resizes a table of up to this many entries. A larger one waits for a rebuild.
const MAX_RESIZED_ENTRY_COUNT: usize = 2048;

#[derive(Clone)]
pub(crate) struct Table {
    key: Key,
    pub(crate) hasher: KeyHasher,
    pub(crate) digest_layout: DigestLayout,
    pub(crate) buckets: Buckets,
    /// No rule in the table has a lower rank.
    pub(crate) min_rank: Rank,
    /// Equal in the clones of one table.
    id: u64,
}

impl Table {
    fn build_candidate(&self, region: &Region) -> Option<Candidate> {
        Some(Candidate {
            cell_count: self.key.count_cells(region)?,
            bucket_length: self
                .buckets
                .count_entries(self.hasher.hash_point(&self.key, &region.min)),
        })
    }

    fn insert_rule(&mut self, region: &Region, slot: Slot, rank: Rank) {
        self.min_rank = self.min_rank.min(rank);
        for cell in self.key.iter_cells(region) {
            let hash = self.hasher.hash_point(&self.key, &cell.min);
            self.buckets.insert_entry(
                self.digest_layout.build_entry(&cell, slot),
                SortKey { hash, rank },
            );
        }
        if self.buckets.statistics.entry_count <= MAX_RESIZED_ENTRY_COUNT
            && self.buckets.is_overloaded()
        {
            self.buckets.resize_directory();
        }
    }

    /// Returns false if the rule is not in this table.
    fn remove_rule(&mut self, region: &Region, slot: Slot) -> bool {
        self.key.count_cells(region).is_some()
            && self.key.iter_cells(region).all(|cell| {
                self.buckets
                    .remove_entry(self.hasher.hash_point(&self.key, &cell.min), slot)
            })
    }
}

/// How much an index would gain from being built again, with new keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Condition {
    Current,
    /// The rules differ from those that the keys were selected for.
    Outdated,
    /// A search costs much more than after the last build.
    Slow,
    /// A search costs so much that the index must not be published.
    Degraded,
}

#[derive(Clone, Copy, Default)]
struct History {
    rule_count: usize,
    initial_rule_count: usize,
    initial_cost: f32,
    edit_count: usize,
}

#[derive(Clone, Default)]
pub(crate) struct Index {
    pub(crate) allowlist: Vec<Table>,
    /// The drop and rate-limit rules, enforced and observed.
    pub(crate) blocklist: Vec<Table>,
    history: History,
}

impl Index {
    pub(crate) fn build(rules: &RuleStore, rng: &mut SmallRng) -> Self {
        let (allow_slots, other_slots): (Vec<_>, Vec<_>) = rules
            .iter_live_slots()
            .partition(|&slot| rules.get_rule(slot).rank == ALLOW_RANK);
        let rule_count = allow_slots.len() + other_slots.len();
        let mut index = Self {
            allowlist: build::build_tables(rules, allow_slots, rng),
            blocklist: build::build_tables(rules, other_slots, rng),
            history: History {
                rule_count,
                initial_rule_count: rule_count,
                ..History::default()
            },
        };
        index.history.initial_cost = index.estimate_cost();
        index
    }

    #[inline]
    pub(crate) fn get_rule_count(&self) -> usize {
        self.history.rule_count
    }

    fn iter_tables(&self) -> impl Iterator<Item = &Table> {
        self.allowlist.iter().chain(&self.blocklist)
    }

    fn get_tables_mut(&mut self, rank: Rank) -> &mut Vec<Table> {
        if rank == ALLOW_RANK {
            &mut self.allowlist
        } else {
            &mut self.blocklist
        }
    }

    /// Replaces `old_rule`, which was inserted with `slot`, by `new_rule`. Either may be vacant.
    pub(crate) fn replace_rule(
        &mut self,
        slot: Slot,
        old_rule: &CompiledRule,
        new_rule: &CompiledRule,
        rng: &mut SmallRng,
    ) {
        self.history.edit_count += 1;
        if old_rule.is_live() {
            let region = old_rule.pattern.compute_region();
            let mut tables = self.get_tables_mut(old_rule.rank).iter_mut();
            let is_removed = tables.any(|table| table.remove_rule(&region, slot));
            assert!(is_removed, "the rule in slot {slot} is in no table");
            self.history.rule_count -= 1;
        }
        if new_rule.is_live() {
            let (region, tables) = (
                new_rule.pattern.compute_region(),
                self.get_tables_mut(new_rule.rank),
            );
            let iter_finer = |index: usize| {
                cost::iter_finer_keys(&tables[index].key, tables.iter().map(|table| &table.key))
            };
            match cost::select_table(tables.len(), iter_finer, |index| {
                tables[index].build_candidate(&region)
            }) {
                Some(index) => tables[index].insert_rule(&region, slot, new_rule.rank),
                None => tables.push(build::build_table(
                    Key::from_region(&region),
                    &[slot],
                    |_| new_rule,
                    rng,
                )),
            }
            self.history.rule_count += 1;
        }
    }

    fn estimate_cost(&self) -> f32 {
        self.iter_tables()
            .filter(|table| !table.buckets.is_empty())
            .map(|table| cost::TABLE_COST + table.buckets.statistics.compute_typical_length())
            .sum()
    }

    pub(crate) fn assess_condition(&self) -> Condition {
        let History {
            rule_count,
            initial_rule_count,
            initial_cost,
            edit_count,
        } = self.history;
        let cost = self.estimate_cost();
        let is_overloaded = self
            .iter_tables()
            .any(|table| table.buckets.is_overloaded());
        let growth = (rule_count as f32 / initial_rule_count.max(1) as f32).clamp(1.0, 8.0);
        // Each condition on edit_count bounds the CPU time of rebuilds per edit.
        if cost > 3.0 * growth * initial_cost + 20.0 * cost::TABLE_COST {
            Condition::Degraded
        } else if (is_overloaded || cost > 1.5 * initial_cost + 6.0 * cost::TABLE_COST)
            && edit_count > rule_count / 256
        {
            Condition::Slow
        } else if cost > 1.2 * initial_cost && edit_count > rule_count / 64
            || !(initial_rule_count / 3..=initial_rule_count * 3).contains(&rule_count)
            || edit_count > 8 * rule_count + 1000
        {
            Condition::Outdated
        } else {
            Condition::Current
        }
    }

    /// Makes `self` equal to `source`.
    pub(crate) fn copy_changes(&mut self, source: &Self) {
        self.history = source.history;
        for (tables, source_tables) in [
            (&mut self.allowlist, &source.allowlist),
            (&mut self.blocklist, &source.blocklist),
        ] {
            let pairs = tables.iter().zip(source_tables);
            tables.truncate(
                pairs
                    .take_while(|(table, source)| table.id == source.id)
                    .count(),
            );
            for (table, source) in tables.iter_mut().zip(source_tables) {
                table.min_rank = source.min_rank;
                table.buckets.copy_changes(&source.buckets);
            }
            tables.extend_from_slice(&source_tables[tables.len()..]);
        }
    }
}
