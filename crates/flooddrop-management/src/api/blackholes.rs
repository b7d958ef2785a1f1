//! Blackholes: addresses to which the sites' routers drop all traffic.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use flooddrop_log::Operation;
use serde::Deserialize;
use serde_json::{Value, json};

use super::auth::OperatorRequest;
use super::body::JsonBody;
use super::error::{ApiResult, ErrorCode};
use super::parameters::{NoParameters, PathSegments};
use super::rule_body::Ttl;
use super::state::Api;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BlackholeBody {
    ttl_s: Ttl,
}

fn parse_address(text: &str) -> ApiResult<IpAddr> {
    text.parse().map_err(|_| {
        ErrorCode::InvalidRequest
            .with_message(format!("address {text:?} is not one IPv4 or IPv6 address"))
    })
}

pub(super) async fn list_blackholes(
    State(api): State<Arc<Api>>,
    _: NoParameters,
) -> ApiResult<Json<Value>> {
    api.require_log_state().await?;
    let control = &api.context.control;
    let blackholes = control
        .call_node(|node, _| node.log_state().blackholes().clone())
        .await?;
    let unix_ms = api.context.config.node.emulation.read_unix_ms();
    let live = blackholes
        .values()
        .filter(|blackhole| blackhole.is_live(unix_ms));
    let items = live.map(|blackhole| {
        json!({
            "address": blackhole.address,
            "created_at_unix_ms": blackhole.created_at_unix_ms,
            "expires_at_unix_ms": blackhole.expires_at_unix_ms,
            "author": blackhole.author,
        })
    });
    Ok(Json(json!({"blackholes": items.collect::<Value>()})))
}

pub(super) async fn add_blackhole(
    operator: OperatorRequest,
    PathSegments(address): PathSegments<String>,
    JsonBody(body): JsonBody<BlackholeBody>,
) -> ApiResult<Json<Value>> {
    let operation = Operation::AddBlackhole {
        address: parse_address(&address)?,
        ttl: body.ttl_s.0,
    };
    Ok(Json(
        json!({"revision": operator.save_operation(operation).await?.revision}),
    ))
}

pub(super) async fn remove_blackhole(
    operator: OperatorRequest,
    PathSegments(address): PathSegments<String>,
) -> ApiResult<Json<Value>> {
    let operation = Operation::RemoveBlackhole(parse_address(&address)?);
    Ok(Json(
        json!({"revision": operator.save_operation(operation).await?.revision}),
    ))
}
