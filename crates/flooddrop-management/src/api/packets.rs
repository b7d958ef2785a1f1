//! What the filter does with given packets, and what a new rule would do with real ones.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Extension, State};
use axum::response::IntoResponse;
use flooddrop_core::{Action, Match, PacketHeader, Role, Verdict};
use flooddrop_detect::MatchEstimate;
use flooddrop_filter::RuleMatch;
use flooddrop_log::Suppression;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::body::{JsonBody, ObjectList};
use super::error::{ApiResult, ErrorCode};
use super::parameters::{NoParameters, QueryString};
use super::reader::Reader;
use super::rule_body::{ParsedRule, RuleBody};
use super::rule_reads::find_rule;
use super::state::Api;
use super::status::SiteParameters;
use crate::blocking::run_blocking;
use crate::query::PeerQuery;
use crate::view::RuleJson;

const MAX_PACKET_COUNT: usize = 2_000_000;
/// More packets than this are classified on the blocking pool.
const MAX_INLINE_PACKET_COUNT: usize = 2000;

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
    Extension(reader): Extension<Reader>,
    _: NoParameters,
    JsonBody(body): JsonBody<ClassifyBody>,
) -> ApiResult {
    reader.check_headers(&body.packets.0)?;
    let is_large = body.packets.0.len() > MAX_INLINE_PACKET_COUNT;
    let build_response = move || {
        Json(ClassifyReply {
            verdicts: api.context.filter.classify(&body.packets.0),
        })
        .into_response()
    };
    Ok(if is_large {
        run_blocking(build_response).await
    } else {
        build_response()
    })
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
    /// `None` too if the rule reaches other destinations than the token's.
    rule: Option<RuleJson>,
    /// The suppressions that hide the packet from detection.
    suppressions: Vec<Suppression>,
}

pub(super) async fn explain_packet(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    _: NoParameters,
    JsonBody(ExplainBody { packet }): JsonBody<ExplainBody>,
) -> ApiResult<Json<Explanation>> {
    reader.check_headers(&[packet])?;
    let inspection = api.context.control.call_node(move |node, now| {
        node.list_suppressions(now)
            .filter(|entry| entry.matcher.matches(&packet))
            .collect()
    });
    let mut suppressions: Vec<Suppression> = inspection.await?;
    suppressions.retain(|entry| reader.confinement.includes_match(&entry.matcher));
    let mut ended_id = None;
    while let Some(found) = api.context.filter.find_rule(&packet) {
        let rule = find_rule(&api, found.id).await?;
        // A rule that ended between the two lookups has left the filter by now, so ask again.
        if rule.is_some() || ended_id.replace(found.id) == Some(found.id) {
            return Ok(Json(Explanation {
                verdict: found.get_verdict(),
                reason: get_reason(found),
                packet,
                rule: rule.filter(|rule| reader.confinement.includes_rule(rule.get_encoded_rule())),
                suppressions,
            }));
        }
    }
    Ok(Json(Explanation {
        verdict: Verdict::Pass,
        reason: "no_rule",
        packet,
        rule: None,
        suppressions,
    }))
}

const fn get_reason(found: RuleMatch) -> &'static str {
    match found.action {
        Action::Allow => "allowlisted",
        _ if found.is_observed => "observed",
        Action::Drop => "drop_rule",
        Action::RateLimit { .. } => "rate_limited",
        Action::Challenge => "challenged",
    }
}

#[derive(Default, Serialize)]
pub(super) struct DryRun {
    /// The servers whose samples the estimate sums.
    server_count: usize,
    /// Why saving the rule needs `confirm_broad`.
    breadth: Option<String>,
    #[serde(flatten)]
    estimate: MatchEstimate,
}

impl DryRun {
    fn add_estimate(&mut self, other: MatchEstimate) {
        let sum = &mut self.estimate;
        for (total, value) in [
            (&mut sum.sample_count, other.sample_count),
            (&mut sum.matched_sample_count, other.matched_sample_count),
            (&mut sum.total_pps, other.total_pps),
            (&mut sum.matched_pps, other.matched_pps),
            (&mut sum.matched_bps, other.matched_bps),
            (&mut sum.newly_matched_pps, other.newly_matched_pps),
        ] {
            *total = total.saturating_add(value);
        }
        sum.window_ms = sum.window_ms.max(other.window_ms);
        if other.example_headers.len() > sum.example_headers.len() {
            sum.example_headers = other.example_headers;
        }
        self.server_count += 1;
    }
}

pub(super) async fn estimate_rule(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    QueryString(parameters): QueryString<SiteParameters>,
    JsonBody(RuleBody(ParsedRule { spec, .. })): JsonBody<RuleBody>,
) -> ApiResult<Json<DryRun>> {
    reader.check_match(&spec.matcher)?;
    let (snapshot, site_name) = (api.get_snapshot().await?, parameters.site.as_deref());
    let mut dry_run = estimate_match(&api, site_name, spec.matcher.clone()).await?;
    dry_run.breadth = snapshot
        .find_breadth(&[&spec.matcher])
        .filter(|_| !spec.confirm_broad);
    if let Some(prefix) = reader.confinement.find_covering_prefix(&spec.matcher) {
        // The totals of the servers include other customers' traffic.
        let own = estimate_match(&api, site_name, Match::from_destination(prefix)).await?;
        let estimate = &mut dry_run.estimate;
        estimate.sample_count =
            (own.estimate.matched_sample_count).max(estimate.matched_sample_count);
        estimate.total_pps = own.estimate.matched_pps.max(estimate.matched_pps);
    }
    Ok(Json(dry_run))
}

/// Sums the estimates of the servers of a site, or returns this server's.
async fn estimate_match(api: &Api, site_name: Option<&str>, matcher: Match) -> ApiResult<DryRun> {
    let mut dry_run = DryRun::default();
    let Some(name) = site_name else {
        dry_run.add_estimate(api.responder.estimate_match(matcher).await?);
        return Ok(dry_run);
    };
    let site = api.fleet.find_site(name).await?;
    let query = PeerQuery::Estimate(Box::new(matcher));
    let endpoints = site.iter_endpoints(Role::Agent);
    let answers =
        join_all(endpoints.map(|endpoint| api.fleet.query_server(endpoint, &query))).await;
    for estimate in answers.into_iter().flatten() {
        dry_run.add_estimate(estimate);
    }
    if dry_run.server_count == 0 {
        return Err(
            ErrorCode::Unavailable.with_message(format!("no server of site {name} answered"))
        );
    }
    Ok(dry_run)
}
