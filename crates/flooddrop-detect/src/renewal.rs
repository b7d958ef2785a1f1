//! Measures what each automatic rule matches, and renews the rules whose flood continues.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use flooddrop_core::{
    AddressRange, Match, MonotonicTime, Origin, PacketHeader, Prefix, Rule, RuleId,
};

use crate::overload::is_overload_limit;
use crate::parameters::PARAMETERS;
use crate::query::MAX_REPORTED_RULE_COUNT;
use crate::rules::RuleView;
use crate::score::Score;
use crate::thresholds::Thresholds;
use crate::vectors::{Baseline, Vector, find_vectors};
use crate::volume::{PPM, Volume, scale_count};

/// Traffic chooses which rules are counted, so their number needs a bound.
const MAX_COUNTED_RULE_COUNT: usize = 16_384;
/// No renewal rests on fewer samples of the attack.
const MIN_SAMPLE_COUNT: u64 = 4;
/// The number of a rule's headers that are scored together.
pub(crate) const SCORED_HEADER_COUNT: usize = 400;
/// The most rules whose headers are collected at once.
const MAX_SCORED_RULE_COUNT: usize = 16;
/// A server scores at most one rule in this interval.
const SCORING_INTERVAL: Duration = Duration::from_secs(1);
/// The headers of a rule that has matched no sample for this long are discarded.
const HEADER_IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns whether `vector`, a part of `headers`, has under a third of a flood's points. The margin
/// keeps a flood near the limit from losing its rule by chance.
pub(crate) fn has_legitimate_score(
    vector: &Vector,
    headers: &[&PacketHeader],
    baseline: &Baseline,
) -> bool {
    Score::measure_vector(vector, headers, baseline).sum_centipoints()
        < 100 * PARAMETERS.flood_points / 3
}

/// Returns whether most of `headers` are in vectors that score as legitimate, and none is in any other vector.
pub(crate) fn is_legitimate(headers: &[&PacketHeader], baseline: &Baseline) -> bool {
    let vectors = find_vectors(headers, baseline);
    let scored_count: usize = vectors.iter().map(|vector| vector.headers.len()).sum();
    !baseline.is_starting_up
        && scored_count * 4 >= headers.len() * 3
        && (vectors.iter()).all(|vector| has_legitimate_score(vector, headers, baseline))
}

/// One server's samples per automatic rule, since the rule was last reported.
#[derive(Debug, Default)]
pub(crate) struct RuleCounters {
    /// Each rule's samples, and the start of the interval that they cover.
    volumes: BTreeMap<RuleId, (Volume, MonotonicTime)>,
    last_status_time: MonotonicTime,
    /// The latest headers of some drop rules, and the time of the newest.
    headers: BTreeMap<RuleId, (VecDeque<PacketHeader>, MonotonicTime)>,
    last_scored_rule: Option<RuleId>,
    next_scoring_time: MonotonicTime,
    /// The drop rules whose latest headers scored as legitimate. Their rates are not reported.
    legitimate_rules: BTreeSet<RuleId>,
}

impl RuleCounters {
    #[inline]
    pub(crate) fn add_sample(&mut self, rule: RuleId, volume: Volume) {
        if self.legitimate_rules.contains(&rule) {
            return;
        }
        if let Some((total, _)) = self.volumes.get_mut(&rule) {
            *total += volume;
        } else if self.volumes.len() < MAX_COUNTED_RULE_COUNT {
            self.volumes.insert(rule, (volume, self.last_status_time));
        }
    }

    /// Keeps a `header` that the drop rule `rule` matched, for scoring.
    pub(crate) fn add_header(&mut self, now: MonotonicTime, rule: RuleId, header: &PacketHeader) {
        if self.headers.len() < MAX_SCORED_RULE_COUNT || self.headers.contains_key(&rule) {
            let (headers, newest_time) = self.headers.entry(rule).or_default();
            if headers.len() == SCORED_HEADER_COUNT {
                headers.pop_front();
            }
            headers.push_back(*header);
            *newest_time = now;
        } else {
            // A flood that returned would not be noticed.
            self.legitimate_rules.remove(&rule);
        }
    }

    /// Returns the next rule to score, and its headers, oldest first. The rules take turns.
    pub(crate) fn take_due_headers(
        &mut self,
        now: MonotonicTime,
    ) -> Option<(RuleId, VecDeque<PacketHeader>)> {
        if now < self.next_scoring_time {
            return None;
        }
        self.headers
            .retain(|_, (_, newest_time)| now - *newest_time < HEADER_IDLE_TIMEOUT);
        let full =
            (self.headers.iter()).filter(|(_, (headers, _))| headers.len() == SCORED_HEADER_COUNT);
        let id = (full.map(|(id, _)| *id)).min_by_key(|id| Some(*id) <= self.last_scored_rule)?;
        (self.last_scored_rule, self.next_scoring_time) = (Some(id), now + SCORING_INTERVAL);
        Some((id, std::mem::take(&mut self.headers.get_mut(&id)?.0)))
    }

    /// Records how the headers of `rule` scored. A flood's rule frees its buffer for another rule.
    pub(crate) fn set_legitimate(&mut self, rule: RuleId, is_legitimate: bool) {
        if is_legitimate {
            self.legitimate_rules.insert(rule);
        } else {
            self.remove_rule(rule);
        }
    }

    /// Discards the headers of `rule`, and their score.
    pub(crate) fn remove_rule(&mut self, rule: RuleId) {
        self.headers.remove(&rule);
        self.legitimate_rules.remove(&rule);
    }

