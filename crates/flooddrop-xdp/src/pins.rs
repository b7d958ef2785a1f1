//! Objects in the BPF file system, which outlive the process.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::lchown;
use std::path::{Path, PathBuf};

use crate::error::Context;
use crate::sys;

const BPF_FILE_SYSTEM_MAGIC: u32 = 0xcafe_4a11;
/// The start of every file name, so that other programs' objects in the directory are left alone.
const NAME_PREFIX: &str = "flooddrop-";

pub(crate) fn locate_object(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("{NAME_PREFIX}{name}"))
}

/// Without a directory, it finds nothing and keeps nothing.
pub(crate) struct Pins {
    /// The path, and the directory with an exclusive lock.
    directory: Option<(PathBuf, File)>,
    used_paths: BTreeSet<PathBuf>,
}

impl Pins {
    pub(crate) fn open(path: Option<&Path>) -> io::Result<Self> {
        let lock_directory = |path: &Path| {
            fs::create_dir_all(path)?;
            let directory = File::open(path)?;
            if u32::try_from(rustix::fs::fstatfs(&directory)?.f_type) != Ok(BPF_FILE_SYSTEM_MAGIC) {
                return Err(io::Error::other(
                    "it is not on a BPF file system; run `mount -t bpf bpf /sys/fs/bpf`",
                ));
            }
            directory
                .try_lock()
                .add_context("another process uses it")?;
            Ok((path.to_owned(), directory))
        };
        let directory = path.map(|path| {
            lock_directory(path).add_context(format_args!(
                "cannot use the pin directory {}",
                path.display()
            ))
        });
        Ok(Self {
            directory: directory.transpose()?,
            used_paths: BTreeSet::new(),
        })
    }

    pub(crate) fn is_persistent(&self) -> bool {
        self.directory.is_some()
    }

    pub(crate) fn get_directory(&self) -> Option<&Path> {
        Some(&self.directory.as_ref()?.0)
    }

    fn get_path(&self, name: &str) -> Option<PathBuf> {
        Some(locate_object(self.get_directory()?, name))
    }

    /// Gives the objects that this process has stored to `user_id`.
    pub(crate) fn change_owner(&self, user_id: u32) -> io::Result<()> {
        (self.used_paths.iter()).try_for_each(|path| lchown(path, Some(user_id), None))
    }

    /// Returns the object that an earlier process pinned as `name`.
    pub(crate) fn find_object(&self, name: &str) -> io::Result<Option<OwnedFd>> {
        let path = self.get_path(name).filter(|path| path.exists());
        path.map(|path| {
            sys::open_pinned_object(&path)
                .add_context(format_args!("cannot open {}", path.display()))
        })
        .transpose()
    }

    /// Pins `object` as `name`. That atomically replaces any object of this name.
    pub(crate) fn store_object(&mut self, name: &str, object: &OwnedFd) -> io::Result<()> {
        let Some((path, new_path)) = self.get_path(name).zip(self.get_path("new")) else {
            return Ok(());
        };
        drop(fs::remove_file(&new_path));
        sys::pin_object(object, &new_path)
            .and_then(|()| fs::rename(&new_path, &path))
            .add_context(format_args!("cannot pin {}", path.display()))?;
        self.used_paths.insert(path);
        Ok(())
    }

    pub(crate) fn remove_object(&self, name: &str) -> io::Result<()> {
        self.get_path(name)
            .filter(|path| path.exists())
            .map_or(Ok(()), |path| remove_pin(&path))
    }

    /// Returns the names of the pinned objects.
    pub(crate) fn list_names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in self
            .get_directory()
            .map(fs::read_dir)
            .transpose()?
            .into_iter()
            .flatten()
        {
            let file_name = entry?.file_name();
            let name = file_name
                .to_str()
                .and_then(|name| name.strip_prefix(NAME_PREFIX));
            names.extend(name.map(str::to_owned));
        }
        Ok(names)
    }

    /// Makes the objects whose name starts with `prefix` count as stored by this process.
    pub(crate) fn retain_objects(&mut self, prefix: &str) -> io::Result<()> {
        for name in self
            .list_names()?
            .iter()
            .filter(|it| it.starts_with(prefix))
        {
            self.used_paths.extend(self.get_path(name));
        }
        Ok(())
    }

    /// Removes the objects that this process has not stored, which detaches their programs.
    pub(crate) fn remove_unused_objects(&self) -> io::Result<()> {
        (self.list_names()?.iter())
            .filter_map(|name| self.get_path(name))
            .filter(|path| !self.used_paths.contains(path))
            .try_for_each(|path| remove_pin(&path))
    }
}

impl Drop for Pins {
    /// Closing would not release the lock while a starting child process shares the descriptor.
    fn drop(&mut self) {
        drop(self.directory.as_ref().map(|(_, file)| file.unlock()));
    }
}

fn remove_pin(path: &Path) -> io::Result<()> {
    // Removing a link's pin detaches it only later. This fails for any other object.
    drop(sys::open_pinned_object(path).and_then(|link| sys::detach_link(&link)));
    fs::remove_file(path)
}
