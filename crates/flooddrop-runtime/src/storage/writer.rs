//! The thread that writes the data directory, and its queue.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flooddrop_log::SnapshotRecord;
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

use super::file_names::{
    BASELINE_FILE, OVERRIDES_COPY_FILE, OVERRIDES_FILE, PEER_ADDRESSES_FILE, RULES_FILE,
    TOMBSTONES_FILE,
};
use super::record_file::{Payload, RecordFile, replace_file, sync_path};
use crate::counters::AtomicCounters;

const SNAPSHOT_BUFFER_BYTES: usize = 64 << 10;
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// An override's reply waits this long for a stalled disk.
const SYNC_TIMEOUT: Duration = Duration::from_secs(3);

/// Numbers the writes in the order in which they were queued.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WriteSequence(pub(crate) u64);

type Replacement = Box<dyn Payload + Send>;

struct SnapshotPayload(SnapshotRecord);

impl Payload for SnapshotPayload {
    fn write_to(&self, output: &mut dyn Write) -> io::Result<()> {
        let mut buffered = BufWriter::with_capacity(SNAPSHOT_BUFFER_BYTES, output);
        self.0.write_to(&mut buffered)?;
        buffered.flush()
    }
}

#[derive(Default)]
struct PendingWrites {
    /// The new first record of each file, by file name.
    replacements: BTreeMap<&'static str, Replacement>,
    /// Records for the rules file. They follow its replacement.
    appended_records: Vec<Bytes>,
    needs_rules_sync: bool,
}

#[derive(Default)]
struct QueueState {
    pending: PendingWrites,
    last_sequence: WriteSequence,
    is_closed: bool,
    /// The last error of each file whose latest write failed.
    errors: BTreeMap<&'static str, String>,
    has_new_rules_failure: bool,
}

/// The state of a file's latest content.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum SyncState {
    #[default]
    Synced,
    Pending,
    Failed,
}

/// The writes that have not started. Queueing never blocks, and the queue is bounded even on a
/// stalled disk: a replacement discards the earlier writes to its file, and the node replaces the
/// rules file whenever the appended records outgrow a snapshot.
#[derive(Default)]
pub struct WriteQueue {
    state: Mutex<QueueState>,
    changed: Condvar,
    overrides_state: watch::Sender<SyncState>,
}

impl WriteQueue {
    pub(crate) fn append_record(&self, record: Bytes) -> WriteSequence {
        self.queue_write(|pending| pending.appended_records.push(record))
    }

    pub(crate) fn replace_records(&self, record: SnapshotRecord) -> WriteSequence {
        self.queue_write(|pending| {
            pending.appended_records.clear();
            pending
                .replacements
                .insert(RULES_FILE, Box::new(SnapshotPayload(record)));
        })
    }

    pub(crate) fn sync_records(&self) -> WriteSequence {
        self.queue_write(|pending| pending.needs_rules_sync = true)
    }

    pub(crate) fn write_peer_addresses(&self, addresses: Bytes) {
        self.queue_write(|pending| {
            drop(
                pending
                    .replacements
                    .insert(PEER_ADDRESSES_FILE, Box::new(addresses)),
            );
        });
    }

    pub(crate) fn write_tombstones(&self, tombstones: Bytes) -> WriteSequence {
        self.queue_write(|pending| {
            drop(
                pending
                    .replacements
                    .insert(TOMBSTONES_FILE, Box::new(tombstones)),
            );
        })
    }

    pub(crate) fn write_overrides(&self, overrides: Bytes) {
        self.queue_write(|pending| {
            pending
                .replacements
                .insert(OVERRIDES_COPY_FILE, Box::new(overrides.clone()));
            pending
                .replacements
                .insert(OVERRIDES_FILE, Box::new(overrides));
            self.overrides_state.send_replace(SyncState::Pending);
        });
    }

    /// Returns whether the latest overrides survive a power loss, after at most [`SYNC_TIMEOUT`].
    pub async fn wait_for_overrides(&self) -> bool {
        let mut receiver = self.overrides_state.subscribe();
        let outcome = receiver.wait_for(|state| *state != SyncState::Pending);
        let result = tokio::time::timeout(SYNC_TIMEOUT, outcome).await;
        matches!(result, Ok(Ok(state)) if *state == SyncState::Synced)
    }

    pub(crate) fn write_baseline(&self, baseline: Bytes) {
        self.queue_write(|pending| {
            drop(
                pending
                    .replacements
                    .insert(BASELINE_FILE, Box::new(baseline)),
            );
        });
    }

