//! `rule`: adds, updates and withdraws rules.

use std::time::Duration;

use anyhow::{Result, ensure};
use flooddrop_core::RuleId;
use flooddrop_core::number::parse_count;
use serde::Serialize;
use serde_json::{Value, json};

use super::Session;
use super::rule_list::{RuleFilter, list_rules, show_rule};
use super::rule_transfer::{ExportCommand, ImportCommand};
use crate::arguments::{WriteOptions, parse_duration, parse_match_terms};
use crate::client::{Query, Write};
use crate::format::{
    format_duration, format_fields, format_quantity, format_text, get_items, join_items,
};
use crate::output::{format_properties, run_with_spinner};
use crate::rule_file::{ListedRule, Specification};

const ADD_HELP: &str = "Fields:
  dst_addr, src_addr    an address, prefix or range; a bare one is src_addr
  protocol              tcp, udp, icmp, icmpv6, gre, esp or a number
  tcp_flags             letters from FSRPAUEC: exact (S), or value/mask (S/SA)
  fragment              none, first or later
  src_port, dst_port, length, ttl, tcp_window, icmp_type, icmp_code, payload_prefix
                        a number or a range (1024-65535)

Examples:
  flooddrop rule add dst_addr=198.18.0.1 protocol=udp src_port=123 --dry-run
  flooddrop rule add 192.0.2.0/24 --ttl 10m --reason 'ticket 42'
  flooddrop rule add dst_addr=198.18.0.0/24 protocol=icmp --pps 20k";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub(super) enum ActionName {
    Drop,
    Allow,
    #[value(alias = "rate-limit")]
    RateLimit,
}

/// The action of a rule.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct ActionOptions {
    /// What happens to matching packets [default for a new rule: drop]
    #[arg(long, ignore_case = true)]
    pub(super) action: Option<ActionName>,
    /// Rate-limit to this many packets per second per server, such as 20k
    #[arg(long, value_name = "RATE", value_parser = parse_count)]
    pub(super) pps: Option<u64>,
}

/// The lifetime and breadth of a rule.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct RuleOptions {
    /// Expire after this long, such as 90s, 10m or 7d [default for a new rule: never]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    ttl: Option<Duration>,
    /// Permit a match with no prefix of at least /8 (IPv6: /16)
    #[arg(long)]
    pub(super) confirm_broad: bool,
}

impl RuleOptions {
    /// Overwrites the keys of the object `specification` that were given as options.
    pub(super) fn apply_options(&self, action: ActionOptions, specification: &mut Value) {
        let name = action.action.or(action.pps.map(|_| ActionName::RateLimit));
        if name.is_some() || specification["action"].is_null() {
            specification["action"] = json!(name.unwrap_or(ActionName::Drop));
        }
        if let Some(pps) = action.pps {
            specification["pps"] = pps.into();
        } else if let (Some(ActionName::Drop | ActionName::Allow), Some(keys)) =
            (name, specification.as_object_mut())
        {
            keys.remove("pps");
        }
        if let Some(ttl) = self.ttl {
            specification["ttl_s"] = ttl.as_secs_f64().into();
        }
        if self.confirm_broad {
            specification["confirm_broad"] = true.into();
        }
    }
}

#[derive(Debug, clap::Args)]
pub(super) struct AddCommand {
    /// The conditions, all of which a packet must meet
    #[arg(required = true, value_name = "FIELD=VALUE")]
    terms: Vec<String>,
    /// Estimate from recent samples what the rule would match, and save nothing
    #[arg(long)]
    dry_run: bool,
    /// Estimate for all servers of this site [default: the server that is asked]
    #[arg(long, requires = "dry_run")]
    site: Option<String>,
    #[command(flatten)]
    options: RuleOptions,
    #[command(flatten)]
    write: WriteOptions,
}

impl AddCommand {
    pub(super) fn execute(self, session: &Session, action: ActionOptions) -> Result<()> {
        let mut specification = json!({"match": parse_match_terms(&self.terms)?});
        self.options.apply_options(action, &mut specification);
        if self.dry_run {
            return session.output.print_result(
                &session.client.post_query(
                    "/v1/rules/dry-run",
                    &Query::default().with_optional("site", self.site),
                    &specification,
                )?,
                format_estimate,
            );
        }
        session.save_change(
            "/v1/rules",
            Write::Post(&specification),
            &self.write,
            "Saved",
        )
    }
}

fn format_estimate(estimate: &Value) -> String {
    let get_quantity = |key: &str| format_quantity(&estimate[key]);
    let servers = match estimate["server_count"].as_u64() {
        Some(count @ 2..) => format!("{count} servers"),
        _ => "one server".to_owned(),
    };
    if estimate["sample_count"] == 0 {
        return format!(
            "Nothing was saved. Found no recent samples on {servers}; name a site with traffic in --site."
        );
    }
    let window = format_duration(Duration::from_millis(
        estimate["window_ms"].as_u64().unwrap_or_default(),
    ));
    let properties = format_properties([
        (
            "Would match",
            format!(
                "{} of {} pps, {} bit/s",
                get_quantity("matched_pps"),
                get_quantity("total_pps"),
                get_quantity("matched_bps")
            ),
        ),
        (
            "Passing now",
            format!("{} pps of that", get_quantity("newly_matched_pps")),
        ),
        (
            "Samples",
            format!(
                "{} of {} in the last {window}",
                estimate["matched_sample_count"], estimate["sample_count"]
            ),
        ),
        (
            "Examples",
            join_items(&estimate["example_headers"], "\n", format_fields),
        ),
    ]);
    format!("Nothing was saved. Estimated for {servers}:\n{properties}")
}

