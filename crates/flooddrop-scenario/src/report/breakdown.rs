//! Where the time of a run went, and what its hosts did meanwhile.

use std::net::IpAddr;

use serde::Serialize;

use super::{Percentiles, Report, TimeToDrop};
use crate::record::CpuTime;

/// A smaller fleet on one host has no tail to explain, so only its JSON report has these figures.
const MIN_TABULATED_AGENTS: usize = 50;
const MAX_TABULATED_FLOODS: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The servers of the attacked sites drop the flood.
    AttackedSites,
    /// The rule is forwarded and committed, and reaches the first server of another site.
    FirstOtherServer,
    /// The rule fans out to the servers of all other sites.
    OtherSites,
}

/// By when, from the flood's start, the servers of one phase dropped it.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseReport {
    pub phase: Phase,
    pub server_count: usize,
    pub p50_ms: TimeToDrop,
    pub p90_ms: TimeToDrop,
    pub p99_ms: TimeToDrop,
    pub last_ms: TimeToDrop,
    /// From the first drop of the previous phase to `p90_ms`, on the hosts of these servers. For
    /// [`Phase::FirstOtherServer`], on the replicas' hosts.
    pub cpu_percent: Option<CpuTime>,
}

/// The slowest 1% of the servers.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SlowestServers {
    pub server_count: usize,
    /// How many had a fault in the 5 s before the flood, or during it.
    pub recovering_count: usize,
    /// How many of the rest ran on a host that had no free core.
    pub starved_count: usize,
    /// The first few of their sites, the slowest first.
    pub sites: Vec<usize>,
    /// On their hosts, until the last one dropped.
    pub cpu_percent: Option<CpuTime>,
}

/// The slowest pulse of one flood.
#[derive(Clone, Debug, Serialize)]
pub struct FloodBreakdown {
    /// The least fleet time-to-drop that sampling and the network allow.
    pub limit_ms: u64,
    pub phases: Vec<PhaseReport>,
    pub slowest: SlowestServers,
}

