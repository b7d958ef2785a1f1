//! The index of the automatic rules by match. It holds only the partitions that have been searched.
//!
//! Most servers never search most destinations, and keeping a rule indexed costs more than storing
//! it. A search has the same result whatever was indexed before.

use flooddrop_core::Match;

use crate::EncodedRule;
use crate::encoded_rule::Partition;
use crate::paged_map::PagedMap;
use crate::prefix_map::match_index::{IndexKey, MatchIndex, MatchRelation};

/// Indexing a rule takes about as long as skipping this many. Each pass over the table therefore
/// indexes at least that share of it, which bounds the time of all passes.
const SKIPPED_RULES_PER_INSERTION: usize = 256;

#[derive(Clone, Copy, Debug, Default)]
struct PartitionState {
    rule_count: u32,
    is_indexed: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct DestinationIndex {
    matches: MatchIndex<()>,
    /// Empty until the first automatic rule or search.
    partitions: Vec<PartitionState>,
}

fn build_key(rule: &EncodedRule) -> Option<IndexKey> {
    IndexKey::new(&rule.decode_automatic_match()?, rule.decode_id().number())
}

impl DestinationIndex {
    fn get_state(&mut self, partition: Partition) -> &mut PartitionState {
        (self.partitions).resize(Partition::COUNT, PartitionState::default());
        &mut self.partitions[usize::from(partition.0)]
    }

    /// Returns an index of the same rules, in which no partition has been searched.
    pub(super) fn clone_counts(&self) -> Self {
        let reset_state = |state: &PartitionState| PartitionState {
            is_indexed: false,
            ..*state
        };
        Self {
            matches: MatchIndex::default(),
            partitions: self.partitions.iter().map(reset_state).collect(),
        }
    }

    /// Changes the count of the partition of `rule`, and returns its key if that is indexed.
    fn count_rule(&mut self, rule: &EncodedRule, difference: i32) -> Option<IndexKey> {
        let partition = Some(rule.partition()).filter(|it| *it != Partition::OPERATOR)?;
        let state = self.get_state(partition);
        state.rule_count = state.rule_count.strict_add_signed(difference);
        state.is_indexed.then(|| build_key(rule))?
    }

    pub(super) fn insert_rule(&mut self, rule: &EncodedRule) {
        if let Some(key) = self.count_rule(rule, 1) {
            self.matches.insert(key, ());
        }
    }

    pub(super) fn remove_rule(&mut self, rule: &EncodedRule) {
        if let Some(key) = self.count_rule(rule, -1) {
            self.matches.remove(key);
        }
    }

    /// Returns the numbers of a superset of the automatic `rules` that have `relation` to `matcher`,
    /// in the order of [`MatchIndex::find_candidates`].
    pub(super) fn find_candidates(
        &mut self,
        rules: &PagedMap<EncodedRule>,
        matcher: &Match,
        relation: MatchRelation,
    ) -> Vec<u64> {
        let Some(destination) = matcher.dst_addr else {
            return Vec::new();
        };
        let own = [Partition::WIDE, Partition::from_destination(destination)];
        let inside = Partition::iter_inside(destination);
        let inside = inside.take_while(|_| relation != MatchRelation::Covering);
        self.index_partitions(rules, own.into_iter().chain(inside));
        let candidates = self.matches.find_candidates(matcher, relation).into_iter();
        candidates.map(|(number, ())| number).collect()
    }

    fn index_partitions(
        &mut self,
        rules: &PagedMap<EncodedRule>,
        partitions: impl Iterator<Item = Partition>,
    ) {
        let mut is_new = [false; Partition::COUNT];
        let mut add_partition = |partition: Partition| {
            let state = self.get_state(partition);
            let was_indexed = std::mem::replace(&mut state.is_indexed, true);
            is_new[usize::from(partition.0)] |= !was_indexed;
            state.rule_count as usize * usize::from(!was_indexed)
        };
        let mut new_count: usize = partitions.map(&mut add_partition).sum();
        if new_count == 0 {
            return;
        }
        for number in Partition::WIDE.0..=u8::MAX {
            if new_count * SKIPPED_RULES_PER_INSERTION < rules.len() {
                new_count += add_partition(Partition(number));
            }
        }
        let new_rules =
            (rules.iter_range(0..=u64::MAX)).filter(|rule| is_new[usize::from(rule.partition().0)]);
        let mut keys: Vec<_> = new_rules.filter_map(build_key).collect();
        // Sorted keys find their nodes of the tree in the cache.
        keys.sort_unstable();
        for key in keys {
            self.matches.insert(key, ());
        }
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Action, Family, Origin, Prefix, Rule, RuleId};
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::RuleTable;

    fn generate_match(random: &mut SmallRng) -> Match {
        let (family, shift, lengths) = if random.random() {
            (Family::V4, 96, [0, 16, 20, 24, 27, 28, 29, 32, 32, 32])
        } else {
            (Family::V6, 60, [0, 48, 56, 60, 63, 64, 65, 128, 128, 128])
        };
        let bits = u128::MAX << (shift + 14) | u128::from(random.random::<u16>() >> 2) << shift;
        Match::from_destination(Prefix::new(family, bits, *lengths.choose(random).unwrap()))
    }

    #[test]
    fn searches_equal_those_of_a_complete_index_whatever_was_searched_before() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut table, mut complete) = (RuleTable::default(), MatchIndex::default());
        for step in 0..6000 {
            let id = RuleId::Global(random.random_range(0..1000));
            let origin = [Origin::Operator, Origin::Automatic][usize::from(step % 8 > 0)];
            let rule = Rule::new(id, origin, Action::Drop, generate_match(&mut random));
            let new_rule = random.random_bool(0.7).then(|| EncodedRule::from(&rule));
            let previous = match new_rule.clone() {
                Some(rule) => table.insert(rule),
                None => table.remove(id),
            };
            (previous.iter().filter_map(build_key)).for_each(|key| complete.remove(key));
            (new_rule.iter().filter_map(build_key)).for_each(|key| complete.insert(key, ()));
            if step % 12 == 0 {
                table = table.clone_without_index();
            }
            let query = generate_match(&mut random);
            let relations = [
                MatchRelation::Covering,
                MatchRelation::Covered,
                MatchRelation::Overlapping,
                MatchRelation::Any,
            ];
            let relation = *relations.choose(&mut random).unwrap();
            let found = table.iter_candidates(&query, relation);
            let expected = complete.find_candidates(&query, relation).into_iter();
            assert!(
                (found.map(|rule| rule.decode_id().number())).eq(expected.map(|entry| entry.0)),
                "step {step}: {query}"
            );
        }
    }
}
