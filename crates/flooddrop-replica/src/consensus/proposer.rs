//! Passes the log service's output to Raft, and Raft's role back.
//!
//! Raft's metrics change several times for each entry. Filtering them here, on Raft's thread, spares
//! the service's thread as many wake-ups.

use std::time::{Duration, Instant};

use flooddrop_log::LogServer;
use futures_util::StreamExt;
use futures_util::stream::{FuturesUnordered, SelectAll};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::WriteOption;

use super::{HEARTBEAT_INTERVAL, LEADER_LEASE, Member, has_caught_up, has_live_leader};
use crate::service::{ConsensusInput, ConsensusPort, ServiceRole};
use crate::transport::{Peers, Request};
use crate::types::Payload;

/// How long the leader may take to acknowledge forwarded requests, besides their transfer.
const FORWARD_TIMEOUT: Duration = Duration::from_millis(1500);
/// 2 MB/s.
const FORWARD_TIMEOUT_PER_BYTE: Duration = Duration::from_nanos(500);

impl Member {
    pub(super) async fn propose_commands(
        &self,
        mut port: ConsensusPort,
        peers: &Peers,
    ) -> anyhow::Result<()> {
        let (mut metrics, mut write_results) = (self.raft.metrics(), SelectAll::new());
        let (mut role, mut last_refusal_time) = (ServiceRole::default(), None);
        let (mut forwards, mut unacknowledged_bytes) = (FuturesUnordered::new(), 0);
        // Awaiting a job here could deadlock with a service that waits to send its next input.
        let (mut jobs, mut leader) = (FuturesUnordered::new(), None);
        let mut applied_author = None;
        let (mut election, mut awaits_lease) = (None, false);
        let notify_service = |job: fn(&mut LogServer, _)| self.service.run_job(job);
        loop {
            tokio::select! {
                Some(input) = port.inputs.recv(), if !awaits_lease => match input {
                    ConsensusInput::Command(command) => {
                        let write = self.raft.client_write_many([Payload(command)], WriteOption::default());
                        write_results.push(write.await?);
                    }
                    ConsensusInput::ForwardedRequests(requests) => {
                        let leader = metrics.borrow_watched().current_leader;
                        if let Some(Ok(peer)) = leader.map(|id| peers.get_peer(id.server)) {
                            let byte_count = requests.len();
                            unacknowledged_bytes += byte_count;
                            let timeout = FORWARD_TIMEOUT + FORWARD_TIMEOUT_PER_BYTE.mul_f64(unacknowledged_bytes as f64);
                            let response = tokio::time::timeout(timeout, peer.send_request(&Request::Forward(requests)));
                            forwards.push(async move { (byte_count, matches!(response.await, Ok(Ok(_)))) });
                        }
                    }
                },
                Some((byte_count, is_delivered)) = forwards.next() => {
                    unacknowledged_bytes -= byte_count;
                    if !is_delivered && jobs.is_empty() {
                        jobs.push(notify_service(LogServer::record_forwarding_failure));
                    }
                },
                Some(result) = jobs.next() => result?,
                // Raft refused a command, so its senders must be told to repeat their requests.
                Some(result) = write_results.next() => if result?.is_err() {
                    write_results.clear();
                    last_refusal_time = Some(openraft::Instant::now());
                    role.refusal_count += 1;
                },
                result = metrics.changed() => result?,
                () = tokio::time::sleep(HEARTBEAT_INTERVAL), if awaits_lease => {}
            }
            let metrics = metrics.borrow_watched();
            metrics.running_state.clone()?;
            if metrics.current_leader != leader {
                (leader, unacknowledged_bytes) = (metrics.current_leader, 0);
                forwards.clear();
                jobs.extend(leader.map(|_| notify_service(LogServer::record_leader_change)));
            }
            // A new leader may have discarded the requests that arrived before a majority answered it.
            let last_author = metrics.last_applied.map(|log_id| log_id.leader_id);
            if std::mem::replace(&mut applied_author, last_author) != last_author {
                jobs.push(notify_service(LogServer::record_leader_change));
            }
            // During a handover Raft refuses commands although its lease looks valid, so only an
            // acknowledgement after the refusal counts.
            let is_refusing = metrics
                .last_quorum_acked
                .is_some_and(|time| Some(*time) <= last_refusal_time);
            let is_leader = metrics.state.is_leader() && has_live_leader(&metrics) && !is_refusing;
            role.is_serving |= is_leader || has_caught_up(&metrics);
            // Raft takes no command until a majority has answered the winner of an election. Agents
            // need that same round trip to repeat their requests, so they are told at once.
            election.take_if(|(vote, _)| *vote != metrics.vote);
            awaits_lease = role.is_serving
                && metrics.state.is_leader()
                && !has_live_leader(&metrics)
                && metrics.last_quorum_acked.is_none()
                && (election
                    .get_or_insert_with(|| (metrics.vote, Instant::now()))
                    .1)
                    .elapsed()
                    < LEADER_LEASE;
            let is_leader = is_leader || awaits_lease;
            role.leader_term = is_leader.then_some(metrics.current_term);
            role.last_append_time = is_leader
                .then(|| self.store.last_follower_append_time())
                .flatten();
            port.role
                .send_if_modified(|previous| std::mem::replace(previous, role) != role);
        }
    }
}
