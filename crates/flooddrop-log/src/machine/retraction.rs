//! A site's request to end an automatic rule early.
//!
//! Most reports of a flood never reach the state machine, so it cannot know which sites need a rule.
//! A retraction therefore only moves the expiry close. Any site that has the flood then finds the
//! rule due, and renews it. Nothing is suppressed.

use std::time::Duration;

use flooddrop_core::{Origin, Rule, RuleId};

use super::StateMachine;
use crate::{Effect, EncodedRule, LogState, Outcome, Reply, Submission};

/// The time that other sites have to renew a retracted rule. At round trips of 300 ms, the retraction
/// reaches them in up to 0.8 s, their next report takes up to 0.4 s, and its proposal up to 0.3 s.
pub const RETRACTION_DELAY: Duration = Duration::from_millis(1500);

impl LogState {
    /// Returns whether `rule` expires no later than a retraction would now make it.
    pub fn is_expiry_imminent(&self, rule: &Rule) -> bool {
        (rule.expires_at_unix_ms)
            .is_some_and(|time_ms| time_ms <= self.compute_expiry_ms(RETRACTION_DELAY))
    }
}

impl StateMachine {
    pub(super) fn retract_rule(&mut self, id: RuleId, submission: &Submission) -> Reply {
        self.check_proposal_age(submission, RETRACTION_DELAY)?;
        let rule = (self.state.rules().get(id).map(EncodedRule::decode)).filter(|rule| {
            rule.origin == Origin::Automatic && !self.state.is_expiry_imminent(rule)
        });
        let Some(rule) = rule else {
            return Ok(Outcome {
                effect: Effect::Covered,
                ..self.build_outcome(None)
            });
        };
        let rule = self.renew_rule(rule, self.state.compute_expiry_ms(RETRACTION_DELAY));
        Ok(self.build_outcome(Some((rule.id, rule.version))))
    }
}
