//! The log's events. The record is written and synced first, then the mark, and then the filter changes.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, RuleId};
use flooddrop_log::{Change, ClientEvent, RefusalKind, Reply, RequestId};

use super::Node;
use crate::local_rules::EndCause;
use crate::storage::{is_routine, needs_sync};
use crate::{BatchKind, EnforcementLevel, Output, StorageCommand};

/// How long the reply to a saved write waits for this server and its site's routers.
const ENFORCEMENT_TIMEOUT: Duration = Duration::from_secs(2);

impl Node {
    /// Returns whether the queued outputs only store and apply a batch of renewals and expiries. The
    /// shell may then delay its storage commands and changes, until it has any others.
    pub fn has_only_routine_outputs(&self) -> bool {
        self.has_routine_batch
            && self.outputs.iter().all(|output| match output {
                Output::Apply(batch) => matches!(batch.kind, BatchKind::Incremental(_)),
                Output::Reply(..) | Output::Attack(_) => false,
                _ => true,
            })
    }

    pub(super) fn handle_log_event(&mut self, event: ClientEvent) {
        // A relay forwards before it does its own work.
        self.queue_link_commands();
        match event {
            ClientEvent::Batch {
                record,
                cursor,
                changes,
            } => {
                self.has_routine_batch = changes.iter().all(is_routine);
                let command = self.record_file.store_batch(record, self.log.state());
                self.queue_write(command);
                self.queue_write(
                    changes
                        .iter()
                        .any(needs_sync)
                        .then_some(StorageCommand::SyncRecords),
                );
                self.write_mark(cursor);
                self.log_update_time = self.clock.now;
                self.follow_log_id();
                if changes
                    .iter()
                    .any(|applied| matches!(applied.change, Change::Revocation(..)))
                {
                    self.update_revocations();
                }
                let (enforcement, mut context, site_view) = self.split_enforcement();
                enforcement.apply_batch(&mut context, site_view, changes);
            }
            ClientEvent::Snapshot {
                record,
                cursor,
                previous,
            } => {
                let command = self.record_file.store_snapshot(|| record.into());
                self.queue_write(command);
                self.queue_write(StorageCommand::SyncRecords);
                self.write_mark(cursor);
                self.log_update_time = self.clock.now;
                self.follow_log_id();
                self.update_revocations();
                self.enforce(|enforcement, context| enforcement.apply_snapshot(context, &previous));
            }
            ClientEvent::SigningKeyChanged => {
                let command = self.record_file.store_snapshot(|| self.log.state().into());
                self.queue_write(command);
            }
            ClientEvent::BarrierReached => self.raise_enforcement_level(EnforcementLevel::Full),
            ClientEvent::Reply { id, reply } => self.handle_reply(id, reply),
        }
    }

    /// A server without state follows its first peer. If that belonged to another fleet with the
    /// same keys, the overrides and local rules that it fetched came from there.
    pub(super) fn follow_log_id(&mut self) {
        let cursor = self.log.state().cursor();
        self.clock
            .lost_time
            .set_log_epoch(cursor.log_id, cursor.epoch);
        if self.site.set_log_id(cursor.log_id) && self.startup.is_unconfirmed_copy {
            self.enforcement
                .local_rules
                .end_rules(EndCause::Withdrawn, |_| true);
            self.enforcement
                .modes
                .overrides
                .discard_unconfirmed_registers();
            self.apply_overrides();
        }
    }

    /// Returns the time since a tick or a record last set the state's time, or else since the start,
    /// unless this server is connected.
    pub(super) fn measure_log_outage(&self, now: MonotonicTime) -> Option<Duration> {
        (!self.log.is_connected(now)).then(|| {
            let tick_age_ms = self.log.get_status(now).tick_age_ms;
            let tick_age = tick_age_ms.map_or(Duration::MAX, Duration::from_millis);
            tick_age.min(now - self.log_update_time)
        })
    }

    pub(super) fn update_revocations(&mut self) {
        let revoked: Vec<_> = self.log.state().revoked_servers().iter().copied().collect();
        self.site.set_revoked(&revoked);
        self.fleet.set_revoked(self.clock.now, &revoked);
    }

    /// Proposes the local rules among `ids` and renews the global ones, if this server publishes.
    pub(super) fn publish_rules(&mut self, ids: impl IntoIterator<Item = RuleId>) {
        let (now, local_rules) = (self.clock.now, &self.enforcement.local_rules);
        let retracted_ids = self.enforcement.list_retracted_rules(now, self.log.state());
        (self.publisher).queue_retractions(self.log.state(), retracted_ids);
        if self.enforcement.is_active()
            && self.log.is_connected(now)
            && (self.log.is_relay()
                || self
                    .site_view
                    .is_elected_publisher(self.site.local_server()))
        {
            let (detector, time) = (&self.detection.detector, self.clock.get_corrected_time());
            let sample_headers =
                |matcher: &_, count| detector.sample_matching_headers(time, matcher, count);
            self.counters.proposals_sent +=
                self.publisher
                    .publish_rules(now, &mut self.log, local_rules, ids, sample_headers);
            self.publisher.retract_rules(now, &mut self.log);
        }
    }

    fn handle_reply(&mut self, id: RequestId, reply: Reply) {
        if let Some(rule_id) = self.publisher.take_proposed_rule(id) {
            let refusal =
                self.publisher
                    .handle_reply(self.clock.now, rule_id, reply, &mut self.counters);
            if let Some((refusal, entry)) = refusal.zip(self.enforcement.local_rules.get(rule_id)) {
                self.enforcement.push_refusal((&entry.rule).into(), refusal);
            }
            return;
        }
        let reply = self.withdrawals.complete_reply(id, reply);
        self.flush_events();
        // The caller must find its write in the filter, and in the site's routes.
        if reply.is_ok() && self.find_missing_enforcement(&reply).is_some() {
            self.held_replies
                .push_back((self.clock.now + ENFORCEMENT_TIMEOUT, id, reply));
            return;
        }
        self.outputs.push_back(Output::Reply(id, reply));
    }

    /// Returns why the saved write of `reply` is not in force yet.
    fn find_missing_enforcement(&self, reply: &Reply) -> Option<&'static str> {
        if !self.is_ready() {
            Some("the change is saved, but this server is starting and does not enforce it yet")
        } else if self.is_awaiting_routers(reply) {
            Some(
                "the change is saved, but a router of this site has not received the changed routes yet",
            )
        } else {
            None
        }
    }

    /// Outputs the held replies whose writes are in force. One whose deadline passes before that
    /// becomes a refusal that leaves the outcome open.
    pub(super) fn release_held_replies(&mut self) {
        while let Some((deadline, _, reply)) = self.held_replies.front()
            && let cause = self.find_missing_enforcement(reply)
            && (cause.is_none() || *deadline <= self.clock.now)
            && let Some((_, id, mut reply)) = self.held_replies.pop_front()
        {
            if let Some(message) = cause {
                reply = Err(RefusalKind::Unavailable.with_message(message));
            }
            self.outputs.push_back(Output::Reply(id, reply));
        }
    }
}
