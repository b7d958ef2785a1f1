//! `rule withdraw`: ends rules, named by their own IDs or by an attack's.

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};
use flooddrop_core::RuleId;
use serde_json::{Value, json};

use super::Session;
use super::rule_list::build_rule_path;
use super::withdrawal_target::{WithdrawalTarget, list_past_selections, select_live_ids};
use crate::arguments::WriteOptions;
use crate::client::WriteMethod;
use crate::format::{format_suppression, format_text, get_items};
use crate::output::print_text;

const OVERRIDE_HINT: &str = "Without the log, `flooddrop override set ID --scope site` disables a drop rule at the site of the agent that you ask. Send it to each affected site with --api-url.";

/// Returns the IDs of the rules of `targets`, and the result for each.
///
/// The log knows an idempotency key by the IDs of the first attempt, whose rules have ended since.
/// It refuses other IDs with no effect, so a repeat tries those of the past withdrawals.
fn send_targets(
    session: &Session,
    targets: &[WithdrawalTarget],
    write: &WriteOptions,
) -> Result<(Vec<RuleId>, Vec<Result<Value>>)> {
    let send_ids =
        |ids: Vec<RuleId>| send_withdrawals(session, &ids, write).map(|results| (ids, results));
    let has_conflict = |results: &[Result<Value>]| {
        let mut errors = results.iter().filter_map(|result| result.as_ref().err());
        errors.any(|error| {
            error
                .to_string()
                .contains("already used for a different request")
        })
    };
    let outcome = match select_live_ids(targets) {
        Ok(ids) => Ok(send_ids(ids)?),
        Err(error) => Err(error),
    };
    if write.has_idempotency_key()
        && outcome
            .as_ref()
            .map_or(true, |(_, results)| has_conflict(results))
    {
        for ids in list_past_selections(session, targets)? {
            let (ids, results) = send_ids(ids)?;
            if !has_conflict(&results) {
                return Ok((ids, results));
            }
        }
    }
    outcome
}

/// Tries every rule, so that one that has just ended does not leave the others in force.
pub(super) fn withdraw_rules(
    session: &Session,
    targets: &[WithdrawalTarget],
    write: &WriteOptions,
) -> Result<()> {
    let (ids, results) = send_targets(session, targets, write)?;
    let (mut withdrawn_ids, mut errors) = (HashSet::new(), Vec::new());
    // A closed standard output must not hide a failed withdrawal.
    let mut print_result = Ok(());
    for (id, result) in ids.iter().zip(results) {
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
/// for single withdrawals.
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
    let convert_result = |result: &Value| match result["error"].as_str() {
        None => Ok(result.clone()),
        Some(code) => bail!("{} ({code})", format_text(&result["message"])),
    };
    match session.send_write("/v1/rules/batch", WriteMethod::Post(&body), write) {
        Err(error) if error.to_string().ends_with("(overloaded)") => {
            Ok(ids.iter().map(send_single).collect())
        }
        reply => Ok(get_items(&reply?["results"])
            .iter()
            .map(convert_result)
            .collect()),
    }
}
