//! A filter that applies the reference matcher to every rule.

use std::collections::BTreeMap;
use std::sync::Arc;

use flooddrop_core::{
    Action, FilterChange, Mode, PacketHeader, Prefix, Rule, RuleId, Sample, Verdict, tcp_flags,
};
use flooddrop_node::{EnforcedRule, Event, EventKind, PolicyChange};

/// What one server enforces.
#[derive(Clone, Debug, Default)]
pub struct ReferenceFilter {
    /// Each rule, and whether it is only observed.
    pub rules: BTreeMap<RuleId, (Arc<Rule>, bool)>,
    default_mode: Mode,
    prefix_modes: Vec<(Prefix, Mode)>,
}

impl ReferenceFilter {
    /// Applies the filter changes of `event`. Its rules also get the fields that those omit, and
    /// the version of a renewal. What they match and do comes only from the filter changes.
    pub(crate) fn apply_event(&mut self, event: &Event) {
        for change in event.iter_filter_changes() {
            self.apply_change(change);
        }
        match &event.kind {
            EventKind::Create(entry) | EventKind::Update(entry) => self.complete_rule(entry),
            EventKind::Snapshot { rules, .. } => {
                rules.iter().for_each(|entry| self.complete_rule(&entry));
            }
            EventKind::Policy(change) => {
                if let PolicyChange::RuleMode(entry) = &**change {
                    self.complete_rule(entry);
                }
            }
            _ => {}
        }
    }

    fn complete_rule(&mut self, entry: &EnforcedRule) {
        if let Some((rule, _)) = self.rules.get_mut(&entry.rule.decode_id()) {
            *rule = Arc::new(Rule {
                origin: rule.origin,
                action: rule.action,
                matcher: rule.matcher.clone(),
                ..entry.rule.decode()
            });
        }
    }

    pub(crate) fn apply_change(&mut self, change: FilterChange) {
        match change {
            FilterChange::Upsert { rule, observe } => {
                drop(self.rules.insert(rule.id, (rule, observe)));
            }
            FilterChange::Remove(id) => drop(self.rules.remove(&id)),
            FilterChange::ReplaceSet(..)
            | FilterChange::ReplaceAllSets(_)
            | FilterChange::SetTunnelSources(_)
            | FilterChange::SetProtectedPrefixes(_) => {}
            FilterChange::Clear => self.rules.clear(),
            FilterChange::SetModes { default, prefixes } => {
                (self.default_mode, self.prefix_modes) = (default, prefixes);
            }
        }
    }

    /// Returns whether `header` is dropped.
    pub fn drops_header(&self, header: &PacketHeader) -> bool {
        self.build_sample(header, 1, false)
            .is_some_and(|sample| sample.verdict == Verdict::Drop)
    }

    /// Returns whether `header` is dropped, or is a SYN that the kernel filter would challenge.
    pub(crate) fn may_stop_header(&self, header: &PacketHeader) -> bool {
        let id = self
            .build_sample(header, 1, false)
            .and_then(|sample| sample.rule);
        let is_challenged = id
            .map(|id| &self.rules[&id])
            .is_some_and(|(rule, is_observed)| rule.action == Action::Challenge && !is_observed);
        self.drops_header(header)
            || is_challenged
                && header.get_tcp_flags() == Some(tcp_flags::SYN)
                && self.get_mode(header) == Mode::Enforce
    }

    /// Returns `None` for an allowlisted header. A filter may name any of several matching rules:
    /// this one names the lowest ID, or with `prefers_highest_id` the highest.
    pub(crate) fn build_sample(
        &self,
        header: &PacketHeader,
        weight: u32,
        prefers_highest_id: bool,
    ) -> Option<Sample> {
        let matching = self
            .rules
            .values()
            .filter(|(rule, _)| rule.matcher.matches(header));
        let get_precedence = |(rule, is_observed): &&(Arc<Rule>, bool)| (*is_observed, rule.action);
        let decisive = if prefers_highest_id {
            matching.rev().min_by_key(get_precedence)
        } else {
            matching.min_by_key(get_precedence)
        };
        let verdict = match decisive.map(|(rule, is_observed)| (rule.action, is_observed)) {
            Some((Action::Allow, _)) => return None,
            // Like the in-memory filter, this one cannot transmit, so it passes challenged packets.
            Some((Action::Drop, false)) if self.get_mode(header) == Mode::Enforce => Verdict::Drop,
            _ => Verdict::Pass,
        };
        Some(Sample {
            header: *header,
            weight,
            rule: decisive.map(|(rule, _)| rule.id),
            verdict,
        })
    }

    fn get_mode(&self, header: &PacketHeader) -> Mode {
        let covering = self
            .prefix_modes
            .iter()
            .filter(|(prefix, _)| prefix.contains(header.family(), header.dst_addr));
        covering
            .max_by_key(|(prefix, _)| prefix.length())
            .map_or(self.default_mode, |(_, mode)| *mode)
    }
}
