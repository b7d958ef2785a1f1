//! Restores the VLAN tag of a challenge.
//!
//! Most network cards strip the tag before native XDP sees the frame, and add none to a frame that
//! XDP transmits. So a challenge gets the tag that the host's own SYN-ACKs have.

use std::mem::offset_of;

use super::flow_table::mix_words;
use super::wire::EthernetHeader;
use super::{Code, Context, Packet, locate_in_connections, split_address};
use crate::assembler::{Label, Memory, Operand, RESULT, Register, at};
use crate::layout::{ConnectionMap, FLOW_SET_COUNT, FlowSet, VlanRecord};

/// The positions of `vlan_present`, `vlan_tci` and `vlan_proto` in the egress program's context.
const VLAN_FIELD_OFFSETS: [usize; 3] = [20, 24, 28];

/// What a [`VlanRecord`] holds. Each kind has the packet's local address in its key.
#[derive(Clone, Copy)]
pub(super) enum RecordKind {
    /// The VLAN tag for the frame's destination.
    VlanTag,
    /// In `tag`, a hash of the last IP address that was reached through the frame's destination.
    RemoteAddress,
    /// The last router that the frame's source has used; see [`super::next_hop`].
    Router,
    /// As `Router`, but for the packet's remote address alone.
    Neighbor,
    /// The local address receives through a tunnel. Until the tick in `tag`, it counts as answering
    /// through one too. The key has no MAC address.
    InnerAddress,
}

/// Points `register` to the record of `kind`. It overwrites `packet.flow_hash` with the hash that
/// the record should have.
pub(super) fn locate_record(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    kind: RecordKind,
    register: Register,
    too_short: Label,
) -> Memory<VlanRecord> {
    let key_offset = match kind {
        RecordKind::Router | RecordKind::Neighbor => offset_of!(EthernetHeader, source),
        _ => offset_of!(EthernetHeader, destination),
    };
    let mac_address = context.locate_in_frame::<u64>(code, key_offset, too_short);
    code.set(register, mac_address << 16 | kind as u8);
    mix_words(code, register, split_address(at!(packet.header.dst_addr)));
    if matches!(kind, RecordKind::Neighbor) {
        mix_words(code, register, split_address(at!(packet.header.src_addr)));
    }
    locate_hashed_record(code, packet, register)
}

/// The same for a key whose hash is in `register`.
pub(super) fn locate_hashed_record(
    code: &mut Code,
    packet: Memory<Packet>,
    register: Register,
) -> Memory<VlanRecord> {
    code.set(at!(packet.flow_hash), register >> 32);
    let offset = (register & (FLOW_SET_COUNT - 1)) * size_of::<FlowSet>();
    let set: Memory<FlowSet> =
        locate_in_connections(code, register, offset + offset_of!(ConnectionMap, sets));
    at!(set.vlan)
}

/// Records the tag that the network card will add to a sent packet, whose direction is reversed.
pub(super) fn record_vlan_tag(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    scratch: Register,
    done: Label,
) {
    let record = locate_record(code, context, packet, RecordKind::VlanTag, scratch, done);
    code.set(RESULT, 0);
    if code.options.needs_vlan_tags {
        let [is_present, control, ether_type] =
            VLAN_FIELD_OFFSETS.map(|offset| context.get_field(offset));
        code.set_if(
            !is_present.is_zero(),
            RESULT,
            control.swap_bytes::<u16>() << 16 | ether_type,
        );
    }
    // All processors share the cache line, so only a change is written.
    code.jump_if(
        at!(record.tag)
            .equals(RESULT)
            .and(at!(record.hash).equals(at!(packet.flow_hash))),
        done,
    );
    code.set(at!(record.tag), RESULT);
    code.set(at!(record.hash), at!(packet.flow_hash));
}

/// Sets `tag` to the recorded tag for a reply, or to zero.
pub(super) fn read_vlan_tag(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    tag: Register,
    too_short: Label,
) {
    let record = locate_record(code, context, packet, RecordKind::VlanTag, tag, too_short);
    code.set(RESULT, at!(record.hash));
    code.set(tag, at!(record.tag));
    code.set_if(!RESULT.equals(at!(packet.flow_hash)), tag, 0);
}

/// Adds `tag` to the link header of a reply that has none.
pub(super) fn insert_vlan_tag(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    tag: Register,
    too_short: Label,
) {
    let field =
        context.locate_in_frame::<u32>(code, offset_of!(EthernetHeader, ether_type), too_short);
    code.set(field, tag);
    code.add(at!(packet.link_bytes), size_of::<u32>());
}
