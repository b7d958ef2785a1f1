//! Numbers entries, files them by category and searches them. Every method blocks on the disk.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use flooddrop_core::{Author, Policy, Revision, RuleId};
use flooddrop_node::EventKind;

use super::entry::{Category, StoredEntry, Subject};
use super::gaps::{Gaps, LogPosition};
use super::note::Note;
use super::omissions::{Intervals, Omissions};
use super::policy_summary::PolicySummary;
use super::search::HistorySearch;
use super::segments::{Segment, SegmentLog};
use crate::confinement::Confinement;
use crate::events::{BlockPart, EventBlock};

/// A new log commits its epoch, and then its policy.
const INITIAL_POLICY_REVISION: Revision = Revision(2);

pub(crate) struct HistoryStore {
    logs: [SegmentLog; Category::ALL.len()],
    last_id: u64,
    pub(super) omissions: Omissions,
    pub(super) gaps: Gaps,
    /// That of the last event with a revision, unless the files must be searched for it.
    pub(super) position: Option<LogPosition>,
    /// Whether routine changes are written at any rate.
    pub(super) is_archiver: bool,
    /// `None` if this server may have missed a change of the policy.
    previous_policy: Option<Arc<Policy>>,
    /// The latest [`Subject::Modes`] that this process has written.
    previous_modes: Option<Subject>,
}

impl HistoryStore {
    pub(crate) fn open_directory(directory: &Path, limit_bytes: u64) -> Self {
        let logs = Category::ALL.map(|category| {
            SegmentLog::open_directory(
                &directory.join(category.name()),
                limit_bytes / Category::ALL.len() as u64,
            )
        });
        Self {
            last_id: logs.iter().map(SegmentLog::read_last_id).max().unwrap_or(0),
            logs,
            omissions: Omissions::open_directory(directory),
            gaps: Gaps::open_directory(directory),
            position: None,
            is_archiver: true,
            previous_policy: None,
            previous_modes: None,
        }
    }

    /// Buffers an entry that has no event. Follow it with [`Self::flush_files`].
    pub(crate) fn append_subject(&mut self, time_unix_ms: u64, subject: Subject) -> io::Result<()> {
        self.last_id += 1;
        let entry = StoredEntry {
            id: self.last_id,
            time_unix_ms,
            revision: None,
            subject,
        };
        self.write_entry(entry.subject.get_category(), &entry)
    }

    /// Buffers the entries of `block`. Follow it with [`Self::flush_files`].
    pub(super) fn append_block(&mut self, block: &EventBlock) -> io::Result<()> {
        for run in &block.revision_runs {
            self.record_missed_changes(run.base_revision, run.start_unix_ms)?;
            self.position = Some(run.end);
        }
        let first_id = self.last_id + 1;
        let convert_to_id = |sequence| first_id + (sequence - block.first_sequence);
        self.last_id = convert_to_id(block.last_sequence);
        for event in &block.other_events {
            if let Some(mut entry) = StoredEntry::from_event(convert_to_id(event.sequence), event) {
                if matches!(event.kind, EventKind::Snapshot { .. }) {
                    self.previous_policy = None;
                }
                self.summarize_policy(&mut entry.subject);
                self.write_entry(Category::Policy, &entry)?;
            }
        }
        let build_entry = |part: BlockPart| StoredEntry {
            id: first_id,
            time_unix_ms: 0,
            revision: None,
            subject: Subject::RuleBlock(part.changes),
        };
        for (category, part) in [
            (Category::Operator, &block.operator_changes),
            (Category::Automatic, &block.automatic_changes),
        ] {
            let Some(part) = part else { continue };
            let (times, count) = (&block.times_unix_ms, part.routine_count);
            let is_high_rate = self.omissions.exceeds_rate(category, *times.end(), count);
            let [omitted, written] = if is_high_rate && !self.is_archiver {
                part.split_routine_changes()
            } else {
                [None, Some(part.clone())]
            };
            if let Some(entry) = written.map(build_entry) {
                self.write_entry(category, &entry)?;
            }
            if let Some(entry) = omitted.map(build_entry) {
                self.omissions.omit_block(category, times, entry, count)?;
            }
        }
        for event in &block.other_events {
            let modes = Subject::from_modes(event);
            if let Some(modes) = modes.filter(|it| Some(it) != self.previous_modes.as_ref()) {
                self.append_subject(event.time_unix_ms, modes.clone())?;
                self.previous_modes = Some(modes);
            }
        }
        Ok(())
    }

