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
        let read_lists = || async {
            let status = self.context.control.read_node(|node, now| {
                let unfinished = node.log_state().unfinished_lists().to_vec();
                ListStatus {
                    is_cut_off: !unfinished.is_empty() && !node.get_status(now).log.is_connected,
                    started_count: node.log_state().started_list_count(),
                    unfinished,
                }
            });
            Ok(status.await?)
        };
        repeat_read(read_lists, is_affected, read).await
    }
}

struct ListStatus {
    unfinished: Vec<Arc<UnfinishedList>>,
    started_count: u64,
    is_cut_off: bool,
}

/// See [`Api::read_between_lists`].
async fn repeat_read<
    T,
    S: Future<Output = ApiResult<ListStatus>>,
    F: Future<Output = ApiResult<T>>,
>(
    read_lists: impl Fn() -> S,
    is_affected: impl Fn(&UnfinishedList) -> bool,
    read: impl Fn() -> F,
) -> ApiResult<(T, bool)> {
    let (deadline, mut result) = (Instant::now() + REQUEST_TIMEOUT, None);
    loop {
        let status = read_lists().await?;
        match (
            status.unfinished.iter().find(|it| is_affected(it)),
            result.take(),
        ) {
            // Otherwise a list has both started and finished during the read.
            (None, Some((value, count))) if count == status.started_count => {
                return Ok((value, false));
            }
            (Some(_), _) if status.is_cut_off => return Ok((read().await?, true)),
            (list, _) if Instant::now() >= deadline => {
                let size = list.map(|it| format!(" of {} changes", it.change_count));
                return Err(ErrorCode::Unavailable.with_message(format!(
                    "the rule log is still writing a list{}; retry, or select other rules",
                    size.unwrap_or_default()
                )));
            }
            (None, _) => result = Some((read().await?, status.started_count)),
            (Some(_), _) => sleep(LIST_POLL_INTERVAL).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_read_during_which_a_whole_list_was_written_is_repeated() {
        let started_count = Cell::new(0);
        let read_lists = || async {
            Ok(ListStatus {
                unfinished: Vec::new(),
                started_count: started_count.get(),
                is_cut_off: false,
            })
        };
        let read = || async {
            Ok(if started_count.replace(1) == 0 {
                "part"
            } else {
                "whole"
            })
        };
        let result = repeat_read(read_lists, |_| true, read).await;
        assert_eq!(result.ok(), Some(("whole", false)));
    }
}
