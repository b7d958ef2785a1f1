//! The destinations that the site is measuring, and the attacks that it reports for them.

use std::cmp::Reverse;
use std::time::Duration;

use flooddrop_core::{Evidence, Match, MonotonicTime, Prefix, SiteId, convert_to_millis};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use crate::candidate::CHALLENGED_FLAGS;
use crate::decision::{Attack, AttackEvent, AttackEventKind, AttackStatus};
use crate::excess::Measurement;
use crate::parameters::PARAMETERS;
use crate::prefix_set::{PrefixSet, join_prefixes};
use crate::volume::scale_count;

/// An attack ends when it has not been observed for this long.
const END_TIMEOUT: Duration = Duration::from_secs(3);
/// Excess raises an alert, or gets a rate limit, once mining has had this long to find a rule.
const ALERT_DELAY: Duration = Duration::from_millis(700);
/// A small leak of a mitigated attack is reported once it has lasted this long. A shorter one is
/// usually a variation of the victim's legitimate traffic.
const LEAK_REPORT_DELAY: Duration = Duration::from_secs(2);
const EXPLANATION_INTERVAL: Duration = Duration::from_secs(3);
const MAX_ATTACK_COUNT: usize = 1024;
const MAX_MATCH_COUNT: usize = 16;

fn is_challenge(matcher: &Match) -> bool {
    matcher.tcp_flags == Some(CHALLENGED_FLAGS)
}

#[derive(Debug)]
struct AttackEntry {
    attack: Attack,
    /// The status, victim and match count of the last event. `None` until the attack has started.
    reported: Option<(AttackStatus, Prefix, usize)>,
    /// During [`LEAK_REPORT_DELAY`], the start of the leak and the attack as it was before.
    before_leak: Option<(MonotonicTime, Attack)>,
    /// Whether its excess overloaded a server at the last measurement.
    is_overloading: bool,
    start_time: MonotonicTime,
    last_observed_time: MonotonicTime,
    last_measured_time: MonotonicTime,
    /// When the reasons for its passing excess are due to be counted again.
    next_explanation_time: MonotonicTime,
    /// The excess of the vector that those reasons are about.
    explained_pps: u64,
    /// The lowest suppressed rate at its victim so far, which belongs to an earlier withdrawal.
    min_suppressed_pps: u64,
}

impl AttackEntry {
    fn is_hold(&self) -> bool {
        self.attack.status == AttackStatus::RuleHeld
    }

    fn has_passing_excess(&self, victim: Prefix) -> bool {
        matches!(
            self.attack.status,
            AttackStatus::Unmitigated | AttackStatus::RateLimited
        ) && self.attack.victim.overlaps(&victim)
    }

    fn get_reported_attack(&self) -> &Attack {
        self.before_leak
            .as_ref()
            .map_or(&self.attack, |(_, attack)| attack)
    }

    /// Adds `elapsed_ms` of `measurement` to the totals. Returns the rate that withdrawals during this
    /// attack let pass, which is still a part of it.
    fn add_packets(&mut self, measurement: &Measurement, elapsed_ms: u64) -> u64 {
        self.min_suppressed_pps = self.min_suppressed_pps.min(measurement.suppressed_pps);
        let suppressed_pps = measurement.suppressed_pps - self.min_suppressed_pps;
        let attack = &mut self.attack;
        (attack.dropped_pps, attack.passed_pps) = (measurement.dropped_pps, measurement.passed_pps);
        // The samples of a challenge that only counts look like any others that pass.
        let is_challenge_observed =
            measurement.dropped_pps == 0 && attack.matches.iter().any(is_challenge);
        let latest = measurement.latest_excess;
        let passed_pps = [
            latest.passed_pps,
            latest.observed_pps,
            latest.covered_pps,
            (latest.suppressed_passed_pps).saturating_sub(self.min_suppressed_pps),
        ];
        let matched_pps = (latest.observed_pps)
            .saturating_add(latest.passed_pps * u64::from(is_challenge_observed));
        for (total, pps) in [
            (&mut attack.dropped_packets, latest.dropped_pps),
            (
                &mut attack.passed_packets,
                passed_pps.into_iter().fold(0, u64::saturating_add),
            ),
            (&mut attack.observed_packets, matched_pps),
        ] {
            *total = total.saturating_add(scale_count(pps, elapsed_ms, 1000));
        }
        suppressed_pps
    }

