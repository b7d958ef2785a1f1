//! `explain`: why a packet passes or is dropped.

use anyhow::Result;
use serde_json::json;

use super::Session;
use super::rule_list::format_rule_details;
use crate::arguments::parse_match_terms;
use crate::format::{format_fields, format_text};

#[derive(Debug, clap::Args)]
pub(super) struct ExplainCommand {
    /// The packet's header. An omitted field is zero
    #[arg(required = true, value_name = "FIELD=VALUE")]
    terms: Vec<String>,
}

impl ExplainCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        let reply = session.client.post_query(
            "/v1/explain",
            &json!({"packet": parse_match_terms(&self.terms)?}),
        )?;
        session.output.print_result(&reply, |reply| {
            let (rule, id) = (&reply["rule"], format_text(&reply["rule"]["id"]));
            let cause = match reply["reason"].as_str() {
                Some("drop_rule") => format!("rule {id} matches"),
                Some("allowlisted") => format!("allowlist entry {id} matches"),
                Some("rate_limited") => format!("up to the rate limit of rule {id}"),
                Some("observed") => format!("rule {id} matches, but only observes"),
                Some("no_rule") => "no rule matches".to_owned(),
                _ => format_text(&reply["reason"]),
            };
            let details = if rule.is_null() {
                format!("Omitted fields count as zero. For all rules on this destination: flooddrop rule list --address {}", format_text(&reply["packet"]["dst_addr"]))
            } else {
                format_rule_details(rule)
            };
            format!("{}: {cause}\nPacket: {}\n\n{details}", format_text(&reply["verdict"]), format_fields(&reply["packet"]))
        })
    }
}
