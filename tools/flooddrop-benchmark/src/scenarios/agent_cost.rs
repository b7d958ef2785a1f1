//! An agent's CPU time, wake-ups, private memory and disk writes, by kind of churn.

use std::ops::Range;

use anyhow::Context;
use clap::builder::RangedU64ValueParser;
use serde_json::Value;

use super::chatter::build_scenario;
use super::runner::{BenchmarkScenario, Runner, get_number};
use super::usage::{Snapshot, ThreadUsage, record_usage};
use crate::report::{Report, Series, format_figure};

/// CPU time is scaled to a machine whose empty wake-up takes this long. On a saturated host
/// no core sleeps, so that wake-up is cheaper and the scaled figures are too high.
const REFERENCE_WAKE_UP_S: f64 = 43e-6;
/// The time before the attack over which the cost without an attack is measured.
const NORMAL_PERIOD_S: f64 = 25.0;
const TARGET_ATTACK_PERCENT: f64 = 1.2;
const TARGET_BYTES_PER_CHANGE: f64 = 80.0;

/// The rules that the measured agents receive: none, or 100,000 with 3,000 changes a second.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum RuleLoad {
    Idle,
    Operator,
    Automatic,
}

impl RuleLoad {
    /// Before the attack, the agents' buffers fill, and the automatic rules reach their number.
    const fn get_attack_time_s(self) -> f64 {
        match self {
            Self::Idle | Self::Operator => 50.0,
            Self::Automatic => 130.0,
        }
    }

    /// Returns the targets for the percent of a core, the wake-ups per second and the private MB.
    const fn get_targets(self) -> [f64; 3] {
        match self {
            Self::Idle => [0.45, 25.0, 8.0],
            Self::Operator | Self::Automatic => [1.2, f64::INFINITY, 32.0],
        }
    }

    /// Site 0 is measured. Sites 1 and 2 write the rules.
    fn build_scenario(self, server_count: usize) -> BenchmarkScenario {
        let (name, churn) = match self {
            Self::Idle => ("idle", None),
            Self::Operator => (
                "operator",
                Some(
                    "operations_per_site_per_minute = 72_000\nttl_s = 10\npreloaded_rules = 88_000",
                ),
            ),
            Self::Automatic => (
                "automatic",
                Some("automatic_rules_per_site_per_minute = 30_000"),
            ),
        };
        let mut scenario =
            build_scenario(name.to_owned(), server_count, self.get_attack_time_s(), 2.0);
        if let Some(churn) = churn {
            scenario.site_count = 3;
            scenario.tables = format!(
                "rule_limit = 200_000\n[churn]\nsites = [1, 2]\n{churn}\n{}",
                scenario.tables
            );
        }
        scenario
    }
}

/// The snapshots of one period of a run. There are at least two.
struct Period<'a>(&'a [Snapshot]);

impl<'a> Period<'a> {
    fn select(snapshots: &'a [Snapshot], times_s: Range<f64>) -> Option<Self> {
        let [start, end] = [times_s.start, times_s.end]
            .map(|time_s| snapshots.partition_point(|snapshot| snapshot.time_s < time_s));
        (end >= start + 2).then(|| Self(&snapshots[start..end]))
    }

    /// Returns each thread's name and its usage per second.
    fn iter_rates(&self) -> impl Iterator<Item = (&str, ThreadUsage)> {
        let (first, last) = (&self.0[0], &self.0[self.0.len() - 1]);
        let duration_s = last.time_s - first.time_s;
        last.threads.iter().map(move |(name, end)| {
            let start = first.threads.get(name).copied().unwrap_or_default();
            let rates = ThreadUsage {
                cpu_s: (end.cpu_s - start.cpu_s) / duration_s,
                wake_up_count: (end.wake_up_count - start.wake_up_count) / duration_s,
            };
            (name.as_str(), rates)
        })
    }

    fn compute_cpu_percent(&self) -> f64 {
        self.iter_rates().map(|(_, it)| it.cpu_s * 100.0).sum()
    }

    fn compute_wake_up_rate(&self) -> f64 {
        self.iter_rates().map(|(_, it)| it.wake_up_count).sum()
    }

