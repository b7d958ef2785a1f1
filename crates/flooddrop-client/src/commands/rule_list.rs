//! `rule list` and `rule show`.

use std::num::NonZeroUsize;

use anyhow::Result;
use flooddrop_core::{Prefix, RuleId};
use serde_json::{Value, json};

use super::Session;
use super::rule::{ActionName, build_rule_path};
use crate::client::Query;
use crate::format::{
    format_action, format_expiry, format_fields, format_quantity, format_text, format_time,
    get_items, list_evidence_properties,
};
use crate::listing::Listing;
use crate::output::{format_properties, format_table, run_with_spinner};

const RULE_COLUMNS: [&str; 6] = ["ID", "ORIGIN", "ACTION", "PACKETS", "EXPIRES", "MATCH"];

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
    /// At most this many rules [default: all]
    #[arg(long, value_name = "COUNT")]
    pub(super) limit: Option<NonZeroUsize>,
}

#[derive(Debug, clap::Args)]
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
    pub(super) fn fetch_rules(&self, session: &Session) -> Result<Listing> {
        let query = Query::default()
            .with_optional(
                "action",
                self.action.map(|action| format_text(&json!(action))),
            )
            .with_optional("origin", self.origin.as_ref())
            .with_optional("scope", self.scope.as_ref())
            .with_optional("address", self.search.address)
            .with_optional("search", self.search.search.as_ref());
        let limit = self.search.limit.map_or(usize::MAX, NonZeroUsize::get);
        run_with_spinner("Reading rules", || {
            Listing::fetch(&session.client, "/v1/rules", &query, "rules", limit)
        })
    }
}

pub(super) fn list_rules(session: &Session, filter: &RuleFilter) -> Result<()> {
    let listing = filter.fetch_rules(session)?;
    session.output.try_print_result(&listing, |listing| {
        if listing.is_empty() {
            return Ok("No rules.".to_owned());
        }
        let rows = listing.map_items(|rule| build_rule_row(&rule))?;
        Ok(format_table(RULE_COLUMNS, rows)
            + listing
                .get_next_cursor()
                .map_or("", |_| "\nMore rules follow: raise --limit."))
    })
}

/// Prints a live rule. For an ended rule, the error holds its last version, with its evidence.
pub(super) fn show_rule(session: &Session, id: RuleId) -> Result<()> {
    let rule = session
        .client
        .get_json(&build_rule_path(id))
        .map_err(|error| {
            if error.to_string().ends_with("(not_found)")
                && let Some(details) = describe_ended_rule(session, id)
            {
                return anyhow::anyhow!("{error}\n\n{details}");
            }
            error
        })?;
    session.output.print_result(&rule, format_rule_details)
}

fn describe_ended_rule(session: &Session, id: RuleId) -> Option<String> {
    let query = Query::default().with("rule", id);
    let page = session.client.query_json("/v1/history", &query).ok()?;
    let entry = get_items(&page["entries"])
        .iter()
        .find(|entry| entry["rule"]["id"] == json!(id))?;
    Some(format!(
        "Its last entry in this server's history: {} at {}\n{}",
        format_text(&entry["type"]),
        format_time(&entry["time_unix_ms"]),
        format_rule_properties(&entry["rule"], [])
    ))
}

pub(super) fn format_rule_table(rules: &[Value]) -> String {
    format_table(RULE_COLUMNS, rules.iter().map(build_rule_row))
}

fn build_rule_row(rule: &Value) -> [String; 6] {
    [
        format_text(&rule["id"]),
        format_text(&rule["origin"]),
        format_action_with_mode(rule),
        format_quantity(&rule["counters"]["packets"]),
        format_expiry(rule),
        format_fields(&rule["match"]),
    ]
}

fn format_action_with_mode(rule: &Value) -> String {
    format_action(rule)
        + match rule["mode"].as_str() {
            Some("observe") => " (observed)",
            Some("mixed") => " (partly observed)",
            _ => "",
        }
}

pub(super) fn format_rule_details(rule: &Value) -> String {
    let [packets, bytes] = ["packets", "bytes"].map(|key| format_quantity(&rule["counters"][key]));
    let matched = format!("{packets} packets, {bytes} bytes on this server");
    format_rule_properties(
        rule,
        [("Matched", matched), ("Expires", format_expiry(rule))],
    )
}

/// `live_properties` are those that a rule in the history lacks.
fn format_rule_properties(
    rule: &Value,
    live_properties: impl IntoIterator<Item = (&'static str, String)>,
) -> String {
    let [id, version, scope, origin] =
        ["id", "version", "scope", "origin"].map(|key| format_text(&rule[key]));
    let author = &rule["author"];
    let properties = [
        (
            "Rule",
            format!("{id}, version {version}, {scope}, {origin}"),
        ),
        ("Action", format_action_with_mode(rule)),
        ("Match", format_fields(&rule["match"])),
        ("Created", format_time(&rule["created_at_unix_ms"])),
    ];
    let author_properties = [
        ("User", format_text(&author["user"])),
        ("Reason", format_text(&author["reason"])),
        (
            "Written at",
            format!("site {}, server {}", author["site"], author["server"]),
        ),
    ];
    format_properties(
        properties
            .into_iter()
            .chain(live_properties)
            .chain(author_properties)
            .chain(list_evidence_properties(&rule["evidence"])),
    )
}
