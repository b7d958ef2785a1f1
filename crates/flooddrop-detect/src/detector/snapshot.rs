//! Mining, as a pure function of a read-only view of the detector.

use std::ops::Range;
use std::time::Duration;

use flooddrop_core::{Family, Match, MonotonicTime, PacketHeader, convert_to_millis};
use itertools::Itertools;

use super::onset::ONSET_WINDOW;
use crate::attacks::AttackTable;
use crate::backlog::Shard;
use crate::candidate::{Candidate, Mitigation};
use crate::history::{ANOMALY_TRAINING_AGE_MS, HistoryEntry};
use crate::memory::VectorMemory;
use crate::mining::Miner;
use crate::parameters::PARAMETERS;
use crate::pool::{HeaderPool, PooledHeader, is_handshake_reset};
use crate::prefix_set::{cover_addresses, get_block, get_host_prefix};
use crate::protocols::has_flood_evidence;
use crate::query::Query;
use crate::recent::{SampleOutcome, WINDOWS_MS};
use crate::samples::LocalSamples;
use crate::statistics::{Headers, find_mode, get_percent, has_main_destination};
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

/// The most of its own samples that a miner adds to the shared headers: a second's worth, or 40 for
/// each of 100 attacks.
const MAX_OWN_HEADER_COUNT: usize = 4000;

/// A site that counts this many candidates a second without a result has many small floods.
const MANY_FLOODS_COUNT: usize = 24;
/// So has one at which this share of the unusual headers is evidence of a flood by itself.
const MIN_EVIDENCE_PERCENT: u64 = 25;

/// In this time, each of 100 floods gives the miner enough headers for a vector. If so many headers
/// are older and have no rule, there are too many floods for that.
const MAX_WAIT: Duration = Duration::from_millis(600);
const OVERDUE_HEADER_COUNT: usize = 600;

/// The role rotates, and at the slowest pace this many servers add their own samples within 2 s.
const MAX_SAMPLING_MINER_COUNT: usize = 5;

/// One round's headers suffice for a carpet over this many bits of blocks.
const NETWORK_BLOCK_BITS: u8 = 8;

/// A header that is mined.
#[derive(Clone, Copy)]
struct MinedHeader<'a> {
    header: &'a PacketHeader,
    time: MonotonicTime,
    is_covered: bool,
    is_shared: bool,
}

