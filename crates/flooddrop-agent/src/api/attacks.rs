//! Attacks at any site, with their evidence.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use flooddrop_core::{PacketHeader, SiteId};
use flooddrop_traffic::capture::write_pcap;
use serde::{Deserialize, Serialize};

use super::Api;
use super::error::{ApiResult, ErrorCode};
use super::parameters::{NoParameters, Parameters, PathSegments, get_page_length};
use crate::attacks::{AttackRecord, sort_attacks};
use crate::fleet::{HistoryAnswer, Query};
use crate::history::{Category, Search, Subject};
use crate::view::{AttackView, format_attack_id};

const DEFAULT_PAGE_LENGTH: usize = 200;
const MAX_PAGE_LENGTH: usize = 2500;
/// One entry for each match of an attack, before and after a restart.
const MAX_EVIDENCE_ENTRIES: usize = 32;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AttackParameters {
    site: Option<String>,
    active: Option<bool>,
    limit: Option<NonZeroUsize>,
}

#[derive(Default, Serialize)]
struct AttackList<'a> {
    attacks: Vec<AttackView<'a>>,
    /// Includes the attacks that `attacks` omits.
    active_count: usize,
    unreachable_sites: Vec<String>,
}

pub(super) async fn list_attacks(
    State(api): State<Arc<Api>>,
    Parameters(parameters): Parameters<AttackParameters>,
) -> ApiResult {
    let directory = api.fleet.get_directory().await?;
    let (mut list, mut records) = (AttackList::default(), Vec::new());
    let site = if let Some(name) = &parameters.site {
        api.fleet.find_site(name).await?.id
    } else {
        let reports = api.fleet.collect_reports().await?;
        for (site, result) in reports
            .iter_sites()
            .filter(|(site, _)| site.id != api.fleet.get_own_site())
        {
            if let Ok(report) = result {
                list.active_count = list.active_count.saturating_add(report.active_attack_count);
                records.extend_from_slice(&report.attacks);
            } else {
                list.unreachable_sites.push(site.name.clone());
            }
        }
        api.fleet.get_own_site()
    };
    let site_records: Vec<AttackRecord> = api.fleet.query_site(site, None, Query::Attacks).await?;
    list.active_count = list.active_count.saturating_add(
        site_records
            .iter()
            .filter(|record| record.is_active)
            .count(),
    );
    records.extend(site_records);
    records.retain(|record| {
        parameters
            .active
            .is_none_or(|expected| expected == record.is_active)
    });
    sort_attacks(&mut records);
    list.attacks = records
        .iter()
        .take(get_page_length(
            parameters.limit,
            DEFAULT_PAGE_LENGTH,
            MAX_PAGE_LENGTH,
        ))
        .map(|record| AttackView::with_site_name(record, &directory))
        .collect();
    Ok(Json(list).into_response())
}

/// The inverse of [`format_attack_id`].
pub(super) fn parse_attack_id(text: &str) -> Result<(SiteId, u64), String> {
    let parsed = text.split_once('-').and_then(|(site, number)| {
        Some((
            SiteId(site.parse().ok()?),
            u64::from_str_radix(number, 16).ok()?,
        ))
    });
    parsed.ok_or_else(|| format!("{text:?} is not an attack ID, such as 3-00c0ffee00c0ffee"))
}

async fn find_attack(api: &Api, id: &str) -> ApiResult<AttackRecord> {
    let (site, number) =
        parse_attack_id(id).map_err(|message| ErrorCode::NotFound.with_message(message))?;
    let record: Option<AttackRecord> = api
        .fleet
        .search_site(site, Query::Attack(number), Option::is_some)
        .await?;
    record.ok_or_else(|| {
        ErrorCode::NotFound.with_message(format!("attack {id} is unknown or no longer retained"))
    })
}

pub(super) async fn get_attack(
    State(api): State<Arc<Api>>,
    _: NoParameters,
    PathSegments(id): PathSegments<String>,
) -> ApiResult {
    let (record, directory) = (
        find_attack(&api, &id).await?,
        api.fleet.get_directory().await?,
    );
    Ok(Json(AttackView::with_site_name(&record, &directory)).into_response())
}

/// Returns the entries of any server of `site` that has some for `search`.
pub(super) async fn search_attack_history(
    api: &Api,
    site: SiteId,
    search: Search,
) -> ApiResult<HistoryAnswer> {
    let query = Query::History(Box::new(search));
    let has_entries = |answer: &HistoryAnswer| !answer.entries.is_empty();
    Ok(api.fleet.search_site(site, query, has_entries).await?)
}

/// Returns the headers from which the attack was detected, then those that one server stored.
async fn collect_headers(
    api: &Api,
    record: &AttackRecord,
) -> ApiResult<Vec<(Duration, PacketHeader)>> {
    let report = &record.report;
    let search = Search {
        category: Some(Category::Evidence),
        attack_id: Some(report.attack.id),
        limit: MAX_EVIDENCE_ENTRIES,
        ..Search::default()
    };
    let answer = search_attack_history(api, report.site, search).await?;
    let stored = answer
        .entries
        .iter()
        .rev()
        .filter_map(|entry| match &entry.subject {
            Subject::Evidence(_, headers) => Some((entry.time_unix_ms, headers)),
            _ => None,
        });
    let mut packets = Vec::new();
    let examples = (
        report.started_at_unix_ms,
        &report.attack.evidence.example_headers,
    );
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
    _: NoParameters,
    PathSegments(id): PathSegments<String>,
) -> ApiResult {
    let record = find_attack(&api, &id).await?;
    let mut capture = Vec::new();
    write_pcap(&mut capture, collect_headers(&api, &record).await?).map_err(|error| {
        ErrorCode::Unavailable.with_message(format!(
            "cannot encode the evidence of attack {id}: {error}"
        ))
    })?;
    let disposition = format!(
        "attachment; filename=\"attack-{}.pcap\"",
        format_attack_id(&record)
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
