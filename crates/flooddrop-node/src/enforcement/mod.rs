//! Turns the log's state, the local rules, the holds and the overrides into events for the filter.

mod decision;
mod log_changes;
mod merged_rules;
mod modes;
mod releases;
mod rule_set;
mod splitting;

use flooddrop_core::{
    Action, Match, MonotonicTime, Origin, PacketHeader, Revision, RuleId, Sample, SiteId, Verdict,
};
use flooddrop_detect::Attack;
use flooddrop_log::{EncodedRule, LogState, Refusal, RuleTable};

use self::merged_rules::{MergedRules, is_orphaned_copy, lacks_successor};
use self::modes::RuleModes;
use self::releases::Releases;
pub(crate) use self::rule_set::{CombinedRules, DetectorRules};
use crate::clock::Clock;
use crate::detection::{AttackConditions, Detection};
use crate::local_rules::{EndCause, LocalChange, LocalRules};
use crate::overrides::Overrides;
use crate::pulse::PulseHistory;
use crate::summary::Digest;
use crate::suppressions::SuppressionIndex;
use crate::{
    EnforcedRule, EnforcementLevel, Event, EventBatch, EventKind, NodeCounters, PolicyChange,
};

/// The parts of the node that [`Enforcement`] uses and does not own.
pub(crate) struct EnforcementContext<'a> {
    pub(crate) state: &'a LogState,
    pub(crate) clock: &'a Clock,
    pub(crate) detection: &'a mut Detection,
    pub(crate) counters: &'a mut NodeCounters,
}

#[derive(Debug)]
pub(crate) struct Enforcement {
    pub(crate) local_rules: LocalRules,
    pub(crate) modes: RuleModes,
    pub(crate) releases: Releases,
    site: SiteId,
    level: EnforcementLevel,
    suppressions: SuppressionIndex,
    pulses: PulseHistory,
    merged_rules: MergedRules,
    has_new_hold: bool,
    /// Whether one of `events` updates a rule that was an allowlist entry.
    replaces_allowlist_entry: bool,
    /// The events of the input being processed. They take effect together.
    events: Vec<Event>,
}

impl Enforcement {
    pub(crate) fn new(
        site: SiteId,
        state: &LogState,
        overrides: Overrides,
        tombstones: Vec<(u64, EndCause)>,
    ) -> Self {
        let mut local_rules = LocalRules::default();
        for (number, cause) in tombstones {
            local_rules.insert_tombstone(number, cause);
        }
        Self {
            local_rules,
            modes: RuleModes::new(site, overrides),
            releases: Releases::default(),
            site,
            level: EnforcementLevel::None,
            suppressions: SuppressionIndex::from_state(state),
            pulses: PulseHistory::default(),
            merged_rules: MergedRules::default(),
            has_new_hold: false,
            replaces_allowlist_entry: false,
            events: Vec::new(),
        }
    }

    pub(crate) const fn level(&self) -> EnforcementLevel {
        self.level
    }

    /// Returns whether the filter has an allowlist, and so may drop.
    pub(crate) fn is_active(&self) -> bool {
        self.level > EnforcementLevel::None
    }

    pub(crate) const fn view_rules<'a>(&'a self, state: &'a LogState) -> CombinedRules<'a> {
        CombinedRules {
            state,
            local_rules: &self.local_rules,
            level: self.level,
        }
    }

    pub(crate) fn compute_digest(&self) -> Digest {
        let digest = self.local_rules.digest() ^ self.modes.overrides.site_digest();
        let [digest @ .., _, _, _, _] = digest.to_le_bytes();
        digest
    }

    /// Returns the latest round that decided a local rule or a site override known here.
    pub(crate) fn get_changed_round(&self) -> u64 {
        let override_round = self.modes.overrides.site_changed_round();
        self.local_rules.changed_round().max(override_round)
    }

    /// Returns whether detection must ignore `header`.
    pub(crate) fn suppresses_header(&self, header: &PacketHeader) -> bool {
        self.suppressions.suppresses_header(header)
    }

    /// Returns `sample` without its rule, if that is an operator's rule that does not drop all that
    /// it matches. Such a rule must hide neither a flood nor a service from the detector.
    pub(crate) fn remove_staged_rule(&self, state: &LogState, mut sample: Sample) -> Sample {
        let is_passed = sample.verdict == Verdict::Pass;
        let passes_packets = |rule: &EncodedRule| {
            rule.decode_origin() == Origin::Operator
                && (rule.decode_match().0 != Action::Drop
                    || is_passed && self.modes.is_observed(rule.decode_id()))
        };
        sample
            .rule
            .take_if(|id| state.rules().get(*id).is_some_and(passes_packets));
        sample
    }

