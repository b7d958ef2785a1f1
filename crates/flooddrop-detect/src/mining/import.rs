//! Turns other sites' suspects into candidates, with this site's own headers as their evidence.

use std::cmp::Reverse;

use flooddrop_core::{Match, PacketHeader};
use itertools::Itertools;

use super::exclusion::exclude_services;
use super::{Miner, remove_tolerated_overlap, select_counted_service};
use crate::candidate::{Candidate, Mitigation};
use crate::parameters::PARAMETERS;
use crate::score::{Score, select_mix_class};
use crate::statistics::count_headers;
use crate::suspect::{MIN_IMPORT_SAMPLE_COUNT, Suspect};
use crate::vectors::{Vector, get_class, split_services};

const MAX_CANDIDATES_PER_KEY: usize = 4;

impl Miner<'_> {
    /// Returns candidates for the fewest of `suspects` that cover `headers`, which are oldest first.
    /// It removes the headers that they match.
    pub(crate) fn select_suspects(
        &self,
        suspects: &[&Suspect],
        headers: &mut Vec<&PacketHeader>,
    ) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        // A challenge matches every SYN, so it is tried only on those that no drop rule can take.
        for is_challenged in [false, true] {
            let mut unmatched = headers.clone();
            for _ in 0..MAX_CANDIDATES_PER_KEY {
                // Of equally good variants the widest wins, and then the same one at every site.
                let rate_suspect = |suspect: &&&Suspect| {
                    let matched_count =
                        count_headers(&unmatched, |header| suspect.selector.matches(header));
                    let covered_count = suspects
                        .iter()
                        .filter(|other| suspect.covers(other))
                        .count();
                    // A long list of values fits only the few samples that it was mined from.
                    let is_overfitted = suspect.selector.shapes.len()
                        > PARAMETERS.mining.max_simple_rule_count
                        && !suspect.has_rule;
                    (
                        matched_count
                            * if is_overfitted {
                                PARAMETERS.mining.overfitted_percent
                            } else {
                                100
                            },
                        suspect.has_rule,
                        covered_count,
                        Reverse(suspect.get_encoded_size()),
                    )
                };
                let eligible = suspects
                    .iter()
                    .filter(|suspect| suspect.is_challenged == is_challenged);
                let Some(best) = eligible.sorted().max_by_key(rate_suspect) else {
                    break;
                };
                let matched = unmatched
                    .extract_if(.., |header| best.selector.matches(header))
                    .collect_vec();
                // A key that another vector confirms says nothing about this one.
                let is_same_vector =
                    |other: &&Suspect| other.is_challenged || other.shares_vector(best);
                let is_pooled = best.has_rule || suspects.iter().all(is_same_vector);
                if let Some(candidate) = self.adopt_suspect(best, matched, is_pooled) {
                    headers.retain(|header| !candidate.selector.matches(header));
                    candidates.push(candidate);
                }
            }
        }
        candidates
    }

    /// Scores the largest vector of `headers`, and narrows `suspect` to spare this site's services.
    /// If `is_pooled`, a rule for it also needs the evidence of other sites.
    fn adopt_suspect(
        &self,
        suspect: &Suspect,
        mut headers: Vec<&PacketHeader>,
        is_pooled: bool,
    ) -> Option<Candidate> {
        headers.sort_by_key(|header| get_class(header));
        let vectors = headers
            .chunk_by(|left, right| get_class(left) == get_class(right))
            .flat_map(split_services)
            .collect_vec();
        let vector = vectors
            .iter()
            .max_by_key(|vector| vector.headers.len())
            .filter(|vector| vector.headers.len() >= MIN_IMPORT_SAMPLE_COUNT)?;
        let mut candidate = Candidate {
            service: select_counted_service(vector),
            score: Score::measure_vector(vector, &[], self.baseline),
            mix_class: select_mix_class(&vector.headers),
            ..suspect.to_candidate()
        };
        if is_pooled {
            candidate.score.waive_sample_size(suspect.has_rule);
        }
        candidate
            .selector
            .shapes
            .retain(|shape| shape.overlaps(&vector.service));
        // Otherwise one victim's flood would renew the rules of all the others.
        let destinations = &mut candidate.selector.destinations;
        if headers.len() >= PARAMETERS.mining.conclusive_header_count * destinations.len() {
            *destinations = (headers.iter())
                .filter_map(|header| destinations.find_address(header.family(), header.dst_addr))
                .map(|index| destinations[index])
                .collect();
        }
        if suspect.is_challenged {
            candidate.mitigation = Mitigation::Challenge;
        } else if suspect.has_rule || candidate.score.may_become_flood() {
            self.narrow_candidate(&mut candidate, vector);
            self.select_mitigation(&mut candidate, vector);
            if matches!(
                candidate.mitigation,
                Mitigation::Challenge | Mitigation::RateLimit
            ) {
                return None;
            }
            candidate.mitigation = Mitigation::Drop;
        } else {
            return None;
        }
        candidate.add_examples(&vector.headers)
    }

    /// Excludes this site's services from a match that it has just refused for its collateral.
    fn narrow_candidate(&self, candidate: &mut Candidate, vector: &Vector) {
        let victim = candidate.get_victim();
        let refusals = self
            .refusals
            .iter()
            .filter(|(signature, prefix)| **signature == candidate.signature && *prefix == victim);
        candidate.attempt_count = refusals.count().try_into().unwrap_or(u8::MAX);
        if candidate.attempt_count == 0 {
            return;
        }
        let is_to_victim =
            |header: &&PacketHeader| candidate.selector.destinations.contains_destination(header);
        let own = (self.baseline.iter_headers().filter(is_to_victim)).collect_vec();
        let narrow_shape = |shape: &Match| {
            let mut shape = shape.clone();
            shape.dst_addr.get_or_insert(victim);
            let legitimate = own.iter().chain(&self.counterexamples).copied();
            let mut matched = legitimate
                .filter(|header| is_to_victim(header) && shape.may_match(header))
                .collect_vec();
            if candidate.attempt_count < PARAMETERS.mining.max_lenient_attempt_count {
                remove_tolerated_overlap(&mut matched, &shape, own.iter().copied());
            }
            exclude_services(&shape, &vector.headers, &matched)
        };
        let shapes = candidate
            .selector
            .shapes
            .iter()
            .flat_map(narrow_shape)
            .collect();
        candidate.selector.set_shapes(shapes);
    }
}
