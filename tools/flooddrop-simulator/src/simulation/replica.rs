//! The I/O shell of a simulated replica, and the atomic steps of the consensus model.

use std::sync::Arc;

use flooddrop_core::{MonotonicTime, RequestKey, SimulatedStreamKey, SiteId};
use flooddrop_log::{
    AppliedChange, AppliedRecord, Command, Genesis, LogServer, LogState, ServerConfig, SiteSizes,
    StateMachine,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{OPERATOR_TOKEN, Process, Simulation};
use crate::consensus::{ConsensusMessage, Replica};
use crate::network::{LOG_ONLY_SYNC_DURATION, LinkService};
use crate::scheduler::{Input, Task};
use crate::{HostIndex, PlantedBug};

impl Simulation {
    pub(super) fn create_replica(&mut self, host: HostIndex) -> Replica {
        let server_config = ServerConfig {
            server: self.config.build_endpoint(host).identity.server,
            genesis: Genesis {
                log_id: self.scheduler.rng.random(),
                policy: Arc::new(self.config.policy.clone()),
                rules: self.config.initial_rules.to_vec(),
            },
            start_unix_ms: self.get_host(host).read_wall_clock_ms(self.now()),
            signer: Arc::new(SimulatedStreamKey::default()),
            request_keys: vec![RequestKey::from_token(OPERATOR_TOKEN)],
            // A short history makes lagging subscribers take snapshots.
            history_bytes: if self.scheduler.rng.random() {
                1 << 10
            } else {
                ServerConfig::DEFAULT_HISTORY_BYTES
            },
        };
        let mut server = LogServer::new(server_config, MonotonicTime::ZERO);
        let count_servers = |site| (SiteId(site), self.config.servers_per_site.into());
        server.set_site_sizes(SiteSizes {
            generation: 1,
            server_counts: (0..self.config.site_count).map(count_servers).collect(),
        });
        Replica::new(
            host,
            self.config.clone(),
            server,
            &self.get_host(host).replica_disk,
            self.now(),
        )
    }

    pub(super) fn find_replica(&self, host: HostIndex) -> Option<&Replica> {
        let Process::Replica(replica) = &self.get_host(host).process else {
            return None;
        };
        Some(replica)
    }

    pub(super) fn drain_replica_outputs(&mut self, host: HostIndex) {
        let Process::Replica(replica) = &mut self.hosts[usize::from(host)].process else {
            return;
        };
        while let Some(command) = replica.server.poll_link_command() {
            self.network
                .execute_command(&mut self.scheduler, host, LinkService::Log, command);
        }
        let mut messages = std::mem::take(&mut replica.outbox);
        messages.retain(|(peer, message)| {
            // A reply returns on the connection that its recipient opened.
            let is_reply = matches!(message, ConsensusMessage::Acknowledge { .. });
            !self.network.is_blocked(host, *peer)
                && (is_reply || !self.network.blocked_ports.contains(peer))
        });
        (self.network).send_consensus_messages(&mut self.scheduler, host, messages);
        if std::mem::take(&mut replica.needs_sync) {
            // The caller of a log-only fleet delays the commits itself.
            let delay = if self.config.is_log_only {
                LOG_ONLY_SYNC_DURATION
            } else {
                self.scheduler.draw_micros(500..5000)
            };
            self.scheduler
                .schedule_task(delay, Task::Deliver(host, Input::Synced));
        }
    }

    /// Returns the running voters with which `host` can exchange messages, itself included.
    pub(super) fn iter_reachable_voters(
        &self,
        host: HostIndex,
    ) -> impl Iterator<Item = HostIndex> + Clone {
        self.config.replicas().filter(move |&replica| {
            self.is_running(host)
                && self.is_running(replica)
                && !self.get_host(replica).replica_disk.is_learner
                && self.network.are_connected(host, replica)
                && (host == replica || !self.network.blocked_ports.contains(&replica))
        })
    }

    /// Returns the leader of the latest term, if it reaches a majority.
    pub fn find_leader(&self) -> Option<HostIndex> {
        self.config.replicas().find(|&host| {
            self.find_replica(host).is_some_and(Replica::is_leader)
                && self.get_host(host).replica_disk.term == self.latest_term
                && (self.iter_reachable_voters(host))
                    .filter(|voter| !self.network.is_starved(self.now(), host, *voter))
                    .count()
                    >= self.config.count_majority()
        })
    }

    /// Returns the number of elections so far.
    pub const fn get_latest_term(&self) -> u64 {
        self.latest_term
    }

    /// Puts each replica behind a link of `bytes_per_s`, with one FIFO of 200 ms that Raft shares.
    /// Call it at most once.
    pub fn limit_egress(&mut self, bytes_per_s: u32) {
        for host in self.config.replicas() {
            self.network.limit_egress(host, bytes_per_s);
        }
    }

    fn poll_replica_logs(&mut self, host: HostIndex) {
        let voters = self.iter_reachable_voters(host);
        let mut ranks: Vec<_> = voters
            .map(|voter| self.get_host(voter).replica_disk.get_log_rank())
            .collect();
        ranks.sort_unstable();
        let quorum_rank = match self.config.planted_bug {
            Some(PlantedBug::StaleBarrier) => Some((0, 0)),
            _ => ranks.get(self.config.count_majority() - 1).copied(),
        };
        let state = &mut self.hosts[usize::from(host)];
        let now = state.read_monotonic_clock(self.scheduler.now);
        if let Process::Replica(replica) = &mut state.process {
            replica.confirm_reads(now, &state.replica_disk, quorum_rank);
        }
        self.drain_outputs(host);
    }

    pub(super) fn maintain_consensus(&mut self) {
        for host in self.config.replicas() {
            if self.is_running(host) {
                self.poll_replica_logs(host);
            }
        }
        if self.config.is_log_only {
            return;
        }
        // A leader whose port is blocked steps down.
        if let Some(leader) = self.find_leader()
            && !self.network.blocked_ports.contains(&leader)
        {
            self.election_time = None;
            self.promote_learners(leader);
        } else if self.election_time.is_none() {
            self.election_time = Some(self.now() + self.scheduler.draw_micros(400_000..2_000_000));
        } else if self.election_time <= Some(self.now()) {
            self.elect_leader();
        }
    }

    /// A learner votes once it holds everything that it can have acknowledged on its lost disk.
    fn promote_learners(&mut self, leader: HostIndex) {
        let leader_rank = self.get_host(leader).replica_disk.get_log_rank();
        for state in self
            .hosts
            .iter_mut()
            .filter(|state| state.replica_disk.is_learner && leader_rank.0 == self.latest_term)
        {
            state.replica_disk.is_learner = state.replica_disk.get_synced_log_rank()
                < *state.catch_up_rank.get_or_insert(leader_rank);
        }
    }

    fn elect_leader(&mut self) {
        let get_rank = |host| self.get_host(host).replica_disk.get_log_rank();
        let elections: Vec<(_, Vec<_>)> = self
            .config
            .replicas()
            .filter(|candidate| !self.network.blocked_ports.contains(candidate))
            .map(|candidate| {
                (
                    candidate,
                    self.iter_reachable_voters(candidate)
                        .filter(|voter| get_rank(*voter) <= get_rank(candidate))
                        .collect::<Vec<_>>(),
                )
            })
            .filter(|(candidate, voters)| {
                voters.contains(candidate) && voters.len() >= self.config.count_majority()
            })
            .collect();
        let Some((leader, voters)) = elections.choose(&mut self.scheduler.rng) else {
            return;
        };
        self.start_term(*leader, voters.iter().copied());
    }

    pub(super) fn start_term(
        &mut self,
        leader: HostIndex,
        voters: impl Iterator<Item = HostIndex>,
    ) {
        self.latest_term += 1;
        self.write_trace(format_args!(
            "host {leader}: leader of term {}",
            self.latest_term
        ));
        for voter in voters {
            let state = &mut self.hosts[usize::from(voter)];
            let now = state.read_monotonic_clock(self.scheduler.now);
            if let Process::Replica(replica) = &mut state.process {
                replica.adopt_term(now, &mut state.replica_disk, self.latest_term);
                if voter == leader {
                    replica.become_leader(now, &state.replica_disk);
                }
            }
            self.drain_outputs(voter);
        }
    }

    /// Returns the changes in the most up-to-date log, which is that of the last leader, each
    /// with the time at which a leader appended it.
    pub(super) fn replay_final_log(&self) -> Vec<(AppliedChange, MonotonicTime, u64)> {
        let newest_disk = self
            .hosts
            .iter()
            .map(|state| &state.replica_disk)
            .max_by_key(|disk| disk.get_log_rank());
        let (mut machine, mut subscriber, mut changes) =
            (StateMachine::default(), LogState::default(), Vec::new());
        for entry in newest_disk.iter().flat_map(|disk| &disk.entries) {
            let command = Command::decode(&entry.command).expect("a leader encoded the command");
            if let Some(record) = machine.apply(&command).record
                && let Ok(AppliedRecord::Batch(batch)) = subscriber.apply_record(&record)
            {
                changes.extend(
                    batch
                        .into_iter()
                        .map(|change| (change, entry.append_time, subscriber.time_ms())),
                );
            }
        }
        changes
    }
}
