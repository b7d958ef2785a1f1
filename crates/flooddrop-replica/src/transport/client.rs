//! The calling side. Connections outlive terms: openraft creates a client for each election, and
//! a TLS handshake for each would add two round trips to a failover.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use flooddrop_config::ReplicaConfig;
use flooddrop_core::{Endpoint, ServerId};
use flooddrop_net::{Connection, Network, Service};
use futures_util::future::join_all;
use futures_util::stream;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::AbortHandle;

use super::framing::{PROGRESS_INTERVAL, receive_message, send_messages};
use super::message::{Channel, ExportedState, Request, Response};
use crate::recovery::{LogPosition, RecoveryReport};
use crate::types::{NodeId, encode_value};

type Reply = Result<Response, String>;

/// A leader appends ten entries in this time, and none once it has lost its majority.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(1);

/// Every configured replica, including this one.
#[derive(Clone)]
pub(crate) struct Peers {
    config: Arc<ReplicaConfig>,
    network: Network,
    replicas: Arc<[Peer]>,
    /// Changes whenever an inbound connection has closed.
    disconnections: watch::Sender<()>,
}

impl Peers {
    pub(crate) fn new(network: &Network, config: &ReplicaConfig) -> Self {
        let create_peer = |&endpoint| Peer {
            network: network.clone(),
            endpoint,
            sessions: Arc::default(),
            is_upgraded: Arc::default(),
            last_call_time: Mutex::default(),
            inbound_count: AtomicUsize::new(0),
            observed_log: Mutex::default(),
        };
        Self {
            config: Arc::new(config.clone()),
            network: network.clone(),
            replicas: config.node.replicas.iter().map(create_peer).collect(),
            disconnections: watch::Sender::new(()),
        }
    }

    /// Counts an inbound connection of `server` for as long as `serving` runs.
    pub(super) async fn track_connection<T>(
        &self,
        server: ServerId,
        serving: impl Future<Output = T>,
    ) -> T {
        let Ok(peer) = self.get_peer(server) else {
            return serving.await;
        };
        peer.inbound_count.fetch_add(1, Ordering::Relaxed);
        let result = serving.await;
        peer.inbound_count.fetch_sub(1, Ordering::Relaxed);
        self.disconnections.send_replace(());
        result
    }

    pub(crate) fn watch_disconnections(&self) -> watch::Receiver<()> {
        self.disconnections.subscribe()
    }

    pub(crate) fn fleet_id(&self) -> u64 {
        self.config.node.fleet_id
    }

    pub(crate) fn config(&self) -> &ReplicaConfig {
        &self.config
    }

    pub(crate) fn network(&self) -> &Network {
        &self.network
    }

    pub(crate) fn replica_count(&self) -> usize {
        self.replicas.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.replicas.iter()
    }

    pub(crate) fn get_peer(&self, server: ServerId) -> anyhow::Result<&Peer> {
        let peer = self.iter().find(|peer| peer.server() == server);
        peer.with_context(|| format!("server {server} is not in node.replicas"))
    }

    /// Returns whether `server` is known to apply entries of the latest feature level.
    pub(crate) fn is_upgraded(&self, server: ServerId) -> bool {
        self.get_peer(server)
            .is_ok_and(|peer| peer.is_upgraded.load(Ordering::Relaxed))
    }

    /// Returns each replica's report, in the order of `node.replicas`.
    pub(crate) async fn collect_reports(&self) -> Vec<anyhow::Result<RecoveryReport>> {
        join_all(self.iter().map(Peer::get_report)).await
    }

    pub(crate) async fn export_state(&self, node_id: NodeId) -> anyhow::Result<ExportedState> {
        let peer = self.get_peer(node_id.server)?;
        match peer.send_request(&Request::ExportState { node_id }).await? {
            Response::State(state) => Ok(state),
            _ => bail!("node {node_id} did not respond with its state"),
        }
    }
}

pub(crate) struct Peer {
    network: Network,
    endpoint: Endpoint,
    /// Indexed by [`Channel`].
    sessions: Arc<Mutex<[Option<Session>; 2]>>,
    /// Whether the peer had the latest protocol version when this replica last connected to it.
    is_upgraded: Arc<AtomicBool>,
    /// When this replica last received a request from the peer.
    last_call_time: Mutex<Option<Instant>>,
    /// The open connections from the peer.
    inbound_count: AtomicUsize,
    observed_log: Mutex<Option<ObservedLog>>,
}