    pub(crate) fn inspect_attack(&self, state: &LogState, attack: &Attack) -> AttackConditions {
        let (examples, matches) = (&attack.evidence.example_headers, &attack.matches);
        let destination = Match::from_destination(attack.victim);
        AttackConditions {
            has_suppressed_match: (matches.iter()).any(|matcher| {
                self.suppressions
                    .split_flood_match(matcher, examples)
                    .is_empty()
            }),
            has_only_suppressed_matches: !matches.is_empty()
                && (matches.iter())
                    .all(|matcher| self.suppressions.split_match(matcher).is_empty()),
            is_dropping_disabled: (self.modes)
                .is_dropping_disabled(self.view_rules(state), &attack.victim),
            has_limit: (self.local_rules.iter()).any(|entry| {
                entry.rule.action != Action::Drop && entry.rule.matcher.overlaps(&destination)
            }),
        }
    }

    /// Returns whether a rule has arrived held since the last call. A round must then judge it.
    pub(crate) fn take_new_hold(&mut self) -> bool {
        std::mem::take(&mut self.has_new_hold)
    }

    /// Returns the events since the last call, in order.
    pub(crate) fn take_events(&mut self, context: &mut EnforcementContext) -> Vec<Event> {
        self.collect_local_changes(context);
        self.follow_reaction_tests(context);
        std::mem::take(&mut self.events)
    }

    /// Classifies `events`, which include the result of the last [`Self::take_events`].
    pub(crate) fn build_batch(&mut self, events: Vec<Event>) -> EventBatch {
        EventBatch::new(events, std::mem::take(&mut self.replaces_allowlist_entry))
    }

    fn push_event(&mut self, revision: Option<Revision>, kind: EventKind) {
        if self.is_active() {
            self.events.push(Event { revision, kind });
        }
    }

    fn push_mode_changes(&mut self, changes: impl IntoIterator<Item = PolicyChange>) {
        for change in changes {
            self.push_event(None, EventKind::Policy(Box::new(change)));
        }
    }

    pub(crate) fn push_refusal(&mut self, rule: EncodedRule, refusal: Refusal) {
        let refusal = Box::new(refusal);
        self.push_event(None, EventKind::Refuse { rule, refusal });
    }

    /// Starts to enforce the rules of `level`, which is above the current one.
    pub(crate) fn raise_level(
        &mut self,
        context: &mut EnforcementContext,
        level: EnforcementLevel,
    ) {
        // Earlier changes belong to the earlier level.
        self.collect_local_changes(context);
        self.level = level;
        self.replace_rules(context, &RuleTable::default());
    }

    /// Replaces the filter's whole content, so that the allowlist and the drop rules arrive
    /// together. The detector already knows the rules in `registered`.
    fn replace_rules(&mut self, context: &mut EnforcementContext, registered: &RuleTable) {
        let (state, is_full) = (context.state, self.level == EnforcementLevel::Full);
        self.apply_policy(context);
        // A peer that is further in the log may know the successor, so this end must not bind it.
        self.local_rules.end_rules(EndCause::Expired, |entry| {
            is_orphaned_copy(context.clock.now, state, entry)
        });
        if is_full {
            for rule in state.rules().iter_changed_since(registered) {
                self.register_rule(context, rule.clone());
            }
        } else {
            let (modes, rules) = self.split_modes(state);
            for rule in rules.iter_global_rules(0) {
                modes.update_rule(rule);
            }
        }
        self.collect_local_changes(context);
        self.update_overridden_rules(state);
        let local_rules = self.local_rules.iter().map(|entry| (&entry.rule).into());
        let global_rules = self.view_rules(state).iter_global_rules(0).cloned();
        let rules = global_rules.chain(local_rules);
        let rules = rules.map(|rule| self.modes.attach_mode(rule));
        let rules: crate::SnapshotRules = rules.chain(self.releases.iter_probe_rules()).collect();
        let snapshot = EventKind::Snapshot {
            rules: rules.with_sets(state.list_source_sets()),
            modes: Box::new(self.modes.destinations().clone()),
            clock_offset_ms: state.clock_offset_ms(),
        };
        self.push_event(is_full.then(|| state.revision()), snapshot);
    }

    /// Adopts the state's policy, and ends the local rules that it or a suppression forbids.
    fn apply_policy(&mut self, context: &mut EnforcementContext) {
        let state = context.state;
        context.detection.set_policy(state.policy());
        self.modes.update_destinations(state.policy());
        if self.is_active() {
            self.split_suppressed_rules();
            for cause in [EndCause::Withdrawn, EndCause::Expired] {
                self.local_rules.end_rules(cause, |entry| {
                    entry.get_end_cause(state.cursor().into()) == cause
                        && !is_permitted(state, &self.suppressions, &entry.rule.matcher)
                });
            }
        }
    }

