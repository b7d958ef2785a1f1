//! Rate limits per source address, with the table and the algorithm of the in-memory filter.

use flooddrop_core::PacketHeader;
use flooddrop_filter::export::{
    BURST_TICKS, SOURCE_BUCKET_COUNT, SOURCE_BURST_PACKETS, SOURCES_PER_BUCKET,
    TICKS_PER_NANOSECOND, TICKS_PER_SECOND,
};

use super::ingress::locate_header;
use super::{Code, Packet, locate_in_arena, read_time_ns, split_address};
use crate::assembler::{Expression, Memory, Operand, RESULT, Register, SPARE, at};
use crate::layout::{RowRecord, SourceEntry};

/// Returns whether `packet` fits the limit of `pps` for its source, of the rule in `search.row`.
pub(super) fn admit_source(code: &mut Code, packet: Memory<Packet>, pps: Register) -> Expression {
    let [tag, address] = code.allocate_registers();
    let now = code.declare_local::<u64>();
    code.return_if(pps.is_zero(), 0);
    let cost = pps;
    code.set(cost, Expression::from(TICKS_PER_SECOND) / pps);
    let now_ns = read_time_ns(code, address);
    code.set(now, now_ns * TICKS_PER_NANOSECOND);
    hash_source(code, packet, tag);
    let header = locate_header(code, RESULT);
    let bucket_index = tag >> (u64::BITS - SOURCE_BUCKET_COUNT.ilog2());
    let offset =
        bucket_index * size_of::<[SourceEntry; SOURCES_PER_BUCKET]>() + at!(header.source_table);
    // The verifier must see that the atomic addition is aligned.
    let bucket = locate_in_arena::<[SourceEntry; SOURCES_PER_BUCKET]>(code, RESULT, offset & !7);
    let entry = address.dereference::<SourceEntry>();
    let weight = code.options.packet_weight;
    code.run_block(|code, is_found| {
        for index in 0..SOURCES_PER_BUCKET {
            code.set(address, at!(bucket[index]).get_address());
            code.jump_if(at!(entry.tag).equals(tag), is_found);
        }
        for index in 0..SOURCES_PER_BUCKET - 1 {
            let has_less_debt =
                at!(bucket[index].next_admission).is_below(at!(entry.next_admission));
            code.set_if(has_less_debt, address, at!(bucket[index]).get_address());
        }
        code.set(at!(entry.next_admission), cost * weight + now);
        code.set(at!(entry.tag), tag);
        code.return_value(1);
    });
    let (next_admission, burst) = (at!(entry.next_admission), SPARE);
    code.set(burst, cost * SOURCE_BURST_PACKETS);
    code.set_if(burst.is_below(BURST_TICKS), burst, BURST_TICKS);
    code.clamp(burst, TICKS_PER_SECOND);
    code.return_if((next_admission + cost).is_above(burst + now), 0);
    code.set_if(next_admission.is_below(now), next_admission, now);
    code.add_atomically(next_admission, cost * weight);
    1.into()
}

/// Sets `hash` from the rule and the source, with keys that a sender cannot know.
fn hash_source(code: &mut Code, packet: Memory<Packet>, hash: Register) {
    let row = locate_in_arena::<RowRecord>(code, RESULT, at!(packet.search.row));
    let [high, low] = split_address(at!(packet.header.src_addr));
    let family = at!(packet.header.attributes) & PacketHeader::IPV6;
    code.set(hash, rand::random::<u64>());
    for word in [at!(row.generation) << 8 | family, high.into(), low.into()] {
        code.set(hash, (hash ^ word) * (rand::random::<u64>() | 1));
        code.set(hash, hash ^ hash >> 32);
    }
    code.set(hash, hash * (rand::random::<u64>() | 1));
}
