//! The data that the programs share with this process. An offset counts bytes from the start of its map.

use flooddrop_core::PacketHeader;
use flooddrop_core::onset::{CELL_COUNT, DENSE_SAMPLE_CAPACITY};
use flooddrop_filter::export::{PayloadSelector, Rank, Slot, WINDOW_COUNT, WORD_COUNT};
use flooddrop_filter::{Counter, Totals};

use crate::fast_path::repeats::RefusalBatch;

/// Defines structs that have the C layout and no padding, with fields that the whole crate can use.
macro_rules! define_records {
    ($($(#[$attribute:meta])* struct $name:ident { $($(#[$field_attribute:meta])* $field:ident: $field_type:ty,)* })*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
        #[repr(C)]
        pub(crate) struct $name {
            $($(#[$field_attribute])* pub(crate) $field: $field_type,)*
        }
    )*};
}
pub(crate) use define_records;

/// The index of each map in the list that a program is loaded with.
#[derive(Clone, Copy)]
pub(crate) enum MapIndex {
    /// Has the elements [`FILTER_PROGRAM`] and [`NEXT_PROGRAM`].
    Programs,
    /// Has a [`ConnectionMap`].
    Connections,
    /// Has [`Statistics`] for each processor.
    Statistics,
    /// A ring buffer of [`SampleRecord`]s.
    Samples,
    /// Has an [`OnsetMap`].
    Onset,
    /// Has a `TapMap`.
    Taps,
    /// Has a ring buffer of `TappedRecord`s for each open tap.
    TapRings,
    /// Has the Bloom filters of `fast_path::flow_summary`.
    Summary,
    /// Has a `RepeatMap`.
    Repeats,
    /// A ring buffer of [`RefusalBatch`]es.
    RefusalLog,
    /// Has a `SheddingMap`.
    Shedding,
    /// Has a [`RuleCounter`] for each slot and processor.
    Counters,
    /// Has an [`ArenaHeader`], and then the rules and their index.
    Arena,
    /// Has the tables of `fast_path::prefilter`.
    Prefilter,
}

/// The low bits of the indexes of a packet's interface and receive queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReceiveQueue {
    pub(crate) interface_index: u16,
    pub(crate) queue_index: u8,
}

impl SampleRecord {
    /// Only admission control drops a packet that has no rule.
    pub(crate) const fn is_shed(&self) -> bool {
        self.action == crate::program::XDP_DROP && self.generation == 0
    }

    pub(crate) const fn get_queue(&self) -> ReceiveQueue {
        ReceiveQueue {
            interface_index: self.interface_index,
            queue_index: self.queue_index,
        }
    }
}

pub(crate) const FILTER_PROGRAM: u32 = 0;
/// The operator's program, which receives the packets that pass.
pub(crate) const NEXT_PROGRAM: u32 = 1;

/// A program masks each offset to the arena's size, and then reads up to this many bytes further.
pub(crate) const ARENA_PADDING_BYTES: usize = 8192;
pub(crate) const DROPPED_DATAGRAM_COUNT: usize = 256;
pub(crate) const PROBE_CANDIDATE_COUNT: usize = 256;
pub(crate) const ROUTE_COUNT: usize = 16;
pub(crate) const MAX_TABLE_COUNT: usize = 1024;
pub(crate) const MAX_SEGMENT_LENGTH: usize = 1 << 24;

define_records! {
    struct ArenaHeader {
        /// The monotonic time, in nanoseconds, from which no packet is dropped.
        lease_end_ns: u64,
        /// A sequence lock. It is odd while the unused root and directories are being written.
        version: u32,
        /// The offset of the [`Root`] is `roots[version / 2 % 2]`.
        roots: [u32; 2],
        /// The offset of each slot's rate limiter: the time of its next admission, as a `u64`.
        limiters: u32,
        /// The balance of [`Budget::LongLivedFlow`]. The pinned [`ConnectionHeader`] has no room for it.
        long_lived_budget: u64,
        /// The offset of the buckets of [`SourceEntry`]s, once a rule has needed them.
        source_table: u64,
    }

    /// One source of a limit per source, as in the in-memory filter.
    struct SourceEntry {
        tag: u64,
        next_admission: u64,
    }

    /// An array in the arena.
    struct Span {
        offset: u32,
        length: u32,
    }

    /// One state of the rules.
    struct Root {
        /// [`TableRecord`]s, by ascending `min_rank`.
        tables: Span,
        /// For each family, the `u128` boundaries of an address set.
        observed_destinations: [Span; 2],
        tunnel_sources: [Span; 2],
        protected_destinations: [Span; 2],
        /// For the number of each named set, a `TreeRecord` of each family.
        source_sets: Span,
        /// The offset of the `HotList`. It alone can change while searches read this root.
        hot_list: u32,
        /// Whether each of the two kinds of set has any boundary.
        has_observed_destinations: u16,
        has_tunnel_sources: u16,
    }

    /// The bits of one 32-bit word of a header that a table hashes.
    struct KeyWord {
        offset: u32,
        mask: u32,
    }

    struct DigestWindow {
        offset: u8,
        shift: u8,
        mask: u16,
    }

    struct TableRecord {
        min_rank: Rank,
        initial_state: u32,
        multiplier: u32,
        word_count: u16,
        /// Whether the last four fields describe a `PayloadSelector`.
        hashes_payload: u16,
        bucket_mask: u32,
        /// The offset of a `Descriptor` for each bucket.
        directory: u32,
        /// The offset of a [`Span`] of [`EntryRecord`]s for each segment.
        segments: u32,
        /// The base-2 logarithm of the number of buckets per segment.
        segment_shift: u32,
        words: [KeyWord; WORD_COUNT],
        windows: [DigestWindow; WINDOW_COUNT],
        payload_mask: u64,
        payload_offset: u32,
        label_count: u32,
        payload_bounds: [[u32; 2]; PayloadSelector::FIELDS.len()],
    }

    /// A rule in a bucket, with bounds for each byte of the digest.
    struct EntryRecord {
        maxima: [u8; WINDOW_COUNT],
        minima: [u8; WINDOW_COUNT],
        /// The offset of the [`RowRecord`].
        row: u32,
    }

    /// The last 16 bytes of a [`PacketHeader`].
    struct Fields {
        /// The source port, the destination port, the length and the TCP window.
        words: [u16; 4],
        payload_prefix: u32,
        /// The protocol and the TTL.
        bytes: [u8; 2],
        tcp_flags: u8,
        /// In the lower bound of a row, whether [`AddressBounds`] follow the row. In the upper
        /// bound, whether a `DeferredRecord` follows those.
        has_extension: u8,
    }

    /// A rule, in one cache line. `flooddrop_filter::export::Bounds` explains the conditions.
    struct RowRecord {
        min: Fields,
        max: Fields,
        /// The bounds of the first 32 bits of the destination, and of the source.
        address_prefixes: [[u32; 2]; 2],
        rank: Rank,
        slot: Slot,
        generation: u32,
        attribute_set: u16,
        protocol_classes: u8,
        /// A bit for each connection state that does not match, [`OPENING_BIT`] and [`LONG_LIVED_BIT`].
        excluded_states: u8,
    }

    /// The counter of the rule with `generation`. The program resets it when the slot has another rule.
    struct RuleCounter {
        generation: u64,
        counter: Counter,
    }

    /// Says that challenges from a local address return to a router that has sent their SYNs.
    struct RouteRecord {
        /// The router's MAC address.
        sender: u64,
        address: [u64; 2],
        /// The record is valid while the cached time has this value.
        time_ns: u64,
        vlan_tag: u64,
        padding: [u64; 3],
    }

    struct Statistics {
        totals: Totals,
        random_state: u64,
        /// The number of further packets whose receive queue may be shedding.
        attention_count: u64,
        lost_sample_count: u64,
        shed_packet_count: u64,
        /// For each [`Budget`], the packets that have asked for it.
        budget_request_counts: [u64; 3],
        /// The packets that a rule has matched only because their port is `closed`.
        closed_packet_count: u64,
        /// Hashes of the source address and destination port of some of those packets.
        probe_candidates: [u64; PROBE_CANDIDATE_COUNT],
        /// The current tick, and the UDP packets that have passed in it.
        tick: u64,
        udp_packet_count: u64,
        /// The tick of the last answered challenge, and the IPv4 and IPv6 answers in it.
        admission_tick: u64,
        admission_counts: [u32; 2],
        /// For each tunnel datagram whose first fragment was dropped, its hash plus that tick.
        dropped_datagrams: [u64; DROPPED_DATAGRAM_COUNT],
        /// The tick in which `refusals` were last submitted.
        refusal_tick: u64,
        refusals: RefusalBatch,
        routes: [RouteRecord; ROUTE_COUNT],
        /// Keeps processors from sharing a cache line.
        padding: [u64; 8],
    }

    struct SampleRecord {
        header: PacketHeader,
        slot: Slot,
        /// Zero if no rule matched.
        generation: u32,
        /// The XDP action, or [`ADMISSION_ACTION`].
        action: u32,
        /// Whether the packet is `closed` provided that the kernel's counters agree.
        is_unserved: u8,
        queue_index: u8,
        interface_index: u16,
    }

    struct OnsetHeader {
        /// The model's hash multiplier.
        multiplier: u64,
        alarm_score: u64,
        /// Set by the filter, and cleared by this process.
        has_alarm: u64,
        /// The number of scored samples.
        sample_index: u64,
        /// The number of dense samples.
        dense_count: u64,
        /// Aligns the dense records to cache lines.
        padding: [u64; 3],
    }

    /// One test of `flooddrop_core::onset`. This process writes only the gain.
    struct OnsetCell {
        gain: u32,
        last_sample_index: u16,
        score: u16,
    }

    struct DenseRecord {
        header: PacketHeader,
        /// The monotonic time of arrival. Zero while the record is being written.
        time_ns: u64,
        /// As in a [`SampleRecord`].
        is_unserved: u8,
        queue_index: u8,
        interface_index: u16,
        padding: u32,
    }

    struct ConnectionHeader {
        /// The secret initial state and multiplier of the flow hash.
        hash_key: [u64; 2],
        /// The signed number of packets that the first two [`Budget`]s may still pass.
        budgets: [u64; 2],
        /// For TCP and UDP, whether the kernel has been rejecting the packets that find no socket.
        is_closed_confirmed: [u64; 2],
        /// The monotonic time, and the kernel's jiffy in which it was read.
        cached_time_ns: u64,
        cached_jiffy: u64,
    }

    /// What is known of a local port that may have no socket. Times are in ticks.
    struct PortRecord {
        /// Until then the port is not `closed`.
        served_until: u32,
        /// Until then the port counts as listening, because it has sent a SYN-ACK or a datagram.
        listening_until: u32,
    }

    /// The VLAN tag of the host's last SYN-ACK from one address to one router.
    struct VlanRecord {
        /// The high bits of the hash of both.
        hash: u32,
        /// The four bytes of the tag, as in a frame, or zero.
        tag: u32,
    }

    /// All that one flow hash selects. It is contiguous, so that a lookup costs one TLB miss.
    struct FlowSet {
        /// A bucket of each [`FingerprintSet`].
        fingerprints: [u64; 3],
        /// Selected by a hash of its own.
        vlan: VlanRecord,
        flows: [FlowRecord; 4],
    }

    /// An entry of the flow table. Times are in ticks.
    struct FlowRecord {
        /// The high bits of the flow's hash. Zero in an empty entry.
        tag: u32,
        created_at: u32,
        /// The entry is not evicted before this.
        retained_until: u32,
        /// UDP: the packets that the host's replies have earned. TCP: a `TcpFlowState`.
        credit: u16,
        /// UDP: whether the flow is long-lived. TCP: bits of the acknowledgment that the host sent last.
        progress: u16,
    }
}

/// Set in [`FlowRecord::progress`] once it holds an acknowledgment, and so only for TCP.
pub(crate) const ACKNOWLEDGED_BIT: u16 = 1 << 15;

/// The lower and upper bound of the destination, and of the source.
pub(crate) type AddressBounds = [[u128; 2]; 2];

/// Stands for opening packets in [`RowRecord::excluded_states`].
pub(crate) const OPENING_BIT: u8 = 1 << 4;
/// Stands for long-lived UDP flows there, if the rule spares them without a budget.
pub(crate) const LONG_LIVED_BIT: u8 = 1 << 5;

/// The connection map's clock is the monotonic time in nanoseconds, shifted by this: a tick is 67 ms.
pub(crate) const TICK_SHIFT: u32 = 26;

pub(crate) const fn convert_to_ticks(milliseconds: u64) -> u64 {
    (milliseconds * 1_000_000) >> TICK_SHIFT
}

/// The kinds of packet that a rule passes now and then.
#[derive(Clone, Copy)]
pub(crate) enum Budget {
    ConnectionlessAck,
    RetransmittedSyn,
    LongLivedFlow,
}

/// The sets of recent hashes.
#[derive(Clone, Copy)]
pub(crate) enum FingerprintSet {
    /// The acknowledgments that would complete a handshake.
    Handshakes,
    /// The SYNs whose challenge was answered.
    Admissions,
    /// The packets that a [`Budget`] did not pass.
    Refusals,
}

/// A bucket holds the three most recent fingerprints. An absent hash is found once in 700,000 times.
pub(crate) const FINGERPRINT_BITS: u32 = 21;
/// Stateful firewalls forward a wrong acknowledgment only if it is close to the client's sequence number.
pub(crate) const COOKIE_MASK: u32 = 0x7fff;
/// Separates the cookie from the fingerprints, whose salts have 32 bits.
pub(crate) const COOKIE_SALT: u64 = 1 << 32;
/// Marks a [`SampleRecord`] that is no sample, but the answer to a challenge. Its `generation` is the
/// challenge's acknowledgment.
pub(crate) const ADMISSION_ACTION: u32 = 0xff;

pub(crate) const FLOW_SET_COUNT: usize = 1 << 17;

/// The name under which the [`ConnectionMap`] is pinned. A change of its layout needs a new number.
pub(crate) const CONNECTION_MAP_NAME: &str = "connections-1";

/// A new process takes it over from the previous one.
#[repr(C)]
pub(crate) struct ConnectionMap {
    pub(crate) header: ConnectionHeader,
    pub(crate) sets: [FlowSet; FLOW_SET_COUNT],
    /// The TCP ports, then the UDP ports.
    pub(crate) ports: [PortRecord; 2 << 16],
}

#[repr(C)]
pub(crate) struct OnsetMap {
    pub(crate) header: OnsetHeader,
    /// A ring, in which the filter overwrites the oldest record.
    pub(crate) dense_records: [DenseRecord; DENSE_SAMPLE_CAPACITY],
    pub(crate) cells: [OnsetCell; CELL_COUNT],
}

/// Converts an offset, a size or a count within one map or program.
pub(crate) fn convert_to_u32(value: usize) -> u32 {
    u32::try_from(value).expect("maps and programs are smaller than 4 GB")
}
