//! Blackholes: addresses to which the sites' routers drop all traffic.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Extension, State};
use flooddrop_log::Operation;
use serde::Deserialize;
use serde_json::{Value, json};

use super::auth::OperatorRequest;
use super::body::JsonBody;
use super::error::{ApiResult, ErrorCode};
use super::parameters::{NoParameters, PathSegments};
use super::reader::Reader;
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
    Extension(reader): Extension<Reader>,
    _: NoParameters,
) -> ApiResult<Json<Value>> {
    api.require_log_state().await?;
    let control = &api.context.control;
    let blackholes = control
        .call_node(|node, _| node.log_state().blackholes().clone())
        .await?;
    let unix_ms = api.context.config.node.emulation.read_unix_ms();
    let live = blackholes.values().filter(|blackhole| {
        blackhole.is_live(unix_ms)
            && reader
                .confinement
                .includes_destination(blackhole.address.into())
    });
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
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    PathSegments(address): PathSegments<String>,
    JsonBody(body): JsonBody<BlackholeBody>,
) -> ApiResult<Json<Value>> {
    let (address, ttl) = (parse_address(&address)?, body.ttl_s.0);
    let outcome = operator
        .save_operation(Operation::AddBlackhole { address, ttl })
        .await?;
    let mode = (api.context.control)
        .call_node(move |node, _| node.destination_modes().get_mode(&address.into()));
    Ok(Json(
        json!({"revision": outcome.revision, "mode": mode.await?}),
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
