//! Questions that one server puts to its site, and the summed answers.

use flooddrop_core::{Match, PacketHeader, Prefix, RuleId};
use serde::{Deserialize, Serialize};

use crate::recent::{EXAMPLE_HEADER_COUNT, WINDOWS};
use crate::region::Region;
use crate::segments::{SEGMENT_COUNT, SegmentCounts};
use crate::volume::Volume;

pub(crate) const MAX_CANDIDATE_COUNT: usize = 48;
pub(crate) const MAX_MATCHES_PER_CANDIDATE: usize = 48;
/// The most matches in one query, and so the most new rules in one round.
pub(crate) const MAX_MATCH_COUNT: usize = 96;
/// The most rules that one tally reports on.
pub(crate) const MAX_REPORTED_RULE_COUNT: usize = 1024;
pub(crate) const LOWEST_RULE_ID: RuleId = RuleId::Global(0);
const COUNTEREXAMPLES_PER_QUERY: usize = 64;

/// What a query is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum QueryKind {
    /// Would these foreign rules drop legitimate traffic here?
    Guard,
    /// Are these signatures floods?
    Signature,
    /// May these wider matches replace existing rules, or these narrower ones a held rule?
    Consolidation,
    /// Which rules are still matching, and do these destinations have excess?
    Survey,
}

/// The comparisons that a candidate must pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Comparison {
    /// With the baseline of its destination, and with that of all other destinations.
    Site,
    /// With the baseline of its destination. It has protocol evidence, or mining has already
    /// compared it with the similar traffic to other destinations.
    Destination,
    /// With the baseline of its destination, which must not have its reference either. It is a
    /// transfer if its service normally has large packets.
    Reference,
    /// None: it has protocol evidence, and the history has no time without it.
    NoBaseline,
}

/// Matches that are counted, and accepted or rejected, together.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Candidate {
    /// Covers the destinations of `matches`.
    pub(crate) destination: Prefix,
    /// Dropped traffic to this prefix counts toward the threshold. It covers `destination`.
    pub(crate) aggregate: Prefix,
    /// Empty in a survey.
    pub(crate) matches: Vec<Match>,
    /// A superset of `matches`. They may take only a small fraction of its baseline.
    pub(crate) reference: Option<Match>,
    pub(crate) comparison: Comparison,
    /// Candidates with the same ID are parts of one vector. It is 0 for one that was not mined.
    pub(crate) vector_id: u16,
    /// Whether mining has seen matching baseline samples and could not exclude them. If so,
    /// samples in episodes are taken for the flood's own.
    pub(crate) is_refined: bool,
    /// Whether a few source addresses sent half of the mined headers.
    pub(crate) has_few_clients: bool,
    /// The rule under examination in a guard query, or the held rule that `matches` are parts of.
    pub(crate) rule: Option<RuleId>,
    /// The share of the destination's packets that the author of `rule` expected it to match.
    pub(crate) accepted_collateral_ppm: u32,
    pub(crate) example_headers: Vec<PacketHeader>,
}

impl Candidate {
    /// Creates a candidate that only measures the traffic to `destination`.
    pub(crate) fn from_destination(destination: Prefix) -> Self {
        Self {
            destination,
            aggregate: destination,
            matches: Vec::new(),
            reference: None,
            comparison: Comparison::Destination,
            vector_id: 0,
            is_refined: true,
            has_few_clients: false,
            rule: None,
            accepted_collateral_ppm: 0,
            example_headers: Vec::new(),
        }
    }

    /// Returns the service of which the matches may be a slice.
    pub(crate) fn build_service(&self) -> Option<Region> {
        let regions = self.matches.iter().map(Region::from_match);
        Some(
            regions
                .reduce(|hull, region| hull.join(&region))?
                .build_port_neighborhood(),
        )
    }

    fn is_valid(&self) -> bool {
        self.matches.len() <= MAX_MATCHES_PER_CANDIDATE
            && self.example_headers.len() <= EXAMPLE_HEADER_COUNT
            && self.aggregate.covers(&self.destination)
            && self.matches.iter().all(|matcher| {
                matcher
                    .dst_addr
                    .is_some_and(|prefix| self.destination.covers(&prefix))
            })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Query {
    /// The span of the author's history, which fixes the segments for every server.
    pub(crate) span_ms: u64,
    /// Whether the counting round should start at once.
    pub(crate) is_urgent: bool,
    /// In a survey: the lowest ID to report on. Rules take turns if one tally cannot hold them all.
    pub(crate) first_rule: RuleId,
    pub(crate) candidates: Vec<Candidate>,
}

impl Query {
    pub(crate) fn new(span_ms: u64, is_urgent: bool, candidates: Vec<Candidate>) -> Self {
        Self {
            span_ms,
            is_urgent,
            first_rule: LOWEST_RULE_ID,
            candidates,
        }
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.candidates.len() <= MAX_CANDIDATE_COUNT
            && self.candidates.iter().all(Candidate::is_valid)
            && self
                .candidates
                .iter()
                .map(|candidate| candidate.matches.len())
                .sum::<usize>()
                <= MAX_MATCH_COUNT
    }
}

/// A baseline sample that a candidate matches. Those that sort first are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Counterexample {
    /// Random, and lower for old samples and for samples to the candidate's destination.
    pub(crate) rank: u32,
    pub(crate) segment: u8,
    pub(crate) header: PacketHeader,
}

/// The counts for one candidate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CandidateTally {
    /// The rate in each window of passed traffic that this candidate is the first to match.
    pub(crate) matched_rates: [Volume; WINDOWS.len()],
    /// The rate of traffic to the aggregate that drop rules match.
    pub(crate) dropped_rate: Volume,
    /// The rate of passed traffic to the destination that no candidate matches.
    pub(crate) unmatched_rate: Volume,
    /// The packet rate in each window of the candidate's service that passes and that no candidate matches.
    pub(crate) service_pps: [u64; WINDOWS.len()],
    /// The highest passed rate of one server, and the part of it that is in `unmatched_rate`.
    pub(crate) busiest_server_pps: (u64, u64),
    /// Baseline samples to the destination, in the old segments.
    pub(crate) destination_baseline: Volume,
    /// Baseline samples that match.
    pub(crate) at_destination: BaselineTally,
    /// Baseline samples that match in everything but their destination.
    pub(crate) elsewhere: BaselineTally,
    pub(crate) counterexamples: Vec<Counterexample>,
}

