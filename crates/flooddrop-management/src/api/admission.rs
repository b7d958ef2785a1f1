//! Keeps the reserved connections free for probes, short reads and the requests of an emergency.

use axum::extract::Request;
use axum::http::Method;
use axum::middleware::Next;
use flooddrop_net::ReservedConnection;
use tokio::sync::Semaphore;

use super::error::{ApiResult, ErrorCode};

/// These requests may wait for another site, the disk or a large body.
const SLOW_PATHS: [&str; 10] = [
    "/metrics/site",
    "/v1/top",
    "/v1/report",
    "/v1/fleet",
    "/v1/traffic",
    "/v1/attacks",
    "/v1/history",
    "/v1/feature-level",
    "/v1/classify",
    "/v1/explain",
];
/// The reserved connections that slow requests may occupy.
static SLOW_REQUEST_PERMITS: Semaphore = Semaphore::const_new(32);

/// Middleware that refuses long polls and routine writes once every ordinary connection is busy.
pub(super) async fn refuse_routine_request(request: Request, next: Next) -> ApiResult {
    if request.extensions().get::<ReservedConnection>().is_none() {
        return Ok(next.run(request).await);
    }
    let (path, query) = (request.uri().path(), request.uri().query());
    let is_routine = match *request.method() {
        Method::GET => query.is_some_and(|query| query.contains("wait_ms=")),
        Method::POST | Method::PUT => ["/v1/rules", "/v1/feeds", "/v1/captures"]
            .iter()
            .any(|prefix| path.starts_with(prefix)),
        _ => false,
    };
    let is_slow = SLOW_PATHS.iter().any(|prefix| path.starts_with(prefix));
    let permit = is_slow
        .then(|| SLOW_REQUEST_PERMITS.try_acquire())
        .transpose();
    if is_routine || permit.is_err() {
        return Err(ErrorCode::Overloaded.with_message(
            "this agent's connections for rule writes and slow reads are all busy; nothing was saved",
        ));
    }
    Ok(next.run(request).await)
}
