//! Converts the log's batches and snapshots to events.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, Origin, RuleId};
use flooddrop_log::{AppliedChange, Change, EncodedRule, LogState};

use super::{Enforcement, EnforcementContext};
use crate::local_rules::{EndCause, MAX_RUNNING_REPORT_AGE};
use crate::summary::Position;
use crate::suppressions::{ExpiredSuppressions, split_around};
use crate::{EnforcementLevel, EventKind, PolicyChange};

impl Enforcement {
    /// Enforces the snapshot that has replaced `previous`.
    pub(crate) fn apply_snapshot(&mut self, context: &mut EnforcementContext, previous: &LogState) {
        let state = context.state;
        for id in state.rules().iter_ended_since(previous.rules()) {
            self.unregister_rule(context, id);
        }
        self.suppressions.replace_state(state);
        self.apply_unseen_withdrawals(context.clock.now, state, previous);
        self.replace_rules(context, previous.rules());
    }

    /// Ends the local rules that overlap an automatic rule which ended between `previous` and the
    /// snapshot `state`. Its suppression may have ended too, so the snapshot shows no withdrawal.
    ///
    /// If that rule can have expired or been lost in a restore, a local rule whose flood is running
    /// stays: without a suppression, the site would derive it again.
    fn apply_unseen_withdrawals(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        previous: &LogState,
    ) {
        let position = Position::from(previous.cursor());
        if self.local_rules.len() == 0 || !state.cursor().has_reached(&previous.cursor()) {
            return;
        }
        let ended_rules = state
            .rules()
            .iter_ended_since(previous.rules())
            .filter_map(|id| previous.rules().get(id))
            .filter(|rule| rule.decode_origin() == Origin::Automatic)
            .map(EncodedRule::decode)
            .filter(|rule| {
                state
                    .find_covering_rule(&rule.matcher, rule.action)
                    .is_none()
            });
        for rule in ended_rules {
            let can_have_expired = rule
                .expires_at_unix_ms
                .is_some_and(|expiry_ms| expiry_ms <= state.time_ms())
                || state.has_diverged_from(&previous.cursor());
            // A live suppression ends and splits the rules that it overlaps by itself.
            let copies: Vec<_> = self
                .local_rules
                .iter_overlapping(&rule.matcher)
                .filter(|entry| {
                    let is_running = entry.get_idle_time(now) <= MAX_RUNNING_REPORT_AGE;
                    !(entry.position.is_after(position)
                        || self.suppressions.suppresses_match(&entry.rule.matcher)
                        || can_have_expired && is_running)
                })
                .cloned()
                .collect();
            for entry in copies {
                self.local_rules
                    .end_rule(entry.rule.id, EndCause::Withdrawn);
                let parts = split_around(&entry.rule.matcher, [&rule.matcher].into_iter());
                self.local_rules.insert_split_rules(&entry, parts);
            }
        }
    }

    /// Enforces `changes`, which the state already includes.
    pub(crate) fn apply_batch(
        &mut self,
        context: &mut EnforcementContext,
        changes: Vec<AppliedChange>,
    ) {
        let (state, is_full) = (context.state, self.level == EnforcementLevel::Full);
        let mut needs_snapshot = false;
        self.events.reserve(if is_full { changes.len() } else { 0 });
        for applied in changes {
            let position = Position::from(state.cursor()).with_revision(applied.revision);
            self.update_suppressions(&applied.change, position);
            if is_full {
                let revision = applied.revision;
                if let Some(kind) = self.convert_change(context, applied) {
                    self.push_event(Some(revision), kind);
                }
            } else {
                let mut versions = applied.get_rule().into_iter().chain(&applied.previous);
                needs_snapshot |= matches!(applied.change, Change::Policy(..))
                    || versions.any(|rule| self.view_rules(state).enforces_global_rule(rule));
            }
        }
        // Events without the drop rules' revisions would have gaps, so a snapshot stands for them.
        if needs_snapshot {
            self.replace_rules(context, state.rules());
        }
    }

