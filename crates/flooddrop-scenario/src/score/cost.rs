//! Site chatter, and the agents' CPU time and memory.

use crate::file::Scenario;
use crate::record::{AgentRecord, Timed};
use crate::report::{ByPeriod, CostReport};

use super::traffic::{BINS_PER_S, count_bins, get_bin_index};

const WINDOW_S: usize = 10;

/// What one server used in one second.
#[derive(Clone, Copy, Default)]
pub(super) struct ResourceUsage {
    datagrams: f64,
    bytes: f64,
    cpu_s: f64,
    memory_bytes: f64,
    private_bytes: f64,
    written_bytes: f64,
    harness_cpu_s: f64,
}

/// Returns a server's usage in each second of the run.
pub(super) fn list_usage(
    scenario: &Scenario,
    records: &[Timed<AgentRecord>],
) -> Vec<ResourceUsage> {
    let mut seconds =
        vec![ResourceUsage::default(); count_bins(scenario.duration_s).div_ceil(BINS_PER_S)];
    let mut middle_s = f64::NEG_INFINITY;
    for (end_s, record) in records {
        if let AgentRecord::Counters(counters) = record {
            middle_s = end_s - counters.duration_s / 2.0;
        }
        let usage = seconds.get_mut(get_bin_index(middle_s) / BINS_PER_S);
        let Some(usage) = usage.filter(|_| middle_s >= 0.0) else {
            continue;
        };
        if let AgentRecord::Footprint {
            agent_private_bytes,
            harness_cpu_s,
        } = *record
        {
            usage.private_bytes = usage.private_bytes.max(agent_private_bytes as f64);
            usage.harness_cpu_s += harness_cpu_s;
        } else if let AgentRecord::Counters(counters) = record {
            usage.datagrams += counters.site_datagrams as f64;
            usage.bytes += counters.site_bytes as f64;
            usage.written_bytes += counters.agent_written_bytes as f64;
            usage.cpu_s += counters.agent_cpu_s;
            usage.memory_bytes = usage.memory_bytes.max(counters.agent_memory_bytes as f64);
        }
    }
    seconds
}

#[derive(Clone, Copy, PartialEq)]
enum Period {
    Normal,
    Attack,
}

/// Returns the period of `second`. An attack lasts from a flood's first pulse to 1 s after its last.
fn get_period(scenario: &Scenario, second: usize) -> Period {
    let mut schedules = scenario.iter_floods().map(|(_, flood)| &flood.schedule);
    let time_s = second as f64;
    if schedules.any(|schedule| schedule.start_s < time_s + 1.0 && time_s < schedule.end_s + 1.0) {
        Period::Attack
    } else {
        Period::Normal
    }
}

/// Raises `figure` to the largest mean of `window_s` consecutive `values` within one period. A
/// shorter period is one window.
fn raise_to_worst_mean(
    figure: &mut ByPeriod,
    periods: &[Period],
    window_s: usize,
    values: impl Iterator<Item = f64>,
) {
    let seconds: Vec<_> = periods.iter().zip(values).collect();
    for run in seconds.chunk_by(|left, right| left.0 == right.0) {
        let worst = if *run[0].0 == Period::Attack {
            &mut figure.attack
        } else {
            &mut figure.normal
        };
        for window in run.windows(window_s.min(run.len())) {
            *worst =
                worst.max(window.iter().map(|second| second.1).sum::<f64>() / window.len() as f64);
        }
    }
}

/// `servers` has the result of [`list_usage`] for each agent. If only some sites send churn, they
/// stand for the rest of a large fleet and are left out.
pub(super) fn compute_cost(
    scenario: &Scenario,
    servers: &[&[ResourceUsage]],
    change_count: usize,
) -> CostReport {
    let periods: Vec<_> = (0..servers[0].len())
        .map(|second| get_period(scenario, second))
        .collect();
    let mut cost = CostReport::default();
    let writers = &scenario.churn.sites;
    let sites = servers
        .chunks(scenario.topology.servers_per_site)
        .enumerate();
    let sites = sites.filter(|(site, _)| {
        !writers.contains(site) || writers.len() == scenario.topology.site_count
    });
    for (_, site) in sites.clone() {
        let sum_site = |get_value: fn(&ResourceUsage) -> f64| {
            (0..periods.len()).map(move |second| {
                site.iter()
                    .map(|server| get_value(&server[second]))
                    .sum::<f64>()
            })
        };
        let mean_cpu_percent =
            sum_site(|usage| usage.cpu_s).map(|cpu_s| cpu_s * 100.0 / site.len() as f64);
        raise_to_worst_mean(
            &mut cost.site_datagrams_per_s,
            &periods,
            WINDOW_S,
            sum_site(|usage| usage.datagrams),
        );
        raise_to_worst_mean(
            &mut cost.site_bytes_per_s,
            &periods,
            WINDOW_S,
            sum_site(|usage| usage.bytes),
        );
        raise_to_worst_mean(
            &mut cost.agent_cpu_percent,
            &periods,
            WINDOW_S,
            mean_cpu_percent,
        );
        raise_to_worst_mean(
            &mut cost.harness_cpu_percent,
            &periods,
            WINDOW_S,
            sum_site(|usage| usage.harness_cpu_s).map(|cpu_s| cpu_s * 100.0 / site.len() as f64),
        );
    }
    for server in sites.flat_map(|(_, servers)| servers) {
        let written_bytes: f64 = server.iter().map(|usage| usage.written_bytes).sum();
        let worst_bytes = &mut cost.agent_bytes_written_per_change;
        *worst_bytes = worst_bytes.max(written_bytes / change_count.max(1) as f64);
        let select = |get_value: fn(&ResourceUsage) -> f64| server.iter().map(get_value);
        raise_to_worst_mean(
            &mut cost.busiest_server_datagrams_per_s,
            &periods,
            WINDOW_S,
            select(|usage| usage.datagrams),
        );
        raise_to_worst_mean(
            &mut cost.busiest_agent_cpu_percent,
            &periods,
            WINDOW_S,
            select(|usage| usage.cpu_s * 100.0),
        );
        raise_to_worst_mean(
            &mut cost.agent_memory_mb,
            &periods,
            1,
            select(|usage| usage.memory_bytes / 1e6),
        );
        raise_to_worst_mean(
            &mut cost.agent_private_memory_mb,
            &periods,
            1,
            select(|usage| usage.private_bytes / 1e6),
        );
    }
    cost
}
