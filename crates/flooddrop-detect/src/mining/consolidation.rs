//! Replaces several rules with a wider one, when a rule table is full.

use flooddrop_core::{Field, Match, Rule, ValueRange};
use itertools::Itertools;

use crate::candidate::Candidate;
use crate::prefix_set::join_prefixes;
use crate::thresholds::Thresholds;

/// Returns one wider candidate for each group of `rules` with the same protocol: the conditions that they share.
/// It leaves out the addresses with a higher threshold than theirs.
pub(crate) fn consolidate_rules(rules: &[&Rule], thresholds: &Thresholds) -> Vec<Candidate> {
    let get_key = |rule: &&Rule| {
        let aggregate = thresholds
            .protected
            .iter()
            .find(|prefix| rule.matcher.dst_addr.is_some_and(|own| prefix.covers(&own)));
        (
            aggregate.copied(),
            rule.matcher.get_range(Field::Protocol),
            rule.matcher.tcp_flags,
            rule.matcher.connection,
            rule.matcher.get_range(Field::IcmpType),
            rule.matcher.get_range(Field::IcmpCode),
        )
    };
    let keyed = rules
        .iter()
        .map(|rule| (get_key(rule), &rule.matcher))
        .sorted()
        .collect_vec();
    let join_group = |group: &[(_, &Match)]| {
        let mut shape = group[0].1.clone();
        let destination = group
            .iter()
            .filter_map(|(_, matcher)| matcher.dst_addr)
            .reduce(join_prefixes)?;
        shape.set_address_ranges([None, None]);
        for (_, matcher) in group {
            shape.spares_opening &= matcher.spares_opening;
            for field in Field::ALL {
                let ranges = shape.get_range(field).zip(matcher.get_range(field));
                let joined = ranges.map(|(left, right)| {
                    ValueRange::new(left.min.min(right.min), left.max.max(right.max))
                });
                shape.set_range(
                    field,
                    joined.filter(|range| field != Field::Fragment || range.is_exact()),
                );
            }
        }
        let replaced = (group.iter()).filter_map(|(_, matcher)| matcher.get_address_ranges()[0]);
        let ranges = thresholds.list_comparable_ranges(destination, replaced);
        let mut candidate = Candidate::new(vec![destination].into(), shape);
        let parts = (ranges.iter()).flat_map(|range| candidate.selector.list_matches(*range));
        let parts = parts.collect_vec();
        (parts.len() < group.len()).then(|| {
            candidate.selector.set_shapes(parts);
            candidate
        })
    };
    keyed
        .chunk_by(|left, right| left.0 == right.0)
        .filter(|group| group.len() > 1)
        .filter_map(join_group)
        .collect()
}
