//! Records the flows on which the host sends.

use flooddrop_core::frame::tunnel::IP_IN_IP_PROTOCOLS;
use flooddrop_core::tcp_flags;

use super::flow_summary::insert_handshake;
use super::flow_table::{
    FingerprintBucket, Lookup, RETENTION_TICKS, hash_flow, locate_flow, refresh_port,
    refresh_udp_flow,
};
use super::next_hop::record_router;
use super::parse::parse_frame;
use super::served_sources::record_served_source;
use super::tunnel::{may_be_gre_or_vxlan, open_sent_packet};
use super::vlan::record_vlan_tag;
use super::{Code, Context, Packet};
use crate::assembler::{
    Condition, Expression, Helper, Label, Memory, Operand, RESULT, Register, arguments, at,
};
use crate::layout::{ACKNOWLEDGED_BIT, FingerprintSet, convert_to_ticks};

/// Hands the packet to the next program or filter.
pub(super) const TC_ACT_UNSPEC: i32 = -1;
/// The position of `gso_segs` in the context.
const GSO_SEGMENTS_OFFSET: usize = 164;

/// The received packets that one UDP reply earns. A QUIC upload needs more than 4.
const CREDIT_PER_REPLY: u16 = 16;
const MAX_CREDIT: u16 = 4096;
/// A port that has sent a SYN-ACK or a datagram counts as listening for this long.
const PORT_RETENTION_TICKS: u64 = convert_to_ticks(600_000);

/// A UDP reply that a server also sends for random datagrams. It earns no credit.
struct ErrorReply {
    src_port: Option<u16>,
    /// A condition on the first 8 bytes of the payload, as a big-endian integer.
    mask: u64,
    value: u64,
}

const ERROR_REPLIES: [ErrorReply; 3] = [
    // RFC 1035, 4.1.1: a DNS response with the code FORMERR, and one with NOTIMP or REFUSED.
    ErrorReply {
        src_port: Some(53),
        mask: 0x800f << 32,
        value: 0x8001 << 32,
    },
    ErrorReply {
        src_port: Some(53),
        mask: 0x800e << 32,
        value: 0x8004 << 32,
    },
    // RFC 8999, 6: QUIC version negotiation, which is a long header with version 0.
    ErrorReply {
        src_port: None,
        mask: 0x80_ffff_ffff << 24,
        value: 0x80 << 56,
    },
];

/// The values of `FlowRecord::credit` for TCP. Zero means that the host has only sent acknowledgments,
/// which spoofed segments can provoke too.
enum TcpFlowState {
    Open = 1,
    Closing = 2,
}

/// The egress program.
pub(super) fn flooddrop_flows(code: &mut Code, context: Context) -> Expression {
    let packet = code.declare_local::<Packet>();
    let registers @ [value, now, _] = code.allocate_registers();
    code.run_block(|code, done| {
        parse_frame(code, context, packet, [value, now], done, |_| {});
        code.run_block(|code, is_no_handshake| {
            record_flow(code, context, packet, registers, is_no_handshake);
            code.run_block(|code, done| record_router(code, context, packet, [value, now], done));
            record_vlan_tag(code, context, packet, value, done);
            code.jump(done);
        });
        let is_ip_in_ip = at!(packet.header.protocol).is_any_of(IP_IN_IP_PROTOCOLS);
        code.run_rarely_if(may_be_gre_or_vxlan(packet).or(is_ip_in_ip), |code| {
            let is_opened = code.call(open_sent_packet, arguments![context, packet]);
            code.jump_if(is_opened.is_zero(), done);
            record_flow(code, context, packet, registers, done);
        });
    });
    TC_ACT_UNSPEC.into()
}

