//! An operator's requests: writes to the log, and overrides that bypass it.

use std::time::Duration;

use flooddrop_core::{Author, MonotonicTime, ServerId};
use flooddrop_log::{Request, RequestId};
use flooddrop_site::RoundTrigger;

use super::Node;
use crate::enforcement::Enforcement;
use crate::overrides::find_derived_match;
use crate::{
    EnforcementLevel, Override, OverrideError, OverrideScope, OverrideTarget, StorageCommand,
};

impl Node {
    /// Returns whether the override `all` is set before this node has given the filter any rules. The
    /// data plane must then discard those that it has from an earlier process.
    pub fn overrides_inherited_rules(&self) -> bool {
        !self.enforcement.is_active() && self.enforcement.modes.overrides.disables_all()
    }

    /// Sends a request to the log. Exactly one [`crate::Output::Reply`] follows, within
    /// [`flooddrop_log::REQUEST_TIMEOUT`], or 2 s more on a server that is not ready. A withdrawal
    /// also takes a local rule's ID.
    pub fn submit_request(&mut self, now: MonotonicTime, request: Request) -> RequestId {
        self.begin_input(now);
        let local_rules = &self.enforcement.local_rules;
        let request_id = self
            .withdrawals
            .submit_request(now, &mut self.log, local_rules, request);
        self.finish_input();
        request_id
    }

    /// Sets an override. It applies here at once, and at the site's other servers within a round.
    pub fn set_override(
        &mut self,
        now: MonotonicTime,
        scope: OverrideScope,
        target: OverrideTarget,
        author: Author,
    ) -> Result<(), OverrideError> {
        let mut matcher = None;
        if let OverrideTarget::DisableRule(id) = target {
            let rule = self
                .enforcement
                .view_rules(self.log.state())
                .find_rule(id)
                // A stored rule can be disabled before the server enforces it.
                .or_else(|| self.log.state().rules().get(id).cloned())
                .ok_or(OverrideError::UnknownRule(id))?;
            matcher = find_derived_match(&rule);
        }
        let trusts_own_disk = (scope, target) == (OverrideScope::Server, OverrideTarget::TrustDisk);
        if trusts_own_disk && self.log.state().cursor().is_empty() {
            return Err(OverrideError::EmptyDisk);
        }
        let value = Override {
            scope,
            target,
            matcher,
            author,
            created_at_unix_ms: self.clock.convert_to_unix_ms(now),
        };
        self.enforcement
            .modes
            .overrides
            .set_override(value, self.build_override_stamp())?;
        self.begin_input(now);
        if target == OverrideTarget::TrustDisk {
            if scope == OverrideScope::Site {
                let overrides = &mut self.enforcement.modes.overrides;
                overrides.record_trust_age(now, Duration::ZERO);
            }
            self.trust_disk();
        }
        self.finish_override_request(scope, target);
        Ok(())
    }

    /// Clears an override.
    pub fn clear_override(
        &mut self,
        now: MonotonicTime,
        scope: OverrideScope,
        target: OverrideTarget,
    ) -> Result<(), OverrideError> {
        self.enforcement.modes.overrides.clear_override(
            scope,
            target,
            self.build_override_stamp(),
        )?;
        self.begin_input(now);
        self.finish_override_request(scope, target);
        Ok(())
    }

    const fn build_override_stamp(&self) -> (u64, ServerId) {
        (self.site_view.status.round + 1, self.identity.server)
    }

    fn finish_override_request(&mut self, scope: OverrideScope, target: OverrideTarget) {
        self.apply_overrides();
        if scope == OverrideScope::Site {
            self.send_override_write(target);
            self.site
                .request_round(self.clock.now, RoundTrigger::Override);
        }
        self.finish_input();
    }

    pub(super) fn store_overrides(&mut self) {
        let bytes = self
            .enforcement
            .modes
            .overrides
            .encode_registers(self.identity.site);
        self.queue_write(StorageCommand::WriteOverrides(bytes.into()));
    }

    /// Stores and enforces the overrides after a change.
    pub(super) fn apply_overrides(&mut self) {
        self.store_overrides();
        self.enforce(Enforcement::apply_overrides);
        let overrides = &self.enforcement.modes.overrides;
        if overrides.trusts_disk_since(self.clock.now, self.startup.start_time) {
            self.trust_disk();
        }
    }

    fn trust_disk(&mut self) {
        if !self.log.state().cursor().is_empty() {
            self.startup.override_wait = None;
            self.raise_enforcement_level(EnforcementLevel::Full);
        }
    }
}
