//! How much legitimate traffic a counted candidate matches, and whether the limits allow that.

use flooddrop_core::{Connection, Field};
use itertools::Itertools;

use super::CountedCandidate;
use crate::candidate::Mitigation;
use crate::history::SEGMENT_COUNT;
use crate::parameters::PARAMETERS;
use crate::protocols::{CLIENT_SYN_WINDOWS, is_unrequested_reply};
use crate::query::MAX_COUNTEREXAMPLE_COUNT;
use crate::recent::{RETAINED_WINDOW, SECOND_WINDOW};
use crate::score::Signal;
use crate::volume::{PPM, scale_count};

impl CountedCandidate<'_> {
    pub(crate) fn get_collateral_ppm(&self) -> u32 {
        let ppm = scale_count(
            self.count_legitimate_matches(),
            PPM,
            self.sum_baseline(&self.counts.victim_baseline),
        );
        ppm.try_into().unwrap_or(u32::MAX)
    }

    /// Charges the victim's budget with `collateral_ppm` more.
    pub(crate) fn add_spent_collateral(mut self, collateral_ppm: u64) -> Self {
        self.spent_collateral_ppm += collateral_ppm;
        self
    }

    pub(super) const fn is_often_refused(&self) -> bool {
        self.candidate.attempt_count >= PARAMETERS.verdict.often_refused_count
    }

    /// Returns whether the candidate matches SYNs, and none with the window of a common stack.
    fn spares_client_windows(&self) -> bool {
        self.candidate.mitigation == Mitigation::DropOrChallenge
            && self.candidate.selector.shapes.iter().all(|shape| {
                shape.get_range(Field::TcpWindow).is_some_and(|range| {
                    (CLIENT_SYN_WINDOWS.into_iter())
                        .all(|window| !(range.min..=range.max).contains(&window.into()))
                })
            })
    }

    /// Returns the matching baseline samples, without those of earlier floods.
    fn count_legitimate_matches(&self) -> u64 {
        let counts = self
            .counts
            .matched_baseline
            .0
            .into_iter()
            .zip(self.site_baseline.0)
            .take(self.baseline_end);
        let counts = counts.map(|(count, total)| (u64::from(count), u64::from(total)));
        let median_ppm = counts
            .clone()
            .map(|(count, total)| scale_count(count, PPM, total))
            .sorted()
            .nth(self.baseline_end / 2)
            .unwrap_or(0);
        // SYNs between the windows of common stacks are an earlier flood's, unless they were steady.
        if median_ppm == 0 && self.spares_client_windows() {
            return 0;
        }
        // A service is steady. A burst of packets that are evidence by themselves was an earlier flood.
        let is_burst = |(count, total): &(u64, u64)| {
            self.candidate.score.has_direct_evidence()
                && *count
                    > scale_count(PARAMETERS.verdict.jump_ratio * total, median_ppm, PPM)
                        .saturating_add(PARAMETERS.verdict.history_tolerance_count)
        };
        counts
            .filter(|segment| !is_burst(segment))
            .map(|(count, _)| count)
            .sum()
    }

    /// Returns [`Self::count_legitimate_matches`], less one standard deviation.
    pub(crate) fn count_certain_matches(&self) -> u64 {
        let matched = self.count_legitimate_matches();
        // Repeated attempts would find a sample that passes by chance.
        match (self.is_often_refused(), self.baseline_end) {
            (false, _) => matched - matched.isqrt(),
            (true, SEGMENT_COUNT) => matched.saturating_sub(1),
            (true, _) => matched + matched.isqrt(),
        }
    }

    /// No service loses a packet to such a rule.
    fn matches_only_closed_ports(&self) -> bool {
        (self.candidate.selector.shapes.iter())
            .all(|shape| shape.connection == Some(Connection::Closed.into()))
    }

    /// Returns how many matching baseline samples may be the vector's own, from before its flood. That
    /// needs packets that are evidence by themselves, and samples that mining has failed to exclude.
    fn count_precursor_samples(&self) -> u64 {
        let (candidate, examples) = (self.candidate, &self.candidate.example_headers);
        let is_unwanted = candidate.score.has_invalid_packets()
            || candidate.score.get_strength(Signal::PortScatter) > PARAMETERS.majority_percent
            || !examples.is_empty() && examples.iter().all(is_unrequested_reply);
        let max_pps = if self.matches_only_closed_ports() {
            u64::MAX
        } else {
            PARAMETERS.verdict.max_precursor_pps
        };
        let pps = max_pps
            .min(self.get_excess(SECOND_WINDOW).packets / PARAMETERS.verdict.precursor_divisor);
        scale_count(self.sum_baseline(self.site_baseline), pps, self.site_pps)
            * u64::from(
                is_unwanted
                    && candidate.attempt_count >= PARAMETERS.verdict.inseparable_attempt_count,
            )
    }

    /// Returns whether the match, together with the victim's other rules, exceeds a collateral limit.
    pub(crate) fn exceeds_budget(&self) -> bool {
        let victim_count = self.sum_baseline(&self.counts.victim_baseline);
        let spent = victim_count.saturating_mul(self.spent_collateral_ppm);
        let precursors = self.count_precursor_samples().saturating_mul(PPM);
        let budget = (victim_count * PARAMETERS.victim_collateral_ppm)
            .max(precursors)
            .min(self.sum_baseline(self.site_baseline) * PARAMETERS.site_collateral_ppm)
            .max(precursors * u64::from(self.matches_only_closed_ports()));
        self.count_certain_matches() * PPM > budget.saturating_sub(spent)
    }

    /// Returns whether the matching baseline samples are one burst that is over. A service is steady.
    pub(crate) fn is_past_burst(&self) -> bool {
        let matched = &self.counts.matched_baseline;
        let total = matched.sum_segments(0..SEGMENT_COUNT);
        // A burst can straddle two segments. The last segment is the present.
        total >= PARAMETERS.verdict.min_burst_sample_count
            && (2..SEGMENT_COUNT).any(|end| matched.sum_segments(end - 2..end) == total)
            && self.counts.matched.0[RETAINED_WINDOW].packets == 0
    }

    /// Returns whether a match that was not mined at this site would harm its traffic.
    pub(crate) fn has_collateral(&self) -> bool {
        let flow_budget =
            self.sum_baseline(&self.counts.service_baseline) * PARAMETERS.flow_collateral_ppm;
        self.exceeds_budget() || self.count_certain_matches() * PPM > flow_budget.max(PPM)
    }

    /// Returns whether a widened or narrowed rule matches no baseline, or only a tolerated overlap.
    pub(crate) fn may_replace_rule(&self) -> bool {
        self.count_certain_matches() == 0
            || self.candidate.attempt_count > 0 && self.is_refined() && !self.exceeds_budget()
    }

    /// Returns whether mining has seen the baseline samples that match, which may be a small service.
    pub(super) fn is_refined(&self) -> bool {
        // A service that began less than 3 s ago is still among the shared headers.
        let end = if self.get_onset_age_ms() < PARAMETERS.verdict.min_plateau_ms {
            self.baseline_end
        } else {
            SEGMENT_COUNT
        };
        let matched = self.counts.matched_baseline.sum_segments(0..end);
        // At a quiet victim, one sample is already more than the limit.
        let victim_count = self.counts.victim_baseline.sum_segments(0..end);
        let reasons = [
            matched > u64::from(victim_count * PARAMETERS.victim_collateral_ppm >= PPM),
            matched > MAX_COUNTEREXAMPLE_COUNT as u64 / 2,
            // A named client loses all its packets.
            matched > 0 && !self.candidate.selector.sources.is_empty(),
        ];
        self.candidate.attempt_count >= reasons.into_iter().map(u8::from).sum()
    }
}
