//! Determines the connection state of a received packet.

use flooddrop_core::{Connection, Fragment, OPENING_PACKETS, PacketHeader, protocol};

use super::flow_summary::{check_absence, check_socket_absence};
use super::flow_table::{
    FingerprintBucket, Lookup, get_protocol_index, hash_flow, locate_flow, locate_port,
    prefetch_set, refresh_port, refresh_udp_flow,
};
use super::parse::{copy_ports, parse_inner_packet};
use super::wire::Ports;
use super::{
    Code, Context, Packet, get_address_prefix, locate_in_connections, read_ticks, split_address,
};
use crate::assembler::{
    Condition, Expression, Helper, Label, Memory, Operand, RESULT, Register, arguments, at,
};
use crate::fast_path::flow_summary::SummarySet;
use crate::layout::{
    ConnectionHeader, FingerprintSet, OPENING_BIT, RowRecord, convert_to_ticks, define_records,
};
use crate::socket_list::{TCP_CLOSE, TCP_LISTEN, TCP_NEW_SYN_RECV};

/// A UDP flow that has passed for this long may be spared without replies. A sudden flood is detected sooner.
const LONG_LIVED_TICKS: u64 = convert_to_ticks(3200);

/// The states of a socket without a connection, other than a TCP listener.
const UNCONNECTED_STATES: [u32; 2] = [TCP_CLOSE, TCP_NEW_SYN_RECV];
/// A TCP port counts as listening for this long after a lookup has found its listener, so that the
/// next packets of a flood need no lookup.
const LISTENER_TICKS: u64 = convert_to_ticks(250);

/// Destination unreachable, time exceeded and parameter problem.
const ICMP_ERROR_TYPES: [u8; 3] = [3, 11, 12];
const FIRST_INFORMATIONAL_ICMPV6_TYPE: u8 = 128;

define_records! {
    /// The start of the kernel's `bpf_sock`.
    struct Socket {
        other_fields: [u32; 18],
        state: u32,
    }
}

/// Why a packet's state is needed.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// The lookup changes nothing.
    Sample,
    /// A rule depends on the state. The packet uses up credit of its UDP flow.
    Verdict,
}

/// Writes the packet's connection state to its header, and leaves it in [`RESULT`].
pub(super) fn resolve_connection(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    purpose: Purpose,
) {
    code.run_block(|code, resolved| {
        code.set(RESULT, Connection::Unknown as u8);
        code.jump_if(!packet.has_transport(), resolved);
        code.run_if(
            at!(packet.header.protocol).is_any_of([protocol::TCP, protocol::UDP]),
            |code| {
                code.call(classify_flow, arguments![context, packet, purpose as u8]);
                code.jump(resolved);
            },
        );
        code.call(classify_icmp_error, arguments![context, packet]);
    });
    let attributes = at!(packet.header.attributes);
    code.set(
        attributes,
        RESULT << PacketHeader::CONNECTION_MASK.trailing_zeros() | attributes,
    );
}

/// Jumps to `needs_lookup` unless `row` matches the packet in every state that it can have. That takes
/// no lookup for a TCP packet whose flow is not in the summary. It hashes the flow, unless that is a SYN's.
pub(super) fn match_unconnected_segment(
    code: &mut Code,
    packet: Memory<Packet>,
    row: Memory<RowRecord>,
    scratch: Register,
    needs_lookup: Label,
) {
    let excludes_any = |states: &[Connection]| {
        at!(row.excluded_states)
            .has_any_bit(states.iter().map(|state| 1 << *state as u8).sum::<u8>())
    };
    let is_tcp = at!(packet.header.protocol)
        .equals(protocol::TCP)
        .and(packet.has_transport());
    code.jump_if((!is_tcp).or(excludes_any(&[Connection::New])), needs_lookup);
    code.run_if(!packet.is_syn(), |code| {
        hash_flow(code, packet, scratch);
        check_socket_absence(code, packet, scratch, needs_lookup);
    });
    code.run_block(|code, is_matched| {
        code.jump_if(
            !excludes_any(&[Connection::Unknown, Connection::Closed]),
            is_matched,
        );
        // The packet is `new` if it has a socket, and otherwise has the state of its port.
        classify_port(
            code,
            packet,
            scratch,
            |code, state| {
                if state != Connection::New {
                    code.jump_if(excludes_any(&[state]), needs_lookup);
                }
                code.jump(is_matched);
            },
            |_| {},
        );
    });
}

