//! Starts and stops the parts of one replica.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::Context;
use flooddrop_config::ReplicaConfig;
use flooddrop_net::host::register_termination_signals;
use flooddrop_net::{Connection, Listener, Network, Service, bind_tcp};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{oneshot, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::timeout;

use crate::context::ReplicaContext;
use crate::enrollment::serve_enrollment;
use crate::files::{ReplicaFiles, watch_files};
use crate::health::Health;
use crate::http::{Status, serve_api};
use crate::recovery::{Lifecycle, Supervisor, monitor_admission, monitor_epochs, monitor_quorum};
use crate::storage::{DataDirectory, Disk, HighWaterMark};
use crate::transport::{Peer, Peers, serve_connection};

const MIN_COMPACTION_BYTES: usize = 1 << 20;
const MAX_QUERY_CONNECTIONS: usize = 1024;
const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);
/// The workers encrypt the stream for up to 1,200 relays. More only cost memory.
const MAX_WORKER_THREADS: usize = 8;

/// Runs a replica until SIGINT or SIGTERM.
pub fn run_replica(config: ReplicaConfig) -> anyhow::Result<()> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let link_runtime = Builder::new_multi_thread()
        .worker_threads(core_count.clamp(2, MAX_WORKER_THREADS))
        .enable_all()
        .build()?;
    // An entry passes through a dozen of Raft's tasks. On one thread, they wake no other.
    let runtime = Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let termination = register_termination_signals()?;
        let mut replica =
            Replica::start_with_link_runtime(config, link_runtime.handle().clone()).await?;
        tokio::select! {
            () = termination => {}
            error = replica.wait_for_failure() => return Err(error),
        }
        replica.shut_down().await
    })
}

/// A running replica.
pub struct Replica {
    pub(crate) lifecycle: Lifecycle,
    tasks: JoinSet<()>,
    supervisor: JoinHandle<anyhow::Result<()>>,
    /// Dropping it ends the supervisor.
    shutdown_guard: oneshot::Sender<()>,
    /// Closed once the last task or thread has released the data directory.
    directory_release: Option<watch::Receiver<()>>,
}

impl Replica {
    /// Starts a replica in the current multi-threaded Tokio runtime.
    pub async fn start(config: ReplicaConfig) -> anyhow::Result<Self> {
        Self::start_with_link_runtime(config, Handle::current()).await
    }

    async fn start_with_link_runtime(
        config: ReplicaConfig,
        link_runtime: Handle,
    ) -> anyhow::Result<Self> {
        let path = &config.node.data_directory;
        let disk = DataDirectory::open(path)
            .with_context(|| format!("cannot open data_directory {}", path.display()))?;
        let directory_release = Some(disk.watch_release());
        let replica =
            Self::start_on_disk(config, Arc::new(disk), MIN_COMPACTION_BYTES, link_runtime).await?;
        Ok(Self {
            directory_release,
            ..replica
        })
    }

    pub(crate) async fn start_on_disk(
        config: ReplicaConfig,
        disk: Arc<dyn Disk>,
        min_compaction_bytes: usize,
        link_runtime: Handle,
    ) -> anyhow::Result<Self> {
        let node = &config.node;
        let files = ReplicaFiles::load(node)?;
        let network = Network::new(node, &files.credentials)?;
        files.apply_to_network(&network)?;
        let peers = Peers::new(&network, &config);
        peers.get_peer(node.identity.server)?;
        let is_coordinator = peers
            .iter()
            .all(|peer| peer.server() >= node.identity.server);
        let (mut listener, api_listener) = (
            Listener::bind(network.clone(), node.peer_address, link_runtime.clone())?,
            bind_tcp(node.api_address)?,
        );
        // QUIC's tasks stay off the thread of Raft.
        let udp_result = {
            let _context = link_runtime.enter();
            listener.bind_udp_socket()
        };
        if let Err(error) = udp_result {
            let address = node.peer_address;
            tracing::warn!(%error, "cannot bind UDP {address}, so saturated sites get no rule changes from this replica");
        }
        let mark = HighWaterMark::open(&node.runtime_directory).with_context(|| {
            format!(
                "cannot open runtime_directory {}",
                node.runtime_directory.display()
            )
        })?;
        let context = Arc::new(ReplicaContext {
            files: watch::Sender::new(files.into()),
            health: Health::default(),
            config,
            network,
            peers: peers.clone(),
            link_runtime,
            disk,
            mark: Arc::new(mark),
            min_compaction_bytes,
            refused_peer_count: AtomicU64::new(0),
            unauthorized_request_count: AtomicU64::new(0),
        });
        let (supervisor, lifecycle) = Supervisor::start(Arc::clone(&context)).await?;
        let (shutdown_guard, shutdown) = oneshot::channel();
        let peer_lifecycle = lifecycle.clone();
        let supervisor = tokio::spawn(async move {
            let result = tokio::select! {
                result = supervisor.run_until(shutdown) => result,
                () = accept_connections(&mut listener, peer_lifecycle) => Ok(()),
            };
            listener.close().await;
            result
        });
        let mut tasks = JoinSet::new();

        tasks.spawn(watch_files(context));
        tasks.spawn(serve_api(api_listener, lifecycle.clone()));
        tasks.spawn(monitor_admission(lifecycle.clone(), peers.clone()));
        tasks.spawn(monitor_epochs(lifecycle.clone(), peers.clone()));
        if is_coordinator {
            tasks.spawn(monitor_quorum(lifecycle.clone(), peers.clone()));
        }
        tasks.spawn(async move {
            loop {
                peers.iter().for_each(Peer::open_connections);
                tokio::time::sleep(RECONNECT_INTERVAL).await;
            }
        });
        Ok(Self {
            lifecycle,
            tasks,
            supervisor,
            shutdown_guard,
            directory_release: None,
        })
    }

