//! The difference between two policies, and whether it undoes a later change.

use std::collections::BTreeSet;
use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use flooddrop_config::compute_list_digest;
use flooddrop_core::{Mode, Policy, SiteId};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::Session;
use super::site_names::SiteNames;
use crate::agent_clock::read_agent_time;
use crate::format::{
    convert_unix_ms, format_author, format_fields, format_text, format_time, get_items, join_items,
};
use crate::listing::ListRequest;
use crate::output::format_table;
use crate::query::QueryParameters;

/// The most sites whose history is searched if that of the asked server has a gap.
const MAX_SEARCHED_SITES: usize = 3;

#[derive(Serialize)]
pub(super) struct SettingChange {
    key: String,
    from: Value,
    to: Value,
}

/// Validates `requested`, and returns the settings in which it differs from `current`.
pub(super) fn list_changes(current: &Value, requested: &Value) -> Result<Vec<SettingChange>> {
    let requested: Policy =
        serde_path_to_error::deserialize(requested).context("invalid policy")?;
    requested.validate()?;
    let (current, requested) = (
        json!(<Policy as Deserialize>::deserialize(current)?),
        json!(requested),
    );
    let keys: BTreeSet<_> = [&current, &requested]
        .into_iter()
        .filter_map(Value::as_object)
        .flat_map(Map::keys)
        .collect();
    let changed = keys
        .into_iter()
        .filter(|key| current[key] != requested[key]);
    Ok(changed
        .map(|key| SettingChange {
            key: key.clone(),
            from: current[key].clone(),
            to: requested[key].clone(),
        })
        .collect())
}

pub(super) fn apply_changes(mut policy: Value, changes: &[SettingChange]) -> Value {
    for change in changes {
        policy[&change.key] = change.to.clone();
    }
    remove_nulls(&policy)
}

/// Refuses a policy file that ends observe mode anywhere, or that restores a value which someone
/// has since replaced. Automation applies such files without looking.
pub(super) fn refuse_reversal(
    session: &Session,
    path: &Path,
    current: &Value,
    requested: &Value,
    changes: &[SettingChange],
) -> Result<()> {
    const REMEDY: &str = "update the file, or apply it with --force";
    if let Some(scope) = find_ended_observation(
        &<Policy as Deserialize>::deserialize(current)?,
        &<Policy as Deserialize>::deserialize(requested)?,
    ) {
        bail!("the file would change mode from observe to enforce for {scope}; {REMEDY}");
    }
    if changes.is_empty() {
        return Ok(());
    }
    let check_history = |entries: &[Value]| match find_undone_change(entries, changes) {
        Some(change) => bail!("the file would undo the change of {change}; {REMEDY}"),
        None => Ok(()),
    };
    let entries = fetch_policy_history(session, None)?;
    check_history(&entries)?;
    let is_gap = |entry: &Value| entry["type"] == "gap";
    let Some(gap) = entries.into_iter().find(is_gap) else {
        return Ok(());
    };
    let directory = session.client.get_json("/v1/directory")?;
    for site in get_items(&directory["sites"])
        .iter()
        .take(MAX_SEARCHED_SITES)
    {
        if let Ok(entries) = fetch_policy_history(session, site["name"].as_str()) {
            check_history(&entries)?;
            if !entries.is_empty() && !entries.iter().any(is_gap) {
                return Ok(());
            }
        }
    }
    let file_age = path.metadata()?.modified()?.elapsed().unwrap_or_default();
    ensure!(
        read_agent_time().checked_sub(file_age) > convert_unix_ms(&gap["time_unix_ms"]),
        "the file is older than a gap in the history, which ends at {}, so it may undo a change of {}; {REMEDY}",
        format_time(&gap["time_unix_ms"]),
        changes[0].key
    );
    Ok(())
}

fn fetch_policy_history(session: &Session, site: Option<&str>) -> Result<Vec<Value>> {
    let request = ListRequest {
        path: "/v1/history",
        query: QueryParameters::default()
            .with("category", "policy")
            .with_optional("site", site),
        items_key: "entries",
        limit: usize::MAX,
    };
    Ok(request.fetch_items(&session.client)?.items)
}

/// Describes a change in the history `entries`, which are newest first, that one of `changes` undoes.
fn find_undone_change(entries: &[Value], changes: &[SettingChange]) -> Option<String> {
    let versions: Vec<_> = entries
        .iter()
        .filter(|entry| entry["policy"].is_object())
        .collect();
    changes.iter().find_map(|SettingChange { key, to, .. }| {
        let digest = compute_list_digest(to);
        let index = versions
            .iter()
            .position(|version| match version["list_digests"].get(key) {
                Some(stored_digest) => *stored_digest == digest,
                // A key that a version omits is at its default, and `to` is null for such a key.
                None => version["policy"][key] == *to,
            })
            .or_else(|| find_undone_list_edit(&versions, key, to))?;
        let replacement = versions[..index]
            .last()
            .filter(|version| version["type"] == "policy");
        Some(replacement.map_or_else(
            || key.clone(),
            |version| {
                format!(
                    "{key} at {} ({})",
                    format_time(&version["time_unix_ms"]),
                    format_author(&version["author"])
                )
            },
        ))
    })
}

