//! The top-level commands and options.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{CommandFactory, FromArgMatches, Subcommand};
use flooddrop_client::{ClientCommand, ConnectionOptions, Output, WaitCommand};
use flooddrop_config::{AgentConfig, Credentials, NodeConfig, ReplicaConfig};
use flooddrop_net::Network;
use flooddrop_replica::LogCommand;
use flooddrop_testbed::TestbedCommand;

use crate::analyze::AnalyzeCommand;
use crate::init::InitCommand;
use crate::join::JoinCommand;
use crate::protect::ProtectCommand;

pub(crate) const BAD_INPUT_EXIT_CODE: u8 = 2;

const EXAMPLES: &str = "Examples:
  flooddrop demo
  flooddrop fleet up --directory /tmp/fleet --sites 3 --servers-per-site 4
  flooddrop status --fleet /tmp/fleet";

#[derive(Debug, clap::Parser)]
#[command(name = "flooddrop", version, about, long_about = None, after_help = EXAMPLES)]
pub(crate) struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(Debug, clap::Args)]
struct NodeOptions {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Only check that this release can read the configuration and the keys
    #[arg(long)]
    check: bool,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Protect this host: detect floods on its interfaces, and drop them in the kernel
    ///
    /// It needs root. Rules and settings are kept across restarts and reboots, and the other
    /// commands work on this host without options.
    #[command(
        after_help = "Examples:\n  flooddrop protect eth0\n  flooddrop protect eth0 eth1 --threshold-pps 100000 --mode observe"
    )]
    Protect(ProtectCommand),
    #[command(flatten)]
    Client(ClientCommand),
    /// Print the rules that the detector derives from a capture
    #[command(after_help = "Example:\n  flooddrop analyze flood.pcap --baseline normal.pcap")]
    Analyze(AnalyzeCommand),
    /// Write each host's configuration, keys and systemd unit
    ///
    /// Run it again after editing the inventory: it adds new hosts and keeps existing keys.
    #[command(
        after_help = "Example:\n  flooddrop init inventory.toml --output fleet --mode observe"
    )]
    Init(InitCommand),
    /// Enroll this host with an invitation, and write its configuration, keys and systemd unit
    ///
    /// The private key is made here. If the command fails, running it again is safe.
    #[command(
        after_help = "Example:\n  flooddrop join https://198.18.1.1:7401 --token-file invitation --output host && sudo host/install"
    )]
    Join(JoinCommand),
    /// Run the agent of one edge server
    #[command(after_help = "Example:\n  flooddrop agent --config /etc/flooddrop/agent/agent.toml")]
    Agent {
        #[command(flatten)]
        options: NodeOptions,
        /// Only remove the kernel filter that a stopped agent has left, for `install --remove`
        #[arg(long, hide = true, conflicts_with = "check")]
        detach: bool,
        /// Only do the part of attaching that needs root, for the systemd unit
        #[arg(long, hide = true, conflicts_with_all = ["check", "detach"])]
        prepare: bool,
        /// Only check that FILE has this agent's keys of a later rotation step, for `install`
        #[arg(long, hide = true, value_name = "FILE", conflicts_with_all = ["check", "detach", "prepare"])]
        check_newer_keys: Option<PathBuf>,
    },
    /// Run one replica of the rule log
    #[command(
        after_help = "Example:\n  flooddrop replica --config /etc/flooddrop/replica/replica.toml"
    )]
    Replica(NodeOptions),
    /// Wait until this host's agent or replica is ready
    #[command(after_help = "Example:\n  flooddrop wait --config /etc/flooddrop/agent/agent.toml")]
    Wait(WaitCommand),
    /// Start, back up and restore the rule log, on a replica's host
    #[command(subcommand, after_help = "Example:\n  flooddrop log status")]
    Log(LogCommand),
    #[command(flatten)]
    Testbed(TestbedCommand),
    /// Print a shell's completion script
    #[command(after_help = "Example:\n  source <(flooddrop completions bash)")]
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

impl CommandLine {
    /// Parses the process's arguments, or exits with a usage error.
    pub(crate) fn parse_arguments() -> Self {
        let matches = build_parser().get_matches();
        let mut command_line =
            Self::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
        command_line.connection.apply_precedence(&matches);
        command_line
    }

