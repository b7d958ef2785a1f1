//! Splits one row of a list into cells.

use std::borrow::Cow;

use anyhow::{Result, ensure};
use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use super::record::is_address;

pub(super) const MAX_LINE_BYTES: usize = 65_536;
/// A space stands for any run of white space.
pub(super) const DELIMITERS: [char; 5] = [' ', ',', '|', ';', '\t'];
/// A lone CR ends a line too: otherwise a comment would hide the entries after it.
pub(super) const LINE_BREAKS: [char; 2] = ['\r', '\n'];

pub(super) fn get_first_line(text: &str) -> &str {
    text.split(LINE_BREAKS).next().unwrap_or_default()
}

pub(super) fn is_comment(line: &str) -> bool {
    ["#", ";", "//"]
        .iter()
        .any(|marker| line.trim_start().starts_with(marker))
}

/// Returns `line` up to its `#` or `//` comment.
pub(super) fn remove_line_comment(line: &str) -> &str {
    let line = line.split('#').next().unwrap_or_default();
    let mut markers = line.match_indices("//").map(|(index, _)| &line[..index]);
    markers
        .find(|before| !before.ends_with(':'))
        .unwrap_or(line)
}

/// Removes white space, quotes and a trailing comment from one cell.
fn trim_cell(cell: &str) -> &str {
    let cell = cell.trim();
    let mut parts = cell
        .match_indices([' ', '\t'])
        .map(|(index, _)| cell.split_at(index));
    // A value after a semicolon is a second value, and must be an error.
    let is_value = |text: &str| {
        text.starts_with(|character: char| character.is_ascii_digit())
            || text.contains('=')
            || is_address(text)
    };
    let value = parts.find(|(_, rest)| {
        is_comment(rest)
            && !rest
                .trim_start()
                .strip_prefix(';')
                .is_some_and(|text| is_value(text.trim()))
    });
    let cell = value.map_or(cell, |(value, _)| value);
    let unquoted = cell
        .strip_prefix('"')
        .and_then(|rest| rest.strip_suffix('"'));
    unquoted.map_or(cell, str::trim)
}

pub(super) struct RowSplitter {
    /// One for each of [`DELIMITERS`].
    readers: [Reader; DELIMITERS.len()],
    buffer: Vec<u8>,
}

impl RowSplitter {
    pub(super) fn new() -> Self {
        Self {
            readers: DELIMITERS
                .map(|delimiter| ReaderBuilder::new().delimiter(delimiter as u8).build()),
            buffer: vec![0; MAX_LINE_BYTES + 1],
        }
    }

    /// Returns the cells of the row that starts `text`, and its length without the final line break.
    pub(super) fn split_row<'a>(
        &mut self,
        text: &'a str,
        delimiter: char,
    ) -> Result<(Vec<Cow<'a, str>>, usize)> {
        let (cells, length) = match DELIMITERS.iter().position(|other| *other == delimiter) {
            Some(index @ 1..) => self.split_csv_row(text, index)?,
            _ => (
                split_words(get_first_line(text)),
                get_first_line(text).len(),
            ),
        };
        // The following lines may be the rest of this cell, or entries.
        ensure!(
            text[..length].matches('"').count().is_multiple_of(2)
                || !cells.iter().any(|cell| cell.starts_with('"')),
            "a quote is not closed"
        );
        Ok((cells, length))
    }

    fn split_csv_row(
        &mut self,
        text: &str,
        reader_index: usize,
    ) -> Result<(Vec<Cow<'static, str>>, usize)> {
        let reader = &mut self.readers[reader_index];
        reader.reset();
        let (mut cells, mut start, mut end, mut cell_length) = (Vec::new(), 0, 0, 0);
        loop {
            let (result, read_count, written_count) =
                reader.read_field(&text.as_bytes()[end..], &mut self.buffer[cell_length..]);
            (end, cell_length) = (end + read_count, cell_length + written_count);
            ensure!(
                result != ReadFieldResult::OutputFull,
                "a quote is not closed within {MAX_LINE_BYTES} bytes"
            );
            if result == ReadFieldResult::InputEmpty {
                continue;
            }
            let cell = str::from_utf8(&self.buffer[..cell_length])?;
            // The parser accepts any input, so an unpaired quote would hide the rows after it.
            ensure!(
                !cell.contains(LINE_BREAKS)
                    || text[start..end].starts_with(&format!("\"{}\"", cell.replace('"', "\"\""))),
                "a quote is not closed"
            );
            // Two ditto marks read as one quoted cell that holds the rows between them.
            let separators = [DELIMITERS[reader_index], '\r', '\n'];
            ensure!(
                !(cell.contains(LINE_BREAKS)
                    && cell.starts_with(separators)
                    && cell.ends_with(separators)
                    && cell.split(separators).any(is_address)),
                "a lone quote would hide the following rows; replace each ditto mark with its value"
            );
            cells.push(trim_cell(cell).to_owned().into());
            if result != (ReadFieldResult::Field { record_end: false }) {
                return Ok((cells, text[..end].trim_end_matches(LINE_BREAKS).len()));
            }
            (start, cell_length) = (end, 0);
        }
    }
}

/// Splits `line` at white space, unless it is a range such as `a - b`.
fn split_words(line: &str) -> Vec<Cow<'_, str>> {
    let content = remove_line_comment(line);
    let cell = trim_cell(content);
    if !cell.contains(char::is_whitespace) || is_address(cell) {
        return vec![cell.into()];
    }
    let words = if cell.contains('"') { content } else { cell };
    words
        .split_whitespace()
        .map(|word| trim_cell(word).into())
        .collect()
}
