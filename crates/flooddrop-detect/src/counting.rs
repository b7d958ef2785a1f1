//! One server's answer to a query, from its own samples.

use std::time::Duration;

use flooddrop_core::tcp_flags::SYN;
use flooddrop_core::{Match, MonotonicTime, PacketHeader, Prefix, convert_to_millis};
use itertools::Itertools;
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::candidate::Candidate;
use crate::history::shared::SharedHistory;
use crate::history::vectors::VectorHistory;
use crate::history::{History, HistoryEntry, NormalInterval, SEGMENT_COUNT, list_segment_ages};
use crate::prefix_set::{PrefixMap, PrefixSet};
use crate::protocols::shows_conversation;
use crate::query::{
    CandidateTally, Counterexample, MAX_COUNTEREXAMPLE_COUNT, MAX_ORDINARY_RANK, Probe, ProbeTally,
    Query, ServerLoad, Tally, merge_lowest,
};
use crate::recent::{RecentSample, RecentSamples, SampleOutcome};
use crate::statistics::ShapeFilter;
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

/// Returns the test for the packets of the same conversations as the vector of `candidate`.
fn compile_conversation(candidate: &Candidate) -> impl Fn(&PacketHeader) -> bool {
    let service = candidate.service.as_ref().map(ShapeFilter::new);
    move |header| {
        service.as_ref().is_some_and(|it| it.matches(header)) && shows_conversation(header)
    }
}

/// Returns for each of `victims` the `samples` that go to it.
pub(crate) fn group_samples<'a>(
    victims: impl Iterator<Item = Prefix>,
    samples: impl Iterator<Item = &'a RecentSample>,
) -> Vec<Vec<&'a RecentSample>> {
    let (mut indexes, mut groups) = (PrefixMap::<Vec<usize>>::default(), Vec::new());
    for victim in victims {
        indexes.get_or_insert(victim).push(groups.len());
        groups.push(Vec::new());
    }
    for sample in samples {
        (indexes.iter_covering(&sample.header).flatten()).for_each(|it| groups[*it].push(sample));
    }
    groups
}

