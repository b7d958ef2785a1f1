//! Starts and stops an agent's threads.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;

use flooddrop_config::{AgentConfig, ConfigError};
use flooddrop_filter::Filter;
use flooddrop_net::Network;
use flooddrop_net::host::{read_system_unix_ms, register_termination_signals};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};

use crate::api::ApiServer;
use crate::context::AgentContext;
use crate::control::{ControlClient, ControlLoop, ControlOutputs, TrafficSeries};
use crate::counters::AtomicCounters;
use crate::enforcer::Enforcer;
use crate::history::History;
use crate::sources::SourceRegistry;
use crate::storage::{WriteQueue, run_storage_writer};
use crate::worker::SampleQueue;
use crate::{AgentWorker, Counters, EventSubscription, Status};

const ATTACK_QUEUE_LENGTH: usize = 4096;
const QUERY_QUEUE_LENGTH: usize = 256;
/// Blocking threads start on demand, and exit after 10 s without work.
const MAX_BLOCKING_THREADS: usize = 32;

/// An agent could not start, or stopped by itself.
#[derive(Debug, thiserror::Error)]
pub enum AgentError {
    /// A file is missing or invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A socket could not be bound.
    #[error("cannot bind {key} = \"{address}\": {cause}")]
    Bind {
        /// The configuration key of the address.
        key: &'static str,
        /// The address.
        address: SocketAddr,
        /// The operating system's error.
        cause: io::ErrorKind,
    },
    /// The operating system refused a thread, a runtime or a signal handler.
    #[error("cannot start the agent's threads")]
    System(#[from] io::Error),
    /// A thread panicked.
    #[error("an agent thread stopped unexpectedly")]
    Stopped,
}

/// Calls `bind` with `address`, and names the configuration key `key` in its error.
pub(crate) fn bind_address<T>(
    key: &'static str,
    address: SocketAddr,
    bind: impl FnOnce(SocketAddr) -> io::Result<T>,
) -> Result<T, AgentError> {
    bind(address).map_err(|error| AgentError::Bind {
        key,
        address,
        cause: error.kind(),
    })
}

/// The entry point for embedding an agent.
pub struct Agent;

impl Agent {
    /// Binds the sockets, reads the stored state and starts the threads. Call it outside any Tokio
    /// runtime. An unreadable or corrupt data directory is not an error.
    pub fn start(config: AgentConfig) -> Result<AgentHandle, AgentError> {
        let credentials = config.node.load_credentials()?;
        let (control, jobs) = ControlClient::create_channel();
        let context = Arc::new(AgentContext {
            network: Network::new(&config.node, &credentials)?,
            enforcer: Enforcer::new(&config.node.runtime_directory),
            config,
            started_at_unix_ms: read_system_unix_ms(),
            filter: Filter::new(),
            control,
            samples: SampleQueue::default(),
            sources: SourceRegistry::default(),
            writes: WriteQueue::default(),
            events: Arc::default(),
            traffic: TrafficSeries::default(),
            counters: AtomicCounters::default(),
            is_webhook_overdue: false.into(),
        });
        let (attacks, attack_receiver) = mpsc::channel(ATTACK_QUEUE_LENGTH);
        let (queries, query_receiver) = mpsc::channel(QUERY_QUEUE_LENGTH);
        let (control_runtime, api_runtime) = (build_runtime()?, build_runtime()?);
        let history = History::new(Arc::clone(&context));
        let api_server = {
            let _guard = api_runtime.enter();
            ApiServer::bind(
                Arc::clone(&context),
                Arc::clone(&history),
                credentials.token_hashes.clone(),
            )?
        };
        let control_loop = {
            let _guard = control_runtime.enter();
            let outputs = ControlOutputs { attacks, queries };
            ControlLoop::bind(Arc::clone(&context), &credentials, jobs, outputs)?
        };

        let mut handle = AgentHandle {
            context,
            history,
            is_stopped: watch::Sender::new(false),
            threads: Vec::new(),
        };
        handle.spawn_thread("enforcer", |context| context.enforcer.run_loop(context))?;
        handle.spawn_thread("storage", move |context| {
            run_storage_writer(
                &context.writes,
                &context.config.node.data_directory,
                &context.counters,
                |ticket| context.enforcer.acknowledge_writes(context, ticket),
            );
        })?;
        handle.spawn_runtime("control", control_runtime, control_loop.run_loop())?;
        handle.spawn_runtime(
            "api",
            api_runtime,
            api_server.run_tasks(attack_receiver, query_receiver),
        )?;
        let node = &handle.context.config.node;
        tracing::info!(
            name = node.name,
            api_url = node.get_api_url(),
            "agent started"
        );
        Ok(handle)
    }
}

fn build_runtime() -> io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .thread_name("blocking")
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .build()
}

