//! The cases of the time-to-drop targets, and their scenarios.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::runner::{BenchmarkScenario, FLEET_THINNING};
use crate::flows::{FLOOD_VECTORS, format_flood, format_legitimate_flows, format_victim};

/// With fewer sites, a majority of the five replicas would be at one site and commit without the WAN.
pub(super) const SITE_COUNT: usize = 3;
pub(super) const BASELINE_S: f64 = 15.0;
/// The time between two floods at one site, in which its failed servers come back.
const RECOVERY_S: f64 = 2.5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FleetCondition {
    Healthy,
    /// This fault action hits a random third of the site as the flood starts.
    ThirdFails(&'static str),
    /// The same for the third with the relays and the next combiners. That third's traffic is lost,
    /// so a flood of 7.5 times the threshold leaves 5 times.
    RoleHoldersFail(&'static str),
    DatagramLoss,
    Ramp,
    NoBaseline,
    AllVectors,
    LeaderKilled,
    /// Operators create, update and withdraw rules. The report has their latency.
    Churn,
}

#[derive(Clone, Copy)]
pub(super) struct TimeToDropCase {
    pub(super) name: &'static str,
    threshold_multiple: f64,
    pub(super) condition: FleetCondition,
    pub(super) site_target_ms: f64,
    pub(super) fleet_target_ms: f64,
}

pub(super) const CASES: [TimeToDropCase; 14] = [
    TimeToDropCase::new("5x", 5.0, FleetCondition::Healthy, 250.0, 750.0),
    TimeToDropCase::new("50x", 50.0, FleetCondition::Healthy, 250.0, 750.0),
    TimeToDropCase::new(
        "third_killed",
        5.0,
        FleetCondition::ThirdFails("kill"),
        500.0,
        1000.0,
    ),
    TimeToDropCase::new(
        "third_paused",
        5.0,
        FleetCondition::ThirdFails("pause"),
        500.0,
        1000.0,
    ),
    TimeToDropCase::new(
        "role_holders_killed",
        7.5,
        FleetCondition::RoleHoldersFail("kill"),
        500.0,
        1000.0,
    ),
    TimeToDropCase::new(
        "role_holders_paused",
        7.5,
        FleetCondition::RoleHoldersFail("pause"),
        500.0,
        1000.0,
    ),
    TimeToDropCase::new("loss", 5.0, FleetCondition::DatagramLoss, 500.0, 1000.0),
    TimeToDropCase::new("2x", 2.0, FleetCondition::Healthy, 1000.0, 1500.0),
    TimeToDropCase::new("1x", 1.001, FleetCondition::Healthy, 3000.0, 3500.0),
    TimeToDropCase::new("ramp", 3.0, FleetCondition::Ramp, 3000.0, 3500.0),
    TimeToDropCase::new(
        "no_baseline",
        5.0,
        FleetCondition::NoBaseline,
        3000.0,
        3500.0,
    ),
    TimeToDropCase::new(
        "ten_vectors",
        2.0,
        FleetCondition::AllVectors,
        3000.0,
        3500.0,
    ),
    TimeToDropCase::new(
        "leader_killed",
        5.0,
        FleetCondition::LeaderKilled,
        250.0,
        5000.0,
    ),
    TimeToDropCase::new("churn", 5.0, FleetCondition::Churn, 250.0, 750.0),
];

impl TimeToDropCase {
    const fn new(
        name: &'static str,
        threshold_multiple: f64,
        condition: FleetCondition,
        site_target_ms: f64,
        fleet_target_ms: f64,
    ) -> Self {
        Self {
            name,
            threshold_multiple,
            condition,
            site_target_ms,
            fleet_target_ms,
        }
    }

    /// Returns a scenario in which the sites take turns to receive the floods `flood_indexes`. Each
    /// flood has a new victim, so no earlier rule drops it.
    pub(super) fn build_scenario(
        &self,
        flood_indexes: Range<usize>,
        servers_per_site: usize,
        seed: u32,
    ) -> BenchmarkScenario {
        let first_index = flood_indexes.start;
        let mut random =
            Xoshiro256PlusPlus::seed_from_u64(u64::from(seed) << 32 | first_index as u64);
        let first_start_s = if self.condition == FleetCondition::NoBaseline {
            0.0
        } else {
            BASELINE_S
        };
        let period_s = self.compute_flood_duration_s() + RECOVERY_S;
        let mut tables = format_legitimate_flows(1_000_000.0);
        if self.condition == FleetCondition::Churn {
            tables += "\n[churn]\noperations_per_site_per_minute = 600\nttl_s = 20\n";
        }

        let mut start_s = first_start_s;
        for flood_index in flood_indexes {
            let site = flood_index % SITE_COUNT;
            // The three sites share one leader failure.
            if self.condition != FleetCondition::LeaderKilled || site == 0 {
                let turn = (flood_index - first_index) as f64 / SITE_COUNT as f64;
                start_s = first_start_s + turn * period_s + random.random_range(0.0..0.2);
                tables += &self.format_fault(site, servers_per_site, start_s, &mut random);
            }
            tables.extend(self.format_floods(flood_index, site, start_s));
        }
        BenchmarkScenario {
            name: format!("{}-{first_index}", self.name),
            duration_s: start_s + self.compute_flood_duration_s() + 0.5,
            site_count: SITE_COUNT,
            servers_per_site,
            thinning: FLEET_THINNING,
            control_loss: if self.condition == FleetCondition::DatagramLoss {
                0.1
            } else {
                0.0
            },
            tables,
        }
    }

    fn compute_flood_duration_s(&self) -> f64 {
        let below_threshold_s = if self.condition == FleetCondition::Ramp {
            1.5
        } else {
            0.0
        };
        below_threshold_s + (self.fleet_target_ms / 1000.0).max(2.0)
    }

    fn format_floods(&self, flood_index: usize, site: usize, start_s: f64) -> Vec<String> {
        let duration_s = self.compute_flood_duration_s();
        let ramp_s = if self.condition == FleetCondition::Ramp {
            duration_s
        } else {
            0.0
        };
        let schedule = format!(
            "sites = [{site}]\nstart_s = {start_s}\nduration_s = {duration_s}\nramp_s = {ramp_s}"
        );
        // Every seventh flood is spread over a prefix.
        let destination = match flood_index % 7 {
            6 => format!("198.19.{}.0/24", flood_index % 256),
            _ => format_victim(flood_index),
        };
        let vector_count = if self.condition == FleetCondition::AllVectors {
            FLOOD_VECTORS.len()
        } else {
            1
        };
        (flood_index..flood_index + vector_count)
            .map(|vector_index| {
                format_flood(
                    &destination,
                    vector_index,
                    self.threshold_multiple,
                    &schedule,
                )
            })
            .collect()
    }

    fn format_fault(
        &self,
        site: usize,
        servers_per_site: usize,
        at_s: f64,
        random: &mut Xoshiro256PlusPlus,
    ) -> String {
        let (action, target) = match self.condition {
            FleetCondition::ThirdFails(action) => {
                let servers =
                    rand::seq::index::sample(random, servers_per_site, servers_per_site / 3);
                (
                    action,
                    format!("site = {site}\nservers = {:?}", servers.into_vec()),
                )
            }
            FleetCondition::RoleHoldersFail(action) => (
                action,
                // Every release accepts this name of `role_holders`.
                format!("site = {site}\nduty_holders = {}", servers_per_site / 3),
            ),
            FleetCondition::LeaderKilled => ("kill", r#"replicas = "leader""#.to_owned()),
            _ => return String::new(),
        };
        format!("\n[[fault]]\nat_s = {at_s}\naction = {action:?}\n{target}\nduration_s = 2\n")
    }
}
