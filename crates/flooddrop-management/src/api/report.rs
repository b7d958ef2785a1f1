//! `GET /v1/report`: the incidents and the rules' packets of an interval, over all sites.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::extract::{Extension, State};
use axum::routing::{MethodRouter, get};
use flooddrop_core::number::format_count;
use flooddrop_core::{Action, Field, Match, Origin, Prefix, RuleId, SiteId, ValueRange};
use flooddrop_detect::AttackStatus;
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_runtime::{PacketTotals, PortKey};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::error::{ApiResult, ErrorCode};
use super::parameters::{QueryString, check_interval, get_page_length};
use super::reader::Reader;
use super::state::Api;
use crate::attack_record::format_attack_id;
use crate::blocking::run_blocking;
use crate::inspection::{CoverageReport, join_names};
use crate::query::{Coverage, Job, ReportPart, ReportTask, RuleTotals};
use crate::report::{Incident, TimeSeries, group_attacks};
use crate::victims::get_severity;

const DEFAULT_INCIDENT_COUNT: usize = 1000;
const TOP_ROW_COUNT: usize = 10;
/// The reports that an agent collects at a time, for tokens without prefixes and for those with them.
const MAX_REPORT_COUNTS: [usize; 2] = [4, 2];
/// A further report waits this long for one of those to end.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// The servers of a new fleet start their records within this time of each other.
const START_TOLERANCE_MS: u64 = 60_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReportParameters {
    since_unix_ms: Option<u64>,
    until_unix_ms: Option<u64>,
    prefix: Option<Prefix>,
    rule: Option<RuleId>,
    limit: Option<NonZeroUsize>,
}

struct SiteNames(HashMap<SiteId, Arc<str>>);

impl SiteNames {
    /// Names a site that has left the directory by its number.
    fn list_names(&self, sites: impl IntoIterator<Item = SiteId>) -> Vec<Arc<str>> {
        let get_name = |site: SiteId| {
            let name = self.0.get(&site).cloned();
            name.unwrap_or_else(|| site.to_string().into())
        };
        let sites: BTreeSet<_> = sites.into_iter().collect();
        sites.into_iter().map(get_name).collect()
    }
}

#[derive(Serialize)]
struct IncidentView {
    victim: Prefix,
    sites: Vec<Arc<str>>,
    active: bool,
    status: AttackStatus,
    started_at_unix_ms: u64,
    ended_at_unix_ms: Option<u64>,
    duration_ms: u64,
    attack_count: usize,
    /// The largest attack that has `status`.
    attack_id: String,
    /// Whether the figures lack attacks that also hit other tokens' destinations. They are `None`
    /// if all did.
    has_other_victims: bool,
    peak_pps: Option<u64>,
    peak_bps: Option<u64>,
    dropped_packets: Option<u64>,
    passed_packets: Option<u64>,
    would_drop_packets: Option<u64>,
    shed_packets: Option<u64>,
}

impl IncidentView {
    fn new(incident: &Incident, names: &SiteNames) -> Option<Self> {
        let attacks = || incident.attacks.iter();
        let worst = attacks().max_by_key(|it| (get_severity(it.status), it.peak_pps))?;
        let ([start_ms, end_ms], totals) = (incident.get_interval(), incident.sum_packets());
        let has_figures = attacks().any(|attack| !attack.has_other_victims);
        Some(Self {
            victim: attacks().map(|it| it.victim).min_by_key(Prefix::length)?,
            sites: names.list_names(attacks().map(|attack| attack.site)),
            active: incident.is_active(),
            status: worst.status,
            started_at_unix_ms: start_ms,
            ended_at_unix_ms: (!incident.is_active()).then_some(end_ms),
            duration_ms: end_ms - start_ms,
            attack_count: incident.attacks.len(),
            attack_id: format_attack_id(worst.site, worst.id),
            has_other_victims: attacks().any(|attack| attack.has_other_victims),
            peak_pps: has_figures.then(|| incident.find_peak(|attack| attack.peak_pps)),
            peak_bps: has_figures.then(|| incident.find_peak(|attack| attack.peak_bps)),
            dropped_packets: has_figures.then_some(totals.dropped_packets),
            passed_packets: has_figures.then_some(totals.passed_packets),
            would_drop_packets: has_figures.then_some(totals.would_drop_packets),
            shed_packets: has_figures.then(|| incident.sum_shed_packets()),
        })
    }
}

