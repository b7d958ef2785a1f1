//! Where the time goes: the phases of each flood's time-to-drop, and the run in intervals.

use std::collections::BTreeMap;
use std::ops::Range;

use super::host_load::HostLoad;
use super::run_facts::RunFacts;
use super::site::SiteScore;
use super::time_to_drop::{PulseTiming, ScoredFlood};
use super::{PROPAGATION_DEADLINE_S, Scorer, convert_to_ms};
use crate::check::latency::LatencyTimeline;
use crate::record::{HostRecord, RecordedOutcome};
use crate::report::{
    FloodBreakdown, IntervalReport, Phase, PhaseReport, SlowestServers, TimeToDrop,
};
use crate::topology::get_site_id;

/// The limit allows a detector this many samples of a flood.
const LIMIT_SAMPLE_COUNT: f64 = 100.0;
/// On a host that is this busy, or has lost this much to other tenants, threads wait for a core.
const STARVED_BUSY_PERCENT: f64 = 85.0;
const STARVED_STOLEN_PERCENT: f64 = 10.0;
const MAX_LISTED_SITES: usize = 5;

type ServerTime = (TimeToDrop, usize);

/// Returns the element of the ascending `times` by which `percent` of the servers had dropped.
fn get_percentile(times: &[ServerTime], percent: usize) -> TimeToDrop {
    times[(times.len() * percent).div_ceil(100) - 1].0
}

/// Returns the time at which `time` ends, or the end of `pulse` for a server that never drops.
fn convert_to_run_time(pulse: &Range<f64>, time: TimeToDrop) -> f64 {
    match time {
        TimeToDrop::Milliseconds(time_ms) => pulse.start + time_ms as f64 / 1e3,
        TimeToDrop::Never => pulse.end,
    }
}

impl ScoredFlood<'_> {
    /// Splits the pulse of `timing`, which covers the fleet, into its phases.
    pub(super) fn build_breakdown(&self, timing: &PulseTiming) -> FloodBreakdown {
        let (topology, pulse) = (self.facts.scenario.topology, &timing.pulse);
        let mut all_times = timing.server_times.clone();
        all_times.sort_unstable();
        let (attacked, others): (Vec<ServerTime>, Vec<_>) =
            all_times.iter().partition(|(_, node)| {
                let attacked_times = &self.attacked_times[topology.get_site(*node)];
                attacked_times.iter_within(pulse.clone()).next().is_some()
            });
        let mut phases = Vec::new();
        let mut start_s = pulse.start;
        for (phase, times) in [
            (Phase::AttackedSites, &attacked[..]),
            (Phase::FirstOtherServer, &others[..others.len().min(1)]),
            (Phase::OtherSites, &others[..]),
        ] {
            if times.is_empty() {
                continue;
            }
            let [p50_ms, p90_ms, p99_ms, last_ms] =
                [50, 90, 99, 100].map(|percent| get_percentile(times, percent));
            let interval = start_s..convert_to_run_time(pulse, p90_ms).max(start_s);
            let nodes: Vec<_> = match phase {
                Phase::FirstOtherServer => topology.replicas().collect(),
                _ => times.iter().map(|(_, node)| *node).collect(),
            };
            phases.push(PhaseReport {
                phase,
                server_count: times.len(),
                p50_ms,
                p90_ms,
                p99_ms,
                last_ms,
                cpu_percent: (self.facts.hosts).measure_cpu_percent(nodes.into_iter(), &interval),
            });
            // A rule is proposed as soon as one server has it.
            start_s = convert_to_run_time(pulse, times[0].0).max(start_s);
        }
        FloodBreakdown {
            limit_ms: self.compute_limit_ms(),
            phases,
            slowest: find_slowest_servers(self.facts, pulse, &all_times),
        }
    }

    /// Returns the time in which the busiest site samples [`LIMIT_SAMPLE_COUNT`] packets of the
    /// flood, plus the one-way delay to the farthest site that does not sample as many by then.
    fn compute_limit_ms(&self) -> u64 {
        let scenario = self.facts.scenario;
        let sites = 0..scenario.topology.site_count;
        let get_rate = |site| self.flow.schedule.get_full_site_rate(site);
        let busiest = (sites.clone())
            .max_by(|left, right| get_rate(*left).total_cmp(&get_rate(*right)))
            .unwrap_or(0);
        let conditions = scenario.build_conditions();
        let compute_sampling_s =
            |site| LIMIT_SAMPLE_COUNT * f64::from(scenario.sample_rate) / get_rate(site);
        let compute_site_limit_s = |site| {
            let rtt_ms = conditions.compute_rtt_ms(get_site_id(busiest), get_site_id(site));
            (compute_sampling_s(busiest) + rtt_ms / 2e3).min(compute_sampling_s(site))
        };
        convert_to_ms(sites.map(compute_site_limit_s).fold(0.0, f64::max))
    }
}

