//! Measures what each automatic rule matches, and renews the rules whose flood continues.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{Action, MonotonicTime, Origin, Prefix, Rule, RuleId};

use crate::attacks::Observation;
use crate::decision::{AttackStatus, RuleView};
use crate::query::MAX_REPORTED_RULE_COUNT;
use crate::thresholds::Thresholds;
use crate::verdict::NO_RULE_LOAD_PERCENT;
use crate::volume::{PPM, Volume, scale_count};

/// Traffic chooses which rules are counted, so their number needs a bound.
const MAX_COUNTED_RULE_COUNT: usize = 16_384;
/// No renewal rests on fewer samples of the attack.
const MIN_SAMPLE_COUNT: u64 = 4;

/// One server's samples per automatic rule, since the rule was last reported.
#[derive(Debug, Default)]
pub(crate) struct RuleCounters {
    /// Each rule's samples, and the start of the interval that they cover.
    volumes: BTreeMap<RuleId, (Volume, MonotonicTime)>,
    last_survey_time: MonotonicTime,
}

impl RuleCounters {
    #[inline]
    pub(crate) fn add_sample(&mut self, rule: RuleId, volume: Volume) {
        if let Some((total, _)) = self.volumes.get_mut(&rule) {
            *total += volume;
        } else if self.volumes.len() < MAX_COUNTED_RULE_COUNT {
            self.volumes.insert(rule, (volume, self.last_survey_time));
        }
    }

    /// Returns the rates of the rules from `first_rule` on, sorted by ID, and resets them.
    pub(crate) fn take_rates(
        &mut self,
        now: MonotonicTime,
        first_rule: RuleId,
    ) -> Vec<(RuleId, Volume)> {
        self.last_survey_time = now;
        let reported = self
            .volumes
            .extract_if(first_rule.., |_, _| true)
            .take(MAX_REPORTED_RULE_COUNT);
        reported
            .map(|(id, (volume, since))| {
                (
                    id,
                    volume.to_rate((now - since).max(Duration::from_millis(100))),
                )
            })
            .collect()
    }
}

/// An automatic drop rule that matches more than legitimate traffic.
#[derive(Debug)]
pub(crate) struct ActiveRule {
    pub(crate) rule: Rule,
    /// The aggregate whose excess led to the rule.
    pub(crate) victim: Prefix,
    excess: Volume,
}

/// Returns the rules of `rule_rates` that match well over their estimated collateral, sorted by victim.
pub(crate) fn list_active_rules(
    rule_rates: impl Iterator<Item = (RuleId, Volume)>,
    rules: &dyn RuleView,
) -> Vec<ActiveRule> {
    let build_active_rule = |(id, rate): (RuleId, Volume)| {
        let rule = rules
            .get_rule(id)
            .filter(|rule| rule.origin == Origin::Automatic && rule.action == Action::Drop)?;
        let destination = rule.matcher.dst_addr?;
        let evidence = rule.evidence.as_deref();
        let victim = evidence
            .and_then(|evidence| evidence.victim)
            .filter(|victim| victim.covers(&destination));
        let collateral_pps = evidence.map_or(0, |evidence| {
            scale_count(
                evidence.baseline_pps,
                evidence.estimated_collateral_ppm.into(),
                PPM,
            )
        });
        (rate.packets / 3 > collateral_pps).then(|| ActiveRule {
            rule,
            victim: victim.unwrap_or(destination),
            excess: rate.scale_by(rate.packets - collateral_pps, rate.packets),
        })
    };
    let mut active: Vec<_> = rule_rates.filter_map(build_active_rule).collect();
    active.sort_by_key(|active| active.victim);
    active
}

/// Returns each attack that is still at half its threshold or more, with the rules to renew.
pub(crate) fn judge_renewals(
    mut active: &[ActiveRule],
    thresholds: &Thresholds,
) -> Vec<(Observation, Vec<RuleId>)> {
    let mut attacks = Vec::new();
    while let Some(first) = active.first() {
        let group;
        (group, active) =
            active.split_at(active.partition_point(|other| first.victim.covers(&other.victim)));
        let excess: Volume = group.iter().map(|active| active.excess).sum();
        let renewed: Vec<_> = group
            .iter()
            .map(|active| &active.rule)
            .filter(|rule| {
                let destination = rule.matcher.dst_addr.unwrap_or(first.victim);
                thresholds.get_load_percent(excess, &destination) >= NO_RULE_LOAD_PERCENT
            })
            .collect();
        if excess.sample_count >= MIN_SAMPLE_COUNT && !renewed.is_empty() {
            let observation = Observation {
                victim: first.victim,
                status: AttackStatus::Mitigated,
                excess,
                evidence: first.rule.evidence.as_deref().cloned().unwrap_or_default(),
                matches: renewed.iter().map(|rule| rule.matcher.clone()).collect(),
            };
            attacks.push((observation, renewed.iter().map(|rule| rule.id).collect()));
        }
    }
    attacks
}
