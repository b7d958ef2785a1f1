//! The role that rotates among a site's servers: choosing what the site counts next.

use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, Prefix, Rule};
use itertools::Itertools;

use super::{Detector, Round};
use crate::anomaly::ANOMALY_TRAINING_AGE_MS;
use crate::candidate::{Candidate, Mitigation};
use crate::decision::Decision;
use crate::excess::find_suspects;
use crate::history::MIN_BASELINE_MS;
use crate::mining::{Miner, consolidate_rules};
use crate::overload::find_heavy_classes;
use crate::parameters::PARAMETERS;
use crate::pool::{PooledHeader, is_handshake_reset};
use crate::query::{MAX_PROBE_COUNT, Probe, Query, QueryKind};
use crate::recent::WINDOWS_MS;
use crate::vectors::{Baseline, Vector};
use crate::volume::Volume;

/// A third of the shortest rule TTL.
const STATUS_INTERVAL: Duration = Duration::from_millis(280);
/// Unless a flood has just begun, one server mines at most once in this interval. It bounds the
/// CPU time in a site so small that the role hardly rotates.
const LOCAL_MINING_INTERVAL: Duration = Duration::from_millis(250);
const MINING_WINDOW: Duration = Duration::from_millis(2500);
/// Without a baseline, mining waits for this much traffic, so that its ratios are reliable.
const MIN_START_UP_SPAN_MS: u64 = 1000;
/// A vector is mined again if this many of its headers have no rule.
const MIN_PASSING_HEADER_COUNT: usize = 6;
/// A query gets extra rounds if the shared headers that it matches amount to this percentage of a
/// second's traffic at the threshold.
const MIN_URGENT_LOAD_PERCENT: u64 = 20;

/// The work that a round leaves to its miner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct DueProposals {
    /// The age of the oldest headers to mine.
    mining_window: Option<Duration>,
    has_status_query: bool,
}

impl Detector {
    /// Returns the proposals that are due, if this server is the round's miner.
    pub(super) fn plan_proposals(&mut self, round: Round, decision: &mut Decision) -> DueProposals {
        let now = round.now;
        let is_counting = (self.answered_queries.iter())
            .any(|answered| answered.id.kind == QueryKind::Signature && answered.query.is_urgent);
        let mining_window = if is_counting {
            None
        } else {
            self.schedule.poll_mining(now)
        };
        if round.merged.miner.server != self.config.server {
            decision.awaits_miner = mining_window.is_some() && self.schedule.is_active(now);
            return DueProposals::default();
        }
        let may_mine = self.schedule.is_active(now)
            || now - self.last_local_mining_time >= LOCAL_MINING_INTERVAL;
        DueProposals {
            mining_window: mining_window.filter(|_| may_mine),
            has_status_query: now - self.last_status_time >= STATUS_INTERVAL,
        }
    }

    /// Returns whether [`Self::propose_queries`] has work to do.
    pub fn has_due_proposals(&self) -> bool {
        self.due_proposals != DueProposals::default()
    }

    /// Prepares the queries that the last round made due, and returns whether the next round should
    /// start at once. Mining takes milliseconds, so the round's decision should be enforced first.
    pub fn propose_queries(&mut self, now: MonotonicTime) -> bool {
        let due = std::mem::take(&mut self.due_proposals);
        self.mark_covered_samples(now);
        let mut starts_round = false;
        if let Some(window) = due.mining_window {
            self.last_local_mining_time = now;
            let query = self.mine_signatures(now, window);
            starts_round = query.is_urgent;
            self.unmerged_proposal = starts_round.then(|| (query.clone(), now));
            if !query.candidates.is_empty() {
                self.proposals.push((QueryKind::Signature, query));
            }
        }
        // A status query would delay an urgent round, so it waits unless renewals would be late.
        if due.has_status_query
            && (!starts_round || now - self.last_status_time >= STATUS_INTERVAL * 3 / 2)
        {
            self.propose_status_query(now);
        }
        starts_round
    }

