//! The status of this server, of a site's servers and of the fleet.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Extension, State};
use axum::response::IntoResponse;
use flooddrop_config::DirectorySite;
use flooddrop_core::{Role, ServerId, convert_to_millis};
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_runtime::{AlertCode, TRAFFIC_INTERVAL};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::error::{ApiResult, ErrorCode};
use super::parameters::{NoParameters, PathSegments, QueryString};
use super::reader::Reader;
use super::state::Api;
use super::tokens::describe_token;
use crate::fleet::FleetSummary;
use crate::query::{PeerQuery, ServerReport};
use crate::victims::merge_victims;

pub(super) async fn get_status(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    _: NoParameters,
) -> ApiResult {
    let status = api.responder.collect_status().await?;
    let Some(token) = reader.get_confined_token() else {
        return Ok(Json(status).into_response());
    };
    // A client must know that a diverged server's rules are not the log's.
    let alerts = status
        .alerts
        .iter()
        .filter(|alert| alert.code == AlertCode::LogDiverged.name());
    let body = json!({
        "ready": status.ready,
        "revision": status.revision,
        "log_connected": status.log_connected,
        "log_age_ms": status.log_age_ms,
        "site": status.site,
        "site_name": status.site_name,
        "last_event_sequence": status.last_event_sequence,
        "alerts": alerts.collect::<Vec<_>>(),
        "token": describe_token(token),
    });
    Ok(Json(body).into_response())
}

/// Passes through the control and enforcer threads, so that a stuck one fails the probe.
pub(super) async fn check_health(State(api): State<Arc<Api>>) -> ApiResult<Json<Value>> {
    api.context.control.call_node(|_, _| ()).await?;
    Ok(Json(json!({"healthy": true})))
}

pub(super) async fn check_readiness(State(api): State<Arc<Api>>) -> ApiResult<Json<Value>> {
    if api
        .context
        .control
        .call_node(|node, _| node.is_ready())
        .await?
    {
        Ok(Json(json!({"ready": true})))
    } else {
        Err(ErrorCode::Unavailable
            .with_message("this server has not yet confirmed that its rules are current"))
    }
}

pub(super) async fn list_victims(
    State(api): State<Arc<Api>>,
    _: NoParameters,
) -> ApiResult<Json<Value>> {
    let (mut victims, mut unreachable_sites) = (Vec::new(), Vec::new());
    for (site, result) in api.fleet.collect_reports().await?.iter_sites() {
        match result {
            Ok(report) => victims.extend_from_slice(&report.victims),
            Err(_) => unreachable_sites.push(site.name.clone()),
        }
    }
    let body = json!({"victims": merge_victims(victims), "unreachable_sites": unreachable_sites});
    Ok(Json(body))
}

pub(super) async fn get_fleet(State(api): State<Arc<Api>>, _: NoParameters) -> ApiResult {
    Ok(Json(FleetSummary::new(&api.fleet.collect_reports().await?)).into_response())
}

#[derive(Serialize)]
struct ServerView<'a> {
    server: ServerId,
    name: &'a str,
    reachable: bool,
    error: Option<String>,
    #[serde(flatten)]
    report: Option<ServerReport>,
}

pub(super) async fn get_site(
    State(api): State<Arc<Api>>,
    _: NoParameters,
    PathSegments(name): PathSegments<String>,
) -> ApiResult<Json<Value>> {
    let site = api.fleet.find_site(&name).await?;
    let results = join_all(
        site.iter_endpoints(Role::Agent)
            .map(|endpoint| api.fleet.query_server(endpoint, &PeerQuery::Server)),
    )
    .await;
    let hosts = site.hosts.iter().filter(|host| host.role == Role::Agent);
    let servers = hosts.zip(results).map(|(host, result)| ServerView {
        server: host.server,
        name: &host.name,
        reachable: result.is_ok(),
        error: result.as_ref().err().map(ToString::to_string),
        report: result.ok(),
    });
    Ok(Json(
        json!({"site": site.id, "name": site.name, "servers": servers.collect::<Vec<_>>()}),
    ))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SiteParameters {
    pub(super) site: Option<String>,
}

#[derive(Serialize)]
struct DirectoryView<'a> {
    sites: &'a [DirectorySite],
}

pub(super) async fn get_directory(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    QueryString(parameters): QueryString<SiteParameters>,
) -> ApiResult {
    let build_response = |sites: &[DirectorySite]| {
        if !reader.confinement.is_confined() {
            return Json(DirectoryView { sites }).into_response();
        }
        let sites = sites
            .iter()
            .map(|site| json!({"id": site.id, "name": site.name}));
        Json(json!({"sites": sites.collect::<Value>()})).into_response()
    };
    Ok(match &parameters.site {
        Some(name) => build_response(&api.fleet.select_sites(name).await?),
        None => build_response(&api.fleet.get_directory().await?.sites),
    })
}

/// Sums the sites' series by the age of each point, so their wall clocks need not agree.
pub(super) async fn get_traffic(
    State(api): State<Arc<Api>>,
    QueryString(parameters): QueryString<SiteParameters>,
) -> ApiResult<Json<Value>> {
    let selected_site = match &parameters.site {
        Some(name) => Some(api.fleet.find_site(name).await?.id),
        None => None,
    };
    let reports = api.fleet.collect_reports().await?;
    let series: Vec<_> = reports
        .iter_sites()
        .filter(|(site, _)| selected_site.is_none_or(|id| id == site.id))
        .filter_map(|(_, result)| Some(&result.as_ref().ok()?.traffic))
        .collect();
    // A restarted server lacks its site's earlier points, so a sum of those would be too low.
    let point_count = series.iter().map(|points| points.len()).min().unwrap_or(0);
    let [mut passed_pps, mut dropped_pps] = [(); 2].map(|()| vec![0_u64; point_count]);
    for points in series {
        for (age, point) in points[..point_count].iter().enumerate() {
            passed_pps[age] = passed_pps[age].saturating_add(point.passed_pps);
            dropped_pps[age] = dropped_pps[age].saturating_add(point.dropped_pps);
        }
    }
    passed_pps.reverse();
    dropped_pps.reverse();
    Ok(Json(json!({
        "end_unix_ms": read_system_unix_ms(),
        "interval_ms": convert_to_millis(TRAFFIC_INTERVAL),
        "passed_pps": passed_pps,
        "dropped_pps": dropped_pps,
    })))
}
