//! The conditions that a packet's header does not decide.

use std::cell::OnceCell;
use std::sync::Arc;

use crate::dns::{DnsQuestion, DnsSuffix};
use crate::source_set::SourceSets;
use crate::{PacketHeader, PayloadMatch, protocol};

/// The conditions of a match that a data plane tests only once the header has met all others.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DeferredConditions {
    /// Some bytes of the transport payload.
    pub payload: Option<PayloadMatch>,
    /// The name that a DNS query asks for.
    pub dns_name: Option<DnsSuffix>,
    /// The set that has the source address. A missing set has none.
    pub source_set: Option<Arc<str>>,
}

/// A packet with the available start of its transport payload, which may be empty.
pub struct PacketView<'a> {
    header: &'a PacketHeader,
    payload: &'a [u8],
    sets: Option<&'a SourceSets>,
    /// Parsed once for all conditions.
    question: OnceCell<Option<DnsQuestion<'a>>>,
}

impl<'a> PacketView<'a> {
    /// Creates the view of a packet.
    pub const fn new(header: &'a PacketHeader, payload: &'a [u8]) -> Self {
        Self {
            header,
            payload: if header.has_transport() { payload } else { &[] },
            sets: None,
            question: OnceCell::new(),
        }
    }

    /// Makes conditions look the source up in `sets`. Otherwise every set is missing.
    #[must_use]
    pub const fn with_sets(mut self, sets: &'a SourceSets) -> Self {
        self.sets = Some(sets);
        self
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
        source_set: None,
    };

    /// Returns whether there is no condition.
    pub const fn is_empty(&self) -> bool {
        !self.reads_payload() && self.source_set.is_none()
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

    /// Returns the name of one of the conditions, for a message.
    pub fn find_name(&self) -> Option<&'static str> {
        let set = self.source_set.as_ref().map(|_| "a set in src_addr");
        self.iter_payload_fields().next().or(set)
    }

    /// Returns whether a packet of the IP protocol `number` can match.
    pub const fn admits_protocol(&self, number: u8) -> bool {
        self.dns_name.is_none() || matches!(number, protocol::TCP | protocol::UDP)
    }

    pub(crate) fn matches_packet(&self, packet: &PacketView<'_>) -> bool {
        let is_member = |name| {
            let set = packet.sets.and_then(|sets| sets.get(name));
            set.is_some_and(|set| set.contains(packet.header.family(), packet.header.src_addr))
        };
        self.source_set.as_ref().is_none_or(is_member) && self.matches_payload(packet)
    }

    /// Returns whether `packet` meets the conditions on its payload.
    pub fn matches_payload(&self, packet: &PacketView<'_>) -> bool {
        (self.payload).is_none_or(|expected| expected.matches(packet.payload))
            && self.dns_name.as_ref().is_none_or(|suffix| {
                (packet.get_question()).is_some_and(|question| suffix.matches(question))
            })
    }

    /// Returns true only if every packet that meets `other` meets these conditions. The
    /// addresses of a set can change, so it covers only itself, and overlaps every source.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        (self.source_set.is_none() || self.source_set == other.source_set)
            && (self.payload)
                .is_none_or(|wide| other.payload.is_some_and(|narrow| wide.covers(&narrow)))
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
