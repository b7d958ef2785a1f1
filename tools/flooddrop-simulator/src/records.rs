//! Expresses a [`History`] as the records that `flooddrop run` writes, for the shared checkers.

use flooddrop_core::MonotonicTime;
use flooddrop_log::{Operation, RefusalKind};
use flooddrop_node::EnforcementLevel;
use flooddrop_scenario::check::{FleetHistory, IntervalSet};
use flooddrop_scenario::record::{
    AgentRecord, Change, HostRecord, Receipt, RecordedOutcome, RecordedRequest, RecordedWrite,
    RuleDefinition, StateLoss, Timed, compute_digest, convert_event, convert_log_change,
};
use flooddrop_scenario::topology::Topology;

use crate::{AppliedBatch, History, OperationRecord, Violation};

fn convert_time(time: MonotonicTime) -> f64 {
    (time - MonotonicTime::ZERO).as_secs_f64()
}

impl History {
    pub(crate) fn check_log_promises(&self) -> Vec<Violation> {
        let hosts = 0..self.batches.len();
        let mut host_records = self.list_final_log_records();
        host_records.extend(self.operations.iter().filter_map(convert_operation));
        let fleet = FleetHistory {
            topology: Topology {
                site_count: hosts.len() / self.servers_per_site,
                servers_per_site: self.servers_per_site,
                replica_count: 0,
            },
            host_records: &host_records,
            connected_times: hosts
                .clone()
                .map(|host| self.select_connected_times(host))
                .collect(),
            rule_limit: 0,
            end_s: self
                .ticks
                .last()
                .map_or(0.0, |tick| convert_time(tick.time)),
        };
        fleet.check_promises(
            &hosts
                .map(|host| self.list_agent_records(host))
                .collect::<Vec<_>>(),
        )
    }

    /// Returns a record for each change of `final_log`.
    pub fn list_final_log_records(&self) -> Vec<Timed<HostRecord>> {
        let records = self.final_log.iter().map(|applied| {
            let revision = applied.revision;
            let commit_tick = self.ticks.get(
                self.ticks
                    .partition_point(|tick| tick.committed_revision < revision),
            );
            (
                commit_tick.map_or(f64::INFINITY, |tick| convert_time(tick.time)),
                HostRecord::FinalLogEntry {
                    revision,
                    change: convert_log_change(&applied.change),
                },
            )
        });
        records.collect()
    }

    fn select_connected_times(&self, host: usize) -> IntervalSet {
        let pairs = self
            .ticks
            .windows(2)
            .filter(|ticks| ticks.iter().all(|tick| tick.agents[host].is_connected));
        // The instant of the last tick is included.
        pairs
            .map(|ticks| convert_time(ticks[0].time)..convert_time(ticks[1].time) + 1e-6)
            .collect()
    }

    fn list_agent_records(&self, host: usize) -> Vec<Timed<AgentRecord>> {
        let starts = self
            .start_times
            .iter()
            .filter(|start| usize::from(start.0) == host);
        let (mut records, mut reboot_count, mut disk_fault_count) = (Vec::new(), 0, 0);
        for (start_count, (_, start_time)) in (1..).zip(starts) {
            records.push((convert_time(*start_time), AgentRecord::Start));
            let batches = self.batches[host]
                .iter()
                .filter(|batch| batch.start_count == start_count);
            let mut clock_offset_ms = 0;
            for (index, batch) in batches.enumerate() {
                let has_changed = |count: &mut u32, new_count| {
                    index == 0 && std::mem::replace(count, new_count) != new_count
                };
                let facts = [
                    has_changed(&mut reboot_count, batch.reboot_count)
                        .then_some(AgentRecord::StateLoss(StateLoss::Mark)),
                    has_changed(&mut disk_fault_count, batch.disk_fault_count)
                        .then_some(AgentRecord::StateLoss(StateLoss::Disk)),
                    (batch.is_unrecoverable && batch.level == EnforcementLevel::Full)
                        .then_some(AgentRecord::StateLoss(StateLoss::Unrecoverable)),
                    (batch.level < EnforcementLevel::Full)
                        .then_some(AgentRecord::PeerState(batch.revision)),
                ];
                records.extend(
                    facts
                        .into_iter()
                        .flatten()
                        .chain(
                            batch
                                .iter_records(&mut clock_offset_ms)
                                .filter_map(|record| batch.remove_exempt_rules(record)),
                        )
                        .map(|record| (convert_time(batch.time), record)),
                );
            }
        }
        records
    }
}

impl AppliedBatch {
    /// After an unrecoverable loss, a server without a mark may enforce its peers' older allowlist.
    /// Its later batches are still judged against all that it had applied.
    fn remove_exempt_rules(&self, mut record: AgentRecord) -> Option<AgentRecord> {
        if self.is_unrecoverable
            && let AgentRecord::Event {
                revision: None,
                change,
            } = &mut record
        {
            match change {
                Change::Snapshot { rules, .. } => rules.retain(|rule| rule.id.is_local()),
                Change::Upsert(rule) if !rule.id.is_local() => return None,
                _ => {}
            }
        }
        Some(record)
    }

    /// Returns a record for each event. See [`convert_event`] for `clock_offset_ms`.
    pub fn iter_records(&self, clock_offset_ms: &mut u64) -> impl Iterator<Item = AgentRecord> {
        self.events.iter().map(|event| AgentRecord::Event {
            revision: event.revision,
            change: convert_event(&event.kind, clock_offset_ms),
        })
    }
}

/// Returns `None` unless the reply says something about the log's content.
fn convert_operation(record: &OperationRecord) -> Option<Timed<HostRecord>> {
    let (digest, ttl) = match &record.operation {
        Operation::Create(spec) | Operation::Update(_, spec) => (
            RuleDefinition {
                action: spec.action,
                matcher: spec.matcher.clone(),
            }
            .compute_digest(),
            spec.ttl,
        ),
        Operation::SetPolicy { policy, .. } => (compute_digest(policy), None),
        _ => (0, None),
    };
    let request = match record.operation {
        Operation::Create(_) => RecordedRequest::Create { digest },
        Operation::Update(id, _) => RecordedRequest::Update { id, digest },
        Operation::Withdraw(id) if !id.is_local() => RecordedRequest::Withdraw { id },
        Operation::SetPolicy { .. } => RecordedRequest::SetPolicy { digest },
        _ => RecordedRequest::Other,
    };
    let outcome = match record.reply.as_ref()? {
        Ok(saved) => {
            let (id, version) = saved.rule.unwrap_or((flooddrop_core::RuleId::Global(0), 0));
            RecordedOutcome::Saved(Receipt {
                id,
                version,
                revision: saved.revision,
            })
        }
        Err(refusal) => {
            (refusal.kind == RefusalKind::NotFound).then_some(RecordedOutcome::NotFound)?
        }
    };
    let reply_time = record.reply_time?;
    let operation = RecordedWrite {
        node: record.host.into(),
        latency_s: (reply_time - record.time).as_secs_f64(),
        ttl_s: ttl.map_or(f64::INFINITY, |ttl| ttl.as_secs_f64()),
        request,
        outcome,
    };
    Some((convert_time(reply_time), HostRecord::Operation(operation)))
}
