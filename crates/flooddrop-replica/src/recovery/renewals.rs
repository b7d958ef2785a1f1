//! Asks the agents that are ahead of an epoch's base for their log time and their renewed rules.

use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::Endpoint;
use flooddrop_log::{RenewalReport, StateMachine};
use flooddrop_net::{FrameReceiver, Network, Service};
use futures_util::future::join_all;
use tokio::time::timeout;

use crate::transport::Peers;

/// A report can have megabytes. With several, one agent cannot hide a renewal.
pub(super) const REPORT_COUNT: usize = 3;
/// Covers the agent's scan of a full table.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the reports of the first agents in `agents` that answer.
pub(super) async fn fetch_renewals(
    peers: &Peers,
    agents: &[Endpoint],
    base: &StateMachine,
) -> anyhow::Result<Vec<RenewalReport>> {
    let query = base.encode_renewal_query();
    for group in agents.chunks(REPORT_COUNT) {
        let verifier = peers
            .config()
            .node
            .load_credentials()?
            .build_stream_verifier();
        let queries = group
            .iter()
            .map(|agent| fetch_answer(peers.network(), *agent, &query));
        let answers = join_all(queries).await.into_iter().flatten();
        let reports: Vec<_> = answers
            .filter_map(|answer| RenewalReport::decode_verified(&answer, &*verifier))
            .collect();
        if !reports.is_empty() {
            return Ok(reports);
        }
    }
    Ok(Vec::new())
}

pub(super) async fn fetch_answer(
    network: &Network,
    agent: Endpoint,
    query: &[u8],
) -> std::io::Result<Bytes> {
    let mut connection = network.connect(agent, Service::Revocations).await?;
    connection.sender.send(query).await?;
    // The revocations come first.
    receive_frame(&mut connection.receiver, PROGRESS_TIMEOUT).await?;
    receive_frame(&mut connection.receiver, PROGRESS_TIMEOUT).await
}

/// Returns the next frame, or fails once no part of it has arrived for `progress_timeout`.
pub(super) async fn receive_frame(
    receiver: &mut FrameReceiver,
    progress_timeout: Duration,
) -> std::io::Result<Bytes> {
    loop {
        let received_length = receiver.get_partial_length();
        match timeout(progress_timeout, receiver.receive()).await {
            Err(_) if receiver.get_partial_length() != received_length => {}
            result => return result?,
        }
    }
}
