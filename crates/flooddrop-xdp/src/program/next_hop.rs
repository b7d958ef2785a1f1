//! Chooses the MAC address to which a challenge goes.
//!
//! A SYN can come from a neighbor that forwards no replies, such as a load balancer with direct
//! server return. If the host sends its own SYN-ACKs elsewhere, the challenge follows them.

use super::flow_table::mix_words;
use super::vlan::{RecordKind, locate_record};
use super::wire::EthernetHeader;
use super::{Code, Context, Packet, split_address};
use crate::assembler::{Expression, Label, Memory, Operand, Register, at};

/// A record of [`RecordKind::Router`] is a MAC address above this many bits of its hash.
const CHECK_BITS: u32 = 16;
/// The `tag` of a [`RecordKind::RemoteAddress`] record whose neighbor is a router.
const ANY_ADDRESS: u32 = 0;

/// Sets `register` to the packet's `tag` for the remote address record that was just located.
fn hash_remote_address(code: &mut Code, packet: Memory<Packet>, register: Register) {
    code.set(register, at!(packet.flow_hash));
    mix_words(code, register, split_address(at!(packet.header.src_addr)));
    code.set(register, register >> 32 | 1);
}

/// Returns the low bits of the router record that was just located. They are zero in an empty one.
fn get_check_bits(packet: Memory<Packet>) -> Expression {
    at!(packet.flow_hash) & u16::MAX | 1
}

/// Records the destination of a sent SYN-ACK, whose direction is reversed. It counts as a router
/// once the host has reached two IP addresses through it, and until then for its one address.
pub(super) fn record_router(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    [scratch, value]: [Register; 2],
    done: Label,
) {
    let locate_router = |code: &mut Code, kind| {
        let record = locate_record(code, context, packet, kind, scratch, done);
        let destination = context.locate_in_frame::<u64>(code, 0, done);
        code.set(value, destination << CHECK_BITS);
        code.set(value, value | get_check_bits(packet));
        record.cast::<u64>()
    };
    // All processors share the cache line, so only a change is written.
    let router = locate_router(code, RecordKind::Router);
    code.jump_if(router.equals(value), done);
    let kind = RecordKind::RemoteAddress;
    let remote = locate_record(code, context, packet, kind, scratch, done);
    hash_remote_address(code, packet, value);
    let is_new = !at!(remote.hash).equals(at!(packet.flow_hash));
    code.run_if(is_new.or(at!(remote.tag).equals(value)), |code| {
        code.set(at!(remote.tag), value);
        code.set(at!(remote.hash), at!(packet.flow_hash));
        let neighbor = locate_router(code, RecordKind::Neighbor);
        code.set(neighbor, value);
        code.jump(done);
    });
    code.set(at!(remote.tag), ANY_ADDRESS);
    let router = locate_router(code, RecordKind::Router);
    code.set(router, value);
}

/// Addresses a reply to the recorded next hop, unless its destination is the client. It jumps to
/// `is_router` instead if that is a router.
pub(super) fn select_next_hop(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    [scratch, value]: [Register; 2],
    is_router: Label,
    done: Label,
) {
    let kind = RecordKind::RemoteAddress;
    let remote = locate_record(code, context, packet, kind, scratch, done);
    code.run_if(at!(remote.hash).equals(at!(packet.flow_hash)), |code| {
        code.jump_if(at!(remote.tag).equals(ANY_ADDRESS), is_router);
        hash_remote_address(code, packet, value);
        code.jump_if(at!(remote.tag).equals(value), done);
    });
    code.run_block(|code, found| {
        for kind in [RecordKind::Router, RecordKind::Neighbor] {
            let record = locate_record(code, context, packet, kind, scratch, done);
            code.set(scratch, record.cast::<u64>());
            code.jump_if((scratch & u16::MAX).equals(get_check_bits(packet)), found);
        }
        code.jump(done);
    });
    let ethernet = context.locate_in_frame::<EthernetHeader>(code, 0, done);
    for index in 0..3 {
        code.set(scratch, scratch >> CHECK_BITS);
        code.set(at!(ethernet.destination[index]), scratch);
    }
}
