//! Creating, replacing and withdrawing rules.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use flooddrop_core::{Action, Revision, RuleId};
use flooddrop_log::{BatchKey, Operation, Outcome, Refusal, RefusalKind, Request};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::timeout_at;

use super::auth::OperatorRequest;
use super::body::{JsonBody, Object, ObjectList};
use super::error::{ApiError, ApiResult, ErrorCode};
use super::parameters::{PathSegments, parse_rule_id};
use super::policy::{parse_fingerprint, parse_if_match};
use super::remote_rules::find_remote_rule;
use super::response::build_json_response;
use super::rule_body::{
    ParsedRule, RuleBody, build_rule_request, queue_rule_request, resolve_rules,
};
use super::rule_reads::find_rule;
use super::state::Api;

/// The local rules of a batch that other sites are asked for at one time.
const MAX_CONCURRENT_SEARCHES: usize = 32;
const MAX_BATCH_LENGTH: usize = 10_000;

#[derive(Serialize)]
pub(super) struct WriteReply {
    id: Option<RuleId>,
    version: Option<u32>,
    revision: Revision,
}

impl From<Outcome> for WriteReply {
    fn from(outcome: Outcome) -> Self {
        let (id, version) = outcome.rule.unzip();
        Self {
            id,
            version,
            revision: outcome.revision,
        }
    }
}

async fn build_creation(
    api: &Api,
    operator: &OperatorRequest,
    rule: RuleBody,
) -> ApiResult<Request> {
    let specs = resolve_rules(api, vec![rule]).await?;
    let operation = specs.map(|mut specs| Operation::Create(specs.remove(0)));
    Ok(build_rule_request(operator, operation))
}

/// Refuses `update` if it makes rule `id` a total limit only by omitting `per_source`, as a client
/// of release 0.3.0 does. All sources would then share the rate of one.
async fn check_per_source_omission(
    api: &Api,
    id: RuleId,
    update: &ParsedRule,
) -> ApiResult<Option<Refusal>> {
    let is_omitted = update.omits_per_source
        && matches!(update.spec.action, Action::RateLimit { .. })
        && (find_rule(api, id).await?)
            .is_some_and(|rule| rule.get_encoded_rule().decode_match().0.is_per_source());
    Ok(is_omitted.then(|| {
        RefusalKind::Invalid.with_message(format!(
            "rule {id} limits each source, but the update has no per_source; give true or false, or upgrade the client"
        ))
    }))
}

async fn build_update(
    api: &Api,
    operator: &OperatorRequest,
    id: RuleId,
    if_version: Option<u32>,
    mut rule: RuleBody,
) -> ApiResult<Request> {
    let keeps_expiry = std::mem::take(&mut rule.0.keep_expiry);
    let omission = check_per_source_omission(api, id, &rule.0).await?;
    let specs = resolve_rules(api, vec![rule]).await?;
    let operation = specs.map(|mut specs| Operation::Update(id, specs.remove(0)));
    let mut request = build_rule_request(operator, operation);
    request.preconditions.refusal = request.preconditions.refusal.or(omission);
    request.preconditions.rule_version = if_version;
    request.preconditions.keeps_expiry = keeps_expiry;
    Ok(request)
}

/// Saves `request`, which is the withdrawal of rule `id`.
async fn save_withdrawal(
    api: &Api,
    operator: &OperatorRequest,
    id: RuleId,
    mut request: Request,
) -> ApiResult<Outcome> {
    // The log has no local rules, so one of another site must be withdrawn by its match.
    let search = async {
        let is_remote = id.is_local() && find_rule(api, id).await?.is_none();
        ApiResult::Ok(if is_remote {
            find_remote_rule(api, id).await?
        } else {
            None
        })
    };
    let remote_rule = timeout_at(operator.get_deadline(), Box::pin(search))
        .await
        .map_err(|_| {
            ErrorCode::Unavailable.with_message(format!(
                "the search of the other sites for rule {id} timed out"
            ))
        })??;
    let mut ended_rule = None;
    if let Some((matcher, version)) = remote_rule {
        request.operation = Operation::Suppress(id, matcher);
        ended_rule = Some((id, version.saturating_add(1)));
    }
    let outcome = operator.queue_request(request).await.await?;
    Ok(Outcome {
        rule: ended_rule.or(outcome.rule),
        ..outcome
    })
}

pub(super) async fn create_rule(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    JsonBody(rule): JsonBody<RuleBody>,
) -> ApiResult {
    let request = build_creation(&api, &operator, rule).await?;
    let reply = WriteReply::from(queue_rule_request(&api, &operator, request).await?.await?);
    let location = reply
        .id
        .map(|id| [(header::LOCATION, format!("/v1/rules/{id}"))]);
    Ok((StatusCode::CREATED, location, Json(reply)).into_response())
}

pub(super) async fn update_rule(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    PathSegments(id): PathSegments<String>,
    headers: HeaderMap,
    JsonBody(rule): JsonBody<RuleBody>,
) -> ApiResult<Json<WriteReply>> {
    let (id, if_version) = (
        parse_rule_id(&id)?,
        parse_if_match(&headers, "the rule's version")?,
    );
    let mut request = build_update(&api, &operator, id, if_version, rule).await?;
    request.preconditions.fingerprint = parse_fingerprint(&headers, &id.to_string());
    Ok(Json(
        queue_rule_request(&api, &operator, request)
            .await?
            .await?
            .into(),
    ))
}

