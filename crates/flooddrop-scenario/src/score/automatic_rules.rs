//! Counts and lists the automatic rules, and finds those that were made for legitimate traffic.

use flooddrop_core::{Action, Match};
use flooddrop_traffic::FlowKind;
use foldhash::HashSet;

use super::population::ReplayedHeaders;
use super::site::SiteScore;
use super::traffic::{BINS_PER_S, get_bin_index};
use crate::file::Scenario;
use crate::interval::IntervalSet;
use crate::record::RuleDefinition;
use crate::report::{AutomaticRuleReport, Report};
use crate::topology::get_site_id;

const MAX_LISTED_RULES: usize = 1_000;
/// A server estimates a rate of 5 Mpps from 2,500 samples. This is three standard deviations.
const RATE_SAMPLING_ERROR: f64 = 0.06;

pub(super) fn add_automatic_rules(
    report: &mut Report,
    scenario: &Scenario,
    sample: &ReplayedHeaders,
    sites: &[SiteScore],
) {
    let mut rule_ids = HashSet::default();
    let mut installations = Vec::new();
    for (site, score) in sites.iter().enumerate() {
        for server in &score.servers {
            let (ids, definitions) = (&server.automatic_rule_ids, &server.automatic_definitions);
            rule_ids.extend(ids.iter().map(|id| (id, id.is_local().then_some(site))));
            installations.extend(
                definitions
                    .iter()
                    .map(|(definition, &time_s)| (time_s, site, definition)),
            );
            report.automatic_rules_end_s = report
                .automatic_rules_end_s
                .max(server.rules_end_s.unwrap_or(0.0));
        }
    }
    report.automatic_rule_count = rule_ids.len();
    report.global_rule_count = rule_ids.iter().filter(|(_, site)| site.is_none()).count();
    installations.sort_by(|left, right| {
        left.0
            .total_cmp(&right.0)
            .then_with(|| left.2.matcher.cmp(&right.2.matcher))
    });
    let mut definitions = HashSet::default();
    installations.retain(|installation| definitions.insert(installation.2));
    for (time_s, site, definition) in installations {
        let is_overload_limit = is_moderate_limit(scenario, site, definition)
            && was_overloaded(scenario, site, &sites[site], time_s);
        let is_false =
            !is_overload_limit && is_false_rule(scenario, sample, time_s, site, definition);
        report.false_rule_count += usize::from(is_false);
        let duration_s = is_false.then(|| measure_duration_s(scenario, sample, sites, definition));
        report.longest_false_rule_s = (report.longest_false_rule_s).max(duration_s.unwrap_or(0.0));
        let (action, matcher) = (definition.action.name(), definition.matcher.clone());
        report.automatic_rules.push(AutomaticRuleReport {
            time_s,
            site,
            action,
            matcher,
            is_false,
            duration_s,
        });
    }
    report.automatic_rules.truncate(MAX_LISTED_RULES);
    if scenario.iter_floods().next().is_none() && report.automatic_rule_count > 0 {
        report.exceeded_limits.push(format!(
            "{} automatic rules were created, but the scenario has no flood",
            report.automatic_rule_count
        ));
    }
}

/// Returns the longest time for which a server enforced `definition` or a part of it, while a
/// legitimate flow that it matches was scheduled at that site.
fn measure_duration_s(
    scenario: &Scenario,
    sample: &ReplayedHeaders,
    sites: &[SiteScore],
    definition: &RuleDefinition,
) -> f64 {
    let header_indexes = sample.table.find_matching_headers(definition);
    let flow_indexes: HashSet<_> = (header_indexes.iter())
        .map(|&index| sample.table.headers[index].1)
        .collect();
    let flows = (flow_indexes.iter())
        .filter_map(|&index| scenario.flows.get(index))
        .filter(|flow| flow.kind == FlowKind::Legitimate);
    let is_part = |part: &RuleDefinition| {
        part.action == definition.action && definition.matcher.covers(&part.matcher)
    };
    let mut duration_s: f64 = 0.0;
    for (site, score) in sites.iter().enumerate() {
        let sending_times: IntervalSet = (flows.clone())
            .filter(|flow| flow.schedule.get_full_site_rate(site) > 0.0)
            .map(|flow| flow.schedule.start_s..flow.schedule.end_s)
            .collect();
        for server in &score.servers {
            let times = server.enforcements.collect_times(is_part);
            let harmful_times = times
                .intersect(&sending_times)
                .intersect(&server.receiving_times);
            duration_s =
                duration_s.max(harmful_times.get_longest_duration(0.0..scenario.duration_s));
        }
    }
    duration_s
}

/// Returns whether `definition` is a rate limit that passes a tenth of `overload_pps` to a whole
/// destination, a sixteenth of that to a part of its traffic, or any packets from named sources.
fn is_moderate_limit(scenario: &Scenario, site: usize, definition: &RuleDefinition) -> bool {
    let overload_pps = scenario.policy.resolve_site(get_site_id(site)).overload_pps;
    let destination = definition.matcher.dst_addr.map(Match::from_destination);
    let min_pps = if destination.as_ref() == Some(&definition.matcher) {
        overload_pps / 10
    } else if definition.matcher.src_addr.is_none() {
        overload_pps / 160
    } else {
        1
    };
    matches!(definition.action, Action::RateLimit { pps } if pps >= min_pps)
}

/// Returns whether a server of `site` reached `overload_pps` in the second before `time_s`.
fn was_overloaded(scenario: &Scenario, site: usize, score: &SiteScore, time_s: f64) -> bool {
    let overload_pps = scenario.policy.resolve_site(get_site_id(site)).overload_pps as f64;
    let rates = score
        .peak_server_rates
        .iter()
        .take(get_bin_index(time_s) + 1);
    (rates.rev().take(BINS_PER_S)).any(|pps| *pps >= overload_pps * (1.0 - RATE_SAMPLING_ERROR))
}

/// A rule that `site` created at `time_s` is false if no flood had started, or if it matches more
/// legitimate packets there than flood packets. A challenge is never false.
fn is_false_rule(
    scenario: &Scenario,
    sample: &ReplayedHeaders,
    time_s: f64,
    site: usize,
    definition: &RuleDefinition,
) -> bool {
    let (mut legitimate_pps, mut flood_pps) = (0.0, 0.0);
    for &header_index in sample.table.find_matching_headers(definition).iter() {
        let index = sample.table.headers[header_index].1;
        if let Some(flow) = scenario
            .flows
            .get(index)
            .filter(|flow| flow.schedule.start_s <= time_s)
        {
            let rate_pps = flow.schedule.get_full_site_rate(site)
                / sample.populations[index].header_count as f64;
            match flow.kind {
                FlowKind::Legitimate => legitimate_pps += rate_pps,
                FlowKind::Flood => flood_pps += rate_pps,
            }
        }
    }
    let has_flood = scenario
        .iter_floods()
        .any(|(_, flood)| flood.schedule.start_s <= time_s);
    definition.action != Action::Challenge && (!has_flood || legitimate_pps > flood_pps)
}
