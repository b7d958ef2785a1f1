//! `host`: invites agents, revokes and reinstates them, and follows a key rotation.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::Session;
use crate::arguments::{WriteOptions, parse_duration, parse_path_segment};
use crate::client::WriteMethod;
use crate::format::{format_duration, format_text, get_items};
use crate::output::run_with_spinner;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PRINTED_NAMES: usize = 20;

#[derive(Debug, clap::Subcommand)]
pub(super) enum HostCommand {
    /// Print a token with which one host can join a site, once
    #[command(
        after_help = "A site that the fleet lacks is created when its first host joins.\n\nExample:\n  flooddrop host invite --site ams --ttl 10m > invitation"
    )]
    Invite {
        /// The site's name
        #[arg(long)]
        site: String,
        /// Expire after this long, at most 7d
        #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "30m")]
        ttl: Duration,
        #[command(flatten)]
        write: WriteOptions,
    },
    /// Make every node refuse an agent, or all agents of a site
    #[command(
        after_help = "If the host's keys may have been read, also rotate them with `flooddrop init --rotate-keys`.\n\nExamples:\n  flooddrop host revoke ams-7 --reason 'disk stolen'\n  flooddrop host revoke --site ams --reason 'site closed'"
    )]
    #[group(id = "target", args = ["host", "site"], required = true, multiple = false)]
    Revoke {
        /// The agent's name, or its number
        #[arg(value_parser = parse_path_segment)]
        host: Option<String>,
        /// Revoke every agent and invitation of this site
        #[arg(long, value_parser = parse_path_segment)]
        site: Option<String>,
        #[command(flatten)]
        write: WriteOptions,
    },
    /// Accept a revoked agent again
    #[command(after_help = "Example:\n  flooddrop host reinstate ams-7")]
    Reinstate {
        /// The agent's name, or its number
        #[arg(value_parser = parse_path_segment)]
        host: String,
        #[command(flatten)]
        write: WriteOptions,
    },
    /// List the revoked agents
    #[command(after_help = "Example:\n  flooddrop host list-revoked --json")]
    ListRevoked,
    /// Show which agents lack the keys of the last rotation step
    #[command(after_help = "Example:\n  flooddrop host keys --wait introduce")]
    Keys {
        /// Return only once every agent has taken this step
        #[arg(long, value_name = "STEP", value_parser = ["introduce", "activate", "retire"])]
        wait: Option<String>,
        /// Fail if that takes longer
        #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "5m")]
        timeout: Duration,
    },
}

impl HostCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        match self {
            Self::Invite { site, ttl, write } => invite_host(session, &site, ttl, &write),
            Self::Revoke {
                site: Some(site),
                write,
                ..
            } => {
                let path = format!("/v1/revocations/sites/{site}");
                let reply = session.send_write(&path, WriteMethod::PutEmpty, &write)?;
                let count = get_items(&reply["hosts"]).len();
                let noun = if count == 1 { "agent" } else { "agents" };
                session
                    .print_confirmation(&reply, &format!("Revoked {count} {noun} of site {site}"))
            }
            Self::Revoke { host, write, .. } => {
                let host = host.unwrap_or_default();
                let path = format!("/v1/revocations/{host}");
                session.save_change(
                    &path,
                    WriteMethod::PutEmpty,
                    &write,
                    &format!("Revoked {host}"),
                )
            }
            Self::Reinstate { host, write } => {
                let path = format!("/v1/revocations/{host}");
                session.save_change(
                    &path,
                    WriteMethod::Delete,
                    &write,
                    &format!("Reinstated {host}"),
                )
            }
            Self::ListRevoked => session.print_list(
                "revocations",
                "No revoked hosts.",
                ["SERVER", "NAME"],
                |host| ["server", "name"].map(|key| format_text(&host[key])),
            ),
            Self::Keys { wait, timeout } => {
                let progress = match &wait {
                    Some(step) => run_with_spinner("Waiting for the agents", || {
                        wait_for_step(session, step, timeout)
                    })?,
                    None => session.client.get_json("/v1/keys")?,
                };
                session.output.print_result(&progress, format_progress)
            }
        }
    }
}

fn invite_host(session: &Session, site: &str, ttl: Duration, write: &WriteOptions) -> Result<()> {
    let body = json!({"site": site, "ttl_s": ttl.as_secs_f64()});
    let reply = session.send_write("/v1/invitations", WriteMethod::Post(&body), write)?;
    eprintln!(
        "One host can join {} {} within {}, with `flooddrop join URL --token-file FILE --output DIR`.",
        if reply["is_new_site"] == true {
            "the NEW site"
        } else {
            "site"
        },
        format_text(&reply["site"]),
        format_duration(ttl)
    );
    (session.output).print_result(&reply, |reply| format_text(&reply["token"]))
}

fn wait_for_step(session: &Session, step: &str, timeout: Duration) -> Result<Value> {
    let start_time = Instant::now();
    loop {
        let result = session.client.get_json("/v1/keys");
        let is_expired = start_time.elapsed() >= timeout;
        match result {
            Ok(progress) if progress["step"] == step && progress["pending_count"] == 0 => {
                return Ok(progress);
            }
            Ok(progress) => ensure!(
                !is_expired,
                "not every agent has taken the step {step} after {}\n{}",
                format_duration(timeout),
                format_progress(&progress)
            ),
            Err(error) if is_expired || !error.to_string().contains("(unavailable)") => {
                return Err(error);
            }
            Err(_) => {}
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn format_progress(progress: &Value) -> String {
    let [agent_count, pending_count] =
        ["agent_count", "pending_count"].map(|key| progress[key].as_u64().unwrap_or(0));
    let summary = format!(
        "Key generation {}, last step {}: {} of {agent_count} agents have these keys.",
        progress["key_generation"],
        format_text(&progress["step"]),
        agent_count - pending_count
    );
    let names = get_items(&progress["pending_hosts"])
        .iter()
        .take(MAX_PRINTED_NAMES);
    match names.map(format_text).collect::<Vec<_>>() {
        names if names.is_empty() => summary,
        names if (names.len() as u64) < pending_count => {
            format!(
                "{summary}\nPending: {} and others; --json lists more",
                names.join(", ")
            )
        }
        names => format!("{summary}\nPending: {}", names.join(", ")),
    }
}
