//! Reads a list with one entry per line: plain, or a table with one of the common delimiters.

use std::borrow::Cow;
use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};

use super::cells::{
    DELIMITERS, MAX_LINE_BYTES, RowSplitter, get_first_line, is_comment, remove_line_comment,
};
use super::record::{
    ListRecord, ListTable, is_address, is_address_field, is_match_field, normalize_name,
};

/// A line that is not blank.
#[derive(Clone, Copy)]
struct ListLine<'a> {
    number: usize,
    text: &'a str,
    /// The file from the start of this line on.
    remainder: &'a str,
}

fn iter_lines(mut text: &str) -> impl Iterator<Item = ListLine<'_>> {
    let lines = (1..).map_while(move |number| {
        // Concatenated files have a byte order mark in the middle.
        let remainder = text.trim_start_matches('\u{feff}');
        let (line, rest) = remainder.split_at(get_first_line(remainder).len());
        text = rest
            .strip_prefix("\r\n")
            .or_else(|| rest.get(1..))
            .unwrap_or_default();
        (!remainder.is_empty()).then_some(ListLine {
            number,
            text: line,
            remainder,
        })
    });
    // Spreadsheets name their delimiter in a first line such as `sep=;`.
    lines.filter(|line| {
        let names_delimiter = line.number == 1 && line.text.trim_end_matches(DELIMITERS) == "sep=";
        !names_delimiter && !line.text.trim().is_empty()
    })
}

struct TableReader<'a> {
    splitter: RowSplitter,
    /// `None` in a plain list, where any delimiter may separate an entry from its annotation.
    delimiter: Option<char>,
    header: Option<ListLine<'a>>,
    table: ListTable<'a>,
}

pub(super) fn read_records(text: &str) -> Result<ListTable<'_>> {
    if let Some(line) = iter_lines(text).find(|line| line.text.len() > MAX_LINE_BYTES) {
        anyhow::bail!("line {} is longer than {MAX_LINE_BYTES} bytes", line.number);
    }
    let mut reader = TableReader {
        splitter: RowSplitter::new(),
        delimiter: None,
        header: None,
        table: ListTable::default(),
    };
    reader.choose_header(text);
    let (mut unread_length, mut comments) = (text.len(), Vec::new());
    for line in iter_lines(text) {
        let is_header = reader
            .header
            .is_some_and(|header| header.number == line.number);
        if line.remainder.len() > unread_length {
            continue;
        }
        if is_comment(line.text) && !is_header && !reader.starts_multiline_row(line) {
            comments.push(line);
            continue;
        }
        let length = reader
            .read_row(line)
            .with_context(|| format!("line {}", line.number))?;
        unread_length = line.remainder.len() - length;
    }
    reader.read_rows_among_comments(&comments)?;
    check_commented_headers(&reader.table, &comments)?;
    if let [record] = &reader.table.records[..] {
        let is_word = |cell: &Cow<str>| cell.starts_with(char::is_alphabetic) && !is_address(cell);
        let mut lines = iter_lines(text).filter(|line| line.number == record.number);
        let is_annotated_entry = is_address(record.get_cell(0))
            && (record.cells.len() <= 2
                || lines.any(|line| find_first_delimiter(line.text) != ' '));
        let has_header = record.cells.len() == reader.table.names.len();
        reader.table.may_be_message =
            !has_header && !is_annotated_entry && record.cells.iter().any(is_word);
    }
    Ok(reader.table)
}

