//! Questions that one server puts to its site, and the summed answers.

pub(crate) mod keys;

use flooddrop_core::{Match, PacketHeader, Prefix, RuleId};
use serde::{Deserialize, Serialize};

use self::keys::{FleetTally, KeyState};
use crate::candidate::{Candidate, is_valid_shape};
use crate::history::SegmentCounts;
use crate::history::vectors::VectorPast;
use crate::recent::WindowRates;
use crate::volume::Volume;

pub(crate) const MAX_CANDIDATE_COUNT: usize = 48;
pub(crate) const MAX_PROBE_COUNT: usize = 48;
pub(crate) const MAX_HEAVY_CLASS_COUNT: usize = 64;
/// The most rules that one tally reports on.
pub(crate) const MAX_REPORTED_RULE_COUNT: usize = 512;
pub(crate) const LOWEST_RULE_ID: RuleId = RuleId::Global(0);
pub(crate) const MAX_COUNTEREXAMPLE_COUNT: usize = 64;
/// The highest `Counterexample::rank` of a sample that was ordinary when it arrived.
pub(crate) const MAX_ORDINARY_RANK: u16 = u16::MAX / 2;
/// The encoded size of a query's candidates. One candidate of any valid size is always accepted.
const MAX_CANDIDATE_BYTES: usize = 6000;

/// What a query is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum QueryKind {
    /// Would these foreign rules drop legitimate traffic here?
    Guard,
    /// Are these vectors floods?
    Signature,
    /// May these wider matches replace existing rules, or these narrower ones a held rule?
    Replacement,
    /// Which rules are still matching, and how much excess passes to these destinations?
    Status,
    /// How much traffic do the suspects of these keys match?
    Keys,
    /// Are these suspects floods at this site too?
    Import,
}

/// A destination that a status query measures.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub(crate) victim: Prefix,
    /// The victim's normal rate when its alert began. The baseline slowly absorbs passing excess.
    pub(crate) max_normal_pps: Option<u64>,
    /// What is limited first. `None` until the site has found that the victim overloads a server.
    pub(crate) heavy_classes: Option<Vec<Match>>,
}

