//! The controls of a fleet that has only the log. Its caller runs each agent's `LogClient`, supplies
//! each replica's `LogServer`, and decides when a leader is elected.

use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{ConnectionId, LinkCommand, LinkEvent, MonotonicTime};
use flooddrop_log::LogServer;

use super::{Process, Simulation};
use crate::consensus::{Replica, ReplicaDisk};
use crate::network::LinkService;
use crate::scheduler::Input;
use crate::{Fault, HostIndex, LinkModel};

const fn get_connection(event: &LinkEvent) -> ConnectionId {
    let (LinkEvent::Connected(id, _)
    | LinkEvent::Frame(id, _)
    | LinkEvent::Receiving(id)
    | LinkEvent::Flushed(id)
    | LinkEvent::Closed(id)) = event;
    *id
}

impl Simulation {
    /// Runs for `duration` under `links`, and returns the events of the agents' connections, sorted
    /// by host and connection. The agents first send `commands`.
    pub fn run_with_links(
        &mut self,
        links: &mut LinkModel,
        commands: Vec<(HostIndex, LinkCommand)>,
        duration: Duration,
    ) -> Vec<(HostIndex, LinkEvent)> {
        self.network.links = Some(std::mem::take(links));
        for host in self.config.replicas() {
            let server = self.config.build_endpoint(host).identity.server;
            let is_paused =
                (self.network.links.iter()).any(|links| links.paused_servers.contains(&server));
            match (is_paused, self.is_running(host)) {
                (true, true) => self.inject_fault(Fault::Pause(host)),
                (false, false) if self.get_host(host).is_started() => {
                    self.inject_fault(Fault::Resume(host));
                }
                // The caller may have changed the server.
                (false, true) => self.drain_outputs(host),
                _ => {}
            }
        }
        for (host, command) in commands {
            (self.network).execute_command(&mut self.scheduler, host, LinkService::Log, command);
        }
        self.run_for(duration);
        for host in self.config.replicas() {
            if self.is_running(host) {
                self.deliver_input(host, Input::Timer);
            }
        }
        *links = self.network.links.take().unwrap_or_default();
        self.agent_events
            .sort_by_key(|(host, event)| (*host, get_connection(event)));
        std::mem::take(&mut self.agent_events)
    }

    /// Returns the bytes of the frames on their way to `host`.
    pub fn count_queued_bytes(&self, host: HostIndex) -> usize {
        self.network.count_queued_bytes(host)
    }

    /// Returns the server of a started replica.
    pub fn find_server(&self, host: HostIndex) -> Option<&LogServer> {
        self.find_replica(host).map(|replica| &replica.server)
    }

    /// Returns the server of a started replica. Its clock is the simulation's.
    pub fn find_server_mut(&mut self, host: HostIndex) -> Option<&mut LogServer> {
        let Process::Replica(replica) = &mut self.get_host_mut(host).process else {
            return None;
        };
        Some(&mut replica.server)
    }

    /// Kills the replica `host`, and starts `server` there with an empty Raft log.
    pub fn replace_server(&mut self, host: HostIndex, server: LogServer) {
        self.inject_fault(Fault::Kill(host));
        let (disk, start_time) = (ReplicaDisk::default(), MonotonicTime::ZERO);
        let replica = Replica::new(host, self.config.clone(), server, &disk, start_time);
        let state = self.get_host_mut(host);
        (state.process, state.replica_disk) = (Process::Replica(replica.into()), disk);
    }

    /// Makes `leader` the leader of a new term. The entries that no replica has committed are lost.
    pub fn force_election(&mut self, leader: HostIndex) {
        let replicas = self.config.replicas();
        let committed = (replicas
            .clone()
            .map(|host| &self.get_host(host).replica_disk))
        .max_by_key(|disk| disk.committed_length)
        .map(|disk| disk.entries[..disk.committed_length].to_vec());
        for host in replicas.clone() {
            let disk = &mut self.get_host_mut(host).replica_disk;
            disk.replace_entries(committed.clone().unwrap_or_default());
        }
        self.start_term(leader, replicas);
    }

    /// Returns the entries of the replica `host` from `start` on, with the times of their appends.
    pub fn iter_entries(
        &self,
        host: HostIndex,
        start: usize,
    ) -> impl Iterator<Item = (MonotonicTime, &Bytes)> {
        let entries = self.get_host(host).replica_disk.entries.iter().skip(start);
        entries.map(|entry| (entry.append_time, &entry.command))
    }

    /// Lets `leader` commit only its first `length` entries, as if the others' fsync were slow.
    pub fn limit_commits(&mut self, leader: HostIndex, length: usize) {
        let (now, is_running) = (self.now(), self.is_running(leader));
        let state = self.get_host_mut(leader);
        if let Process::Replica(replica) = &mut state.process {
            replica.max_committed_length = length;
            if is_running {
                replica.commit_entries(now, &mut state.replica_disk);
            }
        }
    }
}
