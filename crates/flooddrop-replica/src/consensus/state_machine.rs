//! openraft's state machine: the rule state lives in memory, and snapshots make it durable.

use std::io;

use bytes::Bytes;
use flooddrop_log::{Command, MachineSnapshot, StateMachine};
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use tokio::task::spawn_blocking;

use crate::service::ServiceHandle;
use crate::storage::{LogImage, Store};
use crate::types::{LogId, RaftSnapshot, Snapshot, SnapshotMeta, StoredMembership, TypeConfig};

/// Decodes a snapshot's state. That of a new log has no bytes.
pub(super) fn decode_machine(snapshot: Option<&Snapshot>) -> io::Result<StateMachine> {
    match snapshot.filter(|snapshot| !snapshot.state.is_empty()) {
        Some(snapshot) => StateMachine::decode(&snapshot.state).map_err(io::Error::other),
        None => Ok(StateMachine::default()),
    }
}

/// Returns the encoded state after every entry of `image`, whether known to be committed or not.
pub(crate) fn replay_log(image: &LogImage) -> anyhow::Result<Bytes> {
    let mut machine = decode_machine(image.snapshot.as_ref())?;
    for entry in image.iter_entries_after_snapshot() {
        if let EntryPayload::Normal(payload) = &entry.payload {
            machine.apply(&Command::decode(&payload.0)?);
        }
    }
    Ok(machine.build_snapshot().encode())
}

pub(crate) struct MachineAdapter {
    pub(super) service: ServiceHandle,
    pub(super) store: Store,
    /// The last applied entry and membership.
    pub(super) applied: SnapshotMeta,
}

impl RaftStateMachine<TypeConfig> for MachineAdapter {
    type SnapshotData = Bytes;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((
            self.applied.last_log_id,
            self.applied.last_membership.clone(),
        ))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let (mut commands, mut responders) = (Vec::new(), Vec::new());
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied.last_log_id = Some(entry.log_id);
            responders.extend(responder);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(payload) => commands.push(payload.0),
                EntryPayload::Membership(membership) => {
                    self.applied.last_membership =
                        StoredMembership::new(Some(entry.log_id), membership);
                }
            }
        }
        self.service
            .run_job(move |server, now| {
                commands
                    .iter()
                    .try_for_each(|command| server.apply(now, command))
            })
            .await?
            .map_err(io::Error::other)?;
        for responder in responders {
            responder.send(());
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        SnapshotBuilder {
            store: self.store.clone(),
            meta: self.applied.clone(),
            machine: self
                .service
                .run_job(|server, _| server.build_snapshot())
                .await
                .ok(),
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, state: Bytes) -> io::Result<()> {
        let (store, snapshot) = (
            self.store.clone(),
            Snapshot {
                meta: meta.clone(),
                state,
            },
        );
        let machine = spawn_blocking(move || {
            let machine = decode_machine(Some(&snapshot))?;
            store.save_snapshot(snapshot).map(|()| machine)
        })
        .await??;
        self.applied = meta.clone();
        self.service
            .run_job(|server, now| server.install_snapshot(now, machine))
            .await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot>> {
        Ok(self.store.snapshot().map(Into::into))
    }
}

pub(crate) struct SnapshotBuilder {
    store: Store,
    meta: SnapshotMeta,
    /// `None` if the service had stopped.
    machine: Option<MachineSnapshot>,
}

impl RaftSnapshotBuilder<TypeConfig> for SnapshotBuilder {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot> {
        let machine = self
            .machine
            .take()
            .ok_or_else(|| io::Error::other("no state to snapshot"))?;
        let (store, meta) = (self.store.clone(), self.meta.clone());
        spawn_blocking(move || {
            let snapshot = Snapshot {
                meta,
                state: machine.encode(),
            };
            drop(machine);
            store
                .save_snapshot(snapshot.clone())
                .map(|()| snapshot.into())
        })
        .await?
    }
}
