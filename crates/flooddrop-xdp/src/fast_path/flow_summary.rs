//! Bloom filters that let the filter skip the flow table, the admissions and the TCP socket lookup,
//! each of which misses the cache. A flow that is present is then looked up exactly, so a full filter
//! only costs time.
//!
//! There are two sides. The programs add each handshake, each new entry of the flow table and each
//! admission to both. This process clears them in turn. A side is complete, and the filter may read
//! it, once it has been recording for [`ROTATION_INTERVAL_NS`], and this process has added the older
//! flows and handshakes of the flow table. It does that only while a hot rule needs it.
//!
//! A side replaces the socket lookup too if it also has all older TCP sockets, and no handshake can
//! bypass the programs.

use std::io;
use std::mem::offset_of;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use flooddrop_core::protocol;

use crate::flow_hash::FlowHasher;
use crate::layout::{
    ACKNOWLEDGED_BIT, ConnectionMap, FINGERPRINT_BITS, FLOW_SET_COUNT, FingerprintSet, FlowSet,
    convert_to_u32, define_records,
};
use crate::pins::Pins;
use crate::shared_memory::SharedMemory;
use crate::socket_list::{SocketList, TCP_LISTEN};

/// The name under which the map is pinned, so that the filter of a previous process sees the flows
/// that the next egress program records. A change of its layout needs a new number.
pub(crate) const SUMMARY_MAP_NAME: &str = "flow-summary-1";

/// This process cannot add an admission or a received SYN again. The client's next packet arrives
/// within this time, even after three losses.
const ROTATION_INTERVAL_NS: u64 = 8_000_000_000;

/// A hash sets the bits of a 32-bit word that these 5-bit fields of it select. They are within a
/// flow's tag. One absent flow in 600 is found among 100,000 present ones.
pub(crate) const BIT_SHIFTS: [u32; 3] = [49, 54, 59];

#[derive(Clone, Copy)]
pub(crate) enum SummarySet {
    TcpFlows,
    UdpFlows,
    Admissions,
}

impl SummarySet {
    /// A word of flows has the index of their set in the flow table.
    pub(crate) const fn get_word_count(self) -> usize {
        match self {
            Self::TcpFlows | Self::UdpFlows => FLOW_SET_COUNT,
            Self::Admissions => FLOW_SET_COUNT / 4,
        }
    }

    /// Returns the offset of the set within a side.
    pub(crate) const fn get_offset(self) -> usize {
        self as usize * FLOW_SET_COUNT * size_of::<u32>()
    }
}

const SIDE_BYTES: usize = SummarySet::Admissions.get_offset()
    + SummarySet::Admissions.get_word_count() * size_of::<u32>();
pub(crate) const SIDE_OFFSETS: [usize; 2] = [
    size_of::<SummaryHeader>(),
    size_of::<SummaryHeader>() + SIDE_BYTES,
];
/// The offset of a `u64` for each bucket of [`FingerprintSet::Handshakes`]. It has the upper 16 bits of
/// the hash of each fingerprint's flow, in the bucket's order, and with the lowest of those bits set.
/// A fingerprint does not reveal them, and an idle connection behind DNAT has no other record.
pub(crate) const HANDSHAKE_TAGS_OFFSET: usize = SIDE_OFFSETS[1] + SIDE_BYTES;
pub(crate) const HANDSHAKE_TAG_BITS: u32 = 16;
const _: () = assert!(BIT_SHIFTS[0] > u64::BITS - HANDSHAKE_TAG_BITS);
pub(crate) const SUMMARY_BYTES: usize = HANDSHAKE_TAGS_OFFSET + FLOW_SET_COUNT * size_of::<u64>();

define_records! {
    struct SummaryHeader {
        /// One of [`SIDE_OFFSETS`], or zero if no side is complete.
        complete_offset: u64,
        /// The same, or zero unless that side has every TCP socket.
        socket_offset: u64,
        /// The monotonic time since which each side has been recording. Zero if it is as old as the connection map.
        cleared_at_ns: [u64; 2],
        padding: [u64; 4],
    }
}

