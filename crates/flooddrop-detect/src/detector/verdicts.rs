//! Turns the tally of each kind of query into a decision.

use std::time::Duration;

use flooddrop_core::{Action, Prefix, RuleId};

use super::{Detector, Round};
use crate::attacks::Observation;
use crate::collateral::{CountedCandidate, pair_counts};
use crate::decision::{AttackStatus, Decision};
use crate::excess::judge_excess;
use crate::query::{LOWEST_RULE_ID, MAX_REPORTED_RULE_COUNT, Query, QueryKind, Tally};
use crate::region::Region;
use crate::renewal::{judge_renewals, list_active_rules};
use crate::verdict::{is_contradicted, judge_consolidation, judge_signatures};
use crate::volume::Volume;

/// After a new rule or a measurement of excess, the victim's headers are of interest for this long.
const SUSPECT_DURATION: Duration = Duration::from_millis(700);
/// Excess raises an alert, or gets a rate limit, once mining has had this long to find a rule.
const ALERT_DELAY: Duration = Duration::from_millis(700);
/// The least load of an alert. It is below 100% because the estimate errs both ways.
const ALERT_LOAD_PERCENT: u64 = 85;

impl Detector {
    pub(super) fn judge_query(
        &mut self,
        round: Round,
        kind: QueryKind,
        query: &Query,
        tally: &Tally,
        decision: &mut Decision,
    ) {
        let candidates = pair_counts(query, tally, round.merged.site_rate);
        if kind != QueryKind::Survey {
            for counted in candidates.iter().filter(|counted| is_contradicted(counted)) {
                self.pool.add_counterexamples(round.now, counted);
            }
        }
        match kind {
            QueryKind::Guard => self.decide_holds(round, &candidates, decision),
            QueryKind::Signature => self.decide_rules(round, &candidates, decision),
            QueryKind::Consolidation => {
                decision
                    .new_rules
                    .extend(judge_consolidation(&candidates, &self.thresholds));
                let refused: Vec<_> = candidates
                    .iter()
                    .filter(|counted| counted.candidate.rule.is_some() && is_contradicted(counted))
                    .map(|counted| counted.candidate)
                    .collect();
                if !refused.is_empty() {
                    self.schedule.record_verdict(round.now, false);
                    self.propose_narrowing(round, &refused, decision);
                }
            }
            QueryKind::Survey => {
                self.synchronize_holds(round, tally, decision);
                self.decide_renewals(round, tally, decision);
                self.decide_alerts(round, &candidates, tally, decision);
            }
        }
    }

    fn decide_rules(
        &mut self,
        round: Round,
        candidates: &[CountedCandidate],
        decision: &mut Decision,
    ) {
        let mitigations = judge_signatures(candidates, &self.thresholds);
        self.schedule
            .record_verdict(round.now, !mitigations.is_empty());
        for mitigation in mitigations {
            for rule in &mitigation.rules {
                let region = Region::from_match(&rule.matcher);
                self.pool.mark_covered(|header| region.contains(header));
            }
            self.samples
                .add_suspect(mitigation.victim, round.now + SUSPECT_DURATION);
            self.excess_start_times
                .retain(|(prefix, _)| !prefix.overlaps(&mitigation.victim));
            let observation = Observation {
                victim: mitigation.victim,
                status: AttackStatus::Mitigated,
                excess: mitigation.excess,
                evidence: mitigation.rules[0].evidence.clone(),
                matches: mitigation
                    .rules
                    .iter()
                    .map(|rule| rule.matcher.clone())
                    .collect(),
            };
            self.attacks
                .record_observation(round.now, round.number, observation, true);
            decision.new_rules.extend(mitigation.rules);
        }
    }

    fn decide_holds(
        &mut self,
        round: Round,
        candidates: &[CountedCandidate],
        decision: &mut Decision,
    ) {
        let mut held = Vec::new();
        for counted in candidates {
            let Some(id) = counted.candidate.rule else {
                continue;
            };
            let collateral = counted.estimate_collateral();
            let is_held = collateral.is_excessive(counted.candidate.accepted_collateral_ppm.into());
            self.apply_guard_verdict(round, id, is_held, decision);
            if is_held {
                held.push(counted.candidate);
                let (victim, excess) = (counted.candidate.destination, Volume::default());
                let limits = self.thresholds.resolve_destination(&victim);
                let mut evidence = counted.build_evidence(victim, excess, &limits, &collateral);
                let examples = counted
                    .counts
                    .counterexamples
                    .iter()
                    .take(crate::recent::EXAMPLE_HEADER_COUNT);
                evidence.example_headers = examples.map(|example| example.header).collect();
                let matches = counted.candidate.matches.clone();
                let observation = Observation {
                    victim,
                    status: AttackStatus::RuleHeld,
                    excess,
                    evidence,
                    matches,
                };
                self.attacks
                    .record_observation(round.now, round.number, observation, false);
            }
        }
        self.propose_narrowing(round, &held, decision);
    }

