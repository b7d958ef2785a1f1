//! The HTTP API. `docs/api.md` is the reference.

mod admission;
mod assets;
mod attacks;
mod auth;
mod blackholes;
mod body;
mod breadth;
mod error;
mod events;
mod feature_level;
mod hosts;
mod imports;
mod inspection;
mod log_state;
mod metrics;
mod overrides;
mod packets;
mod parameters;
mod policy;
mod reader;
mod remote_rules;
mod report;
mod response;
mod rule_body;
mod rule_reads;
mod rule_writes;
mod sets;
mod site_metrics;
mod snapshot;
mod state;
mod status;
mod tokens;
mod upstream;

use std::sync::Arc;

use axum::extract::Request;
use axum::routing::{delete, get, post, put};
use axum::{Router, middleware};
use flooddrop_net::serve_http;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use self::error::{ApiError, ErrorCode};
use self::state::Api;
use crate::fleet::{FleetClient, Responder};

/// Never returns.
pub(crate) async fn serve_api(listener: TcpListener, responder: Arc<Responder>) {
    let context = Arc::clone(&responder.context);
    let is_tls = context.config.node.is_api_tls();
    let tls_config = is_tls.then(|| context.network.get_api_tls_config());
    let api = Api {
        context,
        fleet: FleetClient::new(Arc::clone(&responder)),
        responder,
        listings: response::ListingStreamer::new(),
        snapshots: snapshot::SnapshotCache::default(),
        inspection_permits: inspection::InspectionPermits::default(),
        large_body_permits: Arc::new(Semaphore::new(body::MAX_LARGE_BODIES)),
    };
    serve_http(listener, tls_config, build_router(Arc::new(api))).await;
}

fn build_router(api: Arc<Api>) -> Router {
    Router::new()
        .route(
            "/v1/rules",
            get(rule_reads::list_rules).post(rule_writes::create_rule),
        )
        .route(
            "/v1/rules/{id}",
            get(rule_reads::get_rule)
                .put(rule_writes::update_rule)
                .delete(rule_writes::withdraw_rule),
        )
        .route("/v1/rules/import", post(imports::import_rules))
        .route("/v1/rules/batch", post(rule_writes::run_batch))
        .route("/v1/rules/dry-run", post(packets::estimate_rule))
        .route("/v1/feeds", get(imports::list_feeds))
        .route(
            "/v1/feeds/{name}",
            put(imports::replace_feed).delete(imports::remove_feed),
        )
        .route(
            "/v1/tokens",
            get(tokens::list_tokens).post(tokens::create_token),
        )
        .route("/v1/tokens/{name}", delete(tokens::revoke_token))
        .route(
            "/v1/feature-level",
            get(feature_level::get_feature_level).put(feature_level::raise_feature_level),
        )
        .route("/v1/classify", post(packets::classify_packets))
        .route("/v1/explain", post(packets::explain_packet))
        .route("/v1/top", post(inspection::measure_top))
        .route("/v1/captures", post(inspection::capture_packets))
        .route("/v1/report", report::build_route())
        .route("/v1/events", get(events::list_events))
        .route("/v1/history", get(events::search_history))
        .route("/v1/attacks", get(attacks::list_attacks))
        .route("/v1/attacks/{id}", get(attacks::get_attack))
        .route("/v1/attacks/{id}/pcap", get(attacks::export_evidence))
        .route(
            "/v1/policy",
            get(policy::get_policy).put(policy::replace_policy),
        )
        .route("/v1/overrides", get(overrides::list_overrides))
        .route(
            "/v1/overrides/{scope}/{target}",
            put(overrides::set_override).delete(overrides::clear_override),
        )
        .route(
            "/v1/suppressions",
            get(log_state::list_suppressions).delete(log_state::clear_all_suppressions),
        )
        .route(
            "/v1/suppressions/{id}",
            delete(log_state::clear_suppression),
        )
        .route("/v1/sets", get(sets::list_sets))
        .route(
            "/v1/sets/{name}",
            get(sets::read_addresses)
                .put(sets::replace_set)
                .delete(sets::remove_set),
        )
        .route("/v1/blackholes", get(blackholes::list_blackholes))
        .route(
            "/v1/blackholes/{address}",
            put(blackholes::add_blackhole).delete(blackholes::remove_blackhole),
        )
        .route("/v1/revocations", get(log_state::list_revocations))
        .route(
            "/v1/revocations/{host}",
            put(log_state::revoke_server).delete(log_state::reinstate_server),
        )
        .route("/v1/log/adopt", post(log_state::adopt_log))
        .route("/v1/status", get(status::get_status))
        .route("/v1/fleet", get(status::get_fleet))
        .route("/v1/fleet/rules", get(rule_reads::list_fleet_rules))
        .route("/v1/fleet/victims", get(status::list_victims))
        .route("/v1/fleet/sites/{site}", get(status::get_site))
        .route("/v1/upstream", get(upstream::get_upstream))
        .route("/v1/directory", get(status::get_directory))
        .route("/v1/traffic", get(status::get_traffic))
        .route("/metrics", get(metrics::get_metrics))
        .route("/metrics/site", get(site_metrics::get_site_metrics))
        .route("/healthz", get(status::check_health))
        .route("/readyz", get(status::check_readiness))
        .merge(hosts::build_router())
        .merge(assets::build_router())
        .fallback(async |request| refuse_route(ErrorCode::NotFound, &request))
        .method_not_allowed_fallback(async |request| {
            refuse_route(ErrorCode::MethodNotAllowed, &request)
        })
        .layer(middleware::from_fn_with_state(
            Arc::clone(&api),
            auth::require_token,
        ))
        .layer(middleware::from_fn(admission::refuse_routine_request))
        .layer(middleware::map_request(body::drain_unread_body))
        .with_state(api)
}

fn refuse_route(code: ErrorCode, request: &Request) -> ApiError {
    code.with_message(format!(
        "there is no {} {}; /openapi.json lists the requests",
        request.method(),
        request.uri().path()
    ))
}
