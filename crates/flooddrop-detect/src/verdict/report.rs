//! What a verdict reports: the evidence of a rule, and a line for the debug log.

use flooddrop_core::Evidence;
use itertools::Itertools;

use super::{CountedCandidate, Verdict};
use crate::candidate::Selector;
use crate::recent::WINDOWS_MS;
use crate::thresholds::Thresholds;

impl CountedCandidate<'_> {
    /// Returns the number of samples in the victim's baseline.
    pub(crate) fn count_victim_samples(&self) -> u64 {
        self.sum_baseline(&self.counts.victim_baseline)
    }

    pub(crate) fn build_evidence(&self, window: usize, thresholds: &Thresholds) -> Evidence {
        let victim = self.candidate.get_victim();
        let limits = thresholds.resolve_destination(&victim);
        let (matched, excess) = (self.counts.matched.0[window], self.get_excess(window));
        let baseline_pps = self.get_normal_pps(&self.counts.victim_baseline, self.baseline_end);
        Evidence {
            victim: Some(victim),
            rate_pps: baseline_pps.saturating_add(excess.packets),
            rate_bps: matched
                .bits
                .saturating_add(self.counts.service.0[window].bits),
            baseline_pps,
            threshold_pps: limits.threshold_pps,
            threshold_bps: limits.threshold_bps,
            window_ms: WINDOWS_MS[window].try_into().unwrap_or(u32::MAX),
            sample_count: matched
                .sample_count
                .saturating_add(self.counts.service.0[window].sample_count),
            matched_sample_count: matched.sample_count,
            baseline_sample_count: self.sum_baseline(self.site_baseline),
            matched_baseline_sample_count: self.sum_baseline(&self.counts.matched_baseline),
            estimated_collateral_ppm: self.get_collateral_ppm(),
            example_headers: self.candidate.example_headers.clone(),
            factors: self.complete_score().list_factors(),
        }
    }

    /// Returns one line for the debug log.
    pub(crate) fn describe_verdict(&self, verdict: &Verdict) -> String {
        let (
            Selector {
                destinations,
                sources,
                shapes,
            },
            score,
        ) = (&self.candidate.selector, self.complete_score());
        let outcome = match verdict {
            Verdict::Mitigate(rules) => format!("{} x{}", rules[0].action.name(), rules.len()),
            other => format!("{other:?}"),
        };
        format!(
            "{outcome}: {} ({} destinations, {} sources) {}; {} pps; baseline {} of {}; attempt {}; {} points{}: {}",
            self.candidate.get_victim(),
            destinations.len(),
            sources.len(),
            shapes.iter().join(" | "),
            self.get_excess(1).packets,
            self.sum_baseline(&self.counts.matched_baseline),
            self.sum_baseline(&self.counts.victim_baseline),
            self.candidate.attempt_count,
            score.sum_centipoints() / 100,
            score
                .veto
                .map_or_else(String::new, |veto| format!(" ({veto:?})")),
            score
                .list_factors()
                .iter()
                .map(|factor| format!("{} {}", factor.name, factor.points))
                .join(", "),
        )
    }
}
