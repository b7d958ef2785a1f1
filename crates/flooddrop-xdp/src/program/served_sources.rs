//! Remembers the addresses that the host has recently served. Spoofed packets cannot add one at once.

use std::mem::offset_of;

use super::flow_table::mix_words;
use super::{Code, Packet, read_ticks, split_address};
use crate::assembler::{Expression, Label, Memory, Operand, RESULT, Register, at};
use crate::layout::{MapIndex, convert_to_ticks};
use crate::shedding::{SOURCE_SET_COUNT, SheddingMap};

/// An entry's time counts units of four ticks, which are 268 ms, and wraps after 4.9 hours.
const TIME_SHIFT: u32 = 2;
const RETENTION_UNITS: u64 = convert_to_ticks(600_000) >> TIME_SHIFT;
const SERVED: usize = offset_of!(SheddingMap, served_sources);
const ANSWERED: usize = offset_of!(SheddingMap, answered_sources);

/// Sets `hash` for the packet's IPv4 source, or the /64 of its IPv6 source.
fn hash_source(code: &mut Code, packet: Memory<Packet>, hash: Register) {
    code.set(hash, 0);
    mix_words(code, hash, [split_address(at!(packet.header.src_addr))[0]]);
}

/// Sets `entry` to the entry for `hash` at the current time.
fn build_entry(code: &mut Code, hash: Register, entry: Register) {
    read_ticks(code, entry);
    code.set(
        entry,
        (hash >> 48 | 1) << 16 | entry >> TIME_SHIFT & u16::MAX,
    );
}

fn locate_set(code: &mut Code, table_offset: usize, hash: Register) -> Memory<[u32; 2]> {
    let offset = ((hash & (SOURCE_SET_COUNT - 1)) << 3) + table_offset;
    code.set(
        RESULT,
        offset + Expression::MapValue(MapIndex::Shedding as u8),
    );
    RESULT.dereference()
}

/// Sets [`RESULT`] to the age of the source's entry in a table, or jumps to `is_absent`.
fn find_age(code: &mut Code, table_offset: usize, [hash, entry]: [Register; 2], is_absent: Label) {
    let set = locate_set(code, table_offset, hash);
    code.run_block(|code, is_found| {
        for stored in [at!(set[0]), at!(set[1])] {
            code.run_if(((stored ^ entry) >> 16).is_zero(), |code| {
                code.set(RESULT, (entry - stored) & u16::MAX);
                code.jump(is_found);
            });
        }
        code.jump(is_absent);
    });
    code.jump_if(RESULT.is_above(RETENTION_UNITS), is_absent);
}

fn insert_entry(code: &mut Code, table_offset: usize, [hash, entry]: [Register; 2]) {
    let set = locate_set(code, table_offset, hash);
    let (newer, older) = (at!(set[0]), at!(set[1]));
    code.set_if(!((newer ^ entry) >> 16).is_zero(), older, newer);
    code.set_if(!newer.equals(entry), newer, entry);
}

/// Sets `hash` for the packet's source, and jumps to `is_absent` unless that has been served.
pub(super) fn find_served_source(
    code: &mut Code,
    packet: Memory<Packet>,
    [hash, entry]: [Register; 2],
    is_absent: Label,
) {
    hash_source(code, packet, hash);
    build_entry(code, hash, entry);
    find_age(code, SERVED, [hash, entry], is_absent);
}

/// Records the peer of a TCP flow that has become open, or of the first reply on a UDP flow. A
/// server answers spoofed datagrams too, so such a peer counts from its second reply, 0.3 to 0.5 s later.
pub(super) fn record_served_source(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let registers @ [hash, entry] = code.allocate_registers();
    hash_source(code, packet, hash);
    build_entry(code, hash, entry);
    code.run_if(packet.is_udp(), |code| {
        code.run_with_fallback(
            |code, is_absent| {
                find_age(code, ANSWERED, registers, is_absent);
                code.return_if(RESULT.is_below(2), 0);
            },
            |code| {
                insert_entry(code, ANSWERED, registers);
                code.return_value(0);
            },
        );
    });
    insert_entry(code, SERVED, registers);
    0.into()
}
