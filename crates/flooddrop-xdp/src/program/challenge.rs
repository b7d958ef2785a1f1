//! The reset challenge, and the budgets for repeated packets.
//!
//! A challenge is a SYN-ACK with a wrong acknowledgment, whose low bits are a cookie. A real client
//! echoes that number in a reset (RFC 9293, 3.10.7.3) and repeats its SYN, which then passes.

use bytemuck::Zeroable;
use flooddrop_core::{PacketHeader, protocol, tcp_flags};
use flooddrop_filter::export::ACK_PASS_INTERVAL;

use super::accounting::NO_WAKEUP;
use super::flow_table::{FingerprintBucket, hash_endpoints, mix_words};
use super::ingress::locate_header;
use super::next_hop::select_next_hop;
use super::parse::{TCP_HEADER_BYTES, fold_checksum};
use super::tap::tap_challenged_syn;
use super::vlan::restore_vlan_tag;
use super::wire::{
    ETHER_TYPE_IPV4, ETHER_TYPE_IPV6, EthernetHeader, Ipv4Header, Ipv6Header, TcpHeader,
};
use super::{
    Code, Context, Packet, XDP_DROP, XDP_PASS, XDP_TX, get_address_prefix, locate_in_connections,
    read_ticks, split_address, update_element,
};
use crate::assembler::{Expression, Helper, Label, Memory, Operand, Register, arguments, at};
use crate::layout::{
    ADMISSION_ACTION, Budget, COOKIE_MASK, COOKIE_SALT, ConnectionHeader, FingerprintSet, MapIndex,
    SampleRecord, Statistics,
};

/// For each processor and address family. The reports share the ring buffer with the samples.
const MAX_REPORTED_ADMISSIONS_PER_TICK: u32 = 64;
const MAX_BUDGET: u32 = 10_000;
const REPLY_TTL: u8 = 64;

/// Returns the balance of `budget`, to which each [`ACK_PASS_INTERVAL`] calls add one packet.
pub(super) fn accrue_budget(code: &mut Code, budget: Budget, header: Register) -> Memory<u64> {
    let balance = if matches!(budget, Budget::LongLivedFlow) {
        let header = locate_header(code, header);
        at!(header.long_lived_budget)
    } else {
        let header = locate_in_connections::<ConnectionHeader>(code, header, 0);
        at!(header.budgets[budget as usize])
    };
    update_element(
        code,
        MapIndex::Statistics,
        0,
        |code, statistics: Memory<Statistics>| {
            let count = at!(statistics.budget_request_counts[budget as usize]);
            code.add(count, 1);
            let is_due = !count.has_any_bit(ACK_PASS_INTERVAL - 1);
            code.run_if(is_due.and(balance.is_signed_below(MAX_BUDGET)), |code| {
                code.add_atomically(balance, 1);
            });
        },
    );
    balance
}

/// Jumps to `is_passed` if an equal packet was refused recently and `budget` is not used up. Real
/// clients repeat their packets and most floods do not, so the clients get nearly all of it.
fn pass_if_repeated(
    code: &mut Code,
    packet: Memory<Packet>,
    budget: Budget,
    [header, value]: [Register; 2],
    is_passed: Label,
) {
    let balance = accrue_budget(code, budget, header);
    let salt = match budget {
        Budget::RetransmittedSyn => at!(packet.sequence).into(),
        _ => Expression::from(0),
    };
    let bucket = FingerprintBucket::locate(code, FingerprintSet::Refusals, packet, salt, value);
    code.run_block(|code, is_refused| {
        code.run_block(|code, is_repeated| {
            code.run_if(!balance.is_signed_below(1), |code| {
                bucket.find_fingerprint(code, true, is_repeated);
            });
            code.jump(is_refused);
        });
        code.add_atomically(balance, -1);
        code.jump(is_passed);
    });
    bucket.insert_fingerprint(code);
}

