//! The live global rules, with an index of the automatic ones by destination.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use flooddrop_core::{Match, Prefix, RuleId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::EncodedRule;

/// The live global rules, allowlist included, ordered by ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RuleTable {
    rules: BTreeMap<u64, EncodedRule>,
    automatic_index: BTreeSet<(Prefix, u64)>,
}

impl RuleTable {
    /// Returns the number of rules.
    pub fn len(&self) -> usize {
        self.rules.len()
    }

    /// Returns whether there is no rule.
    pub fn is_empty(&self) -> bool {
        self.rules.is_empty()
    }

    /// Returns the live rule `id`.
    pub fn get(&self, id: RuleId) -> Option<&EncodedRule> {
        self.rules.get(&id.number()).filter(|_| !id.is_local())
    }

    /// Returns all rules in the order of their IDs.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &EncodedRule> {
        self.rules.values()
    }

    /// Returns the rules whose ID's number is above `number`, in order.
    pub fn iter_after(&self, number: u64) -> impl Iterator<Item = &EncodedRule> {
        self.rules
            .range((Bound::Excluded(number), Bound::Unbounded))
            .map(|(_, rule)| rule)
    }

    /// Returns the rules that `previous` lacks, or has in another version.
    pub fn iter_changed_since(&self, previous: &Self) -> impl Iterator<Item = &EncodedRule> {
        self.rules
            .iter()
            .filter(|(number, rule)| previous.rules.get(number) != Some(rule))
            .map(|(_, rule)| rule)
    }

    /// Returns the IDs that only `previous` has.
    pub fn iter_ended_since(&self, previous: &Self) -> impl Iterator<Item = RuleId> {
        let numbers = previous.rules.keys().copied();
        numbers
            .filter(|number| !self.rules.contains_key(number))
            .map(RuleId::Global)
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
            .filter_map(|(_, number)| self.rules.get(number))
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
            .filter_map(|(_, number)| self.rules.get(number))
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
        let previous = self.rules.remove(&id.number());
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
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for RuleTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let rules = Vec::<EncodedRule>::deserialize(deserializer)?;
        let numbers = rules.iter().map(|rule| rule.decode_id().number());
        if !numbers.is_sorted_by(|earlier, later| earlier < later) {
            return Err(serde::de::Error::custom(
                "the rule IDs of a snapshot do not increase",
            ));
        }
        Ok(Self {
            automatic_index: rules.iter().filter_map(build_index_key).collect(),
            rules: rules
                .into_iter()
                .map(|rule| (rule.decode_id().number(), rule))
                .collect(),
        })
    }
}
