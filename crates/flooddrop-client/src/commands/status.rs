//! `status`: the state of the fleet as one server sees it.

use std::cmp::Reverse;

use anyhow::{Result, ensure};
use flooddrop_config::FleetDirectory;
use serde_json::{Value, json};

use super::Session;
use super::attacks::{format_attack_list, format_victim_table};
use super::rule_list::format_rule_table;
use crate::arguments::parse_path_segment;
use crate::client::Client;
use crate::format::{format_quantity, format_text, get_items, is_diverged, join_items};
use crate::output::{format_properties, format_table, run_with_spinner};
use crate::query::QueryParameters;

/// The attacks, rules and missing servers that fit on a screen with the rest.
const MAX_LISTED_ITEMS: usize = 8;
/// With more sites than this, the overview would scroll off the screen.
const MAX_LISTED_SITES: usize = 24;

#[derive(Debug, clap::Args)]
pub(super) struct StatusCommand {
    /// List each server of this site instead or, with label=VALUE, of all that have the label
    #[arg(long, value_parser = parse_site_selector)]
    site: Option<String>,
    /// List every site, not only the 24 that need attention most
    #[arg(long, conflicts_with = "site")]
    all_sites: bool,
}

impl StatusCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        if let Some(site) = self.site {
            if site.starts_with(FleetDirectory::LABEL_SELECTOR) {
                return print_labeled_sites(session, &site);
            }
            let reply = fetch_servers(session, &site)?;
            return session.output.print_result(&reply, format_servers);
        }
        let status = run_with_spinner("Asking the sites", || collect_status(&session.client))?;
        let site_limit = if self.all_sites {
            usize::MAX
        } else {
            MAX_LISTED_SITES
        };
        session
            .output
            .print_result(&status, |status| format_status(status, site_limit))
    }
}

fn parse_site_selector(text: &str) -> Result<String> {
    let label = text.strip_prefix(FleetDirectory::LABEL_SELECTOR);
    parse_path_segment(label.unwrap_or(text)).map(|_| text.to_owned())
}

fn fetch_servers(session: &Session, site: &str) -> Result<Value> {
    run_with_spinner("Asking the site's servers", || {
        session.client.get_json(&format!("/v1/fleet/sites/{site}"))
    })
}

fn print_labeled_sites(session: &Session, selector: &str) -> Result<()> {
    let sites = session.fetch_sites(selector)?.into_iter();
    let sites = sites.map(|site| fetch_servers(session, site["name"].as_str().unwrap_or_default()));
    let reply = json!({"sites": sites.collect::<Result<Value>>()?});
    session.output.print_result(&reply, |reply| {
        let sections = get_items(&reply["sites"]).iter().map(|site| {
            format!(
                "Site {}\n{}",
                format_text(&site["name"]),
                format_servers(site)
            )
        });
        sections.collect::<Vec<_>>().join("\n\n")
    })
}

/// Returns the server's status with further keys. If one of those fails, the rest is still shown.
fn collect_status(client: &Client) -> Result<Value> {
    let mut status = client.get_json("/v1/status")?;
    ensure!(
        status.get("is_leader").is_none(),
        "this node is a replica; ask an agent, or run `flooddrop log status` on the replica's host"
    );
    let limited = QueryParameters::default().with("limit", MAX_LISTED_ITEMS);
    for (key, path, query) in [
        ("fleet", "/v1/fleet", QueryParameters::default()),
        ("victims", "/v1/fleet/victims", QueryParameters::default()),
        (
            "suppressions",
            "/v1/suppressions",
            QueryParameters::default(),
        ),
        (
            "attacks",
            "/v1/attacks",
            limited.clone().with("active", true),
        ),
        (
            "automatic_rules",
            "/v1/rules",
            limited.with("origin", "automatic").with("group", true),
        ),
    ] {
        if path.starts_with("/v1/fleet") && status.get("token").is_some() {
            continue;
        }
        status[key] = client
            .query_json(path, &query)
            .unwrap_or_else(|error| json!({"error": format!("{path}: {error:#}")}));
    }
    Ok(status)
}

