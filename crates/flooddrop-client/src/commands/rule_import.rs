//! `rule import` and `allow import`.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use flooddrop_config::{read_text, read_text_file};
use serde_json::{Value, json};

use super::Session;
use super::existing_rules::ExistingRules;
use super::rule_options::{ActionOptions, RuleOptions};
use crate::address_list::{ListOptions, parse_address_list};
use crate::arguments::{WriteOptions, parse_path_segment};
use crate::client::WriteMethod;
use crate::format::get_count;
use crate::rule_file::{
    ListedRule, ONE_WAY_FLOW_NOTE, RuleSpecification, is_rule_file, parse_rule_file,
};

const IMPORT_PATH: &str = "/v1/rules/import";
/// Just below the API's limit on a request body.
const MAX_PART_BYTES: usize = 31_900_000;
/// The same for the body of a feed.
const MAX_FEED_BYTES: usize = 127_900_000;

#[derive(Debug, clap::Args)]
pub(super) struct ImportCommand {
    /// An export, or a list of addresses as lines, a table or JSON; - is standard input
    file: PathBuf,
    /// Replace the rules of this feed, writing only the difference
    #[arg(long, value_name = "NAME", value_parser = parse_path_segment)]
    feed: Option<String>,
    /// Say what would change, and save nothing
    #[arg(long)]
    dry_run: bool,
    /// Leave out the entries that already exist outside a feed, with no expiry
    #[arg(long, conflicts_with = "feed")]
    skip_existing: bool,
    #[command(flatten)]
    list: ListOptions,
    #[command(flatten)]
    options: RuleOptions,
    #[command(flatten)]
    write: WriteOptions,
}

/// Reads the file at `path`, or standard input for `-`.
pub(super) fn read_input(path: &Path) -> Result<String> {
    Ok(if path == Path::new("-") {
        read_text(io::stdin()).context("standard input")?
    } else {
        read_text_file(path)?
    })
}

impl ImportCommand {
    pub(super) fn execute(self, session: &Session, action: ActionOptions) -> Result<()> {
        let text = read_input(&self.file)?;
        self.import_text(session, &text, action)
            .with_context(|| format!("cannot import {}", self.file.display()))
    }

    fn import_text(&self, session: &Session, text: &str, action: ActionOptions) -> Result<()> {
        let mut rules = self.parse_specifications(text, action)?;
        if let Some(rule) = rules.iter().find(|rule| rule.spares_one_way_flows()) {
            eprintln!("note: {}: {ONE_WAY_FLOW_NOTE}", rule.matcher);
        }
        if let Some(name) = &self.feed {
            rules.retain(|rule| !rule.has_expired());
            return self.print_summary(
                session,
                &self.replace_feed(session, name, rules, self.dry_run)?,
            );
        }
        match self.add_parts(session, &self.build_parts(session, &rules)?)? {
            Some(summary) => self.print_summary(session, &summary),
            None => session.output.print_result(&json!({"rule_count": 0}), |_| {
                "No entries to import.".to_owned()
            }),
        }
    }

