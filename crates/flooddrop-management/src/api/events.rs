//! This process's events, and the durable history.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Extension, State};
use flooddrop_core::{Prefix, RuleId, ServerId};
use flooddrop_node::EnforcedRule;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::attacks::search_attack_history;
use super::error::{ApiResult, ErrorCode};
use super::parameters::{QueryString, check_interval, get_page_length};
use super::reader::Reader;
use super::state::Api;
use crate::attack_record::parse_attack_id;
use crate::events::Event;
use crate::history::{Category, EntryView, HistorySearch};
use crate::query::{HistoryAnswer, PeerQuery};
use crate::view::RuleJson;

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
    /// The next request's `after`. It skips the events that the token may not read.
    next_after: u64,
    last_sequence: u64,
    /// Changes when the numbering restarts.
    started_at_unix_ms: u64,
}

pub(super) async fn list_events(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    QueryString(parameters): QueryString<EventParameters>,
) -> ApiResult {
    let buffer = &api.responder.events;
    let deadline = Instant::now() + Duration::from_millis(parameters.wait_ms).min(MAX_WAIT);
    let page_length = get_page_length(
        parameters.limit,
        DEFAULT_EVENT_PAGE_LENGTH,
        MAX_EVENT_PAGE_LENGTH,
    );
    let (mut next_after, end_sequence) = (parameters.after, buffer.get_last_sequence());
    let events = loop {
        if parameters.wait_ms > 0 && next_after == buffer.get_last_sequence() {
            let _elapsed = timeout_at(deadline, buffer.wait_for_event(next_after)).await;
        }
        let mut events = buffer
            .read_page(next_after, page_length)
            .map_err(|lost| ErrorCode::Gone.with_message(lost))?;
        let Some(last) = events.last() else {
            break events;
        };
        next_after = last.sequence;
        events.retain_mut(|event| reader.confinement.confine_event(&mut event.kind));
        // Under churn, further events of other destinations never stop arriving.
        if !events.is_empty() || next_after >= end_sequence && Instant::now() >= deadline {
            break events;
        }
        tokio::task::yield_now().await;
    };
    let item_count = events.iter().map(Event::count_items).sum();
    let page = EventPage {
        events,
        next_after,
        last_sequence: buffer.get_last_sequence(),
        started_at_unix_ms: api.context.started_at_unix_ms,
    };
    api.listings.build_response(item_count, page).await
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
    cursor: Option<String>,
}

#[derive(Serialize)]
struct HistoryPage {
    entries: Vec<EntryView>,
    next_cursor: Option<String>,
    /// Empty unless the search has `since_unix_ms`.
    live_rules: Vec<RuleJson>,
    has_more_live_rules: bool,
    /// `None` from a server of release 0.3.0.
    recorded_since_unix_ms: Option<u64>,
    has_omissions: bool,
}

impl HistoryPage {
    fn new(answer: HistoryAnswer, page_length: usize) -> Self {
        let (entries, rules) = (answer.entries, answer.live_rules);
        let format_cursor = || format!("{}-{}", answer.server, entries[page_length - 1].id);
        let build_view = |rule| {
            RuleJson::from(EnforcedRule {
                rule,
                is_observed: false,
            })
        };
        Self {
            next_cursor: (entries.len() > page_length).then(format_cursor),
            entries: entries
                .into_iter()
                .take(page_length)
                .map(EntryView)
                .collect(),
            recorded_since_unix_ms: Some(answer.recorded_since_unix_ms).filter(|it| *it > 0),
            has_omissions: answer.has_omissions,
            has_more_live_rules: rules.len() > page_length,
            live_rules: rules
                .into_iter()
                .take(page_length)
                .map(build_view)
                .collect(),
        }
    }
}

/// Returns the server that answered the previous page, and the ID of that page's last entry.
fn parse_history_cursor(cursor: &str) -> ApiResult<(ServerId, u64)> {
    let parsed = cursor
        .split_once('-')
        .and_then(|(server, id)| Some((ServerId(server.parse().ok()?), id.parse().ok()?)));
    parsed.ok_or_else(|| {
        ErrorCode::InvalidRequest.with_message(format!(
            "cursor is {cursor:?}, expected the next_cursor of a page"
        ))
    })
}

pub(super) async fn search_history(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    QueryString(parameters): QueryString<HistoryParameters>,
) -> ApiResult {
    check_interval(parameters.since_unix_ms, parameters.until_unix_ms)?;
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
        .map(parse_attack_id)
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
        HistorySearch::MAX_LIMIT,
    );
    let cursor = parameters.cursor.as_deref().map(parse_history_cursor);
    let (server, before_id) = cursor.transpose()?.unzip();
    let search = HistorySearch {
        category,
        address,
        rule_id: parameters.rule,
        attack_id,
        since_unix_ms,
        until_unix_ms,
        attack_until_unix_ms: None,
        before_id,
        limit: page_length + 1,
        confinement: reader.confinement,
        includes_modes: false,
    };
    let answer = if attack_id.is_some() && server.is_none() {
        search_attack_history(&api, site, search).await?
    } else {
        let query = PeerQuery::build_history_search(search);
        api.fleet.query_site(site, server, query).await?
    };
    let page = HistoryPage::new(answer, page_length);
    let item_count = page.entries.len() + page.live_rules.len();
    api.listings.build_response(item_count, page).await
}
