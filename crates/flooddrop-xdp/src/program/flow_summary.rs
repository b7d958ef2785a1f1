//! Reads and writes the Bloom filters of `fast_path::flow_summary`, for the hash in `packet.flow_hash`.

use flooddrop_core::tcp_flags;

use super::flow_table::hash_flow;
use super::{Code, Packet};
use crate::assembler::{Expression, Label, Memory, Operand, RESULT, Register, SPARE, at};
use crate::fast_path::flow_summary::{
    BIT_SHIFTS, HANDSHAKE_TAG_BITS, HANDSHAKE_TAGS_OFFSET, SIDE_OFFSETS, SummaryHeader, SummarySet,
};
use crate::layout::{FLOW_SET_COUNT, MapIndex};

/// Returns the offset of the packet's word within a side.
fn get_word_offset(packet: Memory<Packet>, set: SummarySet) -> Expression {
    ((at!(packet.flow_hash) & (set.get_word_count() - 1)) << 2) + set.get_offset()
}

fn get_bit_index(packet: Memory<Packet>, shift: u32) -> Expression {
    at!(packet.flow_hash) >> shift & 31
}

/// Jumps to `may_be_present` unless `set` certainly lacks the hash. It overwrites `offset`.
pub(super) fn check_absence(
    code: &mut Code,
    packet: Memory<Packet>,
    set: SummarySet,
    offset: Register,
    may_be_present: Label,
) {
    let header = RESULT.dereference::<SummaryHeader>();
    check_side(
        code,
        packet,
        set,
        at!(header.complete_offset),
        offset,
        may_be_present,
    );
}

/// Like [`check_absence`] for a TCP flow, which then has no socket either. A SYN-ACK always needs the
/// lookup: its SYN can have left through an interface that the agent has not seen yet.
pub(super) fn check_socket_absence(
    code: &mut Code,
    packet: Memory<Packet>,
    offset: Register,
    may_be_present: Label,
) {
    let has_syn = at!(packet.header.tcp_flags).has_any_bit(tcp_flags::SYN);
    code.jump_if(has_syn, may_be_present);
    let header = RESULT.dereference::<SummaryHeader>();
    check_side(
        code,
        packet,
        SummarySet::TcpFlows,
        at!(header.socket_offset),
        offset,
        may_be_present,
    );
}

/// `side_offset` is a field of the [`SummaryHeader`] at [`RESULT`].
fn check_side(
    code: &mut Code,
    packet: Memory<Packet>,
    set: SummarySet,
    side_offset: Memory<u64>,
    offset: Register,
    may_be_present: Label,
) {
    code.set(RESULT, Expression::MapValue(MapIndex::Summary as u8));
    code.set(offset, side_offset);
    code.jump_if(
        offset.is_zero().or(offset.is_above(SIDE_OFFSETS[1])),
        may_be_present,
    );
    code.set(
        SPARE,
        (get_word_offset(packet, set) + offset + RESULT).load_integer::<u32>(),
    );
    // The agent clears a side only after it has selected the other one.
    code.jump_if(!offset.equals(side_offset), may_be_present);
    let [first, second, third] = BIT_SHIFTS.map(|shift| SPARE >> get_bit_index(packet, shift));
    code.jump_if((first & second & third).has_any_bit(1), may_be_present);
}

/// Adds the hash to `set` on both sides. It overwrites `bits`.
pub(super) fn insert_hash(
    code: &mut Code,
    packet: Memory<Packet>,
    set: SummarySet,
    bits: Register,
) {
    code.set(bits, 0);
    for shift in BIT_SHIFTS {
        code.set(
            bits,
            bits | Expression::from(1) << get_bit_index(packet, shift),
        );
    }
    for side_offset in SIDE_OFFSETS {
        let offset = get_word_offset(packet, set) + side_offset;
        code.set(
            RESULT,
            offset + Expression::MapValue(MapIndex::Summary as u8),
        );
        let word = RESULT.dereference::<u32>();
        code.run_if(!(word & bits).equals(bits), |code| {
            code.or_atomically(word, bits);
        });
    }
}

/// Adds the flow of a handshake whose fingerprint is being recorded. It overwrites `scratch`.
pub(super) fn insert_handshake(code: &mut Code, packet: Memory<Packet>, scratch: Register) {
    insert_hash(code, packet, SummarySet::TcpFlows, scratch);
    let offset = ((at!(packet.flow_hash) & (FLOW_SET_COUNT - 1)) << 3) + HANDSHAKE_TAGS_OFFSET;
    code.set(
        RESULT,
        offset + Expression::MapValue(MapIndex::Summary as u8),
    );
    code.set(
        scratch,
        at!(packet.flow_hash) >> (u64::BITS - HANDSHAKE_TAG_BITS) | 1,
    );
    let tags = RESULT.dereference::<u64>();
    code.set(tags, tags << HANDSHAKE_TAG_BITS | scratch);
}

/// Adds the flow of a TCP or UDP packet. It overwrites `scratch`.
pub(super) fn insert_flow(code: &mut Code, packet: Memory<Packet>, scratch: Register) {
    code.run_block(|code, done| {
        code.run_if(packet.is_udp(), |code| {
            insert_hash(code, packet, SummarySet::UdpFlows, scratch);
            code.jump(done);
        });
        insert_hash(code, packet, SummarySet::TcpFlows, scratch);
    });
}

/// Adds the flow of a SYN or SYN-ACK that the egress program does not see. A received one can create
/// a socket whose packets leave through another interface.
pub(super) fn record_syn(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [value] = code.allocate_registers();
    hash_flow(code, packet, value);
    insert_hash(code, packet, SummarySet::TcpFlows, value);
    0.into()
}
