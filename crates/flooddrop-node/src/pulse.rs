//! Longer TTLs for a flood that returns soon after its rule expired.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime};
use flooddrop_log::Proposal;

use crate::MAX_LOCAL_RULES;
use crate::match_index::MatchIndex;

/// The local rules that expired most recently.
#[derive(Debug, Default)]
pub(crate) struct PulseHistory {
    /// The time of the expiry, and the rule's TTL.
    expiries: MatchIndex<(MonotonicTime, Duration)>,
    insertion_order: VecDeque<Match>,
}

impl PulseHistory {
    pub(crate) fn record_expiry(&mut self, now: MonotonicTime, matcher: &Match, ttl: Duration) {
        if self.expiries.insert(matcher.clone(), (now, ttl)).is_none() {
            self.insertion_order.push_back(matcher.clone());
        }
        if self.insertion_order.len() > MAX_LOCAL_RULES
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.expiries.remove(&oldest);
        }
    }

    /// Returns whether a rule that overlaps `matcher` has expired in the last `interval`.
    pub(crate) fn has_recent_expiry(
        &self,
        now: MonotonicTime,
        matcher: &Match,
        interval: Duration,
    ) -> bool {
        (self.expiries.iter_overlapping(matcher))
            .any(|(_, (expiry_time, _))| now - *expiry_time <= interval)
    }

    /// Returns the TTL of a new rule: twice that of an overlapping expired rule, provided that the
    /// longest TTL would have spanned the interval between the two pulses.
    pub(crate) fn compute_ttl(
        &self,
        now: MonotonicTime,
        matcher: &Match,
        policy_ttl: Duration,
    ) -> Duration {
        let max_ttl = policy_ttl.saturating_mul(Proposal::MAX_TTL_MULTIPLE);
        self.expiries
            .iter_overlapping(matcher)
            .filter(|(_, (expiry_time, ttl))| (now - *expiry_time).saturating_add(*ttl) <= max_ttl)
            .map(|(_, (_, ttl))| ttl.saturating_mul(2))
            .fold(policy_ttl, Duration::max)
            .min(max_ttl)
    }
}
