//! What a server does with a merged round.

use std::cmp::Reverse;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, RuleId};
use itertools::Itertools;

use super::{DeferredRule, Exporter};
use crate::plan::{Export, Plan};
use crate::query::{Outcome, Query, Tally};
use crate::summary::MAX_QUERY_COUNT;
use crate::{DropRule, Refusal, ServerView, UpstreamSummary};

/// Exports start at this load of the link. Bursts lose packets well before the mean reaches 100%.
const CONGESTED_PERCENT: u64 = 70;
/// The link counts as full from the first load, and until it falls below the second.
const FULL_PERCENTS: [u64; 2] = [90, 80];
/// The link counts as congested for this long after such a round, which spans the rounds of a query.
const CONGESTION_DURATION: Duration = Duration::from_secs(1);
/// If the dropped traffic is a smaller share of the link, exporting it would not relieve the link.
const MIN_UNEXPORTED_PERCENT: u64 = 5;
/// A rule needs this fraction of the link. Then 100 routes can relieve it by a quarter.
const MIN_RULE_DIVISOR: u64 = 400;
/// A route ends when less than half of its limit has arrived for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// No heavier flood displaces an export that is younger.
const MIN_EXPORT_AGE: Duration = Duration::from_secs(30);
/// A rule's flood may change, or be left over by narrowing, but one rule must not take every route.
const MAX_EXPORTS_PER_RULE: usize = 4;
const REFUSAL_RETRY_DELAY: Duration = Duration::from_secs(2);
/// More samples arrive within this time.
const UNSAMPLED_RETRY_DELAY: Duration = Duration::from_millis(40);
/// A refusal is reported for this long after its retry was due.
const REFUSAL_RETENTION: Duration = Duration::from_secs(3);
/// A server that sends but cannot receive asks for the plan in every round.
const PLAN_TRANSFER_INTERVAL: Duration = Duration::from_millis(250);

/// What the rest of the server must do after a round.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RoundOutcome {
    /// The rules whose flood continues behind a route. Too little arrives for the detector to renew them.
    pub renewals: Vec<RuleId>,
    /// Whether the next round should start now.
    pub start_next_round: bool,
}

impl Exporter {
    /// Acts on the `merged` summary of `round`.
    pub fn handle_merged(
        &mut self,
        now: MonotonicTime,
        round: u64,
        merged: &UpstreamSummary,
        view: &impl ServerView,
    ) -> RoundOutcome {
        self.round = round;
        self.server_count = merged.server_count as usize;
        self.record_link_rates(now, merged);
        let is_current = view.get_revision() >= Some(merged.exclusion_revision)
            && !self.speakers.is_isolated(view);
        (self.speakers).record_round(now, &merged.speakers, self.sessions.peer_mask, is_current);
        self.synchronize_plan(now, merged);
        (self.deferred_rules).retain(|_, deferred| now < deferred.retry_time + REFUSAL_RETENTION);
        let renewals = self.record_usage(now, merged);
        if !self.is_plan_outdated {
            self.end_exports(now, merged);
        }
        self.queries.clear();
        if self.is_exporting() {
            let tallies = merged.tallies.iter();
            for (query, tally) in
                tallies.sorted_by_key(|(_, tally)| Reverse(tally.flood_rate.estimate_bps()))
            {
                self.handle_tally(now, query, tally);
            }
            self.add_queries(now, merged);
        }
        self.update_routes(now, view);
        RoundOutcome {
            renewals,
            start_next_round: !self.queries.is_empty(),
        }
    }

    fn get_link_share(&self, percent: u64) -> u64 {
        (self.config.uplink_bps).map_or(u64::MAX, |uplink_bps| {
            uplink_bps.saturating_mul(percent) / 100
        })
    }

    fn record_link_rates(&mut self, now: MonotonicTime, merged: &UpstreamSummary) {
        self.link = merged.link;
        let full_percent = FULL_PERCENTS[usize::from(self.is_uplink_full)];
        self.is_uplink_full = merged.link.mean_bps >= self.get_link_share(full_percent);
        if merged.link.latest_bps >= self.get_link_share(CONGESTED_PERCENT) {
            self.congestion_end_time = now + CONGESTION_DURATION;
        }
    }

    fn synchronize_plan(&mut self, now: MonotonicTime, merged: &UpstreamSummary) {
        if let Some(plan) = (merged.plan.as_ref()).filter(|plan| plan.version > self.plan.version) {
            self.adopt_plan(now, plan.clone(), merged);
        }
        let (newest_version, holder) = merged.newest_plan;
        self.is_plan_outdated = self.plan.version < newest_version;
        if merged.is_plan_requested && holder == self.server && now >= self.next_plan_transfer_time
        {
            self.is_plan_due = true;
            self.next_plan_transfer_time = now + PLAN_TRANSFER_INTERVAL;
        }
    }

    /// Keeps the busy exports that most servers have. A server that was cut off has ended those for
    /// lack of traffic, and so has the newest version.
    fn adopt_plan(&mut self, now: MonotonicTime, plan: Plan, merged: &UpstreamSummary) {
        for export in std::mem::replace(&mut self.plan, plan).exports {
            let (usage, state) = (merged.usage.get(&export.key), self.states.get(&export.key));
            if usage.is_some_and(|usage| {
                usage.server_count > merged.server_count / 2 && !usage.is_disabled
            }) && state.is_some_and(|state| now - state.last_flood_time < IDLE_TIMEOUT / 2)
                && self
                    .plan
                    .exports
                    .iter()
                    .all(|other| other.key != export.key)
            {
                (self.plan).add_export(self.round, export, self.config.max_routes, |_| false);
            }
        }
    }

