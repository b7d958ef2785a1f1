//! One server's detector: its state, its inputs and the steps of a round.

mod proposals;
mod rule_changes;
mod verdicts;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flooddrop_core::{
    Action, Match, MonotonicTime, Policy, Prefix, RuleId, Sample, ServerId, SiteId,
    get_rendezvous_score,
};

use crate::attacks::AttackTable;
use crate::baseline::{BaselineError, MIN_BASELINE_MS, SiteRate};
use crate::decision::{Attack, Decision, MatchEstimate, RuleView};
use crate::guard::Guard;

use crate::pool::HeaderPool;
use crate::query::{LOWEST_RULE_ID, Query, QueryKind, Tally};
use crate::renewal::RuleCounters;
use crate::samples::LocalSamples;
use crate::schedule::MiningSchedule;
use crate::segments::MAX_RAMP_MS;
use crate::summary::{Inquiry, MinerClaim, QueryId, Summary};
use crate::thresholds::Thresholds;
use crate::volume::Volume;

/// After this long without a round, the process was probably paused, and its socket may hold
/// tallies of a flood that has since ended.
const MAX_ROUND_GAP: Duration = Duration::from_secs(2);
/// The time that a resumed process takes to read those tallies. Repair supplies any rule that it skips.
const BACKLOG_DURATION: Duration = Duration::from_millis(50);
/// A miner repeats a proposal that reached no merge, until this long after mining started. Without an
/// idle core, mining alone can take a second.
const PROPOSAL_RETRY_DURATION: Duration = Duration::from_secs(2);

/// Identifies a detector and seeds its random choices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DetectorConfig {
    /// The server's site, which selects the policy's overrides.
    pub site: SiteId,
    /// The server.
    pub server: ServerId,
    /// Seeds header sampling and hashing. It should be secret, except in simulation.
    pub seed: u64,
}

/// A query that this server has counted, between the round that proposed it and the next.
#[derive(Debug)]
struct AnsweredQuery {
    id: QueryId,
    query: Query,
    /// `None` once it has been contributed.
    tally: Option<Tally>,
}

/// The inputs of [`Detector::handle_merged`].
#[derive(Clone, Copy)]
struct Round<'a> {
    now: MonotonicTime,
    number: u64,
    merged: &'a Summary,
    rules: &'a dyn RuleView,
}

/// One server's part in its site's flood detection. It does no I/O and reads no clock.
#[derive(Debug)]
pub struct Detector {
    config: DetectorConfig,
    thresholds: Thresholds,
    samples: LocalSamples,
    pool: HeaderPool,
    schedule: MiningSchedule,
    guard: Guard,
    attacks: AttackTable,
    site_rate: SiteRate,
    /// The number of servers that had samples in the last round, and at least 1.
    server_count: usize,
    has_full_history: bool,
    last_round_time: MonotonicTime,
    /// Tallies that arrive before this time may be stale, and are not judged.
    backlog_end_time: MonotonicTime,
    last_survey_time: MonotonicTime,
    last_local_mining_time: MonotonicTime,
    due_proposals: proposals::DueProposals,
    /// This server's queries for the next round.
    proposals: Vec<(QueryKind, Query)>,
    /// This server's urgent signature query until a merge has one, and when it was mined.
    unmerged_proposal: Option<(Query, MonotonicTime)>,
    answered_queries: Vec<AnsweredQuery>,
    /// The destinations with passing excess, and when it was first measured.
    excess_start_times: Vec<(Prefix, MonotonicTime)>,
    automatic_rules: BTreeMap<RuleId, Action>,
    rule_counters: RuleCounters,
    next_surveyed_rule: RuleId,
    /// New automatic rules that arrived faster than the history can be scanned for them.
    unexamined_rules: VecDeque<RuleId>,
    /// A token bucket of those scans, as the time at which it will be full again.
    rule_scan_time: MonotonicTime,
}

impl Detector {
    /// Creates a detector with no baseline. It protects nothing until [`Self::set_policy`].
    pub fn new(config: DetectorConfig) -> Self {
        Self {
            config,
            thresholds: Thresholds::new(config.site, &Policy::default()),
            samples: LocalSamples::new(get_rendezvous_score(config.seed, config.server)),
            pool: HeaderPool::default(),
            schedule: MiningSchedule::default(),
            guard: Guard::default(),
            attacks: AttackTable::new(config.site),
            site_rate: SiteRate::default(),
            server_count: 1,
            has_full_history: false,
            last_round_time: MonotonicTime::ZERO,
            backlog_end_time: MonotonicTime::ZERO,
            last_survey_time: MonotonicTime::ZERO,
            last_local_mining_time: MonotonicTime::ZERO,
            due_proposals: proposals::DueProposals::default(),
            proposals: Vec::new(),
            unmerged_proposal: None,
            answered_queries: Vec::new(),
            excess_start_times: Vec::new(),
            automatic_rules: BTreeMap::new(),
            rule_counters: RuleCounters::default(),
            next_surveyed_rule: LOWEST_RULE_ID,
            unexamined_rules: VecDeque::new(),
            rule_scan_time: MonotonicTime::ZERO,
        }
    }