    /// Tells the detector about a rule that is entering the filter, and decides the rule's mode.
    fn register_rule(
        &mut self,
        context: &mut EnforcementContext,
        rule: EncodedRule,
    ) -> EnforcedRule {
        let id = rule.decode_id();
        // An operator's rule is not decoded: detection waits while an import's 100,000 pass here.
        let is_held = if rule.decode_origin() == Origin::Automatic {
            if !id.is_local() {
                self.merged_rules.record_arrival(id);
            }
            let now = context.clock.get_corrected_time();
            context
                .detection
                .detector
                .handle_rule_added(now, &rule.decode_enforced())
        } else {
            context.detection.detector.handle_rule_removed(id);
            self.merged_rules.take_rules(id);
            false
        };
        self.has_new_hold |= self.modes.set_held(id, is_held) && is_held;
        self.modes.update_rule(&rule);
        self.modes.attach_mode(rule)
    }

    fn unregister_rule(&mut self, context: &mut EnforcementContext, id: RuleId) {
        context.detection.detector.handle_rule_removed(id);
        self.merged_rules.take_rules(id);
        self.modes.remove_rule(id);
    }

    fn update_overridden_rules(&mut self, state: &LogState) -> Vec<PolicyChange> {
        let (modes, rules) = self.split_modes(state);
        modes.update_overridden_rules(rules)
    }

    const fn split_modes<'a>(
        &'a mut self,
        state: &'a LogState,
    ) -> (&'a mut RuleModes, CombinedRules<'a>) {
        let (local_rules, level) = (&self.local_rules, self.level);
        (
            &mut self.modes,
            CombinedRules {
                state,
                local_rules,
                level,
            },
        )
    }

    /// Applies a change of the overrides.
    pub(crate) fn apply_overrides(&mut self, context: &mut EnforcementContext) {
        self.collect_local_changes(context);
        self.releases.is_stale = true;
        if self.modes.update_destinations(context.state.policy()) {
            self.push_mode_changes([PolicyChange::Modes(self.modes.destinations().clone())]);
        }
        let changes = self.update_overridden_rules(context.state);
        self.push_mode_changes(changes);
    }

    /// Ends the local rules whose TTL has passed. The narrowed copies of a held rule replace it at
    /// this site, so they last for as long as it does.
    pub(crate) fn expire_local_rules(&mut self, now: MonotonicTime, state: &LogState) {
        self.local_rules.expire_rules(now, |rule| {
            let mut covering = state.rules().iter_covering(&rule.matcher);
            covering.any(|global| self.modes.held_rules().contains(&global.decode_id()))
                && !lacks_successor(state, rule)
        });
    }

    /// Converts the local rules' changes to events, and tells the detector about them.
    pub(crate) fn collect_local_changes(&mut self, context: &mut EnforcementContext) {
        for change in self.local_rules.take_changes() {
            let kind = match change {
                LocalChange::Created(rule) => {
                    context.counters.local_rules_created += 1;
                    let entry = self.register_rule(context, EncodedRule::from(&rule));
                    let list_overlapping = || {
                        let overlapping = context.state.rules().iter_overlapping(&rule.matcher);
                        overlapping.map(EncodedRule::decode_enforced).collect()
                    };
                    let now = context.clock.get_corrected_time();
                    (context.detection.detector).add_overlapping_rules(
                        now,
                        rule.id,
                        list_overlapping,
                    );
                    EventKind::Create(entry)
                }
                LocalChange::Ended(mut entry, cause) => {
                    self.unregister_rule(context, entry.rule.id);
                    entry.rule.version = entry.rule.version.saturating_add(1);
                    let rule = entry.encode_with_expiry(context.clock);
                    match cause {
                        EndCause::Withdrawn => EventKind::Withdraw(rule),
                        EndCause::Evicted => EventKind::Expire(rule),
                        EndCause::Expired => {
                            self.pulses.record_expiry(
                                context.clock.now,
                                &entry.rule.matcher,
                                entry.ttl,
                            );
                            EventKind::Expire(rule)
                        }
                        EndCause::MergedInto(number) => {
                            context.counters.local_rules_merged += 1;
                            let merged_into = RuleId::Local(number);
                            EventKind::Merge { rule, merged_into }
                        }
                    }
                }
            };
            self.push_event(None, kind);
        }
    }
}

/// Returns whether the policy and the suppressions permit a local rule with `matcher`.
fn is_permitted(state: &LogState, suppressions: &SuppressionIndex, matcher: &Match) -> bool {
    let is_protected = |destination| state.policy().is_protected(&destination);
    matcher.dst_addr.is_some_and(is_protected) && !suppressions.suppresses_match(matcher)
}
