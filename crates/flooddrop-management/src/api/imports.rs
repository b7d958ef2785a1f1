//! Lists of rules: imports, which add them, and feeds, which replace their previous list.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Extension, State};
use axum::http::{HeaderMap, StatusCode};
use flooddrop_core::{Action, FeatureLevel, Origin};
use flooddrop_log::{
    Effect, FeedChangeCounts, Operation, Outcome, Refusal, RuleSpec, check_feed_name,
    merge_feed_entries,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::auth::OperatorRequest;
use super::body::{JsonBody, ObjectList};
use super::error::{ApiResult, ErrorCode};
use super::parameters::{NoParameters, PathSegments};
use super::policy::parse_fingerprint;
use super::reader::Reader;
use super::rule_body::{
    RuleBody, build_rule_request, check_breadth, queue_rule_request, resolve_rules, save_rules,
};
use super::state::Api;
use super::tokens::count_token_rules;
use crate::blocking::run_blocking;

/// The most entries of a feed. The body of an import holds fewer.
const MAX_LIST_LENGTH: usize = 1_000_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RuleListBody {
    rules: ObjectList<RuleBody, MAX_LIST_LENGTH>,
    #[serde(default)]
    dry_run: bool,
}

/// Returns the outcome that [`save_rules`] would have, by this server's copy of the log's state.
async fn simulate_rules(
    api: &Api,
    operator: &OperatorRequest,
    operation: Result<Operation, Refusal>,
) -> ApiResult<Outcome> {
    let mut request = build_rule_request(operator, operation);
    operator.reader.check_specs(&request.operation)?;
    check_breadth(api, &mut request).await?;
    match request.preconditions.refusal {
        Some(refusal) => Err(refusal.into()),
        None => Ok(operator.simulate_operation(request.operation).await??),
    }
}

/// `feed_names` has the feed of each of `specs`.
fn build_import(
    specs: Vec<RuleSpec>,
    feed_names: Vec<Option<Arc<str>>>,
) -> Result<Operation, Refusal> {
    if feed_names.iter().all(Option::is_none) {
        return Ok(Operation::Import(specs));
    }
    let (mut rules, mut feeds) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (spec, name) in specs.into_iter().zip(feed_names) {
        name.map_or(&mut rules, |name| feeds.entry(name).or_default())
            .push(spec);
    }
    for entries in feeds.values_mut() {
        *entries = merge_feed_entries(std::mem::take(entries))?;
    }
    Ok(Operation::ImportWithFeeds { rules, feeds })
}

pub(super) async fn import_rules(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    headers: HeaderMap,
    JsonBody(list): JsonBody<RuleListBody>,
) -> ApiResult<(StatusCode, Json<Value>)> {
    let mut rules = list.rules.0;
    let mut rule_count = rules.len();
    let feed_names = rules.iter_mut().map(|rule| rule.0.feed.take()).collect();
    let specs = resolve_rules(&api, rules).await?;
    let operation = specs.and_then(|specs| build_import(specs, feed_names));
    if list.dry_run {
        let token = operator.reader.token.clone();
        let free_rule_count = api.scan_log_state(move |state| {
            let (mut total_count, mut operator_count) = (0, 0);
            for rule in state
                .rules()
                .iter()
                .filter(|rule| rule.decode_match().0 != Action::Allow)
            {
                total_count += 1;
                operator_count += usize::from(rule.decode_origin() == Origin::Operator);
            }
            let policy = state.policy();
            let free_count = (policy.rule_limit as usize).saturating_sub(total_count);
            let token = token.filter(|_| state.feature_level() >= FeatureLevel::V4);
            let free_quota = token.and_then(|token| {
                let quota = token.spec.get_rule_quota()? as usize;
                let count = count_token_rules(state).remove(&token.spec.name);
                Some(quota.saturating_sub(count.unwrap_or(0)))
            });
            free_count.min(free_quota.unwrap_or(usize::MAX)).min(
                policy
                    .get_operator_rule_limit()
                    .saturating_sub(operator_count),
            )
        });
        let free_rule_count = free_rule_count.await?;
        let specs = operation.iter().flat_map(Operation::iter_specs);
        let exceeds_limit =
            specs.filter(|spec| spec.action != Action::Allow).count() > free_rule_count;
        match simulate_rules(&api, &operator, operation).await {
            // `free_rule_count` reports this, so that a caller can judge a list of several parts.
            Err(error) if error.code == ErrorCode::RuleLimit && exceeds_limit => {}
            result => _ = result?,
        }
        let body = json!({"rule_count": rule_count, "free_rule_count": free_rule_count});
        return Ok((StatusCode::OK, Json(body)));
    }
    let mut request = build_rule_request(&operator, operation);
    request.preconditions.fingerprint = parse_fingerprint(&headers, "import");
    let outcome = queue_rule_request(&api, &operator, request).await?.await?;
    if let Effect::Imported(created_count) = outcome.effect {
        rule_count = created_count;
    }
    let first_id = outcome.rule.map(|(id, _)| id);
    let body =
        json!({"first_id": first_id, "rule_count": rule_count, "revision": outcome.revision});
    Ok((StatusCode::CREATED, Json(body)))
}

pub(super) async fn list_feeds(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    _: NoParameters,
) -> ApiResult<Json<Value>> {
    api.require_log_state().await?;
    let list_feeds = || {
        let confinement = reader.confinement.clone();
        api.scan_log_state(move |state| state.list_feeds(|rule| confinement.includes_rule(rule)))
    };
    let (feeds, has_unfinished_list) =
        (api.read_between_lists(|list| !list.feeds.is_empty(), list_feeds)).await?;
    let mut body = json!({"feeds": feeds});
    if has_unfinished_list {
        body["has_unfinished_list"] = true.into();
    }
    Ok(Json(body))
}

pub(super) async fn replace_feed(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    PathSegments(name): PathSegments<Arc<str>>,
    JsonBody(list): JsonBody<RuleListBody>,
) -> ApiResult<Json<Value>> {
    check_feed_name(&name)?;
    if list.rules.0.is_empty() {
        return Err(ErrorCode::InvalidRequest.with_message(format!(
            "the list is empty, as after a failed download; to end the rules of feed {name}, remove the feed"
        )));
    }
    let rule_count = list.rules.0.len();
    let rules = resolve_rules(&api, list.rules.0).await?;
    // A million entries take a second, for which no other request may wait.
    let rules = run_blocking(move || rules.and_then(merge_feed_entries)).await;
    let operation = rules.map(|rules| Operation::ReplaceFeed { name, rules });
    if !list.dry_run {
        return Ok(build_feed_reply(
            rule_count,
            save_rules(&api, &operator, operation).await?,
        ));
    }
    let changes = get_feed_changes(simulate_rules(&api, &operator, operation).await?);
    Ok(Json(json!({"rule_count": rule_count, "changes": changes})))
}

pub(super) async fn remove_feed(
    operator: OperatorRequest,
    PathSegments(name): PathSegments<Arc<str>>,
) -> ApiResult<Json<Value>> {
    check_feed_name(&name)?;
    let operation = Operation::ReplaceFeed {
        name: Arc::clone(&name),
        rules: Vec::new(),
    };
    let reply = build_feed_reply(0, operator.save_operation(operation).await?);
    if reply["changes"]["removed"] == 0 {
        return Err(ErrorCode::NotFound.with_message(format!("no feed is named {name}")));
    }
    Ok(reply)
}

const fn get_feed_changes(outcome: Outcome) -> Option<FeedChangeCounts> {
    match outcome.effect {
        Effect::FeedReplaced(changes) => Some(changes),
        _ => None,
    }
}

fn build_feed_reply(rule_count: usize, outcome: Outcome) -> Json<Value> {
    let changes = get_feed_changes(outcome);
    Json(json!({"rule_count": rule_count, "changes": changes, "revision": outcome.revision}))
}