    fn format_threads(&self) -> String {
        let active = self.iter_rates().filter(|(_, it)| it.cpu_s > 0.0);
        let cells = active
            .map(|(name, it)| format!("{name} {:.3}% {:.1}/s", it.cpu_s * 100.0, it.wake_up_count));
        cells.collect::<Vec<_>>().join(", ")
    }
}

#[derive(clap::Args)]
pub(crate) struct AgentCostArguments {
    #[command(flatten)]
    runner: Runner,
    /// The kinds of rules
    #[arg(long, value_delimiter = ',', default_value = "idle,operator,automatic")]
    cases: Vec<RuleLoad>,
    /// The number of servers at each site. The cases with rules run three sites
    #[arg(long, default_value_t = 60, value_parser = RangedU64ValueParser::<usize>::new().range(1..=240))]
    servers: usize,
}

impl AgentCostArguments {
    pub(crate) fn run_benchmark(&self, report: &mut Report) -> anyhow::Result<()> {
        let scenarios: Vec<_> = (self.cases.iter())
            .map(|load| load.build_scenario(self.servers))
            .collect();
        let runs = (self.runner)
            .observe_scenarios(&scenarios, report, |_, run| record_usage(run, self.servers))?;
        for ((&load, scenario), (run, snapshots)) in self.cases.iter().zip(scenarios).zip(runs) {
            let name = self.runner.format_row_name(&scenario.name);
            add_row(report, &name, load, &scenario, &run, &snapshots)
                .with_context(|| format!("procfs did not show the agents of {name}"))?;
        }
        Ok(())
    }
}

fn add_row(
    report: &mut Report,
    name: &str,
    load: RuleLoad,
    scenario: &BenchmarkScenario,
    run: &Value,
    snapshots: &[Snapshot],
) -> Option<()> {
    let attack_s = load.get_attack_time_s();
    let normal = Period::select(snapshots, attack_s - NORMAL_PERIOD_S..attack_s)?;
    let attack = Period::select(snapshots, attack_s..scenario.duration_s)?;
    eprintln!("{name}, unscaled: {}", normal.format_threads());
    eprintln!("{name}, under attack: {}", attack.format_threads());
    let wake_up_times = normal.0.iter().chain(attack.0).map(|it| it.empty_wake_up_s);
    let wake_up_s = wake_up_times.collect::<Series>().get_median();
    let scale = REFERENCE_WAKE_UP_S / wake_up_s;
    let cpu_percent = normal.compute_cpu_percent();
    let private_mb: Series = (normal.0.last()?.private_bytes.iter())
        .map(|bytes| bytes / 1e6)
        .collect();
    let [cpu_target, wake_up_target, memory_target] = load.get_targets();
    let mut figures = vec![
        ("% of a core", cpu_percent * scale, cpu_target),
        (
            "% added by an attack",
            (attack.compute_cpu_percent() - cpu_percent) * scale,
            TARGET_ATTACK_PERCENT,
        ),
        ("unscaled %", cpu_percent, f64::INFINITY),
        ("empty wake-up, µs", wake_up_s * 1e6, f64::INFINITY),
        ("wake-ups/s", normal.compute_wake_up_rate(), wake_up_target),
        ("private MB", private_mb.get_median(), memory_target),
        ("largest MB", private_mb.get_maximum(), f64::INFINITY),
    ];
    let mut row = vec![("rules", name.to_owned())];
    if load != RuleLoad::Idle {
        // The report counts the changes, but gives the figure only for the agent that wrote most.
        let most_bytes = get_number(run, "/agent_bytes_written_per_change");
        let written: Series = attack.0.last()?.written_bytes.iter().copied().collect();
        let median_bytes = most_bytes * written.get_median() / written.get_maximum();
        figures.push(("bytes per change", median_bytes, TARGET_BYTES_PER_CHANGE));
        figures.push(("most bytes", most_bytes, f64::INFINITY));
    }
    for (unit, value, target) in figures {
        report.add_value(name, unit, value);
        row.push((unit, format_figure(value, target)));
    }
    if load == RuleLoad::Idle {
        row.extend(["bytes per change", "most bytes"].map(|unit| (unit, String::new())));
    }
    report.add_row(row);
    Some(())
}
