//! `upgrade`: the feature level, which says what every node of the fleet can read.

use anyhow::{Result, ensure};
use flooddrop_core::FeatureLevel;
use serde_json::json;

use super::Session;
use crate::arguments::WriteOptions;
use crate::client::WriteMethod;
use crate::format::{format_text, join_items};
use crate::output::format_properties;

const PATH: &str = "/v1/feature-level";

#[derive(Debug, clap::Subcommand)]
pub(super) enum UpgradeCommand {
    /// Show the log's feature level, and the servers that do not confirm this release's
    #[command(after_help = "Example:\n  flooddrop upgrade status")]
    Status,
    /// Raise the feature level. No node can return to an earlier release afterwards
    #[command(after_help = "Example:\n  flooddrop upgrade finish")]
    Finish {
        /// Do so even if servers do not confirm the level. One that runs an earlier release then
        /// keeps its last rules, but receives no more
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        write: WriteOptions,
    },
}

impl UpgradeCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        if let Self::Finish { force, write } = self {
            let body = json!({"force": force});
            let reply = session.send_write(PATH, WriteMethod::Put(&body), &write)?;
            // An agent raises the log only to the level of its own release.
            let (level, latest) = (&reply["level"], FeatureLevel::LATEST);
            ensure!(
                level.as_u64() >= Some(latest.0.into()),
                "the log is at feature level {level}, not {latest}, because this agent runs an earlier release; upgrade every node first"
            );
            let confirmation = format!("The log is at feature level {level}");
            return session.print_confirmation(&reply, &confirmation);
        }
        session
            .output
            .print_result(&session.client.get_json(PATH)?, |reply| {
                format_properties([
                    ("Level of the log", format_text(&reply["level"])),
                    ("Level of this release", format_text(&reply["latest_level"])),
                    (
                        "Not upgraded or unreachable",
                        join_items(&reply["unconfirmed_servers"], " ", format_text),
                    ),
                ])
            })
    }
}
