//! Keeps a global rule in force if the log merges it into a wider one that this site holds.
//!
//! The site may have too little of the flood to derive a rule of its own. So a server remembers the
//! merged rules that it enforced, and adds a local copy of each when it holds their successor.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, Origin, Rule, RuleId};
use flooddrop_detect::NewRule;
use flooddrop_log::{EncodedRule, LogState};

use super::decision::MatchSource;
use super::{Enforcement, EnforcementContext};
use crate::local_rules::{LocalRule, MAX_LOCAL_RULES};
use crate::site_view::SiteView;

/// A copy's reason is the prefix, the merged rule's ID, the separator and the successor's ID.
const COPY_REASON_PREFIX: &str = "copy of merged rule ";
const COPY_REASON_SEPARATOR: &str = ", replaced by ";
/// Limits the remembered rules, and the local rules beside which a copy is added.
const MAX_MERGED_RULES: usize = MAX_LOCAL_RULES / 2;
/// A successor with this many merged rules gets only those that have matched a sample here.
const MAX_UNMATCHED_RULES: usize = 16;
/// A server that finds a new rule in its baseline asks the site within this time.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct MergedRules {
    by_successor: BTreeMap<RuleId, Vec<EncodedRule>>,
    rule_count: usize,
    /// The lowest global ID that has arrived in the current [`CHECK_INTERVAL`], and in the previous
    /// one. The log allocates IDs in ascending order.
    lowest_new_ids: [Option<RuleId>; 2],
    next_interval_time: MonotonicTime,
    /// Whether a successor has been held, or has got a merged rule, since the last copies.
    needs_copies: bool,
}

impl MergedRules {
    pub(super) fn record_arrival(&mut self, id: RuleId) {
        let [lowest_id, _] = &mut self.lowest_new_ids;
        *lowest_id = Some(lowest_id.map_or(id, |other| other.min(id)));
    }

    pub(super) fn record_round(&mut self, now: MonotonicTime) {
        if now >= self.next_interval_time {
            self.lowest_new_ids = [None, self.lowest_new_ids[0]];
            self.next_interval_time = now + CHECK_INTERVAL;
        }
    }

    pub(super) fn record_hold(&mut self, id: RuleId) {
        self.needs_copies |= self.by_successor.contains_key(&id);
    }

    /// Returns whether a peer may yet ask the site about the rule `id`.
    fn is_new(&self, id: RuleId) -> bool {
        (self.lowest_new_ids.iter().flatten()).any(|lowest_id| id >= *lowest_id)
    }

    fn insert_rule(&mut self, successor: RuleId, rule: EncodedRule, has_matched: bool) {
        let sibling_count = self.by_successor.get(&successor).map_or(0, Vec::len);
        if self.rule_count < MAX_MERGED_RULES
            && (has_matched || sibling_count < MAX_UNMATCHED_RULES)
        {
            self.by_successor.entry(successor).or_default().push(rule);
            self.rule_count += 1;
            self.needs_copies = true;
        }
    }

    /// Removes and returns the rules that were merged into `successor`.
    pub(super) fn take_rules(&mut self, successor: RuleId) -> Vec<EncodedRule> {
        let rules = self.by_successor.remove(&successor).unwrap_or_default();
        self.rule_count -= rules.len();
        rules
    }

    /// Removes the rules that share a packet with the suppression `matcher`.
    pub(super) fn remove_overlapping_rules(&mut self, matcher: &Match) {
        for rules in self.by_successor.values_mut() {
            let overlapping = rules.extract_if(.., |rule| matcher.overlaps(&rule.decode_match().1));
            self.rule_count -= overlapping.count();
        }
    }

    /// Removes every rule. A snapshot does not show which of them a suppression has ended meanwhile.
    pub(super) fn clear(&mut self) {
        self.by_successor.clear();
        self.rule_count = 0;
    }
}

pub(super) fn format_copy_reason(merged_id: RuleId, successor: RuleId) -> String {
    format!("{COPY_REASON_PREFIX}{merged_id}{COPY_REASON_SEPARATOR}{successor}")
}

/// Returns the IDs of the merged rule and its successor, if `rule` is a copy.
fn parse_copy_reason(rule: &Rule) -> Option<(RuleId, RuleId)> {
    let ids = (rule.author.reason.as_deref()?).strip_prefix(COPY_REASON_PREFIX)?;
    let (merged_id, successor) = ids.split_once(COPY_REASON_SEPARATOR)?;
    merged_id.parse().ok().zip(successor.parse().ok())
}

