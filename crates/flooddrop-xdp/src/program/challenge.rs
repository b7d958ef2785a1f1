//! The reset challenge.
//!
//! A challenge is a SYN-ACK with a wrong acknowledgment, whose low bits are a cookie. A real client
//! echoes that number in a reset (RFC 9293, 3.10.7.3) and repeats its SYN, which then passes.

use flooddrop_core::{PacketHeader, protocol};

use super::accounting::NO_WAKEUP;
use super::flow_summary::{check_absence, insert_hash};
use super::flow_table::{FingerprintBucket, hash_endpoints, mix_words};
use super::repeats::pass_if_repeated;
use super::reply::write_challenge;
use super::tap::tap_challenged_syn;
use super::{Code, Context, Packet, XDP_DROP, XDP_PASS, XDP_TX, read_ticks, update_statistics};
use crate::assembler::{Expression, Helper, Memory, Operand, Register, arguments, at};
use crate::fast_path::flow_summary::SummarySet;
use crate::layout::{
    ADMISSION_ACTION, Budget, COOKIE_MASK, COOKIE_SALT, FingerprintSet, MapIndex, SampleRecord,
    Statistics,
};

/// For each processor and address family. The reports share the ring buffer with the samples.
const MAX_REPORTED_ADMISSIONS_PER_TICK: u32 = 64;

/// Adds the challenge's `acknowledgment` to the hash of [`compute_cookie`], so that the connections
/// of one source address use different buckets.
fn hash_challenge(
    code: &mut Code,
    packet: Memory<Packet>,
    acknowledgment: Memory<u32>,
    register: Register,
) {
    code.set(register, at!(packet.flow_hash));
    mix_words(code, register, [acknowledgment]);
    code.set(at!(packet.flow_hash), register);
}

/// Hashes the flow, and returns `register` with the cookie in its low bits. The hash omits the source
/// port: the reset ends a NAT's mapping, so the repeated SYN can have another port.
fn compute_cookie(code: &mut Code, packet: Memory<Packet>, register: Register) -> Register {
    hash_endpoints(
        code,
        packet,
        protocol::TCP,
        at!(packet.header.dst_port),
        register,
    );
    code.set(register, at!(packet.flow_hash));
    mix_words(code, register, [COOKIE_SALT]);
    register
}

/// Admits the client's next SYN if the reset in `packet` echoes a cookie.
pub(super) fn record_reset(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [value] = code.allocate_registers();
    let cookie = compute_cookie(code, packet, value);
    code.run_if(
        !(cookie ^ at!(packet.sequence)).has_any_bit(COOKIE_MASK),
        |code| {
            hash_challenge(code, packet, at!(packet.sequence), value);
            FingerprintBucket::locate(
                code,
                FingerprintSet::Admissions,
                packet,
                at!(packet.sequence),
                value,
            )
            .insert_fingerprint(code);
            insert_hash(code, packet, SummarySet::Admissions, value);
            code.call(report_admission, arguments![packet]);
        },
    );
    0.into()
}

/// Tells the agent about the reset in `packet`, which has answered a challenge.
fn report_admission(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let (record, [now]) = (
        code.declare_local::<SampleRecord>(),
        code.allocate_registers(),
    );
    read_ticks(code, now);
    update_statistics(code, packet, |code, statistics| {
        let counts = [0, 1].map(|index| at!(statistics.admission_counts[index]));
        code.run_if(!at!(statistics.admission_tick).equals(now), |code| {
            code.set(at!(statistics.admission_tick), now);
            for count in counts {
                code.set(count, 0);
            }
        });
        for (is_family, count) in [!packet.is_ipv6(), packet.is_ipv6()]
            .into_iter()
            .zip(counts)
        {
            code.run_if(is_family, |code| {
                code.add(count, 1);
                code.return_if(count.is_above(MAX_REPORTED_ADMISSIONS_PER_TICK), 0);
            });
        }
    });
    for offset in (0..size_of::<PacketHeader>()).step_by(size_of::<u64>()) {
        code.set(record.cast_at::<u64>(offset), packet.cast_at::<u64>(offset));
    }
    code.set(at!(record.generation), at!(packet.sequence));
    code.set(at!(record.action), ADMISSION_ACTION);
    code.call_helper(
        Helper::RingbufOutput,
        arguments![
            MapIndex::Samples,
            record.get_address(),
            size_of::<SampleRecord>(),
            NO_WAKEUP
        ],
    );
    0.into()
}

/// Sets `action` for a SYN that a challenge rule matches. For `XDP_TX`, the frame is the challenge.
/// It overwrites `scratch`.
pub(super) fn challenge_syn(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    statistics: Memory<Statistics>,
    [action, scratch]: [Register; 2],
) {
    let (sequence, acknowledgment) = (at!(packet.sequence), at!(packet.acknowledgment));
    let answer_syn = |code: &mut Code, is_passed| {
        let cookie = compute_cookie(code, packet, scratch);
        code.set(
            acknowledgment,
            sequence - ((sequence - cookie) & COOKIE_MASK),
        );
        hash_challenge(code, packet, acknowledgment, scratch);
        code.run_with_fallback(
            |code, may_be_admitted| {
                check_absence(
                    code,
                    packet,
                    SummarySet::Admissions,
                    scratch,
                    may_be_admitted,
                );
            },
            |code| {
                FingerprintBucket::locate(
                    code,
                    FingerprintSet::Admissions,
                    packet,
                    acknowledgment,
                    scratch,
                )
                .find_fingerprint(code, true, is_passed);
            },
        );
        // A client behind a firewall that discards the challenge only retransmits.
        pass_if_repeated(
            code,
            packet,
            statistics,
            Budget::RetransmittedSyn,
            scratch,
            is_passed,
        );
        tap_challenged_syn(code, context, packet);
        code.run_with_fallback(
            |code, is_dropped| {
                write_challenge(
                    code,
                    context,
                    packet,
                    statistics,
                    [action, scratch],
                    is_dropped,
                );
                code.set(action, XDP_TX);
            },
            |code| code.set(action, XDP_DROP),
        );
    };
    code.run_with_fallback(answer_syn, |code| code.set(action, XDP_PASS));
}
