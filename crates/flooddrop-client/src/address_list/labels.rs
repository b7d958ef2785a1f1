//! Refuses a list that gives some entries another action than the import does.
//!
//! A name with an action's word anywhere in it marks the entries under it, unless it names a quantity
//! or an expiry time. Each mark must agree with the import. A mark is definite if it is only a label,
//! and `--column` overrides every other. No vocabulary is complete, so wherever a list states
//! actions, an unknown one is refused too.

#[cfg(test)]
mod tests;

use anyhow::{Result, bail, ensure};

use super::record::{ListTable, is_address, is_match_field, split_words};

const ALLOW_WORDS: [&str; 15] = [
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
    "exemption",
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
/// In words. It bounds the time for a very long name.
const MAX_NEGATION_DISTANCE: usize = 8;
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
/// In a name, these stand for the list's own action.
const ENABLED_WORDS: [&str; 4] = ["enabled", "enable", "active", "enforced"];
/// After one of these, `block` is a range of addresses.
const ADDRESS_WORDS: [&str; 8] = [
    "cidr", "ip", "ipv4", "ipv6", "net", "network", "address", "subnet",
];
const QUANTITY_WORDS: [&str; 12] = [
    "count", "total", "score", "level", "packets", "bytes", "hits", "requests", "rate", "size",
    "length", "duration",
];
/// One of these, followed by one of [`TIME_WORDS`], says when an entry will end.
const EXPIRY_VERBS: [&str; 4] = ["unban", "unblock", "remove", "delete"];
const TIME_WORDS: [&str; 8] = ["at", "after", "on", "in", "time", "date", "timestamp", "ts"];
const FALSE_VALUES: [&str; 6] = ["false", "f", "no", "n", "0", "off"];
const MISSING_VALUES: [&str; 7] = ["", "null", "none", "n/a", "nan", "-", "\\N"];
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

pub(super) fn is_one_of(text: &str, values: &[&str]) -> bool {
    values.iter().any(|value| text.eq_ignore_ascii_case(value))
}

fn split_name(name: &str) -> Vec<&str> {
    let words = name.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).collect()
}

/// Returns whether `name` is like `ban_count` or `unban_at`, which says nothing of today's action.
fn names_quantity_or_expiry(name: &str) -> bool {
    let words = split_name(name);
    words.iter().any(|word| QUANTITY_WORDS.contains(word))
        || (words.windows(2))
            .any(|pair| EXPIRY_VERBS.contains(&pair[0]) && TIME_WORDS.contains(&pair[1]))
}

