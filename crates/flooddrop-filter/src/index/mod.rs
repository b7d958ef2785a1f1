//! A few hash tables that narrow a packet down to about one fit rule.
//!
//! Each table has its own [`Key`], and each rule is in one table, once for each cell of that key
//! that it overlaps. A packet reads one bucket of every table. `journal/filter-tables.md` has the
//! alternatives and the measurements.

mod buckets;
mod build;
mod cost;
mod digest;
mod key;
mod payload_key;
mod plan;
mod segment;

use rand::rngs::SmallRng;

use crate::pattern::Region;
use crate::rank::{ALLOW_RANK, Rank};
use crate::store::{CompiledRule, RuleStore, Slot};
pub(crate) use buckets::Buckets;
pub use buckets::{Descriptor, SegmentChange, SegmentView};
use cost::TableFit;
pub(crate) use digest::{Digest, DigestLayout};
pub use digest::{Entry, WINDOW_COUNT, Window};
use key::Key;
pub use key::{KeyHasher, Mixer};
use payload_key::PayloadKey;
pub use payload_key::{PayloadSelector, PayloadShape};
pub(crate) use segment::{ENTRY_WORDS, SCAN_WIDTH, SCAN_WORDS, Segment};
use segment::{Record, SortKey};

/// An insertion resizes a table of up to this many entries. A larger one waits for a rebuild.
const MAX_RESIZED_ENTRY_COUNT: usize = 2048;
/// Each costs a packet within its bounds about as much as the test of one rule. The rules of further
/// shapes stay in the other tables.
const MAX_PAYLOAD_TABLE_COUNT: usize = 256;

/// What an index needs of a rule.
#[derive(Clone, Copy)]
pub(crate) struct IndexedRule {
    region: Region,
    rank: Rank,
    payload_key: Option<PayloadKey>,
}

impl From<&CompiledRule> for IndexedRule {
    fn from(rule: &CompiledRule) -> Self {
        Self {
            region: rule.pattern.compute_region(),
            rank: rule.rank,
            payload_key: (rule.pattern.get_deferred())
                .and_then(|it| PayloadKey::from_conditions(it)),
        }
    }
}

/// The replacement of the rule in one slot. `None` stands for a vacant slot.
pub(crate) struct IndexEdit {
    pub(crate) slot: Slot,
    pub(crate) old_rule: Option<IndexedRule>,
    pub(crate) new_rule: Option<IndexedRule>,
}

/// The random numbers and the working memory of edits.
pub(crate) struct Workspace {
    pub(crate) rng: SmallRng,
    bucket: Vec<Record>,
    /// The rank of a rule, the index of a table, and a hash in it.
    hashes: Vec<(Rank, usize, u32)>,
}

impl Default for Workspace {
    fn default() -> Self {
        Self {
            rng: rand::make_rng(),
            bucket: Vec::new(),
            hashes: Vec::new(),
        }
    }
}

/// A hash table from some bits of a header to the rules that can match them.
#[derive(Clone)]
pub struct Table {
    key: Key,
    /// The low bits of the hash select a bucket.
    pub hasher: KeyHasher,
    pub(crate) digest_layout: DigestLayout,
    pub(crate) buckets: Buckets,
    /// No rule in the table has a lower rank.
    pub min_rank: Rank,
    /// If present, the hash of a packet's payload is added to the initial state of `hasher`.
    pub payload_selector: Option<PayloadSelector>,
}

impl Table {
    /// Returns a number that identifies the table's hasher, windows and directory length.
    pub fn get_layout_version(&self) -> u64 {
        self.buckets.layout_version
    }

    /// Returns the parts of a header that each [`Entry`] bounds.
    pub fn get_windows(&self) -> [Window; WINDOW_COUNT] {
        self.digest_layout.windows
    }

    /// Returns the number of buckets, which is a power of two.
    pub fn get_bucket_count(&self) -> usize {
        self.buckets.get_directory().len()
    }

    /// Returns the number of segments, which divide the buckets into equal runs.
    pub fn get_segment_count(&self) -> usize {
        self.buckets.get_segments().len()
    }

