//! Regenerates the tables of `docs/performance.md`.
//!
//! The page itself says what to run: a table that follows a code block of `benchmarks/run` commands
//! is an excerpt of their output. Each cell is replaced with the output's cell that has the same row
//! name and column title. Rows and columns whose name starts with "target" are kept.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

const COMMAND_PREFIX: &str = "benchmarks/run ";
const TARGET_PREFIX: &str = "target";
/// A table's titles, and the line of dashes.
const HEADER_LINE_COUNT: usize = 2;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Regenerate only the tables of these benchmarks
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    only: Vec<String>,
    /// The page to update
    #[arg(long, value_name = "FILE", default_value = "docs/performance.md")]
    page: PathBuf,
}

/// A table of the page, with the commands that print its cells.
struct Excerpt<'a> {
    /// The code block and the table.
    text: String,
    /// The arguments of each `benchmarks/run`.
    commands: Vec<Vec<&'a str>>,
    table: &'a str,
}

impl Arguments {
    /// Runs one command at a time. A table stays unchanged if one of its commands fails.
    pub(crate) fn write_figures(&self) -> Result<()> {
        let read_page = || {
            fs::read_to_string(&self.page)
                .with_context(|| format!("cannot read {}", self.page.display()))
        };
        let page = read_page()?;
        let mut excerpts = find_excerpts(&page);
        excerpts.retain(|excerpt| {
            let mut names = excerpt.commands.iter().filter_map(|it| it.first());
            self.only.is_empty() || names.any(|name| self.only.iter().any(|it| it == name))
        });
        ensure!(
            !excerpts.is_empty(),
            "{} has no table of the benchmarks {:?}",
            self.page.display(),
            self.only
        );
        let mut errors = Vec::new();
        for excerpt in excerpts {
            let outputs = excerpt.commands.iter().map(|it| run_command(it));
            let output = outputs.collect::<Result<String>>();
            match output.and_then(|output| fill_table(excerpt.table, &output)) {
                Ok(table) => {
                    let text = excerpt.text.replace(excerpt.table, &table);
                    fs::write(&self.page, read_page()?.replace(&excerpt.text, &text))
                        .with_context(|| format!("cannot write {}", self.page.display()))?;
                }
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        ensure!(errors.is_empty(), errors.join("\n"));
        Ok(())
    }
}

/// Runs this program with `arguments`, and prints and returns its output.
fn run_command(arguments: &[&str]) -> Result<String> {
    let command_line = format!("{COMMAND_PREFIX}{}", arguments.join(" "));
    println!("{command_line}");
    let output = Command::new(std::env::current_exe()?)
        .args(arguments)
        .stderr(Stdio::inherit())
        .output()?;
    let text = String::from_utf8(output.stdout)?;
    println!("{text}");
    ensure!(
        output.status.success(),
        "`{command_line}` failed with {}",
        output.status
    );
    Ok(text)
}

fn find_excerpts(page: &str) -> Vec<Excerpt<'_>> {
    let paragraphs: Vec<_> = page.split("\n\n").map(str::trim).collect();
    let mut excerpts = Vec::new();
    for (block, &table) in paragraphs.iter().zip(&paragraphs[1..]) {
        let commands: Vec<_> = (block.lines())
            .filter_map(|line| line.strip_prefix(COMMAND_PREFIX))
            .map(|arguments| arguments.split_whitespace().collect())
            .collect();
        if !commands.is_empty() && table.starts_with('|') {
            excerpts.push(Excerpt {
                text: format!("{block}\n\n{table}"),
                commands,
                table,
            });
        }
    }
    excerpts
}

fn split_cells(line: &str) -> Vec<&str> {
    line.trim_matches('|').split('|').map(str::trim).collect()
}

/// Returns the cells of all tables in `output`, by row name and column title.
fn index_cells(output: &str) -> HashMap<(&str, &str), &str> {
    let mut cells = HashMap::new();
    for table in output.split("\n\n") {
        let mut rows = (table.lines())
            .filter(|line| line.starts_with('|'))
            .map(split_cells);
        let titles = rows.next().unwrap_or_default();
        for row in rows {
            let keys = titles.iter().map(|&title| (row[0], title));
            cells.extend(keys.zip(row.iter().copied()));
        }
    }
    cells
}

/// Returns `table` with the cells of `output`. Fails if `output` lacks one of them.
fn fill_table(table: &str, output: &str) -> Result<String> {
    let cells = index_cells(output);
    let mut lines: Vec<_> = table.lines().map(str::to_owned).collect();
    let titles = split_cells(table.lines().next().unwrap_or_default());
    for line in lines.iter_mut().skip(HEADER_LINE_COUNT) {
        let mut row = split_cells(line);
        let name = row[0];
        for (cell, &title) in row.iter_mut().zip(&titles).skip(1) {
            if !name.starts_with(TARGET_PREFIX) && !title.starts_with(TARGET_PREFIX) {
                *cell = cells.get(&(name, title)).with_context(|| {
                    format!("the output has no row {name:?} with a column {title:?}")
                })?;
            }
        }
        *line = format!("| {} |", row.join(" | "));
    }
    Ok(lines.join("\n"))
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    const TABLE: &str = "| case | ms | target |\n| --- | --- | --- |\n| b | 1 | 5 |\n| a | 2 | 6 |";

    #[test]
    fn only_a_table_after_commands_is_an_excerpt() {
        let block = "```sh\nbenchmarks/run hints --floods 2\nbenchmarks/run top\n```";
        let page = format!("Text\n\n{TABLE}\n\n{block}\n\nText\n\n{block}\n\n{TABLE}\n");
        let [excerpt] = &find_excerpts(&page)[..] else {
            panic!("the page has one excerpt");
        };
        assert_eq!(
            excerpt.commands,
            [&["hints", "--floods", "2"][..], &["top"]]
        );
        assert_eq!(excerpt.table, TABLE);
        assert!(page.contains(&excerpt.text));
    }

    #[test]
    fn cells_are_found_by_row_name_and_column_title() {
        let output = "\n| case | MB | ms |\n| --- | --- | --- |\n| a | 7 | **8** |\n| c | 0 | 0 |\n{}\n\
                      \n| case | ms |\n| --- | --- |\n| b | 3 (2-4) |\n";
        assert_eq!(
            fill_table(TABLE, output).unwrap(),
            "| case | ms | target |\n| --- | --- | --- |\n| b | 3 (2-4) | 5 |\n| a | **8** | 6 |"
        );
    }

    #[test]
    fn a_cell_that_the_output_lacks_is_an_error() {
        let error = fill_table(TABLE, "| case | ms |\n| --- | --- |\n| b | 3 |").unwrap_err();
        assert_eq!(
            error.to_string(),
            r#"the output has no row "a" with a column "ms""#
        );
    }

    #[test]
    fn the_commands_of_the_page_parse() {
        let excerpts = find_excerpts(include_str!("../../../docs/performance.md"));
        assert!(!excerpts.is_empty());
        for arguments in excerpts.iter().flat_map(|excerpt| &excerpt.commands) {
            if cfg!(feature = "etcd") || arguments[0] != "fanout" {
                let command_line = ["benchmarks/run"].iter().chain(arguments);
                let error = crate::Command::try_parse_from(command_line).err();
                assert!(error.is_none(), "{arguments:?}: {error:?}");
            }
        }
    }
}
