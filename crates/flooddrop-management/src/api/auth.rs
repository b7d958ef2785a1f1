//! Bearer tokens, and the operator on whose behalf a write is made.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::{FromRequestParts, Request, State};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use axum::middleware::Next;
use flooddrop_config::Access;
use flooddrop_core::{Author, Revision};
use flooddrop_log::{
    NamedToken, Operation, Outcome, REQUEST_TIMEOUT, Refusal, RefusalKind, Reply, StateMachine,
    TokenAccess, derive_token_secret, find_token,
};
use flooddrop_net::find_bearer_token;
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};

use super::error::{ApiError, ApiResult, ErrorCode};
use super::parameters::QueryString;
use super::reader::{Reader, redact_refusal};
use super::state::Api;

/// The hexadecimal digits of a named token.
const NAMED_TOKEN_LENGTH: usize = 64;
const MAX_USER_BYTES: usize = 64;
const MAX_REASON_BYTES: usize = 256;
const MAX_IDEMPOTENCY_KEY_BYTES: usize = 1024;
/// The node answers at [`REQUEST_TIMEOUT`]. This margin keeps the 10 s limit if it is stalled.
const REPLY_MARGIN: Duration = Duration::from_millis(500);

/// Returns the request's token if it grants `required_access`, with its entry if it is a named one.
pub(super) async fn check_token(
    api: &Api,
    headers: &HeaderMap,
    required_access: Access,
) -> ApiResult<(Arc<str>, Option<Arc<NamedToken>>)> {
    let refuse_request = |message: &str| {
        api.context.counters.unauthorized_http_requests.add_count(1);
        ErrorCode::Unauthorized.with_message(message)
    };
    let secret = find_bearer_token(headers).ok_or_else(|| {
        refuse_request("the request needs the header \"Authorization: Bearer TOKEN\"")
    })?;
    match api.context.network.get_token_access(secret) {
        Some(access) if access >= required_access => return Ok((secret.into(), None)),
        Some(_) => {
            return Err(refuse_request(
                "the token is read-only, and this request needs the operator's token",
            ));
        }
        None => {}
    }
    let snapshot = api.get_snapshot().await?;
    if snapshot.policy_revision == Revision(0) && secret.len() == NAMED_TOKEN_LENGTH {
        return Err(ErrorCode::Unavailable
            .with_message("this server has not yet received the named tokens from the rule log"));
    }
    let token = find_token(&snapshot.tokens, secret).ok_or_else(|| {
        refuse_request("the bearer token is not valid for this fleet, or was revoked")
    })?;
    let access = match required_access {
        Access::ReadOnly => TokenAccess::ReadOnly,
        Access::Operator => TokenAccess::Operator,
    };
    // The log dates tokens no earlier than its own time, whatever this server's clock reads.
    let unix_ms = api.context.config.node.emulation.read_unix_ms();
    token
        .check_access(access, unix_ms.max(snapshot.log_time_ms))
        .map_err(|refusal| refuse_request(&refusal.message))?;
    Ok((secret.into(), Some(Arc::clone(token))))
}

