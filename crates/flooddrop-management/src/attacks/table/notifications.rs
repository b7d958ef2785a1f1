//! The webhook notifications that the table's attacks still need.

use std::time::{Duration, Instant};

use flooddrop_detect::AttackEventKind;

use super::entry::TrackedAttack;
use super::identity::{AttackRecordTable, START_UP_PERIOD};
use crate::attack_record::AttackRecord;
use crate::query::{Announcement, Delivery, IncidentSummary, NotifierRole};

/// A part of a site that is no majority sees only its share of a flood, so it delays the
/// notification of an end for up to this long.
const MINORITY_END_DELAY: Duration = Duration::from_mins(5);

pub(crate) struct PendingNotification {
    pub(crate) kind: AttackEventKind,
    pub(crate) record: AttackRecord,
    /// `None` if no other site is known to have a part of the flood.
    pub(crate) incident: Option<IncidentSummary>,
    /// Its figures. The sequence is the number of earlier notifications of the attack.
    pub(crate) announcement: Announcement,
    /// The time since it became due.
    pub(crate) age: Duration,
}

impl PendingNotification {
    pub(crate) fn has_same_key(&self, other: &Self) -> bool {
        let get_key = |it: &Self| (it.kind, it.record.id, it.announcement.sequence);
        get_key(self) == get_key(other)
    }
}

impl AttackRecordTable {
    /// Unlike [`Self::find_notification`], includes those that the next sync may release.
    pub(crate) fn has_undelivered_notification(&self, now: Instant) -> bool {
        self.has_webhook
            && self.entries.iter().any(|entry| match entry.delivery {
                Delivery::None => *self.get_role(now, entry) != NotifierRole::Standby,
                Delivery::Start => !entry.record.is_active() || entry.update_due_since.is_some(),
                Delivery::End => false,
            })
    }

    /// Returns the oldest notification that no server is known to have delivered.
    pub(crate) fn find_notification(&self, now: Instant) -> Option<PendingNotification> {
        if !self.has_webhook || now - self.process_start_time < START_UP_PERIOD {
            return None;
        }
        let confirmed = self
            .entries
            .iter()
            .filter(|entry| entry.unconfirmed_since.is_none());
        let pending = confirmed.filter_map(|entry| {
            let (record, age) = (&entry.record, now - entry.start_time);
            let peer = self.peer_states.get(&record.id);
            let is_active = record.is_active() || peer.is_some_and(|peer| peer.is_active(now));
            let is_active = match self.get_role(now, entry) {
                _ if entry.is_covered() => is_active,
                NotifierRole::Waiting | NotifierRole::Standby => return None,
                NotifierRole::Candidate(_) => true,
                NotifierRole::Announcer(Some(incident)) => is_active || incident.active,
                NotifierRole::Announcer(None) | NotifierRole::Covered => is_active,
            };
            match entry.delivery {
                Delivery::None => Some((
                    now - entry.get_start_due_time(),
                    AttackEventKind::Started,
                    entry,
                )),
                Delivery::Start if is_active => Some((
                    now - entry.update_due_since?,
                    AttackEventKind::Updated,
                    entry,
                )),
                Delivery::Start => {
                    let age = age
                        .saturating_sub(Duration::from_millis(entry.get_announced_duration_ms()));
                    let is_minority = (1..=entry.member_count).contains(&(2 * self.member_count));
                    // The start of the victim's next attack must not overtake this end.
                    let is_successor = |other: &TrackedAttack| {
                        other.start_time
                            > entry.start_time + Duration::from_millis(record.duration_ms)
                            && other.record.victim.overlaps(&record.victim)
                    };
                    (!is_minority
                        || self.entries.iter().any(is_successor)
                        || age >= MINORITY_END_DELAY)
                        .then_some((age, AttackEventKind::Ended, entry))
                }
                Delivery::End => None,
            }
        });
        let (age, kind, entry) = pending.max_by_key(|(age, ..)| *age)?;
        let sequence = match entry.announcement {
            Some(last) => last.sequence.saturating_add(1),
            None if *self.get_role(now, entry) == NotifierRole::Covered => {
                Announcement::COVERED_SEQUENCE
            }
            None => 0,
        };
        let announced = entry.build_announced_record();
        let incident = entry.get_incident().filter(|it| it.site_count > 1);
        Some(PendingNotification {
            kind,
            record: entry.record.clone(),
            incident: incident.map(|it| IncidentSummary {
                peak_pps: announced.peak_pps,
                peak_bps: announced.peak_bps,
                ..it.clone()
            }),
            announcement: Announcement::new(sequence, &announced),
            age,
        })
    }

    /// Like [`Self::find_notification`], and records that the receiver may get it from now on.
    pub(crate) fn begin_notification(&mut self, now: Instant) -> Option<PendingNotification> {
        let notification = self.find_notification(now)?;
        let mut entries = self.entries.iter_mut();
        let entry = entries.find(|entry| entry.record.id == notification.record.id)?;
        entry.first_attempt_time.get_or_insert(now);
        Some(notification)
    }

    /// Records that `notification` was accepted or abandoned.
    pub(crate) fn complete_notification(&mut self, notification: &PendingNotification) {
        let (record, mut entries) = (&notification.record, self.entries.iter_mut());
        if let Some(entry) = entries.find(|entry| entry.record.id == record.id) {
            entry.delivery = entry.delivery.max(match notification.kind {
                AttackEventKind::Ended => Delivery::End,
                AttackEventKind::Started | AttackEventKind::Updated => Delivery::Start,
            });
            entry.merge_announcement(Some(notification.announcement));
            entry.announced_victim =
                (notification.incident.as_ref()).map_or(record.victim, |it| it.victim);
            entry.has_unsent_change = true;
        }
    }
}
