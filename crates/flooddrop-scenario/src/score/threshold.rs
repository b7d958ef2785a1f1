//! When a flood is above a threshold of the policy, at one site or summed over the fleet.

use flooddrop_core::Prefix;
use flooddrop_traffic::Flow;

use super::population::create_generator;
use super::run_facts::RunFacts;
use crate::availability::AvailabilityPhase;
use crate::interval::IntervalSet;
use crate::topology::{Topology, get_site_id};

/// A flood above the fleet's threshold attacks each site that has this share of `threshold_pps`.
const MIN_SITE_SHARE: f64 = 0.05;
const LENGTH_SAMPLE_COUNT: u32 = 10_000;
/// Where its victims' thresholds differ, a flood gets the median over this many packets.
const VICTIM_SAMPLE_COUNT: usize = 31;

/// One site's thresholds for one flood, in packets per second.
struct Thresholds {
    /// The lower of `threshold_pps` and the packet rate at `threshold_bps`.
    site: f64,
    fleet: f64,
    /// The least rate at which the site takes part in an attack on the fleet.
    fleet_participation: f64,
}

/// Returns, by site, the rate of `flow` over the threshold and the times at which it attacks the site.
pub(super) fn find_attacked_times(facts: &RunFacts, flow: &Flow) -> (Vec<f64>, Vec<IntervalSet>) {
    let topology = facts.scenario.topology;
    let sites = 0..topology.site_count;
    let thresholds = list_thresholds(facts, flow);
    let rates: Vec<_> = sites
        .clone()
        .map(|site| flow.schedule.get_minimum_site_rate(site))
        .collect();
    let mut intervals = vec![Vec::new(); topology.site_count];
    for phase in &facts.availability.phases {
        let groups: Vec<_> = sites
            .clone()
            .map(|site| find_site_group(topology, phase, site))
            .collect();
        for site in sites
            .clone()
            .filter(|&site| groups[site].is_some() && rates[site] > 0.0)
        {
            let reachable_sites = sites.clone().filter(|&other| groups[other] == groups[site]);
            let total_pps: f64 = reachable_sites.map(|other| rates[other]).sum();
            let limits = &thresholds[site];
            // The site's rate at the moment when the total reaches the fleet's threshold.
            let proportional_pps = rates[site] * (limits.fleet / total_pps.round());
            let threshold_pps = limits
                .site
                .min(proportional_pps.max(limits.fleet_participation));
            let above =
                IntervalSet::from_iter(flow.schedule.list_intervals_above(site, threshold_pps));
            intervals[site].extend(above.iter_within(phase.interval.clone()));
        }
    }
    (
        sites
            .map(|site| rates[site] / thresholds[site].site)
            .collect(),
        intervals.into_iter().map(IntervalSet::from_iter).collect(),
    )
}

/// Returns, for each IP version, the longest prefix that covers a sample of the destinations of `flow`.
pub(super) fn cover_victims(flow: &Flow) -> Vec<Prefix> {
    let mut prefixes: Vec<Prefix> = Vec::new();
    for header in create_generator(flow).take(VICTIM_SAMPLE_COUNT) {
        let victim = Prefix::from(header.destination());
        match prefixes
            .iter_mut()
            .find(|it| it.family() == victim.family())
        {
            Some(prefix) => {
                while !prefix.covers(&victim) {
                    *prefix = prefix.truncate(prefix.length() - 1);
                }
            }
            None => prefixes.push(victim),
        }
    }
    prefixes
}

fn list_thresholds(facts: &RunFacts, flow: &Flow) -> Vec<Thresholds> {
    let policy = &facts.scenario.policy;
    let mut generator = create_generator(flow);
    let total_bytes: f64 = (0..LENGTH_SAMPLE_COUNT)
        .map(|_| f64::from(generator.draw_header().length))
        .sum();
    let mean_bits = 8.0 * total_bytes / f64::from(LENGTH_SAMPLE_COUNT);
    let mut victims: Vec<Prefix> = generator
        .take(VICTIM_SAMPLE_COUNT)
        .map(|header| header.destination().into())
        .collect();
    let resolve_site = |site| {
        let get_threshold_pps = |victim: &Prefix| {
            let settings = policy.resolve_destination(site, victim);
            let bit_limit_pps = settings
                .threshold_bps
                .map_or(f64::INFINITY, |bps| bps as f64 / mean_bits);
            bit_limit_pps.min(settings.threshold_pps as f64)
        };
        victims.sort_by_cached_key(|victim| get_threshold_pps(victim).to_bits());
        let victim = &victims[VICTIM_SAMPLE_COUNT / 2];
        Thresholds {
            site: get_threshold_pps(victim),
            fleet: policy.resolve_fleet_threshold_pps(site, victim) as f64,
            fleet_participation: MIN_SITE_SHARE
                * policy.resolve_destination(site, victim).threshold_pps as f64,
        }
    };
    (0..facts.scenario.topology.site_count)
        .map(get_site_id)
        .map(resolve_site)
        .collect()
}

/// Returns the side of a partition that holds most of the site's servers that receive traffic.
fn find_site_group(topology: Topology, phase: &AvailabilityPhase, site: usize) -> Option<usize> {
    let agents = topology
        .get_site_agents(site)
        .filter(|&node| phase.is_receiving[node]);
    let mut groups: Vec<_> = agents.map(|node| phase.groups[node]).collect();
    groups.sort_unstable();
    groups
        .chunk_by(PartialEq::eq)
        .max_by_key(|members| members.len())
        .map(|members| members[0])
}
