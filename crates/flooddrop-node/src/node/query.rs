//! Read-only views of a node.

use flooddrop_core::{Endpoint, Match, MonotonicTime, RuleId};
use flooddrop_detect::MatchEstimate;
use flooddrop_log::{LogState, RenewalSource, Suppression};
use flooddrop_site::{DatagramSize, SiteCounters};

use super::Node;
use super::log_clock::shift_expiry;
use crate::withdrawals::is_auxiliary_suppression;
use crate::{
    AttackReport, DestinationModes, EnforcedRule, EnforcementLevel, NodeCounters, NodeStatus,
    NodeWarning, Override,
};

impl Node {
    /// Returns whether the server enforces every rule.
    pub fn is_ready(&self) -> bool {
        self.enforcement.level() == EnforcementLevel::Full
    }

    fn list_warnings(&self) -> Vec<NodeWarning> {
        let conditions = [
            (
                NodeWarning::OverridesLost,
                self.enforcement.modes.overrides.is_lost(),
            ),
            (
                NodeWarning::DuplicateServerId,
                self.site.local_server() != self.identity.server,
            ),
            (
                NodeWarning::NoAggregator,
                self.fleet.is_enabled() && self.site_view.lacks_aggregator(),
            ),
            (
                NodeWarning::DetectorBehind,
                self.detection.detector.is_behind(),
            ),
            (NodeWarning::OtherFleet, self.site.hears_other_fleet()),
            (
                NodeWarning::SmallMtu,
                self.site.datagram_size() == DatagramSize::Small,
            ),
            (
                NodeWarning::MixedVersions,
                !self.site_view.control.other_version_servers.is_empty(),
            ),
        ];
        conditions
            .into_iter()
            .filter_map(|(warning, holds)| holds.then_some(warning))
            .collect()
    }

    /// Returns the state of the server and of its site.
    pub fn get_status(&self, now: MonotonicTime) -> NodeStatus {
        NodeStatus {
            is_ready: self.is_ready(),
            enforcement: self.enforcement.level(),
            revision: self.log.state().revision(),
            mode: self.destination_modes().default,
            global_rule_count: self.log.state().rules().len(),
            local_rule_count: self.enforcement.local_rules.len(),
            held_rules: self
                .enforcement
                .modes
                .held_rules()
                .iter()
                .copied()
                .collect(),
            has_baseline: self.detection.detector.has_baseline(),
            log: self.log.get_status(now),
            site: self.site_view.status,
            warnings: self.list_warnings(),
        }
    }

    /// Returns the enforced rules with an ID above `after`, ascending: global ones, then local ones.
    /// Each expiry is the current one, on this server's wall clock.
    pub fn list_rules(
        &self,
        now: MonotonicTime,
        after: Option<RuleId>,
    ) -> impl Iterator<Item = EnforcedRule> {
        let (global_number, first_local_number) = match after {
            None => (0, Some(0)),
            Some(RuleId::Global(number)) => (number, Some(0)),
            Some(RuleId::Local(number)) => (u64::MAX, number.checked_add(1)),
        };
        let log_clock_offset_ms = self.compute_log_clock_offset_ms(now);
        let global_rules = self
            .enforcement
            .view_rules(self.log.state())
            .iter_global_rules(global_number)
            .map(move |rule| shift_expiry(rule, log_clock_offset_ms));
        let local_rules = first_local_number
            .filter(|_| self.enforcement.is_active())
            .into_iter()
            .flat_map(|number| self.enforcement.local_rules.iter_range(number..=u64::MAX))
            .map(|entry| entry.encode_with_expiry(&self.clock));
        let probe_rules = (self.enforcement.releases.iter_probe_rules())
            .filter(move |entry| Some(entry.rule.decode_id()) > after);
        global_rules
            .chain(local_rules)
            .map(|rule| self.enforcement.modes.attach_mode(rule))
            .chain(probe_rules)
    }

    /// Returns the enforced rule `id`, as [`list_rules`](Self::list_rules) shows it.
    pub fn get_rule(&self, now: MonotonicTime, id: RuleId) -> Option<EnforcedRule> {
        let mut probe_rules = self.enforcement.releases.iter_probe_rules();
        if let Some(entry) = probe_rules.find(|entry| entry.rule.decode_id() == id) {
            return Some(entry);
        }
        let rule = self
            .enforcement
            .view_rules(self.log.state())
            .find_rule(id)?;
        Some(
            self.enforcement
                .modes
                .attach_mode(match self.enforcement.local_rules.get(id) {
                    Some(entry) => entry.encode_with_expiry(&self.clock),
                    None => shift_expiry(&rule, self.compute_log_clock_offset_ms(now)),
                }),
        )
    }

    /// Returns the suppressions, with their expiry converted from log time to the wall clock.
    pub fn list_suppressions(&self, now: MonotonicTime) -> impl Iterator<Item = Suppression> {
        let offset_ms = self.compute_log_clock_offset_ms(now);
        let suppressions = self
            .log
            .state()
            .suppressions()
            .values()
            .filter(|suppression| {
                self.enforcement.has_suppression(suppression.id)
                    || is_auxiliary_suppression(self.log.state(), suppression)
            });
        suppressions.map(move |suppression| Suppression {
            expires_at_unix_ms: suppression.expires_at_unix_ms.saturating_add(offset_ms),
            ..suppression.clone()
        })
    }

    /// Returns the log's state: policy, suppressions and revocations. Its rules are all enforced
    /// only at [`EnforcementLevel::Full`].
    pub const fn log_state(&self) -> &LogState {
        self.log.state()
    }

    /// Returns what answers a restore's query about renewed rules.
    pub fn copy_renewal_source(&self) -> RenewalSource {
        self.log.copy_renewal_source()
    }

    /// Returns the site's members, this server included, in ascending order of ID.
    pub fn members(&self) -> &[Endpoint] {
        &self.site_view.members
    }

    /// Returns the mode of every destination, after the policy and the overrides.
    pub const fn destination_modes(&self) -> &DestinationModes {
        self.enforcement.modes.destinations()
    }

    /// Returns the overrides in force.
    pub fn iter_overrides(&self) -> impl Iterator<Item = &Override> {
        self.enforcement.modes.overrides.iter_set()
    }

    /// Returns the site's ongoing attacks.
    pub fn list_attacks(&self) -> Vec<AttackReport> {
        self.detection
            .detector
            .list_attacks()
            .into_iter()
            .map(|attack| self.detection.build_report(&self.clock, attack))
            .collect()
    }

    /// Returns what may let `attack` pass, which the detector's status does not consider.
    pub fn inspect_attack(&self, attack: &flooddrop_detect::Attack) -> crate::AttackConditions {
        self.enforcement.inspect_attack(self.log.state(), attack)
    }

    /// Estimates from this server's recent samples what `matcher` would apply to.
    pub fn estimate_match(&self, now: MonotonicTime, matcher: &Match) -> MatchEstimate {
        self.detection
            .detector
            .estimate_match(self.clock.lost_time.correct_time(now), matcher)
    }

    /// Returns up to `max_count` uniform samples of this server's legitimate traffic.
    pub fn sample_baseline(
        &self,
        now: MonotonicTime,
        max_count: usize,
    ) -> Vec<flooddrop_core::Sample> {
        self.detection
            .detector
            .sample_baseline(self.clock.lost_time.correct_time(now), max_count)
    }

    /// Returns the node's counters.
    pub const fn counters(&self) -> NodeCounters {
        self.counters
    }

    /// Returns the site exchange's counters.
    pub fn site_counters(&self) -> SiteCounters {
        self.site.counters()
    }
}
