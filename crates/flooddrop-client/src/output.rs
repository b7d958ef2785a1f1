//! Writes results as tables for people or as JSON for programs.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use comfy_table::{ColumnConstraint, ContentArrangement, Row, Table, presets};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

/// The form of a command's result.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct Output {
    /// Print JSON instead of tables
    #[arg(long, global = true)]
    pub(crate) json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON, or else the text from `format`.
    pub fn print_result<T: Serialize>(
        self,
        value: &T,
        format: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        if self.json {
            print_json(value)
        } else {
            print_text(&format(value))
        }
    }
}

pub(crate) fn print_json(value: &impl Serialize) -> Result<()> {
    print_text(&serde_json::to_string(value)?)
}

pub(crate) fn print_text(text: &str) -> Result<()> {
    Ok(writeln!(io::stdout().lock(), "{text}")?)
}

/// Runs `work`, showing `message` and the elapsed time while standard error is a terminal.
pub fn run_with_spinner<T>(message: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let style = ProgressStyle::with_template("{spinner} {msg} ({elapsed})")?;
    let spinner = ProgressBar::new_spinner()
        .with_style(style)
        .with_message(message.to_owned());
    spinner.enable_steady_tick(Duration::from_millis(100));
    let result = work();
    spinner.finish_and_clear();
    result
}

/// Aligns `rows` under `header`. On a terminal, the last column of a short table wraps.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows = std::iter::once(header.map(str::to_owned)).chain(rows);
    format_rows(rows.collect())
}

/// Like [`format_table`], for `rows` of equal length that start with the header.
pub(crate) fn format_rows<R>(rows: Vec<R>) -> String
where
    R: AsRef<[String]> + Into<Row>,
{
    /// `comfy_table` takes 7 µs and 1.3 KB per row.
    const MAX_WRAPPED_ROWS: usize = 1000;
    if rows.len() <= MAX_WRAPPED_ROWS {
        return align_rows(rows.into_iter());
    }
    let measure_column = |index: usize| rows.iter().map(|row| row.as_ref()[index].len() + 2).max();
    let widths: Vec<_> = (0..rows[0].as_ref().len())
        .filter_map(measure_column)
        .collect();
    let mut text = String::new();
    for row in rows {
        for (cell, width) in row.as_ref().iter().zip(&widths) {
            text.push_str(cell);
            text.extend(std::iter::repeat_n(' ', width - cell.len()));
        }
        text.truncate(text.trim_ascii_end().len());
        text.push('\n');
    }
    text.pop();
    text
}

/// Aligns labels and their values, leaving out empty values.
pub(crate) fn format_properties<'a>(
    properties: impl IntoIterator<Item = (&'a str, String)>,
) -> String {
    align_rows(
        properties
            .into_iter()
            .filter(|(_, value)| !value.is_empty())
            .map(|(label, value)| [label.to_owned(), value]),
    )
}

pub(crate) fn align_rows(rows: impl Iterator<Item = impl Into<Row>>) -> String {
    const MIN_WRAPPED_WIDTH: usize = 30;
    let mut table = Table::new();
    table.load_style(presets::NOTHING).add_rows(rows);
    let column_count = table.column_count();
    let fixed_width: usize = table
        .column_max_content_widths()
        .iter()
        .take(column_count.saturating_sub(1))
        .map(|width| usize::from(*width) + 2)
        .sum();
    if table
        .width()
        .is_some_and(|width| usize::from(width) >= fixed_width + MIN_WRAPPED_WIDTH)
    {
        table.set_content_arrangement(ContentArrangement::Dynamic);
    }
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
        if column.index + 1 < column_count {
            column.set_constraint(ColumnConstraint::ContentWidth);
        }
    }
    // Otherwise the table asks once per cell whether it prints to a terminal.
    if let Some(width) = table.width() {
        table.set_width(width);
    }
    table.force_no_tty().trim_fmt()
}
