//! How the detector reacts to rules that enter and leave the filter.

use std::time::Duration;

use flooddrop_core::{Action, MonotonicTime, Origin, Rule, RuleId};

use super::{Detector, Round};
use crate::baseline::MIN_BASELINE_MS;
use crate::collateral::pair_counts;
use crate::decision::{Decision, Hold};
use crate::guard::build_guard_candidate;
use crate::mining::START_UP_FLOOD_MS;
use crate::query::Query;
use crate::region::Region;
use crate::segments::SegmentSet;

/// Examining a rule scans the history, in about 0.2 ms. This interval bounds that to 2% of a core.
const RULE_SCAN_INTERVAL: Duration = Duration::from_millis(10);
/// The burst of scans, as its refill time.
const RULE_SCAN_BURST: Duration = Duration::from_secs(4);
const MAX_UNEXAMINED_RULE_COUNT: usize = 4096;

impl Detector {
    /// Takes note of a new or changed rule, before it enters the filter.
    ///
    /// Returns true if the rule must be installed in observe mode, until a [`Hold`] releases it.
    /// The next round should then start at once.
    pub fn handle_rule_added(&mut self, now: MonotonicTime, rule: &Rule) -> bool {
        if rule.origin != Origin::Automatic {
            self.handle_rule_removed(rule.id);
            return false;
        }
        let is_new = self.automatic_rules.insert(rule.id, rule.action).is_none();
        if is_new && rule.action == Action::Drop {
            if rule.id.is_local() || self.take_scan_token(now) {
                self.examine_rule(now, rule);
            } else {
                self.unexamined_rules
                    .truncate(MAX_UNEXAMINED_RULE_COUNT - 1);
                self.unexamined_rules.push_front(rule.id);
            }
        }
        self.guard.is_held(rule.id)
    }

    /// Takes note of a rule that has ended.
    pub fn handle_rule_removed(&mut self, id: RuleId) {
        if self.automatic_rules.remove(&id).is_some() {
            self.samples.remove_rule(id);
        }
        self.guard.remove_rule(id);
    }

    fn take_scan_token(&mut self, now: MonotonicTime) -> bool {
        let has_token = self.rule_scan_time - now < RULE_SCAN_BURST;
        if has_token {
            self.rule_scan_time = self.rule_scan_time.max(now) + RULE_SCAN_INTERVAL;
        }
        has_token
    }

    pub(super) fn examine_queued_rules(&mut self, round: Round, decision: &mut Decision) {
        while !self.unexamined_rules.is_empty() && self.take_scan_token(round.now) {
            if let Some(rule) = self
                .unexamined_rules
                .pop_front()
                .and_then(|id| round.rules.get_rule(id))
            {
                let hold = self.examine_rule(round.now, &rule);
                decision.holds.extend(hold);
            }
        }
    }

    /// Questions an automatic drop rule if it matches this server's baseline, and otherwise stops
    /// treating its matches as passed traffic.
    fn examine_rule(&mut self, now: MonotonicTime, rule: &Rule) -> Option<Hold> {
        let span_ms = self.samples.history.get_span_ms(now);
        // A flood that was running at start-up is in the history of every site that it reaches.
        let had_baseline = rule
            .evidence
            .as_ref()
            .is_none_or(|evidence| evidence.baseline_sample_count > 0);
        let is_guarded = !rule.id.is_local()
            && rule.origin == Origin::Automatic
            && rule.author.site != self.config.site
            && span_ms
                >= if had_baseline {
                    MIN_BASELINE_MS
                } else {
                    START_UP_FLOOD_MS
                }
            && !self.guard.contains_rule(rule.id);
        let region = Region::from_match(&rule.matcher);
        if is_guarded
            && self.samples.history.has_baseline_match(now, &region)
            && let Some(candidate) = build_guard_candidate(rule)
        {
            let query = Query::new(span_ms, true, vec![candidate]);
            let tally = self.samples.count_baseline(now, &query, usize::MAX);
            let mut counted = pair_counts(&query, &tally, self.site_rate)[0];
            // One server's few samples can show an episode where the site's show none.
            counted.established[0] = counted.established[0].unite(SegmentSet::OLD);
            if counted.estimate_collateral().may_be_excessive() {
                return self
                    .guard
                    .record_local_collateral(now, &query.candidates[0]);
            }
        }
        if !self.guard.is_held(rule.id) {
            self.pool.mark_covered(|header| region.contains(header));
            self.samples.record_rule(now, rule.id, region);
        }
        None
    }

    pub(super) fn apply_hold(&mut self, hold: Option<Hold>, decision: &mut Decision) {
        if let Some(Hold {
            rule,
            is_held: true,
        }) = hold
        {
            self.samples.cancel_rule(rule);
        }
        decision.holds.extend(hold);
    }

    /// Applies the site's verdict on a questioned rule.
    pub(super) fn apply_guard_verdict(
        &mut self,
        round: Round,
        id: RuleId,
        is_held: bool,
        decision: &mut Decision,
    ) {
        let hold = self.guard.record_verdict(round.now, id, is_held);
        self.apply_hold(hold, decision);
        if let (Some(Hold { is_held: false, .. }), Some(rule)) = (hold, round.rules.get_rule(id)) {
            self.examine_rule(round.now, &rule);
        }
    }
}
