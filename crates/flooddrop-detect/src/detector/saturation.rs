//! Detection while servers lose packets before their filters.
//!
//! A flood that saturates a server harms it whatever the policy's threshold is, so the site lowers
//! its thresholds to what can explain the loss. The evidence that a rule needs stays the same.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{Action, MonotonicTime, Rule, RuleId};

use super::{Detector, Round};
use crate::candidate::Candidate;
use crate::decision::Decision;
use crate::parameters::PARAMETERS;
use crate::query::{MAX_CANDIDATE_COUNT, Tally};
use crate::recent::SECOND_WINDOW;
use crate::renewal::{ActiveRule, PagedRates, list_active_rules, select_renewed_rules};
use crate::saturation::{Saturation, SaturationCause};
use crate::thresholds::Thresholds;
use crate::verdict::{CountedCandidate, Verdict};
use crate::volume::{Volume, scale_count};

/// The threshold is at least this fraction of the saturated servers' capacity. A rule needs 68% of it, so a
/// flood gets one if it saturates servers that were at most 83% busy.
const CAPACITY_DIVISOR: u64 = 4;
/// The threshold is at least this share of the lost rate, so a flood needs half of that rate. A crowd
/// that times out sends bursts of FINs and retransmissions, which score as floods but are far smaller.
const MIN_LOST_PERCENT: u64 = 75;
/// While the loss lasts, the threshold rises at once, and falls by a quarter once in this many rounds.
/// Rates are measured over a second, and the loss of a crowd varies faster.
const DECAY_ROUND_COUNT: u64 = 8;
/// No network stack is saturated by less.
const MIN_THRESHOLD_PPS: u64 = 1024;
/// The lowered threshold outlasts the last saturation, or renewal that needed it, by this time.
const HOLD_DURATION: Duration = Duration::from_secs(3);
/// A rule's rate covers two status intervals at most. After those, it holds no estimate of loss.
const SETTLING_DURATION: Duration = Duration::from_millis(600);

#[derive(Debug, Default)]
pub(super) struct SaturationState {
    /// This server's part, without `held_threshold_pps`.
    own: Saturation,
    /// The merge of the last round.
    site: Saturation,
    /// The packet threshold that saturation has set, and the policy's thresholds lowered to it.
    lowered: Option<(u64, Thresholds)>,
    hold_end_time: MonotonicTime,
    settled_time: MonotonicTime,
    /// The site's size. It does not shrink while saturated, since loss also hides members.
    member_count: usize,
    /// Whether more than half of `member_count` contributed to the last round.
    has_majority: bool,
    unconfirmed_rules: BTreeMap<RuleId, Candidate>,
}

impl SaturationState {
    pub(super) fn build_contribution(&self, now: MonotonicTime) -> Saturation {
        let held = self.lowered.as_ref().filter(|_| now < self.hold_end_time);
        Saturation {
            held_threshold_pps: held.map_or(0, |(threshold_pps, _)| *threshold_pps),
            ..self.own
        }
    }

    /// Returns the lowered thresholds, or else those of the `policy`.
    pub(super) fn get_thresholds<'a>(&'a self, policy: &'a Thresholds) -> &'a Thresholds {
        self.lowered.as_ref().map_or(policy, |(_, lowered)| lowered)
    }

    pub(super) fn add_rule(&mut self, rule: &Rule) {
        if SaturationCause::from_rule(rule) == Some(SaturationCause::Unconfirmed) {
            let candidate = Candidate::from_rule(rule).filter(Candidate::is_valid);
            (self.unconfirmed_rules).extend(candidate.map(|candidate| (rule.id, candidate)));
        }
    }

    pub(super) fn remove_rule(&mut self, id: RuleId) {
        self.unconfirmed_rules.remove(&id);
    }

    /// Returns the rules that the next status query asks the site to confirm.
    pub(super) fn iter_due_candidates(&self) -> impl Iterator<Item = Candidate> {
        let max_count = if self.has_majority {
            MAX_CANDIDATE_COUNT
        } else {
            0
        };
        self.unconfirmed_rules.values().take(max_count).cloned()
    }

