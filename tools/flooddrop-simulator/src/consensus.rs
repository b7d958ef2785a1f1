//! A replica: the product's `LogServer` over a model of Raft.
//!
//! Replication, fsync and commitment use messages and Raft's rules. An election is one atomic step,
//! which the simulation takes when no leader reaches a majority.

use std::collections::BTreeMap;

use bytes::Bytes;
use flooddrop_core::{FeatureLevel, MonotonicTime};
use flooddrop_log::{Command, LogServer, StateMachine};

use crate::scheduler::Input;
use crate::{FleetConfig, HostIndex, PlantedBug};

const SNAPSHOT_INTERVAL_ENTRIES: usize = 32;
/// Without fsync, the kernel still writes entries back in blocks of this many.
const WRITEBACK_ENTRIES: usize = 64;

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    term: u64,
    pub(crate) command: Bytes,
    /// The simulation's time at which the leader appended the entry.
    pub(crate) append_time: MonotonicTime,
}

/// A state machine, and the number of entries applied to it.
type Snapshot = (usize, Bytes);

#[derive(Debug)]
pub(crate) enum ConsensusMessage {
    Append {
        term: u64,
        start: usize,
        previous_term: u64,
        entries: Vec<Entry>,
        committed_length: usize,
        snapshot: Option<Snapshot>,
    },
    /// `length` is the synced prefix that matches, or after a mismatch where to resume.
    Acknowledge {
        term: u64,
        length: usize,
        is_match: bool,
        is_voter: bool,
    },
    /// Agents' requests, from a follower to the leader.
    Forward { term: u64, requests: Bytes },
}

impl ConsensusMessage {
    /// Returns about what the message takes on the wire.
    pub(crate) fn count_bytes(&self) -> usize {
        const FIELD_BYTES: usize = 32;
        FIELD_BYTES
            + match self {
                Self::Append {
                    snapshot: Some((_, snapshot)),
                    ..
                } => snapshot.len(),
                Self::Append { entries, .. } => {
                    entries.iter().map(|entry| entry.command.len()).sum()
                }
                Self::Acknowledge { .. } => 0,
                Self::Forward { requests, .. } => requests.len(),
            }
    }
}

#[derive(Default)]
pub(crate) struct ReplicaDisk {
    pub(crate) term: u64,
    pub(crate) entries: Vec<Entry>,
    synced_length: usize,
    /// The most entries that this replica has known as committed.
    pub(crate) committed_length: usize,
    snapshot: Option<Snapshot>,
    /// Set after the loss of the disk, until the replica has caught up.
    pub(crate) is_learner: bool,
}

impl ReplicaDisk {
    pub(crate) fn discard_unsynced_entries(&mut self) {
        self.entries.truncate(self.synced_length);
        self.snapshot
            .take_if(|(length, _)| *length > self.synced_length);
    }

    /// Replaces the log with the committed `entries`.
    pub(crate) fn replace_entries(&mut self, entries: Vec<Entry>) {
        (self.synced_length, self.entries) = (entries.len(), entries);
    }

    /// Returns the key by which Raft compares logs in an election.
    pub(crate) fn get_log_rank(&self) -> (u64, usize) {
        (self.get_term_at(self.entries.len()), self.entries.len())
    }

    pub(crate) fn get_synced_log_rank(&self) -> (u64, usize) {
        (self.get_term_at(self.synced_length), self.synced_length)
    }

    /// Returns the term of the last of the first `length` entries.
    fn get_term_at(&self, length: usize) -> u64 {
        self.entries[..length].last().map_or(0, |entry| entry.term)
    }
}

#[derive(Default)]
struct FollowerProgress {
    sent_length: usize,
    matched_length: usize,
    /// Mismatches are ignored until the last retransmission can have been answered.
    next_rewind_time: MonotonicTime,
}

pub(crate) struct Replica {
    host: HostIndex,
    config: FleetConfig,
    /// The simulation's time at the origin of the process's clock.
    pub(crate) start_time: MonotonicTime,
    pub(crate) server: LogServer,
    pub(crate) applied_length: usize,
    /// As the leader, it commits no more entries than this.
    pub(crate) max_committed_length: usize,
    /// Present on the leader.
    followers: Option<BTreeMap<HostIndex, FollowerProgress>>,
    /// The sender of the last accepted append.
    leader: Option<HostIndex>,
    /// The leader, and the length to acknowledge after the next fsync.
    pending_acknowledgement: Option<(HostIndex, usize)>,
    /// The time of each unconfirmed poll of the replicas, and the log rank that a majority of the
    /// responses did not exceed.
    quorum_reads: Vec<(MonotonicTime, (u64, usize))>,
    pub(crate) needs_sync: bool,
    pub(crate) outbox: Vec<(HostIndex, ConsensusMessage)>,
}

