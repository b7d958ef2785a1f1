//! Rules, alerts and real clients while real packets overflow the servers' receive queues.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Result, ensure};
use flooddrop_core::Policy;
use flooddrop_core::number::round_to_u64;
use flooddrop_testbed::kernel::FloodVector::{Ack, BareSyn, DnsQuery, RandomUdp, Syn};
use flooddrop_testbed::kernel::saturation::{Load, Poller, Trial, TrialReport};

use crate::Product;
use crate::report::{Report, Series};

const RULE_TARGET_MS: f64 = 250.0;
/// The target for an alert, and for an operator's rule.
const SECOND_MS: f64 = 1000.0;
const TARGET_ON_TIME_PERCENT: f64 = 99.0;
const CALIBRATION_DURATION: Duration = Duration::from_secs(1);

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
    /// Run the agents with `admission_control = false`
    #[arg(long)]
    without_admission_control: bool,
    /// What polls the servers' receive queues
    #[arg(long, default_value = "real-time-thread")]
    poller: Poller,
}

/// Returns each case with its name.
fn list_cases(duration: Duration) -> Vec<(String, Trial)> {
    let defaults = Policy::default();
    let server = Trial {
        server_count: 1,
        capacity_pps: 50_000,
        load: Load::Flood(BareSyn),
        load_percent: 500,
        duration,
        threshold_pps: 20_000,
        overload_pps: None,
        sample_rate: const { NonZeroU32::new(20).unwrap() },
        has_operator: false,
        has_admission_control: true,
        poller: Poller::RealTimeThread,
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
        add_case("SYN at 2x", &|trial| trial.load_percent = 200);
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
        for (name, load, percentages) in [
            ("crowd", Load::Crowd, [90, 100, 125, 200]),
            (
                "first-time queries",
                Load::Flood(DnsQuery),
                [90, 110, 150, 200],
            ),
        ] {
            for load_percent in percentages {
                add_case(&format!("{name} at {load_percent}%"), &|trial| {
                    (trial.load, trial.load_percent) = (load, load_percent);
                    (trial.threshold_pps, trial.sample_rate) =
                        (defaults.threshold_pps, server.sample_rate);
                    if let Load::Crowd = load {
                        trial.capacity_pps = 10_000;
                    }
                });
            }
        }
    }
    cases
}

/// Makes the `load_percent` of `trial` count the usual clients too, and refer to what a saturated
/// server really receives. That is less than `capacity_pps`, which leaves out the stack's own time.
fn calibrate_load(trial: &mut Trial) -> Result<()> {
    let measure_rate = |load, load_percent| {
        let duration = CALIBRATION_DURATION;
        let calibration = Trial {
            server_count: 1,
            load,
            load_percent,
            duration,
            ..*trial
        };
        anyhow::Ok(calibration.run(None)?.received_pps)
    };
    let low_pps = measure_rate(trial.load, 1)?;
    let max_pps = measure_rate(Load::Flood(DnsQuery), 200)?;
    let pps_per_percent = match trial.load {
        Load::Crowd => (measure_rate(Load::Crowd, 51)? - low_pps) / 50.0,
        _ => f64::from(trial.capacity_pps) / 100.0,
    };
    let expected_pps = max_pps * f64::from(trial.load_percent) / 100.0;
    trial.load_percent =
        round_to_u64(1.0 + (expected_pps - low_pps) / pps_per_percent).try_into()?;
    eprintln!("a saturated server receives {max_pps:.0} packets/s");
    Ok(())
}

/// Returns the target percentages for all requests and for known clients'. If no rule separates the
/// flood, only the latter have one.
const fn get_on_time_targets(load: Load) -> [f64; 2] {
    match load {
        Load::Crowd => [0.0; 2],
        Load::Flood(DnsQuery) => [0.0, TARGET_ON_TIME_PERCENT],
        _ => [TARGET_ON_TIME_PERCENT, 0.0],
    }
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
    let known = collect_percentages(|result| result.known_on_time_ratio);
    let shed: Series = results
        .iter()
        .map(|result| result.shed_count as f64)
        .collect();
    report.add_value(name, "% of known clients on time", known.get_median());
    report.add_value(name, "packets shed", shed.get_median());
    let mut crowd_cell = String::new();
    if let Load::Crowd = trial.load {
        let crowd = collect_percentages(|result| result.crowd_on_time_ratio);
        report.add_value(name, "% of the crowd on time", crowd.get_median());
        crowd_cell = crowd.to_string();
    }
    let expects_rule = !matches!(trial.load, Load::Crowd | Load::Flood(DnsQuery));
    for result in results {
        let first_rule = &result.first_rule;
        if !expects_rule && result.actions.iter().any(|action| action == "drop") {
            (report.failures).push(format!(
                "{name}: traffic like the clients' got {first_rule}"
            ));
        }
    }
    let [on_time_target, known_target] = get_on_time_targets(trial.load);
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
        ("on time, %", on_time.format_against_minimum(on_time_target)),
        ("known, %", known.format_against_minimum(known_target)),
        (
            "first-time, %",
            collect_percentages(|result| result.first_time_on_time_ratio).to_string(),
        ),
        ("crowd, %", crowd_cell),
        (
            "received, pps",
            results
                .iter()
                .map(|result| result.received_pps)
                .collect::<Series>()
                .to_string(),
        ),
        ("shed", shed.to_string()),
        (
            "flood neither lost nor shed, %",
            collect_percentages(|result| result.admitted_ratio).to_string(),
        ),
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
        for (name, mut trial) in cases {
            trial.has_admission_control = !self.without_admission_control;
            trial.poller = self.poller;
            if name.ends_with('%') {
                calibrate_load(&mut trial)?;
            }
            let results = (0..self.repetitions).map(|_| trial.run(executable));
            add_rows(report, &name, &trial, &results.collect::<Result<Vec<_>>>()?);
        }
        Ok(())
    }
}
