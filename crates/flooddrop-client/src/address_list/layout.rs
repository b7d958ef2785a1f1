//! Decides which columns of a list count. Where that is ambiguous, the list is refused.

use anyhow::{Context, Result, bail, ensure};
use flooddrop_core::{AddressRange, Match};

use super::ambiguity::{
    are_family_columns, check_annotation, check_destination_column, check_other_addresses,
    check_other_columns, check_source_column,
};
use super::record::{
    ListRecord, ListTable, has_word, is_address, is_address_field, is_match_field, normalize_name,
    parse_addresses, split_words,
};

/// The field that a list's bare addresses match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub(super) enum AddressField {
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

/// How to read an address list.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct ListOptions {
    /// The field that the list's addresses match [default: `src_addr`, or the name of the --column]
    #[arg(long, value_enum)]
    pub(super) field: Option<AddressField>,
    /// The column or JSON key with the addresses, by name or number. A second one gives the end of
    /// the range, or the prefix length [default: the only one that has addresses]
    #[arg(long = "column", value_name = "NAME[,NAME]", value_delimiter = ',')]
    pub(super) columns: Vec<String>,
    /// The action that the command asks for.
    #[arg(skip)]
    pub(crate) action_name: Option<&'static str>,
}

impl ListOptions {
    /// Creates the options for a list of sources in `columns`.
    pub(crate) fn from_columns(columns: Vec<String>) -> Self {
        Self {
            field: (!columns.is_empty()).then_some(AddressField::SrcAddr),
            columns,
            action_name: None,
        }
    }
}

const RANGE_END_WORDS: [&str; 3] = ["end", "last", "to"];
pub(super) const PREFIX_LENGTH_WORDS: [&str; 7] = [
    "prefix",
    "prefixlen",
    "cidr",
    "mask",
    "netmask",
    "length",
    "bits",
];

/// The other words in the name of an extent, as in `last_ip` or `subnet_mask`.
const EXTENT_QUALIFIERS: [&str; 16] = [
    "ip", "v4", "v6", "addr", "address", "host", "range", "block", "network", "net", "subnet",
    "len", "size", "suffix", "of", "src",
];

pub(super) enum Layout {
    /// The header has `src_addr` or `dst_addr`, so each column named as a field is a condition.
    Fields(Vec<(usize, String)>),
    Addresses {
        field: AddressField,
        column: usize,
        /// The column with the end of the range, the prefix length or the netmask.
        extent_column: Option<usize>,
        /// Whether the user named the columns, so that others may hold addresses too.
        is_explicit: bool,
    },
}

impl Layout {
    pub(super) fn choose(table: &ListTable, options: &ListOptions) -> Result<Self> {
        let (column, extent_column) = match &options.columns[..] {
            [] if table.names.iter().any(|name| is_address_field(name)) => {
                let is_field = |(_, name): &(usize, String)| is_match_field(name);
                ensure!(
                    !table.names.iter().any(|name| name == "action"),
                    "the list has an `action` column; import one action at a time, with --action"
                );
                check_other_addresses(table)?;
                check_other_columns(table)?;
                let is_named = |field| {
                    table
                        .names
                        .iter()
                        .any(|name| clap::ValueEnum::from_str(name, false) == Ok(field))
                };
                ensure!(
                    options.field.is_none_or(is_named),
                    "--field contradicts the header; omit it, or select the addresses with --column"
                );
                return Ok(Self::Fields(
                    table
                        .names
                        .iter()
                        .cloned()
                        .enumerate()
                        .filter(is_field)
                        .collect(),
                ));
            }
            [] => {
                let columns = infer_columns(table)?;
                if let Some(record) = table.records.iter().rfind(|record| {
                    table.may_be_message && !list_address_columns(record).is_empty()
                }) {
                    bail!(
                        "{:.200?} may be an error message or metadata; if it is an entry, select its address with --column",
                        record.cells.join(" ").trim()
                    );
                }
                columns
            }
            [name] => (table.find_column(name)?, None),
            [name, extent_name] => (
                table.find_column(name)?,
                Some(table.find_column(extent_name)?),
            ),
            _ => bail!("--column takes one or two columns"),
        };
        let name = table.names.get(column).map_or("", String::as_str);
        let named_field = clap::ValueEnum::from_str(name, false).ok();
        let field = options.field.or(named_field);
        match field {
            Some(AddressField::DstAddr) => check_destination_column(table, extent_column)?,
            None if options.columns.is_empty() => check_source_column(table, column)?,
            _ => {}
        }
        Ok(Self::Addresses {
            field: field.unwrap_or_default(),
            column,
            extent_column,
            is_explicit: !options.columns.is_empty(),
        })
    }

