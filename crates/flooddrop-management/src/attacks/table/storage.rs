//! The stored form of the table, with which a site keeps its IDs and notifications if every server restarts.

use std::time::Instant;

use flooddrop_core::{SiteId, convert_to_millis};
use serde::{Deserialize, Serialize};

use super::entry::{TrackedAttack, subtract_millis};
use super::identity::AttackRecordTable;
use crate::attack_record::AttackRecord;
use crate::query::{Announcement, Delivery};

/// After a longer downtime, a flood on the same victim is a new attack.
const MAX_DOWNTIME_MS: u64 = 120_000;

#[derive(Serialize, Deserialize)]
struct StoredEntry {
    record: AttackRecord,
    age_ms: u64,
    delivery: Delivery,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredTable {
    time_unix_ms: u64,
    entries: Vec<StoredEntry>,
    /// One for each entry. A file of version 1 ends before it.
    announcements: Vec<Option<Announcement>>,
}

impl AttackRecordTable {
    pub(crate) fn export_entries(&self, now: Instant, time_unix_ms: u64) -> StoredTable {
        let recorded = self.entries.iter().filter(|entry| entry.is_recorded);
        let is_exempt = |entry: &TrackedAttack| !self.has_webhook && !entry.record.is_active();
        let entries = recorded.clone().map(|entry| StoredEntry {
            record: entry.record.clone(),
            age_ms: convert_to_millis(now - entry.start_time),
            // A webhook that is configured later does not announce past attacks.
            delivery: if is_exempt(entry) {
                Delivery::End
            } else {
                entry.delivery
            },
        });
        StoredTable {
            time_unix_ms,
            entries: entries.collect(),
            announcements: recorded
                .map(|entry| entry.announcement.filter(|_| !is_exempt(entry)))
                .collect(),
        }
    }

    pub(crate) fn contains_attack(&self, id: u64) -> bool {
        self.entries.iter().any(|entry| entry.record.id == id)
    }

    /// Adds ended attacks from a peer's history, oldest first, so that they are listed as recent.
    pub(crate) fn import_ended_records(&mut self, records: Vec<AttackRecord>) {
        let start_time = subtract_millis(self.process_start_time, 1);
        let entries: Vec<_> = records
            .into_iter()
            .filter(|record| !self.contains_attack(record.id))
            .map(|record| TrackedAttack::new(record, start_time, Delivery::End))
            .collect();
        self.entries.extend(entries);
        self.evict_entries();
    }

    /// Discards the ongoing attacks of another site, which a moved server has stored.
    pub(crate) fn retain_site(&mut self, site: SiteId) {
        self.entries
            .retain(|entry| entry.record.site == site || !entry.record.is_active());
    }

    /// Call it before the first report of the detector.
    pub(crate) fn import_entries(&mut self, now: Instant, time_unix_ms: u64, stored: StoredTable) {
        let downtime_ms = time_unix_ms.saturating_sub(stored.time_unix_ms);
        let mut announcements = stored.announcements.into_iter();
        for stored in stored.entries {
            let start_time = subtract_millis(now, stored.age_ms.saturating_add(downtime_ms));
            let mut entry = TrackedAttack::new(stored.record, start_time, stored.delivery);
            entry.announcement = announcements.next().flatten();
            if entry.record.is_active() && downtime_ms > MAX_DOWNTIME_MS {
                // The end is recorded after a sync, with the site's final figures.
                entry.unconfirmed_since = Some(now);
                entry.end_attack(&mut self.steps);
            }
            self.entries.push(entry);
        }
    }
}
