//! Formats the API's JSON values for people. An absent value formats as the empty string.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use flooddrop_core::number::format_count;
use serde_json::Value;

pub(crate) fn get_items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

pub(crate) fn get_count(value: &Value) -> u64 {
    value.as_u64().unwrap_or(0)
}

pub(crate) fn join_items(
    value: &Value,
    separator: &str,
    format: impl Fn(&Value) -> String,
) -> String {
    get_items(value)
        .iter()
        .map(format)
        .collect::<Vec<_>>()
        .join(separator)
}

/// Replaces control characters, so that another user's text cannot command the terminal.
pub(crate) fn format_text(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.replace(char::is_control, "\u{fffd}"),
        other => format_text(&other.to_string().into()),
    }
}

pub(crate) fn format_quantity(value: &Value) -> String {
    value.as_f64().map(format_count).unwrap_or_default()
}

pub(crate) fn format_bit_rate(bps: &Value) -> String {
    format!("{}bit/s", format_quantity(bps))
}

/// Returns whether the server that reports `status` has changes that the log has lost.
pub(crate) fn is_diverged(status: &Value) -> bool {
    let mut alerts = get_items(&status["alerts"]).iter();
    alerts.any(|alert| alert["code"] == "log_diverged")
}

pub(crate) fn format_field_value(name: &str, value: &Value) -> String {
    match value.as_u64() {
        Some(bytes) if name == "payload_prefix" => format!("{bytes:#010x}"),
        _ => format_text(value),
    }
}

/// Formats a match or a header as the `FIELD=VALUE` terms that the commands accept.
pub(crate) fn format_fields(fields: &Value) -> String {
    let Some(fields) = fields.as_object() else {
        return String::new();
    };
    let mut terms = String::new();
    for (name, value) in fields {
        terms.extend([" ", name, "=", &format_field_value(name, value)]);
    }
    terms.strip_prefix(' ').unwrap_or("any").to_owned()
}

pub(crate) fn format_action(action: &Value, pps: &Value, per_source: &Value) -> String {
    match pps {
        Value::Null => format_text(action),
        pps if per_source == true => format!("limit {} pps per source", format_quantity(pps)),
        pps => format!("limit {} pps", format_quantity(pps)),
    }
}

/// Only a named token proves a name. With the fleet's shared token, the client merely claims one.
pub(crate) fn format_user(author: &Value) -> String {
    match (format_text(&author["token"]), format_text(&author["user"])) {
        (token, user) if token.is_empty() && !user.is_empty() => format!("{user} (unverified)"),
        (token, _) => token,
    }
}

pub(crate) fn convert_unix_ms(unix_ms: &Value) -> Option<SystemTime> {
    /// RFC 3339 ends with the year 9999.
    const MAX_UNIX_MS: u64 = 253_402_300_799_000;
    Some(UNIX_EPOCH + Duration::from_millis(unix_ms.as_u64()?.min(MAX_UNIX_MS)))
}

pub(crate) fn format_time(unix_ms: &Value) -> String {
    convert_unix_ms(unix_ms)
        .map(|time| humantime::format_rfc3339_seconds(time).to_string())
        .unwrap_or_default()
}

/// Formats the two largest units of `duration`. The largest unit is a day.
pub(crate) fn format_duration(duration: Duration) -> String {
    let seconds = duration.as_secs();
    if seconds == 0 {
        return "0s".to_owned();
    }
    [
        (seconds / 86_400, "d"),
        (seconds / 3600 % 24, "h"),
        (seconds / 60 % 60, "m"),
        (seconds % 60, "s"),
    ]
    .into_iter()
    .filter(|(count, _)| *count > 0)
    .take(2)
    .map(|(count, unit)| count.to_string() + unit)
    .collect()
}

pub(crate) fn format_millis(duration_ms: &Value) -> String {
    format_duration(Duration::from_millis(get_count(duration_ms)))
}

/// Returns the time until `expires_at_unix_ms`, unless that is null.
pub(crate) fn get_remaining_time(expires_at_unix_ms: &Value) -> Option<Duration> {
    Some(
        convert_unix_ms(expires_at_unix_ms)?
            .duration_since(crate::agent_clock::read_agent_time())
            .unwrap_or_default(),
    )
}

pub(crate) fn format_expiry(expires_at_unix_ms: &Value) -> String {
    get_remaining_time(expires_at_unix_ms).map_or("never".to_owned(), |remaining| {
        format!("in {}", format_duration(remaining))
    })
}

