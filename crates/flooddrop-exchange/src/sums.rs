//! An aggregator's table: each key's suspects, and the sum of the sites' counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flooddrop_core::{MonotonicTime, Prefix, SiteId};
use flooddrop_detect::{Confirmation, Finding, KeyState, Suspect};

use crate::count_sum::CountSum;
use crate::message::{ReportItem, SuspectHash, hash_suspect};

/// A suspect, a site's rule or a count ends this long after its last report.
const RETENTION: Duration = Duration::from_secs(3);
/// The encoded size of the table, and of the suspects that one site has added.
const MAX_TABLE_BYTES: usize = 160 << 10;
const MAX_SITE_BYTES: usize = MAX_TABLE_BYTES / 2;
/// Each suspect is charged for the largest key as well.
const KEY_BYTES: usize = 32;
/// Every site mines its own match for a vector. A key takes one such variant in this interval.
const VARIANT_INTERVAL: Duration = Duration::from_millis(250);
/// The most variants of a vector, from all sites and from one. Rules may add two to the former.
const MAX_VARIANT_COUNT: usize = 4;
const MAX_SITE_VARIANT_COUNT: usize = 3;
/// A variant without a rule yields to a new one from this age. Later ones rest on more samples, or
/// match what the first rules let pass.
const MIN_REPLACED_AGE: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct ListedSuspect {
    suspect: Suspect,
    hash: SuspectHash,
    byte_count: usize,
    /// The site that added it, and when.
    site: SiteId,
    added_time: MonotonicTime,
    end_time: MonotonicTime,
}

/// Where a key can take a new suspect.
enum Slot {
    Free,
    /// The index of the suspect to remove.
    Occupied(usize),
}

#[derive(Debug, Default)]
struct KeySum {
    /// Oldest first.
    suspects: Vec<ListedSuspect>,
    site_rule_end_time: MonotonicTime,
    counts: CountSum,
}

impl KeySum {
    fn get_confirmation(&self, now: MonotonicTime) -> Confirmation {
        Confirmation {
            has_site_rule: now < self.site_rule_end_time,
            total_pps: self.counts.get_total_pps(),
        }
    }

    fn build_state(&self, now: MonotonicTime, victim: Prefix) -> KeyState {
        let suspects = self
            .suspects
            .iter()
            .map(|listed| listed.suspect.clone())
            .collect();
        KeyState {
            victim,
            suspects,
            confirmation: self.get_confirmation(now),
        }
    }

    fn find_slot(&self, new: &ListedSuspect, allows_variants: bool) -> Option<Slot> {
        let is_own = |listed: &&ListedSuspect| listed.site == new.site;
        let is_variant = |listed: &&ListedSuspect| listed.suspect.is_variant_of(&new.suspect);
        let byte_count: usize = self.suspects.iter().map(|listed| listed.byte_count).sum();
        let missing_bytes =
            (byte_count + new.byte_count).saturating_sub(KeyState::MAX_SUSPECT_BYTES);
        if self
            .suspects
            .iter()
            .any(|listed| listed.suspect == new.suspect)
        {
            return None;
        }
        let variants: Vec<_> = self.suspects.iter().filter(is_variant).collect();
        if let Some(latest) = variants.last() {
            let is_better =
                new.suspect.has_rule && (!latest.suspect.has_rule || latest.site == new.site);
            if !(allows_variants
                && (is_better || new.added_time - latest.added_time >= VARIANT_INTERVAL))
            {
                return None;
            }
        }
        let is_site_full = variants.iter().copied().filter(is_own).count()
            >= MAX_SITE_VARIANT_COUNT
            || self.suspects.iter().filter(is_own).count() >= KeyState::MAX_SUSPECT_COUNT / 2;
        let is_vector_full =
            variants.len() >= MAX_VARIANT_COUNT + 2 * usize::from(new.suspect.has_rule);
        if !is_site_full
            && !is_vector_full
            && missing_bytes == 0
            && self.suspects.len() < KeyState::MAX_SUSPECT_COUNT
        {
            return Some(Slot::Free);
        }
        let is_replaceable = |listed: &ListedSuspect| {
            let siblings = self
                .suspects
                .iter()
                .filter(|other| other.suspect.is_variant_of(&listed.suspect));
            // A vector's first match takes the slot of any variant of another.
            let is_outdated = if variants.is_empty() {
                siblings.count() > 1
            } else {
                is_variant(&listed)
                    && (new.suspect.has_rule
                        || new.added_time - listed.added_time >= MIN_REPLACED_AGE)
            };
            let may_replace = if is_own(&listed) {
                new.suspect.has_rule >= listed.suspect.has_rule
            } else {
                !is_site_full && !listed.suspect.has_rule
            };
            is_outdated && may_replace && listed.byte_count >= missing_bytes
        };
        self.suspects
            .iter()
            .position(is_replaceable)
            .map(Slot::Occupied)
    }
}

