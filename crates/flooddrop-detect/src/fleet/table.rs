//! The keys that a site counts, and when it counts them.
//!
//! Only a delegate hears from an aggregator. Its query announces the keys to the site, so every
//! server holds the union of what all aggregators have sent. Nothing but an announcement extends an
//! entry, and the rate of announcements therefore bounds the table.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{Action, Evidence, MonotonicTime, PacketHeader, Prefix, TokenBucket};
use itertools::Itertools;

use super::{ImportCause, KeyCount};
use crate::candidate::Selector;
use crate::parameters::PARAMETERS;
use crate::prefix_set::PrefixSet;
use crate::query::keys::{Confirmation, KeyState, KeyTally, MAX_KEY_COUNT};
use crate::statistics::count_headers;
use crate::suspect::{MIN_IMPORT_SAMPLE_COUNT, Suspect};
use crate::thresholds::Thresholds;
use crate::volume::{PPM, scale_count};

/// A suspect or a confirmation ends this long after its last announcement.
const RETENTION: Duration = Duration::from_secs(4);
/// Each aggregator repeats its keys once a second. A repetition is skipped within this interval.
const MIN_COUNT_INTERVAL: Duration = Duration::from_millis(700);
/// For this long after a key has changed, a site that lacks samples counts again without waiting
/// for an aggregator.
const RECOUNT_DURATION: Duration = Duration::from_millis(2200);
/// The interval is half of a confirmed key's age within these bounds, and later a fifth. A hint
/// arrives when a site with a tenth of the threshold has about the samples that an import needs.
const FIRST_RECOUNT_INTERVALS: [Duration; 2] =
    [Duration::from_millis(25), Duration::from_millis(80)];
const UNCONFIRMED_RECOUNT_INTERVAL: Duration = Duration::from_millis(250);
/// A flood verdict stands for this long, and is repeated in the last third.
const EVIDENCE_RETENTION: Duration = Duration::from_secs(6);
/// A match that has passed the site's tests becomes a rule without new ones for this long: the age of
/// the oldest samples that they would use.
const ACCEPTANCE_RETENTION: Duration = Duration::from_millis(2500);
/// The least interval between queries that are not urgent, and the mean one between urgent ones.
const QUERY_INTERVAL: Duration = Duration::from_millis(200);
const URGENT_QUERY_INTERVAL: Duration = Duration::from_millis(500);
const URGENT_BURST_COUNT: u32 = 16;
/// The encoded size of a query's keys. One key of any valid size is always accepted.
const MAX_QUERY_BYTES: usize = 4096;
/// An excess below this part of the fleet's threshold is sampling noise: by default, 10 samples a second.
const MIN_EXCESS_DIVISOR: u64 = 1000;
const MAX_PENDING_COUNT: usize = 4096;

/// A match that has passed this site's tests.
#[derive(Debug)]
pub(crate) struct AcceptedMatch {
    pub(crate) selector: Selector,
    pub(crate) action: Action,
    pub(crate) evidence: Evidence,
    /// The number of samples in the victim's baseline.
    pub(crate) victim_sample_count: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Key {
    /// Each suspect, and when it ends.
    suspects: Vec<(Suspect, MonotonicTime)>,
    site_rule_end_time: MonotonicTime,
    /// The highest recent total of any aggregator, and when it ends.
    total: (u64, MonotonicTime),
    announced_time: MonotonicTime,
    changed_time: MonotonicTime,
    recount_time: Option<MonotonicTime>,
    /// The excess that the last flood verdict measured, and when that verdict ends.
    evidence: (u64, MonotonicTime),
    /// The matches of that verdict that wait for a confirmation, and when they end.
    accepted: (Vec<AcceptedMatch>, MonotonicTime),
    /// The rate that the suspects matched at the last count.
    matched_pps: u64,
    /// The site's last count.
    pub(crate) count: KeyCount,
}

impl Key {
    pub(crate) fn iter_suspects(&self) -> impl Iterator<Item = &Suspect> {
        self.suspects.iter().map(|(suspect, _)| suspect)
    }

    fn iter_destinations(&self) -> impl Iterator<Item = Prefix> {
        let selectors = self.iter_suspects().map(|suspect| &suspect.selector);
        selectors
            .flat_map(|selector| selector.destinations.iter().copied())
            .dedup()
    }

    /// Returns whether one of another site's drop rules matches all of `headers`.
    pub(crate) fn has_rule_for(&self, headers: &[PacketHeader]) -> bool {
        let mut rules = self.iter_drop_rules();
        rules.any(|rule| headers.iter().all(|header| rule.selector.matches(header)))
    }

    fn iter_drop_rules(&self) -> impl Iterator<Item = &Suspect> {
        self.iter_suspects()
            .filter(|suspect| suspect.has_rule && !suspect.is_challenged)
    }

