//! The JSON file of `rule export` and `rule import`.

use anyhow::{Context, Result, bail, ensure};
use flooddrop_core::{Match, RuleId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::format::get_remaining_time;
use crate::listing::Listing;

const FORMAT_VERSION: u32 = 1;

/// The keys of the API's `RULE` that create it again.
#[derive(Deserialize)]
pub(crate) struct ListedRule {
    pub(crate) id: RuleId,
    pub(crate) action: String,
    #[serde(rename = "match")]
    pub(crate) matcher: Match,
    pub(crate) pps: Option<u64>,
    pub(crate) expires_at_unix_ms: Option<u64>,
}

/// The API's `SPEC`.
#[derive(Serialize)]
pub(crate) struct Specification {
    action: String,
    #[serde(rename = "match")]
    matcher: Match,
    #[serde(skip_serializing_if = "Option::is_none")]
    pps: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    ttl_s: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    confirm_broad: bool,
}

impl From<ListedRule> for Specification {
    /// Keeps the remaining lifetime.
    fn from(rule: ListedRule) -> Self {
        let remaining = get_remaining_time(&rule.expires_at_unix_ms.into());
        Self {
            confirm_broad: rule.matcher.is_broad(),
            action: rule.action,
            matcher: rule.matcher,
            pps: rule.pps,
            ttl_s: remaining.map(|remaining| remaining.as_secs() + 1),
        }
    }
}

/// Formats one rule per line, so that exports diff well.
pub(crate) fn format_rule_file(rules: &Listing) -> Result<String> {
    let format_line = |rule: Result<ListedRule>| {
        Ok(format!(
            "\n  {}",
            serde_json::to_string(&Specification::from(rule?))?
        ))
    };
    let lines: Vec<_> = rules.iter_items().map(format_line).collect::<Result<_>>()?;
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
            Some(_) => ListedRule::deserialize(entry)
                .map(|rule| json!(Specification::from(rule)))
                .with_context(|| format!("rules[{index}]")),
            None => Ok(entry),
        }
    };
    entries.into_iter().enumerate().map(convert_entry).collect()
}
