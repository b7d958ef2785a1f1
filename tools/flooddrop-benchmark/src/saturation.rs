//! Rules, alerts and real clients while real packets overflow the servers' receive queues.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Result, ensure};
use flooddrop_core::Policy;
use flooddrop_testbed::kernel::FloodVector::{Ack, BareSyn, DnsQuery, RandomUdp, Syn};
use flooddrop_testbed::kernel::saturation::{Load, Trial, TrialReport};

use crate::Product;
use crate::report::{Report, Series};

const RULE_TARGET_MS: f64 = 250.0;
/// The target for an alert, and for an operator's rule.
const SECOND_MS: f64 = 1000.0;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    product: Product,
    /// Run only the cases whose names contain one of these
    #[arg(long, value_delimiter = ',')]
    cases: Vec<String>,
    /// The number of trials of each case
    #[arg(long, default_value_t = 3)]
    repetitions: usize,
    /// How long each flood lasts
    #[arg(long, default_value_t = 5)]
    duration_s: u64,
    /// Run no agents, to show what the clients get without a defense
    #[arg(long)]
    without_defense: bool,
}

/// Returns each case with its name.
fn list_cases(duration: Duration) -> Vec<(String, Trial)> {
    let defaults = Policy::default();
    let server = Trial {
        server_count: 1,
        capacity_pps: 50_000,
        load: Load::Flood(BareSyn),
        load_factor: 5,
        duration,
        threshold_pps: 20_000,
        overload_pps: None,
        sample_rate: const { NonZeroU32::new(20).unwrap() },
        has_operator: false,
    };
    let site = Trial {
        server_count: 3,
        capacity_pps: 30_000,
        threshold_pps: 80_000,
        sample_rate: const { NonZeroU32::new(80).unwrap() },
        ..server
    };
    let mut cases = Vec::new();
    for (size, base) in [("one server", server), ("three servers", site)] {
        let mut add_case = |name: &str, change: &dyn Fn(&mut Trial)| {
            let mut trial = base;
            change(&mut trial);
            cases.push((format!("{size}: {name}"), trial));
        };
        for (name, vector) in [
            ("UDP at a closed port", RandomUdp(Some(9999))),
            ("UDP at an open port", RandomUdp(Some(53))),
            ("ACK", Ack),
            ("bare SYN", BareSyn),
            ("copies of SYNs", Syn),
        ] {
            add_case(name, &|trial| trial.load = Load::Flood(vector));
        }
        add_case("pulses of 50 ms", &|trial| {
            trial.load = Load::Pulses(Duration::from_millis(50));
        });
        add_case("SYN at 2x", &|trial| trial.load_factor = 2);
        add_case("SYN below the threshold", &|trial| {
            trial.threshold_pps = defaults.threshold_pps;
        });
        add_case("SYN with default threshold and sampling", &|trial| {
            trial.threshold_pps = defaults.threshold_pps;
            trial.sample_rate = flooddrop_config::AgentSettings::default().sample_rate;
        });
        add_case("copies of queries and an operator", &|trial| {
            (trial.load, trial.has_operator) = (Load::Flood(DnsQuery), true);
        });
        add_case("copies of queries and overload_pps", &|trial| {
            trial.load = Load::Flood(DnsQuery);
            trial.overload_pps = Some(u64::from(trial.capacity_pps) * 6 / 10);
        });
        add_case("crowd at 2x", &|trial| {
            (trial.load, trial.load_factor, trial.capacity_pps) = (Load::Crowd, 2, 10_000);
            (trial.threshold_pps, trial.sample_rate) = (defaults.threshold_pps, server.sample_rate);
        });
    }
    cases
}

fn add_rows(report: &mut Report, name: &str, trial: &Trial, results: &[TrialReport]) {
    let collect_times = |get_time: fn(&TrialReport) -> Option<Duration>| -> Series {
        let times = results.iter().map(get_time);
        times
            .map(|time| time.map_or(f64::INFINITY, |time| time.as_millis() as f64))
            .collect()
    };
    let collect_percentages = |get_ratio: fn(&TrialReport) -> f64| -> Series {
        results
            .iter()
            .map(|result| 100.0 * get_ratio(result))
            .collect()
    };
    let rule = collect_times(|result| result.rule_time);
    let on_time = collect_percentages(|result| result.on_time_ratio);
    let mut actions: Vec<_> = results
        .iter()
        .flat_map(|result| result.actions.clone())
        .collect();
    actions.sort_unstable();
    actions.dedup();
    let published_count = results.iter().filter(|result| result.is_published).count();
    let mut operator_cell = String::new();
    if trial.has_operator {
        let times = collect_times(|result| result.operator_rule_time);
        report.add_value(name, "ms to the operator's rule", times.get_median());
        operator_cell = times.format_against(SECOND_MS);
    }
    let expects_rule = !matches!(trial.load, Load::Crowd | Load::Flood(DnsQuery));
    for TrialReport {
        actions,
        first_rule,
        ..
    } in results
    {
        if !expects_rule && actions.iter().any(|action| action == "drop") {
            (report.failures).push(format!(
                "{name}: traffic like the clients' got {first_rule}"
            ));
        }
    }
    report.add_value(name, "ms to the site's rule", rule.get_median());
    report.add_value(name, "% of requests on time", on_time.get_median());
    report.add_row(vec![
        ("case", name.to_owned()),
        (
            "site's rule, ms",
            rule.format_against(if expects_rule {
                RULE_TARGET_MS
            } else {
                f64::INFINITY
            }),
        ),
        ("actions", actions.join(", ")),
        (
            "published",
            format!("{published_count} of {}", results.len()),
        ),
        ("on time, %", on_time.to_string()),
        (
            "flood lost, %",
            collect_percentages(|result| result.lost_ratio).to_string(),
        ),
        (
            "alert, ms",
            collect_times(|result| result.alert_time).to_string(),
        ),
        ("operator's rule, ms", operator_cell),
    ]);
}

impl Arguments {
    pub(crate) fn run_benchmark(&self, report: &mut Report) -> Result<()> {
        let executable = (!self.without_defense).then_some(self.product.executable.as_path());
        let mut cases = list_cases(Duration::from_secs(self.duration_s));
        cases.retain(|(name, _)| {
            self.cases.is_empty() || self.cases.iter().any(|part| name.contains(part))
        });
        ensure!(
            !cases.is_empty(),
            "no case's name contains any of {:?}",
            self.cases
        );
        for (name, trial) in cases {
            let results = (0..self.repetitions).map(|_| trial.run(executable));
            add_rows(report, &name, &trial, &results.collect::<Result<Vec<_>>>()?);
        }
        Ok(())
    }
}
