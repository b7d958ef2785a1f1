//! `top`, captures and reports, on one server or on a tree of them.
//!
//! The asking agent connects to one server of each site, which connects to the site's others. Each
//! server opens a tap or reads its records, and sends [`Update`]s, and each level merges those of the level below.
//! Dropping the receiver of the updates closes every connection and tap beneath it.

mod authority;
mod coverage;
mod merge;
mod peers;
mod report;
mod server;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::PeerIdentity;
use flooddrop_net::Connection;
use flooddrop_runtime::AgentContext;
use tokio::sync::mpsc;
use tokio::time::timeout;

use self::authority::Route;
pub(crate) use self::authority::{GrantIssuer, UsedGrants};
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
    pub(crate) used_grants: Arc<UsedGrants>,
    /// Set at the agent that has an operator's token, for a job that needs one.
    pub(crate) issuer: Option<Arc<GrantIssuer>>,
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

    /// Returns why `peer` may not have this server work on `request`, if it may not.
    async fn find_refusal(
        &self,
        request: &InspectionRequest,
        peer: PeerIdentity,
    ) -> io::Result<Option<Failure>> {
        let Job::Inspection(inspection) = &request.job else {
            return Ok(None);
        };
        inspection.validate().map_err(io::Error::other)?;
        let Some(scope) = inspection.find_operator_scope() else {
            return Ok(None);
        };
        let (config, control) = (&self.context.config, &self.context.control);
        let own = config.node.identity;
        let (route, server_name) = if request.site_servers.is_some() {
            (
                Route::ToSite {
                    asker: peer.server,
                    own: own.server,
                },
                None,
            )
        } else {
            let site_server = (peer.site == own.site).then_some(peer.server);
            (
                Route::WithinSite { site_server },
                Some(config.node.name.clone()),
            )
        };
        let state = control.read_node(|node, _| node.log_state().clone_without_rules());
        let time = (
            &state.await.map_err(io::Error::other)?,
            config.node.emulation.read_unix_ms(),
        );
        let result = (self.used_grants).accept_grant(
            request.grant.as_ref(),
            (inspection, &scope),
            route,
            time,
        );
        Ok(result.err().map(|cause| {
            tracing::warn!(%peer, "refused a request for packets' payloads: {cause}");
            Failure {
                cause,
                ..Failure::new(config.site_name.clone(), server_name)
            }
        }))
    }

    /// Answers a peer's `request` on its `connection`.
    pub(crate) async fn serve_request(
        &self,
        request: InspectionRequest,
        mut connection: Connection,
    ) -> io::Result<()> {
        let refusal = self.find_refusal(&request, connection.peer).await?;
        if let (Job::Inspection(inspection), None) = (&request.job, &refusal)
            && let Some(note) = inspection.build_note()
        {
            tracing::info!(peer = %connection.peer, "a peer {}", note.message);
        }
        let mut updates = match (refusal, request.site_servers) {
            (Some(failure), _) => spawn_producer(|sender| async move {
                sender.send_update(build_failure_update(failure)).await
            }),
            (None, Some(servers)) => self.inspect_own_site(request.job, request.grant, servers),
            (None, None) => self.start_job(request.job),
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