    /// Returns whether datagrams wait in full queues. Onset rounds would then follow each other
    /// faster than a miner's query reaches its peers.
    pub(super) const fn delays_rounds(&self) -> bool {
        self.site.lost_pps > 0 && self.member_count > 1
    }

    /// Returns whether the last round's rules need the confirmation of the whole site.
    const fn is_isolated(&self) -> bool {
        self.lowered.is_some() && !self.has_majority
    }
}

impl Detector {
    /// Sets the packets per second that this server receives, loses and sheds while it is saturated, or
    /// zeros. The weights of its samples must include the loss.
    pub const fn set_saturation(&mut self, received_pps: u64, lost_pps: u64, shed_pps: u64) {
        (
            self.saturation.own.received_pps,
            self.saturation.own.lost_pps,
            self.saturation.own.shed_pps,
        ) = (received_pps, lost_pps, shed_pps);
    }

    /// Sets how many of the site's servers contributed to the round that is handled next.
    pub fn set_participation(&mut self, contributor_count: usize, member_count: usize) {
        let state = &mut self.saturation;
        if state.lowered.is_none() || member_count > state.member_count {
            state.member_count = member_count;
        }
        state.has_majority = 2 * contributor_count > state.member_count;
    }

    /// Returns the packets per second that the saturated servers of the last round lost.
    pub const fn get_site_lost_pps(&self) -> u64 {
        self.saturation.site.lost_pps
    }

    /// Returns the packets per second that those servers shed.
    pub const fn get_site_shed_pps(&self) -> u64 {
        self.saturation.site.shed_pps
    }

    /// Returns whether saturation has lowered the thresholds.
    pub const fn has_lowered_thresholds(&self) -> bool {
        self.saturation.lowered.is_some()
    }

    /// Lowers or restores the thresholds, as the merged summary of `round` says.
    pub(super) fn follow_saturation(&mut self, round: Round) {
        let (state, site) = (&mut self.saturation, round.merged.extension.saturation);
        state.site = site;
        let excess_pps = site.lost_pps.saturating_add(site.shed_pps);
        let threshold_pps = if excess_pps > 0 {
            let held_pps = match site.held_threshold_pps {
                // That of an earlier, larger flood would hide this one.
                _ if round.now >= state.settled_time => 0,
                pps if round.number.is_multiple_of(DECAY_ROUND_COUNT) => pps - pps / 4,
                pps => pps,
            };
            (state.hold_end_time, state.settled_time) =
                (round.now + HOLD_DURATION, round.now + SETTLING_DURATION);
            let current_pps = (site.received_pps.saturating_sub(site.shed_pps) / CAPACITY_DIVISOR)
                .max(scale_count(excess_pps, MIN_LOST_PERCENT, 100));
            round_down(current_pps.max(held_pps).max(MIN_THRESHOLD_PPS))
        } else {
            site.held_threshold_pps
        };
        if state.lowered.as_ref().map_or(0, |(pps, _)| *pps) != threshold_pps {
            self.lower_thresholds(threshold_pps);
        }
    }

    /// Applies a new policy to the lowered thresholds.
    pub(super) fn rebuild_lowered_thresholds(&mut self) {
        self.lower_thresholds(self.saturation.lowered.as_ref().map_or(0, |(pps, _)| *pps));
    }

    /// With a `threshold_pps` of 0, the policy's thresholds apply.
    fn lower_thresholds(&mut self, threshold_pps: u64) {
        let threshold_pps = Some(threshold_pps).filter(|pps| *pps > 0);
        self.thresholds.saturation_pps = threshold_pps;
        self.saturation.lowered = threshold_pps.map(|pps| (pps, self.thresholds.lower_to(pps)));
    }

    /// Returns the verdict on `counted`, one of `all`, and why its rules stay at this site, if they do.
    pub(super) fn judge_with_saturation(
        &self,
        counted: &CountedCandidate,
        all: &[CountedCandidate],
    ) -> (Verdict, Option<SaturationCause>) {
        let verdict = counted.judge_vector(all, &self.thresholds);
        let isolation = (self.saturation.is_isolated()).then_some(SaturationCause::Unconfirmed);
        // A challenge needs no score, and a crowd that saturates its servers retransmits its SYNs.
        if let Some((_, lowered)) = &self.saturation.lowered
            && !matches!(verdict, Verdict::Mitigate(_))
            && counted.complete_score().is_flood()
        {
            let cause = isolation.unwrap_or(SaturationCause::BelowThreshold);
            return (counted.judge_vector(all, lowered), Some(cause));
        }
        let rests_on_loss = matches!(verdict, Verdict::Mitigate(_)) && self.rests_on_loss(counted);
        (
            verdict,
            isolation.or(rests_on_loss.then_some(SaturationCause::BelowThreshold)),
        )
    }