    /// Waits until the replica fails in a way that it cannot retry, such as a panic. It must then be
    /// dropped. Cancel-safe.
    pub async fn wait_for_failure(&mut self) -> anyhow::Error {
        tokio::select! {
            Some(Err(panic)) = self.tasks.join_next() => panic.into(),
            result = &mut self.supervisor => match result {
                Ok(Ok(())) => anyhow::anyhow!("the replica has stopped"),
                Ok(Err(error)) => error,
                Err(panic) => panic.into(),
            },
        }
    }

    /// Stops the replica, and unlocks its data directory. A leader first hands over, which spares the
    /// others an election timeout.
    pub async fn shut_down(mut self) -> anyhow::Result<()> {
        if let Ok(member) = self.lifecycle.state().get_member() {
            member.transfer_leadership().await;
        }
        let directory_release = self.directory_release.take();
        self.stop_tasks().await?;
        if let Some(mut release) = directory_release {
            // Aborted tasks and the disk's threads end a moment later.
            drop(
                timeout(RELEASE_TIMEOUT, release.changed())
                    .await
                    .context("data_directory is still in use after the shutdown")?,
            );
        }
        Ok(())
    }

    pub(crate) async fn stop_tasks(mut self) -> anyhow::Result<()> {
        drop(self.shutdown_guard);
        self.tasks.shutdown().await;
        self.supervisor.await?
    }
}

async fn accept_connections(listener: &mut Listener, lifecycle: Lifecycle) {
    let (mut raft_tasks, mut query_tasks) = (JoinSet::new(), JoinSet::new());
    loop {
        let connection = listener.accept().await;
        while raft_tasks.try_join_next().is_some() || query_tasks.try_join_next().is_some() {}
        match connection.service {
            Service::Raft => {
                raft_tasks.spawn(serve_replica(connection, lifecycle.clone()));
            }
            Service::Log => {
                if let Ok(member) = lifecycle.state().get_member() {
                    member.service().adopt_connection(connection);
                }
            }
            Service::Query if query_tasks.len() < MAX_QUERY_CONNECTIONS => {
                query_tasks.spawn(answer_status_queries(connection, lifecycle.clone()));
            }
            Service::Enrollment if query_tasks.len() < MAX_QUERY_CONNECTIONS => {
                query_tasks.spawn(serve_enrollment(connection, lifecycle.clone()));
            }
            Service::Query | Service::Revocations | Service::Exchange | Service::Enrollment => {}
        }
    }
}

/// Only configured replicas are served, so removing a host from `node.replicas` revokes its key.
async fn serve_replica(connection: Connection, lifecycle: Lifecycle) {
    let (context, peer) = (lifecycle.context(), connection.peer);
    let result = match context.peers.get_peer(peer.server) {
        Ok(_) => serve_connection(connection, &lifecycle).await,
        Err(error) => Err(error),
    };
    if let Err(error) = result
        && !error.is::<std::io::Error>()
    {
        context.count_refusal();
        tracing::debug!(%peer, "refused a Raft connection: {error:#}");
    }
}

/// Answers each frame with the JSON of `/v1/status`, until the connection is idle or its agent revoked.
async fn answer_status_queries(
    mut connection: Connection,
    lifecycle: Lifecycle,
) -> anyhow::Result<()> {
    let agent = connection.peer.server;
    loop {
        timeout(QUERY_TIMEOUT, connection.receiver.receive()).await??;
        let state = lifecycle.state();
        if let Ok(member) = state.get_member() {
            let is_revoked = member
                .service()
                .run_job(move |server, _| server.state().revoked_servers().contains(&agent));
            if is_revoked.await? {
                lifecycle.context().count_refusal();
                return Ok(());
            }
        }
        let json = serde_json::to_vec(&Status::collect(&lifecycle).await)?;
        timeout(QUERY_TIMEOUT, connection.sender.send(&json)).await??;
    }
}
