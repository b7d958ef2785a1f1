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
use crate::rule_file::{RuleSpecification, is_rule_file, parse_rule_file};

const IMPORT_PATH: &str = "/v1/rules/import";
/// Just below the API's limit on a request body.
const MAX_PART_BYTES: usize = 31_900_000;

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

impl ImportCommand {
    pub(super) fn execute(self, session: &Session, action: ActionOptions) -> Result<()> {
        let text = if self.file == Path::new("-") {
            read_text(io::stdin()).context("standard input")?
        } else {
            read_text_file(&self.file)?
        };
        self.import_text(session, &text, action)
            .with_context(|| format!("cannot import {}", self.file.display()))
    }

    fn import_text(&self, session: &Session, text: &str, action: ActionOptions) -> Result<()> {
        let mut rules = self.parse_specifications(text, action)?;
        if let Some(name) = &self.feed {
            for rule in &mut rules {
                rule.feed = None;
            }
            return self.print_summary(session, &self.replace_feed(session, name, &rules)?);
        }
        if self.skip_existing {
            let mut existing = ExistingRules::fetch(session, |rule| {
                rule.expires_at_unix_ms.is_none() && rule.feed.is_none()
            })?;
            // The log itself skips what a feed has.
            rules.retain(|rule| rule.feed.is_some() || !existing.contains_rule(rule));
        }
        let parts = encode_parts(&rules)?;
        match parts.len() {
            0 => {
                let message = |_: &_| "No entries to import.".to_owned();
                return session
                    .output
                    .print_result(&json!({"rule_count": 0}), message);
            }
            1 if !self.dry_run => {}
            _ => self.check_parts(session, &parts)?,
        }
        let reply = if self.dry_run {
            json!({"rule_count": rules.len()})
        } else {
            self.save_parts(session, &parts)?
        };
        self.print_summary(session, &ImportSummary::new(reply, &rules, String::new()))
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
            .flat_map(|part| part.rules)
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
        for (index, part) in parts.iter().enumerate() {
            if !(is_repeat && part.rules.iter().all(&mut is_saved)) {
                // An allowlist entry does not count, and a feed gets no second copy of an entry.
                let limited = part.rules.iter().filter(|rule| {
                    rule.action.as_deref() != Some("allow")
                        && !(rule.feed.is_some() && is_saved(rule))
                });
                limited_count += limited.count() as u64;
                self.send_part(session, index, &part.elements, true)?;
            }
        }
        let free_count = get_count(&self.send_part(session, 0, "", true)?["free_rule_count"]);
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
        rules: &[RuleSpecification],
    ) -> Result<ImportSummary> {
        let parts: Vec<_> = encode_parts(rules)?
            .into_iter()
            .map(|part| part.elements)
            .collect();
        let mut body = format_body(&parts.join(","), self.dry_run);
        // An export confirms every rule. The largest feeds fit a request only as they were saved.
        if parts.len() > 1 {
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
        Ok(ImportSummary::new(reply, rules, details))
    }

    fn send_part(
        &self,
        session: &Session,
        index: usize,
        elements: &str,
        dry_run: bool,
    ) -> Result<Value> {
        let (body, options) = (format_body(elements, dry_run), self.write.for_part(index));
        session.send_write(IMPORT_PATH, WriteMethod::Post(&body), &options)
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
        let mut total = self.send_part(session, 0, &parts[0].elements, false)?;
        for (index, part) in parts.iter().enumerate().skip(1) {
            let saved_count = get_count(&total["rule_count"]);
            let mut reply = self
                .send_part(session, index, &part.elements, false)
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
    fn new(reply: Value, rules: &[RuleSpecification], details: String) -> Self {
        let example = rules.first().map(RuleSpecification::format_summary);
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
    rules: &'a [RuleSpecification],
    /// The content of their JSON array.
    elements: String,
}

fn encode_parts(rules: &[RuleSpecification]) -> Result<Vec<ImportPart<'_>>> {
    let mut parts: Vec<ImportPart> = Vec::new();
    for (index, rule) in rules.iter().enumerate() {
        let elements = serde_json::to_string(rule)?;
        match parts.last_mut() {
            Some(part) if part.elements.len() + elements.len() < MAX_PART_BYTES => {
                part.elements.extend([",", &elements]);
                part.rules = &rules[index - part.rules.len()..=index];
            }
            _ => parts.push(ImportPart {
                rules: &rules[index..=index],
                elements,
            }),
        }
    }
    Ok(parts)
}

fn format_body(elements: &str, dry_run: bool) -> String {
    let option = if dry_run { ",\"dry_run\":true" } else { "" };
    format!("{{\"rules\":[{elements}]{option}}}")
}
