//! The rules of one site, which every server derives or fetches from a peer.
//!
//! A local rule never changes. Its ID is the hash of site, deciding round, action and match, so
//! servers that decide in the same round agree without a message. Of two rules with equal matches
//! the later one wins. An ended ID never returns: if a peer still holds a rule that has expired
//! here, this server creates a successor, which then replaces the peer's rule without a gap.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use flooddrop_core::{Action, Author, Match, MonotonicTime, Rule, RuleId};
use flooddrop_detect::{ImportCause, SaturationCause};
use flooddrop_log::EncodedRule;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::format::hash_value;
use crate::match_index::MatchIndex;
use crate::summary::Position;

/// From this many local rules on, a new one evicts an idle one, and the detector derives wider ones.
pub const MAX_LOCAL_RULES: usize = 4096;
/// From this many on, a new rule evicts another even if none is idle.
const MAX_ACTIVE_RULES: usize = 2 * MAX_LOCAL_RULES;
/// Leaves room for the rules of the other half of a site that was split.
const MAX_ADOPTED_RULES: usize = 3 * MAX_LOCAL_RULES;
const MAX_TOMBSTONES: usize = 4 * MAX_LOCAL_RULES;
/// Servers that miss different rounds expire a rule at slightly different times.
const MAX_EXPIRY_SKEW: Duration = Duration::from_secs(1);
/// A retained rule is examined again after at most this time.
const MAX_RETENTION_INTERVAL: Duration = Duration::from_secs(3);
/// A flood that the site has reported within this time is still running.
pub(crate) const MAX_RUNNING_REPORT_AGE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(crate) struct LocalRule {
    pub(crate) rule: Rule,
    /// The round that decided the rule.
    pub(crate) round: u64,
    /// The position in the log whose policy and suppressions permitted the rule. Earlier changes,
    /// which a server replays when it catches up, end it only on that server.
    pub(crate) position: Position,
    pub(crate) ttl: Duration,
    pub(crate) deadline: MonotonicTime,
    /// False while only saturation, another site's rule or a rule that it was split from confirms this one.
    pub(crate) is_proposed: bool,
}

impl LocalRule {
    /// Gives `rule` the ID that follows from `round`.
    pub(crate) fn new(mut rule: Rule, round: u64, ttl: Duration, deadline: MonotonicTime) -> Self {
        let content = (rule.author.site, round, rule.action, &rule.matcher);
        rule.id = RuleId::Local(hash_value(&content));
        Self {
            is_proposed: ImportCause::from_rule(&rule) != Some(ImportCause::SiteRule)
                && SaturationCause::from_rule(&rule).is_none(),
            rule,
            round,
            position: Position::default(),
            ttl,
            deadline,
        }
    }

    /// Returns how a change at `position` that forbids the rule ends it. If the log has permitted the
    /// rule since, the end binds no peer, and this server fetches a successor once it has caught up.
    pub(crate) fn get_end_cause(&self, position: Position) -> EndCause {
        if self.position.is_after(position) {
            EndCause::Expired
        } else {
            EndCause::Withdrawn
        }
    }

    /// Encodes the rule with its current expiry, on this server's wall clock.
    pub(crate) fn encode_with_expiry(&self, clock: &Clock) -> EncodedRule {
        EncodedRule::from(&Rule {
            expires_at_unix_ms: Some(clock.convert_to_unix_ms(self.deadline)),
            ..self.rule.clone()
        })
    }

    /// Returns a deadline with which the rule is idle for over half of its TTL, and so is not proposed.
    pub(crate) fn get_idle_deadline(&self, now: MonotonicTime) -> MonotonicTime {
        now + (self.ttl / 3).min(MAX_RETENTION_INTERVAL)
    }

    /// Returns whether the site has not reported the rule's flood for a third of its TTL.
    pub(crate) fn is_idle(&self, now: MonotonicTime) -> bool {
        self.get_idle_time(now) >= self.ttl / 3
    }

    /// Returns the time since the site last reported the rule's flood.
    pub(crate) fn get_idle_time(&self, now: MonotonicTime) -> Duration {
        self.ttl.saturating_sub(self.deadline - now)
    }
}

