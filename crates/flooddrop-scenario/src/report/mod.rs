//! The result of a run. `docs/scenarios.md` defines each figure.

mod breakdown;
mod html;
mod plot;
mod text;

use std::fmt;

use serde::Serialize;

pub use self::breakdown::{
    FloodBreakdown, HostReport, IntervalReport, LapseReport, Phase, PhaseReport, SlowestServers,
};
pub use self::plot::Plot;
use crate::record::Resources;

/// What a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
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
    /// A fault of the scenario was not applied.
    #[serde(rename = "skipped_fault")]
    SkippedFault,
    /// A write failed, and no fault explains it.
    #[serde(rename = "failed_write")]
    FailedWrite,
}

impl Promise {
    pub fn report_violation(self, evidence: String) -> Violation {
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
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.promise, self.evidence)
    }
}

/// Milliseconds, or `null` if the flood was never dropped, which is the greatest value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(untagged)]
pub enum TimeToDrop {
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
pub struct SiteReport {
    pub site: usize,
    pub threshold_multiple: f64,
    pub time_to_drop_ms: TimeToDrop,
    /// The same with challenged packets counted as dropped, if that is shorter.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_to_challenge_ms: Option<TimeToDrop>,
    pub crashed_fraction: f64,
    pub slowest_server: String,
    pub pulse_time_to_drop_ms: Vec<TimeToDrop>,
}

/// What had happened to a flood at the deadline of P4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FloodOutcome {
    Dropped,
    /// Missed, although a challenge matched it. No generated packet is stopped by one.
    Challenged,
    Missed,
    BelowThresholds,
    /// Faults stopped every server of the attacked sites.
    NoHealthyServer,
}

impl FloodOutcome {
    /// Explains an outcome that lets the flood `name` pass without failing the run.
    pub(crate) fn format_warning(self, name: &str, passed_percent: f64) -> Option<String> {
        let cause = match self {
            Self::Dropped | Self::Challenged | Self::Missed => return None,
            Self::BelowThresholds => "it was below the thresholds of every site and of the fleet",
            Self::NoHealthyServer => "no server of an attacked site was healthy",
        };
        Some(format!(
            "{passed_percent:.1}% of flood {name:?} passed: {cause}"
        ))
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct FloodReport {
    pub name: String,
    /// For each IP version, the longest prefix that covers a sample of the destinations.
    pub victims: Vec<flooddrop_core::Prefix>,
    /// The full rate at all sites together, before thinning.
    pub pps: u64,
    pub outcome: FloodOutcome,
    pub sites: Vec<SiteReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fleet_time_to_drop_ms: Option<TimeToDrop>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub breakdown: Option<FloodBreakdown>,
    pub lapse_count: usize,
    /// `None` if no attacked site has traffic in the scored period.
    pub dropped_fraction: Option<f64>,
    pub leaked_packets: u64,
    /// The share of its packets that `leaked_packets` are. `None` if it had none.
    pub leaked_fraction: Option<f64>,
}

/// Fractions of legitimate packets dropped, in the worst second at the worst site.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Collateral {
    pub all: f64,
    pub victim: f64,
    pub worst_flow: f64,
}

/// A figure while no flood runs, and while one does.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ByPeriod {
    pub normal: f64,
    pub attack: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Percentiles {
    pub p50: u64,
    pub p99: u64,
    pub max: u64,
}

/// The cost of the defense. Rates are the mean of the worst 10 s, at the worst site or server.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct CostReport {
    pub site_datagrams_per_s: ByPeriod,
    pub site_bytes_per_s: ByPeriod,
    pub busiest_server_datagrams_per_s: ByPeriod,
    /// The mean over a site's servers, in percent of one core.
    pub agent_cpu_percent: ByPeriod,
    pub busiest_agent_cpu_percent: ByPeriod,
    /// The peak of the largest agent.
    pub agent_memory_mb: ByPeriod,
    /// The same without the pages of files, such as the executable.
    pub agent_private_memory_mb: ByPeriod,
    /// Like `agent_cpu_percent`, for the thread that generates, classifies and records.
    pub harness_cpu_percent: ByPeriod,
    /// Everything that the worst agent wrote to disk, over the revisions since time 0.
    pub agent_bytes_written_per_change: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ChurnReport {
    pub saved_count: u64,
    pub not_found_count: u64,
    pub refused_count: u64,
    pub failed_count: u64,
    pub latency_ms: Percentiles,
}

/// The fleet's traffic in one time bin.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct TrafficBin {
    pub time_s: f64,
    pub legitimate_pps: f64,
    pub legitimate_dropped_pps: f64,
    pub flood_pps: f64,
    pub flood_dropped_pps: f64,
}

/// The largest use of each resource by any host, agent and replica.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ResourcePoint {
    pub time_s: f64,
    pub host_cpu_percent: f64,
    pub agent: Resources,
    pub replica: Resources,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    pub description: String,
    pub start_s: f64,
    pub end_s: Option<f64>,
}

/// One action and match of automatic rules, with the first time that any server held it.
#[derive(Clone, Debug, Serialize)]
pub struct AutomaticRuleReport {
    pub time_s: f64,
    pub site: usize,
    pub action: &'static str,
    #[serde(rename = "match")]
    pub matcher: flooddrop_core::Match,
    /// Whether the rule was made for legitimate traffic.
    pub is_false: bool,
    /// For a false rule: the longest time for which one server enforced it, or a part of it, against
    /// legitimate traffic without a break.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub duration_s: Option<f64>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub name: String,
    pub seed: u64,
    pub thinning: u32,
    pub packet_interval_ms: u16,
    pub site_count: usize,
    pub servers_per_site: usize,
    pub duration_s: f64,
    pub start_unix_ms: u64,
    pub floods: Vec<FloodReport>,
    /// The share of all floods' packets that passed. `None` if there were none.
    pub leaked_fraction: Option<f64>,
    pub collateral: Collateral,
    pub allowlisted_dropped_packets: u64,
    pub automatic_rule_count: usize,
    /// How many of `automatic_rule_count` were in the log.
    pub global_rule_count: usize,
    pub false_rule_count: usize,
    /// The longest [`AutomaticRuleReport::duration_s`].
    pub longest_false_rule_s: f64,
    /// When a server last enforced an automatic rule, or 0.
    pub automatic_rules_end_s: f64,
    #[serde(flatten)]
    pub cost: CostReport,
    pub max_rule_propagation_ms: u64,
    pub rule_propagation_ms: Percentiles,
    pub max_catch_up_ms: u64,
    /// Over the servers that had a fault.
    pub catch_up_ms: Percentiles,
    pub lapse_count: usize,
    /// The longest first.
    pub lapses: Vec<LapseReport>,
    pub max_live_rule_count: u64,
    pub churn: ChurnReport,
    /// The share of the scheduled packets that the packet threads had time to generate.
    pub generated_fraction: f64,
    pub scored_headers_per_flow: usize,
    pub violations: Vec<Violation>,
    /// The collateral limits that the run exceeded.
    pub exceeded_limits: Vec<String>,
    pub warnings: Vec<String>,
    pub faults: Vec<FaultReport>,
    pub automatic_rules: Vec<AutomaticRuleReport>,
    pub traffic: Vec<TrafficBin>,
    pub resources: Vec<ResourcePoint>,
    pub intervals: Vec<IntervalReport>,
    pub hosts: Vec<HostReport>,
}

impl Report {
    pub fn has_passed(&self) -> bool {
        self.violations.is_empty() && self.exceeded_limits.is_empty()
    }
}
