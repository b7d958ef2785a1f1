//! Converts the log's batches and snapshots to events.

use std::time::Duration;

use flooddrop_core::{Action, FeatureLevel, Mode, MonotonicTime, Origin, Rule, RuleId, SiteId};
use flooddrop_log::{AppliedChange, Change, EncodedRule, LogState};

use super::{Enforcement, EnforcementContext};
use crate::local_rules::{EndCause, MAX_RUNNING_REPORT_AGE};
use crate::overrides::find_derived_match;
use crate::site_view::SiteView;
use crate::summary::Position;
use crate::suppressions::{ExpiredSuppressions, split_around};
use crate::withdrawals::is_auxiliary_suppression;
use crate::{EnforcementLevel, EventKind, PolicyChange};

/// Returns the automatic rules of `previous`, updated or not, that have ended in `state` or no longer
/// stop their flood at `site`. Each has the match of its local copies.
fn iter_stopped_rules<'a>(
    state: &'a LogState,
    previous: &'a LogState,
    site: SiteId,
) -> impl Iterator<Item = Rule> + 'a {
    // At level 1, the log too ends no local copy of an updated rule.
    let has_linked_updates = state.feature_level() > FeatureLevel::V1;
    let find_flood_action = move |rule: &EncodedRule| {
        let stops_flood = rule.decode_origin() == Origin::Automatic
            || has_linked_updates
                && rule.is_updated_automatic_rule()
                && rule.decode_mode_at(site) == Some(Mode::Enforce);
        stops_flood
            .then(|| rule.decode_match().0)
            .filter(|action| *action != Action::Allow)
    };
    let updated_ids = (state.rules().iter_changed_since(previous.rules()))
        .filter(move |rule| has_linked_updates && rule.decode_origin() == Origin::Operator)
        .map(EncodedRule::decode_id);
    let ids = state
        .rules()
        .iter_ended_since(previous.rules())
        .chain(updated_ids);
    ids.filter_map(move |id| {
        let rule = previous.rules().get(id)?;
        let action = find_flood_action(rule)?;
        let current_action = state.rules().get(id).and_then(find_flood_action);
        if current_action.is_some_and(|current| current == action || current == Action::Drop) {
            return None;
        }
        Some(Rule {
            matcher: find_derived_match(rule)?,
            ..rule.decode()
        })
    })
}

impl Enforcement {
    /// Enforces the snapshot that has replaced `previous`.
    pub(crate) fn apply_snapshot(&mut self, context: &mut EnforcementContext, previous: &LogState) {
        let state = context.state;
        for id in state.rules().iter_ended_since(previous.rules()) {
            self.unregister_rule(context, id);
        }
        self.merged_rules.clear();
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
        let ended_rules = iter_stopped_rules(state, previous, self.site).filter(|rule| {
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
        site: &SiteView,
        changes: Vec<AppliedChange>,
    ) {
        let (state, is_full) = (context.state, self.level == EnforcementLevel::Full);
        let mut needs_snapshot = false;
        self.events.reserve(if is_full { changes.len() } else { 0 });
        let mut ended_rules =
            AppliedChange::build_ended_rules(if is_full { &changes } else { &[] }).into_iter();
        for applied in changes {
            let position = Position::from(state.cursor()).with_revision(applied.revision);
            self.update_suppressions(state, &applied.change, position);
            if is_full {
                let revision = applied.revision;
                let ended_rule = applied.ends_rule().then(|| ended_rules.next()).flatten();
                if let Some(kind) = self.convert_change(context, applied, ended_rule) {
                    self.push_event(Some(revision), kind);
                }
            } else {
                let mut versions = applied.get_rule().into_iter().chain(&applied.previous);
                needs_snapshot |= matches!(applied.change, Change::Policy(..))
                    || versions.any(|rule| self.view_rules(state).enforces_global_rule(rule));
            }
        }
        self.copy_merged_rules(context, site);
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

    fn update_suppressions(&mut self, state: &LogState, change: &Change, position: Position) {
        match change {
            Change::Withdraw {
                suppression: Some(suppression),
                ..
            }
            | Change::Suppress(suppression)
                if !is_auxiliary_suppression(state, suppression) =>
            {
                self.suppressions.insert(suppression);
                (self.merged_rules).remove_overlapping_rules(&suppression.matcher);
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
        ended_rule: Option<EncodedRule>,
    ) -> Option<EventKind> {
        if let Change::Merge { merged_into, .. } = applied.change
            && let Some(rule) = &applied.previous
        {
            self.record_merge(context, rule, merged_into);
        }
        let end_rule = || {
            let rule = ended_rule?;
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
                let previous = applied.previous.as_ref();
                self.replaces_allowlist_entry |=
                    previous.is_some_and(EncodedRule::is_allowlist_entry);
                if applied.is_renewal
                    || previous.is_some_and(|previous| rule.is_renewal_of(previous))
                {
                    return Some(EventKind::Update(self.modes.attach_mode(rule)));
                }
                let entry = self.register_rule(context, rule);
                // No replica writes such an update, but its event alone would leave the filter as it is.
                if entry.rule.decode_origin() == Origin::Automatic {
                    self.push_mode_changes([PolicyChange::RuleMode(entry.clone())]);
                }
                return Some(EventKind::Update(entry));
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
