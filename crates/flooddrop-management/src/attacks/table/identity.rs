//! Gives each attack the ID that the site agrees on.
//!
//! A detector's ID hashes the round in which it first saw the attack, so a server that was paused or
//! restarted has its own. Servers exchange [`AttackState`]s, and the ID of the oldest observation wins.
//! Among observations of about the same age, an announced ID wins, and a provisional one loses.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::{Duration, Instant};

use flooddrop_core::{Prefix, convert_to_millis};
use flooddrop_detect::{AttackEventKind, AttackStatus};

use super::entry::{
    AttackDetection, AttackStep, LATE_DETECTION_AGE, PEER_STATE_TIMEOUT, PeerState, TrackedAttack,
};
use crate::attack_record::{AttackRecord, PacketCounts};
use crate::query::{AttackKey, AttackState, Delivery};

/// Older attacks are only in the history.
pub(super) const MAX_ENDED_ATTACKS: usize = 100;
/// Past this, the oldest ended attack is discarded even if its notifications are pending.
const MAX_ENTRIES: usize = 4096;
const MAX_PEER_STATES: usize = 4 * MAX_ENTRIES;
/// A new process may not know its site's members for this long, so it confirms no ID.
pub(crate) const START_UP_PERIOD: Duration = Duration::from_millis(1500);
/// A stored attack has ended if the detector has not found it this long after the process started.
pub(super) const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer may ask for this long whether an attack was announced. Webhooks are retried for as long.
const PEER_STATE_RETENTION: Duration = Duration::from_mins(15);

pub(crate) struct AttackRecordTable {
    /// Oldest first.
    pub(super) entries: Vec<TrackedAttack>,
    /// The last report of each ID. Through it, a server relays the delivery of an attack that it missed.
    pub(super) peer_states: HashMap<u64, PeerState>,
    pub(super) steps: Vec<AttackStep>,
    pub(super) process_start_time: Instant,
    pub(super) has_webhook: bool,
    pub(super) is_grouping: bool,
    /// The site's members at the latest sync.
    pub(super) member_count: usize,
}

impl AttackRecordTable {
    pub(crate) fn new(now: Instant, has_webhook: bool) -> Self {
        Self {
            entries: Vec::new(),
            peer_states: HashMap::new(),
            steps: Vec::new(),
            process_start_time: now,
            member_count: 0,
            has_webhook,
            is_grouping: false,
        }
    }

    pub(crate) fn set_member_count(&mut self, member_count: usize) {
        self.member_count = member_count;
        for entry in self
            .entries
            .iter_mut()
            .filter(|entry| entry.detection.is_some())
        {
            entry.member_count = entry.member_count.max(member_count);
        }
    }

    pub(crate) fn list_records(&self, now: Instant) -> Vec<AttackRecord> {
        let is_started = now - self.process_start_time >= START_UP_PERIOD;
        self.entries
            .iter()
            .filter(|entry| is_started || entry.start_time < self.process_start_time)
            .filter(|entry| {
                !entry.awaits_resumption()
                    || entry.redetection_deadline.is_some()
                    || self.is_active_at_peer(now, entry)
            })
            .map(|entry| entry.record.clone())
            .collect()
    }

    /// Returns the victims of the attacks that this server's detector has, and the destinations of
    /// their matches: one victim can span several customers.
    pub(crate) fn list_victims(&self) -> BTreeSet<Prefix> {
        let is_flood = |entry: &&TrackedAttack| {
            entry.detection.is_some() && entry.record.status != AttackStatus::RuleHeld
        };
        let entries = self.entries.iter().filter(is_flood);
        let records = entries.map(|entry| &entry.record);
        records.flat_map(AttackRecord::iter_destinations).collect()
    }

    pub(super) fn is_active_at_peer(&self, now: Instant, entry: &TrackedAttack) -> bool {
        (self.peer_states.get(&entry.record.id)).is_some_and(|peer| peer.is_active(now))
    }

    /// Returns as ended every attack that the detector does not list, even one that it may find again.
    pub(crate) fn iter_undetected_records(&self) -> impl Iterator<Item = AttackRecord> {
        let entries = self
            .entries
            .iter()
            .filter(|entry| entry.detection.is_none());
        entries.map(|entry| entry.record.clone().with_activity(false))
    }