pub(super) async fn withdraw_rule(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    PathSegments(id): PathSegments<String>,
    headers: HeaderMap,
) -> ApiResult<Json<WriteReply>> {
    let id = parse_rule_id(&id)?;
    let mut request = operator.build_request(Operation::Withdraw(id));
    request.preconditions.rule_version = parse_if_match(&headers, "the rule's version")?;
    Ok(Json(
        save_withdrawal(&api, &operator, id, request).await?.into(),
    ))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OperationFields {
    operation: String,
    id: Option<RuleId>,
    rule: Option<Object<ParsedRule>>,
    if_version: Option<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(try_from = "OperationFields")]
enum BatchOperation {
    Create(ParsedRule),
    Update(RuleId, Option<u32>, ParsedRule),
    Withdraw(RuleId),
}

impl BatchOperation {
    async fn check_operation(self, api: &Api, operator: &OperatorRequest) -> ApiResult<Request> {
        match self {
            Self::Create(rule) => build_creation(api, operator, rule.try_into()?).await,
            Self::Update(id, if_version, rule) => {
                build_update(api, operator, id, if_version, rule.try_into()?).await
            }
            Self::Withdraw(id) => Ok(operator.build_request(Operation::Withdraw(id))),
        }
    }
}

impl TryFrom<OperationFields> for BatchOperation {
    type Error = String;

    fn try_from(fields: OperationFields) -> Result<Self, String> {
        match (
            fields.operation.as_str(),
            fields.id,
            fields.rule.map(|Object(rule)| rule),
        ) {
            ("create" | "withdraw", ..) if fields.if_version.is_some() => {
                Err("if_version applies only to an update".to_owned())
            }
            ("create", None, Some(rule)) => Ok(Self::Create(rule)),
            ("update", Some(id), Some(rule)) => Ok(Self::Update(id, fields.if_version, rule)),
            ("withdraw", Some(id), None) => Ok(Self::Withdraw(id)),
            (name, ..) => Err(format!(
                "operation {name:?} must be create with rule, update with id and rule, or withdraw with id"
            )),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BatchBody {
    operations: ObjectList<BatchOperation, MAX_BATCH_LENGTH>,
}

#[derive(Serialize)]
struct BatchResult {
    status: u16,
    #[serde(flatten)]
    reply: Option<WriteReply>,
    #[serde(flatten)]
    error: Option<ApiError>,
}

#[derive(Serialize)]
struct BatchReply {
    results: Vec<BatchResult>,
}

/// Sends independent operations together, so that they share a round trip and a commit.
pub(super) async fn run_batch(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    JsonBody(body): JsonBody<BatchBody>,
) -> ApiResult {
    let (api, operator, operations) = (&*api, &operator, body.operations.0);
    let key = operator.idempotency_key.as_deref();
    let batch_key = key.map(|key| BatchKey::new(key, &operations));
    let (mut statuses, mut outcomes) = (Vec::new(), Vec::new());
    let (mut queued, mut local_withdrawals) = (Vec::new(), Vec::new());
    for (index, operation) in operations.into_iter().enumerate() {
        statuses.push(match operation {
            BatchOperation::Create(_) => StatusCode::CREATED,
            _ => StatusCode::OK,
        });
        let queue_operation = async {
            let mut request = operation.check_operation(api, operator).await?;
            // No header contains a line feed, so these keys differ from those of single requests.
            request.idempotency_key = key.map(|key| format!("{key}\n{index}"));
            request.preconditions.batch = batch_key;
            if let Operation::Withdraw(id @ RuleId::Local(_)) = request.operation {
                local_withdrawals.push(async move {
                    (
                        index,
                        Box::pin(save_withdrawal(api, operator, id, request)).await,
                    )
                });
            } else {
                let outcome = queue_rule_request(api, operator, request).await?;
                queued.push(async move { (index, outcome.await) });
            }
            Ok(())
        };
        if let Err(error) = queue_operation.await {
            outcomes.push((index, Err(error)));
        }
    }
    let searches = stream::iter(local_withdrawals).buffer_unordered(MAX_CONCURRENT_SEARCHES);
    let (saved, withdrawn) = tokio::join!(join_all(queued), searches.collect::<Vec<_>>());
    outcomes.extend(saved.into_iter().chain(withdrawn));
    outcomes.sort_unstable_by_key(|(index, _)| *index);
    let mut results = Vec::with_capacity(outcomes.len());
    for (index, outcome) in outcomes {
        results.push(match outcome {
            Ok(outcome) => BatchResult {
                status: statuses[index].as_u16(),
                reply: Some(outcome.into()),
                error: None,
            },
            Err(error) => BatchResult {
                status: error.code.get_status().as_u16(),
                reply: None,
                error: Some(error),
            },
        });
    }
    Ok(build_json_response(results.len(), BatchReply { results }).await)
}
