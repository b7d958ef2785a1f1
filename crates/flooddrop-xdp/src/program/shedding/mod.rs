//! Sheds the excess of an overloaded receive queue, so that the queue keeps room for the other packets.
//!
//! Each packet that passes adds its cost to a virtual backlog, which falls with time. A packet without
//! a flow is shed if that backlog exceeds its allowance, which is lowest for the heaviest class.

mod class;

use std::mem::offset_of;

use flooddrop_filter::export::VACANT_RANK;

pub(super) use self::class::hash_class;
use super::accounting::RECEIVE_QUEUE_OFFSETS;
use super::ingress::{is_version_stale, locate_header};
use super::overload::{CHECK_INTERVAL, COST_SHIFT, check_queue, continue_busy_period};
use super::served_sources::find_served_source;
use super::{Code, Context, Packet, XDP_DROP, XDP_PASS};
use crate::assembler::{
    Expression, Helper, Label, Memory, Operand, RESULT, Register, arguments, at,
};
use crate::layout::{MapIndex, Statistics};
use crate::shedding::{
    QUEUE_STATE_COUNT, QUEUES_PER_INTERFACE, QueueState, SHARE_COUNT, ShareRecord, Shedder,
    SheddingMap,
};

/// After a packet of a queue that sheds, its processor looks at the queues of this many further packets.
const ATTENTION_PACKET_COUNT: u32 = 1024;

/// The backlog, in packets, up to which any packet passes: two batches of the kernel's receive path.
const MIN_ALLOWANCE: u32 = 16;
/// What the lightest class gets in addition, and what a served source does.
const CLASS_ALLOWANCE: u32 = 128;
const SOURCE_ALLOWANCE: u32 = 64;
/// Established flows can keep every other packet out, but only while they fill the queue.
const MAX_BACKLOG: u32 = 256;

/// The fixed-point 1 of a [`ShareRecord`].
const FULL_SHARE: u32 = 1 << 15;
/// The base-2 logarithms of the packets that a share averages. A new class must be found heavy before
/// it fills the queue, and a client's burst must not look like a flood.
const CLASS_WINDOW_SHIFT: u32 = 6;
const SOURCE_WINDOW_SHIFT: u32 = 10;
/// A served source with more of the packets is a bot, or is being spoofed.
const MAX_SOURCE_SHARE: u32 = FULL_SHARE / 64;

/// One passed packet in this many checks whether the queue has been empty.
const STREAK_CHECK_INTERVAL: u32 = 8;
/// After this many packets without idle time, each counts twice, so that the queue drains.
const MAX_STREAK_LENGTH: u32 = 24;
/// Each time that this many have passed without idle time, the cost rises by an eighth.
const COSTLY_STREAK_LENGTH: u32 = 64;
/// The Nth overloaded interval since then lowers the cost by N of these parts. So it rarely falls too
/// low, and one that was measured during a stall is corrected within 0.4 s.
const COST_DECAY_DIVISOR: u32 = 2048;
const MAX_COST_DECAY: u32 = 128;

/// An interval lasts for at least this time and this many packets.
const INTERVAL_NS: u32 = 4_000_000;
const INTERVAL_PACKET_COUNT: u32 = 256;
/// An overloaded interval extends shedding by this many times its duration, so that a pulse of 50 ms
/// covers the next one, and the queue's initial backlog covers little.
const HOLD_FACTOR: u32 = 20;
const MAX_HOLD_NS: u32 = 1_000_000_000;

/// Changes `action` to a drop if the packet is shed, and then makes it match no rule.
pub(super) fn shed_excess(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    statistics: Memory<Statistics>,
    [rank, action]: [Register; 2],
) {
    let is_skipped = at!(statistics.totals.passed.packets)
        .has_any_bit(CHECK_INTERVAL - 1)
        .and(at!(statistics.attention_count).is_zero());
    code.run_rarely_if(action.equals(XDP_PASS).and(!is_skipped), |code| {
        let is_shed = code.call(
            control_queue,
            arguments![context, packet, statistics.get_address()],
        );
        code.run_if(!is_shed.is_zero(), |code| {
            code.set(action, XDP_DROP);
            code.set(rank, VACANT_RANK);
            code.set(at!(packet.generation), 0);
            code.add(at!(statistics.shed_packet_count), 1);
        });
    });
}

