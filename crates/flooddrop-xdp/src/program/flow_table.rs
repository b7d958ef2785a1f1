//! The flow table and the fingerprint sets. Both have a fixed size, whatever an attacker sends.
//!
//! Processors update them without locks. A lost update forgets one flow until the host's next packet.

use std::mem::offset_of;

use super::flow_summary::insert_flow;
use super::parse::get_port_word;
use super::{Code, Packet, locate_in_connections, read_ticks, split_address};
use crate::assembler::{Expression, Label, Memory, Operand, RESULT, Register, at};
use crate::layout::{
    ConnectionHeader, ConnectionMap, FINGERPRINT_BITS, FLOW_SET_COUNT, FingerprintSet, FlowRecord,
    FlowSet, PortRecord, convert_to_ticks,
};

/// An active flow keeps its entry until it has been idle for this long.
pub(super) const RETENTION_TICKS: u64 = convert_to_ticks(120_000);
/// A UDP flow is active once it has lasted this long. Spoofed queries and their replies do not.
const MIN_ACTIVE_TICKS: u64 = convert_to_ticks(500);

/// Mixes each of `words` into `hash`, with the secret multiplier.
pub(super) fn mix_words(
    code: &mut Code,
    hash: Register,
    words: impl IntoIterator<Item = impl Operand>,
) {
    let (header, multiplier) = (
        locate_in_connections::<ConnectionHeader>(code, RESULT, 0),
        RESULT,
    );
    code.add(hash, at!(header.hash_key[0]));
    code.set(multiplier, at!(header.hash_key[1]));
    for word in words
        .into_iter()
        .map(Into::into)
        .chain([Expression::from(multiplier)])
    {
        code.set(hash, (hash ^ word) * multiplier);
        code.set(hash, hash ^ hash >> 32);
    }
}

/// Hashes the packet's addresses, ports and protocol. Every other function here needs that first.
pub(super) fn hash_flow(code: &mut Code, packet: Memory<Packet>, hash: Register) {
    hash_endpoints(
        code,
        packet,
        at!(packet.header.protocol),
        get_port_word(packet),
        hash,
    );
}

/// Like [`hash_flow`], with `protocol` and `ports` instead of the packet's.
pub(super) fn hash_endpoints(
    code: &mut Code,
    packet: Memory<Packet>,
    protocol: impl Operand,
    ports: impl Operand,
    hash: Register,
) {
    code.set(hash, protocol);
    let address_halves = packet.get_addresses().into_iter().flat_map(split_address);
    mix_words(
        code,
        hash,
        address_halves.map(Expression::from).chain([ports.into()]),
    );
    code.set(at!(packet.flow_hash), hash);
}

/// Overlaps the cache misses of the set's two lines. BPF has no prefetch instruction, so it loads them.
pub(super) fn prefetch_set(code: &mut Code, packet: Memory<Packet>) {
    let set = locate_set(code, packet, RESULT);
    code.set(RESULT, at!(set.fingerprints[0]) | at!(set.flows[3].tag));
}

fn locate_set(code: &mut Code, packet: Memory<Packet>, register: Register) -> Memory<FlowSet> {
    let offset = (at!(packet.flow_hash) & (FLOW_SET_COUNT - 1)) * size_of::<FlowSet>();
    locate_in_connections(code, register, offset + offset_of!(ConnectionMap, sets))
}

/// Whether [`locate_flow`] creates an entry. The value is the number of a set's entries that it may replace.
#[derive(Clone, Copy)]
pub(super) enum Lookup {
    Existing = 0,
    /// Anyone can send packets, so flows that the host has not answered get only half of the table.
    OrInsertReceived = 2,
    OrInsertSent = 4,
}

