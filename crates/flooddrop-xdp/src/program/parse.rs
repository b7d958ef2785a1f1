//! Builds a `PacketHeader` from a frame, with the results of `flooddrop_core::frame`.

use flooddrop_core::frame::{EXTENSION_HEADERS, MAX_MPLS_PAYLOAD_BYTES};
use flooddrop_core::{Fragment, PacketHeader, protocol};

use super::common_frame::parse_common_frame;
use super::wire::{
    ETHER_TYPE_IPV4, ETHER_TYPE_IPV6, EthernetHeader, ExtensionHeader, Ipv4Header, Ipv6Header,
    MAX_FRAME_OFFSET, Ports, TcpHeader,
};
use super::{Code, Context, Packet, split_address};
use crate::assembler::{
    Expression, Helper, Label, Memory, Operand, RESULT, Register, SPARE, arguments, at,
};

pub(super) const VLAN_ETHER_TYPES: [u16; 3] = [0x8100, 0x88a8, 0x9100];
const ETHER_TYPE_MPLS: u16 = 0x8847;
const ETHER_TYPE_PPPOE: u16 = 0x8864;
const PPP_IP_PROTOCOLS: [u16; 2] = [0x0021, 0x0057];
/// A frame with more VLAN tags, or more MPLS labels, passes like one without an IP packet. Only a
/// jumbo frame has room for more.
const MAX_TAG_COUNT: u32 = 384;

const FRAGMENT_HEADER: u8 = 44;
const AUTHENTICATION_HEADER: u8 = 51;
/// A page holds no more. A packet whose headers are longer has no transport fields.
const MAX_EXTENSION_HEADER_COUNT: u32 = 512;
const EXTENSION_HEADERS_PER_CALL: u32 = 64;
pub(super) const TCP_HEADER_BYTES: usize = 20;
/// ICMP headers have this size too.
pub(super) const UDP_HEADER_BYTES: usize = 8;

/// Parses the outermost IP packet of an Ethernet frame, or jumps to `not_ip`. `finish_rare_frame`
/// runs unless the frame is a common one, with its payload prefix in the first buffer.
pub(super) fn parse_frame(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    registers: [Register; 2],
    not_ip: Label,
    finish_rare_frame: impl FnOnce(&mut Code),
) {
    code.run_with_fallback(
        |code, is_other| parse_common_frame(code, context, packet, registers, is_other),
        |code| {
            parse_any_frame(code, context, packet, registers[0], not_ip);
            finish_rare_frame(code);
        },
    );
}

/// Sets `offsets.end` to the end of the frame's first buffer.
pub(super) fn end_packet_with_frame(code: &mut Code, context: Context, packet: Memory<Packet>) {
    let [start, end] = context.get_frame_bounds(code);
    code.set(RESULT, end - start);
    code.clamp(RESULT, MAX_FRAME_OFFSET);
    code.set(at!(packet.offsets.end), RESULT);
}

fn parse_any_frame(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    value: Register,
    not_ip: Label,
) {
    end_packet_with_frame(code, context, packet);
    code.set(at!(packet.offsets.ip), size_of::<EthernetHeader>());
    code.set(at!(packet.link_bytes), size_of::<EthernetHeader>());
    let ethernet = context.locate_in_frame::<EthernetHeader>(code, 0, not_ip);
    let ip_types = [ETHER_TYPE_IPV4, ETHER_TYPE_IPV6].map(u16::to_be);
    code.run_if(!at!(ethernet.ether_type).is_any_of(ip_types), |code| {
        let has_ip = code.call(skip_encapsulation, arguments![context, packet]);
        code.jump_if(has_ip.is_zero(), not_ip);
    });
    parse_ip(code, context, packet, value, not_ip);
}