#[derive(Debug, clap::Args)]
pub(super) struct UpdateCommand {
    /// The rule's ID
    id: RuleId,
    /// The whole new match [default: unchanged]
    #[arg(value_name = "FIELD=VALUE")]
    terms: Vec<String>,
    /// Remove the expiry
    #[arg(long, conflicts_with = "ttl")]
    no_expiry: bool,
    #[command(flatten)]
    action: ActionOptions,
    #[command(flatten)]
    options: RuleOptions,
    #[command(flatten)]
    write: WriteOptions,
}

impl UpdateCommand {
    fn execute(self, session: &Session) -> Result<()> {
        let path = build_rule_path(self.id);
        let mut rule: ListedRule = serde_json::from_value(session.client.get_json(&path)?)?;
        if self.no_expiry {
            rule.expires_at_unix_ms = None;
        }
        let mut specification = json!(Specification::from(rule));
        if !self.terms.is_empty() {
            specification["match"] = json!(parse_match_terms(&self.terms)?);
            specification["confirm_broad"] = false.into();
        }
        self.options.apply_options(self.action, &mut specification);
        session.save_change(&path, Write::Put(&specification), &self.write, "Updated")
    }
}

#[derive(Debug, clap::Subcommand)]
pub(super) enum RuleCommand {
    /// Add a rule on every server
    #[command(after_help = ADD_HELP)]
    Add {
        #[command(flatten)]
        action: ActionOptions,
        #[command(flatten)]
        command: AddCommand,
    },
    /// List the rules that the server enforces, with what they matched there
    #[command(
        after_help = "Examples:\n  flooddrop rule list --address 198.18.0.1\n  flooddrop rule list --search 'src_port=123' --json"
    )]
    List(RuleFilter),
    /// Show a rule with its author or evidence
    #[command(after_help = "Example:\n  flooddrop rule show g42")]
    Show {
        /// The rule's ID
        id: RuleId,
    },
    /// Change a rule, keeping what is not given. An automatic rule becomes yours
    #[command(after_help = "Example:\n  flooddrop rule update g42 --ttl 2h")]
    Update(UpdateCommand),
    /// End rules everywhere. Detection then ignores an automatic rule's traffic for `suppress_s`
    #[command(after_help = "Example:\n  flooddrop rule withdraw g42 --reason 'false positive'")]
    Withdraw {
        /// The rules' IDs, at most 10,000
        #[arg(required = true, value_name = "ID")]
        ids: Vec<RuleId>,
        #[command(flatten)]
        write: WriteOptions,
    },
    /// Add all rules of an address list or a JSON export, or none
    #[command(
        after_help = "Examples:\n  flooddrop rule import blocklist.txt --ttl 1d\n  flooddrop rule import rules.json"
    )]
    Import {
        #[command(flatten)]
        action: ActionOptions,
        #[command(flatten)]
        command: ImportCommand,
    },
    /// Write the log's rules in a form that `rule import` reads
    #[command(
        after_help = "Examples:\n  flooddrop rule export rules.json --origin operator\n  flooddrop rule export --action allow --format list"
    )]
    Export(ExportCommand),
}

impl RuleCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        match self {
            Self::Add { action, command } => command.execute(session, action),
            Self::List(filter) => list_rules(session, &filter),
            Self::Show { id } => show_rule(session, id),
            Self::Update(command) => command.execute(session),
            Self::Withdraw { ids, write } => withdraw_rules(session, &ids, &write),
            Self::Import { action, command } => command.execute(session, action),
            Self::Export(command) => command.execute(session),
        }
    }
}

pub(super) fn build_rule_path(id: RuleId) -> String {
    format!("/v1/rules/{id}")
}

/// Tries every rule, so that one that has just ended does not leave the others in force.
pub(super) fn withdraw_rules(
    session: &Session,
    ids: &[RuleId],
    write: &WriteOptions,
) -> Result<()> {
    const OVERRIDE_HINT: &str = "Without the log, `flooddrop override set ID --scope site` disables a drop rule at the site of the agent that you ask. Send it to each affected site with --api-url.";
    let operations: Value = ids
        .iter()
        .map(|id| json!({"operation": "withdraw", "id": id}))
        .collect();
    let body = json!({"operations": operations});
    let reply = run_with_spinner("Saving", || {
        session
            .client
            .send_write("/v1/rules/batch", Write::Post(&body), write)
    })?;
    let mut errors = Vec::new();
    for (id, result) in ids.iter().zip(get_items(&reply["results"])) {
        if result["error"].is_null() {
            session.print_confirmation(result, "Withdrew")?;
        } else {
            let [message, code] = ["message", "error"].map(|key| format_text(&result[key]));
            errors.push(format!("cannot withdraw {id}: {message} ({code})"));
        }
    }
    if errors.iter().any(|error| error.contains("(unavailable)")) {
        errors.push(OVERRIDE_HINT.to_owned());
    }
    ensure!(errors.is_empty(), errors.join("\n"));
    Ok(())
}
