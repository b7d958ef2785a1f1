//! The `flooddrop` command.

mod allocator;
mod analyze;
mod command_line;
mod init;
mod join;
mod protect;

use std::io::{self, IsTerminal};
use std::process::ExitCode;

use tracing::Level;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use command_line::{BAD_INPUT_EXIT_CODE, CommandLine};

const LOG_FILTER_VARIABLE: &str = "RUST_LOG";
/// Further lines are discarded, so that a full pipe at standard error blocks no other thread.
const MAX_QUEUED_LOG_LINES: usize = 4096;

fn main() -> ExitCode {
    let command_line = CommandLine::parse_arguments();
    let failure_code = command_line.get_failure_code();
    let ignores_broken_pipe = command_line.ignores_broken_pipe();
    start_logging(command_line.get_log_level())
        .and_then(|_flush_guard| command_line.execute())
        .unwrap_or_else(|error| {
            // The reader of standard output, such as `head`, has all that it needs.
            if ignores_broken_pipe
                && error
                    .downcast_ref::<io::Error>()
                    .is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
            {
                return ExitCode::SUCCESS;
            }
            eprintln!("error: {error:#}");
            if error.is::<flooddrop_client::UsageError>() {
                return BAD_INPUT_EXIT_CODE.into();
            }
            failure_code
        })
}

/// Logs to standard error: as text on a terminal, and otherwise as one JSON object per line.
fn start_logging(default_level: Level) -> anyhow::Result<WorkerGuard> {
    let targets = match std::env::var(LOG_FILTER_VARIABLE) {
        Ok(text) => text
            .parse()
            .map_err(|error| anyhow::anyhow!("{LOG_FILTER_VARIABLE}={text}: {error}"))?,
        // openraft warns on every retry to a dead peer.
        Err(_) => Targets::new()
            .with_default(default_level)
            .with_target("openraft", Level::ERROR),
    };
    let (writer, flush_guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LOG_LINES)
        .thread_name("logging")
        .finish(io::stderr());
    let layer = tracing_subscriber::fmt::layer().with_writer(writer);
    let layer = if io::stderr().is_terminal() {
        layer.boxed()
    } else {
        layer.json().boxed()
    };
    tracing_subscriber::registry()
        .with(targets)
        // At the trace level, the HTTP client logs the webhook's URL, which is a secret.
        .with(
            Targets::new()
                .with_default(Level::TRACE)
                .with_target("ureq", Level::DEBUG),
        )
        .with(layer)
        .init();
    Ok(flush_guard)
}
