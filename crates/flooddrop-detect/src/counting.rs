//! One server's answer to a query, from its own samples.

use flooddrop_core::tcp_flags::SYN;
use flooddrop_core::{Match, MonotonicTime, Prefix, convert_to_millis};
use itertools::Itertools;
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::candidate::Candidate;
use crate::history::shared::SharedHistory;
use crate::history::vectors::VectorHistory;
use crate::history::{History, HistoryEntry, SEGMENT_COUNT, list_segment_ages};
use crate::prefix_set::PrefixSet;
use crate::protocols::shows_conversation;
use crate::query::{
    CandidateTally, Counterexample, MAX_COUNTEREXAMPLE_COUNT, MAX_ORDINARY_RANK, Probe, ProbeTally,
    Query, ServerLoad, Tally, merge_lowest,
};
use crate::recent::{RecentSamples, SampleOutcome, WINDOWS_MS};
use crate::volume::{Volume, scale_count};

/// The windows of a probe. A server takes the first in which it has [`MIN_PROBE_SAMPLE_COUNT`] samples.
pub(crate) const PROBE_WINDOWS_MS: [u64; 3] = [500, 2500, 10_000];
const MIN_PROBE_SAMPLE_COUNT: usize = 64;
/// A server with fewer normal samples stands for only a part of its rate.
const MIN_NORMAL_SAMPLE_COUNT: u64 = 32;

/// The samples of one server at one time.
pub(crate) struct Counter<'a> {
    pub(crate) now: MonotonicTime,
    pub(crate) history: &'a History,
    pub(crate) recent: &'a RecentSamples,
    pub(crate) shared_history: &'a SharedHistory,
    pub(crate) vector_history: &'a VectorHistory,
    /// The server's normal rate.
    pub(crate) server_pps: u64,
}