/// Returns the action for an ACK that belongs to no connection. Looking up that state has hashed the flow.
pub(super) fn filter_connectionless_ack(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [header, value] = code.allocate_registers();
    code.run_block(|code, is_passed| {
        pass_if_repeated(
            code,
            packet,
            Budget::ConnectionlessAck,
            [header, value],
            is_passed,
        );
        code.return_value(XDP_DROP);
    });
    XDP_PASS.into()
}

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
    update_element(
        code,
        MapIndex::Statistics,
        0,
        |code, statistics: Memory<Statistics>| {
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
        },
    );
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

/// Returns the action for a SYN that a challenge rule matches. For `XDP_TX`, the frame is the challenge.
pub(super) fn challenge_syn(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
) -> Expression {
    let [header, value] = code.allocate_registers();
    code.run_block(|code, is_passed| {
        // The labels or the session of a reply over MPLS or PPPoE are not known.
        code.jump_if(at!(packet.link_bytes).is_zero(), is_passed);
        let (sequence, acknowledgment) = (at!(packet.sequence), at!(packet.acknowledgment));
        let cookie = compute_cookie(code, packet, value);
        code.set(
            acknowledgment,
            sequence - ((sequence - cookie) & COOKIE_MASK),
        );
        hash_challenge(code, packet, acknowledgment, value);
        FingerprintBucket::locate(
            code,
            FingerprintSet::Admissions,
            packet,
            acknowledgment,
            value,
        )
        .find_fingerprint(code, true, is_passed);
        // A client behind a firewall that discards the challenge only retransmits.
        pass_if_repeated(
            code,
            packet,
            Budget::RetransmittedSyn,
            [header, value],
            is_passed,
        );
        let action = code.call(write_challenge, arguments![context, packet]);
        code.return_value(action);
    });
    XDP_PASS.into()
}

/// Turns the frame into a SYN-ACK with `packet.acknowledgment`, and returns the action. The reply to
/// a tunneled SYN goes directly to the client, as the host's own replies do.
fn write_challenge(code: &mut Code, context: Context, packet: Memory<Packet>) -> Expression {
    tap_challenged_syn(code, context, packet);
    let [value, scratch] = code.allocate_registers();
    code.run_block(|code, is_dropped| {
        code.jump_if(
            at!(packet.offsets.payload).is_above(at!(packet.offsets.end)),
            is_dropped,
        );
        let ethernet = context.locate_in_frame::<EthernetHeader>(code, 0, is_dropped);
        let group_bits = at!(ethernet.destination).cast::<u8>() | at!(ethernet.source).cast::<u8>();
        code.jump_if(group_bits.has_any_bit(1), is_dropped);
        for index in 0..3 {
            code.set(value, at!(ethernet.source[index]));
            code.set(
                at!(ethernet.source[index]),
                at!(ethernet.destination[index]),
            );
            code.set(at!(ethernet.destination[index]), value);
        }
        code.run_block(|code, done| select_next_hop(code, context, packet, [scratch, value], done));
        code.run_block(|code, done| restore_vlan_tag(code, context, packet, value, done));
        code.run_if(packet.is_ipv6(), |code| {
            let reply = resize_frame::<15>(code, context, packet, ETHER_TYPE_IPV6, is_dropped);
            write_ipv6_header(code, packet, reply.cast());
            write_tcp_header(code, packet, reply, 2, value);
            code.return_value(XDP_TX);
        });
        let reply = resize_frame::<10>(code, context, packet, ETHER_TYPE_IPV4, is_dropped);
        write_ipv4_header(code, packet, reply.cast(), value);
        write_tcp_header(code, packet, reply, 3, value);
        code.return_value(XDP_TX);
    });
    XDP_DROP.into()
}

