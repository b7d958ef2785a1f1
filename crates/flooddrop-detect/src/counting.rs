//! Answers a query from one server's samples.

use flooddrop_core::{Match, MonotonicTime, PacketHeader};
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::baseline::{History, HistoryEntry};
use crate::query::{
    Candidate, CandidateTally, Counterexample, Query, Tally, get_counterexample_limit,
};
use crate::recent::{RecentSample, RecentSamples, WINDOWS};
use crate::region::Region;
use crate::segments::OLD_SEGMENT_COUNT;
use crate::volume::Volume;

/// The window of `dropped_rate`. It is short, because a flood's remainder is mined at once.
const DROPPED_WINDOW_INDEX: usize = 1;
/// The window of `unmatched_rate`.
pub(crate) const UNMATCHED_WINDOW_INDEX: usize = 2;

/// A candidate in the form that is fast to evaluate.
struct CompiledCandidate {
    destination: Region,
    aggregate: Region,
    reference: Option<Region>,
    service: Option<Region>,
    /// Covers `reference`, `service` and `regions`.
    bounds: Option<Region>,
    regions: Vec<Region>,
}

impl CompiledCandidate {
    fn new(candidate: &Candidate) -> Self {
        let regions: Vec<_> = candidate.matches.iter().map(Region::from_match).collect();
        let join = |hull: Region, region: Region| hull.join(&region);
        let reference = candidate.reference.as_ref().map(Region::from_match);
        let service = candidate.build_service();
        Self {
            destination: Region::from_match(&Match::from_destination(candidate.destination)),
            aggregate: Region::from_match(&Match::from_destination(candidate.aggregate)),
            reference,
            service,
            bounds: reference.into_iter().chain(service).reduce(join),
            regions,
        }
    }

    #[inline]
    fn is_in_service(&self, header: &PacketHeader) -> bool {
        self.service
            .as_ref()
            .is_some_and(|service| service.contains(header))
    }

    #[inline]
    fn matches(&self, header: &PacketHeader) -> bool {
        self.destination.contains_destination(header)
            && self.regions.iter().any(|region| region.contains(header))
    }
}

/// Counts the baseline samples that each candidate of `query` matches.
///
/// `server_count` is the number of servers that share the work of finding counterexamples.
pub(crate) fn count_baseline(
    now: MonotonicTime,
    query: &Query,
    history: &History,
    server_count: usize,
    rng: &mut SmallRng,
) -> Tally {
    let candidates: Vec<_> = query
        .candidates
        .iter()
        .map(CompiledCandidate::new)
        .collect();
    let mut tally = Tally {
        candidates: vec![CandidateTally::default(); candidates.len()],
        ..Tally::default()
    };
    if candidates.is_empty() {
        return tally;
    }
    let site_limit = get_counterexample_limit(candidates.len());
    let limit = (4 * site_limit)
        .div_ceil(server_count.max(1))
        .clamp(2, site_limit);
    history.visit_segments(now, query.span_ms, |entry, segment| {
        tally.baseline.add_sample(segment, entry.weight);
        for (candidate, counts) in candidates.iter().zip(&mut tally.candidates) {
            if usize::from(segment) < OLD_SEGMENT_COUNT
                && candidate.destination.contains_destination(&entry.header)
            {
                counts.destination_baseline +=
                    Volume::from_sample(&entry.header, entry.weight.into());
            }
            if candidate
                .bounds
                .as_ref()
                .is_some_and(|region| region.contains_shape(&entry.header))
            {
                count_reference_sample(candidate, counts, entry, segment, rng);
                if counts.counterexamples.len() >= 64 + 2 * limit {
                    counts.limit_counterexamples(limit);
                }
            }
        }
    });
    for counts in &mut tally.candidates {
        counts.limit_counterexamples(limit);
    }
    tally
}