pub(crate) fn format_author(author: &Value) -> String {
    let mut parts = [format_user(author), format_text(&author["reason"])];
    // Otherwise the reason `alice: ticket` would read as a change with alice's token.
    if parts[0].is_empty() && !parts[1].is_empty() {
        "no user".clone_into(&mut parts[0]);
    }
    parts
        .into_iter()
        .filter(|part| !part.is_empty())
        .collect::<Vec<_>>()
        .join(": ")
}

/// Describes a rule on one line.
pub(crate) fn format_rule_line(rule: &Value) -> String {
    format!(
        "{} {}{}{} {}",
        format_text(&rule["id"]),
        format_action(&rule["action"], &rule["pps"], &rule["per_source"]),
        format_site_scope(&rule["sites"]),
        if rule["rule_mode"] == "observe" {
            " (only counting)"
        } else {
            ""
        },
        format_fields(&rule["match"])
    )
}

/// Returns the suffix for the action of a rule that applies only at `sites`.
pub(crate) fn format_site_scope(sites: &Value) -> String {
    match get_items(sites).len() {
        0 => String::new(),
        1 => " at 1 site".to_owned(),
        count => format!(" at {count} sites"),
    }
}

pub(crate) fn format_suppression(suppression: &Value) -> String {
    let id = format_text(&suppression["id"]);
    format!(
        "Detection ignores {} until {}, because {id} was withdrawn. `flooddrop suppression clear {id}` ends that.",
        format_fields(&suppression["match"]),
        format_time(&suppression["expires_at_unix_ms"])
    )
}

pub(crate) fn list_evidence_properties(evidence: &Value) -> Vec<(&'static str, String)> {
    if evidence.is_null() {
        return Vec::new();
    }
    let get_quantity = |key: &str| format_quantity(&evidence[key]);
    let collateral_percent = evidence["estimated_collateral_ppm"]
        .as_f64()
        .unwrap_or_default()
        / 1e4;
    let mut properties = vec![
        (
            "Traffic",
            format!(
                "{} pps, {} to {} at detection",
                get_quantity("rate_pps"),
                format_bit_rate(&evidence["rate_bps"]),
                format_text(&evidence["victim"])
            ),
        ),
        (
            "Baseline",
            format!(
                "{} pps, with a threshold of {} pps above it",
                get_quantity("baseline_pps"),
                get_quantity("threshold_pps")
            ),
        ),
        (
            "Samples",
            format!(
                "{} of the attacked service's {} match; before the flood, {} of the site's {}",
                evidence["matched_sample_count"],
                evidence["sample_count"],
                evidence["matched_baseline_sample_count"],
                evidence["baseline_sample_count"]
            ),
        ),
        (
            "Collateral",
            if (get_items(&evidence["factors"]).iter())
                .any(|factor| factor["name"] == "refuses_new_clients")
            {
                "every new client of this UDP service, until 3 s after the flood".to_owned()
            } else if evidence["baseline_sample_count"] == 0 {
                "unknown: the victim has no samples from before the flood".to_owned()
            } else {
                format!("{collateral_percent:.3}% of the victim's legitimate packets (estimated)")
            },
        ),
        (
            "Examples",
            join_items(&evidence["example_headers"], "\n", format_fields),
        ),
    ];
    // A token with prefixes does not get the rates of a victim that has other customers.
    if evidence.get("rate_pps").is_some_and(Value::is_null) {
        properties.retain(|(name, _)| !["Traffic", "Baseline"].contains(name));
    }
    properties
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rule_that_refuses_new_clients_does_not_show_a_collateral_of_zero() {
        let factors = [serde_json::json!({"name": "refuses_new_clients", "points": 0})];
        let evidence = serde_json::json!({"baseline_sample_count": 900, "factors": factors});
        let properties = list_evidence_properties(&evidence);
        let collateral = properties.iter().find(|(name, _)| *name == "Collateral");
        assert!(collateral.unwrap().1.starts_with("every new client"));
    }

    #[test]
    fn evidence_spells_a_bit_rate_as_the_webhook_does() {
        let evidence = serde_json::json!({"rate_pps": 2000, "rate_bps": 26_500_000});
        let (_, traffic) = &list_evidence_properties(&evidence)[0];
        assert!(traffic.contains(" 26.5Mbit/s "), "{traffic}");
    }
}