/// Returns whether the packet is shed. Its common paths have no further call, as those of the filter have none.
fn control_queue(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    statistics: Memory<Statistics>,
) -> Expression {
    let [address] = code.allocate_registers();
    let [interface_index, queue_index] = RECEIVE_QUEUE_OFFSETS.map(|at| context.get_field(at));
    let index = (interface_index * QUEUES_PER_INTERFACE + queue_index) & (QUEUE_STATE_COUNT - 1);
    let offset = index * size_of::<QueueState>() + offset_of!(SheddingMap, queues);
    code.set(
        address,
        offset + Expression::MapValue(MapIndex::Shedding as u8),
    );
    let (queue, attention_count) = (
        address.dereference::<QueueState>(),
        at!(statistics.attention_count),
    );
    code.run_if(!at!(queue.shedder.end_ns).is_zero(), |code| {
        code.set(attention_count, ATTENTION_PACKET_COUNT);
        shed_packet(code, context, packet, queue, statistics.get_register());
    });
    code.set_if(
        !attention_count.is_zero(),
        attention_count,
        attention_count - 1,
    );
    code.run_if(
        !at!(statistics.totals.passed.packets).has_any_bit(CHECK_INTERVAL - 1),
        |code| {
            code.call(check_queue, arguments![context, packet, address]);
        },
    );
    0.into()
}

/// Starts to shed for two intervals. Only then does the offered rate show, which decides whether it continues.
pub(super) fn start_shedding(
    code: &mut Code,
    shedder: Memory<Shedder>,
    measured_cost: Memory<u64>,
    now_ns: Register,
) {
    let batch_count = (2 * INTERVAL_PACKET_COUNT) >> COST_SHIFT;
    code.set(
        at!(shedder.end_ns),
        now_ns + 2 * INTERVAL_NS + measured_cost * batch_count,
    );
    code.set(at!(shedder.measured_cost), measured_cost);
    code.set(at!(shedder.cost), get_initial_cost(shedder));
    code.set(at!(shedder.backlog), 0);
    code.set(at!(shedder.decay_interval_count), 0);
    code.set(at!(shedder.streak_length), MAX_STREAK_LENGTH);
    start_interval(code, shedder, now_ns);
}

/// It leaves a ninth of the processor for shedding.
fn get_initial_cost(shedder: Memory<Shedder>) -> Expression {
    at!(shedder.measured_cost) + (at!(shedder.measured_cost) >> 3)
}

fn start_interval(code: &mut Code, shedder: Memory<Shedder>, now_ns: Register) {
    code.set(at!(shedder.interval_start_ns), now_ns);
    code.set(at!(shedder.offered_count), 0);
    code.set(at!(shedder.sheddable_count), 0);
}

/// Extends shedding if the interval was offered 1.5 times the capacity, mostly in packets that can be shed.
fn finish_interval(code: &mut Code, shedder: Memory<Shedder>, now_ns: Register) -> Expression {
    let [duration_ns] = code.allocate_registers();
    let (cost, measured_cost, end_ns) = (
        at!(shedder.cost),
        at!(shedder.measured_cost),
        at!(shedder.end_ns),
    );
    let (offered_count, work_ns) = (at!(shedder.offered_count), RESULT);
    code.set(duration_ns, now_ns - at!(shedder.interval_start_ns));
    code.set(work_ns, cost);
    code.clamp(work_ns, measured_cost);
    code.set(work_ns, (work_ns * offered_count) >> COST_SHIFT);
    code.run_with_fallback(
        |code, is_not_overloaded| {
            code.jump_if(
                work_ns
                    .is_below(duration_ns + (duration_ns >> 1))
                    .or((at!(shedder.sheddable_count) * 2).is_below(offered_count)),
                is_not_overloaded,
            );
            code.add(end_ns, duration_ns * HOLD_FACTOR);
            code.clamp(end_ns, now_ns + MAX_HOLD_NS);
            let decay = at!(shedder.decay_interval_count);
            code.add(decay, 1);
            code.clamp(decay, MAX_COST_DECAY);
            code.set_if(
                cost.is_above(measured_cost >> 2),
                cost,
                cost - cost / COST_DECAY_DIVISOR * decay,
            );
        },
        |code| code.clamp(cost, get_initial_cost(shedder)),
    );
    start_interval(code, shedder, now_ns);
    0.into()
}

/// Ends the function with whether the packet of a queue that sheds is shed. It overwrites `now_ns`
/// and the register of `context`.
fn shed_packet(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    queue: Memory<QueueState>,
    now_ns: Register,
) {
    let shedder = at!(queue.shedder);
    let (backlog, streak_length) = (at!(shedder.backlog), at!(shedder.streak_length));
    // No thread tells of idle time while interrupts poll, but a packet that the model does not wait for does.
    let end_streak =
        |code: &mut Code| code.set_if(at!(queue.busy.thread).is_zero(), streak_length, 0);
    code.call_helper(Helper::KtimeGetNs, &[]);
    code.set(now_ns, RESULT);
    code.run_rarely_if(now_ns.is_above(at!(shedder.end_ns)), |code| {
        code.set(at!(shedder.end_ns), 0);
        code.set(at!(queue.counted_at_ns), now_ns);
        code.return_value(0);
    });
    code.add(at!(shedder.offered_count), 1);
    code.run_rarely_if(
        (now_ns - at!(shedder.interval_start_ns))
            .is_above(INTERVAL_NS)
            .and(at!(shedder.offered_count).is_above(INTERVAL_PACKET_COUNT)),
        |code| {
            code.call(finish_interval, arguments![shedder.get_address(), now_ns]);
        },
    );
    code.set(RESULT, now_ns - at!(shedder.updated_at_ns));
    code.clamp(RESULT, MAX_HOLD_NS);
    code.set(at!(shedder.updated_at_ns), now_ns);
    code.set(backlog, backlog - (RESULT << COST_SHIFT));
    code.run_if(backlog.is_signed_below(0), |code| {
        code.set(backlog, 0);
        end_streak(code);
    });
    code.run_block(|code, is_passed| {
        let hash = now_ns;
        hash_class(code, context, packet, hash, is_passed);
        code.add(at!(shedder.sheddable_count), 1);
        code.add(at!(shedder.packet_index), 1);
        check_allowance(code, packet, queue, [hash, context.0], is_passed);
        let header = locate_header(code, RESULT);
        code.jump_if(
            at!(shedder.updated_at_ns)
                .is_above(at!(header.lease_end_ns))
                .or(is_version_stale(header, packet)),
            is_passed,
        );
        end_streak(code);
        code.return_value(1);
    });
    code.set(now_ns, at!(shedder.updated_at_ns));
    charge_packet(code, queue, now_ns);
    code.return_value(0);
}

