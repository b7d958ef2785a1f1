//! `rule import` and `allow import`.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use flooddrop_config::{read_text, read_text_file};
use serde_json::{Value, json};

use super::Session;
use super::existing_rules::{ExistingRules, RulesByFeed, add_current_feed_rules};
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
    /// Leave out the entries that already exist with no expiry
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
        // The rules of an export return to their feeds, so that the next refresh finds them.
        let mut feeds = RulesByFeed::new();
        for mut rule in rules.extract_if(.., |rule| rule.feed.is_some()) {
            let name = parse_path_segment(&rule.feed.take().unwrap_or_default()).context("feed")?;
            feeds.entry(name).or_default().push(rule);
        }
        if let Some(name) = &self.feed {
            rules.extend(feeds.into_values().flatten());
            feeds = [(name.clone(), std::mem::take(&mut rules))].into();
        } else {
            feeds = add_current_feed_rules(session, feeds)?;
        }
        if self.skip_existing {
            let mut existing =
                ExistingRules::fetch(session, |rule| rule.expires_at_unix_ms.is_none())?;
            rules.retain(|rule| !existing.contains_rule(rule));
        }
        let parts = encode_parts(&rules)?;
        match parts.len() + feeds.len() {
            0 => {
                let message = |_: &_| "No entries to import.".to_owned();
                return session
                    .output
                    .print_result(&json!({"rule_count": 0}), message);
            }
            1 if !self.dry_run => {}
            _ => self.check_requests(session, &feeds, &parts)?,
        }
        // Nothing is printed between the writes, since a closed standard output ends the command.
        let mut summaries = Vec::new();
        let result = self.save_lists(session, &feeds, &parts, &mut summaries);
        let saved_count: usize = summaries.iter().map(|summary| summary.rule_count).sum();
        if saved_count > 0 && !self.dry_run {
            result.with_context(|| {
                format!(
                    "only {saved_count} entries were saved; {}",
                    self.format_resumption_hint()
                )
            })?;
        } else {
            result?;
        }
        summaries
            .iter()
            .try_for_each(|summary| self.print_summary(session, summary))
    }

    fn format_resumption_hint(&self) -> String {
        format!(
            "to resume, repeat the command with --idempotency-key {}",
            self.write.get_idempotency_key()
        )
    }

    /// Sends each request as a dry run. Only one request is atomic, so several are checked first.
    fn check_requests(
        &self,
        session: &Session,
        feeds: &RulesByFeed,
        parts: &[ImportPart],
    ) -> Result<()> {
        // A repeat with the same key does not save again the parts that the first attempt saved.
        let mut existing = (self.write.has_idempotency_key() && parts.len() + feeds.len() > 1)
            .then(|| ExistingRules::fetch(session, |_| true))
            .transpose()?;
        let mut limited_count = 0;
        for (name, rules) in feeds {
            let changes = &self.send_feed(session, name, rules, true)?["changes"];
            let [added, removed] = ["added", "removed"].map(|key| get_count(&changes[key]));
            ensure!(
                removed == 0 || self.feed.is_some(),
                "feed {name} has just changed; repeat the command"
            );
            limited_count += added
                .min(count_limited_rules(rules))
                .saturating_sub(removed);
        }
        for (index, part) in parts.iter().enumerate() {
            let is_saved = |existing: &mut ExistingRules| {
                part.rules.iter().all(|rule| existing.contains_rule(rule))
            };
            if !existing.as_mut().is_some_and(is_saved) {
                limited_count += count_limited_rules(part.rules);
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

    fn send_feed(
        &self,
        session: &Session,
        name: &str,
        rules: &[RuleSpecification],
        dry_run: bool,
    ) -> Result<Value> {
        let parts: Vec<_> = encode_parts(rules)?
            .into_iter()
            .map(|part| part.elements)
            .collect();
        let mut body = format_body(&parts.join(","), dry_run);
        // An export confirms every rule. The largest feeds fit a request only as they were saved.
        if parts.len() > 1 {
            body = body.replace(",\"confirm_broad\":true", "");
        }
        let (path, options) = (
            format!("/v1/feeds/{name}"),
            self.write.for_part(format_args!("feeds/{name}")),
        );
        session.send_write(&path, WriteMethod::Put(&body), &options)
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
            parse_address_list(text, &self.list)?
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

    /// Adds to `summaries` what each request has saved.
    fn save_lists(
        &self,
        session: &Session,
        feeds: &RulesByFeed,
        parts: &[ImportPart],
        summaries: &mut Vec<ImportSummary>,
    ) -> Result<()> {
        if parts.len() > 1 && !self.dry_run {
            eprintln!(
                "Saving {} parts. If this is interrupted, {}",
                parts.len(),
                self.format_resumption_hint()
            );
        }
        for (name, rules) in feeds {
            let reply = self.send_feed(session, name, rules, self.dry_run)?;
            let [added, updated, removed] =
                ["added", "updated", "removed"].map(|key| &reply["changes"][key]);
            let details =
                format!(" as feed {name}: {added} added, {updated} updated, {removed} removed");
            summaries.push(ImportSummary::new(reply, rules, details));
        }
        for (index, part) in parts.iter().enumerate() {
            let mut reply = json!({"rule_count": part.rules.len()});
            if !self.dry_run {
                reply = self.send_part(session, index, &part.elements, false)?;
            }
            let Some(summary) = summaries.last_mut().filter(|_| index > 0) else {
                summaries.push(ImportSummary::new(reply, part.rules, String::new()));
                continue;
            };
            summary.rule_count += part.rules.len();
            summary.reply["rule_count"] = summary.rule_count.into();
            summary.reply["revision"] = reply["revision"].take();
        }
        Ok(())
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

/// The result of one feed, or of all the other rules.
struct ImportSummary {
    reply: Value,
    rule_count: usize,
    details: String,
    example: String,
}

impl ImportSummary {
    fn new(reply: Value, rules: &[RuleSpecification], details: String) -> Self {
        let example = rules.first().map(RuleSpecification::format_summary);
        Self {
            reply,
            rule_count: rules.len(),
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

/// Returns how many of `rules` count toward the policy's `rule_limit`.
fn count_limited_rules(rules: &[RuleSpecification]) -> u64 {
    let actions = rules.iter().map(|rule| rule.action.as_deref());
    actions.filter(|action| *action != Some("allow")).count() as u64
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
