//! Mining, as a pure function of a read-only view of the detector.

use std::ops::Range;
use std::time::Duration;

use flooddrop_core::{Family, Match, MonotonicTime};
use itertools::Itertools;

use crate::attacks::AttackTable;
use crate::candidate::{Candidate, Mitigation};
use crate::history::{ANOMALY_TRAINING_AGE_MS, HistoryEntry};
use crate::mining::Miner;
use crate::parameters::PARAMETERS;
use crate::pool::{HeaderPool, PooledHeader, is_handshake_reset};
use crate::prefix_set::cover_addresses;
use crate::query::Query;
use crate::recent::WINDOWS_MS;
use crate::samples::LocalSamples;
use crate::statistics::Headers;
use crate::thresholds::Thresholds;
use crate::vectors::{Baseline, Vector};
use crate::volume::Volume;

/// The age of the oldest headers that are mined, unless a flood is too slow to fill it.
pub(super) const MINING_WINDOW: Duration = Duration::from_millis(2500);
/// Without a baseline, mining waits for this much traffic, so that its ratios are reliable.
const MIN_START_UP_SPAN_MS: u64 = 1000;
/// A vector is mined again if this many of its headers have no rule.
const MIN_PASSING_HEADER_COUNT: usize = 6;
/// A query gets extra rounds if the shared headers that it matches amount to this percentage of a
/// second's traffic at the threshold.
const MIN_URGENT_LOAD_PERCENT: u64 = 20;
/// A thinned baseline is taken from this many samples of the history: those of a site that has run
/// for 10 s. It has up to [`THINNED_VICTIM_COUNT`] more at the flood's destinations.
const THINNED_SITE_COUNT: usize = 10_000;
const THINNED_VICTIM_COUNT: usize = 2048;
/// It keeps one in this many recent samples of other destinations. Without a crowd they show nothing new.
const RECENT_THINNING: usize = 8;

/// All that mining reads. Equal snapshots give equal queries.
#[derive(Clone, Copy)]
pub(super) struct MiningSnapshot<'a> {
    pub(super) now: MonotonicTime,
    pub(super) samples: &'a LocalSamples,
    pub(super) pool: &'a HeaderPool,
    pub(super) thresholds: &'a Thresholds,
    pub(super) attacks: &'a AttackTable,
    /// Whether a flood has probably just begun or changed.
    pub(super) is_active: bool,
    pub(super) allows_urgent_query: bool,
}

