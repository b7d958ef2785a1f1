//! This server's durable, size-limited record of attacks and changes.

mod archivers;
mod entry;
mod gaps;
mod note;
mod omissions;
mod past_rules;
mod policy_summary;
mod rule_versions;
mod search;
mod segments;
mod store;

use std::cell::RefCell;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use flooddrop_core::{Endpoint, FeatureLevel, Revision};
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_runtime::AgentContext;
use flooddrop_runtime::record_file::sync_path;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, Semaphore, watch};

pub(crate) use self::entry::{Category, EntryView, StoredEntry, Subject};
pub(crate) use self::note::Note;
pub(crate) use self::past_rules::{HistoryGap, PastPacket, PastRules};
pub(crate) use self::search::HistorySearch;
pub(crate) use self::segments::{Segment, SegmentLog};
pub(crate) use self::store::HistoryStore;
use crate::blocking::run_blocking;
use crate::events::EventBuffer;

/// A lone change is written at once. While changes keep arriving, the interval doubles.
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between two syncs of the files.
const MIN_SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// A search can occupy a core for a second, which the server needs for its packets.
const MAX_CONCURRENT_SEARCHES: usize = 4;

/// Copies events from the event buffer to disk. Neither the filter nor detection waits for it.
pub(crate) struct HistoryService {
    context: Arc<AgentContext>,
    events: Arc<EventBuffer>,
    pub(crate) members: watch::Receiver<Vec<Endpoint>>,
    feature_level: watch::Receiver<FeatureLevel>,
    store: OnceLock<Mutex<HistoryStore>>,
    search_permits: Arc<Semaphore>,
    /// Held during an append, so that a stalled disk does not occupy the whole blocking pool.
    append_lock: tokio::sync::Mutex<()>,
    /// The lost entries that no gap entry mentions yet.
    unmarked_loss_count: AtomicU64,
    files_changed: Notify,
}

