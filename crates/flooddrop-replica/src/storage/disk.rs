//! The file operations that storage needs, behind a trait so that tests can cut the power.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use tokio::sync::watch;

const LOG_FILE_NAME: &str = "replica.log";
const TEMPORARY_FILE_NAME: &str = "replica.log.tmp";

/// A directory that holds the log file and at most one temporary file.
pub(crate) trait Disk: Send + Sync {
    /// Reads the whole log file. A missing file reads as empty.
    fn read_log_file(&self) -> io::Result<Vec<u8>>;
    /// Creates an empty temporary file, unlinking any earlier one.
    fn create_temporary_file(&self) -> io::Result<Box<dyn DiskFile>>;
    /// Renames the temporary file over the log file.
    fn rename_temporary_file(&self) -> io::Result<()>;
    /// Makes the rename durable.
    fn sync_directory(&self) -> io::Result<()>;
}

/// An append-only file.
pub(crate) trait DiskFile: Send {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()>;
    fn sync_file(&mut self) -> io::Result<()>;
}

/// A real directory, locked against a second process.
pub(crate) struct DataDirectory {
    path: PathBuf,
    handle: File,
    /// Dropped after the lock has been released.
    release_guard: watch::Sender<()>,
}

impl DataDirectory {
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        // The directory's own entry must be durable too.
        File::open(path.join(".."))?.sync_all()?;
        let handle = File::open(path)?;
        handle.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => io::Error::other("another process has locked it"),
            fs::TryLockError::Error(error) => error,
        })?;
        Ok(Self {
            path: path.to_owned(),
            handle,
            release_guard: watch::Sender::new(()),
        })
    }

    /// Returns a receiver that is closed once the directory is unlocked.
    pub(crate) fn watch_release(&self) -> watch::Receiver<()> {
        self.release_guard.subscribe()
    }
}

impl Drop for DataDirectory {
    fn drop(&mut self) {
        // Closing would leave the lock with a child process that has not yet called exec.
        drop(self.handle.unlock());
    }
}

impl Disk for DataDirectory {
    fn read_log_file(&self) -> io::Result<Vec<u8>> {
        ignore_not_found(fs::read(self.path.join(LOG_FILE_NAME)))
    }

    fn create_temporary_file(&self) -> io::Result<Box<dyn DiskFile>> {
        let path = self.path.join(TEMPORARY_FILE_NAME);
        ignore_not_found(fs::remove_file(&path))?;
        let file = File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?;
        Ok(Box::new(file))
    }

    fn rename_temporary_file(&self) -> io::Result<()> {
        fs::rename(
            self.path.join(TEMPORARY_FILE_NAME),
            self.path.join(LOG_FILE_NAME),
        )
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.handle.sync_all()
    }
}

impl DiskFile for File {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_all(bytes)
    }

    fn sync_file(&mut self) -> io::Result<()> {
        self.sync_data()
    }
}

/// Replaces the error for a missing file with the default value.
pub(crate) fn ignore_not_found<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}
