//! A site's process. Each server has a thread, so that the kernel shares the cores fairly while
//! one of them loads a snapshot. The process answers each [`SiteCommand`] with one line of JSON.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flooddrop_config::{AgentConfig, NodeConfig};
use flooddrop_core::{Endpoint, PeerIdentity};
use flooddrop_log::ClientEvent;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::writer::{Load, WriteRecord, Writer};
use crate::fanout::receipts::build_runtime;
use crate::fanout::rule_log::{ConnectedClient, TrafficCounts};
use crate::process::{read_clock, read_json_line};

#[derive(Serialize, Deserialize)]
pub(super) struct SiteSettings {
    /// The last server writes.
    pub(super) config_files: Vec<PathBuf>,
    pub(super) members: Vec<Endpoint>,
    pub(super) hub_sites: Vec<Vec<Endpoint>>,
    pub(super) token: String,
}

/// The answer is an array with one element for each server.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum SiteCommand {
    /// Starts the servers with empty states. It must be the first command.
    Start,
    SetLoad(Load),
    /// Returns a [`ServerStatus`].
    GetStatus,
    /// Checks the saved writes, and returns the [`ServerRecords`] since the last time.
    TakeRecords,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ServerStatus {
    pub(super) identity: PeerIdentity,
    pub(super) revision: u64,
    pub(super) upstream: Option<PeerIdentity>,
    /// Whether every scheduled write has been answered.
    pub(super) is_idle: bool,
    pub(super) last_saved_revision: u64,
}

/// What a server did in one second.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Activity {
    pub(super) traffic: TrafficCounts,
    pub(super) batches: u64,
    pub(super) snapshots: u64,
    /// Changes from one upstream outside the site to any other.
    pub(super) source_changes: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ServerRecords {
    /// Each revision that the server reached, its running hash, and the time in microseconds.
    pub(super) positions: Vec<(u64, u64, u64)>,
    /// By the second of the machine's monotonic clock.
    pub(super) activities: BTreeMap<u64, Activity>,
    pub(super) writes: Vec<WriteRecord>,
}

type CommandQueue = UnboundedReceiver<(SiteCommand, Sender<Value>)>;

struct Server {
    identity: PeerIdentity,
    connection: ConnectedClient,
    writer: Writer,
    is_writing: bool,
    revision: u64,
    upstream: Option<PeerIdentity>,
    records: ServerRecords,
}

impl Server {
    /// Returns the current second's activity, with the traffic that preceded this call.
    fn get_activity(&mut self) -> &mut Activity {
        let activities = &mut self.records.activities;
        let activity = activities.entry(read_clock().as_secs()).or_default();
        activity.traffic += std::mem::take(&mut self.connection.traffic.counts);
        activity
    }

    fn handle_event(&mut self, event: ClientEvent) -> Result<()> {
        let cursor = match event {
            ClientEvent::Batch {
                cursor, changes, ..
            } => {
                let revisions = changes.iter().map(|change| change.revision.0);
                ensure!(
                    revisions.eq(self.revision + 1..=cursor.revision.0),
                    "the batch up to revision {} does not continue from {}",
                    cursor.revision.0,
                    self.revision
                );
                self.get_activity().batches += 1;
                cursor
            }
            ClientEvent::Snapshot { cursor, .. } => {
                ensure!(
                    cursor.revision.0 >= self.revision,
                    "a snapshot of revision {} replaced revision {}",
                    cursor.revision.0,
                    self.revision
                );
                self.get_activity().snapshots += 1;
                cursor
            }
            ClientEvent::Reply { id, reply } => return self.writer.handle_reply(id, reply),
            _ => return Ok(()),
        };
        self.revision = cursor.revision.0;
        let time_us = read_clock().as_micros().try_into()?;
        (self.records.positions).push((self.revision, cursor.hash, time_us));
        if let Some(upstream) = self.get_upstream() {
            let previous = self.upstream.replace(upstream);
            let is_change = previous.is_some_and(|previous| {
                previous != upstream && previous.site != self.identity.site
            });
            self.get_activity().source_changes += u64::from(is_change);
        }
        Ok(())
    }

