//! This process's events, and the durable history.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use flooddrop_core::{Prefix, RuleId};
use serde::{Deserialize, Serialize};

use super::Api;
use super::error::{ApiResult, ErrorCode};
use super::parameters::{Parameters, get_page_length};
use super::response::build_json_response;
use crate::Event;
use crate::fleet::Query;
use crate::history::{Category, Entry, EntryView, Search};

const DEFAULT_EVENT_PAGE_LENGTH: usize = 5000;
const MAX_EVENT_PAGE_LENGTH: usize = 10_000;
const MAX_WAIT: Duration = Duration::from_secs(30);
const DEFAULT_HISTORY_PAGE_LENGTH: usize = 100;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct EventParameters {
    after: u64,
    limit: Option<NonZeroUsize>,
    wait_ms: u64,
}

#[derive(Serialize)]
struct EventPage {
    events: Vec<Event>,
    last_sequence: u64,
    /// Changes when the numbering restarts.
    started_at_unix_ms: u64,
}

pub(super) async fn list_events(
    State(api): State<Arc<Api>>,
    Parameters(parameters): Parameters<EventParameters>,
) -> ApiResult {
    let buffer = &api.context.events;
    if parameters.wait_ms > 0 && parameters.after == buffer.get_last_sequence() {
        let wait = Duration::from_millis(parameters.wait_ms).min(MAX_WAIT);
        let _elapsed = tokio::time::timeout(wait, buffer.wait_for_event(parameters.after)).await;
    }
    let page_length = get_page_length(
        parameters.limit,
        DEFAULT_EVENT_PAGE_LENGTH,
        MAX_EVENT_PAGE_LENGTH,
    );
    let events = buffer
        .read_page(parameters.after, page_length)
        .map_err(|lost| ErrorCode::Gone.with_message(lost))?;
    let item_count = events.iter().map(Event::count_items).sum();
    let page = EventPage {
        events,
        last_sequence: buffer.get_last_sequence(),
        started_at_unix_ms: api.context.started_at_unix_ms,
    };
    Ok(build_json_response(item_count, page).await)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct HistoryParameters {
    site: Option<String>,
    category: Option<Category>,
    address: Option<Prefix>,
    rule: Option<RuleId>,
    attack: Option<String>,
    since_unix_ms: Option<u64>,
    until_unix_ms: Option<u64>,
    limit: Option<NonZeroUsize>,
    cursor: Option<u64>,
}

#[derive(Serialize)]
struct HistoryPage {
    entries: Vec<EntryView>,
    next_cursor: Option<String>,
}

pub(super) async fn search_history(
    State(api): State<Arc<Api>>,
    Parameters(parameters): Parameters<HistoryParameters>,
) -> ApiResult {
    let HistoryParameters {
        category,
        address,
        since_unix_ms,
        until_unix_ms,
        ..
    } = parameters;
    let attack = parameters
        .attack
        .as_deref()
        .map(super::attacks::parse_attack_id)
        .transpose();
    let (attacked_site, attack_id) = attack
        .map_err(|message| ErrorCode::InvalidRequest.with_message(message))?
        .unzip();
    let site = match &parameters.site {
        Some(name) => api.fleet.find_site(name).await?.id,
        None => attacked_site.unwrap_or(api.fleet.get_own_site()),
    };
    let page_length = get_page_length(
        parameters.limit,
        DEFAULT_HISTORY_PAGE_LENGTH,
        Search::MAX_LIMIT,
    );
    let search = Search {
        category,
        address,
        rule_id: parameters.rule,
        attack_id,
        since_unix_ms,
        until_unix_ms,
        before_id: parameters.cursor,
        limit: page_length + 1,
    };
    let entries: Vec<Entry> = api
        .fleet
        .query_site(site, Query::History(Box::new(search)))
        .await?;
    let next_cursor =
        (entries.len() > page_length).then(|| entries[page_length - 1].id.to_string());
    let entries: Vec<_> = entries
        .into_iter()
        .take(page_length)
        .map(EntryView)
        .collect();
    Ok(build_json_response(
        entries.len(),
        HistoryPage {
            entries,
            next_cursor,
        },
    )
    .await)
}
