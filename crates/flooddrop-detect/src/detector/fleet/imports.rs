//! Judges other sites' suspects on this site's samples, and makes rules of the confirmed ones.

use flooddrop_core::{Action, MonotonicTime, PacketHeader, Prefix};
use itertools::Itertools;

use super::has_grown_alone;
use crate::candidate::Mitigation;
use crate::decision::Decision;
use crate::detector::{Detector, Round};
use crate::fleet::{AcceptedMatch, Finding, ImportCause};
use crate::new_clients::mark_refusal;
use crate::parameters::PARAMETERS;
use crate::query::keys::{Confirmation, KeyState, MAX_HEADER_KEY_COUNT};
use crate::query::{Query, QueryKind};
use crate::recent::{RETAINED_WINDOW, SECOND_WINDOW};
use crate::rules::NewRule;
use crate::suspect::{MIN_IMPORT_SAMPLE_COUNT, Suspect};
use crate::verdict::{CountedCandidate, Verdict};
use crate::volume::{Volume, scale_count};

/// A flood with fewer samples in the last second has probably ended.
const MIN_CURRENT_SAMPLE_COUNT: usize = 3;
/// The score that a site's own samples need if another site has a rule for them. Ten samples cannot
/// show a crowd of senders, but they do show connections or a service that grows as a whole.
const MIN_CENTIPOINTS_WITH_RULE: i32 = 0;

/// The most keys of one query whose headers the miner supplies. More candidates would not fit in it.
const MAX_SUPPLIED_KEY_COUNT: usize = 24;
/// The score of more headers than this is no higher.
const MAX_SUPPLIED_HEADER_COUNT: usize = 200;

/// A key whose suspects the miner scores.
pub(super) struct JudgedKey<'a> {
    pub(super) victim: Prefix,
    pub(super) is_passing: bool,
    /// The passing headers that its suspects match, oldest first. A tally has those of four keys.
    pub(super) headers: Vec<&'a PacketHeader>,
}

impl Detector {
    /// If the tally had no room for every passing key, takes their headers from those that mining has.
    fn supply_headers<'a>(&'a self, now: MonotonicTime, judged_keys: &mut [JudgedKey<'a>]) {
        let passing = judged_keys.iter_mut().filter(|judged| judged.is_passing);
        let passing = passing.take(MAX_SUPPLIED_KEY_COUNT).collect_vec();
        if passing.len() <= MAX_HEADER_KEY_COUNT {
            return;
        }
        let available = self.take_snapshot(now).list_passing_headers();
        for judged in passing {
            let Some(key) = self.fleet.keys.get_key(judged.victim) else {
                continue;
            };
            let matched = available.iter().copied().filter(|header| {
                judged.victim.contains(header.family(), header.dst_addr)
                    && (key.iter_suspects()).any(|suspect| suspect.selector.matches(header))
            });
            let matched = matched.tail(MAX_SUPPLIED_HEADER_COUNT).collect_vec();
            if matched.len() > judged.headers.len() {
                judged.headers = matched;
            }
        }
    }

