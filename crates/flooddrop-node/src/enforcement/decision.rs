//! Creates and renews local rules, as the detector decides or a peer reports.

use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{Action, Author, FeatureLevel, MonotonicTime, Origin, Rule, RuleId};
use flooddrop_detect::{
    Decision, FleetDecision, Hold, ImportCause, NewRule, SaturationCause, SaturationDecision,
    refuses_new_clients,
};
use flooddrop_log::{EncodedRule, LogState, RefusalKind};

use super::merged_rules::{format_copy_reason, is_outdated_copy};
use super::{Enforcement, EnforcementContext, is_permitted};
use crate::local_rules::{EndCause, LocalRule, MAX_LOCAL_RULES};
use crate::site_view::SiteView;

/// Keeps a rule within one message between peers.
const MAX_EXAMPLE_HEADERS: usize = 8;
/// Other sites cannot fill the local table.
const MAX_IMPORTED_RULES: usize = MAX_LOCAL_RULES / 2;
/// The TTL of a rule that refuses every new client of a service. A flood is last reported up to
/// 0.5 s after its end, and the rule must end within 3 s.
pub(super) const REFUSING_RULE_TTL: Duration = Duration::from_secs(2);
/// With more local rules, their reports take turns for so long that such a rule could lapse.
const MAX_RULES_WITH_SHORT_TTL: usize = 1024;

/// Where the match of a new local rule comes from.
#[derive(Clone, Copy)]
pub(super) enum MatchSource {
    Mined,
    Imported(ImportCause),
    GlobalRule(RuleId),
    MergedRule { id: RuleId, successor: RuleId },
    Saturation(SaturationCause),
}

impl Enforcement {
    /// Applies the holds, new rules and renewals of the site's last round. Returns the global rules
    /// that must be renewed in the log, because no local rule's proposal will do it.
    pub(crate) fn apply_decision(
        &mut self,
        context: &mut EnforcementContext,
        site: &SiteView,
        decision: &Decision,
    ) -> Vec<RuleId> {
        let now = context.clock.now;
        (self.local_rules).follow_policy_ttl(now, context.state.policy().rule_ttl);
        for hold in &decision.holds {
            self.apply_hold(context.state, *hold);
        }
        self.merged_rules.record_round(now);
        self.copy_merged_rules(context, site);
        let is_behind = self.lacks_peer_decision(site);
        for new_rule in &decision.new_rules {
            // Global rules do not count: they reach the servers of a site in different rounds.
            match self
                .local_rules
                .find_covering(&new_rule.matcher, new_rule.action)
            {
                Some(id) => self.local_rules.renew_rule(now, id),
                // A challenged flood is decided again and again, so a peer probably holds the rule.
                None if is_behind && new_rule.action == Action::Challenge => {}
                None => self.create_local_rule(context, site, new_rule.clone(), MatchSource::Mined),
            }
        }
        self.apply_saturation(context, site, &decision.saturation);
        self.apply_imports(context, site, &decision.fleet);
        let mut renewals = decision.renewals.clone();
        renewals.retain(|&id| {
            if id.is_local() {
                self.renew_local_rule(now, id);
            }
            !id.is_local() && self.renew_local_copies(context, site, id)
        });
        for (id, destinations) in &decision.partial_renewals {
            self.renew_parts(now, context.state, *id, destinations);
        }
        self.collect_local_changes(context);
        renewals
    }

    fn lacks_peer_decision(&self, site: &SiteView) -> bool {
        let ((site_changed_round, _), _) = site.control.newest_holder;
        self.get_changed_round() < site_changed_round
    }

    fn apply_saturation(
        &mut self,
        context: &mut EnforcementContext,
        site: &SiteView,
        decision: &SaturationDecision,
    ) {
        let (now, is_behind) = (context.clock.now, self.lacks_peer_decision(site));
        for (rule, cause) in &decision.new_rules {
            match self.local_rules.find_covering(&rule.matcher, rule.action) {
                Some(id) => self.local_rules.extend_rule(now, id, false),
                None if is_behind && rule.action == Action::Challenge => {}
                None => {
                    let source = MatchSource::Saturation(*cause);
                    self.create_local_rule(context, site, rule.clone(), source);
                }
            }
        }
        for &id in &decision.renewals {
            self.local_rules.extend_rule(now, id, false);
        }
        for &(id, is_kept) in &decision.confirmations {
            if !is_kept {
                self.local_rules.end_rule(id, EndCause::Withdrawn);
            } else if let Some(mut entry) = self.local_rules.get(id).cloned() {
                // A rule never changes, so one of this round replaces it.
                entry.rule.author.reason =
                    Some(SaturationCause::BelowThreshold.get_reason().into());
                self.local_rules.insert_rule(LocalRule {
                    position: entry.position,
                    ..LocalRule::new(entry.rule, site.status.round, entry.ttl, entry.deadline)
                });
            }
        }
    }