    /// Replaces the policy.
    pub fn set_policy(&mut self, policy: &Policy) {
        self.thresholds = Thresholds::new(self.config.site, policy);
    }

    /// Adds one of this server's samples. Allowlisted and suppressed packets must be left out.
    pub fn add_sample(&mut self, now: MonotonicTime, sample: &Sample) {
        let Sample {
            header,
            weight,
            rule,
            ..
        } = sample;
        if let Some(rule) = *rule {
            let action = self.automatic_rules.get(&rule);
            if action.is_some() {
                self.rule_counters
                    .add_sample(rule, Volume::from_sample(header, (*weight).into()));
            }
            // A flood may yet be found in what an overload limit or a held rule matches.
            if !matches!(action, Some(Action::RateLimit { .. })) && !self.guard.is_held(rule) {
                self.samples.recent.add_sample(now, header, *weight, true);
                return;
            }
        }
        self.samples
            .add_passed_sample(now, header, *weight, &self.thresholds);
    }

    /// Returns this server's contribution to `round`.
    pub fn build_summary(&mut self, now: MonotonicTime, round: u64) -> Summary {
        let server = self.config.server;
        let header_byte_limit = self.schedule.get_header_byte_limit(now);
        let [score_low, score_high, ..] = get_rendezvous_score(!round, server).to_le_bytes();
        let mut summary = Summary {
            contributor_count: (self.samples.passed_pps() > 0).into(),
            passed_pps: self.samples.passed_pps(),
            site_rate: self.site_rate,
            max_history_length: u32::try_from(self.samples.history.len()).unwrap_or(u32::MAX),
            max_history_span_ms: self.samples.history.get_span_ms(now).min(MAX_RAMP_MS),
            miner: MinerClaim {
                has_full_history: self.has_full_history,
                score: u16::from_le_bytes([score_low, score_high]),
                server,
            },
            header_byte_limit: u16::try_from(header_byte_limit).unwrap_or(u16::MAX),
            headers: self
                .samples
                .take_headers(header_byte_limit, self.server_count),
            inquiries: Vec::new(),
        };
        let questioned: Vec<_> = self.guard.iter_due_candidates(now).cloned().collect();
        if !questioned.is_empty() {
            let query = Query::new(summary.max_history_span_ms, true, questioned);
            self.proposals.push((QueryKind::Guard, query));
        }
        for (kind, query) in self.proposals.drain(..) {
            let id = QueryId {
                kind,
                round,
                author: server,
            };
            summary.add_inquiry(&Inquiry {
                id,
                query: Some(query),
                tally: None,
            });
        }
        self.answered_queries
            .retain(|answered| answered.tally.is_some());
        for AnsweredQuery { id, query, tally } in &mut self.answered_queries {
            let query = (id.author == server).then(|| query.clone());
            summary.add_inquiry(&Inquiry {
                id: *id,
                query,
                tally: tally.take(),
            });
        }
        summary
    }

    /// Decides on the merged summary of `round`. [`Self::propose_queries`] must follow before the
    /// next contribution.
    pub fn handle_merged(
        &mut self,
        now: MonotonicTime,
        round: u64,
        merged: &Summary,
        rules: &dyn RuleView,
    ) -> Decision {
        let round = Round {
            now,
            number: round,
            merged,
            rules,
        };
        let mut decision = Decision::default();
        self.absorb_summary(now, merged);
        self.examine_queued_rules(round, &mut decision);
        let answered_queries = std::mem::take(&mut self.answered_queries);
        for Inquiry { id, query, tally } in &merged.inquiries {
            let answered = answered_queries.iter().find(|answered| answered.id == *id);
            match (
                query.as_ref().or(answered.map(|answered| &answered.query)),
                tally,
            ) {
                (_, Some(_)) if now < self.backlog_end_time => {}
                (Some(query), Some(tally)) => {
                    self.judge_query(round, id.kind, query, tally, &mut decision);
                }
                (Some(query), None) => self.answer_query(now, *id, query, &mut decision),
                (None, _) => {}
            }
        }
        self.due_proposals = self.plan_proposals(round, &mut decision);
        decision.start_next_round |= self.repeat_lost_proposal(round);
        decision.start_next_round |= self.guard.iter_due_candidates(now).next().is_some();
        decision.attack_events = self.attacks.take_events(now);
        decision
    }