/// Stops every thread when one of them ends, so that no agent runs with a part missing.
struct StopGuard(watch::Sender<bool>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.send_replace(true);
    }
}

/// A running agent. Dropping it stops the agent; its workers then keep the last rules.
pub struct AgentHandle {
    context: Arc<AgentContext>,
    history: Arc<History>,
    is_stopped: watch::Sender<bool>,
    threads: Vec<JoinHandle<()>>,
}

impl AgentHandle {
    /// Attaches a data plane. The status lists it under `name` until the worker is dropped.
    pub fn create_worker(&self, name: &str) -> AgentWorker {
        AgentWorker::new(Arc::clone(&self.context), name)
    }

    /// Returns a reader of this process's events, starting at sequence 1.
    pub fn subscribe_events(&self) -> EventSubscription {
        EventSubscription::new(Arc::clone(&self.context.events))
    }

    /// Returns the body of `GET /v1/status`. It blocks until the filter has applied every earlier
    /// change, so do not call it on a packet thread or inside a Tokio runtime.
    pub fn get_status(&self) -> Result<Status, AgentError> {
        let runtime = tokio::runtime::Builder::new_current_thread().build()?;
        runtime
            .block_on(Status::collect(&self.context))
            .map_err(|_| AgentError::Stopped)
    }

    /// Returns the agent's counters, without blocking.
    pub fn get_counters(&self) -> Counters {
        self.context.counters.get_snapshot()
    }

    /// Returns false once a thread has panicked, which stops the others.
    pub fn is_running(&self) -> bool {
        !*self.is_stopped.borrow()
    }

    /// Stops the agent and waits for its pending writes.
    pub fn shutdown(self) {}

    fn spawn_thread(
        &mut self,
        name: &str,
        body: impl FnOnce(&AgentContext) + Send + 'static,
    ) -> io::Result<()> {
        let (context, guard) = (
            Arc::clone(&self.context),
            StopGuard(self.is_stopped.clone()),
        );
        self.threads.push(
            std::thread::Builder::new()
                .name(name.to_owned())
                .spawn(move || {
                    let _guard = guard;
                    body(&context);
                })?,
        );
        Ok(())
    }

    fn spawn_runtime(
        &mut self,
        name: &str,
        runtime: Runtime,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> io::Result<()> {
        let stop = self.wait_until_stopped();
        self.spawn_thread(name, move |_| {
            // A spawned task wakes without the system call that `block_on`'s own future needs.
            let task = runtime.spawn(task);
            runtime.block_on(async {
                tokio::select! {
                    _ = task => {}
                    () = stop => {}
                }
            });
            runtime.shutdown_background();
        })
    }

    fn wait_until_stopped(&self) -> impl Future<Output = ()> + use<> {
        let mut receiver = self.is_stopped.subscribe();
        async move { drop(receiver.wait_for(|is_stopped| *is_stopped).await) }
    }
}

impl Drop for AgentHandle {
    fn drop(&mut self) {
        self.is_stopped.send_replace(true);
        self.context.enforcer.close_queue();
        // In reverse order of their start, so that each queue's producers end before its consumer.
        while let Some(thread) = self.threads.pop() {
            if thread.thread().name() == Some("storage") {
                self.context.writes.close_queue();
            }
            drop(thread.join());
        }
        self.history.write_new_events();
    }
}

/// Runs an agent until SIGINT or SIGTERM.
pub fn run_agent(config: AgentConfig) -> Result<(), AgentError> {
    let runtime = build_runtime()?;
    let termination = {
        let _guard = runtime.enter();
        register_termination_signals()?
    };
    let agent = Agent::start(config)?;
    runtime.block_on(async {
        tokio::select! {
            () = termination => Ok(()),
            () = agent.wait_until_stopped() => Err(AgentError::Stopped),
        }
    })
}
