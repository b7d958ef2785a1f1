//! The information elements of one data record.

use std::num::NonZeroU32;

use flooddrop_core::frame::{FrameSection, LinkType, ParsedPacket, find_packet_end, parse_frame};
use flooddrop_core::number::round_to_u64;
use netflow_parser::variable_versions::field_value::FieldValue;
use netflow_parser::variable_versions::ipfix::IPFixFieldPair;
use netflow_parser::variable_versions::ipfix::lookup::{IANAIPFixField as Element, IPFixField};

use crate::exporter::{INTERFACE_UNKNOWN, SampleDetails, SampleDirection};

/// The elements that hold the start of a packet, in order of preference.
const SECTIONS: [(Element, LinkType); 3] = [
    (Element::DataLinkFrameSection, LinkType::Ethernet),
    (Element::Layer2packetSectionData, LinkType::Ethernet),
    (Element::IpHeaderPacketSection, LinkType::RawIp),
];
/// Of `dataLinkFrameType`.
const ETHERNET_FRAME: u64 = 1;
/// Of `flowDirection`.
const EGRESS: u64 = 1;

/// A selector's ID, and the index of the interface that it samples. `None` stands for any.
pub(super) type Sampler = (Option<u64>, Option<u64>);

#[derive(Clone, Copy)]
pub(super) struct Record<'a>(pub(super) &'a [IPFixFieldPair]);

impl<'a> Record<'a> {
    fn get_value(self, element: Element) -> Option<&'a FieldValue> {
        let mut fields = self.0.iter();
        fields.find_map(|(field, value)| (*field == IPFixField::IANA(element)).then_some(value))
    }

    /// Returns the value of the first of `elements` that the record has.
    fn find_number(self, elements: &[Element]) -> Option<u64> {
        elements
            .iter()
            .find_map(|&element| self.get_value(element)?.as_u64())
    }

    fn find_section(self) -> Option<(LinkType, &'a [u8])> {
        SECTIONS
            .into_iter()
            .find_map(|(element, link_type)| match self.get_value(element)? {
                FieldValue::Vec(bytes) => Some((link_type, &bytes[..])),
                _ => None,
            })
    }

    /// Returns whether the record is of one packet. A flow record can have its first packet's section.
    pub(super) fn is_packet_report(self) -> bool {
        let packet_count =
            self.find_number(&[Element::PacketDeltaCount, Element::PacketTotalCount]);
        self.find_section().is_some() && packet_count.is_none_or(|count| count <= 1)
    }

    /// Returns `None` unless the section is the start of an IP packet or of its Ethernet frame.
    pub(super) fn parse_packet(self) -> Option<ParsedPacket<'a>> {
        let (link_type, bytes) = self.find_frame_start()?;
        parse_frame(link_type, bytes)
    }

    /// Omits what follows the IP packet, which may be the padding of a section of fixed length.
    pub(super) fn copy_section(self) -> Option<FrameSection> {
        let (link_type, bytes) = self.find_frame_start()?;
        let unpadded = find_packet_end(link_type, bytes).and_then(|end| bytes.get(..end));
        Some(FrameSection::from_bytes(
            link_type,
            unpadded.unwrap_or(bytes),
        ))
    }

    fn find_frame_start(self) -> Option<(LinkType, &'a [u8])> {
        let (link_type, section) = self.find_section()?;
        let offset =
            self.find_number(&[Element::SectionOffset, Element::Layer2packetSectionOffset]);
        let frame_type = self.find_number(&[Element::DataLinkFrameType]);
        if offset.is_some_and(|offset| offset > 0)
            || link_type == LinkType::Ethernet
                && frame_type.is_some_and(|number| number != ETHERNET_FRAME)
        {
            return None;
        }
        // A section of fixed length is padded.
        let length = self.find_number(&[
            Element::SectionExportedOctets,
            Element::Layer2packetSectionSize,
        ]);
        let exported = length.and_then(|length| section.get(..usize::try_from(length).ok()?));
        Some((link_type, exported.unwrap_or(section)))
    }

    pub(super) fn build_details(self, packet: &ParsedPacket) -> SampleDetails {
        let input = self.find_number(&[Element::IngressInterface]);
        let input = input
            .and_then(|index| index.try_into().ok())
            .unwrap_or(INTERFACE_UNKNOWN);
        SampleDetails {
            source_id: [0, input],
            input: [0, input],
            direction: match self.find_number(&[Element::FlowDirection]) {
                Some(EGRESS) => SampleDirection::Egress { input },
                _ => SampleDirection::Ingress,
            },
            inner_header: packet
                .parse_inner_packet()
                .map(|inner| inner.to_sampled_header()),
            ..SampleDetails::default()
        }
    }

    /// Returns the sampler that the record describes, or that took its packet.
    pub(super) fn get_sampler(self) -> Sampler {
        let mut interfaces = [Element::IngressInterface, Element::EgressInterface];
        if self.find_number(&[Element::FlowDirection]) == Some(EGRESS) {
            interfaces.reverse();
        }
        let selector_id = self.find_number(&[
            Element::SelectorId,
            Element::SamplerId,
            Element::SelectionSequenceId,
        ]);
        (selector_id, self.find_number(&interfaces))
    }

    /// Returns the packets per sample, in any of the forms of RFC 5477 and RFC 7270.
    pub(super) fn get_sampling_rate(self) -> Option<NonZeroU32> {
        let get_number = |element| self.find_number(&[element]).map(|number| number as f64);
        let interval = get_number(Element::SamplingPacketInterval);
        let systematic = || Some(1.0 + get_number(Element::SamplingPacketSpace)? / interval?);
        let random =
            || Some(get_number(Element::SamplingPopulation)? / get_number(Element::SamplingSize)?);
        let probabilistic = || match self.get_value(Element::SamplingProbability)? {
            FieldValue::Float64(probability) => Some(probability.recip()),
            _ => None,
        };
        // By itself, each of these elements means one packet in so many.
        let intervals = [
            Element::SamplingInterval,
            Element::SamplerRandomInterval,
            Element::SamplingPacketInterval,
        ]
        .map(get_number);
        // An exporter may fill the elements of the algorithms that it does not use with zeros.
        ([random(), probabilistic(), systematic()]
            .into_iter()
            .chain(intervals)
            .flatten())
        .filter(|rate| rate.is_finite())
        .find_map(|rate| NonZeroU32::new(round_to_u64(rate).try_into().ok()?))
    }
}