/// Advances `offsets.ip` past VLAN tags, MPLS labels or a PPP session header. Returns whether IP follows.
fn skip_encapsulation(code: &mut Code, context: Context, packet: Memory<Packet>) -> Expression {
    let [ether_type, counter] = code.allocate_registers();
    let offset = at!(packet.offsets.ip);
    code.run_block(|code, not_ip| {
        code.run_block(|code, untagged| {
            code.repeat(counter, MAX_TAG_COUNT + 1, |code, _| {
                let field = context.locate_in_frame::<u16>(code, offset - 2, not_ip);
                code.set(ether_type, field.load_big_endian());
                code.jump_if(!ether_type.is_any_of(VLAN_ETHER_TYPES), untagged);
                code.add(offset, 4);
            });
        });
        code.set(at!(packet.link_bytes), offset);
        code.return_if(ether_type.is_any_of([ETHER_TYPE_IPV4, ETHER_TYPE_IPV6]), 1);
        code.set(at!(packet.link_bytes), 0);
        code.run_if(ether_type.equals(ETHER_TYPE_PPPOE), |code| {
            let session = context.locate_in_frame::<[u16; 4]>(code, offset, not_ip);
            code.add(offset, 8);
            code.return_if(
                at!(session[3])
                    .load_big_endian()
                    .is_any_of(PPP_IP_PROTOCOLS),
                1,
            );
        });
        code.jump_if(!ether_type.equals(ETHER_TYPE_MPLS), not_ip);
        code.run_block(|code, is_bottom| {
            code.repeat(counter, MAX_TAG_COUNT, |code, _| {
                let label = context.locate_in_frame::<[u8; 4]>(code, offset, not_ip);
                code.add(offset, 4);
                code.jump_if(at!(label[2]).has_any_bit(1), is_bottom);
            });
            code.jump(not_ip);
        });
        check_mpls_payload(code, context, offset, [ether_type, counter], not_ip);
    });
    0.into()
}

/// Ends the function with 1 if an IP packet is at `offset`, by the test of `flooddrop_core::frame`.
fn check_mpls_payload(
    code: &mut Code,
    context: Context,
    offset: Memory<u32>,
    [first_byte, sum]: [Register; 2],
    not_ip: Label,
) {
    let start = context.locate_in_frame::<[u16; 3]>(code, offset, not_ip);
    code.set(first_byte, start.cast::<u8>());
    let is_too_long = at!(start[2])
        .load_big_endian()
        .is_above(MAX_MPLS_PAYLOAD_BYTES);
    code.return_if((first_byte >> 4).equals(6).and(!is_too_long), 1);
    code.jump_if(
        first_byte.is_below(0x45).or(first_byte.is_above(0x4f)),
        not_ip,
    );
    code.set(sum, 0);
    code.run_block(|code, is_summed| {
        for index in 0..15_u32 {
            code.jump_if(first_byte.equals(0x40 + index), is_summed);
            let word = context.locate_in_frame::<u32>(code, offset + 4 * index, not_ip);
            code.add(sum, word);
        }
    });
    fold_checksum(code, sum);
    code.return_if(sum.equals(0xffff), 1);
}

/// Reduces `sum` to 16 bits in one's complement arithmetic.
pub(super) fn fold_checksum(code: &mut Code, sum: Register) {
    for _ in 0..3 {
        code.set(SPARE, sum >> 16);
        code.set(sum, (sum & 0xffff) + SPARE);
    }
}

/// Parses the packet between `offsets.ip` and `offsets.end`, or jumps to `not_ip`.
fn parse_ip(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    value: Register,
    not_ip: Label,
) {
    let offset = at!(packet.offsets.ip);
    code.run_block(|code, parsed| {
        let ipv4 = context.locate_in_packet::<Ipv4Header>(code, packet, offset, not_ip);
        code.set(value, at!(ipv4.version_and_words) >> 4);
        code.run_if(!value.equals(4), |code| {
            code.jump_if(!value.equals(6), not_ip);
            let ipv6 = context.locate_in_packet(code, packet, offset, not_ip);
            parse_ipv6(code, context, packet, ipv6, value);
            code.jump(parsed);
        });
        parse_ipv4(code, packet, ipv4, value);
    });
    code.run_block(|code, done| parse_transport(code, context, packet, value, done));
}

/// The form of [`parse_ip`] for a packet inside another. Returns whether it is an IP packet.
pub(super) fn parse_inner_packet(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
) -> Expression {
    let [value] = code.allocate_registers();
    code.run_block(|code, not_ip| {
        parse_ip(code, context, packet, value, not_ip);
        code.return_value(1);
    });
    0.into()
}

