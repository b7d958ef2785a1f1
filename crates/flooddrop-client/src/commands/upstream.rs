//! `upstream`: the routes that a site announces to its routers.

use anyhow::Result;
use serde_json::Value;

use super::Session;
use crate::format::{
    format_bit_rate, format_fields, format_millis, format_text, get_items, join_items,
};
use crate::output::format_table;
use crate::query::QueryParameters;

#[derive(Debug, clap::Subcommand)]
pub(super) enum UpstreamCommand {
    /// Show a site's uplink, the routes that it announces, and its BGP sessions
    #[command(
        after_help = "Examples:\n  flooddrop upstream list\n  flooddrop upstream list --site ams --json"
    )]
    List {
        /// The site's name or number [default: that of the agent that is asked]
        #[arg(long)]
        site: Option<String>,
    },
}

impl UpstreamCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        let Self::List { site } = self;
        let query = QueryParameters::default().with_optional("site", site);
        let reply = session.client.query_json("/v1/upstream", &query)?;
        session.output.print_result(&reply, format_upstream)
    }
}

fn format_link(reply: &Value) -> String {
    let name = format_text(&reply["name"]);
    if reply["uplink_bps"].is_null() {
        return format!("Site {name} has no uplink_bps, so it exports no rule.");
    }
    format!(
        "Site {name} receives {} on an uplink of {}{}",
        format_bit_rate(&reply["received_bps"]),
        format_bit_rate(&reply["uplink_bps"]),
        if reply["is_uplink_full"] == true {
            ": the link is FULL."
        } else {
            "."
        }
    )
}

fn format_routes(reply: &Value) -> String {
    let filters = get_items(&reply["routes"]).iter().map(|route| {
        [
            format_text(&route["rule_id"]),
            format!("limit to {}", format_bit_rate(&route["limit_bps"])),
            format_bit_rate(&route["arriving_bps"]),
            format_millis(&route["age_ms"]),
            format_fields(&route["match"]),
        ]
    });
    let blackholes = get_items(&reply["blackholes"]).iter().map(|address| {
        let matcher = format!("dst_addr={}", format_text(address));
        ["", "blackhole", "", "", &matcher].map(str::to_owned)
    });
    let rows: Vec<_> = filters.chain(blackholes).collect();
    if rows.is_empty() {
        return "No routes.".to_owned();
    }
    format_table(["RULE", "ACTION", "RULE'S TRAFFIC", "AGE", "ROUTE"], rows)
}

fn format_sessions(reply: &Value) -> String {
    if get_items(&reply["peers"]).is_empty() {
        return "The site has no bgp_peers.".to_owned();
    }
    let rows = get_items(&reply["sessions"]).iter().map(|session| {
        let problem = match get_items(&session["rejected_routes"]).len() {
            _ if session["state"] != "established" => format_text(&session["error"]),
            0 => String::new(),
            count => format!("routes that the router does not accept: {count}"),
        };
        let [name, peer, state, route_count] =
            ["name", "peer", "state", "route_count"].map(|key| format_text(&session[key]));
        [name, peer, state, route_count, problem]
    });
    format!(
        "{}\nThe routers must accept these servers: {}.",
        format_table(["SERVER", "ROUTER", "STATE", "ROUTES", "PROBLEM"], rows),
        join_items(&reply["candidates"], ", ", |server| format_text(
            &server["name"]
        ))
    )
}

fn format_upstream(reply: &Value) -> String {
    let mut sections = vec![format_link(reply)];
    if reply["is_dry_run"] == true {
        sections.push("This is a DRY RUN: no route is announced.".to_owned());
    }
    sections.push(format_routes(reply));
    sections.extend(get_items(&reply["refusals"]).iter().map(|refusal| {
        let [id, reason] = ["rule_id", "reason"].map(|key| format_text(&refusal[key]));
        format!("Rule {id} has NO ROUTE, because {reason}.")
    }));
    sections.push(format_sessions(reply));
    sections.join("\n\n")
}
