//! Routes each of a server's samples to the structures that need it.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, PacketHeader, Prefix, RuleId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::anomaly::AnomalyScorer;
use crate::baseline::History;
use crate::counting::{count_baseline, measure_rates};
use crate::header_sample::{HeaderSample, IDLE_SAMPLE_BYTES, Interest, SampledHeader};
use crate::mining::{START_UP_FLOOD_MS, find_evidence, may_have_evidence};
use crate::query::{Query, Tally};
use crate::recent::RecentSamples;
use crate::region::Region;
use crate::thresholds::{Thresholds, get_host_prefix};
use crate::volume::Volume;

/// While the history is shorter than this, headers with protocol evidence are of interest.
pub(crate) const START_UP_MS: u64 = 4000;
/// Until [`START_UP_FLOOD_MS`] they remain so while they are this many of the last 64 samples.
const MIN_EVIDENT_SAMPLE_COUNT: u32 = 24;
/// The history admits an anomalous sample per this interval, so that no flood can evict it.
const ANOMALY_ADMISSION_INTERVAL: Duration = Duration::from_millis(2);
/// The burst size of that admission, as its refill time.
const ANOMALY_ADMISSION_BURST: Duration = Duration::from_millis(500);
/// Samples that passed just before a rule was installed can arrive for this long after it.
const IN_FLIGHT_DURATION: Duration = Duration::from_millis(300);
const MAX_LATEST_RULE_COUNT: usize = 256;
/// A global rule's matches leave the history once the guard has had this long to count them.
const HISTORY_REMOVAL_DELAY: Duration = Duration::from_millis(800);
/// After a destination stops being a suspect, its rare headers are of interest for this long.
const RARE_HEADER_DURATION: Duration = Duration::from_secs(3);
/// The interval over which the server's passed rate is measured.
const PASSED_RATE_INTERVAL: Duration = Duration::from_millis(500);

/// Everything that one server knows from its own samples.
#[derive(Debug)]
pub(crate) struct LocalSamples {
    pub(crate) history: History,
    pub(crate) recent: RecentSamples,
    scorer: AnomalyScorer,
    rng: SmallRng,
    /// The headers for the next round.
    pending_headers: HeaderSample,
    /// The destinations whose headers are of interest, and until when.
    suspects: Vec<(Prefix, MonotonicTime)>,
    history_span_ms: u64,
    /// One bit for each of the last 64 protected samples: whether it had protocol evidence.
    evidence_bits: u64,
    /// A token bucket, as the time at which it will be full again.
    anomaly_admission_time: MonotonicTime,
    /// The passed traffic in the current interval, and the interval's start.
    passed: (Volume, MonotonicTime),
    passed_pps: u64,
    /// The latest drop rules that are enforced, with their installation times, oldest first.
    latest_rules: VecDeque<(RuleId, Region, MonotonicTime)>,
    /// The rules whose matches are still in the history, and when to remove them.
    pending_removals: Vec<(RuleId, Region, MonotonicTime)>,
}

