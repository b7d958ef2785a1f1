//! Decides which foreign rules the site holds, and which wider or narrower rules replace others.

use flooddrop_core::{Action, Evidence};
use itertools::Itertools;

use super::{Detector, Round};
use crate::candidate::EXAMPLE_HEADER_COUNT;
use crate::decision::Decision;
use crate::guard::recent_services::RecentServices;
use crate::protocols::{is_from_amplifier, is_in_session, is_reflected};
use crate::query::{MAX_COUNTEREXAMPLE_COUNT, Tally};
use crate::recent::SECOND_WINDOW;
use crate::rules::NewRule;
use crate::vectors::Baseline;
use crate::verdict::CountedCandidate;

const NTP_PORT: u16 = 123;
/// The least distinct sources per 100 samples of a reflection. In 64 samples that takes about 300 reflectors.
const MIN_REFLECTOR_PERCENT: usize = 90;

/// Counts the samples since the onset of `counted` as collateral too, if they are a service's.
fn include_recent_service<'a>(
    round: Round,
    counted: &CountedCandidate<'a>,
    services: &RecentServices,
) -> CountedCandidate<'a> {
    let rule = (counted.candidate.rule).and_then(|id| round.rules.get_rule(id));
    let evidence = rule.and_then(|rule| rule.evidence).unwrap_or_default();
    let selector = &counted.candidate.selector;
    if services.matches_service(
        selector,
        &evidence.example_headers,
        counted.has_early_onset(),
    ) {
        counted.use_whole_history()
    } else {
        *counted
    }
}

/// Returns whether the baseline samples that `counted` matches are those of an earlier flood.
fn is_earlier_reflection(counted: &CountedCandidate, tally: &Tally) -> bool {
    let headers = tally.counterexamples.iter().map(|example| &example.header);
    let matched =
        (headers.filter(|header| counted.candidate.selector.matches(header))).collect_vec();
    // A few hosts may send a job's replies or a media stream from any such port but NTP's.
    let source_count = matched.iter().unique_by(|header| header.src_addr).count();
    let has_many_sources = 100 * source_count >= MIN_REFLECTOR_PERCENT * matched.len();
    counted.is_past_burst()
        && !matched.is_empty()
        && (has_many_sources || matched.iter().all(|header| header.src_port == NTP_PORT))
        && matched.into_iter().all(|header| {
            is_from_amplifier(header) && is_reflected(header) && !is_in_session(header)
        })
}

impl Detector {
    pub(super) fn decide_replacements(
        &mut self,
        round: Round,
        candidates: &[CountedCandidate],
        tally: &Tally,
        decision: &mut Decision,
    ) {
        let mut refused = Vec::new();
        // Every server must derive the same rules, so none uses its own baseline.
        let services = RecentServices::new(&tally.counterexamples, &Baseline::default());
        for counted in candidates {
            let counted = match counted.candidate.rule {
                Some(_) => include_recent_service(round, counted, &services),
                None => counted.use_whole_history(),
            };
            let original = counted
                .candidate
                .rule
                .and_then(|id| round.rules.get_rule(id));
            if !counted.may_replace_rule() {
                refused.extend(original);
                continue;
            }
            if let Some(id) = counted.candidate.rule {
                self.guard.record_parts(id);
            }
            let evidence = Evidence {
                factors: Vec::new(),
                ..counted.build_evidence(SECOND_WINDOW, &self.thresholds)
            };
            let destinations = self
                .thresholds
                .protected
                .intersect_prefix(counted.candidate.get_victim());
            let matches = destinations
                .flat_map(|prefix| counted.candidate.selector.list_matches(prefix.into()));
            decision.new_rules.extend(matches.map(|matcher| NewRule {
                matcher,
                action: Action::Drop,
                evidence: evidence.clone(),
            }));
        }
        if !refused.is_empty() {
            self.schedule.record_verdict(round.now, false, true);
            if self.schedule.allows_urgent_query(round.now) {
                self.propose_narrowing(round, &refused, decision);
            }
        }
    }