    /// Returns the exit code for an error: 1 for a failed request, and otherwise 2 for bad input.
    pub(crate) fn get_failure_code(&self) -> ExitCode {
        match self.command {
            Command::Client(_) | Command::Join(_) | Command::Log(_) | Command::Wait(_) => {
                ExitCode::FAILURE
            }
            _ => BAD_INPUT_EXIT_CODE.into(),
        }
    }

    /// Returns the least severe level that is logged by default. `protect` reports its own progress.
    pub(crate) const fn get_log_level(&self) -> tracing::Level {
        match self.command {
            Command::Protect(_) => tracing::Level::WARN,
            _ => tracing::Level::INFO,
        }
    }

    /// Returns whether a broken pipe can only be standard output. The other commands report the I/O
    /// errors of sockets and child processes too, and those are failures.
    pub(crate) const fn ignores_broken_pipe(&self) -> bool {
        matches!(
            self.command,
            Command::Client(_)
                | Command::Analyze(_)
                | Command::Init(_)
                | Command::Completions { .. }
        )
    }

    pub(crate) fn execute(self) -> Result<ExitCode> {
        if let Command::Agent { .. }
        | Command::Replica { .. }
        | Command::Protect(_)
        | Command::Testbed(_) = self.command
        {
            crate::allocator::set_mmap_threshold();
        }
        match self.command {
            Command::Client(command) => command.execute(&self.connection, self.output)?,
            Command::Analyze(command) => command.execute(self.output)?,
            Command::Init(command) => command.execute(self.output)?,
            Command::Join(command) => command.execute(self.output)?,
            Command::Agent {
                options,
                detach,
                prepare,
                check_newer_keys,
            } => {
                let config = AgentConfig::load(&options.config)?;
                if options.check {
                    config.node.load_credentials()?;
                } else if let Some(path) = check_newer_keys {
                    check_key_step(&config.node, &path)?;
                } else if detach {
                    flooddrop_agent::detach_data_plane(&config)?;
                } else if prepare {
                    flooddrop_agent::prepare_data_plane(&config)?;
                } else {
                    flooddrop_agent::run_agent(config)?;
                }
            }
            Command::Replica(options) => {
                let config = ReplicaConfig::load(&options.config)?;
                if options.check {
                    config.node.load_credentials()?;
                } else {
                    flooddrop_replica::run_replica(config)?;
                }
            }
            Command::Protect(command) => command.execute()?,
            Command::Wait(command) => command.execute()?,
            Command::Log(command) => return command.execute(),
            Command::Testbed(command) => return command.execute(),
            Command::Completions { shell } => {
                // The generator panics on a write error, so it does not get standard output.
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut build_parser(), "flooddrop", &mut script);
                std::io::stdout().write_all(&script)?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// The API clients' options are global, so that they may precede the command. This leaves them out
/// of the other commands' help.
fn build_parser() -> clap::Command {
    let parser = CommandLine::command();
    let hidden_options: Vec<_> = parser
        .get_arguments()
        .map(|option| option.clone().hide(true))
        .collect();
    parser.mut_subcommands(|command| {
        let name = command.get_name().to_owned();
        let is_used = |option: &clap::Arg| {
            ClientCommand::has_subcommand(&name)
                || (option.get_id() == "token_file" && name == "join")
                || (option.get_id() == "json" && ["analyze", "init", "join"].contains(&&*name))
        };
        command.args(hidden_options.iter().filter(|option| !is_used(option)))
    })
}

/// Fails unless `path` has keys of `node` from a later rotation step than its `credentials_file`.
fn check_key_step(node: &NodeConfig, path: &Path) -> Result<()> {
    let read_step = |path: &Path| {
        let network = Network::new(node, &Credentials::load(path)?)?;
        anyhow::Ok(network.key_generations().get_step())
    };
    let (step, own_step) = (read_step(path)?, read_step(&node.credentials_file)?);
    ensure!(
        step > own_step,
        "{} is at rotation step {step}, which is not after step {own_step}",
        path.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_parser_is_consistent() {
        super::build_parser().debug_assert();
    }
}
