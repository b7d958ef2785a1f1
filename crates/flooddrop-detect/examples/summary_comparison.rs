//! Compares summaries of a site's samples at equal size: how well each finds a flood's victim.
//!
//! Each of 60 servers reduces 100 ms of samples to 1,200 bytes, and so does the merge. The output
//! is the mean and standard deviation of the merged estimate of the victim's samples, over the truth.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SERVER_COUNT: usize = 60;
const RUN_COUNT: u64 = 100;
const SUMMARY_BYTES: usize = 1200;
/// An IPv4 address and a 16-bit count.
const KEYED_ENTRY_COUNT: usize = SUMMARY_BYTES / 6;
/// A whole IPv4 header with its weight and rank, as the detector encodes it.
const HEADER_ENTRY_COUNT: usize = SUMMARY_BYTES / 35;
const SKETCH_ROW_COUNT: u64 = 3;
/// 16-bit counters, in one sketch for addresses and one for /16 prefixes.
const SKETCH_COLUMN_COUNT: u64 = SUMMARY_BYTES as u64 / 2 / 2 / SKETCH_ROW_COUNT;
const VICTIM: u32 = 0xc612_0100;
const CARPET_PREFIX: u32 = 0xc613_0000;

/// An address, and the number of its low bits that are ignored.
type Target = (u32, u32);
type Estimator = fn(&[Vec<u32>], Target, &mut SmallRng) -> f64;

fn sum_weights(entries: impl IntoIterator<Item = (u32, f64)>, (address, host_bits): Target) -> f64 {
    let matching = entries
        .into_iter()
        .filter(|(key, _)| key >> host_bits == address >> host_bits);
    matching.fold(0.0, |total, (_, weight)| total + weight)
}

fn reduce_misra_gries(entries: impl Iterator<Item = (u32, f64)>) -> Vec<(u32, f64)> {
    let mut totals = BTreeMap::new();
    for (key, weight) in entries {
        *totals.entry(key).or_insert(0.0) += weight;
    }
    let mut counts: Vec<(u32, f64)> = totals.into_iter().collect();
    counts.sort_by(|left, right| right.1.total_cmp(&left.1));
    let decrement = counts
        .get(KEYED_ENTRY_COUNT)
        .map_or(0.0, |(_, count)| *count);
    let kept = counts.into_iter().filter(|(_, count)| *count > decrement);
    kept.map(|(key, count)| (key, count - decrement)).collect()
}

fn estimate_by_misra_gries(servers: &[Vec<u32>], target: Target, _: &mut SmallRng) -> f64 {
    let contributions = servers
        .iter()
        .flat_map(|keys| reduce_misra_gries(keys.iter().map(|key| (*key, 1.0))));
    sum_weights(reduce_misra_gries(contributions), target)
}

/// A Count Sketch is linear, so the merge equals the sketch of all samples. It is told the victim,
/// which it could not list.
fn estimate_by_count_sketch(
    servers: &[Vec<u32>],
    (address, host_bits): Target,
    rng: &mut SmallRng,
) -> f64 {
    let estimate_row = |_| {
        let seed = rng.random();
        let hash_key = |key: u32| {
            let hash = xxh3_64_with_seed(&(key >> host_bits).to_le_bytes(), seed);
            (
                (hash >> 1) % SKETCH_COLUMN_COUNT,
                if hash & 1 == 0 { 1.0 } else { -1.0 },
            )
        };
        let (column, sign) = hash_key(address);
        let cells = servers.iter().flatten().map(|key| hash_key(*key));
        cells
            .filter(|cell| cell.0 == column)
            .map(|cell| cell.1 * sign)
            .sum()
    };
    let mut estimates: Vec<f64> = (0..SKETCH_ROW_COUNT).map(estimate_row).collect();
    estimates.sort_by(f64::total_cmp);
    estimates[estimates.len() / 2]
}

/// The merge of priority samples equals the priority sample of all samples.
fn estimate_by_priority_sample<const SIZE: usize>(
    servers: &[Vec<u32>],
    target: Target,
    rng: &mut SmallRng,
) -> f64 {
    let mut entries: Vec<_> = servers
        .iter()
        .flatten()
        .map(|key| (*key, rng.random::<f64>()))
        .collect();
    entries.sort_by(|left, right| left.1.total_cmp(&right.1));
    sum_weights(
        entries[..SIZE]
            .iter()
            .map(|(key, _)| (*key, 1.0 / entries[SIZE].1)),
        target,
    )
}

/// Draws the destinations of one server's samples: 1 Mpps over a /20, with log-uniform popularity,
/// its share of a 1.2 Mpps flood, and `carpet_count` samples of a flood over a /16.
fn draw_destinations(carpet_count: usize, rng: &mut SmallRng) -> Vec<u32> {
    let mut keys = vec![VICTIM; 2];
    for _ in 0..100 {
        let octave = 1 << rng.random_range(0..12);
        keys.push(0xc612_0000 + rng.random_range(octave..2 * octave));
    }
    keys.extend((0..carpet_count).map(|_| CARPET_PREFIX + u32::from(rng.random::<u16>())));
    keys
}

fn measure_accuracy(estimator: Estimator, carpet_count: usize, target: Target) -> String {
    let measure_ratio = |seed| {
        let mut rng = SmallRng::seed_from_u64(seed);
        let servers: Vec<_> = (0..SERVER_COUNT)
            .map(|_| draw_destinations(carpet_count, &mut rng))
            .collect();
        estimator(&servers, target, &mut rng)
            / sum_weights(servers.iter().flatten().map(|key| (*key, 1.0)), target)
    };
    let ratios: Vec<_> = (0..RUN_COUNT).map(measure_ratio).collect();
    let mean = ratios.iter().sum::<f64>() / RUN_COUNT as f64;
    let variance = ratios
        .iter()
        .map(|ratio| (ratio - mean).powi(2))
        .sum::<f64>()
        / RUN_COUNT as f64;
    format!("{mean:.2} +- {:.2}", variance.sqrt())
}

fn main() {
    let estimators: [(&str, Estimator); 4] = [
        ("Misra-Gries on destinations", estimate_by_misra_gries),
        ("Count Sketch on destinations", estimate_by_count_sketch),
        (
            "priority sample of destinations",
            estimate_by_priority_sample::<KEYED_ENTRY_COUNT>,
        ),
        (
            "priority sample of headers, no boost",
            estimate_by_priority_sample::<HEADER_ENTRY_COUNT>,
        ),
    ];
    println!("| summary | 1.2x flood | the same beside 300 Mpps to a /16 | that /16 |");
    println!("| --- | --- | --- | --- |");
    for (name, estimator) in estimators {
        let cases = [
            (0, (VICTIM, 0)),
            (500, (VICTIM, 0)),
            (500, (CARPET_PREFIX, 16)),
        ];
        let cells =
            cases.map(|(carpet_count, target)| measure_accuracy(estimator, carpet_count, target));
        println!("| {name} | {} |", cells.join(" | "));
    }
}
