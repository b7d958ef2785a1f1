//! One site's time-to-drop over hundreds of short floods, thinned little enough for dense samples.

use clap::builder::{PossibleValuesParser, RangedU64ValueParser};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use super::cases::BASELINE_S;
use super::runner::{BenchmarkScenario, Runner, get_number};
use crate::flows::{FLOOD_VECTORS, format_flood, format_legitimate_flows, format_victim};
use crate::report::{Report, Series, format_figure, format_number};

/// Every generated packet is then a dense sample.
const THINNING: u32 = 100;
/// Floods start at a random phase of the longest interval between rounds.
const MAX_PHASE_S: f64 = 0.2;
/// The rule for a vector's third victim also covers the addresses around it. A later flood would be
/// dropped from its start, and measure no detection.
const FLOODS_PER_FLEET: usize = 3 * FLOOD_VECTORS.len();
const NO_TARGET: f64 = f64::INFINITY;
/// What real frames and the kernel filter may add to each time.
const KERNEL_ALLOWANCE_MS: f64 = 10.0;

#[derive(Clone, Copy)]
struct Case {
    name: &'static str,
    threshold_multiple: f64,
    duration_s: f64,
    /// The time from the start of one flood to that of the next.
    period_s: f64,
    /// Whether a random third of the site is killed as each flood starts.
    has_crashes: bool,
    /// For the median and the 99th percentile.
    targets_ms: [f64; 2],
    target_leaked_percent: f64,
}

const CASES: [Case; 6] = [
    Case::new("5x", 5.0, 0.3, 0.5, [25.0, 50.0]),
    Case::new("50x", 50.0, 0.3, 0.5, [15.0, 35.0]),
    Case::new("300x", 300.0, 0.3, 0.5, [15.0, 35.0]),
    Case {
        has_crashes: true,
        ..Case::new("third_killed", 5.0, 0.4, 2.5, [30.0, 80.0])
    },
    Case::define_pulses("pulses_250ms", 0.25, 10.0),
    Case::define_pulses("pulses_2s", 2.0, 1.25),
];

#[derive(clap::Args)]
pub(crate) struct EarlyRoundsArguments {
    #[command(flatten)]
    runner: Runner,
    /// The cases to run, instead of all
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(CASES.map(|case| case.name)))]
    cases: Vec<String>,
    /// The number of floods in each case
    #[arg(long, default_value_t = 300, value_parser = RangedU64ValueParser::<usize>::new().range(1..=1000))]
    floods: usize,
    /// The number of servers at the site
    #[arg(long, default_value_t = 60)]
    servers: usize,
}

impl Case {
    const fn new(
        name: &'static str,
        threshold_multiple: f64,
        duration_s: f64,
        period_s: f64,
        targets_ms: [f64; 2],
    ) -> Self {
        Self {
            name,
            threshold_multiple,
            duration_s,
            period_s,
            has_crashes: false,
            targets_ms,
            target_leaked_percent: NO_TARGET,
        }
    }

    /// Returns a case whose floods follow each other without a gap, at 20 times the threshold.
    const fn define_pulses(
        name: &'static str,
        duration_s: f64,
        target_leaked_percent: f64,
    ) -> Self {
        Self {
            target_leaked_percent,
            ..Self::new(name, 20.0, duration_s, duration_s, [NO_TARGET; 2])
        }
    }

