//! Selects how to divide a set of rules, from a sample of it.
//!
//! The cost of searching `n` rules is modelled as `sqrt(n)`, for packets that resemble the rules.
//! See journal/filter-index.md for the alternatives.

use flooddrop_core::PacketHeader;

use super::Level;
use super::bitmap::MAX_INITIAL_RULE_COUNT;
use super::block::{BLOCK_WIDTH, Column};
use crate::pattern::{FixedBits, Pattern};

/// A partition costs more to visit than a table, and needs periodic rebuilds.
const PARTITION_PENALTY: f32 = 1.5;
/// Tables at the root are cheap, so several with long keys beat one with a short key, as long as
/// most of their buckets fit a leaf.
const ROOT_REMAINDER_WEIGHT: f32 = 0.15;
const MAX_DISCOUNTED_RULE_COUNT: usize = 3000;

pub(super) enum Split {
    Table { word_index: u32, mask: u64 },
    Partition(Column),
    BitmapLeaf,
}

fn estimate_search_cost(rule_count: f32) -> f32 {
    rule_count.sqrt()
}

/// Returns the number of rules in each child of a partition of `rule_count` rules.
pub(super) fn get_partition_child_size(rule_count: usize) -> usize {
    rule_count.div_ceil(rule_count.div_ceil(MAX_INITIAL_RULE_COUNT).min(BLOCK_WIDTH))
}

/// Returns the cheapest split for `rule_count` rules, of which `sample` is a uniform sample.
pub(super) fn select_split(sample: &[Pattern], rule_count: usize, level: Level) -> Split {
    if rule_count <= MAX_INITIAL_RULE_COUNT {
        // Only a table that leaves about one rule is faster; more at the root, where it is cheap.
        let max_table_cost = if level == Level::Root { 3.0 } else { 1.5 };
        return select_table(sample, rule_count, level)
            .filter(|(cost, _)| *cost <= max_table_cost)
            .map_or(Split::BitmapLeaf, |(_, table)| table);
    }
    let child_size = get_partition_child_size(rule_count);
    let child_cost = PARTITION_PENALTY * estimate_search_cost(child_size as f32);
    match select_table(sample, rule_count, level) {
        Some((table_cost, table)) if table_cost <= child_cost => table,
        table => {
            let (visit_count, column) = select_sort_column(sample, rule_count.div_ceil(child_size));
            table
                .filter(|(table_cost, _)| *table_cost <= visit_count * child_cost)
                .map_or(Split::Partition(column), |(_, table)| table)
        }
    }
}

/// Returns the index of the 64-bit word and the mask of each field, or half of an address.
fn iter_key_fields() -> impl Iterator<Item = (u32, u64)> {
    let setters: [fn(&mut PacketHeader); 10] = [
        |header| header.dst_addr = !0,
        |header| header.src_addr = !0,
        |header| header.src_port = !0,
        |header| header.dst_port = !0,
        |header| header.length = !0,
        |header| header.tcp_window = !0,
        |header| header.payload_prefix = !0,
        |header| header.protocol = !0,
        |header| header.ttl = !0,
        |header| header.tcp_flags = !0,
    ];
    setters.into_iter().flat_map(|set_field| {
        let mut header = PacketHeader::default();
        set_field(&mut header);
        (0..)
            .zip(bytemuck::cast::<_, [u64; 6]>(header))
            .filter(|(_, mask)| *mask != 0)
    })
}

/// Returns the word index and mask of the longest key that all `rules` fix, if it rejects most packets.
pub(super) fn select_common_key(rules: &[FixedBits]) -> Option<(u32, u64)> {
    const MIN_KEY_BITS: u32 = 12;
    iter_key_fields()
        .map(|(word_index, field_mask)| {
            (
                word_index,
                rules.iter().fold(field_mask, |mask, bits| {
                    mask & bits.masks[word_index as usize]
                }),
            )
        })
        .filter(|(_, mask)| mask.count_ones() >= MIN_KEY_BITS)
        .min_by_key(|(_, mask)| mask.count_zeros())
}

