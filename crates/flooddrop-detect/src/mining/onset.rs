//! Finds when a flood began, in a site whose history is too short for segments.

use super::{HeaderPredicate, WeightedHeader};

/// Before its onset, a flood has under 1 in this many of the headers that its share predicts.
const MIN_ONSET_RATIO: f64 = 8.0;
/// The least prediction for which that is significant.
const MIN_EXPECTED_HEADER_COUNT: f64 = 20.0;

/// Returns the part of `traffic`, which is sorted newest first, from before the flood began. It is
/// empty if the flood is as old as the traffic.
pub(super) fn select_before_onset<'t, 'a>(
    traffic: &'t [WeightedHeader<'a>],
    is_in_flood: HeaderPredicate,
) -> &'t [WeightedHeader<'a>] {
    let get_weight = |weighted: &WeightedHeader| weighted.weight as f64;
    let flood = traffic
        .iter()
        .filter(|weighted| is_in_flood(weighted.header));
    let total_weight: f64 = traffic.iter().map(get_weight).sum();
    let flood_weight: f64 = flood.clone().map(get_weight).sum();
    let mut max_deficit = MIN_EXPECTED_HEADER_COUNT / flood.count() as f64;
    let (mut deficit, mut onset_index) = (0.0, traffic.len());
    for (index, weighted) in traffic.iter().enumerate().rev() {
        deficit += get_weight(weighted) / total_weight;
        if is_in_flood(weighted.header) {
            deficit -= MIN_ONSET_RATIO * get_weight(weighted) / flood_weight;
        }
        if deficit > max_deficit {
            (max_deficit, onset_index) = (deficit, index);
        }
    }
    &traffic[onset_index..]
}