/// Returns the labels in a name. Unlike a cell it is no free text, so one word suffices.
fn list_name_labels(name: &str) -> Vec<Label> {
    let words = split_name(name);
    let get_word = |index: usize| words.get(index).copied().unwrap_or_default();
    let is_address_block = |index: &usize| {
        let prefix = words[*index].trim_end_matches('s').strip_suffix("block");
        let previous = get_word(index.wrapping_sub(1));
        prefix.is_some_and(|prefix| {
            ADDRESS_WORDS.contains(if prefix.is_empty() {
                &previous
            } else {
                &prefix
            })
        }) && !["list", "rule", "rules"].contains(&get_word(index + 1))
    };
    let (blocks, indexes): (Vec<_>, Vec<_>) = (0..words.len()).partition(is_address_block);
    if let Some(label) = parse_label(name).filter(|_| blocks.is_empty()) {
        return vec![label];
    }
    let parse_word = |index: usize| {
        // As in `white_list`.
        let first = index.saturating_sub(words[index].starts_with("list").into());
        let word = words[first..=index].concat();
        let mut earlier = (words[..first].iter().rev().take(MAX_NEGATION_DISTANCE))
            .filter(|word| !["to", "be"].contains(word));
        // A negation that does not directly precede the word may or may not apply to it.
        let distance = earlier.position(|word| NEGATIONS.contains(word));
        [
            parse_label(&word).filter(|_| distance != Some(0)),
            distance.and_then(|_| parse_label(&format!("not{word}"))),
        ]
    };
    indexes.into_iter().flat_map(parse_word).flatten().collect()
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
            self.check_key(key)?;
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
            self.check_column_name(name, column, &cells)?;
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

    /// Checks a title or a JSON key, which marks every entry under it.
    fn check_key(&self, key: &str) -> Result<()> {
        let mut labels = list_name_labels(key).into_iter();
        let Some(label) = labels.find(|label| *label != self.get_expected_label()) else {
            return Ok(());
        };
        // As in `office_allowlist`.
        let names_list = |word: &&str| word.ends_with("list") && parse_label(word) == Some(label);
        if parse_label(key).is_some() || split_name(key).iter().any(names_list) {
            self.check_label(Some(label), key)
        } else {
            self.check_unknown_label(key)
        }
    }

    /// Under the import's action no cell may say no, and under another action every cell must.
    fn check_column_name(&self, name: &str, column: usize, cells: &[&str]) -> Result<()> {
        let (labels, mut words) = (list_name_labels(name), split_name(name));
        words.retain(|word| *word != "is");
        let is_enabled_flag = words.iter().any(|word| ENABLED_WORDS.contains(word));
        if labels.is_empty() && !is_enabled_flag {
            return Ok(());
        }
        let mut values = cells.to_vec();
        values.retain(|cell| !is_one_of(cell, &MISSING_VALUES));
        let is_flag = |cell: &&str| is_one_of(cell, &FALSE_VALUES) || is_one_of(cell, &TRUE_VALUES);
        let has_flags = !values.is_empty() && values.iter().all(is_flag);
        if names_quantity_or_expiry(name)
            && !has_flags
            && !values.iter().any(|cell| is_address(cell))
        {
            return Ok(());
        }
        let is_only_label = parse_label(name).is_some() || is_enabled_flag && words.len() == 1;
        // Beside other numbers, as under `times_blocked`, zero is no flag.
        values.retain(|cell| has_flags || is_only_label || *cell != "0");
        let is_own_action = labels
            .iter()
            .all(|label| *label == self.get_expected_label());
        // Under the name of a flag, an unknown word may be a no in another language.
        let names_flag = words.first() == Some(&"should")
            || words.last() == Some(&"enabled")
            || matches!(words[..], [word] if word.ends_with("ed") || is_enabled_flag);
        let is_unknown_word = |cell: &&str| {
            cell.chars().all(char::is_alphabetic)
                && !(is_flag(cell) || is_one_of(cell, &ENABLED_WORDS))
                && parse_label(cell) != Some(self.get_expected_label())
        };
        let disagrees = |cell: &&str| {
            is_one_of(cell, &FALSE_VALUES) == is_own_action || names_flag && is_unknown_word(cell)
        };
        if let Some(cell) = values.into_iter().find(disagrees) {
            let text = format!("{name}: {cell:.64}");
            // A feed may mark as inactive a host that its user still wants to drop.
            return if has_flags && is_only_label && words != ["active"] {
                self.check_label(Some(Label::Exclude), &text)
            } else {
                self.check_unknown_label(&text)
            };
        }
        // Beside a flag that is set, a missing one may mean no.
        let has_entry = |values: &[&str]| {
            self.table.records.iter().any(|record| {
                is_one_of(record.get_cell(column), values)
                    && record.cells.iter().any(|cell| is_address(cell))
            })
        };
        if is_own_action && has_flags && has_entry(&TRUE_VALUES) && has_entry(&MISSING_VALUES) {
            self.check_unknown_label(&format!("{name}: no value"))?;
        }
        Ok(())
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
        // An array under a match field fails later, as a part of its entry.
        let paths = self
            .table
            .paths
            .iter()
            .filter(|path| !path.last().is_some_and(|key| is_match_field(key)));
        let is_ipv6 = |path: &&Vec<String>| path.iter().any(|key| key.contains('6'));
        let (ipv6_paths, other_paths): (Vec<_>, Vec<_>) = paths.partition(is_ipv6);
        for paths in [other_paths, ipv6_paths] {
            let shared_depths = paths.windows(2).map(|pair| {
                let keys = pair[0].iter().zip(pair[1]);
                keys.take_while(|(left, right)| left == right).count()
            });
            let shared_depth = shared_depths.min().unwrap_or_default();
            // A key that only some lists have must say no more than the action.
            let is_labelled = |path: &&Vec<String>| {
                path.iter().any(|key| !list_name_labels(key).is_empty())
                    && path.iter().enumerate().all(|(depth, key)| {
                        parse_label(key).is_some()
                            || split_words(key, &[&NEUTRAL_WORDS]).is_some()
                            || depth < shared_depth
                    })
            };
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
