//! The table of scores by family.

use std::collections::BTreeMap;

use comfy_table::Table;
use comfy_table::presets::ASCII_MARKDOWN;
use flooddrop_scenario::report::{FloodOutcome, Report};

use crate::{CaseScore, Target};

/// Each of these columns counts the runs that miss one of its targets.
const TARGET_COLUMNS: [(&str, &[Target]); 6] = [
    ("false rule", &[Target::NoFalseRule]),
    ("lasts 3 s", &[Target::ShortFalseRule]),
    ("missed flood", &[Target::Deadline]),
    ("collateral", &[Target::Collateral]),
    ("slow", &[Target::Speed]),
    (
        "other",
        &[Target::Coverage, Target::Expiry, Target::OtherPromise],
    ),
];
const FIGURE_COLUMNS: [&str; 8] = [
    "challenged",
    "median ms",
    "worst ms",
    "leaked %",
    "victim %",
    "flow %",
    "matches",
    "global rules",
];

/// Returns a Markdown table with one row per family of `scores`, and their total.
pub fn format_table(scores: &[(String, CaseScore)]) -> String {
    let mut families = BTreeMap::<&str, Vec<&CaseScore>>::new();
    for (family, score) in scores {
        families.entry(family).or_default().push(score);
    }
    let total = ("total", scores.iter().map(|(_, score)| score).collect());
    Table::new()
        .load_style(ASCII_MARKDOWN)
        .set_header(
            [
                &["case", "runs", "passed"][..],
                &TARGET_COLUMNS.map(|(name, _)| name),
                &FIGURE_COLUMNS,
            ]
            .concat(),
        )
        .add_rows(
            families
                .into_iter()
                .chain([total])
                .map(|(family, scores)| build_row(family, &scores)),
        )
        .to_string()
}

fn build_row(family: &str, scores: &[&CaseScore]) -> Vec<String> {
    let count_runs = |predicate: &dyn Fn(&CaseScore) -> bool| {
        scores
            .iter()
            .filter(|score| predicate(score))
            .count()
            .to_string()
    };
    let mut row = vec![
        family.to_owned(),
        scores.len().to_string(),
        count_runs(&|score| score.misses.is_empty()),
    ];
    for (_, targets) in TARGET_COLUMNS {
        row.push(count_runs(&|score| {
            score
                .misses
                .iter()
                .any(|miss| targets.contains(&miss.target))
        }));
    }
    row.push(count_runs(&|score| {
        score
            .report
            .floods
            .iter()
            .any(|flood| flood.outcome == FloodOutcome::Challenged)
    }));

    let floods = scores.iter().flat_map(|score| &score.report.floods);
    let mut times: Vec<_> = floods
        .filter_map(|flood| flood.sites.iter().map(|site| site.time_to_drop_ms).max())
        .collect();
    times.sort_unstable();
    for time in [times.get(times.len() / 2), times.last()] {
        row.push(time.map_or(String::new(), |time| time.to_string().replace(" ms", "")));
    }

    let leaks: Vec<_> = (scores.iter())
        .filter_map(|score| score.report.leaked_fraction)
        .collect();
    row.push(match leaks.len() {
        0 => String::new(),
        run_count => format!(
            "{:.2}",
            100.0 * leaks.iter().sum::<f64>() / run_count as f64
        ),
    });

    let iter_figures =
        |get_figure: fn(&Report) -> f64| scores.iter().map(move |score| get_figure(&score.report));
    let format_worst = |get_figure| {
        format!(
            "{:.2}",
            100.0 * iter_figures(get_figure).fold(0.0, f64::max)
        )
    };
    let format_mean = |get_figure| {
        format!(
            "{:.1}",
            iter_figures(get_figure).sum::<f64>() / scores.len() as f64
        )
    };
    row.extend([
        format_worst(|report| report.collateral.victim),
        format_worst(|report| report.collateral.worst_flow),
        format_mean(|report| report.automatic_rules.len() as f64),
        format_mean(|report| report.global_rule_count as f64),
    ]);
    row
}
