//! Time-to-drop of one flood, at each attacked site and across the fleet.

use std::ops::Range;

use flooddrop_traffic::Flow;
use rayon::prelude::*;

use super::run_facts::RunFacts;
use super::threshold::find_attacked_times;
use super::{MITIGATION_DEADLINE_S, PROPAGATION_DEADLINE_S, convert_to_ms};
use crate::availability::AvailabilityPhase;
use crate::interval::IntervalSet;
use crate::report::TimeToDrop;

/// When and where a flood is at or above the threshold.
pub(super) struct ScoredFlood<'a> {
    pub(super) facts: &'a RunFacts<'a>,
    pub(super) flow_index: usize,
    pub(super) flow: &'a Flow,
    /// Per site, the flow's rate over the threshold.
    pub(super) threshold_multiples: Vec<f64>,
    /// Per site, the times at which it is attacked.
    pub(super) attacked_times: Vec<IntervalSet>,
}

/// A figure that counts only dropped packets, and the same with challenged packets counted too.
pub(super) struct ByEffect<T> {
    pub(super) dropped: T,
    pub(super) mitigated: T,
}

impl<T> ByEffect<T> {
    /// Applies `combine` to the `dropped` figures of `parts`, and to their `mitigated` figures.
    pub(super) fn combine<'a, P: 'a>(
        parts: impl Iterator<Item = &'a ByEffect<P>>,
        combine: impl Fn(&[&P]) -> T,
    ) -> Self {
        let (dropped, mitigated): (Vec<_>, Vec<_>) =
            parts.map(|part| (&part.dropped, &part.mitigated)).unzip();
        Self {
            dropped: combine(&dropped),
            mitigated: combine(&mitigated),
        }
    }
}

/// The slowest healthy server in one pulse.
#[derive(Clone, Debug)]
pub(super) struct PulseTiming {
    pub(super) pulse: Range<f64>,
    pub(super) time_to_drop: TimeToDrop,
    pub(super) slowest_node: usize,
    pub(super) unhealthy_count: usize,
    /// Each healthy server's time, with its node index.
    pub(super) server_times: Vec<(TimeToDrop, usize)>,
}

/// The times that decide one server's time-to-drop.
struct ServerTimes<'a> {
    /// The server's filter drops the flood.
    dropping: &'a IntervalSet,
    /// No fault keeps the server from learning a rule.
    healthy: IntervalSet,
    /// The server reaches an attacked site and is not recovering from a fault, but does not drop.
    failing: IntervalSet,
}

impl<'a> ServerTimes<'a> {
    /// Returns `None` for a server that has a fault before it drops or the deadline passes, unless it
    /// also fails to drop after it has recovered.
    fn measure_pulse(&self, pulse: &Range<f64>, deadline_s: f64) -> Option<TimeToDrop> {
        let first_drop_s = self
            .dropping
            .find_first_from(pulse.start)
            .unwrap_or(f64::INFINITY);
        let last_failure_s = self
            .failing
            .iter_within(pulse.clone())
            .last()
            .map_or(pulse.start, |failure| failure.end);
        let deadline_s = pulse.start + deadline_s;
        if !self
            .healthy
            .covers(pulse.start, first_drop_s.min(deadline_s))
            && last_failure_s <= deadline_s
        {
            return None;
        }
        Some(match self.dropping.find_first_from(last_failure_s) {
            Some(time_s) => TimeToDrop::Milliseconds(convert_to_ms(time_s - pulse.start)),
            None => TimeToDrop::Never,
        })
    }

    fn new(dropping: &'a IntervalSet, healthy: IntervalSet, obligated: &IntervalSet) -> Self {
        // A server that returns without its rules has the propagation deadline to fetch them.
        let recovered = healthy.delay_starts(PROPAGATION_DEADLINE_S);
        Self {
            dropping,
            healthy,
            failing: obligated.intersect(&recovered).subtract(dropping),
        }
    }
}

impl<'a> ScoredFlood<'a> {
    pub(super) fn new(facts: &'a RunFacts<'a>, flow_index: usize) -> Self {
        let flow = &facts.scenario.flows[flow_index];
        let (threshold_multiples, attacked_times) = find_attacked_times(facts, flow);
        Self {
            facts,
            flow_index,
            flow,
            threshold_multiples,
            attacked_times,
        }
    }

    /// Returns the share of the flow that a filter must drop. Captures hold unrelated packets too.
    pub(super) fn get_required_fraction(&self) -> f64 {
        if self.flow.is_capture() { 0.90 } else { 0.99 }
    }

    /// Times each pulse at `site`. `dropping` has one element per server of the site.
    pub(super) fn measure_site(&self, site: usize, dropping: &[&IntervalSet]) -> Vec<PulseTiming> {
        let nodes = self.facts.scenario.topology.get_site_agents(site);
        let servers = self.build_server_times(nodes.clone(), dropping, |phase, node| {
            phase.is_running[node]
        });
        self.measure_pulses(
            &self.attacked_times[site],
            nodes.start,
            &servers,
            MITIGATION_DEADLINE_S,
        )
    }

