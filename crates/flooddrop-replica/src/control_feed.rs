//! On the leader, makes the control allowlist follow the log's directory.

use std::time::Duration;

use flooddrop_enrollment::build_fleet_directory;
use flooddrop_log::{Operation, Roster};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::context::ReplicaContext;
use crate::inventory::build_control_allowlist;
use crate::service::ServiceHandle;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A burst of enrollments shares one update in this time. In a fleet with hubs, each update
/// replaces about 100 entries for each site that has changed, and every agent syncs it.
const UPDATE_INTERVAL: Duration = Duration::from_secs(2);
/// An earlier leader's last update may be applied after this one has compared the entries.
const RECHECK_INTERVAL: Duration = Duration::from_mins(5);

pub(crate) async fn maintain_control_feed(
    service: &ServiceHandle,
    context: &ReplicaContext,
) -> anyhow::Result<()> {
    let mut verified: Option<(Roster, Instant)> = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        let previous = verified
            .take()
            .filter(|(_, time)| time.elapsed() < RECHECK_INTERVAL);
        let inspection = service.run_job(|server, _| match previous {
            _ if !server.is_leader() => (None, None),
            Some((roster, time)) if roster.is_current(server.state()) => {
                (Some((roster, time)), None)
            }
            _ => (
                None,
                server
                    .state()
                    .copy_roster()
                    .map(|it| (it, server.copy_control_feed())),
            ),
        });
        let outdated;
        (verified, outdated) = inspection.await?;
        let Some((roster, feed)) = outdated else {
            continue;
        };
        let comparison = spawn_blocking(move || {
            let entries = build_control_allowlist(&build_fleet_directory(&roster));
            (feed.plan_update(entries), roster)
        });
        match comparison.await? {
            (None, roster) => verified = Some((roster, Instant::now())),
            (Some(update), _) => {
                let operation = Operation::Directory(update.into());
                let reply = service.save_operation(context, operation, "the directory changed");
                if let Err(refusal) = reply.await {
                    tracing::warn!(%refusal, "cannot update the control allowlist yet");
                }
                sleep(UPDATE_INTERVAL).await;
            }
        }
    }
}
