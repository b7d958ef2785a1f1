//! The report as one HTML file, with no scripts and no outside requests.

use flooddrop_core::number::format_count;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::Report;
use super::text::{FLOOD_COLUMNS, FLOOD_TABLE_NOTE};

const STYLE: &str = include_str!("report.css");

fn render_table<'a>(
    title: &str,
    columns: impl IntoIterator<Item = &'a str>,
    rows: impl ExactSizeIterator<Item: IntoIterator<Item = String>>,
) -> Markup {
    html! {
        @if rows.len() > 0 {
            h2 { (title) }
            table {
                thead { tr { @for column in columns { th { (column) } } } }
                tbody { @for row in rows { tr { @for cell in row { td.failed[cell == "MISSED"] { (cell) } } } } }
            }
        }
    }
}

impl Report {
    pub fn render_html(&self) -> anyhow::Result<String> {
        let format_time = |time_s: f64| format!("{time_s:.3} s");
        let figures = self
            .format_figures()
            .into_iter()
            .map(|(name, value)| [name.to_owned(), value]);
        let faults = self.faults.iter().map(|fault| {
            [
                format_time(fault.start_s),
                fault.end_s.map_or("never".to_owned(), format_time),
                fault.description.clone(),
            ]
        });
        let rules = self.automatic_rules.iter().map(|rule| {
            [
                format_time(rule.time_s),
                rule.site.to_string(),
                rule.action.to_owned(),
                rule.matcher.to_string(),
            ]
        });
        let mut flood_columns = FLOOD_COLUMNS.to_vec();
        flood_columns.splice(1..1, ["Victims", "Rate"]);
        let floods = self.floods.iter().map(|flood| {
            let victims: Vec<_> = flood.victims.iter().map(ToString::to_string).collect();
            let rate = format!("{}pps", format_count(flood.pps as f64));
            let mut row = flood.format_row().to_vec();
            row.splice(1..1, [victims.join(", "), rate]);
            row
        });
        // Violations and exceeded limits precede the warnings.
        let findings = self.format_findings();
        let cause = findings.first().filter(|_| !self.has_passed());
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { (self.name) " - flooddrop report" }
                    style { (PreEscaped(STYLE)) }
                }
                body {
                    h1 { (self.name) }
                    p.verdict.passed[self.has_passed()] { (self.format_verdict()) @if let Some(cause) = cause { br; (cause) } }
                    ul { @for finding in &findings[usize::from(cause.is_some())..] { li { (finding) } } }
                    (render_table("Floods", flood_columns, floods))
                    @if !self.floods.is_empty() { p { (FLOOD_TABLE_NOTE) } }
                    (render_table("Figures", ["Figure", "Value"], figures))
                    @for table in self.build_breakdown_tables() { (render_table(table.title, table.columns.iter().copied(), table.rows.into_iter())) }
                    h2 { "Plots" }
                    @for plot in self.build_plots() { (PreEscaped(plot.render_svg()?)) }
                    (render_table("Faults", ["Start", "End", "Fault"], faults))
                    (render_table("Automatic rules", ["First seen", "Site", "Action", "Match"], rules))
                }
            }
        };
        Ok(page.into_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::{FloodOutcome, FloodReport, SiteReport, TimeToDrop};

    #[test]
    fn names_stay_text_and_a_missed_flood_is_marked() {
        let name = "</svg><script>alert(1)</script>".to_owned();
        let site = SiteReport {
            site: 0,
            threshold_multiple: 5.0,
            time_to_drop_ms: TimeToDrop::Never,
            time_to_challenge_ms: None,
            crashed_fraction: 0.0,
            slowest_server: String::new(),
            pulse_time_to_drop_ms: Vec::new(),
        };
        let flood = FloodReport {
            name: name.clone(),
            victims: vec!["192.0.2.0/28".parse().unwrap()],
            pps: 3_000_000,
            outcome: FloodOutcome::Missed,
            sites: vec![site],
            fleet_time_to_drop_ms: None,
            breakdown: None,
            lapse_count: 0,
            dropped_fraction: None,
            leaked_packets: 49,
            leaked_fraction: Some(0.98),
        };
        let page = Report {
            name,
            floods: vec![flood],
            leaked_fraction: Some(0.98),
            exceeded_limits: vec!["the cause".to_owned()],
            ..Report::default()
        }
        .render_html()
        .unwrap();
        assert!(!page.contains("<script"));
        assert!(page.contains("class=\"failed\"") && page.contains("never dropped"));
        assert!(page.contains(">192.0.2.0/28</td>") && page.contains(">3.00Mpps</td>"));
        assert!(page.contains("<br>limit exceeded: the cause</p>"));
        assert!(page.contains(">49 (98.000%)</td>") && page.contains("; 98.000% of the floods"));
        // The title, the heading, the table and the legend.
        assert_eq!(page.matches("&lt;script&gt;").count(), 4);
    }
}
