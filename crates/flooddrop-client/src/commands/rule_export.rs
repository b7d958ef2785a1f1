//! `rule export`.

use std::fs;
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use flooddrop_config::write_file_durably;

use super::Session;
use super::rule_list::RuleFilter;
use crate::address_list::format_list_entry;
use crate::rule_file::{ListedRule, RuleSpecification, format_rule_file};

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum ExportFormat {
    /// Each rule's action, match and remaining lifetime
    Json,
    /// One address or match per line, for rules of one action
    List,
}

#[derive(Debug, clap::Args)]
pub(super) struct ExportCommand {
    /// The file to write [default: standard output]
    file: Option<PathBuf>,
    /// The form of the file
    #[arg(long, default_value = "json")]
    format: ExportFormat,
    #[command(flatten)]
    filter: RuleFilter,
}

impl ExportCommand {
    pub(super) fn execute(mut self, session: &Session) -> Result<()> {
        // A local rule has a global copy, and importing both would duplicate it.
        self.filter.scope.get_or_insert_with(|| "global".to_owned());
        let mut rules: Vec<ListedRule> = self.filter.fetch_log_rules(session)?;
        rules.retain(|rule| !rule.is_from_inventory());
        let content = match self.format {
            ExportFormat::Json => format_rule_file(rules)?,
            ExportFormat::List => format_address_list(rules)?.into_bytes(),
        };
        write_export(self.file, &content)
    }
}

/// Writes `content` to `file`, or to standard output for none or `-`.
pub(super) fn write_export(file: Option<PathBuf>, content: &[u8]) -> Result<()> {
    match file.filter(|path| path != Path::new("-")) {
        Some(path) => replace_file(&path, content),
        None => Ok(io::stdout().write_all(content)?),
    }
}

/// Keeps the previous file if the write fails, and its permissions and links to it otherwise.
fn replace_file(path: &Path, content: &[u8]) -> Result<()> {
    match fs::metadata(path) {
        Ok(metadata) if metadata.is_file() => {
            write_file_durably(&path.canonicalize()?, content, 0o600)?;
            // The umask would reduce a mode that is given at creation.
            fs::set_permissions(path, metadata.permissions())?;
        }
        Ok(_) => fs::write(path, content).with_context(|| path.display().to_string())?,
        Err(_) => write_file_durably(path, content, 0o644)?,
    }
    Ok(())
}

fn format_address_list(rules: Vec<ListedRule>) -> Result<String> {
    let (mut text, mut first_effect) = (String::new(), None);
    for rule in rules.into_iter().map(RuleSpecification::from) {
        let effect = (
            rule.action,
            rule.pps,
            rule.per_source,
            rule.mode,
            rule.sites,
        );
        ensure!(
            *first_effect.get_or_insert_with(|| effect.clone()) == effect,
            "a list does not record actions, rates, modes or sites, and these rules have several; select with --action, or use --format json"
        );
        text.extend([&format_list_entry(&rule.matcher), "\n"]);
    }
    Ok(text)
}
