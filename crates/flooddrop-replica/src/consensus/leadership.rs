//! Transfers the leadership before a shutdown, and when the leader's port is unreachable.
//!
//! Raft needs only the connections that the leader opens. Writes, forwarded or not, and join requests
//! arrive on connections that others open, so Raft alone would keep a leader that can take none.

use std::time::Duration;

use anyhow::Context;
use flooddrop_core::ServerId;
use tokio::time::{Instant, sleep};

use super::{HEARTBEAT_INTERVAL, Member, RaftMetrics, has_live_leader};
use crate::transport::{Peers, Request};

/// Every member polls every replica ten times in this interval, for its quorum reads.
const INBOUND_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a leader stays although it is unreachable. After a partition, followers need this time
/// to connect again.
const STEP_DOWN_DELAY: Duration = Duration::from_secs(1);
/// The pause after a transfer, so that a leader that nobody can replace still commits.
const STEP_DOWN_BACKOFF: Duration = Duration::from_secs(10);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);

impl Member {
    pub(super) async fn step_down_when_unreachable(&self, peers: &Peers) {
        let own_server = self.identity().node_id.server;
        let mut deadline = Instant::now() + STEP_DOWN_DELAY;
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let callers = peers.iter().filter(|peer| {
                peer.server() == own_server || peer.has_called_within(INBOUND_TIMEOUT)
            });
            let (is_reachable, metrics) =
                (callers.count() > peers.replica_count() / 2, self.metrics());
            if is_reachable || !metrics.state.is_leader() || !has_live_leader(&metrics) {
                deadline = Instant::now() + STEP_DOWN_DELAY;
            } else if Instant::now() >= deadline {
                tracing::warn!(
                    "most replicas cannot connect to this leader's peer port; stepping down"
                );
                self.transfer_leadership().await;
                sleep(STEP_DOWN_BACKOFF).await;
            }
        }
    }

    /// If this node leads, asks the most current other voter to take over, and waits briefly.
    pub(crate) async fn transfer_leadership(&self) {
        self.transfer_leadership_among(|_| true).await;
    }

    /// Asks the leader to hand over to this node.
    pub(crate) async fn request_leadership(&self, peers: &Peers) -> anyhow::Result<()> {
        let leader = self
            .metrics()
            .current_leader
            .filter(|_| self.is_ready())
            .context("this replica is not ready, or knows no leader")?;
        let request = peers
            .get_peer(leader.server)?
            .send_request(&Request::YieldLeadership);
        request.await.map(drop)
    }

    /// Like [`Self::transfer_leadership`], but only to a voter for which `is_candidate` holds.
    pub(crate) async fn transfer_leadership_among(&self, is_candidate: impl Fn(ServerId) -> bool) {
        let metrics = self.metrics();
        let Some(matched_log_ids) = &metrics.replication else {
            return;
        };
        let voters = metrics.membership_config.voter_ids();
        let other_voters = voters.filter(|id| *id != metrics.id && is_candidate(id.server));
        if let Some(target) = other_voters.max_by_key(|id| matched_log_ids.get(id))
            && self.raft.trigger().transfer_leader(target).await.is_ok()
        {
            let has_stepped_down = |later: &RaftMetrics| !later.state.is_leader();
            // After a timeout, the others hold an ordinary election.
            let wait = self.raft.wait(Some(TRANSFER_TIMEOUT));
            drop(wait.metrics(has_stepped_down, "transfer").await);
        }
    }
}