pub(crate) struct FlowSummary(pub(crate) SharedMemory);

impl FlowSummary {
    pub(crate) fn open(pins: &Pins) -> io::Result<Self> {
        match pins.find_object(SUMMARY_MAP_NAME)? {
            Some(map) => SharedMemory::from_map(map, SUMMARY_BYTES),
            None => SharedMemory::create("flooddrop_bloom", SUMMARY_BYTES, 1),
        }
        .map(Self)
    }

    /// Records that a new map lacks the handshakes before `now_ns`, which the connection map has.
    pub(crate) fn start_recording(&self, now_ns: u64) {
        if self.read_cleared_at_ns(0) == 0 && self.read_cleared_at_ns(1) == 0 {
            self.set_cleared_at_ns(now_ns);
        }
    }

    pub(crate) fn set_cleared_at_ns(&self, time_ns: u64) {
        for side in 0..2 {
            self.get_cleared_at_ns(side).store(time_ns, Relaxed);
        }
    }

    fn get_cleared_at_ns(&self, side: usize) -> &AtomicU64 {
        let offset = offset_of!(SummaryHeader, cleared_at_ns) + side * size_of::<u64>();
        self.0.mapping.get_u64(offset)
    }

    fn read_cleared_at_ns(&self, side: usize) -> u64 {
        self.get_cleared_at_ns(side).load(Relaxed)
    }

    pub(crate) fn get_complete_side(&self) -> Option<usize> {
        let offset = self
            .0
            .mapping
            .get_u64(offset_of!(SummaryHeader, complete_offset));
        let offset = offset.load(Relaxed);
        SIDE_OFFSETS
            .iter()
            .position(|side_offset| *side_offset as u64 == offset)
    }

    fn set_complete_side(&self, side: Option<usize>, has_sockets: bool) {
        let offset = side.map_or(0, |side| SIDE_OFFSETS[side] as u64);
        (self.get_socket_offset()).store(offset * u64::from(has_sockets), SeqCst);
        (self.0.mapping)
            .get_u64(offset_of!(SummaryHeader, complete_offset))
            .store(offset, SeqCst);
        std::sync::atomic::fence(SeqCst);
    }

    pub(crate) fn get_socket_offset(&self) -> &AtomicU64 {
        (self.0.mapping).get_u64(offset_of!(SummaryHeader, socket_offset))
    }

    /// Makes the filter look sockets up until the next [`Self::complete_side`], because a handshake
    /// may have bypassed the programs. Returns whether it has skipped those lookups so far.
    pub(crate) fn invalidate_sockets(&self) -> bool {
        self.get_socket_offset().swap(0, SeqCst) != 0
    }

    pub(crate) fn get_words(&self, side: usize) -> &[AtomicU32] {
        &self.0.mapping.get_words(SIDE_OFFSETS[side])[..SIDE_BYTES / size_of::<u32>()]
    }

    fn clear_side(&self, side: usize, read_time_ns: impl Fn() -> u64) {
        let cleared_at_ns = self.get_cleared_at_ns(side);
        // If this process dies meanwhile, the next one must not take the side for an old one.
        cleared_at_ns.store(read_time_ns(), SeqCst);
        self.get_words(side)
            .iter()
            .for_each(|word| word.store(0, Relaxed));
        cleared_at_ns.store(read_time_ns(), SeqCst);
    }

    fn insert_hash(&self, side: usize, set: SummarySet, hash: u64) {
        let index = usize::try_from(hash % set.get_word_count() as u64).unwrap_or_default();
        let bits = BIT_SHIFTS
            .iter()
            .fold(0, |bits, shift| bits | 1 << (hash >> shift & 31));
        self.get_words(side)[set.get_offset() / size_of::<u32>() + index].fetch_or(bits, Relaxed);
    }

    pub(crate) fn insert_admission(&self, hash: u64) {
        (0..2).for_each(|side| self.insert_hash(side, SummarySet::Admissions, hash));
    }

