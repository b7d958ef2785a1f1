//! Named tokens. The agent that creates one returns its secret once, and the log holds only a
//! verifier.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use flooddrop_core::Prefix;
use flooddrop_log::{
    Effect, LogState, NamedToken, Operation, TokenAccess, TokenSpec, TokenVerifier,
    compute_fingerprint,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::auth::OperatorRequest;
use super::body::JsonBody;
use super::error::{ApiResult, ErrorCode};
use super::parameters::{NoParameters, PathSegments};
use super::rule_body::Ttl;
use super::state::Api;

const DEFAULT_TTL: Duration = Duration::from_hours(90 * 24);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TokenBody {
    name: Arc<str>,
    access: TokenAccess,
    prefixes: Option<Vec<Prefix>>,
    ttl_s: Option<Ttl>,
    rule_quota: Option<u32>,
}

pub(super) async fn create_token(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    JsonBody(body): JsonBody<TokenBody>,
) -> ApiResult<(StatusCode, Json<Value>)> {
    if body.prefixes.as_ref().is_some_and(Vec::is_empty) {
        return Err(ErrorCode::InvalidRequest.with_message(
            "prefixes is empty; omit it for a token without a limit on destinations",
        ));
    }
    let nonce = rand::random();
    let mut secret = operator.derive_token_secret(nonce).unwrap_or_else(|| {
        let [high, low]: [u128; 2] = rand::random();
        format!("{high:032x}{low:032x}")
    });
    let ttl = body.ttl_s.map_or(DEFAULT_TTL, |ttl| ttl.0);
    let spec = TokenSpec {
        name: Arc::clone(&body.name),
        verifier: TokenVerifier::from_secret(&secret),
        access: body.access,
        prefixes: body.prefixes.unwrap_or_default(),
        ttl: Some(ttl),
        rule_quota: body.rule_quota,
    };
    spec.validate()?;
    // It covers the operator's token too, since another one would derive another secret.
    let mut fingerprint = compute_fingerprint(&(
        &spec.name,
        spec.access,
        &spec.prefixes,
        ttl,
        operator.derive_token_secret([0; 16]),
    ));
    if let Some(quota) = spec.rule_quota {
        fingerprint = compute_fingerprint(&(fingerprint, quota));
    }
    let rule_quota = spec.get_rule_quota();
    let mut request = operator.build_request(Operation::CreateToken(spec));
    request.preconditions.fingerprint = Some(fingerprint);
    request.preconditions.token_nonce = Some(nonce);
    let outcome = operator.queue_request(request).await.await?;
    api.snapshots.invalidate_snapshot().await;
    if let Effect::TokenCreated(first_nonce) = outcome.effect {
        secret = operator.derive_token_secret(first_nonce).unwrap_or(secret);
    }
    let revision = outcome.revision;
    let reply = json!({"name": body.name, "token": secret, "ttl_s": ttl.as_secs(), "rule_quota": rule_quota, "revision": revision});
    Ok((StatusCode::CREATED, Json(reply)))
}

pub(super) async fn list_tokens(
    State(api): State<Arc<Api>>,
    _: NoParameters,
) -> ApiResult<Json<Value>> {
    api.require_log_state().await?;
    let tokens = api.scan_log_state(|state| {
        let rule_counts = count_token_rules(state);
        let views = state.tokens().iter().map(|(name, token)| {
            let mut view = describe_token(token);
            view["rule_count"] = rule_counts.get(name).copied().unwrap_or(0).into();
            view["author"] = json!(token.author);
            view
        });
        views.collect::<Value>()
    });
    Ok(Json(json!({"tokens": tokens.await?})))
}

pub(super) fn describe_token(token: &NamedToken) -> Value {
    json!({
        "name": token.spec.name,
        "access": token.spec.access,
        "prefixes": token.spec.prefixes,
        "rule_quota": token.spec.get_rule_quota(),
        "created_at_unix_ms": token.created_at_unix_ms,
        "expires_at_unix_ms": token.get_expiry_unix_ms(),
    })
}

/// Counts the live rules that each named token wrote last. It decodes every rule.
pub(super) fn count_token_rules(state: &LogState) -> HashMap<Arc<str>, usize> {
    let mut counts = HashMap::new();
    for name in state
        .rules()
        .iter()
        .filter_map(|rule| rule.decode().author.token)
    {
        *counts.entry(name).or_default() += 1;
    }
    counts
}

pub(super) async fn revoke_token(
    operator: OperatorRequest,
    PathSegments(name): PathSegments<Arc<str>>,
) -> ApiResult<Json<Value>> {
    let revision = operator.save_setting(Operation::RevokeToken(name)).await?;
    Ok(Json(json!({"revision": revision})))
}