    /// Ends the attacks from before `read_time` whose detector ID is not in `ids`. A full queue drops events.
    pub(crate) fn retain_detections(&mut self, read_time: Instant, ids: &HashSet<u64>) {
        let has_ended = |detection: AttackDetection| {
            detection.start_time < read_time && !ids.contains(&detection.id)
        };
        for entry in &mut self.entries {
            entry
                .other_detections
                .retain(|detection| !has_ended(*detection));
            entry.record_poll(read_time);
            if entry.detection.is_some_and(has_ended) {
                entry.record_pause(read_time, None);
                entry.end_detection(&mut self.steps);
            }
        }
    }

    /// Returns the steps for the history, oldest first.
    pub(crate) fn take_steps(&mut self) -> Vec<AttackStep> {
        std::mem::take(&mut self.steps)
    }

    /// Takes an event of the detector, or with no `kind` its current measurement. The mode, an
    /// override or a withdrawal changes the status without an event.
    pub(crate) fn handle_report(
        &mut self,
        now: Instant,
        kind: Option<AttackEventKind>,
        report: AttackRecord,
    ) {
        if kind == Some(AttackEventKind::Started) {
            self.start_attack(now, &report);
        }
        let is_ended = kind == Some(AttackEventKind::Ended);
        for entry in self.entries.iter_mut().filter(|_| is_ended) {
            entry
                .other_detections
                .retain(|detection| detection.id != report.id);
        }
        let Some(entry) = self.entries.iter_mut().rfind(|entry| {
            entry
                .detection
                .is_some_and(|detection| detection.id == report.id)
        }) else {
            return;
        };
        let has_new_status = entry.record.status != report.status;
        entry.record_poll(now);
        if is_ended {
            entry.record_pause(now, Some(&report));
        }
        entry.measurement = Some(report);
        // Until a sync confirms that this is the stored attack, it may be the next one.
        if is_ended || !entry.is_recorded || entry.unconfirmed_since.is_none() {
            entry.merge_measurement(now);
        }
        if is_ended {
            entry.end_detection(&mut self.steps);
        } else if kind.is_some() || has_new_status {
            entry.emit_step(AttackEventKind::Updated, &mut self.steps);
        }
    }

    fn start_attack(&mut self, now: Instant, report: &AttackRecord) {
        let mut detection = AttackDetection {
            id: report.id,
            start_time: now,
            missed_packets: PacketCounts::default(),
        };
        let key = AttackKey::new(report);
        let is_resumed = |entry: &TrackedAttack| {
            entry.awaits_resumption()
                && (key.matches_attack(&entry.record)
                    && entry
                        .redetection_deadline
                        .is_none_or(|deadline| now <= deadline)
                    || self.is_active_at_peer(now, entry) && entry.includes_report(report))
        };
        if let Some(index) = self.find_closest_entry(report.victim, is_resumed) {
            let entry = &mut self.entries[index];
            detection.missed_packets = entry.record.get_packet_counts();
            (entry.detection, entry.unconfirmed_since) = (Some(detection), Some(now));
            return;
        }
        let is_part = |entry: &&mut TrackedAttack| {
            entry.is_wider_than_detection() && entry.includes_report(report)
        };
        if let Some(entry) = self.entries.iter_mut().find(is_part) {
            entry.other_detections.push(detection);
            return;
        }
        self.entries.push(TrackedAttack {
            detection: Some(detection),
            unconfirmed_since: Some(now),
            is_provisional: true,
            is_recorded: false,
            ..TrackedAttack::new(report.clone(), now, Delivery::None)
        });
    }

    /// Returns the index of the oldest entry that meets `predicate`, among those whose victim is closest
    /// in size to `victim`. An address and its prefix can each have an attack.
    fn find_closest_entry(
        &self,
        victim: Prefix,
        predicate: impl Fn(&TrackedAttack) -> bool,
    ) -> Option<usize> {
        let indexes = (0..self.entries.len()).filter(|index| predicate(&self.entries[*index]));
        indexes.min_by_key(|index| {
            (self.entries[*index].record.victim.length()).abs_diff(victim.length())
        })
    }