    /// Returns whether `pps` of this attack's packets would keep it running.
    fn is_large_rate(&self, pps: u64, evidence: &Evidence) -> bool {
        let bps = scale_count(pps, self.attack.peak_bps, self.attack.peak_pps);
        let is_large =
            |rate, threshold| scale_count(rate, 100, threshold) >= PARAMETERS.no_rule_load_percent;
        is_large(pps, evidence.threshold_pps)
            || (evidence.threshold_bps).is_some_and(|threshold| is_large(bps, threshold))
    }

    /// Sets the measured status. Mining follows it at once, even while its report is delayed.
    fn update_status(&mut self, now: MonotonicTime, measurement: &Measurement) {
        let is_small_leak = measurement.status == AttackStatus::Unmitigated
            && measurement.unmatched_load_percent < PARAMETERS.no_rule_load_percent;
        if is_small_leak && self.attack.status == AttackStatus::Mitigated && self.reported.is_some()
        {
            self.before_leak = Some((now, self.attack.clone()));
        }
        self.before_leak
            .take_if(|(start_time, _)| !is_small_leak || now - *start_time >= LEAK_REPORT_DELAY);
        self.attack.status = measurement.status;
    }

    /// Returns an event if the attack has started or changed.
    fn report_change(&mut self) -> Option<AttackEvent> {
        let attack = self.get_reported_attack();
        let state = (attack.status, attack.victim, attack.matches.len());
        let kind = match self.reported.replace(state) {
            None => AttackEventKind::Started,
            Some(previous) if previous != state => AttackEventKind::Updated,
            Some(_) => return None,
        };
        Some(AttackEvent {
            kind,
            attack: self.get_reported_attack().clone(),
        })
    }

    fn record_observation(&mut self, now: MonotonicTime) {
        self.last_observed_time = now;
        self.attack.duration_ms = convert_to_millis(now - self.start_time);
    }

