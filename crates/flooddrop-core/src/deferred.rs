//! The conditions that a packet's header does not decide.

use std::cell::OnceCell;

use crate::dns::{DnsQuestion, DnsSuffix};
use crate::{PacketHeader, PayloadMatch, protocol};

/// The conditions of a match that a data plane tests only once the header has met all others.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DeferredConditions {
    /// Some bytes of the transport payload.
    pub payload: Option<PayloadMatch>,
    /// The name that a DNS query asks for.
    pub dns_name: Option<DnsSuffix>,
}

/// A packet with the available start of its transport payload, which may be empty.
pub struct PacketView<'a> {
    header: &'a PacketHeader,
    payload: &'a [u8],
    /// Parsed once for all conditions.
    question: OnceCell<Option<DnsQuestion<'a>>>,
}

impl<'a> PacketView<'a> {
    /// Creates the view of a packet.
    pub const fn new(header: &'a PacketHeader, payload: &'a [u8]) -> Self {
        Self {
            header,
            payload: if header.has_transport() { payload } else { &[] },
            question: OnceCell::new(),
        }
    }

    /// Returns the header.
    pub const fn header(&self) -> &'a PacketHeader {
        self.header
    }

    fn get_question(&self) -> Option<DnsQuestion<'a>> {
        *(self.question).get_or_init(|| DnsQuestion::from_packet(self.header, self.payload))
    }
}

impl DeferredConditions {
    /// No condition.
    pub const NONE: Self = Self {
        payload: None,
        dns_name: None,
    };

    /// Returns whether there is no condition.
    pub const fn is_empty(&self) -> bool {
        !self.reads_payload()
    }

    /// Returns whether a condition is on the transport payload.
    pub const fn reads_payload(&self) -> bool {
        self.payload.is_some() || self.dns_name.is_some()
    }

    /// Returns the names of the conditions on the transport payload.
    pub fn iter_payload_fields(&self) -> impl Iterator<Item = &'static str> {
        (self.payload.map(|_| "payload").into_iter())
            .chain(self.dns_name.as_ref().map(|_| "dns_name"))
    }

    /// Returns whether a packet of the IP protocol `number` can match.
    pub const fn admits_protocol(&self, number: u8) -> bool {
        self.dns_name.is_none() || matches!(number, protocol::TCP | protocol::UDP)
    }

    /// Returns whether `packet` meets the conditions on its payload.
    pub fn matches_payload(&self, packet: &PacketView<'_>) -> bool {
        (self.payload).is_none_or(|expected| expected.matches(packet.payload))
            && self.dns_name.as_ref().is_none_or(|suffix| {
                (packet.get_question()).is_some_and(|question| suffix.matches(question))
            })
    }

    /// Returns true only if every packet that meets `other` meets these conditions.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        (self.payload).is_none_or(|wide| other.payload.is_some_and(|narrow| wide.covers(&narrow)))
            && (self.dns_name.as_ref())
                .is_none_or(|wide| (other.dns_name.as_ref()).is_some_and(|it| wide.covers(it)))
    }

    /// Returns false only if no packet meets both.
    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        (self.payload.zip(other.payload)).is_none_or(|(left, right)| left.overlaps(&right))
            && (self.dns_name.as_ref().zip(other.dns_name.as_ref()))
                .is_none_or(|(left, right)| left.covers(right) || right.covers(left))
    }
}
