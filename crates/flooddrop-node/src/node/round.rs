//! One round of the site exchange: this server's contribution, and the merged result.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, Rule, RuleId};
use flooddrop_detect::{RuleView, Summary};
use flooddrop_log::{EncodedRule, RuleTable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Node;
use crate::local_rules::LocalRules;
use crate::summary::{Candidate, ControlSummary, Digest, DigestHolder, Position, SiteSummary};
use crate::{EnforcementLevel, SiteStatus, SiteTotals, StorageCommand};

pub(super) const BASELINE_WRITE_INTERVAL: Duration = Duration::from_secs(30);
/// An elected publisher that has lost the WAN without noticing is replaced after this many rounds.
const PUBLISHER_TERM_ROUNDS: u64 = 8;
const MAX_MISSED_ROUNDS: u64 = 10;
const AUTHOR_DUTY: u64 = u64::from_be_bytes(*b"authored");

struct LiveRules<'a> {
    global_rules: &'a RuleTable,
    local_rules: &'a LocalRules,
    is_log_full: bool,
}

impl RuleView for LiveRules<'_> {
    fn get_rule(&self, id: RuleId) -> Option<Rule> {
        let local_rule = self.local_rules.get(id).map(|entry| entry.rule.clone());
        local_rule.or_else(|| self.global_rules.get(id).map(EncodedRule::decode))
    }

    fn is_log_full(&self) -> bool {
        self.is_log_full
    }
}

impl Node {
    fn compute_digest(&self) -> Digest {
        let [digest @ .., _, _, _, _] =
            (self.local_rules.digest() ^ self.overrides.site_digest()).to_le_bytes();
        digest
    }

    fn get_changed_round(&self) -> u64 {
        self.local_rules
            .changed_round()
            .max(self.overrides.site_changed_round())
    }

    /// Returns whether a peer has a later decision than this server, which repair then fetches.
    pub(super) fn is_behind_site(&self) -> bool {
        let ((site_changed_round, _), _) = self.control.newest_holder;
        self.get_changed_round() < site_changed_round
    }

    fn build_control_summary(&self, round: u64) -> ControlSummary {
        let server = self.identity.server;
        let (level, is_connected) = (self.gate.level(), self.log.is_connected(self.now));
        let is_enforcing = level > EnforcementLevel::None;
        let cursor = self.log.state().cursor();
        let holder = DigestHolder {
            candidate: Candidate::new(round, server),
            digest: self.compute_digest(),
        };
        ControlSummary {
            newest_holder: ((self.get_changed_round(), self.local_rules.len()), holder),
            random_holder: (
                xxh3_64_with_seed(&holder.digest, round).to_le_bytes()[0],
                holder,
            ),
            publisher: (is_enforcing && is_connected && !self.log.is_relay())
                .then(|| Candidate::new(round / PUBLISHER_TERM_ROUNDS, server)),
            author: Candidate::new(AUTHOR_DUTY, server),
            log_holder: is_enforcing.then_some((cursor.into(), holder.candidate)),
            is_log_full: self.publisher.is_log_full(self.now),
            site_time: self.lost_time.read_site_time(self.now),
            min_revision: cursor.revision,
            totals: SiteTotals {
                ready_count: self.is_ready(self.now).into(),
                log_connected_count: is_connected.into(),
                rates: self.traffic_rates,
            },
        }
    }

    pub(super) fn contribute_summary(&mut self, round: u64) {
        self.propose_due_queries();
        // A server that takes no decisions must not claim the mining duty.
        // One that has missed many rounds learns only from this one how old its samples are.
        let has_missed_rounds = round > self.site_status.round.saturating_add(MAX_MISSED_ROUNDS);
        let traffic = if self.gate.level() == EnforcementLevel::None || has_missed_rounds {
            Summary::default()
        } else {
            self.detector.build_summary(self.get_detector_time(), round)
        };
        let summary = SiteSummary {
            control: self.build_control_summary(round),
            traffic,
        };
        if let Err(error) = self.site.contribute(self.now, round, &summary) {
            tracing::error!(%error, round, "this server's summary was not sent");
        }
    }

