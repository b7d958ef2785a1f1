//! Sends this server's part of a report.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::timeout;

use super::{HEARTBEAT_INTERVAL, Inspector, build_failure_update, spawn_producer};
use crate::query::{Failure, ReportTask, Update};

/// Full records take under a second to read. A server with a stalled disk is named as missing.
const READ_TIMEOUT: Duration = Duration::from_secs(4);

impl Inspector {
    pub(super) fn start_report(&self, task: ReportTask) -> mpsc::Receiver<Update> {
        let inspector = self.clone();
        spawn_producer(move |sender| async move {
            let mut read = pin!(timeout(READ_TIMEOUT, inspector.reports.collect_part(&task)));
            let result = loop {
                match timeout(HEARTBEAT_INTERVAL, &mut read).await {
                    Ok(result) => break result,
                    Err(_elapsed) => sender.send_update(Update::default()).await?,
                }
            };
            let cause = match result {
                Ok(Ok(report)) => {
                    let mut update = Update {
                        report,
                        is_last: true,
                        ..Update::default()
                    };
                    update.coverage.server_count = 1;
                    return sender.send_update(update).await;
                }
                Ok(Err(error)) => error.to_string(),
                Err(_elapsed) => format!("reading its records took over {READ_TIMEOUT:?}"),
            };
            let config = &inspector.context.config;
            let failure = Failure {
                cause,
                ..Failure::new(config.site_name.clone(), Some(config.node.name.clone()))
            };
            sender.send_update(build_failure_update(failure)).await
        })
    }
}
