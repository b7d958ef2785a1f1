//! Replaces many rules by few, when the rule log is at its limit.

use flooddrop_core::Prefix;

use super::baseline_view::{BaselineSample, BaselineView, select_samples};
use crate::query::Candidate;
use crate::region::{Region, join_prefixes};
use crate::renewal::ActiveRule;

/// A rule is tried against this many of the latest groups, which bounds the CPU time.
const MAX_ATTEMPT_COUNT: usize = 8;

/// Rules whose joint hull avoids the baseline.
struct Group {
    hull: Region,
    victim: Prefix,
    /// Whether the hull is wider than every rule in the group.
    is_widened: bool,
}

/// Returns candidates that each cover several of `rules`, and none of the miner's baseline.
pub(crate) fn consolidate_rules(
    rules: &[ActiveRule],
    baseline: &BaselineView,
    is_protected: &dyn Fn(&Prefix) -> bool,
) -> Vec<Candidate> {
    let mut regions: Vec<_> = rules
        .iter()
        .map(|active| (Region::from_match(&active.rule.matcher), active.victim))
        .collect();
    regions.sort_unstable_by_key(|(region, _)| (region.get_class(), *region));
    let classes = regions.chunk_by(|(left, _), (right, _)| left.get_class() == right.get_class());
    let groups = classes.flat_map(|class| {
        let hull = class
            .iter()
            .fold(class[0].0, |hull, (region, _)| hull.join(region));
        let samples = select_samples(&baseline.samples, |header| {
            hull.contains(header) && !class.iter().any(|(region, _)| region.contains(header))
        });
        group_regions(class, &baseline.select_established(&samples), is_protected)
    });
    super::limit_candidates(
        groups
            .filter(|group| group.is_widened)
            .map(|group| Candidate {
                aggregate: group.victim,
                matches: vec![group.hull.to_match()],
                reference: Some(group.hull.build_neighborhood().to_match()),
                ..Candidate::from_destination(group.hull.get_destination())
            }),
    )
}

/// Adds each region, with its victim, to the first group that stays clear of `samples` with it.
fn group_regions(
    regions: &[(Region, Prefix)],
    samples: &[BaselineSample],
    is_protected: &dyn Fn(&Prefix) -> bool,
) -> Vec<Group> {
    let mut groups: Vec<Group> = Vec::new();
    for &(region, victim) in regions {
        let can_join = |group: &&mut Group| {
            let hull = group.hull.join(&region);
            hull == group.hull
                || is_protected(&hull.get_destination())
                    && !samples.iter().any(|sample| hull.contains(sample.header))
        };
        if let Some(group) = groups
            .iter_mut()
            .rev()
            .take(MAX_ATTEMPT_COUNT)
            .find(can_join)
        {
            let hull = group.hull.join(&region);
            let is_widened = hull != region && (group.is_widened || hull != group.hull);
            *group = Group {
                hull,
                victim: join_prefixes(group.victim, victim),
                is_widened,
            };
        } else {
            groups.push(Group {
                hull: region,
                victim,
                is_widened: false,
            });
        }
    }
    groups
}