    pub(super) fn handle_merged_round(
        &mut self,
        round: u64,
        summary: &SiteSummary,
        contributor_count: usize,
        member_count: usize,
    ) {
        let (now, control) = (self.now, summary.control);
        self.control = control;
        self.site_status = SiteStatus {
            round,
            member_count,
            contributor_count,
            min_revision: control.min_revision,
            max_revision: control
                .log_holder
                .map_or(control.min_revision, |(position, _)| position.revision),
            totals: control.totals,
        };
        if contributor_count > 1 {
            self.first_shared_round.get_or_insert(round);
        }
        self.correct_lost_time();
        self.follow_log_holder();
        self.repair
            .compare_digests(now, self.compute_digest(), self.identity.server, &control);
        if self.gate.level() > EnforcementLevel::None {
            // The detector must have heard of every rule that has ended or arrived.
            self.collect_local_changes();
            let rules = LiveRules {
                global_rules: self.log.state().rules(),
                local_rules: &self.local_rules,
                is_log_full: control.is_log_full,
            };
            let decision = self.detector.handle_merged(
                self.lost_time.correct_time(now),
                round,
                &summary.traffic,
                &rules,
            );
            self.apply_decision(round, decision);
            self.collect_local_changes();
            self.publish_local_rules();
        }
        self.run_maintenance();
    }

    /// Mining takes milliseconds, so it runs as an input of its own, after the round's new rules have
    /// reached the filter.
    pub(super) fn propose_due_queries(&mut self) {
        if self.detector.has_due_proposals()
            && self.detector.propose_queries(self.get_detector_time())
        {
            self.site.request_round(self.now);
        }
    }

    /// Ages the samples and the local rules by the time for which the host was suspended.
    fn correct_lost_time(&mut self) {
        let log_time_ms = self
            .log
            .is_connected(self.now)
            .then(|| self.log.state().time_ms());
        let lost_time =
            self.lost_time
                .compare_clocks(self.now, self.control.site_time, log_time_ms);
        if !lost_time.is_zero() {
            tracing::warn!(
                ?lost_time,
                "the monotonic clock stood still, as on a suspended host"
            );
            self.local_rules.shorten_lifetimes(self.now, lost_time);
        }
    }

    /// Takes the state of the enforcing peer that is furthest in the log, if the log is unreachable.
    fn follow_log_holder(&mut self) {
        let cursor = self.log.state().cursor();
        let Some((position, holder)) = self.control.log_holder else {
            return;
        };
        let peer = self
            .members
            .iter()
            .find(|member| member.identity.server == holder.server);
        self.log.set_catch_up_peer(
            self.now,
            peer.copied().filter(|_| position > Position::from(cursor)),
        );
        self.gate.record_peer_position(position);
        if self.gate.has_peer_allowlist(cursor) {
            self.raise_enforcement_level(EnforcementLevel::Local);
        }
    }

    fn run_maintenance(&mut self) {
        self.publisher.forget_old_attempts(self.now);
        let command = self.record_file.poll_retry(self.now, self.log.state());
        self.queue_write(command);
        if self.now >= self.next_baseline_write {
            self.store_baseline(self.now);
        }
    }

    /// Queues a write of the baseline. The node does so periodically; call this before a shutdown.
    pub fn store_baseline(&mut self, now: MonotonicTime) {
        self.next_baseline_write = now + BASELINE_WRITE_INTERVAL;
        if self.gate.level() > EnforcementLevel::None {
            self.queue_write(StorageCommand::WriteBaseline(
                self.detector
                    .export_baseline(self.lost_time.correct_time(now))
                    .into(),
            ));
        }
    }

    pub(super) fn import_baseline(&mut self, baseline: &[u8]) {
        if let Err(error) = self
            .detector
            .import_baseline(self.get_detector_time(), baseline)
        {
            tracing::warn!(%error, "the stored baseline is unusable, so a new one is learned");
        }
    }
}