/// A server stopped dropping a flood that was still running.
#[derive(Clone, Debug, Serialize)]
pub struct LapseReport {
    pub flood: String,
    pub server: String,
    pub start_s: f64,
    pub duration_ms: u64,
    pub cause: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct IntervalReport {
    pub start_s: f64,
    pub changes_per_s: f64,
    /// Of the revisions that were committed in the interval.
    pub rule_propagation_ms: Percentiles,
    /// Of the writes that were sent in the interval to a connected agent, as is the next field.
    pub write_latency_ms: Percentiles,
    pub failed_write_count: u64,
    pub election_count: usize,
    pub agent_hosts_cpu_percent: Option<CpuTime>,
    /// Of the agents' hosts. Stolen time counts as busy.
    pub busiest_host_percent: f64,
    /// The largest of any replica's host.
    pub replica_host_sent_mbit_per_s: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct HostReport {
    pub address: IpAddr,
    pub core_count: usize,
    pub agent_count: usize,
    pub replica_count: usize,
    pub is_on_tmpfs: bool,
    pub clock_error_ms: Option<f64>,
    pub cpu_percent: CpuTime,
    /// In the worst second, as is the next field.
    pub peak_stolen_percent: f64,
    pub peak_sent_mbit_per_s: f64,
}

/// A table for the terminal and the HTML page.
pub(super) struct TextTable {
    pub(super) title: &'static str,
    pub(super) columns: &'static [&'static str],
    pub(super) rows: Vec<Vec<String>>,
}

const CPU_COLUMN: &str = "Computing / network / disk / stolen / waiting, %";

fn format_cpu_percent(percent: Option<CpuTime>) -> String {
    percent.map_or("-".to_owned(), |percent| {
        (percent.to_array().map(|part| format!("{part:.0}"))).join(" / ")
    })
}

fn format_percentiles(Percentiles { p50, p99, max }: Percentiles) -> String {
    format!("{p50} / {p99} / {max}")
}

impl PhaseReport {
    fn format_row(&self, flood_name: &str) -> Vec<String> {
        let name = match self.phase {
            Phase::AttackedSites => "attacked sites",
            Phase::FirstOtherServer => "forward and commit",
            Phase::OtherSites => "fan-out",
        };
        let mut row = vec![flood_name.to_owned(), name.to_owned()];
        row.push(self.server_count.to_string());
        row.extend([self.p50_ms, self.p90_ms, self.p99_ms, self.last_ms].map(|ms| ms.to_string()));
        row.push(format_cpu_percent(self.cpu_percent));
        row
    }
}

impl FloodBreakdown {
    fn format_slowest_row(&self, flood_name: &str) -> Vec<String> {
        let slowest = &self.slowest;
        let waiting_count = slowest.server_count - slowest.recovering_count - slowest.starved_count;
        let sites: Vec<_> = slowest.sites.iter().map(ToString::to_string).collect();
        vec![
            flood_name.to_owned(),
            format!("{} ms", self.limit_ms),
            slowest.recovering_count.to_string(),
            slowest.starved_count.to_string(),
            waiting_count.to_string(),
            sites.join(", "),
            format_cpu_percent(slowest.cpu_percent),
        ]
    }
}

impl IntervalReport {
    fn format_row(&self) -> Vec<String> {
        vec![
            format!("{} s", self.start_s),
            self.changes_per_s.to_string(),
            format_percentiles(self.rule_propagation_ms),
            format_percentiles(self.write_latency_ms),
            self.failed_write_count.to_string(),
            self.election_count.to_string(),
            format!("{:.0}", self.replica_host_sent_mbit_per_s),
            format_cpu_percent(self.agent_hosts_cpu_percent),
            format!("{:.0}%", self.busiest_host_percent),
        ]
    }
}

impl HostReport {
    fn format_row(&self) -> Vec<String> {
        vec![
            self.address.to_string(),
            self.core_count.to_string(),
            self.agent_count.to_string(),
            self.replica_count.to_string(),
            if self.is_on_tmpfs { "tmpfs" } else { "disk" }.to_owned(),
            (self.clock_error_ms).map_or("-".to_owned(), |error_ms| format!("{error_ms:.1} ms")),
            format_cpu_percent(Some(self.cpu_percent)),
            format!("{:.0}%", self.peak_stolen_percent),
            format!("{:.0}", self.peak_sent_mbit_per_s),
        ]
    }
}

impl Report {
    pub(super) fn build_breakdown_tables(&self) -> Vec<TextTable> {
        if self.hosts.len() <= 1 && self.site_count * self.servers_per_site < MIN_TABULATED_AGENTS {
            return Vec::new();
        }
        let mut floods: Vec<_> = self.floods.iter().collect();
        if floods.len() > MAX_TABULATED_FLOODS {
            floods.sort_by_key(|flood| std::cmp::Reverse(flood.fleet_time_to_drop_ms));
            floods.truncate(MAX_TABULATED_FLOODS);
        }
        let (mut phase_rows, mut slowest_rows) = (Vec::new(), Vec::new());
        for flood in floods {
            let name = flood.name.replace(char::is_control, " ");
            if let Some(breakdown) = &flood.breakdown {
                phase_rows.extend(breakdown.phases.iter().map(|phase| phase.format_row(&name)));
                slowest_rows.push(breakdown.format_slowest_row(&name));
            }
        }
        let mut tables = vec![
            TextTable {
                title: "Where the time goes",
                columns: &[
                    "Flood", "Phase", "Servers", "50%", "90%", "99%", "Last", CPU_COLUMN,
                ],
                rows: phase_rows,
            },
            TextTable {
                title: "The limit, and why the slowest 1% of the servers were last",
                columns: &[
                    "Flood",
                    "Limit",
                    "After a fault",
                    "No free core",
                    "Waited for others",
                    "Sites",
                    CPU_COLUMN,
                ],
                rows: slowest_rows,
            },
            TextTable {
                title: "The rule path and the agents' hosts over time (p50 / p99 / max)",
                columns: &[
                    "From",
                    "Changes/s",
                    "Propagation, ms",
                    "Writes, ms",
                    "Failed",
                    "Elections",
                    "Replica host, Mbit/s",
                    CPU_COLUMN,
                    "Busiest host",
                ],
                rows: (self.intervals.iter().map(IntervalReport::format_row)).collect(),
            },
            TextTable {
                title: "Hosts",
                columns: &[
                    "Address",
                    "Cores",
                    "Agents",
                    "Replicas",
                    "Data on",
                    "Clock error",
                    CPU_COLUMN,
                    "Peak stolen",
                    "Peak Mbit/s",
                ],
                rows: self.hosts.iter().map(HostReport::format_row).collect(),
            },
        ];
        tables.retain(|table| !table.rows.is_empty());
        tables
    }
}