#[derive(Serialize)]
struct RuleView {
    id: RuleId,
    origin: Option<Origin>,
    action: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pps: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    per_source: bool,
    #[serde(rename = "match")]
    matcher: Option<Match>,
    sites: Vec<Arc<str>>,
    first_matched_at_unix_ms: u64,
    last_matched_at_unix_ms: u64,
    #[serde(flatten)]
    totals: PacketTotals,
}

impl RuleView {
    fn new(id: RuleId, row: &RuleTotals, sites: Vec<Arc<str>>) -> Self {
        let rule = row
            .rule
            .as_ref()
            .map(flooddrop_log::EncodedRule::decode_for_filter);
        let action = rule.as_ref().map(|rule| rule.action);
        Self {
            id,
            origin: rule.as_ref().map(|rule| rule.origin),
            action: action.map(Action::name),
            pps: action.and_then(Action::get_pps),
            per_source: action.is_some_and(Action::is_per_source),
            matcher: rule.map(|rule| rule.matcher),
            sites,
            first_matched_at_unix_ms: row.interval_unix_ms[0],
            last_matched_at_unix_ms: row.interval_unix_ms[1],
            totals: row.totals,
        }
    }
}

#[derive(Serialize)]
struct SourceView {
    src_addr: IpAddr,
    dropped_packets: u64,
    passed_packets: u64,
}

#[derive(Serialize)]
struct PassedView {
    #[serde(rename = "match")]
    matcher: Match,
    passed_packets: u64,
}

impl From<(PortKey, PacketTotals)> for PassedView {
    fn from((key, totals): (PortKey, PacketTotals)) -> Self {
        let mut matcher = Match::default();
        for (field, value) in [
            (Field::Protocol, Some(key.protocol.into())),
            (Field::SrcPort, key.src_port),
            (Field::DstPort, key.dst_port),
        ] {
            matcher.set_range(field, value.map(|it| ValueRange::exact(it.into())));
        }
        Self {
            matcher,
            passed_packets: totals.passed_packets,
        }
    }
}

#[derive(Serialize)]
struct Report {
    since_unix_ms: u64,
    until_unix_ms: u64,
    prefix: Option<Prefix>,
    rule: Option<RuleId>,
    /// Like `total` and `series`, it includes the incidents that `limit` left out.
    incident_count: usize,
    total: PacketTotals,
    incidents: Vec<IncidentView>,
    series: Option<TimeSeries>,
    top_sources: Vec<SourceView>,
    top_passed: Vec<PassedView>,
    rules: Vec<RuleView>,
    has_more_rules: bool,
    /// The time since which every site that answered has its attacks.
    complete_since_unix_ms: Option<u64>,
    #[serde(flatten)]
    coverage: CoverageReport,
}

