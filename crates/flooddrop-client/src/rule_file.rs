//! A rule as requests and files have it, and the JSON file of `rule export` and `rule import`.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flooddrop_core::number::{check_count_literals, deserialize_optional_count};
use flooddrop_core::{Connection, Match, Mode, RuleId, protocol};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::Number;
use serde_json::value::RawValue;

use crate::address_list::is_address;
use crate::format::{format_duration, get_remaining_time};

const FORMAT_VERSION: u32 = 1;
/// The inventory manages this feed, so files leave it out.
const CONTROL_FEED: &str = "control";
pub(crate) const ONE_WAY_FLOW_NOTE: &str = "The kernel filter spares each UDP flow that has passed for over 3 s, unless its port is closed. To match such a flow too, omit `connection`.";

/// A site's name may consist of digits, so only the JSON type tells it from a number.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected the name or the number of a site")]
pub(crate) enum SiteReference {
    Number(u16),
    Name(String),
}

impl std::fmt::Display for SiteReference {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Number(number) => number.fmt(formatter),
            Self::Name(name) => name.fmt(formatter),
        }
    }
}

/// An empty list would be sent as an omitted one, which means every site.
fn deserialize_sites<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<SiteReference>, D::Error> {
    let sites = Vec::deserialize(deserializer)?;
    if sites.is_empty() {
        return Err(serde::de::Error::custom(
            "sites is empty; omit it for a rule at every site",
        ));
    }
    Ok(sites)
}

/// The keys of the API's `RULE` that create it again.
#[derive(Deserialize)]
pub(crate) struct ListedRule {
    pub(crate) id: RuleId,
    pub(crate) action: String,
    #[serde(rename = "match")]
    pub(crate) matcher: Match,
    pub(crate) pps: Option<u64>,
    #[serde(default)]
    per_source: bool,
    pub(crate) expires_at_unix_ms: Option<u64>,
    pub(crate) version: Option<u32>,
    ttl_s: Option<IgnoredAny>,
    mode: Option<IgnoredAny>,
    rule_mode: Option<Mode>,
    #[serde(default)]
    sites: Vec<SiteReference>,
    pub(crate) feed: Option<String>,
}

impl ListedRule {
    pub(crate) fn is_from_inventory(&self) -> bool {
        self.feed.as_deref() == Some(CONTROL_FEED)
    }
}

/// The API's `SPEC`.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RuleSpecification {
    pub(crate) action: Option<String>,
    #[serde(rename = "match")]
    pub(crate) matcher: Match,
    #[serde(
        default,
        deserialize_with = "deserialize_optional_count",
        skip_serializing_if = "Option::is_none"
    )]
    pub(crate) pps: Option<u64>,
    /// An update of a limit per source must give it, even as false.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) per_source: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) ttl_s: Option<Number>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) confirm_broad: bool,
    /// Set for an IPv4-mapped address that release 0.2.0 has saved. Files do not have it.
    #[serde(skip_deserializing, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) confirm_mapped: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) mode: Option<Mode>,
    #[serde(
        default,
        deserialize_with = "deserialize_sites",
        skip_serializing_if = "Vec::is_empty"
    )]
    pub(crate) sites: Vec<SiteReference>,
    /// Only in an import.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) feed: Option<String>,
    /// The time from which `ttl_s` was computed.
    #[serde(skip)]
    pub(crate) listed_expiry_unix_ms: Option<u64>,
}

impl From<Match> for RuleSpecification {
    fn from(matcher: Match) -> Self {
        Self {
            matcher,
            ..Self::default()
        }
    }
}

impl From<ListedRule> for RuleSpecification {
    /// Keeps the remaining lifetime.
    fn from(rule: ListedRule) -> Self {
        let remaining = get_remaining_time(&rule.expires_at_unix_ms.into());
        Self {
            confirm_broad: rule.matcher.is_broad(),
            confirm_mapped: rule.matcher.refuse_mapped_addresses().is_err(),
            action: Some(rule.action),
            matcher: rule.matcher,
            pps: rule.pps,
            per_source: rule.per_source.then_some(true),
            ttl_s: remaining.map(|remaining| (remaining.as_secs() + 1).into()),
            mode: rule.rule_mode,
            sites: rule.sites,
            feed: rule.feed,
            listed_expiry_unix_ms: rule.expires_at_unix_ms,
        }
    }
}