    /// Returns false once every attack has ended, and the site knows that it was announced.
    pub(crate) fn needs_sync(&self) -> bool {
        self.entries
            .iter()
            .any(|entry| entry.needs_sync(self.has_webhook))
    }

    pub(crate) fn build_request(&mut self, now: Instant) -> Vec<AttackState> {
        let mut states = Vec::new();
        for entry in &mut self.entries {
            if entry.needs_sync(self.has_webhook) {
                entry.has_unsent_change = false;
                states.push(entry.build_state(now));
            }
        }
        states
    }

    /// Makes the coordinator's IDs win against the provisional ones of the peer that it asks next.
    /// Otherwise it could adopt that peer's ID after it has given its own to another server.
    pub(crate) fn commit_ids(&mut self, now: Instant) {
        if now - self.process_start_time >= START_UP_PERIOD {
            self.reconcile_entries(now);
            for entry in &mut self.entries {
                entry.is_provisional = false;
            }
        }
    }

    /// Merges `request`, and returns what this server knows of those attacks and of the ongoing ones.
    pub(crate) fn handle_request(
        &mut self,
        now: Instant,
        request: &[AttackState],
    ) -> Vec<AttackState> {
        self.merge_states(now, request);
        // The peer records the ID in the reply.
        for entry in self.entries.iter_mut().filter(|entry| entry.is_provisional) {
            entry.is_provisional = !request.iter().any(|state| {
                state.id == entry.record.id || state.key.matches_attack(&entry.record)
            });
        }
        let relayed = self.resolve_provisional_states(now, request);
        let mut ids: HashSet<_> = request.iter().map(|state| state.id).collect();
        let mut reply: Vec<_> = self
            .entries
            .iter()
            .filter(|entry| !entry.is_provisional)
            .filter(|entry| ids.remove(&entry.record.id) || entry.detection.is_some())
            .map(|entry| self.build_reply_state(now, entry))
            .collect();
        for state in &mut reply {
            if let Some(peer) = self.peer_states.get(&state.id) {
                state.delivery = state.delivery.max(peer.state.delivery);
                state.announcement = state.announcement.max(peer.state.announcement);
            }
        }
        reply.extend(
            ids.iter()
                .filter_map(|id| Some(self.peer_states.get(id)?.state)),
        );
        reply.extend(relayed);
        reply
    }

    /// Accepts each provisional ID of `request`, or discards it if its attack has another. Returns
    /// those other states that only peers have reported, as they do before this server detects them.
    fn resolve_provisional_states(
        &mut self,
        now: Instant,
        request: &[AttackState],
    ) -> Vec<AttackState> {
        let ids: HashSet<_> = request.iter().map(|state| state.id).collect();
        let mut relayed = Vec::new();
        for state in request.iter().filter(|state| state.is_provisional) {
            let mut detected = self.entries.iter().filter(|entry| {
                entry.detection.is_some() && state.key.matches_attack(&entry.record)
            });
            let has_other_id = if detected.clone().next().is_some() {
                detected.all(|entry| !ids.contains(&entry.record.id))
            } else {
                let other = self.find_simultaneous_state(now, state, &ids);
                relayed.extend(other);
                other.is_some()
            };
            if let Some(peer) = self.peer_states.get_mut(&state.id)
                && std::mem::take(&mut peer.state.is_provisional)
                && has_other_id
                && state.is_active
            {
                self.peer_states.remove(&state.id);
            }
        }
        relayed
    }

    /// Returns a peer's report of the same pulse as `state`, with an ID outside `excluded_ids`.
    fn find_simultaneous_state(
        &self,
        now: Instant,
        state: &AttackState,
        excluded_ids: &HashSet<u64>,
    ) -> Option<AttackState> {
        let peers = self.peer_states.values();
        peers
            .filter(|peer| peer.is_active(now) && peer.state.key.matches_key(&state.key))
            .map(|peer| AttackState {
                age_ms: convert_to_millis(now - peer.get_start_time()),
                ..peer.state
            })
            .filter(|other| {
                Duration::from_millis(other.age_ms.abs_diff(state.age_ms)) < LATE_DETECTION_AGE
                    && !excluded_ids.contains(&other.id)
            })
            .max_by_key(|other| (other.delivery, other.age_ms))
    }

