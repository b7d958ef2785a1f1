//! One server's part in its site's exports: its inputs, and its contribution to each round.

mod decision;
mod queries;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, Prefix, Revision, RuleId, Sample, ServerId};
use itertools::Itertools;

pub use self::decision::RoundOutcome;
use crate::candidates::{RuleSample, RuleSamples};
use crate::link::{LinkMeter, LinkRates, compute_rate, count_link_bits};
use crate::plan::{ExportKey, MAX_EXPORT_COUNT, Plan};
use crate::query::Query;
use crate::routes::RouteTable;
use crate::speakers::{SpeakerReport, Speakers};
use crate::summary::Usage;
use crate::{
    CollateralLimits, DropRule, Refusal, RuleState, ServerView, SessionSummary, UpstreamSummary,
};

/// A removed exclusion widens the routes at most this often, since that reads the whole allowlist.
const WIDENING_INTERVAL: Duration = Duration::from_secs(3);

/// The settings of an [`Exporter`]. Every server of a site needs the same.
#[derive(Clone, Debug)]
pub struct ExportConfig {
    /// The capacity of the links into the site. Without it, only blackholes are announced.
    pub uplink_bps: Option<u64>,
    /// The number of routers, at most [`crate::MAX_PEER_COUNT`].
    pub peer_count: usize,
    /// The longest time for which a router keeps the routes of a silent speaker.
    pub hold_time: Duration,
    /// The most FlowSpec routes.
    pub max_routes: usize,
    /// Whether routes are only listed. They then renew no rule and delay no confirmation.
    pub is_dry_run: bool,
}

/// What one server has measured about one export.
#[derive(Debug, Default)]
struct ExportState {
    start_time: MonotonicTime,
    /// When the site last received half of a route's limit.
    last_flood_time: MonotonicTime,
    rules: RuleState,
    /// The rate at this server, and at the whole site.
    own_bps: u64,
    arriving_bps: u64,
}

/// A rule that is not tried again before `retry_time`.
#[derive(Debug)]
struct DeferredRule {
    rule: DropRule,
    /// `None` if it has all the routes that it can get.
    refusal: Option<Refusal>,
    retry_time: MonotonicTime,
}

/// Measures the uplink, and decides with the site's other servers which routes to announce.
#[derive(Debug)]
pub struct Exporter {
    config: ExportConfig,
    limits: CollateralLimits,
    server: ServerId,
    /// The last merged round, and the number of its contributors.
    round: u64,
    server_count: usize,
    own_addresses: BTreeSet<Prefix>,
    link_meter: LinkMeter,
    /// The bytes that each counting rule had matched at `rule_reading_time`.
    rule_totals: BTreeMap<RuleId, u64>,
    rule_reading_time: MonotonicTime,
    link: LinkRates,
    is_uplink_full: bool,
    congestion_end_time: MonotonicTime,
    samples: RuleSamples,
    /// What the next round counts.
    queries: Vec<Query>,
    deferred_rules: BTreeMap<Match, DeferredRule>,
    plan: Plan,
    is_plan_outdated: bool,
    is_plan_due: bool,
    next_plan_transfer_time: MonotonicTime,
    states: BTreeMap<ExportKey, ExportState>,
    table: RouteTable,
    /// When `table` is rebuilt, if it may still spare an exclusion that has ended.
    widening_time: Option<MonotonicTime>,
    earliest_widening_time: MonotonicTime,
    speakers: Speakers,
    sessions: SessionSummary,
    /// The version of the routes that `sessions` describes.
    session_route_version: u64,
    /// The last revision whose exclusions every route of this server at a router respects.
    announced_revision: Revision,
    /// The last revision that changed the exclusions.
    exclusion_revision: Revision,
}

impl Exporter {
    /// Creates the exporter of `server`, with no routes.
    pub fn new(config: ExportConfig, limits: CollateralLimits, server: ServerId) -> Self {
        Self {
            speakers: Speakers::new(server, config.peer_count, config.hold_time),
            config,
            limits,
            server,
            round: 0,
            server_count: 1,
            own_addresses: BTreeSet::new(),
            link_meter: LinkMeter::default(),
            rule_totals: BTreeMap::new(),
            rule_reading_time: MonotonicTime::ZERO,
            link: LinkRates::default(),
            is_uplink_full: false,
            congestion_end_time: MonotonicTime::ZERO,
            samples: RuleSamples::default(),
            queries: Vec::new(),
            deferred_rules: BTreeMap::new(),
            plan: Plan::default(),
            is_plan_outdated: false,
            is_plan_due: false,
            next_plan_transfer_time: MonotonicTime::ZERO,
            states: BTreeMap::new(),
            table: RouteTable::default(),
            widening_time: None,
            earliest_widening_time: MonotonicTime::ZERO,
            sessions: SessionSummary::default(),
            session_route_version: 0,
            announced_revision: Revision(0),
            exclusion_revision: Revision(0),
        }
    }