    fn queue_write(&self, add_write: impl FnOnce(&mut PendingWrites)) -> WriteSequence {
        let mut state = self.state.lock();
        add_write(&mut state.pending);
        state.last_sequence.0 += 1;
        state.last_sequence
    }

    /// Starts the queued writes, if there are any.
    pub(crate) fn wake_writer(&self) {
        let pending = &self.state.lock().pending;
        if !pending.replacements.is_empty()
            || !pending.appended_records.is_empty()
            || pending.needs_rules_sync
        {
            self.changed.notify_one();
        }
    }

    /// Returns whether a write to the rules file has failed since the last call.
    pub(crate) fn take_rules_failure(&self) -> bool {
        std::mem::take(&mut self.state.lock().has_new_rules_failure)
    }

    /// Returns the error of a file that is not up to date.
    pub fn get_error(&self) -> Option<String> {
        self.state.lock().errors.values().next().cloned()
    }

    /// Makes the writer return once it has attempted the queued writes.
    pub(crate) fn close_queue(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_one();
    }
}

/// Carries out the writes of `queue` until it is closed, and passes its progress to `acknowledge`.
pub(crate) fn run_storage_writer(
    queue: &WriteQueue,
    data_directory: &Path,
    counters: &AtomicCounters,
    mut acknowledge: impl FnMut(WriteSequence),
) {
    let mut writer = Writer {
        queue,
        data_directory,
        counters,
        rules_file: None,
        retries: BTreeMap::new(),
    };
    let mut sequence = WriteSequence::default();
    loop {
        let mut state = queue.state.lock();
        let is_idle = |state: &mut QueueState| state.last_sequence == sequence && !state.is_closed;
        if writer.retries.is_empty() {
            queue.changed.wait_while(&mut state, is_idle);
        } else {
            (queue.changed).wait_while_for(&mut state, is_idle, RETRY_INTERVAL);
        }
        let (pending, is_closed) = (std::mem::take(&mut state.pending), state.is_closed);
        sequence = state.last_sequence;
        drop(state);
        writer.write_files(pending);
        acknowledge(sequence);
        writer.retry_replacements(is_closed);
        if is_closed {
            return;
        }
    }
}

struct Writer<'a> {
    queue: &'a WriteQueue,
    data_directory: &'a Path,
    counters: &'a AtomicCounters,
    /// `None` after a failure, until the node replaces the file.
    rules_file: Option<RecordFile>,
    /// The failed replacements of the other files, with the time of the next attempt.
    retries: BTreeMap<&'static str, (Instant, Replacement)>,
}