/// All that mining reads. Equal snapshots give equal queries.
#[derive(Clone, Copy)]
pub(super) struct MiningSnapshot<'a> {
    pub(super) now: MonotonicTime,
    pub(super) samples: &'a LocalSamples,
    pub(super) pool: &'a HeaderPool,
    pub(super) memory: &'a VectorMemory,
    pub(super) thresholds: &'a Thresholds,
    pub(super) attacks: &'a AttackTable,
    pub(super) server_count: usize,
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
    pub(super) fn build_thinned_baseline(self, headers: &Headers) -> Baseline<'a> {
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
        let mut counterexamples = self
            .pool
            .counterexamples
            .iter_retained(now)
            .map(|example| &example.header)
            .collect_vec();
        // One pass over each destination removes those that are in this server's own history.
        let mut foreign: foldhash::HashSet<_> = counterexamples.iter().copied().collect();
        let sources: foldhash::HashSet<_> = foreign.iter().map(|header| header.src_addr).collect();
        let hosts = counterexamples.iter().map(|header| get_host_prefix(header));
        for host in hosts.sorted_unstable().dedup() {
            for own in history.select_destination(&host) {
                if sources.contains(&own.header.src_addr) {
                    foreign.remove(&own.header);
                }
            }
        }
        counterexamples.retain(|header| foreign.contains(header));
        let latest = self.samples.recent.iter_window(now, WINDOWS_MS[1]);
        Miner {
            baseline,
            protected: &self.thresholds.protected,
            counterexamples,
            refusals: self
                .pool
                .refusals
                .iter_retained(now)
                .map(|(signature, victim)| (signature, *victim))
                .collect(),
            counted: self.pool.counted.iter_retained(now).collect(),
            mitigations: self.pool.mitigations.iter_retained(now).collect(),
            memory: self.memory,
            latest_headers: latest.map(|sample| &sample.header).collect(),
            now,
            headers_per_s: f64::INFINITY,
            passing_count: 0,
            shard: Shard::default(),
            is_overdue: false,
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

    /// Returns the protected headers that the site shared in the last `window`.
    fn select_shared_headers(self, mut window: Duration) -> Vec<&'a PooledHeader> {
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

    /// Returns this server's latest passing, unusual samples of the last `window` that are not `shared`.
    fn select_own_headers(self, window: Duration, shared: &[MinedHeader]) -> Vec<MinedHeader<'a>> {
        let known = (shared.iter().map(|mined| mined.header).sorted_unstable()).collect_vec();
        let window_ms = convert_to_millis(window.min(MINING_WINDOW));
        let samples = self.samples.recent.iter_window(self.now, window_ms).rev();
        let mut own = samples
            .filter(|sample| sample.is_unusual && sample.outcome == SampleOutcome::Passed)
            .filter(|sample| known.binary_search(&&sample.header).is_err())
            .take(MAX_OWN_HEADER_COUNT)
            .map(|sample| MinedHeader {
                header: &sample.header,
                time: sample.time,
                is_covered: false,
                is_shared: false,
            })
            .collect_vec();
        own.reverse();
        own
    }

    /// Returns the headers of the last `window` that are mined, oldest first. One round shares about 170,
    /// which is too few for many victims, so the miner then adds its own samples.
    fn collect_mined_headers(self, window: Duration, may_add_own: bool) -> Vec<MinedHeader<'a>> {
        let shared = (self.select_shared_headers(window).into_iter())
            .map(|pooled| MinedHeader {
                header: &pooled.header,
                time: pooled.time,
                is_covered: pooled.is_covered,
                is_shared: true,
            })
            .collect_vec();
        let passing = shared.iter().filter(|mined| !mined.is_covered);
        if !may_add_own || has_main_destination(passing.map(|mined| mined.header)) {
            return shared;
        }
        // Each new rule restarts the window, but the floods that have yet to get theirs are older.
        let mut mitigations = self.pool.mitigations.iter_window(self.now, MINING_WINDOW);
        let window = mitigations.next().map_or(window, |_| MINING_WINDOW);
        let own = self.select_own_headers(window, &shared);
        (own.into_iter())
            .merge_by(shared, |left, right| left.time <= right.time)
            .collect()
    }

    /// Returns how many passing headers the site's miners get per second, from the newer half of `collected`.
    fn measure_header_rate(self, collected: &[MinedHeader]) -> f64 {
        let passing = (collected.iter().filter(|mined| !mined.is_covered)).collect_vec();
        let newer = &passing[passing.len() / 2..];
        let miner_count = self.server_count.min(MAX_SAMPLING_MINER_COUNT);
        let get_count = |mined: &&MinedHeader| if mined.is_shared { 1 } else { miner_count };
        let elapsed = newer
            .first()
            .map_or(Duration::ZERO, |oldest| self.now - oldest.time);
        newer.iter().map(get_count).sum::<usize>() as f64 / elapsed.as_secs_f64()
    }

    /// Returns whether nearly all shared headers of the last `window` go to one /16 or /40. That is
    /// probably one carpet, whose first rule should not wait for the mining of further headers.
    fn is_one_network(self, window: Duration) -> bool {
        let shared = self.select_shared_headers(window);
        let passing = shared.iter().filter(|pooled| !pooled.is_covered);
        let networks = passing.clone().map(|pooled| {
            let block = get_block(get_host_prefix(&pooled.header));
            block.truncate(block.length() - NETWORK_BLOCK_BITS)
        });
        find_mode(networks).is_some_and(|(count, _)| count * 10 >= passing.count() * 9)
    }

    /// Returns whether the unusual headers probably belong to floods. For a lasting crowd, the miner's
    /// own samples would only cost CPU time.
    fn expects_floods(self) -> bool {
        let shared = self.pool.unusual.iter_window(self.now, MINING_WINDOW);
        let passing = shared.filter(|pooled| !pooled.is_covered);
        let headers = passing.map(|pooled| &pooled.header).collect_vec();
        self.is_active
            || self.pool.counted.iter_retained(self.now).count() >= MANY_FLOODS_COUNT
            || get_percent(&headers, has_flood_evidence) >= MIN_EVIDENCE_PERCENT
    }

    /// Returns the headers that would be mined now, and that no drop rule matches.
    pub(super) fn list_passing_headers(self) -> Vec<&'a PacketHeader> {
        let mined = self.collect_mined_headers(MINING_WINDOW, true).into_iter();
        (mined.filter(|mined| !mined.is_covered))
            .map(|mined| mined.header)
            .collect()
    }

    /// Returns the candidates of `shard` in the headers of the last `window`, the remembered vectors first.
    fn mine_candidates(self, window: Duration, is_thinned: bool, shard: Shard) -> Vec<Candidate> {
        let (now, expects_floods) = (self.now, self.expects_floods());
        let may_add_own = expects_floods && !(is_thinned && self.is_one_network(window));
        let collected = self.collect_mined_headers(window, may_add_own);
        let uncovered = collected.iter().filter(|mined| !mined.is_covered);
        let mut passing = uncovered.clone().map(|mined| mined.header).collect_vec();
        tracing::trace!(
            time_ms = now.as_millis(),
            passing_count = passing.len(),
            is_thinned,
            "mining"
        );
        let may_recall = !self.samples.is_starting_up && self.memory.iter().next().is_some();
        if passing.len() < MIN_PASSING_HEADER_COUNT
            || collected.len() < PARAMETERS.min_sample_count && !may_recall
            || self.samples.history.get_span_ms(now) < MIN_START_UP_SPAN_MS
        {
            return Vec::new();
        }
        let mut headers = collected.iter().map(|mined| mined.header).collect_vec();
        let baseline = if is_thinned && !self.samples.is_starting_up {
            self.build_thinned_baseline(&headers)
        } else {
            self.build_baseline()
        };
        let waiting = uncovered.filter(|mined| now - mined.time >= MAX_WAIT);
        let miner = Miner {
            headers_per_s: self.measure_header_rate(&collected),
            passing_count: passing.len(),
            shard,
            is_overdue: expects_floods && waiting.count() >= OVERDUE_HEADER_COUNT,
            ..self.build_miner(&baseline)
        };
        let mut candidates = Vec::new();
        if may_recall {
            candidates = miner.recall_vectors(&headers, &mut passing);
            headers.retain(|header| {
                !(candidates.iter()).any(|candidate| candidate.selector.matches(header))
            });
            candidates.retain(|candidate| shard.contains_key(&candidate.signature));
        }
        if passing.len() < MIN_PASSING_HEADER_COUNT {
            return candidates;
        }
        let mut passing: foldhash::HashSet<_> = passing.into_iter().collect();
        // An onset's rule must not wait for the vectors of older headers, which the next mining takes.
        if is_thinned && collected.iter().all(|mined| mined.is_shared) {
            let latest = (collected.iter())
                .filter(|mined| now - mined.time < ONSET_WINDOW && passing.contains(mined.header));
            let latest = latest.map(|mined| mined.header).collect_vec();
            if latest.len() >= PARAMETERS.min_sample_count {
                passing = latest.into_iter().collect();
            }
        }
        let is_passing = |vector: &Vector| {
            let headers = vector.headers.iter();
            headers.filter(|header| passing.contains(*header)).count() >= MIN_PASSING_HEADER_COUNT
        };
        candidates.extend(miner.mine_candidates(&headers, is_passing));
        candidates
    }

    /// Mines the headers that the site shared in the last `window`. If `is_thinned`, the time is bounded
    /// whatever the history's size. The count still checks the result on every server's whole history.
    pub(super) fn mine_signatures(self, window: Duration, is_thinned: bool, shard: Shard) -> Query {
        let now = self.now;
        let span_ms = self.samples.history.get_span_ms(now);
        let mut candidates = self.mine_candidates(window, is_thinned, shard);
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
            let own = candidate.get_victim();
            victims.iter().any(|victim| victim.covers(&own))
                && !(self.pool.mitigations.iter_retained(now)).any(|other| {
                    other.signature == candidate.signature
                        && other.destinations.get_covering_prefix() == Some(own)
                })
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