/// The log of a peer that runs Raft, as of its last report.
#[derive(Clone, Copy)]
struct ObservedLog {
    position: LogPosition,
    report_time: Instant,
    /// When two reports in close succession last showed that the log had grown.
    growth_time: Option<Instant>,
}

/// The calls that await a response. `None` once the connection has ended.
type PendingCalls = Arc<Mutex<Option<HashMap<u64, oneshot::Sender<Reply>>>>>;

/// One connection. Raft's window and the callers' timeouts bound its queue.
#[derive(Clone)]
struct Session {
    queue: mpsc::UnboundedSender<Vec<u8>>,
    pending_calls: PendingCalls,
    /// When the peer last sent a response, a part of one, or a progress notice.
    last_progress_time: Arc<Mutex<Instant>>,
    task: AbortHandle,
}

fn fail_calls(pending_calls: &PendingCalls, cause: &str) {
    for caller in pending_calls
        .lock()
        .take()
        .unwrap_or_default()
        .into_values()
    {
        drop(caller.send(Err(cause.to_owned())));
    }
}

impl Session {
    fn open(peer: &Peer, channel: Channel) -> Self {
        let (network, endpoint) = (peer.network.clone(), peer.endpoint);
        let is_upgraded = Arc::clone(&peer.is_upgraded);
        let (queue, queued_messages) = mpsc::unbounded_channel();
        let pending_calls = Arc::new(Mutex::new(Some(HashMap::new())));
        let calls = Arc::clone(&pending_calls);
        let last_progress_time = Arc::new(Mutex::new(Instant::now()));
        let progress_time = Arc::clone(&last_progress_time);
        let task = tokio::spawn(async move {
            let session = async {
                let connection = match channel {
                    Channel::Control => {
                        network
                            .connect_with_priority(endpoint, Service::Raft)
                            .await?
                    }
                    // A snapshot with priority would stop the stream, and delay heartbeats again.
                    Channel::Bulk => network.connect(endpoint, Service::Raft).await?,
                };
                is_upgraded.store(!connection.is_peer_outdated, Ordering::Relaxed);
                run_session(connection, queued_messages, &calls, &progress_time).await
            };
            if let Err(error) = session.await {
                fail_calls(&calls, &format!("{error:#}"));
            }
        });
        Self {
            queue,
            pending_calls,
            last_progress_time,
            task: task.abort_handle(),
        }
    }

    fn get_idle_duration(&self) -> Duration {
        self.last_progress_time.lock().elapsed()
    }

    /// Completes after `timeout`, which on the bulk channel must pass without progress.
    async fn wait_for_timeout(&self, channel: Channel, timeout: Duration) {
        tokio::time::sleep(timeout).await;
        while channel == Channel::Bulk
            && let Some(remaining) = timeout.checked_sub(self.get_idle_duration())
        {
            tokio::time::sleep(remaining).await;
        }
    }

    fn close(&self, cause: &str) {
        self.task.abort();
        fail_calls(&self.pending_calls, cause);
    }
}

async fn run_session(
    mut connection: Connection,
    mut queued_messages: mpsc::UnboundedReceiver<Vec<u8>>,
    pending_calls: &PendingCalls,
    last_progress_time: &Mutex<Instant>,
) -> anyhow::Result<()> {
    let record_progress = || *last_progress_time.lock() = Instant::now();
    let deliver_replies = async {
        loop {
            let (call_id, reply): (u64, Reply) =
                receive_message(&mut connection.receiver, record_progress).await?;
            record_progress();
            if matches!(reply, Ok(Response::Progress)) {
                continue;
            }
            let caller = pending_calls
                .lock()
                .as_mut()
                .and_then(|calls| calls.remove(&call_id));
            drop(
                caller
                    .context("received a response to no request")?
                    .send(reply),
            );
        }
    };
    let requests = stream::poll_fn(|context| queued_messages.poll_recv(context));
    tokio::select! {
        result = send_messages(connection.sender, requests) => Ok(result?),
        result = deliver_replies => result,
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        for session in self.sessions.lock().iter().flatten() {
            session.close("shutting down");
        }
    }
}

