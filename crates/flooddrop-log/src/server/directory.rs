//! What a replica needs of the log to enroll hosts, and to keep the control allowlist current.

use std::collections::HashSet;
use std::sync::Arc;

use flooddrop_core::{Match, MonotonicTime, PeerIdentity, RequestKey, RuleId, StreamSigner};

use super::LogServer;
#[cfg(doc)]
use super::ServerConfig;
use crate::{DirectoryOperation, HostKeys, Refusal, Reply, RuleTable, SignedApplication};

/// A copy of the entries of [`crate::CONTROL_FEED`], which another thread can compare.
pub struct ControlFeed {
    ids: Vec<RuleId>,
    rules: RuleTable,
}

impl ControlFeed {
    /// Returns the operation that gives the feed exactly `entries`, unless it has them.
    pub fn plan_update(&self, mut entries: Vec<Match>) -> Option<DirectoryOperation> {
        let mut missing: HashSet<_> = entries.iter().cloned().collect();
        let mut removed = self.ids.clone();
        removed.retain(|id| {
            (self.rules.get(*id)).is_some_and(|rule| !missing.remove(&rule.decode_match().1))
        });
        entries.retain(|entry| missing.contains(entry));
        (entries.len() + removed.len() > 0).then_some(DirectoryOperation::UpdateControlFeed {
            added: entries,
            removed,
        })
    }
}

impl LogServer {
    /// Returns whether consensus accepts this replica's commands.
    pub const fn is_leader(&self) -> bool {
        self.leader_since.is_some()
    }

    /// Replaces [`ServerConfig::request_keys`] and [`ServerConfig::signer`], for a step of a rotation.
    pub fn set_keys(
        &mut self,
        now: MonotonicTime,
        request_keys: Vec<RequestKey>,
        signer: Arc<dyn StreamSigner>,
    ) {
        (self.config.request_keys, self.config.signer) = (request_keys, signer);
        self.sign_state();
        // A subscriber may no longer accept the key that has signed the retained batches.
        (self.fanout).publish_snapshot(now, self.machine.state(), Vec::new());
    }

    /// Copies the control allowlist.
    pub fn copy_control_feed(&self) -> ControlFeed {
        ControlFeed {
            ids: self.machine.list_control_rule_ids(),
            rules: self.state().rules().clone_without_index(),
        }
    }

    /// Returns the reply to a submission of [`Self::queue_own_submission`], once it is applied.
    pub fn find_reply(&self, request_id: u64) -> Option<Reply> {
        self.machine.get_cached_reply(request_id).cloned()
    }

    /// Checks the invitation of `application`, and returns the identity that it has enrolled.
    pub fn find_enrollment(
        &self,
        application: &SignedApplication,
    ) -> Result<Option<PeerIdentity>, Refusal> {
        self.machine.find_enrollment(application)
    }

    /// Returns which keys each agent has confirmed.
    pub const fn host_keys(&self) -> &HostKeys {
        self.machine.host_keys()
    }
}
