//! `run`: prepares, executes and scores a scenario on this machine.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::ExitCode;

use super::output::{ReportOptions, create_directory};
use super::run_validated_fleet;
use crate::kernel::FrameClassifier;
use crate::launcher::{PORTS_PER_NODE, PortReservation};
use crate::run::{
    DataPlaneKind, HostRun, Placement, ProgressDisplay, RunDirectory, RunPlan, StartCondition,
};
use flooddrop_scenario::{Scenario, ScenarioOverrides, ScenarioSource};

#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// The scenario file
    scenario: PathBuf,
    #[command(flatten)]
    options: RunOptions,
}

impl RunArguments {
    pub(super) fn execute(self) -> anyhow::Result<ExitCode> {
        let source = ScenarioSource::read_file(&self.scenario, self.options.overrides)?;
        self.options.run_locally(source, |_| std::future::pending())
    }
}

/// The options that `run` and `demo` share.
#[derive(Debug, Default, PartialEq, clap::Args)]
pub(super) struct RunOptions {
    #[command(flatten)]
    output: ReportOptions,
    /// Write each agent's events to DIR/NAME.jsonl
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// Keep the nodes' configuration, data, logs and records in this new directory
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Where packets are dropped
    #[arg(long, value_enum, default_value_t)]
    pub(super) data_plane: DataPlaneKind,
    #[command(flatten)]
    pub(super) overrides: ScenarioOverrides,
}

impl RunOptions {
    pub(super) fn from_data_plane(data_plane: DataPlaneKind) -> Self {
        Self {
            data_plane,
            ..Self::default()
        }
    }

    /// The future that `create_monitor` returns is polled while the scenario runs.
    pub(super) fn run_locally<F: Future<Output = std::convert::Infallible>>(
        self,
        mut source: ScenarioSource,
        create_monitor: impl FnOnce(&HostRun) -> F,
    ) -> anyhow::Result<ExitCode> {
        if self.data_plane == DataPlaneKind::Xdp {
            FrameClassifier::check_requirements()?;
            // The kernel reports its own connection state, and no generated packet has a socket.
            source.overrides.without_connection = true;
        }
        let mut scenario = Scenario::parse(&source)?;
        scenario.is_sent_as_frames = self.data_plane == DataPlaneKind::Xdp;
        self.record.as_deref().map_or(Ok(()), create_directory)?;
        let temporary_directory = tempfile::Builder::new()
            .prefix("flooddrop-run-")
            .tempdir()?;
        let directory = RunDirectory::new(
            self.directory
                .as_deref()
                .unwrap_or(temporary_directory.path()),
        )?;
        let reservation =
            PortReservation::reserve_ports(scenario.topology.nodes().len() * PORTS_PER_NODE)?;
        let mut plan = RunPlan::new(source);
        (plan.exports_events, plan.data_plane) = (self.record.is_some(), self.data_plane);
        directory.prepare_run(plan, &scenario, &Placement::default(), &reservation.ports)?;
        self.output.prepare_paths()?;

        run_validated_fleet(async move {
            let progress = ProgressDisplay::new(scenario.duration_s);
            let host = HostRun::start_nodes(
                &directory,
                &scenario,
                &progress,
                Ipv4Addr::LOCALHOST.into(),
                StartCondition::LocalNodes,
            )
            .await?;
            let monitor = create_monitor(&host);
            tokio::select! {
                result = host.run_scenario() => result?,
                never = monitor => match never {},
            }
            progress.set_message("scoring".to_owned());
            let scoring = tokio::task::spawn_blocking(move || {
                if let Some(path) = &self.record {
                    directory.export_events(&scenario, path)?;
                }
                directory.score_records(&scenario)
            });
            let report = scoring.await??;
            drop(progress);
            self.output.publish_report(&report)
        })
    }
}