/// Sets `packet.states`.
pub(super) fn resolve_states(code: &mut Code, context: Context, packet: Memory<Packet>) {
    resolve_connection(code, context, packet, Purpose::Verdict);
    let (header, states) = (at!(packet.header), at!(packet.states));
    code.set(states, Expression::from(1) << RESULT);
    let is_opening = Condition::any(OPENING_PACKETS.map(|opening| {
        let mut conditions = vec![
            (at!(header.payload_prefix) & opening.payload_mask).equals(opening.payload_value),
            !at!(header.length).is_below(opening.min_length),
        ];
        conditions.extend(
            opening
                .dst_port
                .map(|port| at!(header.dst_port).equals(port)),
        );
        Condition::All(conditions)
    }));
    code.set_if(
        packet.is_udp().and(is_opening),
        states,
        states | OPENING_BIT,
    );
}

/// Returns the state of the flow that an ICMP error quotes, and `Unknown` for any other packet.
fn classify_icmp_error(code: &mut Code, context: Context, packet: Memory<Packet>) -> Expression {
    code.run_block(|code, is_unknown| {
        let (number, icmp_type) = (at!(packet.header.protocol), at!(packet.header.src_port));
        let is_ipv4_error = number
            .equals(protocol::ICMP)
            .and(icmp_type.is_any_of(ICMP_ERROR_TYPES));
        let is_ipv6_error = number
            .equals(protocol::ICMPV6)
            .and(icmp_type.is_below(FIRST_INFORMATIONAL_ICMPV6_TYPE));
        code.jump_if(!is_ipv4_error.or(is_ipv6_error), is_unknown);
        let quoted = code.declare_local::<Packet>();
        code.set(at!(quoted.offsets.ip), at!(packet.offsets.payload));
        code.set(at!(quoted.offsets.end), at!(packet.offsets.end));
        let is_parsed = code.call(parse_inner_packet, arguments![context, quoted]);
        code.jump_if(is_parsed.is_zero(), is_unknown);
        code.jump_if(
            at!(quoted.header.attributes).has_any_bit(Fragment::Later as u8),
            is_unknown,
        );
        code.jump_if(
            !at!(quoted.header.protocol).is_any_of([protocol::TCP, protocol::UDP]),
            is_unknown,
        );
        // A router may quote only 8 bytes of a TCP header, which the parser does not accept.
        let ports =
            context.locate_in_packet(code, quoted, at!(quoted.offsets.transport), is_unknown);
        copy_ports(code, quoted, ports);
        code.set(at!(quoted.header.tcp_flags), 0);
        quoted.reverse_direction(code);
        let state = code.call(
            classify_flow,
            arguments![context, quoted, Purpose::Sample as u8],
        );
        code.return_value(state);
    });
    (Connection::Unknown as u8).into()
}

/// Returns the state of a TCP or UDP packet.
pub(super) fn classify_flow(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    purpose: Register,
) -> Expression {
    const ESTABLISHED: u8 = Connection::Established as u8;
    let [state] = code.allocate_registers();
    hash_flow(code, packet, state);
    code.run_block(|code, is_absent| {
        code.run_if(packet.is_udp(), |code| {
            code.run_block(|code, may_be_present| {
                check_absence(code, packet, SummarySet::UdpFlows, state, may_be_present);
                code.jump(is_absent);
            });
            code.call(check_udp_flow, arguments![packet, purpose]);
            code.return_if(RESULT.equals(UdpFlowState::Answered as u8), ESTABLISHED);
            code.set(at!(packet.udp_flow_state), RESULT);
            code.jump(is_absent);
        });
        code.jump_if(packet.is_syn(), is_absent);
        code.run_block(|code, may_be_present| {
            check_absence(code, packet, SummarySet::TcpFlows, state, may_be_present);
            code.jump(is_absent);
        });
        prefetch_set(code, packet);
        let is_known = code.call(find_tcp_flow, arguments![packet]);
        code.return_if(!is_known.is_zero(), ESTABLISHED);
    });
    classify_by_socket(code, context, packet, state)
}

