//! Applies the log's stream: the record is written first, then the mark, then the filter changes.

use flooddrop_core::ServerId;
use flooddrop_log::{AppliedChange, Change, ClientEvent, Outcome, Reply, RequestId};

use super::Node;
use crate::suppressions::SuppressionIndex;
use crate::{EnforcementLevel, EventKind, Output, PolicyChange};

/// A local rule has one version, and its end counts as the next.
const ENDED_LOCAL_RULE_VERSION: u32 = 2;

impl Node {
    pub(super) fn handle_log_event(&mut self, event: ClientEvent) {
        // A relay forwards before it does its own work.
        self.queue_link_commands();
        match event {
            ClientEvent::Batch {
                record,
                cursor,
                changes,
            } => {
                let command = self.record_file.store_batch(record, self.log.state());
                self.queue_write(command);
                self.write_mark(cursor);
                self.apply_batch(changes);
            }
            ClientEvent::Snapshot {
                record,
                cursor,
                previous,
            } => {
                for id in self
                    .log
                    .state()
                    .rules()
                    .iter_ended_since(previous.rules())
                    .collect::<Vec<_>>()
                {
                    self.unregister_rule(id);
                }
                self.register_global_rules(previous.rules());
                drop(previous);
                let command = self.record_file.store_snapshot(|| record);
                self.queue_write(command);
                self.write_mark(cursor);
                self.suppressions = SuppressionIndex::from_state(self.log.state());
                self.update_revocations();
                self.enforce_all_rules();
            }
            ClientEvent::BarrierReached => self.raise_enforcement_level(EnforcementLevel::Full),
            ClientEvent::Reply { id, reply } => self.handle_reply(id, reply),
        }
    }

    fn apply_batch(&mut self, changes: Vec<AppliedChange>) {
        let is_full = self.gate.level() == EnforcementLevel::Full;
        let (mut changes_policy, mut changes_allowlist) = (false, false);
        if is_full {
            self.events.reserve(changes.len());
        }
        for applied in changes {
            match &applied.change {
                Change::Withdraw {
                    suppression: Some(suppression),
                    ..
                }
                | Change::Suppress(suppression) => {
                    self.suppressions.insert(suppression);
                    // The suppression may end in the same batch, so the twins end now.
                    self.local_rules.withdraw_twins(&suppression.matcher);
                }
                Change::EndSuppression(id) => self.suppressions.remove(*id),
                Change::Policy(..) => changes_policy = true,
                Change::Revocation(..) => self.update_revocations(),
                _ => {}
            }
            if is_full {
                let revision = applied.revision;
                if let Some(kind) = self.convert_change(applied) {
                    self.push_event(Some(revision), kind);
                }
            } else {
                let mut versions = applied.get_rule().into_iter().chain(&applied.previous);
                changes_allowlist |= versions.any(|rule| self.is_global_rule_enforced(rule));
            }
        }
        // Events without the drop rules' revisions would have gaps, so a snapshot stands for them.
        if !is_full && (changes_policy || changes_allowlist) {
            self.enforce_all_rules();
        } else if changes_policy {
            self.withdraw_forbidden_rules();
        }
    }

    fn convert_change(&mut self, applied: AppliedChange) -> Option<EventKind> {
        let mut end_rule = || {
            let rule = applied.build_event_rule()?;
            self.unregister_rule(rule.decode_id());
            Some(rule)
        };
        let change = match applied.change {
            Change::Withdraw { .. } => return end_rule().map(EventKind::Withdraw),
            Change::Expire(_) => return end_rule().map(EventKind::Expire),
            Change::Merge { merged_into, .. } => {
                return end_rule().map(|rule| EventKind::Merge { rule, merged_into });
            }
            Change::Create(rule) => return Some(EventKind::Create(self.register_rule(rule))),
            Change::Update(rule) => return Some(EventKind::Update(self.register_rule(rule))),
            Change::Policy(policy, author) => {
                self.detector.set_policy(&policy);
                self.modes = self.compute_modes();
                PolicyChange::Replaced {
                    policy,
                    author,
                    modes: self.modes.clone(),
                }
            }
            Change::Suppress(suppression) => PolicyChange::SuppressionStarted(*suppression),
            Change::EndSuppression(id) => PolicyChange::SuppressionEnded(id),
            Change::Revocation(server, is_revoked) => PolicyChange::Revocation(server, is_revoked),
            Change::Epoch { epoch, .. } => PolicyChange::Epoch(epoch),
            Change::Adopt { .. } => PolicyChange::Adoption,
            Change::Replicas(replicas) => PolicyChange::Replicas(replicas),
        };
        Some(EventKind::Policy(Box::new(change)))
    }

    pub(super) fn update_revocations(&mut self) {
        let revoked: Vec<ServerId> = self
            .configured_revocations
            .iter()
            .chain(self.log.state().revoked_servers())
            .copied()
            .collect();
        self.site.set_revoked(&revoked);
    }

    fn handle_reply(&mut self, id: RequestId, mut reply: Reply) {
        if let Some(rule_id) = self.proposals_in_flight.remove(&id) {
            return self.handle_proposal_reply(rule_id, reply);
        }
        if let Some(rule_id) = self.local_withdrawals.remove(&id) {
            reply = reply.map(|outcome| Outcome {
                rule: Some((rule_id, ENDED_LOCAL_RULE_VERSION)),
                ..outcome
            });
        }
        // The caller must find its write in the filter.
        self.flush_events();
        self.outputs.push_back(Output::Reply(id, reply));
    }
}