impl LocalSamples {
    pub(crate) fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            history: History::default(),
            recent: RecentSamples::default(),
            scorer: AnomalyScorer::new(rng.random()),
            rng,
            pending_headers: HeaderSample::default(),
            suspects: Vec::new(),
            history_span_ms: 0,
            evidence_bits: 0,
            anomaly_admission_time: MonotonicTime::ZERO,
            passed: Default::default(),
            passed_pps: 0,
            latest_rules: VecDeque::new(),
            pending_removals: Vec::new(),
        }
    }

    /// Adds a sample that no enforced drop rule matched.
    #[inline]
    pub(crate) fn add_passed_sample(
        &mut self,
        now: MonotonicTime,
        header: &PacketHeader,
        weight: u32,
        thresholds: &Thresholds,
    ) {
        let is_dropped = self.is_newly_dropped(now, header);
        self.recent.add_sample(now, header, weight, is_dropped);
        if is_dropped {
            return;
        }
        self.passed.0 += Volume::from_sample(header, weight.into());
        let mut interest = self.scorer.score_header(header);
        let is_anomalous = interest != Interest::Ordinary;
        if !is_anomalous || self.admit_anomaly(now) {
            self.history
                .add_sample(now, header, weight, is_anomalous, &mut self.rng);
        }
        let destination = get_host_prefix(header);
        if !thresholds.is_protected(&destination) {
            return;
        }
        let suspects = self
            .suspects
            .iter()
            .filter(|(prefix, _)| prefix.covers(&destination));
        let suspect_end_time = suspects.map(|(_, end_time)| *end_time).max();
        let may_be_start_up_flood = self.record_evidence(header);
        // The last percent of a flood is too sparse for one server's CUSUM test.
        if suspect_end_time.is_some() && self.scorer.is_rare(header) {
            interest = Interest::NewShape;
        } else if suspect_end_time.is_some_and(|end_time| now < end_time) || may_be_start_up_flood {
            interest = interest.max(Interest::Suspect);
        }
        let rank = self.rng.random();
        self.pending_headers.insert(SampledHeader {
            weight: weight.into(),
            rank,
            interest,
            header: *header,
        });
    }

    /// Returns whether `header` may belong to a flood that the history began with. The anomaly
    /// score and the normal rates include such a flood, and so would hide it if it returned.
    #[inline]
    fn record_evidence(&mut self, header: &PacketHeader) -> bool {
        match self.history_span_ms {
            0..START_UP_MS => may_have_evidence(header),
            START_UP_MS..START_UP_FLOOD_MS => {
                let has_evidence = find_evidence(header).is_some();
                self.evidence_bits = self.evidence_bits << 1 | u64::from(has_evidence);
                has_evidence && self.evidence_bits.count_ones() >= MIN_EVIDENT_SAMPLE_COUNT
            }
            _ => false,
        }
    }

    fn admit_anomaly(&mut self, now: MonotonicTime) -> bool {
        let has_token = self.anomaly_admission_time - now < ANOMALY_ADMISSION_BURST;
        if has_token {
            self.anomaly_admission_time =
                self.anomaly_admission_time.max(now) + ANOMALY_ADMISSION_INTERVAL;
        }
        has_token
    }

    /// Returns whether a rule that was installed a moment ago matches `header`.
    #[inline]
    pub(crate) fn is_newly_dropped(&self, now: MonotonicTime, header: &PacketHeader) -> bool {
        let mut newest = self
            .latest_rules
            .iter()
            .rev()
            .take_while(|(_, _, time)| now - *time < IN_FLIGHT_DURATION);
        newest.any(|(_, region, _)| region.contains(header))
    }

    /// Returns whether one of the latest drop rules matches `header`. A peer that has yet to
    /// receive such a rule still shares its flood's headers.
    pub(crate) fn is_covered(&self, header: &PacketHeader) -> bool {
        self.latest_rules
            .iter()
            .any(|(_, region, _)| region.contains(header))
    }

    /// Takes note of a new automatic drop rule.
    pub(crate) fn record_rule(&mut self, now: MonotonicTime, id: RuleId, region: Region) {
        self.recent.mark_dropped(&region);
        if self.latest_rules.len() == MAX_LATEST_RULE_COUNT {
            self.latest_rules.pop_front();
        }
        self.latest_rules.push_back((id, region, now));
        let removal_time = if id.is_local() {
            now
        } else {
            now + HISTORY_REMOVAL_DELAY
        };
        self.pending_removals.push((id, region, removal_time));
    }

    pub(crate) fn remove_rule(&mut self, id: RuleId) {
        self.latest_rules.retain(|(other, _, _)| *other != id);
    }

    /// Keeps the matches of a rule in the history after all, because they are legitimate.
    pub(crate) fn cancel_rule(&mut self, id: RuleId) {
        self.remove_rule(id);
        self.pending_removals.retain(|(other, _, _)| *other != id);
    }

    /// Shares more of the headers to `prefix`, until `end_time`.
    pub(crate) fn add_suspect(&mut self, prefix: Prefix, end_time: MonotonicTime) {
        self.suspects.retain(|(other, _)| *other != prefix);
        if self.suspects.len() < 2 * crate::excess::MAX_SUSPECT_COUNT {
            self.suspects.push((prefix, end_time));
        }
    }

    /// Does the periodic work.
    pub(crate) fn advance_time(&mut self, now: MonotonicTime) {
        self.suspects
            .retain(|(_, end_time)| now < *end_time + RARE_HEADER_DURATION);
        let due = self
            .pending_removals
            .extract_if(.., |(_, _, time)| *time <= now);
        let regions: Vec<_> = due.map(|(_, region, _)| region).collect();
        if !regions.is_empty() {
            self.history.remove_matches(&regions);
        }
        self.history_span_ms = self.history.get_span_ms(now);
        self.scorer.train_if_due(now, &self.history);
        let (volume, start_time) = self.passed;
        // An interval without samples is extended, because a batch may yet report its traffic.
        if now - start_time >= PASSED_RATE_INTERVAL * if volume.sample_count == 0 { 3 } else { 1 } {
            self.passed_pps = volume.to_rate(now - start_time).packets;
            self.passed = (Volume::default(), now);
        } else if volume.sample_count == 0 && self.passed_pps == 0 {
            self.passed.1 = now;
        }
    }

    pub(crate) const fn passed_pps(&self) -> u64 {
        self.passed_pps
    }

    /// Returns this server's part of a merged sample of `site_byte_limit` from `server_count` servers.
    pub(crate) fn take_headers(
        &mut self,
        site_byte_limit: usize,
        server_count: usize,
    ) -> HeaderSample {
        let min_bytes = (2 * IDLE_SAMPLE_BYTES / server_count).clamp(140, IDLE_SAMPLE_BYTES);
        // A flood may reach this server alone, so it can always send a third of the site's limit.
        let max_bytes = (site_byte_limit / server_count.min(3)).max(min_bytes);
        let mut headers = std::mem::take(&mut self.pending_headers);
        headers.shrink_to_bytes(min_bytes, max_bytes);
        headers
    }

    /// Counts only the baseline samples of `query`.
    pub(crate) fn count_baseline(
        &mut self,
        now: MonotonicTime,
        query: &Query,
        server_count: usize,
    ) -> Tally {
        count_baseline(now, query, &self.history, server_count, &mut self.rng)
    }

    pub(crate) fn answer_query(
        &mut self,
        now: MonotonicTime,
        query: &Query,
        server_count: usize,
    ) -> Tally {
        let mut tally = self.count_baseline(now, query, server_count);
        measure_rates(now, query, &self.recent, &mut tally);
        tally
    }
}