    fn add_row(self, report: &mut Report, runner: &Runner, runs: &[Value]) {
        let name = runner.format_row_name(self.name);
        let allowance_ms = if runner.has_kernel_filter() {
            KERNEL_ALLOWANCE_MS
        } else {
            0.0
        };
        let [median_target, p99_target] = self.targets_ms.map(|target| target + allowance_ms);
        let floods: Vec<_> = runs
            .iter()
            .filter_map(|run| run["floods"].as_array())
            .flatten()
            .collect();
        let collateral = runs.iter().map(|run| get_number(run, "/collateral/victim"));
        let read_numbers = |pointer| floods.iter().map(move |flood| get_number(flood, pointer));
        let times_ms = read_numbers("/sites/0/time_to_drop_ms");
        let covered_count = times_ms.clone().filter(|&time_ms| time_ms <= 0.0).count();
        let times: Series = times_ms.collect();
        let offered_count = self.threshold_multiple
            * crate::flows::THRESHOLD_PPS
            * self.duration_s
            * floods.len() as f64;
        let leaked_percent = 100.0 * read_numbers("/leaked_packets").sum::<f64>() / offered_count;
        let [median, p99] = [500, 990].map(|per_mille| times.get_quantile(per_mille));
        report.add_value(&format!("{name}_median"), "ms", median);
        report.add_value(&format!("{name}_p99"), "ms", p99);
        report.add_row(vec![
            ("case", name),
            ("floods", floods.len().to_string()),
            ("dropped from the start", covered_count.to_string()),
            ("median, ms", format_figure(median, median_target)),
            ("p99, ms", format_figure(p99, p99_target)),
            ("worst, ms", format_number(times.get_maximum())),
            (
                "leaked, %",
                format_figure(leaked_percent, self.target_leaked_percent),
            ),
            (
                "victim collateral",
                format!("{:.2}%", 100.0 * collateral.fold(0.0, f64::max)),
            ),
        ]);
    }
}

impl EarlyRoundsArguments {
    pub(crate) fn run_benchmark(&self, report: &mut Report) -> anyhow::Result<()> {
        let is_selected =
            |case: &Case| self.cases.is_empty() || self.cases.iter().any(|name| name == case.name);
        let cases: Vec<_> = CASES.into_iter().filter(is_selected).collect();
        let scenarios: Vec<_> = (cases.iter())
            .flat_map(|&case| {
                let first_indexes = (0..self.floods).step_by(FLOODS_PER_FLEET);
                first_indexes.map(move |first_index| self.build_scenario(case, first_index))
            })
            .collect();
        let runs = self.runner.run_scenarios(&scenarios, report)?;
        let fleet_count = self.floods.div_ceil(FLOODS_PER_FLEET);
        for (case, runs) in cases.iter().zip(runs.chunks(fleet_count)) {
            case.add_row(report, &self.runner, runs);
        }
        Ok(())
    }

    fn build_scenario(&self, case: Case, first_index: usize) -> BenchmarkScenario {
        let seed = u64::from(self.runner.seed) << 32 | first_index as u64;
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let flood_count = FLOODS_PER_FLEET.min(self.floods - first_index);
        // A flood's rule must end before its vector returns.
        let mut tables = vec![
            "rule_ttl_s = 1\n".to_owned(),
            format_legitimate_flows(1_000_000.0),
        ];
        for index in first_index..first_index + flood_count {
            let phase_s =
                random.random_range(0.0..=MAX_PHASE_S.min(case.period_s - case.duration_s));
            let start_s = BASELINE_S + (index - first_index) as f64 * case.period_s + phase_s;
            let schedule = format!("start_s = {start_s}\nduration_s = {}", case.duration_s);
            // Every seventh flood is spread over a prefix.
            let destination = match index % 7 {
                6 => format!("198.19.{}.0/24", index % 256),
                _ => format_victim(index),
            };
            tables.push(format_flood(
                &destination,
                index,
                case.threshold_multiple,
                &schedule,
            ));
            if case.has_crashes {
                let servers = rand::seq::index::sample(&mut random, self.servers, self.servers / 3);
                tables.push(format!(
                    "\n[[fault]]\nat_s = {start_s}\naction = \"kill\"\nsite = 0\nservers = {:?}\nduration_s = {}\n",
                    servers.into_vec(),
                    case.duration_s
                ));
            }
        }
        BenchmarkScenario {
            name: format!("{}-{first_index}", case.name),
            duration_s: BASELINE_S + flood_count as f64 * case.period_s + 0.5,
            site_count: 1,
            servers_per_site: self.servers,
            control_loss: 0.0,
            thinning: THINNING,
            tables: tables.concat(),
        }
    }
}
