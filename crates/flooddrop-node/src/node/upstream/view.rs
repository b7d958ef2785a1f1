//! The rules and the baseline, as the exporter of FlowSpec routes reads them.

use std::net::IpAddr;
use std::time::Duration;

use flooddrop_core::frame::tunnel::TUNNEL_PROTOCOLS;
use flooddrop_core::{
    Action, Field, Match, Mode, MonotonicTime, Origin, PacketHeader, Prefix, Revision, RuleId,
    SiteId, ValueRange,
};
use flooddrop_detect::Detector;
use flooddrop_log::{EncodedRule, LogState};
use flooddrop_upstream::{DropRule, RuleState, ServerView};

use crate::enforcement::Enforcement;
use crate::{EnforcementLevel, Event, EventKind, OverrideTarget, PolicyChange};

pub(super) struct UpstreamView<'a> {
    pub(super) site: SiteId,
    pub(super) state: &'a LogState,
    pub(super) enforcement: &'a Enforcement,
    pub(super) detector: &'a Detector,
    /// On the detector's clock.
    pub(super) now: MonotonicTime,
    pub(super) unix_ms: u64,
    pub(super) log_silence: Duration,
}

/// What an event does to [`ServerView::iter_exclusions`], in ascending order of the cost of following it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ExclusionChange {
    /// Nothing, but it ends a rule, and a speaker that misses it must stop as well.
    RuleEnd,
    /// It only adds an allowlist entry.
    Addition,
    /// It may also remove an entry, or change the exemptions.
    Edit,
    /// It may change anything, or the protected or the observed prefixes.
    Replacement,
}

pub(super) fn classify_event(event: &Event) -> Option<ExclusionChange> {
    match &event.kind {
        EventKind::Create(entry) => entry
            .rule
            .is_allowlist_entry()
            .then_some(ExclusionChange::Addition),
        // An edit can turn an allowlist entry into another rule.
        EventKind::Update(entry) => {
            (entry.rule.decode_origin() == Origin::Operator).then_some(ExclusionChange::Edit)
        }
        EventKind::Withdraw(rule) | EventKind::Expire(rule) if rule.is_allowlist_entry() => {
            Some(ExclusionChange::Edit)
        }
        EventKind::Withdraw(_) => Some(ExclusionChange::RuleEnd),
        // A flood that keeps its route also renews its automatic rule.
        EventKind::Expire(rule) => {
            (rule.decode_origin() == Origin::Operator).then_some(ExclusionChange::RuleEnd)
        }
        EventKind::Policy(change) => Some(match **change {
            PolicyChange::RuleMode(_)
            | PolicyChange::SuppressionStarted(_)
            | PolicyChange::SuppressionEnded(..) => ExclusionChange::Edit,
            _ => ExclusionChange::Replacement,
        }),
        EventKind::Snapshot { .. } => Some(ExclusionChange::Replacement),
        EventKind::Merge { .. } | EventKind::Refuse { .. } => None,
    }
}

impl UpstreamView<'_> {
    fn find_rule(&self, id: RuleId) -> Option<EncodedRule> {
        self.enforcement.view_rules(self.state).find_rule(id)
    }

    /// Returns the drop rules that share a packet with `rule`, and whether each enforces it.
    fn list_overlapping_rules(&self, rule: &DropRule) -> Vec<(EncodedRule, bool)> {
        let local_rules = self.enforcement.local_rules.iter_overlapping(&rule.matcher);
        let global_rules = self.state.rules().iter_overlapping(&rule.matcher);
        let mut ids: Vec<_> = (local_rules.map(|entry| entry.rule.id))
            .chain(global_rules.map(EncodedRule::decode_id))
            .collect();
        // The log's index has no operator's rule.
        if !ids.contains(&rule.id) {
            ids.push(rule.id);
        }
        let compare_rule = |other: EncodedRule| {
            let (action, matcher) = other.decode_match();
            (action == Action::Drop).then(|| (other, rule.is_enforced_by(&matcher)))
        };
        (ids.into_iter().filter_map(|id| self.find_rule(id)))
            .filter_map(compare_rule)
            .collect()
    }

    /// Returns the traffic that an operator has told the servers to pass, other than by the allowlist.
    pub(super) fn list_exemptions(&self) -> Vec<Match> {
        let suppressions = (self.state.suppressions().values())
            .filter(|suppression| self.enforcement.has_suppression(suppression.id))
            .map(|suppression| suppression.matcher.clone());
        let overridden = (self.enforcement.modes.overrides.iter_set()).filter_map(|entry| {
            let OverrideTarget::DisableRule(id) = entry.target else {
                return None;
            };
            (entry.matcher.clone()).or_else(|| Some(self.find_rule(id)?.decode_match().1))
        });
        // A router does not see whether the inner packet is allowlisted.
        let tunnels = self
            .state
            .policy()
            .tunnel_sources
            .iter()
            .flat_map(|source| {
                TUNNEL_PROTOCOLS.map(|number| {
                    let mut tunnel = Match::default();
                    tunnel.src_addr = Some(*source);
                    tunnel.set_range(Field::Protocol, Some(ValueRange::exact(number.into())));
                    tunnel
                })
            });
        suppressions.chain(overridden).chain(tunnels).collect()
    }

    /// Returns the match of the allowlist `entry`, if it applies at this site.
    fn decode_entry(&self, entry: &EncodedRule) -> Option<Match> {
        (entry.decode_mode_at(self.site) == Some(Mode::Enforce)).then(|| entry.decode_match().1)
    }

    /// Returns the match of the allowlist entry that `event` creates or updates.
    pub(super) fn find_added_entry(&self, event: &Event) -> Option<Match> {
        match &event.kind {
            EventKind::Create(entry) | EventKind::Update(entry)
                if entry.rule.is_allowlist_entry() =>
            {
                self.decode_entry(&entry.rule)
            }
            _ => None,
        }
    }

    fn get_mode(&self, destination: &Prefix) -> Mode {
        self.enforcement.modes.destinations().get_mode(destination)
    }
}

