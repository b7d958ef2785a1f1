//! Estimates, from a site's summed baseline counts, the legitimate traffic that a candidate matches.

use flooddrop_core::{EffectivePolicy, Evidence, Prefix};

use crate::baseline::SiteRate;
use crate::query::{BaselineTally, Candidate, CandidateTally, Comparison, Query, Tally};
use crate::segments::{
    CHANGE_POINT_BITS, OLD_SEGMENT_COUNT, SEGMENT_COUNT, SegmentCounts, SegmentSet,
    count_start_up_segments,
};
use crate::volume::{PPM, Volume, scale_count};

/// The most of a destination's legitimate packets that its rules may match.
const DESTINATION_LIMIT_PPM: u64 = 10_000;
/// The most of a site's legitimate packets that the rules of one attack may match.
const SITE_LIMIT_PPM: u64 = 1000;
/// New rules use this percentage of the limits, which leaves room for the error of the estimate.
const LIMIT_USE_PERCENT: u64 = 80;
/// The share of the limits that even the smallest part of an attack gets.
const MIN_SHARE_PERCENT: u64 = 8;
/// 5% of the smallest flow that sampling can see, 2,000 packets/s.
const SMALL_FLOW_LIMIT_PPS: u64 = 100;
/// A candidate may match 1 in this many of the samples in its reference.
const MIN_REFERENCE_RATIO: u64 = 12;
/// A candidate that matches over 1 in this many of the samples in its reference, at other
/// destinations, has the shape of an ordinary service.
const MIN_REFERENCE_RATIO_ELSEWHERE: u64 = 2;

/// The established baseline samples that a candidate matches.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Collateral {
    /// The established samples, matching or not.
    pub(crate) baseline_sample_count: u64,
    pub(crate) sample_count: u64,
    /// The established samples that only the reference matches.
    pub(crate) reference_count: u64,
    /// The share of all of the site's packets.
    pub(crate) site_ppm: u64,
    /// The share of the packets to the candidate's destination.
    pub(crate) destination_ppm: u64,
    pub(crate) rate_pps: u64,
    /// The rate that one established sample stands for.
    pub(crate) resolution_pps: u64,
}

impl Collateral {
    /// Returns whether a new rule for `attack_percent` of an attack's packets may have this
    /// collateral. It gets that share of the limits, so that the attack's rules together meet them.
    pub(crate) fn is_acceptable(&self, attack_percent: u64) -> bool {
        // One sample is no evidence of a share: in a baseline of 1,000 it is already the limit.
        let discount =
            |ppm| scale_count(ppm, self.sample_count.saturating_sub(1), self.sample_count);
        let get_share = |limit_ppm: u64| {
            limit_ppm * LIMIT_USE_PERCENT * attack_percent.clamp(MIN_SHARE_PERCENT, 100) / 10_000
        };
        discount(self.site_ppm) <= get_share(SITE_LIMIT_PPM)
            && discount(self.destination_ppm) <= get_share(DESTINATION_LIMIT_PPM)
            && self.destination_ppm <= DESTINATION_LIMIT_PPM
            && (self.sample_count <= 1
                || self.sample_count <= 2 && self.rate_pps <= SMALL_FLOW_LIMIT_PPS / 2
                || self.reference_count >= MIN_REFERENCE_RATIO * self.sample_count)
    }

    /// Returns whether an existing rule is over the limits with confidence. Its author accepted a
    /// collateral of `accepted_ppm` of the destination's packets.
    pub(crate) fn is_excessive(&self, accepted_ppm: u64) -> bool {
        let lower_count = self
            .sample_count
            .saturating_sub(1 + self.sample_count.isqrt());
        let get_lower_bound = |value| scale_count(value, lower_count, self.sample_count);
        let destination_ppm = get_lower_bound(self.destination_ppm);
        let takes_whole_flow = self.reference_count < MIN_REFERENCE_RATIO / 2 * lower_count
            && get_lower_bound(self.rate_pps) > SMALL_FLOW_LIMIT_PPS
            && destination_ppm >= 3 * accepted_ppm;
        get_lower_bound(self.site_ppm) > SITE_LIMIT_PPM
            || destination_ppm > DESTINATION_LIMIT_PPM
            || takes_whole_flow
    }

    /// Returns whether one server's counts are a reason to ask the whole site.
    pub(crate) fn may_be_excessive(&self) -> bool {
        self.reference_count < MIN_REFERENCE_RATIO / 2 * self.sample_count
            || self.site_ppm > SITE_LIMIT_PPM
            || self.destination_ppm > DESTINATION_LIMIT_PPM
    }
}

/// The established samples of a candidate's service.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ServiceBaseline {
    pub(crate) matched_count: u64,
    pub(crate) unmatched_count: u64,
    pub(crate) unmatched_pps: u64,
}

/// A candidate with its counts.
#[derive(Clone, Copy)]
pub(crate) struct CountedCandidate<'a> {
    pub(crate) candidate: &'a Candidate,
    pub(crate) counts: &'a CandidateTally,
    pub(crate) tally: &'a Tally,
    site_rate: SiteRate,
    /// The segments outside the episodes of the matches at the destination, and of those elsewhere.
    pub(crate) established: [SegmentSet; 2],
    /// The span of the history that was counted.
    pub(crate) span_ms: u64,
}

