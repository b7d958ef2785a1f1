//! Overrides of this server or its site, which work without the log.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use flooddrop_core::Action;
use flooddrop_node::{Override, OverrideError, OverrideScope, OverrideTarget};
use futures_util::future::join_all;
use serde_json::{Value, json};

use super::auth::OperatorRequest;
use super::error::{ApiError, ApiResult, ErrorCode};
use super::parameters::{NoParameters, PathSegments};
use super::state::Api;
use crate::history::{Note, Subject};
use crate::query::PeerQuery;

const ALL_TARGET: &str = "all";
const TRUST_DISK_TARGET: &str = "trust-disk";

impl From<OverrideError> for ApiError {
    fn from(error: OverrideError) -> Self {
        match error {
            OverrideError::UnknownRule(_) | OverrideError::NotSet => {
                ErrorCode::NotFound.with_message(error)
            }
            OverrideError::Limit => ErrorCode::RuleLimit.with_message(error),
            _ => ErrorCode::InvalidRequest.with_message(error),
        }
    }
}

fn parse_target(segment: &str) -> ApiResult<OverrideTarget> {
    match segment {
        ALL_TARGET => Ok(OverrideTarget::DisableAll),
        TRUST_DISK_TARGET => Ok(OverrideTarget::TrustDisk),
        _ => segment.parse().map(OverrideTarget::DisableRule).map_err(|_| {
            ErrorCode::NotFound.with_message(format!("the override target is {segment:?}, expected {ALL_TARGET}, {TRUST_DISK_TARGET} or a rule ID"))
        }),
    }
}

fn format_target(target: OverrideTarget) -> String {
    match target {
        OverrideTarget::DisableAll => ALL_TARGET.to_owned(),
        OverrideTarget::TrustDisk => TRUST_DISK_TARGET.to_owned(),
        OverrideTarget::DisableRule(id) => id.to_string(),
    }
}

fn convert_to_json(entry: &Override) -> Value {
    json!({
        "scope": entry.scope,
        "target": format_target(entry.target),
        "match": entry.matcher,
        "author": entry.author,
        "created_at_unix_ms": entry.created_at_unix_ms,
    })
}

async fn build_override_list(api: &Api) -> ApiResult<Json<Value>> {
    let overrides: Vec<_> = api
        .context
        .control
        .call_node(|node, _| node.iter_overrides().cloned().collect())
        .await?;
    Ok(Json(
        json!({"overrides": overrides.iter().map(convert_to_json).collect::<Value>()}),
    ))
}

/// The change is in force even if the disk has failed, and `is_durable` is then false.
async fn build_change_reply(api: &Api) -> ApiResult<Json<Value>> {
    let mut reply = build_override_list(api).await?;
    reply["is_durable"] = api.context.writes.wait_for_overrides().await.into();
    Ok(reply)
}

pub(super) async fn list_overrides(
    State(api): State<Arc<Api>>,
    _: NoParameters,
) -> ApiResult<Json<Value>> {
    build_override_list(&api).await
}

/// An override stops dropping, so it has no effect on an allowlist entry.
async fn refuse_allowlist_entry(api: &Api, target: OverrideTarget) -> ApiResult<()> {
    let OverrideTarget::DisableRule(id) = target else {
        return Ok(());
    };
    let action = api
        .context
        .control
        .call_node(move |node, _| Some(node.log_state().rules().get(id)?.decode_match().0));
    if action.await? == Some(Action::Allow) {
        return Err(ErrorCode::InvalidRequest.with_message(format!(
            "{id} is an allowlist entry, which no override disables; withdraw it"
        )));
    }
    Ok(())
}

pub(super) async fn set_override(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    PathSegments((scope, target)): PathSegments<(OverrideScope, String)>,
) -> ApiResult<Json<Value>> {
    let (target, author) = (parse_target(&target)?, operator.author.clone());
    refuse_allowlist_entry(&api, target).await?;
    api.context
        .control
        .call_node(move |node, now| node.set_override(now, scope, target, author))
        .await??;
    record_change(&api, operator, "set", scope, target);
    build_change_reply(&api).await
}

pub(super) async fn clear_override(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    PathSegments((scope, target)): PathSegments<(OverrideScope, String)>,
) -> ApiResult<Json<Value>> {
    let target = parse_target(&target)?;
    api.context
        .control
        .call_node(move |node, now| node.clear_override(now, scope, target))
        .await??;
    record_change(&api, operator, "cleared", scope, target);
    build_change_reply(&api).await
}

/// The reply does not wait for the history, because an override must work with a stalled disk.
fn record_change(
    api: &Arc<Api>,
    operator: OperatorRequest,
    verb: &str,
    scope: OverrideScope,
    target: OverrideTarget,
) {
    let message =
        format!("{verb} the {scope:?} override of {}", format_target(target)).to_lowercase();
    tracing::warn!(
        user = operator.author.user.as_deref(),
        reason = operator.author.reason.as_deref(),
        "{message}"
    );
    let rule_id = if let OverrideTarget::DisableRule(id) = target {
        Some(id)
    } else {
        None
    };
    let note = Note {
        rule_id,
        author: Some(operator.author),
        ..Note::new("override", message)
    };
    let (history, note) = (Arc::clone(&api.responder.history), Box::new(note));
    // An archiver may answer a search of this server's history, so it needs a server's override too.
    let mut peer_note = note.clone();
    if scope == OverrideScope::Server {
        peer_note.message = format!("{} on {}", note.message, api.context.config.node.name);
    }
    let query = PeerQuery::RecordOverride(peer_note);
    tokio::spawn(send_to_members(Arc::clone(api), query));
    tokio::spawn(async move { history.append_subject(Subject::Note(note)).await });
}

/// A search of a site's history asks any one of its servers, so each needs the entry.
pub(super) async fn send_to_members(api: Arc<Api>, query: PeerQuery) {
    let members = api
        .context
        .control
        .read_node(|node, _| node.members().to_vec());
    let mut members = members.await.unwrap_or_default();
    members.retain(|member| member.identity != api.context.config.node.identity);
    let queries = members
        .iter()
        .map(|member| api.fleet.query_server::<bool>(*member, &query));
    if join_all(queries).await.iter().any(Result::is_err) {
        tracing::warn!(
            "some servers of the site lack the history entry of an override or a capture"
        );
    }
}