    /// Returns the position of the latest event that the files show.
    fn read_position(&mut self) -> io::Result<Option<LogPosition>> {
        self.flush_files()?;
        let find_latest = |category| {
            let segments = self.logs[category as usize].list_segments();
            let mut entries = segments.iter().flat_map(Segment::read_entries);
            entries.find_map(|entry| Some((entry.id, (entry.time_unix_ms, entry.revision?))))
        };
        let categories = [Category::Automatic, Category::Operator, Category::Policy];
        let latest = categories.into_iter().filter_map(find_latest).max();
        Ok(latest.map(|(_, position)| {
            self.gaps
                .get_stop_position()
                .unwrap_or(position)
                .max(position)
        }))
    }

    /// Records the revisions up to `revision` that precede an event at `unix_ms`, but had none.
    fn record_missed_changes(&mut self, revision: Revision, unix_ms: u64) -> io::Result<()> {
        let position = match self.position {
            None => self.read_position()?,
            position => position,
        };
        let (start_ms, previous) = position.unwrap_or((unix_ms, revision));
        let missed_count = revision.0.saturating_sub(previous.0);
        // A server without a state starts its history with its first snapshot.
        let has_gap = missed_count > 0 && previous > Revision(0);
        self.gaps.record_gap(has_gap.then_some(start_ms), unix_ms)?;
        (self.omissions).record_missed_changes(&(start_ms.min(unix_ms)..=unix_ms), missed_count)
    }

    /// Returns whether the latest policy in the history may not be the one in force.
    pub(super) const fn lacks_current_policy(&self) -> bool {
        self.previous_policy.is_none()
    }

    pub(super) fn forget_policy(&mut self) {
        (self.previous_policy, self.previous_modes) = (None, None);
    }

    /// Buffers the policy of a snapshot, which `revision` wrote, unless it is the latest one here.
    pub(super) fn append_loaded_policy(
        &mut self,
        time_unix_ms: u64,
        policy: Arc<Policy>,
        revision: Revision,
    ) -> io::Result<()> {
        let segments = self.logs[Category::Policy as usize].list_segments();
        let mut entries = segments.iter().flat_map(Segment::read_entries);
        let is_recorded = entries.find_map(|entry| match entry.subject {
            Subject::Policy(latest, _) => Some(latest == policy),
            Subject::PolicySummary(latest, _) => Some(latest.describes_policy(&policy)),
            _ => None,
        });
        if is_recorded == Some(true) {
            self.previous_policy = Some(policy);
            return Ok(());
        }
        if revision > INITIAL_POLICY_REVISION {
            let note = Note::new(
                "gap",
                "earlier changes of the policy may be missing here".to_owned(),
            );
            self.append_subject(time_unix_ms, Subject::Note(Box::new(note)))?;
        }
        let mut subject = Subject::Policy(policy, Author::default());
        self.summarize_policy(&mut subject);
        self.append_subject(time_unix_ms, subject)
    }

    fn summarize_policy(&mut self, subject: &mut Subject) {
        if let Subject::Policy(policy, author) = subject {
            let previous = self.previous_policy.replace(Arc::clone(policy));
            if let Some(summary) = PolicySummary::new(policy, previous.as_deref()) {
                *subject = Subject::PolicySummary(Box::new(summary), author.clone());
            }
        }
    }

    fn write_entry(&mut self, category: Category, entry: &StoredEntry) -> io::Result<()> {
        let record = postcard::to_vec(entry).expect("every sequence has a known length");
        self.logs[category as usize].append_record(entry.id, &record)
    }

    /// Returns the time of the oldest entry of `category`. Since then, every attack of the site is retained.
    pub(super) fn read_start_unix_ms(&self, category: Category) -> Option<u64> {
        let segments = self.logs[category as usize].list_segments();
        let mut oldest_first = segments.iter().rev();
        oldest_first
            .find_map(|segment| segment.read_entries().map(|entry| entry.time_unix_ms).min())
    }

