//! Sums a vector with the rest of its attack, and finds the destinations whose threshold that exceeds.

use flooddrop_core::Action;

use super::CountedCandidate;
use crate::candidate::Selector;
use crate::new_clients::mark_refusal;
use crate::parameters::PARAMETERS;
use crate::recent::{SECOND_WINDOW, WINDOWS_MS, WindowRates};
use crate::rules::NewRule;
use crate::score::MixClass;
use crate::thresholds::Thresholds;
use crate::volume::{PPM, scale_count};

/// Returns whether the traffic of `window` has stopped: a shorter window that should have samples has none.
fn has_ended(WindowRates(rates): &WindowRates, window: usize) -> bool {
    (SECOND_WINDOW..window).any(|shorter| {
        scale_count(
            rates[window].sample_count,
            WINDOWS_MS[shorter],
            WINDOWS_MS[window],
        ) >= PARAMETERS.verdict.ended_sample_count
            && rates[shorter].sample_count == 0
    })
}

impl CountedCandidate<'_> {
    /// Returns whether `other` is part of the same attack: the same vector, or one at the same victim.
    pub(super) fn shares_attack(&self, other: &Self) -> bool {
        let (own, other) = (self.candidate, other.candidate);
        let victim = other.get_victim();
        if !own.get_victim().overlaps(&victim) {
            return own.signature == other.signature;
        }
        // Matches that overlap by their fields may share no packet, such as a port and later fragments.
        let is_counted_twice = [(own, other), (other, own)].iter().any(|(left, right)| {
            (left.example_headers.iter()).any(|header| right.selector.matches(header))
        });
        !is_counted_twice
            && (own.selector.destinations == other.selector.destinations
                || own.selector.destinations.iter().any(|prefix| {
                    prefix.covers(&victim)
                        && victim.length() - prefix.length()
                            <= PARAMETERS.verdict.max_victim_length_difference
                }))
    }

    /// Returns whether the vector is far below the threshold, and only joins an attack that has rules.
    pub(super) fn is_minor(&self, thresholds: &Thresholds) -> bool {
        let excess = self.get_excess(SECOND_WINDOW).max_rate(self.get_excess(1));
        self.counts.dropped.0[SECOND_WINDOW].sample_count > 0
            && thresholds.get_load_percent(excess, &self.candidate.get_victim())
                < PARAMETERS.no_rule_load_percent
    }

    /// Returns whether the match is only what the margins of earlier rules let pass.
    pub(super) fn is_remainder(&self) -> bool {
        // No flow limit protects the service inside those margins, so a count that is high by chance must not suffice.
        let has_service_in_margin =
            self.candidate.service.is_none() && self.count_certain_matches() > 1;
        let max_ppm = PARAMETERS.min_remainder_ppm
            * if has_service_in_margin {
                PARAMETERS.verdict.service_remainder_ratio
            } else {
                1
            };
        (1..=SECOND_WINDOW + 1).all(|window| {
            let (own, dropped) = (
                self.get_excess(window),
                self.counts.dropped_at_victim.0[window],
            );
            let certain = own.scale_by(
                own.sample_count - own.sample_count.isqrt(),
                own.sample_count,
            );
            own.sample_count < PARAMETERS.verdict.min_own_sample_count
                || certain.packets < scale_count(dropped.packets, max_ppm, PPM)
        })
    }

    /// Returns whether the match has only grown with the rest of its service. A few packets of a crowd
    /// can be in the vector of a dropped flood, whose evidence says nothing about them.
    pub(super) fn is_part_of_crowd(&self) -> bool {
        let [matched_count, service_count] =
            [&self.counts.matched_baseline, &self.counts.service_baseline]
                .map(|counts| self.sum_baseline(counts));
        let max_count = matched_count + matched_count.isqrt() + 1;
        let normal_pps = self.get_normal_pps(&self.counts.service_baseline, self.baseline_end);
        service_count >= PARAMETERS.min_reference_count as u64
            && self.counts.service.0[1].packets / PARAMETERS.verdict.rise_ratio > normal_pps
            && std::iter::zip(self.counts.matched.0, self.counts.service.0).all(|(own, service)| {
                own.sample_count < PARAMETERS.verdict.min_own_sample_count
                    || own.packets / PARAMETERS.verdict.growth_ratio
                        <= scale_count(service.packets, max_count, service_count)
            })
    }

    /// Returns rules for the destinations whose threshold this vector exceeds together with `related` ones.
    pub(super) fn build_rules(
        &self,
        selector: &Selector,
        action: Action,
        related: &[&Self],
        thresholds: &Thresholds,
    ) -> Option<Vec<NewRule>> {
        // Without a baseline, a small vector beside a flood may be one of the victim's services.
        let may_join_attack = !self.query.is_starting_up
            || self.candidate.score.has_direct_evidence()
            || self.candidate.mix_class == MixClass::Control;
        (0..WINDOWS_MS.len()).find_map(|window| {
            let (own, dropped) = (self.get_excess(window), &self.counts.dropped);
            if has_ended(&self.counts.matched, window)
                || own.sample_count < PARAMETERS.verdict.min_own_sample_count
            {
                return None;
            }
            let dropped = (action == Action::Drop && !has_ended(dropped, window))
                .then_some(dropped.0[window]);
            let others = related.iter().map(|other| other.get_excess(window));
            let others = others.chain(dropped).filter(|_| may_join_attack);
            let attack = self.remove_later_floods(others.chain([own]).sum(), related, window);
            let evidence = std::cell::LazyCell::new(|| self.build_evidence(window, thresholds));
            let rules: Vec<_> = (selector.destinations.iter())
                .flat_map(|prefix| thresholds.list_exceeded_ranges(attack, *prefix))
                .flat_map(|range| selector.list_matches(range))
                .map(|matcher| {
                    let mut evidence = evidence.clone();
                    mark_refusal(&matcher, &mut evidence, self.count_victim_samples());
                    NewRule {
                        matcher,
                        action,
                        evidence,
                    }
                })
                .collect();
            (!rules.is_empty()).then_some(rules)
        })
    }
}
