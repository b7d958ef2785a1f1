//! The checkers of the promises about the rule log: P1, P2, P3 and the rule limit of P5.
//!
//! They read only records, so the same checkers judge real processes, the evaluation and the
//! simulator's random faults. A checker of one server returns its first violation.

mod durability;
pub(crate) mod latency;
mod propagation;
mod reference_log;
mod rule_limit;
mod version_order;

use flooddrop_core::Revision;

pub(crate) use self::propagation::Propagation;
pub(crate) use self::reference_log::{ReferenceLog, ReferenceLogBuilder};
pub use crate::interval::IntervalSet;
use crate::record::{
    AgentRecord, Change, CounterRecord, HostRecord, RecordedWrite, RevisionRun, Timed,
};
use crate::report::{Promise, Violation};
use crate::topology::Topology;

/// The deadline of P3.
pub const PROPAGATION_DEADLINE_S: f64 = 5.0;

/// What is known about a run besides its agents' records.
pub struct FleetHistory<'a> {
    pub topology: Topology,
    pub host_records: &'a [Timed<HostRecord>],
    /// By agent, when it runs and reaches a majority of the replicas.
    pub connected_times: Vec<IntervalSet>,
    /// The limit until the log changes the policy.
    pub rule_limit: u32,
    pub end_s: f64,
}

impl FleetHistory<'_> {
    /// Runs every checker. `agent_records` is by agent.
    pub fn check_promises(&self, agent_records: &[Vec<Timed<AgentRecord>>]) -> Vec<Violation> {
        let mut builder = ReferenceLogBuilder::default();
        for records in agent_records {
            builder.add_server(records);
        }
        let log = &builder.build_log(self.host_records);
        let mut violations = self.check_log(log);
        for (node, records) in agent_records.iter().enumerate() {
            violations.extend(
                ServerHistory {
                    fleet: self,
                    log,
                    node,
                    records,
                }
                .check_promises()
                .0,
            );
        }
        violations
    }

    pub(crate) fn check_log(&self, log: &ReferenceLog) -> Vec<Violation> {
        let mut violations = durability::check_durability(self, log);
        violations.extend(version_order::check_log_version_order(log));
        violations.extend(rule_limit::check_rule_limit(self, log));
        violations
    }

    /// Returns each write with the time of its reply.
    pub(crate) fn iter_operations(&self) -> impl Iterator<Item = (f64, &RecordedWrite)> {
        self.host_records
            .iter()
            .filter_map(|(time_s, record)| match record {
                HostRecord::Operation(operation) => Some((*time_s, operation)),
                _ => None,
            })
    }
}

/// One server's records across its restarts, with what they are judged against.
pub(crate) struct ServerHistory<'a> {
    pub(crate) fleet: &'a FleetHistory<'a>,
    pub(crate) log: &'a ReferenceLog,
    pub(crate) node: usize,
    pub(crate) records: &'a [Timed<AgentRecord>],
}

impl ServerHistory<'_> {
    pub(crate) fn iter_events(&self) -> impl Iterator<Item = (f64, Option<Revision>, &Change)> {
        self.records
            .iter()
            .filter_map(|(time_s, record)| match record {
                AgentRecord::Event { revision, change } => Some((*time_s, *revision, change)),
                _ => None,
            })
    }

    pub(crate) fn iter_counters(&self) -> impl Iterator<Item = (f64, &CounterRecord)> {
        self.records
            .iter()
            .filter_map(|(time_s, record)| match record {
                AgentRecord::Counters(counters) => Some((*time_s, &**counters)),
                _ => None,
            })
    }

    pub(crate) fn iter_runs(&self) -> impl Iterator<Item = (f64, RevisionRun)> {
        self.records
            .iter()
            .filter_map(|(time_s, record)| match record {
                AgentRecord::Revisions(run) => Some((*time_s, *run)),
                _ => None,
            })
    }

    /// Returns the records of each of the server's processes.
    fn iter_processes(&self) -> impl Iterator<Item = &[Timed<AgentRecord>]> {
        self.records
            .chunk_by(|_, next| !matches!(next.1, AgentRecord::Start))
    }

    pub(crate) fn report_violation(
        &self,
        promise: Promise,
        time_s: f64,
        finding: &str,
    ) -> Violation {
        let name = self.fleet.topology.get_name(self.node);
        promise.report_violation(format!("{name} at {time_s:.3} s: {finding}"))
    }

    /// Runs every checker of one server, and returns its lag behind the log too.
    pub(crate) fn check_promises(&self) -> (Vec<Violation>, Propagation) {
        let mut lag = propagation::measure_propagation(self);
        let results = [
            durability::check_log_agreement(self).or_else(|| durability::check_digests(self)),
            version_order::check_version_order(self),
            propagation::check_revision_gaps(self),
            lag.violation.take(),
        ];
        (results.into_iter().flatten().collect(), lag)
    }
}
