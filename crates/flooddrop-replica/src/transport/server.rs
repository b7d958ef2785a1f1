//! The called side: answers the requests on one connection.

use anyhow::ensure;
use flooddrop_core::ServerId;
use flooddrop_net::Connection;
use futures_util::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future, poll, stream};
use tokio::sync::mpsc;
use tokio::task::coop::unconstrained;

use super::framing::{PROGRESS_INTERVAL, receive_message, send_messages};
use super::message::{Request, Response};
use crate::recovery::Lifecycle;
use crate::storage::LogImage;
use crate::types::encode_value;

/// Past this many unanswered requests, the connection is not read.
const MAX_CONCURRENT_REQUESTS: usize = 4096;
/// Past this many unsent replies, the connection is not read.
const MAX_QUEUED_REPLIES: usize = 4096;

/// Serves requests concurrently until the connection fails or sends a malformed message.
pub(crate) async fn serve_connection(
    connection: Connection,
    lifecycle: &Lifecycle,
) -> anyhow::Result<()> {
    let Connection {
        peer,
        sender,
        receiver,
        ..
    } = connection;
    let (queue, mut queued_messages) = mpsc::channel(MAX_QUEUED_REPLIES);
    let send_progress = || {
        // The replies in a full queue show progress too.
        drop(queue.try_send(encode_value(&(0_u64, Ok::<_, String>(Response::Progress)))));
    };
    let report_progress = || {
        lifecycle.context().health.record_transfer();
        send_progress();
    };
    let calls = stream::try_unfold(receiver, |mut receiver| async move {
        let (call_id, request): (u64, Request) =
            receive_message(&mut receiver, report_progress).await?;
        let call = handle_request(lifecycle, peer.server, request, send_progress)
            .map(move |result| (call_id, result.map_err(|error| format!("{error:#}"))))
            .map(|reply| anyhow::Ok(encode_value(&reply)));
        // Pipelined appends must reach Raft in order. The first poll puts one in Raft's queue.
        let mut call = call.boxed();
        if let std::task::Poll::Ready(reply) = poll!(unconstrained(&mut call)) {
            call = future::ready(reply).boxed();
        }
        anyhow::Ok(Some((call, receiver)))
    });
    let replies = stream::poll_fn(|context| queued_messages.poll_recv(context));
    let queue_replies = calls
        .boxed()
        .try_buffer_unordered(MAX_CONCURRENT_REQUESTS)
        .try_for_each(|reply| queue.send(reply).err_into());
    let serving = async {
        tokio::select! {
            result = send_messages(sender, replies) => Ok(result?),
            result = queue_replies => result,
        }
    };
    (lifecycle
        .context()
        .peers
        .track_connection(peer.server, serving))
    .await
}

/// Checks what holds for every correct sender. A stale epoch or node ID is normal during a rejoin.
fn check_request(request: &Request, sender: ServerId, fleet_id: u64) -> anyhow::Result<()> {
    match request {
        Request::Raft {
            target: identity, ..
        }
        | Request::InstallEpoch { identity, .. } => ensure!(
            identity.fleet_id == fleet_id,
            "the request is for fleet {:016x}, but this is fleet {fleet_id:016x}",
            identity.fleet_id
        ),
        Request::Join { node_id, .. } => ensure!(
            node_id.server == sender,
            "server {sender} cannot join as node {node_id}"
        ),
        _ => {}
    }
    Ok(())
}

/// Runs `task`, and calls `report_progress` after each [`PROGRESS_INTERVAL`].
async fn run_with_progress<T>(task: impl Future<Output = T>, report_progress: impl Fn()) -> T {
    let mut task = std::pin::pin!(task);
    loop {
        match tokio::time::timeout(PROGRESS_INTERVAL, &mut task).await {
            Ok(result) => return result,
            Err(_) => report_progress(),
        }
    }
}

async fn handle_request(
    lifecycle: &Lifecycle,
    sender: ServerId,
    request: Request,
    send_progress: impl Fn(),
) -> anyhow::Result<Response> {
    let context = lifecycle.context();
    check_request(&request, sender, context.peers.fleet_id())
        .inspect_err(|_| context.count_refusal())?;
    context.peers.get_peer(sender)?.record_call();
    let state = lifecycle.state();
    Ok(match request {
        Request::Raft { target, request } => {
            let member = state.get_member()?;
            let own = member.identity();
            ensure!(
                own == target,
                "the request is for {target:?}, but this is {own:?}"
            );
            member.handle_request(request).await?
        }
        Request::GetReport => {
            let report = state.build_report()?;
            // Without this report, the coordinator starts no epoch that would cancel the install.
            ensure!(
                report.member_epoch().is_some() || !context.health.is_transfer_running(),
                "receiving the state of a new epoch"
            );
            Response::Report(report)
        }
        Request::Forward(requests) => {
            let service = state.get_member()?.service();
            service
                .run_job(move |server, now| server.handle_forwarded_requests(now, &requests))
                .await?
                .inspect_err(|_| context.count_refusal())?;
            Response::Forwarded
        }
        Request::Join { node_id, epoch } => {
            let member = state.get_member()?;
            member.admit_learner(node_id, epoch).await?;
            Response::Admitted {
                epoch: member.identity().epoch,
            }
        }
        Request::Suspend => Response::Report(lifecycle.suspend_replica().await?),
        Request::ExportState { node_id } => {
            Response::State(run_with_progress(state.export_state(node_id), send_progress).await?)
        }
        Request::InstallEpoch { identity, base } => {
            let install = lifecycle.start_member(identity, LogImage::from_snapshot(base));
            run_with_progress(install, || context.health.record_transfer()).await?;
            Response::Installed
        }
        Request::TakeLeadership => {
            state
                .get_member()?
                .request_leadership(&context.peers)
                .await?;
            Response::LeadershipRequested
        }
        Request::YieldLeadership => {
            let member = state.get_member()?;
            member
                .transfer_leadership_among(|server| server == sender)
                .await;
            Response::LeadershipRequested
        }
    })
}
