//! Opens and reads the taps of the kernel filter. A tap's ring buffer exists only while it is open.

use std::io;
use std::mem::offset_of;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant, SystemTime};

use bytemuck::Zeroable;
use flooddrop_core::frame::{FrameSection, LinkType};
use flooddrop_core::{Field, Match, PacketHeader};
use flooddrop_filter::export::IndexView;
use flooddrop_filter::tap::{
    MAX_TAP_COUNT, MAX_TAPPED_BYTES, Tap, TapOptions, TappedPacket, repay_debt,
};
use parking_lot::{Mutex, RwLock};

use crate::clock::KernelClock;
use crate::deferred::DeferredRecord;
use crate::error::Context;
use crate::layout::{convert_to_u32, define_records};
use crate::program::XDP_PASS;
use crate::sample_ring::RingReader;
use crate::shared_memory::SharedMemory;
use crate::sys::{self, MapType};

/// Holds the burst and 16 doublings of 512-byte sections, or the burst of full-size frames.
const TAP_RING_BYTES: u32 = 1 << 22;
/// The attributes that the parser sets.
pub(crate) const ATTRIBUTE_MASK: u8 =
    PacketHeader::FRAGMENT_MASK | PacketHeader::IPV6 | PacketHeader::NO_TRANSPORT;

/// Further processors share a generator. It is a power of two.
pub(crate) const RANDOM_STATE_COUNT: usize = 256;
/// One processor's generator, in a cache line of its own.
pub(crate) type RandomState = [u64; 8];

define_records! {
    /// One tap. Its size is a power of two.
    struct TapRecord {
        /// See `flooddrop_filter::tap::compute_sampling_exponent`.
        debt: u64,
        lost_count: u64,
        max_frame_bytes: u64,
        /// Bit `n` is set if the attributes under [`ATTRIBUTE_MASK`] may be `n`.
        attribute_set: u32,
        /// Bit `state as u8` is set for each connection state that matches.
        connection_set: u32,
        /// The bounds of the fields. Their TCP flags are the value and the mask.
        min: PacketHeader,
        max: PacketHeader,
        deferred: DeferredRecord,
        padding: [u8; 96],
        /// Not zero for each IP protocol that matches.
        protocols: [u8; 256],
    }

    struct TapMap {
        /// A bit for each open tap. Every packet reads it, so it has a cache line of its own.
        open_mask: u64,
        padding: [u64; 7],
        taps: [TapRecord; MAX_TAP_COUNT],
        random_states: [RandomState; RANDOM_STATE_COUNT],
    }

    /// Precedes the bytes of a frame in a tap's ring buffer.
    struct TappedRecord {
        header: PacketHeader,
        time_ns: u64,
        byte_count: u64,
        frame_length: u32,
        exponent: u32,
        action: u32,
        padding: u32,
    }
}

const _: () = assert!(size_of::<TapRecord>().is_power_of_two());

/// Returns a record that selects the packets of `options`, and the opening packets that its match spares.
fn encode_tap(options: &TapOptions, deferred: &DeferredRecord) -> TapRecord {
    let matcher = &options.matcher;
    let [destination, source] = (matcher.get_address_ranges())
        .map(|range| range.map_or([0, u128::MAX], |range| range.bounds()));
    let build_bound = |side: usize| {
        let get_bound = |fields: &[Field]| {
            let range = fields.iter().find_map(|&field| matcher.get_range(field));
            range.map_or([0, u32::MAX], |range| [range.min, range.max])[side]
        };
        let get_word = |fields: &[Field]| get_bound(fields).try_into().unwrap_or(u16::MAX);
        PacketHeader {
            dst_addr: destination[side],
            src_addr: source[side],
            src_port: get_word(&[Field::SrcPort, Field::IcmpType]),
            dst_port: get_word(&[Field::DstPort, Field::IcmpCode]),
            length: get_word(&[Field::Length]),
            tcp_window: get_word(&[Field::TcpWindow]),
            payload_prefix: get_bound(&[Field::PayloadPrefix]),
            ttl: get_bound(&[Field::Ttl]).try_into().unwrap_or(u8::MAX),
            tcp_flags: (matcher.tcp_flags).map_or(0, |flags| [flags.value, flags.mask][side]),
            ..PacketHeader::default()
        }
    };
    let mut protocols = [0; 256];
    (matcher.iter_protocols()).for_each(|number| protocols[usize::from(number)] = 1);
    TapRecord {
        max_frame_bytes: options.max_frame_bytes.min(MAX_TAPPED_BYTES) as u64,
        attribute_set: (0..=ATTRIBUTE_MASK)
            .map(|attributes| u32::from(accepts_attributes(matcher, attributes)) << attributes)
            .sum(),
        connection_set: matcher.get_connection_set().bits().into(),
        min: build_bound(0),
        max: build_bound(1),
        deferred: *deferred,
        protocols,
        ..TapRecord::zeroed()
    }
}

fn accepts_attributes(matcher: &Match, attributes: u8) -> bool {
    let header = PacketHeader {
        attributes,
        ..PacketHeader::default()
    };
    let fragments = matcher.get_range(Field::Fragment);
    (matcher.get_family()).is_none_or(|family| family == header.family())
        && fragments.is_none_or(|range| range.contains(header.fragment() as u32))
        && (header.has_transport() || !matcher.needs_transport())
}

