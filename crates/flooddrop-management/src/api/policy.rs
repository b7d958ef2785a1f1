//! The policy, whose entity tag is the revision that wrote it.

use std::num::NonZeroU32;
use std::str::FromStr;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, header};
use axum::response::IntoResponse;
use flooddrop_core::{Policy, Revision};
use flooddrop_log::{ModeKey, Operation, RefusalKind, compute_fingerprint, refuse_omitted_key};
use serde::Deserialize;
use serde::de::value::MapDeserializer;
use serde_json::json;
use serde_json::value::RawValue;

use super::auth::OptionalDryRun;
use super::body::JsonBody;
use super::error::{ApiResult, ErrorCode};
use super::parameters::NoParameters;
use super::state::Api;

fn build_entity_tag(revision: Revision) -> [(HeaderName, String); 1] {
    [(header::ETAG, format!("\"{revision}\""))]
}

pub(super) async fn get_policy(State(api): State<Arc<Api>>, _: NoParameters) -> ApiResult {
    let inspection = api.context.control.call_node(|node, _| {
        (
            Arc::clone(node.log_state().policy()),
            node.log_state().policy_revision(),
        )
    });
    match inspection.await? {
        (_, Revision(0)) => Err(ErrorCode::Unavailable
            .with_message("this server has not yet received the policy from the rule log")),
        (policy, revision) => {
            // Files leave these keys out at their defaults, so that earlier releases can read them.
            let mut body = json!(policy);
            body["fleet_threshold_pps"] = json!(policy.fleet_threshold_pps);
            body["tunnel_sources"] = json!(policy.tunnel_sources);
            Ok((build_entity_tag(revision), Json(body)).into_response())
        }
    }
}

/// A policy, and the keys that the request gave for it.
pub(super) struct PolicyBody {
    policy: Policy,
    keys: Vec<String>,
}

impl<'de> Deserialize<'de> for PolicyBody {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let entries: Vec<(String, Box<RawValue>)> = tuple_vec_map::deserialize(deserializer)?;
        let settings =
            MapDeserializer::new(entries.iter().map(|(key, value)| (key.as_str(), &**value)));
        Ok(Self {
            policy: serde_path_to_error::deserialize(settings).map_err(serde::de::Error::custom)?,
            keys: entries.into_iter().map(|(key, _)| key).collect(),
        })
    }
}

impl PolicyBody {
    fn has_key(&self, key: &str) -> bool {
        self.keys.iter().any(|given| given == key)
    }
}

pub(super) async fn replace_policy(
    State(api): State<Arc<Api>>,
    OptionalDryRun(operator, dry_run): OptionalDryRun,
    headers: HeaderMap,
    JsonBody(body): JsonBody<PolicyBody>,
) -> ApiResult {
    api.snapshots.invalidate_snapshot().await;
    let snapshot = api.get_snapshot().await?;
    let mut settings = api.context.config.agent.clone();
    settings.sample_rate = snapshot
        .sample_rate
        .and_then(NonZeroU32::new)
        .unwrap_or(settings.sample_rate);
    // An omitted key gets its default. That must neither end protection nor start dropping.
    if !body.has_key("protected_prefixes") {
        return Err(refuse_omitted_key("protected_prefixes").into());
    }
    let mut omitted_keys = ModeKey::ALL.to_vec();
    omitted_keys.retain(|key| !body.has_key(key.name()));
    let policy = body.policy;
    policy.validate()?;
    let mut check = omitted_keys
        .iter()
        .try_for_each(|key| key.check_omission(&snapshot.policy));
    // A threshold that is already too low must not block another change, such as mode=observe.
    if check.is_ok() && settings.check_thresholds(&snapshot.policy).is_ok() {
        check = settings
            .check_thresholds(&policy)
            .map_err(|cause| RefusalKind::Invalid.with_message(cause));
    }
    let if_match = parse_if_match(&headers, "the ETag of GET /v1/policy")?.map(Revision);
    let operation = Operation::SetPolicy {
        policy: Arc::new(policy),
        if_match,
    };
    let revision = if dry_run == Some(true) {
        operator.simulate_operation(operation).await?.and(check)?;
        snapshot.policy_revision
    } else {
        let mut request = operator.build_request(operation);
        request.preconditions.omitted_policy_keys = omitted_keys;
        request.preconditions.fingerprint = parse_fingerprint(&headers, "policy");
        // Revision 0 only asks for an earlier outcome. The log binds no key to a stale request.
        request.preconditions.policy_revision = if_match.filter(|revision| {
            *revision == Revision(0) && request.preconditions.fingerprint.is_some()
        });
        request.preconditions.refusal = check.err();
        let outcome = operator.queue_request(request).await.await?;
        api.snapshots.invalidate_snapshot().await;
        outcome.revision
    };
    Ok((
        build_entity_tag(revision),
        Json(json!({"revision": revision})),
    )
        .into_response())
}

/// Returns the fingerprint by which the caller identifies its request to `resource`.
pub(super) fn parse_fingerprint(headers: &HeaderMap, resource: &str) -> Option<u64> {
    let value = headers.get("idempotency-fingerprint")?;
    Some(compute_fingerprint(&(resource, value.as_bytes())))
}

/// Accepts tags with or without their quotes. Of several, only the newest can still be current.
pub(super) fn parse_if_match<T: FromStr + Ord>(
    headers: &HeaderMap,
    expected: &str,
) -> ApiResult<Option<T>> {
    let values = headers.get_all(header::IF_MATCH).iter();
    let tags: Vec<_> = values
        .flat_map(|value| value.to_str().unwrap_or_default().split(','))
        .map(str::trim)
        .collect();
    if tags.is_empty() || tags == ["*"] {
        return Ok(None);
    }
    match tags
        .iter()
        .filter_map(|tag| tag.trim_matches('"').parse().ok())
        .max()
    {
        Some(number) => Ok(Some(number)),
        None => Err(ErrorCode::PreconditionFailed
            .with_message(format!("If-Match is {tags:?}, expected {expected}"))),
    }
}
