//! `history`: past attacks and changes.

use std::num::NonZeroUsize;

use anyhow::Result;
use flooddrop_core::{Prefix, RuleId};
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::Session;
use super::policy_changes::remove_nulls;
use super::site_names::SiteNames;
use crate::arguments::IntervalOptions;
use crate::format::{
    format_author, format_fields, format_quantity, format_rule_line, format_text, format_time,
    get_items, join_items,
};
use crate::listing::{ListRequest, Listing};
use crate::output::{format_table, print_json, print_text, run_with_spinner};

const OTHER_SITES_HINT: &str =
    "\nFor attacks at other sites: flooddrop attacks --since TIME, or --address ADDRESS.";

const OMISSIONS_WARNING: &str =
    "\nChanges of rules may be missing: no server of the site that recorded them all has answered.";

#[derive(Debug, clap::Args)]
pub(super) struct HistoryCommand {
    /// Only entries about this address or prefix
    #[arg(long)]
    address: Option<Prefix>,
    #[command(flatten)]
    interval: IntervalOptions,
    /// Only entries of this category
    #[arg(long, value_parser = ["attack", "operator", "automatic", "policy"])]
    category: Option<String>,
    /// Only the changes of this rule
    #[arg(long, value_name = "ID")]
    rule: Option<RuleId>,
    /// Only the timeline of this attack
    #[arg(long, value_name = "ID")]
    attack: Option<String>,
    /// Read another site's history, which has that site's attacks
    #[arg(long)]
    site: Option<String>,
    /// At most this many entries, newest first
    #[arg(long, value_name = "COUNT", default_value = "100")]
    limit: NonZeroUsize,
}

impl HistoryCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        let omits_attacks = [&self.site, &self.attack] == [&None; 2]
            && self.rule.is_none()
            && self
                .category
                .as_deref()
                .is_none_or(|category| category == "attack");
        let query = self
            .interval
            .build_query()
            .with_optional("address", self.address)
            .with_optional("category", self.category)
            .with_optional("rule", self.rule)
            .with_optional("attack", self.attack)
            .with_optional("site", self.site);
        let request = ListRequest {
            path: "/v1/history",
            query,
            items_key: "entries",
            limit: self.limit.get(),
        };
        let listing = run_with_spinner("Searching", || request.fetch_items(&session.client))?;
        let footer = if omits_attacks { OTHER_SITES_HINT } else { "" };
        if session.output.json {
            return print_json(&listing);
        }
        let live_rules = format_live_rules(&json!(listing.other_keys));
        let has_omissions = listing.other_keys.get("has_omissions") == Some(&true.into());
        let warning = if has_omissions { OMISSIONS_WARNING } else { "" };
        print_text(&(format_entries(session, &listing)? + &live_rules + warning + footer))
    }
}

fn format_entries(session: &Session, listing: &Listing<Box<RawValue>>) -> Result<String> {
    if listing.items.is_empty() {
        return Ok("No entries.".to_owned());
    }
    let mut formatter = EntryFormatter::default();
    let mut site_names = SiteNames::new(session);
    let oldest_first = listing.items.iter().rev();
    let rows: Vec<_> = oldest_first
        .map(|entry| {
            Ok(formatter
                .build_row(site_names.name_overridden_sites(serde_json::from_str(entry.get())?)))
        })
        .collect::<Result<_>>()?;
    let table = format_table(["TIME", "TYPE", "DETAILS"], rows.into_iter().rev());
    Ok(table
        + listing
            .get_next_cursor()
            .map_or("", |_| "\nOlder entries follow: raise --limit."))
}

fn format_live_rules(page: &Value) -> String {
    let rules = get_items(&page["live_rules"]);
    if rules.is_empty() {
        return String::new();
    }
    let rows = rules.iter().map(|rule| {
        [
            format_time(&rule["created_at_unix_ms"]),
            format_rule_line(rule),
            format_author(&rule["author"]),
        ]
    });
    let table = format_table(["CREATED", "RULE", "AUTHOR"], rows);
    let footer = if page["has_more_live_rules"] == true {
        "\nMore rules follow: raise --limit."
    } else {
        ""
    };
    format!("\n\nThese rules were live throughout the interval:\n{table}{footer}")
}

/// Formats consecutive history entries or events, oldest first.
#[derive(Default)]
pub(super) struct EntryFormatter {
    previous_policy: Option<Map<String, Value>>,
}

