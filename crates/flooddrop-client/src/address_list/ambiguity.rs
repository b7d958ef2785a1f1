//! Refuses a list that says more than the chosen columns do.

use anyhow::{Result, bail, ensure};

use super::record::{
    ListRecord, ListTable, has_word, is_address, is_address_field, is_match_field,
};

const SOURCE_WORDS: [&str; 3] = ["source", "src", "attacker"];
const DESTINATION_WORDS: [&str; 5] = ["destination", "dst", "dest", "victim", "target"];
const PROTOCOL_WORDS: [&str; 3] = ["proto", "protocol", "protocols"];
const PORT_WORDS: [&str; 4] = ["port", "ports", "sport", "dport"];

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

/// Refuses a list of destinations beside a condition, without which an entry would match
/// all of the victim's traffic.
pub(super) fn check_destination_column(table: &ListTable) -> Result<()> {
    let is_condition = |name: &&String| {
        is_match_field(name) && !is_address_field(name)
            || has_word(name, &PROTOCOL_WORDS)
            || has_word(name, &PORT_WORDS)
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
    Ok(())
}

/// Returns whether the addresses of `columns` form one list, as those of IPv4 and IPv6 do.
pub(super) fn are_family_columns(names: &[String], columns: [usize; 2]) -> bool {
    let mut column_names = columns.iter().filter_map(|column| names.get(*column));
    names.is_empty() || column_names.any(|name| name.contains(['4', '6']))
}

/// Refuses an annotation after `column` that may continue its address.
pub(super) fn check_annotation(record: &ListRecord, column: usize) -> Result<()> {
    let is_number = |text: &str| text.parse::<u8>().is_ok();
    let [address, next, after_next] = [0, 1, 2].map(|offset| record.get_cell(column + offset));
    ensure!(
        !(next.strip_prefix('/').is_some_and(is_number) || next == "-" && is_number(after_next)),
        "{next:?} after {address} may be part of a prefix or range; write it as ADDRESS/LENGTH or FIRST-LAST"
    );
    Ok(())
}
