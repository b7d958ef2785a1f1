//! The messages with which attacked sites agree on the one that announces their common flood.

use flooddrop_core::Prefix;
use flooddrop_detect::AttackStatus;
use serde::{Deserialize, Serialize};

use crate::attack_record::AttackRecord;

/// What a site has told the webhook's receiver about one attack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum NotificationState {
    Pending,
    /// Nothing, because its latest role is [`NotifierRole::Standby`].
    Standby,
    /// The start, and not yet the end.
    Announced,
    /// Nothing more is due: the end was sent, or another site's notifications cover the attack.
    Finished,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SiteAttack {
    pub(crate) id: u64,
    pub(crate) victim: Prefix,
    pub(crate) status: AttackStatus,
    pub(crate) is_active: bool,
    pub(crate) peak_pps: u64,
    pub(crate) peak_bps: u64,
    pub(crate) state: NotificationState,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IncidentRequest {
    /// Sites with different receivers each notify their own.
    pub(crate) receiver_digest: [u8; 16],
    pub(crate) site_name: String,
    /// Oldest first.
    pub(crate) attacks: Vec<SiteAttack>,
}

/// A flood over all of its sites. It serializes as the webhook's `incident`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IncidentSummary {
    pub(crate) victim: Prefix,
    pub(crate) active: bool,
    /// The worst among the ongoing attacks, or else among all.
    pub(crate) status: AttackStatus,
    /// The sums of the sites' peaks.
    pub(crate) peak_pps: u64,
    pub(crate) peak_bps: u64,
    pub(crate) site_count: usize,
    /// The names of the few with the highest peaks.
    pub(crate) sites: Vec<String>,
}

impl IncidentSummary {
    /// Describes an attack of which no other site is known to have a part.
    pub(crate) fn from_record(record: &AttackRecord, site_name: &str) -> Self {
        Self {
            victim: record.victim,
            active: record.is_active(),
            status: record.status,
            peak_pps: record.peak_pps,
            peak_bps: record.peak_bps,
            site_count: 1,
            sites: vec![site_name.to_owned()],
        }
    }
}

/// What a site is to do about the notifications of one attack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum NotifierRole {
    /// Send nothing yet.
    Waiting,
    /// Send nothing for now: the receiver has accepted another site's start of the same incident.
    /// This site may have to replace that one.
    Standby,
    /// Send nothing, ever: the attack has ended, and the site that sent the start has outlived it.
    Covered,
    /// Send the start. The end waits until the coordinator knows of it, or other sites would repeat both.
    Candidate(IncidentSummary),
    /// Send them for the whole incident. Without a summary, no coordinator has answered.
    Announcer(Option<IncidentSummary>),
}

/// The role for each attack, by its ID.
pub(crate) type NotifierRoles = Vec<(u64, NotifierRole)>;
