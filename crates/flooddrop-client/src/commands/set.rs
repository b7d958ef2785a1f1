//! `set`: named sets of source addresses.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use flooddrop_core::Match;
use flooddrop_core::source_set::validate_set_name;
use serde_json::{Value, json};

use super::Session;
use super::rule_export::write_export;
use super::rule_import::read_input;
use crate::address_list::{ListOptions, parse_address_list};
use crate::arguments::WriteOptions;
use crate::client::WriteMethod;
use crate::format::{format_author, format_text, format_time, get_items};

#[derive(Debug, clap::Subcommand)]
pub(super) enum SetCommand {
    /// Create a set, or replace all of its addresses at once
    #[command(
        after_help = "Example:\n  flooddrop set import scanners list.txt\n  flooddrop rule add dst_addr=198.18.0.0/24 src_addr=@scanners"
    )]
    Import(ImportCommand),
    /// List the sets
    #[command(after_help = "Example:\n  flooddrop set list")]
    List,
    /// Write the addresses of a set, one prefix or range per line
    #[command(after_help = "Example:\n  flooddrop set export scanners list.txt")]
    Export {
        /// The set
        #[arg(value_parser = parse_name)]
        name: String,
        /// The file to write [default: standard output]
        file: Option<PathBuf>,
    },
    /// Remove a set that no rule uses
    #[command(after_help = "Example:\n  flooddrop set remove scanners")]
    Remove {
        /// The set
        #[arg(value_parser = parse_name)]
        name: String,
        #[command(flatten)]
        write: WriteOptions,
    },
}

#[derive(Debug, clap::Args)]
pub(super) struct ImportCommand {
    /// The name by which rules refer to the set, as in `src_addr=@NAME`
    #[arg(value_parser = parse_name)]
    name: String,
    /// A list of addresses, prefixes and ranges as lines, a table or JSON; - is standard input
    file: PathBuf,
    /// The column or JSON key with the addresses, by name or number. A second one gives the end of
    /// the range, or the prefix length [default: the only one that has addresses]
    #[arg(long = "column", value_name = "NAME[,NAME]", value_delimiter = ',')]
    columns: Vec<String>,
    /// Permit the new addresses to make a rule that uses the set broad
    #[arg(long)]
    confirm_broad: bool,
    /// Check the list and the rules that use the set, and save nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    write: WriteOptions,
}

/// Accepts the `@` of a match too.
fn parse_name(text: &str) -> Result<String> {
    let name = text.strip_prefix('@').unwrap_or(text);
    validate_set_name(name)?;
    Ok(name.to_owned())
}

/// Returns the source of a list's `entry`, which must have no other condition.
fn format_source(mut entry: Match) -> Result<Value> {
    let [destination, source] = entry.get_address_ranges();
    entry.set_address_ranges([destination, None]);
    ensure!(
        entry == Match::default(),
        "an entry has {entry}, but a set has only source addresses; select their column with --column"
    );
    Ok(source
        .context("an entry has no address")?
        .to_string()
        .into())
}

impl ImportCommand {
    fn read_addresses(&self) -> Result<Vec<Value>> {
        let options = ListOptions::from_columns(self.columns.clone());
        let entries = parse_address_list(&read_input(&self.file)?, &options)?;
        entries.into_iter().map(format_source).collect()
    }

    fn execute(self, session: &Session) -> Result<()> {
        let addresses = (self.read_addresses())
            .with_context(|| format!("cannot import {}", self.file.display()))?;
        let mut body = json!({"confirm_broad": self.confirm_broad, "dry_run": self.dry_run});
        body["addresses"] = addresses.into();
        let path = format!("/v1/sets/{}", self.name);
        let reply = session.send_write(&path, WriteMethod::Put(&body), &self.write)?;
        let verb = if self.dry_run { "Would save" } else { "Saved" };
        let confirmation = format!(
            "{verb} set {} with {} entries",
            self.name, reply["entry_count"]
        );
        session.print_confirmation(&reply, &confirmation)
    }
}

impl SetCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        match self {
            Self::Import(command) => command.execute(session),
            Self::List => session.print_list(
                "sets",
                "No sets.",
                ["NAME", "ENTRIES", "RANGES", "RULES", "UPDATED", "AUTHOR"],
                |set| {
                    [
                        format_text(&set["name"]),
                        format_text(&set["entry_count"]),
                        format_text(&set["range_count"]),
                        format_text(&set["rule_count"]),
                        format_time(&set["updated_at_unix_ms"]),
                        format_author(&set["author"]),
                    ]
                },
            ),
            Self::Export { name, file } => {
                let reply = session.client.get_json(&format!("/v1/sets/{name}"))?;
                let content = if session.output.json {
                    format!("{reply}\n")
                } else {
                    let addresses = get_items(&reply["addresses"])
                        .iter()
                        .filter_map(Value::as_str);
                    addresses.flat_map(|address| [address, "\n"]).collect()
                };
                write_export(file, content.as_bytes())
            }
            Self::Remove { name, write } => session.save_change(
                &format!("/v1/sets/{name}"),
                WriteMethod::Delete,
                &write,
                &format!("Removed set {name}"),
            ),
        }
    }
}