    /// Returns this server's samples of legitimate traffic.
    pub fn build_baseline(&self, now: MonotonicTime) -> Baseline<'_> {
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
        for entry in self
            .samples
            .history
            .entries()
            .iter()
            .filter(|entry| entry.get_age_ms(now) >= min_age_ms)
        {
            if entry.get_age_ms(now) >= normal_age_ms
                && entry.is_normal(now, ANOMALY_TRAINING_AGE_MS)
            {
                &mut normal
            } else {
                &mut recent
            }
            .push(&entry.header);
        }
        let mut baseline = Baseline::new(normal, is_starting_up);
        baseline.recent_headers = recent;
        baseline.steady_destinations = self.samples.vector_history.list_steady_victims(now);
        if !is_starting_up {
            baseline.set_known_sources(&baseline.headers.clone());
        }
        baseline
    }

    pub(super) fn build_miner<'a>(
        &'a self,
        now: MonotonicTime,
        baseline: &'a Baseline<'a>,
    ) -> Miner<'a> {
        let history = &self.samples.history;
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
    fn estimate_load_percent(&self, now: MonotonicTime, candidate: &Candidate) -> u64 {
        let headers = self.pool.unusual.iter_window(now, Duration::from_secs(1));
        let matched = headers
            .filter(|pooled| !pooled.is_covered && candidate.selector.matches(&pooled.header));
        self.thresholds
            .get_highest_load_percent(matched.map(PooledHeader::get_volume).sum::<Volume>())
    }

    /// Returns the protected headers of the last `window` that are mined.
    fn select_mined_headers(&self, now: MonotonicTime, mut window: Duration) -> Vec<&PooledHeader> {
        let iter_window = |window| self.pool.unusual.iter_window(now, window);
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

    /// Mines the headers that the site shared in the last `window`.
    fn mine_signatures(&self, now: MonotonicTime, window: Duration) -> Query {
        let span_ms = self.samples.history.get_span_ms(now);
        let shared = self.select_mined_headers(now, window);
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
        let baseline = self.build_baseline(now);
        let headers = shared.iter().map(|pooled| &pooled.header).collect_vec();
        let miner = self.build_miner(now, &baseline);
        let mut candidates = miner.mine_candidates(&headers, is_passing);

        let is_large = |candidate: &Candidate| {
            self.estimate_load_percent(now, candidate) >= MIN_URGENT_LOAD_PERCENT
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
        let is_urgent = self.schedule.allows_urgent_query(now)
            && candidates.iter().any(|candidate| {
                may_get_rule(candidate)
                    && !is_repeated_challenge(candidate)
                    && (self.schedule.is_active(now) || is_large(candidate))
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
            ..self.add_spent_collateral(candidate)
        });
        Query {
            is_starting_up: self.samples.is_starting_up,
            ..Query::new(span_ms, is_urgent, candidates)
        }
    }

    fn build_probe(&self, now: MonotonicTime, victim: Prefix) -> Probe {
        let heavy_classes = self.attacks.find_overloading_attack(victim).map(|attack| {
            let headers = (self.pool.iter_passing(now, MINING_WINDOW))
                .map(|pooled| &pooled.header)
                .filter(|header| victim.contains(header.family(), header.dst_addr));
            find_heavy_classes(attack, &headers.collect_vec())
        });
        let alert = self.attacks.iter().find(|attack| {
            attack.victim == victim
                && attack.matches.is_empty()
                && attack.duration_ms < PARAMETERS.max_ramp_ms
        });
        Probe {
            victim,
            max_normal_pps: alert.map(|alert| alert.evidence.baseline_pps),
            heavy_classes,
        }
    }

    fn propose_status_query(&mut self, now: MonotonicTime) {
        let (counter, site_pps) = (self.samples.build_counter(now), self.site_rate.get_pps());
        let mut query = Query::new(counter.history.get_span_ms(now), false, []);
        let (victims, mut suspects) = (self.attacks.list_victims(), Vec::new());
        if query.span_ms >= MIN_BASELINE_MS {
            suspects = find_suspects(
                &self.pool,
                &counter,
                (site_pps, self.server_count),
                &victims,
                &self.thresholds,
            );
        }
        let victims = victims
            .into_iter()
            .take(MAX_PROBE_COUNT - suspects.len())
            .chain(suspects)
            .unique();
        query.probes = victims
            .map(|victim| self.build_probe(now, victim))
            .collect();
        query.first_rule = self.next_reported_rule;
        self.proposals.push((QueryKind::Status, query));
    }

    fn propose_replacements(
        &mut self,
        now: MonotonicTime,
        candidates: Vec<Candidate>,
        decision: &mut Decision,
    ) {
        if !candidates.is_empty() {
            let query = Query::new(self.samples.history.get_span_ms(now), true, candidates);
            self.proposals.push((QueryKind::Replacement, query));
            decision.start_next_round = true;
        }
    }

    /// Proposes the parts of the `held` rules that spare this site's traffic, if this server is the miner.
    pub(super) fn propose_narrowing(
        &mut self,
        round: Round,
        held: &[Rule],
        decision: &mut Decision,
    ) {
        if round.merged.miner.server == self.config.server && !held.is_empty() {
            let baseline = self.build_baseline(round.now);
            let miner = self.build_miner(round.now, &baseline);
            let candidates = held
                .iter()
                .filter_map(|rule| miner.narrow_rule(rule))
                .map(|candidate| self.add_spent_collateral(candidate))
                .collect();
            self.propose_replacements(round.now, candidates, decision);
        }
    }

    /// Proposes fewer, wider rules in place of `rules`, if this server is the miner.
    pub(super) fn propose_consolidation(
        &mut self,
        round: Round,
        rules: &[&Rule],
        decision: &mut Decision,
    ) {
        if round.merged.miner.server == self.config.server {
            self.propose_replacements(
                round.now,
                consolidate_rules(rules, &self.thresholds),
                decision,
            );
        }
    }
}
