//! An index of the log's suppressions that is fast enough to consult for every sample.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{AddressRange, Field, Match, PacketHeader, RuleId, ValueRange};
use flooddrop_log::{LogState, MAX_SUPPRESSIONS, Suppression};

use crate::match_index::MatchIndex;
use crate::withdrawals::is_auxiliary_suppression;

/// The most rules that one rule is split into.
const MAX_SPLIT_RULES: usize = 64;

/// Expiries in log time, by the ID of the withdrawn rule.
pub(crate) type ExpiredSuppressions = BTreeMap<RuleId, u64>;

#[derive(Debug, Default)]
pub(crate) struct SuppressionIndex {
    matches: BTreeMap<RuleId, Match>,
    /// The number of suppressions with each match.
    reference_counts: MatchIndex<usize>,
    /// The expiry of each of the log's suppressions that has run out during an outage. Log time
    /// omits an outage of the whole log, so the log can still hold such a suppression afterwards.
    expired_times_ms: ExpiredSuppressions,
    has_unstored_expiry: bool,
}

impl SuppressionIndex {
    pub(crate) fn from_state(state: &LogState) -> Self {
        let mut index = Self::default();
        index.replace_state(state);
        index
    }

    /// Replaces the suppressions with those of `state`, except for the ones that have run out.
    pub(crate) fn replace_state(&mut self, state: &LogState) {
        let expired_times_ms = std::mem::take(self).expired_times_ms;
        for suppression in state.suppressions().values() {
            let (id, time_ms) = (suppression.id, suppression.expires_at_unix_ms);
            if expired_times_ms.get(&id) == Some(&time_ms) {
                self.expired_times_ms.insert(id, time_ms);
            } else if !is_auxiliary_suppression(state, suppression) {
                self.insert(suppression);
            }
        }
    }

    /// Ends the suppressions of `state` that run out within `outage`, the time since the log's last tick.
    pub(crate) fn apply_outage(&mut self, state: &LogState, outage: Duration) {
        for suppression in state.suppressions().values() {
            let (id, time_ms) = (suppression.id, suppression.expires_at_unix_ms);
            if self.contains(id)
                && outage >= Duration::from_millis(time_ms.saturating_sub(state.time_ms()))
            {
                self.record_expiry(state, id, time_ms);
            }
        }
    }

    /// Ends the suppression `id` that expires at `time_ms`, unless `state` has another with that ID.
    pub(crate) fn record_expiry(&mut self, state: &LogState, id: RuleId, time_ms: u64) {
        let is_applicable = state.suppressions().get(&id).map_or(
            self.expired_times_ms.len() < MAX_SUPPRESSIONS,
            |suppression| suppression.expires_at_unix_ms == time_ms,
        );
        if is_applicable && self.expired_times_ms.get(&id) != Some(&time_ms) {
            self.remove(id);
            self.expired_times_ms.insert(id, time_ms);
            self.has_unstored_expiry = true;
        }
    }

    pub(crate) const fn expired_times_ms(&self) -> &ExpiredSuppressions {
        &self.expired_times_ms
    }

    /// Returns whether a suppression has run out since the last call.
    pub(crate) fn take_unstored_expiry(&mut self) -> bool {
        std::mem::take(&mut self.has_unstored_expiry)
    }

    pub(crate) fn contains(&self, id: RuleId) -> bool {
        self.matches.contains_key(&id)
    }

    pub(crate) fn insert(&mut self, suppression: &Suppression) {
        self.remove(suppression.id);
        let matcher = &suppression.matcher;
        let count = self
            .reference_counts
            .get(matcher)
            .map_or(1, |count| count + 1);
        self.reference_counts.insert(matcher.clone(), count);
        self.matches.insert(suppression.id, matcher.clone());
    }

    pub(crate) fn remove(&mut self, id: RuleId) {
        self.expired_times_ms.remove(&id);
        if let Some(matcher) = self.matches.remove(&id)
            && let Some(count @ 2..) = self.reference_counts.remove(&matcher)
        {
            self.reference_counts.insert(matcher, count - 1);
        }
    }

    /// Returns whether detection must ignore `header`.
    pub(crate) fn suppresses_header(&self, header: &PacketHeader) -> bool {
        !self.reference_counts.is_empty()
            && self
                .reference_counts
                .iter_by_destination(header.destination().into())
                .any(|(matcher, _)| matcher.matches(header))
    }

    /// Returns whether a rule with `matcher` could drop a suppressed packet.
    pub(crate) fn suppresses_match(&self, matcher: &Match) -> bool {
        self.reference_counts
            .iter_overlapping(matcher)
            .next()
            .is_some()
    }

    /// Returns the parts of `matcher` that overlap no suppression.
    pub(crate) fn split_match(&self, matcher: &Match) -> Vec<Match> {
        let overlapping = self.reference_counts.iter_overlapping(matcher);
        split_around(matcher, overlapping.map(|(other, _)| other))
    }

