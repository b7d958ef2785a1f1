//! Unicast messages to and from the servers of earlier releases, which share no rounds with this one.

use crate::fragment::PayloadFragment;
use crate::wire::{Contact, FleetId, Header, Message, encode};

/// The largest datagram of version 1.
pub(crate) const MAX_LEGACY_DATAGRAM_BYTES: usize = 1400;
/// The index of [`Message::Unicast`] in version 1, where it had no fragments.
const UNICAST_TAG: u8 = 2;

/// The wire version of an earlier release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LegacyVersion {
    /// Release 0.1.0.
    V1,
    /// Release 0.2.0.
    V2,
}

/// A running process of an earlier release.
#[derive(Clone, Copy, Debug)]
pub struct LegacyPeer {
    /// The version of its datagrams.
    pub version: LegacyVersion,
    pub(crate) contact: Contact,
}

pub(crate) struct LegacyDatagram<'a> {
    pub(crate) version: LegacyVersion,
    pub(crate) header: Header,
    pub(crate) fleet: FleetId,
    /// The message number and the fragment, if the datagram is a unicast.
    pub(crate) unicast: Option<(u16, PayloadFragment<'a>)>,
}

const fn build_only_fragment(bytes: &[u8]) -> PayloadFragment<'_> {
    PayloadFragment {
        index: 0,
        count: 1,
        bytes,
    }
}

/// Decodes `content`, a datagram without its tag.
pub(crate) fn decode_datagram(content: &[u8]) -> Option<LegacyDatagram<'_>> {
    let ((number, header), body) = postcard::take_from_bytes::<(u8, Header)>(content).ok()?;
    let (version, fleet, unicast) = match number {
        1 => {
            let bytes = body
                .strip_prefix(&[UNICAST_TAG])
                .and_then(|rest| postcard::from_bytes(rest).ok());
            (
                LegacyVersion::V1,
                FleetId::UNKNOWN,
                bytes.map(|bytes| (0, build_only_fragment(bytes))),
            )
        }
        2 => match postcard::from_bytes(body).ok()? {
            (fleet, Message::Unicast { number, fragment }) => {
                (LegacyVersion::V2, fleet, Some((number, fragment)))
            }
            (fleet, _) => (LegacyVersion::V2, fleet, None),
        },
        _ => return None,
    };
    Some(LegacyDatagram {
        version,
        header,
        fleet,
        unicast,
    })
}

/// Encodes a unicast datagram without its tag. `payload` fits in one fragment.
pub(crate) fn encode_unicast(
    version: LegacyVersion,
    header: Header,
    fleet: FleetId,
    payload: &[u8],
) -> Vec<u8> {
    let fragment = build_only_fragment(payload);
    match version {
        LegacyVersion::V1 => encode(&(1_u8, header, UNICAST_TAG, payload)),
        LegacyVersion::V2 => encode(&(
            2_u8,
            header,
            fleet,
            Message::Unicast {
                number: 0,
                fragment,
            },
        )),
    }
}
