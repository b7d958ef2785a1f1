//! The state of every handler.

use std::sync::Arc;
use std::time::Duration;

use flooddrop_log::{LogState, REQUEST_TIMEOUT, UnfinishedList};
use flooddrop_runtime::AgentContext;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::error::{ApiResult, ErrorCode};
use super::inspection::InspectionPermits;
use super::response::ListingStreamer;
use super::snapshot::{NodeSnapshot, SnapshotCache};
use crate::blocking::run_blocking;
use crate::fleet::{FleetClient, Responder};

/// How often a listing checks whether the log has finished a long list.
const LIST_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Api {
    pub(super) context: Arc<AgentContext>,
    pub(super) responder: Arc<Responder>,
    pub(super) fleet: FleetClient,
    pub(super) listings: ListingStreamer,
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

    /// Returns the result of `read` while no list that `is_affected` selects is unfinished, and false.
    /// A server that is cut off cannot wait for that, and returns what it has, and true.
    pub(super) async fn read_between_lists<T, F: Future<Output = ApiResult<T>>>(
        &self,
        is_affected: impl Fn(&UnfinishedList) -> bool,
        read: impl Fn() -> F,
    ) -> ApiResult<(T, bool)> {
        let (deadline, mut result) = (Instant::now() + REQUEST_TIMEOUT, None);
        loop {
            let status = self.context.control.read_node(|node, now| {
                let lists = node.log_state().unfinished_lists().to_vec();
                (!lists.is_empty()).then(|| (lists, node.get_status(now).log.is_connected))
            });
            let (lists, is_connected) = status.await?.unwrap_or_default();
            match (lists.iter().find(|list| is_affected(list)), result.take()) {
                (None, Some(value)) => return Ok((value, false)),
                (None, None) => result = Some(read().await?),
                (Some(_), _) if !is_connected => return Ok((read().await?, true)),
                (Some(list), _) if Instant::now() >= deadline => {
                    return Err(ErrorCode::Unavailable.with_message(format!(
                        "the rule log is still writing a list of {} changes; retry, or select other rules",
                        list.change_count
                    )));
                }
                (Some(_), _) => sleep(LIST_POLL_INTERVAL).await,
            }
        }
    }
}
