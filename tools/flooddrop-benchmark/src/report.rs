//! Collects a benchmark's results, and prints them as a Markdown table and as JSON.

use std::fmt;

use serde_json::{Value, json};

/// Repeated measurements of one quantity, sorted. Something that never happened takes infinitely
/// long, which is `null` in JSON.
pub(crate) struct Series(Vec<f64>);

impl FromIterator<f64> for Series {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        Self(values)
    }
}

impl Series {
    /// Returns the nearest-rank quantile, or infinity for an empty series.
    pub(crate) fn get_quantile(&self, per_mille: usize) -> f64 {
        let index = (self.0.len() * per_mille).div_ceil(1000).saturating_sub(1);
        self.0.get(index).copied().unwrap_or(f64::INFINITY)
    }

    pub(crate) fn get_median(&self) -> f64 {
        self.get_quantile(500)
    }

    pub(crate) fn get_maximum(&self) -> f64 {
        self.get_quantile(1000)
    }

    /// Formats the series, in bold and with the number of misses if any value is above `target`.
    pub(crate) fn format_against(&self, target: f64) -> String {
        self.format_misses(|value| value > target, "over")
    }

    /// Like [`Self::format_against`], for a `target` that is a lower bound.
    pub(crate) fn format_against_minimum(&self, target: f64) -> String {
        self.format_misses(|value| value < target, "under")
    }

    fn format_misses(&self, is_miss: impl Fn(f64) -> bool, direction: &str) -> String {
        match self.0.iter().filter(|&&value| is_miss(value)).count() {
            0 => self.to_string(),
            _ if self.0.len() == 1 => format!("**{self}**"),
            count => format!("**{self}, {count} {direction}**"),
        }
    }
}

/// Formats `value`, in bold if it is above `target`.
pub(crate) fn format_figure(value: f64, target: f64) -> String {
    Series::from_iter([value]).format_against(target)
}

/// Keeps three significant digits, and every digit before the point.
pub(crate) fn format_number(value: f64) -> String {
    match value.abs() {
        f64::INFINITY => "never".to_owned(),
        ..10.0 if value.fract() != 0.0 => format!("{value:.2}"),
        ..100.0 if value.fract() != 0.0 => format!("{value:.1}"),
        _ => format!("{value:.0}"),
    }
}

impl fmt::Display for Series {
    /// Writes the median and the range.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_number(self.get_median()))?;
        match self.0[..] {
            [min, .., max] => write!(
                formatter,
                " ({}-{})",
                format_number(min),
                format_number(max)
            ),
            _ => Ok(()),
        }
    }
}

/// Which way a comparison is won, and the advantage that is the target.
#[derive(Clone, Copy)]
pub(crate) enum Goal {
    HigherBy(f64),
    LowerBy(f64),
}

/// A row of the table: each cell with the title of its column.
pub(crate) type Row = Vec<(&'static str, String)>;

#[derive(Default)]
pub(crate) struct Report {
    rows: Vec<Row>,
    comparisons: Vec<Value>,
    results_without_peer: Vec<Value>,
    /// Wrong answers. They fail the benchmark after its results are printed.
    pub(crate) failures: Vec<String>,
}

impl Report {
    pub(crate) fn add_comparison(
        &mut self,
        case: &str,
        unit: &str,
        goal: Goal,
        own: &Series,
        peer: &Series,
    ) {
        let (value, peer_value) = (own.get_median(), peer.get_median());
        let (advantage, target) = match goal {
            Goal::HigherBy(target) => (value / peer_value, target),
            Goal::LowerBy(target) => (peer_value / value, target),
        };
        let emphasis = if advantage >= target { "" } else { "**" };
        self.add_row(vec![
            ("case", format!("{case}, {unit}")),
            ("flooddrop", own.to_string()),
            ("peer", peer.to_string()),
            (
                "advantage",
                format!("{emphasis}{}{emphasis}", format_number(advantage)),
            ),
        ]);
        self.comparisons.push(json!({"case": case, "unit": unit, "value": value, "peer_value": peer_value, "advantage": advantage}));
    }

    pub(crate) fn add_result(
        &mut self,
        case: &str,
        unit: &str,
        values: impl IntoIterator<Item = f64>,
    ) {
        let series = Series::from_iter(values);
        self.add_row(vec![
            ("case", format!("{case}, {unit}")),
            ("flooddrop", series.to_string()),
        ]);
        self.add_value(case, unit, series.get_median());
    }

    /// Adds a result to the JSON only.
    pub(crate) fn add_value(&mut self, case: &str, unit: &str, value: f64) {
        self.results_without_peer.push(json!({"case": case, "unit": unit, "value": value, "peer_value": null, "advantage": null}));
    }

    /// Adds a result to the table only, and shows it as progress.
    pub(crate) fn add_row(&mut self, row: Row) {
        eprintln!("{}", format_cells(&row, |cell| &cell.1));
        self.rows.push(row);
    }

    /// Adds columns to the last row of the table.
    pub(crate) fn extend_row(&mut self, cells: impl IntoIterator<Item = (&'static str, String)>) {
        if let Some(row) = self.rows.last_mut() {
            row.extend(cells);
        }
    }

    pub(crate) fn print_results(&self) -> anyhow::Result<()> {
        let format_titles = |row| format_cells(row, |cell| cell.0);
        for rows in self.rows.chunk_by(|left, right| {
            left.iter()
                .map(|cell| cell.0)
                .eq(right.iter().map(|cell| cell.0))
        }) {
            println!(
                "\n{}\n{}",
                format_titles(&rows[0]),
                format_cells(&rows[0], |_| "---")
            );
            for row in rows {
                println!("{}", format_cells(row, |cell| &cell.1));
            }
        }
        if !self.comparisons.is_empty() {
            println!(
                "{}",
                json!({"results": self.comparisons, "results_without_peer": self.results_without_peer})
            );
        } else if !self.results_without_peer.is_empty() {
            println!("{}", json!({"results": self.results_without_peer}));
        }
        anyhow::ensure!(self.failures.is_empty(), self.failures.join("\n"));
        Ok(())
    }
}

fn format_cells<'a>(
    row: &'a Row,
    get_text: impl Fn(&'a (&'static str, String)) -> &'a str,
) -> String {
    format!(
        "| {} |",
        row.iter().map(get_text).collect::<Vec<_>>().join(" | ")
    )
}

#[cfg(test)]
mod tests {
    use std::cmp::Ordering;

    use super::*;

    #[test]
    fn the_99th_percentile_of_fewer_than_100_values_is_the_worst() {
        for (count, expected) in [(10, 10.0), (99, 99.0), (100, 99.0)] {
            let series: Series = (1..=count).map(f64::from).collect();
            assert_eq!(
                series.get_quantile(990).total_cmp(&expected),
                Ordering::Equal
            );
        }
    }

    #[test]
    fn a_missing_time_is_the_worst_and_misses_the_target() {
        let series = Series::from_iter([30.0, f64::INFINITY, 10.5]);
        assert_eq!(series.format_against(250.0), "**30 (10.5-never), 1 over**");
    }
}
