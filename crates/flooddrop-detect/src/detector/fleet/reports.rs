//! Reports a site's suspects and rules, and renews the rules of confirmed keys.

use flooddrop_core::{Action, Field};
use itertools::Itertools;

use crate::decision::Decision;
use crate::detector::{Detector, Round};
use crate::fleet::ImportCause;
use crate::prefix_set::PrefixSet;
use crate::query::Tally;
use crate::renewal::{ActiveRule, PagedRates, list_active_rules, select_renewed_rules};
use crate::rules::NewRule;
use crate::verdict::{CountedCandidate, Verdict};

impl Detector {
    /// Returns whether `counted` is below its threshold, and not merely too young to have reached it.
    fn stays_below_threshold(&self, counted: &CountedCandidate) -> bool {
        let [latest, longer] = [0, 1].map(|window| counted.get_excess(window));
        let victim = counted.candidate.get_victim();
        longer.sample_count > latest.sample_count
            && (self.thresholds).get_load_percent(latest.max_rate(longer), &victim) < 100
    }

    /// Reports a vector that this site has mined, if it gets rules or would at the suspect threshold.
    pub(in crate::detector) fn report_vector(
        &mut self,
        counted: &CountedCandidate,
        all: &[CountedCandidate],
        verdict: &Verdict,
        decision: &mut Decision,
    ) {
        if matches!(verdict, Verdict::BelowThreshold)
            && self.stays_below_threshold(counted)
            && self.build_suspect_rules(counted, all).is_some()
        {
            (self.memory).record_suspect(self.last_round_time, counted.candidate);
        }
        if !self.fleet.is_delegate {
            return;
        }
        let mut report = |rules: &[NewRule], has_rule| {
            let matches = rules.iter().map(|rule| (rule.action, &rule.matcher));
            decision.fleet.report_matches(matches, has_rule);
        };
        if let Verdict::Mitigate(rules) = verdict {
            return report(rules, true);
        }
        let Some(mut rules) = self.build_suspect_rules(counted, all) else {
            return;
        };
        report(&rules, false);
        // A vector is also summed over all its victims, under the key that covers them.
        let (own, own_count) = (counted.candidate, rules.len());
        let others = all.iter().filter(|other| {
            let [left, right] = [own.get_victim(), other.candidate.get_victim()];
            left.family() == right.family()
                && left != right
                && own.signature.overlaps(&other.candidate.signature)
        });
        rules.extend(
            others
                .filter_map(|other| self.build_suspect_rules(other, all))
                .flatten(),
        );
        if rules.len() > own_count {
            report(&rules, false);
        }
    }

    /// Returns the rules that `counted` would get at the suspect threshold.
    fn build_suspect_rules(
        &self,
        counted: &CountedCandidate,
        all: &[CountedCandidate],
    ) -> Option<Vec<NewRule>> {
        let (mut candidate, mut pooled) = (counted.candidate.clone(), *counted);
        candidate.score.waive_sample_size(false);
        pooled.candidate = &candidate;
        let Verdict::Mitigate(rules) =
            pooled.judge_vector(all, self.fleet.suspect_thresholds.as_ref()?)
        else {
            return None;
        };
        self.may_suspect(&pooled, rules[0].action).then_some(rules)
    }

    /// Renews the rules of confirmed keys, and reports the floods that rules match. Call it after
    /// the site's own renewals are in `decision`.
    pub(in crate::detector) fn handle_fleet_status(
        &mut self,
        round: Round,
        tally: &Tally,
        decision: &mut Decision,
    ) {
        let Some(suspect_thresholds) = &self.fleet.suspect_thresholds else {
            return;
        };
        let samples = &mut self.samples;
        if let (Some(sketch), false) = (&mut samples.rare_sketch, samples.is_starting_up) {
            sketch.update_scores(&tally.fleet.rare_counts);
        }
        let partial_ids = decision.partial_renewals.iter().map(|(id, _)| id);
        let own_ids = (decision.renewals.iter().chain(partial_ids))
            .sorted_unstable()
            .collect_vec();
        let (own, others): (Vec<_>, Vec<_>) = (tally.rule_rates.iter().copied())
            .filter(|(id, _)| !self.guard.is_held(*id))
            .partition(|(id, _)| own_ids.binary_search(&id).is_ok());
        let others = list_active_rules(others.into_iter(), round.rules);
        let [with_total, with_site_rule] =
            [ImportCause::FleetTotal, ImportCause::SiteRule].map(|cause| {
                self.fleet
                    .keys
                    .collect_renewed_destinations(round.now, cause)
            });
        let flooded = self.fleet.keys.collect_flooded_destinations(round.now);
        let attacked = self.attacks.collect_victims(|_| true);
        for ActiveRule { rule, victim, .. } in &others {
            let destination = rule.matcher.dst_addr.unwrap_or(*victim);
            let is_in = |set: &PrefixSet| set.intersect_prefix(destination).next().is_some();
            if is_in(&with_total) {
                decision.renewals.push(rule.id);
            } else if !is_in(&with_site_rule) {
                continue;
            } else if rule.id.is_local() {
                decision.fleet.local_renewals.push(rule.id);
            }
            // A challenge also matches the clients of a site that the flood does not reach.
            if rule.action == Action::Challenge && !is_in(&flooded) && !is_in(&attacked) {
                continue;
            }
            let (evidence, matches) = (rule.evidence.clone().unwrap_or_default(), [&rule.matcher]);
            self.attacks
                .record_rules(*victim, &evidence, matches.into_iter());
        }
        if self.fleet.is_delegate {
            let own = list_active_rules(own.into_iter(), round.rules);
            let suspected =
                select_renewed_rules(others, &PagedRates::default(), suspect_thresholds);
            report_rules(&own, true, decision);
            report_rules(&suspected, false, decision);
        }
    }
}

/// Reports the vectors that `rules` match. A dropped flood is no longer mined, so this keeps its key open.
fn report_rules(rules: &[ActiveRule], is_above_site_threshold: bool, decision: &mut Decision) {
    let get_group = |active: &&ActiveRule| {
        let has_rule = is_above_site_threshold && ImportCause::from_rule(&active.rule).is_none();
        (
            active.victim,
            active.rule.matcher.get_range(Field::Protocol),
            has_rule,
        )
    };
    for ((.., has_rule), group) in &rules.iter().sorted_by_key(get_group).chunk_by(get_group) {
        let matches = group.map(|active| (active.rule.action, &active.rule.matcher));
        decision.fleet.report_matches(matches, has_rule);
    }
}
