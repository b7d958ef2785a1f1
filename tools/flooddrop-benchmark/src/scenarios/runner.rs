//! Runs one scenario and reads its report.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use rayon::prelude::*;
use serde_json::Value;

use crate::report::Report;

/// At this thinning, 32 cores generate the traffic of several sites.
pub(super) const FLEET_THINNING: u32 = 500;

#[derive(clap::Args)]
pub(super) struct Runner {
    #[command(flatten)]
    product: crate::Product,
    /// Where the scenarios and their reports are written
    #[arg(long, value_name = "DIR", default_value_os_t = crate::get_build_path("scenarios"))]
    output_directory: PathBuf,
    /// The site exchange, instead of the default
    #[arg(long, value_parser = ["mesh", "combiner", "dual_combiner"])]
    exchange: Option<String>,
    /// Where packets are dropped; xdp needs root
    #[arg(long, value_parser = ["memory", "xdp"], default_value = "memory")]
    data_plane: String,
    /// The number of fleets that run at the same time
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    jobs: u8,
    /// Seeds the traffic, the start times and the choice of failed servers
    #[arg(long, default_value_t = 1)]
    pub(super) seed: u32,
}

pub(super) struct BenchmarkScenario {
    pub(super) name: String,
    pub(super) duration_s: f64,
    pub(super) site_count: usize,
    pub(super) servers_per_site: usize,
    pub(super) control_loss: f64,
    pub(super) thinning: u32,
    /// Further keys of the policy, and then flows, faults and churn.
    pub(super) tables: String,
}

/// A `flooddrop run` that has been started.
pub(super) struct ActiveRun<'a> {
    pub(super) pid: u32,
    /// Its `--directory`.
    pub(super) directory: &'a Path,
    pub(super) has_ended: &'a dyn Fn() -> bool,
}

/// Returns the number at `pointer` in a report of `flooddrop run`, where `null` means never.
pub(super) fn get_number(run: &Value, pointer: &str) -> f64 {
    run.pointer(pointer)
        .and_then(Value::as_f64)
        .unwrap_or(f64::INFINITY)
}

impl Runner {
    pub(super) fn has_kernel_filter(&self) -> bool {
        self.data_plane == "xdp"
    }

    /// Returns the name of a case's row, which differs between the data planes.
    pub(super) fn format_row_name(&self, case_name: &str) -> String {
        let suffix = if self.has_kernel_filter() { "_xdp" } else { "" };
        format!("{case_name}{suffix}")
    }

    /// Runs `scenarios`, `jobs` at a time, and returns their reports. A violation or an exceeded
    /// limit becomes a failure of `report`.
    pub(super) fn run_scenarios(
        &self,
        scenarios: &[BenchmarkScenario],
        report: &mut Report,
    ) -> anyhow::Result<Vec<Value>> {
        let runs = self.observe_scenarios(scenarios, report, |_, _| ())?;
        Ok(runs.into_iter().map(|(run, ())| run).collect())
    }

    /// Like [`Self::run_scenarios`]. While a scenario runs, `observe` is called with it and its run.
    pub(super) fn observe_scenarios<T: Send>(
        &self,
        scenarios: &[BenchmarkScenario],
        report: &mut Report,
        observe: impl Fn(&BenchmarkScenario, &ActiveRun) -> T + Sync,
    ) -> anyhow::Result<Vec<(Value, T)>> {
        fs::create_dir_all(&self.output_directory)
            .with_context(|| format!("cannot create {}", self.output_directory.display()))?;
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(self.jobs.into())
            .build()?;
        let runs = scenarios
            .par_iter()
            .with_max_len(1)
            .map(|scenario| self.run_scenario(scenario, &observe));
        let runs = pool.install(|| runs.collect::<anyhow::Result<Vec<_>>>())?;
        for (run, _) in &runs {
            let findings =
                ["/violations/0", "/exceeded_limits/0"].map(|pointer| run.pointer(pointer));
            report.failures.extend(
                findings
                    .iter()
                    .flatten()
                    .map(|finding| format!("{}: {finding}", run["name"])),
            );
        }
        Ok(runs)
    }

    fn run_scenario<T>(
        &self,
        scenario: &BenchmarkScenario,
        observe: impl Fn(&BenchmarkScenario, &ActiveRun) -> T,
    ) -> anyhow::Result<(Value, T)> {
        eprintln!("running {} for {:.0} s", scenario.name, scenario.duration_s);
        let scenario_path = self
            .output_directory
            .join(format!("{}.toml", scenario.name));
        let report_path = scenario_path.with_extension("json");
        fs::write(&scenario_path, self.format_scenario(scenario))?;
        let directory = tempfile::tempdir()?;
        let launcher = Command::new(&self.product.executable)
            .arg("run")
            .arg(&scenario_path)
            .arg("--report")
            .arg(&report_path)
            .arg("--directory")
            .arg(directory.path())
            .args(["--data-plane", &self.data_plane])
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot execute {}", self.product.executable.display()))?;
        let pid = launcher.id();
        let (output, observation) = std::thread::scope(|scope| {
            let waiter = scope.spawn(|| launcher.wait_with_output());
            let run = ActiveRun {
                pid,
                directory: directory.path(),
                has_ended: &|| waiter.is_finished(),
            };
            let observation = observe(scenario, &run);
            (waiter.join(), observation)
        });
        let output = output.expect("waiting for a child does not panic")?;
        // Exit code 1 means violations, which the report lists.
        ensure!(
            matches!(output.status.code(), Some(0 | 1)) && fs::metadata(&report_path)?.len() > 0,
            "{} failed with {}: {}",
            scenario_path.display(),
            output.status,
            String::from_utf8_lossy(&output.stderr)
        );
        Ok((flooddrop_config::read_json_file(&report_path)?, observation))
    }

    fn format_scenario(&self, scenario: &BenchmarkScenario) -> String {
        let BenchmarkScenario {
            name,
            duration_s,
            site_count,
            servers_per_site,
            control_loss,
            thinning,
            tables,
            ..
        } = scenario;
        let seed = self.seed;
        let exchange = self
            .exchange
            .as_ref()
            .map(|exchange| format!("exchange = {exchange:?}"))
            .unwrap_or_default();
        format!(
            r#"name = "{name}"
seed = {seed}
duration_s = {duration_s}
thinning = {thinning}

[fleet]
sites = {site_count}
servers_per_site = {servers_per_site}
log_replicas = 5
wan_rtt_ms = 200
control_loss = {control_loss}
{exchange}

[policy]
protected_prefixes = ["198.18.0.0/15"]
{tables}"#
        )
    }
}
