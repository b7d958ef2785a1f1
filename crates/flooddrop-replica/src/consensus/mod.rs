//! One node's run of openraft, from its start to its failure or retirement.
//!
//! `journal/replica-consensus.md` explains the settings.

mod election;
mod leadership;
mod membership;
mod network;
mod proposer;
mod quorum_read;
mod state_machine;

use std::sync::Arc;
use std::time::Duration;

use futures_util::TryFutureExt;
use openraft::async_runtime::WatchReceiver;
use openraft::{Config, Instant, SnapshotPolicy};
use tokio::task::{JoinSet, spawn_blocking};

use self::network::NetworkFactory;
use self::state_machine::MachineAdapter;
pub(crate) use self::state_machine::{decode_machine, replay_log};
use crate::context::ReplicaContext;
use crate::control_feed::maintain_control_feed;
use crate::files::forward_files;
use crate::health::ReplicaAlert;
use crate::recovery::{LogPosition, Phase, RecoveryReport, monitor_diverged_agents};
use crate::service::{ConsensusPort, LogService, ServiceHandle};
use crate::storage::{Identity, Store};
use crate::transport::{RaftRequest, Response};
use crate::types::{Snapshot, TypeConfig};

pub(crate) type Raft = openraft::Raft<TypeConfig, MachineAdapter>;
pub(crate) type RaftMetrics = openraft::RaftMetrics<TypeConfig>;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const MIN_ELECTION_TIMEOUT_MS: u64 = 600;
const MAX_ELECTION_TIMEOUT_MS: u64 = 1000;
/// A follower grants no vote for this long after the leader's last message. openraft derives it.
const LEADER_LEASE: Duration = Duration::from_millis(MAX_ELECTION_TIMEOUT_MS);
/// A replica whose disk takes this long for one write no longer helps to commit in time.
const DISK_STALL_TIMEOUT: Duration = Duration::from_secs(5);
const COMPACTION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

fn build_raft_config() -> anyhow::Result<Config> {
    let config = Config {
        election_timeout_min: MIN_ELECTION_TIMEOUT_MS,
        election_timeout_max: MAX_ELECTION_TIMEOUT_MS,
        // openraft discards a response that takes longer than this, so it must exceed the round-trip
        // time. `send_heartbeats` sets the real interval.
        heartbeat_interval: MIN_ELECTION_TIMEOUT_MS - 1,
        enable_pre_vote: Some(true),
        // A restarted leader would otherwise campaign without a pre-vote.
        enable_leader_restore: Some(false),
        // A leader that hears no majority falls silent, so that it cannot block an election.
        quorum_loss_probe_interval: Some(2 * MAX_ELECTION_TIMEOUT_MS + 500),
        // `compact_log` goes by bytes; openraft can only count entries.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        install_snapshot_timeout: 120_000,
        max_payload_entries: 4096,
        backoff: Some("100ms 100ms 100ms".to_owned()),
        ..Config::default()
    };
    Ok(config.validate()?)
}

/// Whether this node has heard from a leader, or as the leader from a majority, within the lease.
pub(crate) fn has_live_leader(metrics: &RaftMetrics) -> bool {
    let last_contact = if metrics.state.is_leader() {
        if metrics.membership_config.voter_ids().eq([metrics.id]) {
            return true;
        }
        metrics.last_quorum_acked
    } else {
        metrics.last_leader_contact
    };
    last_contact.is_some_and(|time| time.elapsed() < LEADER_LEASE)
}

/// Whether this node has applied everything that a leader has reported as committed.
pub(crate) fn has_caught_up(metrics: &RaftMetrics) -> bool {
    metrics.cluster_committed.is_some() && metrics.last_applied >= metrics.cluster_committed
}

pub(crate) struct Member {
    pub(crate) raft: Raft,
    store: Store,
    service: ServiceHandle,
    /// The tokens at the start of the epoch. Empty if this member started from a later snapshot.
    base_tokens: Arc<flooddrop_log::TokenTable>,
}

