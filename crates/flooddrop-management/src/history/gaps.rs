//! The times in which this server's history lacks revisions of the log, however few.

use std::io;
use std::path::{Path, PathBuf};

use flooddrop_core::Revision;
use flooddrop_runtime::record_file::{read_valid_records, replace_file, sync_path};
use serde::{Deserialize, Serialize};

use super::omissions::{Intervals, add_interval, find_first_overlap};
use super::search::HistorySearch;

const FILE_NAME: &str = "gaps";

/// The Unix time and the revision of an event.
pub(super) type LogPosition = (u64, Revision);

#[derive(Clone, Default, Serialize, Deserialize)]
struct StoredGaps {
    intervals: Intervals,
    /// The last event before the last orderly stop. The entries do not show it if it is a renewal.
    stop_position: Option<LogPosition>,
}

pub(super) struct Gaps {
    path: PathBuf,
    /// `None` until the first process of a release after 0.3.0 has had an event.
    stored: Option<StoredGaps>,
}

impl Gaps {
    pub(super) fn open_directory(directory: &Path) -> Self {
        let path = directory.join(FILE_NAME);
        let payload = read_valid_records(&path).pop();
        let stored = payload.and_then(|it| postcard::from_bytes(&it).ok());
        // Anything may be missing if the file is corrupt.
        let build_unknown = || StoredGaps {
            intervals: vec![0..=flooddrop_net::host::read_system_unix_ms()],
            stop_position: None,
        };
        Self {
            stored: stored.or_else(|| path.is_file().then(build_unknown)),
            path,
        }
    }

    pub(super) fn get_stop_position(&self) -> Option<LogPosition> {
        self.stored.as_ref()?.stop_position
    }

    pub(super) fn record_stop(&mut self, position: LogPosition) -> io::Result<()> {
        if self.get_stop_position() == Some(position) {
            return Ok(());
        }
        self.update_file(|stored| stored.stop_position = Some(position))
    }

    /// Records that the history resumes at `end_ms`, after a gap since `start_ms` if that is given.
    pub(super) fn record_gap(&mut self, start_ms: Option<u64>, end_ms: u64) -> io::Result<()> {
        match (&self.stored, start_ms) {
            // Release 0.3.0 stored no stop position, so its last renewals would look like a gap.
            (None, _) => self.update_file(|_| {}),
            (_, None) => Ok(()),
            (_, Some(start_ms)) => self.update_file(|stored| {
                add_interval(&mut stored.intervals, &(start_ms.min(end_ms)..=end_ms), 0);
            }),
        }
    }

    fn update_file(&mut self, update: impl FnOnce(&mut StoredGaps)) -> io::Result<()> {
        let mut stored = self.stored.clone().unwrap_or_default();
        update(&mut stored);
        let payload = postcard::to_vec(&stored).expect("every sequence has a known length");
        replace_file(&self.path, &payload, sync_path)?;
        self.stored = Some(stored);
        Ok(())
    }

    /// Returns the earliest Unix time of a missing change that may belong in the answer to `search`.
    pub(super) fn find_first_gap(&self, search: &HistorySearch) -> Option<u64> {
        find_first_overlap([&self.stored.as_ref()?.intervals; 2], search)
    }
}
