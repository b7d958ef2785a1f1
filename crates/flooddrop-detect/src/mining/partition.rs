//! Finds clusters among a flood's headers, by the bits that describing them separately saves.

use flooddrop_core::{Family, PacketHeader};

use super::contrast::compute_entropy;
use crate::region::{Dimension, Region, get_width};

/// Bounds the search in one dimension, whose tree of gaps may be unbalanced.
const MAX_SEARCH_DEPTH: usize = 24;

/// A division of headers into a cluster, which is an interval of one dimension, and the rest.
#[derive(Debug)]
pub(super) struct Partition<'a> {
    pub(super) dimension: Dimension,
    pub(super) cluster: Vec<&'a PacketHeader>,
    pub(super) rest: Vec<&'a PacketHeader>,
    /// The bits saved in `dimension`, net of the cost of the partition.
    pub(super) gain_bits: f64,
    /// The bits saved in all other dimensions. It is about 0 if the fields are independent.
    pub(super) dependent_gain_bits: f64,
}

/// Returns the bits needed for a value of `dimension` in `region`.
pub(super) fn get_extent_bits(region: &Region, dimension: Dimension) -> f64 {
    match dimension {
        Dimension::Range(field) => (get_width(region.get_range(field)) as f64).log2(),
        Dimension::Mask(field) => {
            f64::from(field.get_bit_count(region.family()))
                - f64::from(region.get_pattern(field).mask.count_ones())
        }
    }
}

/// Returns the best partition of `headers` in each dimension that has a cluster of `min_size`.
pub(super) fn list_partitions<'a>(
    headers: &[&'a PacketHeader],
    min_size: usize,
) -> Vec<Partition<'a>> {
    let hull = Region::from_headers(headers);
    let build_partition = |dimension: Dimension| {
        let mut keys: Vec<_> = headers
            .iter()
            .map(|header| dimension.get_key(header))
            .collect();
        keys.sort_unstable();
        let mut search = ClusterSearch {
            dimension,
            family: hull.family(),
            keys: &keys,
            min_size,
            total_bits: get_extent_bits(&hull, dimension),
            best: None,
        };
        search.visit_interval(0, keys.len(), 0);
        let (gain_bits, interval) = search.best?;
        let (cluster, rest): (Vec<_>, Vec<_>) = headers
            .iter()
            .partition(|header| interval.contains(&dimension.get_key(header)));
        let dependent_gain_bits = [&cluster, &rest]
            .into_iter()
            .map(|part| measure_dependent_gain(&hull, part, dimension))
            .sum();
        Some(Partition {
            dimension,
            cluster,
            rest,
            gain_bits,
            dependent_gain_bits,
        })
    };
    Dimension::iter_all().filter_map(build_partition).collect()
}

/// Returns the bits that the hull of `part` saves over `hull`, in all dimensions but `excluded`.
fn measure_dependent_gain(hull: &Region, part: &[&PacketHeader], excluded: Dimension) -> f64 {
    let part_hull = Region::from_headers(part);
    let saved_bits = Dimension::iter_all()
        .filter(|dimension| *dimension != excluded)
        .map(|dimension| get_extent_bits(hull, dimension) - get_extent_bits(&part_hull, dimension))
        // The hull of a subset is somewhat smaller by chance.
        .filter(|bits| *bits >= 1.0);
    // Two headers define a hull, and so are no evidence for it.
    saved_bits.sum::<f64>() * part.len().saturating_sub(2) as f64
}

/// Splits sorted keys at their largest gap, recursively, and evaluates each interval as a cluster.
struct ClusterSearch<'a> {
    dimension: Dimension,
    family: Family,
    keys: &'a [u128],
    min_size: usize,
    total_bits: f64,
    best: Option<(f64, std::ops::RangeInclusive<u128>)>,
}

impl ClusterSearch<'_> {
    fn measure_distance(&self, low: u128, high: u128) -> u128 {
        match self.dimension {
            Dimension::Range(_) => high - low,
            Dimension::Mask(_) => high ^ low,
        }
    }

    fn measure_bits(&self, low: u128, high: u128) -> f64 {
        let distance = self.measure_distance(low, high);
        match self.dimension {
            Dimension::Range(_) => ((distance + 1) as f64).log2(),
            Dimension::Mask(field) => field
                .get_bit_count(self.family)
                .saturating_sub(distance.leading_zeros())
                .into(),
        }
    }

    fn visit_interval(&mut self, start: usize, end: usize, depth: usize) {
        let keys = self.keys;
        if end - start < self.min_size {
            return;
        }
        if depth > 0 {
            self.evaluate_cluster(start, end);
        }
        if keys[start] == keys[end - 1] {
            return;
        }
        if depth == MAX_SEARCH_DEPTH {
            let runs = keys[start..end].chunk_by(PartialEq::eq);
            let mode = runs.max_by_key(|run| run.len()).unwrap_or_default();
            let mode_start = keys.partition_point(|key| Some(key) < mode.first());
            return self.visit_interval(mode_start, mode_start + mode.len(), depth);
        }
        // Among equal gaps, the one nearest to the middle keeps the tree balanced.
        let rank_gap = |index: &usize| {
            (
                self.measure_distance(keys[index - 1], keys[*index]),
                (index - start).min(end - index),
            )
        };
        if let Some(middle) = (start + 1..end).max_by_key(rank_gap) {
            self.visit_interval(start, middle, depth + 1);
            self.visit_interval(middle, end, depth + 1);
        }
    }

    fn evaluate_cluster(&mut self, start: usize, end: usize) {
        let keys = self.keys;
        let rest_low = if start == 0 { keys[end] } else { keys[0] };
        let rest_high = if end == keys.len() {
            keys[start - 1]
        } else {
            keys[keys.len() - 1]
        };
        let sizes = [(end - start) as f64, (keys.len() - (end - start)) as f64];
        let bits = [
            self.measure_bits(keys[start], keys[end - 1]),
            self.measure_bits(rest_low, rest_high),
        ];
        let saved_bits: f64 = (0..2)
            .map(|part| (sizes[part] - 2.0).max(0.0) * (self.total_bits - bits[part]))
            .sum();
        let gain_bits = saved_bits - compute_entropy(sizes) / std::f64::consts::LN_2;
        // Of two complementary intervals, the denser one is the cluster.
        let is_denser = sizes[0].log2() - bits[0] >= sizes[1].log2() - bits[1]
            || keys.len() - (end - start) < self.min_size;
        if is_denser
            && self
                .best
                .as_ref()
                .is_none_or(|(best_bits, _)| gain_bits > *best_bits)
        {
            self.best = Some((gain_bits, keys[start]..=keys[end - 1]));
        }
    }
}