    const fn is_exporting(&self) -> bool {
        self.config.uplink_bps.is_some() && (self.config.peer_count > 0 || self.config.is_dry_run)
    }

    /// Sets the addresses of the fleet's hosts and routers. No route has them as its destination.
    pub fn set_own_addresses(&mut self, addresses: impl IntoIterator<Item = IpAddr>) {
        self.own_addresses = addresses.into_iter().map(Prefix::from).collect();
        self.table.discard_translations();
    }

    /// Sets the site's running servers, this one included.
    pub fn set_members(&mut self, members: impl IntoIterator<Item = ServerId>) {
        self.speakers.set_members(members);
    }

    /// Adds samples of this server's traffic.
    pub fn add_samples(&mut self, now: MonotonicTime, samples: &[Sample]) {
        if self.is_exporting() {
            for sample in samples {
                self.samples.add_sample(now, sample);
            }
        }
    }

    /// Records all traffic that this server has received, passed or dropped. Call it before each round.
    pub fn record_link_total(&mut self, now: MonotonicTime, packet_count: u64, byte_count: u64) {
        (self.link_meter).record_total(now, count_link_bits(packet_count, byte_count));
    }

    /// Returns the rules whose counters [`Self::record_rule_totals`] needs.
    pub fn list_counted_rules(&self) -> Vec<RuleId> {
        let ids = self
            .states
            .values()
            .flat_map(|state| &state.rules.counting_ids);
        ids.copied().unique().collect()
    }

    /// Records the bytes that each rule had matched at `now`. Call it about once a second.
    pub fn record_rule_totals(&mut self, now: MonotonicTime, totals: BTreeMap<RuleId, u64>) {
        let interval = now - self.rule_reading_time;
        let get_increase = |id| Some(totals.get(id)?.saturating_sub(*self.rule_totals.get(id)?));
        for state in self.states.values_mut() {
            let byte_count: u64 = state
                .rules
                .counting_ids
                .iter()
                .filter_map(get_increase)
                .sum();
            // A router's limit counts bytes of IP, so this rate has no framing.
            state.own_bps = compute_rate(byte_count.saturating_mul(8), interval);
        }
        (self.rule_totals, self.rule_reading_time) = (totals, now);
    }

    /// Records the state of this server's sessions, after they were given the routes of `route_version`.
    pub const fn set_sessions(&mut self, route_version: u64, sessions: SessionSummary) {
        (self.session_route_version, self.sessions) = (route_version, sessions);
    }

    /// Changes the routes at once, after a change of [`ServerView::iter_exclusions`] or of the policy.
    pub fn handle_exclusion_change(&mut self, now: MonotonicTime, view: &impl ServerView) {
        self.exclusion_revision = view.get_revision().unwrap_or_default();
        self.table.discard_translations();
        self.update_routes(now, view);
    }

    /// Cuts the `added` exclusions out of the routes at once, without reading the others. If
    /// `has_removals`, the routes also widen within 3 s.
    pub fn edit_exclusions(
        &mut self,
        now: MonotonicTime,
        added: impl Iterator<Item = Match>,
        has_removals: bool,
        view: &impl ServerView,
    ) {
        self.exclusion_revision = view.get_revision().unwrap_or_default();
        if has_removals {
            self.widening_time = Some(self.earliest_widening_time);
        }
        (self.table).add_exclusions(&self.plan.exports, added, self.config.max_routes);
        self.update_routes(now, view);
    }

    /// Follows the plan and the rules. A server announces only the exports whose rule it enforces.
    fn update_routes(&mut self, now: MonotonicTime, view: &impl ServerView) {
        if self.widening_time.take_if(|time| now >= *time).is_some() {
            self.earliest_widening_time = now + WIDENING_INTERVAL;
            self.table.discard_translations();
        }
        let mut old_states = std::mem::take(&mut self.states);
        let mut exports = Vec::new();
        for export in &self.plan.exports {
            let mut state = old_states
                .remove(&export.key)
                .unwrap_or_else(|| ExportState {
                    start_time: now,
                    last_flood_time: now,
                    ..ExportState::default()
                });
            state.rules = view.get_rule_state(&export.rule);
            if !state.rules.is_disabled && !state.rules.enforcing_ids.is_empty() {
                exports.push(export);
            }
            self.states.insert(export.key, state);
        }
        (self.table).update_routes(&exports, &self.config, &self.own_addresses, view);
    }

