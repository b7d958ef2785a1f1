//! The cells of an address list, whatever its format.

use std::borrow::Cow;
use std::collections::BTreeSet;

use flooddrop_core::{AddressRange, Match};

/// The cells of one line or JSON value.
pub(super) struct ListRecord<'a> {
    /// The line of a table, or the position among JSON values, from 1.
    pub(super) number: usize,
    pub(super) cells: Vec<Cow<'a, str>>,
}

impl ListRecord<'_> {
    pub(super) fn get_cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", |cell| cell)
    }

    /// Returns the text of a line that consists of `FIELD=VALUE` terms.
    pub(super) fn get_terms(&self) -> Option<&str> {
        let text = self.get_cell(0);
        (self.cells.len() == 1 && (text.contains('=') || text == "any")).then_some(text)
    }
}

#[derive(Default)]
pub(super) struct ListTable<'a> {
    /// The normalized names of the columns. Empty if the list has no header.
    pub(super) names: Vec<String>,
    pub(super) records: Vec<ListRecord<'a>>,
    /// Whether an address stands among other text as in an error message, or in a list's metadata.
    pub(super) may_be_message: bool,
    /// For each JSON array or object with addresses, the keys that lead to it from the root.
    pub(super) paths: BTreeSet<Vec<String>>,
    /// The cells of the titles above a table.
    pub(super) titles: Vec<String>,
}

pub(super) fn is_match_field(name: &str) -> bool {
    Match::iter_field_names().any(|field| field == name)
}

/// Returns whether a column with this `name` restricts a rule, and so is not a note.
pub(super) fn names_condition(name: &str) -> bool {
    const CONDITION_WORDS: [&str; 16] = [
        "port",
        "ports",
        "sport",
        "dport",
        "proto",
        "protocol",
        "protocols",
        "flags",
        "src",
        "dst",
        "addr",
        "ip",
        "icmp",
        "pps",
        "mode",
        "sites",
    ];
    has_word(name, &CONDITION_WORDS)
}

pub(super) fn has_word(name: &str, words: &[&str]) -> bool {
    name.split(|character: char| !character.is_alphanumeric())
        .any(|word| words.contains(&word))
}

/// Splits `text` into words of `vocabulary`, ignoring case and separators. `None` if it has others.
pub(super) fn split_words<'a>(text: &str, vocabulary: &[&[&'a str]]) -> Option<Vec<&'a str>> {
    /// Bounds the backtracking.
    const MAX_TEXT_BYTES: usize = 32;
    fn split_letters<'a>(letters: &str, vocabulary: &[&[&'a str]]) -> Option<Vec<&'a str>> {
        if letters.is_empty() {
            return Some(Vec::new());
        }
        vocabulary.iter().copied().flatten().find_map(|word| {
            let mut words = split_letters(letters.strip_suffix(word)?, vocabulary)?;
            words.push(word);
            Some(words)
        })
    }
    if text.len() > MAX_TEXT_BYTES || text.starts_with(|first: char| first.is_ascii_digit()) {
        return None;
    }
    let mut letters = text.to_lowercase();
    letters.retain(char::is_alphanumeric);
    split_letters(&letters, vocabulary)
}

pub(super) fn is_address_field(name: &str) -> bool {
    ["src_addr", "dst_addr"].contains(&name)
}

/// Returns the match field or the known name that `name` spells, as `Src Port` does, or else `name`
/// in lower case, with `_` between the words of camelCase.
pub(super) fn normalize_name(name: &str) -> String {
    const KNOWN_NAMES: [&str; 3] = ["prefix_length", "source_port", "destination_port"];
    let mut separated = String::with_capacity(name.len());
    for character in name.chars() {
        if character.is_uppercase()
            && separated.ends_with(|last: char| last.is_lowercase() || last.is_numeric())
        {
            separated.push('_');
        }
        separated.push(character);
    }
    let name = separated.to_lowercase();
    let letters = name.chars().filter(|character| character.is_alphanumeric());
    let field = Match::iter_field_names().chain(KNOWN_NAMES).find(|field| {
        field
            .chars()
            .filter(|character| *character != '_')
            .eq(letters.clone())
    });
    field.map_or(name, str::to_owned)
}

/// Parses an address, prefix or range. An IPv4 address may be padded, as in `192.000.002.001`.
/// Any other leading zero stays an error, since some programs read it as octal.
pub(super) fn parse_addresses(text: &str) -> Result<AddressRange, flooddrop_core::ValueError> {
    text.parse().or_else(|error| {
        let remove_padding = |part: &str| {
            let address = part.trim_end_matches(['-', '/']);
            let octets = address.trim().split('.');
            let octets: Option<Vec<u8>> = octets
                .map(|octet| octet.parse().ok().filter(|_| octet.len() == 3))
                .collect();
            match octets.and_then(|octets| <[u8; 4]>::try_from(octets).ok()) {
                Some(octets) => format!(
                    "{}{}",
                    std::net::Ipv4Addr::from(octets),
                    &part[address.len()..]
                ),
                None => part.to_owned(),
            }
        };
        let unpadded: String = text
            .split_inclusive(['-', '/'])
            .map(remove_padding)
            .collect();
        unpadded.parse().or(Err(error))
    })
}

pub(crate) fn is_address(cell: &str) -> bool {
    let has_address_characters = |byte: u8| byte.is_ascii_hexdigit() || b".:/- ".contains(&byte);
    cell.contains(['.', ':'])
        && cell.bytes().all(has_address_characters)
        && parse_addresses(cell).is_ok()
}
