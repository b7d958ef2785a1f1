//! Proposes the rules of a remembered vector for the further destinations that it has reached.
//!
//! The vector keeps its score and its shapes, so a few headers suffice. They must be distributed like
//! the flood's and have its evidence, because a new service may match the shapes too. The site
//! counts the result as usual.

use std::cmp::Reverse;

use flooddrop_core::PacketHeader;
use itertools::Itertools;

use super::Miner;
use super::shape::{ORDERED_FIELDS, estimate_hull};
use crate::candidate::Candidate;
use crate::dimension::Dimension;
use crate::memory::RememberedVector;
use crate::parameters::PARAMETERS;
use crate::prefix_set::get_block;
use crate::protocols::{has_flood_evidence, is_connectionless, is_reflected};
use crate::score::{Score, Signal};
use crate::statistics::{Bounds, Headers, get_percent};
use crate::vectors::split_services;

/// This many headers of a flood span under [`MIN_SPAN_PERCENT`] of one of its fields about once in 200 times.
pub(crate) const MIN_RECALLED_HEADER_COUNT: usize = 6;
const MIN_SPAN_PERCENT: usize = 25;
/// One in this many headers may lie outside the ranges of the remembered sample.
const OUTLIER_DIVISOR: usize = 8;
/// The share of the headers with one kind of evidence may be this much lower than in the remembered sample.
const MAX_EVIDENCE_SHORTFALL_PERCENT: u64 = 12;
/// A smaller sample does not show a vector's ranges.
const MIN_REMEMBERED_HEADER_COUNT: usize = 12;

/// The values of a remembered vector in one dimension.
struct Distribution {
    dimension: Dimension,
    /// Sorted.
    values: Vec<u128>,
    hull: Bounds,
}

/// Returns the distributions of `flood` in the dimensions that it has, other than its counters.
fn list_distributions(flood: &Headers) -> Vec<Distribution> {
    let dimensions = ORDERED_FIELDS.map(Dimension::Field).into_iter();
    (dimensions.chain([Dimension::Source]))
        .filter(|dimension| !dimension.is_drifting(flood))
        .filter_map(|dimension| {
            let values = dimension.sort_values(flood);
            let hull = estimate_hull(&values, flood.len())?;
            Some(Distribution {
                dimension,
                values,
                hull,
            })
        })
        .collect()
}

fn is_in_ranges(headers: &Headers, distributions: &[Distribution]) -> bool {
    let is_outlier = |header: &&&PacketHeader| {
        (distributions.iter()).any(|field| !field.dimension.is_within(header, field.hull))
    };
    headers.iter().filter(is_outlier).count() <= headers.len() / OUTLIER_DIVISOR
}

/// Returns whether `headers` vary wherever the flood does. A service has one port, or few senders.
fn spans_ranges(headers: &Headers, distributions: &[Distribution]) -> bool {
    headers.len() >= MIN_RECALLED_HEADER_COUNT
        && distributions.iter().all(|field| {
            let bounds = field.dimension.iter_values(headers).minmax().into_option();
            bounds.is_some_and(|(low, high)| {
                let start = field.values.partition_point(|value| *value < low);
                let end = field.values.partition_point(|value| *value <= high);
                (end - start) * 100 >= field.values.len() * MIN_SPAN_PERCENT
            })
        })
}

/// Returns whether `headers` have each kind of evidence that single packets of `flood` have. A match
/// omits such evidence where it excludes nothing, as it does the length of amplified replies.
fn has_same_evidence(headers: &Headers, flood: &[PacketHeader]) -> bool {
    let flood = flood.iter().collect_vec();
    [is_connectionless, is_reflected]
        .into_iter()
        .all(|is_evidence| {
            get_percent(headers, is_evidence) + MAX_EVIDENCE_SHORTFALL_PERCENT
                >= get_percent(&flood, is_evidence)
        })
}