impl HistoryService {
    pub(crate) fn new(
        context: Arc<AgentContext>,
        events: Arc<EventBuffer>,
        members: watch::Receiver<Vec<Endpoint>>,
        feature_level: watch::Receiver<FeatureLevel>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context,
            events,
            members,
            feature_level,
            store: OnceLock::new(),
            append_lock: tokio::sync::Mutex::default(),
            unmarked_loss_count: AtomicU64::new(0),
            files_changed: Notify::new(),
            search_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_SEARCHES)),
        })
    }

    /// Writes and syncs each new event. Never returns.
    pub(crate) async fn record_events(self: &Arc<Self>) {
        tokio::join!(self.write_events(), self.sync_changed_files());
    }

    /// Syncs without the store's lock, so that no search waits for it. Never returns.
    async fn sync_changed_files(self: &Arc<Self>) {
        loop {
            self.files_changed.notified().await;
            let history = Arc::clone(self);
            let sync = move || {
                let paths = history.lock_current_store().take_unsynced_paths();
                let errors = paths.iter().filter_map(|path| sync_path(path).err());
                // The size limit may have deleted a segment meanwhile.
                errors
                    .filter(|error| error.kind() != io::ErrorKind::NotFound)
                    .count()
            };
            let error_count = run_blocking(sync).await;
            self.context.counters.storage_errors.add_count(error_count);
            tokio::time::sleep(MIN_SYNC_INTERVAL).await;
        }
    }

    async fn write_events(self: &Arc<Self>) {
        let (mut last_sequence, mut interval) = (0, MIN_WRITE_INTERVAL);
        loop {
            let idle_since = Instant::now();
            if self.unmarked_loss_count.load(Ordering::Relaxed) == 0 {
                self.events.wait_for_event(last_sequence).await;
            }
            interval = if idle_since.elapsed() > MAX_WRITE_INTERVAL / 4 {
                MIN_WRITE_INTERVAL
            } else {
                MAX_WRITE_INTERVAL.min(2 * interval)
            };
            let history = Arc::clone(self);
            last_sequence = self.events.get_last_sequence();
            if run_blocking(move || history.lock_current_store().lacks_current_policy()).await {
                self.record_loaded_policy().await;
            }
            tokio::time::sleep(interval).await;
        }
    }

    /// Writes the policy of a snapshot, whose event omits it. `policy set --file` needs that entry to
    /// recognize a file that undoes the first change after the snapshot.
    async fn record_loaded_policy(self: &Arc<Self>) {
        let read = self.context.control.read_node(|node, _| {
            let state = node.log_state();
            (Arc::clone(state.policy()), state.policy_revision())
        });
        let Ok((policy, revision @ Revision(1..))) = read.await else {
            return;
        };
        let history = Arc::clone(self);
        let write = move || {
            let mut store = history.lock_current_store();
            if store.lacks_current_policy() {
                let result = store.append_loaded_policy(read_system_unix_ms(), policy, revision);
                history.finish_write(&mut store, 1, result);
            }
        };
        run_blocking(write).await;
    }

    /// Blocks until every event so far is written, with the position of the last for the next process.
    pub(crate) fn write_new_events(&self) {
        let mut store = self.lock_current_store();
        if let Some(position) = store.position
            && let Err(error) = store.gaps.record_stop(position)
        {
            tracing::warn!(%error, "cannot store where the history ends");
        }
    }

    /// Writes an entry that has no event.
    pub(crate) async fn append_subject(self: &Arc<Self>, subject: Subject) {
        self.append_subjects(vec![(read_system_unix_ms(), subject)])
            .await;
    }

    /// Writes each subject with its time.
    pub(crate) async fn append_subjects(self: &Arc<Self>, subjects: Vec<(u64, Subject)>) {
        let _guard = self.append_lock.lock().await;
        let history = Arc::clone(self);
        run_blocking(move || history.write_subjects(&mut history.lock_current_store(), subjects))
            .await;
    }

    fn write_subjects(&self, store: &mut HistoryStore, subjects: Vec<(u64, Subject)>) {
        let (count, mut subjects) = (subjects.len(), subjects.into_iter());
        let result = subjects.try_for_each(|(time, subject)| store.append_subject(time, subject));
        self.finish_write(store, count as u64, result);
    }

    /// Returns the matching entries, newest first. They include every change applied so far.
    pub(crate) async fn search_entries(
        self: &Arc<Self>,
        search: HistorySearch,
    ) -> Vec<StoredEntry> {
        self.filter_entries(search, |_| true).await
    }

    /// Like [`Self::search_entries`], with the further condition `is_included`.
    pub(crate) async fn filter_entries(
        self: &Arc<Self>,
        search: HistorySearch,
        is_included: impl Fn(&StoredEntry) -> bool + Send + 'static,
    ) -> Vec<StoredEntry> {
        self.run_search(move |history| {
            let read_entries = history
                .lock_current_store()
                .prepare_search(search, is_included);
            read_entries()
        })
        .await
    }

    /// Runs `search` on the blocking pool, as one of the [`MAX_CONCURRENT_SEARCHES`].
    pub(crate) async fn run_search<T: Send + 'static>(
        self: &Arc<Self>,
        search: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let permit = Arc::clone(&self.search_permits).acquire_owned().await;
        let history = Arc::clone(self);
        run_blocking(move || {
            let _permit = permit;
            search(&history)
        })
        .await
    }

    /// Calls `visit` for every matching entry, whatever the search's limit: category by category, and
    /// in each the newest first. It blocks on the disk.
    pub(crate) fn visit_entries(&self, search: HistorySearch, visit: impl FnMut(&StoredEntry)) {
        let (search, visit) = (HistorySearch { limit: 1, ..search }, RefCell::new(visit));
        let read_entries = self.lock_current_store().prepare_search(search, |entry| {
            visit.borrow_mut()(entry);
            false
        });
        read_entries();
    }

    /// Returns the Unix time from which this server may lack changes that `search` asks for.
    async fn find_first_omission(self: &Arc<Self>, search: HistorySearch) -> Option<u64> {
        self.run_search(move |history| {
            let store = history.lock_current_store();
            // Below level 4 a peer may be of release 0.3.0, which does not say what it lacks.
            let has_level_4 = *history.feature_level.borrow() >= FeatureLevel::V4;
            let loss = omissions::find_first_overlap([&store.list_lost_times(); 2], &search)
                .and_then(|time| store.read_start_unix_ms(Category::Policy).max(Some(time)));
            let gaps = [store.gaps.find_first_gap(&search), loss];
            (gaps
                .into_iter()
                .flatten()
                .filter(|_| has_level_4)
                .chain(store.omissions.find_first_omission(&search)))
            .min()
        })
        .await
    }

    /// Returns the time since which the history has every attack of the site.
    pub(crate) async fn read_complete_since_unix_ms(self: &Arc<Self>) -> u64 {
        self.read_start_unix_ms(Category::Attack).await
    }

    /// Returns the time of the oldest entry of `category`, or else the current time.
    pub(crate) async fn read_start_unix_ms(self: &Arc<Self>, category: Category) -> u64 {
        let read = self.run_search(move |it| it.lock_current_store().read_start_unix_ms(category));
        read.await.unwrap_or_else(read_system_unix_ms)
    }

    /// Returns the time since which this server has counted the rules' packets, or else the current time.
    pub(crate) async fn read_counting_start_unix_ms(self: &Arc<Self>) -> u64 {
        let read = self.run_search(|it| it.lock_current_store().read_counting_start_unix_ms());
        read.await.unwrap_or_else(read_system_unix_ms)
    }

    fn lock_current_store(&self) -> MutexGuard<'_, HistoryStore> {
        let mut store = self
            .store
            .get_or_init(|| Mutex::new(self.open_store()))
            .lock();
        let (blocks, lost_count) = self.events.take_new_blocks();
        if lost_count > 0 {
            let error = io::Error::other("the disk is slower than the changes");
            self.count_failure(lost_count, &error);
        }
        self.mark_lost_entries(&mut store);
        if let Some((first, last)) = blocks.first().zip(blocks.last()) {
            store.is_archiver = self.is_archiver();
            let result = blocks
                .iter()
                .try_for_each(|block| store.append_block(block));
            let event_count = last.last_sequence - first.first_sequence + 1;
            self.finish_write(&mut store, event_count, result);
        }
        store
    }

    fn mark_lost_entries(&self, store: &mut HistoryStore) {
        if let count @ 1.. = self.unmarked_loss_count.load(Ordering::Relaxed) {
            let note = Note::new(
                note::SNAPSHOT_TYPE,
                format!("up to {count} entries could not be written, and are lost"),
            );
            let result = store.append_subject(read_system_unix_ms(), Subject::Note(Box::new(note)));
            if result.and_then(|()| store.flush_files()).is_ok() {
                self.unmarked_loss_count.fetch_sub(count, Ordering::Relaxed);
                store.forget_policy();
            }
        }
    }

    fn open_store(&self) -> HistoryStore {
        let config = &self.context.config;
        let limit_bytes = u64::from(config.agent.history_limit_mb.get()) * 1_000_000;
        let directory = config.node.data_directory.join("history");
        let mut store = HistoryStore::open_directory(&directory, limit_bytes);
        if store.read_start_unix_ms(Category::Attack).is_none() {
            let marker = (self.context.started_at_unix_ms, Subject::CompletenessMarker);
            self.write_subjects(&mut store, vec![marker]);
        }
        store
    }

    /// Flushes the `entry_count` entries that were appended with `result`, and requests their sync.
    fn finish_write(&self, store: &mut HistoryStore, entry_count: u64, result: io::Result<()>) {
        match result.and_then(|()| store.flush_files()) {
            Err(error) => {
                store.position = None;
                self.count_failure(entry_count, &error);
            }
            Ok(()) if store.has_unsynced_paths() => self.files_changed.notify_one(),
            Ok(()) => {}
        }
    }

    fn count_failure(&self, entry_count: u64, error: &io::Error) {
        self.unmarked_loss_count
            .fetch_add(entry_count, Ordering::Relaxed);
        let counter = &self.context.counters.history_lost_entries;
        if counter.get_count() == 0 {
            tracing::error!(%error, "cannot write the history; later failures are only counted");
        }
        counter.add_count(entry_count.try_into().unwrap_or(usize::MAX));
    }
}