/// Replaces all that follows the link header with `N` zeroed words, and returns them.
fn resize_frame<const N: usize>(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    ether_type: u16,
    has_failed: Label,
) -> Memory<[u32; N]> {
    let link_bytes = at!(packet.link_bytes);
    let frame_bytes = code.call_helper(Helper::XdpGetBuffLen, arguments![context]);
    let error = code.call_helper(
        Helper::XdpAdjustTail,
        arguments![context, link_bytes + 4 * N - frame_bytes],
    );
    code.jump_if(!error.is_zero(), has_failed);
    let type_field = context.locate_in_frame::<u16>(code, link_bytes - 2, has_failed);
    code.set(type_field, ether_type.to_be());
    let words = context.locate_in_frame::<[u32; N]>(code, link_bytes, has_failed);
    (0..N).for_each(|index| code.set(at!(words[index]), 0));
    words
}

fn write_ipv4_header(
    code: &mut Code,
    packet: Memory<Packet>,
    ip: Memory<Ipv4Header>,
    sum: Register,
) {
    let [server, client] = packet.get_addresses().map(get_address_prefix);
    code.set(at!(ip.version_and_words), 0x45);
    code.store_big_endian(at!(ip.length), size_of::<Ipv4Header>() + TCP_HEADER_BYTES);
    code.store_big_endian(at!(ip.fragment), 0x4000); // Don't fragment.
    code.set(at!(ip.ttl), REPLY_TTL);
    code.set(at!(ip.protocol), protocol::TCP);
    code.store_big_endian(at!(ip.source), server);
    code.store_big_endian(at!(ip.destination), client);
    code.set(sum, 0);
    write_checksum(code, at!(ip.checksum), ip, 0, sum);
}

fn write_ipv6_header(code: &mut Code, packet: Memory<Packet>, ip: Memory<Ipv6Header>) {
    code.store_big_endian(at!(ip.version_and_flow), 6 << 28);
    code.store_big_endian(at!(ip.payload_length), TCP_HEADER_BYTES);
    code.set(at!(ip.next_header), protocol::TCP);
    code.set(at!(ip.hop_limit), REPLY_TTL);
    for (address, field) in packet
        .get_addresses()
        .into_iter()
        .zip([at!(ip.source), at!(ip.destination)])
    {
        for (index, half) in split_address(address).into_iter().enumerate() {
            code.store_big_endian(at!(field[index]), half);
        }
    }
}

/// Writes the last five words of `reply`, whose IP addresses start at the word `address_index`.
fn write_tcp_header<const N: usize>(
    code: &mut Code,
    packet: Memory<Packet>,
    reply: Memory<[u32; N]>,
    address_index: usize,
    sum: Register,
) {
    let offset = 4 * N - TCP_HEADER_BYTES;
    let tcp = reply.cast_at::<TcpHeader>(offset);
    code.store_big_endian(at!(tcp.ports.source), at!(packet.header.dst_port));
    code.store_big_endian(at!(tcp.ports.destination), at!(packet.header.src_port));
    // The client ignores the sequence number.
    code.set(at!(tcp.sequence), at!(packet.acknowledgment));
    code.store_big_endian(at!(tcp.acknowledgment), at!(packet.acknowledgment));
    code.set(at!(tcp.data_offset), (TCP_HEADER_BYTES / 4) << 4);
    code.set(at!(tcp.flags), tcp_flags::SYN | tcp_flags::ACK);
    code.set(at!(tcp.window), u16::MAX);
    code.set(
        sum,
        Expression::from(TCP_HEADER_BYTES + usize::from(protocol::TCP)).swap_bytes::<u16>(),
    );
    write_checksum(
        code,
        reply.cast_at(offset + size_of::<TcpHeader>()),
        reply,
        address_index,
        sum,
    );
}

/// Stores the Internet checksum (RFC 1071) of `sum` and the words of `data` from `first_index` on.
fn write_checksum<T: Zeroable + Copy>(
    code: &mut Code,
    field: Memory<u16>,
    data: Memory<T>,
    first_index: usize,
    sum: Register,
) {
    for index in first_index..size_of::<T>() / 4 {
        code.add(sum, data.cast_at::<u32>(4 * index));
    }
    fold_checksum(code, sum);
    code.set(field, sum ^ 0xffff);
}
