//! `blackhole`: addresses to which the sites' routers drop all traffic.

use std::net::IpAddr;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use super::Session;
use crate::arguments::{WriteOptions, parse_duration};
use crate::client::WriteMethod;
use crate::format::{format_author, format_duration, format_text, format_time};

#[derive(Debug, clap::Subcommand)]
pub(super) enum BlackholeCommand {
    /// Take one address offline at every site that has a BGP peer, or change for how long
    #[command(
        after_help = "Example:\n  flooddrop blackhole add 198.18.0.1 --ttl 15m --reason 'uplinks are full'"
    )]
    Add {
        /// A protected address that no allowlist entry concerns
        #[arg(value_parser = parse_address)]
        address: IpAddr,
        /// End it after this long. No packet arrives meanwhile, so nothing else shows that the flood has ended
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        ttl: Duration,
        #[command(flatten)]
        write: WriteOptions,
    },
    /// List the blackholes. `upstream list` shows which routers have them
    #[command(after_help = "Example:\n  flooddrop blackhole list")]
    List,
    /// End a blackhole before its TTL
    #[command(after_help = "Example:\n  flooddrop blackhole remove 198.18.0.1")]
    Remove {
        /// The blackholed address
        #[arg(value_parser = parse_address)]
        address: IpAddr,
        #[command(flatten)]
        write: WriteOptions,
    },
}

fn parse_address(text: &str) -> Result<IpAddr, &'static str> {
    text.parse()
        .map_err(|_| "expected one IPv4 or IPv6 address, without a prefix length")
}

impl BlackholeCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        match self {
            Self::Add {
                address,
                ttl,
                write,
            } => {
                let body = json!({"ttl_s": ttl.as_secs_f64()});
                let path = format!("/v1/blackholes/{address}");
                let reply = session.send_write(&path, WriteMethod::Put(&body), &write)?;
                let ttl = format_duration(ttl);
                let confirmation = if reply["mode"] == "observe" {
                    format!(
                        "Saved a blackhole of {address} for {ttl}, but a site that observes the address, as this one does, does not announce it"
                    )
                } else {
                    format!("Sites with a BGP peer blackhole {address} for {ttl}")
                };
                session.print_confirmation(&reply, &confirmation)
            }
            Self::List => session.print_list(
                "blackholes",
                "No blackholes.",
                ["ADDRESS", "CREATED", "EXPIRES", "AUTHOR"],
                |blackhole| {
                    [
                        format_text(&blackhole["address"]),
                        format_time(&blackhole["created_at_unix_ms"]),
                        format_time(&blackhole["expires_at_unix_ms"]),
                        format_author(&blackhole["author"]),
                    ]
                },
            ),
            Self::Remove { address, write } => session.save_change(
                &format!("/v1/blackholes/{address}"),
                WriteMethod::Delete,
                &write,
                &format!("Removed the blackhole of {address}"),
            ),
        }
    }
}
