//! Decides whether a packet that passes the rules may be shed, and to which class it belongs.

use std::mem::offset_of;

use flooddrop_core::{Connection, PacketHeader};
use flooddrop_filter::export::ALLOW_RANK;

use crate::assembler::{Expression, Label, Memory, Operand, RESULT, Register, arguments, at};
use crate::layout::MapIndex;
use crate::program::connection::{Purpose, classify_flow};
use crate::program::flow_summary::check_socket_absence;
use crate::program::flow_table::{hash_flow, locate_port, mix_words};
use crate::program::search::run_if_member;
use crate::program::{Code, Context, Packet, read_ticks, split_address};
use crate::shedding::{CACHED_DESTINATION_COUNT, SheddingMap};

/// Sets `hash` for the packet's destination and service, or jumps to `is_exempt` if it must not be shed.
/// Ports without a listener are one service, so that random ports cannot spread a flood over many classes.
pub(in crate::program) fn hash_class(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    hash: Register,
    is_exempt: Label,
) {
    let (header, destination_hash) = (at!(packet.header), code.declare_local::<u64>());
    // A SYN that a challenge rule passes has used up its answer.
    let is_challenged = !at!(packet.is_challenged).is_zero();
    code.jump_if(
        at!(packet.rank).equals(ALLOW_RANK).or(is_challenged),
        is_exempt,
    );
    code.set(hash, at!(header.attributes) & PacketHeader::IPV6);
    mix_words(code, hash, split_address(at!(header.dst_addr)));
    code.set(destination_hash, hash);
    check_destination(code, packet, hash, is_exempt);
    // Without ports, this is the type of an ICMP packet, or zero.
    code.set(hash, at!(header.src_port));
    code.run_if(packet.has_ports(), |code| {
        code.run_block(|code, done| {
            code.run_block(|code, has_listener| {
                check_connection(code, context, packet, hash, [is_exempt, has_listener]);
                code.set(hash, 0);
                code.jump(done);
            });
            code.set(hash, at!(header.dst_port));
        });
        code.set_if(packet.is_syn(), hash, hash | 1 << 16);
    });
    code.set(hash, hash << 8 | at!(header.protocol));
    mix_words(code, hash, [destination_hash]);
}

/// Jumps to `is_exempt` unless the destination with `hash` is protected and not observed. The searches
/// for that would cost more than all the rest, so their result is cached for one version of the rules.
fn check_destination(code: &mut Code, packet: Memory<Packet>, hash: Register, is_exempt: Label) {
    // The versions of another program's rules start from zero too.
    let (key, locate_entry) = (hash, |code: &mut Code| {
        let offset = ((hash >> 32 & (CACHED_DESTINATION_COUNT - 1)) << 3)
            + offset_of!(SheddingMap, sheddable_destinations);
        code.set(
            RESULT,
            offset + Expression::MapValue(MapIndex::Shedding as u8),
        );
        RESULT.dereference::<u64>()
    });
    code.set(key, hash ^ at!(packet.version) ^ rand::random::<u64>());
    let entry = locate_entry(code);
    code.run_rarely_if(!entry.equals(key), |code| {
        let destination = at!(packet.header.dst_addr);
        run_if_member(
            code,
            packet,
            destination,
            |root| &root.observed_destinations,
            |code| code.jump(is_exempt),
        );
        code.run_block(|code, is_protected| {
            run_if_member(
                code,
                packet,
                destination,
                |root| &root.protected_destinations,
                |code| code.jump(is_protected),
            );
            code.jump(is_exempt);
        });
        let entry = locate_entry(code);
        code.set(entry, key);
    });
}

/// Jumps if a TCP or UDP packet is `established`, or else if something listens at its port. It overwrites `scratch`.
fn check_connection(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    scratch: Register,
    [is_established, has_listener]: [Label; 2],
) {
    let has_state = |state: Connection| RESULT.has_any_bit(1_u8 << state as u8);
    code.run_with_fallback(
        |code, needs_lookup| {
            code.run_if(!packet.is_syn(), |code| {
                code.jump_if(
                    packet.is_udp().or(!at!(packet.states).is_zero()),
                    needs_lookup,
                );
                hash_flow(code, packet, scratch);
                check_socket_absence(code, packet, scratch, needs_lookup);
            });
            read_ticks(code, scratch);
            let port = locate_port(code, packet, RESULT);
            code.jump_if(at!(port.listening_until).is_above(scratch), has_listener);
        },
        |code| {
            code.set(RESULT, at!(packet.states));
            code.run_if(RESULT.is_zero(), |code| {
                let state = code.call(
                    classify_flow,
                    arguments![context, packet, Purpose::Sample as u8],
                );
                code.set(RESULT, Expression::from(1) << state);
            });
            code.jump_if(has_state(Connection::Established), is_established);
            code.jump_if(has_state(Connection::New), has_listener);
        },
    );
}
