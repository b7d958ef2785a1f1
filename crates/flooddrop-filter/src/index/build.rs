//! Builds the tables of a whole set of rules.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::buckets::Buckets;
use super::cost::{TableFit, iter_finer_keys, select_table};
use super::key::{Key, KeyHasher};
use super::plan::{Histogram, select_keys, select_sample_size};
use super::segment::SortKey;
use super::{
    DigestLayout, IndexedRule, MAX_PAYLOAD_TABLE_COUNT, PayloadSelector, PayloadShape, Table,
};
use crate::pattern::{DIMENSIONS, Region};
use crate::rank::Rank;
use crate::store::{RuleStore, Slot};

/// The number of near misses from which the windows of a large table are selected.
const MAX_NEAR_MISS_COUNT: usize = 1024;

/// Up to this many rules on the payload with equal headers are tested in less time than it takes to
/// hash that payload for a few tables.
const MAX_SCANNED_PAYLOAD_RULE_COUNT: usize = 4;

/// Builds the tables of the rules in `slots`, none of which is an allowlist entry.
pub(super) fn build_blocklist(
    rules: &RuleStore,
    mut slots: Vec<Slot>,
    rng: &mut SmallRng,
) -> Vec<Table> {
    let (mut payload_tables, mut indexed_slots) = (Vec::new(), foldhash::HashSet::default());
    for (shape, group) in group_payload_rules(rules, &slots) {
        if group.len() > 1 && payload_tables.len() < MAX_PAYLOAD_TABLE_COUNT {
            indexed_slots.extend(group.iter().copied());
            payload_tables.extend(build_tables(rules, group, Some(shape), rng));
        }
    }
    slots.retain(|slot| !indexed_slots.contains(slot));
    // A rule of these can decide a packet before its payload is read.
    let mut tables = build_tables(rules, slots, None, rng);
    tables.append(&mut payload_tables);
    tables
}

