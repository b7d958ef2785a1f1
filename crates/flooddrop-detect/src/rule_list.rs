//! The rules of a detector that runs without a filter or a log.

use flooddrop_core::{Action, Author, Origin, PacketHeader, Rule, RuleId, Sample, SiteId, Verdict};

use itertools::Itertools;

use crate::rules::{NewRule, RuleView};

/// Automatic rules that never expire, and are searched linearly.
#[derive(Clone, Debug, Default)]
pub struct RuleList {
    /// The rules, oldest first.
    pub rules: Vec<Rule>,
    /// The result of [`RuleView::is_log_full`].
    pub is_log_full: bool,
}

impl RuleList {
    /// Appends a rule of `site`. `create_id` receives its index.
    pub fn add_rule(
        &mut self,
        create_id: fn(u64) -> RuleId,
        site: SiteId,
        new_rule: NewRule,
    ) -> &Rule {
        let index = self.rules.len();
        self.rules.push(Rule {
            author: Author {
                site,
                ..Author::default()
            },
            evidence: Some(new_rule.evidence.into()),
            ..Rule::new(
                create_id(index as u64),
                Origin::Automatic,
                new_rule.action,
                new_rule.matcher,
            )
        });
        &self.rules[index]
    }

    /// Builds the sample of `header`, which the first matching drop rule drops.
    pub fn build_sample(&self, header: PacketHeader, weight: u32) -> Sample {
        let matching = self
            .rules
            .iter()
            .filter(|rule| rule.matcher.matches(&header));
        let rule = matching.find_or_first(|rule| rule.action == Action::Drop);
        Sample {
            header,
            weight,
            rule: rule.map(|rule| rule.id),
            verdict: rule
                .filter(|rule| rule.action == Action::Drop)
                .map_or(Verdict::Pass, |_| Verdict::Drop),
        }
    }
}

impl RuleView for RuleList {
    fn get_rule(&self, id: RuleId) -> Option<Rule> {
        self.rules.iter().find(|rule| rule.id == id).cloned()
    }

    fn is_log_full(&self) -> bool {
        self.is_log_full
    }
}
