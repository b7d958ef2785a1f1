//! The high-water mark: how far this replica had written when it last acknowledged anything.
//!
//! A restored backup is a valid log file, so the disk cannot validate itself. The mark lies in the
//! runtime directory, which survives a process restart and is in no backup.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use flooddrop_net::host::read_boot_id;
use serde::{Deserialize, Serialize};

use super::format::{FilePosition, Identity, StoredLog, append_frame, split_frame};

const MARK_FILE_NAME: &str = "replica.mark";
const MARK_FILE_BYTES: usize = 256;
const MARK_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct MarkRecord<'a> {
    version: u32,
    boot_id: &'a str,
    identity: Identity,
    position: FilePosition,
}

pub(crate) struct HighWaterMark {
    file: File,
    boot_id: String,
}

impl HighWaterMark {
    pub(crate) fn open(runtime_directory: &Path) -> io::Result<Self> {
        Self::open_with_boot_id(runtime_directory, read_boot_id())
    }

    pub(crate) fn open_with_boot_id(runtime_directory: &Path, boot_id: String) -> io::Result<Self> {
        fs::create_dir_all(runtime_directory)?;
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(runtime_directory.join(MARK_FILE_NAME))?;
        Ok(Self { file, boot_id })
    }

    /// Whether `log` holds every write that its node ID has acknowledged.
    pub(crate) fn validates_log(&self, log: &StoredLog) -> bool {
        let mut bytes = [0; MARK_FILE_BYTES];
        self.file.read_exact_at(&mut bytes, 0).is_ok()
            && split_frame(&bytes)
                .and_then(|(body, _)| postcard::from_bytes::<MarkRecord>(body).ok())
                .is_some_and(|mark| {
                    mark.version == MARK_VERSION
                        && mark.boot_id == self.boot_id
                        && mark.identity == log.identity
                        && mark.position <= log.end
                })
    }

    pub(super) fn set_position(
        &self,
        identity: Identity,
        position: FilePosition,
    ) -> io::Result<()> {
        let mark = MarkRecord {
            version: MARK_VERSION,
            boot_id: &self.boot_id,
            identity,
            position,
        };
        let mut bytes = Vec::with_capacity(MARK_FILE_BYTES);
        append_frame(&mut bytes, &mark)?;
        bytes.resize(MARK_FILE_BYTES, 0);
        self.file.write_all_at(&bytes, 0)
    }

    /// Retires the current node ID for good, even if its complete disk reappears.
    pub(crate) fn clear(&self) -> io::Result<()> {
        self.file.set_len(0)
    }
}
