//! The messages with which a site's servers agree on attack IDs and webhook deliveries.

use flooddrop_core::Prefix;
use flooddrop_detect::AttackStatus;
use serde::{Deserialize, Serialize};

use super::incident_sync::NotifierRoles;
use crate::attack_record::AttackRecord;
use crate::attack_status::{AttackTotals, convert_to_v2_status};

/// The figures in the latest notification of an attack. A higher `sequence` replaces a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub(crate) sequence: u32,
    duration_ms: u64,
    peak_pps: u64,
    peak_bps: u64,
    /// One that release 0.3.0 can decode.
    status: AttackStatus,
}

impl Announcement {
    const MIN_INTERVAL_MS: u64 = 5000;
    /// Each notification doubles the interval before one for a new status, up to 320 s.
    const MAX_INTERVAL_EXPONENT: u32 = 6;

    /// Marks an attack that another one's notifications stand for. No later sequence replaces it.
    pub(crate) const COVERED_SEQUENCE: u32 = u32::MAX;

    pub(crate) const fn is_covered(&self) -> bool {
        self.sequence == Self::COVERED_SEQUENCE
    }

    pub(crate) const fn new(sequence: u32, record: &AttackRecord) -> Self {
        Self {
            sequence,
            duration_ms: record.duration_ms,
            peak_pps: record.peak_pps,
            peak_bps: record.peak_bps,
            status: convert_to_v2_status(record.status),
        }
    }

    /// Returns whether `record` needs a notification: a peak has grown by half, the victim extends
    /// beyond `announced_victim`, or the status is new.
    pub(crate) fn is_outdated(&self, announced_victim: Prefix, record: &AttackRecord) -> bool {
        let elapsed_ms = record.duration_ms.saturating_sub(self.duration_ms);
        let has_grown = [
            (self.peak_pps, record.peak_pps),
            (self.peak_bps, record.peak_bps),
        ]
        .iter()
        .any(|(announced, peak)| peak.saturating_sub(*announced) > announced / 2);
        let status_interval_ms =
            Self::MIN_INTERVAL_MS << self.sequence.min(Self::MAX_INTERVAL_EXPONENT);
        (has_grown || !announced_victim.covers(&record.victim))
            && elapsed_ms >= Self::MIN_INTERVAL_MS
            || convert_to_v2_status(record.status) != self.status
                && elapsed_ms >= status_interval_ms
    }
}

/// The last notification of an attack that needs no further attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Delivery {
    None,
    Start,
    End,
}

/// What servers with different IDs recognize an attack by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AttackKey {
    pub(crate) victim: Prefix,
    /// One victim can have two attacks: the excess that has rules, and the excess that has none.
    pub(crate) has_matches: bool,
}

impl AttackKey {
    pub(crate) fn new(attack: &AttackRecord) -> Self {
        Self {
            victim: attack.victim,
            has_matches: !attack.matches.is_empty(),
        }
    }

    pub(crate) fn matches_attack(&self, attack: &AttackRecord) -> bool {
        self.matches_key(&Self::new(attack))
    }

    pub(crate) fn matches_key(&self, other: &Self) -> bool {
        self.victim.overlaps(&other.victim) && self.has_matches == other.has_matches
    }
}

/// What one server tells another about an attack.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AttackState {
    pub(crate) id: u64,
    pub(crate) key: AttackKey,
    pub(crate) is_active: bool,
    /// Measured on the monotonic clock, so wall clocks need not agree.
    pub(crate) age_ms: u64,
    pub(crate) started_at_unix_ms: u64,
    pub(crate) duration_ms: u64,
    pub(crate) peak_pps: u64,
    pub(crate) peak_bps: u64,
    pub(crate) dropped_packets: u64,
    pub(crate) delivery: Delivery,
    pub(crate) announcement: Option<Announcement>,
    /// Whether the sender can give up `id` because it has neither recorded it nor given it to a peer.
    /// Only a query has this flag, after its version.
    #[serde(skip)]
    pub(crate) is_provisional: bool,
    /// From version 3 on, a query and a reply end with these.
    #[serde(skip)]
    pub(crate) totals: Option<AttackTotals>,
}

pub(super) fn list_totals(states: &[AttackState]) -> Vec<Option<AttackTotals>> {
    states.iter().map(|state| state.totals).collect()
}

pub(super) fn set_totals(states: &mut [AttackState], totals: Vec<Option<AttackTotals>>) {
    for (state, totals) in states.iter_mut().zip(totals) {
        state.totals = totals;
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SyncRequest {
    pub(crate) states: Vec<AttackState>,
    pub(crate) needs_lease: bool,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "EncodedSyncReply", into = "EncodedSyncReply")]
pub(crate) struct SyncReply {
    pub(crate) states: Vec<AttackState>,
    pub(crate) is_lease_granted: bool,
    pub(crate) roles: NotifierRoles,
}

type EncodedSyncReply = (
    Vec<AttackState>,
    bool,
    Vec<Option<AttackTotals>>,
    NotifierRoles,
);

impl From<EncodedSyncReply> for SyncReply {
    fn from((mut states, is_lease_granted, totals, roles): EncodedSyncReply) -> Self {
        set_totals(&mut states, totals);
        Self {
            states,
            is_lease_granted,
            roles,
        }
    }
}

impl From<SyncReply> for EncodedSyncReply {
    fn from(reply: SyncReply) -> Self {
        let totals = list_totals(&reply.states);
        (reply.states, reply.is_lease_granted, totals, reply.roles)
    }
}
