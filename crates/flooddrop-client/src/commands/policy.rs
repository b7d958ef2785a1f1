//! `policy`: shows and changes the fleet's policy.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use flooddrop_config::{read_json_file, read_toml_file};
use flooddrop_core::{Policy, Prefix};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Session;
use super::policy_changes::{
    SettingChange, apply_changes, format_changes, format_setting, list_changes, refuse_reversal,
    remove_nulls,
};
use super::site_names::SiteNames;
use crate::arguments::{UsageError, WriteOptions, parse_duration};
use crate::client::{WriteMethod, parse_body};
use crate::output::{format_properties, print_text};
use crate::query::QueryParameters;

const REPEAT_CONFIRMATION: &str = "An earlier attempt has saved the policy";
const SET_HELP: &str = "Keys:
  mode                  enforce, or observe to only count
  threshold_pps         the excess over the baseline, per site, that is a flood
  threshold_bps         the same in bits per second
  fleet_threshold_pps   the same, summed over all sites [default: 10 times threshold_pps]
  overload_pps          the passed rate of a server above which excess is rate-limited
  protected_prefixes    the whole list, separated by commas; += adds and -= removes
  tunnel_sources        your load balancers, whose tunnels are opened; a list too
  reaction_test         the rules to release if their senders react to drops: off (default), peers or all
  rule_limit, rule_ttl_s, suppress_s
An empty value restores the default, or with --site or --prefix, the inherited value.
mode=observe for the fleet also removes mode=enforce from every site and prefix.

Examples:
  flooddrop policy set threshold_pps=2M rule_ttl_s=10m
  flooddrop policy set mode=observe --site ams
  flooddrop policy set protected_prefixes+=203.0.113.0/24";

#[derive(Debug, clap::Subcommand)]
pub(super) enum PolicyCommand {
    /// Show the policy
    #[command(after_help = "Example:\n  flooddrop policy show --json > policy.json")]
    Show,
    /// Change some settings and keep the others
    #[command(after_help = SET_HELP)]
    Set(Box<SetCommand>),
}

#[derive(Debug, clap::Args)]
pub(super) struct SetCommand {
    /// The settings to change
    #[arg(value_name = "KEY=VALUE", required_unless_present = "file")]
    settings: Vec<String>,
    /// Change them only at this site or, with label=VALUE, at all that now have the label
    #[arg(long, conflicts_with = "prefix")]
    site: Option<String>,
    /// Change them only for destinations in this prefix
    #[arg(long)]
    prefix: Option<Prefix>,
    /// Replace the whole policy with a JSON file, or a file named *.toml
    #[arg(long, conflicts_with_all = ["settings", "site", "prefix"])]
    file: Option<PathBuf>,
    /// Apply --file even if it undoes a later change
    #[arg(long, requires = "file")]
    force: bool,
    /// Show what would change, and save nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    write: WriteOptions,
}

impl PolicyCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        let response = session
            .client
            .get_response("/v1/policy", &QueryParameters::default())?;
        let current = parse_body(&response)?;
        let Self::Set(command) = self else {
            return session
                .output
                .print_result(&current, |policy| format_policy(session, policy.clone()));
        };
        let tag = response
            .headers()
            .get("etag")
            .context("the policy has no ETag")?
            .to_str()?;
        let file_policy = command.file.as_deref().map(read_policy_file).transpose()?;
        let write = command.write.with_fingerprint(&json!({
            "settings": command.settings, "site": command.site, "prefix": command.prefix, "file": file_policy,
        }));
        let changes = match command.compute_changes(session, &current, file_policy) {
            // The first attempt may have caused `error`. No policy has revision 0, so this saves nothing.
            Err(error) if write.has_idempotency_key() && !command.dry_run => {
                let request = WriteMethod::PutIfMatch(&current, "0");
                let reply = session
                    .send_write("/v1/policy", request, &write)
                    .or(Err(error))?;
                return session.print_confirmation(&reply, REPEAT_CONFIRMATION);
            }
            result => result?,
        };
        let body = apply_changes(current, &changes);
        let request = WriteMethod::PutIfMatch(&body, tag);
        if command.dry_run {
            check_policy(session, request, write)?;
            return session
                .output
                .print_result(&json!({"changes": changes}), |_| {
                    format!("Nothing was saved.\n{}", format_changes(session, &changes))
                });
        }
        let reply = session.send_write("/v1/policy", request, &write)?;
        if reply["revision"].as_u64() < tag.trim_matches('"').parse().ok() {
            return session.print_confirmation(&reply, REPEAT_CONFIRMATION);
        }
        session.print_confirmation(
            &reply,
            if changes.is_empty() {
                "Kept the policy"
            } else {
                "Saved the policy"
            },
        )?;
        if session.output.json {
            Ok(())
        } else {
            print_text(&format_changes(session, &changes))
        }
    }
}

/// Fails if the agent would refuse `request`. With a read-only token, the command still shows the changes.
fn check_policy(
    session: &Session,
    request: WriteMethod<'_>,
    mut options: WriteOptions,
) -> Result<()> {
    options.is_dry_run = true;
    match session.client.send_write("/v1/policy", request, &options) {
        Err(error) if error.to_string().contains("read-only") => {
            eprintln!("warning: the agent has not checked the change: {error}");
            Ok(())
        }
        result => result.map(drop),
    }
}

fn read_policy_file(path: &Path) -> Result<Policy> {
    let is_toml = path
        .extension()
        .is_some_and(|extension| extension.eq_ignore_ascii_case("toml"));
    let policy: Policy = if is_toml {
        read_toml_file(path)
    } else {
        read_json_file(path)
    }?;
    // Every key has a default, so an empty or partial file parses.
    anyhow::ensure!(
        !policy.protected_prefixes.is_empty(),
        "{}: protected_prefixes is missing or empty, and --file replaces the whole policy, so no flood would be dropped",
        path.display()
    );
    Ok(policy)
}

