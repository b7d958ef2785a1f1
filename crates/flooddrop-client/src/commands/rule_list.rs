//! `rule list` and `rule show`.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use flooddrop_core::{Prefix, RuleId};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::Session;
use super::rule_options::ActionName;
use crate::format::{
    format_action, format_expiry, format_fields, format_millis, format_quantity, format_site_scope,
    format_text, format_time, format_user, get_items, is_diverged, join_items,
    list_evidence_properties,
};
use crate::listing::{ListRequest, Listing};
use crate::output::{format_properties, format_table, print_json, print_text, run_with_spinner};
use crate::query::QueryParameters;

const RULE_COLUMNS: [&str; 6] = ["ID", "ORIGIN", "ACTION", "PACKETS HERE", "EXPIRES", "MATCH"];
/// A restarted server is ready before it has reached the log.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(100);
const HELD_BACK_MESSAGE: &str = "this server has not caught up with the log since it started, so it may not list the log's current rules; ask another server";

/// The criteria that rules and allowlist entries share.
#[derive(Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct RuleSearch {
    /// Only rules whose source or destination overlaps this address or prefix
    #[arg(long)]
    pub(super) address: Option<Prefix>,
    /// Only rules whose ID, match, user or reason contain these words
    #[arg(long, value_name = "WORDS")]
    pub(super) search: Option<String>,
    /// Only the rules of this feed
    #[arg(long, value_name = "NAME")]
    pub(super) feed: Option<String>,
    /// List a local rule and its global copy as one.
    #[arg(skip)]
    pub(super) is_grouped: bool,
    /// At most this many rules [default: all]
    #[arg(long, value_name = "COUNT")]
    pub(super) limit: Option<NonZeroUsize>,
}

#[derive(Debug, Default, clap::Args)]
pub(super) struct RuleFilter {
    /// Only rules with this action
    #[arg(long)]
    pub(super) action: Option<ActionName>,
    /// Only rules of this origin
    #[arg(long, value_parser = ["operator", "automatic"])]
    pub(super) origin: Option<String>,
    /// Only rules of the log (global), or of this site (local)
    #[arg(long, value_parser = ["global", "local"])]
    pub(super) scope: Option<String>,
    #[command(flatten)]
    pub(super) search: RuleSearch,
}

impl RuleFilter {
    fn build_query(&self) -> QueryParameters {
        QueryParameters::default()
            .with_optional("action", self.action.map(ActionName::as_str))
            .with_optional("origin", self.origin.as_ref())
            .with_optional("scope", self.scope.as_ref())
            .with_optional("address", self.search.address)
            .with_optional("feed", self.search.feed.as_ref())
            .with_optional("group", self.search.is_grouped.then_some(true))
            .with_optional("search", self.search.search.as_ref())
    }

    /// Returns whether this is a search that another site's local rule could match.
    fn includes_other_sites(&self) -> bool {
        (self.search.address.is_some() || self.search.search.is_some())
            && self.scope.is_none()
            && self.search.feed.is_none()
            && self.origin.as_deref() != Some("operator")
            && self.action.map(ActionName::as_str) != Some("allow")
    }

    pub(super) fn fetch_rules<T: DeserializeOwned + Send>(
        &self,
        session: &Session,
    ) -> Result<Listing<T>> {
        let request = ListRequest {
            path: "/v1/rules",
            query: self.build_query(),
            items_key: "rules",
            limit: self.search.limit.map_or(usize::MAX, NonZeroUsize::get),
        };
        run_with_spinner("Reading rules", || request.fetch_items(&session.client))
    }

    /// Like [`Self::fetch_rules`], but fails if the server lists only a part of the log's rules.
    pub(super) fn fetch_log_rules<T: DeserializeOwned + Send>(
        &self,
        session: &Session,
    ) -> Result<Vec<T>> {
        let status = wait_for_catch_up(session)?;
        // The recovery exports a diverged server's rules, and such a server never catches up.
        if is_diverged(&status) {
            eprintln!("warning: this server has diverged from the log, and lists its own rules");
        } else if status["log_connected"] != true {
            ensure!(!status["log_age_ms"].is_null(), HELD_BACK_MESSAGE);
            eprintln!(
                "warning: this server lacks the changes of the last {}",
                format_millis(&status["log_age_ms"])
            );
        }
        let listing = self.fetch_rules(session)?;
        ensure!(!is_held_back(&listing), HELD_BACK_MESSAGE);
        ensure!(
            !listing.other_keys.contains_key("has_unfinished_list"),
            "this server lost the log while a long list was written, and has only a part of that; ask another server"
        );
        Ok(listing.items)
    }
}