/// The maps of all taps.
pub(crate) struct TapMaps {
    /// Has a [`TapMap`].
    pub(crate) memory: SharedMemory,
    pub(crate) rings: OwnedFd,
    is_used: Mutex<[bool; MAX_TAP_COUNT]>,
}

fn create_ring(byte_count: u32) -> io::Result<OwnedFd> {
    sys::create_map("flooddrop_tap", MapType::RingBuffer(byte_count))
        .add_context("cannot create the ring buffer of a tap")
}

impl TapMaps {
    pub(crate) fn create() -> io::Result<Self> {
        // The kernel compares the type of an inner map with this one's, but not its size.
        let template = create_ring(convert_to_u32(rustix::param::page_size()))?;
        let rings = MapType::ArrayOfMaps(convert_to_u32(MAX_TAP_COUNT), &template);
        Ok(Self {
            memory: SharedMemory::create("flooddrop_taps", size_of::<TapMap>(), 1)?,
            rings: sys::create_map("flooddrop_rings", rings)
                .add_context("cannot create the array of the taps' ring buffers")?,
            is_used: Mutex::default(),
        })
    }

    fn get_open_mask(&self) -> &AtomicU64 {
        self.memory.mapping.get_u64(offset_of!(TapMap, open_mask))
    }
}

pub(crate) struct KernelTap {
    maps: Arc<TapMaps>,
    index: usize,
    matcher: Match,
    ring: RingReader,
    clock: KernelClock,
    packet_weight: u32,
    drained_at: Instant,
}

impl KernelTap {
    /// Blocks for a grace period of the kernel, as does dropping the tap.
    pub(crate) fn open(
        maps: &Arc<TapMaps>,
        packet_weight: u32,
        options: &TapOptions,
        view: &RwLock<IndexView>,
    ) -> io::Result<Self> {
        let deferred = DeferredRecord::new(options.matcher.get_deferred(), &view.read());
        let ring_map = create_ring(TAP_RING_BYTES)?;
        let (ring, clock) = (
            RingReader::from_map(&ring_map, TAP_RING_BYTES)?,
            KernelClock::open()?,
        );
        let index = (maps.is_used.lock().iter_mut())
            .position(|is_used| !std::mem::replace(is_used, true))
            .ok_or_else(|| io::Error::other(format!("all {MAX_TAP_COUNT} taps are open")))?;
        let tap = Self {
            maps: Arc::clone(maps),
            index,
            matcher: options.matcher.clone(),
            ring,
            clock,
            packet_weight,
            drained_at: Instant::now(),
        };
        (maps.memory).write_values(tap.get_offset(), &[encode_tap(options, &deferred)]);
        sys::store_program(&maps.rings, convert_to_u32(index), Some(&ring_map))?;
        maps.get_open_mask().fetch_or(1 << index, Release);
        Ok(tap)
    }

    const fn get_offset(&self) -> usize {
        offset_of!(TapMap, taps) + self.index * size_of::<TapRecord>()
    }

    fn get_counter(&self, field_offset: usize) -> &AtomicU64 {
        (self.maps.memory.mapping).get_u64(self.get_offset() + field_offset)
    }
}

fn copy_bytes(words: &[AtomicU32], byte_count: usize) -> Vec<u8> {
    let words = words.iter().take(byte_count.div_ceil(4));
    let mut bytes: Vec<_> = (words.flat_map(|word| word.load(Relaxed).to_ne_bytes())).collect();
    bytes.truncate(byte_count);
    bytes
}

impl Tap for KernelTap {
    fn drain_packets(&mut self, packets: &mut Vec<TappedPacket>) -> u64 {
        const RECORD_WORDS: usize = size_of::<TappedRecord>() / 4;
        let boot_time = SystemTime::now() - Duration::from_nanos(self.clock.read_time_ns());
        self.ring.read_records(|words| {
            let head: [u32; RECORD_WORDS] = std::array::from_fn(|index| words[index].load(Relaxed));
            let record: TappedRecord = bytemuck::cast(head);
            if !self.matcher.matches_header_conditions(&record.header) {
                return;
            }
            let byte_count = usize::try_from(record.byte_count).unwrap_or_default();
            packets.push(TappedPacket {
                header: record.header,
                weight: self.packet_weight.saturating_mul(1 << record.exponent),
                is_dropped: record.action != XDP_PASS,
                time: boot_time + Duration::from_nanos(record.time_ns),
                section: (byte_count > 0).then(|| FrameSection {
                    link_type: LinkType::Ethernet,
                    bytes: copy_bytes(&words[RECORD_WORDS..], byte_count),
                    frame_length: record.frame_length,
                }),
            });
        });
        let previous_time = std::mem::replace(&mut self.drained_at, Instant::now());
        let debt = self.get_counter(offset_of!(TapRecord, debt));
        repay_debt(debt, self.drained_at - previous_time);
        (self.get_counter(offset_of!(TapRecord, lost_count))).swap(0, Relaxed)
    }
}

impl Drop for KernelTap {
    fn drop(&mut self) {
        (self.maps.get_open_mask()).fetch_and(!(1 << self.index), Release);
        // This waits for the running programs, so none of them writes to the index's next tap.
        let index = convert_to_u32(self.index);
        drop(sys::store_program(&self.maps.rings, index, None));
        self.maps.is_used.lock()[self.index] = false;
    }
}
