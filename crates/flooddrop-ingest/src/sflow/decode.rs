//! Decodes the flow samples of a datagram in place, and skips every other structure by its length.

use std::net::{IpAddr, SocketAddr};

use flooddrop_core::frame::{FrameSection, LinkType, ParsedPacket, parse_frame};
use flooddrop_core::{Family, Field, PacketHeader};

use super::format::{
    ADDRESS_IPV4, ADDRESS_IPV6, ADDRESS_UNKNOWN, FORMAT_FLOW_SAMPLE, FORMAT_FLOW_SAMPLE_EXPANDED,
    FORMAT_SAMPLED_HEADER, FORMAT_SAMPLED_IPV4, FORMAT_SAMPLED_IPV6, HEADER_ETHERNET, HEADER_IPV4,
    HEADER_IPV6, HEADER_MPLS, VERSION,
};
use crate::exporter::{
    Datagram, DatagramDecoder, FlowSample, INTERFACE_INTERNAL, INTERFACE_UNKNOWN, SampleCounters,
    SampleDetails, SampleDirection,
};

/// Why a datagram is not valid sFlow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SflowError {
    /// The version field is not 5.
    #[error("sFlow version {0} is not supported: expected version 5")]
    UnsupportedVersion(u32),
    /// The agent address is of no defined type.
    #[error("sFlow agent address type {0} is invalid: expected 0, 1 or 2")]
    InvalidAddressType(u32),
    /// A field extends past the end of the datagram.
    #[error("the sFlow datagram is truncated: expected {byte_count} bytes at offset {offset}")]
    Truncated {
        /// Where the field starts.
        offset: usize,
        /// The size of the field.
        byte_count: usize,
    },
}

/// [`decode_datagram`] as a [`DatagramDecoder`]. An sFlow datagram describes itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct SflowDecoder {
    copies_sections: bool,
}

impl DatagramDecoder for SflowDecoder {
    type Error = SflowError;

    fn set_copies_sections(&mut self, copies_sections: bool) {
        self.copies_sections = copies_sections;
    }

    fn decode_datagram(&mut self, _: SocketAddr, bytes: &[u8]) -> Result<Datagram, SflowError> {
        read_datagram(bytes, self.copies_sections)
    }
}

/// Decodes an untrusted UDP payload, in time and memory proportional to its length.
/// A malformed sample whose length is intact is skipped, and the other samples are kept.
pub fn decode_datagram(bytes: &[u8]) -> Result<Datagram, SflowError> {
    read_datagram(bytes, false)
}

fn read_datagram(bytes: &[u8], copies_sections: bool) -> Result<Datagram, SflowError> {
    let mut reader = XdrReader::new(bytes);
    let version = reader.read_word()?;
    if version != VERSION {
        return Err(SflowError::UnsupportedVersion(version));
    }
    let agent_address = match reader.read_word()? {
        ADDRESS_UNKNOWN => None,
        ADDRESS_IPV4 => Some(reader.read_address(Family::V4)?),
        ADDRESS_IPV6 => Some(reader.read_address(Family::V6)?),
        address_type => return Err(SflowError::InvalidAddressType(address_type)),
    };
    let [sub_agent_id, sequence_number, _uptime_ms, sample_count] = reader.read_words()?;
    let mut datagram = Datagram {
        agent_address,
        sub_agent_id,
        sequence_number,
        ..Datagram::default()
    };
    for _ in 0..sample_count {
        let (format, body) = (reader.read_word()?, reader.read_opaque()?);
        if matches!(format, FORMAT_FLOW_SAMPLE | FORMAT_FLOW_SAMPLE_EXPANDED) {
            match decode_flow_sample(format, body) {
                Ok(Some((sample, details, raw))) if sample.sampling_rate > 0 => {
                    datagram.samples.push(sample);
                    datagram.details.push(details);
                    if copies_sections {
                        let section =
                            raw.map(|raw| FrameSection::from_bytes(raw.link_type, raw.bytes));
                        datagram.sections.push(section);
                    }
                }
                _ => datagram.skipped_sample_count += 1,
            }
        }
    }
    Ok(datagram)
}

/// The bytes of a raw header record, which hold an IP packet.
#[derive(Clone, Copy)]
struct SampledHeader<'a> {
    link_type: LinkType,
    bytes: &'a [u8],
    packet: ParsedPacket<'a>,
}