/// Adds a packet that passes to the backlog, and corrects the model if the queue does not drain.
fn charge_packet(code: &mut Code, queue: Memory<QueueState>, now_ns: Register) {
    let shedder = at!(queue.shedder);
    let (backlog, cost, streak_length) = (
        at!(shedder.backlog),
        at!(shedder.cost),
        at!(shedder.streak_length),
    );
    code.add(streak_length, 1);
    code.run_if(
        !streak_length.has_any_bit(STREAK_CHECK_INTERVAL - 1),
        |code| {
            let is_busy = code.call(
                continue_busy_period,
                arguments![queue.get_address(), now_ns],
            );
            code.run_if(
                is_busy.is_zero().and(!at!(queue.busy.thread).is_zero()),
                |code| {
                    code.set(streak_length, 0);
                },
            );
        },
    );
    code.add(backlog, cost);
    code.run_if(streak_length.is_above(MAX_STREAK_LENGTH), |code| {
        code.add(backlog, cost);
        code.run_if(
            !streak_length.has_any_bit(COSTLY_STREAK_LENGTH - 1),
            |code| {
                code.add(cost, cost >> 3);
                code.set(at!(shedder.decay_interval_count), 0);
                code.clamp(cost, at!(shedder.measured_cost) * 2);
            },
        );
    });
    code.clamp(backlog, cost * MAX_BACKLOG);
}

/// Counts the packet in the record for `hash`, of the `table` that the queue has. It leaves the share
/// of the earlier packets in [`RESULT`].
fn update_share(
    code: &mut Code,
    queue: Memory<QueueState>,
    table: Memory<[ShareRecord; SHARE_COUNT]>,
    window_shift: u32,
    [hash, address]: [Register; 2],
) {
    let offset = (hash >> 32 & (SHARE_COUNT - 1)) * size_of::<ShareRecord>();
    code.set(address, offset + table.get_address());
    let (record, packet_index) = (
        address.dereference::<ShareRecord>(),
        at!(queue.shedder.packet_index),
    );
    let share = at!(record.share);
    code.set(RESULT, (packet_index - at!(record.packet_index)) & u16::MAX);
    code.clamp(RESULT, 1 << window_shift);
    code.set(RESULT, share - ((share * RESULT) >> window_shift));
    code.clamp(RESULT, FULL_SHARE);
    code.set(share, RESULT + (FULL_SHARE >> window_shift));
    code.set(at!(record.packet_index), packet_index);
}

/// Jumps to `is_passed` unless the backlog is too long for the packet's source and its class, whose
/// hash is in the first of `registers`.
fn check_allowance(
    code: &mut Code,
    packet: Memory<Packet>,
    queue: Memory<QueueState>,
    registers @ [hash, scratch]: [Register; 2],
    is_passed: Label,
) {
    let is_allowed = |extra: u32| {
        !at!(queue.shedder.backlog).is_above((scratch + extra) * at!(queue.shedder.cost))
    };
    update_share(
        code,
        queue,
        at!(queue.classes),
        CLASS_WINDOW_SHIFT,
        registers,
    );
    let lost_allowance = RESULT >> (FULL_SHARE / CLASS_ALLOWANCE).ilog2();
    code.set(
        scratch,
        Expression::from(MIN_ALLOWANCE + CLASS_ALLOWANCE) - lost_allowance,
    );
    code.jump_if(is_allowed(0), is_passed);
    code.run_block(|code, is_shed| {
        code.jump_if(!is_allowed(SOURCE_ALLOWANCE), is_shed);
        find_served_source(code, packet, [hash, scratch], is_shed);
        update_share(
            code,
            queue,
            at!(queue.sources),
            SOURCE_WINDOW_SHIFT,
            registers,
        );
        code.jump_if(!RESULT.is_above(MAX_SOURCE_SHARE), is_passed);
    });
}