    /// Records which floods continue, and returns the rules that a router's limit would let expire.
    fn record_usage(&mut self, now: MonotonicTime, merged: &UpstreamSummary) -> Vec<RuleId> {
        let is_announced = (self.speakers.iter_reports(now))
            .any(|(_, report)| report.has_routes && report.peer_mask != 0);
        let mut renewals = Vec::new();
        for (key, state) in &mut self.states {
            let Some(usage) = merged.usage.get(key) else {
                continue;
            };
            state.arriving_bps = usage.arriving_bps;
            // A server without a route for the export must not end it while its flood is large.
            let limit_bps = self.table.find_limit_bps(*key);
            let min_bps =
                limit_bps.unwrap_or(self.config.uplink_bps.unwrap_or(0) / MIN_RULE_DIVISOR) / 2;
            if usage.arriving_bps >= min_bps {
                state.last_flood_time = now;
                if is_announced && limit_bps.is_some() && !self.config.is_dry_run {
                    renewals.extend(&state.rules.enforcing_ids);
                }
            }
        }
        renewals.into_iter().unique().collect()
    }

    fn end_exports(&mut self, now: MonotonicTime, merged: &UpstreamSummary) {
        self.plan.remove_exports(self.round, |export| {
            let (usage, state) = (merged.usage.get(&export.key), self.states.get(&export.key));
            usage.is_some_and(|usage| usage.is_disabled || !usage.is_enforced)
                // Only a server that enforces the rule knows the limit of its routes.
                || state.is_some_and(|state| {
                    !state.rules.enforcing_ids.is_empty() && now - state.last_flood_time >= IDLE_TIMEOUT
                })
        });
    }

    fn defer_rule(&mut self, rule: &DropRule, refusal: Option<Refusal>, retry_time: MonotonicTime) {
        let deferred = DeferredRule {
            rule: rule.clone(),
            refusal,
            retry_time,
        };
        self.deferred_rules.insert(rule.matcher.clone(), deferred);
    }

    fn handle_tally(&mut self, now: MonotonicTime, query: &Query, tally: &Tally) {
        // The servers that missed the previous round have not counted their baselines.
        if tally.server_count as usize <= self.server_count / 2 {
            return;
        }
        let refusal = match query.evaluate_tally(tally, self.limits, self.plan.sum_collateral()) {
            _ if tally.is_disabled => Some(Refusal::Disabled),
            Outcome::Narrowed(next) => return self.queries.push(*next),
            Outcome::Unsampled => {
                return self.defer_rule(&query.rule, None, now + UNSAMPLED_RETRY_DELAY);
            }
            Outcome::Refused { victim_ppm } => Some(Refusal::Collateral(victim_ppm)),
            Outcome::Accepted { .. } if self.is_plan_outdated => return,
            Outcome::Accepted { site_ppm, flood } => {
                match self.add_export(
                    now,
                    Export::new(query, tally.flood_rate.estimate_bps(), site_ppm, &flood),
                ) {
                    Ok(()) => return drop(self.deferred_rules.remove(&query.rule.matcher)),
                    Err(refusal) => refusal,
                }
            }
        };
        self.defer_rule(&query.rule, refusal, now + REFUSAL_RETRY_DELAY);
    }

    /// Fails without a refusal if the rule already has this export, or too many others.
    fn add_export(&mut self, now: MonotonicTime, export: Export) -> Result<(), Option<Refusal>> {
        let siblings = (self.plan.exports.iter())
            .filter(|other| other.rule.matcher == export.rule.matcher)
            .collect_vec();
        if siblings.len() >= MAX_EXPORTS_PER_RULE
            || siblings.iter().any(|other| other.key == export.key)
        {
            return Err(None);
        }
        let may_displace = |old: &Export| {
            (self.states.get(&old.key))
                .is_some_and(|state| now - state.start_time >= MIN_EXPORT_AGE)
        };
        let is_added =
            self.plan
                .add_export(self.round, export, self.config.max_routes, may_displace);
        is_added.then_some(()).ok_or(Some(Refusal::RouteLimit))
    }

    /// Starts to count the heaviest candidates. This depends on `merged` alone, so servers agree.
    fn add_queries(&mut self, now: MonotonicTime, merged: &UpstreamSummary) {
        if now >= self.congestion_end_time
            || merged.unexported.estimate_bps() < self.get_link_share(MIN_UNEXPORTED_PERCENT)
        {
            return;
        }
        let min_rate_bps = self.get_link_share(100) / MIN_RULE_DIVISOR;
        let is_counted = |rule: &DropRule| {
            merged
                .tallies
                .keys()
                .any(|query| query.rule.matcher == rule.matcher)
        };
        let queries = (merged.candidates.values())
            .filter(|(rule, rate_bps)| *rate_bps >= min_rate_bps && !is_counted(rule))
            .sorted_by_key(|(_, rate_bps)| Reverse(*rate_bps))
            .filter_map(|(rule, rate_bps)| Query::new(rule.clone(), *rate_bps))
            .take(MAX_QUERY_COUNT.saturating_sub(self.queries.len()));
        self.queries.extend(queries);
    }
}
