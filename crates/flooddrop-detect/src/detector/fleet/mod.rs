//! The detector's steps in the exchange between sites, which [`crate::fleet`] describes.

mod imports;
mod reports;

use flooddrop_core::{Action, Family, MonotonicTime, Policy, Prefix};

use self::imports::JudgedKey;
use super::{Detector, Round};
use crate::candidate::Candidate;
use crate::decision::Decision;
use crate::fleet::{Finding, KeyTable, RareSketch};
use crate::parameters::PARAMETERS;
use crate::query::keys::KeyState;
use crate::query::{Query, QueryKind, Tally};
use crate::score::Signal;
use crate::summary::QueryId;
use crate::thresholds::Thresholds;
use crate::verdict::CountedCandidate;
use crate::volume::scale_count;

/// A site suspects a flood from 1 in this many parts of an even share of the fleet's threshold.
const SUSPECT_SHARE_DIVISOR: u64 = 4;
/// One server's own test finds a flood from about 1 in this many parts of the site's threshold.
const SERVER_SENSITIVITY_DIVISOR: u64 = 4;
/// The percentage of the usual score that a suspect needs while the site has no baseline.
const START_UP_SCORE_PERCENT: i32 = 175;

#[derive(Debug, Default)]
pub(super) struct FleetState {
    site_count: u64,
    is_delegate: bool,
    /// The lower thresholds at which a flood is reported. `None` in a fleet of one site.
    suspect_thresholds: Option<Thresholds>,
    pub(super) keys: KeyTable,
}

impl Detector {
    /// Sets the number of sites in the fleet. It takes effect with the next [`Self::set_policy`].
    pub const fn set_site_count(&mut self, site_count: usize) {
        self.fleet.site_count = site_count as u64;
    }

    /// Sets whether this server reports to an aggregator. Only then do its decisions list suspects.
    pub const fn set_delegate(&mut self, is_delegate: bool) {
        self.fleet.is_delegate = is_delegate;
    }

    /// Queues an aggregator's valid keys for counting. Returns whether a round should start now.
    pub fn add_key_states(&mut self, now: MonotonicTime, states: Vec<KeyState>) -> bool {
        for state in states {
            if self.thresholds.overlaps_protected(state.victim) {
                self.fleet.keys.add_pending(now, state);
            }
        }
        self.has_urgent_keys(now)
    }

    pub(super) fn set_suspect_thresholds(&mut self, policy: &Policy) {
        if self.fleet.site_count < 2 {
            (self.fleet.suspect_thresholds, self.samples.rare_sketch) = (None, None);
            return;
        }
        let overrides = policy.prefix_overrides.iter().map(|entry| &entry.prefix);
        let site_pps = policy.resolve_site(self.config.site).threshold_pps;
        let any_address = Prefix::new(Family::V4, 0, 0);
        let fleet_pps = overrides
            .chain([&any_address])
            .map(|prefix| self.thresholds.resolve_fleet_pps(prefix))
            .fold(u64::MAX, u64::min);
        let threshold_pps = fleet_pps.div_ceil(SUSPECT_SHARE_DIVISOR * self.fleet.site_count);
        let lowered = Policy {
            protected_prefixes: self.thresholds.protected.to_vec(),
            threshold_pps,
            ..Policy::default()
        };
        self.fleet.suspect_thresholds = Some(Thresholds::new(self.config.site, &lowered));
        let sketch = self.samples.rare_sketch.take();
        if threshold_pps < site_pps / SERVER_SENSITIVITY_DIVISOR {
            self.samples.rare_sketch = sketch.or_else(|| Some(Box::new(RareSketch::new())));
        }
    }

    /// One query of the exchange is open at a time, which bounds the size of a summary.
    fn is_counting_keys(&self) -> bool {
        self.answered_queries
            .iter()
            .any(|answered| matches!(answered.id.kind, QueryKind::Keys | QueryKind::Import))
    }

    pub(super) fn has_urgent_keys(&self, now: MonotonicTime) -> bool {
        !self.is_counting_keys() && self.fleet.keys.has_urgent_query(now)
    }

    pub(super) fn propose_keys(&mut self, now: MonotonicTime, round: u64) {
        if self.is_counting_keys() {
            return;
        }
        let keys = self.fleet.keys.list_due_keys(now, round);
        if !keys.is_empty() {
            let query = self.build_key_query(now, self.has_urgent_keys(now), keys, Vec::new());
            self.proposals.push((QueryKind::Keys, query));
        }
    }

    fn build_key_query(
        &self,
        now: MonotonicTime,
        is_urgent: bool,
        keys: Vec<KeyState>,
        candidates: Vec<Candidate>,
    ) -> Query {
        Query {
            keys,
            is_starting_up: self.samples.is_starting_up,
            ..Query::new(self.samples.history.get_span_ms(now), is_urgent, candidates)
        }
    }