impl Counter<'_> {
    pub(crate) fn answer_query(
        &self,
        query: &Query,
        server_count: usize,
        rng: &mut SmallRng,
    ) -> Tally {
        let mut tally = Tally::default();
        let ages = list_segment_ages(query.span_ms);
        if !query.candidates.is_empty() {
            tally.baseline = self.history.count_segments(self.now, &ages);
        }
        // Each server returns twice its share of the counterexamples.
        let limit =
            (2 * MAX_COUNTEREXAMPLE_COUNT / server_count).clamp(8, MAX_COUNTEREXAMPLE_COUNT);
        for candidate in &query.candidates {
            let mut counts = self.count_recent(candidate);
            let matched = self.count_baseline(candidate, &ages, &mut counts);
            if candidate.rule.is_some() || candidate.score.may_become_flood() {
                let build_counterexample = |entry: &HistoryEntry| Counterexample {
                    rank: rng.random_range(1..=MAX_ORDINARY_RANK)
                        + u16::from(entry.is_anomalous) * MAX_ORDINARY_RANK,
                    sample_id: entry.time_ms.to_le_bytes()[0],
                    header: entry.header,
                };
                let examples = matched
                    .into_iter()
                    .map(build_counterexample)
                    .k_smallest(limit)
                    .collect_vec();
                merge_lowest(&mut tally.counterexamples, &examples, limit);
            }
            tally.candidates.push(counts);
        }
        tally
    }

    #[inline]
    fn find_segment(&self, entry: &HistoryEntry, ages: &[u64; SEGMENT_COUNT]) -> Option<usize> {
        let age_ms = entry.get_age_ms(self.now);
        let segment = ages
            .iter()
            .filter(|min_age_ms| age_ms < **min_age_ms)
            .count();
        (segment < SEGMENT_COUNT).then_some(segment)
    }

    /// Adds the baseline samples to `counts`, and returns those that match.
    fn count_baseline(
        &self,
        candidate: &Candidate,
        ages: &[u64; SEGMENT_COUNT],
        counts: &mut CandidateTally,
    ) -> Vec<&HistoryEntry> {
        let mut matched = Vec::new();
        for entry in candidate
            .selector
            .destinations
            .iter()
            .flat_map(|prefix| self.history.select_destination(prefix))
        {
            let Some(segment) = self.find_segment(entry, ages) else {
                continue;
            };
            counts.victim_baseline.0[segment] += 1;
            if candidate.selector.matches_shape(&entry.header) {
                counts.matched_baseline.0[segment] += 1;
                matched.push(entry);
            } else if candidate.service.as_ref().is_some_and(|service| {
                service.matches(&entry.header) && shows_conversation(&entry.header)
            }) {
                counts.service_baseline.0[segment] += 1;
                counts.handshake_baseline.0[segment] +=
                    u32::from(entry.header.tcp_flags & SYN != 0);
            }
        }
        matched
    }

    fn count_recent(&self, candidate: &Candidate) -> CandidateTally {
        let mut counts = CandidateTally {
            span_ms: self.history.get_span_ms(self.now),
            shared_normal_pps: (self.shared_history)
                .measure_rate(|header| candidate.selector.matches(header))
                .packets,
            past: self.vector_history.get_past(self.now, candidate),
            ..CandidateTally::default()
        };
        for sample in self
            .recent
            .iter_window(self.now, WINDOWS_MS[WINDOWS_MS.len() - 1])
        {
            let (header, age_ms) = (&sample.header, convert_to_millis(self.now - sample.time));
            let is_to_victim = candidate.selector.destinations.contains_destination(header);
            if sample.outcome.has_drop_rule() {
                if (is_to_victim && candidate.joins_attack)
                    || (candidate.continues_flood && candidate.signature.may_match(header))
                {
                    counts.dropped.add_sample(age_ms, sample.get_volume());
                    if is_to_victim {
                        (counts.dropped_at_victim).add_sample(age_ms, sample.get_volume());
                    }
                }
            } else if !is_to_victim || matches!(sample.outcome, SampleOutcome::Suppressed { .. }) {
            } else if candidate.selector.matches_shape(header) {
                counts.matched.add_sample(age_ms, sample.get_volume());
                counts.max_age_ms = counts.max_age_ms.max(age_ms);
            } else if sample.outcome == SampleOutcome::Passed
                && shows_conversation(header)
                && candidate
                    .service
                    .as_ref()
                    .is_some_and(|service| service.matches(header))
            {
                counts.service.add_sample(age_ms, sample.get_volume());
                if header.tcp_flags & SYN != 0 {
                    counts.handshakes.add_sample(age_ms, sample.get_volume());
                }
            }
        }
        for totals in [
            &mut counts.matched,
            &mut counts.service,
            &mut counts.handshakes,
            &mut counts.dropped,
            &mut counts.dropped_at_victim,
        ] {
            self.recent.convert_to_rates(self.now, totals);
        }
        counts
    }

    /// Returns the part of this server's normal rate that `entries` have, in the older half of a
    /// history of `span_ms`. Histories are equally large, so their sizes would not show a busier server.
    pub(crate) fn sum_normal_samples(&self, entries: &[HistoryEntry], span_ms: u64) -> Volume {
        let sum = |entries| self.history.sum_normal_samples(self.now, entries, span_ms);
        let total = sum(self.history.entries());
        let sample_count = total.sample_count.min(MIN_NORMAL_SAMPLE_COUNT);
        let server_pps = scale_count(self.server_pps, sample_count, MIN_NORMAL_SAMPLE_COUNT);
        sum(entries).scale_by(server_pps, total.packets)
    }

    /// Adds the counts for the probes of `query` to `tally`. `victims` are those of the site's attacks.
    pub(crate) fn count_probes(&self, query: &Query, victims: &[Prefix], tally: &mut Tally) {
        if query.probes.is_empty() {
            return;
        }
        let has_samples = |window_ms, count| {
            let mut samples = self.recent.iter_window(self.now, window_ms);
            samples.nth(count).is_some()
        };
        let is_silent = !has_samples(PROBE_WINDOWS_MS[1], 0);
        let window_ms = PROBE_WINDOWS_MS
            .into_iter()
            .find(|window_ms| is_silent || has_samples(*window_ms, MIN_PROBE_SAMPLE_COUNT))
            .unwrap_or(PROBE_WINDOWS_MS[2]);
        tally.normal_total = self.sum_normal_samples(self.history.entries(), query.span_ms);
        for probe in &query.probes {
            let is_nested = |other: &Prefix| *other != probe.victim && probe.victim.covers(other);
            let nested = victims.iter().copied().filter(is_nested).collect();
            tally
                .probes
                .push(self.count_probe(probe, &nested, window_ms, query.span_ms));
        }
    }

    fn count_probe(
        &self,
        probe: &Probe,
        excluded: &PrefixSet,
        window_ms: u64,
        span_ms: u64,
    ) -> ProbeTally {
        let interval = self.recent.get_interval(self.now, window_ms);
        let sum_normal =
            |prefix| self.sum_normal_samples(self.history.select_destination(prefix), span_ms);
        let [
            mut passed,
            mut limited,
            mut covered,
            mut observed,
            mut dropped,
            mut server,
        ] = [Volume::default(); 6];
        let mut suppressed = [Volume::default(); 2];
        let classes = probe.heavy_classes.as_deref().unwrap_or_default();
        let mut class_totals = vec![Volume::default(); classes.len()];
        for sample in self.recent.iter_window(self.now, window_ms) {
            let (header, volume) = (&sample.header, sample.get_volume());
            if !sample.outcome.has_drop_rule() {
                server += volume;
            }
            if !probe.victim.contains(header.family(), header.dst_addr)
                || excluded.contains_destination(header)
            {
                continue;
            }
            *match sample.outcome {
                SampleOutcome::Passed | SampleOutcome::Challenged => &mut passed,
                SampleOutcome::Limited => &mut limited,
                SampleOutcome::Covered => &mut covered,
                SampleOutcome::Observed => &mut observed,
                SampleOutcome::Dropped => &mut dropped,
                SampleOutcome::Suppressed { is_dropped } => {
                    suppressed[usize::from(is_dropped)] += volume;
                    continue;
                }
            } += volume;
            if !sample.outcome.has_drop_rule()
                && let Some(index) = classes.iter().position(|class| class.matches(header))
            {
                class_totals[index] += volume;
            }
        }
        let [passed, limited, covered, observed, dropped, server] =
            [passed, limited, covered, observed, dropped, server]
                .map(|total| total.to_rate(interval));
        let class_rates = class_totals
            .iter()
            .map(|total| total.to_rate(interval).packets);
        let normal =
            sum_normal(&probe.victim).subtract_baseline(excluded.iter().map(sum_normal).sum());
        let measure_normal_pps = |class: &Match| {
            let entries = self.history.select_destination(&probe.victim).iter();
            let matched = entries.filter(|entry| class.matches(&entry.header));
            self.sum_normal_samples(&matched.copied().collect_vec(), span_ms)
                .packets
        };
        let [suppressed_passed_pps, suppressed_dropped_pps] =
            suppressed.map(|total| total.to_rate(interval).packets);
        ProbeTally {
            suppressed_passed_pps,
            suppressed_dropped_pps,
            passed,
            observed,
            covered,
            dropped,
            limited,
            normal,
            max_server_normal_pps: normal.packets,
            max_class_normal_rates: classes.iter().map(measure_normal_pps).collect(),
            shared_normal: self.shared_history.measure_rate(|header| {
                probe.victim.contains(header.family(), header.dst_addr)
                    && !excluded.contains_destination(header)
            }),
            busiest_server: ServerLoad {
                total_pps: server.packets,
                victim_pps: passed.packets + limited.packets,
                class_rates: class_rates.collect(),
            },
        }
    }
}