    /// Proposes candidates for `judged_keys`.
    pub(super) fn propose_imports(
        &mut self,
        now: MonotonicTime,
        query: &Query,
        judged_keys: Vec<JudgedKey>,
        decision: &mut Decision,
    ) {
        let baseline = std::cell::LazyCell::new(|| self.build_baseline(now));
        let (mut candidates, mut keys) = (Vec::new(), Vec::new());
        let mut judged_keys = judged_keys;
        self.supply_headers(now, &mut judged_keys);
        for judged in judged_keys {
            let (victim, mut headers) = (judged.victim, judged.headers);
            let key = self.fleet.keys.get_key(victim);
            let Some(key) = key.filter(|_| !judged.is_passing || !headers.is_empty()) else {
                continue;
            };
            if headers.len() >= MIN_IMPORT_SAMPLE_COUNT {
                let suspects = key.iter_suspects().collect_vec();
                let miner = self.build_miner(now, &baseline);
                candidates.extend(miner.select_suspects(&suspects, &mut headers));
            }
            if candidates.len() > keys.len() || key.has_evidence(now) {
                let mut state = KeyState::from_confirmation(victim, key.get_confirmation(now));
                keys.resize(candidates.len(), state.clone());
                // The site that has these rules proposes them to the log.
                state.confirmation.total_pps = 0;
                let rules = key.list_unsampled_rules(&headers);
                candidates.extend(rules.into_iter().map(Suspect::to_candidate));
                keys.resize(candidates.len(), state);
            }
        }
        drop(baseline);
        if !candidates.is_empty() {
            decision.start_next_round |= query.is_urgent;
            let query = self.build_key_query(now, query.is_urgent, keys, candidates);
            self.proposals.push((QueryKind::Import, query));
        }
    }

    /// Judges other sites' matches like the site's own, except for the threshold.
    pub(in crate::detector) fn decide_imports(
        &mut self,
        round: Round,
        query: &Query,
        candidates: &[CountedCandidate],
        decision: &mut Decision,
    ) {
        let pairs = candidates.iter().zip(&query.keys);
        for (victim, group) in &pairs.chunk_by(|(_, state)| state.victim) {
            let (mut flood, mut has_refusal) = (Volume::default(), false);
            let mut unconfirmed = Vec::new();
            for (counted, state) in group {
                let (mut action, mut is_judged) = (None, false);
                if counted.candidate.example_headers.is_empty() {
                    // A part without samples rests on the evidence for the key's earlier candidates.
                    if !has_refusal && !counted.has_collateral() {
                        action = Some(Action::Drop);
                    }
                } else if let Some(judged) = self.judge_import(round.now, victim, counted) {
                    flood += counted.get_excess(SECOND_WINDOW);
                    action = Some(judged);
                    is_judged = true;
                } else if counted.candidate.mitigation == Mitigation::Challenge
                    && has_enough_samples(counted)
                    && counted.has_grown()
                {
                    // A challenge harms no client, so the evidence of other sites suffices.
                    action = Some(Action::Challenge);
                } else {
                    has_refusal = true;
                }
                if let Some(action) = action {
                    let accepted = AcceptedMatch {
                        selector: counted.candidate.selector.clone(),
                        action,
                        evidence: counted.build_evidence(SECOND_WINDOW, &self.thresholds),
                        victim_sample_count: counted.count_victim_samples(),
                    };
                    let is_imported =
                        self.import_matches(std::slice::from_ref(&accepted), state, decision);
                    unconfirmed.extend((is_judged && !is_imported).then_some(accepted));
                }
            }
            if let Some(key) = self.fleet.keys.get_key_mut(victim) {
                key.set_accepted(round.now, unconfirmed);
            }
            if flood.packets > 0
                && let Some(key) = self.fleet.keys.get_key_mut(victim)
                && let Some(count) = key.record_evidence(round.now, flood.packets)
            {
                decision.fleet.findings.push(Finding::Count(victim, count));
            }
        }
    }

    /// Adds the rules of `matches` for the destinations that `state` confirms. Returns whether there are any.
    pub(super) fn import_matches(
        &mut self,
        matches: &[AcceptedMatch],
        state: &KeyState,
        decision: &mut Decision,
    ) -> bool {
        let previous_count = decision.fleet.imports.len();
        for AcceptedMatch {
            selector,
            action,
            evidence,
            victim_sample_count,
        } in matches
        {
            for prefix in selector.destinations.iter() {
                let Some((cause, excess)) = self.convert_confirmation(state.confirmation, prefix)
                else {
                    continue;
                };
                let ranges = self
                    .thresholds
                    .list_exceeded_ranges(excess, *prefix)
                    .into_iter();
                for matcher in ranges.flat_map(|range| selector.list_matches(range)) {
                    let mut evidence = evidence.clone();
                    mark_refusal(&matcher, &mut evidence, *victim_sample_count);
                    self.attacks
                        .record_rules(state.victim, &evidence, [&matcher].into_iter());
                    let rule = NewRule {
                        matcher,
                        action: *action,
                        evidence,
                    };
                    decision.fleet.imports.push((rule, cause));
                }
            }
        }
        decision.fleet.imports.len() > previous_count
    }