/// Describes the slowest 1% of the ascending `times`.
fn find_slowest_servers(
    facts: &RunFacts,
    pulse: &Range<f64>,
    times: &[ServerTime],
) -> SlowestServers {
    let slowest = &times[times.len() - times.len().div_ceil(100)..];
    let interval = pulse.start..convert_to_run_time(pulse, get_percentile(times, 100));
    let nodes = slowest.iter().map(|(_, node)| *node);
    let mut report = SlowestServers {
        server_count: slowest.len(),
        cpu_percent: facts.hosts.measure_cpu_percent(nodes, &interval),
        ..SlowestServers::default()
    };
    for &(time, node) in slowest.iter().rev() {
        let site = facts.scenario.topology.get_site(node);
        if report.sites.len() < MAX_LISTED_SITES && !report.sites.contains(&site) {
            report.sites.push(site);
        }
        let end_s = convert_to_run_time(pulse, time);
        let load = (facts.hosts).measure_cpu_percent([node].into_iter(), &(pulse.start..end_s));
        if !facts.history.connected_times[node].covers(pulse.start - PROPAGATION_DEADLINE_S, end_s)
        {
            report.recovering_count += 1;
        } else if load.is_some_and(|load| {
            load.sum_busy_time() >= STARVED_BUSY_PERCENT || load.stolen >= STARVED_STOLEN_PERCENT
        }) {
            report.starved_count += 1;
        }
    }
    report
}

impl Scorer<'_> {
    pub(super) fn summarize_intervals(&self, sites: &[SiteScore]) -> Vec<IntervalReport> {
        let (facts, topology) = (self.facts, self.facts.scenario.topology);
        let mut propagation = LatencyTimeline::new(facts.history.end_s);
        for site in sites {
            propagation.add_timeline(&site.propagation_latencies);
        }
        let mut writes = LatencyTimeline::new(facts.history.end_s);
        let mut failed_counts = BTreeMap::new();
        for (reply_s, write) in facts.history.iter_operations() {
            let request_s = reply_s - write.latency_s;
            if !facts.history.connected_times[write.node].covers(request_s, reply_s) {
                continue;
            }
            if let RecordedOutcome::Unavailable | RecordedOutcome::UnexpectedStatus(_) =
                write.outcome
            {
                *failed_counts
                    .entry(writes.get_index(request_s))
                    .or_insert(0) += 1;
            } else {
                writes.add_latencies(request_s, write.latency_s, 1);
            }
        }
        let election_times: Vec<_> = (facts.history.host_records.iter())
            .filter(|(_, record)| matches!(record, HostRecord::NewLeader { .. }))
            .map(|(time_s, _)| *time_s)
            .collect();
        let agent_hosts = facts.hosts.select_hosts(topology.agents());
        let replica_hosts = facts.hosts.select_hosts(topology.replicas());
        let count_revisions =
            |time_s: f64| (self.log.entries).partition_point(|entry| entry.commit_s < time_s);
        let build_report = |(index, interval): (u64, Range<f64>)| {
            let find_largest = |hosts: &[&HostLoad], measure: &dyn Fn(&HostLoad) -> Option<f64>| {
                let values = hosts.iter().filter_map(|host| measure(host));
                values.fold(0.0, f64::max)
            };
            let revision_count = count_revisions(interval.end) - count_revisions(interval.start);
            IntervalReport {
                start_s: interval.start,
                changes_per_s: (revision_count as f64 / (interval.end - interval.start)).round(),
                rule_propagation_ms: propagation.compute_percentiles(index),
                write_latency_ms: writes.compute_percentiles(index),
                failed_write_count: failed_counts.get(&index).copied().unwrap_or(0),
                election_count: (election_times.iter())
                    .filter(|time_s| interval.contains(time_s))
                    .count(),
                agent_hosts_cpu_percent: (facts.hosts)
                    .measure_cpu_percent(topology.agents(), &interval),
                busiest_host_percent: find_largest(&agent_hosts, &|host| {
                    Some(host.measure_cpu_percent(interval.clone())?.sum_busy_time())
                }),
                replica_host_sent_mbit_per_s: find_largest(&replica_hosts, &|host| {
                    Some(host.measure_sent_mbit_per_s(interval.clone()))
                }),
            }
        };
        (propagation.iter_intervals(facts.scenario.duration_s))
            .map(build_report)
            .collect()
    }
}