    /// Returns the parts that have rules to save.
    fn build_parts<'a>(
        &self,
        session: &Session,
        rules: &'a [RuleSpecification],
    ) -> Result<Vec<ImportPart<'a>>> {
        let is_permanent =
            |rule: &ListedRule| rule.expires_at_unix_ms.is_none() && rule.feed.is_none();
        let mut existing = self
            .skip_existing
            .then(|| ExistingRules::fetch(session, is_permanent))
            .transpose()?;
        // The log itself skips what a feed has.
        let mut is_skipped = |rule: &RuleSpecification| {
            rule.has_expired()
                || rule.feed.is_none()
                    && existing
                        .as_mut()
                        .is_some_and(|existing| existing.contains_rule(rule))
        };
        let mut parts = Vec::new();
        for (index, (rules, content)) in split_rules(rules)?.into_iter().enumerate() {
            let rules: Vec<_> = rules.iter().filter(|rule| !is_skipped(rule)).collect();
            let write = self.write.for_part(index);
            let write =
                write.with_fingerprint(&json!([content, self.skip_existing, self.options.ttl]));
            parts.extend((!rules.is_empty()).then_some(ImportPart { rules, write }));
        }
        Ok(parts)
    }

    fn add_parts(&self, session: &Session, parts: &[ImportPart]) -> Result<Option<ImportSummary>> {
        let Some(first) = parts.first() else {
            return Ok(None);
        };
        if self.dry_run || parts.len() > 1 {
            self.check_parts(session, parts)?;
        }
        let reply = if self.dry_run {
            json!({"rule_count": parts.iter().map(|part| part.rules.len()).sum::<usize>()})
        } else {
            self.save_parts(session, parts)?
        };
        Ok(Some(ImportSummary::new(
            reply,
            Some(first.rules[0]),
            String::new(),
        )))
    }

    fn format_resumption_hint(&self) -> String {
        format!(
            "to resume, repeat the command with --idempotency-key {}",
            self.write.get_idempotency_key()
        )
    }

    /// Sends each part as a dry run. Only one request is atomic, so several are checked first.
    fn check_parts(&self, session: &Session, parts: &[ImportPart]) -> Result<()> {
        // A repeat with the same key does not save again the parts that the first attempt saved.
        let is_repeat = self.write.has_idempotency_key() && parts.len() > 1;
        let has_feeds = parts
            .iter()
            .flat_map(|part| &part.rules)
            .any(|rule| rule.feed.is_some());
        let mut existing = (is_repeat || has_feeds)
            .then(|| ExistingRules::fetch(session, |_| true))
            .transpose()?;
        let mut is_saved = |rule: &RuleSpecification| {
            existing
                .as_mut()
                .is_some_and(|existing| existing.contains_rule(rule))
        };
        let mut limited_count = 0;
        for part in parts {
            if !(is_repeat && part.rules.iter().all(|rule| is_saved(rule))) {
                // An allowlist entry does not count, and a feed gets no second copy of an entry.
                let limited = part.rules.iter().filter(|rule| {
                    rule.action.as_deref() != Some("allow")
                        && !(rule.feed.is_some() && is_saved(rule))
                });
                limited_count += limited.count() as u64;
                part.send_request(session, true)?;
            }
        }
        let empty_part = ImportPart {
            rules: Vec::new(),
            write: self.write.for_part("capacity"),
        };
        let free_count = get_count(&empty_part.send_request(session, true)?["free_rule_count"]);
        ensure!(
            limited_count <= free_count,
            "the list has {limited_count} rules, but the policy's rule_limit leaves room for {free_count}"
        );
        Ok(())
    }

    fn replace_feed(
        &self,
        session: &Session,
        name: &str,
        mut rules: Vec<RuleSpecification>,
        dry_run: bool,
    ) -> Result<ImportSummary> {
        for rule in &mut rules {
            rule.feed = None;
        }
        let mut body = format_body(&rules, dry_run)?;
        // An export confirms every rule. The largest feeds fit a request only as they were saved.
        if body.len() > MAX_FEED_BYTES {
            body = body.replace(",\"confirm_broad\":true", "");
        }
        let options = self.write.for_part(format_args!("feeds/{name}"));
        let reply = session.send_write(
            &format!("/v1/feeds/{name}"),
            WriteMethod::Put(&body),
            &options,
        )?;
        let [added, updated, removed] =
            ["added", "updated", "removed"].map(|key| &reply["changes"][key]);
        let details =
            format!(" as feed {name}: {added} added, {updated} updated, {removed} removed");
        Ok(ImportSummary::new(reply, rules.first(), details))
    }

    fn parse_specifications(
        &self,
        text: &str,
        action: ActionOptions,
    ) -> Result<Vec<RuleSpecification>> {
        let mut specifications = if is_rule_file(text) {
            parse_rule_file(text)?
        } else {
            let mut list = self.list.clone();
            list.action_name = action.get_name();
            parse_address_list(text, &list)?
                .into_iter()
                .map(RuleSpecification::from)
                .collect()
        };
        for (index, specification) in specifications.iter_mut().enumerate() {
            if let Some((listed, requested)) = specification.action.as_ref().zip(action.get_name())
            {
                ensure!(
                    listed.eq_ignore_ascii_case(requested),
                    "rules[{index}] has the action {listed:?}, but the command imports {requested:?}"
                );
            }
            self.options.apply_options(action, specification);
        }
        Ok(specifications)
    }

    /// Returns the first part's reply, with the count and the revision of all parts. It prints nothing
    /// to standard output, since a closed one would end the command between two parts.
    fn save_parts(&self, session: &Session, parts: &[ImportPart]) -> Result<Value> {
        let hint = self.format_resumption_hint();
        if parts.len() > 1 {
            eprintln!(
                "Saving {} parts. If this is interrupted, {hint}",
                parts.len()
            );
        }
        let mut total = parts[0].send_request(session, false)?;
        for part in &parts[1..] {
            let saved_count = get_count(&total["rule_count"]);
            let mut reply = part
                .send_request(session, false)
                .with_context(|| format!("only {saved_count} entries were saved; {hint}"))?;
            total["rule_count"] = (saved_count + get_count(&reply["rule_count"])).into();
            total["revision"] = reply["revision"].take();
        }
        Ok(total)
    }

    fn print_summary(&self, session: &Session, summary: &ImportSummary) -> Result<()> {
        let ImportSummary {
            reply,
            rule_count,
            details,
            example,
        } = summary;
        session.output.print_result(reply, |reply| {
            let noun = if *rule_count == 1 { "entry" } else { "entries" };
            let outcome = if self.dry_run {
                format!("Nothing was saved. Would import {rule_count} {noun}{details}")
            } else {
                format!(
                    "Imported {rule_count} {noun}{details} (revision {})",
                    reply["revision"]
                )
            };
            format!("{outcome}.\nFirst: {example}")
        })
    }
}

