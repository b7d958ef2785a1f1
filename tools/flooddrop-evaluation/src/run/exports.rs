//! Runs each site's exporter as a dry run, and judges its routes on fresh headers of every flow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flooddrop_bgp::FlowSpecMatch;
use flooddrop_core::{Match, PacketHeader};
use flooddrop_scenario::Scenario;
use flooddrop_scenario::report::Report;
use flooddrop_scenario::score::{CollateralKind, MIN_SCORED_FLOW_PPS};
use flooddrop_traffic::{Flow, FlowGenerator, FlowKind};
use flooddrop_upstream::{ExportConfig, Refusal};

use super::fleet::{SimulatedFleet, get_host};
use super::server::Server;

/// Any flood at a threshold fills this link, so every rule that a site samples is a candidate.
const UPLINK_BPS: u64 = 100_000_000;
const READING_INTERVAL_S: f64 = 0.1;
const HEADERS_PER_FLOW: usize = 20_000;
/// Differs from the seeds of the servers' packets.
const HEADER_SEED: u64 = u64::MAX;

/// The export of one run's rules.
#[derive(Clone, Debug, Default)]
pub struct ExportScore {
    /// The distinct automatic rules, challenges and rate limits included.
    pub rule_count: usize,
    /// The rules that passed the site's collateral check, and found all of its 100 routes taken.
    pub over_cap_count: usize,
    /// The rules that got a route at a site whose routes together stayed within the collateral limits.
    pub exported_count: usize,
    /// The share of the floods' bytes that the routes of the first attacked site match.
    pub flood_share: Option<f64>,
    /// The limits that some site's routes exceed.
    pub misses: Vec<String>,
    /// Each route and refusal.
    pub trace: Vec<String>,
}

impl ExportScore {
    /// Sums `scores` in a few sentences.
    pub fn format_summary(scores: &[Self]) -> String {
        let sum = |count: fn(&Self) -> usize| scores.iter().map(count).sum::<usize>();
        let (exported_count, rule_count) = (
            sum(|score| score.exported_count),
            sum(|score| score.rule_count),
        );
        format!(
            "{exported_count} of {rule_count} automatic rules ({:.1}%) were exported within the collateral limits, and {} more were over the route cap.\n\
             Routes matched 90% of the floods' bytes in {} of {} runs with a rule, and exceeded a limit in {}.",
            100.0 * exported_count as f64 / rule_count.max(1) as f64,
            sum(|score| score.over_cap_count),
            sum(|score| (score.flood_share >= Some(0.9)).into()),
            sum(|score| score.flood_share.is_some().into()),
            sum(|score| (!score.misses.is_empty()).into()),
        )
    }
}

/// Everything that one site has exported, as if at once.
#[derive(Default)]
struct SiteExports {
    routes: BTreeSet<FlowSpecMatch>,
    rules: BTreeSet<Match>,
    refusals: BTreeMap<Match, Refusal>,
    /// When the last new route appeared.
    time_s: f64,
}

#[derive(Default)]
pub(super) struct ExportRecorder {
    sites: BTreeMap<usize, SiteExports>,
    reading_count: u32,
}

impl ExportRecorder {
    /// Gives each exporter its counters, and records its routes.
    pub(super) fn advance_time(
        &mut self,
        scenario: &Scenario,
        fleet: &mut SimulatedFleet,
        servers: &[Server],
    ) {
        let time_s = fleet.read_time_s();
        if time_s < f64::from(self.reading_count) * READING_INTERVAL_S {
            return;
        }
        self.reading_count += 1;
        for (index, server) in servers.iter().enumerate() {
            let report = fleet.simulation.call_node(get_host(index), |node, now| {
                if node.exporter().is_none() {
                    node.enable_upstream(ExportConfig {
                        uplink_bps: Some(UPLINK_BPS),
                        peer_count: 0,
                        hold_time: Duration::ZERO,
                        max_routes: 100,
                        is_dry_run: true,
                    });
                }
                let exporter = node.exporter_mut()?;
                exporter.record_link_total(now, 0, server.rule_bytes.values().sum());
                let read_bytes = |id| Some((id, *server.rule_bytes.get(&id)?));
                let totals = exporter
                    .list_counted_rules()
                    .into_iter()
                    .filter_map(read_bytes);
                exporter.record_rule_totals(now, totals.collect());
                Some(exporter.build_report(now))
            });
            let site = self
                .sites
                .entry(scenario.topology.get_site(index))
                .or_default();
            let report = report.flatten().unwrap_or_default();
            for route in report.routes {
                site.rules.insert(route.rule.matcher);
                if site.routes.insert(route.matcher) {
                    site.time_s = time_s;
                }
            }
            (site.refusals).extend(
                report
                    .refusals
                    .into_iter()
                    .map(|(rule, refusal)| (rule.matcher, refusal)),
            );
        }
    }