/// Returns the server's status once it has heard from the log, or after `CATCH_UP_TIMEOUT`.
fn wait_for_catch_up(session: &Session) -> Result<Value> {
    let deadline = Instant::now() + CATCH_UP_TIMEOUT;
    loop {
        let status = session.client.get_json("/v1/status")?;
        if !status["log_age_ms"].is_null() || is_diverged(&status) || Instant::now() >= deadline {
            return Ok(status);
        }
        std::thread::sleep(CATCH_UP_POLL_INTERVAL);
    }
}

fn is_held_back<T>(listing: &Listing<T>) -> bool {
    listing.other_keys.get("revision") == Some(&0.into())
}

pub(super) fn list_rules(session: &Session, mut filter: RuleFilter) -> Result<()> {
    if session.output.json {
        return print_json(&filter.fetch_rules::<Box<RawValue>>(session)?);
    }
    filter.search.is_grouped = filter.scope.is_none();
    let listing = filter.fetch_rules::<RuleRow>(session)?;
    if is_held_back(&listing) {
        eprintln!("warning: {HELD_BACK_MESSAGE}");
    }
    let footer = listing
        .get_next_cursor()
        .map_or("", |_| "\nMore rules follow: raise --limit.");
    print_text(
        &match (listing.items.is_empty(), filter.includes_other_sites()) {
            (true, true) => "No rules on this server.".to_owned(),
            (true, false) => "No rules.".to_owned(),
            _ => format_table(RULE_COLUMNS, listing.items.into_iter().map(|row| row.0)) + footer,
        },
    )?;
    if filter.includes_other_sites() {
        print_remote_rules(session, &filter)?;
    }
    Ok(())
}

fn fetch_fleet_rules(session: &Session, query: &QueryParameters) -> Result<Value> {
    run_with_spinner("Asking the other sites", || {
        session.client.query_json("/v1/fleet/rules", query)
    })
}

/// Prints the local rules of other sites that match `filter`.
fn print_remote_rules(session: &Session, filter: &RuleFilter) -> Result<()> {
    let query = filter
        .build_query()
        .with_optional("limit", filter.search.limit);
    let reply = fetch_fleet_rules(session, &query)
        .inspect_err(|error| eprintln!("warning: cannot search the other sites: {error}"))
        .unwrap_or_default();
    let unreachable_sites = join_items(&reply["unreachable_sites"], ", ", format_text);
    if !unreachable_sites.is_empty() {
        eprintln!("warning: these sites did not answer: {unreachable_sites}");
    }
    let status = session.client.get_json("/v1/status")?;
    let rows: Vec<_> = get_items(&reply["rules"])
        .iter()
        .filter(|rule| rule["site_name"] != status["site_name"])
        .filter_map(|rule| {
            let [id, _, action, _, expiry, matcher] = RuleRow::deserialize(rule).ok()?.0;
            Some([format_text(&rule["site_name"]), id, action, expiry, matcher])
        })
        .collect();
    if !rows.is_empty() {
        let table = format_table(["SITE", "ID", "ACTION", "EXPIRES", "MATCH"], rows);
        print_text(&format!("\nLocal rules of other sites:\n{table}"))?;
    }
    if reply["is_truncated"] == true {
        print_text("Other sites may have more: narrow the search.")?;
    }
    Ok(())
}

fn find_remote_rule(session: &Session, id: RuleId) -> Option<Value> {
    let query = id
        .is_local()
        .then(|| QueryParameters::default().with("search", id))?;
    fetch_fleet_rules(session, &query).ok()?["rules"]
        .get(0)
        .cloned()
}

/// Prints a live rule of any site. For an ended rule, the error holds its last version, with its evidence.
pub(super) fn show_rule(session: &Session, id: RuleId) -> Result<()> {
    let rule = session
        .client
        .get_json(&build_rule_path(id))
        .or_else(|error| {
            if !error.to_string().ends_with("(not_found)") {
                return Err(error);
            }
            find_remote_rule(session, id).ok_or_else(|| match describe_ended_rule(session, id) {
                Some(details) => anyhow::anyhow!("{error}\n\n{details}"),
                None => error,
            })
        })?;
    session
        .output
        .print_result(&rule, |rule| format_rule_details(session, rule))
}

fn describe_ended_rule(session: &Session, id: RuleId) -> Option<String> {
    let query = QueryParameters::default().with("rule", id);
    let page = session.client.query_json("/v1/history", &query).ok()?;
    let entry = get_items(&page["entries"])
        .iter()
        .find(|entry| entry["rule"]["id"] == json!(id))?;
    Some(format!(
        "Its last entry in this server's history: {} at {}\n{}",
        format_text(&entry["type"]),
        format_time(&entry["time_unix_ms"]),
        format_rule_properties(
            session,
            &entry["rule"],
            [("All sites", suggest_report(&entry["rule"]))]
        )
    ))
}

