//! One server's count of the keys in a query. It takes a few bytes per key, so that a site can
//! count a thousand.

use std::time::Duration;

use flooddrop_core::convert_to_millis;
use itertools::Itertools;

use super::KeyTable;
use super::suspect_index::SuspectIndex;
use crate::counting::{Counter, group_samples};
use crate::history::HistoryEntry;
use crate::query::Query;
use crate::query::keys::{FleetTally, KeyHeader, KeyTally, MAX_HEADER_COUNT, MAX_KEY_COUNT};
use crate::recent::{RETAINED_WINDOW, RecentSample, SampleOutcome, WINDOWS_MS};
use crate::suspect::Suspect;
use crate::volume::scale_count;

/// A rate is measured over the time in which the fleet's threshold amounts to this many samples.
const THRESHOLD_SAMPLE_COUNT: u64 = 800;
/// A younger flood is counted too low. If that spends the burst of rounds, its next count takes 0.4 s.
const MIN_RATE_WINDOW_MS: u64 = 200;
const MAX_RATE_WINDOW_MS: u64 = 1200;
/// An exporter may send a second's samples at once.
const MAX_BATCH_AGE: Duration = Duration::from_millis(1200);
/// Fewer baseline samples do not show that a suspect is ordinary traffic.
const MIN_ORDINARY_SAMPLE_COUNT: usize = 16;
/// The most baseline samples that are read for one key. A rate's window has fewer recent samples.
const MAX_COMPARED_COUNT: usize = 4096;