/// Ends the packet `length` bytes after `start`. Zero, as in segmentation offload, means no limit.
fn remove_padding(code: &mut Code, packet: Memory<Packet>, start: Memory<u32>, length: Register) {
    code.run_if(!length.is_zero(), |code| {
        code.clamp(at!(packet.offsets.end), start + length);
    });
}

/// Records that the packet is a fragment, if its `offset` or its `more_fragments` flag is not zero.
fn mark_fragment(
    code: &mut Code,
    packet: Memory<Packet>,
    offset: Expression,
    more_fragments: Expression,
) {
    let attributes = at!(packet.header.attributes);
    let later_bits = Fragment::Later as u8 | PacketHeader::NO_TRANSPORT;
    for (field, bits) in [
        (more_fragments, Fragment::First as u8),
        (offset, later_bits),
    ] {
        code.set_if(
            !field.is_zero(),
            attributes,
            attributes & PacketHeader::IPV6 | bits,
        );
    }
}

pub(super) fn copy_ipv4_addresses(code: &mut Code, packet: Memory<Packet>, ip: Memory<Ipv4Header>) {
    for (address, field) in packet
        .get_addresses()
        .into_iter()
        .zip([at!(ip.destination), at!(ip.source)])
    {
        let [high, low] = split_address(address);
        code.set(high, field.load_big_endian() << 32);
        code.set(low, 0);
    }
}

pub(super) fn copy_ipv6_addresses(code: &mut Code, packet: Memory<Packet>, ip: Memory<Ipv6Header>) {
    for (address, field) in packet
        .get_addresses()
        .into_iter()
        .zip([at!(ip.destination), at!(ip.source)])
    {
        for (index, half) in split_address(address).into_iter().enumerate() {
            code.set(half, at!(field[index]).load_big_endian());
        }
    }
}

fn parse_ipv4(code: &mut Code, packet: Memory<Packet>, ip: Memory<Ipv4Header>, value: Register) {
    let (header, offsets) = (at!(packet.header), at!(packet.offsets));
    copy_ipv4_addresses(code, packet, ip);
    code.set(at!(header.ttl), at!(ip.ttl));
    code.set(at!(header.protocol), at!(ip.protocol));
    code.set(at!(header.attributes), 0);
    code.set(at!(packet.fragment_id), at!(ip.identification));
    code.set(value, at!(ip.fragment).load_big_endian());
    mark_fragment(code, packet, value & 0x1fff, value & 0x2000);
    code.set(value, at!(ip.length).load_big_endian());
    code.set(at!(header.length), value);
    remove_padding(code, packet, at!(offsets.ip), value);
    code.set(value, (at!(ip.version_and_words) & 0xf) << 2);
    code.set_if(
        value.is_below(size_of::<Ipv4Header>()),
        value,
        MAX_FRAME_OFFSET,
    );
    code.set(at!(offsets.transport), at!(offsets.ip) + value);
}

fn parse_ipv6(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    ip: Memory<Ipv6Header>,
    value: Register,
) {
    let (header, offsets) = (at!(packet.header), at!(packet.offsets));
    copy_ipv6_addresses(code, packet, ip);
    code.set(at!(header.ttl), at!(ip.hop_limit));
    code.set(at!(header.protocol), at!(ip.next_header));
    code.set(at!(header.attributes), PacketHeader::IPV6);
    code.set(
        at!(offsets.transport),
        at!(offsets.ip) + size_of::<Ipv6Header>(),
    );
    code.set(value, at!(ip.payload_length).load_big_endian());
    remove_padding(code, packet, at!(offsets.transport), value);
    code.add(value, size_of::<Ipv6Header>());
    code.clamp(value, u16::MAX);
    code.set(at!(header.length), value);
    code.run_if(
        !at!(header.protocol).is_any_of([protocol::TCP, protocol::UDP]),
        |code| {
            code.call(skip_extension_headers, arguments![context, packet]);
        },
    );
}