fn format_time(unix_ms: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(unix_ms.min(read_system_unix_ms()));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Returns a sentence for each thing that the records in `part` lack.
fn list_gaps(part: &ReportPart, task: &ReportTask, names: &SiteNames) -> Vec<String> {
    let mut warnings = Vec::new();
    let start_times = || part.attacks_since_unix_ms.iter();
    let late = start_times().filter(|(_, unix_ms)| **unix_ms > task.since_unix_ms);
    if let Some(unix_ms) = late.clone().map(|(_, unix_ms)| *unix_ms).max() {
        let names = names.list_names(late.map(|(site, _)| *site));
        let (time, names) = (format_time(unix_ms), join_names(names.iter()));
        warnings.push(format!(
            "Attacks before {time} may be missing from the records of {names}."
        ));
    }
    let first_ms = start_times().map(|(_, unix_ms)| *unix_ms).min();
    let known_ms = first_ms.map_or(0, |it| it.saturating_add(START_TOLERANCE_MS));
    if part.rules_since_unix_ms > known_ms.max(task.since_unix_ms) {
        warnings.push(format!(
            "Some servers have counted the packets of rules and sources only since {}.",
            format_time(part.rules_since_unix_ms)
        ));
    }
    if part.has_more_rules {
        let warning = "Only the busiest rules are listed, and their totals may lack the sites where they were light. The report of one rule or prefix has all of its packets.";
        warnings.push(warning.to_owned());
    }
    if let count @ 1.. = part.attacks.values().filter(|it| it.lacks_totals).count() {
        warnings.push(format!(
            "Attacks that an earlier release recorded have no passed or would-drop packets: {count}."
        ));
    }
    warnings
}

impl Report {
    fn new(
        task: &ReportTask,
        mut part: ReportPart,
        mut coverage: CoverageReport,
        names: &SiteNames,
        limit: usize,
    ) -> Self {
        part.truncate_tables();
        coverage.warnings.extend(list_gaps(&part, task, names));
        let incidents = group_attacks(part.attacks.into_values().collect(), task);
        let mut total = PacketTotals::default();
        for incident in &incidents {
            total += incident.sum_packets();
        }
        let shed_counts = incidents.iter().map(Incident::sum_shed_packets);
        if let count @ 1.. = shed_counts.fold(0, u64::saturating_add) {
            let count = format_count(count as f64);
            let warning =
                format!("Admission control shed {count} of the packets that count as passed.");
            coverage.warnings.push(warning);
        }
        let mut rules: Vec<_> = (part.rules.into_iter())
            .map(|(id, (row, sites))| RuleView::new(id, &row, names.list_names(sites)))
            .collect();
        rules.sort_by_key(|rule| (Reverse(rule.totals.count_packets()), rule.id));
        // A wide victim has samples even if none of its floods reached the report's prefix.
        let row_count = if incidents.is_empty() {
            0
        } else {
            TOP_ROW_COUNT
        };
        let sources = part.profile.sources.list_heaviest(row_count);
        let passed_ports = part.profile.passed_ports.list_heaviest(row_count);
        let build_source = |(src_addr, totals): (_, PacketTotals)| SourceView {
            src_addr,
            dropped_packets: totals.dropped_packets,
            passed_packets: totals.passed_packets,
        };
        Self {
            since_unix_ms: task.since_unix_ms,
            until_unix_ms: task.until_unix_ms.min(read_system_unix_ms()),
            prefix: task.prefix,
            rule: task.rule_id,
            incident_count: incidents.len(),
            total,
            incidents: (incidents.iter().take(limit))
                .filter_map(|incident| IncidentView::new(incident, names))
                .collect(),
            series: TimeSeries::from_incidents(&incidents),
            top_sources: sources.into_iter().map(build_source).collect(),
            top_passed: passed_ports.into_iter().map(PassedView::from).collect(),
            rules,
            has_more_rules: part.has_more_rules,
            complete_since_unix_ms: part.attacks_since_unix_ms.into_values().max(),
            coverage,
        }
    }
}

pub(super) fn build_route() -> MethodRouter<Arc<Api>> {
    get(get_report).layer(Extension(Arc::new(MAX_REPORT_COUNTS.map(Semaphore::new))))
}

async fn get_report(
    State(api): State<Arc<Api>>,
    Extension(permits): Extension<Arc<[Semaphore; 2]>>,
    Extension(reader): Extension<Reader>,
    QueryString(parameters): QueryString<ReportParameters>,
) -> ApiResult {
    check_interval(parameters.since_unix_ms, parameters.until_unix_ms)?;
    if let Some(prefix) = parameters.prefix {
        reader.check_overlap(prefix)?;
    }
    let task = ReportTask {
        since_unix_ms: parameters.since_unix_ms.unwrap_or(0),
        until_unix_ms: parameters.until_unix_ms.unwrap_or(u64::MAX),
        prefix: parameters.prefix,
        rule_id: parameters.rule,
        confinement: reader.confinement.clone(),
    };
    let is_confined = reader.confinement.is_confined();
    let permit = timeout(PERMIT_TIMEOUT, permits[usize::from(is_confined)].acquire()).await;
    let _permit = permit
        .map_err(|_| ErrorCode::Overloaded.with_message("too many reports are in progress"))?;
    let sites = api.fleet.list_site_servers(None).await?;
    let directory = api.fleet.get_directory().await?;
    let names = (directory.sites.iter()).map(|site| (site.id, site.name.as_str().into()));
    let names = SiteNames(names.collect());
    let mut updates =
        (api.responder.create_inspector()).inspect_sites(Job::Report(task.clone()), sites);
    let mut coverage = Coverage::default();
    let part = loop {
        let update = (updates.recv().await)
            .ok_or_else(|| ErrorCode::Unavailable.with_message("the agent is stopping"))?;
        coverage.add_coverage(update.coverage);
        if update.is_last {
            break update.report;
        }
    };
    let has_answer = coverage.server_count > 0;
    let coverage = CoverageReport::new(coverage, is_confined);
    if !has_answer {
        return Err(ErrorCode::Unavailable.with_message(coverage.warnings.join(" ")));
    }
    let limit = get_page_length(parameters.limit, DEFAULT_INCIDENT_COUNT, usize::MAX);
    let report = run_blocking(move || Report::new(&task, part, coverage, &names, limit)).await;
    let item_count = report.incidents.len() + report.rules.len();
    api.listings.build_response(item_count, report).await
}
