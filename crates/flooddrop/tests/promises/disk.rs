//! Backups of, and faults in, a node's directories.

use std::fs;
use std::path::{Path, PathBuf};

use rand::RngExt;
use rand::rngs::SmallRng;

use crate::fleet::Node;
use crate::record::Disk;

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries
        .map(|entry| entry.path())
        .flat_map(|path| {
            if path.is_dir() {
                list_files(&path)
            } else {
                vec![path]
            }
        })
        .collect()
}

pub(crate) fn clear_directory(directory: &Path) {
    if directory.exists() {
        fs::remove_dir_all(directory).unwrap();
    }
    fs::create_dir_all(directory).unwrap();
}

fn copy_directory(source: &Path, destination: &Path) {
    clear_directory(destination);
    for path in list_files(source) {
        // A running node may have renamed the file since it was listed.
        if let Ok(content) = fs::read(&path) {
            let copy = destination.join(path.strip_prefix(source).unwrap());
            fs::create_dir_all(copy.parent().unwrap()).unwrap();
            fs::write(copy, content).unwrap();
        }
    }
}

/// Truncates the file, or inverts one byte.
fn corrupt_file(path: &Path, random: &mut SmallRng) {
    let mut content = fs::read(path).unwrap();
    if content.is_empty() {
        return;
    }
    let offset = random.random_range(0..content.len());
    if random.random() {
        content.truncate(offset);
    } else {
        content[offset] ^= 0xff;
    }
    fs::write(path, content).unwrap();
}

impl Node {
    fn get_backup_directory(&self) -> PathBuf {
        self.data_directory.with_extension("backup")
    }

    pub(crate) fn create_backup(&self) {
        copy_directory(&self.data_directory, &self.get_backup_directory());
    }

    pub(crate) fn apply_disk_fault(&self, disk: Disk, random: &mut SmallRng) {
        match disk {
            Disk::Intact | Disk::Rebooted => {}
            Disk::Wiped | Disk::Replaced => clear_directory(&self.data_directory),
            Disk::Corrupted => {
                for path in list_files(&self.data_directory) {
                    corrupt_file(&path, random);
                }
            }
            Disk::Restored | Disk::RestoredAndRebooted => {
                copy_directory(&self.get_backup_directory(), &self.data_directory);
            }
            Disk::PowerLost => {
                let synced_files = self.read_synced_files();
                clear_directory(&self.data_directory);
                for (path, content) in synced_files {
                    fs::write(path, content).unwrap();
                }
            }
        }
        if matches!(
            disk,
            Disk::Rebooted | Disk::RestoredAndRebooted | Disk::PowerLost | Disk::Replaced
        ) {
            clear_directory(&self.runtime_directory);
        }
    }
}
