//! What the launchers recorded: the faults as they happened, and the churn client's operations.

use std::collections::BTreeMap;

use flooddrop_core::number::round_to_u64;

use super::host_load::HostLoads;
use crate::availability::{Availability, Outage};
use crate::check::FleetHistory;
use crate::check::latency::LatencyHistogram;
use crate::file::{Fault, Scenario};
use crate::record::{HostRecord, RecordedOutcome, Timed};
use crate::report::{ChurnReport, FaultReport, ResourcePoint};

pub(super) struct RunFacts<'a> {
    pub(super) scenario: &'a Scenario,
    pub(super) history: FleetHistory<'a>,
    /// One element per fault of the scenario: `None` if no leader was found for it.
    pub(super) outages: Vec<Option<Outage>>,
    pub(super) availability: Availability,
    pub(super) hosts: HostLoads<'a>,
}

impl<'a> RunFacts<'a> {
    pub(super) fn new(scenario: &'a Scenario, host_records: &'a [Timed<HostRecord>]) -> Self {
        // An outage starts at its scheduled time, as ECMP does, and ends when it really ended.
        let mut outages: Vec<_> = scenario
            .faults
            .iter()
            .map(Fault::get_scheduled_outage)
            .collect();
        let mut end_s = f64::INFINITY;
        for (time_s, record) in host_records {
            match record {
                HostRecord::FaultStart { fault_index, nodes } => {
                    if let Some(outage @ None) = outages.get_mut(*fault_index) {
                        outage
                            .insert(scenario.faults[*fault_index].build_outage(nodes))
                            .interval
                            .start = *time_s;
                    }
                }
                HostRecord::FaultEnd { fault_index } => {
                    if let Some(Some(outage)) = outages.get_mut(*fault_index) {
                        outage.interval.end = outage.interval.end.max(*time_s);
                    }
                }
                HostRecord::End => end_s = end_s.min(*time_s),
                _ => {}
            }
        }
        let applied: Vec<_> = outages.iter().flatten().cloned().collect();
        let availability = Availability::new(scenario.topology, &applied);
        let end_s = if end_s.is_finite() {
            end_s
        } else {
            scenario.duration_s
        };
        Self {
            scenario,
            history: FleetHistory {
                topology: scenario.topology,
                host_records,
                connected_times: scenario
                    .topology
                    .agents()
                    .map(|node| availability.select_times(|phase| phase.is_connected(node)))
                    .collect(),
                rule_limit: scenario.policy.rule_limit,
                end_s,
            },
            outages,
            availability,
            hosts: HostLoads::new(host_records),
        }
    }

    pub(super) fn summarize_churn(&self) -> ChurnReport {
        let mut report = ChurnReport::default();
        let mut latencies = LatencyHistogram::default();
        for (_, operation) in self.history.iter_operations() {
            match operation.outcome {
                RecordedOutcome::Saved(_) | RecordedOutcome::Covered => {
                    report.saved_count += 1;
                    latencies.add_latency(operation.latency_s);
                }
                RecordedOutcome::NotFound => report.not_found_count += 1,
                RecordedOutcome::Refused => report.refused_count += 1,
                RecordedOutcome::Unavailable | RecordedOutcome::UnexpectedStatus(_) => {
                    report.failed_count += 1;
                }
            }
        }
        ChurnReport {
            latency_ms: latencies.compute_percentiles(),
            ..report
        }
    }

    pub(super) fn summarize_faults(&self) -> Vec<FaultReport> {
        let summarize_outage = |Outage {
                                    action,
                                    nodes,
                                    interval,
                                }: &Outage| FaultReport {
            description: format!("{action} {}", self.scenario.topology.describe_nodes(nodes)),
            start_s: interval.start,
            end_s: Some(interval.end).filter(|end_s| *end_s <= self.history.end_s),
        };
        self.outages
            .iter()
            .flatten()
            .map(summarize_outage)
            .collect()
    }

    pub(super) fn summarize_resources(&self) -> Vec<ResourcePoint> {
        fn get_point(points: &mut BTreeMap<u64, ResourcePoint>, time_s: f64) -> &mut ResourcePoint {
            points.entry(round_to_u64(time_s)).or_insert(ResourcePoint {
                time_s: time_s.round(),
                ..ResourcePoint::default()
            })
        }
        let mut points = BTreeMap::new();
        for (time_s, record) in self.history.host_records {
            if let HostRecord::CpuLoad { busy_percent } = record {
                let point = get_point(&mut points, *time_s);
                point.host_cpu_percent = point.host_cpu_percent.max(*busy_percent);
            } else if let HostRecord::Resources { node, resources } = record {
                let point = get_point(&mut points, *time_s);
                let is_agent = self.scenario.topology.agents().contains(node);
                let largest = if is_agent {
                    &mut point.agent
                } else {
                    &mut point.replica
                };
                largest.resident_bytes = largest.resident_bytes.max(resources.resident_bytes);
                largest.disk_bytes = largest.disk_bytes.max(resources.disk_bytes);
                largest.file_descriptor_count = largest
                    .file_descriptor_count
                    .max(resources.file_descriptor_count);
            }
        }
        points.into_values().collect()
    }
}
