//! The test of the rules that one victim has for one protocol.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, PacketHeader, Prefix, RuleId, convert_to_millis};
use itertools::Itertools;

use super::judgment::{ProbeOutcome, judge_probe};
use super::level::Level;
use super::plan::ProbePlan;
use super::reference::{REFERENCE_DELAY, REFERENCE_LEAD, ReferenceRates};
use super::report::{Counts, Phase, Report, Stage};
use super::{Release, SiteConditions};
use crate::parameters::PARAMETERS;
use crate::pool::HeaderPool;
use crate::recent::{RecentSample, RecentSamples};
use crate::volume::{Volume, scale_count};

/// A probe enforces up to nine parts of each match, so traffic with more matches is not probed.
const MAX_PROBED_MATCH_COUNT: usize = 128;
const MAX_SOURCE_COUNT: usize = 512;
/// The sources are those of the headers that the site has shared in this time.
const SOURCE_WINDOW: Duration = Duration::from_secs(1);
/// The reason of a server that has missed the deciding round.
const ADOPTED_REASON: &str =
    "its senders stopped while they were dropped, and only those that were then released resumed";

#[derive(Debug)]
pub(super) struct Trial {
    victim: Prefix,
    rules: BTreeMap<RuleId, Match>,
    phase: Phase,
    phase_start_time: MonotonicTime,
    /// When a majority last reported the present phase.
    measurement_time: MonotonicTime,
    /// This server's part of the reference.
    own_reference: Option<ReferenceRates>,
    sources: BTreeSet<u128>,
    /// Whether the site has agreed on the plan of this server's probe, or the rules are released.
    is_applied: bool,
    /// The lowest rate of the released sources in this probe.
    lowest_pps: u64,
    /// Since when the outcome of this probe has been [`ProbeOutcome::Returning`].
    return_time: Option<MonotonicTime>,
    /// The matches at the time of the release.
    released_matches: Vec<Match>,
    level: Level,
    reason: Arc<str>,
}

impl Trial {
    pub(super) fn new(now: MonotonicTime, victim: Prefix) -> Self {
        Self {
            victim,
            rules: BTreeMap::new(),
            phase: Phase {
                attempt: 0,
                stage: Stage::Watching,
            },
            phase_start_time: now,
            measurement_time: now,
            own_reference: None,
            sources: BTreeSet::new(),
            is_applied: false,
            lowest_pps: u64::MAX,
            return_time: None,
            released_matches: Vec::new(),
            level: Level::default(),
            reason: ADOPTED_REASON.into(),
        }
    }

    pub(super) fn add_rule(&mut self, now: MonotonicTime, id: RuleId, matcher: &Match) {
        // The site has found other traffic, long after that of the earlier rules.
        if id.is_local()
            && self.phase.stage == Stage::Watching
            && !self.is_active(now)
            && !self.rules.values().any(|earlier| earlier.covers(matcher))
        {
            self.start_attempt(now, Stage::Watching);
        }
        self.rules.insert(id, matcher.clone());
    }

    pub(super) fn remove_rule(&mut self, now: MonotonicTime, id: RuleId) {
        self.rules.remove(&id);
        if self.rules.is_empty() && matches!(self.phase.stage, Stage::Probing(_)) {
            self.enter_stage(now, Stage::Failed);
        }
    }

    /// Returns whether the trial has no rules, and no probe that keeps their successors from another.
    pub(super) fn is_obsolete(&self, now: MonotonicTime, rule_ttl: Duration) -> bool {
        self.rules.is_empty()
            && (self.phase.stage != Stage::Failed || now - self.phase_start_time >= rule_ttl)
    }

    /// Returns whether this server reports the trial to its site.
    pub(super) fn is_active(&self, now: MonotonicTime) -> bool {
        let (age, limits) = (now - self.phase_start_time, &PARAMETERS.reaction);
        match self.phase.stage {
            Stage::Watching => age < limits.watch_timeout,
            Stage::Failed => age < limits.measurement_timeout,
            Stage::Probing(_) | Stage::Released => true,
        }
    }

