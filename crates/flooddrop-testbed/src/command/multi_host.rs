//! `fleet prepare`, `fleet join` and `fleet score`: the stages of `run` as separate commands.

use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};

use super::output::ReportOptions;
use super::run_validated_fleet;
use crate::launcher::FleetManifest;
use crate::run::{
    CoordinatorClient, CoordinatorPlan, CoordinatorServer, HostRun, HostStage, Placement,
    ProgressDisplay, RunClock, RunDirectory, RunPlan, StartCondition,
};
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
    /// The nodes of a host take two consecutive ports each, from this one. The first host takes one more
    #[arg(long, value_name = "PORT", default_value_t = 7000, value_parser = clap::value_parser!(u16).range(1..))]
    first_port: u16,
    /// Test an upgrade: each node runs this executable of the previous release until a fault restarts it
    #[arg(long, value_name = "FILE")]
    initial_executable: Option<PathBuf>,
    #[command(flatten)]
    overrides: ScenarioOverrides,
}

impl PrepareArguments {
    pub(super) fn execute(self) -> anyhow::Result<ExitCode> {
        let source = ScenarioSource::read_file(&self.scenario, self.overrides)?;
        let scenario = Scenario::parse(&source)?;
        let (ports, coordinator) =
            (self.placement).assign_ports(scenario.topology, self.first_port)?;
        let mut plan = RunPlan::new(source);
        plan.coordinator = Some(coordinator);
        plan.initial_executable = self
            .initial_executable
            .map(std::path::absolute)
            .transpose()?;
        let directory = RunDirectory::new(&self.directory)?;
        directory.prepare_run(plan, &scenario, &self.placement, &ports)?;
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
    /// This host's address, as given to `fleet prepare`. After a reboot, repeat the command to rejoin
    #[arg(long, value_name = "IP")]
    host: IpAddr,
    /// The scenario's time 0 in UTC, the same on every host. The hosts then neither wait for each
    /// other nor send their records [default: once all hosts are ready]
    #[arg(long, value_name = "RFC3339")]
    start_at: Option<humantime::Timestamp>,
}

impl JoinArguments {
    pub(super) fn execute(self) -> anyhow::Result<ExitCode> {
        let directory = RunDirectory::new(&self.directory)?;
        let (plan, scenario) = (directory.load_plan()?, directory.load_scenario()?);
        let nodes = FleetManifest::load(&directory.path)?.nodes;
        let agents: Vec<_> = (scenario.topology.agents())
            .filter(|&node| nodes[node].peer_address.ip() == self.host)
            .collect();
        let coordinator = plan.coordinator.clone();
        // Hosts on loopback share the cores of the machine that prepared the run.
        let agent_count = if self.host.is_loopback() {
            scenario.topology.agents().len()
        } else {
            agents.len()
        };
        directory.save_plan(plan, agent_count)?;
        let host = JoinedHost {
            progress: ProgressDisplay::new(scenario.duration_s),
            address: self.host,
            directory,
            scenario,
            agents,
        };
        if let Some(time) = self.start_at {
            let start_unix_ms = time.duration_since(UNIX_EPOCH)?.as_millis().try_into()?;
            return run_validated_fleet(host.run_from_time(RunClock { start_unix_ms }));
        }
        let coordinator = coordinator
            .context("--start-at is required, because this release's `fleet prepare` did not write the directory")?;
        ensure!(
            coordinator.hosts.contains(&self.host),
            "no node in {} has the address {}",
            host.directory.path.display(),
            self.host
        );
        run_validated_fleet(host.run_with_coordinator(coordinator))
    }
}

struct JoinedHost {
    address: IpAddr,
    directory: RunDirectory,
    scenario: Scenario,
    agents: Vec<usize>,
    progress: ProgressDisplay,
}

impl JoinedHost {
    async fn run_scenario(&self, condition: StartCondition<'_>) -> anyhow::Result<()> {
        let (directory, scenario) = (&self.directory, &self.scenario);
        HostRun::start_nodes(directory, scenario, &self.progress, self.address, condition)
            .await?
            .run_scenario()
            .await
    }

    async fn run_from_time(&self, clock: RunClock) -> anyhow::Result<ExitCode> {
        self.run_scenario(StartCondition::Time(clock)).await?;
        self.progress.print_line(&format!(
            "Collect {}/records from all hosts, and run `flooddrop fleet score`.",
            self.directory.path.display()
        ));
        Ok(ExitCode::SUCCESS)
    }

    async fn run_with_coordinator(&self, plan: CoordinatorPlan) -> anyhow::Result<ExitCode> {
        let first_host = plan.address.ip();
        let server = if self.address == first_host {
            Some(CoordinatorServer::start(plan.clone(), self.directory.clone()).await?)
        } else {
            None
        };
        let mut client = CoordinatorClient::new(plan, self.address);
        if let Err(error) = self
            .run_scenario(StartCondition::AllHosts(&mut client))
            .await
        {
            client.report_failure(format!("{error:#}")).await;
            return Err(error);
        }
        if let Some(server) = server {
            client.wait_for_hosts(HostStage::Finished).await?;
            server.stop().await?;
        } else {
            let paths =
                (self.directory).list_host_files(&self.scenario, self.address, &self.agents);
            client.send_record_files(paths).await?;
        }
        self.progress.print_line(&format!(
            "The records are on {first_host}. Run `flooddrop fleet score` there."
        ));
        Ok(ExitCode::SUCCESS)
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