    fn add_matches<'a>(&mut self, evidence: &Evidence, matches: impl Iterator<Item = &'a Match>) {
        let attack = &mut self.attack;
        if attack.matches.is_empty() {
            attack.evidence.clone_from(evidence);
        }
        for matcher in matches {
            if attack.matches.len() < MAX_MATCH_COUNT && !attack.matches.contains(matcher) {
                attack.matches.push(matcher.clone());
            }
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct AttackTable {
    site: SiteId,
    now: MonotonicTime,
    round: u64,
    entries: Vec<AttackEntry>,
    events: Vec<AttackEvent>,
}

impl AttackTable {
    pub(crate) fn new(site: SiteId) -> Self {
        Self {
            site,
            ..Self::default()
        }
    }

    pub(crate) fn start_round(&mut self, now: MonotonicTime, round: u64) {
        (self.now, self.round) = (now, round);
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Attack> {
        self.entries
            .iter()
            .filter(|entry| entry.reported.is_some())
            .map(AttackEntry::get_reported_attack)
    }

    pub(crate) fn collect_victims(&self, predicate: impl Fn(&Attack) -> bool) -> PrefixSet {
        let entries = self
            .entries
            .iter()
            .filter(|entry| !entry.is_hold() && predicate(&entry.attack));
        entries
            .map(|entry| entry.attack.victim)
            .collect_vec()
            .into()
    }

    /// Returns the victims, the least recently measured first.
    pub(crate) fn list_victims(&self) -> Vec<Prefix> {
        let entries = self.entries.iter().filter(|entry| !entry.is_hold());
        entries
            .sorted_by_key(|entry| entry.last_measured_time)
            .map(|entry| entry.attack.victim)
            .collect()
    }

    pub(crate) fn list_challenges(&self) -> Vec<&Match> {
        let matches = self.entries.iter().flat_map(|entry| &entry.attack.matches);
        matches.filter(|matcher| is_challenge(matcher)).collect()
    }

    pub(crate) fn find_overloading_attack(&self, victim: Prefix) -> Option<&Attack> {
        let entries = self.entries.iter().filter(|entry| entry.is_overloading);
        (entries.map(|entry| &entry.attack)).find(|attack| attack.victim == victim)
    }

    /// Returns the index of the entry for which `predicate` holds, or of a new one for `victim`.
    fn find_or_insert(
        &mut self,
        victim: Prefix,
        status: AttackStatus,
        predicate: impl Fn(&AttackEntry) -> bool,
    ) -> Option<usize> {
        let is_hold = status == AttackStatus::RuleHeld;
        let index = self
            .entries
            .iter()
            .position(|entry| entry.is_hold() == is_hold && predicate(entry));
        if index.is_some() || self.entries.len() == MAX_ATTACK_COUNT {
            return index;
        }
        let identity = postcard::to_vec(&(self.site, self.round, victim, status)).ok()?;
        // 53 bits, which JSON clients read exactly.
        let attack = Attack::new(xxh3_64(&identity) >> 11, victim, status);
        self.entries.push(AttackEntry {
            attack,
            reported: None,
            before_leak: None,
            is_overloading: false,
            start_time: self.now,
            last_observed_time: self.now,
            last_measured_time: MonotonicTime::ZERO,
            next_explanation_time: MonotonicTime::ZERO,
            explained_pps: 0,
            min_suppressed_pps: u64::MAX,
        });
        Some(self.entries.len() - 1)
    }

    /// Records that rules with `matches` are new or still matching. They take over an alert for their victim.
    pub(crate) fn record_rules<'a>(
        &mut self,
        victim: Prefix,
        evidence: &Evidence,
        matches: impl Iterator<Item = &'a Match>,
    ) {
        let is_continued = |entry: &AttackEntry| {
            victim.covers(&entry.attack.victim)
                || (entry.attack.victim.covers(&victim) && !entry.attack.matches.is_empty())
        };
        if let Some(index) = self.find_or_insert(victim, AttackStatus::Mitigated, is_continued) {
            let entry = &mut self.entries[index];
            entry.attack.victim = join_prefixes(entry.attack.victim, victim);
            entry.add_matches(evidence, matches);
            entry.record_observation(self.now);
        }
    }

    /// Records that a foreign rule is held.
    pub(crate) fn record_hold(&mut self, victim: Prefix, evidence: &Evidence, matcher: &Match) {
        if let Some(index) = self.find_or_insert(victim, AttackStatus::RuleHeld, |entry| {
            entry.attack.victim.covers(&victim)
        }) {
            let entry = &mut self.entries[index];
            entry.add_matches(evidence, [matcher].into_iter());
            entry.record_observation(self.now);
            self.events.extend(entry.report_change());
        }
    }

    /// Records why the reaction test lets the excess at `victim` pass, until its next measurement.
    pub(crate) fn record_release(&mut self, victim: Prefix, reason: &str) {
        for AttackEntry { attack, .. } in &mut self.entries {
            if attack.status == AttackStatus::Observed && attack.victim.overlaps(&victim) {
                attack.missing_evidence =
                    vec![format!("The reaction test has released a rule: {reason}.")];
            }
        }
    }

    /// Returns whether an alert at `victim` is due for [`Self::record_refusal`].
    pub(crate) fn needs_explanation(&self, victim: Prefix) -> bool {
        (self.entries.iter()).any(|entry| {
            entry.has_passing_excess(victim) && entry.next_explanation_time <= self.now
        })
    }

    /// Records why the excess at `victim` has no drop rule, and which rule would match it.
    pub(crate) fn record_refusal(
        &mut self,
        victim: Prefix,
        evidence: &Evidence,
        reasons: &[String],
        suggested_match: Option<&Match>,
    ) {
        for entry in (self.entries.iter_mut()).filter(|entry| entry.has_passing_excess(victim)) {
            let excess_pps = evidence.rate_pps.saturating_sub(evidence.baseline_pps);
            if excess_pps < entry.explained_pps / 2
                && self.now < entry.next_explanation_time + EXPLANATION_INTERVAL
            {
                continue;
            }
            entry.explained_pps = excess_pps;
            // The first explanations rest on few headers.
            entry.next_explanation_time =
                self.now + ((self.now - entry.start_time) / 2).min(EXPLANATION_INTERVAL);
            let attack = &mut entry.attack;
            (attack.missing_evidence, attack.suggested_match) =
                (reasons.to_vec(), suggested_match.cloned());
            if attack.matches.is_empty() {
                attack.evidence.factors.clone_from(&evidence.factors);
                attack
                    .evidence
                    .example_headers
                    .clone_from(&evidence.example_headers);
            }
        }
    }

    /// Returns the index of the attack that `measurement` describes, which may be a new one.
    fn find_measured_entry(
        &mut self,
        victim: Prefix,
        measurement: &Measurement,
        suspects: &[(Prefix, u64)],
    ) -> Option<usize> {
        let raises_alert = measurement.unmatched_load_percent >= PARAMETERS.alert_load_percent;
        let covering = (self.entries.iter_mut().enumerate())
            .filter(|(_, entry)| !entry.is_hold() && entry.attack.victim.covers(&victim))
            .min_by_key(|(_, entry)| Reverse(entry.attack.victim.length()));
        let Some((index, AttackEntry { attack, .. })) = covering else {
            return raises_alert
                .then(|| self.find_or_insert(victim, measurement.status, |_| false))?;
        };
        // An alert's first prefix comes from few headers, and may include a neighbor of its victim.
        // If it has several victims, the first takes over the alert, and the others get their own.
        let other_pps = (suspects.iter())
            .filter(|(other, _)| attack.victim.covers(other) && !other.overlaps(&victim))
            .fold(0, |sum, (_, excess_pps)| excess_pps.saturating_add(sum));
        if raises_alert
            && attack.matches.is_empty()
            && measurement.excess.packets.saturating_add(other_pps) > attack.excess_pps / 8 * 7
        {
            attack.victim = victim;
            // The next measurement replaces evidence whose rates include that neighbor.
            attack
                .evidence
                .victim
                .take_if(|previous| *previous != victim);
        }
        (attack.victim == victim).then_some(index)
    }

    /// Updates the attack on `victim`, and returns whether it has one. `suspects` has the excess of
    /// the destinations without an attack that were measured in the same round.
    pub(crate) fn record_measurement(
        &mut self,
        victim: Prefix,
        measurement: &Measurement,
        suspects: &[(Prefix, u64)],
    ) -> bool {
        let index = self.find_measured_entry(victim, measurement, suspects);
        let is_in_other_attack = (self.entries.iter().filter(|entry| !entry.is_hold()))
            .any(|entry| !entry.attack.matches.is_empty() && entry.attack.victim.covers(&victim));
        let Some(entry) = index.map(|index| &mut self.entries[index]) else {
            return false;
        };
        let elapsed_ms =
            convert_to_millis(self.now - entry.last_measured_time.max(entry.start_time));
        entry.last_measured_time = self.now;
        entry.is_overloading = !measurement.overload_limits.is_empty();
        let has_rules = !entry.attack.matches.is_empty();
        let suppressed_pps = entry.add_packets(measurement, elapsed_ms);
        // An alert continues while an operator's rule drops its excess.
        let load_percent = if has_rules || (entry.reported.is_some() && !is_in_other_attack) {
            measurement.load_percent
        } else {
            measurement.unmatched_load_percent
        };
        let is_running = load_percent >= PARAMETERS.no_rule_load_percent
            || (has_rules && entry.is_large_rate(suppressed_pps, &measurement.evidence));
        // Part of a vector may be below its own victim's threshold. Renewals keep that attack open.
        let is_matching = measurement.dropped_pps > 0 || measurement.observed_pps > 0;
        if !is_running && !(has_rules && (entry.reported.is_none() || is_matching)) {
            return false;
        }
        entry.update_status(self.now, measurement);
        let attack = &mut entry.attack;
        // An operator's rule may drop the victim's normal traffic too.
        let Evidence {
            rate_pps,
            baseline_pps,
            ..
        } = measurement.evidence;
        let max_pps = rate_pps.saturating_sub(if has_rules { 0 } else { baseline_pps });
        let excess = measurement.excess;
        attack.excess_pps = excess.packets.min(max_pps);
        let excess_bps = scale_count(excess.bits, attack.excess_pps.max(1), excess.packets.max(1));
        let passed_bits = scale_count(suppressed_pps, attack.peak_bps, attack.peak_pps);
        attack.excess_pps = attack.excess_pps.saturating_add(suppressed_pps);
        attack.peak_pps = attack.peak_pps.max(attack.excess_pps);
        attack.peak_bps = attack.peak_bps.max(excess_bps.saturating_add(passed_bits));
        if attack.evidence.victim.is_none() {
            attack.evidence = measurement.evidence.clone();
        }
        if matches!(
            attack.status,
            AttackStatus::Mitigated | AttackStatus::Observed
        ) {
            (attack.missing_evidence, attack.suggested_match) = (Vec::new(), None);
        } else if attack.missing_evidence.is_empty() {
            attack.missing_evidence = vec![
                "No header field separates the passing excess from normal traffic.".to_owned(),
            ];
        }
        if is_running {
            entry.record_observation(self.now);
        }
        if has_rules || self.now - entry.start_time >= ALERT_DELAY {
            self.events.extend(entry.report_change());
        }
        entry.reported.is_some()
    }

    /// Ends the attacks that are no longer observed or protected, and returns all events since the last call.
    pub(crate) fn take_events(
        &mut self,
        is_protected: impl Fn(Prefix) -> bool,
    ) -> Vec<AttackEvent> {
        let ended = self.entries.extract_if(.., |entry| {
            self.now - entry.last_observed_time > END_TIMEOUT || !is_protected(entry.attack.victim)
        });
        let ended = ended.filter(|entry| entry.reported.is_some());
        self.events.extend(ended.map(|entry| AttackEvent {
            kind: AttackEventKind::Ended,
            attack: entry.get_reported_attack().clone(),
        }));
        std::mem::take(&mut self.events)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn narrowed_alert_has_the_baseline_of_its_final_victim() {
        let mut table = AttackTable::default();
        for (victim, baseline_pps) in [("192.0.2.0/29", 300_000), ("192.0.2.4", 100_000)] {
            let victim = victim.parse().unwrap();
            let measurement = Measurement {
                status: AttackStatus::Unmitigated,
                excess: crate::volume::Volume {
                    packets: 700_000,
                    ..Default::default()
                },
                load_percent: 350,
                unmatched_load_percent: 350,
                dropped_pps: 0,
                passed_pps: 700_000 + baseline_pps,
                observed_pps: 0,
                latest_excess: crate::query::LatestRates::default(),
                suppressed_pps: 0,
                evidence: Evidence {
                    victim: Some(victim),
                    baseline_pps,
                    ..Evidence::default()
                },
                overload_limits: Vec::new(),
            };
            table.record_measurement(victim, &measurement, &[]);
            assert_eq!(table.entries[0].attack.evidence.baseline_pps, baseline_pps);
        }
    }
}
