//! What the filter does with given packets, and what a new rule would do with real ones.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use flooddrop_core::{Action, PacketHeader, Verdict};
use flooddrop_detect::MatchEstimate;
use flooddrop_filter::RuleMatch;
use serde::{Deserialize, Serialize};

use super::Api;
use super::body::{JsonBody, ObjectList};
use super::error::ApiResult;
use super::parameters::NoParameters;
use super::rule_reads::find_rule;
use super::rule_writes::RuleBody;
use crate::context::run_blocking;
use crate::view::RuleView;

const MAX_PACKET_COUNT: usize = 2_000_000;
/// More packets than this are classified on the blocking pool.
const MAX_INLINE_PACKET_COUNT: usize = 2000;
const MAX_EXAMPLE_HEADERS: usize = 4;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ClassifyBody {
    packets: ObjectList<PacketHeader, MAX_PACKET_COUNT>,
}

#[derive(Serialize)]
struct ClassifyReply {
    verdicts: Vec<Verdict>,
}

pub(super) async fn classify_packets(
    State(api): State<Arc<Api>>,
    _: NoParameters,
    JsonBody(body): JsonBody<ClassifyBody>,
) -> Response {
    let is_large = body.packets.0.len() > MAX_INLINE_PACKET_COUNT;
    let build_response = move || {
        Json(ClassifyReply {
            verdicts: api.context.filter.classify(&body.packets.0),
        })
        .into_response()
    };
    if is_large {
        run_blocking(build_response).await
    } else {
        build_response()
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ExplainBody {
    packet: PacketHeader,
}

#[derive(Serialize)]
pub(super) struct Explanation {
    verdict: Verdict,
    reason: &'static str,
    packet: PacketHeader,
    rule: Option<RuleView>,
}

pub(super) async fn explain_packet(
    State(api): State<Arc<Api>>,
    _: NoParameters,
    JsonBody(ExplainBody { packet }): JsonBody<ExplainBody>,
) -> ApiResult<Json<Explanation>> {
    let mut ended_id = None;
    while let Some(found) = api.context.filter.find_rule(&packet) {
        let rule = find_rule(&api, found.id).await?;
        // A rule that ended between the two lookups has left the filter by now, so ask again.
        if rule.is_some() || ended_id.replace(found.id) == Some(found.id) {
            return Ok(Json(Explanation {
                verdict: found.get_verdict(),
                reason: get_reason(found),
                packet,
                rule,
            }));
        }
    }
    Ok(Json(Explanation {
        verdict: Verdict::Pass,
        reason: "no_rule",
        packet,
        rule: None,
    }))
}

const fn get_reason(found: RuleMatch) -> &'static str {
    match found.action {
        Action::Allow => "allowlisted",
        _ if found.is_observed => "observed",
        Action::Drop => "drop_rule",
        Action::RateLimit { .. } => "rate_limited",
    }
}

pub(super) async fn estimate_rule(
    State(api): State<Arc<Api>>,
    _: NoParameters,
    JsonBody(RuleBody(spec)): JsonBody<RuleBody>,
) -> ApiResult<Json<MatchEstimate>> {
    let control = &api.context.control;
    let mut estimate = control
        .read_node(move |node, now| node.estimate_match(now, &spec.matcher))
        .await?;
    estimate.example_headers.truncate(MAX_EXAMPLE_HEADERS);
    Ok(Json(estimate))
}
