//! Address lists as people keep them: one entry per line, with comments and blank lines.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use flooddrop_core::{AddressRange, Match};

use crate::arguments::refuse_mapped_addresses;

/// The field that a list's bare addresses match.
#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub(crate) enum AddressField {
    #[default]
    SrcAddr,
    DstAddr,
}

impl AddressField {
    fn build_match(self, range: AddressRange) -> Match {
        let mut matcher = Match::default();
        matcher.set_address_ranges(match self {
            Self::SrcAddr => [None, Some(range)],
            Self::DstAddr => [Some(range), None],
        });
        matcher
    }
}

/// Returns the distinct matches of a list, or an error that names the first bad line.
pub(crate) fn parse_address_list(
    text: &str,
    field: AddressField,
    confirm_broad: bool,
) -> Result<Vec<Match>> {
    let mut matches = Vec::new();
    // A lone CR ends a line too: otherwise a comment would hide the entries after it.
    for (index, line) in text.lines().flat_map(|line| line.split('\r')).enumerate() {
        matches.extend(
            parse_line(line, field, confirm_broad)
                .with_context(|| format!("line {}", index + 1))?,
        );
    }
    let mut seen = HashSet::new();
    matches.retain(|matcher| seen.insert(matcher.clone()));
    Ok(matches)
}

/// Formats a match as a line that [`parse_address_list`] reads back with the default field.
pub(crate) fn format_list_entry(matcher: &Match) -> String {
    match matcher.get_address_ranges() {
        [None, Some(range)] if AddressField::default().build_match(range) == *matcher => {
            range.to_string()
        }
        _ => matcher.to_string(),
    }
}

fn parse_line(line: &str, field: AddressField, confirm_broad: bool) -> Result<Option<Match>> {
    const MAX_ENTRY_BYTES: usize = 1024;
    let end = ["#", ";", "//"]
        .into_iter()
        .filter_map(|marker| line.find(marker))
        .min();
    let (entry, comment) = line.split_at(end.unwrap_or(line.len()));
    // Concatenated files have a byte order mark in the middle.
    let entry = entry.trim_matches(|character: char| {
        character.is_whitespace() || "\",\u{feff}".contains(character)
    });
    if entry.is_empty() {
        return Ok(None);
    }
    ensure!(
        entry.len() <= MAX_ENTRY_BYTES,
        "the entry is longer than {MAX_ENTRY_BYTES} bytes"
    );
    let next_cell = comment
        .strip_prefix(';')
        .and_then(|cells| cells.split(';').next());
    ensure!(
        next_cell.is_none_or(|cell| cell.trim().parse::<AddressRange>().is_err()),
        "';' starts a comment, but an address follows it; put one entry on each line"
    );
    let matcher = if entry.contains('=') || entry == "any" {
        entry.parse()?
    } else {
        field.build_match(entry.parse()?)
    };
    matcher.validate()?;
    ensure!(
        confirm_broad || !matcher.is_broad(),
        "{entry} is broader than /8 (IPv6: /16), which needs --confirm-broad"
    );
    refuse_mapped_addresses(matcher).map(Some)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_entries(text: &str) -> Result<Vec<String>> {
        Ok(parse_address_list(text, AddressField::SrcAddr, false)?
            .iter()
            .map(format_list_entry)
            .collect())
    }

    #[test]
    fn comments_blank_lines_ranges_and_duplicates_are_handled() {
        let text = "# list\r\n\r\n 192.0.2.1 ; SBL1\r\n\"2001:DB8::/32\", // lab\r192.0.2.1/32\n\
                    192.0.2.8 - 192.0.2.10\ndst_addr=198.18.0.1 protocol=udp";
        let expected = [
            "192.0.2.1",
            "2001:db8::/32",
            "192.0.2.8-192.0.2.10",
            "dst_addr=198.18.0.1 protocol=udp",
        ];
        assert_eq!(parse_entries(text).unwrap(), expected);
    }

    #[test]
    fn a_bad_line_is_named() {
        for line in [
            "192.0.2.256",
            "192.0.2.1 192.0.2.2",
            "192.0.2.1;192.0.2.2",
            "0.0.0.0/0",
            "::ffff:192.0.2.1",
            "192.0.2.9-192.0.2.1",
        ] {
            let error = parse_entries(&format!("192.0.2.1\n\n{line}\n")).unwrap_err();
            assert_eq!(error.to_string(), "line 3", "{line}");
        }
    }
}