impl RuleSpecification {
    pub(crate) fn has_expired(&self) -> bool {
        get_remaining_time(&self.listed_expiry_unix_ms.into()) == Some(Duration::ZERO)
    }

    /// Returns whether [`ONE_WAY_FLOW_NOTE`] applies. Samples do not show the age of a flow.
    pub(crate) fn spares_one_way_flows(&self) -> bool {
        self.action.as_deref() != Some("allow")
            && self
                .matcher
                .iter_protocols()
                .any(|number| number == protocol::UDP)
            && self.matcher.connection.is_some_and(|states| {
                !states.contains(Connection::Established)
                    && states
                        .iter_states()
                        .any(|state| state != Connection::Closed)
            })
    }

    /// Says in words how the rule was understood.
    pub(crate) fn format_summary(&self) -> String {
        let ttl = self
            .ttl_s
            .as_ref()
            .and_then(|seconds| Duration::try_from_secs_f64(seconds.as_f64()?).ok());
        let sites: Vec<_> = self.sites.iter().map(ToString::to_string).collect();
        let parts = [
            Some(format!(
                "{} {}",
                self.action.as_deref().unwrap_or_default(),
                self.matcher
            )),
            self.pps.map(|pps| {
                let source = if self.per_source == Some(true) {
                    "source and "
                } else {
                    ""
                };
                format!("to {pps} pps per {source}server")
            }),
            (self.mode == Some(Mode::Observe)).then(|| "only counting".to_owned()),
            (!sites.is_empty()).then(|| format!("only at {}", sites.join(" and "))),
            Some(ttl.map_or("with no expiry".to_owned(), |ttl| {
                format!("for {}", format_duration(ttl))
            })),
        ];
        parts.into_iter().flatten().collect::<Vec<_>>().join(", ")
    }
}

/// Formats one rule per line, so that exports diff well.
pub(crate) fn format_rule_file(rules: Vec<ListedRule>) -> Result<Vec<u8>> {
    let mut file =
        format!("{{\"format_version\": {FORMAT_VERSION}, \"confirm_broad\": true, \"rules\": [")
            .into_bytes();
    for (index, rule) in rules.into_iter().enumerate() {
        file.extend(if index == 0 { "\n" } else { ",\n" }.bytes());
        let specification = RuleSpecification {
            confirm_mapped: false,
            ..rule.into()
        };
        serde_json::to_writer(&mut file, &specification)?;
    }
    file.extend(b"\n]}\n");
    Ok(file)
}

/// Returns whether `text` is JSON that holds rules, and not an address list.
pub(crate) fn is_rule_file(text: &str) -> bool {
    // JSON after a comment gets the error of the JSON parser, and not that of a table.
    text.lines()
        .any(|line| line.trim_start().starts_with(['{', '[']))
        && ["\"rules\"", "\"match\""]
            .iter()
            .any(|key| text.contains(key))
}

#[derive(Deserialize)]
struct RuleFile<'a> {
    format_version: Option<u32>,
    /// An export sets this, since the breadth of its rules was accepted when they were saved.
    #[serde(default)]
    confirm_broad: bool,
    #[serde(borrow)]
    rules: Vec<&'a RawValue>,
}

/// Refuses a key beside `rules` that sets a property of the rules, or that holds further entries.
fn check_other_keys(text: &str) -> Result<()> {
    const PROPERTY_WORDS: [&str; 8] = [
        "action",
        "match",
        "pps",
        "per_source",
        "ttl",
        "mode",
        "site",
        "feed",
    ];
    let values: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
    for (key, value) in &values {
        let (name, value) = (key.to_lowercase(), value.get());
        let is_property = PROPERTY_WORDS
            .iter()
            .any(|word| name.starts_with(word) || name.ends_with(word));
        ensure!(
            (key.as_str(), value) != ("dry_run", "true"),
            "the key \"dry_run\" would be ignored; remove it, and give --dry-run"
        );
        ensure!(
            key == "rules"
                || !(is_property
                    || value.starts_with(['[', '{'])
                        && value
                            .split('"')
                            .any(|text| text == "match" || is_address(text))),
            "the key {key:?} beside \"rules\" would be ignored; move its content into the rules, or remove it"
        );
    }
    Ok(())
}