impl Member {
    /// Starts Raft on `store`, and spawns the member's tasks into `tasks`.
    pub(crate) async fn start(
        context: &Arc<ReplicaContext>,
        store: Store,
        tasks: &mut JoinSet<anyhow::Result<()>>,
    ) -> anyhow::Result<Arc<Self>> {
        let identity = store.identity();
        let Snapshot {
            meta: applied,
            state,
        } = store.snapshot().unwrap_or_default();
        let machine = spawn_blocking(move || decode_machine(&state))
            .await?
            .inspect_err(|error| {
                context
                    .health
                    .report_fatal_error(format!("cannot decode the log's snapshot: {error}"));
            })?;
        let base_tokens = match applied.last_log_id {
            Some(log_id) if log_id.index == 0 => Arc::clone(machine.state().tokens()),
            _ => Arc::default(),
        };
        let (log_service, service, port) = LogService::new(context, identity.epoch, machine);
        let raft = Box::pin(Raft::new(
            identity.node_id,
            Arc::new(build_raft_config()?),
            NetworkFactory {
                peers: context.peers.clone(),
                identity,
                election_backoff: store.election_backoff().clone(),
            },
            store.clone(),
            MachineAdapter {
                service: service.clone(),
                store: store.clone(),
                applied,
            },
        ))
        .await?;
        tasks.spawn(log_service.run_thread(Arc::clone(context)));
        let member = Arc::new(Self {
            raft,
            store,
            service,
            base_tokens,
        });
        tasks.spawn(Arc::clone(&member).run_maintenance(Arc::clone(context), port));
        Ok(member)
    }

    /// Returns once this member can no longer write or acknowledge anything.
    pub(crate) async fn shut_down(&self) {
        // Both can fail only for a cause that has been logged already.
        drop(self.raft.shutdown().await);
        let store = self.store.clone();
        drop(spawn_blocking(move || store.close()).await);
    }

    pub(crate) fn identity(&self) -> Identity {
        self.store.identity()
    }

    pub(crate) fn store(&self) -> &Store {
        &self.store
    }

    pub(crate) fn service(&self) -> &ServiceHandle {
        &self.service
    }

    pub(crate) fn metrics(&self) -> RaftMetrics {
        self.raft.metrics().borrow_watched().clone()
    }

    /// Whether this node votes, has a live leader, and has applied an entry of that leader.
    pub(crate) fn is_ready(&self) -> bool {
        let metrics = self.metrics();
        self.is_voter()
            && has_live_leader(&metrics)
            && metrics
                .last_applied
                .is_some_and(|log_id| log_id.leader_id == metrics.vote.leader_id)
    }

    /// Whether this node has yet to receive the log's snapshot. Its polls would then take a large
    /// share of a slow link, and decide nothing.
    pub(crate) fn is_awaiting_snapshot(&self) -> bool {
        self.store.last_log_id().is_none()
    }

    /// Whether this node's promotion is complete. Until then its predecessor counts as a failure.
    pub(crate) fn is_voter(&self) -> bool {
        let metrics = self.metrics();
        let voter_sets = metrics.membership_config.membership().get_joint_config();
        !voter_sets.is_empty() && voter_sets.iter().all(|voters| voters.contains(&metrics.id))
    }

    pub(crate) fn build_report(&self) -> RecoveryReport {
        let (Identity { epoch, node_id, .. }, metrics) = (self.identity(), self.metrics());
        RecoveryReport {
            node_id,
            position: self
                .store
                .last_log_id()
                .map(|last_log_id| LogPosition { epoch, last_log_id }),
            voter_sets: metrics
                .membership_config
                .membership()
                .get_joint_config()
                .clone(),
            phase: Phase::Member {
                epoch,
                is_leader: metrics.state.is_leader() && has_live_leader(&metrics),
            },
        }
    }

