//! The agent's files. All but the baseline are synced, and no failure here stops filtering.

mod file_names;
mod mark;
pub mod record_file;
#[cfg(test)]
mod tests;
mod writer;

use std::path::Path;

use bytes::Bytes;
use flooddrop_node::StoredState;

use self::file_names::{
    BASELINE_FILE, OVERRIDES_COPY_FILE, OVERRIDES_FILE, PEER_ADDRESSES_FILE, RULES_FILE,
    TOMBSTONES_FILE,
};
pub(crate) use self::mark::MarkFile;
pub use self::record_file::read_valid_records;
pub use self::writer::WriteQueue;
pub(crate) use self::writer::{WriteSequence, run_storage_writer};

/// Reads what earlier processes stored, leaving out whatever is unreadable or corrupt.
pub(crate) fn load_stored_state(data_directory: &Path, runtime_directory: &Path) -> StoredState {
    StoredState {
        records: read_valid_records(&data_directory.join(RULES_FILE)),
        mark: MarkFile::new(runtime_directory).read_mark(),
        overrides: read_overrides(data_directory),
        peer_addresses: read_valid_records(&data_directory.join(PEER_ADDRESSES_FILE)).pop(),
        tombstones: read_valid_records(&data_directory.join(TOMBSTONES_FILE)).pop(),
        baseline: read_valid_records(&data_directory.join(BASELINE_FILE)).pop(),
    }
}

/// Returns the overrides from their file or else its copy, or empty bytes if one exists and neither is readable.
fn read_overrides(data_directory: &Path) -> Option<Bytes> {
    let read_record = |name| read_valid_records(&data_directory.join(name)).pop();
    let names = [OVERRIDES_FILE, OVERRIDES_COPY_FILE];
    let has_file = names.iter().any(|name| data_directory.join(name).is_file());
    has_file.then(|| names.into_iter().find_map(read_record).unwrap_or_default())
}
