//! Scores the servers of one site. Only one server's records per thread are in memory at a time.

use flooddrop_core::{Action, Origin, RuleId};
use flooddrop_traffic::FlowKind;
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use super::Scorer;
use super::collateral::{CollateralPeak, list_collateral_peaks};
use super::cost::{ResourceUsage, list_usage};
use super::coverage::CoverageTimeline;
use super::effect::get_fraction;
use super::lapse::list_lapses;
use super::population::{ReplayedHeaders, is_near_limit};
use super::promise::{check_agent_progress, check_allowlist, check_filter_counters};
use super::time_to_drop::{ByEffect, PulseTiming};
use super::traffic::{PacketTotals, SiteTraffic, is_sending};
use crate::check::latency::LatencyTimeline;
use crate::check::{Propagation, ServerHistory};
use crate::enforced_rules::EnforcementHistory;
use crate::interval::IntervalSet;
use crate::record::{Change, RuleDefinition, RuleRecord};
use crate::report::{LapseReport, Violation};

/// What remains of one server's records after scoring.
#[derive(Default)]
pub(super) struct ServerScore {
    pub(super) violations: Vec<Violation>,
    pub(super) propagation: Propagation,
    /// Per attack, the times at which the filter drops the required fraction.
    pub(super) dropping_times: Vec<ByEffect<IntervalSet>>,
    /// Per attack.
    pub(super) lapses: Vec<Vec<LapseReport>>,
    /// The revisions whose digests could not be compared with the log.
    pub(super) unchecked_revision_count: u64,
    /// When a rule first dropped established packets of a legitimate flow, and the flow's index.
    pub(super) established_drop: Option<(f64, usize)>,
    /// When the last rule other than the allowlist ended, unless the server was down by then.
    pub(super) rules_end_s: Option<f64>,
    pub(super) is_near_limit: bool,
    pub(super) usage: Vec<ResourceUsage>,
    pub(super) automatic_rule_ids: HashSet<RuleId>,
    /// When the server first held each definition of an automatic rule.
    pub(super) automatic_definitions: HashMap<RuleDefinition, f64>,
    pub(super) enforcements: EnforcementHistory,
    pub(super) receiving_times: IntervalSet,
    /// When the log refused an automatic rule.
    pub(super) refusal_times: Vec<f64>,
    pub(super) classified_packets: u64,
    pub(super) skipped_packets: u64,
    pub(super) allowlisted_dropped_packets: u64,
}

impl ServerScore {
    fn add_history(&mut self, history: &ServerHistory) {
        for (time_s, record) in history.records {
            self.enforcements.apply_record(*time_s, record);
        }
        for (time_s, _, change) in history.iter_events() {
            let rules = match change {
                Change::Upsert(rule) => std::slice::from_ref(rule),
                Change::Snapshot { rules, .. } => rules,
                Change::Refuse(Origin::Automatic) => {
                    self.refusal_times.push(time_s);
                    continue;
                }
                _ => continue,
            };
            let is_derived =
                |rule: &&RuleRecord| rule.origin == Origin::Automatic && !rule.id.is_probe();
            for rule in rules.iter().filter(is_derived) {
                if let Some(definition) = rule.definition.as_deref() {
                    if definition.action != Action::Challenge {
                        self.automatic_rule_ids.insert(rule.id);
                    }
                    self.automatic_definitions
                        .entry(definition.clone())
                        .or_insert(time_s);
                }
            }
        }
        for (time_s, run) in history.iter_runs() {
            // After the end, the launchers may stop the witnesses before these revisions reach them.
            if time_s <= history.fleet.end_s && history.log.compute_digest(run).is_none() {
                self.unchecked_revision_count += u64::from(run.further_count) + 1;
            }
        }
        for (_, counters) in history.iter_counters() {
            self.classified_packets += counters
                .flows
                .iter()
                .map(|counts| counts.classified)
                .sum::<u64>();
            self.skipped_packets += counters.skipped_packets;
            self.allowlisted_dropped_packets += counters.allowlisted_dropped_packets;
        }
    }
}

pub(super) struct SiteScore {
    pub(super) servers: Vec<ServerScore>,
    /// Those of all servers, which no longer have their own.
    pub(super) propagation_latencies: LatencyTimeline,
    /// Per attack, the pulses at this site.
    pub(super) timings: Vec<ByEffect<Vec<PulseTiming>>>,
    /// Per flow, the packets that `dropped_fraction` covers.
    pub(super) scored_totals: Vec<PacketTotals>,
    /// Per flow, the packets of the whole run.
    pub(super) run_totals: Vec<PacketTotals>,
    /// Per time bin, the legitimate packets and the flood packets.
    pub(super) bin_totals: Vec<[PacketTotals; 2]>,
    pub(super) collateral_peaks: Vec<CollateralPeak>,
    /// Per time bin, the highest rate that one server receives past its drop rules.
    pub(super) peak_server_rates: Vec<f64>,
}

impl SiteScore {
    pub(super) fn has_figure_near_limit(&self) -> bool {
        self.servers.iter().any(|server| server.is_near_limit)
            || self.collateral_peaks.iter().any(|peak| peak.is_near_limit)
    }
}

