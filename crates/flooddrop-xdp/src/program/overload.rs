//! Finds the receive queues that have a lasting backlog, with no knowledge of their driver.
//!
//! The kernel hands a queue that it cannot empty in an interrupt to a thread, which sleeps only once
//! the queue is empty. So the queue has had a backlog for as long as that thread has not slept.

use flooddrop_core::Fragment;

use super::shedding::{hash_class, start_shedding};
use super::{Code, Context, Packet};
use crate::assembler::{
    Expression, Helper, Integer, Memory, Operand, RESULT, Register, TaskField, arguments, at,
};
use crate::shedding::QueueState;

/// A processor checks the queue of one passed packet in this many.
pub(super) const CHECK_INTERVAL: u32 = 32;
/// The base-2 logarithm of the packets of a batch, whose duration is thus a packet's cost in 1/256 ns.
pub(super) const COST_SHIFT: u32 = 8;
/// No network stack needs 200 µs for a packet. Such a thread is busy with something else.
const MAX_BATCH_NS: u32 = 200_000 << COST_SHIFT;
/// The base-2 logarithm of the time constant of `recent_packet_count`, which is 34 ms.
const RATE_SHIFT: u32 = 25;
/// The same for `peak_packet_count`: 1 s. The end of a pause in a high load must not look like new load.
const PEAK_SHIFT: u32 = 30;
/// Shedding starts after a backlog of this many packets, and of this much work. Less is a burst.
const MIN_BACKLOG_PACKET_COUNT: u32 = 512;
const MIN_BACKLOG_NS: u32 = 4_000_000;
/// At 90% load, a busy period serves this many times its initial backlog.
const MAX_BACKLOG_FACTOR: u32 = 10;
/// The fixed-point 1 of `sheddable_share`, and the number of checks that it averages.
const FULL_SHARE: u32 = 1 << 16;
const SHARE_CHECK_COUNT: u32 = 32;
/// Real clients send several packets of established flows for each one that opens a flow.
const MIN_SHEDDABLE_SHARE: u32 = FULL_SHARE / 16 * 9;

/// `PF_KTHREAD`. Any process can choose its name, but not this flag.
const KERNEL_THREAD_FLAG: u32 = 0x0020_0000;
/// The starts of the names of the threads that poll: by default, with threaded NAPI, and with threaded interrupts.
const THREAD_NAME_PREFIXES: [[u8; 4]; 3] = [*b"ksof", *b"napi", *b"irq/"];

/// Reads `field` of the `task_struct` at `thread` into `buffer`. It is zero if that address is no longer mapped.
fn read_task_field<T: Integer>(
    code: &mut Code,
    thread: impl Operand,
    field: TaskField,
    buffer: Memory<T>,
) {
    code.load_task_offset(RESULT, field);
    code.call_helper(
        Helper::ProbeReadKernel,
        arguments![buffer.get_address(), size_of::<T>(), RESULT + thread],
    );
}

/// Returns the address of the current thread if it is one that polls, and otherwise zero.
fn find_poll_thread(code: &mut Code, thread: Register) -> Expression {
    let word = code.declare_local::<u32>();
    read_task_field(code, thread, TaskField::Name, word);
    let prefixes = THREAD_NAME_PREFIXES.map(u32::from_ne_bytes);
    code.return_if(!word.is_any_of(prefixes), 0);
    read_task_field(code, thread, TaskField::Flags, word);
    code.return_if(!word.has_any_bit(KERNEL_THREAD_FLAG), 0);
    thread.into()
}

/// A program that uses the helper functions and fields that [`continue_busy_period`] needs.
pub(super) fn flooddrop_test(code: &mut Code, _context: Context) -> Expression {
    let thread = code.call_helper(Helper::GetCurrentTask, &[]);
    code.call(find_poll_thread, arguments![thread]).into()
}

