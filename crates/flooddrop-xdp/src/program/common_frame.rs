//! Parses the most common frames at constant offsets, in a third of the instructions of `parse`.
//!
//! Those are TCP or UDP in IPv4 without options or fragmentation, or in IPv6 without extension
//! headers, after at most one VLAN tag.

use std::mem::offset_of;

use flooddrop_core::{PacketHeader, protocol};

use super::parse::{
    TCP_HEADER_BYTES, UDP_HEADER_BYTES, VLAN_ETHER_TYPES, copy_ipv4_addresses, copy_ipv6_addresses,
};
use super::wire::{
    ETHER_TYPE_IPV4, ETHER_TYPE_IPV6, EthernetHeader, Ipv4Header, Ipv6Header, MAX_FRAME_OFFSET,
    Ports, TcpHeader,
};
use super::{Code, Context, Packet};
use crate::assembler::{Expression, Label, Memory, Operand, RESULT, Register, at};

/// Version 4, and a header of five words.
const PLAIN_IPV4: u8 = 0x45;
/// The flag for more fragments, and the offset.
const FRAGMENT_BITS: u16 = 0x3fff;
const VLAN_TAG_BYTES: usize = 4;

/// The registers that hold the start of the frame, and the end of its first buffer.
#[derive(Clone, Copy)]
struct Frame {
    start: Register,
    end: Register,
}

impl Frame {
    /// Returns the `T` at `offset`. The frame must be known to be long enough.
    fn get_field<T>(self, offset: usize) -> Memory<T> {
        self.start.dereference::<[u64; 16]>().cast_at(offset)
    }

    fn require_bytes(self, code: &mut Code, byte_count: usize, too_short: Label) {
        code.jump_if((self.start + byte_count).is_above(self.end), too_short);
    }
}

/// Gives `packet` the values that `parse_frame` would, or jumps to `is_other`.
pub(super) fn parse_common_frame(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    [start, end]: [Register; 2],
    is_other: Label,
) {
    let ([start_field, end_field], frame) = (context.get_frame_bounds(code), Frame { start, end });
    code.set(start, start_field);
    code.set(end, end_field);
    let link_bytes = size_of::<EthernetHeader>();
    frame.require_bytes(
        code,
        link_bytes + size_of::<Ipv4Header>() + UDP_HEADER_BYTES,
        is_other,
    );
    code.run_block(|code, done| {
        let parse_either_family =
            |code: &mut Code, link_bytes: usize, parse_other: &dyn Fn(&mut Code)| {
                let ether_type = frame.get_field::<u16>(link_bytes - 2);
                code.run_rarely_if(!ether_type.equals(ETHER_TYPE_IPV4.to_be()), |code| {
                    code.run_if(!ether_type.equals(ETHER_TYPE_IPV6.to_be()), parse_other);
                    parse_ipv6(code, packet, frame, link_bytes, is_other);
                    code.jump(done);
                });
                parse_ipv4(code, packet, frame, link_bytes, is_other);
            };
        parse_either_family(code, link_bytes, &|code| {
            let ether_type = frame.get_field::<u16>(link_bytes - 2);
            code.jump_if(
                !ether_type.is_any_of(VLAN_ETHER_TYPES.map(u16::to_be)),
                is_other,
            );
            let link_bytes = link_bytes + VLAN_TAG_BYTES;
            frame.require_bytes(
                code,
                link_bytes + size_of::<Ipv4Header>() + UDP_HEADER_BYTES,
                is_other,
            );
            parse_either_family(code, link_bytes, &|code| code.jump(is_other));
            code.jump(done);
        });
    });
}

/// The fields of an IP header that differ between the families.
struct IpFields {
    offset: usize,
    header_bytes: usize,
    protocol: Memory<u8>,
    ttl: Memory<u8>,
    attributes: u8,
}

fn parse_ipv4(
    code: &mut Code,
    packet: Memory<Packet>,
    frame: Frame,
    offset: usize,
    is_other: Label,
) {
    let ip = frame.get_field::<Ipv4Header>(offset);
    let is_fragment = at!(ip.fragment).has_any_bit(FRAGMENT_BITS.to_be());
    code.jump_if(
        (!at!(ip.version_and_words).equals(PLAIN_IPV4)).or(is_fragment),
        is_other,
    );
    copy_ipv4_addresses(code, packet, ip);
    code.set(RESULT, at!(ip.length).load_big_endian());
    let fields = IpFields {
        offset,
        header_bytes: size_of::<Ipv4Header>(),
        protocol: at!(ip.protocol),
        ttl: at!(ip.ttl),
        attributes: 0,
    };
    parse_transport(code, packet, frame, &fields, is_other);
}

