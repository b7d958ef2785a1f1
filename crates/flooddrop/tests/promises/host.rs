//! Faults of a node's host, which the preloaded `host_faults.c` emulates.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use crate::fleet::Node;
use crate::record::DiskState;

/// The offsets of the fields of `struct control`.
const SUSPENDED_NS_OFFSET: u64 = 0;
const DISK_STATE_OFFSET: u64 = 8;
const DATA_DIRECTORY_OFFSET: u64 = 16;

/// Compiles the library in `directory`, and returns its path.
pub(crate) fn build_preload_library(directory: &Path) -> PathBuf {
    let source_file = directory.join("host_faults.c");
    let library_file = source_file.with_extension("so");
    fs::write(&source_file, include_str!("host_faults.c")).unwrap();
    let mut command = Command::new("cc");
    command.args(["-shared", "-fPIC", "-O2", "-o"]);
    command.arg(&library_file).arg(source_file).arg("-ldl");
    assert!(command.status().unwrap().success(), "{command:?} failed");
    library_file
}

impl Node {
    fn open_control_file(&self) -> File {
        let path = self.config_file.with_added_extension("control");
        let file = File::options().read(true).write(true).open(&path);
        file.unwrap_or_else(|error| panic!("no preloaded library: {}: {error}", path.display()))
    }

    fn write_control_field(&self, offset: u64, value: &[u8]) {
        self.open_control_file()
            .write_all_at(value, offset)
            .unwrap();
    }

    pub(crate) fn register_data_directory(&self) {
        let path = self.data_directory.canonicalize().unwrap();
        self.write_control_field(DATA_DIRECTORY_OFFSET, path.as_os_str().as_bytes());
    }

    pub(crate) fn set_disk_state(&self, state: DiskState) {
        self.write_control_field(DISK_STATE_OFFSET, &(state as u64).to_ne_bytes());
    }

    /// Subtracts `duration` from the monotonic clock. The node must have been stopped for that long.
    pub(crate) fn add_suspended_time(&self, duration: Duration) {
        let mut bytes = [0; 8];
        let file = self.open_control_file();
        file.read_exact_at(&mut bytes, SUSPENDED_NS_OFFSET).unwrap();
        let total_ns = u64::from_ne_bytes(bytes) + u64::try_from(duration.as_nanos()).unwrap();
        self.write_control_field(SUSPENDED_NS_OFFSET, &total_ns.to_ne_bytes());
    }

    /// Returns the path and content of each file that a power loss would leave in the data directory.
    pub(crate) fn read_synced_files(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let directory = self.data_directory.with_added_extension("synced");
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        entries
            .filter(|entry| !entry.file_name().as_bytes().starts_with(b"."))
            .map(|entry| {
                let length_file = directory.join(format!(".{}", entry.metadata().unwrap().ino()));
                let synced_length = length_file.metadata().map_or(0, |metadata| metadata.len());
                let mut content = fs::read(entry.path()).unwrap();
                content.truncate(synced_length.try_into().unwrap());
                (self.data_directory.join(entry.file_name()), content)
            })
            .collect()
    }
}