impl Scorer<'_> {
    pub(super) fn score_site(
        &self,
        sample: &ReplayedHeaders,
        site: usize,
    ) -> anyhow::Result<SiteScore> {
        let scenario = self.facts.scenario;

        let nodes = scenario.topology.get_site_agents(site).into_par_iter();
        let (mut servers, timelines): (Vec<ServerScore>, Vec<_>) = nodes
            .map(|node| self.score_server(sample, site, node))
            .collect::<anyhow::Result<_>>()?;

        let mut propagation_latencies = LatencyTimeline::default();
        for server in &mut servers {
            propagation_latencies.add_timeline(&std::mem::take(&mut server.propagation.latencies));
        }
        let mut scored_times = vec![IntervalSet::default(); scenario.flows.len()];
        let mut timings = Vec::new();
        for (index, attack) in self.attacks.iter().enumerate() {
            let times = servers.iter().map(|server| &server.dropping_times[index]);
            timings.push(ByEffect::combine(times, |times| {
                attack.measure_site(site, times)
            }));
            scored_times[attack.flow_index] =
                attack.select_scored_times(site, &timings[index].dropped);
        }
        let traffic = SiteTraffic::integrate(self.facts, sample, site, &timelines, &scored_times);
        let (flow_indexes, bins) = (0..scenario.flows.len(), 0..traffic.bin_count);
        let sum_flow = |index| bins.clone().map(|bin| traffic.get_totals(index, bin)).sum();
        let sum_bin = |bin| {
            [FlowKind::Legitimate, FlowKind::Flood].map(|kind| {
                let indexes = flow_indexes
                    .clone()
                    .filter(|&index| scenario.flows[index].kind == kind);
                indexes.map(|index| traffic.get_totals(index, bin)).sum()
            })
        };
        Ok(SiteScore {
            servers,
            propagation_latencies,
            timings,
            run_totals: flow_indexes.clone().map(sum_flow).collect(),
            bin_totals: bins.clone().map(sum_bin).collect(),
            collateral_peaks: list_collateral_peaks(scenario, sample, site, &traffic),
            scored_totals: traffic.scored_totals,
            peak_server_rates: traffic.peak_server_rates,
        })
    }

    fn score_server(
        &self,
        sample: &ReplayedHeaders,
        site: usize,
        node: usize,
    ) -> anyhow::Result<(ServerScore, CoverageTimeline)> {
        let scenario = self.facts.scenario;
        let records = (self.read_agent_records)(node)?;
        let history = ServerHistory {
            fleet: &self.facts.history,
            log: &self.log,
            node,
            records: &records,
        };
        let timeline = CoverageTimeline::replay_records(scenario, sample, site, &records);
        let (mut violations, propagation) = history.check_promises();
        violations.extend(check_agent_progress(self.facts, &history));
        violations.extend(check_allowlist(scenario, &history, &timeline));
        violations.extend(check_filter_counters(scenario, &history, sample, &timeline));
        let mut score = ServerScore {
            violations,
            propagation,
            usage: list_usage(scenario, &records),
            established_drop: timeline
                .iter_all_steps()
                .find_map(|(start_s, end_s, coverage)| {
                    let mut flow_indexes = coverage
                        .dropped_established
                        .iter()
                        .map(|entry| sample.populations[entry.0].flow_index);
                    let flow_index = flow_indexes.find(|&index| {
                        let flow = &scenario.flows[index];
                        flow.kind == FlowKind::Legitimate
                            && is_sending(flow, site, &(start_s..end_s))
                    });
                    Some((start_s, flow_index?))
                }),
            rules_end_s: timeline
                .iter_all_steps()
                .filter(|step| step.2.has_rules)
                .last()
                .map(|step| step.1.min(scenario.duration_s))
                .filter(|end_s| self.facts.availability.get_phase(*end_s).is_receiving[node]),
            receiving_times: (self.facts.availability)
                .select_times(|phase| phase.is_receiving[node]),
            ..ServerScore::default()
        };

        score.add_history(&history);
        for attack in &self.attacks {
            let required = attack.get_required_fraction();
            let header_count = sample.populations[attack.flow_index].header_count;
            let mut select_times = |counts_challenges: bool| {
                let steps = timeline.iter_all_steps().filter(|(.., coverage)| {
                    let fraction = get_fraction(&coverage.dropped, attack.flow_index)
                        + f64::from(counts_challenges)
                            * get_fraction(&coverage.challenged, attack.flow_index);
                    score.is_near_limit |=
                        header_count > 0 && is_near_limit(fraction, required, header_count);
                    // A flood that is entirely allowlisted has nothing to drop.
                    fraction >= required || header_count == 0
                });
                steps.map(|(start_s, end_s, _)| start_s..end_s).collect()
            };
            let times = ByEffect {
                dropped: select_times(false),
                mitigated: select_times(true),
            };
            (score.lapses).push(list_lapses(attack, &history, &times.dropped));
            score.dropping_times.push(times);
        }
        Ok((score, timeline))
    }
}
