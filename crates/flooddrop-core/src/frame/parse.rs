//! Extracts a [`PacketHeader`] from a frame.

use etherparse::checksum::Sum16BitWords;
use etherparse::{EtherType, IpNumber, Ipv6Header, Ipv6HeaderSlice};

use super::{
    ETHERNET_HEADER_BYTES, IPV4_HEADER_BYTES, IPV4_MORE_FRAGMENTS, IPV6_HEADER_BYTES,
    IPV6_MORE_FRAGMENTS, MAX_MPLS_PAYLOAD_BYTES, TCP_HEADER_BYTES, UDP_HEADER_BYTES,
};
use crate::{Fragment, PacketHeader, protocol};

/// The framing in front of the IP header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkType {
    /// Ethernet II, with any VLAN tags, MPLS labels or PPP session header.
    Ethernet,
    /// No framing: IPv4 or IPv6.
    RawIp,
    /// An MPLS label stack.
    Mpls,
    /// BSD loopback: a 4-byte address family.
    Loopback,
    /// Linux cooked capture, version 1.
    LinuxCookedV1,
    /// Linux cooked capture, version 2.
    LinuxCookedV2,
}

/// An IP packet inside a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParsedPacket<'a> {
    /// The normalized header.
    pub header: PacketHeader,
    /// The captured part of the transport payload, without link-layer padding.
    pub payload: &'a [u8],
    /// The captured bytes after the IP headers.
    pub(super) transport: &'a [u8],
    /// The offset of `payload` in the IP packet, or of `transport` if that could not be parsed.
    pub(super) payload_offset: usize,
    /// In a fragment, the identification that the fragments of its datagram share.
    pub fragment_id: u32,
}

impl ParsedPacket<'_> {
    /// Returns the header of a frame that a sampler or a capture may have cut short. If the packet
    /// had fields that were not captured, the header is [`PacketHeader::TRUNCATED`].
    pub fn to_sampled_header(&self) -> PacketHeader {
        let mut header = self.header;
        let sent_bytes = usize::from(header.length).saturating_sub(self.payload_offset);
        if header.has_transport() {
            if self.payload.len() >= sent_bytes.min(4) {
                return header;
            }
        } else if header.fragment() == Fragment::Later || self.transport.len() >= sent_bytes {
            return header;
        } else {
            // Missing bytes read as zero, which in a truncated header means "not captured".
            let mut padded = self.transport.to_vec();
            padded.resize(sent_bytes.min(TCP_HEADER_BYTES), 0);
            if self.transport.len() >= 4
                && header.protocol == protocol::TCP
                && read_transport_fields(&mut header, &padded).is_some()
            {
                header.attributes &= !PacketHeader::NO_TRANSPORT;
                header.tcp_window = 0;
            }
        }
        header.attributes |= PacketHeader::TRUNCATED;
        header.normalize();
        header
    }
}

/// Parses an Ethernet frame. Returns `None` if it holds no IP packet.
#[inline]
pub fn parse_ethernet(frame: &[u8]) -> Option<PacketHeader> {
    parse_frame(LinkType::Ethernet, frame).map(|packet| packet.header)
}

/// Parses an IPv4 or IPv6 packet. Returns `None` if it is neither.
#[inline]
pub fn parse_ip(packet: &[u8]) -> Option<PacketHeader> {
    parse_frame(LinkType::RawIp, packet).map(|packet| packet.header)
}

/// Returns the rest of `frame` from its IP header on.
#[expect(clippy::inline_always, reason = "it is part of the parser's hot path")]
#[inline(always)]
pub(super) fn skip_link_headers(link_type: LinkType, frame: &[u8]) -> Option<&[u8]> {
    Some(match link_type {
        LinkType::Ethernet => {
            skip_encapsulation(read_u16(frame, 12)?, frame.get(ETHERNET_HEADER_BYTES..)?)?
        }
        LinkType::RawIp => frame,
        LinkType::Mpls => skip_mpls_labels(frame)?,
        LinkType::Loopback => frame.get(4..)?,
        LinkType::LinuxCookedV1 => skip_encapsulation(read_u16(frame, 14)?, frame.get(16..)?)?,
        LinkType::LinuxCookedV2 => skip_encapsulation(read_u16(frame, 0)?, frame.get(20..)?)?,
    })
}

