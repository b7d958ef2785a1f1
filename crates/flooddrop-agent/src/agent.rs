//! Starts and stops an agent.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_config::AgentConfig;
use flooddrop_filter::DataPlane;
use flooddrop_management::{EventSubscription, Management, ManagementInputs, Status};
use flooddrop_net::bind_tcp;
use flooddrop_net::host::register_termination_signals;
use flooddrop_runtime::{
    AgentError, AgentRuntime, AgentWorker, Counters, bind_address, build_executor,
};

use crate::kernel::open_data_plane;
use crate::key_renewal::KeyRenewal;

/// Delays the start of an agent with stored rules until it has its site's overrides, so that neither
/// its workers nor its API see the empty filter of that time.
async fn wait_for_site_overrides(runtime: &AgentRuntime) {
    const POLL_INTERVAL: Duration = Duration::from_millis(5);
    let control = &runtime.context().control;
    while matches!(
        control
            .read_node(
                |node, _| node.is_waiting_for_overrides() && !node.log_state().cursor().is_empty()
            )
            .await,
        Ok(true)
    ) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The entry point for embedding an agent.
pub struct Agent;

impl Agent {
    /// Binds the sockets, attaches to `agent.interfaces`, reads the stored state and starts the
    /// threads. Call it outside any Tokio runtime. A corrupt data directory is not an error.
    /// With stored rules, it waits up to 800 ms for the site's overrides.
    pub fn start(config: AgentConfig) -> Result<AgentHandle, AgentError> {
        Self::start_with_data_plane(config, open_data_plane)
    }

    /// Like [`Agent::start`], but the data plane that `open` returns replaces `agent.interfaces`.
    pub fn start_with_data_plane(
        config: AgentConfig,
        open: impl FnOnce(&AgentConfig) -> io::Result<Arc<dyn DataPlane>>,
    ) -> Result<AgentHandle, AgentError> {
        let credentials = config.node.load_credentials()?;
        let executor = build_executor()?;
        let listener = {
            let _guard = executor.enter();
            bind_address("node.api_address", config.node.api_address, bind_tcp)?
        };
        // A second process with this configuration has failed by now, so it leaves the first one's alone.
        let data_plane = open(&config).map_err(AgentError::DataPlane)?;
        let (outputs, inputs) = ManagementInputs::create_channels();
        let mut runtime = AgentRuntime::start(
            config,
            &credentials,
            data_plane,
            outputs,
            inputs.create_event_sink(),
        )?;
        executor.block_on(wait_for_site_overrides(&runtime));
        let management = Management::new(Arc::clone(runtime.context()), &inputs);
        let tasks = management.run_tasks(inputs, listener);
        let renewal = KeyRenewal::new(Arc::clone(runtime.context()), credentials);
        runtime.spawn_executor("api", executor, async {
            tokio::join!(tasks, renewal.run_loop());
        })?;
        let node = &runtime.context().config.node;
        tracing::info!(
            name = node.name,
            api_url = node.get_api_url(),
            "agent started"
        );
        Ok(AgentHandle {
            runtime,
            management,
        })
    }
}

/// A running agent. Dropping it stops the agent; its workers then keep the last rules.
pub struct AgentHandle {
    /// Dropped first, so that the history receives the last events.
    runtime: AgentRuntime,
    management: Management,
}

impl AgentHandle {
    /// Attaches a data plane. The status lists it under `name` until the worker is dropped.
    pub fn create_worker(&self, name: &str) -> AgentWorker {
        self.runtime.create_worker(name)
    }

    /// Returns a reader of this process's events, starting at sequence 1.
    pub fn subscribe_events(&self) -> EventSubscription {
        self.management.subscribe_events()
    }

    /// Returns the body of `GET /v1/status`. It blocks until the filter has applied every earlier
    /// change, so do not call it on a packet thread or inside a Tokio runtime.
    pub fn get_status(&self) -> Result<Status, AgentError> {
        let executor = tokio::runtime::Builder::new_current_thread().build()?;
        executor
            .block_on(self.management.collect_status())
            .map_err(|_| AgentError::Stopped)
    }

    /// Returns the agent's counters, without blocking.
    pub fn get_counters(&self) -> Counters {
        self.runtime.context().counters.get_snapshot()
    }

    /// Returns the channel to the node, through which the testbed proposes synthetic rules.
    #[cfg(feature = "thinning")]
    pub fn control(&self) -> &flooddrop_runtime::ControlClient {
        &self.runtime.context().control
    }

    /// Returns false once a thread has panicked. The other threads then stop, and every worker
    /// passes all packets.
    pub fn is_running(&self) -> bool {
        self.runtime.is_running()
    }

    /// Stops the agent and waits for its pending writes.
    pub fn shutdown(self) {}
}

/// Runs an agent until SIGINT or SIGTERM.
pub fn run_agent(config: AgentConfig) -> Result<(), AgentError> {
    let executor = build_executor()?;
    let termination = {
        let _guard = executor.enter();
        register_termination_signals()?
    };
    let agent = Agent::start(config)?;
    executor.block_on(async {
        tokio::select! {
            () = termination => Ok(()),
            () = agent.runtime.wait_until_stopped() => Err(AgentError::Stopped),
        }
    })
}