fn skip_extension_headers(code: &mut Code, context: Context, packet: Memory<Packet>) -> Expression {
    let [counter] = code.allocate_registers();
    code.repeat(
        counter,
        MAX_EXTENSION_HEADER_COUNT / EXTENSION_HEADERS_PER_CALL,
        |code, _| {
            let may_continue = code.call(skip_next_extension_headers, arguments![context, packet]);
            code.return_if(may_continue.is_zero(), 0);
        },
    );
    mark_no_transport(code, packet);
    0.into()
}

fn mark_no_transport(code: &mut Code, packet: Memory<Packet>) {
    let attributes = at!(packet.header.attributes);
    code.set(attributes, attributes | PacketHeader::NO_TRANSPORT);
}

/// Returns a multiplier that gives each of [`EXTENSION_HEADERS`] another value in bits 3 to 5 of the
/// product's third byte, and two tables with a byte for each value: the header, and its length unit.
fn build_extension_tables() -> (u32, [u64; 2]) {
    let get_index = |kind: u8, multiplier: u32| ((u32::from(kind) * multiplier) >> 19) as usize % 8;
    let is_perfect = |multiplier: &u32| {
        let bits = EXTENSION_HEADERS.map(|kind| 1 << get_index(kind, *multiplier));
        bits.iter().fold(0, |all, bit| all | bit) == u8::MAX
    };
    let multiplier = (0..1 << 22)
        .find(is_perfect)
        .expect("a perfect hash exists");
    let mut tables = [[0; 8]; 2];
    for kind in EXTENSION_HEADERS {
        tables[0][get_index(kind, multiplier)] = kind;
        tables[1][get_index(kind, multiplier)] = match kind {
            FRAGMENT_HEADER => 0,
            AUTHENTICATION_HEADER => 4,
            _ => 8,
        };
    }
    (multiplier, tables.map(u64::from_le_bytes))
}

/// Advances `offsets.transport` past some IPv6 extension headers. Returns whether more may follow.
/// No branch depends on their kinds, so no sequence of them makes the processor mispredict.
fn skip_next_extension_headers(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
) -> Expression {
    let ([unit, offset], counter) = (code.allocate_registers(), code.declare_local::<u64>());
    let (multiplier, [kinds, units]) = build_extension_tables();
    let (kind, attributes) = (at!(packet.header.protocol), at!(packet.header.attributes));
    code.set(offset, at!(packet.offsets.transport));
    code.run_block(|code, no_transport| {
        code.repeat(counter, EXTENSION_HEADERS_PER_CALL, |code, _| {
            code.set(SPARE, (kind * multiplier) >> 16 & 0x38);
            code.return_if(!(Expression::from(kinds) >> SPARE & 0xff).equals(kind), 0);
            code.set(unit, Expression::from(units) >> SPARE & 0xff);
            let extension = context.locate_in_frame::<ExtensionHeader>(code, offset, no_transport);
            code.add(
                offset,
                at!(extension.length) * unit + size_of::<ExtensionHeader>(),
            );
            code.jump_if(offset.is_above(at!(packet.offsets.end)), no_transport);
            code.set(at!(packet.offsets.transport), offset);
            code.set(kind, at!(extension.next_header));
            // All ones for a fragment header, and otherwise zero.
            let (mask, id) = (unit, at!(packet.fragment_id));
            code.set(mask, ((unit - 1) >> 63) * -1);
            code.set(id, (id ^ at!(extension.identification)) & mask ^ id);
            code.set(SPARE, at!(extension.fragment).load_big_endian() & mask);
            code.run_rarely_if(SPARE.is_above(7), |code| {
                code.set(attributes, PacketHeader::IPV6 | Fragment::Later as u8);
                code.jump(no_transport);
            });
            code.set(attributes, SPARE & Fragment::First as u8 | attributes);
        });
        code.return_value(1);
    });
    mark_no_transport(code, packet);
    0.into()
}

pub(super) fn copy_ports(code: &mut Code, packet: Memory<Packet>, ports: Memory<Ports>) {
    // One store, because a table hashes both ports as one word, and cannot load it from two pending stores.
    let both = at!(ports.source).load_big_endian() | at!(ports.destination).load_big_endian() << 16;
    code.set(get_port_word(packet), both);
}

