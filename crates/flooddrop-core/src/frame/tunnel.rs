//! Opens the tunnels of load balancers: IPIP, generic UDP encapsulation (GUE), GRE and VXLAN.

use super::parse::read_u16;
use super::{ETHERNET_HEADER_BYTES, EXTENSION_HEADERS, LinkType, ParsedPacket, parse_frame};
use crate::{Family, Fragment, PacketHeader, Prefix, protocol};

/// The IP protocol numbers of encapsulated IPv4 and IPv6.
pub const IP_IN_IP_PROTOCOLS: [u8; 2] = [4, 41];
/// The IP protocols that can carry a tunnel.
pub const TUNNEL_PROTOCOLS: [u8; 4] = [4, protocol::UDP, 41, protocol::GRE];
/// The bits of GRE's first word that each add a word: a checksum, a key and a sequence number (RFC 2890).
pub const GRE_OPTION_BITS: [u32; 3] = [1 << 31, 1 << 29, 1 << 28];
/// The other bits of that word for IPv4 and IPv6, which are the Ethernet types.
pub const IP_ETHER_TYPES: [u16; 2] = [0x0800, 0x86dd];
/// The same for an Ethernet frame, as in NVGRE and Linux's `gretap`.
pub const GRE_ETHERNET_TYPE: u16 = 0x6558;
/// The first word of a VXLAN header (RFC 7348). Its port varies: Linux's default is not the standard one.
pub const VXLAN_FLAGS: u32 = 0x0800_0000;
/// The length of a VXLAN header.
pub const VXLAN_HEADER_BYTES: usize = 8;

/// What follows a GRE or VXLAN header, and the offset of that in the payload.
enum TunnelPayload {
    Ip(usize),
    Ethernet(usize),
}

impl PacketHeader {
    /// Returns whether this can be a later fragment of a tunnel's packet. From a tunnel source,
    /// it passes and is not sampled: its inner packet, which the first fragment shows, may be allowlisted.
    #[inline]
    pub fn is_later_tunnel_fragment(&self) -> bool {
        self.fragment() == Fragment::Later
            && (TUNNEL_PROTOCOLS.contains(&self.protocol)
                || (self.family() == Family::V6 && EXTENSION_HEADERS.contains(&self.protocol)))
    }

    /// Returns whether the payload starts with a GRE or VXLAN header that can precede an IP packet.
    pub fn is_gre_or_vxlan(&self) -> bool {
        self.locate_tunnel_payload().is_some()
    }

    fn locate_tunnel_payload(&self) -> Option<TunnelPayload> {
        match (self.protocol, self.payload_prefix) {
            (protocol::UDP, VXLAN_FLAGS) => Some(TunnelPayload::Ethernet(VXLAN_HEADER_BYTES)),
            (protocol::GRE, word) => {
                let options = word & GRE_OPTION_BITS.iter().sum::<u32>();
                let offset = 4 + 4 * options.count_ones() as usize;
                match u16::try_from(word ^ options).ok()? {
                    GRE_ETHERNET_TYPE => Some(TunnelPayload::Ethernet(offset)),
                    kind => (IP_ETHER_TYPES.contains(&kind)).then_some(TunnelPayload::Ip(offset)),
                }
            }
            _ => None,
        }
    }
}

impl ParsedPacket<'_> {
    /// Returns the inner packet if this one is a tunnel's from one of `tunnel_sources`, and
    /// otherwise this one.
    #[inline]
    #[must_use]
    pub fn decapsulate(self, tunnel_sources: &[Prefix]) -> Self {
        if !self.header.is_from_any(tunnel_sources) {
            return self;
        }
        self.parse_inner_packet().unwrap_or(self)
    }

    /// Returns the IP packet inside a tunnel's packet, or inside its first fragment. An inner Ethernet
    /// frame must have no VLAN tag.
    pub fn parse_inner_packet(&self) -> Option<Self> {
        if self.header.fragment() == Fragment::Later {
            return None;
        }
        let offset = match self.header.locate_tunnel_payload() {
            Some(TunnelPayload::Ip(offset)) => offset,
            Some(TunnelPayload::Ethernet(offset)) => {
                let end = offset + ETHERNET_HEADER_BYTES;
                (IP_ETHER_TYPES.contains(&read_u16(self.payload, end - 2)?)).then_some(end)?
            }
            None if IP_IN_IP_PROTOCOLS.contains(&self.header.protocol) => 0,
            None if self.header.protocol == protocol::UDP => return self.parse_gue_packet(),
            None => return None,
        };
        parse_frame(LinkType::RawIp, self.payload.get(offset..)?)
    }

    /// Load balancers do not agree on a port for GUE, so a UDP datagram counts as GUE if an IP
    /// packet fills it exactly, either alone (variant 1) or after a GUE data header (variant 0).
    fn parse_gue_packet(&self) -> Option<Self> {
        let gue_bytes = match self.payload {
            [option_words @ ..0x20, inner_protocol, ..]
                if IP_IN_IP_PROTOCOLS.contains(inner_protocol) =>
            {
                4 + 4 * usize::from(*option_words)
            }
            _ => 0,
        };
        let outer_length = if self.header.fragment() == Fragment::First {
            let udp_length = usize::from(read_u16(self.transport, 4)?);
            self.payload_offset + udp_length.checked_sub(super::UDP_HEADER_BYTES)?
        } else {
            usize::from(self.header.length)
        };
        parse_frame(LinkType::RawIp, self.payload.get(gue_bytes..)?).filter(|inner| {
            self.payload_offset + gue_bytes + usize::from(inner.header.length) == outer_length
        })
    }
}
