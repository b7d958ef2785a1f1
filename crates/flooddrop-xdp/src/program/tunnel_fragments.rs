//! Drops the later fragments of a tunnel packet whose first fragment was dropped. They would fill
//! the host's reassembly memory, and no other fragmented packet would arrive.
//!
//! Each processor has its own table, because a network card selects a fragment's queue by its addresses.

use std::mem::offset_of;

use super::flow_table::hash_endpoints;
use super::{Code, Packet, XDP_PASS, read_ticks, update_statistics};
use crate::assembler::{Expression, Memory, Operand, RESULT, Register, at};
use crate::layout::{DROPPED_DATAGRAM_COUNT, Statistics};

/// Sets `packet.datagram_hash`.
pub(super) fn hash_datagram(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [hash] = code.allocate_registers();
    // In IPv6, the fragments of one datagram can differ in their protocol.
    hash_endpoints(code, packet, 0, at!(packet.fragment_id), hash);
    code.set(at!(packet.datagram_hash), hash);
    0.into()
}

/// Runs `body` on the datagram's entry, and on a register with its hash plus the current tick.
fn update_entry(
    code: &mut Code,
    packet: Memory<Packet>,
    body: impl FnOnce(&mut Code, Memory<u64>, Register),
) {
    let ([value], hash) = (code.allocate_registers(), at!(packet.datagram_hash));
    read_ticks(code, value);
    code.add(value, hash);
    update_statistics(code, packet, |code, statistics| {
        code.add(
            RESULT,
            hash & ((DROPPED_DATAGRAM_COUNT - 1) * size_of::<u64>()),
        );
        body(
            code,
            statistics.cast_at(offset_of!(Statistics, dropped_datagrams)),
            value,
        );
    });
}

/// Records the action for a first fragment.
pub(super) fn record_first_fragment(code: &mut Code, packet: Memory<Packet>) -> Expression {
    update_entry(code, packet, |code, entry, value| {
        code.set_if(at!(packet.action).equals(XDP_PASS), value, 0);
        code.set(entry, value);
    });
    0.into()
}

/// Returns whether the first fragment of the datagram was dropped in this tick or the previous one.
pub(super) fn is_datagram_dropped(code: &mut Code, packet: Memory<Packet>) -> Expression {
    update_entry(code, packet, |code, entry, value| {
        code.return_if((value - entry).is_below(2), 1);
    });
    0.into()
}