    pub(super) fn score_routes(&self, scenario: &Scenario, report: &Report) -> ExportScore {
        let draw_headers = |flow| {
            (
                flow,
                FlowGenerator::new(flow, HEADER_SEED)
                    .take(HEADERS_PER_FLOW)
                    .collect(),
            )
        };
        let flows: Vec<(&Flow, Vec<PacketHeader>)> =
            scenario.flows.iter().map(draw_headers).collect();
        let rules = &report.automatic_rules;
        let mut score = ExportScore {
            rule_count: rules.len(),
            flood_share: (rules.first())
                .map(|rule| self.sites[&rule.site].measure_flood_share(rule.site, &flows)),
            ..ExportScore::default()
        };
        let mut exported_rules = Vec::new();
        for (site, exports) in &self.sites {
            match exports.find_exceeded_limit(*site, &flows) {
                Some(miss) => score.misses.push(format!("site {site}: {miss}")),
                None => exported_rules.extend(&exports.rules),
            }
            (score.trace).extend(
                exports
                    .routes
                    .iter()
                    .map(|route| format!("site {site}: route {route}")),
            );
            let refusals = exports.refusals.iter();
            (score.trace).extend(
                refusals.map(|(rule, refusal)| format!("site {site}: refused {rule}: {refusal}")),
            );
        }
        for rule in rules {
            // A wider rule may have replaced it, and a wide one is exported in parts.
            let is_related =
                |other: &&Match| other.covers(&rule.matcher) || rule.matcher.covers(other);
            if rule.action == "drop" && exported_rules.iter().any(is_related) {
                score.exported_count += 1;
            } else if (self.sites.values().flat_map(|site| &site.refusals))
                .any(|(other, refusal)| *refusal == Refusal::RouteLimit && is_related(&other))
            {
                score.over_cap_count += 1;
            } else {
                score
                    .trace
                    .push(format!("not exported: {} {}", rule.action, rule.matcher));
            }
        }
        score
    }
}

/// Packets or bytes per second.
#[derive(Default)]
struct Share {
    matched: f64,
    total: f64,
}

impl Share {
    fn add_rate(&mut self, rate: f64, is_matched: bool) {
        self.total += rate;
        self.matched += if is_matched { rate } else { 0.0 };
    }

    fn get_fraction(&self) -> f64 {
        self.matched / self.total.max(f64::MIN_POSITIVE)
    }
}

impl SiteExports {
    fn matches(&self, header: &PacketHeader) -> bool {
        self.routes.iter().any(|route| route.matches(header))
    }

    fn measure_flood_share(&self, site: usize, flows: &[(&Flow, Vec<PacketHeader>)]) -> f64 {
        let mut share = Share::default();
        for (flow, headers) in flows
            .iter()
            .filter(|(flow, _)| flow.kind == FlowKind::Flood)
        {
            let pps = flow.schedule.get_full_site_rate(site);
            for header in headers {
                share.add_rate(pps * f64::from(header.length), self.matches(header));
            }
        }
        share.get_fraction()
    }

    /// Counts every matching packet as lost, although a route passes some.
    fn find_exceeded_limit(
        &self,
        site: usize,
        flows: &[(&Flow, Vec<PacketHeader>)],
    ) -> Option<String> {
        self.routes.first()?;
        let floods: Vec<_> = (flows.iter().map(|(flow, _)| flow))
            .filter(|flow| flow.kind == FlowKind::Flood)
            .collect();
        let mut groups = BTreeMap::<(String, &str), (CollateralKind, Share)>::new();
        for (flow, headers) in flows
            .iter()
            .filter(|(flow, _)| flow.kind == FlowKind::Legitimate)
        {
            let pps = flow.schedule.get_site_rate(site, self.time_s) / HEADERS_PER_FLOW as f64;
            let mut add_rates =
                |subject: String, victims, kind, headers: &[(&PacketHeader, bool)]| {
                    let (_, share) = groups
                        .entry((subject, victims))
                        .or_insert((kind, Share::default()));
                    for (_, is_matched) in headers {
                        share.add_rate(pps, *is_matched);
                    }
                };
            let headers: Vec<_> = headers
                .iter()
                .map(|header| (header, self.matches(header)))
                .collect();
            add_rates(
                "all legitimate packets".to_owned(),
                "",
                CollateralKind::All,
                &headers,
            );
            add_rates(
                format!("flow {:?}", flow.name),
                "",
                CollateralKind::WorstFlow,
                &headers,
            );
            for flood in &floods {
                let mut headers = headers.clone();
                headers.retain(|(header, _)| flood.can_produce_destination(header));
                add_rates(
                    "the legitimate packets to".to_owned(),
                    &flood.name,
                    CollateralKind::Victim,
                    &headers,
                );
                add_rates(
                    format!("flow {:?} to", flow.name),
                    &flood.name,
                    CollateralKind::WorstFlow,
                    &headers,
                );
            }
        }
        let ((subject, victims), (_, share)) = groups.into_iter().find(|(_, (kind, share))| {
            share.get_fraction() > kind.get_limit()
                && (*kind != CollateralKind::WorstFlow || share.total >= MIN_SCORED_FLOW_PPS)
        })?;
        Some(format!(
            "routes match {:.2}% of {subject} {victims}",
            100.0 * share.get_fraction()
        ))
    }
}
