//! `report`: the incidents and the rules' packets of an interval, over all sites.

mod html;
mod tables;

use std::path::PathBuf;

use anyhow::{Context, Result};
use flooddrop_core::number::format_count;
use flooddrop_core::{Prefix, RuleId};

use self::tables::{Series, describe_scope, iter_tables, list_findings};
use super::Session;
use crate::arguments::IntervalOptions;
use crate::client::parse_body;
use crate::output::{format_rows, print_text};
use crate::run_with_spinner;

/// The columns of the plot, which with its label fits a terminal of 100.
const PLOT_WIDTH: usize = 60;
const PLOT_LEVELS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];

#[derive(Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct ReportCommand {
    #[command(flatten)]
    interval: IntervalOptions,
    /// Only the incidents and the rules whose destination overlaps this prefix
    #[arg(long, value_name = "PREFIX")]
    prefix: Option<Prefix>,
    /// Only the packets of this rule, which may have ended
    #[arg(long, value_name = "ID")]
    rule: Option<RuleId>,
    /// List only the latest N incidents
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Write the report to this file, as one page that needs no other file
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

impl ReportCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        let query = (self.interval.build_query())
            .with_optional("prefix", self.prefix)
            .with_optional("rule", self.rule)
            .with("limit", self.limit.unwrap_or(usize::MAX));
        let response = run_with_spinner("Asking every site", || {
            session.client.get_response("/v1/report", &query)
        })?;
        // This saves parsing and printing tens of megabytes, for 100,000 incidents.
        if session.output.json && self.html.is_none() {
            return print_text(str::from_utf8(response.body())?);
        }
        let report = parse_body(&response)?;
        if let Some(path) = &self.html {
            std::fs::write(path, html::render_page(&report))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        session.output.print_result(&report, |report| {
            let mut lines = vec![describe_scope(report)];
            lines.extend(list_findings(report));
            let mut sections = vec![lines.join("\n")];
            if let Some(path) = &self.html {
                sections.push(format!("Wrote {}.", path.display()));
            } else {
                sections.extend(Series::from_report(report).as_ref().map(format_plot));
                sections.extend(iter_tables(report).map(|table| {
                    let rows = std::iter::once(table.list_headers()).chain(table.iter_rows());
                    format!("{}\n{}", table.title, format_rows(rows.collect()))
                }));
            }
            sections.join("\n\n")
        })
    }
}

/// Draws each rate of `series` that is not always zero as one line, all on the same scale.
fn format_plot(series: &Series) -> String {
    let max_pps = series.find_max_pps();
    let mut lines = vec![series.describe_interval()];
    for (name, rates) in series.iter_lines() {
        let columns = rates.chunks(rates.len().div_ceil(PLOT_WIDTH)).map(|chunk| {
            let share = find_max(chunk) / max_pps * (PLOT_LEVELS.len() - 1) as f64;
            let mut levels = (0_u8..).zip(PLOT_LEVELS);
            let level = levels.find(|(index, _)| f64::from(*index) >= share);
            level.map_or('█', |(_, character)| character)
        });
        let (columns, peak): (String, _) = (columns.collect(), format_count(find_max(rates)));
        lines.push(format!("{name:<10}  {columns}  up to {peak} pps"));
    }
    lines.join("\n")
}

fn find_max(values: &[f64]) -> f64 {
    values.iter().copied().fold(0.0, f64::max)
}