struct ImportSummary {
    reply: Value,
    rule_count: u64,
    details: String,
    example: String,
}

impl ImportSummary {
    fn new(reply: Value, first_rule: Option<&RuleSpecification>, details: String) -> Self {
        let example = first_rule.map(RuleSpecification::format_summary);
        Self {
            rule_count: get_count(&reply["rule_count"]),
            reply,
            details,
            example: example.unwrap_or_default(),
        }
    }
}

/// Rules that fit one request.
struct ImportPart<'a> {
    rules: Vec<&'a RuleSpecification>,
    write: WriteOptions,
}

impl ImportPart<'_> {
    fn send_request(&self, session: &Session, dry_run: bool) -> Result<Value> {
        let body = format_body(&self.rules, dry_run)?;
        session.send_write(IMPORT_PATH, WriteMethod::Post(&body), &self.write)
    }
}

/// Splits `rules` into slices that fit one request, each with its content. A repeated command must
/// get the same result, so that has a listed rule's expiry in place of its remaining lifetime.
fn split_rules(rules: &[RuleSpecification]) -> Result<Vec<(&[RuleSpecification], String)>> {
    let mut parts: Vec<(&[_], String)> = Vec::new();
    for (index, rule) in rules.iter().enumerate() {
        let element = match rule.listed_expiry_unix_ms {
            Some(expiry) => serde_json::to_string(&RuleSpecification {
                ttl_s: Some(expiry.into()),
                ..rule.clone()
            }),
            None => serde_json::to_string(rule),
        }?;
        match parts.last_mut() {
            Some((slice, content)) if content.len() + element.len() < MAX_PART_BYTES => {
                content.extend([",", &element]);
                *slice = &rules[index - slice.len()..=index];
            }
            _ => parts.push((&rules[index..=index], element)),
        }
    }
    Ok(parts)
}

fn format_body(rules: &impl serde::Serialize, dry_run: bool) -> Result<String> {
    let option = if dry_run { ",\"dry_run\":true" } else { "" };
    Ok(format!(
        "{{\"rules\":{}{option}}}",
        serde_json::to_string(rules)?
    ))
}
