//! One attack as this server and its peers know it.

use std::time::{Duration, Instant};

use flooddrop_core::{Match, Prefix, convert_to_millis};
use flooddrop_detect::{AttackEventKind, AttackStatus};

use super::incidents::IncidentMembership;
use crate::attack_record::{AttackRecord, MAX_MATCHES, PacketCounts};
use crate::attacks::recorder::POLL_INTERVAL;
use crate::query::{Announcement, AttackKey, AttackState, Delivery};

/// A peer's report of an ongoing attack is valid for this long. It exceeds the sync interval.
pub(super) const PEER_STATE_TIMEOUT: Duration = Duration::from_secs(7);
/// Between attacks whose ages differ by less, the lower ID wins.
const AGE_TOLERANCE: Duration = Duration::from_millis(20);
/// Between attacks whose ages differ by less, the ID that is more widely known wins.
const MAX_ID_RACE_DURATION: Duration = Duration::from_secs(7);
/// An ID counts as announced for this long after its first attempt. It exceeds a request's timeout.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(11);

/// A detector that starts this much later than an attack may know only a part of it.
pub(super) const LATE_DETECTION_AGE: Duration = Duration::from_secs(2);
/// The detector ends an attack that it has not observed for this long.
const END_DELAY: Duration = Duration::from_secs(3);
/// An end that is later by more than this follows a pause.
const MAX_END_LATENESS: Duration = Duration::from_millis(500);
/// The detector is polled once a second, so a longer gap is a pause. If that makes the detector end
/// an attack, it does so within this time too.
const MAX_POLL_GAP: Duration = Duration::from_millis(1500);
/// After a pause, the detector has at most this long to find the attack again.
const REDETECTION_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(super) struct PeerState {
    pub(super) state: AttackState,
    pub(super) receive_time: Instant,
}

impl PeerState {
    pub(super) fn is_active(&self, now: Instant) -> bool {
        self.state.is_active && now - self.receive_time < PEER_STATE_TIMEOUT
    }

    pub(super) fn is_announced(&self) -> bool {
        self.state.delivery > Delivery::None
    }

    pub(super) fn has_final_end(&self) -> bool {
        !self.state.is_active && self.state.delivery == Delivery::End
    }

    pub(super) fn get_start_time(&self) -> Instant {
        subtract_millis(self.receive_time, self.state.age_ms)
    }
}

pub(super) fn subtract_millis(time: Instant, duration_ms: u64) -> Instant {
    time.checked_sub(Duration::from_millis(duration_ms))
        .unwrap_or(time)
}

/// The start, a change or the end of an attack.
#[derive(Clone, Debug)]
pub(crate) struct AttackStep {
    pub(crate) kind: AttackEventKind,
    pub(crate) record: AttackRecord,
}

/// An ongoing attack as this process's detector knows it.
#[derive(Clone, Copy)]
pub(super) struct AttackDetection {
    pub(super) id: u64,
    pub(super) start_time: Instant,
    /// The packets that the detector's totals omit, because they preceded it.
    pub(super) missed_packets: PacketCounts,
}

#[derive(Clone)]
pub(super) struct TrackedAttack {
    pub(super) record: AttackRecord,
    /// `None` once the attack has ended, and while only its stored record or the peers have it.
    pub(super) detection: Option<AttackDetection>,
    /// When this process's detector ended the attack.
    pub(super) detection_end_time: Option<Instant>,
    /// The latest report of `detection`.
    pub(super) measurement: Option<AttackRecord>,
    /// A late detector may see the attack as several. One of these replaces `detection` when that ends.
    pub(super) other_detections: Vec<AttackDetection>,
    /// The most members that the site had while this process detected the attack.
    pub(super) member_count: usize,
    pub(super) start_time: Instant,
    /// Until a sync confirms its ID, an attack gets no history entry and no notification.
    pub(super) unconfirmed_since: Option<Instant>,
    /// Set from the end of a detection by a pause until a sync has confirmed the next one.
    pub(super) redetection_deadline: Option<Instant>,
    /// The last poll or event of the detector.
    pub(super) poll_time: Instant,
    /// The end and the length of the last gap between polls that exceeded [`MAX_POLL_GAP`].
    pub(super) last_pause: Option<(Instant, Duration)>,
    /// See [`AttackState::is_provisional`].
    pub(super) is_provisional: bool,
    /// When this process first sent a notification with this ID.
    pub(super) first_attempt_time: Option<Instant>,
    /// Whether the history has an entry with this ID.
    pub(super) is_recorded: bool,
    pub(super) delivery: Delivery,
    pub(super) announcement: Option<Announcement>,
    /// The victim when this server learned of `announcement`.
    pub(super) announced_victim: Prefix,
    /// Since when the attack has differed enough from `announcement` to need a notification.
    pub(super) update_due_since: Option<Instant>,
    pub(super) has_unsent_change: bool,
    pub(super) membership: IncidentMembership,
}