    /// Returns the time since which the data directory has served a release that counts the rules'
    /// packets. Each process of one starts with [`Subject::Modes`], which release 0.3.0 lacks.
    pub(super) fn read_counting_start_unix_ms(&self) -> Option<u64> {
        let find_first_modes = |segment: &Segment| {
            let modes =
                (segment.read_entries()).filter(|it| matches!(it.subject, Subject::Modes(..)));
            modes.map(|entry| entry.time_unix_ms).min()
        };
        let mut segments = self.logs[Category::Policy as usize].list_segments();
        // The size limit may have removed the first modes.
        segments.retain(|_| !self.is_full(Category::Policy));
        (segments.iter().rev().find_map(find_first_modes))
            .or_else(|| self.read_start_unix_ms(Category::Policy))
    }

    /// Returns whether the size limit may have removed entries of `category`.
    pub(super) fn is_full(&self, category: Category) -> bool {
        self.logs[category as usize].is_full()
    }

    /// Returns the Unix times of the changes that searches have found to be lost to corruption.
    pub(super) fn list_lost_times(&self) -> Intervals {
        let categories = [Category::Automatic, Category::Operator, Category::Policy];
        let logs = categories.iter().map(|it| &self.logs[*it as usize]);
        logs.flat_map(SegmentLog::iter_lost_times).collect()
    }

    /// Flushes every category, even if one fails.
    pub(crate) fn flush_files(&mut self) -> io::Result<()> {
        let results = self.logs.each_mut().map(SegmentLog::flush_file);
        results.into_iter().collect()
    }

    pub(super) fn has_unsynced_paths(&self) -> bool {
        self.logs.iter().any(SegmentLog::has_unsynced_paths)
    }

    /// Returns the files and directories that have changed since the last call.
    pub(super) fn take_unsynced_paths(&mut self) -> Vec<PathBuf> {
        let logs = self.logs.iter_mut();
        logs.flat_map(SegmentLog::take_unsynced_paths).collect()
    }

    /// Returns a function that reads the matching entries, newest first, without borrowing the store.
    pub(super) fn prepare_search<F: Fn(&StoredEntry) -> bool>(
        &self,
        search: HistorySearch,
        is_included: F,
    ) -> impl FnOnce() -> Vec<StoredEntry> + use<F> {
        let categories = Category::ALL.into_iter().filter(|category| {
            search
                .category
                .map_or(*category != Category::Evidence, |required| {
                    required == *category
                })
        });
        let omitted: Vec<_> = (categories.clone())
            .map(|category| self.omissions.list_recent_blocks(category))
            .collect();
        let logs: Vec<_> = categories
            .map(|category| self.logs[category as usize].list_segments())
            .collect();
        let rule_logs = [Category::Automatic, Category::Operator, Category::Policy]
            .map(|category| self.logs[category as usize].list_segments());
        move || {
            let rule_ids = LazyCell::new(|| collect_rule_ids(&rule_logs, &search));
            let scan = HistorySearch {
                address: None,
                confinement: Confinement::default(),
                ..search
            };
            let is_confined = search.confinement.is_confined();
            // The end of a suppression has only the ID of its rule.
            let has_address = |entry: &StoredEntry| match &entry.subject {
                Subject::Note(note)
                    if note.matcher.is_none()
                        && let Some(id) = note.rule_id
                        && (search.address.is_some() || is_confined) =>
                {
                    (!is_confined || note.entry_type == "suppression") && rule_ids.contains(&id)
                }
                _ => search.matches_entry(entry),
            };
            let limit = search.limit.min(HistorySearch::MAX_LIMIT + 1);
            let is_selected = |entry: &StoredEntry| has_address(entry) && is_included(entry);
            let mut entries = Vec::new();
            for (blocks, segments) in omitted.into_iter().zip(&logs) {
                let unwritten = (blocks.into_iter())
                    .flat_map(|block| block.unpack_entries().into_iter().rev())
                    .filter(|entry| scan.matches_entry(entry));
                entries.extend(unwritten.filter(is_selected).take(limit));
                let written = search_segments(segments, &scan);
                entries.extend(written.filter(is_selected).take(limit));
            }
            entries.sort_by_key(|entry| Reverse(entry.id));
            entries.truncate(limit);
            entries
        }
    }
}

/// Returns the IDs of the rules whose entries in `logs` have the addresses of `search`.
fn collect_rule_ids(logs: &[Vec<Segment>], search: &HistorySearch) -> HashSet<RuleId> {
    let search = HistorySearch {
        address: search.address,
        confinement: search.confinement.clone(),
        ..HistorySearch::default()
    };
    logs.iter()
        .flat_map(|segments| search_segments(segments, &search))
        .filter_map(|entry| entry.subject.get_rule_id())
        .collect()
}

