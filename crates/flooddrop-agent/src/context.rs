//! The state that an agent's threads share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use flooddrop_config::AgentConfig;
use flooddrop_filter::Filter;
use flooddrop_net::Network;

use crate::control::{ControlClient, TrafficSeries};
use crate::counters::AtomicCounters;
use crate::enforcer::Enforcer;
use crate::events::EventBuffer;
use crate::sources::SourceRegistry;
use crate::storage::WriteQueue;
use crate::worker::SampleQueue;

pub(crate) struct AgentContext {
    pub(crate) config: AgentConfig,
    pub(crate) started_at_unix_ms: u64,
    pub(crate) network: Network,
    pub(crate) filter: Filter,
    pub(crate) control: ControlClient,
    pub(crate) samples: SampleQueue,
    pub(crate) sources: SourceRegistry,
    pub(crate) writes: WriteQueue,
    pub(crate) enforcer: Enforcer,
    pub(crate) events: Arc<EventBuffer>,
    pub(crate) traffic: TrafficSeries,
    pub(crate) counters: AtomicCounters,
    pub(crate) is_webhook_overdue: AtomicBool,
}

/// Runs `work` on the blocking pool, so that the calling thread goes on serving other tasks.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match tokio::task::spawn_blocking(work)
        .await
        .map_err(tokio::task::JoinError::try_into_panic)
    {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task.
        Err(Err(_)) => std::future::pending().await,
    }
}
