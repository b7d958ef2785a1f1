//! The few rules that decide most packets of a flood. The filter tests them before it searches.
//!
//! A hot rule decides a packet only if no rule of a lower rank matches it too. So this process finds
//! each hot rule's rivals: the rules that can match the same packet. The prefilter excludes the rivals
//! that select a source. Each other rival has a bit in small tables, which exclude it by its remaining fields.

use std::time::{Duration, Instant};

use bytemuck::Zeroable;
use flooddrop_core::{Connection, protocol};
use flooddrop_filter::export::{CHALLENGE_RANK, Slot};

use super::prefilter::{SOURCE_GROUPS, select_group};
use super::window::HeaderField::{Destination, DestinationPort, Length, SourcePort, Ttl};
use super::window::Window;
use crate::layout::{ARENA_PADDING_BYTES, define_records};
use crate::records::RowBounds;

/// A flood rarely has more vectors. A packet of the last one is tested against all.
pub(crate) const MAX_HOT_RULE_COUNT: usize = 12;
/// The fields in which an automatic rule for the same victim usually differs. The last window is the
/// low byte of an IPv4 destination.
pub(crate) const RIVAL_WINDOWS: [Window; 5] = [
    Window::new(Length, 3, 8),
    Window::new(Ttl, 0, 8),
    Window::new(SourcePort, 0, 8),
    Window::new(DestinationPort, 0, 8),
    Window::new(Destination, 96, 8),
];

/// A rule with fewer samples in one interval, or a smaller share, costs more to test than it saves.
const MIN_SAMPLE_COUNT: usize = 3;
const MAX_SAMPLES_PER_MATCH: usize = 2 * MAX_HOT_RULE_COUNT;
/// An interval ends after this many samples, or else after [`SELECTION_INTERVAL`].
const SAMPLES_PER_INTERVAL: usize = 96;
/// A selection reads every row, so it is not repeated sooner.
const SELECTION_INTERVAL: Duration = Duration::from_millis(250);
/// A rule stays hot between the pulses of a flood.
const RETENTION_TIME: Duration = Duration::from_mins(5);

define_records! {
    /// A set of rivals has the bits of [`SOURCE_GROUPS`], and above them those of other rivals.
    struct HotRecord {
        /// The offset of the `RowRecord`.
        row: u32,
        /// The bit of the rule's group in the prefilter. Zero ends the list.
        group: u32,
        /// The rivals with a lower rank.
        outranking_rivals: u32,
        /// Those, or all rivals if the rule can spare a packet.
        rivals: u32,
    }

    struct HotList {
        /// The most frequent first.
        records: [HotRecord; MAX_HOT_RULE_COUNT],
        /// For each value of each of [`RIVAL_WINDOWS`], the rivals that can match it.
        rival_tables: [[u32; 256]; RIVAL_WINDOWS.len()],
    }
}
const _: () = assert!(size_of::<HotList>() <= ARENA_PADDING_BYTES);

/// One version of a rule: its slot and its generation.
pub(crate) type RuleKey = (Slot, u32);

/// The hot rules of one copy of the index.
pub(crate) struct HotRules {
    /// In the order of `list.records`.
    rows: Vec<RowBounds>,
    list: Box<HotList>,
    /// Rivals share their bits if there are more than 30.
    rival_count: u32,
    is_changed: bool,
}

impl HotRules {
    /// Takes the hot rows with their offsets. Every row must then be passed to [`Self::add_row`].
    pub(crate) fn new(rows: impl IntoIterator<Item = (u32, RowBounds)>) -> Self {
        let mut list = Box::new(HotList::zeroed());
        list.rival_tables = [[SOURCE_GROUPS.into(); 256]; RIVAL_WINDOWS.len()];
        let rows = rows
            .into_iter()
            .zip(&mut list.records)
            .map(|((offset, row), record)| {
                (record.row, record.group) = (offset, select_group(&row).into());
                row
            });
        Self {
            rows: rows.collect(),
            list,
            rival_count: 0,
            is_changed: true,
        }
    }

    /// Records `row` as a rival of the hot rules that it overlaps.
    pub(crate) fn add_row(&mut self, row: &RowBounds) {
        const FIRST_BIT: u32 = SOURCE_GROUPS.count_ones();
        let mut rival_bit = None;
        for (hot_row, record) in self.rows.iter().zip(&mut self.list.records) {
            let is_outranking = row.record.rank < hot_row.record.rank;
            let is_relevant = is_outranking || hot_row.record.excluded_states != 0;
            if !is_relevant || row.record.slot == hot_row.record.slot || !row.can_overlap(hot_row) {
                continue;
            }
            let bit = *rival_bit.get_or_insert_with(|| match select_group(row) & SOURCE_GROUPS {
                0 => 1 << (FIRST_BIT + self.rival_count % (u32::BITS - FIRST_BIT)),
                group => group.into(),
            });
            let previous_rivals = [record.rivals, record.outranking_rivals];
            record.rivals |= bit;
            record.outranking_rivals |= bit * u32::from(is_outranking);
            self.is_changed |= previous_rivals != [record.rivals, record.outranking_rivals];
        }
        if let Some(bit) = rival_bit.filter(|bit| *bit > SOURCE_GROUPS.into()) {
            (self.rival_count, self.is_changed) = (self.rival_count.wrapping_add(1), true);
            for (window, table) in RIVAL_WINDOWS.iter().zip(&mut self.list.rival_tables) {
                for range in window.compute_ranges(row) {
                    table[range].iter_mut().for_each(|rivals| *rivals |= bit);
                }
            }
        }
    }

