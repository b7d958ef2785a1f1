//! What the filter does with given packets, and what a new rule would do with real ones.

mod past_verdict;

use std::sync::Arc;

use axum::Json;
use axum::extract::{Extension, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use flooddrop_config::Access;
use flooddrop_core::number::round_to_u64;
use flooddrop_core::{Action, DeferredConditions, DescribedPacket, Match, Role, Verdict};
use flooddrop_detect::MatchEstimate;
use flooddrop_filter::RuleMatch;
use flooddrop_inspect::top::Rates;
use flooddrop_log::Suppression;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::auth::check_token;
use super::body::{JsonBody, ObjectList};
use super::error::{ApiResult, ErrorCode};
use super::inspection::measure_match;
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
    packets: ObjectList<DescribedPacket, MAX_PACKET_COUNT>,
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
    let packets = body.packets.0;
    let headers: Vec<_> = packets.iter().map(|packet| packet.header).collect();
    reader.check_headers(&headers)?;
    let is_large = packets.len() > MAX_INLINE_PACKET_COUNT;
    let build_response = move || {
        let get_payload = |index: usize| packets[index].get_payload();
        Json(ClassifyReply {
            verdicts: api.context.filter.classify_packets(&headers, &get_payload),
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
    packet: DescribedPacket,
    at_unix_ms: Option<u64>,
    site: Option<String>,
}

#[derive(Serialize)]
pub(super) struct Explanation {
    verdict: Verdict,
    reason: &'static str,
    packet: DescribedPacket,
    /// `None` too if the rule reaches other destinations than the token's.
    rule: Option<RuleJson>,
    /// The suppressions that hide the packet from detection.
    suppressions: Vec<Suppression>,
}

pub(super) async fn explain_packet(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    _: NoParameters,
    JsonBody(body): JsonBody<ExplainBody>,
) -> ApiResult {
    reader.check_headers(&[body.packet.header])?;
    Ok(if body.at_unix_ms.is_some() || body.site.is_some() {
        Json(past_verdict::explain_past_packet(&api, &reader, body).await?).into_response()
    } else {
        (explain_live_packet(&api, &reader, body.packet).await?).into_response()
    })
}

async fn explain_live_packet(
    api: &Api,
    reader: &Reader,
    packet: DescribedPacket,
) -> ApiResult<Json<Explanation>> {
    let header = packet.header;
    let inspection = api.context.control.call_node(move |node, now| {
        node.list_suppressions(now)
            .filter(|entry| entry.matcher.matches(&header))
            .collect()
    });
    let mut suppressions: Vec<Suppression> = inspection.await?;
    suppressions.retain(|entry| reader.confinement.includes_match(&entry.matcher));
    let mut ended_id = None;
    while let Some(found) = (api.context.filter).find_packet_rule(&header, packet.get_payload()) {
        let rule = find_rule(api, found.id).await?;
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
        Action::RateLimit { .. } | Action::SourceRateLimit { .. } => "rate_limited",
        Action::Challenge => "challenged",
    }
}

#[derive(Default, Serialize)]
pub(super) struct DryRun {
    /// The servers whose samples the estimate sums.
    server_count: usize,
    /// Why saving the rule needs `confirm_broad`.
    breadth: Option<String>,
    /// For a rule with deferred conditions, the rate of the packets that meet all others.
    #[serde(skip_serializing_if = "Option::is_none")]
    header_matched_pps: Option<u64>,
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

    /// Narrows an estimate for a rule's header conditions to the `measured` rates of the whole rule.
    fn apply_measurement(&mut self, measured: Rates) {
        let estimate = &mut self.estimate;
        let matched_pps = round_to_u64(measured.pps.ceil());
        let header_matched_pps = estimate.matched_pps.max(matched_pps);
        self.header_matched_pps = Some(header_matched_pps);
        estimate.matched_sample_count = (estimate.matched_sample_count.saturating_mul(matched_pps))
            .div_ceil(header_matched_pps.max(1));
        estimate.total_pps = estimate.total_pps.max(matched_pps);
        estimate.matched_pps = matched_pps;
        estimate.matched_bps = round_to_u64(measured.bps);
        estimate.newly_matched_pps = round_to_u64((measured.pps - measured.dropped_pps).ceil());
        // Their packets may not have matched.
        estimate.example_headers.clear();
    }
}

pub(super) async fn estimate_rule(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    headers: HeaderMap,
    QueryString(parameters): QueryString<SiteParameters>,
    JsonBody(RuleBody(ParsedRule { spec, .. })): JsonBody<RuleBody>,
) -> ApiResult<Json<DryRun>> {
    reader.check_match(&spec.matcher)?;
    let (snapshot, site_name) = (api.get_snapshot().await?, parameters.site.as_deref());
    let mut header_match = spec.matcher.clone();
    let deferred = header_match.replace_deferred(DeferredConditions::NONE);
    // The result tells what packets carry. So do the counters of a rule that the token may save.
    if let Some(name) = deferred.iter_payload_fields().next()
        && check_token(&api, &headers, Access::Operator).await.is_err()
    {
        let message = format!("a dry run with {name} needs an operator's token");
        return Err(ErrorCode::Unauthorized.with_message(message));
    }
    let mut dry_run = estimate_match(&api, site_name, header_match).await?;
    // The samples have only headers, so a tap measures the other conditions.
    if !deferred.is_empty() {
        dry_run.apply_measurement(
            measure_match(&api, (&reader, &headers), spec.matcher.clone(), site_name).await?,
        );
    }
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
