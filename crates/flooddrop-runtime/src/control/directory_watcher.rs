//! Reads the aggregators and hubs from `directory.json`, at the start and whenever the file is replaced.

use std::net::IpAddr;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use flooddrop_config::FleetDirectory;
use flooddrop_net::host::read_file_version;
use flooddrop_node::FleetLayout;

/// The file changes only when an operator changes the inventory.
const CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// What the control thread needs of the directory.
#[derive(Default)]
pub(super) struct DirectoryContent {
    pub(super) layout: FleetLayout,
    pub(super) host_addresses: Vec<IpAddr>,
}

/// A thread of its own reads the file: a disk can stall, and 18,000 hosts take long to parse.
pub(super) struct DirectoryWatcher {
    contents: Receiver<DirectoryContent>,
    /// Dropping it ends the thread.
    _stop_guard: Sender<()>,
}

impl DirectoryWatcher {
    /// Returns a watcher of `path`, and its content. An agent without one protects only its own site.
    pub(super) fn new(path: &Path) -> (Self, DirectoryContent) {
        let (path, mut file_version) = (path.to_owned(), read_file_version(path));
        let (content, (sender, receiver)) = (load_content(&path), mpsc::sync_channel(0));
        let (stop_guard, stop_receiver) = mpsc::channel();
        let watch_file = move || {
            while stop_receiver.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let previous = std::mem::replace(&mut file_version, read_file_version(&path));
                if previous != file_version
                    && let Some(new_content) = load_content(&path)
                {
                    drop(sender.send(new_content));
                }
            }
        };
        if let Err(error) = thread::Builder::new()
            .name("directory".into())
            .spawn(watch_file)
        {
            tracing::error!(%error, "a new directory.json takes effect only after a restart");
        }
        let watcher = Self {
            contents: receiver,
            _stop_guard: stop_guard,
        };
        (watcher, content.unwrap_or_default())
    }

    /// Returns the content of a new file. An invalid file yields none.
    pub(super) fn poll_content(&self) -> Option<DirectoryContent> {
        self.contents.try_recv().ok()
    }
}

fn load_content(path: &Path) -> Option<DirectoryContent> {
    FleetDirectory::load(path)
        .inspect_err(
            |error| tracing::error!(%error, "the exchange between sites cannot use this directory"),
        )
        .map(|directory| DirectoryContent {
            layout: FleetLayout::new(directory.iter_aggregator_rankings())
                .with_hint_receivers(directory.list_hint_receivers())
                .with_hub_sites(directory.rank_hub_sites(FleetDirectory::HUB_COUNT)),
            host_addresses: directory
                .iter_hosts()
                .map(|(_, host)| host.address.ip())
                .collect(),
        })
        .ok()
}