/// Returns a tally with only the rate of each outcome among the `samples` of `interval`.
fn sum_outcomes(samples: &[&RecentSample], excluded: &PrefixSet, interval: Duration) -> ProbeTally {
    let [
        mut passed,
        mut limited,
        mut covered,
        mut observed,
        mut dropped,
    ] = [Volume::default(); 5];
    let mut suppressed = [Volume::default(); 2];
    for sample in (samples.iter()).filter(|it| !excluded.contains_destination(&it.header)) {
        *match sample.outcome {
            SampleOutcome::Passed | SampleOutcome::Challenged => &mut passed,
            SampleOutcome::Limited => &mut limited,
            SampleOutcome::Covered => &mut covered,
            SampleOutcome::Observed => &mut observed,
            SampleOutcome::Dropped => &mut dropped,
            SampleOutcome::Suppressed { is_dropped } => &mut suppressed[usize::from(is_dropped)],
        } += sample.get_volume();
    }
    let [passed, limited, covered, observed, dropped] =
        [passed, limited, covered, observed, dropped].map(|total| total.to_rate(interval));
    let [suppressed_passed_pps, suppressed_dropped_pps] =
        suppressed.map(|total| total.to_rate(interval).packets);
    ProbeTally {
        passed,
        observed,
        covered,
        dropped,
        limited,
        suppressed_passed_pps,
        suppressed_dropped_pps,
        ..ProbeTally::default()
    }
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
        let matches_shape = candidate.selector.compile_shapes();
        let is_conversation = compile_conversation(candidate);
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
            if matches_shape(&entry.header) {
                counts.matched_baseline.0[segment] += 1;
                matched.push(entry);
            } else if is_conversation(&entry.header) {
                counts.service_baseline.0[segment] += 1;
                counts.handshake_baseline.0[segment] +=
                    u32::from(entry.header.tcp_flags & SYN != 0);
            }
        }
        matched
    }

    fn count_recent(&self, candidate: &Candidate) -> CandidateTally {
        let destinations = &candidate.selector.destinations;
        let matches_shape = candidate.selector.compile_shapes();
        let is_conversation = compile_conversation(candidate);
        let signature = ShapeFilter::new(&candidate.signature);
        let mut oldest_time = self.now;
        let add_sample = |sample: &RecentSample, totals: &mut [Volume; 5]| {
            let [matched, service, handshakes, dropped, dropped_at_victim] = totals;
            let (header, volume) = (&sample.header, sample.get_volume());
            let is_to_victim = destinations.contains_destination(header);
            if sample.outcome.has_drop_rule() {
                if (is_to_victim && candidate.joins_attack)
                    || (candidate.continues_flood && signature.may_match(header))
                {
                    *dropped += volume;
                    if is_to_victim {
                        *dropped_at_victim += volume;
                    }
                }
            } else if !is_to_victim || matches!(sample.outcome, SampleOutcome::Suppressed { .. }) {
            } else if matches_shape(header) {
                *matched += volume;
                oldest_time = oldest_time.min(sample.time);
            } else if sample.outcome == SampleOutcome::Passed && is_conversation(header) {
                *service += volume;
                if header.tcp_flags & SYN != 0 {
                    *handshakes += volume;
                }
            }
        };
        let [matched, service, handshakes, dropped, dropped_at_victim] =
            self.recent.measure_windows(self.now, add_sample);
        let is_selected = |header: &PacketHeader| {
            destinations.contains_destination(header) && matches_shape(header)
        };
        CandidateTally {
            matched,
            service,
            handshakes,
            dropped,
            dropped_at_victim,
            max_age_ms: convert_to_millis(self.now - oldest_time),
            span_ms: self.history.get_own_span_ms(self.now),
            shared_normal_pps: self.shared_history.measure_rate(is_selected).packets,
            past: self.vector_history.get_past(self.now, candidate),
            ..CandidateTally::default()
        }
    }

    /// Returns the part of this server's normal rate that `entries` have, in the older half of a
    /// history of `span_ms`.
    pub(crate) fn sum_normal_samples<'a>(
        &self,
        entries: impl Iterator<Item = &'a HistoryEntry>,
        span_ms: u64,
    ) -> Volume {
        let volume = NormalInterval::new(self.now, span_ms).sum_samples(entries);
        self.scale_to_server(volume, span_ms)
    }

    /// Like [`Self::sum_normal_samples`], for all entries at `destination`, or at any.
    pub(crate) fn measure_normal_rate(&self, destination: Option<Prefix>, span_ms: u64) -> Volume {
        let interval = NormalInterval::new(self.now, span_ms);
        self.scale_to_server(self.history.sum_destination(interval, destination), span_ms)
    }

    /// Histories are equally large, so their sizes would not show a busier server.
    fn scale_to_server(&self, volume: Volume, span_ms: u64) -> Volume {
        let total = (self.history).sum_destination(NormalInterval::new(self.now, span_ms), None);
        let sample_count = total.sample_count.min(MIN_NORMAL_SAMPLE_COUNT);
        let server_pps = scale_count(self.server_pps, sample_count, MIN_NORMAL_SAMPLE_COUNT);
        volume.scale_by(server_pps, total.packets)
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
        tally.normal_total = self.measure_normal_rate(None, query.span_ms);
        let samples = self.recent.iter_window(self.now, window_ms);
        let passing = samples.clone().filter(|it| !it.outcome.has_drop_rule());
        let server: Volume = passing.map(RecentSample::get_volume).sum();
        let victim_samples = group_samples(query.probes.iter().map(|it| it.victim), samples);
        let interval = self.recent.get_interval(self.now, window_ms);
        for (probe, samples) in query.probes.iter().zip(victim_samples) {
            let is_nested = |other: &Prefix| *other != probe.victim && probe.victim.covers(other);
            let nested = victims.iter().copied().filter(is_nested).collect();
            let mut counts = self.count_probe(probe, &samples, &nested, interval, query.span_ms);
            if window_ms > PROBE_WINDOWS_MS[0] {
                let window = Duration::from_millis(PROBE_WINDOWS_MS[0]);
                let latest = &samples[samples.partition_point(|it| self.now - it.time >= window)..];
                let interval = self.recent.get_interval(self.now, PROBE_WINDOWS_MS[0]);
                let latest_counts = sum_outcomes(latest, &nested, interval);
                counts.latest_rates = Some(latest_counts.get_latest_rates());
            }
            counts.busiest_server.total_pps = server.to_rate(interval).packets;
            tally.probes.push(counts);
        }
    }

    fn count_probe(
        &self,
        probe: &Probe,
        samples: &[&RecentSample],
        excluded: &PrefixSet,
        interval: Duration,
        span_ms: u64,
    ) -> ProbeTally {
        let sum_normal = |prefix: &Prefix| self.measure_normal_rate(Some(*prefix), span_ms);
        let rates = sum_outcomes(samples, excluded, interval);
        let classes = probe.heavy_classes.as_deref().unwrap_or_default();
        let mut class_totals = vec![Volume::default(); classes.len()];
        for sample in samples.iter().filter(|_| !classes.is_empty()) {
            let header = &sample.header;
            if !excluded.contains_destination(header)
                && !matches!(sample.outcome, SampleOutcome::Suppressed { .. })
                && !sample.outcome.has_drop_rule()
                && let Some(index) = classes.iter().position(|class| class.matches(header))
            {
                class_totals[index] += sample.get_volume();
            }
        }
        let class_rates = class_totals
            .iter()
            .map(|total| total.to_rate(interval).packets);
        let normal =
            sum_normal(&probe.victim).subtract_baseline(excluded.iter().map(sum_normal).sum());
        let measure_normal_pps = |class: &Match| {
            let entries = self.history.select_destination(&probe.victim).iter();
            let matched = entries.filter(|entry| class.matches(&entry.header));
            self.sum_normal_samples(matched, span_ms).packets
        };
        ProbeTally {
            normal,
            max_server_normal_pps: normal.packets,
            max_class_normal_rates: classes.iter().map(measure_normal_pps).collect(),
            shared_normal: self.shared_history.measure_rate(|header| {
                probe.victim.contains(header.family(), header.dst_addr)
                    && !excluded.contains_destination(header)
            }),
            busiest_server: ServerLoad {
                total_pps: 0,
                victim_pps: rates.passed.packets + rates.limited.packets,
                class_rates: class_rates.collect(),
            },
            ..rates
        }
    }
}