    fn apply_imports(
        &mut self,
        context: &mut EnforcementContext,
        site: &SiteView,
        decision: &FleetDecision,
    ) {
        let now = context.clock.now;
        for &id in &decision.local_renewals {
            self.local_rules.extend_rule(now, id, false);
        }
        let rules = self
            .local_rules
            .iter()
            .take_while(|_| !decision.imports.is_empty());
        let mut imported_count = rules
            .filter_map(|entry| ImportCause::from_rule(&entry.rule))
            .count();
        // A challenged flood is imported again at each count, so a peer probably holds the rule.
        let is_behind = self.lacks_peer_decision(site);
        for (new_rule, cause) in &decision.imports {
            if let Some(id) = self
                .local_rules
                .find_covering(&new_rule.matcher, new_rule.action)
            {
                self.local_rules
                    .extend_rule(now, id, *cause == ImportCause::FleetTotal);
            } else if imported_count < MAX_IMPORTED_RULES
                && !(is_behind && new_rule.action == Action::Challenge)
            {
                imported_count += 1;
                self.create_local_rule(
                    context,
                    site,
                    new_rule.clone(),
                    MatchSource::Imported(*cause),
                );
            }
        }
    }

    pub(super) fn apply_hold(&mut self, state: &LogState, hold: Hold) {
        if let Some(rule) = state.rules().get(hold.rule)
            && self.modes.set_held(hold.rule, hold.is_held)
        {
            // A rule that this site derived or imported was checked against its own baseline.
            if hold.is_held
                && let Some(copy) = self.local_rules.find_equal(&rule.decode_enforced().matcher)
                && copy.rule.author.reason.is_some()
                && ImportCause::from_rule(&copy.rule).is_none()
                && SaturationCause::from_rule(&copy.rule).is_none()
            {
                self.local_rules.end_rule(copy.rule.id, EndCause::Withdrawn);
            }
            self.merged_rules.record_hold(hold.rule);
            self.releases.is_stale = true;
            let (modes, rules) = self.split_modes(state);
            let changes = modes.update_rules(rules, [hold.rule]);
            self.push_mode_changes(changes);
        }
    }

    /// Renews the local rules that drop the flood of the global rule `id`, since the filter reports
    /// only one of the rules that match. Returns whether `id` needs a renewal of its own.
    fn renew_local_copies(
        &mut self,
        context: &mut EnforcementContext,
        site: &SiteView,
        id: RuleId,
    ) -> bool {
        let now = context.clock.now;
        let global_rule = context
            .state
            .rules()
            .get(id)
            .map(EncodedRule::decode_enforced);
        let is_held = self.modes.held_rules().contains(&id);
        let Some(rule) = global_rule.filter(|rule| rule.origin == Origin::Automatic && !is_held)
        else {
            return false;
        };
        let covering_id = self.local_rules.find_covering(&rule.matcher, rule.action);
        let covered_ids = self.local_rules.list_covered(&rule.matcher, rule.action);
        // A narrower rule may have no traffic of its own, so it is kept but not proposed.
        for local_id in covered_ids {
            self.local_rules.extend_rule(now, local_id, false);
        }
        let equal = self.local_rules.find_equal(&rule.matcher);
        for local_id in equal
            .map(|entry| entry.rule.id)
            .into_iter()
            .chain(covering_id)
        {
            self.renew_local_rule(now, local_id);
        }
        // An attacked site must not depend on the log: the global rule expires if its renewal is
        // delayed, and a server that has just rebooted does not enforce it. A server that lacks a
        // peer's later decision makes no copy, which would replace the peer's under a new ID.
        if covering_id.is_none() && !self.lacks_peer_decision(site) {
            for matcher in self.split_overridden_match(&rule.matcher) {
                if self
                    .local_rules
                    .find_covering(&matcher, rule.action)
                    .is_none()
                {
                    let copy = NewRule {
                        matcher,
                        action: rule.action,
                        evidence: rule.evidence.as_deref().cloned().unwrap_or_default(),
                    };
                    self.create_local_rule(context, site, copy, MatchSource::GlobalRule(id));
                }
            }
        }
        self.local_rules.find_equal(&rule.matcher).is_none()
    }