/// Returns the index of the version before the latest change of the list `key`, if `requested`
/// removes an element that this change added, or restores one that it removed.
fn find_undone_list_edit(versions: &[&Value], key: &str, requested: &Value) -> Option<usize> {
    let collect_identities = |list: &Value| -> HashSet<String> {
        let items = get_items(list).iter();
        items
            .map(|item| {
                item.get("site")
                    .or_else(|| item.get("prefix"))
                    .unwrap_or(item)
                    .to_string()
            })
            .collect()
    };
    // The history has only the digest of a long list.
    let mut lists = versions
        .iter()
        .take_while(|version| version["list_digests"].get(key).is_none())
        .map(|version| collect_identities(&version["policy"][key]))
        .enumerate();
    let ((_, latest), requested) = (lists.next()?, collect_identities(requested));
    let (index, previous) = lists.find(|(_, list)| *list != latest)?;
    let mut edited = latest.symmetric_difference(&previous);
    edited
        .any(|identity| requested.contains(identity) != latest.contains(identity))
        .then_some(index)
}

/// Names a scope that `current` observes and `requested` enforces.
fn find_ended_observation(current: &Policy, requested: &Policy) -> Option<String> {
    /// Stands for the sites that have no override.
    const OTHER_SITES: SiteId = SiteId(u16::MAX);
    let policies = [current, requested];
    let is_ended = |modes| modes == [Mode::Observe, Mode::Enforce];
    if is_ended(policies.map(|policy| policy.mode)) {
        return Some("the fleet".to_owned());
    }
    let mut sites = policies.iter().flat_map(|policy| &policy.site_overrides);
    if let Some(entry) =
        sites.find(|entry| is_ended(policies.map(|policy| policy.resolve_site(entry.site).mode)))
    {
        return Some(format!("site {}", entry.site));
    }
    // A prefix inherits from its site, so one site stands for all that have the same two modes.
    let get_modes = |site| policies.map(|policy| policy.resolve_site(site).mode);
    let mut distinct_sites = vec![OTHER_SITES];
    for entry in policies.iter().flat_map(|policy| &policy.site_overrides) {
        if distinct_sites
            .iter()
            .all(|site| get_modes(*site) != get_modes(entry.site))
        {
            distinct_sites.push(entry.site);
        }
    }
    let mut prefixes = policies.iter().flat_map(|policy| &policy.prefix_overrides);
    let entry = prefixes.find(|entry| {
        entry.mode.is_some()
            && distinct_sites.iter().any(|site| {
                is_ended(
                    policies.map(|policy| policy.resolve_destination(*site, &entry.prefix).mode),
                )
            })
    })?;
    Some(entry.prefix.to_string())
}

pub(super) fn format_changes(session: &Session, changes: &[SettingChange]) -> String {
    if changes.is_empty() {
        return "No setting changes.".to_owned();
    }
    let mut site_names = SiteNames::new(session);
    let mut format_side = |key: &str, mut value: Value, other: &Value| {
        // Of a list, only the elements that the other side lacks are shown.
        if let Value::Array(items) = &mut value {
            items.retain(|item| !get_items(other).contains(item));
        }
        site_names.insert_names(&mut value);
        format_setting(key, &value)
    };
    let rows = changes.iter().map(|SettingChange { key, from, to }| {
        [
            key.clone(),
            format_side(key, from.clone(), to),
            format_side(key, to.clone(), from),
        ]
    });
    format_table(["SETTING", "REMOVED", "ADDED"], rows)
}

pub(super) fn format_setting(key: &str, value: &Value) -> String {
    let text = match value {
        Value::Null if key == "fleet_threshold_pps" => "10 times threshold_pps".to_owned(),
        Value::Array(_) => join_items(value, "\n", |item| format_setting(key, item)),
        Value::Object(_) => format_fields(&remove_nulls(value)),
        _ => format_text(value),
    };
    if text.is_empty() {
        "none".to_owned()
    } else {
        text
    }
}

pub(super) fn remove_nulls(object: &Value) -> Value {
    let entries = object.as_object().into_iter().flatten();
    entries
        .filter(|(_, value)| !value.is_null())
        .map(|(key, value)| (key.clone(), value.clone()))
        .collect()
}