    /// Returns the other sites' drop rules that match too few of `headers` to be judged, such as those
    /// for a flood's fragments or its last percent. Of a vector's variants it returns the largest two.
    pub(crate) fn list_unsampled_rules(&self, headers: &[&PacketHeader]) -> Vec<&Suspect> {
        let rules = self.iter_drop_rules().collect_vec();
        let mut selected: Vec<&Suspect> = Vec::new();
        for &rule in rules
            .iter()
            .sorted_by_cached_key(|rule| (rule.get_encoded_size(), **rule))
            .rev()
        {
            let is_variant = |other: &&&Suspect| {
                other.is_variant_of(rule)
                    && other.selector.destinations == rule.selector.destinations
            };
            if count_headers(headers, |header| rule.selector.matches(header))
                < MIN_IMPORT_SAMPLE_COUNT as u64
                && selected.iter().filter(is_variant).count() < 2
                && rules
                    .iter()
                    .all(|other| !other.covers(rule) || rule.covers(other))
            {
                selected.push(rule);
            }
        }
        selected
    }

    pub(crate) fn get_confirmation(&self, now: MonotonicTime) -> Confirmation {
        Confirmation {
            has_site_rule: now < self.site_rule_end_time,
            total_pps: if now < self.total.1 { self.total.0 } else { 0 },
        }
    }

    fn is_confirmed_by(&self, confirmation: Confirmation) -> bool {
        confirmation.has_site_rule || confirmation.reaches_threshold(self.count.threshold_pps)
    }

    pub(crate) fn is_confirmed(&self, now: MonotonicTime) -> bool {
        self.is_confirmed_by(self.get_confirmation(now))
    }

    pub(crate) fn has_evidence(&self, now: MonotonicTime) -> bool {
        now < self.evidence.1
    }

    /// Returns whether the site should judge the passing packets that the suspects match.
    pub(crate) fn needs_verdict(&self, now: MonotonicTime) -> bool {
        self.is_confirmed(now) || !self.has_evidence(now + EVIDENCE_RETENTION / 3)
    }

    /// Takes note of a flood verdict on `excess_pps`. Returns the site's count if it has changed much.
    pub(crate) fn record_evidence(
        &mut self,
        now: MonotonicTime,
        excess_pps: u64,
    ) -> Option<KeyCount> {
        let previous = self.count;
        self.evidence = (excess_pps, now + EVIDENCE_RETENTION);
        self.apply_evidence(now);
        (!previous.has_evidence || previous.excess_pps < self.count.excess_pps / 10 * 9)
            .then_some(self.count)
    }

    pub(crate) fn set_accepted(&mut self, now: MonotonicTime, matches: Vec<AcceptedMatch>) {
        self.accepted = (matches, now + ACCEPTANCE_RETENTION);
    }

    /// Returns the matches that have waited for the key's confirmation, if it has come in time.
    pub(crate) fn take_confirmed(&mut self, now: MonotonicTime) -> Vec<AcceptedMatch> {
        if self.is_confirmed(now) && now < self.accepted.1 {
            std::mem::take(&mut self.accepted.0)
        } else {
            Vec::new()
        }
    }

    /// A count subtracts all older traffic, but a verdict finds the onset of a ramp or a challenged flood.
    fn apply_evidence(&mut self, now: MonotonicTime) {
        if self.has_evidence(now) {
            let judged_pps = self
                .evidence
                .0
                .min(self.matched_pps)
                .try_into()
                .unwrap_or(0);
            self.count.excess_pps = self.count.excess_pps.max(judged_pps);
            self.count.has_evidence = true;
        }
    }

    /// Updates the site's count. Returns whether enough of the excess passes to be judged.
    pub(crate) fn record_count(
        &mut self,
        now: MonotonicTime,
        counts: &KeyTally,
        normal_pps: u64,
    ) -> bool {
        self.matched_pps = counts.passed_pps.saturating_add(counts.dropped_pps);
        self.count.excess_pps = self
            .matched_pps
            .checked_signed_diff(normal_pps)
            .unwrap_or(0);
        self.count.has_evidence = counts.dropped_pps > counts.passed_pps;
        self.apply_evidence(now);
        let usual_pps = self
            .matched_pps
            .saturating_sub_signed(self.count.excess_pps);
        let min_remainder_pps = scale_count(counts.dropped_pps, PARAMETERS.min_remainder_ppm, PPM);
        let is_passing = counts.passed_pps > usual_pps.saturating_mul(2).max(min_remainder_pps);
        if is_passing {
            self.request_recount(now);
        }
        is_passing
    }