    /// Adopts the holds that this server missed, and keeps their alerts open.
    fn synchronize_holds(&mut self, round: Round, tally: &Tally, decision: &mut Decision) {
        self.guard
            .remove_unknown_rules(round.now, |id| self.automatic_rules.contains_key(&id));
        for rule in tally
            .held_rules
            .iter()
            .filter_map(|id| round.rules.get_rule(*id))
        {
            let Some(victim) = rule
                .matcher
                .dst_addr
                .filter(|_| self.automatic_rules.contains_key(&rule.id))
            else {
                continue;
            };
            self.apply_guard_verdict(round, rule.id, true, decision);
            let observation = Observation {
                victim,
                status: AttackStatus::RuleHeld,
                excess: Volume::default(),
                evidence: rule.evidence.as_deref().cloned().unwrap_or_default(),
                matches: vec![rule.matcher.clone()],
            };
            self.attacks
                .record_observation(round.now, round.number, observation, false);
        }
    }

    fn decide_renewals(&mut self, round: Round, tally: &Tally, decision: &mut Decision) {
        let last_rule = tally.rule_rates.get(MAX_REPORTED_RULE_COUNT - 1);
        self.next_surveyed_rule = last_rule.map_or(LOWEST_RULE_ID, |(id, _)| *id);
        let enforced = tally
            .rule_rates
            .iter()
            .copied()
            .filter(|(id, _)| !self.guard.is_held(*id));
        let active_rules = list_active_rules(enforced, round.rules);
        for (observation, renewals) in judge_renewals(&active_rules, &self.thresholds) {
            self.attacks
                .record_observation(round.now, round.number, observation, false);
            decision.renewals.extend(renewals);
        }
        if round.rules.is_log_full() || active_rules.len() > self.thresholds.rule_limit() {
            let mut renewed = active_rules;
            renewed.retain(|active| decision.renewals.contains(&active.rule.id));
            self.propose_consolidation(round, &renewed, decision);
        }
    }

    fn decide_alerts(
        &mut self,
        round: Round,
        candidates: &[CountedCandidate],
        tally: &Tally,
        decision: &mut Decision,
    ) {
        let previous_start_times = std::mem::take(&mut self.excess_start_times);
        for counted in candidates {
            let Some(excess) = judge_excess(counted, round.merged, &self.thresholds) else {
                continue;
            };
            let victim = excess.observation.victim;
            self.samples
                .add_suspect(victim, round.now + SUSPECT_DURATION);
            let overlapping = previous_start_times
                .iter()
                .filter(|(prefix, _)| prefix.overlaps(&victim));
            let start_time = match overlapping.map(|(_, time)| *time).min() {
                Some(start_time) => start_time,
                None if excess.load_percent >= ALERT_LOAD_PERCENT => round.now,
                None => continue,
            };
            self.excess_start_times.push((victim, start_time));
            if round.now - start_time < ALERT_DELAY {
                continue;
            }
            self.attacks
                .record_observation(round.now, round.number, excess.observation, false);
            if let Some(rate_limit) = excess.rate_limit {
                match find_rate_limit(round, tally, &victim) {
                    Some(existing) => decision.renewals.push(existing),
                    None => decision.new_rules.push(rate_limit),
                }
            }
        }
    }
}

/// Returns the automatic rate limit that already applies to `victim`.
fn find_rate_limit(round: Round, tally: &Tally, victim: &Prefix) -> Option<RuleId> {
    let mut rules = tally
        .rule_rates
        .iter()
        .filter_map(|(id, _)| round.rules.get_rule(*id));
    rules
        .find(|rule| {
            matches!(rule.action, Action::RateLimit { .. })
                && rule
                    .matcher
                    .dst_addr
                    .is_some_and(|prefix| prefix.covers(victim))
        })
        .map(|rule| rule.id)
}