impl Replica {
    pub(crate) fn new(
        host: HostIndex,
        config: FleetConfig,
        server: LogServer,
        disk: &ReplicaDisk,
        start_time: MonotonicTime,
    ) -> Self {
        let mut replica = Self {
            host,
            config,
            start_time,
            server,
            applied_length: 0,
            max_committed_length: usize::MAX,
            followers: None,
            leader: None,
            pending_acknowledgement: None,
            quorum_reads: Vec::new(),
            needs_sync: false,
            outbox: Vec::new(),
        };
        if let Some(snapshot) = &disk.snapshot {
            replica.install_snapshot(MonotonicTime::ZERO, snapshot);
        }
        replica
    }

    pub(crate) const fn is_leader(&self) -> bool {
        self.followers.is_some()
    }

    pub(crate) fn adopt_term(&mut self, now: MonotonicTime, disk: &mut ReplicaDisk, term: u64) {
        if term > disk.term {
            disk.term = term;
            (self.followers, self.pending_acknowledgement) = (None, None);
            self.server.set_leader(now, false);
        }
    }

    pub(crate) fn become_leader(&mut self, now: MonotonicTime, disk: &ReplicaDisk) {
        let peers = self.config.replicas().filter(|peer| *peer != self.host);
        self.followers = Some(
            peers
                .map(|peer| {
                    (
                        peer,
                        FollowerProgress {
                            sent_length: disk.entries.len(),
                            ..FollowerProgress::default()
                        },
                    )
                })
                .collect(),
        );
        self.server.set_leader(now, true);
    }

    /// Records the poll that reaches the other replicas now, if a majority answers with at most
    /// `quorum_rank`. Then confirms the latest poll whose responses have arrived and are applied.
    pub(crate) fn confirm_reads(
        &mut self,
        now: MonotonicTime,
        disk: &ReplicaDisk,
        quorum_rank: Option<(u64, usize)>,
    ) {
        let round_trip = self.config.wan_rtt;
        self.quorum_reads
            .extend(quorum_rank.map(|rank| (now - round_trip / 2, rank)));
        let applied_length = self.applied_length.min(disk.entries.len());
        let applied_rank = (disk.get_term_at(applied_length), applied_length);
        let confirmed = self.quorum_reads.extract_if(.., |(time, rank)| {
            *time + round_trip <= now && *rank <= applied_rank
        });
        if let Some((read_time, _)) = confirmed.last() {
            self.server.confirm_read(now, read_time);
        }
        let unapplied = disk.entries[applied_length..].iter();
        self.server.answer_barriers_provisionally(now, || {
            unapplied.map(|entry| entry.command.clone()).collect()
        });
    }

    pub(crate) fn handle_input(
        &mut self,
        now: MonotonicTime,
        disk: &mut ReplicaDisk,
        input: Input,
    ) {
        let is_timer = matches!(input, Input::Timer);
        match input {
            Input::Timer if self.config.is_log_only && now < self.server.poll_timeout() => {}
            Input::Timer => self.server.handle_timeout(now),
            Input::Link(_, event) => self.server.handle_link_event(now, event),
            Input::Consensus(sender, message) => self.handle_message(now, disk, sender, message),
            Input::Synced => self.complete_sync(now, disk),
            Input::Datagram(_) | Input::Hint(..) => {}
        }
        // As a real replica does under load, that of a log-only fleet first reads all that has arrived.
        if self.config.is_log_only && !is_timer {
            return;
        }
        self.confirm_reads(now, disk, None);
        while let Some(requests) = self.server.poll_forwarded_requests() {
            let message = ConsensusMessage::Forward {
                term: disk.term,
                requests,
            };
            self.outbox.extend(self.leader.zip(Some(message)));
        }
        while let Some(mut command) = self.server.poll_command(now) {
            // The submissions of a log's first command raise its feature level.
            if self.config.feature_level == FeatureLevel::V1
                && let Ok(
                    mut decoded @ Command {
                        genesis: Some(_), ..
                    },
                ) = Command::decode(&command)
            {
                decoded.submissions.clear();
                command = decoded.encode();
            }
            disk.entries.push(Entry {
                term: disk.term,
                command,
                append_time: self.start_time + (now - MonotonicTime::ZERO),
            });
            self.needs_sync = true;
            self.replicate_entries(disk);
        }
        assert!(
            !is_timer || self.server.poll_timeout() > now,
            "the replica's timer would spin"
        );
    }

