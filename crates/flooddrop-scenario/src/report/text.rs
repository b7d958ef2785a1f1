//! The report as tables, for the terminal and the HTML page.

use std::fmt;

use comfy_table::{Table, presets};
use flooddrop_core::number::format_count;

use super::breakdown::TextTable;
use super::{ByPeriod, ChurnReport, FloodOutcome, FloodReport, Percentiles, Report, TimeToDrop};

pub(super) const FLOOD_COLUMNS: [&str; 7] = [
    "Flood",
    "Outcome",
    "Sites",
    "Site time-to-drop",
    "Fleet time-to-drop",
    "Dropped after 3 s",
    "Leaked in all",
];

pub(super) const FLOOD_TABLE_NOTE: &str = "\"Dropped after 3 s\" covers the attacked sites, from 3 s after the flood reached a threshold.\n\"Leaked in all\" counts the packets that passed at any site, before the first rule too, but no allowlisted ones.";

fn format_percent(fraction: f64) -> String {
    format!("{:.3}%", fraction * 100.0)
}

impl ByPeriod {
    fn format_values(self, precision: usize, unit: &str) -> String {
        format!(
            "{:.precision$}{unit} normally, {:.precision$}{unit} under attack",
            self.normal, self.attack
        )
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "p50 {} ms, p99 {} ms, max {} ms",
            self.p50, self.p99, self.max
        )
    }
}

impl FloodReport {
    /// Returns one cell per element of [`FLOOD_COLUMNS`].
    pub(super) fn format_row(&self) -> [String; 7] {
        let format_time =
            |time: Option<TimeToDrop>| time.map_or("-".to_owned(), |time| time.to_string());
        [
            self.name.replace(char::is_control, " "),
            match self.outcome {
                FloodOutcome::Dropped => "dropped",
                FloodOutcome::Challenged => "challenged",
                FloodOutcome::Missed => "MISSED",
                FloodOutcome::BelowThresholds => "below thresholds",
                FloodOutcome::NoHealthyServer => "not timed",
            }
            .to_owned(),
            self.sites.len().to_string(),
            format_time(self.sites.iter().map(|site| site.time_to_drop_ms).max()),
            format_time(self.fleet_time_to_drop_ms),
            self.dropped_fraction.map_or("-".to_owned(), format_percent),
            format!(
                "{} ({})",
                format_count(self.leaked_packets as f64),
                self.leaked_fraction.map_or("-".to_owned(), format_percent)
            ),
        ]
    }
}

impl Report {
    /// Returns the name and value of each figure that is not per flood.
    pub(super) fn format_figures(&self) -> Vec<(&'static str, String)> {
        let [all, victim, worst_flow] = [
            self.collateral.all,
            self.collateral.victim,
            self.collateral.worst_flow,
        ]
        .map(format_percent);
        let mut figures = vec![
            (
                "Fleet",
                format!(
                    "{} sites of {} servers, thinning {}",
                    self.site_count, self.servers_per_site, self.thinning
                ),
            ),
            (
                "Legitimate packets dropped",
                format!("{all} of all, {victim} of the victims', {worst_flow} of the worst flow"),
            ),
            (
                "Allowlisted packets dropped",
                self.allowlisted_dropped_packets.to_string(),
            ),
            (
                "Rules",
                format!(
                    "{} automatic, at most {} in the log",
                    self.automatic_rule_count, self.max_live_rule_count
                ),
            ),
            ("Rule propagation", self.rule_propagation_ms.to_string()),
            ("Catch-up after a fault", self.catch_up_ms.to_string()),
            ("Lapses in dropping", self.format_lapses()),
            (
                "Datagrams per site",
                self.cost.site_datagrams_per_s.format_values(0, "/s"),
            ),
            (
                "Agent CPU",
                self.cost.agent_cpu_percent.format_values(2, "%"),
            ),
            (
                "Agent memory",
                self.cost.agent_memory_mb.format_values(1, " MB"),
            ),
            (
                "Agent private memory",
                self.cost.agent_private_memory_mb.format_values(1, " MB"),
            ),
            (
                "Harness CPU per agent",
                self.cost.harness_cpu_percent.format_values(2, "%"),
            ),
        ];
        let ChurnReport {
            saved_count,
            not_found_count,
            refused_count,
            failed_count,
            latency_ms,
        } = self.churn;
        if saved_count + refused_count + failed_count > 0 {
            let counts = format!(
                "{saved_count} saved, {not_found_count} not found, {refused_count} refused, {failed_count} failed"
            );
            figures.extend([
                ("Churn operations", counts),
                ("Churn latency", latency_ms.to_string()),
            ]);
        }
        figures
    }

    fn format_lapses(&self) -> String {
        self.lapses.first().map_or("0".to_owned(), |lapse| {
            format!(
                "{}; the longest, {} ms of {:?} on {} at {:.3} s: {}",
                self.lapse_count,
                lapse.duration_ms,
                lapse.flood,
                lapse.server,
                lapse.start_s,
                lapse.cause
            )
        })
    }

    /// Returns one line per violation, exceeded limit and warning.
    pub(super) fn format_findings(&self) -> Vec<String> {
        let violations = self
            .violations
            .iter()
            .map(|violation| format!("violation: {violation}"));
        let limits = self
            .exceeded_limits
            .iter()
            .map(|limit| format!("limit exceeded: {limit}"));
        let warnings = self
            .warnings
            .iter()
            .map(|warning| format!("warning: {warning}"));
        violations.chain(limits).chain(warnings).collect()
    }

    pub(super) fn format_verdict(&self) -> String {
        let verdict = if self.has_passed() {
            "PASS: every promise held, and collateral is within its limits"
        } else if self.violations.is_empty() {
            "FAIL: collateral is above its limits"
        } else {
            "FAIL: a promise was broken, or the run did not follow its scenario"
        };
        match self.leaked_fraction.map(format_percent) {
            Some(percent) => format!("{verdict}; {percent} of the floods' packets leaked"),
            None => verdict.to_owned(),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for TextTable {
            title,
            columns,
            rows,
        } in self.build_breakdown_tables()
        {
            let mut table = Table::new();
            table
                .load_style(presets::UTF8_FULL_CONDENSED)
                .set_header(columns)
                .add_rows(rows);
            writeln!(formatter, "{title}\n{table}\n")?;
        }
        if !self.floods.is_empty() {
            let mut table = Table::new();
            table
                .load_style(presets::UTF8_FULL_CONDENSED)
                .set_header(FLOOD_COLUMNS);
            table.add_rows(self.floods.iter().map(FloodReport::format_row));
            writeln!(formatter, "{table}\n{FLOOD_TABLE_NOTE}\n")?;
        }
        for (name, value) in self.format_figures() {
            writeln!(formatter, "{name:<29}{value}")?;
        }
        writeln!(formatter)?;
        for finding in self.format_findings() {
            writeln!(formatter, "{finding}")?;
        }
        formatter.write_str(&self.format_verdict())
    }
}
