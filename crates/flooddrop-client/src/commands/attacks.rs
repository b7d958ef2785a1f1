//! `attacks`: ongoing and recent attacks, and their evidence.

use std::path::PathBuf;

use anyhow::{Context, Result};
use flooddrop_core::Prefix;
use serde_json::Value;

use super::Session;
use crate::arguments::{IntervalOptions, parse_path_segment};
use crate::format::{
    format_bit_rate, format_fields, format_millis, format_quantity, format_text, format_time,
    get_count, get_items, join_items, list_evidence_properties,
};
use crate::output::{format_properties, format_table};
use crate::query::QueryParameters;

const PCAP_NOTE: &str = "note: the packets are rebuilt from samples. Only their addresses, protocol, ports or ICMP type, length, TTL, TCP flags and window, fragment state and first 4 payload bytes are real. `flooddrop capture` has real bytes.";

#[derive(Debug, clap::Args)]
pub(super) struct AttacksCommand {
    /// The attack to show
    #[arg(value_parser = parse_path_segment, conflicts_with_all = ["site", "active", "address", "since", "until", "limit"])]
    id: Option<String>,
    /// Write a pcap file of packets rebuilt from the sampled header fields. `capture` has real bytes
    #[arg(long, value_name = "FILE", requires = "id")]
    pcap: Option<PathBuf>,
    /// Only this site, and all of its attacks
    #[arg(long)]
    site: Option<String>,
    /// Only ongoing attacks
    #[arg(long)]
    active: bool,
    /// Search every site's history for attacks on this address or prefix
    #[arg(long)]
    address: Option<Prefix>,
    #[command(flatten)]
    interval: IntervalOptions,
    /// At most this many attacks
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
}

impl AttacksCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        let Some(id) = self.id else {
            let query = self
                .interval
                .build_query()
                .with_optional("site", self.site)
                .with_optional("active", self.active.then_some(true))
                .with_optional("address", self.address)
                .with_optional("limit", self.limit);
            return session.output.print_result(
                &session.client.query_json("/v1/attacks", &query)?,
                format_attack_list,
            );
        };
        if let Some(path) = self.pcap {
            let response = session.client.get_response(
                &format!("/v1/attacks/{id}/pcap"),
                &QueryParameters::default(),
            )?;
            std::fs::write(&path, response.body()).with_context(|| path.display().to_string())?;
            eprintln!("{PCAP_NOTE}");
        }
        session.output.print_result(
            &session.client.get_json(&format!("/v1/attacks/{id}"))?,
            format_attack_details,
        )
    }
}

pub(super) fn format_attack_list(reply: &Value) -> String {
    let attacks = get_items(&reply["attacks"]);
    let sites = join_items(&reply["unreachable_sites"], ", ", format_text);
    let incomplete_sites = get_items(&reply["incomplete_sites"]);
    let mut lines = vec![match attacks {
        [] if !incomplete_sites.is_empty() => "No attack is on record.".to_owned(),
        [] if sites.is_empty() => "No attacks.".to_owned(),
        [] => "No attacks at the reachable sites.".to_owned(),
        _ => format_attack_table(attacks),
    }];
    let listed_count = attacks
        .iter()
        .filter(|attack| attack["active"] == true)
        .count();
    let active_count = get_count(&reply["active_count"]);
    if let omitted_count @ 1.. = active_count.saturating_sub(listed_count as u64) {
        lines.push(format!(
            "{omitted_count} more ongoing: flooddrop attacks --limit COUNT, or --site SITE."
        ));
    } else if reply["is_truncated"] == true {
        lines.push("Older attacks follow: raise --limit.".to_owned());
    }
    let start_key = "complete_since_unix_ms";
    if let Some(latest) = incomplete_sites
        .iter()
        .max_by_key(|site| site[start_key].as_u64())
    {
        let others = match incomplete_sites.len() - 1 {
            0 => String::new(),
            count => format!(", and those of {count} more also start inside the searched interval"),
        };
        lines.push(format!(
            "This answer is incomplete: the records of site {} start at {}{others}.",
            format_text(&latest["name"]),
            format_time(&latest[start_key])
        ));
    }
    if !sites.is_empty() {
        lines.push(format!("These sites did not answer: {sites}"));
    }
    lines.join("\n")
}

/// Formats the reply of `/v1/fleet/victims`.
pub(super) fn format_victim_table(victims: &[Value]) -> String {
    let rows = victims.iter().map(|victim| {
        let (status, site_count) = (
            format_text(&victim["status"]),
            get_items(&victim["sites"]).len(),
        );
        [
            format_text(&victim["victim"]),
            match get_items(&victim["status_sites"]).len() {
                count if count < site_count => format!("{status} at {count} of {site_count} sites"),
                _ => status,
            },
            site_count.to_string(),
            format_quantity(&victim["excess_pps"]),
            format_quantity(&victim["passed_pps"]),
            format_quantity(&victim["dropped_pps"]),
        ]
    });
    format_table(
        [
            "VICTIM",
            "STATE",
            "SITES",
            "EXCESS PPS",
            "PASSED PPS",
            "DROPPED PPS",
        ],
        rows,
    )
}

