//! The decision on a counted candidate. It is a pure integer function of the merged summary.

mod collateral;
mod growth;
mod report;
mod threshold;

use flooddrop_core::{Action, Fragment};

use crate::candidate::{CHALLENGED_FLAGS, Candidate, Mitigation, Selector};
use crate::history::{SEGMENT_COUNT, SegmentCounts, list_segment_ages};
use crate::parameters::PARAMETERS;
use crate::prefix_set::PrefixSet;
use crate::protocols::is_from_amplifier;
use crate::query::{CandidateTally, Query, Tally};
use crate::recent::SECOND_WINDOW;
use crate::rules::NewRule;
use crate::score::Signal;
use crate::summary::Summary;
use crate::thresholds::Thresholds;
use crate::volume::{Volume, scale_count};

/// What the site decides about one vector.
#[derive(Debug)]
pub(crate) enum Verdict {
    /// It gets these rules.
    Mitigate(Vec<NewRule>),
    /// It is a flood with an acceptable match, but is below the threshold.
    BelowThreshold,
    /// It is a flood, but its match has baseline samples that mining must exclude.
    Collateral,
    /// Its match has not grown, so its headers were unusual by chance.
    NoExcess,
    /// The evidence does not suffice.
    NoEvidence,
}

/// A candidate with the site's counts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CountedCandidate<'a> {
    pub(crate) candidate: &'a Candidate,
    counts: &'a CandidateTally,
    query: &'a Query,
    site_baseline: &'a SegmentCounts,
    site_pps: u64,
    server_count: u64,
    /// The number of oldest segments that precede the vector.
    baseline_end: usize,
    /// The share of the victim's baseline that other rules match, in parts per million.
    spent_collateral_ppm: u64,
}

pub(crate) fn pair_counts<'a>(
    query: &'a Query,
    tally: &'a Tally,
    merged: &Summary,
) -> Vec<CountedCandidate<'a>> {
    let pair_candidate = |(candidate, counts): (&'a Candidate, _)| {
        let mut counted = CountedCandidate {
            candidate,
            counts,
            query,
            site_baseline: &tally.baseline,
            site_pps: merged.site_rate.get_pps(),
            server_count: merged.contributor_count.max(1).into(),
            baseline_end: 0,
            spent_collateral_ppm: candidate.spent_collateral_ppm.into(),
        };
        counted.baseline_end = counted.find_baseline_end();
        counted
    };
    query
        .candidates
        .iter()
        .zip(&tally.candidates)
        .map(pair_candidate)
        .collect()
}

/// Returns the first segment in which the share of `counts` in `totals` is significantly above its earlier share.
fn find_onset(counts: &SegmentCounts, totals: &SegmentCounts) -> Option<usize> {
    (1..SEGMENT_COUNT).find(|&segment| {
        let (earlier, earlier_total) = (
            counts.sum_segments(0..segment),
            totals.sum_segments(0..segment),
        );
        let has_risen = |end: usize, tolerance: u64| {
            let expected = scale_count(
                earlier + tolerance,
                totals.sum_segments(segment..end),
                earlier_total,
            );
            counts.sum_segments(segment..end)
                > expected
                    .saturating_mul(PARAMETERS.verdict.rise_ratio)
                    .saturating_add(tolerance)
        };
        earlier_total > 0
            && has_risen(segment + 1, PARAMETERS.verdict.segment_tolerance_count)
            && has_risen(SEGMENT_COUNT, PARAMETERS.verdict.history_tolerance_count)
    })
}