impl Counter<'_> {
    /// Counts the suspects that `table` has for the keys of `query`.
    pub(crate) fn count_keys(
        &self,
        query: &Query,
        table: &KeyTable,
        server_count: usize,
    ) -> FleetTally {
        let recent = (self.recent).iter_window(self.now, WINDOWS_MS[RETAINED_WINDOW]);
        let visible = (recent.clone())
            .filter(|sample| !matches!(sample.outcome, SampleOutcome::Suppressed { .. }));
        let groups = group_samples(query.keys.iter().map(|state| state.victim), visible);
        let recent = recent.collect_vec();
        // A flood may reach few of the servers, so each returns more than its share.
        let header_limit = (2 * MAX_HEADER_COUNT / server_count).clamp(24, MAX_HEADER_COUNT);
        let mut tally = FleetTally {
            keys: vec![KeyTally::default(); query.keys.len().min(MAX_KEY_COUNT)],
            ..FleetTally::default()
        };
        for (key_index, (state, counts)) in query.keys.iter().zip(&mut tally.keys).enumerate() {
            let Some(key) = table.get_key(state.victim) else {
                continue;
            };
            let (samples, mut suspects) = (&groups[key_index], key.iter_suspects().collect_vec());
            let history = self.history.select_destination(&state.victim);
            let step = history.len() / MAX_COMPARED_COUNT + 1;
            let history = history.iter().step_by(step);
            let mut index = SuspectIndex::new(&suspects);
            let baseline = (history.clone()).filter(|entry| index.matches_header(&entry.header));
            let mut baseline = baseline.collect_vec();
            if !query.is_starting_up && baseline.len() >= MIN_ORDINARY_SAMPLE_COUNT {
                // A challenged flood enters the history, and would look ordinary in time.
                let is_kept =
                    |suspect: &Suspect| suspect.is_challenged && key.has_evidence(self.now);
                self.remove_ordinary(&mut suspects, samples, history, &baseline, is_kept);
                index = SuspectIndex::new(&suspects);
                baseline.retain(|entry| index.matches_header(&entry.header));
            }
            let (max_age, interval_ms) = self.select_rate_window(&recent, key.count.threshold_pps);
            let matched = (samples.iter())
                .filter(|sample| {
                    !sample.outcome.has_drop_rule() || self.now - sample.time < max_age
                })
                .filter(|sample| index.matches_header(&sample.header))
                .collect_vec();
            [counts.dropped_pps, counts.passed_pps] = [true, false].map(|has_rule| {
                let counted = matched.iter().filter(|sample| {
                    sample.outcome.has_drop_rule() == has_rule && self.now - sample.time < max_age
                });
                scale_count(
                    counted.map(|sample| sample.get_volume().packets).sum(),
                    1000,
                    interval_ms,
                )
            });
            let normal = self.sum_normal_samples(baseline.into_iter(), query.span_ms);
            counts.normal_packets = normal.packets.saturating_mul(step as u64);
            if key.needs_verdict(self.now) {
                let passed = matched
                    .iter()
                    .filter(|sample| !sample.outcome.has_drop_rule());
                let headers = passed.map(|sample| KeyHeader {
                    key_index,
                    is_limited: sample.outcome != SampleOutcome::Passed,
                    age_ms: convert_to_millis(self.now - sample.time),
                    header: sample.header,
                });
                tally.headers.extend(headers.k_smallest(header_limit));
            }
        }
        tally.limit_headers(header_limit);
        tally
    }

    /// Returns the age below which samples count for a rate, and the milliseconds that they stand
    /// for. The interval runs from one batch of samples to another, so that the rate is unbiased.
    fn select_rate_window(&self, recent: &[&RecentSample], threshold_pps: u64) -> (Duration, u64) {
        let Some(newest) = recent
            .last()
            .filter(|newest| self.now - newest.time <= MAX_BATCH_AGE)
        else {
            return (Duration::ZERO, 0);
        };
        let window_ms = scale_count(
            newest.get_volume().packets,
            1000 * THRESHOLD_SAMPLE_COUNT,
            threshold_pps,
        );
        let window = Duration::from_millis(window_ms.clamp(MIN_RATE_WINDOW_MS, MAX_RATE_WINDOW_MS));
        let earlier =
            &recent[..recent.partition_point(|sample| newest.time - sample.time >= window)];
        let interval = earlier
            .last()
            .map_or(window + MAX_BATCH_AGE, |sample| newest.time - sample.time);
        (
            (self.now - newest.time) + window,
            convert_to_millis(interval),
        )
    }

    /// Removes the `suspects` that match their steady share of the victim's `samples`, unless `is_kept`.
    /// Left in the union, one faulty site's wide match would hide the key's flood. `matched_history` is
    /// the part of `history` that any suspect matches.
    fn remove_ordinary<'a>(
        &self,
        suspects: &mut Vec<&Suspect>,
        samples: &[&RecentSample],
        history: impl Iterator<Item = &'a HistoryEntry>,
        matched_history: &[&HistoryEntry],
        is_kept: impl Fn(&Suspect) -> bool,
    ) {
        let min_age_ms = self.history.get_span_ms(self.now) / 2;
        let is_usual =
            |entry: &&HistoryEntry| !entry.is_anomalous && entry.get_age_ms(self.now) >= min_age_ms;
        let usual = history.filter(is_usual).collect_vec();
        // One bit for each quarter of those ages. An earlier pulse of the flood does not fill them all.
        let add_quarter = |mask: u8, entry: &&HistoryEntry| {
            let quarter = (4 * (entry.get_age_ms(self.now) - min_age_ms)).checked_div(min_age_ms);
            mask | 1 << quarter.unwrap_or(0).min(3)
        };
        let all_quarters = usual.iter().fold(0, add_quarter);
        let passed = samples
            .iter()
            .filter(|sample| !sample.outcome.has_drop_rule());
        let passed_count = passed.count();
        let (mut usual_matches, mut index) =
            (vec![(0, 0); suspects.len()], SuspectIndex::new(suspects));
        for entry in matched_history.iter().copied().filter(is_usual) {
            for suspect_index in index.iter_matches(&entry.header) {
                let (count, quarters) = &mut usual_matches[suspect_index];
                (*count, *quarters) = (*count + 1, add_quarter(*quarters, &entry));
            }
        }
        let mut usual_matches = usual_matches.into_iter();
        suspects.retain(|suspect| {
            let (usual_count, quarters) = usual_matches.next().unwrap_or_default();
            let matched = samples
                .iter()
                .filter(|sample| suspect.selector.matches(&sample.header));
            is_kept(suspect)
                || usual_count < MIN_ORDINARY_SAMPLE_COUNT
                || quarters != all_quarters
                || 2 * matched.count() * usual.len() >= 3 * usual_count * passed_count
        });
    }
}
