//! The live global rules, with an index of the automatic ones by match.

mod destination_index;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::{Mutex, MutexGuard, PoisonError};

use flooddrop_core::{Match, Origin, Prefix, RuleId};
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::destination_index::DestinationIndex;
use crate::EncodedRule;
use crate::encoded_rule::RULES_PER_BUFFER;
use crate::paged_map::PagedMap;
use crate::prefix_map::match_index::MatchRelation;

/// One sweep lasts for this many bytes of records, and [`SWEEP_BYTES_PER_RULE`] more for each rule.
/// The table keeps only the records of the last sweep allocated.
const MIN_SWEEP_BYTES: usize = 256 << 10;
const SWEEP_BYTES_PER_RULE: usize = 20;
/// What a record's allocation takes besides its changes.
const RECORD_OVERHEAD_BYTES: usize = 256;

/// The live global rules, allowlist included, ordered by ID.
///
/// Applying a change allocates nothing, because the rule stays in its record. A sweep over the IDs
/// copies the live rules to new buffers, which frees the records.
#[derive(Debug, Default)]
pub struct RuleTable {
    rules: PagedMap<EncodedRule>,
    /// A search extends it.
    automatic_index: Mutex<DestinationIndex>,
    allowlist_entry_count: usize,
    /// The number of the ID at which the sweep continues.
    next_repacked_number: u64,
    /// The bytes of records for which the sweep has yet to advance.
    unswept_bytes: usize,
}

impl Clone for RuleTable {
    fn clone(&self) -> Self {
        Self {
            rules: self.rules.clone(),
            automatic_index: self.lock_index().clone().into(),
            ..*self
        }
    }
}

impl PartialEq for RuleTable {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for RuleTable {}

impl Hash for RuleTable {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.len().hash(hasher);
        self.iter().for_each(|rule| rule.hash(hasher));
    }
}

impl RuleTable {
    /// Returns the number of rules that `rule_limit` does not cover.
    pub const fn count_allowlist_entries(&self) -> usize {
        self.allowlist_entry_count
    }

    /// Returns the number of rules.
    pub fn len(&self) -> usize {
        self.rules.len()
    }

    /// Returns whether there is no rule.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the live rule `id`.
    pub fn get(&self, id: RuleId) -> Option<&EncodedRule> {
        self.rules.get(id.number()).filter(|_| !id.is_local())
    }

    /// Returns all rules in the order of their IDs.
    pub fn iter(&self) -> impl Iterator<Item = &EncodedRule> {
        self.iter_range(0..=u64::MAX)
    }

    /// Returns the rules whose ID's number is above `number`, in order.
    pub fn iter_after(&self, number: u64) -> impl Iterator<Item = &EncodedRule> {
        number
            .checked_add(1)
            .into_iter()
            .flat_map(|first_number| self.iter_range(first_number..=u64::MAX))
    }

    pub(crate) fn iter_range(
        &self,
        numbers: RangeInclusive<u64>,
    ) -> impl Iterator<Item = &EncodedRule> {
        self.rules.iter_range(numbers)
    }

    /// Returns the rules that `previous` lacks, or has in another version.
    pub fn iter_changed_since(&self, previous: &Self) -> impl Iterator<Item = &EncodedRule> {
        self.iter()
            .filter(|rule| previous.get(rule.decode_id()) != Some(rule))
    }

    /// Returns the IDs that only `previous` has.
    pub fn iter_ended_since(&self, previous: &Self) -> impl Iterator<Item = RuleId> {
        previous
            .iter()
            .map(EncodedRule::decode_id)
            .filter(|id| self.get(*id).is_none())
    }

    /// Returns the automatic rules that cover `matcher`, longest destination prefix first.
    pub fn iter_covering(&self, matcher: &Match) -> impl Iterator<Item = &EncodedRule> {
        let rules = self.iter_candidates(matcher, MatchRelation::Covering);
        rules.filter(|rule| rule.decode_match().1.covers(matcher))
    }

    /// Returns the automatic rules that `matcher` covers; none if it has no destination.
    pub fn iter_covered(&self, matcher: &Match) -> impl Iterator<Item = &EncodedRule> {
        let rules = self.iter_candidates(matcher, MatchRelation::Covered);
        rules.filter(|rule| matcher.covers(&rule.decode_match().1))
    }

    /// Returns the automatic rules that overlap `matcher`; none if it has no destination.
    pub fn iter_overlapping(&self, matcher: &Match) -> impl Iterator<Item = &EncodedRule> {
        let rules = self.iter_candidates(matcher, MatchRelation::Overlapping);
        rules.filter(|rule| matcher.overlaps(&rule.decode_match().1))
    }

    /// Returns the automatic rules whose destination overlaps `prefix`.
    pub fn iter_by_destination(&self, prefix: Prefix) -> impl Iterator<Item = &EncodedRule> {
        self.iter_candidates(&Match::from_destination(prefix), MatchRelation::Any)
    }