    /// Without a webhook no delivery marks an end as final, so its age does.
    fn build_reply_state(&self, now: Instant, entry: &TrackedAttack) -> AttackState {
        let mut state = entry.build_state(now);
        let idle_time = Duration::from_millis(state.age_ms.saturating_sub(state.duration_ms));
        if !self.has_webhook && !entry.record.is_active() && idle_time > RESUMPTION_TIMEOUT {
            state.delivery = Delivery::End;
        }
        state
    }

    pub(crate) fn merge_states(&mut self, now: Instant, states: &[AttackState]) {
        let retention = if self.peer_states.len() + states.len() > MAX_PEER_STATES {
            PEER_STATE_TIMEOUT
        } else {
            PEER_STATE_RETENTION
        };
        self.peer_states
            .retain(|_, peer| now - peer.receive_time < retention);
        for &(mut state) in states {
            if let Some(known) = self.peer_states.get(&state.id) {
                state.delivery = state.delivery.max(known.state.delivery);
                state.announcement = state.announcement.max(known.state.announcement);
                state.is_provisional &= known.state.is_provisional;
            } else if self.peer_states.len() == MAX_PEER_STATES {
                continue;
            }
            let peer = PeerState {
                state,
                receive_time: now,
            };
            self.peer_states.insert(state.id, peer);
        }
        self.reconcile_entries(now);
    }

    fn reconcile_entries(&mut self, now: Instant) {
        let detected_ids: HashSet<_> = self
            .entries
            .iter()
            .filter(|entry| entry.detection.is_some())
            .map(|entry| entry.record.id)
            .collect();
        let mut candidates: Vec<_> = self
            .peer_states
            .values()
            .filter(|peer| peer.is_active(now) && !detected_ids.contains(&peer.state.id))
            .copied()
            .collect();
        candidates.sort_by_key(|peer| (peer.get_start_time(), peer.state.id));
        for peer in &candidates {
            let is_superseded = |entry: &_| self.is_superseded(now, entry, peer);
            if let Some(index) = self.find_closest_entry(peer.state.key.victim, is_superseded) {
                self.adopt_identity(now, index, peer);
            }
        }
        for entry in &mut self.entries {
            if let Some(peer) = self.peer_states.get(&entry.record.id) {
                entry.merge_state(&peer.state);
            }
        }
    }

    /// Returns whether `entry` is the attack of `peer`, under an ID that loses against that one's.
    fn is_superseded(&self, now: Instant, entry: &TrackedAttack, peer: &PeerState) -> bool {
        if entry.detection.is_none() || !peer.state.key.matches_attack(&entry.record) {
            return false;
        }
        let is_unconfirmed = entry.unconfirmed_since.is_some();
        let mut entries = self.entries.iter();
        if let Some(ended) = entries.find(|other| other.record.id == peer.state.id) {
            // A paused server ends the attack and detects it again. Only a current report tells
            // that from the next pulse.
            let has_overlapped = now - entry.start_time > PEER_STATE_TIMEOUT
                && entry.is_outranked_by(now, peer)
                && !entry.was_detected_beside(ended);
            // This server gave up the ID while a peer was announcing it.
            let is_announced_late = ended.is_exempt_from_delivery()
                && peer.is_announced()
                && entry.is_outranked_by(now, peer);
            return (is_unconfirmed || has_overlapped || is_announced_late)
                && peer.receive_time == now
                && ended.get_shared_delivery() < Delivery::End;
        }
        let own_id_state = self.peer_states.get(&entry.record.id);
        entry.is_outranked_by(now, peer)
            || is_unconfirmed && own_id_state.is_some_and(|other| !other.state.is_active)
    }