    /// Returns the parts of a new `matcher` that overlap no suppression. If a field separates its
    /// flood's `examples` from a suppression, the parts keep the suppressed destinations.
    pub(crate) fn split_flood_match(
        &self,
        matcher: &Match,
        examples: &[PacketHeader],
    ) -> Vec<Match> {
        let mut parts = vec![matcher.clone()];
        for (other, _) in self.reference_counts.iter_overlapping(matcher) {
            if parts.len() < MAX_SPLIT_RULES
                && let Some((field, range)) = find_separating_range(other, examples)
            {
                let subtract = |part: Match| {
                    if part.overlaps(other) {
                        subtract_values(&part, field, range)
                    } else {
                        vec![part]
                    }
                };
                parts = parts.into_iter().flat_map(subtract).collect();
            }
        }
        let parts = parts.iter().flat_map(|part| self.split_match(part));
        parts.take(MAX_SPLIT_RULES).collect()
    }
}

/// Returns the most selective condition of `suppressed` that none of `examples` meets.
fn find_separating_range(
    suppressed: &Match,
    examples: &[PacketHeader],
) -> Option<(Field, ValueRange)> {
    let is_separating = |(field, range): &(Field, ValueRange)| {
        let is_outside = |header: &PacketHeader| {
            (header.get_value(*field))
                .is_some_and(|value| !(range.min..=range.max).contains(&value))
        };
        !examples.is_empty() && examples.iter().all(is_outside)
    };
    // Floods use few of the possible lengths and TTLs, so ports and payloads come first.
    [
        Field::SrcPort,
        Field::DstPort,
        Field::PayloadPrefix,
        Field::TcpWindow,
        Field::Length,
        Field::Ttl,
    ]
    .into_iter()
    .filter_map(|field| Some((field, suppressed.get_range(field)?)))
    .filter(is_separating)
    .min_by_key(|(field, range)| {
        u64::from(range.max - range.min) * 100 / u64::from(field.max_value())
    })
}

/// Returns the valid parts of `matcher` whose `field` is below or above `excluded`.
fn subtract_values(matcher: &Match, field: Field, excluded: ValueRange) -> Vec<Match> {
    let range = (matcher.get_range(field)).unwrap_or(ValueRange::new(0, field.max_value()));
    let below = (range.min < excluded.min).then(|| ValueRange::new(range.min, excluded.min - 1));
    let above = (range.max > excluded.max).then(|| ValueRange::new(excluded.max + 1, range.max));
    let build_part = |range| {
        let mut part = matcher.clone();
        part.set_range(field, Some(range));
        part
    };
    (below.into_iter().chain(above).map(build_part))
        .filter(|part| part.validate().is_ok())
        .collect()
}

/// Returns `matcher` for each of `destinations`.
pub(crate) fn replace_destination(
    matcher: &Match,
    destinations: impl IntoIterator<Item = AddressRange>,
) -> Vec<Match> {
    let [_, source] = matcher.get_address_ranges();
    let build_match = |range| {
        let mut part = matcher.clone();
        part.set_address_ranges([Some(range), source]);
        part
    };
    (destinations
        .into_iter()
        .take(MAX_SPLIT_RULES)
        .map(build_match))
    .collect()
}

/// Returns the parts of [`split_around`], followed by those for the rest of the destinations.
pub(crate) fn partition_around<'a>(
    matcher: &Match,
    overlapping: impl Iterator<Item = &'a Match>,
) -> Vec<Match> {
    let mut parts = split_around(matcher, overlapping);
    let outside = parts.iter().filter_map(|part| part.get_address_ranges()[0]);
    if let [Some(destination), _] = matcher.get_address_ranges() {
        parts.extend(replace_destination(
            matcher,
            subtract_ranges(destination, outside.collect()),
        ));
    }
    parts
}

/// Splits `matcher` into one match for each range of its destinations outside those of the
/// `overlapping` matches. Of more than `MAX_SPLIT_RULES` ranges, the largest are kept.
pub(crate) fn split_around<'a>(
    matcher: &Match,
    overlapping: impl Iterator<Item = &'a Match>,
) -> Vec<Match> {
    let [Some(destination), _] = matcher.get_address_ranges() else {
        return vec![matcher.clone()];
    };
    let suppressed = overlapping.filter_map(|other| other.get_address_ranges()[0]);
    let mut ranges = subtract_ranges(destination, suppressed.collect());
    ranges.sort_by_key(|range| Reverse(range.bounds()[1] - range.bounds()[0]));
    replace_destination(matcher, ranges)
}

/// Returns the parts of `range` outside the `excluded` ranges, each of which overlaps it.
fn subtract_ranges(range: AddressRange, mut excluded: Vec<AddressRange>) -> Vec<AddressRange> {
    let family = range.to_covering_prefix().family();
    // The difference between consecutive left-aligned addresses.
    let step = 1_u128 << (128 - family.bit_count());
    let [mut start, end] = range.bounds();
    let mut parts = Vec::new();
    excluded.sort_unstable();
    for [first, last] in excluded.iter().map(AddressRange::bounds) {
        if first > start {
            parts.extend(AddressRange::new(family, start, first - step));
        }
        if last >= end {
            return parts;
        }
        start = start.max(last + step);
    }
    parts.extend(AddressRange::new(family, start, end));
    parts
}