/// Points `address` to the packet's entry and sets `now`, or jumps to `is_absent`. A new entry
/// replaces the least recently used one, unless that is retained.
pub(super) fn locate_flow(
    code: &mut Code,
    packet: Memory<Packet>,
    lookup: Lookup,
    [address, now]: [Register; 2],
    is_absent: Label,
) -> Memory<FlowRecord> {
    read_ticks(code, now);
    let (set, get_tag) = (locate_set(code, packet, RESULT), || {
        at!(packet.flow_hash) >> 32 | 1
    });
    let (entries, flow) = (
        [0, 1, 2, 3].map(|index| at!(set.flows[index])),
        address.dereference::<FlowRecord>(),
    );
    code.run_block(|code, is_current| {
        code.run_block(|code, is_new| {
            code.run_block(|code, is_found| {
                for entry in entries {
                    code.set(address, entry.get_address());
                    code.jump_if(at!(entry.tag).equals(get_tag()), is_found);
                }
                if !matches!(lookup, Lookup::Existing) {
                    insert_flow(code, packet, address);
                    locate_set(code, packet, RESULT);
                }
                for (index, entry) in entries[..lookup as usize].iter().enumerate() {
                    let select_entry = |code: &mut Code| code.set(address, entry.get_address());
                    match index {
                        0 => select_entry(code),
                        _ => code.run_if(
                            !at!(entry.retained_until).is_above(at!(flow.retained_until)),
                            select_entry,
                        ),
                    }
                }
                if !matches!(lookup, Lookup::Existing) {
                    code.jump_if(!at!(flow.retained_until).is_above(now), is_new);
                }
                code.jump(is_absent);
            });
            let is_expired = now.is_above(at!(flow.retained_until) + RETENTION_TICKS);
            code.jump_if(!is_expired.and(packet.is_udp()), is_current);
        });
        code.set(at!(flow.tag), get_tag());
        code.set(at!(flow.credit), 0);
        code.set(at!(flow.progress), 0);
        code.set(at!(flow.created_at), now);
        code.set(at!(flow.retained_until), now);
    });
    flow
}

/// Records that the UDP `flow` has carried a packet at `now`.
pub(super) fn refresh_udp_flow(code: &mut Code, flow: Memory<FlowRecord>, now: Register) {
    code.set(RESULT, now);
    code.run_if(
        now.is_above(at!(flow.created_at) + MIN_ACTIVE_TICKS),
        |code| code.add(RESULT, RETENTION_TICKS),
    );
    code.set(at!(flow.retained_until), RESULT);
}

/// Points `register` to the record of the destination port of a TCP or UDP packet.
pub(super) fn locate_port(
    code: &mut Code,
    packet: Memory<Packet>,
    register: Register,
) -> Memory<PortRecord> {
    let index = (get_protocol_index(packet) << 16) + at!(packet.header.dst_port);
    locate_in_connections(
        code,
        register,
        index * size_of::<PortRecord>() + offset_of!(ConnectionMap, ports),
    )
}

/// Records that something listens at the local port, for `tick_count`. It writes at most once per
/// tick, because all processors share the cache line.
pub(super) fn refresh_port(
    code: &mut Code,
    packet: Memory<Packet>,
    now: Register,
    tick_count: u64,
) {
    read_ticks(code, now);
    let port = locate_port(code, packet, RESULT);
    let time = at!(port.listening_until);
    code.set_if(time.is_below(now + tick_count), time, now + tick_count);
}

/// Returns 0 for TCP, which is protocol 6, and 1 for UDP, which is 17.
pub(super) fn get_protocol_index(packet: Memory<Packet>) -> Expression {
    at!(packet.header.protocol) & 1
}

/// The bucket of one packet in a [`FingerprintSet`]. It is valid until the next call.
#[derive(Clone, Copy)]
pub(super) struct FingerprintBucket {
    bucket: Memory<u64>,
    fingerprint: Register,
}

impl FingerprintBucket {
    pub(super) fn locate(
        code: &mut Code,
        set: FingerprintSet,
        packet: Memory<Packet>,
        salt: impl Operand,
        fingerprint: Register,
    ) -> Self {
        code.set(fingerprint, at!(packet.flow_hash));
        mix_words(code, fingerprint, [salt]);
        // An empty bucket is zero, so no fingerprint is.
        code.set(fingerprint, fingerprint >> (64 - FINGERPRINT_BITS));
        code.set_if(fingerprint.is_zero(), fingerprint, 1);
        let flow_set = locate_set(code, packet, RESULT);
        Self {
            bucket: at!(flow_set.fingerprints[set as usize]),
            fingerprint,
        }
    }

    pub(super) fn insert_fingerprint(self, code: &mut Code) {
        code.set(
            self.bucket,
            self.bucket << FINGERPRINT_BITS | self.fingerprint,
        );
    }

    /// Jumps to `is_present` if the bucket has the fingerprint, which `should_remove` then removes.
    pub(super) fn find_fingerprint(self, code: &mut Code, should_remove: bool, is_present: Label) {
        for shift in [0, FINGERPRINT_BITS, 2 * FINGERPRINT_BITS] {
            let stored = self.bucket >> shift & ((1 << FINGERPRINT_BITS) - 1);
            code.run_if(stored.equals(self.fingerprint), |code| {
                if should_remove {
                    code.set(self.bucket, self.bucket ^ self.fingerprint << shift);
                }
                code.jump(is_present);
            });
        }
    }
}