fn select_table(sample: &[Pattern], rule_count: usize, level: Level) -> Option<(f32, Split)> {
    let sample: Vec<FixedBits> = sample.iter().map(Pattern::compute_fixed_bits).collect();
    let mut best: Option<(f32, Split)> = None;
    let mut masks = Vec::with_capacity(sample.len());
    let mut keys = Vec::with_capacity(sample.len());
    for (word_index, field_mask) in iter_key_fields() {
        masks.clear();
        masks.extend(
            sample
                .iter()
                .map(|bits| bits.masks[word_index as usize] & field_mask),
        );
        masks.sort_unstable();
        // A longer prefix separates the rules better, but leaves more of them in the remainder.
        let mut previous_mask = 0;
        for sixteenths in [0, 1, 2, 4, 6, 8, 12] {
            let mask = masks[masks.len() * sixteenths / 16];
            if mask == std::mem::replace(&mut previous_mask, mask) {
                continue;
            }
            keys.clear();
            keys.extend(
                sample
                    .iter()
                    .filter_map(|bits| bits.get_value(word_index as usize, mask)),
            );
            if let Some(cost) = estimate_table_cost(&mut keys, sample.len(), rule_count, level)
                && best.as_ref().is_none_or(|(best_cost, _)| cost < *best_cost)
            {
                best = Some((cost, Split::Table { word_index, mask }));
            }
        }
    }
    best
}

/// Returns the cost of one bucket plus that of the remainder, or `None` if the table would not
/// divide the sample. `keys` are those of the sampled rules that have one.
fn estimate_table_cost(
    keys: &mut [u64],
    sample_size: usize,
    rule_count: usize,
    level: Level,
) -> Option<f32> {
    keys.sort_unstable();
    if keys.len() == sample_size && keys.first() == keys.last() {
        return None;
    }
    let scale = (rule_count - 1) as f32 / (sample_size - 1) as f32;
    let bucket_cost_sum: f32 = keys
        .chunk_by(u64::eq)
        .map(|equal| equal.len() as f32)
        .map(|count| count * estimate_search_cost(1.0 + (count - 1.0) * scale))
        .sum();
    let remainder_count = (sample_size - keys.len()) as f32 * scale;

    let is_discounted = level == Level::Root
        && rule_count <= MAX_DISCOUNTED_RULE_COUNT
        && 2 * keys.len() >= sample_size;
    let remainder_weight = if is_discounted {
        ROOT_REMAINDER_WEIGHT
    } else {
        1.0
    };
    Some(
        bucket_cost_sum / keys.len() as f32
            + remainder_weight * estimate_search_cost(remainder_count),
    )
}

/// Returns the column on which `child_count` children overlap least, after the mean number of them
/// that a packet visits.
fn select_sort_column(sample: &[Pattern], child_count: usize) -> (f32, Column) {
    let bounds: Vec<_> = sample.iter().map(Pattern::compute_word_bounds).collect();
    let mut ranges = Vec::with_capacity(sample.len());
    Column::iter_all()
        .map(|column| {
            ranges.clear();
            ranges.extend(bounds.iter().map(|bounds| column.get_range(bounds)));
            (
                estimate_visit_share(&mut ranges, child_count) * child_count as f32,
                column,
            )
        })
        .min_by(|left, right| left.0.total_cmp(&right.0))
        .expect("Column::iter_all is not empty")
}

/// Returns the mean share of children that contain a random value of a random one of `ranges`.
fn estimate_visit_share(ranges: &mut [(u16, u16)], child_count: usize) -> f32 {
    if ranges.iter().all(|range| *range == ranges[0]) {
        return 1.0;
    }
    let get_width = |min: u16, max: u16| (f32::from(max) - f32::from(min) + 1.0).max(0.0);
    ranges.sort_unstable_by_key(|&(min, max)| u32::from(min) + u32::from(max));
    let children = ranges.chunks(ranges.len().div_ceil(child_count));
    let pair_count = children.len() * ranges.len();
    let overlap_sum: f32 = children
        .flat_map(|child| {
            let (low, high) = child
                .iter()
                .fold((u16::MAX, 0), |(low, high), &(min, max)| {
                    (min.min(low), max.max(high))
                });
            ranges.iter().map(move |&(min, max)| {
                get_width(min.max(low), max.min(high)) / get_width(min, max)
            })
        })
        .sum();
    overlap_sum / pair_count as f32
}
