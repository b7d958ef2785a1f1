//! Attacks at any site, with their evidence.

use std::cmp::Reverse;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Extension, State};
use axum::http::header;
use axum::response::IntoResponse;
use flooddrop_core::{PacketHeader, Prefix, SiteId};
use flooddrop_ingest::capture::write_pcap;
use futures_util::StreamExt;
use serde::{Deserialize, Serialize};

use super::error::{ApiResult, ErrorCode};
use super::parameters::{NoParameters, PathSegments, QueryString, check_interval, get_page_length};
use super::reader::Reader;
use super::state::Api;
use crate::attack_record::{AttackRecord, AttackSearch, parse_attack_id, sort_attacks};
use crate::confinement::Confinement;
use crate::history::{Category, HistorySearch, Subject};
use crate::query::{AttackAnswer, HistoryAnswer, PeerQuery};
use crate::view::AttackView;

const DEFAULT_PAGE_LENGTH: usize = 200;
const MAX_PAGE_LENGTH: usize = 2500;
/// One entry for each match of an attack, before and after a restart.
const MAX_EVIDENCE_ENTRIES: usize = 32;
/// One server may have been down during an attack, or have a new disk.
const SEARCHED_SERVER_COUNT: usize = 3;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AttackParameters {
    site: Option<String>,
    active: Option<bool>,
    address: Option<Prefix>,
    since_unix_ms: Option<u64>,
    until_unix_ms: Option<u64>,
    limit: Option<NonZeroUsize>,
}

#[derive(Serialize)]
struct AttackList<'a> {
    attacks: Vec<AttackView<'a>>,
    /// Includes the attacks that `attacks` omits.
    active_count: usize,
    /// Whether `limit` left out some attacks.
    is_truncated: bool,
    unreachable_sites: &'a [String],
    incomplete_sites: &'a [IncompleteSite],
}

/// A site whose records start later than the searched interval.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct IncompleteSite {
    name: String,
    complete_since_unix_ms: u64,
}

/// Keeps the first attacks among those of several sites.
#[derive(Default)]
struct AttackCollector {
    search: AttackSearch,
    confinement: Confinement,
    records: Vec<AttackRecord>,
    active_count: usize,
    unreachable_sites: Vec<String>,
    incomplete_sites: Vec<IncompleteSite>,
}

impl AttackCollector {
    fn add_records(&mut self, mut records: Vec<AttackRecord>) {
        self.active_count += records.iter().filter(|record| record.is_active()).count();
        records.retain(|record| self.search.is_active != Some(!record.is_active()));
        self.records.append(&mut records);
        if self.records.len() > 2 * self.search.limit {
            self.truncate_records();
        }
    }

    fn truncate_records(&mut self) {
        sort_attacks(&mut self.records);
        // A server that has moved keeps the ended attacks of its former site.
        let mut ids = std::collections::HashSet::new();
        self.records
            .retain(|record| ids.insert((record.site, record.id)));
        self.records.truncate(self.search.limit);
    }

    /// Adds this site's recent attacks, and the first few of each other site from its latest report.
    async fn add_recent_attacks(&mut self, api: &Api) -> ApiResult<()> {
        let (reports, own_site) = (api.fleet.collect_reports().await?, api.fleet.get_own_site());
        self.add_records(api.responder.attacks.list_attacks().await?);
        let mut active_count = self.active_count;
        for (site, result) in reports.iter_sites().filter(|(site, _)| site.id != own_site) {
            if let Ok(report) = result {
                active_count = active_count.saturating_add(report.active_attack_count);
                self.add_records(report.attacks.clone());
            } else {
                self.unreachable_sites.push(site.name.clone());
            }
        }
        self.active_count = active_count;
        Ok(())
    }

    fn add_answer(&mut self, site_name: String, answer: AttackAnswer) {
        let complete_since_unix_ms = answer.complete_since_unix_ms;
        if complete_since_unix_ms > self.search.since_unix_ms.unwrap_or(0) {
            self.incomplete_sites.push(IncompleteSite {
                name: site_name,
                complete_since_unix_ms,
            });
        }
        self.add_records(answer.records);
    }

    async fn search_all_sites(&mut self, api: &Api) -> ApiResult<()> {
        let query = PeerQuery::build_attack_search(self.search, &self.confinement);
        let mut answers = api
            .fleet
            .map_sites(|site| search_one_site(api, site, &query))
            .await?;
        while let Some((site_name, answer)) = answers.next().await {
            match answer {
                Ok(answer) => self.add_answer(site_name, answer),
                Err(_) => self.unreachable_sites.push(site_name),
            }
        }
        self.incomplete_sites.sort();
        Ok(())
    }
}

/// Merges the answers of several servers. Of each attack it keeps the latest record.
async fn search_one_site(api: &Api, site: SiteId, query: &PeerQuery) -> ApiResult<AttackAnswer> {
    let answers: Vec<AttackAnswer> = api
        .fleet
        .sample_site(site, SEARCHED_SERVER_COUNT, query)
        .await?;
    let start_times = answers.iter().map(|answer| answer.complete_since_unix_ms);
    let complete_since_unix_ms = start_times.min().unwrap_or(0);
    let mut records: Vec<_> = answers
        .into_iter()
        .flat_map(|answer| answer.records)
        .collect();
    records.sort_by_key(|record| {
        // A server of release 0.3.0 has no totals, and only the status of the last measurement.
        let lacks_totals = record.progress.totals.is_none();
        (
            record.id,
            !record.is_active(),
            lacks_totals,
            Reverse(record.duration_ms),
        )
    });
    records.dedup_by_key(|record| record.id);
    Ok(AttackAnswer {
        records,
        complete_since_unix_ms,
    })
}