    /// Clears the sides in turn. If the filter `is_reading`, it returns any side that must be passed
    /// to [`Self::complete_side`] instead.
    pub(crate) fn rotate_sides(
        &self,
        is_reading: bool,
        read_time_ns: impl Fn() -> u64,
    ) -> Option<usize> {
        let older = usize::from(self.read_cleared_at_ns(1) < self.read_cleared_at_ns(0));
        let is_old = |side| match self.read_cleared_at_ns(side) {
            0 => true,
            cleared_at_ns => read_time_ns() >= cleared_at_ns + ROTATION_INTERVAL_NS,
        };
        if is_reading {
            // The newer side has fewer flows that have ended.
            let sides = match self.get_complete_side() {
                Some(side) => [1 - side; 2],
                None => [1 - older, older],
            };
            return sides.into_iter().find(|side| is_old(*side));
        }
        if self.get_complete_side().is_some() {
            self.set_complete_side(None, false);
        }
        if is_old(1 - older) {
            self.clear_side(older, read_time_ns);
        }
        None
    }

    /// Adds the handshakes in the fingerprint `bucket` of the flow table's set `index`.
    fn insert_handshakes(&self, side: usize, index: usize, bucket: u64) {
        let tags: u64 = (self.0).read_value(HANDSHAKE_TAGS_OFFSET + index * size_of::<u64>());
        for position in 0..u64::BITS / FINGERPRINT_BITS {
            if (bucket >> (position * FINGERPRINT_BITS)).trailing_zeros() >= FINGERPRINT_BITS {
                continue;
            }
            match tags >> (position * HANDSHAKE_TAG_BITS) << (u64::BITS - HANDSHAKE_TAG_BITS) {
                // Release 0.3.0 has recorded the handshake, so any flow of the set may be its own.
                0 => self.get_words(side)
                    [SummarySet::TcpFlows.get_offset() / size_of::<u32>() + index]
                    .store(u32::MAX, Relaxed),
                tag => self.insert_hash(side, SummarySet::TcpFlows, tag | index as u64),
            }
        }
    }

    /// Adds the flows that are older than `side`, and lets the filter read it. A change of sides clears
    /// the other one. Without a list of `sockets`, the filter still looks those up.
    pub(crate) fn complete_side(
        &self,
        side: usize,
        connections: &SharedMemory,
        sockets: Option<&mut SocketList>,
        read_time_ns: impl Fn() -> u64,
    ) {
        let hasher = FlowHasher::read(connections);
        let has_sockets = sockets.is_some_and(|sockets| {
            let result = sockets.list_sockets(protocol::TCP, !(1 << TCP_LISTEN), |socket| {
                let ports = u64::from(socket.local_port) << 16 | u64::from(socket.remote_port);
                let hash = hasher.hash_endpoints(protocol::TCP, socket.addresses, ports);
                self.insert_hash(side, SummarySet::TcpFlows, hash);
            });
            result.is_ok()
        });
        for index in 0..FLOW_SET_COUNT {
            let offset = offset_of!(ConnectionMap, sets) + index * size_of::<FlowSet>();
            let set: FlowSet = connections.read_value(offset);
            let handshakes = set.fingerprints[FingerprintSet::Handshakes as usize];
            self.insert_handshakes(side, index, handshakes);
            for flow in set.flows.iter().filter(|flow| flow.tag != 0) {
                let is_tcp = flow.progress & ACKNOWLEDGED_BIT != 0;
                let set = if is_tcp {
                    SummarySet::TcpFlows
                } else {
                    SummarySet::UdpFlows
                };
                let hash = u64::from(flow.tag) << 32 | u64::from(convert_to_u32(index));
                self.insert_hash(side, set, hash);
            }
        }
        let is_rotation = self.get_complete_side() != Some(side);
        self.set_complete_side(Some(side), has_sockets);
        // Clearing at each change of an interface would postpone the next rotation indefinitely.
        if is_rotation {
            // A lookup that has read the other side sees the change of sides afterwards.
            self.clear_side(1 - side, read_time_ns);
        }
    }
}
