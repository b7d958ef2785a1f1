//! Raises the enforcement level, as the mark, the peers' reports or the log permit.

use std::collections::BTreeSet;

use flooddrop_log::Cursor;
use flooddrop_site::DatagramSize;

use super::Node;
use crate::message::Message;
use crate::startup::{Mark, SiteSize};
use crate::{EnforcementLevel, StorageCommand};

impl Node {
    /// Asks the peers for their state. A server that is connected to the log first waits for its
    /// barrier, which spares a starting fleet the requests.
    pub(super) fn request_state_reports(&mut self) {
        let (now, control) = (self.clock.now, &self.site_view.control);
        if !self.is_ready() && (!self.log.is_connected(now) || now >= self.startup.barrier_deadline)
        {
            let site_counts = [control.report_count, control.totals.ready_count];
            for peer in self
                .startup
                .list_due_requests(now, self.log.state().cursor(), site_counts)
            {
                let request = Message::StateRequest(self.log.state().cursor().into());
                self.send_messages(peer, DatagramSize::Small, &[request]);
            }
        }
    }

    /// Returns whether this server is still fetching its site's overrides, which takes at most 800 ms
    /// from its start. It enforces nothing meanwhile.
    pub const fn is_waiting_for_overrides(&self) -> bool {
        self.startup.override_wait.is_some()
    }

    pub(super) fn apply_reboot_rule(&mut self) {
        if let Some(wait) = self.startup.override_wait.take_if(|wait| {
            self.clock.now >= wait.get_deadline(&self.site_view)
                || wait.is_current(self.enforcement.modes.overrides.get_site_version())
        }) {
            self.raise_enforcement_level(wait.deferred_level);
        }
        if !self.is_ready() {
            let state = self.log.state();
            let estimate = SiteSize::Estimated(self.peer_addresses.addresses.len());
            let site_size = state
                .get_site_size(self.identity.site)
                .map_or(estimate, SiteSize::Committed);
            let now = self.clock.now;
            let diverged_from = self.log.get_status(now).diverged_from;
            let members = (state.iter_site_members(self.identity.site))
                .map(|members| members.map(|host| host.server).collect::<BTreeSet<_>>());
            let is_member = |server| members.as_ref().is_none_or(|it| it.contains(&server));
            let level = (self.startup).decide_level(
                now,
                state.cursor(),
                diverged_from,
                site_size,
                is_member,
            );
            self.raise_enforcement_level(level);
        }
    }

    pub(super) fn raise_enforcement_level(&mut self, level: EnforcementLevel) {
        if let Some(wait) = &mut self.startup.override_wait {
            wait.deferred_level = wait.deferred_level.max(level);
        } else if level > self.enforcement.level() {
            if std::mem::take(&mut self.startup.is_unconfirmed_copy) {
                let command = self.record_file.resume_writes(self.log.state());
                self.queue_write(command);
                if self.enforcement.modes.overrides.confirm_registers() {
                    self.store_overrides();
                }
            }
            // An earlier process may have been killed between a write and its sync.
            self.queue_write(StorageCommand::SyncRecords);
            self.enforcement
                .restore_expired_suppressions(self.log.state());
            self.enforce(|enforcement, context| enforcement.raise_level(context, level));
            self.write_mark(self.log.state().cursor());
        }
    }

    pub(super) fn write_mark(&mut self, cursor: Cursor) {
        if self.enforcement.is_active() {
            let mark = Mark {
                cursor,
                is_confirmed: self.is_ready(),
            };
            self.startup.mark = Some(mark);
            self.queue_write(StorageCommand::WriteMark(mark.encode().into()));
        }
    }
}
