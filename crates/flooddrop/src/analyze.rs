//! `analyze`: derives rules from a capture.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use flooddrop_client::{Output, format_table, run_with_spinner};
use flooddrop_core::{EvidenceFactor, Match};
use flooddrop_detect::{Analysis, CaptureSample};
use flooddrop_ingest::capture::visit_samples;
use serde::Serialize;

#[derive(Debug, clap::Args)]
pub(crate) struct AnalyzeCommand {
    /// A pcap or pcapng file of packets, or of sFlow datagrams
    capture: PathBuf,
    /// A capture of normal traffic. Without one, a rule needs evidence in the packets themselves
    #[arg(long, value_name = "CAPTURE")]
    baseline: Option<PathBuf>,
}

/// `coverage` is the matched fraction of the capture, and `collateral` that of the baseline.
#[derive(Serialize)]
struct Report {
    packet_count: u64,
    baseline_packet_count: u64,
    coverage: Option<f64>,
    collateral: Option<f64>,
    rules: Vec<RuleReport>,
}

#[derive(Serialize)]
struct RuleReport {
    action: &'static str,
    #[serde(rename = "match")]
    matcher: Match,
    evidence: Vec<EvidenceFactor>,
    coverage: Option<f64>,
    collateral: Option<f64>,
}

impl AnalyzeCommand {
    pub(crate) fn execute(self, output: Output) -> Result<()> {
        let mut read_errors = Vec::new();
        let analysis = run_with_spinner("Analyzing", || {
            let headers = read_headers(&self.capture, &mut read_errors)?;
            let baseline = self
                .baseline
                .as_deref()
                .map(|path| {
                    let headers = read_headers(path, &mut read_errors)?;
                    ensure!(
                        headers.packet_count() > 0,
                        "--baseline {} holds no IP packet",
                        path.display()
                    );
                    Ok(headers)
                })
                .transpose()?;
            Ok(flooddrop_detect::analyze(&headers, baseline.as_ref()))
        })?;
        output.print_result(&build_report(&analysis), format_report)?;
        ensure!(read_errors.is_empty(), read_errors.join("\n"));
        Ok(())
    }
}

/// A killed `tcpdump` leaves a truncated last record. An error that follows readable packets is
/// therefore appended to `read_errors`, and those packets are returned.
fn read_headers(path: &Path, read_errors: &mut Vec<String>) -> Result<CaptureSample> {
    let mut headers = CaptureSample::default();
    if let Err(error) = visit_samples(path, |sample| {
        headers.add_header(sample.header, sample.sampling_rate);
    }) {
        let packet_count = headers.packet_count();
        ensure!(packet_count > 0, error);
        read_errors.push(format!(
            "{error}; only the {packet_count} IP packets before it were analyzed"
        ));
    }
    Ok(headers)
}

fn build_report(analysis: &Analysis) -> Report {
    let get_fraction = |count: u64, total: u64| (total > 0).then(|| count as f64 / total as f64);
    let rules = analysis.rules.iter().map(|rule| RuleReport {
        action: rule.action.name(),
        matcher: rule.matcher.clone(),
        evidence: rule.factors.clone(),
        coverage: get_fraction(rule.matched_count, analysis.packet_count),
        collateral: get_fraction(rule.baseline_matched_count, analysis.baseline_count),
    });
    Report {
        packet_count: analysis.packet_count,
        baseline_packet_count: analysis.baseline_count,
        coverage: get_fraction(analysis.matched_count, analysis.packet_count),
        collateral: get_fraction(analysis.baseline_matched_count, analysis.baseline_count),
        rules: rules.collect(),
    }
}

fn format_report(report: &Report) -> String {
    let baseline = match report.baseline_packet_count {
        0 => "no baseline, so a rule needs evidence in the packets themselves".to_owned(),
        count => format!(
            "{count} in the baseline. The capture is taken as excess at twice the threshold"
        ),
    };
    let summary = format!("{} IP packets; {baseline}.", report.packet_count);
    if report.rules.is_empty() {
        let hint = match report.baseline_packet_count {
            0 => " To find other floods, give a capture of normal traffic with --baseline.",
            _ => "",
        };
        return format!("{summary}\nNo rules.{hint}");
    }
    let format_percent = |fraction: Option<f64>| {
        fraction.map_or("unknown".to_owned(), |fraction| {
            format!("{:.2}%", 100.0 * fraction)
        })
    };
    let rows = report.rules.iter().map(|rule| {
        (
            rule.coverage,
            rule.collateral,
            format!("{} {}", rule.action, rule.matcher),
        )
    });
    let rows = rows.chain([(report.coverage, report.collateral, "(all rules)".to_owned())]);
    let rows = rows.map(|(coverage, collateral, matcher)| {
        [
            format_percent(coverage),
            format_percent(collateral),
            matcher,
        ]
    });
    format!(
        "{summary}\n\n{}",
        format_table(["COVERAGE", "COLLATERAL", "RULE"], rows)
    )
}
