//! Compares an import with the rules that the log already has.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;
use flooddrop_core::{Match, Mode};

use super::Session;
use super::rule_list::RuleFilter;
use super::site_names::SiteNames;
use crate::rule_file::{ListedRule, RuleSpecification};

/// The action, the rate, whether that is per source, and the match.
type RuleKey = (Option<String>, Option<u64>, bool, Match);

fn build_key(rule: &RuleSpecification) -> RuleKey {
    let action = rule.action.as_deref().map(str::to_ascii_lowercase);
    (
        action,
        rule.pps,
        rule.per_source == Some(true),
        rule.matcher.clone(),
    )
}

pub(super) struct ExistingRules<'a> {
    site_names: SiteNames<'a>,
    effects: HashSet<(RuleKey, Mode, BTreeSet<String>)>,
}

impl<'a> ExistingRules<'a> {
    pub(super) fn fetch(
        session: &'a Session,
        is_included: fn(&ListedRule) -> bool,
    ) -> Result<Self> {
        let mut existing = Self {
            site_names: SiteNames::new(session),
            effects: HashSet::new(),
        };
        let rules = RuleFilter::default().fetch_log_rules::<ListedRule>(session)?;
        existing.effects = (rules.into_iter().filter(is_included))
            .map(|rule| existing.build_effect(&rule.into()))
            .collect();
        Ok(existing)
    }

    pub(super) fn contains_rule(&mut self, rule: &RuleSpecification) -> bool {
        let effect = self.build_effect(rule);
        self.effects.contains(&effect)
    }

    /// The API lists sites by number, but options and files may name them, in any order and case.
    fn build_effect(&mut self, rule: &RuleSpecification) -> (RuleKey, Mode, BTreeSet<String>) {
        let sites = rule
            .sites
            .iter()
            .flat_map(|site| self.site_names.resolve_names(site));
        (
            build_key(rule),
            rule.mode.unwrap_or(Mode::Enforce),
            sites.collect(),
        )
    }
}
