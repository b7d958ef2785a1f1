//! The log's state besides rules and policy: suppressions, revocations and adoption.

use std::collections::HashSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Extension, State};
use flooddrop_core::{FeatureLevel, Role, ServerId};
use flooddrop_log::{LogState, Operation, RefusalKind, Suppression};
use serde::Serialize;
use serde_json::{Value, json};

use super::auth::OperatorRequest;
use super::error::{ApiResult, ErrorCode};
use super::parameters::{NoParameters, PathSegments, parse_rule_id};
use super::reader::Reader;
use super::response::build_json_response;
use super::state::Api;
use crate::fleet::FleetError;
use crate::history::{Note, Subject};

/// At feature level 1 the log lacks the author of these operations, so this server's history records it.
async fn save_and_reply(
    api: &Api,
    operator: &OperatorRequest,
    operation: Operation,
    description: String,
) -> ApiResult<Json<Value>> {
    let revision = operator.save_operation(operation).await?.revision;
    let level = api
        .context
        .control
        .read_node(|node, _| node.log_state().feature_level());
    if level.await? > FeatureLevel::V1 {
        return Ok(Json(json!({"revision": revision})));
    }
    let note = Note {
        author: Some(operator.author.clone()),
        ..Note::new("request", description)
    };
    let history = Arc::clone(&api.responder.history);
    tokio::spawn(async move { history.append_subject(Subject::Note(Box::new(note))).await });
    Ok(Json(json!({"revision": revision})))
}

#[derive(Serialize)]
struct SuppressionList {
    suppressions: Vec<Suppression>,
}

pub(super) async fn list_suppressions(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    _: NoParameters,
) -> ApiResult {
    api.require_log_state().await?;
    let mut suppressions: Vec<Suppression> = api
        .context
        .control
        .call_node(|node, now| node.list_suppressions(now).collect())
        .await?;
    suppressions.retain(|entry| reader.confinement.includes_match(&entry.matcher));
    Ok(build_json_response(suppressions.len(), SuppressionList { suppressions }).await)
}

pub(super) async fn clear_suppression(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    PathSegments(id): PathSegments<String>,
) -> ApiResult<Json<Value>> {
    let operation = Operation::ClearSuppression(Some(parse_rule_id(&id)?));
    save_and_reply(
        &api,
        &operator,
        operation,
        format!("clear the suppression {id}"),
    )
    .await
}

pub(super) async fn clear_all_suppressions(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
) -> ApiResult<Json<Value>> {
    let operation = Operation::ClearSuppression(None);
    save_and_reply(
        &api,
        &operator,
        operation,
        "clear all suppressions".to_owned(),
    )
    .await
}

pub(super) async fn list_revocations(
    State(api): State<Arc<Api>>,
    _: NoParameters,
) -> ApiResult<Json<Value>> {
    api.require_log_state().await?;
    let servers = api
        .context
        .control
        .call_node(|node, _| node.log_state().revoked_servers().clone())
        .await?;
    let directory = api.fleet.get_directory().await?;
    let describe_server = |server: &ServerId| {
        let name = directory.find_host_name(*server);
        json!({"server": server, "name": name})
    };
    Ok(Json(
        json!({"revocations": servers.iter().map(describe_server).collect::<Value>()}),
    ))
}

/// Returns the server whose name, or else whose number, is `name`. A number need not be in the
/// directory, so that a host can be revoked after it has left the inventory.
async fn resolve_server(api: &Api, name: String) -> ApiResult<ServerId> {
    let (directory, control) = (api.fleet.get_directory().await?, &api.context.control);
    let latest_version = control
        .call_node(|node, _| node.log_state().site_sizes().generation)
        .await?;
    let server = directory.resolve_server(&name, latest_version);
    Ok(server.ok_or(FleetError::UnknownName { kind: "host", name })?)
}

pub(super) async fn revoke_server(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    PathSegments(name): PathSegments<String>,
) -> ApiResult<Json<Value>> {
    let description = format!("revoke the host {name}");
    let (server, node) = (resolve_server(&api, name).await?, &api.context.config.node);
    if server == node.identity.server {
        return Err(ErrorCode::InvalidRequest.with_message(format!(
            "server {server} is this agent; send the request to another one"
        )));
    }
    if node
        .replicas
        .iter()
        .any(|replica| replica.identity.server == server)
    {
        return Err(ErrorCode::InvalidRequest.with_message(format!(
            "server {server} is a {}; only a key rotation excludes one",
            Role::Replica.name()
        )));
    }
    save_and_reply(
        &api,
        &operator,
        Operation::SetRevoked(server, true),
        description,
    )
    .await
}

