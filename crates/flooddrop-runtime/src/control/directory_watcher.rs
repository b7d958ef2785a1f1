//! Derives the aggregators, hubs and seeds from the log's directory or, until the log has one, from
//! `directory.json`.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::thread;
use std::time::Duration;

use flooddrop_config::{FleetDirectory, select_seeds};
use flooddrop_core::{MonotonicTime, Role, SiteId};
use flooddrop_enrollment::build_fleet_directory;
use flooddrop_log::{LogState, Roster};
use flooddrop_net::host::{FileVersion, read_file_version};
use flooddrop_node::{FleetLayout, Node};

use crate::context::AgentContext;

/// The file changes only when an operator changes the inventory. It is also the least time between
/// two readings of the log's directory, so that many enrollments cost an agent no more than one.
const CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// What the control thread needs of the directory.
#[derive(Default)]
pub(super) struct DirectoryContent {
    layout: FleetLayout,
    seeds: Vec<SocketAddr>,
    pub(super) host_addresses: Vec<IpAddr>,
}

impl DirectoryContent {
    fn new(directory: &FleetDirectory, own_site: SiteId) -> Self {
        let sites = directory.sites.iter().filter(|site| site.id == own_site);
        Self {
            layout: FleetLayout::new(directory.iter_aggregator_rankings())
                .with_hint_receivers(directory.list_hint_receivers())
                .with_hub_sites(directory.rank_hub_sites(FleetDirectory::HUB_COUNT)),
            seeds: select_seeds(sites.flat_map(|site| site.iter_endpoints(Role::Agent))),
            host_addresses: (directory.iter_hosts().map(|(_, host)| host.address.ip())).collect(),
        }
    }

    pub(super) fn apply_to_node(&self, node: &mut Node, now: MonotonicTime) {
        node.set_fleet_layout(now, &self.layout);
        node.set_listed_seeds(&self.seeds);
    }
}

/// A thread of its own reads the directory: a disk can stall, and 18,000 hosts take long to rank.
pub(super) struct DirectoryWatcher {
    contents: Receiver<DirectoryContent>,
    /// Dropping it ends the thread.
    rosters: Sender<Roster>,
}

impl DirectoryWatcher {
    /// Returns a watcher and the first content. An agent without any protects only its own site.
    pub(super) fn new(context: &AgentContext, state: &LogState) -> (Self, DirectoryContent) {
        let (path, site) = (
            &context.config.directory_file,
            context.config.node.identity.site,
        );
        let (file_version, roster) = (read_file_version(path), publish_roster(context, state));
        let directory = (roster.as_ref().map(build_fleet_directory)).or_else(|| load_file(path));
        let ((content_sender, contents), (rosters, receiver)) =
            (mpsc::sync_channel(0), mpsc::channel());
        let reader = Reader {
            path: roster.is_none().then(|| path.clone()),
            file_version,
            applied_version: (directory.as_ref().filter(|_| roster.is_none())).map(|it| it.version),
            site,
            rosters: receiver,
            contents: content_sender,
        };
        let builder = thread::Builder::new().name("directory".into());
        if let Err(error) = builder.spawn(move || reader.run_loop()) {
            tracing::error!(%error, "a change of the directory takes effect only after a restart");
        }
        let watcher = Self { contents, rosters };
        let first = directory.map(|directory| DirectoryContent::new(&directory, site));
        (watcher, first.unwrap_or_default())
    }

    /// Notes any change of the directory in `state`, and returns the content of an earlier one.
    pub(super) fn poll_content(
        &mut self,
        context: &AgentContext,
        state: &LogState,
    ) -> Option<DirectoryContent> {
        if let Some(roster) = publish_roster(context, state) {
            drop(self.rosters.send(roster));
        }
        self.contents.try_recv().ok()
    }
}

/// Returns the roster of `state`, unless the other threads have it already.
fn publish_roster(context: &AgentContext, state: &LogState) -> Option<Roster> {
    let epoch = state.cursor().epoch;
    if matches!(&*context.roster.borrow(), Some((it, other)) if *other == epoch && it.is_current(state))
    {
        return None;
    }
    let roster = state.copy_roster()?;
    (context.network).set_intermediates(&roster.directory.keys.issuer_certificates);
    context.roster.send_replace(Some((roster.clone(), epoch)));
    Some(roster)
}

struct Reader {
    /// `None` once the log has a directory.
    path: Option<PathBuf>,
    file_version: Option<FileVersion>,
    /// The version of the inventory that the node has, while it has one from the file.
    applied_version: Option<u64>,
    site: SiteId,
    rosters: Receiver<Roster>,
    contents: SyncSender<DirectoryContent>,
}

impl Reader {
    fn run_loop(mut self) {
        while let Some(directory) = self.wait_for_directory() {
            let content = DirectoryContent::new(&directory, self.site);
            drop(directory);
            if self.contents.send(content).is_err() {
                return;
            }
            thread::sleep(CHECK_INTERVAL);
        }
    }

    /// Returns `None` once the watcher is dropped.
    fn wait_for_directory(&mut self) -> Option<FleetDirectory> {
        let roster = loop {
            let Some(path) = &self.path else {
                break self.rosters.recv().ok()?;
            };
            match self.rosters.recv_timeout(CHECK_INTERVAL) {
                // A starting fleet need not rank the same hosts twice.
                Ok(roster)
                    if self
                        .applied_version
                        .is_some_and(|it| roster.is_inventory(it)) =>
                {
                    self.path = None;
                }
                Ok(roster) => break roster,
                Err(RecvTimeoutError::Disconnected) => return None,
                Err(RecvTimeoutError::Timeout) => {
                    let previous =
                        std::mem::replace(&mut self.file_version, read_file_version(path));
                    if previous != self.file_version
                        && let Some(directory) = load_file(path)
                    {
                        self.applied_version = Some(directory.version);
                        return Some(directory);
                    }
                }
            }
        };
        self.path = None;
        Some(build_fleet_directory(
            &self.rosters.try_iter().last().unwrap_or(roster),
        ))
    }
}

/// An enrolled agent has no file, and neither has one of a large inventory.
fn load_file(path: &Path) -> Option<FleetDirectory> {
    (path.exists().then(|| FleetDirectory::load(path))?)
        .inspect_err(
            |error| tracing::error!(%error, "the exchange between sites cannot use this directory"),
        )
        .ok()
}
