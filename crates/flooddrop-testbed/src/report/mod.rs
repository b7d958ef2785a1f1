//! The result of a run. `docs/scenarios.md` defines each figure.

mod html;
mod plot;
mod text;

use std::fmt;

use serde::Serialize;

use crate::record::Resources;

/// What a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) enum Promise {
    #[serde(rename = "P1")]
    Durability,
    #[serde(rename = "P2")]
    VersionOrder,
    #[serde(rename = "P3")]
    Propagation,
    #[serde(rename = "P4")]
    Mitigation,
    #[serde(rename = "P5")]
    AllowlistAndRuleLimit,
    /// The real filter's counters disagree with the server's events.
    #[serde(rename = "cross_check")]
    CrossCheck,
    /// A node exited by itself.
    #[serde(rename = "node_exit")]
    NodeExit,
}

impl Promise {
    pub(crate) fn report_violation(self, evidence: String) -> Violation {
        Violation {
            promise: self,
            evidence,
        }
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Violation {
    pub(crate) promise: Promise,
    pub(crate) evidence: String,
}

/// Milliseconds, or `null` if the flood was never dropped, which is the greatest value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(untagged)]
pub(crate) enum TimeToDrop {
    Milliseconds(u64),
    Never,
}

impl fmt::Display for TimeToDrop {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Milliseconds(time_ms) => write!(formatter, "{time_ms} ms"),
            Self::Never => formatter.write_str("never"),
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct SiteReport {
    pub(crate) site: usize,
    pub(crate) threshold_multiple: f64,
    pub(crate) time_to_drop_ms: TimeToDrop,
    pub(crate) crashed_fraction: f64,
    pub(crate) slowest_server: String,
    pub(crate) pulse_time_to_drop_ms: Vec<TimeToDrop>,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct FloodReport {
    pub(crate) name: String,
    pub(crate) sites: Vec<SiteReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) fleet_time_to_drop_ms: Option<TimeToDrop>,
    /// `None` if no attacked site has traffic in the scored period.
    pub(crate) dropped_fraction: Option<f64>,
    pub(crate) leaked_packets: u64,
}

/// Fractions of legitimate packets dropped, in the worst second at the worst site.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Collateral {
    pub(crate) all: f64,
    pub(crate) victim: f64,
    pub(crate) worst_flow: f64,
}

/// A figure while no flood runs, and while one does.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct ByPeriod {
    pub(crate) normal: f64,
    pub(crate) attack: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Percentiles {
    pub(crate) p50: u64,
    pub(crate) p99: u64,
    pub(crate) max: u64,
}

/// The cost of the defense. Rates are the mean of the worst 10 s, at the worst site or server.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct CostReport {
    pub(crate) site_datagrams_per_s: ByPeriod,
    pub(crate) site_bytes_per_s: ByPeriod,
    pub(crate) busiest_server_datagrams_per_s: ByPeriod,
    /// The mean over a site's servers, in percent of one core.
    pub(crate) agent_cpu_percent: ByPeriod,
    pub(crate) busiest_agent_cpu_percent: ByPeriod,
    /// The peak of the largest agent.
    pub(crate) agent_memory_mb: ByPeriod,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct ChurnReport {
    pub(crate) saved_count: u64,
    pub(crate) not_found_count: u64,
    pub(crate) refused_count: u64,
    pub(crate) failed_count: u64,
    pub(crate) latency_ms: Percentiles,
}

/// The fleet's traffic in one time bin.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct TrafficPoint {
    pub(crate) time_s: f64,
    pub(crate) legitimate_pps: f64,
    pub(crate) legitimate_dropped_pps: f64,
    pub(crate) flood_pps: f64,
    pub(crate) flood_dropped_pps: f64,
}

/// The largest use of each resource by any host, agent and replica.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct ResourcePoint {
    pub(crate) time_s: f64,
    pub(crate) host_cpu_percent: f64,
    pub(crate) agent: Resources,
    pub(crate) replica: Resources,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct FaultReport {
    pub(crate) description: String,
    pub(crate) start_s: f64,
    pub(crate) end_s: Option<f64>,
}

/// One action and match of automatic rules, with the first time that any server held it.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct AutomaticRuleReport {
    pub(crate) time_s: f64,
    pub(crate) site: usize,
    pub(crate) action: &'static str,
    #[serde(rename = "match")]
    pub(crate) matcher: flooddrop_core::Match,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Report {
    pub(crate) name: String,
    pub(crate) seed: u64,
    pub(crate) thinning: u32,
    pub(crate) packet_interval_ms: u16,
    pub(crate) site_count: usize,
    pub(crate) servers_per_site: usize,
    pub(crate) duration_s: f64,
    pub(crate) start_unix_ms: u64,
    pub(crate) floods: Vec<FloodReport>,
    pub(crate) collateral: Collateral,
    pub(crate) allowlisted_dropped_packets: u64,
    pub(crate) automatic_rule_count: usize,
    #[serde(flatten)]
    pub(crate) cost: CostReport,
    pub(crate) max_rule_propagation_ms: u64,
    pub(crate) rule_propagation_ms: Percentiles,
    pub(crate) max_catch_up_ms: u64,
    pub(crate) max_live_rule_count: u64,
    pub(crate) churn: ChurnReport,
    /// The share of the scheduled packets that the packet threads had time to generate.
    pub(crate) generated_fraction: f64,
    pub(crate) scored_headers_per_flow: usize,
    pub(crate) violations: Vec<Violation>,
    /// The collateral limits that the run exceeded.
    pub(crate) exceeded_limits: Vec<String>,
    pub(crate) warnings: Vec<String>,
    pub(crate) faults: Vec<FaultReport>,
    pub(crate) automatic_rules: Vec<AutomaticRuleReport>,
    pub(crate) traffic: Vec<TrafficPoint>,
    pub(crate) resources: Vec<ResourcePoint>,
}

impl Report {
    pub(crate) fn has_passed(&self) -> bool {
        self.violations.is_empty() && self.exceeded_limits.is_empty()
    }
}
