//! The leader's side of rejoining: it admits a new node ID as a learner, and once that has caught
//! up, swaps it for the replica's previous ID. The voters are always one ID per replica.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, ensure};
use flooddrop_core::ServerId;
use openraft::{ChangeMembers, EmptyNode};

use super::{Member, RaftMetrics};
use crate::transport::{Peer, Peers};
use crate::types::NodeId;

const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Below the transport's timeout, so that a leader without a quorum refuses in time.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);
/// Together with [`ADMISSION_TIMEOUT`], below the transport's timeout.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(800);
const MIN_REFRESH_BYTES: usize = 256 << 10;

impl Member {
    /// Handles a join request. Success proves that a majority without `node_id` holds every
    /// committed entry, so the sender may discard its unvalidated log.
    pub(crate) async fn admit_learner(
        &self,
        node_id: NodeId,
        sender_epoch: Option<u64>,
    ) -> anyhow::Result<()> {
        let metrics = self.metrics();
        ensure!(
            metrics.state.is_leader(),
            "node {} is not the leader",
            metrics.id
        );
        let membership = metrics.membership_config.membership();
        let is_same_epoch = sender_epoch == Some(self.identity().epoch);
        if is_same_epoch && membership.get_node(&node_id).is_some() {
            return Ok(());
        }
        if membership.get_node(&node_id).is_none() {
            self.refresh_snapshot().await?;
        }
        let commit = async {
            if sender_epoch.is_some() && !is_same_epoch {
                // The sender only needs proof that this epoch is live. It returns under a new ID.
                return Ok(self.raft.write_blank().await?);
            }
            // openraft refuses an earlier change, and logs that as an error.
            (self.raft.wait(None))
                .metrics(has_committed_in_term, "an entry of this term is committed")
                .await?;
            let superseded_ids = membership
                .non_write_voter_ids()
                .filter(|id| id.server == node_id.server && *id != node_id);
            let changes = vec![
                ChangeMembers::RemoveNodes(superseded_ids.collect()),
                ChangeMembers::AddNodes([(node_id, EmptyNode {})].into()),
            ];
            let changes = ChangeMembers::Batch(changes);
            anyhow::Ok(self.raft.change_membership(changes, false).await?)
        };
        tokio::time::timeout(ADMISSION_TIMEOUT, commit)
            .await
            .context("no majority responded")??;
        Ok(())
    }

    /// A learner copies the snapshot and the entries after it, which may be as large again. This
    /// replaces them with a new snapshot if that saves much of the transfer.
    async fn refresh_snapshot(&self) -> anyhow::Result<()> {
        let size = self.store.size();
        if size.bytes_after_snapshot >= MIN_REFRESH_BYTES.max(size.snapshot_bytes / 8) {
            // openraft ignores the request while it builds a snapshot, which may be an older one.
            let last_applied = self.metrics().last_applied;
            let refresh = async {
                self.build_snapshot().await?;
                if self.metrics().snapshot < last_applied {
                    self.build_snapshot().await?;
                }
                anyhow::Ok(())
            };
            // After the timeout, the learner copies the entries instead.
            if let Ok(result) = tokio::time::timeout(REFRESH_TIMEOUT, refresh).await {
                result?;
            }
        }
        Ok(())
    }

    /// Returns the configured replicas and Raft members that may run an earlier release.
    pub(crate) fn list_outdated_replicas(&self, peers: &Peers) -> Vec<ServerId> {
        let membership = self.metrics().membership_config;
        let members = membership.nodes().map(|(id, _)| id.server);
        let servers: BTreeSet<_> = peers.iter().map(Peer::server).chain(members).collect();
        servers
            .into_iter()
            .filter(|server| !peers.is_upgraded(*server))
            .collect()
    }

    /// Keeps the log server from raising the feature level above that of any replica.
    pub(super) async fn report_outdated_replicas(&self, peers: &Peers) -> anyhow::Result<()> {
        let mut reported = Vec::new();
        loop {
            let replicas = self.list_outdated_replicas(peers);
            if replicas != reported {
                reported.clone_from(&replicas);
                let job = self
                    .service
                    .run_job(|server, _| server.set_outdated_replicas(replicas));
                job.await?;
            }
            tokio::time::sleep(MEMBERSHIP_CHECK_INTERVAL).await;
        }
    }

    pub(super) async fn promote_learners(&self, peers: &Peers) {
        loop {
            tokio::time::sleep(MEMBERSHIP_CHECK_INTERVAL).await;
            let Some(voters) = choose_voters(&self.metrics(), peers) else {
                continue;
            };
            tracing::info!(?voters, "changing the voters");
            if let Err(error) = self.raft.change_membership(voters, false).await {
                tracing::debug!(%error, "the membership change will be retried");
            }
        }
    }
}

/// Returns whether an entry of the current leader is committed, as a membership change requires.
fn has_committed_in_term(metrics: &RaftMetrics) -> bool {
    (metrics.cluster_committed).is_some_and(|log_id| log_id.leader_id == metrics.vote.leader_id)
}

/// Returns the voters to which this node, as the leader, should change now.
fn choose_voters(metrics: &RaftMetrics, peers: &Peers) -> Option<BTreeSet<NodeId>> {
    let matched_log_ids = metrics.replication.as_ref()?;
    let stored = &metrics.membership_config;
    if *stored != metrics.committed_membership_config || !has_committed_in_term(metrics) {
        return None;
    }
    let mut voters = match stored.membership().get_joint_config().as_slice() {
        [voters] => voters.clone(),
        // An earlier leader failed between the two steps of a change.
        voter_sets => return voter_sets.last().cloned(),
    };
    let has_caught_up = |id: &NodeId| {
        matched_log_ids
            .get(id)
            .is_some_and(|matched| matched >= stored.log_id())
    };
    let learners: Vec<_> = stored
        .membership()
        .non_write_voter_ids()
        .filter(has_caught_up)
        .collect();
    for learner in &learners {
        voters.retain(|voter| voter.server != learner.server);
        voters.insert(*learner);
    }
    let voter_count = voters.len();
    // A replica that the configuration no longer lists stays until its replacement can vote.
    if peers
        .iter()
        .all(|peer| voters.iter().any(|voter| voter.server == peer.server()))
    {
        voters.retain(|voter| peers.get_peer(voter.server).is_ok());
    }
    (!learners.is_empty() || voters.len() < voter_count).then_some(voters)
}
