//! `top`: the heaviest traffic, measured on request.

use std::time::{Duration, Instant};

use anyhow::Result;
use console::Term;
use flooddrop_core::convert_to_millis;
use flooddrop_inspect::top::Dimension;
use serde_json::{Value, json};

use super::Session;
use super::inspection_scope::InspectionScope;
use crate::arguments::parse_duration;
use crate::format::{format_bit_rate, format_field_value, format_quantity, format_text, get_items};
use crate::output::align_rows;
use crate::query::QueryParameters;

/// The shortest time between two requests of the live view.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Each of the fleet's servers answers a request.
const FLEET_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct TopCommand {
    #[command(flatten)]
    scope: InspectionScope,
    #[expect(clippy::doc_markdown, reason = "clap prints the text as it is")]
    /// Header fields, src_prefix or dns_name [default: dst_addr,protocol,dst_port]
    #[arg(long, value_name = "FIELD[,FIELD]", value_delimiter = ',')]
    by: Option<Vec<Dimension>>,
    /// The number of rows, up to 200 [default: 20]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// How long each measurement takes, up to 10s [default: 1s]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    duration: Option<Duration>,
}

impl TopCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        let mut body = self.scope.build_body()?;
        (body["by"], body["limit"]) = (json!(self.by), json!(self.limit));
        body["duration_ms"] = json!(self.duration.map(convert_to_millis));
        let fetch_reply =
            || (session.client).post_query("/v1/top", &QueryParameters::default(), &body);
        let format_reply = |reply: &Value| format_top(reply, &self.scope.describe_servers());
        let (terminal, mut requested_at) = (Term::stdout(), Instant::now());
        let reply = fetch_reply()?;
        if session.output.json || !terminal.is_term() {
            return session.output.print_result(&reply, format_reply);
        }
        let interval = if body["all_sites"] == true {
            FLEET_REFRESH_INTERVAL
        } else {
            REFRESH_INTERVAL
        };
        let mut text = format_reply(&reply);
        loop {
            draw_screen(&terminal, &text)?;
            std::thread::sleep(interval.saturating_sub(requested_at.elapsed()));
            requested_at = Instant::now();
            // The view outlives a restart of the agent, and shows no old rates meanwhile.
            text = fetch_reply().map_or_else(|error| format!("{error:#}"), |it| format_reply(&it));
        }
    }
}

/// Replaces the screen with as much of `text` as fits.
fn draw_screen(terminal: &Term, text: &str) -> Result<()> {
    let (height, width) = terminal.size();
    let mut free_row_count = usize::from(height).saturating_sub(1);
    let fits_screen = |line: &&str| {
        let row_count = line.len().div_ceil(width.max(1).into()).max(1);
        let rest = free_row_count.checked_sub(row_count);
        free_row_count = rest.unwrap_or_default();
        rest.is_some()
    };
    let lines: Vec<_> = text.lines().take_while(fits_screen).collect();
    terminal.clear_screen()?;
    Ok(terminal.write_line(&lines.join("\n"))?)
}

fn format_top(reply: &Value, servers: &str) -> String {
    let total = &reply["total"];
    let mut lines = vec![format!(
        "Matching traffic at {servers}: {} pps and {}, of which {} pps are dropped.",
        format_quantity(&total["pps"]),
        format_bit_rate(&total["bps"]),
        format_quantity(&total["dropped_pps"]),
    )];
    lines.extend(get_items(&reply["warnings"]).iter().map(format_text));
    let rows = get_items(&reply["rows"]);
    let Some(first_key) = rows.first().and_then(|row| row["key"].as_object()) else {
        lines.push("No packet has this key, or none arrived.".to_owned());
        return lines.join("\n");
    };
    let names = || first_key.keys();
    let header = ["PPS", "BIT/S", "DROPPED PPS"]
        .map(str::to_owned)
        .into_iter();
    let header = header.chain(names().map(|name| format_text(&name.to_uppercase().into())));
    let format_row = |row: &Value| {
        let rates = ["pps", "bps", "dropped_pps"].map(|key| format_quantity(&row[key]));
        let values = names().map(|name| match &row["key"][name] {
            Value::Null => "-".to_owned(),
            value => format_field_value(name, value),
        });
        rates.into_iter().chain(values).collect::<Vec<_>>()
    };
    let table = std::iter::once(header.collect()).chain(rows.iter().map(format_row));
    format!("{}\n\n{}", lines.join("\n"), align_rows(table))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_of_a_faulty_agent_do_not_reach_the_terminal() {
        let text = "a\u{1b}[2J\u{9b}\r\u{7}";
        let rows = [json!({"key": {text: text, "dst_port": null}, "pps": 2500})];
        let output = format_top(&json!({"rows": rows, "warnings": [text]}), "this server");
        assert!(!output.replace('\n', "").contains(char::is_control));
        assert!(
            output.contains("2.50k") && output.ends_with('-'),
            "{output}"
        );
    }
}