    pub(super) fn create_local_rule(
        &mut self,
        context: &mut EnforcementContext,
        site: &SiteView,
        mut new_rule: NewRule,
        source: MatchSource,
    ) {
        let (state, clock) = (context.state, context.clock);
        let (matcher, action) = (new_rule.matcher, new_rule.action);
        if !is_permitted(state, &self.suppressions, &matcher) {
            return;
        }
        // A copy leaves the site's own rules in place, since the collateral guard may yet end it.
        // So does an import that is not proposed to the log.
        let mut replaced_ids = Vec::new();
        if matches!(
            source,
            MatchSource::Mined | MatchSource::Imported(ImportCause::FleetTotal)
        ) {
            replaced_ids = self.local_rules.list_covered(&matcher, action);
        }
        let mut ttl = self
            .pulses
            .compute_ttl(clock.now, &matcher, state.policy().rule_ttl);
        // The exchange takes too long to confirm each short pulse anew.
        let needs_full_ttl = || match source {
            MatchSource::Imported(ImportCause::FleetTotal) => true,
            MatchSource::Imported(ImportCause::SiteRule) => {
                (self.pulses).has_recent_expiry(clock.now, &matcher, state.policy().rule_ttl)
            }
            _ => false,
        };
        // Release 0.3.0 would keep the rule for the policy's TTL, and repair would restore it here.
        if refuses_new_clients(&new_rule.evidence)
            && !needs_full_ttl()
            && state.feature_level() >= FeatureLevel::V4
            && self.local_rules.len() < MAX_RULES_WITH_SHORT_TTL
        {
            ttl = ttl.min(REFUSING_RULE_TTL);
        }
        new_rule
            .evidence
            .example_headers
            .truncate(MAX_EXAMPLE_HEADERS);
        let rule = Rule {
            created_at_unix_ms: clock.convert_to_unix_ms(clock.now),
            expires_at_unix_ms: Some(clock.convert_to_unix_ms(clock.now + ttl)),
            author: Author {
                reason: match source {
                    MatchSource::Mined => None,
                    MatchSource::Imported(cause) => Some(cause.get_reason().into()),
                    MatchSource::Saturation(cause) => Some(cause.get_reason().into()),
                    MatchSource::GlobalRule(id) => Some(format!("copy of rule {id}").into()),
                    MatchSource::MergedRule { id, successor } => {
                        Some(format_copy_reason(id, successor).into())
                    }
                },
                ..Author::new(self.site, site.control.author.server)
            },
            evidence: Some(Arc::new(new_rule.evidence)),
            ..Rule::new(RuleId::Local(0), Origin::Automatic, action, matcher)
        };
        let mut entry = LocalRule {
            position: state.cursor().into(),
            ..LocalRule::new(rule, site.status.round, ttl, clock.now + ttl)
        };
        // The site has reported no flood, so only the successor's hold keeps such a copy.
        if matches!(source, MatchSource::MergedRule { .. }) {
            (entry.deadline, entry.is_proposed) = (entry.get_idle_deadline(clock.now), false);
        }
        if replaced_ids.is_empty() {
            self.make_room(context);
        }
        if let Some(id) = self.local_rules.insert_rule(entry) {
            for replaced_id in replaced_ids {
                self.local_rules.merge_rule(replaced_id, id);
            }
        }
    }

    /// Evicts a rule if the table is full. One whose flood continues is reported as refused.
    fn make_room(&mut self, context: &mut EnforcementContext) {
        let Some(entry) = self.local_rules.find_rule_to_evict(context.clock.now) else {
            return;
        };
        let id = entry.rule.id;
        if entry.is_idle(context.clock.now) {
            context.counters.local_rules_evicted += 1;
        } else {
            context.counters.local_rules_refused += 1;
            let (site, rule_count) = (self.site, self.local_rules.len());
            let message = format!("site {site} has {rule_count} local rules, and none is idle");
            self.push_refusal(
                (&entry.rule).into(),
                RefusalKind::RuleLimit.with_message(message),
            );
        }
        self.local_rules.end_rule(id, EndCause::Evicted);
    }

    /// Adds a peer's rule if it is permitted, and returns whether it is live here.
    pub(crate) fn adopt_peer_rule(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        entry: LocalRule,
    ) -> bool {
        // A server without a current policy checks its rules when it starts to enforce them.
        if self.is_active()
            && (!is_permitted(state, &self.suppressions, &entry.rule.matcher)
                || is_outdated_copy(now, state, &entry))
        {
            return false;
        }
        let id = entry.rule.id;
        self.local_rules.adopt_rule(now, entry);
        self.local_rules.get(id).is_some()
    }
}
