//! The content of a report, which the text and the HTML page share.

use serde_json::Value;

use super::find_max;
use crate::format::{
    format_action, format_fields, format_millis, format_quantity, format_text, format_time,
    get_count, get_items, join_items,
};

/// More sites than this are shown as their number.
const MAX_NAMED_SITE_COUNT: usize = 3;

/// The title of a column, and the function that formats its cell of a row.
type Column = (&'static str, fn(&Value) -> String);

const DROPPED: Column = ("DROPPED", |row| format_quantity(&row["dropped_packets"]));
const PASSED: Column = ("PASSED", |row| format_quantity(&row["passed_packets"]));
const WOULD_DROP: Column = ("WOULD DROP", |row| {
    format_quantity(&row["would_drop_packets"])
});
const MATCH: Column = ("MATCH", |row| format_fields(&row["match"]));
const SITES: Column = ("SITES", |row| match get_items(&row["sites"]).len() {
    ..=MAX_NAMED_SITE_COUNT => join_items(&row["sites"], ",", format_text),
    count => format!("{count} sites"),
});

/// The key of each list in the report, its title and its columns.
const TABLES: [(&str, &str, &[Column]); 4] = [
    (
        "incidents",
        "Incidents",
        &[
            ("START", |row| format_time(&row["started_at_unix_ms"])),
            ("DURATION", |row| {
                let suffix = if row["active"] == true {
                    ", ongoing"
                } else {
                    ""
                };
                format_millis(&row["duration_ms"]) + suffix
            }),
            ("VICTIM", |row| {
                let is_shared = row["has_other_victims"] == true;
                format_text(&row["victim"]) + if is_shared { " and others" } else { "" }
            }),
            SITES,
            ("STATUS", |row| format_text(&row["status"])),
            ("PEAK PPS", |row| format_quantity(&row["peak_pps"])),
            DROPPED,
            PASSED,
            WOULD_DROP,
            ("ATTACK", |row| format_text(&row["attack_id"])),
        ],
    ),
    (
        "top_sources",
        "Top sources of the victims' traffic, estimated from samples",
        &[
            ("SOURCE", |row| format_text(&row["src_addr"])),
            DROPPED,
            PASSED,
        ],
    ),
    (
        "top_passed",
        "What passed to the victims, legitimate packets included. A packet counts for each of its ports",
        &[PASSED, MATCH],
    ),
    (
        "rules",
        "Rules",
        &[
            ("ID", |row| format_text(&row["id"])),
            ("ORIGIN", |row| format_text(&row["origin"])),
            ("ACTION", |row| {
                format_action(&row["action"], &row["pps"], &row["per_source"])
            }),
            SITES,
            ("LAST MATCH", |row| {
                format_time(&row["last_matched_at_unix_ms"])
            }),
            DROPPED,
            PASSED,
            WOULD_DROP,
            MATCH,
        ],
    ),
];

pub(super) struct Table<'a> {
    pub(super) title: &'static str,
    columns: &'static [Column],
    items: &'a [Value],
}

impl Table<'_> {
    pub(super) fn list_headers(&self) -> Vec<String> {
        self.columns.iter().map(|it| it.0.to_owned()).collect()
    }

    pub(super) fn iter_rows(&self) -> impl Iterator<Item = Vec<String>> {
        let format_row = |item| self.columns.iter().map(|it| it.1(item)).collect();
        self.items.iter().map(format_row)
    }
}

/// Returns the tables that have a row.
pub(super) fn iter_tables(report: &Value) -> impl Iterator<Item = Table<'_>> {
    let tables = TABLES.into_iter().map(|(key, title, columns)| Table {
        title,
        columns,
        items: get_items(&report[key]),
    });
    tables.filter(|table| !table.items.is_empty())
}

pub(super) fn describe_scope(report: &Value) -> String {
    let since = match &report["since_unix_ms"] {
        since if since == 0 => "the start of the records".to_owned(),
        since => format_time(since),
    };
    let prefix = Some(format_text(&report["prefix"])).filter(|it| !it.is_empty());
    let prefix = prefix.map(|it| format!(" for {it}")).unwrap_or_default();
    let until = format_time(&report["until_unix_ms"]);
    format!("Report{prefix} from {since} to {until}")
}

/// Returns the report's totals, and what it lacks, as sentences.
pub(super) fn list_findings(report: &Value) -> Vec<String> {
    let (total, count) = (&report["total"], get_count(&report["incident_count"]));
    let mut sentences = Vec::new();
    if !report["rule"].is_null() {
        let is_empty = get_items(&report["rules"]).is_empty();
        let id = format_text(&report["rule"]);
        sentences.extend(is_empty.then(|| format!("No packet of rule {id} is on record.")));
    } else if count == 0 {
        sentences.push("No incident is on record.".to_owned());
    } else {
        let [dropped, passed, would_drop] = [DROPPED, PASSED, WOULD_DROP].map(|it| it.1(total));
        let plural = if count == 1 { "" } else { "s" };
        sentences.push(format!(
            "{count} incident{plural}: {dropped} packets were dropped, and {passed} packets of the floods passed."
        ));
        sentences.extend((total["would_drop_packets"] != 0).then(|| {
            format!("Rules that were not enforced would have dropped {would_drop} of those.")
        }));
    }
    let listed_count = get_items(&report["incidents"]).len() as u64;
    sentences
        .extend((listed_count < count).then(|| format!("The latest {listed_count} are listed.")));
    sentences.extend(get_items(&report["warnings"]).iter().map(format_text));
    sentences
}

/// The incidents' rates over time.
pub(super) struct Series {
    /// The start and the end, as text.
    pub(super) times: [String; 2],
    interval: String,
    /// The name and the packets per second of each line.
    rates: [(&'static str, Vec<f64>); 3],
}

impl Series {
    pub(super) fn from_report(report: &Value) -> Option<Self> {
        let series = &report["series"];
        let (start_ms, interval_ms) = (
            series["start_unix_ms"].as_u64()?,
            series["interval_ms"].as_u64()?,
        );
        let list_rates = |key: &str| -> Vec<_> {
            let convert_count = |count| get_count(count) as f64 * 1e3 / interval_ms as f64;
            get_items(&series[key]).iter().map(convert_count).collect()
        };
        let rates = [
            ("dropped", list_rates("dropped_packets")),
            ("passed", list_rates("passed_packets")),
            ("would drop", list_rates("would_drop_packets")),
        ];
        let end_ms = start_ms.saturating_add(interval_ms.saturating_mul(rates[0].1.len() as u64));
        let series = Self {
            times: [start_ms, end_ms].map(|unix_ms| format_time(&unix_ms.into())),
            interval: format_millis(&series["interval_ms"]),
            rates,
        };
        (series.find_max_pps() > 0.0).then_some(series)
    }

    pub(super) fn find_max_pps(&self) -> f64 {
        find_max(&self.rates.each_ref().map(|(_, rates)| find_max(rates)))
    }

    /// Returns the lines that are not always zero.
    pub(super) fn iter_lines(&self) -> impl Iterator<Item = &(&'static str, Vec<f64>)> {
        (self.rates.iter()).filter(|(_, rates)| find_max(rates) > 0.0)
    }

    pub(super) fn describe_interval(&self) -> String {
        let ([start, end], interval) = (&self.times, &self.interval);
        format!("Packets per second from {start} to {end}, averaged over {interval}")
    }
}