impl<'a> MiningSnapshot<'a> {
    /// Returns this server's samples of legitimate traffic.
    pub(super) fn build_baseline(self) -> Baseline<'a> {
        let entries = self.samples.history.entries().iter();
        self.collect_baseline(entries.map(|entry| (entry, true)))
    }

    /// Returns a baseline of a bounded size. It is densest at the main destinations of `headers`.
    fn build_thinned_baseline(self, headers: &Headers) -> Baseline<'a> {
        let history = &self.samples.history;
        let victims = [Family::V4, Family::V6].into_iter().flat_map(|family| {
            let addresses = headers.iter().filter(|header| header.family() == family);
            cover_addresses(family, addresses.map(|header| header.dst_addr).collect())
        });
        let victims = victims
            .filter(|(_, count)| *count >= MIN_PASSING_HEADER_COUNT)
            .map(|(prefix, _)| history.find_destination(&prefix))
            .collect_vec();
        let get_step = |length: usize, limit| length.div_ceil(limit).max(1);
        let step = get_step(history.entries().len(), THINNED_SITE_COUNT);
        let victim_step = get_step(victims.iter().map(Range::len).sum(), THINNED_VICTIM_COUNT);
        let mut indexes = Vec::with_capacity(THINNED_SITE_COUNT + THINNED_VICTIM_COUNT);
        let (mut start, end) = (0, history.entries().len());
        for victim in victims.into_iter().chain(std::iter::once(end..end)) {
            let others = (start..victim.start).step_by(step).enumerate();
            indexes.extend(others.map(|(count, index)| (index, count % RECENT_THINNING == 0)));
            start = victim.end;
            indexes.extend(
                victim
                    .step_by(victim_step.min(step))
                    .map(|index| (index, true)),
            );
        }
        let entries = indexes.into_iter();
        self.collect_baseline(entries.map(|(index, is_kept)| (&history.entries()[index], is_kept)))
    }

    /// Divides `entries` into normal and recent ones. Each comes with whether to keep it if it is recent.
    fn collect_baseline(
        self,
        entries: impl Iterator<Item = (&'a HistoryEntry, bool)>,
    ) -> Baseline<'a> {
        let now = self.now;
        // A server that has just restarted has no baseline, even if its site has.
        let is_starting_up =
            self.samples.is_starting_up || self.samples.history.is_starting_up(now);
        let min_age_ms = if is_starting_up {
            0
        } else {
            PARAMETERS.min_baseline_age_ms
        };
        // The beginning of a slow ramp raises no alarm, so only the oldest samples are normal.
        let span_ms = self.samples.history.get_span_ms(now) * u64::from(!is_starting_up);
        let normal_age_ms = span_ms
            .saturating_sub(PARAMETERS.min_reference_ms.max(span_ms / 3))
            .min(PARAMETERS.max_ramp_ms / 4);
        let (mut normal, mut recent) = (Vec::new(), Vec::new());
        for (entry, is_kept) in entries.filter(|(entry, _)| entry.get_age_ms(now) >= min_age_ms) {
            if entry.get_age_ms(now) >= normal_age_ms
                && entry.is_normal(now, ANOMALY_TRAINING_AGE_MS)
            {
                normal.push(&entry.header);
            } else if is_kept {
                recent.push(&entry.header);
            }
        }
        let mut baseline = Baseline::new(normal, is_starting_up);
        baseline.recent_headers = recent;
        baseline.steady_destinations = self.samples.vector_history.list_steady_victims(now);
        if !is_starting_up {
            baseline.set_known_sources(&baseline.headers.clone());
        }
        baseline
    }

    pub(super) fn build_miner(self, baseline: &'a Baseline<'a>) -> Miner<'a> {
        let (now, history) = (self.now, &self.samples.history);
        let counterexamples = self
            .pool
            .counterexamples
            .iter_retained(now)
            .map(|example| &example.header)
            .filter(|header| {
                !history
                    .select_destination(&header.destination().into())
                    .iter()
                    .any(|own| own.header.src_addr == header.src_addr && own.header == **header)
            });
        let mitigations = self
            .pool
            .mitigations
            .iter_retained(now)
            .map(|(signature, victim)| {
                let mut latest = self
                    .samples
                    .recent
                    .iter_window(now, WINDOWS_MS[1])
                    .map(|sample| &sample.header);
                (
                    signature,
                    *victim,
                    latest.any(|header| {
                        victim.contains(header.family(), header.dst_addr)
                            && signature.matches(header)
                    }),
                )
            });
        Miner {
            baseline,
            protected: &self.thresholds.protected,
            counterexamples: counterexamples.collect(),
            refusals: self
                .pool
                .refusals
                .iter_retained(now)
                .map(|(signature, victim)| (signature, *victim))
                .collect(),
            mitigations: mitigations.collect(),
        }
    }

    /// Returns the load of `candidate` over the last second, from the shared headers.
    fn estimate_load_percent(self, candidate: &Candidate) -> u64 {
        let headers = self
            .pool
            .unusual
            .iter_window(self.now, Duration::from_secs(1));
        let matched = headers
            .filter(|pooled| !pooled.is_covered && candidate.selector.matches(&pooled.header));
        self.thresholds
            .get_highest_load_percent(matched.map(PooledHeader::get_volume).sum::<Volume>())
    }

    /// Returns the protected headers of the last `window` that are mined.
    fn select_mined_headers(self, mut window: Duration) -> Vec<&'a PooledHeader> {
        let iter_window = |window| self.pool.unusual.iter_window(self.now, window);
        // False alarms accumulate too, so older headers are mined only if they amount to a flood.
        let passing = iter_window(window).filter(|pooled| !pooled.is_covered);
        let total: Volume = passing.map(PooledHeader::get_volume).sum();
        let is_running = iter_window(MINING_WINDOW).count() as u64 * 32 > total.sample_count;
        if !is_running
            || total.sample_count >= 256
            || self.thresholds.get_highest_load_percent(total) < 200
        {
            window = window.min(MINING_WINDOW);
        }
        // Covered headers let a leaking rule be widened, but only a baseline can tell a leak from a service.
        iter_window(window)
            .filter(|pooled| !(pooled.is_covered && self.samples.is_starting_up))
            .filter(|pooled| (self.thresholds.protected).contains_destination(&pooled.header))
            .collect()
    }

    /// Mines the headers that the site shared in the last `window`. If `is_thinned`, the time is bounded
    /// whatever the history's size. The count still checks the result on every server's whole history.
    pub(super) fn mine_signatures(self, window: Duration, is_thinned: bool) -> Query {
        let now = self.now;
        let span_ms = self.samples.history.get_span_ms(now);
        let shared = self.select_mined_headers(window);
        let passing = shared.iter().filter(|pooled| !pooled.is_covered);
        let passing = passing.map(|pooled| &pooled.header).sorted().collect_vec();
        tracing::trace!(
            time_ms = now.as_millis(),
            passing_count = passing.len(),
            "mining"
        );
        if passing.len() < MIN_PASSING_HEADER_COUNT
            || shared.len() < PARAMETERS.min_sample_count
            || span_ms < MIN_START_UP_SPAN_MS
        {
            return Query::new(span_ms, false, []);
        }
        let is_passing = |vector: &Vector| {
            let headers = vector.headers.iter();
            headers
                .filter(|header| passing.binary_search(header).is_ok())
                .count()
                >= MIN_PASSING_HEADER_COUNT
        };
        let headers = shared.iter().map(|pooled| &pooled.header).collect_vec();
        let baseline = if is_thinned && !self.samples.is_starting_up {
            self.build_thinned_baseline(&headers)
        } else {
            self.build_baseline()
        };
        let miner = self.build_miner(&baseline);
        let mut candidates = miner.mine_candidates(&headers, is_passing);

        let is_large = |candidate: &Candidate| {
            self.estimate_load_percent(candidate) >= MIN_URGENT_LOAD_PERCENT
        };
        let may_get_rule = |candidate: &Candidate| {
            candidate.score.may_become_flood() || candidate.mitigation == Mitigation::Challenge
        };
        let challenges = self.attacks.list_challenges();
        // A host answers a challenge, or the SYN-ACK for a spoofed SYN, with a reset.
        let is_backscatter = |candidate: &Candidate| {
            let victim = Match::from_destination(candidate.get_victim());
            candidate.example_headers.iter().all(is_handshake_reset)
                && (challenges.iter().any(|matcher| matcher.overlaps(&victim))
                    || self.pool.is_syn_backscatter(now, &candidate.selector))
        };
        let is_repeated_challenge = |candidate: &Candidate| {
            candidate.mitigation == Mitigation::Challenge
                && (candidate.example_headers.iter())
                    .all(|header| challenges.iter().any(|matcher| matcher.matches(header)))
        };
        // A large vector without evidence is counted too, so that its alert can say what is missing.
        candidates.retain(|candidate| {
            let has_alert = self.attacks.needs_explanation(candidate.get_victim());
            (may_get_rule(candidate) || has_alert && is_large(candidate))
                && !is_backscatter(candidate)
        });
        let is_urgent = self.allows_urgent_query
            && candidates.iter().any(|candidate| {
                may_get_rule(candidate)
                    && !is_repeated_challenge(candidate)
                    && (self.is_active || is_large(candidate))
            });
        let victims = self
            .attacks
            .collect_victims(|attack| !attack.matches.is_empty());
        // The leak of a vector is compared with that vector alone, or a larger one would hide it.
        let joins_attack = |candidate: &Candidate| {
            let own = (candidate.signature.clone(), candidate.get_victim());
            victims.iter().any(|victim| victim.covers(&own.1))
                && !self.pool.mitigations.iter_retained(now).contains(&own)
        };
        let candidates = candidates.into_iter().map(|candidate| Candidate {
            joins_attack: joins_attack(&candidate),
            ..candidate
        });
        Query {
            is_starting_up: self.samples.is_starting_up,
            ..Query::new(span_ms, is_urgent, candidates)
        }
    }
}