impl Peer {
    pub(crate) fn server(&self) -> ServerId {
        self.endpoint.identity.server
    }

    pub(super) fn record_call(&self) {
        *self.last_call_time.lock() = Some(Instant::now());
    }

    pub(crate) fn has_called_within(&self, duration: Duration) -> bool {
        self.last_call_time
            .lock()
            .is_some_and(|time| time.elapsed() < duration)
    }

    pub(crate) fn is_disconnected(&self) -> bool {
        self.inbound_count.load(Ordering::Relaxed) == 0
    }

    /// Opens any connection that is closed, so that the next election finds it ready.
    pub(crate) fn open_connections(&self) {
        self.get_session(Channel::Control);
        self.get_session(Channel::Bulk);
    }

    fn get_session(&self, channel: Channel) -> Session {
        let session = &mut self.sessions.lock()[channel as usize];
        session.take_if(|session| session.pending_calls.lock().is_none());
        session
            .get_or_insert_with(|| Session::open(self, channel))
            .clone()
    }

    /// Queues `request` at once, and returns the future of its response.
    pub(crate) fn send_request(
        &self,
        request: &Request,
    ) -> impl Future<Output = anyhow::Result<Response>> + use<> {
        self.send_on_route(request, request.get_route())
    }

    pub(super) fn send_on_route(
        &self,
        request: &Request,
        (channel, timeout): (Channel, Duration),
    ) -> impl Future<Output = anyhow::Result<Response>> + use<> {
        let session = self.get_session(channel);
        let call_id: u64 = rand::random();
        let (caller, reply) = oneshot::channel();
        if let Some(calls) = &mut *session.pending_calls.lock() {
            calls.insert(call_id, caller);
        }
        // If the connection has ended, `reply` reports it.
        drop(session.queue.send(encode_value(&(call_id, request))));
        let (sessions, Endpoint { identity, address }) =
            (Arc::clone(&self.sessions), self.endpoint);
        async move {
            let cause = tokio::select! {
                biased;
                reply = reply => match reply {
                    Ok(Ok(response)) => return Ok(response),
                    Ok(Err(cause)) => cause,
                    Err(_) => "the connection closed".to_owned(),
                },
                () = session.wait_for_timeout(channel, timeout) => {
                    // After a partition, a new connection is faster than TCP's retransmission
                    // backoff. The bulk connection takes the same path, and has longer timeouts.
                    let cause = format!("no response within {timeout:?}");
                    let bulk_session = sessions.lock()[Channel::Bulk as usize]
                        .take_if(|bulk_session| bulk_session.get_idle_duration() >= timeout.saturating_sub(PROGRESS_INTERVAL / 2));
                    for session in bulk_session.iter().chain([&session]) {
                        session.close(&cause);
                    }
                    cause
                }
            };
            Err(anyhow!("{identity} ({address}): {cause}"))
        }
    }

    pub(crate) async fn get_report(&self) -> anyhow::Result<RecoveryReport> {
        let report = self.request_report(&Request::GetReport).await?;
        let (mut observed, now) = (self.observed_log.lock(), Instant::now());
        *observed = report.member_epoch().and(report.position).map(|position| {
            let previous = observed.filter(|log| {
                log.position.epoch == position.epoch && now - log.report_time < LIVENESS_TIMEOUT
            });
            ObservedLog {
                position,
                report_time: now,
                growth_time: previous
                    .and_then(|log| (position > log.position).then_some(now).or(log.growth_time)),
            }
        });
        Ok(report)
    }

    /// Returns the end of the peer's log, if its recent reports show that a leader extends it.
    pub(crate) fn get_live_position(&self) -> Option<LogPosition> {
        let log = (*self.observed_log.lock())?;
        (log.growth_time?.elapsed() < LIVENESS_TIMEOUT).then_some(log.position)
    }

    pub(crate) async fn suspend_replica(&self) -> anyhow::Result<RecoveryReport> {
        self.request_report(&Request::Suspend).await
    }

    async fn request_report(&self, request: &Request) -> anyhow::Result<RecoveryReport> {
        match self.send_request(request).await? {
            Response::Report(report) if report.node_id.server == self.server() => Ok(report),
            _ => bail!("{} did not respond with its report", self.endpoint.identity),
        }
    }
}
