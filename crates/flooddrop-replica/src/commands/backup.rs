//! The backup file: one checksummed frame with the log's state.

use std::path::Path;

use anyhow::{Context, ensure};
use flooddrop_config::write_file_durably;
use flooddrop_log::StateMachine;

use crate::storage::{append_frame, split_frame};
use crate::transport::ExportedState;

const BACKUP_MAGIC: &[u8] = b"flooddrop backup 1\n";

pub(super) fn write_backup(
    path: &Path,
    fleet_id: u64,
    state: &ExportedState,
) -> anyhow::Result<()> {
    let mut bytes = BACKUP_MAGIC.to_vec();
    append_frame(&mut bytes, &(fleet_id, state))?;
    // The new file must replace the target of a symbolic link, which can be on another volume.
    let target = match path.symlink_metadata() {
        Ok(_) => path
            .canonicalize()
            .with_context(|| format!("cannot resolve {}", path.display()))?,
        Err(_) => path.to_owned(),
    };
    ensure!(
        target.is_file() || !target.exists(),
        "cannot write the backup: {} is not a regular file",
        target.display()
    );
    // A replica that is not the current leader can lack entries that were saved long ago.
    ensure!(
        !read_backup(&target, fleet_id).is_ok_and(|existing| existing.position > state.position),
        "{} has a later state than the replicas that respond, so it was kept; see `flooddrop log status`, or name another file",
        path.display()
    );
    write_file_durably(&target, &bytes, 0o600).context("cannot write the backup")
}

pub(super) fn read_backup(path: &Path, expected_fleet_id: u64) -> anyhow::Result<ExportedState> {
    let parse_file = || {
        let bytes = std::fs::read(path)?;
        let frame = bytes
            .strip_prefix(BACKUP_MAGIC)
            .context("it is not a version 1 file written by `flooddrop log backup`")?;
        let (body, _) = split_frame(frame).context("it is truncated, or its checksum is wrong")?;
        let (fleet_id, state): (u64, ExportedState) = postcard::from_bytes(body)?;
        ensure!(
            fleet_id == expected_fleet_id,
            "it belongs to fleet {fleet_id:016x}, not to fleet {expected_fleet_id:016x}"
        );
        // Replicas store a new epoch's state before they decode it.
        StateMachine::decode(&state.state)?;
        Ok(state)
    };
    parse_file().with_context(|| format!("cannot read the backup {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::LogPosition;
    use crate::types::{LogId, NodeId, Vote};

    fn build_state(index: u64) -> ExportedState {
        let last_log_id = LogId::new(Vote::new(1, NodeId::default()).leader_id, index);
        ExportedState {
            position: LogPosition {
                epoch: 1,
                last_log_id,
            },
            state: StateMachine::default().build_snapshot().encode(),
        }
    }

    #[test]
    fn backup_replaces_the_target_of_a_link_unless_that_is_newer() {
        let directory = tempfile::tempdir().unwrap();
        let [target, link] = ["target", "link"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&target, &link).unwrap();
        write_backup(&link, 7, &build_state(1)).unwrap_err();
        write_backup(&target, 7, &build_state(1)).unwrap();
        write_backup(&link, 7, &build_state(2)).unwrap();
        let is_accepted = |index| write_backup(&target, 7, &build_state(index)).is_ok();
        assert_eq!([1, 2, 3].map(is_accepted), [false, true, true]);
    }

    #[test]
    fn every_bit_flip_and_truncation_and_another_state_format_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("backup");
        let mut exported = build_state(1);
        write_backup(&path, 7, &exported).unwrap();
        assert_eq!(read_backup(&path, 7).unwrap().state, exported.state);
        let bytes = std::fs::read(&path).unwrap();
        for bit_index in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit_index / 8] ^= 1 << (bit_index % 8);
            for corrupt in [&flipped[..], &bytes[..bit_index / 8]] {
                std::fs::remove_file(&path).unwrap();
                std::fs::write(&path, corrupt).unwrap();
                read_backup(&path, 7).unwrap_err();
            }
        }
        exported.state = vec![2].into();
        write_backup(&path, 7, &exported).unwrap();
        let error = read_backup(&path, 7).unwrap_err();
        assert!(format!("{error:#}").contains("format version is 2"));
    }
}
