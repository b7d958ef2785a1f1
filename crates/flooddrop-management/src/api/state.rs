//! The state of every handler.

use std::sync::Arc;

use flooddrop_config::TokenHashes;
use flooddrop_log::LogState;
use flooddrop_runtime::AgentContext;
use tokio::sync::Semaphore;

use super::error::{ApiResult, ErrorCode};
use super::inspection::InspectionPermits;
use super::response::ListingStreamer;
use super::snapshot::{NodeSnapshot, SnapshotCache};
use crate::blocking::run_blocking;
use crate::fleet::{FleetClient, Responder};

pub(super) struct Api {
    pub(super) context: Arc<AgentContext>,
    pub(super) responder: Arc<Responder>,
    pub(super) fleet: FleetClient,
    pub(super) listings: ListingStreamer,
    pub(super) token_hashes: TokenHashes,
    pub(super) snapshots: SnapshotCache,
    pub(super) inspection_permits: InspectionPermits,
    pub(super) large_body_permits: Arc<Semaphore>,
}

impl Api {
    pub(super) async fn get_snapshot(&self) -> ApiResult<Arc<NodeSnapshot>> {
        self.snapshots
            .get_snapshot(&self.context, &self.fleet)
            .await
    }

    /// Fails until this server has a state of the log, whose lists would otherwise read as empty.
    pub(super) async fn require_log_state(&self) -> ApiResult<()> {
        let control = &self.context.control;
        let is_empty = control.call_node(|node, _| node.log_state().cursor().is_empty());
        if is_empty.await? {
            return Err(ErrorCode::Unavailable
                .with_message("this server has not yet received the state of the rule log"));
        }
        Ok(())
    }

    /// Runs `scan`, which may read every rule, on a copy of the state and off the control thread.
    pub(super) async fn scan_log_state<T: Send + 'static>(
        &self,
        scan: impl FnOnce(&LogState) -> T + Send + 'static,
    ) -> ApiResult<T> {
        let state = self
            .context
            .control
            .call_node(|node, _| node.log_state().clone())
            .await?;
        Ok(run_blocking(move || scan(&state)).await)
    }
}
