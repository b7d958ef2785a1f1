//! The egress budget, with Raft, the stream and replies in one FIFO queue on each replica's link.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, RuleId};
use flooddrop_log::{Operation, Proposal, RefusalKind, RequestId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;
use crate::fleet::{Fleet, REPLICA_COUNT, WAN_DELAY, build_replica_endpoint};

const SITE_COUNT: usize = 16;
/// The last site has no load, and sends only urgent writes.
const QUIET_SITE: usize = SITE_COUNT - 1;
const STEP: Duration = Duration::from_millis(10);
pub(crate) const MAX_URGENT_LATENCY: Duration = Duration::from_millis(700);

/// What happened to the writes of one period of load.
#[derive(Debug, Default)]
pub(crate) struct LoadReport {
    pub(crate) saved_count: usize,
    pub(crate) refused_count: usize,
    /// From each urgent write to its reply, which follows its batch.
    pub(crate) max_urgent_latency: Duration,
}

pub(crate) struct LoadedFleet {
    pub(crate) fleet: Fleet,
    /// Each commit takes up to this much longer, at random.
    max_commit_jitter: Duration,
    write_count: u32,
    unanswered: Vec<(usize, RequestId)>,
    urgent_writes: Vec<(MonotonicTime, RequestId)>,
}

impl LoadedFleet {
    pub(crate) fn start(egress_mbit_per_s: f64) -> Self {
        let mut fleet = Fleet::start(SITE_COUNT, 1);
        for index in 0..REPLICA_COUNT {
            fleet.replicas[index]
                .set_replicas((0..REPLICA_COUNT).map(build_replica_endpoint).collect());
        }
        let policy = flooddrop_core::Policy {
            rule_limit: 1_000_000,
            ..build_policy()
        };
        let operation = Operation::SetPolicy {
            policy: policy.into(),
            if_match: None,
        };
        fleet.execute_operation(0, operation).unwrap();
        fleet.network.egress_bytes_per_s = Some(egress_mbit_per_s * 125_000.0);
        Self {
            fleet,
            max_commit_jitter: Duration::ZERO,
            write_count: 0,
            unanswered: Vec::new(),
            urgent_writes: Vec::new(),
        }
    }

    /// Offers `writes_per_s` from all sites but one, which sends an urgent write every 130 ms.
    pub(crate) fn run_load(
        &mut self,
        duration_s: u32,
        writes_per_s: u32,
        build_write: fn(u32) -> Operation,
    ) -> LoadReport {
        let mut report = LoadReport::default();
        let mut random = SmallRng::seed_from_u64(self.write_count.into());
        for step in 0..duration_s * 100 {
            if !self.max_commit_jitter.is_zero() {
                self.fleet.commit_latency =
                    WAN_DELAY * 2 + self.max_commit_jitter.mul_f64(random.random());
            }
            for _ in 0..writes_per_s / 100 {
                self.write_count += 1;
                let site = self.write_count as usize % QUIET_SITE;
                let id = self
                    .fleet
                    .submit_operation(site, build_write(self.write_count));
                self.unanswered.push((site, id));
            }
            if step % 13 == 0 {
                self.write_count += 1;
                let operation = [build_withdrawal, build_flood, build_create][step as usize % 3];
                let id = self
                    .fleet
                    .submit_operation(QUIET_SITE, operation(self.write_count));
                self.urgent_writes.push((self.fleet.now, id));
            }
            self.fleet.run_for(STEP);
            let (now, agents) = (self.fleet.now, &mut self.fleet.agents);
            self.urgent_writes.retain(|(sent_at, id)| {
                report.max_urgent_latency = report.max_urgent_latency.max(now - *sent_at);
                let reply = agents[QUIET_SITE].replies.remove(id);
                assert!(
                    !matches!(&reply, Some(Err(refusal)) if refusal.kind != RefusalKind::NotFound),
                    "{reply:?}"
                );
                reply.is_none()
            });
            if step % 10 == 9 {
                self.unanswered.retain(|(site, id)| {
                    match agents[*site]
                        .replies
                        .remove(id)
                        .map(|reply| reply.map_err(|refusal| refusal.kind))
                    {
                        None => return true,
                        Some(Ok(_) | Err(RefusalKind::NotFound)) => report.saved_count += 1,
                        Some(Err(RefusalKind::Overloaded)) => report.refused_count += 1,
                        Some(Err(kind)) => panic!("a write failed as {kind:?}"),
                    }
                    false
                });
            }
        }
        report
    }
}

/// It crosses the link like any withdrawal, but needs no rule.
fn build_withdrawal(index: u32) -> Operation {
    Operation::Withdraw(RuleId::Global(u64::from(index) << 32))
}

fn build_flood(index: u32) -> Operation {
    let mut matcher = build_host_match(index % (1 << 17));
    let port = flooddrop_core::ValueRange::exact(index >> 17);
    matcher.set_range(
        flooddrop_core::Field::Protocol,
        Some(flooddrop_core::ValueRange::exact(17)),
    );
    matcher.set_range(flooddrop_core::Field::SrcPort, Some(port));
    Operation::Propose(Proposal::new(matcher))
}

/// Overloads a link of 20 Mbit/s, which carries about 4,000 writes a second.
fn check_overload(mut loaded: LoadedFleet, build_write: fn(u32) -> Operation) {
    assert_eq!(loaded.run_load(2, 1000, build_write).refused_count, 0);
    let overload = loaded.run_load(8, 25_000, build_write);
    assert!(
        overload.max_urgent_latency <= MAX_URGENT_LATENCY,
        "{overload:?}"
    );
    assert!(overload.saved_count > 8 * 2000, "{overload:?}");
    loaded.run_load(4, 1000, build_write);
    let recovery = loaded.run_load(1, 1000, build_write);
    assert!(
        recovery.refused_count == 0 && loaded.unanswered.len() < 550,
        "{recovery:?}"
    );
}

#[test]
fn overload_of_creations_delays_no_urgent_write_and_ends_with_its_cause() {
    check_overload(LoadedFleet::start(20.0), build_create);
}

#[test]
fn an_overload_does_not_start_with_the_budget_of_an_earlier_faster_link() {
    let mut loaded = LoadedFleet::start(1000.0);
    (loaded.fleet.execute_operation(0, build_import(100_000))).unwrap();
    loaded.fleet.network.egress_bytes_per_s = Some(20.0 * 125_000.0);
    loaded.fleet.run_for(Duration::from_secs(8));
    check_overload(loaded, build_create);
}

#[test]
fn a_congested_stream_is_noticed_although_raft_has_priority() {
    let mut loaded = LoadedFleet::start(20.0);
    loaded.fleet.network.has_raft_priority = true;
    check_overload(loaded, build_create);
}

#[test]
fn overload_of_proposals_delays_no_other_sites_flood() {
    check_overload(LoadedFleet::start(20.0), build_flood);
}

#[test]
fn more_withdrawals_than_the_link_carries_leave_its_queue_short() {
    let mut loaded = LoadedFleet::start(20.0);
    let report = loaded.run_load(4, 25_000, build_withdrawal);
    assert!(
        report.max_urgent_latency <= MAX_URGENT_LATENCY,
        "{report:?}"
    );
    assert_eq!(report.refused_count, 0);
    assert!(loaded.fleet.network.max_egress_delay < Duration::from_millis(400));
}

#[test]
fn a_fast_link_takes_a_tenfold_burst_without_a_refusal() {
    let mut loaded = LoadedFleet::start(1000.0);
    loaded.run_load(2, 3000, build_create);
    let report = loaded.run_load(3, 30_000, build_create);
    assert!(
        report.refused_count == 0 && report.saved_count > 70_000,
        "{report:?}"
    );
}

#[test]
fn a_write_of_a_large_fleet_costs_the_leader_little_more_than_one_packet() {
    const LARGE_SITE_COUNT: usize = 100;
    let mut fleet = Fleet::start_with_hubs(LARGE_SITE_COUNT, 2, 4, Vec::new());
    let mut writes = Vec::new();
    // Each site writes ten times a second.
    for number in 0..3000 {
        fleet.network.counts_packets = number >= 1000;
        let index = number as usize % LARGE_SITE_COUNT * 2;
        writes.push((index, fleet.submit_operation(index, build_create(number))));
        fleet.run_for(Duration::from_millis(u64::from(number % 2) * 2));
    }
    let (packets, leader) = (&fleet.network.replica_packets, build_replica_endpoint(0));
    let leader_packets = packets
        .iter()
        .filter(|((sender, _), _)| *sender == leader.identity);
    let packets_per_write = leader_packets.count() as f64 / 2000.0;
    assert!(packets_per_write < 1.3, "{packets_per_write}");
    // The last replies have no request to wait for.
    fleet.run_for(MAX_URGENT_LATENCY);
    for (index, id) in writes {
        assert!(fleet.agents[index].replies[&id].is_ok());
    }
}

#[test]
fn a_steady_overload_of_one_site_shares_its_packets() {
    let mut fleet = Fleet::start(1, 1);
    let mut ids = Vec::new();
    // 100 writes a second, of which those of 3 s are counted.
    for number in 0..400 {
        fleet.network.counts_packets = number >= 100;
        ids.push(fleet.submit_operation(0, build_create(number)));
        fleet.run_for(Duration::from_millis(10));
    }
    let packet_count = fleet.network.replica_packets.len();
    assert!(packet_count < 120, "{packet_count}");
    fleet.run_for(MAX_URGENT_LATENCY);
    assert!(ids.iter().all(|id| fleet.agents[0].replies[id].is_ok()));
}

#[test]
fn a_longer_path_to_the_majority_is_no_overload() {
    let mut loaded = LoadedFleet::start(1000.0);
    loaded.run_load(3, 10_000, build_create);
    loaded.fleet.commit_latency += Duration::from_millis(150);
    assert_eq!(loaded.run_load(6, 10_000, build_create).refused_count, 0);
}

#[test]
fn jitter_from_a_busy_host_is_no_overload() {
    for jitter_ms in [100, 200] {
        let mut loaded = LoadedFleet::start(1000.0);
        loaded.run_load(2, 3000, build_create);
        loaded.max_commit_jitter = Duration::from_millis(jitter_ms);
        let report = loaded.run_load(15, 3000, build_create);
        assert!(
            report.refused_count == 0 && loaded.unanswered.len() < 3000,
            "{jitter_ms} ms: {report:?}"
        );
    }
}