    /// Returns whether this server's proposal is sent again. On a busy machine, mining can outlast
    /// the round that it was meant for, and the next miner would be as slow.
    fn repeat_lost_proposal(&mut self, round: Round) -> bool {
        let is_superseded = round.merged.inquiries.iter().any(|inquiry| {
            inquiry.id.kind == QueryKind::Signature
                && inquiry.query.as_ref().is_some_and(|query| query.is_urgent)
        });
        self.unmerged_proposal.take_if(|(_, mined_at)| {
            is_superseded || round.now - *mined_at > PROPOSAL_RETRY_DURATION
        });
        if let Some((query, _)) = &self.unmerged_proposal {
            self.proposals.push((QueryKind::Signature, query.clone()));
        }
        self.unmerged_proposal.is_some()
    }

    /// Updates the state that follows the site: its rate, its headers and the mining schedule.
    fn absorb_summary(&mut self, now: MonotonicTime, merged: &Summary) {
        self.samples.advance_time(now);
        self.server_count = (merged.contributor_count as usize).max(1);
        self.site_rate = merged.site_rate;
        self.site_rate
            .add_observation(merged.passed_pps, now - self.last_round_time);
        if now - self.last_round_time > MAX_ROUND_GAP {
            self.backlog_end_time = now + BACKLOG_DURATION;
        }
        self.last_round_time = now;
        let history = &self.samples.history;
        self.has_full_history = history.len() >= merged.max_history_length as usize / 4
            && history.get_span_ms(now) >= merged.max_history_span_ms / 4 * 3;

        self.pool.remove_expired(now);
        for entry in merged.headers.entries() {
            self.pool
                .add_header(now, entry, self.samples.is_covered(&entry.header));
        }
        self.schedule
            .record_round(now, &self.pool, &self.thresholds);
    }

    /// Counts a proposed query on this server's samples.
    fn answer_query(
        &mut self,
        now: MonotonicTime,
        id: QueryId,
        query: &Query,
        decision: &mut Decision,
    ) {
        let mut tally = self.samples.answer_query(now, query, self.server_count);
        match id.kind {
            QueryKind::Guard => {
                for candidate in &query.candidates {
                    let hold = self.guard.record_query(now, candidate);
                    self.apply_hold(hold, decision);
                }
            }
            QueryKind::Survey => {
                self.last_survey_time = now;
                tally.rule_rates = self.rule_counters.take_rates(now, query.first_rule);
                if id.author == self.config.server {
                    tally.held_rules = self.guard.list_held_rules();
                }
            }
            QueryKind::Signature | QueryKind::Consolidation => {}
        }
        decision.start_next_round |= query.is_urgent;
        self.answered_queries.push(AnsweredQuery {
            id,
            query: query.clone(),
            tally: Some(tally),
        });
    }

    /// Returns whether this server has seen enough traffic to tell a flood by its shape.
    pub fn has_baseline(&self) -> bool {
        self.samples.history.get_span_ms(self.last_round_time) >= MIN_BASELINE_MS
    }

    /// Returns the attacks and alerts in progress at this site.
    pub fn list_attacks(&self) -> Vec<Attack> {
        self.attacks.iter().cloned().collect()
    }

    /// Estimates what `matcher` applies to, from this server's last few seconds of samples.
    pub fn estimate_match(&self, now: MonotonicTime, matcher: &Match) -> MatchEstimate {
        self.samples.recent.estimate_match(now, matcher)
    }

    /// Adds a sample that detection ignores, and that only [`Self::estimate_match`] counts.
    pub fn add_suppressed_sample(&mut self, now: MonotonicTime, sample: &Sample) {
        self.samples.recent.add_suppressed_sample(now, sample);
    }

    /// Encodes the baseline for storage, in at most about 260 KB.
    pub fn export_baseline(&self, now: MonotonicTime) -> Vec<u8> {
        self.samples.history.export_samples(now, self.site_rate)
    }

    /// Restores the result of [`Self::export_baseline`]. On an error nothing changes.
    pub fn import_baseline(
        &mut self,
        now: MonotonicTime,
        bytes: &[u8],
    ) -> Result<(), BaselineError> {
        self.site_rate = self
            .site_rate
            .max(self.samples.history.import_samples(now, bytes)?);
        Ok(())
    }
}
