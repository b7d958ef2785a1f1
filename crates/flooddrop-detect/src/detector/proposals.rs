//! The duty that rotates among a site's servers: choosing what the site counts next.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, Prefix};

use super::{Detector, Round};
use crate::baseline::MIN_BASELINE_MS;
use crate::decision::Decision;
use crate::excess::{MAX_SUSPECT_COUNT, find_suspects};
use crate::header_sample::Interest;
use crate::mining::{
    BaselineSample, BaselineView, HeaderPredicate, MiningInput, START_UP_FLOOD_MS, WeightedHeader,
    consolidate_rules, limit_candidates, mine_candidates, mine_without_baseline, narrow_rule,
};
use crate::pool::{HEADER_RETENTION, PooledHeader};
use crate::query::{Candidate, Query, QueryKind};
use crate::recent::EXAMPLE_HEADER_COUNT;
use crate::renewal::ActiveRule;
use crate::samples::START_UP_MS;
use crate::segments::{SegmentCounts, count_start_up_segments};
use crate::thresholds::get_host_prefix;
use crate::verdict::{MIN_LOAD_PERCENT, NO_RULE_LOAD_PERCENT};
use crate::volume::Volume;

/// A third of the shortest rule TTL.
const SURVEY_INTERVAL: Duration = Duration::from_millis(280);
/// Unless a flood has just begun, one server mines at most once in this interval. It bounds the
/// CPU time in a site so small that the duty hardly rotates.
const LOCAL_MINING_INTERVAL: Duration = Duration::from_millis(250);
const MAX_MINED_HEADER_COUNT: usize = 1536;
/// Without a baseline, mining waits for this much traffic, so that its ratios are reliable.
const MIN_START_UP_SPAN_MS: u64 = 500;
/// In a smaller history, a few samples of an earlier burst exceed the collateral limits, so it
/// cannot rule out a flood that has protocol evidence.
const MIN_DECISIVE_SAMPLE_COUNT: usize = 1000;
/// A query gets extra rounds if the shared headers that it matches amount to this percentage of a
/// second's traffic at the threshold.
const MIN_URGENT_LOAD_PERCENT: u64 = 20;

/// The work that a round leaves to the server with the mining duty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct DueProposals {
    /// The age of the oldest headers to mine.
    mining_window: Option<Duration>,
    has_survey: bool,
}

impl Detector {
    /// Returns the proposals that are due, if this server has the round's mining duty.
    pub(super) fn plan_proposals(&mut self, round: Round, decision: &mut Decision) -> DueProposals {
        let now = round.now;
        let is_counting = self
            .answered_queries
            .iter()
            .any(|answered| answered.id.kind == QueryKind::Signature && answered.query.is_urgent);
        let mining_window = if is_counting {
            None
        } else {
            self.schedule.poll_mining(now)
        };
        if round.merged.miner.server != self.config.server {
            decision.awaits_miner = mining_window.is_some() && self.schedule.is_active(now);
            return DueProposals::default();
        }
        let may_mine = self.schedule.is_active(now)
            || now - self.last_local_mining_time >= LOCAL_MINING_INTERVAL;
        DueProposals {
            mining_window: mining_window.filter(|_| may_mine),
            has_survey: now - self.last_survey_time >= SURVEY_INTERVAL,
        }
    }

    /// Returns whether [`Self::propose_queries`] has work to do.
    pub fn has_due_proposals(&self) -> bool {
        self.due_proposals != DueProposals::default()
    }

    /// Prepares the queries that the last round made due, and returns whether the next round should
    /// start at once. Mining takes milliseconds, so the round's decision should be enforced first.
    pub fn propose_queries(&mut self, now: MonotonicTime) -> bool {
        let due = std::mem::take(&mut self.due_proposals);
        let mut starts_round = false;
        if let Some(window) = due.mining_window {
            self.last_local_mining_time = now;
            let candidates = self.mine_signatures(now, window);
            let is_urgent = self.schedule.allows_urgent_query(now)
                && (self.schedule.is_active(now)
                    || self.estimate_load_percent(now, &candidates) >= MIN_URGENT_LOAD_PERCENT);
            starts_round = self.propose_query(now, QueryKind::Signature, is_urgent, candidates);
            let proposal = self.proposals.last().filter(|_| starts_round);
            self.unmerged_proposal = proposal.map(|(_, query)| (query.clone(), now));
        }
        // A survey would delay an urgent round, so it waits unless renewals would be late.
        if due.has_survey
            && (!starts_round || now - self.last_survey_time >= SURVEY_INTERVAL * 3 / 2)
        {
            self.propose_survey(now);
        }
        starts_round
    }