    /// Ends the suppressions that run out during `outage`, the time since the log's last tick.
    pub(crate) fn apply_outage(&mut self, state: &LogState, outage: Duration) {
        self.suppressions.apply_outage(state, outage);
        self.store_expired_suppressions();
    }

    /// Ends the suppression `id` with `expiry_ms`, which has run out at a peer.
    pub(crate) fn expire_suppression(&mut self, state: &LogState, id: RuleId, expiry_ms: u64) {
        self.suppressions.record_expiry(state, id, expiry_ms);
        if self.suppressions.take_unstored_expiry() {
            self.local_rules.insert_suppression_tombstone(id, expiry_ms);
        }
    }

    pub(crate) const fn expired_suppressions(&self) -> &ExpiredSuppressions {
        self.suppressions.expired_times_ms()
    }

    fn store_expired_suppressions(&mut self) {
        if self.suppressions.take_unstored_expiry() {
            for (&id, &expiry_ms) in self.suppressions.expired_times_ms() {
                self.local_rules.insert_suppression_tombstone(id, expiry_ms);
            }
        }
    }

    /// Ends the suppressions of `state` that ran out in an earlier process.
    pub(crate) fn restore_expired_suppressions(&mut self, state: &LogState) {
        for suppression in state.suppressions().values() {
            let (id, expiry_ms) = (suppression.id, suppression.expires_at_unix_ms);
            if self.local_rules.has_suppression_tombstone(id, expiry_ms) {
                self.suppressions.record_expiry(state, id, expiry_ms);
            }
        }
    }

    /// Returns whether the suppression `id` applies at this server.
    pub(crate) fn has_suppression(&self, id: RuleId) -> bool {
        self.suppressions.contains(id)
    }

    fn update_suppressions(&mut self, change: &Change, position: Position) {
        match change {
            Change::Withdraw {
                suppression: Some(suppression),
                ..
            }
            | Change::Suppress(suppression) => {
                self.suppressions.insert(suppression);
                // The suppression may end in the same batch, so the local rules end now.
                let withdrawn = self.local_rules.withdraw_overlapping_rules(
                    &suppression.matcher,
                    &suppression.author,
                    position,
                );
                self.split_rules(&withdrawn);
            }
            Change::EndSuppression(id) => self.suppressions.remove(*id),
            _ => {}
        }
    }

    fn convert_change(
        &mut self,
        context: &mut EnforcementContext,
        applied: AppliedChange,
    ) -> Option<EventKind> {
        let mut end_rule = || {
            let rule = applied.build_event_rule()?;
            self.unregister_rule(context, rule.decode_id());
            Some(rule)
        };
        let change = match applied.change {
            Change::Withdraw { .. } => return end_rule().map(EventKind::Withdraw),
            Change::Expire(_) => return end_rule().map(EventKind::Expire),
            Change::Merge { merged_into, .. } => {
                return end_rule().map(|rule| EventKind::Merge { rule, merged_into });
            }
            Change::Create(rule) => {
                return Some(EventKind::Create(self.register_rule(context, rule)));
            }
            Change::Update(rule) => {
                return Some(EventKind::Update(self.register_rule(context, rule)));
            }
            Change::Policy(policy, author) => {
                self.apply_policy(context);
                let modes = self.modes.destinations().clone();
                PolicyChange::Replaced {
                    policy,
                    author,
                    modes,
                }
            }
            Change::Suppress(suppression) => PolicyChange::SuppressionStarted(*suppression),
            Change::EndSuppression(id) => PolicyChange::SuppressionEnded(id, applied.author),
            Change::Revocation(server, is_revoked) => {
                PolicyChange::Revocation(server, is_revoked, applied.author)
            }
            Change::Epoch { epoch, .. } => PolicyChange::Epoch(epoch),
            Change::Adopt { .. } => PolicyChange::Adoption(applied.author),
            Change::Setting(setting) => PolicyChange::Setting(setting, applied.author),
            Change::Replicas(replicas) => PolicyChange::Replicas(replicas),
        };
        Some(EventKind::Policy(Box::new(change)))
    }
}
