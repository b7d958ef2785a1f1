//! The files of one category: a size-limited sequence of segments, named after their first entry.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use bytes::Bytes;
use flooddrop_runtime::record_file::{RecordFile, create_file, read_file};

use super::entry::StoredEntry;

/// A search holds one segment in memory at a time.
const MAX_SEGMENT_BYTES: u64 = 1 << 20;
/// Retention is by whole segments, so a small limit is divided into at least this many.
const MIN_SEGMENT_COUNT: u64 = 4;
/// Each process starts a new segment. A short one still occupies a block.
const BLOCK_BYTES: u64 = 4096;

#[derive(Clone)]
pub(crate) struct Segment {
    pub(crate) first_id: u64,
    path: PathBuf,
    byte_count: u64,
    /// The Unix times of the entries that a read has found to be lost. `None` for a segment of this
    /// process, whose last record a read may find half written.
    lost_times: Option<Arc<OnceLock<RangeInclusive<u64>>>>,
}

impl Segment {
    fn from_directory_entry(entry: &fs::DirEntry) -> Option<Self> {
        Some(Self {
            first_id: entry.file_name().to_str()?.parse().ok()?,
            path: entry.path(),
            byte_count: entry.metadata().ok()?.len(),
            lost_times: Some(Arc::default()),
        })
    }

    /// Returns a Unix time that is later than every entry.
    fn read_end_unix_ms(&self) -> Option<u64> {
        /// File systems round modification times down.
        const TIME_RESOLUTION: Duration = Duration::from_secs(2);
        let modified_at = fs::metadata(&self.path).ok()?.modified().ok()?;
        let elapsed = modified_at.duration_since(UNIX_EPOCH).ok()? + TIME_RESOLUTION;
        elapsed.as_millis().try_into().ok()
    }

    /// Returns true only if every entry is from before `unix_ms`.
    pub(crate) fn is_older_than(&self, unix_ms: u64) -> bool {
        self.read_end_unix_ms().is_some_and(|end| end < unix_ms)
    }

    /// Returns the valid records, newest first.
    pub(crate) fn read_records(&self) -> impl Iterator<Item = Bytes> + use<> {
        let records = read_file(&self.path).unwrap_or_default().records;
        records.into_iter().rev()
    }

    /// Returns the readable entries, newest first.
    pub(super) fn read_entries(&self) -> impl Iterator<Item = StoredEntry> + use<> {
        let contents = read_file(&self.path).unwrap_or_default();
        let lost_times = self.lost_times.as_ref().filter(|_| contents.is_corrupt());
        let mut entries = (contents.records.into_iter().rev())
            .filter_map(|record| postcard::from_bytes::<StoredEntry>(&record).ok())
            .flat_map(|entry| entry.unpack_entries().into_iter().rev())
            .peekable();
        if let Some(lost_times) = lost_times {
            let start_ms = entries.peek().map_or(0, |entry| entry.time_unix_ms);
            lost_times.get_or_init(|| start_ms..=self.read_end_unix_ms().unwrap_or(u64::MAX));
        }
        entries
    }
}

pub(crate) struct SegmentLog {
    directory: PathBuf,
    limit_bytes: u64,
    /// Oldest first.
    segments: VecDeque<Segment>,
    /// The last segment, if this process created it and has had no error.
    file: Option<RecordFile>,
    /// The files and directories that have changed since they were last synced.
    unsynced_paths: BTreeSet<PathBuf>,
}

impl SegmentLog {
    pub(crate) fn open_directory(directory: &Path, limit_bytes: u64) -> Self {
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        let mut segments: Vec<_> = entries
            .filter_map(|entry| Segment::from_directory_entry(&entry))
            .collect();
        segments.sort_by_key(|segment| segment.first_id);
        Self {
            directory: directory.to_owned(),
            limit_bytes,
            segments: segments.into(),
            file: None,
            unsynced_paths: BTreeSet::new(),
        }
    }

    /// Returns the segments, newest first.
    pub(crate) fn list_segments(&self) -> Vec<Segment> {
        self.segments.iter().rev().cloned().collect()
    }

    /// Returns the Unix times of the entries that reads have found to be lost to corruption.
    pub(super) fn iter_lost_times(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        (self.segments.iter()).filter_map(|segment| segment.lost_times.as_ref()?.get().cloned())
    }

    pub(crate) fn read_last_id(&self) -> u64 {
        self.segments.back().map_or(0, |segment| {
            segment
                .read_entries()
                .next()
                .map_or(segment.first_id, |entry| entry.id)
        })
    }

    /// Buffers the encoded entry `id`. Follow it with [`Self::flush_file`].
    pub(crate) fn append_record(&mut self, id: u64, record: &[u8]) -> io::Result<()> {
        let mut file = self
            .file
            .take()
            .map_or_else(|| self.start_segment(id), Ok)?;
        file.append_record(record)?;
        if let Some(segment) = self.segments.back_mut() {
            segment.byte_count = file.byte_count();
            self.unsynced_paths.insert(segment.path.clone());
        }
        if file.byte_count() >= self.get_segment_limit() {
            return file.flush();
        }
        self.file = Some(file);
        Ok(())
    }

    pub(crate) fn flush_file(&mut self) -> io::Result<()> {
        if let Some(mut file) = self.file.take() {
            file.flush()?;
            self.file = Some(file);
        }
        Ok(())
    }

    pub(crate) fn has_unsynced_paths(&self) -> bool {
        !self.unsynced_paths.is_empty()
    }

    pub(crate) fn take_unsynced_paths(&mut self) -> BTreeSet<PathBuf> {
        std::mem::take(&mut self.unsynced_paths)
    }

    fn sum_bytes(&self) -> u64 {
        let sizes = self
            .segments
            .iter()
            .map(|it| it.byte_count.max(BLOCK_BYTES));
        sizes.sum()
    }

    /// Returns whether segments may have been removed, which leaves the log within two of its limit.
    pub(super) fn is_full(&self) -> bool {
        self.sum_bytes() + 2 * self.get_segment_limit() >= self.limit_bytes
    }

    fn get_segment_limit(&self) -> u64 {
        MAX_SEGMENT_BYTES.min(self.limit_bytes / MIN_SEGMENT_COUNT)
    }

    fn start_segment(&mut self, first_id: u64) -> io::Result<RecordFile> {
        // On a full disk each attempt leaves an empty file, which must not evict real entries.
        if let Some(empty) = self.segments.pop_back_if(|segment| {
            fs::metadata(&segment.path).is_ok_and(|metadata| metadata.len() == 0)
        }) {
            self.unsynced_paths.remove(&empty.path);
            fs::remove_file(empty.path)?;
        }
        let mut total_bytes = self.sum_bytes();
        while total_bytes + self.get_segment_limit() > self.limit_bytes
            && let Some(oldest) = self.segments.pop_front()
        {
            total_bytes -= oldest.byte_count.max(BLOCK_BYTES);
            // An operator may already have deleted the file to free space.
            drop(fs::remove_file(&oldest.path));
            self.unsynced_paths.remove(&oldest.path);
        }
        let path = self.directory.join(format!("{first_id:020}"));
        let file = create_file(&path)?;
        // The category's directory, the history's and the data directory may each have a new entry.
        self.unsynced_paths
            .extend(self.directory.ancestors().take(3).map(Path::to_owned));
        self.segments.push_back(Segment {
            first_id,
            path,
            byte_count: 0,
            lost_times: None,
        });
        Ok(file)
    }
}
