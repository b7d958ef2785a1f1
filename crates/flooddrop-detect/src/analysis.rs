//! Runs the detector on a capture, in virtual time.

use std::time::Duration;

use flooddrop_core::{
    Action, EvidenceFactor, Family, Match, MergeableSummary, MonotonicTime, PacketHeader, Policy,
    Prefix, RuleId, ServerId, SiteId,
};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use crate::detector::{Detector, DetectorConfig};
use crate::rule_list::RuleList;
use crate::volume::scale_count;

const MAX_RETAINED_COUNT: usize = 65_536;
const ROUND_MS: u64 = 25;
/// The baseline is replayed for this many times the capture's duration before it.
const BASELINE_PART_COUNT: usize = 5;
/// Without a baseline, the replay must end before the detector has learned the capture as normal.
const CAPTURE_MS: u64 = 3000;
/// The capture is replayed at twice the default threshold, so a flood must be about a third of it.
const PACKETS_PER_MS: u64 = 2000;
const MAX_REPLAYED_COUNT: usize = 8000;
/// A smaller capture gets no rule.
const MIN_HEADER_COUNT: usize = 100;

/// A sample of bounded size from a stream of weighted headers.
#[derive(Clone, Debug)]
pub struct CaptureSample {
    /// Each header, and the number of packets that it stands for.
    entries: Vec<(PacketHeader, u64)>,
    /// A lighter header is kept with a proportional probability, and then gets this weight.
    min_weight: u64,
    packet_count: u64,
    rng: SmallRng,
}

impl Default for CaptureSample {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            min_weight: 1,
            packet_count: 0,
            rng: SmallRng::seed_from_u64(0),
        }
    }
}

impl CaptureSample {
    /// Adds a header that stands for `weight` packets.
    pub fn add_header(&mut self, header: PacketHeader, weight: u32) {
        self.packet_count = self.packet_count.saturating_add(weight.into());
        self.offer_entry(header, weight.into());
        self.shrink_to(MAX_RETAINED_COUNT);
    }

    /// Returns the sum of all added weights.
    pub const fn packet_count(&self) -> u64 {
        self.packet_count
    }

    fn offer_entry(&mut self, header: PacketHeader, weight: u64) {
        if self.rng.random_range(0..self.min_weight) < weight {
            self.entries.push((header, weight.max(self.min_weight)));
        }
    }

    fn shrink_to(&mut self, entry_count: usize) {
        while self.entries.len() > entry_count {
            self.min_weight = self.min_weight.saturating_mul(2);
            for (header, weight) in std::mem::take(&mut self.entries) {
                self.offer_entry(header, weight);
            }
        }
    }

    /// Estimates the packets that each of `matches` is the first to match.
    fn count_first_matches(&self, matches: &[&Match]) -> Vec<u64> {
        let mut weights = vec![0; matches.len() + 1];
        for (header, weight) in &self.entries {
            weights[matches
                .iter()
                .position(|matcher| matcher.matches(header))
                .unwrap_or(matches.len())] += weight;
        }
        let total_weight = weights.iter().sum();
        weights[..matches.len()]
            .iter()
            .map(|weight| scale_count(*weight, self.packet_count, total_weight))
            .collect()
    }
}

impl FromIterator<PacketHeader> for CaptureSample {
    fn from_iter<I: IntoIterator<Item = PacketHeader>>(headers: I) -> Self {
        let mut sample = Self::default();
        for header in headers {
            sample.add_header(header, 1);
        }
        sample
    }
}

/// A rule that the detector derived from a capture.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AnalyzedRule {
    /// A drop or a challenge.
    #[serde(skip)]
    pub action: Action,
    /// The packets that the rule applies to.
    #[serde(rename = "match")]
    pub matcher: Match,
    /// The evidence for it.
    pub factors: Vec<EvidenceFactor>,
    /// The capture's packets that this rule is the first to match.
    pub matched_count: u64,
    /// The baseline's packets that it is the first to match.
    pub baseline_matched_count: u64,
}

/// The result of [`analyze`]. Counts are exact for up to 65,536 headers, and estimates beyond.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Analysis {
    /// The drop rules in the order in which they were derived, and then the challenges.
    pub rules: Vec<AnalyzedRule>,
    /// The number of packets in the capture.
    pub packet_count: u64,
    /// How many of them some rule matches.
    pub matched_count: u64,
    /// The number of packets in the baseline.
    pub baseline_count: u64,
    /// How many of them some rule matches.
    pub baseline_matched_count: u64,
}

