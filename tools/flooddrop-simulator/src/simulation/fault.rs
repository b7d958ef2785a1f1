//! The faults that a simulation can inject.

use std::collections::BTreeSet;

use flooddrop_node::StoredState;
use rand::RngExt;

use super::{Process, Simulation};
use crate::consensus::ReplicaDisk;
use crate::{Cut, DatagramFaults, HostIndex, PlantedBug};

/// Damage to the data directory of a stopped host. A replica treats each as a lost disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// It is empty.
    Wipe,
    /// It is replaced with the last [`Fault::BackUpDisk`].
    RestoreBackup,
    /// A record fails its checksum, so only those before it can be read.
    Corrupt,
}

/// A fault, or the end of one. One that does not apply to the host's state has no effect.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Kills the process. Its writes survive, and its connections close.
    Kill(HostIndex),
    /// Kills an agent just after this many more writes, in the middle of its outputs.
    KillAfterWrites(HostIndex, u8),
    /// Shuts the host down in order: only its runtime directory is lost.
    Reboot(HostIndex),
    /// Cuts the power: unsynced writes and the runtime directory are lost, and no peer is told.
    PowerLoss(HostIndex),
    /// Starts the process.
    Restart(HostIndex),
    /// Freezes the process.
    Pause(HostIndex),
    /// Freezes the host, so that its monotonic clock stops too.
    Suspend(HostIndex),
    /// Resumes the process, which then reads what has queued up.
    Resume(HostIndex),
    /// Copies the data directory.
    BackUpDisk(HostIndex),
    /// Kills the process and damages its data directory.
    DamageDisk(HostIndex, DiskFault),
    /// Makes an agent's writes fail, or succeed again.
    SetDiskFull(HostIndex, bool),
    /// Sets the error of the wall clock, in milliseconds.
    JumpClock(HostIndex, i64),
    /// Starts a partition.
    Partition(Cut),
    /// Ends a partition.
    Heal(Cut),
    /// Sets the faults of all datagrams.
    SetDatagramFaults(DatagramFaults),
    /// Blocks the host's inbound connections and leaves its outbound ones working, or ends that.
    SetPortBlocked(HostIndex, bool),
    /// Silently drops the host's datagrams that need a larger packet than this.
    SetMtu(HostIndex, usize),
}

impl Simulation {
    /// Injects `fault` now.
    pub fn inject_fault(&mut self, fault: Fault) {
        self.write_trace(format_args!("fault: {fault:?}"));
        match fault {
            Fault::Kill(host) => self.stop_process(host, false),
            Fault::KillAfterWrites(host, count) => {
                self.get_host_mut(host).remaining_write_count = Some(count);
            }
            Fault::Reboot(host) => self.stop_host(host, false),
            Fault::PowerLoss(host) => self.stop_host(host, true),
            Fault::Restart(host) => {
                self.get_host_mut(host).remaining_write_count = None;
                if !self.get_host(host).is_started() {
                    self.start_process(host);
                }
            }
            Fault::Pause(host) | Fault::Suspend(host) => {
                if self.is_running(host) {
                    self.interrupt_operations(host);
                    let suspended_at = (fault == Fault::Suspend(host)).then_some(self.now());
                    let state = self.get_host_mut(host);
                    (state.deferred_inputs, state.suspended_at) = (Some(Vec::new()), suspended_at);
                }
            }
            Fault::Resume(host) => self.resume_process(host),
            Fault::BackUpDisk(host) => {
                self.get_host_mut(host).agent_backup = self.get_host(host).agent_disk.clone();
            }
            Fault::DamageDisk(host, damage) => self.damage_disk(host, damage),
            Fault::SetDiskFull(host, is_full) => {
                let state = self.get_host_mut(host);
                state.disk_fault_count += 1;
                state.is_disk_full = is_full;
            }
            Fault::JumpClock(host, offset_ms) => {
                self.get_host_mut(host).wall_clock_offset_ms = offset_ms;
            }
            Fault::SetPortBlocked(host, true) => drop(self.network.blocked_ports.insert(host)),
            Fault::SetPortBlocked(host, false) => drop(self.network.blocked_ports.remove(&host)),
            Fault::SetMtu(host, mtu) => drop(self.network.mtus.insert(host, mtu)),
            Fault::Partition(cut) => self.network.cuts.push(cut),
            Fault::Heal(cut) => self.network.cuts.retain(|other| *other != cut),
            Fault::SetDatagramFaults(faults) => self.network.datagram_faults = faults,
        }
        self.lower_reachable_revisions();
    }

