//! Runs the reaction test in the detector's rounds.

use std::collections::BTreeMap;

use flooddrop_core::{MonotonicTime, Rule, RuleId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Detector, Round};
use crate::decision::Decision;
use crate::reaction::{Release, SiteConditions};

impl Detector {
    /// Sets the number of the site's running servers, and whether its uplink is full or its routers
    /// limit a flood. Call it before each round.
    pub fn set_reaction_conditions(&mut self, member_count: usize, is_uplink_congested: bool) {
        self.reactions.member_count = member_count.try_into().unwrap_or(u32::MAX);
        self.reactions.is_uplink_congested = is_uplink_congested;
    }

    /// Returns every rule that must not drop all that it matches, if a round, a rule or the policy
    /// may have changed that since the last call.
    pub fn take_changed_releases(&mut self) -> Option<BTreeMap<RuleId, Release>> {
        self.reactions.take_changed_releases()
    }

    /// Tests the global rules that `list_overlapping` returns together with the new local rule `id`.
    /// They may have arrived before it, and get no sample while it decides.
    pub fn add_overlapping_rules(
        &mut self,
        now: MonotonicTime,
        id: RuleId,
        list_overlapping: impl FnOnce() -> Vec<Rule>,
    ) {
        if self.reactions.is_tested(id) {
            for rule in list_overlapping() {
                if self.automatic_rules.get_action(rule.id).is_some() {
                    self.reactions.add_rule(now, &rule, false);
                }
            }
        }
    }

    pub(super) fn advance_reaction_tests(&mut self, round: Round, decision: &mut Decision) {
        let site = SiteConditions {
            now: round.now,
            thresholds: &self.thresholds,
            server_count: self.reactions.member_count,
            is_saturated: self.reactions.is_uplink_congested
                || self.has_lowered_thresholds()
                || self.get_site_lost_pps() > 0,
            rule_ttl: self.reactions.rule_ttl,
        };
        let secret = xxh3_64_with_seed(&round.number.to_le_bytes(), self.config.seed);
        decision.start_next_round |=
            (self.reactions).handle_round(&site, &round.merged.extension.reactions, secret);
        for (victim, reason) in self.reactions.iter_released_victims() {
            self.attacks.record_release(victim, reason);
        }
    }
}
