//! The thread that owns the [`LogServer`]: it talks to agents, proposes commands and applies them.
//!
//! It is a thread of its own because applying a large import must not delay a heartbeat.

use std::io;
use std::sync::Arc;

use flooddrop_core::{Action, MonotonicTime, RequestKey};
use flooddrop_log::{Genesis, LogServer, RuleSpec, ServerConfig, StateMachine};
use flooddrop_net::{Connection, LinkDriver, Service};
use futures_util::StreamExt;
use futures_util::stream::SelectAll;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::WriteOption;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::consensus::{Raft, RaftMetrics, has_caught_up, has_live_leader};
use crate::replica::ReplicaContext;
use crate::transport::{Peers, Request};
use crate::types::Payload;

const MAX_QUEUED_JOBS: usize = 64;
/// Enough for every relay of the fleet to reconnect at once.
const MAX_QUEUED_CONNECTIONS: usize = 4096;
/// Link events handled before the next command is due. Requests that arrive together share an entry.
const MAX_EVENTS_PER_ITERATION: usize = 256;

type Job = Box<dyn FnOnce(&mut LogServer, MonotonicTime) + Send>;

#[derive(Clone)]
pub(crate) struct ServiceHandle {
    jobs: mpsc::Sender<Job>,
    connections: mpsc::Sender<Connection>,
}

impl ServiceHandle {
    /// Runs `job` on the service's thread.
    pub(crate) async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut LogServer, MonotonicTime) -> T + Send + 'static,
    ) -> io::Result<T> {
        let (sender, result) = oneshot::channel();
        // If the service has ended, `result` reports it.
        drop(
            self.jobs
                .send(Box::new(|server, now| drop(sender.send(job(server, now)))))
                .await,
        );
        result
            .await
            .map_err(|_| io::Error::other("the log service has stopped"))
    }

    /// Hands over an agent's connection, or closes it if too many are queued.
    pub(crate) fn adopt_connection(&self, connection: Connection) {
        drop(self.connections.try_send(connection));
    }
}

pub(crate) struct LogService {
    server: LogServer,
    links: LinkDriver,
    peers: Peers,
    jobs: mpsc::Receiver<Job>,
    connections: mpsc::Receiver<Connection>,
    clock_origin: Instant,
    /// The term in which the server has been told that it leads.
    leader_term: Option<u64>,
    /// When Raft last refused a command.
    last_refusal_time: Option<openraft::TokioInstant>,
    is_serving: bool,
}

fn build_server_config(context: &ReplicaContext) -> ServerConfig {
    let config = &context.config;
    let rules = config.initial_allowlist.iter().map(|matcher| RuleSpec {
        confirm_broad: true,
        ..RuleSpec::new(Action::Allow, matcher.clone())
    });
    ServerConfig {
        server: context.network.identity().server,
        genesis: Genesis {
            log_id: rand::random(),
            policy: Arc::new(config.initial_policy.clone()),
            rules: rules.collect(),
        },
        start_unix_ms: config.node.emulation.read_unix_ms(),
        request_keys: context
            .request_keys
            .iter()
            .map(|key| RequestKey(key.0))
            .collect(),
        signer: Arc::clone(&context.signer),
        history_bytes: ServerConfig::DEFAULT_HISTORY_BYTES,
    }
}

impl LogService {
    pub(crate) fn new(
        context: &ReplicaContext,
        epoch: u64,
        machine: StateMachine,
    ) -> (Self, ServiceHandle) {
        let now = MonotonicTime::ZERO;
        let mut server = LogServer::new(build_server_config(context), now);
        server.install_snapshot(now, machine);
        server.set_epoch(epoch);
        server.set_replicas(context.config.node.replicas.clone());
        server.set_serving(now, false);
        let (job_sender, jobs) = mpsc::channel(MAX_QUEUED_JOBS);
        let (connection_sender, connections) = mpsc::channel(MAX_QUEUED_CONNECTIONS);
        let service = Self {
            server,
            links: LinkDriver::new(context.network.clone(), Service::Log),
            peers: context.peers.clone(),
            jobs,
            connections,
            clock_origin: Instant::now(),
            leader_term: None,
            last_refusal_time: None,
            is_serving: false,
        };
        (
            service,
            ServiceHandle {
                jobs: job_sender,
                connections: connection_sender,
            },
        )
    }

