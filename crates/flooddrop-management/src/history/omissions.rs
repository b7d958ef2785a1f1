//! The routine changes that a server leaves to its site's archivers while they arrive at a high rate.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use flooddrop_runtime::record_file::{read_valid_records, replace_file, sync_path};

use super::entry::{Category, StoredEntry};
use super::search::HistorySearch;
use crate::events::MAX_RETAINED_WEIGHT;

const FILE_NAME: &str = "omissions";
/// Every server records this many routine changes of a category at once, and then one per interval.
/// That is at most 5 kB/s, and more than people or the attacks on a few sites cause.
const BURST_COUNT: u64 = 10_000;
const MS_PER_CHANGE: u64 = 10;
/// Recording resumes at most this long after the rate has fallen to zero.
const MAX_OVERDRAFT_MS: u64 = 5000;
/// The stored interval ends this far ahead, so that lasting churn costs one sync in this time.
const RESERVATION_MS: u64 = 60_000;
/// Beyond this many intervals of a category, the oldest two are joined.
const MAX_INTERVAL_COUNT: usize = 256;

/// Unix times in which changes may be missing, oldest first.
pub(super) type Intervals = Vec<RangeInclusive<u64>>;

pub(super) struct Omissions {
    path: PathBuf,
    /// By [`get_index`].
    intervals: [Intervals; 2],
    /// A token bucket for each category, as the Unix time at which it is full again.
    bucket_full_ms: [u64; 2],
    /// The latest omitted blocks, oldest first, with their number of changes. They share their
    /// memory with the event buffer.
    recent: VecDeque<(Category, StoredEntry, usize)>,
    recent_count: usize,
}

const fn get_index(category: Category) -> Option<usize> {
    match category {
        Category::Automatic => Some(0),
        Category::Operator => Some(1),
        _ => None,
    }
}

/// Adds `times` to `intervals`, and `reservation_ms` after them.
pub(super) fn add_interval(
    intervals: &mut Intervals,
    times: &RangeInclusive<u64>,
    reservation_ms: u64,
) {
    let (mut start, end) = (*times.start(), *times.end());
    let continues = |last: &mut RangeInclusive<u64>| {
        (*last.start()..=last.end() + reservation_ms).contains(&start) && *last.end() < end
    };
    if let Some(last) = intervals.pop_if(continues) {
        start = *last.start();
    }
    intervals.push(start..=end + reservation_ms);
    if let [first, second, ..] = &intervals[..]
        && intervals.len() > MAX_INTERVAL_COUNT
    {
        let joined = *first.start().min(second.start())..=*first.end().max(second.end());
        intervals.splice(..2, [joined]);
    }
}

/// Returns the earliest Unix time in `intervals`, by [`get_index`], that concerns `search`.
pub(super) fn find_first_overlap(
    intervals: [&Intervals; 2],
    search: &HistorySearch,
) -> Option<u64> {
    // The rules that were live in an interval include those that have ended since.
    let times = match (search.since_unix_ms, search.until_unix_ms) {
        (Some(since), _) => since..=u64::MAX,
        (None, until) => 0..=until.unwrap_or(u64::MAX),
    };
    let is_searched = |index| {
        search
            .category
            .is_none_or(|it| get_index(it) == Some(index))
    };
    let searched = (intervals.into_iter().enumerate()).filter(|(index, _)| is_searched(*index));
    searched
        .flat_map(|(_, intervals)| intervals)
        .filter(|other| other.start() <= times.end() && times.start() <= other.end())
        .map(|other| *other.start().max(times.start()))
        .min()
        .filter(|_| search.attack_id.is_none())
}

impl Omissions {
    pub(super) fn open_directory(directory: &Path) -> Self {
        let path = directory.join(FILE_NAME);
        let stored = read_valid_records(&path).pop();
        let intervals = stored.and_then(|payload| postcard::from_bytes(&payload).ok());
        Self {
            // Anything may be missing if the file is corrupt.
            intervals: intervals.unwrap_or_else(|| {
                let unknown =
                    (path.is_file()).then(|| 0..=flooddrop_net::host::read_system_unix_ms());
                [(); 2].map(|()| unknown.iter().cloned().collect())
            }),
            path,
            bucket_full_ms: [0; 2],
            recent: VecDeque::new(),
            recent_count: 0,
        }
    }

    /// Counts `change_count` routine changes at `unix_ms`, and returns whether their rate is high.
    pub(super) fn exceeds_rate(
        &mut self,
        category: Category,
        unix_ms: u64,
        change_count: usize,
    ) -> bool {
        let Some(index) = get_index(category) else {
            return false;
        };
        let (full_ms, burst_ms) = (&mut self.bucket_full_ms[index], BURST_COUNT * MS_PER_CHANGE);
        let debt_ms = full_ms.saturating_sub(unix_ms) + change_count as u64 * MS_PER_CHANGE;
        *full_ms = unix_ms + debt_ms.min(burst_ms + MAX_OVERDRAFT_MS);
        change_count > 0 && debt_ms > burst_ms
    }