    /// Returns the rates of the rules from `first_rule` on, sorted by ID, and resets them.
    pub(crate) fn take_rates(
        &mut self,
        now: MonotonicTime,
        first_rule: RuleId,
    ) -> Vec<(RuleId, Volume)> {
        self.last_status_time = now;
        let reported = self
            .volumes
            .extract_if(first_rule.., |_, _| true)
            .take(MAX_REPORTED_RULE_COUNT);
        reported
            .map(|(id, (volume, since))| {
                (
                    id,
                    volume.to_rate((now - since).max(Duration::from_millis(100))),
                )
            })
            .collect()
    }
}

/// An automatic rule that matches more than legitimate traffic.
#[derive(Debug)]
pub(crate) struct ActiveRule {
    pub(crate) rule: Rule,
    /// The aggregate whose excess led to the rule.
    pub(crate) victim: Prefix,
    pub(crate) excess: Volume,
    /// After [`select_renewed_rules`]: the destinations that keep the rule, unless all do.
    pub(crate) renewed_parts: Option<Vec<AddressRange>>,
}

/// Returns the rules of `rule_rates` that match well over their estimated collateral, sorted by victim.
/// Overload limits are left out, because they are renewed only while the overload lasts.
pub(crate) fn list_active_rules(
    rule_rates: impl Iterator<Item = (RuleId, Volume)>,
    rules: &dyn RuleView,
) -> Vec<ActiveRule> {
    let build_active_rule = |(id, rate): (RuleId, Volume)| {
        let rule = rules
            .get_rule(id)
            .filter(|rule| rule.origin == Origin::Automatic && !is_overload_limit(rule))?;
        let destination = rule.matcher.dst_addr?;
        let evidence = rule.evidence.as_deref();
        let victim = evidence
            .and_then(|evidence| evidence.victim)
            .filter(|victim| victim.covers(&destination));
        let collateral_pps = evidence.map_or(0, |evidence| {
            scale_count(
                evidence.baseline_pps,
                evidence.estimated_collateral_ppm.into(),
                PPM,
            )
        });
        (rate.packets / 3 > collateral_pps).then(|| ActiveRule {
            rule,
            victim: victim.unwrap_or(destination),
            excess: rate.scale_by(rate.packets - collateral_pps, rate.packets),
            renewed_parts: None,
        })
    };
    let mut active: Vec<_> = rule_rates.filter_map(build_active_rule).collect();
    active.sort_by_key(|active| active.victim);
    active
}

/// Returns the match of `rule` without its addresses.
fn get_vector(rule: &Rule) -> Match {
    let mut vector = rule.matcher.clone();
    vector.set_address_ranges([None, None]);
    vector
}

/// The last reported excess of each rule, if one tally cannot hold them all.
#[derive(Debug, Default)]
pub(crate) struct PagedRates(BTreeMap<RuleId, (Prefix, Match, Volume)>);

impl PagedRates {
    /// Forgets the rules from `first_rule` up to `last_rule`, or to the end, which a new page replaces.
    pub(crate) fn remove_page(&mut self, first_rule: RuleId, last_rule: Option<RuleId>) {
        (self.0).retain(|id, _| *id < first_rule || last_rule.is_some_and(|last| *id > last));
    }

    pub(crate) fn from_rules(rules: &[ActiveRule]) -> Self {
        let get_entry = |active: &ActiveRule| {
            let rate = (active.victim, get_vector(&active.rule), active.excess);
            (active.rule.id, rate)
        };
        Self(rules.iter().map(get_entry).collect())
    }

    pub(crate) fn insert_page(&mut self, page: Self) {
        self.0.extend(page.0);
    }
}

/// Keeps the rules whose victim, or whose vector over all victims, is still at half the threshold of
/// one of their addresses. `other_pages` count toward both.
pub(crate) fn select_renewed_rules(
    mut rules: Vec<ActiveRule>,
    other_pages: &PagedRates,
    thresholds: &Thresholds,
) -> Vec<ActiveRule> {
    let mut by_vector = BTreeMap::<Match, Volume>::new();
    let mut by_victim = BTreeMap::<Prefix, Volume>::new();
    for active in &mut rules {
        // The rules are sorted, so a victim follows the one that covers it.
        let covering = by_victim
            .keys()
            .next_back()
            .filter(|previous| previous.covers(&active.victim));
        active.victim = covering.copied().unwrap_or(active.victim);
        *by_victim.entry(active.victim).or_default() += active.excess;
        *by_vector.entry(get_vector(&active.rule)).or_default() += active.excess;
    }
    for (victim, vector, excess) in other_pages.0.values() {
        let previous = by_victim.range_mut(..=victim).next_back();
        let covering = previous.filter(|(other, _)| other.covers(victim));
        for total in (covering.map(|(_, total)| total).into_iter()).chain(by_vector.get_mut(vector))
        {
            *total += *excess;
        }
    }
    rules.retain_mut(|active| {
        let excess = by_victim[&active.victim].max_rate(by_vector[&get_vector(&active.rule)]);
        let [Some(range), _] = active.rule.matcher.get_address_ranges() else {
            return false;
        };
        let parts: Vec<_> = thresholds.iter_renewed_ranges(excess, range).collect();
        let has_parts = !parts.is_empty();
        active.renewed_parts = (parts != [range]).then_some(parts);
        excess.sample_count >= MIN_SAMPLE_COUNT
            && thresholds.overlaps_protected(range.to_covering_prefix())
            && has_parts
    });
    rules
}