/// Parses a frame of `link_type`. Returns `None` if it holds no IP packet.
#[inline]
pub fn parse_frame(link_type: LinkType, frame: &[u8]) -> Option<ParsedPacket<'_>> {
    let packet = skip_link_headers(link_type, frame)?;
    match packet.first()? >> 4 {
        4 => parse_ipv4(packet),
        6 => parse_ipv6(packet),
        _ => None,
    }
}

/// Returns the IP packet in `payload`, whose type is `ether_type`.
#[inline]
fn skip_encapsulation(mut ether_type: u16, mut payload: &[u8]) -> Option<&[u8]> {
    const MPLS_UNICAST: EtherType = EtherType(0x8847);
    const PPPOE_SESSION: EtherType = EtherType(0x8864);
    const PPP_IP_PROTOCOLS: [u16; 2] = [0x0021, 0x0057];
    loop {
        match EtherType(ether_type) {
            EtherType::IPV4 | EtherType::IPV6 => return Some(payload),
            EtherType::VLAN_TAGGED_FRAME
            | EtherType::PROVIDER_BRIDGING
            | EtherType::VLAN_DOUBLE_TAGGED_FRAME => {
                (ether_type, payload) = (read_u16(payload, 2)?, payload.get(4..)?);
            }
            MPLS_UNICAST => return skip_mpls_labels(payload),
            PPPOE_SESSION if PPP_IP_PROTOCOLS.contains(&read_u16(payload, 6)?) => {
                return payload.get(8..);
            }
            _ => return None,
        }
    }
}

fn skip_mpls_labels(bytes: &[u8]) -> Option<&[u8]> {
    let bottom_index = bytes.chunks_exact(4).position(|label| label[2] & 1 == 1)?;
    bytes
        .get(4 * (bottom_index + 1)..)
        .filter(|payload| is_ip_packet(payload))
}

/// MPLS does not name its payload, and the MAC address that starts a pseudowire's frame can look like
/// an IP version (RFC 4928). The frame's length is no evidence, because a sampler may have cut it.
fn is_ip_packet(payload: &[u8]) -> bool {
    match payload.first() {
        Some(first @ 0x45..=0x4f) => payload
            .get(..usize::from(first & 0x0f) * 4)
            .is_some_and(|header| Sum16BitWords::new().add_slice(header).ones_complement() == 0),
        Some(0x60..=0x6f) => {
            read_u16(payload, 4).is_some_and(|length| length <= MAX_MPLS_PAYLOAD_BYTES)
        }
        _ => false,
    }
}

/// Reads by offset, because `Ipv4HeaderSlice` refuses a header whose options are truncated.
#[inline]
fn parse_ipv4(packet: &[u8]) -> Option<ParsedPacket<'_>> {
    let fixed: &[u8; IPV4_HEADER_BYTES] = packet.first_chunk()?;
    let read_address =
        |offset: usize| Some(u128::from(u32::from_be_bytes(*fixed[offset..].first_chunk()?)) << 96);
    let fragment_word = read_u16(fixed, 6)?;
    let header = PacketHeader {
        dst_addr: read_address(16)?,
        src_addr: read_address(12)?,
        length: read_u16(fixed, 2)?,
        ttl: fixed[8],
        protocol: fixed[9],
        attributes: get_fragment(
            fragment_word & 0x1fff,
            fragment_word & IPV4_MORE_FRAGMENTS != 0,
        ) as u8,
        ..PacketHeader::default()
    };
    let header_bytes = usize::from(fixed[0] & 0x0f) * 4;
    let transport = remove_padding(packet, header.length)
        .get(header_bytes..)
        .filter(|_| header_bytes >= IPV4_HEADER_BYTES);
    let transport_offset = transport.map_or(usize::from(header.length), |_| header_bytes);
    Some(parse_transport(
        header,
        transport.unwrap_or_default(),
        transport_offset,
        read_u16(fixed, 4)?.into(),
    ))
}