fn decode_flow_sample(
    format: u32,
    bytes: &[u8],
) -> Result<Option<(FlowSample, SampleDetails, Option<SampledHeader<'_>>)>, SflowError> {
    let mut reader = XdrReader::new(bytes);
    // A type and an index share one word, or take two in the expanded format.
    let read_typed_index = |reader: &mut XdrReader, index_bits: u32| {
        if format == FORMAT_FLOW_SAMPLE_EXPANDED {
            return reader.read_words();
        }
        reader
            .read_word()
            .map(|word| [word >> index_bits, word & !(u32::MAX << index_bits)])
    };
    let sequence_number = reader.read_word()?;
    let source_id = read_typed_index(&mut reader, 24)?;
    let [sampling_rate, sample_pool, drop_count] = reader.read_words()?;
    let (input, output) = (
        read_typed_index(&mut reader, 30)?,
        read_typed_index(&mut reader, 30)?,
    );
    let (mut raw, mut decoded_header) = (None, None);
    for _ in 0..reader.read_word()? {
        let (Ok(format), Ok(body)) = (reader.read_word(), reader.read_opaque()) else {
            break;
        };
        match format {
            FORMAT_SAMPLED_HEADER => raw = raw.or(decode_sampled_header(body).ok().flatten()),
            FORMAT_SAMPLED_IPV4 => decoded_header = decode_sampled_ip(Family::V4, body).ok(),
            FORMAT_SAMPLED_IPV6 => decoded_header = decode_sampled_ip(Family::V6, body).ok(),
            _ => {}
        }
    }
    let packet = raw.map(|raw| raw.packet);
    let header = match packet.map(|packet| packet.to_sampled_header()) {
        Some(raw) if raw.is_unknown(Field::DstPort) || raw.has_unknown_tcp_flags() => {
            Some(decoded_header.map_or(raw, |decoded| PacketHeader {
                ttl: raw.ttl,
                ..decoded
            }))
        }
        raw => raw.or(decoded_header),
    };
    let details = SampleDetails {
        source_id,
        input,
        counters: SampleCounters {
            sequence_number,
            sample_pool,
            drop_count,
        },
        direction: find_direction(source_id, input, output),
        inner_header: packet
            .and_then(|packet| Some(packet.parse_inner_packet()?.to_sampled_header())),
    };
    Ok(header.map(|header| {
        (
            FlowSample {
                header,
                sampling_rate,
            },
            details,
            raw,
        )
    }))
}

/// sFlow has no field for the direction. A sample is from egress if its data source is the output
/// interface, or if the device itself sent the packet, which is all that pmacct shows. It is from
/// ingress if its data source is only the input interface, or the packet left by one other interface.
fn find_direction(source_id: [u32; 2], input: [u32; 2], output: [u32; 2]) -> SampleDirection {
    let has_left =
        !matches!(output, [0, INTERFACE_UNKNOWN | INTERFACE_INTERNAL]) && output != input;
    if has_left && (source_id == output || input == [0, INTERFACE_INTERNAL]) {
        SampleDirection::Egress { input: input[1] }
    } else if has_left && output[0] == 0 || source_id == input && output != input {
        SampleDirection::Ingress
    } else {
        SampleDirection::Unknown
    }
}

fn decode_sampled_header(bytes: &[u8]) -> Result<Option<SampledHeader<'_>>, SflowError> {
    let mut reader = XdrReader::new(bytes);
    let [header_protocol, _frame_length, _stripped] = reader.read_words()?;
    let link_type = match header_protocol {
        HEADER_ETHERNET => LinkType::Ethernet,
        HEADER_IPV4 | HEADER_IPV6 => LinkType::RawIp,
        HEADER_MPLS => LinkType::Mpls,
        _ => return Ok(None),
    };
    let bytes = reader.read_opaque()?;
    Ok(parse_frame(link_type, bytes).map(|packet| SampledHeader {
        link_type,
        bytes,
        packet,
    }))
}

fn decode_sampled_ip(family: Family, bytes: &[u8]) -> Result<PacketHeader, SflowError> {
    let mut reader = XdrReader::new(bytes);
    let [length, protocol] = reader.read_words()?;
    let (source, destination) = (reader.read_address(family)?, reader.read_address(family)?);
    let [src_port, dst_port, tcp_flags] = reader.read_words()?;
    let mut header = PacketHeader::new(destination, 0);
    header.src_addr = Family::split_address(source).1;
    header.attributes |= PacketHeader::TRUNCATED;
    header.tcp_flags = tcp_flags.to_le_bytes()[0];
    // For ICMP, the ports' "equivalents" are the type and the code.
    for (field, value) in [
        (Field::Protocol, protocol),
        (Field::Length, length),
        (Field::SrcPort, src_port),
        (Field::DstPort, dst_port),
        (Field::IcmpType, src_port),
        (Field::IcmpCode, dst_port),
    ] {
        header.set_value(field, value);
    }
    Ok(header)
}

/// Reads XDR (RFC 4506) from a slice.
struct XdrReader<'a> {
    bytes: &'a [u8],
    offset: usize,
}

impl<'a> XdrReader<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, offset: 0 }
    }

    /// Reads `byte_count` bytes and skips their padding, which may be missing at the end.
    fn read_bytes(&mut self, byte_count: usize) -> Result<&'a [u8], SflowError> {
        let offset = self.offset;
        let bytes = self
            .bytes
            .get(offset..)
            .and_then(|rest| rest.get(..byte_count));
        let bytes = bytes.ok_or(SflowError::Truncated { offset, byte_count })?;
        self.offset += byte_count.next_multiple_of(4);
        Ok(bytes)
    }

    fn read_words<const COUNT: usize>(&mut self) -> Result<[u32; COUNT], SflowError> {
        let (words, _) = self.read_bytes(4 * COUNT)?.as_chunks();
        Ok(std::array::from_fn(|index| {
            u32::from_be_bytes(words[index])
        }))
    }

    fn read_word(&mut self) -> Result<u32, SflowError> {
        self.read_words().map(|[word]| word)
    }

    fn read_opaque(&mut self) -> Result<&'a [u8], SflowError> {
        let byte_count = self.read_word()?;
        self.read_bytes(byte_count as usize)
    }

    fn read_address(&mut self, family: Family) -> Result<IpAddr, SflowError> {
        let bytes = self.read_bytes(usize::from(family.bit_count() / 8))?;
        let mut octets = [0; 16];
        octets[..bytes.len()].copy_from_slice(bytes);
        Ok(family.build_address(u128::from_be_bytes(octets)))
    }
}