/// Returns those rules on the payload whose header conditions many others have too, by their shape.
/// The largest group is the first.
fn group_payload_rules(rules: &RuleStore, slots: &[Slot]) -> Vec<(PayloadShape, Vec<Slot>)> {
    let hasher = foldhash::quality::RandomState::default();
    let describe_rule = |&slot: &Slot| {
        let row = rules.get_row(slot);
        let pattern = (row.head.has_extension()).then(|| rules.get_rule(slot).pattern)?;
        let shape = PayloadShape::from_conditions(pattern.get_deferred()?)?;
        Some((hasher.hash_one(pattern.compute_region()), shape, slot))
    };
    let mut candidates: Vec<_> = slots.iter().filter_map(describe_rule).collect();
    candidates.sort_unstable_by_key(|(region_hash, ..)| *region_hash);
    let mut groups = foldhash::HashMap::<_, Vec<_>>::default();
    let runs = candidates.chunk_by(|left, right| left.0 == right.0);
    for &(_, shape, slot) in
        (runs.filter(|run| run.len() > MAX_SCANNED_PAYLOAD_RULE_COUNT)).flatten()
    {
        groups.entry(shape).or_default().push(slot);
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_unstable_by_key(|(shape, group)| (Reverse(group.len()), *shape));
    groups
}

/// With a `shape`, which every rule in `slots` must have, the tables hash the payload too.
pub(super) fn build_tables(
    rules: &RuleStore,
    mut slots: Vec<Slot>,
    shape: Option<PayloadShape>,
    rng: &mut SmallRng,
) -> Vec<Table> {
    let mut tables = Vec::new();
    // Rules of a shape that the sample lacks remain for the next iteration.
    while !slots.is_empty() {
        let sample = slots.sample(rng, select_sample_size(slots.len()));
        let sample: Vec<_> = sample
            .map(|&slot| rules.get_rule(slot).pattern.compute_region())
            .collect();
        let keys = select_keys(&sample, slots.len(), rng);
        let groups = assign_rules(rules, &mut slots, &keys, rng);
        for (key, group) in keys
            .into_iter()
            .zip(groups)
            .filter(|(_, group)| !group.is_empty())
        {
            tables.push(build_table(
                key,
                shape,
                &group,
                |slot| (&rules.get_rule(slot)).into(),
                rng,
            ));
        }
    }
    tables
}

/// Moves each of `slots` that fits one of `keys` to the group of the key that an insertion would
/// select.
fn assign_rules(
    rules: &RuleStore,
    slots: &mut Vec<Slot>,
    keys: &[Key],
    rng: &mut SmallRng,
) -> Vec<Vec<Slot>> {
    let mut groups = vec![Vec::new(); keys.len()];
    // With one key there is no choice, so the lengths of buckets need not be tracked.
    if let ([key], [group]) = (keys, &mut groups[..]) {
        let fits = |slot: &mut Slot| {
            key.count_cells(&rules.get_rule(*slot).pattern.compute_region())
                .is_some()
        };
        group.extend(slots.extract_if(.., fits));
        return groups;
    }
    let mut tables: Vec<_> = keys
        .iter()
        .map(|key| (key, KeyHasher::new(key, rng), Histogram::new(slots.len())))
        .collect();
    let finer_keys: Vec<Vec<_>> = keys
        .iter()
        .map(|key| iter_finer_keys(key, keys.iter()).collect())
        .collect();
    slots.retain(|&slot| {
        let region = rules.get_rule(slot).pattern.compute_region();
        let get_fit = |index: usize| {
            let (key, hasher, lengths) = &tables[index];
            Some(TableFit {
                cell_count: key.count_cells(&region)?,
                bucket_length: lengths.get_count(hasher.hash_point(key, &region.min)) as usize,
            })
        };
        let Some(index) = select_table(
            keys.len(),
            |index| finer_keys[index].iter().copied(),
            get_fit,
        ) else {
            return true;
        };
        let (key, hasher, lengths) = &mut tables[index];
        for cell in key.iter_cells(&region) {
            lengths.add_count(hasher.hash_point(key, &cell.min), 1);
        }
        groups[index].push(slot);
        false
    });
    groups
}

/// Builds the table of the rules in `slots`, which is not empty. All of them fit `key` and `shape`.
pub(super) fn build_table(
    key: Key,
    shape: Option<PayloadShape>,
    slots: &[Slot],
    get_rule: impl Fn(Slot) -> IndexedRule,
    rng: &mut SmallRng,
) -> Table {
    let hasher = KeyHasher::new(&key, rng);
    let get_region = |slot| get_rule(slot).region;
    let digest_layout = select_digest_layout(&key, slots, get_region, rng);
    let (mut records, mut min_rank) = (Vec::with_capacity(slots.len()), Rank::MAX);
    let mut payload_selector = shape.map(PayloadSelector::new);
    for &slot in slots {
        let (
            IndexedRule {
                region,
                rank,
                payload_key,
            },
            mut hasher,
        ) = (get_rule(slot), hasher);
        min_rank = min_rank.min(rank);
        if let Some((selector, payload_key)) = payload_selector.as_mut().zip(payload_key) {
            selector.add_region(&region);
            hasher = hasher.with_payload_hash(payload_key.hash);
        }
        records.extend(key.iter_cells(&region).map(|cell| {
            let hash = hasher.hash_point(&key, &cell.min);
            (
                digest_layout.build_entry(&cell, slot),
                SortKey { hash, rank },
            )
        }));
    }
    Table {
        key,
        hasher,
        digest_layout,
        buckets: Buckets::new(records),
        min_rank,
        payload_selector,
    }
}

/// Selects the windows that separate rules from the packets that reach their buckets: those of
/// another rule in the cell, and random ones.
fn select_digest_layout(
    key: &Key,
    slots: &[Slot],
    get_region: impl Fn(Slot) -> Region,
    rng: &mut SmallRng,
) -> DigestLayout {
    let hasher = KeyHasher::new(key, rng);
    let mut by_cell: Vec<_> = slots
        .iter()
        .map(|&slot| (hasher.hash_point(key, &get_region(slot).min), slot))
        .collect();
    by_cell.sort_unstable_by_key(|(hash, _)| *hash);
    let get_first_cell = |index: usize| {
        let region = get_region(by_cell[index % slots.len()].1);
        key.iter_cells(&region).next().unwrap_or(region)
    };
    let near_misses = (0..MAX_NEAR_MISS_COUNT.min(2 * slots.len() + 8)).map(|number| {
        let index = rng.random_range(0..slots.len());
        let cell = get_first_cell(index);
        let mut point = match number % 4 {
            0 => DIMENSIONS.map(|dimension| rng.random::<u32>() & dimension.get_max_value()),
            _ => get_first_cell(index + 1).draw_point(rng),
        };
        // The remaining pairs stand for hash collisions.
        if number % 32 != 1 {
            key.copy_bits(&mut point, &cell.min);
        }
        (point, cell)
    });
    DigestLayout::select_windows(key, near_misses)
}
