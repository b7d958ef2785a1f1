//! `fleet prepare`, `fleet join` and `fleet score`: the stages of `run` as separate commands.

use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::ensure;

use super::output::ReportOptions;
use super::run_validated_fleet;
use crate::launcher::PORTS_PER_NODE;
use crate::run::{DataPlaneKind, HostRun, Placement, ProgressDisplay, RunClock, RunDirectory};
use flooddrop_scenario::{Scenario, ScenarioOverrides, ScenarioSource};

#[derive(Debug, clap::Args)]
pub struct PrepareArguments {
    /// The scenario file
    scenario: PathBuf,
    /// A new directory. Copy it to the same path on every host
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    placement: Placement,
    /// The nodes take two consecutive ports each, from this one
    #[arg(long, value_name = "PORT", default_value_t = 7000, value_parser = clap::value_parser!(u16).range(1..))]
    first_port: u16,
    #[command(flatten)]
    overrides: ScenarioOverrides,
}

impl PrepareArguments {
    pub(super) fn execute(self) -> anyhow::Result<ExitCode> {
        let source = ScenarioSource::read_file(&self.scenario, self.overrides)?;
        let scenario = Scenario::parse(&source)?;
        let port_count = scenario.topology.nodes().len() * PORTS_PER_NODE;
        let ports: Vec<_> = (self.first_port..=u16::MAX).take(port_count).collect();
        ensure!(
            ports.len() == port_count,
            "--first-port {} leaves fewer than the {port_count} ports that the fleet needs",
            self.first_port
        );
        let directory = RunDirectory::new(&self.directory)?;
        directory.prepare_run(
            source,
            &scenario,
            &self.placement,
            &ports,
            false,
            DataPlaneKind::Memory,
        )?;
        println!(
            "Copy {} to the same path on each host, and run `flooddrop fleet join` there.",
            directory.path.display()
        );
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Debug, clap::Args)]
pub struct JoinArguments {
    /// This host's copy of the directory that `fleet prepare` wrote
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// This host's address, as given to `fleet prepare`
    #[arg(long, value_name = "IP")]
    host: IpAddr,
    /// The scenario's time 0 in UTC, the same on every host. After a reboot, repeat the command to rejoin
    #[arg(long, value_name = "RFC3339")]
    start_at: humantime::Timestamp,
}

impl JoinArguments {
    pub(super) fn execute(self) -> anyhow::Result<ExitCode> {
        let directory = RunDirectory::new(&self.directory)?;
        let scenario = directory.load_scenario()?;
        let clock = RunClock {
            start_unix_ms: self
                .start_at
                .duration_since(UNIX_EPOCH)?
                .as_millis()
                .try_into()?,
        };
        run_validated_fleet(async {
            let progress = ProgressDisplay::new(scenario.duration_s);
            HostRun::start_nodes(&directory, &scenario, &progress, self.host, Some(clock))
                .await?
                .run_scenario()
                .await?;
            progress.print_line(&format!(
                "Collect {}/records from all hosts, and run `flooddrop fleet score`.",
                directory.path.display()
            ));
            Ok(ExitCode::SUCCESS)
        })
    }
}

#[derive(Debug, clap::Args)]
pub struct ScoreArguments {
    /// The directory of `fleet prepare`, or of `run --directory`
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    output: ReportOptions,
}

impl ScoreArguments {
    pub(super) fn execute(self) -> anyhow::Result<ExitCode> {
        let directory = RunDirectory::new(&self.directory)?;
        let scenario = directory.load_scenario()?;
        self.output.prepare_paths()?;
        self.output
            .publish_report(&directory.score_records(&scenario)?)
    }
}
