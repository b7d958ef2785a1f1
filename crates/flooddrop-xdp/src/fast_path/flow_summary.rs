//! Bloom filters that let the filter skip the flow table, the admissions and the TCP socket lookup,
//! each of which misses the cache. A flow that is present is then looked up exactly, so a full filter
//! only costs time.
//!
//! There are two sides. The programs add each handshake, each new entry of the flow table and each
//! admission to both. This process clears them in turn. A side is complete, and the filter may read
//! it, once it has been recording for [`ROTATION_INTERVAL_NS`], and this process has added the older
//! flows: those of the flow table, and all TCP sockets. It does that only while a hot rule needs it.

use std::io;
use std::mem::offset_of;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use flooddrop_core::protocol;

use crate::flow_hash::FlowHasher;
use crate::layout::{
    ACKNOWLEDGED_BIT, ConnectionMap, FLOW_SET_COUNT, FlowSet, convert_to_u32, define_records,
};
use crate::pins::Pins;
use crate::shared_memory::SharedMemory;
use crate::socket_list::{SocketList, TCP_LISTEN};

/// The name under which the map is pinned, so that the filter of a previous process sees the flows
/// that the next egress program records. A change of its layout needs a new number.
pub(crate) const SUMMARY_MAP_NAME: &str = "flow-summary-1";

/// A handshake behind DNAT or with a SYN cookie has no socket, and an admission has none either. The
/// client's next packet arrives within this time, even after three losses.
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
pub(crate) const SUMMARY_BYTES: usize = SIDE_OFFSETS[1] + SIDE_BYTES;

define_records! {
    struct SummaryHeader {
        /// One of [`SIDE_OFFSETS`], or zero if no side is complete.
        complete_offset: u64,
        /// The monotonic time since which each side has been recording. Zero if it is as old as the connection map.
        cleared_at_ns: [u64; 2],
        padding: [u64; 5],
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

    fn set_complete_side(&self, side: Option<usize>) {
        let offset = self
            .0
            .mapping
            .get_u64(offset_of!(SummaryHeader, complete_offset));
        offset.store(side.map_or(0, |side| SIDE_OFFSETS[side] as u64), SeqCst);
        std::sync::atomic::fence(SeqCst);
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
            self.set_complete_side(None);
        }
        if is_old(1 - older) {
            self.clear_side(older, read_time_ns);
        }
        None
    }

    /// Adds the flows that are older than `side`, lets the filter read it, and clears the other side.
    /// Without the list of `sockets`, the filter reads neither side.
    pub(crate) fn complete_side(
        &self,
        side: usize,
        connections: &SharedMemory,
        sockets: &mut SocketList,
        read_time_ns: impl Fn() -> u64,
    ) -> io::Result<()> {
        let hasher = FlowHasher::read(connections);
        let result = sockets.list_sockets(protocol::TCP, !(1 << TCP_LISTEN), |socket| {
            let ports = u64::from(socket.local_port) << 16 | u64::from(socket.remote_port);
            let hash = hasher.hash_endpoints(protocol::TCP, socket.addresses, ports);
            self.insert_hash(side, SummarySet::TcpFlows, hash);
        });
        if result.is_err() {
            self.set_complete_side(None);
            return result;
        }
        for index in 0..FLOW_SET_COUNT {
            let offset = offset_of!(ConnectionMap, sets) + index * size_of::<FlowSet>();
            let set: FlowSet = connections.read_value(offset);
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
        self.set_complete_side(Some(side));
        // A lookup that has read the other side sees the change of sides afterwards.
        self.clear_side(1 - side, read_time_ns);
        Ok(())
    }
}
