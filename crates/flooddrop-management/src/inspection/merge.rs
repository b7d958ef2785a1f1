//! Merges the updates of several servers or sites into one series.

use std::io;

use flooddrop_inspect::top::TopTable;
use futures_util::{StreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::{HEARTBEAT_INTERVAL, UpdateSender};
use crate::query::{Job, MAX_CAPTURE_BYTES, ReportPart, Task, Update};

/// Sends the merged updates of `parts` until each has ended, or a capture is full.
pub(super) async fn merge_updates(
    job: &Job,
    parts: Vec<mpsc::Receiver<Update>>,
    sender: &UpdateSender,
) -> io::Result<()> {
    let (mut table, mut remaining_count) = match job.get_task() {
        Some(Task::Top(task)) => (Some(TopTable::new(&task.dimensions)), usize::MAX),
        Some(Task::Capture(task)) => (None, task.packet_count),
        None => (None, usize::MAX),
    };
    let mut report = ReportPart::default();
    let (mut remaining_bytes, mut has_part_started) = (MAX_CAPTURE_BYTES, vec![false; parts.len()]);
    let mut updates = stream::select_all(parts.into_iter().enumerate().map(|(index, mut part)| {
        stream::poll_fn(move |context| part.poll_recv(context)).map(move |update| (index, update))
    }));
    let (mut pending, mut has_started) = (Update::default(), false);
    let mut heartbeat_time = Instant::now() + HEARTBEAT_INTERVAL;
    while remaining_count > 0 {
        let mut is_due = Instant::now() >= heartbeat_time;
        match timeout_at(heartbeat_time, updates.next()).await {
            Ok(None) => break,
            Err(_elapsed) => is_due = true,
            Ok(Some((index, update))) => {
                pending.coverage.add_coverage(update.coverage);
                has_part_started[index] |= update.has_started;
                if let Some(table) = &mut table {
                    table.merge_part(update.top);
                } else if let Job::Report(_) = job {
                    report.merge_part(update.report);
                } else if !has_started && has_part_started.iter().all(|it| *it) {
                    (has_started, is_due) = (true, true);
                }
                for packet in update.packets.into_iter().take(remaining_count) {
                    let Some(rest) = remaining_bytes.checked_sub(packet.bytes.len()) else {
                        remaining_count = 0;
                        break;
                    };
                    (remaining_bytes, remaining_count) = (rest, remaining_count - 1);
                    pending.packets.push(packet);
                }
            }
        }
        if is_due || !pending.packets.is_empty() {
            pending.has_started = has_started;
            sender.send_update(std::mem::take(&mut pending)).await?;
            heartbeat_time = Instant::now() + HEARTBEAT_INTERVAL;
        }
    }
    drop(updates);
    if let (Some(table), Some(Task::Top(task))) = (table, job.get_task()) {
        pending.top = table.into_part(task.limit);
    }
    report.truncate_tables();
    pending.report = report;
    (pending.has_started, pending.is_last) = (true, true);
    sender.send_update(pending).await
}
