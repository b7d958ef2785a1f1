//! `allow`: the rules whose action is `allow`.

use anyhow::{Result, ensure};
use flooddrop_core::RuleId;
use serde_json::Value;

use super::Session;
use super::rule::AddCommand;
use super::rule_import::ImportCommand;
use super::rule_list::{RuleFilter, RuleSearch, build_rule_path, list_rules};
use super::rule_options::{ActionName, ActionOptions};
use super::rule_withdrawal::withdraw_rules;
use super::withdrawal_target::WithdrawalTarget;
use crate::arguments::{WriteOptions, parse_match_terms};
use crate::query::QueryParameters;

const ALLOW: ActionOptions = ActionOptions {
    action: Some(ActionName::Allow),
    pps: None,
    per_source: None,
};

#[derive(Debug, clap::Subcommand)]
pub(super) enum AllowCommand {
    /// Never drop matching packets, and leave them out of detection
    #[command(
        after_help = "`flooddrop rule add --help` lists the fields. A bare address is src_addr.\n\nExamples:\n  flooddrop allow add 192.0.2.0/24\n  flooddrop allow add src_addr=192.0.2.53 protocol=udp src_port=53 --ttl 1h"
    )]
    Add(AddCommand),
    /// List the allowlist
    #[command(after_help = "Example:\n  flooddrop allow list --address 192.0.2.7")]
    List(RuleSearch),
    /// Remove an entry
    #[command(
        after_help = "Examples:\n  flooddrop allow remove g7\n  flooddrop allow remove 192.0.2.0/24"
    )]
    Remove {
        /// The entry's ID, or its whole match
        #[arg(required = true, value_name = "ID|FIELD=VALUE")]
        terms: Vec<String>,
        #[command(flatten)]
        write: WriteOptions,
    },
    /// Add all entries of an address list or a JSON export, or none
    #[command(
        after_help = "Example:\n  flooddrop allow import partners.txt --reason 'partner networks'"
    )]
    Import(ImportCommand),
}

impl AllowCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        match self {
            Self::Add(command) => command.execute(session, ALLOW),
            Self::List(search) => list_rules(session, build_filter(search)),
            Self::Remove { terms, write } => {
                withdraw_rules(session, &find_entries(session, &terms)?, &write)
            }
            Self::Import(command) => command.execute(session, ALLOW),
        }
    }
}

fn build_filter(search: RuleSearch) -> RuleFilter {
    RuleFilter {
        action: ALLOW.action,
        origin: None,
        scope: None,
        search,
    }
}

fn find_entries(session: &Session, terms: &[String]) -> Result<Vec<WithdrawalTarget>> {
    if let Ok(ids) = terms
        .iter()
        .map(|term| term.parse())
        .collect::<Result<Vec<RuleId>, _>>()
    {
        for id in &ids {
            ensure!(
                fetch_action(session, *id)? == "allow",
                "{id} is not an allowlist entry; use `flooddrop rule withdraw`"
            );
        }
        return Ok(ids.into_iter().map(WithdrawalTarget::from).collect());
    }
    let matcher = parse_match_terms(terms)?;
    Ok(vec![WithdrawalTarget::fetch_allowlist_entry(
        session, matcher,
    )?])
}

/// Returns the action of a rule, which a repeated command may already have ended.
fn fetch_action(session: &Session, id: RuleId) -> Result<Value> {
    match session.client.get_json(&build_rule_path(id)) {
        Ok(mut rule) => Ok(rule["action"].take()),
        Err(error) => {
            let query = QueryParameters::default()
                .with("rule", id)
                .with("category", "operator");
            let page = session.client.query_json("/v1/history", &query)?;
            let entry = &page["entries"][0];
            (entry["type"] == "withdraw")
                .then(|| entry["rule"]["action"].clone())
                .ok_or(error)
        }
    }
}
