//! A view of the global and local rules that the filter holds.

use flooddrop_core::{Rule, RuleId};
use flooddrop_detect::RuleView;
use flooddrop_log::{EncodedRule, LogState};

use crate::EnforcementLevel;
use crate::local_rules::LocalRules;

#[derive(Clone, Copy)]
pub(crate) struct CombinedRules<'a> {
    pub(super) state: &'a LogState,
    pub(super) local_rules: &'a LocalRules,
    pub(super) level: EnforcementLevel,
}

impl<'a> CombinedRules<'a> {
    pub(super) fn enforces_global_rule(self, rule: &EncodedRule) -> bool {
        match self.level {
            EnforcementLevel::None => false,
            EnforcementLevel::Local => rule.is_allowlist_entry(),
            EnforcementLevel::Full => true,
        }
    }

    /// Returns the global rules whose ID's number is above `number`.
    pub(crate) fn iter_global_rules(self, number: u64) -> impl Iterator<Item = &'a EncodedRule> {
        let rules = self.state.rules().iter_after(number);
        rules.filter(move |rule| self.enforces_global_rule(rule))
    }

    pub(crate) fn find_rule(self, id: RuleId) -> Option<EncodedRule> {
        if let Some(entry) = self.local_rules.get(id) {
            return (self.level > EnforcementLevel::None).then(|| EncodedRule::from(&entry.rule));
        }
        let rule = self.state.rules().get(id)?;
        self.enforces_global_rule(rule).then(|| rule.clone())
    }
}

/// The rules as the detector sees them in one round.
pub(crate) struct DetectorRules<'a> {
    pub(crate) rules: CombinedRules<'a>,
    pub(crate) is_log_full: bool,
}

impl RuleView for DetectorRules<'_> {
    fn get_rule(&self, id: RuleId) -> Option<Rule> {
        match self.rules.local_rules.get(id) {
            Some(entry) => Some(entry.rule.clone()),
            None => self
                .rules
                .state
                .rules()
                .get(id)
                .map(EncodedRule::decode_enforced),
        }
    }

    fn is_log_full(&self) -> bool {
        self.is_log_full
    }
}
