//! Counts, samples and records packets, in memory that belongs to one processor.

use flooddrop_core::tcp_flags;
use flooddrop_filter::Counter;
use flooddrop_filter::export::{ALLOW_RANK, CHALLENGE_RANK, VACANT_RANK};

use super::connection::{
    Purpose, UdpFlowState, delete_udp_flow, record_udp_packet, resolve_connection,
};
use super::flow_summary::record_syn;
use super::onset::{score_sample, store_dense_sample};
use super::{Code, Context, Packet, XDP_PASS, look_up_element, read_ticks};
use crate::assembler::{Helper, Memory, Operand, RESULT, Register, arguments, at};
use crate::layout::{MapIndex, RuleCounter, SampleRecord, Statistics};

/// Knuth's multiplier for a 64-bit linear congruential generator.
pub(super) const RANDOM_MULTIPLIER: u64 = 6_364_136_223_846_793_005;
/// Recording a UDP packet costs a cache miss. A processor records this many in each tick, and then
/// one in [`RECORDING_INTERVAL`], which still finds the long-lived flows.
const RECORDED_PACKETS_PER_TICK: u32 = 256;
const RECORDING_INTERVAL: u32 = 16;
/// The offsets of `ingress_ifindex` and `rx_queue_index` in `xdp_md`.
pub(super) const RECEIVE_QUEUE_OFFSETS: [usize; 2] = [12, 16];
/// `BPF_RB_NO_WAKEUP`. The ring buffer is polled, and only an alarm wakes its reader.
pub(super) const NO_WAKEUP: u32 = 1;

fn add_packet(code: &mut Code, packet: Memory<Packet>, counter: Memory<Counter>) {
    code.add(at!(counter.packets), code.options.packet_weight);
    code.add(
        at!(counter.bytes),
        at!(packet.header.length) * code.options.packet_weight,
    );
}

/// Counts `packet`, whose action is set and whose rule has `rank`, and may sample it. It overwrites `rank`.
pub(super) fn account_packet(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    statistics: Memory<Statistics>,
    rank: Register,
) {
    let totals = at!(statistics.totals);
    code.run_if(!rank.equals(VACANT_RANK), |code| {
        let index = at!(packet.processor) * code.options.slot_capacity + at!(packet.slot);
        let rule = look_up_element(code, MapIndex::Counters, index);
        code.run_if(!rule.is_zero(), |code| {
            count_match(code, packet, rule.dereference());
        });
        for (condition, counter) in [
            (rank.equals(ALLOW_RANK), at!(totals.allowed)),
            (rank.is_above(CHALLENGE_RANK), at!(totals.observed)),
        ] {
            code.run_rarely_if(condition, |code| add_packet(code, packet, counter));
        }
    });
    code.run_block(|code, done| {
        code.run_if(at!(packet.action).equals(XDP_PASS), |code| {
            add_packet(code, packet, at!(totals.passed));
            code.run_rarely_if(
                at!(packet.header.tcp_flags).has_any_bit(tcp_flags::SYN),
                |code| {
                    code.call(record_syn, arguments![packet]);
                },
            );
            code.jump(done);
        });
        add_packet(code, packet, at!(totals.dropped));
    });
    select_packet(code, context, packet, rank, statistics);
}

/// Decides at random whether to sample the packet, and whether to record it in the flow table.
fn select_packet(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    rank: Register,
    statistics: Memory<Statistics>,
) {
    let (random, udp_count) = (
        at!(statistics.random_state),
        at!(statistics.udp_packet_count),
    );
    code.set(
        random,
        random * RANDOM_MULTIPLIER + (rand::random::<u64>() | 1),
    );
    let threshold = (code.options.dense_threshold).unwrap_or(code.options.sample_threshold);
    let is_skipped = (random >> 32)
        .is_above(threshold)
        .or(rank.equals(ALLOW_RANK));
    code.run_rarely_if(!is_skipped, |code| {
        submit_sample(code, context, packet, statistics);
    });
    let is_recorded = at!(packet.action)
        .equals(XDP_PASS)
        .and(at!(packet.is_flow_restricted).is_zero());
    // Otherwise a flood's next pulse would find its own flows long-lived.
    let is_recent = at!(packet.udp_flow_state).equals(UdpFlowState::Recent as u8);
    code.run_rarely_if(is_recent.and(!is_recorded.clone()), |code| {
        code.call(delete_udp_flow, arguments![packet]);
    });
    code.run_rarely_if(is_recorded.and(packet.is_udp()), |code| {
        let now = rank;
        read_ticks(code, now);
        code.set_if(!at!(statistics.tick).equals(now), udp_count, 0);
        code.set(at!(statistics.tick), now);
        code.add(udp_count, 1);
        let is_drawn = !(random >> 32).has_any_bit(RECORDING_INTERVAL - 1);
        code.run_if(
            udp_count.is_below(RECORDED_PACKETS_PER_TICK).or(is_drawn),
            |code| {
                code.call(record_udp_packet, arguments![packet]);
            },
        );
    });
}

fn count_match(code: &mut Code, packet: Memory<Packet>, rule: Memory<RuleCounter>) {
    code.run_rarely_if(
        !at!(rule.generation).equals(at!(packet.generation)),
        |code| {
            code.set(at!(rule.counter.packets), 0);
            code.set(at!(rule.counter.bytes), 0);
            code.set(at!(rule.generation), at!(packet.generation));
        },
    );
    add_packet(code, packet, at!(rule.counter));
}

/// Takes a dense sample, a normal one, or both.
fn submit_sample(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    statistics: Memory<Statistics>,
) {
    let is_unmatched = at!(packet.generation).is_zero();
    let is_only_dense =
        (at!(statistics.random_state) >> 32).is_above(code.options.sample_threshold);
    code.run_block(|code, done| {
        code.jump_if(is_only_dense.clone().and(!is_unmatched.clone()), done);
        code.run_if(at!(packet.states).is_zero(), |code| {
            resolve_connection(code, context, packet, Purpose::Sample);
        });
        let [interface_index, queue_index] = RECEIVE_QUEUE_OFFSETS.map(|at| context.get_field(at));
        code.set(at!(packet.interface_index), interface_index);
        code.set(at!(packet.queue_index), queue_index);
        code.set(RESULT, NO_WAKEUP);
        code.run_if(is_unmatched, |code| {
            if code.options.dense_threshold.is_some() {
                code.call(store_dense_sample, arguments![packet]);
                code.jump_if(is_only_dense, done);
            }
            code.call(score_sample, arguments![packet]);
        });
        let error = code.call_helper(
            Helper::RingbufOutput,
            arguments![MapIndex::Samples, packet, size_of::<SampleRecord>(), RESULT],
        );
        code.run_if(!error.is_zero(), |code| {
            code.add(at!(statistics.lost_sample_count), 1);
        });
    });
}