fn format_attack_state(attack: &Value) -> String {
    format!(
        "{}, {}",
        if attack["active"] == true {
            "ongoing"
        } else {
            "ended"
        },
        format_text(&attack["status"])
    )
}

fn format_attack_site(attack: &Value) -> String {
    format_text(attack.get("site_name").unwrap_or(&attack["site"]))
}

fn format_attack_table(attacks: &[Value]) -> String {
    let rows = attacks.iter().map(|attack| {
        [
            format_text(&attack["id"]),
            format_attack_site(attack),
            format_text(&attack["victim"]),
            format_quantity(&attack["peak_pps"]),
            format_quantity(&attack["dropped_packets"]),
            format_quantity(&attack["passed_packets"]),
            format_time(&attack["started_at_unix_ms"]),
            format_millis(&attack["duration_ms"]),
            format_attack_state(attack),
        ]
    });
    format_table(
        [
            "ATTACK", "SITE", "VICTIM", "PEAK PPS", "DROPPED", "PASSED", "STARTED", "DURATION",
            "STATE",
        ],
        rows,
    )
}

fn format_attack_details(attack: &Value) -> String {
    let properties = [
        ("Attack", format_text(&attack["id"])),
        ("Site", format_attack_site(attack)),
        ("Victim", format_text(&attack["victim"])),
        ("State", format_attack_state(attack)),
        ("Reason", format_text(&attack["status_reason"])),
        ("Started", format_time(&attack["started_at_unix_ms"])),
        ("Duration", format_millis(&attack["duration_ms"])),
        (
            "Peak",
            match attack.get("peak_pps") {
                Some(Value::Null) => String::new(),
                _ => format!(
                    "{} pps, {} above the baseline",
                    format_quantity(&attack["peak_pps"]),
                    format_bit_rate(&attack["peak_bps"])
                ),
            },
        ),
        (
            "Matches",
            join_items(&attack["matches"], "\n", format_fields),
        ),
        (
            "Packets dropped",
            format_quantity(&attack["dropped_packets"]),
        ),
        ("Packets passed", format_passed_packets(attack)),
        (
            "Packets lost",
            format_nonzero_count(&attack["lost_packets"], "before the filter"),
        ),
        (
            "Packets shed",
            format_nonzero_count(&attack["shed_packets"], "of those that no rule dropped"),
        ),
        (
            "Missing evidence",
            join_items(&attack["missing_evidence"], "\n", format_text),
        ),
        (
            "Suggested rule",
            format_suggested_rule(&attack["suggested_match"]),
        ),
    ];
    let mut evidence = list_evidence_properties(&attack["evidence"]);
    if get_items(&attack["matches"]).is_empty() {
        // These describe a match.
        evidence.retain(|(name, _)| !["Samples", "Collateral"].contains(name));
    }
    format_properties(properties.into_iter().chain(evidence))
}

fn format_nonzero_count(count: &Value, suffix: &str) -> String {
    match get_count(count) {
        0 => String::new(),
        _ => format!("{} {suffix}", format_quantity(count)),
    }
}

fn format_passed_packets(attack: &Value) -> String {
    let passed = format_nonzero_count(&attack["passed_packets"], "above the baseline");
    match format_nonzero_count(&attack["observed_packets"], "would have been dropped") {
        observed if observed.is_empty() => passed,
        observed => format!("{passed}, of which {observed}"),
    }
}

fn format_suggested_rule(matcher: &Value) -> String {
    if matcher.is_null() {
        return String::new();
    }
    format!(
        "flooddrop rule add {} --ttl 10m\nIt may drop legitimate traffic: try it with --dry-run first",
        format_fields(matcher)
    )
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_status_of_only_some_sites_has_their_count() {
        let victim = json!({"status": "observed", "sites": [0, 1], "status_sites": [1]});
        assert!(format_victim_table(&[victim]).contains("observed at 1 of 2 sites"));
    }

    #[test]
    fn incomplete_records_are_not_reported_as_no_attacks() {
        let sites = json!([{"name": "ams", "complete_since_unix_ms": 1000}]);
        assert_eq!(
            format_attack_list(&json!({"attacks": [], "incomplete_sites": sites})),
            "No attack is on record.\n\
             This answer is incomplete: the records of site ams start at 1970-01-01T00:00:01Z."
        );
    }

    #[test]
    fn figures_of_an_attack_name_what_they_count() {
        let text = format_attack_details(&json!({
            "matches": [{"dst_addr": "192.0.2.1"}],
            "evidence": {"sample_count": 39, "baseline_sample_count": 3723},
        }));
        for expected in [
            "above the baseline",
            "at detection",
            "service's 39",
            "site's 3723",
        ] {
            assert!(text.contains(expected), "{text}");
        }
    }

    #[test]
    fn attack_without_a_match_shows_a_suggestion_and_no_match_figures() {
        let text = format_attack_details(&json!({
            "evidence": {"sample_count": 9, "matched_sample_count": 9},
            "missing_evidence": ["its senders behave as clients"],
            "suggested_match": {"dst_addr": "192.0.2.1"},
        }));
        assert!(text.contains("behave as clients") && text.contains("rule add dst_addr=192.0.2.1"));
        assert!(!text.contains("9 of 9"), "{text}");
    }
}