    /// Keeps `block`, whose `change_count` changes are from `times`, in memory only.
    pub(super) fn omit_block(
        &mut self,
        category: Category,
        times: &RangeInclusive<u64>,
        block: StoredEntry,
        change_count: usize,
    ) -> io::Result<()> {
        self.recent.push_back((category, block, change_count));
        self.recent_count += change_count;
        while self.recent_count > MAX_RETAINED_WEIGHT
            && let Some((_, _, count)) = self.recent.pop_front()
        {
            self.recent_count -= count;
        }
        get_index(category).map_or(Ok(()), |index| self.store_interval(index, times))
    }

    /// Treats the `change_count` revisions that a snapshot has skipped in `times` as omitted, if they
    /// are more than a burst. Non-archivers may then lack them too.
    pub(super) fn record_missed_changes(
        &mut self,
        times: &RangeInclusive<u64>,
        change_count: u64,
    ) -> io::Result<()> {
        if change_count <= BURST_COUNT {
            return Ok(());
        }
        (0..self.intervals.len()).try_for_each(|index| self.store_interval(index, times))
    }

    fn store_interval(&mut self, index: usize, times: &RangeInclusive<u64>) -> io::Result<()> {
        let last = self.intervals[index].last();
        if last.is_some_and(|last| last.contains(times.start()) && last.contains(times.end())) {
            return Ok(());
        }
        let mut all_intervals = self.intervals.clone();
        add_interval(&mut all_intervals[index], times, RESERVATION_MS);
        let payload = postcard::to_vec(&all_intervals).expect("every sequence has a known length");
        replace_file(&self.path, &payload, sync_path)?;
        self.intervals = all_intervals;
        Ok(())
    }

    /// Returns the earliest Unix time of an omitted change that may belong in the answer to `search`.
    pub(super) fn find_first_omission(&self, search: &HistorySearch) -> Option<u64> {
        find_first_overlap(self.intervals.each_ref(), search)
    }

    /// Returns the omitted blocks of `category` that are still in memory, newest first.
    pub(super) fn list_recent_blocks(&self, category: Category) -> Vec<StoredEntry> {
        let blocks = self.recent.iter().rev();
        let selected = blocks.filter(|(other, ..)| *other == category);
        selected.map(|(_, block, _)| block.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Subject;

    fn omit_at(omissions: &mut Omissions, unix_ms: u64) {
        let block = StoredEntry {
            id: unix_ms,
            time_unix_ms: 0,
            revision: None,
            subject: Subject::CompletenessMarker,
        };
        (omissions.omit_block(Category::Automatic, &(unix_ms..=unix_ms), block, 1000)).unwrap();
    }

    #[test]
    fn only_a_lasting_high_rate_of_the_category_is_exceeded() {
        let directory = tempfile::tempdir().unwrap();
        let mut omissions = Omissions::open_directory(directory.path());
        let mut offer =
            |category, second: u64, count| omissions.exceeds_rate(category, second * 1000, count);
        assert!((0..1000).all(|second| !offer(Category::Automatic, second, 100)));
        let results = [1000, 1001, 1002, 1003, 1004].map(|it| offer(Category::Automatic, it, 3000));
        assert_eq!(results, [false, false, false, true, true]);
        assert!(!offer(Category::Operator, 1004, 1));
        assert!(!offer(Category::Automatic, 1010, 1));
    }

    #[test]
    fn intervals_are_bounded_and_survive_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let mut omissions = Omissions::open_directory(directory.path());
        (1000..1200).for_each(|second| omit_at(&mut omissions, second * 1000));
        assert_eq!(omissions.intervals[0], [1_000_000..=1_243_000]);
        assert_eq!(omissions.list_recent_blocks(Category::Automatic).len(), 120);

        let is_affected = |category, since_unix_ms, until_unix_ms| {
            let search = HistorySearch {
                category,
                since_unix_ms,
                until_unix_ms,
                ..HistorySearch::default()
            };
            let omissions = Omissions::open_directory(directory.path());
            omissions.find_first_omission(&search).is_some()
        };
        assert!(is_affected(None, None, None));
        assert!(is_affected(Some(Category::Automatic), Some(0), Some(1)));
        assert!(!is_affected(None, None, Some(999_999)));
        assert!(!is_affected(None, Some(1_243_001), None));
        assert!(!is_affected(Some(Category::Operator), None, None));
        assert!(!is_affected(Some(Category::Policy), None, None));
        std::fs::write(directory.path().join(FILE_NAME), "corrupt").unwrap();
        assert!(is_affected(Some(Category::Operator), None, None));

        omissions.intervals[0] = (0..256).map(|index| index * 10..=index * 10 + 1).collect();
        omit_at(&mut omissions, 1_000_000);
        assert_eq!(omissions.intervals[0].len(), MAX_INTERVAL_COUNT);
        assert_eq!(omissions.intervals[0][0], 0..=11);
    }
}