/// Returns whether `action` stops every packet that `other` would.
fn covers_action(action: Action, other: Action) -> bool {
    action == Action::Drop || action == other
}

/// Why a local rule ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EndCause {
    Expired,
    Withdrawn,
    MergedInto(u64),
    Evicted,
}

#[derive(Debug)]
pub(crate) enum LocalChange {
    Created(Rule),
    Ended(LocalRule, EndCause),
}

#[derive(Debug, Default)]
pub(crate) struct LocalRules {
    /// By the number of the ID.
    rules: BTreeMap<u64, LocalRule>,
    index: MatchIndex<u64>,
    tombstones: BTreeMap<u64, EndCause>,
    tombstone_order: VecDeque<u64>,
    digest: u64,
    changed_round: u64,
    /// No rule expires before this time.
    next_expiry: Option<MonotonicTime>,
    changes: Vec<LocalChange>,
    has_unstored_tombstones: bool,
    policy_ttl: Duration,
}

impl LocalRules {
    pub(crate) fn len(&self) -> usize {
        self.rules.len()
    }

    /// Returns the exclusive or of the live IDs.
    pub(crate) const fn digest(&self) -> u64 {
        self.digest
    }

    /// Returns the latest round that decided a rule known here, live or ended.
    pub(crate) const fn changed_round(&self) -> u64 {
        self.changed_round
    }

    pub(crate) const fn next_expiry(&self) -> Option<MonotonicTime> {
        self.next_expiry
    }

