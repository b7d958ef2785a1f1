//! Opens a tunnel's packet, with the results of `flooddrop_core::frame::tunnel`.

use flooddrop_core::frame::EXTENSION_HEADERS;
use flooddrop_core::frame::tunnel::{
    GRE_ETHERNET_TYPE, GRE_OPTION_BITS, IP_ETHER_TYPES, IP_IN_IP_PROTOCOLS, TUNNEL_PROTOCOLS,
    VXLAN_FLAGS, VXLAN_HEADER_BYTES,
};
use flooddrop_core::{Fragment, PacketHeader, protocol};

use super::parse::parse_inner_packet;
use super::tunnel_fragments::hash_datagram;
use super::wire::EthernetHeader;
use super::{Code, Context, Packet};
use crate::assembler::{Expression, Label, Memory, Operand, RESULT, arguments, at};

/// Replaces a tunnel's packet with the packet inside it, as `ParsedPacket::parse_inner_packet` does.
/// Returns the result of `PacketHeader::is_later_tunnel_fragment`.
pub(super) fn decapsulate_packet(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
) -> Expression {
    let (header, inner) = (at!(packet.header), code.declare_local::<Packet>());
    code.run_if(
        at!(header.attributes).has_any_bit(PacketHeader::FRAGMENT_MASK),
        |code| {
            code.call(hash_datagram, arguments![packet]);
        },
    );
    let number = at!(header.protocol);
    let may_be_tunnel = number
        .is_any_of(TUNNEL_PROTOCOLS)
        .or(packet.is_ipv6().and(number.is_any_of(EXTENSION_HEADERS)));
    code.return_if(
        at!(header.attributes)
            .has_any_bit(Fragment::Later as u8)
            .and(may_be_tunnel),
        1,
    );
    code.run_block(|code, is_other| {
        code.jump_if(!packet.has_transport(), is_other);
        locate_inner_packet(code, context, packet, inner, is_other);
        let is_parsed = code.call(parse_inner_packet, arguments![context, inner]);
        code.jump_if(is_parsed.is_zero(), is_other);
        let is_gue = (packet.is_udp()).and(!at!(header.payload_prefix).equals(VXLAN_FLAGS));
        code.run_if(is_gue, |code| {
            check_gue_length(code, context, packet, inner, is_other);
        });
        code.set(at!(packet.link_bytes), at!(inner.link_bytes));
        code.copy_memory(header, at!(inner.header));
        code.copy_memory(at!(packet.offsets), at!(inner.offsets));
        code.set(at!(packet.sequence), at!(inner.sequence));
        code.set(at!(packet.acknowledgment), at!(inner.acknowledgment));
    });
    0.into()
}

/// Sets the `offsets.ip`, `offsets.end` and `link_bytes` of `inner`, or jumps to `is_other`.
fn locate_inner_packet(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    inner: Memory<Packet>,
    is_other: Label,
) {
    let (number, word) = (
        at!(packet.header.protocol),
        at!(packet.header.payload_prefix),
    );
    let offset = at!(inner.offsets.ip);
    code.set(offset, at!(packet.offsets.payload));
    code.set(at!(inner.offsets.end), at!(packet.offsets.end));
    code.set(at!(inner.link_bytes), at!(packet.link_bytes));
    code.run_block(|code, is_ip| {
        code.jump_if(number.is_any_of(IP_IN_IP_PROTOCOLS), is_ip);
        code.run_block(|code, is_ethernet| {
            code.run_if(packet.is_udp(), |code| {
                code.run_if(word.equals(VXLAN_FLAGS), |code| {
                    code.add(offset, VXLAN_HEADER_BYTES);
                    code.jump(is_ethernet);
                });
                let has_gue_header = (word >> 24)
                    .is_below(0x20)
                    .and((word >> 16 & 0xff).is_any_of(IP_IN_IP_PROTOCOLS));
                code.run_if(has_gue_header, |code| {
                    code.add(offset, (word >> 24) * 4 + 4);
                });
                code.jump(is_ip);
            });
            code.jump_if(!number.equals(protocol::GRE), is_other);
            code.add(offset, 4);
            for bit in GRE_OPTION_BITS {
                code.add(offset, (word >> bit.ilog2() & 1) * 4);
            }
            code.set(RESULT, word & !GRE_OPTION_BITS.iter().sum::<u32>());
            code.jump_if(RESULT.is_any_of(IP_ETHER_TYPES), is_ip);
            code.jump_if(!RESULT.equals(GRE_ETHERNET_TYPE), is_other);
        });
        let ethernet = context.locate_in_packet::<EthernetHeader>(code, packet, offset, is_other);
        let is_ip = at!(ethernet.ether_type).is_any_of(IP_ETHER_TYPES.map(u16::to_be));
        code.jump_if(!is_ip, is_other);
        code.add(offset, size_of::<EthernetHeader>());
        // A client in an overlay network is reachable only through the tunnel, so it gets no challenge.
        code.set(at!(inner.link_bytes), 0);
    });
}

/// Jumps to `is_other` unless `inner` fills the UDP datagram of `packet` exactly.
fn check_gue_length(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    inner: Memory<Packet>,
    is_other: Label,
) {
    let [outer_end, inner_end] =
        [packet, inner].map(|packet| at!(packet.offsets.ip) + at!(packet.header.length));
    code.run_block(|code, is_filled| {
        code.run_if(
            !at!(packet.header.attributes).has_any_bit(Fragment::First as u8),
            |code| {
                code.jump_if(inner_end.clone().equals(outer_end), is_filled);
                code.jump(is_other);
            },
        );
        let offset = at!(packet.offsets.transport);
        let udp = context.locate_in_packet::<[u16; 3]>(code, packet, offset, is_other);
        code.set(RESULT, at!(udp[2]).load_big_endian());
        code.jump_if(!inner_end.equals(RESULT + offset), is_other);
    });
}
