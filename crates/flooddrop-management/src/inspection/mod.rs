//! `top`, captures and reports, on one server or on a tree of them.
//!
//! The asking agent connects to one server of each site, which connects to the site's others. Each
//! server opens a tap or reads its records, and sends [`Update`]s, and each level merges those of the level below.
//! Dropping the receiver of the updates closes every connection and tap beneath it.

mod coverage;
mod merge;
mod peers;
mod report;
mod server;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_net::Connection;
use flooddrop_runtime::AgentContext;
use tokio::sync::mpsc;
use tokio::time::timeout;

pub(crate) use self::coverage::{CoverageReport, join_names};
pub(crate) use self::peers::SiteServers;
use crate::history::HistoryService;
use crate::query::{Failure, InspectionRequest, Job, Update, encode_frame};
use crate::report::ReportSource;

/// A server sends an update at least this often. It is above the default duration of `top`, which
/// then takes one frame per connection.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// A reader that takes no update for this long loses its answer.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

/// This server's part in inspections.
#[derive(Clone)]
pub(crate) struct Inspector {
    pub(crate) context: Arc<AgentContext>,
    pub(crate) history: Arc<HistoryService>,
    pub(crate) reports: ReportSource,
}

struct UpdateSender(mpsc::Sender<Update>);

impl UpdateSender {
    async fn send_update(&self, update: Update) -> io::Result<()> {
        let result = self.0.send_timeout(update, SEND_TIMEOUT).await;
        result.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

/// Runs the future of `produce` until it ends, or until the returned receiver is dropped.
fn spawn_producer<F: Future<Output = io::Result<()>> + Send + 'static>(
    produce: impl FnOnce(UpdateSender) -> F,
) -> mpsc::Receiver<Update> {
    let (sender, receiver) = mpsc::channel(1);
    let production = produce(UpdateSender(sender.clone()));
    tokio::spawn(async move {
        tokio::select! {
            _ = production => {}
            () = sender.closed() => {}
        }
    });
    receiver
}

fn build_failure_update(failure: Failure) -> Update {
    let mut update = Update {
        has_started: true,
        is_last: true,
        ..Update::default()
    };
    update.coverage.failures.push(failure);
    update
}

impl Inspector {
    /// Runs `job` on this server alone.
    fn start_job(&self, job: Job) -> mpsc::Receiver<Update> {
        match job {
            Job::Inspection(inspection) => self.inspect_server(*inspection),
            Job::Report(task) => self.start_report(task),
        }
    }

    /// Answers a peer's `request` on its `connection`.
    pub(crate) async fn serve_request(
        &self,
        request: InspectionRequest,
        mut connection: Connection,
    ) -> io::Result<()> {
        if let Job::Inspection(inspection) = &request.job {
            inspection.validate().map_err(io::Error::other)?;
            if let Some(note) = inspection.build_note() {
                tracing::info!(peer = %connection.peer, "a peer {}", note.message);
            }
        }
        let mut updates = match request.site_servers {
            Some(servers) => self.inspect_own_site(request.job, servers),
            None => self.start_job(request.job),
        };
        loop {
            let update = tokio::select! {
                update = updates.recv() => update,
                // The peer sends nothing more, so this is the end of the connection.
                _ = connection.receiver.receive() => return Ok(()),
            };
            // The peer closes first: an emulated link would lose the frames that it still delays.
            let Some(update) = update else {
                return timeout(SEND_TIMEOUT, connection.receiver.receive())
                    .await?
                    .map(drop);
            };
            timeout(SEND_TIMEOUT, connection.sender.send(&encode_frame(&update))).await??;
        }
    }
}