    fn iter_unexported_samples(&self, now: MonotonicTime) -> impl Iterator<Item = &RuleSample> {
        let samples = self.samples.iter_samples(now);
        samples.filter(|sample| !self.table.matches(&sample.header))
    }

    fn add_candidates(
        &self,
        now: MonotonicTime,
        view: &impl ServerView,
        summary: &mut UpstreamSummary,
    ) {
        let samples = self.iter_unexported_samples(now).collect_vec();
        summary.unexported = self.samples.measure_rate(now, &samples);
        let is_due = |rule: &DropRule| {
            let deferred = self.deferred_rules.get(&rule.matcher);
            deferred.is_none_or(|deferred| deferred.retry_time <= now)
        };
        let exports = &self.plan.exports;
        // Exporting the rest of a grouped flood one by one would take a round for every three rules.
        let free_route_count = if exports.iter().any(|export| export.rule.is_group) {
            0
        } else {
            (self.config.max_routes.min(MAX_EXPORT_COUNT)).saturating_sub(exports.len())
        };
        summary.candidates =
            (self.samples).list_candidates(now, samples, free_route_count, is_due, view);
        summary
            .candidates
            .retain(|_, (rule, _)| !view.get_rule_state(rule).enforcing_ids.is_empty());
        summary.unexported.bps = summary
            .candidates
            .values()
            .map(|(_, rate_bps)| rate_bps)
            .sum();
        summary.candidates.retain(|_, (rule, _)| is_due(rule));
    }

    fn add_tally(
        &self,
        now: MonotonicTime,
        query: Query,
        view: &impl ServerView,
        summary: &mut UpstreamSummary,
    ) {
        let samples = (self.iter_unexported_samples(now))
            .filter(|sample| query.rule.matcher.matches(&sample.header))
            .collect_vec();
        let exports = (self.plan.exports.iter())
            .filter(|export| export.victim.overlaps(&query.victim))
            .collect_vec();
        let mut tally = query.count_samples(
            view.iter_baseline(query.victim),
            |header| exports.iter().any(|export| export.adds_packet(header)),
            &samples.iter().map(|sample| sample.header).collect_vec(),
            self.samples.measure_rate(now, &samples),
            self.server_count,
        );
        tally.is_disabled = view.get_rule_state(&query.rule).is_disabled;
        summary.tallies.insert(query, tally);
    }

    fn build_speaker_report(
        &mut self,
        now: MonotonicTime,
        view: &impl ServerView,
    ) -> Option<SpeakerReport> {
        let has_outdated_routes =
            self.sessions.has_outdated_routes || self.session_route_version != self.table.version;
        if !has_outdated_routes {
            self.announced_revision = view.get_revision().unwrap_or_default();
        }
        let has_routes = self.sessions.has_outdated_routes
            || self.is_speaker() && (has_outdated_routes || !self.table.routes.is_empty());
        // A speaker that stops says so once, or the site would wait for its routers' hold time.
        let was_speaker = (self.speakers.iter_reports(now)).any(|(server, report)| {
            server == self.server && (report.has_routes || report.peer_mask != 0)
        });
        (self.is_speaker() || has_routes || was_speaker).then_some(SpeakerReport {
            peer_mask: self.sessions.peer_mask,
            has_routes,
            revision: self.announced_revision,
        })
    }

    /// Returns this server's contribution to the next round.
    pub fn build_summary(&mut self, now: MonotonicTime, view: &impl ServerView) -> UpstreamSummary {
        let get_usage = |(key, state): (&ExportKey, &ExportState)| {
            let usage = Usage {
                server_count: 1,
                arriving_bps: state.own_bps,
                is_enforced: !state.rules.enforcing_ids.is_empty(),
                is_disabled: state.rules.is_disabled,
            };
            (*key, usage)
        };
        let mut summary = UpstreamSummary {
            server_count: 1,
            link: self.link_meter.measure_rates(now),
            exclusion_revision: self.exclusion_revision,
            newest_plan: (self.plan.version, self.server),
            is_plan_requested: self.is_plan_outdated,
            plan: std::mem::take(&mut self.is_plan_due).then(|| self.plan.clone()),
            usage: self.states.iter().map(get_usage).collect(),
            ..UpstreamSummary::default()
        };
        let report = self.build_speaker_report(now, view);
        summary
            .speakers
            .extend(report.map(|report| (self.server, report)));
        if now < self.congestion_end_time {
            self.add_candidates(now, view, &mut summary);
        }
        for query in std::mem::take(&mut self.queries) {
            self.add_tally(now, query, view, &mut summary);
        }
        summary.compact();
        summary
    }
}