    /// Returns whether some packets that the rules match pass.
    pub(super) const fn is_applied(&self) -> bool {
        self.is_applied
    }

    /// Returns whether this server waits for the site to choose a plan.
    pub(super) fn has_unconfirmed_plan(&self) -> bool {
        matches!(self.phase.stage, Stage::Probing(_)) && !self.is_applied
    }

    fn is_released_match(&self, matcher: &Match) -> bool {
        (self.released_matches.iter()).any(|released| released.covers(matcher))
    }

    /// Returns the rules that do not drop all that they match.
    pub(super) fn list_releases(&self) -> Vec<(RuleId, Release)> {
        let build_release = |(id, matcher): (&RuleId, &Match)| match &self.phase.stage {
            Stage::Probing(plan) if self.is_applied => {
                let dropped_parts = plan.list_dropped_parts(matcher);
                Some((
                    *id,
                    Release::Probe {
                        key: plan.key(),
                        dropped_parts,
                    },
                ))
            }
            Stage::Released if self.is_released_match(matcher) => Some((
                *id,
                Release::Full {
                    reason: Arc::clone(&self.reason),
                },
            )),
            _ => None,
        };
        self.rules.iter().filter_map(build_release).collect()
    }

    /// Returns the victim and the reason, if the rules are released.
    pub(super) fn describe_release(&self) -> Option<(Prefix, &str)> {
        (self.phase.stage == Stage::Released).then_some((self.victim, &self.reason))
    }

    fn enter_stage(&mut self, now: MonotonicTime, stage: Stage) {
        let attempt = self.phase.attempt;
        self.enter_phase(now, Phase { attempt, stage });
    }

    fn start_attempt(&mut self, now: MonotonicTime, stage: Stage) {
        let attempt = self.phase.attempt.saturating_add(1);
        self.enter_phase(now, Phase { attempt, stage });
    }

    fn enter_phase(&mut self, now: MonotonicTime, phase: Phase) {
        tracing::debug!(
            time_ms = now.as_millis(),
            "reaction test of {}: {phase}",
            self.victim
        );
        if phase.attempt != self.phase.attempt {
            self.own_reference = None;
        }
        self.is_applied = phase.stage == Stage::Released;
        self.released_matches = self.list_matches();
        (self.phase, self.lowest_pps, self.return_time) = (phase, u64::MAX, None);
        (self.phase_start_time, self.measurement_time) = (now, now);
    }

    fn list_matches(&self) -> Vec<Match> {
        self.rules.values().unique().cloned().collect()
    }

    fn matches_any(&self, matches: &[Match], header: &PacketHeader) -> bool {
        self.victim.contains(header.family(), header.dst_addr)
            && matches.iter().any(|matcher| matcher.matches(header))
    }