pub(super) fn format_rule_table(rules: &[Value]) -> String {
    let rows = rules.iter().flat_map(RuleRow::deserialize);
    format_table(RULE_COLUMNS, rows.map(|row| row.0))
}

/// The keys of the API's `RULE` that the table shows.
#[derive(Default, Deserialize)]
#[serde(default)]
struct RuleRowFields {
    id: Value,
    copy_id: Option<String>,
    feed: Option<String>,
    sites: Value,
    origin: Value,
    action: Value,
    pps: Value,
    per_source: Value,
    mode: Value,
    rule_mode: Value,
    counters: Value,
    expires_at_unix_ms: Value,
    #[serde(rename = "match")]
    matcher: Value,
}

#[derive(Deserialize)]
#[serde(from = "RuleRowFields")]
struct RuleRow([String; 6]);

impl From<RuleRowFields> for RuleRow {
    fn from(rule: RuleRowFields) -> Self {
        let action = rule.format_action_with_mode();
        Self([
            format_text(&rule.id) + &rule.copy_id.map(|id| format!(", {id}")).unwrap_or_default(),
            rule.feed
                .map_or_else(|| format_text(&rule.origin), |name| format!("feed {name}")),
            action,
            format_quantity(&rule.counters["packets"]),
            format_expiry(&rule.expires_at_unix_ms),
            format_fields(&rule.matcher),
        ])
    }
}

impl RuleRowFields {
    fn format_action_with_mode(&self) -> String {
        format_action(&self.action, &self.pps, &self.per_source)
            + &format_site_scope(&self.sites)
            + match self.mode.as_str() {
                _ if self.rule_mode == "observe" => " (only counting)",
                Some("observe") => " (observed here)",
                Some("mixed") => " (partly observed here)",
                _ => "",
            }
    }
}

pub(super) fn format_rule_details(session: &Session, rule: &Value) -> String {
    let [packets, bytes] = ["packets", "bytes"].map(|key| format_quantity(&rule["counters"][key]));
    let server = match &rule["site_name"] {
        Value::Null => "this server".to_owned(),
        site_name => format!("one server of {}", format_text(site_name)),
    };
    let matched = format!("{packets} packets, {bytes} bytes on {server}");
    format_rule_properties(
        session,
        rule,
        [
            ("Matched", matched),
            ("All sites", suggest_report(rule)),
            ("Expires", format_expiry(&rule["expires_at_unix_ms"])),
        ],
    )
}

/// Returns the command that sums the packets of `rule`, unless it is an allowlist entry.
fn suggest_report(rule: &Value) -> String {
    let command = format!("flooddrop report --rule {}", format_text(&rule["id"]));
    if rule["action"] == "allow" {
        String::new()
    } else {
        command
    }
}

/// `live_properties` are those that a rule in the history lacks.
pub(super) fn format_rule_properties(
    session: &Session,
    rule: &Value,
    live_properties: impl IntoIterator<Item = (&'static str, String)>,
) -> String {
    let [id, version, scope, origin] =
        ["id", "version", "scope", "origin"].map(|key| format_text(&rule[key]));
    let author = &rule["author"];
    let name_site = |id: &Value| {
        session
            .fetch_site(id)
            .map_or_else(|_| id.to_string(), |site| format_text(&site["name"]))
    };
    let properties = [
        (
            "Rule",
            format!("{id}, version {version}, {scope}, {origin}"),
        ),
        (
            "Action",
            RuleRowFields::deserialize(rule)
                .unwrap_or_default()
                .format_action_with_mode(),
        ),
        ("Sites", join_items(&rule["sites"], ", ", name_site)),
        ("Feed", format_text(&rule["feed"])),
        ("Match", format_fields(&rule["match"])),
        ("Created", format_time(&rule["created_at_unix_ms"])),
    ];
    let author_properties = [
        ("User", format_user(author)),
        ("Reason", format_text(&author["reason"])),
        ("Written on", describe_host(session, author)),
    ];
    format_properties(
        properties
            .into_iter()
            .chain(live_properties)
            .chain(author_properties)
            .chain(list_evidence_properties(&rule["evidence"])),
    )
}

/// Names the host of `author`. One that has left the inventory keeps its number.
fn describe_host(session: &Session, author: &Value) -> String {
    let site = session.fetch_site(&author["site"]).unwrap_or_default();
    let mut hosts = get_items(&site["hosts"]).iter();
    match hosts.find(|host| host["server"] == author["server"]) {
        Some(host) => [&host["name"], &site["name"]].map(format_text).join(" at "),
        None if author["server"].is_null() => format_text(&site["name"]),
        None => format!("server {} at site {}", author["server"], author["site"]),
    }
}

pub(super) fn build_rule_path(id: RuleId) -> String {
    format!("/v1/rules/{id}")
}
