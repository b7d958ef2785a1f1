//! Refuses a list that says more than the chosen columns do.

use anyhow::{Result, bail, ensure};
use flooddrop_core::Match;

use super::labels::is_one_of;
use super::layout::PREFIX_LENGTH_WORDS;
use super::record::{
    ListRecord, ListTable, has_word, is_address, is_address_field, is_match_field, names_condition,
};

const SOURCE_WORDS: [&str; 3] = ["source", "src", "attacker"];
const DESTINATION_WORDS: [&str; 5] = ["destination", "dst", "dest", "victim", "target"];
const PROTOCOL_WORDS: [&str; 3] = ["proto", "protocol", "protocols"];
const PORT_WORDS: [&str; 4] = ["port", "ports", "sport", "dport"];
/// Parts and synonyms of the names of the other match fields.
const FIELD_WORDS: [&str; 12] = [
    "length",
    "len",
    "size",
    "flag",
    "flags",
    "tcp",
    "window",
    "payload",
    "connection",
    "fragment",
    "frag",
    "ttl",
];
/// These name what the options `--site` and `--ttl` set.
const OPTION_WORDS: [&str; 4] = ["site", "expires", "expiry", "expiration"];
/// A column with one of these is a note, even if its cells are valid conditions.
const NOTE_WORDS: [&str; 32] = [
    "note",
    "notes",
    "comment",
    "comments",
    "description",
    "reason",
    "name",
    "owner",
    "customer",
    "user",
    "by",
    "ticket",
    "incident",
    "case",
    "id",
    "no",
    "number",
    "row",
    "index",
    "asn",
    "country",
    "count",
    "hits",
    "score",
    "confidence",
    "priority",
    "severity",
    "at",
    "date",
    "time",
    "timestamp",
    "seen",
];
/// In the rules of iptables, nftables, ufw and routers, these negate an address, make it the
/// destination, or add a condition.
const FIREWALL_WORDS: [&str; 22] = [
    "!",
    "!=",
    "-d",
    "--destination",
    "daddr",
    "-p",
    "--protocol",
    "proto",
    "l4proto",
    "--dport",
    "--dports",
    "--sport",
    "--sports",
    "dport",
    "sport",
    "dpt",
    "dpts",
    "spt",
    "spts",
    "eq",
    "--ctstate",
    "--length",
];

/// Refuses JSON that mixes sources with destinations.
pub(super) fn check_directions(table: &ListTable) -> Result<()> {
    let has_label = |words: &[&str]| {
        table
            .paths
            .iter()
            .flatten()
            .any(|key| words.contains(&key.as_str()))
    };
    ensure!(
        !(has_label(&SOURCE_WORDS) && has_label(&DESTINATION_WORDS)),
        "the list has both sources and destinations; keep only one kind, or use the keys src_addr and dst_addr"
    );
    Ok(())
}

/// Refuses a table of match fields that has addresses in another column.
pub(super) fn check_other_addresses(table: &ListTable) -> Result<()> {
    // A lone cell is a field's value, or an element of a JSON array, which fails as an entry.
    for record in table.records.iter().filter(|record| record.cells.len() > 1) {
        for (column, cell) in record.cells.iter().enumerate() {
            let name = table.names.get(column).map_or("", String::as_str);
            ensure!(
                is_match_field(name) || !is_address(cell),
                "the column {name:?} is no match field, so its address {cell} would be left out; rename or remove it"
            );
        }
    }
    Ok(())
}

/// Refuses a table of match fields with another column that may restrict its rules. Where the rules
/// have a destination or a condition, valid values show that too, so no misspelled name widens them.
pub(super) fn check_other_columns(table: &ListTable) -> Result<()> {
    let has_conditions =
        (table.names.iter()).any(|name| is_match_field(name) && name != "src_addr");
    let is_field_value = |cell: &str| {
        let cell = cell.trim_start_matches(['<', '>', '=', '!', ' ']);
        // Any word is a valid DNS name.
        (Match::iter_field_names().filter(|field| *field != "dns_name"))
            .any(|field| Match::default().parse_field(field, cell).is_ok())
    };
    let mut records: Vec<_> = table.records.iter().collect();
    records.retain(|record| record.cells.iter().any(|cell| is_address(cell)));
    for (column, name) in table.names.iter().enumerate() {
        records.retain(|record| column < record.cells.len());
        let cells = records.iter().map(|record| record.get_cell(column));
        let mut cells = cells
            .filter(|cell| !["", "-", "*", "any", "all", "n/a"].contains(&&*cell.to_lowercase()))
            .peekable();
        let is_note = !name.contains(char::is_alphabetic) || has_word(name, &NOTE_WORDS);
        ensure!(
            is_match_field(name)
                || !(names_condition(name)
                    || has_word(name, &FIELD_WORDS)
                    || has_word(name, &OPTION_WORDS)
                    || has_word(name, &PREFIX_LENGTH_WORDS[..5])
                    || has_conditions
                        && !is_note
                        && cells.peek().is_some()
                        && cells.all(is_field_value)),
            "the column {name:?} is no match field, so its condition would be left out; name it after its field, call it `note`, or remove it"
        );
    }
    Ok(())
}