impl Writer<'_> {
    fn write_files(&mut self, pending: PendingWrites) {
        // In this order, the overrides are reported as durable after their copy has been written.
        for (name, record) in pending.replacements.into_iter().rev() {
            self.write_replacement(name, record);
        }
        if let Some(mut file) = self.rules_file.take() {
            let result = pending
                .appended_records
                .iter()
                .try_for_each(|record| file.append_record(record));
            match result.and_then(|()| file.flush()) {
                Ok(()) => self.rules_file = Some(file),
                Err(error) => self.record_failure(RULES_FILE, &error),
            }
        }
        // Without an open file, the node has written no record yet, or the failure is recorded.
        if pending.needs_rules_sync
            && let Some(Err(error)) = self.rules_file.as_ref().map(RecordFile::sync_data)
        {
            self.rules_file = None;
            self.record_failure(RULES_FILE, &error);
        }
    }

    fn retry_replacements(&mut self, is_last_attempt: bool) {
        let now = Instant::now();
        let due: Vec<_> = self
            .retries
            .extract_if(.., |_, (retry_at, _)| is_last_attempt || *retry_at <= now)
            .collect();
        for (name, (_, record)) in due {
            self.write_replacement(name, record);
        }
    }

    fn write_replacement(&mut self, name: &'static str, record: Replacement) {
        let needs_sync = name != BASELINE_FILE;
        let sync = |path: &Path| if needs_sync { sync_path(path) } else { Ok(()) };
        let result = replace_file(&self.data_directory.join(name), &*record, sync);
        if name == OVERRIDES_FILE {
            self.report_overrides(if result.is_ok() {
                SyncState::Synced
            } else {
                SyncState::Failed
            });
        }
        if let Err(error) = &result {
            self.record_failure(name, error);
        } else if self.queue.state.lock().errors.remove(name).is_some() {
            tracing::info!(
                file = name,
                "a file in the data directory is up to date again"
            );
        }
        if name == RULES_FILE {
            // An unreported failure from before a complete file would make the node stop writing.
            self.queue.state.lock().has_new_rules_failure &= result.is_err();
            self.rules_file = result.ok();
        } else if result.is_ok() {
            self.retries.remove(name);
        } else {
            self.retries
                .insert(name, (Instant::now() + RETRY_INTERVAL, record));
        }
    }

    /// Publishes `outcome`, unless newer overrides have been queued meanwhile.
    fn report_overrides(&self, outcome: SyncState) {
        let state = self.queue.state.lock();
        if !state.pending.replacements.contains_key(OVERRIDES_FILE) {
            self.queue.overrides_state.send_replace(outcome);
        }
    }

    fn record_failure(&self, name: &'static str, error: &io::Error) {
        self.counters.storage_errors.add_count(1);
        let path = self.data_directory.join(name);
        let mut state = self.queue.state.lock();
        state.has_new_rules_failure |= name == RULES_FILE;
        let previous_error = state
            .errors
            .insert(name, format!("cannot write {}: {error}", path.display()));
        drop(state);
        if previous_error.is_none() {
            tracing::error!(path = %path.display(), %error, "cannot write a file; filtering continues");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::load_stored_state;

    #[test]
    fn replacement_discards_the_earlier_writes_to_its_file() {
        let (directory, queue) = (tempfile::tempdir().unwrap(), WriteQueue::default());
        queue.replace_records(Bytes::from("old snapshot").into());
        queue.append_record("old batch".into());
        queue.write_baseline("baseline".into());
        queue.replace_records(Bytes::from("snapshot").into());
        let last_sequence = queue.append_record("batch".into());
        queue.close_queue();
        let mut sequences = Vec::new();
        run_storage_writer(
            &queue,
            directory.path(),
            &AtomicCounters::default(),
            |sequence| sequences.push(sequence),
        );

        let stored = load_stored_state(directory.path(), directory.path());
        assert_eq!(stored.records, ["snapshot", "batch"]);
        assert_eq!(stored.baseline.unwrap(), "baseline");
        assert_eq!(sequences, [last_sequence]);
    }

    #[test]
    fn sync_before_the_first_record_is_no_failure() {
        let (directory, queue) = (tempfile::tempdir().unwrap(), WriteQueue::default());
        queue.sync_records();
        queue.close_queue();
        run_storage_writer(&queue, directory.path(), &AtomicCounters::default(), |_| {});
        assert_eq!(queue.get_error(), None);
    }

    #[test]
    fn streamed_snapshot_equals_the_encoded_one() {
        let (directory, queue) = (tempfile::tempdir().unwrap(), WriteQueue::default());
        let state = flooddrop_log::LogState::default();
        queue.replace_records((&state).into());
        queue.close_queue();
        run_storage_writer(&queue, directory.path(), &AtomicCounters::default(), |_| {});
        let stored = load_stored_state(directory.path(), directory.path());
        assert_eq!(stored.records, [state.encode_snapshot()]);
    }

    #[test]
    fn successful_replacement_clears_an_unreported_failure() {
        let (directory, queue) = (tempfile::tempdir().unwrap(), WriteQueue::default());
        queue.state.lock().has_new_rules_failure = true;
        queue.replace_records(Bytes::from("snapshot").into());
        queue.close_queue();
        run_storage_writer(&queue, directory.path(), &AtomicCounters::default(), |_| {});
        assert!(!queue.take_rules_failure());
    }

    #[test]
    fn failed_writes_are_acknowledged_reported_and_retried() {
        let (directory, queue) = (tempfile::tempdir().unwrap(), WriteQueue::default());
        let data_directory = directory.path().join("data");
        std::fs::write(&data_directory, "not a directory").unwrap();
        queue.replace_records(Bytes::from("snapshot").into());
        queue.write_overrides("overrides".into());
        queue.close_queue();
        run_storage_writer(&queue, &data_directory, &AtomicCounters::default(), |_| {
            std::fs::remove_file(&data_directory).unwrap();
        });

        assert!(queue.take_rules_failure());
        assert!(queue.get_error().unwrap().contains("data/rules"));
        assert_eq!(
            load_stored_state(&data_directory, directory.path())
                .overrides
                .unwrap(),
            "overrides"
        );
    }
}