impl TrackedAttack {
    /// Creates the entry of an attack that the history has, and that this process has not detected.
    pub(super) fn new(record: AttackRecord, start_time: Instant, delivery: Delivery) -> Self {
        Self {
            announced_victim: record.victim,
            record,
            detection: None,
            detection_end_time: None,
            measurement: None,
            other_detections: Vec::new(),
            member_count: 0,
            start_time,
            unconfirmed_since: None,
            redetection_deadline: None,
            poll_time: start_time,
            last_pause: None,
            is_provisional: false,
            first_attempt_time: None,
            is_recorded: true,
            delivery,
            announcement: None,
            update_due_since: None,
            has_unsent_change: false,
            membership: IncidentMembership::default(),
        }
    }

    pub(super) const fn awaits_resumption(&self) -> bool {
        self.record.is_active() && self.detection.is_none()
    }

    /// Returns whether the record covers more destinations than this process's detector knows of.
    pub(super) fn is_wider_than_detection(&self) -> bool {
        self.detection.is_some()
            && self
                .measurement
                .as_ref()
                .is_none_or(|measured| !measured.victim.covers(&self.record.victim))
    }

    /// Returns whether a detector that knew this attack's rules would count `report` as a part of it.
    pub(super) fn includes_report(&self, report: &AttackRecord) -> bool {
        AttackKey::new(report).matches_attack(&self.record)
            || report.matches.is_empty()
                && self.record.status != AttackStatus::RuleHeld
                && self.record.victim.covers(&report.victim)
    }

    /// Returns whether this server only need not announce the attack, which its peers still may.
    pub(super) fn is_exempt_from_delivery(&self) -> bool {
        self.delivery == Delivery::End && self.announcement.is_none()
    }

    pub(super) fn get_shared_delivery(&self) -> Delivery {
        if self.is_exempt_from_delivery() {
            Delivery::None
        } else {
            self.delivery
        }
    }

    /// Returns whether the detector had both this attack and `ended`, which are therefore two attacks.
    pub(super) fn was_detected_beside(&self, ended: &Self) -> bool {
        (self.detection.zip(ended.detection_end_time))
            .is_some_and(|(detection, end_time)| detection.start_time < end_time)
    }

    fn is_detected_late(&self) -> bool {
        self.detection
            .is_some_and(|detection| detection.start_time - self.start_time > LATE_DETECTION_AGE)
    }

    pub(super) fn needs_sync(&self, has_webhook: bool) -> bool {
        self.record.is_active()
            || self.has_unsent_change
            || self.unconfirmed_since.is_some()
            || has_webhook && self.delivery < Delivery::End
    }

    pub(super) fn build_state(&self, now: Instant) -> AttackState {
        let attack = &self.record;
        AttackState {
            id: attack.id,
            key: AttackKey::new(attack),
            is_active: self.detection.is_some(),
            age_ms: convert_to_millis(now - self.start_time),
            started_at_unix_ms: self.record.started_at_unix_ms,
            duration_ms: attack.duration_ms,
            peak_pps: attack.peak_pps,
            peak_bps: attack.peak_bps,
            dropped_packets: attack.get_dropped_packets(),
            delivery: self.get_shared_delivery(),
            announcement: self.announcement,
            is_provisional: self.is_provisional,
            totals: attack.progress.totals,
        }
    }