pub(super) fn get_port_word(packet: Memory<Packet>) -> Memory<u32> {
    packet.cast_at(std::mem::offset_of!(Packet, header.src_port))
}

fn parse_transport(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    payload_offset: Register,
    done: Label,
) {
    let (header, offset) = (at!(packet.header), at!(packet.offsets.transport));
    code.set(get_port_word(packet), 0);
    code.set(at!(header.tcp_window), 0);
    code.set(at!(header.tcp_flags), 0);
    code.set(at!(header.payload_prefix), 0);
    code.set(payload_offset, offset);
    code.run_block(|code, no_transport| {
        code.jump_if(!packet.has_transport(), no_transport);
        code.run_block(|code, parsed| {
            code.run_if(at!(header.protocol).equals(protocol::TCP), |code| {
                let tcp = context.locate_in_packet::<TcpHeader>(
                    code,
                    packet,
                    payload_offset,
                    no_transport,
                );
                copy_ports(code, packet, at!(tcp.ports));
                code.set(at!(header.tcp_window), at!(tcp.window).load_big_endian());
                code.set(at!(header.tcp_flags), at!(tcp.flags));
                code.set(at!(packet.sequence), at!(tcp.sequence).load_big_endian());
                code.set(
                    at!(packet.acknowledgment),
                    at!(tcp.acknowledgment).load_big_endian(),
                );
                code.set(RESULT, at!(tcp.data_offset) >> 4 << 2);
                code.set_if(RESULT.is_below(TCP_HEADER_BYTES), RESULT, TCP_HEADER_BYTES);
                code.add(payload_offset, RESULT);
                code.jump(parsed);
            });
            code.run_if(at!(header.protocol).equals(protocol::UDP), |code| {
                let ports = context.locate_in_packet(code, packet, payload_offset, no_transport);
                copy_ports(code, packet, ports);
                code.add(payload_offset, UDP_HEADER_BYTES);
                code.jump(parsed);
            });
            code.jump_if(
                !at!(header.protocol).is_any_of([protocol::ICMP, protocol::ICMPV6]),
                parsed,
            );
            let icmp =
                context.locate_in_packet::<[u8; 2]>(code, packet, payload_offset, no_transport);
            code.set(get_port_word(packet), at!(icmp[0]) | at!(icmp[1]) << 16);
            code.add(payload_offset, UDP_HEADER_BYTES);
        });
        code.set(at!(packet.offsets.payload), payload_offset);
        read_payload_prefix(code, context, packet, payload_offset);
        code.jump(done);
    });
    mark_no_transport(code, packet);
}

fn read_payload_prefix(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    offset: Register,
) {
    let prefix = at!(packet.header.payload_prefix);
    code.run_block(|code, done| {
        code.run_block(|code, is_short| {
            let word = context.locate_in_packet::<u32>(code, packet, offset, is_short);
            code.set(prefix, word.load_big_endian());
            code.jump(done);
        });
        for index in 0..3 {
            let byte = context.locate_in_packet::<u8>(code, packet, offset + index, done);
            code.set(prefix, byte << (24 - 8 * index) | prefix);
        }
    });
}

/// Reads a payload prefix that is outside the frame's first buffer, as it is if the network card
/// splits headers from data.
pub(super) fn read_split_payload(code: &mut Code, context: Context, packet: Memory<Packet>) {
    let offsets = at!(packet.offsets);
    let get_end = || at!(offsets.payload) + 4;
    let is_complete = !get_end().is_above(at!(offsets.ip) + at!(packet.header.length));
    code.run_if(
        is_complete
            .and(get_end().is_above(at!(offsets.end)))
            .and(packet.has_transport()),
        |code| {
            let word = code.declare_local::<u32>();
            let error = code.call_helper(
                Helper::XdpLoadBytes,
                arguments![context, at!(offsets.payload), word.get_address(), 4],
            );
            code.set_if(
                error.is_zero(),
                at!(packet.header.payload_prefix),
                word.load_big_endian(),
            );
        },
    );
}