impl EntryFormatter {
    /// Returns the time, type and details. Of a policy that follows another, it lists the changed keys.
    pub(super) fn build_row(&mut self, mut entry: Value) -> [String; 3] {
        let message = format_text(&entry["message"]);
        if entry["type"] == "snapshot" {
            self.previous_policy = None;
        } else if let Some(Value::Object(policy)) = entry.get_mut("policy")
            && let Some(previous) = self.previous_policy.replace(policy.clone())
            && previous != *policy
        {
            // An omitted key is at its default, unless it is a long list that `message` describes.
            for key in previous.keys().filter(|key| !message.contains(*key)) {
                policy.entry(key).or_insert(Value::Null);
            }
            policy.retain(|key, value| previous.get(key) != Some(value));
        }
        build_entry_row(&entry)
    }
}

/// Formats a policy on one line, with each override in parentheses.
fn format_policy(policy: &Value) -> String {
    let format_item = |item: &Value| match item {
        Value::Object(_) => format!("({})", format_fields(&remove_nulls(item))),
        _ => format_text(item),
    };
    let settings = policy.as_object().into_iter().flatten();
    let flattened = settings.map(|(key, value)| match value {
        Value::Array(_) => (key, join_items(value, ",", format_item).into()),
        _ => (key, value.clone()),
    });
    format_fields(&flattened.collect())
}

fn build_entry_row(entry: &Value) -> [String; 3] {
    let describe_key = |key: &str, format: fn(&Value) -> String| {
        entry.get(key).filter(|value| !value.is_null()).map(format)
    };
    let author = format_author(entry.get("author").unwrap_or(&entry["rule"]["author"]));
    let parts = [
        describe_key("change", format_text),
        describe_key("rule", format_rule_line),
        describe_key("merged_into", |id| format!("into {}", format_text(id))),
        describe_key("rules", |rules| format!("{} rules", get_items(rules).len())),
        describe_key("attack", |attack| {
            let [id, victim, status] =
                ["id", "victim", "status"].map(|key| format_text(&attack[key]));
            match format_quantity(&attack["peak_pps"]) {
                peak if peak.is_empty() => format!("{id} on {victim}, {status}"),
                peak => format!("{id} on {victim}, peak {peak} pps, {status}"),
            }
        }),
        describe_key("policy", format_policy),
        describe_key("message", format_text),
        (!author.is_empty()).then(|| format!("({author})")),
    ];
    [
        format_time(&entry["time_unix_ms"]),
        format_text(&entry["type"]),
        parts.into_iter().flatten().collect::<Vec<_>>().join(" "),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_that_became_too_long_to_record_is_not_shown_as_empty() {
        let (mut formatter, message) = (EntryFormatter::default(), "tunnel_sources has 17 entries");
        formatter.build_row(json!({"policy": {"rule_limit": 5, "tunnel_sources": ["192.0.2.1"]}}));
        let row = formatter.build_row(json!({"policy": {"rule_limit": 6}, "message": message}));
        assert_eq!(row[2], format!("rule_limit=6 {message}"));
    }

    #[test]
    fn lists_and_overrides_are_not_shown_as_json() {
        let policy = json!({
            "tunnel_sources": ["192.0.2.1", "192.0.2.2"],
            "site_overrides": [{"site": "ams", "mode": "observe", "threshold_pps": null}],
        });
        let expected = "tunnel_sources=192.0.2.1,192.0.2.2 site_overrides=(site=ams mode=observe)";
        assert_eq!(format_policy(&policy), expected);
    }

    #[test]
    fn a_key_that_returns_to_its_omitted_default_is_listed() {
        let mut formatter = EntryFormatter::default();
        formatter.build_row(json!({"policy": {"rule_limit": 5, "fleet_threshold_pps": 9}}));
        let row = formatter.build_row(json!({"policy": {"rule_limit": 5}}));
        assert_eq!(row[2], "fleet_threshold_pps=");
    }

    #[test]
    fn a_policy_lists_its_changed_keys_unless_changes_were_missed() {
        let build_entry = |mode| json!({"policy": {"rule_limit": 5, "mode": mode}});
        let mut formatter = EntryFormatter::default();
        for (entry, expected) in [
            (build_entry("enforce"), "rule_limit=5 mode=enforce"),
            (build_entry("observe"), "mode=observe"),
            (json!({"type": "snapshot"}), ""),
            (build_entry("enforce"), "rule_limit=5 mode=enforce"),
        ] {
            assert_eq!(formatter.build_row(entry)[2], expected);
        }
    }
}