    /// Schedules another count if the key has just changed, at growing intervals.
    fn request_recount(&mut self, now: MonotonicTime) {
        let age = now - self.changed_time;
        let interval = if self.is_confirmed(now) {
            let [min_interval, max_interval] = FIRST_RECOUNT_INTERVALS;
            (age / 2).clamp(min_interval, max_interval).max(age / 5)
        } else {
            UNCONFIRMED_RECOUNT_INTERVAL
        };
        self.recount_time = (age < RECOUNT_DURATION).then_some(now + interval);
    }

    /// Returns whether `state` could lead to a new rule, or has a new vector to count.
    fn is_changed_by(&self, now: MonotonicTime, state: &KeyState) -> bool {
        let is_confirmed = self.is_confirmed_by(state.confirmation);
        let is_known = |suspect| {
            self.iter_suspects()
                .any(|own| own == suspect || (!is_confirmed && own.is_variant_of(suspect)))
        };
        (is_confirmed && !self.is_confirmed(now)) || !state.suspects.iter().all(is_known)
    }

    /// Returns whether the site has just counted the key, and has recently heard all of `state`.
    fn is_current(&self, now: MonotonicTime, state: &KeyState) -> bool {
        let refresh_time = now + RETENTION / 2;
        let known = self.get_confirmation(refresh_time);
        now - self.announced_time < MIN_COUNT_INTERVAL
            && !self.is_changed_by(now, state)
            && (known.has_site_rule || !state.confirmation.has_site_rule)
            && known.total_pps >= state.confirmation.total_pps / 4 * 3
            && state.suspects.iter().all(|suspect| {
                self.suspects
                    .iter()
                    .any(|(own, end_time)| refresh_time < *end_time && own == suspect)
            })
    }

    fn record_announcement(&mut self, now: MonotonicTime, state: &KeyState) {
        let end_time = now + RETENTION;
        if self.is_changed_by(now, state) {
            self.changed_time = now;
        }
        self.announced_time = now;
        if state.confirmation.has_site_rule {
            self.site_rule_end_time = end_time;
        }
        if state.confirmation.total_pps >= self.get_confirmation(now + RETENTION / 2).total_pps {
            self.total = (state.confirmation.total_pps, end_time);
        }
        self.suspects
            .retain(|(own, _)| !state.suspects.contains(own));
        self.suspects.splice(
            ..0,
            state
                .suspects
                .iter()
                .map(|suspect| (suspect.clone(), end_time)),
        );
        self.suspects.truncate(2 * KeyState::MAX_SUSPECT_COUNT);
    }
}

#[derive(Debug, Default)]
pub(crate) struct KeyTable {
    keys: BTreeMap<Prefix, Key>,
    /// What this server has received and has yet to announce, and when.
    pending: BTreeMap<Prefix, (KeyState, MonotonicTime)>,
    next_query_time: MonotonicTime,
    urgent_query_budget: TokenBucket,
    /// Whether this server proposes the recounts, as the last round's miner.
    is_miner: bool,
}

impl KeyTable {
    pub(crate) fn get_key(&self, victim: Prefix) -> Option<&Key> {
        self.keys.get(&victim)
    }

    pub(crate) fn get_key_mut(&mut self, victim: Prefix) -> Option<&mut Key> {
        self.keys.get_mut(&victim)
    }

    /// Returns the destinations whose rules `cause` keeps in force.
    pub(crate) fn collect_renewed_destinations(
        &self,
        now: MonotonicTime,
        cause: ImportCause,
    ) -> PrefixSet {
        let is_renewed = |key: &&Key| {
            let confirmation = key.get_confirmation(now);
            let load_percent = scale_count(confirmation.total_pps, 100, key.count.threshold_pps);
            match cause {
                ImportCause::SiteRule => confirmation.has_site_rule,
                ImportCause::FleetTotal => load_percent >= PARAMETERS.no_rule_load_percent,
            }
        };
        let keys = self.keys.values().filter(is_renewed);
        keys.flat_map(Key::iter_destinations).collect_vec().into()
    }

    /// Returns the destinations whose suspects have a flood verdict at this site, or twice their usual rate.
    pub(crate) fn collect_flooded_destinations(&self, now: MonotonicTime) -> PrefixSet {
        let keys = self.keys.values().filter(|key| {
            let min_pps = (key.matched_pps / 2).max(key.count.threshold_pps / MIN_EXCESS_DIVISOR);
            key.has_evidence(now)
                || u64::try_from(key.count.excess_pps).is_ok_and(|pps| pps > min_pps)
        });
        keys.flat_map(Key::iter_destinations).collect_vec().into()
    }

