//! The thread that owns the [`LogServer`]: it talks to agents, proposes commands and applies them.
//!
//! It is a thread of its own because applying a large import must not delay a heartbeat.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{Author, MonotonicTime};
use flooddrop_log::{
    LogServer, Operation, RefusalKind, Reply, ServerConfig, StateMachine, Submission,
};
use flooddrop_net::{Connection, LinkDriver, Service};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::context::ReplicaContext;
use crate::inventory::build_genesis;

const MAX_QUEUED_CONSENSUS_INPUTS: usize = 1024;
const MAX_QUEUED_JOBS: usize = 64;
/// Enough for every relay of the fleet to reconnect at once.
const MAX_QUEUED_CONNECTIONS: usize = 4096;
/// Link events handled before the next command is due. Requests that arrive together share an entry.
const MAX_EVENTS_PER_ITERATION: usize = 256;
/// A fraction of a commit between continents.
const REPLY_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A request that takes longer was refused for overload, or lost with the leadership.
const SAVE_TIMEOUT: Duration = Duration::from_secs(3);

type Job = Box<dyn FnOnce(&mut LogServer, MonotonicTime) + Send>;

pub(crate) enum ConsensusInput {
    Command(Bytes),
    ForwardedRequests(Bytes),
}

/// What the service knows of Raft. Each change makes agents repeat their pending requests.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct ServiceRole {
    /// Whether this replica has caught up since its start.
    pub(crate) is_serving: bool,
    /// Set while Raft accepts commands, or is about to after an election.
    pub(crate) leader_term: Option<u64>,
    /// On a leader, when it last received entries as a follower.
    pub(crate) last_append_time: Option<Instant>,
    /// How often Raft has refused commands.
    pub(crate) refusal_count: u64,
}

/// Raft's end of the service's channels. Dropping it ends the service.
pub(crate) struct ConsensusPort {
    pub(crate) inputs: mpsc::Receiver<ConsensusInput>,
    pub(crate) role: watch::Sender<ServiceRole>,
}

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

    /// On the leader, commits an operation of this replica itself, and returns its reply.
    pub(crate) async fn save_operation(
        &self,
        context: &ReplicaContext,
        operation: Operation,
        reason: &str,
    ) -> Reply {
        let identity = context.config.node.identity;
        let author = Author {
            reason: Some(reason.into()),
            ..Author::new(identity.site, identity.server)
        };
        let request_id = rand::random();
        let save = async {
            let queued = self.run_job(move |server, now| {
                let submission = Submission::new(request_id, author, server.state(), &operation);
                server.queue_own_submission(now, operation, &submission);
            });
            queued.await?;
            loop {
                sleep(REPLY_POLL_INTERVAL).await;
                let reply = self.run_job(move |server, _| server.find_reply(request_id));
                if let Some(reply) = reply.await? {
                    return io::Result::Ok(reply);
                }
            }
        };
        match timeout(SAVE_TIMEOUT, save).await {
            Ok(Ok(reply)) => reply,
            _ => {
                Err(RefusalKind::Unavailable
                    .with_message("the log has not saved the request in time"))
            }
        }
    }

    /// Hands over an agent's connection, or closes it if too many are queued.
    pub(crate) fn adopt_connection(&self, connection: Connection) {
        drop(self.connections.try_send(connection));
    }
}

pub(crate) struct LogService {
    server: LogServer,
    links: LinkDriver,
    jobs: mpsc::Receiver<Job>,
    connections: mpsc::Receiver<Connection>,
    clock_origin: Instant,
    consensus_inputs: mpsc::Sender<ConsensusInput>,
    role: watch::Receiver<ServiceRole>,
}

fn build_server_config(context: &ReplicaContext) -> ServerConfig {
    let files = context.get_files();
    ServerConfig {
        server: context.network.identity().server,
        genesis: build_genesis(&context.config),
        start_unix_ms: context.config.node.emulation.read_unix_ms(),
        request_keys: files.list_request_keys(),
        signer: Arc::clone(&files.signer),
        history_bytes: ServerConfig::DEFAULT_HISTORY_BYTES,
    }
}