/// Returns those of `matched` that are like the packets of `vector`. An address with enough headers is
/// tested alone, then each block, and last the remainder together. Each such group needs `has_evidence`.
fn select_similar<'a>(
    vector: &RememberedVector,
    matched: &Headers<'a>,
    has_evidence: impl Fn(&Headers) -> bool,
) -> Vec<&'a PacketHeader> {
    let distributions = list_distributions(&vector.headers.iter().collect_vec());
    let mut pending = matched.to_vec();
    pending.sort_by_key(|header| header.dst_addr);
    let mut similar = Vec::new();
    let levels: [fn(&PacketHeader) -> u128; 3] = [
        |header| header.dst_addr,
        |header| get_block(header.destination().into()).bits(),
        |_| 0,
    ];
    for get_key in levels {
        let headers = std::mem::take(&mut pending);
        let groups = headers.chunk_by(|left, right| get_key(left) == get_key(right));
        for group in groups.filter(|group| is_in_ranges(group, &distributions)) {
            if group.len() < MIN_RECALLED_HEADER_COUNT {
                pending.extend(group);
            } else if spans_ranges(group, &distributions) && has_evidence(group) {
                similar.extend(group);
            }
        }
    }
    similar
}

impl Miner<'_> {
    /// Returns a candidate for each remembered vector with new destinations, the largest first, and removes
    /// their headers from `passing`. `shared` also has the headers that rules match by now.
    pub(crate) fn recall_vectors(
        &self,
        shared: &Headers,
        passing: &mut Vec<&PacketHeader>,
    ) -> Vec<Candidate> {
        let mut recalled = Vec::new();
        for vector in self.memory.iter() {
            if let Some(candidate) = self.recall_vector(vector, shared, passing) {
                let matched = passing.extract_if(.., |header| candidate.selector.matches(header));
                recalled.push((Reverse(matched.count()), candidate));
            }
        }
        recalled.sort_by_key(|(header_count, _)| *header_count);
        recalled
            .into_iter()
            .map(|(_, candidate)| candidate)
            .collect()
    }

    /// Returns whether `headers` are a flood, except for their small number. Evidence that is not in
    /// single packets is in the senders of the first victim, which a service need not have.
    fn has_own_evidence(&self, headers: &Headers, shared: &Headers) -> bool {
        get_percent(headers, has_flood_evidence) > PARAMETERS.majority_percent
            || (split_services(headers).iter())
                .max_by_key(|vector| vector.headers.len())
                .is_some_and(|vector| {
                    let mut score = Score::measure_vector(vector, shared, self.baseline);
                    score.waive_sample_size(true);
                    score.is_flood()
                })
    }

    fn recall_vector(
        &self,
        vector: &RememberedVector,
        shared: &Headers,
        passing: &Headers,
    ) -> Option<Candidate> {
        let is_matched = |header: &&PacketHeader| vector.matches(self.now, header);
        let matched = passing.iter().copied().filter(is_matched).collect_vec();
        if matched.len() < MIN_RECALLED_HEADER_COUNT
            || vector.headers.len() < MIN_REMEMBERED_HEADER_COUNT
        {
            return None;
        }
        let mut flood = select_similar(vector, &matched, |group| {
            has_same_evidence(group, &vector.headers) && self.has_own_evidence(group, shared)
        });
        flood.retain(|header| {
            let steady = &self.baseline.steady_destinations;
            !(steady.iter()).any(|prefix| prefix.contains(header.family(), header.dst_addr))
        });
        let mut candidate = Candidate {
            attempt_count: 0,
            continues_flood: true,
            ..vector.candidate.clone()
        };
        // That excused a change in the first victim's service, and says nothing about this one's.
        candidate.score.set_strength(Signal::SeparateSenders, 0);
        let selector = &mut candidate.selector;
        selector.destinations = self.list_further_destinations(vector, &flood)?;
        selector.set_shapes(selector.shapes.clone());
        let victim = selector.destinations.get_covering_prefix()?;
        // A wider rule must be fitted to the services that it covers.
        let all = shared.iter().copied().filter(is_matched).collect_vec();
        if (self.predict_destinations(&all, &candidate.signature, victim)).is_some() {
            return None;
        }
        candidate.add_examples(&flood)
    }
}
