//! Turns the frame of a SYN into its challenge.

use flooddrop_core::{protocol, tcp_flags};

use super::next_hop::select_next_hop;
use super::parse::{TCP_HEADER_BYTES, fold_checksum, get_port_word};
use super::vlan::{insert_vlan_tag, read_vlan_tag};
use super::wire::{ETHER_TYPE_IPV4, ETHER_TYPE_IPV6, EthernetHeader, Ipv4Header, Ipv6Header};
use super::{Code, Context, Packet, get_address_prefix, split_address};
use crate::assembler::{
    Expression, Helper, Label, Memory, Operand, Register, SPARE, arguments, at,
};
use crate::layout::{ROUTE_COUNT, RouteRecord, Statistics};

/// The options in the SYN of any common TCP stack are no longer.
const MAX_PADDING_BYTES: u32 = 24;
const REPLY_TTL: u8 = 64;
const DONT_FRAGMENT: u8 = 0x40;

/// Makes the frame a SYN-ACK with `packet.acknowledgment`, or jumps to `has_failed`. The reply to a
/// tunneled SYN goes directly to the client, as the host's own replies do.
pub(super) fn write_challenge(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    statistics: Memory<Statistics>,
    registers: [Register; 2],
    has_failed: Label,
) {
    code.jump_if(
        at!(packet.offsets.payload).is_above(at!(packet.offsets.end)),
        has_failed,
    );
    let ethernet = context.locate_in_frame::<EthernetHeader>(code, 0, has_failed);
    let [destination, source] = [at!(ethernet.destination), at!(ethernet.source)];
    let group_bits = destination.cast::<u8>() | source.cast::<u8>();
    code.jump_if(group_bits.has_any_bit(1), has_failed);
    let [sender, receiver] = registers;
    code.set(sender, at!(source[2]) << 32 | source.cast::<u32>());
    code.set(
        receiver,
        at!(destination[2]) << 32 | destination.cast::<u32>(),
    );
    code.set(ethernet.cast::<u64>(), receiver << 48 | sender);
    code.set(source.cast_at::<u32>(2), receiver >> 16);
    // A reply keeps the tags of its frame, and a router may be on another VLAN.
    code.run_if(
        !at!(packet.link_bytes).is_above(size_of::<EthernetHeader>()),
        |code| {
            route_reply(code, context, packet, statistics, registers, has_failed);
        },
    );
    code.run_block(|code, done| {
        code.run_rarely_if(packet.is_ipv6(), |code| {
            write_ipv6_packet(code, context, packet, registers, has_failed);
            code.jump(done);
        });
        write_ipv4_packet(code, context, packet, registers, has_failed);
    });
}

/// Sets the next hop and the VLAN tag of an untagged reply to the MAC address in `sender`. A reply to
/// a router takes two hashed records, so each processor keeps their result for the current jiffy.
fn route_reply(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    statistics: Memory<Statistics>,
    [sender, value]: [Register; 2],
    has_failed: Label,
) {
    let [high, low] = split_address(at!(packet.header.dst_addr));
    let locate_route = |code: &mut Code, sender: Register| {
        let index = (high >> 32 ^ low ^ sender >> 40) & (ROUTE_COUNT - 1);
        code.set(
            SPARE,
            (index << size_of::<RouteRecord>().ilog2()) + statistics.get_address(),
        );
        let entry = SPARE.dereference::<Statistics>();
        let route = at!(entry.routes[0]);
        let keys = [
            (at!(route.sender), Expression::from(sender)),
            (at!(route.address[0]), high.into()),
            (at!(route.address[1]), low.into()),
            (at!(route.time_ns), at!(packet.time_ns).into()),
        ];
        (at!(route.vlan_tag), keys)
    };
    let tag = value;
    code.run_with_fallback(
        |code, is_absent| {
            let (stored_tag, keys) = locate_route(code, sender);
            for (field, key) in keys {
                code.jump_if(!field.equals(key), is_absent);
            }
            code.set(tag, stored_tag);
        },
        |code| {
            code.run_with_fallback(
                |code, is_router| {
                    code.run_block(|code, done| {
                        select_next_hop(code, context, packet, [sender, value], is_router, done);
                    });
                    read_vlan_tag(code, context, packet, tag, has_failed);
                },
                |code| {
                    read_vlan_tag(code, context, packet, tag, has_failed);
                    let addresses = context.locate_in_frame::<u64>(code, 0, has_failed);
                    code.set(sender, addresses << 16 >> 16);
                    let (stored_tag, keys) = locate_route(code, sender);
                    for (field, key) in keys {
                        code.set(field, key);
                    }
                    code.set(stored_tag, tag);
                },
            );
        },
    );
    code.run_rarely_if(!tag.is_zero(), |code| {
        insert_vlan_tag(code, context, packet, tag, has_failed);
    });
}