    fn handle_message(
        &mut self,
        now: MonotonicTime,
        disk: &mut ReplicaDisk,
        sender: HostIndex,
        message: ConsensusMessage,
    ) {
        let (ConsensusMessage::Append { term, .. }
        | ConsensusMessage::Acknowledge { term, .. }
        | ConsensusMessage::Forward { term, .. }) = message;
        self.adopt_term(now, disk, term);
        match message {
            ConsensusMessage::Forward { requests, .. } => self
                .server
                .handle_forwarded_requests(now, &requests)
                .expect("a follower encoded the requests"),
            ConsensusMessage::Append {
                start,
                previous_term,
                entries,
                committed_length,
                snapshot,
                ..
            } => {
                if term < disk.term
                    || start > disk.entries.len()
                    || disk.get_term_at(start) != previous_term
                {
                    return self.send_acknowledgement(
                        disk,
                        sender,
                        self.applied_length
                            .min(disk.entries.len())
                            .min(start.saturating_sub(1)),
                        false,
                    );
                }
                self.leader = Some(sender);
                let end = start + entries.len();
                for (index, entry) in (start..).zip(entries) {
                    if disk
                        .entries
                        .get(index)
                        .is_none_or(|own| own.term != entry.term)
                    {
                        disk.entries.truncate(index);
                        disk.synced_length = disk.synced_length.min(index);
                        disk.entries.push(entry);
                        self.server.record_append(now);
                    }
                }
                if let Some(snapshot) = snapshot.filter(|(length, _)| *length > self.applied_length)
                {
                    self.install_snapshot(now, &snapshot);
                }
                if end > start {
                    (self.pending_acknowledgement, self.needs_sync) = (Some((sender, end)), true);
                }
                self.apply_entries(now, disk, committed_length.min(end));
            }
            ConsensusMessage::Acknowledge {
                length,
                is_match,
                is_voter,
                ..
            } => {
                let followers = self.followers.as_mut().filter(|_| term == disk.term);
                let Some(progress) = followers.and_then(|followers| followers.get_mut(&sender))
                else {
                    return;
                };
                if is_match {
                    progress.matched_length = if is_voter { length } else { 0 };
                    self.commit_entries(now, disk);
                } else if now >= progress.next_rewind_time {
                    *progress = FollowerProgress {
                        sent_length: length,
                        matched_length: 0,
                        next_rewind_time: now + self.config.wan_rtt,
                    };
                    self.replicate_entries(disk);
                }
            }
        }
    }

    fn complete_sync(&mut self, now: MonotonicTime, disk: &mut ReplicaDisk) {
        disk.synced_length = match self.config.planted_bug {
            Some(PlantedBug::SkippedFsync) => {
                disk.entries.len() / WRITEBACK_ENTRIES * WRITEBACK_ENTRIES
            }
            _ => disk.entries.len(),
        };
        if let Some((leader, length)) = self.pending_acknowledgement.take() {
            self.send_acknowledgement(disk, leader, length, true);
        }
        self.commit_entries(now, disk);
    }

    fn send_acknowledgement(
        &mut self,
        disk: &ReplicaDisk,
        leader: HostIndex,
        length: usize,
        is_match: bool,
    ) {
        self.outbox.push((
            leader,
            ConsensusMessage::Acknowledge {
                term: disk.term,
                length,
                is_match,
                is_voter: !disk.is_learner,
            },
        ));
    }

    fn replicate_entries(&mut self, disk: &ReplicaDisk) {
        for (follower, progress) in self.followers.iter_mut().flatten() {
            let start = std::mem::replace(&mut progress.sent_length, disk.entries.len());
            let message = ConsensusMessage::Append {
                term: disk.term,
                start,
                previous_term: disk.get_term_at(start),
                entries: disk.entries[start..].to_vec(),
                committed_length: self.applied_length,
                snapshot: disk
                    .snapshot
                    .as_ref()
                    .filter(|(length, _)| *length > start)
                    .cloned(),
            };
            self.outbox.push((*follower, message));
        }
    }

    pub(crate) fn commit_entries(&mut self, now: MonotonicTime, disk: &mut ReplicaDisk) {
        let Some(followers) = &self.followers else {
            return;
        };
        let mut lengths: Vec<_> = followers
            .values()
            .map(|progress| progress.matched_length)
            .chain([disk.synced_length])
            .collect();
        lengths.sort_unstable();
        let quorum = if self.config.planted_bug == Some(PlantedBug::AcknowledgeBeforeMajority) {
            1
        } else {
            self.config.count_majority()
        };
        let length = lengths[lengths.len() - quorum].min(self.max_committed_length);
        if length > self.applied_length && disk.get_term_at(length) == disk.term {
            self.apply_entries(now, disk, length);
            self.replicate_entries(disk);
        }
    }

    fn apply_entries(
        &mut self,
        now: MonotonicTime,
        disk: &mut ReplicaDisk,
        committed_length: usize,
    ) {
        while self.applied_length < committed_length {
            self.server
                .apply(now, &disk.entries[self.applied_length].command)
                .expect("a leader encoded the command");
            self.applied_length += 1;
            disk.committed_length = self.applied_length;
            // The replicas of a log-only fleet never restart from their disks.
            if !self.config.is_log_only
                && self
                    .applied_length
                    .is_multiple_of(SNAPSHOT_INTERVAL_ENTRIES)
            {
                disk.snapshot = Some((self.applied_length, self.server.build_snapshot().encode()));
            }
        }
    }

    fn install_snapshot(&mut self, now: MonotonicTime, (length, bytes): &Snapshot) {
        self.server.install_snapshot(
            now,
            StateMachine::decode(bytes).expect("a replica encoded the snapshot"),
        );
        self.applied_length = *length;
    }
}
