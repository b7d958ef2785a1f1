//! The report as one HTML page. `maud` escapes every value, and the page may run no script.

use flooddrop_core::number::format_count;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use serde_json::Value;

use super::tables::{Series, describe_scope, iter_tables, list_findings};

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";
/// The size of the plot's area, in the units of its `viewBox`.
const PLOT_WIDTH: f64 = 1000.0;
const PLOT_HEIGHT: f64 = 200.0;

/// Returns the outline of `rates`, which has one step for each interval.
fn format_points(rates: &[f64], max_pps: f64) -> String {
    let step_width = PLOT_WIDTH / rates.len() as f64;
    let steps = rates.iter().enumerate().map(|(index, pps)| {
        let (left, top) = (
            index as f64 * step_width,
            PLOT_HEIGHT * (1.0 - pps / max_pps),
        );
        format!("{left:.1},{top:.1} {:.1},{top:.1}", left + step_width)
    });
    let steps = steps.collect::<Vec<_>>().join(" ");
    format!("0,{PLOT_HEIGHT} {steps} {PLOT_WIDTH},{PLOT_HEIGHT}")
}

fn render_plot(series: &Series) -> Markup {
    let (max_pps, get_class) = (series.find_max_pps(), |name: &str| name.replace(' ', "-"));
    html! {
        h2 { (series.describe_interval()) }
        p.axis {
            span { (format_count(max_pps)) " pps" }
            span {
                @for (name, _) in series.iter_lines() { b class=(get_class(name)) { (name) } " " }
            }
        }
        svg role="img" aria-label="Packets per second" preserveAspectRatio="none"
            viewBox=(format!("0 0 {PLOT_WIDTH} {PLOT_HEIGHT}")) {
            @for (name, rates) in series.iter_lines() {
                polygon class=(get_class(name)) points=(format_points(rates, max_pps)) {}
            }
        }
        p.axis { @for time in &series.times { span { (time) } } }
    }
}

pub(super) fn render_page(report: &Value) -> String {
    let title = describe_scope(report);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta http-equiv="Content-Security-Policy" content=(CONTENT_SECURITY_POLICY);
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                h1 { (title) }
                @for sentence in list_findings(report) { p { (sentence) } }
                @if let Some(series) = Series::from_report(report) { (render_plot(&series)) }
                @for table in iter_tables(report) {
                    h2 { (table.title) }
                    div.table { table {
                        thead { tr { @for header in table.list_headers() { th { (header) } } } }
                        tbody {
                            @for row in table.iter_rows() { tr { @for cell in row { td { (cell) } } } }
                        }
                    } }
                }
            }
        }
    };
    page.into_string()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn markup_in_any_value_stays_text() {
        let text = "</title></td><img src=x onerror=alert(1)>\"'&";
        let row = json!({
            "victim": text, "sites": [text], "status": text, "attack_id": text, "src_addr": text,
            "id": text, "origin": text, "action": text, "match": {"dns_name": text},
        });
        let report = json!({
            "prefix": text, "rule": text, "warnings": [text], "incidents": [row],
            "top_sources": [row], "top_passed": [row], "rules": [row],
        });
        let page = render_page(&report);
        assert!(!page.contains("<img"), "{page}");
        assert_eq!(page.matches("&lt;img src=x").count(), 14);
    }
}
