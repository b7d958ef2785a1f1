//! Runs the detector on a capture, in virtual time.

use std::time::Duration;

use flooddrop_core::{
    Action, Family, Match, MergeableSummary, MonotonicTime, PacketHeader, Policy, Prefix, RuleId,
    ServerId, SiteId,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde::Serialize;

use crate::mining::START_UP_FLOOD_MS;
use crate::{Detector, DetectorConfig, RuleList};

const SAMPLE_WEIGHT: u32 = 1000;
const ROUND_MS: u64 = 100;
/// Outlasts start-up, in which protocol evidence makes a flood of the baseline itself.
const BASELINE_MS: u64 = START_UP_FLOOD_MS + 4000;
const CAPTURE_MS: u64 = 4000;
/// The capture is replayed at twice the default threshold, so a flood must be about a third of it.
const SAMPLES_PER_MS: usize = 2;
/// Replay repeats headers, which would make a flood of any handful of packets.
const MIN_HEADER_COUNT: usize = 100;

/// A rule that the detector derived from a capture.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AnalyzedRule {
    /// The packets that the rule drops.
    #[serde(rename = "match")]
    pub matcher: Match,
    /// The capture's headers that this rule is the first to match.
    pub matched_count: usize,
    /// The baseline's headers that it is the first to match.
    pub baseline_matched_count: usize,
}

/// The result of [`analyze`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Analysis {
    /// The rules, in the order in which they were derived.
    pub rules: Vec<AnalyzedRule>,
    /// The number of headers in the capture.
    pub header_count: usize,
    /// How many of them some rule matches.
    pub matched_count: usize,
    /// The number of headers in the baseline.
    pub baseline_count: usize,
    /// How many of them some rule matches.
    pub baseline_matched_count: usize,
}

/// Returns the rules that a server would derive if `headers` arrived at twice the threshold, on top
/// of the legitimate traffic of `baseline`. Without a baseline, a rule needs protocol evidence.
pub fn analyze(headers: &[PacketHeader], baseline: Option<&[PacketHeader]>) -> Analysis {
    let baseline = baseline.unwrap_or_default();
    let mut replay = Replay::new();
    if headers.len() >= MIN_HEADER_COUNT {
        replay.run_for(BASELINE_MS, &[baseline]);
        replay.run_for(CAPTURE_MS, &[baseline, headers]);
    }
    let mut matches: Vec<Match> = Vec::new();
    for rule in replay.table.rules {
        matches.retain(|earlier| !rule.matcher.covers(earlier));
        matches.push(rule.matcher);
    }
    let [counts, baseline_counts] = [headers, baseline].map(|headers| {
        let mut counts = vec![0; matches.len()];
        for index in headers
            .iter()
            .filter_map(|header| matches.iter().position(|matcher| matcher.matches(header)))
        {
            counts[index] += 1;
        }
        counts
    });
    let build_rule = |(index, matcher): (usize, Match)| AnalyzedRule {
        matcher,
        matched_count: counts[index],
        baseline_matched_count: baseline_counts[index],
    };
    Analysis {
        rules: matches
            .into_iter()
            .enumerate()
            .map(build_rule)
            .filter(|rule| rule.matched_count + rule.baseline_matched_count > 0)
            .collect(),
        header_count: headers.len(),
        matched_count: counts.iter().sum(),
        baseline_count: baseline.len(),
        baseline_matched_count: baseline_counts.iter().sum(),
    }
}

/// A site of one server that protects every address.
struct Replay {
    detector: Detector,
    table: RuleList,
    now: MonotonicTime,
    rng: SmallRng,
}

impl Replay {
    fn new() -> Self {
        let mut detector = Detector::new(DetectorConfig {
            site: SiteId(0),
            server: ServerId(0),
            seed: 0,
        });
        detector.set_policy(&Policy {
            protected_prefixes: [Family::V4, Family::V6]
                .map(|family| Prefix::new(family, 0, 0))
                .into(),
            ..Policy::default()
        });
        Self {
            detector,
            table: RuleList::default(),
            now: MonotonicTime::ZERO,
            rng: SmallRng::seed_from_u64(0),
        }
    }

    /// Draws samples from each of `sources` for `duration_ms`.
    fn run_for(&mut self, duration_ms: u64, sources: &[&[PacketHeader]]) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            for source in sources.iter().cycle().take(sources.len() * SAMPLES_PER_MS) {
                if let Some(&header) = source.choose(&mut self.rng) {
                    self.detector
                        .add_sample(self.now, &self.table.build_sample(header, SAMPLE_WEIGHT));
                }
            }
            if self.now.as_millis().is_multiple_of(ROUND_MS) {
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
            .filter(|rule| rule.action == Action::Drop)
        {
            let rule = self.table.add_rule(RuleId::Local, SiteId(0), new_rule);
            self.detector.handle_rule_added(self.now, rule);
        }
        self.detector.propose_queries(self.now);
    }
}
