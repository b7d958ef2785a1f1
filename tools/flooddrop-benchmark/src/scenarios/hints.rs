//! The time-to-drop at sites that get a tenth of the threshold, while one site gets 5 times as much.

use std::fmt::Write;

use clap::builder::RangedU64ValueParser;
use serde_json::Value;

use super::cases::BASELINE_S;
use super::runner::{BenchmarkScenario, FLEET_THINNING, Runner, get_number};
use crate::flows::{THRESHOLD_PPS, format_flood, format_legitimate_flows, format_victim};
use crate::report::{Report, Series, format_figure, format_number};

const TARGET_MEDIAN_MS: f64 = 175.0;
const TARGET_P99_MS: f64 = 250.0;
const SMALL_SHARE: f64 = 0.1;
const FLOOD_DURATION_S: f64 = 1.0;
/// It is no multiple of the interval between rounds, so the floods start at different phases.
const PERIOD_S: f64 = 1.537;

#[derive(clap::Args)]
pub(crate) struct HintsArguments {
    #[command(flatten)]
    runner: Runner,
    /// The number of floods in each case
    #[arg(long, default_value_t = 40, value_parser = RangedU64ValueParser::<usize>::new().range(1..=1000))]
    floods: usize,
    /// The number of sites. Five have an aggregator, which is one hop away even without hints
    #[arg(long, default_value_t = 20, value_parser = RangedU64ValueParser::<usize>::new().range(3..=300))]
    sites: usize,
    /// The number of servers at each site
    #[arg(long, default_value_t = 3)]
    servers: usize,
}

impl HintsArguments {
    pub(crate) fn run_benchmark(&self, report: &mut Report) -> anyhow::Result<()> {
        let scenarios = [false, true].map(|has_outage| self.build_scenario(has_outage));
        let runs = self.runner.run_scenarios(&scenarios, report)?;
        for (scenario, run) in scenarios.iter().zip(runs) {
            let list_items = |value: &Value| value.as_array().cloned().unwrap_or_default();
            let small_floods = list_items(&run["floods"]).into_iter().skip(1).step_by(2);
            let sites = small_floods.flat_map(|flood| list_items(&flood["sites"]));
            let times: Series = (sites.map(|site| get_number(&site, "/time_to_drop_ms"))).collect();
            let [median, p99] = [500, 990].map(|per_mille| times.get_quantile(per_mille));
            report.add_value(&format!("{}_median", scenario.name), "ms", median);
            report.add_value(&format!("{}_p99", scenario.name), "ms", p99);
            report.add_row(vec![
                ("case", scenario.name.clone()),
                ("median, ms", format_figure(median, TARGET_MEDIAN_MS)),
                ("p99, ms", format_figure(p99, TARGET_P99_MS)),
                ("worst, ms", format_number(times.get_maximum())),
            ]);
        }
        Ok(())
    }

    fn build_scenario(&self, has_outage: bool) -> BenchmarkScenario {
        let small_multiple = SMALL_SHARE * (self.sites - 1) as f64;
        // The scorer times a site below its threshold only if the total reaches the fleet's. That
        // total takes three more hops than a hint.
        let mut tables = format!(
            "rule_ttl_s = 1\nfleet_threshold_pps = {:.0}\n{}",
            0.95 * small_multiple * THRESHOLD_PPS,
            format_legitimate_flows(1_000_000.0)
        );
        for index in 0..self.floods {
            let (origin, start_s) = (index % self.sites, BASELINE_S + index as f64 * PERIOD_S);
            let others = (0..self.sites).filter(|site| *site != origin).collect();
            for (sites, multiple) in [(vec![origin], 5.0), (others, small_multiple)] {
                let schedule = format!(
                    "sites = {sites:?}\nstart_s = {start_s}\nduration_s = {FLOOD_DURATION_S}"
                );
                let flow = format_flood(&format_victim(index), index, multiple, &schedule);
                tables += &flow.replacen("name = \"", &format!("name = \"{multiple:.1}x "), 1);
            }
        }
        let duration_s = BASELINE_S + self.floods as f64 * PERIOD_S + 0.5;
        if has_outage {
            let at_s = BASELINE_S - 1.0;
            let fault = "action = \"kill\"\nreplicas = [0, 1, 2]";
            write!(tables, "\n[[fault]]\nat_s = {at_s}\n{fault}\n").expect("a string grows");
        }
        BenchmarkScenario {
            name: if has_outage { "no_leader" } else { "leader" }.to_owned(),
            duration_s,
            site_count: self.sites,
            servers_per_site: self.servers,
            control_loss: 0.0,
            thinning: FLEET_THINNING,
            tables,
        }
    }
}
