//! The part of each attack in its incident: whether this site announces it, and with which figures.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use flooddrop_core::convert_to_millis;
use flooddrop_detect::AttackStatus;

use super::entry::TrackedAttack;
use super::identity::AttackRecordTable;
use crate::attack_record::AttackRecord;
use crate::query::{
    Delivery, IncidentSummary, NotificationState, NotifierRole, NotifierRoles, SiteAttack,
};

/// A role is renewed every 5 s. Without one for this long, the site announces the attack by itself.
const ROLE_TIMEOUT: Duration = Duration::from_secs(12);
/// The coordinator hears of an attack's end during this time. The detector takes 3 s of it.
const END_REPORT_DURATION: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
pub(super) struct IncidentMembership {
    /// The latest role, and when it arrived.
    role: Option<(NotifierRole, Instant)>,
    /// When the incident was last known to go on, if it has outlasted this attack.
    outlasted_until: Option<Instant>,
    /// When the role was last [`NotifierRole::Standby`].
    standby_until: Option<Instant>,
}

impl TrackedAttack {
    /// Returns whether the notifications of another attack stand for this one's.
    pub(super) fn is_covered(&self) -> bool {
        self.announcement.is_some_and(|last| last.is_covered())
    }

    pub(super) fn get_incident(&self) -> Option<&IncidentSummary> {
        match &self.membership.role {
            Some((
                NotifierRole::Announcer(Some(summary)) | NotifierRole::Candidate(summary),
                _,
            )) => Some(summary),
            _ => None,
        }
    }

    /// Returns the time before which this site had no start to send.
    pub(super) fn get_start_due_time(&self) -> Instant {
        self.membership.standby_until.unwrap_or(self.start_time)
    }

    /// Returns the attack's duration, or that of its incident if that has outlasted it.
    pub(super) fn get_announced_duration_ms(&self) -> u64 {
        let until = self.membership.outlasted_until.unwrap_or(self.start_time);
        (self.record.duration_ms).max(convert_to_millis(until - self.start_time))
    }

    /// Returns the record with the figures that a notification would give.
    pub(super) fn build_announced_record(&self) -> AttackRecord {
        let mut record = self.record.clone();
        record.duration_ms = self.get_announced_duration_ms();
        if let Some(incident) = self.get_incident().filter(|it| it.site_count > 1) {
            (record.victim, record.status) = (incident.victim, incident.status);
            record.peak_pps = record.peak_pps.max(incident.peak_pps);
            record.peak_bps = record.peak_bps.max(incident.peak_bps);
        }
        record
    }

    pub(super) fn check_for_update(&mut self, now: Instant) {
        let is_due = self.announcement.is_some_and(|last| {
            !last.is_covered()
                && last.is_outdated(self.announced_victim, &self.build_announced_record())
        });
        self.update_due_since = is_due.then(|| self.update_due_since.unwrap_or(now));
    }
}

impl AttackRecordTable {
    /// Sets whether sites share the notifications of a flood.
    pub(crate) const fn set_grouping(&mut self, is_grouping: bool) {
        self.is_grouping = is_grouping;
    }

    /// A held rule matches legitimate traffic, which concerns only its own site.
    fn is_grouped(&self, entry: &TrackedAttack) -> bool {
        self.is_grouping && entry.record.status != AttackStatus::RuleHeld
    }

    pub(super) fn get_role<'a>(&self, now: Instant, entry: &'a TrackedAttack) -> &'a NotifierRole {
        let (role, time) = match &entry.membership.role {
            Some((role, time)) => (role, *time),
            None => (
                &NotifierRole::Waiting,
                entry.start_time.max(self.process_start_time),
            ),
        };
        if self.is_grouped(entry) && now - time < ROLE_TIMEOUT {
            role
        } else {
            &NotifierRole::Announcer(None)
        }
    }

    /// Returns what the fleet's coordinator needs to know, oldest first.
    pub(crate) fn list_site_attacks(&self, now: Instant) -> Vec<SiteAttack> {
        let describe_entry = |entry: &TrackedAttack| {
            let record = &entry.record;
            let is_active = record.is_active() || self.is_active_at_peer(now, entry);
            let state = match entry.delivery {
                Delivery::None if *self.get_role(now, entry) == NotifierRole::Standby => {
                    NotificationState::Standby
                }
                Delivery::None => NotificationState::Pending,
                Delivery::Start if !entry.is_covered() => NotificationState::Announced,
                Delivery::Start | Delivery::End => NotificationState::Finished,
            };
            let recent_age = Duration::from_millis(record.duration_ms) + END_REPORT_DURATION;
            let is_current = is_active || now - entry.start_time < recent_age;
            (is_current || state != NotificationState::Finished).then_some(SiteAttack {
                id: record.id,
                victim: record.victim,
                status: record.status,
                is_active,
                peak_pps: record.peak_pps,
                peak_bps: record.peak_bps,
                state,
            })
        };
        let entries = self.entries.iter();
        let confirmed = entries.filter(|it| self.is_grouped(it) && !it.is_provisional);
        confirmed.filter_map(describe_entry).collect()
    }

    /// Returns the current roles, for the site's other servers.
    pub(crate) fn list_roles(&self, now: Instant) -> NotifierRoles {
        let copy_role = |entry: &TrackedAttack| {
            let (role, time) = entry.membership.role.as_ref()?;
            (entry.delivery < Delivery::End && now - *time < ROLE_TIMEOUT)
                .then(|| (entry.record.id, role.clone()))
        };
        self.entries.iter().filter_map(copy_role).collect()
    }

    pub(crate) fn set_roles(&mut self, now: Instant, roles: NotifierRoles) {
        let mut roles: HashMap<_, _> = roles.into_iter().collect();
        for entry in &mut self.entries {
            let Some(role) = roles.remove(&entry.record.id) else {
                continue;
            };
            if role == NotifierRole::Standby {
                entry.membership.standby_until = Some(now);
            }
            entry.membership.role = Some((role, now));
            let incident = entry.get_incident();
            if !entry.record.is_active()
                && incident.is_some_and(|it| it.active && it.site_count > 1)
            {
                entry.membership.outlasted_until = Some(now);
            }
            entry.check_for_update(now);
        }
    }
}
