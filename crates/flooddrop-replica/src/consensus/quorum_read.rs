//! Establishes, without the leader, a time before which every committed entry has been applied.
//!
//! A committed entry is in the log of a majority. So if a majority, asked after some time, report
//! logs that end no later than this node's last applied entry, no later entry was committed before
//! that time.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, MissedTickBehavior};

use super::Member;
use crate::recovery::{LogPosition, RecoveryReport};
use crate::transport::Peers;
use crate::types::NodeId;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Still short enough to see that another replica's log grows.
const SNAPSHOT_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than a follower takes to apply what the others hold.
const REPORT_RETENTION: Duration = Duration::from_secs(5);

/// A report, and the time at which it was requested.
type TimedReport = (Instant, RecoveryReport);

impl Member {
    /// Polls the replicas' logs, and tells the log server which read barriers it may answer.
    pub(super) async fn confirm_reads(&self, peers: &Peers) -> anyhow::Result<()> {
        let mut interval = tokio::time::interval(POLL_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let own_server = self.identity().node_id.server;
        let (mut requests, mut reports) = (FuturesUnordered::new(), Vec::<TimedReport>::new());
        let (mut metrics, mut answers) = (self.raft.metrics(), FuturesUnordered::new());
        // The polls must go on while the service applies a long command, or the leader steps down.
        let mut confirmations = FuturesUnordered::new();
        loop {
            tokio::select! {
                _ = interval.tick() => {
                    if self.is_awaiting_snapshot() {
                        interval.reset_after(SNAPSHOT_POLL_INTERVAL);
                    }
                    let now = Instant::now();
                    reports.retain(|(time, _)| now - *time < REPORT_RETENTION);
                    reports.push((now, self.build_report()));
                    if answers.is_empty() {
                        answers.push(self.answer_barriers_provisionally());
                    }
                    for peer in peers.iter().filter(|peer| peer.server() != own_server) {
                        requests.push(peer.get_report().map(move |result| Some((now, result.ok()?))));
                    }
                }
                Some(result) = answers.next() => result?,
                Some(result) = confirmations.next() => result?,
                Some(report) = requests.next() => reports.extend(report),
                // A new leader's first commit completes the reads that have waited for it.
                result = metrics.changed() => result?,
            }
            if confirmations.is_empty()
                && let Some(read_time) = self.find_read_time(&reports)
            {
                reports.retain(|(time, _)| *time > read_time);
                confirmations.push(self.service.run_job(move |server, now| {
                    server.confirm_read(now, now - read_time.elapsed());
                }));
            }
        }
    }

    /// The job reads the log on the service's thread, and so after the barriers have arrived.
    async fn answer_barriers_provisionally(&self) -> std::io::Result<()> {
        let (store, last_applied) = (self.store.clone(), self.metrics().last_applied);
        let job = self.service.run_job(move |server, now| {
            server.answer_barriers_provisionally(now, || store.list_commands_after(last_applied));
        });
        job.await
    }

    fn find_read_time(&self, reports: &[TimedReport]) -> Option<Instant> {
        let metrics = self.metrics();
        let stored = &metrics.membership_config;
        // Only the voters as of the last applied entry intersect the next entry's quorum.
        let last_log_id = metrics
            .last_applied
            .filter(|id| Some(*id) >= *stored.log_id())?;
        let applied = LogPosition {
            epoch: self.identity().epoch,
            last_log_id,
        };
        find_quorum_time(reports, applied, stored.membership().get_joint_config())
    }
}

/// Returns the latest time after which a majority of each of `voter_sets` reported a log that ends
/// no later than `applied`.
fn find_quorum_time(
    reports: &[TimedReport],
    applied: LogPosition,
    voter_sets: &[BTreeSet<NodeId>],
) -> Option<Instant> {
    let find_voter_time = |voter: &NodeId| {
        let covered = reports.iter().filter(|(_, report)| {
            report.node_id == *voter
                && report.member_epoch() == Some(applied.epoch)
                && report.position <= Some(applied)
        });
        covered.map(|(time, _)| *time).max()
    };
    let find_majority_time = |voters: &BTreeSet<NodeId>| {
        let mut times: Vec<_> = voters.iter().map(find_voter_time).collect();
        times.sort_unstable();
        times.into_iter().nth_back(voters.len() / 2)?
    };
    voter_sets.iter().map(find_majority_time).min()?
}

#[cfg(test)]
mod tests {
    use flooddrop_core::ServerId;

    use super::*;
    use crate::recovery::Phase;
    use crate::types::{LogId, Vote};

    fn build_node_id(server: u32) -> NodeId {
        NodeId {
            server: ServerId(server),
            incarnation: 0,
        }
    }

    fn build_position(term: u64, index: u64) -> LogPosition {
        let leader_id = Vote::new(term, build_node_id(0)).leader_id;
        LogPosition {
            epoch: 1,
            last_log_id: LogId::new(leader_id, index),
        }
    }

    fn build_report(server: u32, index: u64) -> RecoveryReport {
        RecoveryReport {
            node_id: build_node_id(server),
            position: Some(build_position(1, index)),
            voter_sets: Vec::new(),
            phase: Phase::Member {
                epoch: 1,
                is_leader: false,
            },
        }
    }

    #[test]
    fn read_time_needs_a_majority_of_each_voter_set_with_no_unapplied_entry() {
        let early = Instant::now();
        let late = early + POLL_INTERVAL;
        let mut reports = vec![
            (early, build_report(0, 5)),
            (early, build_report(1, 6)),
            (late, build_report(0, 6)),
            (late, build_report(1, 9)),
        ];
        let voter_sets = [[0, 1, 2], [0, 2, 3]].map(|servers| servers.map(build_node_id).into());
        let find_time = |reports: &[TimedReport], term, index| {
            find_quorum_time(reports, build_position(term, index), &voter_sets[..1])
        };
        assert_eq!(find_time(&reports, 1, 5), None);
        assert_eq!(find_time(&reports, 1, 6), Some(early));
        // An entry of a later term proves that the reported tail was never committed.
        assert_eq!(find_time(&reports, 2, 7), Some(late));
        assert_eq!(
            find_quorum_time(&reports, build_position(2, 7), &voter_sets),
            None
        );

        let mut emptied_replica = build_report(2, 0);
        emptied_replica.node_id.incarnation = 1;
        reports.push((late, emptied_replica));
        assert_eq!(find_time(&reports, 1, 5), None);
    }
}