/// Returns the drop rules and challenges that a server would derive if `capture` arrived at twice the threshold, on
/// top of the legitimate traffic of `baseline`. Without a baseline, nothing counts as new.
pub fn analyze(capture: &CaptureSample, baseline: Option<&CaptureSample>) -> Analysis {
    let baseline = baseline.cloned().unwrap_or_default();
    let mut replay = Replay::new();
    if capture.entries.len() >= MIN_HEADER_COUNT {
        replay.run_capture(capture.clone(), baseline.clone());
    }
    // Once a small capture is known to be a flood, repetition gives its minor vectors enough samples.
    if !replay.table.rules.is_empty() && capture.entries.len() < MAX_REPLAYED_COUNT / 4 {
        replay = Replay::new();
        replay.run_capture(
            CaptureSample {
                entries: capture.entries.repeat(4),
                ..capture.clone()
            },
            baseline.clone(),
        );
    }
    let mut rules: Vec<flooddrop_core::Rule> = Vec::new();
    for rule in replay.table.rules {
        let is_replaced = |earlier: &flooddrop_core::Rule| {
            rule.matcher.covers(&earlier.matcher)
                && [Action::Drop, earlier.action].contains(&rule.action)
        };
        rules.retain(|earlier| !is_replaced(earlier));
        rules.push(rule);
    }
    // A drop rule takes precedence over a challenge.
    rules.sort_by_key(|rule| rule.action != Action::Drop);
    let matches: Vec<_> = rules.iter().map(|rule| &rule.matcher).collect();
    let [counts, baseline_counts] =
        [capture, &baseline].map(|sample| sample.count_first_matches(&matches));
    let rules = rules.iter().enumerate().map(|(index, rule)| AnalyzedRule {
        action: rule.action,
        matcher: rule.matcher.clone(),
        factors: rule
            .evidence
            .as_ref()
            .map(|evidence| evidence.factors.clone())
            .unwrap_or_default(),
        matched_count: counts[index],
        baseline_matched_count: baseline_counts[index],
    });
    Analysis {
        rules: rules
            .filter(|rule| rule.matched_count + rule.baseline_matched_count > 0)
            .collect(),
        packet_count: capture.packet_count,
        matched_count: counts.iter().sum(),
        baseline_count: baseline.packet_count,
        baseline_matched_count: baseline_counts.iter().sum(),
    }
}

/// A site of one server that protects every address.
struct Replay {
    detector: Detector,
    table: RuleList,
    now: MonotonicTime,
}

impl Replay {
    fn new() -> Self {
        let mut detector = Detector::new(DetectorConfig {
            site: SiteId(0),
            server: ServerId(0),
            seed: 0,
        });
        let protected_prefixes = [Family::V4, Family::V6]
            .map(|family| Prefix::new(family, 0, 0))
            .into();
        detector.set_policy(&Policy {
            protected_prefixes,
            ..Policy::default()
        });
        Self {
            detector,
            table: RuleList::default(),
            now: MonotonicTime::ZERO,
        }
    }

    /// Replays each header once, because a repeated one would look like a long flow.
    fn run_capture(&mut self, mut capture: CaptureSample, mut baseline: CaptureSample) {
        capture.shrink_to(MAX_REPLAYED_COUNT);
        baseline.shrink_to(BASELINE_PART_COUNT * MAX_REPLAYED_COUNT);
        // Sampling would interleave the bursts that a short capture holds.
        capture.entries.shuffle(&mut capture.rng);
        baseline.entries.shuffle(&mut baseline.rng);
        let mut parts = baseline
            .entries
            .chunks(baseline.entries.len().div_ceil(BASELINE_PART_COUNT).max(1));
        for part in parts.clone() {
            self.run_sources(&[part]);
        }
        self.run_sources(&[parts.next().unwrap_or_default(), &capture.entries]);
    }

    /// Spreads each of `sources` over [`CAPTURE_MS`].
    fn run_sources(&mut self, sources: &[&[(PacketHeader, u64)]]) {
        let mut streams: Vec<_> = (sources.iter())
            .map(|entries| {
                (
                    (0..).zip(*entries).peekable(),
                    entries.len() as u64,
                    entries.iter().map(|(_, weight)| weight).sum::<u64>(),
                )
            })
            .collect();
        for elapsed_ms in 1..=CAPTURE_MS {
            self.now += Duration::from_millis(1);
            for (entries, entry_count, total_weight) in &mut streams {
                while let Some((_, (header, weight))) =
                    entries.next_if(|(index, _)| index * CAPTURE_MS < elapsed_ms * *entry_count)
                {
                    let weight = scale_count(*weight, PACKETS_PER_MS * CAPTURE_MS, *total_weight);
                    self.detector.add_sample(
                        self.now,
                        &self
                            .table
                            .build_sample(*header, weight.try_into().unwrap_or(u32::MAX)),
                    );
                }
            }
            if elapsed_ms.is_multiple_of(ROUND_MS) {
                self.run_round();
            }
        }
    }

    fn run_round(&mut self) {
        let round = self.now.as_millis() / ROUND_MS;
        let mut summary = self.detector.build_summary(self.now, round);
        summary.compact();
        let decision = self
            .detector
            .handle_merged(self.now, round, &summary, &self.table);
        for new_rule in decision
            .new_rules
            .into_iter()
            .filter(|rule| matches!(rule.action, Action::Drop | Action::Challenge))
        {
            let rule = self.table.add_rule(RuleId::Local, SiteId(0), new_rule);
            self.detector.handle_rule_added(self.now, rule);
        }
        self.detector.propose_queries(self.now);
    }
}