impl LogService {
    pub(crate) fn new(
        context: &ReplicaContext,
        epoch: u64,
        machine: StateMachine,
    ) -> (Self, ServiceHandle, ConsensusPort) {
        let now = MonotonicTime::ZERO;
        let mut server = LogServer::new(build_server_config(context), now);
        server.install_snapshot(now, machine);
        server.set_epoch(epoch);
        server.set_replicas(context.config.node.replicas.clone());
        context.get_files().inventory.apply_to_server(&mut server);
        server.set_serving(now, false);
        let (job_sender, jobs) = mpsc::channel(MAX_QUEUED_JOBS);
        let (connection_sender, connections) = mpsc::channel(MAX_QUEUED_CONNECTIONS);
        let (consensus_inputs, inputs) = mpsc::channel(MAX_QUEUED_CONSENSUS_INPUTS);
        let role = watch::Sender::default();
        let service = Self {
            server,
            links: LinkDriver::new(context.network.clone(), Service::Log),
            jobs,
            connections,
            clock_origin: Instant::now(),
            consensus_inputs,
            role: role.subscribe(),
        };
        (
            service,
            ServiceHandle {
                jobs: job_sender,
                connections: connection_sender,
            },
            ConsensusPort { inputs, role },
        )
    }

    /// Runs the service's thread. A panic on it, as on a committed entry, ends the replica.
    pub(crate) async fn run_thread(self, context: Arc<ReplicaContext>) -> anyhow::Result<()> {
        tokio::task::spawn_blocking(move || {
            let serve =
                AssertUnwindSafe(|| context.link_runtime.block_on(self.serve_agents(&context)));
            catch_unwind(serve).unwrap_or_else(|payload| {
                context.health.report_panic(&*payload);
                context.health.check_fatal_error()
            })
        })
        .await?
    }

    fn read_clock(&self) -> MonotonicTime {
        MonotonicTime::ZERO + self.clock_origin.elapsed()
    }

    async fn serve_agents(mut self, context: &ReplicaContext) -> anyhow::Result<()> {
        let mut timer = std::pin::pin!(tokio::time::sleep_until(self.clock_origin));
        loop {
            let unix_ms = context.config.node.emulation.read_unix_ms();
            self.server.set_wall_clock(self.read_clock(), unix_ms);
            while let Some(input) = self.poll_consensus_input() {
                self.consensus_inputs.send(input).await?;
            }
            while let Some(command) = self.server.poll_link_command() {
                self.links.execute_command(command);
            }
            let timeout = self.server.poll_timeout();
            let deadline = self.clock_origin + (timeout - MonotonicTime::ZERO);
            // Registering an earlier timer wakes a thread of the runtime, so one that is early stays.
            if deadline < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
            // Raft goes first: its role and its committed entries never wait for agents' requests.
            tokio::select! {
                biased;
                result = self.role.changed() => {
                    result?;
                    self.update_role();
                }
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
                () = &mut timer => {}
            }
            if self.read_clock() >= timeout {
                self.server.handle_timeout(self.read_clock());
            }
        }
    }

    fn poll_consensus_input(&mut self) -> Option<ConsensusInput> {
        match self.server.poll_command(self.read_clock()) {
            Some(command) => Some(ConsensusInput::Command(command)),
            None => self
                .server
                .poll_forwarded_requests()
                .map(ConsensusInput::ForwardedRequests),
        }
    }

    fn update_role(&mut self) {
        let (now, role) = (self.read_clock(), *self.role.borrow_and_update());
        let is_leader = role.leader_term.is_some();
        tracing::info!(term = role.leader_term, is_leader, "role changed");
        if let Some(time) = role.last_append_time {
            self.server
                .record_append(MonotonicTime::ZERO + (time - self.clock_origin));
        }
        self.server.set_serving(now, role.is_serving);
        self.server.set_leader(now, false);
        self.server.set_leader(now, is_leader);
    }
}