fn parse_ipv6(
    code: &mut Code,
    packet: Memory<Packet>,
    frame: Frame,
    offset: usize,
    is_other: Label,
) {
    frame.require_bytes(
        code,
        offset + size_of::<Ipv6Header>() + UDP_HEADER_BYTES,
        is_other,
    );
    let ip = frame.get_field::<Ipv6Header>(offset);
    code.jump_if(!(ip.cast::<u8>() >> 4).equals(6), is_other);
    copy_ipv6_addresses(code, packet, ip);
    code.set(
        RESULT,
        at!(ip.payload_length).load_big_endian() + size_of::<Ipv6Header>(),
    );
    let fields = IpFields {
        offset,
        header_bytes: size_of::<Ipv6Header>(),
        protocol: at!(ip.next_header),
        ttl: at!(ip.hop_limit),
        attributes: PacketHeader::IPV6,
    };
    parse_transport(code, packet, frame, &fields, is_other);
}

/// Takes the packet's length in [`RESULT`]. It stores the header as whole words: a load of a word that
/// several pending stores have written must wait until they have reached the cache.
fn parse_transport(
    code: &mut Code,
    packet: Memory<Packet>,
    frame: Frame,
    ip: &IpFields,
    is_other: Label,
) {
    let (offsets, offset) = (at!(packet.offsets), ip.offset + ip.header_bytes);
    let [first_word, second_word] = [
        offset_of!(PacketHeader, src_port),
        offset_of!(PacketHeader, payload_prefix),
    ]
    .map(|offset| packet.cast_at::<u64>(offset));
    let (ports, tcp) = (
        frame.get_field::<Ports>(offset),
        frame.get_field::<TcpHeader>(offset),
    );
    let get_first_word = || {
        (at!(ports.destination).load_big_endian() << 16 | at!(ports.source).load_big_endian())
            + (RESULT << 32)
    };
    let get_second_word = |number: u8| {
        let constant = u32::from_le_bytes([number, 0, 0, ip.attributes]);
        ip.ttl << 8 | constant
    };
    code.jump_if(
        RESULT.is_above(MAX_FRAME_OFFSET as usize - ip.offset),
        is_other,
    );
    code.set(at!(packet.link_bytes), ip.offset);
    code.set(
        offsets.cast::<u64>(),
        (offset as u64) << 32 | ip.offset as u64,
    );
    code.set(at!(offsets.end), RESULT + ip.offset);
    code.run_rarely_if(
        (frame.end - frame.start).is_below(at!(offsets.end)),
        |code| {
            code.set(at!(offsets.end), frame.end - frame.start);
        },
    );
    // It takes the offset of the payload in `RESULT`. Payloads of 1 to 3 bytes are rare.
    let store_second_word = |code: &mut Code, upper_half: Expression| {
        code.set(at!(offsets.payload), RESULT);
        code.run_block(|code, has_prefix| {
            code.run_if(
                RESULT.equals(at!(packet.header.length) + ip.offset),
                |code| {
                    code.set(RESULT, 0);
                    code.jump(has_prefix);
                },
            );
            code.jump_if((RESULT + 4).is_above(at!(offsets.end)), is_other);
            code.add(RESULT, frame.start);
            code.jump_if((RESULT + 4).is_above(frame.end), is_other);
            code.set(RESULT, RESULT.dereference::<u32>().load_big_endian());
        });
        code.set(second_word, upper_half << 32 | RESULT);
    };
    code.run_block(|code, done| {
        code.run_if(ip.protocol.equals(protocol::UDP), |code| {
            code.set(first_word, get_first_word());
            code.set(RESULT, offset + UDP_HEADER_BYTES);
            store_second_word(code, get_second_word(protocol::UDP));
            code.jump(done);
        });
        code.jump_if(!ip.protocol.equals(protocol::TCP), is_other);
        frame.require_bytes(code, offset + TCP_HEADER_BYTES, is_other);
        code.set(
            first_word,
            get_first_word() | at!(tcp.window).load_big_endian() << 48,
        );
        code.set(at!(packet.sequence), at!(tcp.sequence).load_big_endian());
        code.set(
            at!(packet.acknowledgment),
            at!(tcp.acknowledgment).load_big_endian(),
        );
        code.set(RESULT, at!(tcp.data_offset) >> 2 & 0x3c);
        code.jump_if(RESULT.is_below(TCP_HEADER_BYTES), is_other);
        code.add(RESULT, offset);
        store_second_word(code, get_second_word(protocol::TCP) | at!(tcp.flags) << 16);
    });
}