impl<'a> TableReader<'a> {
    fn try_split(&mut self, text: &'a str, delimiter: char) -> Vec<Cow<'a, str>> {
        self.splitter
            .split_row(text, delimiter)
            .unwrap_or_default()
            .0
    }

    /// Returns whether `line`, which resembles a `;` comment, starts a row with a cell of several lines.
    fn starts_multiline_row(&mut self, line: ListLine<'a>) -> bool {
        self.delimiter == Some(';')
            && line.text.starts_with(';')
            && (self.splitter.split_row(line.remainder, ';'))
                .is_ok_and(|(_, length)| length > line.text.len())
    }

    /// Sets the header and the delimiter, from the lines up to the first entry.
    fn choose_header(&mut self, text: &'a str) {
        let (mut candidates, mut first_entry) = (Vec::new(), None);
        for line in iter_lines(text) {
            let is_commented = is_comment(line.text);
            let row_text = if is_commented {
                line.text
            } else {
                line.remainder
            };
            let rows = DELIMITERS.map(|delimiter| self.try_split(row_text, delimiter));
            let has_address = rows.iter().flatten().any(|cell| is_address(cell));
            if !is_commented && (has_address || has_terms(line.text)) {
                first_entry = Some((line, rows));
                break;
            }
            for (index, cells) in rows.iter().enumerate().filter(|_| !has_address) {
                let mut names: Vec<_> = cells.iter().map(|cell| normalize_name(cell)).collect();
                if index == 0 && is_commented {
                    let words = line.text.trim_start_matches(['#', ';', '/', ' ']);
                    names = words.split_whitespace().map(normalize_name).collect();
                }
                // A sentence may mention a field too.
                let field_count = names.iter().filter(|name| is_match_field(name)).count();
                let has_fields = names.iter().any(|name| is_address_field(name));
                if !is_commented || (has_fields && (index > 0 || 2 * field_count > names.len())) {
                    candidates.push((line, index, names, has_fields));
                }
            }
        }
        // The number of cells of the first entry, if the delimiter isolates an address in it.
        let count_cells = |index: usize| {
            let cells = first_entry
                .as_ref()
                .map_or(&[][..], |(_, rows)| &rows[index]);
            cells.len() * usize::from(cells.iter().any(|cell| is_address(cell)))
        };
        candidates.retain(|(line, index, names, _)| {
            !is_comment(line.text)
                || names.len() == 1
                || count_cells(*index) > 1
                || first_entry.is_none()
        });
        let header = candidates
            .into_iter()
            .max_by_key(|(line, index, names, has_fields)| {
                let field_count = names
                    .iter()
                    .filter(|name| *has_fields && is_match_field(name))
                    .count();
                let is_delimited = *index > 0 && names.len() > 1;
                let fits_entry = names.len() == count_cells(*index);
                let splits_entry =
                    is_delimited && (count_cells(*index) > 1 || first_entry.is_none());
                let name_count = names.iter().filter(|name| !name.is_empty()).count();
                (
                    *has_fields,
                    !is_comment(line.text),
                    field_count,
                    splits_entry,
                    fits_entry,
                    is_delimited,
                    name_count,
                )
            });
        if let Some((line, index, names, has_fields)) = header {
            let is_table =
                has_fields || (index > 0 && (count_cells(index) > 1 || first_entry.is_none()));
            self.delimiter = (is_table && names.len() > 1).then_some(DELIMITERS[index]);
            // A mistyped address or a host name must be an error, and not the header.
            let cells = self.try_split(line.remainder, DELIMITERS[index]);
            if has_fields || cells.iter().all(|cell| is_column_name(cell)) {
                (self.header, self.table.names) = (Some(line), names);
            }
        }
        if let Some((line, _)) = &first_entry
            && self.delimiter.is_none()
            && !has_terms(line.text)
            && !self
                .try_split(line.remainder, find_first_delimiter(line.text))
                .first()
                .is_some_and(|cell| is_address(cell))
        {
            let indexes = (1..DELIMITERS.len()).filter(|index| count_cells(*index) > 1);
            self.delimiter = indexes
                .max_by_key(|index| count_cells(*index))
                .map(|index| DELIMITERS[index]);
        }
    }

    /// Adds the row that starts at `line`, unless it is empty, a title or a header. Returns its length.
    fn read_row(&mut self, line: ListLine<'a>) -> Result<usize> {
        let (cells, length) = match self.delimiter {
            Some(delimiter) => self.splitter.split_row(line.remainder, delimiter)?,
            None if has_terms(line.text) => (split_terms(line.text), line.text.len()),
            None => self
                .splitter
                .split_row(line.remainder, find_first_delimiter(line.text))?,
        };
        let names = &self.table.names;
        let has_fields = names.iter().any(|name| is_address_field(name));
        let header_number = self.header.map_or(0, |header| header.number);
        let is_title = self.table.records.is_empty()
            && (line.number < header_number || !has_fields)
            && cells.iter().all(|cell| is_column_name(cell));
        // Concatenated files repeat the header.
        let is_header = cells.len() == names.len()
            && (cells.iter().zip(names)).all(|(cell, name)| normalize_name(cell) == *name);
        if is_title && !is_header && line.number != header_number {
            self.table
                .titles
                .extend(cells.iter().map(|cell| normalize_name(cell)));
        }
        if is_title
            || is_header
            || line.number == header_number
            || cells.iter().all(|cell| cell.is_empty())
        {
            return Ok(length);
        }
        let record = ListRecord {
            number: line.number,
            cells,
        };
        if has_fields && self.delimiter.is_some() && record.get_terms().is_none() {
            self.check_columns(line, &record)?;
        }
        self.table.records.push(record);
        Ok(length)
    }

    /// Refuses a row in which a condition may be missing, or lie in another column.
    fn check_columns(&self, line: ListLine, record: &ListRecord) -> Result<()> {
        let (names, cells) = (&self.table.names, &record.cells);
        let required_count = names
            .iter()
            .rposition(|name| is_match_field(name))
            .map_or(0, |index| index + 1);
        let is_spaced = self.delimiter == Some(' ');
        let has_extra_cells = cells
            .iter()
            .skip(names.len())
            .any(|cell| !cell.is_empty() && !is_comment(cell));
        ensure!(
            cells.len() >= required_count
                && (!has_extra_cells || (is_spaced && required_count < names.len())),
            "it has {} cells, but the header has {}",
            cells.len(),
            names.len()
        );
        // In an aligned table, the words of a note can make up for an empty cell.
        if let Some(header) = self.header
            && is_spaced
            && line.text.trim().contains("  ")
            && !names.iter().all(|name| is_match_field(name))
        {
            let spans = list_word_spans(header.text).zip(list_word_spans(line.text));
            for (name, (expected, actual)) in names.iter().zip(spans).take(required_count).skip(1) {
                ensure!(
                    expected.start < actual.end && actual.start < expected.end,
                    "it has no value under {name}; separate the cells with commas or tabs"
                );
            }
        }
        Ok(())
    }

    /// In a table, a row whose first cell is empty or starts with `#` resembles a comment.
    fn read_rows_among_comments(&mut self, comments: &[ListLine<'a>]) -> Result<()> {
        let is_empty = self.table.records.is_empty();
        let Some(delimiter) = self
            .delimiter
            .or(is_empty.then_some(';'))
            .filter(|delimiter| *delimiter != ' ' && !comments.is_empty())
        else {
            return Ok(());
        };
        let names = self.table.names.iter().enumerate();
        let mut columns: BTreeSet<_> = names
            .filter_map(|(column, name)| is_address_field(name).then_some(column))
            .collect();
        let mut column_count = self.table.names.len();
        for record in &self.table.records {
            column_count = column_count.max(record.cells.len());
            columns.extend(
                (0..record.cells.len()).filter(|column| is_address(record.get_cell(*column))),
            );
        }
        for &line in comments {
            let cells = self.try_split(line.text, delimiter);
            let has_address = cells.iter().any(|cell| is_address(cell));
            let has_value = columns
                .iter()
                .filter_map(|column| cells.get(*column))
                .any(|cell| {
                    is_address(cell)
                        || !(is_column_name(cell) || is_comment(cell) || cell.contains(' '))
                });
            let is_ambiguous = if delimiter == ';' && line.text.trim_start().starts_with(';') {
                // A marker in front of a whole row adds a cell.
                let fits_table = cells.len() <= column_count || column_count == 0;
                let is_row = has_value
                    && cells.len() == column_count
                    && line.text.matches('"').count().is_multiple_of(2);
                if is_row {
                    self.read_row(line)
                        .with_context(|| format!("line {}", line.number))?;
                }
                !is_row && has_address && (fits_table || (has_value && columns.len() == 1))
            } else {
                has_address && !columns.contains(&0) && has_value
            };
            ensure!(
                !is_ambiguous,
                "line {} may be a comment or a row; remove it, or put its first cell in quotes",
                line.number
            );
        }
        self.table.records.sort_by_key(|record| record.number);
        Ok(())
    }
}

/// Refuses a comment among the rows that names other match fields than the header does.
fn check_commented_headers(table: &ListTable, comments: &[ListLine]) -> Result<()> {
    let mut rows = table
        .records
        .iter()
        .filter(|record| record.get_terms().is_none());
    let Some(first_row) = rows.next() else {
        return Ok(());
    };
    let is_separator = |character: char| !character.is_alphanumeric() && character != '_';
    for line in comments
        .iter()
        .filter(|line| line.number > first_row.number)
    {
        let words = line
            .text
            .split(is_separator)
            .filter(|word| !word.is_empty());
        let names: Vec<_> = words.map(normalize_name).collect();
        let fields = names.iter().filter(|name| is_match_field(name));
        let is_header = names.iter().any(|name| is_address_field(name))
            && 2 * fields.clone().count() > names.len();
        ensure!(
            !is_header || fields.eq(table.names.iter().filter(|name| is_match_field(name))),
            "line {} may be the header of another table; import each table by itself",
            line.number
        );
    }
    Ok(())
}

fn list_word_spans(line: &str) -> impl Iterator<Item = std::ops::Range<usize>> {
    let mut start = 0;
    line.split(' ').filter_map(move |word| {
        let span = start..start + word.chars().count();
        start = span.end + 1;
        (!["", "#", ";", "//"].contains(&word)).then_some(span)
    })
}

fn is_column_name(cell: &str) -> bool {
    !cell.starts_with(|character: char| character.is_ascii_digit())
        && !cell.contains(['.', ':', '='])
        && cell != "any"
}

fn find_first_delimiter(line: &str) -> char {
    let mut characters = remove_line_comment(line).trim().chars();
    characters
        .find(|character| DELIMITERS[1..].contains(character))
        .unwrap_or(' ')
}

/// Returns whether `line` starts with `FIELD=VALUE` terms.
fn has_terms(line: &str) -> bool {
    let mut cells = remove_line_comment(line)
        .trim_start()
        .split(&DELIMITERS[1..]);
    cells
        .next()
        .is_some_and(|cell| cell.contains('=') && !cell.contains("://"))
}

/// Returns the terms of `line` as one cell, followed by each part of a `;` comment that must be an error.
fn split_terms(line: &str) -> Vec<Cow<'_, str>> {
    let is_padding = |character: char| character.is_whitespace() || "\",".contains(character);
    let parts = remove_line_comment(line)
        .split(';')
        .map(|part| part.trim_matches(is_padding));
    parts
        .filter(|part| part.contains('=') || is_address(part))
        .map(Cow::from)
        .collect()
}
