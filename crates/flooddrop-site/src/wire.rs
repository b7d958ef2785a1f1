//! The datagram format: a version byte, a postcard [`Header`] and [`Message`], then the tag.

use std::net::SocketAddr;

use flooddrop_core::ServerId;
use serde::{Deserialize, Serialize};

use crate::fragment::{Fragment, FragmentMask};
use crate::server_set::ServerSet;

pub(crate) const WIRE_VERSION: u8 = 1;

/// The largest UDP payload that is sent or accepted.
pub const MAX_DATAGRAM_BYTES: usize = 1400;

/// The largest payload of [`Site::send_message`](crate::Site::send_message).
pub const MAX_MESSAGE_BYTES: usize = 1280;

/// The random identity of one run of a server's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SessionId(pub(crate) [u8; 8]);

impl SessionId {
    /// Addresses a seed, whose session is not known. The seed answers with a challenge.
    pub(crate) const UNKNOWN: Self = Self([0; 8]);
}

/// What a sender must know for a process to accept its datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contact {
    pub(crate) address: SocketAddr,
    pub(crate) session: SessionId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) sender: ServerId,
    /// Replies go here and never to the UDP source address, which the tag does not cover.
    pub(crate) sender_contact: Contact,
    pub(crate) recipient_session: SessionId,
    pub(crate) sequence: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message<'a> {
    Membership(MembershipMessage),
    Round {
        round: u64,
        #[serde(borrow)]
        body: RoundMessage<'a>,
    },
    Unicast(#[serde(with = "serde_bytes")] &'a [u8]),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum MembershipMessage {
    /// Answers a datagram that was addressed to another session. Its header has the current one.
    Challenge,
    /// Announces the sender. Needs no reply.
    Hello,
    /// Starts an exchange of rosters if the recipient's members have a different digest.
    Probe { member_digest: u64 },
    /// Requests the roster entries of the given servers.
    RosterRequest(ServerSet),
    /// Some of the sender's members.
    Roster {
        entries: Vec<RosterEntry>,
        is_reply_requested: bool,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RosterEntry {
    pub(crate) server: ServerId,
    pub(crate) contact: Contact,
    /// The time since the sender last had evidence that `server` runs.
    pub(crate) silence_ms: u16,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum RoundMessage<'a> {
    /// A part of the sender's own summary.
    Contribution(#[serde(borrow)] Fragment<'a>),
    /// A combiner requests these fragments of the recipient's contribution.
    Solicit(FragmentMask),
    /// A part of the result that `combiner` merged.
    Result {
        combiner: ServerId,
        /// The time since the round started, from which the recipient sets its round timer.
        round_age_us: u32,
        #[serde(borrow)]
        fragment: Fragment<'a>,
    },
    /// Requests the `missing` fragments of the result of `combiner`, or of any combiner.
    Fetch {
        combiner: Option<ServerId>,
        missing: FragmentMask,
    },
}

/// Returns the sender that `datagram` claims, without authenticating it. For link emulation.
pub fn peek_sender(datagram: &[u8]) -> Option<ServerId> {
    let (_version, header) = postcard::from_bytes::<(u8, Header)>(datagram).ok()?;
    Some(header.sender)
}

/// Encodes `value` with postcard.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("wire types have no sequence of unknown length")
}