#[inline]
fn parse_ipv6(packet: &[u8]) -> Option<ParsedPacket<'_>> {
    let fixed = Ipv6HeaderSlice::from_slice(packet).ok()?;
    let mut rest = remove_padding(&packet[IPV6_HEADER_BYTES..], fixed.payload_length());
    let captured_bytes = IPV6_HEADER_BYTES + rest.len();
    let (mut next_header, mut fragment) = (fixed.next_header(), Fragment::None);
    let (mut attributes, mut fragment_id) = (PacketHeader::IPV6, 0);
    while fragment != Fragment::Later && Ipv6Header::is_skippable_header_extension(next_header) {
        let Ok(following) = Ipv6Header::skip_header_extension_in_slice(rest, next_header) else {
            attributes |= PacketHeader::NO_TRANSPORT;
            break;
        };
        if next_header == IpNumber::IPV6_FRAGMENTATION_HEADER {
            fragment_id = u32::from_be_bytes(*rest.get(4..)?.first_chunk()?);
            let fragment_word = read_u16(rest, 2)?;
            fragment = fragment.max(get_fragment(
                fragment_word >> 3,
                fragment_word & IPV6_MORE_FRAGMENTS != 0,
            ));
        }
        (next_header, rest) = following;
    }
    let header = PacketHeader {
        dst_addr: u128::from_be_bytes(fixed.destination()),
        src_addr: u128::from_be_bytes(fixed.source()),
        length: u16::try_from(usize::from(fixed.payload_length()) + IPV6_HEADER_BYTES)
            .unwrap_or(u16::MAX),
        ttl: fixed.hop_limit(),
        protocol: next_header.0,
        attributes: attributes | fragment as u8,
        ..PacketHeader::default()
    };
    Some(parse_transport(
        header,
        rest,
        captured_bytes - rest.len(),
        fragment_id,
    ))
}

/// Completes `header` from `bytes`, which follow `offset` bytes of IP headers.
#[inline]
fn parse_transport(
    mut header: PacketHeader,
    bytes: &[u8],
    offset: usize,
    fragment_id: u32,
) -> ParsedPacket<'_> {
    let payload_offset = header
        .has_transport()
        .then(|| read_transport_fields(&mut header, bytes))
        .flatten();
    let Some(payload_offset) = payload_offset else {
        header.attributes |= PacketHeader::NO_TRANSPORT;
        return ParsedPacket {
            header,
            payload: &[],
            transport: bytes,
            payload_offset: offset,
            fragment_id,
        };
    };
    let payload = bytes.get(payload_offset..).unwrap_or_default();
    header.payload_prefix = u32::from_be_bytes(match payload.first_chunk() {
        Some(prefix) => *prefix,
        None => std::array::from_fn(|index| payload.get(index).copied().unwrap_or(0)),
    });
    ParsedPacket {
        header,
        payload,
        transport: bytes,
        payload_offset: offset + payload_offset,
        fragment_id,
    }
}

/// Returns the offset of the payload, or `None`, with `header` unchanged, if `bytes` is too short.
#[inline]
fn read_transport_fields(header: &mut PacketHeader, bytes: &[u8]) -> Option<usize> {
    match header.protocol {
        protocol::TCP => {
            header.tcp_window = read_u16(bytes, 14)?;
            header.tcp_flags = bytes[13];
            (header.src_port, header.dst_port) = (read_u16(bytes, 0)?, read_u16(bytes, 2)?);
            Some((usize::from(bytes[12] >> 4) * 4).max(TCP_HEADER_BYTES))
        }
        protocol::UDP => {
            (header.src_port, header.dst_port) = (read_u16(bytes, 0)?, read_u16(bytes, 2)?);
            Some(UDP_HEADER_BYTES)
        }
        protocol::ICMP | protocol::ICMPV6 => {
            [header.src_port, header.dst_port] = bytes.first_chunk()?.map(u16::from);
            Some(UDP_HEADER_BYTES)
        }
        _ => Some(0),
    }
}

/// Truncates `bytes` to `length`. Zero, as in segmentation offload and jumbograms, means no limit.
#[inline]
fn remove_padding(bytes: &[u8], length: u16) -> &[u8] {
    bytes
        .get(..length.into())
        .filter(|_| length != 0)
        .unwrap_or(bytes)
}

#[inline]
const fn get_fragment(offset: u16, has_more_fragments: bool) -> Fragment {
    match (offset, has_more_fragments) {
        (0, false) => Fragment::None,
        (0, true) => Fragment::First,
        _ => Fragment::Later,
    }
}

#[inline]
pub(super) fn read_u16(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}