    /// Returns whether only the estimate of loss gives `counted` the rate that a rule needs. That
    /// estimate is too high for traffic that avoids the full queue.
    fn rests_on_loss(&self, counted: &CountedCandidate) -> bool {
        let Saturation {
            received_pps,
            lost_pps,
            ..
        } = self.saturation.site;
        lost_pps > 0 && {
            let excess = (0..=SECOND_WINDOW)
                .map(|window| counted.get_excess(window))
                .fold(Volume::default(), Volume::max_rate);
            let load_percent = self
                .thresholds
                .get_load_percent(excess, &counted.candidate.get_victim());
            scale_count(
                load_percent,
                received_pps,
                received_pps.saturating_add(lost_pps),
            ) < PARAMETERS.rule_load_percent
        }
    }

    /// Returns whether `group`, the renewed rules of one victim, may be proposed to the log even if
    /// saturation created them: their flood has the rate that a new rule needs, by a count without loss.
    fn is_flood_measured(&self, now: MonotonicTime, group: &[ActiveRule]) -> bool {
        let excess = group.iter().map(|active| active.excess).sum();
        now >= self.saturation.settled_time
            && self.thresholds.get_load_percent(excess, &group[0].victim)
                >= PARAMETERS.rule_load_percent
    }

    /// Keeps saturation's rules from the log, and renews them at the lowered thresholds. `renewed`
    /// are the rules that the policy's thresholds renew.
    pub(super) fn renew_saturation_rules(
        &mut self,
        round: Round,
        tally: &Tally,
        renewed: &[ActiveRule],
        decision: &mut Decision,
    ) {
        let has_cause = |active: &&ActiveRule| SaturationCause::from_rule(&active.rule).is_some();
        let local_ids = &mut decision.saturation.renewals;
        for group in renewed.chunk_by(|left, right| left.victim == right.victim) {
            if !self.is_flood_measured(round.now, group) {
                local_ids.extend(group.iter().filter(has_cause).map(|active| active.rule.id));
            }
        }
        local_ids.sort_unstable();
        (decision.renewals).retain(|id| local_ids.binary_search(id).is_err());
        let Some((_, lowered)) = &self.saturation.lowered else {
            return;
        };
        let active = list_active_rules(tally.rule_rates.iter().copied(), round.rules);
        let kept = select_renewed_rules(active, &PagedRates::default(), lowered);
        for ActiveRule { rule, victim, .. } in kept.iter().filter(has_cause) {
            if !decision.renewals.contains(&rule.id) {
                // The rule has ended the loss, which would return without it.
                self.saturation.hold_end_time = round.now + HOLD_DURATION;
                local_ids.push(rule.id);
                let evidence = rule.evidence.clone().unwrap_or_default();
                (self.attacks).record_rules(*victim, &evidence, [&rule.matcher].into_iter());
            }
        }
    }

    /// Keeps each unconfirmed rule of `candidates` that is within the collateral limits on the
    /// site's baseline. After any other, mining has the counterexamples that it lacked.
    pub(super) fn confirm_rules(
        &self,
        round: Round,
        candidates: &[CountedCandidate],
        decision: &mut Decision,
    ) {
        for counted in candidates.iter().filter(|_| self.saturation.has_majority) {
            if let Some(id) = counted.candidate.rule {
                let action = round.rules.get_rule(id).map(|rule| rule.action);
                let is_kept = action != Some(Action::Drop) || !counted.exceeds_budget();
                decision.saturation.confirmations.push((id, is_kept));
            }
        }
    }
}

/// Keeps the three leading bits of `pps`, so that noise seldom changes the thresholds.
const fn round_down(pps: u64) -> u64 {
    let shift = pps.ilog2().saturating_sub(2);
    pps >> shift << shift
}