impl SetCommand {
    fn compute_changes(
        &self,
        session: &Session,
        current: &Value,
        file_policy: Option<Policy>,
    ) -> Result<Vec<SettingChange>> {
        let policy = match file_policy {
            Some(policy) => json!(policy),
            None => self.edit_policy(session, current.clone())?,
        };
        let changes = list_changes(current, &policy).map_err(|error| match &self.file {
            Some(path) => error.context(path.display().to_string()),
            None => error.context(UsageError("invalid KEY=VALUE arguments".to_owned())),
        })?;
        if let Some(path) = self.file.as_ref().filter(|_| !self.force) {
            refuse_reversal(session, path, current, &policy, &changes)?;
        }
        Ok(changes)
    }

    fn edit_policy(&self, session: &Session, mut policy: Value) -> Result<Value> {
        if let Some(selector) = &self.site {
            for site in session.fetch_sites(selector)? {
                self.edit_override(&mut policy, "site", &site["id"])?;
            }
        } else if let Some(prefix) = self.prefix {
            self.edit_override(&mut policy, "prefix", &json!(prefix))?;
        } else {
            let previous_mode = policy["mode"].take();
            self.apply_settings(&mut policy)?;
            match policy.get("mode") {
                Some(Value::Null) => policy["mode"] = previous_mode,
                Some(mode) if mode == "observe" => apply_observe_mode(&mut policy),
                _ => {}
            }
        }
        Ok(policy)
    }

    /// Changes the override whose `key`, which is `site` or `prefix`, has `value`.
    fn edit_override(&self, policy: &mut Value, key: &str, value: &Value) -> Result<()> {
        let entries = policy[format!("{key}_overrides")]
            .as_array_mut()
            .context("the policy has no overrides")?;
        let index = entries.iter().position(|entry| entry[key] == *value);
        let mut entry = index.map_or_else(|| json!({key: value}), |index| entries.remove(index));
        self.apply_settings(&mut entry)?;
        let entry = remove_nulls(&entry);
        if entry != json!({key: value}) {
            entries.insert(index.unwrap_or(entries.len()), entry);
        }
        Ok(())
    }

    fn apply_settings(&self, target: &mut Value) -> Result<()> {
        self.settings.iter().try_for_each(|setting| {
            apply_setting(target, setting)
                .with_context(|| UsageError(format!("invalid setting {setting:?}")))
        })
    }
}

/// A fleet-wide `mode=observe` must stop all dropping. The caller reports an invalid `document`.
fn apply_observe_mode(document: &mut Value) {
    if let Ok(mut policy) = serde_json::from_value::<Policy>(document.clone()) {
        policy.remove_enforce_overrides();
        document["site_overrides"] = json!(policy.site_overrides);
        document["prefix_overrides"] = json!(policy.prefix_overrides);
    }
}

fn apply_setting(target: &mut Value, setting: &str) -> Result<()> {
    let (left, text) = setting
        .split_once('=')
        .context("expected KEY=VALUE, such as threshold_pps=2M")?;
    let (key, operator) = left.split_at(left.trim_end_matches(['+', '-']).len());
    let key = key.to_ascii_lowercase().replace('-', "_");
    let settings = target
        .as_object_mut()
        .context("the policy is not an object")?;
    if ["protected_prefixes", "tunnel_sources"].contains(&key.as_str()) {
        let current = settings
            .get(&key)
            .context("it cannot be set for a site or a prefix")?;
        let prefixes = edit_prefixes(Vec::deserialize(current)?, operator, text)?;
        anyhow::ensure!(
            !prefixes.is_empty() || key != "protected_prefixes",
            "with no protected prefix no flood is detected; to stop dropping, set mode=observe"
        );
        settings.insert(key, json!(prefixes));
        return Ok(());
    }
    anyhow::ensure!(
        operator.is_empty(),
        "only protected_prefixes and tunnel_sources take += and -="
    );
    if text.is_empty() {
        // A serialized default omits some keys, but the agent's reply has all others.
        let was_present = settings.shift_remove(&key).is_some();
        anyhow::ensure!(
            was_present || key == "reaction_test" || json!(Policy::default()).get(&key).is_some(),
            "unknown key"
        );
    } else if key.ends_with("_s") {
        settings.insert(key, parse_duration(text)?.as_secs_f64().into());
    } else {
        let value = flooddrop_core::number::parse_count(text)
            .map_or_else(|_| text.to_ascii_lowercase().into(), Value::from);
        settings.insert(key, value);
    }
    Ok(())
}

fn edit_prefixes(mut prefixes: Vec<Prefix>, operator: &str, text: &str) -> Result<Vec<Prefix>> {
    if operator.is_empty() {
        prefixes.clear();
    }
    for item in text.split(',').filter(|item| !item.trim().is_empty()) {
        let prefix = item.parse()?;
        if operator == "-" {
            anyhow::ensure!(prefixes.contains(&prefix), "{prefix} is not in the list");
            prefixes.retain(|listed| *listed != prefix);
        } else if !prefixes.contains(&prefix) {
            prefixes.push(prefix);
        }
    }
    Ok(prefixes)
}

fn format_policy(session: &Session, mut policy: Value) -> String {
    SiteNames::new(session).insert_names(&mut policy["site_overrides"]);
    let settings = policy.as_object().into_iter().flatten();
    format_properties(settings.map(|(key, value)| (key.as_str(), format_setting(key, value))))
}
