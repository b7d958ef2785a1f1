//! Compares an import with the rules that the log already has.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Result, ensure};
use flooddrop_core::{Match, Mode};

use super::Session;
use super::rule_list::RuleFilter;
use super::site_names::SiteNames;
use crate::rule_file::{ListedRule, RuleSpecification};

pub(super) type RulesByFeed = BTreeMap<String, Vec<RuleSpecification>>;

/// The action, rate and match.
type RuleKey = (Option<String>, Option<u64>, Match);

fn build_key(rule: &RuleSpecification) -> RuleKey {
    let action = rule.action.as_deref().map(str::to_ascii_lowercase);
    (action, rule.pps, rule.matcher.clone())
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
            .map(|site| self.site_names.resolve_name(site));
        (
            build_key(rule),
            rule.mode.unwrap_or(Mode::Enforce),
            sites.collect(),
        )
    }
}

/// Extends each of `feeds` with its current rules, so that saving it only adds rules. Leaves out
/// the feeds that would gain none.
pub(super) fn add_current_feed_rules(session: &Session, feeds: RulesByFeed) -> Result<RulesByFeed> {
    let mut extended = RulesByFeed::new();
    for (name, mut rules) in feeds {
        let mut filter = RuleFilter::default();
        filter.search.feed = Some(name.clone());
        ensure!(
            session.client.get_json("/v1/status")?["log_connected"] == true,
            "this server is not connected to the log, so it cannot add rules to feed {name}"
        );
        let listed = filter.fetch_log_rules::<ListedRule>(session)?.into_iter();
        let mut current: Vec<_> = listed
            .map(|rule| RuleSpecification {
                confirm_broad: true,
                feed: None,
                ..rule.into()
            })
            .collect();
        let keys: HashSet<_> = current.iter().map(build_key).collect();
        rules.retain(|rule| !keys.contains(&build_key(rule)));
        if !rules.is_empty() {
            rules.append(&mut current);
            extended.insert(name, rules);
        }
    }
    Ok(extended)
}
