//! Site chatter by site size, idle and under attack.

use super::cases::BASELINE_S;
use super::runner::{BenchmarkScenario, FLEET_THINNING, Runner, get_number};
use crate::flows::{format_flood, format_legitimate_flows, format_victim};
use crate::report::{Report, format_figure, format_number};

/// The attack adds a flood with a new vector and victim in each interval, and none ends.
const FLOOD_INTERVAL_S: f64 = 3.0;
const FLOOD_COUNT: usize = 5;
/// Idle and under attack.
const TARGET_DATAGRAMS_PER_SERVER: [f64; 2] = [60.0, 150.0];

/// Returns one site with 1 Mpps per server, which is attacked from `attack_s` on.
pub(super) fn build_scenario(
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