/// Returns whether the host has used the packet's flow, or the packet completes a recorded handshake.
fn find_tcp_flow(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [flow, value] = code.allocate_registers();
    code.run_block(|code, is_known| {
        code.run_block(|code, is_absent| {
            let flow = locate_flow(code, packet, Lookup::Existing, [flow, value], is_absent);
            code.jump_if(!at!(flow.credit).is_zero(), is_known);
        });
        FingerprintBucket::locate(
            code,
            FingerprintSet::Handshakes,
            packet,
            at!(packet.acknowledgment),
            value,
        )
        .find_fingerprint(code, false, is_known);
        code.return_value(0);
    });
    1.into()
}

pub(super) enum UdpFlowState {
    Unknown,
    /// The flow has an entry, but is neither answered nor long-lived.
    Recent,
    /// The flow has credit from the host's replies.
    Answered,
    /// The flow is older than any undetected flood. Samples do not report this state: a flood that
    /// grows slowly reaches it too, so it is no evidence of legitimate traffic.
    LongLived,
}

/// Returns the packet's [`UdpFlowState`].
fn check_udp_flow(code: &mut Code, packet: Memory<Packet>, purpose: Register) -> Expression {
    let [flow, now] = code.allocate_registers();
    code.run_block(|code, is_unknown| {
        let flow = locate_flow(code, packet, Lookup::Existing, [flow, now], is_unknown);
        let credit = at!(flow.credit);
        code.run_if(purpose.equals(Purpose::Sample as u8), |code| {
            code.jump_if(credit.is_zero(), is_unknown);
            code.return_value(UdpFlowState::Answered as u8);
        });
        refresh_udp_flow(code, flow, now);
        spend_credit(code, credit, |code| {
            code.return_value(UdpFlowState::Answered as u8);
        });
        code.return_if(!at!(flow.progress).is_zero(), UdpFlowState::LongLived as u8);
        code.return_value(UdpFlowState::Recent as u8);
    });
    (UdpFlowState::Unknown as u8).into()
}

/// Deletes the entry of a UDP flow whose state has been looked up.
pub(super) fn delete_udp_flow(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [flow, now] = code.allocate_registers();
    code.run_block(|code, done| {
        let flow = locate_flow(code, packet, Lookup::Existing, [flow, now], done);
        code.set(at!(flow.tag), 0);
        code.set(at!(flow.retained_until), 0);
    });
    0.into()
}

/// Takes one packet from `credit`, and runs `on_success`, unless it is zero. It reads `credit` once,
/// so that a concurrent update cannot make it wrap around.
fn spend_credit(code: &mut Code, credit: Memory<u16>, on_success: impl FnOnce(&mut Code)) {
    code.set(RESULT, credit);
    code.run_if(!RESULT.is_zero(), |code| {
        code.set(credit, RESULT - 1);
        on_success(code);
    });
}

/// Records a received UDP packet that has passed.
pub(super) fn record_udp_packet(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [flow, now] = code.allocate_registers();
    code.run_block(|code, done| {
        hash_flow(code, packet, now);
        let flow = locate_flow(code, packet, Lookup::OrInsertReceived, [flow, now], done);
        refresh_udp_flow(code, flow, now);
        // A lookup for a rule has already spent the credit.
        code.run_if(at!(packet.states).is_zero(), |code| {
            spend_credit(code, at!(flow.credit), |_| {});
        });
        code.set_if(
            now.is_above(at!(flow.created_at) + LONG_LIVED_TICKS),
            at!(flow.progress),
            1,
        );
    });
    0.into()
}

