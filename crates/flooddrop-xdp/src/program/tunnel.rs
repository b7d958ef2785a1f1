//! Opens a tunnel's packet, with the results of `flooddrop_core::frame::tunnel`.

use flooddrop_core::frame::EXTENSION_HEADERS;
use flooddrop_core::frame::tunnel::{
    GRE_ETHERNET_TYPE, GRE_OPTION_BITS, IP_ETHER_TYPES, IP_IN_IP_PROTOCOLS, TUNNEL_PROTOCOLS,
    VXLAN_FLAGS, VXLAN_HEADER_BYTES,
};
use flooddrop_core::{Fragment, PacketHeader, TcpFlagsMatch, protocol, tcp_flags};

use super::flow_table::mix_words;
use super::parse::parse_inner_packet;
use super::tunnel_fragments::hash_datagram;
use super::vlan::{RecordKind, locate_hashed_record};
use super::wire::EthernetHeader;
use super::{Code, Context, Packet, read_ticks, split_address};
use crate::assembler::{
    Condition, Expression, Label, Memory, Operand, RESULT, Register, arguments, at,
};
use crate::layout::{FLOW_SET_COUNT, VlanRecord, convert_to_ticks};

/// A flood to many inner addresses can evict only this many records of other kinds.
const ADDRESS_RECORD_COUNT: usize = 4096;
/// An address counts as answering through a tunnel for this long after a SYN-ACK has left in one.
const TUNNELED_REPLY_TICKS: u64 = convert_to_ticks(600_000);
const SYN_ACK: TcpFlagsMatch = TcpFlagsMatch {
    value: tcp_flags::SYN | tcp_flags::ACK,
    mask: tcp_flags::SYN | tcp_flags::ACK,
};

/// Returns whether the packet is GRE or starts as VXLAN does, and is no later fragment.
pub(super) fn may_be_gre_or_vxlan(packet: Memory<Packet>) -> Condition {
    let is_vxlan = (packet.is_udp()).and(at!(packet.header.payload_prefix).equals(VXLAN_FLAGS));
    let is_gre = (at!(packet.header.protocol).equals(protocol::GRE)).and(packet.has_transport());
    is_vxlan.or(is_gre)
}

/// Replaces a sent tunnel packet with its inner packet. Returns whether the filter has opened a packet
/// to that one's source. The host may only be forwarding any other, as a load balancer does.
pub(super) fn open_sent_packet(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
) -> Expression {
    let [address, now] = code.allocate_registers();
    code.run_block(|code, is_other| {
        code.jump_if(!packet.has_transport(), is_other);
        // A second `Packet` would exceed the stack limit of Linux 6.1.
        locate_inner_packet(code, context, packet, packet, is_other);
        for offset in (0..size_of::<PacketHeader>()).step_by(size_of::<u64>()) {
            code.set(at!(packet.header).cast_at::<u64>(offset), 0);
        }
        let is_parsed = code.call(parse_inner_packet, arguments![context, packet]);
        code.jump_if(is_parsed.is_zero(), is_other);
        let record = locate_address_record(code, packet, at!(packet.header.src_addr), address);
        code.jump_if(!at!(record.hash).equals(at!(packet.flow_hash)), is_other);
        code.run_if(packet.has_tcp_flags(SYN_ACK), |code| {
            read_ticks(code, now);
            code.set(at!(record.tag), now + TUNNELED_REPLY_TICKS);
        });
        code.return_value(1);
    });
    0.into()
}

/// Points `register` to the [`RecordKind::InnerAddress`] of the packet's local `address`.
fn locate_address_record(
    code: &mut Code,
    packet: Memory<Packet>,
    address: Memory<u128>,
    register: Register,
) -> Memory<VlanRecord> {
    code.set(register, RecordKind::InnerAddress as u8);
    mix_words(code, register, split_address(address));
    code.set(
        register,
        register ^ register & (FLOW_SET_COUNT - ADDRESS_RECORD_COUNT),
    );
    locate_hashed_record(code, packet, register)
}

/// Records that the destination of `inner` receives through a tunnel. If the host also answers through
/// one, `inner` gets no challenge: outside the tunnel, the client may be unreachable.
fn record_inner_address(code: &mut Code, inner: Memory<Packet>) {
    let [address, now] = code.allocate_registers();
    let record = locate_address_record(code, inner, at!(inner.header.dst_addr), address);
    code.run_if(!at!(record.hash).equals(at!(inner.flow_hash)), |code| {
        code.set(at!(record.tag), 0);
        code.set(at!(record.hash), at!(inner.flow_hash));
    });
    code.run_if(inner.is_syn(), |code| {
        read_ticks(code, now);
        code.set_if(at!(record.tag).is_above(now), at!(inner.link_bytes), 0);
    });
}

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
        record_inner_address(code, inner);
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
