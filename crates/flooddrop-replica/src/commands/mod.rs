//! `flooddrop log`: the operator's commands for the replicas.
//!
//! They run on a replica's host and use its credential, so they work while no API can.

mod backup;
mod status;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use flooddrop_config::{FleetDirectory, ReplicaConfig};
use flooddrop_core::FeatureLevel;
use flooddrop_log::{Operation, StateMachine};
use flooddrop_net::Network;

use self::backup::{read_backup, write_backup};
use crate::recovery::{
    EpochSource, MissingRevocations, RecoveryReport, StartedEpoch, can_elect_leader,
    find_epoch_conflict, includes_all_voters, start_epoch,
};
use crate::transport::{ExportedState, Peers};

/// Inspects, backs up and restores the rule log. Run these on the host of any replica.
#[derive(Debug, clap::Subcommand)]
pub enum LogCommand {
    /// Show the role and the log position of every replica; exit 1 if there is no leader
    Status {
        /// The replica whose credential is used.
        #[command(flatten)]
        replica: ReplicaArguments,
        /// Print JSON instead of a table
        #[arg(long)]
        json: bool,
    },
    /// Write the rules, allowlist and policy to a file, while the log keeps running
    #[command(after_help = "Example:\n  flooddrop log backup /var/backups/flooddrop.backup")]
    Backup {
        /// The replica whose credential is used.
        #[command(flatten)]
        replica: ReplicaArguments,
        /// The backup to write
        file: PathBuf,
    },
    /// Restart the log from a backup; refused if a replica holds anything newer
    #[command(after_help = "Example:\n  flooddrop log restore /var/backups/flooddrop.backup")]
    Restore {
        /// The replica whose credential is used.
        #[command(flatten)]
        replica: ReplicaArguments,
        /// The backup to read
        file: PathBuf,
        /// Proceed without the replicas that do not respond, losing rules that only they hold
        #[arg(long)]
        without_absent_replicas: bool,
    },
    /// Restart the log from the newest replica, without waiting for all of them
    #[command(after_help = "Example:\n  flooddrop log recover --without-absent-replicas")]
    Recover {
        /// The replica whose credential is used.
        #[command(flatten)]
        replica: ReplicaArguments,
        /// Proceed without the replicas that do not respond, losing rules that only they hold
        #[arg(long)]
        without_absent_replicas: bool,
    },
    /// Start the empty log of a new fleet; refused unless all replicas run and are empty
    Bootstrap {
        /// The replica whose credential is used.
        #[command(flatten)]
        replica: ReplicaArguments,
    },
}

/// The options that every [`LogCommand`] takes.
#[derive(Debug, clap::Args)]
pub struct ReplicaArguments {
    /// The configuration of any replica
    #[arg(
        long,
        value_name = "FILE",
        default_value = "/etc/flooddrop/replica/replica.toml"
    )]
    pub config: PathBuf,
}

impl LogCommand {
    /// Runs the command and prints its result.
    pub fn execute(self) -> anyhow::Result<ExitCode> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let (output, exit_code) = runtime.block_on(self.run_command())?;
        writeln!(std::io::stdout(), "{output}")?;
        Ok(exit_code)
    }

    pub(crate) async fn run_command(self) -> anyhow::Result<(String, ExitCode)> {
        let (Self::Status { replica, .. }
        | Self::Backup { replica, .. }
        | Self::Restore { replica, .. }
        | Self::Recover { replica, .. }
        | Self::Bootstrap { replica }) = &self;
        let config = ReplicaConfig::load(&replica.config)?;
        let node = &config.node;
        let peers = Peers::new(&Network::new(node, &node.load_credentials()?)?, &config);
        let output = match self {
            Self::Status { json, .. } => {
                let directory = FleetDirectory::load(&node.get_directory_file());
                return status::format_reports(
                    directory.ok().as_ref(),
                    &node.replicas,
                    &peers.collect_reports().await,
                    json,
                );
            }
            Self::Backup { file, .. } => back_up_log(&peers, &file).await?,
            Self::Restore {
                file,
                without_absent_replicas,
                ..
            } => {
                let backup = read_backup(&file, node.fleet_id)?;
                let content = describe_state(&backup)?;
                let level = StateMachine::decode(&backup.state)?.state().feature_level();
                let source = EpochSource::Backup(backup);
                let summary = restart_log(&peers, source, without_absent_replicas).await?;
                let mut output = format!("Restored {content}. {summary}");
                if level < FeatureLevel::LATEST {
                    output = format!(
                        "{output}\nThe log is at the backup's feature level {level}. If every node is upgraded, \
                         run `flooddrop upgrade finish` once the agents follow the log."
                    );
                }
                output
            }
            Self::Recover {
                without_absent_replicas,
                ..
            } => restart_log(&peers, EpochSource::Replicas, without_absent_replicas).await?,
            Self::Bootstrap { .. } => restart_log(&peers, EpochSource::EmptyLog, false).await?,
        };
        Ok((output, ExitCode::SUCCESS))
    }
}

