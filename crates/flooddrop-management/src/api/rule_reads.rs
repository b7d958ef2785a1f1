//! Listing and searching the rules that this server enforces.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::num::NonZeroUsize;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Extension, State};
use flooddrop_core::{Origin, Prefix, Revision, RuleId};
use flooddrop_log::UnfinishedList;
use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::error::{ApiResult, ErrorCode};
use super::parameters::{NoParameters, PathSegments, QueryString, get_page_length, parse_rule_id};
use super::reader::Reader;
use super::state::Api;
use crate::query::{MAX_REPORTED_RULES, PeerQuery};
use crate::rule_search::{LAST_GLOBAL_ID, Term, search_rules};
use crate::view::{ModeIndex, RuleJson, RuleRow, find_global_copy};

const DEFAULT_PAGE_LENGTH: usize = 1000;
const MAX_PAGE_LENGTH: usize = 10_000;
const MAX_WORD_COUNT: usize = 32;
const ACTION_NAMES: [&str; 4] = ["allow", "challenge", "drop", "rate_limit"];

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Scope {
    Global,
    Local,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ListParameters {
    limit: Option<NonZeroUsize>,
    cursor: Option<String>,
    action: Option<String>,
    origin: Option<Origin>,
    scope: Option<Scope>,
    address: Option<Prefix>,
    feed: Option<String>,
    #[serde(default)]
    search: String,
    /// Lists a local rule and its global copy as one row.
    #[serde(default)]
    group: bool,
}

impl ListParameters {
    fn build_terms(&self, reader: &Reader) -> ApiResult<Vec<Term>> {
        if let Some(name) = self
            .action
            .as_deref()
            .filter(|name| !ACTION_NAMES.contains(name))
        {
            let message = format!("action is {name:?}, expected one of {ACTION_NAMES:?}");
            return Err(ErrorCode::InvalidRequest.with_message(message));
        }
        let words: Vec<_> = self.search.split_whitespace().collect();
        if words.len() > MAX_WORD_COUNT {
            let message = format!("search exceeds the limit of {MAX_WORD_COUNT} words");
            return Err(ErrorCode::InvalidRequest.with_message(message));
        }
        let conditions = [
            Term::from_confinement(&reader.confinement),
            self.origin.map(Term::Origin),
            (self.scope == Some(Scope::Global)).then_some(Term::Global),
            self.action.clone().map(Term::Action),
            self.address.map(Term::Address),
            self.feed.clone().map(Term::Feed),
        ];
        let mut terms: Vec<_> = conditions.into_iter().flatten().collect();
        for word in words {
            terms.push(Term::parse_word(word)?);
        }
        Ok(terms)
    }

    /// Returns false only if `list` changes none of the selected rules.
    fn may_select_list(&self, list: &UnfinishedList) -> bool {
        self.scope != Some(Scope::Local)
            && self.origin != Some(Origin::Automatic)
            && (list.changes_allowlist || self.action.as_deref() != Some("allow"))
            && (self.feed.as_deref()).is_none_or(|name| list.feeds.contains(name))
    }

    /// The cursor is the last ID of the previous page. IDs are ordered and never reused, so under
    /// any churn a rule that lives throughout a listing appears exactly once.
    fn parse_cursor(&self) -> ApiResult<Option<RuleId>> {
        let cursor = self.cursor.as_deref().filter(|text| !text.is_empty());
        let after = cursor.map(str::parse::<RuleId>).transpose();
        let after = after
            .map_err(|error| ErrorCode::InvalidRequest.with_message(format!("cursor: {error}")))?;
        Ok(after.max((self.scope == Some(Scope::Local)).then_some(LAST_GLOBAL_ID)))
    }
}

#[derive(Serialize)]
struct RulePage {
    revision: Revision,
    rules: Vec<RuleRow>,
    next_cursor: Option<RuleId>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_unfinished_list: bool,
}

pub(super) async fn list_rules(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    QueryString(parameters): QueryString<ListParameters>,
) -> ApiResult {
    let (after, terms) = (parameters.parse_cursor()?, parameters.build_terms(&reader)?);
    let page_length = get_page_length(parameters.limit, DEFAULT_PAGE_LENGTH, MAX_PAGE_LENGTH);
    let selects_only_local_rules = parameters.scope == Some(Scope::Local)
        || terms
            .iter()
            .any(|term| matches!(term, Term::Id(id) if id.is_local()));
    let is_grouped = parameters.group && !selects_only_local_rules;
    let confinement = reader.confinement;
    let read = api.context.control.read_node(move |node, now| {
        let mut local_ids = HashMap::new();
        for rule in node
            .list_rules(now, Some(LAST_GLOBAL_ID))
            .take_while(|_| is_grouped)
        {
            let copy_id = find_global_copy(node, &rule).filter(|id| {
                node.get_rule(now, *id)
                    .is_some_and(|copy| confinement.includes_rule(&copy.rule))
            });
            local_ids.extend(copy_id.map(|id| (id, rule.rule.decode_id())));
        }
        (local_ids, node.destination_modes().clone())
    });
    let (local_ids, modes) = read.await?;
    // One rule past the page tells whether it is the last.
    let limit = page_length + 1 + local_ids.len();
    let search = || async { Ok(search_rules(&api.context, after, &terms, limit).await?) };
    let ((revision, mut rules), has_unfinished_list) =
        (api.read_between_lists(|list| parameters.may_select_list(list), search)).await?;
    let grouped_ids: HashSet<_> = local_ids.values().collect();
    rules.retain(|entry| !grouped_ids.contains(&entry.rule.decode_id()));
    let (data_plane, modes) = (&*api.context.data_plane, ModeIndex::new(modes));
    let next_cursor = (rules.len() > page_length).then(|| rules[page_length - 1].rule.decode_id());
    let rows = rules.into_iter().take(page_length).map(|entry| {
        let copy_id = local_ids.get(&entry.rule.decode_id()).copied();
        let mut rule = RuleJson::with_counters(entry, data_plane, &modes);
        rule.add_counter(
            copy_id
                .and_then(|id| data_plane.get_rule_counter(id))
                .unwrap_or_default(),
        );
        RuleRow { rule, copy_id }
    });
    let page = RulePage {
        revision,
        rules: rows.collect(),
        next_cursor,
        has_unfinished_list,
    };
    api.listings.build_response(page.rules.len(), page).await
}

/// Asks one server of every site for its local rules.
pub(super) async fn list_fleet_rules(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    QueryString(parameters): QueryString<ListParameters>,
) -> ApiResult {
    let query = PeerQuery::LocalRules(parameters.build_terms(&reader)?);
    let page_length = get_page_length(parameters.limit, DEFAULT_PAGE_LENGTH, DEFAULT_PAGE_LENGTH);
    let query_site = |site| api.fleet.query_site::<String>(site, None, query.clone());
    let mut answers = api.fleet.map_sites(query_site).await?;
    let (mut rules, mut unreachable_sites, mut is_truncated) = (BTreeMap::new(), Vec::new(), false);
    while let Some((site_name, answer)) = answers.next().await {
        let Ok(Ok(rows)) = answer.map(|text| serde_json::from_str::<Vec<Map<_, _>>>(&text)) else {
            unreachable_sites.push(site_name);
            continue;
        };
        is_truncated |= rows.len() >= MAX_REPORTED_RULES;
        for (index, mut row) in rows.into_iter().enumerate() {
            row.insert("site_name".to_owned(), site_name.clone().into());
            rules.insert((index, site_name.clone()), row);
        }
        while rules.len() > page_length {
            is_truncated = rules.pop_last().is_some();
        }
    }
    let (rule_count, rules) = (rules.len(), rules.into_values().collect::<Value>());
    let body = json!({"rules": rules, "is_truncated": is_truncated, "unreachable_sites": unreachable_sites});
    api.listings.build_response(rule_count, body).await
}

pub(super) async fn get_rule(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    _: NoParameters,
    PathSegments(id): PathSegments<String>,
) -> ApiResult<Json<RuleJson>> {
    let rule_id = parse_rule_id(&id)?;
    let rule = find_rule(&api, rule_id).await?;
    let rule = rule.filter(|rule| reader.confinement.includes_rule(rule.get_encoded_rule()));
    let mut rule = rule.ok_or_else(|| {
        ErrorCode::NotFound.with_message(format!("rule {id} is unknown or has ended"))
    })?;
    if !rule_id.is_local() && rule.get_encoded_rule().decode_origin() == Origin::Automatic {
        // The filter counts a packet for only one rule, which may be the local copy.
        let read = api.context.control.read_node(move |node, now| {
            let mut local_rules = node.list_rules(now, Some(LAST_GLOBAL_ID));
            let copy = local_rules.find(|rule| find_global_copy(node, rule) == Some(rule_id));
            copy.map(|copy| copy.rule.decode_id())
        });
        let counter = (read.await?).and_then(|id| api.context.data_plane.get_rule_counter(id));
        rule.add_counter(counter.unwrap_or_default());
    }
    Ok(Json(rule))
}

pub(super) async fn find_rule(api: &Api, id: RuleId) -> ApiResult<Option<RuleJson>> {
    let (rule, modes) = api
        .context
        .control
        .call_node(move |node, now| (node.get_rule(now, id), node.destination_modes().clone()))
        .await?;
    Ok(rule.map(|rule| {
        RuleJson::with_counters(rule, &*api.context.data_plane, &ModeIndex::new(modes))
    }))
}
