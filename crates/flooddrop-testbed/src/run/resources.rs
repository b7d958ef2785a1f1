//! Memory, disk, file descriptors and CPU load, from procfs.

use std::fs;
use std::path::Path;

use walkdir::WalkDir;

use flooddrop_scenario::record::{CpuTime, HostCounters, Resources};

#[derive(Clone, Copy, Default)]
pub(crate) struct MemoryUsage {
    pub(crate) resident_bytes: u64,
    /// Without the pages of files and of shared memory.
    pub(crate) private_bytes: u64,
}

/// Returns `None` if the process is gone.
pub(crate) fn read_memory_usage(pid: u32) -> Option<MemoryUsage> {
    let statm = fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
    let page_counts = statm.split(' ').map_while(|column| column.parse().ok());
    let sizes: Vec<_> = page_counts
        .map(|count: u64| count * rustix::param::page_size() as u64)
        .collect();
    let [_, resident_bytes, shared_bytes] = *sizes.first_chunk()?;
    Some(MemoryUsage {
        resident_bytes,
        private_bytes: resident_bytes.saturating_sub(shared_bytes),
    })
}

/// Returns `None` if the process is gone.
pub(super) fn read_resources(pid: u32, data_directory: &Path) -> Option<Resources> {
    let entries = WalkDir::new(data_directory)
        .into_iter()
        .filter_map(|entry| entry.ok()?.metadata().ok());
    Some(Resources {
        resident_bytes: read_memory_usage(pid)?.resident_bytes,
        disk_bytes: entries
            .filter(walkdir::Metadata::is_file)
            .map(|metadata| metadata.len())
            .sum(),
        file_descriptor_count: fs::read_dir(format!("/proc/{pid}/fd")).ok()?.count() as u64,
    })
}

pub(super) fn is_on_tmpfs(path: &Path) -> bool {
    /// From `statfs(2)`.
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    rustix::fs::statfs(path).is_ok_and(|status| status.f_type == TMPFS_MAGIC)
}

/// Reads what all cores and the network of this host have done, whichever processes used them.
pub(super) fn read_host_counters() -> Option<HostCounters> {
    /// In `/proc/net/dev`, eight columns of what an interface has received come first.
    const SENT_BYTES_COLUMN: usize = 8;
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let columns = stat.split_whitespace().skip(1);
    let ticks: Vec<f64> = columns.map_while(|column| column.parse().ok()).collect();
    let [user, nice, system, idle, iowait, irq, softirq, steal] = *ticks.first_chunk()?;
    let devices = fs::read_to_string("/proc/net/dev").ok()?;
    let sent_bytes = devices.lines().filter_map(|line| {
        let (_, columns) = line
            .split_once(':')
            .filter(|(name, _)| name.trim() != "lo")?;
        let column = columns.split_whitespace().nth(SENT_BYTES_COLUMN)?;
        column.parse().ok()
    });
    Some(HostCounters {
        cpu_ticks: CpuTime {
            computing: user + nice + system,
            network: irq + softirq,
            disk: iowait,
            stolen: steal,
            waiting: idle,
        },
        sent_bytes: sent_bytes.max().unwrap_or(0),
    })
}