/// Makes room for `N` words after the link header, and returns them.
fn resize_frame<const N: usize>(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    ether_type: u16,
    has_failed: Label,
) -> Memory<[u32; N]> {
    let (link_bytes, [start, end]) = (at!(packet.link_bytes), context.get_frame_bounds(code));
    // The options of a plain SYN are left as link-layer padding, which saves two calls.
    let is_too_long = (end - start - link_bytes - 4 * N).is_above(MAX_PADDING_BYTES);
    code.run_rarely_if(is_too_long.or(packet.has_payload()), |code| {
        let frame_bytes = code.call_helper(Helper::XdpGetBuffLen, arguments![context]);
        let error = code.call_helper(
            Helper::XdpAdjustTail,
            arguments![context, link_bytes + 4 * N - frame_bytes],
        );
        code.jump_if(!error.is_zero(), has_failed);
    });
    let type_field = context.locate_in_frame::<u16>(code, link_bytes - 2, has_failed);
    code.set(type_field, ether_type.to_be());
    context.locate_in_frame(code, link_bytes, has_failed)
}

/// Stores `value`, which is in network byte order, and adds it to `sum`.
fn write_word(code: &mut Code, word: Memory<u32>, value: impl Operand, sum: Register) {
    code.set(SPARE, value);
    code.set(word, SPARE);
    code.add(sum, SPARE);
}

fn write_ipv4_packet(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    [sum, header_sum]: [Register; 2],
    has_failed: Label,
) {
    const LENGTH: usize = size_of::<Ipv4Header>() + TCP_HEADER_BYTES;
    let reply = resize_frame::<{ LENGTH / 4 }>(code, context, packet, ETHER_TYPE_IPV4, has_failed);
    code.set(sum, 0);
    for (index, address) in packet
        .get_addresses()
        .map(get_address_prefix)
        .into_iter()
        .enumerate()
    {
        write_word(code, at!(reply[3 + index]), address.load_big_endian(), sum);
    }
    let [first, second, third] = [
        [0x45, 0, 0, LENGTH.to_le_bytes()[0]],
        [0, 0, DONT_FRAGMENT, 0],
        [REPLY_TTL, protocol::TCP, 0, 0],
    ]
    .map(u32::from_ne_bytes);
    code.set(
        reply.cast::<u64>(),
        bytemuck::cast::<_, u64>([first, second]),
    );
    code.set(header_sum, sum + (first + second + third));
    fold_checksum(code, header_sum);
    code.set(at!(reply[2]), (header_sum ^ 0xffff) << 16 | third);
    write_tcp_header(code, packet, reply.cast_at(size_of::<Ipv4Header>()), sum);
}

fn write_ipv6_packet(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    [sum, _]: [Register; 2],
    has_failed: Label,
) {
    const LENGTH: usize = size_of::<Ipv6Header>() + TCP_HEADER_BYTES;
    let reply = resize_frame::<{ LENGTH / 4 }>(code, context, packet, ETHER_TYPE_IPV6, has_failed);
    let start = [
        0x60,
        0,
        0,
        0,
        0,
        TCP_HEADER_BYTES.to_le_bytes()[0],
        protocol::TCP,
        REPLY_TTL,
    ];
    code.set(reply.cast::<u64>(), u64::from_ne_bytes(start));
    code.set(sum, 0);
    let words = (packet.get_addresses().into_iter())
        .flat_map(|address| [12, 8, 4, 0].map(|offset| address.cast_at::<u32>(offset)));
    for (index, word) in words.enumerate() {
        write_word(code, at!(reply[2 + index]), word.load_big_endian(), sum);
    }
    write_tcp_header(code, packet, reply.cast_at(size_of::<Ipv6Header>()), sum);
}

/// Takes the `sum` of the IP addresses, for the checksum (RFC 1071).
fn write_tcp_header(code: &mut Code, packet: Memory<Packet>, tcp: Memory<[u32; 5]>, sum: Register) {
    let header_bytes = TCP_HEADER_BYTES.to_le_bytes()[0];
    let flags = [
        (header_bytes / 4) << 4,
        tcp_flags::SYN | tcp_flags::ACK,
        0xff,
        0xff,
    ];
    let words = [
        get_port_word(packet).load_big_endian(),
        // The client ignores the sequence number.
        at!(packet.acknowledgment).into(),
        at!(packet.acknowledgment).load_big_endian(),
        u32::from_ne_bytes(flags).into(),
    ];
    for (index, word) in words.into_iter().enumerate() {
        write_word(code, at!(tcp[index]), word, sum);
    }
    code.add(sum, u32::from_ne_bytes([0, protocol::TCP, 0, header_bytes]));
    fold_checksum(code, sum);
    code.set(at!(tcp[4]), sum ^ 0xffff);
}
