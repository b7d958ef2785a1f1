//! The `flooddrop` command.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use flooddrop_config::{AgentConfig, ReplicaConfig};
use flooddrop_testbed::TestbedCommand;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

const BAD_INPUT_EXIT_CODE: u8 = 2;

#[derive(Debug, Parser)]
#[command(version, about)]
enum Command {
    /// Run the agent of one edge server
    Agent {
        /// The agent's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run one replica of the rule log
    Replica {
        /// The replica's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    #[command(flatten)]
    Testbed(TestbedCommand),
}

fn execute_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Agent { config } => flooddrop_agent::run_agent(AgentConfig::load(&config)?)?,
        Command::Replica { config } => {
            flooddrop_replica::run_replica(ReplicaConfig::load(&config)?)?
        }
        Command::Testbed(command) => return command.execute(),
    }
    Ok(ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    // openraft warns on every retry to a dead peer.
    let levels = Targets::new()
        .with_default(Level::INFO)
        .with_target("openraft", Level::ERROR);
    let output = tracing_subscriber::fmt::layer()
        .json()
        .with_writer(std::io::stderr);
    tracing_subscriber::registry()
        .with(levels)
        .with(output)
        .init();
    execute_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(BAD_INPUT_EXIT_CODE)
    })
}
