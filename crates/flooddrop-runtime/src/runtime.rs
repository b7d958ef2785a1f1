//! Starts and stops an agent's threads.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;

use flooddrop_config::{AgentConfig, Credentials};
use flooddrop_enrollment::LeaderClient;
use flooddrop_filter::DataPlane;
use flooddrop_net::Network;
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_node::Event;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::alerts::AlertSet;
use crate::context::AgentContext;
use crate::control::{ControlLoop, ControlOutputs};
use crate::control_client::ControlClient;
use crate::counters::AtomicCounters;
use crate::enforcer::Enforcer;
use crate::error::AgentError;
use crate::onset_monitor::AgentOnsetMonitor;
use crate::sample_queue::SampleQueue;
use crate::sources::SourceRegistry;
use crate::storage::{WriteQueue, run_storage_writer};
use crate::tap::TapRegistry;
use crate::traffic::TrafficSeries;
use crate::worker::AgentWorker;

/// Blocking threads start on demand, and exit after 10 s without work.
const MAX_BLOCKING_THREADS: usize = 32;

/// Builds the Tokio runtime of one thread.
pub fn build_executor() -> io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .thread_name("blocking")
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .build()
}

/// Stops every thread when one of them ends, so that no agent runs with a part missing.
struct StopGuard {
    context: Arc<AgentContext>,
    is_stopped: watch::Sender<bool>,
}

impl Drop for StopGuard {
    fn drop(&mut self) {
        if !*self.is_stopped.borrow() {
            self.context.has_failed.store(true, Ordering::Relaxed);
            self.is_stopped.send_replace(true);
            tracing::error!("an agent thread stopped unexpectedly; every packet now passes");
        }
    }
}

/// An agent's running threads. Dropping it stops them, and waits for the pending writes.
pub struct AgentRuntime {
    context: Arc<AgentContext>,
    enforcer: Arc<Enforcer>,
    is_stopped: watch::Sender<bool>,
    threads: Vec<JoinHandle<()>>,
}

impl AgentRuntime {
    /// Binds the sockets, reads the stored state and starts the threads. `publish_events` receives
    /// each batch of events once the filter enforces it, and must not block.
    pub fn start(
        config: AgentConfig,
        credentials: &Credentials,
        data_plane: Arc<dyn DataPlane>,
        outputs: ControlOutputs,
        publish_events: impl Fn(Vec<Event>) + Send + Sync + 'static,
    ) -> Result<Self, AgentError> {
        let (control, jobs) = ControlClient::create_channel();
        let enforcer = Arc::new(Enforcer::new(
            &config.node.runtime_directory,
            Box::new(publish_events),
        ));
        let network = Network::new(&config.node, credentials)?;
        let context = Arc::new(AgentContext {
            leader: LeaderClient::new(network.clone()),
            network,
            config,
            started_at_unix_ms: read_system_unix_ms(),
            filter: data_plane.get_filter().clone(),
            control,
            sources: SourceRegistry::new(data_plane.get_status().attachments),
            onset_monitor: Arc::new(AgentOnsetMonitor::new(Arc::clone(&data_plane))),
            data_plane,
            writes: WriteQueue::default(),
            traffic: TrafficSeries::default(),
            meter: crate::TrafficMeter::default(),
            counters: AtomicCounters::default(),
            alerts: AlertSet::default(),
            roster: watch::Sender::default(),
            samples: SampleQueue::default(),
            taps: TapRegistry::default(),
            has_failed: false.into(),
            site_flags: 0.into(),
            bgp_sessions: Vec::new().into(),
        });
        let executor = build_executor()?;
        let control_loop = {
            let _guard = executor.enter();
            ControlLoop::bind(
                Arc::clone(&context),
                Arc::clone(&enforcer),
                credentials,
                jobs,
                outputs,
            )?
        };
        let mut runtime = Self {
            context,
            enforcer,
            is_stopped: watch::Sender::new(false),
            threads: Vec::new(),
        };
        let enforcer = Arc::clone(&runtime.enforcer);
        runtime.spawn_thread("enforcer", move |context| enforcer.run_loop(context))?;
        let enforcer = Arc::clone(&runtime.enforcer);
        runtime.spawn_thread("storage", move |context| {
            run_storage_writer(
                &context.writes,
                &context.config.node.data_directory,
                &context.counters,
                |sequence| enforcer.acknowledge_writes(context, sequence),
            );
        })?;
        runtime.spawn_executor("control", executor, control_loop.run_loop())?;
        Ok(runtime)
    }

    /// Returns the state that the threads share.
    pub const fn context(&self) -> &Arc<AgentContext> {
        &self.context
    }

    /// Attaches a data plane. The status lists it under `name` until the worker is dropped.
    pub fn create_worker(&self, name: &str) -> AgentWorker {
        AgentWorker::new(Arc::clone(&self.context), name)
    }

    /// Returns false once a thread has ended, which stops the others.
    pub fn is_running(&self) -> bool {
        !*self.is_stopped.borrow()
    }

    /// Completes once [`Self::is_running`] is false.
    pub fn wait_until_stopped(&self) -> impl Future<Output = ()> + use<> {
        let mut receiver = self.is_stopped.subscribe();
        async move { drop(receiver.wait_for(|is_stopped| *is_stopped).await) }
    }

    /// Runs `task` on `executor`, in a new thread that stops with the others.
    pub fn spawn_executor(
        &mut self,
        name: &str,
        executor: Runtime,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> io::Result<()> {
        let stop = self.wait_until_stopped();
        self.spawn_thread(name, move |_| {
            // A spawned task wakes without the system call that `block_on`'s own future needs.
            let task = executor.spawn(task);
            executor.block_on(async {
                tokio::select! {
                    _ = task => {}
                    () = stop => {}
                }
            });
            executor.shutdown_background();
        })
    }

    fn spawn_thread(
        &mut self,
        name: &str,
        body: impl FnOnce(&AgentContext) + Send + 'static,
    ) -> io::Result<()> {
        let guard = StopGuard {
            context: Arc::clone(&self.context),
            is_stopped: self.is_stopped.clone(),
        };
        let builder = std::thread::Builder::new().name(name.to_owned());
        self.threads.push(builder.spawn(move || {
            body(&guard.context);
            drop(guard);
        })?);
        Ok(())
    }
}

impl Drop for AgentRuntime {
    fn drop(&mut self) {
        self.is_stopped.send_replace(true);
        self.enforcer.close_queue();
        // In reverse order of their start, so that each queue's producers end before its consumer.
        while let Some(thread) = self.threads.pop() {
            if thread.thread().name() == Some("storage") {
                self.context.writes.close_queue();
            }
            drop(thread.join());
        }
    }
}