#[derive(Debug, Default)]
pub(crate) struct SumTable {
    keys: foldhash::HashMap<Prefix, KeySum>,
    total_bytes: usize,
    site_bytes: BTreeMap<SiteId, usize>,
    /// The keys to send with the next frame.
    changed: BTreeSet<Prefix>,
    /// Numbers the sites that have reported, in the order of their first reports.
    site_indexes: BTreeMap<SiteId, usize>,
}

impl SumTable {
    pub(crate) fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    pub(crate) fn add_report(&mut self, now: MonotonicTime, site: SiteId, items: Vec<ReportItem>) {
        let site_count = self.site_indexes.len();
        let site_index = *self.site_indexes.entry(site).or_insert(site_count);
        for item in items {
            self.add_item(now, site, site_index, item);
        }
    }

    fn add_item(&mut self, now: MonotonicTime, site: SiteId, site_index: usize, item: ReportItem) {
        match item {
            ReportItem::Refresh(victim, hash) => self.refresh_suspect(now, victim, hash, false),
            ReportItem::Finding(Finding::Suspect(suspect)) => {
                let (victim, hash, has_rule) = (
                    suspect.get_victim(),
                    hash_suspect(&suspect),
                    suspect.has_rule,
                );
                let byte_count = suspect.get_encoded_size() + KEY_BYTES;
                let listed = ListedSuspect {
                    suspect,
                    hash,
                    byte_count,
                    site,
                    added_time: now,
                    end_time: now,
                };
                self.insert_suspect(victim, listed);
                self.refresh_suspect(now, victim, hash, has_rule);
            }
            ReportItem::Finding(Finding::Count(victim, count)) => {
                if let Some(key) = self.keys.get_mut(&victim)
                    && key.counts.replace_count(site_index, count, now + RETENTION)
                {
                    self.changed.insert(victim);
                }
            }
        }
    }

    fn insert_suspect(&mut self, victim: Prefix, new: ListedSuspect) {
        // Half of the table is kept for vectors that have no match yet.
        let allows_variants = self.total_bytes < MAX_TABLE_BYTES / 2;
        let site_bytes = self.site_bytes.entry(new.site).or_default();
        if *site_bytes + new.byte_count > MAX_SITE_BYTES
            || self.total_bytes + new.byte_count > MAX_TABLE_BYTES
        {
            return;
        }
        let key = self.keys.entry(victim).or_default();
        let Some(slot) = key.find_slot(&new, allows_variants) else {
            return;
        };
        *site_bytes += new.byte_count;
        self.total_bytes += new.byte_count;
        key.suspects.push(new);
        self.changed.insert(victim);
        if let Slot::Occupied(index) = slot {
            let removed = key.suspects.remove(index);
            self.total_bytes -= removed.byte_count;
            *self.site_bytes.entry(removed.site).or_default() -= removed.byte_count;
        }
    }

    /// Extends the suspect with `hash`. One that `has_rule` confirms the key even if it has found no slot.
    fn refresh_suspect(
        &mut self,
        now: MonotonicTime,
        victim: Prefix,
        hash: SuspectHash,
        mut has_rule: bool,
    ) {
        let Some(key) = self.keys.get_mut(&victim) else {
            return;
        };
        for listed in key.suspects.iter_mut().filter(|listed| listed.hash == hash) {
            listed.end_time = now + RETENTION;
            has_rule |= listed.suspect.has_rule;
        }
        if has_rule && std::mem::replace(&mut key.site_rule_end_time, now + RETENTION) <= now {
            self.changed.insert(victim);
        }
    }

    pub(crate) fn remove_counts(&mut self, site: SiteId) {
        if let Some(&site_index) = self.site_indexes.get(&site) {
            for key in self.keys.values_mut() {
                key.counts.remove_count(site_index);
            }
        }
    }

    /// Removes what has ended, and marks every remaining key as changed.
    pub(crate) fn start_refresh(&mut self, now: MonotonicTime) {
        self.keys.retain(|_, key| {
            for ended in key.suspects.extract_if(.., |listed| listed.end_time <= now) {
                self.total_bytes -= ended.byte_count;
                self.site_bytes
                    .entry(ended.site)
                    .and_modify(|bytes| *bytes -= ended.byte_count);
            }
            key.counts.remove_ended(now);
            !key.suspects.is_empty()
        });
        self.changed = self.keys.keys().copied().collect();
    }

    /// Returns every key's state, sorted by victim. Sites count keys in the order of their arrival,
    /// so the order of the randomly seeded map would make a simulation irreproducible.
    pub(crate) fn list_states(&self, now: MonotonicTime) -> Vec<KeyState> {
        let mut states: Vec<_> = (self.keys.iter())
            .map(|(victim, key)| key.build_state(now, *victim))
            .collect();
        states.sort_unstable_by_key(|state| state.victim);
        states
    }

    pub(crate) fn take_changed_states(&mut self, now: MonotonicTime) -> Vec<KeyState> {
        let changed = std::mem::take(&mut self.changed).into_iter();
        changed
            .filter_map(|victim| Some(self.keys.get(&victim)?.build_state(now, victim)))
            .collect()
    }
}