pub(super) async fn list_attacks(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    QueryString(parameters): QueryString<AttackParameters>,
) -> ApiResult {
    check_interval(parameters.since_unix_ms, parameters.until_unix_ms)?;
    let page_length = get_page_length(parameters.limit, DEFAULT_PAGE_LENGTH, MAX_PAGE_LENGTH);
    let search = AttackSearch {
        id: None,
        is_active: parameters.active,
        address: parameters.address,
        since_unix_ms: parameters.since_unix_ms,
        until_unix_ms: parameters.until_unix_ms,
        limit: page_length + 1,
    };
    let has_conditions =
        search.address.is_some() || search.since_unix_ms.or(search.until_unix_ms).is_some();
    // The sites' reports have only their first attacks, which may all be other customers'.
    let is_search = has_conditions || reader.confinement.is_confined();
    let mut collector = AttackCollector {
        search,
        confinement: reader.confinement,
        ..AttackCollector::default()
    };
    if let Some(name) = &parameters.site {
        let site = api.fleet.find_site(name).await?;
        if is_search {
            let query = PeerQuery::build_attack_search(search, &collector.confinement);
            collector.add_answer(site.name, search_one_site(&api, site.id, &query).await?);
        } else {
            collector.add_records(
                api.fleet
                    .query_site(site.id, None, PeerQuery::Attacks)
                    .await?,
            );
        }
    } else if is_search {
        collector.search_all_sites(&api).await?;
    } else {
        collector.add_recent_attacks(&api).await?;
    }
    collector.truncate_records();
    collector.incomplete_sites.retain(|_| has_conditions);
    let directory = api.fleet.get_directory().await?;
    let records = collector.records.iter().take(page_length);
    let list = AttackList {
        attacks: records
            .map(|record| AttackView::with_site_name(record, &directory))
            .collect(),
        active_count: collector.active_count,
        is_truncated: collector.records.len() > page_length,
        incomplete_sites: &collector.incomplete_sites,
        unreachable_sites: &collector.unreachable_sites,
    };
    Ok(Json(list).into_response())
}

async fn find_attack(api: &Api, reader: &Reader, id: &str) -> ApiResult<AttackRecord> {
    let (site, number) =
        parse_attack_id(id).map_err(|message| ErrorCode::NotFound.with_message(message))?;
    let query = PeerQuery::SearchAttacks(AttackSearch {
        id: Some(number),
        limit: 1,
        ..AttackSearch::default()
    });
    let has_record = |answer: &AttackAnswer| !answer.records.is_empty();
    let mut records = api
        .fleet
        .search_site(site, query, has_record)
        .await?
        .records;
    records.retain(|record| reader.confinement.includes_attack(record));
    records.pop().ok_or_else(|| {
        ErrorCode::NotFound.with_message(format!("attack {id} is unknown or no longer retained"))
    })
}

pub(super) async fn get_attack(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    _: NoParameters,
    PathSegments(id): PathSegments<String>,
) -> ApiResult {
    let (record, directory) = (
        find_attack(&api, &reader, &id).await?,
        api.fleet.get_directory().await?,
    );
    Ok(Json(AttackView::with_site_name(&record, &directory)).into_response())
}

/// Returns the entries of any server of `site` that has some for `search`.
pub(super) async fn search_attack_history(
    api: &Api,
    site: SiteId,
    search: HistorySearch,
) -> ApiResult<HistoryAnswer> {
    let query = PeerQuery::build_history_search(search);
    let has_entries = |answer: &HistoryAnswer| !answer.entries.is_empty();
    Ok(api.fleet.search_site(site, query, has_entries).await?)
}

/// Returns the headers from which the attack was detected, then those that one server stored.
async fn collect_headers(
    api: &Api,
    record: &AttackRecord,
) -> ApiResult<Vec<(Duration, PacketHeader)>> {
    let search = HistorySearch {
        category: Some(Category::Evidence),
        attack_id: Some(record.id),
        limit: MAX_EVIDENCE_ENTRIES,
        ..HistorySearch::default()
    };
    let answer = search_attack_history(api, record.site, search).await?;
    let stored = answer
        .entries
        .iter()
        .rev()
        .filter_map(|entry| match &entry.subject {
            Subject::Evidence(_, headers) => Some((entry.time_unix_ms, headers)),
            _ => None,
        });
    let mut packets = Vec::new();
    let examples = (record.started_at_unix_ms, &record.evidence.example_headers);
    for (unix_ms, headers) in std::iter::once(examples).chain(stored) {
        packets.extend(
            headers
                .iter()
                .map(|header| (Duration::from_millis(unix_ms), *header)),
        );
    }
    Ok(packets)
}

pub(super) async fn export_evidence(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    _: NoParameters,
    PathSegments(id): PathSegments<String>,
) -> ApiResult {
    let record = find_attack(&api, &reader, &id).await?;
    let mut capture = Vec::new();
    let mut packets = collect_headers(&api, &record).await?;
    packets.retain(|(_, header)| reader.confinement.includes_header(header));
    write_pcap(&mut capture, packets).map_err(|error| {
        ErrorCode::Unavailable.with_message(format!(
            "cannot encode the evidence of attack {id}: {error}"
        ))
    })?;
    let disposition = format!(
        "attachment; filename=\"attack-{}.pcap\"",
        record.format_id()
    );
    Ok((
        [
            (header::CONTENT_TYPE, "application/vnd.tcpdump.pcap"),
            (header::CONTENT_DISPOSITION, &disposition),
        ],
        capture,
    )
        .into_response())
}
