//! The replica's HTTP endpoints: status, probes and metrics.

mod metrics;
mod status;

use std::sync::atomic::Ordering;

use axum::extract::{Request, State};
use axum::http::{StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde_json::json;
use tokio::net::TcpListener;

pub(crate) use self::status::Status;
use crate::recovery::Lifecycle;

pub(crate) async fn serve_api(listener: TcpListener, lifecycle: Lifecycle) {
    let context = lifecycle.context();
    let tls_config = context
        .config
        .node
        .is_api_tls()
        .then(|| context.network.get_api_tls_config());
    let router = Router::new()
        .route("/v1/status", get(get_status))
        .route("/metrics", get(get_metrics))
        .fallback(reject_unknown_path)
        .layer(middleware::from_fn_with_state(
            lifecycle.clone(),
            require_token,
        ))
        .route("/healthz", get(async || Json(json!({"healthy": true}))))
        .route("/readyz", get(get_readiness))
        .with_state(lifecycle);
    flooddrop_net::serve_http(listener, tls_config, router).await;
}

fn build_error(status: StatusCode, code: &str, message: &str) -> Response {
    (status, Json(json!({"error": code, "message": message}))).into_response()
}

async fn require_token(
    State(lifecycle): State<Lifecycle>,
    request: Request,
    next: Next,
) -> Response {
    let access = flooddrop_net::find_bearer_token(request.headers())
        .and_then(|token| lifecycle.context().network.get_token_access(token));
    if access.is_some() {
        return next.run(request).await;
    }
    lifecycle
        .context()
        .unauthorized_request_count
        .fetch_add(1, Ordering::Relaxed);
    let message = "the request needs the header \"Authorization: Bearer TOKEN\" with a valid token";
    let error = build_error(StatusCode::UNAUTHORIZED, "unauthorized", message);
    ([(header::WWW_AUTHENTICATE, "Bearer")], error).into_response()
}

async fn reject_unknown_path(uri: Uri) -> Response {
    let message = format!(
        "a replica serves /v1/status, /metrics, /healthz and /readyz; ask an agent for {}",
        uri.path()
    );
    build_error(StatusCode::NOT_FOUND, "not_found", &message)
}

async fn get_status(State(lifecycle): State<Lifecycle>, uri: Uri) -> Response {
    if let Some(query) = uri.query().filter(|query| !query.is_empty()) {
        let message = format!("/v1/status takes no parameters, but got {query:?}");
        return build_error(StatusCode::BAD_REQUEST, "invalid_request", &message);
    }
    Json(Status::collect(&lifecycle).await).into_response()
}

async fn get_readiness(State(lifecycle): State<Lifecycle>) -> Response {
    match Status::collect(&lifecycle).await.not_ready_reason {
        None => Json(json!({"ready": true})).into_response(),
        Some(reason) => build_error(StatusCode::SERVICE_UNAVAILABLE, "unavailable", &reason),
    }
}

async fn get_metrics(State(lifecycle): State<Lifecycle>) -> Response {
    let status = Status::collect(&lifecycle).await;
    let text = metrics::encode_metrics(&status, lifecycle.context());
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text).into_response()
}
