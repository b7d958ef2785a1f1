//! Refuses a list that gives some entries another action than the import does.
//!
//! No vocabulary is complete. So wherever a list states actions, an unknown one is refused too.

use anyhow::{Result, bail, ensure};

use super::record::{ListTable, is_address, is_match_field, split_words};

const ALLOW_WORDS: [&str; 14] = [
    "allow",
    "whitelist",
    "safelist",
    "permit",
    "permitted",
    "accept",
    "pass",
    "bypass",
    "trust",
    "exempt",
    "benign",
    "legitimate",
    "friendly",
    "falsepositive",
];
const DROP_WORDS: [&str; 10] = [
    "deny",
    "denied",
    "block",
    "blacklist",
    "drop",
    "dropped",
    "reject",
    "discard",
    "ban",
    "banned",
];
/// These take an entry out of a list of either action.
const EXCLUSION_WORDS: [&str; 13] = [
    "except",
    "exception",
    "exclude",
    "excluded",
    "exclusion",
    "nomatch",
    "ignore",
    "ignored",
    "disabled",
    "delete",
    "deleted",
    "remove",
    "removed",
];
const NEGATIONS: [&str; 5] = ["not", "no", "never", "dont", "un"];
/// These do not change the meaning of a label, as in `is_allowed` or `allowed_ips`.
const NEUTRAL_WORDS: [&str; 24] = [
    "ed", "s", "es", "is", "do", "always", "list", "ip", "v4", "v6", "address", "host", "network",
    "net", "range", "cidr", "prefix", "source", "entries", "in", "from", "all", "action", "auto",
];
/// The name of a column of actions ends with one of these.
const ACTION_COLUMN_SUFFIXES: [&str; 8] = [
    "action",
    "verdict",
    "policy",
    "decision",
    "disposition",
    "remediation",
    "permission",
    "effect",
];
const FALSE_VALUES: [&str; 6] = ["false", "f", "no", "n", "0", "off"];
const MISSING_VALUES: [&str; 5] = ["null", "none", "n/a", "nan", "-"];
const TRUE_VALUES: [&str; 7] = ["true", "t", "yes", "y", "1", "on", "x"];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Label {
    Allow,
    Drop,
    Exclude,
}

/// Reads a cell or a key that consists of a label, in any case and with any separators.
fn parse_label(text: &str) -> Option<Label> {
    let vocabulary: [&[_]; 5] = [
        &ALLOW_WORDS,
        &DROP_WORDS,
        &EXCLUSION_WORDS,
        &NEGATIONS,
        &NEUTRAL_WORDS,
    ];
    let words = split_words(text, &vocabulary)?;
    let [allows, drops, excludes, is_negated, _] =
        vocabulary.map(|set| words.iter().any(|word| set.contains(word)));
    match (allows, drops, excludes) {
        (_, _, true) => (!is_negated).then_some(Label::Exclude),
        _ if allows == drops => None,
        _ if allows == is_negated => Some(Label::Drop),
        _ => Some(Label::Allow),
    }
}

/// Unlike a cell, a name is no free text, so one of its words suffices, as in `office_allowlist`.
fn parse_name_label(name: &str) -> Option<Label> {
    // As in `cidr_block`, this is a range of addresses.
    let is_address_block = name != "block" && name.trim_end_matches('s').ends_with("block");
    let words = name.split(|character: char| !character.is_alphanumeric());
    let label =
        parse_label(name).or_else(|| words.filter(|word| *word != "block").find_map(parse_label));
    label.filter(|label| !(is_address_block && *label == Label::Drop))
}

/// Checks the labels of one list against the action of its import.
pub(super) struct LabelChecker<'a> {
    pub(super) table: &'a ListTable<'a>,
    /// The API's name of the action.
    pub(super) action: &'a str,
    /// Whether the user named the column of the addresses, and so accepts unknown labels.
    pub(super) is_explicit: bool,
}