/// Reverses the packet's direction and records its flow. It jumps to `done` unless that is a SYN or a SYN-ACK.
fn record_flow(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    registers @ [value, now, _]: [Register; 3],
    done: Label,
) {
    let has_flag = |flag: u8| at!(packet.header.tcp_flags).has_any_bit(flag);
    code.jump_if(!packet.has_ports(), done);
    code.jump_if(has_flag(tcp_flags::RST), done);
    packet.reverse_direction(code);
    hash_flow(code, packet, value);
    code.run_if(packet.is_udp(), |code| {
        record_udp_reply(code, context, packet, [value, now], done);
        code.jump(done);
    });
    code.run_if(
        !has_flag(tcp_flags::SYN).and(has_flag(tcp_flags::ACK)),
        |code| {
            record_tcp_segment(code, packet, registers, done);
            code.jump(done);
        },
    );
    insert_handshake(code, packet, value);
    let (set, salt) = (
        FingerprintSet::Handshakes,
        (at!(packet.sequence) + 1).truncate(),
    );
    FingerprintBucket::locate(code, set, packet, salt, value).insert_fingerprint(code);
    refresh_port(code, packet, now, PORT_RETENTION_TICKS);
}

/// Tells admission control of the packet's peer, if its flow has no `credit` yet.
fn record_new_peer(code: &mut Code, packet: Memory<Packet>, credit: Memory<u16>) {
    if code.options.has_admission_control {
        code.run_if(credit.is_zero(), |code| {
            code.call(record_served_source, arguments![packet]);
        });
    }
}

fn record_udp_reply(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    [flow, now]: [Register; 2],
    done: Label,
) {
    refresh_port(code, packet, now, PORT_RETENTION_TICKS);
    // The payload may be outside the contiguous part. A shorter one reads as zero.
    let payload = code.declare_local::<u64>();
    code.call_helper(
        Helper::SkbLoadBytes,
        arguments![
            context,
            at!(packet.offsets.payload),
            payload.get_address(),
            8
        ],
    );
    let is_error = Condition::any(ERROR_REPLIES.map(|reply| {
        let mut conditions = vec![(payload.load_big_endian() & reply.mask).equals(reply.value)];
        conditions.extend(
            reply
                .src_port
                .map(|port| at!(packet.header.dst_port).equals(port)),
        );
        Condition::All(conditions)
    }));
    code.jump_if(is_error, done);
    let flow = locate_flow(code, packet, Lookup::OrInsertSent, [flow, now], done);
    refresh_udp_flow(code, flow, now);
    record_new_peer(code, packet, at!(flow.credit));
    // With segmentation offload this is many datagrams, and the peer may acknowledge each.
    let segment_count = context.get_field(GSO_SEGMENTS_OFFSET);
    code.set(RESULT, at!(flow.credit) + CREDIT_PER_REPLY + segment_count);
    code.clamp(RESULT, MAX_CREDIT);
    code.set(at!(flow.credit), RESULT);
}

fn record_tcp_segment(
    code: &mut Code,
    packet: Memory<Packet>,
    [flow, now, value]: [Register; 3],
    done: Label,
) {
    let flow = locate_flow(code, packet, Lookup::OrInsertSent, [flow, now], done);
    let (flags, state, progress) = (
        at!(packet.header.tcp_flags),
        at!(flow.credit),
        at!(flow.progress),
    );
    // If the acknowledgment advances, the host has accepted data, as during an upload.
    code.set(
        value,
        at!(packet.acknowledgment) & u16::MAX | ACKNOWLEDGED_BIT,
    );
    let has_accepted_data = state
        .is_zero()
        .and(progress.has_any_bit(ACKNOWLEDGED_BIT))
        .and(!progress.equals(value));
    let is_open = Condition::any([
        packet.has_payload(),
        flags.has_any_bit(tcp_flags::SYN),
        has_accepted_data,
    ]);
    code.run_if(is_open, |code| {
        record_new_peer(code, packet, state);
        code.set(state, TcpFlowState::Open as u8);
    });
    code.set_if(
        flags.has_any_bit(tcp_flags::FIN),
        state,
        TcpFlowState::Closing as u8,
    );
    code.set(progress, value);
    code.run_if(state.equals(TcpFlowState::Open as u8), |code| {
        code.add(now, RETENTION_TICKS);
    });
    code.set(at!(flow.retained_until), now);
}
