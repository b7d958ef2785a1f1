//! When a publisher proposes a rule to the log: creation, retries and renewals.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, RuleId};
use flooddrop_log::{LogState, RefusalKind, Reply};

/// A proposal without a reply is repeated after this time, with a fresh revision.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// The reply can overtake the stream, so the proposed rule is given this time to arrive.
const STREAM_DELAY: Duration = Duration::from_millis(500);
const STALE_RETRY_DELAY: Duration = Duration::from_millis(20);
const REFUSAL_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The log counts as full for this time after a refusal at a limit.
const FULL_LOG_DURATION: Duration = Duration::from_secs(4);
/// An attempt is forgotten this long after it could have been repeated.
const ATTEMPT_RETENTION: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
struct Attempt {
    retry_time: MonotonicTime,
    was_refused_at_limit: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Publisher {
    attempts: BTreeMap<RuleId, Attempt>,
    log_full_until: MonotonicTime,
}

/// Returns whether a proposal would change the log: no automatic rule covers `matcher`, or renewing
/// the one that does would gain a third of `ttl`.
pub(crate) fn needs_proposal(state: &LogState, matcher: &Match, ttl: Duration) -> bool {
    state.rules().find_covering(matcher).is_none_or(|covering| {
        covering
            .decode()
            .expires_at_unix_ms
            .is_some_and(|expiry_ms| {
                Duration::from_millis(expiry_ms.saturating_sub(state.time_ms())) <= ttl / 3 * 2
            })
    })
}

impl Publisher {
    pub(crate) fn is_log_full(&self, now: MonotonicTime) -> bool {
        now < self.log_full_until
    }

    pub(crate) fn can_attempt(&self, now: MonotonicTime, id: RuleId) -> bool {
        self.attempts
            .get(&id)
            .is_none_or(|attempt| attempt.retry_time <= now)
    }

    pub(crate) fn record_attempt(&mut self, now: MonotonicTime, id: RuleId) {
        self.attempts.entry(id).or_default().retry_time = now + REPLY_TIMEOUT;
    }

    /// Schedules the next attempt. Returns whether this is the rule's first refusal at a limit.
    pub(crate) fn handle_reply(&mut self, now: MonotonicTime, id: RuleId, reply: &Reply) -> bool {
        let refusal = reply.as_ref().err().map(|refusal| refusal.kind);
        let attempt = self.attempts.entry(id).or_default();
        attempt.retry_time = now
            + match refusal {
                Some(RefusalKind::Unavailable) => return false,
                None | Some(RefusalKind::Overloaded) => STREAM_DELAY,
                Some(RefusalKind::Stale) => STALE_RETRY_DELAY,
                Some(_) => REFUSAL_RETRY_DELAY,
            };
        let is_at_limit = refusal == Some(RefusalKind::RuleLimit);
        let was_at_limit = std::mem::replace(&mut attempt.was_refused_at_limit, is_at_limit);
        if is_at_limit {
            self.record_limit(now);
        }
        is_at_limit && !was_at_limit
    }

    /// Notes a refusal at a limit, after which the detector derives wider rules.
    pub(crate) fn record_limit(&mut self, now: MonotonicTime) {
        self.log_full_until = now + FULL_LOG_DURATION;
    }

    pub(crate) fn forget_old_attempts(&mut self, now: MonotonicTime) {
        self.attempts
            .retain(|_, attempt| now < attempt.retry_time + ATTEMPT_RETENTION);
    }
}
