//! Holds another site's automatic rule in observe mode if it would drop legitimate traffic here.
//!
//! A server that finds collateral in its own history holds the rule before it drops anything, and
//! asks the site. The others hold it only if the counts confirm that: a server that gets a rule late
//! finds the flood itself in its history, and its question must not stop them from dropping.

pub(crate) mod recent_services;

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, RuleId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::candidate::Candidate;
use crate::decision::Hold;
use crate::query::{MAX_CANDIDATE_COUNT, MAX_REPORTED_RULE_COUNT};

/// A question without an answer is asked again after this long.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The state of a rule that this server has not received is kept for this long.
const UNKNOWN_RULE_RETENTION: Duration = Duration::from_secs(10);
/// A server without a baseline waits this long for its site's holds, from its first round.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(1);
/// How often the site looks again for parts of a held rule, and for how many rules at once.
const NARROWING_RETRY_COUNT: u8 = 8;
const MAX_NARROWED_RULE_COUNT: usize = 16;

#[derive(Debug)]
enum GuardState {
    /// The site has yet to count.
    Questioned {
        candidate: Box<Candidate>,
        next_query_time: MonotonicTime,
        /// Whether this server has a reason of its own to hold the rule meanwhile.
        is_held: bool,
    },
    /// Held until a server without a baseline has learned which rules its site holds.
    Unverified,
    Held {
        /// How often the site will still look for parts of the rule that it can enforce.
        narrowing_count: u8,
    },
    Cleared,
}

#[derive(Debug, Default)]
pub(crate) struct Guard {
    /// Each rule's state, and when it entered it. The rule limit and the size of a query bound their number.
    rules: BTreeMap<RuleId, (GuardState, MonotonicTime)>,
    /// The rules that the site last reported as held, sorted.
    site_holds: Vec<RuleId>,
    first_round_time: Option<MonotonicTime>,
    /// Whether the site has reported its holds, or [`VERIFICATION_TIMEOUT`] has passed.
    is_verified: bool,
}

impl Guard {
    #[inline]
    pub(crate) fn is_held(&self, id: RuleId) -> bool {
        self.rules.get(&id).is_some_and(|(state, _)| match state {
            GuardState::Questioned { is_held, .. } => *is_held,
            GuardState::Unverified | GuardState::Held { .. } => true,
            GuardState::Cleared => false,
        })
    }

    pub(crate) fn is_questioned(&self, id: RuleId) -> bool {
        matches!(
            self.rules.get(&id),
            Some((GuardState::Questioned { .. }, _))
        )
    }

    /// Questions the rule of `candidate`, unless the site has decided on it. This server asks the
    /// site at `next_query_time`, if there is no verdict by then.
    fn question_rule(
        &mut self,
        now: MonotonicTime,
        candidate: &Candidate,
        next_query_time: MonotonicTime,
        is_held: bool,
    ) -> Option<Hold> {
        let rule = candidate.rule?;
        if matches!(
            self.rules.get(&rule),
            Some((GuardState::Held { .. } | GuardState::Cleared, _))
        ) {
            return None;
        }
        let candidate = Box::new(candidate.clone());
        self.set_state(
            now,
            rule,
            GuardState::Questioned {
                candidate,
                next_query_time,
                is_held,
            },
        )
    }

    /// Holds a rule because of this server's own history.
    pub(crate) fn record_local_collateral(
        &mut self,
        now: MonotonicTime,
        candidate: &Candidate,
    ) -> Option<Hold> {
        self.question_rule(now, candidate, now, true)
    }

    /// Takes note that a server has asked the site about a rule, which stays in its mode.
    pub(crate) fn record_query(
        &mut self,
        now: MonotonicTime,
        candidate: &Candidate,
    ) -> Option<Hold> {
        let is_held = self.is_held(candidate.rule?);
        self.question_rule(now, candidate, now + RETRY_INTERVAL, is_held)
    }

    /// Enforces `rule` until the site's verdict, if only this server's own history holds it.
    pub(crate) fn defer_to_site(&mut self, rule: RuleId) -> Option<Hold> {
        let Some((GuardState::Questioned { is_held, .. }, _)) = self.rules.get_mut(&rule) else {
            return None;
        };
        std::mem::take(is_held).then_some(Hold {
            rule,
            is_held: false,
        })
    }

    pub(crate) fn record_verdict(
        &mut self,
        now: MonotonicTime,
        rule: RuleId,
        is_held: bool,
    ) -> Option<Hold> {
        // A hold is final, so that servers which saw different verdicts converge on it.
        if let Some((GuardState::Held { .. }, _)) = self.rules.get(&rule) {
            return None;
        }
        self.set_state(
            now,
            rule,
            if is_held {
                GuardState::Held {
                    narrowing_count: NARROWING_RETRY_COUNT,
                }
            } else {
                GuardState::Cleared
            },
        )
    }