/// Returns 1 if the queue's thread has not slept since the last call. Otherwise it starts a busy
/// period at `now_ns`, and returns 0.
pub(super) fn continue_busy_period(
    code: &mut Code,
    queue: Memory<QueueState>,
    now_ns: Register,
) -> Expression {
    let (busy, sleep_count) = (at!(queue.busy), code.declare_local::<u64>());
    let thread = at!(busy.thread);
    // The thread need not be the current one: while it waits for the processor, interrupts poll too.
    code.run_if(!thread.is_zero(), |code| {
        read_task_field(code, thread, TaskField::SleepCount, sleep_count);
        code.return_if(sleep_count.equals(at!(busy.sleep_count)), 1);
    });
    let current = code.call_helper(Helper::GetCurrentTask, &[]);
    code.call(find_poll_thread, arguments![current]);
    code.set(thread, RESULT);
    code.return_if(thread.is_zero(), 0);
    read_task_field(code, thread, TaskField::SleepCount, at!(busy.sleep_count));
    code.set(at!(busy.start_ns), now_ns);
    code.set(at!(busy.prior_packet_count), at!(queue.peak_packet_count));
    code.set(at!(busy.packet_count), 0);
    code.set(at!(busy.sheddable_share), FULL_SHARE / 2);
    code.set(at!(busy.batch_start_ns), now_ns);
    code.set(at!(busy.min_batch_ns), MAX_BATCH_NS);
    code.set(at!(busy.attempt_count), 0);
    0.into()
}

/// Counts [`CHECK_INTERVAL`] passed packets, and starts to shed if the queue has a lasting backlog.
pub(super) fn check_queue(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    queue: Memory<QueueState>,
) -> Expression {
    let ([now_ns], busy) = (code.allocate_registers(), at!(queue.busy));
    let (recent_count, packet_count) = (at!(queue.recent_packet_count), at!(busy.packet_count));
    code.call_helper(Helper::KtimeGetNs, &[]);
    code.set(now_ns, RESULT);
    let peak_count = at!(queue.peak_packet_count);
    for (count, shift) in [(recent_count, RATE_SHIFT), (peak_count, PEAK_SHIFT)] {
        code.set(RESULT, now_ns - at!(queue.counted_at_ns));
        code.clamp(RESULT, 1 << shift);
        code.set(count, count - ((count * RESULT) >> shift));
    }
    code.add(recent_count, CHECK_INTERVAL);
    code.set_if(peak_count.is_below(recent_count), peak_count, recent_count);
    code.set(at!(queue.counted_at_ns), now_ns);
    let is_busy = code.call(
        continue_busy_period,
        arguments![queue.get_address(), now_ns],
    );
    code.return_if(is_busy.is_zero(), 0);
    code.add(packet_count, CHECK_INTERVAL);
    // The fastest batch is one during which the thread was not preempted.
    code.run_if(!packet_count.has_any_bit((1 << COST_SHIFT) - 1), |code| {
        code.clamp(at!(busy.min_batch_ns), now_ns - at!(busy.batch_start_ns));
        code.set(at!(busy.batch_start_ns), now_ns);
    });
    let share = at!(busy.sheddable_share);
    code.run_block(|code, is_exempt| {
        // Only a first fragment shows whether its datagram's flow is established.
        code.jump_if(
            at!(packet.header.attributes).has_any_bit(Fragment::Later as u8),
            is_exempt,
        );
        code.set(share, share - share / SHARE_CHECK_COUNT);
        hash_class(code, context, packet, now_ns, is_exempt);
        code.add(share, FULL_SHARE / SHARE_CHECK_COUNT);
    });
    code.set(now_ns, at!(queue.counted_at_ns));
    // The packets that the earlier arrival rate does not explain were a backlog, or are new load.
    let backlog = RESULT;
    let expected_count =
        ((now_ns - at!(busy.start_ns)) * at!(busy.prior_packet_count)) >> RATE_SHIFT;
    code.set(backlog, packet_count - expected_count);
    let min_backlog = packet_count / MAX_BACKLOG_FACTOR;
    code.set_if(
        backlog.is_signed_below(min_backlog.clone()),
        backlog,
        min_backlog,
    );
    // A thread that stays busy although its packets are shed has other work, or polls an empty queue.
    code.set(backlog, backlog >> at!(busy.attempt_count));
    code.return_if(
        backlog
            .is_below(MIN_BACKLOG_PACKET_COUNT)
            .or(share.is_below(MIN_SHEDDABLE_SHARE))
            .or(at!(busy.min_batch_ns).equals(MAX_BATCH_NS))
            .or(((backlog * at!(busy.min_batch_ns)) >> COST_SHIFT).is_below(MIN_BACKLOG_NS)),
        0,
    );
    code.add(at!(busy.attempt_count), 1);
    start_shedding(code, at!(queue.shedder), at!(busy.min_batch_ns), now_ns);
    0.into()
}