impl Probe {
    fn is_valid(&self) -> bool {
        let classes = self.heavy_classes.as_deref().unwrap_or_default();
        classes.len() <= MAX_HEAVY_CLASS_COUNT
            && (classes.iter()).all(|class| is_valid_shape(class, self.victim.family()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Query {
    /// The span of the author's history, which fixes the segments for every server.
    pub(crate) span_ms: u64,
    /// Whether that history is too short to be a baseline.
    pub(crate) is_starting_up: bool,
    /// Whether the counting round should start at once.
    pub(crate) is_urgent: bool,
    pub(crate) candidates: Vec<Candidate>,
    /// In a status query: the destinations to measure.
    pub(crate) probes: Vec<Probe>,
    /// In a status query: the lowest ID to report on. Rules take turns if a tally cannot hold them all.
    pub(crate) first_rule: RuleId,
    /// The keys to count, or in an import query the key of each candidate.
    pub(crate) keys: Vec<KeyState>,
}

impl Query {
    /// Creates a query of the first `candidates` that fit.
    pub(crate) fn new(
        span_ms: u64,
        is_urgent: bool,
        candidates: impl IntoIterator<Item = Candidate>,
    ) -> Self {
        let mut total_bytes = 0;
        let fits = |candidate: &Candidate| {
            let is_first = total_bytes == 0;
            total_bytes += postcard::serialized_size(candidate).unwrap_or(MAX_CANDIDATE_BYTES);
            is_first || total_bytes <= MAX_CANDIDATE_BYTES
        };
        let candidates = candidates
            .into_iter()
            .take(MAX_CANDIDATE_COUNT)
            .take_while(fits)
            .collect();
        Self {
            span_ms,
            is_starting_up: false,
            is_urgent,
            candidates,
            probes: Vec::new(),
            first_rule: LOWEST_RULE_ID,
            keys: Vec::new(),
        }
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.candidates.len() <= MAX_CANDIDATE_COUNT
            && self.probes.len() <= MAX_PROBE_COUNT
            && self.probes.iter().all(Probe::is_valid)
            && self.candidates.iter().all(Candidate::is_valid)
            && self.keys.iter().all(KeyState::is_valid)
    }
}

/// A baseline sample that a candidate matches. Those that sort first are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Counterexample {
    /// Random, and lower for a sample that was ordinary when it arrived.
    pub(crate) rank: u16,
    /// Tells equal headers apart, so that a sample that is returned twice counts once.
    pub(crate) sample_id: u8,
    pub(crate) header: PacketHeader,
}

/// The counts for one candidate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CandidateTally {
    /// Passing traffic that matches.
    pub(crate) matched: WindowRates,
    /// Passing traffic of the candidate's service and destinations that does not match.
    pub(crate) service: WindowRates,
    /// The SYNs in `service`, and in `service_baseline`.
    pub(crate) handshakes: WindowRates,
    pub(crate) handshake_baseline: SegmentCounts,
    /// Traffic of the same attack that drop rules already match.
    pub(crate) dropped: WindowRates,
    /// The part of `dropped` that goes to the candidate's destinations.
    pub(crate) dropped_at_victim: WindowRates,
    /// The age of the oldest sample in `matched`, and the longest time for which one of the counting
    /// processes has had samples.
    pub(crate) max_age_ms: u64,
    pub(crate) span_ms: u64,
    /// Baseline samples that match.
    pub(crate) matched_baseline: SegmentCounts,
    /// Baseline samples of the service and destinations that do not match.
    pub(crate) service_baseline: SegmentCounts,
    /// All baseline samples to the destinations.
    pub(crate) victim_baseline: SegmentCounts,
    /// The highest rate that matches in any server's shared history.
    pub(crate) shared_normal_pps: u64,
    pub(crate) past: Option<VectorPast>,
}

/// The packet rates that one server receives past its drop rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ServerLoad {
    pub(crate) total_pps: u64,
    pub(crate) victim_pps: u64,
    /// The parts of `victim_pps`, in the order of the probe's heavy classes.
    pub(crate) class_rates: Vec<u64>,
}

/// Rates in the shortest probe window. An attack's totals integrate these: only a window of constant
/// length has every sample equally long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::struct_field_names, reason = "the suffix is the unit")]
pub(crate) struct LatestRates {
    /// Everything that is dropped.
    pub(crate) dropped_pps: u64,
    /// Like the fields of [`ProbeTally`].
    pub(crate) passed_pps: u64,
    pub(crate) observed_pps: u64,
    pub(crate) covered_pps: u64,
    pub(crate) suppressed_passed_pps: u64,
}

impl LatestRates {
    const fn add_rates(self, other: Self) -> Self {
        Self {
            dropped_pps: self.dropped_pps.saturating_add(other.dropped_pps),
            passed_pps: self.passed_pps.saturating_add(other.passed_pps),
            observed_pps: self.observed_pps.saturating_add(other.observed_pps),
            covered_pps: self.covered_pps.saturating_add(other.covered_pps),
            suppressed_passed_pps: (self.suppressed_passed_pps)
                .saturating_add(other.suppressed_passed_pps),
        }
    }
}

/// The counts for one probe. They leave out the victims of other attacks inside its prefix.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProbeTally {
    /// The rate that passes, and that no drop rule matches.
    pub(crate) passed: Volume,
    /// The rate that a drop rule matches, and that passes all the same.
    pub(crate) observed: Volume,
    /// The rate that passed before the rule that now matches it.
    pub(crate) covered: Volume,
    /// The rate that drop rules drop.
    pub(crate) dropped: Volume,
    /// The rate that challenges and rate limits drop.
    pub(crate) limited: Volume,
    /// The rates that a suppression hides from detection. They are only reported.
    pub(crate) suppressed_passed_pps: u64,
    pub(crate) suppressed_dropped_pps: u64,
    /// The destination's part of `Tally::normal_total`.
    pub(crate) normal: Volume,
    /// The largest of the servers' parts of `normal`.
    pub(crate) max_server_normal_pps: u64,
    /// The same for each of the probe's heavy classes.
    pub(crate) max_class_normal_rates: Vec<u64>,
    /// The highest rate that the destination has in any server's shared history.
    pub(crate) shared_normal: Volume,
    pub(crate) busiest_server: ServerLoad,
    /// `None` if every server has counted in the shortest window.
    pub(crate) latest_rates: Option<LatestRates>,
}

impl ProbeTally {
    pub(crate) const fn get_dropped_pps(&self) -> u64 {
        (self.dropped.packets.saturating_add(self.limited.packets))
            .saturating_add(self.suppressed_dropped_pps)
    }

    pub(crate) fn get_latest_rates(&self) -> LatestRates {
        self.latest_rates.unwrap_or(LatestRates {
            dropped_pps: self.get_dropped_pps(),
            passed_pps: self.passed.packets,
            observed_pps: self.observed.packets,
            covered_pps: self.covered.packets,
            suppressed_passed_pps: self.suppressed_passed_pps,
        })
    }
}