impl ServerView for UpstreamView<'_> {
    fn get_revision(&self) -> Option<Revision> {
        self.enforcement.is_active().then(|| self.state.revision())
    }

    fn get_site_size(&self) -> usize {
        self.state.get_site_size(self.site).unwrap_or(1)
    }

    fn get_log_silence(&self) -> Duration {
        self.log_silence
    }

    fn get_protected_prefixes(&self) -> &[Prefix] {
        &self.state.policy().protected_prefixes
    }

    fn find_drop_rule(&self, id: RuleId) -> Option<DropRule> {
        let rule = self.find_rule(id)?.decode_enforced();
        let evidence = rule.evidence.as_deref();
        let collateral_ppm = evidence.map_or(0, |evidence| evidence.estimated_collateral_ppm);
        let baseline_pps = evidence.map_or(0, |evidence| evidence.baseline_pps);
        let rate_pps = baseline_pps.saturating_mul(collateral_ppm.into()) / 1_000_000;
        // No sample shows what a route would drop in place of a deferred condition.
        let is_exportable = rule.action == Action::Drop && rule.matcher.find_deferred().is_none();
        is_exportable.then(|| DropRule {
            matcher: rule.matcher,
            id,
            is_group: false,
            collateral_ppm,
            collateral_pps: rate_pps.try_into().unwrap_or(u32::MAX),
        })
    }

    fn get_rule_state(&self, rule: &DropRule) -> RuleState {
        let modes = &self.enforcement.modes;
        let mut state = RuleState {
            is_disabled: self.enforcement.is_active()
                && (rule.matcher.dst_addr)
                    .is_none_or(|prefix| self.get_mode(&prefix) == Mode::Observe),
            ..RuleState::default()
        };
        for (other, is_enforcing) in self.list_overlapping_rules(rule) {
            let id = other.decode_id();
            state.counting_ids.push(id);
            if is_enforcing {
                state.is_disabled |= modes.overrides.disables_rule(id, &other);
                if !modes.attach_mode(other).is_observed {
                    state.enforcing_ids.push(id);
                }
            }
        }
        state
    }

    fn iter_exclusions(&self) -> impl Iterator<Item = Match> {
        let rules = self.state.rules();
        (rules.iter().filter(|rule| rule.is_allowlist_entry()))
            .take(rules.count_allowlist_entries())
            .filter_map(|entry| self.decode_entry(entry))
            .chain(self.list_exemptions())
    }

    fn iter_observed_prefixes(&self) -> impl Iterator<Item = Prefix> {
        let prefixes = self.enforcement.modes.destinations().prefixes.iter();
        prefixes.filter_map(|(prefix, mode)| (*mode == Mode::Observe).then_some(*prefix))
    }

    fn iter_blackholes(&self) -> impl Iterator<Item = IpAddr> {
        // A blackhole is a global rule, and ends on this server's clock if the log is unreachable.
        let is_enforced = self.enforcement.level() == EnforcementLevel::Full;
        (self.state.blackholes().values())
            .filter(move |blackhole| is_enforced && blackhole.is_live(self.unix_ms))
            .map(|blackhole| blackhole.address)
            .filter(|address| self.get_mode(&Prefix::from(*address)) == Mode::Enforce)
    }

    fn iter_baseline(&self, victim: Prefix) -> impl Iterator<Item = &PacketHeader> {
        self.detector.iter_baseline(self.now, victim)
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::Rule;

    use super::*;

    #[test]
    fn speakers_must_follow_the_end_of_an_operators_drop_rule() {
        let matcher = "dst_addr=198.18.0.0/24".parse().unwrap();
        let rule = EncodedRule::from(&Rule::new(
            RuleId::Global(1),
            Origin::Operator,
            Action::Drop,
            matcher,
        ));
        for kind in [EventKind::Withdraw(rule.clone()), EventKind::Expire(rule)] {
            let revision = Some(Revision(2));
            assert_eq!(
                classify_event(&Event { revision, kind }),
                Some(ExclusionChange::RuleEnd)
            );
        }
    }
}