fn format_status(status: &Value, site_limit: usize) -> String {
    let format_section = |items: &Value, format: &dyn Fn(&[Value]) -> String| {
        Some(get_items(items))
            .filter(|items| !items.is_empty())
            .map(format)
    };
    let rules = &status["automatic_rules"];
    let has_more_rules = !rules["next_cursor"].is_null();
    let sections = [
        Some(format_overview(status)),
        format_section(&status["victims"]["victims"], &|victims| {
            format_victim_table(&victims[..victims.len().min(MAX_LISTED_ITEMS)])
        }),
        format_section(&status["attacks"]["attacks"], &|_| {
            format_attack_list(&status["attacks"])
        }),
        format_section(&rules["rules"], &|rules| {
            format_rule_table(rules)
                + if has_more_rules {
                    "\nMore rules follow."
                } else {
                    ""
                }
                + "\nAll: flooddrop rule list --origin automatic. Why: flooddrop rule show ID. Undo: flooddrop rule withdraw ID."
        }),
        format_section(&status["fleet"]["sites"], &|sites| {
            format_sites(sites, site_limit)
        }),
        format_section(&status["fleet"]["replicas"], &format_replicas),
    ];
    sections
        .into_iter()
        .flatten()
        .collect::<Vec<_>>()
        .join("\n\n")
}

/// Returns what a token with prefixes sees in place of the fleet and the server.
fn list_token_properties(status: &Value) -> Vec<(&'static str, String)> {
    let (token, attacks) = (&status["token"], &status["attacks"]);
    let unreachable = join_items(&attacks["unreachable_sites"], ", ", format_text);
    vec![
        (
            "Attacks",
            match attacks["active_count"].as_u64() {
                None => String::new(),
                Some(0) if unreachable.is_empty() => "none".to_owned(),
                Some(0) => "none at the reachable sites".to_owned(),
                Some(count) => format!("{count} ONGOING"),
            },
        ),
        ("Unreachable", unreachable),
        ("Token", format_text(&token["name"])),
        ("Prefixes", join_items(&token["prefixes"], " ", format_text)),
        ("Rule quota", format_text(&token["rule_quota"])),
        (
            "This server",
            format!(
                "{}, revision {}",
                format_server_state(status),
                status["revision"]
            ),
        ),
    ]
}

fn format_overview(status: &Value) -> String {
    let [name, site, revision, rule_count] =
        ["name", "site_name", "revision", "rule_count"].map(|key| format_text(&status[key]));
    let mode = status["mode"]
        .as_str()
        .map_or("no policy yet".to_owned(), |mode| format!("{mode} mode"));
    let format_attached = |list: String| {
        if list.is_empty() {
            "none attached".to_owned()
        } else {
            list
        }
    };
    let sources = join_items(&status["sample_sources"], ", ", |source| {
        format!(
            "{} ({})",
            format_text(&source["name"]),
            format_text(&source["kind"])
        )
    });
    let mut properties = list_fleet_properties(&status["fleet"]);
    if let count @ 1.. = get_items(&status["suppressions"]["suppressions"]).len() {
        properties.push((
            "Suppressions",
            format!("{count}, whose traffic passes undetected: flooddrop suppression list"),
        ));
    }
    if status["packets_shed"].as_u64() > Some(0) {
        let count = format_quantity(&status["packets_shed"]);
        properties.push((
            "Packets shed",
            format!("{count} at this server, while it was overloaded"),
        ));
    }
    let server_properties = [
        (
            "This server",
            format!(
                "{name} at {site}: {}, revision {revision}, {rule_count} rules, {mode}",
                format_server_state(status)
            ),
        ),
        ("Key generation", format_text(&status["key_generation"])),
        ("Sample sources", format_attached(sources)),
        (
            "Data planes",
            format_attached(join_items(&status["data_planes"], ", ", format_text)),
        ),
    ];
    match status.get("token") {
        Some(_) => drop(properties.splice(..0, list_token_properties(status))),
        None => properties.extend(server_properties),
    }
    properties.extend(
        get_items(&status["alerts"])
            .iter()
            .map(|alert| ("Alert", format_text(&alert["message"]))),
    );
    properties.extend(
        [
            "fleet",
            "victims",
            "suppressions",
            "attacks",
            "automatic_rules",
        ]
        .map(|key| ("Error", format_text(&status[key]["error"]))),
    );
    format_properties(properties)
}