fn describe_state(exported: &ExportedState) -> anyhow::Result<String> {
    let machine = StateMachine::decode(&exported.state)?;
    Ok(format!(
        "{} rules at revision {}",
        machine.state().rules().len(),
        machine.state().revision()
    ))
}

async fn back_up_log(peers: &Peers, path: &Path) -> anyhow::Result<String> {
    let reports = peers.collect_reports().await.into_iter().flatten();
    let source = reports
        .filter(|report| report.position.is_some())
        .max_by_key(|report| (report.is_leader(), report.position))
        .context("no replica that responds holds a log; see `flooddrop log status`")?;
    let exported = peers.export_state(source.node_id).await?;
    let content = describe_state(&exported)?;
    write_backup(path, peers.fleet_id(), &exported)?;
    let caveat = if Some(exported.position) < source.position {
        " The next entry cannot be applied, so the backup ends before it."
    } else if source.is_leader() {
        ""
    } else {
        " No leader responded, so newer rules may exist."
    };
    Ok(format!("Wrote {content} to {}.{caveat}", path.display()))
}

/// Follows a bootstrap that no agent has answered. The agents of a new fleet have no state to report.
const NO_EARLIER_LOG_NOTE: &str = "\nNo agent reported an earlier log. If this log replaces a lost one, \
    revoked hosts may be valid again until you run `flooddrop adopt-log` through a diverged agent. \
    A new fleet needs nothing more.";

async fn restart_log(
    peers: &Peers,
    source: EpochSource,
    without_absent_replicas: bool,
) -> anyhow::Result<String> {
    let results = peers.collect_reports().await;
    let reports: Vec<RecoveryReport> = results.iter().flatten().cloned().collect();
    ensure!(
        !can_elect_leader(&reports) || find_epoch_conflict(&reports).is_some(),
        "the log has a majority and is running; nothing was changed"
    );
    if !without_absent_replicas && let Some(error) = results.into_iter().find_map(Result::err) {
        let remedy = match source {
            EpochSource::EmptyLog => "start it first",
            _ => "start it, or pass --without-absent-replicas",
        };
        return Err(error.context(format!(
            "a replica that may hold newer rules is absent; {remedy}"
        )));
    }
    ensure!(
        without_absent_replicas || includes_all_voters(&reports),
        "the log has voters that this replica's configuration does not list, and they may still \
         confirm writes; list them again, or stop them and pass --without-absent-replicas"
    );
    let may_lack_revocations = without_absent_replicas || !matches!(source, EpochSource::Replicas);
    let is_bootstrap = matches!(source, EpochSource::EmptyLog);
    let started = start_epoch(peers, &reports, source).await?;
    let caveat = if is_bootstrap && started.complete_answer_count == 0 {
        Some(NO_EARLIER_LOG_NOTE.to_owned())
    } else {
        describe_absent_agents(&started).filter(|_| may_lack_revocations)
    };
    let expiries = match started.expired_rule_count {
        0 => String::new(),
        count => format!("\nOmitted {count} of its rules, which had expired since."),
    };
    let directory = FleetDirectory::load(&peers.config().node.get_directory_file())?;
    Ok(format!(
        "Started epoch {} on {} of {} replicas.{expiries}{}{}",
        started.epoch,
        reports.len(),
        peers.replica_count(),
        describe_revocations(&started.missing_revocations, &directory),
        caveat.unwrap_or_default()
    ))
}

/// Returns a warning, after a line break, if an agent that may hold a revocation did not report it.
fn describe_absent_agents(started: &StartedEpoch) -> Option<String> {
    let subject = match (started.complete_answer_count, started.queried_agent_count) {
        (0, _) => "No agent of this release answered".to_owned(),
        (count, total) if count < total => {
            format!("Only {count} of {total} agents answered in full")
        }
        _ => return None,
    };
    Some(format!(
        "\n{subject}, so hosts and tokens that were revoked after this state may be valid again, \
         as may rules that have expired. `flooddrop adopt-log` through a diverged agent repeats its revocations."
    ))
}

/// Returns one line for each revocation, each after a line break.
fn describe_revocations(missing: &MissingRevocations, directory: &FleetDirectory) -> String {
    let describe_subject = |operation: &Operation| match operation {
        Operation::SetRevoked(server, _) => {
            let host = directory
                .iter_hosts()
                .find(|(_, host)| host.server == *server);
            let name = host.map_or_else(|| server.to_string(), |(_, host)| host.name.clone());
            Some(format!("the host {name}"))
        }
        Operation::RevokeToken(name) => Some(format!("the token {name}")),
        _ => None,
    };
    let confirmed = missing.confirmed.iter().filter_map(describe_subject);
    let unconfirmed = missing.unconfirmed.iter().filter_map(describe_subject);
    confirmed
        .map(|subject| format!("\nKept the later revocation of {subject}."))
        .chain(unconfirmed.map(|subject| {
            format!(
                "\nOnly one agent reports that {subject} was revoked. If it was, revoke it again."
            )
        }))
        .collect()
}