    /// Returns the buckets of the segment at `index`, and their entries.
    pub fn get_segment(&self, index: usize) -> SegmentView<'_> {
        self.buckets.describe_segment(index)
    }

    fn get_payload_shape(&self) -> Option<PayloadShape> {
        self.payload_selector.map(|selector| selector.shape)
    }

    /// Returns the function that hashes the cells of `rule`, unless its payload has another shape.
    #[inline]
    fn select_hasher(&self, rule: &IndexedRule) -> Option<KeyHasher> {
        let Some(selector) = &self.payload_selector else {
            return Some(self.hasher);
        };
        let key = rule.payload_key.filter(|key| key.shape == selector.shape)?;
        Some(self.hasher.with_payload_hash(key.hash))
    }

    /// Returns the number of cells of `rule`, and the hash of the first, if it fits the table.
    #[inline]
    fn locate_rule(&self, rule: &IndexedRule) -> Option<(u32, u32)> {
        Some((
            self.key.count_cells(&rule.region)?,
            (self.select_hasher(rule)?).hash_point(&self.key, &rule.region.min),
        ))
    }

    fn measure_fit(&self, rule: &IndexedRule) -> Option<TableFit> {
        self.locate_rule(rule).map(|(cell_count, hash)| TableFit {
            cell_count,
            bucket_length: self.buckets.count_entries(hash),
        })
    }

    fn count_excess_entries(&self, rule: &IndexedRule) -> usize {
        let hasher = self.select_hasher(rule).unwrap_or(self.hasher);
        (self.key.iter_cells(&rule.region))
            .map(|cell| {
                (self.buckets).count_excess_entries(hasher.hash_point(&self.key, &cell.min))
            })
            .sum()
    }

    /// `rule` must fit the table.
    fn insert_rule(&mut self, rule: &IndexedRule, slot: Slot, bucket: &mut Vec<Record>) {
        let (rank, hasher) = (rule.rank, self.select_hasher(rule).unwrap_or(self.hasher));
        self.min_rank = self.min_rank.min(rank);
        if let Some(selector) = &mut self.payload_selector {
            selector.add_region(&rule.region);
        }
        for cell in self.key.iter_cells(&rule.region) {
            let hash = hasher.hash_point(&self.key, &cell.min);
            let entry = self.digest_layout.build_entry(&cell, slot);
            self.buckets
                .insert_entry((entry, SortKey { hash, rank }), bucket);
        }
        // No digest separates payloads, so a long bucket of those cannot wait for a rebuild.
        let is_resizable = self.buckets.statistics.entry_count <= MAX_RESIZED_ENTRY_COUNT
            || self.payload_selector.is_some();
        if is_resizable && self.buckets.is_overloaded() {
            self.buckets.resize_directory();
        }
    }

    /// Returns false if the rule is not in this table.
    fn remove_rule(&mut self, rule: &IndexedRule, slot: Slot, bucket: &mut Vec<Record>) -> bool {
        self.key.count_cells(&rule.region).is_some()
            && self.select_hasher(rule).is_some_and(|hasher| {
                self.key.iter_cells(&rule.region).all(|cell| {
                    (self.buckets).remove_entry(
                        hasher.hash_point(&self.key, &cell.min),
                        slot,
                        bucket,
                    )
                })
            })
    }
}

/// Returns the index of the best of those `tables` that have `shape`, if `rule` fits any.
fn select_table(
    tables: &[Table],
    shape: Option<PayloadShape>,
    rule: &IndexedRule,
) -> Option<usize> {
    cost::select_table(
        tables.len(),
        |index| cost::iter_finer_keys(&tables[index].key, tables.iter().map(|table| &table.key)),
        |index| {
            let table = &tables[index];
            (table.get_payload_shape() == shape).then(|| table.measure_fit(rule))?
        },
    )
}

