//! What each host's cores and link did in any interval of a run.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::record::{CpuTime, HostCounters, HostDescription, HostRecord, Timed};
use crate::report::HostReport;
use crate::topology::Topology;

pub(super) struct HostLoad<'a> {
    description: &'a HostDescription,
    samples: Vec<Timed<HostCounters>>,
}

impl HostLoad<'_> {
    /// Returns each pair of consecutive samples, with the share of its time that is in `interval`.
    fn iter_steps(
        &self,
        interval: Range<f64>,
    ) -> impl Iterator<Item = (HostCounters, HostCounters, f64)> {
        let first_index = (self.samples).partition_point(|sample| sample.0 <= interval.start);
        self.samples[first_index.saturating_sub(1)..]
            .windows(2)
            .take_while(move |pair| pair[0].0 < interval.end)
            // A reboot resets the counters.
            .filter(|pair| pair[1].1.cpu_ticks.computing >= pair[0].1.cpu_ticks.computing)
            .filter(|pair| pair[1].0 > pair[0].0)
            .map(move |pair| {
                let overlap_s = pair[1].0.min(interval.end) - pair[0].0.max(interval.start);
                (pair[0].1, pair[1].1, overlap_s / (pair[1].0 - pair[0].0))
            })
    }

    fn sum_ticks(&self, interval: Range<f64>) -> CpuTime {
        self.iter_steps(interval)
            .fold(CpuTime::default(), |sum, (before, after, share)| {
                sum.add_multiple(after.cpu_ticks.add_multiple(before.cpu_ticks, -1.0), share)
            })
    }

    pub(super) fn measure_cpu_percent(&self, interval: Range<f64>) -> Option<CpuTime> {
        self.sum_ticks(interval).convert_to_percent()
    }

    pub(super) fn measure_sent_mbit_per_s(&self, interval: Range<f64>) -> f64 {
        let duration_s = interval.end - interval.start;
        let bytes = self.iter_steps(interval).map(|(before, after, share)| {
            after.sent_bytes.saturating_sub(before.sent_bytes) as f64 * share
        });
        bytes.fold(0.0, |sum, bytes| sum + bytes) * 8e-6 / duration_s
    }

    pub(super) fn build_report(&self, topology: Topology, duration_s: f64) -> HostReport {
        let host = self.description;
        let agent_count = (host.nodes).partition_point(|node| topology.agents().contains(node));
        let seconds = (0..).map(f64::from).take_while(|start| *start < duration_s);
        let seconds = seconds.map(|start_s| start_s..start_s + 1.0);
        HostReport {
            address: host.address,
            core_count: host.core_count,
            agent_count,
            replica_count: host.nodes.len() - agent_count,
            is_on_tmpfs: host.is_on_tmpfs,
            clock_error_ms: host.clock_error_s.map(|error_s| error_s * 1e3),
            cpu_percent: (self.measure_cpu_percent(0.0..duration_s)).unwrap_or_default(),
            peak_stolen_percent: (seconds.clone())
                .filter_map(|second| Some(self.measure_cpu_percent(second)?.stolen))
                .fold(0.0, f64::max),
            peak_sent_mbit_per_s: seconds
                .map(|second| self.measure_sent_mbit_per_s(second))
                .fold(0.0, f64::max),
        }
    }
}

/// The hosts of a run. One in virtual time has none.
pub(super) struct HostLoads<'a> {
    /// By the host's first node.
    hosts: BTreeMap<usize, HostLoad<'a>>,
    /// By node, the key of its host.
    first_nodes: BTreeMap<usize, usize>,
}

impl<'a> HostLoads<'a> {
    pub(super) fn new(host_records: &'a [Timed<HostRecord>]) -> Self {
        let (mut hosts, mut first_nodes) = (BTreeMap::new(), BTreeMap::new());
        for (time_s, record) in host_records {
            if let HostRecord::Host(description) = record
                && let Some(&first_node) = description.nodes.first()
            {
                first_nodes.extend(description.nodes.iter().map(|&node| (node, first_node)));
                let samples = Vec::new();
                hosts.entry(first_node).or_insert(HostLoad {
                    description,
                    samples,
                });
            } else if let HostRecord::HostCounters {
                first_node,
                counters,
            } = record
                && let Some(host) = hosts.get_mut(first_node)
            {
                host.samples.push((*time_s, **counters));
            }
        }
        Self { hosts, first_nodes }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &HostLoad<'a>> {
        self.hosts.values()
    }

    /// Returns each host of `nodes` once.
    pub(super) fn select_hosts(&self, nodes: impl Iterator<Item = usize>) -> Vec<&HostLoad<'a>> {
        let keys = nodes.filter_map(|node| self.first_nodes.get(&node));
        let hosts: BTreeMap<_, _> = keys.map(|key| (key, &self.hosts[key])).collect();
        hosts.into_values().collect()
    }

    /// Returns how the cores of all hosts of `nodes` spent `interval`.
    pub(super) fn measure_cpu_percent(
        &self,
        nodes: impl Iterator<Item = usize>,
        interval: &Range<f64>,
    ) -> Option<CpuTime> {
        let hosts = self.select_hosts(nodes).into_iter();
        let ticks = hosts.fold(CpuTime::default(), |sum, host| {
            sum.add_multiple(host.sum_ticks(interval.clone()), 1.0)
        });
        ticks.convert_to_percent()
    }
}
