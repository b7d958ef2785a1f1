//! The JSON file of `rule export` and `rule import`.

use anyhow::{Context, Result, bail, ensure};
use flooddrop_core::Match;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::format::get_remaining_time;
use crate::listing::Listing;

const FORMAT_VERSION: u32 = 1;

/// Converts the API's `RULE` to the request that creates it again, with its remaining lifetime.
pub(crate) fn build_specification(rule: &Value) -> Result<Value> {
    let mut specification = json!({"action": rule["action"], "match": rule["match"]});
    if !rule["pps"].is_null() {
        specification["pps"] = rule["pps"].clone();
    }
    if let Some(remaining) = get_remaining_time(rule) {
        specification["ttl_s"] = (remaining.as_secs() + 1).into();
    }
    if Match::deserialize(&rule["match"])?.is_broad() {
        specification["confirm_broad"] = true.into();
    }
    Ok(specification)
}

/// Formats one rule per line, so that exports diff well.
pub(crate) fn format_rule_file(rules: &Listing) -> Result<String> {
    let lines = rules.map_items(|rule| Ok(format!("\n  {}", build_specification(&rule)?)))?;
    Ok(format!(
        "{{\"format_version\": {FORMAT_VERSION}, \"rules\": [{}\n]}}\n",
        lines.join(",")
    ))
}

/// Returns the requests in an export, in the output of `rule list --json`, or in a bare array.
pub(crate) fn parse_rule_file(text: &str) -> Result<Vec<Value>> {
    let mut file: Value = serde_json::from_str(text)?;
    if let Some(version) = file.get("format_version") {
        ensure!(
            *version == FORMAT_VERSION,
            "format_version is {version}, but this release reads {FORMAT_VERSION}"
        );
    }
    let Value::Array(entries) = file.get_mut("rules").map(Value::take).unwrap_or(file) else {
        bail!("expected an array of rules, or an object with the key `rules`");
    };
    let convert_entry = |(index, entry): (usize, Value)| {
        ensure!(entry.is_object(), "rules[{index}] is not an object");
        match entry.get("id") {
            Some(_) => build_specification(&entry).with_context(|| format!("rules[{index}]")),
            None => Ok(entry),
        }
    };
    entries.into_iter().enumerate().map(convert_entry).collect()
}