/// Returns the shape of the table for `rule`. It takes one that hashes the payload only if that reads
/// no further payloads, or if its bucket in the other tables is already long.
fn select_payload_shape(tables: &[Table], rule: &IndexedRule) -> Option<PayloadShape> {
    let shape = rule.payload_key?.shape;
    let selectors = (tables.iter()).filter_map(|table| table.payload_selector.as_ref());
    let is_covered =
        (selectors.clone()).any(|it| it.shape == shape && it.covers_region(&rule.region));
    let has_long_bucket = || {
        let fit = select_table(tables, None, rule).and_then(|it| tables[it].measure_fit(rule));
        fit.is_some_and(|fit| fit.bucket_length >= SCAN_WIDTH)
    };
    let has_room = || {
        selectors.count() < MAX_PAYLOAD_TABLE_COUNT
            || select_table(tables, Some(shape), rule).is_some()
    };
    ((is_covered || has_long_bucket()) && has_room()).then_some(shape)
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
            .partition(|&slot| rules.get_row(slot).rank == ALLOW_RANK);
        let rule_count = allow_slots.len() + other_slots.len();
        let mut index = Self {
            allowlist: build::build_tables(rules, allow_slots, None, rng),
            blocklist: build::build_blocklist(rules, other_slots, rng),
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

    pub(crate) fn iter_tables(&self) -> impl Iterator<Item = &Table> {
        self.allowlist.iter().chain(&self.blocklist)
    }

    fn get_tables_mut(&mut self, rank: Rank) -> &mut Vec<Table> {
        if rank == ALLOW_RANK {
            &mut self.allowlist
        } else {
            &mut self.blocklist
        }
    }

    fn get_tables(&self, rank: Rank) -> &[Table] {
        if rank == ALLOW_RANK {
            &self.allowlist
        } else {
            &self.blocklist
        }
    }

    /// Overlaps the cache misses of `edits`, which each would take one after another.
    pub(crate) fn prefetch_edits(&self, edits: &[IndexEdit], workspace: &mut Workspace) {
        let rules = (edits.iter()).flat_map(|edit| edit.old_rule.iter().chain(&edit.new_rule));
        for rule in rules {
            for (index, table) in self.get_tables(rule.rank).iter().enumerate() {
                if let Some((_, hash)) = table.locate_rule(rule) {
                    table.buckets.prefetch_descriptor(hash);
                    workspace.hashes.push((rule.rank, index, hash));
                }
            }
        }
        for (rank, index, hash) in workspace.hashes.drain(..) {
            self.get_tables(rank)[index].buckets.prefetch_bucket(hash);
        }
    }

    /// Applies `edit`, and returns the number of entries that it copied in oversized segments.
    pub(crate) fn apply_edit(&mut self, edit: &IndexEdit, workspace: &mut Workspace) -> usize {
        let (slot, bucket, mut copied_count) = (edit.slot, &mut workspace.bucket, 0);
        self.history.edit_count += 1;
        if let Some(old_rule) = &edit.old_rule {
            let mut tables = self.get_tables_mut(old_rule.rank).iter_mut();
            let table = tables
                .find_map(|table| table.remove_rule(old_rule, slot, bucket).then_some(table))
                .unwrap_or_else(|| panic!("the rule in slot {slot} is in no table"));
            copied_count += table.count_excess_entries(old_rule);
            self.history.rule_count -= 1;
        }
        if let Some(new_rule) = &edit.new_rule {
            let tables = self.get_tables_mut(new_rule.rank);
            let shape = select_payload_shape(tables, new_rule);
            match select_table(tables, shape, new_rule) {
                Some(index) => {
                    tables[index].insert_rule(new_rule, slot, bucket);
                    copied_count += tables[index].count_excess_entries(new_rule);
                }
                None => tables.push(build::build_table(
                    Key::from_region(&new_rule.region),
                    shape,
                    &[slot],
                    |_| *new_rule,
                    &mut workspace.rng,
                )),
            }
            self.history.rule_count += 1;
        }
        copied_count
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

    /// Makes `self` equal to `source`. Calls `on_change` for
    /// each segment that differs in a table that both have.
    pub(crate) fn replay_changes(
        &mut self,
        source: &Self,
        mut on_change: impl FnMut(SegmentChange),
    ) {
        self.history = source.history;
        for (tables, source_tables) in [
            (&mut self.allowlist, &source.allowlist),
            (&mut self.blocklist, &source.blocklist),
        ] {
            tables.truncate(source_tables.len());
            for (table, source) in tables.iter_mut().zip(source_tables) {
                let version = source.get_layout_version();
                if table.get_layout_version() == version {
                    table.min_rank = source.min_rank;
                    table.payload_selector = source.payload_selector;
                    table
                        .buckets
                        .replay_changes(&source.buckets, &mut on_change);
                } else {
                    table.clone_from(source);
                }
            }
            tables.extend_from_slice(&source_tables[tables.len()..]);
        }
    }
}
