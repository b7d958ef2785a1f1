//! The testbed's commands.

mod demo;
mod fleet_up;
mod kernel_demo;
mod multi_host;
mod output;
mod run;

use std::process::ExitCode;

use flooddrop_net::host::register_termination_signals;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::launcher::ExecArguments;
use crate::testbed_agent::TestbedAgentArguments;

/// The exit code after SIGINT or SIGTERM ended a run before its report.
const INTERRUPTED_EXIT_CODE: u8 = 130;

/// The commands that run and score test fleets.
#[derive(Debug, clap::Subcommand)]
pub enum TestbedCommand {
    /// Watch a small local fleet stop two floods while servers crash
    #[command(
        after_help = "Examples:\n  flooddrop demo --html report.html\n  flooddrop demo --data-plane xdp"
    )]
    Demo(demo::DemoArguments),
    /// Run a scenario file on a local fleet and score it
    ///
    /// Exits with 0 if every promise held, with 1 if one was broken or collateral is above its
    /// limits, and with 2 for bad input.
    #[command(
        after_help = "Example:\n  flooddrop run scenarios/syn-flood-with-crashes.toml --html report.html"
    )]
    Run(run::RunArguments),
    /// Start a local fleet, or run one scenario on several hosts
    #[command(subcommand)]
    Fleet(FleetCommand),
    /// Execute a node so that it ends with its launcher
    #[command(hide = true)]
    TestbedExec(ExecArguments),
    /// Run one agent of a scenario, with its packet generator
    #[command(hide = true)]
    TestbedAgent(TestbedAgentArguments),
}

/// The subcommands of `fleet`.
#[derive(Debug, clap::Subcommand)]
pub enum FleetCommand {
    /// Run a local fleet with no generated traffic until SIGINT or SIGTERM
    #[command(
        after_help = "Example:\n  flooddrop fleet up --directory /tmp/fleet --sites 3 --servers-per-site 4"
    )]
    Up(fleet_up::UpArguments),
    /// Write the configuration for running a scenario on several hosts
    #[command(
        after_help = "Example:\n  flooddrop fleet prepare scenario.toml --directory /var/tmp/run --host 192.0.2.1 --host 192.0.2.2"
    )]
    Prepare(multi_host::PrepareArguments),
    /// Run this host's share of a prepared scenario, and send its records to the first host
    #[command(
        after_help = "Example:\n  flooddrop fleet join --directory /var/tmp/run --host 192.0.2.1"
    )]
    Join(multi_host::JoinArguments),
    /// Score the records of a run, once those of all hosts are in DIR/records
    #[command(
        after_help = "Example:\n  flooddrop fleet score --directory /var/tmp/run --report report.json"
    )]
    Score(multi_host::ScoreArguments),
}

impl TestbedCommand {
    /// Runs the command, which must be done on the main thread. An error means bad input.
    pub fn execute(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo(arguments) => arguments.execute(),
            Self::Run(arguments) => arguments.execute(),
            Self::Fleet(FleetCommand::Up(arguments)) => block_on(arguments.execute()),
            Self::Fleet(FleetCommand::Prepare(arguments)) => arguments.execute(),
            Self::Fleet(FleetCommand::Join(arguments)) => arguments.execute(),
            Self::Fleet(FleetCommand::Score(arguments)) => arguments.execute(),
            Self::TestbedAgent(arguments) => arguments.execute(),
            Self::TestbedExec(arguments) => arguments.execute(),
        }
    }
}

/// Polls `future` on the calling thread, which is what ties child processes to the main thread.
fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    // Churn holds a connection per request in flight, and children inherit the limit.
    let limit = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: limit.maximum,
            ..limit
        },
    )?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}

/// Returns `None`, and drops `future`, if SIGINT or SIGTERM arrives first.
async fn cancel_on_signal<T>(future: impl Future<Output = T>) -> anyhow::Result<Option<T>> {
    let termination = register_termination_signals()?;
    Ok(tokio::select! {
        result = future => Some(result),
        () = termination => None,
    })
}

/// Runs a fleet whose input has been validated, so that a failure is not bad input.
fn run_validated_fleet(
    future: impl Future<Output = anyhow::Result<ExitCode>>,
) -> anyhow::Result<ExitCode> {
    Ok(match block_on(cancel_on_signal(future))? {
        Some(Ok(exit_code)) => exit_code,
        Some(Err(error)) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
        None => {
            eprintln!("Interrupted; all nodes are stopped");
            ExitCode::from(INTERRUPTED_EXIT_CODE)
        }
    })
}
