//! `rule withdraw`: ends rules, named by their own IDs or by an attack's.

use std::collections::HashSet;

use anyhow::{Context, Result, bail, ensure};
use flooddrop_core::{Match, RuleId};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Session;
use super::rule_list::build_rule_path;
use crate::arguments::WriteOptions;
use crate::client::WriteMethod;
use crate::format::{format_suppression, format_text, get_items};
use crate::listing::ListRequest;
use crate::output::print_text;
use crate::query::QueryParameters;
use crate::rule_file::ListedRule;

/// An attack lists at most this many of its matches.
const MAX_LISTED_MATCHES: usize = 16;
const OVERRIDE_HINT: &str = "Without the log, `flooddrop override set ID --scope site` disables a drop rule at the site of the agent that you ask. Send it to each affected site with --api-url.";

/// Replaces each attack's ID with the IDs of its rules.
pub(super) fn resolve_rule_ids(session: &Session, names: &[String]) -> Result<Vec<RuleId>> {
    let mut ids = Vec::new();
    for name in names {
        match name.parse() {
            Ok(id) => ids.push(id),
            Err(_) => ids.extend(find_attack_rules(session, name)?),
        }
    }
    Ok(ids)
}

/// Returns the automatic rules at the attack's site that overlap its matches. Withdrawing one
/// ends the others that it overlaps, so those are left out.
fn find_attack_rules(session: &Session, id: &str) -> Result<Vec<RuleId>> {
    let attack = (session.client.get_json(&format!("/v1/attacks/{id}"))).with_context(|| {
        format!("{id} is not a rule's ID, such as g42, and cannot be read as an attack's")
    })?;
    let matches = Vec::<Match>::deserialize(&attack["matches"])?;
    let query = QueryParameters::default()
        .with("origin", "automatic")
        .with("address", format_text(&attack["victim"]));
    let request = ListRequest {
        path: "/v1/rules",
        query,
        items_key: "rules",
        limit: usize::MAX,
    };
    let mut rules: Vec<ListedRule> = request.fetch_items(&session.client)?.items;
    // A rule that the log has refused, or not yet received, exists only at its own site.
    let is_listed = |matcher: &Match| rules.iter().any(|rule| rule.matcher.overlaps(matcher));
    let is_truncated = matches.len() >= MAX_LISTED_MATCHES;
    if is_truncated || !matches.iter().all(is_listed) {
        let reply = session
            .client
            .query_json("/v1/fleet/rules", &request.query)?;
        ensure!(
            reply["is_truncated"] != true
                && !get_items(&reply["unreachable_sites"]).contains(&attack["site_name"]),
            "cannot list all local rules of attack {id}, so nothing was withdrawn; ask a server of {}",
            format_text(&attack["site_name"])
        );
        rules.extend(Vec::<ListedRule>::deserialize(&reply["rules"])?);
    }
    let victim = Match::from_destination(Deserialize::deserialize(&attack["victim"])?);
    rules.retain(|rule| {
        (is_truncated && victim.covers(&rule.matcher))
            || matches
                .iter()
                .any(|matcher| matcher.overlaps(&rule.matcher))
    });
    let mut selected: Vec<ListedRule> = Vec::new();
    for rule in rules {
        let is_ended_by = |earlier: &ListedRule| earlier.matcher.overlaps(&rule.matcher);
        if !selected.iter().any(is_ended_by) {
            selected.push(rule);
        }
    }
    let ids: Vec<_> = selected.iter().map(|rule| rule.id).collect();
    ensure!(!ids.is_empty(), "attack {id} has no live automatic rule");
    Ok(ids)
}

/// Tries every rule, so that one that has just ended does not leave the others in force.
pub(super) fn withdraw_rules(
    session: &Session,
    ids: &[RuleId],
    write: &WriteOptions,
) -> Result<()> {
    let (mut withdrawn_ids, mut errors) = (HashSet::new(), Vec::new());
    // A closed standard output must not hide a failed withdrawal.
    let mut print_result = Ok(());
    for (id, result) in ids.iter().zip(send_withdrawals(session, ids, write)?) {
        match result {
            Ok(reply) => {
                print_result = print_result.and(session.print_confirmation(&reply, "Withdrew"));
                withdrawn_ids.insert(json!(id));
            }
            Err(error) => errors.push(format!("cannot withdraw {id}: {error}")),
        }
    }
    if !session.output.json && !withdrawn_ids.is_empty() {
        print_result = print_result.and(print_suppressions(session, &withdrawn_ids));
    }
    if errors.iter().any(|error| error.contains("(unavailable)")) {
        errors.push(OVERRIDE_HINT.to_owned());
    }
    ensure!(errors.is_empty(), errors.join("\n"));
    print_result
}

/// Prints the suppressions that the withdrawals started. A failed read does not fail the command.
fn print_suppressions(session: &Session, withdrawn_ids: &HashSet<Value>) -> Result<()> {
    let reply = session
        .client
        .get_json("/v1/suppressions")
        .unwrap_or_default();
    get_items(&reply["suppressions"])
        .iter()
        .filter(|suppression| withdrawn_ids.contains(&suppression["id"]))
        .try_for_each(|suppression| print_text(&format_suppression(suppression)))
}

/// Returns the result for each of `ids`. An overloaded agent refuses a batch, but keeps connections
/// for single withdrawals. Only a single withdrawal searches the other sites for a local rule.
fn send_withdrawals(
    session: &Session,
    ids: &[RuleId],
    write: &WriteOptions,
) -> Result<Vec<Result<Value>>> {
    let operations = ids
        .iter()
        .map(|id| json!({"operation": "withdraw", "id": id}));
    let body = json!({"operations": operations.collect::<Value>()});
    let send_single = |&id: &RuleId| {
        session.send_write(
            &build_rule_path(id),
            WriteMethod::Delete,
            &write.for_part(id),
        )
    };
    let convert_result = |(id, result): (&RuleId, &Value)| match result["error"].as_str() {
        None => Ok(result.clone()),
        Some("not_found") if id.is_local() => send_single(id),
        Some(code) => bail!("{} ({code})", format_text(&result["message"])),
    };
    match session.send_write("/v1/rules/batch", WriteMethod::Post(&body), write) {
        Err(error) if error.to_string().ends_with("(overloaded)") => {
            Ok(ids.iter().map(send_single).collect())
        }
        reply => Ok(ids
            .iter()
            .zip(get_items(&reply?["results"]))
            .map(convert_result)
            .collect()),
    }
}
