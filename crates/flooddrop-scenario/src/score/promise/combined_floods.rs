//! P4 for floods at one victim that exceed the threshold only together.

use std::collections::BTreeSet;

use crate::interval::IntervalSet;
use crate::report::{Promise, Violation};
use crate::score::population::create_generator;
use crate::score::run_facts::RunFacts;
use crate::score::site::SiteScore;
use crate::score::time_to_drop::ScoredFlood;
use crate::score::{MITIGATION_DEADLINE_S, PROPAGATION_DEADLINE_S};

/// Two floods share a victim if this many packets of each have a destination in common.
const VICTIM_SAMPLE_COUNT: usize = 1024;

/// Reports each site at which a running server passes more than the threshold to one victim for
/// longer than the deadline.
pub(in crate::score) fn check_combined_floods(
    facts: &RunFacts,
    attacks: &[ScoredFlood],
    sites: &[SiteScore],
) -> Vec<Violation> {
    let groups = group_by_victim(attacks);
    let check_site = |(site, score)| {
        groups
            .iter()
            .find_map(|group| check_group(facts, attacks, group, site, score))
    };
    sites.iter().enumerate().filter_map(check_site).collect()
}

/// Returns the sets of two or more indexes of `attacks` that share a destination.
fn group_by_victim(attacks: &[ScoredFlood]) -> BTreeSet<Vec<usize>> {
    let mut pairs = Vec::new();
    for (index, attack) in attacks.iter().enumerate() {
        let headers = create_generator(attack.flow).take(VICTIM_SAMPLE_COUNT);
        let victims: BTreeSet<_> = headers.map(|header| header.destination()).collect();
        pairs.extend(victims.into_iter().map(|victim| (victim, index)));
    }
    pairs.sort_unstable();
    pairs
        .chunk_by(|left, right| left.0 == right.0)
        .filter(|group| group.len() > 1)
        .map(|group| group.iter().map(|(_, index)| *index).collect())
        .collect()
}

fn check_group(
    facts: &RunFacts,
    attacks: &[ScoredFlood],
    group: &[usize],
    site: usize,
    score: &SiteScore,
) -> Option<Violation> {
    let topology = facts.scenario.topology;
    // A flood that is above the threshold by itself has its own check.
    let small_floods = group
        .iter()
        .map(|&index| (index, attacks[index].threshold_multiples[site]))
        .filter(|(_, multiple)| *multiple < 1.0);
    topology.get_site_agents(site).zip(&score.servers).find_map(|(node, server)| {
        let recovered = facts
            .availability
            .select_times(|phase| phase.is_running[node])
            .delay_starts(PROPAGATION_DEADLINE_S);
        let passing = small_floods.clone().map(|(index, multiple)| {
            let schedule = &attacks[index].flow.schedule;
            let full_rate = schedule.list_intervals_above(site, schedule.get_minimum_site_rate(site));
            let times = IntervalSet::from_iter(full_rate).subtract(&server.dropping_times[index].dropped);
            (times, multiple)
        });
        let excess = select_times_above_threshold(passing).intersect(&recovered);
        let interval = excess
            .iter_within(0.0..facts.scenario.duration_s)
            .find(|interval| interval.end - interval.start > MITIGATION_DEADLINE_S)?;
        let names: Vec<_> = small_floods.clone().map(|(index, _)| &attacks[index].flow.name).collect();
        Some(Promise::Mitigation.report_violation(format!(
            "{} passed floods {names:?}, which together exceed the threshold, from {:.3} s to {:.3} s",
            topology.get_name(node), interval.start, interval.end
        )))
    })
}

/// Returns the times at which the threshold multiples of the active `floods` sum to at least 1.
fn select_times_above_threshold(floods: impl Iterator<Item = (IntervalSet, f64)>) -> IntervalSet {
    let mut steps = Vec::new();
    for (times, multiple) in floods {
        steps.extend(
            times
                .iter()
                .flat_map(|interval| [(interval.start, multiple), (interval.end, -multiple)]),
        );
    }
    steps.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut total = 0.0;
    steps
        .windows(2)
        .filter_map(|pair| {
            total += pair[0].1;
            (total >= 1.0).then_some(pair[0].0..pair[1].0)
        })
        .collect()
}