/// Returns whether `rule` is a copy whose successor is no automatic rule of `state`. Another rule that
/// covers the copy does not count, since it may have been proposed after the successor's withdrawal.
pub(super) fn lacks_successor(state: &LogState, rule: &Rule) -> bool {
    parse_copy_reason(rule).is_some_and(|(_, successor)| {
        (state.rules().get(successor)).is_none_or(|it| it.decode_origin() != Origin::Automatic)
    })
}

/// Returns whether `entry` is a copy that has neither a successor nor a reported flood.
pub(super) fn is_orphaned_copy(now: MonotonicTime, state: &LogState, entry: &LocalRule) -> bool {
    entry.is_idle(now) && lacks_successor(state, &entry.rule)
}

/// Returns whether a peer's `entry` is a copy that it may have made or kept by lagging behind a
/// withdrawal. One with a reported flood is valid again once an automatic rule covers it.
pub(super) fn is_outdated_copy(now: MonotonicTime, state: &LogState, entry: &LocalRule) -> bool {
    let is_automatic = |global: &EncodedRule| global.decode_origin() == Origin::Automatic;
    lacks_successor(state, &entry.rule)
        && (entry.is_idle(now)
            || !(state.rules().iter_covering(&entry.rule.matcher)).any(is_automatic))
}

impl Enforcement {
    /// Records that the log has merged `rule` into `successor`. Call it before `rule` is unregistered.
    pub(super) fn record_merge(
        &mut self,
        context: &mut EnforcementContext,
        rule: &EncodedRule,
        successor: RuleId,
    ) {
        let (id, detector) = (rule.decode_id(), &mut context.detection.detector);
        for earlier_rule in self.merged_rules.take_rules(id) {
            self.merged_rules.insert_rule(successor, earlier_rule, true);
        }
        // The collateral guard checks no local rule, so it must have accepted the original.
        if !(self.modes.is_observed(id)
            || self.merged_rules.is_new(id)
            || detector.is_questioned(id))
        {
            (self.merged_rules).insert_rule(successor, rule.clone(), detector.has_matched(id));
        }
        if let Some(hold) = detector.handle_rule_merged(id, successor) {
            self.apply_hold(context.state, hold);
        }
        self.transfer_copies(rule, successor);
    }

    /// Replaces the copies whose successor was `rule` with ones that name `successor`.
    fn transfer_copies(&mut self, rule: &EncodedRule, successor: RuleId) {
        let build_replacement = |entry: &LocalRule| {
            let (merged_id, _) = parse_copy_reason(&entry.rule)
                .filter(|(_, previous)| *previous == rule.decode_id())?;
            let mut copy = entry.rule.clone();
            copy.author.reason = Some(format_copy_reason(merged_id, successor).into());
            // Every server derives the same ID.
            Some(LocalRule {
                is_proposed: entry.is_proposed,
                position: entry.position,
                ..LocalRule::new(copy, entry.round.wrapping_add(1), entry.ttl, entry.deadline)
            })
        };
        let matcher = rule.decode_match().1;
        let overlapping = self.local_rules.iter_overlapping(&matcher);
        for entry in overlapping
            .filter_map(build_replacement)
            .collect::<Vec<_>>()
        {
            self.local_rules.insert_rule(entry);
        }
    }

    /// Adds a local copy of each rule that was merged into a held one.
    pub(super) fn copy_merged_rules(&mut self, context: &mut EnforcementContext, site: &SiteView) {
        if !std::mem::take(&mut self.merged_rules.needs_copies) {
            return;
        }
        let rules: Vec<_> = (self.merged_rules.by_successor.iter())
            .filter(|(successor, _)| self.modes.held_rules().contains(successor))
            .flat_map(|(successor, rules)| {
                rules.iter().map(|it| (it.decode_enforced(), *successor))
            })
            .collect();
        for (rule, successor) in rules {
            let covering_id = self.local_rules.find_covering(&rule.matcher, rule.action);
            if covering_id.is_none() && self.local_rules.len() < MAX_MERGED_RULES {
                let copy = NewRule {
                    matcher: rule.matcher,
                    action: rule.action,
                    evidence: rule.evidence.as_deref().cloned().unwrap_or_default(),
                };
                let source = MatchSource::MergedRule {
                    id: rule.id,
                    successor,
                };
                self.create_local_rule(context, site, copy, source);
            }
        }
    }
}
