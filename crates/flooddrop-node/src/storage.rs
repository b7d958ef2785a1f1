//! What a node persists, and when the record file is compacted.

use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{MonotonicTime, Origin};
use flooddrop_log::{AppliedChange, Change, EncodedRule, LogState, SnapshotRecord};

/// Appended records may reach this many times the size of the last snapshot before a compaction.
/// A higher factor writes less, but a start reads and replays the whole file.
const COMPACTION_FACTOR: usize = 4;
const MIN_COMPACTION_BYTES: usize = 1 << 20;
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// What earlier processes stored. Leave out whatever is missing or fails its checksum.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredState {
    /// The valid prefix of the record file.
    pub records: Vec<Bytes>,
    /// The last [`StorageCommand::WriteMark`].
    pub mark: Option<Bytes>,
    /// The last [`StorageCommand::WriteOverrides`]. Pass empty bytes for a file that is unreadable.
    pub overrides: Option<Bytes>,
    /// The last [`StorageCommand::WriteTombstones`].
    pub tombstones: Option<Bytes>,
    /// The last [`StorageCommand::WriteBaseline`].
    pub baseline: Option<Bytes>,
    /// The last [`StorageCommand::WritePeerAddresses`].
    pub peer_addresses: Option<Bytes>,
}

/// A write of opaque bytes. Only the mark is outside the data directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StorageCommand {
    /// Append to the record file. On an error, call [`crate::Node::handle_storage_failure`].
    AppendRecord(Bytes),
    /// Atomically replace the record file with this one record, and sync it. It precedes a
    /// process's first append. On an error, call [`crate::Node::handle_storage_failure`].
    ReplaceRecords(SnapshotRecord),
    /// Sync the record file. Hold the later marks and changes of the log until that has succeeded
    /// or failed, but for at most 1 s.
    SyncRecords,
    /// Replace the high-water mark in the runtime directory, even if the record was not written.
    /// On an error, delete the mark.
    WriteMark(Bytes),
    /// Atomically replace the overrides, and sync them: no other host may have a copy.
    WriteOverrides(Bytes),
    /// Atomically replace the IDs of ended local rules, and sync them.
    WriteTombstones(Bytes),
    /// Atomically replace the detector's baseline.
    WriteBaseline(Bytes),
    /// Atomically replace the addresses of the site's servers and the log's clock offset, and sync them.
    WritePeerAddresses(Bytes),
}

/// Returns whether a server that loses `applied` in a power loss could drop what it had stopped
/// dropping. Losing a new drop rule only makes it drop less.
pub(crate) fn needs_sync(applied: &AppliedChange) -> bool {
    match &applied.change {
        Change::Create(rule) => is_allowlist_entry(rule),
        _ => true,
    }
}

/// Returns whether nobody waits for `applied`: a renewal, or the expiry of a rule that drops.
pub(crate) fn is_routine(applied: &AppliedChange) -> bool {
    match (&applied.change, &applied.previous) {
        (Change::Expire(_), Some(rule)) => !is_allowlist_entry(rule),
        // An operator's edit makes the rule the operator's.
        (Change::Update(rule), _) => rule.decode_origin() == Origin::Automatic,
        _ => false,
    }
}

fn is_allowlist_entry(rule: &EncodedRule) -> bool {
    rule.is_allowlist_entry()
}

/// Chooses between appending a batch and rewriting the record file.
#[derive(Debug, Default)]
pub(crate) struct RecordFile {
    /// How much may still be appended. `None` if the file does not hold the state.
    remaining_bytes: Option<usize>,
    retry_time: Option<MonotonicTime>,
    is_deferred: bool,
}

impl RecordFile {
    /// With `is_deferred`, nothing is written until [`Self::resume_writes`].
    pub(crate) fn new(is_deferred: bool) -> Self {
        Self {
            is_deferred,
            ..Self::default()
        }
    }

    pub(crate) fn resume_writes(&mut self, state: &LogState) -> Option<StorageCommand> {
        self.is_deferred = false;
        self.store_snapshot(|| state.into())
    }

    /// Returns the write for `batch`, which has just been applied to `state`.
    pub(crate) fn store_batch(&mut self, batch: Bytes, state: &LogState) -> Option<StorageCommand> {
        self.remaining_bytes = self
            .remaining_bytes
            .and_then(|bytes| bytes.checked_sub(batch.len()));
        if self.remaining_bytes.is_some() {
            Some(StorageCommand::AppendRecord(batch))
        } else {
            self.store_snapshot(|| state.into())
        }
    }

    /// Returns the write for a snapshot, or `None` while writes are deferred or have failed.
    pub(crate) fn store_snapshot(
        &mut self,
        take_snapshot: impl FnOnce() -> SnapshotRecord,
    ) -> Option<StorageCommand> {
        (self.retry_time.is_none() && !self.is_deferred).then(|| {
            let snapshot = take_snapshot();
            self.remaining_bytes =
                Some((COMPACTION_FACTOR * snapshot.count_bytes()).max(MIN_COMPACTION_BYTES));
            StorageCommand::ReplaceRecords(snapshot)
        })
    }

    pub(crate) fn record_failure(&mut self, now: MonotonicTime) {
        self.remaining_bytes = None;
        self.retry_time.get_or_insert(now + RETRY_INTERVAL);
    }

    pub(crate) const fn get_retry_time(&self) -> Option<MonotonicTime> {
        self.retry_time
    }

    /// Returns the write that repairs the file after a failure, once it is due.
    pub(crate) fn poll_retry(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
    ) -> Option<StorageCommand> {
        self.retry_time.take_if(|time| *time <= now)?;
        self.store_snapshot(|| state.into())
    }
}
