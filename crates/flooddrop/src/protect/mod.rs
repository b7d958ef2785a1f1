//! `protect`: an agent and a one-replica log in one process, for this host's own addresses.

mod directory;
mod output;
mod policy;
mod reporter;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use flooddrop_agent::{Agent, AgentError, Filter, detach_data_plane};
use flooddrop_client::PROTECT_DIRECTORY;
use flooddrop_config::{AgentSettings, XdpMode};
use flooddrop_core::number::parse_count;
use flooddrop_core::{Mode, Prefix};
use flooddrop_replica::Replica;
use tokio::signal::unix::{SignalKind, signal};

use self::directory::{HostFleet, StateDirectory};
use self::policy::{HostSettings, PolicyUpdater};
use self::reporter::Reporter;

/// A quarter of a 1 Gbit/s link in full-sized packets, and well below what one core can receive.
const DEFAULT_THRESHOLD_PPS: &str = "20000";
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Args)]
pub(crate) struct ProtectCommand {
    /// The network interfaces on which to sample and drop
    #[arg(value_name = "INTERFACE", required_unless_present = "detach")]
    interfaces: Vec<String>,
    /// A flood is this many packets per second above the usual traffic to an address
    #[arg(long, value_name = "N", default_value = DEFAULT_THRESHOLD_PPS, value_parser = parse_count)]
    threshold_pps: u64,
    /// With `observe`, rules only count what they would drop
    #[arg(long, default_value = "enforce", value_parser = ["enforce", "observe"])]
    mode: String,
    /// Also protect this prefix, such as that of routed containers
    #[arg(long = "protect", value_name = "PREFIX")]
    prefixes: Vec<Prefix>,
    /// Where the filter runs. `auto` uses the driver, and falls back to `generic`. `libxdp` lets other XDP programs join later
    #[arg(long, value_name = "MODE", default_value = "auto", value_parser = ["auto", "native", "generic", "libxdp"])]
    xdp_mode: String,
    /// Where keys and rules are kept. Other commands then need `--fleet DIR`
    #[arg(long, value_name = "DIR", default_value = PROTECT_DIRECTORY)]
    directory: PathBuf,
    /// Only remove the filter that a terminated `protect` has left in the kernel
    #[arg(long)]
    detach: bool,
}

/// Why the process stops.
enum StopSignal {
    /// The user is done, so the filter goes too.
    Interrupt,
    /// A service manager may start the next process, so the filter stays.
    Terminate,
}

impl ProtectCommand {
    pub(crate) fn execute(self) -> Result<()> {
        let result = self.protect_host();
        output::flush_lines();
        result
    }

    fn protect_host(&self) -> Result<()> {
        if self.detach {
            let directory = StateDirectory::lock(&self.directory)?;
            return Ok(detach_data_plane(&directory.load_agent_config()?)?);
        }
        let (settings, agent_settings) = (self.read_host_settings()?, self.build_agent_settings()?);
        policy::check_interfaces(&self.interfaces)?;
        let directory = StateDirectory::lock(&self.directory)?;
        let fleet = directory.provision_fleet(settings.build_policy(), agent_settings)?;
        let (config, lease_s) = (fleet.agent.clone(), fleet.agent.agent.xdp.lease_s);
        match self.run_fleet(&directory, &fleet)? {
            StopSignal::Interrupt => {
                detach_data_plane(&config)?;
                output::print_line(
                    "\nStopped. The filter is removed, and the rules are kept for the next start.",
                );
            }
            StopSignal::Terminate => output::print_line(&format!(
                "Stopped. The rules stay in force for {lease_s} s, to cover a restart. `flooddrop protect --detach` removes the filter."
            )),
        }
        Ok(())
    }

    fn parse_mode(&self) -> Result<Mode> {
        Ok(serde_json::from_value(self.mode.clone().into())?)
    }

    fn read_host_settings(&self) -> Result<HostSettings> {
        HostSettings::read(self.threshold_pps, self.parse_mode()?, &self.prefixes)
    }

    fn build_agent_settings(&self) -> Result<AgentSettings> {
        let mut settings = AgentSettings {
            sample_rate: policy::choose_sample_rate(self.threshold_pps)?,
            interfaces: self.interfaces.clone(),
            // Any local user could otherwise cause rules with forged samples.
            sflow_exporters: Vec::new(),
            ..AgentSettings::default()
        };
        settings.sflow_address.set_port(0);
        settings.xdp.mode = serde_json::from_value::<XdpMode>(self.xdp_mode.clone().into())?;
        Ok(settings)
    }

    fn run_fleet(&self, directory: &StateDirectory, fleet: &HostFleet) -> Result<StopSignal> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        let (mut interrupt, mut terminate) = {
            let _guard = runtime.enter();
            (
                signal(SignalKind::interrupt())?,
                signal(SignalKind::terminate())?,
            )
        };
        let mut updater = PolicyUpdater::new(fleet, directory.get_settings_file())?;
        let mut reporter = Reporter::new(fleet, &self.directory);
        // The stored policy would drop packets, so the filter is attached once it has the new mode.
        let mut is_attached = !updater.ends_enforcement(self.parse_mode()?);
        let mut agent = if is_attached {
            Agent::start(fleet.agent.clone())?
        } else {
            Agent::start_with_data_plane(fleet.agent.clone(), |_| Ok(Arc::new(Filter::new())))?
        };
        let mut replica = runtime.block_on(Replica::start(fleet.replica.clone()))?;
        let mut events = agent.subscribe_events();
        loop {
            let stop_signal = runtime.block_on(async {
                tokio::select! {
                    _ = interrupt.recv() => Ok(Some(StopSignal::Interrupt)),
                    _ = terminate.recv() => Ok(Some(StopSignal::Terminate)),
                    error = replica.wait_for_failure() => Err(error),
                    () = tokio::time::sleep(POLL_INTERVAL) => Ok(None),
                }
            })?;
            if let Some(stop_signal) = stop_signal {
                agent.shutdown();
                runtime.block_on(replica.shut_down())?;
                return Ok(stop_signal);
            }
            ensure!(agent.is_running(), AgentError::Stopped);
            let status = agent.get_status()?;
            if status.ready && status.log_connected && updater.is_due() {
                match self
                    .read_host_settings()
                    .and_then(|settings| updater.apply_settings(settings))
                {
                    Ok(Some(_)) if !is_attached => {
                        agent.shutdown();
                        agent = Agent::start(fleet.agent.clone())?;
                        events = agent.subscribe_events();
                        updater = PolicyUpdater::new(fleet, directory.get_settings_file())?;
                        is_attached = true;
                    }
                    Ok(Some(policy)) => reporter.report_policy(&status, &policy),
                    Ok(None) => {}
                    Err(error) => tracing::warn!("cannot update the policy: {error:#}"),
                }
            }
            reporter.report_changes(&status, &events.receive(Duration::ZERO).unwrap_or_default());
        }
    }
}