/// Returns the kernel's `bpf_sock_tuple` for `packet`, and sets `tuple_bytes` to its size.
fn build_socket_tuple(
    code: &mut Code,
    packet: Memory<Packet>,
    tuple_bytes: Register,
) -> Memory<[u64; 5]> {
    let (tuple, [destination, source]) = (code.declare_local::<[u64; 5]>(), packet.get_addresses());
    let store_ports = |code: &mut Code, offset| {
        let ports = tuple.cast_at::<Ports>(offset);
        code.store_big_endian(at!(ports.source), at!(packet.header.src_port));
        code.store_big_endian(at!(ports.destination), at!(packet.header.dst_port));
        code.set(tuple_bytes, offset + size_of::<Ports>());
    };
    code.store_big_endian(tuple.cast_at::<u32>(0), get_address_prefix(source));
    code.store_big_endian(tuple.cast_at::<u32>(4), get_address_prefix(destination));
    store_ports(code, 8);
    code.run_if(packet.is_ipv6(), |code| {
        for (index, half) in [source, destination]
            .into_iter()
            .flat_map(split_address)
            .enumerate()
        {
            code.store_big_endian(at!(tuple[index]), half);
        }
        store_ports(code, 32);
    });
    tuple
}

/// Ends the function with the state of a TCP or UDP packet whose flow the table does not know.
fn classify_by_socket(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    value: Register,
) -> Expression {
    const CURRENT_NAMESPACE: i32 = -1;
    let tuple = build_socket_tuple(code, packet, value);
    code.run_block(|code, has_no_socket| {
        for (is_protocol, helper) in [
            (packet.is_udp(), Helper::SkLookupUdp),
            (!packet.is_udp(), Helper::SkcLookupTcp),
        ] {
            code.run_if(is_protocol, |code| {
                let address = code.call_helper(
                    helper,
                    arguments![context, tuple.get_address(), value, CURRENT_NAMESPACE, 0],
                );
                code.jump_if(address.is_zero(), has_no_socket);
                let socket = address.dereference::<Socket>();
                code.set(value, at!(socket.state));
                code.call_helper(Helper::SkRelease, arguments![address]);
                code.run_if(value.equals(TCP_LISTEN), |code| {
                    refresh_port(code, packet, value, LISTENER_TICKS);
                    code.return_value(Connection::New as u8);
                });
                code.return_if(
                    value.is_any_of(UNCONNECTED_STATES).or(packet.is_syn()),
                    Connection::New as u8,
                );
                code.return_value(Connection::Established as u8);
            });
        }
    });
    let mark_unserved = |code: &mut Code| code.set(at!(packet.is_unserved), 1);
    code.run_block(|code, done| {
        classify_port(
            code,
            packet,
            value,
            |code, state| {
                code.set(value, state as u8);
                code.jump(done);
            },
            mark_unserved,
        );
    });
    value.into()
}

/// Runs `use_state`, which must end with a jump, on the state of a packet that has no socket. Address
/// translation and load balancers deliver such packets too. It overwrites `now`.
fn classify_port(
    code: &mut Code,
    packet: Memory<Packet>,
    now: Register,
    use_state: impl Fn(&mut Code, Connection),
    mark_unserved: impl FnOnce(&mut Code),
) {
    read_ticks(code, now);
    let port = locate_port(code, packet, RESULT);
    code.run_rarely_if(!at!(port.listening_until).is_above(now), |code| {
        code.run_if(!at!(port.served_until).is_above(now), |code| {
            mark_unserved(code);
            let header = locate_in_connections::<ConnectionHeader>(
                code,
                RESULT,
                get_protocol_index(packet) * 8,
            );
            let is_confirmed = !at!(header.is_closed_confirmed[0]).is_zero();
            code.run_if(is_confirmed, |code| use_state(code, Connection::Closed));
        });
        use_state(code, Connection::Unknown);
    });
    use_state(code, Connection::New);
}
