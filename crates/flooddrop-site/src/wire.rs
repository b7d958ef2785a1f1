//! The datagram format: a version byte, a postcard [`Header`], [`FleetId`] and [`Message`], then
//! the tag. The header and the tag are the same in every version.

use std::net::SocketAddr;

use flooddrop_core::ServerId;
use serde::{Deserialize, Deserializer, Serialize};

use crate::datagram_size::DatagramSize;
use crate::fragment::{DATAGRAM_PAYLOAD_BYTES, FragmentMask, PayloadFragment};
use crate::round_clock::RoundTrigger;
use crate::server_set::ServerSet;

pub(crate) const WIRE_VERSION: u8 = 3;

/// The largest UDP payload that is sent or accepted. It fits the least MTU of IPv6, 1,280 bytes.
pub const MAX_DATAGRAM_BYTES: usize = 1232;

/// The largest payload of [`Site::send_message`](crate::Site::send_message).
pub const MAX_MESSAGE_BYTES: usize = 2 * DATAGRAM_PAYLOAD_BYTES;

/// The random identity of one run of a server's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SessionId(pub(crate) [u8; 8]);

impl SessionId {
    /// Addresses a seed, whose session is not known. The seed answers with a challenge.
    pub(crate) const UNKNOWN: Self = Self([0; 8]);

    /// The lowest bit says whether the process uses an alias in place of its server ID.
    pub(crate) fn derive(seed: &[u8], is_alias: bool) -> Self {
        Self((xxhash_rust::xxh3::xxh3_64(seed) & !1 | u64::from(is_alias)).to_le_bytes())
    }

    pub(crate) const fn is_alias(self) -> bool {
        self.0[0] & 1 == 1
    }
}

/// Tells apart two fleets with the same keys: the low bytes of the ID of the sender's rule log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FleetId(pub(crate) [u8; 4]);

impl FleetId {
    /// The sender has no log state yet, and has heard no peer that has.
    pub(crate) const UNKNOWN: Self = Self([0; 4]);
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
        #[serde(deserialize_with = "deserialize_trailing")]
        trigger: RoundTrigger,
    },
    Unicast {
        /// Counts the sender's messages, and wraps.
        number: u16,
        #[serde(borrow)]
        fragment: PayloadFragment<'a>,
    },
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
    /// A part of the sender's own summary, and the size that it has found to pass.
    Contribution(#[serde(borrow)] PayloadFragment<'a>, DatagramSize),
    /// A combiner requests fragments of the recipient's contribution.
    Solicit(FragmentRequest),
    /// A part of the result that `combiner` merged.
    Result {
        combiner: ServerId,
        /// The time since the round started, from which the recipient sets its round timer.
        round_age_us: u32,
        #[serde(borrow)]
        fragment: PayloadFragment<'a>,
    },
    /// Requests fragments of the result of `combiner`, or of any combiner.
    Fetch {
        combiner: Option<ServerId>,
        request: FragmentRequest,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FragmentRequest {
    /// All other fragments are requested. This encodes shorter than its complement.
    pub(crate) received: FragmentMask,
    /// The largest datagrams to answer with.
    pub(crate) size: DatagramSize,
}

impl FragmentRequest {
    pub(crate) const ALL: Self = Self {
        received: 0,
        size: DatagramSize::Full,
    };

    /// Requests the `missing` fragments, after `failure_count` requests had no effect.
    pub(crate) const fn new(missing: FragmentMask, failure_count: u32) -> Self {
        Self {
            received: !missing,
            size: DatagramSize::after_failures(failure_count),
        }
    }

    /// Requests only a payload's first datagram.
    pub(crate) const fn first_datagram(size: DatagramSize) -> Self {
        Self {
            received: !size.first_fragments(),
            size,
        }
    }
}

/// Decodes a field that was appended to its message, and gives the default if the sender omits it.
#[expect(clippy::unnecessary_wraps, reason = "serde requires this signature")]
fn deserialize_trailing<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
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
