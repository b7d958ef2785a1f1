//! The agent's files. None is synced, and no failure here stops filtering.

mod mark;
pub(crate) mod record_file;
mod writer;

use std::path::Path;

use bytes::Bytes;
use flooddrop_node::StoredState;

pub(crate) use self::mark::MarkFile;
pub(crate) use self::writer::{WriteQueue, WriteTicket, run_storage_writer};

const RULES_FILE: &str = "rules";
const LOCAL_STATE_FILE: &str = "local-state";
const BASELINE_FILE: &str = "baseline";
const MARK_FILE: &str = "high-water-mark";

/// Reads what earlier processes stored, leaving out whatever is unreadable or corrupt.
pub(crate) fn load_stored_state(data_directory: &Path, runtime_directory: &Path) -> StoredState {
    StoredState {
        records: read_valid_records(&data_directory.join(RULES_FILE)),
        mark: MarkFile::new(runtime_directory).read_mark(),
        local_state: read_valid_records(&data_directory.join(LOCAL_STATE_FILE)).pop(),
        baseline: read_valid_records(&data_directory.join(BASELINE_FILE)).pop(),
    }
}

fn read_valid_records(path: &Path) -> Vec<Bytes> {
    let contents = record_file::read_file(path).unwrap_or_else(|error| {
        tracing::warn!(path = %path.display(), %error, "ignoring an unreadable file");
        record_file::Contents::default()
    });
    if let Some(error) = contents.corruption {
        tracing::warn!(path = %path.display(), %error, "ignoring the rest of a corrupt file");
    }
    contents.records
}
