//! Scores samples and keeps dense ones, as `flooddrop_core::onset` does for the other data planes.

use std::mem::offset_of;

use flooddrop_core::onset::{
    BASE_ALARM_SCORE, DENSE_SAMPLE_CAPACITY, INDEX_BITS, IPV4_NETWORK_SHIFTS, IPV6_NETWORK_SHIFTS,
    KIND_ATTRIBUTES, KIND_FIELD_BITS, LATCH_BIT, MIN_CLIENT_PORT,
};
use flooddrop_core::{Connection, PacketHeader};

use super::accounting::NO_WAKEUP;
use super::{Code, Packet, split_address};
use crate::assembler::{Expression, Helper, Memory, Operand, RESULT, Register, arguments, at};
use crate::layout::{DenseRecord, MapIndex, OnsetCell, OnsetHeader, OnsetMap};

/// `BPF_RB_FORCE_WAKEUP`.
const FORCE_WAKEUP: u32 = 2;

/// Points `register` to the `T` at `offset` in the onset map. The verifier must know a bound for `offset`.
fn locate_in_map<T>(code: &mut Code, register: Register, offset: impl Operand) -> Memory<T> {
    code.set(
        register,
        offset.into() + Expression::MapValue(MapIndex::Onset as u8),
    );
    register.dereference()
}

/// Scores the sample of a packet that no rule matches, and returns the flags to submit it with.
pub(super) fn score_sample(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [kind, value, flags] = code.allocate_registers();
    let header = at!(packet.header);
    code.set(kind, at!(header.src_port));
    code.clamp(kind, MIN_CLIENT_PORT);
    code.set(value, at!(header.dst_port));
    code.clamp(value, MIN_CLIENT_PORT);
    let attributes = (at!(header.attributes) & KIND_ATTRIBUTES) << 1;
    for field in [
        value.into(),
        at!(header.protocol).into(),
        at!(header.tcp_flags).into(),
        attributes,
    ] {
        code.set(kind, kind << KIND_FIELD_BITS | field);
    }
    let established =
        (Connection::Established as u8) << PacketHeader::CONNECTION_MASK.trailing_zeros();
    let is_established =
        (at!(header.attributes) & PacketHeader::CONNECTION_MASK).equals(established);
    code.set_if(is_established, kind, kind | 1);
    code.set(kind, kind << 3);
    code.set(flags, 0);
    let mut feature = 0;
    let mut score_feature = |code: &mut Code, kind: Expression| {
        code.call(update_cell, arguments![value, kind | feature]);
        code.set(flags, flags | RESULT);
        feature += 1;
    };
    let [high, low] = split_address(at!(header.dst_addr));
    let select_network = |code: &mut Code, index: usize| {
        code.set(value, high >> IPV4_NETWORK_SHIFTS[index]);
        code.set_if(packet.is_ipv6(), value, high >> IPV6_NETWORK_SHIFTS[index]);
    };
    let table = locate_in_map::<OnsetHeader>(code, RESULT, 0);
    code.add(at!(table.sample_index), 1);
    code.set(value, low * at!(table.multiplier) + high);
    score_feature(code, kind.into());
    select_network(code, 0);
    score_feature(code, kind.into());
    code.set(value, at!(header.length));
    score_feature(code, kind.into());
    code.set(value, at!(header.ttl));
    score_feature(code, kind.into());
    select_network(code, 1);
    score_feature(code, 0.into());
    code.return_if(flags.is_zero(), NO_WAKEUP);
    let table = locate_in_map::<OnsetHeader>(code, RESULT, 0);
    code.set(at!(table.has_alarm), 1);
    FORCE_WAKEUP.into()
}

/// Adds an occurrence to the cell of `value` and `kind`, and returns whether that raises an alarm.
/// Processors may race for a cell, which loses an occurrence.
fn update_cell(code: &mut Code, value: Register, kind: Register) -> Expression {
    let [table, score] = code.allocate_registers();
    let table = locate_in_map::<OnsetHeader>(code, table, 0);
    let multiplier = at!(table.multiplier);
    let index = ((value * multiplier + kind) * multiplier) >> (64 - INDEX_BITS);
    let offset = (index << size_of::<OnsetCell>().ilog2()) + offset_of!(OnsetMap, cells);
    let cell = locate_in_map::<OnsetCell>(code, value, offset);
    let (gap, latch) = (kind, RESULT);
    code.set(score, at!(table.sample_index));
    code.set(gap, (score - at!(cell.last_sample_index)) & u16::MAX);
    code.set(at!(cell.last_sample_index), score);
    code.set(score, at!(cell.score));
    code.set(latch, score & LATCH_BIT);
    code.set(score, (score & (LATCH_BIT - 1)) - gap);
    code.run_if(score.is_signed_below(1), |code| {
        code.set(score, 0);
        code.set(latch, 0);
    });
    code.add(score, at!(cell.gain));
    code.run_if(
        latch.is_zero().and(score.is_below(at!(table.alarm_score))),
        |code| {
            code.set(at!(cell.score), score);
            code.return_value(0);
        },
    );
    code.clamp(score, BASE_ALARM_SCORE);
    code.set(at!(cell.score), score | LATCH_BIT);
    latch ^ LATCH_BIT
}

/// Writes `packet` over the oldest dense sample.
pub(super) fn store_dense_sample(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [index] = code.allocate_registers();
    let table = locate_in_map::<OnsetHeader>(code, RESULT, 0);
    code.set(index, 1);
    code.fetch_and_add(at!(table.dense_count), index);
    let offset = ((index & (DENSE_SAMPLE_CAPACITY - 1)) << size_of::<DenseRecord>().ilog2())
        + offset_of!(OnsetMap, dense_records);
    let record = locate_in_map::<DenseRecord>(code, index, offset);
    code.set(at!(record.time_ns), 0);
    code.copy_memory(at!(record.header), at!(packet.header));
    code.set(at!(record.is_unserved), at!(packet.is_unserved));
    code.set(at!(record.queue_index), at!(packet.queue_index));
    code.set(at!(record.interface_index), at!(packet.interface_index));
    let now_ns = code.call_helper(Helper::KtimeGetNs, &[]);
    code.set(at!(record.time_ns), now_ns);
    0.into()
}
