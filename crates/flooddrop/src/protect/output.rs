//! Standard output that never blocks `protect`, even if it is closed or nothing reads it.

use std::io::{Write, stdout};
use std::sync::LazyLock;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::thread;
use std::time::Duration;

const MAX_QUEUED_LINES: usize = 1024;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

enum Request {
    Print(String),
    Acknowledge(Sender<()>),
}

/// The writer of standard error does not serve here: if its queue is full at the end, it prints to
/// standard output.
static REQUESTS: LazyLock<SyncSender<Request>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_LINES);
    let write_lines = move || {
        for request in receiver {
            match request {
                Request::Print(line) => drop(writeln!(stdout(), "{line}")),
                Request::Acknowledge(sender) => drop(sender),
            }
        }
    };
    drop(
        thread::Builder::new()
            .name("output".to_owned())
            .spawn(write_lines),
    );
    sender
});

/// Queues `line`, or discards it if the queue is full.
pub(super) fn print_line(line: &str) {
    drop(REQUESTS.try_send(Request::Print(line.to_owned())));
}

/// Waits until the queued lines are written, for at most [`FLUSH_TIMEOUT`].
pub(super) fn flush_lines() {
    let (sender, receiver) = mpsc::channel();
    drop(REQUESTS.try_send(Request::Acknowledge(sender)));
    let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
}