    /// Cuts each of `groups` off from all other hosts, in a fleet of any size, until the next call.
    pub fn set_isolated_groups(&mut self, groups: Vec<BTreeSet<HostIndex>>) {
        self.network.isolated_groups = groups;
    }

    fn resume_process(&mut self, host: HostIndex) {
        let now = self.now();
        let state = self.get_host_mut(host);
        state.start_time += now - state.suspended_at.take().unwrap_or(now);
        if let Process::Replica(replica) = &mut state.process {
            replica.start_time = state.start_time;
        }
        for input in state.deferred_inputs.take().into_iter().flatten() {
            self.deliver_input(host, input);
        }
    }

    fn interrupt_operations(&mut self, host: HostIndex) {
        if let Process::Agent(agent) = &self.hosts[usize::from(host)].process {
            for index in agent.pending_operations.values() {
                self.history.operations[*index].is_interrupted = true;
            }
        }
    }

    fn stop_process(&mut self, host: HostIndex, is_silent: bool) {
        self.interrupt_operations(host);
        self.network
            .close_connections(&mut self.scheduler, host, is_silent);
        let state = &mut self.hosts[usize::from(host)];
        (
            state.process,
            state.deferred_inputs,
            state.suspended_at,
            state.remaining_write_count,
        ) = (Process::Stopped, None, None, None);
        state.disk_fault_count += u32::from(state.is_disk_full);
        if let Some(timer) = state.timer.take() {
            self.scheduler.cancel_task(timer);
        }
        // The failure counts even if the host restarts before the next tick.
        for agent in self.config.agents() {
            let is_connected = self.is_connected(agent);
            if let Some(observation) = self.find_last_observation(agent) {
                observation.is_connected &= is_connected;
                observation.attacked_mask *= u64::from(agent != host);
            }
        }
    }

    fn stop_host(&mut self, host: HostIndex, is_power_loss: bool) {
        self.stop_process(host, is_power_loss);
        let state = self.get_host_mut(host);
        state.reboot_count += 1;
        (
            state.agent_disk.mark,
            state.mark_revision,
            state.is_mark_confirmed,
        ) = Default::default();
        if is_power_loss {
            state.replica_disk.discard_unsynced_entries();
            let synced_count = state.synced_record_count;
            self.truncate_records(host, synced_count);
        }
    }

    fn truncate_records(&mut self, host: HostIndex, min_count: usize) {
        let records = &mut self.hosts[usize::from(host)].agent_disk.records;
        records.truncate(
            self.scheduler
                .rng
                .random_range(0..=records.len())
                .max(min_count),
        );
    }

    fn damage_disk(&mut self, host: HostIndex, damage: DiskFault) {
        self.stop_process(host, false);
        let restores_mark = self.config.planted_bug == Some(PlantedBug::ResurrectedRule);
        let state = self.get_host_mut(host);
        state.disk_fault_count += 1;
        state.replica_disk = ReplicaDisk::default();
        (state.replica_disk.is_learner, state.catch_up_rank) = (true, None);
        let mark = state.agent_disk.mark.clone();
        match damage {
            DiskFault::Wipe => {
                state.agent_disk = StoredState {
                    mark,
                    ..StoredState::default()
                }
            }
            DiskFault::RestoreBackup if restores_mark => {
                state.agent_disk = state.agent_backup.clone();
            }
            DiskFault::RestoreBackup => {
                state.agent_disk = StoredState {
                    mark,
                    ..state.agent_backup.clone()
                }
            }
            DiskFault::Corrupt => self.truncate_records(host, 0),
        }
        let state = self.get_host_mut(host);
        state.synced_record_count = state.agent_disk.records.len();
    }
}