    pub(super) fn merge_state(&mut self, state: &AttackState) {
        self.is_provisional &= state.is_provisional;
        if self.is_detected_late()
            && state.key.has_matches
            && state.key.victim.covers(&self.record.victim)
        {
            self.record.victim = state.key.victim;
        }
        let attack = &mut self.record;
        attack.duration_ms = attack.duration_ms.max(state.duration_ms);
        attack.peak_pps = attack.peak_pps.max(state.peak_pps);
        attack.peak_bps = attack.peak_bps.max(state.peak_bps);
        if state.dropped_packets > attack.get_dropped_packets() {
            let traffic = attack.progress.outcome.traffic.get_or_insert_default();
            traffic.dropped_packets = state.dropped_packets;
        }
        if let Some(totals) = &state.totals {
            (attack.progress.totals.get_or_insert_default()).merge_totals(totals);
            attack.set_activity(attack.is_active());
        }
        if !self.is_exempt_from_delivery() || state.delivery == Delivery::End {
            self.delivery = self.delivery.max(state.delivery);
            self.merge_announcement(state.announcement);
        }
    }

    pub(super) fn merge_announcement(&mut self, announcement: Option<Announcement>) {
        if announcement > self.announcement {
            (self.announcement, self.update_due_since) = (announcement, None);
            self.announced_victim = self.build_announced_record().victim;
        }
    }

    /// Adds `measurement` to the record. Its figures omit whatever preceded `detection`.
    pub(super) fn merge_measurement(&mut self, now: Instant) {
        let Some((detection, mut measured)) = self.detection.zip(self.measurement.clone()) else {
            return;
        };
        let missed_ms = convert_to_millis(detection.start_time - self.start_time);
        measured.duration_ms = measured.duration_ms.saturating_add(missed_ms);
        measured.add_packet_counts(detection.missed_packets);
        self.record.extend_totals(measured.duration_ms);
        let known = self.build_state(now);
        if self.is_detected_late() {
            let is_missed = |matcher: &&Match| {
                measured.matches.is_empty()
                    || matcher
                        .dst_addr
                        .is_some_and(|destination| !measured.victim.covers(&destination))
            };
            let missed = self
                .record
                .matches
                .iter()
                .filter(is_missed)
                .filter(|matcher| !measured.matches.contains(matcher));
            let missed: Vec<_> = missed
                .take(MAX_MATCHES.saturating_sub(measured.matches.len()))
                .cloned()
                .collect();
            measured.matches.splice(..0, missed);
        }
        (measured.id, measured.started_at_unix_ms) = (known.id, known.started_at_unix_ms);
        if !self.record.matches.is_empty() {
            measured.evidence = std::mem::take(&mut self.record.evidence);
        }
        let mut timeline = std::mem::take(&mut self.record.progress.timeline);
        self.record = measured;
        self.merge_state(&known);
        timeline.record_totals(self.record.duration_ms, self.record.get_packet_totals());
        self.record.progress.timeline = timeline;
        self.check_for_update(now);
    }

    pub(super) fn emit_step(&mut self, kind: AttackEventKind, steps: &mut Vec<AttackStep>) {
        if self.unconfirmed_since.is_none() {
            self.is_recorded = true;
            let is_active = kind != AttackEventKind::Ended;
            let record = self.record.clone().with_activity(is_active);
            steps.push(AttackStep { kind, record });
        }
    }

    pub(super) fn record_poll(&mut self, now: Instant) {
        // Only a confirmed attack is polled regularly.
        if now - self.poll_time > MAX_POLL_GAP && self.unconfirmed_since.is_none() {
            self.last_pause = Some((now, now - self.poll_time));
        }
        self.poll_time = self.poll_time.max(now);
    }

