//! `explain`: why a packet passes or is dropped.

use anyhow::Result;
use flooddrop_core::Match;
use serde::Deserialize;
use serde_json::{Value, json};

use super::Session;
use super::rule_list::{format_rule_details, format_rule_table};
use crate::arguments::parse_match_terms;
use crate::client::Query;
use crate::format::{format_fields, format_text, get_items};

const MAX_CANDIDATE_RULES: usize = 10;

#[derive(Debug, clap::Args)]
pub(super) struct ExplainCommand {
    /// The packet's header. An omitted field is zero
    #[arg(required = true, value_name = "FIELD=VALUE")]
    terms: Vec<String>,
}

impl ExplainCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        let packet = parse_match_terms(&self.terms)?;
        let mut reply = session.client.post_query(
            "/v1/explain",
            &Query::default(),
            &json!({"packet": packet}),
        )?;
        if reply["rule"].is_null() {
            reply["candidate_rules"] = find_candidate_rules(session, &packet)?.into();
        }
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
            let details = if !rule.is_null() {
                format!("\n\n{}", format_rule_details(session, rule))
            } else if let rules @ [_, ..] = get_items(&reply["candidate_rules"]) {
                format!(
                    "\n\nOmitted fields count as zero. With other values in them, rules such as these match:\n{}",
                    format_rule_table(rules)
                )
            } else {
                "\n\nOmitted fields count as zero.".to_owned()
            };
            format!(
                "{}: {cause}\nPacket: {}{details}",
                format_text(&reply["verdict"]),
                format_fields(&reply["packet"])
            )
        })
    }
}

/// Returns drop and rate-limit rules on the addresses of `packet` that agree with its given fields.
fn find_candidate_rules(session: &Session, packet: &Match) -> Result<Vec<Value>> {
    let mut candidates: Vec<Value> = Vec::new();
    for address in [packet.dst_addr, packet.src_addr].into_iter().flatten() {
        let query = Query::default().with("address", address);
        let page = session.client.query_json("/v1/rules", &query)?;
        for rule in get_items(&page["rules"]) {
            if candidates.len() < MAX_CANDIDATE_RULES
                && rule["action"] != "allow"
                && candidates.iter().all(|listed| listed["id"] != rule["id"])
                && Match::deserialize(&rule["match"]).is_ok_and(|matcher| matcher.overlaps(packet))
            {
                candidates.push(rule.clone());
            }
        }
    }
    Ok(candidates)
}