/// Requires a token under `/v1` and at `/metrics`, whether or not the route exists.
pub(super) async fn require_token(
    State(api): State<Arc<Api>>,
    request: Request,
    next: Next,
) -> ApiResult {
    let is_protected = ["/v1", "/metrics"]
        .iter()
        .any(|prefix| request.uri().path().starts_with(prefix));
    if !is_protected {
        return Ok(next.run(request).await);
    }
    let (_, token) = check_token(&api, request.headers(), Access::ReadOnly).await?;
    Reader::new(token).handle_request(request, next).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AuthorParameters {
    user: Option<Arc<str>>,
    reason: Option<Arc<str>>,
    dry_run: Option<bool>,
}

/// A request with the operator's token. No handler can write to the log without one.
pub(super) struct OperatorRequest {
    api: Arc<Api>,
    token: Arc<str>,
    pub(super) reader: Reader,
    pub(super) idempotency_key: Option<String>,
    pub(super) author: Author,
    deadline: OnceLock<Instant>,
}

/// An operator's request, and its query parameter `dry_run`.
pub(super) struct OptionalDryRun(pub(super) OperatorRequest, pub(super) Option<bool>);

impl FromRequestParts<Arc<Api>> for OperatorRequest {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> ApiResult<Self> {
        match OptionalDryRun::from_request_parts(parts, api).await? {
            OptionalDryRun(operator, None) => Ok(operator),
            _ => Err(ErrorCode::InvalidRequest
                .with_message("unknown query parameter dry_run, expected user or reason")),
        }
    }
}

fn check_length(name: &str, text: Option<&str>, max_bytes: usize) -> ApiResult<()> {
    match text.map(str::len) {
        Some(length) if length > max_bytes => Err(ErrorCode::InvalidRequest.with_message(format!(
            "{name} has {length} bytes, but the limit is {max_bytes}"
        ))),
        _ => Ok(()),
    }
}

impl FromRequestParts<Arc<Api>> for OptionalDryRun {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> ApiResult<Self> {
        let (token, named_token) = check_token(api, &parts.headers, Access::Operator).await?;
        let QueryString(AuthorParameters {
            user,
            reason,
            dry_run,
        }) = QueryString::from_request_parts(parts, api).await?;
        let idempotency_key = parts
            .headers
            .get("idempotency-key")
            .filter(|key| !key.is_empty());
        let idempotency_key = idempotency_key.map(|key| key.as_bytes().escape_ascii().to_string());
        check_length("user", user.as_deref(), MAX_USER_BYTES)?;
        check_length("reason", reason.as_deref(), MAX_REASON_BYTES)?;
        check_length(
            "Idempotency-Key",
            idempotency_key.as_deref(),
            MAX_IDEMPOTENCY_KEY_BYTES,
        )?;
        let identity = api.context.config.node.identity;
        let name = named_token
            .as_ref()
            .map(|token| Arc::clone(&token.spec.name));
        let author = Author {
            user: name.clone().or(user),
            token: name,
            reason,
            ..Author::new(identity.site, identity.server)
        };
        let operator = OperatorRequest {
            api: Arc::clone(api),
            token,
            reader: Reader::new(named_token),
            idempotency_key,
            author,
            deadline: OnceLock::new(),
        };
        Ok(Self(operator, dry_run))
    }
}

impl OperatorRequest {
    /// Returns once the log has saved `operation` and this server's filter enforces it.
    pub(super) async fn save_operation(&self, operation: Operation) -> ApiResult<Outcome> {
        Ok(self
            .queue_request(self.build_request(operation))
            .await
            .await?)
    }

    /// Like [`Self::save_operation`], for a change that the next request's checks must see.
    pub(super) async fn save_setting(&self, operation: Operation) -> ApiResult<Revision> {
        let revision = self.save_operation(operation).await?.revision;
        self.api.snapshots.invalidate_snapshot().await;
        Ok(revision)
    }

    /// Returns what the log would answer to `operation`, by this server's copy of its state.
    pub(super) async fn simulate_operation(&self, operation: Operation) -> ApiResult<Reply> {
        let author = self.author.clone();
        self.api
            .scan_log_state(move |state| {
                StateMachine::simulate_operation(state.clone(), &operation, author)
                    .map_err(redact_refusal)
            })
            .await
    }

    /// Returns the secret of a token that this request creates, if it has an idempotency key.
    pub(super) fn derive_token_secret(&self, nonce: [u8; 16]) -> Option<String> {
        Some(derive_token_secret(
            &self.token,
            self.idempotency_key.as_ref()?,
            nonce,
        ))
    }

    /// Returns when all steps of the write time out. The first call starts that time.
    pub(super) fn get_deadline(&self) -> Instant {
        *self
            .deadline
            .get_or_init(|| Instant::now() + REQUEST_TIMEOUT + REPLY_MARGIN)
    }

    pub(super) fn build_request(&self, operation: Operation) -> flooddrop_log::Request {
        flooddrop_log::Request {
            token: Some(Arc::clone(&self.token)),
            idempotency_key: self.idempotency_key.clone(),
            user: self.author.user.clone(),
            reason: self.author.reason.clone(),
            ..operation.into()
        }
    }

    /// Hands `request` to the node, and returns the future of its reply. The agent's own refusal
    /// goes to the log if there is an idempotency key, since an earlier attempt may have been saved.
    pub(super) async fn queue_request(
        &self,
        request: flooddrop_log::Request,
    ) -> impl Future<Output = Reply> + use<> {
        let deadline = self.get_deadline();
        let queued = match &request.preconditions.refusal {
            _ if let Err(refusal) = self.reader.check_specs(&request.operation) => Err(refusal),
            Some(refusal) if request.idempotency_key.is_none() => Err(refusal.clone()),
            _ => Ok(timeout_at(deadline, self.api.context.control.submit_request(request)).await),
        };
        let api = Arc::clone(&self.api);
        async move {
            let queued = queued?;
            let reply = async { timeout_at(deadline, queued?).await }.await;
            let reply = reply.map_err(|_| {
                RefusalKind::Unavailable.with_message(
                    "the agent is overloaded, or the log did not answer in time; the write may or may not have been saved",
                )
            })?;
            let count_refusal = |refusal: &Refusal| {
                api.context
                    .counters
                    .operator_rules_refused
                    .add_count((refusal.kind == RefusalKind::RuleLimit).into());
            };
            reply
                .map_err(|error| RefusalKind::Unavailable.with_message(error.to_string()))?
                .inspect_err(count_refusal)
                .map_err(redact_refusal)
        }
    }
}