fn list_fleet_properties(fleet: &Value) -> Vec<(&'static str, String)> {
    let Some(attack_count) = fleet["attack_count"].as_u64() else {
        return Vec::new();
    };
    let [passed, dropped, observed, suppressed] = [
        "passed_pps",
        "dropped_pps",
        "observed_pps",
        "suppressed_pps",
    ]
    .map(|key| format_quantity(&fleet["traffic"][key]));
    let observed = match fleet["traffic"]["observed_pps"].as_u64() {
        None | Some(0) => String::new(),
        Some(_) => format!(" ({observed} pps of it matches rules that do not drop)"),
    };
    let unreachable = match fleet["unreachable_site_count"].as_u64() {
        None | Some(0) => String::new(),
        Some(count) => format!("{count} of {} sites", get_items(&fleet["sites"]).len()),
    };
    let mut replicas = get_items(&fleet["replicas"]).iter();
    let log_problem = if replicas.any(|replica| replica["is_leader"] == true) {
        ""
    } else {
        "NO LEADER is reachable, so rules cannot change. Overrides still work"
    };
    vec![
        (
            "Attacks",
            match attack_count {
                0 if fleet["alerts"]["suppressed_flood"].is_array() => {
                    format!("a flood of {suppressed} pps PASSES, because its rule was withdrawn")
                }
                0 if unreachable.is_empty() => "none".to_owned(),
                0 => "none at the reachable sites".to_owned(),
                _ => format!("{attack_count} ONGOING"),
            },
        ),
        (
            "Fleet traffic",
            format!("{passed} pps passed{observed}, {dropped} pps dropped"),
        ),
        (
            "Fleet servers",
            format!(
                "{} of {} current, {} missing, largest lag {} revisions",
                fleet["current_count"],
                fleet["server_count"],
                fleet["missing_server_count"],
                fleet["max_lag_revisions"]
            ),
        ),
        ("Unreachable", unreachable),
        ("Rule log", log_problem.to_owned()),
        ("Fleet alerts", format_fleet_alerts(&fleet["alerts"])),
    ]
}

fn format_fleet_alerts(alerts: &Value) -> String {
    let lines = alerts
        .as_object()
        .into_iter()
        .flatten()
        .map(|(code, sites)| {
            let sites = match get_items(sites).len() {
                ..=MAX_LISTED_ITEMS => join_items(sites, ", ", format_text),
                count => format!("{count} sites"),
            };
            format_text(&format!("{code} at {sites}").into())
        });
    lines.collect::<Vec<_>>().join("\n")
}

fn format_server_state(server: &Value) -> &'static str {
    if server["reachable"] == false {
        "UNREACHABLE"
    } else if server["ready"] == false {
        "NOT READY"
    } else if is_diverged(server) {
        "DIVERGED from the log"
    } else if server["log_connected"] == false {
        "CUT OFF from the log"
    } else {
        "ready"
    }
}