/// How much of a baseline a candidate matches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BaselineTally {
    pub(crate) matched: SegmentCounts,
    /// Samples that only the candidate's reference matches.
    pub(crate) reference: SegmentCounts,
    /// Samples of the candidate's service that do not match.
    pub(crate) service: SegmentCounts,
}

impl BaselineTally {
    fn merge(&mut self, other: &Self) {
        self.matched.merge(&other.matched);
        self.reference.merge(&other.reference);
        self.service.merge(&other.service);
    }

    fn is_valid(&self) -> bool {
        self.matched.is_valid() && self.reference.is_valid() && self.service.is_valid()
    }
}

impl CandidateTally {
    fn merge(&mut self, other: &Self, counterexample_limit: usize) {
        for (rate, other) in self.matched_rates.iter_mut().zip(other.matched_rates) {
            *rate += other;
        }
        for (pps, other) in self.service_pps.iter_mut().zip(other.service_pps) {
            *pps = pps.saturating_add(other);
        }
        self.dropped_rate += other.dropped_rate;
        self.unmatched_rate += other.unmatched_rate;
        self.busiest_server_pps = self.busiest_server_pps.max(other.busiest_server_pps);
        self.destination_baseline += other.destination_baseline;
        self.at_destination.merge(&other.at_destination);
        self.elsewhere.merge(&other.elsewhere);
        self.counterexamples
            .extend_from_slice(&other.counterexamples);
        self.limit_counterexamples(counterexample_limit);
    }

    pub(crate) fn limit_counterexamples(&mut self, limit: usize) {
        self.counterexamples.sort_unstable();
        self.counterexamples.truncate(limit);
    }
}

/// Returns how many counterexamples a tally keeps for each of `candidate_count` candidates.
pub(crate) fn get_counterexample_limit(candidate_count: usize) -> usize {
    (COUNTEREXAMPLES_PER_QUERY / candidate_count.div_ceil(2).max(1)).max(4)
}

/// The answer to a query, from one server or summed over several.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// All baseline samples.
    pub(crate) baseline: SegmentCounts,
    /// In the order of the query's candidates.
    pub(crate) candidates: Vec<CandidateTally>,
    /// In a survey: the rate that each automatic rule matches, sorted by ID.
    pub(crate) rule_rates: Vec<(RuleId, Volume)>,
    /// In a survey: the rules that are held in observe mode, sorted.
    pub(crate) held_rules: Vec<RuleId>,
}

impl Tally {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.baseline.merge(&other.baseline);
        let candidate_count = self.candidates.len().max(other.candidates.len());
        self.candidates
            .resize_with(candidate_count, CandidateTally::default);
        for (tally, other) in self.candidates.iter_mut().zip(&other.candidates) {
            tally.merge(other, get_counterexample_limit(candidate_count));
        }
        self.rule_rates.extend_from_slice(&other.rule_rates);
        self.rule_rates.sort_by_key(|(id, _)| *id);
        self.rule_rates.dedup_by(|(id, rate), (kept_id, total)| {
            if id == kept_id {
                *total += *rate;
            }
            id == kept_id
        });
        self.rule_rates.truncate(MAX_REPORTED_RULE_COUNT);
        self.held_rules.extend_from_slice(&other.held_rules);
        self.held_rules.sort_unstable();
        self.held_rules.dedup();
        self.held_rules.truncate(MAX_REPORTED_RULE_COUNT);
    }

    pub(crate) fn is_valid(&self) -> bool {
        let is_candidate_valid = |tally: &CandidateTally| {
            tally.at_destination.is_valid()
                && tally.elsewhere.is_valid()
                && tally.counterexamples.len() <= get_counterexample_limit(self.candidates.len())
                && tally
                    .counterexamples
                    .iter()
                    .all(|example| usize::from(example.segment) < SEGMENT_COUNT)
        };
        self.baseline.is_valid()
            && self.candidates.len() <= MAX_CANDIDATE_COUNT
            && self.candidates.iter().all(is_candidate_valid)
            && self.rule_rates.len().max(self.held_rules.len()) <= MAX_REPORTED_RULE_COUNT
    }
}