impl CountedCandidate<'_> {
    /// Leaves out the segments since the vector began, so that a ramp is not its own baseline.
    fn find_baseline_end(&self) -> usize {
        let (matched, ages) = (
            &self.counts.matched_baseline,
            list_segment_ages(self.query.span_ms),
        );
        if self.query.is_starting_up {
            return 0;
        }
        let Some(onset) = find_onset(matched, self.site_baseline) else {
            return SEGMENT_COUNT;
        };
        if ages[onset] > PARAMETERS.max_ramp_ms {
            return SEGMENT_COUNT;
        }
        // A ramp begins before it is significant.
        let has_samples = |segment: &usize| self.site_baseline.0[*segment] > 0;
        let end = (PARAMETERS.verdict.min_baseline_segment_count..onset)
            .rfind(has_samples)
            .unwrap_or(onset);
        // Repeated attempts would find an early onset by chance, so they keep the oldest quarter.
        end.max(if self.is_often_refused() {
            PARAMETERS.verdict.refused_baseline_segment_count
        } else {
            0
        })
    }

    /// Returns whether the vector is a flood that should leave the history. Without a baseline, a small
    /// one is more likely an unusual service.
    pub(crate) fn may_forget_flood(&self, thresholds: &Thresholds) -> bool {
        let min_load_percent = match self.candidate.score {
            score
                if score.get_strength(Signal::Reflection) == 100
                    && self.candidate.example_headers.iter().all(is_from_amplifier) =>
            {
                PARAMETERS.verdict.forget_amplified_percent
            }
            score if score.has_invalid_packets() => PARAMETERS.verdict.forget_invalid_percent,
            _ => PARAMETERS.rule_load_percent,
        };
        let load_percent = thresholds
            .get_load_percent(self.get_excess(SECOND_WINDOW), &self.candidate.get_victim());
        self.complete_score().is_flood()
            && (!self.query.is_starting_up || load_percent >= min_load_percent)
    }

    /// Returns how long ago the vector began, or 0 if the history does not show it.
    pub(crate) fn get_onset_age_ms(&self) -> u64 {
        list_segment_ages(self.query.span_ms)[..SEGMENT_COUNT - 1]
            .get(self.baseline_end.wrapping_sub(1))
            .copied()
            .unwrap_or(0)
    }

    /// Returns whether the match has far more packets than its baseline samples could stand for.
    pub(crate) fn has_grown(&self) -> bool {
        let normal_pps = scale_count(
            self.site_pps,
            self.sum_baseline(&self.counts.matched_baseline) + 1,
            self.sum_baseline(self.site_baseline),
        );
        self.counts.matched.0.iter().any(|rate| {
            rate.packets / PARAMETERS.verdict.growth_ratio > normal_pps
                && rate.sample_count >= PARAMETERS.verdict.min_own_sample_count
        })
    }

    fn sum_baseline(&self, counts: &SegmentCounts) -> u64 {
        counts.sum_segments(0..self.baseline_end)
    }

    fn get_normal_pps(&self, counts: &SegmentCounts, end: usize) -> u64 {
        scale_count(
            self.site_pps,
            counts.sum_segments(0..end),
            self.site_baseline.sum_segments(0..end),
        )
    }

    /// Returns the matching rate above its baseline in `window`.
    pub(crate) fn get_excess(&self, window: usize) -> Volume {
        let rate = self.counts.matched.0[window];
        let excess_pps = rate
            .packets
            .saturating_sub(self.get_normal_pps(&self.counts.matched_baseline, self.baseline_end));
        Volume {
            sample_count: scale_count(rate.sample_count, excess_pps, rate.packets),
            ..rate.scale_by(excess_pps, rate.packets)
        }
    }

    /// Returns a challenge for SYNs that exceed the threshold without the rest of their connections.
    fn build_challenge(&self, all: &[Self], thresholds: &Thresholds) -> Option<Vec<NewRule>> {
        let mut shape = self
            .candidate
            .service
            .clone()
            .unwrap_or_else(|| self.candidate.signature.clone());
        shape.tcp_flags = Some(CHALLENGED_FLAGS);
        let selector = Selector {
            destinations: self.candidate.selector.destinations.clone(),
            sources: PrefixSet::default(),
            shapes: vec![shape],
        };
        let is_one_sided = |counted: &Self| {
            counted.complete_score().get_strength(Signal::MixChange) < PARAMETERS.majority_percent
        };
        // One flood may go to several of its victim's ports.
        let is_related = |other: &&Self| {
            matches!(
                other.candidate.mitigation,
                Mitigation::Challenge | Mitigation::DropOrChallenge
            ) && other.candidate.service != self.candidate.service
                && other.candidate.selector.destinations == selector.destinations
                && self.has_grown()
                && other.has_grown()
                && is_one_sided(other)
        };
        let related: Vec<_> = (all.iter().filter(is_related))
            .filter(|_| !self.query.is_starting_up)
            .collect();
        is_one_sided(self)
            .then(|| self.build_rules(&selector, Action::Challenge, &related, thresholds))?
    }

    /// Returns whether `other` holds the rest of this vector's datagrams. While their first fragments
    /// pass, later ones are no orphans, and so have no evidence of their own.
    fn has_later_fragments_in(&self, other: &Self) -> bool {
        let (own, later) = (
            &self.candidate.example_headers,
            &other.candidate.example_headers,
        );
        let score = self.candidate.score;
        // The first fragments of any transfer have one length, which may score as a flood.
        let signals = [
            Signal::PortScatter,
            Signal::Reflection,
            Signal::NoConnection,
            Signal::NoSession,
            Signal::Malformed,
            Signal::OutOfRange,
        ];
        itertools::iproduct!(own, later).any(|(first, later)| {
            (first.fragment(), later.fragment()) == (Fragment::First, Fragment::Later)
                && first.protocol == later.protocol
        }) && other.has_grown()
            && (score.has_any(&signals)
                || score.has_any(&[Signal::NewShape]) && score.has_any(&[Signal::UnusualStacks]))
    }

    /// Decides on this candidate, which is one of `all`.
    pub(crate) fn judge_vector(&self, all: &[Self], thresholds: &Thresholds) -> Verdict {
        let (candidate, score) = (self.candidate, self.complete_score());
        let is_related = |other: &&Self| {
            !std::ptr::eq(other.candidate, candidate)
                && self.shares_attack(other)
                && other.candidate.mitigation != Mitigation::Challenge
                && (other.complete_score().is_flood() || self.has_later_fragments_in(other))
        };
        let mitigate = |action| {
            let related: Vec<_> = all.iter().filter(is_related).collect();
            let rules = self.build_rules(&candidate.selector, action, &related, thresholds);
            rules.map_or(Verdict::BelowThreshold, Verdict::Mitigate)
        };
        let is_minor = self.is_minor(thresholds);
        // A rule that no promise needs may not take part of a small flow. Without a service, a leak has no such limit.
        let is_optional = candidate.mitigation == Mitigation::DropOrChallenge
            || is_minor && (!candidate.continues_flood || candidate.service.is_some());
        let verdict = match candidate.mitigation {
            Mitigation::Challenge => Verdict::NoEvidence,
            _ if !score.is_flood() => Verdict::NoEvidence,
            _ if !self.has_grown()
                || is_minor && (self.is_remainder() || self.is_part_of_crowd()) =>
            {
                Verdict::NoExcess
            }
            Mitigation::RateLimit => {
                let normal_pps =
                    self.get_normal_pps(&self.counts.matched_baseline, self.baseline_end);
                let threshold_pps = thresholds
                    .resolve_destination(&candidate.get_victim())
                    .threshold_pps;
                let pps = normal_pps
                    .saturating_mul(PARAMETERS.verdict.limit_headroom_ratio)
                    .max(threshold_pps / PARAMETERS.verdict.limit_threshold_divisor)
                    .max(
                        self.get_excess(SECOND_WINDOW).packets
                            / PARAMETERS.verdict.limit_excess_divisor,
                    )
                    .div_ceil(self.server_count);
                mitigate(Action::RateLimit {
                    pps: pps.checked_next_power_of_two().unwrap_or(pps),
                })
            }
            _ if self.exceeds_budget() || !self.is_refined() => Verdict::Collateral,
            _ if is_optional && self.has_collateral() => Verdict::Collateral,
            _ => mitigate(Action::Drop),
        };
        let is_challenged = match (candidate.mitigation, &verdict) {
            (Mitigation::Challenge, _) => true,
            (Mitigation::DropOrChallenge, Verdict::NoEvidence) => {
                score.get_strength(Signal::SmallSample) == 0 || self.query.is_starting_up
            }
            (Mitigation::DropOrChallenge, Verdict::Collateral) => {
                candidate.attempt_count >= PARAMETERS.verdict.inseparable_attempt_count
            }
            _ => false,
        };
        is_challenged
            .then(|| self.build_challenge(all, thresholds))
            .flatten()
            .map_or(verdict, Verdict::Mitigate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn onset_is_a_lasting_rise_in_share() {
        let totals = SegmentCounts([1000; SEGMENT_COUNT]);
        for (counts, expected) in [
            ([0, 0, 0, 0, 1, 9, 20, 30, 40, 50, 60, 70], Some(5)),
            ([9, 12, 8, 11, 10, 9, 14, 7, 10, 12, 9, 11], None),
            ([0, 3, 1, 0, 2, 1, 4, 0, 1, 2, 0, 3], None),
            ([5, 5, 5, 40, 5, 5, 5, 5, 5, 5, 5, 5], None),
        ] {
            assert_eq!(
                find_onset(&SegmentCounts(counts), &totals),
                expected,
                "{counts:?}"
            );
        }
    }

    #[test]
    fn leak_beside_a_service_needs_three_times_the_share() {
        let build_rates = |packets| {
            crate::recent::WindowRates(std::array::from_fn(|_| Volume {
                sample_count: packets / 1000,
                packets,
                bits: 0,
            }))
        };
        let candidate = Candidate::new(PrefixSet::default(), flooddrop_core::Match::default());
        for (leak_pps, baseline_count, expected) in
            [(80_000, 0, false), (80_000, 1, true), (160_000, 1, false)]
        {
            let counts = CandidateTally {
                matched: build_rates(leak_pps),
                dropped_at_victim: build_rates(4_000_000),
                matched_baseline: SegmentCounts([baseline_count; SEGMENT_COUNT]),
                ..CandidateTally::default()
            };
            let counted = CountedCandidate {
                candidate: &candidate,
                counts: &counts,
                query: &Query::new(20_000, false, []),
                site_baseline: &SegmentCounts([1000; SEGMENT_COUNT]),
                site_pps: 800_000,
                server_count: 1,
                baseline_end: SEGMENT_COUNT,
                spent_collateral_ppm: 0,
            };
            assert_eq!(
                counted.is_remainder(),
                expected,
                "{leak_pps} {baseline_count}"
            );
        }
    }
}
