//! Address lists as people keep and download them: plain lines, tables and JSON.
//!
//! Each format is read into [`record::ListRecord`]s, and one [`Layout`] says which of their cells count.

mod ambiguity;
mod cells;
mod json;
mod labels;
mod layout;
mod record;
mod table;
#[cfg(test)]
mod tests;

use std::collections::HashSet;

use anyhow::{Context, Result, bail};
use flooddrop_core::Match;

use self::labels::LabelChecker;
use self::layout::Layout;
pub(crate) use self::layout::{ListOptions, format_list_entry};
pub(crate) use self::record::is_address;

/// Refuses a table with a line of JSON, of whose addresses one column would select only some.
fn refuse_embedded_json(text: &str) -> Result<()> {
    let is_json = |line: &str| {
        let line = line.trim_start();
        let content = line.trim_start_matches(['{', '[', ' ']);
        // In a quoted cell of several lines, each quote is doubled.
        content.len() < line.len() && content.starts_with('"') && !content.starts_with("\"\"")
    };
    if let Some(index) = text.lines().position(is_json) {
        bail!(
            "line {} is JSON, which allows no comment or title; remove the lines before it",
            index + 1
        );
    }
    Ok(())
}

/// Returns the distinct matches of a list, or an error that names the first bad entry.
pub(crate) fn parse_address_list(text: &str, options: &ListOptions) -> Result<Vec<Match>> {
    let is_json = text.trim_start().starts_with(['{', '[']);
    let table = if is_json {
        json::read_records(text)?
    } else {
        refuse_embedded_json(text)?;
        table::read_records(text)?
    };
    let label_checker = LabelChecker {
        table: &table,
        action: options.action_name.unwrap_or("drop"),
        is_explicit: !options.columns.is_empty(),
    };
    ambiguity::check_directions(&table)?;
    label_checker.check_labels()?;
    let layout = Layout::choose(&table, options)?;
    let mut matches = Vec::with_capacity(table.records.len());
    for record in &table.records {
        // An object without the key of the addresses describes the list itself.
        if is_json && layout.lacks_address(record) {
            continue;
        }
        let entry = layout
            .parse_record(&table.names, record)
            .and_then(|matcher| {
                matcher.validate()?;
                matcher.refuse_mapped_addresses()?;
                Ok(matcher)
            });
        let unit = if is_json { "entry" } else { "line" };
        matches.push(entry.with_context(|| format!("{unit} {}", record.number))?);
    }
    let mut seen =
        HashSet::with_capacity_and_hasher(matches.len(), foldhash::fast::RandomState::default());
    let is_first: Vec<_> = matches.iter().map(|matcher| seen.insert(matcher)).collect();
    let mut is_first = is_first.into_iter();
    matches.retain(|_| is_first.next() == Some(true));
    Ok(matches)
}