    pub(crate) fn get(&self, id: RuleId) -> Option<&LocalRule> {
        self.rules.get(&id.number()).filter(|_| id.is_local())
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &LocalRule> {
        self.rules.values()
    }

    pub(crate) fn iter_range(
        &self,
        numbers: RangeInclusive<u64>,
    ) -> impl Iterator<Item = &LocalRule> {
        let (first, last) = numbers.into_inner();
        self.rules
            .range(first..)
            .take_while(move |(number, _)| **number <= last)
            .map(|(_, entry)| entry)
    }

    pub(crate) fn find_equal(&self, matcher: &Match) -> Option<&LocalRule> {
        self.rules.get(self.index.get(matcher)?)
    }

    /// Returns the rules that cover `matcher` or that it covers.
    fn iter_nested(&self, matcher: &Match) -> impl Iterator<Item = &LocalRule> {
        self.index
            .iter_nested(matcher)
            .filter_map(|(_, number)| self.rules.get(number))
    }

    /// Returns the rules that share a packet with `matcher`.
    pub(crate) fn iter_overlapping(&self, matcher: &Match) -> impl Iterator<Item = &LocalRule> {
        self.index
            .iter_overlapping(matcher)
            .filter_map(|(_, number)| self.rules.get(number))
    }

    /// Returns the IDs of the rules that a new one with `matcher` and `action` makes redundant.
    pub(crate) fn list_covered(&self, matcher: &Match, action: Action) -> Vec<RuleId> {
        self.iter_nested(matcher)
            .map(|entry| &entry.rule)
            .filter(|rule| covers_action(action, rule.action) && matcher.covers(&rule.matcher))
            .map(|rule| rule.id)
            .collect()
    }

    /// Returns a rule that makes a new one with `matcher` and `action` redundant.
    pub(crate) fn find_covering(&self, matcher: &Match, action: Action) -> Option<RuleId> {
        self.iter_nested(matcher)
            .map(|entry| &entry.rule)
            .find(|rule| covers_action(rule.action, action) && rule.matcher.covers(matcher))
            .map(|rule| rule.id)
    }

    /// Returns the changes since the last call, in order.
    pub(crate) fn take_changes(&mut self) -> Vec<LocalChange> {
        std::mem::take(&mut self.changes)
    }

    /// Adds `entry` unless it has ended or a later rule has its match. Returns the ID of the live
    /// rule with that match.
    pub(crate) fn insert_rule(&mut self, mut entry: LocalRule) -> Option<RuleId> {
        let number = entry.rule.id.number();
        self.changed_round = self.changed_round.max(entry.round);
        let equal = self
            .index
            .get(&entry.rule.matcher)
            .and_then(|equal| self.rules.get_mut(equal));
        if self.tombstones.contains_key(&number) {
            return equal.map(|equal| equal.rule.id);
        }
        let mut replaced_id = None;
        if let Some(equal) = equal {
            entry.deadline = entry.deadline.max(equal.deadline);
            let equal_id = equal.rule.id;
            if (equal.round, equal_id) >= (entry.round, entry.rule.id) {
                if equal_id != entry.rule.id {
                    equal.deadline = entry.deadline;
                    self.insert_tombstone(number, EndCause::MergedInto(equal_id.number()));
                }
                return Some(equal_id);
            }
            replaced_id = Some(equal_id);
        }
        self.changes.push(LocalChange::Created(entry.rule.clone()));
        if let Some(id) = replaced_id {
            self.end_rule(id, EndCause::MergedInto(number));
        }
        self.digest ^= number;
        self.next_expiry = Some(
            self.next_expiry
                .map_or(entry.deadline, |time| time.min(entry.deadline)),
        );
        self.index.insert(entry.rule.matcher.clone(), number);
        self.rules.insert(number, entry);
        Some(RuleId::Local(number))
    }

    /// Adds a peer's live rule, or a successor if the rule has expired here.
    pub(crate) fn adopt_rule(&mut self, now: MonotonicTime, entry: LocalRule) {
        // A retained rule never has more than a third of its TTL left.
        let is_expiring = entry.deadline - now <= MAX_EXPIRY_SKEW.min(entry.ttl / 6);
        if is_expiring
            || self.len() >= MAX_ADOPTED_RULES
            || self.find_binding_end(entry.rule.id.number()).is_some()
        {
            return;
        }
        let mut entry = entry;
        // Every server that has expired the rule derives the same successor.
        while self.tombstones.contains_key(&entry.rule.id.number()) {
            let round = entry.round.wrapping_add(1);
            entry = LocalRule {
                is_proposed: entry.is_proposed,
                position: entry.position,
                ..LocalRule::new(entry.rule, round, entry.ttl, entry.deadline)
            };
        }
        self.insert_rule(entry);
    }

    /// Returns why a peer must end the rule `number` too. An expiry binds no peer, which may still
    /// see the flood; a merge binds only while its result is live.
    pub(crate) fn find_binding_end(&self, mut number: u64) -> Option<EndCause> {
        for _ in 0..self.tombstones.len() {
            match *self.tombstones.get(&number)? {
                EndCause::Expired => return None,
                EndCause::MergedInto(next) if !self.rules.contains_key(&next) => number = next,
                cause => return Some(cause),
            }
        }
        None
    }

    /// Ends the rule `id` if it is live.
    pub(crate) fn end_rule(&mut self, id: RuleId, cause: EndCause) {
        let number = id.number();
        let Some(entry) = self.rules.remove(&number) else {
            return;
        };
        self.digest ^= number;
        self.index.remove(&entry.rule.matcher);
        self.insert_tombstone(number, cause);
        self.has_unstored_tombstones = true;
        self.changes.push(LocalChange::Ended(entry, cause));
    }

    /// Ends `id` in favor of `merged_into`, unless that would open a gap.
    pub(crate) fn merge_rule(&mut self, id: RuleId, merged_into: RuleId) {
        if id.is_local() && id != merged_into && self.get(merged_into).is_some() {
            self.end_rule(id, EndCause::MergedInto(merged_into.number()));
        }
    }

    /// Renews a rule whose flood is large at this site or in total.
    pub(crate) fn renew_rule(&mut self, now: MonotonicTime, id: RuleId) {
        self.extend_rule(now, id, true);
    }

    pub(crate) fn extend_rule(&mut self, now: MonotonicTime, id: RuleId, is_proposed: bool) {
        if let Some(entry) = self.rules.get_mut(&id.number()) {
            // Any renewal of this round makes the rule proposed.
            entry.is_proposed =
                is_proposed || (entry.is_proposed && entry.get_idle_time(now).is_zero());
            entry.deadline = entry.deadline.max(now + entry.ttl);
        }
    }

    /// Keeps the rules that cover `matcher` from the log until they are renewed, other than those
    /// that `is_reported` selects.
    pub(crate) fn defer_proposals(&mut self, matcher: &Match, is_reported: impl Fn(&Rule) -> bool) {
        for (_, number) in self.index.iter_nested(matcher) {
            if let Some(entry) = self.rules.get_mut(number)
                && entry.rule.matcher.covers(matcher)
            {
                entry.is_proposed &= is_reported(&entry.rule);
            }
        }
    }

    pub(crate) fn end_rules(&mut self, cause: EndCause, should_end: impl Fn(&LocalRule) -> bool) {
        let ids: Vec<_> = self
            .iter()
            .filter(|entry| should_end(entry))
            .map(|entry| entry.rule.id)
            .collect();
        for id in ids {
            self.end_rule(id, cause);
        }
    }

    /// Adds a copy of `entry` for each of `matches`. The copies keep its round, so that every
    /// server derives the same IDs. A copy is proposed once its own flood renews it.
    pub(crate) fn insert_split_rules(&mut self, entry: &LocalRule, matches: Vec<Match>) {
        let free_count = MAX_ADOPTED_RULES.saturating_sub(self.len());
        for matcher in matches.into_iter().take(free_count) {
            // An equal match would be replaced, whatever its action.
            if self.find_equal(&matcher).is_none() {
                let rule = Rule {
                    matcher,
                    ..entry.rule.clone()
                };
                self.insert_rule(LocalRule {
                    is_proposed: false,
                    position: entry.position,
                    ..LocalRule::new(rule, entry.round, entry.ttl, entry.deadline)
                });
            }
        }
    }

    /// Replaces the rule `id` with a copy for each of `parts`.
    pub(crate) fn replace_with_parts(&mut self, id: RuleId, parts: &[Match]) {
        if let Some(entry) = self.get(id).cloned() {
            self.insert_split_rules(&entry, parts.to_vec());
            if let Some(first) = parts.first().and_then(|part| self.find_equal(part)) {
                self.merge_rule(id, first.rule.id);
            }
        }
    }

    /// Lowers the TTL and the remaining lifetime of every rule to `max_ttl`, if the policy has just lowered its own to that.
    pub(crate) fn follow_policy_ttl(&mut self, now: MonotonicTime, max_ttl: Duration) {
        if std::mem::replace(&mut self.policy_ttl, max_ttl) <= max_ttl {
            return;
        }
        for entry in self.rules.values_mut().filter(|entry| entry.ttl > max_ttl) {
            // An idle rule must not look as if its flood had just been reported.
            let remaining = max_ttl.saturating_sub(entry.get_idle_time(now));
            entry.ttl = max_ttl;
            entry.deadline = (now + remaining)
                .max(entry.get_idle_deadline(now))
                .min(entry.deadline);
        }
        self.next_expiry = self.iter().map(|entry| entry.deadline).min();
    }

    /// Withdraws, in the name of `author`, the rules that share a packet with `matcher`, because of
    /// the change at `position`. Returns them as they were.
    pub(crate) fn withdraw_overlapping_rules(
        &mut self,
        matcher: &Match,
        author: &Author,
        position: Position,
    ) -> Vec<LocalRule> {
        let mut withdrawn = Vec::new();
        let overlapping = self.index.iter_overlapping(matcher);
        for number in overlapping.map(|(_, number)| *number).collect::<Vec<_>>() {
            if let Some(entry) = self.rules.get_mut(&number) {
                withdrawn.push(entry.clone());
                entry.rule.author = author.clone();
                let cause = entry.get_end_cause(position);
                self.end_rule(RuleId::Local(number), cause);
            }
        }
        withdrawn
    }

    /// Returns the rule that must make room for a new one: the longest idle, or else the one whose
    /// flood was the smallest.
    pub(crate) fn find_rule_to_evict(&self, now: MonotonicTime) -> Option<&LocalRule> {
        if self.len() < MAX_LOCAL_RULES {
            return None;
        }
        let idle_rules = self.iter().filter(|entry| entry.is_idle(now));
        idle_rules
            .max_by_key(|entry| entry.get_idle_time(now))
            .or_else(|| {
                let rules = self.iter().take_while(|_| self.len() >= MAX_ACTIVE_RULES);
                rules.min_by_key(|entry| Some(entry.rule.evidence.as_ref()?.rate_pps))
            })
    }

    /// Makes every rule expire `duration` sooner, but leaves a continuing flood the time to renew it.
    pub(crate) fn shorten_lifetimes(&mut self, now: MonotonicTime, duration: Duration) {
        for entry in self.rules.values_mut() {
            entry.deadline = entry
                .get_idle_deadline(now)
                .clamp(entry.deadline - duration, entry.deadline);
        }
        self.next_expiry = self.iter().map(|entry| entry.deadline).min();
    }

    /// Ends the rules whose deadline has passed, other than those that `is_retained` selects.
    pub(crate) fn expire_rules(&mut self, now: MonotonicTime, is_retained: impl Fn(&Rule) -> bool) {
        if self.next_expiry.is_some_and(|time| time <= now) {
            for entry in self.rules.values_mut() {
                if entry.deadline <= now && is_retained(&entry.rule) {
                    entry.deadline = entry.get_idle_deadline(now);
                }
            }
            self.end_rules(EndCause::Expired, |entry| entry.deadline <= now);
            self.next_expiry = self.iter().map(|entry| entry.deadline).min();
        }
    }

    /// Records `id` as expired, unless it is live or has ended here.
    pub(crate) fn expire_unknown_id(&mut self, id: RuleId) {
        let number = id.number();
        if !self.rules.contains_key(&number) && !self.tombstones.contains_key(&number) {
            self.insert_tombstone(number, EndCause::Expired);
        }
    }

    /// Stores, as a tombstone, that the suppression `id` with `expiry_ms` has run out.
    pub(crate) fn insert_suppression_tombstone(&mut self, id: RuleId, expiry_ms: u64) {
        self.insert_tombstone(hash_value(&(id, expiry_ms)), EndCause::Expired);
        self.has_unstored_tombstones = true;
    }

    pub(crate) fn has_suppression_tombstone(&self, id: RuleId, expiry_ms: u64) -> bool {
        self.tombstones.contains_key(&hash_value(&(id, expiry_ms)))
    }

    pub(crate) fn insert_tombstone(&mut self, number: u64, cause: EndCause) {
        if self.tombstones.insert(number, cause).is_none() {
            self.tombstone_order.push_back(number);
        }
        if self.tombstone_order.len() > MAX_TOMBSTONES
            && let Some(oldest) = self.tombstone_order.pop_front()
        {
            self.tombstones.remove(&oldest);
        }
    }

    /// Returns the ended rules, oldest first, if one has ended since the last call.
    pub(crate) fn take_unstored_tombstones(&mut self) -> Option<Vec<(u64, EndCause)>> {
        let tombstones = self
            .tombstone_order
            .iter()
            .map(|number| (*number, self.tombstones[number]));
        std::mem::take(&mut self.has_unstored_tombstones).then(|| tombstones.collect())
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::Origin;

    use super::*;

    #[test]
    fn retained_rule_with_the_shortest_ttl_is_adopted() {
        let matcher = "dst_addr=198.18.0.1".parse().unwrap();
        let rule = Rule::new(RuleId::Local(0), Origin::Automatic, Action::Drop, matcher);
        let now = MonotonicTime::from_millis(3000);
        let (mut peer, mut restarted) = (LocalRules::default(), LocalRules::default());
        peer.insert_rule(LocalRule::new(rule, 1, Duration::from_secs(3), now));
        peer.expire_rules(now, |_| true);
        restarted.adopt_rule(now, peer.iter().next().unwrap().clone());
        assert_eq!(restarted.digest(), peer.digest());
    }
}