/// Returns the requests in an export, in the output of `rule list --json`, or in a bare array.
/// They include a listing's expired rules, so that their positions do not depend on the time.
pub(crate) fn parse_rule_file(text: &str) -> Result<Vec<RuleSpecification>> {
    check_count_literals(text)?;
    let (entries, confirm_broad, is_export) = if text.trim_start().starts_with('[') {
        (serde_json::from_str(text)?, false, false)
    } else {
        let file: RuleFile = serde_json::from_str(text)?;
        let version = file.format_version.unwrap_or(FORMAT_VERSION);
        ensure!(
            version == FORMAT_VERSION,
            "format_version is {version}, but this release reads {FORMAT_VERSION}"
        );
        check_other_keys(text)?;
        (
            file.rules,
            file.confirm_broad,
            file.format_version.is_some(),
        )
    };
    let (mut specifications, mut listed_matches) =
        (Vec::with_capacity(entries.len()), HashSet::new());
    for (index, entry) in entries.into_iter().map(RawValue::get).enumerate() {
        let locate_entry = || format!("rules[{index}]");
        ensure!(entry.starts_with('{'), "rules[{index}] is not an object");
        let specification = serde_json::from_str(entry);
        if specification.is_ok() || !entry.contains("\"id\"") {
            let mut specification: RuleSpecification = specification.with_context(locate_entry)?;
            // Release 0.2.0 saved IPv4-mapped addresses, and its exports confirm nothing.
            match specification.matcher.refuse_mapped_addresses() {
                Err(_) if is_export => specification.confirm_mapped = true,
                result => result.with_context(locate_entry)?,
            }
            specification.confirm_broad |= confirm_broad;
            specifications.push(specification);
            continue;
        }
        let rule: ListedRule = serde_json::from_str(entry).with_context(locate_entry)?;
        ensure!(
            rule.ttl_s.is_none() && (rule.version.is_some() || rule.mode.is_none()),
            "rules[{index}] has an id, so its ttl_s or mode would be ignored; remove the id"
        );
        // A listing has its global rules first. A local rule with the same match is the same rule.
        let is_local_copy = !listed_matches.insert(rule.matcher.clone()) && rule.id.is_local();
        if !is_local_copy && !rule.is_from_inventory() {
            let was_saved = rule.version.is_some();
            let mut specification = RuleSpecification::from(rule);
            specification.confirm_broad |= was_saved;
            specifications.push(specification);
        }
    }
    Ok(specifications)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_listing_imports_without_expired_rules_and_local_copies() {
        let rules = [
            ("g1", 1, None),
            ("g2", 2, Some(1000)),
            ("l1", 1, None),
            ("l2", 3, None),
        ]
        .map(|(id, host, expiry)| {
            let matcher = json!({"dst_addr": format!("192.0.2.{host}")});
            json!({"id": id, "action": "drop", "match": matcher, "expires_at_unix_ms": expiry})
        });
        let specifications = parse_rule_file(&json!({"rules": rules}).to_string()).unwrap();
        let matches: Vec<_> = specifications
            .iter()
            .filter(|entry| !entry.has_expired())
            .map(|entry| entry.matcher.to_string())
            .collect();
        assert_eq!(matches, ["dst_addr=192.0.2.1", "dst_addr=192.0.2.3"]);
    }

    #[test]
    fn a_key_beside_the_rules_is_refused_unless_it_is_a_note() {
        let parse_with = |pair: &str| {
            parse_rule_file(&format!(
                r#"{{{pair}, "rules": [{{"match": {{"src_addr": "192.0.2.1"}}}}]}}"#
            ))
        };
        for pair in [
            r#""action": "allow""#,
            r#""ttl_s": 60"#,
            r#""dry_run": true"#,
            r#""except": ["192.0.2.1"]"#,
        ] {
            let error = parse_with(pair).err().expect(pair);
            assert!(error.to_string().contains("would be ignored"), "{error}");
        }
        assert_eq!(
            parse_with(r#""comment": "from 192.0.2.9""#).unwrap().len(),
            1
        );
    }

    #[test]
    fn a_repeated_key_is_an_error() {
        for text in [
            r#"[{"match": {"src_port": 1, "src_port": 2}}]"#,
            r#"[{"action": "allow", "action": "drop", "match": {}}]"#,
            r#"{"rules": [], "rules": []}"#,
        ] {
            let error = parse_rule_file(text).err().unwrap();
            assert!(format!("{error:#}").contains("duplicate"), "{error:#}");
        }
    }
}
