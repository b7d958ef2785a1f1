//! Starting a new epoch, when Raft cannot continue because too few replicas validate their disks.
//!
//! The coordinator keeps no state, so an attempt may fail or race with another at any step.

use anyhow::{Context, ensure};
use bytes::Bytes;
use flooddrop_net::host::read_system_unix_ms;
use futures_util::future::{join_all, try_join_all};

use super::decision::{Base, RecoveryReport, choose_base};
use super::lost_hosts::{add_lost_hosts, discover_agents};
use super::renewals::fetch_renewals;
use super::revocations::{
    MissingRevocations, add_revocations, fetch_revocations, find_latest_epoch, list_newer_agents,
    list_queried_agents, mark_forked_answers,
};
use crate::consensus::decode_machine;
use crate::storage::Identity;
use crate::transport::{ExportedState, Peer, Peers, Request};
use crate::types::{LogId, Membership, NodeId, Snapshot, SnapshotMeta, StoredMembership, Vote};

/// What a new epoch starts from.
pub(crate) enum EpochSource {
    /// The newest log among the participants, or an empty log on the fleet's first start.
    Replicas,
    Backup(ExportedState),
    EmptyLog,
}

impl EpochSource {
    /// Fails if starting from this source would discard a newer log, or if it does not exist.
    pub(crate) fn check_reports(&self, reports: &[RecoveryReport]) -> anyhow::Result<()> {
        let position = match self {
            Self::Replicas => {
                return choose_base(reports).map(drop).context(
                    "no replica holds a log; run `flooddrop log restore` with a backup, \
                     or `flooddrop log bootstrap` to start an empty log",
                );
            }
            Self::Backup(backup) => Some(backup.position),
            Self::EmptyLog => None,
        };
        for report in reports {
            ensure!(
                report.position <= position,
                "replica {} holds a newer log; run `flooddrop log recover` to resume from it",
                report.node_id.server
            );
        }
        Ok(())
    }
}

pub(crate) struct StartedEpoch {
    pub(crate) epoch: u64,
    pub(crate) queried_agent_count: usize,
    /// The agents whose revoked hosts and tokens the state was compared with.
    pub(crate) complete_answer_count: usize,
    /// The rules of the source that the agents have seen expire.
    pub(crate) expired_rule_count: usize,
    pub(crate) missing_revocations: MissingRevocations,
}

/// Starts an epoch on the replicas that sent `reports`.
pub(crate) async fn start_epoch(
    peers: &Peers,
    reports: &[RecoveryReport],
    source: EpochSource,
) -> anyhow::Result<StartedEpoch> {
    ensure!(
        reports.len() > peers.replica_count() / 2,
        "only {} of {} replicas respond; start a majority first, with empty disks if necessary",
        reports.len(),
        peers.replica_count()
    );
    source.check_reports(reports)?;
    let participants: Vec<_> = reports
        .iter()
        .map(|report| peers.get_peer(report.node_id.server))
        .collect::<Result<_, _>>()?;
    let mut agents = list_queried_agents(peers.config())?;
    let mut revocations = match choose_base(reports) {
        Some(Base::Empty) => Vec::new(),
        _ => fetch_revocations(peers.network(), &agents).await,
    };
    let reports = suspend_replicas(&participants).await?;
    source.check_reports(&reports)?;
    let exported = match (source, choose_base(&reports)) {
        (EpochSource::Backup(backup), _) => Some(backup),
        (_, Some(Base::NewestLog(node_id, position))) => {
            let exported = peers.export_state(node_id).await?;
            // A delayed admission can empty the log while the node ID stays the same.
            ensure!(
                exported.position == position,
                "the log of node {node_id} has changed, or has an entry that cannot be applied"
            );
            Some(exported)
        }
        _ => None,
    };
    let previous_epoch = exported.as_ref().map(|exported| exported.position.epoch);
    let state = exported.map(|exported| exported.state).unwrap_or_default();
    let mut machine = decode_machine(&state)?;
    let directories = discover_agents(peers, &machine, &mut agents, &mut revocations).await;
    let epoch = choose_epoch(
        previous_epoch
            .max(find_latest_epoch(&revocations))
            .unwrap_or(0),
    );
    let (cursor, rule_count) = (machine.state().cursor(), machine.state().rules().len());
    mark_forked_answers(&mut revocations, &machine);
    let newer_agents = list_newer_agents(&revocations, &agents, machine.state());
    let renewals = fetch_renewals(peers, &newer_agents, &machine).await?;
    let missing_revocations =
        add_revocations(&mut machine, epoch, &revocations, &renewals, peers.config())?;
    let expired_rule_count = rule_count.saturating_sub(machine.state().rules().len());
    add_lost_hosts(&mut machine, &directories, peers)?;
    let is_changed = machine.state().cursor() != cursor;
    let state = if is_changed {
        machine.build_snapshot().encode()
    } else {
        state
    };
    drop(machine);
    let base = build_base(peers, &reports, state);
    let installs = participants.iter().zip(&reports).map(|(peer, report)| {
        let identity = Identity {
            fleet_id: peers.fleet_id(),
            epoch,
            node_id: report.node_id,
        };
        peer.send_request(&Request::InstallEpoch {
            identity,
            base: base.clone(),
        })
    });
    let results = join_all(installs).await;
    // A majority elects a leader, which admits the others, possibly before their installs arrive.
    if results.iter().flatten().count() <= peers.replica_count() / 2 {
        for result in results {
            result.with_context(|| format!("cannot install epoch {epoch}"))?;
        }
    }
    Ok(StartedEpoch {
        epoch,
        queried_agent_count: agents.len(),
        complete_answer_count: revocations.len(),
        expired_rule_count,
        missing_revocations,
    })
}

/// Suspends `participants`, and proves that all of them were waiting at one instant: a node ID is
/// used once, so a replica whose report has not changed was waiting in between. Otherwise replicas
/// could rejoin the old epoch one by one and keep it alive beside the new one.
async fn suspend_replicas(participants: &[&Peer]) -> anyhow::Result<Vec<RecoveryReport>> {
    let reports = try_join_all(participants.iter().map(|peer| peer.suspend_replica())).await?;
    let later_reports = try_join_all(participants.iter().map(|peer| peer.get_report())).await?;
    ensure!(
        reports == later_reports,
        "a replica changed state during the comparison"
    );
    Ok(reports)
}

/// Restored disks do not know the epochs that followed their backups. Using the wall clock keeps the
/// new number distinct from those and above them, even if no agent has reported them.
fn choose_epoch(previous_epoch: u64) -> u64 {
    read_system_unix_ms().max(previous_epoch + 1)
}

/// An absent replica gets a voter ID that nobody holds, so a majority stays a majority of all.
pub(crate) fn build_base(peers: &Peers, reports: &[RecoveryReport], state: Bytes) -> Snapshot {
    let voters = peers.iter().map(|peer| {
        let mut node_ids = reports.iter().map(|report| report.node_id);
        node_ids
            .find(|id| id.server == peer.server())
            .unwrap_or_else(|| NodeId::generate(peer.server()))
    });
    let membership = Membership::new_with_defaults(vec![voters.collect()], []);
    let last_log_id = Some(LogId::new(Vote::new(0, NodeId::default()).leader_id, 0));
    let last_membership = StoredMembership::new(last_log_id, membership);
    Snapshot {
        meta: SnapshotMeta {
            last_log_id,
            last_membership,
        },
        state,
    }
}
