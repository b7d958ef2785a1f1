//! The live global rules, with an index of the automatic ones by destination.

use std::collections::BTreeSet;

use flooddrop_core::{Match, Prefix, RuleId};
use serde::de::Error;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::EncodedRule;
use crate::paged_map::PagedMap;

/// The live global rules, allowlist included, ordered by ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RuleTable {
    rules: PagedMap<EncodedRule>,
    automatic_index: BTreeSet<(Prefix, u64)>,
}

impl RuleTable {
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
        self.rules.iter_from(0)
    }

    /// Returns the rules whose ID's number is above `number`, in order.
    pub fn iter_after(&self, number: u64) -> impl Iterator<Item = &EncodedRule> {
        number
            .checked_add(1)
            .into_iter()
            .flat_map(|first_number| self.rules.iter_from(first_number))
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
        matcher
            .dst_addr
            .into_iter()
            .flat_map(|prefix| {
                (0..=prefix.length())
                    .rev()
                    .map(move |length| prefix.truncate(length))
            })
            .flat_map(|prefix| self.automatic_index.range((prefix, 0)..=(prefix, u64::MAX)))
            .filter_map(|(_, number)| self.rules.get(*number))
            .filter(|rule| {
                rule.decode_automatic_match()
                    .is_some_and(|wide| wide.covers(matcher))
            })
    }

    /// Returns the automatic rules that `matcher` covers; none if it has no destination.
    pub fn iter_covered(&self, matcher: &Match) -> impl Iterator<Item = &EncodedRule> {
        matcher
            .dst_addr
            .into_iter()
            .flat_map(|prefix| {
                self.automatic_index
                    .range((prefix, 0)..)
                    .take_while(move |(inner, _)| prefix.covers(inner))
            })
            .filter_map(|(_, number)| self.rules.get(*number))
            .filter(|rule| {
                rule.decode_automatic_match()
                    .is_some_and(|narrow| matcher.covers(&narrow))
            })
    }

    pub(crate) fn count_automatic_rules(&self, destination: Prefix) -> usize {
        self.automatic_index
            .range((destination, 0)..=(destination, u64::MAX))
            .count()
    }

    /// Adds a rule and returns its previous version.
    pub(crate) fn insert(&mut self, rule: EncodedRule) -> Option<EncodedRule> {
        let index_key = build_index_key(&rule);
        let previous = self.rules.insert(rule.decode_id().number(), rule);
        self.remove_from_index(previous.as_ref());
        self.automatic_index.extend(index_key);
        previous
    }

    pub(crate) fn remove(&mut self, id: RuleId) -> Option<EncodedRule> {
        let previous = self.rules.remove(id.number());
        self.remove_from_index(previous.as_ref());
        previous
    }

    fn remove_from_index(&mut self, rule: Option<&EncodedRule>) {
        if let Some(key) = rule.and_then(build_index_key) {
            self.automatic_index.remove(&key);
        }
    }
}

fn build_index_key(rule: &EncodedRule) -> Option<(Prefix, u64)> {
    Some((
        rule.decode_automatic_match()?.dst_addr?,
        rule.decode_id().number(),
    ))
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
        for rule in Vec::<EncodedRule>::deserialize(deserializer)? {
            if let Some(duplicate) = table.insert(rule) {
                return Err(Error::custom(format_args!(
                    "a snapshot lists rule {} twice",
                    duplicate.decode_id()
                )));
            }
        }
        Ok(table)
    }
}