    /// Returns whether the next round should start at once.
    fn propose_query(
        &mut self,
        now: MonotonicTime,
        kind: QueryKind,
        is_urgent: bool,
        candidates: Vec<Candidate>,
    ) -> bool {
        if candidates.is_empty() {
            return false;
        }
        let span_ms = self.samples.history.get_span_ms(now);
        self.proposals
            .push((kind, Query::new(span_ms, is_urgent, candidates)));
        is_urgent
    }

    /// Returns the load of `candidates` over the last second, from the shared headers.
    fn estimate_load_percent(&self, now: MonotonicTime, candidates: &[Candidate]) -> u64 {
        self.estimate_selected_load_percent(now, &|header| {
            let mut matches = candidates.iter().flat_map(|candidate| &candidate.matches);
            matches.any(|matcher| matcher.matches(header))
        })
    }

    fn estimate_selected_load_percent(
        &self,
        now: MonotonicTime,
        is_selected: HeaderPredicate,
    ) -> u64 {
        let headers = self.pool.iter_newest(now, Duration::from_secs(1));
        self.thresholds.get_highest_load_percent(
            headers
                .filter(|pooled| is_selected(&pooled.header))
                .map(PooledHeader::get_volume)
                .sum::<Volume>(),
        )
    }

    fn build_baseline_view(&self, now: MonotonicTime) -> BaselineView<'_> {
        let history = &self.samples.history;
        let mut samples = Vec::with_capacity(history.len());
        let mut totals = SegmentCounts::default();
        history.visit_segments(now, history.get_span_ms(now), |entry, segment| {
            totals.add_sample(segment, entry.weight);
            samples.push(BaselineSample::from_local(&entry.header, segment));
        });
        samples.extend(self.pool.iter_counterexamples(samples.len()));
        BaselineView {
            samples,
            totals,
            start_up_segment_count: count_start_up_segments(history.get_span_ms(now)),
        }
    }

    /// Mines the headers that the site shared in the last `window`.
    fn mine_signatures(&self, now: MonotonicTime, window: Duration) -> Vec<Candidate> {
        let span_ms = self.samples.history.get_span_ms(now);
        let shared = self.pool.iter_newest(now, window);
        let anomalous = shared
            .clone()
            .filter(|pooled| pooled.interest != Interest::Ordinary);
        let (new_shapes, others): (Vec<&PooledHeader>, _) = anomalous
            .take(MAX_MINED_HEADER_COUNT)
            .partition(|pooled| pooled.interest == Interest::NewShape);
        if new_shapes.len() + others.len() < crate::mining::MIN_CLUSTER_SIZE {
            return Vec::new();
        }
        let (local, _) = self.samples.recent.select_window(now, window);
        let input = MiningInput {
            header_groups: [new_shapes, others]
                .map(|group| group.iter().map(|pooled| &pooled.header).collect())
                .into(),
            site_traffic: shared
                .map(|pooled| WeightedHeader {
                    header: &pooled.header,
                    weight: pooled.weight,
                })
                .collect(),
            local_traffic: local
                .filter(|sample| !sample.is_dropped)
                .map(|sample| WeightedHeader {
                    header: &sample.header,
                    weight: sample.get_volume().packets,
                })
                .collect(),
            baseline: self.build_baseline_view(now),
            covered_headers: self.pool.iter_covered().collect(),
            is_starting_up: span_ms < START_UP_MS,
            find_victim: &|prefix| self.attacks.find_victim(prefix),
            is_protected: &|prefix| self.thresholds.is_protected(prefix),
            is_near_threshold: &|is_selected| {
                self.estimate_selected_load_percent(now, is_selected) >= MIN_LOAD_PERCENT
            },
        };
        let mut candidates = if span_ms >= MIN_BASELINE_MS {
            mine_candidates(&input)
        } else {
            Vec::new()
        };
        let has_enough_traffic = span_ms >= MIN_START_UP_SPAN_MS
            || self
                .samples
                .history
                .iter()
                .next()
                .is_some_and(|oldest| oldest.get_age_ms(now) >= 2 * MIN_START_UP_SPAN_MS);
        if span_ms < START_UP_FLOOD_MS && has_enough_traffic {
            let has_history = span_ms >= MIN_BASELINE_MS
                && (!candidates.is_empty()
                    || input.baseline.samples.len() >= MIN_DECISIVE_SAMPLE_COUNT);
            let mut start_up_candidates = mine_without_baseline(&input, has_history);
            start_up_candidates.retain(|candidate| {
                span_ms < START_UP_MS
                    || !self.attacks.had_baseline(&candidate.destination)
                    || self.estimate_load_percent(now, std::slice::from_ref(candidate))
                        >= NO_RULE_LOAD_PERCENT
            });
            if self.estimate_load_percent(now, &start_up_candidates)
                > self.estimate_load_percent(now, &candidates)
                || candidates.is_empty()
            {
                candidates = start_up_candidates;
            }
        }

        candidates
    }

    fn propose_survey(&mut self, now: MonotonicTime) {
        let history = &self.samples.history;
        let span_ms = history.get_span_ms(now);
        let mut suspects: Vec<_> = self
            .excess_start_times
            .iter()
            .map(|(prefix, _)| *prefix)
            .take(MAX_SUSPECT_COUNT)
            .collect();
        if span_ms >= MIN_BASELINE_MS {
            suspects.extend(find_suspects(
                now,
                &self.pool,
                history,
                self.site_rate,
                &self.thresholds,
            ));
        }
        suspects.sort_unstable();
        suspects.dedup_by(|next, previous| previous.covers(next));
        let build_candidate = |prefix: Prefix| {
            let headers = self
                .pool
                .iter_newest(now, HEADER_RETENTION)
                .map(|pooled| pooled.header);
            Candidate {
                example_headers: headers
                    .filter(|header| prefix.covers(&get_host_prefix(header)))
                    .take(EXAMPLE_HEADER_COUNT / 2)
                    .collect(),
                ..Candidate::from_destination(prefix)
            }
        };
        let query = Query::new(
            span_ms,
            false,
            suspects.into_iter().map(build_candidate).collect(),
        );
        self.proposals.push((
            QueryKind::Survey,
            Query {
                first_rule: self.next_surveyed_rule,
                ..query
            },
        ));
    }

    /// Proposes the parts of the held rules of `refused` that spare this site's traffic, if this
    /// server has the mining duty.
    pub(super) fn propose_narrowing(
        &mut self,
        round: Round,
        refused: &[&Candidate],
        decision: &mut Decision,
    ) {
        if round.merged.miner.server != self.config.server
            || refused.is_empty()
            || !self.schedule.allows_urgent_query(round.now)
        {
            return;
        }
        let baseline = self.build_baseline_view(round.now);
        let candidates = limit_candidates(refused.iter().filter_map(|candidate| {
            narrow_rule(&round.rules.get_rule(candidate.rule?)?, &baseline)
        }));
        decision.start_next_round |=
            self.propose_query(round.now, QueryKind::Consolidation, true, candidates);
    }

    /// Proposes fewer, wider rules in place of `active_rules`, if this server has the mining duty.
    pub(super) fn propose_consolidation(
        &mut self,
        round: Round,
        active_rules: &[ActiveRule],
        decision: &mut Decision,
    ) {
        if round.merged.miner.server == self.config.server && active_rules.len() > 1 {
            let baseline = self.build_baseline_view(round.now);
            let candidates = consolidate_rules(active_rules, &baseline, &|prefix| {
                self.thresholds.is_protected(prefix)
            });
            decision.start_next_round |=
                self.propose_query(round.now, QueryKind::Consolidation, true, candidates);
        }
    }
}