    /// Holds a new `rule` that this server has no baseline to check, if its site may hold it.
    pub(crate) fn record_unchecked_rule(&mut self, now: MonotonicTime, rule: RuleId) {
        if self.site_holds.binary_search(&rule).is_ok() {
            self.record_verdict(now, rule, true);
        } else if let Some((GuardState::Questioned { is_held, .. }, _)) = self.rules.get_mut(&rule)
        {
            *is_held = true;
        } else if !self.is_verified {
            (self.rules.entry(rule)).or_insert((GuardState::Unverified, now));
        }
    }

    /// Takes note of the `held_rules` of a status query, which a server with a baseline has listed.
    pub(crate) fn record_site_holds(&mut self, held_rules: &[RuleId]) {
        held_rules.clone_into(&mut self.site_holds);
        self.is_verified |= held_rules.len() < MAX_REPORTED_RULE_COUNT;
    }

    /// Releases the unchecked rules that the site does not hold, once that is known. Call it in every round.
    pub(crate) fn release_unverified_rules(&mut self, now: MonotonicTime) -> Vec<Hold> {
        self.is_verified |= now - *self.first_round_time.get_or_insert(now) >= VERIFICATION_TIMEOUT;
        let is_verified = self.is_verified;
        (self.rules)
            .extract_if(.., |_, (state, _)| {
                is_verified && matches!(state, GuardState::Unverified)
            })
            .map(|(rule, _)| Hold {
                rule,
                is_held: false,
            })
            .collect()
    }

    /// Returns the held rules for which the site should look for parts again, and counts the attempt.
    pub(crate) fn take_unnarrowed_rules(&mut self, now: MonotonicTime) -> Vec<RuleId> {
        (self.rules.iter_mut())
            .filter_map(|(id, (state, since))| match state {
                GuardState::Held { narrowing_count } if now - *since >= RETRY_INTERVAL => {
                    *narrowing_count = narrowing_count.checked_sub(1)?;
                    Some(*id)
                }
                _ => None,
            })
            .take(MAX_NARROWED_RULE_COUNT)
            .collect()
    }

    /// Takes note that the site enforces parts of the held `rule`.
    pub(crate) fn record_parts(&mut self, rule: RuleId) {
        if let Some((GuardState::Held { narrowing_count }, _)) = self.rules.get_mut(&rule) {
            *narrowing_count = 0;
        }
    }

    fn set_state(&mut self, now: MonotonicTime, rule: RuleId, state: GuardState) -> Option<Hold> {
        let was_held = self.is_held(rule);
        self.rules.insert(rule, (state, now));
        let is_held = self.is_held(rule);
        (is_held != was_held).then_some(Hold { rule, is_held })
    }

    /// Returns the candidates that this server should ask the site about now.
    pub(crate) fn iter_due_candidates(
        &self,
        now: MonotonicTime,
    ) -> impl Iterator<Item = &Candidate> {
        self.rules
            .values()
            .filter_map(move |(state, _)| match state {
                GuardState::Questioned {
                    candidate,
                    next_query_time,
                    ..
                } if *next_query_time <= now => Some(&**candidate),
                _ => None,
            })
            .take(MAX_CANDIDATE_COUNT)
    }

    /// Returns the rules that the site has decided to hold, in ascending order. If a tally cannot
    /// hold them all, `round` selects one page.
    pub(crate) fn list_held_rules(&self, round: u64) -> Vec<RuleId> {
        let held: Vec<_> = (self.rules.iter())
            .filter(|(_, (state, _))| matches!(state, GuardState::Held { .. }))
            .map(|(id, _)| *id)
            .collect();
        let pages = held.chunks(MAX_REPORTED_RULE_COUNT);
        (pages.max_by_key(|page| xxh3_64_with_seed(&page[0].number().to_le_bytes(), round)))
            .unwrap_or_default()
            .to_vec()
    }

    pub(crate) fn remove_rule(&mut self, id: RuleId) {
        self.rules.remove(&id);
    }

    /// Removes the state of rules that this server heard of but never received.
    pub(crate) fn remove_unknown_rules(
        &mut self,
        now: MonotonicTime,
        is_known: impl Fn(RuleId) -> bool,
    ) {
        self.rules
            .retain(|id, (_, since)| now - *since < UNKNOWN_RULE_RETENTION || is_known(*id));
    }
}
