//! One server's view of its site's uplink, routes and BGP sessions.

use flooddrop_bgp::{FlowSpecMatch, SessionStatus};
use flooddrop_core::{ServerId, convert_to_millis};
use flooddrop_runtime::{AgentContext, ControlStopped};
use flooddrop_upstream::{DropRule, Refusal, RouteReport, UpstreamReport};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

/// The answer to [`crate::query::PeerQuery::Upstream`].
#[derive(Serialize, Deserialize)]
pub(crate) struct UpstreamAnswer {
    /// The JSON object of the link and the routes, which all servers of the site agree on.
    pub(crate) site: String,
    /// The JSON array of this server's sessions.
    pub(crate) sessions: String,
    pub(crate) speakers: Vec<ServerId>,
    pub(crate) candidates: Vec<ServerId>,
}

/// Returns the fields of `matcher` as those of a rule's match, with a comma between ranges.
fn convert_match(matcher: &FlowSpecMatch) -> Map<String, Value> {
    let addresses = [
        ("dst_addr", Some(matcher.dst_addr)),
        ("src_addr", matcher.src_addr),
    ];
    let addresses = (addresses.into_iter())
        .filter_map(|(name, prefix)| Some((name, vec![prefix?.to_string()])));
    let ranges = matcher.ranges.iter().map(|(field, ranges)| {
        let texts = ranges.iter().map(|range| field.format_range(*range));
        (field.name(), texts.collect())
    });
    let flags = (matcher.tcp_flags.iter())
        .map(|flags| ("tcp_flags", flags.iter().map(ToString::to_string).collect()));
    (addresses.chain(ranges).chain(flags))
        .map(|(name, values)| (name.to_owned(), values.join(",").into()))
        .collect()
}

fn convert_route(route: &RouteReport) -> Value {
    json!({
        "match": convert_match(&route.matcher),
        "limit_bps": route.limit_bps,
        "arriving_bps": route.arriving_bps,
        "age_ms": convert_to_millis(route.age),
        "rule_id": route.rule.id,
        "rule_match": route.rule.matcher,
    })
}

fn convert_refusal((rule, refusal): &(DropRule, Refusal)) -> Value {
    json!({"rule_id": rule.id, "rule_match": rule.matcher, "reason": refusal.to_string()})
}

fn convert_session(session: &SessionStatus) -> Value {
    let rejected = session
        .unsupported_routes
        .iter()
        .chain(&session.quarantined_routes);
    json!({
        "peer": session.peer,
        "state": session.state,
        "route_count": session.announced_route_count,
        "rejected_routes": rejected.map(ToString::to_string).collect::<Value>(),
        "error": session.last_error,
    })
}

/// The report is empty if the site has neither `uplink_bps` nor a router.
pub(crate) async fn collect_report(
    context: &AgentContext,
) -> Result<UpstreamReport, ControlStopped> {
    let control = &context.control;
    (control.call_node(|node, now| {
        node.exporter()
            .map(|exporter| exporter.build_report(now))
            .unwrap_or_default()
    }))
    .await
}

pub(crate) async fn build_answer(context: &AgentContext) -> Result<UpstreamAnswer, ControlStopped> {
    let (settings, report) = (&context.config.agent, collect_report(context).await?);
    let site = json!({
        "uplink_bps": settings.uplink_bps,
        "received_bps": settings.uplink_bps.map(|_| report.received_bps),
        "is_uplink_full": report.is_uplink_full,
        "is_dry_run": settings.bgp_dry_run,
        "peers": settings.bgp_peers.iter().map(|peer| peer.address).collect::<Vec<_>>(),
        "routes": report.routes.iter().map(convert_route).collect::<Value>(),
        "blackholes": report.blackholes,
        "refusals": report.refusals.iter().map(convert_refusal).collect::<Value>(),
    });
    let sessions: Value = context
        .list_bgp_sessions()
        .iter()
        .map(convert_session)
        .collect();
    Ok(UpstreamAnswer {
        site: site.to_string(),
        sessions: sessions.to_string(),
        speakers: report.speakers.iter().map(|(server, _)| *server).collect(),
        candidates: report.candidates,
    })
}
