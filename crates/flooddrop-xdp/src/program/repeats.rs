//! The budgets from which a rule passes a few packets, and the choice of those packets.
//!
//! Real clients repeat their packets and most floods do not, so a budget goes to repeated packets.

use flooddrop_filter::export::ACK_PASS_INTERVAL;

use super::accounting::NO_WAKEUP;
use super::flow_table::FingerprintBucket;
use super::ingress::locate_header;
use super::{Code, Packet, locate_in_connections};
use crate::assembler::{
    Expression, Helper, Label, Memory, Operand, RESULT, Register, arguments, at,
};
use crate::fast_path::repeats::{BATCH_LENGTH, MARK_COUNT, RefusalBatch, RepeatMap};
use crate::layout::{Budget, ConnectionHeader, FingerprintSet, MapIndex, Statistics, TICK_SHIFT};

const MAX_BUDGET: u32 = 10_000;
/// 2^64 divided by the golden ratio. It spreads a port over all bits of a hash.
const PORT_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Points `register` to the map of `budget`, and returns its balance.
pub(super) fn locate_balance(code: &mut Code, budget: Budget, register: Register) -> Memory<u64> {
    if matches!(budget, Budget::LongLivedFlow) {
        let header = locate_header(code, register);
        at!(header.long_lived_budget)
    } else {
        let header = locate_in_connections::<ConnectionHeader>(code, register, 0);
        at!(header.budgets[budget as usize])
    }
}

/// Adds one packet to `budget` in each [`ACK_PASS_INTERVAL`] calls.
pub(super) fn accrue_budget(code: &mut Code, budget: Budget, statistics: Memory<Statistics>) {
    let count = at!(statistics.budget_request_counts[budget as usize]);
    code.add(count, 1);
    code.run_rarely_if(!count.has_any_bit(ACK_PASS_INTERVAL - 1), |code| {
        let balance = locate_balance(code, budget, RESULT);
        code.run_if(balance.is_signed_below(MAX_BUDGET), |code| {
            code.add_atomically(balance, 1);
        });
    });
}

/// Jumps to `is_passed` if a packet with the same `flow_hash` was refused recently, and `budget` is
/// not used up. It overwrites `scratch`.
pub(super) fn pass_if_repeated(
    code: &mut Code,
    packet: Memory<Packet>,
    statistics: Memory<Statistics>,
    budget: Budget,
    scratch: Register,
    is_passed: Label,
) {
    accrue_budget(code, budget, statistics);
    code.run_block(|code, is_refused| {
        code.set(scratch, Expression::MapValue(MapIndex::Repeats as u8));
        let logging_until_ns = scratch.dereference::<u64>();
        const { assert!(std::mem::offset_of!(RepeatMap, logging_until_ns) == 0) };
        code.run_rarely_if(!at!(packet.time_ns).is_below(logging_until_ns), |code| {
            let is_repeated = match budget {
                Budget::RetransmittedSyn => code.call(find_refused_syn, arguments![packet]),
                _ => code.call(find_refused_ack, arguments![packet]),
            };
            code.jump_if(is_repeated.is_zero(), is_refused);
            code.jump(is_passed);
        });
        if matches!(budget, Budget::RetransmittedSyn) {
            // A challenge's hash lacks the source port. Without it, 1% of a flood with random sources
            // and one sequence number would repeat by chance, and overwrite the clients' marks.
            code.add(
                at!(packet.flow_hash),
                at!(packet.header.src_port) * PORT_MULTIPLIER,
            );
        }
        code.add(scratch, (at!(packet.flow_hash) & (MARK_COUNT - 1)) << 2);
        let mark = (scratch.dereference::<[u32; 32]>())
            .cast_at::<u32>(std::mem::offset_of!(RepeatMap, marks));
        code.run_rarely_if(mark.equals(at!(packet.flow_hash) >> 32), |code| {
            let balance = locate_balance(code, budget, RESULT);
            code.run_if(!balance.is_signed_below(1), |code| {
                code.add_atomically(balance, -1);
                code.set(mark, 0);
                code.jump(is_passed);
            });
        });
        log_refusal(code, packet, statistics, scratch);
    });
}

/// Appends the packet's hash to this processor's batch, which is submitted once it is full or a tick
/// has ended. So a processor that the flood does not reach submits each packet at once.
fn log_refusal(
    code: &mut Code,
    packet: Memory<Packet>,
    statistics: Memory<Statistics>,
    length: Register,
) {
    let (batch, tick) = (at!(statistics.refusals), at!(statistics.refusal_tick));
    code.set(length, at!(batch.length));
    code.run_rarely_if(!length.is_below(BATCH_LENGTH), |code| code.set(length, 0));
    code.set(RESULT, (length << 3) + statistics.get_address());
    let entry = RESULT.dereference::<Statistics>();
    code.set(at!(entry.refusals.hashes[0]), at!(packet.flow_hash));
    code.add(length, 1);
    code.set(at!(batch.length), length);
    let get_tick = || at!(packet.time_ns) >> TICK_SHIFT;
    code.run_rarely_if(
        length.equals(BATCH_LENGTH).or(!get_tick().equals(tick)),
        |code| {
            let (address, byte_count) = (batch.get_address(), size_of::<RefusalBatch>());
            code.call_helper(
                Helper::RingbufOutput,
                arguments![MapIndex::RefusalLog, address, byte_count, NO_WAKEUP],
            );
            code.set(at!(batch.length), 0);
            code.set(tick, get_tick());
        },
    );
}

fn find_refused_syn(code: &mut Code, packet: Memory<Packet>) -> Expression {
    find_refusal(code, packet, Budget::RetransmittedSyn, at!(packet.sequence))
}

fn find_refused_ack(code: &mut Code, packet: Memory<Packet>) -> Expression {
    find_refusal(code, packet, Budget::ConnectionlessAck, 0)
}

/// Returns whether the packet passes, by the fingerprints in the flow table. A small flood uses them.
fn find_refusal(
    code: &mut Code,
    packet: Memory<Packet>,
    budget: Budget,
    salt: impl Operand,
) -> Expression {
    let [header, value] = code.allocate_registers();
    let balance = locate_balance(code, budget, header);
    let bucket = FingerprintBucket::locate(code, FingerprintSet::Refusals, packet, salt, value);
    code.run_block(|code, is_repeated| {
        code.run_if(!balance.is_signed_below(1), |code| {
            bucket.find_fingerprint(code, true, is_repeated);
        });
        bucket.insert_fingerprint(code);
        code.return_value(0);
    });
    code.add_atomically(balance, -1);
    1.into()
}
