//! The rule log of a whole fleet, with writers at every site and a bounded link at each replica.
//!
//! Servers run the product's log client on the product's connections, with no filter, detector or
//! disk. The WAN delay is added above TCP, so slow start and retransmissions are too fast.

mod analysis;
mod fleet;
mod links;
mod results;
mod site;
mod trial;
mod writer;

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use clap::{ValueEnum, value_parser};
use flooddrop_config::FleetDirectory;

use self::links::EgressLimit;
pub(crate) use self::site::run_site;
use self::trial::Trial;
use crate::process::raise_file_limit;
use crate::report::Report;

#[derive(Clone, clap::Args)]
pub(crate) struct Options {
    /// The trials to run, each on a new fleet. The default is all
    trials: Vec<Trial>,
    #[arg(long, default_value_t = 300, value_parser = value_parser!(u16).range(2..=1000))]
    sites: u16,
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(2..=240))]
    servers_per_site: u16,
    /// The number of hubs. With 0, or with at most twice as many sites, all stream from the leader
    #[arg(long, default_value_t = FleetDirectory::HUB_COUNT)]
    hubs: usize,
    #[arg(long, default_value_t = 200)]
    wan_rtt_ms: u32,
    /// Takes the round trips from the sites' distances on the world map
    #[arg(long, conflicts_with = "wan_rtt_ms")]
    map: bool,
    /// The rules saved before the load, which keeps their number constant
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u64).range(100..))]
    live_rules: u64,
    /// The rules of the trial `import`
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u64).range(1..))]
    imported_rules: u64,
    /// Equal shares of creations, updates and withdrawals, spread over the sites
    #[arg(long, default_value_t = 3000, value_parser = value_parser!(u32).range(1..))]
    changes_per_s: u32,
    /// Reports of new floods, spread over the sites
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    floods_per_s: u32,
    /// The limit of each replica's link, which queues 200 ms
    #[arg(long, default_value_t = 500, value_parser = value_parser!(u64).range(5..=10_000))]
    egress_mbit: u64,
    /// The packet rate limit of that link
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u64).range(1000..))]
    egress_packets_per_s: u64,
    /// How long an overload or a partition lasts
    #[arg(long, default_value_t = 10)]
    fault_duration_s: u64,
    /// How long the load goes on after that
    #[arg(long, default_value_t = 8)]
    recovery_s: u64,
    /// Prints a row for each second of a trial
    #[arg(long)]
    timeline: bool,
    /// Keeps the replicas' logs in this directory
    #[arg(long, value_name = "DIRECTORY")]
    log_directory: Option<PathBuf>,
}

impl Options {
    const fn get_egress_limit(&self) -> EgressLimit {
        EgressLimit {
            mbit_per_s: self.egress_mbit,
            packets_per_s: self.egress_packets_per_s,
        }
    }

    pub(crate) fn run_benchmark(&self, report: &mut Report) -> Result<()> {
        raise_file_limit()?;
        let trials = match &self.trials[..] {
            [] => Trial::value_variants(),
            trials => trials,
        };
        for &trial in trials {
            let options = trial.adapt_options(self.clone());
            // A trial moves its thread into its network namespaces.
            let result = std::thread::scope(|scope| scope.spawn(|| trial.run(&options)).join());
            match result.map_err(|_| anyhow!("the trial panicked"))? {
                Ok(Some(measurements)) => {
                    if options.timeline {
                        eprintln!("\n{trial}\n{}", measurements.format_timeline());
                    }
                    results::add_results(trial, &options, &measurements, report);
                }
                Ok(None) => eprintln!("{trial}: skipped, because no site streams from another"),
                Err(error) => report.failures.push(format!("{trial}: {error:#}")),
            }
        }
        Ok(())
    }
}