/// Refuses a list of destinations beside a condition, without which an entry would match
/// all of the victim's traffic.
pub(super) fn check_destination_column(
    table: &ListTable,
    extent_column: Option<usize>,
) -> Result<()> {
    let extent_name = extent_column.and_then(|column| table.names.get(column));
    let is_condition = |name: &&String| {
        is_match_field(name) && !is_address_field(name)
            || has_word(name, &PROTOCOL_WORDS)
            || has_word(name, &PORT_WORDS)
            || has_word(name, &FIELD_WORDS) && Some(*name) != extent_name
    };
    if let Some(name) = table.names.iter().find(is_condition) {
        bail!(
            "the import would leave out the condition in the column {name:?}; name each column after its match field and omit --column, or remove it"
        );
    }
    Ok(())
}

/// Refuses to assume that `column` is a plain list of sources, if the header suggests otherwise.
pub(super) fn check_source_column(table: &ListTable, column: usize) -> Result<()> {
    let name = table.names.get(column).map_or("", String::as_str);
    // Lists of botnet controllers name their column `dst_ip`.
    ensure!(
        !has_word(name, &["destination", "victim", "target"]),
        "the column {name:?} may hold destinations; choose with --field"
    );
    let has_column = |words: &[&str]| table.names.iter().any(|name| has_word(name, words));
    ensure!(
        !(has_column(&PROTOCOL_WORDS) && has_column(&PORT_WORDS)),
        "the protocol and the port would be left out; name each column after its match field, or give --column {} to ignore them",
        column + 1
    );
    for (index, name) in table.names.iter().enumerate() {
        let is_observed =
            |record: &ListRecord| record.get_cell(index).eq_ignore_ascii_case("observe");
        ensure!(
            !(["ttl_s", "sites"].contains(&name.as_str())
                || name == "mode" && table.records.iter().any(is_observed)),
            "the column {name:?} would be left out; use --ttl, --site or --mode, and give --column {} to ignore it",
            column + 1
        );
    }
    Ok(())
}

/// Returns whether the addresses of `columns` form one list, as those of IPv4 and IPv6 do.
pub(super) fn are_family_columns(names: &[String], columns: [usize; 2]) -> bool {
    let mut column_names = columns.iter().filter_map(|column| names.get(*column));
    names.is_empty() || column_names.any(|name| name.contains(['4', '6']))
}

/// Refuses an annotation after `column` that may continue its address, and a firewall's condition.
pub(super) fn check_annotation(record: &ListRecord, column: usize) -> Result<()> {
    let is_number = |text: &str| text.parse::<u8>().is_ok();
    let [address, next, after_next] = [0, 1, 2].map(|offset| record.get_cell(column + offset));
    ensure!(
        !(next.strip_prefix('/').is_some_and(is_number) || next == "-" && is_number(after_next)),
        "{next:?} after {address} may be part of a prefix or range; write it as ADDRESS/LENGTH or FIRST-LAST"
    );
    // A regional registry's row is REGISTRY|COUNTRY|FAMILY|START|SIZE|DATE|STATUS.
    ensure!(
        !(column == 3
            && ["ipv4", "ipv6"].contains(&record.get_cell(2))
            && next.parse::<u32>().is_ok()),
        "{next} after {address} may be the size of a network; write it as ADDRESS/LENGTH or FIRST-LAST"
    );
    ensure!(
        record.get_cell(usize::from(record.get_cell(0) == "ipset")) != "del",
        "\"del\" may remove {address} from the list; remove its lines"
    );
    let is_firewall_rule = (record.cells.iter().take(column))
        .any(|cell| is_one_of(cell, &["deny", "permit", "allow", "reject", "saddr"]));
    for (index, cell) in record.cells.iter().enumerate() {
        let last_word = cell.rsplit('/').next().unwrap_or_default();
        // After `any`, a router's address is the destination.
        let is_condition = is_one_of(last_word, &["tcp", "udp", "icmp", "port"])
            || index < column && cell == "any";
        ensure!(
            !(FIREWALL_WORDS.contains(&cell.split(':').next().unwrap_or_default())
                || is_firewall_rule && is_condition),
            "{cell:.64?} may be a firewall's condition, which would be left out; write the entry as FIELD=VALUE terms, or give --column {} to ignore it",
            column + 1
        );
    }
    Ok(())
}
