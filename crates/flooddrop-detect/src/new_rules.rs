//! The drop rules that have just begun to match, indexed by destination.
//!
//! Samples that passed before such a rule are still in the buffers, in flight, and at peers that
//! have yet to receive it. None of them is passing excess any more.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, PacketHeader, Prefix, Rule, RuleId};

use crate::prefix_set::PrefixMap;

const RETENTION: Duration = Duration::from_millis(600);

#[derive(Debug, Default)]
pub(crate) struct NewRuleIndex {
    rules: PrefixMap<Vec<(RuleId, Match)>>,
    /// Each rule's destination, and when it was added.
    additions: BTreeMap<RuleId, (Prefix, MonotonicTime)>,
    /// Whether a rule was added since the buffers were last marked.
    pub(crate) has_changed: bool,
}

impl NewRuleIndex {
    pub(crate) fn add_rule(&mut self, now: MonotonicTime, rule: &Rule) {
        if let Some(prefix) = rule.matcher.dst_addr {
            self.remove_rule(rule.id);
            self.rules
                .get_or_insert(prefix)
                .push((rule.id, rule.matcher.clone()));
            self.additions.insert(rule.id, (prefix, now));
            self.has_changed = true;
        }
    }

    pub(crate) fn remove_rule(&mut self, id: RuleId) {
        if let Some((prefix, _)) = self.additions.remove(&id) {
            (self.rules.get_or_insert(prefix)).retain(|(other, _)| *other != id);
        }
    }

    pub(crate) fn remove_expired(&mut self, now: MonotonicTime) {
        self.additions
            .retain(|_, (_, time)| now - *time < RETENTION);
        self.rules.retain(|rules| {
            rules.retain(|(id, _)| self.additions.contains_key(id));
            !rules.is_empty()
        });
    }

    pub(crate) fn list_destinations(&self) -> Vec<Prefix> {
        self.rules.list_prefixes()
    }

    #[inline]
    pub(crate) fn matches(&self, header: &PacketHeader) -> bool {
        (self.rules.iter_covering(header))
            .flatten()
            .any(|(_, matcher)| matcher.matches(header))
    }
}
