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
    let mut words = name.split(|character: char| !character.is_alphanumeric());
    let label = parse_label(name).or_else(|| words.find_map(parse_label));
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
        let mut has_actions = vec![false; column_count.unwrap_or_default()];
        for record in &self.table.records {
            for (cell, has_actions) in record.cells.iter().zip(&mut has_actions) {
                let label = parse_label(cell);
                self.check_label(label, cell)?;
                *has_actions |= label.is_some();
            }
        }
        for (column, (name, has_actions)) in
            self.table.names.iter().zip(&mut has_actions).enumerate()
        {
            self.check_named_column(column, name)?;
            *has_actions |= !name.ends_with("transaction")
                && ACTION_COLUMN_SUFFIXES
                    .iter()
                    .any(|suffix| name.ends_with(suffix));
        }
        if !self.is_explicit {
            self.check_action_columns(&has_actions)?;
            self.check_paths()?;
        }
        Ok(())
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

    /// Checks a column whose name is a label. It holds the addresses with that label, or a flag.
    fn check_named_column(&self, column: usize, name: &str) -> Result<()> {
        let is_enabled_flag = split_words(name, &[&["is", "enabled"]])
            .is_some_and(|words| words.contains(&"enabled"));
        let expected = self.get_expected_label();
        let Some(label) = parse_name_label(name).or(is_enabled_flag.then_some(expected)) else {
            return Ok(());
        };
        let cells = self
            .table
            .records
            .iter()
            .map(|record| record.get_cell(column));
        for cell in cells.filter(|cell| !cell.is_empty()) {
            let is_false = FALSE_VALUES
                .iter()
                .any(|value| cell.eq_ignore_ascii_case(value));
            if is_false == (label == expected) && !(self.is_explicit && is_address(cell)) {
                self.check_label(Some(Label::Exclude), &format!("{name}: {cell:.64}"))?;
            }
        }
        Ok(())
    }

    fn check_action_columns(&self, has_actions: &[bool]) -> Result<()> {
        for record in &self.table.records {
            for (cell, _) in record
                .cells
                .iter()
                .zip(has_actions)
                .filter(|(_, has_actions)| **has_actions)
            {
                ensure!(
                    cell.is_empty()
                        || cell.eq_ignore_ascii_case(self.action)
                        || parse_label(cell).is_some()
                        || is_address(cell),
                    "some entries are marked {:?}, which may be another action than {}; remove them, or select the addresses with --column to import them too",
                    format!("{cell:.64}"),
                    self.action
                );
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