    /// Removes what has ended.
    pub(crate) fn start_round(&mut self, now: MonotonicTime, is_miner: bool) {
        self.is_miner = is_miner;
        self.pending
            .retain(|_, (_, time)| now - *time < RETENTION / 2);
        self.keys.retain(|_, key| {
            key.suspects.retain(|(_, end_time)| now < *end_time);
            !key.suspects.is_empty()
        });
    }

    /// Queues an aggregator's `state` for a query, unless the site has just heard the same.
    pub(crate) fn add_pending(&mut self, now: MonotonicTime, state: KeyState) {
        // In a small site, one server hears several aggregators.
        let is_superseded = self
            .pending
            .get(&state.victim)
            .is_some_and(|(other, time)| {
                other.confirmation > state.confirmation && now - *time < MIN_COUNT_INTERVAL
            });
        let is_current = self
            .keys
            .get(&state.victim)
            .is_some_and(|key| key.is_current(now, &state));
        if !is_superseded
            && !is_current
            && !state.suspects.is_empty()
            && self.pending.len() < MAX_PENDING_COUNT
        {
            self.pending.insert(state.victim, (state, now));
        }
    }

    /// Takes note of a query that the site is counting.
    pub(crate) fn record_query(
        &mut self,
        now: MonotonicTime,
        query: &crate::query::Query,
        is_author: bool,
        thresholds: &Thresholds,
    ) {
        // The last author yields, or the delegate with the highest ID would win every round.
        self.next_query_time = now
            + if is_author {
                QUERY_INTERVAL * 3 / 2
            } else {
                QUERY_INTERVAL
            };
        if query.is_urgent {
            self.urgent_query_budget
                .add_debt(now, URGENT_QUERY_INTERVAL);
        }
        for state in &query.keys {
            let key = self.keys.entry(state.victim).or_default();
            key.recount_time = None;
            if !state.suspects.is_empty() {
                key.record_announcement(now, state);
                let get_threshold_pps = |prefix| thresholds.resolve_fleet_pps(&prefix);
                let lowest_pps = key.iter_destinations().map(get_threshold_pps).min();
                key.count.threshold_pps = lowest_pps.unwrap_or(0);
            }
            if self
                .pending
                .get(&state.victim)
                .is_some_and(|(own, _)| key.is_current(now, own))
            {
                self.pending.remove(&state.victim);
            }
        }
    }

    fn is_urgent(&self, now: MonotonicTime, state: &KeyState) -> bool {
        self.keys
            .get(&state.victim)
            .is_none_or(|key| key.is_changed_by(now, state))
    }

    fn iter_recounts(&self, now: MonotonicTime) -> impl Iterator<Item = Prefix> {
        let keys = self.keys.iter().take_while(|_| self.is_miner);
        keys.filter(move |(_, key)| key.recount_time.is_some_and(|time| time <= now))
            .map(|(victim, _)| *victim)
    }

    /// Returns whether this server has a query that should not wait for the periodic rounds.
    pub(crate) fn has_urgent_query(&self, now: MonotonicTime) -> bool {
        self.urgent_query_budget.get_debt(now) < URGENT_QUERY_INTERVAL * URGENT_BURST_COUNT
            && (self
                .pending
                .values()
                .any(|(state, _)| self.is_urgent(now, state))
                || self.iter_recounts(now).next().is_some())
    }

    /// Returns the keys that this server proposes in `round`. A recount has no suspects.
    pub(crate) fn list_due_keys(&self, now: MonotonicTime, round: u64) -> Vec<KeyState> {
        if now < self.next_query_time && !self.has_urgent_query(now) {
            return Vec::new();
        }
        let mut pending = self.pending.values().map(|(state, _)| state).collect_vec();
        pending.sort_by_cached_key(|state| {
            let key = self
                .keys
                .get(&state.victim)
                .filter(|key| !key.is_changed_by(now, state));
            key.map(|key| key.announced_time)
        });
        let mut total_bytes = 0;
        let fits = |state: &&KeyState| {
            let is_first = total_bytes == 0;
            total_bytes += postcard::serialized_size(state).unwrap_or(MAX_QUERY_BYTES);
            is_first || total_bytes <= MAX_QUERY_BYTES
        };
        let recounts = self
            .iter_recounts(now)
            .filter(|victim| !self.pending.contains_key(victim));
        let recounts =
            recounts.map(|victim| KeyState::from_confirmation(victim, Confirmation::default()));
        let mut keys = pending
            .into_iter()
            .take_while(fits)
            .cloned()
            .chain(recounts)
            .take(MAX_KEY_COUNT)
            .collect_vec();
        // Only the first keys with passing packets get headers, so the keys take turns.
        let offset = xxhash_rust::xxh3::xxh3_64(&round.to_le_bytes()).to_le_bytes()[0];
        let first_index = usize::from(offset) % keys.len().max(1);
        keys.rotate_left(first_index);
        keys
    }
}
