//! Invitations, enrollment, the revocation of a site, and the progress of a key rotation.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use flooddrop_config::choose_site_id;
use flooddrop_core::FeatureLevel;
use flooddrop_enrollment::{InvitationToken, IssuedCertificate, KeyProgress, Request};
use flooddrop_log::{Directory, DirectoryOperation, Invitation, Operation, TokenVerifier};
use flooddrop_net::KeyGenerations;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::auth::OperatorRequest;
use super::body::JsonBody;
use super::error::{ApiResult, ErrorCode};
use super::parameters::{NoParameters, PathSegments};
use super::rule_body::Ttl;
use super::state::Api;

/// Long enough to boot a host.
const DEFAULT_TTL: Duration = Duration::from_mins(30);
/// An application needs no bearer token, so everything that it can occupy is bounded.
const MAX_APPLICATION_BYTES: usize = 4096;
const APPLICATION_TIMEOUT: Duration = Duration::from_secs(2);
/// A refused one keeps its permit for this long, which bounds the load on the leader.
const REFUSAL_DELAY: Duration = Duration::from_millis(500);
static APPLICATION_PERMITS: Semaphore = Semaphore::const_new(32);

pub(super) fn build_router() -> Router<Arc<Api>> {
    Router::new()
        .route("/v1/invitations", post(create_invitation))
        .route("/v1/revocations/sites/{site}", put(revoke_site))
        .route("/v1/keys", get(get_key_progress))
        .route("/enrollment", post(forward_application))
}

async fn get_log_directory(api: &Api) -> ApiResult<Arc<Directory>> {
    api.require_log_state().await?;
    let control = &api.context.control;
    let state = control.read_node(|node, _| {
        let state = node.log_state();
        (state.directory().cloned(), state.feature_level())
    });
    let (directory, level) = state.await?;
    directory.ok_or_else(|| {
        ErrorCode::PreconditionFailed.with_message(if level < FeatureLevel::V4 {
            "the log has no directory below feature level 4; run `flooddrop upgrade finish`"
        } else {
            "the log has no directory yet; install the current files on the replicas"
        })
    })
}

async fn ask_leader<T: DeserializeOwned>(api: &Api, request: &Request) -> ApiResult<T> {
    let replicas = api.context.list_replicas().await;
    Ok(api.context.leader.send_request(&replicas, request).await?)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InvitationBody {
    site: Arc<str>,
    ttl_s: Option<Ttl>,
}

async fn create_invitation(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    JsonBody(body): JsonBody<InvitationBody>,
) -> ApiResult<(StatusCode, Json<Value>)> {
    let directory = get_log_directory(&api).await?;
    if directory.keys.issuer_certificates.is_empty() {
        return Err(ErrorCode::PreconditionFailed.with_message(
            "the replicas have no issuer.toml; run `flooddrop init` again, and install the replicas",
        ));
    }
    let by_number = || {
        directory
            .sites
            .iter()
            .find(|it| body.site.parse() == Ok(it.id.0))
    };
    let existing = directory.find_site(&body.site).or_else(by_number);
    let site_name = Arc::clone(existing.map_or(&body.site, |site| &site.name));
    let site = (existing.map(|site| site.id))
        .or_else(|| choose_site_id(&site_name, |id| directory.get_site(id).is_some()))
        .ok_or_else(|| ErrorCode::InvalidRequest.with_message("no number is left for a site"))?;
    let [high, low]: [u128; 2] = rand::random();
    let network = &api.context.network;
    let (mut authorities, generations) = (network.list_authorities(), network.key_generations());
    // `join` announces the first one's generation, and only for the newest does a replica accept both.
    if generations.accepted_key_generations.last() != Some(&generations.key_generation) {
        authorities.reverse();
    }
    let token = InvitationToken::format_text(&format!("{high:032x}{low:032x}"), &authorities);
    let ttl = body.ttl_s.map_or(DEFAULT_TTL, |ttl| ttl.0);
    let invitation = DirectoryOperation::Invite(Invitation {
        verifier: TokenVerifier::from_secret(&token),
        site,
        site_name: Arc::clone(&site_name),
        ttl,
    });
    let mut request = operator.build_request(Operation::Directory(invitation.into()));
    // A retry makes another invitation. Nobody has the token of the first, so it only expires.
    request.idempotency_key = None;
    operator.queue_request(request).await.await?;
    let reply = json!({"token": token, "site": site_name, "is_new_site": existing.is_none(), "ttl_s": ttl.as_secs()});
    Ok((StatusCode::CREATED, Json(reply)))
}

async fn forward_application(
    State(api): State<Arc<Api>>,
    body: Body,
) -> ApiResult<Json<IssuedCertificate>> {
    let bytes = timeout(APPLICATION_TIMEOUT, to_bytes(body, MAX_APPLICATION_BYTES)).await;
    let Ok(Ok(bytes)) = bytes else {
        return Err(ErrorCode::InvalidRequest.with_message(format!(
            "expected a body of at most {MAX_APPLICATION_BYTES} bytes within {APPLICATION_TIMEOUT:?}"
        )));
    };
    let application = serde_json::from_slice(&bytes)
        .map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
    let _permit = APPLICATION_PERMITS.try_acquire().map_err(|_| {
        ErrorCode::Overloaded
            .with_message("this agent is enrolling too many hosts; nothing was saved")
    })?;
    // A replica of the previous release would only refuse the connection.
    get_log_directory(&api).await?;
    let result = ask_leader(&api, &Request::Enroll(application)).await;
    if result.is_err() {
        sleep(REFUSAL_DELAY).await;
    }
    result.map(Json)
}

async fn revoke_site(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    PathSegments(name): PathSegments<String>,
) -> ApiResult<Json<Value>> {
    get_log_directory(&api).await?;
    let site = api.fleet.find_site(&name).await?;
    if site.id == api.fleet.get_own_site() {
        return Err(ErrorCode::InvalidRequest.with_message(format!(
            "this agent is at site {}; send the request to an agent of another site",
            site.name
        )));
    }
    let operation = Operation::Directory(DirectoryOperation::RevokeSite(site.id).into());
    let revision = operator.save_setting(operation).await?;
    let agents = site
        .hosts
        .iter()
        .filter(|host| host.role == flooddrop_core::Role::Agent);
    let names: Vec<_> = agents.map(|host| &host.name).collect();
    Ok(Json(
        json!({"revision": revision, "site": site.name, "hosts": names}),
    ))
}

async fn get_key_progress(State(api): State<Arc<Api>>, _: NoParameters) -> ApiResult<Json<Value>> {
    get_log_directory(&api).await?;
    let progress: KeyProgress = ask_leader(&api, &Request::GetKeyProgress).await?;
    Ok(Json(json!({
        "step": KeyGenerations::get_last_step(progress.step).name(),
        "key_generation": KeyGenerations::get_generation(progress.step),
        "agent_count": progress.agent_count,
        "pending_count": progress.pending_count,
        "pending_hosts": progress.pending_hosts,
    })))
}