    fn get_upstream(&self) -> Option<PeerIdentity> {
        let connection = &self.connection;
        connection
            .client
            .get_status(connection.read_time())
            .upstream
    }

    fn execute_command(&mut self, command: SiteCommand) -> Result<Value> {
        Ok(match command {
            SiteCommand::SetLoad(load) if self.is_writing => {
                self.writer.set_load(load);
                Value::Null
            }
            SiteCommand::Start | SiteCommand::SetLoad(_) => Value::Null,
            SiteCommand::GetStatus => json!(ServerStatus {
                identity: self.identity,
                revision: self.revision,
                upstream: self.get_upstream(),
                is_idle: self.writer.is_idle(),
                last_saved_revision: (self.writer.records.iter())
                    .filter_map(|write| write.outcome.ok())
                    .max()
                    .unwrap_or(0),
            }),
            SiteCommand::TakeRecords => {
                (self.writer).check_saved_writes(self.connection.client.state())?;
                self.records.writes = std::mem::take(&mut self.writer.records);
                json!(std::mem::take(&mut self.records))
            }
        })
    }

    async fn run(mut self, mut commands: CommandQueue) -> Result<()> {
        loop {
            self.writer.submit_due_writes(&mut self.connection);
            self.get_activity();
            let now = read_clock();
            let next_second = Duration::from_secs(now.as_secs() + 1);
            let next_write = self.writer.get_next_write_time().unwrap_or(next_second);
            tokio::select! {
                biased;
                command = commands.recv() => {
                    let Some((command, answers)) = command else { return Ok(()) };
                    answers.send(self.execute_command(command)?)?;
                }
                event = self.connection.wait_for_event() => self.handle_event(event)?,
                () = tokio::time::sleep(next_write.min(next_second).saturating_sub(now)) => {}
            }
        }
    }
}

fn run_server(
    node: NodeConfig,
    settings: &SiteSettings,
    is_writing: bool,
    mut commands: CommandQueue,
) -> Result<()> {
    build_runtime()?.block_on(async {
        let (_, answers) = commands.recv().await.context("the site has ended")?;
        let identity = node.identity;
        let mut connection = ConnectedClient::connect(node, &settings.members)?;
        (connection.client).set_hub_sites(connection.read_time(), &settings.hub_sites);
        let server = Server {
            identity,
            connection,
            writer: Writer::new(settings.token.as_str().into(), identity.site.0),
            is_writing,
            revision: 0,
            upstream: None,
            records: ServerRecords::default(),
        };
        answers.send(Value::Null)?;
        server.run(commands).await
    })
}

pub(crate) fn run_site() -> Result<()> {
    let settings: SiteSettings = read_json_line(std::io::stdin().lock())?;
    std::thread::scope(|scope| {
        let mut queues = Vec::new();
        for (index, config_file) in settings.config_files.iter().enumerate() {
            let (node, settings) = (AgentConfig::load(config_file)?.node, &settings);
            let (queue, commands) = unbounded_channel();
            queues.push(queue);
            scope.spawn(move || {
                let (identity, is_writing) =
                    (node.identity, index + 1 == settings.config_files.len());
                if let Err(error) = run_server(node, settings, is_writing, commands) {
                    eprintln!("{identity} failed: {error:#}");
                    std::process::exit(1);
                }
            });
        }
        println!("[]");
        loop {
            let command: SiteCommand = read_json_line(std::io::stdin().lock())?;
            let mut answers = Vec::new();
            for queue in &queues {
                let (sender, answer) = std::sync::mpsc::channel();
                let sent = queue.send((command.clone(), sender));
                sent.ok().context("a server has stopped")?;
                answers.push(answer.recv()?);
            }
            println!("{}", Value::Array(answers));
        }
    })
}
