//! The publishing duty. A site's relays hold it, and so does one other server, elected in each round.
//!
//! All holders propose at once, and the log makes one rule of their proposals. Waiting for a
//! holder's acknowledgement before another takes over would cost two WAN round trips.

use std::time::Duration;

use flooddrop_core::{Action, Origin, Rule, RuleId};
use flooddrop_log::{Effect, EncodedRule, Operation, Outcome, Proposal, RefusalKind, Reply};

use super::Node;
use crate::publisher::needs_proposal;
use crate::{EnforcementLevel, EventKind};

/// A rule that the log lacks is proposed for this long after its flood was last reported, which
/// spans a change of leader. A site that reconnects later publishes nothing.
const MAX_REPORT_AGE: Duration = Duration::from_secs(5);

impl Node {
    fn is_publisher(&self) -> bool {
        // The elected server changes too often to back off, so it leaves a full log to the relays.
        let is_elected = !self.control.is_log_full
            && self
                .control
                .publisher
                .is_some_and(|candidate| candidate.server == self.identity.server);
        self.gate.level() > EnforcementLevel::None
            && self.log.is_connected(self.now)
            && (is_elected || self.log.is_relay())
    }

    /// Proposes the local rules that the log lacks or would renew.
    pub(super) fn publish_local_rules(&mut self) {
        if self.local_rules.len() > 0 && self.is_publisher() {
            let ids: Vec<_> = self.local_rules.iter().map(|entry| entry.rule.id).collect();
            for id in ids {
                self.publish_rule(id);
            }
        }
    }

    /// Proposes a local rule, or renews a global one whose flood this round reported, if that is
    /// this server's duty and would change the log.
    pub(super) fn publish_rule(&mut self, id: RuleId) {
        if self.is_publisher()
            && self.publisher.can_attempt(self.now, id)
            && let Some(proposal) = self.build_proposal(id)
        {
            self.counters.proposals_sent += 1;
            self.publisher.record_attempt(self.now, id);
            let request_id = self
                .log
                .submit(self.now, Operation::Propose(proposal).into());
            self.proposals_in_flight.insert(request_id, id);
        }
    }

    fn build_proposal(&self, id: RuleId) -> Option<Proposal> {
        let state = self.log.state();
        let build = |rule: &Rule, ttl: Duration| {
            let policy_ttl = state.policy().rule_ttl;
            let ttl = ttl.clamp(
                policy_ttl,
                policy_ttl.saturating_mul(Proposal::MAX_TTL_MULTIPLE),
            );
            (rule.action == Action::Drop
                && rule.origin == Origin::Automatic
                && needs_proposal(state, &rule.matcher, ttl))
            .then(|| Proposal {
                matcher: rule.matcher.clone(),
                ttl,
                evidence: rule.evidence.clone(),
            })
        };
        let Some(entry) = self.local_rules.get(id) else {
            return build(&state.rules().get(id)?.decode(), Duration::ZERO);
        };
        let idle_time = entry.get_idle_time(self.now);
        // Only a report of this round renews, or the global rule would outlast its TTL.
        let is_reported = idle_time.is_zero()
            || idle_time <= MAX_REPORT_AGE.min(entry.ttl / 2)
                && state.rules().find_covering(&entry.rule.matcher).is_none();
        is_reported.then(|| build(&entry.rule, entry.ttl))?
    }

    pub(super) fn handle_proposal_reply(&mut self, id: RuleId, reply: Reply) {
        let is_first_refusal = self.publisher.handle_reply(self.now, id, &reply);
        match reply {
            Ok(Outcome {
                effect: Effect::Merged(_),
                ..
            }) => self.counters.proposals_merged += 1,
            Err(refusal) if refusal.kind == RefusalKind::RuleLimit => {
                self.counters.proposals_refused += 1;
                if is_first_refusal && let Some(entry) = self.local_rules.get(id) {
                    let rule = EncodedRule::from(&entry.rule);
                    self.push_event(
                        None,
                        EventKind::Refuse {
                            rule,
                            refusal: Box::new(refusal),
                        },
                    );
                }
            }
            _ => {}
        }
    }
}