/// The answer to a query, from one server or summed over several.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// All baseline samples.
    pub(crate) baseline: SegmentCounts,
    /// In the order of the query's candidates.
    pub(crate) candidates: Vec<CandidateTally>,
    pub(crate) counterexamples: Vec<Counterexample>,
    /// The servers' normal rates and their samples, if the query has probes.
    pub(crate) normal_total: Volume,
    /// In the order of the query's probes.
    pub(crate) probes: Vec<ProbeTally>,
    /// In a status query: the rate that each automatic rule matches, sorted by ID.
    pub(crate) rule_rates: Vec<(RuleId, Volume)>,
    /// In a status query: the rules that are held in observe mode, sorted.
    pub(crate) held_rules: Vec<RuleId>,
    pub(crate) fleet: FleetTally,
}

/// Merges each of `others` into the item of `items` at the same index.
pub(crate) fn merge_items<T: Default>(
    items: &mut Vec<T>,
    others: &[T],
    merge: impl Fn(&mut T, &T),
) {
    items.resize_with(items.len().max(others.len()), T::default);
    items
        .iter_mut()
        .zip(others)
        .for_each(|(item, other)| merge(item, other));
}

/// Adds `others` to `items`, and keeps the lowest `limit`.
pub(crate) fn merge_lowest<T: Ord + Copy>(items: &mut Vec<T>, others: &[T], limit: usize) {
    items.extend_from_slice(others);
    items.sort_unstable();
    items.dedup();
    items.truncate(limit);
}

impl Tally {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.baseline += &other.baseline;
        self.fleet.merge(&other.fleet);
        self.normal_total += other.normal_total;
        merge_items(&mut self.candidates, &other.candidates, |own, other| {
            own.matched += &other.matched;
            own.service += &other.service;
            own.dropped += &other.dropped;
            own.dropped_at_victim += &other.dropped_at_victim;
            own.handshakes += &other.handshakes;
            own.handshake_baseline += &other.handshake_baseline;
            own.span_ms = own.span_ms.max(other.span_ms);
            own.max_age_ms = own.max_age_ms.max(other.max_age_ms);
            own.matched_baseline += &other.matched_baseline;
            own.service_baseline += &other.service_baseline;
            own.victim_baseline += &other.victim_baseline;
            own.shared_normal_pps = own.shared_normal_pps.max(other.shared_normal_pps);
            own.past = own.past.max(other.past);
        });
        merge_items(&mut self.probes, &other.probes, |own, other| {
            own.latest_rates = (own.latest_rates.or(other.latest_rates))
                .map(|_| own.get_latest_rates().add_rates(other.get_latest_rates()));
            own.passed += other.passed;
            own.observed += other.observed;
            own.covered += other.covered;
            own.dropped += other.dropped;
            own.limited += other.limited;
            own.suppressed_passed_pps = own
                .suppressed_passed_pps
                .saturating_add(other.suppressed_passed_pps);
            own.suppressed_dropped_pps = own
                .suppressed_dropped_pps
                .saturating_add(other.suppressed_dropped_pps);
            own.normal += other.normal;
            own.max_server_normal_pps = own.max_server_normal_pps.max(other.max_server_normal_pps);
            merge_items(
                &mut own.max_class_normal_rates,
                &other.max_class_normal_rates,
                |own, other| *own = *other.max(own),
            );
            own.shared_normal =
                std::cmp::max_by_key(own.shared_normal, other.shared_normal, |rate| {
                    (rate.packets, *rate)
                });
            if other.busiest_server > own.busiest_server {
                own.busiest_server.clone_from(&other.busiest_server);
            }
        });
        merge_lowest(
            &mut self.counterexamples,
            &other.counterexamples,
            MAX_COUNTEREXAMPLE_COUNT,
        );
        merge_lowest(
            &mut self.held_rules,
            &other.held_rules,
            MAX_REPORTED_RULE_COUNT,
        );
        self.rule_rates.extend_from_slice(&other.rule_rates);
        self.rule_rates.sort_by_key(|(id, _)| *id);
        self.rule_rates.dedup_by(|(id, rate), (kept_id, total)| {
            if id == kept_id {
                *total += *rate;
            }
            id == kept_id
        });
        self.rule_rates.truncate(MAX_REPORTED_RULE_COUNT);
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.candidates.len() <= MAX_CANDIDATE_COUNT
            && self.probes.len() <= MAX_PROBE_COUNT
            && self.fleet.is_valid()
            && self.counterexamples.len() <= MAX_COUNTEREXAMPLE_COUNT
            && self.rule_rates.len().max(self.held_rules.len()) <= MAX_REPORTED_RULE_COUNT
    }
}