/// Counts a baseline sample that has the shape of the candidate's reference or service.
fn count_reference_sample(
    candidate: &CompiledCandidate,
    counts: &mut CandidateTally,
    entry: &HistoryEntry,
    segment: u8,
    rng: &mut SmallRng,
) {
    let header = entry.header;
    let has_shape = |region: &Region| region.contains_shape(&header);
    let is_in_reference = candidate.reference.as_ref().is_some_and(has_shape);
    if !candidate.regions.iter().any(has_shape) {
        let baseline = if candidate.destination.contains_destination(&header) {
            &mut counts.at_destination
        } else {
            &mut counts.elsewhere
        };
        if is_in_reference {
            baseline.reference.add_sample(segment, 0);
        }
        if candidate.service.as_ref().is_some_and(has_shape) {
            baseline.service.add_sample(segment, 0);
        }
        return;
    }
    let (baseline, rank_factor) = if candidate.matches(&header) {
        (&mut counts.at_destination, 1)
    } else {
        (&mut counts.elsewhere, 256)
    };
    baseline.matched.add_sample(segment, entry.weight);
    // Young samples may be the flood's own, which would displace those of small legitimate flows.
    let age_factor = 1 + u32::from(segment).pow(2) / 4;
    let rank = rng.random_range(0..1 << 16) * rank_factor * age_factor;
    counts.counterexamples.push(Counterexample {
        rank,
        segment,
        header,
    });
}

/// Adds the current rates of the candidates of `query` to `tally`.
pub(crate) fn measure_rates(
    now: MonotonicTime,
    query: &Query,
    recent: &RecentSamples,
    tally: &mut Tally,
) {
    let candidates: Vec<_> = query
        .candidates
        .iter()
        .map(CompiledCandidate::new)
        .collect();
    if candidates.is_empty() {
        return;
    }
    let mut totals = vec![[Volume::default(); 4]; candidates.len()];
    let mut passed = Volume::default();
    let mut visited_count = 0;
    // A survey has no matches, and so no use for the longest window.
    let has_matches = candidates
        .iter()
        .any(|candidate| !candidate.regions.is_empty());
    let window_count = if has_matches {
        WINDOWS.len()
    } else {
        UNMATCHED_WINDOW_INDEX + 1
    };
    for (window_index, window) in WINDOWS.into_iter().enumerate().take(window_count) {
        let (samples, interval) = recent.select_window(now, window);
        // Each window extends the previous one.
        for sample in samples.rev().skip(visited_count) {
            visited_count += 1;
            if !sample.is_dropped {
                passed += sample.get_volume();
            }
            attribute_sample(sample, &candidates, &mut totals);
        }
        for (counts, volumes) in tally.candidates.iter_mut().zip(&totals) {
            let [matched, dropped, unmatched, service] =
                volumes.map(|volume| volume.to_rate(interval));
            counts.matched_rates[window_index] = matched;
            counts.service_pps[window_index] = service.packets;
            match window_index {
                DROPPED_WINDOW_INDEX => counts.dropped_rate = dropped,
                UNMATCHED_WINDOW_INDEX => {
                    counts.unmatched_rate = unmatched;
                    counts.busiest_server_pps =
                        (passed.to_rate(interval).packets, unmatched.packets);
                    // Between an exporter's batches the short window is empty.
                    if counts.dropped_rate.packets < dropped.packets / 2 {
                        counts.dropped_rate = dropped;
                    }
                }
                _ => {}
            }
        }
    }
}

/// Adds `sample` to the matched, dropped, unmatched and service totals of each candidate that it concerns.
#[inline]
fn attribute_sample(
    sample: &RecentSample,
    candidates: &[CompiledCandidate],
    totals: &mut [[Volume; 4]],
) {
    let first_match = candidates
        .iter()
        .position(|candidate| !sample.is_dropped && candidate.matches(&sample.header));
    for (index, (candidate, [matched, dropped, unmatched, service])) in
        candidates.iter().zip(totals).enumerate()
    {
        if !candidate.aggregate.contains_destination(&sample.header) {
            continue;
        }
        if sample.is_dropped {
            *dropped += sample.get_volume();
        } else if first_match == Some(index) {
            *matched += sample.get_volume();
        } else if first_match.is_none()
            && candidate.destination.contains_destination(&sample.header)
        {
            *unmatched += sample.get_volume();
            if candidate.is_in_service(&sample.header) {
                *service += sample.get_volume();
            }
        }
    }
}