    /// Times each pulse across the fleet. `dropping` has one element per agent.
    pub(super) fn measure_fleet(&self, dropping: &[&IntervalSet]) -> Vec<PulseTiming> {
        let topology = self.facts.scenario.topology;
        let mut publishing = Vec::new();
        for (site, attacked) in self.attacked_times.iter().enumerate() {
            let is_connected = |phase: &AvailabilityPhase| {
                topology
                    .get_site_agents(site)
                    .any(|node| phase.is_connected(node))
            };
            publishing.extend(
                attacked
                    .intersect(&self.facts.availability.select_times(is_connected))
                    .iter(),
            );
        }
        let publishing = IntervalSet::from_iter(publishing);
        let servers =
            self.build_server_times(topology.agents(), dropping, AvailabilityPhase::is_connected);
        self.measure_pulses(&publishing, 0, &servers, PROPAGATION_DEADLINE_S)
    }

    fn build_server_times<'b>(
        &self,
        nodes: Range<usize>,
        dropping: &[&'b IntervalSet],
        is_healthy: fn(&AvailabilityPhase, usize) -> bool,
    ) -> Vec<ServerTimes<'b>> {
        let build_times = |(node, &dropping)| {
            let healthy = self
                .facts
                .availability
                .select_times(|phase| is_healthy(phase, node));
            ServerTimes::new(dropping, healthy, &self.select_obligated_times(node))
        };
        (nodes.into_par_iter().zip(dropping))
            .map(build_times)
            .collect()
    }

    /// Returns the times at which a site that `node` can reach is attacked.
    pub(super) fn select_obligated_times(&self, node: usize) -> IntervalSet {
        let topology = self.facts.scenario.topology;
        let mut intervals = Vec::new();
        for (site, attacked) in self
            .attacked_times
            .iter()
            .enumerate()
            .filter(|(_, times)| !times.is_empty())
        {
            let can_reach = |phase: &AvailabilityPhase| {
                topology
                    .get_site_agents(site)
                    .any(|peer| phase.can_reach(node, peer))
            };
            // The rule of a site that was cut off may have expired in the log meanwhile.
            let reachable = self
                .facts
                .availability
                .select_times(can_reach)
                .delay_starts(PROPAGATION_DEADLINE_S);
            intervals.extend(attacked.intersect(&reachable).iter());
        }
        IntervalSet::from_iter(intervals)
    }

    /// Times each pulse of the flow from its first moment in `eligible_times`.
    fn measure_pulses(
        &self,
        eligible_times: &IntervalSet,
        first_node: usize,
        servers: &[ServerTimes],
        deadline_s: f64,
    ) -> Vec<PulseTiming> {
        let mut timings = Vec::new();
        let pulses = self.flow.schedule.list_active_intervals().into_iter();
        for pulse in pulses.filter_map(|pulse| {
            Some(eligible_times.iter_within(pulse.clone()).next()?.start..pulse.end)
        }) {
            let measure_server = |(times, node): (&ServerTimes, usize)| {
                Some((times.measure_pulse(&pulse, deadline_s)?, node))
            };
            let healthy: Vec<_> = servers
                .iter()
                .zip(first_node..)
                .filter_map(measure_server)
                .collect();
            let Some(&(time_to_drop, slowest_node)) = healthy.iter().max() else {
                continue;
            };
            // The end of the run can cut a later pulse too short to be detected.
            let run_end_s = self.facts.scenario.duration_s;
            let is_truncated = !timings.is_empty()
                && pulse.end >= run_end_s
                && pulse.start + deadline_s > run_end_s;
            if !(is_truncated && time_to_drop == TimeToDrop::Never) {
                timings.push(PulseTiming {
                    pulse,
                    time_to_drop,
                    slowest_node,
                    unhealthy_count: servers.len() - healthy.len(),
                    server_times: healthy,
                });
            }
        }
        timings
    }

    /// Returns the times that `dropped_fraction` covers at `site`, whose pulses took `timings`.
    pub(super) fn select_scored_times(&self, site: usize, timings: &[PulseTiming]) -> IntervalSet {
        let attacked = &self.attacked_times[site];
        let start_s = attacked.find_first_from(0.0).unwrap_or(0.0);
        let later_pulses = timings.iter().filter(|timing| timing.pulse.start > start_s);
        let excluded = later_pulses.filter_map(
            |PulseTiming {
                 pulse,
                 time_to_drop,
                 ..
             }| match *time_to_drop {
                TimeToDrop::Milliseconds(time_ms) => {
                    Some(pulse.start..pulse.end.min(pulse.start + time_ms as f64 / 1e3))
                }
                TimeToDrop::Never => None,
            },
        );
        attacked.subtract(
            &excluded
                .chain(Some(start_s..start_s + MITIGATION_DEADLINE_S))
                .collect(),
        )
    }
}