    pub(super) fn lacks_address(&self, record: &ListRecord) -> bool {
        match *self {
            Self::Fields(ref columns) => {
                columns
                    .iter()
                    .all(|(column, _)| record.get_cell(*column).is_empty())
                    && list_address_columns(record).is_empty()
            }
            Self::Addresses {
                column,
                is_explicit,
                ..
            } => {
                record.get_cell(column).is_empty()
                    && (is_explicit || list_address_columns(record).is_empty())
            }
        }
    }

    pub(super) fn parse_record(&self, names: &[String], record: &ListRecord) -> Result<Match> {
        if let Some(terms) = record.get_terms() {
            return Ok(terms.parse()?);
        }
        match *self {
            Self::Fields(ref columns) => {
                let mut matcher = Match::default();
                for (column, name) in columns {
                    if !record.get_cell(*column).is_empty() {
                        matcher.parse_field(name, record.get_cell(*column))?;
                    }
                }
                ensure!(
                    matcher.get_family().is_some(),
                    "src_addr and dst_addr are empty"
                );
                Ok(matcher)
            }
            Self::Addresses {
                field,
                mut column,
                extent_column,
                is_explicit,
            } => {
                // Some lists have one column for IPv4 and another for IPv6.
                if !is_explicit && record.get_cell(column).is_empty() {
                    let other = list_address_columns(record)
                        .first()
                        .copied()
                        .unwrap_or(column);
                    ensure!(
                        other == column || are_family_columns(names, [column, other]),
                        "{:?} is under another name than the earlier addresses; choose with --column",
                        record.get_cell(other)
                    );
                    column = other;
                }
                if !is_explicit && extent_column != Some(column + 1) {
                    check_annotation(record, column)?;
                }
                for (index, cell) in record.cells.iter().enumerate().filter(|_| !is_explicit) {
                    ensure!(
                        !cell.contains('=') || cell.parse::<Match>().is_err(),
                        "{cell:?} is a condition beside other columns; write the entry as FIELD=VALUE terms separated by spaces"
                    );
                    ensure!(
                        index == column || Some(index) == extent_column || !lists_addresses(cell),
                        "{cell:?} is a second address; put one entry on each line, or choose with --column"
                    );
                }
                let extent = extent_column.map_or("", |column| record.get_cell(column));
                let address = record.get_cell(column);
                let range = parse_with_extent(address, extent)?;
                if let Some(extent_column) = extent_column.filter(|_| !is_explicit) {
                    ensure!(
                        range.bounds()[0] == parse_addresses(address)?.bounds()[0],
                        "{address} with {extent} may be one host or all of {range}; give --column {},{} for the network, or --column {0} for the host",
                        column + 1,
                        extent_column + 1
                    );
                }
                Ok(field.build_match(range))
            }
        }
    }
}

impl ListTable<'_> {
    fn find_column(&self, name: &str) -> Result<usize> {
        (self
            .names
            .iter()
            .position(|other| other.replace('_', "") == normalize_name(name).replace('_', "")))
        .or_else(|| name.parse::<usize>().ok()?.checked_sub(1))
        .with_context(|| {
            format!(
                "--column {name:?} is neither a number from 1 nor one of {:?}",
                self.names
            )
        })
    }

    /// Returns whether the name of `column` is one of `words`, at most with qualifiers.
    fn names_extent(&self, column: usize, words: &[&str]) -> bool {
        let name = self.names.get(column);
        name.and_then(|name| split_words(name, &[words, &EXTENT_QUALIFIERS]))
            .is_some_and(|name_words| name_words.iter().any(|word| words.contains(word)))
    }

    fn has_word_in_name(&self, column: usize, words: &[&str]) -> bool {
        self.names
            .get(column)
            .is_some_and(|name| has_word(name, words))
    }
}

fn lists_addresses(cell: &str) -> bool {
    is_address(cell) || !cell.trim().is_empty() && cell.split_whitespace().all(is_address)
}

fn list_address_columns(record: &ListRecord) -> Vec<usize> {
    (0..record.cells.len())
        .filter(|&column| is_address(record.get_cell(column)))
        .collect()
}