fn format_problems(item: &Value) -> String {
    let missing = get_items(&item["missing_servers"]);
    let mut problems = Vec::from(["error", "not_ready_reason"].map(|key| format_text(&item[key])));
    if !missing.is_empty() {
        let names: Vec<_> = missing
            .iter()
            .take(MAX_LISTED_ITEMS)
            .map(format_text)
            .collect();
        problems.push(format!("{} missing: {}", missing.len(), names.join(" ")));
    }
    problems.push(join_items(&item["alerts"], ", ", |alert| {
        format_text(&alert["code"])
    }));
    problems.retain(|problem| !problem.is_empty());
    problems.join("; ")
}

fn format_sites(sites: &[Value], limit: usize) -> String {
    let footer = match sites.len().saturating_sub(limit) {
        0 => String::new(),
        count => format!("\n{count} more sites: add --all-sites."),
    };
    let mut sites: Vec<_> = sites.iter().collect();
    // Among hundreds of sites, those that need attention come first.
    sites.sort_by_key(|site| {
        (
            site["current_count"] == site["server_count"],
            site["attack_count"] == 0,
            Reverse(get_items(&site["alerts"]).len()),
            Reverse(site["traffic"]["dropped_pps"].as_u64()),
        )
    });
    let rows = sites.into_iter().take(limit).map(|site| {
        let current_count = site["current_count"]
            .as_u64()
            .map_or("?".to_owned(), |count| count.to_string());
        [
            format_text(&site["name"]),
            format!("{current_count}/{}", site["server_count"]),
            format_text(&site["lag_revisions"]),
            format_text(&site["attack_count"]),
            format_quantity(&site["traffic"]["passed_pps"]),
            format_quantity(&site["traffic"]["dropped_pps"]),
            format_problems(site),
        ]
    });
    format_table(
        [
            "SITE",
            "CURRENT",
            "LAG",
            "ATTACKS",
            "PASSED PPS",
            "DROPPED PPS",
            "PROBLEMS",
        ],
        rows,
    ) + &footer
}

fn format_replicas(replicas: &[Value]) -> String {
    let rows = replicas.iter().map(|replica| {
        let role = match (
            replica["is_leader"].as_bool(),
            replica["is_voter"].as_bool(),
        ) {
            (Some(true), _) => "leader",
            (_, Some(true)) => "voter",
            (_, Some(false)) => "learner",
            _ => "",
        };
        build_node_row(replica, role.to_owned())
    });
    format_table(
        ["REPLICA", "STATE", "REVISION", "ROLE", "KEYS", "PROBLEMS"],
        rows,
    )
}

fn format_servers(site: &Value) -> String {
    let rows = get_items(&site["servers"])
        .iter()
        .map(|server| build_node_row(server, format_text(&server["version"])));
    format_table(
        ["SERVER", "STATE", "REVISION", "VERSION", "KEYS", "PROBLEMS"],
        rows,
    )
}

fn build_node_row(node: &Value, detail: String) -> [String; 6] {
    [
        format_text(&node["name"]),
        format_server_state(node).to_owned(),
        format_text(&node["revision"]),
        detail,
        format_text(&node["key_generation"]),
        format_problems(node),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn suppressed_flood_and_remote_override_are_in_the_overview() {
        let text = format_overview(&json!({"fleet": {
            "attack_count": 0,
            "traffic": {"suppressed_pps": 35_000_000},
            "alerts": {"suppressed_flood": ["ams"], "override_set": ["sin"]},
        }}));
        assert!(text.contains("a flood of 35.0M pps PASSES"), "{text}");
        assert!(text.contains("override_set at sin"), "{text}");
    }

    #[test]
    fn diverged_server_is_not_called_cut_off() {
        let format_state = |codes: &[&str]| {
            let alerts: Vec<_> = codes.iter().map(|code| json!({"code": code})).collect();
            format_server_state(&json!({"ready": true, "log_connected": false, "alerts": alerts}))
        };
        assert_eq!(format_state(&["log_disconnected"]), "CUT OFF from the log");
        assert_eq!(
            format_state(&["log_disconnected", "log_diverged"]),
            "DIVERGED from the log"
        );
    }
}