/// Pairs each candidate of `query` with its counts in `tally`.
pub(crate) fn pair_counts<'a>(
    query: &'a Query,
    tally: &'a Tally,
    site_rate: SiteRate,
) -> Vec<CountedCandidate<'a>> {
    let start_up_count = count_start_up_segments(query.span_ms);
    let find_established = |matched: &SegmentCounts| {
        matched.find_established(&tally.baseline, start_up_count, CHANGE_POINT_BITS)
    };
    let pairs = query.candidates.iter().zip(&tally.candidates);
    let pair_candidate = |(candidate, counts): (&'a Candidate, &'a CandidateTally)| {
        // The largest part of a vector shows best when it began.
        let get_count =
            |counts: &&CandidateTally| counts.at_destination.matched.count_oldest(SEGMENT_COUNT);
        let is_sibling = |other: &Candidate| {
            candidate.vector_id != 0
                && other.vector_id == candidate.vector_id
                && other.destination == candidate.destination
        };
        let largest = pairs
            .clone()
            .filter(|(other, _)| is_sibling(other))
            .map(|(_, counts)| counts)
            .max_by_key(get_count);
        let mut established = [&counts.at_destination, &counts.elsewhere]
            .map(|baseline| find_established(&baseline.matched));
        if let Some(largest) = largest.filter(|largest| get_count(largest) > get_count(&counts)) {
            established[0] =
                established[0].intersect(find_established(&largest.at_destination.matched));
        }
        CountedCandidate {
            candidate,
            counts,
            tally,
            site_rate,
            established,
            span_ms: query.span_ms,
        }
    };
    pairs.clone().map(pair_candidate).collect()
}

impl CountedCandidate<'_> {
    /// Returns the normal rate to the candidate's destination.
    pub(crate) fn get_baseline_rate(&self) -> Volume {
        let total = self.tally.baseline.sum_oldest(OLD_SEGMENT_COUNT);
        self.counts
            .destination_baseline
            .scale_by(self.site_rate.get_pps(), total.packets)
    }

    pub(crate) fn estimate_collateral(&self) -> Collateral {
        self.summarize_baseline(&self.counts.at_destination, self.established[0])
    }

    /// Returns the established samples of the candidate's service: at its destination, and elsewhere.
    pub(crate) fn list_service_baselines(&self) -> [ServiceBaseline; 2] {
        let baselines = [&self.counts.at_destination, &self.counts.elsewhere];
        std::array::from_fn(|index| {
            let [matched_count, unmatched_count, total_count] = [
                &baselines[index].matched,
                &baselines[index].service,
                &self.tally.baseline,
            ]
            .map(|counts| counts.count_segments(self.established[index]));
            ServiceBaseline {
                matched_count,
                unmatched_count,
                unmatched_pps: scale_count(self.site_rate.get_pps(), unmatched_count, total_count),
            }
        })
    }

    /// Returns whether traffic like the candidate's is established at other destinations.
    pub(crate) fn resembles_ordinary_service(&self) -> bool {
        let elsewhere = self.summarize_baseline(&self.counts.elsewhere, self.established[1]);
        elsewhere.sample_count > 2
            && elsewhere.reference_count < MIN_REFERENCE_RATIO_ELSEWHERE * elsewhere.sample_count
    }

    fn summarize_baseline(&self, baseline: &BaselineTally, established: SegmentSet) -> Collateral {
        let totals = &self.tally.baseline;
        let segments = if self.candidate.is_refined {
            established
        } else {
            SegmentSet::ALL
        };
        let (matched, total) = (
            baseline.matched.sum_segments(segments),
            totals.sum_segments(segments),
        );
        let destination_packets = scale_count(
            self.counts.destination_baseline.packets,
            total.packets,
            totals.sum_oldest(OLD_SEGMENT_COUNT).packets,
        );
        Collateral {
            baseline_sample_count: total.sample_count.into(),
            sample_count: matched.sample_count.into(),
            reference_count: baseline.reference.count_segments(segments),
            site_ppm: scale_count(matched.packets, PPM, total.packets).min(PPM),
            destination_ppm: scale_count(
                matched.packets,
                PPM,
                destination_packets.max(matched.packets),
            ),
            resolution_pps: self.site_rate.get_pps() / u64::from(total.sample_count.max(1)),
            rate_pps: scale_count(matched.packets, self.site_rate.get_pps(), total.packets),
        }
    }

    /// Builds the evidence for `excess` traffic to `victim`, without its window and current counts.
    pub(crate) fn build_evidence(
        &self,
        victim: Prefix,
        excess: Volume,
        limits: &EffectivePolicy,
        collateral: &Collateral,
    ) -> Evidence {
        // Without a baseline, the history's rate is mostly the flood's own.
        let baseline = match self.candidate.comparison {
            Comparison::NoBaseline => self.counts.unmatched_rate,
            _ => self.get_baseline_rate(),
        };
        Evidence {
            victim: Some(victim),
            rate_pps: baseline.packets.saturating_add(excess.packets),
            rate_bps: baseline.bits.saturating_add(excess.bits),
            baseline_pps: baseline.packets,
            threshold_pps: limits.threshold_pps,
            threshold_bps: limits.threshold_bps,
            baseline_sample_count: collateral.baseline_sample_count,
            matched_baseline_sample_count: collateral.sample_count,
            estimated_collateral_ppm: u32::try_from(collateral.destination_ppm).unwrap_or(u32::MAX),
            example_headers: self.candidate.example_headers.clone(),
            ..Evidence::default()
        }
    }
}
