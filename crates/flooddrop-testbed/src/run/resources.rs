//! A process's memory, disk and file descriptors, from procfs.

use std::fs;
use std::path::Path;

use walkdir::WalkDir;

use crate::record::Resources;

/// Returns `None` if the process is gone.
pub(crate) fn read_resident_bytes(pid: u32) -> Option<u64> {
    let statm = fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
    let page_count: u64 = statm.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}

/// Returns `None` if the process is gone.
pub(super) fn read_resources(pid: u32, data_directory: &Path) -> Option<Resources> {
    let entries = WalkDir::new(data_directory)
        .into_iter()
        .filter_map(|entry| entry.ok()?.metadata().ok());
    Some(Resources {
        resident_bytes: read_resident_bytes(pid)?,
        disk_bytes: entries
            .filter(walkdir::Metadata::is_file)
            .map(|metadata| metadata.len())
            .sum(),
        file_descriptor_count: fs::read_dir(format!("/proc/{pid}/fd")).ok()?.count() as u64,
    })
}