    fn select_samples<'a>(
        &self,
        now: MonotonicTime,
        recent: &'a RecentSamples,
        window: Duration,
        matches: &[Match],
    ) -> Vec<&'a RecentSample> {
        let samples = recent.iter_window(now, convert_to_millis(window));
        (samples.filter(|sample| self.matches_any(matches, &sample.header))).collect()
    }

    /// Measures the traffic and collects its sources, once the senders' last packets have arrived.
    fn measure_reference(&mut self, now: MonotonicTime, recent: &RecentSamples, pool: &HeaderPool) {
        if self.own_reference.is_some() || now - self.phase_start_time < REFERENCE_DELAY {
            return;
        }
        let matches = self.list_matches();
        let window = REFERENCE_LEAD + (now - self.phase_start_time);
        let samples = self.select_samples(now, recent, window, &matches);
        let shared = (pool.unusual.iter_window(now, SOURCE_WINDOW))
            .map(|pooled| &pooled.header)
            .filter(|header| self.matches_any(&matches, header));
        let headers = shared.chain(samples.iter().map(|sample| &sample.header));
        let sources = headers.map(|header| header.src_addr).unique();
        let sources = sources.take(MAX_SOURCE_COUNT).collect::<BTreeSet<_>>();
        // Released traffic is not shared, so a later attempt at a large site finds fewer sources.
        if sources.len() >= self.sources.len() {
            self.sources = sources;
        }
        let all_samples = recent.iter_window(now, convert_to_millis(window));
        let batch_times = all_samples.map(|sample| sample.time).dedup().collect_vec();
        self.own_reference = Some(ReferenceRates::new(
            &samples,
            &batch_times,
            self.phase_start_time,
        ));
    }

    /// Returns this server's part of the site's report.
    pub(super) fn build_report(
        &mut self,
        now: MonotonicTime,
        key: u64,
        recent: &RecentSamples,
        pool: &HeaderPool,
    ) -> Report {
        if self.phase.stage == Stage::Watching {
            self.measure_reference(now, recent, pool);
        }
        let limits = &PARAMETERS.reaction;
        let mut counts = Counts {
            server_count: 1,
            reference: self.own_reference.unwrap_or_default(),
            ..Counts::default()
        };
        let matches = self.list_matches();
        let sum_rate = |samples: &[&RecentSample], window| {
            let total: Volume = samples.iter().map(|sample| sample.get_volume()).sum();
            total.to_rate(recent.get_interval(now, convert_to_millis(window)))
        };
        let measure_rate =
            |window, matches| sum_rate(&self.select_samples(now, recent, window, matches), window);
        let age = now - self.phase_start_time;
        match &self.phase.stage {
            Stage::Watching => counts.dropped = measure_rate(limits.watch_window, &matches),
            Stage::Probing(plan) => {
                let find_stratum =
                    |sample: &RecentSample| plan.find_stratum(sample.header.source());
                let is_released = |sample: &&RecentSample| plan.is_released(find_stratum(sample));
                let window = limits.probe_window;
                let samples = self.select_samples(now, recent, window, &matches);
                counts.strata = vec![0; plan.count_strata()];
                for sample in &samples {
                    counts.strata[find_stratum(sample)] += 1;
                }
                let (released, dropped): (Vec<_>, Vec<_>) =
                    samples.into_iter().partition(is_released);
                (counts.released, counts.dropped) =
                    (sum_rate(&released, window), sum_rate(&dropped, window));
                let leaked = self
                    .select_samples(now, recent, age, &matches)
                    .into_iter()
                    .filter(is_released);
                counts.leaked_packets = leaked.map(|sample| sample.get_volume().packets).sum();
            }
            Stage::Failed => {}
            Stage::Released => {
                counts.released = measure_rate(limits.release_window, &self.released_matches);
                let later = (matches
                    .iter()
                    .filter(|matcher| !self.is_released_match(matcher)))
                .cloned()
                .collect_vec();
                counts.dropped = measure_rate(limits.release_window, &later);
                counts.level_percent = Some(self.level.percent());
            }
        }
        let phase = self.phase.clone();
        Report { key, phase, counts }
    }

    /// Follows the site's merged `report`, or its absence. `plan_key` is secret, and new in each round.
    pub(super) fn handle_round(
        &mut self,
        site: &SiteConditions,
        report: Option<&Report>,
        plan_key: u64,
    ) {
        let (now, limits) = (site.now, &PARAMETERS.reaction);
        if let Some(report) = report.filter(|report| report.phase > self.phase) {
            self.enter_phase(now, report.phase.clone());
            self.level = Level::new(report.counts.level_percent.unwrap_or(0));
            self.reason = ADOPTED_REASON.into();
        }
        if let Some(Report { phase, counts, .. }) = report
            && *phase == self.phase
        {
            if matches!(phase.stage, Stage::Probing(_)) {
                self.is_applied = true;
            }
            if counts.server_count > site.server_count / 2 {
                self.measurement_time = now;
                self.judge_counts(site, counts, plan_key);
            }
        }
        let age = now - self.phase_start_time;
        let must_end =
            site.is_saturated || now - self.measurement_time > limits.measurement_timeout;
        match self.phase.stage {
            Stage::Probing(_) if must_end || age > limits.recovery_timeout => {
                self.enter_stage(now, Stage::Failed);
            }
            Stage::Released if site.is_saturated => self.start_attempt(now, Stage::Failed),
            Stage::Released if must_end || age > site.rule_ttl => {
                self.start_attempt(now, Stage::Watching);
            }
            _ => {}
        }
    }

    fn judge_counts(&mut self, site: &SiteConditions, counts: &Counts, plan_key: u64) {
        let (now, limits, victim) = (site.now, &PARAMETERS.reaction, self.victim);
        let age = now - self.phase_start_time;
        // The servers that have not reported receive the same traffic.
        let get_load_percent = |rate: Volume| {
            let site_rate = rate.scale_by(
                site.server_count.max(counts.server_count).into(),
                counts.server_count.into(),
            );
            site.thresholds.get_load_percent(site_rate, &victim)
        };
        let is_below_threshold = |rate| get_load_percent(rate) < limits.max_residual_load_percent;
        let overload_pps = site.thresholds.resolve_destination(&victim).overload_pps;
        let is_overload =
            |rate: Volume| rate.packets / u64::from(counts.server_count) >= overload_pps;
        let reference = counts.reference.get_rate();
        tracing::trace!(time_ms = now.as_millis(), ?reference, ?counts.dropped, ?counts.released, "reaction test of {victim}");
        match &self.phase.stage {
            Stage::Watching => {
                let has_fallen = (limits.watch_window..limits.watch_timeout).contains(&age)
                    && get_load_percent(reference) >= limits.min_reference_load_percent
                    && counts.dropped.packets
                        < scale_count(reference.packets, limits.fall_percent, 100);
                // The flood that has ended a release is already late, so no probe may pass it again.
                if has_fallen
                    && (self.phase.attempt == 0 || is_below_threshold(counts.dropped))
                    && !site.is_saturated
                    && !is_overload(reference)
                    && self.list_matches().len() <= MAX_PROBED_MATCH_COUNT
                    && let Some(plan) = ProbePlan::new(
                        victim.family(),
                        &self.sources.iter().copied().collect_vec(),
                        plan_key,
                    )
                {
                    self.enter_stage(now, Stage::Probing(plan));
                }
            }
            Stage::Probing(plan) => {
                self.lowest_pps = self.lowest_pps.min(counts.released.packets);
                let outcome = judge_probe(plan, counts, reference.packets, self.lowest_pps);
                self.return_time =
                    (outcome == ProbeOutcome::Returning).then(|| self.return_time.unwrap_or(now));
                let has_returned =
                    (self.return_time).is_some_and(|time| now - time >= limits.return_delay);
                match outcome {
                    ProbeOutcome::Failed => self.enter_stage(now, Stage::Failed),
                    ProbeOutcome::Recovered { released, dropped }
                        if is_below_threshold(dropped) =>
                    {
                        let get_percent =
                            |rate: Volume| scale_count(rate.packets, 100, reference.packets);
                        self.reason = format!(
                            "its senders slowed to {}% of {} pps while they were dropped, and a released quarter of them recovered to {}%",
                            get_percent(dropped),
                            reference.packets,
                            get_percent(released)
                        ).into();
                        // A level that is too high hides a flood.
                        self.level =
                            Level::new(get_load_percent(counts.reference.get_lower_bound()));
                        self.enter_stage(now, Stage::Released);
                    }
                    ProbeOutcome::Recovering if is_below_threshold(counts.dropped) => {}
                    _ if has_returned || age >= limits.probe_timeout => {
                        self.enter_stage(now, Stage::Failed);
                    }
                    _ => {}
                }
            }
            Stage::Failed => {}
            Stage::Released => {
                let load_percent = get_load_percent(counts.released);
                if is_overload(counts.released) {
                    self.start_attempt(now, Stage::Failed);
                } else if self.level.record_load(age, load_percent)
                    || counts.dropped.sample_count >= limits.min_recovery_sample_count
                {
                    // A flood may have joined the traffic, or another rule drops a part of it.
                    self.start_attempt(now, Stage::Watching);
                }
            }
        }
    }
}