pub(super) async fn reinstate_server(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    PathSegments(name): PathSegments<String>,
) -> ApiResult<Json<Value>> {
    let description = format!("reinstate the host {name}");
    let operation = Operation::SetRevoked(resolve_server(&api, name).await?, false);
    save_and_reply(&api, &operator, operation, description).await
}

pub(super) async fn adopt_log(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
) -> ApiResult<Json<Value>> {
    let unix_ms = api.context.config.node.emulation.read_unix_ms();
    // A diverged agent adopts only a higher stamp than its own, which a fast clock may have set.
    let control = &api.context.control;
    let read_state = || control.call_node(|node, _| node.log_state().clone_without_rules());
    let previous = read_state().await?;
    let adopted_at_unix_ms = previous.adopted_at_unix_ms();
    let operation = Operation::AdoptLog {
        unix_ms: unix_ms.max(adopted_at_unix_ms.saturating_add(1)),
    };
    let mut reply = save_and_reply(&api, &operator, operation, "adopt the log".to_owned()).await?;
    api.snapshots.invalidate_snapshot().await;
    // `diverged_from` is cleared only by the first tick after the adoption.
    let is_diverged = control.call_node(move |node, now| {
        node.get_status(now).log.diverged_from.is_some()
            && node.log_state().adopted_at_unix_ms() == adopted_at_unix_ms
    });
    if is_diverged.await? {
        return Err(ErrorCode::Unavailable.with_message(
            "the adoption was saved, but this server does not follow the log yet; if it stays diverged, adopt the log again with a new Idempotency-Key",
        ));
    }
    let adopted = read_state().await?;
    let (unrevoked, revoked) = partition_added_tokens(&previous, &adopted);
    reply["restored_tokens"] = json!(unrevoked);
    let (tokens, mut servers) = if adopted.has_diverged_from(&previous.cursor()) {
        let servers = previous.revoked_servers() - adopted.revoked_servers();
        (revoked, Vec::from_iter(servers))
    } else {
        Default::default()
    };
    // Once this server is revoked, it can save nothing more.
    servers.sort_by_key(|server| *server == api.context.config.node.identity.server);
    (reply["revoked_tokens"], reply["revoked_servers"]) = (json!(tokens), json!(servers));
    let revoke_server = |server| Operation::SetRevoked(server, true);
    let revocations = tokens.into_iter().map(Operation::RevokeToken);
    let revocations = revocations.chain(servers.into_iter().map(revoke_server));
    let result = repeat_revocations(&operator, revocations.collect()).await;
    api.snapshots.invalidate_snapshot().await;
    result.map(|()| reply)
}

/// Returns the names of the tokens that only `adopted` has: those that `previous` has lost or never
/// had, and those that it has revoked.
fn partition_added_tokens(
    previous: &LogState,
    adopted: &LogState,
) -> (Vec<Arc<str>>, Vec<Arc<str>>) {
    let unrevoked: HashSet<_> = previous.iter_unrevoked_tokens().collect();
    let added = adopted.tokens().iter().filter(|(name, token)| {
        (previous.tokens().get(*name)).is_none_or(|other| other.spec != token.spec)
    });
    added.map(|(name, _)| Arc::clone(name)).partition(|name| {
        unrevoked.contains(&adopted.tokens()[name].spec.verifier)
            || adopted.is_token_newer(name, previous.cursor().epoch) == Some(true)
    })
}

async fn repeat_revocations(
    operator: &OperatorRequest,
    revocations: Vec<Operation>,
) -> ApiResult<()> {
    let mut replies = Vec::new();
    for revocation in revocations {
        let mut request = operator.build_request(revocation);
        request.idempotency_key = None;
        replies.push(operator.queue_request(request).await);
    }
    for reply in replies {
        // The leader may have revoked the same token meanwhile.
        if let Err(refusal) = reply.await
            && refusal.kind != RefusalKind::NotFound
        {
            return Err(ErrorCode::Unavailable.with_message(format!(
                "the log was adopted, but a revocation that it lacks was not repeated; check /v1/revocations and /v1/tokens: {refusal}"
            )));
        }
    }
    Ok(())
}