    /// Returns a superset of the automatic rules that have `relation` to `matcher`.
    pub(crate) fn iter_candidates<'a>(
        &'a self,
        matcher: &Match,
        relation: MatchRelation,
    ) -> impl Iterator<Item = &'a EncodedRule> + use<'a> {
        let numbers = (self.lock_index()).find_candidates(&self.rules, matcher, relation);
        (numbers.into_iter()).filter_map(|number| self.rules.get(number))
    }

    fn lock_index(&self) -> MutexGuard<'_, DestinationIndex> {
        (self.automatic_index.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    fn get_index_mut(&mut self) -> &mut DestinationIndex {
        (self.automatic_index.get_mut()).unwrap_or_else(PoisonError::into_inner)
    }

    /// Loads what changing the rules `ids` will access. These loads are independent of each other,
    /// so their cache misses overlap, which those of the changes themselves do not.
    pub(crate) fn prefetch_rules(&self, ids: impl Iterator<Item = RuleId>) {
        let mut numbers = Vec::with_capacity(ids.size_hint().1.unwrap_or(0));
        numbers.extend(ids.map(RuleId::number));
        for rule in self.rules.get_many(numbers) {
            rule.prefetch_bytes();
        }
    }

    pub(crate) fn clone_without_index(&self) -> Self {
        Self {
            rules: self.rules.clone(),
            automatic_index: self.lock_index().clone_counts().into(),
            ..*self
        }
    }

    /// Advances the sweep after a record of `record_bytes`.
    pub(crate) fn repack_rules(&mut self, record_bytes: usize) {
        let sweep_bytes = MIN_SWEEP_BYTES + self.len() * SWEEP_BYTES_PER_RULE;
        let step_bytes = sweep_bytes / (self.len() / RULES_PER_BUFFER + 1);
        self.unswept_bytes =
            sweep_bytes.min(self.unswept_bytes + record_bytes + RECORD_OVERHEAD_BYTES);
        while let Some(unswept_bytes) = self.unswept_bytes.checked_sub(step_bytes) {
            self.unswept_bytes = unswept_bytes;
            let mut rules = Vec::with_capacity(2 * RULES_PER_BUFFER);
            let mut remaining = (self.rules.iter_mut_from(self.next_repacked_number)).peekable();
            rules.extend(remaining.by_ref().take(RULES_PER_BUFFER));
            // A buffer that is still full stays as it is, so one step takes all of its rules.
            while rules.len() < 2 * RULES_PER_BUFFER
                && let Some(rule) =
                    remaining.next_if(|rule| rule.shares_buffer(rules[RULES_PER_BUFFER - 1]))
            {
                rules.push(rule);
            }
            self.next_repacked_number =
                remaining.next().map_or(0, |rule| rule.decode_id().number());
            EncodedRule::repack_rules(&mut rules);
        }
    }

    /// Adds a rule and returns its previous version.
    pub(crate) fn insert(&mut self, rule: EncodedRule) -> Option<EncodedRule> {
        self.allowlist_entry_count += usize::from(rule.is_allowlist_entry());
        let number = rule.decode_id().number();
        let automatic_rule = (rule.decode_origin() == Origin::Automatic).then(|| rule.clone());
        let previous = self.rules.insert(number, rule);
        self.remove_from_index(previous.as_ref());
        if let Some(rule) = automatic_rule {
            self.get_index_mut().insert_rule(&rule);
        }
        previous
    }

    /// Moves the expiry of the rule `number`, and returns its previous and its new version.
    pub(crate) fn renew(
        &mut self,
        number: u64,
        expiry_ms: u64,
    ) -> Option<(EncodedRule, EncodedRule)> {
        let renewed = self.rules.get(number)?.with_expiry(expiry_ms).ok()?;
        // The new version has an allocation of its own until the sweep reaches it.
        self.unswept_bytes += renewed.count_bytes();
        Some((self.rules.insert(number, renewed.clone())?, renewed))
    }

    pub(crate) fn remove(&mut self, id: RuleId) -> Option<EncodedRule> {
        let previous = self.rules.remove(id.number());
        self.remove_from_index(previous.as_ref());
        previous
    }

    fn remove_from_index(&mut self, rule: Option<&EncodedRule>) {
        self.allowlist_entry_count -=
            usize::from(rule.is_some_and(EncodedRule::is_allowlist_entry));
        if let Some(rule) = rule {
            self.get_index_mut().remove_rule(rule);
        }
    }
}

impl Serialize for RuleTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.len()))?;
        self.iter()
            .try_for_each(|rule| sequence.serialize_element(rule))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for RuleTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for RuleTable {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence of encoded rules")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut elements: A) -> Result<Self, A::Error> {
        let (mut group, mut rules, mut previous_number) = (Vec::new(), Vec::new(), None);
        loop {
            while group.len() < RULES_PER_BUFFER
                && let Some(bytes) = elements.next_element::<&[u8]>()?
            {
                group.push(bytes);
            }
            EncodedRule::copy_together(&group, |rule| rules.push(rule)).map_err(Error::custom)?;
            for rule in rules.drain(..) {
                let id = rule.decode_id();
                if previous_number.replace(id.number()) >= Some(id.number()) {
                    return Err(Error::custom(format_args!(
                        "a snapshot lists rule {id} twice or out of order"
                    )));
                }
                self.insert(rule);
            }
            if group.len() < RULES_PER_BUFFER {
                return Ok(self);
            }
            group.clear();
        }
    }
}
