//! Selects the `closed` packets that probe their port. Only a packet that passes can reveal a
//! service without a socket, such as a container that has started under the rule.

use std::mem::offset_of;

use flooddrop_core::Connection;

use super::flow_table::mix_words;
use super::{Code, Packet, split_address, update_statistics};
use crate::assembler::{Expression, Label, Memory, Operand, RESULT, arguments, at};
use crate::layout::{OPENING_BIT, PROBE_CANDIDATE_COUNT, RowRecord, Statistics};

/// The sender of one in this many packets becomes a candidate. It is a power of two.
const CANDIDATE_INTERVAL: u32 = 512;

/// If `row` matches the packet only as `closed`, and it is a probe, treats it as `new` and jumps to `is_probe`.
pub(super) fn probe_closed_port(
    code: &mut Code,
    packet: Memory<Packet>,
    row: Memory<RowRecord>,
    is_probe: Label,
) {
    let [new, closed] = [Connection::New, Connection::Closed].map(|state| 1_u8 << state as u8);
    let states = at!(packet.states);
    let spares_new = at!(row.excluded_states).has_any_bit(new);
    code.run_if(states.has_any_bit(closed).and(spares_new), |code| {
        let is_selected = code.call(select_probe, arguments![packet]);
        code.run_if(!is_selected.is_zero(), |code| {
            code.set(states, states & OPENING_BIT | new);
            code.jump(is_probe);
        });
    });
}

/// Returns whether this is a candidate's next packet to the same port. Clients send again, and
/// spoofed addresses do not.
fn select_probe(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [hash, count] = code.allocate_registers();
    code.set(hash, at!(packet.header.dst_port));
    mix_words(code, hash, split_address(at!(packet.header.src_addr)));
    update_statistics(code, packet, |code, statistics| {
        code.set(count, at!(statistics.closed_packet_count) + 1);
        code.set(at!(statistics.closed_packet_count), count);
        code.add(
            RESULT,
            hash & ((PROBE_CANDIDATE_COUNT - 1) * size_of::<u64>()),
        );
        let candidate = statistics.cast_at::<u64>(offset_of!(Statistics, probe_candidates));
        code.run_if(candidate.equals(hash), |code| {
            code.set(candidate, 0);
            code.return_value(1);
        });
        code.set_if(!count.has_any_bit(CANDIDATE_INTERVAL - 1), candidate, hash);
    });
    0.into()
}