    /// Runs the service's thread until `raft` stops.
    pub(crate) async fn run_thread(self, raft: Raft) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Handle::current();
        tokio::task::spawn_blocking(move || runtime.block_on(self.serve_agents(&raft))).await?
    }

    fn read_clock(&self) -> MonotonicTime {
        MonotonicTime::ZERO + self.clock_origin.elapsed()
    }

    async fn serve_agents(mut self, raft: &Raft) -> anyhow::Result<()> {
        let mut metrics = raft.metrics();
        let mut write_results = SelectAll::new();
        loop {
            while let Some(command) = self.server.poll_command(self.read_clock()) {
                let write = raft.client_write_many([Payload(command)], WriteOption::default());
                write_results.push(write.await?);
            }
            while let Some(requests) = self.server.poll_forwarded_requests() {
                let leader = metrics.borrow_watched().current_leader;
                if let Some(Ok(peer)) = leader.map(|id| self.peers.get_peer(id.server)) {
                    // The request is queued at once, and its response has no content.
                    drop(peer.send_request(&Request::Forward(requests)));
                }
            }
            while let Some(command) = self.server.poll_link_command() {
                self.links.execute_command(command);
            }
            let timeout = self.server.poll_timeout();
            tokio::select! {
                Some(job) = self.jobs.recv() => {
                    let now = self.read_clock();
                    job(&mut self.server, now);
                }
                Some(connection) = self.connections.recv() => self.links.adopt_connection(connection),
                event = self.links.next_event() => {
                    let ready_events = std::iter::from_fn(|| self.links.poll_event());
                    let events: Vec<_> = [event].into_iter().chain(ready_events.take(MAX_EVENTS_PER_ITERATION)).collect();
                    // A read barrier's time of arrival must not be understated.
                    let now = self.read_clock();
                    for event in events {
                        self.server.handle_link_event(now, event);
                    }
                }
                // Raft refused a command, so its senders must be told to repeat their requests.
                Some(result) = write_results.next() => if result?.is_err() {
                    write_results.clear();
                    self.last_refusal_time = Some(openraft::Instant::now());
                    self.set_leader_term(None);
                },
                result = metrics.changed() => {
                    result?;
                    self.handle_metrics(&metrics.borrow_watched())?;
                }
                () = tokio::time::sleep_until(self.clock_origin + (timeout - MonotonicTime::ZERO)) => {}
            }
            if self.read_clock() >= timeout {
                self.server.handle_timeout(self.read_clock());
            }
        }
    }

    fn handle_metrics(&mut self, metrics: &RaftMetrics) -> anyhow::Result<()> {
        metrics.running_state.clone()?;
        // During a handover Raft refuses commands although its lease looks valid, so only an
        // acknowledgement after the refusal counts.
        let is_refusing = metrics
            .last_quorum_acked
            .is_some_and(|time| Some(*time) <= self.last_refusal_time);
        let is_leader = metrics.state.is_leader() && has_live_leader(metrics) && !is_refusing;
        if !self.is_serving && (is_leader || has_caught_up(metrics)) {
            self.is_serving = true;
            self.server.set_serving(self.read_clock(), true);
        }
        self.set_leader_term(is_leader.then_some(metrics.current_term));
        Ok(())
    }

    fn set_leader_term(&mut self, term: Option<u64>) {
        if std::mem::replace(&mut self.leader_term, term) != term {
            tracing::info!(term, is_leader = term.is_some(), "leadership changed");
            let now = self.read_clock();
            self.server.set_leader(now, false);
            self.server.set_leader(now, term.is_some());
        }
    }
}
