//! The operating system's clock, boot ID, file versions and termination signals.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use flooddrop_config::Emulation;
use tokio::signal::unix::{SignalKind, signal};

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// Reads the system clock without a node's emulated offset, in milliseconds since the Unix epoch.
pub fn read_system_unix_ms() -> u64 {
    Emulation::default().read_unix_ms()
}

/// Returns an ID that changes at each boot, or an empty string if procfs is not mounted.
///
/// A high-water mark is never synced. If its directory is on a disk, a power loss can leave an old
/// mark, so each mark stores this ID. Without procfs, the directory must be cleared at boot.
pub fn read_boot_id() -> String {
    std::fs::read_to_string(BOOT_ID_PATH).unwrap_or_default()
}

/// A file's inode, size and modification time.
pub type FileVersion = (u64, u64, SystemTime);

/// Returns a value that changes when the file at `path` is written or replaced.
pub fn read_file_version(path: &Path) -> Option<FileVersion> {
    let metadata = path.metadata().ok()?;
    Some((metadata.ino(), metadata.len(), metadata.modified().ok()?))
}

/// Installs handlers for SIGINT and SIGTERM at once, and returns a future that completes on either
/// signal. Must be called inside a Tokio runtime.
pub fn register_termination_signals() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