    fn adopt_identity(&mut self, now: Instant, index: usize, peer: &PeerState) {
        let mut entry = self.entries[index].split_off_detection();
        let own_packets = entry.record.get_packet_counts();
        if self.entries[index].is_recorded {
            self.entries[index].end_superseded_attack(&mut self.steps);
        } else {
            self.entries.remove(index);
        }
        let has_same_id = |other: &mut TrackedAttack| other.record.id == peer.state.id;
        let ended = self.entries.extract_if(.., has_same_id).next();

        entry.start_time = peer.get_start_time();
        entry.record.id = peer.state.id;
        entry.is_provisional = peer.state.is_provisional && entry.unconfirmed_since.is_some();
        entry.poll_time = now;
        entry.record.started_at_unix_ms = peer.state.started_at_unix_ms;
        entry.record.duration_ms = 0;
        if let Some(ended) = ended {
            entry.is_recorded = ended.is_recorded;
            entry.merge_state(&ended.build_state(now));
        }
        entry.merge_state(&peer.state);
        if let Some(detection) = &mut entry.detection {
            let packets = entry.record.get_packet_counts();
            detection.missed_packets =
                std::array::from_fn(|index| packets[index] - own_packets[index]);
        }
        entry.emit_step(AttackEventKind::Updated, &mut self.steps);
        self.entries.push(entry);
    }

    /// Confirms the attacks that were known at `start_time`, whether or not a peer has answered.
    pub(crate) fn finish_sync(&mut self, start_time: Instant, now: Instant) {
        let uptime = start_time - self.process_start_time;
        if uptime < START_UP_PERIOD {
            return;
        }
        self.reconcile_entries(now);
        // The site has announced the end of a stored attack, so its detection is the next attack.
        for index in 0..self.entries.len() {
            let entry = &mut self.entries[index];
            let peer = self.peer_states.get(&entry.record.id);
            if entry.detection.and(entry.unconfirmed_since).is_some()
                && (entry.start_time < self.process_start_time
                    || entry.redetection_deadline.is_some())
                && peer.is_some_and(PeerState::has_final_end)
            {
                let next = entry.split_off_detection();
                entry.end_attack(&mut self.steps);
                self.entries.push(next);
            }
        }
        for entry in &mut self.entries {
            let is_due = |time: &mut Instant| *time <= start_time;
            if entry.unconfirmed_since.take_if(is_due).is_some() {
                (entry.redetection_deadline, entry.is_provisional) = (None, false);
                entry.poll_time = now;
                entry.merge_measurement(now);
                let is_new = !entry.is_recorded && entry.start_time >= self.process_start_time;
                if is_new {
                    entry.emit_step(AttackEventKind::Started, &mut self.steps);
                } else if entry.detection.is_some() {
                    entry.emit_step(AttackEventKind::Updated, &mut self.steps);
                }
                if !entry.record.is_active() {
                    entry.emit_step(AttackEventKind::Ended, &mut self.steps);
                }
            }
            let peer = self.peer_states.get(&entry.record.id);
            let has_timed_out = entry
                .redetection_deadline
                .map_or(uptime >= RESUMPTION_TIMEOUT, |deadline| deadline <= now);
            if entry.awaits_resumption()
                && !peer.is_some_and(|peer| peer.is_active(now))
                && (has_timed_out || peer.is_some_and(PeerState::has_final_end))
            {
                entry.end_attack(&mut self.steps);
            }
        }
        self.evict_entries();
    }

    pub(super) fn evict_entries(&mut self) {
        let is_complete = |entry: &TrackedAttack| !entry.needs_sync(self.has_webhook);
        let mut complete_count = self
            .entries
            .iter()
            .filter(|entry| is_complete(entry))
            .count();
        let mut entry_count = self.entries.len();
        self.entries.retain(|entry| {
            let is_evicted = is_complete(entry) && complete_count > MAX_ENDED_ATTACKS
                || !entry.record.is_active() && entry_count > MAX_ENTRIES;
            if is_evicted {
                complete_count -= usize::from(is_complete(entry));
                entry_count -= 1;
                // A peer may still ask whether the attack was announced.
                if let Some(peer) = self.peer_states.get_mut(&entry.record.id) {
                    peer.state.delivery = peer.state.delivery.max(entry.get_shared_delivery());
                }
            }
            !is_evicted
        });
    }
}
