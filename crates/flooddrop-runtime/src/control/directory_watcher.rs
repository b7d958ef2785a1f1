//! Reads the aggregators and hubs from `directory.json`, at the start and whenever the file is replaced.

use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::thread;

use flooddrop_config::FleetDirectory;
use flooddrop_net::host::read_file_version;
use flooddrop_node::FleetLayout;

/// A thread of its own reads the file: a disk can stall, and 18,000 hosts take long to parse. The
/// channel has no buffer, so that thread checks once per poll, and ends with the watcher.
pub(super) struct DirectoryWatcher(Receiver<Option<FleetLayout>>);

impl DirectoryWatcher {
    /// Returns a watcher of `path`, and the current layout. An agent without one protects only its own site.
    pub(super) fn new(path: &Path) -> (Self, FleetLayout) {
        let (path, mut file_version) = (path.to_owned(), read_file_version(path));
        let (layout, (sender, receiver)) = (load_layout(&path), mpsc::sync_channel(0));
        let watch_file = move || {
            let mut new_layout = None;
            while sender.send(new_layout).is_ok() {
                let previous = std::mem::replace(&mut file_version, read_file_version(&path));
                new_layout = (previous != file_version)
                    .then(|| load_layout(&path))
                    .flatten();
            }
        };
        if let Err(error) = thread::Builder::new()
            .name("directory".into())
            .spawn(watch_file)
        {
            tracing::error!(%error, "a new directory.json takes effect only after a restart");
        }
        (Self(receiver), layout.unwrap_or_default())
    }

    /// Returns the layout of a new file, at the second call after its change. An invalid file yields none.
    pub(super) fn poll_layout(&self) -> Option<FleetLayout> {
        self.0.try_recv().ok()?
    }
}

fn load_layout(path: &Path) -> Option<FleetLayout> {
    FleetDirectory::load(path)
        .inspect_err(
            |error| tracing::error!(%error, "the exchange between sites cannot use this directory"),
        )
        .map(|directory| {
            FleetLayout::new(directory.iter_aggregator_rankings())
                .with_hub_sites(directory.rank_hub_sites(FleetDirectory::HUB_COUNT))
        })
        .ok()
}
