//! `rule import` and `allow import`.

use std::collections::BTreeMap;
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
/// The refusals of `feed` by a log below feature level 3, and by an agent of 0.2.0.
const FEED_REFUSALS: [&str; 2] = ["an import into feeds needs", "unknown field `feed`"];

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
        let summary = match self.add_parts(session, &self.build_parts(session, &rules, "")?) {
            Err(error)
                if FEED_REFUSALS
                    .iter()
                    .any(|text| error.to_string().contains(text)) =>
            {
                self.add_feeds_separately(session, rules)?
            }
            result => result?,
        };
        match summary {
            Some(summary) => self.print_summary(session, &summary),
            None => session.output.print_result(&json!({"rule_count": 0}), |_| {
                "No entries to import.".to_owned()
            }),
        }
    }

    /// Returns the parts that have rules to save. `key_suffix` extends the idempotency key.
    fn build_parts<'a>(
        &self,
        session: &Session,
        rules: &'a [RuleSpecification],
        key_suffix: &str,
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
            let write = self.write.for_part(format_args!("{index}{key_suffix}"));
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
            self.check_parts(session, parts, 0)?;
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

    /// Below feature level 3 the log can only replace a feed, so this refuses unless that ends no rule.
    fn add_feeds_separately(
        &self,
        session: &Session,
        rules: Vec<RuleSpecification>,
    ) -> Result<Option<ImportSummary>> {
        let (mut others, mut feeds) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for rule in rules {
            match rule.feed.clone() {
                Some(_) if rule.has_expired() => {}
                Some(name) => feeds.entry(name).or_default().push(rule),
                None => others.push(rule),
            }
        }
        let is_limited = |rule: &RuleSpecification| rule.action.as_deref() != Some("allow");
        let (parts, mut limited_count) = (self.build_parts(session, &others, "/without-feeds")?, 0);
        // Each step has a feed and its rules, except that of the rules outside feeds.
        let mut steps = vec![(None, others.clone())];
        for (name, rules) in feeds {
            let changes = self
                .replace_feed(session, &name, rules.clone(), true)?
                .reply["changes"]
                .take();
            if changes["added"] != 0 {
                ensure!(
                    changes["removed"] == 0 && changes["updated"] == 0,
                    "feed {name} has other rules than the file, and adding to it needs `flooddrop upgrade finish`; nothing was saved"
                );
                limited_count += get_count(&changes["added"])
                    .min(rules.iter().filter(|rule| is_limited(rule)).count() as u64);
                steps.push((Some(name), rules));
            }
        }
        self.check_parts(session, &parts, limited_count)?;
        // No drop rule may take effect before the allowlist entries that exempt traffic from it.
        steps
            .sort_by_key(|(_, rules)| (rules.iter().any(is_limited), rules.iter().all(is_limited)));
        let mut total: Option<ImportSummary> = None;
        for (name, rules) in steps {
            let saved_count = total.as_ref().map_or(0, |total| total.rule_count);
            let result = match name {
                Some(name) => self.extend_feed(session, &name, rules).map(Some),
                None => self.add_parts(session, &parts),
            };
            let hint = self.format_resumption_hint();
            if let Some(mut summary) =
                result.with_context(|| format!("only {saved_count} entries were saved; {hint}"))?
            {
                summary.rule_count += saved_count;
                summary.reply = json!({"rule_count": summary.rule_count, "revision": summary.reply["revision"]});
                total = Some(summary);
            }
        }
        Ok(total)
    }

    /// Replaces a feed that had only some of `rules`, and counts the added ones.
    fn extend_feed(
        &self,
        session: &Session,
        name: &str,
        rules: Vec<RuleSpecification>,
    ) -> Result<ImportSummary> {
        let summary = self.replace_feed(session, name, rules, self.dry_run)?;
        let changes = &summary.reply["changes"];
        ensure!(
            changes["removed"] == 0,
            "feed {name} was refreshed during the import, which has undone that; refresh it again"
        );
        Ok(ImportSummary {
            rule_count: get_count(&changes["added"]),
            details: String::new(),
            ..summary
        })
    }

    fn format_resumption_hint(&self) -> String {
        format!(
            "to resume, repeat the command with --idempotency-key {}",
            self.write.get_idempotency_key()
        )
    }

    /// Sends each part as a dry run. Only one request is atomic, so several are checked first.
    /// `limited_count` further rules must fit under `rule_limit`.
    fn check_parts(
        &self,
        session: &Session,
        parts: &[ImportPart],
        mut limited_count: u64,
    ) -> Result<()> {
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
        if body.len() > MAX_PART_BYTES {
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
