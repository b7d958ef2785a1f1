//! What a counted candidate's earlier traffic says about it, besides the servers' baselines.

use flooddrop_core::Field;

use crate::history::shared::is_missing_from_histories;
use crate::history::vectors::{CountedRates, has_unwanted_packets};
use crate::history::{SEGMENT_COUNT, list_segment_ages};
use crate::parameters::PARAMETERS;
use crate::recent::SECOND_WINDOW;
use crate::verdict::{CountedCandidate, find_onset};
use crate::volume::{Volume, scale_count};

impl CountedCandidate<'_> {
    /// Returns the candidate with the samples since its onset as part of the baseline.
    pub(crate) const fn use_whole_history(mut self) -> Self {
        self.baseline_end = SEGMENT_COUNT;
        self
    }

    /// Returns the candidate without the newest segment in its baseline, if that has all matching
    /// samples and more than chance explains. An onset there has no later segment to confirm it.
    pub(crate) fn exclude_newest_onset(mut self) -> Self {
        const NEWEST: usize = SEGMENT_COUNT - 1;
        let matched = &self.counts.matched_baseline;
        if matched.sum_segments(0..NEWEST) == 0
            && self.site_baseline.sum_segments(0..NEWEST) > self.site_baseline.0[NEWEST].into()
            && u64::from(matched.0[NEWEST]) > PARAMETERS.verdict.segment_tolerance_count
        {
            self.baseline_end = self.baseline_end.min(NEWEST);
        }
        self
    }

    /// Returns whether the matching traffic began longer ago than a sudden flood takes to get a rule.
    pub(crate) fn has_early_onset(&self) -> bool {
        find_onset(&self.counts.matched_baseline, self.site_baseline).is_some_and(|onset| {
            list_segment_ages(self.query.span_ms)[onset] >= PARAMETERS.verdict.min_plateau_ms
        })
    }

    /// Returns whether most of the matching traffic is as old as the site's shared history, although
    /// the servers that have counted lack it. It has then moved here from an absent server.
    pub(super) fn has_moved_between_servers(&self) -> bool {
        let shared_pps = self.counts.shared_normal_pps;
        let normal_pps = self.get_normal_pps(&self.counts.matched_baseline, self.baseline_end);
        is_missing_from_histories(shared_pps, normal_pps)
            && self.get_rates().matched_pps / PARAMETERS.verdict.growth_ratio <= shared_pps
    }

    pub(crate) const fn get_rates(&self) -> CountedRates {
        CountedRates {
            matched_pps: self.counts.matched.0[SECOND_WINDOW].packets,
            service_pps: self.counts.service.0[SECOND_WINDOW].packets,
            handshake_pps: self.counts.handshakes.0[SECOND_WINDOW].packets,
        }
    }

    /// Returns the rates from when the vector was first counted, if it has quadrupled since.
    pub(in crate::verdict) fn get_rates_before_growth(&self) -> Option<CountedRates> {
        let first_rates = self.counts.past?.first_rates?;
        (first_rates.matched_pps < self.get_rates().matched_pps / PARAMETERS.verdict.jump_ratio)
            .then_some(first_rates)
    }

    /// Returns the matching rate in the newest part of the baseline that is seconds old.
    pub(crate) fn get_latest_baseline_pps(&self) -> u64 {
        let ages = list_segment_ages(self.query.span_ms);
        let end = ages.partition_point(|age_ms| *age_ms >= PARAMETERS.verdict.min_plateau_ms);
        let latest = end.saturating_sub(PARAMETERS.verdict.latest_segment_count)..end;
        scale_count(
            self.site_pps,
            self.counts.matched_baseline.sum_segments(latest.clone()),
            self.site_baseline.sum_segments(latest),
        )
    }

    /// Returns the rate that the vector has had for seconds, or 0. The baseline shows it only if the
    /// vector has not scored as a flood meanwhile.
    fn get_steady_pps(&self) -> u64 {
        let baseline_pps = self.get_latest_baseline_pps();
        let counted_pps = self.counts.past.map_or(0, |past| past.steady_pps);
        counted_pps.max(baseline_pps) * u64::from(!has_unwanted_packets(self.candidate))
    }

    /// Returns the part of `attack`, the sum of the vector and the floods beside it in `window`, that
    /// counts toward its threshold. A small vector that was steady before those began is probably a
    /// service. It joins only the floods at its own destinations, and none if it consists of replies.
    pub(in crate::verdict) fn remove_later_floods(
        &self,
        attack: Volume,
        related: &[&Self],
        window: usize,
    ) -> Volume {
        let own = self.get_excess(window);
        let steady_pps = self.get_steady_pps();
        let current_pps = self.counts.matched.0[SECOND_WINDOW].packets;
        if current_pps / PARAMETERS.verdict.growth_ratio >= steady_pps
            || own.packets > attack.packets / PARAMETERS.verdict.small_vector_divisor
        {
            return attack;
        }
        if self.candidate.signature.get_range(Field::SrcPort).is_some() {
            return own;
        }
        let victim = self.candidate.get_victim();
        let at_victim = (related.iter())
            .filter(|other| other.candidate.get_victim().overlaps(&victim))
            .map(|other| other.get_excess(window))
            .chain([own, self.counts.dropped_at_victim.0[window]]);
        std::cmp::min_by_key(attack, at_victim.sum(), |volume| volume.packets)
    }
}