    /// Gives the detector the part of [`END_DELAY`] for which it was paused, to find the attack again.
    /// A gap between polls shows a pause, and so does the age of the detector's last `report`.
    pub(super) fn record_pause(&mut self, now: Instant, report: Option<&AttackRecord>) {
        let lateness = self
            .detection
            .zip(report)
            .map_or(Duration::ZERO, |(detection, report)| {
                let expected_age = Duration::from_millis(report.duration_ms) + END_DELAY;
                (now - detection.start_time).saturating_sub(expected_age)
            });
        let poll_gap = (self.last_pause)
            .filter(|(end_time, _)| now - *end_time <= MAX_POLL_GAP)
            .map(|(_, length)| length);
        let was_paused = poll_gap.is_some() || lateness > MAX_END_LATENESS;
        let timeout = poll_gap
            .unwrap_or_default()
            .saturating_sub(POLL_INTERVAL)
            .max(lateness);
        self.redetection_deadline = was_paused.then_some(now + timeout.min(REDETECTION_TIMEOUT));
    }

    pub(super) fn end_detection(&mut self, steps: &mut Vec<AttackStep>) {
        let missed_packets = self.record.get_packet_counts();
        match self.other_detections.pop() {
            Some(next) => {
                (self.detection, self.measurement) = (
                    Some(AttackDetection {
                        missed_packets,
                        ..next
                    }),
                    None,
                );
            }
            // The detector may have missed the flood, or know only a part of it, so a sync decides.
            None if self.unconfirmed_since.is_none()
                && (self.redetection_deadline.is_some()
                    || self.is_detected_late() && self.is_wider_than_detection()) =>
            {
                self.detection = None;
            }
            None => {
                self.detection_end_time = Some(self.poll_time);
                self.end_attack(steps);
            }
        }
    }

    /// Moves the detection to a new entry, which has only the detector's own ID and figures.
    pub(super) fn split_off_detection(&mut self) -> Self {
        let record = self
            .measurement
            .take()
            .unwrap_or_else(|| self.record.clone());
        let start_time = self
            .detection
            .map_or(self.start_time, |detection| detection.start_time);
        Self {
            detection: self.detection.take().map(|detection| AttackDetection {
                missed_packets: PacketCounts::default(),
                ..detection
            }),
            measurement: Some(record.clone()),
            other_detections: std::mem::take(&mut self.other_detections),
            member_count: self.member_count,
            unconfirmed_since: self.unconfirmed_since,
            is_recorded: false,
            ..Self::new(record, start_time, Delivery::None)
        }
    }

    pub(super) fn end_attack(&mut self, steps: &mut Vec<AttackStep>) {
        self.record.set_activity(false);
        self.detection = None;
        self.has_unsent_change = true;
        self.emit_step(AttackEventKind::Ended, steps);
    }

    /// Ends the record of an ID whose flood continues under another. The webhook's receiver needs
    /// that end only if it may have got the start.
    pub(super) fn end_superseded_attack(&mut self, steps: &mut Vec<AttackStep>) {
        if self.delivery == Delivery::None && self.first_attempt_time.is_none() {
            self.delivery = Delivery::End;
        }
        self.end_attack(steps);
    }

    pub(super) fn is_announced(&self, now: Instant) -> bool {
        self.delivery > Delivery::None
            || (self.first_attempt_time).is_some_and(|time| now - time < ANNOUNCEMENT_TIMEOUT)
    }

    /// Returns whether the ID of `peer` has precedence over this one.
    pub(super) fn is_outranked_by(&self, now: Instant, peer: &PeerState) -> bool {
        let peer_start_time = peer.get_start_time();
        let age_difference =
            (self.start_time - peer_start_time).max(peer_start_time - self.start_time);
        // Replacing an announced ID costs a second start, and a recorded one a second record.
        let rank = (self.is_announced(now), !self.is_provisional);
        let peer_rank = (peer.is_announced(), !peer.state.is_provisional);
        if age_difference < MAX_ID_RACE_DURATION && rank != peer_rank {
            return rank < peer_rank;
        }
        self.start_time - peer_start_time > AGE_TOLERANCE
            || peer_start_time - self.start_time <= AGE_TOLERANCE && peer.state.id < self.record.id
    }
}