    /// Removes the hot rule in `slot`. A removed rival keeps its bits until the next selection.
    pub(crate) fn remove_row(&mut self, slot: Slot) {
        if let Some(index) = self.rows.iter().position(|row| row.record.slot == slot) {
            self.rows.remove(index);
            self.list.records[index] = HotRecord::zeroed();
            self.list.records[index..].rotate_left(1);
            self.is_changed = true;
        }
    }

    /// Returns the list if it has changed since the last call.
    pub(crate) fn take_changed_list(&mut self) -> Option<&HotList> {
        std::mem::take(&mut self.is_changed).then_some(&self.list)
    }

    /// Returns whether a hot rule would read the flow summary.
    pub(crate) fn needs_flow_summary(&self) -> bool {
        self.rows.iter().any(|RowBounds { record, .. }| {
            let has_flows =
                record.min.bytes[0] <= protocol::UDP && record.max.bytes[0] >= protocol::TCP;
            record.rank == CHALLENGE_RANK
                || has_flows && record.excluded_states >> Connection::Established as u8 & 1 == 1
        })
    }
}

/// Selects the hot rules from the samples.
#[derive(Default)]
pub(crate) struct HotRuleSelector {
    /// The rule of each sample of the current interval. The generation is zero if none matched.
    samples: Vec<RuleKey>,
    interval_start: Option<Instant>,
    /// The selected rules, with the last time at which each was frequent.
    selected: Vec<(RuleKey, Instant)>,
    selection_time: Option<Instant>,
    is_outdated: bool,
}

impl HotRuleSelector {
    /// Takes new samples, newest first.
    pub(crate) fn add_samples(&mut self, samples: impl Iterator<Item = RuleKey>, now: Instant) {
        self.samples.extend(samples.take(SAMPLES_PER_INTERVAL));
        let age = now - *self.interval_start.get_or_insert(now);
        if self.samples.len() < SAMPLES_PER_INTERVAL && age < SELECTION_INTERVAL {
            return;
        }
        self.samples.sort_unstable();
        let min_count = MIN_SAMPLE_COUNT.max(self.samples.len() / MAX_SAMPLES_PER_MATCH);
        let mut groups: Vec<_> = (self.samples.chunk_by(RuleKey::eq))
            .filter(|group| group[0].1 != 0 && group.len() >= min_count)
            .collect();
        groups.sort_by_key(|group| group.len());
        for key in groups.into_iter().map(|group| group[0]) {
            let previous_count = self.selected.len();
            self.selected.retain(|(other, _)| *other != key);
            self.is_outdated |= self.selected.len() == previous_count;
            self.selected.insert(0, (key, now));
        }
        let previous_count = self.selected.len();
        self.selected.truncate(MAX_HOT_RULE_COUNT);
        self.selected
            .retain(|(_, time)| now - *time < RETENTION_TIME);
        self.is_outdated |= self.selected.len() < previous_count;
        self.samples.clear();
        self.interval_start = Some(now);
    }

    /// Makes [`Self::take_selection`] return the rules again, for a new copy of the index.
    pub(crate) fn repeat_selection(&mut self) {
        self.is_outdated |= !self.selected.is_empty();
    }

    /// Returns the hot rules, the most frequent first, if they have changed and a selection is due.
    pub(crate) fn take_selection(&mut self, now: Instant) -> Option<Vec<RuleKey>> {
        let is_due = (self.selection_time).is_none_or(|time| now - time >= SELECTION_INTERVAL);
        (self.is_outdated && is_due).then(|| {
            (self.is_outdated, self.selection_time) = (false, Some(now));
            self.selected.iter().map(|(key, _)| *key).collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frequent_rules_are_selected_once_and_retained_between_pulses() {
        let (mut selector, start) = (HotRuleSelector::default(), Instant::now());
        let mut select_rules = |counts: &[(RuleKey, usize)], seconds| {
            let now = start + Duration::from_secs(seconds);
            let samples = counts.iter().flat_map(|(key, count)| vec![*key; *count]);
            selector.add_samples(samples, now);
            selector.take_selection(now)
        };
        let flood = [((0, 0), 40), ((1, 1), 2), ((2, 1), 20), ((3, 1), 34)];
        assert_eq!(select_rules(&flood, 0), Some(vec![(3, 1), (2, 1)]));
        assert_eq!(select_rules(&flood, 1), None);
        assert_eq!(select_rules(&[], 100), None);
        assert_eq!(
            select_rules(&[((4, 1), 3)], 101),
            Some(vec![(4, 1), (3, 1), (2, 1)])
        );
        assert_eq!(select_rules(&[], 400), Some(vec![(4, 1)]));
    }
}