impl LabelChecker<'_> {
    pub(super) fn check_labels(&self) -> Result<()> {
        for key in self
            .table
            .titles
            .iter()
            .chain(self.table.paths.iter().flatten())
        {
            self.check_label(parse_name_label(key), key)?;
        }
        let column_count = self
            .table
            .records
            .iter()
            .map(|record| record.cells.len())
            .max();
        let mut records: Vec<_> = self.table.records.iter().collect();
        for column in 0..column_count.unwrap_or_default() {
            // Only the rows that reach `column` remain, so one long row does not take quadratic time.
            records.retain(|record| column < record.cells.len());
            let cells = records.iter().map(|record| record.get_cell(column));
            let cells: Vec<_> = cells.filter(|cell| !cell.is_empty()).collect();
            let name = self.table.names.get(column).map_or("", String::as_str);
            self.check_column_name(name, &cells)?;
            self.check_column_cells(name, &cells)?;
        }
        if self.is_explicit {
            Ok(())
        } else {
            self.check_paths()
        }
    }

    fn get_expected_label(&self) -> Label {
        if self.action == "allow" {
            Label::Allow
        } else {
            Label::Drop
        }
    }

    fn check_label(&self, label: Option<Label>, text: &str) -> Result<()> {
        ensure!(
            label.is_none_or(|label| label == self.get_expected_label()),
            "some entries are marked {text:?}, but the action of this import is {}; import each action's entries by themselves",
            self.action
        );
        Ok(())
    }

    /// Refuses `text`, which may or may not be a label, unless the user has selected the addresses.
    fn check_unknown_label(&self, text: &str) -> Result<()> {
        ensure!(
            self.is_explicit,
            "some entries are marked {:?}, which may be another action than {}; remove them, or select the addresses with --column to import them too",
            format!("{text:.128}"),
            self.action
        );
        Ok(())
    }

    /// Checks a column whose name has a label. It may hold the addresses with that label, or a flag.
    fn check_column_name(&self, name: &str, cells: &[&str]) -> Result<()> {
        let expected = self.get_expected_label();
        let is_enabled_flag = ["enabled", "is_enabled"].contains(&name);
        let Some(label) = parse_name_label(name).or(is_enabled_flag.then_some(expected)) else {
            return Ok(());
        };
        let is_one_of = |cell: &str, values: &[&str]| {
            values.iter().any(|value| cell.eq_ignore_ascii_case(value))
        };
        let mut cells = cells.to_vec();
        cells.retain(|cell| !is_one_of(cell, &MISSING_VALUES));
        let Some(cell) = cells
            .iter()
            .find(|cell| is_one_of(cell, &FALSE_VALUES) == (label == expected))
        else {
            return Ok(());
        };
        let text = format!("{name}: {cell:.64}");
        let has_flags = cells
            .iter()
            .all(|cell| is_one_of(cell, &FALSE_VALUES) || is_one_of(cell, &TRUE_VALUES));
        // A name with further words, such as `unban_at` or `ban_count`, seldom heads a flag.
        let is_whole_name = is_enabled_flag || parse_label(name).is_some();
        if has_flags && is_whole_name {
            self.check_label(Some(Label::Exclude), &text)
        } else if has_flags || is_whole_name || is_address(cell) {
            self.check_unknown_label(&text)
        } else {
            Ok(())
        }
    }

    fn check_column_cells(&self, name: &str, cells: &[&str]) -> Result<()> {
        let labels: Vec<_> = cells.iter().map(|cell| parse_label(cell)).collect();
        let expected = Some(self.get_expected_label());
        let has_actions = 2 * labels.iter().flatten().count() > self.table.records.len().max(2)
            || !name.ends_with("transaction")
                && ACTION_COLUMN_SUFFIXES
                    .iter()
                    .any(|suffix| name.ends_with(suffix));
        let may_have_actions = has_actions || labels.contains(&expected);
        for (cell, &label) in cells
            .iter()
            .zip(&labels)
            .filter(|(_, label)| **label != expected)
        {
            if has_actions {
                self.check_label(label, cell)?;
            }
            if label.is_some()
                || may_have_actions && !cell.eq_ignore_ascii_case(self.action) && !is_address(cell)
            {
                self.check_unknown_label(cell)?;
            }
        }
        Ok(())
    }

    /// Refuses JSON with several lists, unless they differ in their family or all name the action.
    fn check_paths(&self) -> Result<()> {
        let is_labelled =
            |path: &&Vec<String>| path.iter().any(|key| parse_name_label(key).is_some());
        // An array under a match field fails later, as a part of its entry.
        let paths = self
            .table
            .paths
            .iter()
            .filter(|path| !path.last().is_some_and(|key| is_match_field(key)));
        let is_ipv6 = |path: &&Vec<String>| path.iter().any(|key| key.contains('6'));
        let (ipv6_paths, other_paths): (Vec<_>, Vec<_>) = paths.partition(is_ipv6);
        for paths in [other_paths, ipv6_paths] {
            if paths.len() > 1 && !paths.iter().all(is_labelled) {
                let keys: Vec<_> = paths
                    .iter()
                    .take(2)
                    .map(|path| format!("{:.64}", path.join(".")))
                    .collect();
                bail!(
                    "the addresses under the keys {keys:?} may have different actions; import each list by itself, or select all with --column (1 for bare addresses)"
                );
            }
        }
        Ok(())
    }
}
