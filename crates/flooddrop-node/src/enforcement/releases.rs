//! Applies the reaction test to the filter.
//!
//! A tested rule is only observed. During a probe, *probe rules* drop the parts of it that are not
//! released. They are not local rules: each server derives them from the site's rounds, so they are
//! never repaired, renewed, published or stored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flooddrop_core::{Action, Author, MonotonicTime, Origin, Rule, RuleId};
use flooddrop_detect::{ImportCause, Release, refuses_new_clients};
use flooddrop_log::{EncodedRule, LogState};

use super::decision::REFUSING_RULE_TTL;
use super::{Enforcement, EnforcementContext};
use crate::format::hash_value;
use crate::{EnforcedRule, EventKind, PolicyChange};

/// A released rule is retracted for this long, which spans the tests of other sites that derived it.
const RETRACTION_DURATION: Duration = Duration::from_secs(5);
/// The flood of a rule that refuses new clients has ended once it has missed two reports. If they
/// were only lost, the next one renews the retracted rule.
const MIN_RETRACTION_IDLE_TIME: Duration = Duration::from_millis(700);
const PROBE_REASON: &str = "reaction test: drops the sources that are not released";

#[derive(Debug, Default)]
pub(crate) struct Releases {
    by_rule: BTreeMap<RuleId, Release>,
    /// Since when each rule that drops nothing has been released.
    release_times: BTreeMap<RuleId, MonotonicTime>,
    probe_rules: BTreeMap<RuleId, Rule>,
    /// The probe rules that have ended since a probe began. An ended ID never returns.
    ended_ids: BTreeSet<RuleId>,
    /// Whether an override or a hold has changed since `probe_rules` were derived.
    pub(super) is_stale: bool,
}

fn encode_probe_rule(rule: &Rule) -> EnforcedRule {
    EnforcedRule {
        rule: rule.into(),
        is_observed: false,
    }
}

impl Releases {
    pub(crate) fn is_released(&self, id: RuleId) -> bool {
        self.release_times.contains_key(&id)
    }

    /// Returns the probe rules, in ascending order of ID.
    pub(crate) fn iter_probe_rules(&self) -> impl Iterator<Item = EnforcedRule> {
        self.probe_rules.values().map(encode_probe_rule)
    }

    fn derive_probe_id(&self, mut hash: u64) -> RuleId {
        while self.ended_ids.contains(&RuleId::from_probe_hash(hash)) {
            hash = hash_value(&hash);
        }
        RuleId::from_probe_hash(hash)
    }
}

impl Enforcement {
    /// Returns the global rules that should end unless another site reports their flood: those that
    /// this site has just released, and those that refuse new clients after their flood has ended here.
    pub(crate) fn list_retracted_rules(
        &self,
        now: MonotonicTime,
        state: &LogState,
    ) -> BTreeSet<RuleId> {
        let released = (self.releases.release_times.iter())
            .filter(|(id, time)| !id.is_local() && now - **time < RETRACTION_DURATION);
        let is_refusing = |rule: &Rule| rule.evidence.as_deref().is_some_and(refuses_new_clients);
        let refusing = (self.local_rules.iter())
            .filter(|entry| {
                // A site that has only a trickle of another site's flood misses many reports.
                entry.ttl <= REFUSING_RULE_TTL
                    && (entry.is_proposed
                        || ImportCause::from_rule(&entry.rule) != Some(ImportCause::SiteRule))
                    && entry.get_idle_time(now) >= MIN_RETRACTION_IDLE_TIME
                    && is_refusing(&entry.rule)
            })
            .flat_map(|entry| state.rules().iter_overlapping(&entry.rule.matcher))
            .map(EncodedRule::decode)
            .filter(is_refusing);
        (released.map(|(id, _)| *id))
            .chain(refusing.map(|rule| rule.id))
            .collect()
    }

    /// Queues the events that make the filter follow the detector's reaction tests.
    pub(super) fn follow_reaction_tests(&mut self, context: &mut EnforcementContext) {
        let latest = context.detection.detector.take_changed_releases();
        let is_stale = std::mem::take(&mut self.releases.is_stale);
        let mut previous = BTreeMap::new();
        match latest {
            Some(releases) => previous = std::mem::replace(&mut self.releases.by_rule, releases),
            None if is_stale => previous.clone_from(&self.releases.by_rule),
            None => return,
        }
        let probe_rules = self.build_probe_rules(context);
        let ended_rules = std::mem::replace(&mut self.releases.probe_rules, probe_rules.clone());
        for (_, rule) in probe_rules
            .iter()
            .filter(|(id, _)| !ended_rules.contains_key(id))
        {
            self.push_event(None, EventKind::Create(encode_probe_rule(rule)));
        }

        let releases = &self.releases.by_rule;
        let ids: BTreeSet<_> = previous.keys().chain(releases.keys()).copied().collect();
        let rules = self.view_rules(context.state);
        let describe_release = |(id, release): (&RuleId, &Release)| match release {
            Release::Full { reason } if previous.get(id) != Some(release) => {
                Some(PolicyChange::Release(rules.find_rule(*id)?, reason.clone()))
            }
            _ => None,
        };
        let announcements: Vec<_> = releases.iter().filter_map(describe_release).collect();
        let get_release_time = |(id, release): (&RuleId, &Release)| {
            let time = self
                .releases
                .release_times
                .get(id)
                .unwrap_or(&context.clock.now);
            matches!(release, Release::Full { .. }).then_some((*id, *time))
        };
        self.releases.release_times = releases.iter().filter_map(get_release_time).collect();
        let is_probe = |id: &RuleId| (*id, !self.releases.is_released(*id));
        self.modes.tested_rules = releases.keys().map(is_probe).collect();
        let (modes, rules) = self.split_modes(context.state);
        let changes = modes.update_rules(rules, ids);
        self.push_mode_changes(changes.into_iter().chain(announcements));

        for (id, rule) in ended_rules
            .into_iter()
            .filter(|(id, _)| !probe_rules.contains_key(id))
        {
            self.releases.ended_ids.insert(id);
            self.push_event(
                None,
                EventKind::Expire(EncodedRule::from(&Rule { version: 2, ..rule })),
            );
        }
        if self.releases.by_rule.is_empty() {
            self.releases.ended_ids.clear();
        }
    }

    fn build_probe_rules(&self, context: &EnforcementContext) -> BTreeMap<RuleId, Rule> {
        let (releases, mut probe_rules) = (&self.releases, BTreeMap::new());
        for (id, release) in &releases.by_rule {
            // A rule that would drop nothing without the test must not drop through its parts.
            let (Release::Probe { key, dropped_parts }, false) =
                (release, self.modes.disabled_rules.contains(id))
            else {
                continue;
            };
            let Some(tested) = self.view_rules(context.state).find_rule(*id) else {
                continue;
            };
            let tested = tested.decode();
            for matcher in dropped_parts {
                let id = releases.derive_probe_id(hash_value(&(key, matcher)));
                let build_rule = || Rule {
                    created_at_unix_ms: context.clock.convert_to_unix_ms(context.clock.now),
                    author: Author {
                        reason: Some(PROBE_REASON.into()),
                        ..Author::new(self.site, tested.author.server)
                    },
                    ..Rule::new(id, Origin::Automatic, Action::Drop, matcher.clone())
                };
                probe_rules.insert(
                    id,
                    releases
                        .probe_rules
                        .get(&id)
                        .cloned()
                        .unwrap_or_else(build_rule),
                );
            }
        }
        probe_rules
    }
}