    pub(crate) async fn handle_request(&self, request: RaftRequest) -> anyhow::Result<Response> {
        let raft = &self.raft;
        Ok(match request {
            RaftRequest::Append(request) | RaftRequest::Heartbeat(request) => {
                Response::Append(raft.append_entries(request).await?.into())
            }
            RaftRequest::PreVote(request) => {
                self.store.election_backoff().check_elapsed()?;
                Response::Vote(raft.pre_vote(request).await?)
            }
            RaftRequest::Vote(request) => Response::Vote(raft.vote(request).await?),
            RaftRequest::Snapshot { vote, snapshot } => {
                Response::Snapshot(raft.install_full_snapshot(vote, snapshot.into()).await?)
            }
            RaftRequest::TransferLeader(request) => {
                raft.handle_transfer_leader(request)
                    .map_ok(Response::TransferLeader)
                    .await?
            }
        })
    }

    async fn run_maintenance(
        self: Arc<Self>,
        context: Arc<ReplicaContext>,
        port: ConsensusPort,
    ) -> anyhow::Result<()> {
        tokio::select! {
            result = self.propose_commands(port, &context.peers) => result,
            result = self.send_heartbeats() => result,
            result = self.campaign_after_leases() => result,
            result = self.replace_failed_new_leaders(&context.peers) => result,
            result = self.replace_disconnected_leaders(&context.peers) => result,
            result = self.confirm_reads(&context.peers) => result,
            result = self.compact_log(context.min_compaction_bytes) => result,
            result = self.report_outdated_replicas(&context.peers) => result,
            result = monitor_diverged_agents(&self.service, &context.peers, &self.base_tokens) => result,
            result = forward_files(&self.service, &context) => result,
            result = maintain_control_feed(&self.service, &context) => result,
            () = self.step_down_when_unreachable(&context.peers) => Ok(()),
            () = self.log_disk_stalls() => Ok(()),
            () = self.promote_learners(&context.peers) => Ok(()),
        }
    }

    pub(crate) fn get_disk_alert(&self) -> Option<ReplicaAlert> {
        let duration = self.store.get_current_write_duration();
        (duration >= DISK_STALL_TIMEOUT).then(|| ReplicaAlert {
            code: ReplicaAlert::DISK_STALLED,
            message: format!(
                "a write to data_directory has not finished in {} s",
                duration.as_secs()
            ),
        })
    }

    async fn log_disk_stalls(&self) {
        loop {
            tokio::time::sleep(DISK_STALL_TIMEOUT).await;
            if let Some(alert) = self.get_disk_alert() {
                tracing::error!("{}", alert.message);
            }
        }
    }

    async fn send_heartbeats(&self) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            if self.raft.is_leader() {
                self.raft.trigger().heartbeat().await?;
            }
        }
    }

    /// Takes a snapshot once the entries after the last one outweigh it, so that the disk receives
    /// about twice the bytes of the entries.
    async fn compact_log(&self, min_compaction_bytes: usize) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(COMPACTION_CHECK_INTERVAL).await;
            let (size, metrics) = (self.store.size(), self.metrics());
            if size.bytes_after_snapshot < size.snapshot_bytes.max(min_compaction_bytes)
                || metrics.last_applied <= metrics.snapshot
            {
                continue;
            }
            self.build_snapshot().await?;
        }
    }

    async fn build_snapshot(&self) -> anyhow::Result<()> {
        let previous = self.metrics().snapshot;
        self.raft.trigger().snapshot().await?;
        let is_built = |later: &RaftMetrics| later.snapshot > previous;
        self.raft.wait(None).metrics(is_built, "snapshot").await?;
        // Entries since the previous snapshot stay in memory, for followers that lag a little.
        if let Some(previous) = previous {
            self.raft.trigger().purge_log(previous.index).await?;
        }
        Ok(())
    }
}