fn search_segments(
    segments: &[Segment],
    search: &HistorySearch,
) -> impl Iterator<Item = StoredEntry> {
    let segments = segments
        .iter()
        .filter(|segment| search.before_id.is_none_or(|id| segment.first_id < id))
        .filter(|segment| {
            search
                .since_unix_ms
                .is_none_or(|time| !segment.is_older_than(time))
        });
    segments
        .flat_map(Segment::read_entries)
        .filter(|entry| search.matches_entry(entry))
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Author, Prefix, RuleId};
    use flooddrop_detect::AttackEventKind;
    use flooddrop_node::{DestinationModes, PolicyChange};

    use super::*;
    use crate::events::Event;
    use crate::fixtures::{build_attack_record, build_rule};

    const LIMIT_BYTES: u64 = 400_000;

    fn append_events(store: &mut HistoryStore, kinds: impl Iterator<Item = (u64, EventKind)>) {
        let build_event = |(sequence, kind)| Event {
            sequence,
            time_unix_ms: sequence,
            revision: None,
            kind,
        };
        for events in kinds.map(build_event).collect::<Vec<_>>().chunks(256) {
            let block = EventBlock::compress_events(events.to_vec()).unwrap();
            store.append_block(&block).unwrap();
        }
        store.flush_files().unwrap();
    }

    fn append_expiries(store: &mut HistoryStore, numbers: std::ops::Range<u64>) {
        let build_expiry = |number| {
            let match_text = format!("dst_addr=192.0.2.{}", number % 256);
            let rule = build_rule(RuleId::Global(number), &match_text);
            (number, EventKind::Expire((&rule).into()))
        };
        append_events(store, numbers.map(build_expiry));
    }

    fn append_attack(store: &mut HistoryStore, time_unix_ms: u64) {
        let record = Box::new(build_attack_record("192.0.2.0/30"));
        let subject = Subject::Attack(AttackEventKind::Started, record);
        store.append_subject(time_unix_ms, subject).unwrap();
    }

    #[test]
    fn counting_starts_with_the_upgrade_and_not_with_the_history() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = HistoryStore::open_directory(directory.path(), LIMIT_BYTES);
        let modes = Subject::Modes(flooddrop_core::Mode::Enforce, Vec::new());
        let policy = Subject::Policy(Arc::default(), Author::default());
        for (time_unix_ms, subject, expected) in
            [(10, policy, 10), (20, modes.clone(), 20), (30, modes, 20)]
        {
            store.append_subject(time_unix_ms, subject).unwrap();
            store.flush_files().unwrap();
            assert_eq!(store.read_counting_start_unix_ms(), Some(expected));
        }
    }

    #[test]
    fn a_restart_after_renewals_leaves_a_gap_only_if_revisions_are_missing() {
        let directory = tempfile::tempdir().unwrap();
        let rule = build_rule(RuleId::Global(1), "dst_addr=192.0.2.1");
        let rule = flooddrop_node::EnforcedRule {
            rule: (&flooddrop_core::Rule {
                origin: flooddrop_core::Origin::Automatic,
                ..rule
            })
                .into(),
            is_observed: false,
        };
        // Runs one process, and returns the start of the first gap.
        let run_process = |revisions: &[u64]| {
            let mut store = HistoryStore::open_directory(directory.path(), LIMIT_BYTES);
            let events = revisions.iter().map(|&revision| Event {
                sequence: revision,
                time_unix_ms: revision * 10,
                revision: Some(Revision(revision)),
                kind: match revision {
                    1 => EventKind::Create(rule.clone()),
                    _ => EventKind::Update(rule.clone()),
                },
            });
            let block = EventBlock::compress_events(events.collect()).unwrap();
            store.append_block(&block).unwrap();
            store.flush_files().unwrap();
            store.gaps.record_stop(store.position.unwrap()).unwrap();
            store.gaps.find_first_gap(&HistorySearch::default())
        };
        assert_eq!(run_process(&[1, 2, 3]), None);
        assert_eq!(run_process(&[4, 5]), None);
        assert_eq!(run_process(&[6, 8]), Some(60));
    }

    fn search_times(store: &HistoryStore, mut search: HistorySearch) -> Vec<u64> {
        search.limit = 4;
        store.prepare_search(search, |_| true)()
            .iter()
            .map(|entry| entry.time_unix_ms)
            .collect()
    }

    #[test]
    fn entries_survive_a_restart_and_are_searchable() {
        let directory = tempfile::tempdir().unwrap();
        append_expiries(
            &mut HistoryStore::open_directory(directory.path(), LIMIT_BYTES),
            1..10,
        );
        let mut store = HistoryStore::open_directory(directory.path(), LIMIT_BYTES);
        append_attack(&mut store, 10);
        append_expiries(&mut store, 11..12);

        assert_eq!(
            search_times(&store, HistorySearch::default()),
            [11, 10, 9, 8]
        );
        assert_eq!(
            search_times(
                &store,
                HistorySearch {
                    before_id: Some(3),
                    ..HistorySearch::default()
                }
            ),
            [2, 1]
        );
        assert_eq!(
            search_times(
                &store,
                HistorySearch {
                    address: "192.0.2.2".parse().ok(),
                    ..HistorySearch::default()
                }
            ),
            [10, 2]
        );
        assert_eq!(
            search_times(
                &store,
                HistorySearch {
                    rule_id: Some(RuleId::Global(5)),
                    ..HistorySearch::default()
                }
            ),
            [5]
        );
        assert_eq!(
            search_times(
                &store,
                HistorySearch {
                    since_unix_ms: Some(9),
                    until_unix_ms: Some(10),
                    ..HistorySearch::default()
                }
            ),
            [10, 9]
        );
    }

    #[test]
    fn churn_is_bounded_and_evicts_only_its_own_category() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = HistoryStore::open_directory(directory.path(), LIMIT_BYTES);
        append_attack(&mut store, 0);
        append_expiries(&mut store, 1..100_000);

        let files = std::fs::read_dir(directory.path().join("operator")).unwrap();
        let total_bytes: u64 = files
            .map(|file| file.unwrap().metadata().unwrap().len())
            .sum();
        assert!(
            (LIMIT_BYTES / 10..=LIMIT_BYTES / 5).contains(&total_bytes),
            "total_bytes is {total_bytes}"
        );
        assert_eq!(
            search_times(
                &store,
                HistorySearch {
                    until_unix_ms: Some(100),
                    ..HistorySearch::default()
                }
            ),
            [0]
        );
        assert_eq!(search_times(&store, HistorySearch::default())[0], 99_999);
    }

    #[test]
    fn changes_of_a_large_policy_do_not_evict_earlier_ones() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = HistoryStore::open_directory(directory.path(), LIMIT_BYTES);
        let build_change = |number: u32| {
            let addresses = (number..number + 2000).map(|bits| std::net::IpAddr::V4(bits.into()));
            let policy = Policy {
                protected_prefixes: addresses.map(Prefix::from).collect(),
                ..Policy::default()
            };
            let change = PolicyChange::Replaced {
                policy: Arc::new(policy),
                author: Author::default(),
                modes: DestinationModes::default(),
            };
            (number.into(), EventKind::Policy(Box::new(change)))
        };
        append_events(&mut store, (1..=50).map(build_change));
        let search = HistorySearch {
            limit: 100,
            ..HistorySearch::default()
        };
        let entries = store.prepare_search(search, |_| true)();
        assert_eq!(entries.len(), 50);
        let Subject::PolicySummary(summary, _) = &entries[0].subject else {
            panic!("the entry is {:?}", entries[0]);
        };
        assert_eq!(summary.decode_settings().0["mode"], "enforce");
        assert_eq!(
            summary.list_changes,
            r#"protected_prefixes has 2000 entries, 1 added ("0.0.8.1"), 1 removed ("0.0.0.49")"#
        );
    }

    #[test]
    fn corrupt_segment_hides_only_its_own_entries() {
        let directory = tempfile::tempdir().unwrap();
        for number in 1..=2 {
            append_expiries(
                &mut HistoryStore::open_directory(directory.path(), LIMIT_BYTES),
                number..number + 1,
            );
        }
        std::fs::write(
            directory.path().join(format!("operator/{:020}", 2)),
            "corrupt",
        )
        .unwrap();
        let mut store = HistoryStore::open_directory(directory.path(), LIMIT_BYTES);
        append_expiries(&mut store, 3..4);
        assert_eq!(search_times(&store, HistorySearch::default()), [3, 1]);
    }
}
