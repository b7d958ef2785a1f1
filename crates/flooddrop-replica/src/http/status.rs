//! The body of `GET /v1/status`.

use flooddrop_core::ServerId;
use flooddrop_log::ServerStatistics;
use flooddrop_net::KeyGenerations;
use serde::Serialize;

use crate::consensus::{Member, has_live_leader};
use crate::health::ReplicaAlert;
use crate::recovery::Lifecycle;
use crate::transport::Peers;

#[derive(Debug, Default, Serialize)]
#[expect(clippy::struct_excessive_bools, reason = "the API defines these keys")]
pub(crate) struct Status {
    pub(crate) ready: bool,
    pub(crate) not_ready_reason: Option<String>,
    pub(crate) alerts: Vec<ReplicaAlert>,
    #[serde(flatten)]
    pub(crate) keys: KeyGenerations,
    pub(crate) revision: u64,
    pub(crate) log_connected: bool,
    pub(crate) is_leader: bool,
    pub(crate) is_voter: bool,
    /// The replicas that this one has not seen running this release.
    pub(crate) outdated_replicas: Vec<ServerId>,
    pub(crate) node_id: Option<String>,
    pub(crate) epoch: u64,
    pub(crate) term: u64,
    /// The running hash up to `revision`. It is equal on all replicas at that revision.
    pub(crate) log_hash: Option<String>,
    pub(crate) rule_count: usize,
    pub(crate) snapshot_bytes: usize,
    pub(crate) log_file_bytes: usize,
    pub(crate) server: ServerStatistics,
}

impl Status {
    pub(crate) async fn collect(lifecycle: &Lifecycle) -> Self {
        let (context, state) = (lifecycle.context(), lifecycle.state());
        let result = async { Self::collect_from_member(state.get_member()?, &context.peers).await };
        let mut status = result.await.unwrap_or_else(|error| Self {
            not_ready_reason: Some(format!("{error:#}")),
            ..Self::default()
        });
        if !status.ready {
            status.not_ready_reason = context
                .health
                .get_epoch_conflict()
                .or(status.not_ready_reason);
        }
        status.alerts.extend(context.health.get_corruption_alert());
        status.keys = context.network.key_generations();
        status
    }

    async fn collect_from_member(member: &Member, peers: &Peers) -> anyhow::Result<Self> {
        // Read before the state, so that a ready replica never shows a revision from before that.
        let (ready, metrics, size) = (member.is_ready(), member.metrics(), member.store().size());
        let inspection = member.service().run_job(|server, _| {
            (
                server.state().cursor(),
                server.state().rules().len(),
                server.get_statistics(),
                server.find_inventory_conflict(),
            )
        });
        let (cursor, rule_count, server, conflict) = inspection.await?;
        let inventory_alert = conflict.map(|refusal| ReplicaAlert {
            code: ReplicaAlert::INVENTORY_CONFLICT,
            message: format!("the log ignores this replica's directory.json: {refusal}"),
        });
        let log_connected = has_live_leader(&metrics);
        let disk_alert = member.get_disk_alert();
        let not_ready_reason = match &disk_alert {
            Some(alert) => Some(alert.message.clone()),
            None if ready => None,
            None if log_connected => Some("catching up with the leader".to_owned()),
            None => Some("no leader".to_owned()),
        };
        Ok(Self {
            ready: not_ready_reason.is_none(),
            not_ready_reason,
            alerts: disk_alert.into_iter().chain(inventory_alert).collect(),
            keys: KeyGenerations::default(),
            revision: cursor.revision.0,
            log_connected,
            is_leader: log_connected && metrics.state.is_leader(),
            is_voter: member.is_voter(),
            outdated_replicas: member.list_outdated_replicas(peers),
            node_id: Some(metrics.id.to_string()),
            epoch: member.identity().epoch,
            term: metrics.current_term,
            log_hash: Some(format!("{:016x}", cursor.hash)),
            rule_count,
            snapshot_bytes: size.snapshot_bytes,
            log_file_bytes: size.snapshot_bytes + size.bytes_after_snapshot,
            server,
        })
    }
}