    pub(super) fn decide_holds(
        &mut self,
        round: Round,
        candidates: &[CountedCandidate],
        tally: &Tally,
        decision: &mut Decision,
    ) {
        let candidates = (candidates
            .iter()
            .map(|counted| counted.exclude_newest_onset()))
        .collect_vec();
        let mut held = Vec::new();
        let mut released: Vec<CountedCandidate> = Vec::new();
        let has_recent_collateral = |counted: &CountedCandidate| {
            !counted.has_collateral() && counted.use_whole_history().has_collateral()
        };
        let services = (candidates.iter().any(has_recent_collateral))
            .then(|| RecentServices::new(&tally.counterexamples, &self.build_baseline(round.now)));
        for (counted, id) in candidates
            .iter()
            .filter_map(|counted| Some((counted, counted.candidate.rule?)))
        {
            let counted = match services.as_ref().filter(|_| has_recent_collateral(counted)) {
                None => *counted,
                // Other rules have taken all counterexamples, so the site is asked again without them.
                Some(services)
                    if tally.counterexamples.len() == MAX_COUNTEREXAMPLE_COUNT
                        && !services.has_samples(&counted.candidate.selector) =>
                {
                    continue;
                }
                Some(services) => include_recent_service(round, counted, services),
            };
            let victim = counted.candidate.get_victim();
            let others = released
                .iter()
                .filter(|other| other.candidate.get_victim().overlaps(&victim));
            let is_held = counted
                .add_spent_collateral(
                    others
                        .map(|other| u64::from(other.get_collateral_ppm()))
                        .sum(),
                )
                .has_collateral()
                && !is_earlier_reflection(&counted, tally);
            decision
                .holds
                .extend(self.guard.record_verdict(round.now, id, is_held));
            released.extend((!is_held).then_some(counted));
            // Enforcing the rule removes only the last seconds of its flood from the history. The
            // rest would count as collateral once a server that missed this verdict asks again.
            if !is_held && let onset_age_ms @ 1.. = counted.get_onset_age_ms() {
                let selector = &counted.candidate.selector;
                (self.samples).forget_flood(
                    round.now,
                    onset_age_ms,
                    &selector.destinations,
                    |header| selector.matches(header),
                );
            }
            let Some(rule) = round.rules.get_rule(id) else {
                continue;
            };
            if is_held {
                let matched = tally
                    .counterexamples
                    .iter()
                    .map(|example| example.header)
                    .filter(|header| rule.matcher.may_match(header));
                let evidence = Evidence {
                    example_headers: matched.take(EXAMPLE_HEADER_COUNT).collect(),
                    factors: Vec::new(),
                    ..counted.build_evidence(SECOND_WINDOW, &self.thresholds)
                };
                self.attacks.record_hold(victim, &evidence, &rule.matcher);
                held.push(rule);
            } else {
                self.record_collateral(&rule, counted.get_collateral_ppm());
            }
        }
        if self.schedule.allows_urgent_query(round.now) {
            self.propose_narrowing(round, &held, decision);
        }
    }

    /// Adopts the holds that this server missed, keeps their alerts open, and looks for missing parts.
    pub(super) fn synchronize_holds(
        &mut self,
        round: Round,
        tally: &Tally,
        decision: &mut Decision,
    ) {
        self.guard.remove_unknown_rules(round.now, |id| {
            self.automatic_rules.get_action(id).is_some()
        });
        let held = tally
            .held_rules
            .iter()
            .filter(|id| self.automatic_rules.get_action(**id).is_some());
        for rule in held.filter_map(|id| round.rules.get_rule(*id)) {
            decision
                .holds
                .extend(self.guard.record_verdict(round.now, rule.id, true));
            if let Some(victim) = rule.matcher.dst_addr {
                self.attacks
                    .record_hold(victim, &rule.evidence.unwrap_or_default(), &rule.matcher);
            }
        }
        if round.merged.has_baseline {
            self.guard.record_site_holds(&tally.held_rules);
        }
        let unnarrowed = self.guard.take_unnarrowed_rules(round.now).into_iter();
        let rules = unnarrowed.filter_map(|id| round.rules.get_rule(id));
        self.propose_narrowing(round, &rules.collect_vec(), decision);
    }
}
