//! What a replica does while it is not a voter under a live leader of the latest epoch.

use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{join_all, select_ok};
use rand::seq::IteratorRandom;

use super::decision::{
    RecoveryReport, can_elect_leader, describe_epoch_conflict, includes_all_voters,
};
use super::epoch::{EpochSource, start_epoch};
use super::lifecycle::Lifecycle;
use crate::storage::{Identity, LogImage};
use crate::transport::{Peer, Peers, Request, Response};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The interval of join requests from a learner that is receiving its snapshot.
const SNAPSHOT_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long an epoch that only a minority has may still be on its way from an operator's command.
const EPOCH_INSTALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause after a request for another leader, so that conflicting requests cannot stop the log.
const LEADER_CHANGE_BACKOFF: Duration = Duration::from_secs(5);

/// Watches the other replicas for a log that runs without this one.
pub(crate) async fn monitor_epochs(lifecycle: Lifecycle, peers: Peers) {
    // A member polls the reports anyway, for its quorum reads.
    let poll_reports = async |peer: &Peer| {
        loop {
            tokio::time::sleep(RETRY_INTERVAL).await;
            if lifecycle.state().get_member().is_err() {
                drop(peer.get_report().await);
            }
        }
    };
    tokio::join!(
        join_all(peers.iter().map(poll_reports)),
        leave_replaced_epochs(&lifecycle, &peers),
        replace_unlisted_leaders(&lifecycle, &peers),
    );
}

/// Suspends this replica, even a ready one, once a later epoch is live. Replaced and absent
/// replicas can together be a majority of the earlier epoch, and would go on confirming writes.
async fn leave_replaced_epochs(lifecycle: &Lifecycle, peers: &Peers) {
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        let Some(live) = peers.iter().filter_map(Peer::get_live_position).max() else {
            continue;
        };
        let own_epoch = lifecycle
            .state()
            .get_member()
            .map(|member| member.identity().epoch);
        if let Ok(own_epoch) = own_epoch
            && own_epoch < live.epoch
        {
            tracing::warn!(
                own_epoch,
                epoch = live.epoch,
                "the other replicas run a later epoch; changes that it lacks are discarded, and \
                 agents that applied them raise log_diverged"
            );
            if let Err(error) = lifecycle.suspend_replica().await {
                tracing::warn!("cannot leave epoch {own_epoch}: {error:#}");
            }
        }
    }
}

/// Asks a follower to take over from a leader that `node.replicas` does not list. This replica can
/// neither reach such a leader nor accept its entries.
async fn replace_unlisted_leaders(lifecycle: &Lifecycle, peers: &Peers) {
    let has_unlisted_leader = |peer: &&Peer| {
        peer.get_live_position().is_some_and(|position| {
            let leader = position.last_log_id.leader_id.node_id.server;
            peers.get_peer(leader).is_err()
        })
    };
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        let follower = peers
            .iter()
            .filter(has_unlisted_leader)
            .choose(&mut rand::rng());
        if let Some(follower) = follower
            && !lifecycle.state().is_ready()
            && follower
                .send_request(&Request::TakeLeadership)
                .await
                .is_ok()
        {
            tokio::time::sleep(LEADER_CHANGE_BACKOFF).await;
        }
    }
}

/// Asks every replica for admission, since the leader is unknown, until this replica is a voter.
pub(crate) async fn monitor_admission(lifecycle: Lifecycle, peers: Peers) {
    let mut last_request_time = Instant::now();
    loop {
        let is_awaiting_snapshot = lifecycle
            .state()
            .get_member()
            .is_ok_and(|member| member.is_awaiting_snapshot());
        let is_due =
            !is_awaiting_snapshot || last_request_time.elapsed() >= SNAPSHOT_RETRY_INTERVAL;
        if is_due && !lifecycle.state().is_ready() {
            if let Err(error) = request_admission(&lifecycle, &peers).await {
                tracing::debug!("not admitted: {error:#}");
            }
            last_request_time = Instant::now();
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn request_admission(lifecycle: &Lifecycle, peers: &Peers) -> anyhow::Result<()> {
    let report = lifecycle.state().build_report()?;
    let node_id = report.node_id;
    // Joining an earlier epoch would discard confirmed writes, and strand the agents that have them.
    let established_epoch = report.get_established_epoch().unwrap_or(0);
    let live = peers.iter().filter_map(Peer::get_live_position).max();
    let conflict = live
        .filter(|live| live.epoch < established_epoch)
        .map(|live| describe_epoch_conflict((live.epoch, established_epoch)));
    lifecycle
        .context()
        .health
        .set_epoch_conflict(conflict.clone());
    if let Some(conflict) = conflict {
        anyhow::bail!(conflict);
    }
    let request = Request::Join {
        node_id,
        epoch: report.member_epoch(),
    };
    let responses = peers.iter().map(|peer| peer.send_request(&request).boxed());
    let (Response::Admitted { epoch }, _) = select_ok(responses).await? else {
        anyhow::bail!("the response to a join request has the wrong type");
    };
    // An epoch may have been installed while the request was in flight.
    let later_report = lifecycle.state().build_report()?;
    if (later_report.node_id, later_report.member_epoch()) != (node_id, report.member_epoch())
        || Some(epoch) < later_report.get_established_epoch()
    {
        return Ok(());
    }
    match report.member_epoch() {
        None => {
            let identity = Identity {
                fleet_id: peers.fleet_id(),
                epoch,
                node_id,
            };
            lifecycle.start_member(identity, LogImage::default()).await
        }
        Some(own_epoch) if own_epoch != epoch => {
            tracing::warn!(
                own_epoch,
                epoch,
                "the other replicas have started another epoch"
            );
            lifecycle.suspend_replica().await.map(drop)
        }
        Some(_) => Ok(()),
    }
}

/// Starts a new epoch whenever all replicas respond and they cannot elect a leader. That needs
/// every replica anyway, so it is enough that the first one runs this.
pub(crate) async fn monitor_quorum(lifecycle: Lifecycle, peers: Peers) {
    let (mut previous_reports, mut changed_at) = (Vec::new(), Instant::now());
    let mut previous_error = String::new();
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        if lifecycle.state().is_ready() {
            continue;
        }
        let reports: Vec<_> = peers
            .collect_reports()
            .await
            .into_iter()
            .flatten()
            .collect();
        // Reports are not simultaneous, so a change in progress can look like a lost quorum.
        if reports != previous_reports {
            changed_at = Instant::now();
        }
        let is_stable = if reports.iter().any(RecoveryReport::is_member_at_epoch_base) {
            changed_at.elapsed() >= EPOCH_INSTALL_TIMEOUT
        } else {
            reports == previous_reports
                || reports.iter().all(|report| report.member_epoch().is_none())
        };
        if reports.len() == peers.replica_count()
            && includes_all_voters(&reports)
            && is_stable
            && !can_elect_leader(&reports)
        {
            match start_epoch(&peers, &reports, EpochSource::Replicas).await {
                Ok(started) => tracing::info!(epoch = started.epoch, "started a new epoch"),
                Err(error) if error.to_string() == previous_error => {}
                Err(error) => {
                    tracing::warn!("cannot start a new epoch: {error:#}");
                    previous_error = error.to_string();
                }
            }
        }
        previous_reports = reports;
    }
}