    /// Returns the action for a candidate that passes this site's evidence and collateral tests.
    fn judge_import(
        &mut self,
        now: MonotonicTime,
        victim: Prefix,
        counted: &CountedCandidate,
    ) -> Option<Action> {
        let (candidate, site) = (counted.candidate, self.config.site);
        let (verdict, time_ms) = (counted.judge_vector(&[], &self.thresholds), now.as_millis());
        tracing::debug!(%site, time_ms, "import: {}", counted.describe_verdict(&verdict));
        let is_challenged = candidate.mitigation == Mitigation::Challenge;
        let action = if is_challenged {
            Action::Challenge
        } else {
            Action::Drop
        };
        if !has_enough_samples(counted) || !self.may_suspect(counted, action) {
            return None;
        }
        let key = self.fleet.keys.get_key(victim);
        let agrees_with_rule = key.is_some_and(|key| key.has_rule_for(&candidate.example_headers))
            && has_grown_alone(counted, action)
            && counted.complete_score().sum_centipoints() >= MIN_CENTIPOINTS_WITH_RULE;
        match verdict {
            // A challenge matches the clients too, so its packets stay in a baseline that precedes them.
            _ if is_challenged && !self.samples.is_starting_up => return Some(action),
            _ if is_challenged => {}
            Verdict::NoExcess | Verdict::NoEvidence if !agrees_with_rule => return None,
            // The match must also pass the test that another site's global rule would get.
            _ if !counted.has_collateral() => {}
            _ => {
                self.pool.record_refusal(now, candidate);
                return None;
            }
        }
        let matches = |header: &_| candidate.selector.matches(header);
        self.samples.forget_flood(
            now,
            counted.get_onset_age_ms(),
            &candidate.selector.destinations,
            matches,
        );
        self.pool.remove_counterexamples(matches);
        Some(action)
    }

    /// Returns what confirms `destination`, and an excess at one site that is equivalent. An
    /// address inside `destination` may have a higher threshold than that.
    fn convert_confirmation(
        &self,
        confirmation: Confirmation,
        destination: &Prefix,
    ) -> Option<(ImportCause, Volume)> {
        let fleet_pps = self.thresholds.resolve_fleet_pps(destination);
        let site_pps = self
            .thresholds
            .resolve_destination(destination)
            .threshold_pps;
        let cause = if confirmation.reaches_threshold(fleet_pps) {
            ImportCause::FleetTotal
        } else {
            confirmation
                .has_site_rule
                .then_some(ImportCause::SiteRule)?
        };
        let total_pps = scale_count(
            confirmation.total_pps,
            PARAMETERS.rule_load_percent,
            Confirmation::TOTAL_PERCENT,
        );
        let packets = scale_count(total_pps, site_pps, fleet_pps).max(site_pps);
        Some((
            cause,
            Volume {
                sample_count: u32::MAX.into(),
                packets,
                bits: 0,
            },
        ))
    }
}

/// Returns whether the excess of `counted` has enough samples for an import, and still arrives.
fn has_enough_samples(counted: &CountedCandidate) -> bool {
    let count_samples = |window| counted.get_excess(window).sample_count;
    count_samples(SECOND_WINDOW) >= MIN_CURRENT_SAMPLE_COUNT as u64
        && count_samples(RETAINED_WINDOW) >= MIN_IMPORT_SAMPLE_COUNT as u64
}
