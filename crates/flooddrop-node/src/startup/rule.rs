//! The reboot rule, as pure functions. The node and the model checker both call them.

use flooddrop_log::Cursor;
use serde::{Deserialize, Serialize};

use crate::format::{decode_value, encode_value};

/// What a server enforces. It only advances during the life of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EnforcementLevel {
    /// The allowlist may be out of date, so nothing is dropped.
    None,
    /// The state is as new as that of a quorum of peers, which may have rebooted too. Local rules
    /// apply under its allowlist and policy, and global drop rules do not.
    Local,
    /// Every rule applies, and the server's high-water mark is confirmed.
    Full,
}

/// The number of servers at a site.
#[derive(Clone, Copy, Debug)]
pub(crate) enum SiteSize {
    /// From the log.
    Committed(usize),
    /// From the known addresses, while the log has no size. It may be too small, so a quorum of it
    /// never restores global rules.
    Estimated(usize),
}

/// The furthest position that a process has enforced since the host booted.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mark {
    pub(crate) cursor: Cursor,
    /// Whether the process was at [`EnforcementLevel::Full`]. Otherwise the mark is only a lower
    /// bound, and validates no disk.
    pub(crate) is_confirmed: bool,
}

impl Mark {
    /// The format version of an unconfirmed mark. The first release, which would trust it, ignores it.
    const UNCONFIRMED_PREFIX: &[u8] = &[2];

    pub(crate) fn encode(self) -> Vec<u8> {
        let prefix = if self.is_confirmed {
            &[]
        } else {
            Self::UNCONFIRMED_PREFIX
        };
        [prefix, &encode_value(&self.cursor)].concat()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let unconfirmed = bytes.strip_prefix(Self::UNCONFIRMED_PREFIX);
        Some(Self {
            cursor: decode_value(unconfirmed.unwrap_or(bytes))?,
            is_confirmed: unconfirmed.is_none(),
        })
    }
}

/// A server's answer to a peer that has restarted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateReport {
    pub(crate) cursor: Cursor,
    pub(crate) has_mark: bool,
}

/// A peer's report, as one server counts it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerReport {
    pub(crate) report: StateReport,
    /// Whether the peer is among the servers of the [`SiteSize`]. A quorum of others, such as hosts
    /// that have joined since, need not include one of a majority of those.
    pub(crate) is_member: bool,
}

/// Returns the report of the state at `cursor`, unless that is empty or behind `mark`.
pub(crate) fn build_report(cursor: Cursor, mark: Option<Mark>) -> Option<StateReport> {
    let has_mark = mark.is_some_and(|mark| mark.is_confirmed);
    (!cursor.is_empty() && mark.is_none_or(|mark| cursor.has_reached(&mark.cursor)))
        .then_some(StateReport { cursor, has_mark })
}

/// Returns what a server with the report `own` may enforce without a read barrier. `peers` are the
/// reports of distinct other servers, given since its process started.
pub(crate) fn decide_level(
    own: Option<StateReport>,
    peers: &[PeerReport],
    site_size: SiteSize,
) -> EnforcementLevel {
    let Some(own) = own else {
        return EnforcementLevel::None;
    };
    let (SiteSize::Committed(server_count) | SiteSize::Estimated(server_count)) = site_size;
    let quorum = server_count.div_ceil(2).max(1);
    let members = peers.iter().filter(|peer| peer.is_member);
    let has_quorum = members.clone().count() >= quorum
        && peers
            .iter()
            .all(|peer| own.cursor.has_reached(&peer.report.cursor));
    let has_marked_quorum = matches!(site_size, SiteSize::Committed(_))
        && members.filter(|peer| peer.report.has_mark).count() >= quorum;
    if own.has_mark || has_quorum && has_marked_quorum {
        EnforcementLevel::Full
    } else if has_quorum {
        EnforcementLevel::Local
    } else {
        EnforcementLevel::None
    }
}