fn parse_with_extent(address: &str, extent: &str) -> Result<AddressRange> {
    if extent.is_empty() {
        return Ok(parse_addresses(address)?);
    }
    let prefix = parse_addresses(&format!("{address}/{}", extent.trim_start_matches('/')));
    if prefix.is_err() && is_address(extent) {
        return Ok(parse_addresses(&format!("{address}-{extent}"))?);
    }
    Ok(prefix?)
}

/// Returns the column of the addresses, and that of their extent.
fn infer_columns(table: &ListTable) -> Result<(usize, Option<usize>)> {
    let mut candidates = table
        .records
        .iter()
        .map(|record| (record, list_address_columns(record)));
    let Some((record, columns)) = candidates.find(|(_, columns)| !columns.is_empty()) else {
        // An error page that was saved in place of a list must not read as an empty list.
        ensure!(
            table.names.iter().all(String::is_empty)
                || table
                    .records
                    .iter()
                    .any(|record| !record.get_cell(0).is_empty()),
            "found no address; the columns are {:?}",
            table.names
        );
        return Ok((0, None));
    };
    if let [first, last] = columns[..] {
        let [start, end] = [first, last].map(|column| record.get_cell(column));
        // Two unrelated hosts rarely lie at the boundaries of networks.
        let is_aligned = [(".0", ".255"), (".000", ".255"), ("::", ":ffff")]
            .iter()
            .any(|(start_suffix, end_suffix)| {
                start.ends_with(start_suffix) && end.ends_with(end_suffix)
            });
        let is_range = is_aligned
            || table.names_extent(last, &RANGE_END_WORDS)
            || parse_with_extent(start, end).is_ok_and(|range| {
                parse_with_extent(start, record.get_cell(last + 1))
                    .is_ok_and(|prefix| prefix == range)
            });
        return Ok((first, (is_range || end.starts_with("255.")).then_some(last)));
    }
    Ok((columns[0], find_length_column(table, columns[0])?))
}

/// A number after an address is a score in some lists and a prefix length in others.
fn find_length_column(table: &ListTable, column: usize) -> Result<Option<usize>> {
    let has_bare_addresses = table
        .records
        .iter()
        .all(|record| !record.get_cell(column).contains(['/', '-']));
    if has_bare_addresses && table.names_extent(column + 1, &PREFIX_LENGTH_WORDS) {
        return Ok(Some(column + 1));
    }
    // Further from the address, `length` and `bits` may describe packets.
    let words = &PREFIX_LENGTH_WORDS[..5];
    let others = (0..table.names.len()).filter(|other| has_bare_addresses && *other != column);
    if let Some(other) = others.clone().find(|other| {
        table.names_extent(*other, &PREFIX_LENGTH_WORDS)
            && !table.names_extent(*other, &PREFIX_LENGTH_WORDS[5..])
    }) {
        return Ok(Some(other));
    }
    for other in others
        .filter(|other| table.has_word_in_name(*other, words))
        .chain([column + 1])
    {
        refuse_possible_lengths(table, column, other)?;
    }
    Ok(None)
}

/// Refuses a list in which most addresses of `column` form a network with the number in `length_column`.
fn refuse_possible_lengths(table: &ListTable, column: usize, length_column: usize) -> Result<()> {
    let is_network = |record: &&ListRecord| {
        let [address, length] = [column, length_column].map(|column| record.get_cell(column));
        // An IPv4 network's address is even, which spares most records the parsing.
        !address.ends_with(['1', '3', '5', '7', '9'])
            && length.trim_start_matches('/').parse::<u8>().is_ok()
            && (parse_addresses(address)
                .ok()
                .zip(parse_with_extent(address, length).ok()))
            .is_some_and(|(host, network)| {
                host != network && host.bounds()[0] == network.bounds()[0]
            })
    };
    let records = table
        .records
        .iter()
        .filter(|record| !["", "32", "128"].contains(&record.get_cell(length_column)));
    let networks: Vec<_> = records.clone().filter(is_network).collect();
    if let Some(record) = networks
        .first()
        .filter(|_| 2 * networks.len() >= records.count())
    {
        bail!(
            "line {}: {} after {} may be a prefix length; give --column {},{} if it is, or --column {3} to ignore it",
            record.number,
            record.get_cell(length_column),
            record.get_cell(column),
            column + 1,
            length_column + 1
        );
    }
    Ok(())
}

/// Formats a match as a line that `parse_address_list` reads back with the default options.
pub(crate) fn format_list_entry(matcher: &Match) -> String {
    match matcher.get_address_ranges() {
        [None, Some(range)] if AddressField::default().build_match(range) == *matcher => {
            range.to_string()
        }
        _ => matcher.to_string(),
    }
}
