//! Site chatter by site size, and an agent's cost by kind of churn. Both go from idle to an attack.

use super::cases::BASELINE_S;
use super::runner::{BenchmarkScenario, FLEET_THINNING, Runner, get_number};
use crate::flows::{format_flood, format_legitimate_flows, format_victim};
use crate::report::{Report, Series, format_number};

/// The attack adds a flood with a new vector and victim in each interval, and none ends.
const FLOOD_INTERVAL_S: f64 = 3.0;
const FLOOD_COUNT: usize = 5;
/// Idle and under attack.
const TARGET_DATAGRAMS_PER_SERVER: [f64; 2] = [60.0, 150.0];

/// Returns one site with 1 Mpps per server, which is attacked from `attack_s` on.
fn build_scenario(
    name: String,
    server_count: usize,
    attack_s: f64,
    threshold_multiple: f64,
) -> BenchmarkScenario {
    let compute_start_s = |flood_index| attack_s + FLOOD_INTERVAL_S * flood_index as f64;
    let mut tables = format_legitimate_flows(1_000_000.0);
    for index in 0..FLOOD_COUNT {
        let schedule = format!("sites = [0]\nstart_s = {}", compute_start_s(index));
        tables += &format_flood(&format_victim(index), index, threshold_multiple, &schedule);
    }
    BenchmarkScenario {
        name,
        duration_s: compute_start_s(FLOOD_COUNT),
        site_count: 1,
        servers_per_site: server_count,
        thinning: FLEET_THINNING,
        control_loss: 0.0,
        tables,
    }
}

fn format_figure(value: f64, target: f64) -> String {
    Series::from_iter([value]).format_against(target)
}

#[derive(clap::Args)]
pub(crate) struct ChatterArguments {
    #[command(flatten)]
    runner: Runner,
    /// The site sizes
    #[arg(long, value_delimiter = ',', default_value = "15,30,60,120,240")]
    servers: Vec<usize>,
}

impl ChatterArguments {
    pub(crate) fn run_benchmark(&self, report: &mut Report) -> anyhow::Result<()> {
        let scenarios: Vec<_> = self
            .servers
            .iter()
            .map(|&count| build_scenario(format!("chatter-{count}"), count, BASELINE_S, 20.0))
            .collect();
        for (scenario, run) in scenarios
            .iter()
            .zip(self.runner.run_scenarios(&scenarios, report)?)
        {
            let server_count = scenario.servers_per_site as f64;
            let get_figures = |key| {
                ["normal", "attack"].map(|period| get_number(&run, &format!("/{key}/{period}")))
            };
            let format_cell = |key, divisor: f64| {
                get_figures(key)
                    .map(|value| format_number(value / divisor))
                    .join("/")
            };
            let [idle, attack] = get_figures("site_datagrams_per_s");
            let [idle_target, attack_target] =
                TARGET_DATAGRAMS_PER_SERVER.map(|target| target * server_count);
            report.add_value(&scenario.name, "datagrams/s", attack);
            report.add_row(vec![
                ("servers", server_count.to_string()),
                ("datagrams/s, idle", format_figure(idle, idle_target)),
                ("attack", format_figure(attack, attack_target)),
                (
                    "per server",
                    format_cell("site_datagrams_per_s", server_count),
                ),
                (
                    "busiest server",
                    format_cell("busiest_server_datagrams_per_s", 1.0),
                ),
                (
                    "kB/s per server",
                    format_cell("site_bytes_per_s", 1000.0 * server_count),
                ),
            ]);
        }
        Ok(())
    }
}

/// The rules that the measured agents receive: none, or 100,000 with 3,000 changes a second.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum RuleLoad {
    Idle,
    Operator,
    Automatic,
}

impl RuleLoad {
    /// Site 0 is measured. Sites 1 and 2 write the rules.
    fn build_scenario(self) -> BenchmarkScenario {
        // Before the attack, the agents' buffers fill, and the automatic rules reach their number.
        let (name, attack_s, churn) = match self {
            Self::Idle => ("idle", 50.0, ""),
            Self::Operator => (
                "operator",
                50.0,
                "operations_per_site_per_minute = 72_000\nttl_s = 10\npreloaded_rules = 88_000",
            ),
            Self::Automatic => (
                "automatic",
                112.0,
                "automatic_rules_per_site_per_minute = 30_000",
            ),
        };
        let scenario = build_scenario(name.to_owned(), 6, attack_s, 2.0);
        BenchmarkScenario {
            site_count: 3,
            tables: format!(
                "rule_limit = 200_000\n[churn]\nsites = [1, 2]\n{churn}\n{}",
                scenario.tables
            ),
            ..scenario
        }
    }
}

#[derive(clap::Args)]
pub(crate) struct AgentCostArguments {
    #[command(flatten)]
    runner: Runner,
    /// The kinds of rules
    #[arg(long, value_delimiter = ',', default_value = "idle,operator,automatic")]
    cases: Vec<RuleLoad>,
}

impl AgentCostArguments {
    pub(crate) fn run_benchmark(&self, report: &mut Report) -> anyhow::Result<()> {
        let scenarios: Vec<_> = self
            .cases
            .iter()
            .map(|load| load.build_scenario())
            .collect();
        let runs = self.runner.run_scenarios(&scenarios, report)?;
        for ((&load, scenario), run) in self.cases.iter().zip(scenarios).zip(runs) {
            let (cpu_percent, memory_mb) = if load == RuleLoad::Idle {
                (0.5, 24.0)
            } else {
                (1.5, 48.0)
            };
            let mut figures = vec![
                ("% of a core", "/agent_cpu_percent/normal", cpu_percent),
                (
                    "% under attack",
                    "/agent_cpu_percent/attack",
                    cpu_percent + 1.0,
                ),
                ("MB", "/agent_memory_mb/normal", memory_mb),
                ("MB under attack", "/agent_memory_mb/attack", memory_mb),
            ];
            figures.extend((load != RuleLoad::Idle).then_some((
                "bytes per change",
                "/agent_bytes_written_per_change",
                100.0,
            )));
            let mut row = vec![("rules", scenario.name.clone())];
            for (unit, pointer, target) in figures {
                let value = get_number(&run, pointer);
                report.add_value(&format!("{}{pointer}", scenario.name), unit, value);
                row.push((unit, format_figure(value, target)));
            }
            row.resize(6, ("bytes per change", String::new()));
            report.add_row(row);
        }
        Ok(())
    }
}
