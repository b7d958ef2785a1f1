//! The live global rules, with an index of the automatic ones by match.

use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{Match, Prefix, RuleId};
use serde::de::Error;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::EncodedRule;
use crate::paged_map::PagedMap;
use crate::prefix_map::match_index::{IndexKey, MatchIndex, MatchRelation};

/// The rules that share one buffer once they are repacked.
const RULES_PER_BUFFER: usize = 256;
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
#[derive(Clone, Debug, Default)]
pub struct RuleTable {
    rules: PagedMap<EncodedRule>,
    automatic_index: MatchIndex<()>,
    allowlist_entry_count: usize,
    /// The number of the ID at which the sweep continues.
    next_repacked_number: u64,
    /// The bytes of records for which the sweep has yet to advance.
    unswept_bytes: usize,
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

    /// Returns an automatic rule that covers `matcher`.
    pub fn find_covering(&self, matcher: &Match) -> Option<&EncodedRule> {
        self.iter_covering(matcher).next()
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
        let candidates = self.automatic_index.find_candidates(matcher, relation);
        (candidates.into_iter()).filter_map(|(number, ())| self.rules.get(number))
    }

    /// Loads what changing the rules `ids` will access. These loads are independent of each other,
    /// so their cache misses overlap, which those of the changes themselves do not.
    pub(crate) fn prefetch_rules(&self, ids: impl Iterator<Item = RuleId>) {
        let mut numbers = Vec::with_capacity(ids.size_hint().1.unwrap_or(0));
        numbers.extend(ids.map(RuleId::number));
        for rule in self.rules.get_many(numbers) {
            rule.prefetch_reference_count();
        }
    }

    pub(crate) fn clone_without_index(&self) -> Self {
        Self {
            rules: self.rules.clone(),
            allowlist_entry_count: self.allowlist_entry_count,
            ..Self::default()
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
            let mut rules = Vec::with_capacity(RULES_PER_BUFFER);
            let mut remaining = self.rules.iter_mut_from(self.next_repacked_number);
            rules.extend(remaining.by_ref().take(RULES_PER_BUFFER));
            self.next_repacked_number =
                remaining.next().map_or(0, |rule| rule.decode_id().number());
            EncodedRule::repack_rules(rules);
        }
    }

    /// Adds a rule and returns its previous version.
    pub(crate) fn insert(&mut self, rule: EncodedRule) -> Option<EncodedRule> {
        let index_key = build_index_key(&rule);
        self.allowlist_entry_count += usize::from(rule.is_allowlist_entry());
        let previous = self.rules.insert(rule.decode_id().number(), rule);
        self.remove_from_index(previous.as_ref());
        if let Some(key) = index_key {
            self.automatic_index.insert(key, ());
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
        self.unswept_bytes += renewed.bytes().len();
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
        if let Some(key) = rule.and_then(build_index_key) {
            self.automatic_index.remove(key);
        }
    }
}

fn build_index_key(rule: &EncodedRule) -> Option<IndexKey> {
    IndexKey::new(&rule.decode_automatic_match()?, rule.decode_id().number())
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
        let mut table = Self::default();
        let mut previous_number = None;
        for group in Vec::<&[u8]>::deserialize(deserializer)?.chunks(RULES_PER_BUFFER) {
            let can_share = |bytes: &&[u8]| u8::try_from(bytes.len()).is_ok();
            let shared_parts: Vec<_> = group.iter().copied().filter(can_share).collect();
            let buffer = Arc::new(Bytes::from(shared_parts.concat()));
            let mut remainder = &buffer[..];
            for bytes in group {
                let rule = if can_share(bytes) {
                    let shared_bytes;
                    (shared_bytes, remainder) = remainder.split_at(bytes.len());
                    EncodedRule::from_shared(&buffer, shared_bytes)
                } else {
                    EncodedRule::from_slice(bytes)
                };
                let rule = rule.map_err(Error::custom)?;
                let id = rule.decode_id();
                if previous_number.replace(id.number()) >= Some(id.number()) {
                    return Err(Error::custom(format_args!(
                        "a snapshot lists rule {id} twice or out of order"
                    )));
                }
                table.insert(rule);
            }
        }
        Ok(table)
    }
}
