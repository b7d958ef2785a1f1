//! The HTTP API, and the other tasks of its thread. `docs/api.md` is the reference.

mod assets;
mod attacks;
mod auth;
mod body;
mod error;
mod events;
mod log_state;
mod metrics;
mod overrides;
mod packets;
mod parameters;
mod policy;
mod response;
mod rule_reads;
mod rule_writes;
mod status;

use std::sync::Arc;

use axum::extract::Request;
use axum::routing::{delete, get, post, put};
use axum::{Router, middleware};
use flooddrop_config::TokenHashes;
use flooddrop_net::{Connection, bind_tcp, serve_http};
use flooddrop_node::AttackNotification;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc};

use self::error::{ApiError, ErrorCode};
use crate::AgentError;
use crate::agent::bind_address;
use crate::attacks::AttackTracker;
use crate::context::AgentContext;
use crate::fleet::{Fleet, Responder};
use crate::history::History;

/// The state of every handler.
struct Api {
    context: Arc<AgentContext>,
    responder: Arc<Responder>,
    fleet: Fleet,
    token_hashes: TokenHashes,
    large_body_permits: Arc<Semaphore>,
}

pub(crate) struct ApiServer {
    api: Arc<Api>,
    listener: TcpListener,
}

impl ApiServer {
    /// Binds the listener in the current Tokio runtime.
    pub(crate) fn bind(
        context: Arc<AgentContext>,
        history: Arc<History>,
        token_hashes: TokenHashes,
    ) -> Result<Self, AgentError> {
        let listener = bind_address(
            "node.api_address",
            context.config.node.api_address,
            bind_tcp,
        )?;
        let attacks = AttackTracker::new(Arc::clone(&context), Arc::clone(&history));
        let responder = Arc::new(Responder {
            context: Arc::clone(&context),
            history,
            attacks,
        });
        let large_body_permits = Arc::new(Semaphore::new(body::MAX_LARGE_BODIES));
        let api = Api {
            context,
            fleet: Fleet::new(Arc::clone(&responder)),
            responder,
            token_hashes,
            large_body_permits,
        };
        Ok(Self {
            api: Arc::new(api),
            listener,
        })
    }

    pub(crate) async fn run_tasks(
        self,
        attacks: mpsc::Receiver<Box<AttackNotification>>,
        queries: mpsc::Receiver<Connection>,
    ) {
        let Api {
            context, responder, ..
        } = &*self.api;
        let tls_config = context
            .config
            .node
            .is_api_tls()
            .then(|| context.network.get_api_tls_config());
        tokio::join!(
            serve_http(
                self.listener,
                tls_config,
                build_router(Arc::clone(&self.api))
            ),
            responder.serve_connections(queries),
            responder.attacks.run_tasks(attacks),
            responder.history.record_events(),
        );
    }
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
        .route("/v1/rules/import", post(rule_writes::import_rules))
        .route("/v1/rules/batch", post(rule_writes::run_batch))
        .route("/v1/rules/dry-run", post(packets::estimate_rule))
        .route("/v1/classify", post(packets::classify_packets))
        .route("/v1/explain", post(packets::explain_packet))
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
        .route("/v1/revocations", get(log_state::list_revocations))
        .route(
            "/v1/revocations/{host}",
            put(log_state::revoke_server).delete(log_state::reinstate_server),
        )
        .route("/v1/log/adopt", post(log_state::adopt_log))
        .route("/v1/status", get(status::get_status))
        .route("/v1/fleet", get(status::get_fleet))
        .route("/v1/fleet/sites/{site}", get(status::get_site))
        .route("/v1/directory", get(status::get_directory))
        .route("/v1/traffic", get(status::get_traffic))
        .route("/metrics", get(metrics::get_metrics))
        .route("/healthz", get(status::check_health))
        .route("/readyz", get(status::check_readiness))
        .merge(assets::build_router())
        .fallback(async |request| refuse_route(ErrorCode::NotFound, &request))
        .method_not_allowed_fallback(async |request| {
            refuse_route(ErrorCode::MethodNotAllowed, &request)
        })
        .layer(middleware::from_fn_with_state(
            Arc::clone(&api),
            auth::require_token,
        ))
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
