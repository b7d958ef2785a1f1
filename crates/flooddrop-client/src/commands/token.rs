//! `token`: named tokens, whose names the history records.

use std::time::Duration;

use anyhow::Result;
use flooddrop_core::Prefix;
use serde_json::json;

use super::Session;
use crate::arguments::{WriteOptions, parse_duration, parse_path_segment};
use crate::client::WriteMethod;
use crate::format::{format_duration, format_text, format_time, get_remaining_time, join_items};

#[derive(Debug, clap::Subcommand)]
pub(super) enum TokenCommand {
    /// Create a token and print it, once. Needs the token that `init` wrote
    #[command(
        after_help = "Examples:\n  flooddrop token create alice > alice.token\n  flooddrop token create customer-7 --prefix 203.0.113.0/24 --rule-quota 50 --ttl 30d\n  flooddrop token create prometheus --read-only"
    )]
    Create {
        /// Who holds the token
        #[arg(value_parser = parse_path_segment)]
        name: String,
        /// Permit no change
        #[arg(long)]
        read_only: bool,
        /// Permit reading and changing only what concerns destinations in these prefixes
        #[arg(long = "prefix", value_name = "PREFIX", value_delimiter = ',')]
        prefixes: Vec<Prefix>,
        /// The most live rules and allowlist entries of the token [default with --prefix: 1000]
        #[arg(long, value_name = "COUNT")]
        rule_quota: Option<u32>,
        /// Expire after this long
        #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "90d")]
        ttl: Duration,
        #[command(flatten)]
        write: WriteOptions,
    },
    /// List the named tokens
    #[command(after_help = "Example:\n  flooddrop token list")]
    List,
    /// Make every server refuse a token
    #[command(after_help = "Example:\n  flooddrop token revoke alice --reason 'left the team'")]
    Revoke {
        /// The token's name
        #[arg(value_parser = parse_path_segment)]
        name: String,
        #[command(flatten)]
        write: WriteOptions,
    },
}

impl TokenCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        match self {
            Self::Create {
                name,
                read_only,
                prefixes,
                rule_quota,
                ttl,
                write,
            } => {
                let access = if read_only { "read_only" } else { "operator" };
                let mut body = json!({"name": name, "access": access, "ttl_s": ttl.as_secs_f64()});
                if !prefixes.is_empty() {
                    body["prefixes"] = json!(prefixes);
                }
                if let Some(quota) = rule_quota {
                    body["rule_quota"] = quota.into();
                }
                let reply = session.send_write("/v1/tokens", WriteMethod::Post(&body), &write)?;
                eprintln!(
                    "Created the {access} token {name}. It expires in {}, and is not shown again.",
                    format_duration(ttl)
                );
                session
                    .output
                    .print_result(&reply, |reply| format_text(&reply["token"]))
            }
            Self::List => session.print_list(
                "tokens",
                "No named tokens.",
                ["NAME", "ACCESS", "CREATED", "EXPIRES", "RULES", "PREFIXES"],
                |token| {
                    let expiry = &token["expires_at_unix_ms"];
                    let has_expired = get_remaining_time(expiry) == Some(Duration::ZERO);
                    [
                        format_text(&token["name"]),
                        format_text(&token["access"]),
                        format_time(&token["created_at_unix_ms"]),
                        if has_expired {
                            "expired".to_owned()
                        } else {
                            format_time(expiry)
                        },
                        match token["rule_quota"].as_u64() {
                            Some(quota) => format!("{} of {quota}", token["rule_count"]),
                            None => format_text(&token["rule_count"]),
                        },
                        join_items(&token["prefixes"], " ", format_text),
                    ]
                },
            ),
            Self::Revoke { name, write } => session.save_change(
                &format!("/v1/tokens/{name}"),
                WriteMethod::Delete,
                &write,
                &format!("Revoked the token {name}"),
            ),
        }
    }
}