    /// Adds this server's counts for the exchange to the `tally` of `query`.
    pub(super) fn answer_fleet_query(
        &mut self,
        now: MonotonicTime,
        id: QueryId,
        query: &Query,
        tally: &mut Tally,
    ) {
        let samples = &mut self.samples;
        if id.kind == QueryKind::Keys {
            let (keys, is_author) = (&mut self.fleet.keys, id.author == self.config.server);
            keys.record_query(now, query, is_author, &self.thresholds);
            let counter = samples.build_counter(now);
            tally.normal_total = counter.measure_normal_rate(None, query.span_ms);
            tally.fleet = counter.count_keys(query, keys, self.server_count);
        } else if let (QueryKind::Status, Some(sketch)) = (id.kind, &mut samples.rare_sketch) {
            tally.fleet.rare_counts = sketch.take_counts(now);
        }
    }

    /// Returns whether a vector below the site's threshold may get `action`.
    fn may_suspect(&self, counted: &CountedCandidate, action: Action) -> bool {
        if action == Action::Challenge {
            return has_grown_alone(counted, action);
        }
        // Without a baseline, a small vector is more likely an unusual service.
        !self.samples.is_starting_up
            || counted.may_forget_flood(&self.thresholds)
            || counted.complete_score().sum_centipoints()
                >= START_UP_SCORE_PERCENT * PARAMETERS.flood_points
    }

    /// Reports the site's counts, and has the keys with passing excess judged.
    pub(super) fn report_counts(
        &mut self,
        round: Round,
        query: &Query,
        tally: &Tally,
        decision: &mut Decision,
    ) {
        let (mut judged_keys, findings) = (Vec::new(), &mut decision.fleet.findings);
        let mut confirmed = Vec::new();
        // A site without a baseline counts all matching traffic as excess.
        let site_pps = round.merged.site_rate.get_pps() * u64::from(!query.is_starting_up);
        for (index, (state, counts)) in query.keys.iter().zip(&tally.fleet.keys).enumerate() {
            let key = self.fleet.keys.get_key_mut(state.victim);
            let Some(key) = key.filter(|key| key.count.threshold_pps > 0) else {
                continue;
            };
            let usual_pps =
                scale_count(counts.normal_packets, site_pps, tally.normal_total.packets);
            let previous_pps = key.count.excess_pps;
            let is_passing = key.record_count(round.now, counts, usual_pps);
            let (site, time_ms) = (self.config.site, round.now.as_millis());
            tracing::debug!(%site, time_ms, victim = %state.victim, ?counts, ?key.count);
            if previous_pps != 0 || key.count.excess_pps != 0 {
                findings.push(Finding::Count(state.victim, key.count));
            }
            // SYNs like the clients' enter the baseline and are no longer mined, which would end the key.
            if is_passing && key.has_evidence(round.now) && self.fleet.is_delegate {
                let suspects = key
                    .iter_suspects()
                    .filter(|suspect| suspect.is_challenged && !suspect.has_rule);
                findings.extend(suspects.cloned().map(Finding::Suspect));
            }
            // Another import query would take two rounds, which are slow after many floods have begun.
            let accepted = key.take_confirmed(round.now);
            if is_passing && !accepted.is_empty() {
                let confirmation = key.get_confirmation(round.now);
                confirmed.push((
                    KeyState::from_confirmation(state.victim, confirmation),
                    accepted,
                ));
                continue;
            }
            // Only some of the keys with passing packets get headers.
            let headers = tally.fleet.list_headers(index);
            let is_due = !headers.is_empty() || key.needs_verdict(round.now);
            // The evidence outlasts its flood by seconds, in which an import would renew the rules.
            let is_arriving = counts.passed_pps > 0 || counts.dropped_pps > 0;
            if is_passing && is_due || !is_passing && is_arriving && key.has_evidence(round.now) {
                judged_keys.push(JudgedKey {
                    victim: state.victim,
                    is_passing,
                    headers,
                });
            }
        }
        for (state, matches) in confirmed {
            self.import_matches(&matches, &state, decision);
        }
        if round.merged.miner.server == self.config.server {
            self.propose_imports(round.now, query, judged_keys, decision);
        }
    }
}

/// Returns whether the packets of `counted` have multiplied without the rest of their conversations.
/// A challenge harms no client, so only a rest that has grown in full proportion prevents that `action`.
fn has_grown_alone(counted: &CountedCandidate, action: Action) -> bool {
    let max_strength = if action == Action::Challenge { 99 } else { 49 };
    counted.has_grown() && counted.complete_score().get_strength(Signal::MixChange) <= max_strength
}
